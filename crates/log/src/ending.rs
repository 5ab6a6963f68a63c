//! Whether a log ends where its replica last synced it, for commands that have no peer to mend it from.
//!
//! Batches that read as zeros look like the zeros that are written ahead of need, and a damaged last
//! batch looks like a torn one that nobody was told of. Only the witness can tell them apart.

use crate::format::{SEGMENT_HEAD_BYTES, SegmentHead, batch_heads};
use crate::recover::{self, Finding};
use crate::{Witness, segments};
use kestrel_disk::Disk;
use kestrel_types::NodeId;
use std::io;

/// Why the log of a replica that has stopped may lack its last batches, if it may. `moved` is the
/// witness of where its folder was before.
pub fn doubt_about_end(
    disk: &dyn Disk,
    node: NodeId,
    own: &Witness,
    moved: Option<&Witness>,
) -> io::Result<Option<&'static str>> {
    let unwitnessed = recover::scan(disk, Some(node), None)?;
    // Another folder may have taken that place since.
    let is_of_this_log = |salt| unwitnessed.segments.iter().any(|it| it.salt == salt);
    let moved = moved.map_or(Ok(None), Witness::recall)?.filter(|it| is_of_this_log(it.0.salt));
    let finding = match moved.or(own.recall()?) {
        Some(witnessed) => recover::scan(disk, Some(node), Some(witnessed))?.recovered.finding,
        None => unwitnessed.recovered.finding,
    };
    let last = unwitnessed.segments.last().map(|it| disk.read(&segments::name(it.number)));
    let bytes = last.transpose()?.flatten().unwrap_or_default();
    let has_begun_another = SegmentHead::decode(&bytes).is_some_and(|head| {
        let heads = batch_heads(&bytes[SEGMENT_HEAD_BYTES..], head.salt);
        heads.iter().any(|(_, number)| *number > unwitnessed.last_batch)
    });
    Ok(match finding {
        Finding::Behind => Some("its log ends before what its replica had synced"),
        Finding::Unwitnessed if has_begun_another => {
            Some("its log's last write is torn or damaged, and no witness is left to tell which")
        }
        _ => None,
    })
}
