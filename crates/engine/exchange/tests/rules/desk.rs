//! A small venue that tests drive in words, and that checks conservation after every step.

use kestrel_exchange::{Exchange, Output};
use kestrel_types::*;

pub const FREE: MarketTerms = MarketTerms {
    leverage_max: 20,
    maintenance: Ppm(30_000),
    backstop: Ppm(20_000),
    liquidation_fee: Ppm(0),
    maker_fee: Ppm(0),
    taker_fee: Ppm(0),
    position_max: Lots(1 << 40),
};
pub const RICH: i128 = 1_000_000_000_000;

/// Tells a story under rules 2, and under the newest.
pub fn since_2<T>(story: impl Fn(Rules) -> T) -> [T; 2] {
    [Rules(2), Rules::NEWEST].map(story)
}

/// Tells a story under rules 3, and under the newest.
pub fn since_3<T>(story: impl Fn(Rules) -> T) -> [T; 2] {
    [Rules(3), Rules::NEWEST].map(story)
}

/// Tells a story under rules 4, and under the newest.
pub fn since_4<T>(story: impl Fn(Rules) -> T) -> [T; 2] {
    [Rules(4), Rules::NEWEST].map(story)
}

/// Tells a story under rules 5, and under the newest.
pub fn since_5<T>(story: impl Fn(Rules) -> T) -> [T; 2] {
    [Rules(5), Rules::NEWEST].map(story)
}

pub struct Desk {
    pub exchange: Exchange,
    /// What the last step put out.
    pub out: Output,
}

pub fn records(desk: &Desk) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut rows = Vec::new();
    desk.exchange.dump(&mut |key, value| rows.push((key.to_vec(), value.to_vec())));
    rows
}

pub fn restarted(desk: &Desk) -> Desk {
    let (rows, mut exchange) = (records(desk), Exchange::new(Millis(0)));
    exchange.load_records(rows.iter().map(|(key, value)| (&key[..], Some(&value[..])))).unwrap();
    Desk { exchange, out: Default::default() }
}

/// Reads `buy 5@100 #7`, with any of `m1 ioc fok post reduce tag=9 stop=90 profit=110`; or
/// `cancel #7`, `cancel tag=9`, `replace 5@101 #7`, `cancel-all`.
pub fn op(text: &str) -> Op {
    let (verb, rest) = text.split_once(' ').unwrap_or((text, ""));
    let mut order = Order {
        client_id: ClientOrderId(0),
        market: MarketId(0),
        side: if verb == "buy" { Side::Buy } else { Side::Sell },
        price: Ticks(0),
        lots: Lots(0),
        tif: TimeInForce::GoodTillCancel,
        reduce_only: false,
    };
    let mut extras = OrderExtras::default();
    for word in rest.split_whitespace() {
        match word.split_once(['@', '#', '=']).unwrap_or((word, "")) {
            ("ioc", _) => order.tif = TimeInForce::ImmediateOrCancel,
            ("fok", _) => order.tif = TimeInForce::FillOrKill,
            ("post", _) => order.tif = TimeInForce::PostOnly,
            ("reduce", _) => order.reduce_only = true,
            ("in-all", _) => order.lots = order.lots.in_all(),
            ("tag", tag) => extras.tag = Some(tag.parse().unwrap()),
            ("stop", at) => extras.trigger = Some(Trigger::Stop(at.parse().unwrap())),
            ("profit", at) => extras.trigger = Some(Trigger::TakeProfit(at.parse().unwrap())),
            ("", id) => order.client_id = id.parse().unwrap(),
            (market, "") => order.market = market[1..].parse().unwrap(),
            (lots, at) => (order.lots, order.price) = (lots.parse().unwrap(), at.parse().unwrap()),
        }
    }
    let named = extras.tag.map_or(OrderRef::Id(order.client_id), |tag| OrderRef::Tag(tag.into()));
    match verb {
        "cancel" => Op::Cancel(named),
        "cancel-all" => Op::CancelAll { market: None },
        "replace" => Op::Replace { order: named, price: order.price, lots: order.lots },
        _ => Op::Place { order, extras: (extras != OrderExtras::default()).then(|| extras.into()) },
    }
}

