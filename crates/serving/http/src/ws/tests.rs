//! Market data's way from its sources to sockets, on a clock that stands still while anything runs.

use super::broadcast::{Audience, Broadcasts, Seat, Topic};
use super::link::{End, Writer, write_now};
use super::{frames::message, outbox::Outbox};
use crate::{exchange::Scope, shares::Party, shares::Shares};
use kestrel_types::MarketId;
use parking_lot::Mutex;
use std::io::{IoSlice, Result};
use std::task::{Context, Poll};
use std::{collections::HashSet, pin::Pin, sync::Arc, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::{task, task::JoinHandle, time::sleep};

const BLOCK: Duration = Duration::from_millis(100);

/// Notes where the messages of each write lie in memory, and which tasks wrote.
#[derive(Clone, Default)]
struct Writes(Arc<Mutex<Vec<Vec<usize>>>>, Arc<Mutex<HashSet<task::Id>>>);

impl AsyncWrite for Writes {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        _: &mut Context,
        all: &[IoSlice],
    ) -> Poll<Result<usize>> {
        let mut places = Vec::from_iter(all.iter().map(|it| it.as_ptr().addr()));
        places.sort_unstable();
        self.0.lock().push(places);
        self.1.lock().insert(task::id());
        Poll::Ready(Ok(all.iter().map(|it| it.len()).sum()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<Result<()>> {
        Poll::Ready(Ok(()))
    }
}

/// A socket whose topics each tell the number of every block, in a kilobyte.
async fn socket(
    broadcasts: &Broadcasts,
    topics: &[Topic],
    output: impl AsyncWrite + Unpin + Send + 'static,
) -> (Vec<Seat>, JoinHandle<bool>) {
    let source = async |audience: Arc<Audience>| {
        audience.begin_round();
        for block in 1.. {
            sleep(BLOCK).await;
            let made = message("a", &format!("<{block}>{:1000}", ""));
            audience.begin_round().publish(vec![made], true).await;
        }
        unreachable!()
    };
    let (outbox, mut seats) = (Outbox::new(Shares::new(1), Party::Known(Scope::Any)), Vec::new());
    for topic in topics {
        seats.push(broadcasts.join(*topic, source, &outbox, || ()).await.unwrap());
    }
    let writing = tokio::spawn(async move {
        let writer = Writer::new(outbox, output, || true).await;
        let end = writer.clone().run().await;
        let is_behind = end == End::Behind;
        writer.close(end).await;
        is_behind
    });
    (seats, writing)
}

/// What a client hears in 30 s at half the pace of a topic, and whether it was closed for that.
/// A quick one beside it must hear of every block.
async fn read_slowly(topic: Topic) -> (String, bool) {
    let (broadcasts, quick, (output, mut input)) =
        (Broadcasts::start(), Writes::default(), tokio::io::duplex(2_000));
    let (_seats, writing) = socket(&broadcasts, &[topic], output).await;
    let _quick = socket(&broadcasts, &[topic], quick.clone()).await;
    let mut heard = Vec::new();
    sleep(BLOCK / 2).await;
    for _ in 0..300 {
        sleep(BLOCK).await;
        (&mut input).take(500).read_to_end(&mut heard).await.unwrap();
    }
    assert_eq!(quick.0.lock().len(), 300);
    (String::from_utf8_lossy(&heard).into(), writing.is_finished() && writing.await.unwrap())
}

#[tokio::test(start_paused = true)]
async fn five_books_reach_each_socket_in_one_write_a_block_and_are_never_copied() {
    let (broadcasts, mut held) = (Broadcasts::start(), Vec::new());
    let all = Vec::from_iter((0..300).map(|_| Writes::default()));
    for writes in &all {
        let books = [0, 1, 2, 3, 4].map(|it| Topic::Book(MarketId(it)));
        held.push(socket(&broadcasts, &books, writes.clone()).await);
    }
    sleep(10 * BLOCK + BLOCK / 2).await;
    let first = all[0].0.lock().clone();
    assert_eq!(Vec::from_iter(first.iter().map(Vec::len)), [5; 10]);
    assert!(all.iter().all(|it| *it.0.lock() == first));
    let tasks = HashSet::<_>::from_iter(all.iter().flat_map(|it| it.1.lock().clone()));
    assert_eq!(tasks.len(), 10, "one task writes a block to all");
}

#[tokio::test(start_paused = true)]
async fn market_data_takes_nothing_along_to_a_client_that_may_read_no_more() {
    let (outbox, writes) =
        (Outbox::new(Shares::new(1), Party::Known(Scope::Any)), Writes::default());
    let writer = Writer::new(outbox.clone(), writes.clone(), || false).await;
    outbox.push(message("userFills", &()).into());
    task::spawn(async move { write_now(&outbox) }).await.unwrap();
    assert_eq!(writer.run().await, End::Closed);
    assert!(writes.0.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_of_a_book_skips_to_the_newest_and_is_told() {
    let (heard, is_closed) = read_slowly(Topic::Book(MarketId(0))).await;
    assert!((290..300).any(|block| heard.contains(&format!("<{block}>"))));
    assert_eq!((heard.matches("fallen behind").count(), is_closed), (3, false));
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_of_trades_misses_none_until_it_is_told_and_closed() {
    let (heard, is_closed) = read_slowly(Topic::Trades(MarketId(0))).await;
    let blocks = Vec::from_iter((1..300).filter(|block| heard.contains(&format!("<{block}>"))));
    assert!((45..60).contains(&blocks.len()) && blocks.last() == Some(&blocks.len()), "{blocks:?}");
    assert!(is_closed && heard.contains("fallen behind"));
}
