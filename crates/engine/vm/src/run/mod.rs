//! One call, from its start to its end.

mod direct;
mod race;

pub use direct::Direct;
pub use race::LostRace;

use crate::fault::{Cause, as_host_call};
use crate::frame::{Before, Deferred, Frame, Program};
use crate::guest::{RawRequest, Stop};
use crate::instance::Instance;
use crate::reply::Answer;
use crate::request::Request;
use crate::script::Script;
use crate::*;
use bytes::Bytes;
use kestrel_abi::script::DEFERRED_MAX;
use kestrel_types::{AccountId, Atoms, Boundary, Gas, Grant, Millis, Reject, Revert, Rules};

const TRADERS_WRITE: &str = "this program cannot tell a trader's key from an owner's, so a trader's \
    call may not change its storage; the account's owner can allow that with `kestrel permission`";

/// Which of a program's functions runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    /// The constructor, once, when it is deployed.
    Init,
    /// Every later call.
    Call,
    /// That of new code, once, when it takes the old code's place.
    Migrate,
}

/// What a program knows without asking.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Context {
    /// Its own account.
    pub program: AccountId,
    /// Who called it.
    pub sender: AccountId,
    /// What it may do to the sender's account.
    pub grant: Grant,
    /// Whether the sender sent the call with a key that may only trade, or is a restricted program.
    pub is_traders: bool,
    /// Whether it may write its storage only if its code [asks whose key that is](Code::checks_keys).
    pub is_restricted: bool,
    /// The boundary that its reads show.
    pub boundary: Boundary,
    /// The time of that boundary's fast block.
    pub time: Millis,
}

/// What a call that commits leaves for its receipt.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Output {
    /// What the program returned.
    pub output: Bytes,
    /// What it, and the programs that it called, emitted.
    pub events: Vec<(AccountId, Bytes)>,
}

/// Where a run has stopped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// It waits for [`Run::resume`].
    Host(HostCall),
    /// It is over. After a revert, the driver undoes all that it did for the call.
    Done(Result<Output, Revert>),
}

/// One call, with the programs that it has called in turn.
#[derive(Debug)]
pub struct Run {
    rules: Rules,
    meter: Meter,
    /// The running program is last. Frames outlast the call's end, so that the driver can choose
    /// the thread that pays for freeing them.
    frames: Vec<Frame>,
    waiting: Option<Waiting>,
    events: Vec<(AccountId, Bytes)>,
    event_bytes: usize,
    /// In the order in which they were left.
    deferred: Vec<Deferred>,
    wakes: u32,
    recorder: Option<Recorder>,
}

/// What to do with the driver's reply.
#[derive(Clone, Debug)]
enum Waiting {
    Answer {
        handles_refusal: bool,
        positions: bool,
        spends: Atoms,
        extra: Gas,
    },
    Enter {
        context: Context,
        input: Vec<u8>,
        handles_refusal: bool,
    },
    /// Whatever it is, this status follows.
    Status(i32),
}

/// What follows a stop of the running program.
enum Next {
    Continue(Answer),
    Stop(Step),
}

impl Run {
    /// Runs a program to its first stop.
    pub fn start(
        code: &Code,
        entry: Entry,
        context: Context,
        input: &[u8],
        meter: Meter,
    ) -> (Self, Step) {
        Self::start_recorded(code, entry, context, input, meter, None)
    }

    /// The same, with a recorder that then holds this run alone.
    pub fn start_recorded(
        code: &Code,
        entry: Entry,
        context: Context,
        input: &[u8],
        meter: Meter,
        recorder: Option<&Recorder>,
    ) -> (Self, Step) {
        let (rules, frames) = (code.rules(), Vec::with_capacity(1));
        let (events, deferred) = Default::default();
        let mut run = Self {
            rules,
            meter,
            frames,
            waiting: None,
            events,
            event_bytes: 0,
            deferred,
            wakes: 0,
            recorder: recorder.inspect(|it| drop(it.take())).cloned(),
        };
        let stop = run.enter(code, entry, context, input.to_vec());
        let step = run.drive(stop, None);
        (run, step)
    }

