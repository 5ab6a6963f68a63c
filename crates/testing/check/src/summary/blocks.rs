//! Everyone sees the same blocks, and no two requests claim one place in the log.

use crate::verdict::{Verdict, require};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Blocks in the window: about five minutes.
const WINDOW: usize = 3_000;
/// Places in one block that are checked for a second claim.
const PLACES_MAX: u32 = 1 << 22;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Blocks {
    #[serde(with = "super::pairs")]
    seen: BTreeMap<BlockId, Seen>,
    pub may_step_back: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Seen {
    head: BlockHead,
    /// A bit for each place in the block whose request was answered.
    places: Vec<u64>,
    receipts: u32,
    /// Each program with a call that committed, and up to two of those calls' senders.
    committed: BTreeSet<(AccountId, AccountId)>,
    /// Each trade that a lasting grant allowed, with its taker and that grant's program.
    granted: BTreeSet<((MarketId, TradeSeq), AccountId, AccountId)>,
}

fn paired_with(
    pairs: &BTreeSet<(AccountId, AccountId)>,
    first: AccountId,
) -> impl Iterator<Item = AccountId> {
    pairs.range((first, AccountId(0))..=(first, AccountId(u32::MAX))).map(|it| it.1)
}

impl Blocks {
    pub fn see(&mut self, head: BlockHead, ordinal: Option<u32>, verdict: &mut Verdict) {
        let seen = self.entry(head, verdict);
        let Some(place) = ordinal else { return };
        let exists = head.id.lane == Lane::Fast && place < head.count;
        require!(verdict, Agreement, exists, "{head:?} has no request {place}");
        if place < PLACES_MAX {
            seen.claim(place as usize / 64, 1 << (place % 64), verdict);
        }
    }

    pub fn receipt(&mut self, block: BlockId, sender: AccountId, receipt: &Receipt) {
        let Some(seen) = self.seen.get_mut(&block) else { return };
        seen.receipts += 1;
        if let Some(program) = receipt.program.filter(|_| receipt.outcome.is_ok())
            && paired_with(&seen.committed, program).count() < 2
        {
            seen.committed.insert((program, sender));
        }
    }

    /// Takes a taker's fill in a slow block, and the lasting grants that it has given.
    pub fn took(
        &mut self,
        block: BlockHead,
        taker: AccountId,
        fill: &Fill,
        grants: &BTreeMap<AccountId, LastingGrant>,
    ) {
        let Some(seen) = self.seen.get_mut(&block.id) else { return };
        let has_room = |it: &GrantedLots| {
            it.market == fill.market
                && fill.lots <= if fill.side == Side::Buy { it.buy } else { it.sell }
        };
        let allowing = grants
            .iter()
            .filter(|(_, it)| block.time <= it.until && it.markets.iter().any(has_room));
        seen.granted
            .extend(allowing.map(|(program, _)| ((fill.market, fill.trade), taker, *program)));
    }

    /// A receipt leaves out the fills under a lasting grant of any account but its sender.
    pub fn may_hide(&self, block: BlockId, trade: (MarketId, TradeSeq)) -> bool {
        let Some(seen) = self.seen.get(&block) else { return false };
        let from = seen.granted.range((trade, AccountId(0), AccountId(0))..);
        from.take_while(|it| it.0 == trade).any(|&(_, taker, program)| {
            paired_with(&seen.committed, program).any(|sender| sender != taker)
        })
    }

    /// Whether this is a slow block of which every receipt was seen.
    pub fn has_all_receipts(&self, block: BlockId) -> bool {
        block.lane == Lane::Slow
            && self.seen.get(&block).is_some_and(|seen| seen.receipts == seen.head.count)
    }

    pub fn merge(&mut self, other: Self, verdict: &mut Verdict) {
        self.may_step_back |= other.may_step_back;
        for theirs in other.seen.into_values() {
            let seen = self.entry(theirs.head, verdict);
            seen.receipts += theirs.receipts;
            seen.committed.extend(theirs.committed);
            seen.granted.extend(theirs.granted);
            for (word, bits) in theirs.places.into_iter().enumerate() {
                seen.claim(word, bits, verdict);
            }
        }
    }

    pub fn trim(&mut self, verdict: &mut Verdict) {
        self.retire(WINDOW, verdict);
    }

    pub fn retire(&mut self, keep: usize, verdict: &mut Verdict) {
        while self.seen.len() > keep
            && let Some((_, Seen { head, receipts, .. })) = self.seen.pop_first()
        {
            require!(
                verdict,
                CallOrder,
                receipts <= head.count,
                "{head:?} has {receipts} receipts"
            );
            if let Some((_, Seen { head: next, .. })) = self.seen.first_key_value() {
                let in_order = head.time <= next.time || self.may_step_back;
                require!(verdict, StreamOrder, in_order, "{next:?} follows {head:?}");
            }
        }
    }

    fn entry(&mut self, head: BlockHead, verdict: &mut Verdict) -> &mut Seen {
        let seen = self.seen.entry(head.id).or_insert_with(|| Seen { head, ..Seen::default() });
        require!(
            verdict,
            Agreement,
            seen.head == head,
            "{head:?} was also seen as {:?}",
            seen.head
        );
        seen
    }
}

impl Seen {
    fn claim(&mut self, word: usize, bits: u64, verdict: &mut Verdict) {
        if self.places.len() <= word {
            self.places.resize(word + 1, 0);
        }
        let twice = self.places[word] & bits;
        require!(
            verdict,
            Agreement,
            twice == 0,
            "two requests were told that they are number {} of {:?}",
            word * 64 + twice.trailing_zeros() as usize,
            self.head.id
        );
        self.places[word] |= bits;
    }
}
