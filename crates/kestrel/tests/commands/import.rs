//! Opening day: markets and accounts from files.

use super::*;

fn accounts(rows: std::ops::Range<u32>) -> String {
    let rows = rows.map(|row| format!("{row:06};0x{:040x};1 000,5\r\n", row + 1));
    format!("\u{feff}Reference;Owner;Deposit\r\n{}", String::from_iter(rows))
}

#[test]
fn an_import_is_checked_whole_and_adds_nothing_twice() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let write = |name, text: &str| std::fs::write(dir.path().join(name), text).unwrap();
    let markets =
        "name,lot_decimals,tick,mark,taker_fee\nDOGE,0,1E-06,0.12,0.05%\nGOLD,2,0.1,2400,\n";
    write("markets.csv", markets);
    write("bad.csv", &format!("{markets}D0GE,0,1,1,\nOIL,2,0.1,70,0.5\nBTC,0,1,9,\nA B,0,1,1,\n"));
    up.play(
        "admin import markets bad.csv !> line 4: its name looks like another market's
         admin import markets bad.csv !> line 5: its terms are out of range
         admin import markets bad.csv !> line 6: it is listed with another lot
         admin import markets bad.csv !> line 7: a name has up to 32
         admin import markets markets.csv --dry-run => 2 would be added; 0 already there
         admin import markets markets.csv --dry-run => taker fee 0.05%
         admin import markets markets.csv => 2 added; 0 already there
         admin import markets markets.csv => 0 added; 2 already there
         admin terms DOGE --maker-fee=-0.0001 => maker fee -0.01%, taker fee 0.05%",
    );
    write("levered.csv", "name,lot_decimals,tick,mark,leverage_max\nOIL,2,0.1,70,50\n");
    up.play(
        "admin import markets levered.csv => 1 added
         admin terms OIL --taker-fee 0.0004 => up to 50, maintenance 1%, backstop 0.8%
         admin terms BTC --taker-fee 0.0004 => up to 20, maintenance 2.5%, backstop 2%
         admin terms OIL --maintenance 0.015 => maintenance 1.5%, backstop 0.8%
         admin import markets levered.csv => 0 added; 1 already there",
    );

    let (count, deposits) = (up.total("accounts"), up.total("net_deposits"));
    write("accounts.csv", &accounts(0..4_000));
    let mut killed = kestrel(dir.path(), "admin import accounts accounts.csv");
    let mut killed = killed.stdout(Stdio::null()).spawn().unwrap();
    while killed.try_wait().unwrap().is_none() && up.total("accounts") == count {}
    killed.kill().unwrap();
    killed.wait().unwrap();
    assert!(up.total("accounts") > count, "the first run added nothing");
    let rows = kestrel(dir.path(), "admin import accounts accounts.csv --json").output().unwrap();
    let rows: serde_json::Value = serde_json::from_slice(&rows.stdout).unwrap();
    assert_eq!(up.total("accounts"), count + 4_000);
    assert_eq!(up.total("net_deposits"), deposits + 4_000 * 1_000_500_000);
    let last = format!("{} 1000.5 1000.5 0 0 0x{:040x}", rows[3_999]["number"], 4_000);
    up.play(&format!("admin accounts => {last}"));

    write("zeros.csv", &accounts(7..8).replace("000007;", "7;"));
    write("more.csv", &accounts(3_999..4_001).replace("1 000,5", "2"));
    write("twice.csv", &accounts(5_000..5_002).replace("005001", "005000"));
    up.play(
        "admin import accounts zeros.csv !> already owns account
         admin import accounts more.csv !> line 2: it differs from what ran before
         admin import accounts twice.csv !> line 3: line 2 has the same reference
         admin accounts as2 !> reading that needs",
    );
    assert_eq!(up.total("accounts"), count + 4_000);
    let programs = up.json("admin programs");
    let vault = &programs[0]["program"];
    assert_eq!(up.json(&format!("program show {}", vault["id"]))["deployer"], vault["deployer"]);
}

