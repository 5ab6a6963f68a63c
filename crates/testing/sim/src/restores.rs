//! An operator who restores the cluster, and sees to it that every folder joins the new history.
//!
//! The backup is of the best log that any disk has. If it is restored whole, nothing that was
//! acknowledged is abandoned. If to an earlier boundary, every promise must hold of what it kept.

use crate::{
    Trouble,
    budget::Cost,
    continuous,
    env::{Env, Event, Place, ms},
    faults::{Fault, Loss},
    host::{Death, Harm},
    lobby, marks,
    roster::Ids,
    simulation::Simulation,
    stores,
};
use kestrel_checkpoint::Manifest;
use kestrel_disk::SimDisk;
use kestrel_log::Options;
use kestrel_replica::{Copied, Copying, Verified};
use kestrel_restore::*;
use kestrel_types::{BlockId, Boundary, NodeId, Rules};
use rand::Rng;
use std::{collections::BTreeSet, sync::Arc};

/// How often the operator looks for folders that cannot join.
const MEND_EVERY: std::time::Duration = ms(1_500);

/// The run's one new history, and what has become of it.
pub(crate) struct Restore {
    /// None if disks are trusted instead.
    backup: Option<SimDisk>,
    voters: Ids,
    pub without: Vec<NodeId>,
    /// Whether it may lose acknowledged requests.
    pub abandons: bool,
    /// Whether the operator passes `--keep-rules`. Otherwise every host has the newest build.
    pub keeps_rules: bool,
    /// Where its archive begins, if it is from a continuous backup that has older blocks only as records.
    pub archive_from: Option<BlockId>,
    /// The founders that have begun the history, and the tickets that they began it with.
    pub joined: Ids,
    pub tickets: Vec<Ticket>,
    /// Every ticket's number that a founder has waited with.
    pub drawn: BTreeSet<(NodeId, u64)>,
}

impl Restore {
    pub fn new(backup: Option<SimDisk>, voters: Ids, without: Vec<NodeId>, abandons: bool) -> Self {
        let (joined, tickets, drawn) = Default::default();
        Self {
            backup,
            voters,
            without,
            abandons,
            keeps_rules: true,
            archive_from: None,
            joined,
            tickets,
            drawn,
        }
    }

    pub fn is_trust(&self) -> bool {
        self.backup.is_none()
    }

    fn founders(&self) -> Ids {
        self.voters.iter().copied().filter(|id| !self.without.contains(id)).collect()
    }
}

impl Simulation {
    /// Does nothing unless that log's folder is whole, or if there has been a restore already.
    pub(crate) fn restore(&mut self) {
        let (opened, env) = (self.opened_in().map(|block| block.number), &mut self.env);
        let best =
            self.hosts.values().max_by_key(|host| host.last_entry()).expect("there are hosts");
        let is_sound = best.harm == Harm::None && !best.errs;
        if env.restore.is_some() || !is_sound || best.unrecorded(env).is_some() {
            return;
        }
        let Some(mut copy) = copy(&best.disk, best.id, None, env) else { return };
        // The operator's idea of the members and of the rules does not go back.
        let may_abandon = !env.weather.has(Trouble::Members) && !env.weather.has(Trouble::Upgrade);
        let checkpoint = Manifest::read(&best.disk).ok().flatten().map(|it| it.stamp.boundary.0);
        let earlier = (copy.1.earliest.0..=checkpoint.unwrap_or(0)).map(Boundary);
        let earlier =
            Vec::from_iter(earlier.filter(|it| opened.is_some_and(|at| at <= it.block())));
        let until =
            (may_abandon && !earlier.is_empty() && env.chance(0.8)).then(|| env.pick(&earlier));
        if until.is_some() {
            let Some(shorter) = self::copy(&best.disk, best.id, until, env) else { return };
            copy = shorter;
        }
        let shipped = continuous::restore(env).filter(|it| {
            let has_opened = opened.is_some_and(|at| at <= it.2.last.0.block());
            may_abandon && has_opened && env.weather.always_ships
        });
        let (abandons, is_shipped) = (until.is_some() || shipped.is_some(), shipped.is_some());
        let (backup, copied, verified) = shipped.unwrap_or(copy);
        let archive_from =
            Some(copied.archive_from).filter(|it| is_shipped && *it > BlockId::FIRST);
        // Amends end the sessions, and with them the clients' openings.
        let cursor = verified.end.cursor;
        if cursor.block.0 == 0 || opened.is_none() {
            return;
        }
        if is_shipped {
            env.count("restores from the continuous backup");
        } else if until.is_some() {
            env.count("restores of an ordinary backup to an earlier boundary");
        }
        stores::back_up(if is_shipped { &env.bucket } else { &best.disk }, &backup, &verified);
        let voters = verified.end.membership.voters;
        let absent = env.pick(&Vec::from_iter(voters.iter().copied()));
        let without = Vec::from_iter((voters.len() > 2 && env.chance(0.4)).then_some(absent));
        env.restore =
            Some(Restore { archive_from, ..Restore::new(Some(backup), voters, without, abandons) });
        env.after(MEND_EVERY, Place::Fate, Event::Cure(Fault::MendRestore));
        self.choose_rules();
        self.restore_all();
        self.env.cue("done: restored");
    }

    /// Half of the operators of the last release's rules keep them. Any other new history activates the newest.
    pub(crate) fn choose_rules(&mut self) {
        if self.env.weather.has(Trouble::Upgrade) {
            if self.env.weather.old_rules >= Rules::OLDEST_SERVED && self.env.chance(0.5) {
                return;
            }
            self.hosts.values_mut().for_each(|host| host.install(Rules::NEWEST));
        }
        self.env.restore.as_mut().expect("a history is to begin").keeps_rules = false;
    }