pub fn words((account, event): &(AccountId, Event)) -> String {
    let what = match event {
        Event::Placed { order_id, .. } => format!("placed {order_id}"),
        Event::Replaced { order_id, .. } => format!("replaced {order_id}"),
        Event::Triggered { order_id, .. } => format!("triggered {order_id}"),
        Event::Cancelled { lots, .. } => format!("cancelled {lots}"),
        Event::Rejected { reason, .. } => format!("{reason:?}"),
        Event::Filled(fill) => format!("{:?} {}@{}", fill.kind, fill.lots, fill.price),
        Event::Removed { lots, reason, .. } => format!("removed {lots} {reason:?}"),
        Event::Transfer { amount, reason } => match reason.under(Rules::FIRST) {
            TransferReason::Funding(_) => format!("Funding {amount}"),
            reason => format!("{reason:?} {amount}"),
        },
        Event::Gone(_) => "gone".into(),
        Event::FilledSoFar(it) => format!("traded {}", it.lots),
        other => format!("{other:?}"),
    };
    format!("{account} {what}")
}

impl Desk {
    /// Markets at these marks, one atom a tick, and accounts from 1 with these deposits. It has
    /// no guards, so that a test can move prices as it likes.
    pub fn new(terms: MarketTerms, marks: &[u32], deposits: &[i128]) -> Self {
        let mut desk = Self { exchange: Exchange::new(Millis(0)), out: Output::default() };
        desk.admin(Admin::SetGuards(Guards::NONE));
        for (at, &mark) in marks.iter().enumerate() {
            let spec = MarketSpec { name: format!("M{at}"), tick_value: 1, lot_decimals: 0, terms };
            desk.admin(Admin::ListMarket { spec, mark: Ticks(mark) });
            desk.admin(Admin::HoldTakers { market: MarketId(at as u16), holds: false });
        }
        for &deposit in deposits {
            let open = Admin::OpenAccount { owners: Vec::new(), deposit: Atoms(deposit) };
            desk.exchange.apply(AccountId::VENUE, &Op::Admin(open.into()), &mut desk.out);
        }
        desk
    }

    /// The same desk, from now on under these rules.
    pub fn under(mut self, rules: Rules) -> Self {
        self.exchange.activate(rules, &mut Output::default());
        self
    }

    /// Gives an account an isolated stake in a market, with this collateral.
    pub fn isolate(&mut self, account: u32, market: u16, amount: i128) {
        let (market, mode) = (MarketId(market), MarginMode::Isolated);
        self.apply(account, Op::SetLeverage { market, leverage: 20, mode });
        let done = self.apply(account, Op::AdjustIsolated { market, amount: Atoms(amount).into() });
        assert_eq!(done, format!("{account} Done"));
    }

    /// The same with the default guards, under some rules. Orders of any size may rest.
    pub fn guarded(rules: Rules, marks: &[u32], deposits: &[i128]) -> Self {
        let mut desk = Self::new(FREE, marks, deposits);
        desk.admin(Admin::SetGuards(Guards { funding_depth: Atoms(1), ..Guards::default() }));
        desk.under(rules)
    }

    /// Sends a price until it has stood.
    pub fn jump_to(&mut self, market: u16, price: u32) {
        for _ in 0..2 {
            self.script(&format!("mark {market} {price}"));
            self.close(1_000);
        }
    }

    /// Runs one step, and returns its events in words, but for the marks that a close repeats.
    pub fn step(&mut self, step: impl FnOnce(&mut Exchange, &mut Output)) -> String {
        self.out = Output::default();
        step(&mut self.exchange, &mut self.out);
        let money = self.exchange.money();
        assert_eq!(money.held(), money.net_deposits, "money is conserved");
        let told = self.out.events.iter().filter(|it| !matches!(it.1, Event::Marked(_)));
        told.map(words).collect::<Vec<_>>().join(", ")
    }

