//! What an owner allows, and who counts as an owner: `docs/traders/native-api.md`.

use crate::venue::*;
use kestrel_examples::{hedger, lender, probe, vault};
use kestrel_machine::Machine;
use kestrel_types::*;

const WALLET: PublicKey = PublicKey::Address([7; 20]);
/// Alice's second key.
const BOT: KeyId = KeyId(1);

fn with_bot(rules: Rules, key: PublicKey) -> Venue {
    let mut venue = Venue::under(rules, 2);
    venue.send(ALICE, [Op::AddKey(KeyGrant { key, role: Role::Trader }.into())]);
    venue
}

fn permit(permission: Permission, allowed: bool) -> Op {
    Op::Permit { permission, allowed }
}

/// The outcome of a call from the bot's key, which a dry run must foretell.
fn bots_call(venue: &mut Venue, call: Call) -> Result<(), Revert> {
    let call = Call { grant: Grant::default(), ..call };
    let dry = venue.ask(Query::TradersDryRun { sender: ALICE, call: call.clone() });
    venue.send_with(ALICE, BOT, [Op::Call(call.into())]);
    let outcome = venue.settle().pop().unwrap().outcome.map(drop);
    assert!(matches!(dry, Reply::DryRun(it) if it.outcome.clone().map(drop) == outcome));
    outcome
}

fn is_kept_from_writing(outcome: &Result<(), Revert>) -> bool {
    matches!(outcome, Err(Revert::Trapped(text)) if text.starts_with("E25: "))
}

#[test]
fn a_traders_key_pledges_shares_of_an_old_vault_only_if_the_owner_allows_it() {
    for wasm in [vault::WASM_0_2, vault::WASM_0_3] {
        let mut venue = with_bot(Rules::NEWEST, key(99));
        // Being its deployer and manager makes no difference.
        venue.queue(ALICE, vault::deploy_code(wasm, &vault::loose_terms(ALICE)));
        let old = venue.settle().pop().unwrap().program.unwrap();
        let call = |command| vault::call(old, command, Default::default());
        venue.queue(ALICE, call(vault::Command::Deposit { amount: 1_000_000_000, min_shares: 1 }));
        assert!(venue.settle().pop().unwrap().outcome.is_ok());

        let pledge = || call(vault::Command::Pledge { lender: BOB.0, shares: 1_000 });
        let outcome = bots_call(&mut venue, pledge());
        assert!(is_kept_from_writing(&outcome), "{outcome:?}");
        let allow = permit(Permission::TraderCalls(old), true);
        let refusal = rejection(&venue.send_with(ALICE, BOT, [allow.clone()]));
        assert_eq!(refusal, Some(Reject::NotPermitted));
        venue.send(BOB, [allow.clone()]);
        assert!(is_kept_from_writing(&bots_call(&mut venue, pledge())));
        assert_eq!(venue.send(ALICE, [allow]), [Event::Done]);
        assert_eq!(bots_call(&mut venue, pledge()), Ok(()));
        venue.send(ALICE, [permit(Permission::TraderCalls(old), false)]);
        assert!(is_kept_from_writing(&bots_call(&mut venue, pledge())));
    }
}

#[test]
fn only_code_that_asks_whose_key_sent_a_call_checks_keys() {
    let checks = |wasm: &'static [u8]| {
        kestrel_vm::Code::compile(wasm.into(), Rules::NEWEST).unwrap().checks_keys()
    };
    assert!([vault::WASM, lender::WASM].into_iter().all(checks));
    let others = [vault::WASM_0_2, vault::WASM_0_3, lender::WASM_0_3, hedger::WASM];
    assert!(!others.into_iter().any(checks));
}

#[test]
fn a_traders_call_may_do_all_but_write_the_storage_of_a_program_that_checks_no_keys() {
    for rules in [Rules(4), Rules::NEWEST] {
        let mut venue = with_bot(rules, key(99));
        let [program, other] = [(); 2].map(|()| venue.deploy(probe::deploy(&[])));
        let write = || probe::set(b"k", b"v");
        let call = |step| probe::call(program, &[step], Grant::default());
        for step in [write(), probe::delete(b"k"), probe::add(b"n", &[1]).handled()] {
            let outcome = bots_call(&mut venue, call(step));
            assert_eq!(is_kept_from_writing(&outcome), rules > Rules(4), "{outcome:?}");
        }
        let trade = probe::orders(program, &[limit(1, Side::Buy, MARK - 1, 1_000_000)]).handled();
        for step in [
            probe::get(b"k"),
            trade,
            probe::call_probe(other, &[probe::get(b"k")], Grant::default()),
        ] {
            assert_eq!(bots_call(&mut venue, call(step)), Ok(()));
        }
        assert_eq!(bots_call(&mut venue, probe::deploy(&[write()])), Ok(()));
    }
}

