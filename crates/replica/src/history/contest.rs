//! Keeps a log's last entries from giving a number to somebody else than the abandoned history did.
//!
//! Those entries run again in the new history, although the cluster may have replaced them. A request
//! among them may draw an account's, a market's or a key's number only if it made the abandoned history's
//! next draw of that series too, in the same block, or if no further draw is known.

use kestrel_log::Body;
use kestrel_types::*;
use std::collections::BTreeSet;

/// Takes the other such requests out of the entries that follow `block`, and gives them.
pub(super) fn leave_out(
    entries: &mut [Body],
    mut block: BlockNumber,
    mut draws: BTreeSet<Draw>,
) -> Vec<Request> {
    // Calls settle only once their boundary's close is committed.
    let settles = |it: &Body| matches!(it, Body::Venue(Entry::Seal { calls: 1.., .. }));
    let (sure, mut left_out) = (entries.iter().rposition(settles), Vec::new());
    for (at, entry) in entries.iter_mut().enumerate() {
        match entry {
            Body::Venue(Entry::Close { block: closed, .. }) => block = *closed,
            Body::Venue(Entry::Requests(run)) => {
                let (open, before) = (BlockNumber(block.0 + 1), left_out.len());
                let mut kept = Vec::new();
                for request in run.iter().flatten() {
                    let runs = take_draws(&mut draws, &request, open) || Some(at) < sure;
                    if runs { &mut kept } else { &mut left_out }.push(request);
                }
                if left_out.len() > before {
                    *run = kept.iter().collect();
                }
            }
            _ => {}
        }
    }
    left_out
}

/// Whether the next draw of each series that a request draws from is its own. If so, those are used up.
fn take_draws(draws: &mut BTreeSet<Draw>, request: &Request, block: BlockNumber) -> bool {
    let series = request.ops.iter().filter_map(|op| Series::of(request.account, op));
    let next = |series| draws.range(Draw::first(series)..).next().filter(|it| it.series == series);
    let next = Vec::from_iter(series.filter_map(next).copied());
    let are_own = next.iter().all(|it| (it.block, it.request) == (block, Some(request.id)));
    if are_own {
        next.iter().for_each(|it| _ = draws.remove(it));
    }
    are_own
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request(seq: u64, account: u32, op: Op) -> Request {
        let id = RequestId { key: KeyId(0), session: SessionId(1), seq };
        Request { account: AccountId(account), id, expires: None, ops: [op].into() }
    }

    /// The requests that are left out of blocks 10 and 11, given the draws of (series, block, request).
    fn left_out(calls: u32, draws: &[(Series, u64, u64)]) -> Vec<u64> {
        let key = PublicKey::Address([1; 20]);
        let open = || Op::Admin(Admin::OpenAccount { owners: vec![key], deposit: Atoms(1) }.into());
        let add = Op::AddKey(KeyGrant { key, role: Role::Owner }.into());
        let first = [request(1, 0, open()), request(2, 7, Op::RevokeKey(KeyId(1)))];
        let second = [request(3, 0, open()), request(4, 7, add)];
        let mut entries = [
            Entry::Requests(first.iter().collect()),
            Entry::Close { block: BlockNumber(10), time: Millis(1) },
            Entry::Seal { boundary: Boundary(1), calls },
            Entry::Requests(second.iter().collect()),
        ]
        .map(Body::Venue);
        let draws = (0..).zip(draws).map(|(update, &(series, block, seq))| Draw {
            series,
            block: BlockNumber(block),
            update: UpdateSeq(update),
            request: Some(request(seq, 0, open()).id),
        });
        let left_out = leave_out(&mut entries, BlockNumber(9), draws.collect());
        let count = |it: &Body| match it {
            Body::Venue(Entry::Requests(run)) => run.iter().count(),
            _ => 0,
        };
        assert_eq!(entries.iter().map(count).sum::<usize>() + left_out.len(), 4);
        left_out.iter().map(|it| it.id.seq).collect()
    }

    #[test]
    fn a_request_draws_a_number_only_if_no_other_is_known_to_have_had_it() {
        use Series::*;
        assert_eq!(left_out(0, &[]), [0; 0]);
        assert_eq!(left_out(0, &[(Markets, 10, 9), (Keys(AccountId(8)), 10, 9)]), [0; 0]);
        assert_eq!(left_out(0, &[(Accounts, 10, 1)]), [0; 0]);
        assert_eq!(left_out(0, &[(Accounts, 10, 1), (Accounts, 11, 3), (Accounts, 12, 9)]), [0; 0]);
        assert_eq!(left_out(0, &[(Accounts, 10, 1), (Accounts, 90, 9)]), [3]);
        assert_eq!(left_out(0, &[(Accounts, 10, 9), (Accounts, 10, 1)]), [1, 3]);
        assert_eq!(left_out(0, &[(Accounts, 40, 1)]), [1, 3]);
        assert_eq!(left_out(0, &[(Keys(AccountId(7)), 11, 9)]), [4]);
        assert_eq!(left_out(1, &[(Accounts, 90, 9)]), [3]);
    }
}
