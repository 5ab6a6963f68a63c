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

fn sale(lots: i64, slices: u32, interval_ms: u64) -> Command {
    Command::Start { market: 0, lots: -lots, slices, interval_ms, limit: None }
}

impl World {
    /// Alice sells 100 lots in so many slices, a minute apart.
    fn selling(slices: u32) -> Self {
        Self::starting(sale(100, slices, 60_000))
    }

    fn starting(start: Command) -> Self {
        let mut venue = Venue::new();
        venue.list_market(Ticks(1_000));
        let [alice, maker] = [(); 2].map(|()| venue.open_account(FUNDS));
        let program = venue.deploy(maker, twap::WASM, &());
        let mut world = Self { venue, program, alice, maker };
        assert!(world.run(alice, start.clone()).outcome.is_err(), "it has no grant yet");
        let markets = vec![GrantedLots { market: MARKET, buy: Lots(0), sell: Lots(9_000) }];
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

    /// What Alice has sold after each of the next seconds.
    fn sold_over(&mut self, seconds: usize) -> Vec<i64> {
        let after_one = |_| {
            self.venue.set_mark(MARKET, Ticks(1_000));
            self.venue.next_boundary();
            -self.venue.account(self.alice).positions.first().map_or(0, |it| it.lots.0)
        };
        (0..seconds).map(after_one).collect()
    }

    /// In one step, the slices come late and together.
    fn pass(&mut self, seconds: u64, in_one_step: bool) {
        let (steps, each) = if in_one_step { (1, seconds) } else { (seconds, 1) };
        (0..steps).for_each(|_| self.venue.pass_time(Millis(each * 1_000)));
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
    assert!(
        world
            .run(world.maker, Command::Slice { account: world.alice.0, from: 0, number: 0 })
            .outcome
            .is_err()
    );
    assert_eq!(output::<Progress>(&world.run(world.maker, Command::Stop)), Progress::default());
    let before = world.venue.account(world.alice).collateral;
    let fee = world.run(world.alice, Command::Stop).fee;
    assert_eq!(world.venue.account(world.alice).collateral - before + fee, Atoms(249 * 31_000));
    world.done_after_a_minute();
    assert_eq!(world.venue.woken(world.program).len(), 1 + 1, "and the refund");
}

#[test]
fn a_job_costs_little_more_than_its_gas_whether_it_fills_or_not_or_is_stopped() {
    let cases = [(0, 0, false), (1, 500, false), (100, 1, false), (1, 500, true)];
    for ((bids, lots, is_stopped), is_late) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut world = World::selling(10);
        for _ in 0..bids {
            world.venue.place(world.maker, MARKET, Side::Buy, lots, 1_000);
        }
        world.pass(119, is_late);
        if is_stopped {
            output::<Progress>(&world.run(world.alice, Command::Stop));
        }
        world.pass(if is_stopped { 10 } else { 440 }, is_late);
        // Each slice that came too late is made up for in an interval of its own.
        world.pass(if is_late && !is_stopped { 440 } else { 0 }, false);
        (0..3).for_each(|_| world.venue.next_boundary());
        let woken = world.venue.woken(world.program);
        assert!(woken.iter().all(|it| it.outcome.is_ok()));
        let gas: i128 = woken.iter().map(|it| it.fee.0).sum();
        let kept = world.venue.account(world.program).collateral + world.venue.cash(world.program);
        assert!(kept.0 < gas / 2, "it keeps {kept:?} beside {gas} of gas");
    }
}

#[test]
fn after_a_pause_a_job_goes_on_at_three_slices_an_interval_until_it_is_done() {
    let mut world = World::starting(sale(200, 20, 1_000));
    let (program, pause) =
        (world.program, |program, paused| Admin::PauseProgram { program, paused });
    world.venue.admin(pause(program, true));
    world.sold_over(25);
    world.venue.place(world.maker, MARKET, Side::Buy, 500, 1_000);
    world.venue.admin(pause(program, false));
    let sold = [vec![0], world.sold_over(30)].concat();
    assert!(sold.windows(2).all(|it| it[1] - it[0] <= 30) && sold[30] == 200, "{sold:?}");
    let woken = world.venue.woken(program);
    assert!(
        woken.iter().all(|it| output::<Progress>(it) == Progress::default()),
        "they are private"
    );
    assert!(world.venue.account(program).collateral < Atoms(20_000));
}

#[test]
fn a_job_goes_on_in_a_book_of_small_orders_after_falling_behind() {
    let mut world = World::starting(sale(3_000, 20, 1_000));
    world.sold_over(3);
    for _ in 0..3_000 {
        world.venue.place(world.maker, MARKET, Side::Buy, 1, 1_000);
    }
    let sold = world.sold_over(25);
    assert_eq!(sold[24], 3_000, "{sold:?}");
}

#[test]
fn the_next_job_cannot_begin_before_the_last_slice_has_run() {
    let (job, mut jobs) = (sale(30, 3, 2_000), 1);
    let mut world = World::starting(job.clone());
    world.venue.place(world.maker, MARKET, Side::Buy, 500, 1_000);
    let calls = [(); 12].map(|()| {
        world.sold_over(1);
        world.venue.queue(world.alice, twap::call(world.program, job.clone()))
    });
    jobs += calls.into_iter().filter(|it| world.venue.settle(*it).outcome.is_ok()).count() as i64;
    assert!(jobs >= 3);
    assert_eq!(world.sold_over(9)[8], 30 * jobs);
}
