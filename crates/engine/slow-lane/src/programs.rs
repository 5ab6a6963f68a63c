//! Every program's code and cash, as of the last boundary.
//!
//! Only slow blocks change them, and only at their seals. So this one copy is both the live state
//! and what planners read.

use crate::tracked::Tracked;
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
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

/// So many are compiled without starting threads.
const FEW_MODULES: usize = 8;

/// WebAssembly that was valid when it was deployed, kept under the first program to use it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Wasm {
    bytes: Bytes,
    /// In each form. [`Programs::compile`] fills them, so that no call waits for the compiler.
    #[serde(skip)]
    compiled: [OnceLock<Option<Code>>; Code::FORMS],
    #[serde(skip)]
    schema: OnceLock<Option<Bytes>>,
}

impl Wasm {
    fn new(code: Code) -> Self {
        let wasm = Self {
            bytes: code.wasm().clone(),
            compiled: Default::default(),
            schema: OnceLock::new(),
        };
        wasm.compiled(code.rules()).get_or_init(|| Some(code));
        wasm
    }

    fn compiled(&self, rules: Rules) -> &OnceLock<Option<Code>> {
        &self.compiled[Code::form(rules)]
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CodeRow(Arc<Wasm>);

impl CodeRow {
    pub fn schema(&self) -> Option<Bytes> {
        let Wasm { bytes, schema, .. } = &*self.0;
        schema.get_or_init(|| kestrel_schema::find(bytes).map(|it| bytes.slice_ref(it))).clone()
    }

    /// None if it does not compile under these rules, as when a dry run that began before an
    /// activation calls what was deployed after it.
    pub fn code(&self, rules: Rules) -> Option<Code> {
        let compile = || Code::compile(self.0.bytes.clone(), rules).ok();
        Some(self.0.compiled(rules).get_or_init(compile).as_ref()?.under(rules))
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ProgramRow {
    deployer: AccountId,
    /// The key of its [`CodeRow`].
    code: AccountId,
    cash: Atoms,
}

impl Row for CodeRow {
    const TABLE: u8 = 0x81;
    type Key = AccountId;
}

impl Row for ProgramRow {
    const TABLE: u8 = 0x82;
    type Key = AccountId;
}

/// Code that an upgrade has brought.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NewCodeRow(CodeRow);

impl Row for NewCodeRow {
    const TABLE: u8 = 0x8e;
    type Key = CodeHash;
}

/// The key of the [`NewCodeRow`] that a program runs, in place of the code that its own row names.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct UpgradedRow(CodeHash);

impl Row for UpgradedRow {
    const TABLE: u8 = 0x8f;
    type Key = AccountId;
}

/// Changes to [`Programs`].
#[derive(Default)]
pub(crate) struct ProgramEdits {
    code: Edits<CodeRow>,
    programs: Edits<ProgramRow>,
}

impl ProgramEdits {
    pub fn net(self, sink: &mut dyn ChangeSink) {
        self.code.net(sink);
        self.programs.net(sink);
    }
}

/// The deployed programs.
#[derive(Default)]
pub(crate) struct Programs {
    code: BTreeMap<AccountId, CodeRow>,
    programs: BTreeMap<AccountId, ProgramRow>,
    pub new_code: Tracked<NewCodeRow>,
    pub upgraded: Tracked<UpgradedRow>,
    total_cash: Atoms,
    code_bytes: usize,
    edits: ProgramEdits,
}

impl Programs {
    pub fn exists(&self, program: AccountId) -> bool {
        self.programs.contains_key(&program)
    }

    pub fn ids_from(&self, first: AccountId) -> impl Iterator<Item = AccountId> {
        self.programs.range(first..).map(|(id, _)| *id)
    }

    pub fn deployer(&self, program: AccountId) -> Option<AccountId> {
        self.programs.get(&program).map(|row| row.deployer)
    }

    pub fn code(&self, program: AccountId) -> Option<&CodeRow> {
        match self.upgraded.get(&program) {
            Some(UpgradedRow(hash)) => self.new_code.get(hash).map(|row| &row.0),
            None => self.code.get(&self.programs.get(&program)?.code),
        }
    }

    pub fn info(&self, id: AccountId) -> Option<ProgramInfo> {
        let ProgramRow { deployer, cash, .. } = *self.programs.get(&id)?;
        Some(ProgramInfo { id, deployer, code_bytes: self.code(id)?.0.bytes.len() as u32, cash })
    }

    /// Zero for a program that is being deployed.
    pub fn cash(&self, program: AccountId) -> Atoms {
        self.programs.get(&program).map_or(Atoms::ZERO, |row| row.cash)
    }

    pub fn total_cash(&self) -> Atoms {
        self.total_cash
    }

    pub fn bytes(&self) -> usize {
        let new_bytes: usize = self.new_code.values().map(|row| row.0.0.bytes.len()).sum();
        crate::memory::BYTES_PER_CODE_BYTE * (self.code_bytes + new_bytes)
            + self.programs.len() * size_of::<(AccountId, ProgramRow)>()
    }

    /// The code that is not yet compiled for these rules.
    pub fn uncompiled(&self, rules: Rules) -> Vec<&CodeRow> {
        let all = self.code.values().chain(self.new_code.values().map(|row| &row.0));
        all.filter(|row| row.0.compiled(rules).get().is_none()).collect()
    }

    /// Compiles all of that, on every core. No call pays for compiling but the one that deployed.
    pub fn compile(&self, rules: Rules) {
        let rows = self.uncompiled(rules);
        let threads = || std::thread::available_parallelism().map_or(1, usize::from);
        let threads = if rows.len() > FEW_MODULES { threads() } else { 1 };
        let next = AtomicUsize::new(0);
        let work = || {
            while let Some(row) = rows.get(next.fetch_add(1, Relaxed)) {
                row.code(rules);
            }
        };
        std::thread::scope(|scope| {
            // A thread that cannot start leaves its part to the others.
            (1..threads).for_each(|_| drop(std::thread::Builder::new().spawn_scoped(scope, work)));
            work();
        });
    }

    /// Adds the program that a deployment opened.
    pub fn deploy(&mut self, id: AccountId, compiled: Code, deployer: AccountId, target: &Target) {
        let code = if let Some(original) = target.original() {
            if let Some(&row) = self.upgraded.get(&original) {
                self.upgraded.set(id, Some(row));
            }
            self.programs[&original].code
        } else {
            let row = CodeRow(Arc::new(Wasm::new(compiled)));
            self.edits.code.note(id, None, Some(row.clone()));
            self.put_code(id, row);
            id
        };
        self.set(id, ProgramRow { deployer, code, cash: Atoms::ZERO });
    }

    /// Its copies keep the code that they have.
    pub fn upgrade(&mut self, id: AccountId, code: Code) {
        self.upgraded.set(id, Some(UpgradedRow(code.hash())));
        if !self.new_code.contains_key(&code.hash()) {
            self.new_code.set(code.hash(), Some(NewCodeRow(CodeRow(Arc::new(Wasm::new(code))))));
        }
    }

    pub fn set_cash(&mut self, id: AccountId, cash: Atoms) {
        self.set(id, ProgramRow { cash, ..self.programs[&id] });
    }

    fn set(&mut self, id: AccountId, row: ProgramRow) {
        let old = self.put_program(id, row);
        self.edits.programs.note(id, old, Some(row));
    }

    /// Adds code without noting the change.
    pub fn put_code(&mut self, id: AccountId, row: CodeRow) {
        self.code_bytes += row.0.bytes.len();
        self.code.insert(id, row);
    }

    /// Sets a row without noting the change, and returns the old one.
    pub fn put_program(&mut self, id: AccountId, row: ProgramRow) -> Option<ProgramRow> {
        let old = self.programs.insert(id, row);
        self.total_cash += row.cash - old.map_or(Atoms::ZERO, |old| old.cash);
        old
    }

    pub fn take_edits(&mut self) -> ProgramEdits {
        std::mem::take(&mut self.edits)
    }

    pub fn all(&self) -> ProgramEdits {
        ProgramEdits {
            code: self.code.clone().into_iter().collect(),
            programs: self.programs.clone().into_iter().collect(),
        }
    }
}
