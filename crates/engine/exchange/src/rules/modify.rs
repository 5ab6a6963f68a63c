//! Putting a new order in the place of another.

use super::accepting::{Acceptor, Stop};
use super::entry::Incoming;
use super::whole::Whole;
use crate::limits::check;
use crate::state::{AccountShard, LiveBracket, StakeId};
use crate::{Engine, Outcome, Output};
use kestrel_book::Slot;
use kestrel_types::*;

impl Whole<'_> {
    pub(super) fn supersede(
        &mut self,
        account: AccountId,
        modify: &Modify,
        out: &mut Output,
    ) -> Result<Outcome, Stop> {
        match self.shards[account].superseded_by(account, modify) {
            Some(slot) => self.place_instead(slot, modify, out).map(|()| Outcome::Done),
            None => self.modify(account, modify, out),
        }
    }

    fn place_instead(&mut self, slot: Slot, modify: &Modify, out: &mut Output) -> Result<(), Stop> {
        let old = self.books.get(slot);
        let (account, order) = (old.account, Order { tif: old.flags.tif(), ..modify.order });
        let tag = modify.extras.tag.or(self.extras_of(slot).tag);
        let extras = OrderExtras { tag, ..modify.extras };
        let crosses = self.modify_crosses(modify)?;
        self.check_only_adds(account, modify, crosses, false)?;
        self.shard(account).check_replace(account, &order)?;
        if let Some(Trigger::Stop(level) | Trigger::TakeProfit(level)) = extras.trigger {
            self.market_row(order.market).check_price(level)?;
        }
        let tagged = tag.and_then(|tag| self.shards[account].find_tagged(account, tag));
        // One order would else have two parts in brackets.
        let has_id = |it: LiveBracket| {
            it.names(order.client_id) && (self.rules.bounds_exits() || it.names(old.client_id))
        };
        let is_free = self.find_named(account, order.client_id).is_none()
            && tagged.is_none_or(|it| it == slot)
            && !self.shards[account].brackets_of((account, order.market)).any(has_id);
        check(is_free, Reject::DuplicateClientId)?;
        let new = Incoming::new(account, StakeId(old.group), &order, &extras);
        let placed = |order_id| Event::Placed { order, order_id, extras: Some(extras.into()) };
        let incoming = &Incoming { replaces: Some(slot), ..new };
        self.enter(incoming, Some((slot, &old)), true, placed, out)?;
        out.removed_live(&old, RemoveReason::Superseded);
        self.shard_mut(account).rename_in_brackets(&old, order.client_id);
        Ok(())
    }
}

impl Engine {
    /// Gives an order's place in its bracket to an `heir`. The one is about to be cancelled, and the other placed.
    pub fn hand_bracket_on(&mut self, account: AccountId, name: &OrderRef, heir: &Order) {
        let Some(slot) = self.find_order(account, name) else { return };
        let (old, shard) = (self.books.get(slot), &self.shards[account]);
        let names_heir = |it: LiveBracket| it.names(heir.client_id);
        if (old.market, old.side) == (heir.market, heir.side)
            && shard.doom_of(&old).is_none()
            && shard.find_named(account, heir.client_id).is_none()
            && !shard.brackets_of((account, old.market)).any(names_heir)
            && self.rules.hands_brackets_on()
        {
            self.shard_mut(account).rename_in_brackets(&old, heir.client_id);
        }
    }
}

impl AccountShard {
    /// The live order in whose place a supersede puts a new one, unless it only modifies.
    #[inline(never)]
    pub(super) fn superseded_by(&self, account: AccountId, modify: &Modify) -> Option<Slot> {
        let slot = self.find_order(account, &modify.name)?;
        let (live, extras) = (&self.orders.get(slot).order(), &self.extras_of(slot));
        let hands_tag_on = matches!(modify.name, OrderRef::Tag(_)) && modify.extras.tag.is_some();
        let is_new = hands_tag_on || !modify.fits(live, extras);
        (is_new && modify.is_of_kind(live, extras)).then_some(slot)
    }
}
