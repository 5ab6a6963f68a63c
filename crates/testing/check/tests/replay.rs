//! The replay must catch what tells a consistent story and is still against the rules.

use kestrel_check::{Reference, *};
use kestrel_examples::probe;
use kestrel_model::Block;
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

/// A venue, and all that its clients sent and got.
struct Venue {
    reference: Reference,
    records: Vec<Record>,
}

const KEY: PublicKey = PublicKey::Ed25519([0; 32]);

impl Venue {
    fn under(rules: Rules) -> Self {
        let keys = vec![KeyGrant { key: KEY, role: Role::Operator }];
        let genesis = Genesis { keys, time: Millis(0) };
        let reference = Reference::under(rules, &genesis);
        let records = vec![Record::Genesis(genesis), Record::Rules { since: Boundary(0), rules }];
        Self { reference, records }
    }

    /// Runs a block of one request.
    fn send(&mut self, account: u32, ops: Vec<Op>) {
        self.send_with(KeyId(0), account, ops);
    }

    fn send_with(&mut self, key: KeyId, account: u32, ops: Vec<Op>) {
        let seq = self.reference.head().id.number.0 + 1;
        let id = RequestId { key, session: SessionId(1), seq };
        let request = Request { account: AccountId(account), id, expires: None, ops: ops.into() };
        self.reference.request(&request);
        self.records.push(Record::Sent(request));
        self.close();
    }

    fn close(&mut self) {
        let closed = self.reference.close(self.reference.head().time + Millis(100));
        self.tell(closed);
    }

    /// Runs on to the next boundary.
    fn seal(&mut self, calls: u32, overrun: Option<Overrun>) {
        while self.reference.head().id.next().lane == Lane::Fast {
            self.close();
        }
        let sealed = self.reference.seal(calls, overrun);
        self.tell(sealed);
    }

    fn tell(&mut self, Block { head: block, updates, .. }: Block) {
        self.records.push(Record::Block(block));
        self.records.extend(updates.into_iter().map(|update| Record::Update { block, update }));
    }
}

/// Accounts 1 and 2 offer at one price, in that order, and account 3 buys from the first.
fn history() -> Vec<Record> {
    let mut venue = two_offers(Rules::NEWEST);
    venue.send(3, place(Side::Buy));
    venue.records
}