    fn restore_all(&mut self) {
        let restore = self.env.restore.as_mut().expect("there is a backup");
        tracing::info!(without = ?restore.without, "restores");
        (restore.joined, restore.tickets, restore.drawn, self.env.lineage) = Default::default();
        let used = self.hosts.values().filter(|host| host.starts_at.is_some());
        Vec::from_iter(used.map(|host| host.id)).into_iter().for_each(|id| self.restore_one(id));
        self.cut_old_links();
    }

    /// Links keep histories apart, and a gateway starts afresh in a new one.
    pub(crate) fn cut_old_links(&mut self) {
        self.env.forget_peer_messages();
        let is_of_peers = |it: &Event| matches!(it, Event::Peer(..) | Event::Claims(_));
        self.paused.values_mut().for_each(|held| held.retain(|it| !is_of_peers(it)));
        self.gateways.iter_mut().for_each(|gateway| gateway.die(ms(10), &mut self.env));
    }

    fn restore_one(&mut self, id: NodeId) {
        let (host, env) = (self.hosts.get_mut(&id).expect("all machines exist"), &mut self.env);
        host.die(Death { power: false, down_for: env.millis(1..600) }, env);
        let restore = env.restore.as_ref().expect("there is a backup");
        if restore.founders().contains(&id) {
            let backup = restore.backup.clone().expect("there is a backup");
            let (folder, _, verified) =
                copy(&backup, id, None, env).expect("a whole backup restores");
            if host.harm == Harm::None && env.chance(0.7) {
                stores::copy(&host.disk, &folder);
            }
            stores::restore(&backup, &folder, &verified);
            let log = Outline::read(Arc::new(folder.clone())).expect("a new disk works");
            let mut origin = Origin::of(&verified);
            let mut sequel = Sequel::of_restore(&mut origin, &log);
            let place = (verified.lineage.clone(), origin.block());
            *sequel.findings = stores::findings(&folder, place, host.wall(env), env);
            lobby::mark(&folder, &Standing::Waiting(origin, sequel)).expect("a new disk works");
            host.replace_folders(folder, Harm::None);
        } else {
            let harm = if restore.voters.contains(&id) { Harm::Passing } else { Harm::None };
            host.replace_folders(SimDisk::new(env.random.random()), harm);
        }
        self.auditor.forget_the_dead(&self.hosts);
    }

    /// Does what the runbook says for a restored folder that cannot join.
    pub(crate) fn mend_restore(&mut self) {
        self.env.after(MEND_EVERY, Place::Fate, Event::Cure(Fault::MendRestore));
        let restore = self.env.restore.as_ref().expect("there is a backup");
        let (has_begun, could_commit) =
            (!restore.joined.is_empty(), restore.joined.len() > restore.voters.len() / 2);
        let is_stuck = |id: &NodeId| match (&self.hosts[id], has_begun) {
            (host, _) if host.awaits_founding() && host.cannot_begin => true,
            (host, true) => host.ticket.is_some_and(|it| !restore.tickets.contains(&it)),
            (host, false) => !host.awaits_founding(),
        };
        let is_trust = restore.is_trust();
        let may_join = |id: &&NodeId| {
            let is_named = self.hosts[id].ticket.is_none_or(|it| restore.tickets.contains(&it));
            restore.joined.contains(id) || is_named && self.hosts[id].awaits_founding()
        };
        let is_short_of_tickets =
            restore.founders().iter().filter(may_join).count() <= restore.voters.len() / 2;
        for id in Vec::from_iter(restore.founders().into_iter().filter(is_stuck)) {
            if is_trust && !has_begun {
                return;
            } else if is_trust && !could_commit {
                if is_short_of_tickets && self.env.now > self.env.weather.storm + 4 * MEND_EVERY {
                    self.env.cut_short("too few trusted replicas kept their tickets");
                }
            } else if !has_begun {
                self.env.count("folders restored again");
                self.restore_one(id);
            } else if !could_commit {
                self.env.count("restores begun again");
                return self.restore_all();
            } else if self.affords(Cost::Disk(id)) {
                self.env.count("restored folders emptied");
                self.inflict(Fault::Harm(id, Loss::Wipe, Death { power: false, down_for: ms(10) }));
            } else if self.env.now > self.env.weather.storm + 4 * MEND_EVERY {
                self.env.cut_short("too many restored folders were lost");
            }
        }
    }
}

/// Backs a folder up or restores one, unless the result would lack something.
pub(crate) fn copy(
    from: &SimDisk,
    owner: NodeId,
    until: Option<Boundary>,
    env: &mut Env,
) -> Option<(SimDisk, Copied, Verified)> {
    let (to, log) = (SimDisk::new(env.random.random()), Options::new(owner, env.random.random()));
    let copying =
        Copying { from: Arc::new(from.copy()), to: Arc::new(to.clone()), log, until, before: None };
    let copied = marks::unheard(|| copying.run()).ok().filter(|copied| copied.lacks.is_empty())?;
    match marks::unheard(|| kestrel_replica::verify(Arc::new(to.clone()), 1, |_, _| {})) {
        Ok(verified) if verified.lacks.is_empty() => Some((to, copied, verified)),
        other => {
            env.violation(format!("a copy passed for whole, but verifying it gives {other:?}"));
            None
        }
    }
}
