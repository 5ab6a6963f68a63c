//! An owner who tries to keep depositors in, or to take their money.

use crate::world::*;
use kestrel_examples::probe;
use kestrel_examples::vault::{self, Command};
use kestrel_program_test::*;

const HOUR: u64 = 3_600_000;

#[test]
fn whoever_deposited_just_before_a_thiefs_announcement_gets_out_with_everything() {
    let mut world = World::new();
    let World { manager, alice, bob, vault, .. } = world;
    world.deposit(manager, 1_000_000);
    let shares = world.deposit(alice, 1_000_000);
    let theft = [probe::take(vault, Atoms(1_000_000)), probe::pay(manager, Atoms(1_000_000))];
    world.venue.announce(manager, vault, probe::WASM, &theft.to_vec());
    world.venue.manage(manager, vault, Manage::Pause);
    world.refused(
        bob,
        Command::Deposit { amount: 1_000, min_shares: 0 },
        "an upgrade is under way, so no deposit is taken",
    );
    // An announcement must not be the owner's way to a short visit.
    world.venue.pass_time(Millis(23 * HOUR));
    world.refused(alice, redeem(shares), "the shares are in their lock-up");
    world.venue.pass_time(Millis(HOUR));
    assert_eq!(world.redeem(alice, shares).amount, 1_000_000);
    assert!(world.venue.finish_upgrade(vault).outcome.is_ok());
    assert_eq!(world.equity(), 0, "the owner has taken its own deposit");
}

#[test]
fn no_pause_freeze_or_switch_stops_a_redemption_from_a_vault_of_any_release() {
    for code in [vault::WASM, vault::WASM_0_4, vault::WASM_0_3, vault::WASM_0_2] {
        let mut world = World::with(code, vault::loose_terms);
        let World { manager, alice, vault, .. } = world;
        let shares = world.deposit(alice, 1_000_000);
        world.take(0, 500);
        let protection =
            Protection { window: Millis(1_000), size: Some(Atoms(1)), net: None, freeze: None };
        world.venue.manage(
            manager,
            vault,
            Manage::Protect { market: None, protection: Some(protection.into()) },
        );
        world.run(manager, trade(0, 10, 1_000, false));
        world.quote(0, -1, 1_000);
        let at = Some(world.venue.time() + Millis(1_500));
        for action in [Manage::SetDeadMan { at }, Manage::Pause, Manage::HandOver(None)] {
            world.venue.manage(manager, vault, action);
        }
        world.quote(0, 501, 1_000);
        assert_eq!(world.redeem(alice, shares).amount, 1_000_000);
    }
}

#[test]
fn a_lock_up_cannot_outlast_the_delay_and_a_vault_that_knows_of_none_is_never_upgraded() {
    let mut world = World::with(vault::WASM_0_4, vault::terms);
    assert_eq!(world.venue.ownership(world.vault).upgrade_delay, None);
    let mut terms = vault::terms(world.manager);
    terms.limits.lock_up_ms = DAY.0 + 1;
    let deploys = [None, Some(DAY + Millis(1))].map(|delay| {
        let call = vault::deploy(&terms);
        world
            .venue
            .run(world.manager, Call { target: call.target.with_delay(delay), ..call })
            .outcome
            .is_ok()
    });
    assert_eq!(deploys, [false, true]);
}

#[test]
fn depositors_who_stay_keep_their_shares_through_an_upgrade() {
    let mut world = World::new();
    let shares = world.deposit(world.alice, 1_000_000);
    world.take(0, 500);
    world.venue.announce(world.manager, world.vault, vault::WASM, &());
    assert!(world.venue.finish_upgrade(world.vault).outcome.is_ok());
    world.deposit(world.bob, 1_000_000);
    world.quote(0, 500, 1_000);
    assert_eq!(world.redeem(world.alice, shares).amount, 1_000_000);
}

impl World {
    /// Announces an upgrade, and says whether its delay runs.
    fn delay_runs(&mut self) -> bool {
        self.venue.announce(self.manager, self.vault, vault::WASM, &());
        let whole = self.venue.ownership(self.vault).upgrade.unwrap().left;
        self.wait(Millis(2 * HOUR));
        self.venue.next_boundary();
        self.venue.ownership(self.vault).upgrade.unwrap().left < whole
    }

    /// The vault is 2.95 times long. Gives Alice's shares, which are half of all.
    fn at_its_cap(leverage_max: u16) -> (Self, i128) {
        let mut world = World::new();
        world.set_terms(MarketTerms { leverage_max, ..<_>::default() });
        let [shares, _] = [world.alice, world.bob].map(|it| world.deposit(it, 100_000));
        world.take(0, 590);
        (world, shares)
    }
}

#[test]
fn an_upgrade_waits_for_a_restricted_holder_but_not_for_one_who_has_left() {
    for has_left in [false, true] {
        let mut world = World::new();
        let (account, status) = (world.alice, AccountStatus::Frozen);
        let shares = world.deposit(account, 1_000_000);
        world.redeem(account, if has_left { shares } else { shares / 2 });
        world.venue.admin(Admin::SetAccountStatus { account, status });
        assert_eq!(world.delay_runs(), has_left);
    }
}

