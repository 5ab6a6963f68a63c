//! Seeded blocks with every kind of event, what they should leave, and replicas that record them.

use kestrel_archive::{Archive, Blocks};
use kestrel_disk::SimDisk;
use kestrel_records::*;
use kestrel_types::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::path::Path;
use std::{sync::Arc, time::Duration};

pub const ACCOUNTS: u32 = 6;

/// A history's blocks, and the rows that they should give, in the order in which they were told.
#[derive(Clone)]
pub struct Venue {
    random: ChaCha8Rng,
    pub blocks: Vec<Chunk>,
    pub rows: Vec<Row>,
    numbers: u64,
    /// As rules 4 do.
    pub names_orders: bool,
    /// How much later than usual its next blocks close.
    pub delay: Millis,
}

impl Venue {
    pub fn new(seed: u64) -> Self {
        println!("seed {seed}");
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            blocks: Vec::new(),
            rows: Vec::new(),
            numbers: 0,
            names_orders: true,
            delay: Millis::ZERO,
        }
    }

    pub fn head(&self) -> BlockId {
        self.blocks.last().map_or_else(BlockId::default, |it| it.block)
    }

    /// Adds blocks up to this fast one and its slow one. One in `quiet` has events.
    pub fn run_to(mut self, number: u64, quiet: u32) -> Self {
        while self.head().next().number.0 <= number {
            let id = self.head().next();
            let head = BlockHead {
                id,
                time: Millis(1_800_000_000_000 + 100 * id.number.0) + self.delay,
                count: 0,
            };
            let mut updates = Vec::new();
            if self.random.random_ratio(1, quiet) {
                self.trade(head, &mut updates);
                let (account, event) = (self.account(), self.event());
                self.tell(head, account, event, None, &mut updates);
            }
            let updates = updates.iter().collect();
            self.blocks.push(Chunk { block: id, updates, close: Some(head), ..Chunk::default() });
        }
        self
    }

    /// Goes back to a block, as a restore does, and on with other events.
    pub fn restored_to(&self, block: BlockId) -> Self {
        let mut this = self.clone();
        this.blocks.retain(|it| it.block <= block);
        this.rows.retain(|it| it.record.place.block <= block);
        this
    }

    fn account(&mut self) -> AccountId {
        AccountId(self.random.random_range(0..ACCOUNTS))
    }

    fn amount(&mut self) -> Atoms {
        Atoms(
            *[0, -1, 7_654_321, 10i128.pow(24), -10i128.pow(30)].choose(&mut self.random).unwrap(),
        )
    }

    fn trade(&mut self, head: BlockHead, updates: &mut Vec<Update>) {
        use FillKind::*;
        let (parties, trade) = ([self.account(), self.account()], TradeSeq(self.numbers));
        for (at, side) in [Side::Buy, Side::Sell].into_iter().enumerate() {
            let ids = [None, Some(0), Some(u64::MAX), Some(self.random.random())];
            let client_id = ids.choose(&mut self.random).unwrap().map(ClientOrderId);
            let named = client_id.filter(|_| self.names_orders);
            let is_new_kind = self.names_orders && side == Side::Sell;
            let liquidated = if is_new_kind { TakenOver } else { Liquidated };
            let fill = Fill {
                client_id,
                order_id: named.map(|_| OrderId(self.numbers)),
                tag: named.filter(|id| id.0 != 0).map(|id| OrderTag(u128::MAX / u128::from(id.0))),
                market: MarketId(1),
                trade,
                side,
                price: Ticks(self.random.random()),
                lots: Lots(self.random.random_range(1..1 << 40)),
                lots_left: Lots(self.random.random_range(0..3)),
                kind: *[Maker, Taker, liquidated, Deleveraged, Settled]
                    .choose(&mut self.random)
                    .unwrap(),
                fee: self.amount(),
                realised: self.amount(),
                position: NetLots(self.random.random_range(-1 << 40..1 << 40)),
            };
            self.tell(
                head,
                parties[at],
                Event::Filled(fill.into()),
                Some(parties[1 - at]),
                updates,
            );
        }
    }

    fn event(&mut self) -> Event {
        use TransferReason::*;
        let (market, account, amount) =
            (MarketId(self.random.random_range(0..2)), self.account(), self.amount());
        let paid = FundingPaid { market, rate: Ppm(-12), position: NetLots(-3) };
        let reasons = [
            Deposit,
            Withdrawal,
            Funding(market),
            Insurance,
            Program(account),
            Gas,
            paid,
            LiquidationFee(market),
            LiquidationReward(account),
        ];
        let reference: Reference = "wire-1".parse().unwrap();
        let spec = MarketSpec {
            name: "\"A,B\"".into(),
            tick_value: 9,
            lot_decimals: 2,
            // The default of the release that saved these rows.
            terms: MarketTerms { maintenance: Ppm(30_000), ..<_>::default() },
        };
        let (mark, last_trade, funding_index) =
            (Ticks(u32::MAX), TradeSeq(4), FundingIndex(amount.0));
        let marked =
            Marked { market, mark, last_trade, funding_index, funding_rate: None, spec: None };
        let movement = Movement { reference: reference.clone(), funds: Funds::Withdraw(amount) };
        let held = Held { market, lots: NetLots(5), cost: amount, funding_index };
        let owners = vec![PublicKey::Ed25519([7; 32])];
        match self.random.random_range(0..12) {
            0 => Event::Marked([marked].into()),
            1 => Event::Marked(
                [Marked { funding_rate: Some(Ppm(0)), spec: Some(spec), ..marked }].into(),
            ),
            2 => Event::Balance(Balance { collateral: amount, positions: vec![held] }.into()),
            3 => Event::Administered(Admin::OpenAccount { owners, deposit: amount }.into()),
            4 => Event::Custody(Custody { account, amount, reference: Some(reference) }.into()),
            5 => Event::Moved(
                Moved { movement, account, block: BlockNumber(1), repeat: false }.into(),
            ),
            6 => Event::KeyRevoked(KeyId(3)),
            7 => Event::Receipt(self.receipt().into()),
            _ => Event::Transfer {
                amount: amount.into(),
                reason: *reasons.choose(&mut self.random).unwrap(),
            },
        }
    }

    fn receipt(&mut self) -> Receipt {
        let outcomes = [Ok(vec![0, 255].into()), Err(Revert::Aborted("no".into()))];
        Receipt {
            call: CallId(self.numbers),
            program: Some(self.account()),
            read: Boundary(1),
            settled: Boundary(2),
            gas: Gas(9),
            late_gas: Gas(1),
            fee: self.amount(),
            outcome: outcomes.choose(&mut self.random).unwrap().clone(),
            fills: Vec::new(),
            events: vec![(self.account(), vec![1].into())],
        }
    }

    /// Makes an update of an event, after one that is not kept.
    fn tell(
        &mut self,
        head: BlockHead,
        account: AccountId,
        event: Event,
        counterparty: Option<AccountId>,
        updates: &mut Vec<Update>,
    ) {
        self.numbers += 1;
        let (account, subject) = match &event {
            Event::Marked(marks) => (AccountId::VENUE, Subject::Market(marks[0].market)),
            _ => (account, Subject::Account(account)),
        };
        let id =
            RequestId { key: KeyId(2), session: SessionId(self.random.random()), seq: u64::MAX };
        let (request, seq) = (self.random.random::<bool>().then_some(id), UpdateSeq(self.numbers));
        let place = RecordPlace { block: head.id, update: seq, item: 0 };
        let record = Recorded { place, time: head.time, event: event.clone() };
        self.rows.push(Row { subject, record, request, counterparty });
        let head = UpdateHead { account, seq, answer: request.map(|id| Answer { id, ordinal: 0 }) };
        updates.push(Update { head, events: vec![Event::Done, event].into() });
    }

    /// What a query should give over all its pages.
    pub fn answer(&self, query: &RecordsQuery) -> Vec<Recorded> {
        let rows = self.rows.iter().filter(|row| row.subject == query.subject);
        let mut records: Vec<_> = (rows.map(|row| row.record.clone()))
            .filter(|it| (query.from..=query.to).contains(&it.time))
            .filter(|it| query.kinds.contains(RecordKind::of(&it.event).unwrap()))
            .collect();
        if query.newest_first {
            records.reverse();
        }
        records
    }
}

