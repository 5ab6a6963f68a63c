//! An account's totals while a slow block settles, without a look at all its stakes each time.
//!
//! A busy vault is valued thousands of times in one block. Marks and their trust stand still meanwhile, so a stake's
//! part in the totals changes only with an [`Effect`] in its market.

use super::queries::account_totals;
use crate::state::{Doubt, Effect, Engine, Savepoint, Stake, StakeId, Standing};
use kestrel_abi::Figures;
use kestrel_types::*;
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// Past this many, the accounts are forgotten and appraised again.
const ACCOUNTS_MAX: usize = 1_024;
const FILTER_SIZE: usize = 4 * ACCOUNTS_MAX;
/// Room for the markets that an account enters during a block.
const SPARE_PARTS: usize = 4;

/// One stake's part in the totals, or their sum.
#[derive(Clone, Copy, Default)]
struct Part {
    standing: Standing,
    exposure: Atoms,
    doubt: Doubt,
    /// Funding that has yet to leave the collateral, which is negative, and what the next would cost.
    funding: Atoms,
    funding_due: Atoms,
    /// In the sum, the largest.
    size: Lots,
}

impl Part {
    fn swap(&mut self, old: Self, new: Self) {
        self.standing = self.standing - old.standing + new.standing;
        self.exposure += new.exposure - old.exposure;
        self.doubt.loss += new.doubt.loss - old.doubt.loss;
        self.doubt.gain += new.doubt.gain - old.doubt.gain;
        self.funding += new.funding - old.funding;
        self.funding_due += new.funding_due - old.funding_due;
    }
}

#[derive(Default)]
struct Appraisal {
    /// What each stake adds to the cross pool, if it holds anything.
    parts: Vec<Option<Part>>,
    /// Their places, in market order.
    places: Vec<(MarketId, u16)>,
    sum: Part,
    count: usize,
    /// The markets whose parts may be wrong.
    stale: SmallVec<[MarketId; 8]>,
    /// Whether the largest position has shrunk since it was looked for.
    lost_largest: bool,
    /// Keeping the parts takes longer than adding them up, so it waits for a second question.
    has_parts: bool,
}

impl Appraisal {
    fn of(exchange: &Engine, account: AccountId, has_parts: bool) -> Self {
        exchange.prefetch_stakes(exchange.stake_ids(account));
        let mut new = Self { has_parts, ..Self::default() };
        if has_parts {
            let room = exchange.stake_count(account) + SPARE_PARTS;
            (new.parts, new.places) = (Vec::with_capacity(room), Vec::with_capacity(room));
        }
        for id in exchange.stake_ids(account) {
            let Some(part) = part(exchange, id) else { continue };
            new.sum.swap(Part::default(), part);
            new.sum.size = new.sum.size.max(part.size);
            new.count += 1;
            if has_parts {
                new.places.push((exchange.key_of(id).1, new.parts.len() as u16));
                new.parts.push(Some(part));
            }
        }
        new
    }

    fn replace(&mut self, market: MarketId, new: Option<Part>) {
        let Self { parts, places, sum, count, lost_largest, .. } = self;
        let at = places.binary_search_by_key(&market, |it| it.0).unwrap_or_else(|at| {
            places.insert(at, (market, parts.len() as u16));
            parts.push(None);
            at
        });
        let old = std::mem::replace(&mut parts[usize::from(places[at].1)], new);
        *count = *count + usize::from(new.is_some()) - usize::from(old.is_some());
        let (old, new) = (old.unwrap_or_default(), new.unwrap_or_default());
        sum.swap(old, new);
        *lost_largest |= old.size == sum.size && new.size < old.size;
        sum.size = sum.size.max(new.size);
    }

    #[inline(always)]
    fn totals(&self, exchange: &Engine, id: AccountId) -> (AccountInfo, usize, Worth) {
        let (account, Part { standing, doubt, .. }) = (&exchange.shards[id].accounts[id], self.sum);
        let mut info = account_totals(id, &account.row, account.open_orders, standing);
        doubt.withhold(&mut info);
        let (worst, best) = (info.equity - doubt.loss, info.equity + doubt.gain);
        (info, self.count, Worth { worst, best, notional: standing.notional })
    }
}

/// Remembers accounts' totals through one slow block.
#[derive(Default)]
pub struct Appraiser {
    accounts: BTreeMap<AccountId, Box<Appraisal>>,
    /// Spares most makers' fills a search among those.
    is_known: Vec<bool>,
    /// The effects up to here have been noted.
    noted: Option<Savepoint>,
}

