//! Sub-accounts, transfers and agents.

use crate::controls::ceilings;
use crate::operators::{add, under};
use crate::restores::{OPERATOR, reloaded};
use crate::venue::*;
use kestrel_machine::Workers;
use kestrel_types::{Reject::NotPermitted, *};

pub const SUB: AccountId = CAROL;
const HALF: Atoms = Atoms(FUNDS.0 / 2);

fn within(reference: &str, sub_account: AccountId, amount: Atoms) -> Op {
    under(reference, Funds::SubAccountTransfer { sub_account, amount })
}

fn transfer(reference: &str, to: AccountId, amount: Atoms) -> Op {
    under(reference, Funds::Transfer { to, amount })
}

fn agent(key: Option<PublicKey>, until: Option<Millis>) -> Op {
    Op::ApproveAgent(Agent { name: "bot".into(), key, until }.into())
}

/// Alice has half her money in a sub-account, and Bob has none.
pub fn family() -> Venue {
    let mut venue = Venue::new(2);
    venue.send(ALICE, [Op::OpenSubAccount("hedge".into()), within("first", SUB, HALF)]);
    reloaded(venue)
}

impl Venue {
    pub fn profile(&mut self, account: AccountId) -> AccountProfile {
        let Reply::Profile(profile) = self.ask(Query::Profile(account)) else { unreachable!() };
        profile
    }

    fn keys(&mut self, account: AccountId) -> Vec<PublicKey> {
        let Reply::Keys(keys) = self.ask(Query::Keys(account)) else { unreachable!() };
        keys.into_iter().map(|it| it.1.key).collect()
    }
}

#[test]
fn a_family_never_trades_with_itself_whether_or_not_takers_are_held() {
    let sibling = AccountId(4);
    for (maker, taker) in [(ALICE, SUB), (SUB, ALICE), (SUB, sibling)] {
        for holds in [false, true] {
            let mut venue = family();
            venue.send(
                ALICE,
                [Op::OpenSubAccount("other".into()), within("a", sibling, Atoms(HALF.0 / 2))],
            );
            venue.send(OPERATOR, [admin(Admin::HoldTakers { market: MARKET, holds })]);
            let mut venue = reloaded(venue);
            for (id, account) in [(1, BOB), (1, maker), (2, BOB)] {
                venue.send(account, [limit(id, Side::Sell, MARK, 1)]);
            }
            let taking = venue.request(taker, KeyId(0), [immediate(Side::Buy, MARK, 3)]);
            venue.run(&taking);
            assert_eq!(venue.account(taker).positions[0].lots, NetLots(2));
            assert!(
                venue
                    .events()
                    .any(|it| matches!(it, Event::Removed { reason: RemoveReason::SelfTrade, .. }))
            );
        }
    }
}

#[test]
fn a_sub_account_earns_its_masters_rebate_whichever_came_first() {
    let (mut venue, later) = (family(), AccountId(4));
    let tiers = Admin::SetFeeTiers(vec![FeeRates { maker: Ppm(-100), taker: Ppm(100) }]);
    venue
        .send(OPERATOR, [tiers, Admin::SetFeeTier { account: ALICE, tier: FeeTier(1) }].map(admin));
    venue.send(ALICE, [Op::OpenSubAccount("other".into()), within("a", later, HALF)]);
    for _ in 0..2 {
        for account in [SUB, later] {
            let before = venue.gain(account);
            venue.send(account, [limit(1, Side::Sell, MARK, 1)]);
            venue.send(BOB, [immediate(Side::Buy, MARK, 1)]);
            assert_eq!(venue.gain(account) - before, 10);
        }
        venue = reloaded(venue);
    }
}

