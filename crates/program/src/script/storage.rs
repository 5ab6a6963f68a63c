//! A program's storage, within an ending. It shares tags and encodings with [`crate::storage`]:
//! each [`Num`] is stored as an `i128`. A value that was never set is all zeroes.

use super::builder::{NUM_BYTES, builder};
use super::{Bytes, Field, Num, Values, ask, ask_for};
use crate::host::Op;
use core::marker::PhantomData;
use kestrel_abi::script::Code;

/// One value.
pub struct Cell<T>(u8, PhantomData<T>);

/// Values by an integer key.
pub struct Map<V>(u8, PhantomData<V>);

/// Bytes of any length, by an integer key.
pub struct BytesMap(u8);

impl<T: Values> Cell<T> {
    /// The cell with this tag.
    pub const fn new(tag: u8) -> Self {
        Self(tag, PhantomData)
    }

    /// The value.
    pub fn get(&self) -> T {
        load([self.0.into()].into())
    }

    /// Stores a value.
    pub fn set(&self, value: T) {
        store([self.0.into()].into(), value);
    }

    /// Changes the value, and gives what the closure does.
    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        update([self.0.into()].into(), change)
    }
}

impl<V: Values> Map<V> {
    /// The map with this tag.
    pub const fn new(tag: u8) -> Self {
        Self(tag, PhantomData)
    }

    /// A key's value.
    #[inline]
    pub fn get(&self, key: impl Into<Field>) -> V {
        load([self.0.into(), key.into()].into())
    }

    /// Stores a key's value.
    #[inline]
    pub fn set(&self, key: impl Into<Field>, value: V) {
        store([self.0.into(), key.into()].into(), value);
    }

    /// Changes a key's value, and gives what the closure does.
    #[inline]
    pub fn update<R>(&self, key: impl Into<Field>, change: impl FnOnce(&mut V) -> R) -> R {
        update([self.0.into(), key.into()].into(), change)
    }

    /// Deletes a key's value.
    #[inline]
    pub fn remove(&self, key: impl Into<Field>) {
        ask(Op::Delete, [self.0.into(), key.into()].into(), Bytes::NONE, Bytes::NONE);
    }
}

impl BytesMap {
    /// The map with this tag.
    pub const fn new(tag: u8) -> Self {
        Self(tag)
    }

    /// A key's bytes, which are rarely more than `room`.
    pub fn get(&self, key: impl Into<Field>, room: usize) -> Bytes {
        ask_for(Op::Get, [self.0.into(), key.into()].into(), Bytes::NONE, room)
    }

    /// Stores a key's bytes.
    pub fn set(&self, key: impl Into<Field>, bytes: Bytes) {
        ask(Op::Set, [self.0.into(), key.into()].into(), bytes, Bytes::NONE);
    }
}

fn load<T: Values>(key: Bytes) -> T {
    let stored = Bytes::zeroed((T::COUNT * NUM_BYTES) as usize);
    ask(Op::Get, key, Bytes::NONE, stored);
    let mut next = stored.at.wrapping_sub(NUM_BYTES);
    T::ZERO.zip(T::ZERO, &mut |_, _| {
        next = next.wrapping_add(NUM_BYTES);
        Num(next)
    })
}

fn store<T: Values>(key: Bytes, value: T) {
    let stored = Bytes::zeroed((T::COUNT * NUM_BYTES) as usize);
    let mut run = Run { to: stored.at, from: 0, bytes: 0 };
    value.zip(value, &mut |number, _| {
        run.add(number);
        number
    });
    run.copy();
    ask(Op::Set, key, stored, Bytes::NONE);
}

fn update<T: Values, R>(key: Bytes, change: impl FnOnce(&mut T) -> R) -> R {
    let mut value = load(key);
    let result = change(&mut value);
    store(key, value);
    result
}

/// Numbers that lie side by side, as a loaded value's unchanged ones do, and so take one copy.
struct Run {
    to: u32,
    from: u32,
    bytes: u32,
}

impl Run {
    #[inline(never)]
    fn add(&mut self, number: Num) {
        if number.0 != self.from.wrapping_add(self.bytes) {
            self.copy();
            *self = Self { to: self.to.wrapping_add(self.bytes), from: number.0, bytes: 0 };
        }
        self.bytes = self.bytes.wrapping_add(NUM_BYTES);
    }

    fn copy(&self) {
        if self.bytes > 0 {
            builder().transfer(Code::Copy, self.to, self.from, self.bytes);
        }
    }
}
