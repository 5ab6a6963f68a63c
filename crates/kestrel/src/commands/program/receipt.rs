//! Prints a receipt in full.

use super::{Terms, input};
use crate::markets::Markets;
use crate::output::{describe, facts, money};
use anyhow::{Result, bail};
use kestrel_client::{Client, Decoded};
use kestrel_types::{CallTrace, Event, Receipt};
use serde_json::{Value, json};

/// What the receipt is of.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Of {
    Deployment,
    Call,
    DryRun,
}

/// What is shown with a receipt.
#[derive(Default)]
pub struct More {
    pub markets: Option<Markets>,
    pub decoded: Decoded,
    pub trace: Option<Box<CallTrace>>,
}

impl More {
    /// The call has settled, so no failure here may hide its receipt.
    pub async fn fetch(client: &Client, receipt: &Receipt, terms: &Terms, of: Of) -> Self {
        let mut more = Self::default();
        if !receipt.fills.is_empty() {
            more.markets = Markets::load(client).await.ok();
        }
        if !terms.input.is_typed() {
            let command =
                if of == Of::Deployment { Some("init".into()) } else { terms.input.command_name() };
            let before = terms.schema_read.get().copied();
            more.decoded =
                client.decode(receipt, command.as_deref(), before).await.unwrap_or_default();
        }
        more
    }
}

/// What `--json` prints.
#[derive(serde::Serialize)]
struct Shown<'a> {
    #[serde(flatten)]
    receipt: &'a Receipt,
    #[serde(skip_serializing_if = "Option::is_none")]
    result: Option<&'a Value>,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    event_values: &'a [Option<Value>],
    #[serde(skip_serializing_if = "Option::is_none")]
    trace: Option<Value>,
}

/// Prints the receipt, and fails if its call reverted.
pub fn report(receipt: &Receipt, more: &More, terms: &Terms, of: Of) -> Result<()> {
    let More { markets, decoded, trace } = more;
    let steps = |it: &CallTrace| json!({"is_cut": it.is_cut, "steps": it.steps, "panic": it.panic});
    let (result, event_values) = (decoded.result.as_ref(), &decoded.events[..]);
    let shown = Shown { receipt, result, event_values, trace: trace.as_deref().map(steps) };
    let printed = terms.common.output.print(&shown, || {
        let steps = trace.as_ref().map(ToString::to_string).unwrap_or_default();
        let mut lines = vec![steps + headline(receipt, of).as_str(), costs(receipt)];
        if let Some(output) = receipt.outcome.as_ref().ok().filter(|output| !output.is_empty()) {
            lines.push(facts([("output", describe_output(output, result, terms))]));
        }
        lines.extend(receipt.fills.iter().map(|(account, fill)| {
            let text = match markets {
                Some(markets) => describe(&Event::Filled(Box::new(*fill)), markets),
                None => format!("{fill:?}"),
            };
            facts([(format!("fill of {account}"), text)])
        }));
        for (at, (program, event)) in receipt.events.iter().enumerate() {
            let value = event_values.get(at).and_then(Option::as_ref);
            let text = value.map_or_else(|| hex::encode(event), Value::to_string);
            lines.push(facts([(format!("event of {program}"), text)]));
        }
        lines.join("\n")
    });
    match &receipt.outcome {
        Ok(_) => printed,
        // The error tells all of what had no effect.
        Err(revert) => bail!("{}", revert.to_string().escape_debug()),
    }
}

fn headline(receipt: &Receipt, of: Of) -> String {
    match (of, receipt.outcome.is_ok(), receipt.program) {
        (Of::DryRun, true, _) => "the call would commit".into(),
        (Of::DryRun, false, _) => "the call would revert".into(),
        (Of::Deployment, true, Some(program)) => format!("deployed as program {program}"),
        (_, true, _) => format!("call {} committed", receipt.call),
        (_, false, _) => format!("call {} reverted", receipt.call),
    }
}

fn costs(receipt: &Receipt) -> String {
    facts([
        ("boundaries", format!("read {}, settled at {}", receipt.read, receipt.settled)),
        ("gas", format!("{}, of which {} late", receipt.gas, receipt.late_gas)),
        ("fee", money(receipt.fee)),
    ])
}

fn describe_output(output: &[u8], result: Option<&Value>, terms: &Terms) -> String {
    let described = match terms.input.example {
        Some(example) => example.describe_output(output),
        None if terms.returns.is_empty() => {
            Ok(result.map_or_else(|| hex::encode(output), Value::to_string))
        }
        None => input::describe(&terms.returns, output),
    };
    described.unwrap_or_else(|error| {
        format!("{} (not of the expected type: {error})", hex::encode(output))
    })
}
