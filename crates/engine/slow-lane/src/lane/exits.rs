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

    /// Of the programs with an upgrade under way, those that some user is kept from leaving. It looks once at each of
    /// their holders, and at each account that is kept in.
    pub(super) fn programs_keeping_users_in(
        &self,
        exchange: &Exchange,
        asked: &mut u32,
    ) -> BTreeSet<AccountId> {
        let (owners, rules) = (self.snapshot.owners.read(), self.row.rules);
        let (mut called, mut may_use_any) = (BTreeSet::<AccountId>::new(), false);
        if owners.stages.keys().any(|it| !self.is_fund(*it)) {
            let paused = self.snapshot.paused.union(&self.stays.paused).copied();
            for user in
                exchange.hindered().chain(paused).filter(|it| self.is_kept_in(*it, exchange))
            {
                *asked += 1;
                called.extend(
                    self.called.of(user).iter().filter(|it| owners.stages.contains_key(it)),
                );
                // A full list of programs does not have the later ones.
                may_use_any |= self.called.is_full(user) && rules.waits_for_holders();
            }
        }
        let mut keeps_in = |&program: &AccountId| match self.is_fund(program) {
            true => self.keeps_a_holder_in(program, exchange, asked),
            false => may_use_any || called.contains(&program),
        };
        // A program that owes the venue has no margin to pay from. A paused lender may leave shares without a price.
        let cannot_pay = |program: &AccountId| {
            exchange.is_hindered(*program)
                || rules.waits_for_lenders()
                    && self.lenders_of(*program).any(|it| self.is_or_was_paused(it))
        };
        owners.stages.keys().copied().filter(|it| cannot_pay(it) || keeps_in(it)).collect()
    }

    fn keeps_a_holder_in(&self, fund: AccountId, exchange: &Exchange, asked: &mut u32) -> bool {
        self.snapshot.storage.any_holding(fund, |holder, tag| {
            *asked += 1;
            let has_called = || self.called.of(holder).contains(&fund);
            if self.is_kept_in(holder, exchange) {
                // Shares can be bought or given elsewhere.
                return exchange.account_ids().has(holder)
                    && (self.row.rules.waits_for_holders() || has_called())
                    && self.all_shares(holder, fund) > 0;
            }
            // They may be pledged to a program that is paused.
            tag == ASIDE_TAG
                && self.called.of(holder).iter().any(|it| self.stays.paused.contains(it))
                && has_called()
                && self.shares(holder, fund, ASIDE_TAG) > 0
        })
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
