//! Busy blocks of mostly plain takers in many markets, whose turns the staged engine gives side by side.
//!
//! The same few accounts trade everywhere, far from the marks and on the last of their margin. So a fill in one market
//! often decides one in another.

use crate::limits::{MARKET, RICH, order, venue};
use crate::script::*;
use kestrel_examples::probe;
use kestrel_types::*;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const MARK: u32 = 1_000;
/// What a lot is worth at the mark.
pub const LOT: i128 = 100 * MARK as i128;

/// What a history has besides plain orders and thin margins.
#[derive(Clone, Copy, PartialEq)]
pub enum Twist {
    None,
    Exits,
    Closers,
    Brackets,
    Isolation,
    Protection,
    LossLimit,
    Caps,
    FirmLimits,
    Budgets,
    Marks,
    Band,
}

impl Twist {
    pub fn of(seed: u64) -> Self {
        use Twist::*;
        let twists = [
            None, Exits, Closers, Brackets, Isolation, Protection, LossLimit, Caps, Budgets,
            Budgets, Marks, Band,
        ];
        twists[seed as usize % twists.len()]
    }
}

pub struct Crowd {
    pub log: Writer,
    pub random: ChaCha8Rng,
    twist: Twist,
    pub markets: u16,
    pub accounts: u32,
    next_id: u64,
}

