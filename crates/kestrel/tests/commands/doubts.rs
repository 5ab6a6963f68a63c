//! Commands that lose their answer, and are run again.

use crate::tripwire::{Caught, Tripwire};
use crate::*;

const UNIT: i64 = 1_000_000;

/// How a command comes to be in doubt.
#[derive(Clone, Copy, Debug)]
enum Fault {
    /// Three replicas freeze as its request arrives, and thaw once it has given up.
    Freeze,
    /// Its request runs, and it gets this signal before the answer.
    AnswerLost(Signal),
    /// Its request is lost, and it gets this signal.
    RequestLost(Signal),
}

impl Up<'_> {
    /// Starts a command, and stops its request on the way.
    fn catch(&self, line: &str) -> (Child, Caught) {
        let wire = Tripwire::before(&self.dir.join("kestrel-data/cluster.toml"));
        let mut command = kestrel(self.dir, &format!("{line} --gateway 1"));
        command.env("KESTREL_CLUSTER", &wire.cluster).stdout(Stdio::piped()).stderr(Stdio::piped());
        (command.spawn().unwrap(), wire.wait())
    }

    /// Makes the relayed cluster file, which a printed line names, lead to the gateway itself.
    fn mend_link(&self) {
        let data = self.dir.join("kestrel-data");
        std::fs::copy(data.join("cluster.toml"), data.join("relayed.toml")).unwrap();
    }

    /// Interrupts a command, and keeps its request on the way.
    fn hold_up(&self, line: &str) -> (String, Caught) {
        let (child, request) = self.catch(line);
        kill_process(Pid::from_child(&child), Signal::INT).unwrap();
        let (_, text) = outcome(child.wait_with_output().unwrap());
        self.mend_link();
        (text, request)
    }

    fn notes(&self) -> Vec<std::path::PathBuf> {
        let files = self.dir.join("kestrel-data/keys").read_dir().unwrap();
        let files = files.map(|it| it.unwrap().path());
        files.filter(|it| it.to_string_lossy().contains("unsettled-")).collect()
    }

    /// Runs a command into a doubt, and gives what it said.
    fn doubt(&self, line: &str, fault: Fault) -> String {
        let (child, mut request) = self.catch(line);
        let followers = if let Fault::Freeze = fault { self.followers() } else { Vec::new() };
        let signal_three = |signal| {
            followers.iter().take(3).for_each(|pid| kill_process(*pid, signal).unwrap());
        };
        signal_three(Signal::STOP);
        if let Fault::Freeze | Fault::AnswerLost(_) = fault {
            request.pass();
        }
        if let Fault::AnswerLost(_) = fault {
            self.flush();
        }
        if let Fault::AnswerLost(signal) | Fault::RequestLost(signal) = fault {
            kill_process(Pid::from_child(&child), signal).unwrap();
        }
        let (succeeded, text) = outcome(child.wait_with_output().unwrap());
        signal_three(Signal::CONT);
        self.mend_link();
        assert!(!succeeded, "{line}\ngave: {text}");
        self.flush();
        text
    }

    /// Returns once a request that is sent now has run.
    fn flush(&self) {
        self.play("dead-man 0 --gateway 1 --key kestrel-data/keys/account-8.key ~> done");
    }

    fn followers(&self) -> Vec<Pid> {
        let leader = format!("replica-{}", self.json("status")["leader"]);
        self.pids(|name| name.starts_with("replica") && name != leader)
    }

    fn pids(&self, is_wanted: impl Fn(&str) -> bool) -> Vec<Pid> {
        let nodes = self.nodes.split(',').flat_map(|node| node.trim().split_once(' '));
        nodes
            .filter(|(name, _)| is_wanted(name))
            .map(|(_, pid)| Pid::from_raw(pid.parse().unwrap()).unwrap())
            .collect()
    }

    /// Checks what a script does to all deposits less withdrawals.
    fn moves(&self, units: i64, script: impl FnOnce()) {
        let before = self.total("net_deposits");
        script();
        assert_eq!(self.total("net_deposits") - before, units * UNIT);
    }

    /// Runs a command line that a command in doubt printed.
    fn follow_advice(&self, text: &str) -> String {
        let line = advised(text);
        let (succeeded, text) = self.run(&line);
        assert!(succeeded, "{line}\ngave: {text}");
        text
    }
}

