//! The library's numbers give what plain Rust does, whether they end a call in a script or run at once.

use kestrel_examples::reckoner::{Step, Sum, WASM};
use kestrel_examples::{hedger, probe::abi};
use kestrel_program_test::*;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

struct Reckoner {
    venue: Venue,
    sender: AccountId,
    program: AccountId,
}

impl Reckoner {
    fn new() -> Self {
        let mut venue = Venue::new();
        let sender = venue.open_account(Atoms(1 << 50));
        let program = venue.deploy(sender, WASM, &());
        Self { venue, sender, program }
    }

    fn run(&mut self, given: &[i128], steps: &[Step], scripted: bool) -> Receipt {
        let sum = Sum { given: given.to_vec(), steps: steps.to_vec(), scripted };
        self.venue.call(self.sender, self.program, &sum, Grant::default())
    }
}

/// A step in plain Rust, or none if it reverts.
fn take(step: &Step, list: &[i128], pair: &mut (i128, i128)) -> Option<i128> {
    let at = |place: u16| list[usize::from(place)];
    match *step {
        Step::Add(a, b) => at(a).checked_add(at(b)),
        Step::Sub(a, b) => at(a).checked_sub(at(b)),
        Step::Min(a, b) => Some(at(a).min(at(b))),
        Step::Max(a, b) => Some(at(a).max(at(b))),
        Step::MulDiv { a, b, divisor, up } => {
            let sum = abi::MulDiv { a: at(a), b: at(b), divisor: at(divisor), round_up: up.into() };
            sum.result()
        }
        Step::Compare(a, b) => Some(1 << (at(a).cmp(&at(b)) as i32 + 1)),
        Step::Narrow(a) => i64::try_from(at(a)).ok().map(i128::from),
        Step::Swap(a, b) => {
            let (first, second) = std::mem::replace(pair, (at(a), at(b)));
            first.checked_sub(second)
        }
        Step::Either { condition, ref steps } => {
            take(&steps[usize::from(at(condition) <= 0)], list, pair)
        }
        Step::Rarely(a) => at(a).checked_mul(1 + i128::from(at(a) > 0)),
        Step::Require(a) => (at(a) > 0).then_some(at(a)),
        Step::TryTake(_) | Step::Look(_) | Step::Cash | Step::Put(_) => {
            unreachable!("they are never drawn")
        }
    }
}

fn any_step(random: &mut StdRng, count: u16, depth: u32) -> Step {
    // The newest number is often used, so that most steps bear on the last.
    let [a, b, c] = [count - 1, random.random_range(0..count), random.random_range(0..count)];
    match random.random_range(0..30) {
        0..5 => Step::Add(a, b),
        5..9 => Step::Sub(b, a),
        9 => Step::Min(a, b),
        10 => Step::Max(b, a),
        11..13 => Step::MulDiv { a, b, divisor: c, up: random.random() },
        13 => Step::Compare(a, b),
        14 => Step::Narrow(a),
        15..19 => Step::Swap(a, b),
        19 => Step::Rarely(c),
        20 if depth > 0 => Step::Require(c),
        _ if depth == 3 => Step::Add(a, c),
        _ => Step::Either {
            condition: b,
            steps: vec![any_step(random, count, depth + 1), any_step(random, count, depth + 1)],
        },
    }
}

#[test]
fn random_sums_with_branches_storage_and_retries_come_out_as_in_plain_rust() {
    let (mut reckoner, mut stored, mut committed) = (Reckoner::new(), (0, 0), 0);
    for seed in 0..600 {
        let random = &mut StdRng::seed_from_u64(seed);
        let edges = [0, 1, -1, i64::MAX.into(), i64::MIN.into(), i128::MAX, i128::MIN];
        let mut list = Vec::from_iter((0..4).map(|_| i128::from(random.random::<i32>())));
        list.insert(0, *edges.choose(random).unwrap());
        let steps =
            Vec::from_iter((5..random.random_range(6..20)).map(|count| any_step(random, count, 0)));
        let receipt = reckoner.run(&list, &steps, seed % 3 != 0);

        let mut pair = stored;
        let ends =
            steps.iter().all(|step| take(step, &list, &mut pair).map(|it| list.push(it)).is_some());
        let expected = ends.then(|| list[list.len() - 1]);
        assert_eq!(
            kestrel_examples::output(&receipt),
            expected,
            "seed {seed}: {:?}",
            receipt.outcome
        );
        (stored, committed) = if ends { (pair, committed + 1) } else { (stored, committed) };
    }
    assert!((200..500).contains(&committed), "{committed} sums committed");
}

