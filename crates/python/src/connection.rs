//! A client and the threads that it runs on.

use crate::failure::{Failure, Kind};
use crate::feeds::{Feed, Source};
use crate::json::{self, bad_input};
use crate::task::{Outcome, Reporter, Task};
use crate::{calls::Prepared, line::Line, turn::Turn};
use kestrel_client::{Client, ClientError, Options, RecordCursor};
use kestrel_net::{ClusterConfig, KeyFile};
use kestrel_types::*;
use parking_lot::Mutex;
use pyo3::{exceptions::PyRuntimeError, prelude::*};
use std::sync::{Arc, OnceLock};
use std::{path::PathBuf, time::Duration};
use tokio::runtime::{Builder, Handle, Runtime};

/// A stream that is catching up leaves the other thread to requests and leases.
const THREADS: usize = 2;

pub fn closed() -> Failure {
    Failure::new(Kind::SessionEnded, "closed", "the client is closed")
}

pub fn closed_in_doubt() -> Failure {
    Failure::new(Kind::InDoubt, "closed", "in doubt: the client was closed before the answer")
}

/// For a forked process: the descriptors of its parent's connections.
#[pyfunction]
pub fn take_inherited_connections() -> Vec<i32> {
    kestrel_client::take_inherited_connections()
}

/// What a connection's work runs on, until it is closed.
#[derive(Clone)]
pub struct Threads {
    runtime: Arc<Mutex<Option<Runtime>>>,
    pub handle: Handle,
}

impl Threads {
    /// Starts what may change the venue. Once the client is closed or its session has ended, it starts
    /// nothing, so the outcome is in no doubt.
    pub fn start_request<F: Future<Output = ()> + Send + 'static>(
        &self,
        client: Client,
        reporter: Reporter,
        start: impl FnOnce(Client, Reporter) -> F,
    ) {
        match (&*self.runtime.lock(), client.why_ended()) {
            (None, _) => reporter.finish(Err(closed())),
            (_, Some(why)) => reporter.finish(Err(why.into())),
            (Some(runtime), None) => drop(runtime.spawn(start(client, reporter))),
        }
    }
}

/// One session with a venue. Every method returns at once.
#[pyclass(frozen)]
pub struct Connection {
    threads: Threads,
    line: Line,
    client: Arc<OnceLock<Client>>,
    /// A forked process has none of the threads.
    process: u32,
}

impl Connection {
    fn client(&self) -> PyResult<Client> {
        if self.process != std::process::id() {
            return Err(PyRuntimeError::new_err("a forked process needs a client of its own"));
        }
        self.client.get().cloned().ok_or_else(|| PyRuntimeError::new_err("it has not logged on"))
    }

    fn spawn(&self, work: impl Future<Output = Outcome> + Send + 'static) -> Task {
        let (task, reporter) = Task::new(closed);
        self.threads.handle.spawn(async move { reporter.finish(work.await) });
        task
    }

    fn read<T: serde::Serialize, F: Future<Output = Result<T, ClientError>> + Send + 'static>(
        &self,
        read: impl FnOnce(Client) -> F,
    ) -> PyResult<Task> {
        let read = read(self.client()?);
        Ok(self.spawn(async move { Ok(json::write(&read.await?)) }))
    }
}

#[pymethods]
impl Connection {
    #[new]
    fn new() -> PyResult<Self> {
        let mut builder = Builder::new_multi_thread();
        let runtime =
            builder.worker_threads(THREADS).thread_name("kestrel").enable_all().build()?;
        let (handle, process) = (runtime.handle().clone(), std::process::id());
        let threads = Threads { runtime: Arc::new(Some(runtime).into()), handle };
        Ok(Self { threads, line: Line::default(), client: Arc::default(), process })
    }

