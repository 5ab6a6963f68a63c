//! Random histories in a small, crowded world, where rare rules come up often.
//!
//! Few accounts, markets and client ids make collisions likely. Accounts are thinly funded and
//! prices jump, so that margin and liquidation matter.

use crate::script::*;
use kestrel_types::*;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// How often the rarer things happen, each in percent.
#[derive(Clone, Copy)]
pub struct Mix {
    /// Multiplies the numbers of requests, accounts, client ids and price levels.
    pub size: u32,
    pub admin: u32,
    pub extreme: u32,
    pub calls: u32,
    /// Of blocks.
    pub restores: u32,
}

pub struct World {
    random: ChaCha8Rng,
    pub mix: Mix,
    pub log: Writer,
    pub traders: Vec<AccountId>,
    /// Those that were opened only to take on risk.
    gamblers: Vec<AccountId>,
    pub programs: Vec<AccountId>,
    movements: Vec<Op>,
    oracles: Vec<KeyId>,
    /// What multiplies every size and amount in this history.
    pub scale: u64,
    /// Whether marks age fast, and more stakes are isolated and more orders wait for a trigger.
    is_rough: bool,
}

/// The key with which an account was opened.
pub fn first_key(account: AccountId) -> KeyId {
    KeyId(account.0 >> 25 << 16)
}

pub fn history(seed: u64, mix: Mix) -> Vec<Step> {
    history_after(|_| {}, seed, mix)
}

/// One in which the `prelude` follows the setting up.
pub fn history_after(prelude: fn(&mut World), seed: u64, mix: Mix) -> Vec<Step> {
    write(prelude, None, seed, mix)
}

/// One in which a `feature` is used between the usual requests.
pub fn history_with(feature: fn(&mut World), seed: u64, mix: Mix) -> Vec<Step> {
    write(|_| {}, Some(feature), seed, mix)
}

fn write(
    prelude: fn(&mut World),
    feature: Option<fn(&mut World)>,
    seed: u64,
    mix: Mix,
) -> Vec<Step> {
    let random = ChaCha8Rng::seed_from_u64(seed);
    let mut world = World {
        random,
        mix,
        log: Writer::new(),
        traders: vec![],
        gamblers: vec![],
        programs: vec![],
        movements: vec![],
        oracles: vec![ORACLE],
        scale: 1,
        is_rough: seed % 5 >= 3,
    };
    world.set_up();
    prelude(&mut world);
    for block in 0..world.range(30..70) {
        if [0, 2, 4].contains(&(seed % 5)) && block % 8 == 0 {
            world.take_on_risk();
        }
        let requests = if world.chance(8) { 0 } else { world.range(0..24 * mix.size) };
        for _ in 0..requests {
            if world.chance(5) {
                world.take_amid_trouble()
            } else {
                world.request()
            }
            if let Some(feature) = feature.filter(|_| world.chance(40)) {
                feature(&mut world);
            }
        }
        if seed.is_multiple_of(3) {
            world.lease_by_wallet();
        }
        if world.chance(60) {
            world.oracles_vote();
        }
        if world.chance(mix.restores) {
            world.restore();
        } else if mix.restores > 0 && world.chance(2) {
            world.retake();
        }
        let after_ms = if world.chance(5) { world.pick(&[0, 900, 6_000, 61_000]) } else { 100 };
        // Half of the histories step back, which leaves every mark stale.
        let after_ms = if seed % 2 == 1 && block % 23 == 13 { -2_500 } else { after_ms };
        let calls = if world.chance(30) { world.range(0..10) } else { u32::MAX };
        world.close(after_ms, calls);
    }
    world.log.steps
}

impl World {
    pub fn range<T: SampleUniform>(&mut self, range: impl SampleRange<T>) -> T {
        self.random.random_range(range)
    }