pub struct Replica {
    pub id: NodeId,
    pub archive: Archive,
    pub records: Arc<Records>,
    pub recorder: Recorder,
    pub given_up_before: BlockId,
    pub is_short_of_room: bool,
    store: Store,
    lineage: Lineage,
    pub register: Register,
}

impl Replica {
    pub fn new(id: u64, folder: &Path, lineage: &Lineage) -> Self {
        Self::on(id, store_in(folder), lineage)
    }

    pub fn on(id: u64, store: Store, lineage: &Lineage) -> Self {
        let archive = Archive::open(Arc::new(SimDisk::new(0)), u64::MAX).unwrap();
        let register = Register(Arc::new(SimDisk::new(0)));
        let (records, recorder) = Self::start(NodeId(id), &store, lineage, &register);
        Self {
            id: NodeId(id),
            archive,
            records,
            recorder,
            given_up_before: BlockId::FIRST,
            is_short_of_room: false,
            store,
            lineage: lineage.clone(),
            register,
        }
    }

    fn start(
        id: NodeId,
        store: &Store,
        lineage: &Lineage,
        register: &Register,
    ) -> (Arc<Records>, Recorder) {
        let records =
            Arc::new(Records::new(store.clone(), lineage.clone()).with_register(register.clone()));
        (records.clone(), Recorder::new(records, id, 0, Some(&Blocks::new())))
    }

    pub fn crash(&mut self) {
        (self.records, self.recorder) =
            Self::start(self.id, &self.store, &self.lineage, &self.register);
    }

