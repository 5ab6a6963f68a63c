//! Five replica processes with a market, traders and a probe, and the audit that ends each test.

use crate::user::*;
use futures_util::future::join_all;
use kestrel_check::{Checker, Coverage, Record, Replay};
use kestrel_examples::probe;
use kestrel_local::{LocalCluster, Options};
use kestrel_net::{KeyFile, NodeName};
use kestrel_types::node_wire::{Control, Fault, FromReplica, ReplicaRole};
use kestrel_types::*;
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::{AbortHandle, JoinSet};

pub const MARKET: MarketId = MarketId(0);
pub const MARK: u32 = 10_000;
pub const RICH: Atoms = Atoms(1 << 50);

/// One cluster runs for every eight cores, so that `cargo test` also passes on two. Nextest gives
/// each test a process of its own, and limits the clusters in `.config/nextest.toml`.
static TURN: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(8)))
});

pub struct Venue {
    followers: JoinSet<()>,
    heads: AbortHandle,
    pub cluster: LocalCluster,
    pub history: History,
    pub operator: User,
    pub oracle: User,
    pub traders: Vec<User>,
    streams: Vec<Stream>,
    /// The entry that ended a restore, with its history and the last block before it.
    restore: Option<(HistoryId, (BlockId, Entry))>,
    _turn: SemaphorePermit<'static>,
}

pub fn order(id: u64, side: Side, price: u32, lots: u64) -> Order {
    let (client_id, price, lots) = (ClientOrderId(id), Ticks(price), Lots(lots));
    let tif = TimeInForce::GoodTillCancel;
    Order { client_id, market: MARKET, side, price, lots, tif, reduce_only: false }
}

pub fn place(id: u64, side: Side, price: u32, lots: u64) -> Op {
    Op::place(order(id, side, price, lots))
}

pub fn admin(action: Admin) -> Op {
    Op::Admin(action.into())
}

impl Venue {
    /// Starts a cluster, with a trader for each deposit.
    pub async fn open(deposits: &[Atoms]) -> Self {
        let options = Options::new(env!("CARGO_BIN_EXE_kestrel")).allowing_faults();
        Self::open_with(deposits, options).await
    }

    pub async fn open_with(deposits: &[Atoms], options: Options) -> Self {
        let _turn = TURN.acquire().await.unwrap();
        let mut cluster = LocalCluster::start(options).unwrap();
        cluster.leader().await.unwrap();
        let (config, history) = (cluster.config().clone(), History::default());
        history.add(Record::Genesis(Genesis { keys: config.genesis_keys(), time: Millis(0) }));
        let connect = async |key: KeyFile| User::connect(&config, &key, &history).await;
        let operator = connect(KeyFile::load(&config.operator_key()).unwrap()).await;
        let (mut followers, mut blocks) = (JoinSet::new(), operator.client.blocks());
        history.add(Record::Block(blocks.next().await.unwrap()));
        let heads = history.clone();
        let heads = followers.spawn(async move {
            loop {
                heads.add(Record::Block(blocks.next().await.unwrap()));
            }
        });
        let oracle = connect(KeyFile::load(&config.oracle_key()).unwrap()).await;

        let terms = MarketTerms { maintenance: Ppm(30_000), ..MarketTerms::default() };
        let spec = MarketSpec { name: "BTC".into(), tick_value: 1_000, lot_decimals: 3, terms };
        let keys: Vec<_> =
            (1..=deposits.len() as u32).map(|id| KeyFile::generate(AccountId(id))).collect();
        let accounts = keys.iter().zip(deposits);
        let accounts = accounts
            .map(|(key, &deposit)| Admin::OpenAccount { owners: vec![key.public()], deposit });
        let listing = Admin::ListMarket { spec, mark: Ticks(MARK) };
        // Only some tests send prices.
        let limits = Limits { price_age_max: Millis(u64::MAX), ..Limits::default() };
        operator
            .run(accounts.chain([listing, Admin::SetLimits(limits)]).map(admin).collect())
            .await;
        let traders = join_all(keys.into_iter().map(connect)).await;

        let streams = Vec::new();
        let mut venue = Self {
            followers,
            heads,
            cluster,
            history,
            operator,
            oracle,
            traders,
            streams,
            restore: None,
            _turn,
        };
        let accounts = (0..=deposits.len() as u32).map(|id| Stream::Account(AccountId(id)));
        accounts.for_each(|stream| venue.follow(stream));
        venue.follow(Stream::Trades(MARKET));
        venue.follow(Stream::Book(MARKET));
        venue
    }

    /// Records a stream from its first item on.
    fn follow(&mut self, stream: Stream) {
        let (client, history) = (self.operator.client.clone(), self.history.clone());
        self.streams.push(stream);
        self.followers.spawn(async move {
            let mut items = client.subscribe(stream, Some(0)).await.unwrap();
            loop {
                history.add(match items.next().await.unwrap() {
                    (block, StreamItem::Update(update)) => Record::Update { block, update },
                    (block, StreamItem::Trade(trade)) => Record::Trade { reader: 0, block, trade },
                    (block, StreamItem::Book(delta)) => Record::Book { reader: 0, block, delta },
                });
            }
        });
    }

