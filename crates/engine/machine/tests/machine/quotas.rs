//! A quota is a customer's, so sub-accounts and programs add nothing to it.

use crate::{restores::reloaded, sub_accounts::*, upgrades::*, venue::*};
use kestrel_examples::probe::*;
use kestrel_types::*;

const MIB: u64 = 1 << 20;

impl Venue {
    fn probe_of(&mut self, deployer: AccountId) -> AccountId {
        self.queue(deployer, deploy(&[]));
        let account = self.settle().pop().unwrap().program.unwrap();
        self.accepts(AccountId::VENUE, admin(Admin::Deposit { account, amount: FUNDS }));
        account
    }

    fn memory_of(&mut self, account: AccountId) -> MemoryInfo {
        let Reply::Memory(it) = self.ask(Query::Memory(account)) else { unreachable!() };
        it
    }

    /// Tries to store values of 16,000 bytes, and says how many fitted.
    fn store(&mut self, sender: AccountId, program: AccountId, count: u16) -> usize {
        for key in 0..count {
            self.queue_script(sender, program, &[set(&key.to_le_bytes(), &[7; 16_000])]);
            if key % 40 == 39 {
                self.seal_all();
            }
        }
        self.settle();
        let has = |key: &u16| {
            let query = Query::Storage { program, key: key.to_le_bytes().to_vec().into() };
            self.ask(query) != Reply::Storage(None)
        };
        (0..count).filter(has).count()
    }

    /// How many of these operations are rejected, all for this reason.
    fn refused(&mut self, sender: AccountId, ops: Vec<Op>, why: Reject) -> usize {
        let events = ops.chunks(1_000).flat_map(|ops| self.send(sender, ops.to_vec()));
        events.filter_map(|it| rejection(&[it])).inspect(|it| assert_eq!(*it, why)).count()
    }
}

#[test]
fn a_family_has_one_part_of_the_queue_and_one_price() {
    let mut venue = family();
    let program = venue.probe_of(BOB);
    let (gas_limit, late_gas_limit) = (Gas(10_000_000), Gas(10_000_000));
    let heavy = Call { gas_limit, late_gas_limit, ..call(program, &[], Grant::default()) };
    let calls = |count| vec![Op::Call(heavy.clone().into()); count];
    assert_eq!(venue.refused(SUB, calls(60), Reject::QueueFull), 0);
    venue.seal(0);
    venue.due = 0;
    let mut venue = reloaded(venue);
    let before = venue.account(ALICE).collateral;
    venue.send(ALICE, calls(1));
    assert_eq!(before - venue.account(ALICE).collateral, Atoms((1 + 6 * 6) * 1_000_000));
    assert_eq!(venue.refused(ALICE, calls(59), Reject::QueueFull), 20);
    venue.settle();
    assert_eq!(venue.refused(ALICE, calls(100), Reject::QueueFull), 0);
}

#[test]
fn a_family_has_one_free_share_of_memory_and_all_that_is_reserved_for_its_accounts() {
    let mut venue = family();
    let programs = [ALICE, SUB].map(|it| (it, venue.probe_of(it)));
    let stored = programs.map(|(sender, program)| venue.store(sender, program, 600));
    assert!(stored[0] == 600 && stored[1] < 450, "{stored:?}");
    let reserve = |deployer, bytes| Op::ReserveMemory { deployer, bytes };
    venue.send(BOB, [reserve(ALICE, MIB), reserve(SUB, 4 * MIB)]);
    let mut venue = reloaded(venue);
    assert_eq!([ALICE, SUB].map(|it| venue.memory_of(it).limit), [21 * MIB; 2]);
    assert_eq!(venue.store(SUB, programs[1].1, 600), 600);
    assert_eq!(rejection(&venue.send(BOB, [reserve(SUB, 0)])), Some(Reject::MemoryFull));
    venue.accepts(BOB, reserve(ALICE, 0));
}

#[test]
fn what_a_sub_account_stored_for_free_under_rules_5_stays_free_and_the_rest_stays_paid_for() {
    let mut venue = Venue::under(Rules(5), 2);
    venue.send(ALICE, [Op::OpenSubAccount("hedge".into())]);
    venue.accepts(AccountId::VENUE, admin(Admin::Deposit { account: SUB, amount: FUNDS }));
    let reserve = |bytes| Op::ReserveMemory { deployer: SUB, bytes };
    venue.accepts(BOB, reserve(4 * MIB));
    venue.close();
    for (deployer, count) in [(ALICE, 1_000), (SUB, 1_200)] {
        let program = venue.probe_of(deployer);
        assert_eq!(venue.store(deployer, program, count), usize::from(count));
    }
    let used = venue.memory_of(ALICE).used + venue.memory_of(SUB).used - 16 * MIB;
    venue.seal_all();
    venue.apply(Entry::Activate(Rules(6)));
    let mut venue = reloaded(venue);
    assert_eq!(venue.memory_of(SUB), MemoryInfo { used, limit: 20 * MIB });
    assert_eq!(rejection(&venue.send(BOB, [reserve(0)])), Some(Reject::MemoryFull));
}

