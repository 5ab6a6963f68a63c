//! Sums up the executor's last second, by which replicas are compared for the lead.

use super::journey::Executed;
use crate::orderer::Work;
use kestrel_types::BLOCKS_PER_BOUNDARY;
use std::{collections::VecDeque, time::Duration};

const BLOCKS: usize = BLOCKS_PER_BOUNDARY as usize;

#[derive(Default)]
pub(super) struct Effort(VecDeque<Executed>);

impl Effort {
    /// Adds a fast block. Gives the sum once it has a second's.
    pub fn add(&mut self, block: Executed) -> Option<Work> {
        self.0.truncate(BLOCKS - 1);
        self.0.push_front(block);
        let matching = self.0.iter().map(|it| it.matching + (it.closed_at - it.reached_at));
        let block = matching.sum::<Duration>() / BLOCKS as u32;
        let boundary = self.0.iter().map(|it| it.settling).sum();
        (self.0.len() == BLOCKS).then_some(Work { block, boundary })
    }
}
