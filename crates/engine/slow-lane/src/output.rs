//! What a slow block puts out, before it is numbered.
//!
//! Its events are cut into parts between calls, so that those which the log has made final go to the
//! encoder without being copied. A receipt's fills are left to the threads that encode and hash it.

use crate::{prefetch_as_much, prefetch_end, receipt::*};
use kestrel_exchange::Output;
use kestrel_types::*;
use parking_lot::Mutex;
use std::{ops::Range, sync::Arc};
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// More than the longest encoding of an [`Event::Filled`].
const FILL_BYTES_MAX: usize = 160;
/// A part ends with the call that brings it to so many events.
const PART_EVENTS: usize = 4_096;
/// What a flood has needed is not kept.
const SPARE_EVENTS_MAX: usize = 1 << 21;

/// Events, and whose each is.
pub type Events = Vec<(AccountId, Event)>;

/// A running hash of encoded events.
#[derive(Clone, Copy, Default)]
pub struct Digest(pub u128);

impl Digest {
    /// Adding multiplies by this. An odd number loses nothing, and makes the order count.
    pub const FACTOR: u128 = 0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645;

    /// The digest of an encoded event.
    #[inline]
    pub fn of(account: AccountId, event: &[u8]) -> Self {
        Self(xxh3_128_with_seed(event, account.0.into()))
    }

    /// The digest of an event, if it is a fill.
    #[inline]
    pub fn of_fill((account, event): &(AccountId, Event)) -> Option<Self> {
        let Event::Filled(_) = event else { return None };
        Some(Self::of(*account, codec::encode_within(event, &mut [0; FILL_BYTES_MAX])))
    }

    /// Adds what came next.
    pub fn add(&mut self, next: Self) {
        self.0 = self.0.wrapping_mul(Self::FACTOR).wrapping_add(next.0);
    }
}

/// What a call's sender gets at the seal.
pub struct Payout {
    /// Who.
    pub sender: AccountId,
    /// How many events the block had when the call ended.
    events_end: u32,
    /// Those of the block's `fills` that its receipt has.
    fills: Range<u32>,
    refund: u64,
    receipt: Encoded,
}

impl Payout {
    pub(crate) fn unused_escrow(&self) -> Atoms {
        Atoms(self.refund.into())
    }

    /// The size of its encoded receipt without the fills, and how many those are.
    pub fn bytes_and_fills(&self) -> (usize, usize) {
        (self.receipt.bytes(), self.fills.len())
    }

    /// The event that goes before the receipt, if any.
    pub fn refund(&self) -> Option<(AccountId, Event)> {
        let transfer =
            || Event::Transfer { amount: self.unused_escrow().into(), reason: TransferReason::Gas };
        (self.refund > 0).then(|| (self.sender, transfer()))
    }
}

/// A point between two calls, or within one.
#[derive(Clone, Copy)]
pub(crate) struct OutputMark {
    pub events: u32,
    trades: u32,
    fills: u32,
    payouts: u32,
}

/// The events of a slow block's calls, and then each call's refund and receipt.
#[derive(Default)]
pub struct BlockOutput {
    /// Its events are those after the last part.
    pub raw: Output,
    /// Each with the number of its first event.
    parts: Vec<(usize, Arc<Events>)>,
    /// How many events the parts have, and how many parts have been taken.
    parted: usize,
    parts_taken: usize,
    /// Whose each event of the calls that have ended is. Numbering reads these, not the events.
    owners: Vec<AccountId>,
    /// The numbers of the events that are also in receipts.
    fills: Vec<u32>,
    payouts: Vec<Payout>,
    /// What the receipts lie in, from the seal on.
    pub(crate) receipts: Vec<u8>,
    empty_parts: Vec<Events>,
    home: Spare,
}

/// The room for events, trades and fills that the last block's readers are done with.
#[derive(Clone, Default)]
pub(crate) struct Spare(Arc<Mutex<(Output, Vec<Events>)>>);

impl Drop for BlockOutput {
    fn drop(&mut self) {
        if !(1..=SPARE_EVENTS_MAX).contains(&self.owners.len()) {
            return;
        }
        let (mut raw, mut empty_parts) = (std::mem::take(&mut self.raw), Vec::new());
        // It keeps no more boxes than it has room for events.
        let last = std::mem::replace(&mut raw.events, Vec::with_capacity(self.owners.len()));
        let parts = self.parts.drain(..).filter_map(|(_, part)| Arc::into_inner(part));
        for mut part in parts.chain([last]).rev() {
            raw.events.append(&mut part);
            raw.clear();
            empty_parts.push(part);
        }
        raw.events = empty_parts.pop().unwrap_or_default();
        let other = std::mem::replace(&mut *self.home.0.lock(), (raw, empty_parts));
        drop(other);
    }
}

impl BlockOutput {
    pub(crate) fn with_capacity(calls: usize, home: Spare) -> Self {
        const EVENTS_PER_CALL: usize = 32;
        let mut output = Self::default();
        // The thread that has the lock may have lost its core.
        if let Some(mut spare) = home.0.try_lock().filter(|_| calls > 0) {
            (output.raw, output.empty_parts) = std::mem::take(&mut *spare);
        }
        output.raw.trades.reserve(2 * calls);
        output.fills.reserve(4 * calls);
        output.owners.reserve(EVENTS_PER_CALL * calls);
        output.payouts.reserve(calls);
        output.home = home;
        output
    }

    /// Puts the event at this place of [`Self::raw`] into the running call's receipt.
    pub(crate) fn note_fill(&mut self, at: usize) {
        self.fills.push((self.parted + at) as u32);
    }

    /// Takes the fills since a mark out of it again.
    pub(crate) fn hide_fills(&mut self, since: OutputMark) {
        self.fills.truncate(since.fills as usize);
    }

