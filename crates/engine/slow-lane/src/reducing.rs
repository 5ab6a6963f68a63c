//! The orders of a program that its owner has paused.
//!
//! The pause never reverts a call, or an owner could lock up a program that trades when somebody leaves.

use crate::{actions::*, host::Host};
use kestrel_exchange::OutOfWork;
use kestrel_types::*;
use kestrel_vm::{OpResult, Traded};

impl Host<'_> {
    #[inline]
    pub fn only_reduces(&self, account: AccountId) -> bool {
        self.snapshot.reducing.contains(&account)
    }

    #[cold]
    pub fn run_reducing(
        &mut self,
        account: AccountId,
        op: &Op,
        work_left: u64,
        traded: &mut Traded,
    ) -> Result<OpResult, OutOfWork> {
        let client_id = match *op {
            Op::Place { order, .. } if !order.reduce_only && order.tif.is_immediate() => {
                let op = Op::place(Order { reduce_only: true, ..order });
                let result = self.run_op(account, &op, work_left, traded)?;
                if result != OpResult::Rejected(Reject::WouldIncrease) {
                    return Ok(result);
                }
                traded.results.pop();
                return Ok(note_result(&op, SKIPPED, traded));
            }
            Op::Place { order, .. } if !order.reduce_only => Some(order.client_id),
            Op::Quote(ref ladder) if ladder.levels() > 0 => None,
            _ => return self.run_op(account, op, work_left, traded),
        };
        let rejection = Event::Rejected { client_id, reason: Reject::WouldIncrease };
        self.block.output.raw.events.push((account, rejection));
        Ok(note_result(op, SKIPPED, traded))
    }
}
