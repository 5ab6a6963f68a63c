//! A customer's money counts wherever it is: in an isolated pool, or on its way to a sub-account.

use crate::operators::{add, under};
use crate::restores::OPERATOR;
use crate::venue::*;
use kestrel_machine::Workers;
use kestrel_types::*;

/// What a lot is worth at the mark.
const LOT: i128 = 100_000;

fn without_fees(rules: Rules) -> Venue {
    let terms = MarketTerms { maker_fee: Ppm(0), taker_fee: Ppm(0), ..<_>::default() };
    let mut venue = Venue::under(rules, 2);
    venue.send(OPERATOR, [admin(Admin::SetTerms { market: MARKET, terms })]);
    venue
}

fn since_5<T>(story: impl Fn(Venue) -> T) -> [T; 2] {
    [Rules(5), Rules::NEWEST].map(|rules| story(without_fees(rules)))
}

fn isolated(leverage: u16) -> Op {
    Op::SetLeverage { market: MARKET, leverage, mode: MarginMode::Isolated }
}

fn reverse(own: &str) -> Op {
    under(own, Funds::ReverseDeposit("wire".parse().unwrap()))
}

impl Venue {
    /// Alice keeps the value of ten lots, and isolates a market that holds takers, at a leverage of 2.
    fn with_ten_lots_to_isolate(mut self) -> Self {
        self.send(OPERATOR, [admin(Admin::HoldTakers { market: MARKET, holds: true })]);
        self.send(ALICE, [Op::Withdraw(Atoms(FUNDS.0 - 10 * LOT).into()), isolated(2)]);
        self
    }

    fn in_one_entry(&mut self, requests: Vec<(AccountId, KeyId, Vec<Op>)>) {
        let all = requests.into_iter().map(|(account, key, ops)| self.request(account, key, ops));
        let all = Vec::from_iter(all);
        self.apply(Entry::Requests(all.iter().collect()));
        self.close();
    }
}

#[test]
fn held_isolated_orders_hold_their_margin_together() {
    for workers in [Workers::INLINE, Workers::shuffled(1)] {
        let resting = since_5(|venue| {
            let mut venue = venue.with_ten_lots_to_isolate();
            venue.send(BOB, [limit(1, Side::Sell, MARK, 1)]);
            venue.machine.set_workers(workers.clone());
            let bids = (0..17).map(|id| limit(id, Side::Buy, MARK, 19)).collect();
            venue.in_one_entry(vec![(ALICE, KeyId(0), bids)]);
            venue.account(ALICE).open_orders
        });
        assert_eq!(resting, [17, 1]);
    }
}

#[test]
fn a_held_isolated_order_keeps_only_what_its_fills_need() {
    let mut venue = without_fees(Rules::NEWEST).with_ten_lots_to_isolate();
    venue.send(BOB, [limit(1, Side::Sell, MARK, 4), limit(2, Side::Buy, MARK - 1, 1)]);
    venue.in_one_entry(vec![(ALICE, KeyId(0), vec![immediate(Side::Buy, MARK + 50, 20)])]);
    assert_eq!(venue.account(ALICE).collateral, Atoms(8 * LOT));
    venue.in_one_entry(vec![(ALICE, KeyId(0), vec![immediate(Side::Sell, MARK - 50, 20)])]);
    let after = venue.account(ALICE);
    assert_eq!((after.positions[0].lots, after.collateral), (NetLots(3), Atoms(8 * LOT)));
}

#[test]
fn a_held_order_that_only_closes_puts_no_cross_money_into_an_isolated_loss() {
    let left = since_5(|venue| {
        let mut venue = venue.with_ten_lots_to_isolate();
        let price = |it| (OPERATOR, ORACLE, vec![Op::SetPrices([(MARKET, Ticks(it))].into())]);
        venue.send(BOB, [limit(1, Side::Sell, MARK, 100)]);
        let opening = vec![isolated(20), immediate(Side::Buy, MARK, 100)];
        venue.in_one_entry(vec![(ALICE, KeyId(0), opening)]);
        let closing = (ALICE, KeyId(0), vec![immediate(Side::Sell, 931, 100)]);
        venue.in_one_entry(vec![price(980), closing, price(940)]);
        venue.account(ALICE).collateral.0
    });
    assert_eq!(left, [5 * LOT; 2]);
}

