//! New code takes effect only after everyone could leave, and together with its migration.

use crate::{
    operators::{add, under},
    restores::reloaded,
    venue::*,
};
use kestrel_examples::{compute, output, probe::*};
use kestrel_types::*;

pub const DELAY: Millis = Millis(5_000);

pub fn with_delay(delay: Millis, call: Call) -> Call {
    Call { target: call.target.clone().with_delay(Some(delay)), ..call }
}

/// Alice owns a probe whose upgrades wait five boundaries.
pub fn sandbox() -> (Venue, AccountId) {
    let mut venue = Venue::new(3);
    venue.send(AccountId::VENUE, [admin(Admin::SetUpgradeDelay(Millis(1_000)))]);
    let program = venue.deploy(with_delay(DELAY, deploy(&[])));
    (venue, program)
}

/// Code whose calls do nothing.
pub fn idle_code(exports: &str) -> Upgrade {
    let text = format!(r#"(module (memory (export "memory") 0) (func (export "call") {exports}))"#);
    Upgrade { code: wat::parse_str(text).unwrap().into(), ..upgrade(0, &[]) }
}

pub const MIGRATE: &str = r#"(export "migrate")"#;

impl Venue {
    pub fn announce(&mut self, program: AccountId, upgrade: Upgrade) {
        assert_eq!(self.manage(ALICE, program, Manage::Announce(upgrade)), None);
    }

    pub fn seconds(&mut self, count: usize) -> Vec<Receipt> {
        (0..count).flat_map(|_| self.seal_all()).collect()
    }

    fn left(&mut self, program: AccountId) -> u64 {
        self.ownership(program).upgrade.unwrap().left.0
    }

    pub fn memory(&mut self) -> u64 {
        let Reply::Memory(it) = self.ask(Query::Memory(ALICE)) else { unreachable!() };
        it.used
    }

    fn runs_a_probe(&mut self, program: AccountId) -> bool {
        !self.script(program, &[]).outcome.unwrap().is_empty()
    }
}

#[test]
fn code_changes_after_the_delay_and_only_for_that_program() {
    let (mut venue, program) = sandbox();
    let copy = Call { target: Target::DeployCopy(program), ..deploy(&[]) };
    let old_copy = venue.deploy(copy.clone());
    let new = idle_code(MIGRATE);
    venue.announce(program, new.clone());
    let seen: Vec<Seen> = output(&venue.script(old_copy, &[ownership(program)])).unwrap();
    let (seen, hash) =
        (read::<abi::Ownership>(&seen[0]).unwrap().0, kestrel_vm::Code::hash_of(&new.code));
    assert_eq!(
        (seen.owner, seen.is_upgrading, seen.next_hash, seen.left_ms),
        (1, 1, hash.0, 4_000)
    );
    assert!(venue.runs_a_probe(program));
    assert_eq!((venue.seconds(1).len(), venue.left(program)), (0, 0));
    assert!(venue.seconds(1)[0].outcome.is_ok());
    let Ownership { code_hash, upgrades, upgrade, .. } = venue.ownership(program);
    assert_eq!((code_hash, upgrades, upgrade), (hash, 1, None));
    let new_copy = venue.deploy(copy);
    assert_eq!(
        [program, old_copy, new_copy].map(|it| venue.runs_a_probe(it)),
        [false, true, false]
    );
}

#[test]
fn a_restricted_owners_upgrade_waits_until_the_restriction_ends() {
    let (mut venue, program) = sandbox();
    venue.announce(program, idle_code(MIGRATE));
    let upgrades = [AccountStatus::NoWithdrawals, AccountStatus::Active].map(|status| {
        venue.accepts(AccountId::VENUE, admin(Admin::SetAccountStatus { account: ALICE, status }));
        venue.seconds(7);
        venue.ownership(program).upgrades
    });
    assert_eq!(upgrades, [0, 1]);
}

/// Bob has called the probe and is restricted, and its upgrade is overdue.
fn with_a_restricted_user() -> (Venue, AccountId) {
    let (mut venue, program) = sandbox();
    venue.accepts(BOB, Op::Call(call(program, &[], Grant::default()).into()));
    venue.seconds(2);
    venue.accepts(AccountId::VENUE, set_status(BOB, AccountStatus::NoWithdrawals));
    venue.announce(program, idle_code(MIGRATE));
    venue.seconds(7);
    assert_eq!(venue.ownership(program).upgrades, 0, "the code changed under Bob");
    (venue, program)
}

fn set_status(account: AccountId, status: AccountStatus) -> Op {
    admin(Admin::SetAccountStatus { account, status })
}

#[test]
fn an_upgrades_delay_stands_still_for_a_restricted_user_but_for_no_stranger() {
    let (mut venue, program) = with_a_restricted_user();
    assert_eq!(venue.left(program), DELAY.0);
    venue.accepts(AccountId::VENUE, set_status(CAROL, AccountStatus::Frozen));
    venue.accepts(AccountId::VENUE, set_status(BOB, AccountStatus::Active));
    venue.seconds(7);
    assert_eq!(venue.ownership(program).upgrades, 1);
}

/// Has the probe keep the rows of a fund, with this holder.
fn make_a_fund(venue: &mut Venue, program: AccountId, holder: AccountId) {
    let balance = [&[abi::fund::BALANCES_TAG][..], &holder.0.to_le_bytes()].concat();
    let rows = [set(&[abi::fund::CHARTER_TAG], &[1]), set(&balance, &5_i128.to_le_bytes())];
    venue.queue_script(ALICE, program, &rows);
    venue.settle();
}

/// Has an account owe the venue all that it can, since it has withdrawn a deposit that bounces.
fn make_owe(venue: &mut Venue, account: AccountId) {
    venue.accepts(AccountId::VENUE, under("wire", Funds::Deposit { account, amount: FUNDS }));
    match account {
        BOB => venue.accepts(BOB, Op::Withdraw((FUNDS + FUNDS).into())),
        _ => venue.queue_script(ALICE, account, &[take(account, FUNDS + FUNDS)]),
    }
    venue.seconds(2);
    venue.accepts(AccountId::VENUE, under("undo", Funds::ReverseDeposit("wire".parse().unwrap())));
}

#[test]
fn an_upgrade_waits_for_every_holder_that_the_venue_keeps_in_but_for_none_that_keeps_itself_in() {
    let ceiling = |most| {
        let ceilings = SomeAccountLimits { open_orders_max: None, ops_per_block_max: Some(most) };
        admin(Admin::SetAccountCeilings { account: BOB, ceilings })
    };
    let cases = ["no calls", "owes", "paused", "fund owes", "few calls", "kill switch", "stranger"];
    let waits = cases.map(|case| {
        let (mut venue, fund) = sandbox();
        let other = venue.deploy(deploy(&[]));
        make_a_fund(&mut venue, fund, if case == "paused" { other } else { BOB });
        let pause = admin(Admin::PauseProgram { program: other, paused: true });
        match case {
            "no calls" => venue.accepts(AccountId::VENUE, ceiling(0)),
            "few calls" => venue.accepts(AccountId::VENUE, ceiling(1)),
            "owes" => make_owe(&mut venue, BOB),
            "fund owes" => make_owe(&mut venue, fund),
            "kill switch" => venue.accepts(BOB, Op::kill_switch(None, true)),
            _ => venue.accepts(AccountId::VENUE, pause),
        }
        venue.announce(fund, idle_code(MIGRATE));
        venue.seconds(7);
        venue.ownership(fund).upgrades == 0
    });
    assert_eq!(waits, [true, true, true, true, false, false, false]);
}

#[test]
fn an_upgrade_waits_for_a_paused_program_that_has_paid_into_one_that_is_no_fund() {
    let waits = [false, true].map(|is_undone| {
        let (mut venue, pool) = sandbox();
        let supplier = venue.deploy(deploy(&[]));
        let grant = Grant { spend: Atoms(100), trade: false };
        let mut script = vec![call_probe(pool, &[take(supplier, grant.spend)], grant)];
        script.extend(is_undone.then(|| abort("no")));
        venue.queue_script(ALICE, supplier, &script);
        assert_eq!(venue.settle()[0].outcome.is_err(), is_undone);
        venue.accepts(
            AccountId::VENUE,
            admin(Admin::PauseProgram { program: supplier, paused: true }),
        );
        venue.announce(pool, idle_code(MIGRATE));
        venue.seconds(7);
        venue.ownership(pool).upgrades == 0
    });
    assert_eq!(waits, [true, false]);
}

#[test]
fn an_upgrade_waits_while_only_a_loan_covers_the_margin_of_a_funds_positions() {
    // The position needs half of the equity as margin.
    let lots = FUNDS.0 as u64 / 10_000;
    let waits = [FUNDS.0 / 4, FUNDS.0 / 2].map(|debt| {
        let (mut venue, fund) = sandbox();
        make_a_fund(&mut venue, fund, BOB);
        let lenders = [&[abi::fund::LENDERS_TAG][..], &abi::fund::MAGIC].concat();
        let (lender, count) = (CAROL.0.to_le_bytes(), 1_u32.to_le_bytes());
        venue.send(BOB, [limit(1, Side::Sell, MARK, lots)]);
        let script = [
            set(&lenders, &[count, lender].concat()),
            set(&[&lenders[..], &lender].concat(), &debt.to_le_bytes()),
            orders(fund, &[immediate(Side::Buy, MARK, lots)]),
        ];
        venue.queue_script(ALICE, fund, &script);
        venue.settle();
        assert_eq!(venue.position(fund), lots as i64);
        venue.announce(fund, idle_code(MIGRATE));
        venue.seconds(7);
        venue.ownership(fund).upgrades == 0
    });
    assert_eq!(waits, [false, true]);
}

#[test]
fn a_seal_does_not_check_every_restricted_account_against_every_upgrade() {
    const FUNDS_UPGRADED: u32 = 30;
    let (mut venue, _) = sandbox();
    let funds =
        [(); FUNDS_UPGRADED as usize].map(|()| venue.deploy(with_delay(DELAY, deploy(&[]))));
    funds.iter().for_each(|it| make_a_fund(&mut venue, *it, BOB));
    for number in 100..10_100 {
        let open = Admin::OpenAccount { owners: vec![key(number)], deposit: Atoms::ZERO };
        let Event::AccountOpened(account) = venue.send(AccountId::VENUE, [admin(open)])[0] else {
            panic!()
        };
        venue.send(AccountId::VENUE, [set_status(account, AccountStatus::Frozen)]);
    }
    funds.iter().for_each(|it| venue.announce(*it, idle_code(MIGRATE)));
    venue.seconds(2);
    assert!(venue.left(funds[0]) < DELAY.0);
    assert_eq!(venue.machine.last_work().users_asked, FUNDS_UPGRADED, "each has one holder");
}

#[test]
fn a_fund_that_owes_the_venue_takes_no_deposit_but_can_be_paid_by_another_program() {
    let (mut venue, fund) = sandbox();
    let vault = venue.deploy(deploy(&[]));
    make_a_fund(&mut venue, fund, BOB);
    make_owe(&mut venue, fund);
    let (amount, grant) = (Atoms(100), Grant { spend: Atoms(100), trade: false });
    let reverts = [(fund, BOB), (vault, vault)].map(|(program, payer)| {
        venue.queue(BOB, call(program, &[take(payer, amount), pay(fund, amount)], grant));
        venue.settle().pop().unwrap().outcome.err()
    });
    assert_eq!(reverts, [Some(Revert::Refused(Reject::OwesWithdrawal)), None]);
}

#[test]
fn the_operator_can_waive_that_wait_for_one_announcement() {
    for (is_announced_again, upgrades) in [(false, 1), (true, 0)] {
        let (mut venue, program) = with_a_restricted_user();
        let waiver = admin(Admin::WaiveExits { program });
        venue.accepts(AccountId::VENUE, waiver.clone());
        let mut venue = reloaded(venue);
        if is_announced_again {
            venue.manage(ALICE, program, Manage::CallOff);
            let refusal = rejection(&venue.send(AccountId::VENUE, [waiver]));
            assert_eq!(refusal, Some(Reject::NotPermitted));
            venue.announce(program, idle_code(MIGRATE));
        }
        venue.seconds(7);
        assert_eq!(venue.ownership(program).upgrades, upgrades);
    }
}

#[test]
fn an_upgrade_is_called_off_with_the_key_that_announced_it_and_with_no_other() {
    for (revoked, upgrades) in [(0, 0), (1, 1)] {
        let (mut venue, program) = sandbox();
        venue.announce(program, idle_code(MIGRATE));
        let mut venue = reloaded(venue);
        venue.send(ALICE, [add(9, Role::Owner), Op::RevokeKey(KeyId(revoked))]);
        venue.seconds(7);
        let now = venue.ownership(program);
        assert_eq!((now.upgrades, now.upgrade), (upgrades, None));
    }
}

#[test]
fn an_upgrade_from_before_rules_6_is_called_off_with_any_owners_key() {
    let mut venue = Venue::under(Rules(5), 1);
    let program = venue.deploy(deploy(&[]));
    venue.announce(program, idle_code(MIGRATE));
    venue.seal(0);
    venue.apply(Entry::Activate(Rules::NEWEST));
    let mut venue = reloaded(venue);
    venue.send(ALICE, [add(9, Role::Owner), Op::RevokeKey(KeyId(0))]);
    assert_eq!(venue.ownership(program).upgrade, None);
}

#[test]
fn a_migration_and_its_code_commit_together_or_leave_nothing() {
    let not_wasm = Upgrade { code: "text".into(), ..upgrade(1, &[]) };
    let [fails, works] =
        [vec![set(b"k", b"new"), abort("no")], vec![set(b"k", b"new")]].map(|it| upgrade(1, &it));
    for (upgrade, commits) in
        [(not_wasm, false), (idle_code(""), false), (fails, false), (works, true)]
    {
        let (mut venue, program) = sandbox();
        let before = (venue.ownership(program), venue.memory(), venue.account(ALICE).collateral);
        venue.announce(program, upgrade);
        let receipt = venue.seconds(7).remove(0);
        assert_eq!(
            (receipt.outcome.is_ok(), venue.storage(program, b"k").is_some()),
            (commits, commits)
        );
        assert_eq!(
            (venue.ownership(program) != before.0, venue.memory() != before.1),
            (commits, commits)
        );
        assert_eq!(venue.account(ALICE).collateral, before.2 - receipt.fee);
    }
}

#[test]
fn no_call_that_was_sent_to_the_old_code_runs_on_the_new_or_on_migrated_storage() {
    let (mut venue, program) = sandbox();
    let other = venue.deploy(deploy(&[]));
    venue.announce(program, idle_code(MIGRATE));
    venue.queue_script(BOB, program, &[]);
    (0..9).for_each(|_| drop(venue.seal(0)));
    for target in [Target::Program(program), Target::DeployCopy(program)] {
        let events = venue.send(BOB, [Op::Call(Call { target, ..deploy(&[]) }.into())]);
        assert_eq!(rejection(&events), Some(Reject::Upgrading));
    }
    venue.queue_script(BOB, other, &[call_probe(program, &[], Grant::default())]);
    venue.seal(0);
    let outcomes =
        Vec::from_iter(venue.seal_all().into_iter().map(|it| it.outcome.map(|it| it.len())));
    assert_eq!(outcomes, [Ok(4), Ok(0), Err(Revert::Refused(Reject::UnknownProgram))]);
}

#[test]
fn an_owner_finds_no_way_round_the_delay() {
    let (mut venue, program) = sandbox();
    let theft = upgrade(1, &[take(program, FUNDS), pay(ALICE, FUNDS)]);
    let at_once = Call { target: Target::Upgrade(program, theft.code.clone()), ..deploy(&[]) };
    assert_eq!(
        rejection(&venue.send(ALICE, [Op::Call(at_once.clone().into())])),
        Some(Reject::NotPermitted)
    );
    assert_eq!(
        venue.manage(ALICE, program, Manage::SetDelay(Millis(4_999))),
        Some(Reject::TimeOutOfRange)
    );
    venue.announce(program, upgrade(2, &[]));
    venue.seconds(4);
    let dry_run = venue.machine.query(&Query::DryRun { sender: ALICE, call: at_once });
    assert_eq!(dry_run, Err(QueryError::Rejected(Reject::NotPermitted)));
    assert_eq!(
        venue.manage(ALICE, program, Manage::Announce(theft.clone())),
        Some(Reject::Upgrading)
    );
    venue.manage(ALICE, program, Manage::CallOff);
    venue.announce(program, theft);
    venue.manage(ALICE, program, Manage::SetDelay(DELAY + DELAY));
    venue.seconds(1);
    assert_eq!(venue.left(program), 9_000);
    venue.manage(ALICE, program, Manage::HandOver(None));
    assert_eq!((venue.seconds(12).len(), venue.account(program).collateral), (0, FUNDS));
}

#[test]
fn a_new_venue_wants_a_day_and_code_without_migrate_never_changes() {
    let mut venue = Venue::new(1);
    let hasty = Op::Call(with_delay(UPGRADE_DELAY - Millis(1), deploy(&[])).into());
    assert_eq!(rejection(&venue.send(ALICE, [hasty])), Some(Reject::TimeOutOfRange));
    let [probe, fixed] = [deploy(&[]), compute::deploy()].map(|it| venue.deploy(it));
    assert_eq!(
        [probe, fixed].map(|it| venue.ownership(it).upgrade_delay),
        [Some(UPGRADE_DELAY), None]
    );
    assert_eq!(
        venue.manage(ALICE, fixed, Manage::Announce(upgrade(1, &[]))),
        Some(Reject::NotUpgradable)
    );
}

#[test]
fn time_in_which_nobody_can_leave_does_not_count() {
    let (mut venue, program) = sandbox();
    venue.send(CAROL, [limit(1, Side::Sell, MARK, 1)]);
    venue.script(program, &[orders(program, &[immediate(Side::Buy, MARK, 1)])]);
    venue.announce(program, upgrade(1, &[]));
    let status = |status| Admin::SetStatus { market: MARKET, status };
    let stale_after =
        |age| Admin::SetLimits(Limits { price_age_max: Millis(age), ..Limits::default() });
    for [block, unblock] in [
        [MarketStatus::Halted, MarketStatus::Open].map(status),
        [MarketStatus::CancelOnly, MarketStatus::Open].map(status),
        [1, u64::MAX].map(stale_after),
        [true, false].map(|paused| Admin::PauseProgram { program, paused }),
    ] {
        venue.send(AccountId::VENUE, [admin(block)]);
        venue.seconds(6);
        assert_eq!(venue.left(program), 5_000);
        venue.send(AccountId::VENUE, [admin(unblock)]);
    }
    venue.seconds(2);
    assert_eq!(venue.left(program), 4_000, "the calls of the first of these still met the pause");
    let block = venue.machine.head().id.next().number;
    venue.apply(Entry::Close { block, time: venue.machine.head().time + UPGRADE_DELAY });
    venue.seconds(1);
    assert_eq!(venue.left(program), 3_000, "neither an outage nor a wrong clock counts");
}

#[test]
fn a_restore_stops_every_upgrade_since_it_brings_leavers_back() {
    for seconds in [4, 5] {
        let (mut venue, program) = sandbox();
        let before = venue.ownership(program);
        venue.seconds(1);
        venue.announce(program, upgrade(1, &[]));
        venue.seconds(seconds);
        venue.apply(Entry::Branch(HistoryId(1 << 37)));
        venue.apply(Entry::Restore(Box::default()));
        venue.seconds(3);
        assert_eq!(venue.ownership(program), before);
    }
}

#[test]
fn one_owner_has_only_so_many_upgrades_under_way() {
    let (mut venue, program) = sandbox();
    (0..33).for_each(|_| {
        venue.queue(ALICE, Call { target: Target::DeployCopy(program), ..deploy(&[]) })
    });
    let copies = venue.settle().into_iter().map(|it| it.program.unwrap());
    let refused =
        copies.filter_map(|it| venue.manage(ALICE, it, Manage::Announce(idle_code(MIGRATE))));
    assert_eq!(Vec::from_iter(refused), [Reject::TableFull]);
}

#[test]
fn a_restore_takes_a_program_from_its_former_owner_even_while_its_upgrade_is_in_the_queue() {
    let (mut venue, program) = sandbox();
    venue.announce(program, upgrade(1, &[]));
    venue.seconds(5);
    let mut amends = Amends::default();
    amends.note_right(Right::Own { program, owner: ALICE }, Moment::default(), false);
    venue.apply(Entry::Branch(HistoryId(1 << 37)));
    venue.apply(Entry::Restore(Restore { amends, ..Restore::default() }.into()));
    venue.seconds(2);
    let Ownership { owner, upgrades, upgrade, .. } = venue.ownership(program);
    assert_eq!((owner, upgrades, upgrade), (None, 0, None));
}
