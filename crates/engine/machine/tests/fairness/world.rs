//! A venue as its users see it, with oracles that send their prices in every block.

use kestrel_examples::probe;
use kestrel_machine::Machine;
use kestrel_types::*;

/// Atoms in one unit of money.
pub const UNIT: i128 = 1_000_000;
/// Every market's first price, at which a lot is worth one unit.
pub const PAR: u32 = 10_000;
pub const TICK_VALUE: i128 = UNIT / PAR as i128;
/// More than any story can lose.
pub const RICH: i128 = 1_000_000_000 * UNIT;

/// The ways in which a mark can lose its trust.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    Stale,
    Halted,
    Jumping,
}

pub struct World {
    machine: Machine,
    time: Millis,
    serial: u64,
    /// What each oracle key says of each market, if anything.
    pub feeds: Vec<Vec<Option<u32>>>,
    /// Every fill so far.
    pub fills: Vec<(AccountId, Fill)>,
}

fn key(number: u64) -> PublicKey {
    let mut key = [0; 32];
    key[..8].copy_from_slice(&number.to_le_bytes());
    PublicKey::Ed25519(key)
}

impl World {
    /// Has these markets at par, without trading fees, and no accounts.
    pub fn new(rules: Rules, markets: usize, oracles: usize) -> Self {
        let time = Millis(3_600_000);
        let role = |number| if number == 0 { Role::Operator } else { Role::Oracle };
        let keys = (0..=oracles as u64).map(|n| KeyGrant { key: key(n), role: role(n) }).collect();
        let feeds = vec![vec![Some(PAR); markets]; oracles];
        let mut world = Self { machine: Machine::new(), time, serial: 100, feeds, fills: vec![] };
        world.apply(&Entry::Genesis(Genesis { keys, time }));
        if rules != Rules::FIRST {
            world.apply(&Entry::Activate(rules));
        }
        let terms = MarketTerms {
            maintenance: Ppm(30_000),
            maker_fee: Ppm(0),
            taker_fee: Ppm(0),
            ..MarketTerms::default()
        };
        for market in 0..markets {
            let (name, tick_value) = (format!("M{market}"), TICK_VALUE as u32);
            let spec = MarketSpec { name, tick_value, lot_decimals: 0, terms };
            world.admin(Admin::ListMarket { spec, mark: Ticks(PAR) });
            if world.machine.rules().serves_makers() {
                world.admin(Admin::HoldTakers { market: MarketId(market as _), holds: false });
            }
        }
        world.run_ms(BLOCK_MS);
        world
    }

    fn apply(&mut self, entry: &Entry) -> Vec<Update> {
        if let Some(job) = self.machine.apply(entry) {
            job.run();
        }
        let mut updates = Vec::<Update>::new();
        while let Some(output) = self.machine.take_output() {
            updates.extend(output.encode().updates.iter().map(Result::unwrap));
        }
        for update in &updates {
            for event in &update.events {
                if let Event::Filled(fill) = event {
                    self.fills.push((update.head.account, **fill));
                }
            }
        }
        updates
    }

    fn request(&mut self, account: AccountId, key: KeyId, op: Op) -> Event {
        self.serial += 1;
        let id = RequestId { key, session: SessionId(1), seq: self.serial };
        let request = Request { account, id, expires: None, ops: [op].into() };
        let updates = self.apply(&Entry::Requests([request].iter().collect()));
        let answer = updates.iter().find(|update| update.head.answer.is_some());
        answer.expect("every request is answered").events[0].clone()
    }

    /// Says whether the operation was accepted.
    pub fn send(&mut self, account: AccountId, op: Op) -> bool {
        !matches!(self.request(account, KeyId(0), op), Event::Rejected { .. })
    }

    #[track_caller]
    pub fn admin(&mut self, action: Admin) -> Event {
        let result = self.request(AccountId::VENUE, KeyId(0), Op::Admin(action.into()));
        assert!(!matches!(result, Event::Rejected { .. }), "{result:?}");
        result
    }

    pub fn open(&mut self, deposit: i128) -> AccountId {
        let owners = vec![key(self.serial)];
        match self.admin(Admin::OpenAccount { owners, deposit: Atoms(deposit) }) {
            Event::AccountOpened(account) => account,
            other => panic!("{other:?}"),
        }
    }

