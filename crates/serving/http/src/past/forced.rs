//! Liquidations and other fills that no order made, told as orders. freqtrade learns only from the
//! list of orders what has become of a position.

use super::{Past, page_of};
use crate::{error::Result, exchange::Ids};
use kestrel_types::*;

impl Past<'_> {
    /// One for each such fill among the archive's last page of fills, oldest first.
    pub async fn forced_orders(self) -> Result<Vec<OrderStory>> {
        let (_, fills) = self.archived(page_of(Topic::Fills, None, None)).await?;
        Ok(fills.items.iter().filter_map(as_order).collect())
    }
}

fn as_order(Happening { head, event, .. }: &Happening) -> Option<OrderStory> {
    let Event::Filled(fill) = event else { return None };
    let Fill { market, side, price, lots, trade, client_id: None, .. } = **fill else {
        return None;
    };
    let (tif, extras) = (TimeInForce::ImmediateOrCancel, OrderExtras::default());
    let reduce_only = !matches!(fill.kind, FillKind::Maker | FillKind::Taker | FillKind::Takeover);
    Some(OrderStory {
        id: Ids::of_no_order(crate::shapes::trade_id(market, trade), side),
        market,
        fate: OrderFate::Filled,
        lots: Lots(0),
        terms: Some(OrderTerms { side, price, tif, reduce_only, extras }),
        stated: Some((head.time, lots)),
        changed: Some((head.id, head.time)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settled(trade: u64, side: Side) -> ClientOrderId {
        let (order_id, tag, fee, realised, position) = Default::default();
        let fill = Fill {
            client_id: None,
            order_id,
            tag,
            market: MarketId(0),
            trade: TradeSeq(trade),
            side,
            price: Ticks(9),
            lots: Lots(1),
            lots_left: Lots(0),
            kind: FillKind::Settled,
            fee,
            realised,
            position,
        };
        let (head, event) = (BlockHead::default(), Event::Filled(fill.into()));
        as_order(&Happening { head, update: UpdateSeq(1), place: 0, event }).unwrap().id
    }

    #[test]
    fn each_side_of_a_settlement_has_an_id_of_its_own() {
        let ids = [1, 2].map(|trade| [Side::Buy, Side::Sell].map(|side| settled(trade, side)));
        assert_eq!(std::collections::BTreeSet::from_iter(ids.as_flattened()).len(), 4);
    }
}