fn advised(text: &str) -> String {
    text.rsplit_once(env!("CARGO_BIN_EXE_kestrel")).expect(text).1.replace('\'', "")
}

#[test]
fn a_deposit_in_doubt_behind_three_frozen_replicas_is_credited_once_when_run_again() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let mut said = String::new();
    up.moves(1_000, || {
        said = up.doubt("admin deposit 2 1000 --timeout 3", Fault::Freeze);
        up.play("admin deposit 2 1_000.0 => done");
    });
    assert!(said.contains("in doubt") && said.contains("--reference cli-"), "{said}");
    up.moves(0, || assert!(up.follow_advice(&said).contains("a repeat")));
    up.moves(2_000, || up.play("admin deposit 2 1000 => done \n admin deposit 2 1000 => done"));
}

#[test]
fn every_movement_of_money_runs_once_however_its_command_was_stopped() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let open = format!("admin open-account --deposit 7 --owner {}", "ab".repeat(32));
    for (line, units) in
        [("admin deposit 2 7", 7), ("admin insure 7", 7), (&open, 7), ("withdraw 7", -7)]
    {
        up.moves(units, || {
            up.doubt(line, Fault::AnswerLost(Signal::KILL));
            up.play(&format!("{line} => a repeat"));
        });
        up.moves(units, || _ = up.follow_advice(&up.doubt(line, Fault::RequestLost(Signal::INT))));
        // Both doubts are settled, so this one is new.
        up.moves(units, || up.play(&format!("{line} => durable")));
    }
    // A command that still waits is not in doubt, so an equal one beside it is a second deposit.
    up.moves(14, || {
        let (mut waiting, mut request) = up.catch("admin deposit 2 7 --timeout 60");
        up.play("admin deposit 2 7 => done");
        request.pass();
        up.flush();
        waiting.kill().and_then(|()| waiting.wait()).unwrap();
    });
    // Another key settles it, but not one that may not deposit.
    let (_, public) = up.run("key new kestrel-data/keys/second.key --account 0");
    up.moves(0, || {
        up.play(&format!(
            "key add {public} --role operator --key kestrel-data/keys/operator.key => added
             admin deposit 2 7 --key kestrel-data/keys/oracle.key !> may not
             admin deposit 2 7 --key kestrel-data/keys/second.key => a repeat"
        ));
    });
}

#[test]
fn a_reference_runs_once_across_gateways_a_failover_and_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    up.moves(5, || {
        up.play(
            "admin reference wire-1 => has not run
             admin deposit 99 10 --reference wire-1 !> unknown account
             admin deposit 2 10 --reference wire-1 --gateway 1 => reference wire-1 deposited 10
             admin deposit 2 10 --reference wire-1 --gateway 2 => a repeat, which moved nothing
             admin deposit 2 11 --reference wire-1 !> already been used for a different movement
             admin insure 10 --reference wire-1 !> already been used for a different movement
             admin deposit 2 10 --reference wire-ü !> printable ASCII
             withdraw 5 --reference wire-1 as2 => reference wire-1 withdrew 5 from account 2
             cluster hand-over => done
             withdraw 5 --reference wire-1 as2 ~> a repeat
             events as2 => reference wire-1 deposited 10 to account 2
             admin reference wire-1 --account 2 --key kestrel-data/keys/account-1.key !> needs the",
        );
    });
    drop(up);
    let up = Up::start(dir.path());
    up.moves(0, || {
        up.play(
            r#"admin deposit 2 10 --reference wire-1 --json => "repeat":true
               admin reference wire-1 => deposited 10 to account 2
               admin reference wire-1 --account 2 => withdrew 5
               reference wire-1 as2 => withdrew 5"#,
        );
    });
}

