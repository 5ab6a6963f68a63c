//! The close of a block: time passes, and everything that waits for it gets its bounded turn.

use crate::state::{BlockUse, Phase};
use crate::{Engine, Output};
use kestrel_types::*;

impl Engine {
    /// Sets the time, does the block's bounded work, and ends with [`Self::publish_books`].
    pub(crate) fn close_block(&mut self, time: Millis, out: &mut Output) {
        let interval = self.venue.limits.funding_interval.0;
        let was_funded_early = time.0 / interval < self.venue.time.0 / interval;
        if time < self.venue.time {
            self.step_back(time);
        }
        // Requests must not be able to use up what triggers need.
        self.block.work.dust = Phase::CloseDust;
        let before = self.venue.time;
        self.venue.time = time.max(before);
        self.advance_program_time(Millis(BLOCK_MS));
        self.let_jumps_stand(self.venue.time - before);
        self.note_all_trust();
        self.run_waterfall(out);
        // Before anything frees money that the block's takers could not count on.
        self.measure_premiums(out);
        self.fire_dead_men(self.venue.time, out);
        self.pull_debtors_orders(out);
        let looks_left = self.remove_doomed(out);
        self.remove_doomed_exits(out);
        self.wind_down_settled(out);
        self.return_vacated();
        self.review_loss_limits();
        let crowded = self.close_payers_past_limits(out);
        self.sample_premiums(&crowded);
        let interval_ended = self.venue.time.0 / interval > before.0 / interval
            && !std::mem::take(&mut self.venue.stepped_back.skips_funding);
        let funded = match was_funded_early {
            true => self.take_funding_back(),
            false => self.pay_funding(interval_ended),
        };
        self.keep_ledger(before, &funded, out);
        self.run_waterfall(out);
        self.release_settled(out);
        self.review_brackets(out);
        self.heed_missed_marks();
        self.fire_triggers(out);
        self.remove_newly_doomed(looks_left, out);
        self.review_brackets(out);
        self.make_triggers_due(self.market_ids());
        self.return_withheld(out);
        self.hold_further_jumps();
        self.note_shown_depth();
        self.market_ids().for_each(|id| self.note_lasting_doubt(id));
        self.note_fund_peak();
        self.bank_insurance(out);
        self.drop_final_levies();
        self.count_pending();
        self.publish_books(out);
        debug_assert!(self.are_brackets_reviewed(), "a review would depend on a hint");
        let (stamp, work) = (self.block.stamp.wrapping_add(1), self.block.work.renewed());
        self.block = BlockUse { stamp, work, ..BlockUse::default() };
        // Work that waited for the next close would hold up all of that block's answers.
        self.block.is_waterfall_due = self.venue.fund.is_behind;
    }

    /// The mark of a market that is open, if it is trusted.
    pub fn live_mark(&self, id: MarketId) -> Option<Ticks> {
        let market = self.market_row(id);
        (market.status == MarketStatus::Open && self.is_trusted(id)).then_some(market.mark)
    }
}
