//! Each customer's allowance of free operations, as `docs/traders/rules.md` gives it.

use crate::exchange::need;
use kestrel_types::*;
use std::collections::BTreeMap;

/// In thousandths, of which each millisecond brings one back.
const WHOLE: u64 = 10_000 * 1_000;

/// What each master had left, and when.
#[derive(Clone, Default)]
pub struct Allowances(BTreeMap<AccountId, (u64, Millis)>);

/// What each master has used of its allowance of sessions that lie ahead: before the open block, and in it.
#[derive(Clone, Default)]
pub struct SessionsAhead(BTreeMap<AccountId, [u64; 2]>);

impl SessionsAhead {
    /// Keeps the time at which an allowance is whole again, for [`Self::count_inherited`].
    pub fn inherit(&mut self, master: AccountId, whole_at: Millis) {
        self.0.insert(master, [whole_at.0, 0]);
    }

    pub fn count_inherited(&mut self, now: Millis) {
        self.0.values_mut().for_each(|used| used[0] = used[0].saturating_sub(now.0) / BLOCK_MS);
    }

    pub fn has_left(&self, master: AccountId) -> bool {
        self.0.get(&master).is_none_or(|used| used[0] < 10_000)
    }

    pub fn take(&mut self, master: AccountId) {
        self.0.entry(master).or_default()[1] += 1;
    }

    pub fn close_block(&mut self) {
        self.0.values_mut().for_each(|used| *used = [(used[0] + used[1]).saturating_sub(1), 0]);
    }
}

impl Allowances {
    pub fn inherit(&mut self, master: AccountId, Millis(whole_at): Millis) {
        let empty_at = Millis(whole_at.saturating_sub(WHOLE));
        self.0.insert(master, (WHOLE.saturating_sub(whole_at), empty_at));
    }

    pub fn take(&mut self, master: AccountId, op: &Op, now: Millis) -> Result<(), Reject> {
        use Manage::*;
        match op {
            Op::Permit { allowed: true, .. }
            | Op::SetViewer { sees: true, .. }
            | Op::Grant { grant: Some(_), .. }
            | Op::ReserveMemory { bytes: 1.., .. } => {}
            Op::SetFirmLimits { changes, .. } if **changes != [FirmChange::Blocked(true)] => {}
            Op::ApproveAgent(agent) if agent.key.is_some() => {}
            Op::Manage { action, .. }
                if matches!(**action, Resume | HandOver(Some(_)) | SetDelay(_) | Announce(_)) => {}
            Op::Withdraw(amount) if amount.0 < 10_000_000 => {}
            _ => return Ok(()),
        }
        let (left, at) = self.0.get(&master).copied().unwrap_or((WHOLE, now));
        let left = WHOLE.min(left + (now - at).0);
        need(left >= 1_000, Reject::RateLimit)?;
        self.0.insert(master, (left - 1_000, now));
        Ok(())
    }
}
