//! `kestrel bench` on real processes.

use kestrel_local::{LocalCluster, Options};
use serde_json::Value;
use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Command, Output, Stdio};

const KESTREL: &str = env!("CARGO_BIN_EXE_kestrel");
const SMALL: &str = "markets = 3\nmakers = 31\nresting_orders = 500\nprograms = 1
    [[phase]]\nduration_s = 2\nops_per_s = 500\ncalls_per_s = 20";

/// Runs in `dir`, which is also where it puts its temporary files.
fn kestrel(dir: &Path, args: &str) -> Command {
    let mut command = Command::new(KESTREL);
    command.current_dir(dir).env("TMPDIR", dir).args(args.split(' '));
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stderr[..], &output.stdout].concat()).into()
}

#[track_caller]
fn succeed(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
}

fn report(dir: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(dir.join("report.json")).unwrap()).unwrap()
}

#[test]
fn every_key_call_and_fault_runs_without_a_violation_or_a_file_left() {
    let dir = tempfile::tempdir().unwrap();
    let scenario = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/everything.toml");
    succeed(kestrel(dir.path(), "bench --report report.json --history history").arg(scenario));
    assert_eq!(dir.path().read_dir().unwrap().count(), 2);
    succeed(&mut kestrel(dir.path(), "check history --replay"));

    let report = report(dir.path());
    let count = |key: &str| report.pointer(key).and_then(Value::as_u64).expect(key);
    assert_eq!(count("/ops/offered"), count("/ops/acknowledged") + count("/ops/refused"));
    let settled = count("/calls/committed") + count("/calls/reverted");
    assert_eq!(count("/calls/offered"), settled + count("/calls/refused"));
    // Whether the outage brings refusals depends on how much of it the nodes and the load get to run.
    // The simulator's `gateways_refuse_within_about_a_second…` holds them to their time.
    for key in ["/ops/fills", "/calls/committed", "/calls/reverted"] {
        assert!(count(key) > 0, "{key}");
    }
    for key in ["accounts_added_up", "hashes_compared", "order_lists_compared", "outages"] {
        assert!(count(&format!("/checked/{key}")) > 0, "{key}");
    }
    assert!(count("/holders_liquidated") > 0);
    assert!((1..count("/ops/offered") / 2).contains(&count("/bystander_ops/offered")));
    assert!(report["processes"].as_array().unwrap().iter().any(|it| it["name"] == "load-2"));
    let length = |key: &str| report[key].as_array().unwrap().len();
    assert_eq!((length("seconds"), length("faults")), (16, 5));
    assert!(length("recoveries") > 0);
    let windows = report["windows"].as_array().unwrap();
    assert!(windows.iter().any(|it| it["end"] == "done"), "{windows:?}");
    assert_eq!(report["stolen_s"].is_number(), cfg!(target_os = "linux"));
}

#[test]
fn two_parts_offer_an_existing_cluster_the_load_of_one() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    std::fs::write(dir.join("small.toml"), SMALL).unwrap();
    succeed(&mut kestrel(dir, "bench small.toml --report report.json"));
    let alone = report(dir);

    let options = Options { dir: Some(dir.join("venue")), ..Options::new(KESTREL) };
    let cluster = LocalCluster::start(options).unwrap();
    std::fs::copy(cluster.config().path(), dir.join("venue/copy.toml")).unwrap();
    // The cluster holds a run of ports, and uses only the first few.
    let lead = format!("127.0.0.1:{}", cluster.config().gateways[0].address.port + 50);
    let bench = format!("bench small.toml --cluster venue/copy.toml --lead {lead} --part");
    let second = kestrel(dir, &format!("{bench} 2/2 --load-threads 3")).spawn().unwrap();
    succeed(&mut kestrel(dir, &format!("{bench} 1/2 --report report.json")));
    assert!(second.wait_with_output().unwrap().status.success());
    let together = report(dir);
    for key in ["/ops/offered", "/calls/offered", "/checked/accounts_added_up"] {
        assert_eq!(together.pointer(key), alone.pointer(key), "{key}");
    }

    let again = kestrel(dir, &format!("{bench} 1/1")).output().unwrap();
    assert!(!again.status.success() && text(&again).contains("already has markets"));
}

