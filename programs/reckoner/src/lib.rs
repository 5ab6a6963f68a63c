//! Works out sums with the script library, ahead of time or at once, for that library's tests.

#![no_std]

extern crate alloc;

use kestrel_example_messages::reckoner::{Step, Sum};
use kestrel_program::math::Round;
use kestrel_program::script::{self, Bytes, Cell, Num, either, rarely};
use kestrel_program::{Context, read};

const PAIR: Cell<(Num, Num)> = Cell::new(b'p');

kestrel_program::program!(init, call);

fn init(_: &Context, (): ()) {}

fn call(context: &Context, sum: Sum) {
    let work = || {
        let mut list: alloc::vec::Vec<Num> = sum.given.iter().map(|&it| it.into()).collect();
        for step in &sum.steps {
            list.push(take(context, step, &list));
        }
        list[list.len() - 1]
    };
    if sum.scripted { script::finish(work) } else { script::leave(work()) }
}

fn take(context: &Context, step: &Step, list: &[Num]) -> Num {
    let at = |place: u16| list[usize::from(place)];
    match *step {
        Step::Add(a, b) => at(a) + at(b),
        Step::Sub(a, b) => at(a) - at(b),
        Step::Min(a, b) => at(a).min(at(b)),
        Step::Max(a, b) => at(a).max(at(b)),
        Step::MulDiv { a, b, divisor, up } => {
            at(a).mul_div(at(b), at(divisor), if up { Round::Up } else { Round::Down })
        }
        Step::Compare(a, b) => {
            let (a, b) = (at(a), at(b));
            a.below(b).select(1, 0) + a.equals(b).select(2, 0) + (!a.at_most(b)).select(4, 0)
        }
        Step::Narrow(a) => Bytes::from([7u8.into(), at(a).i64()]).signed_at(1, 8),
        Step::Swap(a, b) => PAIR.update(|pair| {
            let (first, second) = core::mem::replace(pair, (at(a), at(b)));
            first - second
        }),
        Step::Either { condition, ref steps } => {
            let arm = |place: usize| take(context, &steps[place], list);
            either(at(condition).above(0), || arm(0), || arm(1))
        }
        Step::Rarely(a) if rarely(at(a).above(0)) => (2 * at(a).get()).into(),
        Step::Rarely(a) => at(a),
        Step::Require(a) => {
            script::require(at(a).above(0), "it is not positive");
            at(a)
        }
        Step::TryTake(a) => script::try_take(context.sender, at(a)).select(1, 0),
        Step::Put(a) => {
            let field = Bytes::from([at(a).i64()]);
            script::when(at(a).above(0), || field.put(0, 7u64.into()));
            field.signed_at(0, 8)
        }
        Step::Look(a) => at(a).get().into(),
        Step::Cash => read::cash().into(),
    }
}
