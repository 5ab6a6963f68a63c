//! A firm's kill switch, and the limits that it sets itself. See `docs/traders/firm-limits.md`.

use crate::Machine;
use kestrel_types::*;

impl Machine {
    /// Runs an [`Op::SetFirmLimits`].
    pub(crate) fn change_firm_limits(
        &mut self,
        master: AccountId,
        account: Option<AccountId>,
        changes: &[FirmChange],
    ) -> Result<(), Reject> {
        self.check_no_sub_account(master)?;
        if let Some(other) = account.filter(|it| *it != master) {
            self.check_master_of(master, other)?;
        }
        let scope = account.map_or(FirmScope::Family(master), FirmScope::Account);
        let changed = self.exchange.changed_firm_limits(scope, changes)?;
        self.emit(master, Event::Done);
        self.note_firms_decisions(scope, changes);
        if let Some(limits) = changed {
            self.tell_memo(Memo::FirmLimits { scope, limits: limits.clone() });
            self.set_firm_limits(scope, limits);
        }
        Ok(())
    }

    pub(crate) fn set_firm_limits(&mut self, scope: FirmScope, limits: FirmLimits) {
        let blocked = self.exchange.set_firm_limits(scope, limits, &mut self.outbox.open.raw);
        let last_call = self.slow.last_call();
        self.customers.blocked.extend(blocked.into_iter().map(|it| (it, last_call)));
    }

    /// No call runs before the close, so one pass over the queue there serves all of a block's kill switches.
    pub(crate) fn cancel_calls_of_blocked(&mut self) {
        if !self.customers.blocked.is_empty() {
            self.slow.cancel_calls_up_to(&std::mem::take(&mut self.customers.blocked));
        }
    }

    pub(crate) fn firm_info(&self, account: AccountId) -> FirmInfo {
        let controls = self.exchange.controls();
        let own = |it| (it, controls.firm_limits(FirmScope::Account(it)).clone());
        FirmInfo {
            family: controls.firm_limits(FirmScope::Family(controls.head_of(account))).clone(),
            accounts: controls.with_sub_accounts(account).into_iter().map(own).collect(),
        }
    }
}
