//! Marks, as `docs/traders/rules.md` gives them: votes, jumps, and what doubt does to a pool.

use super::*;
use crate::inherit::Reader;

/// What a market remembers of its oracle keys.
#[derive(Clone, Debug, Default)]
pub struct Oracle {
    votes: BTreeMap<KeyId, (Ticks, Millis)>,
    pub last_agreed: Option<(Ticks, Millis)>,
    /// The mark when the votes first gave a price in each second, since the last jump that stood.
    opened: BTreeMap<u64, Ticks>,
    /// The jump that waits, and a further one.
    jumps: Vec<Jump>,
    /// Whether the further one is held back for the rest of this close.
    has_just_stood: bool,
    /// The marks that jumps and halts have left, and when the last did.
    pub left: (Vec<Ticks>, Millis),
}

#[derive(Clone, Copy, Debug)]
struct Jump {
    nearest: Ticks,
    price: Ticks,
    time: Millis,
    stood: u64,
}

/// How far a pool's true equity could be below and above its equity at the marks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Doubt {
    pub loss: i128,
    pub gain: i128,
}

fn differs(price: Ticks, from: Ticks, by: Ppm) -> bool {
    let (price, from) = (i128::from(price.0), i128::from(from.0));
    (price - from).abs() * MILLION > from * i128::from(by.0)
}

impl Exchange {
    pub fn set_prices(&mut self, key: KeyId, prices: &[(MarketId, Ticks)]) -> Result<(), Reject> {
        for (market, price) in prices {
            self.check_market(*market)?;
            self.market(*market).check_price(*price)?;
        }
        for &(market, price) in prices {
            if self.market(market).status != MarketStatus::Settled {
                let (vote, mark) = ((price, self.now), self.market(market).mark);
                if self.oracle_keys > 1 && self.market(market).oracle.votes.is_empty() {
                    self.market_mut(market).oracle.last_agreed = Some((mark, vote.1));
                }
                self.market_mut(market).oracle.votes.insert(key, vote);
                self.count_votes(market);
            }
        }
        self.fund.is_due = true;
        self.tell(AccountId::VENUE, Event::Done);
        Ok(())
    }

    pub fn forget_oracle(&mut self, key: KeyId) {
        self.fund.is_due = true;
        for market in self.market_ids() {
            if self.market_mut(market).oracle.votes.remove(&key).is_some() {
                self.count_votes(market);
            }
        }
    }

    /// The price that the live keys give, and its time.
    fn voted(&mut self, id: MarketId) -> Option<(Ticks, Millis)> {
        let (now, age_max) = (self.now, self.limits.price_age_max);
        let (Guards { tolerance, jump, .. }, keys) = (self.guards, self.oracle_keys);
        let Market { mark, oracle, .. } = self.market_mut(id);
        let live = oracle.votes.values().filter(|(_, time)| now - *time <= age_max);
        let (mut prices, mut times): (Vec<Ticks>, Vec<Millis>) = live.copied().unzip();
        prices.sort();
        times.sort();
        let (price, time) = match prices.len() {
            0 => return None,
            1 if oracle.votes.len() > 1 => {
                let (agreed, since) = *oracle.last_agreed.get_or_insert((*mark, times[0]));
                let leash = if times[0].0 < since.0 + 60_000 { tolerance } else { jump };
                return (!differs(prices[0], agreed, leash)).then_some((prices[0], times[0]));
            }
            1 => match oracle.last_agreed {
                Some((agreed, since)) if keys > 1 && times[0].0 < since.0 + 60_000 => {
                    return (!differs(prices[0], agreed, tolerance))
                        .then_some((prices[0], times[0]));
                }
                _ => (prices[0], times[0]),
            },
            count if count % 2 == 1 => (prices[count / 2], times[count - 2]),
            count => {
                let (low, high) = (prices[count / 2 - 1], prices[count / 2]);
                if (low..=high).contains(mark) && differs(high, low, tolerance) {
                    return None;
                }
                let mut three = [low, *mark, high];
                three.sort();
                (three[1], times[count - 2])
            }
        };
        oracle.last_agreed = None;
        Some((price, time))
    }

