//! What says how a log should have come out.

use kestrel_machine::Machine;
use kestrel_model::{Block, Model};
use kestrel_types::*;

/// The reference model, which has only the newest rules. Until those are activated, an engine that
/// does nothing but apply the log stands in: recorded logs hold it to what earlier rules gave when
/// they were released. The model then takes over from its records.
pub enum Reference {
    /// The reference model.
    Model(Box<Model>),
    /// The engine, and how many calls were queued at its last seal.
    Engine(Box<Machine>, u32),
}

impl Reference {
    /// A new venue, under these rules.
    pub fn under(rules: Rules, genesis: &Genesis) -> Self {
        if rules == Rules::NEWEST {
            return Self::Model(Model::new(genesis).into());
        }
        let mut machine = Machine::new();
        machine.apply(&Entry::Genesis(genesis.clone()));
        let mut engine = Self::Engine(machine.into(), 0);
        engine.activate(rules);
        engine
    }

    /// Puts newer rules in force, right after a seal.
    pub fn activate(&mut self, rules: Rules) {
        match self {
            Self::Engine(machine, _) if rules == Rules::NEWEST => {
                *self = Self::Model(Model::activated(&machine.all_records()).into());
            }
            Self::Engine(machine, _) if machine.rules() < rules => {
                machine.apply(&Entry::Activate(rules));
            }
            _ => {}
        }
    }

    /// Applies an entry that begins a new history, or makes amends for an abandoned one.
    pub fn restore(&mut self, entry: &Entry) {
        match (self, entry) {
            (Self::Engine(machine, _), _) => _ = machine.apply(entry),
            (Self::Model(model), Entry::Fork(history)) => model.fork(*history),
            (Self::Model(model), Entry::Branch(history)) => model.branch(*history),
            (Self::Model(model), Entry::Restore(entry)) => model.restore(entry),
            (Self::Model(model), Entry::Amend(amends)) => model.amend(amends),
            (Self::Model(model), Entry::Addendum(amends)) => model.amend_late(amends),
            (Self::Model(model), Entry::Retake(late)) => model.retake(late),
            _ => panic!("no restore logs {entry:?}"),
        }
    }

    /// The rules in force.
    pub fn rules(&self) -> Rules {
        match self {
            Self::Model(_) => Rules::NEWEST,
            Self::Engine(machine, _) => machine.rules(),
        }
    }

    /// The last block that ended.
    pub fn head(&self) -> BlockHead {
        match self {
            Self::Model(model) => model.head(),
            Self::Engine(machine, _) => machine.head(),
        }
    }

    /// Runs the next request of the open fast block.
    pub fn request(&mut self, request: &Request) {
        match self {
            Self::Model(model) => model.request(request),
            Self::Engine(machine, _) => {
                machine.apply(&Entry::Requests([request].into_iter().collect()));
            }
        }
    }

    /// Has the open fast block end by telling the members and rules.
    pub fn line_up(&mut self, lineup: &Lineup) {
        match self {
            Self::Model(model) => model.line_up(lineup.clone()),
            Self::Engine(machine, _) => _ = machine.apply(&Entry::Lineup(lineup.clone())),
        }
    }

    /// Closes the open fast block.
    pub fn close(&mut self, time: Millis) -> Block {
        match self {
            Self::Model(model) => model.close(time),
            Self::Engine(machine, ready) => {
                let close = Entry::Close { block: machine.head().id.next().number, time };
                end_block(machine, ready, &close)
            }
        }
    }

    /// How many calls may settle at the open boundary.
    pub fn calls_ready(&self) -> u32 {
        match self {
            Self::Model(model) => model.calls_ready(),
            Self::Engine(_, ready) => *ready,
        }
    }

    /// The most that a trial can have used on the call after the first `calls`, as far as is known.
    pub fn overrun_max(&self, calls: u32) -> Gas {
        match self {
            Self::Model(model) => model.gas_of_call_after(calls),
            Self::Engine(..) => Gas(u64::MAX),
        }
    }

    /// Settles the first `calls` calls, and seals the open boundary.
    pub fn seal(&mut self, calls: u32, overrun: Option<Overrun>) -> Block {
        match self {
            Self::Model(model) => model.seal(calls, overrun),
            Self::Engine(machine, ready) => {
                let boundary = machine.head().id.number.boundary().expect("a boundary is open");
                if let Some(overrun) = overrun.filter(|_| machine.rules().charges_overruns()) {
                    machine.apply(&Entry::Overran { boundary, overrun });
                }
                end_block(machine, ready, &Entry::Seal { boundary, calls })
            }
        }
    }

    /// The reply to a query, unless it is refused.
    pub fn query(&mut self, query: &Query) -> Option<Reply> {
        match self {
            Self::Model(model) => model.query(query),
            Self::Engine(machine, _) => machine.query(query).ok().map(|(_, reply)| reply),
        }
    }
}

fn end_block(machine: &mut Machine, ready: &mut u32, entry: &Entry) -> Block {
    if let Some(job) = machine.apply(entry) {
        job.run();
        *ready = machine.queued_calls();
    }
    output_of(machine)
}

/// Takes all that an engine has put out, up to the end of a block.
pub fn output_of(machine: &mut Machine) -> Block {
    let mut block = Block::default();
    while let Some(output) = machine.take_output() {
        let chunk = output.encode();
        block.updates.extend(chunk.updates.iter().map(Result::unwrap));
        block.trades.extend(chunk.trades.iter().map(Result::unwrap));
        block.books.extend(chunk.books.iter().map(Result::unwrap));
        block.not_run.extend(chunk.not_run);
        block.head = chunk.close.unwrap_or(block.head);
    }
    block
}
