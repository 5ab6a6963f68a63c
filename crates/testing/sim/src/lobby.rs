//! Drives the [`Startup`] of restored, trusted and empty folders, until they have a history.

use crate::{
    env::{Env, Event, Place},
    host::Host,
    restores::Restore,
    simulation::Simulation,
    stores,
};
use kestrel_disk::{Disk, SimDisk};
use kestrel_log::Witness;
use kestrel_replica::Now;
use kestrel_restore::*;
use kestrel_types::{NodeId, codec};
use rand::Rng;
use std::{io, sync::Arc};

/// Stands for a node's `identity.json`.
const STANDING: &str = "standing";
/// Stands for `--trust-disk`, which the operator takes off once the folder has joined a history.
pub(crate) const TRUST_DISK: &str = "trust-disk";

/// A data folder, and the memory that holds its witness.
pub(crate) struct SimFolder {
    pub disk: SimDisk,
    pub memory: SimDisk,
}

impl Folder for SimFolder {
    fn disk(&self) -> Arc<dyn Disk> {
        Arc::new(self.disk.clone())
    }

    fn witness(&self) -> io::Result<Witness> {
        Ok(Witness::on(Arc::new(self.memory.clone())))
    }

    fn mark(&self, standing: Standing) -> io::Result<()> {
        mark(&self.disk, &standing)
    }

    fn may_lack(&self) -> io::Result<bool> {
        Ok(false)
    }
}

pub(crate) fn mark(disk: &SimDisk, standing: &Standing) -> io::Result<()> {
    disk.replace(STANDING, &codec::encode(standing))
}

impl Simulation {
    /// One round of a waiting replica's questions. It acts on the answers a little later.
    pub(crate) fn gather_claims(&mut self, id: NodeId) {
        let (env, own) = (&mut self.env, Place::Replica(id));
        let mut claims = Claims::new();
        for host in self.hosts.values().filter(|it| it.process.is_some() || it.is_in_lobby) {
            let peer = Place::Replica(host.id);
            let is_cut =
                env.is_cut(own, peer) || env.is_cut(peer, own) || env.chance(env.weather.loss);
            if host.id == id || !(is_cut || self.paused.contains_key(&peer)) {
                let mut claim = host.claim.clone();
                if let Claim::Running(running) | Claim::Founded(running, _) = &mut claim {
                    running.leads = self.auditor.leader() == Some(host.id);
                }
                claims.insert(host.id, claim);
            }
        }
        let delay = env.millis(10..100);
        env.after(delay, own, Event::Claims(claims));
    }
}

impl Host {
    fn standing(&self) -> Option<Standing> {
        let bytes = self.disk.read(STANDING).expect("reads do not fail")?;
        Some(codec::decode(&bytes).expect("no fault touches it"))
    }

    fn is_trusted(&self) -> bool {
        self.standing().is_none()
            && self.disk.read(TRUST_DISK).expect("reads do not fail").is_some()
    }

    pub(crate) fn awaits_founding(&self) -> bool {
        self.is_trusted() || self.standing().is_some_and(|it| !matches!(it, Standing::Begun(_)))
    }

    fn now(&self, env: &Env) -> Now {
        Now { wall: self.wall(env), elapsed: env.now }
    }

    /// Goes as far as it can without its peers, and says whether it must wait for them.
    pub(crate) fn enter_lobby(&mut self, env: &mut Env) -> io::Result<bool> {
        if env.restore.is_none() {
            return Ok(false);
        }
        let startup = self.startup.take().map_or_else(|| self.open_folder(env), Ok)?;
        if let Some(claim) = startup.claim() {
            (self.claim, self.startup) = (claim, Some(startup));
            return Ok(true);
        }
        let founders = startup.founders();
        if founders.as_ref().is_some_and(|tickets| env.is_second_history(tickets)) {
            // Its own ticket may be in both, if another founder has drawn again.
            self.cannot_begin = true;
            return Ok(true);
        }
        let running = startup.finish().inspect_err(|_| self.cannot_begin = !self.disk_may_fail)?;
        if let Some(tickets) = founders {
            env.note_tickets(tickets);
            self.note_founding(&running.begun, env);
        } else if running.begun == Begun::default() && self.is_trusted() {
            // It came too late. Its log is of the abandoned history, and it waits for the operator.
            self.cannot_begin = true;
            return self.enter_lobby(env);
        } else if running.begun == Begun::default() {
            env.violation(format!("replica {} founds a second venue", self.id));
        }
        self.claim = running.into();
        Ok(false)
    }

