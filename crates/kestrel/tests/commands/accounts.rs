//! An operator recovers a lost key, and closes an account.

use super::*;

const OPERATOR: &str = "--key kestrel-data/keys/operator.key";

#[test]
fn a_recovery_waits_for_a_veto_and_then_gives_the_money_back() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let [second, new] = [("second", 0), ("new", 13)]
        .map(|(name, account)| up.run(&format!("key new {name}.key --account {account}")).1);
    up.play(&format!(
        "admin recovery-delay 1 => set the delay of recoveries to 1.0 s
         admin open-account --new-key lost.key --deposit 50 => account 13 opened
         admin grant-owner 13 {new} !> see `kestrel admin recover`
         admin recover 13 {new} !> needs the safeguards
         key add {second} --role operator {OPERATOR} => key 3 added
         admin safeguards --daily-cap none => done
         admin recover 1 {new} !> newer than the account's delay
         admin recoveries 1 => delay for this account: 7.0 days"
    ));
    let deadline = Instant::now() + Duration::from_secs(120);
    while !up.run(&format!("admin recover 13 {new}")).1.contains("proposal 1, to recover") {
        assert!(Instant::now() < deadline, "the keys never come of age");
    }
    up.play(&format!(
        "admin approve 1 --key second.key => unless an owner vetoes it
         key list --key new.key ~> 1 owner {new}
         withdraw 50 --key new.key => withdrawal
         key veto --key lost.key !> no pending recovery
         records show 13 --kind key {OPERATOR} ~> the recovery of account 13 for {new} is complete
         admin grant-owner 1 {new} !> proposal 2
         admin approve 2 --key second.key !> see `kestrel admin recover`"
    ));
}

#[test]
fn a_closing_names_a_loan_and_then_pays_out_through_custody() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    up.play(
        r#"admin open-account --new-key ann.key --deposit 1000 => account 13 opened
        program deploy --example lender {"base_rate_ppm":0,"slope_ppm":0,"credit":{"accounts":[13]},"credit_limit":500000000} => deployed as program 14
        program call 14 --example lender --spend 1000 {"supply":{"amount":1000000000}} => committed
        viewer add 14 --key ann.key => done
        program call 14 --example lender {"borrow":{"amount":400000000}} --key ann.key => committed
        admin close-account 1 --to iban !> account 1 owns program 14 account 1 has supplied money to lender 14
        admin close-account 13 --to iban !> account 13 owes lender 14 400
        admin pause-program 14 => done
        program call 14 --example lender shares --key ann.key !> paused
        admin close-account 13 --to iban !> account 13 owes lender 14, which is paused
        admin pause-program 14 --resume => done
        program call 14 --example lender shares --key ann.key ~> "debt":400000000
        program call 14 --example lender --spend 400 repay --key ann.key => "debt":0
        admin pause-program 14 => done
        program call 14 --example lender shares --key ann.key !> paused
        order sell 0.01 BTC 65000 as2 => accepted
        order buy 0.01 BTC 65000 --key ann.key => bought
        order buy 0.01 BTC 64900 as2 => accepted
        admin close-account 13 --to iban !> two-step on
        admin withdrawals two-step on => done
        withdraw 5 --to thief --reference rent --key ann.key => rent
        admin close-account 13 --to iban => closing its positions
        admin closing 13 => request rent of account 13 would pay 5 to thief
        admin withdrawals void 13 rent --reference no-rent => rent
        admin closing 13 ~> waits for custody to confirm request closing-13-
        admin close-account 13 --to other !> nothing has changed"#,
    );
    let closing = up.json("admin closing 13");
    let request = closing["closing"]["request"].as_str().unwrap();
    up.play(&format!(
        "admin withdrawals confirm 13 {request} => to iban is confirmed
         admin closing 13 ~> account 13 is closed
         admin deposit 13 5 !> the account is closed
         records show 13 --kind action {OPERATOR} ~> account 13 is closed"
    ));
}
