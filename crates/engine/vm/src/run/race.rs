//! Finds out ahead how a parked script ends if the liquidation that it is about to ask for is refused.

use super::{Run, Step};
use crate::frame::{Frame, Program};
use crate::{HostCall, Meter, OpResult, Reply, RiskAction, RiskReply, Traded};
use kestrel_abi::Figures;
use kestrel_types::{AccountId, MarketId, Reject, Revert};

/// A liquidation that is refused, so that its call reverts for [`Reject::NotLiquidatable`].
#[derive(Clone, Copy, Debug)]
pub struct LostRace {
    /// Whom it was for.
    pub holder: AccountId,
    /// And where.
    pub market: MarketId,
    /// The call's gas at its end.
    pub meter: Meter,
}

impl Run {
    /// For a run that is parked at `call`, which reads its program's figures: its end, if those are sure and
    /// show no stake, and if the holder has so many `stakes`. None unless that end is the same for all such figures.
    pub fn if_race_is_lost(&self, call: &HostCall, stakes: usize) -> Option<LostRace> {
        let ([frame], HostCall::Risk(RiskAction::Measure { .. })) = (&self.frames[..], call) else {
            return None;
        };
        let script = frame.script.as_ref().filter(|_| self.recorder.is_none())?;
        let (script, context) = (Some(script.copy_if_it_liquidates_blindly()?), frame.context);
        let (before_script, unfetched, events, deferred) = Default::default();
        let frame = Frame { program: Program::Released, script, before_script, context, unfetched };
        let (frames, waiting) = (vec![frame], self.waiting.clone());
        let mut copy = Self { frames, waiting, events, deferred, recorder: None, ..*self };

        let asked = copy.resume(RiskReply::measured(&Figures::default(), false));
        let Step::Host(HostCall::Liquidate { account: holder, market }) = asked else {
            return None;
        };
        let results = vec![OpResult::Rejected(Reject::NotLiquidatable)];
        let refusal = Reply::Traded(Traded { results, ..Traded::default() });
        let ended = copy.resume(refusal.after_walking(stakes));
        let is_lost = ended == Step::Done(Err(Revert::Refused(Reject::NotLiquidatable)));
        is_lost.then_some(LostRace { holder, market, meter: copy.meter })
    }
}
