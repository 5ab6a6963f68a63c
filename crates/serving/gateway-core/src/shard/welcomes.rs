//! Lets a crowd in no faster than the venue can take what it brings.
//!
//! A client that returns sends all that it has saved up as soon as it is welcomed. Thousands at once
//! would put seconds of work in front of those who never left. So welcomes draw on a credit, which
//! each newcomer's first operations use up too. Meanwhile the backlog stays with its own clients.

use super::{ConnId, Shard};
use kestrel_types::*;
use std::{collections::VecDeque, time::Duration};

/// What a welcome itself costs, in operations.
const WELCOME_OPS: i64 = 8;
/// What may be saved up. A few dozen clients never wait.
const CREDIT_MAX: i64 = 128 * WELCOME_OPS;
/// What a connection sends for this long, from its first request on, is what it has brought.
const BROUGHT_WITHIN: Duration = Duration::from_millis(20);
/// No more of that is counted, so that one client cannot keep the others out.
const BROUGHT_OPS_MAX: u32 = 512;
/// While answers are late, the credit grows this many times more slowly.
const LATE_DIVISOR: u64 = 4;
/// Well within a client's patience.
const WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Welcomes {
    /// Connections whose keys have been found, and since when.
    waiting: VecDeque<(Duration, ConnId, QueryResult)>,
    credit: i64,
    credited_at: Duration,
}

/// What a connection has brought.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Brought {
    until: Option<Duration>,
    ops: u32,
}

impl Brought {
    /// Whether so many more operations would be charged to the credit.
    pub fn covers(self, ops: u32, now: Duration) -> bool {
        self.until.is_none_or(|until| now <= until) && self.ops + ops <= BROUGHT_OPS_MAX
    }
}

impl Shard {
    /// Takes the look-up of a connection's key. The venue's own keys, and wrong ones, do not queue.
    pub(super) fn welcome_in_turn(&mut self, conn: ConnId, result: QueryResult) {
        if matches!(&result, Ok((_, Reply::Key(key))) if key.account != AccountId::VENUE) {
            self.connections.all[conn].brought = Some(Brought::default());
            self.welcomes.waiting.push_back((self.now, conn, result));
            self.welcome_some();
        } else {
            self.welcome(conn, result);
        }
    }

    pub(super) fn welcome_some(&mut self) {
        if self.welcomes.waiting.is_empty() {
            return;
        }
        self.add_credit();
        while let Some((_, conn, result)) = (self.welcomes.waiting)
            .pop_front_if(|(since, ..)| self.welcomes.credit > 0 || self.now >= *since + WAIT_MAX)
        {
            // One that is overdue adds no debt, which those who come later would have to wait out.
            self.welcomes.credit -= WELCOME_OPS * i64::from(self.welcomes.credit > 0);
            self.welcome(conn, result);
        }
    }

    /// It grows half as fast again as the venue has lately answered, so the pace finds the spare capacity.
    fn add_credit(&mut self) {
        let pace = self.admission.pace().max(self.settings.welcome_ops_per_s_min) * 3 / 2;
        let pace = if self.admission.is_late(self.age()) { pace / LATE_DIVISOR } else { pace };
        let Welcomes { credit, credited_at, .. } = &mut self.welcomes;
        let gained =
            self.now.saturating_sub(*credited_at).as_micros() * u128::from(pace) / 1_000_000;
        if gained > 0 {
            (*credit, *credited_at) = (CREDIT_MAX.min(*credit + gained as i64), self.now);
        }
    }

    fn welcome(&mut self, conn: ConnId, result: QueryResult) {
        if let Err(why) = self.key_found(conn, result) {
            self.shut(conn, why);
        }
    }

    /// Notes that a connection's operations were admitted.
    pub(super) fn count_brought(&mut self, conn: ConnId, ops: u32) {
        let place = &mut self.connections.all[conn].brought;
        place.take_if(|it| self.now > *it.until.get_or_insert(self.now + BROUGHT_WITHIN));
        let Some(brought) = place else { return };
        let counted = ops.min(BROUGHT_OPS_MAX - brought.ops);
        brought.ops += counted;
        self.add_credit();
        self.welcomes.credit -= i64::from(counted);
    }
}
