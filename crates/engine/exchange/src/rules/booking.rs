//! The fourth stage: shards book the fills that [the matcher](super::matcher) has made.
//!
//! The matcher keeps a place for each fill among its events, so the output is the same whoever books it, and when.
//! Whatever reads an account's money or positions must first let it *catch up* with its bookings.

use super::matching::open_change;
use crate::state::*;
use crate::{Engine, Output};
use kestrel_book::{
    BOOK_GROUPS, InShard, Resting, SHARDS, ShardId, Sharded, Slot, claim, claim_appends,
    prefetch_all_of,
};
use kestrel_types::*;
use smallvec::SmallVec;

/// So many bookings take each step of loading together.
const BATCH: usize = 16;

impl Engine {
    /// How the work of matching has been done so far.
    pub fn match_counts(&self) -> MatchCounts {
        let counts = self.unbooked.counts;
        MatchCounts { caught_up: counts.caught_up + self.books.fills_caught_up(), ..counts }
    }

    /// Does or lists a party's fills, which are its shard's legs from `first` on, and takes their cost off its bounds.
    #[inline(always)]
    pub(super) fn add_legs(
        &mut self,
        (account, party): (AccountId, &Party),
        first: usize,
        cost: Atoms,
        may_wait: bool,
    ) {
        self.shard_mut(account).headroom(account).free_at_least -= cost;
        let Bookings { takers, legs, .. } = &mut self.unbooked.shards[account];
        takers.push((*party, [first, legs.len()]));
        let step = Step::Take(takers.len() - 1);
        self.unbooked.busy |= 1 << account.shard().index();
        self.add_booking((account, party.stake), step, may_wait);
    }

    /// Lists a step for its shard if it `may_wait`, and otherwise does it.
    #[inline(always)]
    pub(super) fn add_booking(
        &mut self,
        (account, stake): (AccountId, StakeId),
        step: Step,
        may_wait: bool,
    ) {
        let last = &mut self.shards[account].accounts[account].headroom.unbooked;
        if may_wait {
            let list = &mut self.unbooked.shards[account].list;
            list.push(Some(Booking { account, stake, previous: *last, step }));
            *last = BookingId::new(list.len() as u32);
            self.unbooked.listed += 1;
        } else {
            debug_assert!(last.is_none());
            self.unbooked.counts.caught_up += u64::from(self.unbooked.is_lazy);
            let (mut shard, Unbooked { shards, done, .. }) = self.shard_with_unbooked(account);
            shard.book(&Booking { account, stake, previous: None, step }, &shards[account], done);
            if !self.unbooked.is_lazy {
                // Undoing needs slots to be freed in the order of the removals.
                self.free_booked_slots();
            }
            self.unbooked.done.count_in(&mut self.common);
        }
    }

    /// Whether an account's held order is having its turn, and still counts for margin.
    #[inline(always)]
    pub(super) fn is_releasing(&self, account: AccountId) -> bool {
        matches!(self.last_booking(account), Some((_, Step::Release { .. })))
    }

    /// The last that an account has waiting.
    #[inline(always)]
    pub(super) fn last_booking(&self, account: AccountId) -> Option<(BookingId, &Step)> {
        let id = self.shards[account].accounts[account].headroom.unbooked?;
        Some((id, &self.unbooked.shards[account].list[id.get() as usize - 1].as_ref()?.step))
    }

    /// Does the bookings that an account has waiting.
    #[inline(always)]
    pub(crate) fn catch_up(&mut self, account: AccountId) {
        if self.unbooked.listed > 0 && !self.shards[account].is_booked(account) {
            self.book_all_of(account);
        }
    }

    #[inline(never)]
    fn book_all_of(&mut self, account: AccountId) {
        let (mut shard, Unbooked { shards, done, .. }) = self.shard_with_unbooked(account);
        let bookings = &mut shards[account];
        let (mut last, mut own) =
            (shard.accounts[account].headroom.unbooked, SmallVec::<[_; 8]>::new());
        while let Some(booking) = last.and_then(|id| bookings.list[id.get() as usize - 1].take()) {
            shard.expect_booking(&booking, bookings);
            last = booking.previous;
            own.push(booking);
        }
        own.iter().for_each(|booking| shard.expect_in_booking(booking, bookings));
        own.iter().rev().for_each(|booking| shard.book(booking, bookings, done));
        self.unbooked.counts.caught_up += own.len() as u64;
        self.unbooked.done.count_in(&mut self.common);
    }

