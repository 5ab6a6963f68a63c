//! A trade looks the same to its buyer, its seller, the feed and the call that made it.

use super::blocks::Blocks;
use crate::verdict::{Verdict, require};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Trades in the window, in about 100 bytes each.
const WINDOW: usize = 2_000_000;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Trades {
    markets: BTreeMap<MarketId, Market>,
    len: usize,
    /// The slow blocks with a trade that only a lasting grant explains. The rules are known only at the end.
    pub with_hidden_fills: BTreeSet<BlockNumber>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Market {
    trades: BTreeMap<TradeSeq, Seen>,
    /// The last trade that some summary has dropped, with whatever it knew.
    retired: TradeSeq,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Seen {
    block: BlockId,
    price: Ticks,
    lots: Lots,
    taker_side: Option<Side>,
    /// The buyer and the seller.
    parties: [Option<AccountId>; 2],
    in_receipt: bool,
}

impl Trades {
    pub fn public(&mut self, block: BlockId, trade: &Trade, verdict: &mut Verdict) {
        let Trade { market, seq, price, lots, taker_side } = *trade;
        let taker_side = Some(taker_side);
        let seen = Seen { block, price, lots, taker_side, parties: [None; 2], in_receipt: false };
        self.see(market, seq, seen, verdict);
    }

    pub fn fill(
        &mut self,
        block: BlockId,
        account: AccountId,
        fill: &Fill,
        in_receipt: bool,
        verdict: &mut Verdict,
    ) {
        let taker_side = match fill.kind {
            FillKind::Maker | FillKind::Takeover => Some(fill.side.opposite()),
            FillKind::Taker => Some(fill.side),
            FillKind::Liquidated
            | FillKind::TakenOver
            | FillKind::Deleveraged
            | FillKind::Settled => None,
        };
        let parties = [Side::Buy, Side::Sell].map(|side| (side == fill.side).then_some(account));
        let Fill { market, trade, price, lots, .. } = *fill;
        self.see(
            market,
            trade,
            Seen { block, price, lots, taker_side, parties, in_receipt },
            verdict,
        );
    }

    pub fn merge(&mut self, other: Self, verdict: &mut Verdict) {
        self.with_hidden_fills.extend(other.with_hidden_fills);
        for (id, theirs) in other.markets {
            let market = self.markets.entry(id).or_default();
            market.retired = market.retired.max(theirs.retired);
            theirs.trades.into_iter().for_each(|(seq, seen)| self.see(id, seq, seen, verdict));
        }
    }

    pub fn trim(&mut self, blocks: &Blocks, verdict: &mut Verdict) {
        if self.len > WINDOW {
            self.retire(90, blocks, verdict);
        }
    }

    /// Judges and drops all but the newest `percent` of each market's trades.
    pub fn retire(&mut self, percent: usize, blocks: &Blocks, verdict: &mut Verdict) {
        for (id, market) in &mut self.markets {
            let keep = market.trades.len() * percent / 100;
            while market.trades.len() > keep
                && let Some((seq, seen)) = market.trades.pop_first()
            {
                self.len -= 1;
                if let Some((later, next)) = market.trades.first_key_value() {
                    require!(
                        verdict,
                        StreamOrder,
                        seen.block <= next.block,
                        "market {id}: trade {later} is in an earlier block than trade {seq}"
                    );
                }
                if seq <= market.retired {
                    continue;
                }
                market.retired = seq;
                verdict.coverage.trades += 1;
                let both = seen.parties.iter().all(Option::is_some);
                verdict.coverage.trades_seen_from_both_sides += u64::from(both);
                if !seen.in_receipt && blocks.has_all_receipts(seen.block) {
                    let is_granted = blocks.may_hide(seen.block, (*id, seq));
                    self.with_hidden_fills.extend(is_granted.then_some(seen.block.number));
                    require!(
                        verdict,
                        Atomic,
                        is_granted,
                        "market {id}: no committed call made trade {seq}, {seen:?}"
                    );
                }
            }
        }
    }

    fn see(&mut self, market: MarketId, seq: TradeSeq, new: Seen, verdict: &mut Verdict) {
        let seen = self.markets.entry(market).or_default().trades.entry(seq).or_insert_with(|| {
            self.len += 1;
            new
        });
        require!(
            verdict,
            Agreement,
            (seen.block, seen.price, seen.lots) == (new.block, new.price, new.lots)
                && compatible(seen.taker_side, new.taker_side)
                && (0..2).all(|side| compatible(seen.parties[side], new.parties[side])),
            "market {market}: trade {seq} was seen as {seen:?} and as {new:?}"
        );
        seen.taker_side = seen.taker_side.or(new.taker_side);
        seen.parties = [0, 1].map(|side| seen.parties[side].or(new.parties[side]));
        seen.in_receipt |= new.in_receipt;
    }
}

fn compatible<T: PartialEq>(a: Option<T>, b: Option<T>) -> bool {
    a.zip(b).is_none_or(|(a, b)| a == b)
}
