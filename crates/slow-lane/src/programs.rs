//! Every program's code, storage and cash, as of the last boundary.
//!
//! Only slow blocks change them, and only at their seals. So this one copy is both the live state
//! and what planners read.

use bytes::Bytes;
use kestrel_types::{
    record::ChangeSink,
    table::{Edits, Row},
    *,
};
use kestrel_vm::Code;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

/// A guess at what a map spends on each stored value, beyond its bytes.
const VALUE_OVERHEAD_BYTES: usize = 96;

/// A place that calls write.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Place {
    Storage(AccountId, Bytes),
    Cash(AccountId),
}

/// What a [`Place`] of the same kind holds.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Held {
    Value(Option<Bytes>),
    Cash(Atoms),
}

/// WebAssembly that was valid when it was deployed, kept under the first program to use it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CodeRow {
    wasm: Bytes,
    /// Filled on first use after a load, so that loading does not wait for the compiler.
    #[serde(skip)]
    compiled: Arc<OnceLock<Code>>,
}

impl CodeRow {
    pub fn code(&self) -> Code {
        let compile = || Code::compile(self.wasm.clone()).expect("deployed code compiles");
        self.compiled.get_or_init(compile).clone()
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ProgramRow {
    deployer: AccountId,
    /// The key of its [`CodeRow`].
    code: AccountId,
    cash: Atoms,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StorageRow(Bytes);

impl Row for CodeRow {
    const TABLE: u8 = 0x81;
    type Key = AccountId;
}

impl Row for ProgramRow {
    const TABLE: u8 = 0x82;
    type Key = AccountId;
}

impl Row for StorageRow {
    const TABLE: u8 = 0x83;
    type Key = (AccountId, Bytes);
}

/// Changes to [`Programs`].
#[derive(Default)]
pub(crate) struct ProgramEdits {
    code: Edits<CodeRow>,
    programs: Edits<ProgramRow>,
    storage: Edits<StorageRow>,
}

impl ProgramEdits {
    pub fn net(self, sink: &mut dyn ChangeSink) {
        self.code.net(sink);
        self.programs.net(sink);
        self.storage.net(sink);
    }
}

/// The deployed programs.
#[derive(Default)]
pub(crate) struct Programs {
    code: BTreeMap<AccountId, CodeRow>,
    programs: BTreeMap<AccountId, ProgramRow>,
    storage: BTreeMap<(AccountId, Bytes), Bytes>,
    cash: Atoms,
    bytes: usize,
}

impl Programs {
    pub fn exists(&self, program: AccountId) -> bool {
        self.programs.contains_key(&program)
    }

    pub fn code(&self, program: AccountId) -> Option<&CodeRow> {
        self.code.get(&self.programs.get(&program)?.code)
    }

    pub fn info(&self, id: AccountId) -> Option<ProgramInfo> {
        let ProgramRow { deployer, cash, .. } = *self.programs.get(&id)?;
        Some(ProgramInfo { id, deployer, code_bytes: self.code(id)?.wasm.len() as u32, cash })
    }

    pub fn value(&self, program: AccountId, key: &Bytes) -> Option<Bytes> {
        self.storage.get(&(program, key.clone())).cloned()
    }

    pub fn get(&self, place: &Place) -> Held {
        match place {
            Place::Storage(program, key) => Held::Value(self.value(*program, key)),
            Place::Cash(id) => {
                Held::Cash(self.programs.get(id).map_or(Atoms::ZERO, |row| row.cash))
            }
        }
    }

    /// All programs' cash.
    pub fn cash(&self) -> Atoms {
        self.cash
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.programs.len() * size_of::<(AccountId, ProgramRow)>()
    }

    /// Adds the program that a deployment opened.
    pub fn deploy(
        &mut self,
        (id, compiled): (AccountId, Code),
        deployer: AccountId,
        target: &Target,
        edits: &mut ProgramEdits,
    ) {
        let code = if let Target::DeployCopy(original) = target {
            self.programs[original].code
        } else {
            let row =
                CodeRow { wasm: compiled.wasm().clone(), compiled: Arc::new(compiled.into()) };
            edits.code.note(id, None, Some(row.clone()));
            self.put_code(id, row);
            id
        };
        let row = ProgramRow { deployer, code, cash: Atoms::ZERO };
        edits.programs.note(id, self.put_program(id, row), Some(row));
    }

    pub fn set(&mut self, place: Place, held: Held, edits: &mut ProgramEdits) {
        match (place, held) {
            (Place::Storage(program, key), Held::Value(value)) => {
                let old = self.put_value((program, key.clone()), value.clone());
                edits.storage.note((program, key), old.map(StorageRow), value.map(StorageRow));
            }
            (Place::Cash(id), Held::Cash(cash)) => {
                let row = ProgramRow { cash, ..self.programs[&id] };
                edits.programs.note(id, self.put_program(id, row), Some(row));
            }
            _ => unreachable!("a place holds its own kind"),
        }
    }

    fn put_code(&mut self, id: AccountId, row: CodeRow) {
        self.bytes += row.wasm.len();
        self.code.insert(id, row);
    }

    fn put_program(&mut self, id: AccountId, row: ProgramRow) -> Option<ProgramRow> {
        let old = self.programs.insert(id, row);
        self.cash += row.cash - old.map_or(Atoms::ZERO, |old| old.cash);
        old
    }

    fn put_value(&mut self, key: (AccountId, Bytes), value: Option<Bytes>) -> Option<Bytes> {
        let fixed = VALUE_OVERHEAD_BYTES + key.1.len();
        let size = |value: &Option<Bytes>| value.as_ref().map_or(0, |value| fixed + value.len());
        self.bytes += size(&value);
        let old = match value {
            Some(value) => self.storage.insert(key, value),
            None => self.storage.remove(&key),
        };
        self.bytes -= size(&old);
        old
    }

    /// Applies a record without noting the change, or gives `None` if it is malformed.
    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        match *key.first()? {
            CodeRow::TABLE => {
                let (id, row) = CodeRow::decode(key, value)?;
                self.put_code(id, row?);
            }
            ProgramRow::TABLE => {
                let (id, row) = ProgramRow::decode(key, value)?;
                self.put_program(id, row?);
            }
            _ => {
                let (key, row) = StorageRow::decode(key, value)?;
                self.put_value(key, row.map(|row| row.0));
            }
        }
        Some(())
    }

    pub fn all(&self) -> ProgramEdits {
        let storage =
            self.storage.iter().map(|(key, value)| (key.clone(), StorageRow(value.clone())));
        ProgramEdits {
            code: self.code.clone().into_iter().collect(),
            programs: self.programs.clone().into_iter().collect(),
            storage: storage.collect(),
        }
    }
}
