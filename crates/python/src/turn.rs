//! A request's way from its place in the line to the session.

use crate::calls::Prepared;
use crate::connection::{Threads, closed_in_doubt};
use crate::json::{self, bad_input};
use crate::task::{Reporter, Task};
use crate::{failure::Failure, line::Place, requests};
use kestrel_client::Client;
use kestrel_types::{Millis, Op};
use parking_lot::Mutex;
use pyo3::{exceptions::PyRuntimeError, prelude::*};

/// The place of one request, which holds up all later ones until it is sent or given up.
#[pyclass(frozen)]
pub struct Turn {
    place: Mutex<Option<Place>>,
    threads: Threads,
    client: Client,
    /// The venue's time when the request was made.
    made: Millis,
}

impl Turn {
    pub fn new(place: Place, threads: Threads, client: Client) -> Self {
        Self { place: Some(place).into(), threads, made: client.venue_time(), client }
    }

    fn take(&self) -> PyResult<Place> {
        self.place.lock().take().ok_or_else(|| PyRuntimeError::new_err("its turn is over"))
    }

    /// Starts a request in its turn. `start` itself must hand it to the session.
    fn request<F: Future<Output = ()> + Send + 'static>(
        &self,
        start: impl FnOnce(Client, Reporter) -> F + Send + 'static,
    ) -> PyResult<Task> {
        let (threads, client) = (self.threads.clone(), self.client.clone());
        let (place, (task, reporter)) = (self.take()?, Task::new(closed_in_doubt));
        place.then(move || threads.start_request(client, reporter, start));
        Ok(task)
    }
}

#[pymethods]
impl Turn {
    fn submit(&self, ops: &str, expires_in_ms: Option<u32>) -> PyResult<Task> {
        let ops = json::read::<Vec<Op>>(ops)?;
        requests::check(&ops).map_err(bad_input)?;
        let expires = expires_in_ms.map(|span| self.made + Millis(span.into()));
        let expires = expires.or_else(|| self.client.usual_expiry(&ops));
        self.request(move |client, reporter| {
            let pending = client.submit(ops, expires);
            async move {
                let answer = requests::answer(pending, &reporter).await;
                reporter.finish(answer.map(requests::ack_json));
            }
        })
    }

    fn lease(&self, lease: &str) -> PyResult<Task> {
        let lease = json::read(lease)?;
        self.request(|client, reporter| {
            let answer = client.cancel_on_disconnect(lease);
            async move {
                let answer = answer.await.map(requests::ack_json);
                reporter.finish(answer.map_err(|it| Failure::of_request(it).for_good()));
            }
        })
    }

    fn call(&self, call: &str, args: Option<&str>) -> PyResult<Task> {
        let (call, args) = (json::read(call)?, args.map(json::read).transpose()?);
        let (threads, client) = (self.threads.clone(), self.client.clone());
        let (place, (task, reporter)) = (self.take()?, Task::new(crate::connection::closed));
        self.threads.handle.spawn(async move {
            let prepared = match Prepared::new(&client, call, args).await {
                Ok(prepared) => prepared,
                Err(failure) => return reporter.finish(Err(failure)),
            };
            let reporter = reporter.if_unfinished(closed_in_doubt);
            place.then(move || {
                threads.start_request(client, reporter, |it, to| prepared.run(it, to))
            });
        });
        Ok(task)
    }

    /// Lets the later requests go ahead, if this one has not been sent.
    fn give_up(&self) {
        _ = self.take();
    }
}
