//! A slow block while it settles: everything that its calls have done, held back until the seal.
//!
//! This is the one undo journal over both lanes. Actions change the real books at once, behind a
//! savepoint; storage, cash, new programs and output stay here.

use crate::{
    agenda::Agenda, draft::Draft, errands::Errands, output::*, owners::OwnerRow, prefetch_end,
    receipt::Ended, storage::StorageKey, touched::*,
};
use foldhash::{HashMap, HashSet};
use kestrel_exchange::{Appraiser, Exchange, Savepoint};
use kestrel_types::*;
use kestrel_vm::{Code, Run, Traded};

/// The memory of the runs that began while settling, and that a block keeps once they are over.
const SPENT_BYTES_MAX: usize = 256 << 20;
/// The most calls of one slow block. However long the queue, a seal looks at no more of it.
pub(crate) const BLOCK_CALLS_MAX: usize = 65_536;
/// A trial starts no call once its receipts hold this much. The next orders' answers wait behind them
/// in every feed, and a replica keeps only eight times as much to resume from.
pub(crate) const RECEIPT_BYTES_MAX: usize = 16 << 20;

/// Nor once so many calls have used this much. It bounds heavy computing, which every replica must
/// repeat, and not a crowd of light calls.
pub(crate) fn gas_max(calls: usize) -> Gas {
    Gas(4_000_000_000).max(Gas(GAS_PER_CALL_MAX.0 * calls as u64))
}

pub(crate) const GAS_PER_CALL_MAX: Gas = Gas(250_000);

/// A point between two calls, or within one.
#[derive(Clone, Copy)]
pub(crate) struct Mark {
    /// The first savepoint that was taken from here on, if any was, shows the books as they are here.
    savepoints: u32,
    pub output: OutputMark,
    deployed: u32,
    errands: u32,
    storage: u32,
    growth: u32,
    memory: u32,
    cash: u32,
}

/// A program that a call has deployed.
pub(crate) struct Deployed {
    /// The call's place in the block.
    pub call: usize,
    pub program: AccountId,
    pub code: Code,
    pub row: OwnerRow,
}

/// The calls settled so far at one boundary.
pub(crate) struct Block {
    pub start: Savepoint,
    /// The point before each call.
    pub calls: Vec<Mark>,
    pub deployed: Vec<Deployed>,
    pub errands: Errands,
    pub gas: Gas,
    receipt_bytes: usize,
    /// Its calls as planned, and its storage.
    pub agenda: Agenda,
    /// One for each call that may have acted.
    savepoints: Vec<Savepoint>,
    /// The bytes that each deployer's programs use.
    pub memory: Draft<AccountId, MemoryInfo>,
    /// By program, as far as the block has asked.
    pub deployers: HashMap<AccountId, Option<AccountId>>,
    pub cash: Draft<AccountId, Atoms>,
    pub output: BlockOutput,
    /// Kept for its memory.
    pub last_traded: Traded,
    pub touched: Touched,
    pub appraiser: Appraiser,
    /// The keys for which calls were left to the interpreter.
    pub awaited: HashSet<StorageKey>,
    /// Runs that began here and are over, which take microseconds each to free.
    spent: Vec<Run>,
    spent_bytes: usize,
}

impl Block {
    /// Makes room for about `calls` calls, since growing by copying would use up the window.
    pub fn new(exchange: &Exchange, agenda: Agenda, calls: usize, spare: Spare) -> Self {
        let (mut cash, mut memory) = (Draft::default(), Draft::default());
        cash.reserve(0, 2 * calls);
        memory.reserve(0, calls);
        Self {
            start: exchange.savepoint(),
            calls: Vec::with_capacity(calls),
            gas: Gas::ZERO,
            receipt_bytes: 0,
            agenda,
            savepoints: Vec::with_capacity(calls),
            cash,
            memory,
            output: BlockOutput::with_capacity(calls, spare),
            deployers: HashMap::default(),
            deployed: Vec::new(),
            errands: Errands::default(),
            last_traded: Traded::default(),
            touched: Touched::default(),
            appraiser: Appraiser::default(),
            awaited: HashSet::default(),
            spent: Vec::new(),
            spent_bytes: 0,
        }
    }

