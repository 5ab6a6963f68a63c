//! Keeps background work off the cores while a fast block closes, and while orders wait for a slow block.
//!
//! All of a block's orders wait for the same few milliseconds of work. A lower priority does not
//! protect that work: it still shares its core's other hardware thread, and Linux stops looking for
//! an idle core once the machine is nearly full. So stages whose work can wait rest between their
//! steps and within long ones, where they hold no lock.
//! Planners whose plan is late skip their rests.
//!
//! A replica is *strained* while orders alone keep its blocks slow. All planners then rest, and between rests
//! background threads [give way](kestrel_net::priority::give_way). So calls wait, and not orders, since a leader
//! settles little more than was planned. On a calm day that would cost calls seconds and gain orders nothing.
//! See `journal/waiting-for-a-core.md`, `journal/after-a-close.md` and `journal/giving-way-only-under-strain.md`.

use kestrel_types::{BLOCK_MS, BLOCKS_PER_BOUNDARY, BlockNumber};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{ops::Range, sync::Arc, time::Duration};

const REST_MAX: Duration = Duration::from_millis(25);
/// The block after a boundary may still have all its orders to match.
const REST_AFTER_BOUNDARY_MAX: Duration = Duration::from_millis(60);
/// It goes on for this long after the block, while the last pieces are sent.
const LINGER: Duration = Duration::from_millis(4);
/// And this much longer, while gateways on the same machine write their answers.
const FAN_OUT: Duration = Duration::from_millis(8);
/// After a close's commit, when the next is expected. A rest begins early, so that steps under way can end, and
/// the block's last pieces and its commit have the cores too.
const NEXT_CLOSE: Range<Duration> =
    Duration::from_millis(BLOCK_MS - 6)..Duration::from_millis(BLOCK_MS + 6);
/// A replica that catches up commits closes in quick succession, and must not rest for each.
const GAP_MIN: Duration = Duration::from_millis(BLOCK_MS * 4 / 5);
/// From a boundary's close, the time in which calls settle and the orders that waited for them run.
const BOUNDARY: Duration = Duration::from_millis(BLOCK_MS);
const BOUNDARY_GAP_MIN: Duration = GAP_MIN.saturating_mul(BLOCKS_PER_BOUNDARY as u32);
/// A replica is level with the venue for so long after a close that gateways await.
const LEVEL: Duration = Duration::from_millis(2 * BLOCK_MS);
/// Blocks that take this long to leave, on a running average, strain the replica.
const STRAINED_BLOCK: Duration = Duration::from_millis(20);
/// Each block is one of so many parts of that average.
const AVERAGE_PARTS: u64 = 8;
/// And counts as at most this long, so that one stall is no strain.
const COUNTED_MAX: Duration = Duration::from_millis(50);
/// Planners then rest for twice as long as each block takes, since gateways have as much to do. This bounds that.
const STRAINED_REST_MAX: Duration = Duration::from_millis(75);
/// How the names of the threads begin that give way. The archivist does not: its work grows with the very orders
/// that strain a replica, and matching pauses for it.
const GIVING_WAY: [&str; 6] =
    ["planner", "keeper", "hasher", "recorder", "charter", "checkpointer"];

/// Who rests.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rester {
    /// Settling may be waiting for it, so it rests only for closes.
    Planner,
    /// One whose plan would miss its window. It rests only under strain.
    HurriedPlanner,
    Background,
}

/// Times are in microseconds. A race between its writers can only change one rest's length.
#[derive(Default)]
pub(crate) struct Rest {
    /// While matching may come to wait for background threads, none rests or gives way but the planners.
    pub is_backlogged: AtomicBool,
    block: AtomicU64,
    published: AtomicU64,
    ends_at: AtomicU64,
    /// When `block` was committed, or 0.
    committed_at: AtomicU64,
    /// Whether it has left, and within a rest. Rests that are full already are not made longer.
    has_left_soon: AtomicBool,
    published_at: AtomicU64,
    /// How long blocks have lately taken to leave.
    average_block: AtomicU64,
    strained_rest_ends_at: AtomicU64,
    boundary_ends_at: AtomicU64,
    next_boundary_from: AtomicU64,
    executes_until: AtomicU64,
}