#[test]
fn a_wake_up_has_no_memory_of_its_own_to_spill_into() {
    let full = Revert::Refused(Reject::MemoryFull);
    for (rules, revert) in [(Rules(5), None), (Rules::NEWEST, Some(full))] {
        let mut venue = Venue::under(rules, 2);
        let program = venue.probe_of(ALICE);
        let writes = Vec::from_iter((0..12).map(|key| set(&[key, 0, 0], &[])));
        let at = venue.next_time(program) + Millis(60_000);
        venue.script(program, &[wake(1, at, 900_000, &writes)]);
        venue.store(ALICE, program, 1_050);
        (0..40).for_each(|key| venue.queue_script(ALICE, program, &[set(&[key], &[7; 400])]));
        venue.settle();
        let reverts = venue.seconds(60).into_iter().map(|it| it.outcome.err());
        assert_eq!(Vec::from_iter(reverts), [revert]);
    }
}

/// Has an account announce upgrades of so many new programs, and says how many found no place.
fn announce(venue: &mut Venue, owner: AccountId, original: AccountId, count: usize) -> usize {
    let copy = Call { target: Target::DeployCopy(original), ..deploy(&[]) };
    venue.send(owner, vec![Op::Call(copy.into()); count]);
    let action = Box::new(Manage::Announce(idle_code(MIGRATE)));
    let op = |it: Receipt| Op::Manage { program: it.program.unwrap(), action: action.clone() };
    let ops = venue.settle().into_iter().map(op).collect();
    venue.refused(owner, ops, Reject::TableFull)
}

#[test]
fn a_family_has_32_places_for_upgrades() {
    let mut venue = family();
    let program = venue.probe_of(SUB);
    assert_eq!(venue.manage(SUB, program, Manage::Announce(idle_code(MIGRATE))), None);
    assert_eq!(announce(&mut venue, SUB, program, 19), 0);
    let mut venue = reloaded(venue);
    assert_eq!(announce(&mut venue, ALICE, program, 20), 8);
    assert_eq!(venue.manage(SUB, program, Manage::CallOff), None);
    assert_eq!(announce(&mut venue, ALICE, program, 2), 1);
}

#[test]
fn no_crowd_takes_a_customers_first_places_for_upgrades() {
    let mut venue = Venue::new(129);
    let program = venue.probe_of(ALICE);
    (2..=129).for_each(|it| assert_eq!(announce(&mut venue, AccountId(it), program, 32), 0));
    assert_eq!(announce(&mut venue, ALICE, program, 5), 1);
}

/// How many of Bob's wake-ups run within so many seconds, while these accounts have a backlog of older ones.
fn run_behind(crowd: &[AccountId], gas: [u32; 2], count: u64, seconds: usize) -> usize {
    let mut venue = Venue::new(30);
    for at in 31..=60 {
        venue.send(ALICE, [Op::OpenSubAccount(at.to_string().into())]);
        let deposit = Admin::Deposit { account: AccountId(at), amount: FUNDS };
        venue.accepts(AccountId::VENUE, admin(deposit));
    }
    let due = |count, gas| Vec::from_iter((0..count).map(|name| wake(name, Millis(0), gas, &[])));
    let own = venue.probe_of(BOB);
    for (sender, program) in Vec::from_iter(crowd.iter().map(|it| (*it, venue.probe_of(*it)))) {
        venue.queue_script(sender, program, &due(100, gas[0]));
    }
    venue.settle();
    venue.queue_script(BOB, own, &due(count, gas[1]));
    venue.settle();
    venue.seconds(seconds).iter().filter(|it| it.program == Some(own)).count()
}

#[test]
fn customers_share_the_room_for_wake_ups_equally_whatever_their_backlogs_and_limits() {
    let accounts = |first| Vec::from_iter((first..first + 24).map(AccountId));
    let [customers, sub_accounts] = [3, 31].map(accounts);
    assert_eq!(run_behind(&sub_accounts, [1_000_000, 100_000], 80, 1), 80);
    // A 25th of the room is 8 small ones a second, or 4 large ones in 5 seconds.
    assert_eq!(run_behind(&customers, [1_000_000, 100_000], 30, 5), 30);
    assert_eq!(run_behind(&customers, [100_000, 1_000_000], 3, 5), 3);
}

