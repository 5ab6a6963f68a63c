//! Histories that go where usual ones seldom do: to the end of every budget, through few client ids, and through
//! thousands of repeats at the largest size.

use crate::generate::{Mix, World, first_key, history, history_after, history_with};
use crate::limits::{MARKET, order, venue};
use crate::script::Step;
use kestrel_types::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const MIX: Mix = Mix { size: 1, admin: 2, extreme: 1, calls: 8, restores: 0 };

/// Every fourth stays under rules 5, where engines are compared only with each other.
fn under_either_rules(mut steps: Vec<Step>, seed: u64) -> Vec<Step> {
    steps.extend((seed / 5 % 4 == 3).then_some(Step::Activate(Rules(5))));
    steps
}

impl World {
    /// All markets hold takers, so that requests run in stages. Then several accounts are swept in a row.
    fn sweep_together(&mut self) {
        if !self.chance(15) || self.programs.is_empty() {
            return;
        }
        for market in self.markets().into_iter().map(|it| it.id) {
            self.log.admin(Admin::HoldTakers { market, holds: true });
        }
        let program = self.pick(&self.programs.clone());
        for who in self.traders.clone() {
            self.log.send(
                who,
                first_key(who),
                vec![Manage::CancelAll { market: None }.of(program)],
            );
        }
        let who = self.trader();
        self.log.send(who, first_key(who), vec![Op::CancelAll { market: None }]);
    }

    /// One trader has brackets in one market, and eight client ids for them all.
    fn tangle_brackets(&mut self) {
        let (who, mark) = (self.traders[0], self.mark_of(MARKET));
        let [entry, exit, other] = [(); 3].map(|()| ClientOrderId(self.range(100..108)));
        let (side, price) = (Side::Buy, self.near(mark, -80, 40));
        let bid = Order { client_id: entry, price, lots: self.lots(), ..order(0, side, 1, 1) };
        let mut stop = |client_id| {
            let trigger = Some(Trigger::Stop(self.near(mark, -30, 10)));
            let price = self.near(mark, -80, 30);
            let order = Order { client_id, side: Side::Sell, price, reduce_only: true, ..bid };
            (order, OrderExtras { tag: None, trigger })
        };
        let stops @ [(order, extras), _] = [stop(exit), stop(other)];
        let stops = stops.map(|(order, extras)| Op::Place { order, extras: Some(extras.into()) });
        let bracket = Bracket { market: MARKET, side, entry, exit, other_exit: Some(other) };
        let ops = match self.range(0..10) {
            0..3 => [[Op::Bracket(bracket.into()), Op::place(bid)], stops].concat(),
            3 => vec![Op::cancel(entry)],
            _ => {
                let name = OrderRef::Id(other);
                vec![Op::cancel(exit), Op::Supersede(Modify { name, order, extras }.into())]
            }
        };
        self.log.send(who, first_key(who), ops);
    }
}

#[test]
fn budgets_of_under_ten() {
    let history = |seed: u64| {
        let mut steps = match seed % 7 {
            0 => history_with(World::brackets_act, seed, MIX),
            1 => history_with(World::owners_act, seed, MIX),
            2 => history_with(World::customers_act, seed, MIX),
            3 => history_after(World::fall_into_debt, seed, Mix { extreme: 0, ..MIX }),
            4 => history(seed, MIX),
            _ => history_with(World::sweep_together, seed, MIX),
        };
        steps.insert(0, Step::ShrinkBudgets(1 + (seed % 9) as u16));
        under_either_rules(steps, seed)
    };
    crate::agree_on(history, 0..120, "Removed:CancelAll Triggered Liquidated Takeover Committed");
}

#[test]
fn brackets_with_eight_client_ids() {
    let tangle = |world: &mut World| (0..4).for_each(|_| world.tangle_brackets());
    let history = |seed| under_either_rules(history_with(tangle, seed, MIX), seed);
    crate::agree_on(history, 0..60, "Removed:Bracket Removed:Superseded Triggered");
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
