//! A restore abandons what came later, and does no other harm.

use super::*;
use kestrel_http::Wallet;
use serde_json::{Value, json};

impl Site {
    /// The first event of its answer, or nothing if the key cannot get one.
    pub(super) async fn attempt(&self, key: &KeyFile, op: Op) -> Option<Event> {
        let options = kestrel_client::Options { timeout: PATIENCE, ..Default::default() };
        let client = Client::connect_with(self.venue.cluster.config(), Some(key), options).await;
        let answer = match client {
            Ok(client) => insist(&client, vec![op]).await,
            Err(error) => Err(error.downcast().unwrap()),
        };
        match answer {
            Ok(ack) => Some(ack.update.events[0].clone()),
            Err(ClientError::Ended(_) | ClientError::Refused(Refusal::NoKey)) => None,
            Err(error) => panic!("that says nothing about the key: {error}"),
        }
    }

    /// Only a key that may withdraw gets as far as the hold.
    pub(super) async fn is_let_in(&self, key: &KeyFile, op: Op) -> bool {
        match self.attempt(key, op).await {
            Some(Event::Rejected { reason, .. }) => reason == Reject::WithdrawalsHeld,
            answer => answer.is_some(),
        }
    }

    /// The heir takes the place of a key.
    pub(super) async fn replace_key(&self, old: &KeyFile, role: Role) -> KeyFile {
        let heir = KeyFile::generate(old.account);
        let add = Op::AddKey(KeyGrant { key: heir.public(), role }.into());
        assert!(self.is_let_in(old, add).await);
        let id = self.user(old).await.client.key().unwrap().id;
        assert!(self.is_let_in(&heir, Op::RevokeKey(id)).await);
        heir
    }

    pub(super) async fn await_records(&mut self, id: u64) {
        let block = self.next_boundary(id).await.block();
        let (folder, venue) =
            (self.venue.cluster.records_dir(NodeId(id)), self.venue.cluster.config().id);
        let place = kestrel_records::Location::Folder(folder);
        let store = kestrel_records::Store::new(&place, &hex::encode(venue)).unwrap();
        let wanted = BlockId { number: block, lane: Lane::Fast };
        until("the records", async || {
            let records = kestrel_records::Records::of_latest_history(store.clone());
            records.ok().filter(|it| it.covered().contains(&wanted))
        })
        .await;
    }
}

fn open(key: &KeyFile) -> Op {
    admin(Admin::OpenAccount { owners: vec![key.public()], deposit: Atoms::ZERO })
}

