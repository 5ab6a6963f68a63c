//! A fund that borrows, and whose author has done nothing about that.

use crate::world::*;
use kestrel_examples::borrower;
use kestrel_examples::lender::{self, Command};
use kestrel_program_test::*;

/// A pool that gives credit to the fund, which Alice manages, and in which the maker has 200,000.
fn world() -> World {
    let mut world = World::new();
    world.vault = world.venue.deploy(world.alice, borrower::WASM, &());
    world.pool = world.new_pool();
    world.request(world.maker, FundRequest::Deposit(Atoms(200_000))).unwrap();
    world
}

/// The fund has put a mistaken deposit to use, so the reversal falls short.
fn world_in_debt() -> World {
    let mut world = world();
    let World { vault, market, supplier, .. } = world;
    world.move_funds("wire", Funds::Deposit { account: vault, amount: Atoms(10_000_000) });
    world.venue.place(supplier, market, Side::Sell, 25_000, 1_000);
    assert_eq!(world.manage(json!({"buy": {"lots": 25_000}})), Ok(25_000));
    world.move_funds("back", Funds::ReverseDeposit("wire".parse().unwrap()));
    world
}

impl World {
    pub fn move_funds(&mut self, reference: &str, funds: Funds) {
        let movement = Movement { reference: reference.parse().unwrap(), funds };
        self.venue.send(AccountId::VENUE, Op::Move(movement.into()));
        self.venue.next_boundary();
    }

    fn pause_pool(&mut self, paused: bool) {
        self.venue.admin(Admin::PauseProgram { program: self.pool, paused });
        self.venue.next_boundary();
    }

    fn new_pool(&mut self) -> AccountId {
        let credit = lender::Credit::Accounts(vec![self.vault.0]);
        let terms = lender::Terms {
            base_rate_ppm: 100_000,
            slope_ppm: 0,
            collateral: None,
            credit,
            credit_limit: 600_000,
        };
        self.pool = self.venue.deploy(self.supplier, lender::WASM, &terms);
        self.run(self.supplier, Command::Supply { amount: 1_000_000 });
        self.pool
    }

    fn request(&mut self, holder: AccountId, request: FundRequest) -> Result<i128, Revert> {
        Ok(self.venue.ask_fund(holder, self.vault, request)?.amount)
    }

    fn manage(&mut self, input: serde_json::Value) -> Result<i128, Revert> {
        let output = self.venue.call_json(self.alice, self.vault, &input, Grant::default())?;
        Ok(output.as_str().unwrap().parse().unwrap())
    }

    /// Has the fund call the pool, and gives what the fund is worth at the end of that call.
    fn ask_pool(&mut self, command: serde_json::Value, spend: i128) -> Result<i128, Revert> {
        self.manage(json!({"ask": {"lender": self.pool.0, "command": command, "spend": spend}}))
    }

    fn fund_borrows(&mut self, amount: i128) -> i128 {
        self.ask_pool(json!({"borrow": {"amount": amount}}), 0).unwrap()
    }

    fn held_by(&mut self, holder: AccountId) -> i128 {
        self.venue.standing(self.vault, holder).value
    }
}

fn aborted(outcome: Result<i128, Revert>) -> String {
    let Err(Revert::Aborted(message)) = outcome else { panic!("it gave {outcome:?}") };
    message
}

#[test]
fn a_loan_is_no_profit_and_its_repayment_no_loss() {
    let mut world = world();
    let World { alice, maker, supplier: newcomer, .. } = world;
    assert_about(world.fund_borrows(50_000), 200_000);
    assert_about(world.held_by(maker), 200_000);
    assert_about(world.manage(json!("assets")).unwrap(), 200_000);
    world.request(newcomer, FundRequest::Deposit(Atoms(100_000))).unwrap();
    assert_about(world.ask_pool(json!("repay"), 60_000).unwrap(), 300_000);
    assert_about(world.held_by(newcomer), 100_000);
    assert_eq!(world.held_by(alice), 0, "the manager has earned no fee");
}

#[test]
fn every_lenders_debt_counts_with_its_interest_however_it_was_taken_or_repaid() {
    let mut world = world();
    world.fund_borrows(50_000);
    assert_about(world.ask_pool(json!("repay"), 20_000).unwrap(), 200_000);
    world.new_pool();
    world.ask_pool(json!({"borrow_or_repay": {"amount": 10_000}}), 99_000).unwrap();
    world.wait(YEAR);
    assert_about(world.held_by(world.maker), 200_000 - 3_000 - 1_000);
}