#[test]
fn an_upgrade_waits_while_margin_or_a_cap_may_keep_a_holder_from_leaving_in_kind() {
    let runs = [(20, 1_000_000), (3, 1_000_000), (20, 50_000)].map(|(leverage_max, cap)| {
        let (mut world, _) = World::at_its_cap(leverage_max);
        world.venue.admin(Admin::SetPositionCap { market: MarketId(0), value: Atoms(cap) });
        world.delay_runs()
    });
    assert_eq!(runs, [true, false, false]);
}

#[test]
fn known_leaving_in_kind_needs_outside_money_near_a_markets_highest_leverage() {
    let (mut world, shares) = World::at_its_cap(3);
    world.wait(DAY);
    let all = world.venue.account(world.alice).withdrawable;
    world.venue.send(world.alice, Op::Withdraw(all.into()));
    for shares in [shares, shares / 10, shares / 100] {
        let leave = vault::Command::RedeemInKind { shares, min_amount: 0 };
        world.refused(world.alice, leave, "the sender cannot take its part of a position");
    }
}

#[test]
fn an_upgrade_lifts_no_lock_up_of_its_owner() {
    let mut world = World::new();
    world.deposit(world.alice, 1_000_000);
    let shares = world.deposit(world.manager, 1_000_000);
    world.venue.announce(world.manager, world.vault, vault::WASM, &());
    world.venue.pass_time(Millis(13 * HOUR));
    world.refused(world.manager, redeem(shares), "the shares are in their lock-up");
}

#[test]
fn an_announcement_shortens_nobodys_lock_up() {
    let mut world = World::new();
    world.deposit(world.alice, 1_000_000);
    let shares = world.deposit(world.bob, 1_000_000);
    world.venue.announce(world.manager, world.vault, vault::WASM, &());
    world.venue.pass_time(Millis(23 * HOUR));
    world.refused(world.bob, redeem(shares), "the shares are in their lock-up");
    world.venue.pass_time(Millis(HOUR));
    let left = world.venue.ownership(world.vault).upgrade.unwrap().left;
    assert!(left > Millis(23 * HOUR), "only {left} ms are left in which to leave");
    assert_eq!(world.redeem(world.bob, shares).amount, 1_000_000);
}

#[test]
fn an_upgrade_waits_for_a_restricted_holder_that_never_called_the_vault() {
    for is_restricted in [false, true] {
        let mut world = World::with(vault::WASM, vault::loose_terms);
        let World { alice, bob: buyer, maker: lender, .. } = world;
        let shares = world.deposit(alice, 1_000_000);
        world.run(alice, Command::Pledge { lender: lender.0, shares });
        world.run(lender, Command::Transfer { holder: alice.0, to: buyer.0, shares });
        let account = if is_restricted { buyer } else { world.venue.open_account(RICH) };
        world.venue.admin(Admin::SetAccountStatus { account, status: AccountStatus::Frozen });
        assert_eq!(world.delay_runs(), !is_restricted);
    }
}

#[test]
fn a_holder_leaves_in_kind_from_the_most_markets_and_orders_that_terms_can_allow() {
    let (mut world, (markets, orders)) = (World::new(), vault::Limits::LEAVABLE_MAX);
    (2..markets).for_each(|_| _ = world.venue.list_market(Ticks(1_000)));
    let [too_wide, too_deep, largest] = [(markets + 1, 1), (1, orders + 1), (markets, orders)].map(
        |(markets_held_max, orders_max)| {
            let limits =
                vault::Limits { markets_held_max, orders_max, lock_up_ms: 0, ..<_>::default() };
            let terms = vault::Terms { limits, ..vault::terms(world.manager) };
            world.venue.run(world.manager, vault::deploy(&terms)).program
        },
    );
    assert_eq!((too_wide, too_deep), (None, None));
    world.vault = largest.unwrap();

    // It has no other money, so the vault must cancel and pay ahead, and then try again.
    let holder = world.venue.open_account(Atoms(10_005_000_000));
    world.deposit(world.manager, 1_000_000);
    let shares = world.deposit(holder, 10_000_000_000);
    (0..markets).for_each(|market| world.quote(market, -10_001, 1_000));
    let takes = (0..markets).map(|market| order(market, 10_001, 1_000, true));
    world.run(world.manager, Command::Trade(takes.collect()));
    let bid = |id: u32| vault::Order {
        client_id: id.into(),
        ..order(id as u16 % markets, 5_000, 990, false)
    };
    for first in (0..orders).step_by(1_000) {
        world.run(world.manager, Command::Trade((first..first + 1_000).map(bid).collect()));
    }
    let mut call =
        vault::call(world.vault, Command::RedeemInKind { shares, min_amount: 0 }, <_>::default());
    call.grant.trade = true;
    let receipt = world.venue.run(holder, call);
    assert_eq!(output::<vault::Outcome>(&receipt).shares, shares);
}
