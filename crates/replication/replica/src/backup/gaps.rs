//! Finds the entries that the backup's log lacks, and sends those that this replica still has.
//!
//! Only the names in the store count, so it does not matter who left a gap, or who saw that happen.
//! It lists one folder at a time: at once where a shipper has skipped ahead, and otherwise each in turn.

use super::{LAG_AIM, log_lag, log_shipper::read_pieces, place::*, rank, scrub::Scrub};
use crate::{board::*, checkpointer::position_at};
use anyhow::Result;
use kestrel_log::{LogReader, Position};
use kestrel_types::{HistoryId, NodeId};
use rangemap::RangeSet;
use std::{collections::BTreeSet, ops::Range, time::Duration};

const SWEEP_EVERY: Duration = Duration::from_secs(10);
/// For how long a gap must stand still before each further replica fills it.
const TURN: Duration = Duration::from_secs(4);

/// The facts of [`Gaps`].
#[derive(Clone, Default)]
pub(crate) struct Mending {
    /// The backup has no use for this replica's log up to here, or up to its head if that is sooner.
    /// It holds for heads with this [`Head::since`].
    pub(super) needless: Option<(u64, u64)>,
    pub(super) missing: RangeSet<u64>,
}

pub(super) struct Gaps {
    id: NodeId,
    history: HistoryId,
    place: BackupPlace,
    board: Board,
    facts: Pen<Mending>,
    log: LogReader,
    /// The last [`Head::since`] that it has seen.
    since: Option<u64>,
    /// The folders to list next.
    due: BTreeSet<u64>,
    /// The last folder that had its turn, and when the next has.
    sweep: (u64, Duration),
    missing: RangeSet<u64>,
    /// When a listing last changed those.
    changed_at: Duration,
    /// The first entries of gaps that it cannot fill, since what comes before them is damaged.
    unfillable: BTreeSet<u64>,
    /// The indexes of the oldest base and the newest, when it last planned.
    bases: [u64; 2],
    scrub: Scrub,
}

fn folder(index: u64) -> u64 {
    index / FOLDER_ENTRIES
}

impl Gaps {
    pub fn new(
        (id, history): (NodeId, HistoryId),
        place: &BackupPlace,
        board: &Board,
        log: LogReader,
    ) -> Self {
        let (place, board, facts) = (place.clone(), board.clone(), board.mending.take_pen());
        let (since, due, sweep, missing, changed_at, unfillable, bases) = Default::default();
        Self {
            scrub: Scrub::new(history, &place),
            bases,
            id,
            history,
            place,
            board,
            facts,
            log,
            since,
            due,
            sweep,
            missing,
            changed_at,
            unfillable,
        }
    }

    /// Says whether there is more to do at once.
    pub fn step(&mut self, now: Duration) -> Result<bool> {
        let shipping = self.board.shipping.get();
        let (Some((shipper, since)), Some(end), None) =
            (shipping.head, shipping.shipped, &shipping.failure)
        else {
            return Ok(false);
        };
        if self.since != Some(since) || now >= self.sweep.1 {
            self.plan(since, end, now)?;
        }
        let mut has_more = false;
        if let Some(&next) = self.due.last() {
            self.survey(next, end, now)?;
        } else if let Some(gap) = self.fillable().filter(|_| self.has_turn(now)) {
            // Another replica may be at it.
            self.survey(folder(gap.start), end, now)?;
            has_more = self.fillable() == Some(gap.clone()) && self.fill(gap)?;
        }
        let needless = self.fillable().map_or(u64::MAX, |gap| gap.start - 1);
        self.facts.post(|facts| {
            facts.needless = self.due.is_empty().then_some((needless, since));
            facts.missing.clone_from(&self.missing);
        });
        if shipper == self.id && log_lag(&self.board, now) <= Some(LAG_AIM) {
            let [oldest, newest] = self.bases.map(|index| index + 1);
            let damaged = self.scrub.step([newest..end + 1, oldest..newest], now)?;
            self.due.extend(damaged.iter().map(|[first, _]| folder(*first)));
        }
        Ok(has_more || !self.due.is_empty())
    }

