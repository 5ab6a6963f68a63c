//! Random uses of the makers' tools, and histories past their bounds.

use crate::generate::World;
use crate::limits::*;
use crate::script::Writer;
use kestrel_examples::probe::{self, abi};
use kestrel_types::*;

impl World {
    pub fn makers_op(&mut self, account: AccountId) -> Op {
        match self.range(0..12) {
            0..6 => self.ladder(account),
            6..9 => {
                let (market, protection) = (self.market().0, self.protection());
                let protection = self.chance(85).then(|| protection.into());
                Op::Protect { market: self.chance(60).then_some(market), protection }
            }
            9..11 => {
                let within = self.pick(&[500, 900, 60_000]);
                let within = Millis(self.or_extreme(within, &[499, 60_001]));
                let count = self.range(0..3);
                let markets = vec![self.market().0; self.or_extreme(count, &[257])];
                Op::CancelOnDisconnect(self.chance(85).then(|| Lease { within, markets }.into()))
            }
            _ => {
                let (session, seq) = (self.pick(&[1_000, 1_000, 1]), self.range(0..1_000));
                Op::Disconnect { session: SessionId(session), seq }
            }
        }
    }

    /// A wallet quotes, and takes a lease, replaces one or ends one.
    pub fn lease_by_wallet(&mut self) {
        let (account, now) = (self.trader(), self.log.model.head().time.0);
        let markets = (0..self.range(0..3)).map(|_| self.market().0).collect();
        let lease = Op::CancelOnDisconnect(Some(Lease { within: Millis(900), markets }.into()));
        let (block, mut session) = (now / 100, SessionId(now));
        let earlier = (!self.chance(70)).then(|| SessionId(now - 100 * self.range(0..9)));
        let end = earlier.map(Op::replacing_lease);
        let mut ops = vec![self.ladder(account)];
        match (earlier, block % 4) {
            (Some(earlier), 0) => session = earlier,
            (Some(_), 1) => {}
            _ => ops.push(lease),
        }
        ops.extend(end);
        if block.is_multiple_of(5) {
            let lease = SessionId(now - 100 * (block % 9));
            if block.is_multiple_of(2) {
                ops[0] = Op::CancelAll { market: None };
            }
            ops.extend([Op::under_lease(lease), Op::cancel(ClientOrderId::TO_BE_NUMBERED)]);
        }
        let mut request = self.log.fresh(account, KeyId(2), ops);
        request.id.session = session;
        if block.is_multiple_of(4) {
            request.id.seq = Lease::first_seq_after(now + 100 * (block % 7));
        }
        self.log.log(request);
    }

    pub fn protection(&mut self) -> Protection {
        let [window, freeze] = [(); 2].map(|()| {
            let time = self.pick(&[100, 300, 5_000]);
            Millis(self.or_extreme(time, &[99, 3_600_001, u64::MAX]))
        });
        let [size, net] = [(); 2].map(|()| {
            let limit = Atoms(self.amount().0.saturating_mul(self.pick(&[1, 8])));
            self.chance(70).then_some(limit)
        });
        Protection { window, size, net, freeze: self.chance(80).then_some(freeze) }
    }

    /// Mostly a valid one, some of whose levels are at the prices of live orders.
    pub fn ladder(&mut self, account: AccountId) -> Op {
        let (market, mark) = self.market();
        let mut levels = Vec::new();
        for _ in 0..self.range(0..8) {
            let Order { price, lots, .. } = self.amendment(account);
            let fresh = Level { price: self.near(mark, -30, 30), lots: self.lots() };
            levels.push(if self.chance(60) { Level { price, lots } } else { fresh });
        }
        if self.chance(95) {
            levels.sort_by_key(|level| level.price);
            levels.dedup_by_key(|level| level.price);
        }
        let asks = levels.split_off(levels.iter().filter(|it| it.price.0 < mark).count());
        let first_id = self.pick(&[0, 20, 100]);
        let asks_for_ids = first_id == 100 && asks.len() % 2 == 1;
        let first_id = if asks_for_ids { ClientOrderId::TO_BE_NUMBERED.0 } else { first_id };
        let first_id = ClientOrderId(self.or_extreme(first_id, &[u64::MAX - 500, u64::MAX - 499]));
        let bids = levels.into_iter().rev().collect();
        Op::Quote(Ladder { market, first_id, bids, asks }.into())
    }
}

