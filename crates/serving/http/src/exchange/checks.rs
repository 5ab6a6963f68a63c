//! Shares the gateway's cores between the actions that wait to have their signatures checked, and the long
//! messages that wait to be parsed.
//!
//! While nobody waits, each is checked where it was read, if that thread has time. The rest wait here, each
//! party in its own line, and the parties take turns at a few passes. Those who have one run on threads
//! of their own. On the threads that read, they would starve once reading and refusing a flood took
//! all the time there.

#![allow(clippy::disallowed_types, reason = "nobody waits for its semaphore, or is refused by it")]

use crate::error::{ApiError, Result};
use kestrel_gateway::{Lines, Party};
use parking_lot::Mutex;
use std::sync::{Arc, LazyLock};
use std::{pin::pin, time::Duration};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

/// Work weighs 1, and 1 more for each so many bytes. Those cost about as much as a signature.
const BYTES_PER_WEIGHT: usize = 2 << 10;
/// An action of up to this size is parsed where it was read.
pub const BRIEF_BYTES_MAX: usize = 16 << 10;
/// Enough that no thread waits for a pass to be handed on.
const PASSES_PER_THREAD: usize = 8;
/// A party that has had an action waiting for longer sends more than its turns take. A limit on their
/// number would not do: how long those take depends on what else the cores have to do.
const WAIT_MAX: Duration = Duration::from_millis(250);
/// But where the cores give nobody a turn in that time, so many of each party's cancels still wait.
const FEW_CANCELS: usize = 64;

/// Anything but a cancel that has waited for longer, here or in its socket, is refused in its turn. Its prices are stale.
pub(super) const STALE_AFTER: Duration = Duration::from_secs(1);

/// The lanes of customers. That of strangers follows each.
const STOPS: usize = 0;
const CANCELS: usize = 2;
const OTHERS: usize = 4;
const LANES: usize = 6;
/// Whose turns follow each other. Cancels get most, but a flood of them stops no orders.
const ROTA: [usize; 19] = [2, 2, 2, 3, 0, 2, 2, 2, 4, 1, 2, 2, 2, 3, 0, 2, 2, 4, 5];

static BACKLOG: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = Handle::current().metrics().num_workers();
    let started = Builder::new_multi_thread()
        .worker_threads(threads)
        .thread_name("http-checks")
        .enable_time()
        .build();
    started.expect("it opens no files")
});

#[derive(Clone)]
pub struct Checks(Arc<Mutex<Lanes>>);

/// A message can take milliseconds to parse. So those have passes of their own, for only half of the threads.
pub struct Parsers(Checks);

struct Lanes {
    on_the_spot: Arc<Semaphore>,
    /// While there are any, nobody waits.
    passes: usize,
    lanes: [Lines<Waiting>; LANES],
    turn: usize,
}

struct Waiting {
    since: Instant,
    /// The turns that it has yet to wait: one for each unit of its weight.
    weight: usize,
    grant: oneshot::Sender<Pass>,
}

/// It goes to the next action when it is dropped.
pub struct Pass(Option<Checks>);

pub enum Ticket {
    /// For a light action that has no signature to be checked.
    Free,
    OnTheSpot(OwnedSemaphorePermit),
    Now(Pass),
    /// With the time at which it goes stale.
    Later(oneshot::Receiver<Pass>, Option<Instant>),
}

pub fn weight_of(bytes: usize) -> usize {
    1 + bytes / BYTES_PER_WEIGHT
}

impl Checks {
    pub fn new(threads: usize) -> Self {
        Self::with_passes(PASSES_PER_THREAD * threads)
    }

    fn with_passes(passes: usize) -> Self {
        let on_the_spot = Arc::new(Semaphore::new(passes));
        Self(Arc::new(Mutex::new(Lanes { on_the_spot, passes, lanes: <_>::default(), turn: 0 })))
    }

    /// Refuses at once if the party's line is too slow.
    pub fn join(
        &self,
        party: Party,
        is_cancel: bool,
        weight: usize,
        has_time: bool,
    ) -> Result<Ticket> {
        let mut lanes = self.0.lock();
        if lanes.passes > 0
            && has_time
            && let Ok(permit) = lanes.on_the_spot.clone().try_acquire_owned()
        {
            return Ok(Ticket::OnTheSpot(permit));
        }
        let lane = match is_cancel {
            true if party.is_stopping() => STOPS,
            true => CANCELS,
            false => OTHERS,
        };
        if let Some(line) = lanes.lines_of(lane, party).of(party)
            && !(is_cancel && line.len() < FEW_CANCELS)
            && line.values().next().is_some_and(|first| first.since.elapsed() > WAIT_MAX)
        {
            return Err(ApiError::Busy);
        }
        Ok(self.line_up(&mut lanes, lane, party, weight))
    }