    pub async fn stop_recording(&mut self) {
        self.followers.shutdown().await;
    }

    /// Unlike a stream, the feed of heads ends for whoever has heard of an abandoned block.
    pub async fn stop_recording_heads(&mut self) {
        self.heads.abort();
        assert!(self.followers.join_next().await.unwrap().unwrap_err().is_cancelled());
    }

    /// Carries the record over into the history that this replica has begun. Only empty blocks may
    /// have been abandoned, and the audit takes the new ones' heads from an archive.
    pub async fn enter_history_of(&mut self, id: NodeId) {
        let address = &self.cluster.config().replica(id).unwrap().address;
        let (mut reader, _writer) = self.cluster.linker().connect(id, address).await.unwrap();
        let FromReplica::History(lineage) = reader.receive().await.unwrap() else { panic!() };
        let [fork] = lineage.0[..] else { panic!("{lineage:?}") };
        self.history.take_back_heads(fork.after);
        self.history.add(Record::Restored(fork));
        let users = self.traders.iter_mut().chain([&mut self.operator, &mut self.oracle]);
        join_all(users.map(User::renew)).await;
    }

    /// Waits until one of these replicas has logged a restore, which only the log tells the model.
    pub async fn note_restore(&mut self, ids: &[NodeId]) {
        use kestrel_log::{Body, Log};
        let logged = |id: &NodeId| {
            let disk = kestrel_disk::RealDisk::read_only(&self.cluster.data_dir(*id));
            let log = Log::inspect(std::sync::Arc::new(disk)).ok()?.0;
            let (mut at, mut history) = (log.base, None);
            log.entries.into_iter().find_map(|entry| {
                at.advance(&entry);
                match entry.body {
                    Body::Venue(Entry::Branch(id)) => history = Some(id),
                    Body::Venue(last @ Entry::Restore(_)) => {
                        return Some((history?, (at.cursor.last_block(), last)));
                    }
                    _ => {}
                }
                None
            })
        };
        self.restore = Some(until("a restore", async || ids.iter().find_map(logged)).await);
    }

    /// Has the first trader deploy a probe, and funds it.
    pub async fn deploy_probe(&mut self) -> AccountId {
        let account = self.traders[0].call(probe::deploy(&[])).await.program.unwrap();
        self.operator.run(vec![admin(Admin::Deposit { account, amount: RICH })]).await;
        self.follow(Stream::Account(account));
        account
    }

    /// The leader, then the other replicas.
    pub async fn replicas(&mut self) -> Vec<NodeId> {
        let leader = self.cluster.leader().await.unwrap();
        [leader].into_iter().chain((1..=5).map(NodeId).filter(|id| *id != leader)).collect()
    }

    pub async fn inject(&self, id: NodeId, fault: Fault) -> anyhow::Result<()> {
        let replica = self.cluster.config().replica(id)?;
        let control = self.cluster.linker().control(replica, Control::Fault(fault));
        tokio::time::timeout(PATIENCE, control).await??;
        Ok(())
    }

    pub async fn record_hashes(&self) {
        for status in self.cluster.statuses().await {
            for (boundary, hash) in status.hashes {
                self.history.add(Record::Hash { node: status.id, boundary, hash });
            }
        }
    }

    pub fn restart_whatever_is_down(&mut self) {
        for node in
            (1..=5).map(|id| NodeName::Replica(NodeId(id))).chain([1, 2].map(NodeName::Gateway))
        {
            if self.cluster.pid(node).is_none() {
                self.cluster.restart(node).unwrap();
            }
        }
    }

    /// Restarts whatever is down, and waits until all five have hashed a boundary yet to come.
    pub async fn heal(&mut self) {
        self.restart_whatever_is_down();
        self.cluster.leader().await.unwrap();
        let head = self.operator.query(Query::Venue).await.0.id.number;
        let level = self.cluster.wait_for("five level replicas", PATIENCE, |statuses| {
            let level = statuses.iter().filter(|status| {
                matches!(status.role, ReplicaRole::Leader | ReplicaRole::Follower)
                    && status.hashes.last().is_some_and(|(at, _)| at.block() > head)
            });
            (level.count() == 5).then_some(())
        });
        level.await.unwrap();
        self.record_hashes().await;
    }

    pub async fn totals(&self) -> VenueInfo {
        let Reply::Venue(totals) = self.operator.query(Query::Venue).await.1 else { panic!() };
        totals
    }