    /// Answers the last host call, and runs to the next stop.
    ///
    /// # Panics
    /// If the run is over.
    pub fn resume(&mut self, reply: Reply) -> Step {
        let stop = self.take_reply(reply);
        self.drive(stop, None)
    }

    /// The same, but it does not stop for the host calls that `driver` can answer in place.
    pub fn resume_with(&mut self, reply: Reply, driver: &mut dyn Direct) -> Step {
        let stop = self.take_reply(reply);
        self.drive(stop, self.recorder.is_none().then_some(driver))
    }

    #[inline(always)]
    fn record(&self, note: impl FnOnce(&Recorder)) {
        self.recorder.as_ref().map(note);
    }

    fn take_reply(&mut self, reply: Reply) -> Result<Stop, Revert> {
        self.record(|it| it.replied(&reply));
        match (self.waiting.take().expect("the run waits for a reply"), reply) {
            (Waiting::Enter { context, input, .. }, Reply::Code(Some(code))) => {
                self.enter(&code, Entry::Call, context, input)
            }
            (Waiting::Status(status), _) => self.answer(Answer::Status(status)),
            (Waiting::Enter { handles_refusal, .. }, _) => {
                reply::refuse(Reject::UnknownProgram, handles_refusal)
                    .and_then(|answer| self.answer(answer))
            }
            (Waiting::Answer { handles_refusal, positions, spends, extra }, reply) => {
                if let Reply::Acted(Ok(())) = reply {
                    self.top().context.grant.spend -= spends;
                }
                self.meter
                    .charge(gas::reply(&reply, self.rules) + extra)
                    .and_then(|()| reply::encode(reply, handles_refusal, positions))
                    .and_then(|answer| self.answer(answer))
            }
        }
    }

    /// The program that made the last host call.
    pub fn program(&self) -> AccountId {
        self.frames.last().expect("a program has started").context.program
    }

    /// The account or program that called [`Run::program`].
    pub fn sender(&self) -> AccountId {
        self.frames.last().expect("a program has started").context.sender
    }

    /// The gas so far.
    pub fn meter(&self) -> &Meter {
        &self.meter
    }

    /// How often the interpreter has been entered. Steps of a script do without it.
    pub fn wakes(&self) -> u32 {
        self.wakes
    }

    /// Whether a script, and not the interpreter, waits for the last host call's answer.
    pub fn is_in_script(&self) -> bool {
        self.frames.last().is_some_and(|frame| frame.script.is_some())
    }

    /// Makes gas late from here on. The driver calls this before it answers a read with a value
    /// that a late call wrote. Actions make gas late by themselves.
    pub fn mark_late(&mut self) {
        self.meter.mark_late();
    }

    /// Has the last host call pay, in late gas, for finding out whether a closed account can be
    /// liquidated. It pays as if that held every market, so that gas says nothing about it.
    pub fn charge_for_closed_account(&mut self, markets: usize) {
        self.meter.mark_late();
        if let Some(Waiting::Answer { extra, .. }) = &mut self.waiting {
            *extra = Gas(gas::POSITION * markets as u64);
        }
    }

    /// The most [`Traded::work`] that the remaining gas pays for. With more, the call runs out of
    /// gas whatever else the reply says, so a driver may stop as soon as it has passed this.
    pub fn work_left(&self) -> u64 {
        gas::work_within(self.meter.left())
    }

    /// Lowers the gas limit, but not below what is used, so that a driver can bound its wait.
    pub fn lower_limit(&mut self, limit: Gas) {
        self.meter.lower_limit(limit);
    }

    /// Roughly the memory that the run holds while it waits.
    pub fn memory_bytes(&self) -> usize {
        self.frames.iter().map(Frame::size).sum::<usize>()
            + self.deferred.iter().map(|it| it.script.size()).sum::<usize>()
            + self.event_bytes
    }

