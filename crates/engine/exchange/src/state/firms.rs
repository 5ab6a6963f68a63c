//! The kill switches and limits that firms have set. See `docs/traders/firm-limits.md`.

use super::{ALL_MARKETS, Controls, Letter, Market, Table, VenueTable};
use crate::export::Versioned;
use crate::limits::check;
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;

/// What is set for one account. The default has no row.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct FirmRow {
    own: FirmLimits,
    /// Only a master has any.
    family: FirmLimits,
}

/// What binds an account, by its own limits and its family's.
struct FirmBound {
    limits: FirmLimits,
    /// On the sum of the family's longs in a market, and on that of its shorts.
    family_position_max: Option<Atoms>,
}

/// The rows, and what follows from them. No change to them is ever undone.
pub struct Firms {
    pub(super) rows: VenueTable<Versioned<FirmRow>>,
    /// By slot. Only the accounts whose [bound](super::controls::Bound) says so look here.
    bounds: Vec<Option<Box<FirmBound>>>,
}

impl Default for Firms {
    fn default() -> Self {
        Self { rows: Table::new(Self::LETTER), bounds: Vec::new() }
    }
}

impl Firms {
    pub(crate) const LETTER: Letter = Some(b'j');

    fn row(&self, account: AccountId) -> &FirmRow {
        static UNSET: LazyLock<FirmRow> = LazyLock::new(FirmRow::default);
        self.rows.get(&(account, ALL_MARKETS)).map_or(&UNSET, |it| &it.0)
    }

    /// Works out what binds an account, and says whether anything does.
    pub(super) fn bind(&mut self, account: AccountId, head: AccountId) -> bool {
        let family = &self.row(head).family;
        let (limits, family_position_max) =
            (self.row(account).own.stricter(family), family.position_max);
        let is_bound = limits != FirmLimits::default();
        if is_bound && self.bounds.len() <= account.slot() {
            self.bounds.resize_with(account.slot() + 1, || None);
        }
        if let Some(bound) = self.bounds.get_mut(account.slot()) {
            *bound = is_bound.then(|| FirmBound { limits, family_position_max }.into());
        }
        is_bound
    }
}

#[inline(always)]
fn is_within(most: Option<Atoms>, market: &Market, lots: i64) -> bool {
    most.is_none_or(|most| market.value(lots, market.mark) <= most)
}

impl Controls {
    /// What has been set for just this scope.
    pub fn firm_limits(&self, scope: FirmScope) -> &FirmLimits {
        match scope {
            FirmScope::Account(account) => &self.firms.row(account).own,
            FirmScope::Family(master) => &self.firms.row(master).family,
        }
    }

    /// Every scope for which anything has been set.
    pub fn all_firm_limits(&self) -> impl Iterator<Item = (FirmScope, &FirmLimits)> {
        let all = self.firms.rows.iter().flat_map(|(&(account, _), Versioned(row))| {
            [(FirmScope::Account(account), &row.own), (FirmScope::Family(account), &row.family)]
        });
        all.filter(|it| *it.1 != FirmLimits::default())
    }

    /// The accounts that a scope has now.
    pub fn members_of(&self, scope: FirmScope) -> Vec<AccountId> {
        match scope {
            FirmScope::Account(account) => vec![account],
            FirmScope::Family(master) => self.with_sub_accounts(master),
        }
    }

    pub(crate) fn set_firm_limits(&mut self, scope: FirmScope, limits: FirmLimits) {
        let account = scope.account();
        let row = match scope {
            FirmScope::Account(_) => FirmRow { own: limits, ..self.firms.row(account).clone() },
            FirmScope::Family(_) => FirmRow { family: limits, ..self.firms.row(account).clone() },
        };
        self.firms.rows.set((account, ALL_MARKETS), Versioned::stored(row));
        self.note_row(account);
    }

    #[inline(always)]
    fn firm_bound(&self, account: AccountId) -> Option<&FirmBound> {
        if !self.of(account).has_firm_limits {
            return None;
        }
        self.firms.bounds[account.slot()].as_deref()
    }

    /// Whether an account's kill switch is on, or its family's.
    #[inline(always)]
    pub fn is_blocked(&self, account: AccountId) -> bool {
        self.firm_bound(account).is_some_and(|it| it.limits.is_blocked)
    }

    /// Refuses such an account.
    #[inline(always)]
    pub fn check_unblocked(&self, account: AccountId) -> Result<(), Reject> {
        check(!self.is_blocked(account), Reject::Blocked)
    }

    /// Whether an account's firm lets it open positions in a market.
    pub(crate) fn firm_allows_market(&self, account: AccountId, market: MarketId) -> bool {
        let bound = self.firm_bound(account);
        bound.is_none_or(|it| !it.limits.is_blocked && it.limits.allow_market(market))
    }

    /// Refuses an order that the operator's status for its account forbids, or that account's firm.
    #[inline(always)]
    pub(crate) fn check_order(
        &self,
        account: AccountId,
        order: &Order,
        market: &Market,
    ) -> Result<(), Reject> {
        check(self.status(account).allows(order), Reject::AccountRestricted)?;
        self.firm_bound(account).map_or(Ok(()), |it| it.check_order(order, market))
    }

    /// Whether an account's firm lets it hold a position of this size.
    #[inline(always)]
    pub(crate) fn firm_allows_position(
        &self,
        account: AccountId,
        market: &Market,
        lots: impl FnOnce() -> i64,
    ) -> bool {
        self.firm_bound(account).is_none_or(|it| is_within(it.limits.position_max, market, lots()))
    }

    /// Whether the market and the firm let an account's family hold so many lots on one side.
    #[inline(always)]
    pub(crate) fn allows_family(&self, account: AccountId, market: &Market, lots: i64) -> bool {
        let most = self.firm_bound(account).and_then(|it| it.family_position_max);
        market.allows(lots) && is_within(most, market, lots)
    }
}

impl FirmBound {
    #[inline(never)]
    fn check_order(&self, order: &Order, market: &Market) -> Result<(), Reject> {
        check(!self.limits.is_blocked, Reject::Blocked)?;
        if order.reduce_only {
            return Ok(());
        }
        check(self.limits.allow_market(order.market), Reject::MarketNotAllowed)?;
        // Its size has yet to be checked.
        let lots = order.lots.min(crate::limits::ORDER_LOTS_MAX).0 as i64;
        check(is_within(self.limits.order_max, market, lots), Reject::OrderTooLarge)
    }
}
