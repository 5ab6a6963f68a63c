//! Holds faults to what the promises cover, and to nothing less.
//!
//! - At most two disks at a time are lost, old or damaged, and they are no majority of any
//!   membership that a replica may take to be in force.
//!   One that computes wrong results counts too.
//! - Any number of archives may rot, while each block keeps a good copy with a voter.

use crate::{
    Trouble,
    env::Env,
    host::{Harm, Host},
    marks,
    roster::Ids,
    simulation::Simulation,
};
use kestrel_archive::{Archive, ArchiveReader, Blocks};
use kestrel_checkpoint::Manifest;
use kestrel_disk::{Disk, SimDisk};
use kestrel_log::Doubt;
use kestrel_types::{BlockHead, BlockId, NodeId};
use std::{ops::Range, sync::Arc};

const HARMED_MAX: usize = 2;

/// A step that uses up some of the budget.
#[derive(Clone, Copy)]
pub(crate) enum Cost {
    Disk(NodeId),
    Voter(NodeId),
    /// Its copies of the blocks from one to before another.
    Copies(NodeId, BlockId, BlockId),
}

pub(crate) fn each(blocks: Range<BlockId>) -> impl Iterator<Item = BlockId> {
    let all = std::iter::successors(Some(blocks.start), |block| Some(block.next()));
    all.take_while(move |block| *block < blocks.end)
}

/// Harms one file whose name starts with a prefix, and gives that file and the place.
type Damage = fn(&SimDisk, &str) -> Option<(String, u64)>;

pub(crate) fn draw_damage(env: &mut Env) -> Damage {
    if !(env.weather.has(Trouble::BadSector) && env.chance(0.7)) {
        return SimDisk::flip_bit;
    }
    env.count("fault: unreadable sector");
    SimDisk::spoil_sector
}

impl Simulation {
    pub(crate) fn affords(&mut self, cost: Cost) -> bool {
        // Restored folders have promised nothing, so one may suffer while all still wait.
        let is_early = self.env.restore.as_ref().is_some_and(|it| it.joined.is_empty());
        let is_early = is_early && matches!(cost, Cost::Disk(_));
        let harmed = (self.hosts.values())
            .filter(|host| host.harm != Harm::None || host.is_unfounded() && !is_early);
        let mut harmed: Ids = harmed.map(|host| host.id).collect();
        let mut keepers = self.env.roster.staying.clone();
        let rotten = self.hosts.values().flat_map(|it| it.rotten.iter().map(|b| (it.id, *b)));
        let mut rotten: Vec<_> = rotten.collect();
        match cost {
            Cost::Disk(id) => _ = harmed.insert(id),
            Cost::Voter(id) => _ = keepers.remove(&id),
            Cost::Copies(id, from, end) => rotten.extend(each(from..end).map(|block| (id, block))),
        }
        // The worst membership is a core with all the harmed promoted into it.
        let is_minority = |core: &Ids| harmed.len() <= core.union(&harmed).count() / 2;
        if harmed.len() > HARMED_MAX
            || keepers.len() < self.env.weather.voters_min
            || !self.env.roster.cores.iter().chain([&keepers]).all(is_minority)
        {
            return false;
        }
        let mut sound: Vec<_> = self.hosts.values_mut().collect();
        sound.retain(|host| keepers.contains(&host.id) && !harmed.contains(&host.id));
        rotten.iter().all(|&(_, block)| {
            sound.iter_mut().any(|host| !rotten.contains(&(host.id, block)) && host.has_had(block))
        })
    }

    /// A replica that has started must have kept its blocks. It may have dropped a copy that nobody
    /// could confirm, but only if another disk has that block or its records.
    pub(crate) fn check_kept(&mut self, id: NodeId) {
        let host = self.hosts.get_mut(&id).expect("all machines exist");
        let dropped = std::mem::take(&mut host.dropped);
        for block in host.discarded(&self.env).unwrap_or_default() {
            let mut others = self.hosts.values().filter(|it| it.id != id && !it.errs);
            let has = |it: &Host| (&intact(&it.disk) | &it.stored(&self.env)).contains(&block);
            if !(dropped.contains(&block) && others.any(has)) {
                let what = format!("replica {id} has thrown away {block:?}, which was intact");
                return self.env.violation(what);
            }
        }
    }

