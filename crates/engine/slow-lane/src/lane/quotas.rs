//! Whose quota an account uses, in the queue, in memory, and for upgrades and wake-ups.

use super::SlowLane;
use crate::wake_ups::WakeRow;
use kestrel_exchange::Exchange;
use kestrel_types::*;

/// The master of a sub-account. Before rules 6, each account had quotas of its own.
#[inline]
pub(crate) fn customer(account: AccountId, exchange: &Exchange, rules: Rules) -> AccountId {
    if rules.gives_quotas_to_customers() { exchange.controls().head_of(account) } else { account }
}

impl SlowLane {
    #[inline]
    pub(super) fn customer(&self, account: AccountId, exchange: &Exchange) -> AccountId {
        customer(account, exchange, self.row.rules)
    }

    /// Makes the sums by customer, which are in no record.
    pub(super) fn count_quotas(&mut self, exchange: &Exchange) {
        let rules = self.row.rules;
        let customer = |account| customer(account, exchange, rules);
        self.queue.regroup(customer);
        self.snapshot.memory.write().regroup(customer);
        self.snapshot.wake_ups.write().regroup();
        self.upgrades_by.clear();
        for row in self.snapshot.owners.read().upgrades.values() {
            *self.upgrades_by.entry(customer(row.call.sender)).or_default() += 1;
        }
    }

    /// Gives each master the memory and the wake-ups that earlier rules stored under its sub-accounts.
    /// [`SlowLane::count_quotas`] follows.
    pub(super) fn pool_quotas(&mut self, exchange: &Exchange) {
        let customer = |account| self.customer(account, exchange);
        self.snapshot.memory.write().pool(customer);
        let mut wake_ups = self.snapshot.wake_ups.write();
        let astray = wake_ups.rows.iter().filter(|(_, row)| customer(row.customer) != row.customer);
        for (key, row) in Vec::from_iter(astray.map(|(key, row)| (*key, row.clone()))) {
            wake_ups.set(key, Some(WakeRow { customer: customer(row.customer), ..row }));
        }
    }
}
