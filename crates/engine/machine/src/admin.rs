//! The operator's actions that need more than the exchange.

use crate::{Machine, operators::is_about_operators};
use kestrel_types::*;

impl Machine {
    /// Runs the action that `op` holds, as [`Machine::run_op`] does any operation.
    #[cold]
    pub(crate) fn administer(
        &mut self,
        account: AccountId,
        op: &Op,
        admin: &Admin,
    ) -> Result<(), Reject> {
        let (rules, out) = (self.rules(), &mut self.outbox.open.raw);
        let result_at = out.events.len();
        match *admin {
            Admin::SetUpgradeDelay(delay) => {
                self.slow.set_upgrade_delay(delay)?;
                self.emit(account, Event::Done);
            }
            Admin::WaiveExits { program } => {
                self.slow.waive_exits(program)?;
                self.emit(account, Event::Done);
            }
            Admin::SetAccountStatus { account, status } => self.set_status(account, status)?,
            Admin::CancelOrders { account, market } => self.cancel_orders(account, market)?,
            Admin::SetAccountCeilings { account, ceilings } => {
                self.check_customer(account)?;
                self.exchange.set_ceilings(account, ceilings);
                self.emit(AccountId::VENUE, Event::Done);
            }
            Admin::KeepFirmLimits { scope, ref limits } => {
                self.check_customer(scope.account())?;
                self.emit(account, Event::Done);
                self.set_firm_limits(scope, limits.clone());
            }
            Admin::SetTwoStepWithdrawals { on } => {
                self.change_two_step(|it| it.is_on = on);
                self.emit(account, Event::Done);
            }
            Admin::GrantOwner { account, key } => {
                self.grant_key(account, KeyGrant { key, role: Role::Owner })?
            }
            Admin::GrantReader { account, key } => {
                self.grant_key(account, KeyGrant { key, role: Role::Reader })?
            }
            // Its approval begins the delay.
            Admin::Recover { .. } => self.emit(account, Event::Done),
            Admin::CancelRecovery { account: of } => self.stop_recovery(account, of)?,
            Admin::SetRecoveryDelay(delay) => self.set_recovery_delay(delay)?,
            Admin::CloseAccount(ref terms) => self.begin_closing(terms)?,
            Admin::Deposit { account: to, .. } => {
                self.check_not_closed(to)?;
                self.exchange.apply_in_full(account, op, &mut self.outbox.open.raw);
            }
            _ if is_about_operators(admin) => {
                let result = self.govern(admin)?;
                self.emit(account, result);
            }
            Admin::OpenAccount { ref owners, .. } => {
                self.keys.check_owners(owners, rules)?;
                self.exchange.apply(account, op, out);
                if let Event::AccountOpened(opened) = out.events[result_at].1 {
                    self.keys.add_owners(opened, owners, rules);
                    owners.iter().for_each(|owner| self.note_payee(opened, *owner));
                }
            }
            Admin::ListMarket { .. } => {
                self.exchange.apply(account, op, out);
                self.exchange.number_above(self.forks.history().floor());
            }
            Admin::WithdrawFees(amount) => {
                self.withdrawals.check(self.exchange.owes(account))?;
                self.exchange.withdraw_fees(amount, self.slow.fees(), out)?;
            }
            Admin::HoldWithdrawals { held } => {
                self.withdrawals.hold(held);
                self.emit(account, Event::Done);
            }
            Admin::PauseProgram { program, paused } => {
                self.slow.pause(program, paused)?;
                self.emit(account, Event::Done);
                if paused && self.rules().serves_funds() {
                    self.exchange.pull_orders(program, &mut self.outbox.open.raw);
                }
            }
            _ => _ = self.exchange.apply_in_full(account, op, out),
        }
        Ok(())
    }
}
