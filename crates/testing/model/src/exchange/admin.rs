//! The operator's operations.

use super::*;

const MARKETS_MAX: usize = 4_096;
const POSITION_CAP: i128 = 50_000_000 * MILLION;

fn check_terms(terms: &MarketTerms) -> Result<(), Reject> {
    let MarketTerms { leverage_max, maintenance, backstop, taker_fee, .. } = *terms;
    let valid = leverage_max >= 1
        && (1..=maintenance.0).contains(&backstop.0)
        && i128::from(maintenance.0) * i128::from(leverage_max) <= MILLION
        && (0..=100_000).contains(&terms.liquidation_fee.0)
        && (0..=100_000).contains(&taker_fee.0)
        && (-taker_fee.0..=100_000).contains(&terms.maker_fee.0)
        && (1..=1 << 40).contains(&terms.position_max.0);
    need(valid, Reject::SettingOutOfRange)
}

fn look_alike(first: &str, second: &str) -> bool {
    let [first, second] = [first, second].map(|name| name.replace(['-', '_', '/', ':'], ""));
    let shape = |it: char| it.to_string().replace('0', "O").replace(['1', 'l', '|'], "I");
    let same = |(a, b): (char, char)| a.eq_ignore_ascii_case(&b) || shape(a) == shape(b);
    first.len() == second.len() && first.chars().zip(second.chars()).all(same)
}

impl Exchange {
    /// Opens the next account, without money or events.
    pub fn open_account(&mut self) -> AccountId {
        let who = self.next_account();
        self.accounts.insert(who, Account::default());
        who
    }

    pub fn next_account(&self) -> AccountId {
        AccountId((self.generation << 25) + self.accounts.len() as u32)
    }

    /// A venue on which nothing has happened gets today's limits.
    pub fn adopt_default_limits(&mut self) {
        if self.markets.is_empty() && self.accounts.len() == 1 && self.limits == Limits::default() {
            (self.limits.open_orders_max, self.limits.ops_per_block_max) = (500_000, 20_000);
        }
    }

    pub(super) fn set_mark(&mut self, market: MarketId, price: Ticks) {
        self.market_mut(market).mark_time = self.now;
        self.market_mut(market).mark = price;
    }

