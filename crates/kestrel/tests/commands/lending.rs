//! The example lender, as its suppliers and borrowers drive it.

use crate::{Up, settled};
use std::{collections::BTreeMap, path::Path, process::Command};

#[test]
fn a_supplier_bears_only_its_own_share_of_a_dead_line_and_gets_back_what_is_repaid() {
    let dir = tempfile::tempdir().unwrap();
    Up::start(dir.path()).play(
        r#"admin open-account --new-key ann.key --deposit 1000 => account 13 opened
        program deploy --example lender {"base_rate_ppm":0,"slope_ppm":0,"credit":{"accounts":[13]},"credit_limit":500000000} => deployed as program 14
        program call 14 --example lender --spend 1000 {"supply":{"amount":1000000000}} => committed
        program dry-run 14 --example lender terms => "credit_limit":500000000
        program call 14 --example lender {"borrow":{"amount":400000000}} --key ann.key !> add the pool as a viewer
        viewer add 14 --key ann.key => done
        program call 14 --example lender {"borrow":{"amount":400000000}} --key ann.key => "debt":400000000
        program slow 14 ~> program 14, 1 in one block
        program slow 99 => no slow calls
        withdraw 1390 --key ann.key => withdrawal
        program call 14 --example lender --spend 600 {"supply":{"amount":600000000}} as2 => committed
        program dry-run 14 --example lender {"balance":{"account":1}} => "amount":600000000,
        admin deposit 13 400 => done
        program call 14 --example lender --spend 400 repay --key ann.key => "debt":0
        admin pause-program 14 => done
        program call 14 --example lender claim as2 !> paused the program
        admin pause-program 14 --resume => done
        program cancel 1 !> no such call
        program call 14 --example lender claim as2 !> nothing to claim
        program call 14 --example lender claim => "amount":400000000,"#,
    );
}

#[test]
fn a_loan_on_default_terms_is_enforced_in_parts_and_never_during_a_halt() {
    let dir = tempfile::tempdir().unwrap();
    Up::start(dir.path()).play(
        r#"admin list X --lot-decimals 0 --tick 0.01 --mark 100 => market 3 listed
        program deploy --example vault {"manager":1,"band_ppm":50000,"anyone_may_trade":false} => deployed as program 13
        program deploy --example lender {"collateral":{"vault":13}} => deployed as program 14
        program call 14 --example lender --spend 20000 {"supply":{"amount":20000000000}} as2 => committed
        program call 13 --example vault --spend 10000 {"deposit":{"amount":10000000000,"min_shares":0}} => committed
        program call 13 --example vault {"pledge":{"lender":14,"shares":10000000000000000}} => committed
        program call 14 --example lender {"borrow":{"amount":4900000000}} => committed
        order sell 200 X 100 as2 => accepted
        program call 13 --example vault {"trade":[{"client_id":1,"market":3,"sell":false,"lots":200,"price":10000,"immediate":true}]} => "lots":200
        admin price X 76 => done
        admin halt X => done
        program call 14 --example lender --spend 5000 {"enforce":{"borrower":1}} as2 !> stale
        admin open X => done
        program dry-run 14 --example lender {"enforceable":{"from":0}} as2 => {"borrowers":[1],"next":null}
        program call 14 --example lender --spend 1300 {"enforce":{"borrower":1}} as2 => "debt":36
        program call 14 --example lender {"enforce":{"borrower":1}} as2 !> grant the call money
        program call 14 --example lender --spend 5000 {"enforce":{"borrower":1}} as2 => "debt":0
        program dry-run 13 --example vault {"balance":{"account":2}} as2 => "amount":519
        program dry-run 14 --example lender {"balance":{"account":2}} as2 => "amount":20000000"#,
    );
}

