//! Who sees an account, through programs and queries: `docs/operators/security.md`.

use crate::venue::*;
use kestrel_examples::probe::{self, Step};
use kestrel_types::*;
use std::fmt::Debug;

const REFUSED: Revert = Revert::Refused(Reject::NotPermitted);

/// Every host call whose reply depends on an account's money.
fn looks(at: AccountId) -> [Step; 5] {
    [
        probe::account(at),
        probe::current_account(at),
        probe::current_totals(at),
        probe::appraise(at, true),
        probe::require_margin(at, Atoms(1)).handled(),
    ]
}

/// Alice has deployed a probe, and Bob holds a position against her.
fn with_probe(rules: Rules) -> (Venue, AccountId) {
    let mut venue = Venue::under(rules, 3);
    let program = venue.deploy(probe::deploy(&[]));
    venue.send(ALICE, [limit(1, Side::Sell, MARK, 1_000)]);
    venue.send(BOB, [immediate(Side::Buy, MARK, 1_000)]);
    (venue, program)
}

fn is_refusal(receipt: &Receipt) -> bool {
    match &receipt.outcome {
        Ok(_) => {
            let seen: Vec<probe::Seen> = kestrel_examples::output(receipt).unwrap();
            [probe::abi::NONE, probe::abi::Refusal::NotPermitted.status()].contains(&seen[0].status)
        }
        Err(revert) => *revert == REFUSED || panic!("{revert}"),
    }
}

/// Whether a program that `sender` calls sees an account. Every way of looking must agree, in real
/// calls and in dry runs.
fn sees(venue: &mut Venue, sender: AccountId, program: AccountId, at: AccountId) -> bool {
    let calls = looks(at).map(|look| probe::call(program, &[look], Grant::default()));
    calls.iter().for_each(|call| venue.queue(sender, call.clone()));
    let mut receipts = venue.settle();
    receipts.extend(calls.map(|call| match venue.ask(Query::DryRun { sender, call }) {
        Reply::DryRun(receipt) => receipt,
        other => panic!("{other:?}"),
    }));
    let refused = receipts.iter().filter(|it| is_refusal(it)).count();
    assert!(refused == 0 || refused == 10, "{refused} of 10 looks were refused");
    refused == 0
}

fn is_shown(venue: &mut Venue, account: AccountId, viewer: Option<AccountId>) -> bool {
    venue.ask(Query::Rules);
    match venue.machine.query(&Query::ShownAccount { account, viewer }) {
        Ok((_, reply)) => reply == Reply::Account(venue.account(account)) || panic!("{reply:?}"),
        Err(error) => error != QueryError::Rejected(Reject::NotPermitted) && panic!("{error}"),
    }
}

fn set_viewer(venue: &mut Venue, viewer: AccountId, sees: bool) {
    assert_eq!(venue.send(BOB, [Op::SetViewer { viewer, sees }]), [Event::Done]);
}

#[test]
fn a_viewer_sees_neither_the_count_of_orders_nor_the_dead_man_time() {
    let (mut venue, _) = with_probe(Rules::NEWEST);
    set_viewer(&mut venue, CAROL, true);
    let at = Some(venue.machine.head().time + Millis(60_000));
    venue.send(BOB, [limit(2, Side::Buy, MARK - 1, 1_000), Op::SetDeadMan { at }]);
    let own = venue.account(BOB);
    assert_eq!((own.open_orders, own.dead_man), (1, at));
    let mut viewed = AccountInfo { open_orders: 0, dead_man: None, ..own.clone() };
    viewed.positions[0].bid_lots = Lots::ZERO;
    for (viewer, shown) in [(BOB, own), (CAROL, viewed)] {
        let query = Query::ShownAccount { account: BOB, viewer: Some(viewer) };
        assert_eq!(venue.ask(query), Reply::Account(shown));
    }
}

