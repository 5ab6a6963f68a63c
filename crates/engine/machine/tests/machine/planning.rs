//! What planning keeps out of the window, and what a trial refuses to start.

use crate::venue::*;
use kestrel_examples::probe::*;
use kestrel_machine::{Allowance, Output, Plan, Trial, Workers};
use kestrel_types::*;
use kestrel_vm::gas;
use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Far more gas than a trial with no time left will compute.
const HEAVY: u32 = 2_500_000;

/// Plans the queued calls, and lets `meanwhile` happen before they are due.
fn plan_next_block_then(venue: &mut Venue, meanwhile: impl FnOnce(&mut Venue)) {
    venue.seal_all();
    let plan = venue.machine.plan();
    while plan.step() {}
    meanwhile(venue);
    venue.reach_boundary();
}

fn try_all(venue: &mut Venue) -> u32 {
    while venue.machine.try_settle(Allowance::Trial(gas::LATE_MAX)) == Trial::Settled {}
    venue.machine.settled()
}

#[test]
fn chains_on_hot_storage_never_run_again() {
    let mut venue = Venue::new(2);
    let program = venue.deploy(deploy(&[]));
    for number in 0..60 {
        let mut script = vec![get(b"early"), spin(5_000), store_digest(b"early")];
        if number % 2 == 0 {
            script = vec![get(b"late"), spin(5_000), take(BOB, Atoms(1)), store_digest(b"late")];
        }
        script.extend((number % 7 == 0).then(|| abort("no")));
        venue.queue_script(BOB, program, &script);
    }
    assert_eq!(venue.settle().iter().filter(|it| it.outcome.is_ok()).count(), 51);
    assert_eq!(venue.machine.last_slow_block().reruns, 0);
}

#[test]
fn a_failure_at_settling_does_not_cost_the_computing_before_it() {
    let mut venue = Venue::new(3);
    let program = venue.deploy(deploy(&[]));
    for sender in [BOB, BOB, CAROL, BOB, CAROL, BOB] {
        let script = [
            get_at_boundary(b"t"),
            spin(HEAVY),
            take(sender, Atoms(10_000_000)),
            get(b"t"),
            store_digest(b"t"),
        ];
        venue.queue_script(sender, program, &script);
    }
    plan_next_block_then(&mut venue, |venue| {
        venue.send(CAROL, [Op::Withdraw((FUNDS - Atoms(3_000_000)).into())]);
    });
    assert_eq!(try_all(&mut venue), 6);
    let committed: Vec<_> = venue.seal_all().iter().map(|it| it.outcome.is_ok()).collect();
    assert_eq!(committed, [true, true, false, true, false, true]);
}

#[test]
fn a_heavy_call_that_is_not_planned_slips_unless_it_is_owed() {
    let mut venue = Venue::new(2);
    let program = venue.deploy(deploy(&[]));
    for script in [&[spin(HEAVY)][..], &[], &[set(b"k", b"v"), spin(HEAVY)], &[]] {
        venue.queue_script(BOB, program, script);
    }
    venue.seal_all();
    for _ in 0..2 {
        assert_eq!(venue.storage(program, b"k"), None);
        venue.reach_boundary();
        assert_eq!(try_all(&mut venue), 0);
        assert_eq!(venue.machine.try_settle(Allowance::Unlimited), Trial::Settled);
        assert_eq!(try_all(&mut venue), 2);
        assert!(venue.seal(2).iter().all(|receipt| receipt.outcome.is_ok()));
    }
}

