//! Reads every stream from every member's own archive, at the end of a run.

use crate::{Trouble, auditor::Auditor, budget, env::Env, host::Host};
use kestrel_check::Record;
use kestrel_types::*;
use std::collections::{BTreeMap, BTreeSet};

/// The id of the query for the first stream. The closing readings have lower ones.
const FIRST_ID: u64 = 1_000;
/// The id of a query that only makes a member read a damaged block.
const DAMAGE_ID: u64 = 998;

#[derive(Default)]
pub(crate) struct Histories {
    /// Each item by its place, as the first sound replica gave it.
    items: BTreeMap<(Stream, u64), (BlockHead, StreamItem)>,
    /// The number of the last item that each member has given, or may lack.
    given: BTreeMap<(NodeId, Stream), u64>,
    /// The streams whose beginning a member lacks.
    aged: BTreeSet<(NodeId, Stream)>,
    /// The items of a member that was made to err, which no sound one had given by then.
    unmatched: BTreeMap<(NodeId, Stream), Vec<u64>>,
}

impl Histories {
    /// Takes the pages that a member has sent, and asks for the next. `ends` has each stream's last
    /// number, and the streams always in the same order. Returns whether it has given them all.
    pub fn read(
        &mut self,
        host: &Host,
        from: BlockId,
        ends: &[(Stream, u64)],
        auditor: &mut Auditor,
        env: &mut Env,
    ) -> bool {
        let (node, mut is_whole, mut firsts) = (host.id, true, None);
        for (id, &(stream, end)) in (FIRST_ID..).zip(ends) {
            let reply = auditor.watches.get_mut(&node).and_then(|watch| watch.replies.remove(&id));
            // Its records must have what is too old, and its archive all the rest.
            if reply == Some(Err(QueryError::TooOld))
                && let Ok(Some(firsts)) = firsts.get_or_insert_with(|| first_kept(host, env))
            {
                let given = self.given.entry((node, stream)).or_default();
                *given = firsts.get(&stream).map_or(end, |first| first - 1).max(*given);
                self.aged.insert((node, stream));
            }
            if let Some(Ok((_, Reply::History(page)))) = reply {
                page.into_iter().for_each(|item| self.take(node, item, env));
            }
            let after = self.given.get(&(node, stream)).copied().unwrap_or_default();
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
        // No query may have touched that block yet, and the scrub can be a minute away.
        if let Some(Err(Damaged(block))) = firsts {
            auditor.query(node, DAMAGE_ID, from, Query::BlockTime(block), env);
        }
        is_whole
    }

    fn take(&mut self, node: NodeId, item: (BlockHead, StreamItem), env: &mut Env) {
        let (stream, number) = item.1.place();
        let given = self.given.entry((node, stream)).or_default();
        if !follows(*given, number) {
            return;
        }
        // One that was made to err is asked again, until it has been put right.
        let may_err = env.weather.has(Trouble::WrongResult) && node == env.weather.erring;
        match self.items.range((stream, number)..=(stream, u64::MAX)).next() {
            Some((_, first)) if *first == item => {
                env.count("archived items compared between replicas")
            }
            // The others no longer have it.
            Some(((_, later), _)) if may_err && *later > number => {
                self.unmatched.entry((node, stream)).or_default().push(number)
            }
            _ if may_err => return,
            Some(((_, same), first)) if *same == number => {
                env.violation(format!("replica {node} archived {item:?}, not {first:?}"))
            }
            _ => _ = self.items.insert((stream, number), item),
        }
        *given = number;
    }

    /// A stream's items, if some archive gave it whole.
    fn whole(&self, stream: Stream) -> Option<impl Iterator<Item = (BlockHead, StreamItem)>> {
        let items = self.items.range((stream, 0)..=(stream, u64::MAX));
        let is_whole = |copy: &(NodeId, Stream)| {
            let mut unmatched = self.unmatched.get(copy).into_iter().flatten();
            !self.aged.contains(copy) && unmatched.all(|it| self.items.contains_key(&(stream, *it)))
        };
        self.given
            .keys()
            .any(|it| it.1 == stream && is_whole(it))
            .then(|| items.map(|it| it.1.clone()))
    }

    pub fn trades(&self, market: MarketId) -> Option<Vec<(Millis, Trade)>> {
        let trade = |(block, item): (BlockHead, _)| match item {
            StreamItem::Trade(it) => Some((block.time, it)),
            _ => None,
        };
        self.whole(Stream::Trades(market))?.map(trade).collect()
    }

    /// Has the checker and the model judge a stream, if some archive gave it whole.
    pub fn record(&self, stream: Stream, env: &mut Env) {
        for (block, item) in self.whole(stream).into_iter().flatten() {
            env.record(match item {
                StreamItem::Update(update) => Record::Update { block, update },
                StreamItem::Trade(trade) => Record::Trade { reader: 100, block, trade },
                StreamItem::Book(delta) => Record::Book { reader: 100, block, delta },
            });
        }
    }
}

/// A block that an archive must have, but that cannot be read until its replica has mended it.
struct Damaged(BlockId);

/// The first number of each stream in the blocks that an archive must have, unless it must have all.
fn first_kept(host: &Host, env: &Env) -> Result<Option<BTreeMap<Stream, u64>>, Damaged> {
    let archive = budget::open_archive(&host.disk.copy());
    let since = match env.weather.has(Trouble::Ageing) {
        true => archive.held().last().map(|run| run.start),
        false => env.restore.as_ref().and_then(|it| it.archive_from),
    };
    let Some((since, end)) = since.zip(archive.next()) else { return Ok(None) };
    let mut firsts = BTreeMap::new();
    for id in budget::each(since..end) {
        for chunk in archive.blocks(id, 0).unwrap_or_default().pop().ok_or(Damaged(id))? {
            let items = (chunk.updates.iter().flatten().map(StreamItem::Update))
                .chain(chunk.trades.iter().flatten().map(StreamItem::Trade))
                .chain(chunk.books.iter().flatten().map(StreamItem::Book));
            for (stream, number) in items.map(|item| item.place()) {
                firsts.entry(stream).or_insert(number);
            }
        }
    }
    Ok(Some(firsts))
}
