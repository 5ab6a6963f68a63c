//! How many reads of one account's past may be under way at once.
//!
//! Each is a connection of its own to the gateway's logic, and other accounts' reads wait behind all of them. That
//! wait goes by their rows, so a long page of live orders takes several places.

#![allow(clippy::disallowed_types, reason = "each semaphore is one account's")]

use kestrel_types::{AccountId, OPEN_PAGE_MAX, Orders, Query};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

const PLACES: usize = 32;
const ROWS_PER_PLACE: usize = 1_250;
/// An account can have placed many orders after this long.
const SIZE_LIFE: Duration = Duration::from_secs(2);

pub struct Pages {
    places: Arc<Semaphore>,
    /// Whose the last first page of live orders was, when it came, and its rows.
    last_page: Mutex<Option<(AccountId, Instant, usize)>>,
}

impl Default for Pages {
    fn default() -> Self {
        Self { places: Semaphore::new(PLACES).into(), last_page: Mutex::default() }
    }
}

impl Pages {
    /// Waits for a query's places. It keeps only those that it is then known to need.
    pub async fn turn(&self, query: &Query) -> OwnedSemaphorePermit {
        let places = self.places.clone().acquire_many_owned(self.weight_of(query) as u32);
        let mut places = places.await.expect("it is never closed");
        drop(places.split(places.num_permits().saturating_sub(self.weight_of(query))));
        places
    }

    /// A page counts as full unless one of its account has just been shorter.
    fn weight_of(&self, query: &Query) -> usize {
        let Query::Stories { account, orders: Orders::Open(_) } = query else { return 1 };
        let known =
            self.last_page.lock().filter(|it| it.0 == *account && it.1.elapsed() < SIZE_LIFE);
        known.map_or(OPEN_PAGE_MAX as usize, |it| it.2).div_ceil(ROWS_PER_PLACE).clamp(1, PLACES)
    }

    pub fn note(&self, query: &Query, rows: usize) {
        if let Query::Stories { account, orders: Orders::Open(after) } = query
            && after.0 == 0
        {
            *self.last_page.lock() = Some((*account, Instant::now(), rows));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use kestrel_types::OrderId;

    fn page(account: u32, after: u64) -> Query {
        Query::Stories { account: AccountId(account), orders: Orders::Open(OrderId(after)) }
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_account_that_is_known_to_have_few_live_orders_has_many_pages_under_way() {
        let pages = Pages::default();
        let at_once =
            || Vec::from_iter(std::iter::from_fn(|| pages.turn(&page(1, 0)).now_or_never())).len();
        let after = |account, after, rows| {
            pages.note(&page(account, after), rows);
            at_once()
        };
        let full = OPEN_PAGE_MAX as usize;
        let counts = [
            at_once(),
            after(1, 0, 0),
            after(1, 0, full),
            after(1, 9, 1),
            after(2, 0, 1),
            after(1, 0, 100),
        ];
        assert_eq!(counts, [2, 32, 2, 2, 2, 32]);
        tokio::time::advance(SIZE_LIFE).await;
        assert_eq!(at_once(), 2);
    }

    #[test]
    fn those_that_have_waited_take_less_once_the_size_is_known() {
        let (pages, query) = (Pages::default(), page(1, 0));
        let first = [(); 2].map(|()| pages.turn(&query).now_or_never().unwrap());
        let mut waiting = pages.turn(&query).boxed();
        assert!((&mut waiting).now_or_never().is_none());
        pages.note(&query, 1);
        drop(first);
        assert_eq!(waiting.now_or_never().unwrap().num_permits(), 1);
    }
}
