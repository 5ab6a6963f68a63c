//! Commands that read the permanent records.

mod custody;
mod explain;
pub mod statement;
mod trade_name;

use super::{Plain, account_or_own, ask, parse_word};
use crate::markets::Markets;
use crate::output::describe;
use ::time::{Date, UtcDateTime, macros::format_description};
use anyhow::{Context, Result, bail, ensure};
use kestrel_client::{Client, ClientError, ReadError, RecordCursor, SessionError};
use kestrel_net::{ClusterConfig, remark};
use kestrel_records::{Location, Store};
use kestrel_types::{client_wire::Goodbye, *};
use std::time::Duration;

const POLL: Duration = Duration::from_millis(500);
/// The venue's records that are shown with the key that acted.
const BY_A_KEY: [RecordKind; 3] = [RecordKind::Action, RecordKind::Key, RecordKind::Reference];

#[derive(clap::Subcommand)]
pub enum RecordsCommand {
    /// Show an account's records, however old
    Show {
        /// The account [default: the key's]
        account: Option<AccountId>,
        /// Only these kinds, such as fill,funding [default: all]
        #[arg(long, value_delimiter = ',', value_parser = parse_word::<RecordKind>)]
        kind: Vec<RecordKind>,
        #[command(flatten)]
        range: Range,
    },
    /// Show every deposit and withdrawal of the venue, with its account and reference
    Custody(Range),
    /// Show both parties to a trade, what caused it and the mark at the time
    Explain(explain::ExplainArgs),
}

#[derive(clap::Args)]
pub struct Range {
    /// Only this day in UTC, as 2027-01-31
    #[arg(long, value_parser = parse_day, conflicts_with = "follow")]
    day: Option<Millis>,
    /// Start after the record with this cursor
    #[arg(long, value_name = "CURSOR")]
    after: Option<RecordCursor>,
    /// Go on printing as more arrives
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    common: Plain,
}

fn parse_day(text: &str) -> Result<Millis> {
    let form = format_description!("[year]-[month padding:none]-[day padding:none]");
    let day = Date::parse(text.trim(), form).context("a day is written as 2027-01-31")?;
    let start = day.midnight().as_utc().unix_timestamp() * 1_000;
    Ok(Millis(start.try_into().context("no record is that old")?))
}

pub fn time_text(time: Millis) -> String {
    let form =
        format_description!("[year]-[month]-[day]T[hour]:[minute]:[second].[subsecond digits:3]Z");
    let known = UtcDateTime::from_unix_timestamp_nanos(i128::from(time.0) * 1_000_000).ok();
    known.and_then(|it| it.format(form).ok()).unwrap_or_else(|| time.to_string())
}

/// The store that `--records` names, or else that of `kestrel up`.
fn store_of(place: Option<Location>, cluster: &ClusterConfig) -> Result<Store> {
    let place = place.unwrap_or_else(|| Location::Folder(cluster.dir.join("replica-1.records")));
    Store::new(&place, &hex::encode(cluster.id))
}

/// A page with the key that caused each record, if the page may have operators' actions and the venue can tell.
async fn keyed_page(
    client: &Client,
    query: &RecordsQuery,
) -> Result<(RecordsPage, Vec<Option<KeyId>>), ClientError> {
    let has_actions = query.subject == Subject::Account(AccountId::VENUE)
        && BY_A_KEY.iter().any(|it| query.kinds.contains(*it));
    if !has_actions || !client.rules().await?.has_operator_roles() {
        return Ok((client.records(query).await?, Vec::new()));
    }
    match client.query(Query::Scan(Box::new(query.clone().into()))).await?.1 {
        Reply::Scan(page, keys) => Ok((page, keys)),
        _ => Err(ClientError::Unexpected),
    }
}

/// Whether blocks after a record were never recorded. The first whole block is a millisecond before `since`.
fn precedes_gap(record: &Recorded, since: Option<Millis>) -> bool {
    since.is_some_and(|since| record.time + Millis(1) < since)
}