    fn count_votes(&mut self, id: MarketId) {
        let (voted, second, guards) = (self.voted(id), self.now.0 / 1_000, self.guards);
        let Market { mark, mark_time, oracle, .. } = self.market_mut(id);
        let earlier = std::mem::take(&mut oracle.jumps);
        let Some((price, time)) = voted else { return };
        let newest = oracle.opened.last_key_value().map_or(0, |(second, _)| *second);
        oracle.opened.retain(|at, _| newest <= second && at + 1 >= second);
        oracle.opened.entry(second).or_insert(*mark);
        let is_wild =
            oracle.opened.values().chain([&*mark]).any(|it| differs(price, *it, guards.jump));
        if !is_wild || guards.jump_wait == Millis(0) {
            (*mark, *mark_time) = (price, time.max(*mark_time));
            return;
        }
        let side = price.cmp(mark);
        for jump in earlier.into_iter().take_while(|jump| jump.nearest.cmp(mark) == side) {
            if price.cmp(&jump.nearest) != side {
                return oracle.jumps.push(Jump { nearest: price, price, time, ..jump });
            } else if !differs(price, jump.nearest, guards.jump) {
                return oracle.jumps.push(Jump { price, time, ..jump });
            }
            oracle.jumps.push(jump);
        }
        oracle.jumps.push(Jump { nearest: price, price, time, stood: 0 });
        oracle.jumps.truncate(2);
    }

    pub(super) fn let_jumps_stand(&mut self, passed: Millis) {
        for Market { mark, mark_time, oracle, .. } in &mut self.markets {
            oracle.jumps.iter_mut().for_each(|jump| jump.stood += passed.0.min(1_000));
            let has_stood = |jump: &Jump| {
                let ages = oracle.votes.values().map(|(price, time)| (price, self.now - *time));
                let age_max = self.limits.price_age_max;
                let newest = ages.clone().map(|it| it.1).min().filter(|it| *it <= age_max);
                let (agreeing, others): (Vec<_>, Vec<_>) = ages
                    .filter(|it| newest.is_some_and(|newest| it.1 - newest <= age_max))
                    .partition(|(price, age)| {
                        let from = |it: Ticks| it.0.abs_diff(price.0);
                        age.0 < jump.stood && from(jump.nearest) <= from(*mark)
                    });
                jump.stood >= self.guards.jump_wait.0 && agreeing.len() > others.len()
            };
            if oracle.jumps.first().is_some_and(has_stood) {
                let jump = oracle.jumps.remove(0);
                oracle.left.0.push(*mark);
                (oracle.left.1, oracle.has_just_stood) = (self.now, true);
                oracle.opened.clear();
                (*mark, *mark_time) = (jump.price, jump.time.max(*mark_time));
            }
        }
    }

    pub(super) fn end_close_of_marks(&mut self) {
        for Market { status, oracle, .. } in &mut self.markets {
            oracle.has_just_stood = false;
            if *status != MarketStatus::Halted && self.now > oracle.left.1 + Millis(600_000) {
                oracle.left.0.clear();
            }
        }
    }

    pub(super) fn trust(&self, id: MarketId) -> Trust {
        if self.market(id).status == MarketStatus::Halted {
            Trust::Halted
        } else if self.market(id).oracle.jump().is_some() {
            Trust::Jumping
        } else if self.is_fresh(id) {
            Trust::Fresh
        } else {
            Trust::Stale
        }
    }

    pub(super) fn is_trusted(&self, id: MarketId) -> bool {
        self.trust(id) == Trust::Fresh
    }

    /// Whether each of an account's positions could be traded.
    pub fn can_close_all(&self, who: AccountId) -> bool {
        self.market_ids().into_iter().all(|id| self.stake(who, id).lots == 0 || self.is_live(id))
    }

