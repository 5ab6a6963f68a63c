//! The keys of a scenario, with their defaults and ranges, and those of a run's report.

use crate::markdown::{code, section, table};
use crate::source::{Source, arguments, doc, field_name, last_name, read};
use heck::ToSnakeCase;
use regex::Regex;
use syn::{Expr, ImplItem, Item, Lit, Member, Stmt, Token, Type};

const FOLDER: &str = "crates/testing/bench/src";
const HEADS: [&str; 4] = ["Key", "Default", "Range", "Meaning"];

pub fn page() -> String {
    let source =
        Source::of(&["scenario/mod.rs", "measure/report.rs"].map(|it| format!("{FOLDER}/{it}")));
    let limits = read(&format!("{FOLDER}/scenario/limits.rs"));
    let row = |key: String, default: &Expr, doc| {
        let default = Some(toml(default)).filter(|it| it != "\"none\"").unwrap_or_default();
        [code(&key), code(default), range(&limits, &key), doc]
    };
    let keys = |heading, name| {
        // The renamed ones are the tables, which have sections of their own.
        let plain =
            source.fields(name).filter(|it| !arguments(&it.attrs, "serde").contains("rename"));
        let rows = plain
            .map(|it| row(field_name(it), default(&source, name, &field_name(it)), doc(&it.attrs)));
        section(heading, &source.doc(name)) + &table(HEADS, rows)
    };
    let words = |heading, name| {
        let rows = source.variants(name);
        let rows = rows.map(|it| [code(it.ident.to_string().to_snake_case()), doc(&it.attrs)]);
        section(heading, &source.doc(name)) + &table(["Value", "Meaning"], rows)
    };
    let phase = source.entries("phase_keys", |input| {
        let key = input.parse::<syn::Ident>()?.to_string();
        let _: (Token![:], Type, Token![=]) = (input.parse()?, input.parse()?, input.parse()?);
        let default = input.parse::<Expr>()?;
        input.parse::<Token![,]>()?;
        Ok((key, default))
    });
    let report = source.fields("Report").map(|it| [code(field_name(it)), doc(&it.attrs)]);
    keys("# Scenario keys", "Scenario")
        + &section("## Phases", &source.doc("inherit"))
        + &table(HEADS, phase.into_iter().map(|(doc, (key, default))| row(key, &default, doc)))
        + &words("### Operations", "OpKind")
        + &words("### Calls", "CallKind")
        + &keys("## Faults", "Fault")
        + &words("### Targets", "Target")
        + &words("### Actions", "Action")
        + &section("## The report", &source.doc("Report"))
        + &table(["Key", "Meaning"], report)
}

/// What a struct's `impl Default` gives one field.
fn default<'a>(source: &'a Source, name: &str, key: &str) -> &'a Expr {
    let in_item = |item: &'a Item| {
        let Item::Impl(block) = item else { return None };
        let (Type::Path(owner), [ImplItem::Fn(only)]) = (&*block.self_ty, &block.items[..]) else {
            return None;
        };
        let [Stmt::Expr(Expr::Struct(value), _)] = &only.block.stmts[..] else { return None };
        let mut fields = value.fields.iter();
        let field = fields.find(|it| matches!(&it.member, Member::Named(it) if it == key))?;
        (owner.path.is_ident(name) && only.sig.ident == "default").then_some(&field.expr)
    };
    source.0.iter().find_map(in_item).unwrap_or_else(|| panic!("{name} has no default for {key}"))
}

/// A default, as a scenario would spell it.
fn toml(value: &Expr) -> String {
    let list =
        |items: Vec<&Expr>| format!("[{}]", Vec::from_iter(items.into_iter().map(toml)).join(", "));
    match value {
        Expr::Lit(it) => match &it.lit {
            Lit::Bool(it) => it.value.to_string(),
            Lit::Int(it) => it.to_string(),
            Lit::Float(it) => it.to_string().trim_end_matches(".0").into(),
            _ => panic!("a default is a literal of an unknown kind"),
        },
        Expr::Path(it) => format!("\"{}\"", last_name(&it.path).to_snake_case()),
        Expr::Call(it) => toml(&it.args[0]),
        Expr::Reference(it) => toml(&it.expr),
        Expr::Array(it) => list(it.elems.iter().collect()),
        Expr::Tuple(it) => list(it.elems.iter().collect()),
        _ => panic!("a default is an expression of an unknown kind"),
    }
}

/// A key's range, if both its ends are plain numbers. Any other is in the key's comment.
fn range(limits: &str, key: &str) -> String {
    let number = r"(-?[\d_]+(?:\.\d+)?)";
    let check = Regex::new(&format!(r#"within\("{key}", [^,]+, {number}\.\.={number}\)"#)).unwrap();
    let end = |text: &str| text.trim_end_matches(".0").replace('_', ",");
    check
        .captures(limits)
        .map(|it| format!("{} to {}", end(&it[1]), end(&it[2])))
        .unwrap_or_default()
}
