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
    let terms = vault::Terms { limits, ..vault::terms(world.maker) };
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
