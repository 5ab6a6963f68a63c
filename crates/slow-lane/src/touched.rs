//! Finds one account's items in a log that grows and is cut back.

use foldhash::HashMap;
use kestrel_types::AccountId;

/// An index that is built only when asked, since most blocks' calls read no account.
#[derive(Default)]
pub(crate) struct AccountIndex {
    /// Whose each indexed item is.
    owners: Vec<AccountId>,
    places: HashMap<AccountId, Vec<usize>>,
}

impl AccountIndex {
    /// Where in `log` the account's items are, in order.
    pub fn find<T>(&mut self, log: &[(AccountId, T)], account: AccountId) -> &[usize] {
        for (at, (owner, _)) in log.iter().enumerate().skip(self.owners.len()) {
            self.owners.push(*owner);
            self.places.entry(*owner).or_default().push(at);
        }
        self.places.get(&account).map_or(&[], Vec::as_slice)
    }

    /// Follows the log when it is cut to `length`.
    pub fn truncate(&mut self, length: usize) {
        for owner in self.owners.drain(length.min(self.owners.len())..) {
            self.places.entry(owner).or_default().pop();
        }
    }
}
