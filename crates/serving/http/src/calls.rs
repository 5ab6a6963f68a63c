//! Calls and their receipts, as bytes or as JSON by the programs' schemas.

use crate::error::{Result, invalid};
use crate::hex_text::{HexBytes, to_text};
use crate::json::{Json, text};
use crate::venue::{Venue, ask};
use crate::{Caller, shapes};
use kestrel_client::{Decoded, Schemas};
use kestrel_schema::Schema;
use kestrel_types::{decimal::Scale, *};
use serde::Deserialize;
use serde_json::{Value, json};

/// A call, for sending or for a dry run.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct CallWire {
    program: Option<AccountId>,
    code: Option<HexBytes>,
    input: Option<HexBytes>,
    args: Option<Box<Args>>,
    gas_limit: Gas,
    late_gas_limit: Gas,
    upgrade_delay_ms: Option<Millis>,
    spend: Option<String>,
    #[serde(default)]
    trade: bool,
}

/// An input in JSON. It waits as text, since parsed JSON can be many times larger.
#[derive(Deserialize)]
#[serde(from = "Value")]
struct Args {
    text: String,
    command: Option<String>,
}

impl From<Value> for Args {
    fn from(value: Value) -> Self {
        Self {
            text: value.to_string(),
            command: kestrel_schema::command_of(&value).map(Into::into),
        }
    }
}

impl CallWire {
    pub fn has_args(&self) -> bool {
        self.args.is_some()
    }

    pub async fn into_call(mut self, venue: &Venue) -> Result<Call> {
        let Some(args) = self.args.take() else { return self.without_args() };
        if self.input.is_some() {
            return invalid("A call has either `input` or `args`.");
        }
        let call = self.without_args()?;
        let schema = match &call.target {
            Target::Program(id) => {
                ask!(venue, Query::Schema(*id), Reply::Schema { text, .. } => text)?.1
            }
            Target::Deploy(wasm) | Target::DeployWithDelay(wasm, _) => {
                kestrel_schema::find(wasm).map(|it| wasm.slice_ref(it))
            }
            _ => None,
        };
        let Some(schema) = schema else {
            return invalid("This program has no schema, so give its `input` in hex.");
        };
        let args = serde_json::from_str(&args.text)?;
        let input = Schema::parse(&schema).and_then(|schema| match call.target {
            Target::Program(_) => schema.encode_call(&args),
            _ => schema.init.encode(&args),
        });
        match input {
            Ok(input) => Ok(Call { input: input.into(), ..call }),
            Err(error) => invalid(format!("Wrong `args`: {error}.")),
        }
    }

    pub fn without_args(self) -> Result<Call> {
        let target = match (self.program, self.code) {
            (Some(program), None) => Target::Program(program),
            (None, Some(code)) => Target::Deploy(code.0.into()).with_delay(self.upgrade_delay_ms),
            _ => return invalid("A call needs either `program` or `code`."),
        };
        let spend = Atoms(Scale::MONEY.parse(self.spend.as_deref().unwrap_or("0"))?);
        Ok(Call {
            target,
            input: self.input.unwrap_or_default().0.into(),
            gas_limit: self.gas_limit,
            late_gas_limit: self.late_gas_limit,
            grant: Grant { spend, trade: self.trade },
        })
    }
}

pub async fn dry_run(
    caller: &Caller,
    sender: AccountId,
    wire: CallWire,
    is_traced: bool,
) -> Result<Json> {
    let (venue, command) =
        (&caller.api.venue, wire.args.as_ref().and_then(|it| it.command.clone()));
    let call = wire.into_call(venue).await?;
    // The program that a dry run deploys does not exist, so its schema cannot be asked for.
    let exists = matches!(call.target, Target::Program(_));
    let schemas_of = async |it: &Receipt| match exists {
        true => schemas_of(venue, it).await,
        false => Ok(Schemas::default()),
    };
    if !is_traced {
        let (_, it) = ask!(venue, Query::DryRun { sender, call }, Reply::DryRun(it) => it)?;
        let schemas = schemas_of(&it).await?;
        return Ok(
            aside(caller, move || receipt(&it, &schemas.decode(&it, command.as_deref()))).await
        );
    }
    let reader = if caller.is_operator() { TraceReader::Operator } else { TraceReader::Sender };
    let query = Query::Trace { sender, call: call.into(), reader };
    let (_, trace) = ask!(venue, query, Reply::Trace(it) => it)?;
    let so_far = trace.with_events_so_far();
    let schemas = schemas_of(&so_far).await?;
    let word = move || {
        let decoded = schemas.decode(&so_far, command.as_deref());
        let mut answer = receipt(&trace.receipt, &decoded);
        answer["trace"] = json!({
            "isCut": trace.is_cut,
            "steps": trace.steps,
            "events": events(&so_far, &decoded),
            "panic": trace.panic,
        });
        answer
    };
    Ok(aside(caller, word).await)
}

pub async fn decoded(caller: &Caller, it: Receipt, command: Option<String>) -> Result<Json> {
    let schemas = schemas_of(&caller.api.venue, &it).await?;
    Ok(aside(caller, move || receipt(&it, &schemas.decode(&it, command.as_deref()))).await)
}

async fn schemas_of(venue: &Venue, receipt: &Receipt) -> Result<Schemas> {
    Schemas::of(receipt, None, venue.rules().await?, |query| venue.query(query)).await
}

/// A program's author decides how long decoding takes. So callers take turns at it, on threads that
/// serve nobody's orders.
async fn aside(caller: &Caller, word: impl FnOnce() -> Value + Send + 'static) -> Json {
    let turn = caller.api.decoders.wait(caller.sender.party).await;
    let worded = tokio::task::spawn_blocking(move || (text(&word()), turn));
    worded.await.expect("a panic ends the process").0
}

fn receipt(receipt: &Receipt, decoded: &Decoded) -> Value {
    let mut answer = shapes::receipt(receipt);
    answer["events"] = events(receipt, decoded);
    if let Some(result) = &decoded.result {
        answer["result"] = result.clone();
    }
    answer
}

fn events(receipt: &Receipt, decoded: &Decoded) -> Value {
    let event = |(at, (program, data)): (usize, &(AccountId, _))| {
        let mut event = json!({"program": program, "data": to_text(AsRef::as_ref(data))});
        if let Some(Some(value)) = decoded.events.get(at) {
            event["value"] = value.clone();
        }
        event
    };
    receipt.events.iter().enumerate().map(event).collect()
}
