//! Numbers events as updates, and collects them into pieces of a block's output.
//!
//! The numbers are replicated state, so they are the matching thread's work. Encoding is not. In stages, the shards
//! do both.

use crate::held_results::{HeldResults, Sender, accepted, replaced};
use crate::output::{Output, Strands};
use crate::piece::{Lent, Piece, Spares};
use crate::{digest::RunningDigest, streams::Streams, waiting::Waiting};
use kestrel_exchange::{HINT_DISTANCE, Sharded, claim_appends};
use kestrel_slow_lane::BlockOutput;
use kestrel_types::*;
use std::{collections::VecDeque, iter::once, sync::Arc};

/// A slow block's events are numbered so many at a time, in one step if all are one account's, as a ladder's are.
const GROUP: usize = 16;
const GROUPS_AHEAD: usize = 3;

/// An event, and whose it is.
pub(crate) type Told = (AccountId, Event);

/// The output that nobody has taken yet.
#[derive(Default)]
pub(crate) struct Outbox {
    closed: VecDeque<Output>,
    pub open: Piece,
    pub not_run: Vec<NotRun>,
    pub held: Sharded<HeldResults>,
    /// Whether the open piece is that of parked requests, whose shards will note their held orders.
    is_aside: bool,
    pub waiting: Waiting,
    /// Whether the open piece has updates that waited, whose trades may be in an earlier one.
    has_waited: bool,
    spares: Spares,
    /// How many of the open piece's events have their numbers.
    numbered: usize,
    /// Of all fills and receipts.
    pub digest: RunningDigest,
}

impl Outbox {
    /// The events that are in no update yet.
    pub fn unnumbered(&self) -> &[(AccountId, Event)] {
        &self.open.raw.events[self.numbered..]
    }

    /// Makes room for what this many requests and operations usually put out.
    pub fn reserve(&mut self, requests: usize, ops: usize) {
        self.open.answers.reserve(requests);
        self.open.raw.events.reserve(ops + ops / 2);
        self.open.numbers.reserve(ops / 4);
    }

    /// Makes updates of the new events: first the answer to a request, then all others. The answer
    /// has the results of the `held` orders. Gives its number.
    #[inline(always)]
    pub fn number_answer(
        &mut self,
        sender: Sender,
        (held, rules): (impl ExactSizeIterator<Item = OrderId>, Rules),
        streams: &mut Streams,
    ) -> UpdateSeq {
        let (Sender { account, answer, .. }, turns) = (sender, held.len());
        if self.waiting.has(account) || turns > 0 && !rules.tells_turns_apart() {
            let seq = streams[account].advance(account);
            self.hold_answer(UpdateHead { account, seq, answer: Some(answer) }, turns, streams);
            return seq;
        }
        let may_have_held = turns > 0 || !self.held[account].left().is_empty();
        if may_have_held && !self.is_aside {
            self.note_held(sender, held);
        }
        self.number_own(account, Some(answer), streams)
    }

    #[inline(never)]
    fn note_held(&mut self, sender: Sender, held: impl ExactSizeIterator<Item = OrderId>) {
        let (mut orders, mut held) = (held.len() as u32, held.peekable());
        let results = &mut self.held[sender.account];
        let events = &mut self.open.raw.events;
        let own = events[self.numbered..].iter_mut().filter(|it| it.0 == sender.account);
        for (place, (_, event)) in (0..).zip(own) {
            if let Some(id) = held.next_if(|id| accepted(event) == Some(*id)) {
                if results.add(sender, (id, place), event) {
                    *event = Event::Done;
                }
            } else if replaced(event).is_some_and(|id| results.has_among(results.left().len(), id))
            {
                results.add_shrink(sender.answer, place, event);
                orders += 1;
            }
        }
        events.extend((orders > 0).then_some((sender.account, Event::Held { orders })));
    }

    /// Makes an update that has its number already of the new events, which must all be its account's.
    pub fn answer_as(&mut self, head: UpdateHead) {
        let start = std::mem::replace(&mut self.numbered, self.open.raw.events.len());
        assert!(self.open.raw.events[start..].iter().all(|it| it.0 == head.account));
        self.open.answers.push((head, start..self.numbered));
    }