    pub fn can_hand_all_over(&self, who: AccountId, borrowed: i128) -> bool {
        let mut wallet = self.account(who).wallet.clone();
        self.market_ids().into_iter().for_each(|id| wallet.stake_mut(id).open = [0; 2]);
        let health = wallet.health(Pool::Cross, &self.markets);
        let fits = |id| self.market(id).allows_position(self.stake(who, id).lots.abs());
        self.market_ids().into_iter().all(fits)
            && 8 * health.initial <= 7 * health.equity.saturating_sub(borrowed).max(0)
    }

    fn plausible(&self, id: MarketId) -> [Ticks; 2] {
        let market = self.market(id);
        let mut prices: Vec<Ticks> = market.oracle.jumps.iter().map(|jump| jump.price).collect();
        match self.trust(id) {
            Trust::Fresh => return [market.mark; 2],
            Trust::Halted => prices.extend(&market.oracle.left.0),
            Trust::Stale | Trust::Jumping => {}
        }
        prices.push(market.mark);
        prices.sort();
        let age = i128::from(self.now.0) - i128::from(market.mark_time.0);
        let hours_stale = (age - i128::from(self.limits.price_age_max.0)).max(0) / 3_600_000;
        let kept = (MILLION - i128::from(self.guards.doubt.0) * (1 + hours_stale)).max(0);
        let low = floor(i128::from(prices[0].0) * kept, MILLION);
        let high = ceil(i128::from(prices[prices.len() - 1].0) * MILLION, kept.max(100_000));
        [Ticks(low as u32), Ticks(high.min(price_max(&market.spec)) as u32)]
    }

    /// The doubt of a wallet's positions in these markets.
    pub(super) fn doubt_in(&self, wallet: &Wallet, markets: Vec<MarketId>) -> Doubt {
        let mut doubt = Doubt::default();
        for id in markets {
            let (stake, market) = (wallet.stake(id), self.market(id));
            let profit = |at| market.value(stake.lots, at) - stake.cost + stake.funding(market);
            let mut profits = self.plausible(id).map(profit).to_vec();
            profits.sort();
            doubt.loss += profit(market.mark) - profits[0];
            doubt.gain += profits[profits.len() - 1] - profit(market.mark);
        }
        doubt
    }

    pub(super) fn doubt(&self, who: AccountId, pool: Pool) -> Doubt {
        let wallet = &self.account(who).wallet;
        self.doubt_in(wallet, wallet.positions(pool))
    }

    /// A pool's doubt by the prices seen alone.
    pub(super) fn seen_doubt(&self, who: AccountId, pool: Pool) -> Doubt {
        self.seen_doubt_in(who, self.account(who).wallet.positions(pool))
    }

    pub(super) fn seen_doubt_in(&self, who: AccountId, markets: Vec<MarketId>) -> Doubt {
        let mut doubt = Doubt::default();
        for id in markets {
            let (market, lots) = (self.market(id), self.stake(who, id).lots);
            let waiting = market.oracle.jumps.iter().map(|jump| jump.price);
            let seen = waiting.chain([market.last_fresh]).filter(|_| !self.is_trusted(id));
            let gains: Vec<i128> = seen.map(|price| market.overpaid(lots, price)).collect();
            doubt.loss -= gains.iter().copied().fold(0, i128::min);
            doubt.gain += gains.iter().copied().fold(0, i128::max);
        }
        doubt
    }

    /// What a pool's free margin gains at the best prices seen: by its positions, and by less initial margin.
    pub(super) fn free_in_doubt(&self, who: AccountId, pool: Pool) -> i128 {
        let wallet = &self.account(who).wallet;
        let best = |(&id, stake): (&MarketId, &margin::Stake)| {
            let market = self.market(id);
            let saved = |price| (stake.initial(market) - stake.initial_at(market, price)).max(0);
            let seen = market.oracle.jumps.iter().map(|jump| jump.price).chain([market.last_fresh]);
            seen.map(|price| market.overpaid(stake.lots, price) + saved(price)).fold(0, i128::max)
        };
        let stakes = wallet.stakes.iter();
        stakes.filter(|it| !self.is_trusted(*it.0) && wallet.pool_of(*it.0) == pool).map(best).sum()
    }

