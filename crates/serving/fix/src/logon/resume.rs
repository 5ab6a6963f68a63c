//! Where each account's reports begin.

use super::{Failure, ask, state::if_quick, venue::Venue};
use crate::cursor::{Cursor, Position};
use crate::{known::KnownOrders, message::Fault, session::Start, tags::RESUME_CURSOR};
use futures_util::future::{join_all, try_join_all};
use kestrel_types::*;

/// Without a cursor, each account begins as it stood when its key was found. Also gives the new [`Cursor::time`].
pub async fn starts(
    handle: &impl Venue,
    keys: &[(BlockHead, KeyInfo)],
    cursor: Option<&Cursor>,
) -> Result<(Vec<Start>, Millis), Failure> {
    let Some(cursor) = cursor else {
        let now = |(_, key): &(_, KeyInfo)| {
            start(key.account, key.last_update, Position::end_of(key.last_update), false)
        };
        let times = join_all(keys.iter().map(|it| time_of_last_update(handle, it))).await;
        return Ok((keys.iter().map(now).collect(), times.into_iter().max().unwrap_or_default()));
    };
    if cursor.accounts[0].0 != keys[0].1.account {
        return Err(Fault::Value.of(RESUME_CURSOR, "it is of another account").into());
    }
    let resume = |(head, key): &(BlockHead, KeyInfo)| {
        // A sub-account that the cursor lacks was opened after it.
        let told = cursor.of(key.account).unwrap_or(Position::end_of(UpdateSeq(0)));
        resume(Past { handle, account: key.account, at_least: head.id }, told, cursor.time)
    };
    match try_join_all(keys.iter().map(resume)).await {
        Ok(starts) => Ok((starts, cursor.time)),
        Err(error @ (QueryError::Busy | QueryError::Unavailable)) => Err(error.into()),
        Err(error) => Err(Fault::Value.of(RESUME_CURSOR, error).into()),
    }
}

/// No earlier than that, to be exact. It is later than the present if the venue's time has been stepped back since.
async fn time_of_last_update(handle: &impl Venue, (head, key): &(BlockHead, KeyInfo)) -> Millis {
    let last = StreamCursor { after: key.last_update.0, time: Some(head.time) };
    let Some(query) = last.query(Stream::Account(key.account)) else { return head.time };
    let found = if_quick(async { ask!(handle, head.id, query, Reply::History) }).await;
    found.and_then(|(_, page)| Some(page.first()?.0.time)).unwrap_or_default().max(head.time)
}

fn start(account: AccountId, after: UpdateSeq, told: Position, has_missed: bool) -> Start {
    Start { account, after, told, has_missed, orders: KnownOrders::default() }
}

/// One account's updates in the archive.
struct Past<'a, V> {
    handle: &'a V,
    account: AccountId,
    at_least: BlockId,
}

impl<V: Venue> Past<'_, V> {
    async fn block_after(&self, after: u64) -> Result<Option<BlockId>, QueryError> {
        let query = Query::History { stream: Stream::Account(self.account), after, limit: 1 };
        let (_, page) = ask!(self.handle, self.at_least, query, Reply::History)?;
        Ok(page.first().map(|it| it.0.id))
    }

    /// Whether the update after this cursor is of that block.
    async fn is_in(&self, block: BlockId, after: u64) -> Result<bool, QueryError> {
        match self.block_after(after).await {
            Err(QueryError::TooOld | QueryError::Abandoned) => Ok(false),
            found => Ok(found? == Some(block)),
        }
    }
}

async fn resume(
    past: Past<'_, impl Venue>,
    told: Position,
    time: Millis,
) -> Result<Start, QueryError> {
    let last = StreamCursor { after: told.update.0, time: Some(time) };
    if let Some(query) = last.query(Stream::Account(past.account)) {
        last.check(past.handle.query(past.at_least, query).await)?;
    }
    let whole = told.last_whole().0;
    let next = past.block_after(whole).await?;
    let after = match next {
        Some(block) => first_where(whole, |after| past.is_in(block, after)).await?,
        None => whole,
    };
    Ok(start(past.account, UpdateSeq(after), told, next.is_some()))
}

/// The start of the run of numbers that ends with `last` and for which something holds. Short runs take few tests.
async fn first_where<E, F: Future<Output = Result<bool, E>>>(
    last: u64,
    holds: impl Fn(u64) -> F,
) -> Result<u64, E> {
    let (mut first, mut step, mut may_grow) = (last, 1, true);
    while step > 0 {
        let is_in = step <= first && holds(first - step).await?;
        first -= if is_in { step } else { 0 };
        may_grow &= is_in;
        step = if may_grow { step * 2 } else { step / 2 };
    }
    Ok(first)
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[test]
    fn the_start_of_a_block_is_found_from_anywhere_in_it() {
        for (first, last) in (0..40).flat_map(|last| (0..=last).map(move |first| (first, last))) {
            let found = first_where(last, |at| async move { Ok::<_, ()>(at >= first) });
            assert_eq!(found.now_or_never(), Some(Ok(first)));
        }
    }
}