#[test]
fn an_opening_in_doubt_leaves_no_wrong_key_file_and_is_finished_by_running_it_again() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let faults = [Fault::Freeze, Fault::AnswerLost(Signal::KILL), Fault::RequestLost(Signal::TERM)];
    for (account, fault) in (13..).zip(faults) {
        let line = format!("admin open-account --new-key {account}.key --timeout 3 --deposit 60");
        up.moves(60, || {
            up.doubt(&line, fault);
            assert!(!dir.path().join(format!("{account}.key")).exists(), "after {fault:?}");
            up.play(&format!(
                "{line}0 !> holds the key of an opening in doubt
                 {line} --key kestrel-data/keys/oracle.key !> may not
                 {line} => account {account} opened
                 account --key {account}.key => collateral 60
                 {line} !> already exists, with a key of account {account}"
            ));
        });
    }
    up.play(
        "admin open-account --new-key ann.key --reference ann => account 16 opened
         admin open-account --new-key ann.key --reference ann => a repeat
         admin open-account --new-key bob.key --reference ann !> already been used",
    );
    let names = dir.path().read_dir().unwrap().map(|it| it.unwrap().file_name());
    let mut names = Vec::from_iter(names);
    names.sort();
    assert_eq!(names, ["13.key", "14.key", "15.key", "ann.key", "kestrel-data"]);
}

#[test]
fn orders_calls_and_listings_in_doubt_happen_once_and_a_cancel_is_never_taken_for_a_retry() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    up.play("order sell 1 BTC 65000 as2 => accepted \n leverage SOL 5 --isolated => done");
    for fault in [Fault::AnswerLost(Signal::INT), Fault::RequestLost(Signal::TERM)] {
        let said = up.doubt("order buy 0.1 BTC", fault);
        up.play("admin price BTC 65001 => done");
        assert!(up.follow_advice(&said).contains("bought 0.1 BTC"));
    }
    let terms = r#"{"manager":1,"band_ppm":50000,"anyone_may_trade":false}"#;
    for (line, answer) in [
        ("isolate SOL 100", "a repeat"),
        (&format!("program deploy --copy 11 --example vault {terms}"), "deployed as program 13"),
        ("admin list DOGE --lot-decimals 0 --tick 0.0001 --mark 0.1", "market 3 listed"),
    ] {
        let text = up.follow_advice(&up.doubt(line, Fault::AnswerLost(Signal::INT)));
        assert!(text.contains(answer), "{text}");
    }
    up.play("account => BTC 0.2 \n account => SOL 0 0 0 0 5 100 \n program show 14 !> unknown");

    assert!(up.doubt("cancel-all", Fault::AnswerLost(Signal::INT)).contains("does no harm"));
    up.play("order buy 1 ETH 2000 --id 5 => accepted \n cancel-all => order 5 removed");
    let said = up.doubt("cluster hand-over", Fault::RequestLost(Signal::INT));
    assert!(said.contains("`kestrel status`") && up.follow_advice(&said) == "done", "{said}");
}

#[test]
fn a_venue_on_the_first_rules_takes_money_once_and_settles_a_doubt_across_its_activation() {
    let dir = tempfile::tempdir().unwrap();
    let _founded = crate::found_under(dir.path(), 1);
    let up = Up::start(dir.path());
    let open = "admin open-account --new-key ann.key --deposit 60";
    up.moves(1_000 + 60 - 5, || {
        up.play("admin deposit 2 1000 --reference a !> rules 1, which have no references");
        let said = up.doubt("admin deposit 2 1000 --timeout 3", Fault::Freeze);
        assert!(said.contains("run this here") && !said.contains("--reference"), "{said}");
        up.follow_advice(&said);
        up.doubt("withdraw 5", Fault::AnswerLost(Signal::KILL));
        up.doubt(open, Fault::AnswerLost(Signal::KILL));
        up.play(&format!(
            "cluster activate --accept-changes => rules 8
             withdraw 5 => a repeat
             {open} => account 13 opened
             account --key ann.key => collateral 60"
        ));
    });
}

