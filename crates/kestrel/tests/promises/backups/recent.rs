//! A store tells a restore of the blocks that its records do not have yet.

use super::money::{PAID, movement};
use super::*;
use kestrel_records::{Abandoned, Location, Store};

impl Site {
    pub(super) fn store(&self, id: u64) -> Store {
        let place = Location::Folder(self.venue.cluster.records_dir(NodeId(id)));
        Store::new(&place, &hex::encode(self.venue.cluster.config().id)).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_without_any_folder_knows_of_the_blocks_that_were_yet_to_be_recorded() {
    let (mut site, wallet) = (Site::open().await, kestrel_http::Wallet::generate());
    site.grant(&wallet, 1).await;
    site.back_up_running(1, "backup").await;
    let nonce = now().0 + 3_600_000;
    let body = wallet.sign(serde_json::json!({"type": "noop"}), nonce);
    assert_eq!(site.post(0, "exchange", &body).await.unwrap().1["status"], "ok");
    let rent = movement(Funds::Transfer { to: AccountId(1), amount: PAID }, "rent");
    for op in [Op::Withdraw(PAID.into()), movement(Funds::Withdraw(PAID), "payout"), rent] {
        assert!(site.is_let_in(&site.keys[1], op).await);
    }
    site.admin(&["deposit", "2", "7", "--reference", "wire"]).await.unwrap();
    site.replace_key(&site.keys[0], Role::Owner).await;
    let store = site.store(1);
    let tells_of_the_key = async || {
        let mut found = Abandoned::new(Lineage::default(), BlockId::default(), now());
        found.read(&store).ok().filter(|()| !found.findings.amends.barred.is_empty())
    };
    until("the store to know", tells_of_the_key).await;
    site.shelve(&ALL, "lost");
    site.lose_records_of(&[2, 3, 4, 5]);
    store.remove_folder("history-0").unwrap();

    let said = site.restore_to(1, &site.data(1), "backup", &[]).await.unwrap();
    assert_says(said, "with reference wire, is abandoned");
    site.start(&[1]);
    site.restore(&[2, 3, 4, 5], "backup", &[]).await;
    site.serving(&ALL).await;
    assert!(!site.is_let_in(&site.keys[0], Op::CancelAll { market: None }).await);
    assert_eq!(site.collateral(&site.keys[1]).await, RICH - Atoms(3 * PAID.0));
    let answer = async || site.post(0, "exchange", &body).await.filter(|it| it.0 < 500);
    assert_says(until("an answer", answer).await.1, "Invalid nonce");
    site.kill(&[3]);
    let log = run(&["log", text(&site.data(3))]).await.unwrap();
    assert_says(log, &format!("[2,1,{}]", nonce / 10_000 * 10_000 + 9_999));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_records_tell_whose_a_later_sub_account_was_and_its_deposit_is_advised_once() {
    let mut site = Site::open().await;
    let master = site.keys[0].clone();
    site.admin(&["deposit", "1", "1000", "--reference", "wrong"]).await.unwrap();
    let all = site.collateral(&master).await;
    assert!(site.is_let_in(&master, Op::Withdraw(all.into())).await);
    site.back_up_running(1, "backup").await;
    let opened = site.attempt(&master, Op::OpenSubAccount("desk".into())).await;
    assert_eq!(opened, Some(Event::AccountOpened(AccountId(3))));
    site.admin(&["deposit", "3", "1000", "--reference", "real"]).await.unwrap();
    site.admin(&["reverse", "wrong", "--reference", "undo"]).await.unwrap();
    site.await_records(1).await;
    site.shelve(&ALL, "lost");
    site.store(1).remove_folder("_recent-1").unwrap();
    site.lose_records_of(&[2, 3, 4, 5]);

    let said = site.restore_to(1, &site.data(1), "backup", &[]).await.unwrap();
    assert_says(said, "real, is abandoned; send it again, but to account 1, which was its master");
    site.start(&[1]);
    site.restore(&[2, 3, 4, 5], "backup", &[]).await;
    site.serving(&ALL).await;
    assert_says(site.admin(&["account", "3"]).await.unwrap(), "reduce-only");

    site.admin(&["deposit", "1", "1000", "--reference", "real"]).await.unwrap();
    site.next_boundary(1).await;
    site.shelve(&ALL, "newer");
    let old = site.path("newer-1");
    let said = site.restore_to(1, &site.data(1), "backup", &["--abandoned", text(&old)]).await;
    assert_eq!(said.as_ref().unwrap().matches("send it again").count(), 1, "{said:?}");
}
