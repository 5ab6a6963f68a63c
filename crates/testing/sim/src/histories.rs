//! Reads every stream from every member's own archive, at the end of a run.

use crate::{auditor::Auditor, env::Env};
use kestrel_check::Record;
use kestrel_types::*;
use std::collections::BTreeMap;

/// The id of the query for the first stream. The closing readings have lower ones.
const FIRST_ID: u64 = 1_000;

#[derive(Default)]
pub(crate) struct Histories {
    /// Each stream as the first sound replica gave it.
    items: BTreeMap<Stream, Vec<(BlockHead, StreamItem)>>,
    /// How many items each member has given, and the last one's number.
    given: BTreeMap<(NodeId, Stream), (usize, u64)>,
}

impl Histories {
    /// Takes the pages that a member has sent, and asks for the next. `ends` has each stream's last
    /// number, and the streams always in the same order. Returns whether it has given them all.
    pub fn read(
        &mut self,
        node: NodeId,
        from: BlockId,
        ends: &[(Stream, u64)],
        auditor: &mut Auditor,
        env: &mut Env,
    ) -> bool {
        let mut is_whole = true;
        for (id, &(stream, end)) in (FIRST_ID..).zip(ends) {
            let reply = auditor.watches.get_mut(&node).and_then(|watch| watch.replies.remove(&id));
            // Its records must have what is too old.
            let has_aged = env.weather.has(crate::Trouble::Ageing)
                || env.restore.as_ref().is_some_and(|it| it.cuts_archive);
            if reply == Some(Err(QueryError::TooOld)) && has_aged {
                self.given.entry((node, stream)).or_default().1 = u64::MAX;
            }
            if let Some(Ok((_, Reply::History(page)))) = reply {
                page.into_iter().for_each(|item| self.take(node, item, env));
            }
            let (_, after) = self.given.get(&(node, stream)).copied().unwrap_or_default();
            if after < end {
                is_whole = false;
                auditor.query(
                    node,
                    id,
                    from,
                    Query::History { stream, after, limit: PAGE_MAX },
                    env,
                );
            }
        }
        is_whole
    }

    fn take(&mut self, node: NodeId, item: (BlockHead, StreamItem), env: &mut Env) {
        let (stream, number) = item.1.place();
        let (given, known) =
            (self.given.entry((node, stream)).or_default(), self.items.entry(stream).or_default());
        if given.1 == u64::MAX || !follows(given.1, number) {
            return;
        }
        // One that was made to err is asked again, until it has been put right.
        let may_err = env.weather.has(crate::Trouble::WrongResult) && node == env.weather.erring;
        match known.get(given.0) {
            Some(first) if *first == item => env.count("archived items compared between replicas"),
            _ if may_err => return,
            Some(first) => {
                env.violation(format!("replica {node} archived {item:?}, not {first:?}"))
            }
            None => {
                if let (block, StreamItem::Trade(trade)) = item.clone() {
                    env.record(Record::Trade { reader: 100, block, trade });
                }
                known.push(item);
            }
        }
        *given = (given.0 + 1, number);
    }
}
