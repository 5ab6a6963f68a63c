//! What an owner can do to its program in the fast lane, and what it cannot.

use crate::custody::{findings_in_folder, findings_since, restored_knowing};
use crate::restores::{HISTORY, restored};
use crate::venue::*;
use kestrel_examples::probe::*;
use kestrel_machine::Workers;
use kestrel_types::*;

/// Alice owns the probe.
pub fn with_probe() -> (Venue, AccountId) {
    let mut venue = Venue::new(3);
    let program = venue.deploy(deploy(&[]));
    (venue, program)
}

impl Venue {
    pub fn manage(
        &mut self,
        sender: AccountId,
        program: AccountId,
        action: Manage,
    ) -> Option<Reject> {
        rejection(&self.send(sender, [action.of(program)]))
    }

    pub fn ownership(&mut self, program: AccountId) -> Ownership {
        let Reply::Ownership(it) = self.ask(Query::Ownership(program)) else { unreachable!() };
        it
    }

    /// Has Bob run a script.
    pub fn script(&mut self, program: AccountId, steps: &[Step]) -> Receipt {
        self.queue_script(BOB, program, steps);
        self.settle().pop().unwrap()
    }

    pub fn position(&mut self, account: AccountId) -> i64 {
        self.account(account).positions.first().map_or(0, |it| it.lots.0)
    }

    fn quote(&mut self, program: AccountId) -> Receipt {
        let asks = [1, 2, 3].map(|id| limit(id, Side::Sell, MARK + id as u32, 5));
        self.script(program, &[orders(program, &asks)])
    }
}

const CANCEL_ALL: Manage = Manage::CancelAll { market: None };

fn cancel(id: u64) -> Manage {
    Manage::Cancel(OrderRef::Id(ClientOrderId(id)))
}

fn protect() -> Manage {
    let protection =
        Protection { window: Millis(1_000), size: Some(Atoms(1)), net: None, freeze: None };
    Manage::Protect { market: None, protection: Some(protection.into()) }
}

fn beyond_cancels() -> [Manage; 8] {
    use Manage::*;
    [
        SetDeadMan { at: None },
        protect(),
        Pause,
        Resume,
        HandOver(Some(BOB)),
        SetDelay(UPGRADE_DELAY),
        Announce(upgrade(1, &[])),
        CallOff,
    ]
}

#[test]
fn an_owners_cancel_or_pause_beats_the_takers_that_came_before_it_in_its_block() {
    for (action, sold) in [(cancel(1), 10), (CANCEL_ALL, 0), (Manage::Pause, 0)] {
        let (mut venue, program) = with_probe();
        venue.quote(program);
        venue.send(AccountId::VENUE, [admin(Admin::HoldTakers { market: MARKET, holds: true })]);
        let taker = venue.request(BOB, KeyId(0), [immediate(Side::Buy, MARK + 9, 15)]);
        venue.run(&taker);
        assert_eq!(venue.manage(ALICE, program, action), None);
        assert_eq!(venue.position(program), -sold);
    }
}

#[test]
fn a_quote_rests_where_an_owner_has_just_cancelled_in_the_same_piece() {
    for action in [cancel(1), CANCEL_ALL, Manage::Pause] {
        let (mut venue, program) = with_probe();
        venue.quote(program);
        venue.send(AccountId::VENUE, [admin(Admin::HoldTakers { market: MARKET, holds: true })]);
        venue.machine.set_workers(Workers::shuffled(1));
        let bid = order(1, Side::Buy, MARK + 1, 5, TimeInForce::PostOnly);
        let piece = [(ALICE, action.clone().of(program)), (BOB, bid)]
            .map(|(account, op)| venue.request(account, KeyId(0), [op]));
        venue.apply(Entry::Requests(piece.iter().collect()));
        assert_eq!(venue.account(BOB).open_orders, 1, "{action:?}");
    }
}