#[test]
fn nor_the_open_size_of_orders_and_neither_does_anyone_of_a_failing_pool() {
    // Trimming takes the bid.
    for (rules, left) in
        [(Rules(6), &[(1_000, 0, 10), (0, 2, 0)][..]), (Rules::NEWEST, &[(1_000, 0, 10)])]
    {
        let (mut venue, _) = with_probe(rules);
        set_viewer(&mut venue, CAROL, true);
        let other = list(&mut venue, 1);
        let orders =
            [limit(2, Side::Sell, MARK + 1, 10), in_market(other, limit(3, Side::Buy, 900, 2))];
        venue.send(BOB, orders);
        let stakes = |venue: &mut Venue, viewer| {
            let Reply::Account(it) = venue.ask(Query::ShownAccount { account: BOB, viewer }) else {
                panic!()
            };
            Vec::from_iter(it.positions.iter().map(|it| (it.lots.0, it.bid_lots.0, it.ask_lots.0)))
        };
        assert_eq!(stakes(&mut venue, Some(BOB)), [(1_000, 0, 10), (0, 2, 0)]);
        assert_eq!(stakes(&mut venue, Some(CAROL)), [(1_000, 0, 0)]);
        let spare = venue.account(BOB).withdrawable;
        venue.send(BOB, [Op::Withdraw(spare.into())]);
        venue.send_with(AccountId::VENUE, ORACLE, [Op::SetPrices([(MARKET, Ticks(975))].into())]);
        assert_eq!(stakes(&mut venue, Some(BOB)), left);
        assert_eq!(stakes(&mut venue, None), [(1_000, 0, 0)]);
    }
}

#[test]
fn a_program_sees_its_caller_and_programs_and_nobody_else() {
    let (mut venue, program) = with_probe(Rules(2));
    assert!(sees(&mut venue, CAROL, program, BOB), "stored logs replay as they ran");
    venue.seal_all();
    venue.apply(Entry::Activate(Rules::NEWEST));
    let other = venue.deploy(probe::deploy(&[]));
    assert!(sees(&mut venue, BOB, program, BOB));
    for hidden in [BOB, ALICE, AccountId::VENUE] {
        assert!(!sees(&mut venue, CAROL, program, hidden));
        assert!(!is_shown(&mut venue, hidden, Some(CAROL)));
    }
    assert!(sees(&mut venue, CAROL, program, other));
    assert!(is_shown(&mut venue, other, None));

    let passed_on = probe::call_probe(other, &[probe::account(BOB)], Grant::default());
    venue.queue_script(BOB, program, &[passed_on]);
    assert_eq!(venue.settle()[0].outcome, Err(REFUSED), "Bob did not call the second program");
}

#[test]
fn an_account_opens_itself_to_a_program_or_its_deployer_and_closes_again() {
    let (mut venue, program) = with_probe(Rules::NEWEST);
    set_viewer(&mut venue, CAROL, true);
    assert!(is_shown(&mut venue, BOB, Some(CAROL)) && !is_shown(&mut venue, BOB, Some(ALICE)));
    assert!(!is_shown(&mut venue, CAROL, Some(BOB)), "it works one way");
    assert!(!sees(&mut venue, CAROL, program, BOB), "a viewer's sight is not its callee's");
    for viewer in [program, ALICE] {
        set_viewer(&mut venue, viewer, true);
        assert!(sees(&mut venue, CAROL, program, BOB));
        set_viewer(&mut venue, viewer, false);
        assert!(!sees(&mut venue, CAROL, program, BOB));
    }
    assert_eq!(venue.ask(Query::Viewers(BOB)), Reply::Accounts(vec![CAROL]));
}

#[test]
fn closing_counts_for_a_call_that_was_already_planned() {
    let (mut venue, program) = with_probe(Rules::NEWEST);
    set_viewer(&mut venue, program, true);
    venue.queue_script(CAROL, program, &[probe::account(BOB)]);
    venue.seal_all();
    let plan = venue.machine.plan();
    while plan.step() {}
    set_viewer(&mut venue, program, false);
    assert_eq!(venue.seal_all()[0].outcome, Err(REFUSED));
}

