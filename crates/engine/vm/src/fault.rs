//! Why code is refused or a run traps, by a number and in words of our own.
//!
//! Receipts are hashed, so they must not quote a library: its next version may word things anew.
//! A number leads the receipt's text, where clients of every release can read it.

use kestrel_types::{Revert, Rules};
use std::fmt;
use wasmi::TrapCode;

/// The numbers are those of `docs/programs/reference.md`, and never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Invalid = 1,
    TooLarge = 2,
    Interface = 3,
    CannotStart = 10,
    Unreachable = 11,
    OutsideMemory = 12,
    OutsideTable = 13,
    BadIndirectCall = 14,
    DivisionByZero = 15,
    DivisionOverflow = 16,
    StackFull = 17,
    BadHostCall = 20,
    Reentry = 21,
    ProgramsTooDeep = 22,
    BadScript = 23,
    ScriptOverflow = 24,
    TradersWrite = 25,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    cause: Cause,
    /// Our words, or a library's if `quoted`.
    text: String,
    quoted: bool,
}

/// Why WebAssembly is not a program. It displays all that is known, which a receipt does not keep.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BadCode {
    pub(crate) fault: Fault,
    pub(crate) rules: Rules,
}

impl Cause {
    pub fn because(self, text: impl Into<String>) -> Fault {
        Fault { cause: self, text: text.into(), quoted: false }
    }

    pub fn quoting(self, error: impl fmt::Display) -> Fault {
        Fault { cause: self, text: error.to_string(), quoted: true }
    }

    fn summary(self) -> &'static str {
        match self {
            Self::Invalid => "it is not valid WebAssembly, or uses a feature that programs lack",
            Self::TooLarge => "it passes a limit",
            Self::Interface => "its imports or exports are wrong",
            Self::CannotStart => "it cannot be started",
            Self::Unreachable => "it reached `unreachable`",
            Self::OutsideMemory => "it reached outside its memory",
            Self::OutsideTable => "it reached outside its table",
            Self::BadIndirectCall => "an indirect call found no function of its type",
            Self::DivisionByZero => "it divided by zero",
            Self::DivisionOverflow => "a division overflowed",
            Self::StackFull => "its stack is full",
            Self::BadHostCall => "a host call is wrong",
            Self::Reentry => "it called a running program",
            Self::ProgramsTooDeep => "programs are nested too deeply",
            Self::BadScript => "a script is wrong",
            Self::ScriptOverflow => "a script's result is out of range",
            Self::TradersWrite => "a trader's call may not change its storage",
        }
    }
}

impl Fault {
    pub fn of_trap(error: &wasmi::Error) -> Self {
        // Other errors print handles, which differ between replicas.
        let Some(code) = error.as_trap_code() else {
            return Cause::CannotStart.because(Cause::CannotStart.summary());
        };
        let cause = match code {
            TrapCode::UnreachableCodeReached => Cause::Unreachable,
            TrapCode::MemoryOutOfBounds => Cause::OutsideMemory,
            TrapCode::TableOutOfBounds => Cause::OutsideTable,
            TrapCode::IndirectCallToNull | TrapCode::BadSignature => Cause::BadIndirectCall,
            TrapCode::IntegerDivisionByZero => Cause::DivisionByZero,
            TrapCode::IntegerOverflow => Cause::DivisionOverflow,
            TrapCode::StackOverflow => Cause::StackFull,
            _ => Cause::CannotStart,
        };
        cause.quoting(code.trap_message())
    }

    pub fn trapped(self, rules: Rules) -> Revert {
        Revert::Trapped(self.receipt_text(rules))
    }

    fn receipt_text(self, rules: Rules) -> String {
        if !rules.numbers_faults() {
            return self.text;
        }
        let text = if self.quoted { self.cause.summary() } else { &self.text };
        format!("E{}: {text}", self.cause as u8)
    }
}

/// Numbers a trap that came of checking a host call.
pub fn as_host_call(revert: Revert, rules: Rules) -> Revert {
    match revert {
        Revert::Trapped(text) => Cause::BadHostCall.because(text).trapped(rules),
        other => other,
    }
}

impl From<BadCode> for Revert {
    fn from(BadCode { fault, rules }: BadCode) -> Self {
        Self::BadProgram(fault.receipt_text(rules))
    }
}

impl fmt::Display for BadCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fault.text.fmt(f)
    }
}

impl std::error::Error for BadCode {}
