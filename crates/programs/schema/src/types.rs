//! The types that a schema is made of. Each is a tree, so none can refer to itself.

use crate::{DEPTH_MAX, Error, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::BTreeSet;

const NAME_MAX: usize = 64;
const MEMBERS_MAX: usize = 256;

/// The type of a Borsh value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "most are Rust's types of the same names")]
pub enum Type {
    #[default]
    Unit,
    Bool,
    U8,
    U16,
    U32,
    U64,
    U128,
    I8,
    I16,
    I32,
    I64,
    I128,
    String,
    Option(Box<Type>),
    /// Its length, and then its items.
    List(Box<Type>),
    /// So many items.
    Array(Box<Type>, u32),
    Tuple(Vec<Type>),
    Struct(Vec<(String, Type)>),
    /// Each variant's number, name and content.
    Enum(Vec<(u8, String, Type)>),
    /// A type, and the value that fills in whatever an input leaves out of it.
    Default(Box<Type>, Value),
}

/// An integer type.
#[derive(Clone, Copy)]
pub(crate) struct Integer {
    pub bytes: usize,
    pub is_signed: bool,
}

impl Integer {
    /// How many bits it lacks of 128.
    pub fn spare_bits(self) -> usize {
        128 - 8 * self.bytes
    }
}

impl Type {
    /// Panics for any other type.
    pub(crate) fn integer(&self) -> Integer {
        use Type::*;
        let bytes = match self {
            U8 | I8 => 1,
            U16 | I16 => 2,
            U32 | I32 => 4,
            U64 | I64 => 8,
            U128 | I128 => 16,
            _ => unreachable!("{self:?} is not an integer"),
        };
        Integer { bytes, is_signed: matches!(self, I8 | I16 | I32 | I64 | I128) }
    }

    pub(crate) fn check(&self, depth_left: usize) -> Result<()> {
        let Some(left) = depth_left.checked_sub(1) else {
            return Err(Error::new(format!("its types nest over {DEPTH_MAX} deep")));
        };
        match self {
            Self::Option(inner) if inner.may_be_null() => {
                Err(Error::new("JSON cannot spell an option of an option, or of nothing"))
            }
            Self::Option(inner)
            | Self::List(inner)
            | Self::Array(inner, _)
            | Self::Default(inner, _) => inner.check(left),
            Self::Tuple(items) => items.iter().try_for_each(|it| it.check(left)),
            Self::Struct(fields) => check_members(fields.iter().map(|it| (&it.0, &it.1)), left),
            Self::Enum(variants) => check_members(variants.iter().map(|it| (&it.1, &it.2)), left),
            _ => Ok(()),
        }
    }

    fn may_be_null(&self) -> bool {
        match self {
            Self::Default(inner, _) => inner.may_be_null(),
            _ => matches!(self, Self::Unit | Self::Option(_)),
        }
    }
}

/// Names go into messages and onto terminals, so they must be plain words.
fn check_members<'a>(
    members: impl Iterator<Item = (&'a String, &'a Type)>,
    depth_left: usize,
) -> Result<()> {
    let mut seen = BTreeSet::new();
    for (name, member) in members {
        let is_word = name.chars().all(|it| it.is_alphanumeric() || it == '_');
        if !is_word || !(1..=NAME_MAX).contains(&name.len()) {
            return Err(Error::new(format!("a name is not a word of 1 to {NAME_MAX} bytes")));
        } else if !seen.insert(name) {
            return Err(Error::new(format!("the name `{name}` is used twice")));
        } else if seen.len() > MEMBERS_MAX {
            return Err(Error::new(format!("a type has over {MEMBERS_MAX} members")));
        }
        member.check(depth_left).map_err(|error| error.in_field(name))?;
    }
    Ok(())
}
