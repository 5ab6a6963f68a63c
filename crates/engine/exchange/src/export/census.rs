//! The pages from which a gateway learns every order of some markets. Each takes about a millisecond.
//!
//! Two replicas must give the same page, so where it ends depends on the state alone.

use crate::Engine;
use kestrel_types::*;

/// A page ends with the account that takes its work past this.
const PAGE_WORK: usize = 40_000;
/// The work of an order, and of an account that has any, where another account is 1.
const ORDER_WORK: usize = 4;
/// Only so many orders make a page end within an account. Its next page would have all that it has replaced
/// meanwhile again, and must still get further.
const ACCOUNT_ORDERS_MAX: usize = 50_000;

impl Engine {
    /// A page of the live orders in some markets, by account and then by age.
    pub fn census(&self, CensusQuery { markets, from, named }: &CensusQuery) -> CensusPage {
        let marks = self.markets.iter().map(|it| it.mark).collect();
        let named = named.iter().filter(|it| self.account_ids.has(it.0));
        let named = named.filter_map(|&(who, id)| Some((who, self.order(who, &OrderRef::Id(id))?)));
        let mut page = CensusPage { marks, orders: named.collect(), next: None };
        let Some((first, mut after)) = from.filter(|_| !markets.is_empty()) else { return page };
        let mut work = 0;
        for account in self.account_ids.starting_at(first) {
            let (slot, after) = (account.slot() as u32, std::mem::take(&mut after));
            if work >= PAGE_WORK {
                return CensusPage { next: Some((slot, after)), ..page };
            } else if self.shards[account].accounts[account].open_orders == 0 {
                work += 1;
                continue;
            }
            let stakes = self.stake_ids(account).filter(|it| markets.contains(&self.key_of(*it).1));
            let before = page.orders.len();
            let own = self.orders_in(stakes, after).take(ACCOUNT_ORDERS_MAX);
            page.orders.extend(own.map(|it| (account, it)));
            let own = &page.orders[before..];
            if let Some((_, last)) = own.get(ACCOUNT_ORDERS_MAX - 1) {
                return CensusPage { next: Some((slot, last.order_id)), ..page };
            }
            work += ORDER_WORK * (1 + own.len());
        }
        page
    }
}
