//! Roles, safeguards and approvals, as the manual has an operator use them.

use super::*;

#[test]
fn two_keys_run_a_guarded_venue_and_the_records_name_each() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let [cash, second, ops] =
        ["cash", "second", "ops"].map(|name| up.run(&format!("key new {name}.key --account 0")).1);
    let rows = format!("reference,owner,deposit\nc1,0x{:040x},101\n", 1);
    std::fs::write(dir.path().join("large.csv"), rows).unwrap();
    let rows = format!("reference,owner,fee_tier\nc2,0x{:040x},1\n", 2);
    std::fs::write(dir.path().join("tiers.csv"), rows).unwrap();
    let script = format!(
        "admin roles {cash} custody => key 3 added
         admin halt BTC --key cash.key !> may not
         token new --key cash.key !> may not
         admin fee-tiers --tier 0%/0.01% => set the fee tiers
         admin import accounts tiers.csv --key cash.key !> the markets role, so nothing was changed
         admin account 11 frozen !> pause-program
         admin safeguards --daily-cap 150 !> takes a second operator's key
         key add {second} --role operator --key kestrel-data/keys/operator.key => key 4 added
         cluster hand-over --key cash.key !> operator
         admin safeguards --daily-cap 150 => done
         admin safeguards --approval-above 100 => for amounts above 100, and beyond 150 a day
         admin deposit 1 100 --key cash.key => deposited 100
         admin deposit 1 60 --reference w1 --key cash.key !> proposal 1, to deposit 60 to account 1
         admin import accounts large.csv !> the safeguards ask for approval
         admin operators => 3 custody 100 {cash}
         admin operators => deposit 60 to account 1, under the reference w1
         admin operators as2 !> needs
         admin approve 1 --key cash.key !> takes a second operator's key
         admin approve 1 --key second.key => proposal 1 of key 3 is approved
         admin approve 1 !> no such proposal
         admin deposit 1 60 --reference w1 --key cash.key => a repeat, which moved nothing
         admin open-account --new-key ann.key --deposit 500 !> run this command again
         admin approve 2 --key cash.key => account 13 opened
         admin open-account --new-key ann.key --deposit 500 => a repeat
         account --key ann.key => 500
         token new --key second.key !> works once it is approved
         admin retract 3 --key second.key => took back proposal 3
         admin roles {ops} cluster !> proposal 4
         admin approve 4 --key second.key !> give it as --public-key
         admin approve 4 --key second.key --public-key {ops} => key 5 added
         cluster hand-over --key ops.key ~> done
         admin safeguards --daily-cap none !> proposal 5
         admin deposit 1 70 --key cash.key !> proposal 6
         admin deposit 1 70 --key cash.key !> proposal 6
         admin approve 6 --key second.key => proposal 6 of key 3 is approved
         admin deposit 1 70 --key cash.key => a repeat, which moved nothing
         records show --kind action --key ops.key => deposited 100 to account 1 (by key 3)
         records show --kind action --key ops.key => deposited 60 to account 1 (by key 4)
         records show --kind key --key ops.key => key 3 added (by key 0)"
    );
    let before = up.total("net_deposits");
    up.play(&script);
    assert_eq!(up.total("net_deposits"), before + 730_000_000);
    let file = std::fs::read_to_string(dir.path().join("kestrel-data/cluster.toml")).unwrap();
    assert_eq!([cash, second, ops].map(|key| file.contains(&key)), [false, true, true]);
}
