//! Calls of programs, with arguments and results as their schemas spell them.

use crate::failure::Failure;
use crate::task::{Outcome, Reporter};
use crate::{json, requests};
use kestrel_client::{Client, ClientError, Schema, SchemaRead};
use kestrel_types::{AccountId, Call, Query, Receipt, Reply};
use serde_json::Value;

/// A call whose input is ready.
pub struct Prepared {
    call: Call,
    command: Option<String>,
    schema_read: Option<SchemaRead>,
}

impl Prepared {
    /// Arguments take the place of the call's input.
    pub async fn new(
        client: &Client,
        mut call: Call,
        args: Option<Value>,
    ) -> Result<Self, Failure> {
        let Some(args) = args else { return Ok(Self { call, command: None, schema_read: None }) };
        let found = match call.target.program() {
            Some(program) => client.read_schema(program).await?,
            None => None,
        };
        let (text, read) = found
            .ok_or_else(|| Failure::bad_input("it has no schema, so give its input as bytes"))?;
        let input = Schema::parse(&text).and_then(|schema| schema.encode_call(&args));
        call.input = input.map_err(Failure::bad_input)?.into();
        let command = kestrel_schema::command_of(&args).map(String::from);
        Ok(Self { call, command, schema_read: Some(read) })
    }

    /// Sends it at once.
    pub fn run(self, client: Client, reporter: Reporter) -> impl Future<Output = ()> {
        let (pending, receipt) = client.submit_call(self.call.clone());
        async move {
            let settle = async {
                requests::answer(pending, &reporter).await?.accepted()?;
                Ok(self.receipt_json(&client, receipt.await.map_err(Failure::of_request)?).await)
            };
            let outcome = settle.await;
            reporter.finish(outcome);
        }
    }

    pub async fn dry_run(self, client: &Client) -> Outcome {
        let sender = client.key().map_or(AccountId::VENUE, |key| key.account);
        match client.query(Query::DryRun { sender, call: self.call.clone() }).await?.1 {
            Reply::DryRun(receipt) => Ok(self.receipt_json(client, receipt).await),
            _ => Err(ClientError::Unexpected.into()),
        }
    }

    /// The call has settled, so a failure to read a schema costs only the decoded forms.
    async fn receipt_json(&self, client: &Client, receipt: Receipt) -> String {
        let decoded = client.decode(&receipt, self.command.as_deref(), self.schema_read).await;
        let decoded = decoded.unwrap_or_default();
        let revert = receipt.outcome.as_ref().err().map(ToString::to_string);
        json::write(&(receipt, revert, decoded.result, decoded.events))
    }
}