    pub(super) fn admin(&mut self, operator: AccountId, admin: &Admin) -> Result<(), Reject> {
        let (mut result, mut deposit) = (Event::Done, None);
        match *admin {
            Admin::OpenAccount { deposit: amount, .. } => {
                (amount.0 != 0).then(|| check_amount(amount.0)).transpose()?;
                let account = self.open_account();
                (result, deposit) = (Event::AccountOpened(account), Some((account, amount)));
            }
            Admin::Deposit { account, amount } => {
                self.check_account(account)?;
                need(account != AccountId::VENUE, Reject::UnknownAccount)?;
                check_amount(amount.0)?;
                deposit = Some((account, amount));
            }
            Admin::FundInsurance(amount) => {
                check_amount(amount.0)?;
                self.fund.untold += amount.0;
                self.repay_old_debt();
                self.net_deposits += amount.0;
            }
            Admin::SetTwoStepWithdrawals { on } => self.withdrawals.two_step = on,
            Admin::HoldWithdrawals { held } => self.withdrawals.hold_for_operator(held),
            Admin::SetFeeTiers(ref tiers) => self.set_tiers(tiers)?,
            Admin::SetFeeTier { account, tier } => self.set_tier(account, tier)?,
            Admin::ListMarket { ref spec, mark } => result = self.list_market(spec, mark)?,
            Admin::SetStatus { market, status } => {
                self.check_unsettled(market)?;
                need(status != MarketStatus::Settled, Reject::SettingOutOfRange)?;
                self.market_mut(market).status = status;
                if status == MarketStatus::Halted {
                    let (now, Market { mark, oracle, .. }) = (self.now, self.market_mut(market));
                    oracle.left.0.push(*mark);
                    oracle.left.1 = now;
                }
            }
            Admin::SettleMarket { market, price } => {
                self.check_unsettled(market)?;
                self.market(market).check_price(price)?;
                self.market_mut(market).status = MarketStatus::Settled;
                self.market_mut(market).oracle = Default::default();
                self.market_mut(market).funding_is_due = false;
                self.set_mark(market, price);
            }
            Admin::SetTerms { market, terms } => {
                self.check_market(market)?;
                check_terms(&terms)?;
                self.market_mut(market).spec.terms = terms;
            }
            Admin::SetPositionCap { market, value } => {
                self.check_market(market)?;
                check_amount(value.0)?;
                self.market_mut(market).position_cap = Some(value.0);
            }
            Admin::SetLimits(limits) => {
                let valid = limits.funding_interval >= Millis(1_000)
                    && limits.price_age_max >= Millis(1)
                    && limits.open_orders_max >= 1
                    && limits.ops_per_block_max >= 1;
                need(valid, Reject::SettingOutOfRange)?;
                self.limits = limits;
            }
            Admin::HoldTakers { market, holds } => {
                self.check_market(market)?;
                self.market_mut(market).holds_takers = holds;
            }
            Admin::SetAccountLimits { account, limits } => {
                self.check_account(account)?;
                let (own, all) = (self.account(account).limits, self.limits);
                let fits = |new, own, all| new == 0 || new == own || new >= all;
                let valid = fits(limits.open_orders_max, own.open_orders_max, all.open_orders_max)
                    && fits(limits.ops_per_block_max, own.ops_per_block_max, all.ops_per_block_max);
                need(valid, Reject::SettingOutOfRange)?;
                self.account_mut(account).limits = limits;
            }
            Admin::SetGuards(guards) => {
                let valid = guards.jump.0.min(guards.band.0) >= 10_000
                    && guards.jump_wait <= Millis(60_000)
                    && (10_000..=900_000).contains(&guards.doubt.0)
                    && (0..=guards.jump.0).contains(&guards.tolerance.0)
                    && (1..=10i128.pow(24)).contains(&guards.funding_depth.0);
                need(valid, Reject::SettingOutOfRange)?;
                self.guards = guards;
            }
            _ => unreachable!("not the exchange's"),
        }
        self.fund.is_due |= matches!(
            admin,
            Admin::SetStatus { .. }
                | Admin::SettleMarket { .. }
                | Admin::SetTerms { .. }
                | Admin::SetLimits(_)
                | Admin::SetGuards(_)
        );
        self.tell(operator, result);
        if let Some((account, amount)) = deposit {
            self.deposit(account, amount.0, TransferReason::Deposit);
        }
        Ok(())
    }

    /// The action that an amendment runs as.
    pub fn amended(&self, amendment: Amendment) -> Result<Admin, Reject> {
        Ok(match amendment {
            Amendment::Terms { market, terms } => {
                self.check_market(market)?;
                Admin::SetTerms { market, terms: terms.over(self.market(market).spec.terms) }
            }
            Amendment::Limits(limits) => Admin::SetLimits(limits.over(self.limits)),
            Amendment::Guards(guards) => Admin::SetGuards(guards.over(self.guards)),
            Amendment::Ceilings { account, limits } => {
                self.check_account(account)?;
                let mut ceilings = self.account(account).ceilings;
                if let Some(given) = limits.open_orders_max {
                    ceilings.open_orders_max =
                        (given < self.limits.open_orders_max).then_some(given);
                }
                if let Some(given) = limits.ops_per_block_max {
                    ceilings.ops_per_block_max =
                        (given < self.limits.ops_per_block_max).then_some(given);
                }
                Admin::SetAccountCeilings { account, ceilings }
            }
            Amendment::AccountLimits { account, limits } => {
                self.check_account(account)?;
                let valid =
                    limits.open_orders_max.is_none_or(|it| it >= self.limits.open_orders_max)
                        && limits
                            .ops_per_block_max
                            .is_none_or(|it| it >= self.limits.ops_per_block_max);
                need(valid, Reject::SettingOutOfRange)?;
                let limits = limits.over(self.account(account).limits);
                Admin::SetAccountLimits { account, limits }
            }
        })
    }

