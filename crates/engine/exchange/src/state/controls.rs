//! Each account's status, ceilings and master. See `docs/traders/rules.md`.

use super::{ALL_MARKETS, Firms, Table, VenueTable};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What has been set for one account. The default has no row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Control {
    /// Its own.
    pub status: AccountStatus,
    /// Its own.
    pub ceilings: SomeAccountLimits,
    /// Set for a sub-account, for good.
    pub master: Option<AccountId>,
}

/// What binds an account, by its own row and its master's.
#[derive(Clone, Copy)]
pub struct Bound {
    pub status: AccountStatus,
    pub has_firm_limits: bool,
    pub ceilings: AccountLimits,
    /// The master, if it is one or has one, and otherwise the venue's account.
    family: AccountId,
}

const UNBOUND: Bound = Bound {
    status: AccountStatus::Active,
    has_firm_limits: false,
    ceilings: AccountLimits { open_orders_max: u32::MAX, ops_per_block_max: u32::MAX },
    family: AccountId::VENUE,
};

/// The rows, and what follows from them. No change to them is ever undone.
pub struct Controls {
    pub(super) rows: VenueTable<Control>,
    pub(super) firms: Firms,
    /// By slot, up to the last account that any row binds. So an order costs one load and no search.
    bounds: Vec<Bound>,
    /// Each master with each of its sub-accounts.
    families: BTreeSet<(AccountId, AccountId)>,
    /// By program. They are in no record here: the slow lane stores them.
    deployers: BTreeMap<AccountId, AccountId>,
}

impl Default for Controls {
    fn default() -> Self {
        Self {
            rows: Table::new(Self::LETTER),
            firms: Firms::default(),
            bounds: Vec::new(),
            families: BTreeSet::new(),
            deployers: BTreeMap::new(),
        }
    }
}

impl Controls {
    pub(crate) const LETTER: super::Letter = Some(b'c');

    /// What has been set for an account itself.
    pub fn own(&self, account: AccountId) -> Control {
        self.rows.get(&(account, ALL_MARKETS)).copied().unwrap_or_default()
    }

    /// The accounts for which anything has been set, in rising order.
    pub fn iter(&self) -> impl Iterator<Item = (AccountId, Control)> {
        self.rows.iter().map(|(key, control)| (key.0, *control))
    }

    #[inline(always)]
    pub(crate) fn of(&self, account: AccountId) -> &Bound {
        self.bounds.get(account.slot()).unwrap_or(&UNBOUND)
    }

    /// The stricter of an account's own status and its master's.
    #[inline(always)]
    pub fn status(&self, account: AccountId) -> AccountStatus {
        self.of(account).status
    }

    /// The lower of an account's own ceilings and its master's.
    pub fn ceilings(&self, account: AccountId) -> SomeAccountLimits {
        let own = self.own(account);
        let both = [Some(own), own.master.map(|it| self.own(it))].map(|it| Some(it?.ceilings));
        let both = || both.iter().flatten();
        SomeAccountLimits {
            open_orders_max: both().filter_map(|it| it.open_orders_max).min(),
            ops_per_block_max: both().filter_map(|it| it.ops_per_block_max).min(),
        }
    }

    /// A program's orders pay gas and are not counted, so they would get round such a ceiling.
    #[inline]
    pub fn has_ceiling_on_operations(&self, account: AccountId) -> bool {
        self.ceilings(account).ops_per_block_max.is_some()
    }

    /// Refuses an account whose status is this one, or stricter.
    #[inline(always)]
    pub fn check_milder(&self, account: AccountId, than: AccountStatus) -> Result<(), Reject> {
        crate::limits::check(self.status(account) < than, Reject::AccountRestricted)
    }

    /// In rising order.
    pub fn sub_accounts(&self, master: AccountId) -> Vec<AccountId> {
        let all = (master, AccountId(0))..=(master, AccountId(u32::MAX));
        self.families.range(all).map(|it| it.1).collect()
    }

    /// An account, and then its sub-accounts.
    pub fn with_sub_accounts(&self, account: AccountId) -> Vec<AccountId> {
        [vec![account], self.sub_accounts(account)].concat()
    }

    /// An account's master, or else itself.
    pub fn head_of(&self, account: AccountId) -> AccountId {
        Some(self.of(account).family).filter(|it| *it != UNBOUND.family).unwrap_or(account)
    }

    /// Whether an account is a master or has one.
    #[inline(always)]
    pub(crate) fn has_family(&self, account: AccountId) -> bool {
        self.of(account).family != UNBOUND.family
    }

    /// All the accounts of the customer who has this one, the master first.
    pub fn family_of(&self, account: AccountId) -> impl Iterator<Item = AccountId> {
        let master = self.head_of(account);
        let all = (master, AccountId(0))..=(master, AccountId(u32::MAX));
        std::iter::once(master).chain(self.families.range(all).map(|it| it.1))
    }

    /// Whose part of a shared budget an account uses: its master's, or a program that of its deployer.
    pub fn customer_of(&self, account: AccountId) -> AccountId {
        let account = self.deployers.get(&account).copied().unwrap_or(account);
        self.head_of(account)
    }

    /// Whether it was one at the last boundary.
    pub fn is_program(&self, account: AccountId) -> bool {
        self.deployers.contains_key(&account)
    }

    /// Whom an account never trades with.
    #[inline(always)]
    pub(crate) fn kin_of(&self, account: AccountId) -> Kin {
        Kin { account, family: self.of(account).family }
    }

    #[inline(always)]
    pub(crate) fn is_among(&self, other: AccountId, Kin { account, family }: Kin) -> bool {
        other == account || (family != AccountId::VENUE && self.of(other).family == family)
    }

    pub(crate) fn change(&mut self, account: AccountId, change: impl FnOnce(&mut Control)) {
        let mut row = self.own(account);
        change(&mut row);
        self.rows.set((account, ALL_MARKETS), (row != Control::default()).then_some(row));
        self.note_row(account);
    }

    /// Call it after an account's row has changed, or that of its firm's limits.
    pub(crate) fn note_row(&mut self, account: AccountId) {
        if let Some(master) = self.own(account).master {
            self.families.insert((master, account));
            self.bind(master);
        }
        self.with_sub_accounts(account).into_iter().for_each(|it| self.bind(it));
    }

    fn bind(&mut self, account: AccountId) {
        let own = self.own(account);
        let master = own.master.or(self.sub_accounts(account).first().map(|_| account));
        let bound = Bound {
            status: own.status.max(master.map(|it| self.own(it).status).unwrap_or_default()),
            has_firm_limits: self.firms.bind(account, master.unwrap_or(account)),
            ceilings: self.ceilings(account).over(UNBOUND.ceilings),
            family: master.unwrap_or(UNBOUND.family),
        };
        self.bounds.resize(self.bounds.len().max(account.slot() + 1), UNBOUND);
        self.bounds[account.slot()] = bound;
    }
}

impl super::Engine {
    /// Call it at each boundary. `from` gives the programs from a number on, each with its deployer.
    pub fn note_deployers(&mut self, from: impl FnOnce(AccountId) -> Vec<(AccountId, AccountId)>) {
        let known = &mut self.controls.deployers;
        let next = known.last_key_value().map_or(0, |(last, _)| last.0 + 1);
        known.extend(from(AccountId(next)));
    }
}

/// An account, with its master and that one's sub-accounts.
#[derive(Clone, Copy)]
pub struct Kin {
    account: AccountId,
    family: AccountId,
}
