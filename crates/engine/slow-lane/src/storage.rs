//! Programs' storage, as of the last boundary.
//!
//! A seal only hands over its block's writes. The first thread to read the new boundary applies
//! them, and that is almost never the matching thread.

use crate::{draft::Hashed, writes::Writes};
use bytes::Bytes;
use foldhash::{HashMap, fast::RandomState};
use kestrel_abi::fund::{ASIDE_TAG, BALANCES_TAG};
use kestrel_types::{
    AccountId,
    table::{Edits, Key, Row},
};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::{
    collections::BTreeSet,
    hash::{BuildHasher, Hash, Hasher},
    sync::{
        Arc, LazyLock, Once,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

/// Each shard grows on its own, so no write waits for the whole map to be rehashed.
const SHARDS: usize = 256;

/// A program and a key of its storage. Short keys are inline, since they are copied and compared
/// several times for each host call.
#[derive(Clone, Default, Eq, PartialOrd, Ord)]
pub(crate) struct StorageKey {
    pub program: AccountId,
    key: SmallVec<[u8; 16]>,
    /// Of both. A planner has computed it for most keys that settling looks up.
    hash: u32,
}

impl PartialEq for StorageKey {
    fn eq(&self, other: &Self) -> bool {
        // Too short to be worth a call to compare them.
        (self.hash, self.program) == (other.hash, other.program) && self.key.iter().eq(&other.key)
    }
}

impl Hash for StorageKey {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u32(self.hash);
    }
}

impl Hashed for StorageKey {
    fn hashed(&self) -> u32 {
        self.hash
    }
}

impl StorageKey {
    pub fn new(program: AccountId, key: &[u8]) -> Self {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
        let hash = HASHER.hash_one((program, key)) as u32;
        Self { program, key: SmallVec::from_slice(key), hash }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.key
    }
}

impl Key for StorageKey {
    fn write(&self, out: &mut Vec<u8>) {
        self.program.write(out);
        out.extend_from_slice(&self.key);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self::new(AccountId::read(bytes)?, std::mem::take(bytes)))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StorageRow(pub Bytes);

impl Row for StorageRow {
    const TABLE: u8 = 0x83;
    type Key = StorageKey;
}

struct Values {
    shards: Vec<RwLock<HashMap<StorageKey, Bytes>>>,
    bytes: AtomicUsize,
    /// The keys that have the shape of a fund's rows of shares.
    holdings: RwLock<BTreeSet<Holding>>,
}

/// A fund, a holder, and the tag of the row.
type Holding = (AccountId, AccountId, u8);

impl Values {
    fn shard(&self, key: &StorageKey) -> &RwLock<HashMap<StorageKey, Bytes>> {
        &self.shards[key.hash as usize % SHARDS]
    }

    fn put(&self, key: &StorageKey, value: Option<Bytes>) -> Option<Bytes> {
        let fixed = size_of::<(StorageKey, Bytes)>() + key.key.len();
        let size = |value: &Option<Bytes>| value.as_ref().map_or(0, |value| fixed + value.len());
        self.bytes.fetch_add(size(&value), Relaxed);
        let (mut shard, exists) = (self.shard(key).write(), value.is_some());
        let old = match value {
            Some(value) => shard.insert(key.clone(), value),
            None => shard.remove(key),
        };
        drop(shard);
        self.bytes.fetch_sub(size(&old), Relaxed);
        if let [tag @ (BALANCES_TAG | ASIDE_TAG), a, b, c, d] = key.key[..]
            && exists != old.is_some()
        {
            let holding = (key.program, AccountId(u32::from_le_bytes([a, b, c, d])), tag);
            let mut holdings = self.holdings.write();
            _ = if exists { holdings.insert(holding) } else { holdings.remove(&holding) };
        }
        old
    }
}

/// The step from the boundary before.
struct Commit {
    applied: Once,
    writes: Mutex<Writes>,
    edits: Mutex<Edits<StorageRow>>,
}

/// Storage at one boundary. Once a later one has been read, it shows that one instead.
#[derive(Clone)]
pub(crate) struct Storage {
    values: Arc<Values>,
    commit: Arc<Commit>,
}

impl Default for Storage {
    fn default() -> Self {
        let shards = (0..SHARDS).map(|_| RwLock::default()).collect();
        let values = Values { shards, bytes: 0.into(), holdings: RwLock::default() };
        Self::over(Arc::new(values), Writes::default())
    }
}

impl Storage {
    fn over(values: Arc<Values>, writes: Writes) -> Self {
        let commit =
            Commit { applied: Once::new(), writes: writes.into(), edits: Mutex::default() };
        Self { values, commit: Arc::new(commit) }
    }

    /// Storage at the next boundary.
    pub fn after(&self, writes: Writes) -> Self {
        Self::over(self.values().clone(), writes)
    }

    fn values(&self) -> &Arc<Values> {
        self.commit.applied.call_once(|| {
            let mut edits = self.commit.edits.lock();
            for (key, new) in std::mem::take(&mut *self.commit.writes.lock()).written() {
                let new = new.map(Bytes::copy_from_slice);
                let old = self.values.put(key, new.clone());
                edits.note(key.clone(), old.map(StorageRow), new.map(StorageRow));
            }
        });
        &self.values
    }

    pub fn get(&self, key: &StorageKey) -> Option<Bytes> {
        self.values().shard(key).read().get(key).cloned()
    }

    /// Looks at a value without counting a reference to it, which is a miss of its own.
    pub fn peek<T>(&self, key: &StorageKey, look: impl FnOnce(Option<&[u8]>) -> T) -> T {
        look(self.values().shard(key).read().get(key).map(|value| &value[..]))
    }

    /// Whether any of a fund's rows of shares passes a test, which is given its holder and its tag.
    pub fn any_holding(
        &self,
        fund: AccountId,
        mut test: impl FnMut(AccountId, u8) -> bool,
    ) -> bool {
        let all = (fund, AccountId(0), 0)..=(fund, AccountId(u32::MAX), u8::MAX);
        self.values().holdings.read().range(all).any(|&(_, holder, tag)| test(holder, tag))
    }

    /// What changed since the boundary before.
    pub fn take_edits(&self) -> Edits<StorageRow> {
        self.values();
        std::mem::take(&mut self.commit.edits.lock())
    }

    /// Sets or deletes a value without noting the change.
    pub fn load(&self, key: &StorageKey, value: Option<Bytes>) {
        self.values().put(key, value);
    }

    /// In no order; [`Edits::net`] sorts them.
    pub fn all(&self) -> Edits<StorageRow> {
        let shards = self.values().shards.iter().flat_map(|shard| shard.read().clone());
        shards.map(|(key, value)| (key, StorageRow(value))).collect()
    }

    pub fn bytes(&self) -> usize {
        self.values.bytes.load(Relaxed)
    }
}
