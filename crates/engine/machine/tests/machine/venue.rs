//! One machine with a market and some accounts, and a log that writes itself.

use kestrel_examples::probe::{self, Step};
use kestrel_machine::{Machine, Sealed};
use kestrel_types::*;

pub const MARKET: MarketId = MarketId(0);
pub const MARK: u32 = 1_000;
pub const FUNDS: Atoms = Atoms(1_000_000_000_000);
pub const START: Millis = Millis(1_000_000);
pub const ORACLE: KeyId = KeyId(1);
pub const ALICE: AccountId = AccountId(1);
pub const BOB: AccountId = AccountId(2);
pub const CAROL: AccountId = AccountId(3);

pub fn key(number: u32) -> PublicKey {
    let mut key = [0; 32];
    key[..4].copy_from_slice(&number.to_le_bytes());
    PublicKey::Ed25519(key)
}

pub fn order(client_id: u64, side: Side, price: u32, lots: u64, tif: TimeInForce) -> Op {
    let (client_id, price, lots) = (ClientOrderId(client_id), Ticks(price), Lots(lots));
    Op::place(Order { client_id, market: MARKET, side, price, lots, tif, reduce_only: false })
}

pub fn limit(client_id: u64, side: Side, price: u32, lots: u64) -> Op {
    order(client_id, side, price, lots, TimeInForce::GoodTillCancel)
}

pub fn immediate(side: Side, price: u32, lots: u64) -> Op {
    order(u64::MAX, side, price, lots, TimeInForce::ImmediateOrCancel)
}

pub fn admin(action: Admin) -> Op {
    Op::Admin(action.into())
}

/// So that a taker's answer can be read before the close.
pub fn in_log_order(rules: Rules, market: MarketId) -> Option<Admin> {
    rules.serves_makers().then_some(Admin::HoldTakers { market, holds: false })
}

pub fn rejection(events: &[Event]) -> Option<Reject> {
    if let Event::Rejected { reason, .. } = events[0] { Some(reason) } else { None }
}

/// Everything that a machine has put out, however it was cut into pieces.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Feed {
    pub updates: Vec<(BlockId, Update)>,
    pub trades: Vec<Trade>,
    pub books: Vec<BookLevels>,
    pub not_run: Vec<NotRun>,
    pub heads: Vec<BlockHead>,
}

impl Feed {
    pub fn drain(&mut self, machine: &mut Machine) {
        while let Some(output) = machine.take_output() {
            let last = output
                .encode_in_parts(100, &kestrel_machine::Workers::INLINE, |part| self.add(part));
            self.add(last);
        }
    }

    fn add(&mut self, chunk: Chunk) {
        assert!(self.heads.last().is_none_or(|closed| closed.id < chunk.block));
        self.updates.extend(chunk.updates.iter().map(|update| (chunk.block, update.unwrap())));
        self.trades.extend(chunk.trades.iter().map(Result::unwrap));
        self.books.extend(chunk.books.iter().map(Result::unwrap));
        self.not_run.extend(chunk.not_run);
        self.heads.extend(chunk.close);
    }

    pub fn receipts(&self) -> impl Iterator<Item = &Receipt> {
        let events = self.updates.iter().flat_map(|(_, update)| &update.events);
        events.filter_map(|event| if let Event::Receipt(it) = event { Some(&**it) } else { None })
    }
}

#[derive(Default)]
pub struct Venue {
    pub machine: Machine,
    pub log: Vec<Entry>,
    pub feed: Feed,
    pub sealed: Vec<Sealed>,
    /// The calls that may settle at the next seal.
    pub due: u32,
    last_seq: u64,
}

impl Venue {
    /// Has a market, and funded accounts from 1 to `accounts`.
    pub fn new(accounts: u32) -> Self {
        Self::under(Rules::NEWEST, accounts)
    }

    pub fn under(rules: Rules, accounts: u32) -> Self {
        let mut venue = Self::default();
        let keys = [(u32::MAX, Role::Operator), (u32::MAX - 1, Role::Oracle)];
        let keys = keys.map(|(number, role)| KeyGrant { key: key(number), role }).into();
        venue.apply(Entry::Genesis(Genesis { keys, time: START }));
        if rules > Rules::FIRST {
            venue.apply(Entry::Activate(rules));
        }
        let terms = MarketTerms { maintenance: Ppm(30_000), ..MarketTerms::default() };
        let spec = MarketSpec { name: "BTC".into(), tick_value: 100, lot_decimals: 0, terms };
        // It sends no prices.
        let limits = Limits { price_age_max: Millis(u64::MAX), ..Limits::default() };
        let listing = Admin::ListMarket { spec, mark: Ticks(MARK) };
        let any_size = Admin::SetGuards(Guards { funding_depth: Atoms(1), ..Guards::default() });
        let guards = rules.guards_prices().then_some(any_size);
        let setup = [listing, Admin::SetLimits(limits)]
            .into_iter()
            .chain(guards)
            .chain(in_log_order(rules, MARKET));
        venue.send(AccountId::VENUE, setup.map(admin));
        for number in 1..=accounts {
            let open = Admin::OpenAccount { owners: vec![key(number)], deposit: FUNDS };
            venue.send(AccountId::VENUE, [admin(open)]);
        }
        venue
    }

