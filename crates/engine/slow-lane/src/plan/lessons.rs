//! What earlier blocks have taught the planner about programs and accounts.

use super::{links::Links, waste::Waste};
use crate::{agenda::*, storage::StorageKey};
use foldhash::{HashMap, HashSet};
use kestrel_types::{AccountId, Atoms, Gas};
use parking_lot::RwLock;

/// Past this many, the keys of one kind are forgotten and learnt again.
const KEYS_MAX: usize = 4_096;
/// A contested key is relied on again once calls have waited for it in vain in this many blocks.
const CONTESTED_BLOCKS: u8 = 12;
/// Of the steady keys, at least the latest so many are remembered.
const STEADY_MAX: usize = 32_768;
/// Past this many, the accounts whose margin is in doubt are forgotten.
const SHAKY_MAX: usize = 65_536;
/// An account is not valued again for so many blocks, if it had so many times what a call needs.
const FREE_BLOCKS: u32 = 16;
const FREE_TIMES: u64 = 256;
/// Past this many, the accounts that were valued are forgotten.
const FREE_MAX: usize = 1 << 17;
/// After a miss, a program is trusted again once this many blocks' worth of its calls had none.
const CLEAN_BLOCKS: u64 = 2;
/// A trusted program's calls are planned one at a time, which must take well under a second.
const TRUSTED_GAS_MAX: Gas = Gas(400_000_000);
/// Guessing stops when more than one call in this many has lately had to run again.
const CALLS_PER_MISS_MIN: u64 = 16;

/// For this many blocks after an overrun, planning looks past the reads at which calls park.
const WARY_BLOCKS: u32 = 600;
/// For this many of those, linked programs share a chain.
const LINKED_BLOCKS: u32 = 3;

/// How far to rely on guesses for one program's calls.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trust {
    /// They often fail. Stake no computing on any.
    None,
    /// Some fail. A call may guess at its own actions, but not build on other calls' guesses.
    OwnGuesses,
    /// None has failed lately. Plan each call to its end, until one has to park.
    AllGuesses,
}

#[derive(Default)]
struct History {
    /// Calls planned since the last miss, if there has been one.
    clean: Option<u64>,
    /// Halves with each block.
    misses: u64,
    /// Of the block being planned, or the one before.
    gas: Gas,
}

#[derive(Default)]
pub(crate) struct Lessons {
    programs: HashMap<AccountId, History>,
    /// Keys that calls were found to write after they had parked, with the blocks for which that counts.
    contested: HashMap<StorageKey, u8>,
    /// Keys that many calls of one block have written, with the last such block.
    busy: HashMap<StorageKey, u32>,
    /// Keys that calls have waited for in vain, and that no guess has missed since.
    in_vain: HashMap<StorageKey, ()>,
    /// Keys that calls read without writing them, as they do settings. The newer half comes first.
    steady: [HashSet<StorageKey>; 2],
    /// Accounts that have withdrawn money, or lacked the margin that a plan assumed.
    shaky: HashSet<AccountId>,
    /// What accounts could withdraw when a planner last valued them, and in which block that was.
    free: HashMap<AccountId, (u32, u64)>,
    blocks: u32,
    wary_blocks: u32,
    pub waste: Waste,
    pub(super) links: Links,
}

impl Lessons {
    /// Notes that a call had to run again, because of this item.
    pub fn missed(&mut self, program: AccountId, agenda: &Agenda, item: usize) {
        let history = self.programs.entry(program).or_default();
        (history.clean, history.misses) = (Some(0), history.misses + 1);
        match agenda.items[item] {
            Item::Get { place, .. } => {
                let key = agenda.writes.draft.key(place);
                remember(&mut self.contested, key, CONTESTED_BLOCKS);
                self.in_vain.remove(key);
            }
            Item::Take { account, .. } | Item::RequireMargin { account, .. } => self.doubt(account),
            _ => {}
        }
    }

    /// Notes that a block has ended.
    pub fn sealed(&mut self) {
        self.wary_blocks = self.wary_blocks.saturating_sub(1);
        self.blocks = self.blocks.wrapping_add(1);
        self.waste.sealed();
    }

    /// Notes that calls were parked at a key which their block then never wrote.
    pub fn waited_in_vain(&mut self, key: &StorageKey) {
        match self.contested.get_mut(key) {
            Some(blocks @ 2..) => *blocks -= 1,
            Some(_) => _ = self.contested.remove(key),
            None => {}
        }
        self.note_steady(key);
        self.busy.remove(key);
        remember(&mut self.in_vain, key, ());
    }

