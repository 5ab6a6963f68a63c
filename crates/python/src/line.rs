//! Keeps requests in the order in which they were made, although some must wait for a schema or a new market.

use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};

type Step = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Waiting {
    /// The number of the first place.
    first: usize,
    /// None for a place whose request is not ready.
    steps: VecDeque<Option<Step>>,
}

#[derive(Clone, Default)]
pub struct Line(Arc<Mutex<Waiting>>);

impl Line {
    pub fn join(&self) -> Place {
        let mut waiting = self.0.lock();
        let number = waiting.first + waiting.steps.len();
        waiting.steps.push_back(None);
        Place { line: self.clone(), number, step: None }
    }
}

/// It holds up the later places until it is used or dropped.
pub struct Place {
    line: Line,
    number: usize,
    step: Option<Step>,
}

impl Place {
    /// Runs `step` once all earlier places are done, which is at once if they are. It must not use the line.
    pub fn then(mut self, step: impl FnOnce() + Send + 'static) {
        self.step = Some(Box::new(step));
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let Waiting { first, steps } = &mut *self.line.0.lock();
        steps[self.number - *first] = Some(self.step.take().unwrap_or_else(|| Box::new(|| ())));
        while let Some(step) = steps.pop_front_if(|it| it.is_some()).flatten() {
            *first += 1;
            step();
        }
    }
}