impl Rest {
    /// It decides from now on which threads of the process give way.
    pub fn start() -> std::io::Result<Arc<Self>> {
        let rest = Arc::<Self>::default();
        let asked = rest.clone();
        kestrel_net::priority::give_way(move |name| {
            asked.gives_way(name, crate::wiring::elapsed())
        })?;
        Ok(rest)
    }

    fn gives_way(&self, thread: &str, now: Duration) -> bool {
        let is_awaited = self.is_backlogged.load(Relaxed) && !thread.starts_with("planner");
        self.is_strained(now) && !is_awaited && GIVING_WAY.iter().any(|it| thread.starts_with(it))
    }

    /// A replica that catches up never is, since its background threads then set its pace.
    fn is_strained(&self, now: Duration) -> bool {
        self.since_commit(now) < LEVEL && self.average_block.load(Relaxed) >= micros(STRAINED_BLOCK)
    }

    pub fn close_committed(&self, block: BlockNumber, now: Duration) {
        // One that takes its peers' changes publishes nothing, and its archivist sets its pace.
        let is_awaited = block.0 <= self.published.load(Relaxed) + 2;
        if is_awaited && self.since_commit(now) >= GAP_MIN {
            self.block.store(block.0, Relaxed);
            self.has_left_soon.store(false, Relaxed);
            let follows_boundary = block.0 % BLOCKS_PER_BOUNDARY == 1;
            let longest = if follows_boundary { REST_AFTER_BOUNDARY_MAX } else { REST_MAX };
            self.ends_at.store(micros(now + longest), Relaxed);
            self.strained_rest_ends_at.store(micros(now + STRAINED_REST_MAX), Relaxed);
            self.committed_at.store(micros(now), Relaxed);
        }
        if block.boundary().is_some() && micros(now) >= self.next_boundary_from.load(Relaxed) {
            self.boundary_ends_at.store(micros(now + BOUNDARY), Relaxed);
            self.next_boundary_from.store(micros(now + BOUNDARY_GAP_MIN), Relaxed);
        }
    }

    fn since_commit(&self, now: Duration) -> Duration {
        match self.committed_at.load(Relaxed) {
            0 => Duration::MAX,
            at => now.saturating_sub(Duration::from_micros(at)),
        }
    }

    /// Runs a step of the matching thread.
    pub fn while_executing<T>(&self, now: impl Fn() -> Duration, step: impl FnOnce() -> T) -> T {
        self.executes_until.store(u64::MAX, Relaxed);
        let result = step();
        self.executes_until.store(micros(now() + LINGER), Relaxed);
        result
    }

    pub fn block_published(&self, block: BlockNumber, now: Duration) {
        self.published.store(block.0, Relaxed);
        self.note_strain(block, now);
        let is_soon = block.0 == self.block.load(Relaxed) && self.since_commit(now) < REST_MAX;
        self.has_left_soon.store(is_soon, Relaxed);
        let left = match self.block.load(Relaxed).saturating_sub(block.0) {
            0 => LINGER,
            1 => REST_MAX,
            // No gateway waits for a replica that is so far behind, and it needs its planners.
            _ => Duration::ZERO,
        };
        self.ends_at.fetch_min(micros(now + left), Relaxed);
    }