#[test]
#[should_panic(expected = "a trader's key wrote")]
fn known_a_traders_key_passes_a_program_that_checks_keys_only_elsewhere() {
    let host = |op: probe::abi::Op| {
        format!(
            "(drop (call 0 (i32.const {}) {}))",
            op as u32,
            "(i32.const 0) (i32.const 1)".repeat(3)
        )
    };
    let text = format!(
        r#"(module (import "kestrel" "host_v1" (func (param i32 i32 i32 i32 i32 i32 i32) (result i32)))
            (memory (export "memory") 1) (func {}) (func (export "call") {}))"#,
        host(probe::abi::Op::Owner),
        host(probe::abi::Op::Set),
    );
    let mut venue = with_bot(Rules::NEWEST, key(99));
    let target = Target::Deploy(wat::parse_str(text).unwrap().into());
    let program = venue.deploy(Call { target, ..probe::deploy(&[]) });
    let outcome = bots_call(&mut venue, probe::call(program, &[], Grant::default()));
    assert!(outcome.is_err(), "a trader's key wrote");
}

#[test]
fn a_replica_that_loads_the_state_knows_what_was_allowed_when_each_call_was_queued() {
    let mut venue = with_bot(Rules::NEWEST, key(99));
    let program = venue.deploy(probe::deploy(&[]));
    let write =
        || Op::Call(probe::call(program, &[probe::set(b"k", b"v")], Grant::default()).into());
    venue.send_with(ALICE, BOT, [write()]);
    venue.send(ALICE, [permit(Permission::TraderCalls(program), true)]);
    venue.send_with(ALICE, BOT, [write()]);
    venue.seal(0);
    let mut loaded = Machine::new();
    loaded.apply_records(&venue.machine.all_records()).unwrap();
    loaded.finish_records(venue.machine.hash_from_scratch());
    let from = venue.log.len();
    venue.send_with(ALICE, BOT, [write()]);
    let commits = Vec::from_iter(venue.settle().iter().map(|it| it.outcome.is_ok()));
    assert_eq!(commits, [false, true, true]);
    let seals = venue.log[from..].iter().filter_map(|entry| Some(loaded.apply(entry)?.run().hash));
    assert_eq!(seals.last(), venue.sealed.last().map(|it| it.hash));
}

#[test]
fn an_account_allows_only_so_many_programs_and_nothing_that_is_none() {
    let mut venue = Venue::new(2);
    let allow = |program| permit(Permission::TraderCalls(program), true);
    assert_eq!(rejection(&venue.send(ALICE, [allow(BOB)])), Some(Reject::UnknownProgram));
    let first = venue.deploy(probe::deploy(&[]));
    let copy = Call { target: Target::DeployCopy(first), ..probe::deploy(&[]) };
    let copies =
        Vec::from_iter((0..Permissions::PROGRAMS_MAX).map(|_| allow(venue.deploy(copy.clone()))));
    assert_eq!(venue.send(ALICE, copies), vec![Event::Done; Permissions::PROGRAMS_MAX]);
    assert_eq!(rejection(&venue.send(ALICE, [allow(first)])), Some(Reject::TableFull));
    let both_ways = [false, true].map(|it| permit(Permission::UnboundActions, it));
    assert_eq!(venue.send(ALICE, both_ways), [Event::Done, Event::Done]);
}

#[test]
fn an_account_can_take_only_the_actions_that_are_bound_to_this_venue() {
    let mut venue = with_bot(Rules::NEWEST, WALLET);
    let runs = |venue: &mut Venue, nonce: u64, mark: u64| {
        let id = RequestId { key: BOT, session: SessionId(START.0 + nonce), seq: 1 };
        let ops = [Op::cancel(ClientOrderId(5 * 1_024 + mark))].into();
        venue.run(&Request { account: ALICE, id, expires: None, ops }).is_some()
    };
    let unbound = BOUND_MARK + 1;
    assert!(runs(&mut venue, 1, unbound));
    venue.send(ALICE, [permit(Permission::UnboundActions, false)]);
    assert_eq!(venue.ask(Query::Permissions(ALICE)), Reply::Permissions(Permissions(Vec::new())));
    assert!(!runs(&mut venue, 2, unbound));
    assert!(runs(&mut venue, 2, BOUND_MARK), "the refusal spent no nonce");
    assert!(!runs(&mut venue, 1, unbound));
    assert!(venue.feed.not_run.last().is_some_and(|it| it.first <= it.last), "its answer is found");
    venue.seal_all();
    venue.send(ALICE, [permit(Permission::UnboundActions, true)]);
    assert!(runs(&mut venue, 3, unbound));
    venue.seal_all();
}