#[test]
fn more_leases_than_an_account_has_which_all_end_at_one_close() {
    let mut log = venue(4);
    for (account, session) in (1..=4).flat_map(|account| (0..66).map(move |it| (account, it))) {
        let lease = Lease { within: Millis(560 - session % 60), markets: vec![MARKET; 256] };
        let mut request = log.fresh(AccountId(account), KeyId(0), Vec::new());
        request.ops = vec![Op::CancelOnDisconnect(Some(lease.into()))].into();
        request.id.session = SessionId(2_000 + session);
        log.log(request);
    }
    for id in 0..3 {
        (1..=4).for_each(|it| log.ops(it, [Op::place(order(id, Side::Buy, 900, 1))]));
        log.close(600, 0);
    }
    let seen = log.agree();
    assert_eq!((seen["TableFull"], seen["Removed:Disconnected"]), (8, 4));
}

#[test]
fn ladders_count_their_levels_and_the_orders_that_they_look_at() {
    let ladder = |levels| {
        let asks = (0..levels).map(|at| Level { price: Ticks(1_001 + at), lots: Lots(1) });
        let (first_id, asks) = (ClientOrderId(5_000), asks.collect());
        Op::Quote(Ladder { market: MARKET, first_id, bids: Vec::new(), asks }.into())
    };
    let mut log = venue(3);
    [(1, 1_500), (2, 2_000), (3, 2_600)].into_iter().for_each(|(it, count)| log.offer(it, count));
    log.admin(Admin::SetLimits(Limits { ops_per_block_max: 1_800, ..Limits::default() }));
    log.close(100, 0);
    for account in 1..=3 {
        log.ops(account, [ladder(501), ladder(500), ladder(0)]);
        log.ops(account, vec![Op::Withdraw(Atoms(1).into()); 600]);
    }
    let seen = log.agree();
    assert_eq!(["SettingOutOfRange", "Quoted", "OpenOrderLimit"].map(|it| seen[it]), [3, 3, 3]);
    assert!(seen["RateLimit"] > 0 && seen["Withdrawal"] > 0);
}

/// Twenty bids through the mark are twice the depth. One has filled, and a window is open.
#[test]
fn funding_counts_only_the_quotes_that_protection_would_let_fill() {
    for (lots, moves_funding) in [(2, false), (10, false), (11, true)] {
        for market in [Some(MARKET), None] {
            let mut log = venue(2);
            let depth = Atoms(10 * 100_000);
            log.admin(Admin::SetGuards(Guards { funding_depth: depth, ..Guards::default() }));
            log.admin(Admin::SetLimits(Limits {
                funding_interval: Millis(1_000),
                ..Limits::default()
            }));
            let (window, limit) = (Millis(5_000), Some(Atoms(lots * 100_000)));
            let (size, net) = if market.is_some() { (limit, None) } else { (None, limit) };
            let protection = Some(Protection { window, size, net, freeze: None }.into());
            log.ops(1, [Op::Protect { market, protection }]);
            log.ops(1, (0..20).map(|id| Op::place(order(id, Side::Buy, 1_040, 1))));
            log.ops(2, [Op::place(order(0, Side::Sell, 1_000, 1))]);
            assert_eq!(log.agree().contains_key("FundingPaid"), moves_funding, "{lots} lots");
        }
    }
}

