//! `kestrel program`, as an author types it, against a real cluster.

use anyhow::Result;
use kestrel_client::Client;
use kestrel_examples::probe;
use kestrel_local::{LocalCluster, Options};
use kestrel_net::KeyFile;
use kestrel_types::*;
use std::process::Command;

const BINARY: &str = env!("CARGO_BIN_EXE_kestrel");
const TERMS: &str = r#"{"manager":1,"band_ppm":50000,"anyone_may_trade":false}"#;
const DEPOSIT: &str = r#"{"deposit":{"amount":5000000,"min_shares":0}}"#;
const BALANCE: &str = r#"{"balance":{"account":1}}"#;

/// Runs `kestrel program` on these words. Gives whether it succeeded, and all that it printed.
fn program(cluster: Option<&LocalCluster>, words: &str) -> (bool, String) {
    let mut command = Command::new(BINARY);
    command.arg("program").args(words.split(' '));
    if let Some(cluster) = cluster {
        command.env("KESTREL_CLUSTER", cluster.config().path()).args(["--timeout", "60"]);
    }
    let output = command.output().expect("the binary runs");
    (
        output.status.success(),
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into(),
    )
}

#[track_caller]
fn expect((succeeded, printed): (bool, String), success: bool, text: &str) {
    assert!(succeeded == success && printed.contains(text), "expected {text:?} in:\n{printed}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dry_run_changes_nothing_and_a_call_takes_no_more_than_its_grant() -> Result<()> {
    let mut cluster = LocalCluster::start(Options { voters: 3, ..Options::new(BINARY) })?;
    cluster.leader().await?;
    let config = cluster.config();
    let operator = KeyFile::load(&config.operator_key())?;
    let operator = Client::connect(config, Some(&operator)).await?;
    let key = KeyFile::generate(AccountId(1));
    let open = Admin::OpenAccount { owners: vec![key.public()], deposit: Atoms(1_000_000_000) };
    assert_eq!(operator.admin(open).await?, Event::AccountOpened(AccountId(1)));
    key.save(&config.account_key(AccountId(1)))?;

    let run = |words: &str| program(Some(&cluster), words);
    expect(run(&format!("deploy --example vault {TERMS}")), true, "deployed as program 2");
    expect(run(&format!("dry-run 2 --example vault --spend 5 {DEPOSIT}")), true, "would commit");
    expect(run(&format!("call 2 --example vault --spend 4.999999 {DEPOSIT}")), false, "refused");
    expect(run(&format!("dry-run 2 --example vault {BALANCE}")), true, r#""amount":0,"#);
    expect(run(&format!("call 2 --example vault --spend 5 {DEPOSIT}")), true, "committed");
    let typed = "dry-run 2 u8:2 u32:1 u32:0 bool:false --returns i128,money,u64";
    expect(run(typed), true, "5000000000000 5 0");
    expect(run("dry-run 2 u8:99"), false, "the input is malformed");
    expect(run("call 1"), false, "unknown program");

    expect(run(&format!("dry-run 2 {BALANCE}")), true, r#""amount":"5000000""#);
    expect(run(r#"call 2 {"deposit":{"amount":true}}"#), false, "`deposit.amount`: expected");
    let traced = format!("dry-run 2 --trace {DEPOSIT}");
    expect(run(&traced), false, "program 2: Take account 1 -> refused");
    let as_operator = format!("{traced} --sender 1 --key {}", config.operator_key().display());
    expect(run(&as_operator), false, "program 2: Take account 1, 5 -> refused");

    // A gateway goes by the key, whoever the query says is reading.
    let owner = Client::connect(config, Some(&key)).await?;
    let call = probe::call(AccountId(2), &[], <_>::default()).into();
    let query = Query::Trace { sender: AccountId(1), call, reader: TraceReader::Operator };
    let Reply::Trace(trace) = owner.query(query).await?.1 else { panic!("it is no trace") };
    assert_eq!(trace.steps[0].gas, None);
    operator.admin(Admin::SetUpgradeDelay(Millis(1_000))).await?;
    a_schema_follows_an_upgrade_and_never_reads_older_receipts(&owner).await
}

async fn a_schema_follows_an_upgrade_and_never_reads_older_receipts(owner: &Client) -> Result<()> {
    let code = |output: &str| {
        let section = format!("\x0ekestrel.schema{{\"version\":1,\"output\":\"{output}\"}}");
        bytes::Bytes::from([probe::WASM, &[0, section.len() as u8], section.as_bytes()].concat())
    };
    let target = Target::Deploy(code("u32")).with_delay(Some(Millis(1_000)));
    let program = owner.call(Call { target, ..probe::deploy(&[]) }).await?.program.unwrap();
    let call = || owner.call(probe::call(program, &[], Grant::default()));
    let before = owner.read_schema(program).await?.map(|it| it.1);
    let old = call().await?;
    assert_eq!(owner.decode(&old, None, None).await?.result, Some(0.into()));

    let upgrade = Upgrade { code: code("string"), ..probe::upgrade(1, &[]) };
    owner.manage(program, Manage::Announce(upgrade)).await?;
    while owner.ownership(program).await?.upgrade.is_some() {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    for read in [None, before, owner.read_schema(program).await?.map(|it| it.1)] {
        assert_eq!(owner.decode(&old, None, read).await?.result, None);
    }
    assert_eq!(owner.decode(&call().await?, None, None).await?.result, Some("".into()));
    Ok(())
}

#[test]
fn mistakes_are_caught_before_anything_is_sent_or_overwritten() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let path = folder.path().display();
    let run = |words: String| program(None, &words);
    expect(run(format!("new {path}/my-vault")), true, "Created");
    let manifest = std::fs::read_to_string(folder.path().join("my-vault/Cargo.toml"))?;
    assert!(manifest.contains(r#"path = "kestrel/crates/program""#), "{manifest}");
    assert!(folder.path().join("my-vault/kestrel/crates/program/src/lib.rs").is_file());
    expect(run(format!("new {path}/my-vault")), false, "already exists");
    expect(run(format!("new {path}/1st")), false, "must start with a letter");
    expect(run(format!("new {path}/other --kestrel {path}")), false, "source is not at");
    expect(run(format!("build {path}")), false, "has no Cargo.toml");
    expect(
        run(format!("deploy --code {path}/my-vault/Cargo.toml")),
        false,
        "not a WebAssembly binary",
    );
    expect(run("call 2 --example vault {\"depost\":{}}".into()), false, "unknown variant `depost`");
    Ok(())
}
