//! A socket's unanswered actions. They run in its reader's task, so a block wakes that once for all.

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, future::BoxFuture};
use parking_lot::Mutex;
use std::task::{Context, Poll};
use std::{pin::pin, sync::Arc};
use tokio::{runtime::Handle, task::coop::unconstrained};

/// After so many answers, other sockets get their turn, and these are written.
const ANSWERS_PER_TURN: usize = 64;

#[derive(Clone, Default)]
pub struct Running(Arc<Actions>);

#[derive(Default)]
struct Actions(Mutex<FuturesUnordered<BoxFuture<'static, ()>>>);

impl Running {
    /// Call it only from the reader. An action runs to its end, even if that stops.
    pub fn add(&self, action: impl Future<Output = ()> + Send + 'static) {
        self.0.0.lock().push(action.boxed());
    }

    /// Runs the actions whenever `reader` waits.
    pub async fn beside<T>(self, reader: impl Future<Output = T>) -> T {
        let mut reader = pin!(reader);
        std::future::poll_fn(|context| {
            let read = reader.as_mut().poll(context);
            self.take_turn(context);
            read
        })
        .await
    }

    fn take_turn(&self, context: &mut Context) {
        let mut actions = self.0.0.lock();
        for _ in 0..ANSWERS_PER_TURN {
            // Once the task's budget was spent, every action that is ready would be polled in vain.
            if unconstrained(actions.next()).poll_unpin(context) != Poll::Ready(Some(())) {
                return;
            }
        }
        context.waker().wake_by_ref();
    }
}

impl Drop for Actions {
    fn drop(&mut self) {
        let left = std::mem::take(self.0.get_mut());
        if let (false, Ok(runtime)) = (left.is_empty(), Handle::try_current()) {
            runtime.spawn(left.count());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{future::pending, time::Duration};
    use tokio::{sync::oneshot, time::sleep};

    #[tokio::test(start_paused = true)]
    async fn a_thousand_actions_take_one_task_and_outlive_their_reader() {
        let (mut answers, awaited): (Vec<_>, Vec<_>) =
            (0..1_000).map(|_| oneshot::channel::<()>()).unzip();
        let (running, done) = (Running::default(), Arc::new(Mutex::new(Vec::new())));
        let noted = done.clone();
        let reader = tokio::spawn(running.clone().beside(async move {
            for (number, answer) in awaited.into_iter().enumerate() {
                let noted = noted.clone();
                running.add(answer.map(move |_| noted.lock().push(number)));
            }
            pending::<()>().await
        }));
        let settle = || sleep(Duration::from_secs(1));
        settle().await;
        assert_eq!(Handle::current().metrics().num_alive_tasks(), 1);
        answers.drain(..500);
        settle().await;
        assert_eq!(*done.lock(), Vec::from_iter(0..500));
        reader.abort();
        settle().await;
        answers.clear();
        settle().await;
        assert_eq!(done.lock().len(), 1_000);
    }
}
