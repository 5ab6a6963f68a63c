//! Old updates that wait until the answers among them are whole.
//!
//! A client takes the first message that names its request as the acknowledgement, so the whole answer must come before
//! the item. The turns that make it whole are in the same block, but a page of history may end before them.

use super::connection::Caller;
use kestrel_types::*;
use std::collections::BTreeMap;

/// An item, with the whole answer that goes before it.
pub(super) type Released = (BlockHead, StreamItem, Option<Update>);

/// One connection's, of its own account's stream.
#[derive(Debug, Default)]
pub(super) struct Withheld {
    items: Vec<(BlockHead, Update)>,
    joiner: Joiner,
    whole: BTreeMap<UpdateSeq, Update>,
}

impl Withheld {
    /// Takes a stream's next item, and adds those that can now be sent to `ready`.
    pub fn pass(
        &mut self,
        caller: Option<Caller>,
        (head, item): (BlockHead, StreamItem),
        ready: &mut Vec<Released>,
    ) {
        let (update, caller) = match (item, caller) {
            (StreamItem::Update(it), Some(own)) if it.head.account == own.account => (it, own),
            (item, _) => return ready.push((head, item, None)),
        };
        let is_own = update.cause().is_some_and(|it| caller.sent(caller.account, it.id));
        if is_own && update.is_part() {
            self.whole.extend(self.joiner.take(update.clone()).map(|it| (it.head.seq, it)));
        }
        self.items.push((head, update));
        if self.joiner.is_idle() {
            ready.extend(std::mem::take(&mut self.items).into_iter().map(|(head, update)| {
                let whole = self.whole.remove(&update.head.seq);
                (head, StreamItem::Update(update), whole)
            }));
        }
    }
}
