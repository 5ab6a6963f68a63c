//! Finds out a program's schema, by running its `schema!` in a build that is made only for that.
//!
//! So the deployed code has none of it, and starts no slower for having a schema.

use anyhow::{Context, Result, anyhow, bail, ensure};
use borsh::schema::{BorshSchemaContainer, Definition, Fields};
use heck::ToSnakeCase;
use kestrel_abi::Op;
use kestrel_schema::{Budget, DEPTH_MAX, Schema, Type};
use serde_json::Value;
use std::collections::BTreeMap;
use wasmi::{Caller, Config, Engine, Linker, Module, Store};

/// One line of `schema!`: its role, the name that goes with that, its type, and any value.
type Line = (String, String, BorshSchemaContainer, Vec<u8>);

/// The schema that this build exports, as it is stored.
pub fn exported_by(wasm: &[u8]) -> Result<Vec<u8>> {
    let lines: Vec<Line> = borsh::from_slice(&run(wasm)?)
        .context("the program's version of borsh describes types in an unknown way")?;
    let text = serde_json::to_vec(&assemble(&lines)?)?;
    Schema::parse(&text)?;
    Ok(text)
}

/// The export makes one host call, with which it returns or aborts.
fn run(wasm: &[u8]) -> Result<Vec<u8>> {
    type Ending = Option<(u32, Vec<u8>)>;
    let engine = Engine::new(Config::default().wasm_custom_page_sizes(true));
    let (mut store, mut linker) = (Store::new(&engine, None), Linker::new(&engine));
    let end = |mut caller: Caller<Ending>, op, head, head_len, tail, tail_len, _: u32, _: u32| {
        let (start, length): (u32, u32) =
            if head_len > 0 { (head, head_len) } else { (tail, tail_len) };
        let memory = caller.get_export("memory").and_then(|it| it.into_memory());
        let rest = memory.and_then(|it| it.data(&caller).get(start as usize..));
        *caller.data_mut() = rest.and_then(|it| Some((op, it.get(..length as usize)?.to_vec())));
        Err::<i32, _>(wasmi::Error::new("it has ended"))
    };
    linker.func_wrap(kestrel_abi::MODULE, kestrel_abi::FUNCTION, end)?;
    let instance = linker.instantiate_and_start(&mut store, &Module::new(&engine, wasm)?)?;
    let ran = instance.get_typed_func::<(), ()>(&store, "schema")?.call(&mut store, ());
    match store.into_data() {
        Some((op, lines)) if op == Op::Return as u32 => Ok(lines),
        Some((_, message)) => bail!("{}", String::from_utf8_lossy(&message)),
        None => bail!("it gave nothing: {ran:?}"),
    }
}

fn assemble(lines: &[Line]) -> Result<Schema> {
    let mut defaults = BTreeMap::new();
    for (role, field, types, value) in lines.iter().filter(|it| it.0.starts_with("default")) {
        let plain = Types { types, defaults: &BTreeMap::new() }.root()?;
        let key =
            if role == "default" { For::Type(types.declaration()) } else { For::Field(field) };
        defaults.insert(key, plain.decode(value, &mut Budget::default())?);
    }
    let mut schema = Schema { version: kestrel_schema::VERSION, ..Schema::default() };
    for (role, command, types, value) in lines {
        let root = Types { types, defaults: &defaults }.root()?;
        match role.as_str() {
            "init" => schema.init = root,
            "migrate" => schema.migrate = root,
            "input" => schema.input = root,
            "suffix" => schema.suffix.clone_from(value),
            "output" => schema.output = root,
            "output_of" => _ = schema.outputs.insert(command.clone(), root),
            "event" => schema.event = root,
            "default" | "default_of" => {}
            other => bail!("this `kestrel` is too old for the line `{other}`"),
        }
    }
    let commands = if let Type::Enum(variants) = &schema.input { &variants[..] } else { &[] };
    for name in schema.outputs.keys() {
        let is_known = name == "init" || commands.iter().any(|it| it.1 == *name);
        ensure!(is_known, "`output_of({name:?})` must name a command, in snake case");
    }
    Ok(schema)
}

/// What a default is for.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum For<'a> {
    Type(&'a str),
    Field(&'a str),
}

/// Borsh's own description, which is not stable enough to be stored.
struct Types<'a> {
    types: &'a BorshSchemaContainer,
    defaults: &'a BTreeMap<For<'a>, Value>,
}

impl Types<'_> {
    fn root(&self) -> Result<Type> {
        self.convert(self.types.declaration(), 0)
    }

    fn convert(&self, name: &str, depth: usize) -> Result<Type> {
        ensure!(depth < DEPTH_MAX, "{name} holds itself, or nests over {DEPTH_MAX} deep");
        let inner = |name: &String| self.convert(name, depth + 1);
        let tuple = |names: &[String]| names.iter().map(inner).collect::<Result<_>>();
        let unsupported = || anyhow!("a schema cannot hold the type {name}");
        let plain = match self.types.get_definition(name).ok_or_else(unsupported)? {
            Definition::Primitive(0) | Definition::Struct { fields: Fields::Empty } => Type::Unit,
            Definition::Primitive(_) => {
                let name = name.trim_start_matches("NonZero").to_lowercase();
                serde_json::from_value(name.into()).map_err(|_| unsupported())?
            }
            Definition::Sequence { .. } if name == "String" => Type::String,
            Definition::Sequence { length_width: 4, elements, .. } => {
                Type::List(inner(elements)?.into())
            }
            Definition::Sequence { length_width: 0, length_range, elements } => {
                Type::Array(inner(elements)?.into(), (*length_range.end()).try_into()?)
            }
            Definition::Tuple { elements } => Type::Tuple(tuple(elements)?),
            Definition::Struct { fields: Fields::UnnamedFields(items) } => match &items[..] {
                [only] => inner(only)?,
                items => Type::Tuple(tuple(items)?),
            },
            Definition::Struct { fields: Fields::NamedFields(fields) } => {
                let field = |(name, of): &(String, String)| {
                    let name = name.trim_start_matches("r#");
                    Ok((name.into(), self.with_default(inner(of)?, &For::Field(name))))
                };
                Type::Struct(fields.iter().map(field).collect::<Result<_>>()?)
            }
            Definition::Enum { tag_width: 1, variants } => match &variants[..] {
                [_, some] if name.starts_with("Option<") => Type::Option(inner(&some.2)?.into()),
                variants => {
                    let variant = |(number, name, of): &(i64, String, String)| {
                        Ok(((*number).try_into()?, name.to_snake_case(), inner(of)?))
                    };
                    Type::Enum(variants.iter().map(variant).collect::<Result<_>>()?)
                }
            },
            _ => return Err(unsupported()),
        };
        Ok(self.with_default(plain, &For::Type(name)))
    }

    fn with_default(&self, plain: Type, key: &For) -> Type {
        match self.defaults.get(key) {
            Some(value) => Type::Default(plain.into(), value.clone()),
            None => plain,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(borsh::BorshSchema)]
    struct Tree(#[allow(dead_code, reason = "only its type counts")] Vec<Tree>);

    fn refusal<T: borsh::BorshSchema>(role: &str, name: &str) -> String {
        let line = (role.into(), name.into(), BorshSchemaContainer::for_type::<T>(), Vec::new());
        assemble(&[line]).unwrap_err().to_string()
    }

    #[test]
    fn what_cannot_be_described_stops_the_build() {
        assert!(refusal::<Tree>("input", "").contains("holds itself"));
        assert!(refusal::<f64>("input", "").contains("the type f64"));
        assert!(refusal::<u8>("output_of", "Report").contains("must name a command"));
    }
}
