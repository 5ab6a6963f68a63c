//! Which changes of rights in abandoned blocks a state has heard of.
//!
//! A right can be given back, so each change counts once: only if it is later than the last one of
//! that right. Since rules 4.

use crate::restore::amends::Known;
use kestrel_types::{
    record::ChangeSink,
    table::{Edits, Key, Row},
    *,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What the restore that began a history knew.
impl Row for Known {
    const TABLE: u8 = 0x0b;
    type Key = HistoryId;
}

/// A right's last change in any abandoned block.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ChangeRow(Moment);

impl Row for ChangeRow {
    const TABLE: u8 = 0x0c;
    type Key = RightKey;
}

/// A right's kind, its account or market, and its viewer or program. Or the same for a setting, and its part.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RightKey([u8; 9]);

impl From<Right> for RightKey {
    fn from(right: Right) -> Self {
        let (kind, owner, viewer) = match right {
            Right::View { account, viewer } => (0, account.0, viewer.0),
            Right::Holds(key, role) => {
                // Eight bytes tell the venue's few keys apart.
                let (PublicKey::Ed25519([a, b, c, d, e, f, g, h, ..])
                | PublicKey::Address([a, b, c, d, e, f, g, h, ..])) = key;
                return Self([8 + role as u8, a, b, c, d, e, f, g, h]);
            }
            Right::Outlast { account, agent, .. } => {
                let (PublicKey::Ed25519([a, b, c, d, ..]) | PublicKey::Address([a, b, c, d, ..])) =
                    agent;
                (21, account.0, u32::from_be_bytes([a, b, c, d]))
            }
            Right::Open(market) => (1, market.0.into(), 0),
            Right::Unhalted(market) => (2, market.0.into(), 0),
            Right::Unrestricted(account, status) => (18, account.0, status as u32),
            Right::OneStepWithdrawals => (19, 0, 0),
            Right::Run(program) => (3, program.0, 0),
            Right::Unpaused(program) => (16, program.0, 0),
            // A program has one owner and one delay, so a later change of either outdates all earlier ones.
            Right::Own { program, .. } => (17, program.0, 0),
            Right::UpgradeSooner { program, .. } => (20, program.0, 0),
            Right::OwnLimits(account) => (4, account.0, 0),
            Right::Permitted(account, Permission::UnboundActions) => (5, account.0, 0),
            Right::Permitted(account, Permission::TraderCalls(it)) => (6, account.0, it.0),
        };
        let ([a, b, c, d], [e, f, g, h]) = (owner.to_be_bytes(), viewer.to_be_bytes());
        Self([kind, a, b, c, d, e, f, g, h])
    }
}

impl RightKey {
    /// Has the first history in which [decisions](Rights::note_decision) were noted from the start. Since rules 6.
    const DECIDED_FROM: Self = Self([32, 0, 0, 0, 0, 0, 0, 0, 0]);

    /// The same for decisions about settings. Since rules 8.
    const SETTINGS_DECIDED_FROM: Self = Self([34, 0, 0, 0, 0, 0, 0, 0, 0]);

    pub fn of_closing(account: AccountId) -> Self {
        let [a, b, c, d] = account.0.to_be_bytes();
        Self([35, a, b, c, d, 0, 0, 0, 0])
    }

    pub fn of_setting(SettingName { market, kind, account }: SettingName, part: u8) -> Self {
        let owner = market.map(|it| it.0.into()).or(account.map(|it| it.0));
        let [a, b, c, d] = owner.unwrap_or(0).to_be_bytes();
        Self([64 + kind, a, b, c, d, 0, 0, 0, part])
    }

    /// Has the last block of a history that any restore has read. Since rules 6.
    fn read_to(history: HistoryId) -> Self {
        let [a, b, c, d, e, f, g, h] = history.0.to_be_bytes();
        Self([33, a, b, c, d, e, f, g, h])
    }
}

impl Key for RightKey {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0);
    }
    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let (key, rest) = bytes.split_first_chunk()?;
        *bytes = rest;
        Some(Self(*key))
    }
}

#[derive(Default)]
pub(crate) struct RightEdits(Edits<Known>, Edits<ChangeRow>);