    /// Readies the run for a long wait, and for another thread. It tells what its scripts seem set to do,
    /// and in which program.
    pub fn park(&mut self, mut foresee: impl FnMut(AccountId, Intent)) {
        let running = self.frames.iter_mut().rev();
        let running = running.filter_map(|it| Some((it.context.program, it.script.as_mut()?)));
        let deferred = self.deferred.iter_mut().map(|it| (it.context.program, &mut it.script));
        for (program, script) in running.chain(deferred) {
            script.pack(|raw, memory| {
                request::intent(&raw, memory).into_iter().for_each(|it| foresee(program, it))
            });
        }
    }

    /// Frees the running program now, if its script seems sure to end it. Its memory then serves this
    /// thread's next call. A driver that does this must ask [`Run::lacks_program`] at the end.
    pub fn release_program(&mut self) {
        let frame = self.top();
        if frame.script.as_ref().is_some_and(|it| it.seems_final) && !frame.has_ended() {
            frame.program = Program::Released;
        }
    }

    /// Whether it stopped for lack of a program that was released. Its outcome then means nothing,
    /// and the call must run again.
    pub fn lacks_program(&self) -> bool {
        matches!(self.frames.last(), Some(Frame { program: Program::Released, script: None, .. }))
    }

    /// Addresses that a driver may start to load before it resumes the run.
    pub fn working_set(&self) -> [std::ops::Range<usize>; 5] {
        self.frames.last().expect("a program has started").working_set()
    }

    fn top(&mut self) -> &mut Frame {
        self.frames.last_mut().expect("a program has started")
    }

    fn enter(
        &mut self,
        code: &Code,
        entry: Entry,
        mut context: Context,
        input: Vec<u8>,
    ) -> Result<Stop, Revert> {
        assert_eq!(code.rules(), self.rules, "a call runs under one version of the rules");
        self.meter.charge(code.start_gas() + gas::copy(input.len()))?;
        self.wakes += 1;
        context.is_restricted &= !code.checks_keys();
        let (program, before_script) =
            (Program::Running(Instance::new(code)?.into()), Before::default());
        self.frames.push(Frame { program, script: None, before_script, context, unfetched: input });
        let frame = self.frames.last_mut().expect("just pushed");
        frame.instance_mut().start(entry, &mut self.meter)
    }

    /// Hands the running program its answer, and runs it on.
    fn answer(&mut self, answer: Answer) -> Result<Stop, Revert> {
        let frame = self.frames.last_mut().expect("a program has started");
        self.wakes += u32::from(frame.script.is_none());
        frame.answer(answer, self.rules, &mut self.meter)
    }

    /// Serves the requests that need no driver, until one does or the call ends.
    fn drive(
        &mut self,
        mut stop: Result<Stop, Revert>,
        mut driver: Option<&mut dyn Direct>,
    ) -> Step {
        loop {
            if let Some(driver) = &mut driver {
                stop = self.ask_directly(stop, *driver);
            }
            match stop.and_then(|stop| self.serve(stop)) {
                Ok(Next::Continue(answer)) => stop = self.answer(answer),
                Ok(Next::Stop(Step::Done(outcome))) => return self.end(outcome),
                Ok(Next::Stop(step)) => return step,
                Err(revert) => return self.end(Err(revert)),
            }
        }
    }

    /// Frees only what this thread's next script can use at once.
    fn end(&mut self, outcome: Result<Output, Revert>) -> Step {
        self.frames.iter_mut().flat_map(|frame| &mut frame.script).for_each(Script::free_memory);
        self.record(|it| it.ended(&self.events));
        Step::Done(outcome)
    }

