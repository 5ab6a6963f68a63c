//! An operator's day with a customer's money, as `docs/operators/customers.md` and `docs/traders/rules.md` tell it.

use crate::Up;

#[test]
fn a_wrong_deposit_is_taken_back_and_the_feed_and_the_statements_balance() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let opened = |line| up.json(line)["events"][0]["account_opened"].to_string();
    let account = opened("admin open-account --new-key ann.key --deposit 500");
    let sub_account = opened("sub-account open hedging --key ann.key");
    let script = "withdraw 5 --to DE02 asAnn !> take no destination
         admin withdrawals two-step on => two steps
         withdraw 5 asAnn !> with its destination
         admin deposit ANN 100000 --reference wire-1187 => done
         sub-account deposit SUB 6000 asAnn => transferred 6000 from account ANN to SUB
         sub-account withdraw SUB 1000 asAnn => transferred 1000 from account SUB to ANN
         sub-account list asAnn => SUB hedging 5000 5000
         statement SUB asAnn !> add --as-account
         fills SUB asAnn !> add --as-account
         order buy 1 SOL 100 asAnn --as-account SUB => accepted
         withdraw 30500 --to DE02 --reference rent-7 asAnn => requested 30500 from account ANN to DE02
         admin account ANN frozen => set account ANN to frozen
         admin account SUB => status frozen
         order buy 1 SOL 100 asAnn --as-account SUB !> restricted this account
         admin withdrawals pending => ANN rent-7 30500 DE02
         admin withdrawals confirm ANN rent-7 !> restricted this account
         admin reverse wire-1187 --reference undo => 30000 of the deposit could not be recovered
         account asAnn --as-account SUB => owes 30000
         records custody ~> 100000 of deposit wire-1187 is reversed for account ANN
         admin withdrawals void ANN rent-7 => is voided
         admin reverse wire-1187 --reference undo => a repeat
         admin reverse wire-1187 => the whole deposit has been recovered
         admin account ANN active => done
         order buy 1 SOL 100 asAnn => accepted
         admin cancel-orders ANN --market SOL => cancelled the orders of account ANN in SOL
         account asAnn => withdrawable 500
         transfer 50 --to 2 asAnn => transferred 50
         withdraw 250 --to DE02 --reference rent-8 asAnn => requested
         withdraw 20 --to DE02 --reference rent-9 asAnn => requested
         admin withdrawals confirm ANN rent-8 --reference sepa-1 => is confirmed
         admin withdrawals void ANN rent-8 !> no pending withdrawal
         withdrawals rent-8 asAnn => confirmed (reference sepa-1)
         admin withdrawals => requests for 20 are pending
         records custody ~> request rent-8 of account ANN for 250 to DE02 is confirmed
         statement asAnn ~> withdrawal-request -20 180
         statement asAnn --as-account SUB ~> deposit-reversal -5000 0";
    up.play(
        &script
            .replace("asAnn", "--key ann.key")
            .replace("ANN", &account)
            .replace("SUB", &sub_account),
    );
}

#[test]
fn a_confirmation_succeeds_only_if_it_confirms_whatever_the_reference_is() {
    let dir = tempfile::tempdir().unwrap();
    Up::start(dir.path()).play(
        "admin withdrawals two-step on => two steps
         withdraw 5 --to DE02 --reference=-h => requested
         withdraw 6 --to DE02 --reference=-Zx9 => requested
         admin withdrawals confirm 1 -h --reference sepa-1 !> nothing was done
         admin withdrawals void 1 --help !> nothing was done
         admin withdrawals confirm 1 --reference sepa-1 -- -h => is confirmed
         admin withdrawals confirm 1 -Zx9 --reference sepa-2 => is confirmed
         admin withdrawals confirm --help => Usage",
    );
}

#[test]
fn the_audit_of_keys_has_their_confirmations_voids_and_reversals() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    up.play(
        "admin withdrawals two-step on => two steps
         admin deposit 1 9 --reference wire-1 => done
         withdraw 5 --to DE02 --reference car => requested
         withdraw 6 --to DE02 --reference rent => requested",
    );
    let actions =
        || up.run("records show 0 --kind action,key --key kestrel-data/keys/operator.key").1;
    let before = actions().matches("(by key 0)").count();
    up.play(
        "admin withdrawals confirm 1 car => is confirmed
         admin withdrawals void 1 rent => is voided
         admin reverse wire-1 => recovered
         admin deposit 1 9 --reference wire-2 => done",
    );
    assert_eq!(actions().matches("(by key 0)").count(), before + 4);
}
