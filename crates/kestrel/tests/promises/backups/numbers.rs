//! No number passes from one holder to another in a restore, and no key's fate follows its number.

use super::*;
use kestrel_examples::probe;

/// Has a stopped leader's log go on with requests and then up to a block, as if those had reached nobody.
pub(super) fn log_alone((folder, id): (&Path, u64), requests: &[Request], last: BlockNumber) {
    use kestrel_log::*;
    let disk = std::sync::Arc::new(kestrel_disk::RealDisk::new(folder).unwrap());
    let witness = Witness::for_folder(folder).unwrap();
    let (mut log, found) = Log::open(disk, witness, Options::new(NodeId(id), 1)).unwrap();
    let (mut at, mut entries) = (found.base, Vec::new());
    found.entries.iter().for_each(|it| at.advance(it));
    // A call goes on to be settled.
    let has_call = requests.iter().flat_map(|it| &it.ops).any(|op| matches!(op, Op::Call(_)));
    let last = if has_call { BlockNumber(at.cursor.block.0 + 21) } else { last };
    let mut requests = Some(requests.iter().collect());
    while requests.is_some() || at.cursor.block < last {
        let Cursor { block, time, settling, .. } = at.cursor;
        let entry = match (settling, requests.take_if(|_| settling.is_none())) {
            (Some((boundary, calls)), _) => {
                Entry::Seal { boundary, calls: calls.max(has_call.into()) }
            }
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

/// Has a stopped replica's folder forget that it heard of any commit after a boundary.
pub(super) fn forget_commits((folder, id): (&Path, u64), after: Boundary) {
    use kestrel_log::*;
    let disk = std::sync::Arc::new(kestrel_disk::RealDisk::new(folder).unwrap());
    let witness = Witness::for_folder(folder).unwrap();
    let (mut log, mut found) = Log::open(disk, witness, Options::new(NodeId(id), 1)).unwrap();
    let closes = |it: &&LogEntry| matches!(it.body, Body::Venue(Entry::Close { block, .. }) if block == after.block());
    found.state.commit = found.entries.iter().find(closes).map_or(0, |it| it.index);
    log.write(&[Write { state: found.state, ..Write::default() }]).unwrap();
}

fn request(account: u32, op: Op) -> Request {
    let id = RequestId { key: KeyId(0), session: SessionId::at(now(), 0), seq: 1 };
    Request { account: AccountId(account), id, expires: None, ops: [op].into() }
}

/// The leader alone logs a request, and is backed up. Gives it and the others, which go on.
async fn depose(site: &mut Site, alone: Request, sure: Option<Boundary>) -> (u64, Vec<u64>) {
    let leader = site.venue.cluster.leader().await.unwrap().0;
    let others = Vec::from_iter(ALL.into_iter().filter(|id| *id != leader));
    site.next_boundary(leader).await;
    // The others may have entries that it had yet to store. The made-up one must not have the index and term of any.
    site.kill(&ALL);
    let ends = ALL.map(|id| log_positions(&site.data(id)).unwrap()[1].index);
    while let [_, end] = log_positions(&site.data(leader)).unwrap()
        && ends.iter().any(|it| end.index < *it)
    {
        log_alone((&site.data(leader), leader), &[], BlockNumber(0));
    }
    log_alone((&site.data(leader), leader), &[alone], BlockNumber(0));
    sure.into_iter().for_each(|after| forget_commits((&site.data(leader), leader), after));
    site.back_up_out_of_reach(leader, "backup").await;
    site.start(&others);
    site.serving(&others).await;
    (leader, others)
}

/// Both openings name the same custodian first. The one before them was acknowledged.
async fn a_replaced_opening_takes_no_account(rules: Rules, from_records: bool) {
    // A checkpoint would vouch for the entries whose commit the folder is to forget.
    let mut options = kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel")).under(rules.0);
    options.replica_args.push("--checkpoint-every=100".into());
    let mut site = Site::with(options).await;
    let [early, stranger, customer, custodian] =
        [3, 4, 4, 4].map(|id| KeyFile::generate(AccountId(id)));
    let in_custody = |key: &KeyFile| {
        admin(Admin::OpenAccount {
            owners: vec![custodian.public(), key.public()],
            deposit: Atoms(5),
        })
    };
    let sure = site.next_boundary(1).await;
    site.venue.operator.run(vec![open(&early)]).await;
    let alone = request(0, in_custody(&stranger));
    let (_, others) = depose(&mut site, alone, from_records.then_some(sure)).await;
    site.venue.operator.run(vec![in_custody(&customer)]).await;
    match from_records {
        true => site.await_records(others[0]).await,
        false => drop(site.next_boundary(others[0]).await),
    }
    site.shelve(&ALL, "old");
    for id in ALL.into_iter().filter(|_| !from_records) {
        _ = std::fs::remove_dir_all(site.venue.cluster.records_dir(NodeId(id)));
    }
    let (id, old) = (others[0], site.path(&format!("old-{}", others[0])));
    let flags =
        if from_records { vec!["--accept-unknown"] } else { vec!["--abandoned", text(&old)] };
    let committed = site.restore_to(id, &site.data(id), "backup", &["--before-entry", "2"]).await;
    assert_says(committed.unwrap_err(), "entry 2 is not among its last");
    let said = site.restore_to(id, &site.data(id), "backup", &flags).await.unwrap();
    assert_says(said, "key 1 of account 4 was added by an entry that may not have been committed");
    site.start(&[id]);
    let rest = Vec::from_iter(ALL.into_iter().filter(|it| *it != id));
    site.restore(&rest, "backup", &["--accept-unknown"]).await;
    site.serving(&ALL).await;

    for key in [&stranger, &custodian] {
        assert!(!site.is_let_in(key, withdraw()).await);
    }
    // It keeps its number and its money either way, but its owner only if that is known.
    assert_eq!(site.is_let_in(&early, withdraw()).await, !from_records);
    let opened = site.attempt(&site.operator(), open(&stranger)).await;
    assert!(matches!(opened, Some(Event::AccountOpened(AccountId(5..)))), "{opened:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposed_leaders_last_entries_take_no_number_that_the_records_give_to_another() {
    a_replaced_opening_takes_no_account(Rules::NEWEST, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposed_leaders_last_entries_take_no_number_that_a_folder_gives_to_another() {
    a_replaced_opening_takes_no_account(Rules::NEWEST, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn under_rules_3_they_take_none_either() {
    a_replaced_opening_takes_no_account(Rules(3), true).await;
}

/// Gives what `restore` says, once the venue runs again.
async fn restore_after_a_rivals_request(
    site: &mut Site,
    alone: Request,
    rival: (&KeyFile, Op),
) -> String {
    let (leader, others) = depose(site, alone, None).await;
    assert!(site.is_let_in(rival.0, rival.1).await);
    site.await_records(others[0]).await;
    site.shelve(&ALL, "old");
    let said = site.restore_to(leader, &site.data(leader), "backup", &[]).await.unwrap();
    site.start(&[leader]);
    site.restore(&others, "backup", &[]).await;
    site.serving(&ALL).await;
    said
}

fn grant(key: &KeyFile) -> Op {
    admin(Admin::GrantOwner { account: key.account, key: key.public() })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_listing_takes_no_orders_that_were_meant_for_another_market() {
    let mut site = Site::open().await;
    let rival = (&site.operator(), list("ETH"));
    let said = restore_after_a_rivals_request(&mut site, request(0, list("SOL")), rival).await;
    assert_says(said, "market 1 was halted just now");
    assert_eq!(site.guest().await.markets().await.unwrap()[1].status, MarketStatus::Halted);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_deployment_cannot_run_with_anothers_deposit() {
    let (mut site, customer) = (Site::open().await, KeyFile::generate(AccountId(3)));
    let alone = request(1, Op::Call(probe::deploy(&[]).into()));
    let rival = (&site.operator(), open(&customer));
    assert_says(
        restore_after_a_rivals_request(&mut site, alone, rival).await,
        "program 3 was paused",
    );
    let call = probe::call(AccountId(3), &[], Grant::default());
    let receipt = site.user(&site.keys[0]).await.client.call(call).await.unwrap();
    assert_eq!(receipt.outcome, Err(Revert::Paused));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_key_has_no_rights_until_it_is_added_again() {
    let mut site = Site::open().await;
    let (owner, [stray, bot]) =
        (site.keys[0].clone(), [1, 1].map(|id| KeyFile::generate(AccountId(id))));
    let said =
        restore_after_a_rivals_request(&mut site, request(1, add(&stray)), (&owner, add(&bot)))
            .await;
    assert_says(said, "key 1 of account 1 was added by an entry");
    assert!(!site.is_let_in(&stray, withdraw()).await);
    assert_eq!(site.attempt(&owner, add(&stray)).await, Some(Event::KeyAdded(KeyId(65_538))));
    assert!(site.is_let_in(&stray, withdraw()).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_entries_of_the_best_trusted_disk_grant_no_right_either() {
    let mut site = Site::open().await;
    let [stranger, customer] = [3, 3].map(|id| KeyFile::generate(AccountId(id)));
    let (_, others) = depose(&mut site, request(0, open(&stranger)), None).await;
    site.venue.operator.run(vec![open(&customer)]).await;
    site.shelve(&others, "lost");
    site.start_with(&ALL, &["--trust-disk"]);
    site.serving(&ALL).await;
    assert!(!site.is_let_in(&stranger, withdraw()).await);
    assert!(site.is_let_in(&site.operator(), grant(&customer)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_restore_without_records_keeps_a_last_entry_for_its_owner() {
    let (mut site, customer) = (Site::open().await, KeyFile::generate(AccountId(3)));
    depose(&mut site, request(0, open(&customer)), None).await;
    for shelf in ["old", "first"] {
        site.shelve(&ALL, shelf);
        for id in ALL {
            _ = std::fs::remove_dir_all(site.venue.cluster.records_dir(NodeId(id)));
        }
        let old = site.path(&format!("{shelf}-1"));
        site.restore(&ALL, "backup", &["--abandoned", text(&old)]).await;
        site.serving(&ALL).await;
        assert!(site.is_let_in(&site.operator(), grant(&customer)).await);
        assert!(site.is_let_in(&customer, withdraw()).await);
        site.next_boundary(1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_last_entry_gives_nobody_the_account_of_a_history_that_began_earlier() {
    let mut site = Site::open().await;
    let [stranger, customer] = [3, 3].map(|id| KeyFile::generate(AccountId(id)));
    site.back_up_running(1, "early").await;
    for _ in 0..3 {
        site.next_boundary(1).await;
    }
    depose(&mut site, request(0, open(&stranger)), None).await;
    site.shelve(&ALL, "old");
    site.restore(&ALL, "early", &[]).await;
    site.serving(&ALL).await;
    let opened = site.attempt(&site.operator(), open(&customer)).await;
    let Some(Event::AccountOpened(account)) = opened else { panic!("{opened:?}") };
    site.await_a_restored_historys_records().await;
    site.await_records(1).await;
    site.shelve(&ALL, "sibling");

    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;
    assert!(!site.is_let_in(&stranger, withdraw()).await);
    assert!(
        !site.is_let_in(&site.operator(), admin(Admin::Deposit { account, amount: RICH })).await
    );
}

/// Each history dies before its records tell of anything.
async fn no_number_is_given_out_twice_although_nothing_tells_of_it(mut site: Site) {
    site.back_up_running(1, "backup").await;
    let mut given = Vec::new();
    for shelf in ["old", "first", "second", "third"] {
        let (key, operator) = (KeyFile::generate(AccountId(1)), site.operator());
        let mut drawn = vec![(&operator, open(&key)), (&operator, list("ETH"))];
        let rules = site.guest().await.query(Query::Rules).await.unwrap().1;
        drawn.extend((rules == Reply::Rules(Rules::NEWEST)).then(|| (&site.keys[0], add(&key))));
        for (sender, op) in drawn {
            let answer = site.attempt(sender, op).await.unwrap();
            assert!(
                !matches!(answer, Event::Rejected { .. }) && !given.contains(&answer),
                "{answer:?}"
            );
            given.push(answer);
        }
        site.shelve(&ALL, shelf);
        site.restore(&ALL, "backup", &["--accept-unknown"]).await;
        site.serving(&ALL).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_number_is_given_out_twice_without_a_later_folder() {
    no_number_is_given_out_twice_although_nothing_tells_of_it(Site::open().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn under_rules_4_no_account_or_market_number_is_either() {
    no_number_is_given_out_twice_although_nothing_tells_of_it(Site::under(4).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn last_entries_that_the_venue_kept_keep_their_numbers() {
    let mut site = Site::open().await;
    let follower = 1 + u64::from(site.venue.cluster.leader().await.unwrap() == NodeId(1));
    let before = site.next_boundary(follower).await;
    let [customer, later, bot, other] = [3, 5, 1, 2].map(|id| KeyFile::generate(AccountId(id)));
    site.venue.operator.run(vec![open(&customer), list("ETH")]).await;
    assert!(site.is_let_in(&site.keys[0], add(&bot)).await);
    site.user(&site.keys[0]).await.client.call(probe::deploy(&[])).await.unwrap().outcome.unwrap();
    // The account has that key already, so the request draws no number.
    let ops = vec![Op::Withdraw(RICH.into()), add(&site.keys[1])];
    let answer = site.user(&site.keys[1]).await.client.request(ops).await.unwrap();
    assert_eq!(answer.update.events[0], Event::Done);
    site.next_boundary(follower).await;
    site.kill(&[follower]);
    site.venue.operator.run(vec![open(&later), list("SOL")]).await;
    assert!(site.is_let_in(&site.keys[1], add(&other)).await);
    site.await_records(5).await;
    site.shelve(&ALL, "old");
    let old = site.path(&format!("old-{follower}"));
    forget_commits((&old, follower), before);
    site.back_up(&old, "backup", &[]).await.unwrap();

    site.restore(&[5], "backup", &["--abandoned", text(&site.path("old-5"))]).await;
    site.restore(&[1, 2, 3, 4], "backup", &[]).await;
    site.serving(&ALL).await;
    assert!(site.is_let_in(&customer, withdraw()).await && site.is_let_in(&bot, withdraw()).await);
    assert_eq!(site.guest().await.markets().await.unwrap()[1].spec.name, "ETH");
    assert!(site.is_let_in(&site.operator(), admin(Admin::HoldWithdrawals { held: false })).await);
    let again = site.attempt(&site.keys[1], withdraw()).await;
    let is_spent = |it| matches!(it, Reject::MarginShort | Reject::CashShort);
    assert!(matches!(again, Some(Event::Rejected { reason, .. }) if is_spent(reason)), "{again:?}");
}

/// Two backups, between which one account is opened and another gains a key.
async fn backed_up_twice(mut site: Site, late_keys: [&KeyFile; 2]) -> Site {
    site.back_up_running(1, "early").await;
    site.venue.operator.run(vec![open(late_keys[0])]).await;
    assert!(site.is_let_in(&site.keys[0], add(late_keys[1])).await);
    site.back_up_running(1, "late").await;
    site
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_in_a_sibling_history_follows_the_key_and_not_its_number() {
    a_siblings_revocation_follows_the_key(Site::open().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn under_rules_4_it_follows_the_key_too() {
    a_siblings_revocation_follows_the_key(Site::under(4).await).await;
}

async fn a_siblings_revocation_follows_the_key(site: Site) {
    let [customer, bot, granted] = [3, 1, 3].map(|id| KeyFile::generate(AccountId(id)));
    let mut site = backed_up_twice(site, [&customer, &bot]).await;
    site.await_records(1).await;
    site.shelve(&ALL, "old");
    site.restore(&ALL, "early", &["--accept-unknown"]).await;
    site.serving(&ALL).await;
    // Under rules 4 one gets the customer's key's number, and the other a new one.
    assert!(site.is_let_in(&site.operator(), grant(&granted)).await);
    site.replace_key(&granted, Role::Owner).await;
    let added = site.attempt(&site.keys[0], add(&bot)).await;
    let Some(Event::KeyAdded(id @ KeyId(2..))) = added else { panic!("{added:?}") };
    assert!(site.is_let_in(&site.keys[0], Op::RevokeKey(id)).await);
    site.await_a_restored_historys_records().await;
    site.await_records(1).await;
    site.shelve(&ALL, "sibling");

    site.restore(&ALL, "late", &["--accept-unknown"]).await;
    site.serving(&ALL).await;
    let are_let_in =
        (site.is_let_in(&customer, withdraw()).await, site.is_let_in(&bot, withdraw()).await);
    assert_eq!(are_let_in, (true, false));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_passes_on_the_revocation_of_a_key_that_its_backup_never_had() {
    let [customer, bot] = [3, 1].map(|id| KeyFile::generate(AccountId(id)));
    let mut site = backed_up_twice(Site::open().await, [&customer, &bot]).await;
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

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_one_restore_suspended_works_after_the_restore_of_a_later_backup() {
    let (mut site, bot) = (Site::open().await, KeyFile::generate(AccountId(1)));
    let (_, others) = depose(&mut site, request(1, add(&bot)), None).await;
    assert!(site.is_let_in(&site.keys[0], add(&bot)).await);
    site.back_up_running(others[0], "late").await;
    for backup in ["backup", "late"] {
        site.shelve(&ALL, &format!("before-{backup}"));
        site.restore(&ALL, backup, &[]).await;
        site.serving(&ALL).await;
        assert_eq!(site.is_let_in(&bot, withdraw()).await, backup == "late");
        if backup != "late" {
            site.await_a_restored_historys_records().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_movement_that_only_a_deposed_leader_logged_is_not_carried_over() {
    let mut site = Site::open().await;
    site.back_up_running(1, "early").await;
    let gift = money::movement(Funds::Transfer { to: AccountId(2), amount: Atoms(7) }, "gift");
    let mut alone = request(1, gift);
    alone.ops.push(money::movement(Funds::Withdraw(Atoms(90)), "payout"));
    let (_, others) = depose(&mut site, alone, None).await;
    for _ in 0..2 {
        site.next_boundary(others[0]).await;
    }
    site.shelve(&ALL, "old");
    for id in ALL {
        site.restore(&[id], "early", &["--abandoned", text(&site.path(&format!("old-{id}")))])
            .await;
    }
    site.serving(&ALL).await;
    site.admin(&["withdrawals", "release", "--accept-unknown"]).await.unwrap();
    assert_eq!(site.collateral(&site.keys[0]).await, RICH);
}
