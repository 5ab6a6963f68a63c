//! The replay must catch what tells a consistent story and is still against the rules.

use kestrel_check::*;
use kestrel_model::Model;
use kestrel_types::*;

fn place(side: Side) -> Vec<Op> {
    vec![Op::place(Order {
        client_id: ClientOrderId(1),
        market: MarketId(0),
        side,
        price: Ticks(100),
        lots: Lots(1),
        tif: TimeInForce::GoodTillCancel,
        reduce_only: false,
    })]
}

/// Accounts 1 and 2 offer at one price, in that order, and account 3 buys from the first.
fn history() -> Vec<Record> {
    let key = PublicKey::Ed25519([0; 32]);
    let genesis = Genesis { keys: vec![KeyGrant { key, role: Role::Operator }], time: Millis(0) };
    let terms = MarketTerms::default();
    let spec = MarketSpec { name: "M".into(), tick_value: 1, lot_decimals: 0, terms };
    let mut set_up = vec![Admin::OpenAccount { owners: vec![key], deposit: Atoms(1_000) }; 3];
    set_up.push(Admin::ListMarket { spec, mark: Ticks(100) });
    set_up.push(Admin::SetGuards(Guards { funding_depth: Atoms(1), ..Guards::default() }));
    let set_up = set_up.into_iter().map(|admin| Op::Admin(admin.into())).collect();

    let (mut model, mut records) = (Model::new(&genesis), vec![Record::Genesis(genesis)]);
    for (account, ops) in
        (0..).zip([set_up, place(Side::Sell), place(Side::Sell), place(Side::Buy)])
    {
        let id = RequestId { key: KeyId(0), session: SessionId(1), seq: 1 };
        let request = Request { account: AccountId(account), id, expires: None, ops: ops.into() };
        model.request(&request);
        records.push(Record::Sent(request));
        let closed = model.close(Millis(100 * u64::from(account)));
        records.extend(
            closed.updates.into_iter().map(|update| Record::Update { block: closed.head, update }),
        );
    }
    records
}

fn check(records: Vec<Record>) -> Result<Verdict, Incomplete> {
    let (mut checker, mut replay) = (Checker::default(), Replay::default());
    for record in records {
        checker.observe(Millis(0), record.clone());
        replay.observe(record);
    }
    let mut verdict = checker.finish();
    replay.finish(&mut verdict).map(|()| verdict)
}

#[test]
fn a_right_history_replays_whole() {
    let verdict = check(history()).unwrap();
    assert_eq!((verdict.violations, verdict.coverage.updates_replayed), (vec![], 9));
}

#[test]
fn a_fill_that_jumps_the_queue_is_caught_by_the_replay_alone() {
    let mut records = history();
    let Some(Record::Update { update: makers_fill, .. }) = records.last_mut() else { panic!() };
    makers_fill.head.account = AccountId(2);
    let rules: Vec<Rule> = check(records).unwrap().violations.iter().map(|it| it.rule).collect();
    assert_eq!(rules, [Rule::Model]);
}

#[test]
fn a_wrong_reply_is_caught() {
    let mut records = history();
    let Some(&Record::Update { block, .. }) = records.last() else { panic!() };
    let query = Query::Orders { account: AccountId(2), after: OrderId(0), limit: 9 }.into();
    records.push(Record::Reply { block, query, reply: Reply::Orders(vec![]).into() });
    assert!(check(records).unwrap().broke(Rule::Model));
}

#[test]
fn a_history_that_lacks_a_request_is_not_called_right() {
    let mut records = history();
    records.retain(|record| !matches!(record, Record::Sent(it) if it.account == AccountId(2)));
    assert_eq!(check(records), Err(Incomplete::Request { block: BlockNumber(3), ordinal: 0 }));
}
