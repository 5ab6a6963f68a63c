//! Each customer's allowance of free operations, as `docs/traders/rules.md` gives it.

use crate::exchange::need;
use kestrel_types::*;
use std::collections::BTreeMap;

/// In thousandths, of which each millisecond brings one back.
const WHOLE: u64 = 10_000 * 1_000;

/// What each master had left, and when.
#[derive(Clone, Default)]
pub struct Allowances(BTreeMap<AccountId, (u64, Millis)>);

impl Allowances {
    pub fn take(&mut self, master: AccountId, op: &Op, now: Millis) -> Result<(), Reject> {
        use Manage::*;
        match op {
            Op::Permit { allowed: true, .. }
            | Op::SetViewer { sees: true, .. }
            | Op::Grant { grant: Some(_), .. }
            | Op::ReserveMemory { bytes: 1.., .. } => {}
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
