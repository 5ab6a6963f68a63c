//! A shard checks a run's moves in the order of their turns, by the bounds of the [serial matcher](crate::rules).
//!
//! A move passes only if the exact rules would surely make it, and do nothing else because of it. The check changes
//! nothing but bounds, off which it takes each fill's cost.

use crate::math;
use crate::state::*;
use kestrel_book::{BOOK_GROUPS, ShardId, Slot, prefetch, prefetch_line};
use kestrel_types::*;

/// So many moves take each step of loading together.
const BATCH: usize = 16;

impl Move {
    /// Its account's side of a fill, without the order's names. None for any other move.
    #[inline(always)]
    pub(super) fn party(&self) -> Option<Party> {
        let (side, kind) = match self.kind {
            MoveKind::Take => (self.leg.deal.taker_side, FillKind::Taker),
            MoveKind::Make | MoveKind::MakeExit => {
                (self.leg.deal.taker_side.opposite(), FillKind::Maker)
            }
            MoveKind::Gone | MoveKind::Turn { .. } | MoveKind::SelfTrade => return None,
        };
        Some(Party { fee: self.fee, ..Party::forced(self.stake, side, kind) })
    }

    /// What it takes off its account's free margin at most.
    #[inline(always)]
    pub(super) fn cost(&self, common: &Common) -> Atoms {
        let (deal, market) = (&self.leg.deal, common.market_row(self.leg.deal.market));
        self.party().map_or(Atoms::ZERO, |it| it.loss(deal, market) + it.fee(deal, market))
    }
}

impl Moves {
    /// Takes a shard's moves from the plans, given each turn's group.
    pub(super) fn gather(&mut self, shard: ShardId, plans: &[GroupPlan], groups: &[u8]) {
        let mut left: [&[Move]; BOOK_GROUPS] =
            std::array::from_fn(|at| &plans[at].moves[shard][..]);
        left.iter().flat_map(|it| it.iter().take(4)).for_each(prefetch);
        self.checked.clear();
        for (turn, &group) in (0..).zip(groups) {
            let left = &mut left[usize::from(group)];
            while let [next, later @ ..] = left
                && next.turn == turn
            {
                prefetch_line(later.as_ptr().wrapping_add(4).cast());
                self.checked.push(*next);
                *left = later;
            }
        }
    }
}

