//! Fees, and the standard requests.

use crate::world::*;
use FundRequest::*;
use kestrel_examples::vault::{self, Command, Fees, Terms};
use kestrel_program_test::*;

pub const YEAR: Millis = Millis(365 * DAY.0);

pub fn charging(management_ppm: u32, performance_ppm: u32) -> World {
    let fees = Fees { management_ppm, performance_ppm };
    World::with(vault::WASM, |manager| Terms { fees, ..vault::loose_terms(manager) })
}

impl World {
    pub fn ask(&mut self, sender: AccountId, request: FundRequest) -> Result<funds::Moved, Revert> {
        self.venue.ask_fund(sender, self.vault, request)
    }

    pub fn value(&mut self, holder: AccountId) -> i128 {
        self.venue.standing(self.vault, holder).value
    }

    pub fn donate(&mut self, amount: i128) {
        self.venue.admin(Admin::Deposit { account: self.vault, amount: Atoms(amount) });
    }

    #[track_caller]
    fn expect_values(&mut self, expected: [i128; 3]) {
        let values = [self.manager, self.alice, self.bob].map(|it| self.value(it));
        assert!(values.iter().zip(expected).all(|(it, near)| (it - near).abs() <= 1), "{values:?}");
    }
}

#[test]
fn a_year_costs_the_management_fee_and_a_newcomer_pays_none_of_it() {
    let mut world = charging(20_000, 0);
    world.wait(YEAR);
    world.deposit(world.alice, 1_000_000);
    world.wait(YEAR);
    world.expect_values([20_000, 980_000, 0]);
    world.deposit(world.bob, 500_000);
    world.expect_values([20_000, 980_000, 500_000]);
    assert_eq!(world.equity(), 1_500_000);
}

#[test]
fn a_gain_is_charged_once_and_a_recovery_never() {
    let mut world = charging(0, 200_000);
    world.deposit(world.alice, 1_000_000);
    world.take(0, 1_000);
    let collected = [1_100, 900, 1_100, 1_210].map(|mark| {
        world.venue.set_mark(world.market, Ticks(mark));
        (world.ask(world.bob, CollectFees).unwrap().amount + 1) / 10 * 10
    });
    assert_eq!(collected, [20_000, 0, 0, 22_000]);
    world.expect_values([43_600, 1_166_400, 0]);
}

#[test]
fn only_the_managers_own_key_changes_a_rate_and_only_downwards() {
    let mut world = charging(0, 200_000);
    let to = |management_ppm, performance_ppm| LowerFees { management_ppm, performance_ppm };
    world.deposit(world.alice, 1_000_000);
    world.donate(100_000);
    assert_eq!(
        world.ask(world.alice, to(0, 0)),
        Err(aborted("only the manager may lower the fees"))
    );
    let by_a_trader = world.venue.run_as_trader(world.manager, to(0, 0).call(world.vault));
    assert_eq!(by_a_trader.outcome, Err(aborted("this takes an owner's key")));
    world.ask(world.manager, to(0, 100_000)).unwrap();
    for higher in [to(1, 0), to(0, 100_001)] {
        assert_eq!(world.ask(world.manager, higher), Err(aborted("a fee can only be lowered")));
    }
    world.expect_values([20_000, 1_080_000, 0]);
    world.donate(110_000);
    world.expect_values([32_800, 1_177_200, 0]);

    for (management_ppm, performance_ppm) in [(100_001, 0), (0, 500_001)] {
        let terms =
            Terms { fees: Fees { management_ppm, performance_ppm }, ..vault::terms(world.bob) };
        let outcome = world.venue.run(world.bob, vault::deploy(&terms)).outcome;
        assert!(outcome.unwrap_err().to_string().contains("fee must be at most"));
    }
}

