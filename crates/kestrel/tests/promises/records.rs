//! No fill is ever deleted: the records equal what clients were told, whatever fails.

mod foreign;
mod missing;

use crate::traffic::*;
use crate::user::*;
use crate::venue::*;
use kestrel_client::{ClientError, ReadError, Refusal};
use kestrel_local::Options;
use kestrel_net::NodeName;
use kestrel_records::{Location, Records, Store};
use kestrel_types::*;

async fn venue_with_a_small_archive() -> Venue {
    let mut options = Options::new(env!("CARGO_BIN_EXE_kestrel"));
    options.replica_args.push("--archive-mib=1".into());
    Venue::open_with(&[RICH; 3], options).await
}

/// Puts over 2 MiB into the archive.
pub async fn make_noise(user: &User) {
    for _ in 0..25 {
        let cancel = |_| Op::cancel(ClientOrderId(rand::random()));
        let requests = (0..10).map(|_| user.send((0..1_000).map(cancel).collect()));
        futures_util::future::join_all(requests).await;
    }
}

async fn archive_has_the_first_update(venue: &Venue) -> bool {
    let query = Query::History { stream: Stream::Account(AccountId(1)), after: 0, limit: 1 };
    let ask = async || match venue.operator.client.query(query.clone()).await {
        Err(ClientError::Read(ReadError::Query(QueryError::TooOld))) => Some(false),
        other => other.ok().map(|_| true),
    };
    until("an answer from the archive", ask).await
}

/// The fills and transfers that an account's stream has told, with their blocks' times.
async fn told(venue: &Venue, account: AccountId) -> Vec<(Millis, Event)> {
    let items = venue.whole_stream(Stream::Account(account)).await.into_values();
    let events = items.flat_map(|(block, item)| {
        let StreamItem::Update(update) = item else { panic!("{item:?}") };
        update.events.into_iter().map(move |event| (block.time, event))
    });
    events.filter(|(_, it)| matches!(it, Event::Filled(_) | Event::Transfer { .. })).collect()
}

async fn recorded(user: &User) -> Vec<(Millis, Event)> {
    let kinds = RecordKinds::of(&[RecordKind::Fill, RecordKind::Deposit, RecordKind::Funding]);
    let mut query =
        RecordsQuery { limit: 200, ..RecordsQuery::new(Subject::Account(user.account), kinds) };
    let mut all = Vec::new();
    loop {
        let Reply::Records(page) = user.query(Query::Records(query.clone().into())).await.1 else {
            panic!()
        };
        assert_eq!(page.whole_since, None);
        all.extend(page.records.into_iter().map(|it| (it.time, it.event)));
        let Some(next) = page.next else { return all };
        query.past = Some(next);
    }
}

/// Each fill in one replica's own folder, with both its parties, once that has reached a block.
async fn fills_in_folder(venue: &Venue, id: NodeId, last: BlockId) -> Vec<(Fill, [u32; 2])> {
    let (place, name) =
        (Location::Folder(venue.cluster.records_dir(id)), hex::encode(venue.cluster.config().id));
    let read = move || {
        let records = Records::of_latest_history(Store::new(&place, &name).ok()?).ok()?;
        records.rows_in(BlockId::FIRST..last.next()).ok()
    };
    let rows = until("a whole folder", async || tokio::task::block_in_place(&read)).await;
    let fills = rows.into_iter().filter_map(|row| match (row.record.event, row.subject) {
        (Event::Filled(fill), Subject::Account(own)) => Some((*fill, [own.0, row.counterparty?.0])),
        _ => None,
    });
    let mut fills: Vec<_> = fills.collect();
    fills.sort_by_key(|(fill, parties)| (*parties, fill.trade));
    fills
}