    /// A resting order with a new client id. Negative `lots` sell.
    pub fn order(&mut self, market: usize, lots: i64, price: u32) -> Order {
        self.serial += 1;
        Order {
            client_id: ClientOrderId(self.serial),
            market: MarketId(market as u16),
            side: if lots > 0 { Side::Buy } else { Side::Sell },
            price: Ticks(price),
            lots: Lots(lots.unsigned_abs()),
            tif: TimeInForce::GoodTillCancel,
            reduce_only: false,
        }
    }

    pub fn rest(&mut self, account: AccountId, market: usize, lots: i64, price: u32) -> bool {
        let order = self.order(market, lots, price);
        self.send(account, Op::place(order))
    }

    pub fn take(&mut self, account: AccountId, market: usize, lots: i64, price: u32) -> bool {
        let order =
            Order { tif: TimeInForce::ImmediateOrCancel, ..self.order(market, lots, price) };
        self.send(account, Op::place(order))
    }

    /// Has `taker` buy `lots` from `maker`, or sell them if negative. Both must afford it.
    #[track_caller]
    pub fn trade(&mut self, [taker, maker]: [AccountId; 2], market: usize, lots: i64, price: u32) {
        let fills = self.fills.len();
        assert!(self.rest(maker, market, -lots, price) && self.take(taker, market, lots, price));
        assert_eq!(self.fills.len(), fills + 2);
    }

    /// Protects a position of `lots` with a reduce-only stop at this level.
    pub fn stop_loss(&mut self, account: AccountId, market: usize, lots: i64, level: u32) -> bool {
        let price = if lots > 0 { level / 2 } else { level * 2 };
        let order = Order { reduce_only: true, ..self.order(market, -lots, price) };
        let extras = OrderExtras { tag: None, trigger: Some(Trigger::Stop(Ticks(level))) };
        self.send(account, Op::Place { order, extras: Some(extras.into()) })
    }

    /// Backs a market with `amount` alone. Says whether both steps were accepted.
    pub fn isolate(&mut self, account: AccountId, market: usize, amount: i128) -> bool {
        let (market, amount) = (MarketId(market as u16), Atoms(amount).into());
        self.send(account, Op::SetLeverage { market, leverage: 20, mode: MarginMode::Isolated })
            && self.send(account, Op::AdjustIsolated { market, amount })
    }

    pub fn withdraw(&mut self, account: AccountId, amount: i128) -> bool {
        self.send(account, Op::Withdraw(Atoms(amount).into()))
    }

    /// Deploys a program that liquidates whomever it is told to, and keeps the fee.
    pub fn deploy_bot(&mut self, owner: AccountId) -> AccountId {
        let bot = AccountId(self.venue().accounts);
        self.call(owner, probe::deploy(&[]));
        bot
    }

    pub fn call_bot(&mut self, [sender, bot]: [AccountId; 2], target: AccountId, market: usize) {
        let script = [probe::liquidate(target, MarketId(market as u16))];
        self.call(sender, probe::call(bot, &script, Grant::default()));
    }

    /// Makes a call, and waits until it has settled.
    fn call(&mut self, sender: AccountId, call: Call) {
        assert!(self.send(sender, Op::Call(call.into())));
        while self.venue().queued_calls > 0 {
            self.run_ms(BLOCK_MS);
        }
    }

    /// Has every oracle say this from now on.
    pub fn feed(&mut self, market: usize, price: Option<u32>) {
        self.feeds.iter_mut().for_each(|feed| feed[market] = price);
    }

    /// Has each oracle send its prices now.
    pub fn publish(&mut self) {
        for (oracle, feed) in (1..).zip(self.feeds.clone()) {
            let priced =
                |(market, price): (u16, Option<u32>)| Some((MarketId(market), Ticks(price?)));
            let prices: Vec<_> = (0..).zip(feed).filter_map(priced).collect();
            if !prices.is_empty() {
                self.request(AccountId::VENUE, KeyId(oracle), Op::SetPrices(prices));
            }
        }
    }

