//! The protocol's ranges and its bounds on one piece of work. Changing one changes results.
//!
//! The ranges keep arithmetic far inside 128 bits: a lot is worth under 2⁴⁷ atoms and an exposure
//! is under 2⁴⁶ lots, so a value times a rate is under 2¹¹³, and so is a sum over all markets.

use kestrel_types::*;

/// The most markets.
pub const MARKETS_MAX: usize = kestrel_types::MarketId::END.0 as usize;
/// The most accounts, programs included.
pub const ACCOUNTS_MAX: usize = 1 << 24;
/// The largest order.
pub const ORDER_LOTS_MAX: Lots = Lots::WHOLE_POSITION;
/// The most atoms that one lot may be worth.
pub const LOT_VALUE_MAX: u64 = 10u64.pow(14);
/// The largest single movement of money.
pub const AMOUNT_MAX: Atoms = Atoms(10i128.pow(24));

pub const POSITION_LOTS_MAX: Lots = Lots(1 << 40);
/// The fund may come to hold all of it, and a stake has room for less than 2⁴⁶ lots.
pub const OPEN_INTEREST_MAX: Lots = Lots(63 << 40);
/// A new market's cap on a position's value.
pub const POSITION_VALUE_DEFAULT: Atoms = Atoms(50_000_000 * 10i128.pow(Atoms::DECIMALS));
/// Reduce-only fills can take exposure past a position limit. No order may leave it above this.
pub const EXPOSURE_MAX: i64 = 1 << 42;
pub const MARKET_NAME_BYTES_MAX: usize = 32;
pub const LOT_DECIMALS_MAX: u8 = 18;
pub const FEE_MAX: Ppm = Ppm(100_000);
pub const FUNDING_INTERVAL_MIN: Millis = Millis(1_000);
pub const PREMIUM_MAX: Ppm = Ppm(40_000);
/// An hour's funding is this fraction of the mean premium.
pub const PREMIUM_PER_RATE: i64 = 8;
pub const HOUR: Millis = Millis(3_600_000);
/// The most orders of a side in which a funding sample looks for depth.
pub const FUNDING_ORDERS: usize = 1_000;
/// How long a stake's orders are no depth, once they have failed a taker or used up a sample's looks.
pub const DISCREDIT: Millis = Millis(600_000);
/// How far through the mark a pool that is short of margin may close a position.
pub const LIQUIDATION_BAND: Ppm = Ppm(50_000);
/// How far through the mark doubt may spare a resting order, and a taker trades behind one that waits.
pub const NEAR_THE_MARK: Ppm = Ppm(10_000);

/// How far through the mark a pool that doubt may have bankrupted closes its other positions.
pub const SPREAD_IN_DOUBT: Ppm = Ppm(1_000);

/// Resting orders that one incoming order may meet.
pub const ORDER_STEPS: u32 = 1_000;
/// The same, once the block's takers have used their share.
pub const ORDER_STEPS_WHEN_BUSY: u32 = 16;
/// The units of a shared budget after which a customer gives way to the others.
pub const CUSTOMER_WORK: u32 = 1_000;
/// Orders that an account's requests may meet in a block and leave as they were. Once the block's
/// share of those is used, one is too many.
pub const ACCOUNT_IN_VAIN: u32 = 1_000;
/// A look at this many stakes or orders counts as one operation.
pub const STAKES_PER_OP: u32 = 8;
/// The most orders that an account may have in a market, for a mass quote there.
pub const QUOTE_LOOKS: usize = 2_000;
pub const PROTECTION_TIME_MAX: Millis = Millis(3_600_000);
/// The newest orders of an isolated stake, whose losses against the mark it keeps money for.
pub const BACKED_ORDERS: usize = 64;
/// How many doomed orders one stake looks for before it is the turn of the next.
pub const DOOMED_TURN: u32 = 250;
/// The further looks of a close whose block has used its removals, unless the last close left some. With those
/// shares, that is all the orders that an account may have by default.
pub const DOOMED_BURST: u32 = 400_000;
/// An account with more live orders is never trimmed, so that no one pool takes long.
pub const TRIMMED_ORDERS_MAX: u32 = 20_000;
/// A close's work in searching for the triggers of missed marks. A look costs 1.
pub const LATE_DUE_WORK: u32 = 200_000;
/// What a look costs that makes an order due.
pub const LATE_DUE_COST: u32 = 10;
/// Resting orders that one failing account may meet.
pub const TURN_STEPS: u32 = 10_000;
/// Accounts with this many stakes wait for those with fewer.
pub const WIDE_STAKES: usize = 32;
/// Ranking this many positions takes about as long as a trade.
pub const HOLDERS_PER_WORK: u32 = 16;
/// Accounts with a loss limit that one close reviews.
pub const CLOSE_REVIEWS: usize = 64;
/// Beyond any running total, and yet safe to subtract one from.
pub const LOSS_LIMIT_MAX: Atoms = Atoms(1 << 120);
/// The steps that an unwinding keeps for each position that it has yet to reach.
pub const UNWIND_STEPS_KEPT: u64 = 64;
/// A sub-account's orders that hold no margin. Fifty of them then have as many as one account may by default.
pub const SUB_ACCOUNT_MARGINLESS_MAX: u32 = 10_000;
/// The reduce-only orders on one side of a stake.
pub const REDUCING_MAX: usize = 256;
/// Exits that go at once with their positions, in one action of a program. The rest are doomed.
pub const ACTION_EXITS: u32 = 32;

