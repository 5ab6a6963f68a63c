//! Shares the gateway's cores between the actions that wait to have their signatures checked.
//!
//! While nobody waits, each is checked where it was read, if that thread has time. The rest wait here, each
//! party in its own line, and the parties take turns at a few passes. Those who have one run on threads
//! of their own. On the threads that read, they would starve once reading and refusing a flood took
//! all the time there.

use crate::error::{ApiError, Result};
use crate::shares::Party;
use foldhash::HashMap;
use parking_lot::Mutex;
use std::sync::{Arc, LazyLock};
use std::{collections::VecDeque, pin::pin, time::Duration};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;

/// Enough that no thread waits for a pass to be handed on.
const PASSES_PER_THREAD: usize = 8;
/// A party that has had an action waiting for longer sends more than its turns take. A limit on their
/// number would not do: how long those take depends on what else the cores have to do.
const WAIT_MAX: Duration = Duration::from_millis(250);
/// But where the cores give nobody a turn in that time, so many of each party's cancels still wait.
const FEW_CANCELS: usize = 64;

/// Anything but a cancel that has waited for longer is refused in its turn. Its prices are stale.
const STALE_AFTER: Duration = Duration::from_secs(1);

/// The lanes are the cancels of accounts and of strangers, and then their other actions.
const LANES: usize = 4;
/// Whose turns follow each other. Cancels get most, but a flood of them stops no orders.
const ROTA: [usize; 16] = [0, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0, 1, 0, 0, 2, 3];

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

struct Lanes {
    on_the_spot: Arc<Semaphore>,
    /// While there are any, nobody waits.
    passes: usize,
    lanes: [Lane; LANES],
    turn: usize,
}

#[derive(Default)]
struct Lane {
    lines: HashMap<Party, Line>,
    turns: VecDeque<Party>,
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<Waiting>,
    /// The turns that it has saved up. An action takes one for each unit of its weight.
    saved: usize,
}

struct Waiting {
    since: Instant,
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

impl Checks {
    pub fn new(threads: usize) -> Self {
        let passes = PASSES_PER_THREAD * threads;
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
        let Lanes { on_the_spot, passes, lanes, .. } = &mut *self.0.lock();
        if *passes > 0 {
            if has_time && let Ok(permit) = on_the_spot.clone().try_acquire_owned() {
                return Ok(Ticket::OnTheSpot(permit));
            }
            *passes -= 1;
            return Ok(Ticket::Now(Pass(Some(self.clone()))));
        }
        // Anybody can name any number of callers that it forwards for.
        let party = party.proxy().unwrap_or(party);
        let lane = &mut lanes[2 * usize::from(!is_cancel) + usize::from(party.is_stranger())];
        let (line, since) = (lane.lines.entry(party).or_default(), Instant::now());
        match line.waiting.front() {
            None => lane.turns.push_back(party),
            Some(_) if is_cancel && line.waiting.len() < FEW_CANCELS => {}
            Some(first) if since > first.since + WAIT_MAX => return Err(ApiError::Busy),
            Some(_) => {}
        }
        let (grant, granted) = oneshot::channel();
        line.waiting.push_back(Waiting { since, weight, grant });
        Ok(Ticket::Later(granted, (!is_cancel).then_some(since + STALE_AFTER)))
    }
}

impl Lanes {
    /// Whom to give a pass to. If there is nobody, it keeps it.
    fn next(&mut self) -> Option<oneshot::Sender<Pass>> {
        let next = (0..ROTA.len()).find_map(|_| {
            self.turn = (self.turn + 1) % ROTA.len();
            self.lanes[ROTA[self.turn]].next()
        });
        self.passes += usize::from(next.is_none());
        next
    }
}

impl Lane {
    fn next(&mut self) -> Option<oneshot::Sender<Pass>> {
        loop {
            let party = self.turns.pop_front()?;
            let line = self.lines.get_mut(&party).expect("a party with a turn has a line");
            line.saved += 1;
            let due = line.waiting.pop_front_if(|it| it.weight <= line.saved);
            line.saved -= due.as_ref().map_or(0, |it| it.weight);
            match line.waiting.is_empty() {
                true => _ = self.lines.remove(&party),
                false => self.turns.push_back(party),
            }
            if let Some(Waiting { grant, .. }) = due {
                return Some(grant);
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
    use crate::exchange::Scope;
    use kestrel_types::AccountId;

    fn account(number: u32) -> Party {
        Party::Known(Scope::Account(AccountId(number)))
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
        assert!(lanes.lanes.iter().all(|it| it.lines.is_empty()));
    }
}
