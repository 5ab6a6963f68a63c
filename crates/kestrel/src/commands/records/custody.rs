//! Holds the custody feed against the venue's state, which knows every reference and the sum of all movements.
//!
//! A replica cannot check a file that is older than its archive and its notes, and that may be of another run.

use super::*;
use futures_util::{StreamExt, TryStreamExt, stream};

/// Well within what a connection may have unanswered.
const QUERIES_AT_ONCE: usize = 32;
const CAUSE: &str = "a file of the records is of another run of its blocks, or a restore has just \
                     taken them back";

/// The first of these movements whose reference did not move that money in that block.
pub async fn first_unknown(
    client: &Client,
    records: &[Recorded],
) -> Result<Option<RecordPlace>, ClientError> {
    let check = async |record: &Recorded| -> Result<_, ClientError> {
        let Some((sender, reference, account, amount)) = movement_of(&record.event) else {
            return Ok(None);
        };
        let moved = match client.movement(sender, reference).await {
            Err(ClientError::Read(ReadError::Query(QueryError::Rejected(_)))) => None,
            other => other?,
        };
        let found = moved.map(|it| (it.block, it.account, it.movement.funds.inflow()));
        Ok((found != Some((record.place.block.number, account, amount))).then_some(record.place))
    };
    let checks = stream::iter(Vec::from_iter(records.iter().map(check))).buffered(QUERIES_AT_ONCE);
    Ok(checks.try_collect::<Vec<_>>().await?.into_iter().flatten().next())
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

pub fn refusal(place: RecordPlace) -> anyhow::Error {
    anyhow::anyhow!("the venue knows no such movement as the record {}: {CAUSE}", Cursor(place))
}

/// What the movements up to a block have yet to add up to.
pub struct Total {
    until: BlockId,
    left: Atoms,
}

impl Total {
    /// For a feed that began with the venue, and is read from there.
    pub async fn ask(client: &mut Client, waits: bool) -> Result<Self> {
        let totals = async |client: &Client| match client.query(Query::Rules).await?.1 {
            Reply::Rules(it) if it.holds_withdrawals() => client.query(Query::Withdrawals).await,
            _ => client.query(Query::Venue).await,
        };
        let (head, totals) = patiently(client, waits, totals).await?;
        let left = match totals {
            Reply::Venue(venue) => venue.net_deposits,
            Reply::Withdrawals(it) => {
                let untold = it.taken_again - it.requested_again;
                if untold > Atoms::ZERO {
                    let taken = crate::output::money(untold);
                    remark!(
                        "The feed leaves out {taken} that was paid before a restore, or collected for a reversal."
                    );
                }
                it.net_deposits + it.pending + untold
            }
            _ => bail!(ClientError::Unexpected),
        };
        Ok(Self { until: head.id, left })
    }

    /// Takes the next page. Nothing is left to check after the last, or once blocks are known to be missing.
    pub fn add(mut self, page: &RecordsPage) -> Result<Option<Self>> {
        for record in page.records.iter().filter(|it| it.place.block <= self.until) {
            match &record.event {
                Event::Custody(custody) => self.left -= custody.amount,
                Event::CustodyStep(step) => self.left += step.outflow(),
                _ => {}
            }
        }
        if page.whole_since.is_some() || page.next.is_some() {
            return Ok(page.whole_since.is_none().then_some(self));
        }
        ensure!(
            self.left == Atoms::ZERO,
            "the venue's net deposits differ from the sum of the feed by {}: {CAUSE}",
            crate::output::money(self.left)
        );
        Ok(None)
    }
}
