//! The third stage: matching by bounds, which touches only a copy of the book's front and the first cache line of each account.
//!
//! An order that counts for margin already has the margin of its fills. So they pass every check if their cost
//! in fees and against the mark is within a lower bound on the pool's free margin. The matcher takes that cost
//! off the bound, and leaves the rest to [booking](super::booking). It stops before any step that is not
//! sure to be such a fill, and the exact rules then take that step. See `journal/lean-matcher.md`.

use super::matching::{Matched, Taker};
use crate::state::{Deal, Leg, Opening, Party, Reads, Shard, StakeId, Step};
use crate::{Engine, Output, math};
use kestrel_book::{Front, Resting, Slot};
use kestrel_types::*;

/// A taker while it runs.
struct Run {
    party: Party,
    /// What it may pay in fees and over the mark, and what it has.
    budget: Atoms,
    spent: Atoms,
    /// What is left of a position whose end could take exits with it.
    closable: Lots,
    /// Whether its own fills can wait to be booked too.
    may_wait: bool,
    /// Whether they can if it fills wholly, so that nothing looks at its position again.
    may_wait_if_filled: bool,
}

/// A resting order that a taker meets.
#[derive(Clone, Copy)]
struct Met {
    slot: Slot,
    resting: Resting,
    is_on_trail: bool,
}

/// When a maker's fill is booked.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Due {
    Later,
    /// It may end a position that has exits.
    Now,
}

impl Engine {
    /// Gives every fill the exact checks from now on. It changes no result and makes matching several times as slow,
    /// so it is only for tests that compare the two. See `journal/lean-matcher.md`.
    pub fn ignore_bounds(&mut self) {
        self.unbooked.ignores_bounds = true;
    }

    /// Goes on matching for as long as the bounds show that both parties pass every check.
    #[inline(never)]
    pub(super) fn take_by_bounds(
        &mut self,
        taker: &Taker,
        steps_max: u32,
        matched: &mut Matched,
        out: &mut Output,
    ) {
        let Taker { account, market, side, .. } = *taker;
        let mut next = self.next_maker(taker, None);
        let Some(mut run) = next.and_then(|_| self.start_run(taker, matched.left)) else { return };
        let band = self.band(market, side.opposite());
        self.unbooked.done.boxes.take_all(&mut out.boxes);
        let first_leg = self.unbooked.shards[account].legs.len();
        let kin = self.controls.kin_of(account);
        while let Some(met @ Met { ref resting, .. }) = next
            && matched.steps < steps_max
        {
            self.expect_fills();
            if self.controls.is_among(resting.account, kin)
                || math::less_eager(resting.side, resting.price, band) != resting.price
            {
                break;
            }
            let deal = &Deal::with(resting, resting.lots.min(matched.left));
            let fee = self.makers_fee(resting.account, taker);
            let (maker, row) =
                (&Party::maker(resting, None, fee, deal.lots), self.market_row(market));
            let (loss, fees) =
                (maker.loss(deal, row), [maker, &run.party].map(|it| it.fee(deal, row)));
            let (value, spent) =
                (row.value(deal.lots.0 as i64, deal.price), run.spent + fees[1] - loss);
            let Some(due) = self.surely_fit((met.slot, resting), (maker, deal), loss + fees[0])
            else {
                break;
            };
            if spent > run.budget || !self.spend_work() {
                break;
            }

            (matched.steps, matched.met) = (matched.steps + 1, matched.met + 1);
            if self.is_dust(market, resting.lots, resting.price) {
                self.excuse_step(matched);
            }
            (matched.left, matched.value, run.spent) =
                (matched.left - deal.lots, matched.value + value, spent);
            self.shards[resting].accounts[resting.account].headroom.free_at_least -= loss + fees[0];
            self.venue.fees += fees[0] + fees[1];
            let behind = if met.is_on_trail { None } else { self.books.next_in_queue(met.slot) };
            let trade = self.note_trade(deal, out);
            let leg = Leg::new(resting.account, (deal, trade), maker.lots_left, out);
            match met.is_on_trail {
                true => self.fill_on_trail(resting, [deal.lots, matched.left]),
                false => self.fill_in_book(met.slot, resting, maker.lots_left),
            }
            self.fill_maker((met.slot, resting), maker, leg, due);
            self.note_fill(resting.account, maker, deal, fees[0]);
            let leg = Leg::new(account, (deal, trade), matched.left, out);
            self.unbooked.shards[account].legs.push(leg);
            self.note_if_ending(&run.party, deal, run.closable);
            run.closable = run.closable - deal.lots.min(run.closable);
            self.note_fill(account, &run.party, deal, fees[1]);
            if self.is_protected(resting.account) {
                self.count_quote_fill(resting, deal, out);
            }
            if matched.left == Lots::ZERO {
                break;
            }
            next = self.next_maker(taker, behind);
        }
        if let legs @ 1.. = self.unbooked.shards[account].legs.len() - first_leg {
            self.unbooked.counts.by_bounds += legs as u64;
            let may_wait = run.may_wait || run.may_wait_if_filled && matched.left == Lots::ZERO;
            self.add_legs((account, &run.party), first_leg, run.spent, may_wait);
            if !self.unbooked.is_lazy {
                self.book_all(out);
            }
        }
    }

