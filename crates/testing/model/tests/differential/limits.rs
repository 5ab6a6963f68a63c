//! Histories that random ones seldom or never reach: past each bound on a block's work, and into
//! the corners of liquidation by programs.

use crate::compare;
use crate::script::*;
use kestrel_examples::probe;
use kestrel_types::*;

pub const MARKET: MarketId = MarketId(0);
pub const RICH: i128 = 1 << 60;

pub fn venue(rich_accounts: u32) -> Writer {
    let mut log = Writer::new();
    let terms = MarketTerms { maintenance: Ppm(30_000), ..MarketTerms::default() };
    let spec = MarketSpec { name: "M".into(), tick_value: 100, lot_decimals: 0, terms };
    log.admin(Admin::ListMarket { spec, mark: Ticks(1_000) });
    log.admin(Admin::SetGuards(Guards { funding_depth: Atoms(1), ..Guards::default() }));
    log.admin(Admin::HoldTakers { market: MARKET, holds: false });
    log.admin(Admin::SetLimits(Limits::default()));
    (0..rich_accounts).for_each(|_| log.open_account(RICH));
    log
}

pub fn order(id: u64, side: Side, price: u64, lots: u64) -> Order {
    let (client_id, price, lots) = (ClientOrderId(id), Ticks(price as u32), Lots(lots));
    let tif = TimeInForce::GoodTillCancel;
    Order { client_id, market: MARKET, side, price, lots, tif, reduce_only: false }
}

impl Writer {
    pub fn ops(&mut self, account: u32, ops: impl IntoIterator<Item = Op>) {
        self.send(AccountId(account), KeyId(0), ops.into_iter().collect());
    }

    pub fn offer(&mut self, account: u32, orders: u64) {
        self.ops(
            account,
            (0..orders).map(|id| Op::place(order(id, Side::Sell, 1_001 + id % 7, 1))),
        );
    }

    pub fn mark(&mut self, price: u32) {
        self.send(AccountId::VENUE, ORACLE, vec![Op::SetPrices(vec![(MARKET, Ticks(price))])]);
    }

    /// Runs on to the next boundary, and gives how often each thing happened.
    pub fn agree(mut self) -> compare::Tally {
        while self.close(100, u32::MAX).len() == 1 {}
        compare::run(&self.steps, 1).unwrap_or_else(|difference| panic!("{difference:.3000}"))
    }
}

#[test]
fn an_owner_allows_only_so_many_programs() {
    let mut log = venue(1);
    log.ops(1, [Op::Call(probe::deploy(&[]).into())]);
    (0..20).for_each(|_| _ = log.close(100, 1));
    let (target, gas_limit) = (Target::DeployCopy(AccountId(2)), Gas(1_000_000));
    let copy = Call { target, gas_limit, late_gas_limit: gas_limit, ..probe::deploy(&[]) };
    log.ops(1, vec![Op::Call(copy.into()); 256]);
    (0..20).for_each(|_| _ = log.close(100, u32::MAX));
    let permit = |(program, allowed)| Op::Permit {
        permission: Permission::TraderCalls(AccountId(program)),
        allowed,
    };
    log.ops(
        1,
        (2..=258).map(|it| (it, true)).chain([(2, true), (2, false), (258, true)]).map(permit),
    );
    let seen = log.agree();
    assert_eq!((seen["Memo:Permit"], seen["TableFull"]), (258, 1));
}

#[test]
fn matching_steps_of_an_order_and_of_a_block() {
    let mut log = venue(101);
    log.offer(1, 2_500);
    let sweep = |id, tif| Op::place(Order { tif, ..order(id, Side::Buy, 1_010, 1_001) });
    log.ops(2, [sweep(0, TimeInForce::GoodTillCancel)]);
    (3..=101).for_each(|account| log.ops(account, [sweep(0, TimeInForce::FillOrKill)]));
    log.ops(2, [sweep(0, TimeInForce::ImmediateOrCancel)]);
    log.close(100, 0);
    log.ops(2, [sweep(0, TimeInForce::ImmediateOrCancel)]);
    let seen = log.agree();
    assert_eq!((seen["Taker"], seen["Removed:WorkLimit"], seen["TooManyMatches"]), (2_016, 3, 99));
}

