//! The grid on which blocks are cut into files, and the files' names.

use kestrel_types::{BlockId, BlockNumber, HistoryId, Lane, Lineage};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The fast blocks of one file: ten seconds.
pub const PART_BLOCKS: u64 = 100;
/// The spans of one folder, and of one index.
pub const VOLUME_SPANS: u64 = 256;

/// The `n`th run of [`PART_BLOCKS`] fast blocks, from 0, with the slow blocks that follow them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span(pub u64);

impl Span {
    pub fn of(block: BlockId) -> Self {
        Self(block.number.0.saturating_sub(1) / PART_BLOCKS)
    }

    pub fn start(self) -> BlockId {
        BlockId { number: BlockNumber(self.0 * PART_BLOCKS + 1), lane: Lane::Fast }
    }

    pub fn blocks(self) -> Range<BlockId> {
        self.start()..Self(self.0 + 1).start()
    }

    pub fn volume(self) -> Volume {
        Volume(self.0 / VOLUME_SPANS)
    }
}

/// The `n`th run of [`VOLUME_SPANS`] spans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Volume(pub u64);

impl Volume {
    pub fn first_span(self) -> Span {
        Span(self.0 * VOLUME_SPANS)
    }

    pub fn blocks(self) -> Range<BlockId> {
        self.first_span().start()..Self(self.0 + 1).first_span().start()
    }

    pub fn spans(self) -> impl Iterator<Item = Span> {
        (self.first_span().0..Self(self.0 + 1).first_span().0).map(Span)
    }

    pub fn through(self, last: Self) -> impl DoubleEndedIterator<Item = Self> {
        (self.0..=last.0).map(Self)
    }

    pub fn folder(self, history: HistoryId) -> String {
        format!("history-{}/{:06}", history.0, self.0)
    }

    /// The name of its index. A restore within the volume changes what that lists.
    pub fn index_name(self, lineage: &Lineage) -> String {
        let (history, _) = history_at(lineage, before(self.blocks().end));
        format!("history-{}/_{:06}.index", history.0, self.0)
    }
}

/// One file's blocks: a span, or what one history has of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Part {
    pub history: HistoryId,
    pub first: BlockId,
    /// The block after its last.
    pub end: BlockId,
    /// Whether some of its blocks were lost on every replica before it was written.
    pub is_partial: bool,
}

impl Part {
    /// The part that begins at `blocks.start`, and has as many of them as one can.
    pub fn first_of(blocks: Range<BlockId>, lineage: &Lineage) -> Self {
        let (history, left_at) = history_at(lineage, blocks.start);
        let end = blocks.end.min(Span::of(blocks.start).blocks().end);
        let end = left_at.map_or(end, |left_at| end.min(left_at));
        Self { history, first: blocks.start, end, is_partial: false }
    }

    pub fn blocks(self) -> Range<BlockId> {
        self.first..self.end
    }

    /// Its blocks that no restore has abandoned, unless there are none.
    pub fn kept(self, lineage: &Lineage) -> Option<Range<BlockId>> {
        let kept = Self::first_of(self.blocks(), lineage);
        (kept.history == self.history && self.first < kept.end).then(|| kept.blocks())
    }

    /// Only a restore between a tenth block and its slow block needs the letters.
    pub fn name(self) -> String {
        let (first, last) = (self.first, before(self.end));
        format!(
            "{}/{:012}{}-{:012}{}{}.parquet",
            Span::of(first).volume().folder(self.history),
            first.number.0,
            if first.lane == Lane::Slow { "s" } else { "" },
            last.number.0,
            if self.end.lane == Lane::Slow { "f" } else { "" },
            if self.is_partial { ".partial" } else { "" },
        )
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (history, rest) = name.strip_prefix("history-")?.split_once('/')?;
        let range = rest.split_once('/')?.1.strip_suffix(".parquet")?;
        let (first, last) = range.trim_end_matches(".partial").split_once('-')?;
        let number = |text: &str| text.get(..12)?.parse().ok().filter(|number| *number > 0);
        let block = |number, is_slow| {
            let lane = if is_slow { Lane::Slow } else { Lane::Fast };
            BlockId { number: BlockNumber(number), lane }
        };
        let stops_short = last.ends_with('f');
        let part = Self {
            history: HistoryId(history.parse().ok()?),
            first: block(number(first)?, first.ends_with('s')),
            end: block(number(last)? + u64::from(!stops_short), stops_short),
            is_partial: range.ends_with(".partial"),
        };
        let exists = |it: BlockId| it.lane == Lane::Fast || it.number.boundary().is_some();
        let fits = part.first < part.end && part.end <= Span::of(part.first).blocks().end;
        (fits && exists(part.first) && exists(part.end) && part.name() == name).then_some(part)
    }
}

/// The history that made a block, and the block at which the next one took over.
pub fn history_at(lineage: &Lineage, block: BlockId) -> (HistoryId, Option<BlockId>) {
    let begun = lineage.0.iter().rposition(|fork| fork.after < block).map_or(0, |at| at + 1);
    let history = begun.checked_sub(1).map_or(HistoryId::ORIGINAL, |at| lineage.0[at].history);
    (history, lineage.0[begun..].iter().map(|fork| fork.after.next()).min())
}

/// The block before one that is not the first.
pub fn before(block: BlockId) -> BlockId {
    let number = BlockNumber(block.number.0 - u64::from(block.lane == Lane::Fast));
    let is_slow = block.lane == Lane::Fast && number.boundary().is_some();
    BlockId { number, lane: if is_slow { Lane::Slow } else { Lane::Fast } }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::Fork;

    #[test]
    fn a_name_that_no_part_could_have_is_no_part() {
        for blocks in [(50, "", 9, ""), (1, "", 500, ""), (5, "s", 100, ""), (1, "", 95, "f")] {
            let (first, slow, last, short) = blocks;
            let name = format!("history-0/000000/{first:012}{slow}-{last:012}{short}.parquet");
            assert_eq!(Part::parse(&name), None, "{name}");
        }
    }

    #[test]
    fn a_restore_cuts_its_span_in_two_and_each_name_gives_its_part_back() {
        let after = BlockId { number: BlockNumber(150), lane: Lane::Fast };
        let lineage = Lineage(vec![Fork { history: HistoryId(7), after }]);
        let (mut at, mut names) = (BlockId::FIRST, Vec::new());
        while at < Span(3).start() {
            let part = Part::first_of(at..Span(9).start(), &lineage);
            let partial = Part { is_partial: true, ..part };
            assert_eq!(
                [part, partial].map(|it| Part::parse(&it.name())),
                [Some(part), Some(partial)]
            );
            names.push(part.name());
            at = part.end;
        }
        let expected = [
            "history-0/000000/000000000001-000000000100.parquet",
            "history-0/000000/000000000101-000000000150f.parquet",
            "history-7/000000/000000000150s-000000000200.parquet",
            "history-7/000000/000000000201-000000000300.parquet",
        ];
        assert_eq!(names, expected);

        let of_original = |span: u64| Part::first_of(Span(span).blocks(), &Lineage::default());
        assert_eq!(of_original(1).kept(&lineage), Some(Span(1).start()..after.next()));
        assert_eq!(of_original(2).kept(&lineage), None);
    }
}
