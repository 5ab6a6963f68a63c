//! A load thread's bots' actions, drawn and signed ahead on a thread of their own.
//!
//! A signature costs several times as much as all the rest of a request. And it covers a nonce, which
//! is the time of sending. So the lead names time zero far enough ahead for all to be made, or as many as
//! fit in memory.

use super::meter::Offer;
use crate::bot::{Action, Signer};
use crate::workload::{Maker, Turns, Workload};
use crossbeam_channel::{Receiver, Sender, TryRecvError};
use kestrel_http::Wallet;
use kestrel_types::Millis;
use std::collections::VecDeque;
use std::thread::{Builder, Scope};
use std::time::{Duration, Instant};

/// Actions are handed over once they have this many items.
const BATCH_ITEMS: usize = 256;
/// How long a thread signs to learn its pace, and the slack for signing beside the rest of the setup.
const REHEARSAL: Duration = Duration::from_millis(200);
const SLACK: f64 = 1.5;

/// About how long signing ahead takes for the bots of these ranks.
pub fn time_needed(workload: &Workload, ranks: &[u32], items_max: usize) -> Duration {
    let Some(&rank) = ranks.first() else { return Duration::ZERO };
    let mut maker = Maker::new(workload, rank).listing_swept();
    let (mut signer, mut signed) = (Signer::new(vec![Wallet::generate()], Millis::ZERO), 0);
    let began = Instant::now();
    while began.elapsed() < REHEARSAL {
        let ops = maker.request(workload, 0.0);
        signed += ops.len();
        signer.sign(workload, &mut maker, ops, 0);
    }
    let items = ranks.iter().map(|&rank| workload.ops_of(rank)).sum::<f64>().min(items_max as f64);
    began.elapsed().mul_f64(SLACK * items / signed.max(1) as f64)
}

/// A bot's action, and when it falls due.
#[derive(Debug)]
pub struct DueAction {
    pub at: Duration,
    /// The bot's place among its thread's.
    pub bot: usize,
    pub action: Action,
    pub offer: Offer,
}

pub struct Signed {
    batch: VecDeque<DueAction>,
    /// None once the last has been taken.
    batches: Option<Receiver<VecDeque<DueAction>>>,
}

impl Signed {
    /// Starts to sign, and stays up to `items_max` ahead.
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        workload: &'scope Workload,
        (makers, signers): (Vec<Maker>, Vec<Signer>),
        zero: Millis,
        items_max: usize,
    ) -> std::io::Result<Self> {
        let bots = (makers, signers.into_iter().map(|it| it.starting_at(zero)).collect());
        let (sender, batches) = crossbeam_channel::bounded(items_max / BATCH_ITEMS);
        Builder::new()
            .name("signer".into())
            .spawn_scoped(scope, move || sign(workload, bots, &sender))?;
        Ok(Self { batch: VecDeque::new(), batches: Some(batches) })
    }

    /// Drops every action that is yet to be sent.
    pub fn give_up(&mut self) {
        (self.batch, self.batches) = Default::default();
    }

    /// When the next action falls due, or when to ask again if it is not yet signed.
    pub fn next_at(&mut self, now: Duration) -> Option<Duration> {
        if self.batch.is_empty() {
            match self.batches.as_ref()?.try_recv() {
                Ok(batch) => self.batch = batch,
                Err(TryRecvError::Empty) => return Some(now + Duration::from_millis(1)),
                Err(TryRecvError::Disconnected) => self.batches = None,
            }
        }
        self.batch.front().map(|due| due.at)
    }

    /// The next action, if it is due by `now`.
    pub fn pop(&mut self, now: Duration) -> Option<DueAction> {
        self.next_at(now)?;
        self.batch.pop_front_if(|due| due.at <= now)
    }
}

fn sign(
    workload: &Workload,
    (makers, mut signers): (Vec<Maker>, Vec<Signer>),
    batches: &Sender<VecDeque<DueAction>>,
) {
    kestrel_net::priority::Priority::Spare.take();
    let (mut turns, mut batch, mut items) = (Turns::new(workload, makers), VecDeque::new(), 0);
    while let Some((time, bot, ops)) = turns.pop(workload) {
        let (at, maker) = (Duration::from_secs_f64(time), &mut turns.makers[bot]);
        for (action, count) in signers[bot].sign(workload, maker, ops, at.as_millis() as u64) {
            items += action.ops.len().max(1);
            batch.push_back(DueAction { at, bot, action, offer: Offer::Ops { due: at, count } });
        }
        if items >= BATCH_ITEMS || turns.next_at().is_none() {
            items = 0;
            if batches.send(std::mem::take(&mut batch)).is_err() {
                return;
            }
        }
    }
}