/// Aeron Cluster queued several services' messages in different orders on different nodes.
#[test]
fn numbered_calls_to_three_programs_settle_once_each_and_in_order() {
    let mut venue = Venue::new(3);
    let programs = [(); 3].map(|()| venue.deploy(deploy(&[])));
    venue.send(BOB, [limit(1, Side::Sell, MARK, 10_000)]);
    for number in 0..3_000_u32 {
        let (sender, program) = (AccountId(1 + number % 3), programs[number as usize % 3]);
        let buy = orders(program, &[immediate(Side::Buy, MARK, 1)]);
        let call =
            call(program, &[get(b"n"), buy, set(b"n", &number.to_le_bytes())], Grant::default());
        venue.queue(sender, Call { gas_limit: Gas(500_000), late_gas_limit: Gas(200_000), ..call });
    }
    let mut receipts = Vec::new();
    // Each leader tries more calls than the log lets it keep.
    for calls in [0, 700, 1, 2_299] {
        if calls > 0 {
            let plan = venue.machine.plan();
            while plan.step() {}
        }
        venue.reach_boundary();
        assert_eq!(try_all(&mut venue), venue.due);
        receipts.extend(venue.seal(calls));
    }
    assert_eq!(receipts.len(), 3_000);
    for (number, receipt) in (0_u32..).zip(&receipts) {
        let seen: Vec<Seen> = kestrel_examples::output(receipt).unwrap();
        let previous = number.checked_sub(3).map_or(Vec::new(), |it| it.to_le_bytes().into());
        assert_eq!(
            (&seen[0].reply, receipt.fills[0].1.trade.0),
            (&previous, u64::from(number) + 1)
        );
    }
}

#[test]
fn an_account_that_withdraws_does_not_break_the_guesses_behind_it() {
    let mut venue = Venue::new(3);
    let program = venue.deploy(deploy(&[]));
    venue.send(CAROL, [Op::Withdraw(Atoms(1).into())]);
    for sender in [BOB, BOB, CAROL, BOB, BOB, BOB] {
        let script = [spin(10_000), take(sender, Atoms(10_000_000)), get(b"t"), store_digest(b"t")];
        venue.queue_script(sender, program, &script);
    }
    plan_next_block_then(&mut venue, |venue| {
        venue.send(CAROL, [Op::Withdraw((FUNDS - Atoms(3_000_000)).into())]);
    });
    let committed: Vec<_> = venue.seal_all().iter().map(|it| it.outcome.is_ok()).collect();
    assert_eq!(committed, [true, true, false, true, true, true]);
    assert_eq!(venue.machine.last_slow_block().reruns, 0);
}

/// Queues these scripts, of which the first is of an account that the planner doubts, and gives how
/// many of them settling has to interpret.
fn interpreted_of(venue: &mut Venue, program: AccountId, scripts: &[Vec<Step>]) -> usize {
    for (number, script) in scripts.iter().enumerate() {
        venue.queue_script(if number == 0 { CAROL } else { BOB }, program, script);
    }
    plan_next_block_then(venue, |_| ());
    assert!(venue.seal_all().iter().all(|it| it.outcome.is_ok()));
    venue.machine.last_work().detours.len()
}

/// Each reads a setting under this key, and moves money.
fn readers_of(key: &[u8]) -> Vec<Vec<Step>> {
    let script = |sender| vec![spin(10_000), get(key), take(sender, Atoms(1))];
    [CAROL].into_iter().chain([BOB; 20]).map(script).collect()
}

fn with_doubted_account() -> (Venue, AccountId) {
    let mut venue = Venue::new(3);
    let program = venue.deploy(deploy(&[]));
    venue.send(CAROL, [Op::Withdraw(Atoms(1).into())]);
    (venue, program)
}

#[test]
fn a_parked_call_does_not_park_those_that_only_read_the_same_setting() {
    for key in [&b"s"[..], b"settings", &[0xa7; 32]] {
        let (mut venue, program) = with_doubted_account();
        // The first block has nothing to go by, as its very first call parks.
        let counts = [(); 3].map(|()| interpreted_of(&mut venue, program, &readers_of(key)));
        assert_eq!(counts[1..], [1, 1], "{key:?}");
    }
}

#[test]
fn a_setting_that_changed_once_by_surprise_is_relied_on_again() {
    let (mut venue, program) = with_doubted_account();
    let readers = readers_of(b"s");
    interpreted_of(&mut venue, program, &readers);
    let mut with_change = readers.clone();
    with_change[0].push(set(b"s", b"new"));
    assert_eq!(interpreted_of(&mut venue, program, &with_change), 21);
    let counts = [(); 20].map(|()| interpreted_of(&mut venue, program, &readers));
    assert_eq!(counts[15..], [1; 5], "{counts:?}");
}

