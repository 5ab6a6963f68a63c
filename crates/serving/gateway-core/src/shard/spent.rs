//! Requests whose copies the log has lately passed over. Further copies only look for the first answer.
//!
//! Were they forwarded, the word of an earlier copy would answer each at once, and so hide the queue that they make.

use super::{ConnId, Shard, connection::Caller, in_flight::Ticket};
use crate::Leadership;
use kestrel_types::*;
use std::collections::BTreeMap;

/// Of each age.
const SPENT_MAX: usize = 1 << 16;

/// Where the first answers of recent copies lie: those since the watchdog's last round, and those before.
#[derive(Debug, Default)]
pub(super) struct Spent([BTreeMap<(AccountId, RequestId), NotRun>; 2]);

impl Spent {
    /// A word that leaves no updates to search may speak only of its own copy.
    pub fn note(&mut self, lead: NotRun) {
        if self.0[0].len() >= SPENT_MAX {
            self.age();
        }
        if lead.first <= lead.last {
            self.0[0].insert((lead.account, lead.id), lead);
        }
    }

    pub fn age(&mut self) {
        self.0[1] = std::mem::take(&mut self.0[0]);
    }

    fn find(&self, account: AccountId, id: RequestId) -> Option<NotRun> {
        self.0.iter().find_map(|it| it.get(&(account, id))).copied()
    }
}

impl Shard {
    /// Says whether a connection's next request is such a copy, and then seeks its answer.
    pub(super) fn seek_if_spent(&mut self, conn: ConnId, seq: u64) -> bool {
        let connection = &mut self.connections.all[conn];
        let find = |Caller { account, key, session, .. }| {
            self.spent.find(account, RequestId { key, session, seq })
        };
        let lead =
            connection.caller().filter(|_| self.route.leadership == Leadership::Led).and_then(find);
        let Some(lead) = lead else { return false };
        connection.pending.push_back((seq, Ticket::MAX));
        self.seek_answer(conn, lead);
        true
    }
}
