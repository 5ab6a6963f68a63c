//! Checks and compiles programs.
//!
//! Compilation is eager, so that no call's gas depends on who ran a function first.

use crate::containment::contain;
use crate::fault::{BadCode, Cause, Fault};
use crate::{Meter, code_2, gas, limits::*, metering};
use bytes::Bytes;
use kestrel_types::{CodeHash, Gas, Revert, Rules};
use sha2::{Digest, Sha256};
use std::sync::Arc;
use wasmi::{CompilationMode, Config, Engine, ExternType, Module, OperatorCost, ValType};
use wasmparser::{ElementItems, Operator, Parser, Payload};

/// A valid, compiled program. Cheap to clone; equal if the WebAssembly and the rules are.
#[derive(Clone)]
pub struct Code(Arc<Compiled>, Rules);

struct Compiled {
    wasm: Bytes,
    module: Module,
    shape: Shape,
    checks_keys: bool,
    hash: CodeHash,
    migrates: bool,
}

/// The sizes that decide what starting a program costs.
#[derive(Default)]
pub(crate) struct Shape {
    items: u64,
    functions: u64,
    exports: u64,
    declared_locals: u64,
    table_entries: u64,
    memory_bytes: u64,
    data_bytes: u64,
    locals_max: u64,
    parameters_max: u64,
    pub function_bytes_max: usize,
}

impl Code {
    /// Checks and compiles WebAssembly.
    pub fn compile(wasm: Bytes, rules: Rules) -> Result<Self, BadCode> {
        let compiled = contain(|| compile(&wasm, rules))
            .unwrap_or_else(|| Err(Cause::Invalid.because("the compiler fails on it")));
        let (module, shape) = compiled.map_err(|fault| BadCode { fault, rules })?;
        let checks_keys = has_owner_call(&wasm).unwrap_or(false);
        let hash = Self::hash_of(&wasm);
        let migrates = module.get_export("migrate").is_some_and(|ty| is_function(&ty, &[], &[]));
        Ok(Self(Arc::new(Compiled { wasm, module, shape, checks_keys, hash, migrates }), rules))
    }

    /// Charges for deploying WebAssembly, and only then checks and compiles it.
    pub fn deploy(wasm: &Bytes, rules: Rules, meter: &mut Meter) -> Result<Self, Revert> {
        let by_size = gas::deploy(wasm.len());
        meter.charge(by_size)?;
        if rules.gas_bounds_time()
            && let Some(Ok(shape)) = contain(|| Shape::of(wasm))
        {
            let by_shape = gas::deploy_dense(wasm.len(), shape.functions, shape.locals());
            meter.charge(by_shape.max(by_size) - by_size)?;
        }
        Ok(Self::compile(wasm.clone(), rules)?)
    }

    /// The WebAssembly.
    pub fn wasm(&self) -> &Bytes {
        &self.0.wasm
    }

    /// The hash of the WebAssembly.
    pub fn hash(&self) -> CodeHash {
        self.0.hash
    }

    /// The hash of any bytes, as if they were code.
    pub fn hash_of(wasm: &[u8]) -> CodeHash {
        CodeHash(Sha256::digest(wasm).into())
    }

    /// Whether it exports `migrate`, and so was written with upgrades in mind.
    pub fn migrates(&self) -> bool {
        self.0.migrates
    }

    /// Whether it has the host call `Owner` anywhere, and so was written with traders' keys in mind.
    pub fn checks_keys(&self) -> bool {
        self.0.checks_keys
    }

    /// The rules under which it runs. Compiling builds the instructions' prices into the code.
    pub fn rules(&self) -> Rules {
        self.1
    }

    /// How many different forms the rules compile code to.
    pub const FORMS: usize = 2;

    /// Which of those these rules run.
    pub fn form(rules: Rules) -> usize {
        rules.gas_bounds_time().into()
    }

    /// The same code under other rules.
    ///
    /// # Panics
    /// If they run another form.
    pub fn under(&self, rules: Rules) -> Self {
        assert_eq!(Self::form(rules), Self::form(self.rules()), "it must be compiled again");
        Self(self.0.clone(), rules)
    }