#[test]
fn calls_that_share_counters_are_planned_apart_and_a_reader_sees_their_sum() {
    let mut venue = Venue::new(3);
    let program = venue.deploy(deploy(&[]));
    venue.send(CAROL, [Op::Withdraw(Atoms(1).into())]);
    for sender in [BOB, CAROL, BOB, BOB] {
        let script = [spin(10_000), take(sender, Atoms(10_000_000)), add(b"t", &[5, 1])];
        venue.queue_script(sender, program, &script);
    }
    venue.queue_script(BOB, program, &[get(b"t")]);
    plan_next_block_then(&mut venue, |venue| {
        venue.send(CAROL, [Op::Withdraw((FUNDS - Atoms(3_000_000)).into())]);
    });
    let receipts = venue.seal_all();
    let seen: Vec<Seen> = kestrel_examples::output(&receipts[4]).unwrap();
    assert_eq!(read_all::<i128>(&seen[0].reply), [15, 3]);
    assert!(receipts[1].outcome.is_err() && receipts[4].late_gas > Gas::ZERO);
    assert_eq!(venue.machine.last_slow_block().reruns, 0);
}

#[test]
fn an_addition_that_does_not_fit_changes_no_counter() {
    let mut venue = Venue::new(2);
    let program = venue.deploy(deploy(&[add(b"t", &[5, 1])]));
    for amounts in [&[1, -2][..], &[i128::MAX, 1], &[1], &[-5, 1]] {
        venue.queue_script(BOB, program, &[add(b"t", amounts)]);
    }
    let reverts: Vec<_> = venue.settle().into_iter().map(|it| it.outcome.err()).collect();
    let refused = Some(Revert::Refused(Reject::AmountOutOfRange));
    assert_eq!(reverts, [refused.clone(), refused.clone(), refused, None]);
    assert_eq!(read_all::<i128>(&venue.storage(program, b"t").unwrap()), [0, 2]);
}

#[test]
fn a_plan_is_done_only_once_no_step_is_left() {
    let mut venue = Venue::new(2);
    let program = venue.deploy(deploy(&[]));
    (0..4).for_each(|_| venue.queue_script(BOB, program, &[]));
    venue.seal_all();
    let plan = venue.machine.plan();
    let quarters = std::iter::from_fn(|| Some(plan.progress()).filter(|_| plan.step()));
    assert_eq!(quarters.map(|it| (it * 4.0).round() as u8).collect::<Vec<_>>(), [0, 1, 2, 3]);
    assert!(plan.progress() >= 1.0);
}

#[test]
fn a_blocks_gas_bounds_heavy_calls_but_not_a_crowd_of_light_ones() {
    for (gas, calls, fitting) in [(200_000_u64, 21_000, 21_000), (10_000_000, 500, 400)] {
        let mut venue = Venue::new(3);
        let program = venue.deploy(deploy(&[]));
        let padding = host(abi::Op::Context, &gas.to_le_bytes(), &[]);
        let call = call(program, &[padding], Grant::default());
        let call = Call { gas_limit: Gas(gas + 40_000), late_gas_limit: Gas::ZERO, ..call };
        (0..calls).for_each(|_| venue.queue(BOB, call.clone()));
        plan_next_block_then(&mut venue, |_| ());
        assert_eq!(try_all(&mut venue), fitting);
        venue.seal(fitting);
        assert_eq!(venue.machine.last_work().quiet, fitting);
    }
}

/// Has 1,200 calls queued, of which 280 fill a block with their receipts.
fn flooded_with_receipts() -> Venue {
    let mut venue = Venue::new(20);
    let program = venue.deploy(deploy(&[]));
    for number in 0..1_200 {
        venue.queue_script(AccountId(1 + number % 20), program, &[emit(&[7; 60_000])]);
    }
    venue
}

#[test]
fn a_trial_ends_before_its_receipts_outgrow_what_feeds_keep() {
    let mut venue = flooded_with_receipts();
    plan_next_block_then(&mut venue, |_| ());
    assert!((276..=280).contains(&try_all(&mut venue)), "{}", venue.machine.settled());
}

#[test]
fn planning_ends_where_receipts_will_end_the_block() {
    let mut venue = flooded_with_receipts();
    venue.seal_all();
    let plan = venue.machine.plan();
    let planned = std::iter::from_fn(|| plan.step().then_some(())).count();
    venue.reach_boundary();
    assert_eq!(planned, try_all(&mut venue) as usize);
}

