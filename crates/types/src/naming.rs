//! The names that a FIX client gives its requests, which the venue remembers so that any gateway knows them.

use crate::{ClientOrderId, Millis, OrderTag, UpdateSeq};
use serde::{Deserialize, Serialize};

/// How many of an account's last orders keep their names from other orders.
pub const NAMES_KEPT: u64 = 2_000;
/// How far a FIX client's clock may be from the venue's.
pub const CLOCK_SKEW_MAX: Millis = Millis(30_000);

/// A `ClOrdID`, as the client id and the tag that it would give an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are an order's")]
pub struct GivenName {
    pub id: ClientOrderId,
    pub tag: OrderTag,
}

/// What an [`Op::Name`](crate::Op::Name) says of the operation before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Naming {
    /// It is an order, which its client says that it made at this time.
    First(Millis),
    /// It is a cancel or a replace by client id. If it succeeds, the order goes by this name.
    Later(GivenName),
}

/// A name that a replace has given an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaterName {
    /// Which order.
    pub order: ClientOrderId,
    /// The name.
    pub name: GivenName,
    /// The replace's answer.
    pub update: UpdateSeq,
}

/// The times of making that were more than [`CLOCK_SKEW_MAX`] ahead when their orders ran.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimesAhead {
    /// The latest of those within a day, as local times are.
    until: Millis,
    /// The first and the last of the others. They are kept apart, so that one wrong year does not cover the present.
    far: Option<(Millis, Millis)>,
}

impl TimesAhead {
    /// Takes an order's time.
    pub fn note(&mut self, made: Millis, now: Millis) {
        if made > now + Millis(86_400_000) {
            let (first, last) = self.far.unwrap_or((made, made));
            self.far = Some((first.min(made), last.max(made)));
        } else if made > now + CLOCK_SKEW_MAX {
            self.until = self.until.max(made);
        }
    }

    /// Whether a time may be one of them.
    pub fn may_have(self, made: Millis) -> bool {
        made <= self.until || self.far.is_some_and(|(first, last)| (first..=last).contains(&made))
    }
}

/// A page of the names that the venue remembers for an account.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Names {
    /// The ids of its last [`NAMES_KEPT`] named orders, oldest first. Only the first page has them.
    pub first: Vec<ClientOrderId>,
    /// Those among its last [`NAMES_KEPT`] names, and the last of each live order. An order's come oldest first.
    pub later: Vec<LaterName>,
    /// When its orders were said to be made, where that was ahead.
    pub ahead: TimesAhead,
    /// Where the next page starts, unless this is the last.
    pub next: Option<u64>,
}
