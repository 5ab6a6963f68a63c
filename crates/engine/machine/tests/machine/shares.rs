//! While the venue is in debt, no flow of money moves that debt from one customer to another.

use crate::custody::{request, restored_after, two_steps};
use crate::operators::under;
use crate::restores::{release, send_with};
use crate::venue::*;
use kestrel_examples::probe;
use kestrel_types::*;
use rand::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

const VENUE: AccountId = AccountId::VENUE;
const UNIT: i128 = 1_000_000;
/// Each of accounts 1 to 4 has [`FUNDS`].
const SAVERS: u32 = 4;
/// An excess below 1.00 does not come back, and calls cost a little.
const SLACK: i128 = 3 * UNIT;

/// A venue, and what has crossed its border for each customer since its debt began.
struct Books {
    venue: Venue,
    taken_out: BTreeMap<AccountId, i128>,
    references: u32,
    /// Each pair can cause a debt: a winner, and a loser.
    losers: Vec<[AccountId; 2]>,
}

impl Books {
    /// The venue has earned fees of 600,000, and owes 95,000.
    fn in_debt_under(rules: Rules, before: impl FnOnce(&mut Self)) -> Self {
        let venue = Venue::under(rules, SAVERS);
        let mut books =
            Self { venue, taken_out: BTreeMap::new(), references: 0, losers: Vec::new() };
        before(&mut books);
        books.taken_out.clear();
        let [winner, payer] = [2_000_000; 2].map(|it| books.open(it * UNIT));
        let busy = books.list(Ppm(100_000));
        for side in [Side::Buy, Side::Sell].repeat(3) {
            books.trade(busy, [winner, payer], side, 10_000_000);
        }
        books.losers = Vec::from([55_000; 2].map(|it| [winner, books.open(it * UNIT)]));
        books.lose();
        books
    }

    /// A jump that is then withdrawn backs an account's deficit, so nobody is deleveraged for it.
    fn lose(&mut self) {
        let (parties, before) = (self.losers.pop().unwrap(), self.totals().debt());
        let [falls, jumps] = [Ppm(0); 2].map(|fee| self.list(fee));
        self.trade(falls, parties, Side::Buy, 7_500_000);
        self.trade(jumps, parties, Side::Buy, 2_500_000);
        for prices in [vec![(falls, Ticks(800)), (jumps, Ticks(2_000))], vec![(jumps, Ticks(MARK))]]
        {
            self.venue.send_with(VENUE, ORACLE, [Op::SetPrices(prices)]);
        }
        for (market, price) in [(falls, Ticks(800)), (jumps, Ticks(MARK))] {
            self.venue.send(VENUE, [admin(Admin::SettleMarket { market, price })]);
        }
        self.venue.pass(10);
        assert_eq!(self.totals().debt() - before, Atoms(95_000 * UNIT));
    }

    fn in_debt_after(before: impl FnOnce(&mut Self)) -> Self {
        Self::in_debt_under(Rules::NEWEST, before)
    }

    fn in_debt() -> Self {
        Self::in_debt_after(|_| {})
    }

    fn totals(&mut self) -> VenueInfo {
        self.venue.pass(1);
        let Reply::Venue(totals) = self.venue.ask(Query::Venue) else { unreachable!() };
        VenueInfo::clone(&totals)
    }

    /// What [`FUNDS`] from before the debt are worth, if so much of the net deposits was never there.
    fn due(&mut self, never_there: i128) -> i128 {
        let totals = self.totals();
        let held = totals.net_deposits.0 - never_there;
        FUNDS.0 * held / (held + totals.debt().0)
    }

    fn open(&mut self, deposit: i128) -> AccountId {
        self.references += 1;
        let open = Admin::OpenAccount {
            owners: vec![key(100 + self.references)],
            deposit: Atoms(deposit),
        };
        let Event::AccountOpened(account) = self.venue.send(VENUE, [admin(open)])[0] else {
            panic!()
        };
        account
    }