    pub fn chance(&mut self, percent: u32) -> bool {
        self.random.random_ratio(percent, 100)
    }

    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.range(0..items.len())].clone()
    }

    /// The usual value, or now and then one at or past a limit.
    pub fn or_extreme<T: Clone>(&mut self, usual: T, extremes: &[T]) -> T {
        if self.chance(self.mix.extreme) { self.pick(extremes) } else { usual }
    }

    fn set_up(&mut self) {
        if self.mix.extreme > 0 {
            self.scale = self.pick(&[1, 1, 1 << 20, 1 << 31]);
        }
        let (short, long) = (self.range(1_000..3_000), self.range(60_000..70_000));
        let funding_interval = Millis(self.pick(&[short, short, short, long]));
        let mut limits = Limits { funding_interval, ..Limits::default() };
        if self.is_rough {
            limits.price_age_max = Millis(self.pick(&[150, 250, 450]));
        }
        self.log.admin(Admin::SetLimits(limits));
        let guards = self.guards();
        self.log.admin(guards);
        for number in 0..self.pick(&[0, 0, 0, 1, 2, 3]) {
            let grant = KeyGrant { key: key(100 + number), role: Role::Oracle };
            self.log.send(AccountId::VENUE, OPERATOR, vec![Op::AddKey(grant.into())]);
            self.oracles.push(KeyId(2 + u32::from(number)));
        }
        for _ in 0..self.range(1..4) {
            let listing = self.listing();
            self.log.admin(listing);
        }
        for market in self.markets().into_iter().map(|it| it.id) {
            if self.chance(30) {
                self.log.admin(Admin::HoldTakers { market, holds: false });
            }
            if self.scale > 1 {
                self.log.admin(Admin::SetPositionCap { market, value: Atoms(10i128.pow(24)) });
            }
        }
        (0..self.range(3..8 + self.mix.size * 2 - 1)).for_each(|_| self.open_trader());
        for _ in 0..self.traders.len() * usize::from(self.is_rough) {
            let (trader, market, mode) = (self.trader(), self.market().0, MarginMode::Isolated);
            self.log.send(
                trader,
                first_key(trader),
                vec![Op::SetLeverage { market, leverage: 10, mode }],
            );
        }
        if self.chance(50) {
            let amount = self.amount();
            self.log.admin(Admin::FundInsurance(amount));
        }
        if self.chance(40) {
            let tiers = self.fee_tiers();
            self.log.admin(tiers);
            for account in self.traders.clone() {
                let tier = FeeTier(self.range(0..3));
                self.log.admin(Admin::SetFeeTier { account, tier });
            }
        }
        if self.mix.calls > 0 {
            self.set_up_programs();
        }
    }

    pub fn open_trader(&mut self) {
        let trader = self.log.model.next_account();
        let deposit = self.amount().0.clamp(1, 1 << 72) * self.pick(&[1, 4, 4, 100]);
        self.log.open_account(deposit * i128::from(self.mix.size));
        let keys = [(key(9), Role::Trader), (PublicKey::Address([9; 20]), Role::Owner)];
        let keys = keys.map(|(key, role)| Op::AddKey(KeyGrant { key, role }.into()));
        let count = self.range(0..=2);
        self.log.send(trader, first_key(trader), keys[..count].into());
        self.traders.extend((self.log.model.next_account() != trader).then_some(trader));
    }

    pub fn close(&mut self, after_ms: i64, calls: u32) {
        let updates = self.log.close(after_ms, calls).into_iter().flat_map(|block| block.updates);
        for event in updates.flat_map(|update| update.events) {
            if let Event::Receipt(receipt) = event
                && let Some(program) = receipt.program.filter(|it| !self.programs.contains(it))
            {
                self.programs.push(program);
            }
        }
    }

    /// New, thin accounts trade with others at the marks, so that moves bankrupt some.
    fn take_on_risk(&mut self) {
        let (gambler, others) = (self.log.model.next_account(), self.accounts());
        self.gamblers.push(gambler);
        let deposit = self.amount().0.clamp(1, 1 << 72);
        self.log.open_account(deposit);
        for _ in 0..self.range(1..6) {
            let ((market, mark), any) = (self.market(), self.order());
            let (price, tif) = (Ticks(mark), TimeInForce::GoodTillCancel);
            let order = Order { market, price, tif, reduce_only: false, ..any };
            let other = self.pick(&others);
            self.log.send(gambler, first_key(gambler), vec![Op::place(order)]);
            let order = Order { side: order.side.opposite(), ..order };
            self.log.send(other, first_key(other), vec![Op::place(order)]);
        }
    }

    pub fn request(&mut self) {
        let (account, key, ops) = if self.chance(self.mix.admin) {
            (AccountId::VENUE, OPERATOR, vec![Op::Admin(self.admin().into())])
        } else if self.chance(self.mix.calls) && self.chance(3) {
            (AccountId::VENUE, OPERATOR, vec![Op::Admin(self.pause().into())])
        } else if self.chance(self.mix.calls) {
            let (sender, mut call) = self.call();
            if self.chance(5) {
                let permit = self.permit();
                self.log.send(sender, first_key(sender), vec![permit]);
            }
            let is_traders = self.chance(15);
            call.grant.spend.0 *= i128::from(!is_traders);
            (
                sender,
                KeyId(first_key(sender).0 + u32::from(is_traders)),
                [Op::Call(call.into())].into_iter().chain(self.expiry()).collect(),
            )
        } else {
            let count = self.pick(&[1, 1, 1, 2, 5]);
            let trader = self.trader();
            (trader, first_key(trader), (0..count).map(|_| self.op(trader)).collect())
        };
        let ops = ops.into_iter().map(|op| self.maybe_referenced(op)).collect();
        let mut request = self.log.fresh(account, key, ops);
        if self.chance(self.mix.admin * 2) {
            request.id.key = KeyId(first_key(account).0 + self.range(0..3));
            if self.chance(50) {
                request.id.session = SessionId(self.log.model.head().time.0 + self.range(0..50));
                request.ops.extend(self.chance(50).then(|| Op::cancel(ClientOrderId(BOUND_MARK))));
            }
        }
        request.account = self.or_extreme(account, &[AccountId::VENUE, AccountId(u32::MAX)]);
        request.id.seq = self.or_extreme(request.id.seq, &[0, 1]);
        if self.chance(5) {
            request.id.session = SessionId(self.range(0..4));
            request.expires = Some(Millis(self.log.model.head().time.0 + self.range(0..3) - 1));
        }
        self.log.log(request);
        if self.chance(4) {
            let back = self.range(1..30).min(self.log.steps.len());
            if let Step::Request(resend) = &self.log.steps[self.log.steps.len() - back] {
                self.log.log(resend.clone());
            }
        }
    }

    /// Turns some moves of money into movements: new ones, repeats, and reuses of a reference.
    pub fn maybe_referenced(&mut self, op: Op) -> Op {
        let funds = match op.clone() {
            Op::Withdraw(amount) => Funds::Withdraw(*amount),
            Op::Admin(admin) => match *admin {
                Admin::OpenAccount { owners, deposit } => Funds::OpenAccount { owners, deposit },
                Admin::Deposit { account, amount } => Funds::Deposit { account, amount },
                Admin::FundInsurance(amount) => Funds::FundInsurance(amount),
                Admin::WithdrawFees(amount) => Funds::WithdrawFees(amount),
                _ => return op,
            },
            _ => return op,
        };
        let reference = self.reference();
        match self.range(0..4) {
            0 => op,
            1 if !self.movements.is_empty() => self.pick(&self.movements.clone()),
            _ => {
                let op = Op::Move(Movement { reference, funds }.into());
                self.movements.push(op.clone());
                op
            }
        }
    }

    pub fn reference(&mut self) -> Reference {
        let start = if self.chance(5) { "already-paid:" } else { "" };
        format!("{start}{}", self.range(0..8)).parse().unwrap()
    }

    pub fn trader(&mut self) -> AccountId {
        self.pick(&self.traders.clone())
    }

    /// A trader, or often an account that is thin.
    pub fn taker(&mut self) -> AccountId {
        self.pick(&[&self.traders[..], &self.gamblers].concat())
    }

    fn accounts(&self) -> Vec<AccountId> {
        [&self.traders[..], &self.programs, &self.gamblers].concat()
    }

    /// A trader or a program, or now and then an account that may not exist yet.
    pub fn account(&mut self) -> AccountId {
        let last = self.traders.last().map_or(0, |it| it.0);
        // After a restore, this has the place of a trader but not its number.
        let near = [AccountId(last + 1), AccountId(last % (1 << 25))];
        let account = self.pick(&[&self.traders[..], &self.programs, &near].concat());
        self.or_extreme(account, &[AccountId::VENUE, AccountId(u32::MAX)])
    }

    pub fn markets(&self) -> Vec<MarketInfo> {
        match self.log.model.query(&Query::Markets) {
            Some(Reply::Markets(markets)) => markets,
            other => panic!("{other:?}"),
        }
    }

    /// A market, and its mark.
    pub fn market(&mut self) -> (MarketId, u32) {
        let markets = self.markets();
        let first_open = markets.iter().position(|market| market.status == MarketStatus::Open);
        let at =
            first_open.filter(|_| self.chance(60)).unwrap_or(self.range(0..markets.len().max(1)));
        let id = self.or_extreme(at as u16, &[markets.len() as u16, u16::MAX]);
        (MarketId(id), markets.get(at).map_or(1, |market| market.mark.0))
    }

    pub fn mark_of(&self, market: MarketId) -> u32 {
        self.markets().get(usize::from(market.0)).map_or(1, |it| it.mark.0)
    }

    /// A price within some thousandths of `mark`, on a grid so that orders share levels.
    pub fn near(&mut self, mark: u32, from: i64, to: i64) -> Ticks {
        let grid = i64::from(mark / 200 / self.mix.size).max(1);
        let price = (i64::from(mark) * (1_000 + self.range(from..=to)) + 500) / 1_000 / grid * grid;
        Ticks(self.or_extreme(price.clamp(1, u32::MAX.into()) as u32, &[0, 1, 100_001, u32::MAX]))
    }

    pub fn lots(&mut self) -> Lots {
        let lots = self.range(1..12) * self.scale;
        Lots(self.or_extreme(lots, &[0, 1, (1 << 36) - 1, 1 << 36, u64::MAX]))
    }

    /// About the margin of a few orders.
    pub fn amount(&mut self) -> Atoms {
        let first = self.markets().into_iter().next();
        let lot = first.map_or(1, |it| i128::from(it.mark.0) * i128::from(it.spec.tick_value));
        let amount = lot * i128::from(self.scale) * self.range(1..300) / 100 + 1;
        let most = 10i128.pow(24);
        Atoms(self.or_extreme(amount, &[0, -1, 1, most, most + 1, i128::MAX, i128::MIN]))
    }

    /// Most keys send the same prices, some their own, and some none. Now and then one is revoked.
    fn oracles_vote(&mut self) {
        let (common, is_alone) = (self.prices(), self.oracles.len() == 1);
        for key in self.oracles.clone() {
            let prices = if self.chance(85) { common.clone() } else { self.prices() };
            if is_alone || self.chance(80) {
                self.log.send(AccountId::VENUE, key, vec![prices]);
            }
        }
        if !is_alone && self.chance(3) {
            let revoke = self.oracles.pop().map(Op::RevokeKey);
            self.log.send(AccountId::VENUE, OPERATOR, revoke.into_iter().collect());
        }
    }

    /// All keys send one price.
    pub fn vote(&mut self, market: MarketId, price: Ticks) {
        for key in self.oracles.clone() {
            self.log.send(AccountId::VENUE, key, vec![Op::SetPrices(vec![(market, price)])]);
        }
    }

    pub fn prices(&mut self) -> Op {
        let mut prices = Vec::new();
        let Some(Reply::Marks(marks)) = self.log.model.query(&Query::Marks) else { panic!() };
        for MarkInfo { market: id, mark, jump, .. } in marks.markets {
            // A jump mostly stays, and then often goes further.
            let (mark, jump) = match jump.filter(|_| self.chance(80)) {
                Some(price) => (price, self.pick(&[5, 20, 300, 600])),
                None => (mark, self.pick(&[5, 5, 10, 10, 20, 20, 40, 80, 300])),
            };
            prices.push((id, self.near(mark.0, -jump, jump + jump / 4)));
        }
        prices.truncate(self.range(1..12));
        prices.retain(|_| !self.is_rough || self.chance(70));
        Op::SetPrices(prices)
    }

    pub fn order(&mut self) -> Order {
        use TimeInForce::*;
        let (market, mark) = self.market();
        let side = self.pick(&[Side::Buy, Side::Sell]);
        let deep = 30 * i64::from(self.mix.size);
        let (through, behind) = self.pick(&[(10, deep), (10, deep), (30, 10), (100, 100)]);
        let (from, to) = if side == Side::Buy { (-behind, through) } else { (-through, behind) };
        let tifs = [
            GoodTillCancel,
            GoodTillCancel,
            GoodTillCancel,
            PostOnly,
            ImmediateOrCancel,
            FillOrKill,
        ];
        Order {
            client_id: match self.range(0..24 * self.mix.size) {
                7 => ClientOrderId::TO_BE_NUMBERED,
                id => ClientOrderId(id.into()),
            },
            market,
            side,
            price: self.near(mark, from, to),
            lots: self.lots(),
            tif: self.pick(&tifs),
            reduce_only: self.chance(15),
        }
    }

    fn extras(&mut self, price: Ticks) -> Option<Box<OrderExtras>> {
        let tag = self.chance(50).then(|| OrderTag(self.range(0..4) << 100));
        let level = self.near(price.0, -30, 30);
        let trigger =
            self.pick(&[None, Some(Trigger::Stop(level)), Some(Trigger::TakeProfit(level))]);
        self.chance(if self.is_rough { 40 } else { 20 })
            .then(|| OrderExtras { tag, trigger }.into())
    }

    /// One of an account's live orders, perhaps with a new price or size; or else any order.
    pub fn amendment(&mut self, account: AccountId) -> Order {
        let any = self.order();
        let query = Query::Orders { account, after: OrderId(0), limit: PAGE_MAX };
        let live = match self.log.model.query(&query) {
            Some(Reply::Orders(orders)) if !orders.is_empty() && self.chance(80) => {
                self.pick(&orders).order
            }
            _ => return any,
        };
        let price = if self.chance(40) { live.price } else { self.near(live.price.0, -20, 20) };
        Order { price, lots: self.pick(&[live.lots, any.lots, any.lots]), ..live }
    }

    fn op(&mut self, trader: AccountId) -> Op {
        let order = self.order();
        let amended @ Order { client_id, market, price, lots, .. } = self.amendment(trader);
        let name = match self.chance(10) {
            true => OrderRef::Tag(OrderTag(self.range(0..4) << 100).into()),
            false => OrderRef::Id(client_id),
        };
        match self.range(0..112) {
            100.. => self.makers_op(trader),
            0..60 => Op::Place { order, extras: self.extras(order.price) },
            60..68 => Op::Cancel(name),
            68..70 => Op::Replace { order: name, price, lots: lots.in_all() },
            70..78 => Op::Replace { order: name, price, lots },
            78..84 => self.modify(trader, name, amended),
            96 if self.mix.calls > 0 => {
                let bytes = self.pick(&[0, 1 << 20, 3 << 20]);
                let bytes = self.or_extreme(bytes, &[1, 1 << 40, (1 << 40) + 1, u64::MAX]);
                Op::ReserveMemory { deployer: self.account(), bytes }
            }
            98.. if self.mix.calls > 0 => {
                Op::SetViewer { viewer: self.account(), sees: self.chance(60) }
            }
            84..86 if self.range(0..self.mix.size) == 0 => {
                Op::CancelAll { market: self.chance(60).then_some(market) }
            }
            86..88 if self.range(0..self.mix.size) == 0 => {
                let at = Millis(self.log.model.head().time.0 + self.range(0..8) * 100);
                Op::SetDeadMan {
                    at: self.chance(80).then(|| self.or_extreme(at, &[Millis(u64::MAX)])),
                }
            }
            88..92 => {
                let leverage = self.pick(&[0, 1, 5, 10, 20, 20, 20, 21]);
                let mode = self.pick(&[MarginMode::Cross, MarginMode::Isolated]);
                Op::SetLeverage { market, leverage, mode }
            }
            92..96 => {
                let amount = Atoms(self.amount().0.wrapping_mul(self.pick(&[1, 1, -1])));
                Op::AdjustIsolated { market, amount: amount.into() }
            }
            _ if self.chance(self.mix.admin * 12) => self.privileged_op(),
            _ if let Some(Reply::Account(info)) = self.log.model.query(&Query::Account(trader))
                && self.chance(25) =>
            {
                Op::Withdraw(Atoms(info.withdrawable.0 + self.range(0..2)).into())
            }
            _ => Op::Withdraw(self.amount().into()),
        }
    }

    /// Mostly one that fits the live order, if there is one.
    fn modify(&mut self, account: AccountId, name: OrderRef, order: Order) -> Op {
        let live = match self.log.model.query(&Query::Orders {
            account,
            after: OrderId(0),
            limit: PAGE_MAX,
        }) {
            Some(Reply::Orders(live)) => {
                live.into_iter().find(|it| it.order.client_id == order.client_id)
            }
            _ => None,
        };
        let extras = self.extras(order.price).map(|it| *it).or(live.map(|it| it.extras));
        let order = if self.chance(90) { order } else { self.order() };
        Op::Modify(Modify { name, order, extras: extras.unwrap_or_default() }.into())
    }
}
