//! Which queued calls were sent with a key that may only trade.
//!
//! Such a key grants no spending, but what its account holds within a program is out of the venue's
//! sight. So the program has to be told, and one that never asks is kept from writing.

use super::SlowLane;
use crate::queue::Queued;
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct TraderRow {
    /// Whether any program may write its storage in this call. Always, before rules 5.
    is_allowed: bool,
}

impl Row for TraderRow {
    const TABLE: u8 = 0x8d;
    type Key = CallId;
}

impl SlowLane {
    /// Marks those of a block's calls.
    pub(super) fn mark_traders_calls(&self, calls: &mut [Arc<Queued>]) {
        let Some(last) = calls.last().map(|call| call.id) else { return };
        for (id, row) in self.traders.rows.range(..=last) {
            if let Ok(at) = calls.binary_search_by_key(id, |call| call.id) {
                Arc::make_mut(&mut calls[at]).mark_as_traders(row.is_allowed);
            }
        }
    }

    /// Notes that the call which has just been admitted came with a trader's key.
    pub fn note_traders_call(&mut self, is_allowed: bool) {
        self.traders.set(self.row.last_call, TraderRow { is_allowed });
    }
}
