//! What the operator does.

use super::Frozen;
use super::names;
use crate::Output;
use crate::frozen::limits::*;
use crate::state::{Market, Pool};
use kestrel_types::*;

impl Frozen {
    pub(super) fn administer(
        &mut self,
        operator: AccountId,
        admin: &Admin,
        out: &mut Output,
    ) -> Result<(), Reject> {
        let (mut result, mut deposited) = (Event::Done, None);
        match *admin {
            Admin::OpenAccount { deposit, .. } => {
                check_amount_or_zero(deposit)?;
                let account = self.open_account()?;
                (result, deposited) = (Event::AccountOpened(account), Some((account, deposit)));
            }
            Admin::Deposit { account, amount } => {
                self.check_account(account)?;
                let is_slip = account == AccountId::VENUE && self.rules.refuses_operator_slips();
                check(!is_slip, Reject::UnknownAccount)?;
                check_amount(amount)?;
                deposited = Some((account, amount));
            }
            Admin::FundInsurance(amount) => {
                check_amount(amount)?;
                self.venue.insurance += amount;
                self.venue.net_deposits += amount;
            }
            Admin::WithdrawFees(amount) => return self.withdraw_fees(amount, Atoms::ZERO, out),
            Admin::SetPositionCap { .. }
            | Admin::SetOperator { .. }
            | Admin::SetSafeguards(_)
            | Admin::Approve(_)
            | Admin::Retract(_)
            | Admin::SetFeeTiers(_)
            | Admin::SetFeeTier { .. }
            | Admin::HoldTakers { .. }
            | Admin::GrantOwner { .. }
            | Admin::SetTwoStepWithdrawals { .. }
            | Admin::SetAccountStatus { .. }
            | Admin::CancelOrders { .. }
            | Admin::SetAccountCeilings { .. }
            | Admin::GrantReader { .. }
            | Admin::SetUpgradeDelay(_)
            | Admin::Recover { .. }
            | Admin::CloseAccount(_)
            | Admin::CancelRecovery { .. }
            | Admin::SetRecoveryDelay(_)
            | Admin::WaiveExits { .. }
            | Admin::KeepFirmLimits { .. }
            | Admin::HoldWithdrawals { .. }
            | Admin::Amend(_)
            | Admin::SetAccountLimits { .. } => return Err(Reject::NotPermitted),
            Admin::PauseProgram { .. } => return Err(Reject::UnknownProgram),
            Admin::ListMarket { ref spec, mark } => {
                result = Event::MarketListed(self.list(spec, mark)?)
            }
            Admin::SetStatus { market, status } => {
                self.unsettled_market(market)?;
                check(status != MarketStatus::Settled, Reject::SettingOutOfRange)?;
                let (now, keeps_mark) = (self.venue.time, self.rules.counts_losses_from_marks());
                let row = self.market_mut(market);
                row.status = status;
                if status == MarketStatus::Halted && keeps_mark {
                    row.feed.leave(row.mark, now);
                }
                self.note_trust(market);
            }
            Admin::SettleMarket { market, price } => {
                self.unsettled_market(market)?.check_price(price)?;
                self.set_final_mark(market, price);
            }
            Admin::SetTerms { market, terms } => {
                self.known_market(market)?;
                check_terms(&terms)?;
                self.revalue(|markets| markets.market(market).spec.terms = terms);
            }
            Admin::SetLimits(limits) => {
                check_limits(&limits)?;
                self.venue.limits = limits;
                self.note_all_trust();
            }
            Admin::SetGuards(guards) => {
                check_guards(&guards)?;
                self.guards = guards;
                self.note_all_trust();
            }
        }
        out.events.push((operator, result));
        if let Some((account, amount)) = deposited {
            self.add_collateral(Pool::Cross(account), amount);
            self.venue.net_deposits += amount;
            out.transfer(account, amount, TransferReason::Deposit);
        }
        Ok(())
    }

    /// Pays out fees, of which the slow lane has earned `gas_fees`. It emits its result unless it
    /// fails. Whatever was paid into the venue's own account goes first, having no other way out.
    pub fn withdraw_fees(
        &mut self,
        amount: Atoms,
        gas_fees: Atoms,
        out: &mut Output,
    ) -> Result<(), Reject> {
        check_amount(amount)?;
        let own = Pool::Cross(AccountId::VENUE);
        // While there is debt, that much of the fees is all that backs the users' money.
        let debt = (-self.venue.insurance).max(Atoms::ZERO);
        check(
            amount <= self.collateral(own) + self.venue.fees + gas_fees - debt,
            Reject::CashShort,
        )?;
        let stray = amount.min(self.collateral(own));
        self.add_collateral(own, -stray);
        self.venue.fees -= amount - stray;
        self.venue.net_deposits -= amount;
        out.done(AccountId::VENUE);
        out.transfer(AccountId::VENUE, -stray, TransferReason::Withdrawal);
        Ok(())
    }

    fn list(&mut self, spec: &MarketSpec, mark: Ticks) -> Result<MarketId, Reject> {
        check_spec(spec)?;
        let is_strict = self.rules.refuses_operator_slips();
        check(!is_strict || names::is_a_name(&spec.name), Reject::SettingOutOfRange)?;
        let market = Market::new(spec.clone(), mark, self.venue.time);
        market.check_price(mark)?;
        let clashes =
            |other: &str| other == spec.name || is_strict && names::alike(other, &spec.name);
        check(!self.markets.iter().any(|other| clashes(&other.spec.name)), Reject::AlreadyInUse)?;
        check(self.markets.len() < MARKETS_MAX, Reject::TableFull)?;
        self.block.listed += 1;
        Ok(self.add_market(market))
    }

    fn unsettled_market(&self, market: MarketId) -> Result<&Market, Reject> {
        let market = self.known_market(market)?;
        check(market.status != MarketStatus::Settled, Reject::MarketNotOpen)?;
        Ok(market)
    }
}
