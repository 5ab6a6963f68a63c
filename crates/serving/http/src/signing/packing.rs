//! Turns an action's JSON into the MessagePack that was signed, in one pass and without a tree.

use rmp::encode;
use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};

/// The fields of all actions, each before those that follow it in Hyperliquid's own types.
const FIELDS: &str = "type orders grouping builder cancels modifies oid order time asset cloid \
    isCross leverage isBuy ntli a b p s r t c isMarket triggerPx tpsl \
    name subAccountUser vaultAddress isDeposit usd";

/// Appends it with each object's fields as they were sent, or else in the order of [`FIELDS`].
pub fn pack(json: &str, reorders: bool, out: &mut Vec<u8>) -> serde_json::Result<()> {
    Packer { out, reorders }.deserialize(&mut serde_json::Deserializer::from_str(json))
}

struct Packer<'a> {
    out: &'a mut Vec<u8>,
    reorders: bool,
}

impl Packer<'_> {
    /// Leaves room for the head of a short array or object, and says where.
    fn begin(&mut self) -> usize {
        self.out.push(0);
        self.out.len() - 1
    }

    fn end(&mut self, start: usize, write_head: impl FnOnce(&mut Vec<u8>)) {
        let end = self.out.len();
        write_head(self.out);
        self.out[start] = self.out.remove(end);
        let longer_by = self.out.len() - end;
        self.out[start + 1..].rotate_right(longer_by);
    }

    /// A repeated field stays repeated, so that nobody can add one to what was signed.
    fn reorder(&mut self, mut fields: Vec<Vec<u8>>) {
        fields.sort_by_cached_key(|field| {
            let key = rmp::decode::read_str_from_slice(field).map_or("", |it| it.0);
            FIELDS.split(' ').position(|it| it == key).unwrap_or(usize::MAX)
        });
        fields.iter().for_each(|field| self.out.extend(field));
    }
}

impl<'de> DeserializeSeed<'de> for &mut Packer<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        json.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for &mut Packer<'_> {
    type Value = ();

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("any JSON")
    }

    fn visit_unit<E: Error>(self) -> Result<(), E> {
        encode::write_nil(self.out).map_err(E::custom)
    }

    fn visit_bool<E: Error>(self, value: bool) -> Result<(), E> {
        encode::write_bool(self.out, value).map_err(E::custom)
    }

    fn visit_u64<E: Error>(self, value: u64) -> Result<(), E> {
        encode::write_uint(self.out, value).map(drop).map_err(E::custom)
    }

    fn visit_i64<E: Error>(self, value: i64) -> Result<(), E> {
        encode::write_sint(self.out, value).map(drop).map_err(E::custom)
    }

    fn visit_f64<E: Error>(self, value: f64) -> Result<(), E> {
        encode::write_f64(self.out, value).map_err(E::custom)
    }

    fn visit_str<E: Error>(self, value: &str) -> Result<(), E> {
        encode::write_str(self.out, value).map_err(E::custom)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        let (start, mut count) = (self.begin(), 0);
        while items.next_element_seed(&mut *self)?.is_some() {
            count += 1;
        }
        self.end(start, |out| _ = encode::write_array_len(out, count));
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
        let (start, mut count, mut set_aside) = (self.begin(), 0, Vec::new());
        while fields.next_key_seed(&mut *self)?.is_some() {
            fields.next_value_seed(&mut *self)?;
            count += 1;
            set_aside.extend(self.reorders.then(|| self.out.split_off(start + 1)));
        }
        self.reorder(set_aside);
        self.end(start, |out| _ = encode::write_map_len(out, count));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::{Value, json};

    fn packed(json: &str, reorders: bool) -> Vec<u8> {
        let mut out = Vec::new();
        pack(json, reorders, &mut out).unwrap();
        out
    }

    #[test]
    fn it_packs_as_a_tree_would_at_every_size_of_head() {
        let scalars = json!([null, true, 0, 127, 128, u64::MAX, -1, -33, i64::MIN, 1.5, "é\n"]);
        for size in [0, 1, 15, 16, 31, 32, 255, 256, 65_535, 65_536] {
            let fields = Value::from_iter((0..size).map(|at| (format!("k{at}"), json!([at]))));
            let tree = json!({"z": vec![1; size], "a": [fields, "x".repeat(size), scalars]});
            assert!(
                packed(&format!("{tree:#}"), false) == rmp_serde::to_vec(&tree).unwrap(),
                "{size}"
            );
        }
    }

    #[test]
    fn reordering_undoes_sorted_keys_but_hides_no_added_field() {
        let signed = packed(r#"{"type":"cancel","cancels":[{"a":1,"o":2}]}"#, false);
        assert_eq!(packed(r#"{"cancels":[{"o":2,"a":1}],"type":"cancel"}"#, true), signed);
        assert_ne!(
            packed(r#"{"type":"noop","cancels":[{"a":1,"o":2}],"type":"cancel"}"#, true),
            signed
        );
    }

    #[test]
    fn deep_nesting_is_an_error() {
        assert!(
            pack(&("[".repeat(100_000) + &"]".repeat(100_000)), true, &mut Vec::new()).is_err()
        );
    }
}
