//! When each order id was given out, for orders that are older than the archive, and how the venue names them.
//!
//! Ids only rise, so one row a block dates them all, and an order itself carries nothing. Old rows
//! are thinned out, so that twice the age takes only [`EXACT`] / 2 more of them.

use crate::numbering::NamesRow;
use kestrel_types::record::ChangeSink;
use kestrel_types::table::{Edits, Key, Row};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// So many of the newest rows are all there. An older id is dated late by about 1 / `EXACT` of its age.
const EXACT: u64 = 1 << 15;

/// Counts the blocks that gave out any id, from 1.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Count(u64);

impl Key for Count {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.0.to_be_bytes());
    }
    fn read(bytes: &mut &[u8]) -> Option<Self> {
        SessionId::read(bytes).map(|it| Self(it.0))
    }
}

/// A block's last order id, its time, and the block.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct OrderTimeRow(OrderId, Millis, BlockId);

impl Row for OrderTimeRow {
    const TABLE: u8 = 0x05;
    type Key = Count;
}

#[derive(Default)]
pub(crate) struct OrderTimes {
    rows: BTreeMap<Count, OrderTimeRow>,
    by_id: BTreeMap<OrderId, OrderTimeRow>,
    names: Option<OrderNames>,
    edits: OrderEdits,
}

#[derive(Default)]
pub(crate) struct OrderEdits(Edits<NamesRow>, Edits<OrderTimeRow>);

impl OrderEdits {
    pub fn net(self, sink: &mut dyn ChangeSink) {
        self.0.net(sink);
        self.1.net(sink);
    }
}

impl OrderTimes {
    /// None before rules 7.
    pub fn names(&self) -> Option<OrderNames> {
        self.names
    }

    pub fn begin_naming(&mut self, names: OrderNames) {
        self.edits.0.note((), self.names.replace(names).map(NamesRow), Some(NamesRow(names)));
    }

    /// The first row also stands for all the ids of earlier rules.
    pub fn time_of(&self, order_id: OrderId) -> Option<OrderTime> {
        let time = self.by_id.range(order_id..).next()?.1.1;
        let before = self.by_id.range(..order_id).next_back();
        let (not_before, after) = before.map(|(_, it)| (it.1.min(time), it.2)).unwrap_or_default();
        Some(OrderTime { order_id, time, after, origin: (order_id, after), not_before })
    }

    pub fn end_block(&mut self, last: OrderId, head: BlockHead) {
        let (count, known) =
            self.rows.last_key_value().map_or((0, OrderId(0)), |(at, it)| (at.0, it.0));
        if last <= known {
            return;
        }
        let count = count + 1;
        self.put(Count(count), Some(OrderTimeRow(last, head.time, head.id)));
        // A row whose count ends in n zero bits lasts for `EXACT << n` more.
        if let Some(old) = count.checked_sub(EXACT << count.trailing_zeros()) {
            self.put(Count(old), None);
        }
    }

    fn put(&mut self, at: Count, row: Option<OrderTimeRow>) {
        let old = self.set(at, row);
        self.edits.1.note(at, old, row);
    }

    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        if key == [NamesRow::TABLE] {
            self.names = NamesRow::decode(key, value)?.1.map(|row| row.0);
        } else {
            let (at, row) = OrderTimeRow::decode(key, value)?;
            self.set(at, row);
        }
        Some(())
    }

    /// Sets or deletes a row without noting the change, and returns the old one.
    fn set(&mut self, at: Count, row: Option<OrderTimeRow>) -> Option<OrderTimeRow> {
        let old = self.rows.remove(&at).inspect(|old| _ = self.by_id.remove(&old.0));
        self.rows.extend(row.map(|row| (at, row)));
        self.by_id.extend(row.map(|row| (row.0, row)));
        old
    }

    pub fn take_edits(&mut self) -> OrderEdits {
        std::mem::take(&mut self.edits)
    }

    pub fn all(&self) -> OrderEdits {
        let names = self.names.iter().map(|it| ((), NamesRow(*it))).collect();
        OrderEdits(names, self.rows.iter().map(|(at, row)| (*at, *row)).collect())
    }

    pub fn bytes(&self) -> usize {
        self.rows.len() * size_of::<(Count, OrderTimeRow, OrderTimeRow)>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_are_dated_exactly_at_first_and_then_within_a_small_part_of_their_age() {
        let (mut times, blocks) = (OrderTimes::default(), 32 * EXACT);
        for block in 1..=blocks {
            let id = BlockId { number: BlockNumber(block), lane: Lane::Fast };
            times.end_block(OrderId(3 * block), BlockHead { id, time: Millis(block), count: 0 });
            times.end_block(OrderId(3 * block), BlockHead::default());
            times.take_edits();
        }
        for block in 1..=blocks {
            let OrderTime { time, after, .. } = times.time_of(OrderId(3 * block - 1)).unwrap();
            let late = time.0 - block;
            assert!(after.number.0 < block);
            assert!(late <= 2 * ((blocks - block) / EXACT), "block {block} is {late} late");
        }
        assert!(times.rows.len() as u64 <= 4 * EXACT && times.rows.len() == times.by_id.len());
    }
}
