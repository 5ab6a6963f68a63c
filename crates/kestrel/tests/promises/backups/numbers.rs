//! No number passes from one holder to another in a restore, and no key's fate follows its number.

use super::*;

/// Has a stopped leader's log go on with requests and then up to a block, as if those had reached nobody.
pub(super) fn log_alone((folder, id): (&Path, u64), requests: &[Request], last: BlockNumber) {
    use kestrel_log::*;
    let disk = std::sync::Arc::new(kestrel_disk::RealDisk::new(folder).unwrap());
    let witness = Witness::for_folder(folder).unwrap();
    let (mut log, found) = Log::open(disk, witness, Options::new(NodeId(id), 1)).unwrap();
    let (mut at, mut entries) = (found.base, Vec::new());
    found.entries.iter().for_each(|it| at.advance(it));
    let mut requests = Some(requests.iter().collect());
    while requests.is_some() || at.cursor.block < last {
        let Cursor { block, time, settling, .. } = at.cursor;
        let entry = match (settling, requests.take_if(|_| settling.is_none())) {
            (Some((boundary, calls)), _) => Entry::Seal { boundary, calls },
            (_, Some(requests)) => Entry::Requests(requests),
            _ => Entry::Close { block: BlockNumber(block.0 + 1), time: time + Millis(BLOCK_MS) },
        };
        let entry = LogEntry { index: at.index + 1, term: at.term, body: Body::Venue(entry) };
        at.advance(&entry);
        entries.push(entry);
    }
    log.write(&[Write { entries, state: found.state, ..Write::default() }]).unwrap();
}

fn open(key: &KeyFile) -> Op {
    admin(Admin::OpenAccount { owners: vec![key.public()], deposit: Atoms(5) })
}

fn add(key: &KeyFile) -> Op {
    Op::AddKey(KeyGrant { key: key.public(), role: Role::Owner }.into())
}

fn list(name: &str) -> Op {
    let terms = MarketTerms::default();
    let spec = MarketSpec { name: name.into(), tick_value: 1, lot_decimals: 0, terms };
    admin(Admin::ListMarket { spec, mark: Ticks(100) })
}

fn withdraw() -> Op {
    Op::Withdraw(Atoms(1).into())
}

