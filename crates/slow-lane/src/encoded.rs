//! A slow block's events, encoded while they are still in the cache, but not yet numbered.

use kestrel_types::{AccountId, Event, codec::encode_into};

/// What is known of an encoded event without decoding it.
#[derive(Clone, Copy)]
pub(crate) struct Item {
    /// Where its bytes end.
    end: usize,
    is_fill: bool,
}

/// Encoded events, in order.
#[derive(Default)]
pub(crate) struct EncodedEvents {
    bytes: Vec<u8>,
    items: Vec<(AccountId, Item)>,
}

/// One event of a sealed slow block.
pub struct EncodedEvent<'a> {
    /// Whose it is.
    pub account: AccountId,
    /// The encoded [`Event`].
    pub bytes: &'a [u8],
    /// Whether it is a fill or a receipt.
    pub is_fill_or_receipt: bool,
}

impl EncodedEvents {
    pub fn with_capacity(events: usize) -> Self {
        Self { bytes: Vec::with_capacity(24 * events), items: Vec::with_capacity(events) }
    }

    /// Moves events to the end.
    pub fn append(&mut self, events: &mut Vec<(AccountId, Event)>) {
        for (account, event) in events.iter() {
            encode_into(event, &mut self.bytes);
            let is_fill = matches!(event, Event::Filled(_));
            self.items.push((*account, Item { end: self.bytes.len(), is_fill }));
        }
        events.clear();
    }

    pub fn items(&self) -> &[(AccountId, Item)] {
        &self.items
    }

    pub fn truncate(&mut self, events: usize) {
        self.items.truncate(events);
        self.bytes.truncate(self.items.last().map_or(0, |(_, item)| item.end));
    }

    pub fn iter(&self) -> impl Iterator<Item = EncodedEvent<'_>> {
        let mut start = 0;
        self.items.iter().map(move |&(account, Item { end, is_fill })| {
            let bytes = &self.bytes[std::mem::replace(&mut start, end)..end];
            EncodedEvent { account, bytes, is_fill_or_receipt: is_fill }
        })
    }
}
