//! From Borsh to JSON.

use crate::{Budget, Error, Result, Type, types::Integer};
use serde_json::{Value, json};

impl Type {
    /// Decodes a value of this type, which must use all the bytes.
    pub fn decode(&self, bytes: &[u8], budget: &mut Budget) -> Result<Value> {
        let mut decoder = Decoder { rest: bytes, budget };
        let value = decoder.value(self)?;
        match decoder.rest.len() {
            0 => Ok(value),
            left => Err(Error::new(format!("{left} bytes are left over"))),
        }
    }
}

struct Decoder<'a> {
    rest: &'a [u8],
    budget: &'a mut Budget,
}

impl<'a> Decoder<'a> {
    fn value(&mut self, of: &Type) -> Result<Value> {
        self.budget.spend()?;
        match of {
            Type::Unit => Ok(Value::Null),
            Type::Bool => self.flag().map(Value::Bool),
            Type::String => {
                let length = self.length()?;
                str::from_utf8(self.take(length)?).map(Value::from).map_err(Error::new)
            }
            Type::Option(_) if !self.flag()? => Ok(Value::Null),
            Type::Option(inner) | Type::Default(inner, _) => self.value(inner),
            Type::List(item) => self.length().and_then(|length| self.sequence(item, length)),
            Type::Array(item, length) => self.sequence(item, *length as usize),
            Type::Tuple(types) => types.iter().map(|it| self.value(it)).collect(),
            Type::Struct(fields) => {
                fields.iter().try_for_each(|(name, _)| self.budget.spend_on(name))?;
                fields.iter().map(|(name, of)| Ok((name.as_str(), self.value(of)?))).collect()
            }
            Type::Enum(variants) => {
                let number = self.take(1)?[0];
                let variant = variants.iter().find(|it| it.0 == number);
                variant.map_or(Ok(()), |(_, name, _)| self.budget.spend_on(name))?;
                match variant {
                    Some((_, name, Type::Unit)) => Ok(json!(name)),
                    Some((_, name, of)) => Ok(Value::from_iter([(name, self.value(of)?)])),
                    None => Err(Error::new(format!("no variant has the number {number}"))),
                }
            }
            integer => self.integer(integer.integer()),
        }
    }

    fn sequence(&mut self, item: &Type, length: usize) -> Result<Value> {
        match item {
            Type::U8 => Ok(format!("0x{}", hex::encode(self.take(length)?)).into()),
            _ => (0..length).map(|_| self.value(item)).collect(),
        }
    }

    /// Wide ones are strings, since many readers of JSON round numbers to 53 bits.
    fn integer(&mut self, of: Integer) -> Result<Value> {
        let bits = self.unsigned(of.bytes)?;
        let signed = (bits << of.spare_bits()) as i128 >> of.spare_bits();
        Ok(match (of.is_signed, of.bytes) {
            (true, ..8) => (signed as i32).into(),
            (false, ..8) => (bits as u32).into(),
            (true, _) => signed.to_string().into(),
            (false, _) => bits.to_string().into(),
        })
    }

    fn flag(&mut self) -> Result<bool> {
        match self.take(1)?[0] {
            byte @ (0 | 1) => Ok(byte == 1),
            other => Err(Error::new(format!("{other} is neither 0 nor 1"))),
        }
    }

    fn length(&mut self) -> Result<usize> {
        self.unsigned(4).map(|it| it as usize)
    }

    fn unsigned(&mut self, bytes: usize) -> Result<u128> {
        let mut wide = [0; 16];
        wide[..bytes].copy_from_slice(self.take(bytes)?);
        Ok(u128::from_le_bytes(wide))
    }

    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.rest.split_off(..length).ok_or_else(|| Error::new("the bytes end too soon"))
    }
}
