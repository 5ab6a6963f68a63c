//! A statement leads from one equity to the next, and both are the venue's own figures.

use crate::traffic::kestrel;
use crate::user::*;
use crate::venue::*;
use kestrel_local::Options;
use kestrel_types::*;
use serde_json::Value;
use std::collections::BTreeMap;

/// Five clocks that say noon, so that a test's days are its own to end.
async fn venue_at_noon(deposits: &[Atoms]) -> (Venue, i64) {
    let ahead_ms = (DAY_MS + DAY_MS / 2 - now().0 % DAY_MS) as i64;
    let mut options = Options::new(env!("CARGO_BIN_EXE_kestrel")).allowing_faults();
    options.replica_args.push(format!("--clock-error-ms={ahead_ms}"));
    (Venue::open_with(deposits, options).await, ahead_ms)
}

async fn fund_every(venue: &Venue, funding_interval: Millis) {
    let limits = Limits { price_age_max: Millis(u64::MAX), funding_interval, ..Limits::default() };
    venue.operator.run(vec![admin(Admin::SetLimits(limits))]).await;
}

async fn set_mark(venue: &Venue, mark: u32) {
    venue.oracle.run(vec![Op::SetPrices(vec![(MARKET, Ticks(mark))])]).await;
}

/// The equity of all an account's pools, and the funding in it that is yet to be paid.
async fn equity(venue: &Venue, account: u32) -> [i128; 2] {
    let Reply::Account(info) = venue.operator.query(Query::Account(AccountId(account))).await.1
    else {
        panic!()
    };
    let isolated =
        info.positions.iter().filter_map(|it| Some(it.isolated? + it.unrealised + it.funding));
    [info.equity + isolated.sum(), info.positions.iter().map(|it| it.funding).sum()].map(|it| it.0)
}

fn date_of(time: Millis) -> String {
    ::time::UtcDateTime::from_unix_timestamp(time.0 as i64 / 1_000).unwrap().date().to_string()
}

async fn printed(venue: &Venue, account: u32, day: Millis, form: &str) -> String {
    let (config, account) = (venue.cluster.config(), account.to_string());
    let day = date_of(day);
    let [cluster, key] = [config.path(), config.operator_key()].map(|it| it.display().to_string());
    let words = ["statement", &account, "--day", &day, form, "--cluster", &cluster, "--key", &key];
    kestrel(&words).await.unwrap()
}

/// A statement's kinds and changes, and its opening and closing equity, once it has added up.
async fn statement(venue: &Venue, account: u32, day: Millis) -> (Vec<(String, i128)>, [i128; 2]) {
    let text = printed(venue, account, day, "--json").await;
    let lines: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let money = |line: &Value, field: &str| line[field].as_str().unwrap().parse::<i128>().unwrap();
    let changes: Vec<_> = lines
        .iter()
        .map(|it| (it["kind"].as_str().unwrap().to_owned(), money(it, "change")))
        .collect();
    let [opening, closing] = [&lines[0], &lines[lines.len() - 1]].map(|it| money(it, "equity"));
    assert_eq!(opening + changes.iter().map(|it| it.1).sum::<i128>(), closing);
    (changes, [opening, closing])
}

