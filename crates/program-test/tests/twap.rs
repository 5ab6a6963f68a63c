//! The example that trades for its users with no keeper.

use kestrel_examples::twap::{self, Command, Progress};
use kestrel_program_test::*;

struct World {
    venue: Venue,
    program: AccountId,
    alice: AccountId,
    maker: AccountId,
}

const MARKET: MarketId = MarketId(0);
const FUNDS: Atoms = Atoms(1_000_000_000);

impl World {
    /// Alice sells 100 lots in so many slices, a minute apart.
    fn selling(slices: u32) -> Self {
        let mut venue = Venue::new();
        venue.list_market(Ticks(1_000));
        let [alice, maker] = [(); 2].map(|()| venue.open_account(FUNDS));
        let program = venue.deploy(maker, twap::WASM, &());
        let mut world = Self { venue, program, alice, maker };
        let start =
            Command::Start { market: 0, lots: -100, slices, interval_ms: 60_000, limit: None };
        assert!(world.run(alice, start.clone()).outcome.is_err(), "it has no grant yet");
        let markets = vec![GrantedLots { market: MARKET, buy: Lots(0), sell: Lots(500) }];
        let (until, band) = (world.venue.time() + Millis(DAY_MS), Ppm(10_000));
        world.venue.grant(
            alice,
            program,
            Some(LastingGrant { until, spend: Atoms::ZERO, band, markets }),
        );
        output::<Progress>(&world.run(alice, start));
        world
    }

    fn run(&mut self, sender: AccountId, command: Command) -> Receipt {
        self.venue.run(sender, twap::call(self.program, command))
    }

    fn done_after_a_minute(&mut self) -> i64 {
        self.venue.pass_time(Millis(57_000));
        output::<Progress>(&self.run(self.alice, Command::Report)).done
    }
}

#[test]
fn slices_come_evenly_within_the_band_and_make_up_for_missed_ones_by_degrees() {
    let mut world = World::selling(10);
    world.venue.place(world.maker, MARKET, Side::Buy, 500, 989);
    assert_eq!([(); 3].map(|()| world.done_after_a_minute()), [0; 3]);
    world.venue.place(world.maker, MARKET, Side::Buy, 500, 990);
    assert_eq!([(); 7].map(|()| -world.done_after_a_minute()), [30, 60, 70, 80, 90, 100, 100]);
    assert_eq!(world.venue.woken(world.program).len(), 10 + 2, "and the refund, put off once");
    assert_eq!(world.venue.account(world.alice).positions[0].lots, NetLots(-100));
}

#[test]
fn stopping_returns_the_cost_of_the_slices_to_come_and_nobody_else_can_touch_a_job() {
    let mut world = World::selling(twap::SLICES_MAX);
    assert!(world.run(world.maker, Command::Slice { account: world.alice.0 }).outcome.is_err());
    assert_eq!(output::<Progress>(&world.run(world.maker, Command::Stop)), Progress::default());
    let before = world.venue.account(world.alice).collateral;
    let fee = world.run(world.alice, Command::Stop).fee;
    assert_eq!(world.venue.account(world.alice).collateral - before + fee, Atoms(249 * 31_000));
    world.done_after_a_minute();
    assert_eq!(world.venue.woken(world.program).len(), 1 + 1, "and the refund");
}

#[test]
fn a_job_costs_little_more_than_its_gas_whether_it_fills_or_not_or_is_stopped() {
    for (bids, lots, is_stopped) in
        [(0, 0, false), (1, 500, false), (100, 1, false), (1, 500, true)]
    {
        let mut world = World::selling(10);
        for _ in 0..bids {
            world.venue.place(world.maker, MARKET, Side::Buy, lots, 1_000);
        }
        world.venue.pass_time(Millis(119_000));
        if is_stopped {
            output::<Progress>(&world.run(world.alice, Command::Stop));
        }
        world.venue.pass_time(Millis(if is_stopped { 10_000 } else { 440_000 }));
        (0..3).for_each(|_| world.venue.next_boundary());
        let woken = world.venue.woken(world.program);
        assert!(woken.iter().all(|it| it.outcome.is_ok()));
        let gas: i128 = woken.iter().map(|it| it.fee.0).sum();
        let kept = world.venue.account(world.program).collateral + world.venue.cash(world.program);
        assert!(kept.0 < gas / 2, "it keeps {kept:?} beside {gas} of gas");
    }
}