    #[inline(always)]
    fn free_booked_slots(&mut self) {
        let freed = self.unbooked.done.freed.drain(..);
        freed.for_each(|(account, slot)| self.shards[account].orders.free(slot));
    }

    /// Matches many takers in a row, and books their makers' fills afterwards.
    pub(super) fn lazily<T>(
        &mut self,
        out: &mut Output,
        run: impl FnOnce(&mut Self, &mut Output) -> T,
    ) -> T {
        self.unbooked.is_lazy = true;
        let result = run(self, out);
        self.unbooked.is_lazy = false;
        self.book_all(out);
        self.books.leave_trails();
        result
    }

    /// Does all bookings, and puts their events in the places that were kept. Gives, in order, the places before
    /// which it had to add a payment of funding.
    pub(super) fn book_all(&mut self, out: &mut Output) -> Vec<u32> {
        self.book_leaving(out, None)
    }

    /// The same, but it may leave the shards' fills `unplaced`.
    pub(super) fn book_leaving(
        &mut self,
        out: &mut Output,
        unplaced: Option<&mut Sharded<Fills>>,
    ) -> Vec<u32> {
        let Unbooked {
            shards,
            busy,
            listed,
            lots,
            done,
            done_by,
            has_taken_trails,
            loss_rooms,
            ..
        } = &mut *self.unbooked;
        let mut payments = Vec::new();
        let listed = std::mem::take(listed);
        if std::mem::take(has_taken_trails) || listed > 0 {
            let _stage = kestrel_workers::path::stage("booking");
            loss_rooms.clear();
            done.boxes.take_all(&mut out.boxes);
            for (bookings, own) in shards.iter().zip(done_by.iter_mut()) {
                own.boxes.stock(bookings.list.len() + bookings.legs.len(), &mut done.boxes);
            }
            let tasks =
                self.shards.all_mut().iter_mut().zip(shards.iter_mut().zip(done_by.iter_mut()));
            const { assert!(BOOK_GROUPS == SHARDS) };
            let tasks = tasks.zip(self.books.groups_mut());
            self.workers.for_operations(listed).each(tasks, |((own, (bookings, done)), books)| {
                books.catch_up();
                Shard::new(&mut *own, &self.common).book_list(bookings, done);
                bookings.list.clear();
                done.freed.drain(..).for_each(|(_, slot)| own.orders.free(slot));
            });
            if let Some(unplaced) = unplaced
                && done_by.iter().chain([&*done]).all(|it| it.payments.is_empty())
            {
                let lists = done_by.iter_mut().zip(unplaced.iter_mut());
                lists.for_each(|(own, empty)| std::mem::swap(&mut own.fills, empty));
            }
            for own in done_by.iter_mut() {
                own.put_out(&mut self.common, &mut out.events, &mut payments);
                done.found.append(&mut own.found);
            }
        }
        done.put_out(&mut self.common, &mut out.events, &mut payments);
        out.boxes.take_all(&mut done.boxes);
        *lots = Lots::ZERO;
        while *busy != 0 {
            let Bookings { takers, legs, .. } =
                &mut shards[ShardId::at(busy.trailing_zeros() as usize)];
            takers.clear();
            legs.clear();
            *busy &= *busy - 1;
        }
        self.free_booked_slots();
        if payments.is_empty() { Vec::new() } else { insert(payments, &mut out.events) }
    }
}

impl Leg {
    /// Keeps the next event for an account's fill.
    #[inline(always)]
    pub(super) fn new(
        account: AccountId,
        (&deal, trade): (&Deal, TradeSeq),
        lots_left: Lots,
        out: &mut Output,
    ) -> Self {
        let event = out.events.len() as u32;
        out.emit(account, || Event::Done);
        Self { deal, trade, lots_left, event }
    }
}

