//! Where each fast block's time goes, from its close to its last piece, and a line for a slow one.

use super::effort::Effort;
use crate::board::{Board, Pen};
use crate::orderer::Work;
use kestrel_types::{BLOCK_MS, BLOCKS_PER_BOUNDARY, BlockNumber, node_wire::SLOW_BLOCK_MS};
use std::{collections::BTreeMap, time::Duration};

const SLOW: Duration = Duration::from_millis(SLOW_BLOCK_MS);
const LINE_EVERY: Duration = Duration::from_secs(1);
/// A replica that is further behind its log is catching up, and says so elsewhere.
const BLOCKS_KEPT: usize = 256;

/// What the orderer saw of a close.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ordered {
    /// How much over a block's time had passed since the close before it was logged here.
    pub late: Duration,
    pub logged_at: Duration,
    pub committed_at: Duration,
}

/// What the executor did between the close before and this one.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Executed {
    pub matching: Duration,
    /// On the slow block in between, if there was one.
    pub settling: Duration,
    pub reached_at: Duration,
    pub closed_at: Duration,
}

/// The orderer's side: the closes that have been logged here, and are not yet committed.
#[derive(Default)]
pub(crate) struct Closes {
    last: Option<(BlockNumber, Duration)>,
    open: BTreeMap<BlockNumber, (Duration, Duration)>,
}

impl Closes {
    pub fn logged(&mut self, block: BlockNumber, now: Duration) {
        let before = self.last.replace((block, now)).filter(|it| it.0.0 + 1 == block.0);
        let due = before.map_or(now, |(_, at)| at + Duration::from_millis(BLOCK_MS));
        put_bounded(&mut self.open, block, (now.saturating_sub(due), now));
    }

    pub fn next_committed(
        &mut self,
        through: BlockNumber,
        committed_at: Duration,
    ) -> Option<(BlockNumber, Ordered)> {
        let first = self.open.first_entry().filter(|it| *it.key() <= through)?;
        let (block, (late, logged_at)) = first.remove_entry();
        Some((block, Ordered { late, logged_at, committed_at }))
    }
}

fn put_bounded<T>(map: &mut BTreeMap<BlockNumber, T>, block: BlockNumber, value: T) {
    map.insert(block, value);
    if map.len() > BLOCKS_KEPT {
        map.pop_first();
    }
}

pub(super) struct Journeys {
    board: Board,
    ordered: BTreeMap<BlockNumber, Ordered>,
    /// Of the block whose last piece comes next.
    pub executed: Executed,
    effort: Effort,
    work: Pen<Option<Work>>,
    quiet_until: Duration,
    /// Slow blocks since the last line.
    unsaid: u64,
}

impl Journeys {
    pub fn new(board: &Board) -> Self {
        let (ordered, executed, effort, quiet_until, unsaid) = Default::default();
        let work = board.work.take_pen();
        Self { board: board.clone(), ordered, executed, effort, work, quiet_until, unsaid }
    }

    pub fn ordered(&mut self, block: BlockNumber, ordered: Ordered) {
        put_bounded(&mut self.ordered, block, ordered);
    }

    /// The block's last piece has left.
    pub fn finish(&mut self, block: BlockNumber, now: Duration) {
        self.work.post(|work| *work = self.effort.add(self.executed));
        let board = &self.board;
        let Some(Ordered { late, logged_at, committed_at }) = self.ordered.remove(&block) else {
            return;
        };
        if !board.serves() {
            return;
        }
        let Executed { matching, settling, reached_at, closed_at } = self.executed;
        let parts = [
            ("the leader's close came late", late),
            ("the log was slow to commit it", committed_at.saturating_sub(logged_at)),
            ("the matching thread was behind", reached_at.saturating_sub(committed_at)),
            ("its close had much to do", closed_at - reached_at),
            ("its output was slow to leave", now.saturating_sub(closed_at)),
        ];
        let total = parts.iter().map(|part| part.1).sum();
        board.time("commit_block", parts[1].1);
        board.time("reach_block", parts[2].1);
        board.time("publish_block", parts[4].1);
        board.time("whole_block", total);
        if block.0 % BLOCKS_PER_BOUNDARY == 1 {
            board.time("block_after_boundary", total);
        }

        let ms = |time: Duration| time.as_micros() as f64 / 1e3;
        let [late_ms, commit_ms, behind_ms, close_ms, publish_ms] = parts.map(|part| ms(part.1));
        let [total_ms, matching_ms, settling_ms] = [total, matching, settling].map(ms);
        macro_rules! say {
            ($level:ident, $($more:tt)*) => {
                tracing::$level!(
                    %block, total_ms, late_ms, commit_ms, behind_ms, close_ms, publish_ms,
                    matching_ms, settling_ms, $($more)*
                )
            };
        }
        if total < SLOW || now < self.quiet_until {
            self.unsaid += u64::from(total >= SLOW);
            return say!(debug, "a block");
        }
        self.quiet_until = now + LINE_EVERY;
        let cause = parts.iter().max_by_key(|part| part.1).map_or("", |part| part.0);
        say!(warn, others = std::mem::take(&mut self.unsaid), "a block was slow: {cause}");
    }
}
