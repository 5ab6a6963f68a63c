//! A table with a short list of other accounts for each account.

use foldhash::HashMap;
use kestrel_types::{
    table::{Edits, Row},
    *,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// One account's list, in rising order. An account with none has no row.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ListRow<const TABLE: u8>(SmallVec<[AccountId; 4]>);

impl<const TABLE: u8> Row for ListRow<TABLE> {
    const TABLE: u8 = TABLE;
    type Key = AccountId;
}

impl<const TABLE: u8> ListRow<TABLE> {
    fn stored(&self) -> Option<Self> {
        (!self.0.is_empty()).then(|| self.clone())
    }
}

#[derive(Default)]
pub(crate) struct AccountLists<const TABLE: u8, const MAX: usize> {
    /// By slot, as far as any account has had a list.
    rows: Vec<(AccountId, ListRow<TABLE>)>,
    /// What the changed ones were at the last boundary.
    before: HashMap<AccountId, Option<ListRow<TABLE>>>,
    /// Noted while each row is in the cache, so that the seal reads none.
    edits: Edits<ListRow<TABLE>>,
}

impl<const TABLE: u8, const MAX: usize> AccountLists<TABLE, MAX> {
    pub fn of(&self, account: AccountId) -> &[AccountId] {
        self.rows.get(account.slot()).filter(|it| it.0 == account).map_or(&[], |(_, row)| &row.0)
    }

    pub fn at_boundary(&self, account: AccountId) -> &[AccountId] {
        match self.before.get(&account) {
            Some(row) => row.as_ref().map_or(&[], |row| &row.0),
            None => self.of(account),
        }
    }

    pub fn has_changed(&self, account: AccountId) -> bool {
        self.before.contains_key(&account)
    }

    pub fn is_full(&self, account: AccountId) -> bool {
        self.of(account).len() >= MAX
    }

    pub fn prefetch(&self, account: AccountId) {
        self.rows.get(account.slot()).into_iter().for_each(crate::prefetch);
    }

    pub fn set(
        &mut self,
        account: AccountId,
        other: AccountId,
        is_listed: bool,
    ) -> Result<(), Reject> {
        let found = self.of(account).binary_search(&other);
        if found.is_ok() == is_listed {
            return Ok(());
        }
        crate::check(!is_listed || !self.is_full(account), Reject::TableFull)?;
        let mut row = ListRow(self.of(account).into());
        let old = row.stored();
        self.before.entry(account).or_insert_with(|| old.clone());
        match found {
            Ok(at) => _ = row.0.remove(at),
            Err(at) => row.0.insert(at, other),
        }
        self.edits.note(account, old, row.stored());
        self.load(account, row);
        Ok(())
    }

    /// Sets a row without noting the change.
    pub fn load(&mut self, account: AccountId, row: ListRow<TABLE>) {
        let at = account.slot();
        self.rows.resize_with(self.rows.len().max(at + 1), Default::default);
        self.rows[at] = (account, row);
    }

    pub fn take_edits(&mut self) -> Edits<ListRow<TABLE>> {
        self.before.clear();
        self.edits.take()
    }

    pub fn all(&self) -> Edits<ListRow<TABLE>> {
        self.rows.iter().filter_map(|(id, row)| Some((*id, row.stored()?))).collect()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.rows[..])
    }
}
