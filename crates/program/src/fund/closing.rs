//! Closes a leaver's part of every position, and charges the leaver what that cost.
//!
//! Lots are rounded up, so the leverage of those who stay never rises. The cost is the fall in the
//! fund's real equity, so their value never falls.

use super::budget::parts;
use super::limits::EXIT_BAND_MIN_PPM;
use super::{Exit, Fund, Redeemed, Supply, through};
use crate::math::{Round, mul_div, ppm};
use crate::order::{self, Side};
use crate::shares::SharePrice;
use crate::{Account, Atoms, Level, Lots, Market, MarketId, Position, Ticks};
use crate::{abort, act, read, require};
use alloc::vec::Vec;

/// The fund's own orders are all cancelled by then. In the leaver's account, it is unlikely to be live.
const CLIENT_ID: u64 = u64::MAX - 1;
/// How long the manager may add no risk after the books were too thin for a redemption.
const PAUSE_MS: u64 = 10_000;
/// A mark this old is stale on a venue with default limits.
const STALE_MS: u64 = 5_000;
/// A position that cannot be traded is left alone if those who stay have this many times its value.
const DUST_RATIO: Atoms = 500;
/// How many prices, from the mark to the edge of the band, a leaver's own order tries.
const IN_KIND_STEPS: u32 = 8;

const TOO_THIN: &str = "the books cannot take this part of the positions";

/// One position.
struct Leg {
    id: MarketId,
    market: Market,
    /// The side that closes it.
    side: Side,
    held: Lots,
    /// The levels that it would close into, and how much of them is not really there to take.
    levels: Vec<Level>,
    taken: Lots,
}

impl Leg {
    fn value(&self, lots: Lots) -> Atoms {
        Atoms::from(lots) * self.market.lot_value()
    }

    /// The lots to close for these shares.
    fn lots_for(&self, supply: Supply, shares: i128) -> Lots {
        let whole = supply.shares + supply.unclosed;
        mul_div(self.held.into(), shares + supply.unclosed, whole, Round::Up) as Lots
    }

    /// The most shares that need no more than these lots closed.
    fn shares_for(&self, supply: Supply, lots: Lots) -> i128 {
        let (whole, lots) = (supply.shares + supply.unclosed, lots.min(self.held));
        (mul_div(lots.into(), whole, self.held.into(), Round::Down) - supply.unclosed).max(0)
    }

    fn limit(&self, band_ppm: u32) -> Ticks {
        through(self.market.mark, self.side, band_ppm)
    }

    /// The lots that the boundary's book would take.
    fn depth(&self, band_ppm: u32) -> Lots {
        let limit = self.limit(band_ppm);
        let reached = |level: &&Level| match self.side {
            Side::Sell => level.price >= limit && self.market.status == 0,
            Side::Buy => level.price <= limit && self.market.status == 0,
        };
        let lots: Lots = self.levels.iter().take_while(reached).map(|level| level.lots).sum();
        lots.saturating_sub(self.taken)
    }
}

