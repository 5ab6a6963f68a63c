//! Holds faults to what the promises cover, and to nothing less.
//!
//! - At most two disks at a time are lost, old or damaged, and they are no majority of any
//!   membership that a replica may take to be in force.
//! - Any number of archives may rot, while each block keeps a good copy with a voter.

use crate::{
    host::{Harm, Host},
    roster::Ids,
    simulation::Simulation,
};
use kestrel_archive::Archive;
use kestrel_disk::{Disk, SimDisk};
use kestrel_types::{BlockId, NodeId};
use std::sync::Arc;

const HARMED_MAX: usize = 2;

/// A step that uses up some of the budget.
#[derive(Clone, Copy)]
pub(crate) enum Cost {
    Disk(NodeId),
    Voter(NodeId),
    Copy(NodeId, BlockId),
}

impl Simulation {
    pub(crate) fn affords(&mut self, cost: Cost) -> bool {
        let harmed = self.hosts.values().filter(|host| host.harm != Harm::None);
        let mut harmed: Ids = harmed.map(|host| host.id).collect();
        let mut keepers = self.env.roster.staying.clone();
        let rotten = self.hosts.values().flat_map(|it| it.rotten.iter().map(|b| (it.id, *b)));
        let mut rotten: Vec<_> = rotten.collect();
        match cost {
            Cost::Disk(id) => _ = harmed.insert(id),
            Cost::Voter(id) => _ = keepers.remove(&id),
            Cost::Copy(id, block) => rotten.push((id, block)),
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

    /// Flips a bit in a replica's archive, unless that would spoil a block's last good copy.
    pub(crate) fn rot(&mut self, id: NodeId) -> bool {
        let host = self.hosts.get_mut(&id).expect("all machines exist");
        let trial = host.disk.copy();
        let Some(archive) = open(&trial) else { return false };
        host.intact_before = host.intact_before.max(first_unreadable(&archive));
        // Damage can hide what lies behind it, and then nothing tells which block a flip hits.
        let end = archive.reader().next();
        if Some(first_unreadable(&archive)) != end {
            return false;
        }
        // A copy shares the disk's seed, so it shows where the flip would land.
        let Some((name, at)) = host.disk.copy().flip_bit("archive") else { return false };
        let mut byte = [0];
        let spoiled = trial.open(&name).and_then(|file| {
            file.read_at(at, &mut byte)?;
            file.write_at(at, &[!byte[0]])
        });
        let block = Some(first_unreadable(&archive)).filter(|block| Some(*block) != end);
        if spoiled.is_err() || block.is_some_and(|block| !self.affords(Cost::Copy(id, block))) {
            return false;
        }
        tracing::info!(name, at, ?block, "rots");
        let host = self.hosts.get_mut(&id).expect("all machines exist");
        assert_eq!(host.disk.flip_bit("archive"), Some((name, at)));
        host.rotten.extend(block);
        true
    }
}

impl Host {
    /// Whether this disk has held a block intact. Only a fault may take it away again.
    fn has_had(&mut self, block: BlockId) -> bool {
        if block >= self.intact_before
            && let Some(archive) = open(&self.disk.copy())
        {
            self.intact_before = self.intact_before.max(first_unreadable(&archive));
        }
        block < self.intact_before
    }
}

fn open(disk: &SimDisk) -> Option<Archive> {
    Archive::open(Arc::new(disk.clone()), u64::MAX).ok()
}

fn first_unreadable(archive: &Archive) -> BlockId {
    let mut next = BlockId::FIRST;
    loop {
        let blocks = archive.reader().blocks(next, u64::MAX).unwrap_or_default();
        match blocks.last() {
            Some(last) if blocks[0][0].block == next => next = last[0].block.next(),
            _ => return next,
        }
    }
}