    fn line_up(&self, lanes: &mut Lanes, lane: usize, party: Party, weight: usize) -> Ticket {
        if lanes.passes > 0 {
            lanes.passes -= 1;
            return Ticket::Now(Pass(Some(self.clone())));
        }
        let ((grant, granted), since) = (oneshot::channel(), Instant::now());
        lanes.lines_of(lane, party).push(party, Waiting { since, weight, grant });
        Ticket::Later(granted, (lane == OTHERS).then_some(since + STALE_AFTER))
    }
}

impl Parsers {
    pub fn new(threads: usize) -> Self {
        Self(Checks::with_passes(threads.div_ceil(2)))
    }

    /// Parses so many bytes in a party's turn, unless they are few. It is never refused, so its caller must read nothing
    /// further meanwhile.
    pub async fn parse<T: Send + 'static>(
        &self,
        party: Party,
        bytes: usize,
        parse: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let weight @ 2.. = weight_of(bytes) else { return parse() };
        let ticket = self.0.line_up(&mut self.0.0.lock(), CANCELS, party, weight);
        let parsed = AbortOnDropHandle::new(BACKLOG.spawn(ticket.run(async || parse())));
        parsed.await.expect("a panic ends the process")
    }
}

impl Lanes {
    fn lines_of(&mut self, lane: usize, party: Party) -> &mut Lines<Waiting> {
        &mut self.lanes[lane + usize::from(party.is_stranger())]
    }

    /// Whom to give a pass to. If there is nobody, it keeps it.
    fn next(&mut self) -> Option<oneshot::Sender<Pass>> {
        if self.lanes.iter().all(Lines::is_empty) {
            self.passes += 1;
            return None;
        }
        loop {
            self.turn = (self.turn + 1) % ROTA.len();
            let lines = &mut self.lanes[ROTA[self.turn]];
            let Some(party) = lines.turn() else { continue };
            let first =
                lines.of(party).and_then(|it| it.values_mut().next()).expect("it has a turn");
            first.weight -= 1;
            if first.weight == 0 {
                return lines.pop(party).map(|it| it.grant);
            }
        }
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        while let Some(checks) = self.0.take() {
            let Some(grant) = checks.0.lock().next() else { return };
            if let Err(mut unwanted) = grant.send(Self(Some(checks))) {
                self.0 = unwanted.0.take();
            }
        }
    }
}