#[test]
fn a_leaver_takes_none_of_the_loan_and_closes_its_part_of_the_positions() {
    let mut world = world();
    let World { maker, supplier: leaver, market, vault, .. } = world;
    world.request(leaver, FundRequest::Deposit(Atoms(200_000))).unwrap();
    world.fund_borrows(300_000);
    let rival = world.venue.open_account(RICH);
    world.venue.place(rival, market, Side::Sell, 1_000, 1_000);
    assert_eq!(world.manage(json!({"buy": {"lots": 1_000}})), Ok(1_000));
    world.venue.place(rival, market, Side::Buy, 1_000, 1_000);
    assert_about(world.request(leaver, FundRequest::Withdraw(None)).unwrap(), 200_000);
    assert_eq!(world.venue.account(vault).positions[0].lots.0, 500);
    assert_about(world.request(maker, FundRequest::Withdraw(None)).unwrap(), 200_000);
    assert_about(world.venue.account(vault).equity.0, 300_000);
}

#[test]
fn a_loan_does_not_raise_the_cap_on_leverage() {
    let mut world = world();
    world.fund_borrows(100_000);
    world.venue.place(world.supplier, world.market, Side::Sell, 1_000, 1_000);
    let mut buy = |lots| world.manage(json!({"buy": {"lots": lots}}));
    assert_eq!(aborted(buy(601)), "the leverage would pass its cap");
    assert_eq!(buy(599), Ok(599));
}

#[test]
fn while_a_lender_is_paused_holders_leave_on_the_worst_case_and_nobody_enters() {
    let mut world = world();
    let World { maker, supplier: leaver, .. } = world;
    world.request(leaver, FundRequest::Deposit(Atoms(200_000))).unwrap();
    world.fund_borrows(100_000);
    world.wait(YEAR);
    // Any call renews the note of the debt.
    world.manage(json!("assets")).unwrap();
    world.pause_pool(true);
    world.wait(Millis(7 * DAY.0));
    let deposit = world.request(maker, FundRequest::Deposit(Atoms(1_000)));
    assert!(aborted(deposit).contains("a lender is paused"));
    assert_eq!(world.venue.standing(world.vault, maker).is_sure, 0);
    let paid = world.request(leaver, FundRequest::Withdraw(None)).unwrap();
    world.pause_pool(false);
    let stays = world.held_by(maker);
    assert!((stays - 30..=stays).contains(&paid), "{paid} left, and {stays} stays");
}

#[test]
fn no_share_is_priced_once_a_paused_lenders_interest_may_be_a_thousandth_of_the_fund() {
    let mut world = world();
    world.fund_borrows(50_000);
    let maker = world.maker;
    world.pause_pool(true);
    world.wait(Millis(15 * DAY.0));
    let refusal = aborted(world.request(maker, FundRequest::Withdraw(None)));
    assert!(refusal.contains("a lender is paused"));
    world.pause_pool(false);
    assert_about(world.request(maker, FundRequest::Withdraw(None)).unwrap(), 200_000 - 205);
}

#[test]
fn a_loan_is_no_profit_while_its_lender_is_paused() {
    let mut world = world();
    world.fund_borrows(50_000);
    world.ask_pool(json!("repay"), 20_000).unwrap();
    world.pause_pool(true);
    assert_about(world.held_by(world.maker), 200_000);
    world.venue.place(world.supplier, world.market, Side::Sell, 1_000, 1_000);
    assert!(aborted(world.manage(json!({"buy": {"lots": 1}}))).contains("a lender is paused"));
}

#[test]
fn an_upgrades_delay_stands_still_while_a_lender_that_is_owed_is_paused() {
    for is_repaid in [false, true] {
        let mut world = world();
        let code = [borrower::WASM, &[0, 2, 0, 1]].concat();
        world.fund_borrows(50_000);
        world.new_pool();
        world.fund_borrows(10_000);
        if is_repaid {
            world.ask_pool(json!("repay"), 20_000).unwrap();
        }
        world.pause_pool(true);
        world.venue.announce(world.alice, world.vault, &code, &());
        let left_an_hour_on = |world: &mut World| {
            world.venue.pass_time(Millis(DAY.0 / 24));
            world.venue.ownership(world.vault).upgrade.unwrap().left
        };
        assert_eq!(left_an_hour_on(&mut world) < DAY, is_repaid);
        world.pause_pool(false);
        assert!(left_an_hour_on(&mut world) < DAY);
    }
}