#[test]
fn dust_costs_no_steps_until_the_block_has_met_too_much() {
    let mut log = venue(22);
    log.offer(1, 2_500);
    log.admin(Admin::SetGuards(Guards::default()));
    let sweep = |tif| Op::place(Order { tif, ..order(0, Side::Buy, 1_010, 2_501) });
    (3..=22).for_each(|account| log.ops(account, [sweep(TimeInForce::FillOrKill)]));
    log.ops(2, [sweep(TimeInForce::ImmediateOrCancel)]);
    log.close(100, 0);
    log.ops(2, [sweep(TimeInForce::ImmediateOrCancel)]);
    let seen = log.agree();
    assert_eq!((seen["Taker"], seen["Removed:WorkLimit"], seen["CannotFill"]), (2_500, 1, 20));
}

#[test]
fn doomed_orders_never_trade_and_go_in_later_blocks() {
    let mut log = venue(3);
    log.offer(1, 102_000);
    log.offer(2, 20);
    let trigger = Some(Trigger::Stop(Ticks(1)));
    let extras = Some(Box::new(OrderExtras { tag: None, trigger }));
    log.ops(2, [Op::Place { order: order(99, Side::Buy, 1_010, 1), extras }]);
    log.ops(1, [Op::CancelAll { market: None }]);
    let replace =
        |id, price| Op::Replace { order: OrderRef::Id(ClientOrderId(id)), price, lots: Lots(1) };
    log.ops(
        2,
        [
            Op::CancelAll { market: Some(MARKET) },
            replace(0, Ticks(1_001)),
            Op::place(order(1, Side::Sell, 1_000, 1)),
        ],
    );
    log.ops(2, [Op::cancel(ClientOrderId(2)), Op::place(order(50, Side::Sell, 1_005, 1))]);
    log.ops(3, [Op::place(order(0, Side::Buy, 1_001, 5))]);
    log.ops(1, [Op::SetDeadMan { at: Some(genesis().time + Millis(1)) }]);
    let seen = log.agree();
    assert_eq!((seen["Maker"], seen["Removed:CancelAll"]), (1, 102_021));
}

#[test]
fn takers_pass_doomed_orders_whose_stakes_go_in_turn() {
    let mut log = venue(5);
    for (account, orders) in [(1, 80_000), (2, 30), (3, 15_100), (4, 300)] {
        log.offer(account, orders);
    }
    [1, 3, 4].into_iter().for_each(|id| log.ops(id, [Op::CancelAll { market: None }]));
    for id in 100..104 {
        let buy = |tif, lots| Op::place(Order { tif, ..order(id, Side::Buy, 1_005, lots) });
        log.ops(5, [buy(TimeInForce::FillOrKill, 30), buy(TimeInForce::ImmediateOrCancel, 3)]);
        log.ops(2, [Op::place(order(id, Side::Sell, 1_001, 1))]);
        log.ops(5, [buy(TimeInForce::GoodTillCancel, 2)]);
        log.close(100, 0);
    }
    let seen = log.agree();
    assert_eq!(["Maker", "CannotFill", "Removed:CancelAll"].map(|it| seen[it]), [20, 4, 95_400]);
}

