//! The entry point for `fuzz/`.

use crate::exchange::action::Action;
use crate::signing::{Dialect, Signed};
use kestrel_types::*;

/// Does all the parsing that `/exchange` does, which needs no gateway.
pub fn fuzz_signed(body: &[u8]) {
    let Ok(signed) = serde_json::from_slice::<Signed>(body) else { return };
    let readings = Dialect::default().and_others().map(|it| signed.reading(it));
    _ = readings[0].as_ref().map(|it| signed.signer(it));
    let (tick_value, lot_decimals) = ((signed.nonce as u32).max(1), (signed.nonce % 19) as u8);
    let spec = MarketSpec { name: "A".into(), tick_value, lot_decimals, terms: Default::default() };
    match Action::of(&signed) {
        Ok(Action::Order(it)) => {
            it.orders.iter().for_each(|order| drop(order.to_order(&spec, ClientOrderId(1))));
        }
        Ok(Action::KestrelCall(call)) => drop(call.without_args()),
        _ => {}
    }
}
