//! Brings back a venue whose time has run ahead. See `docs/contributors/replication.md`.

use super::Frozen;
use crate::state::{AccountRow, SteppedBack};
use kestrel_types::*;

impl Frozen {
    /// Sets the time back, along with every time that the state holds.
    pub(super) fn step_back(&mut self, to: Millis) {
        let (from, limits) = (self.venue.time, self.venue.limits);
        assert!(to < from, "a step back goes back");
        let (interval, earlier) = (limits.funding_interval.0, self.venue.stepped_back);
        self.venue.stepped_back = SteppedBack {
            furthest: earlier.furthest.max(from),
            skips_funding: earlier.skips_funding || from.0 / interval > to.0 / interval,
        };
        self.venue.time = to;

        // Time may have stood still for hours, so the age of a mark from the future is unknown.
        let stale = Millis(to.0.saturating_sub(limits.price_age_max.0).saturating_sub(1));
        for market in &mut self.markets {
            market.mark_time = if market.mark_time > to { stale } else { market.mark_time };
            market.feed.step_back(to, stale);
        }
        // A switch keeps the time that it had left. Too early cancels orders; too late loses money.
        for (at, account) in Vec::from_iter(self.shards.in_order(|it| it.dead_men.iter().copied()))
        {
            let dead_man = Some(Millis(at.0.saturating_sub((from - to).0)));
            self.0.set_account(account, AccountRow { dead_man, ..*self.account_row(account) });
        }
    }

    /// Each close does this. A test bench may too, in place of a day's closes. The count starts from
    /// the first close at which there is an account, whose time a client has seen and can replay.
    pub fn advance_program_time(&mut self, by: Millis) {
        if self.rules.programs_count_blocks() && self.account_count() > 1 {
            let counted = self.venue.for_programs.time.map(|time| time + by);
            self.venue.for_programs.time = counted.or(Some(self.program_time()));
        }
    }
}