impl Fund<'_> {
    /// Closes the part of `shares`, or of as many as `exit` allows, and says what to pay for them.
    #[inline(never)]
    pub(super) fn close(
        &mut self,
        supply: Supply,
        shares: i128,
        exit: Exit,
        cash: Atoms,
    ) -> Redeemed {
        let program = self.context.program;
        let (mut account, stakes) = act::current_positions(program);
        self.cancel_all(&stakes);
        let mut legs: Vec<_> = stakes.iter().filter_map(|stake| self.leg(stake)).collect();
        let is_part = matches!(exit, Exit::Part { .. });
        if (is_part || shares < supply.shares) && !legs.is_empty() {
            let Some(freed) = self.free_margin(&mut legs, cash) else {
                require(is_part, TOO_THIN);
                return self.came_short(Redeemed::default());
            };
            account = freed;
        }
        let price = SharePrice::of_ledger(account.equity + cash, supply.shares);
        let dust = self.leave_dust(&mut legs, price.value(supply.shares - shares));

        let closed = match exit {
            Exit::Part { shared, cost_ppm } => {
                self.close_part(&mut legs, supply, price, shares, shared, cost_ppm)
            }
            _ => Redeemed {
                shares,
                lots: self.close_all(&legs, supply, shares, exit),
                ..Redeemed::default()
            },
        };
        // A loss against the mark is the leaver's alone. A gain is shared, since rounding up closes
        // lots that were not all the leaver's.
        let assets = act::current_account(program).equity + cash;
        let value =
            SharePrice::of_ledger(assets.max(price.assets()), supply.shares).value(closed.shares);
        let doubt = mul_div(dust, closed.shares, supply.shares, Round::Up);
        let amount = value - (price.assets() - assets).max(0) - doubt;
        require(amount >= 0, "closing would cost more than the shares are worth");
        let redeemed = Redeemed { amount, ..closed };
        if closed.shares < shares && !closed.too_small {
            self.came_short(redeemed)
        } else {
            redeemed
        }
    }

    fn leg(&self, stake: &Position) -> Option<Leg> {
        if stake.lots == 0 {
            return None;
        }
        let book = read::book(stake.market, u16::MAX);
        let (side, levels, own) = match stake.lots > 0 {
            true => (Side::Sell, book.bids, stake.bid_lots),
            false => (Side::Buy, book.asks, stake.ask_lots),
        };
        let closed = self.closed.iter().filter(|(market, _)| *market == stake.market);
        let taken = own + closed.map(|(_, lots)| lots).sum::<Lots>();
        let held = stake.lots.unsigned_abs();
        Some(Leg { id: stake.market, market: book.market, side, held, levels, taken })
    }

    /// An account that is short of initial margin, or whose equity is all unrealised, can pay nobody
    /// however fairly they close. Its positions are first cut at everyone's cost, until it can.
    fn free_margin(&mut self, legs: &mut Vec<Leg>, cash: Atoms) -> Option<Account> {
        let program = self.context.program;
        let is_tied =
            |it: &Account| it.collateral + cash < 0 || it.equity + cash < it.initial_margin;
        let before = act::current_account(program);
        let mut account = before;
        // Each round closes a tenth of what was held, so the last one leaves nothing.
        for rounds_left in (1..=10).rev() {
            if !is_tied(&account) {
                break;
            }
            for leg in legs.iter_mut() {
                let lots =
                    self.sell_off(leg, leg.held.div_ceil(rounds_left), self.limits.exit_band_ppm);
                leg.held -= lots;
                leg.taken += lots;
            }
            legs.retain(|leg| leg.held > 0);
            account = act::current_account(program);
        }
        if account.equity < before.equity {
            let mut budget = self.budget();
            budget.opening.add(parts(before.equity - account.equity, before.equity));
            budget.save();
        }
        (!is_tied(&account)).then_some(account)
    }

    /// Drops the specks in markets that cannot trade, which would otherwise lock everyone in. Gives
    /// what they might yet lose, of which a leaver leaves its part behind: a third of their value.
    fn leave_dust(&self, legs: &mut Vec<Leg>, staying: Atoms) -> Atoms {
        let mut dust = 0;
        legs.retain(|leg| {
            let stuck =
                leg.market.status != 0 || leg.market.mark_time + STALE_MS < self.context.time;
            let left = stuck && dust + leg.value(leg.held) <= staying / DUST_RATIO;
            dust += if left { leg.value(leg.held) } else { 0 };
            !left
        });
        (dust + 2) / 3
    }

    fn close_all(&mut self, legs: &[Leg], supply: Supply, shares: i128, exit: Exit) -> Lots {
        let close = |leg: &Leg| {
            let lots = leg.lots_for(supply, shares);
            let closed = match exit {
                Exit::InKind => self.hand_over(leg, lots),
                _ => self.sell_off(leg, lots, self.limits.exit_band_ppm),
            };
            require(closed == lots, TOO_THIN);
            lots
        };
        legs.iter().map(close).sum()
    }

    /// The boundary's books say how many shares to try. The thinnest goes first, so that if it has
    /// less by now, the others close no more than their part of what it took.
    fn close_part(
        &mut self,
        legs: &mut [Leg],
        supply: Supply,
        price: SharePrice,
        wanted: i128,
        shared: bool,
        cost_ppm: u32,
    ) -> Redeemed {
        let notional: Atoms = legs.iter().map(|leg| leg.value(leg.held)).sum();
        let band = self.band_for(cost_ppm, price.assets(), notional);
        let room = |leg: &Leg| leg.shares_for(supply, leg.depth(band));
        let Some(thinnest) = (0..legs.len()).min_by_key(|&place| room(&legs[place])) else {
            return Redeemed { shares: wanted, ..Redeemed::default() };
        };
        legs.swap(0, thinnest);
        let (first, others) = (&legs[0], &legs[1..]);

        let closing = |shares| legs.iter().map(|leg| leg.value(leg.lots_for(supply, shares))).sum();
        let worst_cost = ppm(closing(wanted), band + 2 * self.limits.fee_ppm, Round::Up);
        if worst_cost > price.value(wanted) && room(first) >= wanted {
            return Redeemed { too_small: true, ..Redeemed::default() };
        }
        // Anyone can ask for a part, so it must not be so small that its holder pays mostly for rounding.
        let is_fair = |shares: i128| {
            let exact = mul_div(notional, shares, supply.shares, Round::Up);
            shares == wanted || shares > 0 && closing(shares) <= 2 * exact
        };
        let mut shares = match room(first) {
            room if room >= wanted => wanted,
            _ if shared => first.shares_for(supply, first.depth(band) / 2),
            room => room,
        };
        if !is_fair(shares) {
            return Redeemed::default();
        }

        let asked = first.lots_for(supply, shares);
        let mut lots = self.sell_off(first, asked, band);
        if lots == 0 {
            return Redeemed::default();
        }
        if lots < asked {
            shares = first.shares_for(supply, lots);
            require(is_fair(shares), TOO_THIN);
        }
        for leg in others {
            let asked = leg.lots_for(supply, shares);
            require(self.sell_off(leg, asked, band) == asked, TOO_THIN);
            lots += asked;
        }
        Redeemed { shares, lots, ..Redeemed::default() }
    }

    /// The band within which closing costs at most `cost_ppm` of the value redeemed. It has a floor,
    /// or a holder could cancel the fund's orders again and again by asking for what cannot fill.
    fn band_for(&self, cost_ppm: u32, assets: Atoms, notional: Atoms) -> u32 {
        let affordable = mul_div(cost_ppm.into(), assets, notional.max(1), Round::Down);
        let band = affordable - i128::from(self.limits.fee_ppm);
        band.clamp(EXIT_BAND_MIN_PPM.into(), self.limits.exit_band_ppm.into()) as u32
    }

    /// Closes up to `lots` within the band. A market that refuses the order has taken none.
    fn sell_off(&mut self, leg: &Leg, lots: Lots, band_ppm: u32) -> Lots {
        let order = order::immediate(CLIENT_ID, leg.id, leg.side, lots, leg.limit(band_ppm));
        let traded = act::try_orders(self.context.program, &[order::reduce_only(order)]);
        let closed = traded.unwrap_or_default().fills.iter().map(|it| it.lots.unsigned_abs()).sum();
        self.closed.push((leg.id, closed));
        closed
    }

    /// Rests an order of the sender's as near the mark as it can go, and closes into it. What the
    /// fund loses on the price is charged to the sender, which gains it on its new position.
    fn hand_over(&mut self, leg: &Leg, lots: Lots) -> Lots {
        let sender = self.context.sender;
        require(self.context.trade == 1, "the call must grant trading");
        for step in 0..=IN_KIND_STEPS {
            let band = self.limits.exit_band_ppm * step / IN_KIND_STEPS;
            let order =
                order::post_only(CLIENT_ID, leg.id, leg.side.opposite(), lots, leg.limit(band));
            let placed = act::try_orders(sender, &[order]);
            if placed.is_ok_and(|placed| placed.statuses[0].rejection().is_none()) {
                let closed = self.sell_off(leg, lots, band);
                act::orders(sender, &[order::cancel(CLIENT_ID)]);
                return closed;
            }
        }
        abort("the sender's account cannot take its part of a position")
    }

    /// Keeps the manager from competing for the books with those who wait to leave.
    fn came_short(&self, redeemed: Redeemed) -> Redeemed {
        let mut budget = self.budget();
        budget.paused_until = self.context.time + PAUSE_MS;
        budget.save();
        redeemed
    }
}
