//! Whatever is read item by item: streams, blocks and the permanent records.

use crate::failure::Failure;
use crate::task::{Outcome, Task};
use crate::{connection, json};
use futures_util::FutureExt;
use kestrel_client::{
    Blocks, Client, ClientError, ReadError, RecordCursor, Subscription, Watching,
};
use kestrel_types::{
    MarkChanges, OrderChanges, QueryError, RecordsPage, RecordsQuery, Stream, StreamCursor, Watch,
};
use pyo3::prelude::*;
use std::{sync::Arc, time::Duration};
use tokio::sync::Mutex;
use tokio::{runtime::Handle, task::AbortHandle};

/// The most items of a stream that cross to Python together.
const BATCH_MAX: usize = 256;
/// How often the records are asked for more.
const POLL: Duration = Duration::from_millis(500);

pub enum Source {
    /// A stream that starts at the first read.
    Unstarted(Client, Stream, Option<StreamCursor>),
    Stream(Subscription),
    /// Likewise.
    Unwatched(Client, Watch),
    Marks(Watching<MarkChanges>),
    Orders(Watching<OrderChanges>),
    Blocks(Blocks),
    Records {
        client: Client,
        query: RecordsQuery,
        follows: bool,
    },
}

impl Source {
    async fn next_batch(&mut self) -> Outcome {
        match self {
            Self::Unstarted(client, stream, cursor) => {
                if let Some(cursor) = cursor {
                    client.check_cursor(*stream, *cursor).await?;
                }
                let started = client.subscribe(*stream, cursor.map(|it| it.after)).await;
                let started = started.map_err(Failure::of_stream)?;
                let after = started.cursor();
                *self = Self::Stream(started);
                Ok(json::write(&after))
            }
            Self::Stream(stream) => {
                let mut batch = vec![stream.next().await.map_err(Failure::of_stream)?];
                // An error is final, so the next read gives it again.
                let ready = std::iter::from_fn(|| stream.next().now_or_never()?.ok());
                batch.extend(ready.take(BATCH_MAX - 1));
                let numbered = batch.iter().map(|(head, item)| (head, item.place().1, item));
                Ok(json::write(&Vec::from_iter(numbered)))
            }
            Self::Unwatched(client, watch) => {
                *self = match *watch {
                    Watch::Marks => Self::Marks(client.watch_marks().await?),
                    Watch::Orders(market) => Self::Orders(client.watch_orders(market).await?),
                };
                Ok(json::write(&()))
            }
            Self::Marks(marks) => Ok(json::write(&[marks.next().await?])),
            Self::Orders(orders) => Ok(json::write(&[orders.next().await?])),
            Self::Blocks(blocks) => Ok(json::write(&[blocks.next().await?])),
            Self::Records { client, query, follows } => {
                let page = next_page(client, query, *follows).await?;
                query.past = page.records.last().map(|it| it.place).or(query.past);
                let rows = page.records.iter();
                let rows =
                    rows.map(|it| (RecordCursor(it.place).to_string(), it, page.whole_since));
                Ok(json::write(&Vec::from_iter(rows)))
            }
        }
    }
}

/// One that `follows` waits for records, through any outage. Any other ends with an empty page.
async fn next_page(
    client: &Client,
    query: &RecordsQuery,
    follows: bool,
) -> Result<RecordsPage, Failure> {
    loop {
        let read = async {
            let page = client.records(query).await?;
            let movements = client.check_movements(&page.records).await?;
            Ok(client.check_records_cursor(query).await?.and(movements).map(|()| page))
        };
        match read.await {
            Ok(Ok(page)) if follows && page.records.is_empty() => {}
            Err(
                ClientError::Unreachable(_)
                | ClientError::Read(ReadError::Query(QueryError::Busy | QueryError::Unavailable)),
            ) if follows => {}
            other => return Ok(other??),
        }
        tokio::time::sleep(POLL).await;
    }
}

/// Reads only when it is asked to, so a slow reader holds one batch at most.
#[pyclass(frozen)]
pub struct Feed {
    runtime: Handle,
    source: Arc<Mutex<Source>>,
    reading: parking_lot::Mutex<Option<AbortHandle>>,
}

impl Feed {
    pub fn new(runtime: Handle, source: Source) -> Self {
        Self { runtime, source: Arc::new(source.into()), reading: Default::default() }
    }
}

#[pymethods]
impl Feed {
    /// Gives a list of items. A stream's first read gives only the number that it starts after.
    fn read(&self) -> Task {
        let (source, (task, reporter)) = (self.source.clone(), Task::new(connection::closed));
        let read = async move { reporter.finish(source.lock().await.next_batch().await) };
        *self.reading.lock() = Some(self.runtime.spawn(read).abort_handle());
        task
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.reading.get_mut().iter().for_each(AbortHandle::abort);
    }
}
