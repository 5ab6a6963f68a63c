//! Ends a long list that is hardly being read, once its turn is all that keeps another caller out.

use axum::body::Bytes;
use futures_util::{Stream, StreamExt, stream};
use kestrel_gateway::Shares;
use std::{io, pin::pin, time::Duration};
use tokio::{sync::mpsc, time::timeout};

/// A reader may keep the gateway waiting for this long, and for a second more for each megabyte that it has taken.
const PATIENCE: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Passes on the pieces of a list that holds one of these turns. One that is cut off ends with an
/// error, so that its client cannot take it for whole.
pub fn giving_way(
    pieces: impl Stream<Item = Bytes> + Send + 'static,
    turns: Shares,
) -> impl Stream<Item = io::Result<Bytes>> {
    #[allow(clippy::disallowed_methods, reason = "it is one answer's")]
    let (sender, mut receiver) = mpsc::channel(1);
    let pump = tokio::spawn(async move {
        let (mut pieces, mut patience) = (pin!(pieces), PATIENCE);
        while !(patience.is_zero() && turns.shut_somebody_out()) {
            let Ok(place) = timeout(LOOK_EVERY, sender.reserve()).await else {
                patience = patience.saturating_sub(LOOK_EVERY);
                continue;
            };
            let (Ok(place), Some(piece)) = (place, pieces.next().await) else { return None };
            patience += Duration::from_micros(piece.len() as u64);
            place.send(piece);
        }
        Some(Err(io::Error::other("a long list was read too slowly")))
    });
    let end = stream::once(pump).filter_map(async |it| it.expect("a panic ends the process"));
    stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok).chain(end)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::venue::holding;
    use futures_util::TryStreamExt;
    use kestrel_gateway::Party;
    use kestrel_types::AccountId;

    #[tokio::test(start_paused = true)]
    async fn unread_long_lists_give_a_turn_up_only_to_an_account_that_has_none() {
        let (turns, party) = (Shares::new(4), |id| Party::customer(AccountId(id)));
        let lists = [1, 1, 1, 1, 2, 2, 3, 4].map(|id| {
            let pieces = holding(
                Some(turns.take(party(id)).unwrap()),
                std::iter::repeat_n(Bytes::from("row"), 9),
            );
            giving_way(stream::iter(pieces), turns.clone())
        });
        let gets_a_turn =
            async |id| timeout(Duration::from_secs(10), turns.wait(party(id))).await.is_ok();
        assert!(!gets_a_turn(4).await && gets_a_turn(5).await);

        let read = futures_util::future::join_all(lists.map(|it| it.try_collect::<Vec<_>>())).await;
        assert_eq!(Vec::from_iter(read.iter().flatten().map(Vec::len)), [9; 7]);
    }
}
