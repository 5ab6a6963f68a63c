//! Clusters that each release ran and was killed on. `saved-cluster/kill.sh` made them.

use crate::traffic::kestrel;
use crate::user::{PATIENCE, connect, until};
use kestrel_client::{Client, ClientError};
use kestrel_local::{LocalCluster, Options};
use kestrel_log::Witness;
use kestrel_net::{KeyFile, NodeName};
use kestrel_types::{client_wire::Refusal, *};
use std::{path::Path, process::Command};

const SAVED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved-cluster");
const LENDER: AccountId = AccountId(13);
const LEVIED: AccountId = AccountId(15);

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-rT").args([from, to]).status().unwrap().success());
}

fn saved_hashes(release: u32, id: u64) -> String {
    std::fs::read_to_string(format!("{SAVED}/{release}/hashes-{id}.txt")).unwrap()
}

/// Founds a cluster on free ports with the saved keys, stops it, and gives it the saved data.
pub async fn stopped_cluster(saved: &Path, dir: &Path) -> LocalCluster {
    copy(&saved.join("keys"), &dir.join("keys"));
    let options = Options { dir: Some(dir.into()), ..Options::new(env!("CARGO_BIN_EXE_kestrel")) };
    let mut cluster = LocalCluster::start(options).unwrap();
    cluster.leader().await.unwrap();
    for id in (1..=5).map(NodeId) {
        cluster.kill(NodeName::Replica(id));
        let data = cluster.data_dir(id);
        Witness::for_folder(&data).unwrap().forget().unwrap();
        let identity = std::fs::read(data.join("identity.json")).unwrap();
        std::fs::remove_dir_all(&data).unwrap();
        copy(&saved.join(format!("replica-{id}")), &data);
        std::fs::write(data.join("identity.json"), identity).unwrap();
        let saved_records = saved.join(format!("records-{id}"));
        if saved_records.exists() {
            let records = cluster.records_dir(id);
            std::fs::remove_dir_all(&records).unwrap();
            std::fs::create_dir(&records).unwrap();
            let venue = format!("{:032x}", u128::from_be_bytes(cluster.config().id));
            copy(&saved_records, &records.join(venue));
        }
    }
    cluster
}

