//! Writes postcard's format, with numbers that take no branch on their length.
//!
//! Updates and records are mostly numbers of every length, and postcard's own writer loops over each one's
//! bytes. It offers no way to replace only that. See `journal/staged-engine.md`.

use postcard::{Error, Result};
use serde::{Serialize, Serializer, ser};

pub(super) struct Writer<'a>(pub &'a mut Vec<u8>);

impl Writer<'_> {
    /// Seven bits to a byte, lowest first, with the top bit set in all bytes but the last.
    #[inline(always)]
    fn number(&mut self, number: u64) {
        if number >> 56 != 0 {
            return self.long_number(number.into());
        }
        let (word, length) = short_number(number);
        let end = self.0.len() + length;
        self.0.extend_from_slice(&word.to_le_bytes());
        self.0.truncate(end);
    }

    #[inline(always)]
    fn wide_number(&mut self, number: u128) {
        if number >> 56 == 0 { self.number(number as u64) } else { self.long_number(number) }
    }

    #[inline(never)]
    fn long_number(&mut self, number: u128) {
        self.0.extend_from_slice(&(spread(number as u64) | MARKS).to_le_bytes());
        self.wide_number(number >> 56);
    }

    #[inline(always)]
    fn after(mut self, number: usize) -> Self {
        // A variant's number is known when this is compiled.
        if number < 0x80 {
            self.0.push(number as u8)
        } else {
            self.number(number as u64)
        }
        self
    }
}

pub(super) const MARKS: u64 = 0x8080_8080_8080_8080;

/// The bytes of a number below 2⁵⁶, and how many they are.
#[inline(always)]
pub(super) fn short_number(number: u64) -> (u64, usize) {
    let more = (number | 1).ilog2() as usize / 7;
    (spread(number) | MARKS & ((1 << (8 * more)) - 1), 1 + more)
}

/// Gives each of the lowest eight groups of seven bits a byte.
#[inline(always)]
pub(super) fn spread(bits: u64) -> u64 {
    let halves = (bits & 0x0fff_ffff) | (bits & 0x00ff_ffff_f000_0000) << 4;
    let quarters = (halves & 0x0000_3fff_0000_3fff) | (halves & 0x0fff_c000_0fff_c000) << 2;
    (quarters & 0x007f_007f_007f_007f) | (quarters & 0x3f80_3f80_3f80_3f80) << 1
}

/// Each of these methods only runs its statement.
macro_rules! writes {
    ($($name:ident($this:ident $(, $argument:tt: $type:ty)*) => $statement:expr;)*) => {$(
        #[inline(always)]
        fn $name(mut self $(, $argument: $type)*) -> Result<()> {
            let $this = &mut self;
            $statement;
            Ok(())
        }
    )*};
}

/// Each of these begins a compound value, perhaps with a number.
macro_rules! begins {
    ($($name:ident($($argument:tt: $type:ty),*) $(=> $number:expr)?;)*) => {$(
        #[inline(always)]
        fn $name(self, $($argument: $type),*) -> Result<Self> {
            Ok(self $(.after($number))?)
        }
    )*};
}

type Name = &'static str;