impl Ticket {
    /// Where its check is to run, unless that is here.
    pub fn runtime(&self) -> Option<&'static Handle> {
        (!matches!(self, Self::Free | Self::OnTheSpot(_))).then(|| BACKLOG.handle())
    }

    /// Runs a check in its turn. It keeps its pass only until it first waits, as for a look-up.
    pub async fn run<T, F: Future<Output = Result<T>>>(
        self,
        check: impl FnOnce() -> F,
    ) -> F::Output {
        let mut pass = match self {
            Self::Free => (None, None),
            Self::OnTheSpot(permit) => (Some(permit), None),
            Self::Now(pass) => (None, Some(pass)),
            Self::Later(granted, stale_at) => match granted.await {
                _ if stale_at.is_some_and(|at| Instant::now() > at) => return Err(ApiError::Busy),
                pass => (None, pass.ok()),
            },
        };
        let mut check = pin!(check());
        std::future::poll_fn(|context| {
            let _held = std::mem::take(&mut pass);
            check.as_mut().poll(context)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::AccountId;

    fn account(number: u32) -> Party {
        Party::customer(AccountId(number))
    }

    /// One thread's, with all its passes out.
    fn busy() -> (Checks, Vec<Ticket>) {
        let checks = Checks::new(1);
        let out =
            (0..2 * PASSES_PER_THREAD).map(|_| checks.join(account(9), false, 1, true).unwrap());
        (checks.clone(), out.collect())
    }

    /// The names of so many actions of each party and weight, as they get a pass. Capitals are cancels.
    fn served(crowd: &[(char, usize, usize)]) -> String {
        let (checks, mut out) = busy();
        let mut waiting = Vec::new();
        for &(name, count, weight) in crowd {
            for _ in 0..count {
                let ticket = checks.join(account(name.into()), name.is_uppercase(), weight, true);
                let Ok(Ticket::Later(granted, _)) = ticket else { panic!("it must wait") };
                waiting.push((name, granted));
            }
        }
        out.pop();
        let next = || waiting.iter_mut().find_map(|it| it.1.try_recv().ok().map(|_| it.0));
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn parties_take_turns_by_weight_and_cancels_go_first_without_stopping_orders() {
        assert_eq!(served(&[('a', 5, 1), ('b', 2, 1)]), "ababaaa");
        assert_eq!(served(&[('a', 2, 3), ('b', 7, 1)]), "bbabbbabb");
        assert_eq!(served(&[('a', 3, 1), ('B', 12, 1)]), "BBBBBaBBBBBaBBa");
    }

    #[tokio::test(start_paused = true)]
    async fn a_stop_waits_behind_neither_its_firms_cancels_nor_the_stops_of_another_token() {
        let ((checks, mut out), firm) = (busy(), account(1));
        let token = |id| firm.stopping(Some((AccountId(1), kestrel_types::KeyId(id))));
        let join = |party| checks.join(party, true, 1, true);
        let _flood = Vec::from_iter((0..1_000).flat_map(|_| [join(firm), join(token(1))]));
        tokio::time::advance(2 * WAIT_MAX).await;
        assert!(join(firm).is_err() && join(token(1)).is_err());
        let Ok(Ticket::Later(mut granted, _)) = join(token(2)) else { panic!("it must wait") };
        out.truncate(PASSES_PER_THREAD);
        let _more = Vec::from_iter(
            (0..8).filter_map(|_| checks.0.lock().next()).map(|it| it.send(Pass(None))),
        );
        assert!(granted.try_recv().is_ok());
    }

    #[tokio::test]
    async fn a_long_message_is_parsed_in_its_partys_turn() {
        let (parsers, stranger) = (Parsers::new(2), Party::stranger([192, 0, 2, 1].into(), None));
        let checks = &parsers.0;
        let out = checks.join(stranger, false, 1, false);
        let parse = |bytes| parsers.parse(stranger, bytes, || Ok(std::thread::current().id()));
        assert_eq!(parse(100).await.unwrap(), std::thread::current().id());
        let mut long = pin!(parse(190_000));
        assert!(futures_util::poll!(long.as_mut()).is_pending());
        let Ok(Ticket::Later(mut granted, _)) = checks.join(account(1), false, 10, true) else {
            panic!()
        };
        _ = checks.0.lock().next().unwrap().send(Pass(None));
        assert!(granted.try_recv().is_ok(), "a lighter one that came later goes first");
        drop(out);
        assert_ne!(long.await.unwrap(), std::thread::current().id());
    }

    #[tokio::test(start_paused = true)]
    async fn a_starved_gateway_refuses_no_small_makers_cancel() {
        let (checks, _out) = busy();
        let _first = checks.join(account(1), true, 1, true).unwrap();
        tokio::time::advance(2 * WAIT_MAX).await;
        let later =
            Vec::from_iter((0..1_000).map_while(|_| checks.join(account(1), true, 1, true).ok()));
        assert_eq!(1 + later.len(), FEW_CANCELS);
    }

    #[tokio::test]
    async fn a_backlog_is_checked_while_the_sockets_threads_have_no_time() {
        let (checks, (done, checked)) = (Checks::new(1), std::sync::mpsc::channel());
        for number in 0..1_000 {
            let (ticket, done) =
                (checks.join(account(number), true, 1, true).unwrap(), done.clone());
            let runtime = ticket.runtime().cloned().unwrap_or_else(Handle::current);
            runtime.spawn(ticket.run(async move || Ok(done.send(()))));
        }
        for _ in PASSES_PER_THREAD..1_000 {
            checked.recv_timeout(Duration::from_secs(60)).unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_refused_at_once_but_neither_its_cancels_nor_a_newcomer() {
        let (checks, out) = busy();
        let join = |party, is_cancel| checks.join(account(party), is_cancel, 1, true);
        let burst = Vec::from_iter((0..10_000).map(|_| join(1, false).unwrap()));
        tokio::time::sleep(2 * WAIT_MAX).await;
        let later = [join(1, false), join(2, false), join(1, true)];
        assert_eq!(later.each_ref().map(Result::is_ok), [false, true, true]);
        tokio::time::sleep(2 * STALE_AFTER).await;
        drop((burst, out));
        let [_, order, cancel] = later.map(async |it| it?.run(async || Ok(())).await);
        assert_eq!([order.await.is_ok(), cancel.await.is_ok()], [false, true]);
        let lanes = checks.0.lock();
        assert_eq!(lanes.passes, PASSES_PER_THREAD, "those that gave up take no pass with them");
        assert!(lanes.lanes.iter().all(Lines::is_empty));
    }
}