    fn list(&mut self, taker_fee: Ppm) -> MarketId {
        self.references += 1;
        let terms = MarketTerms { taker_fee, maker_fee: Ppm(0), ..MarketTerms::default() };
        let name = format!("M{}", self.references);
        let spec = MarketSpec { name, tick_value: 100, lot_decimals: 0, terms };
        let listing = admin(Admin::ListMarket { spec, mark: Ticks(MARK) });
        let Event::MarketListed(market) = self.venue.send(VENUE, [listing])[0] else { panic!() };
        self.venue.send(VENUE, [admin(Admin::HoldTakers { market, holds: false })]);
        market
    }

    fn trade(&mut self, market: MarketId, [maker, taker]: [AccountId; 2], side: Side, lots: u64) {
        for (account, op) in
            [(maker, limit(1, side.opposite(), MARK, lots)), (taker, immediate(side, MARK, lots))]
        {
            let Op::Place { order, .. } = op else { unreachable!() };
            self.venue.send(account, [Op::place(Order { market, ..order })]);
        }
    }

    /// Ties so much of an account's money up as margin, or frees all of it.
    fn tie_up(&mut self, market: MarketId, [maker, account]: [AccountId; 2], amount: Option<i128>) {
        let side = if amount.is_some() { Side::Buy } else { Side::Sell };
        let lots = amount.unwrap_or(20 * FUNDS.0) as u64 / 100_000 + 1;
        self.try_to(account, Op::SetLeverage { market, leverage: 1, mode: MarginMode::Cross });
        for (sender, op) in
            [(maker, limit(1, side.opposite(), MARK, lots)), (account, immediate(side, MARK, lots))]
        {
            let Op::Place { order, .. } = op else { unreachable!() };
            let reduce_only = sender == account && amount.is_none();
            self.try_to(sender, Op::place(Order { market, reduce_only, ..order }));
        }
        self.try_to(maker, Op::CancelAll { market: None });
    }

    /// Gives its reference, unless it is refused.
    fn run(&mut self, sender: AccountId, funds: Funds) -> Option<Reference> {
        self.references += 1;
        let reference = format!("step-{}", self.references);
        self.try_to(sender, under(&reference, funds)).then(|| reference.parse().unwrap())
    }

    /// An account that has been closed has no key.
    fn try_to(&mut self, sender: AccountId, op: Op) -> bool {
        let result = send_with(&mut self.venue, (sender, KeyId(0)), op);
        result.is_some_and(|it| rejection(&[it]).is_none())
    }

    /// A deposit that will be reversed is not counted.
    fn credit(&mut self, account: AccountId, amount: i128) -> Option<Reference> {
        self.run(VENUE, Funds::Deposit { account, amount: Atoms(amount) })
    }

    fn deposit(&mut self, account: AccountId, amount: i128) {
        if self.credit(account, amount).is_some() {
            *self.taken_out.entry(account).or_default() -= amount;
        }
    }

    fn reverse(&mut self, deposit: Reference) {
        self.run(VENUE, Funds::ReverseDeposit(deposit)).unwrap();
    }

    fn withdraw(&mut self, account: AccountId, most: i128) {
        self.venue.pass(1);
        let amount = self.venue.account(account).withdrawable.min(Atoms(most));
        let Reply::Withdrawals(info) = self.venue.ask(Query::Withdrawals) else { unreachable!() };
        let destination = "bank".parse().unwrap();
        match info.two_step {
            true => _ = self.run(account, Funds::RequestWithdrawal { amount, destination }),
            false if self.run(account, Funds::Withdraw(amount)).is_none() => {}
            false => *self.taken_out.entry(account).or_default() += amount.0,
        }
    }

    fn end_requests(&mut self, mut pays: impl FnMut() -> bool) {
        self.venue.pass(1);
        let all = self.venue.ask(Query::PendingWithdrawals { account: None, after: None });
        let Reply::WithdrawalRequests(all) = all else { unreachable!() };
        for WithdrawalRequest { withdrawal, .. } in all {
            if !pays() {
                self.run(VENUE, Funds::VoidWithdrawal(withdrawal)).unwrap();
            } else if self.run(VENUE, Funds::ConfirmWithdrawal(withdrawal.clone())).is_some() {
                *self.taken_out.entry(withdrawal.account).or_default() += withdrawal.amount.0;
            }
        }
    }

