//! The commands of a program's owner, and of those who trust one.

use crate::Up;

#[test]
fn an_owner_runs_a_program_and_a_twap_needs_no_keeper() {
    let dir = tempfile::tempdir().unwrap();
    Up::start(dir.path()).play(
        r#"program deploy --example twap => program 13
        order sell 1 BTC 65010 as2 => accepted
        program grant 13 --buy 0.05@BTC --for 600 => buy 0.05 and sell 0 BTC
        program call 13 --example twap --spend 1 {"start":{"market":0,"lots":4000,"slices":2,"interval_ms":900000}} => committed
        program wake-ups 13 => 4294967297
        program wake-ups 13 as2 !> needs the account's key
        program cancel-order 13 5 !> no such live order
        program cancel-orders 13 BTC as2 !> may not
        program protect 13 BTC --size 500 => done
        maker 13 => BTC 500
        program dead-man 13 30 => done
        program pause 13 => paused program 13
        program upgrade 13 --example twap !> has no `migrate`
        program grants ~> buy 0.03 and
        program revoke 13 => revoked its grant
        program hand-over 13 --to 2 => handed program 13 to account 2
        events 13 !> needs the account's key
        events 13 as2 => committed with 0 fills
        fills => bought 0.02 BTC at 65010
        program show 13 => owner 2 paused by owner yes upgrade delay its code can never change"#,
    );
}

#[test]
fn a_depositor_still_gets_json_from_a_program_that_has_been_upgraded() {
    let dir = tempfile::tempdir().unwrap();
    Up::start(dir.path()).play(
        r#"admin upgrade-delay 1 => done
        program deploy --example vault --upgrade-delay 1 {"manager":1,"band_ppm":50000,"anyone_may_trade":false,"limits":{"lock_up_ms":0}} => program 13
        program upgrade 13 --example vault => announced
        program show 13 ~> upgrades so far 1
        program call 13 --spend 5 {"deposit":{"amount":5000000,"min_shares":0}} as2 => "amount":"5000000""#,
    );
}

#[test]
fn the_operator_lets_an_upgrade_go_on_without_a_frozen_depositor() {
    let dir = tempfile::tempdir().unwrap();
    Up::start(dir.path()).play(
        r#"admin upgrade-delay 1 => done
        program deploy --example vault --upgrade-delay 1 {"manager":1,"band_ppm":50000,"anyone_may_trade":false,"limits":{"lock_up_ms":0}} => program 13
        program call 13 --spend 5 {"deposit":{"amount":5000000,"min_shares":0}} as2 => "amount":"5000000"
        admin account 2 frozen => done
        admin waive-exits 13 !> whose upgrade has been announced
        program upgrade 13 --example vault => announced
        admin waive-exits 13 => done
        program show 13 ~> upgrades so far 1"#,
    );
}

#[test]
fn what_is_public_of_a_program_takes_no_key() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    up.play(r#"program deploy --example lender {"credit_limit":"5000000000"} => program 13"#);
    std::fs::remove_file(dir.path().join("kestrel-data/keys/account-1.key")).unwrap();
    up.play(
        "program show 13 => owner 1
         program schema 13 => credit_limit
         program place 99 => not in the queue
         program slow 99 => no slow calls",
    );
}