#[test]
fn a_family_changes_only_so_many_settings_but_can_always_take_a_right_away() {
    let mut venue = family();
    let program = venue.probe_of(ALICE);
    let until = START + Millis(DAY_MS);
    let grant = LastingGrant { until, ..LastingGrant::default() };
    let manage = |action: Manage| Op::Manage { program, action: action.into() };
    let changes = |gives: bool| {
        vec![
            Op::Permit { permission: Permission::TraderCalls(program), allowed: gives },
            Op::SetViewer { viewer: BOB, sees: gives },
            Op::Grant { program, grant: gives.then(|| grant.clone().into()) },
            Op::ReserveMemory { deployer: BOB, bytes: u64::from(gives) * MIB },
        ]
    };
    let flood = || Vec::from_iter([true, false].repeat(1_500).into_iter().flat_map(changes));
    assert_eq!(venue.refused(ALICE, flood(), Reject::RateLimit), 0);
    // That takes a second, which brings one more.
    let mut venue = reloaded(venue);
    assert_eq!(venue.refused(SUB, flood(), Reject::RateLimit), 1_999);
    assert_eq!(venue.refused(BOB, changes(true), Reject::RateLimit), 0);
    venue.accepts(ALICE, manage(Manage::Pause));
    let withdraw = |atoms| Op::Withdraw(Atoms(atoms).into());
    assert_eq!(
        venue.refused(ALICE, vec![manage(Manage::Resume), withdraw(1)], Reject::RateLimit),
        2
    );
    let announcement = Manage::Announce(idle_code(MIGRATE));
    assert_eq!(venue.manage(ALICE, program, announcement), Some(Reject::RateLimit));
    venue.accepts(ALICE, withdraw(10_000_000));
    venue.seconds(3);
    assert_eq!(venue.refused(ALICE, changes(true), Reject::RateLimit), 1);
}

#[test]
fn a_sub_accounts_dry_run_counts_for_its_master() {
    assert_eq!(family().machine.start_dry_run(SUB, deploy(&[])).unwrap().customer(), ALICE);
}

#[test]
fn a_family_opens_only_so_many_sessions_ahead_of_the_time_and_any_number_of_others() {
    let mut venue = family();
    // Each step is a session that lies another 10 s ahead. Gives how many ran in a block, and their records.
    let mut run = |account, steps: std::ops::Range<u64>| {
        let seen = venue.feed.updates.len();
        for step in steps {
            let mut request = venue.request(account, KeyId(0), [Op::CancelAll { market: None }]);
            request.id.session = SessionId::at(START + Millis(step * NONCE_LEAD.0), 0);
            venue.run(&request);
        }
        venue.close();
        let updates = || venue.feed.updates[seen..].iter().map(|it| &it.1);
        let memos = updates().filter(|it| matches!(it.events[..], [Event::Memo(_)])).count();
        (updates().filter(|it| it.head.answer.is_some()).count(), memos)
    };
    assert_eq!(run(ALICE, 9..10_012), (10_003, 10_003));
    assert_eq!(run(ALICE, 20_000..21_000), (0, 0));
    assert_eq!(run(SUB, 9..10), (0, 0));
    assert_eq!(run(SUB, 0..1), (1, 0));
    assert_eq!(run(SUB, 9..10), (1, 1));
}

#[test]
fn a_sub_accounts_wake_ups_outlast_the_activation_also_where_its_changes_are_loaded() {
    for loads in [false, true] {
        let mut venue = Venue::under(Rules(5), 2);
        venue.send(ALICE, [Op::OpenSubAccount("hedge".into())]);
        venue.accepts(AccountId::VENUE, admin(Admin::Deposit { account: SUB, amount: FUNDS }));
        venue.close();
        let program = venue.probe_of(SUB);
        let now = venue.next_time(program);
        let later = |(name, after)| wake(name, now + Millis(after), 100_000, &[]);
        venue.script(program, &[(1, 8_000), (2, 7_000), (3, 9_000), (4, 9_000)].map(later));
        let before = venue.machine.all_records();
        venue.apply(Entry::Activate(Rules(6)));
        venue.seal_all();
        if loads {
            let sealed = venue.sealed.last().unwrap();
            venue.machine = kestrel_machine::Machine::new();
            venue.machine.apply_records(&before).unwrap();
            venue.machine.apply_records(&sealed.changes).unwrap();
            venue.machine.finish_records(sealed.hash);
        }
        assert_eq!(venue.seconds(12).iter().filter(|it| it.outcome.is_ok()).count(), 4);
    }
}