#[test]
fn an_owners_cancel_touches_and_tells_of_no_order_of_its_own() {
    let (mut venue, program) = with_probe();
    venue.quote(program);
    venue.send(ALICE, [limit(1, Side::Buy, MARK - 1, 5)]);
    assert_eq!(venue.send(ALICE, [cancel(1).of(program)]), [Event::Done]);
    let told = &venue.feed.updates.last().unwrap().1;
    assert!(told.head.account == program && matches!(told.events[..], [Event::Cancelled { .. }]));
    assert_eq!(venue.manage(ALICE, program, cancel(1)), Some(Reject::UnknownOrder));
    assert_eq!([ALICE, program].map(|it| venue.account(it).open_orders), [1, 2]);
}

#[test]
fn only_the_present_owner_has_any_right_and_its_traders_only_pull_orders() {
    let (mut venue, program) = with_probe();
    let has_no_right = |venue: &mut Venue, sender| {
        let mut all = beyond_cancels().into_iter().chain([cancel(1), CANCEL_ALL]);
        all.all(|action| venue.manage(sender, program, action) == Some(Reject::NotPermitted))
    };
    assert!(has_no_right(&mut venue, BOB));
    venue.send(ALICE, [Op::AddKey(KeyGrant { key: key(99), role: Role::Trader }.into())]);
    let by_trader = beyond_cancels()
        .map(|it| venue.send_with(ALICE, KeyId(1), [it.of(program)])[0] == Event::Done);
    assert_eq!(by_trader, [true, true, true, false, false, false, false, false]);
    for heir in [AccountId::VENUE, program, AccountId(99)] {
        assert_eq!(
            venue.manage(ALICE, program, Manage::HandOver(Some(heir))),
            Some(Reject::UnknownAccount)
        );
    }
    for (owner, heir) in [(ALICE, Some(BOB)), (BOB, None)] {
        assert_eq!(venue.manage(owner, program, Manage::HandOver(heir)), None);
        assert!(has_no_right(&mut venue, owner) && has_no_right(&mut venue, ALICE));
    }
    let Ownership { reader, upgrade_delay, .. } = venue.ownership(program);
    assert_eq!((reader, upgrade_delay), (None, None));
}

#[test]
fn the_deployer_of_a_program_from_before_owners_only_reads_and_cancels() {
    let mut venue = Venue::under(Rules(4), 3);
    let program = venue.deploy(deploy(&[]));
    venue.quote(program);
    venue.apply(Entry::Activate(Rules::NEWEST));
    for action in beyond_cancels() {
        assert_eq!(venue.manage(ALICE, program, action), Some(Reject::NotPermitted));
    }
    assert_eq!([cancel(1), CANCEL_ALL].map(|it| venue.manage(ALICE, program, it)), [None; 2]);
    let Ownership { owner, reader, .. } = venue.ownership(program);
    assert_eq!((owner, reader, venue.account(program).open_orders), (None, Some(ALICE), 0));
}

#[test]
fn a_paused_program_only_reduces_and_no_call_reverts_for_that() {
    let (mut venue, program) = with_probe();
    venue.send(CAROL, [limit(1, Side::Sell, MARK + 1, 100), limit(2, Side::Buy, MARK - 1, 100)]);
    let [buy, sell] = [immediate(Side::Buy, MARK + 1, 10), immediate(Side::Sell, MARK - 1, 30)];
    venue.script(program, &[orders(program, std::slice::from_ref(&buy))]);
    let asks = vec![Level { price: Ticks(MARK + 5), lots: Lots(1) }];
    let ladder =
        Op::Quote(Ladder { market: MARKET, first_id: ClientOrderId(7), bids: vec![], asks }.into());
    let batch = [buy, limit(1, Side::Buy, MARK - 5, 1), ladder, sell];
    let exit =
        [trade(&batch), orders(program, &batch), take(program, Atoms(50)), pay(BOB, Atoms(50))];
    // It counts even for a call that has been planned.
    venue.queue_script(BOB, program, &exit);
    venue.seal_all();
    while venue.machine.plan().step() {}
    venue.manage(ALICE, program, Manage::Pause);
    assert!(venue.seal_all()[0].outcome.is_ok());
    assert_eq!((venue.position(program), venue.account(program).open_orders), (0, 0));
    venue.manage(ALICE, program, Manage::Resume);
    venue.quote(program);
    assert_eq!(venue.account(program).open_orders, 3);
}

