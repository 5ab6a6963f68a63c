//! A piece of a block's output, and its encoding, which needs nothing of the machine.

use crate::digest::{Share, Sum};
use crate::outbox::Told;
use crate::piece::{Lent, Run};
use kestrel_exchange::prefetch_all_of;
use kestrel_slow_lane::{BlockOutput, Digest, Events, Payout};
use kestrel_types::{codec::*, *};
use kestrel_workers::Workers;
use std::sync::Arc;

/// About what the update of a usual event takes.
const BYTES_PER_EVENT: usize = 32;
/// Long runs of events or payouts are cut into these, so that parts come out even.
const RUN_MAX: usize = 512;

/// A piece of a block's output: numbered, but not yet wholly encoded.
pub struct Output {
    pub(crate) block: BlockId,
    pub(crate) close: Option<BlockHead>,
    pub(crate) piece: Arc<Lent>,
    /// What its fills add to the digest under these rules, if it has any.
    pub(crate) share: Option<(Share, Rules)>,
    /// A slow block's events, in place of the piece's, and the refunds and receipts that follow them.
    pub(crate) slow: Option<Arc<BlockOutput>>,
    /// Or an earlier part of its events.
    pub(crate) part: Option<Arc<Events>>,
    pub(crate) not_run: Vec<NotRun>,
    /// What the stages have encoded, in place of all that.
    pub(crate) strands: Option<Strands>,
}

/// Output that shards and groups of books have encoded side by side.
#[derive(Default)]
pub(crate) struct Strands {
    pub updates: Vec<Strand<Update>>,
    pub trades: Vec<Strand<Trade>>,
    /// Those of its events that are not about orders, and some others.
    pub unusual: Vec<Told>,
}

impl Output {
    /// Large pieces leave a replica in parts of this size, so that encoding, sending and a gateway's sorting overlap.
    pub const PART_BYTES: usize = 64 << 10;

    pub(crate) fn new(block: BlockId, close: Option<BlockHead>, piece: Arc<Lent>) -> Self {
        let (share, slow, part, not_run, strands) = Default::default();
        Self { block, close, piece, share, slow, part, not_run, strands }
    }

    /// Set on a block's last piece.
    pub fn close(&self) -> Option<BlockHead> {
        self.close
    }

    /// Whether it is a slow block's.
    pub fn is_slow(&self) -> bool {
        self.block.lane == Lane::Slow
    }

    /// How many of its events are yet to be encoded.
    pub fn events(&self) -> usize {
        self.part.as_deref().unwrap_or(&self.raw().events).len()
    }

    /// Whether it has such an event. It may miss those of orders and their fills, and receipts with their refunds.
    pub fn has_event(&self, is_such: impl Fn(&Event) -> bool) -> bool {
        let unusual = self.strands.iter().flat_map(|it| &it.unusual);
        let unencoded = self.part.as_deref().unwrap_or(&self.raw().events);
        unencoded.iter().chain(unusual).any(|it| is_such(&it.1))
    }

    /// Encodes it, on any thread.
    pub fn encode(self) -> Chunk {
        self.encode_in_parts(usize::MAX, &Workers::INLINE, |_| {
            unreachable!("no part is that large")
        })
    }

    /// Encodes parts of about `part_bytes`, one on each of the workers at a time. Gives `early` all but the
    /// last, in order.
    pub fn encode_in_parts(
        self,
        part_bytes: usize,
        workers: &Workers,
        mut early: impl FnMut(Chunk),
    ) -> Chunk {
        let (block, raw) = (self.block, self.raw());
        if let Some(Strands { updates, trades, .. }) = &self.strands {
            let mut parts = Strand::merge(updates, part_bytes);
            let mut last =
                Chunk { block, updates: parts.next().unwrap_or_default(), ..Chunk::default() };
            for updates in parts {
                early(std::mem::replace(&mut last, Chunk { block, updates, ..Chunk::default() }));
            }
            return Chunk {
                trades: Strand::merge(trades, usize::MAX).next().unwrap_or_default(),
                ..last
            };
        }
        let rules = self.share.as_ref().map(|(_, rules)| *rules);
        let (parts, mut fills, mut last) = (self.cut(part_bytes), Sum::NOTHING, Packed::default());
        let encode = |wave| workers.map(wave, |part: &Part| part.encode(rules));
        for (at, (updates, sum)) in parts.chunks(workers.threads()).flat_map(encode).enumerate() {
            fills = fills.then(sum);
            match at + 1 < parts.len() {
                true => early(Chunk { block, updates, ..Chunk::default() }),
                false => last = updates,
            }
        }
        if let Some((share, _)) = &self.share {
            self.piece.fills.get_or_init(|| fills);
            share.settle();
        }
        let mut trades = Packer::default();
        raw.trades.iter().for_each(|trade| trades.push_with(|out| encode_trade(trade, out)));
        let (trades, books) = (trades.take(), raw.books.iter().collect());
        Chunk { block, updates: last, trades, books, not_run: self.not_run, close: self.close }
    }

    fn raw(&self) -> &kestrel_exchange::Output {
        self.slow.as_ref().map_or(&self.piece.piece.raw, |slow| &slow.raw)
    }

