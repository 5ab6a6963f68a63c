//! Runs a script. To the rest of a run it looks like a program: it stops to ask, and is resumed.

mod check;
mod memory;
mod template;

use crate::fault::{Cause, Fault};
use crate::guest::{RawRequest, Span, Stop, addresses};
use crate::{Meter, gas, request};
use kestrel_abi::script::{Code, Request};
use kestrel_abi::{MulDiv, Op};
use kestrel_types::{Gas, Revert, Rules};
use memory::{Memory, Numbers, Packed, range};
use std::{ops::Range, sync::Arc};
use template::Template;
use zerocopy::FromBytes;

const NUMBER_BYTES: u16 = size_of::<i128>() as u16;

/// An instruction whose operands all lie within the memory.
#[derive(Clone, Copy, Debug)]
struct Step {
    code: Code,
    to: u16,
    a: u16,
    b: u16,
    c: u16,
}

#[derive(Debug)]
pub struct Script {
    template: Arc<Template>,
    /// Its memory as it last waited.
    packed: Packed,
    /// None while it waits, and after its last step.
    memory: Option<Memory>,
    next: usize,
    rules: Rules,
    /// Where the last host call's reply and status go.
    out: Span,
    status_at: Option<u16>,
    /// Whether, when it was last packed, only changing its last request could resume its program.
    pub seems_final: bool,
}

/// Why a script leaves its straight way.
enum Break {
    Host,
    Finished,
    Retry,
    Unmet,
    OutOfGas,
    OutOfRange,
}

impl Script {
    /// Charges for a script, and checks it. One that will not run at once should be [packed](Self::pack).
    pub fn new(
        code: &[u8],
        memory: &[u8],
        rules: Rules,
        meter: &mut Meter,
    ) -> Result<Self, Revert> {
        meter.charge(gas::script(code.len(), memory.len()))?;
        let template = Template::of(code, memory).map_err(|fault| fault.trapped(rules))?;
        Ok(Self {
            template,
            packed: Packed::default(),
            memory: Some(Memory::holding(memory)),
            next: 0,
            rules,
            out: Span::default(),
            status_at: None,
            seems_final: false,
        })
    }

    /// A copy of a packed script, if its next host call is a liquidation whose refusal reverts. The reply that it
    /// waits for must affect neither that request, nor the way there.
    pub fn copy_if_it_liquidates_blindly(&self) -> Option<Self> {
        let steps = &self.template.steps[self.next..];
        // Only these can neither fail nor branch.
        let moves = steps.iter().map_while(|step| match step.code {
            Code::Load | Code::LoadSigned => Some(range(step.to, NUMBER_BYTES)),
            Code::Copy => Some(range(step.to, step.b)),
            _ => None,
        });
        let ask = steps.get(moves.clone().count()).filter(|step| step.code == Code::Host)?;
        let (template, packed) = (self.template.clone(), self.packed.clone());
        let mut copy = Self { template, packed, memory: None, ..*self };
        let raw = request_at(&copy.unpacked().0.0[..], ask.a).0;
        let read = [range(ask.a, size_of::<Request>() as u16), raw.head.range(), raw.tail.range()];
        let status = self.status_at.map(|at| range(at, NUMBER_BYTES));
        let is_read =
            |it: Range<usize>| read.iter().any(|at| at.start < it.end && it.start < at.end);
        let is_blind = !moves.chain(status).chain([self.out.range()]).any(is_read);
        if is_blind && raw.op == Op::Liquidate as u32 {
            return Some(copy);
        }
        copy.free_memory();
        None
    }

    pub fn may_retry(&self) -> bool {
        self.template.may_retry
    }

    /// Empty unless it is running.
    #[inline]
    pub fn memory(&self) -> &[u8] {
        self.memory.as_ref().map_or(&[], |it| &it.0[..self.template.memory.len()])
    }

    #[inline]
    fn unpacked(&mut self) -> (&mut Memory, &Template) {
        let Self { memory, packed, template, .. } = self;
        (memory.get_or_insert_with(|| packed.unpack(&template.memory)), template)
    }

    /// Call it when the script is over.
    pub fn free_memory(&mut self) {
        self.memory.take().into_iter().for_each(Memory::give_back);
    }

    /// Readies it for a long wait. It first shows the host calls that are left, as its memory has
    /// them so far.
    pub fn pack(&mut self, mut show: impl FnMut(RawRequest, &[u8])) {
        let next = self.next;
        let (memory, template) = self.unpacked();
        let bytes = &memory.0[..template.memory.len()];
        let asks = template.steps[next..].iter().filter(|step| step.code == Code::Host);
        asks.for_each(|step| show(request_at(bytes, step.a).0, bytes));
        let last = template.steps.last().filter(|step| step.code == Code::Host);
        let returns =
            last.and_then(|it| request::op_of(&request_at(bytes, it.a).0)) == Some(Op::Return);
        let seems_final = returns && !template.may_retry && !template.may_skip_rest;
        (self.packed, self.seems_final) = (Packed::new(bytes, &template.memory), seems_final);
        self.free_memory();
    }

