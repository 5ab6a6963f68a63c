//! The threads that share the engine's work.
//!
//! The engine cuts each stage into tasks whose results do not depend on their order, and hands them to
//! [`Workers`]. The thread that does so, the *lead*, works on them too. A task must never wait for another
//! task to start, because there may be only one thread.

pub mod path;
mod pool;
#[cfg(target_os = "linux")]
mod seats;

use std::cell::RefCell;
use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;

use parking_lot::Mutex;
use pool::{Pool, PoolScope};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Waking a thread and moving data to its core costs about as much as this many operations.
const OPERATIONS_A_THREAD: usize = 256;

/// Runs tasks. Clones share the same threads, and the default is [`Workers::INLINE`].
#[derive(Clone, Debug, Default)]
pub struct Workers(Kind);

#[derive(Clone, Debug, Default)]
enum Kind {
    #[default]
    Inline,
    Resting(Rest),
    Shuffled(Arc<Mutex<ChaCha8Rng>>),
    Pool(Threads),
}

#[derive(Clone)]
struct Rest(Arc<dyn Fn() + Send + Sync>);

impl std::fmt::Debug for Rest {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("Rest")
    }
}

#[derive(Clone, Debug)]
struct Threads {
    pool: Arc<Pool>,
    /// How many of its threads to use.
    threads: usize,
    operations_a_thread: usize,
}

impl Workers {
    /// Runs every task on the calling thread, in order.
    pub const INLINE: Self = Self(Kind::Inline);

    /// Runs every task on the calling thread, in an order that `seed` decides. For tests and the simulator.
    pub fn shuffled(seed: u64) -> Self {
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self(Kind::Shuffled(Arc::new(Mutex::new(random))))
    }

    /// Runs every task on the calling thread, in order, and calls `rest` before each of a list. That may sleep.
    pub fn resting(rest: Arc<dyn Fn() + Send + Sync>) -> Self {
        Self(Kind::Resting(Rest(rest)))
    }

    /// A pool of `threads`, the lead among them, which sleep when idle. Each calls `on_start` first.
    /// With one thread, there is no pool.
    pub fn pool(
        threads: NonZeroUsize,
        on_start: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        Self::named_pool(["executor", "worker"], threads, on_start)
    }

