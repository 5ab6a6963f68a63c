//! A lost key is replaced only by two old operators' keys, after a delay, and without a veto.

use crate::custody::{findings_in_folder, findings_since, restored_knowing};
use crate::operators::*;
use crate::safeguards::*;
use crate::venue::*;
use kestrel_types::{RecoveryStage::*, *};

/// Its delay is [`DELAY_BLOCKS`], and Alice's is the default.
const LOSER: AccountId = BOB;
const DELAY_BLOCKS: usize = 20;

fn recover(account: AccountId) -> Op {
    admin(Admin::Recover { account, key: key(77) })
}

fn set_delay(ms: u64) -> Op {
    admin(Admin::SetRecoveryDelay(Millis(ms)))
}

impl Office {
    fn with_a_loser() -> Self {
        let mut office = Self::new();
        office.expect(FOUNDER, set_delay(2_000), "Done");
        let open = Admin::OpenAccount { owners: vec![key(2)], deposit: FUNDS };
        office.expect(FOUNDER, admin(open), "AccountOpened");
        office.expect(FOUNDER, recover(LOSER), "NeedsSafeguards");
        office.expect(FOUNDER, limits(250, 100), "Done");
        office
    }

    fn recovering() -> Self {
        let mut office = Self::with_a_loser();
        office.0.pass(DELAY_BLOCKS);
        office.expect(CASHIER, recover(LOSER), "proposal 1");
        office.expect(CASHIER, approve(1), "NeedsSecondKey");
        office.expect(SECOND, approve(1), "Done");
        office
    }

    /// What an account's stream has told of recoveries.
    fn stages(&self, account: AccountId) -> Vec<RecoveryStage> {
        let own = self.0.feed.updates.iter().filter(|it| it.1.head.account == account);
        let stage = |it: &Event| if let Event::Recovery(it) = it { Some(it.stage) } else { None };
        own.flat_map(|it| &it.1.events).filter_map(stage).collect()
    }

    fn has_new_owner(&mut self, account: AccountId) -> bool {
        let Reply::Keys(keys) = self.0.ask(Query::Keys(account)) else { unreachable!() };
        keys.iter().any(|it| it.1 == KeyGrant { key: key(77), role: Role::Owner })
    }

    fn delay(&mut self, account: AccountId) -> u64 {
        let Reply::Recoveries(it) = self.0.ask(Query::Recoveries(account)) else { unreachable!() };
        it.delay.0
    }
}

impl Venue {
    /// Closes so many blocks, and seals their boundaries.
    pub fn pass(&mut self, blocks: usize) {
        for _ in 0..blocks {
            self.close();
            self.machine.open_boundary().inspect(|_| _ = self.seal_all());
        }
    }
}

#[test]
fn the_new_owner_comes_exactly_after_the_delay_whatever_the_clock_does() {
    let mut office = Office::recovering();
    office.0.send(LOSER, [Op::OpenSubAccount("desk".into())]);
    let block = office.0.machine.head().id.next().number;
    office.0.apply(Entry::Close { block, time: START + Millis(400 * DAY_MS) });
    office.0.machine = office.back_up();
    office.0.pass(DELAY_BLOCKS - 10);
    assert!(!office.has_new_owner(LOSER));
    office.0.pass(1);
    assert!(office.has_new_owner(LOSER) && office.has_new_owner(CAROL));
    assert_eq!([LOSER, VENUE].map(|it| office.stages(it)), [[Begun, Completed]; 2]);
    assert_eq!(rejection(&office.0.send(LOSER, [Op::VetoRecovery])), Some(Reject::NoRecovery));
}

#[test]
fn any_owner_can_veto_to_the_last_block_however_the_operator_restricts_it() {
    let mut office = Office::recovering();
    office.0.send(LOSER, [add(50, Role::Trader), add(51, Role::Owner)]);
    let ceilings = SomeAccountLimits { open_orders_max: Some(0), ops_per_block_max: Some(0) };
    let frozen = Admin::SetAccountStatus { account: LOSER, status: AccountStatus::Frozen };
    office.expect(FOUNDER, admin(frozen), "Done");
    office.expect(FOUNDER, admin(Admin::SetAccountCeilings { account: LOSER, ceilings }), "Done");
    office.0.pass(DELAY_BLOCKS);
    let vetoes =
        [1, 2].map(|it| rejection(&office.0.send_with(LOSER, KeyId(it), [Op::VetoRecovery])));
    assert_eq!(vetoes, [Some(Reject::NotPermitted), None]);
    office.0.pass(DELAY_BLOCKS);
    assert!(!office.has_new_owner(LOSER));
    assert_eq!(office.stages(LOSER), [Begun, Vetoed]);
}

#[test]
fn both_keys_must_have_had_their_role_under_safeguards_for_the_accounts_delay() {
    let mut office = Office::with_a_loser();
    office.0.pass(DELAY_BLOCKS - 1);
    office.expect(CASHIER, recover(LOSER), "KeyTooNew");
    office.expect(FOUNDER, give(9, [OperatorRole::Custody]), "proposal 1");
    office.expect(SECOND, approve(1), "KeyAdded");
    office.0.pass(1);
    office.expect(CASHIER, recover(ALICE), "KeyTooNew");
    office.expect(CASHIER, recover(LOSER), "proposal 2");
    office.expect(5, approve(2), "KeyTooNew");
    office.expect(5, recover(LOSER), "KeyTooNew");
    office.0.pass(DELAY_BLOCKS);
    office.expect(5, approve(2), "Done");
    office.expect(CASHIER, recover(LOSER), "AlreadyInUse");
}