/// The calls that blocks settle of two batches of 303. In each, 300 have large receipts only in their plans, and
/// the last is a bystander's heavy one.
fn settled_behind_receipts_planned_in_vain() -> [u32; 2] {
    let mut venue = Venue::new(3);
    let program = venue.deploy(deploy(&[]));
    venue.script(program, &[set(b"k", &[7; 15_000])]).outcome.unwrap();
    [(); 2].map(|()| {
        for sender in [BOB, CAROL] {
            venue.queue_script(sender, program, &[take(sender, Atoms(1))]);
            let script = [account(sender), get(b"k"), get(b"k"), get(b"k"), get(b"k")];
            let large = call(program, &script, Grant::default());
            let large = Call { gas_limit: Gas(3_000_000), late_gas_limit: Gas::ZERO, ..large };
            (0..150).for_each(|_| venue.queue(sender, large.clone()));
        }
        venue.queue_script(ALICE, program, &[spin(HEAVY)]);
        plan_next_block_then(&mut venue, |_| ());
        let settled = try_all(&mut venue);
        venue.seal_all();
        settled
    })
}

#[test]
fn receipts_that_are_large_only_in_their_plans_cost_nobody_a_boundary() {
    assert_eq!(settled_behind_receipts_planned_in_vain(), [303, 303]);
}

#[test]
fn large_receipts_leave_in_small_parts() {
    let mut venue = flooded_with_receipts();
    venue.seal_all();
    let boundary = venue.reach_boundary();
    let _hashing = venue.machine.apply(&Entry::Seal { boundary, calls: 100 });
    let mut sizes = Vec::new();
    while let Some(output) = venue.machine.take_output() {
        let mut note = |part: Chunk| sizes.push(part.item_bytes());
        let last = output.encode_in_parts(Output::PART_BYTES, &Workers::INLINE, &mut note);
        note(last);
    }
    assert!(sizes.iter().sum::<usize>() > 100 * 60_000);
    assert!(sizes.iter().all(|it| *it < 3 * Output::PART_BYTES), "{sizes:?}");
}

#[test]
fn an_owed_call_that_is_being_planned_in_haste_is_waited_for_and_not_run_again() {
    let mut venue = Venue::new(1);
    let program = venue.deploy(deploy(&[]));
    let heavy = call(program, &[spin(u32::MAX)], Grant::default());
    venue.queue(ALICE, Call { gas_limit: Gas(60_000_000), ..heavy });
    // A clock that ticks at each reading.
    static TICKS: AtomicU64 = AtomicU64::new(0);
    venue.machine.set_stopwatch(|| Duration::from_micros(TICKS.fetch_add(1, Relaxed)));
    let owed = [(); 3].map(|()| {
        venue.seal(0);
        venue.machine.plan().awaits_owed_head()
    });
    assert_eq!(owed, [false, false, true]);
    venue.reach_boundary();
    let plan = venue.machine.plan();
    std::thread::scope(|scope| {
        let planner = scope.spawn(|| plan.plan_owed_head());
        while !plan.is_at_head() && !planner.is_finished() {
            std::thread::yield_now();
        }
        venue.seal(1);
    });
    let cost = venue.machine.last_slow_block();
    assert!(cost.cpu_us > cost.settle_us, "the planner's result is used: {cost:?}");
}

#[test]
fn a_read_of_an_account_that_does_not_exist_is_planned_past() {
    for rules in [Rules(3), Rules::NEWEST] {
        let mut venue = Venue::under(rules, 2);
        let program = venue.deploy(deploy(&[]));
        venue.queue_script(BOB, program, &[account(AccountId(1_000)), spin(HEAVY)]);
        plan_next_block_then(&mut venue, |_| ());
        assert_eq!(try_all(&mut venue), 1);
        let receipt = &venue.seal(1)[0];
        assert!(receipt.outcome.is_ok() && receipt.late_gas == Gas::ZERO, "{receipt:?}");
    }
}