    fn plan(&mut self, since: u64, end: u64, now: Duration) -> Result<()> {
        self.bases = self.outer_bases(end)?;
        let [oldest, _] = self.bases;
        self.missing.remove(0..oldest + 1);
        self.unfillable.retain(|first| self.missing.contains(first));
        if self.since.replace(since) != Some(since) && oldest < since {
            self.due.extend(folder(self.log.base().clamp(oldest, since))..=folder(since));
        }
        let next = self.sweep.0.checked_sub(1).filter(|it| *it >= folder(oldest));
        self.sweep = (next.unwrap_or(folder(end)), now + SWEEP_EVERY);
        self.due.extend(self.missing.iter().map(|gap| folder(gap.start)).chain([self.sweep.0]));
        Ok(())
    }

    /// The oldest base's index, up to which no restore needs the entries, and the newest's.
    fn outer_bases(&self, end: u64) -> Result<[u64; 2]> {
        let bases = self.place.bases_of(self.history)?;
        self.place.check_is_mounted()?;
        Ok([bases.first(), bases.last()].map(|base| base.map_or(end, |it| it.index)))
    }

    /// Finds what a folder lacks of the entries up to `end`.
    fn survey(&mut self, number: u64, end: u64, now: Duration) -> Result<()> {
        let all = number * FOLDER_ENTRIES..(number + 1) * FOLDER_ENTRIES;
        let pieces = self.place.numbers_in(&log_folder(self.history, all.start))?.into_iter();
        let pieces = pieces.filter(|piece| !self.scrub.in_sight.contains(piece));
        let pieces = pieces.map(|[first, last]| first..last.saturating_add(1));
        let mut present = RangeSet::from_iter(pieces.filter(|it| !it.is_empty()));
        present.insert(end + 1..u64::MAX);
        // In this order, since retention removes a base before its log.
        present.insert(0..self.outer_bases(end)?[0] + 1);

        let before = self.missing.clone();
        self.missing.remove(all.clone());
        self.missing.extend(present.gaps(&all));
        if self.missing != before {
            self.changed_at = now;
        }
        // A gap that has grown or shrunk may have done so in the next folder too.
        for gap in self.missing.iter().filter(|gap| before.iter().all(|it| it.start != gap.start)) {
            self.due.extend([folder(gap.start - 1), folder(gap.start)]);
        }
        self.due.remove(&number);
        Ok(())
    }

    /// The first gap that begins within this replica's log.
    fn fillable(&self) -> Option<Range<u64>> {
        let mut gaps = self.missing.iter().filter(|gap| !self.unfillable.contains(&gap.start));
        gaps.find(|gap| gap.start > self.log.base()).cloned()
    }

    /// The newest entries get the link first.
    fn has_turn(&self, now: Duration) -> bool {
        now >= self.changed_at + TURN * rank(&self.board, self.id)
            && log_lag(&self.board, now) <= Some(2 * LAG_AIM)
    }

    /// Sends one round, and says whether that had anything.
    fn fill(&mut self, gap: Range<u64>) -> Result<bool> {
        let Some(after) = self.position_at(gap.start - 1)? else {
            self.unfillable.insert(gap.start);
            return Ok(false);
        };
        let last = (gap.end - 1).min(self.board.ordering.get().stored_commit);
        let (pieces, end) = read_pieces(&self.log, after, last)?;
        self.place.0.at_once(&pieces, |piece| self.place.put(&piece.name(self.history), piece))?;
        pieces.iter().for_each(|piece| _ = self.scrub.in_sight.remove(&piece.bounds()));
        if !pieces.is_empty() {
            self.missing.remove(gap.start..end.index + 1);
        }
        Ok(!pieces.is_empty())
    }

    /// That of the entry before a gap, at which a piece ends or a base stands.
    fn position_at(&self, index: u64) -> Result<Option<Position>> {
        if let Some(before) = index.checked_sub(1)
            && let Some(Piece { mut after, entries }) =
                self.place.piece_after((self.history, before), &mut Vec::new())?
        {
            after.advance(&entries[0]);
            return Ok(Some(after));
        }
        for name in self.place.bases_of(self.history)?.iter().filter(|it| it.index == index) {
            if let Some(Base { manifest, .. }) = self.place.get_unless_lost(&name.name())? {
                return Ok(Some(position_at(&manifest.stamp)?));
            }
        }
        Ok(None)
    }
}