#[test]
fn triggers_and_the_winding_down_of_a_market() {
    let mut log = venue(2);
    let stop = |id| {
        let trigger = Some(Trigger::Stop(Ticks(900 + id as u32 % 50)));
        let extras = Some(Box::new(OrderExtras { tag: None, trigger }));
        Op::Place { order: order(id, Side::Buy, 990 + id % 13, 1), extras }
    };
    log.offer(1, 4_000);
    log.ops(2, (0..7_000).map(stop));
    log.close(100, 0);
    log.admin(Admin::SettleMarket { market: MARKET, price: Ticks(995) });
    let seen = log.agree();
    assert!(seen["Triggered"] < 5_000 && seen["Removed:MarketSettled"] > 5_000, "{seen:?}");
    assert_eq!(seen["Settled"], 2);
}

#[test]
fn triggers_take_turns_by_market_and_account() {
    let mut log = venue(4);
    log.list_up_to(3);
    for (account, count) in [(1, 9_000), (2, 3_000), (3, 40), (4, 2)] {
        let stop = |id: u64| {
            let (side, level) = [(Side::Buy, 960), (Side::Sell, 995)][id as usize / 3 % 2];
            let trigger = Some(Trigger::Stop(Ticks(level + (id as u32 * 7 + account) % 43)));
            let order = Order { market: MarketId(id as u16 % 3), ..order(id, side, 1_000, 1) };
            Op::Place { order, extras: Some(Box::new(OrderExtras { tag: None, trigger })) }
        };
        log.ops(account, (0..count).map(stop));
    }
    assert!(log.agree()["Triggered"] > 10_000);
}

#[test]
fn more_switches_than_one_close_takes_beside_failing_accounts() {
    let mut log = venue(1);
    log.ops(1, [Op::place(order(0, Side::Sell, 1_000, 6_000))]);
    for account in 2..6_002 {
        log.open_account(5_100 + i128::from(account % 97) * 10);
        let at = Some(genesis().time + Millis(1 + u64::from(account % 3)));
        log.ops(account, [Op::place(order(0, Side::Buy, 1_000, 1)), Op::SetDeadMan { at }]);
    }
    log.ops(1, [Op::place(order(1, Side::Buy, 945, 5_500))]);
    log.mark(950);
    log.close(100, 0);
    log.mark(900);
    let seen = log.agree();
    assert_eq!(
        (seen["Liquidated"] + seen["TakenOver"], seen.contains_key("Deleveraged")),
        (6_002, true)
    );
}

#[test]
fn a_key_forgets_its_least_recent_sessions() {
    let mut log = venue(1);
    for (seq, session) in (1..).zip((1..300).chain([250, 2, 171, 172, 400, 173, 174])) {
        let mut request = log.fresh(AccountId(1), KeyId(0), vec![Op::cancel(ClientOrderId(0))]);
        request.id = RequestId { session: SessionId(session), seq, ..request.id };
        log.log(request.clone());
        log.log(request);
    }
    assert_eq!(log.agree()["Gone"], 303);
}

#[test]
fn an_address_has_room_for_only_so_many_nonces_from_the_future() {
    let mut log = venue(1);
    let grant = KeyGrant { key: PublicKey::Address([7; 20]), role: Role::Trader };
    log.ops(1, [Op::AddKey(grant.into())]);
    let (early, past) = ((0..1_100).map(|n| (1 << 60) + n), (1..400).map(|n| n * n % 1_009));
    for nonce in early.chain(past) {
        let mut request = log.fresh(AccountId(1), KeyId(1), vec![Op::cancel(ClientOrderId(0))]);
        request.id = RequestId { session: SessionId(nonce), seq: 1, ..request.id };
        log.log(request);
    }
    assert!((1_024 + 128..1_024 + 400).contains(&log.agree()["Gone"]));
}

#[test]
fn the_call_queue_fills_and_its_price_rises() {
    let mut log = venue(30);
    log.ops(1, [Op::Call(probe::deploy(&[]).into())]);
    (0..20).for_each(|_| _ = log.close(100, 1));
    let call =
        Call { gas_limit: Gas(250_000_000), ..probe::call(AccountId(31), &[], Grant::default()) };
    (1..=30).for_each(|sender| log.ops(sender, vec![Op::Call(call.clone().into()); 41]));
    (0..10).for_each(|_| _ = log.close(100, 0));
    let seen = log.agree();
    assert_eq!((seen["Committed"], seen["QueueFull"]), (1 + 1_031, 30 * 41 - 1_031));
}