    /// Only a block's own time counts. A replica that is late for lack of plans needs its planners all the more.
    fn note_strain(&self, block: BlockNumber, now: Duration) {
        let last_left_at = Duration::from_micros(self.published_at.swap(micros(now), Relaxed));
        let took = now.saturating_sub(last_left_at).min(self.since_commit(now));
        let follows_boundary = block.0 % BLOCKS_PER_BOUNDARY == 1;
        if block.0 == self.block.load(Relaxed) {
            self.strained_rest_ends_at.fetch_min(micros(now + took), Relaxed);
        }
        if !follows_boundary && self.since_commit(now) < LEVEL {
            let earlier = self.average_block.load(Relaxed) * (AVERAGE_PARTS - 1);
            let average = (earlier + micros(took.min(COUNTED_MAX))) / AVERAGE_PARTS;
            self.average_block.store(average, Relaxed);
        }
    }

    /// Sleeps for as long as a rest lasts.
    pub fn take(&self, rester: Rester) {
        while let Some(nap) = self.nap(rester, crate::wiring::elapsed()) {
            std::thread::sleep(nap);
        }
    }

    /// How long a resting stage sleeps before it asks again.
    fn nap(&self, rester: Rester, now: Duration) -> Option<Duration> {
        let is_strained = self.is_strained(now);
        if rester == Rester::HurriedPlanner && !is_strained
            || rester == Rester::Background && self.is_backlogged.load(Relaxed)
        {
            return None;
        }
        let mut ends_at = self.ends_at.load(Relaxed);
        let since_commit = self.since_commit(now);
        if self.has_left_soon.load(Relaxed) {
            if NEXT_CLOSE.contains(&since_commit) {
                return Some(LINGER);
            } else if since_commit < REST_MAX {
                ends_at += micros(FAN_OUT);
            }
        }
        if rester == Rester::Background {
            let busy_until = self.executes_until.load(Relaxed);
            ends_at = ends_at.max(self.boundary_ends_at.load(Relaxed).min(busy_until));
        } else if is_strained {
            ends_at = ends_at.max(self.strained_rest_ends_at.load(Relaxed));
        }
        let left = Duration::from_micros(ends_at).saturating_sub(now);
        (!left.is_zero()).then(|| left.min(LINGER))
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds of rest in a second, if closes come so often and take so long.
    fn rested_ms(every_ms: u64, takes_ms: u64) -> usize {
        rested_ms_of(Rester::Background, every_ms, takes_ms)
    }

    fn rested_ms_of(rester: Rester, every_ms: u64, takes_ms: u64) -> usize {
        let rest = Rest::default();
        let rests = |ms: &u64| {
            let now = Duration::from_millis(*ms);
            if ms.is_multiple_of(every_ms) {
                rest.close_committed(BlockNumber(ms / every_ms), now);
            }
            if (ms - takes_ms).is_multiple_of(every_ms) {
                rest.block_published(BlockNumber((ms - takes_ms) / every_ms), now);
            }
            rest.nap(rester, now).is_some()
        };
        (9_000..11_000).filter(rests).filter(|ms| *ms >= 10_000).count()
    }

    #[test]
    fn a_rest_begins_ahead_of_its_close_and_ends_soon_after_its_block() {
        assert_eq!(rested_ms(100, 6), 10 * (6 + 6 + 4 + 8));
        assert_eq!(rested_ms_of(Rester::Planner, 100, 6), rested_ms(100, 6));
    }

    /// Closes blocks on time from block 500 on, which take so many milliseconds each.
    /// Gives the number after which a planner gave way.
    fn run_blocks(rest: &Rest, blocks: u64, takes_ms: impl Fn(u64) -> u64) -> usize {
        let ms = Duration::from_millis;
        rest.block_published(BlockNumber(499), ms(49_910));
        let gives_way = |block: &u64| {
            rest.close_committed(BlockNumber(*block), ms(100 * block));
            rest.block_published(BlockNumber(*block), ms(100 * block + takes_ms(*block)));
            rest.gives_way("planner", ms(100 * block + 99))
        };
        (500..500 + blocks).filter(gives_way).count()
    }

    #[test]
    fn nothing_gives_way_on_a_calm_day_whatever_its_windows_and_single_stalls() {
        let giving_way = |takes_ms: fn(u64) -> u64| run_blocks(&Rest::default(), 100, takes_ms);
        assert_eq!(giving_way(|_| 8), 0);
        assert_eq!(giving_way(|block| if block % 10 == 5 { 95 } else { 8 }), 0);
        assert_eq!(giving_way(|block| if block % 10 == 1 { 95 } else { 18 }), 0);
    }

    #[test]
    fn strain_begins_with_the_third_slow_block_and_ends_within_a_second_of_the_last() {
        let takes_ms = |block| if (522..550).contains(&block) { 60 } else { 8 };
        let giving_way = [24, 25, 50, 100].map(|it| run_blocks(&Rest::default(), it, takes_ms));
        assert_eq!(giving_way, [0, 1, 26, 36]);
    }

    #[test]
    fn only_background_threads_give_way_and_only_while_the_replica_is_level() {
        let (rest, ms) = (Rest::default(), Duration::from_millis);
        run_blocks(&rest, 20, |_| 40);
        let giving_way =
            |at| ["executor", "hasher-1", "planner"].map(|it| rest.gives_way(it, ms(at)));
        assert_eq!([52_099, 52_100].map(giving_way), [[false, true, true], [false; 3]]);
    }

    #[test]
    fn the_archivist_keeps_its_share_under_strain() {
        let rest = Rest::default();
        assert!(run_blocks(&rest, 20, |_| 40) > 0);
        assert!(!rest.gives_way("archivist", Duration::from_millis(52_000)));
    }

    #[test]
    fn nothing_that_matching_may_soon_wait_for_rests_or_gives_way() {
        let (rest, now) = (Rest::default(), Duration::from_millis(52_001));
        run_blocks(&rest, 20, |_| 40);
        rest.close_committed(BlockNumber(520), now);
        let yielding = [false, true].map(|is_backlogged| {
            rest.is_backlogged.store(is_backlogged, Relaxed);
            let threads = ["keeper", "checkpointer", "planner"].map(|it| rest.gives_way(it, now));
            (threads, rest.nap(Rester::Background, now).is_some())
        });
        assert_eq!(yielding, [([true; 3], true), ([false, false, true], false)]);
    }

    #[test]
    fn a_hurried_planner_rests_only_while_blocks_are_slow_and_keeps_a_quarter_of_the_time() {
        let rested = [6, 18, 35, 55, 90].map(|it| rested_ms_of(Rester::HurriedPlanner, 100, it));
        assert_eq!(rested, [0, 0, 700, 750, 750]);
    }

    #[test]
    fn slow_or_frequent_closes_leave_most_of_the_time() {
        assert_eq!(rested_ms(100, 90), 9 * 25 + 60);
        assert!(rested_ms(20, 30) < 400);
    }

    #[test]
    fn all_but_planners_rest_while_a_boundary_keeps_the_matching_thread_busy() {
        let (rest, ms) = (Rest::default(), Duration::from_millis);
        let resting =
            |at| [Rester::Planner, Rester::Background].map(|it| rest.nap(it, ms(at)).is_some());
        rest.close_committed(BlockNumber(10), ms(1_000));
        rest.block_published(BlockNumber(10), ms(1_006));
        let while_busy = rest.while_executing(|| ms(1_060), || [resting(1_050), resting(1_101)]);
        assert_eq!(while_busy, [[false, true], [false, false]]);
        assert_eq!([resting(1_062), resting(1_065)], [[false, true], [false, false]]);
    }

    #[test]
    fn a_replica_that_replays_or_publishes_nothing_does_not_rest() {
        assert_eq!(rested_ms(100, 5_001), 0);
        let (rest, now) = (Rest::default(), Duration::from_secs(1));
        rest.close_committed(BlockNumber(500), now);
        assert_eq!(rest.nap(Rester::Background, now), None);
    }
}