/// Only one replica knows what came later: from its records, or from its old folder.
async fn keeps_revocations_and_numbers(from_records: bool) {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    let mut config = site.venue.cluster.config().clone();
    let (old_operator, customer) =
        (KeyFile::load(&config.operator_key()).unwrap(), KeyFile::generate(AccountId(3)));
    assert_eq!(
        site.attempt(&old_operator, open(&customer)).await,
        Some(Event::AccountOpened(AccountId(3)))
    );
    let heir = site.replace_key(&site.keys[0], Role::Owner).await;
    let operator = site.replace_key(&old_operator, Role::Operator).await;
    match from_records {
        true => site.await_records(2).await,
        false => drop(site.next_boundary(2).await),
    }
    site.shelve(&ALL, "old");
    for id in ALL.into_iter().filter(|id| *id != 2 || !from_records) {
        _ = std::fs::remove_dir_all(site.venue.cluster.records_dir(NodeId(id)));
    }
    let old_folder = site.path("old-2");
    let flags = if from_records { vec![] } else { vec!["--abandoned", text(&old_folder)] };
    let refusal = site.restore_to(2, &site.data(2), "backup", &flags).await.unwrap_err();
    assert_says(refusal, "the cluster file names no new one");

    let PublicKey::Ed25519(public) = operator.public() else { panic!() };
    config.operators = Some(vec![kestrel_net::OperatorKey(public)]);
    config.save().unwrap();
    let said = site.restore_to(2, &site.data(2), "backup", &flags).await.unwrap();
    assert_says(&said, "account 1 has no owner left");
    assert_says(&said, "accounts 3 to 3");
    let said = site.restore_to(1, &site.data(1), "backup", &[]).await.unwrap();
    assert_says(said, "nothing here tells of the blocks after");
    site.start(&[1, 2]);
    site.restore(&[3, 4, 5], "backup", &[]).await;
    site.serving(&ALL).await;

    let (newcomer, withdraw) = (KeyFile::generate(AccountId(4)), || Op::Withdraw(Atoms(1).into()));
    assert!(!site.is_let_in(&old_operator, open(&newcomer)).await);
    assert!(!site.is_let_in(&site.keys[0], withdraw()).await);
    assert_eq!(
        site.attempt(&operator, open(&newcomer)).await,
        Some(Event::AccountOpened(Generation(1).account(4)))
    );
    let grant =
        |key: &KeyFile| admin(Admin::GrantOwner { account: key.account, key: key.public() });
    assert!(!site.is_let_in(&operator, grant(&KeyFile::generate(AccountId(2)))).await);
    assert!(
        site.is_let_in(&operator, grant(&heir)).await
            && site.is_let_in(&operator, grant(&customer)).await
    );
    assert!(site.is_let_in(&heir, withdraw()).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_that_the_records_know_as_revoked_stay_so_and_no_account_number_is_given_out_twice() {
    keeps_revocations_and_numbers(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn revocations_that_moved_to_a_cheaper_store_stay_too() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    let (own, cheaper) = (site.venue.cluster.records_dir(NodeId(2)), site.path("cheaper"));
    site.replace_key(&site.keys[0], Role::Owner).await;
    site.await_records(2).await;
    site.start_with(&[2], &["--cold-records", text(&cheaper), "--cold-after", "0"]);
    let is_gone = async || (!has_tables(&own) && has_tables(&cheaper)).then_some(());
    until("the records to move", is_gone).await;
    site.shelve(&ALL, "old");
    let said = site.restore_to(2, &site.data(2), "backup", &[]).await.unwrap();
    assert_says(said, "key 0 of account 1 was revoked later");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_knows_the_cheaper_store_that_outlives_its_replicas_disk() {
    let mut site = Site::open().await;
    let (own, cheaper) = (site.venue.cluster.records_dir(NodeId(2)), site.path("cheaper"));
    site.start_with(&[2], &["--cold-records", text(&cheaper)]);
    site.serving(&[2]).await;
    site.back_up_running(2, "backup").await;
    site.replace_key(&site.keys[0], Role::Owner).await;
    site.await_records(2).await;
    site.start_with(&[2], &["--cold-records", text(&cheaper), "--cold-after", "0"]);
    until("the records to move", async || (!has_tables(&own)).then_some(())).await;
    site.shelve(&ALL, "old");
    std::fs::remove_dir_all(own).unwrap();
    let said = site.restore_to(2, &site.data(2), "backup", &[]).await.unwrap();
    assert_says(said, "key 0 of account 1 was revoked later");
}

pub(super) fn has_tables(folder: &std::path::Path) -> bool {
    let mut paths = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    paths.any(|path| path.extension().is_some_and(|it| it == "parquet") || has_tables(&path))
}

#[tokio::test(flavor = "multi_thread")]
async fn an_abandoned_folder_tells_of_what_had_yet_to_be_recorded() {
    keeps_revocations_and_numbers(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_console_shows_a_markets_trades_from_before_and_after_a_restore() {
    let mut site = Site::open().await;
    site.trade(&[9]).await;
    site.back_up_running(1, "backup").await;
    site.shelve(&ALL, "old");
    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;
    site.trade(&[5]).await;
    let url = format!("http://{}/console/markets/0", site.venue.cluster.config().gateways[0].http);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let shows_both = async || {
        let view: Value = http.get(&url).send().await.ok()?.json().await.ok()?;
        (view["trades"][0][1]["lots"] == 5 && view["trades"][1][1]["lots"] == 9).then_some(())
    };
    until("the console to show both trades", shows_both).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_the_cluster_had_replaced_runs_under_new_numbers() {
    let mut site = Site::open().await;
    let (seller, buyer) = tokio::join!(site.user(&site.keys[0]), site.user(&site.keys[1]));
    seller.run(vec![place(1, Side::Sell, MARK, 20)]).await;
    let leader = site.venue.cluster.leader().await.unwrap().0;
    site.next_boundary(leader).await;
    site.kill(&ALL);
    drop((seller, buyer));

    // The leader had logged a block more, which reached nobody.
    let folder = site.data(leader);
    let disk = std::sync::Arc::new(kestrel_disk::RealDisk::new(&folder).unwrap());
    let (witness, options) = (
        kestrel_log::Witness::for_folder(&folder).unwrap(),
        kestrel_log::Options::new(NodeId(leader), 1),
    );
    let (mut log, found) = kestrel_log::Log::open(disk, witness, options).unwrap();
    let mut end = found.base.clone();
    found.entries.iter().for_each(|entry| end.advance(entry));
    let id = RequestId { key: KeyId(0), session: SessionId::at(now(), 0), seq: 1 };
    let ops = [place(3, Side::Buy, MARK, 3)].into();
    let requests = [Request { account: AccountId(2), id, expires: None, ops }].iter().collect();
    let seal = end.cursor.settling.map(|(boundary, calls)| Entry::Seal { boundary, calls });
    let close = Entry::Close { block: BlockNumber(end.cursor.block.0 + 1), time: end.cursor.time };
    let entries = (end.index + 1..).zip(seal.into_iter().chain([Entry::Requests(requests), close]));
    let entries = entries.map(|(index, it)| kestrel_log::LogEntry {
        index,
        term: end.term,
        body: kestrel_log::Body::Venue(it),
    });
    log.write(&[kestrel_log::Write {
        entries: entries.collect(),
        state: found.state,
        ..Default::default()
    }])
    .unwrap();

    let others = Vec::from_iter(ALL.into_iter().filter(|id| *id != leader));
    site.start(&others);
    site.serving(&others).await;
    site.user(&site.keys[1]).await.run(vec![place(5, Side::Buy, MARK, 5)]).await;
    assert_eq!(site.trades_after(0).await.unwrap(), [(1, 5)]);
    site.shelve(&ALL, "old");
    site.back_up(&site.path(&format!("old-{leader}")), "backup", &["--partial"]).await.unwrap();
    site.restore(&ALL, "backup", &["--partial"]).await;
    site.serving(&ALL).await;
    assert_eq!(site.sizes_after(0).await, [3]);
    assert_eq!(site.trades_after(1).await, Err(ABANDONED));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_from_a_fast_clock_does_not_run_again() {
    let mut site = Site::open().await;
    let wallet = Wallet::generate();
    site.grant(&wallet, 1).await;
    site.back_up_running(1, "backup").await;
    let noop = |ahead_ms: u64| wallet.sign(json!({"type": "noop"}), now().0 + ahead_ms);
    let body = noop(3_600_000);
    assert_eq!(site.post(0, "exchange", &body).await.unwrap().1["status"], "ok");

    site.shelve(&ALL, "old");
    site.lose_records();
    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;
    site.trade(&[1]).await;
    assert_says(site.post(0, "exchange", &body).await.unwrap().1, "before the venue was restored");
    assert_eq!(site.post(0, "exchange", &noop(0)).await.unwrap().1["status"], "ok");
}
