//! The engine must give exactly the model's results on random histories.
//!
//! `KESTREL_SEEDS=1000..5000` runs other seeds. A failure prints its seed and a shrunken history.

mod abreast;
mod brackets;
mod broken;
mod callers;
mod calls;
mod closings;
mod compare;
mod corners;
mod customers;
mod dooms;
mod extremes;
mod firms;
mod generate;
mod holding;
mod limits;
mod making;
mod marks;
mod operator;
mod owners;
mod promises;
mod readings;
mod recoveries;
mod restores;
mod roles;
mod script;
mod shares;
mod sharing;
mod strain;
mod tally;
mod watching;
mod waterfall;
mod waves;
mod workload;

use generate::{Mix, World};
use kestrel_types::*;
use script::Step;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

fn seeds(default: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("KESTREL_SEEDS") else { return default };
    let (from, to) = text.split_once("..").expect("KESTREL_SEEDS is FROM..TO");
    from.parse().unwrap()..to.parse().unwrap()
}

/// Runs seeds on all cores. Agreeing proves little unless the rare cases came up, so each name in
/// `must_see` has to be among what happened.
fn agree(mix: Mix, default: Range<u64>, must_see: &str) {
    agree_on(|seed| generate::history(seed, mix), default, must_see);
}

fn agree_on(history: impl Fn(u64) -> Vec<Step> + Sync, default: Range<u64>, must_see: &str) {
    let seeds = seeds(default);
    let (next, seen) = (AtomicU64::new(seeds.start), Mutex::new(BTreeMap::<String, u64>::new()));
    let work = || {
        loop {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if seed >= seeds.end {
                return;
            }
            let script = history(seed);
            match compare::run(&script, seed) {
                Ok(names) => names.into_iter().for_each(|(name, count)| {
                    *seen.lock().unwrap().entry(name).or_default() += count;
                }),
                Err(_) if next.swap(u64::MAX / 2, Ordering::Relaxed) >= u64::MAX / 2 => return,
                Err(why) => {
                    panic!("seed {seed}: {why}\nshrunken: {}", compare::explain(script, seed))
                }
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(2, usize::from) {
            scope.spawn(work);
        }
    });
    let seen = seen.into_inner().unwrap();
    println!("{seen:?}");
    let missing: Vec<_> =
        must_see.split_whitespace().filter(|it| !seen.contains_key(*it)).collect();
    assert!(missing.is_empty(), "the histories never had {missing:?}");
}

#[test]
fn orders_through_price_crashes() {
    let must_see =
        "Maker Taker Liquidated Deleveraged Triggered Replaced Gone FundingPaid Insurance
        LiquidationFee Marked Administered Custody
        Removed:SelfTrade Removed:MarginShort Removed:ReduceOnly Removed:DeadMan
        Removed:PriceBand Removed:StalePrice StalePrice
        Removed:Liquidation WouldCross CannotFill WouldIncrease MarginShort NotRun Takeover
        Quoted Frozen Removed:Protection Removed:Disconnected FundSold FundHolds Unfinished RemovedAtAClose:PriceBand
        Watch:Paged Watch:Doubt Watch:Ambiguous FilledSoFar TakenOver PassedMark FundingOfPartOfAnHour TurnAfterAnEarlierFill Remainder
        Held:Liquidation Held:CancelAll Held:Protection Held:Disconnected Held:ReduceOnly";
    agree(Mix { size: 1, admin: 1, extreme: 0, calls: 0, restores: 0 }, 0..120, must_see);
}

#[test]
fn operators_keys_and_extreme_values() {
    let must_see = "Settled Removed:MarketSettled Expired NotPermitted PriceOutOfRange RateLimit
        SizeOutOfRange AmountOutOfRange SettingOutOfRange OpenOrderLimit PositionLimit LastKey
        AlreadyInUse MarginMode KeyRevoked StalePrice Moved ReferenceInUse Repeat:Deposit
        Repeat:Withdraw Repeat:OpenAccount Repeat:FundInsurance Repeat:WithdrawFees CashShort
        WithdrawalsHeld Memo:Permit Admin:GrantReader Admin:GrantOwner";
    agree(Mix { size: 1, admin: 6, extreme: 4, calls: 0, restores: 0 }, 0..120, must_see);
}

#[test]
fn calls_against_moving_books() {
    let must_see = "Paused UnknownCall Committed CallTraded Slipped Aborted Trapped OutOfGas OutOfLateGas Refused
        BadProgram Program Removed:LossLimit FundingRefused Unwinding InKind TradersWrite QueuedBehindATaker";
    agree(Mix { size: 1, admin: 1, extreme: 0, calls: 15, restores: 0 }, 0..120, must_see);
}

#[test]
fn everything_at_once() {
    agree(
        Mix { size: 1, admin: 4, extreme: 2, calls: 10, restores: 0 },
        0..60,
        "Committed GasOutOfRange",
    );
}

#[test]
fn withdrawals_from_a_venue_in_debt() {
    let mix = Mix { size: 1, admin: 4, extreme: 0, calls: 3, restores: 0 };
    let history = |seed| generate::history_after(World::fall_into_debt, seed, mix);
    agree_on(history, 0..60, "Debt Withheld VenueInDebt");
}

#[test]
fn deep_books() {
    agree(
        Mix { size: 15, admin: 0, extreme: 0, calls: 2, restores: 0 },
        0..6,
        "CallTraded Liquidated",
    );
}

#[test]
fn two_restores_at_any_place() {
    let history = |seed| {
        let mut steps =
            generate::history(seed, Mix { size: 1, admin: 4, extreme: 2, calls: 10, restores: 0 });
        for third in [2, 1] {
            let fork = Step::Fork(HistoryId((1 << 37) + third as u64));
            steps.insert(steps.len() * third / 3, fork);
        }
        if seed % 2 == 0 {
            steps.insert(steps.len() / 2, Step::activation(seed));
        }
        steps
    };
    agree_on(history, 0..40, "Committed Slipped FundingPaid Moved");
}

#[test]
fn restores_that_take_withdrawals_again_and_give_fresh_numbers() {
    let must_see =
        "WithdrawalsHeld Owes OwesWithdrawal TakenAgain ReferenceInUse KeyRevoked FreshKey
        Fresh:Maker Fresh:Taker Fresh:Liquidated Fresh:Takeover Fresh:Deleveraged Fresh:FundingPaid
        Fresh:Program Fresh:Triggered Fresh:Committed";
    agree(Mix { size: 1, admin: 4, extreme: 1, calls: 6, restores: 5 }, 0..120, must_see);
}

/// A history with a branch, its amends, and two addenda.
fn with_amends(seed: u64, rules: Rules) -> Vec<Step> {
    let mut steps =
        generate::history(seed, Mix { size: 1, admin: 4, extreme: 2, calls: 10, restores: 0 });
    let (id, middle, account) =
        (HistoryId(1 << 37), steps.len() / 2, AccountId(1 + seed as u32 % 3));
    let (venue, floor) = (AccountId::VENUE, SessionId::at(id.time(), u64::MAX).0);
    let at =
        |block| (HistoryId::ORIGINAL, BlockId { number: BlockNumber(block), lane: Lane::Fast });
    let rights = |shift: u64| {
        let (market, accounts) = (MarketId((seed + shift) as u16 % 3), || (1..12).map(AccountId));
        let views = accounts()
            .flat_map(|account| accounts().map(move |viewer| Right::View { account, viewer }));
        let all = [Right::Open(market), Right::Unhalted(market)].into_iter().chain(views);
        let all = all.chain(accounts().flat_map(|it| [Right::Run(it), Right::OwnLimits(it)]));
        let programs = accounts().map(Permission::TraderCalls);
        let permissions =
            programs.chain([Permission::UnboundActions]).filter(|_| rules.has_permissions());
        let all = all
            .chain(permissions.flat_map(|it| accounts().map(move |who| Right::Permitted(who, it))));
        let of_programs = accounts().filter(|_| rules.has_owners()).flat_map(|program| {
            let owners = [1, 2, 30].map(|it| Right::Own { program, owner: AccountId(it) });
            owners.into_iter().chain([Right::UpgradeSooner { program, delay: Millis(shift << 25) }])
        });
        let all = all.chain(of_programs);
        (seed + shift..).zip(all).map(|(n, it)| (it, at(5 + n % 7), n % 3 == 0)).collect()
    };
    let amends = Amends {
        known_to: at(8),
        markets: seed as u32 % 7,
        rights: rights(0),
        accounts: seed as u32 % 100,
        unnumbered: seed as u32 % 2,
        added: [(account, KeyId(6))].into(),
        revoked: [(account, KeyId(0)), (venue, KeyId(seed as u32 % 8 + 1))].into(),
        barred: (0..9)
            .map(|n| (AccountId(n), script::key(((seed + 2 * u64::from(n)) % 9) as u8 + 1)))
            .collect(),
        sessions: [(AccountId(4), KeyId(0), SessionId(floor + 2))].into(),
        operators: [script::key(u8::from(seed % 9 == 8)), script::key(250)].into(),
        ..Amends::default()
    };
    let mut grantees = (0..).map(AccountId);
    for (at, step) in steps.iter_mut().enumerate().skip(middle) {
        if let Step::Request(request) = step {
            request.id.session.0 =
                request.id.session.0.saturating_add(if at % 20 > 0 { floor } else { 0 });
            if request.account == venue && request.id.key == KeyId(0) && request.ops.len() < 9 {
                let (account, key) = (grantees.next().unwrap(), script::key(251));
                request.ops.push(Op::Admin(Admin::GrantOwner { account, key }.into()));
            }
        }
    }
    for (place, block) in [(middle * 7 / 4, 11), (middle * 3 / 2, 7 + seed % 6)] {
        let mut late = Amends { known_to: at(block), rights: rights(block), ..amends.clone() };
        late.revoked.extend([1, 6].map(|key| (account, KeyId(key))));
        late.revoked.insert((AccountId(seed as u32), KeyId(0)));
        late.barred.insert((AccountId(seed as u32 % 5), script::key(251)));
        late.markets += 1;
        steps.insert(place, Step::Addendum(late.into()));
    }
    steps.insert(middle, Step::Amend(amends.into()));
    steps.insert(middle - middle / 8, Step::Branch(id));
    steps
}

#[test]
fn a_restore_that_makes_amends() {
    agree_on(
        |seed| with_amends(seed, Rules::NEWEST),
        0..30,
        "Committed KeyRevoked KeyAdded Admin:GrantOwner",
    );
}

/// So the model takes over what a restore under rules 4 has noted, and then judges the addenda.
#[test]
fn a_restore_under_earlier_rules_and_then_an_activation() {
    let history = |seed| {
        let mut steps = with_amends(seed, Rules(4));
        let amend = steps.iter().position(|it| matches!(it, Step::Amend(_))).unwrap();
        steps.insert(amend + 1, Step::Activate(Rules(4)));
        steps
    };
    agree_on(history, 0..30, "Committed KeyRevoked");
}

#[test]
fn every_feature_of_rules_5_or_6_and_then_an_activation() {
    let history = |seed: u64| {
        let mix = Mix { size: 1, admin: 3, extreme: 0, calls: 8, restores: seed as u32 % 3 * 2 };
        let features =
            [World::operators_act, World::customers_act, World::owners_act, World::brackets_act];
        let mut steps = generate::history_with(features[seed as usize / 5 % 4], seed, mix);
        steps.insert(steps.len() / 2, Step::Activate(Rules(5 + seed as u32 / 60 % 2)));
        steps
    };
    agree_on(history, 0..120, "Committed Removed:Bracket Transfer Proposed WakeUp");
}

#[test]
fn earlier_rules_and_then_an_activation() {
    let history = |seed| {
        let mut steps =
            generate::history(seed, Mix { size: 1, admin: 4, extreme: 2, calls: 10, restores: 0 });
        let at = steps.len() * (1 + seed as usize % 3) / 4;
        steps.insert(at, Step::activation(seed));
        // Under rules 1 the time waits for an activation to step back.
        let closes = steps.iter_mut().enumerate().filter(|it| matches!(it.1, Step::Close { .. }));
        let mut first_closes = closes.step_by(10).skip_while(|it| it.0 < at);
        if let Some((_, Step::Close { after_ms, .. })) =
            first_closes.next().filter(|_| seed % 4 == 0)
        {
            *after_ms = -2_500;
        }
        steps
    };
    agree_on(
        history,
        0..80,
        "Committed Slipped FundingPaid Moved CallsAcrossActivation
        Takeover Deleveraged",
    );
}

/// A history whose requests have the names that a FIX gateway adds.
fn named_history(seed: u64) -> Vec<Step> {
    let name = |request: &mut Request| {
        let (seq, first) = (request.id.seq % 100_000, request.ops.first()?);
        let naming = match first {
            Op::Place { .. } => Naming::First(Millis(1_000 * seq)),
            _ => Naming::Later(GivenName { id: ClientOrderId(seq), tag: OrderTag(seq.into()) }),
        };
        (request.ops.len() == 1 || seq % 10 == 0).then(|| request.ops.push(Op::Name(naming.into())))
    };
    let mix = Mix { size: 1, admin: 1, extreme: 0, calls: 0, restores: 0 };
    let mut steps = generate::history(seed, mix);
    for step in &mut steps {
        if let Step::Request(request) = step {
            name(request);
        }
    }
    steps
}

#[test]
fn requests_with_the_names_of_fix() {
    agree_on(named_history, 0..30, "Named Replaced Cancelled Gone NotPermitted Resumed");
}
