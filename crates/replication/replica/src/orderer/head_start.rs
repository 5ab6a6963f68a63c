//! After an outage, the leader logs cancels and word of lost connections before anything else.
//!
//! Makers may have died meanwhile, and only their own gateways know. Those find the leader within
//! moments of each other, so it holds all other requests back for a little longer than that.

use kestrel_types::{BLOCK_MS, BlockNumber};
use std::time::Duration;

/// A change of leader takes less, and gateways refuse nothing for so long.
const OUTAGE_MIN: Duration = Duration::from_millis(700);
/// Disks that are steadily slow cause no outage. A boundary can keep blocks so many commits apart.
const COMMITS_PER_GAP: u32 = 4;
/// Two blocks close in it, so the leases that have run out end too.
const HEAD_START: Duration = Duration::from_millis(BLOCK_MS * 5 / 2);

#[derive(Default)]
pub(super) struct HeadStart {
    committed: BlockNumber,
    /// When this replica last saw a block commit. A leader goes on claiming the lead for a while after that.
    served_at: Option<Duration>,
    /// When that was last [`OUTAGE_MIN`] ago.
    outage_at: Duration,
    until: Duration,
}

impl HeadStart {
    /// Whether orders must wait, if this replica leads. Call it whenever the orderer works.
    pub fn holds(
        &mut self,
        now: Duration,
        leads: bool,
        committed: BlockNumber,
        commit_time: Duration,
    ) -> bool {
        let usual_gap = if leads { COMMITS_PER_GAP * commit_time } else { Duration::ZERO };
        let is_out = self.served_at.is_none_or(|at| now >= at + OUTAGE_MIN.max(usual_gap));
        if is_out {
            self.outage_at = now;
        }
        // One that wakes or starts first hears of old blocks, and is elected a moment later.
        if is_out || !leads && now < self.outage_at + 2 * OUTAGE_MIN {
            self.until = now + HEAD_START;
        }
        if std::mem::replace(&mut self.committed, committed) < committed {
            self.served_at = Some(now);
        }
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy, PartialEq)]
    enum Doing {
        Follows,
        Leads,
        LeadsInVain,
        HearsNothing,
        IsFrozen,
    }
    use Doing::*;

    /// For how long a replica holds orders if it leads after these spells, all in milliseconds.
    fn held_after(spells: &[(Doing, u64)]) -> usize {
        let (mut head_start, mut now, mut block) = (HeadStart::default(), 0, 0);
        let mut step = |doing| {
            (now, block) = (now + 1, block + u64::from(matches!(doing, Follows | Leads)));
            doing != IsFrozen
                && head_start.holds(
                    Duration::from_millis(now),
                    matches!(doing, Leads | LeadsInVain),
                    BlockNumber(block),
                    Duration::from_millis(70),
                )
        };
        for (doing, ms) in spells {
            (0..*ms).for_each(|_| _ = step(*doing));
        }
        (0..2_000).filter(|_| step(Leads)).count().next_multiple_of(10)
    }

    #[test]
    fn steadily_slow_disks_give_no_head_start() {
        let (mut head_start, ms) = (HeadStart::default(), Duration::from_millis);
        let holds = |at: &u64| head_start.holds(ms(*at), true, BlockNumber(1 + at / 900), ms(450));
        assert_eq!((0..9_000).filter(holds).count(), 250, "only the start does");
    }

    #[test]
    fn every_kind_of_outage_gives_a_head_start_and_a_change_of_leader_gives_none() {
        assert_eq!(held_after(&[(Follows, 3_000), (HearsNothing, 400)]), 0);
        assert_eq!(held_after(&[(Follows, 3_000), (HearsNothing, 700)]), 250);
        assert_eq!(held_after(&[(Leads, 3_000), (IsFrozen, 700)]), 250);
        assert_eq!(held_after(&[(Leads, 3_000), (LeadsInVain, 300), (HearsNothing, 400)]), 250);
        assert_eq!(held_after(&[(Leads, 3_000), (LeadsInVain, 700)]), 250);
        let returns = [(Follows, 3_000), (IsFrozen, 3_000), (Follows, 20), (HearsNothing, 500)];
        assert_eq!([&returns[..], &returns[2..]].map(held_after), [250; 2]);
    }
}
