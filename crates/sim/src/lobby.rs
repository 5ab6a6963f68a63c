//! The wait of restored and empty folders for a history.

use crate::{
    env::{Env, Event, Place},
    host::Host,
    simulation::Simulation,
};
use kestrel_disk::{Disk, SimDisk};
use kestrel_replica::history::*;
use kestrel_types::{NodeId, codec};
use rand::Rng;
use std::{collections::BTreeMap, io, sync::Arc};

/// Stands for what a node keeps in `identity.json`.
const FILE: &str = "standing.json";

/// What a folder says of its history, unless it is empty or of the original one.
pub(crate) enum Standing {
    Restored,
    Begun(Box<Begun>),
}

impl Standing {
    pub fn store(self, disk: &SimDisk) -> io::Result<()> {
        let begun = if let Self::Begun(begun) = self { Some(begun) } else { None };
        disk.replace(FILE, &codec::encode(&begun))
    }

    fn of(disk: &SimDisk) -> Option<Self> {
        let bytes = disk.read(FILE).expect("reads do not fail")?;
        let begun: Option<_> = codec::decode(&bytes).expect("no fault touches it");
        Some(begun.map_or(Self::Restored, Self::Begun))
    }
}

impl Simulation {
    /// One round of a waiting replica's questions. It acts on the answers a little later.
    pub(crate) fn gather_claims(&mut self, id: NodeId) {
        let (env, own) = (&mut self.env, Place::Replica(id));
        let mut claims = BTreeMap::new();
        for host in self.hosts.values().filter(|it| it.process.is_some() || it.is_in_lobby) {
            let peer = Place::Replica(host.id);
            let is_cut =
                env.is_cut(own, peer) || env.is_cut(peer, own) || env.chance(env.weather.loss);
            if host.id == id || !(is_cut || self.paused.contains_key(&peer)) {
                claims.insert(host.id, host.claim.clone());
            }
        }
        let delay = env.millis(10..100);
        env.after(delay, own, Event::Claims(claims));
    }
}

impl Host {
    pub(crate) fn awaits_founding(&self) -> bool {
        matches!(Standing::of(&self.disk), Some(Standing::Restored))
    }

    /// Reads what its folder claims, and says whether it must wait for a history.
    pub(crate) fn enter_lobby(&mut self, env: &mut Env) -> io::Result<bool> {
        let Some(restore) = &env.restore else { return Ok(false) };
        let (origin, without, witness) =
            (restore.origin.clone(), restore.without.clone(), self.witness());
        self.claim = match Standing::of(&self.disk) {
            None => Claim::Blank,
            Some(Standing::Begun(it)) => {
                Claim::Founded(*it, Tickets::spend(&self.disk, &witness)?.0)
            }
            Some(Standing::Restored) => {
                let fresh = Ticket { number: env.random.random(), time: self.wall(env) };
                let ticket = *self.ticket.insert(Tickets::own(&self.disk, &witness, fresh)?);
                Claim::Founder(Founder::new(origin, &without, ticket).expect("most found it"))
            }
        };
        Ok(self.claim.begun().is_none())
    }

    /// Joins a history if these claims allow it.
    pub(crate) fn settle(
        &mut self,
        mut claims: BTreeMap<NodeId, Claim>,
        env: &mut Env,
    ) -> io::Result<()> {
        let begun = if let (Claim::Founder(founder), Some(own)) = (&self.claim, self.ticket) {
            claims.insert(self.id, self.claim.clone());
            let Ok((begun, tickets)) = founder.hear(&claims) else { return Ok(()) };
            Tickets::save(&self.disk, own, (tickets.clone(), None))?;
            let options = kestrel_log::Options::new(self.id, env.random.random());
            let folder =
                Beginner { disk: Arc::new(self.disk.clone()), witness: self.witness(), options };
            let restore = env.restore.as_mut().expect("it was restored");
            folder
                .after_restore(&begun, &Sequel::default())
                .inspect_err(|_| self.cannot_begin = !self.disk_may_fail)?;
            restore.joined.insert(self.id);
            let is_other = !restore.tickets.is_empty() && restore.tickets != tickets;
            restore.tickets = tickets;
            if is_other {
                // Only links, which are not simulated, keep the two apart.
                env.cut_short("a founder drew a new ticket after another had heard its first");
            }
            env.lineage = Some(begun.lineage());
            env.cue("a restored folder begins its history");
            begun
        } else {
            claims.remove(&self.id);
            let voters = env.roster.voters.iter().copied().collect();
            let Ok(begun) = for_blank(&claims, (self.id, &voters), false) else { return Ok(()) };
            env.cue("an empty folder joins a restored history");
            begun
        };
        Standing::Begun(begun.into()).store(&self.disk)?;
        self.ticket = None;
        Ok(())
    }
}
