//! The life of one load thread: set up, run, read back.

mod agenda;
mod bots;
mod closing;
mod meter;
mod pledging;
mod precedence;
mod process;
mod schedule;
mod signing;
mod timed;

pub use process::{JOIN_PATIENCE, run_process};
pub use schedule::Schedule;

use crate::desk::{Desk, wall_clock};
use crate::layout::Share;
use crate::link::{Cue, Progress, ToLead};
use crate::measure::Tally;
use crate::roster::Roster;
use crate::workload::{Holder, Maker, Ops, Workload};
use agenda::Agenda;
use anyhow::{Context, Result, bail};
use crossbeam_channel::{Receiver, TryRecvError};
use kestrel_types::{Millis, Op, Rules, client_wire::Updates};
use meter::Offer;
use signing::Signed;
use std::time::{Duration, Instant};
use tokio::sync::mpsc::UnboundedSender;

/// The longest that a thread waits for its sockets.
const IDLE_WAIT: Duration = Duration::from_millis(5);
const REPORT_EVERY: Duration = Duration::from_millis(500);
/// Holders connected at once, in one process.
const HOLDER_WAVE: usize = 8_000;
/// Items that one process signs ahead, in about 450 bytes each.
const SIGNED_ITEMS_MAX: usize = 2_400_000;

/// One load thread. Its first clients are its senders, in order.
struct Shard<'a> {
    workload: &'a Workload,
    roster: &'a Roster,
    share: Share,
    senders: Vec<u32>,
    desk: Desk<Offer>,
    bots: Vec<bots::Bot>,
    to_lead: &'a UnboundedSender<ToLead>,
    cues: Receiver<Cue>,
    /// Not yet reported.
    tally: Tally,
    reported: Instant,
    /// Whether the venue is the null one.
    is_null: bool,
    /// With more unanswered than this it offers no more, and the run has failed.
    waiting_bytes_max: u64,
    /// See [`crate::BenchArgs::precedence`].
    precedence: u8,
}