impl Crowd {
    /// A crowd in one of these numbers of markets.
    pub fn new(twist: Twist, seed: u64, markets: &[u16]) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (markets, accounts) =
            (*markets.choose(&mut random).unwrap(), random.random_range(4..24));
        let mut crowd = Self { log: Writer::new(), random, twist, markets, accounts, next_id: 0 };
        crowd.set_up();
        crowd
    }

    pub fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.random).unwrap()
    }

    /// The last account is the first one's sub-account, and the one after that is a program.
    fn set_up(&mut self) {
        let band = Ppm(if self.twist == Twist::Band { 40_000 } else { 400_000 });
        // With this depth, a lot that is left of an order is dust.
        let funding_depth = Atoms(if self.twist == Twist::Budgets { 2_000 * LOT } else { 1 });
        self.log.admin(Admin::SetGuards(Guards { band, funding_depth, ..Guards::default() }));
        self.log.admin(Admin::SetLimits(Limits {
            funding_interval: Millis(1_000),
            ..Limits::default()
        }));
        for market in (0..self.markets).map(MarketId) {
            let terms = MarketTerms {
                maker_fee: Ppm(self.pick(&[-100, 150, 5_000])),
                ..MarketTerms::default()
            };
            let spec =
                MarketSpec { name: format!("M{market}"), tick_value: 100, lot_decimals: 0, terms };
            self.log.admin(Admin::ListMarket { spec, mark: Ticks(MARK) });
            self.log.admin(Admin::HoldTakers { market, holds: true });
        }
        self.log.open_account(RICH);
        for _ in 2..self.accounts {
            let deposit = self.pick(&[2 * LOT, 10 * LOT, 50 * LOT, RICH]);
            self.log.open_account(deposit);
        }
        let sub_account = AccountId(self.accounts);
        let funds = Funds::SubAccountTransfer { sub_account, amount: Atoms(1_000 * LOT) };
        let movement = Movement { reference: "funds".parse().unwrap(), funds };
        self.log.ops(1, [Op::OpenSubAccount("desk".into()), Op::Move(movement.into())]);
        let rates = FeeRates { maker: Ppm(0), taker: Ppm(300) };
        self.log.admin(Admin::SetFeeTiers(vec![rates]));
        self.log.admin(Admin::SetFeeTier { account: AccountId(2), tier: FeeTier(1) });
        match self.twist {
            Twist::Budgets => {
                let most = self.pick(&[5, 40, 100]);
                self.log.steps.push(Step::ShrinkBudgets(most));
                self.log.model.shrink_budgets(most);
            }
            Twist::LossLimit => {
                self.log.ops(1, [Op::Call(probe::deploy(&[]).into())]);
                (0..20).for_each(|_| _ = self.log.close(100, u32::MAX));
                (0..5).for_each(|_| self.quote_by_program());
                (0..20).for_each(|_| _ = self.log.close(100, u32::MAX));
            }
            _ => {}
        }
    }

    pub fn order(&mut self) -> Order {
        use TimeInForce::*;
        let (side, tif) = (
            self.pick(&[Side::Buy, Side::Sell]),
            self.pick(&[GoodTillCancel, GoodTillCancel, ImmediateOrCancel]),
        );
        let through = self.pick(&[-30, -20, -10, -10, -3, -1, 0, 1, 10, 20, 30, 60]);
        let price =
            Ticks(MARK.strict_add_signed(if side == Side::Buy { through } else { -through }));
        let lots = self.pick(&[1, 2, 2, 3, 5, 5, 10])
            * if self.random.random_ratio(1, 30) { 12 } else { 1 };
        let market = MarketId(self.random.random_range(0..self.markets));
        self.next_id += 1;
        Order {
            client_id: ClientOrderId(self.next_id),
            market,
            side,
            price,
            lots: Lots(lots),
            tif,
            reduce_only: false,
        }
    }

    pub fn act(&mut self) {
        let (account, order) = (self.random.random_range(1..=self.accounts), self.order());
        let earlier = ClientOrderId(self.next_id.saturating_sub(self.random.random_range(0..9)));
        let Some(Reply::Account(info)) = self.log.model.query(&Query::Account(AccountId(account)))
        else {
            panic!()
        };
        let op = match self.random.random_range(0..100) {
            0..4 if info.equity < Atoms(RICH / 2) => Op::Withdraw(
                (info.withdrawable - Atoms(self.pick(&[0, LOT / 100, LOT / 10]))).into(),
            ),
            4..7 => {
                return self
                    .log
                    .admin(Admin::Deposit { account: AccountId(account), amount: Atoms(3 * LOT) });
            }
            7 => Op::CancelAll { market: None },
            8..12 => Op::cancel(earlier),
            12..15 => {
                Op::Replace { order: OrderRef::Id(earlier), price: order.price, lots: order.lots }
            }
            15..19 => return self.twist(account, order),
            70.. if self.twist == Twist::Closers => return self.close_position(&info, order),
            19..30 => {
                let extras =
                    OrderExtras { tag: Some(OrderTag(self.next_id.into())), trigger: None };
                Op::Place { order, extras: Some(extras.into()) }
            }
            _ => Op::place(order),
        };
        self.log.ops(account, [op]);
    }

    fn twist(&mut self, account: u32, order: Order) {
        let Order { market, side, client_id, .. } = order;
        let ops = match self.twist {
            Twist::None | Twist::Band | Twist::Closers => {
                vec![Op::place(Order { tif: TimeInForce::FillOrKill, ..order })]
            }
            Twist::Exits => {
                let trigger =
                    Some(Trigger::Stop(Ticks(if side == Side::Buy { 2 * MARK } else { MARK / 2 })));
                let extras =
                    OrderExtras { tag: None, trigger: self.pick(&[None, trigger, trigger]) };
                vec![Op::Place {
                    order: Order { reduce_only: true, ..order },
                    extras: Some(extras.into()),
                }]
            }
            Twist::Brackets => {
                let exit = Order { market, side: side.opposite(), ..self.order() };
                let bracket = Bracket {
                    market,
                    side,
                    entry: client_id,
                    exit: exit.client_id,
                    other_exit: None,
                };
                vec![Op::Bracket(bracket.into()), Op::place(order), Op::place(exit)]
            }
            Twist::Isolation => {
                let isolate = Op::SetLeverage { market, leverage: 10, mode: MarginMode::Isolated };
                vec![Op::CancelAll { market: Some(market) }, isolate]
            }
            Twist::Protection => {
                let [size, net] = [20, 8].map(|lots| Some(Atoms(lots * LOT)));
                let protection =
                    Protection { window: Millis(300), size, net, freeze: Some(Millis(100)) };
                vec![Op::Protect {
                    market: self.pick(&[None, Some(market)]),
                    protection: Some(protection.into()),
                }]
            }
            Twist::LossLimit => return self.quote_by_program(),
            Twist::Caps => {
                let value = Atoms(self.pick(&[10, 30, 1_000]) * LOT);
                return self.log.admin(Admin::SetPositionCap { market, value });
            }
            Twist::FirmLimits => {
                let most =
                    FirmChange::PositionMax(Some(Atoms(self.pick(&[5, 10, 30, 1_000]) * LOT)));
                let sub_account = Some(AccountId(self.accounts));
                let (master, account) =
                    self.pick(&[(account, None), (account, None), (1, None), (1, sub_account)]);
                return self
                    .log
                    .ops(master, [Op::SetFirmLimits { account, changes: [most].into() }]);
            }
            Twist::Budgets if account.is_multiple_of(3) => vec![Op::CancelAll { market: None }],
            Twist::Budgets => {
                let (price, tif) = (Ticks(MARK), TimeInForce::GoodTillCancel);
                let small = |_| {
                    let lots = Lots(self.pick(&[2, 3]));
                    Op::place(Order { market, side, price, lots, tif, ..self.order() })
                };
                let sweep = Order { side: side.opposite(), price, lots: Lots(70), ..order };
                let quotes = Vec::from_iter((0..24).map(small));
                self.log.ops(account, quotes);
                return self.log.ops(account % self.accounts + 1, [Op::place(sweep)]);
            }
            Twist::Marks if self.random.random_ratio(1, 4) => {
                let status =
                    self.pick(&[MarketStatus::CancelOnly, MarketStatus::Open, MarketStatus::Open]);
                return self.log.admin(Admin::SetStatus { market, status });
            }
            Twist::Marks => {
                let price = Ticks(self.pick(&[700, 960, 990, 1_000, 1_000, 1_010, 1_040]));
                return self.log.send(
                    AccountId::VENUE,
                    ORACLE,
                    vec![Op::SetPrices(vec![(market, price)])],
                );
            }
        };
        self.log.ops(account, ops);
    }

    /// Sends one or two takers for some or all of a position, and often cancels its other orders first.
    fn close_position(&mut self, info: &AccountInfo, order: Order) {
        let Some(position) = info.positions.choose(&mut self.random) else { return };
        let (market, held) = (position.market, position.lots.0);
        let (side, price) = if held > 0 { (Side::Sell, MARK - 40) } else { (Side::Buy, MARK + 40) };
        let mut ops = Vec::from_iter(
            self.random.random_ratio(2, 3).then_some(Op::CancelAll { market: Some(market) }),
        );
        for _ in 0..self.pick(&[1, 1, 2]) {
            let lots = Lots(held.unsigned_abs().div_ceil(self.pick(&[1, 1, 2, 3])));
            let tif = self.pick(&[order.tif, order.tif, TimeInForce::FillOrKill]);
            ops.push(Op::place(Order {
                market,
                side,
                price: Ticks(price),
                lots,
                tif,
                reduce_only: true,
                ..self.order()
            }));
        }
        self.log.ops(info.id.0, ops);
    }

    fn quote_by_program(&mut self) {
        let quotes =
            [(); 12].map(|()| Op::place(Order { tif: TimeInForce::PostOnly, ..self.order() }));
        let limit = probe::limit_loss(Atoms(self.random.random_range(0..LOT / 2)));
        let (program, funds) = (AccountId(self.accounts + 1), Atoms(100 * LOT));
        let steps = [
            probe::take(AccountId(1), funds),
            probe::pay(program, funds),
            limit,
            probe::trade(&quotes).handled(),
        ];
        self.log.ops(
            1,
            [Op::Call(probe::call(program, &steps, Grant { spend: funds, trade: false }).into())],
        );
    }

    fn move_marks(&mut self) {
        let moved = if self.twist == Twist::Band { 25 } else { 3 };
        let price = |market| {
            (MarketId(market), Ticks(self.random.random_range(MARK - moved..=MARK + moved)))
        };
        let prices = Op::SetPrices((0..self.markets).map(price).collect());
        self.log.send(AccountId::VENUE, ORACLE, vec![prices]);
    }
}

