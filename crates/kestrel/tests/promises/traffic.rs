//! Steady trading, and direct looks at one replica, for the tests of a cluster's life.

use crate::user::*;
use crate::venue::*;
use kestrel_local::Options;
use kestrel_net::NodeName;
use kestrel_types::node_wire::{FromReplica, ReplicaStatus, ToReplica};
use kestrel_types::*;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};

/// A venue that checkpoints at every boundary and keeps little log, so that trimming comes soon.
pub async fn forgetful_venue(observers: u64) -> Venue {
    let mut options = Options::new(env!("CARGO_BIN_EXE_kestrel")).allowing_faults();
    options.observers = observers;
    options.replica_args.extend(["--checkpoint-every=1", "--retain-entries=10"].map(Into::into));
    Venue::open_with(&[RICH; 2], options).await
}

/// Two traders who trade with each other and leave orders resting, until told to stop.
pub struct Traffic {
    stop: oneshot::Sender<()>,
    task: JoinHandle<usize>,
}

impl Traffic {
    pub fn start(venue: &Venue) -> Self {
        let ((stop, mut stopped), traders) = (oneshot::channel(), venue.traders.clone());
        let task = tokio::spawn(async move {
            let mut answers = JoinSet::new();
            for id in (1_000..).take_while(|_| stopped.try_recv().is_err()) {
                answers.spawn(traders[0].send(vec![place(id, Side::Sell, MARK, 2)]));
                answers.spawn(traders[1].send(vec![place(id, Side::Buy, MARK, 1)]));
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            answers.join_all().await.iter().filter(|answer| answer.is_err()).count()
        });
        Self { stop, task }
    }

    /// Waits for every answer, and counts the refusals.
    pub async fn stop(self) -> usize {
        self.stop.send(()).unwrap();
        self.task.await.unwrap()
    }
}

impl Venue {
    /// Waits until one replica's status passes a check.
    pub async fn status_when(
        &mut self,
        id: NodeId,
        what: &str,
        check: impl Fn(&ReplicaStatus) -> bool,
    ) -> ReplicaStatus {
        let find = |all: &[ReplicaStatus]| all.iter().find(|it| it.id == id && check(it)).cloned();
        self.cluster.wait_for(what, PATIENCE, find).await.unwrap()
    }

    /// Waits until a replica has committed this many more checkpoints.
    pub async fn checkpoints_pass(&mut self, id: NodeId, count: u64) {
        let before = self.status_when(id, "a status", |_| true).await.checkpoints;
        self.status_when(id, "checkpoints", |it| it.checkpoints >= before + count).await;
    }

    /// The market's trades from the first on, from one replica's own archive.
    pub async fn trades_at(&mut self, id: NodeId) -> Vec<(BlockHead, StreamItem)> {
        self.status_when(id, "it to serve", |status| status.pulse.serves).await;
        let address = &self.cluster.config().replica(id).unwrap().address;
        let (mut reader, mut writer) = self.cluster.linker().connect(id, address).await.unwrap();
        let query = Query::History { stream: Stream::Trades(MARKET), after: 0, limit: PAGE_MAX };
        let (at_least, finish_at) = Default::default();
        writer.send(&ToReplica::Query { id: 0, at_least, finish_at, query }).await.unwrap();
        loop {
            if let FromReplica::Reply { result, .. } = reader.receive().await.unwrap() {
                let Ok((_, Reply::History(trades))) = result else { panic!("{result:?}") };
                return trades;
            }
        }
    }

    /// Checks that a replica's own archive has the trades that clients were told of.
    pub async fn assert_archive_is_whole(&mut self, id: NodeId) {
        let kept = self.trades_at(id).await;
        let told =
            async || Some(self.items(Stream::Trades(MARKET))).filter(|it| it.len() >= kept.len());
        let told: Vec<_> = until("the trades", told).await.into_values().take(kept.len()).collect();
        assert!(!kept.is_empty());
        assert_eq!(kept, told);
    }

    pub fn log_of(&self, id: NodeId) -> String {
        std::fs::read_to_string(self.cluster.log_path(NodeName::Replica(id))).unwrap()
    }
}

/// Runs the `kestrel` command, and gives its output or its complaint.
pub async fn kestrel(arguments: &[&str]) -> Result<String, String> {
    let (succeeded, said, errors) = settled(arguments).await;
    if succeeded { Ok(said) } else { Err(errors) }
}

/// Runs the `kestrel` command until no election gets in its way.
pub async fn settled(arguments: &[&str]) -> (bool, String, String) {
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
    command.args(arguments);
    tokio::task::spawn_blocking(move || crate::common::settle(&mut command)).await.unwrap()
}
