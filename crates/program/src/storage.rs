//! A program's own typed storage.
//!
//! Give each cell and map its own tag byte. `get` shows all earlier calls, and makes gas late if
//! one that acted wrote the value in this slow block. `get_at_boundary` never does, so feed heavy
//! computing from that.

use crate::{decode, encode, host};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use core::marker::PhantomData;
use kestrel_abi::{HANDLE_REFUSAL, Op};
use zerocopy::IntoBytes;

/// One value.
pub struct Cell<T>(u8, PhantomData<T>);

/// One value that only the constructor sets. Reading it never depends on other calls.
pub struct Constant<T>(Cell<T>);

/// Totals that many calls change, and that never fall below zero. They start at zero.
///
/// Adding needs no read, so the venue can plan all those calls ahead and side by side. With a
/// [`Cell`], each would have to wait for the one before it to settle.
pub struct Counters<const N: usize>(Cell<[i128; N]>);

/// [`Counters`] by key. Those that are all zero take no room. It needs version 4 of the rules.
pub struct Tallies<K, const N: usize>(Map<K, [i128; N]>);

/// Values by key. An encoded key has at most 63 bytes.
pub struct Map<K, V>(u8, PhantomData<(K, V)>);

impl<T: BorshSerialize + BorshDeserialize> Cell<T> {
    /// The cell with this tag.
    pub const fn new(tag: u8) -> Self {
        Self(tag, PhantomData)
    }

    /// The value, if it has been set.
    pub fn get(&self) -> Option<T> {
        load(Op::Get, &[self.0])
    }

    /// The value at the call's boundary.
    pub fn get_at_boundary(&self) -> Option<T> {
        load(Op::GetAtBoundary, &[self.0])
    }

    /// Stores a value.
    pub fn set(&self, value: &T) {
        store(&[self.0], value);
    }

    /// Changes the value, starting from the default if there is none, and gives the new one.
    pub fn update(&self, change: impl FnOnce(&mut T)) -> T
    where
        T: Default,
    {
        update(&[self.0], change)
    }
}

impl<T: BorshSerialize + BorshDeserialize> Constant<T> {
    /// The constant with this tag.
    pub const fn new(tag: u8) -> Self {
        Self(Cell::new(tag))
    }

    /// Sets the value. Call it from the constructor only.
    pub fn init(&self, value: &T) {
        self.0.set(value);
    }

    /// The value. Aborts if the constructor did not set it.
    pub fn get(&self) -> T {
        // A program deployed in this slow block has nothing at the boundary.
        let value = self.0.get_at_boundary().or_else(|| self.0.get());
        value.unwrap_or_else(|| crate::abort("a constant was never set"))
    }
}

impl<const N: usize> Counters<N> {
    /// The 1 to 16 counters with this tag.
    pub const fn new(tag: u8) -> Self {
        Self(Cell::new(tag))
    }

    /// The counters. If an earlier call of this slow block added to them, gas is late from here on.
    pub fn get(&self) -> [i128; N] {
        self.0.get().unwrap_or([0; N])
    }

    /// The counters at the call's boundary.
    pub fn get_at_boundary(&self) -> [i128; N] {
        self.0.get_at_boundary().unwrap_or([0; N])
    }

    /// Adds to each, or changes none and gives false if one would overflow or end below zero.
    /// This is an action.
    #[must_use]
    pub fn add(&self, amounts: [i128; N]) -> bool {
        host::call(Op::Add as u32 | HANDLE_REFUSAL, &[self.0.0], amounts.as_bytes(), &mut []) >= 0
    }
}

impl<K: BorshSerialize, const N: usize> Tallies<K, N> {
    /// The tallies with this tag.
    pub const fn new(tag: u8) -> Self {
        Self(Map::new(tag))
    }

    /// See [`Counters::get`].
    pub fn get(&self, key: &K) -> [i128; N] {
        self.0.get(key).unwrap_or([0; N])
    }

    /// See [`Counters::add`].
    #[must_use]
    pub fn add(&self, key: &K, amounts: [i128; N]) -> bool {
        host::call(Op::Tally as u32 | HANDLE_REFUSAL, &self.0.key(key), amounts.as_bytes(), &mut [])
            >= 0
    }
}

impl<K: BorshSerialize, V: BorshSerialize + BorshDeserialize> Map<K, V> {
    /// The map with this tag.
    pub const fn new(tag: u8) -> Self {
        Self(tag, PhantomData)
    }

    /// A key's value, if it has one.
    pub fn get(&self, key: &K) -> Option<V> {
        load(Op::Get, &self.key(key))
    }

    /// A key's value at the call's boundary.
    pub fn get_at_boundary(&self, key: &K) -> Option<V> {
        load(Op::GetAtBoundary, &self.key(key))
    }

    /// Stores a key's value.
    pub fn set(&self, key: &K, value: &V) {
        store(&self.key(key), value);
    }

    /// Deletes a key's value.
    pub fn remove(&self, key: &K) {
        host::call(Op::Delete as u32, &self.key(key), &[], &mut []);
    }

    /// Changes a key's value, starting from the default if there is none, and gives the new one.
    pub fn update(&self, key: &K, change: impl FnOnce(&mut V)) -> V
    where
        V: Default,
    {
        update(&self.key(key), change)
    }

    fn key(&self, key: &K) -> Vec<u8> {
        encode(&(self.0, key))
    }
}

fn load<T: BorshDeserialize>(op: Op, key: &[u8]) -> Option<T> {
    let mut small = [0; 128];
    let length = usize::try_from(host::call(op as u32, key, &[], &mut small)).ok()?;
    let large;
    let bytes = match small.get(..length) {
        Some(bytes) => bytes,
        None => {
            large = host::fetch(length);
            &large
        }
    };
    Some(decode(bytes, "a stored value has another type"))
}

fn store(key: &[u8], value: &impl BorshSerialize) {
    host::call(Op::Set as u32, key, &encode(value), &mut []);
}

fn update<T: BorshSerialize + BorshDeserialize + Default>(
    key: &[u8],
    change: impl FnOnce(&mut T),
) -> T {
    let mut value = load(Op::Get, key).unwrap_or_default();
    change(&mut value);
    store(key, &value);
    value
}
