//! What the venue keeps of its operators. A venue that uses no roles or safeguards has no row here.

use super::recovery::{Recoveries, RecoveryEdits};
use crate::closing::{ClosingEdits, Closings};
use crate::side_table::{Letter, SideTable};
use kestrel_types::{
    record::ChangeSink,
    table::{Edits, Row},
    *,
};
use serde::{Deserialize, Serialize};

pub(crate) const OPERATOR_TABLES: u8 = 0x08;

/// They are counted by key, so that a stolen key cannot keep the others from revoking it.
const PROPOSALS_MAX: usize = 256;
const PROPOSAL_BYTES_MAX: usize = 4_096;
const PROPOSAL_LIFE: Millis = Millis(DAY_MS);
const PROPOSALS_PER_GENERATION: u64 = 1_000_000_000;

/// What a key has moved alone, on the last day on which it did.
#[derive(Clone, Serialize, Deserialize)]
struct TotalRow {
    day: u64,
    moved: Atoms,
}

impl Row for TotalRow {
    const TABLE: u8 = OPERATOR_TABLES;
    type Key = (Letter<b'c'>, KeyId);
}

#[derive(Clone, Serialize, Deserialize)]
struct ProposalRow(Proposal);

impl Row for ProposalRow {
    const TABLE: u8 = OPERATOR_TABLES;
    type Key = (Letter<b'p'>, ProposalId);
}

/// A full key has none.
#[derive(Clone, Serialize, Deserialize)]
struct RolesRow(OperatorRoles);

impl Row for RolesRow {
    const TABLE: u8 = OPERATOR_TABLES;
    type Key = (Letter<b'r'>, KeyId);
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct SafeguardsRow {
    safeguards: Option<Safeguards>,
    proposals_made: u64,
}

impl Row for SafeguardsRow {
    const TABLE: u8 = OPERATOR_TABLES;
    type Key = Letter<b's'>;
}

#[derive(Default)]
pub(crate) struct OperatorEdits(
    Edits<TotalRow>,
    Edits<ProposalRow>,
    Edits<RolesRow>,
    Edits<SafeguardsRow>,
    RecoveryEdits,
    ClosingEdits,
);

impl OperatorEdits {
    pub fn net(self, sink: &mut dyn ChangeSink) {
        self.0.net(sink);
        self.1.net(sink);
        self.2.net(sink);
        self.3.net(sink);
        self.4.net(sink);
        self.5.net(sink);
    }
}

#[derive(Default)]
pub(crate) struct Operators {
    totals: SideTable<TotalRow>,
    proposals: SideTable<ProposalRow>,
    roles: SideTable<RolesRow>,
    head: SideTable<SafeguardsRow>,
    pub recoveries: Recoveries,
    pub closings: Closings,
}

impl Operators {
    /// Those of a live operator's key.
    pub fn roles(&self, key: KeyId) -> OperatorRoles {
        self.roles.get(&(Letter, key)).map_or_else(|| OperatorRole::ALL.into(), |it| it.0.clone())
    }

    /// What the key has proposed is dropped, since it may no longer have the roles for that.
    pub fn set_roles(&mut self, key: KeyId, roles: OperatorRoles) {
        self.roles.set((Letter, key), (!OperatorRole::are_all(&roles)).then_some(RolesRow(roles)));
        self.drop_proposals(|it| it.key == key);
    }

    /// Drops all rows of a key that has been revoked.
    pub fn forget(&mut self, key: KeyId) {
        self.set_roles(key, OperatorRole::ALL.into());
        self.totals.set((Letter, key), None);
    }

    fn head(&self) -> SafeguardsRow {
        self.head.get(&Letter).copied().unwrap_or_default()
    }

    pub fn safeguards(&self) -> Option<Safeguards> {
        self.head().safeguards
    }

    pub fn set_safeguards(&mut self, safeguards: Option<Safeguards>) {
        self.head.set(Letter, Some(SafeguardsRow { safeguards, ..self.head() }));
        self.drop_proposals(|_| safeguards.is_none());
    }

