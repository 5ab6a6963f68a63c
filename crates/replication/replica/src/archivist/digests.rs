//! Confirms the last copy of a block by a peer's digest of its boundary.
//!
//! A peer remembers that for a while even if it has lost the block. It is the only second witness of
//! a block that this replica executed before its own log had stored it.

use crate::board::{BOUNDARIES_KEPT, Notes, last_block};
use kestrel_archive::{ArchiveReader, Blocks};
use kestrel_types::{BlockDigest, BlockId, Boundary};
use std::{collections::BTreeMap, ops::Range, time::Duration};

/// What peers have agreed on for the boundaries that have unconfirmed blocks here.
#[derive(Default)]
pub(super) struct Digests(BTreeMap<Boundary, BlockDigest>);

/// What they say of some blocks.
#[derive(Default)]
pub(super) struct Judged {
    pub confirmed: Blocks,
    /// They can tell once the rest of the boundary has been fetched.
    pub open: Blocks,
}

fn blocks_of(boundary: Boundary) -> Range<BlockId> {
    last_block(Boundary(boundary.0.saturating_sub(1))).next()..last_block(boundary).next()
}

impl Digests {
    /// Peers stop telling a digest once this replica has passed its boundary, so it is kept.
    pub fn hear(&mut self, notes: &Notes, now: Duration, unconfirmed: &Blocks) {
        for (_, note) in notes.sound(now) {
            self.0.extend(note.outputs.iter().filter(|it| it.0 <= note.agreed).copied());
        }
        self.0.retain(|boundary, _| unconfirmed.overlaps(&blocks_of(*boundary)));
        while self.0.len() > BOUNDARIES_KEPT {
            self.0.pop_last();
        }
    }

    /// `coming` are the blocks that are yet to be fetched.
    pub fn judge(&self, blocks: &Blocks, archive: &ArchiveReader, coming: &Blocks) -> Judged {
        let mut judged = Judged::default();
        for (all, digest) in self.0.iter().map(|(boundary, it)| (blocks_of(*boundary), *it)) {
            if !blocks.overlaps(&all) {
                continue;
            } else if digest_of(all.clone(), archive) == Some(digest) {
                judged.confirmed.insert(all);
            } else if coming.overlaps(&all) {
                judged.open.insert(all);
            }
        }
        judged
    }
}

/// None unless the archive has them all.
fn digest_of(blocks: Range<BlockId>, archive: &ArchiveReader) -> Option<BlockDigest> {
    archive.held().get(&blocks.start).filter(|run| run.end >= blocks.end)?;
    let ids = std::iter::successors(Some(blocks.start), |it| Some(it.next()));
    ids.take_while(|id| *id < blocks.end).try_fold(BlockDigest::default(), |digest, id| {
        Some(digest.then(BlockDigest::of(archive.blocks(id, 0).ok()?.first()?)?))
    })
}
