//! Loads what coming operations will touch, while earlier ones run. No load changes a result.
//! It also lists what they may do to the books, which [stages](Engine::begin_piece) must know.
//!
//! Whoever decodes the operations sorts them by kind and hashes their keys. The matching thread then
//! takes each kind through its steps in batches, so that no step branches on what an operation is.

use crate::Engine;
use crate::state::{AccountShard, Placing, Prospects, ShardMut, StakeId, stake_key};
use kestrel_book::{Arrival, BookGroup, Books, Hash, LevelKey, Likely, Slot, place_in_shard};
use kestrel_types::*;

/// Enough operations for one trip to memory between two steps.
const BATCH: usize = 8;
/// The batches whose guesses are kept between steps.
const KEPT: usize = 8;

#[derive(Clone, Copy, Default)]
struct Insert {
    order: Arrival,
    name: Hash,
    tag: Option<Hash>,
    stake: Hash,
    account: AccountId,
    market: MarketId,
    is_immediate: bool,
}

#[derive(Clone, Copy, Default)]
struct Removal {
    order: Hash,
    is_by_tag: bool,
    account: AccountId,
    /// For a replace, the new price.
    price: Ticks,
}

/// The operations of one kind.
#[derive(Default)]
struct Lane<T> {
    items: Vec<T>,
    /// The place of each batch's first among all operations.
    starts: Vec<usize>,
}

impl<T> Lane<T> {
    #[inline(always)]
    fn push(&mut self, place: usize, item: T) {
        if self.items.len().is_multiple_of(BATCH) {
            self.starts.push(place);
        }
        // It is built in its place, since a copy of it would wait for every earlier store.
        while self.items.len() == self.items.capacity() {
            self.items.reserve(1);
        }
        kestrel_book::append(&mut self.items, item);
    }

    /// The batch that is so many steps along at a turn, and where its guesses are kept.
    #[inline(always)]
    fn batch(&self, turn: usize, step: usize) -> (&[T], usize) {
        let number = turn.wrapping_sub(step);
        (self.items.chunks(BATCH).nth(number).unwrap_or_default(), number % KEPT)
    }

    /// Starts to load a batch that will soon have its first step. Another core has written it.
    #[inline(always)]
    fn expect_batch(&self, turn: usize) {
        let start = self.items.as_ptr().wrapping_add((turn + 2) * BATCH).cast::<u8>();
        (0..BATCH * size_of::<T>())
            .step_by(64)
            .for_each(|at| kestrel_book::prefetch_line(start.wrapping_add(at)));
    }

    /// The operation before which a turn is due: a batch early for the one that has its last step.
    #[inline(always)]
    fn due(&self, turn: usize, steps: usize) -> usize {
        match turn.checked_sub(steps) {
            _ if turn + 1 >= self.starts.len() + steps || self.starts.is_empty() => usize::MAX,
            Some(before) => self.starts[before],
            None => 0,
        }
    }
}

/// What some operations will look up, in the order in which they will run.
#[derive(Default)]
pub struct Foresight {
    inserts: Lane<Insert>,
    cancels: Lane<Removal>,
    replaces: Lane<Removal>,
    sweepers: Vec<AccountId>,
    pub(crate) prospects: Prospects,
    ops: usize,
}

impl Foresight {
    /// Adds the next operation.
    #[inline]
    pub fn push(&mut self, account: AccountId, op: &Op) {
        let removal = |name: &OrderRef, price| {
            let (order, is_by_tag) = match name {
                OrderRef::Id(id) => (Hash::of_order(account, *id), false),
                OrderRef::Tag(tag) => (Hash::of_tag(account, **tag), true),
            };
            Removal { order, is_by_tag, account, price }
        };
        match *op {
            Op::Place { ref order, ref extras } => {
                let tag = extras.as_ref().and_then(|it| Some(Hash::of_tag(account, it.tag?)));
                let stake = Hash::of(stake_key(account, order.market));
                let name = Hash::of_order(account, order.client_id);
                let (market, is_immediate) = (order.market, order.tif.is_immediate());
                let order = Arrival::new(order);
                let insert = Insert { order, name, tag, stake, account, market, is_immediate };
                self.inserts.push(self.ops, insert);
            }
            Op::Cancel(ref name) => self.cancels.push(self.ops, removal(name, Ticks(0))),
            Op::Replace { ref order, price, .. } => {
                self.replaces.push(self.ops, removal(order, price))
            }
            Op::Modify(ref modify) | Op::Supersede(ref modify) => {
                self.replaces.push(self.ops, removal(&modify.name, modify.order.price))
            }
            _ => {}
        }
        if let Scope::Sweep(swept) = op.scope() {
            self.sweepers.push(swept.unwrap_or(account));
        }
        self.prospects.add(account, op);
        self.ops += 1;
    }