fn history(seed: u64) -> Vec<Step> {
    history_with(Twist::of(seed), seed)
}

fn history_with(twist: Twist, seed: u64) -> Vec<Step> {
    // With 18, two groups of books have two markets each.
    let mut crowd = Crowd::new(twist, seed, &[2, 4, 18]);
    for block in 0..24 {
        (0..crowd.pick(&[20, 60, 150])).for_each(|_| crowd.act());
        if block % 3 == 0 {
            crowd.move_marks();
        }
        crowd.log.close(100, u32::MAX);
    }
    crowd.log.steps
}

#[test]
fn markets_that_match_side_by_side_on_thin_margins_make_the_models_trades() {
    let must_see = "Abreast Doubted Removed:MarginShort Removed:SelfTrade Removed:ReduceOnly Removed:Bracket
        Removed:Protection Removed:LossLimit Removed:WorkLimit Removed:PriceBand Removed:StalePrice FundingPaid
        FilledSoFar Held:CancelAll Liquidated";
    crate::agree_on(history, 0..144, must_see);
}

#[test]
fn a_run_throttles_an_account_that_has_matched_in_vain() {
    let mut log = venue(2);
    log.admin(Admin::HoldTakers { market: MARKET, holds: true });
    log.offer(1, 1_010);
    let sweep = |lots| {
        Op::place(Order { tif: TimeInForce::FillOrKill, ..order(0, Side::Buy, 1_010, lots) })
    };
    log.ops(2, [5, 1_001, 5].map(sweep));
    let seen = log.agree();
    assert_eq!((seen["Abreast"], seen["Taker"], seen["RateLimit"]), (1, 5, 1));
}