    /// Writes a reply where the last request asked for it, and says whether it fitted.
    #[inline]
    pub fn write_reply(&mut self, reply: &[u8]) -> Result<bool, Revert> {
        let out = self.out;
        let (memory, template) = self.unpacked();
        out.write(&mut memory.0[..template.memory.len()], reply)
    }

    /// Its template is shared with the calls before it, and so is near already.
    pub fn working_set(&self) -> Range<usize> {
        addresses(self.packed.chunks())
    }

    pub fn size(&self) -> usize {
        self.template.size() + size_of_val(self.packed.chunks())
    }

    /// Runs to the next stop, given the status of the last host call if there was one.
    pub fn resume(&mut self, status: i32, meter: &mut Meter) -> Result<Stop, Revert> {
        let Self { mut next, rules, status_at, .. } = *self;
        let (memory, Template { steps, .. }) = self.unpacked();
        let mut memory = Numbers(&mut memory.0);
        status_at.into_iter().for_each(|at| memory.set(at, status.into()));
        // There are few steps, so they can all be paid for at the stop.
        let (steps, mut taken) = (&steps[..], 0);
        let stop = loop {
            let Some(&step) = steps.get(next) else { break Break::Finished };
            (next, taken) = (next + 1, taken + 1);
            if let Err(stop) = step.take(&mut memory, &mut next, rules, meter) {
                break stop;
            }
        };
        self.next = next;
        meter.charge(Gas(gas::SCRIPT_STEP * taken))?;
        let last = || self.template.steps[next - 1];
        match stop {
            Break::Host => {
                let Step { to, a, .. } = last();
                let (raw, out) = request_at(self.memory(), a);
                (self.out, self.status_at) = (out, Some(to));
                Ok(Stop::Asked(raw))
            }
            Break::Finished => Ok(Stop::Finished),
            Break::Retry => Ok(Stop::Retry),
            Break::Unmet => {
                Err(Revert::Aborted(request::message(&self.memory()[range(last().b, last().c)])))
            }
            Break::OutOfGas => Err(meter.exhaust()),
            Break::OutOfRange => Err(self.out_of_range().trapped(rules)),
        }
    }

    #[cold]
    fn out_of_range(&self) -> Fault {
        let at = self.next - 1;
        Cause::ScriptOverflow
            .because(format!("a script's instruction {at} has a result out of range"))
    }
}

impl Step {
    #[inline(always)]
    fn take(
        self,
        memory: &mut Numbers,
        next: &mut usize,
        rules: Rules,
        meter: &mut Meter,
    ) -> Result<(), Break> {
        let Self { code, to, a, b, c } = self;
        let result = match code {
            Code::Add => memory.get(a).checked_add(memory.get(b)).ok_or(Break::OutOfRange)?,
            Code::Sub => memory.get(a).checked_sub(memory.get(b)).ok_or(Break::OutOfRange)?,
            Code::Min => memory.get(a).min(memory.get(b)),
            Code::Max => memory.get(a).max(memory.get(b)),
            Code::MulDivDown | Code::MulDivUp => {
                let (a, b, divisor) = (memory.get(a), memory.get(b), memory.get(c));
                let sum = MulDiv { a, b, divisor, round_up: (code == Code::MulDivUp).into() };
                meter
                    .charge(Gas(gas::SCRIPT_DIVISION) + gas::division(&sum, rules))
                    .map_err(|_| Break::OutOfGas)?;
                sum.result().ok_or(Break::OutOfRange)?
            }
            Code::Less => (memory.get(a) < memory.get(b)).into(),
            Code::AtMost => (memory.get(a) <= memory.get(b)).into(),
            Code::Equal => (memory.get(a) == memory.get(b)).into(),
            Code::Select => memory.get(if memory.get(a) != 0 { b } else { c }),
            Code::Load | Code::LoadSigned => memory.load(a, b, code == Code::LoadSigned),
            Code::Store | Code::StoreSigned => {
                let signed = code == Code::StoreSigned;
                return memory.store(to, b, signed, memory.get(a)).ok_or(Break::OutOfRange);
            }
            Code::Copy => {
                meter.charge(gas::copy(b.into())).map_err(|_| Break::OutOfGas)?;
                memory.0.copy_within(range(a, b), to.into());
                return Ok(());
            }
            Code::SkipUnless => {
                *next += if memory.get(a) == 0 { b.into() } else { 0 };
                return Ok(());
            }
            Code::Require if memory.get(a) == 0 => return Err(Break::Unmet),
            Code::RetryIf if memory.get(a) != 0 => return Err(Break::Retry),
            Code::Require | Code::RetryIf => return Ok(()),
            Code::Host => return Err(Break::Host),
        };
        memory.set(to, result);
        Ok(())
    }
}

/// A host call's arguments, and where its reply goes.
#[inline]
fn request_at(memory: &[u8], at: u16) -> (RawRequest, Span) {
    let (Request { op, head, tail, out }, _) =
        Request::read_from_prefix(&memory[at.into()..]).expect("checked");
    let span = |[at, length]: [u16; 2]| Span::new(at.into(), length.into());
    (RawRequest { op: op.into(), head: span(head), tail: span(tail) }, span(out))
}