#[test]
fn money_moves_once_and_leaves_a_sub_account_only_to_its_master() {
    let (mut venue, one) = (family(), Atoms(1));
    venue.refuses(ALICE, Op::OpenSubAccount("hedge".into()), Reject::AlreadyInUse);
    venue.refuses(ALICE, Op::OpenSubAccount("two\nlines".into()), Reject::SettingOutOfRange);
    for op in [Op::Withdraw(one.into()), transfer("a", BOB, one), Op::OpenSubAccount("a".into())] {
        venue.refuses(SUB, op, NotPermitted);
    }
    for op in [within("a", SUB, -one), transfer("a", BOB, one), transfer("a", OPERATOR, one)] {
        venue.refuses(BOB, op, NotPermitted);
    }
    venue.refuses(BOB, transfer("a", ALICE, -one), Reject::AmountOutOfRange);
    venue.refuses(ALICE, within("a", SUB, -HALF - one), Reject::MarginShort);
    for _ in 0..2 {
        venue.send(ALICE, [within("a", SUB, -HALF), transfer("b", BOB, one)]);
        assert_eq!([ALICE, BOB, SUB].map(|it| venue.gain(it)), [-1, 1, -FUNDS.0]);
    }
    for batch in 0..2 {
        venue.send(BOB, (0..1_000).map(|it| transfer(&format!("{batch}-{it}"), SUB, one)));
    }
    reloaded(venue).refuses(BOB, transfer("more", SUB, one), Reject::TooManyTransfers);
}

#[test]
fn money_that_is_away_during_a_reversal_is_collected_when_it_comes_back_to_any_account() {
    let kept = |rules, back_to| {
        let mut venue = Venue::under(rules, 2);
        venue.accepts(ALICE, Op::OpenSubAccount("other".into()));
        venue.accepts(OPERATOR, under("wire", Funds::Deposit { account: ALICE, amount: FUNDS }));
        venue.accepts(ALICE, transfer("away", BOB, FUNDS + FUNDS));
        venue.accepts(OPERATOR, under("undo", Funds::ReverseDeposit("wire".parse().unwrap())));
        let mut venue = reloaded(venue);
        venue.accepts(BOB, transfer("back", back_to, FUNDS + FUNDS));
        let mut tries = (0..2).map(|_| {
            let events = venue.send(ALICE, [Op::Withdraw((FUNDS + FUNDS).into())]);
            venue.close();
            rejection(&events)
        });
        let may_withdraw = tries.any(|it| it.is_none());
        venue.assert_feed_balances();
        (may_withdraw, venue.account(back_to).collateral)
    };
    assert_eq!(kept(Rules(5), ALICE), (true, Atoms::ZERO));
    assert_eq!([ALICE, CAROL].map(|it| kept(Rules::NEWEST, it)), [(false, FUNDS); 2]);
}

#[test]
fn an_agent_trades_in_every_sub_account_moves_no_money_and_ends_in_all() {
    let mut venue = family();
    venue.send(ALICE, [agent(Some(key(7)), None)]);
    assert_eq!(venue.keys(SUB), [key(1), key(7)]);
    assert_eq!(rejection(&venue.send_with(SUB, KeyId(1), [limit(1, Side::Buy, MARK, 1)])), None);
    for op in [transfer("a", BOB, HALF), within("a", SUB, HALF), agent(Some(key(9)), None)] {
        assert_eq!(rejection(&venue.send_with(ALICE, KeyId(1), [op])), Some(NotPermitted));
    }
    venue.refuses(SUB, add(9, Role::Owner), NotPermitted);
    venue.refuses(ALICE, agent(Some(key(8)), Some(START)), Reject::TimeOutOfRange);
    venue.send(ALICE, [agent(Some(key(8)), Some(START + Millis(2_500)))]);
    let mut venue = reloaded(venue);
    assert_eq!([ALICE, SUB].map(|it| venue.keys(it)), [[key(1), key(8)]; 2]);
    venue.seal(0);
    assert_eq!([ALICE, SUB].map(|it| venue.keys(it)), [[key(1)]; 2]);
    assert_eq!(venue.profile(ALICE).agents, []);
    venue.send(ALICE, [add(5, Role::Owner), Op::RevokeKey(KeyId(0))]);
    assert_eq!(venue.keys(SUB), [key(5)]);
}

