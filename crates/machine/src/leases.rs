//! Cancel on disconnect. See `docs/makers.md`.
//!
//! A gateway says when a connection ends. A gateway can die too, so the wish is a lease, which
//! also ends unless its session renews it.

use crate::{Machine, sessions::SessionRef};
use kestrel_types::table::{Edits, Row};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

const WITHIN: RangeInclusive<Millis> = Millis(500)..=Millis(60_000);
const PER_ACCOUNT_MAX: usize = 64;
const MARKETS_MAX: usize = 256;
/// The operations' worth of leases that one close ends.
const CLOSE_WORK: u32 = 5_000;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LeaseRow {
    until: Millis,
    /// The request that last renewed it.
    seq: u64,
    markets: Vec<MarketId>,
}

impl Row for LeaseRow {
    const TABLE: u8 = 0x06;
    type Key = SessionRef;
}

#[derive(Default)]
pub(crate) struct Leases {
    rows: BTreeMap<SessionRef, LeaseRow>,
    by_time: BTreeSet<(Millis, SessionRef)>,
    /// What the changed ones were at the last boundary.
    before: BTreeMap<SessionRef, Option<LeaseRow>>,
}

impl Leases {
    fn put(&mut self, session: SessionRef, row: Option<LeaseRow>) {
        let old = self.load(session, row);
        self.before.entry(session).or_insert(old);
    }

    /// Sets or deletes a row without noting the change, and returns the old one.
    pub fn load(&mut self, session: SessionRef, row: Option<LeaseRow>) -> Option<LeaseRow> {
        let old = self.rows.remove(&session);
        old.iter().for_each(|old| _ = self.by_time.remove(&(old.until, session)));
        self.by_time.extend(row.as_ref().map(|row| (row.until, session)));
        self.rows.extend(row.map(|row| (session, row)));
        old
    }

    fn count_of(&self, account: AccountId) -> usize {
        let from = self.rows.range(((account, KeyId(0)), SessionId(0))..);
        from.take_while(|(session, _)| session.0.0 == account).count()
    }

    pub fn take_edits(&mut self) -> Edits<LeaseRow> {
        let mut edits = Edits::default();
        for (session, old) in std::mem::take(&mut self.before) {
            edits.note(session, old, self.rows.get(&session).cloned());
        }
        edits
    }

    pub fn all(&self) -> Edits<LeaseRow> {
        self.rows.clone().into_iter().collect()
    }

    pub fn bytes(&self) -> usize {
        self.rows.values().map(|row| 2 * size_of_val(row) + size_of_val(&row.markets[..])).sum()
    }
}

impl Machine {
    /// Takes, renews or gives up the lease of a request's session.
    pub(crate) fn set_lease(
        &mut self,
        request: &Request,
        lease: Option<&Lease>,
    ) -> Result<(), Reject> {
        let (account, id) = (request.account, request.id);
        let session = ((account, id.key), id.session);
        if let Some(Lease { within, markets }) = lease {
            if !WITHIN.contains(within) {
                return Err(Reject::TimeOutOfRange);
            } else if markets.len() > MARKETS_MAX {
                return Err(Reject::SettingOutOfRange);
            } else if markets.iter().any(|it| usize::from(it.0) >= self.exchange.market_count()) {
                return Err(Reject::UnknownMarket);
            } else if !self.leases.rows.contains_key(&session) {
                // It pays for its end, which is never refused.
                self.exchange.count_walk(account)?;
                if self.leases.count_of(account) >= PER_ACCOUNT_MAX {
                    return Err(Reject::TableFull);
                }
            }
        }
        let row = |it: &Lease| LeaseRow {
            until: self.head.time + it.within,
            seq: id.seq,
            markets: it.markets.clone(),
        };
        self.leases.put(session, lease.map(row));
        self.emit(account, Event::Done);
        Ok(())
    }

    /// A connection has ended after request `seq`. The session may have come back on another since.
    pub(crate) fn disconnect(&mut self, session: SessionRef, seq: u64) {
        self.emit(session.0.0, Event::Done);
        if self.leases.rows.get(&session).is_some_and(|row| row.seq <= seq) {
            self.end_lease(session);
        }
    }

    pub(crate) fn end_overdue_leases(&mut self, now: Millis) {
        let mut work = 0;
        while let Some(&(until, session)) = self.leases.by_time.first()
            && until <= now
            && work < CLOSE_WORK
        {
            work += self.end_lease(session);
        }
    }

    fn end_lease(&mut self, session: SessionRef) -> u32 {
        let work = self.exchange.pull_quotes(session.0.0, &self.leases.rows[&session].markets);
        self.leases.put(session, None);
        work
    }
}
