//! Has operators' commands take turns, by the order of the venue's own stream.
//!
//! A command claims a turn with a cancel, which the venue rejects and echoes. The turn lasts until the
//! session's next request, or for [`LENGTH`] of the venue's time. What is sent in it must expire with it.

use super::*;
use kestrel_client::{Ack, ClientError, ReadError};
use std::collections::BTreeMap;
use std::time::Duration;

const VENUE: Stream = Stream::Account(AccountId::VENUE);
const CLAIM: ClientOrderId = ClientOrderId(u64::from_be_bytes(*b"my turn."));
const LENGTH: Millis = Millis(10_000);
const POLL: Duration = Duration::from_millis(BLOCK_MS);

/// Waits until the client has seen all that earlier turns did, and gives the end of its own.
pub async fn take(client: &Client) -> Result<Millis> {
    loop {
        let claim = client.request(vec![Op::cancel(CLAIM)]).await?;
        let ends = claim.head.time + LENGTH;
        if outwait_others(client, &claim).await? + Millis(LENGTH.0 / 2) <= ends {
            return Ok(ends);
        }
    }
}

/// Spares the next command the wait.
pub async fn end(client: &Client) {
    let request = client.request(vec![Op::cancel(ClientOrderId(0))]);
    _ = tokio::time::timeout(Duration::from_secs(1), request).await;
}

/// Gives the venue's time afterwards.
async fn outwait_others(client: &Client, claim: &Ack) -> Result<Millis> {
    let (own, mut turns) = (claim.update.head.seq.0, BTreeMap::new());
    let mut after = cursor_before(client, own - 1, claim.head.time).await?;
    loop {
        let (head, updates) = page(client, after, PAGE_MAX).await?;
        for (block, Update { head, events }) in &updates {
            after = head.seq.0;
            let Some(Answer { id, .. }) = head.answer else { continue };
            turns.remove(&(id.key, id.session));
            if after < own && matches!(events[..], [Event::Rejected { client_id: Some(CLAIM), .. }])
            {
                turns.insert((id.key, id.session), block.time + LENGTH);
            }
        }
        turns.retain(|_, ends| *ends >= head.time);
        if after >= own && turns.is_empty() {
            return Ok(head.time);
        } else if updates.is_empty() {
            tokio::time::sleep(POLL).await;
        }
    }
}

/// A cursor before every claim whose turn may not have ended at `time`.
async fn cursor_before(client: &Client, mut cursor: u64, time: Millis) -> Result<u64> {
    let mut step = 256;
    while cursor > 0 && step > 0 {
        let earlier = cursor.saturating_sub(step);
        match page(client, earlier, 1).await {
            Ok((_, first)) if first.iter().all(|(it, _)| it.time + LENGTH >= time) => {
                cursor = earlier
            }
            Ok(_) => return Ok(earlier),
            // What the archive has dropped, or a restore has jumped over, is older than that.
            Err(ClientError::Read(ReadError::Query(
                QueryError::TooOld | QueryError::Abandoned,
            ))) => {
                step /= 2;
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(cursor)
}

async fn page(
    client: &Client,
    after: u64,
    limit: u32,
) -> Result<(BlockHead, Vec<(BlockHead, Update)>), ClientError> {
    let (head, Reply::History(items)) =
        client.query(Query::History { stream: VENUE, after, limit }).await?
    else {
        return Err(ClientError::Unexpected);
    };
    let update =
        |(block, item)| if let StreamItem::Update(it) = item { Some((block, it)) } else { None };
    Ok((head, items.into_iter().filter_map(update).collect()))
}