#[test]
fn an_ending_that_is_too_long_for_a_script_runs_all_the_same() {
    let steps = Vec::from_iter((0..4_200).map(|count| Step::Add(count, 0)));
    assert_eq!(output::<i128>(&Reckoner::new().run(&[3], &steps, true)), 3 * 4_201);
}

#[test]
fn a_step_that_cannot_be_noted_down_says_so() {
    let mut reckoner = Reckoner::new();
    for (mistake, advice) in
        [(Step::Look(0), "only under `rarely`"), (Step::Cash, "`script` module's")]
    {
        let outcome = reckoner.run(&[1], std::slice::from_ref(&mistake), true).outcome;
        assert!(
            matches!(&outcome, Err(Revert::Aborted(why)) if why.contains(advice)),
            "{outcome:?}"
        );
        assert!(reckoner.run(&[1], &[mistake], false).outcome.is_ok());
    }
}

#[test]
fn a_plain_integer_is_put_in_its_turn_and_only_if_its_branch_is_taken() {
    let mut reckoner = Reckoner::new();
    for scripted in [true, false] {
        let put = |it| output::<i128>(&reckoner.run(&[it], &[Step::Put(0)], scripted));
        assert_eq!([0, -3, 5].map(put), [0, -3, 7]);
    }
}

#[test]
fn a_refused_take_is_an_answer_to_whoever_tries() {
    let Reckoner { mut venue, sender, program } = Reckoner::new();
    for scripted in [true, false] {
        let before = venue.cash(program);
        let taken = [0, 60, 101].map(|amount| {
            let sum = Sum { given: vec![amount], steps: vec![Step::TryTake(0)], scripted };
            let grant = Grant { spend: Atoms(100), trade: false };
            output::<i128>(&venue.call(sender, program, &sum, grant))
        });
        assert_eq!((taken, venue.cash(program) - before), ([1, 1, 0], Atoms(60)));
    }
}

#[test]
fn the_guides_maker_rests_its_quotes_hedges_their_fills_and_survives_refusals() {
    let source = include_str!("../../../programs/hedger/src/lib.rs");
    let shown = &source[source.find("use alloc").unwrap()..];
    assert!(include_str!("../../../docs/programs/guide.md").contains(shown));

    for crossed in [25, 0, -25i64] {
        let mut venue = Venue::new();
        let [quoted, hedge] = [(); 2].map(|()| venue.list_market(Ticks(1_000)));
        let [owner, maker] = [(); 2].map(|()| venue.open_account(Atoms(1 << 50)));
        let program = venue.deploy(owner, hedger::WASM, &());
        venue.admin(Admin::Deposit { account: program, amount: Atoms(1 << 30) });
        if crossed != 0 {
            let (side, price) = if crossed > 0 { (Side::Sell, 990) } else { (Side::Buy, 1_010) };
            venue.place(maker, quoted, side, crossed.unsigned_abs(), price);
        }
        let quote = |venue: &mut Venue| {
            venue.call(owner, program, &(quoted.0, hedge.0, 100u32), Grant::default())
        };
        if crossed != 0 {
            let unhedged = Err(Revert::Aborted("the hedge did not fill".into()));
            assert_eq!(quote(&mut venue).outcome, unhedged);
        }
        venue.place(maker, hedge, Side::Buy, 100, 995);
        venue.place(maker, hedge, Side::Sell, 100, 1_005);
        assert_eq!(output::<(i64, u32)>(&quote(&mut venue)), (crossed, 0));
        let positions = venue.account(program).positions;
        let lots =
            |market| positions.iter().find(|it| it.market == market).map_or(0, |it| it.lots.0);
        assert_eq!([quoted, hedge].map(lots), [crossed, -crossed]);

        venue.admin(Admin::SetLimits(Limits { open_orders_max: 150, ..Limits::default() }));
        assert_eq!(output::<(i64, u32)>(&quote(&mut venue)), (0, 50));
        assert_eq!(venue.orders(program).len(), 150);
    }
}
