//! Certificates expire, and are renewed and retired, also those of the first release.

use kestrel_net::*;
use kestrel_types::{Millis, NodeId};
use std::{cell::Cell, fs, path::Path, time::Duration};
use tokio::net::TcpListener;

const ONE: NodeName = NodeName::Replica(NodeId(1));
const TWO: NodeName = NodeName::Replica(NodeId(2));
const GATEWAY: NodeName = NodeName::Gateway(1);

/// A copy of what `kestrel init` wrote at ae043ac. Its keys were made for this test.
fn released(dir: &tempfile::TempDir) -> Authority {
    let saved = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/release-1");
    fs::create_dir(dir.path().join("keys")).unwrap();
    let keys = fs::read_dir(saved.join("keys")).unwrap().map(|entry| entry.unwrap().path());
    for file in keys.chain([saved.join(CLUSTER_FILE_NAME)]) {
        fs::copy(&file, dir.path().join(file.strip_prefix(&saved).unwrap())).unwrap();
    }
    reopen(dir)
}

fn reopen(dir: &tempfile::TempDir) -> Authority {
    Authority::open(ClusterConfig::load(&dir.path().join(CLUSTER_FILE_NAME)).unwrap()).unwrap()
}

fn linker(authority: &Authority, name: NodeName) -> Linker {
    Linker::new(&authority.config, name).unwrap()
}

/// What the caller is told, if there is no link.
async fn link(caller: &Linker, called: &Linker) -> Result<(), String> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Address::loopback(listener.local_addr().unwrap().port());
    let accept = async { called.accept(listener.accept().await.unwrap().0).await };
    let (dialled, accepted) = tokio::join!(caller.connect_to(called.name(), &address), accept);
    assert_eq!(dialled.is_ok(), accepted.is_ok());
    dialled.map(drop).map_err(|error| error.to_string())
}

async fn assert_refused_both_ways(good: &Linker, bad: &Linker, why: &str) {
    for refusal in [link(good, bad).await, link(bad, good).await] {
        assert!(refusal.as_ref().is_err_and(|it| it.contains(why)), "{refusal:?}");
    }
}

#[tokio::test]
async fn released_keys_work_unchanged_until_they_are_renewed_and_retired() {
    let dir = tempfile::tempdir().unwrap();
    let mut authority = released(&dir);
    let text = fs::read(authority.config.path()).unwrap();
    assert_eq!(authority.reconcile().unwrap(), (vec![], vec![]));
    assert_eq!(fs::read(authority.config.path()).unwrap(), text);
    let operator = KeyFile::load(&authority.config.operator_key()).unwrap().public_bytes();
    assert_eq!(authority.config.operators(), [OperatorKey(operator)]);
    let [old_one, old_two] = [ONE, TWO].map(|name| linker(&authority, name));
    link(&old_one, &old_two).await.unwrap();

    authority.renew(&authority.config.names(), 730).unwrap();
    let renewed = linker(&authority, TWO);
    link(&old_one, &renewed).await.unwrap();
    link(&renewed, &old_one).await.unwrap();

    authority.retire().unwrap();
    let retired = linker(&reopen(&dir), ONE);
    link(&retired, &renewed).await.unwrap();
    assert_refused_both_ways(&retired, &old_two, "replica-2 was replaced").await;
}

#[tokio::test]
async fn a_node_that_left_the_file_stays_out_when_its_id_returns() {
    let dir = tempfile::tempdir().unwrap();
    let authority = released(&dir);
    let [two, gateway] = [TWO, GATEWAY].map(|name| linker(&authority, name));
    let mut config = authority.config.clone();
    (config.replicas, config.gateways) = (config.replicas[..1].into(), vec![]);
    config.save().unwrap();
    assert_eq!(reopen(&dir).reconcile().unwrap().1.len(), 2);
    assert_refused_both_ways(&linker(&reopen(&dir), ONE), &two, "withdrawn").await;

    ClusterConfig { gateways: authority.config.gateways, ..reopen(&dir).config }.save().unwrap();
    assert_eq!(reopen(&dir).reconcile().unwrap().0, [GATEWAY]);
    let one = linker(&reopen(&dir), ONE);
    assert_refused_both_ways(&one, &gateway, "withdrawn").await;
    link(&linker(&reopen(&dir), GATEWAY), &one).await.unwrap();
}

#[tokio::test]
async fn an_expired_certificate_is_refused_unless_all_look_expired() {
    let dir = tempfile::tempdir().unwrap();
    let mut authority = released(&dir);
    authority.renew(&[ONE], 730).unwrap();
    authority.renew(&[TWO, GATEWAY], -1).unwrap();
    let [one, two, gateway] = [ONE, TWO, GATEWAY].map(|name| linker(&authority, name));
    assert_refused_both_ways(&one, &two, "replica-2 expired on").await;
    assert!(authority.retire().unwrap_err().to_string().contains("replica-2 would be shut out"));
    // This is also how every certificate looks to a node whose clock is years ahead.
    link(&gateway, &two).await.unwrap();
    assert_eq!([one, two].map(|it| it.credentials().alarms().len()), [0, 1]);
}