#[test]
fn a_bad_scenario_is_refused_with_its_line() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("bad.toml"), "seed = 2\nmakrs = 5").unwrap();
    let output = kestrel(dir.path(), "bench bad.toml").output().unwrap();
    assert!(!output.status.success());
    assert!(text(&output).contains("line 2") && text(&output).contains("unknown field `makrs`"));
}

#[test]
fn a_command_that_fails_beside_the_load_fails_the_run() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("small.toml"), SMALL).unwrap();
    let output = kestrel(dir.path(), "bench small.toml --beside false").output().unwrap();
    let is_named = text(&output).contains("the command beside the load: exit status: 1");
    assert!(!output.status.success() && is_named, "{}", text(&output));
}

#[test]
fn the_load_waits_for_the_command_beside_it_to_be_ready() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("small.toml"), SMALL).unwrap();
    // The end of the load would end its input.
    let beside = "sh -c '! timeout 5 cat && touch ready && cat'";
    succeed(kestrel(dir.path(), "bench small.toml --beside-ready ready --beside").arg(beside));
}

#[test]
fn a_run_with_too_much_unanswered_offers_no_more_and_fails_with_its_report() {
    let dir = tempfile::tempdir().unwrap();
    let away = "\n[[fault]]\nat_s = 0\ntarget = 'makers'\ncount = 31\nfor_s = 2";
    std::fs::write(
        dir.path().join("away.toml"),
        SMALL.replace("= 500\ncalls", "= 4000\ncalls") + away,
    )
    .unwrap();
    let bench = "bench away.toml --report report.json --unanswered-mib 1";
    let output = kestrel(dir.path(), bench).output().unwrap();
    assert!(!output.status.success(), "{}", text(&output));
    let report = report(dir.path());
    let violations = report["violations"].as_array().unwrap();
    let is_stop = |it: &Value| it.as_str().unwrap().contains("stopped offering");
    assert!(!violations.is_empty() && violations.iter().all(is_stop), "{report}");
    // A mebibyte is 2,621 requests of one operation.
    let count = |key: &str| report["ops"][key].as_u64().expect(key);
    assert!((2_000..3_000).contains(&count("offered")), "{report}");
    assert_eq!(count("offered"), count("acknowledged") + count("refused"), "{report}");
    assert_eq!(report["checked"]["order_lists_compared"], 31, "{report}");
}

#[test]
fn the_null_venue_answers_the_load_of_a_real_one_at_its_closes() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("small.toml"), format!("watchers = 2\n{SMALL}")).unwrap();
    succeed(&mut kestrel(dir.path(), "bench small.toml --report report.json"));
    let offered = report(dir.path())["ops"]["offered"].clone();
    let output =
        kestrel(dir.path(), "bench small.toml --null --report report.json").output().unwrap();
    let (said, null) = (text(&output), report(dir.path()));
    assert!(said.lines().last().unwrap().contains("0 violations; on the null venue"), "{said}");
    assert_eq!([&null["ops"]["offered"], &null["ops"]["acknowledged"]], [&offered; 2]);
    // Answers wait for a close, which is half a block away on average.
    assert!(null["order_wait_ms"]["p50"].as_f64() > Some(40.0), "{said}");
}

#[test]
fn thin_margins_and_quiet_markets_reject_orders_and_break_no_promise() {
    let dir = tempfile::tempdir().unwrap();
    let keys = "maker_headroom = 1.1\nquiet_markets = 1\n";
    let scenario = keys.to_owned() + &SMALL.replace("duration_s = 2", "duration_s = 15");
    std::fs::write(dir.path().join("thin.toml"), scenario).unwrap();
    succeed(&mut kestrel(dir.path(), "bench thin.toml --report report.json"));
    let report = report(dir.path());
    let mut reasons = report["reasons"].as_object().unwrap().keys();
    let stale = format!("operation rejected: {}", kestrel_types::Reject::StalePrice);
    assert!(reasons.any(|it| *it == stale), "{}", report["reasons"]);
    assert!(report["ops"]["rejected"].as_u64().unwrap() < 750, "{}", report["reasons"]);
}

