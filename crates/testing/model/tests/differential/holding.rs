//! Random blocks in which much happens to a taker while it is held.

use crate::generate::{World, first_key};
use crate::limits::*;
use kestrel_types::*;

impl World {
    /// An account takes, often to close its position, and then one to three things come in between.
    pub fn take_amid_trouble(&mut self) {
        let (account, any) = (self.taker(), self.order());
        let (mut order, mark) = (any, self.mark_of(any.market));
        let Some(Reply::Account(info)) = self.log.model.query(&Query::Account(account)) else {
            return;
        };
        let position = info.positions.iter().find(|it| it.market == order.market && it.lots.0 != 0);
        if let Some(position) = position.filter(|_| self.chance(70)) {
            order.side = if position.lots.0 > 0 { Side::Sell } else { Side::Buy };
            (order.lots, order.reduce_only) =
                (Lots(position.lots.0.unsigned_abs()), self.chance(50));
        }
        let through = if order.side == Side::Buy { 30 } else { -30 };
        order.price = self.near(mark, through, through);
        self.log.send(account, first_key(account), vec![Op::place(order)]);
        for _ in 0..self.range(1..4) {
            self.trouble(account, order, mark);
        }
    }

    fn trouble(&mut self, account: AccountId, taker: Order, mark: u32) {
        let Order { client_id, market, side, price, .. } = taker;
        let op = match self.range(0..12) {
            0..3 => {
                let prices = [self.near(mark, -120, 120), self.near(mark, -10, 10)];
                let count = self.range(1..3);
                return prices[..count].iter().for_each(|price| self.vote(market, *price));
            }
            3 if self.mix.admin > 1 => {
                let status = self.pick(&[MarketStatus::CancelOnly, MarketStatus::Open]);
                return self.log.admin(Admin::SetStatus { market, status });
            }
            4 if self.mix.calls > 0 => Op::Call(self.call().1.into()),
            5 => Op::CancelAll { market: self.chance(50).then_some(market) },
            6 => Op::cancel(client_id),
            7 => Op::Replace { order: OrderRef::Id(client_id), price, lots: self.lots() },
            8 => {
                let exit =
                    Order { market, side: side.opposite(), reduce_only: true, ..self.order() };
                let trigger = self.chance(50).then(|| Trigger::Stop(self.near(mark, -50, 50)));
                Op::Place { order: exit, extras: Some(OrderExtras { tag: None, trigger }.into()) }
            }
            9 => self.makers_op(account),
            _ => Op::place(Order { client_id, market, ..self.order() }),
        };
        self.log.send(account, first_key(account), vec![op]);
    }
}

/// An earlier taker fills the long's resting sale, and so ends its position before its new entry's turn.
#[test]
fn a_position_ends_without_the_stop_of_a_held_entry() {
    let mut log = venue(3);
    log.ops(1, [Op::place(order(0, Side::Sell, 1_000, 5))]);
    log.ops(
        2,
        [Op::place(order(0, Side::Buy, 1_000, 5)), Op::place(order(1, Side::Sell, 1_001, 5))],
    );
    log.ops(1, [Op::place(order(1, Side::Sell, 1_002, 10))]);
    log.admin(Admin::HoldTakers { market: MARKET, holds: true });
    let exit = |id, trigger| Op::Place {
        order: Order { reduce_only: true, ..order(id, Side::Sell, 1_100, 10) },
        extras: Some(OrderExtras { tag: None, trigger }.into()),
    };
    let stop = Some(Trigger::Stop(Ticks(900)));
    log.ops(3, [Op::place(order(0, Side::Buy, 1_001, 5))]);
    let entry = Op::place(order(3, Side::Buy, 1_002, 10));
    log.ops(2, [exit(2, stop), entry, exit(4, stop), exit(5, None)]);
    let seen = log.agree();
    assert_eq!((seen["Taker"], seen["Removed:ReduceOnly"]), (3, 1));
}

#[test]
fn a_held_order_is_refused_in_its_turn_once_its_account_has_matched_in_vain() {
    let mut log = venue(2);
    log.admin(Admin::HoldTakers { market: MARKET, holds: true });
    log.offer(1, 1_001);
    let sweep = Order { tif: TimeInForce::FillOrKill, ..order(0, Side::Buy, 1_010, 1_001) };
    log.ops(2, vec![Op::place(sweep); 3]);
    let seen = log.agree();
    assert_eq!((seen["TooManyMatches"], seen["RateLimit"]), (1, 2));
}

/// The quote is held because it reaches an offer that a lease's end has doomed.
#[test]
fn a_held_quote_that_a_ladder_shrinks_gets_an_id_of_its_own() {
    let mut log = venue(2);
    log.admin(Admin::HoldTakers { market: MARKET, holds: true });
    let lease = Lease { within: Millis(500), markets: vec![] };
    let end = Op::Disconnect { session: log.session, seq: u64::MAX };
    let offer = Op::place(order(0, Side::Sell, 1_000, 5));
    log.ops(1, [Op::CancelOnDisconnect(Some(lease.into())), offer, end]);
    for bids in [&[(1_000, 5)][..], &[(1_000, 4), (999, 4)]] {
        let bids = bids.iter().map(|it| Level { price: Ticks(it.0), lots: Lots(it.1) }).collect();
        let ladder = Ladder { market: MARKET, first_id: ClientOrderId(0), bids, asks: vec![] };
        log.ops(2, [Op::Quote(ladder.into())]);
    }
    log.close(100, 0);
    for seed in 0..12 {
        assert_eq!(crate::compare::run(&log.steps, seed).unwrap()["Replaced"], 1);
    }
}
