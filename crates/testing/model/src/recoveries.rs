//! Recovering a lost key, as `docs/operators/customers.md` gives it.

use crate::{Model, exchange::need, inherit::Reader};
use kestrel_types::{RecoveryStage::*, *};
use std::collections::BTreeMap;

const VENUE: AccountId = AccountId::VENUE;

#[derive(Clone, Debug, Default)]
pub struct Recoveries {
    /// For how many blocks each key has had the custody role under safeguards.
    ages: BTreeMap<KeyId, u64>,
    /// The last block in which a full key was added alone under safeguards.
    pub added_alone: Option<BlockNumber>,
    pending: BTreeMap<AccountId, KeyRecovery>,
    /// Each delay that has been set, with the account that was opened next.
    delays: Vec<(AccountId, Millis)>,
}

impl Recoveries {
    pub fn inherit(&mut self, key: &mut Reader, value: &mut Reader, last: BlockId) {
        match key.next::<u8>() {
            b't' => _ = self.ages.insert(key.key(), last.number.0 + 1 - value.next::<u64>()),
            b'u' => self.added_alone = Some(value.next()),
            b'v' => _ = self.pending.insert(key.key(), value.next()),
            // Each row has the longest of its own and the later ones.
            _ => self.delays.push((key.key(), value.next())),
        }
    }

    /// The longest of the one that the account was opened under, and all later ones.
    pub fn delay_of(&self, who: AccountId) -> Millis {
        let apply =
            |own: Millis, &(next, set): &(_, _)| if who >= next { set } else { own.max(set) };
        self.delays.iter().fold(Millis(7 * DAY_MS), apply)
    }

    fn blocks_of(&self, who: AccountId) -> u64 {
        self.delay_of(who).0.div_ceil(100)
    }

    pub fn info(&self, who: AccountId) -> RecoveryInfo {
        let pending = self.pending.values().filter(|it| [VENUE, it.account].contains(&who));
        let delay = self.delay_of(if who == VENUE { AccountId(u32::MAX) } else { who });
        RecoveryInfo { delay, pending: pending.copied().collect() }
    }
}

impl Model {
    pub(crate) fn check_recovery(&self, operator: KeyId, op: &Op) -> Result<(), Reject> {
        let Op::Admin(admin) = op else { return Ok(()) };
        let Admin::Recover { account, key } = **admin else { return Ok(()) };
        need(self.operators_info().safeguards.is_some(), Reject::NeedsSafeguards)?;
        self.check_customer(account)?;
        self.check_not_closed(account)?;
        need(self.now.exchange.master(account).is_none(), Reject::NotPermitted)?;
        let age = self.recoveries.ages.get(&operator).copied().unwrap_or(0);
        need(age >= self.recoveries.blocks_of(account), Reject::KeyTooNew)?;
        need(!self.recoveries.pending.contains_key(&account), Reject::AlreadyInUse)?;
        need(self.recoveries.pending.len() < 1_000, Reject::TableFull)?;
        self.check_adding(account, KeyGrant { key, role: Role::Owner })
    }

    pub(crate) fn begin_recovery(&mut self, proposal: &Proposal, approver: KeyId) {
        if let Op::Admin(admin) = &proposal.op
            && let Admin::Recover { account, key } = **admin
        {
            let due = BlockNumber(self.open_block().0 + self.recoveries.blocks_of(account));
            let recovery = KeyRecovery { account, key, proposer: proposal.key, approver, due };
            self.recoveries.pending.insert(account, recovery);
            self.tell_recovery(recovery, Begun);
        }
    }

    fn tell_recovery(&mut self, recovery: KeyRecovery, stage: RecoveryStage) {
        let event = Event::Recovery(RecoveryStep { recovery, stage }.into());
        self.now.exchange.tell(recovery.account, event.clone());
        self.now.exchange.tell(VENUE, event);
    }

    pub(crate) fn stop_recovery(
        &mut self,
        [sender, who]: [AccountId; 2],
        stage: RecoveryStage,
    ) -> Result<(), Reject> {
        let recovery = self.recoveries.pending.remove(&who).ok_or(Reject::NoRecovery)?;
        self.now.exchange.tell(sender, Event::Done);
        self.tell_recovery(recovery, stage);
        Ok(())
    }

    pub(crate) fn cancel_recoveries(&mut self) {
        let all = std::mem::take(&mut self.recoveries.pending);
        all.into_values().for_each(|it| self.tell_recovery(it, Cancelled));
    }

    pub(crate) fn set_recovery_delay(&mut self, delay: Millis) -> Result<(), Reject> {
        need((1_000..=90 * DAY_MS).contains(&delay.0), Reject::TimeOutOfRange)?;
        self.recoveries.delays.push((self.next_account(), delay));
        self.now.exchange.tell(VENUE, Event::Done);
        Ok(())
    }

    pub(crate) fn check_none_added_alone(&self, who: AccountId) -> Result<(), Reject> {
        let is_old = |at: BlockNumber| self.open_block().0 - at.0 >= self.recoveries.blocks_of(who);
        need(self.recoveries.added_alone.is_none_or(is_old), Reject::KeyTooNew)
    }

    pub(crate) fn close_for_recoveries(&mut self) {
        let OperatorsInfo { mut keys, safeguards, .. } = self.operators_info();
        keys.retain(|it| safeguards.is_some() && it.roles.contains(&OperatorRole::Custody));
        let older = |it: &OperatorInfo| (it.id, 1 + self.recoveries.ages.get(&it.id).unwrap_or(&0));
        self.recoveries.ages = keys.iter().map(older).collect();
        for (who, recovery) in self.recoveries.pending.clone() {
            let keys = [recovery.proposer, recovery.approver];
            let is_backed = keys.iter().all(|it| self.recoveries.ages.contains_key(it))
                && self.check_not_closed(who).is_ok();
            if is_backed && self.open_block() < recovery.due {
                continue;
            }
            self.recoveries.pending.remove(&who);
            let owner = KeyGrant { key: recovery.key, role: Role::Owner };
            let added = is_backed.then(|| self.add_on_operators_word(who, owner).ok()).flatten();
            added.into_iter().for_each(|id| self.now.exchange.tell(who, Event::KeyAdded(id)));
            self.tell_recovery(recovery, if added.is_some() { Completed } else { Cancelled });
        }
    }
}