#[test]
fn a_command_whose_output_fails_keeps_its_answer_and_a_rejection_fails_anyway() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let full_disk = || Stdio::from(std::fs::File::create("/dev/full").unwrap());
    let closed_pipe = || Stdio::from(std::io::pipe().unwrap().1);
    let outputs: [&dyn Fn() -> Stdio; 2] = [&full_disk, &closed_pipe];
    for (round, output) in outputs.into_iter().enumerate() {
        let unshown = |line: &str| {
            let run = kestrel(up.dir, line).stdout(output()).output().unwrap();
            let (succeeded, text) = outcome(run);
            assert!(!succeeded, "{line}\ngave: {text}");
            text
        };
        let open = format!("admin open-account --new-key {round}.key --deposit 7");
        for (line, units) in [("withdraw 7", -7), (&open, 7), ("order buy 1 ETH 2000", 0)] {
            up.moves(units, || {
                assert!(unshown(line).contains("The command has run"));
                up.play(&format!("{line} => a repeat"));
            });
        }
        let owners = unshown("token new --owner");
        assert!(up.follow_advice(&unshown("token new")).contains("token 1-read-"));
        assert!(up.follow_advice(&owners).contains("token 1-owner-"));
        assert!(unshown("withdraw 2_000_000").contains("not enough margin"));
    }
    assert_eq!(up.json("account")["open_orders"], 2);
    assert_eq!(up.json("token list").as_array().unwrap().len(), 4);
    assert!(up.notes().is_empty());
}

#[test]
fn a_replace_or_a_ladder_in_doubt_does_not_offer_again_what_has_filled() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    up.play("order sell 6 SOL 150 as2 => accepted \n order buy 10 SOL 149 --id 7 => accepted");
    let said = up.doubt("replace 7 10 150", Fault::AnswerLost(Signal::INT));
    up.play("order sell 4 SOL 150 as2 => sold 4 SOL");
    assert!(up.follow_advice(&said).contains("bought 6 SOL"));
    up.play(&format!("{} !> nothing was done", advised(&said)));

    let said = up.doubt("quote SOL --bid 5@150", Fault::AnswerLost(Signal::INT));
    up.play("order sell 5 SOL 150 as2 => sold 5 SOL");
    assert!(up.follow_advice(&said).contains("a repeat"));
    assert_eq!(up.json("account")["open_orders"], 0);
}

#[test]
fn the_printed_line_keeps_its_key_and_its_cluster_in_any_shell() {
    let (dir, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path());
    up.moves(-7, || {
        let line = advised(&up.doubt("withdraw 7", Fault::AnswerLost(Signal::INT)));
        let mut pasted = kestrel(elsewhere.path(), &line);
        pasted.env("KESTREL_KEY", dir.path().join("kestrel-data/keys/account-2.key"));
        let (succeeded, text) = settled(&mut pasted);
        assert!(succeeded && text.contains("withdrew 7 from account 1"), "{text}");
    });
}

#[test]
fn a_first_try_that_arrives_after_its_doubt_was_settled_does_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    up.play("order buy 100 BTC 65000 --id 1 => accepted");
    up.moves(0, || {
        let (said, mut first) = up.hold_up("withdraw 900000");
        // Without the note, nothing can stop the first try.
        let note = up.notes().pop().unwrap();
        let saved = std::fs::read(&note).unwrap();
        std::fs::remove_file(&note).unwrap();
        up.play(&format!("{} !> may still be under way", advised(&said)));
        std::fs::write(&note, saved).unwrap();

        let (_, text) = up.run(&advised(&said));
        assert!(text.contains("error: rejected: not enough margin"), "{text}");
        up.play("cancel 1 => cancelled");
        first.pass();
        up.flush();
    });
    let (said, mut first) = up.hold_up("admin halt SOL");
    up.follow_advice(&said);
    up.play("admin open SOL => done");
    first.pass();
    up.flush();
    up.play("markets => SOL open \n order buy 1 SOL 140 --id 2 => accepted");
    let said = up.doubt("cancel 2", Fault::AnswerLost(Signal::INT));
    assert!(up.follow_advice(&said).contains("order 2 cancelled"));
}