/// A market's last few marks before a block, newest first. It leaves out those that a lost one may follow.
async fn latest_marks(
    client: &Client,
    market: MarketId,
    end: BlockId,
    limit: u32,
) -> Result<Vec<(BlockId, Marked)>> {
    let kinds = RecordKinds::of(&[RecordKind::Mark, RecordKind::FundingRate]);
    let (all, past) =
        (RecordsQuery::new(Subject::Market(market), kinds), Some(RecordPlace::before(end)));
    let RecordsPage { mut records, whole_since, .. } =
        client.records(&RecordsQuery { newest_first: true, past, limit, ..all }).await?;
    records.retain(|record| !precedes_gap(record, whole_since));
    let mark = |record: Recorded| match record.event {
        Event::Marked(marks) => Some((record.place.block, marks.into_iter().next()?)),
        _ => None,
    };
    Ok(records.into_iter().filter_map(mark).collect())
}

pub async fn run(command: RecordsCommand) -> Result<()> {
    match command {
        RecordsCommand::Show { account, kind, range } => {
            let mut client = range.common.connect.connect().await?;
            let kinds = if kind.is_empty() { RecordKinds::ALL } else { RecordKinds::of(&kind) };
            let account = account_or_own(account, &client)?;
            print(&mut client, account, kinds, range, None).await
        }
        RecordsCommand::Custody(range) => {
            let mut client = range.common.connect.connect_operator().await?;
            let total = check_custody_is_whole(&mut client, &range).await?;
            print(
                &mut client,
                AccountId::VENUE,
                RecordKinds::of(&[RecordKind::Custody, RecordKind::CustodyStep]),
                range,
                total,
            )
            .await
        }
        RecordsCommand::Explain(args) => explain::run(args).await,
    }
}

/// Account 0 is told of movements only from rules 3 on. If those were activated, its ledger opens with a
/// balance. If the venue began with them, it opens with the operator's first action, and
/// then the whole feed must add up.
async fn check_custody_is_whole(
    client: &mut Client,
    range: &Range,
) -> Result<Option<custody::Total>> {
    const INSTEAD: &str = "`kestrel records show ACCOUNT --kind deposit,withdrawal` lists";
    ensure!(
        ask!(client, Query::Rules, Reply::Rules(it) => it).keeps_ledger(),
        "the custody feed begins with rules 3, which are yet to be activated; {INSTEAD} each account's"
    );
    // A cursor is of the feed itself, and so from after its start.
    if range.after.is_some() {
        return Ok(None);
    }
    let has_customers = ask!(client, Query::Venue, Reply::Venue(it) => it).accounts > 1;
    let mut opens_with_lineup = false;
    let mut first_of = async |kinds| {
        let all = RecordsQuery::new(Subject::Account(AccountId::VENUE), RecordKinds::of(kinds));
        let page = patient_page(client, &RecordsQuery { limit: 1, ..all }, range.follow).await?;
        opens_with_lineup |=
            matches!(page.records.first(), Some(Recorded { event: Event::Lineup(_), .. }));
        anyhow::Ok(page.records.first().map(|it| (it.place.block, it.time)))
    };
    let first = first_of(&[RecordKind::Action, RecordKind::Balance]).await?;
    let since = match first {
        None if has_customers => "now".into(),
        Some((_, time)) if range.day < Some(time) => {
            if first != first_of(&[RecordKind::Balance]).await? {
                // A venue that was activated with nothing but a fund has no balance either.
                let kinds = [RecordKind::Action, RecordKind::Reference, RecordKind::Insurance];
                if range.day.is_some() || first != first_of(&kinds).await? || opens_with_lineup {
                    return Ok(None);
                }
                return custody::Total::ask(client, range.follow).await.map(Some);
            }
            time_text(time)
        }
        _ => return Ok(None),
    };
    remark!("The feed may lack the movements before {since}; {INSTEAD} those from before rules 3.");
    Ok(None)
}

async fn patient_page(
    client: &mut Client,
    query: &RecordsQuery,
    waits: bool,
) -> Result<RecordsPage> {
    patiently(client, waits, async |client| client.records(query).await).await
}

