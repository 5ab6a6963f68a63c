//! A vector that never moves.
//!
//! It reserves address space for its largest size at once, and the kernel supplies memory as it
//! is touched. Growing therefore copies nothing, and large arenas sit on huge pages.
#![allow(unsafe_code, reason = "a typed slice over a mapping, and the prefetch instruction")]

use bytemuck::Zeroable;
use memmap2::{MmapMut, MmapOptions};
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

/// The start of an arena stays on small pages, so that a small venue stays small.
const SMALL_PAGES_BYTES: usize = 2 << 20;

const APPEND_AHEAD_BYTES: usize = 512;

/// A vector of plain values with a fixed largest length.
pub struct Arena<T> {
    map: MmapMut,
    len: usize,
    capacity: usize,
    item: PhantomData<T>,
}

impl<T: Copy> Arena<T> {
    /// An empty arena that can grow to `capacity` items.
    pub fn new(capacity: usize) -> Self {
        const { assert!(size_of::<T>() > 0 && align_of::<T>() <= 4096) };
        let bytes = capacity.checked_mul(size_of::<T>()).expect("an arena fits the address space");
        let map = MmapOptions::new().len(bytes).no_reserve_swap().map_anon();
        let map = map.expect("address space must not be limited (ulimit -v, strict overcommit)");
        #[cfg(target_os = "linux")]
        if let Some(rest @ 1..) = bytes.checked_sub(SMALL_PAGES_BYTES) {
            // Only advice: without huge pages the arena is slower, and as right.
            let _ = map.advise_range(memmap2::Advice::HugePage, SMALL_PAGES_BYTES, rest);
        }
        Self { map, len: 0, capacity, item: PhantomData }
    }

    /// `len` zeroed items, which cost nothing until they are written.
    pub fn zeroed(len: usize) -> Self
    where
        T: Zeroable,
    {
        Self { len, ..Self::new(len) }
    }

    /// Appends an item. Panics at the capacity.
    #[inline(always)]
    pub fn push(&mut self, item: T) {
        assert!(self.len < self.capacity, "an arena is full");
        // SAFETY: the mapping is page-aligned, and has room for `capacity` items.
        unsafe { self.map.as_mut_ptr().cast::<T>().add(self.len).write(item) };
        self.len += 1;
        // The processor does not foresee slow runs of stores, and each miss holds up all later ones.
        self.prefetch_at(self.len, APPEND_AHEAD_BYTES);
        if size_of::<T>() > 64 {
            self.prefetch_at(self.len, APPEND_AHEAD_BYTES + 64);
            self.prefetch_at(self.len, APPEND_AHEAD_BYTES + 128);
        }
    }

    /// Removes the last item, if more than `keep` are held.
    pub fn pop_above(&mut self, keep: usize) -> Option<T> {
        let last = *self.get(keep..)?.last()?;
        self.len -= 1;
        Some(last)
    }

    /// Removes every item, and keeps the memory.
    pub fn clear(&mut self) {
        self.len = 0;
    }

    /// Starts to load the cache line with one byte of an item. Any index is allowed.
    #[inline]
    pub fn prefetch_at(&self, index: usize, offset: usize) {
        let item = self.map.as_ptr().cast::<T>().wrapping_add(index);
        prefetch_line(item.cast::<u8>().wrapping_add(offset));
    }

    /// Starts to load the first and the last cache line of an item.
    #[inline]
    pub fn prefetch_whole(&self, index: usize) {
        self.prefetch_at(index, 0);
        self.prefetch_at(index, size_of::<T>() - 1);
    }

    /// The memory that its items take.
    pub fn bytes(&self) -> usize {
        self.len * size_of::<T>()
    }
}

/// Starts to load the first and the last cache line of a value.
#[inline]
pub fn prefetch<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    prefetch_line(start);
    prefetch_line(start.wrapping_add(size_of::<T>()).wrapping_sub(1));
}

/// Starts to load the cache line at an address, which need not be valid.
#[inline]
#[allow(clippy::not_unsafe_ptr_arg_deref, reason = "nothing is dereferenced")]
pub fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults, whatever the address, and every x86-64 has the instruction.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

impl<T> Deref for Arena<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: the first `len` items were written by `push`, or are zeroes of a `Zeroable` type.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().cast(), self.len) }
    }
}

impl<T> DerefMut for Arena<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`, and the mapping is private to this arena.
        unsafe { std::slice::from_raw_parts_mut(self.map.as_mut_ptr().cast(), self.len) }
    }
}
