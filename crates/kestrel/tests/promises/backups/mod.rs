//! Backups hold all that was committed, and a restore begins a history that nothing old gets into.

mod amends;
mod carrying;
mod continuous;
mod cursors;
mod feeder;
mod generated;
mod money;
mod numbers;
mod observers;
mod operators;
mod passing;
mod recent;
mod records;
mod replicas;
mod rights;
mod rollback;
mod trust;
mod whole;

use crate::user::*;
use crate::venue::*;
use kestrel_client::{Client, ClientError, ReadError, Refusal};
use kestrel_net::{KeyFile, NodeName};
use kestrel_types::*;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

const ALL: [u64; 5] = [1, 2, 3, 4, 5];
const ABANDONED: ClientError = ClientError::Read(ReadError::Query(QueryError::Abandoned));
const TRADES: Stream = Stream::Trades(MARKET);

/// A venue on default settings, with room for backups and old folders.
struct Site {
    venue: Venue,
    shelf: TempDir,
    /// A seller's and a buyer's.
    keys: [KeyFile; 2],
}

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

/// Runs the `kestrel` command, and gives its standard output followed by its standard error.
async fn run(arguments: &[&str]) -> Result<String, String> {
    let (succeeded, said, errors) = crate::traffic::settled(arguments).await;
    if succeeded { Ok(said + &errors) } else { Err(said + &errors) }
}

/// How far a folder's log is committed, and where it ends. A running replica can spoil the reading.
fn log_positions(folder: &Path) -> Option<[kestrel_log::Position; 2]> {
    let disk = std::sync::Arc::new(kestrel_disk::RealDisk::read_only(folder));
    let (log, _) = kestrel_log::Log::inspect(disk).ok()?;
    Some([log.state.commit, u64::MAX].map(|last| {
        let mut at = log.base.clone();
        log.entries.iter().take_while(|it| it.index <= last).for_each(|it| at.advance(it));
        at
    }))
}

#[track_caller]
fn assert_says(said: impl ToString, words: &str) {
    assert!(said.to_string().contains(words), "{:?} lacks {words:?}", said.to_string());
}

impl Site {
    async fn open() -> Self {
        Self::with_observers(0).await
    }

    async fn with_observers(observers: u64) -> Self {
        let options = kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel"));
        Self::with(kestrel_local::Options { observers, ..options }).await
    }

    async fn with(options: kestrel_local::Options) -> Self {
        let mut venue = Venue::open_with(&[], options).await;
        venue.stop_recording().await;
        let keys = [1, 2].map(|id| KeyFile::generate(AccountId(id)));
        let open =
            |key: &KeyFile| admin(Admin::OpenAccount { owners: vec![key.public()], deposit: RICH });
        venue.operator.run(keys.iter().map(open).collect()).await;
        Self { venue, shelf: tempfile::tempdir().unwrap(), keys }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.shelf.path().join(name)
    }

    fn data(&self, id: u64) -> PathBuf {
        self.venue.cluster.data_dir(NodeId(id))
    }

    async fn user(&self, key: &KeyFile) -> User {
        User::connect(self.venue.cluster.config(), key, &History::default()).await
    }

    /// One whose queries see all that any client has been told. A new one may be at a gateway that lags.
    async fn current_client(&self, key: &KeyFile) -> Client {
        let client = self.user(key).await.client.0;
        insist(&client, vec![Op::cancel(ClientOrderId(u64::MAX))]).await.unwrap();
        client
    }

    async fn guest(&self) -> Client {
        let options = kestrel_client::Options { timeout: PATIENCE, ..Default::default() };
        Client::connect_with(self.venue.cluster.config(), None, options).await.unwrap()
    }

    /// Makes one trade of each size, with new clients.
    async fn trade(&self, sizes: &[u64]) {
        let (seller, buyer) = tokio::join!(self.user(&self.keys[0]), self.user(&self.keys[1]));
        for lots in sizes {
            seller.run(vec![place(1, Side::Sell, MARK, *lots)]).await;
            buyer.run(vec![place(1, Side::Buy, MARK, *lots)]).await;
        }
    }

    /// The number and size of every trade after a cursor.
    async fn trades_after(&self, cursor: u64) -> Result<Vec<(u64, u64)>, ClientError> {
        let guest = self.guest().await;
        let end = until("the end", async || guest.query(Query::StreamEnd(TRADES)).await.ok()).await;
        let (mut items, mut trades) = (guest.subscribe(TRADES, Some(cursor)).await?, Vec::new());
        while Reply::StreamEnd(items.cursor()) != end.1 {
            let next = tokio::time::timeout(PATIENCE, items.next()).await.unwrap()?;
            let StreamItem::Trade(trade) = next.1 else { panic!() };
            trades.push((trade.seq.0, trade.lots.0));
        }
        Ok(trades)
    }