    pub fn moved_today(&self, key: KeyId, now: Millis) -> Atoms {
        let total = self.totals.get(&(Letter, key)).filter(|it| it.day == now.0 / DAY_MS);
        total.map_or(Atoms::ZERO, |it| it.moved)
    }

    pub fn count_moved(&mut self, key: KeyId, amount: Atoms, now: Millis) {
        let moved = self.moved_today(key, now) + amount;
        self.totals.set((Letter, key), Some(TotalRow { day: now.0 / DAY_MS, moved }));
    }

    pub fn waiting(&self, now: Millis) -> impl Iterator<Item = &Proposal> {
        self.proposals.values().map(|it| &it.0).filter(move |it| now < it.expires)
    }

    pub fn proposal(&self, id: ProposalId, now: Millis) -> Result<Proposal, Reject> {
        self.waiting(now).find(|it| it.id == id).cloned().ok_or(Reject::UnknownProposal)
    }

    /// Gives the key's equal proposal if one waits, so that asking again never leads to two approvals.
    pub fn propose(
        &mut self,
        (key, op): (KeyId, &Op),
        generation: Generation,
        now: Millis,
    ) -> Result<Proposal, Reject> {
        let own = || self.waiting(now).filter(|it| it.key == key);
        if let Some(equal) = own().find(|it| it.op == *op) {
            return Ok(equal.clone());
        } else if codec::encode(op).len() > PROPOSAL_BYTES_MAX {
            return Err(Reject::TooLarge);
        } else if own().count() >= PROPOSALS_MAX {
            return Err(Reject::TableFull);
        }
        self.drop_proposals(|it| it.expires <= now);
        let proposals_made = self.head().proposals_made + 1;
        self.head.set(Letter, Some(SafeguardsRow { proposals_made, ..self.head() }));
        let id = ProposalId(u64::from(generation.0) * PROPOSALS_PER_GENERATION + proposals_made);
        let expires = Millis(now.0.saturating_add(PROPOSAL_LIFE.0));
        let proposal = Proposal { id, key, op: op.clone(), expires };
        self.proposals.set((Letter, id), Some(ProposalRow(proposal.clone())));
        Ok(proposal)
    }

    /// What a key has moved on a day that is now to come counts for the present one.
    pub fn step_back(&mut self, step: StepBack) {
        for (key, ProposalRow(it)) in (*self.proposals).clone() {
            let expires = step.deadline(it.expires);
            self.proposals.set(key, Some(ProposalRow(Proposal { expires, ..it })));
        }
        for (key, total) in (*self.totals).clone() {
            let day = total.day.min(step.to.0 / DAY_MS);
            self.totals.set(key, Some(TotalRow { day, ..total }));
        }
    }

    pub fn drop_proposals(&mut self, is_dropped: impl Fn(&Proposal) -> bool) {
        let dropped = self.proposals.values().filter(|it| is_dropped(&it.0));
        for id in Vec::from_iter(dropped.map(|it| it.0.id)) {
            self.proposals.set((Letter, id), None);
        }
    }

    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        (self.totals.load(key, value).map(drop))
            .or_else(|| self.proposals.load(key, value).map(drop))
            .or_else(|| self.roles.load(key, value).map(drop))
            .or_else(|| self.head.load(key, value).map(drop))
            .or_else(|| self.recoveries.load(key, value))
            .or_else(|| self.closings.load(key, value))
    }

    pub fn take_edits(&mut self) -> OperatorEdits {
        let Self { totals, proposals, roles, head, recoveries, closings } = self;
        OperatorEdits(
            totals.take_edits(),
            proposals.take_edits(),
            roles.take_edits(),
            head.take_edits(),
            recoveries.take_edits(),
            closings.take_edits(),
        )
    }

    pub fn all(&self) -> OperatorEdits {
        let Self { totals, proposals, roles, head, recoveries, closings } = self;
        OperatorEdits(
            totals.all(),
            proposals.all(),
            roles.all(),
            head.all(),
            recoveries.all(),
            closings.all(),
        )
    }

    pub fn bytes(&self) -> usize {
        self.totals.bytes()
            + self.proposals.bytes()
            + self.roles.bytes()
            + self.recoveries.bytes()
            + self.closings.bytes()
    }
}
