//! Rolling upgrades, rollbacks and activations. `--rules` makes this binary stand in for an older
//! one; `scripts/upgrade/run` does the same with builds that really differ.

use crate::traffic::*;
use crate::user::{connect, until};
use crate::venue::*;
use kestrel_check::Record;
use kestrel_examples::probe;
use kestrel_local::Options;
use kestrel_net::{KeyFile, NodeName};
use kestrel_types::*;

const OLD: &str = "--rules=7";

fn new() -> String {
    format!("--rules={}", Rules::NEWEST)
}

async fn old_venue(observers: u64) -> Venue {
    venue_under(Rules::OLDEST_SERVED.0, observers).await
}

async fn venue_under(rules: u32, observers: u64) -> Venue {
    let mut options = Options::new(env!("CARGO_BIN_EXE_kestrel")).allowing_faults().under(rules);
    options.observers = observers;
    let venue = Venue::open_with(&[RICH; 2], options).await;
    venue.history.add(Record::Rules { since: Boundary(0), rules: Rules(rules) });
    venue
}

impl Venue {
    pub async fn command(&self, line: &str) -> Result<String, String> {
        let file = self.cluster.config().path();
        let cluster = ["--cluster", file.to_str().unwrap()];
        kestrel(&line.split(' ').chain(cluster).collect::<Vec<_>>()).await
    }

    /// Stops a node and starts it again, as the runbook says.
    async fn roll(&mut self, node: NodeName, flags: &[&str]) {
        tokio::task::block_in_place(|| self.cluster.stop(node)).unwrap();
        self.cluster.start_with(node, flags).unwrap();
        self.command("cluster wait").await.unwrap();
    }

    async fn upgrade(&mut self, id: u64) {
        self.roll(NodeName::Replica(NodeId(id)), &[&new()]).await;
    }

    async fn activate(&self) {
        let said = self.command("cluster activate --accept-changes --json").await.unwrap();
        let said: serde_json::Value = serde_json::from_str(&said).unwrap();
        assert_eq!(said["rules"], Rules::NEWEST.0);
        let since = Boundary(said["since"].as_u64().unwrap());
        self.history.add(Record::Rules { since, rules: Rules::NEWEST });
    }

