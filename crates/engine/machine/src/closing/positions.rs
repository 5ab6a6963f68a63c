//! The orders with which a closing gets rid of a family's positions.

use crate::Machine;
use kestrel_types::*;

const ORDERS_A_TURN: usize = 64;
/// Under rules 7, the client id of the order in market 0. Those of other markets count down from it.
const FIRST_CLIENT_ID: u64 = u64::MAX - 2;

/// An immediate order for a whole position.
fn closing_order(position: &PositionInfo, mark: Ticks, slippage: Ppm) -> Order {
    let slack = (u64::from(mark.0) * slippage.0 as u64 / 1_000_000) as u32;
    let (side, price) = match position.lots.0 < 0 {
        true => (Side::Buy, mark.0.saturating_add(slack)),
        false => (Side::Sell, mark.0 - slack),
    };
    Order {
        client_id: ClientOrderId::TO_BE_NUMBERED,
        market: position.market,
        side,
        price: Ticks(price),
        lots: Lots(position.lots.0.unsigned_abs()),
        tif: TimeInForce::ImmediateOrCancel,
        reduce_only: true,
    }
}

impl Machine {
    /// Gives the first refusal. A refused order keeps no other from its turn.
    pub(super) fn offer_positions(
        &mut self,
        family: &[AccountId],
        slippage: Ppm,
    ) -> Result<(), Reject> {
        let (mut placed, mut refusal) = (0, None);
        for &account in family {
            let positions = self.exchange.account(account)?.positions;
            for position in positions.iter().filter(|it| it.lots.0 != 0) {
                if placed == ORDERS_A_TURN {
                    break;
                }
                let mark = self.exchange.market(position.market)?.mark;
                match self.offer(account, closing_order(position, mark, slippage)) {
                    Ok(()) => placed += 1,
                    Err(reason) => refusal = refusal.or(Some(reason)),
                }
            }
        }
        refusal.map_or(Ok(()), Err)
    }

    /// The stage tells of a refusal, and only once, so it has no event.
    fn offer(&mut self, account: AccountId, order: Order) -> Result<(), Reject> {
        if !self.rules().closes_as_the_venue() {
            return self.place_as_a_due_stop(account, order);
        }
        let names = self.order_times.names().expect("rules with closings name orders");
        self.exchange.close_for_operator(account, order, names, &mut self.outbox.open.raw)
    }

    /// Under rules 7 it is the customer's own order, with a trigger that any mark reaches.
    fn place_as_a_due_stop(&mut self, account: AccountId, order: Order) -> Result<(), Reject> {
        let trigger = Some(match order.side {
            Side::Buy => Trigger::Stop(Ticks(1)),
            Side::Sell => Trigger::TakeProfit(Ticks(1)),
        });
        let client_id = ClientOrderId(FIRST_CLIENT_ID - u64::from(order.market.0));
        let extras = Some(OrderExtras { tag: None, trigger }.into());
        let out = &mut self.outbox.open.raw;
        self.exchange.apply(
            account,
            &Op::Place { order: Order { client_id, ..order }, extras },
            out,
        );
        match out.events.pop_if(|it| matches!(it.1, Event::Rejected { .. })) {
            Some((_, Event::Rejected { reason, .. })) => Err(reason),
            _ => Ok(()),
        }
    }
}