    /// The account whose orders each sweep removes.
    pub(crate) fn sweepers(&self) -> &[AccountId] {
        &self.sweepers
    }

    /// Its places of orders that may rest.
    pub(crate) fn places(&self) -> impl Iterator<Item = Placing> {
        let inserts = self.inserts.items.iter().filter(|it| !it.is_immediate);
        inserts.map(|it| Placing { at: it.order.key().parts(), names: [Some(it.name), it.tag] })
    }

    /// How many operations it has.
    pub fn ops(&self) -> usize {
        self.ops
    }

    /// Starts before the first operation.
    pub fn start(&self) -> LookAhead<'_> {
        let (turns, guesses) = Default::default();
        LookAhead { foresight: self, place: 0, due: 0, turns, guesses, may_hold: false }
    }
}

impl<'a> FromIterator<(AccountId, &'a Op)> for Foresight {
    fn from_iter<I: IntoIterator<Item = (AccountId, &'a Op)>>(ops: I) -> Self {
        let (mut foresight, ops) = (Self::default(), ops.into_iter());
        let most = ops.size_hint().1.unwrap_or(0);
        foresight.inserts.items.reserve(most);
        foresight.inserts.starts.reserve(most.div_ceil(BATCH));
        ops.for_each(|(account, op)| foresight.push(account, op));
        foresight
    }
}

/// How far a [`Foresight`] has been followed.
pub struct LookAhead<'a> {
    foresight: &'a Foresight,
    /// Of the next operation to run, and of the first before which a lane has a turn.
    place: usize,
    due: usize,
    turns: [usize; 3],
    guesses: Guesses,
    /// Whether takers wait where their market holds them, so that their makers need not load yet.
    pub may_hold: bool,
}

type Kept<T> = [[T; BATCH]; KEPT];

#[derive(Default)]
struct Guesses {
    inserts: Kept<(Likely, u32)>,
    cancels: Kept<Slot>,
    replaces: Kept<(Slot, LevelKey, Likely)>,
}

impl LookAhead<'_> {
    /// Passes operations that will not run now.
    #[inline]
    pub fn skip(&mut self, ops: usize) {
        self.place += ops;
    }
}

const INSERT_STEPS: usize = 7;
const CANCEL_STEPS: usize = 4;
const REPLACE_STEPS: usize = 6;

impl Engine {
    /// Call it before each of the operations.
    #[inline(always)]
    pub fn look_ahead(&mut self, ahead: &mut LookAhead) {
        self.advance(ahead);
    }

    /// Loads a name that a coming place will get, and that its [`Foresight`] could not know.
    #[inline(always)]
    pub fn expect_name(&self, account: AccountId, id: ClientOrderId) {
        self.shards[account].orders.expect_name(Hash::of_order(account, id));
    }
}

impl LookAhead<'_> {
    /// The same for operations that run within one shard.
    #[inline(always)]
    pub(crate) fn advance_in(&mut self, mut shard: &ShardMut) {
        shard.advance(self);
    }
}

impl Loads for &ShardMut<'_> {
    #[inline(always)]
    fn shard_of(&self, _: AccountId) -> &AccountShard {
        self
    }

    #[inline(always)]
    fn books(&self) -> Option<&Books> {
        None
    }

    #[inline(always)]
    fn expect_market(&self, market: MarketId) {
        self.common.prefetch_market(market);
    }

    #[inline(always)]
    fn expect_takers(&mut self, _: &Lane<Insert>, _: usize, _: &Kept<(Likely, u32)>, _: bool) {}
}

