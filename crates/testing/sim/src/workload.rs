//! What clients ask for: a few accounts crowd a few prices, so that most orders meet, queue
//! places matter, and calls act on books that have moved since the boundary that they read.

use crate::{Trouble, business, env::Env, weather::Weather};
use ed25519_dalek::SigningKey;
use kestrel_examples::probe;
use kestrel_types::*;
use std::sync::LazyLock;

pub(crate) const MARKET: MarketId = MarketId(0);
pub(crate) const TRADERS: [AccountId; 3] = [AccountId(1), AccountId(2), AccountId(3)];
/// The account that the first trader's deployment opens, unless a restore comes first.
pub(crate) const PROBE: AccountId = AccountId(4);
pub(crate) const MARK: u32 = 1_000;
/// The last trader is thin enough to be liquidated.
pub(crate) const FIRST_DEPOSITS: [i128; 3] = [1 << 50, 1 << 50, 1 << 30];

/// A client's part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Part {
    Operator,
    /// Another process with the operator's key, which sends the same movements.
    Custody,
    Oracle,
    Trader(AccountId),
    /// A second operator, who approves proposals.
    Approver,
    /// It trades with its master's key, and learns its account once that is open.
    SubAccount(AccountId),
}

pub(crate) const PARTS: [Part; 8] = [
    Part::Operator,
    Part::Custody,
    Part::Oracle,
    Part::Trader(TRADERS[0]),
    Part::Trader(TRADERS[1]),
    Part::Trader(TRADERS[2]),
    Part::Approver,
    Part::SubAccount(AccountId(u32::MAX)),
];

/// The last two are there only for [`business`].
pub(crate) fn parts(weather: &Weather) -> &'static [Part] {
    if weather.business > 0.0 { &PARTS } else { &PARTS[..PARTS.len() - 2] }
}

static KEYS: LazyLock<[SigningKey; PARTS.len()]> =
    LazyLock::new(|| std::array::from_fn(|number| SigningKey::from_bytes(&[number as u8; 32])));

pub(crate) fn genesis(weather: &Weather) -> Genesis {
    let grant = |part: Part, role| KeyGrant { key: part.public_key(), role };
    let mut keys = vec![grant(Part::Operator, Role::Operator), grant(Part::Oracle, Role::Oracle)];
    keys.extend((weather.business > 0.0).then(|| grant(Part::Approver, Role::Operator)));
    // The first leader puts its own time in, and the first block has a later one.
    Genesis { keys, time: Millis(0) }
}

impl Part {
    pub fn account(self) -> AccountId {
        if let Self::Trader(account) | Self::SubAccount(account) = self {
            account
        } else {
            AccountId::VENUE
        }
    }

    /// Whether it follows its account. Of those that share the venue's, the operator does.
    pub fn follows(self) -> bool {
        !matches!(self, Self::Custody | Self::Oracle | Self::Approver)
    }

    pub fn key(self) -> &'static SigningKey {
        let holder = match self {
            Self::Custody => Self::Operator,
            Self::SubAccount(_) => Self::Trader(business::MASTER),
            _ => self,
        };
        &KEYS[PARTS.iter().position(|part| *part == holder).expect("it is one of them")]
    }

    pub fn public_key(self) -> PublicKey {
        PublicKey::Ed25519(self.key().verifying_key().to_bytes())
    }

    /// The request that must run, once, before any other of this client's.
    pub fn opening(self, weather: &Weather) -> Vec<Op> {
        let has_business = weather.business > 0.0 && !weather.has(Trouble::Upgrade);
        let delay = has_business.then_some(business::UPGRADE_DELAY);
        match self {
            Self::Operator => {
                let terms = MarketTerms { maintenance: Ppm(30_000), ..MarketTerms::default() };
                let spec =
                    MarketSpec { name: "X".into(), tick_value: 1_000_000, lot_decimals: 0, terms };
                let list = Admin::ListMarket { spec, mark: Ticks(MARK) };
                let accounts = TRADERS.into_iter().zip(FIRST_DEPOSITS);
                let open = accounts.map(|(account, deposit)| Admin::OpenAccount {
                    owners: vec![Self::Trader(account).public_key()],
                    deposit: Atoms(deposit),
                });
                let settings =
                    delay.map(|it| [Admin::SetUpgradeDelay(it), business::fee_tiers(-50)]);
                let all = [list].into_iter().chain(open).chain(settings.into_iter().flatten());
                all.map(|admin| Op::Admin(admin.into())).collect()
            }
            Self::Trader(account) if account == TRADERS[0] => {
                let call = probe::deploy(&[]);
                vec![Op::Call(
                    Call { target: call.target.clone().with_delay(delay), ..call }.into(),
                )]
            }
            _ => self.parting(),
        }
    }

    /// The request that shows the venue to work again after the storm.
    pub fn parting(self) -> Vec<Op> {
        match self {
            Self::Operator | Self::Custody | Self::Approver => {
                vec![Op::Admin(Admin::SetLimits(Limits::default()).into())]
            }
            Self::Oracle => vec![Op::SetPrices(vec![(MARKET, Ticks(MARK))])],
            Self::Trader(_) | Self::SubAccount(_) => vec![Op::cancel(ClientOrderId(0))],
        }
    }

    /// Any other request, or nothing. `orders` counts this client's order ids.
    pub fn routine(self, orders: &mut u64, env: &mut Env) -> Vec<Op> {
        match self {
            Self::Operator if env.weather.deposit_batches == 0 && env.chance(0.2) => {
                vec![deposit(env.pick(&TRADERS))]
            }
            Self::Operator | Self::Custody
                if env.weather.deposit_batches == 0 && env.chance(0.2) =>
            {
                vec![movement(|amount| Funds::Deposit { account: TRADERS[1], amount }, env)]
            }
            Self::Oracle if env.chance(0.3) => {
                let swing = env.pick(&[2, 2, 2, 80]);
                vec![Op::SetPrices(vec![(MARKET, Ticks(env.draw(MARK - swing..=MARK + swing)))])]
            }
            Self::Operator | Self::Custody | Self::Oracle | Self::Approver => Vec::new(),
            Self::Trader(_) if env.weather.deposit_batches == 0 && env.chance(0.05) => {
                vec![movement(Funds::Withdraw, env)]
            }
            Self::Trader(account) if env.chance(0.25) => vec![call(account, orders, env)],
            Self::Trader(_) | Self::SubAccount(_) => {
                (0..env.draw(1..=3)).map(|_| trade(orders, env)).collect()
            }
        }
    }
}