#[test]
fn the_gas_of_a_refused_look_says_nothing_of_the_account() {
    let (mut venue, program) = with_probe(Rules::NEWEST);
    // Bob has a position, and this block touches him. Carol has neither.
    venue.queue_script(BOB, program, &[probe::take(BOB, Atoms(1))]);
    for look in [BOB, CAROL].into_iter().flat_map(looks) {
        venue.queue_script(ALICE, program, &[look.handled(), probe::spin(100)]);
    }
    let told = |it: &Receipt| (it.gas, it.late_gas, it.outcome.clone());
    let receipts: Vec<_> = venue.settle()[1..].iter().map(told).collect();
    assert_eq!(receipts[..5], receipts[5..]);

    let terms = MarketTerms::default();
    let spec = MarketSpec { name: "ETH".into(), tick_value: 100, lot_decimals: 0, terms };
    venue.send(AccountId::VENUE, [admin(Admin::ListMarket { spec, mark: Ticks(MARK) })]);
    venue.queue_script(ALICE, program, &[probe::account(BOB).handled(), probe::spin(100)]);
    assert_eq!(venue.settle()[0].late_gas, receipts[0].1 + Gas(50), "it pays for each market");
}

#[test]
fn nor_does_gas_tell_what_a_block_did_to_an_account_newer_than_its_boundary() {
    let (mut venue, program) = with_probe(Rules::NEWEST);
    let [touched, other] = [1, 2].map(|it| AccountId(program.0 + it));
    venue.queue_script(BOB, program, &[probe::take(BOB, Atoms(1)), probe::pay(touched, Atoms(1))]);
    for whose in [touched, other] {
        venue.queue_script(ALICE, program, &[probe::account(whose), probe::spin(100)]);
    }
    venue.seal_all();
    for number in [8, 9] {
        let open = Admin::OpenAccount { owners: vec![key(number)], deposit: FUNDS };
        venue.send(AccountId::VENUE, [admin(open)]);
    }
    let receipts = venue.seal_all();
    assert!(receipts.iter().all(|it| it.outcome.is_ok()), "{receipts:?}");
    assert_eq!([1, 2].map(|at| receipts[at].late_gas), [Gas::ZERO; 2]);
}

#[test]
fn an_account_is_public_and_listed_just_while_it_can_be_liquidated() {
    let (mut venue, program) = with_probe(Rules::NEWEST);
    let spare = venue.account(BOB).withdrawable;
    venue.send(BOB, [Op::Withdraw(spare.into())]);
    let listed = |venue: &mut Venue| venue.ask(Query::Liquidatable(AccountId(0)));
    let mut mark = MARK;
    while venue.account(BOB).equity >= venue.account(BOB).maintenance_margin {
        assert_eq!(listed(&mut venue), Reply::Accounts(vec![]));
        assert!(!is_shown(&mut venue, BOB, None));
        mark -= 1;
        venue.send_with(AccountId::VENUE, ORACLE, [Op::SetPrices(vec![(MARKET, Ticks(mark))])]);
        venue.seal_all();
    }
    assert_eq!(listed(&mut venue), Reply::Accounts(vec![BOB]));
    assert_eq!(venue.ask(Query::Liquidatable(CAROL)), Reply::Accounts(vec![]));
    assert!(is_shown(&mut venue, BOB, None) && sees(&mut venue, CAROL, program, BOB));

    let set_status = |status| [admin(Admin::SetStatus { market: MARKET, status })];
    venue.send(AccountId::VENUE, set_status(MarketStatus::Halted));
    venue.queue_script(CAROL, program, &[probe::liquidate(BOB, MARKET)]);
    assert_eq!(venue.settle()[0].outcome, Err(Revert::Refused(Reject::NotLiquidatable)));
    assert!(!is_shown(&mut venue, BOB, None));
    venue.send(AccountId::VENUE, set_status(MarketStatus::Open));

    venue.send(AccountId::VENUE, [admin(Admin::Deposit { account: BOB, amount: FUNDS })]);
    assert_eq!(listed(&mut venue), Reply::Accounts(vec![]));
    assert!(!is_shown(&mut venue, BOB, None) && !sees(&mut venue, CAROL, program, BOB));
}