#[test]
fn an_old_doubt_swallows_no_new_command_and_is_settled_by_its_own_line() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let age_note = || {
        let note = up.notes().pop().unwrap();
        let mut stored: serde_json::Value =
            serde_json::from_slice(&std::fs::read(&note).unwrap()).unwrap();
        stored["content"]["made"] = 1.into();
        std::fs::write(note, stored.to_string()).unwrap();
    };
    for (line, units) in [("admin deposit 2 7", 7), ("order buy 1 ETH 2000", 0)] {
        up.moves(units, || {
            let said = up.doubt(line, Fault::AnswerLost(Signal::INT));
            age_note();
            up.play(&format!("{line} !> nothing new was done \n {line} !> it has run"));
            assert!(up.follow_advice(&said).contains("a repeat"));
        });
        up.moves(units, || {
            up.doubt(line, Fault::RequestLost(Signal::INT));
            age_note();
            up.play(&format!("{line} => durable"));
        });
    }
    assert_eq!(up.json("account")["open_orders"], 2);
}

#[test]
fn money_moves_only_if_a_note_or_a_reference_guards_it() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let without_folders = |line: &str| {
        let key = std::fs::File::open(dir.path().join("kestrel-data/keys/account-1.key")).unwrap();
        let mut command = kestrel(up.dir, &format!("{line} --key /proc/self/fd/0"));
        command.env("XDG_STATE_HOME", "/dev/null");
        settled(command.stdin(key))
    };
    up.moves(0, || assert!(without_folders("withdraw 7").1.contains("nothing was sent")));
    up.moves(-7, || assert!(without_folders("withdraw 7 --reference a").0));
    assert!(without_folders("order buy 1 ETH 2000").1.contains("nothing was sent"));
    assert!(without_folders("cancel-all").0);
}

#[test]
fn an_opening_names_its_account_in_any_folder_and_keys_in_doubt_reach_the_cluster_file() {
    let (dir, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path());
    let said = up.doubt("admin open-account --new-key ann.key", Fault::AnswerLost(Signal::INT));
    assert!(said.contains("run this here"), "{said}");
    let (succeeded, text) = outcome(kestrel(elsewhere.path(), &advised(&said)).output().unwrap());
    assert!(!succeeded && text.contains("opened account 13"), "{text}");
    assert!(up.follow_advice(&said).contains("account 13 opened"));

    let (_, public) = up.run("key new second.key --account 0");
    let file = || std::fs::read_to_string(dir.path().join("kestrel-data/cluster.toml")).unwrap();
    let add = format!("key add {public} --role operator --key kestrel-data/keys/operator.key");
    up.play(&format!("{add} => key 3 added"));
    assert!(file().contains(&public));
    let revoke = "key revoke 3 --key second.key";
    up.doubt(revoke, Fault::AnswerLost(Signal::KILL));
    up.play(&format!("{revoke} => key 3 revoked \n {revoke} !> does not have this key"));
    assert!(!file().contains(&public));
}

#[test]
fn a_change_of_settings_that_is_held_up_undoes_no_other() {
    for rules in [4, 5] {
        let dir = tempfile::tempdir().unwrap();
        let _founded = crate::found_under(dir.path(), rules);
        let up = Up::start(dir.path());
        for (slow, quick) in [
            ("guards --band 0.3", "guards --jump 0.2"),
            ("terms BTC --leverage-max 5", "terms BTC --taker-fee 0.001"),
            ("limits --open-orders 500", "limits --ops-per-block 700"),
        ] {
            let (mut command, request) = up.catch(&format!("admin {slow} --timeout 60"));
            up.play(&format!("admin {quick} => done"));
            // Its client sends it again, straight to the gateway.
            up.mend_link();
            drop(request);
            assert!(command.wait().unwrap().success());
        }
        up.play(
            r#"marks --json => "jump":200000
               marks --json => "band":300000
               markets --json => "leverage_max":5
               markets --json => "taker_fee":1000
               venue => open orders limit 500 operations per block 700"#,
        );
    }
}