    /// Gives the key's account and role, or null for a guest.
    fn log_on(
        &self,
        cluster: PathBuf,
        key: Option<PathBuf>,
        account: Option<u32>,
        gateway: Option<u32>,
        timeout_ms: u32,
    ) -> PyResult<Task> {
        let with_causes = |error| bad_input(format!("{error:#}"));
        let cluster = ClusterConfig::load(&cluster).map_err(with_causes)?;
        let mut key = key.as_deref().map(KeyFile::load).transpose().map_err(with_causes)?;
        if let Some(account) = account {
            key.as_mut().ok_or_else(|| bad_input("an account needs a key"))?.account =
                AccountId(account);
        }
        let options = Options { gateway, timeout: Duration::from_millis(timeout_ms.into()) };
        let slot = self.client.clone();
        Ok(self.spawn(async move {
            let sort = |error: anyhow::Error| match error.downcast::<ClientError>() {
                Ok(error) => error.into(),
                Err(other) => Failure::bad_input(format!("{other:#}")),
            };
            let client =
                Client::connect_with(&cluster, key.as_ref(), options).await.map_err(sort)?;
            Ok(json::write(&slot.get_or_init(|| client).key()))
        }))
    }

    /// Ends the session, its lease and all its tasks.
    fn close(&self) {
        if self.process != std::process::id() {
            // They are the parent's, whose locks may have been held at the fork.
            return std::mem::forget(self.threads.clone());
        }
        let runtime = self.threads.runtime.lock().take();
        runtime.into_iter().for_each(Runtime::shutdown_background);
    }

    fn venue_time(&self) -> PyResult<u64> {
        Ok(self.client()?.venue_time().0)
    }

    /// Requests run in the order of these calls.
    fn take_turn(&self) -> PyResult<Turn> {
        let client = self.client()?;
        Ok(Turn::new(self.line.join(), self.threads.clone(), client))
    }

    fn dry_run(&self, call: &str, args: Option<&str>) -> PyResult<Task> {
        let (client, call, args) =
            (self.client()?, json::read(call)?, args.map(json::read).transpose()?);
        Ok(self
            .spawn(async move { Prepared::new(&client, call, args).await?.dry_run(&client).await }))
    }

    fn query(&self, query: &str) -> PyResult<Task> {
        let query = json::read(query)?;
        self.read(|client| async move { client.query(query).await })
    }

    fn orders(&self, account: u32) -> PyResult<Task> {
        self.read(|client| async move { client.orders(AccountId(account)).await })
    }

    fn pending_withdrawals(&self, account: Option<u32>) -> PyResult<Task> {
        self.read(|client| async move { client.pending_withdrawals(account.map(AccountId)).await })
    }

    fn status(&self) -> PyResult<Task> {
        self.read(|client| async move { client.status().await })
    }

    fn control(&self, control: &str, replica: Option<u64>) -> PyResult<Task> {
        let control = json::read(control)?;
        let (task, reporter) = Task::new(closed_in_doubt);
        self.threads.start_request(self.client()?, reporter, |client, reporter| async move {
            let reply = client.control(replica.map(NodeId), control).await;
            reporter.finish(reply.map(|it| json::write(&it)).map_err(Failure::of_request));
        });
        Ok(task)
    }

    fn stream(&self, stream: &str, after: Option<&str>) -> PyResult<Feed> {
        let not_a_cursor = |_| bad_input("a stream's cursor is such as 12 or 12@1799335797111");
        let after = after.map(|it| it.trim().parse()).transpose().map_err(not_a_cursor)?;
        let source = Source::Unstarted(self.client()?, json::read(stream)?, after);
        Ok(Feed::new(self.threads.handle.clone(), source))
    }

    fn watch(&self, watch: &str) -> PyResult<Feed> {
        Ok(Feed::new(
            self.threads.handle.clone(),
            Source::Unwatched(self.client()?, json::read(watch)?),
        ))
    }

    fn blocks(&self) -> PyResult<Feed> {
        let _runtime = self.threads.handle.enter();
        Ok(Feed::new(self.threads.handle.clone(), Source::Blocks(self.client()?.blocks())))
    }

    fn records(
        &self,
        account: u32,
        kinds: &str,
        after: Option<&str>,
        follows: bool,
    ) -> PyResult<Feed> {
        let kinds = json::read::<Option<Vec<RecordKind>>>(kinds)?;
        let kinds = kinds.map_or(RecordKinds::ALL, |it| RecordKinds::of(&it));
        let after = after.map(str::parse::<RecordCursor>).transpose().map_err(bad_input)?;
        let all = RecordsQuery::new(Subject::Account(AccountId(account)), kinds);
        let query = RecordsQuery { past: after.map(|it| it.0), ..all };
        let source = Source::Records { client: self.client()?, query, follows };
        Ok(Feed::new(self.threads.handle.clone(), source))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.close();
    }
}
