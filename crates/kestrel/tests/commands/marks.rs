//! Bad prices on a real cluster, as its operator and traders see them.

use crate::Up;

const ANN: &str = "--key ann.key";

#[test]
fn a_slip_costs_nothing_and_a_crash_gets_through() {
    let dir = tempfile::tempdir().unwrap();
    // The wait is long at first, so that the story does not depend on the machine's speed.
    Up::start(dir.path()).play(&format!(
        "admin guards --doubt 1 !> out of range
         admin guards --jump-wait-ms 60000 => done
         admin open-account --new-key ann.key --deposit 40000 => opened
         order sell 1 BTC 65000 => accepted
         order buy 1 BTC 65000 {ANN} => bought 1 BTC
         order sell 0.01 BTC 650000 => accepted
         order buy 0.01 BTC 650000 --ioc as2 => price-band
         admin price BTC 6500 => the mark is 65000
         marks => BTC jumping 65000 6500 4875 to 86666.7
         order buy 0.01 BTC 6500 as2 !> stale, halted or jumping
         admin price BTC 65000 => done
         marks => BTC fresh 65000 - -
         account {ANN} => equity 39974
         admin guards --jump-wait-ms 1500 => done
         marks => jump 0.25 jump wait (ms) 1500 doubt 0.25 tolerance 0.02 band 0.4
         admin price BTC 20000 => a jump must be sent again
         admin price BTC 20000 => done
         fills {ANN} ~> liquidated
         marks => BTC fresh 20000"
    ));
}

#[test]
fn one_oracle_key_of_three_moves_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let operator = "--key kestrel-data/keys/operator.key";
    up.play("admin price BTC 65000 => done");
    for name in ["b", "c"] {
        let (_, public) = up.run(&format!("key new {name}.key --account 0"));
        up.play(&format!(
            "key add {public} --role oracle {operator} => added
             admin price BTC 65000 --key {name}.key => done"
        ));
    }
    up.play(&format!(
        "admin price BTC 60000 --key c.key => the mark is 65000
         admin price BTC 64000 --key b.key => done
         marks => BTC fresh 64000
         key revoke 4 {operator} => revoked
         admin price BTC 64100 --key b.key => done
         marks => BTC fresh 64100"
    ));
    assert_eq!(up.json("marks")["markets"][0]["votes"].as_array().unwrap().len(), 2);
}

#[test]
fn halted_dust_locks_nothing_and_the_least_order_sets_no_funding() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    up.play(&format!(
        "admin list DUST --lot-decimals 0 --tick 0.01 --mark 1 => listed
         admin open-account --new-key ann.key --deposit 1000000 => opened
         order sell 9 DUST 1 !> worth too little
         order sell 10 DUST 1 => accepted
         order buy 1 DUST 1 --ioc {ANN} => bought
         admin halt DUST => done
         marks => DUST halted 1 - 0.75 to 1.34
         withdraw 999999.9 {ANN} !> stale, halted or jumping
         withdraw 999999 {ANN} => withdrawal
         order buy 0.00015 BTC 67600 => accepted
         order buy 1 BTC 65520 => accepted
         admin limits --funding-interval-ms 3600 => done
         markets --json ~> \"funding_rate\":1,"
    ));
}
