//! The one memory that every [`Num`] lies in, and the instructions noted so far.
//!
//! No place is written twice, so a `Num` keeps its value however it is copied. Steps are written
//! without checks that the interpreter would charge for: every offset comes from [`Builder::claim`].

#![allow(unsafe_code, reason = "a program has one thread, and operators cannot take a builder")]

use super::{Bytes, Num};
use crate::host;
use crate::math::{Round, mul_div};
use alloc::vec::Vec;
use kestrel_abi::script::{Code, INSTRUCTIONS_MAX, Instruction, Request};
use zerocopy::IntoBytes;

pub const NUM_BYTES: u32 = 16;
/// The places of two constants, and the first free one.
pub const ZERO: u32 = 0;
pub const ONE: u32 = NUM_BYTES;
const START: u32 = 2 * NUM_BYTES;
/// Enough for a deposit.
const FIRST_BYTES: usize = 2_560;
const FIRST_INSTRUCTIONS: usize = 128;

pub struct Builder {
    /// Zero from `used` on.
    memory: Vec<u8>,
    used: u32,
    code: Vec<Instruction>,
    is_deferred: bool,
    /// Whether a step that fails is to undo the script, and not to revert the call.
    pub has_fallback: bool,
}

#[inline(always)]
pub fn builder() -> &'static mut Builder {
    static mut BUILDER: Builder = Builder {
        memory: Vec::new(),
        used: START,
        code: Vec::new(),
        is_deferred: false,
        has_fallback: false,
    };
    if !cfg!(target_arch = "wasm32") {
        panic!("a program runs only as WebAssembly: test it with kestrel-program-test");
    }
    // SAFETY: a program has one thread, and no caller keeps the reference across another call.
    unsafe { (&raw mut BUILDER).as_mut().unwrap_unchecked() }
}

/// Ahead of time, a plain action or read would run before the steps that were noted before it.
#[cfg(target_arch = "wasm32")]
#[inline(always)]
pub fn check_order(op: u32) {
    use host::Op;
    const AT_ANY_TIME: u32 = 1 << Op::Abort as u32
        | 1 << Op::Fetch as u32
        | 1 << Op::GetAtBoundary as u32
        | 1 << Op::Market as u32
        | 1 << Op::MulDiv as u32
        | 1 << Op::UnixTime as u32
        | 1 << Op::Owner as u32;
    if builder().is_deferred && u64::from(AT_ANY_TIME).wrapping_shr(op) & 1 == 0 {
        crate::abort("in `finish`, use the `script` module's storage and actions, or `rarely`");
    }
}

impl Builder {
    #[inline(always)]
    pub fn is_deferred(&self) -> bool {
        self.is_deferred
    }

    pub fn defer(&mut self) {
        crate::require(!self.is_deferred, "`finish` and `defer` cannot be nested");
        self.is_deferred = true;
        self.claim(0);
        self.code.clear();
        self.code.reserve(FIRST_INSTRUCTIONS);
    }

    /// Gives the script, unless it is past the venue's limits.
    pub fn stop_deferring(&mut self) -> Option<(&[Instruction], &[u8])> {
        (self.is_deferred, self.has_fallback) = (false, false);
        let fits = self.used <= u16::MAX.into() && self.code.len() <= INSTRUCTIONS_MAX;
        fits.then(|| (&self.code[..], &self.memory[..self.used as usize]))
    }

    /// The offset of so many bytes, which are zero.
    #[inline(always)]
    pub fn claim(&mut self, bytes: u32) -> u32 {
        let at = self.used;
        self.used = at.wrapping_add(bytes);
        if self.used as usize > self.memory.len() {
            self.grow();
        }
        at
    }

    #[cold]
    #[inline(never)]
    fn grow(&mut self) {
        let length = (self.used as usize + self.memory.len() / 2).max(FIRST_BYTES);
        self.memory.reserve_exact(length - self.memory.len());
        self.memory.resize(length, 0);
        self.memory[ONE as usize] = 1;
    }

    #[inline(always)]
    pub fn write<T>(&mut self, at: u32, value: T) {
        // SAFETY: `at` was claimed, with room for the value.
        unsafe { self.memory.as_mut_ptr().add(at as usize).cast::<T>().write_unaligned(value) }
    }

    pub fn read(&mut self, at: u32) -> i128 {
        self.claim(0);
        // SAFETY: `at` is a constant's place, or was claimed for a number.
        unsafe { self.memory.as_ptr().add(at as usize).cast::<i128>().read_unaligned() }
    }

