//! Gives a new owner to an account whose key is lost. See `docs/operators/customers.md`.
//!
//! Delays and ages are counted in fast blocks, so no step of any clock shortens them.

use super::{OPERATOR_TABLES, VENUE, check};
use crate::Machine;
use crate::side_table::{Letter, SideTable};
use kestrel_types::{
    record::ChangeSink,
    table::{Edits, Row},
    *,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Each close looks at them all, and one reply lists them.
const PENDING_MAX: usize = PAGE_MAX as usize;

/// The block since which an operator's key has held the custody role under safeguards.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct CustodianRow(BlockNumber);

impl Row for CustodianRow {
    const TABLE: u8 = OPERATOR_TABLES;
    type Key = (Letter<b't'>, KeyId);
}

/// The last block in which a full key was added without approval, although safeguards were on.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct UnapprovedRow(BlockNumber);

impl Row for UnapprovedRow {
    const TABLE: u8 = OPERATOR_TABLES;
    type Key = Letter<b'u'>;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct PendingRow(KeyRecovery);

impl Row for PendingRow {
    const TABLE: u8 = OPERATOR_TABLES;
    type Key = (Letter<b'v'>, AccountId);
}

/// The delay of the accounts from one number up to the next row's.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct DelayRow(Millis);

impl Row for DelayRow {
    const TABLE: u8 = OPERATOR_TABLES;
    type Key = (Letter<b'w'>, AccountId);
}

#[derive(Default)]
pub(crate) struct RecoveryEdits(
    Edits<CustodianRow>,
    Edits<UnapprovedRow>,
    Edits<PendingRow>,
    Edits<DelayRow>,
);

impl RecoveryEdits {
    pub fn net(self, sink: &mut dyn ChangeSink) {
        self.0.net(sink);
        self.1.net(sink);
        self.2.net(sink);
        self.3.net(sink);
    }
}

#[derive(Default)]
pub(crate) struct Recoveries {
    custodians: SideTable<CustodianRow>,
    unapproved: SideTable<UnapprovedRow>,
    pending: SideTable<PendingRow>,
    delays: SideTable<DelayRow>,
}

impl Recoveries {
    fn delay_of(&self, account: AccountId) -> Millis {
        self.delays.range(..=(Letter, account)).next_back().map_or(RECOVERY_DELAY, |it| it.1.0)
    }

    fn blocks_of_delay(&self, account: AccountId) -> u64 {
        self.delay_of(account).0.div_ceil(BLOCK_MS)
    }

    /// That of the accounts that are opened next.
    pub fn newest_delay(&self) -> Millis {
        self.delay_of(AccountId(u32::MAX))
    }

    fn set_delay(&mut self, first: AccountId, delay: Millis) {
        let firsts = Vec::from_iter(self.delays.keys().map(|it| it.1).chain([VENUE]));
        for earlier in firsts {
            self.delays.set((Letter, earlier), Some(DelayRow(self.delay_of(earlier).max(delay))));
        }
        self.delays.set((Letter, first), Some(DelayRow(delay)));
    }

    fn pending(&self) -> impl Iterator<Item = KeyRecovery> {
        self.pending.values().map(|it| it.0)
    }

    fn custodian_since(&self, key: KeyId) -> Option<BlockNumber> {
        self.custodians.get(&(Letter, key)).map(|it| it.0)
    }

    fn keep_custodians(&mut self, keys: &BTreeSet<KeyId>, now: BlockNumber) {
        let known = BTreeSet::from_iter(self.custodians.keys().map(|it| it.1));
        for key in known.symmetric_difference(keys) {
            self.custodians.set((Letter, *key), keys.contains(key).then_some(CustodianRow(now)));
        }
    }

    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        (self.custodians.load(key, value).map(drop))
            .or_else(|| self.unapproved.load(key, value).map(drop))
            .or_else(|| self.pending.load(key, value).map(drop))
            .or_else(|| self.delays.load(key, value).map(drop))
    }

    pub fn take_edits(&mut self) -> RecoveryEdits {
        let Self { custodians, unapproved, pending, delays } = self;
        RecoveryEdits(
            custodians.take_edits(),
            unapproved.take_edits(),
            pending.take_edits(),
            delays.take_edits(),
        )
    }

    pub fn all(&self) -> RecoveryEdits {
        let Self { custodians, unapproved, pending, delays } = self;
        RecoveryEdits(custodians.all(), unapproved.all(), pending.all(), delays.all())
    }

    pub fn bytes(&self) -> usize {
        self.custodians.bytes() + self.pending.bytes() + self.delays.bytes()
    }
}

impl Machine {
    pub(crate) fn open_block(&self) -> BlockNumber {
        self.head.id.next().number
    }

    fn has_delay_passed(&self, account: AccountId, since: BlockNumber) -> bool {
        since.0 + self.operators.recoveries.blocks_of_delay(account) <= self.open_block().0
    }

    /// Whether a key may propose or approve an operation, if that is a recovery.
    pub(super) fn check_may_recover(&self, operator: KeyId, op: &Op) -> Result<(), Reject> {
        let Some((account, key)) = recovered_by(op) else { return Ok(()) };
        let tables = &self.operators.recoveries;
        check(self.operators.safeguards().is_some(), Reject::NeedsSafeguards)?;
        self.check_customer(account)?;
        self.check_not_closed(account)?;
        self.check_no_sub_account(account)?;
        let since = tables.custodian_since(operator);
        check(since.is_some_and(|it| self.has_delay_passed(account, it)), Reject::KeyTooNew)?;
        check(!tables.pending.contains_key(&(Letter, account)), Reject::AlreadyInUse)?;
        check(tables.pending.len() < PENDING_MAX, Reject::TableFull)?;
        let owner = KeyGrant { key, role: Role::Owner };
        self.keys.check_new(account, owner, self.rules())?;
        self.check_family_takes(account, owner)
    }

    /// Begins the delay of a proposal that has been approved, if that is a recovery.
    pub(super) fn begin_recovery(&mut self, proposal: &Proposal, approver: KeyId) {
        let Some((account, key)) = recovered_by(&proposal.op) else { return };
        let due = self.open_block().0 + self.operators.recoveries.blocks_of_delay(account);
        let recovery =
            KeyRecovery { account, key, proposer: proposal.key, approver, due: BlockNumber(due) };
        self.note_recovery(recovery, RecoveryStage::Begun);
    }

    fn note_recovery(&mut self, recovery: KeyRecovery, stage: RecoveryStage) {
        let row = (stage == RecoveryStage::Begun).then_some(PendingRow(recovery));
        self.operators.recoveries.pending.set((Letter, recovery.account), row);
        for account in [recovery.account, VENUE] {
            self.emit(account, Event::Recovery(RecoveryStep { recovery, stage }.into()));
        }
    }

    /// Runs an owner's veto, or the operator's cancellation.
    pub(crate) fn stop_recovery(
        &mut self,
        sender: AccountId,
        account: AccountId,
    ) -> Result<(), Reject> {
        let pending = self.operators.recoveries.pending.get(&(Letter, account));
        let PendingRow(recovery) = *pending.ok_or(Reject::NoRecovery)?;
        let stage = if sender == VENUE { RecoveryStage::Cancelled } else { RecoveryStage::Vetoed };
        self.emit(sender, Event::Done);
        self.note_recovery(recovery, stage);
        Ok(())
    }

    /// A restore does, since an abandoned block may have had a veto.
    pub(crate) fn cancel_recoveries(&mut self) {
        for recovery in Vec::from_iter(self.operators.recoveries.pending()) {
            self.note_recovery(recovery, RecoveryStage::Cancelled);
        }
    }

    pub(crate) fn set_recovery_delay(&mut self, delay: Millis) -> Result<(), Reject> {
        check(RECOVERY_DELAYS.contains(&delay), Reject::TimeOutOfRange)?;
        let next = self.generation().account(self.exchange.account_count());
        self.operators.recoveries.set_delay(next, delay);
        self.emit(VENUE, Event::Done);
        Ok(())
    }

    /// Call it at each close, before keys are passed on to sub-accounts.
    pub(crate) fn advance_recoveries(&mut self) {
        if !self.rules().has_recoveries() {
            return;
        }
        let (now, mut custodians) = (self.open_block(), BTreeSet::new());
        if self.operators.safeguards().is_some() {
            let keys = self.operator_keys().filter(|it| it.roles.contains(&OperatorRole::Custody));
            custodians.extend(keys.map(|it| it.id));
        }
        self.operators.recoveries.keep_custodians(&custodians, now);
        for recovery in Vec::from_iter(self.operators.recoveries.pending()) {
            let KeyRecovery { account, key, proposer, approver, due } = recovery;
            let is_backed = custodians.contains(&proposer) && custodians.contains(&approver);
            if !is_backed || self.check_not_closed(account).is_err() {
                self.note_recovery(recovery, RecoveryStage::Cancelled);
            } else if due <= now {
                let added = self.add_vouched_key(account, KeyGrant { key, role: Role::Owner });
                added.iter().for_each(|id| self.emit(account, Event::KeyAdded(*id)));
                let stage = added.map_or(RecoveryStage::Cancelled, |_| RecoveryStage::Completed);
                self.note_recovery(recovery, stage);
            }
        }
    }

    pub(super) fn note_unapproved_key(&mut self) {
        let row = UnapprovedRow(self.open_block());
        self.operators.recoveries.unapproved.set(Letter, Some(row));
    }

    /// Whoever has added a full key alone may hold both keys of an approval.
    pub(crate) fn check_no_unapproved_key(&self, account: AccountId) -> Result<(), Reject> {
        let added = self.operators.recoveries.unapproved.get(&Letter);
        check(added.is_none_or(|it| self.has_delay_passed(account, it.0)), Reject::KeyTooNew)
    }

    pub(crate) fn recovery_info(&self, account: AccountId) -> RecoveryInfo {
        let tables = &self.operators.recoveries;
        let pending = tables.pending().filter(|it| account == VENUE || account == it.account);
        let delay = if account == VENUE { tables.newest_delay() } else { tables.delay_of(account) };
        RecoveryInfo { delay, pending: pending.collect() }
    }
}

fn recovered_by(op: &Op) -> Option<(AccountId, PublicKey)> {
    let Op::Admin(admin) = op else { return None };
    let Admin::Recover { account, key } = **admin else { return None };
    Some((account, key))
}