#[tokio::test]
async fn a_node_whose_clock_is_years_ahead_judges_expiry_by_the_venues_time() {
    let dir = tempfile::tempdir().unwrap();
    let mut authority = released(&dir);
    // Clocks here are 100 days ahead of the venue's time.
    for (name, days) in [(ONE, -10), (TWO, -50), (GATEWAY, -200)] {
        authority.renew(&[name], days).unwrap();
    }
    let [one, two, gateway] = [ONE, TWO, GATEWAY].map(|name| linker(&authority, name));
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    one.set_venue_time(Millis(now - 100 * 86_400_000));
    link(&two, &one).await.unwrap();
    assert!(link(&gateway, &one).await.unwrap_err().contains("gateway-1 expired on"));
}

#[tokio::test]
async fn a_new_authority_retires_the_old_only_once_nobody_depends_on_it() {
    let dir = tempfile::tempdir().unwrap();
    let authority = released(&dir);
    let stolen = linker(&authority, TWO);
    let mut authority = Authority::replace(authority.config).unwrap();
    link(&linker(&authority, ONE), &stolen).await.unwrap();
    assert!(authority.retire().is_err());
    authority.renew(&authority.config.names(), 730).unwrap();
    authority.retire().unwrap();
    assert_eq!(Certificate::authorities(&authority.config).unwrap().len(), 1);
    assert_refused_both_ways(&linker(&authority, ONE), &stolen, "same authority").await;
}

#[test]
fn commands_keep_comments_and_no_cut_file_revives_a_certificate() {
    let dir = tempfile::tempdir().unwrap();
    let path = released(&dir).config.path();
    let typed = fs::read_to_string(&path).unwrap().replace("[[gateway]]", "# Rack 7\n[[gateway]]");
    fs::write(&path, format!("\u{feff}{}", typed.replace('\n', "\r\n"))).unwrap();
    for _ in 0..2 {
        let mut authority = reopen(&dir);
        authority.renew(&[GATEWAY], 730).unwrap();
        authority.retire().unwrap();
    }
    let text = fs::read_to_string(&path).unwrap();
    assert!(text.contains("# Rack 7"), "{text}");
    for end in 0..=text.len() {
        fs::write(&path, &text[..end]).unwrap();
        match ClusterConfig::load(&path) {
            Ok(it) => assert_eq!((it.lowest_serial.of(GATEWAY), it.replicas.len()), (3, 2)),
            Err(_) => assert!(end < text.len()),
        }
    }
}

#[tokio::test]
async fn a_valid_first_part_of_a_file_that_is_being_copied_is_not_taken_up() {
    let dir = tempfile::tempdir().unwrap();
    let config = released(&dir).config;
    let mut file = Rereader::new(&config).unwrap();
    let first_part = fs::read_to_string(config.path()).unwrap() + "\n";
    let second = "[[gateway]]\nid = 2\naddress = \"g2:1\"\nhttp = \"g2:2\"\n";
    for text in [first_part.clone(), first_part + second] {
        fs::write(config.path(), text).unwrap();
        assert!(file.changed().await.unwrap().is_none());
    }
    tokio::time::sleep(SETTLE_TIME).await;
    assert_eq!(file.changed().await.unwrap().unwrap().config.gateways.len(), 2);
}

#[tokio::test]
#[should_panic(expected = "replica-2 expired on")]
async fn known_wrong_clock_cuts_off_a_node_whose_own_certificate_is_newer() {
    let dir = tempfile::tempdir().unwrap();
    let mut authority = released(&dir);
    // Clocks here are 100 days ahead of the venue's time.
    for (name, days) in [(ONE, 500), (TWO, -50)] {
        authority.renew(&[name], days).unwrap();
    }
    let [one, two] = [ONE, TWO].map(|name| linker(&authority, name));
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    one.set_venue_time(Millis(now - 100 * 86_400_000));
    link(&two, &one).await.unwrap();
}

#[tokio::test]
async fn a_link_carries_on_until_its_successor_is_up_whichever_end_is_renewed() {
    for renewed in [ONE, TWO] {
        let dir = tempfile::tempdir().unwrap();
        let mut authority = released(&dir);
        let [caller, called] = [ONE, TWO].map(|name| linker(&authority, name));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = Address::loopback(listener.local_addr().unwrap().port());
        let accept = async { called.accept(listener.accept().await.unwrap().0).await };
        let (dialled, accepted) = tokio::join!(caller.connect_to(TWO, &address), accept);
        let ((mut reader, _writer), (_, _reader, mut writer)) =
            (dialled.unwrap(), accepted.unwrap());

        tokio::spawn(if renewed == ONE { &caller } else { &called }.follow_files());
        authority.renew(&[renewed], 30).unwrap();

        let is_dialling = Cell::new(false);
        let never_opens = || {
            is_dialling.set(true);
            std::future::pending::<std::io::Result<()>>()
        };
        let successor = reader.take_renewal().successor(never_opens);
        let pings = async {
            let mut while_dialling = 0;
            while while_dialling < 3 {
                while_dialling += u32::from(is_dialling.get());
                writer.send(&()).await.unwrap();
                assert!(reader.next_frame().await.unwrap().is_empty());
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            () = successor => unreachable!(),
            done = tokio::time::timeout(Duration::from_secs(60), pings) => done.unwrap(),
        }
    }
}
