//! What can be judged only across observers: blocks, trades, calls, hashes, money and outages.
//!
//! Each part keeps a bounded window of what was seen, compares a new sighting with the earlier
//! ones at once, and judges an item's order and completeness as it leaves the window.
//!
//! The windows hold the last 2,000,000 trades, 1,000,000 calls and 3,000 blocks. A sighting that comes later is not
//! compared.

mod blocks;
mod calls;
mod clock;
mod hashes;
mod majority;
mod money;
mod overtaking;
mod trades;

use crate::verdict::{Verdict, require};
use kestrel_types::*;
use serde::{Deserialize, Serialize};

/// What one or more checkers gathered. Summaries can be sent and merged in any order.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub(crate) verdict: Verdict,
    pub(crate) blocks: blocks::Blocks,
    pub(crate) trades: trades::Trades,
    pub(crate) calls: calls::Calls,
    pub(crate) clock: clock::Clock,
    pub(crate) hashes: hashes::Hashes,
    pub(crate) majority: majority::Majority,
    pub(crate) money: money::Money,
    pub(crate) overtaking: overtaking::Overtaking,
    /// The blocks that told of a proposal whose end had moved back.
    pub(crate) with_moved_ends: std::collections::BTreeSet<BlockNumber>,
}

impl Summary {
    /// Adds another summary, and compares what the two have both seen.
    pub fn merge(&mut self, other: Self) {
        self.verdict.merge(other.verdict);
        self.blocks.merge(other.blocks, &mut self.verdict);
        self.trades.merge(other.trades, &mut self.verdict);
        self.calls.merge(other.calls, &mut self.verdict);
        self.hashes.merge(other.hashes, &mut self.verdict);
        self.clock.merge(other.clock);
        self.majority.merge(other.majority);
        self.money.merge(other.money);
        self.overtaking.merge(other.overtaking);
        self.with_moved_ends.extend(other.with_moved_ends);
        self.trim();
    }

    /// The violations found so far.
    pub fn violations(&self) -> &[crate::Violation] {
        &self.verdict.violations
    }

    /// Judges whatever is left, once every checker's last summary is merged.
    pub fn finish(mut self) -> Verdict {
        let verdict = &mut self.verdict;
        self.trades.retire(0, &self.blocks, verdict);
        for block in &self.trades.with_hidden_fills {
            let may_hide = self.overtaking.rules_of(*block).hides_granted_fills();
            require!(verdict, Atomic, may_hide, "no committed call made a trade of block {block}");
        }
        for block in &self.with_moved_ends {
            let may_move = self.overtaking.rules_of(*block).moves_every_deadline();
            require!(verdict, AtMostOnce, may_move, "a proposal's end had moved by block {block}");
        }
        self.calls.finish(&mut self.overtaking, verdict);
        self.overtaking.finish(verdict);
        self.blocks.retire(0, verdict);
        self.hashes.finish(verdict);
        self.clock.finish(verdict);
        self.majority.finish(verdict);
        self.money.finish(verdict);
        self.verdict
    }

    pub(crate) fn trim(&mut self) {
        self.trades.trim(&self.blocks, &mut self.verdict);
        self.calls.trim(&mut self.overtaking, &mut self.verdict);
        self.blocks.trim(&mut self.verdict);
    }

    pub(crate) fn acknowledged(&mut self, sent: Millis, at: Millis, block: BlockHead) {
        self.majority.acknowledged(sent, at);
        self.clock.acknowledged(sent, at, block);
    }

    pub(crate) fn receipt(&mut self, sender: AccountId, block: BlockHead, receipt: &Receipt) {
        let (verdict, call) = (&mut self.verdict, receipt.call);
        self.calls.settled(sender, receipt, block.id, verdict);
        self.blocks.receipt(block.id, sender, receipt);
        require!(
            verdict,
            Atomic,
            receipt.outcome.is_ok() || (receipt.fills.is_empty() && receipt.events.is_empty()),
            "call {call} reverted, but left fills or events"
        );
        for (account, fill) in &receipt.fills {
            self.trades.fill(block.id, *account, fill, true, verdict);
        }
    }
}

/// Encodes a map as a list of pairs, so that formats whose keys must be text can carry it too.
mod pairs {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use std::collections::BTreeMap;

    pub fn serialize<K: Serialize, V: Serialize, S: Serializer>(
        map: &BTreeMap<K, V>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        to.collect_seq(map)
    }

    pub fn deserialize<'a, K: Deserialize<'a> + Ord, V: Deserialize<'a>, D: Deserializer<'a>>(
        from: D,
    ) -> Result<BTreeMap<K, V>, D::Error> {
        Ok(Vec::<(K, V)>::deserialize(from)?.into_iter().collect())
    }
}