#[test]
fn an_owner_cannot_end_the_operators_pause() {
    let (mut venue, program) = with_probe();
    venue.send(AccountId::VENUE, [admin(Admin::PauseProgram { program, paused: true })]);
    venue.send(ALICE, [Manage::Pause, Manage::Resume].map(|it| it.of(program)));
    assert_eq!(venue.quote(program).outcome, Err(Revert::Paused));
}

#[test]
fn a_programs_protection_and_switch_pull_its_quotes_and_a_freeze_reverts_no_call() {
    let (mut venue, program) = with_probe();
    venue.quote(program);
    let at = Some(venue.machine.head().time + Millis(500));
    venue.manage(ALICE, program, Manage::SetDeadMan { at });
    venue.seal_all();
    assert_eq!(venue.account(program).open_orders, 0);

    venue.quote(program);
    venue.manage(ALICE, program, protect());
    venue.send(CAROL, [immediate(Side::Buy, MARK + 9, 15)]);
    assert!(venue.quote(program).outcome.is_ok());
    assert_eq!((venue.position(program), venue.account(program).open_orders), (-5, 0));
}

/// What the records tell of a history in which a program's owners do this, each in a block of its own.
fn told_of(steps: &[(AccountId, Manage)]) -> Amends {
    let (venue, program) = with_probe();
    let later = |venue: &mut Venue| {
        let open = Admin::OpenAccount { owners: vec![key(5)], deposit: FUNDS };
        venue.send(AccountId::VENUE, [admin(open)]);
        for (owner, action) in steps {
            assert_eq!(venue.manage(*owner, program, action.clone()), None);
            venue.close();
        }
    };
    findings_since(venue, later).amends
}

#[test]
fn after_a_restore_a_program_has_its_last_heir_its_pause_and_its_longer_delay() {
    let (delay, newcomer) = (UPGRADE_DELAY + Millis(1), AccountId(5));
    for heir in [Some(CAROL), Some(ALICE), None, Some(newcomer)] {
        let steps = [
            (ALICE, Manage::HandOver(Some(BOB))),
            (BOB, Manage::Pause),
            (BOB, Manage::SetDelay(delay)),
            (BOB, Manage::HandOver(heir)),
        ];
        // The founders know some steps, one latecomer all, and the next one only the first.
        for known in 0..=steps.len() {
            let (venue, program) = with_probe();
            let amends = told_of(&steps[..known]);
            let mut venue = restored(venue, Restore { amends, ..Restore::default() });
            for late in [&steps[..], &steps[..1]] {
                venue.apply(Entry::Addendum(told_of(late).into()));
                assert_eq!(venue.machine.is_news(&told_of(late)), Some(false));
            }
            let stand_in = |it| if it == newcomer { Generation(1).account(5) } else { it };
            let Ownership { owner, is_paused, upgrade_delay, .. } = venue.ownership(program);
            assert_eq!(
                (owner, is_paused, upgrade_delay),
                (heir.map(stand_in), true, heir.and(Some(delay)))
            );
        }
    }
}

