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
         admin import markets markets.csv => 2 added; 0 already there
         admin import markets markets.csv => 0 added; 2 already there
         admin terms DOGE --maker-fee=-0.0001 => maker fee -0.01%, taker fee 0.05%",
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
