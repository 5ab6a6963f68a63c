//! Market data's way from its sources to sockets, on a clock that stands still while anything runs.

use super::broadcast::{Audience, Broadcasts, Seat, Topic};
use super::{frames::last_words, frames::message, outbox::Outbox, wire::Wire};
use kestrel_gateway::Ending;
use kestrel_gateway::{Party, Shares};
use kestrel_types::MarketId;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Wake, Waker};
use std::{io::IoSlice, sync::Arc, time::Duration};
use tokio::time::sleep;

const BLOCK: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Rings(AtomicUsize);

impl Wake for Rings {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, Relaxed);
    }
}

struct Socket {
    wire: Wire,
    for_market_data: Arc<Rings>,
    _seats: Vec<Seat>,
}

impl Socket {
    /// One whose topics each tell the number of every block, in a kilobyte.
    async fn new(broadcasts: &Broadcasts, topics: &[Topic]) -> Self {
        let source = async |audience: Arc<Audience>| {
            audience.begin_round();
            for block in 1.. {
                sleep(BLOCK).await;
                let made = message("a", &format!("<{block}>{:1000}", ""));
                audience.begin_round().publish(vec![made], true).await;
            }
            unreachable!()
        };
        let (for_market_data, mut _seats) = (Arc::<Rings>::default(), Vec::new());
        let wakers = [Waker::noop().clone(), for_market_data.clone().into()];
        let outbox = Outbox::new(Shares::new(1), Party::VENUE, wakers);
        for topic in topics {
            _seats.push(broadcasts.join(*topic, source, &outbox, || ()).await.unwrap());
        }
        Self { wire: Wire::new(outbox), for_market_data, _seats }
    }

    /// Writes all that waits at once, and says where its messages lie in memory.
    fn write(&mut self) -> Vec<usize> {
        assert!(self.wire.refill(|| true));
        let mut pieces = [IoSlice::new(&[]); 16];
        let count = self.wire.name(&mut pieces);
        let mut places = Vec::from_iter(pieces[..count].iter().map(|it| it.as_ptr().addr()));
        places.sort_unstable();
        self.wire.wrote(pieces.iter().map(|it| it.len()).sum());
        places
    }

    fn write_up_to(&mut self, bytes: usize, heard: &mut Vec<u8>) {
        let until = heard.len() + bytes;
        while heard.len() < until && self.wire.refill(|| true) {
            let mut piece = [IoSlice::new(&[])];
            if self.wire.name(&mut piece) == 0 {
                return;
            }
            let count = piece[0].len().min(until - heard.len());
            heard.extend(&piece[0][..count]);
            self.wire.wrote(count);
        }
    }
}

/// What a client hears in 30 s at half the pace of a topic, and whether it was closed for that.
/// A quick one beside it must hear of every block.
async fn read_slowly(topic: Topic) -> (String, bool) {
    let (broadcasts, mut heard, mut is_closed) = (Broadcasts::start(), Vec::new(), false);
    let mut slow = Socket::new(&broadcasts, &[topic]).await;
    let mut quick = Socket::new(&broadcasts, &[topic]).await;
    sleep(BLOCK / 2).await;
    for _ in 0..300 {
        sleep(BLOCK).await;
        assert_eq!(quick.write().len(), 1);
        if !is_closed && !slow.wire.keeps_up(BLOCK) {
            slow.wire.end(last_words(Ending::Behind));
            is_closed = true;
        }
        slow.write_up_to(500, &mut heard);
    }
    (String::from_utf8_lossy(&heard).into(), is_closed)
}

#[tokio::test(start_paused = true)]
async fn five_books_reach_each_socket_in_one_write_a_block_and_are_never_copied() {
    let (broadcasts, mut all) = (Broadcasts::start(), Vec::new());
    for _ in 0..300 {
        let books = [0, 1, 2, 3, 4].map(|it| Topic::Book(MarketId(it)));
        all.push(Socket::new(&broadcasts, &books).await);
    }
    sleep(BLOCK / 2).await;
    for block in 1..=10 {
        sleep(BLOCK).await;
        let writes = Vec::from_iter(all.iter_mut().map(Socket::write));
        assert!(writes.iter().all(|it| it.len() == 5 && *it == writes[0]));
        assert!(all.iter().all(|it| it.for_market_data.0.load(Relaxed) == block));
    }
}

#[tokio::test(start_paused = true)]
async fn market_data_takes_nothing_along_to_a_client_that_may_read_no_more() {
    let (mut socket, mut heard) = (Socket::new(&Broadcasts::start(), &[]).await, Vec::new());
    socket.wire.outbox.push(message("userFills", &()).into());
    assert!(!socket.wire.refill(|| false));
    socket.wire.end(last_words(Ending::Closed));
    socket.write_up_to(1_000, &mut heard);
    assert_eq!(heard, [0x88, 2, 0x03, 0xe8], "only the frame that closes it");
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

#[tokio::test]
async fn all_that_waits_for_a_full_socket_counts_as_its_backlog() {
    use futures_util::FutureExt;
    let Socket { mut wire, .. } = Socket::new(&Broadcasts::start(), &[]).await;
    let (outbox, text) = (wire.outbox.clone(), "x".repeat(3_000));
    let mut sends = Vec::from_iter((0..1_000).map(|_| Box::pin(outbox.send("a", &text))));
    sends.retain_mut(|it| tokio::task::unconstrained(it).now_or_never().is_none());
    assert_eq!(wire.backlog_bytes(), 0, "nothing has been offered to it");
    assert!(wire.refill(|| true));
    assert!((3_000_000..3_100_000).contains(&wire.backlog_bytes()));
    drop(sends);
    assert!(wire.backlog_bytes() < 64 * 3_100);
}