#[test]
fn each_sender_has_a_bound_on_late_gas_and_pays_more_as_it_nears_it() {
    let mut log = venue(45);
    log.ops(1, [Op::Call(probe::deploy(&[]).into())]);
    (0..20).for_each(|_| _ = log.close(100, 1));
    let (gas, call) = (Gas(10_000_000), probe::call(AccountId(46), &[], Grant::default()));
    let call = Op::Call(Call { gas_limit: gas, late_gas_limit: gas, ..call }.into());
    (1..=45).for_each(|sender| log.ops(sender, vec![call.clone(); 101]));
    assert_eq!(log.agree()["QueueFull"], 45);
}

#[test]
fn later_calls_read_what_a_bot_did() {
    let mut log = venue(1);
    log.admin(Admin::FundInsurance(Atoms(RICH)));
    log.ops(1, [Op::Call(probe::deploy(&[]).into()), Op::place(order(0, Side::Sell, 1_000, 20))]);
    (0..20).for_each(|_| _ = log.close(100, 1));
    let (bot, holder) = (AccountId(2), AccountId(3));
    log.open_account(RICH);
    let mode = |mode| Op::SetLeverage { market: MARKET, leverage: 20, mode };
    let fund = Op::AdjustIsolated { market: MARKET, amount: Atoms(52_000).into() };
    log.ops(3, [mode(MarginMode::Isolated), fund, Op::place(order(0, Side::Buy, 1_000, 10))]);
    log.mark(975);
    // The second bid is within what the insurance fund would cover, but a bot has no cover.
    log.ops(1, [Op::place(order(1, Side::Buy, 970, 2)), Op::place(order(2, Side::Buy, 940, 8))]);
    let clear = probe::orders(AccountId(1), &[Op::CancelAll { market: None }]);
    let read = [bot, holder, AccountId(1)].map(probe::account);
    let grant = Grant { trade: true, ..Grant::default() };
    let call = |script: &[_]| Op::Call(probe::call(bot, script, grant).into());
    log.ops(1, [call(&[probe::liquidate(holder, MARKET), clear]), call(&read)]);
    (0..10).for_each(|_| _ = log.close(100, 0));
    // Orders that the boundary does not have, so that the reads would go below zero.
    log.ops(1, (10..20).map(|id| Op::place(order(id, Side::Sell, 2_000, 9))));
    (0..10).for_each(|_| _ = log.close(100, 2));
    let seen = log.agree();
    assert_eq!((seen["Liquidated"], seen["LiquidationReward"]), (1, 1));
}

#[test]
fn positions_end_with_more_reduce_only_orders_than_a_block_removes() {
    let mut log = venue(25);
    let exit = |id| Op::place(Order { reduce_only: true, ..order(id, Side::Sell, 1_002, 1) });
    log.ops(1, [Op::place(order(0, Side::Sell, 1_000, 24))]);
    for holder in 2..=25 {
        log.ops(holder, [Op::place(order(0, Side::Buy, 1_000, 1))]);
        log.ops(
            holder,
            [Op::place(order(0, Side::Buy, 900, 1)), Op::place(order(1, Side::Sell, 1_001, 1))],
        );
        log.ops(holder, (2..260).map(exit));
    }
    log.ops(1, [Op::place(order(1, Side::Buy, 1_001, 24))]);
    // The next position meets none of those that are left, and the bids stay.
    log.ops(1, [Op::place(order(2, Side::Sell, 1_000, 1))]);
    log.ops(25, [Op::place(order(1, Side::Buy, 1_000, 1))]);
    log.ops(1, (3..8).map(|id| Op::place(order(id, Side::Buy, 1_002, 1))));
    let seen = log.agree();
    let counts = ["OpenOrderLimit", "Removed:ReduceOnly", "Maker"].map(|name| seen[name]);
    assert_eq!(counts, [24 * 2, 24 * 256, 49]);
}

