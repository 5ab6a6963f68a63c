//! The rules of `docs/programs/reference.md`, one at a time.

use crate::venue::*;
use kestrel_examples::{
    output,
    probe::{self, *},
};
use kestrel_machine::{Allowance, Trial};
use kestrel_types::*;

fn with_probe() -> (Venue, AccountId) {
    let mut venue = Venue::new(3);
    let program = venue.deploy(deploy(&[]));
    (venue, program)
}

fn seen(receipt: &Receipt) -> Vec<Seen> {
    output(receipt).unwrap_or_else(|| panic!("{:?}", receipt.outcome))
}

fn position(seen: &Seen) -> i64 {
    let (_, positions) = read::<abi::Account>(seen).unwrap();
    read_all::<abi::Position>(positions).first().map_or(0, |position| position.lots)
}

#[test]
fn reads_show_the_boundary_and_earlier_calls_while_actions_see_the_present() {
    let (mut venue, program) = with_probe();
    venue.send(
        BOB,
        [limit(1, Side::Sell, MARK, 100), Op::SetViewer { viewer: program, sees: true }],
    );
    let look = [market(MARKET, 5), account(BOB), current_account(BOB)];
    venue.queue_script(ALICE, program, &look);
    venue.queue_script(ALICE, program, &[orders(program, &[immediate(Side::Buy, MARK, 5)])]);
    venue.queue_script(ALICE, program, &look);
    venue.seal_all();
    let Reply::DryRun(at_boundary) =
        venue.ask(Query::DryRun { sender: ALICE, call: call(program, &look, Grant::default()) })
    else {
        panic!()
    };

    venue.send(CAROL, [immediate(Side::Buy, MARK, 30)]);
    let receipts = venue.seal_all();
    let (first, last) = (seen(&receipts[0]), seen(&receipts[2]));
    assert_eq!((&first[0], &last[0]), (&seen(&at_boundary)[0], &seen(&at_boundary)[0]));
    assert_eq!([&first[1], &first[2], &last[1], &last[2]].map(position), [0, -30, -5, -35]);
    assert_eq!(receipts[0].settled.0, receipts[0].read.0 + 1);
}

/// Blueberry's HyperEVM vault recorded a redemption whose final transfer then failed.
#[test]
fn a_call_that_fails_after_199_orders_leaves_only_its_receipt_and_fee() {
    let [with_call, without] = [true, false].map(|with_call| {
        let (mut venue, program) = with_probe();
        venue.send(BOB, [limit(1, Side::Sell, MARK, 7)]);
        venue.send(CAROL, [limit(1, Side::Sell, MARK, 70)]);
        let price = |n: u64| if n.is_multiple_of(10) { MARK } else { MARK - 50 };
        let ops: Vec<_> = (0..199).map(|n| limit(n, Side::Buy, price(n), 1)).collect();
        let script = [
            set(b"shares", b"burnt"),
            take(program, Atoms(500)),
            orders(program, &ops),
            pay(ALICE, Atoms(501)),
        ];
        if with_call {
            venue.queue_script(ALICE, program, &script);
        }
        venue.seal_all();
        // A leader that dies during its trial, and a successor that settles the call later.
        venue.reach_boundary();
        while venue.machine.try_settle(Allowance::Unlimited) == Trial::Settled {}
        venue.seal(0);
        let outcomes: Vec<_> =
            venue.seal_all().into_iter().map(|receipt| receipt.outcome).collect();
        assert_eq!(outcomes, vec![Err(Revert::Refused(Reject::CashShort)); with_call.into()]);
        assert_eq!((venue.storage(program, b"shares"), venue.feed.trades.len()), (None, 0));

        // Ids, numbers and queue places show in what the next order does.
        let first = venue.feed.updates.len();
        let answer = venue.send(ALICE, [immediate(Side::Buy, MARK, 10)]);
        let makers = venue.feed.updates.split_off(first + 1);
        (answer, makers, venue.account(program), venue.feed.trades, venue.feed.books)
    });
    assert_eq!(with_call, without);
}

#[test]
fn a_commit_shows_in_both_lanes_at_its_seal_and_not_before() {
    let (mut venue, program) = with_probe();
    venue.send(BOB, [limit(1, Side::Sell, MARK, 7)]);
    let script = [
        take(ALICE, Atoms(9)),
        orders(program, &[immediate(Side::Buy, MARK, 2)]),
        set(b"k", b"v"),
        emit(b"e"),
    ];
    venue.queue_script(ALICE, program, &script);
    venue.seal_all();
    let boundary = venue.reach_boundary();
    let before = venue.feed.updates.len();
    venue.apply(Entry::Settle { boundary, calls: 1 });
    // Its events leave at once, in a block that is still open, which gateways hold back.
    let early = &venue.feed.updates[before..];
    assert!(!early.is_empty() && early.iter().all(|(block, _)| *block > venue.machine.head().id));
    assert_eq!(venue.machine.query(&Query::Account(program)), Err(QueryError::Busy));

    let receipt = venue.seal_all().remove(0);
    assert_eq!((receipt.fills[0].0, receipt.fills[0].1.lots), (program, Lots(2)));
    assert_eq!(receipt.events, [(program, "e".into())]);
    assert!(venue.feed.updates[before..].iter().all(|(block, _)| block.lane == Lane::Slow));
    assert_eq!(venue.account(program).positions[0].lots, NetLots(2));
    assert_eq!(venue.storage(program, b"k").unwrap(), b"v");
    let Reply::Program(info) = venue.ask(Query::Program(program)) else { panic!() };
    assert_eq!((info.cash, info.deployer), (Atoms(9), ALICE));
}

