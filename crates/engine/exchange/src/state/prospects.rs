//! What one shard's operations may do to the books during a piece, which its [fences](super::Fences) depend on.
//!
//! Whoever decodes them notes that. It errs only towards more.

use super::AccountShard;
use crate::HINT_DISTANCE;
use foldhash::HashMap;
use kestrel_book::{Hash, Resting};
use kestrel_types::*;

pub struct Prospects {
    /// One bit for each group of orders that may be removed. The largest pieces set one in thirteen.
    removals: [u64; 1 << (Self::BITS - 6)],
    /// The programs whose orders their managers may remove. They can be in any shard.
    pub programs: Vec<AccountId>,
    /// The prices of modifies and ladders. A [`crate::Foresight`] has those of places.
    stated: Vec<(MarketId, Side, Ticks)>,
    /// A replace tells neither its market nor its side.
    replaces: Vec<(AccountId, Group, Ticks)>,
    /// Where an account may get an order under a name that is not known yet.
    unnamed: Vec<(AccountId, MarketId, Side)>,
    /// Whether any of them is known to be refused if it crosses.
    pub has_refusable: bool,
}

/// Some of an account's orders.
#[derive(Clone, Copy)]
enum Group {
    Named(ClientOrderId),
    Tagged(OrderTag),
    InMarket(MarketId),
    All,
}

impl From<&OrderRef> for Group {
    #[inline(always)]
    fn from(name: &OrderRef) -> Self {
        match name {
            OrderRef::Id(id) => Self::Named(*id),
            OrderRef::Tag(tag) => Self::Tagged(**tag),
        }
    }
}

/// A place of an order that may rest, with the hashes of its names.
pub struct Placing {
    pub at: (MarketId, Side, Ticks),
    pub names: [Option<Hash>; 2],
}

impl Default for Prospects {
    fn default() -> Self {
        let (programs, stated, replaces, unnamed) = Default::default();
        Self { removals: [0; _], programs, stated, replaces, unnamed, has_refusable: false }
    }
}

impl Prospects {
    const BITS: u32 = 13;

    #[inline(always)]
    pub fn add(&mut self, account: AccountId, op: &Op) {
        match op {
            Op::Place { order, .. } => {
                self.has_refusable |= order.tif == TimeInForce::PostOnly;
                if order.client_id == ClientOrderId::TO_BE_NUMBERED {
                    self.unnamed.push((account, order.market, order.side));
                }
            }
            Op::Cancel(name) => self.add_removal(account, name.into()),
            Op::Replace { order, price, .. } => {
                self.add_removal(account, order.into());
                self.replaces.push((account, order.into(), *price));
            }
            _ => self.add_other(account, op),
        }
    }

    fn add_other(&mut self, account: AccountId, op: &Op) {
        match op {
            Op::Modify(modify) | Op::Supersede(modify) => {
                let Order { market, side, price, .. } = modify.order;
                self.add_removal(account, (&modify.name).into());
                self.stated.push((market, side, price));
                self.unnamed
                    .extend(matches!(op, Op::Supersede(_)).then_some((account, market, side)));
                self.has_refusable = true;
            }
            Op::Quote(ladder) => {
                self.add_removal(account, Group::InMarket(ladder.market));
                // A ladder whose best levels do not come first is rejected.
                for (side, levels) in [(Side::Buy, &ladder.bids), (Side::Sell, &ladder.asks)] {
                    self.stated.extend(levels.first().map(|it| (ladder.market, side, it.price)));
                    self.unnamed.push((account, ladder.market, side));
                }
                self.has_refusable = true;
            }
            Op::CancelAll { market: Some(id) } => self.add_removal(account, Group::InMarket(*id)),
            Op::Manage { program, .. } => self.programs.push(*program),
            _ if op.scope() == Scope::Account => {}
            _ => self.add_removal(account, Group::All),
        }
    }

    #[inline(always)]
    fn add_removal(&mut self, account: AccountId, group: Group) {
        let (word, bit) = Self::place_of(account, group);
        self.removals[word] |= bit;
    }

    #[inline(always)]
    fn place_of(account: AccountId, group: Group) -> (usize, u64) {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let key = match group {
            Group::Named(id) => id.0,
            Group::Tagged(tag) => (tag.0 >> 64) as u64 ^ tag.0 as u64,
            Group::InMarket(market) => !u64::from(market.0),
            Group::All => 1 << 63,
        };
        let mixed = key.wrapping_add(u64::from(account.0).wrapping_mul(ODD));
        let bit = (mixed ^ mixed >> 32).wrapping_mul(ODD) >> (64 - Self::BITS);
        (bit as usize / 64, 1 << (bit % 64))
    }

    /// Whether its own account's operations may remove a live order, which has this tag.
    pub fn may_remove(&self, order: &Resting, tag: Option<OrderTag>) -> bool {
        let groups = [Group::Named(order.client_id), Group::InMarket(order.market), Group::All];
        groups.into_iter().chain(tag.map(Group::Tagged)).any(|group| {
            let (word, bit) = Self::place_of(order.account, group);
            self.removals[word] & bit != 0
        })
    }

    /// Shows `note` the best prices at which these operations may bring orders to rest. Says whether any replace is of
    /// a post-only order that is live already.
    pub fn each_price(
        &self,
        shard: &AccountShard,
        places: impl Iterator<Item = Placing>,
        mut note: impl FnMut(MarketId, Side, Ticks),
    ) -> bool {
        // The lowest and the highest price of the replaces, by the hash of their names and by account.
        let mut by_name = HashMap::with_capacity_and_hasher(self.replaces.len(), <_>::default());
        let mut by_account = HashMap::default();
        let mut is_any_post_only = false;
        let hash = |&(account, name, _): &(AccountId, Group, Ticks)| match name {
            Group::Tagged(tag) => Hash::of_tag(account, tag),
            Group::Named(id) => Hash::of_order(account, id),
            _ => unreachable!("a replace names one order"),
        };
        for group in self.replaces.chunks(HINT_DISTANCE) {
            let by_id = group.iter().filter(|it| matches!(it.1, Group::Named(_))).map(hash);
            by_id.clone().for_each(|it| shard.orders.expect_entry(it));
            by_id.for_each(|it| _ = shard.orders.expect_order(it));
            for replace @ &(account, name, price) in group {
                let slot = match name {
                    Group::Tagged(tag) => shard.find_tagged(account, tag),
                    Group::Named(id) => shard.find_named(account, id),
                    _ => None,
                };
                if let Some(live) = slot.map(|it| shard.orders.get(it)) {
                    note(live.market, live.side, price);
                    is_any_post_only |= live.flags.tif() == TimeInForce::PostOnly;
                }
                widen(by_name.entry(hash(replace)).or_insert([price; 2]), price);
                if !self.unnamed.is_empty() {
                    widen(by_account.entry(account).or_insert([price; 2]), price);
                }
            }
        }
        for Placing { at: (market, side, price), names } in places {
            note(market, side, price);
            for prices in names.iter().flatten().filter_map(|it| by_name.get(it)) {
                prices.iter().for_each(|&price| note(market, side, price));
            }
        }
        for &(account, market, side) in &self.unnamed {
            let prices = by_account.get(&account).into_iter().flatten();
            prices.for_each(|&price| note(market, side, price));
        }
        self.stated.iter().for_each(|&(market, side, price)| note(market, side, price));
        is_any_post_only
    }
}

fn widen([low, high]: &mut [Ticks; 2], price: Ticks) {
    (*low, *high) = (price.min(*low), price.max(*high));
}
