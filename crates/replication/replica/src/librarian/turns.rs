//! A queue in which the customer goes next that has had the least time.

use kestrel_types::AccountId;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

pub(super) struct Turns<T> {
    /// What each customer waits with, and the time that it has had. One that was away has had as much as `level`.
    lines: BTreeMap<AccountId, (Duration, VecDeque<T>)>,
    /// All of those, by that time. An empty line stays until the others have had as much.
    order: BTreeSet<(Duration, AccountId)>,
    /// What the last customer had had when its turn came.
    level: Duration,
    len: usize,
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        Self { lines: BTreeMap::new(), order: BTreeSet::new(), level: Duration::ZERO, len: 0 }
    }
}

impl<T> Turns<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, customer: AccountId, item: T) {
        let (used, line) = self.lines.entry(customer).or_insert((self.level, VecDeque::new()));
        self.order.insert((*used, customer));
        line.push_back(item);
        self.len += 1;
    }

    pub fn pop(&mut self) -> Option<T> {
        self.len = self.len.checked_sub(1)?;
        loop {
            let &(used, customer) = self.order.first()?;
            self.level = used;
            if let Some(item) = self.lines.get_mut(&customer)?.1.pop_front() {
                return Some(item);
            }
            self.order.pop_first();
            self.lines.remove(&customer);
        }
    }

    /// Counts the time of the item that was popped last. A turn that seems to have taken none counts too.
    pub fn charge(&mut self, customer: AccountId, took: Duration) {
        let Some((used, _)) = self.lines.get_mut(&customer) else { return };
        self.order.remove(&(*used, customer));
        *used += took.max(Duration::from_micros(1));
        self.order.insert((*used, customer));
    }
}
