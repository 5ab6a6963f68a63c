//! Settling's shortcuts change no result, and save the work that they are meant to.
//!
//! The reference model's tests compare small blocks with the plain interpreter. Blocks here are crowded,
//! and their programs' memory is all but full.

use crate::{schedules::assert_replays, venue::*};
use kestrel_examples::probe::*;
use kestrel_machine::{Allowance, BlockWork, Cause, Question, Trial};
use kestrel_types::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const SENDERS: u32 = 12;
const ALL: Grant = Grant { spend: FUNDS, trade: true };

fn queue(venue: &mut Venue, sender: AccountId, program: AccountId, steps: &[Step]) {
    let (gas_limit, late_gas_limit) = (Gas(2_000_000), Gas(1_000_000));
    venue.queue(sender, Call { gas_limit, late_gas_limit, ..call(program, steps, ALL) });
}

fn ladder(orders: u64) -> Vec<Op> {
    let quotes = (0..orders).map(|id| limit(id, Side::Buy, MARK - 1 - id as u32 % 20, 1));
    [Op::CancelAll { market: None }].into_iter().chain(quotes).collect()
}

fn random_step(random: &mut ChaCha8Rng, sender: AccountId) -> Step {
    let key = &[b'k', random.random_range(0..6)];
    let counter = &[b'c', random.random_range(0..3)];
    let amount = *[Atoms(1), Atoms(7), Atoms(7), Atoms(FUNDS.0 / 9)].choose(random).unwrap();
    match random.random_range(0..33) {
        0..5 => get(key),
        5..8 => store_digest(key),
        8..11 => set(key, &vec![1; *[0, 16, 300, 1_100, 9_000].choose(random).unwrap()]),
        11 => delete(key),
        12..16 => add(counter, &[random.random_range(-2..4)]),
        16 => add(key, &[1]).handled(),
        17..19 => host(abi::Op::Tally, counter, &random.random_range(-1..2_i128).to_le_bytes()),
        19 => [get(counter), delete(counter), cash()].choose(random).unwrap().clone(),
        20..23 => take(sender, amount),
        23..25 => pay(sender, amount).handled(),
        25 => require_margin(sender, amount),
        26 => emit(key),
        27 => abort("no"),
        28 => measure(random.random()).handled(),
        29 => trade(&ladder(150)),
        32 => trade(&[immediate(Side::Sell, MARK - 5, 40), limit(3, Side::Buy, MARK - 9, 1)])
            .handled(),
        30 => orders(sender, &[immediate(Side::Sell, MARK - 5, 3)]).handled(),
        _ => skip_if_odd(1),
    }
}

fn random_steps(random: &mut ChaCha8Rng, sender: AccountId, callee: AccountId) -> Vec<Step> {
    let [mut steps, later] = [(); 2].map(|()| {
        Vec::from_iter((0..random.random_range(1..5)).map(|_| random_step(random, sender)))
    });
    steps.extend(match random.random_range(0..16) {
        0..3 => Some(scripted(&later, Ending::Return)),
        3 => Some(scripted(&later, Ending::Retry)),
        4 => Some(deferred(&later)),
        5 => Some(call_probe(callee, &later, ALL)),
        6 => Some(call_probe(callee, &[deferred(&later)], ALL)),
        _ => None,
    });
    steps
}

/// A venue that has run a random log with no planning.
fn crowded_history(seed: u64) -> Venue {
    let (mut venue, mut random) = (Venue::new(SENDERS), ChaCha8Rng::seed_from_u64(seed));
    let programs = [(); 3].map(|()| venue.deploy(deploy(&[])));
    for number in 0..1_024_u16 {
        let sender = [ALICE, BOB][usize::from(number % 2)];
        queue(&mut venue, sender, programs[0], &[set(&number.to_be_bytes(), &[0; 16 << 10])]);
    }
    queue(&mut venue, ALICE, programs[0], &[delete(&[0, 0])]);
    venue.settle();
    for _ in 0..4 {
        for _ in 0..400 {
            let sender = AccountId(random.random_range(1..=SENDERS));
            let steps = random_steps(&mut random, sender, programs[2]);
            queue(&mut venue, sender, *programs.choose(&mut random).unwrap(), &steps);
            match random.random_range(0..60) {
                0 => _ = venue.send(sender, [Op::Withdraw(Atoms(FUNDS.0 / 4).into())]),
                1 => {
                    let at = venue.machine.head().time + Millis(1_500);
                    venue.send(sender, [Op::ExpireCall { call: Some(venue.last_call()), at }]);
                }
                _ => {}
            }
        }
        let (boundary, mut calls) = (venue.reach_boundary(), 0);
        for _ in 0..3 {
            calls = random.random_range(calls..=venue.due);
            venue.apply(Entry::Settle { boundary, calls });
        }
        venue.seal(random.random_range(calls..=venue.due));
    }
    venue
}

