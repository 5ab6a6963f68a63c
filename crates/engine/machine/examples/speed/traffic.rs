//! Makers and callers, shaped like the load scenarios' defaults.

use kestrel_examples::{Load, compute, copy_of, lender, spins_per_microsecond, vault};
use kestrel_machine::Machine;
use kestrel_types::{codec::Packer, *};
use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex};
use rand_chacha::ChaCha8Rng;
use std::collections::HashMap;

const MAKERS: u32 = 40_000;
const MARKETS: u16 = 250;
const PROGRAMS: u32 = 100;
const RESTING_ORDERS: usize = 1_000_000;
const MARK: u32 = 100_000;
const FUNDS: Atoms = Atoms(1 << 70);
const LOT_VALUE: i128 = MARK as i128;
/// A real vault's value and its long position, in lots, and its markets.
const REAL_LOTS: u64 = 200_000;
const REAL_MARKETS: u16 = 16;
const COMPUTE_US: f64 = 60.0;

/// Which calls are sent.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Mix {
    /// 1% rebalances, 9% deposits and redemptions, 40% loans, 50% computing.
    Peak,
    /// Twice the rebalances and thrice the deposits, mostly to a few programs, and more failures.
    Hot,
    /// The same with vaults of a real size, in 16 markets, and five redemptions to a deposit.
    Real,
    /// Rebalances only.
    Rebalance,
    /// Loans only, from one pool.
    OneLender,
    /// Computing only, on one counter.
    OneCounter,
}

pub struct Traffic {
    random: ChaCha8Rng,
    packer: Packer<Request>,
    seq: u64,
    makers: WeightedIndex<f64>,
    cold_markets: WeightedIndex<f64>,
    /// With skew 1 and 2.
    programs: [WeightedIndex<f64>; 2],
    resting: HashMap<(AccountId, MarketId), Vec<(ClientOrderId, Side)>>,
    /// The vaults, then the lenders, then the computing programs.
    deployed: Vec<AccountId>,
    spin: u32,
}

fn skewed(count: u32, skew: f64) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=count).map(|rank| f64::from(rank).powf(-skew))).unwrap()
}

pub fn close(machine: &Machine) -> Entry {
    let block = machine.head().id.next().number;
    Entry::Close { block, time: Millis(block.0 * BLOCK_MS) }
}

impl Traffic {
    pub fn set_up(machine: &mut Machine, mix: Mix) -> Self {
        let mut traffic = Self {
            random: ChaCha8Rng::seed_from_u64(1),
            packer: Packer::default(),
            seq: 0,
            makers: skewed(MAKERS, 1.0),
            cold_markets: skewed(u32::from(MARKETS) - 1, 1.0),
            programs: [1.0, 2.0].map(|skew| skewed(PROGRAMS, skew)),
            resting: HashMap::new(),
            deployed: Vec::new(),
            spin: (COMPUTE_US * spins_per_microsecond()) as u32,
        };
        let key = PublicKey::Ed25519([0; 32]);
        let keys = vec![KeyGrant { key, role: Role::Operator }];
        machine.apply(&Entry::Genesis(Genesis { keys, time: Millis(0) }));
        machine.apply(&Entry::Activate(Rules::NEWEST));
        for market in 0..MARKETS {
            let terms = MarketTerms::default();
            let spec =
                MarketSpec { name: format!("M{market}"), tick_value: 1, lot_decimals: 0, terms };
            traffic.admin(Admin::ListMarket { spec, mark: Ticks(MARK) });
            traffic.admin(Admin::HoldTakers { market: MarketId(market as _), holds: false });
        }
        traffic.admin(Admin::SetLimits(Limits {
            price_age_max: Millis(u64::MAX),
            ..Limits::default()
        }));
        traffic.admin(Admin::SetGuards(Guards { funding_depth: Atoms(1), ..Guards::default() }));
        // The last account has only enough for its fees, so its large loans fail when they settle.
        for deposit in (0..MAKERS).map(|_| FUNDS).chain([Atoms(1 << 26)]) {
            traffic.admin(Admin::OpenAccount { owners: vec![key], deposit });
        }
        for number in 0..RESTING_ORDERS {
            let (maker, market) = (AccountId(1 + number as u32 % MAKERS), traffic.market());
            let op = traffic.place(maker, market);
            traffic.push(maker, op);
        }
        traffic.deploy(machine, mix);
        if mix == Mix::Real {
            traffic.invest(machine);
        }
        traffic
    }

