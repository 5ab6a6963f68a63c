//! A list that version 4 kept of who got which number, and that nothing reads.
//!
//! Folders' JSON may still have one, and the last release needs the field there. It was empty in every log, so in the
//! binary form its one byte now begins the next field, and this takes none.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::IgnoredAny};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Draws;

impl Serialize for Draws {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_seq([(); 0]) } else { to.serialize_unit() }
    }
}

impl<'de> Deserialize<'de> for Draws {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match from.is_human_readable() {
            true => IgnoredAny::deserialize(from).map(|_| Self),
            false => <()>::deserialize(from).map(|()| Self),
        }
    }
}
