//! Funding takes no more than the loss budget, whatever hides the premium or the vault from the exchange.

use crate::world::*;
use kestrel_examples::vault::{self, Command};
use kestrel_examples::{Load, probe};
use kestrel_program_test::*;

const DEPOSIT: i128 = 100_000_000;
const HOUR: Millis = Millis(3_600_000);

/// Deploys a program that is past its limit, with a position in a market that has no premium.
fn deploy_decoy(world: &mut World, lots: i64) {
    let decoy = world.venue.deploy(world.maker, probe::WASM, &Vec::<probe::Step>::new());
    let margin = Atoms(16_000_000);
    world.quote(1, -lots, 1_000);
    let order = Order {
        client_id: ClientOrderId(1),
        market: MarketId(1),
        side: if lots > 0 { Side::Buy } else { Side::Sell },
        price: Ticks(1_000),
        lots: Lots(lots.unsigned_abs()),
        tif: TimeInForce::ImmediateOrCancel,
        reduce_only: false,
    };
    let steps = vec![
        probe::limit_loss(Atoms(-1)),
        probe::take(world.maker, margin),
        probe::pay(decoy, margin),
        probe::orders(decoy, &[Op::place(order)]),
    ];
    let grant = Grant { spend: margin, trade: false };
    world.venue.call(world.maker, decoy, &steps, grant).outcome.unwrap();
}

/// With so many programs, the round of reviews reaches the vault only at every second close. Some are
/// larger than the vault, and past their own limits.
#[test]
fn other_programs_do_not_hide_a_premium_from_the_budget() {
    for (phase, larger) in [(0, 0), (1, 0), (0, 64), (1, 64)] {
        let mut world = World::new();
        world.deposit(world.alice, DEPOSIT);
        world
            .venue
            .send(world.maker, Op::ReserveMemory { deployer: world.maker, bytes: 128 << 20 });
        for number in 0..larger {
            deploy_decoy(&mut world, if number % 2 == 0 { 300_000 } else { -300_000 });
        }
        for _ in larger..127 {
            world.venue.deploy(world.maker, vault::WASM, &vault::terms(world.maker));
        }
        world.take(0, 295_000);
        for block in 0..200 {
            world.clear_quotes();
            world.venue.set_mark(world.market, Ticks(1_000));
            if block % 2 == phase {
                world.quote(0, 1_000_000, 1_040);
            }
            if block % 20 == 19 {
                world.venue.skip_time(HOUR);
            }
            // A query closes a block.
            world.venue.account(world.vault);
        }
        world.clear_quotes();
        world.venue.next_boundary();
        assert!(world.worth(world.alice) >= DEPOSIT / 100 * 98, "phase {phase}, {larger} larger");
    }
}

/// The decoy's bids are removed when they are met, and there are more than a closing order may meet.
#[test]
fn bids_that_cannot_fill_do_not_make_the_vault_pay_funding() {
    const DEPOSIT: i128 = 100_000_000_000;
    let mut world = World::new();
    world.venue.admin(Admin::SetGuards(Guards::default()));
    world.deposit(world.alice, DEPOSIT);
    world.take(0, 295_000_000);
    let limits = vault::Limits { loss_ppm: 0, orders_max: 20_000, ..Default::default() };
    let terms = vault::Terms { limits, anyone_may_trade: true, ..vault::terms(world.maker) };
    let decoy = world.venue.deploy(world.maker, vault::WASM, &terms);
    let ask = |world: &mut World, command| {
        world.venue.queue(world.maker, vault::call(decoy, command, Load::default()))
    };
    ask(&mut world, Command::Deposit { amount: DEPOSIT, min_shares: 0 });
    let mut bids =
        (0..).map(|client_id| vault::Order { client_id, ..order(0, 11_000, 1_040, false) });
    for second in 0..40 {
        for _ in 0..11 {
            ask(&mut world, Command::Trade(bids.by_ref().take(1_000).collect()));
        }
        if second % 4 == 3 {
            world.venue.skip_time(HOUR);
            world.venue.set_mark(world.market, Ticks(1_000));
        }
        world.venue.next_boundary();
    }
    assert!(world.worth(world.alice) >= DEPOSIT / 100 * 98);
}

