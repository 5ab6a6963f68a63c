//! Daily caps and approvals, and what a restore does to them and to roles.

use crate::operators::*;
use crate::venue::*;
use OperatorRole::Custody;
use kestrel_machine::{Machine, Roster};
use kestrel_types::{OperatorRole::*, *};

pub const HISTORY: HistoryId = HistoryId(1 << 37);
pub const FOUNDER: u32 = 0;
pub const SECOND: u32 = 2;
pub const CASHIER: u32 = 3;
const LISTER: u32 = 4;

pub fn limits(daily_cap: i128, approval_above: i128) -> Op {
    let [daily_cap, approval_above] = [daily_cap, approval_above].map(|it| Some(Atoms(it)));
    admin(Admin::SetSafeguards(Some(Safeguards { daily_cap, approval_above })))
}

fn deposit(amount: i128) -> Op {
    admin(Admin::Deposit { account: ALICE, amount: Atoms(amount) })
}

fn wire(reference: &str, amount: i128) -> Op {
    under(reference, Funds::Deposit { account: ALICE, amount: Atoms(amount) })
}

pub fn approve(id: u64) -> Op {
    admin(Admin::Approve(ProposalId(id)))
}

/// A venue whose operators' keys have their numbers as their public halves.
pub struct Office(pub Venue);

impl Office {
    pub fn new() -> Self {
        let mut venue = Venue::new(1);
        venue.send(
            VENUE,
            [add(SECOND, Role::Operator), give(CASHIER, [Custody]), give(LISTER, [Markets, Risk])],
        );
        Self(venue)
    }

    pub fn guarded() -> Self {
        let mut office = Self::new();
        office.expect(FOUNDER, limits(250, 100), "Done");
        office
    }

    /// Sends every request twice, in a session that is later than any restore.
    #[track_caller]
    pub fn expect(&mut self, key: u32, op: Op, result: &str) {
        let mut request = self.0.request(VENUE, KeyId(key), [op]);
        let restores = self.0.machine.generation().0.into();
        request.id.session = SessionId::at(HISTORY.time() + Millis(restores), 0);
        self.0.run(&request);
        self.0.run(&request);
        let updates = self.0.feed.updates.iter().map(|it| &it.1);
        let mut answers = updates.filter(|it| it.head.answer.is_some_and(|it| it.id == request.id));
        let found = match &answers.next().expect("it runs").events[0] {
            Event::Proposed(it) => format!("proposal {}", it.id),
            Event::Rejected { reason, .. } => format!("{reason:?}"),
            other => format!("{other:?}").split('(').next().unwrap().into(),
        };
        assert_eq!((&*found, answers.count()), (result, 0));
    }

    fn credited(&mut self) -> i128 {
        (self.0.account(ALICE).collateral - FUNDS).0
    }

    pub fn info(&mut self) -> OperatorsInfo {
        let Reply::Operators(info) = self.0.ask(Query::Operators) else { unreachable!() };
        info
    }

    fn roles(&mut self) -> Vec<Vec<OperatorRole>> {
        self.info().keys.into_iter().map(|it| it.roles.into_iter().collect()).collect()
    }

    /// A machine that is loaded from its records.
    pub fn back_up(&mut self) -> Machine {
        self.0.seal(0);
        copy_of(&self.0.machine)
    }

    pub fn restore(&mut self, backup: Machine, committed: Option<&Roster>, findings: &Findings) {
        let ending = copy_of(&backup).end_restore(committed, findings, HISTORY);
        (self.0.machine, self.0.feed) = (backup, Feed::default());
        [Entry::Branch(HISTORY)].into_iter().chain(ending.entries).for_each(|it| self.0.apply(it));
    }
}

fn copy_of(machine: &Machine) -> Machine {
    let mut copy = Machine::new();
    copy.apply_records(&machine.all_records()).unwrap();
    copy.finish_records(machine.hash_from_scratch());
    copy
}

#[test]
fn a_large_amount_moves_once_and_only_by_another_key_with_its_role() {
    let mut office = Office::guarded();
    office.expect(CASHIER, wire("a", 101), "proposal 1");
    office.expect(CASHIER, wire("a", 101), "proposal 1");
    office.expect(FOUNDER, wire("a", 101), "proposal 2");
    office.expect(LISTER, wire("a", 101), "NotPermitted");
    office.0.machine = office.back_up();
    office.expect(CASHIER, approve(1), "NeedsSecondKey");
    office.expect(LISTER, approve(1), "NotPermitted");
    office.expect(ORACLE.0, approve(1), "NotPermitted");
    assert_eq!(office.credited(), 0);
    office.expect(SECOND, approve(1), "Done");
    office.expect(FOUNDER, approve(1), "UnknownProposal");
    office.expect(SECOND, approve(2), "Done");
    office.expect(CASHIER, wire("a", 101), "Done");
    office.expect(CASHIER, wire("a", 999), "ReferenceInUse");
    assert_eq!(office.credited(), 101);

    office.expect(CASHIER, admin(Admin::WithdrawFees(Atoms(101))), "proposal 3");
    office.expect(SECOND, approve(3), "CashShort");
    office.expect(SECOND, admin(Admin::Retract(ProposalId(3))), "NotPermitted");
    office.expect(CASHIER, admin(Admin::Retract(ProposalId(3))), "Done");
    office.expect(SECOND, approve(3), "UnknownProposal");
    assert!(office.info().keys.iter().all(|it| it.moved_today == Atoms::ZERO));
}

