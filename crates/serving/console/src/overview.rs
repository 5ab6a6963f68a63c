//! The JSON behind the console's page, but for its market. `web/types.d.ts` mirrors it.

use crate::receipts::{PublicReceipt, public};
use crate::{Load, Messages, Trouble, Verdict, agreement, role_among, trouble};
use crate::{observer::Observer, throughput::Second};
use kestrel_types::node_wire::{ReplicaRole, ReplicaStatus, SlowBlockCost};
use kestrel_types::{decimal::Scale, *};
use serde::Serialize;

#[derive(Serialize)]
pub struct Overview {
    gateway: u32,
    /// The other gateways' consoles.
    others: Vec<String>,
    verdict: Verdict,
    troubles: Vec<Trouble>,
    replicas: Vec<Replica>,
    blocks: Vec<Block>,
    seconds: Vec<Second>,
    venue: Option<Venue>,
    capacity: Option<Load>,
    /// The queue, and the leader's window and last slow block.
    queued_calls: Option<u32>,
    call_wait_ms: Option<u64>,
    window_us: Option<u64>,
    slow_block: Option<SlowBlockCost>,
    /// Newest first.
    receipts: Vec<PublicReceipt>,
    shows_reasons: bool,
}

#[derive(Serialize)]
struct Replica {
    id: NodeId,
    is_member: bool,
    /// None if it cannot be reached.
    state: Option<ReplicaState>,
}

#[derive(Serialize)]
struct ReplicaState {
    role: ReplicaRole,
    term: u64,
    block: BlockNumber,
    /// None while it loads its state.
    lag_ms: Option<u32>,
    hash: Option<(Boundary, String)>,
    agrees: Option<bool>,
    is_behind: bool,
    state_bytes: u64,
    disk_free_bytes: u64,
    waiting_for: Option<String>,
}

#[derive(Serialize)]
struct Block {
    number: BlockNumber,
    lane: Lane,
    count: u32,
    age_ms: u64,
}

#[derive(Serialize)]
struct Venue {
    /// The time since these figures were news.
    age_ms: u64,
    accounts: u32,
    open_orders: u64,
    insurance: String,
    fund_holds: Option<String>,
    debt: String,
    oracle_age_ms: Option<u64>,
    liquidations_pending: u32,
}

pub fn gather(observer: &Observer, messages: Messages) -> Overview {
    let (handle, sight) = (&observer.handle, observer.sight());
    let status = &sight.status;
    let (all, troubles) = (trouble::reachable(status), observer.troubles(&sight));
    let (members, queue) = (trouble::members(status), trouble::call_queue(status));
    let leader = all.iter().find(|replica| Some(replica.id) == status.leader);
    let common = agreement::common_boundary(&all);
    let replicas = trouble::listed(status).into_iter().map(|(id, state)| Replica {
        id,
        is_member: members.contains(&id),
        state: state.map(|state| replica_state(state, status, common)),
    });
    let others = handle.config().gateways.iter().filter(|gateway| gateway.id != handle.id());
    let others = others.map(|gateway| gateway.http_url() + "/");
    observer.looked.notify_one();

    let seen = observer.seen.lock();
    let blocks = seen.throughput.blocks().map(|(arrival, head)| Block {
        number: head.id.number,
        lane: head.id.lane,
        count: head.count,
        age_ms: arrival.elapsed().as_millis() as u64,
    });
    Overview {
        gateway: handle.id(),
        others: others.collect(),
        verdict: Verdict::new(&sight, &troubles),
        troubles,
        capacity: Load::highest(
            Load::all("this gateway", status).into_iter().chain(seen.others_load.clone()),
        ),
        replicas: replicas.collect(),
        blocks: blocks.collect(),
        seconds: seen.throughput.seconds(),
        venue: seen.venue.as_ref().map(|(_, venue, seen_at)| Venue {
            age_ms: seen_at.elapsed().as_millis() as u64,
            accounts: venue.accounts,
            open_orders: venue.open_orders,
            insurance: Scale::MONEY.format(venue.fund().0),
            fund_holds: seen.fund.as_deref().map(crate::FundPosition::summary),
            debt: Scale::MONEY.format(venue.debt().0),
            liquidations_pending: venue.liquidations_pending,
            oracle_age_ms: seen.oracle_age().map(|age| age.as_millis() as u64),
        }),
        queued_calls: queue.map(|it| it.queued_calls),
        call_wait_ms: queue.map(|it| it.vitals.call_wait_ms),
        window_us: leader.map(|leader| leader.window_us),
        slow_block: leader.and_then(|leader| leader.slow_blocks.last().copied()),
        receipts: seen.receipts.latest().map(|receipt| public(receipt, messages)).collect(),
        shows_reasons: messages == Messages::Shown,
    }
}

fn replica_state(
    status: &ReplicaStatus,
    cluster: &client_wire::ClusterStatus,
    common: Option<Boundary>,
) -> ReplicaState {
    // Hashes of one boundary can be compared by eye. A replica that is far behind shows its last.
    let shared =
        common.and_then(|boundary| Some((boundary, agreement::hash_at(status, boundary)?)));
    let hash = shared.or(status.hashes.last().copied());
    ReplicaState {
        role: role_among(status, &trouble::reachable(cluster)),
        term: status.pulse.term,
        block: status.pulse.executed.number,
        lag_ms: status.lag_ms(),
        hash: hash.map(|(boundary, hash)| (boundary, format!("{:032x}", hash.0))),
        agrees: agreement::verdict(status, &trouble::reachable(cluster)),
        is_behind: trouble::shortfall(status, cluster).is_some(),
        state_bytes: status.state_bytes,
        disk_free_bytes: status.disk_free_bytes,
        waiting_for: status.waiting_for.clone(),
    }
}