#[test]
fn an_amount_is_credited_as_the_file_means_it_or_not_at_all() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let deposits = up.total("net_deposits");
    for (text, result) in [
        ("reference,owner,deposit,fee_tier\na,ONE,25,000,", "!> line 2: it has 5 cells"),
        ("a,ONE,7\nreference,owner,deposit\nz,TWO,7", "!> line 1: it stands above the header"),
        ("reference,owner,deposit\na,ONE,\"10,00\"\nb,TWO,\"25,000\"", "!> in two ways"),
        ("reference,owner,deposit\na,ONE,2.000", "!> `2.000` can be read in two ways"),
        (
            "reference,owner,deposit\na,ONE,\"1.250,50\"\nb,TWO,2.000",
            "--decimal-mark comma => deposits of 3250.5",
        ),
    ] {
        let [one, two] = [1, 2].map(|it| format!("0x{it:040x}"));
        let text = text.replace("ONE", &one).replace("TWO", &two);
        std::fs::write(dir.path().join("accounts.csv"), text).unwrap();
        up.play(&format!("admin import accounts accounts.csv {result}"));
    }
    assert_eq!(up.total("net_deposits"), deposits + 3_250_500_000);
}

#[test]
fn what_a_spreadsheet_has_added_or_mangled_is_refused_with_its_cause() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let accounts = |reference| format!("reference,owner,deposit\n{reference},0x{:040x},7\n", 1);
    let markets =
        |last| format!("name,lot_decimals,tick,mark\nGOLD,2,0.1,2400\n{last},2,0.1,2400\n");
    for (kind, text, cause) in [
        ("accounts", accounts("1.23457E+11"), "line 2: `1.23457E+11` looks like a number that"),
        ("accounts", accounts("\"1,23457E+11\""), "looks like a number that a spreadsheet"),
        ("accounts", accounts("1e+15"), "looks like a number that a spreadsheet"),
        ("accounts", accounts("123456789012345000"), "has only zeros after those"),
        ("accounts", accounts("#REF!"), "`#REF!` is a spreadsheet's error"),
        ("accounts", accounts("Err:502"), "`Err:502` is a spreadsheet's error"),
        ("accounts", accounts("'00123"), "begins with a spreadsheet's mark of text"),
        ("accounts", accounts(r#""=""00123""""#), "begins with a spreadsheet's mark of text"),
        ("markets", markets("Total"), "line 3: it looks like a row of totals"),
        ("markets", markets("SUM:"), "line 3: it looks like a row of totals"),
        ("markets", markets("#N/A"), "`#N/A` is a spreadsheet's error"),
    ] {
        std::fs::write(dir.path().join("rows.csv"), text).unwrap();
        up.play(&format!("admin import {kind} rows.csv --dry-run !> {cause}"));
    }
    let latin = b"name,lot_decimals,tick,mark\nGOLD,2,0.1,2\xa0400\n";
    std::fs::write(dir.path().join("rows.csv"), latin).unwrap();
    up.play(
        "admin import markets rows.csv !> line 2: the text is not UTF-8, and may be Windows-1252",
    );
    std::fs::write(dir.path().join("rows.csv"), accounts("12E45")).unwrap();
    up.play("admin import accounts rows.csv --dry-run => 1 would be added");
}

#[test]
fn no_account_is_funded_for_an_owner_that_nobody_can_sign_for() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let own = up.json("permission list")["address"].as_str().unwrap().to_owned();
    for (owner, result) in [
        (format!("0x{:040}", 0), "!> all zeros"),
        (format!("{:064}", 0), "!> all zeros"),
        ("0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAee".into(), "!> so it is mistyped"),
        (own, "!> is the own address of account"),
        ("0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed".into(), "=> 1 would be added"),
        ("0X5AAEB6053F3E94C9B9A09F33669435E7EF1BEAED".into(), "=> 1 would be added"),
    ] {
        std::fs::write(
            dir.path().join("rows.csv"),
            format!("reference,owner,deposit\na,{owner},7"),
        )
        .unwrap();
        up.play(&format!("admin import accounts rows.csv --dry-run {result}"));
    }
}
