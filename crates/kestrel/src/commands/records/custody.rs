//! Holds the custody feed against the venue's state, which knows the sum of all movements.

use super::*;
use kestrel_client::ANOTHER_RUN;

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
            "the venue's net deposits differ from the sum of the feed by {}: {ANOTHER_RUN}",
            crate::output::money(self.left)
        );
        Ok(None)
    }
}
