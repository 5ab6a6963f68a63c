//! Programs' messages as JSON, by the schemas that are stored with their code.

use crate::{Client, ClientError};
use kestrel_schema::{Budget, Schema};
use kestrel_types::*;
use serde_json::Value;
use std::collections::BTreeMap;

/// The most programs whose schemas are fetched for one receipt.
const PROGRAMS_MAX: usize = 8;

/// A receipt's output and events. Each is none if no schema is known to fit it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Decoded {
    /// The output.
    pub result: Option<Value>,
    /// One for each event.
    pub events: Vec<Option<Value>>,
}

/// How often a program had been upgraded when its schema was read.
#[derive(Clone, Copy, Debug)]
pub struct SchemaRead {
    program: AccountId,
    upgrades: u32,
    at: BlockId,
}

impl Client {
    /// The schema of a program's present code, for [`Schema::parse`]. There is none before rules 5.
    pub async fn schema(&self, program: AccountId) -> Result<Option<bytes::Bytes>, ClientError> {
        Ok(self.read_schema(program).await?.map(|(text, _)| text))
    }

    /// The same, with what [`Client::decode`] needs to know that it held for a later call.
    pub async fn read_schema(
        &self,
        program: AccountId,
    ) -> Result<Option<(bytes::Bytes, SchemaRead)>, ClientError> {
        if !self.rules().await?.has_owners() {
            return Ok(None);
        }
        match self.query(Query::Schema(program)).await? {
            (head, Reply::Schema { text, upgrades }) => {
                Ok(text.map(|text| (text, SchemaRead { program, upgrades, at: head.id })))
            }
            _ => Err(ClientError::Unexpected),
        }
    }

    /// Decodes a receipt. Name its call's command, if you know it. Only a program's owner can look up when it was
    /// upgraded, so for one that ever was, anyone else needs a read of the schema from `before` the call.
    pub async fn decode(
        &self,
        it: &Receipt,
        command: Option<&str>,
        before: Option<SchemaRead>,
    ) -> Result<Decoded, ClientError> {
        let schemas =
            Schemas::of(it, before, self.rules().await?, |query| self.query(query)).await?;
        Ok(schemas.decode(it, command))
    }
}

/// The schemas that are known to fit a receipt's programs.
#[derive(Debug, Default)]
pub struct Schemas(BTreeMap<AccountId, Option<Schema>>);

impl Schemas {
    /// The first half of [`Client::decode`], with any way to ask queries.
    pub async fn of<E, F: Future<Output = Result<(BlockHead, Reply), E>>>(
        receipt: &Receipt,
        before: Option<SchemaRead>,
        rules: Rules,
        ask: impl Fn(Query) -> F,
    ) -> Result<Self, E> {
        let mut programs = Vec::from_iter(output_of(receipt).map(|it| it.0));
        programs.extend(receipt.events.iter().map(|it| it.0));
        let mut schemas = BTreeMap::new();
        for id in programs {
            if rules.has_owners() && schemas.len() < PROGRAMS_MAX && !schemas.contains_key(&id) {
                schemas.insert(id, schema_at(id, receipt.settled, before, &ask).await?);
            }
        }
        Ok(Self(schemas))
    }

    /// The second half, which can take some milliseconds.
    pub fn decode(&self, receipt: &Receipt, command: Option<&str>) -> Decoded {
        let (schema, mut budget) = (|id| self.0.get(&id)?.as_ref(), Budget::default());
        let result = output_of(receipt)
            .and_then(|(id, bytes)| schema(id)?.decode_output(command, bytes).ok());
        let events = receipt.events.iter();
        let events = events.map(|(id, bytes)| schema(*id)?.event.decode(bytes, &mut budget).ok());
        Decoded { result, events: events.collect() }
    }
}

fn output_of(receipt: &Receipt) -> Option<(AccountId, &[u8])> {
    let bytes = receipt.outcome.as_ref().ok().filter(|it| is_in_a_schema(it))?;
    Some((receipt.program?, bytes))
}

/// The present schema, if it is sure to be that of the calls which settled at this boundary.
async fn schema_at<E, F: Future<Output = Result<(BlockHead, Reply), E>>>(
    program: AccountId,
    settled: Boundary,
    before: Option<SchemaRead>,
    ask: &impl Fn(Query) -> F,
) -> Result<Option<Schema>, E> {
    let (head, Reply::Schema { text: Some(text), upgrades }) = ask(Query::Schema(program)).await?
    else {
        return Ok(None);
    };
    let block = BlockId { number: settled.block(), lane: Lane::Fast };
    let is_unchanged =
        before.is_some_and(|it| (it.program, it.upgrades) == (program, upgrades) && it.at < block);
    if upgrades > 0 && block <= head.id && !is_unchanged {
        let all =
            RecordsQuery::new(Subject::Account(program), RecordKinds::of(&[RecordKind::Action]));
        let since = RecordsQuery { past: Some(RecordPlace::before(block)), ..all };
        let Ok((_, Reply::Records(page))) = ask(Query::Records(since.into())).await else {
            return Ok(None);
        };
        if page.next.is_some() || page.records.iter().any(is_upgrade) {
            return Ok(None);
        }
    }
    Ok(Schema::parse(&text).ok())
}

fn is_upgrade(record: &Recorded) -> bool {
    let Event::ProgramChanged(it) = &record.event else { return false };
    matches!(it.change, ProgramChange::Upgraded(_))
}

/// A fund's standard answers are in none, but may have the length of something that is.
fn is_in_a_schema(output: &[u8]) -> bool {
    !output.is_empty()
        && funds::Moved::read(output).is_none()
        && funds::Standing::read(output).is_none()
}
