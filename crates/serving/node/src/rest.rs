//! Keeps background work off the cores while a fast block closes, and while orders wait for a slow block.
//!
//! All of a block's orders wait for the same few milliseconds of work. A lower priority does not
//! protect that work: it still shares its core's other hardware thread, and Linux stops looking for
//! an idle core once the machine is nearly full. So stages whose work can wait rest between their
//! steps and within long ones, where they hold no lock.
//! Between rests they [give way](kestrel_net::priority::give_way), which also covers steps that are under way.
//!
//! Planners whose plan is late do neither, unless the replica is *strained*: orders alone have just made a block
//! slow. Calls then wait, and not orders, since a leader settles little more than was planned.
//! See `journal/waiting-for-a-core.md`, `journal/after-a-close.md` and `journal/what-orders-can-spare.md`.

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
/// How long a planner's word lasts that its plan is late.
const LATE: Duration = Duration::from_millis(BLOCK_MS);
/// A block that takes this long to leave strains the replica.
const SLOW_BLOCK: Duration = Duration::from_millis(50);
/// How long that lasts.
const STRAIN: Duration = Duration::from_secs(1);
/// Planners then rest for twice as long as each block takes, since gateways have as much to do. This bounds that.
const STRAINED_REST_MAX: Duration = Duration::from_millis(75);
/// How the names of the threads begin that give way.
const GIVING_WAY: [&str; 7] =
    ["planner", "keeper", "hasher", "archivist", "recorder", "charter", "checkpointer"];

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
    block: AtomicU64,
    published: AtomicU64,
    ends_at: AtomicU64,
    /// When `block` was committed, or 0.
    committed_at: AtomicU64,
    /// Whether it has left, and within a rest. Rests that are full already are not made longer.
    has_left_soon: AtomicBool,
    plan_late_until: AtomicU64,
    published_at: AtomicU64,
    strained_until: AtomicU64,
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

    /// None does while the replica catches up, since its background threads then set its pace. Nor while a
    /// plan is late, which needs the keeper's view as well as its planners, unless under strain.
    fn gives_way(&self, thread: &str, now: Duration) -> bool {
        let is_level = self.since_commit(now) < LEVEL;
        let is_late = micros(now) < self.plan_late_until.load(Relaxed);
        let may_wait = !is_late || self.is_strained(now);
        is_level && may_wait && GIVING_WAY.iter().any(|it| thread.starts_with(it))
    }

    fn is_strained(&self, now: Duration) -> bool {
        micros(now) < self.strained_until.load(Relaxed)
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

    pub fn plan_is_late(&self, now: Duration) {
        self.plan_late_until.store(micros(now + LATE), Relaxed);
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
        if took >= SLOW_BLOCK && !follows_boundary && self.since_commit(now) < LEVEL {
            self.strained_until.store(micros(now + STRAIN), Relaxed);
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
        if rester == Rester::HurriedPlanner && !is_strained {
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

    #[test]
    fn background_threads_give_way_while_the_replica_is_level_and_its_plan_on_time() {
        let (rest, ms) = (Rest::default(), Duration::from_millis);
        let giving_way =
            |at| ["executor", "hasher-1", "planner"].map(|it| rest.gives_way(it, ms(at)));
        rest.close_committed(BlockNumber(500), ms(900));
        assert_eq!(giving_way(950), [false; 3]);
        rest.block_published(BlockNumber(500), ms(990));
        rest.close_committed(BlockNumber(501), ms(1_000));
        assert_eq!(giving_way(1_010), [false, true, true]);
        rest.plan_is_late(ms(1_020));
        let later = [1_030, 1_130, 1_200].map(giving_way);
        assert_eq!(later, [[false; 3], [false, true, true], [false; 3]]);
    }

    #[test]
    fn a_hurried_planner_rests_only_while_blocks_are_slow_and_keeps_a_quarter_of_the_time() {
        let rested = [6, 45, 55, 90].map(|it| rested_ms_of(Rester::HurriedPlanner, 100, it));
        assert_eq!(rested, [0, 0, 750, 750]);
    }

    #[test]
    fn a_slow_block_has_a_late_plan_give_way_for_a_second_unless_a_window_made_it_slow() {
        let gives_way_after = |block: u64| {
            let (rest, ms) = (Rest::default(), Duration::from_millis);
            rest.block_published(BlockNumber(block - 1), ms(910));
            let blocks = (0..20).map(|later| {
                let (block, at) = (BlockNumber(block + later), 1_000 + 100 * later);
                rest.close_committed(block, ms(at));
                rest.block_published(block, ms(at + if later == 0 { 60 } else { 6 }));
                rest.plan_is_late(ms(at + 70));
                rest.gives_way("planner", ms(at + 80))
            });
            blocks.filter(|it| *it).count()
        };
        assert_eq!([505, 501].map(gives_way_after), [10, 0]);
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
