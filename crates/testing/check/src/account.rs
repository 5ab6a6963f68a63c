//! One account's stream: it must tell one story, and the venue's readings must match that story.

use crate::socket::{OnSocket, Socket};
use crate::verdict::{Rule, Verdict, require};
use crate::{
    Summary, cursor::Cursor, orders::Orders, payouts::Payouts, proposals::Proposals,
    references::References, requests::Requests,
};
use kestrel_types::*;
use std::collections::{BTreeMap, VecDeque};

#[derive(Debug)]
pub(crate) struct Account {
    id: AccountId,
    pub cursor: Cursor,
    /// The updates from an answer on that lacks turns, with when each came. They are judged once none does.
    unjudged: Vec<(Millis, BlockHead, Update)>,
    joiner: Joiner,
    whole: BTreeMap<UpdateSeq, Update>,
    pub requests: Requests,
    pub orders: Orders,
    references: References,
    payouts: Payouts,
    proposals: Proposals,
    socket: Option<Box<Socket>>,
    /// Cross and isolated collateral. Unknown until read, if the stream was joined midway; so
    /// are the markets that `positions` lacks.
    balance: Option<i128>,
    positions: BTreeMap<MarketId, Position>,
    /// Calls that were queued and have no receipt yet, oldest first.
    calls: VecDeque<CallId>,
    /// Those that it has announced. It gets the receipt of each, but is not told when that is queued.
    upgrades: u32,
    /// Its lasting grants, by program.
    grants: BTreeMap<AccountId, LastingGrant>,
    /// A receipt for a call below this may be for one queued before the stream was joined.
    first_call: Option<CallId>,
    /// Whether it is the venue's account, and followed from its first update.
    tells_all_settings: bool,
}

#[derive(Debug, Default)]
struct Position {
    lots: i128,
    /// No later fill has this trade, or an earlier one.
    last_trade: TradeSeq,
    /// Its latest trade that may have been a held order's, with its block. Later updates of that block can
    /// tell of earlier trades.
    last_taken: (TradeSeq, BlockId),
    /// The last update to tell of such a trade, with the latest that it has.
    last_answered: (UpdateSeq, TradeSeq),
    /// The latest held order to have traded in its own turn: its block, its request's ordinal and its place.
    last_turn: (BlockId, u32, u32),
}

/// An order that an update has just made smaller. If it is held it keeps its turn, so its trades may be earlier than
/// those that the update has told.
struct KeptTurn {
    order: ClientOrderId,
    last_trade: TradeSeq,
}

fn bought(fill: &Fill) -> i128 {
    i128::from(fill.lots.0) * if fill.side == Side::Buy { 1 } else { -1 }
}

impl Position {
    /// Notes a fill's trade, and says whether that can come next.
    fn follow_trade(
        &mut self,
        fill: &Fill,
        (block, update): (BlockId, UpdateHead),
        kept: Option<&mut KeptTurn>,
    ) -> bool {
        let (taken, taken_in) = self.last_taken;
        let may_be_held = fill.kind == FillKind::Taker && update.answer.is_some();
        if taken_in != block {
            self.last_trade = self.last_trade.max(taken);
        }
        let follows = fill.trade > self.last_trade && fill.trade != taken;
        if !may_be_held {
            self.last_trade = fill.trade;
            return follows;
        }
        self.last_taken = (fill.trade.max(taken), block);
        let rises = (update.seq, fill.trade) > self.last_answered;
        self.last_answered = self.last_answered.max((update.seq, fill.trade));
        match kept {
            Some(kept) => {
                std::mem::replace(&mut kept.last_trade, fill.trade) < fill.trade && follows
            }
            None => follows && rises,
        }
    }
}

impl Account {
    /// An account whose stream is followed after update `after`.
    pub fn new(id: AccountId, after: u64) -> Self {
        Self {
            id,
            cursor: Cursor::after(after),
            unjudged: Vec::new(),
            joiner: Joiner::default(),
            whole: BTreeMap::new(),
            requests: Requests::default(),
            orders: if after == 0 { Orders::none() } else { Orders::default() },
            references: References::default(),
            payouts: Payouts::default(),
            proposals: Proposals::default(),
            socket: None,
            balance: (after == 0).then_some(0),
            positions: BTreeMap::new(),
            calls: VecDeque::new(),
            upgrades: 0,
            grants: BTreeMap::new(),
            first_call: (after == 0).then_some(CallId(0)),
            tells_all_settings: id == AccountId::VENUE && after == 0,
        }
    }