#[test]
fn a_program_ends_a_position_with_more_exits_than_its_action_removes_and_first_reverts() {
    let mut log = venue(2);
    log.ops(1, [Op::Call(probe::deploy(&[]).into()), Op::place(order(0, Side::Sell, 1_000, 1))]);
    (0..20).for_each(|_| _ = log.close(100, 1));
    let exit = |id| Op::place(Order { reduce_only: true, ..order(id, Side::Sell, 1_002, 1) });
    log.ops(2, [Op::place(order(0, Side::Buy, 1_000, 1))]);
    log.ops(2, (1..=100).map(exit));
    let take = probe::orders(AccountId(1), &[Op::place(order(1, Side::Buy, 1_002, 1))]);
    let grant = Grant { trade: true, ..Grant::default() };
    let call = |script: &[_]| Op::Call(probe::call(AccountId(3), script, grant).into());
    log.ops(1, [call(&[take.clone(), probe::abort("no")]), call(&[take])]);
    (0..20).for_each(|_| _ = log.close(100, 2));
    let seen = log.agree();
    assert_eq!(["Aborted", "CallTraded", "Removed:ReduceOnly"].map(|it| seen[it]), [1, 1, 99]);
}

#[test]
fn more_small_withdrawals_than_an_account_has_room_for() {
    let mut log = venue(1);
    let amounts = [1; 1_002].into_iter().chain([9_998_999, 9_999_000, 25_000_000, 1, 1, -1]);
    let withdraw = |(n, amount): (usize, i128)| {
        let reference = n.to_string().parse().unwrap();
        Op::Move(Movement { reference, funds: Funds::Withdraw(Atoms(amount)) }.into())
    };
    log.ops(1, amounts.enumerate().map(withdraw));
    let seen = log.agree();
    assert_eq!((seen["Moved"], seen["TooManySmallWithdrawals"]), (1_003, 5));
}

#[test]
fn a_deployers_programs_fill_their_memory_and_others_reserve_more() {
    let mut log = venue(67);
    log.ops(1, [Op::Call(probe::deploy(&[]).into())]);
    (0..20).for_each(|_| _ = log.close(100, 1));
    let call = |step| {
        let call = probe::call(AccountId(68), &[step], Grant::default());
        Op::Call(Call { gas_limit: Gas(5_000_000), late_gas_limit: Gas(100_000), ..call }.into())
    };
    let reserve = |bytes| Op::ReserveMemory { deployer: AccountId(1), bytes };
    let deploy = |log: &mut Writer| {
        let copies = (16 << 20) / (8 * probe::WASM.len());
        let code = Call { late_gas_limit: Gas(1_000_000), ..probe::deploy(&[]) };
        log.ops(1, vec![Op::Call(code.into()); copies]);
        log.ops(2, (0..255).map(|key| call(probe::set(&[key], &[7; 8_200]))));
        // These are small enough to count as their sender's.
        log.ops(3, (0..9).map(|key| call(probe::set(&[key, 0], &[7; 8_000]))));
        (0..20).for_each(|_| _ = log.close(100, u32::MAX));
    };
    deploy(&mut log);
    log.ops(2, [reserve(1 << 20)]);
    deploy(&mut log);
    log.ops(2, [reserve(0)]);
    (3..=67).chain([1]).for_each(|depositor| log.ops(depositor, [reserve(1 << 20)]));
    log.ops(2, [reserve(0), call(probe::delete(&[0]))]);
    (0..10).for_each(|_| _ = log.close(100, u32::MAX));
    let seen = log.agree();
    assert_eq!((seen["MemoryFull"], seen["TableFull"]), (1, 2));
    assert!(seen["Refused"] > 255, "{seen:?}");
}