    /// The insurance fund pays what the fees lack.
    pub fn take_fees_again(&mut self, amount: i128, gas_fees: i128) {
        let held = self.account(AccountId::VENUE).wallet.collateral + self.fees + gas_fees;
        let from_fees = amount.min(held.max(0));
        self.fees -= from_fees;
        self.fund.untold -= amount - from_fees;
        self.let_fees_leave(amount, held - from_fees);
    }

    pub fn withdraw_fees(&mut self, amount: i128, gas_fees: i128) -> Result<(), Reject> {
        self.withdrawals.check(AccountId::VENUE)?;
        check_amount(amount)?;
        need(!self.fund.is_behind, Reject::LiquidationsPending)?;
        let stray = self.account(AccountId::VENUE).wallet.collateral;
        let worst =
            self.insurance() - self.fund.account.map_or(0, |it| self.doubt(it, Pool::Cross).loss);
        need(
            amount
                <= stray
                    + self.fees
                    + gas_fees
                    + (worst - self.fund.held - self.withheld(None)).min(0),
            Reject::CashShort,
        )?;
        self.tell(AccountId::VENUE, Event::Done);
        let left = stray + self.fees + gas_fees - amount;
        self.credit(AccountId::VENUE, -stray.min(amount), TransferReason::Withdrawal);
        self.fees -= (amount - stray).max(0);
        self.let_fees_leave(amount, left);
        Ok(())
    }

    fn check_unsettled(&self, market: MarketId) -> Result<(), Reject> {
        self.check_market(market)?;
        need(self.market(market).status != MarketStatus::Settled, Reject::MarketNotOpen)
    }

    fn list_market(&mut self, spec: &MarketSpec, mark: Ticks) -> Result<Event, Reject> {
        let valid = (1..=32).contains(&spec.name.len())
            && spec.name.bytes().all(|byte| byte.is_ascii_graphic())
            && spec.tick_value >= 1
            && spec.lot_decimals <= 18;
        need(valid, Reject::SettingOutOfRange)?;
        check_terms(&spec.terms)?;
        let is_a_name = spec.name.contains(char::is_alphabetic) && !spec.name.starts_with('-');
        need(is_a_name, Reject::SettingOutOfRange)?;
        let market = Market {
            spec: spec.clone(),
            status: MarketStatus::Open,
            mark,
            mark_time: self.now,
            oracle: Default::default(),
            funding_is_due: false,
            holds_takers: true,
            shown: [None; 2],
            doubted_since: None,
            acted_on: None,
            passed: Vec::new(),
            queues: Default::default(),
            funding_index: 0,
            cleared: 0,
            last_fresh: mark,
            position_cap: Some(POSITION_CAP),
            funding_rate: 0,
            samples: Vec::new(),
            last_funding: Default::default(),
            rate_left_over: 0,
            funding_fell_due: Millis(0),
            held: 0,
            premium: None,
            last_trade: self.history.floor(),
            last_delta: self.history.floor(),
            published: Default::default(),
        };
        market.check_price(mark)?;
        for other in self.markets.iter().map(|other| &other.spec.name) {
            let clashes = look_alike(other, &spec.name);
            need(!clashes, Reject::AlreadyInUse)?;
        }
        need(self.markets.len() < MARKETS_MAX, Reject::TableFull)?;
        self.markets.push(Market { cleared: market.long_worth(), ..market });
        Ok(Event::MarketListed(MarketId(self.markets.len() as u16 - 1)))
    }
}
