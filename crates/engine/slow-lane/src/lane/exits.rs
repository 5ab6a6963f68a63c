//! Whether a program's users can leave it, as they must be able to throughout an upgrade's delay.

use super::SlowLane;
use kestrel_abi::fund::{ASIDE_TAG, CHARTER_TAG, LENDERS_MAX, LENDERS_TAG, LOCK_UP_AT, MAGIC};
use kestrel_exchange::Exchange;
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Only a program has one whose upgrade the operator lets go on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct WaiverRow(bool);

impl Row for WaiverRow {
    const TABLE: u8 = 0x9e;
    type Key = AccountId;
}

const LENDERS_KEY: [u8; 9] = {
    let [a, b, c, d, e, f, g, h] = MAGIC;
    [LENDERS_TAG, a, b, c, d, e, f, g, h]
};

impl SlowLane {
    /// Runs an [`Admin::WaiveExits`].
    pub fn waive_exits(&mut self, program: AccountId) -> Result<(), Reject> {
        let upgrade = self.ownership(program).ok_or(Reject::UnknownProgram)?.upgrade;
        crate::check(upgrade.is_some(), Reject::NotPermitted)?;
        self.waivers.set(program, Some(WaiverRow(true)));
        Ok(())
    }

    /// Twice a fund's lock-up. Then each lock-up has ended by the middle of the wait, before a fund
    /// would lift it, so an announcement that is called off shortens none.
    pub(super) fn delay_for_holders(&self, program: AccountId) -> Millis {
        let charter = self.storage(program, &[CHARTER_TAG]);
        let lock_up = charter.and_then(|it| it.get(LOCK_UP_AT..)?.first_chunk().copied());
        let lock_up = lock_up.filter(|_| self.row.rules.waits_for_holders()).unwrap_or_default();
        Millis(u64::from_le_bytes(lock_up).saturating_mul(2)).min(UPGRADE_DELAY_MAX)
    }

    /// `keeping_in` comes from [`Self::programs_keeping_users_in`].
    pub(super) fn exits_are_open(
        &self,
        program: AccountId,
        keeping_in: &BTreeSet<AccountId>,
        exchange: &Exchange,
    ) -> bool {
        let waits = self.row.rules.waits_for_users() && !self.waivers.contains_key(&program);
        !self.is_or_was_paused(program)
            && exchange.can_close_positions(program)
            && (!waits
                || !keeping_in.contains(&program)
                    && exchange.can_hand_positions_over(program, self.borrowed_by(program)))
    }

    /// The one test of whether the venue keeps a user, which may be a program, from taking its money out of programs.
    fn is_kept_in(&self, user: AccountId, exchange: &Exchange) -> bool {
        exchange.is_hindered(user)
            || self.row.rules.waits_for_every_exit() && self.is_or_was_paused(user)
    }

    /// Of the programs with an upgrade under way, those that some user is kept from leaving.
    pub(super) fn programs_keeping_users_in(&self, exchange: &Exchange) -> BTreeSet<AccountId> {
        let (owners, mut found) = (self.snapshot.owners.read(), BTreeSet::new());
        if owners.stages.is_empty() {
            return found;
        }
        for (user, called) in self.called.iter() {
            let is_kept_in = self.is_kept_in(user, exchange);
            if !is_kept_in && !self.paused().any(|it| called.binary_search(&it).is_ok()) {
                continue;
            }
            let keeps_in = |program: &AccountId| match (self.is_fund(*program), is_kept_in) {
                (false, _) => is_kept_in,
                (true, true) => self.all_shares(user, *program) > 0,
                // They may be pledged to the program that is paused.
                (true, false) => self.shares(user, *program, ASIDE_TAG) > 0,
            };
            let upgrading = called.iter().copied().filter(|it| owners.stages.contains_key(it));
            found.extend(upgrading.filter(keeps_in));
        }
        if self.row.rules.waits_for_holders() {
            let paused = self.snapshot.paused.union(&self.stays.paused).copied();
            let all = exchange.hindered().chain(paused);
            let kept_in = Vec::from_iter(all.filter(|it| self.is_kept_in(*it, exchange)));
            // Shares can be bought or given elsewhere, and a full list of programs does not have the later ones.
            let may_use_any = kept_in.iter().any(|it| self.called.is_full(*it));
            let keeps_in = |program: &AccountId| match self.is_fund(*program) {
                true => kept_in.iter().any(|it| self.all_shares(*it, *program) > 0),
                false => may_use_any,
            };
            found.extend(owners.stages.keys().copied().filter(keeps_in));
        }
        // A program that owes the venue has no margin to pay from. A paused lender may leave shares without a price.
        let cannot_pay = |program: &AccountId| {
            exchange.is_hindered(*program)
                || self.row.rules.waits_for_lenders()
                    && self.lenders_of(*program).any(|it| self.is_or_was_paused(it))
        };
        found.extend(owners.stages.keys().copied().filter(cannot_pay));
        found
    }

    fn lenders_of(&self, program: AccountId) -> impl Iterator<Item = AccountId> {
        let list = self.storage(program, &LENDERS_KEY).unwrap_or_default();
        let lenders =
            list.as_chunks().0.iter().skip(1).map(|it| AccountId(u32::from_le_bytes(*it)));
        Vec::from_iter(lenders).into_iter()
    }

    /// What a fund has last noted that it owes its lenders.
    fn borrowed_by(&self, program: AccountId) -> Atoms {
        let debt_to = |lender: AccountId| {
            let row =
                self.storage(program, &[&LENDERS_KEY[..], &lender.0.to_le_bytes()].concat())?;
            Some(i128::from_le_bytes(row[..].try_into().ok()?).max(0))
        };
        let lenders = self.lenders_of(program).take(LENDERS_MAX);
        let counted = lenders.filter(|_| self.row.rules.waits_for_every_exit());
        Atoms(counted.filter_map(debt_to).fold(0, i128::saturating_add))
    }

    /// Whether the operator has paused it, now or at the boundary.
    fn is_or_was_paused(&self, program: AccountId) -> bool {
        self.snapshot.paused.contains(&program) || self.stays.paused.contains(&program)
    }
}