    /// What every start of this program costs, before its first instruction.
    pub fn start_gas(&self) -> Gas {
        let Shape { items, exports, table_entries, memory_bytes, data_bytes, .. } = self.0.shape;
        let spare_exports = if self.rules().gas_bounds_time() {
            exports.saturating_sub(gas::USUAL_EXPORTS)
        } else {
            0
        };
        Gas(gas::START
            + gas::START_ITEM * (items + table_entries)
            + gas::START_EXPORT * spare_exports)
            + gas::copy((memory_bytes + data_bytes) as usize)
    }

    /// Roughly what an instance needs for its functions, globals and table.
    pub(crate) fn tables_bytes(&self) -> usize {
        let Shape { items, table_entries, .. } = self.0.shape;
        (32 * items + 8 * table_entries) as usize
    }

    pub(crate) fn module(&self) -> &Module {
        &self.0.module
    }
}

impl PartialEq for Code {
    fn eq(&self, other: &Self) -> bool {
        self.rules() == other.rules()
            && (Arc::ptr_eq(&self.0, &other.0) || self.wasm() == other.wasm())
    }
}

impl Eq for Code {}

impl std::fmt::Debug for Code {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Code({} bytes)", self.wasm().len())
    }
}

/// Whatever earlier rules accepted must pass here too, since deployed code is compiled again.
fn compile(wasm: &[u8], rules: Rules) -> Result<(Module, Shape), Fault> {
    within("bytes of code", wasm.len() as u64, CODE_MAX as u64)?;
    if !wasm.starts_with(b"\0asm") {
        return Err(Cause::Invalid.because("it is not a WebAssembly binary"));
    }
    let shape = Shape::of(wasm).map_err(|error| Cause::Invalid.quoting(error))?;
    within("functions, globals, exports and segments", shape.items, ITEMS_MAX)?;
    within("table entries and initial values", shape.table_entries, TABLE_MAX as u64)?;
    within("bytes of memory", shape.memory_bytes, MEMORY_MAX as u64)?;
    within("locals in one function", shape.locals_max, LOCALS_MAX)?;
    let module = if rules.gas_bounds_time() {
        compile_metered(wasm, &shape)?
    } else {
        code_2::compile(wasm, &shape).map_err(|error| Cause::Invalid.quoting(error))?
    };
    check_interface(&module).map_err(|text| Cause::Interface.because(text))?;
    Ok((module, shape))
}

fn compile_metered(wasm: &[u8], shape: &Shape) -> Result<Module, Fault> {
    within("parameters in one function", shape.parameters_max, PARAMETERS_MAX)?;
    // An engine never frees code, so each program has its own, which goes when it does.
    let engine = Engine::new(&config(metering::fuel()));
    Module::validate(&engine, wasm).map_err(|error| Cause::Invalid.quoting(error))?;
    let metered = metering::insert_charges(wasm).map_err(|error| Cause::Invalid.quoting(error))?;
    let module = Module::new(&engine, &metered).map_err(|error| Cause::Invalid.quoting(error));
    // The engine keeps its translator's buffers, which can be 70 times the code. A failure frees them.
    _ = Module::new(&engine, ONE_INVALID_FUNCTION);
    module
}

/// A module whose only function adds with nothing on the stack.
const ONE_INVALID_FUNCTION: &[u8] =
    b"\0asm\x01\0\0\0\x01\x04\x01\x60\0\0\x03\x02\x01\0\x0a\x05\x01\x03\0\x6a\x0b";

fn within(what: &str, count: u64, limit: u64) -> Result<(), Fault> {
    if count > limit {
        return Err(Cause::TooLarge.because(format!("it has {count} {what}; the limit is {limit}")));
    }
    Ok(())
}

pub(crate) fn config(instructions: OperatorCost) -> Config {
    let mut config = Config::default();
    config
        .floats(false)
        .wasm_multi_memory(false)
        // One branch could otherwise copy dozens of values for one gas.
        .wasm_multi_value(false)
        .wasm_tail_call(false)
        .wasm_extended_const(false)
        // One-byte pages let a small program start with, and park with, a few KiB.
        .wasm_custom_page_sizes(true)
        .allow_start_fn(false)
        .ignore_custom_sections(true)
        .compilation_mode(CompilationMode::Eager)
        .consume_fuel(true)
        .operator_cost(instructions)
        .fuel_cost(gas::bulk())
        .set_max_recursion_depth(RECURSION_MAX)
        .set_max_stack_height(STACK_MAX)
        .set_max_cached_stacks(0);
    config
}