    fn deploy(&mut self, machine: &mut Machine, mix: Mix) {
        let owner = AccountId(1);
        let mut terms = vault::load_test_terms(owner);
        // As in the benchmark, a vault is otherwise so large that its redemptions never come to a lot.
        let mut vault_value = 1 << 62;
        if mix == Mix::Real {
            terms.limits.leverage_ppm = vault::Limits::default().leverage_ppm;
            vault_value = i128::from(REAL_LOTS) * LOT_VALUE;
        }
        for call in
            [vault::deploy(&terms), lender::deploy(&lender::open_terms(FUNDS)), compute::deploy()]
        {
            let first = AccountId(MAKERS + 2 + self.deployed.len() as u32);
            self.push(owner, Op::Call(call.clone().into()));
            self.settle(machine);
            (1..PROGRAMS)
                .for_each(|_| self.push(owner, Op::Call(copy_of(first, call.clone()).into())));
            self.deployed.extend((0..PROGRAMS).map(|number| AccountId(first.0 + number)));
        }
        self.settle(machine);
        for number in 0..PROGRAMS as usize {
            let (amount, load) = (1 << 50, Load::default());
            let deposit = vault::Command::Deposit { amount: vault_value, min_shares: 0 };
            let (vault, pool) = (self.deployed[number], self.deployed[PROGRAMS as usize + number]);
            self.push(owner, Op::Call(vault::call(vault, deposit, load).into()));
            self.push(owner, Op::Call(lender::first_supply(pool, amount).into()));
        }
        self.settle(machine);
    }

    /// Opens the vaults' positions, and fills their queues.
    fn invest(&mut self, machine: &mut Machine) {
        let lots = REAL_LOTS / u64::from(REAL_MARKETS);
        for market in (0..REAL_MARKETS).map(MarketId) {
            let (price, lots) = (Ticks(MARK), Lots(lots * u64::from(PROGRAMS)));
            let offer = Order { side: Side::Sell, price, lots, ..self.order(market) };
            self.push(AccountId(MAKERS), Op::place(offer));
        }
        let buy = |market| vault::Order {
            client_id: 1,
            market,
            sell: false,
            lots,
            price: MARK,
            immediate: true,
        };
        for number in 0..PROGRAMS as usize {
            let trade = vault::Command::Trade((0..REAL_MARKETS).map(buy).collect());
            self.push(
                AccountId(1),
                Op::Call(vault::call(self.deployed[number], trade, Load::default()).into()),
            );
        }
        for sender in 1..=MAKERS {
            let vault = self.deployed[self.random.sample(&self.programs[1])];
            let deposit = vault::Command::DepositAndQueue { amount: LOT_VALUE };
            self.push(
                AccountId(sender),
                Op::Call(vault::call(vault, deposit, Load::default()).into()),
            );
            if sender % 10_000 == 0 {
                self.settle(machine);
            }
        }
    }

    fn settle(&mut self, machine: &mut Machine) {
        machine.apply(&Entry::Requests(self.packer.take()));
        for calls in [0, machine.queued_calls()] {
            while machine.open_boundary().is_none() {
                machine.apply(&close(machine));
            }
            let boundary = machine.open_boundary().unwrap();
            machine.apply(&Entry::Seal { boundary, calls }).unwrap().run();
        }
        while machine.take_output().is_some() {}
    }

    fn admin(&mut self, action: Admin) {
        self.push(AccountId::VENUE, Op::Admin(action.into()));
    }

    fn push(&mut self, account: AccountId, op: Op) {
        self.seq += 1;
        let id = RequestId { key: KeyId(0), session: SessionId(1), seq: self.seq };
        self.packer.push(&Request { account, id, expires: None, ops: [op].into() });
    }

    pub fn piece(&mut self, ops: usize, calls: usize, mix: Mix) -> Entry {
        for _ in 0..ops {
            let maker = AccountId(1 + self.random.sample(&self.makers) as u32);
            let op = self.op(maker);
            self.push(maker, op);
        }
        self.push(AccountId(MAKERS + 1), Op::Withdraw(Atoms(1).into()));
        for _ in 0..calls {
            let (sender, call) = self.call(mix);
            self.push(sender, Op::Call(call.into()));
        }
        Entry::Requests(self.packer.take())
    }

    fn market(&mut self) -> MarketId {
        let hot = self.random.random_bool(0.6);
        MarketId(if hot { 0 } else { 1 + self.random.sample(&self.cold_markets) as u16 })
    }

