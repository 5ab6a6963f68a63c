//! Write Kestrel programs in Rust.
//!
//! A call commits whole, in both lanes, or not at all. [`abort`], a panic and a refused action all
//! revert it, so a program needs no clean-up code.
//!
//! **Reads inform, actions decide.** What [`read`] shows is about a second old when the call
//! settles. Whatever money depends on comes from [`act`] or [`shares`], which see the real books.
//! Gas is dearer and scarcer from the first action on, so compute first and act last. A call that
//! needs its actions' replies settles fastest if it ends in a [`script`].
//!
//! ```
//! use kestrel_program::{Atoms, Context, act, storage::Map};
//!
//! const TIPS: Map<u32, Atoms> = Map::new(b't');
//!
//! fn init(_: &Context, (): ()) {}
//!
//! fn call(context: &Context, tip: Atoms) -> Atoms {
//!     act::take(context.sender, tip);
//!     TIPS.update(&context.sender, |total| *total += tip)
//! }
//!
//! kestrel_program::program!(init, call);
//! ```
//!
//! Inputs, outputs, events and stored values are encoded with [`borsh`]. With [`schema!`], callers can use JSON.

#![no_std]
#![allow(unexpected_cfgs, reason = "the build tool sets `kestrel_schema`")]

extern crate alloc;

pub mod act;
pub mod fund;
#[cfg(target_arch = "wasm32")]
#[doc(hidden)]
pub mod heap;
pub mod host;
pub mod loans;
pub mod math;
pub mod order;
#[cfg(target_arch = "wasm32")]
#[doc(hidden)]
pub mod panic;
pub mod read;
pub mod risk;
pub mod schedule;
#[doc(hidden)]
pub mod schema;
pub mod script;
pub mod shares;
pub mod storage;

pub use borsh;
pub use kestrel_abi::{
    Account, AccountId, Appraisal, Atoms, Context, Fill, Level, Lots, Market, MarketId, Order,
    OrderStatus, Ownership, Position, Refusal, Ticks,
};

use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_abi::Op;
use zerocopy::IntoBytes;

/// Makes the crate a program, with this constructor and this handler of calls.
///
/// Each takes `(&Context, input)` and returns its output. With a third function, `migrate`, the program's
/// owner can upgrade it. That of the new code runs once, as it takes the old code's place. Without one, the
/// code never changes. Add it only if the program's users can always leave within the delay.
///
/// A program that is built on [`fund::Fund`] ends the list with `; fund = handler`. That function takes
/// `(&Context, fund::Request)` and ends the call. It lets `kestrel vault` and the HTTP API serve the program's holders.
#[macro_export]
macro_rules! program {
    ($init:path, $call:path, $migrate:path $(; fund = $fund:path)?) => {
        $crate::program!($init, $call $(; fund = $fund)?);

        #[unsafe(export_name = "migrate")]
        extern "C" fn __kestrel_migrate() {
            $crate::serve($migrate)
        }
    };
    ($init:path, $call:path $(; fund = $fund:path)?) => {
        #[unsafe(export_name = "init")]
        extern "C" fn __kestrel_init() {
            $crate::serve($init)
        }

        #[unsafe(export_name = "call")]
        extern "C" fn __kestrel_call() {
            $crate::serve_after(
                |_context, _input| {
                    $($crate::fund::intercept(_context, _input, $fund);)?
                },
                $call,
            )
        }

        #[cfg(target_arch = "wasm32")]
        #[global_allocator]
        static __KESTREL_HEAP: $crate::heap::Heap = $crate::heap::Heap::new();

        #[cfg(target_arch = "wasm32")]
        #[panic_handler]
        fn __kestrel_panic(panic: &core::panic::PanicInfo) -> ! {
            $crate::panic::abort(panic)
        }
    };
}

#[doc(hidden)]
pub fn serve<I: BorshDeserialize, O: BorshSerialize>(handler: impl FnOnce(&Context, I) -> O) {
    serve_after(|_, _| (), handler);
}

/// `first` sees the input before it is decoded, and may end the call.
#[doc(hidden)]
pub fn serve_after<I: BorshDeserialize, O: BorshSerialize>(
    first: impl FnOnce(&Context, &[u8]),
    handler: impl FnOnce(&Context, I) -> O,
) {
    let mut context = Context::default();
    host::call(Op::Context as u32, &[], &[], context.as_mut_bytes());
    let input = {
        let bytes = host::fetch(context.input_len as usize);
        first(&context, &bytes);
        decode(&bytes, "the input is malformed")
    };
    let output = encode(&handler(&context, input));
    if !output.is_empty() {
        host::call(Op::Return as u32, &[], &output, &mut []);
    }
}

