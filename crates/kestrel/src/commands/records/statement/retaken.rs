//! Tells apart the withdrawals that a restore has taken again.
//!
//! An ordinary withdrawal has its sum, and then its reference. A restore tells of all the references first, and then
//! takes from each account in one sum as much as is free.

use kestrel_types::*;
use std::collections::VecDeque;

/// Some or all of a withdrawal.
#[derive(Debug, PartialEq)]
pub struct Share {
    pub kind: RecordKind,
    pub reference: Reference,
    pub amount: Atoms,
}

/// Follows one account's records.
#[derive(Default)]
pub struct Retaken {
    block: BlockId,
    /// How many of that block's sums have yet to get their references.
    unnamed: usize,
    /// Its withdrawals that have yet to get their sums.
    due: VecDeque<Share>,
}

impl Retaken {
    /// Takes the next record, and gives the withdrawals that it pays for. The last may be paid only in part.
    pub fn shares_of(&mut self, record: &Recorded) -> Vec<Share> {
        if record.place.block != self.block {
            *self = Self { block: record.place.block, ..Self::default() };
        }
        match &record.event {
            Event::Moved(moved) => self.note(&moved.movement),
            Event::Transfer {
                amount,
                reason: TransferReason::Withdrawal | TransferReason::WithdrawalRequested,
            } => {
                return self.share_out(-**amount);
            }
            _ => {}
        }
        Vec::new()
    }

    fn note(&mut self, Movement { reference, funds }: &Movement) {
        let (kind, amount) = match *funds {
            Funds::Withdraw(amount) => (RecordKind::Withdrawal, amount),
            Funds::RequestWithdrawal { amount, .. } => (RecordKind::WithdrawalRequest, amount),
            _ => return,
        };
        match self.unnamed.checked_sub(1) {
            Some(left) => self.unnamed = left,
            None => self.due.push_back(Share { kind, reference: reference.clone(), amount }),
        }
    }

    fn share_out(&mut self, mut sum: Atoms) -> Vec<Share> {
        self.unnamed += usize::from(self.due.is_empty());
        let mut shares = Vec::new();
        while let Some(next) = self.due.front_mut().filter(|_| sum > Atoms::ZERO) {
            let amount = sum.min(next.amount);
            shares.push(Share { kind: next.kind, reference: next.reference.clone(), amount });
            (sum, next.amount) = (sum - amount, next.amount - amount);
            self.due.pop_front_if(|it| it.amount == Atoms::ZERO);
        }
        shares
    }
}
