//! Calls that programs schedule to themselves.

use crate::{owners::with_probe, restores::reloaded, upgrades::*, venue::*};
use kestrel_examples::{output, probe::*};
use kestrel_types::*;

impl Venue {
    /// That of the boundary which a call reads if it is sent now, right after another boundary.
    pub fn next_time(&mut self, program: AccountId) -> Millis {
        self.seal_all();
        let Reply::WakeUps(now, _) = self.ask(Query::WakeUps { program, from: 0 }) else {
            unreachable!()
        };
        now + Millis(1_000)
    }
}

#[test]
fn a_wake_up_runs_once_at_its_time_as_its_program_and_at_its_cost() {
    let (mut venue, program) = with_probe();
    let (at, memory) = (venue.next_time(program) + Millis(3_000), venue.memory());
    let replaced = wake(1, Millis(0), 900_000, &[]);
    let [cancelled, cancel] = [100_000, 0].map(|gas| wake(2, at, gas, &[]));
    venue.script(program, &[replaced, cancelled, wake(1, at, 100_000, &[context()]), cancel]);
    assert_eq!(venue.account(program).collateral, FUNDS - Atoms(10_000));
    let [receipt] = &venue.seconds(9)[..] else { panic!() };
    let seen = read::<abi::Context>(&output::<Vec<Seen>>(receipt).unwrap()[0]).unwrap().0;
    assert_eq!((seen.time, seen.sender, seen.spend), (at.0, program.0, 0));
    assert_eq!((venue.account(program).collateral, venue.memory()), (FUNDS - receipt.fee, memory));
}

#[test]
fn a_call_that_reverts_or_passes_a_limit_schedules_nothing() {
    let (mut venue, program) = with_probe();
    let soon = wake(1, Millis(0), 100_000, &[]);
    for (step, reason) in [
        (vec![wake(2, Millis(0), 1_000_001, &[])], Reject::GasOutOfRange),
        (vec![wake(2, Millis(u64::MAX), 1, &[])], Reject::TimeOutOfRange),
        (
            vec![take(program, FUNDS - Atoms(10_000)), wake(2, Millis(0), 1, &[])],
            Reject::MarginShort,
        ),
    ] {
        let receipt = venue.script(program, &[vec![soon.clone()], step].concat());
        assert_eq!(receipt.outcome, Err(Revert::Refused(reason)));
    }
    assert_eq!((venue.seconds(3).len(), venue.account(program).collateral), (0, FUNDS));
}

#[test]
fn a_flood_of_wake_ups_crowds_out_neither_calls_nor_other_deployers() {
    let (mut venue, flooder) = with_probe();
    venue.queue(BOB, deploy(&[]));
    let modest = venue.settle()[0].program.unwrap();
    let flood = Vec::from_iter((0..100).map(|name| wake(name, Millis(0), 1_000_000, &[])));
    venue.queue_script(BOB, flooder, &flood);
    let funds = Atoms(100_000);
    venue.script(modest, &[take(BOB, funds), pay(modest, funds), flood[0].clone()]);
    (0..5).for_each(|_| drop(venue.seal(0)));
    assert_eq!(venue.machine.queued_calls(), 20);
    assert_eq!(venue.seal_all()[1].program, Some(modest));
    assert_eq!([(); 6].map(|()| venue.seal_all().len()), [20, 20, 20, 20, 1, 0]);
}

#[test]
fn a_wake_up_waits_out_the_operators_pause_and_an_upgrade() {
    let (mut venue, program) = sandbox();
    let at = venue.next_time(program) + Millis(3_000);
    venue.script(program, &[wake(1, at, 100_000, &[]), wake(2, at + Millis(12_000), 100_000, &[])]);
    let runs = [true, false].map(|paused| {
        venue.send(AccountId::VENUE, [admin(Admin::PauseProgram { program, paused })]);
        venue.seconds(4).iter().filter(|it| it.outcome.is_ok()).count()
    });
    assert_eq!(runs, [0, 1]);
    venue.announce(program, idle_code(MIGRATE));
    (0..9).for_each(|_| drop(venue.seal(0)));
    let outputs = Vec::from_iter(venue.seconds(3).into_iter().map(|it| it.outcome.unwrap().len()));
    assert_eq!(outputs, [0, 0], "both the migration and the wake-up ran the new code");
}

#[test]
fn a_pause_only_delays_wake_ups_whether_or_not_they_are_queued() {
    // How long they slip before the pause, and how many the queue passes during it.
    for (slips, passed) in [(0, 0), (3, 1), (3, 2), (6, 1), (6, 4)] {
        let (mut venue, program) = with_probe();
        let first = venue.next_time(program) + Millis(1_000);
        let steps = [1, 2, 3, 4].map(|n: u8| {
            wake(
                9 - u64::from(n),
                first + Millis(1_000 * u64::from(n)),
                200_000,
                &vec![context(); n.into()],
            )
        });
        venue.script(program, &steps);
        (0..slips).for_each(|_| drop(venue.seal(0)));
        let pause = |paused| admin(Admin::PauseProgram { program, paused });
        venue.accepts(AccountId::VENUE, pause(true));
        (0..5).for_each(|_| drop(venue.seal(0)));
        venue.seal(passed);
        let mut venue = reloaded(venue);
        venue.accepts(AccountId::VENUE, pause(false));
        venue.seal(0);

        let mut ran = venue.seconds(4);
        ran.retain(|it| it.outcome.is_ok());
        let order = Vec::from_iter(ran.iter().map(|it| output::<Vec<Seen>>(it).unwrap().len()));
        assert_eq!(order, [1, 2, 3, 4], "{slips} and {passed}");
        assert_eq!(venue.account(program).collateral, FUNDS - ran.iter().map(|it| it.fee).sum());
    }
}

#[test]
fn each_slice_of_a_twap_has_an_id_of_its_own_that_javascript_can_read() {
    use kestrel_examples::twap;
    let mut venue = Venue::new(2);
    let (target, input) = (Target::Deploy(twap::WASM.into()), <_>::default());
    let program = venue.deploy(Call { target, input, ..deploy(&[]) });
    let markets = vec![GrantedLots { market: MARKET, buy: Lots(10), sell: Lots(0) }];
    let (until, spend, band) = (START + Millis(DAY_MS), Atoms::ZERO, Ppm(10_000));
    let grant = Some(LastingGrant { until, spend, band, markets }.into());
    let start =
        twap::Command::Start { market: 0, lots: 3, slices: 3, interval_ms: 3_000, limit: None };
    venue.send(ALICE, [limit(1, Side::Sell, MARK, 10)]);
    venue.send(BOB, [Op::Grant { program, grant }, Op::Call(twap::call(program, start).into())]);
    venue.seconds(12);
    let events = venue.feed.updates.iter().flat_map(|it| &it.1.events);
    let ids = std::collections::BTreeSet::from_iter(events.filter_map(|event| match event {
        Event::Filled(fill) if fill.kind == FillKind::Taker => fill.client_id,
        _ => None,
    }));
    assert!(ids.len() == 3 && ids.iter().all(|id| id.0 < 1 << 52), "{ids:?}");
}