#[test]
fn a_ceiling_that_is_held_up_undoes_no_other() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let (mut command, request) = up.catch("admin limits --account 1 --open-orders 5 --timeout 60");
    up.play("admin limits --account 1 --ops-per-block 7 => done");
    up.mend_link();
    drop(request);
    assert!(command.wait().unwrap().success());
    up.play(
        r#"admin account 1 --json => "ceilings":{"open_orders_max":5,"ops_per_block_max":7}
           admin limits --account 1 --ops-per-block 30000 => done
           admin account 1 --json => "ceilings":{"open_orders_max":5,"ops_per_block_max":null}"#,
    );
}

#[test]
fn under_rules_3_a_change_of_settings_asks_for_an_activation() {
    let dir = tempfile::tempdir().unwrap();
    let _founded = crate::found_under(dir.path(), 3);
    Up::start(dir.path()).play(
        "admin guards --band 0.3 !> kestrel cluster activate
         admin terms BTC --leverage-max 5 !> kestrel cluster activate
         admin limits --account 1 --ops-per-block 0 !> cannot be below the venue's
         admin limits --open-orders 500 !> kestrel cluster activate",
    );
}

#[test]
fn a_retry_that_fails_keeps_the_reference_of_money_that_has_moved() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let (_, public) = up.run("key new kestrel-data/keys/second.key --account 1");
    up.play(&format!("key add {public} --role owner => added"));
    // No file can grow, and another key cannot ask for the first answer.
    up.moves(-7, || {
        up.doubt("withdraw 7", Fault::AnswerLost(Signal::KILL));
        let line = "withdraw 7 --key kestrel-data/keys/second.key";
        let script = format!("trap '' XFSZ; ulimit -f 0; exec \"$0\" {line} >/dev/full");
        let mut full = Command::new("sh");
        full.args(["-c", &script, env!("CARGO_BIN_EXE_kestrel")]).current_dir(up.dir);
        assert!(!full.env_clear().output().unwrap().status.success());
        up.play(&format!("{line} => a repeat"));
    });
}

/// A second grant is rejected, since the first gave the account an owner.
#[test]
fn a_grant_in_doubt_is_settled_as_what_must_happen_once() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let said = up.hold_up(&format!("admin grant-owner 2 0x{}", "12".repeat(20))).0;
    assert!(said.contains("--settle") && !said.contains("no harm"), "{said}");
}

#[test]
fn a_deployment_in_doubt_happens_once_although_its_line_brings_other_code_the_second_time() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let build = |wasm| std::fs::write(dir.path().join("own.wasm"), wasm).unwrap();
    let (line, settle) = ("program deploy --code own.wasm", "--settle");
    for (program, fault) in
        [(13, Fault::AnswerLost(Signal::INT)), (14, Fault::RequestLost(Signal::INT))]
    {
        build(kestrel_examples::compute::WASM);
        let said = up.doubt(line, fault);
        build(kestrel_examples::liquidator::WASM);
        let (succeeded, refusal) = up.run(line);
        let id = said.rsplit_once(settle).unwrap().1;
        assert!(!succeeded && refusal.contains(&format!("{settle}{id}")), "{refusal}");
        // The second try is left in doubt as well.
        if let Fault::RequestLost(_) = fault {
            let full_disk = std::fs::File::create("/dev/full").unwrap();
            let unshown = kestrel(up.dir, &advised(&said)).stdout(full_disk).output().unwrap();
            assert!(outcome(unshown).1.contains("The command has run"));
            up.play(&format!("{line} => deployed as program {program}"));
        } else {
            assert!(up.follow_advice(&said).contains(&format!("deployed as program {program}")));
        }
        up.play(&format!("program show {} !> unknown", program + 1));
        assert!(up.notes().is_empty());
    }
}