/// The first sweep is too long for any order. In the next block, the last comes after its customer has had its share.
#[test]
fn a_run_keeps_to_the_limits_on_matching() {
    let mut log = venue(2);
    log.admin(Admin::HoldTakers { market: MARKET, holds: true });
    log.offer(1, 2_500);
    let sweep = |lots| {
        Op::place(Order { tif: TimeInForce::ImmediateOrCancel, ..order(0, Side::Buy, 1_010, lots) })
    };
    log.ops(2, [sweep(1_001)]);
    log.close(100, 0);
    log.steps.push(Step::ShrinkBudgets(1_100));
    log.model.shrink_budgets(1_100);
    log.ops(2, [600, 600, 100].map(sweep));
    let seen = log.agree();
    assert_eq!((seen["Abreast"], seen["Taker"], seen["Removed:WorkLimit"]), (2, 2_216, 2));
}

/// Closing the long leaves the offer of 20 uncovered, and that takes the margin which the later bid needs.
#[test]
fn a_run_sees_that_closing_a_position_can_take_margin() {
    let mut log = venue(1);
    log.open_account(70_000);
    log.ops(
        1,
        [Op::place(order(0, Side::Sell, 1_000, 11)), Op::place(order(1, Side::Buy, 999, 10))],
    );
    log.ops(
        2,
        [Op::place(order(0, Side::Buy, 1_000, 10)), Op::place(order(1, Side::Sell, 1_300, 20))],
    );
    log.admin(Admin::HoldTakers { market: MARKET, holds: true });
    let exit = Order { reduce_only: true, ..order(2, Side::Sell, 999, 10) };
    log.ops(2, [exit, order(3, Side::Buy, 1_000, 1)].map(Op::place));
    let seen = log.agree();
    assert_eq!((seen["Taker"], seen["Removed:MarginShort"]), (2, 1));
}

#[test]
fn turns_side_by_side_within_firms_limits() {
    let history = |seed| history_with(Twist::FirmLimits, seed);
    crate::agree_on(history, 0..8, "Abreast PositionLimit Removed:MarginShort");
}

/// In this history a mark's move uses up what a resting order has borrowed, and a later order does not make that good.
#[test]
fn isolated_pools_on_thin_margins() {
    crate::agree_on(|seed| history_with(Twist::Isolation, seed), 577..578, "Abreast");
}

/// Account 2 is long 10 and protects its quotes. A second exit that is larger than what is left ends the run.
#[test]
fn a_run_takes_resting_exits_that_their_position_covers() {
    for (second, is_doubted) in [(6, false), (7, true)] {
        let mut log = venue(3);
        log.ops(1, [Op::place(order(0, Side::Sell, 1_000, 10))]);
        let exit =
            |id, lots| Op::place(Order { reduce_only: true, ..order(id, Side::Sell, 1_005, lots) });
        let protection =
            Protection { window: Millis(300), size: Some(Atoms(1)), net: None, freeze: None };
        let protect = Op::Protect { market: None, protection: Some(protection.into()) };
        log.ops(
            2,
            [Op::place(order(0, Side::Buy, 1_000, 10)), exit(1, 4), exit(2, second), protect],
        );
        log.admin(Admin::HoldTakers { market: MARKET, holds: true });
        log.ops(
            3,
            [3, 3, 2]
                .into_iter()
                .zip(0..)
                .map(|(lots, id)| Op::place(order(id, Side::Buy, 1_005, lots))),
        );
        let seen = log.agree();
        assert_eq!((seen["Maker"], seen.contains_key("Doubted")), (5, is_doubted));
    }
}

/// The budget lets only a few of an ended position's exits go, and the next position would cover the others.
#[test]
fn a_run_fills_no_exit_of_an_earlier_position() {
    let mut log = venue(3);
    log.steps.push(Step::ShrinkBudgets(1));
    log.model.shrink_budgets(1);
    log.ops(1, [order(0, Side::Sell, 1_000, 20), order(1, Side::Buy, 999, 10)].map(Op::place));
    let exit = |id| Op::place(Order { reduce_only: true, ..order(id, Side::Sell, 1_005, 1) });
    log.ops(2, [Op::place(order(0, Side::Buy, 1_000, 10))].into_iter().chain((1..20).map(exit)));
    log.ops(2, [order(0, Side::Sell, 999, 10), order(0, Side::Buy, 1_000, 10)].map(Op::place));
    log.admin(Admin::HoldTakers { market: MARKET, holds: true });
    log.ops(3, [Op::place(order(0, Side::Buy, 1_005, 1))]);
    let seen = log.agree();
    assert_eq!((seen["Maker"], seen["Doubted"]), (3, 1));
}
