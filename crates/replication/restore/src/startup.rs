//! Takes a data folder from what it says of its history to the history that its replica runs in.
//!
//! ```text
//! empty ------------------------------------------------------------+
//! restored ---- all founders are heard ----+                        |
//! trusted ----- the best folder decides ---+--> Joined --> its log --+--> Begun
//! ```
//!
//! The folder is marked as `Joined` before its log is touched. So after a crash at any point it goes on
//! in that very history, whatever has become of its ticket.

use crate::beginning::Beginner;
use crate::founding::Founder;
use crate::history::for_blank;
use crate::tickets::Tickets;
use crate::trust::{Absent, Step, Trusted};
use crate::{Begun, Claim, Claims, Outline, Running, Sequel, Standing, Ticket};
use kestrel_disk::Disk;
use kestrel_log::{Options, Witness};
use kestrel_replica::Now;
use kestrel_types::{BlockId, Findings, HistoryId, Lineage, NodeId};
use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

/// How long trusted replicas wait for more, after the last has come.
const LATECOMER_WAIT: Duration = Duration::from_secs(6);
/// Marks a folder that was empty when it was trusted, until it starts without the flag.
const WAS_EMPTY: &str = "trusted-empty";

/// A replica's data folder.
pub trait Folder {
    /// Its files.
    fn disk(&self) -> Arc<dyn Disk>;
    /// What this boot of its host remembers of it.
    fn witness(&self) -> io::Result<Witness>;
    /// Stores what it says of its history, durably.
    fn mark(&self, standing: Standing) -> io::Result<()>;
    /// Whether it may lack what it acknowledged although its files are sound, as a copy may.
    fn may_lack(&self) -> io::Result<bool>;
}

/// What a replica was started with.
#[derive(Clone, Debug)]
pub struct Flags {
    /// The replica.
    pub id: NodeId,
    /// Whether it may found the venue.
    pub create: bool,
    /// Whether it was told to trust its disk.
    pub trust_disk: bool,
    /// The voters that a restore, or trusting disks, leaves out.
    pub without: Vec<NodeId>,
    /// Whether it is to run no rules as new as its build has, so that a restore cannot activate those.
    pub keeps_rules: bool,
    /// How many threads a replay may use.
    pub threads: usize,
    /// Random numbers, for its ticket and for its log.
    pub seeds: [u64; 2],
}

/// What the driver of a [`Startup`] does next.
#[derive(Debug, PartialEq, Eq)]
pub enum Next {
    /// It asks the peers again. The replica waits for this.
    Wait(String),
    /// It reads what its records tell of all that came after a block, for [`Startup::take_findings`].
    ReadRecords((Lineage, BlockId)),
    /// It makes sure that its records can be reached, since they may show that the venue is not new. Then it
    /// calls [`Startup::take_records_as_reached`].
    ReachRecords,
    /// It stops answering peers, and calls [`Startup::finish`].
    Finish,
}

enum State {
    Empty { has_reached_records: bool },
    Restored(Founder, Sequel),
    Trusted(Box<Trusting>),
    Joined(Begun, Option<(Sequel, u64)>),
    Begun(Begun),
}

struct Trusting {
    trusted: Trusted,
    outline: Outline,
    /// Its history, unless the folder is empty.
    joined: Option<Begun>,
    /// The trusted replicas that answered last, and when no more are likely to come.
    company: BTreeSet<NodeId>,
    calm_at: Duration,
}

/// A replica that is starting.
pub struct Startup<F> {
    folder: F,
    flags: Flags,
    state: State,
    ticket: Option<Ticket>,
    /// Each peer's last claim. A founder that has heard this one may begin, and fall silent at once.
    heard: Claims,
}

impl State {
    fn of(joined: Option<Begun>) -> Self {
        joined.map_or(Self::Empty { has_reached_records: false }, Self::Begun)
    }
}