impl Venue {
    fn last_call(&self) -> CallId {
        match self.feed.updates.last().unwrap().1.events[0] {
            Event::Queued { call, .. } => call,
            _ => panic!("no call was just queued"),
        }
    }
}

/// The log's counts are those of a successor, to which the leader's last reports never got.
#[test]
fn a_leader_that_planned_and_tried_more_than_the_log_keeps_ends_with_the_same_results() {
    let seeds = std::env::var("KESTREL_SEED_COUNT").map_or(6, |count| count.parse().unwrap());
    let (mut quiet, mut reruns, mut reverts) = (0, 0, Vec::new());
    for seed in 0..seeds {
        println!("seed {seed}");
        let (venue, mut random) = (crowded_history(seed), ChaCha8Rng::seed_from_u64(seed));
        let mut last_seal = None;
        for steps_max in [usize::MAX, random.random_range(0..400)] {
            assert_replays(&venue, |machine, _| {
                let Some(boundary) = machine.open_boundary() else { return };
                if last_seal.replace(boundary) != Some(boundary) {
                    quiet += machine.last_work().quiet;
                    reruns += machine.last_work().reruns;
                    (0..steps_max).take_while(|_| machine.plan().step()).for_each(drop);
                    // What is planned once settling has begun, settling lists itself.
                    machine.try_settle(Allowance::Trial(Gas(20_000)));
                    while machine.plan().long_step() {}
                }
                let allowance = Allowance::Trial(Gas(1 << random.random_range(16..28)));
                while machine.try_settle(allowance) == Trial::Settled {}
            });
        }
        reverts.extend(venue.feed.receipts().skip(1_100).filter_map(|it| it.outcome.clone().err()));
    }
    assert!(quiet > 2_400 * seeds as u32 && reruns > 20 * seeds as u32, "{quiet} {reruns}");
    let refusals = [Reject::MemoryFull, Reject::MarginShort, Reject::AmountOutOfRange];
    for revert in refusals.map(Revert::Refused).into_iter().chain([Revert::Expired]) {
        assert!(reverts.contains(&revert), "no {revert:?}");
    }
}

/// Plans and settles a hundred calls of one program, all of which must commit.
fn work_of(steps: impl Fn(AccountId) -> Vec<Step>) -> (AccountId, BlockWork) {
    let mut venue = Venue::new(SENDERS);
    let program = venue.deploy(deploy(&[]));
    for sender in (0..100).map(|number| AccountId(1 + number % SENDERS)) {
        queue(&mut venue, sender, program, &steps(sender));
    }
    assert!(venue.settle().iter().all(|receipt| receipt.outcome.is_ok()));
    (program, venue.machine.last_work().clone())
}

#[test]
fn loans_settle_from_the_planners_agenda_alone_whatever_their_keys() {
    for name in [&b""[..], b"debts/by-borrower/", &[0xa7; 60]] {
        let (_, work) = work_of(|sender| {
            let own = [name, &sender.0.to_le_bytes()].concat();
            vec![get(&own), store_digest(&own), take(sender, Atoms(5)), add(name, &[5, 1])]
        });
        assert_eq!((work.listed, work.quiet, work.messages), (100, 100, 0), "{name:?}");
    }
}

#[test]
fn a_script_sends_no_message_for_storage_transfers_trades_or_its_own_figures() {
    let (_, work) = work_of(|sender| {
        let deposit = [
            measure(true),
            get(b"shares"),
            take(sender, Atoms(5)),
            pay(sender, Atoms(1)),
            limit_loss(FUNDS),
            trade(&[Op::CancelAll { market: None }, immediate(Side::Sell, MARK, 1)]),
            measure(false),
            set(b"shares", b"more"),
            delete(b"queue"),
        ];
        vec![scripted(&deposit, Ending::Return)]
    });
    // Each is parked at its first.
    assert_eq!((work.messages, work.detours), (100, vec![]));
}

#[test]
fn scripts_that_update_one_ledger_need_no_interpreter_even_in_their_first_block() {
    for spins in [0, 10_000] {
        let (_, work) = work_of(|sender| {
            let update = [get(b"ledger"), measure(true), set(b"ledger", &sender.0.to_le_bytes())];
            vec![spin(spins), scripted(&update, Ending::Return)]
        });
        assert_eq!(work.detours.len(), 0, "{spins}");
        // The first waits for its figures, and the others at the ledger.
        assert!(work.messages <= 1, "{} with {spins}", work.messages);
    }
}