    pub fn update(&mut self, at: Millis, block: BlockHead, update: Update, all: &mut Summary) {
        if let Some((_, open, first)) = self.unjudged.first().filter(|it| it.1.id != block.id) {
            let detail =
                format_args!("{open:?} has ended, but some turn after {first:?} is missing");
            all.verdict.flag(Rule::Durable, detail);
            self.joiner = Joiner::default();
        }
        if update.is_part() {
            self.whole.extend(self.joiner.take(update.clone()).map(|it| (it.head.seq, it)));
        }
        self.unjudged.push((at, block, update));
        if self.joiner.is_idle() {
            let mut ready = std::mem::take(&mut self.unjudged);
            for (at, block, update) in ready.drain(..) {
                let whole = self.whole.remove(&update.head.seq);
                self.judge(at, block, [&update, whole.as_ref().unwrap_or(&update)], all);
            }
            self.unjudged = ready;
        }
    }

    /// `whole` is the update with its turns, if it is an answer.
    fn judge(
        &mut self,
        at: Millis,
        block: BlockHead,
        [update, whole]: [&Update; 2],
        all: &mut Summary,
    ) {
        let (head, stream) = (update.head, Stream::Account(self.id));
        if !self.cursor.advance(stream, head.seq.0, block.id, &mut all.verdict) {
            return;
        }
        let ordinal = head.answer.map(|answer| answer.ordinal);
        all.blocks.see(block, ordinal, &mut all.verdict);
        let is_action =
            self.socket.as_mut().is_some_and(|it| it.update(block, [update, whole], all));
        let answer = head.answer.filter(|_| !is_action);
        if let Some(answer) = answer
            && let Some(sent) = self.requests.answered(answer.id, block, whole, &mut all.verdict)
        {
            all.acknowledged(sent, at, block);
        }
        if let Some(answer) = answer {
            if self.requests.is_overtaken(answer.id) {
                all.overtaking.see(block.id.number, Rule::AtMostOnce);
            }
            self.references.answered(update, &mut all.verdict);
        }
        let mut kept = None;
        self.follow_turn(block.id, update, &mut all.verdict);
        for event in &update.events {
            match *event {
                Event::Replaced { client_id: order, price, lots, .. } => {
                    let may_keep = self.orders.may_only_shrink(order, price, lots);
                    kept = may_keep.then_some(KeptTurn { order, last_trade: TradeSeq(0) });
                }
                Event::Placed { .. } => kept = None,
                _ => {}
            }
            self.payouts.told(event, update.head.answer.is_some(), &mut all.verdict);
            self.proposals.told(block, head, event, all);
            self.requests.brackets.told(self.id, event, &mut all.verdict);
            self.orders.apply(self.id, event, &mut all.verdict);
            if self.tells_all_settings {
                all.overtaking.follow_venue(block.id.number, event);
            }
            match event {
                Event::Filled(fill) => {
                    let kept = kept.as_mut().filter(|it| fill.client_id == Some(it.order));
                    self.fill(fill, (block.id, head), kept, all);
                    if fill.kind == FillKind::Taker && block.id.lane == Lane::Slow {
                        all.blocks.took(block, self.id, fill, &self.grants);
                    }
                    all.trades.fill(block.id, self.id, fill, false, &mut all.verdict);
                }
                Event::Transfer { amount, .. } => self.credit(amount.0),
                Event::Queued { call, .. } => {
                    self.first_call.get_or_insert(*call);
                    self.calls.push_back(*call);
                    let may_be_held =
                        head.answer.is_some_and(|it| self.requests.may_have_been_held(it.id));
                    // A wake-up follows all requests of its boundary's block.
                    let place = (block.id.number, ordinal.unwrap_or(u32::MAX));
                    all.calls.queued((*call, self.id), place, may_be_held, &mut all.verdict);
                }
                Event::ProgramChanged(it) => match it.change {
                    ProgramChange::Announced(_) if head.answer.is_some() => self.upgrades += 1,
                    ProgramChange::CalledOff if head.answer.is_some() => {
                        self.upgrades = self.upgrades.saturating_sub(1)
                    }
                    ProgramChange::Granted(ref grant) if it.by == self.id => {
                        self.grants.remove(&it.program);
                        self.grants.extend(grant.clone().map(|grant| (it.program, grant)));
                    }
                    ProgramChange::Queued(call) if self.id == AccountId::VENUE => {
                        let place = (block.id.number, u32::MAX);
                        all.calls.queued((call, it.by), place, false, &mut all.verdict)
                    }
                    _ => {}
                },
                Event::Receipt(receipt) => {
                    self.receipt(receipt.call, &mut all.verdict);
                    all.receipt(self.id, block, receipt);
                }
                _ => {}
            }
        }
    }