async fn until_told(venue: &Venue, account: u32, what: &str, is_it: impl Fn(&Event) -> bool) {
    let has_it = |(_, item): &(BlockHead, StreamItem)| matches!(item, StreamItem::Update(it) if it.events.iter().any(&is_it));
    let stream = Stream::Account(AccountId(account));
    until(what, async || venue.items(stream).values().any(has_it).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_days_with_funding_isolated_margin_and_a_liquidation_add_up_to_the_atom() {
    const NEVER: Millis = Millis(u64::MAX);
    let (venue, ahead_ms) = venue_at_noon(&[RICH, RICH, Atoms(70_000_000)]).await;
    let [maker, taker, small] = [0, 1, 2].map(|at| venue.traders[at].clone());
    let isolate = Op::SetLeverage { market: MARKET, leverage: 5, mode: MarginMode::Isolated };
    let amount = Atoms(900_000_000).into();
    taker.run(vec![isolate, Op::AdjustIsolated { market: MARKET, amount }]).await;
    maker.run(vec![place(1, Side::Sell, MARK + 3, 137)]).await;
    taker.run(vec![place(1, Side::Buy, MARK + 3, 37)]).await;
    small.run(vec![place(1, Side::Buy, MARK + 3, 100)]).await;
    maker.run(vec![place(2, Side::Buy, MARK + 407, 2_000)]).await;
    fund_every(&venue, Millis(1_000)).await;
    until_told(&venue, 3, "funding", |it| RecordKind::of(it) == Some(RecordKind::Funding)).await;
    fund_every(&venue, NEVER).await;
    set_mark(&venue, MARK + 11).await;
    let first_day = Millis(venue.operator.query(Query::Venue).await.0.time.0 / DAY_MS * DAY_MS);
    let at_midnight = futures_util::future::join_all((1..=3).map(|id| equity(&venue, id))).await;

    venue.set_time(ahead_ms + DAY_MS as i64).await;
    until_told(&venue, 3, "the next day", |it| matches!(it, Event::Balance(_))).await;
    taker
        .run(vec![place(2, Side::Sell, MARK + 7, 11), Op::Withdraw(Atoms(1_234_567).into())])
        .await;
    maker.run(vec![Op::cancel(ClientOrderId(2)), place(3, Side::Buy, 9_440, 500)]).await;
    set_mark(&venue, 9_450).await;
    until_told(&venue, 3, "a liquidation", |it| {
        RecordKind::of(it) == Some(RecordKind::LiquidationFee)
    })
    .await;

    let mut kinds = std::collections::BTreeSet::new();
    for (id, [midnight, _]) in (1..).zip(at_midnight) {
        let (first, second) = (
            statement(&venue, id, first_day).await,
            statement(&venue, id, first_day + Millis(DAY_MS)).await,
        );
        assert_eq!(
            [first.1, second.1],
            [[0, midnight], [midnight, equity(&venue, id).await[0]]],
            "account {id}"
        );
        kinds.extend(first.0.into_iter().chain(second.0).filter(|it| it.1 != 0).map(|it| it.0));
    }
    let due = ["deposit", "fill", "funding", "liquidation-fee", "unrealised", "withdrawal"];
    assert!(due.iter().all(|kind| kinds.contains(*kind)), "{kinds:?}");

    // Today's statements are checked against the venue's state, and earlier ones against balances.
    let [first, second] = [0, 1].map(|day| date_of(first_day + Millis(day * DAY_MS)));
    let so_far = files_of(&venue, &format!("--all --from {first} --json")).await.unwrap();
    for id in 1..=3 {
        let closing = so_far[&format!("{id}.jsonl")].lines().last().unwrap();
        let closing: Value = serde_json::from_str(closing).unwrap();
        assert_eq!(closing["equity"], equity(&venue, id).await[0].to_string(), "account {id}");
    }
    let owners = vec![PublicKey::Ed25519([7; 32])];
    venue.set_time(ahead_ms + 2 * DAY_MS as i64).await;
    set_mark(&venue, 9_451).await;
    venue.operator.run(vec![admin(Admin::OpenAccount { owners, deposit: Atoms(50) })]).await;
    files_of(&venue, &format!("--all --day {second} --json")).await.unwrap();
    for period in [format!("--from {first} --to {second}"), format!("--day {second}")] {
        let all = files_of(&venue, &format!("--all {period}")).await.unwrap();
        // The fourth account was opened after the period.
        assert_eq!(Vec::from_iter(all.keys()), ["1.csv", "2.csv", "3.csv"]);
        for (id, (name, text)) in (1..).zip(&all) {
            let own = files_of(&venue, &format!("{id} {period}")).await.unwrap();
            assert_eq!(&own[name], text, "{period}");
        }
        assert_eq!(all["1.csv"].contains(",deposit,"), period.contains(&first));
        assert!(all["3.csv"].contains(",liquidation-fee,"));
    }

    let holed = tempfile::tempdir().unwrap();
    let [lineage, volume] = ["/_lineage.json", "/history-0/000000"]
        .map(|it| hex::encode(venue.cluster.config().id) + it);
    let store = venue.cluster.records_dir(NodeId(1));
    std::fs::create_dir_all(holed.path().join(&volume)).unwrap();
    std::fs::copy(store.join(&lineage), holed.path().join(&lineage)).unwrap();
    for file in store.join(&volume).read_dir().unwrap() {
        let (file, name) = file.map(|it| (it.path(), it.file_name())).unwrap();
        if name.to_str().is_some_and(|it| it.ends_with("00.parquet") && !it.contains("00000001-")) {
            std::fs::copy(file, holed.path().join(&volume).join(name)).unwrap();
        }
    }
    let words = format!("--all --day {first} --records {}", holed.path().display());
    let said = files_of(&venue, &words).await.unwrap_err();
    assert!(said.contains("lacks block 1."), "{said}");
}

/// The files that the operator gets from `statement --out`, by name.
async fn files_of(venue: &Venue, words: &str) -> Result<BTreeMap<String, String>, String> {
    let (out, key) = (tempfile::tempdir().unwrap(), venue.cluster.config().operator_key());
    let line = format!("statement {words} --out {} --key {}", out.path().display(), key.display());
    let said = venue.command(&line).await?;
    if words.contains("--all") && words.contains("--json") {
        assert_eq!(serde_json::from_str::<Value>(&said).unwrap()["through_gateway"], 0);
    }
    let read = |file: std::fs::DirEntry| {
        (file.file_name().into_string().unwrap(), std::fs::read_to_string(file.path()).unwrap())
    };
    Ok(out.path().read_dir().unwrap().map(|it| read(it.unwrap())).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_accounts_days_join_on_a_venue_that_is_older_than_its_records() {
    let noon = (DAY_MS + DAY_MS / 2 - now().0 % DAY_MS) as i64;
    let mut options = Options::new(env!("CARGO_BIN_EXE_kestrel")).allowing_faults();
    options.replica_args.push(format!("--clock-error-ms={noon}"));
    options.replica_args.extend(["--archive-mib=1", "--records-lost-before=101"].map(Into::into));
    let mut venue = Venue::open_with(&[RICH; 2], options).await;
    let all = [1, 2, 3, 4, 5].map(NodeId);
    let first_segment = |id| venue.cluster.data_dir(id).join("archive/00000000000000000002.pages");
    while all.iter().any(|id| first_segment(*id).exists()) {
        crate::records::make_noise(&venue.traders[1]).await;
    }
    let name = "history-0/000000/000000000001-000000000100.parquet";
    for id in all {
        let store = venue.cluster.records_dir(id).join(hex::encode(venue.cluster.config().id));
        venue.cluster.kill(kestrel_net::NodeName::Replica(id));
        std::fs::remove_file(store.join(name)).unwrap();
    }
    venue.heal().await;
    set_mark(&venue, MARK + 1).await;
    let owners = vec![PublicKey::Ed25519([7; 32])];
    venue.operator.run(vec![admin(Admin::OpenAccount { owners, deposit: Atoms(50) })]).await;
    let today = Millis(venue.operator.query(Query::Venue).await.0.time.0 / DAY_MS * DAY_MS);

    // A statement that begins with the day's balance, and not at midnight, lacks what lies between.
    venue.set_time(noon + DAY_MS as i64).await;
    let tomorrow = today + Millis(DAY_MS);
    let text = printed(&venue, 3, tomorrow, "--json").await;
    let opening: Value = serde_json::from_str(text.lines().next().unwrap()).unwrap();
    assert_eq!((&opening["time"], &opening["equity"]), (&tomorrow.0.into(), &"50".into()));

    // An older account's first day may have had any lines in the lost blocks.
    let day = date_of(today);
    let key = venue.cluster.config().operator_key();
    let line = format!("statement 1 --day {day} --key {}", key.display());
    assert!(venue.command(&line).await.unwrap_err().contains("some of its blocks"));
}

#[tokio::test(flavor = "multi_thread")]
async fn funding_that_a_long_round_has_yet_to_pay_is_in_the_closing_equity() {
    let (venue, _) = venue_at_noon(&[RICH; 2]).await;
    // A round through these takes three fundings, so the traders are mostly owed one.
    let open = |_| {
        admin(Admin::OpenAccount {
            owners: vec![PublicKey::Ed25519([7; 32])],
            deposit: Atoms::ZERO,
        })
    };
    futures_util::future::join_all(
        (0..60).map(|_| venue.operator.run((0..1_000).map(open).collect())),
    )
    .await;
    venue.traders[0].run(vec![place(1, Side::Sell, MARK, 37)]).await;
    venue.traders[1]
        .run(vec![place(1, Side::Buy, MARK, 37), place(2, Side::Buy, MARK + 407, 2_000)])
        .await;
    fund_every(&venue, Millis(1_000)).await;
    until_told(&venue, 1, "funding", |it| RecordKind::of(it) == Some(RecordKind::Funding)).await;
    let today = Millis(venue.operator.query(Query::Venue).await.0.time.0 / DAY_MS * DAY_MS);

    // A statement must agree with two equal readings around it. If a funding came between them, it may
    // show a third state, and then proves nothing.
    let agrees = async || {
        let before = equity(&venue, 1).await;
        let (changes, [_, closing]) = statement(&venue, 1, today).await;
        let after = equity(&venue, 1).await;
        let unpaid = changes.iter().filter(|it| it.0 == "unpaid-funding").map(|it| it.1).sum();
        assert!(before != after || [closing, unpaid] == before, "{before:?}: {changes:?}");
        (unpaid != 0 && [before, after].contains(&[closing, unpaid])).then_some(())
    };
    until("a statement with unpaid funding", agrees).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn clocks_that_are_a_day_wrong_for_a_while_move_no_line_out_of_its_day() {
    const DAY: i64 = DAY_MS as i64;
    let (venue, noon) = venue_at_noon(&[RICH; 2]).await;
    let today = Millis(venue.operator.query(Query::Venue).await.0.time.0 / DAY_MS * DAY_MS);
    let tomorrow = today + Millis(DAY_MS);
    let act = async |ahead_ms, amount: i128| {
        venue.set_time(ahead_ms).await;
        set_mark(&venue, MARK + amount as u32).await;
        let deposit = Admin::Deposit { account: AccountId(1), amount: Atoms(amount) };
        venue.operator.run(vec![admin(deposit)]).await;
        venue.traders[0].run(vec![place(1, Side::Sell, MARK, 1)]).await;
        venue.traders[1].run(vec![place(1, Side::Buy, MARK, 1)]).await;
    };
    let summary = async |day| {
        let (lines, equities) = statement(&venue, 1, day).await;
        let of = |kind| Vec::from_iter(lines.iter().filter(|it| it.0 == kind).map(|it| it.1));
        (of("deposit"), of("fill").len(), equities)
    };
    act(noon + DAY, 1).await;
    act(noon, 2).await;
    let midnight = equity(&venue, 1).await[0];
    let first = (vec![RICH.0, 1, 2], 2, [0, midnight]);
    assert_eq!(summary(today).await, first);

    act(noon + DAY * 5 / 8, 3).await;
    act(noon, 4).await;
    act(noon + DAY * 3 / 4, 5).await;
    assert_eq!(summary(today).await, first);
    assert_eq!(summary(tomorrow).await, (vec![3, 4, 5], 3, [midnight, equity(&venue, 1).await[0]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fills_line_has_its_terms_and_its_orders_names_in_columns_of_their_own() {
    let (venue, _) = venue_at_noon(&[RICH; 2]).await;
    let today = venue.operator.query(Query::Venue).await.0.time;
    let extras = Some(OrderExtras { tag: Some(OrderTag(0xabc)), trigger: None }.into());
    let ask = Op::Place { order: order(77, Side::Sell, MARK + 3, 137), extras };
    let placed = venue.traders[0].run(vec![ask]).await;
    let Event::Placed { order_id, .. } = placed[0] else { panic!("{placed:?}") };
    venue.traders[1].run(vec![place(1, Side::Buy, MARK + 9, 37)]).await;

    let [csv, json] = ["--csv", "--json"].map(|form| printed(&venue, 1, today, form));
    let (csv, json) = (csv.await, json.await);
    let rows = csv::Reader::from_reader(csv.as_bytes()).into_deserialize();
    let mut rows = rows.map(|it| -> BTreeMap<String, String> { it.unwrap() });
    let row = rows.find(|it| it["kind"] == "fill").unwrap();
    let mut lines = json.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let line = lines.find(|it| it["kind"] == "fill").unwrap();
    for (column, due) in [
        ("side", "sell"),
        ("size", "0.037"),
        ("price", "10003"),
        ("role", "maker"),
        ("trade", "1"),
        ("order_id", &order_id.to_string()),
        ("client_id", "77"),
        ("tag", "0x00000000000000000000000000000abc"),
    ] {
        assert_eq!([&row[column], line[column].to_string().trim_matches('"')], [due; 2]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_insurance_fund_has_a_statement_with_the_positions_that_it_took_over() {
    let (venue, _) = venue_at_noon(&[RICH, Atoms(70_000_000)]).await;
    let today = venue.operator.query(Query::Venue).await.0.time;
    venue.operator.run(vec![admin(Admin::FundInsurance(Atoms(500_000_000)))]).await;
    venue.traders[0].run(vec![place(1, Side::Sell, MARK, 100)]).await;
    venue.traders[1].run(vec![place(1, Side::Buy, MARK, 100)]).await;
    set_mark(&venue, 9_450).await;
    until_told(&venue, 2, "a takeover", |it| matches!(it, Event::Filled(it) if it.position.0 == 0))
        .await;
    set_mark(&venue, 9_400).await;

    let fund = printed(&venue, 3, today, "--csv").await;
    assert!(fund.contains(",buy,0.1,") && fund.contains(",takeover,"), "{fund}");
    assert_eq!(statement(&venue, 3, today).await.1, [0, venue.totals().await.insurance.0]);
    assert_eq!(statement(&venue, 2, today).await.1, [0, equity(&venue, 2).await[0]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_family_gets_a_statement_for_each_account_and_bad_requests_are_refused() {
    let (venue, _) = venue_at_noon(&[RICH; 2]).await;
    let today = venue.operator.query(Query::Venue).await.0.time;
    let opened = venue.traders[0].run(vec![Op::OpenSubAccount("=desk".into())]).await;
    let Event::AccountOpened(desk) = opened[0] else { panic!("{opened:?}") };
    let deposit = Admin::Deposit { account: desk, amount: Atoms(7_000_000) };
    venue.operator.run(vec![admin(deposit)]).await;

    let files = files_of(&venue, "1 --family").await.unwrap();
    assert_eq!(Vec::from_iter(files.keys()), ["1.csv", &format!("{desk}.csv")]);
    assert!(files[&format!("{desk}.csv")].contains(",closing,,,,,0,7,"), "{files:?}");

    let (day, eve) = (date_of(today), date_of(Millis(today.0 - DAY_MS)));
    for (words, reason) in [
        (format!("{desk} --family"), "name its master, 1"),
        (format!("1 --from {day} --to {eve}"), "`--to` is before `--from`"),
    ] {
        let said = files_of(&venue, &words).await.unwrap_err();
        assert!(said.contains(reason), "{said}");
    }
    let (key, full) = (venue.cluster.config().operator_key(), venue.cluster.data_dir(NodeId(1)));
    let line = format!("statement 1 --out {} --key {}", full.display(), key.display());
    assert!(venue.command(&line).await.unwrap_err().contains("new or empty folder"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_list_of_accounts_has_each_once_although_many_keys_end_its_pages_early() {
    let venue = Venue::open(&[]).await;
    let open = |number: u8| {
        let owners = Vec::from_iter((0..=number % 16).map(|it| PublicKey::Ed25519([it; 32])));
        admin(Admin::OpenAccount { owners, deposit: Atoms(number.into()) })
    };
    let batches = (0..10).map(|_| venue.operator.run((0..250).map(open).collect()));
    futures_util::future::join_all(batches).await;
    let key = venue.cluster.config().operator_key();
    let listed = venue.command(&format!("admin accounts --json --key {}", key.display())).await;
    let listed: Vec<AccountSummary> = serde_json::from_str(&listed.unwrap()).unwrap();
    assert!(listed.iter().map(|it| it.id.0).eq(0..=2_500));
}