impl RightEdits {
    pub fn net(self, sink: &mut dyn ChangeSink) {
        self.0.net(sink);
        self.1.net(sink);
    }
}

#[derive(Default)]
pub(crate) struct Rights {
    restores: BTreeMap<HistoryId, Known>,
    changes: BTreeMap<RightKey, ChangeRow>,
    edits: RightEdits,
}

impl Rights {
    /// Whether a change is news, given the history whose restore abandoned it, and whether that began a generation.
    /// The right says what it is about.
    pub fn is_news(
        &self,
        key: RightKey,
        (right, at): (Right, Moment),
        (successor, is_fresh): (HistoryId, bool),
    ) -> bool {
        self.restores.get(&successor).is_some_and(|it| it.has_missed(right, at, is_fresh))
            && self.changes.get(&key).is_none_or(|it| it.0 < at)
    }

    /// What the restore that began a history knew, and each later one.
    pub fn restores_from(&self, history: HistoryId) -> impl Iterator<Item = (&HistoryId, &Known)> {
        self.restores.range(history..)
    }

    pub fn note_restore(&mut self, history: HistoryId, known: Known) {
        self.edits.0.note(history, self.restores.insert(history, known), Some(known));
    }

    pub fn note_changes(&mut self, amends: &Amends) {
        amends.rights.iter().for_each(|&(right, at, _)| self.raise(right.into(), at));
    }

    pub fn raise(&mut self, key: RightKey, to: Moment) {
        if self.changes.get(&key).is_none_or(|it| it.0 < to) {
            self.edits.1.note(key, self.changes.insert(key, ChangeRow(to)), Some(ChangeRow(to)));
        }
    }

    pub fn note_read_to(&mut self, last: Moment) {
        self.raise(RightKey::read_to(last.0), last);
    }

    /// How far restores have read each history.
    pub fn read_to(&self) -> impl Iterator<Item = Moment> {
        let [first, last] = [0, u64::MAX].map(HistoryId).map(RightKey::read_to);
        self.changes.range(first..=last).map(|it| it.1.0)
    }

    pub fn begin_decisions(&mut self, history: HistoryId, rules: Rules) {
        let of_rights = rules.amends_lock_nobody_out().then_some(RightKey::DECIDED_FROM);
        let of_settings = rules.carries_settings_late().then_some(RightKey::SETTINGS_DECIDED_FROM);
        for key in of_rights.into_iter().chain(of_settings) {
            if !self.changes.contains_key(&key) {
                self.raise(key, (history, BlockId::default()));
            }
        }
    }

    /// Whether it has noted every right that was given since a history began.
    pub fn has_decisions_of(&self, history: HistoryId) -> bool {
        self.changes.get(&RightKey::DECIDED_FROM).is_some_and(|it| it.0.0 <= history)
    }

    /// The same for every change of a setting.
    pub fn has_settings_of(&self, history: HistoryId) -> bool {
        self.changes.get(&RightKey::SETTINGS_DECIDED_FROM).is_some_and(|it| it.0.0 <= history)
    }

    /// Notes a change in this history, which is later than every abandoned one. A right that is gone needs no row.
    pub fn note_decision(&mut self, (right, at, holds): (Right, Moment, bool)) {
        let (key, row) = (right.into(), ChangeRow(at));
        if holds || matches!(right, Right::Own { .. } | Right::UpgradeSooner { .. }) {
            self.edits.1.note(key, self.changes.insert(key, row), Some(row));
        } else if let Some(old) = self.changes.remove(&key) {
            self.edits.1.note(key, Some(old), None);
        }
    }

    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        if let Some((history, row)) = Known::decode(key, value) {
            self.restores.insert(history, row?);
        } else {
            match ChangeRow::decode(key, value)? {
                (key, Some(row)) => self.changes.insert(key, row),
                (key, None) => self.changes.remove(&key),
            };
        }
        Some(())
    }

    pub fn take_edits(&mut self) -> RightEdits {
        std::mem::take(&mut self.edits)
    }

    pub fn all(&self) -> RightEdits {
        RightEdits(
            self.restores.clone().into_iter().collect(),
            self.changes.clone().into_iter().collect(),
        )
    }
}
