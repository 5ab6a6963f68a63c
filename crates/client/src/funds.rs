//! What an account holds in funds.

use crate::{Client, ClientError, ReadError};
use kestrel_types::funds::{Held, NoStanding, Standing, standing_in, standing_query};
use kestrel_types::*;
use std::time::Duration;

/// Gateways ration dry runs by the second.
const BUSY_WAIT: Duration = Duration::from_millis(250);
const BUSY_WAITS_MAX: u32 = 8;

impl Client {
    /// An account's shares, by fund. Those that are pledged or queued count.
    pub async fn holdings(&self, account: AccountId) -> Result<Vec<Held>, ClientError> {
        let (mut all, mut next) = (Vec::new(), Some(AccountId::VENUE));
        while let Some(from) = next {
            let Reply::Holdings(page) = self.query(Query::Holdings { account, from }).await?.1
            else {
                return Err(ClientError::Unexpected);
            };
            all.extend(page.shares);
            next = page.next;
        }
        Ok(all)
    }

    /// How a fund and an account's holding in it stand, net of fees.
    pub async fn standing(
        &self,
        fund: AccountId,
        holder: AccountId,
    ) -> Result<Result<Standing, NoStanding>, ClientError> {
        Ok(standing_in(&self.dry_run_patiently(standing_query(fund, holder)).await?))
    }

    /// The receipt of a dry run's query. It asks again while the venue is busy.
    pub async fn dry_run_patiently(&self, query: Query) -> Result<Receipt, ClientError> {
        let mut waits = 0..BUSY_WAITS_MAX;
        loop {
            match self.query(query.clone()).await {
                Ok((_, Reply::DryRun(receipt))) => return Ok(receipt),
                Ok(_) => return Err(ClientError::Unexpected),
                Err(ClientError::Read(ReadError::Query(QueryError::Busy)))
                    if waits.next().is_some() =>
                {
                    tokio::time::sleep(BUSY_WAIT).await
                }
                Err(error) => return Err(error),
            }
        }
    }
}