#[test]
fn a_masters_key_is_refused_unless_it_will_work_in_every_sub_account() {
    let mut venue = family();
    venue.send(SUB, [5, 6, 7].map(|it| add(it, Role::Trader)));
    venue.accepts(SUB, Op::RevokeKey(KeyId(2)));
    for op in [add(5, Role::Owner), add(6, Role::Trader), agent(Some(key(6)), None)] {
        venue.refuses(ALICE, op, Reject::AlreadyInUse);
    }
    venue.accepts(ALICE, add(7, Role::Trader));

    // All in one block, before the master's key has arrived.
    venue.send(ALICE, [add(8, Role::Owner)]);
    assert_eq!(rejection(&venue.send(SUB, [add(8, Role::Trader)])), Some(Reject::AlreadyInUse));
}

#[test]
fn a_master_replaces_its_key_although_a_sub_account_is_full_and_has_had_all_its_keys() {
    let mut venue = family();
    for id in 1..4_096 {
        let revoke = (id >= 64).then_some(Op::RevokeKey(KeyId(id)));
        venue.send(SUB, [add(100 + id, Role::Trader)].into_iter().chain(revoke));
        if id == 63 {
            venue.accepts(SUB, Op::RevokeKey(KeyId(1)));
        }
    }
    venue.refuses(SUB, add(7, Role::Trader), Reject::TableFull);
    [8, 9].into_iter().for_each(|it| venue.accepts(ALICE, add(it, Role::Owner)));
    assert_eq!(venue.keys(SUB)[63..], [key(8), key(9)]);
    venue.accepts(ALICE, Op::RevokeKey(KeyId(0)));
    assert!(!reloaded(venue).keys(SUB).contains(&key(1)));
}

#[test]
fn a_masters_new_key_counts_for_each_sub_account_even_if_it_is_refused() {
    let mut venue = family();
    venue.send(ALICE, (1..50).map(|it| Op::OpenSubAccount(it.to_string().into())));
    venue.accepts(SUB, add(5, Role::Reader));
    venue.accepts(
        OPERATOR,
        admin(Admin::SetLimits(Limits { ops_per_block_max: 510, ..Limits::default() })),
    );
    for op in [add(5, Role::Trader), agent(Some(key(5)), None)] {
        venue.close();
        let events = venue.send(ALICE, vec![op; 1_000]);
        let checked = events.chunks(1).filter(|it| rejection(it) == Some(Reject::AlreadyInUse));
        assert_eq!(checked.count(), 10);
    }
}

#[test]
fn a_sub_account_cannot_seem_to_revoke_its_masters_token_or_agent() {
    let mut venue = family();
    venue.send(ALICE, [add(5, Role::Reader), agent(Some(key(6)), None)]);
    venue.close();
    for op in [Op::RevokeKey(KeyId(1)), agent(None, None), agent(Some(key(7)), None)] {
        venue.refuses(SUB, op, NotPermitted);
    }
    venue.send(SUB, [Op::RevokeKey(KeyId(2)), add(8, Role::Reader), Op::RevokeKey(KeyId(3))]);
    assert_eq!(venue.keys(SUB), [key(1), key(5)]);
}

#[test]
fn a_sub_account_gets_no_owner_of_its_own_and_can_lose_one_that_it_had() {
    let (mut venue, sub) = (Venue::under(Rules(5), 0), BOB);
    let owners = vec![PublicKey::Address([7; 20])];
    let grant = |account, number| admin(Admin::GrantOwner { account, key: key(number) });
    venue.accepts(OPERATOR, admin(Admin::OpenAccount { owners, deposit: FUNDS }));
    let mut opening =
        venue.request(ALICE, KeyId(0), ["a", "b"].map(|it| Op::OpenSubAccount(it.into())));
    opening.id.session = SessionId(START.0);
    venue.run(&opening);
    venue.close();
    venue.accepts(OPERATOR, grant(sub, 5));
    venue.seal(0);
    venue.apply(Entry::Activate(Rules::NEWEST));
    venue.refuses(OPERATOR, grant(CAROL, 5), NotPermitted);
    venue.accepts(OPERATOR, grant(ALICE, 6));
    venue.close();
    assert_eq!(rejection(&venue.send_with(sub, KeyId(2), [Op::RevokeKey(KeyId(1))])), None);
}