impl ShardMut<'_> {
    /// Gives the first turn in doubt, and drops the moves that it has not passed.
    pub(super) fn check_moves(
        &mut self,
        Moves { checked, special, .. }: &mut Moves,
        fees: &FeeTable,
    ) -> Option<u32> {
        special.positions.clear();
        special.guards.clear();
        special.rooms.clear();
        checked.iter().take(BATCH).for_each(|it| self.claim_bounds(it.account));
        for at in 0..checked.len() {
            if at % BATCH == 0 {
                checked
                    .iter()
                    .skip(at + BATCH)
                    .take(BATCH)
                    .for_each(|it| self.claim_bounds(it.account));
            }
            if !self.passes(&mut checked[at], fees, special) {
                let turn = checked[at].turn;
                checked.truncate(at);
                return Some(turn);
            }
        }
        None
    }

    /// Sets its fee, and takes its cost off the bounds if it passes.
    #[inline(always)]
    fn passes(&mut self, next: &mut Move, fees: &FeeTable, special: &mut Special) -> bool {
        let (account, market) = (next.account, next.leg.deal.market);
        let line = &self.accounts[account];
        let is_special = line.is_metered | line.is_protected | line.has_isolated_or_exits;
        let rates = fees.rates(line.headroom.fee_tier, self.common.market_row(market).terms());
        let is_maker = matches!(next.kind, MoveKind::Make | MoveKind::MakeExit);
        next.fee = if is_maker { rates.maker } else { rates.taker };
        if is_special && !self.passes_special(next, special) {
            return false;
        }
        if next.party().is_none() {
            return true;
        }
        let cost = next.cost(self.common);
        let is_covered = self.free_at_worst(account) >= cost;
        let exposed = self.headroom(account).exposed_at_most;
        let passes = is_covered && self.allows_exposed(next.stake, (account, market), exposed);
        if passes {
            self.headroom(account).free_at_least -= cost;
        }
        passes
    }

    #[inline(never)]
    fn passes_special(&self, next: &Move, special: &mut Special) -> bool {
        if next.kind == MoveKind::Gone {
            return true;
        }
        if self.stakes.is_isolated(next.stake) {
            return false;
        }
        let deal = &next.leg.deal;
        if next.kind == (MoveKind::Turn { reduce_only: true }) {
            return self.only_frees_margin(next.stake, (deal.taker_side, deal.lots), special);
        }
        let Some(party) = &next.party() else { return true };
        if next.kind == MoveKind::MakeExit {
            let whole = (party.side, deal.lots + next.leg.lots_left);
            let may_be_doomed = self.exit_dooms.get(&(next.account, deal.market)).is_some();
            if may_be_doomed || !self.only_frees_margin(next.stake, whole, special) {
                return false;
            }
        }
        !self.ends_exits((next.slot, party), deal, special)
            && !self.may_pass_loss_limit((next.account, party), deal, special)
            && !self.pulls_quotes(next, special)
    }

    /// The lots of a position after the moves that have passed.
    fn held<'s>(&self, stake: StakeId, special: &'s mut Special) -> &'s mut i64 {
        special.positions.entry(stake.0).or_insert(self.position(stake).lots)
    }

    /// Whether a reduce-only order finds a position for all its lots, and no order of its own side that closing would
    /// leave uncovered. Its fills then need no margin, as if it counted.
    fn only_frees_margin(
        &self,
        stake: StakeId,
        (side, lots): (Side, Lots),
        special: &mut Special,
    ) -> bool {
        let closable = -math::sign(side) * *self.held(stake, special);
        let open = self.stakes.reach(stake).sides[side as usize]
            - math::sign(side) * self.position(stake).lots;
        lots.0 as i64 <= closable && open == 0
    }

    /// Whether the fill of the order in a slot ends a position that has other exits.
    fn ends_exits(
        &self,
        (slot, party): (Slot, &Party),
        deal: &Deal,
        special: &mut Special,
    ) -> bool {
        let held = self.held(party.stake, special);
        let closable = -math::sign(party.side) * *held;
        *held += party.bought(deal);
        (1..=deal.lots.0 as i64).contains(&closable)
            && self.reducing(party.stake, party.side).any(|it| it != slot)
    }

    fn may_pass_loss_limit(
        &self,
        (account, party): (AccountId, &Party),
        deal: &Deal,
        special: &mut Special,
    ) -> bool {
        self.meter(account).is_some_and(|meter| {
            let room = special.rooms.entry(account).or_insert(meter.room());
            *room -= self.common.most_counted(party, deal);
            *room < Atoms::ZERO || self.common.may_owe_funding()
        })
    }

    fn pulls_quotes(&self, next: &Move, special: &mut Special) -> bool {
        self.guards_of(next).any(|(key, guard)| {
            next.count_in(special.guards.entry(key).or_insert(guard), self.common)
        })
    }

    /// The protections that count a move.
    pub(super) fn guards_of(&self, next: &Move) -> impl Iterator<Item = (StakeKey, Guard)> + use<> {
        let guard = |market| {
            let guard = self.protections.get(&(next.account, market))?;
            let counts = next.kind == MoveKind::Make && !guard.is_frozen(self.common.venue.time);
            counts.then_some(((next.account, market), *guard))
        };
        [next.leg.deal.market, ALL_MARKETS].map(guard).into_iter().flatten()
    }
}

impl Move {
    /// Counts a maker's fill, and says whether that freezes the quotes.
    pub(super) fn count_in(&self, guard: &mut Guard, common: &Common) -> bool {
        let Deal { market, lots, taker_side, .. } = self.leg.deal;
        let row = common.market_row(market);
        guard.count(row.value(-math::sign(taker_side) * lots.0 as i64, row.mark), common.venue.time)
    }
}