pub fn check(holds: bool, otherwise: Reject) -> Result<(), Reject> {
    if holds { Ok(()) } else { Err(otherwise) }
}

pub fn check_size(lots: Lots) -> Result<(), Reject> {
    check((Lots(1)..=ORDER_LOTS_MAX).contains(&lots), Reject::SizeOutOfRange)
}

pub fn check_amount(amount: Atoms) -> Result<(), Reject> {
    check((Atoms(1)..=AMOUNT_MAX).contains(&amount), Reject::AmountOutOfRange)
}

pub fn check_amount_or_zero(amount: Atoms) -> Result<(), Reject> {
    check((Atoms::ZERO..=AMOUNT_MAX).contains(&amount), Reject::AmountOutOfRange)
}

pub fn check_terms(terms: &MarketTerms) -> Result<(), Reject> {
    let fees = Ppm(0)..=FEE_MAX;
    // Initial margin then always covers maintenance, which the search for failing pools relies on.
    let covered = i64::from(terms.maintenance.0) * i64::from(terms.leverage_max) <= 1_000_000;
    let valid = terms.leverage_max >= 1
        && (Ppm(1)..=terms.maintenance).contains(&terms.backstop)
        && covered
        && fees.contains(&terms.liquidation_fee)
        && fees.contains(&terms.taker_fee)
        && (Ppm(-terms.taker_fee.0)..=FEE_MAX).contains(&terms.maker_fee)
        && (Lots(1)..=POSITION_LOTS_MAX).contains(&terms.position_max);
    check(valid, Reject::SettingOutOfRange)
}

pub fn check_fee_tiers(tiers: &[FeeRates]) -> Result<(), Reject> {
    let lowest = FeeRates::lowest_taker(tiers);
    let is_valid =
        |it: &FeeRates| it.taker <= FEE_MAX && (Ppm(-lowest.0)..=FEE_MAX).contains(&it.maker);
    let valid = tiers.len() <= FEE_TIERS_MAX && lowest >= Ppm(0) && tiers.iter().all(is_valid);
    check(valid, Reject::SettingOutOfRange)
}

pub fn check_spec(spec: &MarketSpec) -> Result<(), Reject> {
    let valid = (1..=MARKET_NAME_BYTES_MAX).contains(&spec.name.len())
        && spec.name.bytes().all(|byte| byte.is_ascii_graphic())
        && spec.tick_value >= 1
        && spec.lot_decimals <= LOT_DECIMALS_MAX;
    check(valid, Reject::SettingOutOfRange)?;
    check_terms(&spec.terms)
}

pub fn check_limits(limits: &Limits) -> Result<(), Reject> {
    let valid = limits.open_orders_max >= 1
        && limits.ops_per_block_max >= 1
        && limits.price_age_max >= Millis(1)
        && limits.funding_interval >= FUNDING_INTERVAL_MIN;
    check(valid, Reject::SettingOutOfRange)
}

pub fn check_guards(guards: &Guards) -> Result<(), Reject> {
    let valid = guards.jump >= Ppm(10_000)
        && guards.jump_wait <= Millis(60_000)
        && (Ppm(10_000)..=Ppm(900_000)).contains(&guards.doubt)
        && (Ppm(0)..=guards.jump).contains(&guards.tolerance)
        && guards.band >= Ppm(10_000)
        && check_amount(guards.funding_depth).is_ok();
    check(valid, Reject::SettingOutOfRange)
}
