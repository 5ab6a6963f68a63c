//! Nothing that a key has sent runs after its revocation.

use crate::{
    operators::{add, under},
    restores::{HISTORY, reloaded},
    venue::*,
};
use kestrel_examples::probe::*;
use kestrel_types::*;

const SECOND: KeyId = KeyId(1);

/// Each of Bob's two keys has queued a call that spends.
fn with_calls(rules: Rules) -> Venue {
    let mut venue = Venue::under(rules, 2);
    let program = venue.deploy(deploy(&[]));
    venue.accepts(BOB, add(9, Role::Owner));
    let spending = call(program, &[take(BOB, Atoms(100))], Grant { spend: FUNDS, trade: false });
    for key in [KeyId(0), SECOND] {
        venue.send_with(BOB, key, [Op::Call(spending.clone().into())]);
    }
    venue.seal(0);
    venue
}

fn reverts_after_revoking(mut venue: Venue) -> Vec<Option<Revert>> {
    venue.accepts(BOB, Op::RevokeKey(SECOND));
    venue.seal(2).into_iter().map(|it| it.outcome.err()).collect()
}

#[test]
fn a_revoked_keys_queued_call_is_cancelled_and_no_other() {
    assert_eq!(reverts_after_revoking(with_calls(Rules(5))), [None, None]);
    let venue = reloaded(with_calls(Rules::NEWEST));
    assert_eq!(reverts_after_revoking(venue), [None, Some(Revert::Expired)]);
}

#[test]
fn a_restore_cancels_the_queued_call_of_a_key_that_its_last_entries_added() {
    for (rules, revert) in [(Rules(5), None), (Rules::NEWEST, Some(Revert::Expired))] {
        let mut venue = with_calls(rules);
        venue.apply(Entry::Branch(HISTORY));
        let restore = Restore { unsure_keys: vec![(BOB, SECOND)], ..Restore::default() };
        venue.apply(Entry::Restore(restore.into()));
        let reverts = Vec::from_iter(venue.seal(2).into_iter().map(|it| it.outcome.err()));
        assert_eq!(reverts, [None, revert], "{rules}");
    }
}

#[test]
fn a_call_from_before_the_activation_ends_with_any_key_that_could_have_sent_it() {
    let mut venue = with_calls(Rules(5));
    venue.apply(Entry::Activate(Rules::NEWEST));
    assert_eq!(reverts_after_revoking(venue), vec![Some(Revert::Expired); 2]);
}

#[test]
fn a_revoked_keys_held_orders_do_not_trade_in_any_account_of_its_family() {
    let agent = |key| Op::ApproveAgent(Agent { name: "bot".into(), key, until: None }.into());
    let bought = |rules, revocation| {
        let (mut venue, sub_account) = (Venue::under(rules, 2), CAROL);
        let funding = under("t", Funds::SubAccountTransfer { sub_account, amount: Atoms(1 << 30) });
        venue.send(BOB, [agent(Some(key(9))), Op::OpenSubAccount("sub".into()), funding]);
        venue.send(ALICE, [limit(1, Side::Sell, MARK, 1_000)]);
        venue.send(AccountId::VENUE, [admin(Admin::HoldTakers { market: MARKET, holds: true })]);
        venue.close();
        for account in [BOB, sub_account] {
            for (key, lots) in [(SECOND, 10), (KeyId(0), 1), (SECOND, 100)] {
                let ops = [immediate(Side::Buy, MARK, lots), limit(lots, Side::Buy, MARK, lots)];
                let request = venue.request(account, key, ops);
                venue.run(&request);
            }
        }
        let request = venue.request(BOB, KeyId(0), [revocation]);
        venue.run(&request);
        [BOB, sub_account].map(|it| (venue.position(it), venue.account(it).open_orders))
    };
    for revocation in [Op::RevokeKey(SECOND), agent(None)] {
        assert_eq!(bought(Rules(5), revocation.clone()), [(222, 0); 2]);
        assert_eq!(bought(Rules::NEWEST, revocation), [(2, 0); 2]);
    }
}
