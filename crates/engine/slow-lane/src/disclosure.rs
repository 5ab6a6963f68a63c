//! Makes a trace of a dry run's recording, with only what its reader may know. See `docs/programs/guide.md`.
//!
//! A program may act on a secret first and check the sender's right to it afterwards, since a revert
//! undoes everything. So a call that reverts discloses less than one that commits.

use kestrel_abi::panic;
use kestrel_types::{decimal::Scale, *};
use kestrel_vm::{HostCall, OpResult, RecordedCall, Recording, RiskAction};

/// So many of a batch's first operations are listed, and so many rejected ones after those.
const ORDERS_LISTED: usize = 8;
const VALUE_BYTES_SHOWN: usize = 64;

/// The reader of a trace.
pub(crate) struct Reader<F> {
    pub sender: AccountId,
    pub is_operator: bool,
    /// Whether the sender owns a program.
    pub owns: F,
}

impl<F: Fn(AccountId) -> bool> Reader<F> {
    pub fn trace(&self, receipt: Receipt, recording: Recording) -> CallTrace {
        let Recording { calls, is_cut, mut events, panic } = recording;
        let last = calls.back().filter(|it| it.depth == 1 && Some(it.program) == receipt.program);
        let last = last.or(calls.back().filter(|it| self.follows(it.program)));
        let steps = calls.iter().filter_map(|call| {
            let is_fatal = last.is_some_and(|last| std::ptr::eq(last, call))
                && refusal(call).is_some_and(|it| receipt.outcome == Err(Revert::Refused(it)));
            (is_fatal || self.follows(call.program))
                .then(|| self.step(call, receipt.outcome.is_ok(), is_fatal))
        });
        let steps = Vec::from_iter(steps);
        events.retain(|(program, _)| self.follows(*program));
        let panic = last.and_then(|last| self.panic(last.program, &panic));
        let is_cut = is_cut && calls.iter().any(|it| self.follows(it.program));
        CallTrace { receipt, is_cut, steps, events, panic }
    }

    /// Whether it sees each host call of this program.
    fn follows(&self, program: AccountId) -> bool {
        self.is_operator || (self.owns)(program)
    }

    /// Whether it sees what this program does with that account.
    fn reads(&self, program: AccountId, account: AccountId) -> bool {
        self.is_operator || (self.follows(program) && [program, self.sender].contains(&account))
    }

    /// The receipt gives the reason of a refusal that `is_fatal`, so that is no secret.
    fn step(&self, it: &RecordedCall, has_committed: bool, is_fatal: bool) -> TraceStep {
        let subject = it.call.as_ref().map_or(Subject::Plain, |call| Subject::of(call, it.program));
        let is_open = match subject {
            Subject::Stored(_) => self.is_operator,
            Subject::Account(account, _) | Subject::Batch(account, _) => {
                self.reads(it.program, account)
            }
            Subject::Public(..) | Subject::Plain => self.follows(it.program),
        };
        let orders = match subject {
            Subject::Batch(_, ops) if is_open => listing(ops, &it.results),
            Subject::Batch(..) if is_fatal => Vec::from_iter(fatal_order(&it.results)),
            _ => Vec::new(),
        };
        let detail = match subject {
            _ if !self.follows(it.program) => String::new(),
            Subject::Plain => String::new(),
            Subject::Public(what, number) => format!("{what} {number}"),
            Subject::Stored(key) if is_open => format!("key {}{}", brief(key), stored_value(it)),
            Subject::Stored(key) => format!("tag '{}'", key[..key.len().min(1)].escape_ascii()),
            _ if !is_open => "another account".into(),
            Subject::Account(account, Some(amount)) if has_committed || self.is_operator => {
                format!("account {account}, {}", Scale::MONEY.format(amount.0))
            }
            Subject::Account(account, _) => format!("account {account}"),
            Subject::Batch(account, ops) => format!("account {account}, a batch of {}", ops.len()),
        };
        let is_told = (is_open || is_fatal) && orders.iter().all(|it| it.refused.is_none());
        TraceStep {
            program: it.program,
            depth: it.depth as u8,
            name: format!("{:?}", it.op),
            detail,
            gas: self.is_operator.then_some(it.gas),
            refused: refusal(it).filter(|_| is_told),
            orders,
        }
    }

    fn panic(&self, program: AccountId, note: &[u8]) -> Option<Panic> {
        let (line, rest) = note.split_first_chunk()?;
        let mut parts = rest.splitn(2, |byte| *byte == 0);
        let (file, marked) = (String::from_utf8_lossy(parts.next()?).into(), parts.next()?);
        let mut message = String::new();
        for (at, part) in marked.split(|byte| *byte == panic::VALUE).enumerate() {
            if at % 2 == 0 || self.is_operator {
                message += &String::from_utf8_lossy(part);
            } else if !message.ends_with('…') {
                message.push('…');
            }
        }
        Some(Panic { program, file, line: u32::from_le_bytes(*line), message })
    }
}

