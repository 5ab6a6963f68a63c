//! End a call with a script, which settles several times faster than resuming the program.
//!
//! The closure given to [`finish`] runs ahead of time, on [`Num`]s whose values nobody knows yet.
//! Each step on them is noted down, and the matching thread runs only those notes.
//!
//! ```no_run
//! use kestrel_program::script::{self, Cell, Num};
//! use kestrel_program::{Context, risk};
//!
//! const PEAK: Cell<Num> = Cell::new(b'p');
//!
//! /// Pays the sender a tenth of whatever the account has gained over its peak.
//! fn call(context: &Context, (): ()) {
//!     script::finish(|| {
//!         let (equity, peak) = (risk::measure().equity(), PEAK.get());
//!         script::require(equity.above(peak), "there is no gain");
//!         let fee = (equity - peak).ppm(100_000, kestrel_program::math::Round::Down);
//!         script::take(context.program, fee);
//!         script::pay(context.sender, fee);
//!         PEAK.set(equity - fee);
//!         fee
//!     })
//! }
//! ```
//!
//! Branch with [`when`] and [`either`]. Put loops, and whatever else needs real values, under
//! `if` [`rarely`]. Outside `finish` every step runs at once, so a rule is written once for both.

mod builder;
mod bytes;
mod num;
mod storage;

#[cfg(target_arch = "wasm32")]
pub(crate) use builder::check_order;
pub use bytes::{Bytes, Field};
pub use num::{Bool, Num, Values};
pub use storage::{BytesMap, Cell, Map};

use crate::host::{self, Op};
use crate::{AccountId, MarketId, abort};
use builder::builder;
use kestrel_abi::script::{Code, RETRY};
use zerocopy::IntoBytes;

/// Ends the program with what `ending` gives, as its output.
///
/// It runs ahead of time, so in it only this module, [`crate::risk`], [`crate::fund`] and reads of
/// the boundary may be used. If a [`rarely`] comes true, all is undone and it runs again, for real.
/// So compute before it.
pub fn finish<T: Into<Bytes>>(ending: impl Fn() -> T) -> ! {
    // Through `dyn`, so that the closure's code is in the program once.
    finish_with(&|| ending().into(), None)
}

/// The same, but a failed [`require`] or a refused payment or trade undoes `ending` and runs `fallback`, where
/// it would revert the call. So does a [`rarely`] that comes true. An ending that is too large for a script has no fallback.
pub fn finish_or<T: Into<Bytes>>(ending: impl Fn() -> T, fallback: impl Fn() -> T) -> ! {
    finish_with(&|| ending().into(), Some(&|| fallback().into()))
}

pub(crate) fn has_fallback() -> bool {
    builder().has_fallback
}

fn finish_with(ending: &dyn Fn() -> Bytes, fallback: Option<&dyn Fn() -> Bytes>) -> ! {
    builder().defer();
    builder().has_fallback = fallback.is_some();
    ask(Op::Return, Bytes::NONE, ending(), Bytes::NONE);
    // One that is too large to hand over runs for real too.
    if let Some((code, memory)) = builder().stop_deferring() {
        let status = host::call(Op::Script as u32, code.as_bytes(), memory, &mut []);
        crate::require(status == RETRY, "a script ran past its end");
        leave(fallback.unwrap_or(ending)())
    }
    leave(ending())
}

/// Leaves steps to be run when this program's caller ends, and goes on at once. Without a calling program
/// they run when this one ends.
///
/// So a program can answer "is it worth at least this?" without making its caller wait for the books:
/// if it is not, the call reverts later. The steps are those of [`finish`], without [`rarely`] and the
/// sender's grant. Their `Num`s have no value outside.
pub fn defer(steps: impl Fn()) {
    builder().defer();
    steps();
    let (code, memory) =
        builder().stop_deferring().unwrap_or_else(|| abort("too much is deferred"));
    host::call(Op::Defer as u32, code.as_bytes(), memory, &mut []);
}

/// Ends the program with this output, which is known already.
pub fn leave(output: impl Into<Bytes>) -> ! {
    ask(Op::Return, Bytes::NONE, output.into(), Bytes::NONE);
    abort("only a whole ending may leave")
}

/// Reverts the call with this message, unless the condition holds.
pub fn require(condition: Bool, message: &str) {
    if condition.0.0 == builder::ONE {
        // It was plainly true.
    } else if has_fallback() {
        rarely(!condition);
    } else if builder().is_deferred() {
        let text = Bytes::known(message.as_bytes());
        builder().push(Code::Require, [0, condition.0.0, text.at, text.room]);
    } else {
        crate::require(condition.get(), message);
    }
}

/// Guards plain code, which may loop and look at values with [`Num::get`]. Ahead of time it is
/// false. A call in which it comes true takes some ten times as long to settle.
pub fn rarely(condition: Bool) -> bool {
    if builder().is_deferred() {
        builder().push(Code::RetryIf, [0, condition.0.0, 0, 0]);
        return false;
    }
    condition.get()
}