#[test]
fn a_wallets_nonce_leads_to_the_account_in_which_it_ran() {
    let (mut venue, wallet) = (Venue::new(1), PublicKey::Address([7; 20]));
    venue.send(ALICE, [Op::AddKey(KeyGrant { key: wallet, role: Role::Trader }.into())]);
    for nonce in 10..210 {
        let mut request = venue.request(ALICE, KeyId(1), [Op::CancelAll { market: None }]);
        request.id.session = SessionId(2 * nonce);
        venue.run(&request);
    }
    venue.send(ALICE, [Op::RevokeKey(KeyId(1))]);
    venue.send(OPERATOR, [admin(Admin::OpenAccount { owners: vec![wallet], deposit: FUNDS })]);
    let homes = [20, 418, 417, 419].map(|nonce| {
        let query = Query::Holder { key: wallet, among: Among::Signed(SessionId(nonce)) };
        let Reply::Key(home) = venue.ask(query) else { unreachable!() };
        (home.account, home.session_floor.0)
    });
    assert_eq!(homes, [(ALICE, u64::MAX), (ALICE, u64::MAX), (BOB, 418), (BOB, 418)]);
}

#[test]
fn an_address_names_the_master_and_gets_money_only_where_the_operator_put_it() {
    let (mut venue, wallet) = (Venue::new(1), PublicKey::Address([7; 20]));
    venue.send(ALICE, [Op::AddKey(KeyGrant { key: wallet, role: Role::Owner }.into())]);
    assert_eq!(venue.ask(Query::Payees(wallet)), Reply::Accounts(Vec::new()));
    venue.send(
        OPERATOR,
        [admin(Admin::OpenAccount { owners: vec![key(2), wallet], deposit: FUNDS })],
    );
    venue.send(BOB, [Op::OpenSubAccount("hedge".into())]);
    venue.close();
    venue.send_with(CAROL, KeyId(1), [Op::cancel(ClientOrderId(BOUND_MARK))]);
    let mut venue = reloaded(venue);
    assert_eq!(venue.ask(Query::Payees(wallet)), Reply::Accounts(vec![BOB]));
    assert!(
        matches!(venue.ask(Query::Key { account: None, key: wallet }), Reply::Key(it) if it.account == BOB)
    );
}

#[test]
fn sub_accounts_with_ceilings_quote_within_their_shards_with_the_same_results() {
    let [in_turn, staged] = [Workers::INLINE, Workers::shuffled(1)].map(|workers| {
        let mut venue = family();
        let holding = admin(Admin::HoldTakers { market: MARKET, holds: true });
        venue.send(OPERATOR, [holding, ceilings(SUB, Some(30), Some(40))]);
        venue.machine.set_workers(workers);
        let quotes =
            |account| (account, Vec::from_iter((0..50).map(|id| limit(id, Side::Buy, MARK, 1))));
        let large =
            |account, id| (account, vec![limit(id, Side::Buy, MARK, FUNDS.0 as u64 / 20_000)]);
        let blocks = [
            vec![(ALICE, vec![within("a", SUB, Atoms(1_000_000_000) - HALF)]), large(SUB, 90)],
            vec![
                quotes(ALICE),
                quotes(SUB),
                (
                    ALICE,
                    vec![
                        Op::OpenSubAccount("b".into()),
                        transfer("b", BOB, HALF),
                        agent(Some(key(7)), None),
                    ],
                ),
                quotes(BOB),
            ],
        ];
        for block in blocks {
            let requests = Vec::from_iter(
                block.into_iter().map(|(account, ops)| venue.request(account, KeyId(0), ops)),
            );
            venue.apply(Entry::Requests(requests.iter().collect()));
            venue.seal(0);
        }
        assert_eq!(venue.account(SUB).open_orders, 30);
        venue
    });
    assert!(in_turn.feed == staged.feed);
    assert_eq!(staged.machine.staged_ops(), 151);
}