impl<F: Folder> Startup<F> {
    /// `standing` is what the folder was last marked with.
    pub fn open(folder: F, standing: Option<Standing>, flags: Flags, now: Now) -> io::Result<Self> {
        let (disk, state) = (folder.disk(), State::of(None));
        let mut this = Self { folder, flags, state, ticket: None, heard: Claims::new() };
        let is_empty = |part| io::Result::Ok(disk.list(part)?.is_empty());
        this.state = match standing.map(Standing::current) {
            Some(Standing::Waiting(origin, mut sequel)) => {
                sequel.findings.keeps_rules |= this.flags.keeps_rules;
                let ticket = this.draw_ticket(now)?;
                let founder = Founder::new(origin, &this.flags.without, ticket);
                State::Restored(founder.map_err(io::Error::other)?, sequel)
            }
            Some(Standing::Joined(begun, sequel)) => State::Joined(*begun, sequel),
            Some(Standing::Begun(begun)) => this.resume(Some(begun), now)?,
            _ if is_empty("log")? && is_empty("checkpoint")? => this.resume(None, now)?,
            _ if is_empty("log")? && this.flags.trust_disk => {
                return Err(io::Error::other(
                    "it has a checkpoint but no log, like a backup of the first release; make a data \
                     folder of it with `kestrel restore`",
                ));
            }
            _ => this.resume(Some(Begun::default()), now)?,
        };
        Ok(this)
    }

    fn resume(&mut self, joined: Option<Begun>, now: Now) -> io::Result<State> {
        let disk = self.folder.disk();
        if !self.flags.trust_disk {
            return disk.remove(WAS_EMPTY).map(|()| State::of(joined));
        } else if joined.is_none() {
            disk.replace(WAS_EMPTY, &[])?;
        }
        let (ticket, outline) = (self.draw_ticket(now)?, Outline::read(disk.clone())?);
        let may_lack = disk.read(WAS_EMPTY)?.is_some() || self.folder.may_lack()?;
        let history = joined.clone().unwrap_or_default();
        let mut trusted = Trusted::new(ticket, &history, &outline, may_lack);
        trusted.time = now.wall;
        trusted.cofounders = Tickets::founding(&*disk, history).tickets;
        let (company, calm_at) = (BTreeSet::new(), now.elapsed);
        Ok(State::Trusted(Trusting { trusted, outline, joined, company, calm_at }.into()))
    }

    fn draw_ticket(&mut self, now: Now) -> io::Result<Ticket> {
        let fresh = Ticket { number: self.flags.seeds[0], time: now.wall };
        let own = Tickets::own(&*self.folder.disk(), &self.folder.witness()?, fresh)?;
        Ok(*self.ticket.insert(own))
    }

    /// The ticket with which it has waited, if it is restored or trusted.
    pub fn ticket(&self) -> Option<Ticket> {
        self.ticket
    }

    /// The history that its folder is of, if it is trusted and not empty.
    pub fn trusted_history(&self) -> Option<HistoryId> {
        let State::Trusted(it) = &self.state else { return None };
        Some(it.joined.as_ref()?.id)
    }

    /// What it tells its peers, for as long as it must hear theirs.
    pub fn claim(&self) -> Option<Claim> {
        match &self.state {
            State::Empty { .. } => Some(Claim::Blank),
            State::Restored(founder, sequel) => {
                Some(Claim::Founder(founder.clone(), sequel.clone()))
            }
            State::Trusted(it) => Some(Claim::Trusted(it.trusted.clone().into())),
            State::Joined(..) | State::Begun(_) => None,
        }
    }

    /// Takes claims that were no answers to its own questions, such as those of peers that called.
    pub fn overhear(&mut self, claims: Claims) {
        self.heard.extend(claims);
    }