/// If it `waits`, a read outlasts any outage, and a restore.
async fn patiently<T>(
    client: &mut Client,
    waits: bool,
    read: impl AsyncFn(&Client) -> Result<T, ClientError>,
) -> Result<T> {
    let mut has_said = false;
    loop {
        let mut result = read(client).await;
        if waits
            && matches!(result, Err(ClientError::Ended(SessionError::Bye(Goodbye::Abandoned(_)))))
        {
            match client.sibling().await {
                Ok(fresh) => {
                    *client = fresh;
                    continue;
                }
                Err(error) => result = Err(error),
            }
        }
        match result {
            Err(
                error @ (ClientError::Unreachable(_)
                | ClientError::Read(ReadError::Query(
                    QueryError::Busy | QueryError::Unavailable,
                ))),
            ) if waits => {
                if !std::mem::replace(&mut has_said, true) {
                    remark!("Waiting for the venue: {error}");
                }
                tokio::time::sleep(POLL).await;
            }
            other => return Ok(other?),
        }
    }
}

async fn check_cursor(client: &mut Client, query: &RecordsQuery, waits: bool) -> Result<()> {
    Ok(patiently(client, waits, async |client| client.check_records_cursor(query).await).await??)
}

async fn print(
    client: &mut Client,
    account: AccountId,
    kinds: RecordKinds,
    range: Range,
    mut total: Option<custody::Total>,
) -> Result<()> {
    #[derive(serde::Serialize)]
    struct Json<'a> {
        cursor: String,
        time: Millis,
        event: &'a Event,
        #[serde(skip_serializing_if = "Option::is_none")]
        key: Option<KeyId>,
    }
    let has_actions = account == AccountId::VENUE && kinds.contains(RecordKind::Action);
    let asked = if has_actions { kinds.with(RecordKind::Reference) } else { kinds };
    // A confirmation, a void and a reversal are actions whose only record is their reference.
    let is_wanted = |event: &Event| match event {
        Event::Moved(it) => kinds == asked || it.movement.funds.needs_reference(),
        _ => true,
    };
    let mut query = RecordsQuery::new(Subject::Account(account), asked);
    query.past = range.after.map(|RecordCursor(place)| place);
    if let Some(day) = range.day {
        (query.from, query.to) = (day, day + Millis(DAY_MS - 1));
    }
    let (markets, mut told_since) = (Markets::load(client).await?, None);
    loop {
        let read = async |client: &Client| {
            let (page, keys) = keyed_page(client, &query).await?;
            Ok((client.check_movements(&page.records).await?, page, keys))
        };
        let (checked, page, keys) = patiently(client, range.follow, read).await?;
        // Afterwards, since the restore may come just before the page.
        check_cursor(client, &query, range.follow).await?;
        checked?;
        total = total.map_or(Ok(None), |it| it.add(&page))?;
        if let Some(since) = page.whole_since.filter(|it| told_since.replace(*it) != Some(*it)) {
            remark!("Some blocks before {} were never recorded.", time_text(since));
        }
        for (at, Recorded { place, time, event }) in page.records.iter().enumerate() {
            query.past = Some(*place);
            if !is_wanted(event) {
                continue;
            }
            let is_by_a_key = RecordKind::of(event).is_some_and(|it| BY_A_KEY.contains(&it));
            let (cursor, key) =
                (RecordCursor(*place), keys.get(at).and_then(|it| it.filter(|_| is_by_a_key)));
            let json = Json { cursor: cursor.to_string(), time: *time, event, key };
            range.common.output.print(&json, || {
                let by = key.map(|key| format!(" (by key {key})")).unwrap_or_default();
                format!("{cursor}  {}  {}{by}", time_text(*time), describe(event, &markets))
            })?;
        }
        match page.next {
            Some(_) => {}
            None if range.follow => tokio::time::sleep(POLL).await,
            None => return Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_is_read_as_people_write_it_and_a_time_is_shown_in_utc() {
        for text in ["2027-01-08", " 2027-1-8\n"] {
            assert_eq!(
                time_text(parse_day(text).unwrap() + Millis(61_007)),
                "2027-01-08T00:01:01.007Z"
            );
        }
        for text in ["2027-02-29", "08.01.2027", "2027-01-08 12:00", "1969-12-31", ""] {
            assert!(parse_day(text).is_err(), "{text}");
        }
        assert_eq!(time_text(Millis(u64::MAX)), u64::MAX.to_string());
    }
}
