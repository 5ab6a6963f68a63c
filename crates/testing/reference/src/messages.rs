//! The native protocol's types, as `postcard` encodes them. Those that give a reason have a page of their own.
//!
//! `crates/types/tests/messages.rs` encodes messages from these tables alone, and the real types must read them.

use crate::markdown::{code, section, sentence, table};
use crate::source::{Source, arguments, doc, field_name, files, last_name};
use regex::{Captures, Regex};
use syn::{Field, GenericArgument, Item, PathArguments, Token, Type, Variant};

const ROOTS: [&str; 6] = ["ToGateway", "FromGateway", "Op", "Event", "Query", "Reply"];
const REASONS: [&str; 8] =
    ["Reject", "RemoveReason", "Revert", "Refusal", "Doubt", "Goodbye", "ReadError", "QueryError"];
/// What a trading client can do without. A variant that holds one of these is not described.
const OMITTED: &[&str] = &[
    "Control",
    "ControlReply",
    "Admin",
    "Custody",
    "CustodyStep",
    "Lineup",
    "Memo",
    "Proposal",
    "OperatorsInfo",
    "AccountSummary",
    "ClosingInfo",
    "NotRun",
    "Sweep",
    "Swept",
    "CensusQuery",
    "CensusPage",
    "RecordsScan",
    "ChartQuery",
    "Candles",
    "MarketDay",
    "HoldingsPage",
    "Activity",
    "Happenings",
    "Orders",
    "Stories",
    "Naming",
    "Names",
    "TraceReader",
    "CallTrace",
    "Among",
    "AccountProfile",
];

const REJECTIONS: &str = "# Rejections and other reasons

This page lists every reason for which the venue turns something down or ends it.

