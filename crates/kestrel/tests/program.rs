//! `kestrel program`, as an author types it, against a real cluster.

use anyhow::Result;
use kestrel_local::{LocalCluster, Options};
use kestrel_net::KeyFile;
use kestrel_types::{AccountId, Admin, Atoms, Event};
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
    let operator = kestrel_client::Client::connect(config, Some(&operator)).await?;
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
    Ok(())
}

#[test]
fn mistakes_are_caught_before_anything_is_sent_or_overwritten() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let path = folder.path().display();
    let run = |words: String| program(None, &words);
    expect(run(format!("new {path}/my-vault")), true, "Created");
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
