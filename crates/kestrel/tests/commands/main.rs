//! The command line, as a user drives it against `kestrel up`.

mod accounts;
#[path = "../common/mod.rs"]
mod common;
mod custody;
mod doubts;
mod fees;
mod files;
mod import;
mod lending;
mod losses;
mod marks;
mod operators;
mod oracle;
mod outputs;
mod owners;
mod ports;
mod risk;
mod starts;
mod tripwire;
mod vault;

use common::{PATIENCE, Patient};
use kestrel_client::{Client, Options};
use kestrel_net::{ClusterConfig, KeyFile};
use kestrel_types::{Admin, Limits, Millis, Op, Query, Reply};
use rustix::process::{Pid, Signal, kill_process};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

fn kestrel(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
    command.current_dir(dir).args(line.split_whitespace());
    command.env_remove("KESTREL_CLUSTER").env_remove("KESTREL_KEY");
    command
}

/// JSON gives money as text.
fn number(value: &serde_json::Value) -> i64 {
    value.to_string().trim_matches('"').parse().unwrap()
}

fn outcome(output: Output) -> (bool, String) {
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.success(), folded(&text))
}

fn folded(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join(" ")
}

/// The outcome of a command that no election got in the way of.
fn settled(command: &mut Command) -> (bool, String) {
    let (succeeded, said, errors) = common::settle(command);
    (succeeded, folded(&(said + &errors)))
}

/// `kestrel up`, running in a folder.
struct Up<'a> {
    dir: &'a Path,
    child: Child,
    /// Each node's name and process id, as it printed them.
    nodes: String,
}

impl<'a> Up<'a> {
    fn start(dir: &'a Path) -> Self {
        let mut child = kestrel(dir, "up --no-oracle")
            .env("KESTREL_GATEWAY_OLDEST_RULES", "1")
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        let nodes = lines.find_map(|line| Some(line.split_once("Process ids")?.1.to_owned()));
        assert!(lines.any(|line| line.contains("Ctrl-C")), "the venue did not start");
        ports::keep(dir);
        let up = Self { dir, child, nodes: nodes.unwrap() };
        up.set(Query::Venue, |reply| {
            let Reply::Venue(venue) = reply else { panic!("{reply:?}") };
            Admin::SetLimits(Limits { price_age_max: Millis(3_600_000), ..venue.limits })
        });
        up
    }

    /// Reads a group of settings and sets all of it. Unlike the commands, that works under any rules.
    fn set(&self, query: Query, action: impl FnOnce(Reply) -> Admin) {
        let set = async {
            let config = ClusterConfig::load(&self.dir.join("kestrel-data/cluster.toml"))?;
            let key = KeyFile::load(&config.operator_key())?;
            let options = Options { gateway: None, timeout: PATIENCE };
            let client = Patient(Client::connect_with(&config, Some(&key), options).await?);
            let action = action(client.query(query).await?.1);
            anyhow::Ok(client.run(Op::Admin(action.into())).await?)
        };
        tokio::runtime::Runtime::new().unwrap().block_on(set).unwrap();
    }

    /// Whether a command succeeded, and all that it printed with runs of spaces folded.
    fn run(&self, line: &str) -> (bool, String) {
        settled(&mut kestrel(self.dir, line))
    }

    fn json(&self, line: &str) -> serde_json::Value {
        let (succeeded, text) = self.run(&format!("{line} --json"));
        assert!(succeeded, "{line}\ngave: {text}");
        serde_json::from_str(&text).unwrap()
    }

    /// A number of `kestrel venue`.
    fn total(&self, field: &str) -> i64 {
        number(&self.json("venue")[field])
    }

    /// Plays lines of `command => expected text`. After `!>` the command must fail, and after `~>`
    /// it is repeated until the text appears.
    fn play(&self, script: &str) {
        for line in script.lines().map(str::trim).filter(|line| !line.is_empty()) {
            let (command, expected) = line.split_once("> ").unwrap();
            let (command, arrow) = command.split_at(command.len() - 1);
            let command = command.replace("as2", "--key kestrel-data/keys/account-2.key");
            let deadline = Instant::now() + Duration::from_secs(if arrow == "~" { 30 } else { 0 });
            loop {
                let (succeeded, text) = self.run(&command);
                if succeeded == (arrow != "!") && text.contains(expected) {
                    break;
                }
                assert!(Instant::now() < deadline, "{line}\ngave: {text}");
            }
        }
    }
}

/// Founds a venue under earlier rules. Keep it, with no node running, so that its ports stay ours.
fn found_under(dir: &Path, rules: u32) -> kestrel_local::LocalCluster {
    let mut options = kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel"));
    options.dir = Some(dir.join("kestrel-data"));
    options.replica_args = vec!["--rules".into(), rules.to_string()];
    let mut founded = kestrel_local::LocalCluster::start(options).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(founded.leader()).unwrap();
    let config = founded.config().clone();
    config.replicas.iter().for_each(|it| founded.kill(kestrel_net::NodeName::Replica(it.id)));
    config.gateways.iter().for_each(|it| founded.kill(kestrel_net::NodeName::Gateway(it.id)));
    founded
}

impl Drop for Up<'_> {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.child), Signal::INT).unwrap();
        assert!(self.child.wait().unwrap().success() || std::thread::panicking());
    }
}