    /// Waits until a node stops by itself, and checks that it says why.
    async fn assert_stops_for_want_of_rules(&mut self) {
        let last_words = until("it to stop", async || self.cluster.check_alive().err()).await;
        let why = "have been activated, but this build supports only rules up to 7";
        assert!(last_words.to_string().contains(why), "{last_words}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_activation_by_a_key_that_the_cluster_file_lacks_is_refused_and_not_in_doubt() {
    let mut venue = old_venue(0).await;
    let key = KeyFile::generate(AccountId::VENUE);
    let path = venue.cluster.config().keys_dir().join("unlisted.key");
    key.save(&path).unwrap();
    let grant = KeyGrant { key: key.public(), role: Role::Operator };
    venue.operator.run(vec![Op::AddKey(grant.into())]).await;
    for id in 1..=5 {
        venue.upgrade(id).await;
    }
    let line = format!("cluster activate --timeout 3 --key {}", path.display());
    let said = venue.command(&line).await.unwrap_err();
    assert!(said.contains("nothing was activated") && said.contains("`operators`"), "{said}");
    assert!(!said.contains("again"), "{said}");
    assert_eq!(venue.operator.client.rules().await, Ok(Rules::OLDEST_SERVED));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_rolls_forward_and_back_and_is_activated_with_nothing_refused() {
    let mut venue = old_venue(0).await;
    let (program, traffic) = (venue.deploy_probe().await, Traffic::start(&venue));
    for id in 1..=5 {
        venue.upgrade(id).await;
    }
    for id in [1, 2] {
        venue.roll(NodeName::Gateway(id), &[]).await;
    }
    let status = venue.command("status").await.unwrap();
    assert!(status.contains("are waiting for `kestrel cluster activate`"), "{status}");

    let leader = venue.replicas().await[0];
    venue.roll(NodeName::Replica(leader), &[OLD]).await;
    assert!(venue.log_of(leader).contains("handing over"));
    let refusal = venue.command("cluster activate").await.unwrap_err();
    assert!(refusal.contains(&format!("not supported by replica-{leader}")), "{refusal}");
    venue.upgrade(leader.0).await;

    // Calls are queued at every boundary, so some wait across the activation.
    let (trader, call) = (venue.traders[0].clone(), probe::call(program, &[], Grant::default()));
    let calls = (0..30).map(async |at| {
        tokio::time::sleep(std::time::Duration::from_millis(at * 100)).await;
        assert!(trader.call(call.clone()).await.outcome.is_ok());
    });
    tokio::join!(futures_util::future::join_all(calls), venue.activate());
    assert_eq!(traffic.stop().await, 0);

    venue.cluster.start_with(NodeName::Replica(leader), &[OLD]).unwrap();
    venue.assert_stops_for_want_of_rules().await;
    venue.cluster.start_with(NodeName::Replica(leader), &[&new()]).unwrap();
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_observer_does_not_hold_an_activation_back_but_stops_at_it() {
    let mut venue = old_venue(1).await;
    venue.command("cluster add-observer 6").await.unwrap();
    for id in 1..=5 {
        venue.upgrade(id).await;
    }
    venue.activate().await;
    venue.assert_stops_for_want_of_rules().await;

    // With an empty folder it can hear of the rules only from its peers.
    venue.cluster.wipe(NodeId(6)).unwrap();
    venue.cluster.restart(NodeName::Replica(NodeId(6))).unwrap();
    venue.assert_stops_for_want_of_rules().await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_custody_feed_says_that_it_lacks_the_movements_from_before_its_rules() {
    let notes = async |venue: &Venue| {
        let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
        command.args(["records", "custody", "--cluster"]).arg(venue.cluster.config().path());
        let output = command.output().await.unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    assert_eq!(notes(&Venue::open(&[RICH]).await).await, (true, String::new()));
    let mut venue = venue_under(1, 0).await;
    let (passes, said) = notes(&venue).await;
    assert!(!passes && said.contains("begins with rules 3"), "{said}");
    for id in 1..=5 {
        venue.upgrade(id).await;
    }
    venue.activate().await;
    let (passes, said) = notes(&venue).await;
    assert!(passes && said.contains("may lack the movements before"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_activation_that_skips_a_release_first_lists_the_customers_whom_that_affects() {
    let mut venue = venue_under(5, 0).await;
    let trader = venue.traders[0].clone();
    let amount = Atoms(RICH.0 / 2);
    let funds = Funds::SubAccountTransfer { sub_account: AccountId(3), amount };
    let transfer = Op::Move(Movement { reference: "a".parse().unwrap(), funds }.into());
    let mut key = KeyFile::generate(trader.account);
    trader.run(vec![Op::AddKey(KeyGrant { key: key.public(), role: Role::Owner }.into())]).await;
    venue.traders[1].run(vec![place(1, Side::Sell, MARK, 120)]).await;
    trader
        .run(vec![Op::OpenSubAccount("desk".into()), transfer, place(1, Side::Buy, MARK, 60)])
        .await;
    key.account = AccountId(3);
    let desk = connect(venue.cluster.config(), &key).await;
    desk.run(place(1, Side::Buy, MARK, 60)).await.unwrap();
    for line in ["admin terms 0 --position-max 0.1", "admin limits --account 2 --ops-per-block 7"] {
        venue.command(line).await.unwrap();
    }
    for id in 1..=5 {
        venue.upgrade(id).await;
    }
    let said = venue.command("cluster activate").await.unwrap_err();
    assert!(said.contains("account 1 and its sub-accounts together pass the cap"), "{said}");
    assert!(said.contains("account 2 may send 7 operations a block"), "{said}");
    assert_eq!(venue.operator.client.rules().await, Ok(Rules(5)));
    venue.activate().await;
}