    /// Damages a replica's archive, unless that would spoil a block's last good copy.
    pub(crate) fn rot(&mut self, id: NodeId) -> bool {
        let host = self.hosts.get_mut(&id).expect("all machines exist");
        let before = intact(&host.disk);
        host.intact.extend(before.iter().cloned());
        // A copy shares the disk's seed, so it shows where the flip would land.
        let (trial, damage) = (host.disk.copy(), draw_damage(&mut self.env));
        let Some((name, at)) = damage(&trial, "archive") else { return false };
        // A bit is in one block, and if the product loses others for it, that is its own fault.
        let after = intact(&trial);
        // A sector may be in several, and hide where the next begins.
        let gaps = Vec::from_iter(before.iter().flat_map(|run| after.gaps(run)));
        let hit = gaps.first().zip(gaps.last()).map(|(first, last)| {
            let is_sector = self.env.weather.has(Trouble::BadSector);
            first.start..if is_sector { last.end } else { first.start.next() }
        });
        if hit.as_ref().is_some_and(|it| !self.affords(Cost::Copies(id, it.start, it.end))) {
            return false;
        }
        tracing::info!(name, at, ?hit, "rots");
        let host = self.hosts.get_mut(&id).expect("all machines exist");
        assert_eq!(damage(&host.disk, "archive"), Some((name, at)));
        host.rotten.extend(hit.into_iter().flat_map(each));
        true
    }
}

impl Host {
    /// Whether this disk has held a block intact. Only a fault may take it away again.
    fn has_had(&mut self, block: BlockId) -> bool {
        if !self.intact.contains(&block) {
            self.note_intact();
        }
        self.intact.contains(&block)
    }

    pub(crate) fn note_intact(&mut self) {
        self.intact.extend(intact(&self.disk));
    }

    /// After a start: the blocks that no fault has touched, and that this disk held but lacks
    /// now, although its checkpoint has passed them. Later ones may have been unsynced.
    fn discarded(&mut self, env: &Env) -> Option<Vec<BlockId>> {
        let mut accounted_for = intact(&self.disk);
        let before = std::mem::replace(&mut self.intact, accounted_for.clone());
        let manifest = Manifest::read(&self.disk).ok()?.filter(|_| self.harm == Harm::None)?;
        if env.weather.has(Trouble::Ageing) {
            accounted_for.extend(self.stored(env));
        }
        accounted_for.extend(self.rotten.iter().map(|block| *block..block.next()));
        let lacking = before.iter().flat_map(|run| accounted_for.gaps(run)).flat_map(each);
        Some(lacking.filter(|it| it.number <= manifest.stamp.boundary.block()).collect())
    }

    /// The heads of those of its archived blocks that are `wanted`.
    pub(crate) fn archived_heads(&self, wanted: impl Fn(BlockId) -> bool) -> Vec<BlockHead> {
        let archive = open_archive(&self.disk.copy());
        let missed =
            each(BlockId::FIRST..archive.next().unwrap_or_default()).filter(|it| wanted(*it));
        missed.filter_map(|id| archive.blocks(id, 0).ok()?.first()?.last()?.close).collect()
    }

    /// Whether a full disk could make it drop old blocks, which it may once it has 1 MiB of them.
    pub(crate) fn may_drop_history(&self) -> bool {
        self.disk.folder_bytes("archive").is_ok_and(|bytes| bytes > 768 << 10)
    }

    /// A founder that has yet to store that it joined is as good as a wiped voter, since nothing
    /// tells the two apart.
    fn is_unfounded(&self) -> bool {
        self.awaits_founding() || (self.founds && self.logged().1 == Doubt::Lost)
    }
}

/// The blocks of a disk's archive that pass their checks.
fn intact(disk: &SimDisk) -> Blocks {
    let copy = disk.copy();
    // Without its index, a segment is read page by page.
    for name in copy.list("archive").iter().flatten().filter(|name| name.ends_with(".index")) {
        copy.remove(&format!("archive/{name}")).expect("a copy works");
    }
    open_archive(&copy).held()
}

pub(crate) fn open_archive(copy: &SimDisk) -> ArchiveReader {
    let open = || Archive::open(Arc::new(copy.clone()), u64::MAX);
    marks::unheard(open).expect("a copy works").reader()
}
