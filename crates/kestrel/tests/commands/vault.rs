//! The example vault's terms, as a manager and a depositor meet them.

use crate::Up;

#[test]
fn a_manager_is_held_to_the_terms_and_a_depositor_gets_out() {
    let dir = tempfile::tempdir().unwrap();
    let script = r#"
        program deploy --example vault {"manager":1,"band_ppm":50000,"anyone_may_trade":false,"limits":{"markets":[0]}} => program 13
        VAULT --spend 100000 {"deposit":{"amount":100000000000,"min_shares":0}} as2 => "shares":100000000000000000
        VAULT --spend 1000 {"deposit":{"amount":1000000000,"min_shares":0}} => committed
        VAULT {"redeem":{"shares":1,"min_amount":0}} !> the shares are in their lock-up
        program dry-run 13 --example vault {"report":{"account":2}} !> has not made the sender its viewer
        program dry-run 13 --example vault {"report":{"account":2}} as2 => "leverage_ppm":3000000,"markets":[0]

        order sell 2 BTC 68000 --id 1 => accepted
        VAULT BUY(0,200000,680000) !> the loss budget is used up
        VAULT BUY(1,1,250000) !> may not trade in that market
        order sell 5 BTC 65000 --id 2 => accepted
        VAULT BUY(0,500000,650000) !> the leverage would pass its cap
        VAULT BUY(0,300000,650000) => "lots":300000

        VAULT {"redeem":{"shares":50000000000000000,"min_amount":0}} as2 !> the books cannot take
        VAULT {"queue":{"shares":50000000000000000}} as2 => committed
        order buy 0.3 BTC 64990 => accepted
        VAULT {"serve":{"take":null,"otherwise_deposit":0}} as2 => "lots":30000
        VAULT {"unqueue":{}} as2 => "shares":39900000000000000
        cancel 2 => cancelled
        VAULT --trade {"redeem_in_kind":{"shares":89900000000000000,"min_amount":89000000000}} as2 => committed
        account as2 => BTC 2.6703
        program dry-run 13 --example vault {"balance":{"account":1}} => "amount":999227"#;
    let buy = |line: &str| {
        let Some((before, rest)) = line.split_once("BUY(") else { return line.to_owned() };
        let (numbers, after) = rest.split_once(')').unwrap();
        let [market, lots, price] = Vec::from_iter(numbers.split(','))[..] else { unreachable!() };
        let order = format!(r#""market":{market},"lots":{lots},"price":{price}"#);
        format!(
            r#"{before}{{"trade":[{{{order},"client_id":1,"sell":false,"immediate":true}}]}}{after}"#
        )
    };
    let script = Vec::from_iter(script.lines().map(buy)).join("\n");
    Up::start(dir.path()).play(&script.replace("VAULT", "program call 13 --example vault"));
}

#[test]
fn a_vault_of_the_first_release_is_still_deployed_called_and_redeemed() {
    let dir = tempfile::tempdir().unwrap();
    let code = include_bytes!("../../../program-test/tests/vault/first-release.wasm");
    std::fs::write(dir.path().join("old.wasm"), code).unwrap();
    Up::start(dir.path()).play(
        r#"program deploy --code old.wasm --example vault {"manager":1,"band_ppm":50000,"anyone_may_trade":false} => program 13
           program call 13 --example vault --spend 5 {"deposit":{"amount":5000000,"min_shares":0}} => committed
           program call 13 --example vault {"redeem":{"shares":5000000000000,"min_amount":0}} => "amount":5000000"#,
    );
}

#[test]
fn a_dry_run_reads_what_the_command_before_it_did() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("new.wasm"), kestrel_examples::vault::WASM).unwrap();
    let dry_run = r#"program dry-run 13 --spend 5 {"deposit":{"amount":5000000,"min_shares":0}}"#;
    Up::start(dir.path()).play(&format!(
        r#"program deploy --example vault {{"manager":1,"band_ppm":50000,"anyone_may_trade":false}} => program 13
           program upgrade 13 --code new.wasm => announced
           {dry_run} !> an upgrade is under way
           program upgrade 13 --call-off => called off
           {dry_run} => would commit"#
    ));
}
