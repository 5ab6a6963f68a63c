//! Decides when a healed cluster has recovered, and then takes the venue's closing readings.
//!
//! Recovered means: every request has its answer, every client has had a new one acknowledged, no
//! call is queued, and every member serves, gives the same readings and has every stream in its
//! archive, and all the records.

use crate::{
    Trouble,
    auditor::Auditor,
    candles,
    client::Client,
    continuous,
    env::Env,
    histories::Histories,
    host::Host,
    ledger, stores,
    workload::{FIRST_DEPOSITS, MARKET, PROBE},
};
use kestrel_check::Record;
use kestrel_types::*;
use std::collections::BTreeMap;

/// Alarms whose causes the calm ends.
const PASSING_ALARMS: [&str; 7] = [
    "archive_short",
    "diverged",
    "no_agreement",
    "records_away",
    "records_full",
    "records_partial",
    "records_short",
];

#[derive(Default)]
pub(crate) struct Closing {
    /// Readings must be from here on: a whole boundary after the last request was answered.
    from: Option<BlockId>,
    /// The accounts that the readings so far have asked for.
    accounts: Vec<AccountId>,
    histories: Histories,
    earlier: Option<(BlockNumber, Vec<Reply>)>,
}

fn accounts(env: &Env) -> Vec<AccountId> {
    (0..PROBE.0).map(AccountId).chain([env.probe]).chain(env.sub_account()).collect()
}

fn readings(env: &Env) -> impl Iterator<Item = Query> + use<> {
    let accounts = accounts(env).into_iter().flat_map(|account| {
        let orders = Query::Orders { account, after: OrderId(0), limit: PAGE_MAX };
        [Query::Account(account), orders, Query::StreamEnd(Stream::Account(account))]
    });
    let market = [Stream::Trades(MARKET), Stream::Book(MARKET)].map(Query::StreamEnd);
    [Query::Venue, Query::Fund].into_iter().chain(market).chain(accounts)
}

impl Closing {
    /// Makes what progress it can. The error says what has not recovered.
    pub fn attempt(
        &mut self,
        auditor: &mut Auditor,
        (clients, hosts): (&[Client], &BTreeMap<NodeId, Host>),
        env: &mut Env,
    ) -> Result<(), String> {
        let leader = auditor.leader().ok_or("no replica leads")?;
        let waiting = clients.iter().find_map(|it| it.waits_for(env));
        waiting.filter(|_| !env.has_lost_its_opening).map_or(Ok(()), Err)?;
        let status = auditor.watches[&leader].status.as_ref().ok_or("the leader has no status")?;
        let members: Vec<_> = status.voters.iter().chain(&status.observers).copied().collect();
        let rules = status.pulse.rules;
        let boundary = Boundary(status.pulse.executed.number.0 / BLOCKS_PER_BOUNDARY + 1);
        let from = *self.from.get_or_insert(BlockId { number: boundary.block(), lane: Lane::Slow });
        if env.has_lost_its_opening {
            return members.iter().try_for_each(|id| check_level(*id, from, auditor, env));
        }
        if std::mem::replace(&mut self.accounts, accounts(env)) != self.accounts {
            auditor.watches.values_mut().for_each(|watch| watch.replies.clear());
        }
        let all: Vec<_> = members.iter().map(|id| read(*id, from, auditor, env)).collect();
        let all = all.into_iter().collect::<Result<Vec<_>, _>>()?;
        let (blocks, first) = all.first().ok_or("the leader knows no members")?;
        let last = blocks.iter().copied().max_by_key(|block| block.id).unwrap_or_default();
        let problem = match &first[..] {
            _ if all.iter().any(|(_, other)| other != first) => "members give different readings",
            // The fund sells at a close with no request, which may fall between two readings.
            _ if blocks.iter().any(|it| it.id != last.id) && !self.is_at_rest(last, first) => {
                "the readings span blocks"
            }
            [Reply::Venue(venue), ..] if venue.queued_calls > 0 => "calls are still queued",
            // Before rules 4, an account that finds no buyer may stay pending.
            [Reply::Venue(venue), ..]
                if venue.liquidations_pending > 0
                    && (rules >= Rules(4) || !self.is_at_rest(last, first)) =>
            {
                "liquidations go on"
            }
            // Time alone makes some updates. One that the reading should have counted is a violation.
            _ if any_client((clients, env), blocks, first, |seen, end| {
                seen.0 > end.0 && seen.1 > end.1
            }) =>
            {
                "the readings are out of date"
            }
            [Reply::Venue(_), ..] => {
                let ends = stream_ends(env, first);
                let mut short = members.clone();
                short.retain(|id| !self.histories.read(&hosts[id], from, &ends, auditor, env));
                let mut unread = members.clone();
                unread.retain(|id| !read_records(*id, from, auditor, env));
                if !short.is_empty() {
                    return Err(format!("the archives of {short:?} are short or wrong"));
                }
                if !unread.is_empty() {
                    return Err(format!("replicas {unread:?} do not give their records"));
                }
                if any_client((clients, env), blocks, first, |seen, end| seen.0 < end.0) {
                    return Err("a client's streams are behind".to_owned());
                }
                if let Some(trades) = self.histories.trades(MARKET) {
                    let mut unread = members.clone();
                    unread.retain(|id| !candles::check(*id, from, &trades, auditor, env));
                    if !unread.is_empty() {
                        return Err(format!("replicas {unread:?} do not give their candles"));
                    }
                }
                continuous::check_at_end(from, auditor, env)?;
                for id in &members {
                    stores::read(&hosts[id].disk, &format!("replica {id}"), env)?;
                }
                self.histories.record(Stream::Trades(MARKET), env);
                if !env.has_lost_a_client {
                    // Nobody follows the program's account.
                    self.histories.record(Stream::Account(env.probe), env);
                    record(blocks, first, env);
                }
                return Ok(());
            }
            _ => "the replies are of the wrong kinds",
        };
        auditor.watches.values_mut().for_each(|watch| watch.replies.clear());
        Err(problem.to_owned())
    }

