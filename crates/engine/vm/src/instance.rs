//! One program's memory and suspended stack. The only module that runs WebAssembly.
//!
//! An instance is never reused, so nothing can leak from one call into the next.

use crate::guest::{RawRequest, Span, Stop, addresses};
use crate::{Code, Entry, Meter, code_2, fault::Fault, gas, limits};
use corosensei::stack::DefaultStack;
use kestrel_abi::{MulDiv, Op};
use kestrel_types::{Gas, Revert, Rules};
use std::{cell::RefCell, ops::Range};
use wasmi::{
    Caller, Error, Func, Memory, Store, StoreLimits, StoreLimitsBuilder, TrapCode,
    TypedResumableCall, TypedResumableCallHostTrap, Val,
};
use zerocopy::FromBytes;

/// The most gas that the interpreter uses before it returns to us.
///
/// Each of its steps calls the next, and whether that call keeps a frame is up to the optimiser.
/// So we assume that all do. A step costs at least a gas, and returning frees every frame.
const SLICE: u64 = 1 << 16;
/// Several times the frame of a step in an unoptimised build.
const STEP_FRAME_BYTES: usize = 4 << 10;

thread_local! {
    /// Where programs run, so that no thread's own stack matters. Only what is used takes memory.
    static STACK: RefCell<DefaultStack> = RefCell::new(
        DefaultStack::new(SLICE as usize * STEP_FRAME_BYTES).expect("no room for a stack"),
    );
}

#[derive(Debug)]
struct Host {
    rules: Rules,
    /// None only while the program is being started.
    memory: Option<Memory>,
    limits: StoreLimits,
    request: RawRequest,
    out: Span,
}

#[derive(Debug)]
pub struct Instance {
    store: Store<Host>,
    exports: wasmi::Instance,
    memory: Memory,
    tables_bytes: usize,
    suspended: Option<TypedResumableCallHostTrap<()>>,
}

impl Instance {
    pub fn new(code: &Code) -> Result<Self, Revert> {
        let limits = StoreLimitsBuilder::new()
            .memory_size(limits::MEMORY_MAX)
            .table_elements(limits::TABLE_MAX)
            .tables(1)
            .build();
        let (module, rules) = (code.module(), code.rules());
        let mut store = Store::new(
            module.engine(),
            Host {
                rules,
                memory: None,
                limits,
                request: RawRequest::default(),
                out: Span::default(),
            },
        );
        store.limiter(|host| &mut host.limits);
        let import = [Func::wrap(&mut store, host_call).into()];
        let exports = wasmi::Instance::new(&mut store, module, &import[..module.imports().len()])
            .map_err(|error| Fault::of_trap(&error).trapped(rules))?;
        let memory = exports.get_memory(&store, "memory").expect("checked when compiled");
        store.data_mut().memory = Some(memory);
        let tables_bytes = code.tables_bytes();
        Ok(Self { store, exports, memory, tables_bytes, suspended: None })
    }

    pub fn start(&mut self, entry: Entry, meter: &mut Meter) -> Result<Stop, Revert> {
        let name = match entry {
            Entry::Init => "init",
            Entry::Call => "call",
            Entry::Migrate => "migrate",
        };
        // Compiling has checked both types, so this fails only for a missing constructor.
        let Ok(function) = self.exports.get_typed_func::<(), ()>(&self.store, name) else {
            return Ok(Stop::Finished);
        };
        self.metered(meter, |store| function.call_resumable(store, ()))
    }

    pub fn resume(&mut self, status: i32, meter: &mut Meter) -> Result<Stop, Revert> {
        let suspended = self.suspended.take().expect("only a program that asked gets an answer");
        self.metered(meter, |store| suspended.resume(store, &[Val::I32(status)]))
    }

    pub fn memory(&self) -> &[u8] {
        self.memory.data(&self.store)
    }

    /// Writes a reply where the last request asked for it, and says whether it fitted.
    pub fn write_reply(&mut self, reply: &[u8]) -> Result<bool, Revert> {
        let out = self.store.data().out;
        out.write(self.memory.data_mut(&mut self.store), reply)
    }

