//! Histories in which the operator closes accounts.

use crate::generate::{Mix, World, history_with};
use crate::limits::venue;
use crate::script::{OPERATOR, Step, Writer};
use kestrel_examples::probe::{self, abi::fund};
use kestrel_types::*;

impl World {
    pub fn closings_act(&mut self) {
        let account = if self.chance(90) { self.trader() } else { self.account() };
        let admin = match self.range(0..100) {
            0..3 => {
                let slippage = Ppm(self.pick(&[0, 10_000, 200_000, 200_000, 200_000, 200_001, -1]));
                let destination = self.reference();
                Admin::CloseAccount(ClosingTerms { account, destination, slippage })
            }
            3..10 => Admin::SetTwoStepWithdrawals { on: true },
            10..14 => Admin::HoldWithdrawals { held: false },
            14..35 => return self.customers_act(),
            35..37 => return self.firms_act(),
            37..39 => {
                let status = self.pick(&[MarketStatus::Open, MarketStatus::CancelOnly]);
                Admin::SetStatus { market: self.market().0, status }
            }
            _ => {
                let pending = self.pending_withdrawals();
                if !pending.is_empty() {
                    let step = self.pick(&[true, true, true, false]);
                    let step = if step { Funds::ConfirmWithdrawal } else { Funds::VoidWithdrawal };
                    let reference = format!("paid-{}", self.range(0..1_000)).parse().unwrap();
                    let movement = Movement { reference, funds: step(self.pick(&pending)) };
                    self.log.send(AccountId::VENUE, OPERATOR, vec![Op::Move(movement.into())]);
                }
                return;
            }
        };
        self.send_admin(OPERATOR, admin);
    }
}

#[test]
fn accounts_that_are_closed() {
    let mix = Mix { size: 1, admin: 1, extreme: 1, calls: 4, restores: 1 };
    let must_see = "Closing:WindingDown Closing:Paying Closing:Closed Closing:Stopped TiedToProgram
        Closing:Stuck(AccountRestricted) Closing:Stuck(MarketNotOpen) AccountClosed NotTwoStep";
    let history = |seed| {
        let mut steps = history_with(World::closings_act, seed, mix);
        if seed >= 80 {
            steps.insert(steps.len() / 2, Step::Activate(Rules(7)));
        }
        steps
    };
    crate::agree_on(history, 0..120, must_see);
}

/// Account 1 is the other customer, and the first program is account 3.
const LEAVER: AccountId = AccountId(2);
const PROGRAM: AccountId = AccountId(3);

impl Writer {
    fn with_a_leaver() -> Self {
        let mut log = venue(1);
        log.open_account(100_000_000);
        log.admin(Admin::SetTwoStepWithdrawals { on: true });
        log
    }

    fn pass_two_turns(&mut self) {
        (0..20).for_each(|_| _ = self.close(100, u32::MAX));
    }

    fn close_leaver(&mut self) {
        let (destination, slippage) = ("bank".parse().unwrap(), Ppm(10_000));
        self.admin(Admin::CloseAccount(ClosingTerms { account: LEAVER, destination, slippage }));
        self.pass_two_turns();
    }

    fn leavers_closing(&self) -> ClosingInfo {
        let Some(Reply::Closing(info)) = self.model.query(&Query::Closing(LEAVER)) else {
            panic!()
        };
        ClosingInfo::clone(&info)
    }

    fn leavers_stage(&self) -> Option<ClosingStage> {
        self.leavers_closing().closing.map(|it| it.stage)
    }

    fn end_leavers_request(&mut self, step: fn(RequestedWithdrawal) -> Funds) {
        let query = Query::PendingWithdrawals { account: None, after: None };
        let Some(Reply::WithdrawalRequests(mut all)) = self.model.query(&query) else { panic!() };
        let funds = step(all.remove(0).withdrawal);
        let movement =
            Movement { reference: format!("step-{}", self.steps.len()).parse().unwrap(), funds };
        self.send(AccountId::VENUE, OPERATOR, vec![Op::Move(movement.into())]);
    }
}

#[test]
fn a_void_stops_a_closing_whose_terms_have_changed() {
    let mut log = Writer::with_a_leaver();
    log.close_leaver();
    log.close_leaver();
    log.end_leavers_request(Funds::VoidWithdrawal);
    log.pass_two_turns();
    assert_eq!(log.leavers_stage(), None);
    log.agree();
}

#[test]
fn a_void_does_not_stop_a_closing_that_is_asked_for_right_after_it() {
    let mut log = Writer::with_a_leaver();
    log.close_leaver();
    log.end_leavers_request(Funds::VoidWithdrawal);
    log.close_leaver();
    assert_eq!(log.leavers_stage(), Some(ClosingStage::Paying));
    log.agree();
}

