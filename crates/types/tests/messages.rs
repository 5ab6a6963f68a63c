//! `docs/reference/messages.md` and its page of reasons are true, and `docs/message-vectors.jsonl` follows from them.
//!
//! The vectors are encoded here from the pages' tables alone. The real types must decode each to the
//! same variants, fields and values. After a change to the pages, `KESTREL_WRITE_VECTORS=1` rewrites them.

use kestrel_types::client_wire::{FromGateway, ToGateway, take_frame};
use kestrel_types::codec::decode;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

const PAGE: &str = include_str!("../../../docs/reference/messages.md");
const REASONS: &str = include_str!("../../../docs/reference/rejections.md");
const VECTORS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/message-vectors.jsonl");

/// A record or a unit has one of these, and a choice one for each variant, with its number and name.
#[derive(Clone, Default)]
struct Shape {
    variant: Option<(u128, &'static str)>,
    /// Each one's name, which may be empty, and its type.
    fields: Vec<(&'static str, &'static str)>,
}

fn quoted(text: &'static str) -> impl Iterator<Item = &'static str> {
    text.split('`').skip(1).step_by(2)
}

fn read_tables() -> BTreeMap<&'static str, Vec<Shape>> {
    let (mut types, mut heading, mut table) = (BTreeMap::<_, Vec<Shape>>::new(), "", "");
    let mut has_fields = false;
    let first = |cell| quoted(cell).next().unwrap_or_default();
    for line in PAGE.lines().chain(REASONS.lines()) {
        if line.starts_with('#') {
            heading = line.trim_start_matches(['#', ' ']);
        }
        match (table, &Vec::from_iter(line.split('|').map(str::trim))[1..]) {
            (_, []) => table = "",
            ("", heads @ [first, ..]) => (table, has_fields) = (first, heads.contains(&"Fields")),
            (_, ["---", ..] | [_, _, "not described", ..]) => {}
            ("Number", [number, name, fields, ..]) => {
                let fields = quoted(fields).filter(|_| has_fields);
                types.entry(heading).or_default().push(Shape {
                    variant: Some((number.parse().unwrap(), first(name))),
                    fields: fields.map(|it| it.split_once(": ").unwrap_or(("", it))).collect(),
                });
            }
            ("Field", [name, kind, ..]) => {
                let record = types.entry(heading).or_insert(vec![Shape::default()]);
                record[0].fields.push((first(name), first(kind)));
            }
            ("Unit", [name, kind, ..]) => {
                types.insert(first(name), vec![unnamed([first(kind)])]);
            }
            _ => {}
        }
    }
    types
}

fn unnamed(kinds: impl IntoIterator<Item = &'static str>) -> Shape {
    Shape { variant: None, fields: kinds.into_iter().map(|kind| ("", kind)).collect() }
}

/// The types in `(A, B)`, which may be such pairs themselves.
fn parts(tuple: &'static str) -> Vec<&'static str> {
    let mut depth = 0;
    let is_outer_comma = |it| {
        depth += i32::from(it == '(') - i32::from(it == ')');
        it == ',' && depth == 0
    };
    tuple[1..tuple.len() - 1].split(is_outer_comma).map(str::trim).collect()
}

#[derive(Clone, Default)]
struct Sample {
    bytes: Vec<u8>,
    value: Value,
    /// What the real type must show when it is printed, in order.
    words: Vec<String>,
}

fn varint(mut number: u128) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number > 127 {
        bytes.push(number as u8 | 128);
        number >>= 7;
    }
    bytes.push(number as u8);
    bytes
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// An integer needs all its bits, so that a narrower type fails.
fn primitive(kind: &str) -> Sample {
    let sample = |bytes: &[u8], value, word: &str| Sample {
        bytes: bytes.into(),
        value,
        words: vec![word.into()],
    };
    match kind {
        "bool" => sample(&[1], json!(true), "true"),
        "u8" => sample(&[200], json!(200), "200"),
        "string" => sample(b"\x02xy", json!("xy"), "xy"),
        "bytes" => sample(b"\x02xy", json!("7879"), "xy"),
        "json" => sample(b"\x0e{\"build\":\"xy\"}", json!(r#"{"build":"xy"}"#), "xy"),
        _ if let Some(count) = kind.strip_prefix("bytes") => {
            let bytes = Vec::from_iter(1..=count.parse().unwrap());
            sample(&bytes, json!(hex(&bytes)), count)
        }
        _ => {
            let bits: u32 = kind[1..].parse().expect(kind);
            let raw = 0xfedc_ba99_7655_3211_0123_4567_89ab_cdef_u128 >> (128 - bits);
            let text =
                if kind.starts_with('u') { raw.to_string() } else { format!("-{}", raw / 2 + 1) };
            let value = if bits < 64 { text.parse().unwrap() } else { json!(text) };
            sample(&varint(raw), value, &text)
        }
    }
}

struct Sampler {
    types: BTreeMap<&'static str, Vec<Shape>>,
    /// A type's variants are all sampled where it is first used. After that one sample will do.
    covered: BTreeSet<&'static str>,
}

impl Sampler {
    fn samples(&mut self, kind: &'static str) -> Vec<Sample> {
        if kind.starts_with('(') {
            return self.samples_of(kind, &unnamed(parts(kind)));
        }
        if let Some(both) = kind.strip_prefix("result ") {
            let shapes = [(0, "Ok"), (1, "Err")].into_iter().zip(parts(both));
            let shapes = shapes.map(|(it, kind)| Shape { variant: Some(it), ..unnamed([kind]) });
            return shapes.flat_map(|shape| self.samples_of(kind, &shape)).collect();
        }
        if let Some((wrapper, inner)) = kind.split_once(' ') {
            let count = |count| if wrapper == "trailing" { vec![] } else { vec![count] };
            let value = |it: Option<Value>| {
                if wrapper == "list" { it.into_iter().collect() } else { json!(it) }
            };
            let one = |it: Sample| Sample {
                bytes: [count(1), it.bytes].concat(),
                value: value(Some(it.value)),
                ..it
            };
            let none = Sample { bytes: count(0), value: value(None), words: Vec::new() };
            return self.samples(inner).into_iter().map(one).chain([none]).collect();
        }
        let Some(shapes) = self.types.get(kind).cloned() else { return vec![primitive(kind)] };
        let count = if self.covered.insert(kind) { usize::MAX } else { 1 };
        shapes.iter().flat_map(|shape| self.samples_of(kind, shape)).take(count).collect()
    }

    fn samples_of(&mut self, kind: &str, shape: &Shape) -> Vec<Sample> {
        let fields = Vec::from_iter(shape.fields.iter().map(|it| (it.0, self.samples(it.1))));
        let sample = |turn: usize| {
            let mut whole = Sample::default();
            if let Some((number, name)) = shape.variant {
                whole.bytes = varint(number);
                // A decoded fill has only the names, and not which form they came in.
                whole.words.extend((kind != "Names").then(|| name.into()));
            }
            for (place, (name, samples)) in fields.iter().enumerate() {
                let part = samples[turn % samples.len()].clone();
                whole.bytes.extend(part.bytes);
                whole.words.extend(
                    (!name.is_empty()).then(|| name.to_string()).into_iter().chain(part.words),
                );
                match *name {
                    "" if fields.len() == 1 => whole.value = part.value,
                    "" => whole.value[place.to_string()] = part.value,
                    name => whole.value[name] = part.value,
                }
            }
            if let Some((_, name)) = shape.variant {
                whole.value =
                    if fields.is_empty() { json!(name) } else { json!({name: whole.value}) };
            }
            whole
        };
        (0..fields.iter().map(|it| it.1.len()).max().unwrap_or(1)).map(sample).collect()
    }
}

/// What the real type makes of a message.
fn shown(is_from_client: bool, bytes: &[u8]) -> String {
    match is_from_client {
        true => format!("{:?}", decode::<ToGateway>(bytes)),
        false => format!("{:?}", decode::<FromGateway>(bytes)),
    }
}

#[test]
fn the_tables_give_the_vectors_and_the_real_types_read_them_alike() {
    let (mut sampler, mut vectors) =
        (Sampler { types: read_tables(), covered: BTreeSet::new() }, Vec::new());
    for kind in ["ToGateway", "FromGateway"] {
        for Sample { bytes, value, words } in sampler.samples(kind) {
            let shown = shown(kind == "ToGateway", &bytes);
            let mut rest = shown.split(|it: char| !it.is_alphanumeric() && !"_-".contains(it));
            let is_alike = words.iter().all(|word| rest.any(|it| it == word));
            assert!(is_alike && shown.starts_with("Ok"), "the page's {value} is read as {shown}");
            vectors.push(json!({"type": kind, "value": value, "hex": hex(&bytes)}));
        }
    }
    assert!(
        sampler.covered.iter().eq(sampler.types.keys()),
        "the page has a type that no message uses"
    );
    if std::env::var_os("KESTREL_WRITE_VECTORS").is_some() {
        std::fs::write(VECTORS, String::from_iter(vectors.iter().map(|it| format!("{it}\n"))))
            .unwrap();
    }
    let saved = std::fs::read_to_string(VECTORS).unwrap();
    let saved = saved.lines().map(|line| line.parse::<Value>().unwrap());
    assert!(
        saved.eq(vectors),
        "the vectors are out of date; run this with KESTREL_WRITE_VECTORS=1"
    );
}

#[test]
fn each_frame_of_the_worked_example_is_the_message_that_it_is_called() {
    let example = PAGE.split("```").nth(1).unwrap().trim_start_matches("text\n");
    for frame in example.split("\n\n") {
        let (sender, name) = frame.lines().next().unwrap().split_once(": ").unwrap();
        let digits =
            frame.lines().skip(1).flat_map(|line| line.split("  ").nth(1).unwrap().split(' '));
        let bytes = Vec::from_iter(digits.map(|it| u8::from_str_radix(it, 16).unwrap()));
        let rest = &mut &bytes[..];
        let shown = shown(sender == "client", take_frame(rest, 1_000).unwrap().unwrap());
        assert!(rest.is_empty() && shown.starts_with(&format!("Ok({name}")), "{name} is {shown}");
    }
}
