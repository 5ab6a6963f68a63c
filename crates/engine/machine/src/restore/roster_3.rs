//! The end of a restore before rules 5, as requests that the releases of those rules can run.
//!
//! Each account's own owner sends its part. Rules 1 to 3 revoke no last owner, so a key that nobody
//! holds takes that place.

use crate::{Amended, Roster};
use kestrel_types::*;
use std::collections::BTreeMap;

impl Roster {
    /// The entries that run `ops` and then make these amends.
    pub(crate) fn ending_before_rules_5(
        &self,
        amends: Amends,
        mut ops: Vec<(AccountId, Op)>,
        history: HistoryId,
    ) -> Vec<Entry> {
        let entry = |amended| Entry::Requests(self.requests(amended, history).iter().collect());
        if self.rules.amends_restores() {
            return vec![entry(Amended { ops, ..Amended::default() }), Entry::Amend(amends.into())];
        }
        let mut amended = self.amended(&amends);
        ops.append(&mut amended.ops);
        vec![entry(Amended { ops, ..amended })]
    }

    /// The requests that make these changes, right after the fork that begins `history`.
    pub fn requests(&self, amended: Amended, history: HistoryId) -> Vec<Request> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        amended.ops.iter().for_each(|(who, op)| all.entry(*who).or_default().push(op.clone()));
        let owners = vec![PublicKey::nobodys(history, 0)];
        let open = Op::Admin(Admin::OpenAccount { owners, deposit: Atoms::ZERO }.into());
        all.entry(AccountId::VENUE)
            .or_default()
            .extend(amended.reserved.clone().map(|_| open.clone()));
        amended
            .retired
            .iter()
            .chain(&amended.revoked)
            .for_each(|it| _ = all.entry(it.0).or_default());

        let mut requests = Vec::new();
        for (account, mut ops) in all {
            let sender = self.managers(account).min_by_key(|(it, _)| amended.revoked.contains(it));
            let Some(((_, key), public)) = sender else { continue };
            ops.extend(changes_of_keys(&amended, (account, key), history));
            let restored = match public {
                PublicKey::Address(_) => SessionId(history.time().0),
                PublicKey::Ed25519(_) => SessionId::at(history.time(), 0),
            };
            let above = restored.max(self.keys[&(account, key)].highest_session);
            let session = SessionId(above.0.saturating_add(1));
            requests.extend((1..).zip(ops.chunks(REQUEST_OPS_MAX)).map(|(seq, ops)| Request {
                account,
                id: RequestId { key, session, seq },
                expires: None,
                ops: ops.iter().cloned().collect(),
            }));
        }
        requests
    }
}

/// Revoking the others first makes room, and the sender needs its rights until the end.
fn changes_of_keys(
    amended: &Amended,
    (account, sender): (AccountId, KeyId),
    history: HistoryId,
) -> Vec<Op> {
    let of_account = (account, KeyId(0))..=(account, KeyId(u32::MAX));
    let add = |key, role| Op::AddKey(KeyGrant { key, role }.into());
    let role = if account == AccountId::VENUE { Role::Operator } else { Role::Owner };
    let revoked = amended.revoked.range(of_account.clone()).map(|it| it.1);
    let mut ops = Vec::from_iter(revoked.filter(|it| *it != sender).map(Op::RevokeKey));
    for &(_, id) in amended.retired.range(of_account) {
        ops.extend([add(PublicKey::nobodys(history, id.0 + 1), role), Op::RevokeKey(id)]);
    }
    if account == AccountId::VENUE {
        ops.extend(amended.operators.iter().map(|key| add(*key, role)));
    }
    ops.extend(
        amended.orphans.contains(&account).then(|| add(PublicKey::nobodys(history, 0), role)),
    );
    ops.extend(amended.revoked.contains(&(account, sender)).then_some(Op::RevokeKey(sender)));
    ops
}
