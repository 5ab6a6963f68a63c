//! Fee tiers, from the operator's table to a maker's statement.

use super::*;

#[test]
fn a_maker_earns_its_rebate_and_an_import_gives_tiers_once() {
    let dir = tempfile::tempdir().unwrap();
    let write = |name, tiers: [&str; 2]| {
        let rows = (1..).zip(tiers).map(|(at, tier)| format!("c{at},0x{at:040x},{tier}\n"));
        let text = format!("reference,owner,Fee Tier\n{}", String::from_iter(rows));
        std::fs::write(dir.path().join(name), text).unwrap();
    };
    write("half.csv", ["2", ""]);
    write("whole.csv", ["2", "1"]);
    write("other.csv", ["1", "3"]);
    Up::start(dir.path()).play(
        "admin fee-tier 1 2 !> the last fee tier is 0
         admin fee-tiers --tier -0.04%/0.03% !> no rebate above its lowest taker's rate
         admin fee-tiers --tier 0.00005/0.00035 --tier -0.01%/0.03% => tier 2 makes at -0.01% and takes at 0.03%
         admin fee-tier 1 2 => put account 1 in fee tier 2
         admin fee-tiers --none !> an account is still in a tier
         admin import accounts half.csv => 2 added, with deposits of 0; 0 already there; 1 put in a fee tier
         admin import accounts whole.csv --dry-run => 2 already there; 1 would be put in a fee tier
         admin import accounts whole.csv => 2 already there; 1 put in a fee tier
         admin import accounts other.csv !> line 2: its account is in fee tier 2 by now
         admin import accounts other.csv !> the last fee tier is 2",
    );
    Up::start(dir.path()).play(
        "fees => account 1 is in tier 2, and pays: market maker taker BTC -0.01% 0.03%
         fees 14 --key kestrel-data/keys/operator.key => account 14 is in tier 1
         fees 1 as2 !> needs the account's key
         order sell 0.1 BTC 65000 => accepted
         order buy 0.1 BTC 65000 as2 => fee 2.6
         records show --kind fill => fee -0.65
         statement => 0.65
         admin fee-tier 14 0 => put account 14 in fee tier 0
         admin import accounts whole.csv !> line 3: its account is in fee tier 0 by now",
    );
}
