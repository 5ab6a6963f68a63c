//! A program's schema, by which JSON becomes its Borsh input, and its output and events become JSON.
//!
//! Anybody can deploy a schema, so its size and depth are bounded, and so is the work of using it.
//! `docs/programs/reference.md` has the format.

mod decode;
mod encode;
mod outline;
mod types;

pub use types::Type;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::BTreeMap;
use std::fmt::{self, Display};
use wasmparser::{Parser, Payload};

/// The version of the format.
pub const VERSION: u32 = 1;
/// The most bytes of a schema.
pub const BYTES_MAX: usize = 32 << 10;
/// How deeply its types may nest.
pub const DEPTH_MAX: usize = 24;

/// The types of a program's messages.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Schema {
    /// [`VERSION`].
    pub version: u32,
    /// The constructor's input.
    pub init: Type,
    /// That of `migrate`.
    pub migrate: Type,
    /// A call's input.
    pub input: Type,
    /// Bytes that follow every call's input.
    #[serde(with = "hex")]
    pub suffix: Vec<u8>,
    /// A call's output.
    pub output: Type,
    /// The outputs of the commands that have their own.
    pub outputs: BTreeMap<String, Type>,
    /// Every event.
    pub event: Type,
}

impl Schema {
    /// Reads and checks a schema as it is stored with code.
    pub fn parse(text: &[u8]) -> Result<Self> {
        Self::check(text).map_err(|why| Error::new(format!("the schema cannot be used: {why}")))
    }

    fn check(text: &[u8]) -> Result<Self> {
        if text.len() > BYTES_MAX {
            return Err(Error::new(format!("it has over {BYTES_MAX} bytes")));
        }
        let schema: Self = serde_json::from_slice(text)
            .map_err(|error| Error::new(error.to_string().escape_debug()))?;
        if schema.version != VERSION {
            return Err(Error::new(format!("its version is {}, not {VERSION}", schema.version)));
        }
        let Self { init, migrate, input, output, outputs, event, .. } = &schema;
        for each in [init, migrate, input, output, event].into_iter().chain(outputs.values()) {
            each.check(DEPTH_MAX)?;
        }
        Ok(schema)
    }

    /// Encodes a call's input.
    pub fn encode_call(&self, input: &Value) -> Result<Vec<u8>> {
        Ok([&self.input.encode(input)?[..], &self.suffix].concat())
    }

    /// Decodes a call's output. Unless the command is known, the bytes must have only one reading.
    pub fn decode_output(&self, command: Option<&str>, bytes: &[u8]) -> Result<Value> {
        let budget = &mut Budget::default();
        if let Some(command) = command {
            return self.outputs.get(command).unwrap_or(&self.output).decode(bytes, budget);
        }
        let mut found = self.output.decode(bytes, budget);
        for other in self.outputs.values() {
            match (other.decode(bytes, budget), &found) {
                (Ok(value), Ok(first)) if value != *first => {
                    return Err(Error::new("its type depends on the command"));
                }
                (Ok(value), _) => found = Ok(value),
                // A reading that was given up may have been the right one.
                (Err(_), _) => budget.spend()?,
            }
        }
        found
    }
}

/// The schema in a program's WebAssembly. One that is too long is cut, to a length that still is.
pub fn find(wasm: &[u8]) -> Option<&[u8]> {
    section(wasm, kestrel_abi::SCHEMA).map(|text| &text[..text.len().min(BYTES_MAX + 1)])
}

/// Whether this code has a `schema!`, but was built by plain Cargo, which does not store the schema.
pub fn is_left_out(wasm: &[u8]) -> bool {
    section(wasm, "kestrel.has-schema").is_some() && find(wasm).is_none()
}

fn section<'a>(wasm: &'a [u8], name: &str) -> Option<&'a [u8]> {
    Parser::new(0).parse_all(wasm).map_while(|it| it.ok()).find_map(|part| match part {
        Payload::CustomSection(it) if it.name() == name => Some(it.data()),
        _ => None,
    })
}

/// The command that a call's input names.
pub fn command_of(input: &Value) -> Option<&str> {
    encode::variant_of(input).map(|(name, _)| name)
}

/// How many more values may be converted. A few bytes could otherwise stand for billions of empty ones.
pub struct Budget(u32);

impl Budget {
    const VALUES_MAX: u32 = 100_000;

    /// A field's or variant's name takes a copy, and a place in an object.
    fn spend_on(&mut self, name: &str) -> Result<()> {
        (0..=name.len() / 8).try_for_each(|_| self.spend())
    }

    fn spend(&mut self) -> Result<()> {
        let spent = || Error::new(format!("there are over {} values", Self::VALUES_MAX));
        self.0 = self.0.checked_sub(1).ok_or_else(spent)?;
        Ok(())
    }
}

impl Default for Budget {
    fn default() -> Self {
        Self(Self::VALUES_MAX)
    }
}

/// What is wrong, and in which field.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    path: String,
    why: String,
}

/// A value, or what is wrong.
pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    fn new(why: impl Display) -> Self {
        Self { path: String::new(), why: why.to_string() }
    }

    fn in_field(self, name: &str) -> Self {
        Self { path: format!(".{name}{}", self.path), ..self }
    }

    fn in_item(self, index: usize) -> Self {
        Self { path: format!("[{index}]{}", self.path), ..self }
    }
}

impl Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.path.trim_start_matches('.') {
            "" => f.write_str(&self.why),
            path => write!(f, "`{path}`: {}", self.why),
        }
    }
}

impl std::error::Error for Error {}
