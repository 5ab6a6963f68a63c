//! Owners, upgrades and wake-ups, on real processes.

use crate::user::{User, now, until};
use crate::venue::*;
use kestrel_examples::{probe, twap};
use kestrel_http::{Token, TokenKind, Wallet};
use kestrel_net::NodeName;
use kestrel_types::*;
use serde_json::{Value, json};

async fn events_of(reader: &User, account: AccountId) -> Vec<Event> {
    let query = Query::History { stream: Stream::Account(account), after: 0, limit: PAGE_MAX };
    let Reply::History(items) = reader.query(query).await.1 else { panic!() };
    let events = |(_, item)| if let StreamItem::Update(it) = item { it.events } else { panic!() };
    items.into_iter().flat_map(events).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_and_each_slice_of_a_twap_run_once_through_a_leaders_death() {
    let mut venue = Venue::open(&[RICH, RICH]).await;
    let [owner, buyer] = [0, 1].map(|at| venue.traders[at].clone());
    venue.operator.run(vec![admin(Admin::SetUpgradeDelay(Millis(1_000)))]).await;
    let deployment = probe::deploy(&[]);
    let deployment =
        Call { target: deployment.target.with_delay(Some(Millis(3_000))), ..deployment };
    let deployed = tokio::join!(owner.call(deployment), owner.call(twap::deploy()));
    let (program, robot) = (deployed.0.program.unwrap(), deployed.1.program.unwrap());
    owner.run(vec![place(1, Side::Sell, MARK, 1_000)]).await;
    let markets = vec![GrantedLots { market: MARKET, buy: Lots(900), sell: Lots(0) }];
    let grant = LastingGrant { until: now() + Millis(600_000), markets, ..LastingGrant::default() };
    buyer.run(vec![Op::Grant { program: robot, grant: Some(grant.into()) }]).await;
    let start = twap::Command::Start {
        market: MARKET.0,
        lots: 500,
        slices: 5,
        interval_ms: 1_000,
        limit: None,
    };
    assert!(buyer.call(twap::call(robot, start)).await.outcome.is_ok());

    let leader = venue.cluster.leader().await.unwrap();
    let announcement = Manage::Announce(probe::upgrade(1, &[probe::add(b"migrations", &[1])]));
    tokio::join!(owner.run(vec![announcement.of(program)]), async {
        venue.cluster.kill(NodeName::Replica(leader))
    });
    until("every wake-up", async || (venue.totals().await.escrow == Atoms::ZERO).then_some(()))
        .await;
    until("the upgrade", async || {
        buyer.client.ownership(program).await.ok().filter(|it| it.upgrades == 1)
    })
    .await;
    venue.heal().await;

    let migrations =
        venue.operator.query(Query::Storage { program, key: "migrations".into() }).await.1;
    assert_eq!(migrations, Reply::Storage(Some(1_i128.to_le_bytes().to_vec().into())));
    let bought = buyer.client.account(buyer.account).await.unwrap().positions[0].lots;
    let slices = until("every slice", async || {
        let mut events = events_of(&owner, robot).await;
        // Each returns most of its escrow, which is far more than the job's refund has.
        events.retain(|it| {
            matches!(it, Event::Transfer { reason: TransferReason::Gas, amount }
            if **amount > Atoms(10_000))
        });
        (events.len() >= 5).then_some(events.len())
    })
    .await;
    assert_eq!((slices, bought, venue.totals().await.escrow), (5, NetLots(500), Atoms::ZERO));
    let mut hashes = std::collections::BTreeMap::new();
    for (boundary, hash) in venue.cluster.statuses().await.into_iter().flat_map(|it| it.hashes) {
        assert_eq!(*hashes.entry(boundary).or_insert(hash), hash);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owners_wallet_and_token_run_its_program_until_it_is_handed_over() {
    let mut venue = Venue::open(&[RICH, RICH]).await;
    let program = venue.deploy_probe().await;
    let [owner, heir] = [0, 1].map(|at| &venue.traders[at]);
    let quotes = probe::orders(program, &[1, 2].map(|id| place(id, Side::Buy, MARK - 1, 1_000)));
    owner.call(probe::call(program, &[quotes], Grant::default())).await;
    let wallet = Wallet::generate();
    let [trade, owners] = [TokenKind::Trade, TokenKind::Owner].map(|kind| Token {
        account: owner.account,
        secret: [7; 32],
        kind,
    });
    let reader = |token: &Token| (PublicKey::Ed25519(token.public()), Role::Reader);
    let keys =
        [(PublicKey::Address(wallet.address().0), Role::Owner), reader(&trade), reader(&owners)];
    owner.run(keys.map(|(key, role)| Op::AddKey(KeyGrant { key, role }.into())).into()).await;

    let base = format!("http://{}/t", venue.cluster.config().gateways[0].http);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let post_with = async |token: &Token, path: &str, body: Value| {
        let url = format!("{base}/{}/{path}", token.text());
        let response = http.post(url).json(&body).send().await.unwrap();
        (response.status().as_u16(), response.json::<Value>().await.unwrap_or_default())
    };
    let post = async |path: &str, body: Value| post_with(&trade, path, body).await;
    let first_nonce = now().0;
    let send = async |token: &Token, nonce: u64, action: Value| {
        post_with(token, "exchange", wallet.sign(action, first_nonce + nonce)).await.1
    };
    let act = async |nonce, action: Value| {
        let reply = send(&trade, nonce, action).await;
        assert_eq!(reply["status"], "ok", "{reply}");
    };
    let act_as_owner = async |nonce, action: Value| {
        let refusal = send(&trade, nonce, action.clone()).await;
        assert!(refusal.to_string().contains("needs an owner token"), "{refusal}");
        for token in [&owners, &owners, &trade] {
            let reply = send(token, nonce, action.clone()).await;
            assert_eq!(reply["status"], "ok", "{reply}");
        }
    };
    let manage =
        |action: Value| json!({"type": "kestrelManage", "program": program, "action": action});
    let show = async || post("info", json!({"type": "kestrelProgram", "program": program})).await.1;
    let orders = json!({"type": "openOrders", "user": show().await["address"]});

    act(0, manage(json!({"cancel": 1}))).await;
    assert_eq!(post("info", orders.clone()).await.1.as_array().unwrap().len(), 1);
    assert!(heir.client.orders(program).await.is_err());
    assert_eq!(owner.orders(program).await.len(), 1);
    let grant = json!({"program": program, "until": now().0 + 600_000, "spend": "5", "band": "0.01", "assets": [{"asset": 0, "buy": "1.5", "sell": "0"}]});
    let mut signed = grant.clone();
    signed["type"] = "kestrelGrant".into();
    act_as_owner(1, signed).await;
    assert_eq!(
        post("info", json!({"type": "kestrelGrants", "user": wallet.address()})).await.1,
        json!([grant])
    );
    act(2, manage(json!("pause"))).await;
    act_as_owner(3, manage(json!({"handOver": heir.account}))).await;
    let shown = show().await;
    assert_eq!((&shown["owner"], &shown["isPaused"]), (&json!(heir.account), &json!(true)));
    assert_eq!(post("info", orders).await.0, 403);
    assert_eq!(heir.orders(program).await, []);
    until("the refusal", async || owner.client.orders(program).await.err()).await;
}