#[test]
fn only_an_owner_opens_an_account_and_only_to_so_many() {
    let mut venue = Venue::new(66);
    let open = |viewer| Op::SetViewer { viewer: AccountId(viewer), sees: true };
    for (number, role) in [(1, Role::Trader), (2, Role::Reader)] {
        venue.send(ALICE, [Op::AddKey(KeyGrant { key: key(100 + number), role }.into())]);
        let events = venue.send_with(ALICE, KeyId(number), [open(2)]);
        assert_eq!(rejection(&events), Some(Reject::NotPermitted));
    }
    assert_eq!(rejection(&venue.send(ALICE, [open(67)])), Some(Reject::UnknownAccount));
    assert_eq!(venue.send(ALICE, (2..66).chain([2]).map(open)), vec![Event::Done; 65]);
    assert_eq!(rejection(&venue.send(ALICE, [open(66)])), Some(Reject::TableFull));
}

fn list(venue: &mut Venue, number: u16) -> MarketId {
    let (name, terms) = (format!("M{number}"), MarketTerms::default());
    let spec = MarketSpec { name, tick_value: 100, lot_decimals: 0, terms };
    venue.send(AccountId::VENUE, [admin(Admin::ListMarket { spec, mark: Ticks(MARK) })]);
    if let Some(setting) = in_log_order(venue.machine.rules(), MarketId(number)) {
        venue.send(AccountId::VENUE, [admin(setting)]);
    }
    MarketId(number)
}

fn in_market(market: MarketId, mut op: Op) -> Op {
    if let Op::Place { order, .. } = &mut op {
        (order.market, order.client_id.0) = (market, order.client_id.0 ^ u64::from(market.0) << 32);
    }
    op
}

/// It may add up every position, so its gas grows with the markets that an account can be in.
#[test]
fn require_margin_pays_for_the_listed_markets_under_rules_4() {
    for (rules, more) in [(Rules(3), 0), (Rules::NEWEST, 7 * 50)] {
        let (mut venue, program) = with_probe(rules);
        let gas = |venue: &mut Venue| {
            for look in [probe::require_margin(BOB, Atoms(1)), probe::appraise(BOB, false)] {
                venue.queue_script(BOB, program, &[look]);
            }
            Vec::from_iter(venue.settle().iter().map(|it| it.gas.0))
        };
        let before = gas(&mut venue);
        for number in 1..=42 {
            let market = list(&mut venue, number);
            venue.send(ALICE, [in_market(market, limit(1, Side::Sell, MARK, 1))]);
            venue.send(BOB, [in_market(market, immediate(Side::Buy, MARK, 1))]);
        }
        venue.settle();
        assert_eq!(gas(&mut venue), [before[0] + more, before[1] + 42 * 50]);
        venue.queue_script(BOB, program, &[probe::require_margin(BOB, Atoms(1))]);
        venue.seal_all();
        assert_eq!(venue.seal_all()[0].gas.0, before[0] + more, "without a plan");
    }
}

/// Everything that Carol can learn of Bob from queries, and from receipts of calls and dry runs.
fn all_told_of_bob(
    venue: &mut Venue,
    program: AccountId,
    extra: &[Step],
) -> impl PartialEq + Debug + use<> {
    let liquidations = [1, 2].map(|market| probe::liquidate(BOB, MarketId(market)));
    let steps = looks(BOB).into_iter().chain(liquidations).chain(extra.iter().cloned());
    let grant = Grant { spend: Atoms::ZERO, trade: true };
    let calls = Vec::from_iter(steps.map(|it| probe::call(program, &[it.handled()], grant)));
    let mut receipts = Vec::from_iter(calls.iter().cloned().map(|call| {
        let Reply::DryRun(receipt) = venue.ask(Query::DryRun { sender: CAROL, call }) else {
            panic!()
        };
        receipt
    }));
    calls.into_iter().for_each(|call| venue.queue(CAROL, call));
    receipts.extend(venue.settle());
    let shown = venue.machine.query(&Query::ShownAccount { account: BOB, viewer: None });
    let told = receipts.into_iter().map(|it| (it.gas, it.late_gas, it.outcome));
    (shown.map(|it| it.1), Vec::from_iter(told))
}

