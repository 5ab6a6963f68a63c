//! What a reversal that falls short does to a customer's orders and accounts.

use crate::custody::{request, restored_after, two_steps, void};
use crate::operators::under;
use crate::restores::{OPERATOR, send, withdrawals};
use crate::venue::*;
use kestrel_types::*;

const DESK: AccountId = AccountId(3);
const BOTH: [Rules; 2] = [Rules(6), Rules::NEWEST];
/// So many lots need a twentieth of an account's first deposit as margin.
const LOTS: u64 = FUNDS.0 as u64 / 100_000;

fn reverse(own: &str) -> Op {
    under(own, Funds::ReverseDeposit("wire".parse().unwrap()))
}

/// Alice has nothing but a wrong deposit, which went to this account of hers and is now in her sub-account.
fn with_a_wrong_deposit(rules: Rules, account: AccountId) -> Venue {
    let mut venue = Venue::under(rules, 2);
    venue.send(ALICE, [Op::Withdraw(FUNDS.into()), Op::OpenSubAccount("desk".into())]);
    venue.accepts(OPERATOR, under("wire", Funds::Deposit { account, amount: FUNDS }));
    if account == ALICE {
        let funds = Funds::SubAccountTransfer { sub_account: DESK, amount: FUNDS };
        venue.accepts(ALICE, under("in", funds));
    }
    venue.close();
    venue
}

#[test]
fn a_debt_pulls_the_quotes_that_hold_it_in_any_account_and_margin_mode() {
    for mode in [MarginMode::Cross, MarginMode::Isolated] {
        let left = BOTH.map(|rules| {
            let mut venue = with_a_wrong_deposit(rules, ALICE);
            venue.accepts(DESK, Op::SetLeverage { market: MARKET, leverage: 2, mode });
            venue.accepts(DESK, limit(1, Side::Sell, MARK + 1, LOTS));
            venue.accepts(OPERATOR, reverse("undo"));
            (venue.account(DESK).open_orders, withdrawals(&mut venue).owed.len())
        });
        assert_eq!(left, [(1, 1), (0, 0)], "{mode:?}");
    }
}

#[test]
fn a_debtor_keeps_the_orders_that_only_close_and_both_accounts_show_the_debt() {
    let mut venue = with_a_wrong_deposit(Rules::NEWEST, ALICE);
    venue.accepts(BOB, limit(1, Side::Sell, MARK, LOTS));
    venue.accepts(DESK, immediate(Side::Buy, MARK, LOTS));
    venue.accepts(DESK, limit(2, Side::Sell, MARK + 5, LOTS));
    venue.accepts(DESK, limit(3, Side::Buy, MARK - 5, 1));
    venue.accepts(OPERATOR, reverse("undo"));
    let quoted = venue.account(DESK).positions[0];
    assert_eq!((quoted.bid_lots, quoted.ask_lots), (Lots::ZERO, Lots(LOTS)));

    let [(ALICE, owed)] = withdrawals(&mut venue).owed[..] else { panic!() };
    let shown = [ALICE, DESK, BOB].map(|it| venue.ask(Query::Owed(it)));
    assert_eq!(shown, [owed, owed, Atoms::ZERO].map(Reply::Owed));
}

#[test]
fn a_master_cannot_withdraw_in_the_block_in_which_its_sub_account_comes_to_owe() {
    let refusals = BOTH.map(|rules| {
        let mut venue = with_a_wrong_deposit(rules, DESK);
        let funds = Funds::SubAccountTransfer { sub_account: DESK, amount: -FUNDS };
        venue.accepts(ALICE, under("out", funds));
        venue.accepts(ALICE, limit(1, Side::Sell, MARK + 1, LOTS));
        venue.accepts(OPERATOR, reverse("undo"));
        venue.accepts(ALICE, Op::CancelAll { market: None });
        rejection(&[send(&mut venue, ALICE, Op::Withdraw(Atoms(FUNDS.0 / 20).into()))])
    });
    assert_eq!(refusals, [None, Some(Reject::WithdrawalsHeld)]);
}

#[test]
fn the_next_reversal_reports_all_that_rules_6_left_unreported() {
    let mut venue = Venue::under(Rules(6), 1);
    let wire = under("wire", Funds::Deposit { account: ALICE, amount: Atoms(100) });
    venue.send(OPERATOR, [two_steps(), wire]);
    venue.send(ALICE, [request("a", FUNDS.0 + 20), request("b", 10)]);
    venue.accepts(OPERATOR, reverse("first"));
    venue.accepts(OPERATOR, void("v", "b", 10));
    venue.seal(0);
    venue.apply(Entry::Activate(Rules::NEWEST));
    venue.accepts(OPERATOR, reverse("second"));
    let last = venue.events().rfind(|it| matches!(it, Event::CustodyStep(_)));
    assert!(matches!(last, Some(Event::CustodyStep(it)) if it.amount == Atoms(30)), "{last:?}");
    assert_eq!(venue.unrecovered(), Some(20));
    venue.assert_feed_balances();
}

#[test]
fn money_that_a_sub_account_owes_through_its_master_is_shown_once() {
    let backup = || {
        let mut venue = with_a_wrong_deposit(Rules::NEWEST, ALICE);
        venue.accepts(OPERATOR, two_steps());
        venue.accepts(BOB, limit(1, Side::Sell, MARK, LOTS));
        venue.accepts(DESK, immediate(Side::Buy, MARK, LOTS));
        venue
    };
    let mut venue = restored_after(backup, |venue| {
        venue.accepts(BOB, limit(2, Side::Buy, MARK, LOTS));
        venue.accepts(DESK, immediate(Side::Sell, MARK, LOTS));
        let all = venue.account(DESK).withdrawable;
        let funds = Funds::SubAccountTransfer { sub_account: DESK, amount: -all };
        venue.accepts(ALICE, under("out", funds));
        venue.accepts(ALICE, request("all", all.0));
    });
    venue.close();
    let [(ALICE, owed), (DESK, _)] = withdrawals(&mut venue).owed[..] else { panic!() };
    assert_eq!([ALICE, DESK].map(|it| venue.ask(Query::Owed(it))), [owed; 2].map(Reply::Owed));
}
