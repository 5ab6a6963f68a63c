//! The guide's example: a maker that quotes one market, and hedges in another.

#![no_std]

extern crate alloc;

use alloc::vec::Vec;
use kestrel_program::order::{self, Side};
use kestrel_program::script::{self, Map, Num};
use kestrel_program::{Context, MarketId, read, require, risk, storage::Constant, values};

values! { struct Tally { hedged: Num, refused: Num } }
const TALLIES: Map<Tally> = Map::new(b't');
const OWNER: Constant<u32> = Constant::new(b'o');

kestrel_program::program!(init, call);
kestrel_program::schema! { input: (MarketId, MarketId, u32), output: (i64, u32) }

fn init(context: &Context, (): ()) {
    OWNER.init(&context.sender);
}

fn call(context: &Context, (market, hedge, levels): (MarketId, MarketId, u32)) {
    // Read and compute first, in plain Rust.
    require(context.sender == OWNER.get(), "only the owner may quote");
    let (mark, hedge_mark) = (read::market(market).mark, read::market(hedge).mark);
    let mut ladder = Vec::from([order::cancel_market(market)]);
    for level in 1..=levels {
        // A client id must differ from those of all the account's live orders.
        let id = u64::from(market) << 32 | u64::from(2 * level);
        ladder.push(order::limit(id, market, Side::Buy, 10, mark - level));
        ladder.push(order::limit(id + 1, market, Side::Sell, 10, mark + level));
    }
    let sale = order::immediate(0, hedge, Side::Sell, 0, 0);
    script::finish(|| {
        // The quotes rest, but for those that the book has moved through since it was read.
        let quoted = risk::try_trade(&ladder, 0);
        let (bought, band) = (quoted.net(), hedge_mark / 100);
        let price = bought.above(0).select(hedge_mark - band, hedge_mark + band);
        let hedged = risk::trade(risk::sized(sale, bought).at(price), 0);
        script::require((bought + hedged.net()).equals(0), "the hedge did not fill");
        TALLIES.update(market, |tally| {
            tally.hedged += hedged.lots();
            tally.refused += quoted.refused();
        });
        [bought.i64(), quoted.refused().u32()]
    })
}