    pub(super) fn was_awaited_in_vain(&self, key: &StorageKey) -> bool {
        self.in_vain.contains_key(key)
    }

    pub(super) fn note_busy(&mut self, key: &StorageKey) {
        remember(&mut self.busy, key, self.blocks);
    }

    /// Whether some other call of a block is likely to write a key.
    pub(super) fn may_be_shared(&self, key: &StorageKey) -> bool {
        let is_recent = |block: &u32| self.blocks.wrapping_sub(*block) < CONTESTED_BLOCKS.into();
        self.is_contested(key) || self.busy.get(key).is_some_and(is_recent)
    }

    /// Notes that a call has read a key, and got to its end without writing it.
    pub(super) fn note_steady(&mut self, key: &StorageKey) {
        if !self.is_lately_steady(key) {
            if self.steady[0].len() == STEADY_MAX {
                self.steady.swap(0, 1);
                self.steady[0].clear();
            }
            self.steady[0].insert(key.clone());
        }
    }

    /// Whether noting that again would change nothing.
    pub(super) fn is_lately_steady(&self, key: &StorageKey) -> bool {
        self.steady[0].contains(key)
    }

    pub(super) fn is_steady(&self, key: &StorageKey) -> bool {
        self.steady.iter().any(|half| half.contains(key)) && !self.is_contested(key)
    }

    /// Notes that a call ended a block, by computing more than its plan had.
    pub fn overran(&mut self) {
        self.wary_blocks = WARY_BLOCKS;
    }

    /// The programs that are to share chains in a new plan, by the links that the last one found.
    pub(super) fn take_groups(&mut self) -> HashMap<AccountId, AccountId> {
        let links = std::mem::take(&mut self.links);
        if self.wary_blocks + LINKED_BLOCKS >= WARY_BLOCKS {
            links.groups()
        } else {
            <_>::default()
        }
    }

    pub(super) fn is_wary(&self) -> bool {
        self.wary_blocks > 0
    }

    /// Notes that an account's margin may be gone by the time that a call settles.
    pub fn doubt(&mut self, account: AccountId) {
        if self.shaky.len() == SHAKY_MAX {
            self.shaky.clear();
        }
        self.shaky.insert(account);
    }

    /// Whether an account is likely to have so much margin to spare, if that is known without a look.
    pub(super) fn can_spare(&self, account: AccountId, amount: Atoms) -> Option<bool> {
        if self.shaky.contains(&account) {
            return Some(false);
        }
        let &(block, free) = self.free.get(&account)?;
        let is_recent = self.blocks.wrapping_sub(block) < FREE_BLOCKS;
        (is_recent && i128::from(free / FREE_TIMES) >= amount.0).then_some(true)
    }

    /// Notes what an account could withdraw, if that is far more than a call has needed.
    pub(super) fn note_free(
        lessons: &RwLock<Self>,
        account: AccountId,
        [free, needed]: [Atoms; 2],
    ) {
        if free.0 / i128::from(FREE_TIMES) >= needed.0
            && let Some(mut this) = lessons.try_write()
        {
            if this.free.len() == FREE_MAX {
                this.free.clear();
            }
            let noted = (this.blocks, free.0.try_into().unwrap_or(u64::MAX));
            this.free.insert(account, noted);
        }
    }

    pub(super) fn planned(&mut self, program: AccountId, calls: u64, gas: Gas) {
        let history = self.programs.entry(program).or_default();
        history.clean = history.clean.map(|clean| clean + calls);
        history.gas += gas;
    }

    pub(super) fn is_contested(&self, key: &StorageKey) -> bool {
        self.contested.contains_key(key)
    }

    /// Starts a block with this many calls to a program.
    pub(super) fn trust(&mut self, program: AccountId, calls: u64) -> Trust {
        let history = self.programs.entry(program).or_default();
        let History { clean, misses, gas } = *history;
        *history = History { clean, misses: misses / 2, gas: Gas::ZERO };
        if misses * CALLS_PER_MISS_MIN > calls {
            Trust::None
        } else if clean.is_none_or(|clean| clean >= CLEAN_BLOCKS * calls) && gas <= TRUSTED_GAS_MAX
        {
            Trust::AllGuesses
        } else {
            Trust::OwnGuesses
        }
    }
}

fn remember<T>(keys: &mut HashMap<StorageKey, T>, key: &StorageKey, lesson: T) {
    if keys.len() == KEYS_MAX {
        keys.clear();
    }
    keys.insert(key.clone(), lesson);
}
