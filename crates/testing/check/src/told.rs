//! What clients were told, as JSON lines, so that outside tools can compare it with the permanent
//! records. A line has the shape of an item of `kestrelHistory`.

use crate::Record;
use kestrel_types::*;
use rustc_hash::FxHashMap;
use serde::Serialize;
use std::io::{self, Write};

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Item {
    Update(Update),
    Trade(Trade),
}

#[derive(Serialize)]
struct Line {
    block: BlockHead,
    item: Item,
    /// For each of an update's events, its native encoding in hex if it is a receipt.
    receipts: Vec<Option<String>>,
}

/// Writes trades and updates, without the events of resting orders, which are most of a history.
///
/// An update that is then empty is left out, unless it is its account's first or last: those two
/// show how much of the stream was seen.
pub(crate) struct Told<W> {
    to: W,
    /// For each account that has been seen, its latest update if that was left out.
    held_back: FxHashMap<AccountId, Option<(BlockHead, Update)>>,
}

impl<W: Write> Told<W> {
    pub fn new(to: W) -> Self {
        Self { to, held_back: FxHashMap::default() }
    }

    pub fn observe(&mut self, record: &Record) -> io::Result<()> {
        match record {
            Record::Trade { block, trade, .. } => self.write(*block, Item::Trade(*trade)),
            Record::Update { block, update } => {
                let events = update.events.iter().filter(|it| !is_of_an_order(it)).cloned();
                let update = Update { head: update.head, events: events.collect() };
                match self.held_back.get_mut(&update.head.account) {
                    Some(latest) if update.events.is_empty() => {
                        *latest = Some((*block, update));
                        Ok(())
                    }
                    _ => {
                        self.held_back.insert(update.head.account, None);
                        self.write(*block, Item::Update(update))
                    }
                }
            }
            _ => Ok(()),
        }
    }

    pub fn finish(mut self) -> io::Result<()> {
        for (block, update) in std::mem::take(&mut self.held_back).into_values().flatten() {
            self.write(block, Item::Update(update))?;
        }
        self.to.flush()
    }

    fn write(&mut self, block: BlockHead, item: Item) -> io::Result<()> {
        let encode = |event: &Event| match event {
            Event::Receipt(receipt) => Some(hex::encode(codec::encode(receipt))),
            _ => None,
        };
        let receipts = match &item {
            Item::Update(update) => update.events.iter().map(encode).collect(),
            Item::Trade(_) => vec![],
        };
        serde_json::to_writer(&mut self.to, &Line { block, item, receipts })?;
        writeln!(self.to)
    }
}

fn is_of_an_order(event: &Event) -> bool {
    use Event::*;
    matches!(
        event,
        Placed { .. }
            | Cancelled { .. }
            | Replaced { .. }
            | Gone(_)
            | Rejected { .. }
            | Declined { .. }
            | Removed { .. }
            | Triggered { .. }
            | Queued { .. }
            | Done
            | Held { .. }
    )
}
