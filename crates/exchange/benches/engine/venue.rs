//! The whole exchange: margin, events, the journal, closes, and new marks at every boundary.

use crate::flow::{Item, PRICE};
use crate::{Engine, PIECE};
use cpu_time::ThreadTime;
use kestrel_exchange::{Changes, Exchange, HINT_DISTANCE, Output};
use kestrel_types::*;
use std::time::Duration;

pub const TICK_VALUE: u32 = 1_000;

pub struct Venue {
    pub exchange: Exchange,
    /// The last boundary's, which the caller may take.
    pub changes: Option<Changes>,
    pub prefetch: bool,
    pub longest_close: Duration,
    pub longest_piece: Duration,
    out: Output,
    blocks: u64,
    traded: u64,
}

impl Venue {
    pub fn new(markets: u16, accounts: u32) -> Self {
        let (mut exchange, mut out) = (Exchange::new(Millis(0)), Output::default());
        let mut admin =
            |admin: Admin| exchange.apply(AccountId::VENUE, &Op::Admin(admin.into()), &mut out);
        for at in 0..markets {
            let terms = MarketTerms::default();
            let spec = MarketSpec {
                name: format!("M{at}"),
                tick_value: TICK_VALUE,
                lot_decimals: 0,
                terms,
            };
            admin(Admin::ListMarket { spec, mark: Ticks(PRICE) });
        }
        (1..accounts).for_each(|_| {
            admin(Admin::OpenAccount { owners: Vec::new(), deposit: Atoms(1 << 56) })
        });
        admin(Admin::SetLimits(Limits { open_orders_max: u32::MAX, ..Limits::default() }));
        Self {
            exchange,
            changes: None,
            prefetch: true,
            longest_close: Duration::ZERO,
            longest_piece: Duration::ZERO,
            out,
            blocks: 0,
            traded: 0,
        }
    }

    fn close(&mut self) -> Option<Changes> {
        self.blocks += 1;
        self.exchange.close_block(Millis(self.blocks * BLOCK_MS), &mut self.out);
        self.out.books.clear();
        let boundary = BlockNumber(self.blocks).boundary()?;
        let changes = self.exchange.take_changes();
        let mark = Ticks(PRICE + boundary.0 as u32 % 2 * 30);
        let prices = self.exchange.markets().iter().map(|market| (market.id, mark)).collect();
        self.exchange.apply(AccountId::VENUE, &Op::SetPrices(prices), &mut self.out);
        Some(changes)
    }
}

impl Engine for Venue {
    fn run_block(&mut self, items: &[Item]) -> Duration {
        let start = ThreadTime::now();
        let (mut last, mut ahead) = (start, items.iter().skip(HINT_DISTANCE));
        for piece in items.chunks(PIECE) {
            for item in piece {
                if let Some(later) = ahead.next().filter(|_| self.prefetch) {
                    self.exchange.expect(later.account, &later.op);
                }
                self.exchange.apply(item.account, &item.op, &mut self.out);
                self.out.events.clear();
            }
            let now = ThreadTime::now();
            self.longest_piece = self.longest_piece.max(now.duration_since(last));
            last = now;
        }
        self.traded += self
            .out
            .trades
            .drain(..)
            .map(|trade| u64::from(trade.price.0) * trade.lots.0)
            .sum::<u64>();
        let changes = self.close();
        self.longest_close = self.longest_close.max(last.elapsed());
        let elapsed = start.elapsed();
        // A replica frees old changes on another thread.
        self.changes = changes.or(self.changes.take());
        elapsed
    }

    fn traded(&self) -> u64 {
        self.traded
    }
}