    pub fn apply(&mut self, entry: Entry) {
        if let Some(job) = self.machine.apply(&entry) {
            let sealed = job.run();
            assert_eq!(sealed.hash, self.machine.hash_from_scratch(), "at {}", sealed.boundary);
            self.machine.check_conservation().unwrap();
            self.sealed.push(sealed);
            self.due = self.machine.queued_calls();
        }
        self.feed.drain(&mut self.machine);
        self.log.push(entry);
    }

    pub fn request(
        &mut self,
        account: AccountId,
        key: KeyId,
        ops: impl IntoIterator<Item = Op>,
    ) -> Request {
        self.last_seq += 1;
        let id = RequestId { key, session: SessionId(1), seq: self.last_seq };
        Request { account, id, expires: None, ops: ops.into_iter().collect() }
    }

    /// Logs a request, and gives its answer if it ran.
    pub fn run(&mut self, request: &Request) -> Option<Update> {
        let first = self.feed.updates.len();
        self.apply(Entry::Requests([request].into_iter().collect()));
        self.feed.updates.get(first).map(|(_, update)| update.clone())
    }

    pub fn send_with(
        &mut self,
        account: AccountId,
        key: KeyId,
        ops: impl IntoIterator<Item = Op>,
    ) -> Vec<Event> {
        let request = self.request(account, key, ops);
        self.run(&request).expect("the request runs").events.into_vec()
    }

    pub fn send(&mut self, account: AccountId, ops: impl IntoIterator<Item = Op>) -> Vec<Event> {
        self.send_with(account, KeyId(0), ops)
    }

    pub fn close(&mut self) {
        let block = self.machine.head().id.next().number;
        self.apply(Entry::Close { block, time: START + Millis(block.0 * BLOCK_MS) });
    }

    /// Closes blocks until a boundary waits for its seal.
    pub fn reach_boundary(&mut self) -> Boundary {
        while self.machine.open_boundary().is_none() {
            self.close();
        }
        self.machine.open_boundary().unwrap()
    }

    /// Seals the next boundary with this many calls, and gives their receipts.
    pub fn seal(&mut self, calls: u32) -> Vec<Receipt> {
        let (boundary, before) = (self.reach_boundary(), self.feed.receipts().count());
        self.apply(Entry::Seal { boundary, calls });
        self.feed.receipts().skip(before).cloned().collect()
    }

    pub fn seal_all(&mut self) -> Vec<Receipt> {
        self.seal(self.due)
    }

    pub fn queue(&mut self, sender: AccountId, call: Call) {
        let events = self.send(sender, [Op::Call(call.into())]);
        assert!(matches!(events[0], Event::Queued { .. }), "{events:?}");
    }

    pub fn queue_script(&mut self, sender: AccountId, program: AccountId, script: &[Step]) {
        self.queue(sender, probe::call(program, script, Grant { spend: FUNDS, trade: true }));
    }

    /// Plans and settles every queued call.
    pub fn settle(&mut self) -> Vec<Receipt> {
        let mut receipts = self.seal_all();
        let plan = self.machine.plan();
        while plan.step() {}
        receipts.extend(self.seal_all());
        receipts
    }

    /// Deploys a program, and funds its margin.
    pub fn deploy(&mut self, call: Call) -> AccountId {
        self.queue(ALICE, call);
        let receipt = self.settle().pop().unwrap();
        let account = receipt.program.unwrap_or_else(|| panic!("{:?}", receipt.outcome));
        self.send(AccountId::VENUE, [admin(Admin::Deposit { account, amount: FUNDS })]);
        account
    }

    pub fn ask(&mut self, query: Query) -> Reply {
        if !self.machine.at_rest() {
            self.close();
        }
        self.machine.query(&query).unwrap().1
    }

    pub fn account(&mut self, account: AccountId) -> AccountInfo {
        let Reply::Account(info) = self.ask(Query::Account(account)) else { unreachable!() };
        info
    }

    pub fn storage(&mut self, program: AccountId, key: &'static [u8]) -> Option<Vec<u8>> {
        let query = Query::Storage { program, key: key.into() };
        let Reply::Storage(value) = self.ask(query) else { unreachable!() };
        value.map(Vec::from)
    }
}