#[test]
fn funding_that_was_earned_makes_no_room_for_losses() {
    let mut world = World::new();
    world.deposit(world.alice, DEPOSIT);
    world.take(0, -100_000);
    world.run(world.manager, trade(1, 190_000, 1_000, false));
    world.quote(0, 1_000, 1_040);
    for _ in 0..24 {
        world.venue.next_boundary();
        world.wait(HOUR);
    }
    world.clear_quotes();
    world.venue.set_mark(MarketId(1), Ticks(950));
    let before = world.worth(world.alice);
    world.quote(1, -190_000, 1_000);
    assert!(before > DEPOSIT / 100 * 110 && world.worth(world.alice) >= before / 100 * 98);
}

/// Deploys 3,200 programs with a loss limit. Each buys so many lots in the vault's market.
fn deploy_crowd(world: &mut World, lots: u64) {
    let model = world.venue.deploy(world.maker, probe::WASM, &Vec::<probe::Step>::new());
    let margin = Atoms(1_000_000);
    world.quote(0, -3_200 * lots.max(1) as i64, 1_000);
    for program in (1..=3_200).map(|number| AccountId(model.0 + number)) {
        let order = Order {
            client_id: ClientOrderId(1),
            market: world.market,
            side: Side::Buy,
            price: Ticks(1_000),
            lots: Lots(lots),
            tif: TimeInForce::ImmediateOrCancel,
            reduce_only: false,
        };
        let mut steps = vec![
            probe::limit_loss(margin),
            probe::take(world.maker, margin),
            probe::pay(program, margin),
        ];
        steps.extend((lots > 0).then(|| probe::orders(program, &[Op::place(order)])));
        let (target, input) = (Target::DeployCopy(model), kestrel_examples::encode(&steps));
        let (gas, grant) = (Gas(500_000), Grant { spend: margin, trade: false });
        let call = Call { target, input, gas_limit: gas, late_gas_limit: gas, grant };
        let call = world.venue.queue(world.maker, call);
        if (program.0 - model.0).is_multiple_of(400) {
            assert_eq!(world.venue.settle(call).program, Some(program));
        }
    }
    world.clear_quotes();
}

#[test]
fn thousands_of_other_programs_neither_hide_the_vault_nor_damp_the_funding() {
    for lots in [0, 10] {
        let mut world = World::new();
        world.deposit(world.alice, DEPOSIT);
        deploy_crowd(&mut world, lots);
        world.take(0, 295_000);
        world.venue.fund_hourly_every(Millis(1_000));
        world.quote(0, 1_000_000, 1_040);
        (0..12).for_each(|_| world.venue.next_boundary());
        // What the vault's closing gained is no part of the budget.
        let worth =
            world.worth(world.alice) - i128::from(295_000 - world.lots(world.vault, 0)) * 40;
        assert!(worth >= DEPOSIT / 100 * 99, "{worth} is left, beside positions of {lots} lots");
        let Reply::Markets(markets) = world.venue.query(&Query::Markets) else { unreachable!() };
        assert_eq!(markets[0].funding_rate, Ppm(5_000));
    }
}

#[test]
fn funding_that_no_review_has_seen_leaves_no_room_for_resting_orders() {
    let mut world = World::new();
    world.deposit(world.alice, DEPOSIT);
    deploy_crowd(&mut world, 0);
    world.take(0, 180_000);
    world.run(world.manager, trade(1, 20_000, 1_040, false));
    world.venue.fund_hourly_every(Millis(1_000));
    world.venue.next_boundary();
    world.quote(0, 1_000_000, 1_040);
    world.venue.next_boundary();
    world.clear_quotes();
    world.quote(1, -20_000, 1_040);
    let worth = world.worth(world.alice);
    assert!((DEPOSIT / 100 * 99..DEPOSIT).contains(&worth), "{worth} is left");
}

#[test]
fn a_small_fall_takes_only_its_part_of_a_huge_vaults_limit() {
    let mut world = World::new();
    world.venue.admin(Admin::Deposit { account: world.vault, amount: Atoms(10_i128.pow(22)) });
    world.take(0, 1);
    world.run(world.manager, trade(1, 1, 1_001, false));
    world.venue.set_mark(world.market, Ticks(999));
    world.venue.next_boundary();
    world.quote(1, -1, 1_001);
    assert_eq!(world.lots(world.vault, 1), 1);
}
