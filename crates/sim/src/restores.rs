//! An operator who restores the cluster, and the wait of restored and empty folders for a history.
//!
//! The backup is of the best log that any disk has. So nothing that was acknowledged is abandoned,
//! and every promise must hold across the restore.

use crate::{
    env::{Env, Event, Place, ms},
    host::{Death, Harm, Host},
    marks,
    simulation::Simulation,
};
use kestrel_check::Record;
use kestrel_disk::{Disk, SimDisk};
use kestrel_log::Options;
use kestrel_replica::{Copying, Verified, history::*};
use kestrel_types::{NodeId, codec};
use rand::Rng;
use std::{collections::BTreeMap, io, sync::Arc};

/// Stands for what a node keeps in `identity.json` and `tickets.json`.
const CLAIM_FILE: &str = "claim.json";

impl Simulation {
    /// Does nothing unless that log's folder is whole, or if there has been a restore already.
    pub(crate) fn restore(&mut self) {
        let best =
            self.hosts.values().max_by_key(|host| host.last_entry()).expect("there are hosts");
        if self.env.origin.is_some() || best.harm != Harm::None || best.errs {
            return;
        }
        let Some((backup, verified)) = copy(&best.disk, best.id, &mut self.env) else { return };
        let (origin, voters) = (Origin::of(&verified), &verified.end.membership.voters);
        if verified.end.cursor.block.0 == 0 {
            return;
        }
        let env = &mut self.env;
        let absent = env.pick(&Vec::from_iter(voters.iter().copied()));
        let without = Vec::from_iter((voters.len() > 2 && env.chance(0.4)).then_some(absent));
        tracing::info!(%origin, ?without, "restores");
        for host in self.hosts.values_mut().filter(|host| host.starts_at.is_some()) {
            host.die(Death { power: false, down_for: env.millis(1..600) }, env);
            host.is_retired = verified.end.membership.removed.contains(&host.id);
            if voters.contains(&host.id) && !without.contains(&host.id) {
                let (folder, _) = copy(&backup, host.id, env).expect("a whole backup restores");
                let ticket = Ticket { number: env.random.random(), time: host.wall(env) };
                let founder =
                    Founder::new(origin.clone(), &without, ticket).expect("most found it");
                store(&folder, &Claim::Founder(founder)).expect("a new disk works");
                host.replace_folders(folder, Harm::None);
            } else {
                let harm = if voters.contains(&host.id) { Harm::Passing } else { Harm::None };
                host.replace_folders(SimDisk::new(env.random.random()), harm);
            }
        }
        // Links keep histories apart, and a gateway starts afresh in a new one.
        env.forget_peer_messages();
        self.paused.values_mut().for_each(|held| held.retain(|it| !matches!(it, Event::Peer(..))));
        self.gateways.iter_mut().for_each(|gateway| gateway.die(ms(10), env));
        self.auditor.forget_the_dead(&self.hosts);
        env.origin = Some(origin);
        env.cue("done: restored");
    }

    /// One round of a waiting replica's questions. It acts on the answers a little later.
    pub(crate) fn gather_claims(&mut self, id: NodeId) {
        let (env, own) = (&mut self.env, Place::Replica(id));
        let mut claims = BTreeMap::new();
        for host in self.hosts.values().filter(|it| it.process.is_some() || it.is_in_lobby) {
            let peer = Place::Replica(host.id);
            let is_cut =
                env.is_cut(own, peer) || env.is_cut(peer, own) || env.chance(env.weather.loss);
            if host.id == id || !(is_cut || self.paused.contains_key(&peer)) {
                claims.insert(host.id, host.claim());
            }
        }
        let delay = env.millis(10..100);
        env.after(delay, own, Event::Claims(claims));
    }
}

impl Host {
    /// What its folder says of its history, once there has been a restore.
    pub(crate) fn claim(&self) -> Claim {
        let bytes = self.disk.copy().read(CLAIM_FILE).expect("a copy works");
        bytes.map_or(Claim::Blank, |bytes| codec::decode(&bytes).expect("no fault touches it"))
    }

    /// Joins a history if these claims allow it, and says whether it did.
    pub(crate) fn settle(
        &mut self,
        mut claims: BTreeMap<NodeId, Claim>,
        env: &mut Env,
    ) -> io::Result<bool> {
        let (begun, tickets) = if let Claim::Founder(founder) = self.claim() {
            let Ok((begun, tickets)) = founder.hear(&claims) else { return Ok(false) };
            let end = env.origin.as_ref().expect("it was restored").end();
            let log = (Arc::new(self.disk.clone()) as _, self.witness());
            kestrel_replica::begin_history(log, (self.id, env.random.random()), end, begun.id)?;
            env.cue("a restored folder begins its history");
            (begun, tickets)
        } else {
            claims.remove(&self.id);
            let voters = env.roster.voters.iter().copied().collect();
            let Ok(begun) = for_blank(&claims, (self.id, &voters), false) else { return Ok(false) };
            env.cue("an empty folder joins a restored history");
            (begun, Vec::new())
        };
        let lineage = begun.lineage();
        match env.lineage.replace(lineage.clone()) {
            None => lineage.0.iter().for_each(|fork| env.record(Record::Restored(*fork))),
            Some(first) if first == lineage => {}
            Some(first) => env.violation(format!("one restore began {first:?} and {lineage:?}")),
        }
        store(&self.disk, &Claim::Founded(begun, tickets)).map(|()| true)
    }
}

fn store(disk: &SimDisk, claim: &Claim) -> io::Result<()> {
    disk.replace(CLAIM_FILE, &codec::encode(claim))
}

/// Backs a folder up or restores one, unless the result would lack something.
fn copy(from: &SimDisk, owner: NodeId, env: &mut Env) -> Option<(SimDisk, Verified)> {
    let (to, log) = (SimDisk::new(env.random.random()), Options::new(owner, env.random.random()));
    let copying =
        Copying { from: Arc::new(from.copy()), to: Arc::new(to.clone()), log, until: None };
    marks::unheard(|| copying.run()).ok().filter(|copied| copied.lacks.is_empty())?;
    match marks::unheard(|| kestrel_replica::verify(Arc::new(to.clone()), 1, |_, _| {})) {
        Ok(verified) if verified.lacks.is_empty() => Some((to, verified)),
        other => {
            env.violation(format!("a copy passed for whole, but verifying it gives {other:?}"));
            None
        }
    }
}