    fn passive(&mut self, side: Side) -> (Ticks, Lots) {
        let behind = self.random.random_range(1..=100);
        let price = if side == Side::Buy { MARK - behind } else { MARK + behind };
        (Ticks(price), Lots(self.random.random_range(1..=10)))
    }

    fn order(&mut self, market: MarketId) -> Order {
        let side = if self.random.random() { Side::Buy } else { Side::Sell };
        let ((price, lots), client_id) = (self.passive(side), ClientOrderId(self.seq));
        Order {
            client_id,
            market,
            side,
            price,
            lots,
            tif: TimeInForce::GoodTillCancel,
            reduce_only: false,
        }
    }

    fn place(&mut self, maker: AccountId, market: MarketId) -> Op {
        let order = self.order(market);
        self.resting.entry((maker, market)).or_default().push((order.client_id, order.side));
        Op::place(order)
    }

    fn op(&mut self, maker: AccountId) -> Op {
        let market = self.market();
        let resting = self.resting.entry((maker, market)).or_default();
        match self.random.random_range(0..100) {
            0..3 => {
                let order = self.order(market);
                let price = Ticks(if order.side == Side::Buy {
                    MARK + MARK / 100
                } else {
                    MARK - MARK / 100
                });
                Op::place(Order {
                    price,
                    lots: Lots(5),
                    tif: TimeInForce::ImmediateOrCancel,
                    ..order
                })
            }
            3..48 if !resting.is_empty() => {
                Op::cancel(resting.swap_remove(self.random.random_range(0..resting.len())).0)
            }
            48..55 if !resting.is_empty() => {
                let (id, side) = resting[self.random.random_range(0..resting.len())];
                let (price, lots) = self.passive(side);
                Op::Replace { order: OrderRef::Id(id), price, lots }
            }
            _ => self.place(maker, market),
        }
    }

    fn call(&mut self, mix: Mix) -> (AccountId, Call) {
        let hot = matches!(mix, Mix::Hot | Mix::Real);
        let (revert_share, flaky_share) = if hot { (0.1, 0.02) } else { (0.02, 0.002) };
        let mut sender = AccountId(self.random.random_range(1..=MAKERS));
        let load = Load { spin: self.spin, abort: self.random.random_bool(revert_share) };
        let rank = match mix {
            Mix::OneLender | Mix::OneCounter => 0,
            _ => self.random.sample(&self.programs[usize::from(hot)]),
        };
        let [vault, pool, counter] =
            [0, 1, 2].map(|kind| self.deployed[kind * PROGRAMS as usize + rank]);
        let markets = if mix == Mix::Real { REAL_MARKETS } else { MARKETS };
        let market = std::iter::repeat_with(|| self.market().0).find(|it| *it < markets).unwrap();
        let call = match (mix, self.random.random_range(0..100)) {
            (Mix::Rebalance, _) | (Mix::Peak, 0) | (Mix::Hot | Mix::Real, 0..2) => {
                let (depth_ticks, take_lots, sell_ppm, seed) = (100, 5, 500_000, self.seq);
                let plan = vault::Rebalance {
                    market,
                    orders: 200,
                    depth_ticks,
                    take_lots,
                    sell_ppm,
                    reserve_lots: 1,
                    seed,
                };
                vault::call(vault, vault::Command::Rebalance(plan), load)
            }
            (Mix::Peak, 1..7) | (Mix::Hot, 2..22) | (Mix::Real, 2..7) => {
                vault::call(vault, vault::Command::DepositAndQueue { amount: LOT_VALUE }, load)
            }
            (Mix::Peak, 7..10) | (Mix::Hot, 22..32) | (Mix::Real, 7..32) => {
                let take = Some(vault::Take { market, sell: self.random.random(), lots: 5 });
                vault::call(
                    vault,
                    vault::Command::Serve { take, otherwise_deposit: LOT_VALUE },
                    load,
                )
            }
            (Mix::OneLender, _) | (Mix::Peak, 10..50) | (Mix::Hot | Mix::Real, 32..77) => {
                let mut amount = LOT_VALUE;
                if self.random.random_bool(flaky_share) {
                    sender = AccountId(MAKERS + 1);
                    amount <<= self.random.random_range(0..2) * 20;
                }
                lender::call(pool, lender::Command::BorrowOrRepay { amount }, load)
            }
            _ => compute::call(counter, load),
        };
        (sender, call)
    }
}