    /// Makes one update of an account's new events, and then one of each other. Gives the first's number.
    #[inline(always)]
    pub fn number_own(
        &mut self,
        account: AccountId,
        answer: Option<Answer>,
        streams: &mut Streams,
    ) -> UpdateSeq {
        let (seq, start) = (streams[account].advance(account), self.numbered);
        // A lone event is the account's.
        if self.open.raw.events.len() == start + 1 {
            self.numbered += 1;
        } else {
            self.number_all_but(Some(account), streams);
        }
        let answers = &mut self.open.answers;
        // It is built in its place, since a copy of it would wait for every earlier store.
        while answers.len() == answers.capacity() {
            answers.reserve(1);
        }
        answers.push((UpdateHead { account, seq, answer }, start..self.numbered));
        claim_appends(answers, 1);
        seq
    }

    #[inline(never)]
    fn hold_answer(&mut self, head: UpdateHead, turns: usize, streams: &mut Streams) {
        self.waiting.add(head.account);
        let own = self.open.raw.events.extract_if(self.numbered.., |it| it.0 == head.account);
        self.waiting.push(head, turns, own.map(|it| it.1));
        self.number_all_but(None, streams);
    }

    /// Makes an update of each new event but one account's.
    #[inline]
    pub fn number_all_but(&mut self, answered: Option<AccountId>, streams: &mut Streams) {
        let wait = |waiting: &mut Waiting, seq, (account, event)| {
            waiting.push(UpdateHead { account, seq, answer: None }, 0, once(event));
        };
        self.number_unless(|_, event| Some(event.0) == answered, wait, streams);
    }

    /// Makes an update of each event of a turn, from `first` on, unless it belongs in the turn's answer.
    #[inline]
    pub fn number_turn(
        &mut self,
        (first, market): (usize, MarketId),
        is_answer: impl Fn(usize, &Told) -> bool,
        streams: &mut Streams,
    ) {
        self.numbered = first;
        self.number_unless(is_answer, |it, seq, told| it.push_last(seq, told, market), streams);
    }

    fn number_unless(
        &mut self,
        is_answer: impl Fn(usize, &Told) -> bool,
        wait: impl Fn(&mut Waiting, UpdateSeq, Told),
        streams: &mut Streams,
    ) {
        let Piece { raw, numbers, .. } = &mut self.open;
        // Those that wait leave the piece, and the others close up.
        let mut kept = self.numbered;
        raw.events[kept..].iter().take(HINT_DISTANCE).for_each(|it| streams[it.0].prefetch(it.0));
        for at in self.numbered..raw.events.len() {
            raw.events.get(at + HINT_DISTANCE).inspect(|later| streams[later.0].prefetch(later.0));
            let account = raw.events[at].0;
            if !is_answer(at, &raw.events[at]) {
                let seq = streams[account].advance(account);
                if self.waiting.has(account) {
                    let event = std::mem::replace(&mut raw.events[at].1, Event::Done);
                    wait(&mut self.waiting, seq, (account, event));
                    continue;
                }
                numbers.push(seq);
            }
            if kept < at {
                raw.events.swap(kept, at);
            }
            kept += 1;
        }
        raw.events.truncate(kept);
        self.numbered = raw.events.len();
    }

    /// Collects updates in another piece, or goes back to the first.
    pub fn swap_open(&mut self, other: &mut Piece) {
        debug_assert!(self.unnumbered().is_empty());
        std::mem::swap(&mut self.open, other);
        (self.numbered, self.is_aside) = (self.open.raw.events.len(), !self.is_aside);
    }

    /// Puts out what the stages have numbered and encoded, after all that is here.
    pub fn put_out_strands(&mut self, block: BlockId, strands: Strands, rules: Rules) {
        debug_assert!(self.unnumbered().is_empty());
        if !self.open.raw.events.is_empty() || !self.open.answers.is_empty() {
            let earlier = self.cut(block, None, rules);
            self.closed.push_back(earlier);
        }
        let empty = Spares::default().lend(Piece::default());
        self.closed.push_back(Output { strands: Some(strands), ..Output::new(block, None, empty) });
    }