#[test]
fn an_upgrade_in_doubt_is_found_although_its_code_has_changed() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let build = |pages: u8| {
        let text = format!(
            r#"(module (memory (export "memory") {pages}) (func (export "call") (export "migrate")))"#
        );
        std::fs::write(dir.path().join("own.wasm"), wat::parse_str(text).unwrap()).unwrap();
    };
    build(1);
    up.play("program deploy --code own.wasm --upgrade-delay 2592000 => program 13");
    let (line, full_disk) =
        ("program upgrade 13 --code own.wasm", std::fs::File::create("/dev/full"));
    let said = outcome(kestrel(up.dir, line).stdout(full_disk.unwrap()).output().unwrap()).1;
    build(2);
    up.play(&format!("{line} !> other code was left in doubt"));
    assert!(up.follow_advice(&said).contains("a repeat"));
    assert!(up.notes().is_empty());
}

#[test]
fn a_wild_price_in_doubt_is_not_confirmed_by_its_own_retry() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let mark = || number(&up.json("markets")[0]["mark"]);
    // Then any later block could confirm it.
    up.play("admin guards --jump-wait-ms 1 => done");
    let said = up.doubt("admin price BTC 6500", Fault::AnswerLost(Signal::INT));
    let retry_said = up.doubt("admin price BTC 6500", Fault::RequestLost(Signal::INT));
    assert_eq!(advised(&retry_said), advised(&said));
    let text = up.follow_advice(&said);
    up.flush();
    assert_eq!(mark(), 650_000, "{text}");
    assert!(text.contains("a repeat") && text.contains("must be sent again"), "{text}");
    let full_disk = std::fs::File::create("/dev/full").unwrap();
    let unshown = kestrel(up.dir, "admin price ETH 250").stdout(full_disk).output().unwrap();
    assert!(!outcome(unshown).0);
    up.play("admin price ETH 250 => a repeat");
    up.play("admin price BTC 6500 => done \n markets ~> BTC open 6500 -");

    assert!(up.run(&advised(&said)).1.contains("that doubt is settled"));

    // The mark's own price is only made fresh, so it is sent again.
    let said = up.doubt("admin price BTC 6500", Fault::AnswerLost(Signal::INT));
    assert!(!up.follow_advice(&said).contains("a repeat"));
}

#[test]
fn a_price_that_looked_tame_is_not_sent_again_once_it_is_wild() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let full_disk = std::fs::File::create("/dev/full").unwrap();
    let unshown = kestrel(up.dir, "admin price BTC 60000").stdout(full_disk).output().unwrap();
    assert!(!outcome(unshown).0);
    // Two quick steps make a jump of a price that looked tame too, but only on a fast machine.
    up.play(
        "admin price BTC 65000 => done
         admin guards --jump 0.05 => done
         marks ~> jump 0.05
         admin price BTC 60000 => a repeat",
    );
    assert!(up.json("marks")["markets"][0]["jump"].is_null());
}

#[test]
fn an_old_note_holds_back_only_the_price_of_the_jump_that_it_may_have_started() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let leave_old_note = |price: u32| {
        let (line, full_disk) =
            (format!("admin price BTC {price}"), std::fs::File::create("/dev/full"));
        assert!(!outcome(kestrel(up.dir, &line).stdout(full_disk.unwrap()).output().unwrap()).0);
        for file in std::fs::read_dir(dir.path().join("kestrel-data/keys")).unwrap().flatten() {
            if file.file_name().to_string_lossy().starts_with("unsettled-") {
                let text = std::fs::read(file.path()).unwrap();
                let mut note: serde_json::Value = serde_json::from_slice(&text).unwrap();
                note["content"]["made"] = 1.into();
                std::fs::write(file.path(), note.to_string()).unwrap();
            }
        }
    };
    up.play("admin guards --jump-wait-ms 60000 => done");
    leave_old_note(64_999);
    up.play("admin price BTC 65000 => done");
    leave_old_note(6_500);
    up.play(
        "admin price BTC 6500 !> 10 minutes
         admin price BTC 64999 => done
         marks => BTC fresh 64999
         admin price BTC 6500 => a jump must be sent again",
    );
}

