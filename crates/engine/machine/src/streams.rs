//! The number of each account's last update.

use kestrel_exchange::{Sharded, place_in_shard, prefetch_line};
use kestrel_types::{
    table::{Edits, Row},
    *,
};
use serde::{Deserialize, Serialize};

/// Exists once the account has had an update.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct StreamRow(pub UpdateSeq);

impl Row for StreamRow {
    const TABLE: u8 = 0x01;
    type Key = AccountId;
}

#[derive(Clone, Copy, Default)]
struct End {
    now: UpdateSeq,
    at_boundary: UpdateSeq,
}

/// Numbers the updates of every account.
pub(crate) type Streams = Sharded<ShardStreams>;

/// Numbers the updates of one shard's accounts.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct ShardStreams {
    /// By place in the shard.
    ends: Vec<End>,
    /// The accounts with an update since the last boundary.
    touched: Vec<AccountId>,
    /// New updates are numbered above this.
    pub floor: UpdateSeq,
}

fn row(last: UpdateSeq) -> Option<StreamRow> {
    (last.0 > 0).then_some(StreamRow(last))
}

impl ShardStreams {
    pub fn last(&self, account: AccountId) -> UpdateSeq {
        self.ends.get(place_in_shard(account)).map_or(UpdateSeq(0), |end| end.now)
    }

    /// The number that an account's next update will have.
    pub fn next(&self, account: AccountId) -> UpdateSeq {
        UpdateSeq(self.last(account).max(self.floor).0 + 1)
    }

    pub fn prefetch(&self, account: AccountId) {
        prefetch_line(self.ends.as_ptr().wrapping_add(place_in_shard(account)).cast());
    }

    #[inline(always)]
    fn end(&mut self, account: AccountId) -> &mut End {
        let at = place_in_shard(account);
        if self.ends.len() <= at {
            std::hint::cold_path();
            self.ends.resize(at + 1, End::default());
        }
        &mut self.ends[at]
    }

    /// Takes the next number of an account that exists.
    #[inline(always)]
    pub fn advance(&mut self, account: AccountId) -> UpdateSeq {
        self.advance_by(account, 1)
    }

    /// Takes one or more, and gives the first.
    #[inline(always)]
    pub fn advance_by(&mut self, account: AccountId, count: u64) -> UpdateSeq {
        let floor = self.floor;
        let end = self.end(account);
        let seq = UpdateSeq(end.now.max(floor).0 + 1);
        let first =
            std::mem::replace(&mut end.now, UpdateSeq(seq.0 + (count - 1))) == end.at_boundary;
        if first {
            self.touched.push(account);
        }
        seq
    }

    /// Sets a row without noting the change.
    pub fn load(&mut self, account: AccountId, row: StreamRow) {
        *self.end(account) = End { now: row.0, at_boundary: row.0 };
    }

    pub fn take_edits(&mut self) -> Edits<StreamRow> {
        let mut edits = Edits::with_capacity(self.touched.len());
        for account in self.touched.drain(..) {
            let end = &mut self.ends[place_in_shard(account)];
            edits.note(account, row(end.at_boundary), row(end.now));
            end.at_boundary = end.now;
        }
        edits
    }

    pub fn row(&self, account: AccountId) -> Option<StreamRow> {
        row(self.last(account))
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.ends[..])
    }
}
