//! Which HTTP connections may stay.
//!
//! When there are too many, or their unfinished requests take too much memory, the one that has
//! been at its request or idle for longest gives way. So holding connections keeps nobody out. If a network has over
//! a quarter of what is short, it is one of that network's, so that opening them quickly does not either.
//! A WebSocket needs no seat: its route counts it and bounds its memory, and its loop ends it when it falls silent.

use futures_util::task::AtomicWaker;
use kestrel_gateway_core::network_of;
use parking_lot::Mutex;
use slotmap::{DefaultKey, SlotMap};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll};
use std::{collections::HashMap, io, net::IpAddr, pin::Pin, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

/// A connection on which no byte moves for this long is closed. It is above the longest that a
/// request waits for its answer.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(150);
/// What all requests without an answer may take, beyond [`SMALL_BYTES`] each.
const UNANSWERED_BYTES_MAX: usize = 16 << 20;
const SMALL_BYTES: usize = 16 << 10;
/// What the kernel may hold unsent for a WebSocket. Left alone it takes megabytes, and wakes the
/// writer only once a third of them are gone, so that a slow reader passes for one that has stopped.
#[cfg(target_os = "linux")]
const UNSENT_BYTES_MAX: u32 = 128 << 10;

struct Seat {
    network: IpAddr,
    /// When its request began, or else when it was last answered.
    since: Instant,
    unanswered_bytes: usize,
    fate: Arc<Fate>,
}

/// Why a connection has no seat any more.
#[derive(Default)]
struct Fate {
    has_given_way: AtomicBool,
    waker: AtomicWaker,
}

impl Seat {
    fn excess(&self) -> usize {
        self.unanswered_bytes.saturating_sub(SMALL_BYTES)
    }
}

/// What can run short: seats, and their excess bytes.
type Load = [usize; 2];
const SEATS: usize = 0;
const BYTES: usize = 1;

#[derive(Default)]
struct Room {
    seats: SlotMap<DefaultKey, Seat>,
    all: Load,
    by_network: HashMap<IpAddr, Load>,
}

impl Room {
    fn count(&mut self, network: IpAddr, kind: usize, old: usize, new: usize) {
        if old != new {
            let own = self.by_network.entry(network).or_default();
            (self.all[kind], own[kind]) = (self.all[kind] + new - old, own[kind] + new - old);
            if *own == Load::default() {
                self.by_network.remove(&network);
            }
        }
    }

    fn clear(&mut self, key: DefaultKey) -> Option<Seat> {
        let seat = self.seats.remove(key)?;
        self.count(seat.network, BYTES, seat.excess(), 0);
        self.count(seat.network, SEATS, 1, 0);
        Some(seat)
    }

    fn clear_oldest(&mut self, short: usize) {
        let most = self.by_network.iter().max_by_key(|(_, load)| load[short]);
        let hoarder = most.filter(|(_, load)| load[short] > self.all[short] / 4).map(|it| *it.0);
        let is_due = |seat: &Seat| {
            (short == SEATS || seat.excess() > 0) && hoarder.is_none_or(|it| it == seat.network)
        };
        let due = self.seats.iter().filter(|(_, seat)| is_due(seat));
        let oldest = due.min_by_key(|(_, seat)| seat.since).map(|(key, _)| key);
        if let Some(Seat { fate, .. }) = oldest.and_then(|key| self.clear(key)) {
            fate.has_given_way.store(true, SeqCst);
            fate.waker.wake();
        }
    }

    fn change(&mut self, key: DefaultKey, change: impl FnOnce(&mut Seat)) {
        let Some(seat) = self.seats.get_mut(key) else { return };
        let old = seat.excess();
        change(seat);
        let (network, new) = (seat.network, seat.excess());
        self.count(network, BYTES, old, new);
        while self.all[BYTES] > UNANSWERED_BYTES_MAX {
            self.clear_oldest(BYTES);
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Seats(Arc<Mutex<Room>>);

impl Seats {
    pub fn seat(&self, tcp: TcpStream, peer: IpAddr, seats_max: usize) -> Seated {
        let (mut room, since, fate) = (self.0.lock(), Instant::now(), Arc::<Fate>::default());
        if room.seats.len() >= seats_max {
            room.clear_oldest(SEATS);
        }
        let network = network_of(peer);
        room.count(network, SEATS, 0, 1);
        let seat = Seat { network, since, unanswered_bytes: 0, fate: fate.clone() };
        let place = Place(self.clone(), room.seats.insert(seat), peer);
        let timer = Box::pin(sleep(IDLE_TIMEOUT));
        Seated { tcp, _taken: Taken(place.clone()), place, fate, moved_at: since, timer }
    }
}

/// Names one HTTP connection's seat. Routes get it as their `ConnectInfo`.
#[derive(Clone)]
pub struct Place(Seats, DefaultKey, IpAddr);

impl Place {
    /// The address of its other end.
    pub fn peer(&self) -> IpAddr {
        self.2
    }

    pub(crate) fn give_up_for_socket(&self) {
        self.0.0.lock().clear(self.1);
    }

    fn change(&self, change: impl FnOnce(&mut Seat)) {
        self.0.0.lock().change(self.1, change);
    }
}

/// A connection that fails once it has lost its seat, or has been idle too long.
pub(crate) struct Seated {
    tcp: TcpStream,
    pub place: Place,
    _taken: Taken,
    fate: Arc<Fate>,
    moved_at: Instant,
    timer: Pin<Box<Sleep>>,
}

impl Seated {
    /// The first byte that a read will give.
    pub async fn peek(&self) -> io::Result<u8> {
        let mut byte = [0];
        self.tcp.peek(&mut byte).await.map(|_| byte[0])
    }

    /// For a poll loop.
    pub fn into_std(self) -> io::Result<std::net::TcpStream> {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.tcp).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
        self.tcp.into_std()
    }

    fn pass<T>(&mut self, cx: &mut Context, io: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        self.fate.waker.register(cx.waker());
        if self.fate.has_given_way.load(SeqCst) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        } else if io.is_ready() {
            self.moved_at = Instant::now();
            return io;
        }
        self.timer.as_mut().reset(self.moved_at + IDLE_TIMEOUT);
        self.timer.as_mut().poll(cx).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }
}

/// Frees a seat when it is dropped.
struct Taken(Place);

impl Drop for Taken {
    fn drop(&mut self) {
        let Place(seats, key, _) = &self.0;
        seats.0.lock().clear(*key);
    }
}

impl AsyncRead for Seated {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let read = Pin::new(&mut self.tcp).poll_read(cx, buffer);
        if let count @ 1.. = buffer.filled().len() - before {
            self.place.change(|seat| {
                if seat.unanswered_bytes == 0 {
                    seat.since = Instant::now();
                }
                seat.unanswered_bytes += count;
            });
        }
        self.pass(cx, read)
    }
}

impl AsyncWrite for Seated {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[io::IoSlice::new(bytes)])
    }

    /// Otherwise hyper would copy each body into a buffer that it keeps, and that nobody counts.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        pieces: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.tcp).poll_write_vectored(cx, pieces);
        if written.is_ready() {
            self.place.change(|seat| (seat.since, seat.unanswered_bytes) = (Instant::now(), 0));
        }
        self.pass(cx, written)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_of_connections_or_of_bodies_pushes_out_only_its_own() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        for (seats_max, bytes) in [(10, 0), (100, 1 << 20)] {
            let (seats, mut all) = (Seats::default(), Vec::new());
            for host in [1].into_iter().chain([2; 30]) {
                let tcp = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
                all.push(seats.seat(tcp, [192, 0, 2, host].into(), seats_max));
                all[all.len() - 1].place.change(|seat| seat.unanswered_bytes = bytes);
            }
            assert_eq!([0, 1].map(|at| all[at].fate.has_given_way.load(SeqCst)), [false, true]);
            drop(all);
            assert!(seats.0.lock().by_network.is_empty());
        }
    }
}