/// Ends the program with this output, for a command whose output has another type than the rest.
pub fn reply(output: &impl BorshSerialize) -> ! {
    host::call(Op::Return as u32, &[], &encode(output), &mut []);
    unreachable!()
}

/// Reverts the call. The receipt shows the message.
pub fn abort(message: &str) -> ! {
    host::call(Op::Abort as u32, &[], message.as_bytes(), &mut []);
    unreachable!()
}

/// Reverts the call with this message, unless the condition holds.
#[inline]
pub fn require(condition: bool, message: &str) {
    if !condition {
        abort(message);
    }
}

/// Reverts the call if it came with a key that may only trade. The venue keeps such a key from spending,
/// but cannot see what an account holds in a program: call this before that is moved, pledged or given up.
pub fn require_owner() {
    require(host::call(Op::Owner as u32, &[], &[], &mut []) >= 0, "this takes an owner's key");
}

/// Does some work, and then uses up what that has left of this much gas. Anyone can see a call's gas, and
/// this keeps it from showing which branches the work took. Before version 7 of the rules it uses up nothing.
pub fn with_even_gas<T>(gas: u64, work: impl FnOnce() -> T) -> T {
    let pad = |total: u64| host::ask_for::<i128>(Op::Context, total.as_bytes()).unwrap_or(0) as u64;
    let (start, result) = (pad(0), work());
    pad(start + gas);
    result
}

/// Adds an event to the receipt, if the call commits.
pub fn emit(event: &impl BorshSerialize) {
    host::call(Op::Emit as u32, &[], &encode(event), &mut []);
}

/// What a called program may do to the calling program's account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Grant {
    /// The most that it may take from the caller's margin.
    pub spend: Atoms,
    /// Whether it may place, replace and cancel the caller's orders.
    pub trade: bool,
}

/// Calls another program, as its sender. If that reverts, so does the whole call.
///
/// A [loan](loans) that is taken in this way counts against the program's shares. A [`fund::Fund`] may grant
/// spending only to repay one, since its price would miss any other money that it placed with a program. Nor may
/// the callee pay it anything else, since that could be a loan that its price would miss.
pub fn call<O: BorshDeserialize>(
    program: AccountId,
    input: &impl BorshSerialize,
    grant: Grant,
) -> O {
    let output = call_on_books(Op::Call as u32, program, &encode(input), grant);
    decode(&output.unwrap_or_default(), MALFORMED)
}

/// [`call`], but none if that program is paused or does not exist. It needs version 4 of the rules.
pub fn try_call<O: BorshDeserialize>(
    program: AccountId,
    input: &impl BorshSerialize,
    grant: Grant,
) -> Option<O> {
    let op = Op::Call as u32 | kestrel_abi::HANDLE_REFUSAL;
    Some(decode(&call_on_books(op, program, &encode(input), grant)?, MALFORMED))
}

/// [`call`], but all the money that it moves counts as a gain or a loss at once. It is for an expense or for
/// income, and saves gas on a loan that the same call repays in full.
pub fn call_off_books<O: BorshDeserialize>(
    program: AccountId,
    input: &impl BorshSerialize,
    grant: Grant,
) -> O {
    let output = call_with(Op::Call as u32, program, &encode(input), grant);
    decode(&output.unwrap_or_default(), MALFORMED)
}

fn call_on_books(op: u32, program: AccountId, input: &[u8], grant: Grant) -> Option<Vec<u8>> {
    let before = loans::before_call(input, grant);
    call_with(op, program, input, grant).inspect(|it| loans::after_call(program, input, it, before))
}

const MALFORMED: &str = "the called program's output is malformed";

fn call_with(op: u32, program: AccountId, input: &[u8], grant: Grant) -> Option<Vec<u8>> {
    let head =
        kestrel_abi::Call { spend: grant.spend, program, trade: grant.trade.into(), reserved: 0 };
    host::ask(op, head.as_bytes(), input).ok()
}

fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(96);
    require(value.serialize(&mut bytes).is_ok(), "a value cannot be encoded");
    bytes
}

fn decode<T: BorshDeserialize>(mut bytes: &[u8], complaint: &str) -> T {
    match T::deserialize(&mut bytes) {
        Ok(value) if bytes.is_empty() => value,
        _ => abort(complaint),
    }
}
