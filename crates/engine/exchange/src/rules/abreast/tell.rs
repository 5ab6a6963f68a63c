//! A shard books the turns of a run that stand, and tells each account of them.

use crate::state::*;
use kestrel_book::{claim, prefetch_all_of};
use kestrel_types::*;

/// So many moves take each step of loading together.
const BATCH: usize = 16;

/// What one turn has done to one account.
pub struct Telling<'a> {
    /// Whose it is.
    pub account: AccountId,
    /// Its place among all that a run tells.
    pub place: u32,
    /// If the turn is the account's own, its order's id from now on.
    pub turn: Option<OrderId>,
    /// In order.
    pub events: &'a [(AccountId, Event)],
}

/// Hears what a run does to one shard's accounts, in the order of the turns.
pub trait Listener: Send {
    /// Something will soon be told to this account.
    fn expect(&self, account: AccountId);
    /// Takes the next.
    fn hear(&mut self, telling: Telling);
    /// That was the last.
    fn finish(self);
}

impl ShardMut<'_> {
    /// The turns that stand are those that have `numbers`.
    pub(super) fn book_moves(
        &mut self,
        moves: &mut Moves,
        (held, numbers): (&HeldOrders, &[Numbered]),
        mut listener: impl Listener,
    ) {
        let all = std::mem::take(&mut moves.checked);
        let (standing, dropped) =
            all.split_at(all.partition_point(|it| (it.turn as usize) < numbers.len()));
        for it in dropped.iter().filter(|it| it.party().is_some()) {
            let cost = it.cost(self.common);
            self.headroom(it.account).free_at_least += cost;
        }
        let (mut booked, mut loaded) = (0, 0);
        let is_takers = |it: &Move| it.leg.event == 0;
        for own in standing
            .chunk_by(|one, next| one.turn == next.turn && is_takers(one) && is_takers(next))
        {
            while loaded * BATCH <= booked + BATCH {
                let batch = |at| standing.chunks(BATCH).nth(at).unwrap_or_default().iter();
                batch(loaded).for_each(|it| self.expect_move(it, held, &listener));
                batch(loaded.wrapping_sub(1)).for_each(|it| self.expect_in_move(it));
                loaded += 1;
            }
            booked += own.len();
            let Move { turn, account, leg, .. } = own[0];
            let Numbered { place, new_id } = numbers[turn as usize];
            let turn = is_takers(&own[0]).then(|| &held.left()[turn as usize]);
            let turn = turn.map(|order| (order, new_id.unwrap_or(order.id)));
            match turn {
                Some((order, _)) if own[0].kind == MoveKind::Gone => {
                    held.removal_of(order)
                        .inspect(|why| moves.told.removed(account, &order.order, *why));
                }
                Some(order) => self.book_turn(order, own, moves),
                None => self.book_met(&own[0], moves),
            }
            let (place, turn) = (place + leg.event, turn.map(|it| it.1));
            listener.hear(Telling { account, place, turn, events: &moves.told.events });
            moves.forget_told();
        }
        moves.done.freed.drain(..).for_each(|(_, slot)| self.orders.free(slot));
        moves.net_sizes();
        moves.checked = all;
        listener.finish();
    }

    /// The first step of loading what a move touches.
    #[inline(always)]
    fn expect_move(&self, next: &Move, held: &HeldOrders, listener: &impl Listener) {
        match next.kind {
            MoveKind::Take => return,
            MoveKind::Gone | MoveKind::Turn { .. } => {
                prefetch_all_of(&held.left()[next.turn as usize])
            }
            MoveKind::Make | MoveKind::MakeExit | MoveKind::SelfTrade => {}
        }
        listener.expect(next.account);
        claim(&self.accounts[next.account]);
        self.expect_stake_list(next.account);
        self.stakes.prefetch(next.stake);
        self.orders.expect_slot(next.slot);
    }

    /// The second.
    #[inline(always)]
    fn expect_in_move(&self, next: &Move) {
        match next.kind {
            MoveKind::Gone | MoveKind::Take => return,
            MoveKind::Make if next.leg.lots_left > Lots::ZERO => {}
            MoveKind::Turn { .. } if self.orders.get(next.slot).flags.is_nameless() => {
                _ = self.orders.expect_out_of_group(next.slot)
            }
            MoveKind::Turn { .. } | MoveKind::Make | MoveKind::MakeExit | MoveKind::SelfTrade => {
                _ = self.orders.expect_removal(next.slot)
            }
        }
        self.stakes.prefetch_position(next.stake);
        self.common.prefetch_for_fill(next.leg.deal.market);
    }

    /// Books a live order's own moves, under its `id` from now on.
    #[inline(always)]
    fn book_turn(&mut self, (held, id): (&HeldOrder, OrderId), own: &[Move], moves: &mut Moves) {
        let Move { slot, leg: Leg { deal, lots_left, .. }, .. } = own[0];
        let live = &self.orders.get(slot);
        let tag = if live.flags.has_extras() { self.extras_of(slot).tag } else { held.tag };
        let (is_left, is_immediate) = (lots_left > Lots::ZERO, held.order.tif.is_immediate());
        match is_left && !is_immediate {
            true => self.book_rest(slot, (held.id, deal.lots), lots_left),
            false => self.book_removal(slot, live),
        }
        for alike in own[1..].chunk_by(|one, next| one.kind == next.kind) {
            let Some(party) = alike[0].party() else {
                alike.iter().for_each(|it| self.book_met(it, moves));
                continue;
            };
            let party = Party { client_id: Some(live.client_id), order_id: Some(id), tag, ..party };
            moves.legs.clear();
            moves.legs.extend(alike.iter().map(|it| it.leg));
            self.book_fills(party, &moves.legs, 0, &mut moves.done);
            moves.tell_fills(held.account);
        }
        if is_left && is_immediate {
            let order = &Order { lots: lots_left, ..live.order() };
            moves.told.removed(held.account, order, RemoveReason::Unfilled);
        }
    }

    /// Books what becomes of a resting order.
    #[inline(always)]
    fn book_met(&mut self, next: &Move, moves: &mut Moves) {
        if next.kind == MoveKind::SelfTrade {
            let order = &self.orders.get(next.slot);
            moves.told.removed_live(order, RemoveReason::SelfTrade);
            return self.book_removal(next.slot, order);
        }
        self.book_maker(next.slot, next.fee, &next.leg, &mut moves.done);
        moves.tell_fills(next.account);
        if self.is_protected(next.account) {
            for (key, mut guard) in self.guards_of(next) {
                assert!(!next.count_in(&mut guard, self.common), "the check has seen to that");
                self.protections.set(key, Some(guard));
            }
        }
    }
}

impl Moves {
    /// Sums the changes of positions by market, since one thread has to count them all in.
    fn net_sizes(&mut self) {
        for (market, sizes) in self.done.sizes.drain(..) {
            let at = usize::from(market.0);
            self.interest.resize(self.interest.len().max(at + 1), Interest::default());
            self.interest[at].add(sizes);
        }
    }

    /// Makes events of the fills that have just been booked, and of the funding before them.
    #[inline(always)]
    fn tell_fills(&mut self, account: AccountId) {
        let Self { done, told, fees, .. } = self;
        told.events.extend(done.payments.pop().map(|it| it.1));
        for (_, fill) in done.fills.drain(..) {
            *fees += fill.fee;
            told.emit(account, || Event::Filled(fill));
        }
    }

    #[inline(always)]
    fn forget_told(&mut self) {
        while let Some((_, event)) = self.told.events.pop() {
            if let Event::Filled(fill) = event {
                self.done.boxes.keep(fill);
            }
        }
    }
}
