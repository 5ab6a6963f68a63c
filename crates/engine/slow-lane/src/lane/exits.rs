//! Whether a program's users can leave it, as they must be able to throughout an upgrade's delay.

use super::SlowLane;
use kestrel_abi::fund::ASIDE_TAG;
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

impl SlowLane {
    /// Runs an [`Admin::WaiveExits`].
    pub fn waive_exits(&mut self, program: AccountId) -> Result<(), Reject> {
        let upgrade = self.ownership(program).ok_or(Reject::UnknownProgram)?.upgrade;
        crate::check(upgrade.is_some(), Reject::NotPermitted)?;
        self.waivers.set(program, Some(WaiverRow(true)));
        Ok(())
    }

    /// `keeping_in` comes from [`Self::programs_keeping_users_in`].
    pub(super) fn exits_are_open(
        &self,
        program: AccountId,
        keeping_in: &BTreeSet<AccountId>,
        exchange: &Exchange,
    ) -> bool {
        let waits = self.row.rules.waits_for_users() && !self.waivers.contains_key(&program);
        !self.snapshot.paused.contains(&program)
            && !self.stays.paused.contains(&program)
            && exchange.can_close_positions(program)
            && (!waits
                || !keeping_in.contains(&program) && exchange.can_hand_positions_over(program))
    }

    /// Of the programs with an upgrade under way, those that the operator keeps some user from leaving.
    pub(super) fn programs_keeping_users_in(&self, exchange: &Exchange) -> BTreeSet<AccountId> {
        let (owners, mut found) = (self.snapshot.owners.read(), BTreeSet::new());
        if owners.stages.is_empty() {
            return found;
        }
        for (user, called) in self.called.iter() {
            let is_restricted = exchange.controls().status(user) != AccountStatus::Active;
            if !is_restricted && !self.paused().any(|it| called.binary_search(&it).is_ok()) {
                continue;
            }
            let keeps_in = |program: &AccountId| match (self.is_fund(*program), is_restricted) {
                (false, _) => is_restricted,
                (true, true) => self.all_shares(user, *program) > 0,
                // They may be pledged to the program that is paused.
                (true, false) => self.shares(user, *program, ASIDE_TAG) > 0,
            };
            let upgrading = called.iter().copied().filter(|it| owners.stages.contains_key(it));
            found.extend(upgrading.filter(keeps_in));
        }
        found
    }
}