#[test]
fn a_script_that_changes_its_mind_and_resumes_a_program_which_planning_has_freed_runs_again() {
    use abi::script::Code;
    let bytes = |words: &[u16]| Vec::from_iter(words.iter().flat_map(|it| it.to_le_bytes()));
    // Three requests of 14 bytes, and then zeroes. The second is copied over the third.
    let requests = [abi::Op::Measure, abi::Op::Emit, abi::Op::Return];
    let mut memory = bytes(&requests.map(|op| [op as u16, 48, 4, 0, 0, 0, 0]).concat());
    memory.resize(80, 0);
    let ask = |request| [Code::Host as u16, 64, request, 0, 0];
    let code = bytes(&[ask(0), [Code::Copy as u16, 28, 14, 14, 0], ask(28)].concat());
    let mut venue = Venue::new(2);
    let program = venue.deploy(deploy(&[]));
    let steps =
        [take(BOB, Atoms(3)), host(abi::Op::Script, &code, &memory), set(b"resumed", b"yes")];
    queue(&mut venue, BOB, program, &steps);
    venue.settle();
    assert_eq!(venue.storage(program, b"resumed").unwrap(), b"yes");
    assert_replays(&venue, |_, _| ());
}

#[test]
fn a_planner_takes_a_programs_light_calls_in_rows_and_its_heavy_ones_singly() {
    let steps_for = |gas_limit| {
        let mut venue = Venue::new(2);
        let program = venue.deploy(deploy(&[]));
        let count = call(program, &[get(b"n"), store_digest(b"n")], ALL);
        let count = Call { gas_limit, late_gas_limit: Gas::ZERO, ..count };
        (0..64).for_each(|_| venue.queue(BOB, count.clone()));
        venue.seal_all();
        (0..).take_while(|_| venue.machine.plan().long_step()).count()
    };
    assert_eq!([Gas(500_000), Gas(20_000_000)].map(steps_for), [4, 64]);
}

#[test]
fn each_call_that_needs_the_interpreter_is_told_why() {
    let cause = |steps: &[Step]| {
        let (program, mut work) = work_of(|_| steps.to_vec());
        (program, work.detours.pop().unwrap().cause)
    };
    assert_eq!(cause(&[measure(true)]).1, Cause::Waited(Question::Valuation));
    assert_eq!(cause(&[trade(&ladder(1))]).1, Cause::Waited(Question::Trade));
    assert_eq!(cause(&[scripted(&[measure(true)], Ending::Retry)]).1, Cause::ScriptRetried);
    assert_eq!(cause(&[scripted(&[measure(true)], Ending::Resume)]).1, Cause::ScriptResumedProgram);
    assert_eq!(cause(&[pay(BOB, FUNDS).handled()]).1, Cause::WrongGuess(Question::Margin));
    let (program, why) = cause(&[get(b"total"), add(b"total", &[1])]);
    assert_eq!(why, Cause::Waited(Question::Key(program, b"total".into())));
}

#[test]
fn deposits_without_a_script_wait_at_the_total_and_do_not_run_again() {
    let (_, work) = work_of(|sender| {
        vec![get(b"total"), cash(), take(sender, Atoms(5)), store_digest(b"total")]
    });
    assert_eq!(work.reruns, 0);
}

#[test]
fn light_calls_between_scripts_wait_for_the_ledger_and_do_not_run_again() {
    let (_, work) = work_of(|sender| match sender.0 % 2 {
        0 => vec![get(b"ledger"), store_digest(&sender.0.to_le_bytes())],
        _ => vec![scripted(&[measure(true), set(b"ledger", b"more")], Ending::Return)],
    });
    assert_eq!(work.reruns, 0);
}

#[test]
fn light_calls_stop_guessing_at_a_ledger_that_several_parked_programs_have_read() {
    let (_, work) = work_of(|sender| match sender.0 % 2 {
        0 => vec![get(b"ledger"), store_digest(&sender.0.to_le_bytes())],
        _ => vec![get(b"ledger"), measure(true), store_digest(b"ledger")],
    });
    assert_eq!(work.reruns, 3);
}

#[test]
fn a_call_into_another_program_waits_for_its_totals_and_not_its_settings_whatever_their_keys() {
    for [setting, total] in [[&b"s"[..], b"t"], [b"settings", b"totals/all"]] {
        let mut venue = Venue::new(SENDERS);
        let [outer, inner] = [(); 2].map(|()| venue.deploy(deploy(&[])));
        let mut work_after = |key| {
            for _ in 0..8 {
                let read = call_probe(inner, &[get(key)], ALL);
                queue(&mut venue, BOB, outer, &[spin(10_000), read]);
                queue(&mut venue, BOB, inner, &[get(total), store_digest(total)]);
            }
            venue.seal_all();
            // In rows, all of the first program's calls are planned before the second's.
            while venue.machine.plan().long_step() {}
            venue.seal_all();
            let work = venue.machine.last_work();
            (work.reruns, work.detours.len())
        };
        assert_eq!([work_after(setting), work_after(total)], [(0, 0), (0, 7)], "{total:?}");
    }
}
