//! The marks at which liquidations were made. A fill does not have its own, but the records have every
//! mark that could liquidate, with the last trade at it.

use crate::error::Result;
use crate::shapes::Traded;
use crate::venue::{Venue, ask};
use futures_util::{StreamExt, stream};
use kestrel_types::*;
use std::collections::{BTreeSet, HashMap};

const QUERIES_MAX: usize = 16;
/// Few blocks have more marks for one market.
const PAGE_MARKS: u32 = 8;

type Place = (MarketId, BlockId);

#[derive(Default)]
pub struct Marks(HashMap<Place, Vec<Marked>>);

impl Marks {
    /// It stops at the first failure, since fills must be told even while the records are away.
    pub async fn read(venue: &Venue, fills: impl Iterator<Item = &Traded>) -> Self {
        let places = BTreeSet::from_iter(fills.map(place));
        let read = |place| async move { (place, marks_of(venue, place).await) };
        let (mut marks, mut all) =
            (stream::iter(places).map(read).buffered(QUERIES_MAX), Self::default());
        while let Some((place, Ok(mark))) = marks.next().await {
            all.0.insert(place, mark);
        }
        all
    }

    pub fn at(&self, fill: &Traded) -> Option<Ticks> {
        Marked::at_trade(self.0.get(&place(fill))?, fill.first.trade)
    }
}

fn place(fill: &Traded) -> Place {
    (fill.first.market, fill.head.id)
}

/// A block's marks in order, or else the last one before it.
pub async fn marks_of(venue: &Venue, (market, block): Place) -> Result<Vec<Marked>> {
    let kinds = RecordKinds::of(&[RecordKind::Mark, RecordKind::FundingRate]);
    let mut query = RecordsQuery {
        newest_first: true,
        past: Some(RecordPlace::before(block.next())),
        limit: PAGE_MARKS,
        ..RecordsQuery::new(Subject::Market(market), kinds)
    };
    let mut marks = Vec::new();
    while query.past.is_some() {
        let (_, page) =
            ask!(venue, Query::Records(query.clone().into()), Reply::Records(it) => it)?;
        query.past = page.next;
        for Recorded { place, event, .. } in page.records {
            if let Event::Marked(found) = event
                && (place.block == block || marks.is_empty())
            {
                marks.extend(found);
            }
            if place.block < block {
                query.past = None;
            }
        }
    }
    marks.reverse();
    Ok(marks)
}
