//! When a deferred script runs, and as whom. The expected order is worked out here, from the rule alone.

use kestrel_examples::probe::{self, Ending, Step, abi};
use kestrel_program_test::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

struct World {
    venue: Venue,
    sender: AccountId,
    /// One for each depth.
    probes: [AccountId; 4],
}

impl World {
    fn new() -> Self {
        let mut venue = Venue::new();
        let sender = venue.open_account(Atoms(1 << 50));
        let probes = [(); 4].map(|()| venue.deploy(sender, probe::WASM, &Vec::<Step>::new()));
        Self { venue, sender, probes }
    }

    fn run(&mut self, steps: &[Step]) -> Receipt {
        let grant = Grant { spend: Atoms(100), trade: true };
        self.venue.call(self.sender, self.probes[0], &steps, grant)
    }
}

/// Events by the depth of their program.
type Events = Vec<(usize, u32)>;

/// Some steps of one program, and what they must give.
#[derive(Default)]
struct Drawn {
    steps: Vec<Step>,
    now: Events,
    /// At the end of this program, and at that of its caller.
    at_end: Events,
    at_callers_end: Events,
}

fn draw(random: &mut StdRng, probes: &[AccountId; 4], depth: usize, is_script: bool) -> Drawn {
    let mut drawn = Drawn::default();
    for _ in 0..random.random_range(1..5) {
        let word: u32 = random.random();
        let emit = probe::emit(&word.to_le_bytes());
        match random.random_range(0..7) {
            0..2 => {
                drawn.steps.push(probe::deferred(&[emit]));
                let list = if depth == 0 { &mut drawn.at_end } else { &mut drawn.at_callers_end };
                list.push((depth, word));
            }
            2..4 if depth < 3 => {
                let callee = draw(random, probes, depth + 1, false);
                let call = probe::call_probe(probes[depth + 1], &callee.steps, Grant::default());
                drawn.steps.push(call);
                drawn.now.extend(callee.now.into_iter().chain(callee.at_end));
                drawn.at_end.extend(callee.at_callers_end);
            }
            4 if !is_script => {
                let script = draw(random, probes, depth, true);
                let ending = if random.random() { Ending::Retry } else { Ending::Resume };
                drawn.steps.push(probe::scripted(&script.steps, ending));
                if ending == Ending::Resume {
                    drawn.now.extend(script.now);
                    drawn.at_end.extend(script.at_end);
                    drawn.at_callers_end.extend(script.at_callers_end);
                }
            }
            _ => {
                drawn.steps.push(emit);
                drawn.now.push((depth, word));
            }
        }
    }
    drawn
}

#[test]
fn deferred_scripts_run_in_order_when_the_caller_ends_unless_a_retry_undid_them() {
    let mut world = World::new();
    for seed in 0..300 {
        let drawn = draw(&mut StdRng::seed_from_u64(seed), &world.probes, 0, false);
        let receipt = world.run(&drawn.steps);
        assert_eq!(output::<Vec<probe::Seen>>(&receipt).len(), drawn.steps.len(), "seed {seed}");
        let due = drawn.now.iter().chain(&drawn.at_end);
        let due =
            due.map(|&(depth, word)| (world.probes[depth], word.to_le_bytes().to_vec().into()));
        assert_eq!(receipt.events, Vec::from_iter(due), "seed {seed}");
    }
}

#[test]
fn a_deferred_script_acts_as_its_own_program_without_a_grant_and_can_revert_the_call() {
    let mut world = World::new();
    let World { sender, probes: [first, second, _, _], .. } = world;
    let paying = probe::deferred(&[probe::pay(sender, Atoms(7))]);
    let callee = probe::call_probe(second, &[paying], Grant::default());
    let steps = [callee, probe::take(sender, Atoms(7))];
    assert_eq!(world.run(&steps).outcome, Err(Revert::Refused(Reject::CashShort)));
    assert_eq!(world.venue.cash(first), Atoms::ZERO);

    let taking = probe::deferred(&[probe::take(sender, Atoms(7))]);
    assert_eq!(world.run(&[taking]).outcome, Err(Revert::Refused(Reject::NotPermitted)));
}

#[test]
fn a_deferred_script_cannot_go_on_to_other_code() {
    let mut world = World::new();
    let retry = [abi::script::Code::RetryIf as u16, 0, 0, 0, 0].map(u16::to_le_bytes).concat();
    let wrong = [
        vec![probe::deferred(&[probe::call_probe(world.probes[1], &[], Grant::default())])],
        vec![probe::deferred(&[probe::host(abi::Op::Return, &[], &[])])],
        vec![probe::deferred(&[probe::deferred(&[])])],
        vec![probe::deferred(&[probe::scripted(&[], Ending::Resume)])],
        vec![probe::host(abi::Op::Defer, &retry, &[0; 16])],
        vec![probe::deferred(&[]); abi::script::DEFERRED_MAX + 1],
    ];
    for steps in wrong {
        let outcome = world.run(&steps).outcome;
        assert!(
            matches!(&outcome, Err(Revert::Trapped(text)) if text.starts_with("E23")),
            "{outcome:?}"
        );
    }
}

#[test]
fn a_tally_that_comes_to_zero_is_deleted_and_an_addition_is_not() {
    let mut world = World::new();
    let statuses = [abi::Op::Tally, abi::Op::Add].map(|op| {
        let add = |amounts: [i128; 2]| {
            probe::host(op, b"n", amounts.map(i128::to_le_bytes).as_flattened())
        };
        let steps = [add([2, 1]), add([-2, 0]), probe::get(b"n"), add([0, -1]), probe::get(b"n")];
        let seen: Vec<probe::Seen> = output(&world.run(&steps));
        [seen[2].status, seen[4].status]
    });
    assert_eq!(statuses, [[0, abi::NONE], [0, 0]]);
}