    /// Has one of the calls go without its refund, and gives that.
    pub(crate) fn keep_refund(&mut self, call: usize) -> Atoms {
        Atoms(std::mem::take(&mut self.payouts[call].refund).into())
    }

    /// Ends the call that began at `before`.
    #[inline]
    pub(crate) fn end_call(&mut self, before: OutputMark, sender: AccountId, ended: &Ended) {
        self.keep_events();
        let (events_end, fills) = (self.owners.len() as u32, before.fills..self.fills.len() as u32);
        let Ended { refund, receipt, .. } = *ended;
        self.payouts.push(Payout { sender, events_end, fills, refund, receipt });
        prefetch_end(&self.payouts);
        prefetch_end(&self.raw.trades);
        if self.raw.events.len() >= PART_EVENTS {
            self.cut(self.raw.events.len());
        }
    }

    /// Makes a part of the first `events` of [`Self::raw`].
    fn cut(&mut self, events: usize) {
        let mut rest = self.empty_parts.pop().unwrap_or_default();
        rest.reserve((2 * events).min(PART_EVENTS + PART_EVENTS / 2));
        rest.extend(self.raw.events.drain(events..));
        self.parts.push((self.parted, Arc::new(std::mem::replace(&mut self.raw.events, rest))));
        self.parted += events;
    }

    /// Counts the events since the last call ended as the block's.
    #[inline]
    pub fn keep_events(&mut self) {
        let kept = self.owners.len();
        self.owners.extend(self.raw.events[kept - self.parted..].iter().map(|event| event.0));
        prefetch_as_much(&self.owners[kept..]);
    }

    /// Whose each event of the calls that have ended is.
    pub(crate) fn owners(&self) -> &[AccountId] {
        &self.owners
    }

    /// The events of the call that began at `mark`, and has yet to end.
    pub(crate) fn events_since(&self, mark: OutputMark) -> &[(AccountId, Event)] {
        &self.raw.events[mark.events as usize - self.parted..]
    }

    /// The next part that holds only events of the first `calls` calls, which must be final, and
    /// whose each event is.
    pub fn take_part(&mut self, calls: usize) -> Option<(Arc<Events>, &[AccountId])> {
        let end = self.payouts[..calls].last()?.events_end as usize;
        if end > self.parted {
            self.cut(end - self.parted);
        }
        let next = self.parts.get(self.parts_taken);
        let (first, part) = next.filter(|(first, part)| first + part.len() <= end)?;
        self.parts_taken += 1;
        Some((part.clone(), &self.owners[*first..][..part.len()]))
    }

    /// What each call's sender gets.
    pub fn payouts(&self) -> &[Payout] {
        &self.payouts
    }

    /// Appends the encoded [`Event::Receipt`] of one of those.
    pub fn write_receipt(&self, payout: &Payout, out: &mut Vec<u8>) {
        let numbers = &self.fills[payout.fills.start as usize..payout.fills.end as usize];
        let (first, events) = match numbers.first().map(|it| *it as usize) {
            Some(number) if number < self.parted => {
                let (first, part) =
                    &self.parts[self.parts.partition_point(|it| it.0 <= number) - 1];
                (*first, &part[..])
            }
            _ => (self.parted, &self.raw.events[..]),
        };
        let fills = numbers.iter().map(|number| match &events[*number as usize - first] {
            (account, Event::Filled(fill)) => (*account, &**fill),
            _ => unreachable!("a receipt names only fills"),
        });
        payout.receipt.write(&self.receipts, fills, out);
    }

    pub(crate) fn mark(&self) -> OutputMark {
        OutputMark {
            events: (self.parted + self.raw.events.len()) as u32,
            trades: self.raw.trades.len() as u32,
            fills: self.fills.len() as u32,
            payouts: self.payouts.len() as u32,
        }
    }

    pub(crate) fn rollback(&mut self, mark: OutputMark) {
        let events = mark.events as usize;
        while events < self.parted {
            assert!(self.parts.len() > self.parts_taken, "what was put out is never undone");
            let (first, part) = self.parts.pop().expect("a part has the earlier events");
            (self.parted, self.raw.events) = (first, Arc::unwrap_or_clone(part));
        }
        self.raw.keep_first_events(events - self.parted);
        self.owners.truncate(events);
        self.raw.trades.truncate(mark.trades as usize);
        self.fills.truncate(mark.fills as usize);
        self.payouts.truncate(mark.payouts as usize);
    }

    /// Whose each event of [`Self::raw`] is, and then each refund and receipt.
    pub fn accounts(&self) -> Vec<AccountId> {
        let mut accounts = Vec::with_capacity(self.raw.events.len() + 2 * self.payouts.len());
        accounts.extend_from_slice(&self.owners[self.parted..]);
        for payout in &self.payouts {
            accounts.extend(std::iter::repeat_n(payout.sender, 1 + usize::from(payout.refund > 0)));
        }
        accounts
    }

    /// The digest of each call's fills and then its receipt. This takes milliseconds.
    pub fn digest(&self) -> Digest {
        let (mut digest, mut done, mut receipt) = (Digest::default(), 0, Vec::new());
        let mut events = self.parts.iter().flat_map(|it| &it.1[..]).chain(&self.raw.events);
        for payout in &self.payouts {
            let own = payout.events_end - std::mem::replace(&mut done, payout.events_end);
            let fills = events.by_ref().take(own as usize).filter_map(Digest::of_fill);
            fills.for_each(|it| digest.add(it));
            receipt.clear();
            self.write_receipt(payout, &mut receipt);
            digest.add(Digest::of(payout.sender, &receipt));
        }
        digest
    }
}
