//! The examples' schemas, as the build has stored them, describe their real messages.

use kestrel_examples::{Input, encode, lender, vault};
use kestrel_program_test::*;

#[test]
fn the_examples_take_and_give_json() {
    let mut venue = Venue::new();
    let alice = venue.open_account(Atoms(1_000_000_000));
    let mut deploy = |wasm: &'static [u8], terms| {
        let schema = Schema::parse(kestrel_schema::find(wasm).unwrap()).unwrap();
        let (target, input) =
            (Target::Deploy(wasm.into()), schema.init.encode(&terms).unwrap().into());
        let (gas_limit, late_gas_limit, grant) =
            (Gas(50_000_000), Gas(1_000_000), Grant::default());
        venue.run(alice, Call { target, input, gas_limit, late_gas_limit, grant }).program.unwrap()
    };
    let limits = json!({"orders_max": 7});
    let terms = json!({"manager": 1, "band_ppm": 9, "anyone_may_trade": false, "limits": limits});
    let (fund, pool) = (deploy(vault::WASM, terms), deploy(lender::WASM, json!({"slope_ppm": 5})));

    let deposit = json!({"deposit": {"amount": 5_000_000, "min_shares": "1"}});
    let typed = Input::from(vault::Command::Deposit { amount: 5_000_000, min_shares: 1 });
    assert_eq!(venue.schema(fund).encode_call(&deposit).unwrap(), encode(&typed));
    let grant = Grant { spend: Atoms(5_000_000), trade: false };
    let mut call = |program, input| venue.call_json(alice, program, &input, grant).unwrap();
    assert_eq!(call(fund, deposit)["amount"], "5000000");
    let limits = &call(fund, json!({"report": {"account": 1}}))["limits"];
    assert_eq!((&limits["orders_max"], &limits["loss_ppm"]), (&json!(7), &json!(20_000)));
    let terms = call(pool, json!("terms"));
    assert_eq!((&terms["slope_ppm"], &terms["credit"]), (&json!(5), &json!({"accounts": []})));
}