async fn cash(client: &Client) -> Atoms {
    let Reply::Program(info) = client.query(Query::Program(LENDER)).await.unwrap().1 else {
        panic!()
    };
    info.cash
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_cluster_of_the_first_release_opens_whole_and_activates_the_newest_rules() {
    opens_whole_and_activates(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_cluster_of_the_second_release_opens_whole_and_activates_the_newest_rules() {
    opens_whole_and_activates(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_cluster_of_the_third_release_opens_whole_with_a_levy_open() {
    opens_whole_and_activates(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_cluster_of_the_fourth_release_opens_whole_with_a_deficit_open() {
    opens_whole_and_activates(4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_cluster_of_the_fifth_release_opens_whole_with_a_deficit_open() {
    opens_whole_and_activates(5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_cluster_of_the_sixth_release_opens_whole_with_a_deficit_open() {
    opens_whole_and_activates(6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_cluster_of_the_seventh_release_opens_whole_with_a_deficit_open() {
    opens_whole_and_activates(7).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_order_records_of_the_seventh_release_stay_and_go_on_without_a_gap() {
    let (dir, saved) = (tempfile::tempdir().unwrap(), Path::new(SAVED).join("7"));
    let mut cluster = stopped_cluster(&saved, dir.path()).await;
    let place = dir.path().join("orders");
    let store = place.join(format!("{:032x}", u128::from_be_bytes(cluster.config().id)));
    std::fs::create_dir(&place).unwrap();
    copy(&saved.join("orders"), &store);
    let flag = format!("--order-records={}", place.display());
    for id in (1..=5).map(NodeId) {
        cluster.start_with(NodeName::Replica(id), &[&flag]).unwrap();
    }
    let file =
        |first: u64| format!("orders/history-0/000000/{first:012}-{:012}.parquet", first + 99);
    let have_next =
        async || [101, 201].iter().all(|it| store.join(file(*it)).exists()).then_some(());
    until("the next two files", have_next).await;
    let [kept, first] = [&store, &saved.join("orders")].map(|it| std::fs::read(it.join(file(1))));
    assert!(kept.unwrap() == first.unwrap(), "the release's file has changed");
    for status in cluster.statuses().await {
        let alarms = status.alarms;
        assert!(alarms.iter().all(|it| !it.name.starts_with("order_records")), "{alarms:?}");
    }
}

async fn opens_whole_and_activates(release: u32) {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = stopped_cluster(format!("{SAVED}/{release}").as_ref(), dir.path()).await;
    for id in 1..=5 {
        let data = cluster.data_dir(NodeId(id));
        assert_eq!(
            kestrel(&["verify", data.to_str().unwrap()]).await.unwrap(),
            saved_hashes(release, id)
        );
        cluster.restart(NodeName::Replica(NodeId(id))).unwrap();
    }
    (1..=2).for_each(|id| cluster.restart(NodeName::Gateway(id)).unwrap());
    let file = cluster.config().path();
    let run = async |line: &str| {
        let cluster = ["--cluster", file.to_str().unwrap()];
        kestrel(&line.split(' ').chain(cluster).collect::<Vec<_>>()).await.unwrap()
    };
    run("cluster wait --at-most 120").await;
    let saved: String = (1..=5).map(|id| saved_hashes(release, id)).collect();
    let last = saved.lines().map(|line| line.split(' ').nth(1).unwrap().parse().unwrap()).max();
    for (boundary, hash) in cluster.statuses().await.iter().flat_map(|it| &it.hashes) {
        let line = format!("boundary {boundary} {:032x}", hash.0);
        assert!(Some(boundary.0) > last || saved.contains(&line), "{line}");
    }

    let key = KeyFile::load(&cluster.config().account_key(AccountId(5))).unwrap();
    let client = connect(cluster.config(), &key).await;
    let supplied = |calls: i128| Atoms(calls * 100_000_000);
    until("the queued calls", async || (cash(&client).await == supplied(3)).then_some(())).await;
    let waiting = format!("rules {} are waiting for `kestrel cluster activate`", Rules::NEWEST);
    assert!(run("status").await.contains(&waiting));
    let operator = KeyFile::load(&cluster.config().operator_key()).unwrap();
    let operator = connect(cluster.config(), &operator).await;
    // Under rules 3 its gain of 2,000,000 has paid what the fund could not, and under rules 4 that
    // waits for the market to open. An activation changes nothing of either.
    let check_levy = async || {
        if release >= 3 {
            let equity = Atoms(if release == 3 { 2_600_000_000_000 } else { 3_000_000_000_000 });
            assert_eq!(operator.account(LEVIED).await.unwrap().equity, equity);
        }
    };
    check_levy().await;
    let funds = Funds::Withdraw(Atoms(1));
    let withdrawal = Op::Move(Movement { reference: "a".parse().unwrap(), funds }.into());
    let is_served = Rules(release) >= Rules::OLDEST_SERVED;
    let refused = (!is_served).then_some(ClientError::Refused(Refusal::RulesNotActive));
    assert_eq!(client.run(withdrawal.clone()).await.err(), refused);
    let readiness = format!("http://{}/readyz", cluster.config().gateway(1).unwrap().http);
    let says = async |words| {
        let said = reqwest::get(&readiness).await.unwrap().text().await.unwrap();
        said.contains(words).then_some(())
    };
    let expected = if is_served { "ready" } else { "take no requests" };
    until("/readyz to say whether requests are taken", async || says(expected).await).await;

    // These venues pay funding each second, which rules 5 turn into an hourly rate.
    if release < 5 {
        let activate = ["cluster", "activate", "--cluster", file.to_str().unwrap()];
        let said = kestrel(&activate).await.unwrap_err();
        assert!(said.contains("funding is paid every 1000 ms"), "{said}");
        assert_eq!(client.rules().await, Ok(Rules(release)));
        run("cluster activate --accept-changes").await;
    }
    run("cluster activate").await;
    client.run(withdrawal).await.unwrap();
    until("/readyz to say that they are", async || says("ready").await).await;
    let call = r#"program call 13 --example lender --spend 100 {"supply":{"amount":100000000}}"#;
    run(&format!("{call} --key {}", cluster.config().account_key(key.account).display())).await;
    assert_eq!(cash(&client).await, supplied(4));
    check_levy().await;
    let own = format!("--key {}", cluster.config().account_key(key.account).display());
    let deposits = run(&format!("records show --kind deposit {own}")).await;
    assert!(deposits.contains("deposit"), "what the release archived is in the records");
    let actions = run(&format!(
        "records show 0 --kind action --key {}",
        cluster.config().operator_key().display()
    ))
    .await;
    assert!(
        actions.contains(&format!("rules {}, with voters [1, 2, 3, 4, 5]", Rules::NEWEST)),
        "{actions}"
    );
    let statement = run(&format!("statement --json {own}")).await;
    let closing = format!("\"equity\":\"{}\"", client.account(key.account).await.unwrap().equity);
    assert!(statement.lines().last().unwrap().contains(&closing), "{statement}");
    let after = client.query(Query::Venue).await.unwrap().0.id.number;
    let agreed = cluster.wait_for("five hashes of a later boundary", PATIENCE, |statuses| {
        let later = |it: &node_wire::ReplicaStatus| {
            it.hashes.iter().find(|(boundary, _)| boundary.block() > after).copied()
        };
        statuses.iter().map(later).collect::<Option<Vec<_>>>().filter(|all| all.len() == 5)
    });
    let agreed = agreed.await.unwrap();
    assert!(agreed.iter().all(|it| *it == agreed[0]), "{agreed:?}");
    for id in (1..=5).map(NodeId) {
        cluster.kill(NodeName::Replica(id));
        Witness::for_folder(&cluster.data_dir(id)).unwrap().forget().unwrap();
    }
    kestrel(&["verify", cluster.data_dir(NodeId(1)).to_str().unwrap()]).await.unwrap();
}