/// Does something only if the condition holds. Ahead of time the closure is always called, so it
/// must have no effects but its steps.
pub fn when(condition: Bool, then: impl Fn()) {
    if builder().is_deferred() || condition.get() {
        skippable(condition, then);
    }
}

/// Does the one or the other, and gives its values. See [`when`].
pub fn either<T: Values>(condition: Bool, then: impl Fn() -> T, otherwise: impl Fn() -> T) -> T {
    // Through `dyn`, so that each closure's code is in the program once.
    let [then, otherwise]: [&dyn Fn() -> T; 2] = core::hint::black_box([&then, &otherwise]);
    if !builder().is_deferred() {
        return if condition.get() { then() } else { otherwise() };
    }
    let (first, second) = (skippable(condition, then), skippable(!condition, otherwise));
    first.zip(second, &mut |one, other| condition.select(one, other))
}

fn skippable<T>(condition: Bool, steps: impl Fn() -> T) -> T {
    let start = builder().open_branch(condition.0.0);
    let values = steps();
    builder().close_branch(start);
    values
}

/// Moves margin into this program's cash: its own, or the sender's within the grant.
pub fn take(from: AccountId, amount: impl Into<Num>) {
    money(Op::Take, from.into(), amount.into());
}

/// Moves this program's cash into any account's margin, its own included.
pub fn pay(to: impl Into<Field>, amount: impl Into<Num>) {
    money(Op::Pay, to.into(), amount.into());
}

/// Requires this much equity beyond initial margin.
pub fn require_margin(account: AccountId, free: impl Into<Num>) {
    money(Op::RequireMargin, account.into(), free.into());
}

/// [`take`], which says whether it was done where that would revert the call.
pub fn try_take(from: AccountId, amount: impl Into<Num>) -> Bool {
    try_money(Op::Take, from.into(), amount.into())
}

/// Likewise [`pay`].
pub fn try_pay(to: impl Into<Field>, amount: impl Into<Num>) -> Bool {
    try_money(Op::Pay, to.into(), amount.into())
}

/// Likewise [`require_margin`].
pub fn try_require_margin(account: AccountId, free: impl Into<Num>) -> Bool {
    try_money(Op::RequireMargin, account.into(), free.into())
}

/// Closes a position that is below maintenance margin into the book, for the fee.
pub fn liquidate(account: AccountId, market: MarketId) {
    let head = kestrel_abi::Liquidate { account, market, reserved: 0 };
    ask(Op::Liquidate, Bytes::known(head.as_bytes()), Bytes::NONE, Bytes::NONE);
}

/// Adds an event to the receipt, if the call commits.
pub fn emit(event: impl Into<Bytes>) {
    ask(Op::Emit, Bytes::NONE, event.into(), Bytes::NONE);
}

#[inline(never)]
fn money(op: Op, account: Field, amount: Num) {
    if has_fallback() {
        rarely(!try_money(op, account, amount));
        return;
    }
    when(Bool(amount), || _ = ask(op, money_head(account, amount), Bytes::NONE, Bytes::NONE));
}

#[inline(never)]
fn try_money(op: Op, account: Field, amount: Num) -> Bool {
    let attempt = || try_ask(op, money_head(account, amount), Bytes::NONE, Bytes::NONE);
    either(Bool(amount), attempt, || Num::ZERO).at_least(0)
}

#[inline(always)]
fn money_head(account: Field, amount: Num) -> Bytes {
    let head = Bytes::zeroed(size_of::<kestrel_abi::Money>());
    head.fill(core::mem::offset_of!(kestrel_abi::Money, amount), amount.into());
    head.fill(core::mem::offset_of!(kestrel_abi::Money, account), account);
    head
}

/// Makes any host call, and gives its status. A reply that does not fit in `out` is not written.
#[inline(never)]
pub fn ask(op: Op, head: Bytes, tail: Bytes, out: Bytes) -> Num {
    builder().host(op as u32, head, tail, out)
}

/// [`ask`] for an action, whose refusal is then a negative status and does not revert the call.
#[inline(never)]
pub fn try_ask(op: Op, head: Bytes, tail: Bytes, out: Bytes) -> Num {
    builder().host(op as u32 | kestrel_abi::HANDLE_REFUSAL, head, tail, out)
}

/// Makes a host call whose reply's length varies, and is rarely over `room`. None reads as empty.
pub fn ask_for(op: Op, head: Bytes, tail: Bytes, room: usize) -> Bytes {
    let mut out = Bytes::zeroed(room);
    let length = ask(op, head, tail, out);
    if rarely(length.above(room as u32)) {
        out = Bytes::zeroed(length.get() as usize);
        ask(Op::Fetch, Bytes::NONE, Bytes::NONE, out);
    }
    out.cut_to(length.max(0))
}
