//! What a new history takes over from the ones that it abandons.

use crate::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A block of some history.
pub type Moment = (HistoryId, BlockId);

/// Whether a block is of the same history as the last that is known, and no later.
pub fn is_within(at: Moment, known_to: Moment) -> bool {
    at.0 == known_to.0 && at <= known_to
}

/// Something other than a key that can be taken away. A restore does not give it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Right {
    /// To see an account.
    View { account: AccountId, viewer: AccountId },
    /// To place orders in a market.
    Open(MarketId),
    /// To liquidate in it.
    Unhalted(MarketId),
    /// A program's, to run.
    Run(AccountId),
    /// An account's, to limits above the venue's.
    OwnLimits(AccountId),
    /// What an account's owner allows.
    Permitted(AccountId, Permission),
    /// An operator's key's, to a role.
    Holds(PublicKey, OperatorRole),
    /// A program's, to add risk, which its owner can pause.
    Unpaused(AccountId),
    /// To own a program.
    Own { program: AccountId, owner: AccountId },
    /// An account's, to a milder status than this.
    Unrestricted(AccountId, AccountStatus),
    /// Everybody's, to withdraw without custody's confirmation.
    OneStepWithdrawals,
    /// A program's, to be upgraded in less than this delay.
    UpgradeSooner { program: AccountId, delay: Millis },
    /// An agent's, to stay live past this time.
    Outlast { account: AccountId, agent: PublicKey, until: Millis },
}

impl Right {
    /// Whether each right in a market holds under a status.
    pub fn of_market(market: MarketId, status: MarketStatus) -> [(Self, bool); 2] {
        let is_open = status == MarketStatus::Open;
        let is_unhalted = is_open || status == MarketStatus::CancelOnly;
        [(Self::Open(market), is_open), (Self::Unhalted(market), is_unhalted)]
    }

    /// Whether each right of an operator's key holds, if it has these roles.
    pub fn of_operator(key: PublicKey, roles: &OperatorRoles) -> [(Self, bool); 4] {
        OperatorRole::ALL.map(|role| (Self::Holds(key, role), roles.contains(&role)))
    }

    /// Whether these rules have it.
    pub fn exists_under(self, rules: Rules) -> bool {
        match self {
            Self::Holds(..) => rules.has_operator_roles(),
            Self::Permitted(..) => rules.has_permissions(),
            Self::Unpaused(_) | Self::Own { .. } | Self::UpgradeSooner { .. } => rules.has_owners(),
            Self::Unrestricted(..) | Self::OneStepWithdrawals | Self::Outlast { .. } => {
                rules.has_sub_accounts()
            }
            _ => true,
        }
    }
}

/// What the venue's account is told only so that a restore finds it in the records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Memo {
    /// An account has gained or lost a viewer.
    Viewer { account: AccountId, viewer: AccountId, sees: bool },
    /// A key has a session that lies ahead of the venue's time. It may have more, up to `until`.
    Ahead { account: AccountId, key: KeyId, until: SessionId },
    /// A key was revoked. In another history it may have another number, and another key this one.
    Revoked { account: AccountId, key: KeyId, public: PublicKey },
    /// An account's owner has allowed or denied something.
    Permit { account: AccountId, permission: Permission, allowed: bool },
    /// An agent's end was brought forward.
    AgentEnd { account: AccountId, agent: PublicKey, until: Millis },
    /// A sub-account was opened.
    SubAccount { account: AccountId, master: AccountId },
    /// A firm has changed its kill switch or its limits, which are now these.
    FirmLimits { scope: FirmScope, limits: FirmLimits },
}

/// What is known to have happened after the place where a history begins, and must not be undone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amends {
    /// The last abandoned block that it knows of.
    pub known_to: Moment,
    /// Every account below this number was opened.
    pub accounts: u32,
    /// And up to this many more, whose numbers are not known.
    pub unnumbered: u32,
    /// Every market below this number was listed.
    pub markets: u32,
    /// Keys that were added. No other key gets their numbers.
    pub added: BTreeSet<(AccountId, KeyId)>,
    /// Keys that were revoked, of which only the number is known.
    pub revoked: BTreeSet<(AccountId, KeyId)>,
    /// The others. Their accounts lose them, and can never add them.
    pub barred: BTreeSet<(AccountId, PublicKey)>,
    #[doc(hidden)]
    pub draws: super::draws::Draws,
    /// The last values of settings, as the actions that set them. An [`Admin::CloseAccount`] stands for a closing that
    /// was complete. An [`Entry::Addendum`] carries them over, and a [`Restore`] only notes that they have counted.
    /// Since rules 8.
    #[serde(default)]
    pub actions: Vec<(Moment, Admin)>,
    /// When each right last changed, and whether it held afterwards.
    pub rights: BTreeSet<(Right, Moment, bool)>,
    /// Sessions that ran ahead of their time, so that the time of the restore does not shut them out.
    pub sessions: BTreeSet<(AccountId, KeyId, SessionId)>,
    /// The operators in the cluster file.
    pub operators: BTreeSet<PublicKey>,
}

impl Amends {
    /// With its number, the name of a market that is listed and settled only to use that up.
    pub const PLACEHOLDER: &str = "ABANDONED-";

