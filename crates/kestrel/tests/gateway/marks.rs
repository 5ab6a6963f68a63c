//! What programs, makers and the operator get from a mark that cannot be trusted.

use crate::venue::*;
use anyhow::Result;

use kestrel_examples::probe::{self, Seen, abi};
use kestrel_net::KeyFile;
use kestrel_types::*;
use serde_json::{Value, json};

async fn oracle(venue: &Venue) -> Result<Patient> {
    venue.client(Some(&KeyFile::load(&venue.cluster.config().oracle_key())?), None).await
}

#[tokio::test]
async fn a_program_cannot_price_on_a_jumping_or_halted_mark_but_learns_its_range() -> Result<()> {
    let venue = Venue::start(&[]).await?;
    let mut key = KeyFile::generate(AccountId::VENUE);
    let open = Admin::OpenAccount { owners: vec![key.public()], deposit: Atoms(500) };
    let Event::AccountOpened(holder) = venue.operator.admin(open).await? else { panic!() };
    key.account = holder;
    let maker = venue.client(Some(&venue.open_account().await?), None).await?;
    maker.run(order(1, Side::Sell, 1_000)).await?;
    let program = maker.call(probe::deploy(&[])).await?.program.unwrap();
    let ops = vec![order(1, Side::Buy, 1_000), Op::SetViewer { viewer: program, sees: true }];
    venue.client(Some(&key), None).await?.request(ops).await?;
    let run = async |step| maker.call(probe::call(program, &[step], Grant::default())).await;
    let range_and_refusals = async || {
        for read in [probe::account, probe::current_account, probe::current_totals] {
            assert_eq!(run(read(holder)).await?.outcome, Err(Revert::Refused(Reject::StalePrice)));
        }
        let seen: Vec<Seen> =
            borsh::from_slice(&run(probe::appraise(holder, false)).await?.outcome.unwrap())?;
        let (it, _) = probe::read::<abi::Appraisal>(&seen[0]).unwrap();
        anyhow::Ok([it.worst, it.account.equity, it.best])
    };

    let waiting = |ms| {
        Admin::SetGuards(Guards {
            jump_wait: Millis(ms),
            funding_depth: Atoms(1),
            ..Guards::default()
        })
    };
    venue.operator.admin(waiting(60_000)).await?;
    oracle(&venue).await?.run(Op::SetPrices(vec![(MARKET, Ticks(700))])).await?;
    venue.until_trouble("jumping_marks").await?;
    let base = format!("http://{}", venue.cluster.config().gateway(1)?.http);
    let ask = reqwest::Client::new().post(format!("{base}/info"));
    let info: Value = ask.json(&json!({"type": "kestrelMarks"})).send().await?.json().await?;
    assert_eq!(
        (&info["markets"][0]["trust"], &info["markets"][0]["jump"]),
        (&json!("jumping"), &json!(700))
    );
    let console: Value = reqwest::get(format!("{base}/console/markets")).await?.json().await?;
    assert_eq!(console[0]["trust"], "jumping");
    assert_eq!(range_and_refusals().await?, [24, 499, 833]);

    venue.operator.admin(Admin::SetStatus { market: MARKET, status: MarketStatus::Halted }).await?;
    venue.operator.admin(waiting(0)).await?;
    oracle(&venue).await?.run(Op::SetPrices(vec![(MARKET, Ticks(700))])).await?;
    assert_eq!(range_and_refusals().await?, [24, 199, 833]);
    Ok(())
}

#[tokio::test]
async fn a_resting_order_adds_no_risk_during_an_oracles_silence() -> Result<()> {
    let venue = Venue::start(&[]).await?;
    let long = venue.client(Some(&venue.open_account().await?), None).await?;
    let other = venue.client(Some(&venue.open_account().await?), None).await?;
    let bidder_key = venue.open_account().await?;
    let bidder = venue.client(Some(&bidder_key), None).await?;
    other.run(order(1, Side::Sell, 1_000)).await?;
    long.run(order(1, Side::Buy, 1_000)).await?;
    bidder.run(order(1, Side::Buy, 1_000)).await?;
    venue
        .operator
        .admin(Admin::SetLimits(Limits { price_age_max: Millis(1), ..Limits::default() }))
        .await?;
    venue.until_trouble("stale_marks").await?;
    let closing = long.run(order(2, Side::Sell, 1_000)).await?.update.events;
    assert!(matches!(closing[1..], [Event::Removed { reason: RemoveReason::StalePrice, .. }]));
    assert_eq!(bidder.account(bidder_key.account).await?.open_orders, 1);
    bidder.run(Op::CancelAll { market: None }).await?;
    assert_eq!(bidder.account(bidder_key.account).await?.positions, []);
    long.run(order(2, Side::Sell, 1_000)).await?;
    other.run(order(2, Side::Buy, 1_000)).await?;
    assert_eq!(other.markets().await?[0].open_interest, Lots::ZERO);
    Ok(())
}
