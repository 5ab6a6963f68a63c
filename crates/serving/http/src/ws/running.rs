//! What a socket's loop runs for it: its unanswered actions, and the followers of its accounts.

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, future::BoxFuture};
use parking_lot::Mutex;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};
use std::{collections::VecDeque, sync::Arc, sync::Weak};
use tokio::runtime::Handle;

/// A turn answers the actions that came within this time of the oldest, so that other sockets' older ones go first.
const TURN_SPAN: Duration = Duration::from_millis(8);
/// But a write costs as much as wording a few, so it goes on up to this weight.
const TURN_WEIGHT_MIN: usize = 8;
const TURN_WEIGHT_MAX: usize = 64;

#[derive(Clone)]
pub struct Running(Arc<Mutex<Work>>);

/// Adds to it from any thread, without keeping it.
pub struct Tasks(Weak<Mutex<Work>>);

struct Work {
    /// Has the loop advance it.
    waker: Waker,
    /// Each gives its weight.
    actions: FuturesUnordered<BoxFuture<'static, usize>>,
    /// When they came. Nearly all are answered in that order.
    since: VecDeque<Instant>,
    tasks: FuturesUnordered<BoxFuture<'static, ()>>,
}

impl Tasks {
    /// Adds what ends with the socket.
    pub fn add(&self, task: impl Future<Output = ()> + Send + 'static) {
        let Some(work) = self.0.upgrade() else { return };
        let work = work.lock();
        work.tasks.push(task.boxed());
        work.waker.wake_by_ref();
    }
}

impl Running {
    pub fn new(waker: Waker) -> Self {
        let (actions, since, tasks) = Default::default();
        Self(Arc::new(Mutex::new(Work { waker, actions, since, tasks })))
    }

    /// Begins an action at once. It runs to its end, even if the socket closes.
    pub fn act(&self, now: Instant, action: impl Future<Output = usize> + Send + 'static) {
        let mut action = action.boxed();
        if (&mut action).now_or_never().is_none() {
            let work = &mut *self.0.lock();
            work.actions.push(action);
            work.since.push_back(now);
        }
    }

    pub fn tasks(&self) -> Tasks {
        Tasks(Arc::downgrade(&self.0))
    }

    pub fn waiting_since(&self) -> Option<Instant> {
        self.0.lock().since.front().copied()
    }

    /// Takes one turn. Says whether it has left answers for another. Subscriptions follow a block's last answer.
    pub fn advance(&self) -> bool {
        let Work { waker, actions, since, tasks } = &mut *self.0.lock();
        let context = &mut Context::from_waker(waker);
        let (until, mut weight) = (since.front().map(|oldest| *oldest + TURN_SPAN), 0);
        while let Poll::Ready(Some(more)) = actions.poll_next_unpin(context) {
            since.pop_front();
            weight += more;
            let has_later = since.len() >= TURN_WEIGHT_MIN && since.front().copied() > until;
            if weight >= TURN_WEIGHT_MAX || weight >= TURN_WEIGHT_MIN && has_later {
                return true;
            }
        }
        while tasks.poll_next_unpin(context) == Poll::Ready(Some(())) {}
        false
    }
}

impl Drop for Work {
    fn drop(&mut self) {
        let left = std::mem::take(&mut self.actions);
        if let (false, Ok(runtime)) = (left.is_empty(), Handle::try_current()) {
            runtime.spawn(left.count());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::sync::oneshot;

    type Done = Arc<Mutex<Vec<usize>>>;

    /// Actions that came at these milliseconds, and then a subscription that adds a zero. Each adds its number.
    fn socket(times: &[u64]) -> (Running, Vec<oneshot::Sender<()>>, Done) {
        let (running, done, start) =
            (Running::new(Waker::noop().clone()), Done::default(), Instant::now());
        let mut answers = Vec::new();
        for (number, time) in (1..).zip(times.iter().map(Some)).chain([(0, None)]) {
            let ((answer, answered), done) = (oneshot::channel(), done.clone());
            let told = answered.map(move |_| done.lock().push(number));
            match time {
                Some(ms) => running.act(start + Duration::from_millis(*ms), told.map(|()| 1)),
                None => running.tasks().add(told),
            }
            answers.push(answer);
        }
        (running, answers, done)
    }

    fn turns(times: &[u64]) -> Vec<Vec<usize>> {
        let ((running, answers, done), mut turns) = (socket(times), Vec::new());
        drop(answers);
        loop {
            let has_more = running.advance();
            turns.push(std::mem::take(&mut *done.lock()));
            if !has_more {
                return turns;
            }
        }
    }

    #[test]
    fn a_small_makers_block_takes_one_turn_and_a_large_ones_goes_oldest_first() {
        assert_eq!(turns(&[0, 30, 60, 90]), [[1, 2, 3, 4, 0]]);
        let large = turns(&Vec::from_iter(0..100));
        assert_eq!(large.concat(), Vec::from_iter((1..=100).chain([0])));
        assert_eq!(Vec::from_iter(large.iter().map(Vec::len)), [9, 9, 9, 9, 9, 9, 9, 9, 9, 9, 11]);
        assert_eq!(turns(&[0; 100])[0].len(), TURN_WEIGHT_MAX);
    }

    #[tokio::test(start_paused = true)]
    async fn actions_take_no_task_and_outlive_their_socket_but_its_subscriptions_do_not() {
        let (running, answers, done) = socket(&[0; 1_000]);
        assert_eq!(Handle::current().metrics().num_alive_tasks(), 0);
        drop((running, answers));
        tokio::time::sleep(Duration::from_secs(1)).await;
        done.lock().sort_unstable();
        assert!(done.lock().iter().copied().eq(1..=1_000));
    }
}