#[test]
fn a_call_that_slips_keeps_its_place_and_reads_the_next_boundary() {
    let (mut venue, program) = with_probe();
    venue.queue_script(ALICE, program, &[set(b"k", b"first")]);
    venue.queue_script(BOB, program, &[get_at_boundary(b"k")]);
    venue.seal_all();
    venue.queue_script(CAROL, program, &[]);
    let first = venue.seal(1).remove(0);
    assert_eq!(venue.ask(Query::QueuePlace(first.call)), Reply::QueuePlace(None));
    assert_eq!(venue.ask(Query::QueuePlace(CallId(first.call.0 + 2))), Reply::QueuePlace(Some(1)));
    let slipped = venue.seal_all().remove(0);
    assert_eq!((slipped.call.0, slipped.read), (first.call.0 + 1, first.settled));
    assert_eq!(seen(&slipped)[0].reply, b"first");
}

#[test]
fn gas_is_late_after_reading_what_a_late_call_wrote_even_if_that_was_undone() {
    let (mut venue, program) = with_probe();
    venue.send(ALICE, [Op::SetViewer { viewer: program, sees: true }]);
    let act = || take(program, Atoms(1));
    for script in [
        &[set(b"early", b"1")][..],
        &[set(b"early undone", b"1"), abort("no")],
        &[set(b"late", b"1"), act()],
        &[act(), set(b"late undone", b"1"), abort("no")],
    ] {
        venue.queue_script(ALICE, program, script);
    }
    let reads = [
        (get(b"early"), false),
        (get(b"early undone"), false),
        (get(b"late"), true),
        (get(b"late undone"), true),
        (get_at_boundary(b"late"), false),
        (cash(), true),
        (account(program), true),
        (account(ALICE), false),
    ];
    for (read, _) in &reads {
        venue.queue_script(BOB, program, std::slice::from_ref(read));
    }
    for (receipt, (read, late)) in venue.settle()[4..].iter().zip(reads) {
        assert_eq!(receipt.late_gas > Gas::ZERO, late, "{read:?}");
    }
}

#[test]
fn calls_between_programs_commit_or_revert_together() {
    let (mut venue, outer) = with_probe();
    let inner =
        venue.deploy(Call { target: Target::DeployCopy(outer), ..deploy(&[set(b"k", b"born")]) });
    let nested = |script: &[Step]| call_probe(inner, script, Grant::default());
    venue.queue_script(ALICE, outer, &[nested(&[set(b"k", b"lost")]), trap()]);
    venue.queue_script(ALICE, outer, &[nested(&[call_probe(outer, &[], Grant::default())])]);
    venue.queue_script(ALICE, inner, &[get(b"k")]);
    venue.queue_script(ALICE, outer, &[nested(&[set(b"k", b"inner")]), set(b"k", b"outer")]);
    let receipts = venue.settle();
    assert!(receipts[..2].iter().all(|it| matches!(it.outcome, Err(Revert::Trapped(_)))));
    assert_eq!(seen(&receipts[2])[0].reply, b"born");
    assert_eq!([outer, inner].map(|it| venue.storage(it, b"k").unwrap()), [b"outer", b"inner"]);
}

#[test]
fn a_failed_deployment_uses_up_no_account() {
    let mut venue = Venue::new(1);
    let cut_short = Target::Deploy(probe::WASM[..1_000].to_vec().into());
    venue.queue(ALICE, Call { target: cut_short, ..deploy(&[]) });
    venue.queue(ALICE, deploy(&[set(b"k", b"v"), abort("no")]));
    venue.queue(ALICE, deploy(&[get(b"k")]));
    let receipts = venue.settle();
    assert!(matches!(receipts[0].outcome, Err(Revert::BadProgram(_))));
    assert_eq!(receipts.iter().map(|it| it.program).collect::<Vec<_>>(), [None, None, Some(BOB)]);
    assert_eq!(venue.storage(BOB, b"k"), None);
}