#[test]
fn a_cap_counts_what_each_key_has_really_moved_alone_that_day() {
    let mut office = Office::guarded();
    office.expect(CASHIER, wire("a", 100), "Done");
    office.expect(CASHIER, wire("a", 100), "Done");
    office.expect(CASHIER, deposit(-100), "AmountOutOfRange");
    office.expect(
        CASHIER,
        admin(Admin::Deposit { account: BOB, amount: Atoms(9) }),
        "UnknownAccount",
    );
    office.expect(CASHIER, admin(Admin::FundInsurance(Atoms(100))), "Done");
    office.0.machine = office.back_up();
    office.expect(CASHIER, deposit(51), "proposal 1");
    office.expect(CASHIER, deposit(i128::MAX), "proposal 2");
    office.expect(CASHIER, deposit(50), "Done");
    office.expect(CASHIER, deposit(1), "proposal 3");
    office.expect(SECOND, deposit(100), "Done");
    assert_eq!(office.credited(), 250);

    let head = office.0.machine.head();
    office.0.apply(Entry::Close { block: head.id.next().number, time: head.time + Millis(DAY_MS) });
    office.expect(SECOND, approve(1), "UnknownProposal");
    office.expect(CASHIER, deposit(100), "Done");
}

#[test]
fn one_key_can_tighten_but_loosening_and_changing_keys_take_two() {
    let mut office = Office::guarded();
    let grant = admin(Admin::GrantOwner { account: ALICE, key: key(9) });
    let grave = [
        admin(Admin::SetSafeguards(None)),
        Op::RevokeKey(KeyId(SECOND)),
        add(5, Role::Reader),
        add(6, Role::Operator),
        add(7, Role::Oracle),
        Op::RevokeKey(ORACLE),
        give(CASHIER, OperatorRole::ALL),
        grant,
        limits(251, 0),
        admin(Admin::SetSafeguards(Some(Safeguards::default()))),
    ];
    (1..).zip(grave).for_each(|(id, op)| office.expect(FOUNDER, op, &format!("proposal {id}")));
    office.expect(FOUNDER, limits(-1, 100), "AmountOutOfRange");
    office.expect(FOUNDER, limits(0, 100), "Done");
    office.expect(SECOND, approve(2), "LastKey");
    office.expect(SECOND, approve(3), "KeyAdded");
    office.expect(SECOND, Op::RevokeKey(KeyId(5)), "KeyRevoked");
    office.expect(CASHIER, approve(1), "NotPermitted");
    office.expect(SECOND, approve(1), "Done");
    office.expect(SECOND, approve(4), "UnknownProposal");
    office.expect(CASHIER, deposit(1_000), "Done");
}

#[test]
fn a_stolen_key_cannot_crowd_out_its_revocation_and_its_proposals_end_with_it() {
    let mut office = Office::guarded();
    (1..=256).for_each(|id| office.expect(CASHIER, deposit(1_000 + id), &format!("proposal {id}")));
    office.expect(CASHIER, deposit(999), "TableFull");
    office.expect(FOUNDER, Op::RevokeKey(KeyId(CASHIER)), "proposal 257");
    office.expect(SECOND, approve(257), "KeyRevoked");
    assert_eq!(office.info().proposals, []);
}

/// Restores a backup from before `later`, once by what the records tell and once by the state of a later folder.
fn restored(start: fn() -> Office, later: fn(&mut Office), in_file: &[u32]) -> [Office; 2] {
    [true, false].map(|by_records| {
        let mut office = start();
        let (backup, told) = (office.back_up(), office.0.feed.updates.len());
        later(&mut office);
        let (folder, mut findings) = (office.back_up(), Findings::default());
        for (block, update) in office.0.feed.updates[told..].iter().filter(|_| by_records) {
            let place = (update.head.account, (HistoryId::ORIGINAL, *block));
            update.events.iter().for_each(|event| findings.note_event(place, event, START));
        }
        if !by_records {
            let (own, theirs, at) =
                (backup.roster(), folder.roster(), (HistoryId::ORIGINAL, folder.head().id));
            findings = own.learn_numbers_from(&theirs, START);
            findings.merge(own.learn_rights_from((&theirs, at), &Amends::default()));
        }
        findings.amends.operators.extend(in_file.iter().copied().map(key));
        office.restore(backup, None, &findings);
        office
    })
}