/// The leader alone logs an opening, a listing and a key. Its successor gives all three numbers to others.
async fn replaced_entries_take_no_numbers(from_records: bool) {
    let mut site = Site::open().await;
    let leader = site.venue.cluster.leader().await.unwrap().0;
    let others = Vec::from_iter(ALL.into_iter().filter(|id| *id != leader));
    site.next_boundary(leader).await;
    site.kill(&[leader]);
    let [stranger, customer, stray, bot] = [3, 3, 1, 1].map(|id| KeyFile::generate(AccountId(id)));
    let request = |(seq, (account, op))| {
        let id = RequestId { key: KeyId(0), session: SessionId::at(now(), 0), seq };
        Request { account: AccountId(account), id, expires: None, ops: [op].into() }
    };
    let alone = [(0, open(&stranger)), (0, list("SOL")), (1, add(&stray))];
    let alone = Vec::from_iter((1..).zip(alone).map(request));
    log_alone((&site.data(leader), leader), &alone, BlockNumber(0));
    site.back_up(&site.data(leader), "backup", &[]).await.unwrap();

    site.serving(&others).await;
    site.venue.operator.run(vec![open(&customer), list("ETH")]).await;
    assert!(site.is_let_in(&site.keys[0], add(&bot)).await);
    match from_records {
        true => site.await_records(others[0]).await,
        false => drop(site.next_boundary(others[0]).await),
    }
    site.shelve(&ALL, "old");
    for id in ALL.into_iter().filter(|_| !from_records) {
        _ = std::fs::remove_dir_all(site.venue.cluster.records_dir(NodeId(id)));
    }
    let old = site.path(&format!("old-{}", others[0]));
    let flags = if from_records { vec![] } else { vec!["--abandoned", text(&old)] };
    let said = site.restore_to(others[0], &site.data(others[0]), "backup", &flags).await.unwrap();
    site.start(&others[..1]);
    site.restore(&[&others[1..], &[leader]].concat(), "backup", &[]).await;
    site.serving(&ALL).await;

    assert!(!site.is_let_in(&stranger, withdraw()).await);
    assert_eq!(site.guest().await.markets().await.unwrap()[1].spec.name, "ABANDONED-1");
    assert_eq!(site.attempt(&site.keys[0], add(&stray)).await, Some(Event::KeyAdded(KeyId(2))));
    let opened = site.attempt(&site.operator(), open(&stranger)).await;
    assert_eq!(opened, Some(Event::AccountOpened(AccountId(4))));
    assert_eq!(said.matches("is left out").count(), 3, "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposed_leaders_last_entries_take_no_number_that_the_records_give_to_another() {
    replaced_entries_take_no_numbers(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposed_leaders_last_entries_take_no_number_that_a_folder_gives_to_another() {
    replaced_entries_take_no_numbers(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn last_entries_that_the_venue_kept_keep_their_numbers() {
    let mut site = Site::open().await;
    let follower = 1 + u64::from(site.venue.cluster.leader().await.unwrap() == NodeId(1));
    let before = site.next_boundary(follower).await;
    let [customer, later, bot] = [3, 4, 1].map(|id| KeyFile::generate(AccountId(id)));
    site.venue.operator.run(vec![open(&customer), list("ETH")]).await;
    assert!(site.is_let_in(&site.keys[0], add(&bot)).await);
    site.next_boundary(follower).await;
    site.kill(&[follower]);
    site.venue.operator.run(vec![open(&later), list("SOL")]).await;
    site.await_records(5).await;
    site.shelve(&ALL, "old");

    // The same entries, in a folder that never heard of their commit.
    let (old, disk) = (site.path(&format!("old-{follower}")), std::sync::Arc::new);
    let options = kestrel_log::Options::new(NodeId(follower), 1);
    let witness = kestrel_log::Witness::for_folder(&old).unwrap();
    let disk = disk(kestrel_disk::RealDisk::new(&old).unwrap());
    let (mut log, mut found) = kestrel_log::Log::open(disk, witness, options).unwrap();
    let closes = |it: &&kestrel_log::LogEntry| matches!(it.body, kestrel_log::Body::Venue(Entry::Close { block, .. }) if block == before.block());
    found.state.commit = found.entries.iter().find(closes).map_or(0, |it| it.index);
    log.write(&[kestrel_log::Write { state: found.state, ..Default::default() }]).unwrap();
    site.back_up(&old, "backup", &[]).await.unwrap();

    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;
    assert!(site.is_let_in(&customer, withdraw()).await && site.is_let_in(&bot, withdraw()).await);
    assert_eq!(site.guest().await.markets().await.unwrap()[1].spec.name, "ETH");
}

/// Two backups, between which one account is opened and another gains a key.
async fn backed_up_twice(late_keys: [&KeyFile; 2]) -> Site {
    let mut site = Site::open().await;
    site.back_up_running(1, "early").await;
    site.venue.operator.run(vec![open(late_keys[0])]).await;
    assert!(site.is_let_in(&site.keys[0], add(late_keys[1])).await);
    site.back_up_running(1, "late").await;
    site
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_in_a_sibling_history_follows_the_key_and_not_its_number() {
    let [customer, bot, granted] = [3, 1, 3].map(|id| KeyFile::generate(AccountId(id)));
    let mut site = backed_up_twice([&customer, &bot]).await;
    site.await_records(1).await;
    site.shelve(&ALL, "old");
    site.restore(&ALL, "early", &[]).await;
    site.serving(&ALL).await;
    // One gets the customer's key's number, and the other a new one.
    let grant = admin(Admin::GrantOwner { account: granted.account, key: granted.public() });
    assert!(site.is_let_in(&site.operator(), grant).await);
    site.replace_key(&granted, Role::Owner).await;
    assert_eq!(site.attempt(&site.keys[0], add(&bot)).await, Some(Event::KeyAdded(KeyId(2))));
    assert!(site.is_let_in(&site.keys[0], Op::RevokeKey(KeyId(2))).await);
    site.await_a_restored_historys_records().await;
    site.await_records(1).await;
    site.shelve(&ALL, "sibling");

    site.restore(&ALL, "late", &[]).await;
    site.serving(&ALL).await;
    let are_let_in =
        (site.is_let_in(&customer, withdraw()).await, site.is_let_in(&bot, withdraw()).await);
    assert_eq!(are_let_in, (true, false));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_passes_on_the_revocation_of_a_key_that_its_backup_never_had() {
    let [customer, bot] = [3, 1].map(|id| KeyFile::generate(AccountId(id)));
    let mut site = backed_up_twice([&customer, &bot]).await;
    assert!(site.is_let_in(&site.keys[0], Op::RevokeKey(KeyId(1))).await);
    site.next_boundary(1).await;
    for (shelf, backup) in [("old", "early"), ("sibling", "late")] {
        site.shelve(&ALL, shelf);
        for id in ALL {
            _ = std::fs::remove_dir_all(site.venue.cluster.records_dir(NodeId(id)));
        }
        let old = site.path(&format!("{shelf}-1"));
        site.restore(&ALL, backup, &["--abandoned", text(&old)]).await;
        site.serving(&ALL).await;
        site.next_boundary(1).await;
    }
    assert!(!site.is_let_in(&bot, withdraw()).await);
}