#[test]
fn a_restore_denies_again_what_was_denied_after_its_backup() {
    let set_up = || {
        let mut venue = Venue::new(1);
        let program = venue.deploy(probe::deploy(&[]));
        venue.send(ALICE, [permit(Permission::TraderCalls(program), true)]);
        (venue, program)
    };
    let (mut later, program) = set_up();
    let both = [Permission::UnboundActions, Permission::TraderCalls(program)];
    later.send(ALICE, both.map(|it| permit(it, false)));
    later.close();
    let (at, mut told) = ((HistoryId::ORIGINAL, later.machine.head().id), Findings::default());
    let memos = later.feed.updates.iter().flat_map(|(_, update)| &update.events);
    for memo in memos.filter(|it| matches!(it, Event::Memo(_))) {
        told.note_event((AccountId::VENUE, at), memo, START);
    }
    let (backup, folder) = (set_up().0.machine.roster(), later.machine.roster());
    for amends in [told.amends, backup.learn_rights_from((&folder, at), &Amends::default()).amends]
    {
        let (mut venue, _) = set_up();
        venue.seal_all();
        venue.apply(Entry::Branch(HistoryId(1 << 37)));
        venue.apply(Entry::Amend(amends.into()));
        let nothing = Reply::Permissions(Permissions(Vec::new()));
        assert_eq!(venue.ask(Query::Permissions(ALICE)), nothing);
    }
}

#[test]
fn an_account_that_only_a_wallet_owns_can_be_given_a_token_and_an_owner() {
    let mut venue = Venue::under(Rules(4), 2);
    let by_operator =
        |venue: &mut Venue, action| rejection(&venue.send(AccountId::VENUE, [admin(action)]));
    by_operator(&mut venue, Admin::OpenAccount { owners: vec![WALLET], deposit: FUNDS });
    let owner = |account, number| Admin::GrantOwner { account, key: key(number) };
    let reader = |account, number| Admin::GrantReader { account, key: key(number) };
    assert_eq!(by_operator(&mut venue, owner(CAROL, 50)), Some(Reject::NotPermitted));
    venue.seal_all();
    venue.apply(Entry::Activate(Rules::NEWEST));

    assert_eq!(by_operator(&mut venue, reader(CAROL, 51)), None);
    assert_eq!(by_operator(&mut venue, owner(CAROL, 50)), None);
    let withdraw = || [Op::Withdraw(Atoms(1).into())];
    assert_eq!(
        rejection(&venue.send_with(CAROL, KeyId(1), withdraw())),
        Some(Reject::NotPermitted)
    );
    assert_eq!(rejection(&venue.send_with(CAROL, KeyId(2), withdraw())), None);
    for account in [AccountId::VENUE, ALICE, CAROL] {
        for action in [owner(account, 60), reader(account, 61)] {
            assert_eq!(by_operator(&mut venue, action), Some(Reject::NotPermitted), "{account}");
        }
    }
}

#[test]
fn the_last_key_that_can_change_keys_stays() {
    for (account, role) in [(ALICE, Role::Owner), (AccountId::VENUE, Role::Operator)] {
        for (rules, refusal) in [(Rules(4), None), (Rules::NEWEST, Some(Reject::LastKey))] {
            let mut venue = Venue::under(rules, 1);
            venue.send(account, [Op::AddKey(KeyGrant { key: WALLET, role }.into())]);
            assert_eq!(rejection(&venue.send(account, [Op::RevokeKey(KeyId(0))])), refusal);
        }
    }
}

#[test]
fn a_program_that_may_not_write_passes_a_traders_call_on_as_a_traders() {
    let wrote = [Rules(5), Rules::NEWEST].map(|rules| {
        let mut venue = with_bot(rules, key(99));
        let [first, second] = [(); 2].map(|()| venue.deploy(probe::deploy(&[])));
        let step = probe::call_probe(second, &[probe::set(b"a", b"b")], Grant::default());
        let call = probe::call(first, &[step], Grant::default());
        [false, true].map(|allowed| {
            venue
                .accepts(ALICE, Op::Permit { permission: Permission::TraderCalls(first), allowed });
            bots_call(&mut venue, call.clone()).is_ok()
        })
    });
    assert_eq!(wrote, [[true, true], [false, true]]);
}
