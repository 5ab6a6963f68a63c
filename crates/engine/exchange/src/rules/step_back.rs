//! Brings back a venue whose time has run ahead. See `docs/contributors/replication.md`.

use crate::Engine;
use crate::state::{AccountRow, Guard};
use kestrel_types::*;

impl Engine {
    /// Sets the time back, along with every time that the state holds.
    pub(super) fn step_back(&mut self, to: Millis) {
        let (from, limits) = (self.venue.time, self.venue.limits);
        assert!(to < from, "a step back goes back");
        self.venue.stepped_back.furthest = self.venue.stepped_back.furthest.max(from);
        self.venue.time = to;
        self.venue.round.opens_day |= self.rules.marks_steps_back();

        // Time may have stood still for hours, so the age of a mark from the future is unknown.
        let stale = Millis(to.0.saturating_sub(limits.price_age_max.0).saturating_sub(1));
        let back = |time: Millis| Millis(time.0.saturating_sub((from - to).0));
        for market in &mut self.markets {
            // No price gets younger.
            for time in market.feed.price_times().chain([&mut market.mark_time]) {
                *time = if *time > to { back(*time).min(stale) } else { back(*time) };
            }
            market.feed.step_back(to, stale);
        }
        // What has ended must not begin again when its time comes round.
        for key in Vec::from_iter(self.shards.in_order(|it| it.protections.keys().copied())) {
            let guard = self.shards[key].protections[&key];
            if !(guard.is_running(from) && guard.is_running(to)) {
                self.shards[key].protections.set(key, Some(Guard::new(guard.protection)));
            }
        }
        // A switch keeps the time that it had left. Too early cancels orders; too late loses money.
        for (at, account) in Vec::from_iter(self.shards.in_order(|it| it.dead_men.iter().copied()))
        {
            let dead_man = Some(back(at));
            self.set_account(account, AccountRow { dead_man, ..*self.account_row(account) });
        }
    }

    /// Each close does this. A test bench may too, in place of a day's closes. The count starts from
    /// the first close at which there is an account, whose time a client has seen and can replay.
    pub(crate) fn advance_program_time(&mut self, by: Millis) {
        if self.account_count() > 1 {
            let counted = self.venue.for_programs.time.map(|time| time + by);
            self.venue.for_programs.time = counted.or(Some(self.program_time()));
        }
    }
}
