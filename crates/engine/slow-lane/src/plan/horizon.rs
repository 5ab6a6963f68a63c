//! How many of the queued calls are worth planning.
//!
//! A call that slips must be planned again, so planning a long queue to its end would burn cores each
//! second for nothing. It goes only by the log's counts, so followers plan what their leader does.

const CALLS_MIN: usize = 4_096;

#[derive(Clone, Copy, Default)]
pub(crate) struct Horizon {
    /// The largest recent block. It fades by a tenth with each.
    pub most: usize,
    /// None while no call slips.
    calls: Option<usize>,
    /// The calls that slipped from the last block.
    slipped: usize,
    /// The blocks in a row that have settled none of their calls.
    missed: u32,
}

impl Horizon {
    /// How many of so many due calls to plan.
    pub fn of(self, due: usize) -> usize {
        self.calls.map_or(due, |calls| calls.min(due))
    }

    /// How many of them the window will need, to keep up with new calls as far as it lately could.
    pub fn needed_of(self, due: usize) -> usize {
        self.calls.map_or(due, |_| due.saturating_sub(self.slipped).min(self.most))
    }

    /// Whether the seal will wait for the first call, as it does after two such blocks.
    pub fn owes_head(self) -> bool {
        self.missed >= 2
    }

    /// Notes how many of a block's calls settled.
    pub fn sealed(&mut self, settled: usize, due: usize) {
        self.missed = if settled == 0 && due > 0 { self.missed.saturating_add(1) } else { 0 };
        // A lost window says nothing about what fits in one.
        let faded = if settled == 0 { self.most } else { self.most - self.most / 10 };
        let was_full = settled < self.of(due) && self.calls.is_some();
        (self.most, self.slipped) = (faded.max(settled), due - settled);
        let spare = if was_full && settled > 0 { self.most / 4 } else { self.most };
        self.calls = (settled < due).then_some(CALLS_MIN.max(self.most + spare));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What each block settles and plans of an endless queue, in windows with this room.
    fn blocks(rooms: &[usize]) -> Vec<(usize, usize)> {
        let (mut horizon, due) = (Horizon::default(), 60_000);
        let block = |room: &usize| {
            let planned = horizon.of(due);
            horizon.sealed(planned.min(*room), due);
            (planned.min(*room), planned)
        };
        rooms.iter().map(block).collect()
    }

    #[test]
    fn full_windows_waste_little_planning() {
        assert_eq!(blocks(&[16_000; 5])[2..], [(16_000, 20_000); 3]);
    }

    #[test]
    fn uneven_windows_waste_little_planning() {
        let planned = blocks(&[16_000, 9_000, 16_000, 9_000, 9_000]).into_iter().map(|it| it.1);
        assert_eq!(planned.skip(2).max(), Some(20_000));
    }

    #[test]
    fn lost_and_short_windows_do_not_shrink_the_next_block() {
        for outage in [&[0; 8][..], &[5_000], &[5_000, 0, 5_000]] {
            let rooms = [&[16_000; 3], outage, &[16_000]].concat();
            assert_eq!(blocks(&rooms).last().unwrap().0, 16_000, "{outage:?}");
        }
    }

    #[test]
    fn neither_a_backlog_nor_the_excess_of_a_flood_is_needed() {
        let mut horizon = Horizon::default();
        assert_eq!(horizon.needed_of(15_000), 15_000);
        horizon.sealed(20_000, 45_000);
        assert_eq!([25_000, 40_000, 65_000].map(|it| horizon.needed_of(it)), [0, 15_000, 20_000]);
    }

    #[test]
    fn it_doubles_while_all_that_is_planned_settles() {
        let settled = blocks(&[100, 40_000, 40_000, 40_000]).into_iter().map(|it| it.0);
        assert_eq!(Vec::from_iter(settled), [100, 4_096, 8_192, 16_384]);
    }
}