#[test]
fn the_demo_checks_its_own_story() {
    let dir = tempfile::tempdir().unwrap();
    let output = kestrel(dir.path(), "demo").env("TMPDIR", dir.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(String::from_utf8_lossy(&output.stdout).contains("all 5 agree"));
    assert_eq!(dir.path().read_dir().unwrap().count(), 0, "it left files behind");
}

#[test]
fn a_trader_works_and_finds_it_all_again_after_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    Up::start(dir.path()).play(
        "order sell 0.1 btc 65010 --id 7 => order 7 accepted: sell 0.1 BTC at 65010
         order buy 0.04 BTC as2 => bought 0.04 BTC at 65010
         order buy 1 BTC 65010 --fok as2 !> cannot fill in full
         order buy 0.01 BTC 65010 --post-only as2 !> would trade
         order buy 0.01 BTC 65000 --reduce-only as2 !> would not reduce
         order buy 0.01 BTC 65000.01 !> bad price: `65000.01` is not a multiple of 0.1
         order buy 0 BTC 65000 !> size out of range
         order buy 1 NOPE 5 !> unknown market `NOPE`
         order buy 700 BTC 65000 !> not enough margin
         order buy 1000 BTC 65000 !> would pass the market's limit
         replace 7 0.05 65020 => order 7 is now 0.05 BTC at 65020
         order sell 0.04 BTC --stop 64000 --reduce-only --id 8 as2 => accepted
         orders --id 8 as2 => stop 64000
         orders 1 as2 !> needs the account's key
         order buy 1 ETH 2400 --id 9 => accepted
         cancel 9 => order 9 cancelled with 1 ETH open
         cancel 9 !> order 9 is not live
         leverage SOL 5 --isolated => done
         isolate SOL 100 => done
         isolate SOL -40.5 => done
         withdraw 2_000_000 !> not enough margin
         withdraw 10 as2 => changed by -10: withdrawal
         up !> already runs",
    );
    Up::start(dir.path()).play(
        r#"book BTC => ask 65020 0.05
           book BTC --json => "asks":[{"price":650200,"lots":5000}]
           account => BTC -0.04 -2600.4 0.4 0 20 - SOL 0 0 0 0 5 59.5
           fills => sold 0.04 BTC at 65010 (order 7, maker, trade 1), fee 0.26004
           trades BTC => buy 0.04 at 65010
           deltas BTC --after 1 => ask 0.06 at 65010
           trades BTC --after 99 !> beyond the end
           order buy 0.04 BTC 63900 => accepted
           admin price BTC 63950 => done
           fills as2 ~> sold 0.04 BTC at 63900 (order 8
           dead-man 2 => done
           events ~> order 7 removed with 0.05 BTC open: dead-man
           cancel-all => done
           admin limits --price-age-ms 1 => done
           order buy 0.01 BTC 60000 !> the mark price is stale
           status => leader"#,
    );
}

#[test]
fn an_operator_runs_a_market_from_listing_to_settlement() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let (_, public) = up.run("key new bot.key --account 13");
    up.play(&format!(
        "admin list DOGE --lot-decimals 0 --tick 0.0001 --mark 0.1 => market 3 listed
         admin list DUST --lot-decimals 6 --tick 0.4 --mark 4 !> bad tick
         admin open-account --new-key ann.key --deposit 60 => account 13 opened
         admin deposit 13 5 as2 !> may not
         key add {public} --key ann.key => key 1 added
         order sell 10000 DOGE 0.1 => accepted
         order buy 10000 DOGE 0.1 --key bot.key => bought 10000 DOGE
         withdraw 1 --key bot.key !> may not
         key revoke 1 --key ann.key => key 1 revoked
         orders --key bot.key !> does not have this key
         admin halt DOGE => done
         order buy 1 DOGE 0.09 !> not open
         admin cancel-only DOGE => done
         markets => 3 DOGE cancel-only 0.1
         admin open DOGE => done
         admin terms DOGE --taker-fee 0.5 !> out of range
         admin terms DOGE --maker-fee -0.0001 --leverage-max 10 => done
         order buy 4000 DOGE 0.095 as2 => accepted
         admin price DOGE 0.093 => done
         fills --key ann.key ~> sold 10000 DOGE at 0.093 (order -, liquidated
         fills as2 ~> bought 4000 DOGE at 0.095
         admin settle DOGE 0.09 => done
         fills as2 ~> settled
         admin price DOGE 0.1 !> the market is settled
         admin insure 5 => done
         admin limits --account 1 --ops-per-block 0 => 0 operations a block
         order buy 1 SOL 100 !> too many operations
         admin limits --account 1 --reset => done
         admin limits --open-orders 1 => done
         order buy 1 SOL 100 => accepted
         order buy 1 SOL 101 !> too many open orders
         venue => open orders limit 1 operations per block 20000"
    ));
}

#[test]
fn a_market_whose_name_spells_a_float_takes_market_orders() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    for name in ["INF", "NAN", "1E3"] {
        up.play(&format!(
            "admin list {name} --lot-decimals 0 --tick 1 --mark 100 => listed
             order sell 1 {name} 100 as2 => accepted
             order buy 1 {name} => bought 1 {name} at 100"
        ));
    }
    up.play("order buy 1 2 !> could be a price");
}

#[test]
fn each_host_gets_only_its_own_secrets() {
    let dir = tempfile::tempdir().unwrap();
    let init = || kestrel(dir.path(), "init prod --replicas a,b,c --gateways a").output().unwrap();
    assert!(init().status.success());
    let keys = dir.path().join("prod/hosts/a/keys").read_dir().unwrap();
    let mut names = Vec::from_iter(keys.map(|entry| entry.unwrap().file_name()));
    names.sort();
    assert_eq!(names, ["gateway-1.pem", "replica-1.pem"]);
    assert!(String::from_utf8_lossy(&init().stderr).contains("already holds a cluster"));
}