    /// Those that only say how far a history is known.
    pub fn mark(known_to: Moment) -> Self {
        Self { known_to, ..Self::default() }
    }

    /// Adds what another source knows.
    pub fn merge(&mut self, other: Self) {
        self.known_to = self.known_to.max(other.known_to);
        self.accounts = self.accounts.max(other.accounts);
        self.unnumbered = self.unnumbered.max(other.unnumbered);
        self.markets = self.markets.max(other.markets);
        self.added.extend(other.added);
        self.revoked.extend(other.revoked);
        self.barred.extend(other.barred);
        self.operators.extend(other.operators);
        self.actions.extend(other.actions);
        other.rights.into_iter().for_each(|(right, at, holds)| self.note_right(right, at, holds));
        other.sessions.into_iter().for_each(|(who, key, id)| self.keep_highest(who, key, id));
    }

    /// The part that holds in any history and can be applied any number of times: no number is given back, and
    /// neither is a key. A state notes which changes of rights it has had.
    pub fn lasting(&self) -> Self {
        let Self { accounts, markets, added, barred, actions, rights, operators, .. } =
            self.clone();
        Self { accounts, markets, added, barred, actions, rights, operators, ..Self::default() }
    }

    /// The part that these rules know, and their releases can read.
    pub fn under(mut self, rules: Rules) -> Self {
        self.rights.retain(|it| it.0.exists_under(rules));
        self.actions.retain(|_| rules.carries_settings_late());
        self
    }

    /// Notes that an account exists.
    pub fn note_account(&mut self, account: AccountId) {
        if account.generation() == Generation::FIRST {
            self.accounts = self.accounts.max(account.0 + 1);
        }
    }

    /// Notes that a key does. Later generations' numbers need not be set aside.
    pub fn note_key(&mut self, account: AccountId, key: KeyId) {
        if (account.generation(), key.generation()) == (Generation::FIRST, Generation::FIRST) {
            self.added.insert((account, key));
        }
    }

    /// Notes that a market does.
    pub fn note_market(&mut self, market: MarketId) {
        self.markets = self.markets.max(u32::from(market.0) + 1);
    }

    /// Notes what an operator's key held from then on.
    pub fn note_roles(&mut self, key: PublicKey, at: Moment, roles: &OperatorRoles) {
        Right::of_operator(key, roles).into_iter().for_each(|it| self.note_right(it.0, at, it.1));
    }

    /// Notes what a market accepted from then on.
    pub fn note_status(&mut self, market: MarketId, at: Moment, status: MarketStatus) {
        Right::of_market(market, status).into_iter().for_each(|it| self.note_right(it.0, at, it.1));
    }

    /// A right's last change.
    pub fn change_of(&self, right: Right) -> Option<(Right, Moment, bool)> {
        let first = (right, Moment::default(), false);
        self.rights.range(first..).next().copied().filter(|it| it.0 == right)
    }

    /// Whether a right held in the end, if it is known to have changed.
    pub fn last_of(&self, right: Right) -> Option<bool> {
        self.change_of(right).map(|it| it.2)
    }

    /// Notes whether a right held from then on, unless something later is known.
    pub fn note_right(&mut self, right: Right, at: Moment, holds: bool) {
        let known = self.change_of(right);
        if known.is_none_or(|(_, since, _)| since <= at) {
            known.iter().for_each(|it| _ = self.rights.remove(it));
            self.rights.insert((right, at, holds));
        }
    }

    /// Notes a session that ran, if it lies within the day after `now`, as a nonce or a native id.
    pub fn note_session(&mut self, account: AccountId, key: KeyId, id: SessionId, now: Millis) {
        let [from, to] = [now, Millis(now.0 + DAY_MS) + NONCE_LEAD];
        if (from.0..=to.0).contains(&id.0)
            || (SessionId::at(from, 0)..=SessionId::at(to, 0)).contains(&id)
        {
            self.keep_highest(account, key, id);
        }
    }

    fn keep_highest(&mut self, account: AccountId, key: KeyId, id: SessionId) {
        let of_key = (account, key, SessionId(0))..=(account, key, SessionId(u64::MAX));
        let known = self.sessions.extract_if(of_key, |_| true).map(|it| it.2).max();
        self.sessions.insert((account, key, known.map_or(id, |known| known.max(id))));
    }

    /// Whether it tells of nothing that happened.
    pub fn is_silent(&self) -> bool {
        [self.accounts, self.unnumbered, self.markets] == [0; 3]
            && self.added.is_empty()
            && self.revoked.is_empty()
            && self.barred.is_empty()
            && self.actions.is_empty()
            && self.rights.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amends_without_actions_have_the_forms_that_the_last_release_reads() {
        let operators = [PublicKey::Address([7; 20])].into();
        let amends = Amends { operators, ..Amends::default() };
        assert_eq!(codec::encode(&amends), [&[0; 12][..], &[1, 1], &[7; 20]].concat());
        let mut json = serde_json::to_value(&amends).unwrap();
        assert_eq!(json["draws"], serde_json::json!([]));
        json["draws"] = serde_json::json!([{"series": "accounts"}]);
        json.as_object_mut().unwrap().remove("actions");
        assert_eq!(serde_json::from_value::<Amends>(json).unwrap(), amends);
    }
}
