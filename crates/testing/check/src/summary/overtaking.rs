//! A request runs after a later one only under rules that hold whole requests, while a market holds takers.
//! Likewise, a stream tells of a trade after a later one only while single orders are held, and only before rules 7.

use crate::verdict::{Rule, Verdict};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Overtaking {
    /// The blocks in which a request that may have been held was overtaken, and what that would break.
    seen: BTreeSet<(BlockNumber, Rule)>,
    /// The blocks in which a stream told of a trade after a later one, and whether only a kept turn explains that.
    earlier_trades: BTreeSet<(BlockNumber, bool)>,
    /// By the boundary after which they were in force.
    pub rules: BTreeMap<Boundary, Rules>,
    /// Each listing and `HoldTakers` in order, if the venue's account is followed from its start.
    switches: Vec<(BlockNumber, MarketId, bool)>,
}

impl Overtaking {
    pub fn see(&mut self, block: BlockNumber, rule: Rule) {
        self.seen.insert((block, rule));
    }

    pub fn see_earlier_trade(&mut self, block: BlockNumber, kept_turn: bool) {
        self.earlier_trades.insert((block, kept_turn));
    }

    /// Takes the next event of the venue's whole stream.
    pub fn follow_venue(&mut self, block: BlockNumber, event: &Event) {
        match event {
            Event::MarketListed(market) => self.switches.push((block, *market, true)),
            Event::Administered(admin) if let Admin::HoldTakers { market, holds } = **admin => {
                self.switches.push((block, market, holds));
            }
            _ => {}
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.seen.extend(other.seen);
        self.earlier_trades.extend(other.earlier_trades);
        self.rules.extend(other.rules);
        self.switches.extend(other.switches);
        self.switches.sort_by_key(|switch| switch.0);
    }

    pub fn finish(&self, verdict: &mut Verdict) {
        for &(block, kept_turn) in &self.earlier_trades {
            let rules = self.rules_of(block);
            let is_allowed = if kept_turn { rules.keeps_turns() } else { rules.holds_orders() };
            if !(is_allowed && !rules.tells_turns_apart() && self.may_hold_takers(block)) {
                let detail =
                    format_args!("no held order of block {block} explains its fills' order");
                verdict.flag(Rule::Durable, detail);
            }
        }
        for &(block, rule) in &self.seen {
            let rules = self.rules_of(block);
            if !(rules.serves_makers() && !rules.holds_orders() && self.may_hold_takers(block)) {
                let detail =
                    format_args!("block {block} held no request, but ran some out of order");
                verdict.flag(rule, detail);
            }
        }
    }

    pub fn rules_of(&self, block: BlockNumber) -> Rules {
        let earlier = self.rules.iter().take_while(|(since, _)| since.block() < block);
        let first = if self.rules.is_empty() { Rules::NEWEST } else { Rules::FIRST };
        earlier.last().map_or(first, |(_, rules)| *rules)
    }

    fn may_hold_takers(&self, block: BlockNumber) -> bool {
        let earlier = self.switches.iter().filter(|it| it.0 < block);
        let at_its_start = BTreeMap::from_iter(earlier.map(|it| (it.1, it.2)));
        self.switches.is_empty()
            || at_its_start.values().any(|holds| *holds)
            || self.switches.iter().any(|it| it.0 == block && it.2)
    }
}