impl Loads for Engine {
    #[inline(always)]
    fn shard_of(&self, account: AccountId) -> &AccountShard {
        &self.shards[account]
    }

    #[inline(always)]
    fn books(&self) -> Option<&Books> {
        Some(&self.books)
    }

    #[inline(always)]
    fn expect_market(&self, market: MarketId) {
        self.prefetch_market(market);
    }

    /// A scout needs more turns than the order's own steps, and so starts earlier.
    #[inline(always)]
    fn expect_takers(
        &mut self,
        lane: &Lane<Insert>,
        turn: usize,
        kept: &Kept<(Likely, u32)>,
        may_hold: bool,
    ) {
        if turn == 0 {
            self.scouts.books.forget_takers();
        }
        self.expect_fills();
        let may_trade = |insert: &Insert| {
            let market = || self.common.markets.get(usize::from(insert.market.0));
            self.books.will_trade(&insert.order)
                && !(may_hold && market().is_some_and(|it| it.risk.holds_takers))
        };
        for insert in lane.batch(turn, 0).0.iter().filter(|it| may_trade(it)) {
            self.books.scout_for(&mut self.scouts.books, &insert.order);
        }
        let (batch, at) = lane.batch(turn, INSERT_STEPS - 1);
        for (insert, &(_, stake)) in batch.iter().zip(&kept[at]) {
            if may_trade(insert) {
                self.shards[insert.account].stakes.prefetch_position(StakeId(stake));
                self.prefetch_account(insert.account);
            }
        }
    }
}

/// What operations run on: the whole engine, or one shard without the books.
trait Loads {
    fn shard_of(&self, account: AccountId) -> &AccountShard;
    fn books(&self) -> Option<&Books>;
    fn expect_market(&self, market: MarketId);
    fn expect_takers(
        &mut self,
        lane: &Lane<Insert>,
        turn: usize,
        kept: &Kept<(Likely, u32)>,
        may_hold: bool,
    );

    #[inline(always)]
    fn advance(&mut self, ahead: &mut LookAhead) {
        if ahead.place >= ahead.due {
            self.take_turns(ahead);
        }
        ahead.place += 1;
    }

    #[inline(never)]
    fn take_turns(&mut self, ahead: &mut LookAhead) {
        let LookAhead { foresight, place, due, turns, guesses, may_hold } = ahead;
        let Foresight { inserts, cancels, replaces, .. } = foresight;
        loop {
            let dues = [
                inserts.due(turns[0], INSERT_STEPS),
                cancels.due(turns[1], CANCEL_STEPS),
                replaces.due(turns[2], REPLACE_STEPS),
            ];
            *due = dues[0].min(dues[1]).min(dues[2]);
            if *due > *place {
                return;
            }
            if dues[0] <= *place {
                self.expect_takers(inserts, turns[0], &guesses.inserts, *may_hold);
                self.expect_inserts(inserts, turns[0], &mut guesses.inserts);
                inserts.expect_batch(turns[0]);
                turns[0] += 1;
            }
            if dues[1] <= *place {
                self.expect_cancels(cancels, turns[1], &mut guesses.cancels);
                cancels.expect_batch(turns[1]);
                turns[1] += 1;
            }
            if dues[2] <= *place {
                self.expect_replaces(replaces, turns[2], &mut guesses.replaces);
                replaces.expect_batch(turns[2]);
                turns[2] += 1;
            }
        }
    }

    #[inline(always)]
    fn group(&self, key: LevelKey) -> Option<&BookGroup> {
        self.books().map(|books| books.group(key))
    }

