//! The commonest host calls, answered in place: no message is built, and no value is allocated.
//!
//! Results and gas are those of [`Run::resume`]. A request with anything unusual is left to that.

use super::{Run, Step};
use crate::guest::{RawRequest, Stop};
use crate::reply::refusal;
use crate::{HostCall, Meter, Reply, RiskReply, Traded, frame::Frame, gas, limits, request};
use bytes::Bytes;
use kestrel_abi::{Figures, HANDLE_REFUSAL, Money, NONE, Op, Totals};
use kestrel_types::{AccountId, Atoms, Gas, Reject, Revert, Rules};
use std::cell::RefCell;
use zerocopy::{FromBytes, IntoBytes};

/// A driver that has the real state at hand. Each method is the [`HostCall`] of that name.
pub trait Direct {
    /// Gives the value, and whether reading it makes gas late.
    fn get(&mut self, program: AccountId, key: &[u8]) -> (Option<&[u8]>, bool);
    /// Writes or deletes a value.
    fn set(&mut self, program: AccountId, key: &[u8], value: Option<&[u8]>);
    /// Moves margin to the program's cash.
    fn take(&mut self, program: AccountId, from: AccountId, amount: Atoms) -> Result<(), Reject>;
    /// Moves the program's cash to margin.
    fn pay(&mut self, program: AccountId, to: AccountId, amount: Atoms) -> Result<(), Reject>;
    /// Gives the program's figures, and how many stakes it has.
    fn measure(&mut self, program: AccountId) -> (Figures, usize);
    /// Limits the program's running total of losses.
    fn limit_loss(&mut self, program: AccountId, limit: Atoms);
    /// Runs orders on the program's own account, up to the first refusal if they are `strict`.
    fn trade(
        &mut self,
        program: AccountId,
        ops: &[kestrel_types::Op],
        strict: bool,
        work_left: u64,
    ) -> (&Traded, Totals);
}

thread_local! {
    /// Room for a batch, and for its reply.
    static ROOM: RefCell<(Vec<kestrel_types::Op>, Vec<u8>)> = const { RefCell::new((Vec::new(), Vec::new())) };
}

enum Plain<'a> {
    Get(&'a [u8]),
    Set(&'a [u8], Option<&'a [u8]>),
    /// With what it uses of the grant.
    Take(AccountId, Atoms, Atoms),
    Pay(AccountId, Atoms),
    Measure {
        sure: bool,
    },
    LimitLoss(Atoms),
}

impl Run {
    /// Has `driver` answer the [`HostCall::Get`] that it waits for, and goes on as [`Run::resume_with`] does.
    pub fn resume_reading(&mut self, key: &[u8], driver: &mut dyn Direct) -> Step {
        let (value, late) = driver.get(self.program(), key);
        if late {
            self.meter.mark_late();
        }
        if self.recorder.is_some() {
            let reply = Reply::Value(value.map(Bytes::copy_from_slice));
            return self.resume(reply);
        }
        let Self { rules, meter, frames, wakes, waiting, .. } = self;
        let frame = frames.last_mut().expect("a program has started");
        (*waiting, *wakes) = (None, *wakes + u32::from(frame.script.is_none()));
        let status = value.map_or(Ok(NONE), |value| frame.write_reply(value, *rules, meter));
        let stop = status.and_then(|status| frame.resume(status, meter));
        self.drive(stop, Some(driver))
    }

    /// Runs on, up to a stop that is not such a host call.
    pub(super) fn ask_directly(
        &mut self,
        stop: Result<Stop, Revert>,
        driver: &mut dyn Direct,
    ) -> Result<Stop, Revert> {
        let mut stop = stop?;
        let Self { rules, meter, frames, wakes, .. } = self;
        let frame = frames.last_mut().expect("a program has started");
        while let Stop::Asked(raw) = stop
            && let Some(status) = ask(&raw, frame, (*rules, meter), driver)?
        {
            *wakes += u32::from(frame.script.is_none());
            stop = frame.resume(status, meter)?;
        }
        Ok(stop)
    }
}

