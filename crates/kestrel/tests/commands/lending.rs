//! The example lender, as its suppliers and borrowers drive it.

use crate::Up;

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
        order buy 50 X 76 as2 => accepted
        admin halt X => done
        program call 14 --example lender {"enforce":{"borrower":1}} as2 !> stale
        admin open X => done
        program dry-run 14 --example lender {"enforceable":{"from":0}} as2 => {"borrowers":[1],"next":null}
        program call 14 --example lender {"enforce":{"borrower":1}} as2 => "debt":36
        order buy 150 X 76 as2 => accepted
        program call 14 --example lender {"enforce":{"borrower":1}} as2 => "debt":0
        program dry-run 14 --example lender {"balance":{"account":2}} as2 => "amount":20000000"#,
    );
}
