//! The late gas of the benchmark's calls, beside the first release's. `--nocapture` prints it.

use crate::world::*;
use kestrel_examples::Load;
use kestrel_examples::vault::{self, Command, Rebalance, Take, Terms};
use kestrel_program_test::*;

const MARKETS: u16 = 250;

/// A deposit, a redemption and a rebalance, by a vault that quotes in every market.
fn late_gas(wasm: &[u8], terms: fn(AccountId) -> Terms) -> [u64; 3] {
    let mut world = World::new();
    for _ in 2..MARKETS {
        world.venue.list_market(Ticks(1_000));
    }
    world.vault = world.venue.deploy(world.manager, wasm, &terms(world.manager));
    world.venue.admin(Admin::Deposit { account: world.vault, amount: Atoms(10_i128.pow(20)) });
    world.quote(0, -10_000, 1_000);
    let rebalance = |market, orders| {
        let (depth_ticks, take_lots, sell_ppm, reserve_lots, seed) = (100, 5, 0, 1, 1);
        Command::Rebalance(Rebalance {
            market,
            orders,
            depth_ticks,
            take_lots,
            sell_ppm,
            reserve_lots,
            seed,
        })
    };
    for market in 1..MARKETS {
        world
            .venue
            .queue(world.manager, vault::call(world.vault, rebalance(market, 2), Load::default()));
    }
    let take = Some(Take { market: 0, sell: false, lots: 5 });
    let commands = [
        Command::DepositAndQueue { amount: 1_000 },
        Command::Serve { take, otherwise_deposit: 0 },
        rebalance(0, 200),
    ];
    let mut round = || {
        // As in a busy slow block, each follows a call that has written the totals.
        commands.clone().map(|command| {
            let call = |command| vault::call(world.vault, command, Load::default());
            world.venue.queue(world.manager, call(commands[0].clone()));
            let receipt = world.venue.run(world.manager, call(command));
            assert!(receipt.outcome.is_ok(), "{:?}", receipt.outcome);
            receipt.late_gas.0
        })
    };
    round();
    round()
}

#[test]
fn the_limits_add_little_late_gas() {
    let (before, after) =
        (late_gas(FIRST_RELEASE, vault::terms), late_gas(vault::WASM, vault::loose_terms));
    println!("deposit, redeem, rebalance: {before:?} at the first release, {after:?} now");
    for (before, after) in before.into_iter().zip(after) {
        assert!(after <= before + before / 3, "{before} became {after}");
    }
}