    /// Debtors pay, and then everybody takes out all that it can. Gives what each has got, less what it has put in.
    fn settle_up(&mut self, accounts: &[AccountId]) -> Vec<i128> {
        for _ in 0..3 {
            for &account in accounts {
                self.venue.pass(1);
                let Reply::Owed(owed) = self.venue.ask(Query::Owed(account)) else {
                    unreachable!()
                };
                self.deposit(account, owed.0);
                self.withdraw(account, i128::MAX);
            }
            self.end_requests(|| true);
            self.venue.pass(10);
        }
        accounts.iter().map(|it| self.taken_out.get(it).copied().unwrap_or(0)).collect()
    }

    #[track_caller]
    fn assert_all_get(&mut self, due: &[(AccountId, i128)], case: &str) {
        let got = self.settle_up(&Vec::from_iter(due.iter().map(|it| it.0)));
        let is_fair = got.iter().zip(due).all(|(got, due)| (got - due.1).abs() <= SLACK);
        assert!(is_fair, "{case}: they got {got:?} of {due:?}");
    }
}

#[test]
fn fees_that_leave_move_no_debt_to_customers() {
    let mut books = Books::in_debt();
    let (due, newcomer) = (books.due(0), books.open(0));
    books.withdraw(ALICE, i128::MAX);
    books.deposit(newcomer, FUNDS.0);
    books.run(VENUE, Funds::WithdrawFees(Atoms(500_000 * UNIT))).unwrap();
    books.assert_all_get(&[(BOB, due), (newcomer, 0), (ALICE, due)], "fees");

    books.venue.accepts(VENUE, admin(Admin::FundInsurance(Atoms(95_000 * UNIT))));
    books.venue.pass(2);
    assert!((books.totals().fees.0 - 100_000 * UNIT).abs() < UNIT, "their share comes back too");
}

#[test]
fn a_deposit_that_bounces_frees_no_older_money_of_the_debt() {
    for withdrawn in [0, FUNDS.0 / 2, FUNDS.0, i128::MAX] {
        let mut books = Books::in_debt();
        let (due, newcomer) = (books.due(0), books.open(0));
        for account in [ALICE, newcomer] {
            let deposit = books.credit(account, FUNDS.0).unwrap();
            books.withdraw(account, withdrawn);
            books.reverse(deposit);
        }
        books.assert_all_get(&[(BOB, due), (ALICE, due), (newcomer, 0)], &withdrawn.to_string());
    }
}

#[test]
fn an_older_deposit_that_bounces_bears_nothing_and_spends_no_credit() {
    for withdrawn in [0, FUNDS.0 / 2, i128::MAX] {
        let mut older = None;
        let mut books = Books::in_debt_after(|it| older = it.credit(ALICE, FUNDS.0));
        let [at_first, mut due] = [0, FUNDS.0].map(|it| books.due(it));
        let VenueInfo { net_deposits: Atoms(held), .. } = books.totals();
        books.deposit(ALICE, FUNDS.0);
        books.withdraw(ALICE, withdrawn);
        books.reverse(older.unwrap());
        let mut alices = due;
        if withdrawn == i128::MAX {
            // The reversal raises the rate, and her own money had left at the lower one.
            let claims = held + 95_000 * UNIT - 2 * FUNDS.0;
            (alices, due) = (at_first, FUNDS.0 * (held - FUNDS.0 - at_first) / claims);
        }
        books.assert_all_get(&[(BOB, due), (ALICE, alices)], &withdrawn.to_string());
    }
}