    /// The addresses that resuming is sure to use, as far as the interpreter shows them.
    pub fn working_set(&self) -> [Range<usize>; 4] {
        const NEAR_BYTES: usize = 384;
        const HEAP_END_BYTES: usize = 1_024;
        let (memory, host) = (self.memory(), self.store.data());
        // A request usually lies in the newest frame of the program's own stack.
        let at = host.request.head.range().start.min(memory.len());
        let stack = &memory[at.saturating_sub(NEAR_BYTES)..memory.len().min(at + NEAR_BYTES)];
        let heap = &memory[memory.len().saturating_sub(HEAP_END_BYTES)..];
        [addresses(self), addresses(host), addresses(stack), addresses(heap)]
    }

    pub fn size(&self) -> usize {
        // The interpreter does not tell its stack's size, which is usually far below this.
        self.memory().len() + self.tables_bytes + limits::STACK_MAX / 4
    }

    fn metered(
        &mut self,
        meter: &mut Meter,
        run: impl FnOnce(&mut Store<Host>) -> Result<TypedResumableCall<()>, Error>,
    ) -> Result<Stop, Revert> {
        let (rules, store) = (self.store.data().rules, &mut self.store);
        let slice = if rules.gas_bounds_time() { SLICE } else { SLICE / code_2::STEPS_PER_GAS };
        let result = STACK.with_borrow_mut(|stack| {
            corosensei::on_stack(stack, || {
                let mut result = with_fuel(store, meter, slice, run);
                loop {
                    result = match result {
                        Ok(TypedResumableCall::OutOfFuel(paused))
                            if paused.required_fuel() <= meter.left().0 =>
                        {
                            let slice = slice.max(paused.required_fuel());
                            with_fuel(store, meter, slice, |store| paused.resume(store))
                        }
                        stopped => return stopped,
                    }
                }
            })
        });
        match result {
            Ok(TypedResumableCall::Finished(())) => Ok(Stop::Finished),
            Ok(TypedResumableCall::HostTrap(suspended)) => {
                self.suspended = Some(suspended);
                Ok(Stop::Asked(self.store.data().request))
            }
            Ok(TypedResumableCall::OutOfFuel(_)) => Err(meter.exhaust()),
            Err(error) if error.as_trap_code() == Some(TrapCode::OutOfFuel) => Err(meter.exhaust()),
            Err(error) => Err(Fault::of_trap(&error).trapped(rules)),
        }
    }
}

/// Runs on at most `slice` of the gas that is left, and charges what that used.
fn with_fuel(
    store: &mut Store<Host>,
    meter: &mut Meter,
    slice: u64,
    run: impl FnOnce(&mut Store<Host>) -> Result<TypedResumableCall<()>, Error>,
) -> Result<TypedResumableCall<()>, Error> {
    let fuel = slice.min(meter.left().0);
    store.set_fuel(fuel).expect("fuel is on");
    let result = run(store);
    let used = fuel - store.get_fuel().expect("fuel is on");
    meter.charge(Gas(used)).expect("it had no more fuel than was left");
    result
}

/// The program's one import. Failing is how a host function suspends its caller.
#[allow(clippy::too_many_arguments, reason = "WebAssembly passes only numbers")]
fn host_call(
    mut caller: Caller<Host>,
    op: u32,
    head: u32,
    head_length: u32,
    tail: u32,
    tail_length: u32,
    out: u32,
    out_length: u32,
) -> Result<i32, Error> {
    let (head, tail) = (Span::new(head, head_length), Span::new(tail, tail_length));
    let (request, out) = (RawRequest { op, head, tail }, Span::new(out, out_length));
    if op == Op::MulDiv as u32
        && let Some(status) = divide(&mut caller, request, out)
    {
        return Ok(status);
    }
    let host = caller.data_mut();
    (host.request, host.out) = (request, out);
    Err(Error::i32_exit(0))
}

/// Answers a `MulDiv` as the run would, without suspending, which takes longer than dividing. If
/// anything is amiss it changes nothing, and leaves the call to the run.
fn divide(caller: &mut Caller<Host>, request: RawRequest, out: Span) -> Option<i32> {
    let fuel = caller.get_fuel().ok()?;
    let (memory, host) = caller.data().memory?.data_and_store_mut(&mut *caller);
    request.tail.of(memory).ok()?;
    let sum = MulDiv::read_from_bytes(request.head.of(memory).ok()?).ok()?;
    let result = sum.result()?.to_le_bytes();
    let price = Gas(gas::HOST_CALL) + gas::division(&sum, host.rules) + gas::copy(result.len());
    let left = fuel.checked_sub(price.0)?;
    out.write(memory, &result).ok()?.then(|| {
        caller.set_fuel(left).expect("fuel is on");
        result.len() as i32
    })
}