    /// The live order that a taker meets next, given the one `behind` its last in a book.
    #[inline(always)]
    fn next_maker(&mut self, taker: &Taker, behind: Option<Slot>) -> Option<Met> {
        loop {
            match self.front(taker.market, taker.side, taker.limit) {
                Front::Order(_, ref order) if self.is_passed_over(order) => {
                    self.books.pass_front(order)
                }
                Front::Order(slot, resting) => {
                    return Some(Met { slot, resting, is_on_trail: true });
                }
                Front::Empty | Front::OnlyPassed => return None,
                Front::Unknown => break,
            }
        }
        let has_dooms = |owner| self.shards[owner].dooms.has_any_of(owner);
        let behind = behind.filter(|&it| !has_dooms(self.books.owner(it)));
        let slot =
            behind.or_else(|| self.next_alive(taker.market, taker.side, taker.limit, None))?;
        Some(Met { slot, resting: self.books.get(slot), is_on_trail: false })
    }

    /// What is taken off a trail cannot be undone.
    #[inline(always)]
    pub(super) fn front(&self, market: MarketId, side: Side, limit: Ticks) -> Front {
        match self.unbooked.is_lazy && !self.unbooked.ignores_bounds {
            true => self.books.front(market, side, limit),
            false => Front::Unknown,
        }
    }

    #[inline(always)]
    pub(super) fn is_passed_over(&self, order: &Resting) -> bool {
        let doom = self.shards[order].dooms.get(&(order.account, order.market));
        doom.is_some_and(|it| it.reason_for(order.side, order.flags, order.id).is_some())
    }

    /// None unless only fees and prices could keep the taker from filling all that is `left`.
    #[inline(always)]
    fn start_run(&mut self, taker: &Taker, left: Lots) -> Option<Run> {
        let Taker { account, stake, market, side, .. } = *taker;
        let is_bounded = taker.order.is_some_and(|it| {
            it.kept > Lots::ZERO || self.bound_on_exit((account, market), it.client_id).is_some()
        });
        if !self.is_trusted(market) || self.unbooked.ignores_bounds || is_bounded {
            return None;
        }
        let (budget, party) = (self.free_at_worst(account), self.party_of(taker, left));
        let run = Run {
            party,
            budget,
            spent: Atoms::ZERO,
            closable: Lots::ZERO,
            may_wait: true,
            may_wait_if_filled: false,
        };
        if taker.may_wait {
            return Some(Run { budget: Atoms(i128::MAX), ..run });
        }
        // Its held order still counts for margin.
        if self.is_releasing(account) {
            return Some(run);
        }
        debug_assert!(self.shards[account].is_booked(account));
        let closable = self.position(stake).closable(side);
        let all = Deal { market, price: taker.limit, lots: left, taker_side: side };
        let has_room = left <= closable
            || (!taker.reduce_only
                && self.has_room_to_open(&party, &all)
                && self.family_surely_has_room((account, market), left));
        let reach = self.reach_of(stake);
        let most =
            taker.order.map(|_| Opening::new(self.market_row(market), reach, side, left.0 as i64));
        let budget = most.map_or(Atoms(i128::MAX), |it| budget - it.margin);
        // Such an order could count for margin at no cost, as an exit usually could.
        let adds_nothing = most.is_some_and(|it| it.exposure <= reach.exposure());
        (has_room && !self.is_isolated(stake)).then_some(Run {
            budget,
            closable,
            may_wait: false,
            may_wait_if_filled: adds_nothing && self.unbooked.is_lazy,
            ..run
        })
    }

    /// Whether a market's open interest is far enough from its limit for a taker of so many lots. It is known only
    /// as far as fills are booked.
    #[inline(always)]
    pub(super) fn surely_has_room(&self, market: MarketId, lots: Lots) -> bool {
        self.market_row(market).has_room_for(self.unbooked.lots + lots + lots)
    }

    /// Whether a held order can have its turn by its account's bounds alone, as if it rested.
    #[inline(always)]
    pub(super) fn can_take_unbooked(&mut self, held: &Resting) -> bool {
        let (stake, shard) = (StakeId(held.group), &self.shards[held]);
        let is_special = self.unbooked.ignores_bounds
            || self.is_exit(held)
            || shard.doom_of(held).is_some()
            || shard.accounts[held.account].has_isolated_or_exits
                && (shard.stakes.is_isolated(stake)
                    || shard.first_reducing(stake, held.side).is_some());
        !is_special && self.is_within_caps(held)
    }