#[inline(always)]
fn decode<'a>(raw: &RawRequest, frame: &'a Frame, rules: Rules) -> Option<Plain<'a>> {
    let (memory, context) = (frame.memory(), &frame.context);
    let head = memory.get(raw.head.range()).filter(|it| it.len() <= limits::KEY_MAX)?;
    let tail = memory.get(raw.tail.range()).filter(|it| it.len() <= limits::VALUE_MAX)?;
    let money = || {
        let money = Money::read_from_bytes(head).ok()?;
        Some((AccountId(money.account), Atoms(money.amount)))
    };
    let manages_risk = rules.has_risk_actions() && rules.gas_bounds_time();
    Some(match request::op_of(raw)? {
        Op::Get => Plain::Get(head),
        Op::Set if !context.is_restricted => Plain::Set(head, Some(tail)),
        Op::Delete if !context.is_restricted => Plain::Set(head, None),
        Op::Take => {
            let (from, amount) = money()?;
            let spends = request::permit(&HostCall::Take { from, amount }, context).ok()?;
            Plain::Take(from, amount, spends)
        }
        Op::Pay => {
            let (to, amount) = money()?;
            request::permit(&HostCall::Pay { to, amount }, context).ok()?;
            Plain::Pay(to, amount)
        }
        Op::Measure if manages_risk => {
            Plain::Measure { sure: u32::read_from_bytes(head).ok()? != 0 }
        }
        Op::LimitLoss if manages_risk => Plain::LimitLoss(Atoms(i128::read_from_bytes(head).ok()?)),
        _ => return None,
    })
}

/// Gives the status, or else has done nothing.
#[inline(always)]
fn ask(
    raw: &RawRequest,
    frame: &mut Frame,
    (rules, meter): (Rules, &mut Meter),
    driver: &mut dyn Direct,
) -> Result<Option<i32>, Revert> {
    if request::op_of(raw) == Some(Op::Trade) && rules.scripts_compose() {
        return ROOM.with_borrow_mut(|room| trade(raw, frame, (rules, meter), driver, room));
    }
    let Some(plain) = decode(raw, frame, rules) else { return Ok(None) };
    meter.charge(frame.host_call_gas())?;
    if !matches!(plain, Plain::Get(_) | Plain::Set(..)) {
        meter.mark_late();
        meter.charge(Gas(gas::ACTION))?;
    }
    let program = frame.context.program;
    let status = match plain {
        Plain::Get(key) => {
            meter.charge(Gas(gas::READ))?;
            let (value, late) = driver.get(program, key);
            if late {
                meter.mark_late();
            }
            Ok(value.map_or(Ok(NONE), |value| frame.write_reply(value, rules, meter))?)
        }
        Plain::Set(key, value) => {
            meter.charge(gas::write(key, value))?;
            driver.set(program, key, value);
            Ok(0)
        }
        Plain::Take(from, amount, spends) => driver.take(program, from, amount).map(|()| {
            frame.context.grant.spend -= spends;
            0
        }),
        Plain::Pay(to, amount) => driver.pay(program, to, amount).map(|()| 0),
        Plain::Measure { sure } => match driver.measure(program) {
            (figures, stakes) if sure && figures.sure == 0 => {
                meter.charge(Gas(gas::POSITION * stakes as u64))?;
                Err(Reject::StalePrice)
            }
            (figures, stakes) => {
                meter.charge(Gas(gas::POSITION * stakes.max(figures.markets.into()) as u64))?;
                Ok(frame.write_reply(figures.as_bytes(), rules, meter)?)
            }
        },
        Plain::LimitLoss(limit) => {
            driver.limit_loss(program, limit);
            Ok(0)
        }
    };
    match status {
        Ok(status) => Ok(Some(status)),
        Err(reason) if raw.op & HANDLE_REFUSAL != 0 => Ok(Some(refusal(reason).status())),
        Err(reason) => Err(Revert::Refused(reason)),
    }
}

#[inline(never)]
fn trade(
    raw: &RawRequest,
    frame: &mut Frame,
    (rules, meter): (Rules, &mut Meter),
    driver: &mut dyn Direct,
    (ops, reply): &mut (Vec<kestrel_types::Op>, Vec<u8>),
) -> Result<Option<i32>, Revert> {
    let mut read = || {
        request::read_ops(frame.memory().get(raw.tail.range())?, rules, ops).ok()?;
        u32::read_from_bytes(frame.memory().get(raw.head.range())?).ok()
    };
    let Some(prints) = read() else { return Ok(None) };
    meter.charge(frame.host_call_gas())?;
    meter.mark_late();
    meter.charge(gas::orders(ops))?;
    let strict = raw.op & HANDLE_REFUSAL == 0;
    let (traded, totals) =
        driver.trade(frame.context.program, ops, strict, gas::work_within(meter.left()));
    meter.charge(Gas(traded.work.saturating_mul(gas::WORK)))?;
    if strict && let Some(reason) = traded.results.iter().find_map(|it| it.refusal()) {
        return Err(Revert::Refused(reason));
    }
    RiskReply::write_trades(traded, &totals, prints, reply);
    frame.write_reply(reply, rules, meter).map(Some)
}