#[tokio::test(flavor = "multi_thread")]
async fn fills_outlive_the_archive_crashes_and_the_loss_of_every_disk_two_at_a_time() {
    let mut venue = venue_with_a_small_archive().await;
    let traffic = Traffic::start(&venue);
    for id in venue.replicas().await {
        make_noise(&venue.traders[2]).await;
        venue.cluster.restart(NodeName::Replica(id)).unwrap();
        venue.heal().await;
    }
    traffic.stop().await;
    let last = venue.operator.query(Query::Venue).await.0.id;
    make_noise(&venue.traders[2]).await;
    until("the archive to drop the first fills", async || {
        (!archive_has_the_first_update(&venue).await).then_some(())
    })
    .await;

    let mut fills = Vec::new();
    for parties in [[1, 2], [2, 1]] {
        fills.extend(told(&venue, AccountId(parties[0])).await.into_iter().filter_map(
            |(_, event)| {
                if let Event::Filled(fill) = event { Some((*fill, parties)) } else { None }
            },
        ));
    }
    assert!(fills.len() > 100);
    for ids in [&[1, 2][..], &[3, 4], &[5]] {
        ids.iter().for_each(|id| venue.cluster.wipe(NodeId(*id)).unwrap());
        venue.heal().await;
        for id in ids {
            assert_eq!(fills_in_folder(&venue, NodeId(*id), last).await, fills, "replica {id}");
        }
    }
    for trader in &venue.traders {
        assert_eq!(recorded(trader).await, told(&venue, trader.account).await);
    }
    let rivals =
        Query::Records(RecordsQuery::new(Subject::Account(AccountId(2)), RecordKinds::ALL).into());
    let refused = venue.traders[0].client.query(rivals).await;
    assert!(matches!(refused, Err(ClientError::Read(ReadError::NotPermitted))), "{refused:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn with_their_stores_away_replicas_keep_all_history_and_then_refuse_new_risk() {
    let mut venue = venue_with_a_small_archive().await;
    let [seller, buyer] = [0, 1].map(|at| venue.traders[at].clone());
    seller.run(vec![place(1, Side::Sell, MARK, 5)]).await;
    buyer.run(vec![place(1, Side::Buy, MARK, 2)]).await;
    let break_store = async |venue: &mut Venue, id| {
        let folder = venue.cluster.records_dir(NodeId(id));
        venue.cluster.pause_fully(NodeName::Replica(NodeId(id))).unwrap();
        _ = std::fs::remove_dir_all(&folder);
        std::fs::write(&folder, "in the way").unwrap();
        venue.cluster.resume(NodeName::Replica(NodeId(id))).unwrap();
    };
    let has = |name| {
        move |status: &node_wire::ReplicaStatus| status.alarms.iter().any(|it| it.name == name)
    };
    for id in 1..=2 {
        break_store(&mut venue, id).await;
        venue.status_when(NodeId(id), "the alarm", has("records_away")).await;
    }
    make_noise(&venue.traders[2]).await;
    venue.status_when(NodeId(2), "the second alarm", has("records_full")).await;
    buyer.run(vec![place(2, Side::Buy, MARK, 1)]).await;

    break_store(&mut venue, 3).await;
    make_noise(&venue.traders[2]).await;
    let far_bid = async || buyer.send(vec![place(rand::random(), Side::Buy, MARK - 100, 1)]).await;
    let refusal = until("a refusal", async || far_bid().await.err()).await;
    assert!(matches!(refusal, ClientError::Refused(Refusal::RecordsFull)), "{refusal:?}");
    let way_out = Order { reduce_only: true, ..order(3, Side::Sell, MARK + 1, 1) };
    let events = buyer.run(vec![Op::place(way_out), Op::cancel(ClientOrderId(3))]).await;
    assert!(matches!(events[..], [Event::Placed { .. }, Event::Cancelled { .. }]), "{events:?}");
    assert!(archive_has_the_first_update(&venue).await);

    (1..=3).for_each(|id| std::fs::remove_file(venue.cluster.records_dir(NodeId(id))).unwrap());
    until("orders to be taken again", async || far_bid().await.ok()).await;
    let last = venue.operator.query(Query::Venue).await.0.id;
    assert_eq!(fills_in_folder(&venue, NodeId(1), last).await.len(), 4);
    let is_calm = |status: &node_wire::ReplicaStatus| {
        !has("records_away")(status) && !has("records_full")(status)
    };
    venue.status_when(NodeId(1), "the alarms to end", is_calm).await;
}
