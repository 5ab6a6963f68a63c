//! The actions with which a program manages its own account's risk.

use crate::actions::{OWN_WORK, too_much};
use crate::host::Host;
use kestrel_abi::manner;
use kestrel_types::{AccountId, Event, TransferReason};
use kestrel_vm::{Direct, Reply, RiskAction, RiskReply, Traded};

impl Host<'_> {
    pub fn manage_risk(&mut self, program: AccountId, action: RiskAction, work_left: u64) -> Reply {
        match action {
            RiskAction::Trade(ref ops, prints) | RiskAction::TryTrade(ref ops, prints) => {
                let strict = matches!(action, RiskAction::Trade(..));
                let recorder = self.snapshot.recorder.as_ref();
                let (traded, totals) = self.trade(program, ops, strict, work_left);
                recorder.inspect(|it| it.traded(&traded.results));
                let reply = if strict { RiskReply::traded } else { RiskReply::tried };
                reply(traded, &totals, prints)
            }
            RiskAction::Measure { sure } => RiskReply::measured(&self.measure(program).0, sure),
            RiskAction::LimitLoss(limit) => {
                self.limit_loss(program, limit);
                Reply::Acted(Ok(()))
            }
            RiskAction::Unwind { ask, carries, heir } => {
                let (out, bound) = (&mut self.block.output.raw, OWN_WORK + work_left);
                let (first, positions) = (out.events.len(), self.exchange.position_count(program));
                let done = self.exchange.unwind([program, heir], (&ask, &carries), bound, out);
                let Ok((unwound, work)) = done else { return Reply::Traded(too_much(work_left)) };
                if ask.has(manner::FREES)
                    && let Some((_, Event::Transfer { amount, reason })) =
                        out.events[first..].last()
                    && *reason == TransferReason::Program(program)
                {
                    let freed = -**amount;
                    self.add_cash(program, freed);
                }
                let other = (ask.way() == manner::IN_KIND).then_some(heir);
                self.collect_fills(program, other, first, &mut Traded::default());
                RiskReply::unwound(&unwound, positions, work - OWN_WORK)
            }
        }
    }
}