fn two_offers(rules: Rules) -> Venue {
    let terms = MarketTerms::default();
    let spec = MarketSpec { name: "M".into(), tick_value: 1, lot_decimals: 0, terms };
    let mut set_up = vec![Admin::OpenAccount { owners: vec![KEY], deposit: Atoms(1_000) }; 3];
    set_up.push(Admin::ListMarket { spec, mark: Ticks(100) });
    if rules > Rules::FIRST {
        set_up.push(Admin::SetGuards(Guards { funding_depth: Atoms(1), ..Guards::default() }));
    }
    let set_up = set_up.into_iter().map(|admin| Op::Admin(admin.into())).collect();

    let mut venue = Venue::under(rules);
    for (account, ops) in (0..).zip([set_up, place(Side::Sell), place(Side::Sell)]) {
        venue.send(account, ops);
    }
    venue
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
    assert_eq!((verdict.violations, verdict.coverage.updates_replayed), (vec![], 10));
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

#[test]
fn the_model_judges_all_that_follows_an_activation() {
    for earlier in Rules::supported().filter(|it| (Rules(2)..Rules::NEWEST).contains(it)) {
        let mut venue = two_offers(earlier);
        venue.seal(0, None);
        venue.reference.activate(Rules::NEWEST);
        assert!(matches!(venue.reference, Reference::Model(_)));
        venue.records.push(Record::Rules { since: Boundary(1), rules: Rules::NEWEST });
        venue.send(3, place(Side::Buy));
        assert_eq!(check(venue.records).unwrap().violations, []);
    }
}

#[test]
fn an_order_id_may_be_skipped_only_under_rules_that_use_ids_up() {
    for rules in Rules::supported() {
        let mut records = two_offers(rules).records;
        assert!(!check(records.clone()).unwrap().broke(Rule::Model), "{rules:?}");
        let Some(Record::Update { update, .. }) = records.last_mut() else { panic!() };
        let mut events = update.events.to_vec();
        let Event::Placed { order_id, .. } = &mut events[0] else { panic!("{events:?}") };
        order_id.0 += 1;
        update.events = events.into();
        assert_eq!(check(records).unwrap().broke(Rule::Model), rules <= Rules(4), "{rules:?}");
    }
}

/// Whether the replay accepts a call of so many rounds that slips, and then pays for this gas.
fn accepts_overrun(rounds: u32, gas: u64) -> bool {
    let mut venue = Venue::under(Rules::NEWEST);
    let account = Admin::OpenAccount { owners: vec![KEY], deposit: Atoms(1 << 40) };
    venue.send(0, vec![Op::Admin(account.into())]);
    venue.send(1, vec![Op::Call(probe::deploy(&[]).into())]);
    (0..2).for_each(|calls| venue.seal(calls, None));
    // It computes only until the call before it is in a boundary.
    let is_first = [probe::get_at_boundary(b"k"), probe::skip_if_odd(1), probe::abort("")];
    let scripts = [vec![probe::set(b"k", &[0])], [&is_first[..], &[probe::spin(rounds)]].concat()];
    let call = |script: Vec<_>| probe::call(AccountId(2), &script, Grant::default());
    let call = |script| Op::Call(Call { gas_limit: Gas(50_000_000), ..call(script) }.into());
    venue.send(1, scripts.map(call).into());
    venue.seal(0, None);
    venue.seal(1, Some(Overrun { call: CallId(3), gas: Gas(gas) }));
    venue.seal(1, None);
    !check(venue.records).unwrap().broke(Rule::Model)
}

#[test]
fn a_call_that_slipped_pays_only_for_an_overrun_that_it_could_have_had() {
    assert!(accepts_overrun(u32::MAX, 20_000_000));
    assert!(!accepts_overrun(10, 20_000_000), "it was light at both boundaries");
    assert!(!accepts_overrun(u32::MAX, 5_000_000), "no trial gives up so early");
}

/// Whether the checker alone finds a violation, once these events of a right history are changed.
fn is_caught(venue: &Venue, change: impl Fn(&mut Event)) -> bool {
    assert_eq!(check(venue.records.clone()).unwrap().violations, []);
    let mut checker = Checker::default();
    for mut record in venue.records.clone() {
        if let Record::Update { update, .. } = &mut record {
            update.events.iter_mut().for_each(&change);
        }
        checker.observe(Millis(0), record);
    }
    !checker.finish().violations.is_empty()
}

fn movement(reference: &str, funds: Funds) -> Op {
    Op::Move(Movement { reference: reference.parse().unwrap(), funds }.into())
}

#[test]
fn each_of_custodys_steps_has_one_result() {
    let mut venue = two_offers(Rules::NEWEST);
    let deposit = movement("in", Funds::Deposit { account: AccountId(3), amount: Atoms(5) });
    let reversal = movement("back", Funds::ReverseDeposit("in".parse().unwrap()));
    venue.send(0, vec![deposit, reversal.clone(), reversal]);
    assert_eq!(check(venue.records).unwrap().violations, []);
}

#[test]
fn an_approval_must_run_what_was_proposed_and_a_customer_proposes_nothing() {
    let (mut venue, second) = (two_offers(Rules::NEWEST), PublicKey::Ed25519([1; 32]));
    let add = |key, role| Op::AddKey(KeyGrant { key, role }.into());
    let safeguards = Op::Admin(Admin::SetSafeguards(Some(Safeguards::default())).into());
    let oracle = add(PublicKey::Ed25519([2; 32]), Role::Oracle);
    venue.send(1, vec![add(second, Role::Trader), Op::RevokeKey(KeyId(1))]);
    venue.send(0, vec![add(second, Role::Operator), safeguards, oracle]);
    venue.send_with(KeyId(1), 0, vec![Op::Admin(Admin::Approve(ProposalId(1)).into())]);

    let (id, key, op) = (ProposalId(9), KeyId(0), Op::RevokeKey(KeyId(1)));
    let proposed = Event::Proposed(Proposal { id, key, op, expires: Millis(0) }.into());
    for (right, wrong) in
        [(Event::KeyAdded(KeyId(2)), Event::Done), (Event::KeyRevoked(KeyId(1)), proposed)]
    {
        assert!(is_caught(&venue, |it| if *it == right {
            *it = wrong.clone()
        }));
    }
    assert!(is_caught(&venue, |event| if let Event::Approved(it) = event {
        it.op = add(KEY, Role::Oracle)
    }));
}

#[test]
fn an_exit_must_wait_for_its_entry_and_a_moved_stop_has_its_new_trigger() {
    let mut venue = two_offers(Rules::NEWEST);
    let Op::Place { order, .. } = place(Side::Buy)[0] else { panic!() };
    let [entry, exit, other, moved] = [1, 2, 3, 4].map(ClientOrderId);
    let stop = |client_id| Order { client_id, side: Side::Sell, reduce_only: true, ..order };
    let at = |level| OrderExtras { tag: None, trigger: Some(Trigger::Stop(Ticks(level))) };
    let (market, side, name) = (order.market, order.side, OrderRef::Id(other));
    let ops = vec![
        Op::Bracket(Bracket { market, side, entry, exit, other_exit: Some(other) }.into()),
        Op::place(Order { price: Ticks(99), ..order }),
        Op::Place { order: stop(exit), extras: Some(at(90).into()) },
        Op::Place { order: stop(other), extras: Some(at(80).into()) },
        Op::Supersede(Modify { name, order: stop(moved), extras: at(85) }.into()),
    ];
    venue.send(3, ops);
    assert!(is_caught(&venue, |event| match event {
        Event::Placed { order, extras, .. } if order.client_id == moved =>
            *extras = Some(at(80).into()),
        _ => {}
    }));
    assert!(is_caught(&venue, |event| if let Event::Removed { .. } = event {
        *event = Event::Triggered { client_id: exit, market, order_id: OrderId(9) }
    }));
    // Its orders are placed although the bracket is rejected.
    assert!(is_caught(&venue, |event| if *event == Event::Done {
        *event = Event::Rejected { client_id: None, reason: Reject::OpenOrderLimit }
    }));
}

#[test]
fn a_takers_fills_may_be_out_of_order_only_under_rules_5_and_6() {
    for rules in Rules::supported() {
        let mut venue = two_offers(Rules(6));
        venue.send(3, place(Side::Buy));
        let is_taken = |it: &&Record| matches!(it, Record::Update { update, .. } if update.head.answer.is_some());
        let mut again = venue.records.iter().rfind(is_taken).unwrap().clone();
        let mut checker = Checker::default();
        checker.observe(Millis(0), Record::Rules { since: Boundary(0), rules });
        for (seq, trade) in [(1, 2), (2, 1)] {
            let Record::Update { block, update } = &mut again else { panic!() };
            let id = RequestId { seq, ..update.head.answer.unwrap().id };
            (block.count, update.head.seq) = (2, UpdateSeq(seq));
            update.head.answer = Some(Answer { id, ordinal: seq as u32 - 1 });
            let Event::Filled(fill) = &mut update.events[1] else { panic!() };
            (fill.trade, fill.position) = (TradeSeq(trade), NetLots(seq as i64));
            checker.observe(Millis(0), again.clone());
        }
        let is_excused = rules.holds_orders() && !rules.tells_turns_apart();
        assert_eq!(checker.finish().broke(Rule::Durable), !is_excused, "{rules:?}");
    }
}