#[test]
fn a_restore_gives_back_no_role_and_no_proposal_and_keeps_the_stricter_safeguards() {
    let start = || {
        let mut office = Office::guarded();
        office.expect(SECOND, wire("small", 60), "Done");
        office.expect(SECOND, wire("large", 500), "proposal 1");
        office
    };
    let later = |office: &mut Office| {
        office.expect(FOUNDER, approve(1), "Done");
        let changes =
            [give(LISTER, [Markets, Custody]), limits(70, 900), Op::RevokeKey(KeyId(CASHIER))];
        for ((id, op), result) in (2..).zip(changes).zip(["Done", "Done", "KeyRevoked"]) {
            office.expect(FOUNDER, op, &format!("proposal {id}"));
            office.expect(SECOND, approve(id), result);
        }
    };
    for mut office in restored(start, later, &[u32::MAX, SECOND]) {
        assert_eq!(office.roles()[2..], [[Markets]]);
        let kept = Safeguards { daily_cap: Some(Atoms(70)), approval_above: Some(Atoms(100)) };
        assert_eq!(office.info().safeguards, Some(kept));
        office.expect(FOUNDER, approve(1), "UnknownProposal");
        office.expect(SECOND, wire("large", 500), "proposal 1000000002");
        office.expect(SECOND, deposit(11), "proposal 1000000003");
        office.expect(FOUNDER, approve(2), "UnknownProposal");
        office.expect(FOUNDER, approve(1_000_000_002), "Done");
        assert_eq!(office.credited(), 560);
    }
}

#[test]
fn a_key_from_the_cluster_file_replaces_a_lost_one_and_gains_no_role_that_it_lacked() {
    let later = |office: &mut Office| {
        office.expect(FOUNDER, give(5, [Cluster]), "proposal 1");
        office.expect(SECOND, approve(1), "KeyAdded");
    };
    for mut office in restored(Office::guarded, later, &[u32::MAX, 5, 6]) {
        let all = OperatorRole::ALL;
        assert_eq!(office.roles(), [&all[..], &[Custody], &[Markets, Risk], &[Cluster], &all]);
        assert_eq!(office.0.machine.keys_without_controls(), [CASHIER, LISTER].map(key));
    }
}

#[test]
fn a_restore_from_before_the_second_key_keeps_the_safeguards_and_locks_nobody_out() {
    let later = |office: &mut Office| {
        office.expect(FOUNDER, add(SECOND, Role::Operator), "KeyAdded");
        office.expect(FOUNDER, limits(250, 100), "Done");
    };
    for mut office in restored(|| Office(Venue::new(1)), later, &[u32::MAX, SECOND]) {
        office.expect(FOUNDER, deposit(101), "proposal 1000000001");
        office.expect(FOUNDER, add(SECOND, Role::Operator), "KeyAdded");
        office.expect(FOUNDER, add(9, Role::Operator), "proposal 1000000002");
    }
}

#[test]
fn entries_that_may_not_have_been_committed_grant_no_role_and_loosen_nothing() {
    let mut office = Office::guarded();
    let (before, committed) = (office.info(), office.0.machine.roster());
    for (id, op) in (1..).zip([give(CASHIER, OperatorRole::ALL), admin(Admin::SetSafeguards(None))])
    {
        office.expect(FOUNDER, op, &format!("proposal {id}"));
        office.expect(SECOND, approve(id), "Done");
    }
    let backup = office.back_up();
    office.restore(backup, Some(&committed), &Findings::default());
    assert_eq!(office.info(), before);
}

#[test]
fn a_waiting_change_of_the_safeguards_cannot_undo_a_later_one() {
    let mut office = Office::guarded();
    office.expect(FOUNDER, limits(250, 200), "proposal 1");
    office.expect(CASHIER, deposit(150), "proposal 2");
    office.expect(FOUNDER, limits(0, 100), "Done");
    office.expect(SECOND, approve(1), "UnknownProposal");
    office.expect(SECOND, approve(2), "Done");
}

#[test]
fn one_role_cannot_use_up_the_venues_keys() {
    let mut office = Office::new();
    for first in (5..4_105).step_by(100) {
        let churn = |it| [add(it, Role::Oracle), Op::RevokeKey(KeyId(it))];
        office.0.send_with(VENUE, KeyId(LISTER), (first..first + 100).flat_map(churn));
    }
    office.expect(LISTER, add(9_000, Role::Oracle), "TableFull");
    office.expect(FOUNDER, add(9_000, Role::Oracle), "KeyAdded");
}

/// A known issue. A request only names its key, as the gateway that forwards it has checked the signature.
#[test]
fn known_whoever_forwards_requests_can_be_both_keys_of_a_proposal() {
    let mut office = Office::guarded();
    office.expect(FOUNDER, admin(Admin::SetSafeguards(None)), "proposal 1");
    office.expect(SECOND, approve(1), "Done");
}
