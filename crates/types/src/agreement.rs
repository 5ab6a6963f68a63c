//! When replicas agree. Replicas, gateways and the console all go by this one rule.

use crate::NodeId;

/// The claim that the replicas agree on: that of the cluster's only voter, or else one that at
/// least two make, and more than make any other. A replica counts once, however often it spoke.
pub fn agreed<T>(
    claims: &[(NodeId, T)],
    sole_voter: Option<NodeId>,
    same: impl Fn(&T, &T) -> bool,
) -> Option<&T> {
    if let Some((_, word)) = claims.iter().rfind(|(node, _)| Some(*node) == sole_voter) {
        return Some(word);
    }
    let seconders = |(node, claim): &(NodeId, T)| {
        let others = claims.iter().filter(|(other, it)| other != node && same(claim, it));
        others.map(|(other, _)| other).collect::<std::collections::BTreeSet<_>>().len()
    };
    let ranked: Vec<_> = claims.iter().map(|it| (seconders(it), &it.1)).collect();
    let most = ranked.iter().map(|it| it.0).max().filter(|most| *most > 0)?;
    let mut best = ranked.into_iter().filter(|it| it.0 == most).map(|it| it.1);
    best.next().filter(|first| best.all(|other| same(first, other)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(claims: &[(u64, char)], sole_voter: Option<u64>) -> Option<char> {
        let claims: Vec<_> = claims.iter().map(|(node, claim)| (NodeId(*node), *claim)).collect();
        agreed(&claims, sole_voter.map(NodeId), char::eq).copied()
    }

    #[test]
    fn a_claim_needs_a_second_replica_and_more_than_any_other() {
        let of = |claims: &str| verdict(&Vec::from_iter((1..).zip(claims.chars())), None);
        assert_eq!(["aa", "baa", "abacd", "bbaaa"].map(of), [Some('a'); 4]);
        assert_eq!(["", "a", "ab", "abab", "aabbc"].map(of), [None; 5]);
    }

    #[test]
    fn only_a_sole_voter_is_its_own_witness() {
        assert_eq!(verdict(&[(1, 'a'), (1, 'a')], None), None);
        assert_eq!(verdict(&[(1, 'a'), (2, 'b'), (3, 'b')], Some(1)), Some('a'));
        assert_eq!(verdict(&[(2, 'b')], Some(1)), None);
    }
}