#[test]
fn of_an_account_only_the_pools_that_can_be_liquidated_show() {
    // Bob's long in market 0 fails. Beside it he has little, or much in another pool.
    let world = |is_isolated: bool, has_secrets: bool| {
        let mut venue = Venue::new(3);
        let program = venue.deploy(probe::deploy(&[]));
        let others = [1, 2].map(|number| list(&mut venue, number));
        let isolate = |market| Op::SetLeverage { market, leverage: 20, mode: MarginMode::Isolated };
        let mut buy = |market, is_isolated: bool| {
            venue.send(ALICE, [in_market(market, limit(1, Side::Sell, MARK, 1_000))]);
            let buy = in_market(market, immediate(Side::Buy, MARK, 1_000));
            venue.send(BOB, is_isolated.then(|| isolate(market)).into_iter().chain([buy]));
        };
        buy(MARKET, is_isolated);
        if has_secrets {
            buy(others[0], !is_isolated);
            buy(others[1], true);
            let at = Some(START + Millis(1_000_000));
            let bid = in_market(others[0], limit(9, Side::Buy, 900, 100));
            venue.send(BOB, [bid, Op::SetDeadMan { at }]);
        }
        if !(has_secrets && is_isolated) {
            let spare = venue.account(BOB).withdrawable;
            venue.send(BOB, [Op::Withdraw(spare.into())]);
        }
        // The second secret is below maintenance too, but cannot be liquidated.
        let halt = Admin::SetStatus { market: others[1], status: MarketStatus::Halted };
        let prices = [MARKET, others[1]].map(|market| (market, Ticks(975)));
        venue.send_with(AccountId::VENUE, ORACLE, [Op::SetPrices(prices.into())]);
        venue.send(AccountId::VENUE, [admin(halt)]);
        venue.seal_all();
        let Reply::Account(shown) = venue.ask(Query::ShownAccount { account: BOB, viewer: None })
        else {
            panic!()
        };
        assert_eq!(Vec::from_iter(shown.positions.iter().map(|it| it.market)), [MARKET]);
        assert_eq!(shown.equity == Atoms::ZERO, is_isolated);
        all_told_of_bob(&mut venue, program, &[])
    };
    for is_isolated in [true, false] {
        assert_eq!(world(is_isolated, true), world(is_isolated, false));
    }
}

#[test]
fn gas_counts_neither_the_markets_nor_the_stops_of_a_sound_account() {
    // Bob offers his whole long, and Carol takes it.
    let world = |markets: usize, stops: u64| {
        let (mut venue, program) = with_probe(Rules::NEWEST);
        let listed = Vec::from_iter((1..=130).map(|number| list(&mut venue, number)));
        let bid = |market: &MarketId| in_market(*market, limit(2, Side::Buy, 900, 10));
        venue.send(
            BOB,
            listed[..markets].iter().map(bid).chain([limit(3, Side::Sell, MARK, 1_000)]),
        );
        for id in 10..10 + stops {
            let Op::Place { order, .. } = limit(id, Side::Sell, 900, 10) else { unreachable!() };
            let extras = OrderExtras { tag: None, trigger: Some(Trigger::Stop(Ticks(950))) };
            let order = Order { reduce_only: true, ..order };
            let placed = venue.send(BOB, [Op::Place { order, extras: Some(extras.into()) }]);
            assert_eq!(rejection(&placed), None);
        }
        let buy = probe::orders(CAROL, &[immediate(Side::Buy, MARK, 1_000)]);
        all_told_of_bob(&mut venue, program, &[buy])
    };
    assert_eq!(world(130, 0), world(0, 0));
    assert_eq!(world(0, 5), world(0, 0));
}