    /// Heals the cluster, reads everything, and checks the history against every promise and
    /// against the reference model.
    pub async fn audit(mut self) -> Coverage {
        self.heal().await;
        until("the call queue", async || (self.totals().await.queued_calls == 0).then_some(()))
            .await;
        let status = MarketStatus::Halted;
        self.operator.run(vec![admin(Admin::SetStatus { market: MARKET, status })]).await;
        join_all(self.streams.iter().map(|stream| self.read_again(*stream))).await;
        let totals = self.totals().await;
        join_all((0..totals.accounts).map(|id| self.read_account(AccountId(id)))).await;
        self.history.add(Record::ClosingVenue(totals));
        let Reply::Fund(fund) = self.operator.query(Query::Fund).await.1 else { panic!() };
        self.history.add(Record::ClosingFund(fund));
        while let Some(ended) = self.followers.try_join_next() {
            ended.expect("streams go on through every fault");
        }
        self.cluster.check_alive().unwrap();
        self.record_archived_heads().await;

        let (mut checker, mut replay) = (Checker::default(), Replay::default());
        for (at, record) in self.history.read(<[_]>::to_vec) {
            replay.observe(record.clone());
            checker.observe(at, record);
        }
        self.restore.take().into_iter().for_each(|(history, it)| replay.amend(history, true, it));
        let mut verdict = checker.finish();
        let replayed = replay.finish(&mut verdict);
        assert!(verdict.violations.is_empty(), "{:#?}", verdict.violations);
        replayed.unwrap();
        let coverage = verdict.coverage;
        assert!(coverage.in_doubt == 0 && coverage.hashes_compared > 0, "{coverage}");
        assert_eq!(coverage.trades, coverage.trades_seen_from_both_sides);
        assert!(coverage.accounts_added_up > 0 && coverage.updates_replayed > 0, "{coverage}");
        coverage
    }

    /// Clients miss the empty blocks that close while they reconnect, and the replay needs their
    /// times. So stop the leader and take every block's head from its archive.
    async fn record_archived_heads(&mut self) {
        let leader = self.cluster.leader().await.unwrap();
        self.stop_recording().await;
        self.cluster.kill(NodeName::Replica(leader));
        let disk = kestrel_disk::RealDisk::new(self.cluster.data_dir(leader)).unwrap();
        let archive = kestrel_archive::Archive::open(Arc::new(disk), u64::MAX).unwrap().reader();
        let mut next = archive.first().unwrap();
        while Some(next) != archive.next() {
            for chunk in archive.blocks(next, u64::MAX).unwrap().into_iter().flatten() {
                if let Some(head) = chunk.close {
                    self.history.add(Record::Block(head));
                    next = head.id.next();
                }
            }
        }
    }

    /// Waits until a stream is recorded up to its present end.
    pub async fn whole_stream(&self, stream: Stream) -> BTreeMap<u64, (BlockHead, StreamItem)> {
        let Reply::StreamEnd(end) = self.operator.query(Query::StreamEnd(stream)).await.1 else {
            panic!()
        };
        let has_end = |items: &BTreeMap<u64, _>| end == 0 || items.range(end..).next().is_some();
        let caught_up = async || Some(self.items(stream)).filter(has_end);
        until("a stream's end", caught_up).await
    }

    /// What the cluster now says of a stream's past must be what it said then.
    async fn read_again(&self, stream: Stream) {
        let told = self.whole_stream(stream).await;
        let mut again = self.operator.client.subscribe(stream, Some(0)).await.unwrap();
        for (seq, told) in told {
            let item = tokio::time::timeout(PATIENCE, again.next()).await.unwrap().unwrap();
            assert_eq!(item, told, "item {seq} of {stream:?} has changed");
        }
    }

    /// What was recorded of a stream.
    pub fn items(&self, stream: Stream) -> BTreeMap<u64, (BlockHead, StreamItem)> {
        let item = |(_, record): &(Millis, Record)| match record {
            Record::Update { block, update } if stream == Stream::Account(update.head.account) => {
                Some((*block, StreamItem::Update(update.clone())))
            }
            Record::Trade { block, trade, .. } => Some((*block, StreamItem::Trade(*trade))),
            Record::Book { block, delta, .. } => Some((*block, StreamItem::Book(delta.clone()))),
            _ => None,
        };
        self.history.read(|all| {
            let items = all.iter().filter_map(item).filter(|(_, item)| item.place().0 == stream);
            items.map(|found| (found.1.place().1, found)).collect()
        })
    }

    async fn read_account(&self, account: AccountId) {
        let (block, Reply::Account(info)) = self.operator.query(Query::Account(account)).await
        else {
            panic!()
        };
        let orders = self.operator.orders(account).await;
        let end = self.operator.query(Query::StreamEnd(Stream::Account(account))).await;
        let Reply::StreamEnd(last) = end.1 else { panic!() };
        self.history.add(Record::StreamEnd { account, last: UpdateSeq(last) });
        self.history.add(Record::Orders { block, account, orders });
        self.history.add(Record::ClosingAccount { block, info });
    }
}