/// The pledge is a tenth of three lots, and of a position without a bid. Its borrower manages the vault, and bids low.
#[test]
fn nothing_that_a_defaulting_manager_holds_or_bids_cheapens_its_pledge() {
    let dir = tempfile::tempdir().unwrap();
    Up::start(dir.path()).play(
        r#"admin list X --lot-decimals 0 --tick 0.01 --mark 9000 => market 3 listed
        admin list Y --lot-decimals 0 --tick 0.01 --mark 100 => market 4 listed
        program deploy --example vault {"manager":1,"band_ppm":50000,"anyone_may_trade":false} => deployed as program 13
        program deploy --example lender {"base_rate_ppm":0,"slope_ppm":0,"collateral":{"vault":13}} => deployed as program 14
        program call 14 --example lender --spend 1000 {"supply":{"amount":1000000000}} as2 => committed
        program call 13 --example vault --spend 10000 {"deposit":{"amount":10000000000,"min_shares":0}} => committed
        program call 13 --example vault {"pledge":{"lender":14,"shares":1000000000000000}} => committed
        program call 14 --example lender {"borrow":{"amount":490000000}} => committed
        order sell 3 X 9000 as2 => accepted
        order sell 25 Y 100 as2 => accepted
        program call 13 --example vault {"trade":[{"client_id":1,"market":3,"sell":false,"lots":3,"price":900000,"immediate":true},{"client_id":2,"market":4,"sell":false,"lots":25,"price":10000,"immediate":true}]} => "lots":28
        admin price X 7200 => done
        order buy 3 X 6876 => accepted
        program dry-run 14 --example lender {"enforceable":{"from":0}} as2 ~> "borrowers":[1]
        program call 14 --example lender --spend 490 {"enforce":{"borrower":1}} => "shares":1000000000000000,"amount":458
        program dry-run 14 --example lender {"balance":{"account":2}} as2 => "amount":968"#,
    );
}

/// The digits that follow these words.
fn after(text: &str, words: &str) -> Option<String> {
    Some(text.split_once(words)?.1.chars().take_while(char::is_ascii_digit).collect())
}

#[test]
fn the_changelogs_steps_move_all_money_out_of_old_vaults_and_lenders() {
    let page = include_str!("../../../../CHANGELOG.md");
    let section = page.split_once("#### Moving to a new vault and lender").unwrap().1;
    let steps = section.split("```").nth(1).unwrap().lines().filter(|it| it.starts_with("kestrel"));
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let releases = [
        ["program-test/tests/vault/first-release", "program-test/tests/fairness/first-lender"],
        ["programs/examples/wasm/vault-0.3", "programs/examples/wasm/lender-0.3"],
        ["programs/examples/wasm/vault-0.4", "programs/examples/wasm/lender-0.4"],
    ];
    for (codes, vault) in releases.into_iter().zip([13, 17, 21]) {
        for (code, name) in codes.into_iter().zip(["vault.wasm", "lender.wasm"]) {
            std::fs::copy(crates.join(code).with_added_extension("wasm"), dir.path().join(name))
                .unwrap();
        }
        let [lender, new_vault, new_lender] = [1, 2, 3].map(|it| vault + it);
        up.play(&format!(
            r#"program deploy --code vault.wasm --example vault {{"manager":1,"band_ppm":50000,"anyone_may_trade":false}} => program {vault}
            program deploy --code lender.wasm --example lender {{"base_rate_ppm":0,"slope_ppm":0,"collateral":{{"vault":{vault}}}}} => program {lender}
            program call {lender} --example lender --spend 2000 {{"supply":{{"amount":2000000000}}}} => committed
            program call {vault} --example vault --spend 1000 {{"deposit":{{"amount":1000000000,"min_shares":0}}}} => committed
            program call {vault} --example vault {{"pledge":{{"lender":{lender},"shares":1000000000000000}}}} => committed
            program call {lender} --example lender {{"borrow":{{"amount":400000000}}}} => committed"#
        ));
        let names = ["OLD_VAULT", "OLD_LENDER", "NEW_VAULT", "NEW_LENDER", "ACCOUNT", "MONEY"];
        let numbers = [vault, lender, new_vault, new_lender, 1, 5_000].map(|it| it.to_string());
        let mut values = BTreeMap::from_iter(names.into_iter().zip(numbers));
        for step in steps.clone() {
            let line =
                values.iter().fold(step.to_owned(), |line, (name, it)| line.replace(name, it));
            let mut shell = Command::new("/bin/sh");
            let folder = Path::new(env!("CARGO_BIN_EXE_kestrel")).parent().unwrap();
            shell.args(["-c", &line]).current_dir(dir.path()).env_clear().env("PATH", folder);
            let (succeeded, text) = settled(&mut shell);
            assert!(succeeded, "{line}\ngave: {text}");
            for (name, words) in [("SHARES", r#""shares":"#), ("AMOUNT", r#""amount":"#)] {
                values.extend(after(&text, words).map(|it| (name, it)));
            }
        }
        up.play(&format!(
            r#"program dry-run {new_vault} --example vault {{"balance":{{"account":1}}}} => "amount":1000000000,
            program dry-run {new_lender} --example lender {{"balance":{{"account":1}}}} => "amount":2000000000,"#
        ));
    }
}