impl Appraiser {
    /// [`Engine::account`] without its positions, how many those are, and the account's worth.
    pub fn totals(
        &mut self,
        exchange: &Engine,
        id: AccountId,
    ) -> Option<(AccountInfo, usize, Worth)> {
        exchange.check_account(id).ok()?;
        Some(self.appraise(exchange, id, false).totals(exchange, id))
    }

    fn appraise(&mut self, exchange: &Engine, id: AccountId, will_change: bool) -> &mut Appraisal {
        if let Some(since) = self.noted.replace(exchange.savepoint()) {
            self.note(exchange.effects_since(since));
        }
        if self.accounts.len() == ACCOUNTS_MAX {
            self.accounts.clear();
            self.is_known.clear();
        }
        self.is_known.resize(FILTER_SIZE, false);
        self.is_known[id.slot() % FILTER_SIZE] = true;
        let appraisal = (self.accounts.entry(id))
            .and_modify(|known| {
                if !known.has_parts {
                    **known = Appraisal::of(exchange, id, true);
                }
            })
            .or_insert_with(|| Appraisal::of(exchange, id, will_change).into());
        while let Some(market) = appraisal.stale.pop() {
            appraisal.replace(
                market,
                exchange.find_stake(id, market).and_then(|stake| part(exchange, stake)),
            );
        }
        appraisal
    }

    /// A program's own figures, but for its cash.
    pub fn figures(&mut self, exchange: &Engine, id: AccountId) -> Figures {
        let appraisal = self.appraise(exchange, id, true);
        let (info, markets, worth) = appraisal.totals(exchange, id);
        let Appraisal { parts, sum, lost_largest, .. } = appraisal;
        if std::mem::take(lost_largest) {
            sum.size = parts.iter().flatten().map(|part| part.size).max().unwrap_or_default();
        }
        Figures {
            cash: 0,
            collateral: info.collateral.0,
            equity: info.equity.0,
            initial_margin: info.initial_margin.0,
            withdrawable: info.withdrawable.0,
            worst: worth.worst.0,
            notional: worth.notional.0,
            exposure: sum.exposure.0,
            lost: exchange.meter(id).map_or(0, |meter| (meter.lost - sum.funding).0),
            funding_due: sum.funding_due.0,
            largest: sum.size.0,
            orders: info.open_orders,
            markets: markets as u16,
            sure: exchange.is_sure(&info, worth).into(),
        }
    }

    /// Call it just before the exchange rolls back to `to`.
    pub fn will_roll_back(&mut self, exchange: &Engine, to: Savepoint) {
        let undone = exchange.effects_since(to);
        if self.noted.is_some_and(|noted| exchange.effects_since(noted).len() < undone.len()) {
            self.note(undone);
            self.noted = Some(to);
        }
    }

    fn note(&mut self, effects: &[(AccountId, Effect)]) {
        let mut last = None;
        let may_be_known =
            |id: AccountId| self.is_known.get(id.slot() % FILTER_SIZE) == Some(&true);
        for (account, effect) in effects.iter().filter(|it| may_be_known(it.0)) {
            let (Effect::Open { market, .. }
            | Effect::Fill { market, .. }
            | Effect::Charge { market, .. }) = *effect
            else {
                continue;
            };
            if last.replace((*account, market)) != Some((*account, market))
                && let Some(Appraisal { stale, .. }) =
                    self.accounts.get_mut(account).map(Box::as_mut)
                && stale.last() != Some(&market)
            {
                stale.push(market);
            }
        }
    }
}

fn part(exchange: &Engine, id: StakeId) -> Option<Part> {
    let slot = exchange.slot(id);
    let (stake, market) = (slot.stake, exchange.market_row(slot.market));
    let position = &stake.position;
    let is_doubted =
        !exchange.is_trusted(slot.market) && !position.isolated && exchange.rules.doubts_marks();
    (stake != Stake::default()).then(|| Part {
        standing: stake.cross_standing(market),
        exposure: market.value(stake.exposure(), market.mark),
        doubt: if is_doubted { exchange.doubt_of_position(id, market) } else { Doubt::default() },
        funding: position.funding(market).min(Atoms::ZERO),
        funding_due: exchange.funding_due(slot.market, position.lots, None),
        size: position.size(),
    })
}