    /// The same, with other names for the lead's thread and for the rest.
    pub fn named_pool(
        names: [&'static str; 2],
        threads: NonZeroUsize,
        on_start: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        if threads.get() == 1 {
            return Ok(Self::INLINE);
        }
        let pool = Pool::new(names, threads.get(), on_start)?;
        Ok(Self(Kind::Pool(Threads {
            pool: pool.into(),
            threads: threads.get(),
            operations_a_thread: OPERATIONS_A_THREAD,
        })))
    }

    /// Runs `lead` on the pool's first thread. A lead outside the pool gets the same results, but has to
    /// wait for sleeping threads to wake even when it has done all their tasks itself.
    pub fn lead<R: Send>(&self, lead: impl FnOnce() -> R + Send) -> R {
        match &self.0 {
            Kind::Pool(Threads { pool, .. }) => pool.lead(lead),
            Kind::Inline | Kind::Resting(_) | Kind::Shuffled(_) => lead(),
        }
    }

    /// How many tasks can run at once.
    pub fn threads(&self) -> usize {
        match self.0 {
            Kind::Pool(Threads { threads, .. }) => threads,
            Kind::Inline | Kind::Resting(_) | Kind::Shuffled(_) => 1,
        }
    }

    /// Whether every task runs on the calling thread, in order.
    pub fn is_inline(&self) -> bool {
        matches!(self.0, Kind::Inline)
    }

    /// As many of these workers as are worth waking for so many operations of about 200 ns each.
    pub fn for_operations(&self, operations: usize) -> Self {
        let Kind::Pool(pool) = &self.0 else { return self.clone() };
        match operations.checked_div(pool.operations_a_thread).unwrap_or(usize::MAX) {
            0 | 1 => Self::INLINE,
            worth => Self(Kind::Pool(Threads { threads: worth.min(pool.threads), ..pool.clone() })),
        }
    }

    /// The same workers, woken however little there is to do. For tests.
    pub fn eager(mut self) -> Self {
        if let Kind::Pool(pool) = &mut self.0 {
            pool.operations_a_thread = 0;
        }
        self
    }

    /// Runs every task, and returns when all are done.
    ///
    /// The lead begins with the first task. Each other thread begins at the same place in the list every
    /// time, so a shard tends to stay in one core's cache, and then takes whatever is left.
    pub fn each<T: Send>(&self, tasks: impl IntoIterator<Item = T>, run: impl Fn(T) + Sync) {
        match &self.0 {
            Kind::Inline => tasks.into_iter().for_each(run),
            Kind::Resting(Rest(rest)) => tasks.into_iter().for_each(|task| {
                rest();
                run(task);
            }),
            Kind::Shuffled(random) => {
                let mut tasks = Vec::from_iter(tasks);
                tasks.shuffle(&mut *random.lock());
                tasks.into_iter().for_each(run);
            }
            Kind::Pool(Threads { pool, threads, .. }) => {
                let tasks = Vec::from_iter(tasks.into_iter().map(|task| Mutex::new(Some(task))));
                path::Round::run(*threads, |round| {
                    share(pool, *threads, tasks.len(), &|index| {
                        let Some(task) = tasks[index].lock().take() else { return };
                        match round {
                            Some(round) => round.time(|| run(task)),
                            None => run(task),
                        }
                    });
                });
            }
        }
    }

    /// Like [`Self::each`], and returns the results in the order of the tasks.
    pub fn map<T: Send, R: Send>(
        &self,
        tasks: impl IntoIterator<Item = T>,
        run: impl Fn(T) -> R + Sync,
    ) -> Vec<R> {
        let tasks = Vec::from_iter(tasks);
        let mut results = Vec::from_iter(tasks.iter().map(|_| None));
        self.each(tasks.into_iter().zip(&mut results), |(task, result)| {
            *result = Some(run(task));
        });
        results.into_iter().flatten().collect()
    }

    /// Runs `lead` on this thread. The tasks that it spawns run beside it, and are done when this returns.
    pub fn scope<'env, R>(&self, lead: impl FnOnce(&Scope<'_, 'env>) -> R) -> R {
        match &self.0 {
            Kind::Inline | Kind::Resting(_) => lead(&Scope(Spawner::Inline)),
            Kind::Shuffled(random) => {
                let late = RefCell::default();
                let result = lead(&Scope(Spawner::Shuffled(random, &late)));
                self.each(late.into_inner(), |task| task());
                result
            }
            Kind::Pool(Threads { pool, .. }) => {
                pool.scope(|scope| lead(&Scope(Spawner::Pool(scope))))
            }
        }
    }
}

/// Has `threads` of the pool each offer every index below `count` to `take`.
fn share(pool: &Pool, threads: usize, count: usize, take: &(dyn Fn(usize) + Sync)) {
    let work = || {
        let first = pool.own_place() * count / pool.size();
        let end = ((pool.own_place() + 1) * count).div_ceil(pool.size());
        // Others' tasks are taken from the back, where their owners come last.
        (first..end).chain((0..first).rev()).chain((end..count).rev()).for_each(take);
    };
    pool.scope(|scope| {
        for _ in 1..threads.min(count) {
            scope.spawn(work);
        }
        work();
    });
}

/// Lets the lead of [`Workers::scope`] start tasks as it goes.
pub struct Scope<'a, 'env>(Spawner<'a, 'env>);

type Task<'env> = Box<dyn FnOnce() + Send + 'env>;

enum Spawner<'a, 'env> {
    Inline,
    Shuffled(&'a Mutex<ChaCha8Rng>, &'a RefCell<Vec<Task<'env>>>),
    Pool(PoolScope<'a, 'env>),
}

impl<'env> Scope<'_, 'env> {
    /// Has `task` run at some time before the scope ends. It, or an earlier one, may run inside this call,
    /// so the caller must hold no lock that a task waits for.
    pub fn spawn(&self, task: impl FnOnce() + Send + 'env) {
        match &self.0 {
            Spawner::Inline => task(),
            Spawner::Shuffled(random, late) => {
                let mut late = late.borrow_mut();
                late.push(Box::new(task));
                let chosen = random.lock().random_range(0..2 * late.len());
                if chosen < late.len() {
                    late.swap_remove(chosen)();
                }
            }
            Spawner::Pool(scope) => scope.spawn(task),
        }
    }
}
