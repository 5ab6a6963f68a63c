//! Runs the program on the venue's real engine, without a cluster.

use CRATE_NAME::Command;
use kestrel_program_test::{Atoms, Grant, Revert, Side, Ticks, Venue, build, json, output};

#[test]
fn depositors_share_what_the_manager_earns() {
    let mut venue = Venue::new();
    let market = venue.list_market(Ticks(1_000));
    let [manager, alice, maker] = [(); 3].map(|()| venue.open_account(Atoms(1_000_000_000)));
    let code = build(env!("CARGO_MANIFEST_DIR"));
    let vault = venue.deploy(manager, &code, &());

    let grant = Grant { spend: Atoms(50_000), trade: false };
    let deposit = venue.call(alice, vault, &Command::Deposit { amount: 50_000 }, grant);
    let shares: i128 = output(&deposit);

    // The vault buys 10 lots at 1,000, and sells them at 1,100.
    for (lots, maker_side, price) in [(10, Side::Sell, 1_000), (-10, Side::Buy, 1_100)] {
        venue.set_mark(market, Ticks(price));
        venue.place(maker, market, maker_side, 10, price);
        let trade = Command::Trade { market: market.0, lots };
        assert_eq!(venue.call(manager, vault, &trade, Grant::default()).fills.len(), 1);
    }

    let theft = venue.call(manager, vault, &Command::Redeem { shares }, Grant::default());
    assert_eq!(theft.outcome, Err(Revert::Aborted("not enough shares".into())));

    // A tenth of the gain is the manager's, and rounding goes against the holder.
    assert_eq!(venue.standing(vault, alice).value, 50_899);

    // The shares outlast an upgrade.
    venue.announce(manager, vault, &code, &());
    assert!(venue.finish_upgrade(vault).outcome.is_ok());

    // The two days of the upgrade cost a fee of 2.8. A call in JSON also tests the `schema!`.
    let redeem = json!({"redeem": {"shares": shares.to_string()}});
    assert_eq!(venue.call_json(alice, vault, &redeem, Grant::default()), Ok(json!("50897")));
}