    async fn sizes_after(&self, cursor: u64) -> Vec<u64> {
        self.trades_after(cursor).await.unwrap().into_iter().map(|(_, lots)| lots).collect()
    }

    async fn last_trade(&self) -> u64 {
        self.trades_after(0).await.unwrap().last().unwrap().0
    }

    /// Waits until a replica has sealed a boundary after all that has been acknowledged, and gives it.
    /// Its folder then knows that as committed, which can take longer than executing it.
    async fn next_boundary(&mut self, id: u64) -> Boundary {
        let guest = self.guest().await;
        let head =
            until("a reply", async || guest.query(Query::Venue).await.ok()).await.0.id.number;
        let boundary = Boundary(head.0 / BLOCKS_PER_BOUNDARY + 1);
        let is_past =
            |it: &node_wire::ReplicaStatus| it.pulse.executed.number.0 > boundary.block().0 + 1;
        self.venue.status_when(NodeId(id), "a boundary", is_past).await;
        let is_stored = || {
            let [committed, _] = log_positions(&self.data(id))?;
            (committed.cursor.block > boundary.block()).then_some(boundary)
        };
        until("its log to be stored", async || is_stored()).await
    }

    async fn back_up(&self, from: &Path, name: &str, flags: &[&str]) -> Result<String, String> {
        let to = self.path(name);
        // A test that puts a folder on the shelf has chosen it.
        let chosen = from.starts_with(self.shelf.path()).then_some("--accept-stale");
        let line = ["backup", "--data", text(from), "--to", text(&to)];
        run(&[&line[..], chosen.as_slice(), flags].concat()).await
    }

    /// Backs up a running replica, once it has all that has been acknowledged.
    async fn back_up_running(&mut self, id: u64, name: &str) {
        self.next_boundary(id).await;
        self.back_up(&self.data(id), name, &[]).await.unwrap();
    }

    async fn restore_to(
        &self,
        id: u64,
        to: &Path,
        name: &str,
        flags: &[&str],
    ) -> Result<String, String> {
        let (file, from, id) =
            (self.venue.cluster.config().path(), self.path(name), id.to_string());
        let line = ["restore", "--cluster", text(&file), "--id", &id, "--from", text(&from)];
        run(&[&line[..], &["--data", text(to)], flags].concat()).await
    }

    fn kill(&mut self, ids: &[u64]) {
        ids.iter().for_each(|id| self.venue.cluster.kill(NodeName::Replica(NodeId(*id))));
    }

    fn start(&mut self, ids: &[u64]) {
        self.start_with(ids, &[]);
    }

    fn start_with(&mut self, ids: &[u64], flags: &[&str]) {
        for id in ids {
            self.venue.cluster.start_with(NodeName::Replica(NodeId(*id)), flags).unwrap();
        }
    }

    /// Kills replicas, and moves their folders to `NAME-ID`.
    fn shelve(&mut self, ids: &[u64], name: &str) {
        self.kill(ids);
        self.venue.cluster.allow_newest_rules();
        for id in ids {
            std::fs::rename(self.data(*id), self.path(&format!("{name}-{id}"))).unwrap();
        }
    }

    /// Starts replicas on the folders that were shelved.
    fn bring_back(&mut self, ids: &[u64], name: &str) {
        for id in ids {
            std::fs::rename(self.path(&format!("{name}-{id}")), self.data(*id)).unwrap();
        }
        self.start(ids);
    }

    /// Restores and starts replicas one after another. The gateways stay up.
    async fn restore(&mut self, ids: &[u64], name: &str, flags: &[&str]) {
        self.restore_without(ids, (name, flags), None).await;
    }

    async fn restore_without(&mut self, ids: &[u64], from: (&str, &[&str]), without: Option<&str>) {
        for id in ids {
            self.restore_to(*id, &self.data(*id), from.0, from.1).await.unwrap();
            self.start_with(
                &[*id],
                &Vec::from_iter(without.into_iter().flat_map(|it| ["--without", it])),
            );
        }
    }

    /// Waits until replicas serve, and until each gateway follows one of them.
    async fn serving(&mut self, ids: &[u64]) {
        for id in ids {
            self.venue.status_when(NodeId(*id), "it to serve", |it| it.pulse.serves).await;
        }
        self.venue.cluster.leader().await.unwrap();
        for gateway in 0..2 {
            let is_up = async || {
                (self.post(gateway, "info", &serde_json::json!({"type": "meta"})).await?.0 == 200)
                    .then_some(())
            };
            until("a gateway", is_up).await;
        }
    }

    async fn post(
        &self,
        gateway: usize,
        path: &str,
        body: &serde_json::Value,
    ) -> Option<(u16, serde_json::Value)> {
        let url = format!("http://{}/{path}", self.venue.cluster.config().gateways[gateway].http);
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let response = http.post(url).json(body).send().await.ok()?;
        Some((response.status().as_u16(), response.json().await.ok()?))
    }
}