#[test]
fn no_setting_shortens_the_delay_of_an_account_that_exists() {
    let mut office = Office::with_a_loser();
    for (proposal, ms) in [(1, 5_000), (2, 1_000)] {
        office.expect(FOUNDER, set_delay(ms), &format!("proposal {proposal}"));
        office.expect(SECOND, approve(proposal), "Done");
    }
    assert_eq!([ALICE, LOSER, VENUE].map(|it| office.delay(it)), [7 * DAY_MS, 5_000, 1_000]);
}

#[test]
fn a_restore_keeps_a_longer_delay() {
    let (mut office, mut findings) = (Office::new(), Findings::default());
    let backup = office.back_up();
    let at = (HistoryId::ORIGINAL, BlockId { number: BlockNumber(20), lane: Lane::Fast });
    findings.note_setting(at, &Admin::SetRecoveryDelay(Millis(30 * DAY_MS)));
    office.restore(backup, None, &findings);
    assert_eq!(office.delay(ALICE), 30 * DAY_MS);
}

#[test]
fn a_restore_a_cancellation_and_the_end_of_either_key_stop_it() {
    let stops: [fn(&mut Office); 3] = [
        |it| {
            let backup = it.back_up();
            it.restore(backup, None, &Findings::default());
        },
        |it| it.expect(CASHIER, admin(Admin::CancelRecovery { account: LOSER }), "Done"),
        |it| {
            it.expect(FOUNDER, Op::RevokeKey(KeyId(CASHIER)), "proposal 2");
            it.expect(SECOND, approve(2), "KeyRevoked");
        },
    ];
    for stop in stops {
        let mut office = Office::recovering();
        stop(&mut office);
        office.0.pass(2 * DELAY_BLOCKS);
        assert!(!office.has_new_owner(LOSER));
        assert_eq!(office.stages(LOSER).last(), Some(&Cancelled));
    }
}

#[test]
fn a_restore_lists_a_recovery_and_gives_a_revoked_lost_key_nothing_back() {
    let backup = || Office::recovering().0;
    let ending = |findings: &Findings| backup().machine.end_restore(None, findings, HISTORY);
    let pending = ending(&Findings::default()).unfinished.concat();
    assert!(pending.contains("recovery of account 2") && pending.contains("CANCELLED"));

    let findings = findings_since(backup(), |venue| {
        venue.pass(2 * DELAY_BLOCKS);
        let by_heir = venue.request(LOSER, KeyId(1), [Op::RevokeKey(KeyId(0))]);
        venue.run(&by_heir);
        venue.pass(1);
    });
    let ending = ending(&findings);
    assert!(ending.unfinished.concat().contains("UNDONE"), "{:?}", ending.unfinished);
    assert_eq!(ending.amended.orphans, [LOSER].into());
    assert_eq!(
        restored_knowing(backup, &findings).ask(Query::Keys(LOSER)),
        Reply::Keys(Vec::new())
    );
}

#[test]
fn a_restore_advises_no_recovery_that_events_or_an_old_folders_state_show_to_be_vetoed() {
    let backup = || Office::recovering().0;
    let veto = |venue: &mut Venue| venue.accepts(LOSER, Op::VetoRecovery);
    let mut later = backup();
    veto(&mut later);
    for findings in [findings_since(backup(), veto), findings_in_folder(&backup(), &later)] {
        assert_eq!(backup().machine.end_restore(None, &findings, HISTORY).unfinished, [""; 0]);
    }
}

#[test]
fn the_only_full_key_that_a_restore_leaves_cannot_grant_an_owner_with_a_key_of_its_making() {
    let mut office = Office::with_a_loser();
    let open = Admin::OpenAccount { owners: vec![PublicKey::Address([3; 20])], deposit: Atoms(9) };
    office.expect(FOUNDER, admin(open), "AccountOpened");
    let (backup, mut findings) = (office.back_up(), Findings::default());
    findings.amends.barred.insert((VENUE, key(SECOND)));
    office.restore(backup, None, &findings);
    office.expect(FOUNDER, add(9, Role::Operator), "KeyAdded");
    let own = office.info().keys.last().unwrap().id.0;
    office.expect(
        FOUNDER,
        admin(Admin::GrantOwner { account: CAROL, key: key(77) }),
        "proposal 1000000001",
    );
    office.expect(own, approve(1_000_000_001), "KeyTooNew");
    office.0.pass(DELAY_BLOCKS);
    office.expect(own, approve(1_000_000_001), "Done");
}

#[test]
fn a_closed_account_gets_no_new_owner() {
    let mut office = Office::recovering();
    office.expect(FOUNDER, admin(Admin::SetTwoStepWithdrawals { on: true }), "Done");
    let (destination, slippage) = ("iban".parse().unwrap(), Ppm(0));
    let close = Admin::CloseAccount(ClosingTerms { account: LOSER, destination, slippage });
    office.0.send(BOB, [under("all", Funds::Transfer { to: ALICE, amount: FUNDS })]);
    office.expect(FOUNDER, admin(close), "proposal 2");
    office.expect(SECOND, approve(2), "Done");
    office.0.pass(2 * DELAY_BLOCKS);
    assert_eq!(office.stages(LOSER), [Begun, Cancelled]);
    assert!(!office.has_new_owner(LOSER));

    office.expect(CASHIER, recover(LOSER), "AccountClosed");
    office.expect(FOUNDER, admin(Admin::GrantOwner { account: LOSER, key: key(77) }), "proposal 3");
    office.expect(SECOND, approve(3), "AccountClosed");
}