#[test]
fn a_transfer_counts_for_the_orders_and_prices_that_are_logged_after_it() {
    for workers in [Workers::INLINE, Workers::shuffled(1)] {
        let left = since_5(|mut venue| {
            let top_up = |name, atoms| {
                under(name, Funds::SubAccountTransfer { sub_account: CAROL, amount: Atoms(atoms) })
            };
            venue.send(ALICE, [Op::OpenSubAccount("desk".into()), top_up("a", 5 * LOT)]);
            venue.close();
            venue.send(BOB, [limit(1, Side::Sell, MARK, 100)]);
            venue.send(CAROL, [immediate(Side::Buy, MARK, 100)]);
            venue.send(OPERATOR, [admin(Admin::HoldTakers { market: MARKET, holds: true })]);
            venue.machine.set_workers(workers.clone());
            venue.in_one_entry(vec![
                (ALICE, KeyId(0), vec![top_up("b", 50 * LOT)]),
                (CAROL, KeyId(0), vec![limit(1, Side::Buy, 900, 10)]),
                (OPERATOR, ORACLE, vec![Op::SetPrices([(MARKET, Ticks(960))].into())]),
            ]);
            let desk = venue.account(CAROL);
            (desk.positions.first().map_or(0, |it| it.lots.0), desk.open_orders)
        });
        assert_eq!(left, [(0, 0), (100, 1)]);
    }
}

#[test]
fn a_reversal_and_the_list_of_accounts_reach_isolated_pools() {
    let left = since_5(|mut venue| {
        venue.send(OPERATOR, [under("wire", Funds::Deposit { account: ALICE, amount: Atoms(70) })]);
        let amount = (FUNDS + Atoms(70)).into();
        venue.send(ALICE, [isolated(1), Op::AdjustIsolated { market: MARKET, amount }]);
        venue.accepts(OPERATOR, reverse("undo"));
        let Reply::Directory(all) = venue.ask(Query::Directory { from_slot: 1 }) else { panic!() };
        [all[0].collateral, all[0].equity].map(|it| (it - FUNDS).0)
    });
    assert_eq!(left, [[70; 2], [0; 2]]);
}

#[test]
fn a_reversal_adds_its_deposit_to_its_keys_total_once() {
    let totals = since_5(|mut venue| {
        let wire = under("wire", Funds::Deposit { account: ALICE, amount: Atoms(70) });
        let safeguards = Safeguards { approval_above: None, daily_cap: Some(FUNDS) };
        venue.send(OPERATOR, [wire, add(2, Role::Operator)]);
        venue.accepts(OPERATOR, admin(Admin::SetSafeguards(Some(safeguards))));
        venue.accepts(ALICE, Op::Withdraw((FUNDS + Atoms(65)).into()));
        venue.send(OPERATOR, ["a", "b"].map(reverse));
        let Reply::Operators(all) = venue.ask(Query::Operators) else { panic!() };
        all.keys[0].moved_today.0
    });
    assert_eq!(totals, [135, 70]);
}

#[test]
fn what_a_reversal_leaves_owed_takes_room_under_its_keys_cap_until_the_day_ends() {
    let proposed = since_5(|mut venue| {
        let deposit = |name| under(name, Funds::Deposit { account: ALICE, amount: Atoms(70) });
        let safeguards = Safeguards { approval_above: None, daily_cap: Some(Atoms(100)) };
        venue.send(OPERATOR, [deposit("wire"), add(2, Role::Operator)]);
        venue.accepts(OPERATOR, admin(Admin::SetSafeguards(Some(safeguards))));
        venue.accepts(ALICE, Op::Withdraw((FUNDS + Atoms(65)).into()));
        let is_proposed = |venue: &mut Venue, op| {
            venue.send(OPERATOR, [op]).iter().any(|it| matches!(it, Event::Proposed(_)))
        };
        let today =
            [reverse("a"), reverse("b"), deposit("c")].map(|it| is_proposed(&mut venue, it));
        crate::deadlines::close_at(&mut venue, START + Millis(DAY_MS));
        (today, is_proposed(&mut venue, deposit("d")))
    });
    assert_eq!(proposed, [([false, true, true], false), ([false, false, true], false)]);
}
