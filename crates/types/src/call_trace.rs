//! What a dry run did, as far as its reader may know. `docs/programs/guide.md` says how far that is.

use crate::{AccountId, Gas, Receipt, Reject};
use serde::{Deserialize, Serialize};
use std::fmt::{self, Display};

/// Who asks for a trace. A gateway sets this by the connection's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TraceReader {
    /// The call's sender.
    Sender,
    /// The same, with a key that may only trade.
    Trader,
    /// The operator, who may read everything.
    Operator,
}

/// A dry run, with the way that it took.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallTrace {
    /// That of a plain dry run.
    pub receipt: Receipt,
    /// Whether earlier host calls were left out for their number.
    pub is_cut: bool,
    /// The host calls, in order.
    pub steps: Vec<TraceStep>,
    /// What had been emitted when it reverted. If it committed, the receipt has that.
    pub events: Vec<(AccountId, bytes::Bytes)>,
    /// The panic that ended it.
    pub panic: Option<Panic>,
}

impl CallTrace {
    /// Its receipt, with the events up to any revert.
    pub fn with_events_so_far(&self) -> Receipt {
        Receipt {
            events: [&self.receipt.events[..], &self.events].concat(),
            ..self.receipt.clone()
        }
    }
}

/// One host call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceStep {
    /// Who made it.
    pub program: AccountId,
    /// How many programs were running.
    pub depth: u8,
    /// Which host call it is.
    pub name: String,
    /// What it asked for, in words.
    pub detail: String,
    /// The gas used up to it. Only the operator is told.
    pub gas: Option<Gas>,
    /// Why it was refused, unless one of its orders says so.
    pub refused: Option<Reject>,
    /// A batch's first operations, and the first that were rejected.
    pub orders: Vec<TracedOrder>,
}

/// One operation of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TracedOrder {
    /// Its place in the batch, from 0.
    pub index: u32,
    /// What it is, in words.
    pub detail: String,
    /// Why it was rejected.
    pub refused: Option<Reject>,
}

/// Where a program panicked, and what it said.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Panic {
    /// Which program.
    pub program: AccountId,
    /// The file of its source.
    pub file: String,
    /// The line there.
    pub line: u32,
    /// Unless the operator reads it, it has `…` in place of each value.
    pub message: String,
}

fn refusal(reason: Option<Reject>) -> String {
    reason.map(|it| format!(" -> refused: {it}")).unwrap_or_default()
}

/// A line for each step, each order, and the panic.
impl Display for CallTrace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_cut {
            writeln!(f, "(earlier host calls are left out)")?;
        }
        for TraceStep { program, depth, name, detail, gas, refused, orders } in &self.steps {
            let gas = gas.map(|it| format!("{:>9} gas", it.0)).unwrap_or_default();
            let margin = gas.len() + 2 * usize::from(*depth);
            let call = format!("{gas:margin$}program {program}: {name} {detail}");
            writeln!(f, "{}{}", call.trim_end(), refusal(*refused))?;
            for TracedOrder { index, detail, refused } in orders {
                let order = format!("{:margin$}  order[{index}] {detail}", "");
                writeln!(f, "{}{}", order.trim_end(), refusal(*refused))?;
            }
        }
        if let Some(Panic { program, file, line, message }) = &self.panic {
            let (file, message) = (file.escape_debug(), message.escape_debug());
            writeln!(f, "program {program} panicked at {file}:{line}: {message}")?;
        }
        Ok(())
    }
}
