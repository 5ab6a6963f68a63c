//! JSON that is written straight to text. A tree, as `json!` builds, costs several allocations a field.

use serde::ser::{Serialize, SerializeMap, Serializer};
use serde_json::value::RawValue;

/// Finished text, which can be a part of other JSON.
pub type Json = Box<RawValue>;

/// A call's longest input has half as many bytes.
const VALUES_MAX: usize = 1 << 17;
/// These take most of a tree. The largest batch has a quarter as many.
const CONTAINERS_MAX: usize = 1 << 14;

/// Call it before parsing a client's text into a tree, which can be 150 times as large. Serde also builds one to
/// find an enum's variant.
pub fn check_fits_a_tree(text: &[u8]) -> crate::Result<()> {
    let has_over = |limit, marks: &[u8]| {
        text.len() > limit && text.iter().filter(|it| marks.contains(it)).count() > limit
    };
    if has_over(CONTAINERS_MAX, b"[{") || has_over(VALUES_MAX, b",") {
        return Err(crate::ApiError::Malformed(format!(
            "A request has at most {VALUES_MAX} values, and {CONTAINERS_MAX} arrays and objects."
        )));
    }
    Ok(())
}

pub fn text(value: &impl Serialize) -> Json {
    serde_json::value::to_raw_value(value).expect("all keys are text")
}

/// An object with these fields, in this order.
macro_rules! object {
    ($($key:literal: $value:expr),* $(,)?) => {
        $crate::json::Object(())$(.and($key, Some($value)))*
    };
}
pub(crate) use object;

pub struct Object<F>(pub F);

impl<F> Object<F> {
    /// Adds a field, if it has a value.
    pub fn and<V>(self, key: &'static str, value: Option<V>) -> Object<Field<F, V>> {
        Object(Field { earlier: self.0, key, value })
    }
}

pub struct Field<F, V> {
    earlier: F,
    key: &'static str,
    value: Option<V>,
}

pub trait Fields {
    fn write<M: SerializeMap>(&self, map: &mut M) -> Result<(), M::Error>;
}

impl Fields for () {
    fn write<M: SerializeMap>(&self, _: &mut M) -> Result<(), M::Error> {
        Ok(())
    }
}

impl<F: Fields, V: Serialize> Fields for Field<F, V> {
    fn write<M: SerializeMap>(&self, map: &mut M) -> Result<(), M::Error> {
        self.earlier.write(map)?;
        self.value.iter().try_for_each(|value| map.serialize_entry(self.key, value))
    }
}

impl<F: Fields> Serialize for Object<F> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        self.0.write(&mut map)?;
        map.end()
    }
}

/// An array of an iterator's items.
pub struct Array<I>(pub I);

impl<I: Iterator<Item: Serialize> + Clone> Serialize for Array<I> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.clone())
    }
}
