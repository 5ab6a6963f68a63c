//! Commands whose output is full or closed still do their work, and say what is true.

use crate::*;

fn full_disk() -> Stdio {
    std::fs::File::create("/dev/full").unwrap().into()
}

fn closed_pipe() -> Stdio {
    std::io::pipe().unwrap().1.into()
}

/// The exit code, and what the command wrote to standard error.
fn unshown(dir: &Path, line: &str, output: Stdio) -> (Option<i32>, String) {
    let output = kestrel(dir, line).stdout(output).output().unwrap();
    (output.status.code(), outcome(output).1)
}

fn says_that_it_has_run(dir: &Path, line: &str) -> String {
    let (code, said) = unshown(dir, line, full_disk());
    assert!(code == Some(1) && said.contains("it has run"), "{line}\ngave {code:?}: {said}");
    said
}

#[test]
fn a_command_that_has_written_its_files_says_so_if_its_output_is_full() {
    let dir = tempfile::tempdir().unwrap();
    for line in [
        "init prod --replicas 127.0.0.1,127.0.0.2,127.0.0.3 --gateways 127.0.0.1",
        "certs new-authority prod",
        "certs renew prod",
        "certs retire prod",
        "program new own",
    ] {
        says_that_it_has_run(dir.path(), line);
    }
    let said = says_that_it_has_run(dir.path(), "key new ann.key --account 1");
    let key = kestrel_net::KeyFile::load(&dir.path().join("ann.key")).unwrap();
    assert!(said.contains(&hex::encode(key.public_bytes())), "{said}");
    assert_eq!(unshown(dir.path(), "program new other", closed_pipe()).0, Some(0));
}

#[test]
fn a_control_says_that_it_has_run_and_a_dry_run_that_reverts_fails_unread() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    says_that_it_has_run(up.dir, "cluster hand-over");
    up.play("program dry-run 11 u8:200 !> would revert");
    assert_eq!(unshown(up.dir, "program dry-run 11 u8:200", closed_pipe()).0, Some(1));
}

#[test]
fn a_backup_finishes_unread_and_a_restore_only_if_it_can_print_its_list() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let restore = "restore --cluster kestrel-data/cluster.toml --id 1 --from backup";
    says_that_it_has_run(up.dir, "backup --data kestrel-data/replica-1 --to backup");
    says_that_it_has_run(up.dir, &format!("{restore} --data restored"));
    let unread = |line: &str, errors| {
        kestrel(up.dir, line).stdout(closed_pipe()).stderr(errors).status().unwrap().code()
    };
    for line in ["backup --data kestrel-data/replica-1 --to second", "verify second"] {
        assert_eq!(unread(line, full_disk()), Some(0), "{line}");
    }

    up.play("admin deposit 1 500 --reference wire => deposited 500");
    up.play("backup --data kestrel-data/replica-1 --to later => backed up");
    let line = format!("{restore} --data third --abandoned later");
    for errors in [full_disk(), closed_pipe()] {
        assert_eq!(unread(&line, errors), Some(1));
        assert!(!up.run("verify third").0);
    }
    let (code, said) = unshown(up.dir, &line, closed_pipe());
    assert!(code == Some(0) && said.contains("wire, is abandoned; send it again"), "{said}");
    up.play("verify third => are sound");
}

#[test]
fn a_local_venue_runs_although_nobody_reads_it() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = kestrel(dir.path(), "up --no-oracle");
    let mut child = command.stdout(closed_pipe()).stderr(full_disk()).spawn().unwrap();
    while !dir.path().join("kestrel-data/endpoints.json").exists() {
        assert_eq!(child.try_wait().unwrap(), None);
        std::thread::sleep(Duration::from_millis(50));
    }
    let up = Up { dir: dir.path(), child, nodes: String::new() };
    up.play("withdraw 7 => withdrew 7");
}
