//! A trace tells an author what went wrong, and nobody anything that they may not read.

use kestrel_examples::probe::{self, Step};
use kestrel_program_test::*;

struct World {
    venue: Venue,
    owner: AccountId,
    stranger: AccountId,
    /// The owner's program, and the stranger's.
    mine: AccountId,
    theirs: AccountId,
    orders: [Op; 12],
}

/// Its last order has no size.
fn world() -> World {
    let mut venue = Venue::new();
    let market = venue.list_market(Ticks(1_000));
    let [owner, stranger] = [(); 2].map(|()| venue.open_account(Atoms(1_000_000_000)));
    let [mine, theirs] =
        [owner, stranger].map(|it| venue.run(it, probe::deploy(&[])).program.unwrap());
    let spend = Atoms(1_000_000);
    let fund = [probe::take(owner, spend), probe::pay(mine, spend), probe::set(b"hid", b"secret")];
    let funded = venue.run(owner, probe::call(mine, &fund, Grant { spend, trade: false }));
    assert!(funded.outcome.is_ok());
    let orders = std::array::from_fn(|at| {
        let (client_id, lots) = (ClientOrderId(at as u64 + 1), Lots(11 - at as u64));
        let (side, price, tif) = (Side::Buy, Ticks(990), TimeInForce::GoodTillCancel);
        Op::place(Order { client_id, market, side, price, lots, tif, reduce_only: false })
    });
    World { venue, owner, stranger, mine, theirs, orders }
}

impl World {
    /// It also checks that tracing changes nothing of the receipt.
    fn trace(&mut self, reader: TraceReader, sender: AccountId, script: &[Step]) -> CallTrace {
        let call = probe::call(self.mine, script, Grant::default());
        let trace = self.venue.trace_for(reader, sender, call.clone());
        let plain = self.venue.query(&Query::DryRun { sender, call });
        assert_eq!(plain, Reply::DryRun(trace.receipt.clone()));
        trace
    }
}

#[test]
fn the_owner_sees_which_order_was_refused_and_a_stranger_only_its_place() {
    let mut world = world();
    for send in [probe::trade(&world.orders), probe::orders(world.mine, &world.orders)] {
        let script = [probe::emit(b"so far"), probe::cash(), probe::get(b"hid"), send];
        let trace = world.trace(TraceReader::Sender, world.owner, &script);
        let [_, _, _, batch] = &trace.steps[..] else { panic!("{trace}") };
        let refused = batch.orders.last().unwrap().clone();
        assert_eq!((refused.index, refused.refused), (11, Some(Reject::SizeOutOfRange)), "{trace}");
        assert_eq!(refused.detail, "Buy 0 lots in market 0 at 990 ticks, GoodTillCancel, id 12");
        assert_eq!(trace.events, [(world.mine, b"so far"[..].into())]);

        let trace = world.trace(TraceReader::Sender, world.stranger, &script);
        let orders = vec![TracedOrder { detail: String::new(), ..refused }];
        assert_eq!(trace.steps, [TraceStep { detail: String::new(), orders, ..batch.clone() }]);
        assert_eq!(trace.events, []);
    }
}

#[test]
fn only_the_operator_sees_storage_other_accounts_and_the_amounts_of_a_revert() {
    let mut world = world();
    let script = [
        probe::get(b"hid"),
        probe::add(b"count", &[-1]).handled(),
        probe::require_margin(world.stranger, Atoms(7)).handled(),
        probe::take(world.owner, Atoms(1_500_000)),
    ];
    let mut read = |reader| {
        let steps = world.trace(reader, world.owner, &script).steps.into_iter();
        Vec::from_iter(
            steps.map(|it| format!("{} {:?} {}", it.detail, it.refused, it.gas.is_some())),
        )
    };
    let owners = [
        "tag 'h' None false",
        "tag 'c' None false",
        "another account None false",
        "account 1 Some(NotPermitted) false",
    ];
    assert_eq!(read(TraceReader::Sender), owners);
    let operators = [
        "key 686964 = 736563726574 None true",
        "key 636f756e74 += [-1] Some(AmountOutOfRange) true",
        "account 2, 0.000007 Some(NotPermitted) true",
        "account 1, 1.5 Some(NotPermitted) true",
    ];
    assert_eq!(read(TraceReader::Operator), operators);
}

#[test]
fn calling_a_program_through_ones_own_shows_nothing_of_it() {
    let mut world = world();
    let inner = [probe::emit(b"theirs"), probe::get(b"k"), probe::trade(&world.orders)];
    let script = [probe::call_probe(world.theirs, &inner, Grant::default())];
    let trace = world.trace(TraceReader::Sender, world.owner, &script);
    assert_eq!(trace.to_string(), "  program 3: Call program 4\n");
    assert_eq!(trace.events, []);
    assert_eq!(world.trace(TraceReader::Operator, world.owner, &script).steps.len(), 4);
}

#[test]
fn a_long_trace_keeps_its_end_and_a_hand_over_ends_the_right_to_it() {
    let mut world = world();
    let script = [vec![probe::cash(); 600], vec![probe::abort("enough")]].concat();
    let trace = world.trace(TraceReader::Sender, world.owner, &script);
    assert_eq!((trace.is_cut, trace.steps.len(), &*trace.steps[499].name), (true, 500, "Abort"));
    world.venue.manage(world.owner, world.mine, Manage::HandOver(None));
    let trace = world.trace(TraceReader::Sender, world.owner, &script);
    assert_eq!((trace.is_cut, trace.steps), (false, Vec::new()));
}

#[test]
fn a_panic_shows_its_line_and_message_but_its_values_only_to_the_operator() {
    use kestrel_examples::reckoner::{Step, Sum, WASM};
    let World { mut venue, owner, .. } = world();
    let reckoner = venue.deploy(owner, WASM, &());
    let sum = Sum { given: vec![1], steps: vec![Step::Add(0, 77)], scripted: false };
    let trace = venue.trace(owner, reckoner, &sum, Grant::default());
    assert_eq!(trace.receipt.outcome, Err(Revert::Aborted("the program panicked".into())));
    let panic = trace.panic.unwrap();
    assert_eq!(panic.message, "index out of bounds: the len is 1 but the index is 77");
    assert_eq!(panic.file, "reckoner/src/lib.rs");
    let source = include_str!("../../../programs/reckoner/src/lib.rs");
    assert!(source.lines().nth(panic.line as usize - 1).unwrap().contains('['));

    let input = kestrel_examples::encode(&sum);
    let call = Call { input, ..probe::call(reckoner, &[], Grant::default()) };
    let message = "index out of bounds: the len is … but the index is …".into();
    let owners = venue.trace_for(TraceReader::Sender, owner, call).panic;
    assert_eq!(owners, Some(Panic { message, ..panic }));
}
