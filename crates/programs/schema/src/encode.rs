//! From JSON to Borsh.

use crate::{Budget, Error, Result, Type, types::Integer};
use serde_json::Value;

/// No call takes a longer input.
const INPUT_MAX: usize = 64 << 10;
/// No integer is longer, and no message quotes more.
const CHARS_MAX: usize = 60;

impl Type {
    /// Encodes a value of this type.
    pub fn encode(&self, value: &Value) -> Result<Vec<u8>> {
        let mut encoder = Encoder::default();
        encoder.value(self, Some(value), None)?;
        Ok(encoder.out)
    }
}

#[derive(Default)]
struct Encoder {
    out: Vec<u8>,
    budget: Budget,
}

impl Encoder {
    /// `default` is what an enclosing type's default has in this place.
    fn value(&mut self, of: &Type, given: Option<&Value>, default: Option<&Value>) -> Result<()> {
        self.budget.spend()?;
        match (of, given.or(default)) {
            (Type::Default(inner, own), _) => self.value(inner, given, default.or(Some(own))),
            (Type::Unit, None | Some(Value::Null)) => Ok(()),
            (Type::Unit, Some(Value::Object(it))) if it.is_empty() => Ok(()),
            (Type::Unit, Some(other)) => Err(expected("nothing", other)),
            (Type::Option(_), None | Some(Value::Null)) => self.put(&[0]),
            (Type::Option(inner), _) => {
                self.put(&[1])?;
                self.value(inner, given, default.filter(|it| !it.is_null()))
            }
            (Type::Struct(fields), _) => self.fields(fields, given, default),
            (_, None) => Err(Error::new("it is missing")),
            (Type::Bool, Some(Value::Bool(it))) => self.put(&[u8::from(*it)]),
            (Type::Bool, Some(other)) => Err(expected("true or false", other)),
            (Type::String, Some(Value::String(it))) => self.bytes(it.as_bytes(), None),
            (Type::String, Some(other)) => Err(expected("a string", other)),
            (Type::List(item), Some(value)) => self.sequence(item, None, value),
            (Type::Array(item, length), Some(value)) => self.sequence(item, Some(*length), value),
            (Type::Tuple(types), Some(value)) => {
                self.items(types.iter(), Some(types.len() as u32), value)
            }
            (Type::Enum(variants), Some(value)) => self.variant(variants, value),
            (integer, Some(value)) => self.integer(integer.integer(), value),
        }
    }

    fn fields(
        &mut self,
        fields: &[(String, Type)],
        given: Option<&Value>,
        default: Option<&Value>,
    ) -> Result<()> {
        if let Some(given) = given {
            let mut keys = given.as_object().ok_or_else(|| expected("an object", given))?.keys();
            if let Some(key) = keys.find(|key| fields.iter().all(|it| it.0 != **key)) {
                return Err(unknown("field", key, fields.iter().map(|it| &*it.0)));
            }
        }
        fields.iter().try_for_each(|(name, of)| {
            let [given, default] = [given, default].map(|it| it?.get(name));
            self.value(of, given, default).map_err(|error| error.in_field(name))
        })
    }

    fn variant(&mut self, variants: &[(u8, String, Type)], value: &Value) -> Result<()> {
        let shape = "a variant's name, or an object with that as its only key";
        let (name, content) = variant_of(value).ok_or_else(|| expected(shape, value))?;
        let Some((number, _, of)) = variants.iter().find(|it| it.1 == name) else {
            return Err(unknown("variant", name, variants.iter().map(|it| &*it.1)));
        };
        self.put(&[*number])?;
        self.value(of, content, None).map_err(|error| error.in_field(name))
    }

    fn sequence(&mut self, item: &Type, fixed: Option<u32>, value: &Value) -> Result<()> {
        let (Type::U8, Value::String(text)) = (item, value) else {
            return self.items(std::iter::repeat(item), fixed, value);
        };
        let bytes = text.strip_prefix("0x").and_then(|digits| hex::decode(digits).ok());
        self.bytes(&bytes.ok_or_else(|| expected("0x and pairs of hex digits", value))?, fixed)
    }

    fn items<'a>(
        &mut self,
        types: impl Iterator<Item = &'a Type>,
        fixed: Option<u32>,
        value: &Value,
    ) -> Result<()> {
        let items = value.as_array().ok_or_else(|| expected("an array", value))?;
        self.length(items.len(), fixed)?;
        types.zip(items).enumerate().try_for_each(|(index, (of, item))| {
            self.value(of, Some(item), None).map_err(|error| error.in_item(index))
        })
    }

    fn bytes(&mut self, bytes: &[u8], fixed: Option<u32>) -> Result<()> {
        self.length(bytes.len(), fixed)?;
        self.put(bytes)
    }

    fn length(&mut self, length: usize, fixed: Option<u32>) -> Result<()> {
        match fixed {
            None => self.put(&(length as u32).to_le_bytes()),
            Some(fixed) if fixed as usize == length => Ok(()),
            Some(fixed) => Err(Error::new(format!("expected {fixed} items, found {length}"))),
        }
    }

    fn integer(&mut self, of: Integer, value: &Value) -> Result<()> {
        let max = u128::MAX >> (of.spare_bits() + usize::from(of.is_signed));
        let min = if of.is_signed { i128::MIN >> of.spare_bits() } else { 0 };
        let wrong = || expected(&format!("a whole number from {min} to {max}"), value);
        let text = match value {
            // The parser has rounded it.
            Value::Number(it) if it.is_f64() => {
                return Err(expected("a whole number, in quotes if it has over 18 digits", value));
            }
            Value::Number(it) => it.to_string(),
            Value::String(it) if it.len() <= CHARS_MAX => it.trim().replace('_', ""),
            _ => return Err(wrong()),
        };
        let bits = match (text.parse::<u128>(), text.parse::<i128>()) {
            (Ok(it), _) if it <= max => it,
            (_, Ok(it)) if (min..=0).contains(&it) => it as u128,
            _ => return Err(wrong()),
        };
        self.put(&bits.to_le_bytes()[..of.bytes])
    }

    fn put(&mut self, bytes: &[u8]) -> Result<()> {
        if self.out.len() + bytes.len() > INPUT_MAX {
            return Err(Error::new(format!("the input passes {INPUT_MAX} bytes")));
        }
        self.out.extend_from_slice(bytes);
        Ok(())
    }
}

/// A variant's name, and its content if that is given.
pub fn variant_of(value: &Value) -> Option<(&str, Option<&Value>)> {
    match value {
        Value::String(name) => Some((name, None)),
        Value::Object(it) if it.len() == 1 => it.iter().next().map(|it| (&**it.0, Some(it.1))),
        _ => None,
    }
}

fn expected(what: &str, found: &Value) -> Error {
    let found = match found {
        Value::Array(_) => "an array".into(),
        Value::Object(it) => format!("an object with {} keys", it.len()),
        Value::String(text) => format!("\"{}\"", brief(text)),
        plain => plain.to_string(),
    };
    Error::new(format!("expected {what}, found {found}"))
}

fn unknown<'a>(what: &str, name: &str, known: impl Iterator<Item = &'a str>) -> Error {
    let known = Vec::from_iter(known).join(", ");
    Error::new(format!("unknown {what} `{}`; expected one of: {known}", brief(name)))
}

fn brief(text: &str) -> String {
    text.escape_debug().take(CHARS_MAX).collect()
}
