//! Marks, funding payments and daily balances, as `docs/traders/rules.md` gives them.

use super::*;

const ROUND_WORK: usize = 2_000;

/// The round through the accounts.
#[derive(Clone, Debug, Default)]
pub struct Round {
    /// The accounts after so many are still to be visited, and whether each gets its balance.
    running: Option<(usize, bool)>,
    funding_is_due: bool,
    balances_are_due: bool,
    /// Each market's mark at the last close.
    pub marks: Vec<Ticks>,
    /// Whether the next close counts as a day's first.
    pub opens_day: bool,
}

impl Round {
    /// Errand 0 is funding alone, and 1 has balances too.
    pub fn inherited((running, due, opens_day): (Option<(u8, usize)>, Option<u8>, bool)) -> Self {
        let running = running.map(|(errand, next)| (next, errand == 1));
        let (funding_is_due, balances_are_due) = (due.is_some(), due == Some(1));
        Self { running, funding_is_due, balances_are_due, marks: Vec::new(), opens_day }
    }
}

impl Market {
    /// Begins a run of the waterfall.
    pub(super) fn note_a_passed_mark(&mut self) {
        if let Some(mark) = self.acted_on.take_if(|it| *it != self.mark) {
            self.passed.push((mark, TradeSeq(self.last_trade), FundingIndex(self.funding_index)));
        }
    }
}

impl Exchange {
    /// Follows an operation that began with these `deposits`, and put its result at `result_at`.
    pub fn tell_venue(
        &mut self,
        who: AccountId,
        op: &Op,
        reference: Option<&Reference>,
        deposits: i128,
        result_at: usize,
    ) {
        let mut account = who;
        match (op, &self.events[result_at].1) {
            (Op::Move(_), _) | (_, Event::Rejected { .. }) => return,
            (Op::Admin(admin), result) => {
                if let (Admin::Deposit { account: other, .. }, _)
                | (_, Event::AccountOpened(other)) = (&**admin, result)
                {
                    account = *other;
                }
                self.tell(who, Event::Administered(admin.clone()));
            }
            _ => {}
        }
        if self.net_deposits < deposits && self.withdrawals.is_repeating {
            self.withdrawals.taken_again += deposits - self.net_deposits;
        } else if self.net_deposits != deposits {
            let (amount, reference) = (Atoms(self.net_deposits - deposits), reference.cloned());
            self.tell(
                AccountId::VENUE,
                Event::Custody(Custody { account, amount, reference }.into()),
            );
        }
    }

    pub(super) fn keep_ledger(&mut self, before: Millis, funded: &[MarketId]) {
        let is_new_day = std::mem::take(&mut self.round.opens_day)
            || before.0 > 0 && self.now.0 / DAY_MS > before.0 / DAY_MS;
        let mut news = Vec::new();
        for id in self.market_ids() {
            let (market, told) = (self.market(id), self.round.marks.get(usize::from(id.0)));
            let funding_rate = funded.contains(&id).then_some(Ppm(market.funding_rate as i32));
            let spec = (is_new_day || told.is_none()).then(|| market.spec.clone());
            for &(mark, last_trade, funding_index) in &market.passed {
                let (market, funding_rate, spec) = (id, None, spec.clone());
                news.push(Marked { market, mark, last_trade, funding_index, funding_rate, spec });
            }
            let has_moved = told != Some(&market.mark) || !market.passed.is_empty();
            if has_moved || funding_rate.is_some() || spec.is_some() {
                let funding_index = FundingIndex(market.funding_index);
                news.push(Marked {
                    market: id,
                    mark: market.mark,
                    last_trade: TradeSeq(market.last_trade),
                    funding_index,
                    funding_rate,
                    spec,
                });
            }
            self.round.funding_is_due |= funding_rate.is_some_and(|rate| rate.0 != 0);
        }
        self.round.marks = self.markets.iter().map(|market| market.mark).collect();
        if !news.is_empty() {
            self.tell(AccountId::VENUE, Event::Marked(news.into()));
        }

        let round = &mut self.round;
        round.balances_are_due |= is_new_day;
        if round.running.is_none() && (round.funding_is_due || round.balances_are_due) {
            round.running = Some((0, round.balances_are_due));
            (round.funding_is_due, round.balances_are_due) = (false, false);
        }
        let Some((mut next, with_balance)) = round.running else { return };
        let mut work = 0;
        let accounts = self.account_ids();
        while next < accounts.len() && work < self.budget(ROUND_WORK) {
            let balance = self.pay_out_funding(accounts[next]);
            work += 1 + balance.positions.len();
            if with_balance {
                self.tell(accounts[next], Event::Balance(balance.into()));
            }
            next += 1;
        }
        self.round.running = (next < self.accounts.len()).then_some((next, with_balance));
    }

    fn pay_out_funding(&mut self, who: AccountId) -> Balance {
        let mut positions = Vec::new();
        for (id, mut stake) in self.account(who).wallet.stakes.clone() {
            let index = self.market(id).funding_index;
            let amount = floor(stake.lots * (stake.funding_index - index), MILLION);
            if amount != 0 {
                stake.funding_index = index;
                stake.funded = stake.funded.map(|total| total + amount);
                self.account_mut(who).wallet.stakes.insert(id, stake);
                self.meter_funding(who, amount);
                self.funding_pool -= amount;
                let pool = if stake.isolated.is_some() { Pool::Isolated(id) } else { Pool::Cross };
                self.transfer(who, pool, amount, self.funding_reason(id, stake.lots));
            }
            positions.extend((stake.lots != 0).then_some(Held {
                market: id,
                lots: NetLots(stake.lots as i64),
                cost: Atoms(stake.cost),
                funding_index: FundingIndex(stake.funding_index),
            }));
        }
        let Wallet { collateral, stakes } = &self.account(who).wallet;
        let isolated: i128 = stakes.values().filter_map(|stake| stake.isolated).sum();
        Balance { collateral: Atoms(collateral + isolated), positions }
    }

    /// The funding of each of an account's positions.
    pub fn funding_of(&self, who: AccountId) -> Option<Vec<(MarketId, Funded)>> {
        self.check_account(who).ok()?;
        let held = self.account(who).wallet.stakes.iter().filter(|(_, stake)| stake.lots != 0);
        let funded = held.map(|(&id, stake)| {
            let unpaid = stake.funding(self.market(id));
            let [all_time, since_open, since_change] = stake.funded.map(|it| Atoms(it + unpaid));
            (id, Funded { all_time, since_open, since_change })
        });
        Some(funded.collect())
    }

    pub(super) fn funding_reason(&self, market: MarketId, lots: i128) -> TransferReason {
        let (rate, position) = (Ppm(self.market(market).funding_rate as i32), NetLots(lots as i64));
        TransferReason::FundingPaid { market, rate, position }
    }
}
