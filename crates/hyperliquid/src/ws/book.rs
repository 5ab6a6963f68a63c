//! `l2Book`: asks for the best levels whenever a book has changed, once for all its subscribers.
//!
//! A copy kept from deltas would run dry once its snapshot's levels had gone, and deltas do not
//! count orders.

use super::{Outbox, feeds::REPEAT};
use crate::error::Result;
use crate::{shapes, venue::Venue};
use futures_util::FutureExt;
use kestrel_gateway::Subscription;
use kestrel_types::*;
use serde_json::{Value, json};
use std::{collections::HashMap, convert::Infallible, sync::Arc};
use tokio::sync::{Mutex, Semaphore};

/// Books share the gateway's places for queries with all other reads.
const QUERIES_MAX: usize = 256;

type Newest = Arc<Mutex<Option<(BlockId, Value)>>>;

/// The last message about each book.
pub struct Books {
    newest: parking_lot::Mutex<HashMap<MarketId, Newest>>,
    queries: Semaphore,
}

impl Default for Books {
    fn default() -> Self {
        Self { newest: Default::default(), queries: Semaphore::new(QUERIES_MAX) }
    }
}

impl Books {
    async fn as_of(
        &self,
        venue: &Venue,
        market: &MarketInfo,
        block: BlockId,
    ) -> Result<(BlockId, Value)> {
        let newest = self.newest.lock().entry(market.id).or_default().clone();
        let mut newest = newest.lock().await;
        if let Some(book) = newest.as_ref().filter(|it| it.0 >= block) {
            return Ok(book.clone());
        }
        let _turn = self.queries.acquire().await;
        let (head, sides) = venue.depth(market.id).await?;
        Ok(newest.insert((head.id, shapes::book(&market.spec, head.time, &sides))).clone())
    }

    /// An outage only delays it.
    pub(super) async fn follow(
        &self,
        venue: &Venue,
        market: &MarketInfo,
        mut deltas: Subscription,
        outbox: &Outbox,
    ) -> Result<Infallible> {
        let (mut changed, mut sent) = (deltas.next().await?.0.id, None::<(BlockId, Value)>);
        loop {
            if sent.as_ref().is_none_or(|it| it.0 < changed)
                && let Ok(book) = self.as_of(venue, market, changed).await
            {
                outbox.send("l2Book", book.1.clone()).await;
                sent = Some(book);
            }
            let mut next = tokio::time::timeout(REPEAT, deltas.next()).await.ok();
            if let (None, Some((block, book))) = (&next, &mut sent)
                && let Some(head) =
                    venue.handle.head().filter(|head| (changed..=head.id).contains(block))
            {
                book["time"] = json!(head.time);
                outbox.send("l2Book", book.clone()).await;
            }
            while let Some(delta) = next {
                (changed, next) = (delta?.0.id, deltas.next().now_or_never());
            }
        }
    }
}