impl<'a> Shard<'a> {
    /// It is one of so many `threads` in its process.
    fn live<'scope>(
        mut self,
        scope: &'scope std::thread::Scope<'scope, '_>,
        threads: usize,
    ) -> Result<()>
    where
        'a: 'scope,
    {
        let Cue::Opened { rules, is_null } = self.await_cue()? else {
            bail!("expected the opening")
        };
        (self.is_null, self.desk.books.witness.is_blind) = (is_null, is_null);
        self.open_holders(HOLDER_WAVE / threads, rules)?;
        self.connect()?;
        self.barrier()?;
        let ranks = self.senders_below(self.workload.scenario.makers).iter();
        let mut makers: Vec<_> = ranks.map(|&rank| Maker::native(self.workload, rank)).collect();
        self.preload(0, &mut makers, |ops| ops)?;
        let (bots, items_max) = (self.set_up_bots()?, SIGNED_ITEMS_MAX / threads);
        let ranks = Vec::from_iter(self.bots.iter().map(|bot| bot.rank));
        self.to_lead.send(ToLead::Needs(signing::time_needed(self.workload, &ranks, items_max)))?;
        // Built before time zero is known, because it can take a while.
        let mut schedule = Schedule::new(self.workload, self.roster, self.senders.clone(), makers);
        let mut cue = self.barrier()?;
        if let Cue::Pledge(programs) = cue {
            self.pledge(&programs)?;
            cue = self.barrier()?;
        }
        let Cue::Start { after, programs } = cue else { bail!("expected the start") };
        schedule.programs = programs;
        let (zero, time) = (Instant::now() + after, wall_clock().0 + after.as_millis() as u64);
        let signed = Signed::start(scope, self.workload, bots, Millis(time), items_max)?;
        self.run_timed(Agenda::new(schedule), signed, zero)?;
        match self.barrier()? {
            Cue::Quiet { since, accounts } => self.close(since, accounts)?,
            Cue::Done => return Ok(()),
            _ => bail!("expected the end"),
        }

        let Self { desk, tally, to_lead, cues, .. } = self;
        let (summary, wrongs) = (desk.books.witness.finish()?, desk.books.wrongs);
        to_lead.send(ToLead::Progress(Box::new(Progress { tally, summary, wrongs })))?;
        to_lead.send(ToLead::Reached)?;
        cues.recv().map(drop).context("the lead is gone")
    }

    fn senders_below(&self, end: u32) -> &[u32] {
        &self.senders[..self.senders.partition_point(|&sender| sender < end)]
    }

    /// Connects holders a wave at a time, each for as long as its one order takes.
    fn open_holders(&mut self, wave: usize, rules: Rules) -> Result<()> {
        let holders: Vec<_> = self.share.among(self.workload.scenario.holders).collect();
        for wave in holders.chunks(wave.max(1)) {
            for &holder in wave {
                let identity = self.roster.identity(self.roster.holder(holder));
                self.desk.seat(identity, Updates::FromNow);
            }
            self.wait_until("connecting holders", |shard| shard.desk.is_idle())?;
            // The bots are the deployer's programs.
            let open = Op::SetViewer { viewer: self.roster.deployer(), sees: true };
            let order = |&holder| {
                let order = Op::place(Holder::new(self.workload, holder).opening_order());
                [order].into_iter().chain(rules.hides_accounts().then(|| open.clone())).collect()
            };
            self.desk.books.errands.queue.extend(wave.iter().map(order).enumerate());
            self.wait_until("opening holders' positions", |shard| shard.desk.is_idle())?;
            self.desk.clear();
        }
        Ok(())
    }

    fn connect(&mut self) -> Result<()> {
        for &sender in &self.senders {
            let identity = self.roster.identity(self.roster.sender(sender));
            self.desk.seat(identity, Updates::FromNow);
        }
        for watcher in self.share.watchers(self.workload.scenario.watchers) {
            self.desk.seat_watcher(watcher, self.workload.watched_market(watcher));
        }
        self.wait_until("connecting makers", |shard| shard.desk.is_idle())
    }

    /// Places the resting orders, a batch from each maker in turn. Their clients begin at `first`.
    fn preload(&mut self, first: usize, makers: &mut [Maker], spell: fn(Ops) -> Ops) -> Result<()> {
        let mut more = true;
        while std::mem::take(&mut more) {
            for (client, maker) in (first..).zip(&mut *makers) {
                let Some(ops) = maker.preload(self.workload) else { continue };
                self.tally.preloaded += ops.len() as u64;
                self.desk.books.errands.queue.push_back((client, spell(ops)));
                self.wait_until("preloading orders", |shard| shard.desk.wants_errands())?;
                more = true;
            }
        }
        self.wait_until("preloading orders", |shard| shard.desk.is_idle())
    }

    fn turn(&mut self, patience: Duration) -> Result<()> {
        self.desk.turn(patience, |_| {})?;
        if self.report_is_due() { self.report() } else { Ok(()) }
    }

    fn wait_until(&mut self, what: &str, done: impl Fn(&Self) -> bool) -> Result<()> {
        let began = Instant::now();
        while !done(self) {
            self.turn(IDLE_WAIT).with_context(|| format!("while {what}"))?;
            self.desk.check_progress(began, what)?;
        }
        Ok(())
    }

    fn report_is_due(&self) -> bool {
        self.reported.elapsed() >= REPORT_EVERY
    }

    fn report(&mut self) -> Result<()> {
        self.reported = Instant::now();
        let books = &mut self.desk.books;
        let (tally, wrongs) = (std::mem::take(&mut self.tally), std::mem::take(&mut books.wrongs));
        let progress = Progress { tally, summary: books.witness.summarise()?, wrongs };
        self.to_lead.send(ToLead::Progress(Box::new(progress))).ok().context("the lead is gone")
    }

    fn cue(&self) -> Result<Option<Cue>> {
        match self.cues.try_recv() {
            Err(TryRecvError::Disconnected) => bail!("the lead is gone"),
            cue => Ok(cue.ok()),
        }
    }

    fn await_cue(&mut self) -> Result<Cue> {
        loop {
            match self.cue()? {
                None | Some(Cue::MidSettle(_) | Cue::Enough) => {
                    self.turn(Duration::from_millis(1))?
                }
                Some(cue) => return Ok(cue),
            }
        }
    }

    /// Waits for every other thread, and for the lead.
    fn barrier(&mut self) -> Result<Cue> {
        self.report()?;
        self.to_lead.send(ToLead::Reached)?;
        self.await_cue()
    }
}
