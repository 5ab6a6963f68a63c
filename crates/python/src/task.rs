//! How work on the client's threads gets its outcome to Python, which blocks or runs an event loop.

use crate::failure::{Failure, Kind};
use crate::json;
use parking_lot::{Condvar, Mutex};
use pyo3::prelude::*;
use std::io::{Read, Write};
use std::os::{fd::AsRawFd, unix::net::UnixStream};
use std::{sync::Arc, time::Duration};

/// A value's JSON, or why there is none.
pub type Outcome = Result<String, Failure>;

#[derive(Default)]
struct State {
    /// Only the newest counts, so an answer replaces a doubt that nobody has looked at.
    outcome: Option<Outcome>,
    /// Whom to tell of the next outcome, and the number that they know this task by.
    listeners: Vec<(Arc<Rings>, u64)>,
}

#[derive(Default)]
struct Slot {
    state: Mutex<State>,
    filled: Condvar,
}

impl Slot {
    fn fill(&self, outcome: Outcome) {
        let mut state = self.state.lock();
        state.outcome = Some(outcome);
        state.listeners.drain(..).for_each(|(rings, number)| rings.ring(number));
        self.filled.notify_all();
    }
}

/// The working end of a [`Task`].
pub struct Reporter {
    slot: Arc<Slot>,
    /// The outcome if the work is dropped, because its client was closed.
    unfinished: Option<fn() -> Failure>,
}

impl Reporter {
    /// Tells of a failure that an outcome will follow.
    pub fn meanwhile(&self, failure: Failure) {
        self.slot.fill(Err(failure));
    }

    /// Changes the outcome of work that is dropped.
    pub fn if_unfinished(mut self, failure: fn() -> Failure) -> Self {
        self.unfinished = Some(failure);
        self
    }

    pub fn finish(mut self, outcome: Outcome) {
        self.unfinished = None;
        self.slot.fill(outcome);
    }
}

impl Drop for Reporter {
    fn drop(&mut self) {
        if let Some(failure) = self.unfinished {
            self.slot.fill(Err(failure()));
        }
    }
}

/// Work that goes on whether or not anybody waits for it.
#[pyclass(frozen)]
pub struct Task(Arc<Slot>);

impl Task {
    pub fn new(unfinished: fn() -> Failure) -> (Self, Reporter) {
        let slot = Arc::<Slot>::default();
        (Self(slot.clone()), Reporter { slot, unfinished: Some(unfinished) })
    }
}

#[pymethods]
impl Task {
    /// The outcome if there is one: whether it is a value, and the JSON of that or of the failure. A doubt
    /// that an answer will follow is given only once.
    fn outcome(&self) -> Option<(bool, String)> {
        let outcome = &mut self.0.state.lock().outcome;
        let given = match outcome.as_ref()? {
            Ok(value) => (true, value.clone()),
            Err(failure) => (false, json::write(failure)),
        };
        outcome.take_if(|it| it.as_ref().is_err_and(|why| why.kind == Kind::InDoubtSoFar));
        Some(given)
    }

    /// Blocks, without the GIL, until there is an outcome or the time is up.
    fn wait(&self, py: Python, seconds: f64) -> PyResult<()> {
        let patience = Duration::try_from_secs_f64(seconds).map_err(json::bad_input)?;
        py.detach(|| {
            let mut state = self.0.state.lock();
            self.0.filled.wait_while_for(&mut state, |it| it.outcome.is_none(), patience);
        });
        Ok(())
    }

    /// Has the bell ring once with this number, when there is an outcome.
    fn ring_when_ready(&self, bell: &Bell, number: u64) {
        let mut state = self.0.state.lock();
        if state.outcome.is_some() {
            return bell.rings.ring(number);
        }
        state.listeners.push((bell.rings.clone(), number));
    }
}

struct Rings {
    numbers: Mutex<Vec<u64>>,
    /// Has sent one unread byte just while there are numbers.
    writer: UnixStream,
    reader: UnixStream,
}

impl Rings {
    fn ring(&self, number: u64) {
        let mut numbers = self.numbers.lock();
        if numbers.is_empty() {
            _ = (&self.writer).write_all(&[0]);
        }
        numbers.push(number);
    }
}

/// Wakes an event loop through a socket, once for all the tasks that finish together.
#[pyclass(frozen)]
pub struct Bell {
    rings: Arc<Rings>,
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> PyResult<Self> {
        let (writer, reader) = UnixStream::pair()?;
        Ok(Self { rings: Arc::new(Rings { numbers: Mutex::default(), writer, reader }) })
    }

    fn fileno(&self) -> i32 {
        self.rings.reader.as_raw_fd()
    }

    /// Takes the numbers that have rung.
    fn take(&self) -> PyResult<Vec<u64>> {
        let mut numbers = self.rings.numbers.lock();
        if !numbers.is_empty() {
            (&self.rings.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut numbers))
    }
}