#[test]
fn a_holding_counts_pledged_and_queued_shares_and_is_told_only_to_its_holder() {
    let mut world = charging(0, 0);
    let (alice, vault) = (world.alice, world.vault);
    let before = world.venue.standing(vault, world.bob);
    let shares = world.ask(alice, Deposit(Atoms(1_000))).unwrap().shares;
    world.run(alice, Command::Pledge { lender: world.bob.0, shares: shares / 2 });
    world.run(alice, Command::Queue { shares: shares / 2 });
    let own = world.venue.standing(vault, alice);
    assert_eq!((own.shares, own.value, own.free_value), (shares, 1_000, 0));
    assert_eq!(world.venue.holdings(alice), [(vault, shares)]);
    for other in [world.bob, world.manager, AccountId::VENUE] {
        assert_eq!(world.venue.standing(vault, other), funds::Standing { assets: 1_000, ..before });
        assert_eq!(world.venue.holdings(other), []);
    }

    world.run(alice, Command::DepositAndQueue { amount: 500 });
    world.run(alice, Command::Unqueue { skip: 0 });
    assert_eq!(world.value(alice), 1_500);
    assert_eq!(world.ask(alice, Withdraw(Some(Atoms(1_011)))), Err(aborted("not enough shares")));
    assert_eq!(world.ask(alice, Withdraw(Some(Atoms(1_010)))).unwrap().amount, 1_000);
    world.run(world.bob, Command::Release { holder: alice.0 });
    world.run(alice, Command::Queue { shares: shares / 2 });
    world.serve();
    assert_eq!(world.venue.holdings(alice), []);
}

#[test]
fn a_standard_withdrawal_keeps_to_the_lock_up_and_takes_an_owners_key() {
    let mut world = World::new();
    world.deposit(world.alice, 1_000);
    world.ask(world.bob, Deposit(Atoms(1_000))).unwrap();
    assert_eq!(world.venue.standing(world.vault, world.bob).is_locked, 1);
    assert_eq!(
        world.ask(world.bob, Withdraw(None)),
        Err(aborted("the shares are in their lock-up"))
    );
    world.wait(DAY);
    assert_eq!(world.venue.standing(world.vault, world.bob).is_locked, 0);
    let by_a_trader = world.venue.run_as_trader(world.bob, Withdraw(None).call(world.vault));
    assert_eq!(by_a_trader.outcome, Err(aborted("this takes an owner's key")));
    assert_eq!(world.ask(world.bob, Withdraw(None)).unwrap().amount, 1_000);
}

#[test]
fn whoever_deposits_as_much_as_it_can_is_able_to_withdraw() {
    let mut world = charging(10_000, 100_000);
    let saver = world.venue.open_account(Atoms(2_000_000));
    let mut amounts = (1..=20).rev().map(|tenths| Atoms(tenths * 100_000));
    let most = amounts.find(|&it| world.ask(saver, Deposit(it)).is_ok()).unwrap();
    let first = world.ask(saver, Withdraw(Some(Atoms(1_000)))).unwrap().amount;
    let rest = world.ask(saver, Withdraw(None)).unwrap().amount;
    assert!((0..=2).contains(&(most.0 - first - rest)));
}

#[test]
fn shares_in_a_vault_of_the_last_release_are_listed() {
    let mut world = World::with(vault::WASM_0_4, vault::terms);
    let shares = world.deposit(world.alice, 1_000);
    assert_eq!(world.venue.holdings(world.alice), [(world.vault, shares)]);
    assert_eq!(world.ask(world.alice, Deposit(Atoms(1))), Err(aborted("the input is malformed")));
}

#[test]
fn a_busy_block_of_a_vault_with_fees_takes_no_slow_path() {
    let fees = Fees { management_ppm: 20_000, performance_ppm: 200_000 };
    let mut world = World::with(vault::WASM, |manager| Terms { fees, ..vault::terms(manager) });
    world.deposit(world.alice, 1_000_000_000);
    world.take(0, 1_000);
    world.quote(0, 1_000, 1_000);
    world.wait(DAY);
    let own = |command| vault::call(world.vault, command, Default::default());
    let calls = [
        (world.bob, Deposit(Atoms(1_000_000)).call(world.vault)),
        (world.alice, Withdraw(Some(Atoms(2_000_000))).call(world.vault)),
        (world.bob, own(Command::Deposit { amount: 1_000, min_shares: 0 })),
        (world.alice, own(redeem(1_000_000_000))),
        (world.manager, own(crate::quoting::ladder(&[(990, 20_000)], &[(1_010, 20_000)]))),
        (world.maker, CollectFees.call(world.vault)),
    ];
    let queue = |(sender, call)| world.venue.queue(sender, call);
    for call in Vec::from_iter(calls.into_iter().cycle().take(24).map(queue)) {
        assert_eq!(world.venue.settle(call).outcome.err(), None);
        assert_eq!(world.venue.why_slow(call).map(ToString::to_string), None);
    }
}