    /// In one market, held orders trade in the order of their arrival.
    fn follow_turn(&mut self, block: BlockId, update: &Update, verdict: &mut Verdict) {
        let Some(&Turn { answer: Answer { ordinal, .. }, place, .. }) = update.turn() else {
            return;
        };
        let fill = update.events.iter().find_map(|it| match it {
            Event::Filled(fill) => Some(fill),
            _ => None,
        });
        if let Some(fill) = fill {
            let this = (block, ordinal, place);
            let last = std::mem::replace(&mut self.position_before(fill).last_turn, this);
            let account = self.id;
            require!(
                verdict,
                Durable,
                last < this,
                "account {account}: {this:?} traded after {last:?}"
            );
        }
    }

    fn position_before(&mut self, fill: &Fill) -> &mut Position {
        let unseen =
            if self.balance.is_some() { 0 } else { i128::from(fill.position.0) - bought(fill) };
        self.positions
            .entry(fill.market)
            .or_insert(Position { lots: unseen, ..Position::default() })
    }

    pub fn first_answer(
        &mut self,
        at: Millis,
        block: BlockHead,
        update: &Update,
        all: &mut Summary,
    ) {
        if let Some(sent) = update.head.answer.and_then(|it| self.requests.first_sent(it.id)) {
            all.acknowledged(sent, at, block);
        }
        self.requests.first_answer(block, update, self.cursor.last, &mut all.verdict);
    }

    pub fn on_socket(&mut self, at: Millis, seen: OnSocket, all: &mut Summary) {
        match (seen, &mut self.socket) {
            (OnSocket::Wallet(key), _) => {
                self.on_socket(at, OnSocket::Wallets(crate::Wallets::one(key)), all)
            }
            (OnSocket::Wallets(them), _) => self.socket = Some(Socket::new(self.id, them).into()),
            (seen, Some(socket)) => socket.see(at, seen, all),
            _ => {}
        }
    }

    fn credit(&mut self, amount: i128) {
        self.balance = self.balance.map(|balance| balance.saturating_add(amount));
    }

    fn fill(
        &mut self,
        fill: &Fill,
        (block, update): (BlockId, UpdateHead),
        kept: Option<&mut KeptTurn>,
        all: &mut Summary,
    ) {
        let (account, signed, after) = (self.id, bought(fill), i128::from(fill.position.0));
        let position = self.position_before(fill);
        if fill.trade < position.last_taken.0 {
            let falls = (update.seq, fill.trade) < position.last_answered;
            all.overtaking.see_earlier_trade(block.number, kept.is_some() && falls);
        }
        require!(
            all.verdict,
            Durable,
            position.follow_trade(fill, (block, update), kept) && position.lots + signed == after,
            "account {account}: {fill:?} cannot follow {position:?}"
        );
        position.lots = after;
        self.credit(fill.realised.0.saturating_sub(fill.fee.0));
    }

    fn receipt(&mut self, call: CallId, verdict: &mut Verdict) {
        if self.first_call.is_none_or(|first| call < first) {
            return;
        }
        let (account, due) = (self.id, self.calls.front().copied());
        if self.upgrades > 0 && due.is_none_or(|due| call < due) {
            self.upgrades -= 1;
            return;
        }
        require!(
            verdict,
            CallOrder,
            due == Some(call),
            "account {account} got the receipt of call {call} when {due:?} was due"
        );
        while self.calls.pop_front_if(|queued| *queued <= call).is_some() {}
    }

    pub fn oldest_unsettled_call(&self) -> Option<CallId> {
        self.calls.front().copied()
    }

    /// Whether a reading as of `block` is not already behind the stream.
    pub fn is_at(&self, block: BlockHead) -> bool {
        self.cursor.block <= block.id
    }

    pub fn compare(&mut self, info: &AccountInfo, verdict: &mut Verdict) {
        let account = self.id;
        self.orders.compare_count(account, info.open_orders, verdict);
        let isolated = info.positions.iter().filter_map(|position| position.isolated);
        let balance = isolated.fold(info.collateral.0, |sum, atoms| sum.saturating_add(atoms.0));
        let read = info.positions.iter().map(|position| (position.market, position.lots.0.into()));
        let read: BTreeMap<MarketId, i128> = read.filter(|(_, lots)| *lots != 0).collect();
        let Some(told) = self.balance else {
            self.balance = Some(balance);
            read.into_iter()
                .for_each(|(id, lots)| self.positions.entry(id).or_default().lots = lots);
            return;
        };
        verdict.coverage.accounts_compared += 1;
        require!(
            verdict,
            Conservation,
            told == balance,
            "account {account} holds {balance}, but its stream adds up to {told}"
        );
        let told = self.positions.iter().map(|(market, position)| (*market, position.lots));
        let told: BTreeMap<_, _> = told.filter(|(_, lots)| *lots != 0).collect();
        require!(
            verdict,
            Durable,
            told == read,
            "account {account} holds {read:?}, but its fills add up to {told:?}"
        );
    }
}
