//! Files that operators copy, paste and edit.

use crate::{kestrel, outcome};
use kestrel_net::{Authority, ClusterConfig, KeyFile};
use std::path::Path;

fn run(dir: &Path, line: &str) -> String {
    let (succeeded, said) = outcome(kestrel(dir, line).output().unwrap());
    assert!(succeeded, "{line}\ngave: {said}");
    said
}

#[test]
fn keys_certificates_and_the_cluster_file_may_be_saved_as_windows_saves_them() {
    let utf8 = |text: &str| text.as_bytes().to_vec();
    let utf16 = |text: &str| text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for encode in [utf8, utf16] {
        let dir = tempfile::tempdir().unwrap();
        let init = "init prod --replicas 127.0.0.1,127.0.0.2,127.0.0.3 --gateways 127.0.0.1";
        run(dir.path(), init);
        let before = run(dir.path(), "certs list prod");
        let keys = dir.path().join("prod/keys").read_dir().unwrap().map(|it| it.unwrap().path());
        for path in keys.chain([dir.path().join("prod/cluster.toml")]) {
            let text = std::fs::read_to_string(&path).unwrap().replace('\n', "\r\n");
            std::fs::write(path, encode(&format!("\u{feff}{text}"))).unwrap();
        }
        assert_eq!(run(dir.path(), "certs list prod"), before);
        KeyFile::load(&dir.path().join("prod/keys/oracle.key")).unwrap();
        run(dir.path(), "certs renew prod replica-1");
        run(dir.path(), "certs retire prod");
    }
}

#[test]
fn a_certificate_that_has_expired_is_not_said_to_expire_soon() {
    let dir = tempfile::tempdir().unwrap();
    run(dir.path(), "init prod --replicas 127.0.0.1,127.0.0.2,127.0.0.3 --gateways 127.0.0.1");
    run(dir.path(), "certs renew prod replica-2 --days 5");
    let config = ClusterConfig::load(&dir.path().join("prod/cluster.toml")).unwrap();
    Authority::open(config).unwrap().renew(&["replica-1".parse().unwrap()], -1).unwrap();
    let list = run(dir.path(), "certs list prod");
    let note = |id| list.split(" replica-").find(|it| it.starts_with(id)).unwrap();
    assert!(note('1').contains("EXPIRED") && !note('1').contains("soon"), "{list}");
    assert!(note('2').contains("expires soon") && !note('2').contains("EXPIRED"), "{list}");
}

#[test]
fn what_is_no_host_is_refused_and_not_taken_for_a_name() {
    let dir = tempfile::tempdir().unwrap();
    let refuses = |line: &str| {
        let (succeeded, said) = outcome(kestrel(dir.path(), line).output().unwrap());
        assert!(!succeeded && said.contains("is not a host"), "{line}\ngave: {said}");
    };
    refuses("init prod --replicas r1;r2;r3 --gateways g1");
    run(dir.path(), "init prod --replicas r_1,r-2.example.,::1 --gateways 127.0.0.1");
    let path = dir.path().join("prod/cluster.toml");
    let clean = std::fs::read_to_string(&path).unwrap();
    let with_http = |address| std::fs::write(&path, clean.replace("127.0.0.1:7301", address));
    for address in ["http://127.0.0.1:7301", "\u{200b}127.0.0.1:7301", "127.0.0.1:7301:7302"] {
        with_http(address).unwrap();
        refuses("certs list prod");
    }
    for address in ["127.0.0.1 :7301", " [::1]:7301", "LocalHost:7301"] {
        with_http(address).unwrap();
        assert!(ClusterConfig::load(&path).unwrap().gateways[0].http.is_loopback(), "{address}");
    }
}

