//! The operator's control of an account. See `docs/traders/rules.md`.

use crate::Machine;
use kestrel_types::*;

impl Machine {
    /// Refuses an account that does not exist, or is the venue's, the fund's or a program's.
    pub(crate) fn check_customer(&self, account: AccountId) -> Result<(), Reject> {
        let is_other = self.known(account)? == AccountId::VENUE
            || self.slow.program(account).is_some()
            || self.exchange.is_fund(account);
        if is_other { Err(Reject::NotPermitted) } else { Ok(()) }
    }

    #[inline]
    pub(crate) fn check_active(&self, account: AccountId) -> Result<(), Reject> {
        self.exchange.controls().check_milder(account, AccountStatus::NoWithdrawals)
    }

    /// An upgrade's delay [waits](kestrel_exchange::Engine::is_hindered) for whoever the operator has refused here.
    #[inline]
    pub(crate) fn check_may_call(&self, account: AccountId, call: &Call) -> Result<(), Reject> {
        if call.grant.trade
            && !self.rules().admits_calls_under_ceilings()
            && self.exchange.controls().has_ceiling_on_operations(account)
        {
            return Err(Reject::AccountRestricted);
        }
        self.check_active(account)?;
        self.exchange.controls().check_unblocked(account)
    }

    pub(crate) fn set_status(
        &mut self,
        account: AccountId,
        status: AccountStatus,
    ) -> Result<(), Reject> {
        self.check_customer(account)?;
        self.emit(AccountId::VENUE, Event::Done);
        if status != AccountStatus::Active {
            self.slow.cancel_calls_of(&self.exchange.controls().with_sub_accounts(account));
        }
        self.exchange.set_status(account, status, &mut self.outbox.open.raw);
        if status < AccountStatus::ReduceOnly {
            self.stop_closing(account);
        } else if status == AccountStatus::Frozen {
            self.operators.closings.pass_freezes(self.exchange.controls().head_of(account), false);
        }
        Ok(())
    }

    pub(crate) fn cancel_orders(
        &mut self,
        account: AccountId,
        market: Option<MarketId>,
    ) -> Result<(), Reject> {
        self.check_customer(account)?;
        market.map(|market| self.exchange.market(market)).transpose()?;
        self.emit(AccountId::VENUE, Event::Done);
        self.exchange.cancel_orders(account, market, &mut self.outbox.open.raw);
        Ok(())
    }

    pub(crate) fn profile(&self, account: AccountId) -> AccountProfile {
        let controls = self.exchange.controls();
        AccountProfile {
            status: controls.status(account),
            ceilings: controls.own(account).ceilings,
            master: controls.own(account).master,
            sub_accounts: self.named_sub_accounts(account),
            agents: self.agents(account).map(|(_, agent)| agent).collect(),
        }
    }
}
