//! An account's totals while a slow block settles, without a look at all its stakes each time.
//!
//! A busy vault is valued thousands of times in one block. Marks stand still meanwhile, so a stake's
//! part in the totals changes only with an [`Effect`] in its market.

use super::queries::account_totals;
use crate::state::{Effect, Exchange, Pool, Savepoint, Stake, Standing};
use kestrel_types::*;
use std::collections::BTreeMap;

/// Past this many, the accounts are forgotten and appraised again.
const ACCOUNTS_MAX: usize = 1_024;

#[derive(Default)]
struct Appraisal {
    /// What each stake that holds anything adds to the cross pool.
    parts: BTreeMap<MarketId, Standing>,
    sum: Standing,
    /// The markets whose parts may be wrong.
    stale: Vec<MarketId>,
}

/// Remembers accounts' totals through one slow block.
#[derive(Default)]
pub struct Appraiser {
    accounts: BTreeMap<AccountId, Appraisal>,
    /// The effects up to here have been noted.
    noted: Option<Savepoint>,
}

impl Appraiser {
    /// [`Exchange::account`] without its positions, how many those are, and the account's worth.
    pub fn totals(
        &mut self,
        exchange: &Exchange,
        id: AccountId,
    ) -> Option<(AccountInfo, usize, Worth)> {
        exchange.check_account(id).ok()?;
        if let Some(since) = self.noted.replace(exchange.savepoint()) {
            self.note(exchange.effects_since(since));
        }
        if self.accounts.len() == ACCOUNTS_MAX {
            self.accounts.clear();
        }
        let Appraisal { parts, sum, stale } = self.accounts.entry(id).or_insert_with(|| {
            exchange.stakes.prefetch_all(exchange.stake_ids(id));
            let stale = exchange.stake_ids(id).map(|stake| exchange.slot(stake).market).collect();
            Appraisal { stale, ..Appraisal::default() }
        });
        for market in stale.drain(..) {
            let new = part(exchange, id, market);
            let old = match new {
                Some(new) => parts.insert(market, new),
                None => parts.remove(&market),
            };
            *sum = *sum - old.unwrap_or_default() + new.unwrap_or_default();
        }
        let account = &exchange.accounts[id.0 as usize];
        let mut info = account_totals(id, &account.row, account.open_orders, *sum);
        let doubt = exchange.doubt(Pool::Cross(id));
        doubt.withhold(&mut info);
        let (worst, best) = (info.equity - doubt.loss, info.equity + doubt.gain);
        Some((info, parts.len(), Worth { worst, best, notional: sum.notional }))
    }

    /// Call it just before the exchange rolls back to `to`.
    pub fn will_roll_back(&mut self, exchange: &Exchange, to: Savepoint) {
        let undone = exchange.effects_since(to);
        if self.noted.is_some_and(|noted| exchange.effects_since(noted).len() < undone.len()) {
            self.note(undone);
            self.noted = Some(to);
        }
    }

    fn note(&mut self, effects: &[(AccountId, Effect)]) {
        let mut last = None;
        for (account, effect) in effects {
            let (Effect::Open { market, .. }
            | Effect::Fill { market, .. }
            | Effect::Charge { market, .. }) = *effect
            else {
                continue;
            };
            if last.replace((*account, market)) != Some((*account, market))
                && let Some(Appraisal { stale, .. }) = self.accounts.get_mut(account)
                && stale.last() != Some(&market)
            {
                stale.push(market);
            }
        }
    }
}

fn part(exchange: &Exchange, account: AccountId, market: MarketId) -> Option<Standing> {
    let stake = exchange.slot(exchange.find_stake(account, market)?).stake;
    (stake != Stake::default()).then(|| stake.cross_standing(exchange.market_row(market)))
}