pub(crate) fn deposit_batch() -> Vec<Op> {
    vec![deposit(TRADERS[1]); 500]
}

fn deposit(account: AccountId) -> Op {
    Op::Admin(Admin::Deposit { account, amount: Atoms(1) }.into())
}

/// Takes one of the last few seconds' references, so that most are sent again. A few come back with
/// another amount.
fn movement(funds: impl Fn(Atoms) -> Funds, env: &mut Env) -> Op {
    let number = env.now.as_secs().saturating_sub(env.draw(0..4));
    let reference = format!("wire-{number}").parse().expect("it is short and plain");
    let amount = Atoms(i128::from(number + env.pick(&[1, 1, 1, 1, 1, 2])));
    Op::Move(Movement { reference, funds: funds(amount) }.into())
}

/// Something to read between requests.
pub(crate) fn query(account: AccountId, env: &mut Env) -> Query {
    match env.draw(0..4) {
        0 => Query::Account(account),
        1 => Query::Orders { account, after: OrderId(0), limit: PAGE_MAX },
        2 => Query::Book { market: MARKET, depth: 3 },
        _ => Query::Venue,
    }
}

fn trade(orders: &mut u64, env: &mut Env) -> Op {
    let (recent, (price, lots)) = (recent_order(*orders, env), price_and_size(env));
    match env.draw(0..10) {
        0 => Op::cancel(recent),
        1 => Op::Replace { order: OrderRef::Id(recent), price, lots },
        _ => Op::place(order_of((price, lots), orders, env)),
    }
}

pub(crate) fn recent_order(orders: u64, env: &mut Env) -> ClientOrderId {
    ClientOrderId(orders.saturating_sub(env.draw(0..6)))
}

pub(crate) fn new_order(orders: &mut u64, env: &mut Env) -> Order {
    order_of(price_and_size(env), orders, env)
}

fn price_and_size(env: &mut Env) -> (Ticks, Lots) {
    (Ticks(env.draw(MARK - 1..=MARK + 1)), Lots(env.draw(1..=6)))
}

fn order_of((price, lots): (Ticks, Lots), orders: &mut u64, env: &mut Env) -> Order {
    use TimeInForce::*;
    *orders += 1;
    let (client_id, side) = (ClientOrderId(*orders), env.pick(&[Side::Buy, Side::Sell]));
    let tif = env.pick(&[GoodTillCancel, GoodTillCancel, PostOnly, ImmediateOrCancel]);
    Order { client_id, market: MARKET, side, price, lots, tif, reduce_only: false }
}

/// A call whose receipt shows all that it read, and whose later steps depend on that.
fn call(sender: AccountId, orders: &mut u64, env: &mut Env) -> Op {
    let mut script = Vec::new();
    for _ in 0..env.draw(1..6) {
        script.push(match env.draw(0..10) {
            0 => probe::market(MARKET, 3),
            1 => probe::account(env.pick(&TRADERS)),
            2 => probe::get(b"k"),
            3 => probe::store_digest(b"k"),
            4 => probe::skip_if_odd(1),
            5 => probe::take(sender, Atoms(env.draw(1..50))),
            6 => probe::pay(env.pick(&TRADERS), Atoms(env.draw(1..50))).handled(),
            _ => probe::orders(sender, &[trade(orders, env), trade(orders, env)]).handled(),
        });
    }
    // The longer ones end in a script, which is undone if it is refused or is the longest.
    if script.len() > 3 {
        let ending =
            if script.len() == 4 { probe::Ending::RetryIfRefused } else { probe::Ending::Retry };
        let handed = script.split_off(2);
        script.push(probe::scripted(&handed, ending));
    } else if script.len() == 3 {
        // Before rules 4 this traps.
        let left = script.split_off(1);
        script.insert(0, probe::deferred(&left));
    }
    if env.chance(0.3) {
        script.push(if env.chance(0.5) { probe::abort("no") } else { probe::trap() });
    }
    let call = probe::call(env.probe, &script, Grant { spend: Atoms(1_000), trade: true });
    Op::Call(Call { gas_limit: Gas(500_000), late_gas_limit: Gas(500_000), ..call }.into())
}