#[allow(clippy::disallowed_types, reason = "floats are only copied")]
impl Serializer for Writer<'_> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    writes! {
        serialize_bool(to, it: bool) => to.0.push(it.into());
        serialize_u8(to, it: u8) => to.0.push(it);
        serialize_u16(to, it: u16) => to.number(it.into());
        serialize_u32(to, it: u32) => to.number(it.into());
        serialize_u64(to, it: u64) => to.number(it);
        serialize_u128(to, it: u128) => to.wide_number(it);
        serialize_i8(to, it: i8) => to.0.push(it as u8);
        serialize_i16(to, it: i16) => Writer(to.0).serialize_i64(it.into())?;
        serialize_i32(to, it: i32) => Writer(to.0).serialize_i64(it.into())?;
        serialize_i64(to, it: i64) => to.number(((it << 1) ^ (it >> 63)) as u64);
        serialize_i128(to, it: i128) => to.wide_number(((it << 1) ^ (it >> 127)) as u128);
        serialize_f32(to, it: f32) => to.0.extend(it.to_le_bytes());
        serialize_f64(to, it: f64) => to.0.extend(it.to_le_bytes());
        serialize_char(to, it: char) => Writer(to.0).serialize_str(it.encode_utf8(&mut [0; 4]))?;
        serialize_str(to, it: &str) => Writer(to.0).serialize_bytes(it.as_bytes())?;
        serialize_bytes(to, it: &[u8]) => Writer(to.0).after(it.len()).0.extend_from_slice(it);
        serialize_none(to) => to.0.push(0);
        serialize_unit(to) => _ = to;
        serialize_unit_struct(to, _: Name) => _ = to;
        serialize_unit_variant(to, _: Name, variant: u32, _: Name) => Writer(to.0).after(variant as usize);
    }

    begins! {
        serialize_seq(length: Option<usize>) => length.ok_or(Error::SerializeSeqLengthUnknown)?;
        serialize_map(length: Option<usize>) => length.ok_or(Error::SerializeSeqLengthUnknown)?;
        serialize_tuple(_: usize);
        serialize_tuple_struct(_: Name, _: usize);
        serialize_struct(_: Name, _: usize);
        serialize_tuple_variant(_: Name, variant: u32, _: Name, _: usize) => variant as usize;
        serialize_struct_variant(_: Name, variant: u32, _: Name, _: usize) => variant as usize;
    }

    #[inline(always)]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        value.serialize(self.after(1))
    }

    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Result<()> {
        value.serialize(self)
    }

    #[inline(always)]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        variant: u32,
        _: Name,
        value: &T,
    ) -> Result<()> {
        value.serialize(self.after(variant as usize))
    }

    #[inline(always)]
    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The parts of every compound value simply follow each other.
macro_rules! compounds {
    ($($kind:ident { $($name:ident($($key:ty)?)),* })*) => {$(
        impl ser::$kind for Writer<'_> {
            type Ok = ();
            type Error = Error;

            $(#[inline(always)]
            fn $name<T: Serialize + ?Sized>(&mut self, $(_: $key,)? value: &T) -> Result<()> {
                value.serialize(Writer(self.0))
            })*

            #[inline(always)]
            fn end(self) -> Result<()> {
                Ok(())
            }
        }
    )*};
}

compounds! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key(), serialize_value() }
    SerializeStruct { serialize_field(Name) }
    SerializeStructVariant { serialize_field(Name) }
}

#[cfg(test)]
mod tests {
    use serde::Serialize;
    use std::{collections::BTreeMap, fmt::Debug, marker::PhantomData};

    fn check(value: impl Serialize + Debug) {
        assert_eq!(crate::codec::encode(&value), postcard::to_stdvec(&value).unwrap(), "{value:?}");
    }

    #[test]
    fn numbers_of_every_length_are_written_as_postcard_writes_them() {
        for bits in 0..128 {
            for it in [1 << bits, u128::MAX >> bits, (u128::MAX / 61 * 47) >> bits, 0] {
                for it in [it, !it] {
                    check((it as u8, it as u16, it as u32, it as u64, it));
                    check((it as i8, it as i16, it as i32, it as i64, it as i128));
                }
            }
        }
    }

    #[test]
    fn every_other_kind_of_value_is_too() {
        #[derive(Debug, Serialize)]
        enum Kinds {
            Unit,
            One(Pair),
            Two(f32, f64),
            Named { text: String, letter: char },
        }
        #[derive(Debug, Serialize)]
        struct Pair(Option<bool>, Option<()>);
        let named = Kinds::Named { text: "é".repeat(100), letter: '€' };
        check(vec![Kinds::Unit, Kinds::One(Pair(Some(true), None)), Kinds::Two(1.5, -0.1), named]);
        check((
            BTreeMap::from([(1, "a"), (300, "")]),
            PhantomData::<u8>,
            crate::BlockHead::default(),
        ));
        check((bytes::Bytes::from(vec![7; 20_000]), [1u8; 32], format_args!("{}", 12)));
    }
}