    /// Takes the trust from a mark at par. A jump lasts only until the venue believes it.
    pub fn trouble(&mut self, market: usize, trouble: Trouble) {
        match trouble {
            Trouble::Stale => {
                self.feed(market, None);
                self.run_ms(Limits::default().price_age_max.0 + 2 * BLOCK_MS);
            }
            Trouble::Halted => {
                let (market, status) = (MarketId(market as u16), MarketStatus::Halted);
                self.admin(Admin::SetStatus { market, status });
            }
            Trouble::Jumping => {
                self.feed(market, Some(PAR * 14 / 10));
                self.publish();
            }
        }
    }

    pub fn run_ms(&mut self, time: u64) {
        for _ in 0..time / BLOCK_MS {
            self.publish();
            self.close_block();
        }
    }

    /// Closes a block in which the oracles say no more.
    pub fn close_block(&mut self) {
        self.time += Millis(BLOCK_MS);
        let block = self.machine.head().id.next().number;
        self.apply(&Entry::Close { block, time: self.time });
        if let Some(boundary) = block.boundary() {
            self.apply(&Entry::Seal { boundary, calls: u32::MAX });
            self.machine.check_conservation().expect("money is conserved");
        }
    }

    /// Answers are of closed blocks, so this closes the open one if anything has happened in it.
    fn query(&mut self, query: Query) -> Reply {
        if !self.machine.at_rest() {
            self.close_block();
        }
        self.machine.query(&query).expect("the query has an answer").1
    }

    pub fn account(&mut self, account: AccountId) -> AccountInfo {
        let Reply::Account(info) = self.query(Query::Account(account)) else { unreachable!() };
        info
    }

    pub fn orders(&mut self, account: AccountId) -> Vec<OrderInfo> {
        let query = Query::Orders { account, after: OrderId(0), limit: PAGE_MAX };
        let Reply::Orders(orders) = self.query(query) else { unreachable!() };
        orders
    }

    pub fn mark(&mut self, market: usize) -> u32 {
        let Reply::Markets(markets) = self.query(Query::Markets) else { unreachable!() };
        markets[market].mark.0
    }

    fn venue(&mut self) -> VenueInfo {
        let Reply::Venue(venue) = self.query(Query::Venue) else { unreachable!() };
        venue
    }

    /// The insurance fund, or the venue's debt if negative.
    pub fn fund(&mut self) -> i128 {
        self.venue().insurance.0
    }

    /// The value of all that the fund has closed in the book, since so many fills.
    pub fn sold_by_fund(&mut self, since: usize) -> i128 {
        let Reply::Fund(fund) = self.query(Query::Fund) else { unreachable!() };
        let is_sale = |it: &&[(AccountId, Fill)]| {
            it[0].1.kind == FillKind::Maker && Some(it[1].0) == fund.account
        };
        let value = |it: &Fill| i128::from(it.lots.0) * i128::from(it.price.0) * TICK_VALUE;
        self.fills[since..].chunks(2).filter(is_sale).map(|it| value(&it[1].1)).sum()
    }

    pub fn set_jump_wait(&mut self, jump_wait: Millis) {
        self.admin(Admin::SetGuards(Guards { jump_wait, ..Guards::default() }));
    }

    /// All that an account owns at the marks, isolated positions included.
    pub fn worth(&mut self, account: AccountId) -> i128 {
        let info = self.account(account);
        let isolated = |it: &PositionInfo| Some(it.isolated? + it.unrealised + it.funding);
        (info.equity + info.positions.iter().filter_map(isolated).sum()).0
    }

    pub fn lots(&mut self, account: AccountId, market: usize) -> i64 {
        let positions = self.account(account).positions;
        positions.iter().find(|it| usize::from(it.market.0) == market).map_or(0, |it| it.lots.0)
    }

    pub fn was_liquidated(&self, account: AccountId) -> bool {
        self.fills.iter().any(|(party, fill)| *party == account && fill.kind.is_liquidation())
    }

    pub fn had_fill(&self, account: AccountId, kind: FillKind) -> bool {
        self.fills.iter().any(|(party, fill)| *party == account && fill.kind == kind)
    }
}