#[test]
fn one_keys_price_in_doubt_holds_up_no_other_key() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let second = "kestrel-data/keys/second.key";
    let public = up.run(&format!("key new {second} --account 0")).1;
    up.play(&format!(
        "admin guards --jump-wait-ms 60000 => done
         key add {public} --role oracle --key kestrel-data/keys/operator.key => added"
    ));
    let said = up.doubt("admin price BTC 40000", Fault::AnswerLost(Signal::INT));
    up.play(&format!("admin price BTC 40000 --key {second} => done"));
    assert!(up.follow_advice(&said).contains("a repeat"));
}

#[test]
fn a_retry_finds_its_doubt_or_fails_whatever_it_can_no_longer_read() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let unlistable = dir.path().join("loop");
    std::os::unix::fs::symlink(&unlistable, &unlistable).unwrap();
    let run = |line| settled(kestrel(up.dir, line).env("XDG_STATE_HOME", &unlistable));
    let (succeeded, text) = run("withdraw 7");
    assert!(!succeeded && text.contains("cannot look in"), "{text}");
    assert!(run("withdraw 7 --reference a").0 && run("key revoke 1").0);

    up.play("vault show 11 ~> manager");
    let by_schema =
        r#"program call 11 --spend 1000 {"deposit":{"amount":1000000000,"min_shares":0}}"#;
    let lines = ["vault deposit 11 1000", by_schema];
    let by_example = format!("{} --example vault", by_schema.replace("1000", "2000"));
    for line in [lines[0], lines[1], &by_schema.replace("1000", "2000")] {
        let full_disk = std::fs::File::create("/dev/full").unwrap();
        let (_, text) = outcome(kestrel(up.dir, line).stdout(full_disk).output().unwrap());
        assert!(text.contains("The command has run"), "{text}");
    }
    up.play("admin pause-program 11 => done");
    oracle::until("the pause to show", || !up.run("vault show 11").0);
    lines
        .into_iter()
        .chain([&*by_example])
        .for_each(|line| up.play(&format!("{line} => a repeat")));
}

#[test]
fn a_call_whose_receipt_no_gateway_can_bring_ends_in_doubt() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let line = r#"program call 11 --example vault --spend 10 {"deposit":{"amount":10000000,"min_shares":0}}"#;
    let gateways = up.pids(|name| name.starts_with("gateway"));
    let signal_all = |signal| gateways.iter().for_each(|pid| kill_process(*pid, signal).unwrap());
    let without_gateways = || {
        let mut command = kestrel(dir.path(), &format!("{line} --timeout 20"));
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(said.any(|line| line.contains("is queued")));
        signal_all(Signal::STOP);
        let deadline = Instant::now() + PATIENCE;
        while child.try_wait().unwrap().is_none() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(100));
        }
        let has_ended = child.try_wait().unwrap().is_some();
        signal_all(Signal::CONT);
        assert!(has_ended, "it still waits");
        (!child.wait().unwrap().success()).then(|| Vec::from_iter(said).join("\n"))
    };
    // On a stalling host, a receipt can come before the gateways are stopped.
    let said = (0..3).find_map(|_| without_gateways()).expect("every receipt came too soon");
    assert!(up.follow_advice(&said).contains("a repeat"), "{said}");
}

#[test]
fn a_call_in_doubt_runs_once_although_an_upgrade_changes_its_schema() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    for kind in ["u32", "u64"] {
        let schema = format!(r#"{{"version":1,"input":"{kind}"}}"#);
        let text = format!(
            r#"(module (memory (export "memory") 1) (func (export "call") (export "migrate"))
                (@custom "kestrel.schema" {schema:?}))"#
        );
        std::fs::write(dir.path().join(kind), wat::parse_str(text).unwrap()).unwrap();
    }
    up.play(
        "admin upgrade-delay 1 => done
        program deploy --code u32 --upgrade-delay 1 => program 13
        program schema 13 ~> u32",
    );
    up.doubt("program call 13 5", Fault::AnswerLost(Signal::INT));
    up.play(
        "program upgrade 13 --code u64 => durable
        program schema 13 ~> u64
        program call 13 5 => a repeat",
    );
}
