//! What the operator does.

use super::names;
use crate::limits::*;
use crate::state::{ALL_MARKETS, Market, Pool, Risk};
use crate::{Engine, Output};
use kestrel_types::*;

impl Engine {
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
                check(account != AccountId::VENUE, Reject::UnknownAccount)?;
                check_amount(amount)?;
                deposited = Some((account, amount));
            }
            Admin::FundInsurance(amount) => {
                check_amount(amount)?;
                self.venue.insurance += amount;
                self.venue.net_deposits += amount;
                self.repay_old_debt();
                if self.rules.shares_debt() {
                    self.venue.reserves.peak = self.own_insurance().max(Atoms::ZERO);
                }
            }
            Admin::WithdrawFees(amount) => return self.withdraw_fees(amount, Atoms::ZERO, out),
            Admin::PauseProgram { .. } => return Err(Reject::UnknownProgram),
            Admin::GrantOwner { .. }
            | Admin::SetOperator { .. }
            | Admin::SetSafeguards(_)
            | Admin::Approve(_)
            | Admin::Retract(_)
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
            | Admin::HoldWithdrawals { .. } => {
                return Err(Reject::NotPermitted);
            }
            Admin::Amend(change) => {
                return self.administer(operator, &self.spell_out(change)?, out);
            }
            Admin::ListMarket { ref spec, mark } => {
                result = Event::MarketListed(self.list(spec, mark)?)
            }
            Admin::SetStatus { market, status } => self.set_market_status(market, status)?,
            Admin::SettleMarket { market, price } => {
                self.unsettled_market(market)?.check_price(price)?;
                self.set_final_mark(market, price);
            }
            Admin::SetTerms { market, terms } => {
                self.known_market(market)?;
                check_terms(&terms)?;
                self.revalue(|markets| markets.market(market).spec.terms = terms);
            }
            Admin::SetFeeTiers(ref tiers) => self.set_fee_table(tiers)?,
            Admin::SetFeeTier { account, tier } => self.set_fee_tier(account, tier)?,
            Admin::SetPositionCap { market, value } => {
                self.known_market(market)?;
                check_amount(value)?;
                self.market_mut(market).risk.position_cap = value;
            }
            Admin::HoldTakers { market, holds } => {
                self.known_market(market)?;
                self.market_mut(market).risk.holds_takers = holds;
            }
            Admin::SetAccountLimits { account, limits } => self.set_own_limits(account, limits)?,
            Admin::SetLimits(limits) => {
                self.block.swept.clear();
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
        self.block.trades_on_arrival = None;
        self.block.is_waterfall_due |= matches!(
            admin,
            Admin::SetStatus { .. }
                | Admin::SetTerms { .. }
                | Admin::SetLimits(_)
                | Admin::SetGuards(_)
        );
        out.events.push((operator, result));
        if let Some((account, amount)) = deposited {
            self.note_late_money(account, amount);
            self.add_collateral(Pool::Cross(account), amount);
            self.venue.net_deposits += amount;
            out.transfer(account, amount, TransferReason::Deposit);
        }
        Ok(())
    }

    /// The action that makes a change, and sets the other settings to what they are.
    pub fn spell_out(&self, change: Amendment) -> Result<Admin, Reject> {
        Ok(match change {
            Amendment::Terms { market, terms } => {
                Admin::SetTerms { market, terms: terms.over(self.known_market(market)?.spec.terms) }
            }
            Amendment::Limits(limits) => Admin::SetLimits(limits.over(self.venue.limits)),
            Amendment::Guards(guards) => Admin::SetGuards(guards.over(self.guards)),
            Amendment::Ceilings { account, limits } => {
                let old = self.controls.own(account).ceilings;
                let ceilings = limits.as_ceilings(old, &self.venue.limits);
                Admin::SetAccountCeilings { account, ceilings }
            }
            Amendment::AccountLimits { account, limits } => {
                self.check_account(account)?;
                self.check_raised(limits)?;
                Admin::SetAccountLimits {
                    account,
                    limits: limits.over(self.own_limits_of(account)),
                }
            }
        })
    }

    /// Pays out fees, of which the slow lane has earned `gas_fees`. It emits its result unless it
    /// fails. Whatever was paid into the venue's own account goes first, having no other way out.
    pub(crate) fn withdraw_fees(
        &mut self,
        amount: Atoms,
        gas_fees: Atoms,
        out: &mut Output,
    ) -> Result<(), Reject> {
        check_amount(amount)?;
        self.check_caught_up()?;
        let own = Pool::Cross(AccountId::VENUE);
        // While there is debt, that much of the fees is all that backs the users' money.
        let doubt = self.fund_pool().map_or(Atoms::ZERO, |pool| self.doubt(pool).loss);
        let debt = (doubt - self.own_insurance()).max(Atoms::ZERO);
        check(amount <= self.fees_held(gas_fees) - debt, Reject::CashShort)?;
        let stray = amount.min(self.collateral(own));
        self.add_collateral(own, -stray);
        self.venue.fees -= amount - stray;
        self.let_fees_leave(amount, self.fees_held(gas_fees));
        out.done(AccountId::VENUE);
        out.transfer(AccountId::VENUE, -stray, TransferReason::Withdrawal);
        Ok(())
    }

    fn set_market_status(&mut self, market: MarketId, status: MarketStatus) -> Result<(), Reject> {
        self.unsettled_market(market)?;
        check(status != MarketStatus::Settled, Reject::SettingOutOfRange)?;
        let now = self.venue.time;
        let row = self.market_mut(market);
        row.status = status;
        if status == MarketStatus::Halted {
            row.feed.leave(row.mark, now);
        }
        self.note_trust(market);
        Ok(())
    }

    fn set_own_limits(&mut self, account: AccountId, limits: AccountLimits) -> Result<(), Reject> {
        self.check_account(account)?;
        let own = self.own_limits_of(account);
        let new = |value, old| Some(value).filter(|it| ![0, old].contains(it));
        self.check_raised(SomeAccountLimits {
            open_orders_max: new(limits.open_orders_max, own.open_orders_max),
            ops_per_block_max: new(limits.ops_per_block_max, own.ops_per_block_max),
        })?;
        let limits = (limits != AccountLimits::default()).then_some(limits);
        self.own_limits.set((account, ALL_MARKETS), limits);
        self.block.swept.clear();
        Ok(())
    }

    fn list(&mut self, spec: &MarketSpec, mark: Ticks) -> Result<MarketId, Reject> {
        check_spec(spec)?;
        check(names::is_a_name(&spec.name), Reject::SettingOutOfRange)?;
        let mut market = Market::new(spec.clone(), mark, self.venue.time);
        market.check_price(mark)?;
        market.risk = Risk::at_listing(&market);
        let clashes = |other: &str| other == spec.name || names::alike(other, &spec.name);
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
