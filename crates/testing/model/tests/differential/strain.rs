//! Histories that go where usual ones seldom do: to the end of every budget, through few client ids, and through
//! thousands of repeats at the largest size.

use crate::generate::{Mix, World, history, history_after, history_with};
use crate::limits::{MARKET, RICH, order, venue};
use crate::script::{Step, Writer};
use kestrel_examples::probe;
use kestrel_types::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::ops::Range;

const MIX: Mix = Mix { size: 1, admin: 2, extreme: 1, calls: 8, restores: 0 };

/// Half stay under rules 5 or 6, where engines are compared only with each other.
fn under_either_rules(mut steps: Vec<Step>, seed: u64) -> Vec<Step> {
    steps.extend((seed / 5 % 2 == 1).then_some(Step::Activate(Rules(5 + seed as u32 / 10 % 2))));
    steps
}

/// Two traders and a program in one market that holds takers. Every order has one of eight client ids.
struct SmallWorld {
    log: Writer,
    random: ChaCha8Rng,
}

impl SmallWorld {
    const PROGRAM: AccountId = AccountId(3);

    fn history(seed: u64, act: fn(&mut Self)) -> Vec<Step> {
        let mut world = Self { log: venue(2), random: ChaCha8Rng::seed_from_u64(seed) };
        world.log.admin(Admin::HoldTakers { market: MARKET, holds: true });
        world.log.ops(1, [Op::Call(probe::deploy(&[]).into())]);
        (0..20).for_each(|_| _ = world.log.close(100, 1));
        world.log.admin(Admin::Deposit { account: Self::PROGRAM, amount: Atoms(RICH) });
        for _ in 0..80 {
            world.log.mark(world.random.random_range(980..1_020));
            (0..world.random.random_range(0..8)).for_each(|_| act(&mut world));
            world.log.close(100, u32::MAX);
        }
        world.log.steps
    }

    fn order(&mut self, side: Side, prices: Range<u64>) -> Order {
        let [id, price, lots] = [0..8, prices, 1..5].map(|it| self.random.random_range(it));
        order(id, side, price, lots)
    }

    fn sweep(&mut self) {
        let bids = [(); 3].map(|()| Op::place(self.order(Side::Buy, 900..950)));
        let owners = Manage::CancelAll { market: None }.of(Self::PROGRAM);
        match self.random.random_range(0..4) {
            0 => {
                let call = probe::call(Self::PROGRAM, &[probe::trade(&bids)], Grant::default());
                self.log.ops(1, [Op::Call(call.into())]);
            }
            1 => self.log.ops(1, [owners]),
            2 => self.log.ops(2, bids.into_iter().take(1)),
            _ => self.log.ops(2, [Op::CancelAll { market: None }]),
        }
    }

    fn stop(&mut self) -> (Order, OrderExtras) {
        let trigger = Some(Trigger::Stop(Ticks(self.random.random_range(970..990))));
        let order = Order { reduce_only: true, ..self.order(Side::Sell, 990..1_020) };
        (order, OrderExtras { tag: None, trigger })
    }

    fn tangle(&mut self) {
        let (bid, stops) = (self.order(Side::Buy, 960..1_020), [self.stop(), self.stop()]);
        let [entry, exit, other] = [bid, stops[0].0, stops[1].0].map(|it| it.client_id);
        let bracket =
            Bracket { market: MARKET, side: bid.side, entry, exit, other_exit: Some(other) };
        let (name, (order, extras)) = (OrderRef::Id(other), stops[0]);
        let stops = stops.map(|(order, extras)| Op::Place { order, extras: Some(extras.into()) });
        let (who, ops) = match self.random.random_range(0..10) {
            0..4 => (1, [[Op::Bracket(bracket.into()), Op::place(bid)], stops].concat()),
            4 => (2, vec![Op::cancel(entry), Op::place(bid)]),
            5 | 6 => (2, vec![Op::cancel(entry), Op::place(self.order(Side::Sell, 990..1_010))]),
            _ => (1, vec![Op::cancel(exit), Op::Supersede(Modify { name, order, extras }.into())]),
        };
        self.log.ops(who, ops);
    }
}