#[test]
fn a_deposit_that_bounces_while_its_money_is_elsewhere_moves_no_debt() {
    for (is_reversed_first, is_fetched) in
        [(false, true), (false, false), (true, true), (true, false)]
    {
        let mut older = None;
        let mut books = Books::in_debt_after(|it| {
            let bouncer = it.open(0);
            let deposit = it.credit(bouncer, FUNDS.0).unwrap();
            it.run(bouncer, Funds::Transfer { to: CAROL, amount: FUNDS }).unwrap();
            is_reversed_first.then(|| it.reverse(deposit.clone()));
            older = Some((bouncer, deposit));
        });
        let (bouncer, deposit) = older.unwrap();
        let (due, newcomer) = (books.due(if is_fetched { FUNDS.0 } else { 0 }), books.open(0));
        books.deposit(newcomer, FUNDS.0);
        (!is_reversed_first).then(|| books.reverse(deposit));
        [ALICE, newcomer].into_iter().for_each(|it| books.withdraw(it, i128::MAX));
        match is_fetched {
            true => _ = books.run(CAROL, Funds::Transfer { to: bouncer, amount: FUNDS }).unwrap(),
            false => books.deposit(bouncer, FUNDS.0),
        }
        books.venue.pass(10);
        let case = format!("{is_reversed_first}, {is_fetched}");
        books.assert_all_get(&[(BOB, due), (ALICE, due), (newcomer, 0)], &case);
    }
}

#[test]
fn a_late_deposit_that_bounces_after_more_debt_leaves_none_of_that_to_newcomers() {
    for withdrawn in [0, i128::MAX] {
        let mut books = Books::in_debt();
        let [bouncer, between, newcomer] = [0; 3].map(|it| books.open(it));
        let (held, first) = (books.totals().net_deposits.0, books.totals().debt().0);
        let deposit = books.credit(bouncer, 5 * FUNDS.0).unwrap();
        books.deposit(between, FUNDS.0);
        books.lose();
        books.deposit(newcomer, FUNDS.0);
        books.withdraw(bouncer, withdrawn);
        books.reverse(deposit);
        // The one that came between the two debts bears only the second.
        let credit = FUNDS.0 * first / held;
        let paid_of = |claim| claim * (held + FUNDS.0) / (held + FUNDS.0 + 2 * first + credit);
        let due = [
            (newcomer, 0),
            (BOB, paid_of(FUNDS.0)),
            (between, paid_of(FUNDS.0 + credit) - FUNDS.0),
            (bouncer, 0),
        ];
        books.assert_all_get(&due, &withdrawn.to_string());
    }
}

#[test]
#[should_panic(expected = "the newcomer bears older debt")]
fn known_reversing_an_early_deposit_after_two_debts_costs_a_newcomer() {
    // With none, the deposit never comes.
    let [never, between, after] = [None, Some(1), Some(2)].map(|reversed_after_debts| {
        let mut deposit = None;
        let mut books = Books::in_debt_after(|books| {
            let bouncer = books.open(0);
            deposit = reversed_after_debts.and_then(|_| books.credit(bouncer, 5 * FUNDS.0));
        });
        let newcomer = books.open(0);
        books.deposit(newcomer, FUNDS.0);
        let early = deposit.take_if(|_| reversed_after_debts == Some(1));
        early.into_iter().for_each(|it| books.reverse(it));
        books.lose();
        deposit.into_iter().for_each(|it| books.reverse(it));
        books.settle_up(&[newcomer])[0]
    });
    assert!((between - never).abs() <= SLACK, "{between} for {never}");
    assert!((after - never).abs() <= SLACK, "the newcomer bears older debt: {after} for {never}");
}

#[test]
fn after_an_activation_a_reversal_tells_a_late_deposit_from_an_older_one() {
    for is_late in [false, true] {
        let mut bouncing = None;
        let mut books = Books::in_debt_under(Rules(7), |it| bouncing = it.credit(ALICE, FUNDS.0));
        let due = books.due(if is_late { 0 } else { FUNDS.0 });
        books.venue.pass(1);
        let late = books.credit(ALICE, FUNDS.0 / 2);
        books.venue.seal_all();
        books.venue.apply(Entry::Activate(Rules::NEWEST));
        books.deposit(ALICE, FUNDS.0);
        books.reverse(if is_late { late } else { bouncing }.unwrap());
        let alices = if is_late { 2 * due } else { due + FUNDS.0 / 2 };
        books.assert_all_get(&[(ALICE, alices), (BOB, due)], &is_late.to_string());
    }
}

#[test]
fn late_money_keeps_its_credit_while_it_is_a_deposit_for_memory() {
    let mut books = Books::in_debt();
    let newcomer = books.open(0);
    books.deposit(newcomer, 90_000 * UNIT);
    for bytes in [8_000_000_000, 0] {
        books.venue.accepts(newcomer, Op::ReserveMemory { deployer: newcomer, bytes });
        books.venue.pass(10);
    }
    books.assert_all_get(&[(newcomer, 0)], "memory");
}

