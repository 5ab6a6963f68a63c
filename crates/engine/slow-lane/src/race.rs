//! The short path for liquidation bots that lose their race, as most do in a crash.
//!
//! A bot's script reads its own figures, and then asks for the liquidation. A planner prepares the receipt for a
//! refusal. Settling asks the exchange, and loads the parked run only if the answer is another.

use crate::{host::Host, queue::Queued, receipt::*, snapshot::Snapshot};
use kestrel_types::*;
use kestrel_vm::{Direct, HostCall, OpResult, Run};

/// A parked call that is about to liquidate.
#[derive(Clone, Copy)]
pub(crate) struct Race {
    program: AccountId,
    pub holder: AccountId,
    pub market: MarketId,
    /// Its end after a refusal, by the number of the holder's stakes.
    ends: [Ended; 2],
}

impl Race {
    /// Gives it with the bytes that its receipts lie in, if a run that is parked at `call` is one.
    pub fn plan(
        (queued, snapshot): (&Queued, &Snapshot),
        run: &Run,
        call: &HostCall,
    ) -> Option<(Self, Vec<u8>)> {
        let losses = [run.if_race_is_lost(call, 0)?, run.if_race_is_lost(call, 1)?];
        let (program, holder, market) = (run.program(), losses[0].holder, losses[0].market);
        // A closed account, or one under older rules, is charged for in other ways.
        if !snapshot.rules.hides_sound_pools() || !snapshot.was_open(holder, program) {
            return None;
        }
        let mut bytes = Vec::new();
        let ends = losses.map(|loss| {
            let end = (Err(Revert::Refused(Reject::NotLiquidatable)), Used::from(&loss.meter));
            Ended::new((queued, snapshot.boundary), end, None, &mut bytes)
        });
        Some((Self { program, holder, market, ends }, bytes))
    }

    /// Copies its receipts to the end of another buffer.
    pub fn copy(self, from: &[u8], to: &mut Vec<u8>) -> Self {
        Self {
            ends: self.ends.map(|it| Ended { receipt: it.receipt.copy(from, to), ..it }),
            ..self
        }
    }
}

impl Host<'_> {
    /// The call's end, if both of its host calls get the answers that were planned. It changes nothing.
    pub fn lose(&mut self, race: u32) -> Option<Ended> {
        let ended = self.end_if_refused(race);
        self.block.agenda.races_need_traces = ended.is_none();
        ended
    }

    fn end_if_refused(&mut self, race: u32) -> Option<Ended> {
        let Race { program, holder, market, ref ends } = self.block.agenda.races[race as usize];
        let ended = *ends.get(self.exchange.stake_count(holder))?;
        let (figures, stakes) = self.measure(program);
        let is_flat = stakes == 0 && figures.markets == 0 && figures.sure != 0;
        if !is_flat || !self.snapshot.has_same_viewers(holder) {
            return None;
        }
        let before = self.block.mark();
        self.block.save_books(self.exchange, &before);
        // With no work to spend, a liquidation that is not refused is given up at its first step.
        let traded = self.liquidate(program, holder, market, 0);
        if traded.work == 0 && traded.results == [OpResult::Rejected(Reject::NotLiquidatable)] {
            return Some(ended);
        }
        self.block.rollback(self.exchange, before);
        None
    }
}
