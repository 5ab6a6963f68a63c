//! Counts the messages in which any price has changed. A source that is stuck still answers, so
//! without times nothing else shows that it is alive.

use crate::quote::Quote;
use std::collections::HashMap;

/// Further symbols show nothing.
const SYMBOLS_MAX: usize = 100_000;

#[derive(Default)]
pub(super) struct Changes {
    pub count: u64,
    /// Each symbol's last price, whether or not a market has it.
    prices: HashMap<String, f64>,
}

impl Changes {
    pub fn hear<'a>(&mut self, quotes: impl Iterator<Item = &'a Quote>) {
        // Only a symbol's last, or a stuck message that has two prices for it would always change.
        let price = |it: &Quote| it.price.parse::<f64>().ok().filter(|it| it.is_normal());
        let last: HashMap<_, _> = quotes.filter_map(|it| Some((&it.symbol, price(it)?))).collect();
        let mut has_changed = false;
        for (symbol, price) in last {
            if self.prices.len() < SYMBOLS_MAX || self.prices.contains_key(symbol) {
                let before = self.prices.insert(symbol.clone(), price);
                has_changed |= before.is_some_and(|before| before != price);
            }
        }
        self.count += u64::from(has_changed);
    }
}