#[test]
fn shares_of_a_fund_that_was_never_called_bar_a_closing_unless_the_operator_pauses_it() {
    let mut log = Writer::with_a_leaver();
    let balance = [&[fund::BALANCES_TAG][..], &LEAVER.0.to_le_bytes()].concat();
    let rows =
        [probe::set(&[fund::CHARTER_TAG], &[1]), probe::set(&balance, &5_000_i128.to_le_bytes())];
    log.ops(1, [Op::Call(probe::deploy(&rows).into())]);
    log.pass_two_turns();
    log.close_leaver();
    let shares = Tie { account: LEAVER, kind: TieKind::Shares, with: PROGRAM };
    assert_eq!(log.leavers_closing(), ClosingInfo { closing: None, ties: vec![shares] });

    log.admin(Admin::PauseProgram { program: PROGRAM, paused: true });
    log.close_leaver();
    assert_eq!(log.leavers_stage(), Some(ClosingStage::Paying));
    assert!(log.agree().contains_key("TiedToProgram"));
}

#[test]
fn no_gift_holds_up_a_closing_or_reaches_a_closed_account() {
    let mut log = Writer::with_a_leaver();
    log.ops(1, [Op::Call(probe::deploy(&[]).into())]);
    log.pass_two_turns();
    let give = |log: &mut Writer, reference: &str| {
        let funds = Funds::Transfer { to: LEAVER, amount: Atoms(1) };
        log.ops(1, [Op::Move(Movement { reference: reference.parse().unwrap(), funds }.into())]);
        log.ops(1, [Manage::HandOver(Some(LEAVER)).of(PROGRAM)]);
    };
    log.close_leaver();
    give(&mut log, "while-paying");
    log.end_leavers_request(Funds::ConfirmWithdrawal);
    log.pass_two_turns();
    assert_eq!(log.leavers_stage(), Some(ClosingStage::Closed));
    give(&mut log, "once-closed");
    assert_eq!(log.leavers_closing().ties, []);
    assert!(log.agree().contains_key("AccountClosed"));
}

#[test]
fn a_programs_payment_is_paid_out_but_cannot_hold_a_closing_up_again_and_again() {
    let mut log = Writer::with_a_leaver();
    log.ops(1, [Op::Call(probe::deploy(&[]).into())]);
    log.pass_two_turns();
    log.close_leaver();
    let (amount, grant) = (Atoms(1), Grant { spend: Atoms(1), trade: false });
    let script = [probe::take(AccountId(1), amount), probe::pay(LEAVER, amount)];
    let stages = [(); 2].map(|()| {
        log.ops(1, [Op::Call(probe::call(PROGRAM, &script, grant).into())]);
        log.pass_two_turns();
        log.end_leavers_request(Funds::ConfirmWithdrawal);
        log.pass_two_turns();
        log.leavers_stage()
    });
    assert_eq!(stages, [Some(ClosingStage::Paying), Some(ClosingStage::Closed)]);
    log.agree();
}

#[test]
fn a_restore_upholds_a_closing() {
    let mut log = Writer::with_a_leaver();
    let (history, destination) = (HistoryId(1 << 37), "bank".parse().unwrap());
    let terms = ClosingTerms { account: LEAVER, destination, slippage: Ppm(0) };
    let ops = vec![(AccountId::VENUE, Op::Admin(Admin::CloseAccount(terms).into()))];
    let restore = Restore { ops, ..Restore::default() };
    log.model.branch(history);
    log.model.restore(&restore);
    log.steps.extend([Step::Branch(history), Step::Restore(restore.into())]);
    log.pass_two_turns();
    assert_eq!(log.leavers_stage(), Some(ClosingStage::Closed));
    log.agree();
}

#[test]
fn an_account_that_has_called_256_programs_may_have_called_any() {
    let mut log = venue(2);
    log.ops(1, [Op::Call(probe::deploy(&[]).into())]);
    log.pass_two_turns();
    let (target, gas_limit) = (Target::DeployCopy(PROGRAM), Gas(1_000_000));
    let copy = Call { target, gas_limit, late_gas_limit: gas_limit, ..probe::deploy(&[]) };
    log.ops(1, vec![Op::Call(copy.into()); 257]);
    log.pass_two_turns();
    let call = |id| Op::Call(probe::call(AccountId(id), &[], Grant::default()).into());
    for first in (PROGRAM.0..PROGRAM.0 + 256).step_by(64) {
        log.ops(LEAVER.0, (first..first + 64).map(call));
        log.pass_two_turns();
    }
    assert_eq!(log.leavers_closing().ties.len(), 258);
    log.agree();
}