impl Booked {
    /// Brings the markets' totals up to it.
    #[inline(always)]
    pub(super) fn count_in(&mut self, common: &mut Common) {
        self.sizes.drain(..).for_each(|(market, sizes)| common.count_interest(market, sizes));
    }

    /// The same for all totals. It puts its fills in their places, and hands on its payments.
    #[inline(always)]
    fn put_out(
        &mut self,
        common: &mut Common,
        events: &mut [(AccountId, Event)],
        payments: &mut Vec<Payment>,
    ) {
        self.count_in(common);
        common.venue.funding -= std::mem::take(&mut self.funding);
        payments.append(&mut self.payments);
        place_fills(&mut self.fills, events);
    }
}

#[inline(always)]
pub(super) fn place_fills(fills: &mut Fills, events: &mut [(AccountId, Event)]) {
    for (place, fill) in fills.drain(..) {
        // Dropping what kept the place would mean waiting for its cache line.
        std::mem::forget(std::mem::replace(&mut events[place as usize].1, Event::Filled(fill)));
    }
}

/// Puts each event before the one at its place, and gives those places.
#[cold]
fn insert(mut more: Vec<Payment>, events: &mut Vec<(AccountId, Event)>) -> Vec<u32> {
    more.sort_by_key(|it| it.0);
    let places = Vec::from_iter(more.iter().map(|it| it.0));
    let later = (places[0]..).zip(events.split_off(places[0] as usize));
    events.extend(
        itertools::Itertools::merge_by(more.into_iter(), later, |a, b| a.0 <= b.0).map(|it| it.1),
    );
    places
}

