//! Keys, outputs, events and replies, some of whose fields are known only when the call settles.

use super::Num;
use super::builder::{NUM_BYTES, builder};
use super::num::step;
use alloc::vec::Vec;
use kestrel_abi::script::Code;

/// Some bytes. A [`Num`] turns into its 16, an array of [`Field`]s into theirs, and `()` into none.
#[derive(Clone, Copy)]
pub struct Bytes {
    pub(super) at: u32,
    pub(super) room: u32,
    /// How many of them count, if not all.
    pub(super) length: Option<Num>,
}

/// An integer as `borsh` encodes it. A [`Num`] turns into an `i128`, and unsigned integers into their like.
#[derive(Clone, Copy)]
pub struct Field {
    source: Source,
    bytes: u32,
}

#[derive(Clone, Copy)]
enum Source {
    Known(u64),
    Later(Num, Code),
}

macro_rules! unsigned_fields {
    ($($integer:ident)*) => {$(
        impl From<$integer> for Field {
            #[inline(always)]
            fn from(value: $integer) -> Self {
                Self { source: Source::Known(value.into()), bytes: $integer::BITS / 8 }
            }
        }

        impl Num {
            /// As a field of this type. The call reverts if it does not fit.
            #[inline(always)]
            pub fn $integer(self) -> Field {
                Field { source: Source::Later(self, Code::Store), bytes: $integer::BITS / 8 }
            }
        }
    )*};
}
unsigned_fields!(u8 u16 u32 u64);

impl Num {
    /// As a field of this type. The call reverts if it does not fit.
    pub fn i64(self) -> Field {
        Field { source: Source::Later(self, Code::StoreSigned), bytes: 8 }
    }
}

impl From<Num> for Field {
    #[inline(always)]
    fn from(value: Num) -> Self {
        Self { source: Source::Later(value, Code::Copy), bytes: NUM_BYTES }
    }
}

impl Bytes {
    /// No bytes.
    pub const NONE: Self = Self { at: 0, room: 0, length: None };

    /// So many zeroes, for a reply or for [`Bytes::put`] to fill.
    #[inline(always)]
    pub fn zeroed(length: usize) -> Self {
        Self { at: claim(length as u32), room: length as u32, length: None }
    }

    /// A copy of these.
    #[inline(never)]
    pub fn known(bytes: &[u8]) -> Self {
        let copy = Self::zeroed(bytes.len());
        builder().bytes(copy.at, copy.room).copy_from_slice(bytes);
        copy
    }

    /// Fills in one field, which nothing may have read. It is a step, so a branch can skip it.
    #[inline(always)]
    pub fn put(self, offset: usize, Field { source, bytes }: Field) {
        let source = match source {
            Source::Known(value) => Source::Later(value.into(), Code::Store),
            later => later,
        };
        self.fill(offset, Field { source, bytes });
    }

    /// The same in new bytes, where a plain integer needs no step.
    #[inline(always)]
    pub(super) fn fill(self, offset: usize, Field { source, bytes }: Field) {
        let to = self.part(offset, bytes);
        match (source, bytes) {
            (Source::Known(value), 1) => builder().write(to, value as u8),
            (Source::Known(value), 2) => builder().write(to, value as u16),
            (Source::Known(value), 4) => builder().write(to, value as u32),
            (Source::Known(value), _) => builder().write(to, value),
            (Source::Later(value, code), _) => builder().transfer(code, to, value.0, bytes),
        }
    }

    /// The `i128` at this offset.
    #[inline(always)]
    pub fn i128_at(self, offset: usize) -> Num {
        Num(self.part(offset, NUM_BYTES))
    }

    /// The unsigned integer of 1, 2, 4 or 8 bytes at this offset.
    #[inline(always)]
    pub fn unsigned_at(self, offset: usize, bytes: u32) -> Num {
        step(Code::Load, self.part(offset, bytes), bytes, 0)
    }

    /// The same, signed.
    #[inline(always)]
    pub fn signed_at(self, offset: usize, bytes: u32) -> Num {
        step(Code::LoadSigned, self.part(offset, bytes), bytes, 0)
    }

    /// How many there are.
    pub fn length(self) -> Num {
        self.length.unwrap_or_else(|| self.room.into())
    }

    /// Those from this offset on.
    pub fn after(self, offset: usize) -> Self {
        let length = self.length.map(|length| length - offset as u32);
        Self { at: self.part(offset, 0), room: self.room - offset as u32, length }
    }

    /// Their values. See [`Num::get`].
    pub fn to_vec(self) -> Vec<u8> {
        crate::require(!builder().is_deferred(), "in `finish`, look at values only under `rarely`");
        let length = self.length.map_or(self.room, |length| length.get() as u32);
        builder().bytes(self.at, length).to_vec()
    }

    pub(crate) fn cut_to(self, length: Num) -> Self {
        Self { length: Some(length), ..self }
    }

    #[inline(always)]
    fn part(self, offset: usize, bytes: u32) -> u32 {
        crate::require(offset + bytes as usize <= self.room as usize, "a field is out of bounds");
        self.at.wrapping_add(offset as u32)
    }
}

#[inline(never)]
fn claim(bytes: u32) -> u32 {
    builder().claim(bytes)
}

impl<const N: usize> From<[Field; N]> for Bytes {
    #[inline(always)]
    fn from(fields: [Field; N]) -> Self {
        let bytes = Self::zeroed(fields.iter().map(|field| field.bytes as usize).sum());
        let mut offset = 0;
        for field in fields {
            bytes.fill(offset, field);
            offset += field.bytes as usize;
        }
        bytes
    }
}

impl From<Num> for Bytes {
    fn from(value: Num) -> Self {
        Self { at: value.0, room: NUM_BYTES, length: None }
    }
}

impl From<()> for Bytes {
    fn from((): ()) -> Self {
        Self::NONE
    }
}