    fn serve(&mut self, stop: Stop) -> Result<Next, Revert> {
        let raw = match stop {
            Stop::Asked(raw) => raw,
            Stop::Retry => return Ok(self.retry()),
            Stop::Finished if let Program::Ended(output) = &mut self.top().program => {
                let output = std::mem::take(output);
                return self.leave(output);
            }
            Stop::Finished => {
                let Some(mut script) = self.top().script.take() else {
                    return self.leave(Vec::new());
                };
                let memory = Bytes::copy_from_slice(script.memory());
                script.free_memory();
                if self.lacks_program() {
                    return Err(self.bad_script("its program was released"));
                }
                return Ok(Next::Continue(Answer::Bytes(memory)));
            }
        };
        let fixed = self.top().host_call_gas();
        self.meter.charge(fixed)?;
        let (rules, sender) = (self.rules, self.top().context.sender);
        let request = request::decode(&raw, self.top().memory(), rules, sender);
        let request = request.map_err(|revert| as_host_call(revert, rules))?;
        self.record(|it| it.asked(&raw, &request, &self.frames, self.meter.used()));
        match request {
            Request::Call { .. } | Request::Return(_) | Request::Defer
                if self.top().has_ended() =>
            {
                Err(self.bad_script("a deferred script cannot call, return or defer"))
            }
            Request::Context => {
                let frame = self.top();
                Ok(Next::Continue(reply::context(&frame.context, frame.unfetched.len())))
            }
            Request::Pad(total) => {
                self.meter.charge(Gas(total.0.saturating_sub(self.meter.used().0)))?;
                Ok(Next::Continue(Answer::Number(self.meter.used().0.into())))
            }
            Request::Owner => Ok(Next::Continue(if self.top().context.is_traders {
                Answer::NONE
            } else {
                Answer::DONE
            })),
            Request::Fetch => {
                Ok(Next::Continue(Answer::Bytes(std::mem::take(&mut self.top().unfetched).into())))
            }
            Request::MulDiv(sum) => {
                self.meter.charge(gas::division(&sum, rules))?;
                Ok(Next::Continue(sum.result().map_or(Answer::NONE, Answer::Number)))
            }
            Request::Script => self.hand_over(raw),
            Request::Defer => self.defer(raw),
            Request::Return(output) => self.leave(output),
            Request::Abort(message) => Err(Revert::Aborted(message)),
            Request::Emit(event) => self.emit(event),
            Request::Call { program, grant, input, handles_refusal } => {
                self.call(program, grant, input, handles_refusal)
            }
            Request::Host {
                call: HostCall::Set { .. } | HostCall::Add { .. } | HostCall::Wake(_),
                ..
            } if self.top().context.is_restricted => {
                Err(Cause::TradersWrite.because(TRADERS_WRITE).trapped(rules))
            }
            Request::Host { call, handles_refusal, positions } => {
                self.ask(call, handles_refusal, positions)
            }
        }
    }

    fn hand_over(&mut self, raw: RawRequest) -> Result<Next, Revert> {
        if self.top().script.is_some() {
            return Err(self.bad_script("a script cannot start another"));
        }
        let (depth, deferred) = (self.frames.len(), self.deferred.len());
        let frame = self.frames.last_mut().expect("a program has started");
        let (code, memory) = (raw.head.of(frame.memory())?, raw.tail.of(frame.memory())?);
        let script = frame.script.insert(Script::new(code, memory, self.rules, &mut self.meter)?);
        if !script.may_retry() {
            return Ok(Next::Continue(Answer::DONE));
        }
        let (spend, events) = (frame.context.grant.spend, self.events.len());
        frame.before_script = Before { spend, events, event_bytes: self.event_bytes, deferred };
        let call = HostCall::Mark(depth);
        self.meter.mark_late();
        self.meter.charge(gas::request(&call))?;
        self.waiting = Some(Waiting::Status(0));
        Ok(Next::Stop(Step::Host(call)))
    }

    /// The script is for the caller's sake, so it runs before any other program sees what that did.
    fn defer(&mut self, raw: RawRequest) -> Result<Next, Revert> {
        let frame = self.frames.last().expect("a program has started");
        let (code, memory) = (raw.head.of(frame.memory())?, raw.tail.of(frame.memory())?);
        let mut script = Script::new(code, memory, self.rules, &mut self.meter)?;
        script.pack(|_, _| {});
        if script.may_retry() {
            return Err(self.bad_script("a deferred script cannot retry"));
        } else if self.deferred.len() == DEFERRED_MAX {
            return Err(self.bad_script(format!("{DEFERRED_MAX} scripts are deferred already")));
        }
        let context = Context { grant: Grant::default(), ..frame.context };
        self.deferred.push(Deferred { depth: (self.frames.len() - 1).max(1), context, script });
        Ok(Next::Continue(Answer::DONE))
    }

