//! Loading the state from records, and advancing it by them, through the same primitives as execution.

use super::orders::Purpose;
use super::records::{
    Key, is_order, read_market, read_position, read_turns, read_venue, read_versioned,
};
use crate::Engine;
use crate::limits::{ACCOUNTS_MAX, MARKETS_MAX, check_guards, check_spec};
use crate::state::{ALL_MARKETS, Controls, Firms, Market, StakeId, Venue};
use kestrel_types::codec::decode;
use kestrel_types::record::Change;
use kestrel_types::*;

/// A record that no exchange of this version wrote. The state is then partly changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the exchange record with key {0:02x?} is damaged, or from another version")]
pub struct BadRecord(pub(super) Vec<u8>);

/// A load drops its journal after so many rows.
const ROWS_A_JOURNAL: usize = 1_024;

impl Engine {
    /// Applies one boundary's changes, in key order, to the boundary before. They are journalled,
    /// so [`Self::take_changes`] then gives them with their old values.
    pub fn apply_records<'a>(
        &mut self,
        records: impl Iterator<Item = Change<'a>> + Send,
    ) -> Result<(), BadRecord> {
        let mut records = records.peekable();
        self.apply_unnoted(|this| {
            this.apply_rows(std::iter::from_fn(|| records.next_if(|(key, _)| !is_order(key))))?;
            this.apply_orders(records, OrderId(0), Purpose::Advance).map(drop)
        })
    }

    /// Loads one piece of a checkpoint, in key order, into an exchange that holds only the pieces
    /// before it. Nothing is journalled: take a new view afterwards.
    pub fn load_records<'a>(
        &mut self,
        records: impl Iterator<Item = Change<'a>> + Send,
    ) -> Result<(), BadRecord> {
        let mut records = records.peekable();
        while records.peek().is_some_and(|(key, _)| !is_order(key)) {
            let rows = std::iter::from_fn(|| records.next_if(|(key, _)| !is_order(key)));
            self.apply_unnoted(|this| this.apply_rows(rows.take(ROWS_A_JOURNAL)))?;
            self.seal_journal();
        }
        self.books.note_changes(false);
        self.newest_loaded = self.apply_orders(records, self.newest_loaded, Purpose::Load)?;
        self.books.note_changes(true);
        self.seal_journal();
        self.sealed = self.small_tables();
        Ok(())
    }

    /// Changes the state in a way that no block tells of.
    fn apply_unnoted(
        &mut self,
        apply: impl FnOnce(&mut Self) -> Result<(), BadRecord>,
    ) -> Result<(), BadRecord> {
        // An undone action leaves its levels noted with sizes that these records may outdate.
        self.books.note_changes(false);
        let applied = apply(self);
        self.books.note_changes(true);
        self.note_all_trust();
        // The blocks that moved these marks have told of it.
        self.block.lot_values.clear();
        self.block.trades_on_arrival = None;
        self.block.is_waterfall_due = self.venue.fund.is_behind;
        applied
    }

    fn apply_rows<'a>(
        &mut self,
        records: impl Iterator<Item = Change<'a>>,
    ) -> Result<(), BadRecord> {
        // Markets change together, so that only the largest price move counts as drift.
        let mut markets = Vec::new();
        for (bytes, value) in records {
            let bad = || BadRecord(bytes.to_vec());
            let key = Key::read(bytes).ok_or_else(bad)?;
            if !matches!(key, Key::Market(_)) {
                self.update_markets(&mut markets);
            }
            self.apply_row(key, value, &mut markets).ok_or_else(bad)?;
        }
        self.update_markets(&mut markets);
        Ok(())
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
                if [Controls::LETTER, Firms::LETTER].contains(&letter) {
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
}
