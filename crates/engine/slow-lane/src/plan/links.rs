//! Which programs' calls have used other programs' storage.
//!
//! Chains are planned in no fixed order, so a call can be heavy after another chain's write, and end its block.
//! In the blocks after that, such programs share a chain, or each further pair would end another.

use foldhash::{HashMap, HashSet};
use kestrel_types::AccountId;

const LINKS_MAX: usize = 1 << 18;

/// Each called program, with one whose storage a plan of its call has used.
#[derive(Default)]
pub(super) struct Links(HashSet<[AccountId; 2]>);

impl Links {
    pub fn lacks(&self, link: [AccountId; 2]) -> bool {
        self.0.len() < LINKS_MAX && !self.0.contains(&link)
    }

    pub fn note(&mut self, link: [AccountId; 2]) {
        self.0.insert(link);
    }

    /// Each linked program, with one that stands for all those that it is linked to, directly or not.
    #[allow(clippy::iter_over_hash_type, reason = "no plan changes a result")]
    pub fn groups(self) -> HashMap<AccountId, AccountId> {
        let mut neighbours = HashMap::<_, Vec<_>>::default();
        for &[one, other] in &self.0 {
            neighbours.entry(one).or_default().push(other);
            neighbours.entry(other).or_default().push(one);
        }
        let mut groups = HashMap::default();
        for [first, _] in self.0 {
            let mut left = vec![first];
            while let Some(program) = left.pop() {
                groups.entry(program).or_insert(first);
                left.extend(neighbours.remove(&program).unwrap_or_default());
            }
        }
        groups
    }
}
