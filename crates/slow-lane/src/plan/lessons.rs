//! What earlier blocks have taught the planner about each program.

use crate::storage::StorageKey;
use foldhash::{HashMap, HashSet};
use kestrel_types::{AccountId, Gas};

/// Past this many, the contested keys are forgotten and learnt again.
const CONTESTED_MAX: usize = 4_096;
/// A program is trusted once this many blocks' worth of its calls were planned without a miss.
const CLEAN_BLOCKS: u64 = 2;
/// A trusted program's calls are planned one at a time, which must take well under a second.
const TRUSTED_GAS_MAX: Gas = Gas(400_000_000);
/// Guessing stops when more than one call in this many has lately had to run again.
const CALLS_PER_MISS_MIN: u64 = 16;

/// How far to rely on guesses for one program's calls.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trust {
    /// They often fail. Stake no computing on any.
    None,
    /// Some fail. A call may guess at its own actions, but not build on other calls' guesses.
    OwnGuesses,
    /// None has failed lately. Plan each call to its end.
    AllGuesses,
}

#[derive(Default)]
struct History {
    /// Calls planned since the last miss.
    clean: u64,
    /// Halves with each block.
    misses: u64,
    /// Of the block being planned, or the one before.
    gas: Gas,
}

#[derive(Default)]
pub(crate) struct Lessons {
    programs: HashMap<AccountId, History>,
    /// Keys that calls were found to write after they had parked.
    contested: HashSet<StorageKey>,
}

impl Lessons {
    /// Notes that a call had to run again, and the read that was wrong, if it was one.
    pub fn missed(&mut self, program: AccountId, read: Option<&StorageKey>) {
        let history = self.programs.entry(program).or_default();
        (history.clean, history.misses) = (0, history.misses + 1);
        if self.contested.len() == CONTESTED_MAX {
            self.contested.clear();
        }
        self.contested.extend(read.cloned());
    }

    pub(super) fn planned(&mut self, program: AccountId, gas: Gas) {
        let history = self.programs.entry(program).or_default();
        history.clean += 1;
        history.gas += gas;
    }

    pub(super) fn is_contested(&self, key: &StorageKey) -> bool {
        self.contested.contains(key)
    }

    /// Starts a block with this many calls to a program.
    pub(super) fn trust(&mut self, program: AccountId, calls: u64) -> Trust {
        let history = self.programs.entry(program).or_default();
        let History { clean, misses, gas } = *history;
        *history = History { clean, misses: misses / 2, gas: Gas::ZERO };
        if misses * CALLS_PER_MISS_MIN > calls {
            Trust::None
        } else if clean >= CLEAN_BLOCKS * calls && gas <= TRUSTED_GAS_MAX {
            Trust::AllGuesses
        } else {
            Trust::OwnGuesses
        }
    }
}
