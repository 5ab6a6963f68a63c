//! Histories with brackets, stops for a whole position, and superseded orders.

use crate::generate::{Mix, World, first_key, history_with};
use kestrel_types::*;

impl World {
    fn exit_of(&mut self, entry: Order, client_id: ClientOrderId) -> Op {
        let (level, price) = (self.near(entry.price.0, -30, 30), self.near(entry.price.0, -80, 80));
        let trigger = Some(self.pick(&[Trigger::Stop(level), Trigger::TakeProfit(level)]));
        let (lots, tif) = (self.pick(&[entry.lots, Lots::WHOLE_POSITION]), self.order().tif);
        let order = Order {
            client_id,
            side: entry.side.opposite(),
            price,
            lots,
            tif,
            reduce_only: self.chance(95),
            ..entry
        };
        Op::Place {
            order,
            extras: self.chance(95).then(|| OrderExtras { tag: None, trigger }.into()),
        }
    }

    pub fn brackets_act(&mut self) {
        let (who, is_wallets) = (self.trader(), self.chance(20));
        let [entry, exit, other] = [(); 3]
            .map(|()| ClientOrderId(if is_wallets { u64::MAX } else { self.range(10..300) }));
        let order = Order { client_id: entry, ..self.order() };
        let bracket = Bracket {
            market: order.market,
            side: order.side,
            entry,
            exit,
            other_exit: self.chance(70).then_some(other),
        };
        let mut ops = vec![
            Op::Bracket(bracket.into()),
            Op::place(order),
            self.exit_of(order, exit),
            self.exit_of(order, other),
        ];
        if self.chance(45) {
            let old = self.amendment(who);
            let tag = self.chance(70).then(|| OrderTag(self.range(0..9) << 100));
            let trigger = self.chance(50).then(|| Trigger::Stop(self.near(old.price.0, -30, 30)));
            let (name, order) = (
                OrderRef::Id(old.client_id),
                Order { client_id: ClientOrderId(self.range(10..300)), ..old },
            );
            let name = tag.filter(|_| self.chance(20)).map_or(name, |it| OrderRef::Tag(it.into()));
            ops = vec![Op::Supersede(
                Modify { name, order, extras: OrderExtras { tag, trigger } }.into(),
            )];
        }
        if is_wallets && self.chance(50) {
            let old = self.amendment(who);
            let entry = Order { side: old.side.opposite(), ..old };
            let heirs = [Op::place(Order { client_id: exit, ..old }), self.exit_of(entry, exit)];
            ops = vec![Op::cancel(old.client_id), self.pick(&heirs)];
        }
        self.log.send(who, KeyId(first_key(who).0 + 2 * u32::from(is_wallets)), ops);
    }
}

#[test]
fn brackets_and_superseded_orders() {
    let mix = Mix { size: 1, admin: 2, extreme: 1, calls: 2, restores: 0 };
    let must_see = "Removed:Bracket Removed:Superseded Triggered DuplicateClientId";
    crate::agree_on(|seed| history_with(World::brackets_act, seed, mix), 0..100, must_see);
}
