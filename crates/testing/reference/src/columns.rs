//! The columns of both kinds of Parquet files, and which of them each kind of row has.

use crate::markdown::{code, defined, section, table};
use crate::source::{Source, doc, last_name};
use heck::ToSnakeCase;
use syn::{Expr, Ident, LitStr, Token};

const OPENING: &str = "The venue writes two tables as Parquet files. `docs/operators/records.md` says where they are and how to query them.
Prices are in ticks and sizes in lots, as `kestrel markets --json` defines them. Money is in units of the currency.
A column that does not apply to a row is null.";

pub fn page() -> String {
    let records =
        Source::of(&["crates/storage/records/src/schema.rs", "crates/types/src/records_query.rs"]);
    let orders = Source::of(&["crates/storage/records/src/trail/rows.rs"]);
    let kinds = records.variants("RecordKind");
    let kinds = kinds.map(|it| [code(it.ident.to_string().to_snake_case()), doc(&it.attrs)]);
    section("# The records' columns", OPENING)
        + &section("## Permanent records", "")
        + &columns(&records)
        + &section("### Kinds of permanent record", &records.doc("RecordKind"))
        + &table(["`kind`", "Meaning"], kinds)
        + &section("## Order records", "")
        + &columns(&orders)
        + &defined("### Kinds of order record", "`kind`", &orders.doc("kind_of"))
}

fn columns(source: &Source) -> String {
    let entries = source.entries("columns", |input| {
        let _: (Ident, Token![:]) = (input.parse()?, input.parse()?);
        let (name, holds): (LitStr, Expr) = (input.parse()?, input.parse()?);
        input.parse::<Token![,]>()?;
        Ok((name.value(), holds))
    });
    let row = |(doc, (name, holds)): (String, (String, Expr))| {
        let holds = match holds {
            Expr::Call(it) => {
                format!("decimal with {} places", source.evaluate(&it.args[0]).expect(&name))
            }
            Expr::Path(it) => match last_name(&it.path).as_str() {
                "Signed" => "int64".into(),
                "Unsigned" => "uint64".into(),
                "Time" => "timestamp".into(),
                "Word" | "Text" => "string".into(),
                other => other.to_lowercase(),
            },
            _ => panic!("the column {name} has an unknown type"),
        };
        [code(name), holds, doc]
    };
    table(["Column", "Type", "Meaning"], entries.into_iter().map(row))
}
