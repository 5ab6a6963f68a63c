//! A first `kestrel up` or `kestrel init` that is killed, and then run again.

use crate::*;
use rustix::process::{WaitId, WaitIdOptions, waitid};
use serde_json::Value;

const MILLION: i64 = 1_000_000_000_000;

/// A folder in which `up` is started and killed.
struct Folder {
    dir: tempfile::TempDir,
}

impl Folder {
    fn new() -> Self {
        Self { dir: tempfile::tempdir().unwrap() }
    }

    fn path(&self, name: &str) -> std::path::PathBuf {
        self.dir.path().join("kestrel-data").join(name)
    }

    /// Kills `up` and its nodes as soon as `has_reached` says so, or the venue is ready.
    fn kill_at(&self, has_reached: impl Fn(&Self) -> bool) {
        let mut up =
            kestrel(self.dir.path(), "up --no-oracle").stdout(Stdio::null()).spawn().unwrap();
        let deadline = Instant::now() + Duration::from_secs(90);
        while !has_reached(self) && !self.path("endpoints.json").exists() {
            assert!(up.try_wait().unwrap().is_none() && Instant::now() < deadline, "`up` failed");
            std::thread::sleep(Duration::from_micros(200));
        }
        // Frozen, it gets no further, and still has its ports.
        let pid = Pid::from_child(&up);
        kill_process(pid, Signal::STOP).unwrap();
        waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED).unwrap();
        ports::keep(self.dir.path());
        up.kill().and_then(|()| up.wait()).unwrap();
        _ = std::fs::remove_file(self.path("endpoints.json"));
    }

    fn has_totals(&self, check: impl Fn(&dyn Fn(&str) -> i64) -> bool) -> bool {
        let output = kestrel(self.dir.path(), "venue --json --timeout 1").output().unwrap();
        let totals = serde_json::from_slice::<Value>(&output.stdout);
        totals.is_ok_and(|it| check(&|field| number(&it[field])))
    }

    /// Starts it to the end, and checks that it has everything once.
    fn finish(&self) {
        let up = Up::start(self.dir.path());
        // This settles after any deployment that is still queued.
        up.play("program call 11 !> reverted");
        let totals = ["accounts", "net_deposits", "insurance"].map(|it| up.total(it));
        assert_eq!(totals, [13, 13 * MILLION, MILLION]);
        assert_eq!(up.json("markets").as_array().unwrap().len(), 3);
        for (vault, manager) in [(11, 1), (12, 9)] {
            assert_eq!(up.json(&format!("program show {vault}"))["deployer"], manager);
            assert_eq!(number(&up.json(&format!("account {vault}"))["collateral"]), MILLION);
        }
        let wallets = std::fs::read(self.path("accounts.json")).unwrap();
        for wallet in serde_json::from_slice::<Vec<Value>>(&wallets).unwrap() {
            let (account, address) = (&wallet["account"], wallet["address"].as_str().unwrap());
            up.play(&format!(
                "key list --key kestrel-data/keys/account-{account}.key => {address}"
            ));
        }
    }
}

#[test]
fn a_first_start_that_is_killed_at_each_step_in_turn_ends_with_everything_once() {
    let folder = Folder::new();
    for file in [
        "keys/authority.pem",
        "keys/replica-2.pem",
        "cluster.toml",
        "logs/replica-3.log",
        "replica-5",
        "accounts.json",
        "keys/account-10.key",
    ] {
        folder.kill_at(|it| it.path(file).exists());
    }
    folder.kill_at(|it| it.has_totals(|total| total("accounts") > 1));
    folder.kill_at(|it| it.has_totals(|total| total("accounts") + total("queued_calls") > 12));
    folder.kill_at(|it| it.has_totals(|total| total("net_deposits") > 11 * MILLION));
    folder.finish();
}

#[test]
fn a_first_start_that_is_killed_while_its_vaults_are_queued_deploys_and_funds_each_once() {
    let folder = Folder::new();
    folder.kill_at(|it| it.has_totals(|total| total("queued_calls") > 1));
    folder.finish();
}

/// Version 1 created each file and then filled it, and noted a founding only after the cluster file.
#[test]
fn what_the_first_release_left_half_written_is_written_again() {
    for empty in
        [&["accounts.json", "keys/account-1.key"][..], &["cluster.toml", "keys/oracle.key"]]
    {
        let mut folder = Folder::new();
        folder.kill_at(|it| it.path("logs/replica-1.log").exists());
        // Only the keys and the cluster file are kept, in a place that no dying node writes to.
        let first = std::mem::replace(&mut folder.dir, tempfile::tempdir().unwrap());
        std::fs::create_dir(folder.path("")).unwrap();
        for name in ["keys", "cluster.toml"] {
            std::fs::rename(first.path().join("kestrel-data").join(name), folder.path(name))
                .unwrap();
        }
        empty.iter().for_each(|name| std::fs::write(folder.path(name), "").unwrap());
        folder.finish();
    }
}

#[test]
fn the_same_line_finishes_an_init_that_was_stopped() {
    let dir = tempfile::tempdir().unwrap();
    let init = || kestrel(dir.path(), "init prod --replicas a,b,c --gateways a").output().unwrap();
    let path = |name| dir.path().join("prod").join(name);
    assert!(init().status.success());
    let secret = std::fs::read(path("keys/operator.key")).unwrap();
    for unwritten in [&["hosts/c/keys/replica-3.pem"][..], &["keys/gateway-1.pem", "cluster.toml"]]
    {
        unwritten.iter().for_each(|name| std::fs::remove_file(path(name)).unwrap());
        assert!(init().status.success());
        assert!(unwritten.iter().all(|name| path(name).exists()));
    }
    assert_eq!(std::fs::read(path("keys/operator.key")).unwrap(), secret);
}

#[test]
fn a_copy_of_a_local_venue_goes_on_in_a_history_of_its_own() {
    let [first, second] = [Folder::new(), Folder::new()];
    let up = Up::start(first.dir.path());
    up.play("admin deposit 1 7 --reference kept => kept");
    drop(up);
    let mut copy = Command::new("cp");
    assert!(copy.arg("-a").args([first.path(""), second.path("")]).status().unwrap().success());
    let up = Up::start(second.dir.path());
    up.play("admin deposit 1 3 --reference later => later");
    assert_eq!(up.total("net_deposits"), 13 * MILLION + 10_000_000);
    let log = std::fs::read_to_string(second.path("logs/replica-1.log")).unwrap();
    assert!(log.contains("joined a restored history"), "{log}");
}