    pub fn bytes(&mut self, at: u32, length: u32) -> &mut [u8] {
        &mut self.memory[at as usize..][..length as usize]
    }

    /// Offsets past 16 bits are cut short, in a script that is then not handed over.
    #[inline(always)]
    pub fn push(&mut self, code: Code, [to, a, b, c]: [u32; 4]) {
        let [to, a, b, c] = [to as u16, a as u16, b as u16, c as u16];
        self.code.push(Instruction { code: code as u16, to, a, b, c });
    }

    /// A step that gives a number.
    #[inline(always)]
    pub fn compute(&mut self, code: Code, a: u32, b: u32, c: u32) -> Num {
        let to = self.claim(NUM_BYTES);
        if self.is_deferred {
            self.push(code, [to, a, b, c]);
        } else {
            self.compute_now(code, [to, a, b, c]);
        }
        Num(to)
    }

    #[inline(never)]
    fn compute_now(&mut self, code: Code, [to, a, b, c]: [u32; 4]) {
        if let Code::Load | Code::LoadSigned = code {
            let is_negative =
                matches!(code, Code::LoadSigned) && self.bytes(a, b)[b as usize - 1] > 127;
            self.write(to, -i128::from(is_negative));
            return self.copy_now(to, a, b);
        }
        let (x, y) = (self.read(a), self.read(b));
        let value = match code {
            Code::Add => x + y,
            Code::Sub => x - y,
            Code::Min => x.min(y),
            Code::Max => x.max(y),
            Code::MulDivDown => mul_div(x, y, self.read(c), Round::Down),
            Code::MulDivUp => mul_div(x, y, self.read(c), Round::Up),
            Code::Less => (x < y).into(),
            Code::AtMost => (x <= y).into(),
            Code::Equal => (x == y).into(),
            Code::Select if x != 0 => y,
            _ => self.read(c),
        };
        self.write(to, value);
    }

    /// Copies bytes, or with a `Store` the low bytes of a number that must fit in them.
    #[inline(never)]
    pub fn transfer(&mut self, code: Code, to: u32, from: u32, bytes: u32) {
        if self.is_deferred {
            return self.push(code, [to, from, bytes, 0]);
        }
        let fits = match code {
            Code::Store => self.read(from) >> (8 * bytes) == 0,
            Code::StoreSigned => matches!(self.read(from) >> (8 * bytes - 1), 0 | -1),
            _ => true,
        };
        crate::require(fits, "a number does not fit in its field");
        self.copy_now(to, from, bytes);
    }

    fn copy_now(&mut self, to: u32, from: u32, bytes: u32) {
        self.memory.copy_within(from as usize..(from + bytes) as usize, to as usize);
    }

    /// Starts steps that are skipped if a number is zero.
    #[inline(never)]
    pub fn open_branch(&mut self, condition: u32) -> usize {
        if self.is_deferred {
            self.push(Code::SkipUnless, [0, condition, 0, 0]);
        }
        self.code.len()
    }

    #[inline(never)]
    pub fn close_branch(&mut self, start: usize) {
        if self.is_deferred {
            self.code[start - 1].b = (self.code.len() - start) as u16;
        }
    }

    #[inline(always)]
    pub fn host(&mut self, op: u32, head: Bytes, tail: Bytes, out: Bytes) -> Num {
        let status = self.claim(NUM_BYTES);
        if !self.is_deferred {
            let replied = self.host_now(op, head, tail, out);
            self.write(status, i128::from(replied));
            return Num(status);
        }
        let span = |bytes: Bytes| [bytes.at as u16, bytes.room as u16];
        let at = self.claim(size_of::<Request>() as u32);
        self.write(
            at,
            Request { op: op as u16, head: span(head), tail: span(tail), out: span(out) },
        );
        if let Some(length) = tail.length {
            self.transfer(
                Code::Store,
                at + core::mem::offset_of!(Request, tail) as u32 + 2,
                length.0,
                2,
            );
        }
        self.push(Code::Host, [status, at, 0, 0]);
        Num(status)
    }

    #[inline(never)]
    fn host_now(&mut self, op: u32, head: Bytes, tail: Bytes, out: Bytes) -> i32 {
        let (head, tail) = (head.to_vec(), tail.to_vec());
        host::call(op, head.as_bytes(), tail.as_bytes(), builder().bytes(out.at, out.room))
    }
}
