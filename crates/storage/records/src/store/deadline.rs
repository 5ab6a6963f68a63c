//! Gives a store's requests a time limit. A network volume whose server is gone ends none, and a bucket only late.

use parking_lot::Mutex;
use std::io::{Error, ErrorKind, Result};
use std::sync::{Arc, mpsc};
use std::{thread::JoinHandle, time::Duration};

/// That of one store. Its clones know of the same requests.
#[derive(Clone)]
pub struct Deadline {
    patience: Duration,
    /// The requests that have been given up.
    hung: Arc<Mutex<Vec<JoinHandle<()>>>>,
}

impl Deadline {
    pub fn new(patience: Duration) -> Self {
        Self { patience, hung: Arc::default() }
    }

    /// Makes a request on a thread of its own. While one hangs, all others fail at once. So nobody waits twice, and no
    /// later write can be overtaken by that one.
    pub fn run<T: Send + 'static>(
        &self,
        request: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let silence = || Error::new(ErrorKind::TimedOut, "it does not answer");
        self.hung.lock().retain(|it| !it.is_finished());
        if !self.hung.lock().is_empty() {
            return Err(silence());
        }
        let (answers, answer) = mpsc::channel();
        let thread = std::thread::Builder::new().name("store".into());
        let thread = thread.spawn(move || _ = answers.send(request()))?;
        answer.recv_timeout(self.patience).unwrap_or_else(|_| {
            self.hung.lock().push(thread);
            Err(silence())
        })
    }
}
