//! Rayon's threads and queues, without its way of waiting.
//!
//! An idle thread of rayon's calls `sched_yield` 32 times before it sleeps. On a busy host each call can
//! give its core away for milliseconds, and no wake-up reaches it meanwhile. So while the pool has a lead,
//! the other threads sleep on a condition variable here, and so does the lead when it waits for them.

use rayon_core::{ThreadPool, ThreadPoolBuilder, Yield};
use std::cell::{Cell, RefCell};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, Thread};

/// Before it sleeps, the lead looks so often for the last tasks to end. That takes about 0.1 ms, as waking it would.
const LEAD_LOOKS: usize = 4_096;
/// Any other thread looks so often for the next task. On a busy host, that is time which others need.
const WORKER_LOOKS: usize = 512;

thread_local! {
    /// Whether this thread is inside [`Pool::serve`].
    static IS_SERVING: Cell<bool> = const { Cell::new(false) };
    /// The scopes in which it counts as running, until rayon has noted that its task is done.
    static COUNTED_IN: RefCell<Vec<Arc<Running>>> = const { RefCell::new(Vec::new()) };
}

#[derive(Debug)]
pub(crate) struct Pool {
    threads: ThreadPool,
    calls: Mutex<Calls>,
    /// Whether any are due, for a look without the lock.
    has_calls: AtomicBool,
    called: Condvar,
    #[cfg(target_os = "linux")]
    seats: crate::seats::Seats,
}

#[derive(Debug, Default)]
struct Calls {
    /// How many threads should look for tasks.
    due: usize,
    asleep: usize,
    is_over: bool,
}

/// How many of a scope's tasks other threads are running.
struct Running {
    tasks: AtomicUsize,
    lead: Thread,
}

impl Pool {
    pub fn new(
        [lead, other]: [&'static str; 2],
        threads: usize,
        on_start: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let name = move |index| if index == 0 { lead.into() } else { format!("{other}-{index}") };
        let threads = ThreadPoolBuilder::new()
            .num_threads(threads)
            .stack_size(8 << 20)
            .thread_name(name)
            .start_handler(move |_| on_start())
            .build()
            .map_err(io::Error::other)?;
        Ok(Self {
            threads,
            calls: Mutex::default(),
            has_calls: false.into(),
            called: Condvar::new(),
            #[cfg(target_os = "linux")]
            seats: <_>::default(),
        })
    }

    pub fn size(&self) -> usize {
        self.threads.current_num_threads()
    }

    /// The calling thread's place in the pool. The lead's is 0.
    pub fn own_place(&self) -> usize {
        self.threads.current_thread_index().unwrap_or(0)
    }

    fn calls(&self) -> MutexGuard<'_, Calls> {
        self.calls.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn lead<R: Send>(&self, lead: impl FnOnce() -> R + Send) -> R {
        /// Lets the other threads go, even if the lead panics.
        struct Leading<'a>(&'a Pool);
        impl Drop for Leading<'_> {
            fn drop(&mut self) {
                self.0.calls().is_over = true;
                self.0.called.notify_all();
            }
        }
        self.calls().is_over = false;
        let lead = parking_lot::Mutex::new(Some(lead));
        let mut results = self.threads.broadcast(|thread| {
            if thread.index() > 0 {
                self.serve();
                return None;
            }
            let (_leading, lead) = (Leading(self), lead.lock().take());
            lead.map(|lead| lead())
        });
        results.swap_remove(0).expect("the first thread has run it")
    }

    fn serve(&self) {
        IS_SERVING.set(true);
        #[cfg(target_os = "linux")]
        self.seats.join(self.own_place());
        while self.await_call() {
            while rayon_core::yield_now() == Some(Yield::Executed) {
                while let Some(running) = COUNTED_IN.with_borrow_mut(Vec::pop) {
                    if running.tasks.fetch_sub(1, Ordering::Release) == 1 {
                        running.lead.unpark();
                    }
                }
            }
        }
        IS_SERVING.set(false);
    }

    /// False once the lead has ended.
    fn await_call(&self) -> bool {
        (0..WORKER_LOOKS)
            .take_while(|_| !self.has_calls.load(Ordering::Relaxed))
            .for_each(|_| std::hint::spin_loop());
        let mut calls = self.calls();
        calls.asleep += 1;
        let woken = self.called.wait_while(calls, |calls| calls.due == 0 && !calls.is_over);
        let mut calls = woken.unwrap_or_else(PoisonError::into_inner);
        calls.asleep -= 1;
        calls.due = calls.due.saturating_sub(1);
        self.has_calls.store(calls.due > 0, Ordering::Relaxed);
        let (others, goes_on) = (calls.due.min(calls.asleep), !calls.is_over);
        drop(calls);
        (0..others).for_each(|_| self.called.notify_one());
        goes_on
    }

    /// A wake-up takes its caller several microseconds. So it wakes only the first thread, which wakes the others.
    fn call(&self) {
        let mut calls = self.calls();
        let must_wake = calls.asleep > 0 && calls.due == 0;
        calls.due = (calls.due + 1).min(self.size());
        self.has_calls.store(true, Ordering::Relaxed);
        drop(calls);
        if must_wake {
            self.called.notify_one();
        }
    }

    pub fn scope<'env, R>(&self, lead: impl FnOnce(PoolScope<'_, 'env>) -> R) -> R {
        #[cfg(target_os = "linux")]
        if self.threads.current_thread_index() == Some(0) {
            self.seats.make_way(self.size());
        }
        let running = Arc::new(Running { tasks: AtomicUsize::new(0), lead: thread::current() });
        self.threads.in_place_scope(|scope| {
            let result = lead(PoolScope { pool: self, scope, running: &running });
            // A task that shares out its own work is counted until it ends, so it must wait as rayon does.
            if !IS_SERVING.get() {
                while self.threads.yield_local() == Some(Yield::Executed) {}
                for look in (0..).take_while(|_| running.tasks.load(Ordering::Acquire) > 0) {
                    if look < LEAD_LOOKS { std::hint::spin_loop() } else { thread::park() }
                }
            }
            result
        })
    }
}

pub(crate) struct PoolScope<'a, 'env> {
    pool: &'a Pool,
    scope: &'a rayon_core::Scope<'env>,
    running: &'a Arc<Running>,
}

impl<'env> PoolScope<'_, 'env> {
    pub fn spawn(&self, task: impl FnOnce() + Send + 'env) {
        let running = Arc::clone(self.running);
        self.scope.spawn(move |_| {
            if IS_SERVING.get() {
                running.tasks.fetch_add(1, Ordering::Relaxed);
                COUNTED_IN.with_borrow_mut(|scopes| scopes.push(running));
            }
            task();
        });
        self.pool.call();
    }
}