    /// Takes one round's answers. `voters` are those of the cluster file.
    pub fn hear(
        &mut self,
        mut answers: Claims,
        voters: &BTreeSet<NodeId>,
        now: Now,
    ) -> io::Result<Next> {
        let id = self.flags.id;
        answers.remove(&id);
        self.heard.extend(answers.clone());
        match &mut self.state {
            State::Empty { has_reached_records } => {
                let join = |create| for_blank(&answers, (id, voters), create);
                match join(self.flags.create) {
                    Err(what) => Ok(Next::Wait(what)),
                    Ok(_) if join(false).is_err() && !*has_reached_records => {
                        Ok(Next::ReachRecords)
                    }
                    Ok(begun) => self.enter(begun).map(|()| Next::Finish),
                }
            }
            State::Restored(founder, sequel) => {
                self.heard.insert(id, Claim::Founder(founder.clone(), sequel.clone()));
                match founder.hear(sequel.branch, &self.heard) {
                    Err(what) => Ok(Next::Wait(what)),
                    Ok((running, findings)) => {
                        let sequel = (Sequel { branch: sequel.branch, findings }, founder.end());
                        self.join(running, Some(sequel))
                    }
                }
            }
            State::Trusted(trusting) => {
                let Trusting { trusted, outline, joined, company, calm_at } = &mut **trusting;
                trusted.time = now.wall;
                answers.insert(id, Claim::Trusted(trusted.clone().into()));
                let present = answers.iter().filter(|(_, it)| matches!(it, Claim::Trusted(_)));
                if std::mem::replace(company, present.map(|(id, _)| *id).collect()) != *company {
                    *calm_at = now.elapsed + LATECOMER_WAIT;
                }
                let heard = Vec::from_iter(self.heard.keys().copied());
                let is_calm = now.elapsed >= *calm_at;
                let absent = Absent { without: &self.flags.without, heard: &heard, is_calm };
                match trusted.hear((id, outline), &answers, absent) {
                    Step::Wait(what) => Ok(Next::Wait(what)),
                    Step::ReadRecords(place) => Ok(Next::ReadRecords(place)),
                    Step::Resume => {
                        tracing::warn!("ignoring --trust-disk, as the cluster runs");
                        (self.state, self.ticket) = (State::of(joined.take()), None);
                        self.hear(answers, voters, now)
                    }
                    Step::Join(begun, tickets, sequel) => {
                        self.join(Running { begun: *begun, tickets, ..Running::default() }, sequel)
                    }
                }
            }
            State::Joined(..) | State::Begun(_) => Ok(Next::Finish),
        }
    }

    /// Answers [`Next::ReadRecords`].
    pub fn take_findings(&mut self, place: (Lineage, BlockId), mut findings: Findings) {
        findings.keeps_rules |= self.flags.keeps_rules;
        if let State::Trusted(it) = &mut self.state {
            it.trusted.findings = Some((place, findings));
        }
    }

    /// Answers [`Next::ReachRecords`].
    pub fn take_records_as_reached(&mut self) {
        if let State::Empty { has_reached_records } = &mut self.state {
            *has_reached_records = true;
        }
    }

    /// The tickets that begin the history which it has joined, until it is finished.
    pub fn founders(&self) -> Option<Vec<Ticket>> {
        let State::Joined(begun, _) = &self.state else { return None };
        Some(Tickets::founding(&*self.folder.disk(), begun.clone()).tickets)
    }

    fn join(&mut self, running: Running, sequel: Option<(Sequel, u64)>) -> io::Result<Next> {
        Tickets::save(&*self.folder.disk(), self.ticket.expect("it has claimed"), &running)?;
        self.folder.mark(Standing::Joined(running.begun.clone().into(), sequel.clone()))?;
        self.state = State::Joined(running.begun, sequel);
        Ok(Next::Finish)
    }

    fn enter(&mut self, begun: Begun) -> io::Result<()> {
        if begun != Begun::default() {
            self.folder.mark(Standing::Begun(begun.clone()))?;
            tracing::info!(history = begun.id.0, "joined a restored history");
        }
        self.state = State::Begun(begun);
        Ok(())
    }

    /// Brings the folder's files in line with its history, which may take a replay.
    ///
    /// # Panics
    /// If it still has a [claim](Self::claim).
    pub fn finish(mut self) -> io::Result<Running> {
        let disk = self.folder.disk();
        if let State::Joined(begun, sequel) = &self.state {
            let Flags { id, threads, seeds: [_, seed], .. } = self.flags;
            let (witness, options) = (self.folder.witness()?, Options::new(id, seed));
            let is_vouched_for = Tickets::is_unspent(&*disk, &witness)?;
            Beginner { disk: disk.clone(), witness, options, threads }
                .begin(begun, sequel.as_ref())?;
            if !is_vouched_for {
                // It may be a copy that was put back, and whose original has made promises since.
                self.folder.witness()?.forget()?;
            }
            self.enter(begun.clone())?;
        }
        let State::Begun(begun) = self.state else { panic!("it has no history yet") };
        if begun == Begun::default() {
            return Ok(Running::default());
        }
        // It may have stopped between joining and spending its ticket.
        let running = Tickets::spend(&*disk, &self.folder.witness()?, begun)?;
        Ok(Running { is_trusted: self.flags.trust_disk, ..running })
    }
}

#[cfg(test)]
mod tests;
