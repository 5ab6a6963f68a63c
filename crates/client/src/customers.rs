//! Reads of withdrawal requests, and of an account's status and sub-accounts. They need rules 5.

use crate::{Client, ClientError};
use kestrel_types::*;

impl Client {
    /// An account's status, sub-accounts and agents.
    pub async fn profile(&self, account: AccountId) -> Result<AccountProfile, ClientError> {
        match self.query(Query::Profile(account)).await?.1 {
            Reply::Profile(profile) => Ok(profile),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// What has become of the withdrawal that an account requested under a reference.
    pub async fn withdrawal_request(
        &self,
        account: AccountId,
        reference: Reference,
    ) -> Result<Option<WithdrawalRequest>, ClientError> {
        Ok(self.withdrawal_requests(Query::WithdrawalRequest { account, reference }).await?.pop())
    }

    /// An account's pending withdrawals, or with an operator's key everybody's. Each page of [`PAGE_MAX`] is of one block.
    pub async fn pending_withdrawals(
        &self,
        account: Option<AccountId>,
    ) -> Result<Vec<WithdrawalRequest>, ClientError> {
        let mut all: Vec<WithdrawalRequest> = Vec::new();
        loop {
            let after =
                all.last().map(|it| (it.withdrawal.account, it.withdrawal.reference.clone()));
            let page =
                self.withdrawal_requests(Query::PendingWithdrawals { account, after }).await?;
            let is_last = page.len() < PAGE_MAX as usize;
            all.extend(page);
            if is_last {
                return Ok(all);
            }
        }
    }

    async fn withdrawal_requests(
        &self,
        query: Query,
    ) -> Result<Vec<WithdrawalRequest>, ClientError> {
        match self.query(query).await?.1 {
            Reply::WithdrawalRequests(requests) => Ok(requests),
            _ => Err(ClientError::Unexpected),
        }
    }
}