/// Each call computes much before its read and after it. Only one replica has planned it.
#[test]
fn no_account_that_opens_or_closes_after_the_boundary_leaves_settling_much_to_compute() {
    let viewer = |sees| {
        move |venue: &mut Venue| _ = venue.send(CAROL, [Op::SetViewer { viewer: ALICE, sees }])
    };
    let open = admin(Admin::OpenAccount { owners: vec![key(9)], deposit: FUNDS });
    let newcomer = |venue: &mut Venue| _ = venue.send(AccountId::VENUE, [open.clone()]);
    let closed = Revert::Refused(Reject::NotPermitted);
    type Change<'a> = &'a dyn Fn(&mut Venue);
    let cases: [(_, _, Change, _); 4] = [
        (CAROL, true, &viewer(true), None),
        (CAROL, true, &viewer(false), Some(closed)),
        (CAROL, false, &viewer(true), Some(Revert::OutOfLateGas)),
        (AccountId(5), false, &newcomer, None),
    ];
    for (case, (whose, was_open, meanwhile, revert)) in cases.into_iter().enumerate() {
        let [planned, unplanned] = [true, false].map(|is_planned| {
            let mut venue = Venue::new(3);
            let program = venue.deploy(deploy(&[]));
            viewer(was_open)(&mut venue);
            let script = [spin(HEAVY), account(whose).handled(), spin(HEAVY)];
            let call = call(program, &script, Grant::default());
            venue.queue(
                BOB,
                Call { gas_limit: Gas(60_000_000), late_gas_limit: Gas(9_000), ..call },
            );
            if is_planned {
                plan_next_block_then(&mut venue, meanwhile);
                assert_eq!(try_all(&mut venue), 1, "case {case}");
            } else {
                venue.seal_all();
                meanwhile(&mut venue);
                venue.reach_boundary();
            }
            venue.seal(1).remove(0)
        });
        assert_eq!(planned.outcome.as_ref().err(), revert.as_ref(), "case {case}");
        assert_eq!(planned, unplanned, "case {case}");
    }
}

