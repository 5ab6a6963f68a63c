//! The tables of withdrawal requests, reversals, sub-accounts and agents, as one part of the state.

use crate::agents::{KeyNote, KeyNotes};
use crate::allowance::AllowanceRow;
use crate::late_deposits::CreditRow;
use crate::restore::collecting::SuretyRow;
use crate::restore::debts::DebtRow;
use crate::restore::gifts::GiverRow;
use crate::reversals::{RecoveredRow, RestRow};
use crate::side_table::SideTable;
use crate::sub_accounts::{Arrival, NameRow};
use crate::two_steps::{RequestRow, Requests, TwoStepRow};
use kestrel_types::{AccountId, CallId, record::ChangeSink, table::Edits};

#[derive(Default)]
pub(crate) struct Customers {
    pub two_step: SideTable<TwoStepRow>,
    pub givers: SideTable<GiverRow>,
    pub key_notes: KeyNotes,
    pub credits: SideTable<CreditRow>,
    pub names: SideTable<NameRow>,
    pub recovered: SideTable<RecoveredRow>,
    pub sureties: SideTable<SuretyRow>,
    pub debts: SideTable<DebtRow>,
    pub rests: SideTable<RestRow>,
    pub requests: Requests,
    pub allowances: SideTable<AllowanceRow>,
    /// What waits for the close. It is empty at every boundary, and so in no record.
    pub arrivals: Vec<Arrival>,
    /// The keys that could act, and have been revoked since. The same holds for them.
    pub revoked: std::collections::BTreeSet<crate::keys::KeyRef>,
    /// The accounts that kill switches have blocked, each with the venue's last call at that time. Likewise.
    pub blocked: std::collections::BTreeMap<AccountId, CallId>,
}

/// In the order of their letters.
#[derive(Default)]
pub(crate) struct CustomerEdits(
    Edits<TwoStepRow>,
    Edits<GiverRow>,
    Edits<KeyNote>,
    Edits<CreditRow>,
    Edits<NameRow>,
    Edits<RecoveredRow>,
    Edits<SuretyRow>,
    Edits<DebtRow>,
    Edits<RestRow>,
    Edits<RequestRow>,
    Edits<AllowanceRow>,
);

impl CustomerEdits {
    pub fn net(self, sink: &mut dyn ChangeSink) {
        self.0.net(sink);
        self.1.net(sink);
        self.2.net(sink);
        self.3.net(sink);
        self.4.net(sink);
        self.5.net(sink);
        self.6.net(sink);
        self.7.net(sink);
        self.8.net(sink);
        self.9.net(sink);
        self.10.net(sink);
    }
}

impl Customers {
    /// Applies a record, unless it is of none of these tables.
    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        (self.requests.load(key, value))
            .or_else(|| self.key_notes.load(key, value))
            .or_else(|| self.allowances.load(key, value).map(drop))
            .or_else(|| self.givers.load(key, value).map(drop))
            .or_else(|| self.credits.load(key, value).map(drop))
            .or_else(|| self.names.load(key, value).map(drop))
            .or_else(|| self.recovered.load(key, value).map(drop))
            .or_else(|| self.sureties.load(key, value).map(drop))
            .or_else(|| self.debts.load(key, value).map(drop))
            .or_else(|| self.rests.load(key, value).map(drop))
            .or_else(|| self.two_step.load(key, value).map(drop))
    }

    pub fn take_edits(&mut self) -> CustomerEdits {
        CustomerEdits(
            self.two_step.take_edits(),
            self.givers.take_edits(),
            self.key_notes.rows.take_edits(),
            self.credits.take_edits(),
            self.names.take_edits(),
            self.recovered.take_edits(),
            self.sureties.take_edits(),
            self.debts.take_edits(),
            self.rests.take_edits(),
            self.requests.rows.take_edits(),
            self.allowances.take_edits(),
        )
    }

    pub fn all(&self) -> CustomerEdits {
        let Self { two_step, key_notes, names, recovered, requests, .. } = self;
        CustomerEdits(
            two_step.all(),
            self.givers.all(),
            key_notes.rows.all(),
            self.credits.all(),
            names.all(),
            recovered.all(),
            self.sureties.all(),
            self.debts.all(),
            self.rests.all(),
            requests.rows.all(),
            self.allowances.all(),
        )
    }

    pub fn bytes(&self) -> usize {
        let Self { key_notes, names, recovered, requests, .. } = self;
        key_notes.rows.bytes()
            + self.givers.bytes()
            + self.credits.bytes()
            + names.bytes()
            + recovered.bytes()
            + self.sureties.bytes()
            + self.debts.bytes()
            + self.rests.bytes()
            + requests.rows.bytes()
            + self.allowances.bytes()
    }
}