    /// The account that the running call has opened, if it is a deployment.
    pub fn being_deployed(&self) -> Option<AccountId> {
        self.deployed.last().filter(|it| it.call == self.calls.len()).map(|it| it.program)
    }

    /// Whether a trial may start another call.
    pub fn has_room(&self) -> bool {
        self.gas < gas_max(self.calls.len()) && self.receipt_bytes < RECEIPT_BYTES_MAX
    }

    #[inline]
    pub fn mark(&self) -> Mark {
        Mark {
            savepoints: self.savepoints.len() as u32,
            output: self.output.mark(),
            deployed: self.deployed.len() as u32,
            errands: self.errands.mark(),
            storage: self.agenda.writes.draft.mark(),
            growth: self.agenda.writes.growth.len() as u32,
            memory: self.memory.mark(),
            cash: self.cash.mark(),
        }
    }

    /// Call it before the first action after a mark.
    #[inline]
    pub fn save_books(&mut self, exchange: &Exchange, mark: &Mark) {
        if self.savepoints.len() == mark.savepoints as usize {
            self.savepoints.push(exchange.savepoint());
            prefetch_end(&self.savepoints);
        }
    }

    /// Commits or reverts the call that began at `before`.
    #[inline]
    pub fn end_call(
        &mut self,
        exchange: &mut Exchange,
        before: Mark,
        sender: AccountId,
        ended: &Ended,
    ) {
        let Ended { committed, used, receipt_bytes, .. } = *ended;
        self.agenda.writes.draft.end_call(before.storage, committed, used.is_late);
        self.agenda.writes.growth.clear();
        self.memory.end_call(before.memory, committed, false);
        self.cash.end_call(before.cash, committed, used.is_late);
        if !committed {
            self.undo_actions(exchange, before);
        }
        self.savepoints.truncate(before.savepoints as usize + 1);
        self.output.end_call(before.output, sender, ended);
        self.gas += used.gas();
        self.receipt_bytes += receipt_bytes as usize;
        self.calls.push(before);
        prefetch_end(&self.calls);
    }

    /// Keeps a finished run for another thread to free, unless the block keeps too much already.
    pub fn spend(&mut self, run: Run) {
        if self.spent_bytes < SPENT_BYTES_MAX {
            self.spent_bytes += run.memory_bytes();
            self.spent.push(run);
        }
    }

    /// Leaves no trace of anything since `mark`.
    pub fn rollback(&mut self, exchange: &mut Exchange, mark: Mark) {
        self.agenda.writes.draft.rollback(mark.storage);
        self.agenda.writes.growth.truncate(mark.growth as usize);
        self.memory.rollback(mark.memory);
        self.cash.rollback(mark.cash);
        self.undo_actions(exchange, mark);
    }

    fn undo_actions(&mut self, exchange: &mut Exchange, mark: Mark) {
        self.savepoints.truncate(mark.savepoints as usize + 1);
        if let Some(&books) = self.savepoints.get(mark.savepoints as usize) {
            self.appraiser.will_roll_back(exchange, books);
            exchange.rollback(books);
        }
        self.output.rollback(mark.output);
        self.deployed.truncate(mark.deployed as usize);
        self.errands.rollback(mark.errands);
        let effects = exchange.effects_since(self.start).len();
        self.touched.truncate(mark.output.events as usize, effects);
    }

    /// Gives its output the bytes that the receipts lie in, once no more calls will end.
    pub fn hand_over_receipts(&mut self) {
        self.output.receipts = std::mem::take(&mut self.agenda.receipts);
    }

    /// Undoes all but the first `count` calls, as a seal's last step.
    pub fn truncate(&mut self, exchange: &mut Exchange, count: usize) {
        if let Some(first_undone) = self.calls.get(count) {
            self.rollback(exchange, *first_undone);
            self.calls.truncate(count);
        }
    }
}