    /// Whether the same readings were taken at an earlier fast block.
    fn is_at_rest(&mut self, block: BlockHead, replies: &[Reply]) -> bool {
        self.earlier.take_if(|(_, earlier)| earlier != replies);
        self.earlier.get_or_insert_with(|| (block.id.number, replies.to_vec())).0 < block.id.number
    }
}

/// Whether a member has given every subject's records. It asks for those that are missing.
fn read_records(node: NodeId, from: BlockId, auditor: &mut Auditor, env: &mut Env) -> bool {
    let read = &auditor.watches[&node].subjects_read;
    let unread = Vec::from_iter(ledger::subjects().filter(|it| !read.contains(it)));
    for subject in &unread {
        auditor.ask_for_page(node, from, RecordsQuery::new(*subject, RecordKinds::ALL), env);
    }
    unread.is_empty()
}

/// A member must serve, have executed up to a block, and wait for nothing.
fn check_level(node: NodeId, from: BlockId, auditor: &Auditor, env: &Env) -> Result<(), String> {
    let watch = auditor.watches.get(&node).ok_or_else(|| format!("replica {node} is down"))?;
    if !watch.pulse.serves || watch.pulse.executed < from {
        return Err(format!("replica {node} is not level"));
    }
    let mut alarms = watch.status.iter().flat_map(|status| &status.alarms);
    // A hole that peers have aged out stays until this archive ages past it too.
    let may_stay = |name| name == "archive_short" && env.weather.has(Trouble::Ageing);
    if let Some(alarm) =
        alarms.find(|it| PASSING_ALARMS.contains(&&*it.name) && !may_stay(&*it.name))
    {
        return Err(format!("replica {node} still has {alarm:?}"));
    }
    if let Some(what) = watch.status.as_ref().and_then(|status| status.waiting_for.as_ref()) {
        return Err(format!("replica {node} waits for {what}"));
    }
    Ok(())
}

/// One member's readings with their blocks. It asks for those that are missing.
fn read(
    node: NodeId,
    from: BlockId,
    auditor: &mut Auditor,
    env: &mut Env,
) -> Result<(Vec<BlockHead>, Vec<Reply>), String> {
    check_level(node, from, auditor, env)?;
    let watch = &auditor.watches[&node];
    let have: Vec<_> =
        (0..).zip(readings(env)).map(|(id, _)| watch.replies.get(&id).cloned()?.ok()).collect();
    for ((id, query), _) in (0..).zip(readings(env)).zip(&have).filter(|(_, reply)| reply.is_none())
    {
        auditor.query(node, id, from, query, env);
    }
    let have: Option<Vec<_>> = have.into_iter().collect();
    let have = have.ok_or_else(|| format!("replica {node} does not answer queries"))?;
    Ok(have.into_iter().unzip())
}

/// Whether `test` holds for some client's last item and the end that was read, each with its block.
fn any_client(
    (clients, env): (&[Client], &Env),
    blocks: &[BlockHead],
    replies: &[Reply],
    test: fn((u64, BlockId), (u64, BlockId)) -> bool,
) -> bool {
    readings(env).zip(replies).zip(blocks).any(|(pair, block)| {
        let (Query::StreamEnd(stream), Reply::StreamEnd(end)) = pair else { return false };
        clients.iter().filter_map(|it| it.place_in(stream)).any(|seen| test(seen, (*end, block.id)))
    })
}

fn stream_ends(env: &Env, replies: &[Reply]) -> Vec<(Stream, u64)> {
    let ends = readings(env).zip(replies).filter_map(|pair| match pair {
        (Query::StreamEnd(stream), Reply::StreamEnd(last)) => Some((stream, *last)),
        _ => None,
    });
    ends.collect()
}

/// Each goes with its own block, since time alone changes what an account may withdraw.
fn record(blocks: &[BlockHead], replies: &[Reply], env: &mut Env) {
    if let [Reply::Venue(venue), ..] = replies {
        let since_opening = venue.net_deposits.0 - FIRST_DEPOSITS.iter().sum::<i128>();
        env.add("atoms deposited", since_opening.max(0) as u64);
    }
    for (pair, &block) in readings(env).zip(replies.iter().cloned()).zip(blocks) {
        env.record(match pair {
            (_, Reply::Venue(venue)) => Record::ClosingVenue(venue),
            (_, Reply::Fund(fund)) => Record::ClosingFund(fund),
            (_, Reply::Account(info)) => Record::ClosingAccount { block, info },
            // Nobody follows the program's account.
            (Query::Orders { account, .. }, Reply::Orders(orders)) if account != env.probe => {
                Record::Orders { block, account, orders }
            }
            (Query::StreamEnd(Stream::Account(account)), Reply::StreamEnd(last))
                if account != env.probe =>
            {
                Record::StreamEnd { account, last: UpdateSeq(last) }
            }
            _ => continue,
        });
    }
}