/// What a host call is about, which decides who may read it.
#[derive(Clone, Copy)]
enum Subject<'a> {
    Plain,
    Public(&'static str, u32),
    Stored(&'a [u8]),
    Account(AccountId, Option<Atoms>),
    Batch(AccountId, &'a [Op]),
}

impl<'a> Subject<'a> {
    fn of(call: &'a HostCall, program: AccountId) -> Self {
        use HostCall::*;
        match call {
            Get(key) | GetAtBoundary(key) | Set { key, .. } | Add { key, .. } => Self::Stored(key),
            Market { market, .. } => Self::Public("market", market.0.into()),
            Code(program) | Ownership(program) => Self::Public("program", program.0),
            Orders { account, ops, .. } | OrdersGranted { account, ops, .. } => {
                Self::Batch(*account, ops)
            }
            Risk(RiskAction::Trade(ops, _) | RiskAction::TryTrade(ops, _)) => {
                Self::Batch(program, ops)
            }
            Take { from: account, amount }
            | TakeGranted { from: account, amount }
            | Pay { to: account, amount }
            | RequireMargin { account, free: amount } => Self::Account(*account, Some(*amount)),
            Risk(RiskAction::LimitLoss(limit)) => Self::Account(program, Some(*limit)),
            Account(account)
            | CurrentAccount(account)
            | CurrentTotals(account)
            | Appraise { account, .. }
            | Liquidate { account, .. }
            | Sees { account, .. } => Self::Account(*account, None),
            Risk(RiskAction::Measure { .. } | RiskAction::Unwind { .. }) => Self::Plain,
            Cash | UnixTime | Mark(_) | Undo(_) | Wake(_) => Self::Plain,
        }
    }
}

fn refusal(call: &RecordedCall) -> Option<Reject> {
    call.refused.or_else(|| call.results.iter().find_map(|it| it.refusal()))
}

fn listing(ops: &[Op], results: &[OpResult]) -> Vec<TracedOrder> {
    let refused = |at: usize| match results.get(at) {
        Some(OpResult::Rejected(reason)) => Some(*reason),
        _ => None,
    };
    // Immediate orders that did not fill must not crowd out a refusal.
    let later =
        (ORDERS_LISTED..results.len().min(ops.len())).filter(|at| results[*at].refusal().is_some());
    let listed = (0..ops.len().min(ORDERS_LISTED)).chain(later.take(ORDERS_LISTED));
    let order =
        |at| TracedOrder { index: at as u32, detail: words(&ops[at]), refused: refused(at) };
    listed.map(order).collect()
}

fn fatal_order(results: &[OpResult]) -> Option<TracedOrder> {
    let at = results.iter().position(|it| it.refusal().is_some())?;
    Some(TracedOrder { index: at as u32, detail: String::new(), refused: results[at].refusal() })
}

fn words(op: &Op) -> String {
    match op {
        Op::Place { order, .. } => {
            let Order { client_id, market, side, price, lots, tif, reduce_only } = order;
            let only = if *reduce_only { ", reduce-only" } else { "" };
            format!("{side:?} {lots} lots in market {market} at {price} ticks, ")
                + &format!("{tif:?}{only}, id {client_id}")
        }
        Op::Replace { order: OrderRef::Id(id), price, lots } => {
            format!("Replace id {id} with {lots} lots at {price} ticks")
        }
        Op::Cancel(OrderRef::Id(id)) => format!("Cancel id {id}"),
        Op::CancelAll { market: Some(market) } => format!("Cancel all in market {market}"),
        Op::CancelAll { market: None } => "Cancel all".into(),
        Op::Quote(it) => {
            let side = |levels: &[Level]| match levels.first() {
                Some(first) => format!("{} from {} ticks", levels.len(), first.price),
                None => "none".into(),
            };
            format!(
                "Ladder in market {}, bids {}, asks {}",
                it.market,
                side(&it.bids),
                side(&it.asks)
            )
        }
        other => format!("{other:?}"),
    }
}

fn stored_value(it: &RecordedCall) -> String {
    match (&it.call, &it.value) {
        (Some(HostCall::Add { amounts, .. }), _) => format!(" += {amounts:?}"),
        (Some(HostCall::Set { value: Some(value), .. }), _) | (_, Some(value)) => {
            format!(" = {}", brief(value))
        }
        _ => " = none".into(),
    }
}

fn brief(bytes: &[u8]) -> String {
    match bytes.split_at_checked(VALUE_BYTES_SHOWN) {
        Some((first, [_, ..])) => format!("{}… ({} bytes)", hex::encode(first), bytes.len()),
        _ => hex::encode(bytes),
    }
}
