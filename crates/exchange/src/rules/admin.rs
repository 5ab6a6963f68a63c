//! What the operator does.

use crate::limits::*;
use crate::state::{Market, Pool};
use crate::{Exchange, Output};
use kestrel_types::*;

impl Exchange {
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
                check_amount(amount)?;
                deposited = Some((account, amount));
            }
            Admin::FundInsurance(amount) => {
                check_amount(amount)?;
                self.venue.insurance += amount;
                self.venue.net_deposits += amount;
            }
            Admin::ListMarket { ref spec, mark } => {
                result = Event::MarketListed(self.list(spec, mark)?)
            }
            Admin::SetStatus { market, status } => {
                self.unsettled_market(market)?;
                check(status != MarketStatus::Settled, Reject::SettingOutOfRange)?;
                self.market_mut(market).status = status;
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

    fn list(&mut self, spec: &MarketSpec, mark: Ticks) -> Result<MarketId, Reject> {
        check_spec(spec)?;
        let market = Market::new(spec.clone(), mark, self.venue.time);
        market.check_price(mark)?;
        check(self.markets.iter().all(|other| other.spec.name != spec.name), Reject::AlreadyInUse)?;
        check(self.markets.len() < MARKETS_MAX, Reject::TableFull)?;
        Ok(self.add_market(market))
    }

    fn unsettled_market(&self, market: MarketId) -> Result<&Market, Reject> {
        let market = self.known_market(market)?;
        check(market.status != MarketStatus::Settled, Reject::MarketNotOpen)?;
        Ok(market)
    }
}