/// The depth is 1,030 lots, so 1,000 looks at one lot each fall short of it. Their owner's deep bid
/// is then passed with them, and counts only if a sample reaches it.
#[test]
fn small_bids_that_use_up_a_sample_are_passed_from_the_next_on() {
    for (small_bids, deep_bidder, sold_later, moves_funding) in
        [(1_100, 2, 3, true), (1_100, 1, 200, false), (900, 1, 200, true)]
    {
        let mut log = venue(3);
        let (funding_depth, funding_interval) = (Atoms(1_030 * 100_000), Millis(1_000));
        log.admin(Admin::SetGuards(Guards { funding_depth, ..Guards::default() }));
        log.admin(Admin::SetLimits(Limits { funding_interval, ..Limits::default() }));
        let bid = |id| Op::place(order(id, Side::Buy, 1_030 + id % 7, 1));
        log.ops(1, (0..small_bids).map(bid));
        log.ops(deep_bidder, [Op::place(order(5_000, Side::Buy, 1_020, 2_000))]);
        for round in 1..20 {
            log.ops(3, [Op::place(order(round, Side::Sell, 1_000, 3))]);
            log.ops(2, [bid(round)]);
            log.close(100, 0);
        }
        // A stake that has used a sample up is passed even once few enough of its bids are left.
        log.ops(3, [Op::place(order(0, Side::Sell, 1_000, sold_later))]);
        (0..20).for_each(|_| _ = log.close(100, 0));
        let seen = log.agree();
        let case = format!("{small_bids} bids before account {deep_bidder}'s: {seen:?}");
        assert_eq!(seen.contains_key("FundingPaid"), moves_funding, "{case}");
        assert_eq!(seen["Maker"], 57 + sold_later, "{case}");
        assert!(!seen.keys().any(|it| it.starts_with("Removed")), "{case}");
    }
}

/// Each of ten makers takes a step for its fill, and none for its pull.
#[test]
fn an_unwinding_takes_no_steps_for_the_protections_that_it_sets_off() {
    for (steps_max, closes) in [(7, false), (9, false), (10, true), (20, true)] {
        let mut log = venue(11);
        let (program, money) = (AccountId(12), Atoms(1_000_000));
        log.ops(
            1,
            [Op::Call(probe::deploy(&[]).into()), Op::place(order(0, Side::Sell, 1_000, 10))],
        );
        let run = |log: &mut Writer, script: &[_]| {
            (0..20).for_each(|_| _ = log.close(100, 1));
            log.mark(1_000);
            let grant = Grant { spend: money, trade: false };
            log.ops(1, [Op::Call(probe::call(program, script, grant).into())]);
        };
        let buy = probe::orders(program, &[Op::place(order(0, Side::Buy, 1_000, 10))]);
        run(&mut log, &[probe::take(AccountId(1), money), probe::pay(program, money), buy]);
        let (window, size) = (Millis(5_000), Some(Atoms(1)));
        let protection = Some(Protection { window, size, net: None, freeze: None }.into());
        let protect = Op::Protect { market: None, protection };
        for maker in 2..=11 {
            log.ops(maker, [protect.clone(), Op::place(order(0, Side::Buy, 999, 1))]);
        }
        let (cost_max, part, band_ppm) = (money.0, abi::WHOLE, 10_000);
        let ask = abi::Unwind {
            cost_max,
            part,
            band_ppm,
            steps_max,
            lot_value_max: 0,
            specks_max: 0,
            arrears: 0,
            manner: abi::manner::ALL,
        };
        run(&mut log, &[probe::unwind(&ask, &[])]);
        (0..20).for_each(|_| _ = log.close(100, 1));
        assert_eq!(log.agree().get("Frozen").copied(), closes.then_some(10), "{steps_max} steps");
    }
}

#[test]
fn a_programs_failed_fill_or_kill_order_undoes_the_protection_that_it_set_off() {
    let mut log = venue(2);
    log.ops(1, [Op::Call(probe::deploy(&[]).into())]);
    (0..20).for_each(|_| _ = log.close(100, 1));
    let (window, size) = (Millis(5_000), Some(Atoms(1)));
    let protection = Some(Protection { window, size, net: None, freeze: None }.into());
    log.ops(2, [Op::Protect { market: None, protection }, Op::place(order(0, Side::Buy, 999, 1))]);
    let sale = Op::place(Order { tif: TimeInForce::FillOrKill, ..order(0, Side::Sell, 999, 2) });
    let (script, grant) =
        ([probe::orders(AccountId(1), &[sale])], Grant { trade: true, ..Grant::default() });
    log.ops(1, [Op::Call(probe::call(AccountId(3), &script, grant).into())]);
    (0..20).for_each(|_| _ = log.close(100, 1));
    // The bid still rests, and only this fill sets the protection off.
    log.ops(1, [Op::place(order(1, Side::Sell, 999, 1))]);
    let seen = log.agree();
    assert_eq!(["CannotFill", "Maker", "Frozen"].map(|it| seen[it]), [1; 3]);
}