    #[inline(always)]
    fn expect_inserts(&self, lane: &Lane<Insert>, turn: usize, kept: &mut Kept<(Likely, u32)>) {
        for insert in lane.batch(turn, INSERT_STEPS - 3).0 {
            let (key, shard) = (insert.order.key(), self.shard_of(insert.account));
            if let Some(group) = self.group(key) {
                group.expect_key(key);
            }
            shard.orders.expect_name(insert.name);
            insert.tag.inspect(|tag| shard.extras.expect_tag(*tag));
            shard.expect_stake_entry(insert.account, insert.stake);
        }
        let (batch, at) = lane.batch(turn, INSERT_STEPS - 2);
        for (insert, (level, stake)) in batch.iter().zip(&mut kept[at]) {
            let key = insert.order.key();
            if let Some(group) = self.group(key) {
                *level = group.expect_level(key);
            }
            *stake = self.shard_of(insert.account).expect_stake(insert.stake);
        }
        let (batch, at) = lane.batch(turn, INSERT_STEPS - 1);
        for (insert, &(level, stake)) in batch.iter().zip(&kept[at]) {
            if let Some(group) = self.group(insert.order.key()) {
                group.expect_in_level(level);
            }
            self.shard_of(insert.account).expect_in_stake(insert.account, stake);
            self.expect_market(insert.market);
        }
    }

    #[inline(always)]
    fn expect_cancels(&self, lane: &Lane<Removal>, turn: usize, kept: &mut Kept<Slot>) {
        for step in 0..CANCEL_STEPS {
            let (batch, at) = lane.batch(turn, step);
            batch
                .iter()
                .zip(&mut kept[at])
                .for_each(|(cancel, slot)| self.expect_removal(cancel, step, slot));
        }
    }

    fn expect_replaces(
        &self,
        lane: &Lane<Removal>,
        turn: usize,
        kept: &mut Kept<(Slot, LevelKey, Likely)>,
    ) {
        for step in 0..REPLACE_STEPS {
            let (batch, at) = lane.batch(turn, step);
            for (replace, (slot, moved, level)) in batch.iter().zip(&mut kept[at]) {
                self.expect_removal(replace, step, slot);
                match step {
                    3 => {
                        let shard = self.shard_of(replace.account);
                        let old = shard.orders.get(*slot);
                        *moved = LevelKey::new(old.market, old.side, replace.price);
                        if let Some(group) = self.group(*moved) {
                            group.expect_key(*moved);
                        }
                        shard.expect_in_stake(replace.account, old.group);
                    }
                    4 if let Some(group) = self.group(*moved) => {
                        *level = group.expect_level(*moved)
                    }
                    5 if let Some(group) = self.group(*moved) => group.expect_in_level(*level),
                    _ => {}
                }
            }
        }
    }

    #[inline(always)]
    fn expect_removal(&self, removal: &Removal, step: usize, slot: &mut Slot) {
        let shard = self.shard_of(removal.account);
        match step {
            0 => {
                match removal.is_by_tag {
                    true => shard.extras.expect_tag(removal.order),
                    false => shard.orders.expect_entry(removal.order),
                }
                shard.accounts.prefetch_at(place_in_shard(removal.account), 0);
                shard.expect_stake_list(removal.account);
            }
            1 if removal.is_by_tag => {
                *slot = shard.extras.expect_tagged(removal.order);
                shard.orders.expect_slot(*slot);
            }
            1 => {
                *slot = shard.orders.expect_order(removal.order);
                shard.extras.expect_of(*slot);
            }
            2 => {
                if shard.orders.get(*slot).flags.has_extras() {
                    shard.extras.expect_entry(*slot);
                }
                if removal.is_by_tag {
                    shard.orders.expect_removal(*slot);
                }
                if let Some(books) = self.books() {
                    books.expect_departure(*slot);
                }
                shard.stakes.prefetch(StakeId(shard.orders.expect_out_of_group(*slot)));
            }
            3 => {
                if let Some(books) = self.books() {
                    books.expect_level_of(*slot);
                    self.expect_market(books.get(*slot).market);
                }
                if !removal.is_by_tag && shard.orders.get(*slot).flags.has_extras() {
                    shard.extras.expect_tag_of(*slot);
                }
            }
            _ => {}
        }
    }
}