#[test]
fn endless_work_runs_out_of_gas_and_leaves_the_book_alone() {
    let (mut venue, program) = with_probe();
    for batch in 0..3 {
        venue.send(BOB, (0..1_000).map(|n| limit(batch * 1_000 + n, Side::Sell, MARK, 1)));
    }
    for script in [
        &[spin(u32::MAX)][..],
        &[take(program, Atoms(1)), spin(u32::MAX)],
        &[orders(program, &[immediate(Side::Buy, MARK, 3_000)])],
        &[orders(BOB, &[Op::CancelAll { market: None }])],
    ] {
        let call = call(program, script, Grant { spend: Atoms::ZERO, trade: true });
        venue.queue(BOB, Call { gas_limit: Gas(2_000_000), late_gas_limit: Gas(300_000), ..call });
    }
    let receipts = venue.settle();
    assert_eq!((&receipts[0].outcome, receipts[0].gas), (&Err(Revert::OutOfGas), Gas(2_000_000)));
    for receipt in &receipts[1..] {
        assert_eq!(
            (&receipt.outcome, receipt.late_gas),
            (&Err(Revert::OutOfLateGas), Gas(300_000))
        );
    }
    assert_eq!((venue.account(BOB).open_orders, venue.feed.trades.len()), (3_000, 0));
}

#[test]
fn a_dry_run_foretells_the_receipt_and_changes_nothing() {
    let (mut venue, program) = with_probe();
    venue.send(BOB, [limit(1, Side::Sell, MARK, 7)]);
    venue.seal_all();
    let script =
        [spin(9_000), orders(program, &[immediate(Side::Buy, MARK, 2)]), store_digest(b"k")];
    let call = call(program, &script, Grant::default());
    let before = venue.machine.all_records();
    let Reply::DryRun(dry) = venue.ask(Query::DryRun { sender: ALICE, call: call.clone() }) else {
        panic!()
    };
    assert_eq!(venue.machine.all_records(), before);
    assert!(venue.machine.take_output().is_none());

    venue.queue(ALICE, call);
    let real = venue.settle().remove(0);
    assert_eq!(Receipt { read: real.read, settled: real.settled, ..dry }, real);
}

#[test]
fn a_dry_run_tells_of_the_block_at_which_it_ends_wherever_it_began() {
    for is_across_a_seal in [false, true] {
        let (mut venue, program) = with_probe();
        let call = call(program, &[get(b"k")], Grant::default());
        let mut run = venue.machine.start_dry_run(ALICE, call.clone()).unwrap();
        run.compute();
        venue.queue_script(BOB, program, &[set(b"k", b"new")]);
        if is_across_a_seal {
            venue.settle();
        } else {
            venue.close();
        }
        let fresh = venue.ask(Query::DryRun { sender: ALICE, call });
        assert_eq!(venue.machine.finish_dry_run(run).unwrap().1, fresh);
    }
}

#[test]
fn a_dry_run_cannot_spend_what_the_calls_escrow_would_hold() {
    let (mut venue, program) = with_probe();
    let spend = venue.account(BOB).withdrawable;
    let call = call(program, &[take(BOB, spend)], Grant { spend, ..Grant::default() });
    let Reply::DryRun(dry) = venue.ask(Query::DryRun { sender: BOB, call: call.clone() }) else {
        panic!()
    };
    assert_eq!(venue.account(BOB).withdrawable, spend);
    venue.queue(BOB, call);
    assert_eq!(dry.outcome, venue.settle().remove(0).outcome);
}

#[test]
fn a_heavy_one_is_computed_again_after_a_seal() {
    let (mut venue, program) = with_probe();
    let call = call(program, &[spin(5_000_000), get(b"k")], Grant::default());
    let mut run = venue.machine.start_dry_run(ALICE, call.clone()).unwrap();
    run.compute();
    assert!(!venue.machine.renew_dry_run(&mut run));
    venue.queue_script(BOB, program, &[set(b"k", b"new")]);
    venue.settle();
    assert!(venue.machine.renew_dry_run(&mut run));
    run.compute();
    let fresh = venue.ask(Query::DryRun { sender: ALICE, call });
    assert_eq!(venue.machine.finish_dry_run(run).unwrap().1, fresh);
}

#[test]
fn reads_of_a_busy_account_forget_what_reverted() {
    let (mut venue, program) = with_probe();
    venue.send(
        BOB,
        [limit(1, Side::Sell, MARK, 10_000), Op::SetViewer { viewer: program, sees: true }],
    );
    let buy = |times| orders(program, &vec![immediate(Side::Buy, MARK, 1); times]);
    for script in [
        &[buy(100), account(BOB)][..],
        &[buy(300), account(BOB), abort("no")],
        &[account(BOB)],
        &[orders(program, &vec![immediate(Side::Buy, MARK, 2); 400]), account(BOB)],
    ] {
        venue.queue_script(ALICE, program, script);
    }
    let receipts = venue.settle();
    let read = |at: usize| position(seen(&receipts[at]).last().unwrap());
    assert_eq!([0, 2, 3].map(read), [-100, -100, -900]);
}

/// Otherwise one leader with a wrong state would stop every replica, at each start, for good.
#[test]
fn a_leader_that_counts_more_calls_than_are_due_settles_those_that_are() {
    let (mut venue, program) = with_probe();
    venue.queue_script(ALICE, program, &[]);
    venue.seal_all();
    let boundary = venue.reach_boundary();
    venue.apply(Entry::Settle { boundary, calls: 2 });
    venue.apply(Entry::Seal { boundary, calls: 3 });
    assert_eq!((venue.machine.head().count, venue.machine.queued_calls()), (1, 0));
}