impl ShardMut<'_> {
    fn book_list(&mut self, bookings: &Bookings, done: &mut Booked) {
        let list = &bookings.list;
        for at in 0..list.len().div_ceil(BATCH) + 3 {
            let batch =
                |steps| list.chunks(BATCH).nth(at.wrapping_sub(steps)).unwrap_or_default().iter();
            batch(0).for_each(prefetch_all_of);
            batch(1).flatten().for_each(|booking| self.expect_booking(booking, bookings));
            batch(2).flatten().for_each(|booking| self.expect_in_booking(booking, bookings));
            batch(3).flatten().for_each(|booking| self.book(booking, bookings, done));
        }
    }

    /// The first step of loading what a booking touches.
    #[inline(always)]
    fn expect_booking(&self, booking: &Booking, all: &Bookings) {
        claim(&self.accounts[booking.account]);
        self.expect_stake_list(booking.account);
        self.stakes.prefetch(booking.stake);
        match booking.step {
            Step::Release { slot, .. } | Step::Rest { slot, .. } | Step::Make { slot, .. } => {
                self.orders.expect_slot(slot)
            }
            Step::Take(at) => all.takers.prefetch_whole(at),
        }
    }

    /// The second.
    #[inline(always)]
    fn expect_in_booking(&self, booking: &Booking, all: &Bookings) {
        self.stakes.prefetch_position(booking.stake);
        self.common.prefetch_for_fill(self.stakes.key(booking.stake).1);
        match booking.step {
            Step::Make { ref leg, .. } if leg.lots_left > Lots::ZERO => {}
            Step::Make { slot, .. } => _ = self.orders.expect_removal(slot),
            Step::Release { slot, .. } if !self.orders.get(slot).flags.is_nameless() => {
                _ = self.orders.expect_removal(slot)
            }
            Step::Release { slot, .. } | Step::Rest { slot, .. } => {
                _ = self.orders.expect_out_of_group(slot)
            }
            Step::Take(at) => {
                let [first, end] = all.takers[at].1;
                (first..end).take(BATCH).for_each(|leg| all.legs.prefetch_whole(leg));
            }
        }
    }

    /// The account's earlier bookings must be done, and its later ones follow before anything else looks at it.
    fn book(
        &mut self,
        &Booking { account, stake, ref step, .. }: &Booking,
        Bookings { takers, legs, .. }: &Bookings,
        done: &mut Booked,
    ) {
        self.accounts[account].headroom.unbooked = None;
        if let Step::Release { turn, .. } | Step::Rest { turn, .. } = *step {
            done.found.push((turn, self.position(stake).lots, self.position(stake).cost));
        }
        match *step {
            Step::Rest { slot, held, lots, .. } => self.book_rest(slot, held, lots),
            Step::Release { slot, .. } => self.book_removal(slot, &self.orders.get(slot)),
            Step::Make { slot, fee, ref leg } => self.book_maker(slot, fee, leg, done),
            Step::Take(at) => {
                let (party, [first, end]) = takers[at];
                self.book_fills(party, &legs[first..end], 0, done);
            }
        }
    }

    /// A held order has come to rest with so many lots, and its slot shows its new id.
    #[inline(always)]
    pub(super) fn book_rest(&mut self, slot: Slot, (id, held): (OrderId, Lots), lots: Lots) {
        let order = &Resting { lots, ..self.orders.get(slot) };
        self.add_open(StakeId(order.group), order.side, lots.0 as i64 - held.0 as i64);
        self.rest_held(slot, id, order);
    }

    #[inline(always)]
    pub(super) fn book_removal(&mut self, slot: Slot, order: &Resting) {
        self.add_open(StakeId(order.group), order.side, -counted_lots(order));
        self.remove_uncounted(slot, order);
        self.orders.free(slot);
    }

    #[inline(always)]
    pub(super) fn book_maker(&mut self, slot: Slot, fee: Ppm, leg: &Leg, done: &mut Booked) {
        // Its book may be some fills behind, or further on.
        let (now, lots) = (self.orders.get(slot), leg.deal.lots);
        let order = &Resting { lots: leg.lots_left + lots, ..now };
        let tag = order.flags.has_extras().then(|| self.extras_of(slot).tag).flatten();
        self.book_fills(
            Party::maker(order, tag, fee, lots),
            std::slice::from_ref(leg),
            open_change(order, &leg.deal),
            done,
        );
        if leg.lots_left == Lots::ZERO {
            self.remove_uncounted(slot, order);
            done.freed.push((order.account, slot));
        } else {
            let filled = self.common.filled_after(order.filled, lots);
            self.restate_uncounted(slot, order, leg.lots_left, filled);
            self.orders.set_lots(slot, now.lots.min(leg.lots_left));
        }
    }

    /// Books one or more fills of a party, after which its open size differs by `open`.
    #[inline(always)]
    pub(super) fn book_fills(&mut self, party: Party, legs: &[Leg], open: i64, done: &mut Booked) {
        let (Party { stake, side, .. }, (account, id)) = (party, self.stakes.key(party.stake));
        let (market, funding) = (self.common.market_row(id), self.count_due_funding(stake));
        let mut position = *self.position(stake);
        let (held, mut cash) = (position.lots, funding);
        if funding != Atoms::ZERO {
            let (amount, reason) = (funding.into(), self.common.funding_paid(id, held));
            done.payments.push((legs[0].event, (account, Event::Transfer { amount, reason })));
            done.funding += funding;
        }
        let mut losses = self.is_metered(account).then_some((Atoms::ZERO, Atoms::ZERO));
        for Leg { deal, trade, lots_left, event } in legs {
            let fee = party.fee(deal, market);
            if let Some((lost, owed)) = &mut losses {
                let more = self.common.costs(position.lots, side, deal, fee);
                (*lost, *owed) = (*lost + more.0, *owed + more.1);
            }
            let realised = position.trade(market, side, deal.price, deal.lots);
            cash += realised - fee;
            self.count_in_brackets((account, id), &party, deal.lots, &position);
            let untagged = Party { tag: None, lots_left: *lots_left, ..party };
            let mut fill =
                done.boxes.fill(|| untagged.fill(deal, *trade, [fee, realised], position.lots));
            if let Some(tag) = party.tag {
                fill.tag = Some(tag);
            }
            done.fills.push((*event, fill));
            claim_appends(&done.fills, 1);
        }
        losses.inspect(|&losses| self.add_losses(account, losses));
        self.set_traded(stake, position, (side, open), cash);
        done.sizes.push((id, [held, position.lots]));
        claim_appends(&done.sizes, 1);
    }
}