#[test]
fn sweeps_that_share_a_blocks_few_removals() {
    let history = |seed| {
        let budgets = Step::ShrinkBudgets(3 + (seed % 7) as u16);
        under_either_rules(
            [vec![budgets], SmallWorld::history(seed, SmallWorld::sweep)].concat(),
            seed,
        )
    };
    crate::agree_on(history, 0..60, "Removed:CancelAll Committed");
}

#[test]
fn budgets_of_under_ten() {
    let history = |seed: u64| {
        let mut steps = match seed % 7 {
            0 => history_with(World::brackets_act, seed, MIX),
            1 => history_with(World::owners_act, seed, MIX),
            2 => history_with(World::customers_act, seed, MIX),
            3 => history_after(World::fall_into_debt, seed, Mix { extreme: 0, ..MIX }),
            _ => history(seed, MIX),
        };
        steps.insert(0, Step::ShrinkBudgets(1 + (seed % 9) as u16));
        under_either_rules(steps, seed)
    };
    crate::agree_on(history, 0..80, "Removed:CancelAll Triggered Liquidated Takeover Committed");
}

#[test]
fn stops_and_brackets_under_budgets_of_one_and_two() {
    let history = |seed: u64| {
        let mut steps = match seed % 2 {
            0 => history_with(World::brackets_act, seed, MIX),
            _ => SmallWorld::history(seed, SmallWorld::tangle),
        };
        steps.insert(0, Step::ShrinkBudgets(1 + (seed / 2 % 2) as u16));
        steps
    };
    crate::agree_on(history, 0..120, "Removed:Bracket Removed:ReduceOnly Triggered");
}

#[test]
fn brackets_with_eight_client_ids() {
    let history = |seed| under_either_rules(SmallWorld::history(seed, SmallWorld::tangle), seed);
    crate::agree_on(history, 0..200, "Removed:Bracket Removed:Superseded Triggered");
}

#[test]
fn short_sequences_at_the_largest_size_two_thousand_times() {
    let history = |seed| {
        let (mut log, mut random) = (venue(2), ChaCha8Rng::seed_from_u64(seed));
        log.admin(Admin::SetPositionCap { market: MARKET, value: Atoms(10i128.pow(24)) });
        log.admin(Admin::HoldTakers { market: MARKET, holds: random.random() });
        use TimeInForce::*;
        let tif = *[GoodTillCancel, PostOnly, ImmediateOrCancel].choose(&mut random).unwrap();
        let choices = [(); 2].map(|()| random.random_range(0..6));
        let (session, largest) = (log.session, Lots::WHOLE_POSITION);
        let round = |id| {
            let bid = Order { tif, ..order(id, Side::Buy, 999, largest.0) };
            let lease = Lease { within: Millis(60_000), markets: Vec::new() };
            let follow = move |choice| match choice {
                0 | 1 => vec![
                    Op::CancelOnDisconnect(Some(lease.clone().into())),
                    Op::Disconnect { session, seq: u64::MAX },
                ],
                2 => vec![Op::CancelAll { market: Some(MARKET) }],
                3 => vec![Op::Replace {
                    order: OrderRef::Id(bid.client_id),
                    price: Ticks(998),
                    lots: largest,
                }],
                4 => vec![Op::place(order(id + 10_000, Side::Sell, 1_001, largest.0))],
                _ => vec![Op::cancel(ClientOrderId(id / 3))],
            };
            [Op::place(bid)].into_iter().chain(choices.into_iter().flat_map(follow))
        };
        (0..9).for_each(|_| _ = log.close(100, 0));
        log.ops(1, (0..2_000).flat_map(round));
        log.close(100, 0);
        let offer = order(0, Side::Sell, 998, largest.0);
        log.ops(2, [Op::place(Order { tif: FillOrKill, ..offer }), Op::place(offer)]);
        (0..10).for_each(|_| _ = log.close(100, 0));
        log.steps.insert(0, Step::ShrinkBudgets(9));
        under_either_rules(log.steps, seed)
    };
    crate::agree_on(history, 8..20, "Removed:Disconnected Removed:CancelAll");
}
