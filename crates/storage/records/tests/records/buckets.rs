//! Stores in a bucket, which a mock on loopback serves.

use crate::{fast, original, venue::*};
use kestrel_records::*;
use kestrel_types::*;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::{sync::Arc, time::Duration};

type Objects = BTreeMap<String, Vec<u8>>;

/// While an object has this name, the bucket answers as if it did not exist.
const NO_BUCKET: &str = "no bucket";

/// While one has this name, it has a default retention.
const RETAINS: &str = "retains";

/// Has only what every S3-compatible store has: it neither deletes in bulk nor copies.
struct PlainBucket {
    endpoint: String,
    objects: Arc<Mutex<Objects>>,
}

impl PlainBucket {
    fn start() -> Self {
        let (listener, objects) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::default());
        let this = Self { endpoint: format!("http://{}", listener.local_addr().unwrap()), objects };
        let objects = this.objects.clone();
        std::thread::spawn(move || {
            listener.incoming().for_each(|tcp| _ = serve(&tcp.unwrap(), &mut objects.lock()));
        });
        this
    }

    /// As replicas at this address open it.
    fn store(&self, host: &str) -> Store {
        let variable = |name: &str| match name {
            "AWS_ENDPOINT_URL" => Some(self.endpoint.clone()),
            "AWS_ACCESS_KEY_ID" | "AWS_SECRET_ACCESS_KEY" => Some("test".into()),
            _ => None,
        };
        let place = "s3://bucket".parse().unwrap();
        let store = Store::with_variables(&place, "venue", &variable).unwrap();
        store.hosts.set(vec![host.into()]);
        store
    }
}

fn serve(mut tcp: &TcpStream, objects: &mut Objects) -> Option<()> {
    let mut reader = BufReader::new(tcp);
    let head = reader.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty());
    let head = Vec::from_iter(head);
    let header = |name| head.iter().find_map(|it| it.strip_prefix(name)?.strip_prefix(": "));
    let mut body = vec![0; header("content-length").map_or(0, |it| it.parse().unwrap())];
    reader.read_exact(&mut body).ok()?;
    let [method, target, ..] = Vec::from_iter(head.first()?.split(' '))[..] else { return None };
    let (key, mut extra) = (target.trim_start_matches("/bucket/"), String::new());
    let (status, body) = match (method, objects.get(key)) {
        _ if objects.contains_key(NO_BUCKET) => {
            (404, "<Error><Code>NoSuchBucket</Code></Error>".into())
        }
        _ if method == "POST" || header("x-amz-copy-source").is_some() => {
            (400, "<Error><Code>NotImplemented</Code></Error>".into())
        }
        ("PUT", _)
            if objects.contains_key(RETAINS) && header("x-amz-checksum-sha256").is_none() =>
        {
            (400, "<Error><Code>InvalidRequest</Code></Error>".into())
        }
        ("PUT", Some(_)) if header("if-none-match").is_some() => (412, vec![]),
        ("PUT", _) => (200, objects.insert(key.into(), body).map_or(vec![], |_| vec![])),
        ("DELETE", _) => (200, objects.remove(key).map_or(vec![], |_| vec![])),
        _ if target.contains("list-type") => (200, listing(objects).into()),
        (_, None) => (404, vec![]),
        // Every file here is small enough to be asked for whole.
        (_, Some(bytes)) => {
            extra = format!("content-range: bytes 0-{}/{}\r\n", bytes.len() - 1, bytes.len());
            (if header("range").is_some() { 206 } else { 200 }, bytes.clone())
        }
    };
    let head = format!(
        "HTTP/1.1 {status} -\r\nconnection: close\r\netag: \"0\"\r\ncontent-length: {}\r\n\
         last-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n{extra}\r\n",
        body.len()
    );
    tcp.write_all(&[head.as_bytes(), if method == "HEAD" { &[] } else { &body }].concat()).ok()
}

fn listing(objects: &Objects) -> String {
    let row = |(key, bytes): (&String, &Vec<u8>)| {
        let (size, time) = (bytes.len(), "<LastModified>2026-01-01T00:00:00Z</LastModified>");
        format!("<Contents><Key>{key}</Key><Size>{size}</Size>{time}</Contents>")
    };
    format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(objects.iter().map(row)))
}

/// A bucket with 300 blocks that replicas on the host `live` wrote, and a restore to block 150.
fn recorded_and_restored() -> (PlainBucket, Venue, Lineage) {
    let (bucket, first) = (PlainBucket::start(), Venue::new(2).run_to(300, 1));
    run(
        &mut [&mut Replica::on(1, bucket.store("live"), &original()).archiving(&first.blocks)],
        0..1,
    );
    let lineage = Lineage(vec![Fork { history: HistoryId(7), after: fast(150) }]);
    (bucket, first.restored_to(fast(150)).run_to(300, 1), lineage)
}

#[test]
fn records_go_on_after_a_restore_in_a_bucket_that_neither_deletes_in_bulk_nor_copies() {
    let (bucket, venue, lineage) = recorded_and_restored();
    let mut replica = Replica::on(1, bucket.store("live"), &lineage).archiving(&venue.blocks);
    run(&mut [&mut replica], 0..1);
    assert_eq!(replica.stored_rows(), venue.rows);
    let objects = bucket.objects.lock();
    assert_eq!(objects.keys().filter(|it| it.contains(".abandoned-")).count(), 3);
    assert_eq!(objects.keys().filter(|it| it.ends_with(".parquet")).count(), 4);
}

