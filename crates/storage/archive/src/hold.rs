//! What the permanent records need of the archive: that it keeps each block until they have it.

use crate::{Archive, ArchiveReader, Blocks, Catalogue, segment::Segment};

impl Archive {
    /// From now on, retention drops only these blocks.
    pub fn set_droppable(&mut self, droppable: Blocks) {
        self.catalogue.write().droppable = Some(droppable);
    }

    /// The size of what retention cannot drop: the oldest segment that is held, and all after it.
    pub fn held_back_bytes(&self) -> u64 {
        let catalogue = self.catalogue.read();
        catalogue.segments.iter().skip_while(|it| catalogue.may_drop(it)).map(|it| it.bytes()).sum()
    }
}

impl Catalogue {
    pub(crate) fn may_drop(&self, segment: &Segment) -> bool {
        self.droppable.as_ref().is_none_or(|set| set.gaps(&segment.blocks()).next().is_none())
    }
}

impl ArchiveReader {
    /// The missing blocks that are not expected to turn up.
    pub fn lost(&self) -> Blocks {
        self.catalogue.read().lost.clone()
    }
}
