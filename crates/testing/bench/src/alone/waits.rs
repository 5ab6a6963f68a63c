//! How long orders would wait if the engine's steps were all that took time.
//!
//! The run goes as fast as it can. Here each step is put back on the clock: it begins when its piece has ended,
//! or when the step before it has.

use super::costs::{ENGINE_STAGES, Stage};
use hdrhistogram::Histogram;
use kestrel_types::BLOCK_MS;

/// A piece's operations are taken to arrive at so many even times.
pub const ARRIVALS: u64 = 20;
const BLOCKS_SHOWN: usize = 8;

/// All times are wall time, in ms.
#[derive(Default)]
pub struct Timeline {
    /// When each piece of orders ends, and its operations.
    pub pieces: Vec<(f64, u64)>,
    pub steps: Vec<(Stage, f64)>,
}

#[derive(Default)]
struct Block {
    number: usize,
    ops: u64,
    /// With the settling before it.
    ms: [f64; ENGINE_STAGES],
    /// From its end until its last byte is encoded.
    late: f64,
}

impl Timeline {
    /// The blocks, and the waits in microseconds.
    fn replay(&self) -> (Vec<Block>, Histogram<u64>) {
        let mut waits = Histogram::new(3).expect("three digits are allowed");
        let (mut pieces, mut blocks, mut block) =
            (self.pieces.iter(), Vec::new(), Block::default());
        let (mut now, mut logged, mut unanswered) = (0f64, 0.0, Vec::new());
        for &(stage, ms) in &self.steps {
            if matches!(stage, Stage::Orders) {
                let &(end, ops) = pieces.next().expect("each piece is listed");
                unanswered.push((std::mem::replace(&mut logged, end), end, ops));
                block.ops += ops;
            }
            block.ms[stage as usize] += ms;
            if !matches!(stage, Stage::Tail) {
                now = now.max(logged) + ms;
                continue;
            }
            for (start, end, ops) in unanswered.drain(..) {
                for arrival in 0..ARRIVALS {
                    let sent = start + (end - start) * (arrival as f64 + 0.5) / ARRIVALS as f64;
                    waits.record_n(((now + ms - sent) * 1e3) as u64, ops).expect("it grows");
                }
            }
            block.number = blocks.len() + 1;
            block.late = now + ms - (block.number as u64 * BLOCK_MS) as f64;
            blocks.push(std::mem::take(&mut block));
        }
        (blocks, waits)
    }

    pub fn print(&self, stages: &[&str]) {
        let (mut blocks, waits) = self.replay();
        blocks.sort_by(|one, other| other.late.total_cmp(&one.late));
        let heads: String = stages.iter().map(|name| format!("{name:>8}")).collect();
        println!(
            " block     ops    late{heads}  (ms of wall time, in the latest blocks and the median one)"
        );
        for Block { number, ops, ms, late } in
            blocks.iter().take(BLOCKS_SHOWN).chain(blocks.get(blocks.len() / 2))
        {
            println!("{number:6}{ops:8}{late:8.1}{}", ms.map(|ms| format!("{ms:8.1}")).concat());
        }
        let [p50, p99, p999] =
            [0.5, 0.99, 0.999].map(|it| waits.value_at_quantile(it) as f64 / 1e3);
        println!("for the engine alone, orders wait {p50:.1} ms; p99 {p99:.1}, p99.9 {p999:.1}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_close_delays_the_next_block_too() {
        let block = |close| [(Stage::Orders, 10.0), (Stage::Close, close), (Stage::Tail, 2.0)];
        let steps = [block(150.0), block(5.0), block(5.0)].concat();
        let pieces = vec![(100.0, 10), (200.0, 10), (300.0, 10)];
        let (blocks, waits) = Timeline { pieces, steps }.replay();
        assert_eq!(Vec::from_iter(blocks.iter().map(|it| it.late)), [162.0, 77.0, 17.0]);
        assert_eq!((waits.min() / 1_000, waits.max() / 1_000), (19, 259));
    }
}