| What happened | The reason is a |
|---|---|
| An operation ran, and had no effect | [`Reject`](#reject) |
| The venue removed a live order | [`RemoveReason`](#removereason) |
| A call to a program was undone | [`Revert`](#revert) |
| A request has not run, and never will | [`Refusal`](#refusal) |
| A request may have run, or may yet | [`Doubt`](#doubt) |
| A gateway ended the connection | [`Goodbye`](#goodbye) |
| A query or a subscription failed | [`ReadError`](#readerror), which may hold a [`QueryError`](#queryerror) |

The numbers and fields are those of the [native protocol](messages.md#encoding). JSON and the records spell a name in
lower case, so that `MarginShort` is `margin_short`.

";

/// The page of messages, and that of reasons.
pub fn pages() -> (String, String) {
    let source = Source::of(&files("crates/types/src", "rs", 2));
    let units = source.entries("unit", |input| {
        let name = input.parse::<syn::Ident>()?.to_string();
        let fields = input.parse::<syn::FieldsUnnamed>()?;
        input.parse::<Token![;]>()?;
        Ok((name, fields.unnamed[0].ty.clone()))
    });
    let named = ROOTS.iter().chain(&REASONS).map(|it| it.to_string()).collect();
    let placeholder = Regex::new(r"(?:\[`(?:crate::)?|\{)([A-Z_]+)(?:`\]|\})").unwrap();
    let mut wire = Wire { source: &source, units, named, placeholder };

    let (mut roots, mut reasons) = (String::new(), String::new());
    let (mut others, mut unit_rows) = (Vec::new(), Vec::new());
    // Describing one type names others, which join the list.
    let mut done = 0;
    while let Some(name) = wire.named.get(done).cloned() {
        done += 1;
        match wire.unit(&name) {
            Some((doc, kind)) => unit_rows.push([code(&name), code(wire.kind(&kind)), doc]),
            None if ROOTS.contains(&&*name) => roots += &wire.describe("###", &name),
            None if REASONS.contains(&&*name) => reasons += &wire.describe("##", &name),
            None => others.push(wire.describe("###", &name)),
        }
    }
    others.sort();
    unit_rows.sort();
    let messages = format!(
        "{}\n## Messages\n\n{roots}## Units\n\n{}## Other types\n\n{}",
        include_str!("encoding.md"),
        table(["Unit", "Encoded as", "Meaning"], unit_rows),
        others.concat()
    );
    (messages, format!("{REJECTIONS}{reasons}"))
}

struct Wire<'a> {
    source: &'a Source,
    /// What `unit!` declares.
    units: Vec<(String, (String, Type))>,
    /// The types that the pages have named so far.
    named: Vec<String>,
    placeholder: Regex,
}

impl Wire<'_> {
    /// The meaning and the content of a type that only wraps another.
    fn unit(&self, name: &str) -> Option<(String, Type)> {
        if let Some((doc, (_, kind))) = self.units.iter().find(|it| it.1.0 == name) {
            return Some((doc.clone(), kind.clone()));
        }
        let Item::Struct(it) = self.source.find(name)? else { return None };
        let first = it.fields.iter().next()?;
        (it.fields.len() == 1 && first.ident.is_none()).then(|| (doc(&it.attrs), first.ty.clone()))
    }

    fn describe(&mut self, level: &str, name: &str) -> String {
        let source = self.source;
        let opening = section(&format!("{level} {name}"), &self.filled(&source.doc(name)));
        if let Some(Item::Enum(_)) = source.find(name) {
            let variants = source.variants(name).enumerate();
            let live = variants.filter(|(_, it)| arguments(&it.attrs, "doc") != "hidden");
            let rows = Vec::from_iter(live.map(|(number, it)| self.variant(number, it)));
            return opening + &table(["Number", "Variant", "Fields", "Meaning"], rows);
        }
        let mut rows = Vec::from_iter(source.fields(name).map(|field| {
            let kind = self.field_kind(field);
            [code(field_name(field)), self.linked(&kind, &kind), self.filled(&doc(&field.attrs))]
        }));
        if name == "Fill" {
            // Its own `Serialize` packs the first three fields into one.
            let kind = self.name("Names".into());
            let meaning = "The `client_id`, `order_id` and `tag` of the order that traded.";
            rows.splice(..3, [[String::new(), self.linked(&kind, &kind), meaning.into()]]);
        }
        opening + &table(["Field", "Type", "Meaning"], rows)
    }

    fn variant(&mut self, number: usize, variant: &Variant) -> [String; 4] {
        let known = self.named.len();
        let fields = Vec::from_iter(variant.fields.iter().map(|field| {
            let kind = self.field_kind(field);
            let whole = field.ident.as_ref().map_or(kind.clone(), |name| format!("{name}: {kind}"));
            self.linked(&whole, &kind)
        }));
        let mut fields = fields.join(", ");
        if self.named[known..].iter().any(|it| OMITTED.contains(&&**it)) {
            self.named.truncate(known);
            fields = "not described".into();
        }
        // An error without a comment is described by its message.
        let message = arguments(&variant.attrs, "error");
        let message = sentence(message.split('"').nth(1).unwrap_or_default());
        let meaning = Some(doc(&variant.attrs)).filter(|it| !it.is_empty()).unwrap_or(message);
        [number.to_string(), code(variant.ident.to_string()), fields, self.filled(&meaning)]
    }

    fn field_kind(&mut self, field: &Field) -> String {
        match arguments(&field.attrs, "serde") {
            with if with.contains("as_json") => "json".into(),
            with if with.contains("if_present") => {
                self.kind(&field.ty).replacen("option", "trailing", 1)
            }
            _ => self.kind(&field.ty),
        }
    }

    /// A Rust type, in the words of the table of encodings.
    fn kind(&mut self, kind: &Type) -> String {
        match kind {
            Type::Tuple(it) => self.tuple(it.elems.iter()),
            Type::Slice(it) => format!("list {}", self.kind(&it.elem)),
            Type::Array(it) => {
                let count = self.source.evaluate(&it.len).expect("an array's length") as usize;
                match self.kind(&it.elem).as_str() {
                    "u8" => format!("bytes{count}"),
                    "bytes32" => format!("bytes{}", 32 * count),
                    _ => self.tuple(std::iter::repeat_n(&*it.elem, count)),
                }
            }
            Type::Path(it) => self.path(&it.path),
            _ => panic!("a message holds a kind of type that has no known encoding"),
        }
    }

    fn path(&mut self, path: &syn::Path) -> String {
        let mut inner = Vec::new();
        if let PathArguments::AngleBracketed(it) = &path.segments.last().unwrap().arguments {
            inner.extend(it.args.iter().filter_map(|it| match it {
                GenericArgument::Type(kind) => Some(kind),
                _ => None,
            }));
        }
        match (last_name(path).as_str(), &inner[..]) {
            ("Box", [one]) => self.kind(one),
            ("Option", [one]) => format!("option {}", self.kind(one)),
            ("Vec" | "BTreeSet", [one]) => format!("list {}", self.kind(one)),
            ("SmallVec", [Type::Array(it)]) => format!("list {}", self.kind(&it.elem)),
            ("Result", both) => format!("result {}", self.tuple(both.iter().copied())),
            ("String" | "str", _) => "string".into(),
            ("Bytes", _) => "bytes".into(),
            (name, _) if name.starts_with(char::is_lowercase) => name.into(),
            (name, _) => match self.source.find(name) {
                Some(Item::Type(alias)) => self.kind(&alias.ty),
                _ => self.name(name.into()),
            },
        }
    }

    fn tuple<'t>(&mut self, parts: impl Iterator<Item = &'t Type>) -> String {
        format!("({})", Vec::from_iter(parts.map(|it| self.kind(it))).join(", "))
    }

    fn name(&mut self, name: String) -> String {
        if !self.named.contains(&name) {
            self.named.push(name.clone());
        }
        name
    }

    /// The text as code, linked to the last type in `kind` that has a heading.
    fn linked(&self, text: &str, kind: &str) -> String {
        let has_heading = |it: &&str| self.source.find(it).is_some() && self.unit(it).is_none();
        let mut words = kind.rsplit(|it: char| !it.is_alphanumeric());
        let Some(name) = words.find(|it| it.starts_with(char::is_uppercase) && has_heading(it))
        else {
            return code(text);
        };
        let page = if REASONS.contains(&name) { "rejections.md" } else { "" };
        format!("[`{text}`]({page}#{})", name.to_lowercase())
    }

    /// Puts in the values of the constants that a comment or an error's message names.
    fn filled(&self, text: &str) -> String {
        let value = |found: &Captures| self.grouped(&found[1]).unwrap_or(found[0].into());
        self.placeholder.replace_all(text, value).into()
    }

    fn grouped(&self, constant: &str) -> Option<String> {
        let digits = self.source.number(constant)?.to_string();
        let groups = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy);
        Some(Vec::from_iter(groups).join(","))
    }
}
