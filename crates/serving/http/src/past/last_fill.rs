//! Finds an order's last fill among its account's newest [`SCAN_ROWS_MAX`], as no index has orders.

use super::{Past, page_of, records::happening};
use crate::error::Result;
use crate::venue::ask;
use kestrel_types::*;

/// Where fills are read, with the cheapest first. A search takes the next once one has failed.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// The replicas filter them, unless they are yet to be upgraded.
    Scan,
    /// The records keep an account's fills together.
    Records,
    /// It has a page for each block, but answers while the records' store is away.
    Archive,
}

pub(super) struct FillSearch<'a> {
    past: Past<'a>,
    name: &'a OrderRef,
    /// The archive is whole from this time on.
    since: Millis,
    source: Source,
}

impl<'a> FillSearch<'a> {
    pub fn new(past: Past<'a>, name: &'a OrderRef, since: Millis) -> Self {
        Self { past, name, since, source: Source::Scan }
    }

    pub async fn last_within(&mut self, from: Millis, to: Millis) -> Result<Option<Happening>> {
        let all = RecordsQuery::new(Subject::Account(self.past.account), Topic::Fills.kinds());
        let mut next = Some(RecordsQuery { from, to, newest_first: true, ..all });
        let mut limit = SCAN_ROWS_MAX;
        while let Some(query) = next.filter(|_| limit > 0) {
            let fills;
            (fills, next) = self.page(RecordsQuery { limit, ..query }).await?;
            let last = fills.into_iter().find(|it| self.name.is_filled_by(&it.event));
            if last.is_some() || self.source == Source::Scan {
                return Ok(last);
            }
            limit = limit.saturating_sub(PAGE_MAX);
        }
        Ok(None)
    }

    /// Fills, newest first, and the query for those before them.
    async fn page(
        &mut self,
        query: RecordsQuery,
    ) -> Result<(Vec<Happening>, Option<RecordsQuery>)> {
        loop {
            let (page, fallback) = match self.source {
                Source::Scan => (self.scan(&query).await, Source::Records),
                Source::Records => (self.past.records(&query).await, Source::Archive),
                Source::Archive => return self.archived(query).await,
            };
            if let Some(page) = page.ok().filter(|it| it.whole_since <= Some(self.since)) {
                let next = page.next.map(|past| RecordsQuery { past: Some(past), ..query });
                return Ok((page.records.into_iter().map(happening).collect(), next));
            }
            self.source = fallback;
        }
    }

    async fn scan(&self, query: &RecordsQuery) -> Result<RecordsPage> {
        let scan = RecordsScan { query: query.clone(), order: Some(self.name.clone()) };
        Ok(ask!(self.past.venue, Query::Scan(scan.into()), Reply::Scan(it, _) => it)?.1)
    }

    async fn archived(
        &self,
        query: RecordsQuery,
    ) -> Result<(Vec<Happening>, Option<RecordsQuery>)> {
        let newest = page_of(Topic::Fills, None, Some(query.to));
        let wanted = Activity { from: query.from, limit: PAGE_MAX, ..newest };
        let mut fills = self.past.archived(wanted).await?.1.items;
        fills.reverse();
        let oldest = fills.last().filter(|_| fills.len() >= PAGE_MAX as usize);
        let to = oldest.map(|it| Millis(it.head.time.0.saturating_sub(1)));
        Ok((fills, to.map(|to| RecordsQuery { to, ..query })))
    }
}
