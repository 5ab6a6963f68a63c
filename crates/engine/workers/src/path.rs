//! Measures the lead's *critical path*: how long its work would take if every thread had a core.
//!
//! That is the lead's own CPU time, with the tasks of each [`crate::Workers::each`] dealt onto free cores. So it
//! hardly depends on what else the machine does. Only a thread that calls [`record`] reads any clock.

use parking_lot::Mutex;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

/// Gives the calling thread's CPU time.
pub type Clock = fn() -> Duration;

/// The path of each stage, without that of the stages inside it.
pub type Stages = BTreeMap<&'static str, Duration>;

struct Recorder {
    clock: Clock,
    stage: &'static str,
    /// The clock's reading up to which all is counted.
    counted: Duration,
    stages: Stages,
    total: Duration,
}

thread_local! {
    static RECORDER: RefCell<Option<Recorder>> = const { RefCell::new(None) };
}

impl Recorder {
    fn add(&mut self, time: Duration) {
        *self.stages.entry(self.stage).or_default() += time;
        self.total += time;
    }
}

/// Counts the time up to now, and then acts, if this thread records.
fn update<T>(act: impl FnOnce(&mut Recorder) -> T) -> Option<T> {
    RECORDER.with_borrow_mut(|recorder| {
        let recorder = recorder.as_mut()?;
        let before = std::mem::replace(&mut recorder.counted, (recorder.clock)());
        recorder.add(recorder.counted - before);
        Some(act(recorder))
    })
}

/// Records the calling thread's path from now on. Time outside any stage is `other`.
pub fn record(clock: Clock) {
    let (stages, total) = Default::default();
    RECORDER.set(Some(Recorder { clock, stage: "other", counted: clock(), stages, total }));
}

/// The whole path so far.
pub fn total() -> Duration {
    update(|recorder| recorder.total).unwrap_or_default()
}

/// The path since the last call.
pub fn take() -> Stages {
    update(|recorder| std::mem::take(&mut recorder.stages)).unwrap_or_default()
}

/// Holds the name of the stage around it.
#[must_use]
pub struct Stage(Option<&'static str>);

/// Begins a stage, which lasts until the result is dropped.
pub fn stage(name: &'static str) -> Stage {
    Stage(update(|recorder| std::mem::replace(&mut recorder.stage, name)))
}

impl Drop for Stage {
    fn drop(&mut self) {
        if let Some(outer) = self.0 {
            update(|recorder| recorder.stage = outer);
        }
    }
}

/// Tasks that threads share. Meanwhile, the lead is taken not to record.
pub(crate) struct Round {
    clock: Clock,
    tasks: Mutex<Vec<Duration>>,
}

impl Round {
    /// Has `share` run all tasks, each through [`Round::time`] if this thread records.
    pub fn run(threads: usize, share: impl FnOnce(Option<&Self>)) {
        update(|_| ());
        let Some(mut recorder) = RECORDER.take() else { return share(None) };
        let round = Self { clock: recorder.clock, tasks: Mutex::default() };
        share(Some(&round));
        recorder.add(dealt(round.tasks.into_inner(), threads));
        recorder.counted = (recorder.clock)();
        RECORDER.set(Some(recorder));
    }

    pub fn time(&self, task: impl FnOnce()) {
        let began = (self.clock)();
        task();
        let took = (self.clock)() - began;
        self.tasks.lock().push(took);
    }
}

/// When the last core would finish, if the longest task that is left always went to the first free one.
fn dealt(mut tasks: Vec<Duration>, cores: usize) -> Duration {
    tasks.sort_unstable();
    let mut ends = vec![Duration::ZERO; cores];
    for task in tasks.into_iter().rev() {
        *ends.iter_mut().min().expect("there is a core") += task;
    }
    ends.into_iter().max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Workers;
    use std::cell::Cell;

    thread_local! {
        static WORKED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    }

    fn work(ms: u64) {
        WORKED.set(WORKED.get() + Duration::from_millis(ms));
    }

    #[test]
    fn shared_tasks_count_as_dealt_onto_free_cores_whichever_threads_run_them() {
        let workers = Workers::pool(2.try_into().unwrap(), || ()).unwrap();
        let stages = workers.lead(|| {
            record(|| WORKED.get());
            work(1);
            let _outer = stage("outer");
            work(2);
            {
                let _inner = stage("inner");
                workers.each([10, 30, 15], work);
            }
            work(4);
            take()
        });
        let ms = Vec::from_iter(stages.into_iter().map(|(name, it)| (name, it.as_millis())));
        assert_eq!(ms, [("inner", 30), ("other", 1), ("outer", 6)]);
    }
}