    fn open_folder(&mut self, env: &mut Env) -> io::Result<Startup<SimFolder>> {
        let restore = env.restore.as_ref().expect("it was restored");
        let flags = Flags {
            id: self.id,
            create: self.founds,
            trust_disk: self.is_trusted(),
            without: restore.without.clone(),
            keeps_rules: restore.keeps_rules,
            threads: 1,
            seeds: env.random.random(),
        };
        let folder = SimFolder { disk: self.disk.clone(), memory: self.memory() };
        let startup = Startup::open(folder, self.standing(), flags, self.now(env))?;
        startup.ticket().into_iter().for_each(|own| self.note_ticket(own, env));
        Ok(startup)
    }

    fn note_ticket(&mut self, own: Ticket, env: &mut Env) {
        let may_be_new = std::mem::take(&mut self.has_lost_witness);
        if self.ticket.replace(own).is_some_and(|earlier| earlier != own) && !may_be_new {
            env.violation(format!(
                "replica {} drew a new ticket, with no fault to cause it",
                self.id
            ));
        }
        env.restore.as_mut().expect("it waits for a history").drawn.insert((self.id, own.number));
    }

    /// Takes one round's answers.
    pub(crate) fn hear(&mut self, claims: Claims, env: &mut Env) -> io::Result<()> {
        let (now, voters) = (self.now(env), env.roster.voters.iter().copied().collect());
        let Some(startup) = &mut self.startup else { return Ok(()) };
        match startup.hear(claims, &voters, now)? {
            Next::Wait(what) => tracing::debug!(what, "waits for"),
            Next::ReadRecords(place) => {
                startup.take_findings(
                    place.clone(),
                    stores::findings(&self.disk, place, now.wall, env),
                );
            }
            Next::ReachRecords => startup.take_records_as_reached(),
            Next::Finish => {}
        }
        if startup.claim() != Some(Claim::Blank) && self.claim == Claim::Blank {
            env.cue("an empty folder joins a restored history");
        } else if startup.claim() == Some(Claim::Blank) && self.is_trusted() {
            self.disk.remove(TRUST_DISK)?;
        }
        Ok(())
    }

    fn note_founding(&mut self, begun: &Begun, env: &mut Env) {
        let restore = env.restore.as_mut().expect("it was restored");
        restore.joined.insert(self.id);
        let cue = match restore.is_trust() {
            true => "a trusted folder begins its history",
            false => "a restored folder begins its history",
        };
        env.cue(cue);
        if env.lineage.replace(begun.lineage()).is_none() {
            env.beginning = Some(self.beginning(begun));
        }
        self.ticket = None;
    }
}

impl Env {
    /// Notes the tickets with which a founder joins.
    pub(crate) fn note_tickets(&mut self, tickets: Vec<Ticket>) {
        self.restore.as_mut().expect("it was restored").tickets = tickets;
    }

    /// Whether a founder has joined with other tickets than these. Links keep two such histories apart,
    /// so the later founder goes on waiting, for its peers or for the operator.
    pub(crate) fn is_second_history(&mut self, tickets: &[Ticket]) -> bool {
        let Restore { tickets: known, drawn, .. } = self.restore.as_ref().expect("it was restored");
        let is_other = !known.is_empty() && known != tickets;
        let has_drawn_again = !drawn.iter().map(|(id, _)| id).is_sorted_by(|a, b| a < b);
        if is_other && !has_drawn_again {
            self.violation("founders that drew one ticket each begin two histories".into());
        }
        is_other
    }
}