#[test]
fn bots_on_sockets_are_told_the_truth_through_every_fault() {
    let dir = tempfile::tempdir().unwrap();
    let everything = include_str!("../../../scenarios/everything.toml");
    let crash = "[[fault]]\nat_s = 4\ntarget = 'gateway'\nfor_s = 1";
    let scenario = format!("web_share = 0.5\nweb_books = 2\n{everything}\n{crash}");
    std::fs::write(dir.path().join("web.toml"), scenario).unwrap();
    succeed(&mut kestrel(dir.path(), "bench web.toml --report report.json --history history"));
    succeed(&mut kestrel(dir.path(), "check history --replay"));

    let report = report(dir.path());
    let count = |key: &str| report.pointer(key).and_then(Value::as_u64).expect(key);
    let answered = count("/ops/acknowledged") + count("/ops/refused");
    assert_eq!(count("/ops/offered"), answered, "{} {}", report["ops"], report["reasons"]);
    for key in ["/books_read", "/checked/socket_answers_compared", "/checked/socket_rows_compared"]
    {
        assert!(count(key) > 0, "{key}");
    }
}

#[test]
fn a_bot_with_several_wallets_is_checked_and_replayed() {
    let dir = tempfile::tempdir().unwrap();
    let one_maker = SMALL.replace("= 31", "= 1").replace("= 500\ncalls", "= 2500\ncalls");
    std::fs::write(dir.path().join("large.toml"), format!("web_share = 1\n{one_maker}")).unwrap();
    succeed(&mut kestrel(dir.path(), "bench large.toml --report report.json --history history"));
    succeed(&mut kestrel(dir.path(), "check history --replay"));
    assert!(report(dir.path())["checked"]["socket_answers_compared"].as_u64() > Some(2_500));
}

#[test]
fn bots_with_one_logon_are_checked_and_replayed_over_tls() {
    let dir = tempfile::tempdir().unwrap();
    let scenario = format!("web_share = 1\nweb_logon = true\ntls = true\n{SMALL}");
    std::fs::write(dir.path().join("logon.toml"), scenario).unwrap();
    succeed(&mut kestrel(dir.path(), "bench logon.toml --report report.json --history history"));
    succeed(&mut kestrel(dir.path(), "check history --replay"));
    assert!(report(dir.path())["checked"]["socket_answers_compared"].as_u64() > Some(0));
}

#[test]
fn nodes_that_limp_are_frozen_again_and_again_and_break_no_promise() {
    let dir = tempfile::tempdir().unwrap();
    let limp = |target| format!("\n[[fault]]\nat_s = 0\naction = 'limp'\ntarget = '{target}'");
    let scenario = SMALL.to_owned() + &["leader", "follower", "gateway"].map(limp).concat();
    std::fs::write(dir.path().join("limp.toml"), scenario).unwrap();
    let mut bench = kestrel(dir.path(), "bench limp.toml --report report.json").spawn().unwrap();
    let (mut frozen, mut freezes) = (Vec::new(), BTreeMap::<String, u32>::new());
    while bench.try_wait().unwrap().is_none() {
        let before = std::mem::replace(&mut frozen, frozen_children(bench.id()));
        for pid in frozen.iter().filter(|pid| !before.contains(pid)) {
            *freezes.entry(pid.clone()).or_default() += 1;
        }
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    let output = bench.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    assert!(freezes.len() == 3 && freezes.values().all(|&count| count > 1), "{freezes:?}");
    assert_eq!(report(dir.path())["checked"]["outages"], 0);
}

fn frozen_children(parent: u32) -> Vec<String> {
    let read = |path: String| std::fs::read_to_string(path).unwrap_or_default();
    let children = read(format!("/proc/{parent}/task/{parent}/children"));
    let is_frozen = |pid: &&str| read(format!("/proc/{pid}/stat")).contains(") T ");
    children.split_whitespace().filter(is_frozen).map(Into::into).collect()
}

#[test]
fn with_tls_a_local_cluster_serves_makers_and_bots_only_over_it() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("tls.toml"), format!("tls = true\nweb_share = 0.5\n{SMALL}"))
        .unwrap();
    succeed(&mut kestrel(dir.path(), "bench tls.toml --report report.json --keep venue"));
    let config = kestrel_net::ClusterConfig::load(&dir.path().join("venue/cluster.toml")).unwrap();
    for gateway in config.gateways {
        assert!(gateway.http_url().starts_with("https:") && !gateway.address.is_loopback());
        assert!(gateway.address.resolve().unwrap().ip().to_canonical().is_loopback());
    }
    assert!(report(dir.path())["checked"]["socket_answers_compared"].as_u64() > Some(0));
}