    fn bad_script(&self, why: impl Into<String>) -> Revert {
        Cause::BadScript.because(why).trapped(self.rules)
    }

    /// Undoes the script. Its actions have paid for that.
    fn retry(&mut self) -> Next {
        let frame = self.top();
        let Before { spend, events, event_bytes, deferred } = frame.before_script;
        frame.script.take().iter_mut().for_each(Script::free_memory);
        frame.context.grant.spend = spend;
        self.events.truncate(events);
        self.deferred.truncate(deferred);
        self.event_bytes = event_bytes;
        self.waiting = Some(Waiting::Status(kestrel_abi::script::RETRY));
        Next::Stop(Step::Host(HostCall::Undo(self.frames.len())))
    }

    fn leave(&mut self, output: Vec<u8>) -> Result<Next, Revert> {
        let depth = self.frames.len();
        if let Some(at) = self.deferred.iter().position(|it| it.depth == depth) {
            // This frees the program, so a call that parks from here on holds little.
            let Deferred { context, script, .. } = self.deferred.remove(at);
            let (program, script) = (Program::Ended(output), Some(script));
            let (before_script, unfetched) = Default::default();
            *self.top() = Frame { program, script, before_script, context, unfetched };
            return Ok(Next::Continue(Answer::DONE));
        }
        if depth > 1 {
            self.frames.pop();
            return Ok(Next::Continue(Answer::Bytes(output.into())));
        }
        self.meter.charge(gas::kept(output.len()))?;
        let events = std::mem::take(&mut self.events);
        Ok(Next::Stop(Step::Done(Ok(Output { output: output.into(), events }))))
    }

    fn emit(&mut self, event: Bytes) -> Result<Next, Revert> {
        let size = event.len() + 16;
        self.meter.charge(gas::kept(size))?;
        self.event_bytes += size;
        if self.event_bytes > limits::EVENTS_MAX {
            let revert = request::too_large("the call's events", limits::EVENTS_MAX);
            return Err(as_host_call(revert, self.rules));
        }
        self.events.push((self.program(), event));
        Ok(Next::Continue(Answer::DONE))
    }

    fn call(
        &mut self,
        program: AccountId,
        grant: Grant,
        input: Vec<u8>,
        handles_refusal: bool,
    ) -> Result<Next, Revert> {
        if self.frames.iter().any(|frame| frame.context.program == program) {
            let text = format!("program {program} is already running");
            return Err(Cause::Reentry.because(text).trapped(self.rules));
        }
        if self.frames.len() == limits::PROGRAMS_MAX {
            let text = format!("more than {} programs deep", limits::PROGRAMS_MAX);
            return Err(Cause::ProgramsTooDeep.because(text).trapped(self.rules));
        }
        let call = HostCall::Code(program);
        self.meter.charge(gas::request(&call))?;
        let caller = self.top().context;
        let is_traders = caller.is_restricted && self.rules.passes_traders_on();
        let context = Context {
            program,
            sender: caller.program,
            grant,
            is_traders,
            is_restricted: is_traders,
            ..caller
        };
        self.waiting = Some(Waiting::Enter { context, input, handles_refusal });
        Ok(Next::Stop(Step::Host(call)))
    }

    fn ask(
        &mut self,
        call: HostCall,
        handles_refusal: bool,
        positions: bool,
    ) -> Result<Next, Revert> {
        if call.is_action() {
            self.meter.mark_late();
        }
        self.meter.charge(gas::request(&call))?;
        match request::permit(&call, &self.top().context) {
            Ok(spends) => {
                let extra = Gas::ZERO;
                self.waiting = Some(Waiting::Answer { handles_refusal, positions, spends, extra });
                Ok(Next::Stop(Step::Host(call)))
            }
            Err(reason) => {
                self.record(|it| it.refused(reason));
                reply::refuse(reason, handles_refusal).map(Next::Continue)
            }
        }
    }
}
