//! JSON and Borsh agree, mistakes are named, and no schema makes much work.

use kestrel_schema::{Budget, Schema, Type};
use serde_json::{Value, json};

fn parse(mut schema: Value) -> Result<Schema, String> {
    schema["version"] = 1.into();
    Schema::parse(schema.to_string().as_bytes()).map_err(|it| it.to_string())
}

fn of(input: Value) -> Type {
    parse(json!({"input": input})).unwrap().input
}

fn commands() -> Type {
    let order = json!({"struct": [["lots", "i64"], ["limit", {"option": "u16"}]]});
    let terms = json!({"struct": [["fee", "u8"], ["open", "bool"]]});
    of(json!({"enum": [
        [0, "stop", "unit"],
        [1, "trade", {"list": order}],
        [7, "found", {"default": [terms, {"fee": 3, "open": true}]}],
    ]}))
}

#[test]
fn both_ways_agree_with_borsh_at_the_ends_of_every_range() {
    let types = of(json!({"tuple": [
        "i8", "u32", "i32", "u64", "i128", "u128", "string", {"list": "u8"}, {"array": ["i16", 2]},
        {"option": "bool"},
    ]}));
    let (least, most) = (i128::MIN, u128::MAX);
    let bytes = borsh::to_vec(&(
        (i8::MIN, u32::MAX, -1, u64::MAX, least, most),
        ("é", vec![1u8, 255], [i16::MAX, -2], Some(false)),
    ));
    let wide = [u64::MAX.to_string(), least.to_string(), most.to_string()];
    let value =
        json!([-128, u32::MAX, -1, wide[0], wide[1], wide[2], "é", "0x01ff", [32767, -2], false]);
    let bytes = bytes.unwrap();
    assert_eq!(types.encode(&value).unwrap(), bytes);
    assert_eq!(types.decode(&bytes, &mut Budget::default()).unwrap(), value);
    assert!((0..bytes.len()).all(|it| types.decode(&bytes[..it], &mut Budget::default()).is_err()));
}

#[test]
fn defaults_fill_in_only_what_is_left_out() {
    let encode = |value| commands().encode(&value).unwrap();
    assert_eq!(encode(json!("stop")), [0]);
    assert_eq!(encode(json!("found")), [7, 3, 1]);
    assert_eq!(encode(json!({"found": {"open": false}})), [7, 3, 0]);
}

#[test]
fn wrong_json_names_its_field() {
    for (value, message) in [
        (json!("stp"), "unknown variant `stp`; expected one of: stop, trade, found"),
        (json!({"trade": [{"lots": 1}, {}]}), "`trade[1].lots`: it is missing"),
        (json!({"trade": [{"lots": 1, "limt": 2}]}), "`trade[0]`: unknown field `limt`"),
        (json!({"trade": [{"lots": 1e3}]}), "`trade[0].lots`: expected a whole number"),
        (json!({"trade": [{"lots": 1u64 << 63}]}), "to 9223372036854775807, found"),
        (json!({"found": {"fee": 256}}), "`found.fee`: expected a whole number from 0 to 255"),
        (json!({"found": {"fee": -1}}), "`found.fee`: expected a whole number from 0 to 255"),
        (json!({"found": {"open": null}}), "`found.open`: expected true or false"),
        (json!({"stop": 1}), "`stop`: expected nothing"),
        (json!({"stop": null, "found": {}}), "its only key"),
    ] {
        let error = commands().encode(&value).unwrap_err().to_string();
        assert!(error.contains(message), "{error}");
    }
}

#[test]
fn an_output_with_two_readings_needs_its_command() {
    let schema = parse(json!({"output": "u8", "outputs": {"is": "bool", "wide": "u16"}})).unwrap();
    assert!(schema.decode_output(None, &[1]).is_err());
    assert_eq!(schema.decode_output(Some("is"), &[1]), Ok(json!(true)));
    assert_eq!(schema.decode_output(Some("other"), &[1]), Ok(json!(1)));
    assert_eq!(schema.decode_output(None, &[1, 1]), Ok(json!(257)));
}

#[test]
fn no_schema_makes_unbounded_work() {
    let nest = |depth, leaf, wrap: fn(Value) -> Value| (0..depth).fold(leaf, |it, _| wrap(it));
    for (input, cause) in [
        (nest(24, json!("u8"), |it| json!({"list": it})), "over 24 deep"),
        (nest(200, json!("u8"), |it| json!({"list": it})), "recursion limit"),
        (json!({"tuple": vec!["u8"; 7_000]}), "over 32768 bytes"),
        (json!({"struct": [["\u{1b}[2J", "u8"]]}), "not a word"),
        (json!({"struct": [["a", "u8"], ["a", "u8"]]}), "used twice"),
        (json!({"option": {"option": "u8"}}), "option of an option"),
    ] {
        let error = parse(json!({"input": input})).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
    let empties = of(nest(20, json!("unit"), |it| json!({"array": [it, u32::MAX]})));
    let error = empties.decode(&[], &mut Budget::default()).unwrap_err();
    assert_eq!(error.to_string(), "there are over 100000 values");
    let long = json!({"struct": [["text", {"default": ["string", "x".repeat(30_000)]}]]});
    let error = of(json!({"list": long})).encode(&json!(vec![json!({}); 1_000])).unwrap_err();
    assert_eq!(error.to_string(), "`[2].text`: the input passes 65536 bytes");
}

#[test]
fn names_count_as_values_so_that_one_byte_cannot_stand_for_megabytes() {
    let nested = (0..19).fold(json!("unit"), |it, _| json!({"struct": [["n".repeat(64), it]]}));
    let decode =
        |count: u32| of(json!({"array": [nested, count]})).decode(&[], &mut Budget::default());
    assert!(decode(500).unwrap().to_string().len() < 1 << 20);
    assert!(decode(600).is_err());
}