#[test]
fn a_withdrawal_that_a_restore_takes_again_leaves_its_share_again() {
    let backup = || {
        let mut venue = Books::in_debt().venue;
        venue.send(VENUE, [two_steps()]);
        venue.pass(1);
        venue
    };
    let mut books = Books::in_debt();
    let due = books.due(0);
    books.venue = restored_after(backup, |venue| {
        venue.accepts(ALICE, request("all", due));
        venue.pass(1);
    });
    release(&mut books.venue);
    books.assert_all_get(&[(ALICE, due), (BOB, due)], "restore");
}

#[test]
fn over_any_flows_equal_customers_get_equal_sums_and_newcomers_bear_no_older_debt() {
    for seed in 0..100 {
        let (mut books, random) = (Books::in_debt(), &mut StdRng::seed_from_u64(seed));
        books.venue.accepts(ALICE, Op::Call(probe::deploy(&[]).into()));
        books.venue.pass(20);
        let program = books.venue.feed.receipts().last().unwrap().program.unwrap();
        books.venue.accepts(VENUE, two_steps());
        let (Atoms(mut held), debt) = (books.totals().net_deposits, books.totals().debt().0);
        let claims = held + debt;
        // Alice has paid for the program.
        let mut due = Vec::from_iter((2..=SAVERS).map(|it| (AccountId(it), FUNDS.0)));
        due.extend((0..3).map(|_| (books.open(0), 0)));
        let (market, maker) = (books.list(Ppm(0)), books.open(5 * FUNDS.0));
        let (mut bouncing, mut closed) = (Vec::new(), BTreeSet::new());
        for _ in 0..60 {
            let account = due.choose(random).unwrap().0;
            let amount = random.random_range(1..FUNDS.0) >> random.random_range(0..4);
            match random.random_range(0..16) {
                0 => books.deposit(account, amount),
                1 => bouncing.extend(books.credit(account, amount)),
                2 => bouncing.pop().into_iter().for_each(|it| books.reverse(it)),
                3..6 => books.withdraw(account, amount),
                6 => books.end_requests(|| random.random()),
                7 => _ = books.run(VENUE, Funds::WithdrawFees(Atoms(amount / 5))),
                8 => {
                    _ = books.try_to(
                        account,
                        Op::ReserveMemory { deployer: account, bytes: amount as u64 / 100 },
                    )
                }
                9 => {
                    _ = books.try_to(
                        account,
                        Op::Call(probe::call(program, &[], Grant::default()).into()),
                    )
                }
                10 if random.random_ratio(1, 3) && closed.insert(account) => {
                    let (destination, slippage) = ("bank".parse().unwrap(), Ppm(0));
                    books.try_to(
                        VENUE,
                        admin(Admin::CloseAccount(ClosingTerms { account, destination, slippage })),
                    );
                }
                11 if seed % 2 == 0 => {
                    held += amount / 100;
                    books
                        .venue
                        .accepts(VENUE, admin(Admin::FundInsurance(Atoms(amount / 100 + 1))));
                }
                12 => books.tie_up(
                    market,
                    [maker, account],
                    random.random_ratio(2, 3).then_some(amount),
                ),
                13 => bouncing.extend(
                    [amount / 2 + 1; 2].map(|it| books.credit(account, it)).into_iter().flatten(),
                ),
                _ => books.venue.pass(random.random_range(1..12)),
            }
        }
        bouncing.into_iter().for_each(|it| books.reverse(it));
        for &(account, _) in &due {
            books.venue.accepts(
                VENUE,
                admin(Admin::SetAccountStatus { account, status: AccountStatus::Active }),
            );
            books.try_to(account, Op::ReserveMemory { deployer: account, bytes: 0 });
            books.tie_up(market, [maker, account], None);
        }
        books.venue.pass(20);
        due.iter_mut().for_each(|it| it.1 = it.1 * held.min(claims) / claims);
        due.shuffle(random);
        books.assert_all_get(&due, &format!("seed {seed}"));
    }
}