#[test]
fn a_later_folder_tells_of_an_heir_its_freeze_and_longer_delays() {
    let ((mut later, program), heir) = (with_probe(), AccountId(5));
    let (delay, status) = (UPGRADE_DELAY + Millis(1), AccountStatus::Frozen);
    let actions = [
        Admin::OpenAccount { owners: vec![key(5)], deposit: FUNDS },
        Admin::SetAccountStatus { account: heir, status },
        Admin::SetUpgradeDelay(delay),
    ];
    later.send(AccountId::VENUE, actions.map(admin));
    later.send(
        ALICE,
        [Manage::SetDelay(delay), Manage::HandOver(Some(heir))].map(|it| it.of(program)),
    );
    later.send(AccountId::VENUE, [admin(Admin::SetAccountStatus { account: ALICE, status })]);
    let findings = findings_in_folder(&with_probe().0, &later);
    let mut venue = restored_knowing(|| with_probe().0, &findings);
    let Ownership { owner, upgrade_delay, .. } = venue.ownership(program);
    assert_eq!((owner, upgrade_delay), (Some(heir), Some(delay)));
    assert!(matches!(venue.ask(Query::Profile(heir)), Reply::Profile(it) if it.status == status));
    let minimum = Event::Administered(Admin::SetUpgradeDelay(delay).into());
    assert!(venue.events().any(|it| *it == minimum));
}

#[test]
fn a_hand_over_among_a_backups_last_entries_stands() {
    let (committed, program) = with_probe();
    let backup = || {
        let mut venue = with_probe().0;
        venue.manage(ALICE, program, Manage::HandOver(Some(BOB)));
        venue
    };
    let committed = committed.machine.roster();
    let ending = backup().machine.end_restore(Some(&committed), &Findings::default(), HISTORY);
    let Entry::Restore(restore) = ending.entries[0].clone() else { panic!() };
    assert_eq!(restored(backup(), *restore).ownership(program).owner, Some(BOB));
}

#[test]
#[should_panic(expected = "an acknowledged key was revoked")]
fn known_a_restore_revokes_a_key_that_the_backups_last_entries_added() {
    let (mut venue, grant) = (Venue::new(1), KeyGrant { key: key(7), role: Role::Trader });
    let committed = venue.machine.roster();
    venue.send(ALICE, [Op::AddKey(grant.into())]);
    let has_key = |venue: &mut Venue| {
        let Reply::Keys(keys) = venue.ask(Query::Keys(ALICE)) else { unreachable!() };
        keys.iter().any(|it| it.1 == grant)
    };
    assert!(has_key(&mut venue));
    let mut backup = Venue::new(1);
    backup.send(ALICE, [Op::AddKey(grant.into())]);
    let ending = backup.machine.end_restore(Some(&committed), &Findings::default(), HISTORY);
    let Entry::Restore(restore) = ending.entries[0].clone() else { panic!() };
    assert!(has_key(&mut restored(venue, *restore)), "an acknowledged key was revoked");
}

#[test]
fn an_owners_sweep_uses_the_blocks_removals_in_log_order_on_any_threads() {
    for action in [Manage::CancelAll { market: None }, Manage::Pause] {
        let [in_turn, staged] = [Workers::INLINE, Workers::shuffled(1)].map(|workers| {
            let (mut venue, program) = with_probe();
            let bids = |ids: std::ops::Range<u64>| ids.map(|id| limit(id, Side::Buy, MARK, 1));
            venue.queue_script(ALICE, program, &[trade(&Vec::from_iter(bids(0..20)))]);
            venue.settle();
            for first in (0..49_990).step_by(1_000) {
                venue.send(BOB, bids(first..49_990.min(first + 1_000)));
            }
            venue
                .send(AccountId::VENUE, [admin(Admin::HoldTakers { market: MARKET, holds: true })]);
            venue.machine.set_workers(workers);
            let sweeps =
                [(ALICE, action.clone().of(program)), (BOB, Op::CancelAll { market: None })]
                    .map(|(account, op)| venue.request(account, KeyId(0), [op]));
            venue.apply(Entry::Requests(sweeps.iter().collect()));
            venue.feed.updates.pop().unwrap().1.events.len() - 1
        });
        assert_eq!([in_turn, staged], [50_000 - 20; 2], "{action:?}");
    }
}