#[test]
fn nobody_pays_into_a_fund_until_it_has_paid_the_venue() {
    let mut world = world_in_debt();
    let World { supplier: newcomer, vault, .. } = world;
    let deposit = FundRequest::Deposit(Atoms(300_000));
    assert_eq!(world.request(newcomer, deposit), Err(Revert::Refused(Reject::OwesWithdrawal)));
    world.move_funds("cover", Funds::Deposit { account: vault, amount: Atoms(10_000_000) });
    world.request(newcomer, deposit).unwrap();
    world.venue.next_boundary();
    assert_about(world.held_by(newcomer), 300_000);
}

#[test]
fn the_value_that_a_fund_shows_is_net_of_its_debt_to_the_venue() {
    let mut world = world_in_debt();
    assert_about(world.venue.standing(world.vault, world.maker).assets, 200_000);
}

#[test]
fn a_lender_that_has_been_repaid_no_longer_matters() {
    let mut world = world();
    world.fund_borrows(50_000);
    world.ask_pool(json!("repay"), 60_000).unwrap();
    world.pause_pool(true);
    assert_about(world.request(world.maker, FundRequest::Withdraw(None)).unwrap(), 200_000);
}

#[test]
fn a_deposit_in_the_block_of_the_first_loan_counts_it() {
    let mut world = world();
    let World { alice, supplier: newcomer, vault, pool, .. } = world;
    let deposit = FundRequest::Deposit(Atoms(100_000)).call(vault);
    let ask = (0u8, pool.0, Command::Borrow { amount: 50_000 }, 0i128);
    let loan = Call { input: kestrel_examples::encode(&ask), ..deposit.clone() };
    let calls = [world.venue.queue(alice, loan), world.venue.queue(newcomer, deposit)];
    calls.into_iter().for_each(|call| assert!(world.venue.settle(call).outcome.is_ok()));
    world.ask_pool(json!("repay"), 60_000).unwrap();
    assert_about(world.held_by(newcomer), 100_000);
}

#[test]
fn a_fund_cannot_place_money_where_its_price_would_miss_it() {
    let mut world = world();
    let refusal = aborted(world.ask_pool(json!({"supply": {"amount": 50_000}}), 50_000));
    assert!(refusal.contains("call_off_books"), "{refusal}");
}

/// A lender with other messages. Whatever it is asked, it pays this account 5,000 of its margin.
fn strange_lender(payee: AccountId) -> Vec<u8> {
    use kestrel_examples::probe::abi::Op;
    let move_money = |op: Op, account: &str| {
        format!(
            "(i32.store (i32.const 16) {account})
             (drop (call 0 (i32.const {}) (i32.const 0) (i32.const 32) {}))",
            op as u32,
            "(i32.const 0)".repeat(4)
        )
    };
    let text = format!(
        r#"(module (import "kestrel" "host_v1" (func (param i32 i32 i32 i32 i32 i32 i32) (result i32)))
            (memory (export "memory") 1) (func (export "call")
            (drop (call 0 (i32.const {}) {} (i32.const 64) (i32.const 48)))
            (i32.store (i32.const 0) (i32.const 5000)) {} {}))"#,
        Op::Context as u32,
        "(i32.const 0)".repeat(4),
        move_money(Op::Take, "(i32.load (i32.const 96))"),
        move_money(Op::Pay, &format!("(i32.const {payee})")),
    );
    wat::parse_str(text).unwrap()
}

#[test]
fn a_fund_refuses_a_loan_that_it_cannot_count() {
    let mut world = world();
    world.pool = world.venue.deploy(world.supplier, &strange_lender(world.vault), &());
    world.move_funds("cash", Funds::Deposit { account: world.pool, amount: Atoms(10_000) });
    for command in [json!("claim"), json!({"borrow": {"amount": 5_000}})] {
        let refusal = aborted(world.ask_pool(command, 0));
        assert!(refusal.contains("whether this payment is a loan"), "{refusal}");
    }
}
