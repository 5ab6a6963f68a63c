//! How many of the queued calls are worth planning.
//!
//! A call that slips must be planned again, so planning a long queue to its end would burn cores each
//! second for nothing. It goes only by the log's counts, so followers plan what their leader does.

const CALLS_MIN: usize = 4_096;
/// How far to plan beyond the largest recent block, in sixteenths of it. A full window gives the first, and
/// each block that settles all that was planned moves on by one.
const SPARE: [usize; 4] = [1, 4, 16, 48];
/// A block that settles less than this fraction of the largest recent one has lost its window.
const LOST_DIVISOR: usize = 8;

#[derive(Clone, Copy, Default)]
pub(crate) struct Horizon {
    /// The last blocks that settled any calls.
    recent: [usize; 3],
    /// The largest of those.
    pub most: usize,
    /// An index into [`SPARE`].
    boldness: usize,
    /// The calls that slipped from the last block.
    slipped: usize,
    /// The blocks in a row that have settled none of their calls.
    missed: u32,
}

impl Horizon {
    /// How many of so many due calls to plan.
    pub fn of(self, due: usize) -> usize {
        let most = self.most.max(CALLS_MIN);
        let fitting = most + most * SPARE[self.boldness] / 16;
        if self.slipped == 0 { due } else { due.min(fitting) }
    }

    /// How many of them the window will need, to keep up with new calls as far as it lately could.
    pub fn needed_of(self, due: usize) -> usize {
        if self.slipped == 0 { due } else { due.saturating_sub(self.slipped).min(self.most) }
    }

    /// Whether the seal will wait for the first call, as it does after two such blocks.
    pub fn owes_head(self) -> bool {
        self.missed >= 2
    }

    /// Notes how many of a block's calls settled.
    pub fn sealed(&mut self, settled: usize, due: usize) {
        let boldest = SPARE.len() - 1;
        self.boldness = match settled {
            // One block that is cut short may be an accident, such as a change of leader.
            _ if self.slipped == 0 => boldest,
            _ if settled >= self.of(due) => boldest.min(self.boldness + 1),
            // A lost window says nothing about what fits in one.
            _ if settled <= self.most / LOST_DIVISOR => self.boldness,
            _ => 0,
        };
        if settled > 0 {
            self.recent = [settled, self.recent[0], self.recent[1]];
            self.most = self.recent.into_iter().fold(0, usize::max);
        }
        self.missed = if settled == 0 && due > 0 { self.missed.saturating_add(1) } else { 0 };
        self.slipped = due - settled;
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
        assert_eq!(blocks(&[16_000; 5])[2..], [(16_000, 17_000); 3]);
    }

    #[test]
    fn uneven_windows_waste_little_planning() {
        let planned = blocks(&[16_000, 9_000, 16_000, 9_000, 9_000]).into_iter().map(|it| it.1);
        assert_eq!(planned.skip(2).max(), Some(17_000));
    }

    #[test]
    fn it_follows_windows_that_have_become_shorter_within_three_blocks() {
        assert_eq!(blocks(&[32_000, 32_000, 8_000, 8_000, 8_000, 8_000])[5], (8_000, 8_500));
    }

    #[test]
    fn lost_and_short_windows_do_not_shrink_the_next_block() {
        for outage in [&[0; 8][..], &[5_000], &[5_000, 0, 5_000]] {
            let rooms = [&[16_000; 3], outage, &[16_000]].concat();
            assert_eq!(blocks(&rooms).last().unwrap().0, 16_000, "{outage:?}");
        }
    }

    #[test]
    fn the_first_block_after_an_outage_may_take_four_seconds_of_calls() {
        for outage in [[0, 0, 0], [1, 0, 1], [6_000, 0, 0]] {
            let (mut horizon, mut due) = (Horizon::default(), 0);
            for settled in [15_000; 3].into_iter().chain(outage) {
                due += 15_000;
                horizon.sealed(settled, due);
                due -= settled;
            }
            assert_eq!(horizon.of(due + 15_000), due + 15_000, "{outage:?}");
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
    fn it_grows_ever_faster_while_all_that_is_planned_settles() {
        let rooms = [8_000, 8_000, 60_000, 60_000, 60_000, 60_000];
        let settled = blocks(&rooms).into_iter().map(|it| it.0);
        assert_eq!(Vec::from_iter(settled.skip(2)), [8_500, 10_625, 21_250, 60_000]);
    }
}
