//! An account's value over time, as `portfolio`. Its points are the daily balances in the records.

use super::Answer;
use crate::error::Result;
use crate::json::object;
use crate::past::{Partial, marks_of};
use crate::shapes::{money, value};
use crate::venue::{Markets, Venue, ask};
use crate::{Caller, Hex};
use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_types::*;

const DAY_MS: u64 = 24 * 3_600_000;
/// Each period's two names, and its length. All of an account is in perpetuals.
const PERIODS: [([&str; 2], u64); 4] = [
    (["day", "perpDay"], DAY_MS),
    (["week", "perpWeek"], 7 * DAY_MS),
    (["month", "perpMonth"], 30 * DAY_MS),
    (["allTime", "perpAllTime"], u64::MAX),
];
/// One read goes back through at most about so many records, and so many past positions.
const RECORDS_MAX: usize = 200_000;
const POSITIONS_MAX: usize = 2_000;
const QUERIES_MAX: usize = 16;

/// The account at some time, and what has happened since.
#[derive(Clone, Copy, Default)]
struct Point {
    time: Millis,
    worth: Atoms,
    paid_in_since: Atoms,
    traded_since: Atoms,
}

pub async fn portfolio(caller: &Caller, user: Hex<20>) -> Result<Partial<Answer>> {
    let Partial { value: points, since } = match caller.account(user).await? {
        Some(account) => {
            let _turn = caller.api.venue.long_list_turn(caller.sender.party).await?;
            points(&caller.api.venue, account).await?
        }
        None => Partial::default(),
    };
    let shape = |length| {
        let points = period(&points, length);
        let first = points.first().copied().unwrap_or_default();
        let profit =
            |it: &Point| (it.worth + it.paid_in_since) - (first.worth + first.paid_in_since);
        object! {
            "accountValueHistory": Vec::from_iter(points.iter().map(|it| (it.time, money(it.worth)))),
            "pnlHistory": Vec::from_iter(points.iter().map(|it| (it.time, money(profit(it))))),
            "vlm": money(first.traded_since),
        }
    };
    let named = |name: usize| PERIODS.map(|(names, length)| (names[name], shape(length)));
    Ok(Partial { value: Answer::of([0, 1].map(named).as_flattened()), since })
}

/// The points from the last that is at least so old, or else all.
fn period(points: &[Point], length: u64) -> &[Point] {
    let start = points.last().and_then(|now| now.time.0.checked_sub(length));
    &points[points.iter().rposition(|it| Some(it.time.0) <= start).unwrap_or(0)..]
}

/// Oldest first. The last is the present, and the first of a whole history is the empty account.
async fn points(venue: &Venue, account: AccountId) -> Result<Partial<Vec<Point>>> {
    use RecordKind::*;
    let (head, now) = ask!(venue, Query::Account(account), Reply::Account(it) => it)?;
    let mut at = Point { time: head.time, worth: now.total_equity(), ..Point::default() };
    let kinds = RecordKinds::of(&[
        Balance,
        Fill,
        Deposit,
        DepositReversal,
        Withdrawal,
        WithdrawalRequest,
        WithdrawalVoid,
        Transfer,
        SubAccountTransfer,
        Program,
    ]);
    let mut query = RecordsQuery {
        newest_first: true,
        past: Some(RecordPlace::before(head.id.next())),
        ..RecordsQuery::new(Subject::Account(account), kinds)
    };
    let (mut points, mut records, mut positions, mut is_whole) = (vec![at], 0, 0, true);
    'pages: while query.past.is_some() {
        let page = ask!(venue, Query::Records(query.clone().into()), Reply::Records(it) => it)?.1;
        records += page.records.len();
        query.past = page.next.filter(|_| records < RECORDS_MAX);
        is_whole &= page.whole_since.is_none() && query.past == page.next;
        for Recorded { place, time, event } in page.records {
            if page.whole_since.is_some_and(|since| time < since) {
                break 'pages;
            }
            at.time = time;
            match event {
                Event::Transfer { amount, .. } => at.paid_in_since += *amount,
                Event::Filled(fill) => {
                    let markets = venue.listings([fill.market]).await?;
                    at.traded_since +=
                        value(&markets.get(fill.market)?.spec, fill.lots.0, fill.price);
                }
                Event::Balance(balance) => {
                    let worth = match positions < POSITIONS_MAX {
                        true => worth_of(venue, &balance, place.block).await?,
                        false => None,
                    };
                    positions += balance.positions.len();
                    is_whole &= worth.is_some();
                    let Some(worth) = worth else { break 'pages };
                    points.push(Point { worth, ..at });
                }
                _ => {}
            }
        }
    }
    points.extend(is_whole.then_some(Point { worth: Atoms::ZERO, ..at }));
    points.reverse();
    Ok(Partial { since: (!is_whole).then_some(points[0].time), value: points })
}

/// At its block's marks, unless one of those was not recorded.
async fn worth_of(venue: &Venue, balance: &Balance, block: BlockId) -> Result<Option<Atoms>> {
    let markets: &Markets = &venue.listings(balance.positions.last().map(|it| it.market)).await?;
    let worth = |held: Held| async move {
        let spec = &markets.get(held.market)?.spec;
        let marked = marks_of(venue, (held.market, block)).await?.pop();
        Result::Ok(marked.map(|it| {
            let lots = i128::from(held.lots.0);
            let funding = lots * (held.funding_index.0 - it.funding_index.0);
            Atoms(lots * value(spec, 1, it.mark).0 + funding.div_euclid(1_000_000)) - held.cost
        }))
    };
    let all = stream::iter(balance.positions.clone()).map(worth).buffered(QUERIES_MAX);
    let sum: Option<Atoms> = all.try_collect::<Vec<_>>().await?.into_iter().sum();
    Ok(sum.map(|it| balance.collateral + it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_begins_at_the_last_point_that_is_not_within_it() {
        let points = [3, 10, 20, 30, 35].map(|it| Point { time: Millis(it), ..Point::default() });
        let first = |length| period(&points, length)[0].time.0;
        assert_eq!([10, 15, 16, 34, u64::MAX].map(first), [20, 20, 10, 3, 3]);
    }
}
