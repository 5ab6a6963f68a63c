//! Approvals, roles and fee tiers through a leader's death and a restore.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn an_approval_counts_once_through_a_leaders_death_and_a_restore_loosens_nothing() {
    let mut site = Site::open().await;
    let [second, cashier] = [(); 2].map(|()| KeyFile::generate(AccountId::VENUE));
    let give = |key: &KeyFile, roles: &[OperatorRole]| {
        admin(Admin::SetOperator { key: key.public(), roles: roles.iter().copied().collect() })
    };
    let (account, amount) = (AccountId(1), Atoms(500));
    let funds = Funds::Deposit { account, amount };
    let wire = Movement { reference: "wire".parse().unwrap(), funds };
    let both = [OperatorRole::Custody, OperatorRole::Markets];
    site.venue.operator.run(vec![give(&second, &OperatorRole::ALL), give(&cashier, &both)]).await;
    site.back_up_running(1, "backup").await;

    let safeguards = Some(Safeguards { daily_cap: None, approval_above: Some(Atoms(100)) });
    let tiers = admin(Admin::SetFeeTiers(vec![FeeRates { maker: Ppm(-1), taker: Ppm(1) }]));
    let tier = admin(Admin::SetFeeTier { account, tier: FeeTier(1) });
    let guard = admin(Admin::SetSafeguards(safeguards));
    site.venue.operator.run(vec![give(&cashier, &both[..1]), guard, tiers.clone(), tier]).await;
    let [proposer, approver] = [site.user(&cashier).await.client, site.user(&second).await.client];
    let first = ProposalId(1);
    assert_eq!(proposer.move_money(wire.clone()).await, Err(ClientError::Proposed(first)));
    let leader = site.venue.cluster.leader().await.unwrap().0;
    let mut approval = approver.submit(vec![admin(Admin::Approve(first))], None);
    site.kill(&[leader]);
    assert_eq!(approval.wait().await.unwrap().update.events[0], Event::Done);
    assert!(proposer.move_money(wire.clone()).await.unwrap().repeat);
    let collateral = async |client: &Client| {
        until("the account", async || client.account(account).await.ok()).await.collateral
    };
    assert_eq!(collateral(&approver).await, RICH + amount);

    let survivor = leader % 5 + 1;
    site.await_records(survivor).await;
    let actions = RecordKinds::of(&[RecordKind::Action]);
    let all = RecordsQuery::new(Subject::Account(AccountId::VENUE), actions);
    let last = Query::Scan(Box::new(RecordsQuery { newest_first: true, limit: 4, ..all }.into()));
    let Reply::Scan(_, keys) = site.venue.operator.query(last).await.1 else { panic!() };
    assert_eq!(keys, [2, 2, 3, 0].map(|key| Some(KeyId(key))));

    site.shelve(&ALL, "old");
    let said = site.restore_to(survivor, &site.data(survivor), "backup", &[]).await.unwrap();
    assert_says(&said, "was left with the roles {custody} later, and stays so");
    assert_says(
        &said,
        "the safeguards: approval_above went from none to 0.0001 later, and stays so",
    );
    assert_says(&said, "account 1: fee_tier went from 0 to 1 later, and goes back");
    site.start(&[survivor]);
    site.restore(&Vec::from_iter(ALL.into_iter().filter(|it| *it != survivor)), "backup", &[])
        .await;
    site.serving(&ALL).await;
    assert!(!site.is_let_in(&cashier, tiers).await);
    let Some(Event::Proposed(again)) = site.attempt(&cashier, Op::Move(wire.into())).await else {
        panic!("the deposit needs approval again")
    };
    assert!(!site.is_let_in(&second, admin(Admin::Approve(first))).await);
    assert!(site.is_let_in(&second, admin(Admin::Approve(again.id))).await);
    assert_eq!(collateral(&site.user(&second).await.client).await, RICH + amount);
}
