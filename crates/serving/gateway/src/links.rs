//! Keeps a link to one replica up.

use crate::{
    shared::Shared,
    uplink_task::{ToTask, UplinkInput},
};
use kestrel_net::{LinkReader, LinkWriter, Linker, ReplicaConfig, complain, expand};
use kestrel_types::node_wire::{FromReplica, ToReplica};
use kestrel_types::{BlockNumber, NodeId, QueryError};
use std::{io, sync::Arc, time::Duration};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

const REDIAL_AFTER: Duration = Duration::from_millis(50);
const ASK_REMOVED_AFTER: Duration = Duration::from_millis(500);
/// Replicas pulse far more often. A link this quiet may be half open.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// Messages that may wait to be written. Past this, the link is dropped.
const QUEUE_MAX: usize = 1 << 17;
const WRITE_BYTES: usize = 256 << 10;

/// Runs until it is aborted.
pub(crate) async fn keep_up(
    linker: Linker,
    replica: ReplicaConfig,
    shared: Arc<Shared>,
    uplink: ToTask,
) {
    let (node, uplink) = (replica.id, &uplink);
    let open = || async {
        let reached = crate::history::furthest(node);
        let (reader, writer) = linker.connect(node, &replica.address).await?;
        Ok((reached, reader, writer))
    };
    let mut successor = None;
    loop {
        let link = match successor.take() {
            Some(link) => Ok(link),
            None => open().await,
        };
        match link {
            Ok((_, reader, _writer)) if shared.members.is_removed(node, &linker) => {
                hear_only_history(node, reader, &linker).await;
                sleep(ASK_REMOVED_AFTER).await;
            }
            Ok((reached, mut reader, writer)) => {
                tracing::info!(replica = node.0, "link up");
                #[allow(clippy::disallowed_methods, reason = "the shards have shared it out")]
                let (sender, queue) = mpsc::channel(QUEUE_MAX);
                _ = uplink.send(UplinkInput::Up(node, sender));
                let renewal = reader.take_renewal();
                let Err(error) = tokio::select! {
                    ended = read(node, reached, reader, &linker, &shared, uplink) => ended,
                    ended = write(node, writer, queue, uplink) => ended,
                    link = renewal.successor(open) => {
                        successor = Some(link);
                        Err(io::Error::other("a newer link takes its place"))
                    }
                };
                _ = uplink.send(UplinkInput::Down(node));
                shared.members.lose(node, &linker);
                tracing::warn!(replica = node.0, %error, "link down");
                // If certificates were retired, all links have ended at once.
                if successor.is_some() || error.kind() == io::ErrorKind::PermissionDenied {
                    continue;
                }
            }
            Err(error) => complain(&error),
        }
        sleep(REDIAL_AFTER).await;
    }
}

/// A removed replica is told nothing, and can only show that it is of a history which replaces this one.
async fn hear_only_history(node: NodeId, mut reader: LinkReader, linker: &Linker) {
    if let Ok(Ok(FromReplica::History(lineage))) = timeout(SILENCE_MAX, reader.receive()).await {
        _ = crate::history::admit(node, &lineage, linker);
    }
}

async fn read(
    node: NodeId,
    reached: BlockNumber,
    mut reader: LinkReader,
    linker: &Linker,
    shared: &Shared,
    uplink: &ToTask,
) -> io::Result<std::convert::Infallible> {
    loop {
        let message = expand(timeout(SILENCE_MAX, reader.receive()).await??, reader.version)?;
        if let FromReplica::History(lineage) = &message {
            crate::history::admit(node, lineage, linker)?;
        } else if let FromReplica::Pulse(pulse) = &message {
            crate::history::watch(node, reached, pulse);
        }
        if let Some(message) = shared.members.screen(node, message, linker) {
            _ = uplink.send(UplinkInput::Replica(node, message));
        }
    }
}

async fn write(
    node: NodeId,
    mut writer: LinkWriter,
    mut queue: mpsc::Receiver<ToReplica>,
    uplink: &ToTask,
) -> io::Result<std::convert::Infallible> {
    // A replica that is yet to be upgraded would end the link over a query that it cannot decode.
    let put = |writer: &mut LinkWriter, message| match message {
        ToReplica::Query { id, query, .. } if query.first_link() > writer.version => {
            let reply = FromReplica::Reply { id, result: Err(QueryError::Unavailable) };
            _ = uplink.send(UplinkInput::Replica(node, reply));
        }
        message => writer.queue(&message),
    };
    while let Some(message) = queue.recv().await {
        put(&mut writer, message);
        while writer.queued_bytes() < WRITE_BYTES
            && let Ok(message) = queue.try_recv()
        {
            put(&mut writer, message);
        }
        timeout(SILENCE_MAX, writer.flush()).await??;
    }
    Err(io::Error::other(
        "the replica does not keep up with what is sent to it, or does not hear it",
    ))
}