    pub fn archiving<'a>(mut self, blocks: impl IntoIterator<Item = &'a Chunk>) -> Self {
        self.append(blocks);
        self
    }

    pub fn append<'a>(&mut self, blocks: impl IntoIterator<Item = &'a Chunk>) {
        blocks.into_iter().for_each(|it| self.archive.append(std::slice::from_ref(it)).unwrap());
    }

    pub fn source(&self, others: &[NodeId]) -> Source {
        let peers: Vec<_> = others.iter().copied().filter(|id| *id != self.id).collect();
        let archive = self.archive.reader();
        Source {
            resumed_at: BlockId::FIRST,
            confirmed: archive.held(),
            doubtful_before: BlockId::FIRST,
            level_from: archive.held().last().map(|run| run.start),
            has_all_on_offer: true,
            all_keep_records: true,
            may_move: true,
            given_up_before: self.given_up_before,
            archive,
            voters: peers.clone(),
            alive: peers.clone(),
            peers,
        }
    }

    pub fn safe(&self) -> Blocks {
        self.recorder.stock(&self.source(&[]), Duration::ZERO).safe
    }

    /// All of a query's pages, and since when the first says that they are whole.
    pub fn read(&self, mut query: RecordsQuery, head: BlockId) -> (Vec<Recorded>, Option<Millis>) {
        let mut all = Vec::new();
        loop {
            let page = self.records.page(&query, head, &self.archive.reader()).unwrap();
            assert!(page.records.len() <= query.limit as usize);
            all.extend(page.records);
            query.past = page.next;
            if page.next.is_none() {
                return (all, page.whole_since);
            }
        }
    }

    /// The rows of the store's files, in the order in which they were told.
    pub fn stored_rows(&self) -> Vec<Row> {
        let runs = self.records.covered().into_iter();
        let mut rows: Vec<_> = runs.flat_map(|run| self.records.rows_in(run).unwrap()).collect();
        rows.sort_by_key(|row| row.record.place);
        rows
    }
}

/// Runs recorders side by side for some seconds of their time, and passes their messages on.
pub fn run(replicas: &mut [&mut Replica], seconds: std::ops::Range<u64>) {
    let ids: Vec<_> = replicas.iter().map(|it| it.id).collect();
    for now in (seconds.start * 4..seconds.end * 4).map(|step| Duration::from_millis(250 * step)) {
        for at in 0..replicas.len() {
            let source = replicas[at].source(&ids);
            while replicas[at].recorder.work(&source, now).unwrap() {}
            while replicas[at].records.move_next(replicas[at].is_short_of_room, now) {}
            if let Some(news) = replicas[at].recorder.take_news() {
                let others = replicas.iter_mut().filter(|it| it.id != ids[at]);
                others.for_each(|it| it.recorder.hear(ids[at], news.clone(), now));
            }
            for wish in replicas[at].recorder.take_wishes() {
                let holder = replicas.iter().find(|it| wish.holders.contains(&it.id));
                let copy = holder.and_then(|it| it.records.piece(wish.block, 0..u64::MAX));
                let copy = copy.as_ref().map(|(name, bytes, _)| (&**name, bytes.clone()));
                replicas[at].recorder.end_wish(wish.block, copy).unwrap();
            }
        }
    }
}

/// Every file under a folder, by its path from there.
pub fn files(folder: &Path) -> BTreeMap<String, Vec<u8>> {
    let (mut found, mut folders) = (BTreeMap::new(), vec![folder.to_owned()]);
    while let Some(next) = folders.pop() {
        for path in next.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            match path.is_dir() {
                true => folders.push(path),
                false => {
                    let name = path.strip_prefix(folder).unwrap().display().to_string();
                    found.insert(name, std::fs::read(path).unwrap());
                }
            }
        }
    }
    found
}

pub fn store_in(folder: &Path) -> Store {
    Store::new(&Location::Folder(folder.into()), "venue").unwrap()
}

/// The rows that DuckDB or pandas would find in a folder, which know nothing of histories.
pub fn rows_in_sight(folder: &Path) -> Vec<Row> {
    let mut rows = Vec::new();
    for (name, bytes) in files(folder) {
        // pandas reads every file but these, and DuckDB is asked for `*.parquet`.
        if name == "venue/columns" {
            use parquet::file::reader::{FileReader, SerializedFileReader};
            let file = SerializedFileReader::new(bytes::Bytes::from(bytes)).unwrap();
            assert_eq!(file.metadata().file_metadata().num_rows(), 0);
            continue;
        }
        assert_ne!(name.contains("/_"), name.ends_with(".parquet"), "{name}");
        let Some((_, part)) = name.split_once("/history-").filter(|_| !name.contains("/_")) else {
            continue;
        };
        let (history, part) = part.split_once('/').unwrap();
        let (history, after) = (HistoryId(history.parse().unwrap()), BlockId::default());
        let lineage = Lineage(Vec::from_iter((history.0 > 0).then_some(Fork { history, after })));
        let alone = Store::on_disk(Arc::new(SimDisk::new(0)), "venue");
        alone.create(&format!("history-{}/{part}", history.0), bytes.into()).unwrap();
        let records = Records::new(alone, lineage);
        records.list().unwrap();
        rows.extend(records.rows_in(records.covered().first().unwrap().clone()).unwrap());
    }
    rows.sort_by_key(|row| row.record.place);
    rows
}