    fn cut(&self, part_bytes: usize) -> Vec<Part<'_>> {
        let piece = &self.piece.piece;
        let (mut parts, mut numbers) = (Vec::<Part>::new(), &piece.numbers[..]);
        let mut add = |item, bytes: usize, alone: usize| {
            if parts.last().is_none_or(|part| part.bytes >= part_bytes) {
                parts.push(Part { items: Vec::new(), numbers, bytes: 0 });
            }
            let part = parts.last_mut().expect("there is one");
            part.items.push(item);
            part.bytes += bytes;
            numbers = &numbers[alone..];
        };
        piece.each_run(self.part.as_deref().unwrap_or(&self.raw().events), |run| match run {
            Run::Alone(events, but) => {
                for events in events.chunks(RUN_MAX) {
                    let others = |but| events.iter().filter(|it| it.0 != but).count();
                    if let count @ 1.. = but.map_or(events.len(), others) {
                        add(Item::Run(Run::Alone(events, but)), count * BYTES_PER_EVENT, count);
                    }
                }
            }
            Run::Answer(_, events) => {
                add(Item::Run(run), (1 + events.len().min(REQUEST_OPS_MAX)) * BYTES_PER_EVENT, 0);
            }
        });
        let Some(slow) = &self.slow else { return parts };
        let mut rest = slow.payouts();
        while !rest.is_empty() {
            let (payouts, bytes) = first_payouts(rest, part_bytes);
            rest = &rest[payouts.len()..];
            let refunds = payouts.iter().filter(|it| it.refund().is_some()).count();
            add(Item::Payouts(slow, payouts), bytes, payouts.len() + refunds);
        }
        parts
    }
}

/// The first run of payouts, which ends early if it fills a part, and about how large it is.
fn first_payouts(payouts: &[Payout], part_bytes: usize) -> (&[Payout], usize) {
    let (mut count, mut bytes) = (0, 0);
    for (receipt, fills) in payouts.iter().take(RUN_MAX).map(Payout::bytes_and_fills) {
        count += 1;
        // Besides the fills, there are the refund and the head of the receipt's update.
        bytes += receipt + (fills + 2) * BYTES_PER_EVENT;
        if bytes >= part_bytes {
            break;
        }
    }
    (&payouts[..count], bytes)
}

enum Item<'a> {
    Run(Run<'a>),
    Payouts(&'a BlockOutput, &'a [Payout]),
}

/// What one thread encodes.
struct Part<'a> {
    items: Vec<Item<'a>>,
    /// From that of its first update that is no answer.
    numbers: &'a [UpdateSeq],
    /// An estimate.
    bytes: usize,
}

/// Fills were written on other cores, and are loaded so many at a time.
const FILLS_AHEAD: usize = 8;

impl Item<'_> {
    /// In the order in which they are encoded.
    fn fills(&self) -> impl Iterator<Item = &Fill> {
        let run = match *self {
            Self::Run(run) => run,
            Self::Payouts(..) => Run::Alone(&[], None),
        };
        run.events().filter_map(|(_, event)| match event {
            Event::Filled(fill) => Some(&**fill),
            _ => None,
        })
    }
}

impl Part<'_> {
    /// Also sums its fills, if there are rules to do that by.
    fn encode(&self, rules: Option<Rules>) -> (Packed<Update>, Sum) {
        let mut writer = Writer { updates: Packer::default(), numbers: self.numbers.iter() };
        writer.updates.reserve(self.bytes + self.bytes / 4);
        let mut fills = Sum::NOTHING;
        let (mut later, mut count) = (self.items.iter().flat_map(Item::fills), 0usize);
        later.by_ref().take(FILLS_AHEAD).for_each(prefetch_all_of);
        let mut write = |(account, event): &(AccountId, Event), out: &mut Vec<u8>| {
            if matches!(event, Event::Filled(_)) {
                if count.is_multiple_of(FILLS_AHEAD) {
                    later.by_ref().take(FILLS_AHEAD).for_each(prefetch_all_of);
                }
                count += 1;
            }
            let start = out.len();
            encode_event(event, out);
            if let (Event::Filled(_), Some(rules)) = (event, rules) {
                fills.add_fill(Digest::of(*account, &out[start..]), rules);
            }
        };
        for item in &self.items {
            match *item {
                Item::Run(run @ Run::Alone(..)) => {
                    run.events().for_each(|told| writer.alone(told.0, |out| write(told, out)));
                }
                Item::Run(run @ Run::Answer(head, _)) => {
                    let events = |out: &mut _| run.events().for_each(|told| write(told, out));
                    writer.update(*head, run.events().count(), events);
                }
                Item::Payouts(slow, payouts) => {
                    for payout in payouts {
                        payout.refund().inspect(|it| writer.alone(it.0, |out| write(it, out)));
                        writer.alone(payout.sender, |out| slow.write_receipt(payout, out));
                    }
                }
            }
        }
        (writer.updates.take(), fills)
    }
}

/// Writes the same bytes as [`Update`]s would, without gathering their events first.
struct Writer<'a> {
    updates: Packer<Update>,
    numbers: std::slice::Iter<'a, UpdateSeq>,
}

impl Writer<'_> {
    fn update(&mut self, head: UpdateHead, count: usize, events: impl FnOnce(&mut Vec<u8>)) {
        self.updates.push_with(|out| {
            encode_head(&head, count, out);
            events(out);
        });
    }

    fn alone(&mut self, account: AccountId, event: impl FnOnce(&mut Vec<u8>)) {
        let seq = *self.numbers.next().expect("each event has a number");
        self.update(UpdateHead { account, seq, answer: None }, 1, event);
    }
}