    /// None unless a resting order's fill surely passes every check, and removes no other order at once.
    #[inline(always)]
    fn surely_fit(
        &mut self,
        (slot, resting): (Slot, &Resting),
        offer: (&Party, &Deal),
        cost: Atoms,
    ) -> Option<Due> {
        // A trail's copy of an order has no client id.
        let is_exit = resting.flags.reduce_only()
            || self.shards[resting].has_brackets(resting.account)
                && self.is_exit(&self.books.get(slot));
        let line = &self.shards[resting].accounts[resting.account];
        let due = match line.is_metered | line.is_protected | line.has_isolated_or_exits {
            _ if is_exit || self.doom_of(resting).is_some() => None,
            true => self.check_special_maker(&{ *resting }, (&{ *offer.0 }, &{ *offer.1 })),
            false => Some(Due::Later),
        };
        due.filter(|_| self.free_at_worst(resting.account) >= cost && self.is_within_caps(resting))
    }

    /// Whether the bounds show that a stake could have so many lots of its orders that count filled at this one's
    /// price. It only reads, and every fill must be booked.
    /// The caller must see to its family's cap.
    pub(super) fn is_surely_fit(&self, resting: &Resting, lots: Lots) -> bool {
        let (shard, market) = (self.shard(resting), self.market_row(resting.market));
        let fee = self.fee_rates(resting.account, resting.market).maker;
        let (maker, deal) = (&Party::maker(resting, None, fee, lots), &Deal::with(resting, lots));
        let Some((free, exposed)) = shard.bounds_at_worst(resting.account) else { return false };
        !self.unbooked.ignores_bounds
            && free >= maker.loss(deal, market) + maker.fee(deal, market)
            && shard.allows_exposed(maker.stake, (resting.account, resting.market), exposed)
            && self.within_band(&resting.order()) == resting.price
            && !(shard.accounts[resting.account].has_isolated_or_exits
                && self.is_isolated(maker.stake))
            && !self.passes_loss_limit(resting.account, maker, deal)
    }

    #[inline(never)]
    fn check_special_maker(
        &mut self,
        resting: &Resting,
        (maker, deal): (&Party, &Deal),
    ) -> Option<Due> {
        let has_exits = self.first_reducing(maker.stake, maker.side).is_some();
        let may_pass =
            self.is_metered(resting.account) && !self.set_loss_aside(resting.account, maker, deal);
        if has_exits || may_pass {
            self.catch_up(resting.account);
        }
        let needs_more = self.is_isolated(maker.stake)
            || self.is_pull_due(resting)
            || self.would_pull_after(resting, deal.lots)
            || may_pass && self.passes_loss_limit(resting.account, maker, deal);
        (!needs_more).then_some(if has_exits { Due::Now } else { Due::Later })
    }

    /// Whether no fill of an order that counts can take its position past the market's limits. Fills that are
    /// yet to be booked can only lower an exposure.
    #[inline(always)]
    fn is_within_caps(&mut self, order: &Resting) -> bool {
        let exposed = self.shard_mut(order).headroom(order.account).exposed_at_most;
        self.shard(order).allows_exposed(
            StakeId(order.group),
            (order.account, order.market),
            exposed,
        ) && self.family_surely_has_room((order.account, order.market), Lots::ZERO)
    }

    #[inline(always)]
    fn fill_maker(&mut self, (slot, resting): (Slot, &Resting), maker: &Party, leg: Leg, due: Due) {
        if due == Due::Now {
            self.note_if_ending(maker, &leg.deal, self.position(maker.stake).closable(maker.side));
        }
        self.unbooked.lots += leg.deal.lots;
        let step = Step::Make { slot, fee: maker.fee, leg };
        self.add_booking(
            (resting.account, maker.stake),
            step,
            due == Due::Later && self.unbooked.is_lazy,
        );
    }
}

impl<S: Reads> Shard<'_, S> {
    /// Whether no fill of an order that counts can take a stake past its market's limits or its firm's, given a bound
    /// on the value of all that its account has exposed.
    #[inline(always)]
    pub(super) fn allows_exposed(
        &self,
        stake: StakeId,
        (account, market): (AccountId, MarketId),
        exposed: Atoms,
    ) -> bool {
        let (market, exposure) =
            (self.common.market_row(market), || self.stakes.reach(stake).exposure());
        (market.allows_value(exposed) || market.allows(exposure()))
            && self.common.controls.firm_allows_position(account, market, exposure)
    }
}
