//! Advancing the state by records, through the same primitives as execution.

use super::records::{
    Key, StoredOrder, read_market, read_order, read_position, read_turns, read_venue,
    read_versioned,
};
use crate::limits::{ACCOUNTS_MAX, MARKETS_MAX, check_guards, check_size, check_spec};
use crate::state::{ALL_MARKETS, Market, StakeId, Venue};
use crate::{Engine, Foresight};
use kestrel_book::{Flags, ORDERS_MAX, Resting};
use kestrel_types::codec::decode;
use kestrel_types::record::Change;
use kestrel_types::*;

/// A record that no exchange of this version wrote. The state is then partly changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the exchange record with key {0:02x?} is damaged, or from another version")]
pub struct BadRecord(pub(super) Vec<u8>);

/// The orders that are decoded, and then applied, together.
const ORDERS_AT_ONCE: usize = 4_096;

/// An order's record, decoded and waiting for its cache lines.
struct OrderRecord<'a> {
    key: &'a [u8],
    id: OrderId,
    account: AccountId,
    client_id: ClientOrderId,
    value: Option<StoredOrder>,
}

impl Engine {
    /// Applies one boundary's changes, in key order, to the boundary before. They are journalled,
    /// so [`Self::take_changes`] then gives them with their old values.
    pub fn apply_records<'a>(
        &mut self,
        records: impl Iterator<Item = Change<'a>>,
    ) -> Result<(), BadRecord> {
        // An undone action leaves its levels noted with sizes that these records may outdate.
        self.books.note_changes(false);
        let applied = self.apply_each(records);
        self.books.note_changes(true);
        self.note_all_trust();
        // The blocks that moved these marks have told of it.
        self.block.lot_values.clear();
        self.block.trades_on_arrival = None;
        self.block.is_waterfall_due = self.venue.fund.is_behind;
        applied
    }

    fn apply_each<'a>(
        &mut self,
        records: impl Iterator<Item = Change<'a>>,
    ) -> Result<(), BadRecord> {
        // Markets change together, so that only the largest price move counts as drift.
        let mut markets = Vec::new();
        let mut orders = Vec::new();
        for (bytes, value) in records {
            let bad = || BadRecord(bytes.to_vec());
            let key = Key::read(bytes).ok_or_else(bad)?;
            if !matches!(key, Key::Market(_)) {
                self.update_markets(&mut markets);
            }
            if let Key::Order(id, account, client_id) = key {
                let value = value.map(|value| read_order(client_id, value).ok_or_else(bad));
                let value = value.transpose()?;
                orders.push(OrderRecord { key: bytes, id, account, client_id, value });
                if orders.len() == ORDERS_AT_ONCE {
                    self.apply_orders(&mut orders)?;
                }
            } else {
                self.apply_row(key, value, &mut markets).ok_or_else(bad)?;
            }
        }
        self.update_markets(&mut markets);
        self.apply_orders(&mut orders)
    }

    fn apply_row(
        &mut self,
        key: Key,
        value: Option<&[u8]>,
        markets: &mut Vec<(MarketId, Market)>,
    ) -> Option<()> {
        match key {
            Key::Venue => {
                let Venue { for_programs, turns, fund, reserves, .. } = self.venue;
                self.venue = Venue { for_programs, turns, fund, reserves, ..read_venue(value?)? };
            }
            Key::FeeTable => self.fee_table = read_versioned(value)?,
            Key::Fund => self.venue.fund = value.map(decode).transpose().ok()?.unwrap_or_default(),
            Key::ForPrograms => self.venue.for_programs = decode(value?).ok()?,
            Key::Turns => self.venue.turns = value.map_or(Some(<_>::default()), read_turns)?,
            Key::Levying => self.levying = value.map(decode).transpose().ok()?.unwrap_or_default(),
            Key::Reserves => self.venue.reserves = read_versioned(value)?,
            Key::LastClose(id) => {
                self.known_market(id).ok()?;
                self.market_mut(id).last_close = read_versioned(value)?;
            }
            Key::Stage(stage, name) => {
                read_versioned::<()>(value)?;
                self.set_stage((stage, name), value.is_some());
            }
            Key::Meter(id) => {
                self.check_account(id).ok()?;
                self.set_meter(id, decode(value?).ok()?);
            }
            Key::Guards => {
                self.guards = value.map(decode).transpose().ok()?.unwrap_or_default();
                check_guards(&self.guards).ok()?;
            }
            Key::Market(id) => {
                let market = read_market(value?)?;
                check_spec(&market.spec).and_then(|()| market.check_price(market.mark)).ok()?;
                if usize::from(id.0) == self.markets.len() && self.markets.len() < MARKETS_MAX {
                    self.add_market(market);
                } else {
                    self.known_market(id).ok()?;
                    markets.push((id, market));
                }
            }
            Key::Account(id) => {
                if id.slot() == self.account_count() as usize
                    && id.generation() >= self.account_ids.generation()
                    && (id.slot() < ACCOUNTS_MAX || self.is_fund(id))
                {
                    self.add_account_in(id.generation());
                }
                self.check_account(id).ok()?;
                self.set_account(id, decode(value?).ok()?);
            }
            Key::Position((account, market)) => {
                let id = self.checked_stake(account, market)?;
                self.set_position(id, value.map_or(Some(<_>::default()), read_position)?);
            }
            Key::Note(letter, key) => {
                match key {
                    (account, ALL_MARKETS) if letter.is_some() => {
                        self.check_account(account).ok()?
                    }
                    (account, market) => _ = self.checked_stake(account, market)?,
                }
                let doomed = self.doomed_lots(key);
                self.table_for(key.0, letter)?.load(key, value)?;
                if letter == crate::state::Controls::LETTER {
                    self.controls.note_row(key.0);
                }
                self.discount_doomed(key, doomed);
                self.note_protections(key.0);
                self.shards[key].review_brackets_later(key);
                self.note_fee_tier(key.0);
            }
            Key::Order(..) => unreachable!("orders are applied apart"),
        }
        Some(())
    }

    fn checked_stake(&mut self, account: AccountId, market: MarketId) -> Option<StakeId> {
        self.check_account(account).and(self.known_market(market)).ok()?;
        Some(self.stake_id(account, market))
    }

    #[inline]
    fn update_markets(&mut self, updates: &mut Vec<(MarketId, Market)>) {
        if updates.is_empty() {
            return;
        }
        self.revalue(|markets| {
            for (id, new) in updates.drain(..) {
                let market = markets.market(id);
                let Market { open_interest, holders, last_close, .. } = *market;
                *market = Market { open_interest, holders, last_close, ..new };
            }
        });
    }

    fn apply_orders(&mut self, records: &mut Vec<OrderRecord>) -> Result<(), BadRecord> {
        let mut foresight = Foresight::default();
        for OrderRecord { account, client_id, value, .. } in &*records {
            foresight.push(*account, &value.map_or(Op::cancel(*client_id), |it| Op::place(it.0)));
        }
        let mut ahead = foresight.start();
        records.drain(..).try_for_each(|record| {
            self.look_ahead(&mut ahead);
            self.apply_order(&record).ok_or_else(|| BadRecord(record.key.to_vec()))
        })
    }

    /// New orders have the highest ids and come last, so appending keeps every queue in order.
    fn apply_order(&mut self, record: &OrderRecord) -> Option<()> {
        let live = self.find_named(record.account, record.client_id);
        let same = live.filter(|&slot| self.books.get(slot).id == record.id);
        let Some((order, origin, filled, extras)) = &record.value else {
            // Merged changes may delete an order that came and went within them.
            if let Some(slot) = same {
                self.remove_order(slot);
            }
            return Some(());
        };
        check_size(order.lots).ok()?;
        if live.is_some() {
            self.restate_order(same?, order.lots, *filled);
        } else {
            let stake = self.checked_stake(record.account, order.market)?;
            (self.order_count < ORDERS_MAX).then_some(())?;
            let flags = Flags::new(order, extras);
            let resting = Resting::new(record.id, record.account, stake.0, order, flags);
            self.add_order(
                Resting { origin: origin.unwrap_or(record.id), filled: *filled, ..resting },
                extras,
            );
        }
        Some(())
    }
}
