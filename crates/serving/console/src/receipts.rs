//! The venue's latest receipts. A busy gateway's feed has only its own clients', so they are read from
//! the archives: each slow block once, and only while somebody looks.

use crate::{Messages, observer::Observer};
use kestrel_types::*;
use serde::Serialize;
use std::{collections::VecDeque, time::Duration};
use tokio::time::Instant;

/// Anybody may search, and that keeps a replica's archive from other readers for a while.
const SEARCH_GAP: Duration = Duration::from_secs(1);

/// The last slow blocks in which calls settled, oldest first, each with its last receipts once known.
#[derive(Default)]
pub struct Receipts(VecDeque<(BlockId, Option<Vec<Receipt>>)>);

impl Receipts {
    pub fn note(&mut self, head: BlockHead) {
        if head.id.lane == Lane::Slow && head.count > 0 {
            self.0.push_back((head.id, None));
            self.0.drain(..self.0.len().saturating_sub(RECEIPTS_MAX));
        }
    }

    /// The newest unread block, unless later ones have enough.
    pub fn next_unread(&self) -> Option<BlockId> {
        let mut count = 0;
        for (block, receipts) in self.0.iter().rev() {
            let Some(receipts) = receipts else { return Some(*block) };
            count += receipts.len();
            if count >= RECEIPTS_MAX {
                break;
            }
        }
        None
    }

    pub fn fill(&mut self, block: BlockId, receipts: Vec<Receipt>) {
        if let Some((_, known)) = self.0.iter_mut().find(|it| it.0 == block) {
            *known = Some(receipts);
        }
    }

    /// Newest first.
    pub fn latest(&self) -> impl Iterator<Item = &Receipt> {
        self.0.iter().flat_map(|it| &it.1).flatten().rev().take(RECEIPTS_MAX)
    }
}

/// A receipt without its sender, output, events or the terms of its fills.
#[derive(Serialize)]
pub struct PublicReceipt {
    call: CallId,
    program: Option<AccountId>,
    read: Boundary,
    settled: Boundary,
    gas: Gas,
    late_gas: Gas,
    fills: usize,
    revert: Option<String>,
}

/// One call's receipt, if it is recent.
pub async fn find(
    observer: &Observer,
    call: CallId,
    messages: Messages,
) -> Result<Option<PublicReceipt>, QueryError> {
    let mut last = observer.searches.try_lock().map_err(|_| QueryError::Busy)?;
    tokio::time::sleep_until(*last + SEARCH_GAP).await;
    *last = Instant::now();
    let found = observer.handle.query(BlockId::default(), Query::Receipt(call)).await?;
    let (_, Reply::Receipts(found)) = found else { return Err(QueryError::Unavailable) };
    let Some(receipt) = found.first() else { return Ok(None) };
    let messages = match messages {
        Messages::Of(account) if was_sent(observer, account, receipt).await? => Messages::Shown,
        _ => messages,
    };
    Ok(Some(public(receipt, messages)))
}

/// Whether a receipt is in an account's own stream.
async fn was_sent(
    observer: &Observer,
    account: AccountId,
    receipt: &Receipt,
) -> Result<bool, QueryError> {
    let (topic, from, to) = (Topic::Receipt(receipt.call), Millis::ZERO, Millis(u64::MAX));
    let wanted = Activity { topic, from, to, newest: true, limit: 1 };
    match observer.handle.query(BlockId::default(), Query::Activity { account, wanted }).await? {
        (_, Reply::Activity(found)) => Ok(!found.items.is_empty()),
        _ => Err(QueryError::Unavailable),
    }
}

pub fn public(receipt: &Receipt, messages: Messages) -> PublicReceipt {
    let Receipt { call, program, read, settled, gas, late_gas, .. } = *receipt;
    let revert = receipt.outcome.as_ref().err().map(|revert| match messages {
        Messages::Shown => revert.to_string(),
        Messages::Of(_) | Messages::Hidden => "reverted".into(),
    });
    PublicReceipt {
        call,
        program,
        read,
        settled,
        gas,
        late_gas,
        fills: receipt.fills.len(),
        revert,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hidden_message_does_not_leave_the_gateway() {
        let receipt = Receipt {
            call: CallId(1),
            program: None,
            read: Boundary(1),
            settled: Boundary(2),
            gas: Gas(1),
            late_gas: Gas(0),
            fee: Atoms(1),
            outcome: Err(Revert::Aborted("account 7 owes 500".into())),
            fills: vec![],
            events: vec![],
        };
        assert_eq!(public(&receipt, Messages::Hidden).revert.unwrap(), "reverted");
        assert!(public(&receipt, Messages::Shown).revert.unwrap().ends_with("account 7 owes 500"));
    }
}
