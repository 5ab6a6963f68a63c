//! Reads of the permanent records, and the checks that whoever follows them must make.
//!
//! A replica cannot check a file that is older than its archive and its notes, and that may be of another run.

use crate::{Client, ClientError, ReadError};
use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_types::*;

/// Well within what a connection may have unanswered.
const QUERIES_AT_ONCE: usize = 32;
/// Why the records may disagree with the venue's state.
pub const ANOTHER_RUN: &str = "a file of the records is of another run of its blocks, or a restore \
                               has just taken them back";

/// A record's place, as `BLOCK.UPDATE.ITEM`, with an `s` after a slow block's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordCursor(pub RecordPlace);

impl std::fmt::Display for RecordCursor {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let RecordPlace { block, update, item } = self.0;
        write!(
            f,
            "{}{}.{update}.{item}",
            block.number,
            if block.lane == Lane::Slow { "s" } else { "" }
        )
    }
}

impl std::str::FromStr for RecordCursor {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let [block, update, item] = text.trim().split('.').collect::<Vec<_>>()[..] else {
            anyhow::bail!("a cursor is the first word of a record's line, such as 4711.23.0");
        };
        let (number, lane) =
            block.strip_suffix('s').map_or((block, Lane::Fast), |it| (it, Lane::Slow));
        let block = BlockId { number: number.parse()?, lane };
        Ok(Self(RecordPlace { block, update: update.parse()?, item: item.parse()? }))
    }
}

/// Why a reader of the records must not go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RecordsMismatch {
    #[error("no record has the cursor {0}: it is mistyped, or a restore has taken it back")]
    UnknownCursor(RecordCursor),
    #[error("the venue knows no such movement as the record {0}: {ANOTHER_RUN}")]
    UnknownMovement(RecordCursor),
}

type Checked = Result<Result<(), RecordsMismatch>, ClientError>;

impl Client {
    /// A page of the records.
    pub async fn records(&self, query: &RecordsQuery) -> Result<RecordsPage, ClientError> {
        match self.query(Query::Records(query.clone().into())).await?.1 {
            Reply::Records(page) => Ok(page),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// Block numbers are used again after a restore, so a query's cursor must name a record of this
    /// history. Check it after reading the page, since the restore may come just before that.
    pub async fn check_records_cursor(&self, query: &RecordsQuery) -> Checked {
        let Some(place) = query.past else { return Ok(Ok(())) };
        let past = Some(RecordPlace { item: place.item.saturating_add(1), ..place });
        let all = RecordsQuery::new(query.subject, query.kinds);
        let found =
            self.records(&RecordsQuery { newest_first: true, past, limit: 1, ..all }).await?;
        let is_there = found.records.first().is_some_and(|it| it.place == place);
        Ok(is_there.then_some(()).ok_or(RecordsMismatch::UnknownCursor(RecordCursor(place))))
    }

    /// Finds the first of the custody feed's records whose reference did not move that money in that block.
    pub async fn check_movements(&self, records: &[Recorded]) -> Checked {
        let checks = Vec::from_iter(records.iter().map(|it| self.check_movement(it)));
        let checks = stream::iter(checks).buffered(QUERIES_AT_ONCE);
        Ok(checks.try_collect::<Vec<_>>().await?.into_iter().collect())
    }

    async fn check_movement(&self, record: &Recorded) -> Checked {
        let Some((sender, reference, account, amount)) = movement_of(&record.event) else {
            return Ok(Ok(()));
        };
        let moved = match self.movement(sender, reference).await {
            Err(ClientError::Read(ReadError::Query(QueryError::Rejected(_)))) => None,
            other => other?,
        };
        let found = moved.map(|it| (it.block, it.account, it.movement.funds.inflow()));
        let is_known = found == Some((record.place.block.number, account, amount));
        Ok(is_known
            .then_some(())
            .ok_or(RecordsMismatch::UnknownMovement(RecordCursor(record.place))))
    }
}

/// The sender and the reference of a record of the feed, whose money it is, and its [inflow](Funds::inflow).
fn movement_of(event: &Event) -> Option<(AccountId, Reference, AccountId, Atoms)> {
    use CustodyStepKind::*;
    match event.clone() {
        Event::Custody(it) => {
            let sender = if it.amount < Atoms::ZERO { it.account } else { AccountId::VENUE };
            Some((sender, it.reference?, it.account, it.amount))
        }
        Event::CustodyStep(it) => Some(match it.step {
            Requested { .. } => (it.account, it.reference, it.account, Atoms::ZERO),
            Confirmed { under, .. } | Voided { under } | Reversed { under } => {
                (AccountId::VENUE, under, it.account, Atoms::ZERO)
            }
        }),
        _ => None,
    }
}