    /// Puts out an update that has waited, and whose events are the last, from `start` on.
    #[inline(always)]
    pub fn put_out_waiting(&mut self, head: UpdateHead, start: usize) {
        (self.has_waited, self.numbered) = (true, self.open.raw.events.len());
        match head.answer {
            Some(_) => self.open.answers.push((head, start..self.numbered)),
            None => self.open.numbers.push(head.seq),
        }
    }

    /// Puts out the updates that the turns have made, once all earlier ones are out.
    pub fn put_out_last(&mut self) {
        self.waiting.put_out_last(&mut self.open);
        (self.has_waited, self.numbered) = (true, self.open.raw.events.len());
    }

    /// Tells that a request has not run, once its account's updates are out.
    pub fn tell_not_run(&mut self, not_run: NotRun) {
        match self.waiting.has(not_run.account) {
            true => self.waiting.not_run.push(not_run),
            false => self.not_run.push(not_run),
        }
    }

    /// Makes an update of each new event, and closes the fast block.
    pub fn close(&mut self, head: BlockHead, rules: Rules, streams: &mut Streams) {
        self.number_all_but(None, streams);
        let piece = self.cut(head.id, Some(head), rules);
        self.closed.push_back(piece);
    }

    /// Puts out what is new among the events of the calls that the log has made final. They are
    /// encoded and sent while later calls settle, and not in the way of the orders that wait.
    pub fn put_out_settled(
        &mut self,
        block: BlockId,
        (output, calls): (&mut BlockOutput, usize),
        streams: &mut Streams,
    ) {
        while let Some((events, owners)) = output.take_part(calls) {
            let piece = numbered(owners, streams);
            self.closed.push_back(Output { part: Some(events), ..Output::new(block, None, piece) });
        }
    }

    /// Makes an update of each event of a slow block that is left, and closes it.
    pub fn close_slow(&mut self, head: BlockHead, mut block: BlockOutput, streams: &mut Streams) {
        self.put_out_settled(head.id, (&mut block, head.count as usize), streams);
        let piece = numbered(&block.accounts(), streams);
        let slow = Arc::new(block);
        self.digest.add_block(slow.clone());
        self.closed
            .push_back(Output { slow: Some(slow), ..Output::new(head.id, Some(head), piece) });
    }

    fn cut(&mut self, block: BlockId, close: Option<BlockHead>, rules: Rules) -> Output {
        self.numbered = 0;
        let piece = self.spares.lend(self.spares.replace(&mut self.open));
        let has_fills = std::mem::take(&mut self.has_waited) || !piece.piece.raw.trades.is_empty();
        let share = has_fills.then(|| (self.digest.add_fills(piece.clone(), rules), rules));
        let not_run = std::mem::take(&mut self.not_run);
        Output { share, not_run, ..Output::new(block, close, piece) }
    }

    /// The oldest piece. What is not yet closed belongs to the block `open`.
    pub fn take(&mut self, open: BlockId, rules: Rules) -> Option<Output> {
        self.closed.pop_front().or_else(|| {
            let is_empty =
                self.open.answers.is_empty() && self.not_run.is_empty() && !self.has_waited;
            (!is_empty).then(|| self.cut(open, None, rules))
        })
    }
}

/// A piece with only the next number in the stream of each of these accounts.
fn numbered(accounts: &[AccountId], streams: &mut Streams) -> Arc<Lent> {
    let mut numbers = Vec::with_capacity(accounts.len());
    for (at, group) in accounts.chunks(GROUP).enumerate() {
        if let Some(later) = accounts.chunks(GROUP).nth(at + GROUPS_AHEAD) {
            let distinct = if is_one_accounts(later) { &later[..1] } else { later };
            distinct.iter().for_each(|it| streams[*it].prefetch(*it));
        }
        if is_one_accounts(group) {
            let count = group.len() as u64;
            let first = streams[group[0]].advance_by(group[0], count).0;
            numbers.extend((first..first + count).map(UpdateSeq));
        } else {
            numbers.extend(group.iter().map(|it| streams[*it].advance(*it)));
        }
    }
    Spares::default().lend(Piece { numbers, ..Piece::default() })
}

#[inline(always)]
fn is_one_accounts(events: &[AccountId]) -> bool {
    events.iter().fold(true, |same, it| same & (*it == events[0]))
}
