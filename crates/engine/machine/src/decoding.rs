//! Decodes a piece of the log, and sorts its requests by shard. Any thread can do that.

use kestrel_exchange::{Foresight, Sharded};
use kestrel_types::{codec::Packed, *};
use kestrel_workers::Workers;
use std::ops::Range;

/// One thread decodes this much in about a third of a millisecond.
const BYTES_A_THREAD: usize = 64 << 10;

/// An [`Entry::Requests`], decoded.
pub struct Requests {
    pub(crate) batch: Vec<Request>,
    pub(crate) sections: Vec<Section>,
    /// The first rules that have all their operations, unless something could not be decoded.
    pub(crate) needs: Option<Rules>,
}

/// Consecutive requests.
pub(crate) struct Section {
    pub requests: Range<usize>,
    pub readied: Readied,
}

/// What has been prepared for running a section.
#[allow(clippy::large_enum_variant, reason = "there is one for each section of a piece")]
pub(crate) enum Readied {
    InTurn(Foresight),
    /// None can affect another account, and they are enough to be worth it. The machine's rules or markets may yet
    /// forbid stages.
    InStages(Box<Sorted>),
}

pub(crate) fn foresee(requests: &[Request]) -> Foresight {
    requests.iter().flat_map(|it| it.ops.iter().map(|op| (it.account, op))).collect()
}

/// The venue's own account is told of other accounts' operations, so even its cancels keep their place.
fn affects_others(request: &Request) -> bool {
    request.account == AccountId::VENUE || request.ops.iter().any(|op| op.scope() == Scope::Others)
}

/// What comes before a request in its section.
#[derive(Clone, Copy, Default)]
pub(crate) struct Start {
    pub requests: u32,
    pub ops: u32,
    pub order_ids: u32,
}

/// One shard's part of a section.
#[derive(Default)]
pub(crate) struct ShardList {
    pub requests: Vec<(AccountId, Start)>,
    pub foresight: Foresight,
}

/// A section's requests by shard.
#[derive(Default)]
pub(crate) struct Sorted {
    pub lists: Sharded<ShardList>,
    pub end: Start,
}

impl Sorted {
    pub fn new(requests: &[Request]) -> Box<Self> {
        let mut sorted = Box::<Self>::default();
        let Self { lists, end } = &mut *sorted;
        for Request { account, ops, .. } in requests {
            let list = &mut lists[*account];
            list.requests.push((*account, *end));
            for op in ops {
                list.foresight.push(*account, op);
                end.order_ids += op.order_ids() as u32;
            }
            end.requests += 1;
            end.ops += ops.len() as u32;
        }
        sorted
    }
}

impl Requests {
    /// What becomes of a request that cannot be decoded is up to the rules at its place in the log.
    /// It prepares them for a machine with these workers, who help with a large piece.
    pub fn decode(requests: &Packed<Request>, workers: &Workers) -> Self {
        let parts = (requests.bytes().len() / BYTES_A_THREAD).clamp(1, workers.threads());
        let join = |(mut batch, needs): (Vec<_>, Option<Rules>), (more, more_needs)| {
            batch.extend(more);
            (batch, needs.zip(more_needs).map(|(one, other)| one.max(other)))
        };
        let parts = workers.map(cut(requests, parts), |part| decode_part(&part));
        let (batch, needs) = parts.into_iter().reduce(join).expect("there is a part");
        Self::of(batch, needs, workers)
    }

    pub(crate) fn of(batch: Vec<Request>, needs: Option<Rules>, workers: &Workers) -> Self {
        let (mut stretches, mut end) = (Vec::<(Range<usize>, bool)>::new(), 0);
        for alike in batch.chunk_by(|one, next| affects_others(one) == affects_others(next)) {
            let ops = alike.iter().map(|it| it.ops.len()).sum();
            let is_staged = !affects_others(&alike[0]) && !workers.for_operations(ops).is_inline();
            end += alike.len();
            match stretches.last_mut() {
                Some((last, false)) if !is_staged => last.end = end,
                _ => stretches.push((end - alike.len()..end, is_staged)),
            }
        }
        let section = |(requests, is_staged): (Range<usize>, bool)| {
            let own = &batch[requests.clone()];
            let readied = match is_staged {
                true => Readied::InStages(Sorted::new(own)),
                false => Readied::InTurn(foresee(own)),
            };
            Section { requests, readied }
        };
        Self { sections: stretches.into_iter().map(section).collect(), batch, needs }
    }
}

/// Cuts between requests, into at most so many parts. Whatever is damaged is in the last.
fn cut(requests: &Packed<Request>, count: usize) -> Vec<Packed<Request>> {
    let (all, mut parts) = (requests.bytes(), Vec::with_capacity(count));
    let (mut start, mut rest) = (0, &all[..]);
    while parts.len() + 1 < count
        && let Ok((_, tail)) = codec::decode_prefix::<&[u8]>(rest)
    {
        rest = tail;
        let end = all.len() - rest.len();
        if end - start >= all.len() / count {
            parts.push(Packed::from_bytes(all.slice(start..end)));
            start = end;
        }
    }
    parts.push(Packed::from_bytes(all.slice(start..)));
    parts
}

fn decode_part(requests: &Packed<Request>) -> (Vec<Request>, Option<Rules>) {
    let (mut batch, mut needs) = (Vec::with_capacity(requests.raw().count()), Some(Rules::FIRST));
    for request in requests.requests() {
        match request {
            Ok(it) if it.id.seq > 0 && !Request::is_too_long(&it.ops) => {
                needs = needs.map(|rules| rules.max(Rules::needed_for(&it.ops)));
                batch.push(it);
            }
            Ok(_) => {}
            Err(_) => needs = None,
        }
    }
    (batch, needs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trader_who_reserves_memory_does_not_split_a_piece() {
        let reserve = Op::ReserveMemory { deployer: AccountId(2), bytes: 0 };
        let id = RequestId { key: KeyId(0), session: SessionId(1), seq: 1 };
        let batch = [Op::cancel(ClientOrderId(1)), reserve, Op::cancel(ClientOrderId(2))]
            .map(|op| Request { account: AccountId(1), id, expires: None, ops: [op].into() });
        let sections = Requests::of(batch.into(), None, &Workers::shuffled(0)).sections;
        assert!(matches!(sections[..], [Section { readied: Readied::InStages(_), .. }]));
    }
}
