//! What a change of a firm's kill switch or limits does to its orders. See `docs/traders/firm-limits.md`.

use crate::limits::{check, check_amount_or_zero};
use crate::{Engine, Output};
use kestrel_types::*;

impl Engine {
    /// What a scope's limits would be after some changes, unless they stay as they are.
    pub fn changed_firm_limits(
        &self,
        scope: FirmScope,
        changes: &[FirmChange],
    ) -> Result<Option<FirmLimits>, Reject> {
        check((1..=FIRM_CHANGES_MAX).contains(&changes.len()), Reject::SettingOutOfRange)?;
        for change in changes {
            match change {
                FirmChange::Blocked(_) => {}
                FirmChange::OrderMax(most) | FirmChange::PositionMax(most) => {
                    most.map_or(Ok(()), check_amount_or_zero)?
                }
                FirmChange::Markets(markets) => {
                    markets.iter().flatten().try_for_each(|it| self.known_market(*it).map(drop))?
                }
            }
        }
        // No limit counts a kill, so a repeated one must not cost a copy of the list of markets.
        let old = self.controls.firm_limits(scope);
        if old.is_blocked && changes.iter().all(|it| *it == FirmChange::Blocked(true)) {
            return Ok(None);
        }
        Ok(Some(changes.iter().fold(old.clone(), FirmLimits::with)).filter(|new| new != old))
    }

    /// Counts a look at every account of a master's family, and at their stakes, towards its rate limit.
    pub fn count_family_walk(&mut self, master: AccountId) -> Result<(), Reject> {
        let walks = self.controls.family_of(master).map(|it| 1 + self.ops_to_walk(it));
        self.count_ops(master, walks.sum())
    }

    /// Sets a scope's limits, and ends the orders that they forbid. Gives the accounts that this has blocked.
    pub fn set_firm_limits(
        &mut self,
        scope: FirmScope,
        limits: FirmLimits,
        out: &mut Output,
    ) -> Vec<AccountId> {
        // The others have no live orders.
        let mut members = self.controls.members_of(scope);
        members.retain(|it| !self.controls.is_blocked(*it));
        self.controls.set_firm_limits(scope, limits);
        for &member in &members {
            match self.controls.is_blocked(member) {
                true => self.sweep_account(member, RemoveReason::Firm, out),
                false => self.pull_forbidden_quotes(member),
            }
        }
        self.return_vacated();
        members.retain(|it| self.controls.is_blocked(*it));
        members
    }

    fn pull_forbidden_quotes(&mut self, account: AccountId) {
        for stake in self.shards[account].stakes_with_orders(account) {
            if !self.controls.firm_allows_market(account, self.key_of(stake).1) {
                self.doom_quotes(stake, RemoveReason::Firm);
            }
        }
    }
}
