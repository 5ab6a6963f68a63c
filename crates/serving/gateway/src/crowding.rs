//! Which native connections give way when the gateway's open files run short.
//!
//! A *holder* is a customer, or all who have not logged on with a key. Only one with over a quarter of
//! the files loses any, so no stranger can push out the makers behind a firewall.

use kestrel_types::AccountId;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

/// One shortage closes this part of a holder's excess, which may well be enough.
const EXCESS_DIVISOR: usize = 8;

/// The network that a connection came from, and when.
pub(crate) type Origin = (IpAddr, Duration);

/// Those to close, if a holder may keep so many: the newest, of the networks from which it has most.
pub(crate) fn excess<T>(
    connections: impl Iterator<Item = (T, Option<AccountId>, Origin)>,
    kept: usize,
) -> Vec<T> {
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    for (conn, holder, origin) in connections {
        holders.entry(holder).or_default().push((0, origin, conn));
    }
    let mut closed = Vec::new();
    for mut own in holders.into_values().filter(|it| it.len() > kept) {
        own.sort_unstable_by_key(|(_, origin, _)| *origin);
        for network in own.chunk_by_mut(|(_, one, _), (_, next, _)| one.0 == next.0) {
            network.iter_mut().zip(0..).for_each(|((rank, ..), at)| *rank = at);
        }
        own.sort_unstable_by_key(|(rank, (_, since), _)| (*rank, *since));
        let count = (own.len() - kept).div_ceil(EXCESS_DIVISOR);
        closed.extend(own.into_iter().rev().take(count).map(|(.., conn)| conn));
    }
    closed
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each group has a count, a customer and a host. Connections are numbered as they come.
    fn closed(groups: &[(usize, Option<u32>, u8)]) -> Vec<u64> {
        let all = groups.iter().flat_map(|it| std::iter::repeat_n(it, it.0)).zip(1..);
        let connection = |(&(_, customer, host), at): (&(_, Option<u32>, u8), u64)| {
            (at, customer.map(AccountId), ([10, 0, 0, host].into(), Duration::from_secs(at)))
        };
        excess(all.map(connection), 10)
    }

    #[test]
    fn only_a_holder_of_too_many_gives_way_and_where_it_has_most() {
        assert_eq!(closed(&[(20, None, 1), (2, None, 2), (3, Some(1), 1)]), [20, 19]);
        assert_eq!(closed(&[(11, Some(1), 1), (10, Some(2), 1), (10, None, 1)]), [11]);
        let firewall = Vec::from_iter((1..100).map(|it| (1, Some(it), 1)));
        assert!(closed(&firewall).is_empty());
        assert_eq!(closed(&Vec::from_iter((1..=12).map(|it| (1, None, it)))), [12]);
    }
}