    pub(super) fn lowest_seen(&self, id: MarketId) -> Ticks {
        let market = self.market(id);
        let waiting = market.oracle.jumps.iter().map(|jump| jump.price);
        waiting.fold(market.last_fresh.min(market.mark), Ord::min)
    }

    /// Checks what is left of a pool's free margin at the marks against its doubt.
    pub(super) fn check_free(&self, who: AccountId, pool: Pool, free: i128) -> Result<(), Reject> {
        need(free >= 0, Reject::MarginShort)?;
        need(free >= self.doubt(who, pool).loss, Reject::StalePrice)
    }

    /// What a described account is worth.
    pub fn worth(&self, account: &AccountInfo) -> Worth {
        let (mut wallet, mut profit, mut notional) = (Wallet::default(), 0, 0);
        for it in account.positions.iter().filter(|it| it.isolated.is_none()) {
            let (stake, market) = (wallet.stake_mut(it.market), self.market(it.market));
            (stake.lots, stake.cost) = (it.lots.0.into(), it.cost.0 - it.funding.0);
            stake.funding_index = market.funding_index;
            notional += market.value(stake.lots.abs(), market.mark);
            profit += it.unrealised.0 + it.funding.0;
        }
        let equity = account.collateral.0 + profit;
        let Doubt { loss, gain } = self.doubt_in(&wallet, wallet.positions(Pool::Cross));
        Worth { worst: Atoms(equity - loss), best: Atoms(equity + gain), notional: Atoms(notional) }
    }

    /// Whether a described account's equity is known well enough for a program.
    pub fn is_sure(&self, account: &AccountInfo) -> bool {
        let Worth { worst, best, .. } = self.worth(account);
        worst == best || (best - worst).0 * 1_000 <= account.equity.0
    }

    pub fn marks(&self) -> MarksInfo {
        let describe = |id| {
            let (Market { mark, mark_time, oracle, .. }, [low, high]) =
                (self.market(id), self.plausible(id));
            let votes = oracle.votes.iter().map(|(&key, &(price, time))| Vote { key, price, time });
            let (trust, jump, votes) = (self.trust(id), oracle.jump(), votes.collect());
            MarkInfo {
                market: id,
                trust,
                mark: *mark,
                mark_time: *mark_time,
                low,
                high,
                jump,
                votes,
            }
        };
        MarksInfo {
            guards: self.guards,
            markets: self.market_ids().into_iter().map(describe).collect(),
        }
    }
}

impl Oracle {
    /// Reads the end of a market's record, which also says whether a funding payment waits.
    pub fn inherited(value: &mut Reader) -> (Self, bool) {
        if value.0.is_empty() {
            return Default::default();
        }
        let (votes, last_agreed, second) = value.next::<(Vec<Vote>, _, u64)>();
        let opened = value.next::<Option<[Ticks; 2]>>().into_iter().flatten();
        let jump = |(nearest, price, time, stood)| Jump { nearest, price, time, stood };
        let jumps = value.next::<[Option<_>; 2]>().into_iter().flatten().map(jump).collect();
        let left = value.next::<Option<([Ticks; 2], Millis)>>();
        let oracle = Self {
            votes: votes.into_iter().map(|it| (it.key, (it.price, it.time))).collect(),
            last_agreed,
            opened: [second.saturating_sub(1), second].into_iter().zip(opened).collect(),
            jumps,
            has_just_stood: false,
            left: left.map(|(marks, time)| (marks.into(), time)).unwrap_or_default(),
        };
        (oracle, value.next())
    }

    pub fn jump(&self) -> Option<Ticks> {
        self.jumps.first().filter(|_| !self.has_just_stood).map(|jump| jump.price)
    }

    /// When it last left a mark, and the times of its prices.
    pub fn times(&mut self) -> (&mut Millis, Vec<&mut Millis>) {
        let mut prices = Vec::from_iter(self.votes.values_mut().map(|(_, time)| time));
        prices.extend(self.jumps.iter_mut().map(|jump| &mut jump.time));
        (&mut self.left.1, prices)
    }
}
