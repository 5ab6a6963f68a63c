//! Reads the repository's files, and finds declarations and their comments in them.

use std::path::Path;
use syn::parse::ParseStream;
use syn::{Attribute, Expr, Field, Item, Lit};

pub fn root() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../.."))
}

pub fn read(path: &str) -> String {
    std::fs::read_to_string(root().join(path)).expect(path)
}

/// The paths from the root of a folder's files with this extension, in order.
pub fn files(folder: &str, extension: &str, depth_max: usize) -> Vec<String> {
    let walk = walkdir::WalkDir::new(root().join(folder)).max_depth(depth_max).sort_by_file_name();
    let paths = walk.into_iter().map(|entry| entry.expect(folder).into_path());
    let wanted = paths.filter(|path| path.extension().is_some_and(|it| it == extension));
    wanted.map(|path| path.strip_prefix(root()).unwrap().display().to_string()).collect()
}

/// The top-level items of some Rust files.
pub struct Source(pub Vec<Item>);

impl Source {
    pub fn of(paths: &[impl AsRef<str>]) -> Self {
        let parse = |path: &str| syn::parse_file(&read(path)).expect(path).items;
        Self(paths.iter().flat_map(|path| parse(path.as_ref())).collect())
    }

    /// The first type, function or constant of this name.
    pub fn find(&self, name: &str) -> Option<&Item> {
        self.0.iter().find(|item| match item {
            Item::Struct(it) => it.ident == name,
            Item::Enum(it) => it.ident == name,
            Item::Type(it) => it.ident == name,
            Item::Const(it) => it.ident == name,
            Item::Fn(it) => it.sig.ident == name,
            _ => false,
        })
    }

    /// The doc comment of a type or function.
    pub fn doc(&self, name: &str) -> String {
        match self.find(name) {
            Some(Item::Struct(it)) => doc(&it.attrs),
            Some(Item::Enum(it)) => doc(&it.attrs),
            Some(Item::Fn(it)) => doc(&it.attrs),
            _ => panic!("there is no type or function {name}"),
        }
    }

    pub fn fields(&self, name: &str) -> impl Iterator<Item = &Field> {
        let Some(Item::Struct(it)) = self.find(name) else { panic!("there is no struct {name}") };
        it.fields.iter()
    }

    pub fn variants(&self, name: &str) -> impl Iterator<Item = &syn::Variant> {
        let Some(Item::Enum(it)) = self.find(name) else { panic!("there is no enum {name}") };
        it.variants.iter()
    }

    /// The entries in the bodies of a macro's uses, each with the doc comment before it.
    pub fn entries<T>(
        &self,
        name: &str,
        entry: impl Fn(ParseStream) -> syn::Result<T>,
    ) -> Vec<(String, T)> {
        let mut entries = Vec::new();
        for item in &self.0 {
            if let Item::Macro(it) = item
                && it.mac.path.is_ident(name)
            {
                let body = |input: ParseStream| {
                    while !input.is_empty() {
                        entries.push((doc(&input.call(Attribute::parse_outer)?), entry(input)?));
                    }
                    Ok(())
                };
                it.mac.parse_body_with(body).expect(name);
            }
        }
        entries
    }

    /// The value of a constant that is plain arithmetic on whole numbers.
    pub fn number(&self, name: &str) -> Option<u64> {
        let Item::Const(constant) = self.find(name)? else { return None };
        self.evaluate(&constant.expr)
    }

    pub fn evaluate(&self, expr: &Expr) -> Option<u64> {
        match expr {
            Expr::Lit(syn::ExprLit { lit: Lit::Int(it), .. }) => it.base10_parse().ok(),
            Expr::Path(it) => self.number(&last_name(&it.path)),
            Expr::Binary(it) => {
                let (left, right) = (self.evaluate(&it.left)?, self.evaluate(&it.right)?);
                match it.op {
                    syn::BinOp::Shl(_) => Some(left << right),
                    syn::BinOp::Mul(_) => Some(left * right),
                    syn::BinOp::Sub(_) => Some(left - right),
                    _ => None,
                }
            }
            _ => None,
        }
    }
}

pub fn last_name(path: &syn::Path) -> String {
    path.segments.last().unwrap().ident.to_string()
}

pub fn field_name(field: &Field) -> String {
    field.ident.as_ref().map(ToString::to_string).unwrap_or_default()
}

/// The doc comment among these attributes, with its line breaks.
pub fn doc(attributes: &[Attribute]) -> String {
    let docs = attributes.iter().filter(|it| it.path().is_ident("doc"));
    let lines = docs.filter_map(|it| match &it.meta.require_name_value().ok()?.value {
        Expr::Lit(syn::ExprLit { lit: Lit::Str(line), .. }) => Some(line.value().trim().to_owned()),
        _ => None,
    });
    Vec::from_iter(lines).join("\n")
}

/// What stands in the parentheses of an attribute, such as `serde` or `error`.
pub fn arguments(attributes: &[Attribute], name: &str) -> String {
    let named = attributes.iter().filter(|it| it.path().is_ident(name));
    named.filter_map(|it| Some(it.meta.require_list().ok()?.tokens.to_string())).collect()
}