#[test]
fn while_the_cheaper_bucket_hangs_only_one_query_waits_for_it_and_only_briefly() {
    let (bucket, own, venue) =
        (PlainBucket::start(), tempfile::tempdir().unwrap(), Venue::new(2).run_to(600, 1));
    let replica = |store| {
        let cold = Cold { store, after: Millis(200 * BLOCK_MS), is_durable: true };
        Replica::on(1, store_in(own.path()).with_cold(cold, NodeId(1)), &original())
            .archiving(&venue.blocks)
    };
    run(&mut [&mut replica(bucket.store("live"))], 0..1);
    let hasty = replica(bucket.store("live").with_deadline(Duration::from_millis(50)));
    hasty.records.list().unwrap();
    let _hang = bucket.objects.lock();
    let query = crate::all_of(1);
    for _ in 0..1_000 {
        let why = hasty.records.page(&query, venue.head(), &hasty.archive.reader()).unwrap_err();
        assert!(format!("{why:#}").ends_with("it does not answer"), "{why:#}");
    }
    let recent = RecordsQuery { past: Some(RecordPlace::before(fast(450))), ..query };
    hasty.records.page(&recent, venue.head(), &hasty.archive.reader()).unwrap();
}

#[test]
fn every_upload_has_a_checksum() {
    let bucket = PlainBucket::start();
    bucket.objects.lock().insert(RETAINS.into(), Vec::new());
    assert!(bucket.store("live").create("one", "bytes".into()).unwrap());
    bucket.store("live").replace("other", "bytes".into()).unwrap();
}

#[test]
fn a_drill_leaves_a_live_bucket_alone_until_the_operator_hands_it_over() {
    let as_the_third_release_left_it = |objects: &mut Objects| {
        let marker = objects["venue/_lineage.json"].clone();
        objects.retain(|key, _| key.ends_with(".parquet"));
        objects.insert("venue/history-0/lineage.json".into(), marker);
    };
    let with_a_damaged_marker = |objects: &mut Objects| {
        objects.insert("venue/_lineage.json".into(), "[{".into());
    };
    type Change<'a> = &'a dyn Fn(&mut Objects);
    let cases: [(Change, &str); 3] = [
        (&|_| {}, "_hosts"),
        (&as_the_third_release_left_it, "lineage.json"),
        (&with_a_damaged_marker, "_hosts"),
    ];
    for (change, to_delete) in cases {
        let (bucket, venue, lineage) = recorded_and_restored();
        change(&mut bucket.objects.lock());
        let before = bucket.objects.lock().clone();
        let mut drill = Replica::on(1, bucket.store("drill"), &lineage).archiving(&venue.blocks);
        let refusal = drill.recorder.work(&drill.source(&[]), Duration::ZERO).unwrap_err();
        assert!(refusal.to_string().contains(to_delete), "{refusal}");
        assert!(*bucket.objects.lock() == before);

        bucket.objects.lock().retain(|key, _| !key.ends_with(to_delete));
        run(&mut [&mut drill], 0..1);
        assert_eq!(drill.stored_rows(), venue.rows);
    }
}

#[test]
fn a_bucket_that_is_missing_is_away_and_has_lost_no_file() {
    let bucket = PlainBucket::start();
    let store = bucket.store("live");
    let each_request = || {
        [
            unless_lost(store.has("file")).map(drop),
            unless_lost(store.download("file")).map(drop),
            unless_lost(store.rename("file", "other")).map(drop),
            store.remove("file"),
            unless_lost(store.create("new", "bytes".into())).map(drop),
            unless_lost(store.upload("new", "bytes".into())).map(drop),
        ]
        .map(|it| it.is_ok())
    };
    assert_eq!(each_request(), [true; 6]);
    bucket.objects.lock().insert(NO_BUCKET.into(), vec![]);
    assert_eq!(each_request(), [false; 6]);
}

#[test]
fn a_replicas_own_bucket_or_cheaper_store_stays_its_venues_while_the_others_are_replaced() {
    let (venue, hosts) =
        (Venue::new(2).run_to(300, 1), |all: &str| all.chars().map(String::from).collect());
    for is_cheaper in [false, true] {
        let (bucket, folder) = (PlainBucket::start(), tempfile::tempdir().unwrap());
        let cold = Cold { store: bucket.store(""), after: Millis::ZERO, is_durable: false };
        let store = match is_cheaper {
            true => store_in(folder.path()).with_cold(cold, NodeId(1)),
            false => cold.store,
        };
        let mut replica = Replica::on(1, store.clone(), &original()).archiving(&venue.blocks);
        for (second, members) in [(0, "abcde"), (9, "dexyz")] {
            store.hosts.set(hosts(members));
            run(&mut [&mut replica], second..second + 9);
        }
        let is_taken_by = |members| {
            let restoring = bucket.store("");
            restoring.hosts.set(hosts(members));
            restoring.check_is_not_others().is_ok()
        };
        assert_eq!(["dexyz", "abcde"].map(is_taken_by), [true, false]);
    }
}

/// A known issue. A shared bucket looks the same to a drill.
#[test]
#[should_panic(expected = "replicas at other addresses")]
fn known_a_restore_refuses_the_bucket_of_a_replica_that_was_down_while_half_were_replaced() {
    let bucket = PlainBucket::start();
    let [old, restoring] = ["abcde", "dexyz"].map(|members| {
        let store = bucket.store("");
        store.hosts.set(members.chars().map(String::from).collect());
        store
    });
    let venue = Venue::new(2).run_to(150, 1);
    run(&mut [&mut Replica::on(1, old, &original()).archiving(&venue.blocks)], 0..9);
    restoring.check_is_not_others().unwrap();
}
