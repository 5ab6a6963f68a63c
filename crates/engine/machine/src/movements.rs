//! The references under which money has moved. See `docs/traders/native-api.md`.
//!
//! None is ever forgotten, since only its sender knows when it will not be sent again. What bounds
//! them is money: past a first allowance, an account earns room for one with each [`ROOM_PRICE`]
//! that it withdraws, and all of that has to have come in through the operator. Transfers can go to and
//! fro for nothing, so time bounds those.

use crate::Machine;
use kestrel_types::{
    table::{Edits, Row},
    *,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The withdrawals with a reference that an account may make, however small they are.
const WITHDRAWALS_FREE: i128 = 1_000;
/// What it must have withdrawn, in all, for each further one.
const ROOM_PRICE: Atoms = Atoms(10 * 10_i128.pow(Atoms::DECIMALS));

/// The transfers that an account may make in [`BLOCKS_A_DAY`].
const TRANSFERS_A_DAY: u32 = 2_000;
const BLOCKS_A_DAY: u64 = DAY_MS / BLOCK_MS;

/// Whether a request has sent a movement, or a restore runs it again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Run {
    First,
    Again,
}

/// A sender, and one of its references.
type Name = (AccountId, Reference);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MovementRow {
    funds: Funds,
    account: AccountId,
    block: BlockNumber,
}

impl Row for MovementRow {
    const TABLE: u8 = 0x04;
    type Key = Name;
}

/// The sum of one account's rows.
#[derive(Clone, Copy, Default)]
struct Withdrawn {
    count: i128,
    total: Atoms,
}

/// Every movement that has run under a reference.
#[derive(Default)]
pub(crate) struct Movements {
    rows: BTreeMap<Name, MovementRow>,
    withdrawn: BTreeMap<AccountId, Withdrawn>,
    /// The last day on which each account made transfers, and how many.
    transfers: BTreeMap<AccountId, (u64, u32)>,
    /// What the rows hold on the heap.
    heap_bytes: usize,
    edits: Edits<MovementRow>,
}

impl Movements {
    pub fn get(&self, sender: AccountId, reference: &Reference) -> Option<Moved> {
        let MovementRow { funds, account, block } =
            self.rows.get(&(sender, reference.clone()))?.clone();
        let movement = Movement { reference: reference.clone(), funds };
        Some(Moved { movement, account, block, repeat: false })
    }

    /// All that one account has sent.
    pub fn of(&self, sender: AccountId) -> impl Iterator<Item = (&Reference, &Funds)> {
        let first = (sender, Reference::lowest());
        let rows = self.rows.range(first..).take_while(move |(name, _)| name.0 == sender);
        rows.map(|(name, row)| (&name.1, &row.funds))
    }

    fn check_room(
        &self,
        sender: AccountId,
        funds: &Funds,
        block: BlockNumber,
    ) -> Result<(), Reject> {
        match funds {
            Funds::Withdraw(amount) | Funds::RequestWithdrawal { amount, .. } => {
                let Withdrawn { count, total } =
                    self.withdrawn.get(&sender).copied().unwrap_or_default();
                let room =
                    WITHDRAWALS_FREE + total.0.saturating_add(amount.0.max(0)) / ROOM_PRICE.0;
                if count < room { Ok(()) } else { Err(Reject::TooManySmallWithdrawals) }
            }
            Funds::Transfer { .. } | Funds::SubAccountTransfer { .. }
                if self.transfers.get(&sender)
                    >= Some(&(block.0 / BLOCKS_A_DAY, TRANSFERS_A_DAY)) =>
            {
                Err(Reject::TooManyTransfers)
            }
            _ => Ok(()),
        }
    }

    fn put(&mut self, sender: AccountId, moved: Moved) {
        let Moved { movement: Movement { reference, funds }, account, block, .. } = moved;
        let (name, row) = ((sender, reference), MovementRow { funds, account, block });
        self.edits.note(name.clone(), None, Some(row.clone()));
        self.load(name, row).expect("a reference runs once");
    }

    /// Adds a row without noting the change. None if it was there, since no row ever changes.
    pub fn load(&mut self, name: Name, row: MovementRow) -> Option<()> {
        self.heap_bytes += name.1.as_str().len();
        match &row.funds {
            Funds::OpenAccount { owners, .. } => self.heap_bytes += size_of_val(&owners[..]),
            Funds::Withdraw(amount) | Funds::RequestWithdrawal { amount, .. } => {
                let withdrawn = self.withdrawn.entry(name.0).or_default();
                withdrawn.count += 1;
                withdrawn.total += *amount;
            }
            Funds::Transfer { .. } | Funds::SubAccountTransfer { .. } => {
                let (last, day) =
                    (self.transfers.entry(name.0).or_default(), row.block.0 / BLOCKS_A_DAY);
                *last = (day, 0).max(*last);
                last.1 += u32::from(last.0 == day);
            }
            _ => {}
        }
        self.rows.insert(name, row).is_none().then_some(())
    }