/// Each sender's batch is heavy only while its account is untouched, which its first call ends.
fn wasteful_batches(venue: &mut Venue, calls: usize) -> impl Fn(&mut Venue, AccountId) + use<> {
    let program = venue.deploy(deploy(&[]));
    // It pays for the steps that it skips, so it needs little time.
    let skipped = "local.get 1 i32.eqz local.set 1 ".repeat(28);
    let body = format!("(local i32 i32) loop local.get 0 i32.eqz br_if 0 {skipped} br 0 end");
    let text = format!(r#"(module (memory (export "memory") 1) (func (export "call") {body}))"#);
    let target = Target::Deploy(wat::parse_str(text).unwrap().into());
    let endless = call_probe(venue.deploy(Call { target, ..deploy(&[]) }), &[], Grant::default());
    move |venue, sender| {
        venue.queue_script(sender, program, &[take(sender, Atoms(1))]);
        let heavy = call(program, &[account(sender), endless.clone()], Grant::default());
        let heavy = Call { gas_limit: Gas(250_000_000), late_gas_limit: Gas::ZERO, ..heavy };
        (0..calls).for_each(|_| venue.queue(sender, heavy.clone()));
        venue.queue_script(ALICE, program, &[spin(HEAVY)]);
    }
}

fn with_wasteful_batches(last_sender: u32) -> Venue {
    let mut venue = Venue::new(last_sender);
    let batch = wasteful_batches(&mut venue, 17);
    (2..=last_sender).for_each(|sender| batch(&mut venue, AccountId(sender)));
    venue
}

#[test]
fn wasteful_batches_of_a_few_customers_cost_nobody_a_boundary() {
    for customers in [1, 12] {
        let mut venue = with_wasteful_batches(1 + customers);
        plan_next_block_then(&mut venue, |_| ());
        assert_eq!(try_all(&mut venue), customers * 19);
    }
}

/// A known issue. The bystander's call behind the last batch should settle too.
#[test]
fn known_wasteful_batches_of_many_customers_cost_a_boundary() {
    let mut venue = with_wasteful_batches(1 + 16);
    plan_next_block_then(&mut venue, |_| ());
    assert!((12 * 19..16 * 19).contains(&try_all(&mut venue)));
}

/// A known issue. The call should settle without more computing, as it does under rules 4.
#[test]
fn known_new_viewer_defeats_planning_under_rules_3() {
    for (rules, settled) in [(Rules(3), 0), (Rules::NEWEST, 1)] {
        let mut venue = Venue::under(rules, 3);
        let program = venue.deploy(deploy(&[]));
        let call = call(program, &[account(CAROL).handled(), spin(HEAVY)], Grant::default());
        venue.queue(BOB, Call { late_gas_limit: Gas(9_000), ..call });
        let open = Op::SetViewer { viewer: ALICE, sees: true };
        plan_next_block_then(&mut venue, |venue| _ = venue.send(CAROL, [open]));
        assert_eq!(try_all(&mut venue), settled, "rules {rules}");
    }
}

#[test]
fn calls_that_are_heavy_only_in_their_plans_use_up_the_planners_just_once() {
    let mut venue = Venue::new(5);
    let batch = wasteful_batches(&mut venue, 17);
    let reruns = [(); 3].map(|()| {
        (2..=5).for_each(|sender| batch(&mut venue, AccountId(sender)));
        plan_next_block_then(&mut venue, |_| ());
        assert_eq!(try_all(&mut venue), 4 * 19);
        venue.seal_all();
        venue.machine.last_slow_block().reruns
    });
    assert_eq!(reruns, [16 + 3, 3, 0]);
}

thread_local!(static OVERTAKER: Cell<Option<Plan>> = const { Cell::new(None) });

/// Plans as if a second thread began the next call after each one, and finished first.
fn plan_out_of_order(venue: &mut Venue) {
    let plan = venue.machine.plan();
    while {
        OVERTAKER.set(Some(plan.clone()));
        plan.step()
    } {}
    OVERTAKER.take();
    venue.reach_boundary();
}

/// The calls that two blocks settle of six pairs. Each second one computes so many rounds, and then
/// much more if the first has written to a third program.
fn settled_of_pairs(before: u32) -> [usize; 2] {
    let mut venue = Venue::new(2);
    venue.machine.set_stopwatch(|| {
        OVERTAKER.take().inspect(|plan| _ = plan.step());
        Duration::ZERO
    });
    let trios = [(); 6].map(|()| [(); 3].map(|()| venue.deploy(deploy(&[]))));
    for [writer, reader, store] in trios {
        let in_store = |step| call_probe(store, &[step], Grant::default());
        // This value makes the digest odd.
        venue.queue_script(BOB, writer, &[in_store(set(b"k", &[0]))]);
        let script = [spin(before), in_store(get(b"k")), skip_if_odd(1), abort(""), spin(HEAVY)];
        venue.queue_script(BOB, reader, &script);
    }
    venue.seal_all();
    [false, true].map(|begins_with_reader| {
        _ = begins_with_reader && venue.machine.plan().step();
        plan_out_of_order(&mut venue);
        let count = try_all(&mut venue);
        if let Trial::Stopped(Some(overrun)) =
            venue.machine.try_settle(Allowance::Trial(gas::LATE_MAX))
        {
            let boundary = venue.reach_boundary();
            venue.apply(Entry::Overran { boundary, overrun });
        }
        venue.seal(count).len()
    })
}

#[test]
fn calls_that_are_heavy_after_another_programs_write_end_only_one_block() {
    // The first relies on its read, and the second parks there.
    assert_eq!([0, 30_000].map(settled_of_pairs), [[1, 11]; 2]);
}

#[test]
#[should_panic(expected = "the first pair has ended its block")]
fn known_call_that_is_heavy_after_another_programs_write_costs_a_boundary() {
    assert_eq!(settled_of_pairs(0), [12, 0], "the first pair has ended its block");
}

#[test]
fn sub_accounts_are_restrained_for_their_familys_waste() {
    let mut venue = Venue::new(2);
    venue.send(BOB, [Op::OpenSubAccount("desk".into())]);
    venue.accepts(AccountId::VENUE, admin(Admin::Deposit { account: CAROL, amount: FUNDS }));
    let batch = wasteful_batches(&mut venue, 2);
    let reruns = [BOB, CAROL].map(|sender| {
        batch(&mut venue, sender);
        venue.settle();
        venue.machine.last_slow_block().reruns
    });
    assert_eq!(reruns, [2, 0]);
}
