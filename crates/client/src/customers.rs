//! Withdrawal requests, an account's status and sub-accounts, and a firm's kill switch and limits.

use crate::{Ack, Client, ClientError};
use kestrel_types::*;

impl Client {
    /// An account's status, sub-accounts and agents.
    pub async fn profile(&self, account: AccountId) -> Result<AccountProfile, ClientError> {
        match self.query(Query::Profile(account)).await?.1 {
            Reply::Profile(profile) => Ok(profile),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// Blocks one account of the firm, or all, and cancels their orders, triggers and queued calls. It takes a
    /// master's owner or risk key, and rules 7.
    pub async fn kill(&self, account: Option<AccountId>) -> Result<Ack, ClientError> {
        self.run(Op::kill_switch(account, true)).await
    }

    /// Turns that switch off again. An account stays blocked while its own or its family's is on.
    pub async fn lift(&self, account: Option<AccountId>) -> Result<Ack, ClientError> {
        self.run(Op::kill_switch(account, false)).await
    }

    /// Changes some limits of one account of the firm, or of the whole family. The others stay.
    pub async fn set_firm_limits(
        &self,
        account: Option<AccountId>,
        changes: impl Into<Box<[FirmChange]>>,
    ) -> Result<Ack, ClientError> {
        self.run(Op::SetFirmLimits { account, changes: changes.into() }).await
    }

    /// The kill switches and limits of an account, its sub-accounts and its family.
    pub async fn firm_limits(&self, account: AccountId) -> Result<FirmInfo, ClientError> {
        match self.query(Query::FirmLimits(account)).await?.1 {
            Reply::FirmLimits(info) => Ok(*info),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// An account's delay for recoveries and its pending one, or all of them for the venue's account, with the
    /// block that this is as of. It needs rules 7.
    pub async fn recoveries(
        &self,
        account: AccountId,
    ) -> Result<(BlockNumber, RecoveryInfo), ClientError> {
        match self.query(Query::Recoveries(account)).await? {
            (head, Reply::Recoveries(info)) => Ok((head.id.number, info)),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// How far an account's closing has got, and what it has in programs. It takes an operator's key, and rules 7.
    pub async fn closing(&self, account: AccountId) -> Result<ClosingInfo, ClientError> {
        match self.query(Query::Closing(account)).await?.1 {
            Reply::Closing(info) => Ok(*info),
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
