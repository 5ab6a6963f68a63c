//! A firm stops and limits its own bots.

use super::*;

#[test]
fn a_risk_key_stops_a_family_until_it_lifts_the_switch_even_through_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    for (file, role) in [("risk.key", "risk"), ("bot.key", "trader")] {
        let public = up.json(&format!("key new {file} --account 1"));
        up.json(&format!("key add {} --role {role}", public.as_str().unwrap()));
    }
    let desk = number(&up.json("sub-account open desk")["events"][0]["account_opened"]);
    let bot = format!("--key bot.key --as-account {desk}");
    up.play(&format!(
        "sub-account deposit {desk} 50000 => done
         risk limit {desk} --order 10000 --markets btc,ETH --key risk.key => {desk} off 10000 - BTC,ETH
         risk limit {desk} --position 12000 --key risk.key => {desk} off 10000 12000 BTC,ETH
         risk limit {desk} --order unlimited --key bot.key !> an owner's or a risk key of the master
         order buy 0.2 BTC 64000 {bot} !> larger than the firm allows
         order buy 1 SOL 140 {bot} !> only reduce-only orders in this market
         order buy 0.1 BTC 64000 {bot} => accepted
         order buy 0.1 BTC 63000 {bot} !> the firm's own
         order buy 0.1 BTC 64000 --key bot.key => accepted
         risk kill --key risk.key => removed with 0.1 BTC open: firm"
    ));
    drop(up);
    Up::start(dir.path()).play(&format!(
        "account {desk} {bot} => A kill switch has blocked this account.
         order buy 0.1 BTC 64000 {bot} !> kill switch has blocked this account
         risk lift {desk} --key risk.key => {desk} off, but the family's is on
         risk lift --key risk.key => family off
         order buy 0.1 BTC 64000 {bot} => accepted
         risk show {bot} => family off - - all {desk} off 10000 12000 BTC,ETH
         risk show 1 as2 !> needs the account's key"
    ));
}