#[test]
fn a_no_break_space_is_named_in_every_file_and_no_secret_is_quoted() {
    let dir = tempfile::tempdir().unwrap();
    run(dir.path(), "init prod --replicas 127.0.0.1,127.0.0.2,127.0.0.3 --gateways 127.0.0.1");
    std::fs::write(dir.path().join("load.toml"), "seed = 1\n\nmakers = 2\n").unwrap();
    let secret = KeyFile::load(&dir.path().join("prod/keys/oracle.key")).unwrap().token();
    for (file, field, line) in [
        ("load.toml", "makers", "bench load.toml --dry-run"),
        ("prod/keys/oracle.key", "secret", "admin price BTC 1 --cluster prod/cluster.toml"),
        ("prod/cluster.toml", "operator", "certs list prod"),
    ] {
        let path = dir.path().join(file);
        let text = std::fs::read_to_string(&path).unwrap();
        let pasted = text.replace(&format!("{field} = "), &format!("{field} =\u{a0}"));
        std::fs::write(path, pasted).unwrap();
        let (succeeded, said) = outcome(kestrel(dir.path(), line).output().unwrap());
        assert!(!succeeded && said.contains("no-break space") && said.contains("line 3"), "{said}");
        assert!(!said.contains(&secret[2..]), "{said}");
    }
}

#[test]
fn no_command_takes_a_place_elsewhere_for_a_folder_on_this_host() {
    let dir = tempfile::tempdir().unwrap();
    for (line, place) in [
        ("init PLACE --replicas 127.0.0.1 --gateways 127.0.0.1", "s3://venue/keys"),
        ("key new PLACE", "s3://venue/key"),
        ("backup --data data --to PLACE", "gs://backups/monday"),
        ("backup --data data --to PLACE", "s3:/backups/monday"),
        ("backup --data data --to PLACE", "me@nas:/backups"),
        ("backup --data data --to here --records-to PLACE", "nas:records"),
        ("backup --data PLACE --to here", "s3://venue/data"),
        ("replica --cluster file --id 1 --data PLACE", "s3://venue/data"),
        ("restore --cluster file --id 1 --from here --data PLACE", "s3://venue/data"),
        ("log PLACE", "s3://backups/monday"),
        ("bench scenario --report PLACE", "s3://reports/peak"),
        ("program new PLACE", "https://example.invalid/program"),
        ("status --cluster PLACE", "s3://venue/cluster.toml"),
    ] {
        let line = line.replace("PLACE", place);
        let (succeeded, said) = outcome(kestrel(dir.path(), &line).output().unwrap());
        assert!(
            !succeeded && said.contains(place) && said.contains("on this host"),
            "{line}: {said}"
        );
        assert_eq!(dir.path().read_dir().unwrap().count(), 0, "{line}");
    }
}

#[test]
fn init_writes_the_sites_and_warns_if_one_has_a_majority() {
    let dir = tempfile::tempdir().unwrap();
    assert!(
        !run(dir.path(), "init spread --replicas a@east,b@west,c@north --gateways a@east")
            .contains("WARNING")
    );
    let said = run(dir.path(), "init prod --replicas a@East,b@east,c@west --gateways a");
    assert!(said.contains("WARNING: site east has 2 of the 3 voters"), "{said}");
    let copy = ClusterConfig::load(&dir.path().join("prod/hosts/a/cluster.toml")).unwrap();
    assert_eq!(copy.replicas[2].site.as_ref().unwrap().to_string(), "west");
}

#[test]
fn a_damaged_log_is_printed_up_to_the_damage_and_then_the_command_fails() {
    let dir = tempfile::tempdir().unwrap();
    let saved = "tests/promises/backups/saved-5/folder/.";
    let copy = std::process::Command::new("cp").args(["-r", saved]).arg(dir.path()).status();
    assert!(copy.unwrap().success());
    assert!(run(dir.path(), "log .").contains(r#""index""#));

    let files = dir.path().join("log").read_dir().unwrap().map(|it| it.unwrap().path());
    let path = files.max().unwrap();
    let mut bytes = std::fs::read(&path).unwrap();
    let after_the_checkpoint = bytes.len() * 6 / 7;
    bytes[after_the_checkpoint] ^= 1;
    std::fs::write(path, bytes).unwrap();
    let (succeeded, said) = outcome(kestrel(dir.path(), "log .").output().unwrap());
    assert!(!succeeded && said.contains("the log is damaged after entry"));
}