    pub fn apply(&mut self, account: u32, op: Op) -> String {
        self.step(|exchange, out| exchange.apply(AccountId(account), &op, out))
    }

    /// Runs lines such as `1 buy 5@100 => 1 placed 1`, `mark 0 96 1 50` and `close => `. What follows an
    /// arrow is the expected events; a line without one must not be rejected.
    #[track_caller]
    pub fn script(&mut self, lines: &str) {
        for line in lines.lines().map(str::trim).filter(|line| !line.is_empty()) {
            let (command, expected) =
                line.split_once("=>").map_or((line, None), |(a, b)| (a, Some(b)));
            let got = match command.trim().split_once(' ') {
                None => self.close(100),
                Some(("mark", rest)) => {
                    let words: Vec<_> = rest.split(' ').collect();
                    let price = |it: &[&str]| (it[0].parse().unwrap(), it[1].parse().unwrap());
                    self.apply(0, Op::SetPrices(words.chunks(2).map(price).collect()))
                }
                Some((account, text)) => self.apply(account.parse().unwrap(), op(text)),
            };
            match expected {
                Some(expected) => assert_eq!(got, expected.trim(), "{line}"),
                None => assert!(
                    !matches!(self.out.events[..], [(_, Event::Rejected { .. })]),
                    "{line}: {got}"
                ),
            }
        }
    }

    pub fn admin(&mut self, admin: Admin) -> String {
        self.apply(0, Op::Admin(admin.into()))
    }

    /// Sets limits whose funding interval stands for an hour.
    pub fn hasten_funding(&mut self, limits: Limits) {
        self.exchange.fund_an_hour_each_time();
        self.admin(Admin::SetLimits(limits));
    }

    pub fn close(&mut self, after_ms: u64) -> String {
        self.step(|exchange, out| exchange.close_block(exchange.time() + Millis(after_ms), out))
    }

    pub fn account(&self, account: u32) -> AccountInfo {
        self.exchange.account(AccountId(account)).unwrap()
    }

    /// An account's position in the first market.
    pub fn held(&self, account: u32) -> i64 {
        let first = self.account(account).positions.into_iter().find(|it| it.market.0 == 0);
        first.map_or(0, |it| it.lots.0)
    }

    /// The equity of accounts from 1, and last of the insurance fund.
    pub fn worth(&self) -> Vec<i128> {
        let is_trader = |id: &u32| self.exchange.fund().account != Some(AccountId(*id));
        let traders = (1..self.exchange.account_count()).filter(is_trader);
        let equities = traders.map(|id| self.account(id).equity.0);
        equities.chain([self.exchange.venue().insurance.0]).collect()
    }

    /// An account's positions, in market order.
    pub fn positions(&self, account: u32) -> Vec<i64> {
        self.account(account).positions.iter().map(|it| it.lots.0).filter(|it| *it != 0).collect()
    }

    pub fn fund_holds(&self) -> Vec<i64> {
        self.exchange.fund().account.map_or(Vec::new(), |it| self.positions(it.0))
    }

    pub fn lift_cap(&mut self, market: u16) {
        self.admin(Admin::SetPositionCap {
            market: MarketId(market),
            value: Atoms(10i128.pow(24)),
        });
    }

    pub fn set_status(&mut self, market: u16, status: MarketStatus) {
        self.admin(Admin::SetStatus { market: MarketId(market), status });
    }

    pub fn open_interest(&self) -> u64 {
        self.exchange.market(MarketId(0)).unwrap().open_interest.0
    }

    /// Applies many operations without the checks of each step.
    pub fn bulk(&mut self, ops: impl Iterator<Item = (u32, String)>) {
        self.step(|exchange, out| {
            ops.for_each(|(account, text)| exchange.apply(AccountId(account), &op(&text), out));
        });
    }
}