    pub fn take_edits(&mut self) -> Edits<MovementRow> {
        std::mem::take(&mut self.edits)
    }

    pub fn all(&self) -> Edits<MovementRow> {
        self.rows.iter().map(|(name, row)| (name.clone(), row.clone())).collect()
    }

    pub fn bytes(&self) -> usize {
        self.rows.len() * size_of::<(Name, MovementRow)>()
            + self.withdrawn.len() * size_of::<(AccountId, Withdrawn)>()
            + self.heap_bytes
    }
}

impl Machine {
    /// Runs a movement whose rights have been checked, or answers it as it was first answered.
    #[cold]
    pub(crate) fn run_movement(
        &mut self,
        sender: AccountId,
        sent: &Movement,
    ) -> Result<(), Reject> {
        if let Some(first) = self.movements.get(sender, &sent.reference) {
            if first.movement != *sent {
                return Err(Reject::ReferenceInUse);
            }
            let opened = matches!(sent.funds, Funds::OpenAccount { .. });
            self.emit(
                sender,
                if opened { Event::AccountOpened(first.account) } else { Event::Done },
            );
            if let Funds::ReverseDeposit(deposit) = &sent.funds
                && let Ok(left) = self.uncollected(deposit)
            {
                self.emit(sender, Event::Unrecovered(left.into()));
            }
            self.emit(sender, Event::Moved(Moved { repeat: true, ..first }.into()));
            return Ok(());
        }
        if sent.reference.is_reserved() && self.rules().holds_withdrawals() {
            return Err(Reject::ReferenceInUse);
        }
        self.movements.check_room(sender, &sent.funds, self.head.id.next().number)?;
        let Some(plain) = sent.funds.unreferenced() else {
            return self.run_referenced(sender, sent, Run::First);
        };
        let (result_at, credit) = (self.outbox.open.raw.events.len(), self.exchange.late_credit());
        self.run_op(sender, &plain, Some(&sent.reference))?;
        let account = match (&self.outbox.open.raw.events[result_at].1, &sent.funds) {
            (Event::Rejected { .. }, _) => return Ok(()),
            (Event::AccountOpened(account), _) | (_, Funds::Deposit { account, .. }) => *account,
            _ => sender,
        };
        self.note_credit(&sent.reference, credit);
        self.note_movement(sender, sent.clone(), account);
        Ok(())
    }

    /// Runs a movement that [has no plain operation](Funds::needs_reference), under a new reference.
    pub(crate) fn run_referenced(
        &mut self,
        sender: AccountId,
        sent: &Movement,
        run: Run,
    ) -> Result<(), Reject> {
        let (Movement { reference, funds }, mut account) = (sent.clone(), sender);
        match funds {
            Funds::RequestWithdrawal { amount, destination } => {
                if run == Run::First {
                    self.check_may_withdraw(sender, true)?;
                    self.exchange.count_op(sender)?;
                }
                self.request_withdrawal((sender, reference), amount, destination, run)?
            }
            Funds::ConfirmWithdrawal(named) => {
                self.confirm_withdrawal(&named, reference, run)?;
                account = named.account;
            }
            Funds::VoidWithdrawal(named) => {
                self.void_withdrawal(&named, reference, run)?;
                account = named.account;
            }
            Funds::ReverseDeposit(deposit) => {
                account = self.reverse_deposit(&deposit, reference, run)?
            }
            Funds::Transfer { to, amount } => self.transfer([sender, to], amount)?,
            Funds::SubAccountTransfer { sub_account, amount } => {
                self.transfer_within([sender, sub_account], amount)?
            }
            _ => return Err(Reject::NotPermitted),
        }
        self.note_movement(sender, sent.clone(), account);
        Ok(())
    }

    /// A restore answers no request.
    pub(crate) fn answer_done(&mut self, sender: AccountId, run: Run) {
        if run == Run::First {
            self.emit(sender, Event::Done);
        }
    }

    /// Uses up the sender's reference, and tells it and the account whose money has moved.
    pub(crate) fn note_movement(
        &mut self,
        sender: AccountId,
        movement: Movement,
        account: AccountId,
    ) {
        let block = self.head.id.next().number;
        let moved = Moved { movement, account, block, repeat: false };
        self.emit(sender, Event::Moved(moved.clone().into()));
        if account != sender {
            self.emit(account, Event::Moved(moved.clone().into()));
        }
        self.movements.put(sender, moved);
    }
}