fn is_function(ty: &ExternType, params: &[ValType], results: &[ValType]) -> bool {
    ty.func().is_some_and(|ty| ty.params() == params && ty.results() == results)
}

fn check_interface(module: &Module) -> Result<(), String> {
    for (index, import) in module.imports().enumerate() {
        let named =
            (import.module(), import.name()) == (kestrel_abi::MODULE, kestrel_abi::FUNCTION);
        if index > 0 || !named || !is_function(import.ty(), &[ValType::I32; 7], &[ValType::I32]) {
            return Err(format!(
                "it may import only the function {}.{}, once",
                kestrel_abi::MODULE,
                kestrel_abi::FUNCTION
            ));
        }
    }
    if module.get_export("memory").is_none_or(|ty| ty.memory().is_none()) {
        return Err("it must export its memory as `memory`".into());
    }
    if !module.get_export("call").is_some_and(|ty| is_function(&ty, &[], &[])) {
        return Err("it must export a function `call`, without parameters or results".into());
    }
    if module.get_export("init").is_some_and(|ty| !is_function(&ty, &[], &[])) {
        return Err("its export `init` must be a function without parameters or results".into());
    }
    Ok(())
}

/// Looks for a call of the import, which is function 0, with seven constants whose first is `Owner`.
fn has_owner_call(wasm: &[u8]) -> wasmparser::Result<bool> {
    let mut constants = Vec::new();
    for payload in Parser::new(0).parse_all(wasm) {
        let Payload::CodeSectionEntry(body) = payload? else { continue };
        for operator in body.get_operators_reader()? {
            match operator? {
                Operator::I32Const { value } => constants.push(value),
                Operator::Call { function_index: 0 }
                    if constants.iter().nth_back(6) == Some(&(kestrel_abi::Op::Owner as i32)) =>
                {
                    return Ok(true);
                }
                _ => constants.clear(),
            }
        }
    }
    Ok(false)
}

impl Shape {
    fn of(wasm: &[u8]) -> wasmparser::Result<Self> {
        let mut shape = Self::default();
        for payload in Parser::new(0).parse_all(wasm) {
            shape.add(payload?)?;
        }
        Ok(shape)
    }

    /// At least the locals and parameters of all functions together.
    fn locals(&self) -> u64 {
        self.declared_locals + self.functions * self.parameters_max
    }

    fn add(&mut self, payload: Payload) -> wasmparser::Result<()> {
        match payload {
            // Errors are left to validation, whose words for them the first rules quote.
            Payload::TypeSection(section) => {
                let types = section.into_iter_err_on_gc_types().map_while(Result::ok);
                self.parameters_max = types.map(|ty| ty.params().len() as u64).max().unwrap_or(0);
            }
            Payload::FunctionSection(section) => {
                self.functions = section.count().into();
                self.items += self.functions;
            }
            Payload::GlobalSection(section) => self.items += u64::from(section.count()),
            Payload::ExportSection(section) => {
                self.exports = section.count().into();
                self.items += self.exports;
                // Each start copies the names.
                self.data_bytes += section.range().len() as u64;
            }
            Payload::DataSection(section) => {
                self.items += u64::from(section.count());
                self.data_bytes += section.range().len() as u64;
            }
            Payload::MemorySection(section) => {
                for memory in section {
                    let memory = memory?;
                    let page = 1 << memory.page_size_log2.unwrap_or(16).min(16);
                    self.memory_bytes = memory.initial.saturating_mul(page);
                }
            }
            Payload::TableSection(section) => {
                for table in section {
                    self.table_entries = self.table_entries.saturating_add(table?.ty.initial);
                }
            }
            Payload::ElementSection(section) => {
                self.items += u64::from(section.count());
                for segment in section {
                    let entries = match segment?.items {
                        ElementItems::Functions(items) => items.count(),
                        ElementItems::Expressions(_, items) => items.count(),
                    };
                    self.table_entries = self.table_entries.saturating_add(entries.into());
                }
            }
            Payload::CodeSectionEntry(body) => {
                let mut locals = 0;
                for group in body.get_locals_reader()? {
                    locals += u64::from(group?.0);
                }
                self.declared_locals += locals.min(LOCALS_MAX);
                self.locals_max = self.locals_max.max(locals);
                self.function_bytes_max = self.function_bytes_max.max(body.range().len());
            }
            _ => {}
        }
        Ok(())
    }
}
