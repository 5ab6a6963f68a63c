//! What a restore does to the state, and the debts that it leaves. See `docs/operators/backups.md`.

pub(crate) mod amends;
pub(crate) mod circles;
pub(crate) mod collecting;
pub(crate) mod customers;
pub(crate) mod debts;
pub(crate) mod ending;
pub(crate) mod forks;
pub(crate) mod gifts;
pub(crate) mod late_actions;
pub(crate) mod late_changes;
pub(crate) mod later_settings;
pub(crate) mod naming;
pub(crate) mod redoing;
pub(crate) mod retaking;
pub(crate) mod rights;
pub(crate) mod roster;
pub(crate) mod roster_3;
pub(crate) mod undone;
pub(crate) mod withdrawals;
