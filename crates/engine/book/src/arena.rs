//! A vector that grows without moving.
//!
//! A small one is on the heap. Past that it moves once, to address space for its largest likely size, and
//! the kernel supplies memory as it is touched. Growing then copies nothing, and it sits on huge pages.
#![allow(unsafe_code, reason = "a typed slice over a mapping, and the prefetch instruction")]

use crate::pages::{self, PAGE_BYTES};
use bytemuck::Zeroable;
use memmap2::MmapRaw;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

const APPEND_AHEAD_BYTES: usize = 512;
/// The most that an arena keeps on the heap. There are hundreds, and each mapping takes a huge page at least.
const HEAP_BYTES_MAX: usize = PAGE_BYTES / 2;
/// Each time that writing has advanced this far, the pages for two more such steps are asked for.
const STEP_BYTES: usize = PAGE_BYTES / 8;

/// A vector of plain values.
pub struct Arena<T> {
    start: *mut T,
    len: usize,
    /// The first item of a step that has not been reached, or else the capacity.
    horizon: usize,
    pages_prepared: usize,
    capacity: usize,
    likely_max: usize,
    memory: Memory<T>,
}

enum Memory<T> {
    /// Only its capacity counts. When it is nearly full, the mapping that follows it is made ready.
    Heap(#[expect(dead_code, reason = "it is used through `start`")] Vec<T>, Option<Box<Arena<T>>>),
    Mapped(Arc<MmapRaw>),
}

// SAFETY: an arena owns its items, as a vector does. Others that hold the mapping only advise.
unsafe impl<T: Send> Send for Arena<T> {}
// SAFETY: a shared arena gives only shared access to its items.
unsafe impl<T: Sync> Sync for Arena<T> {}

impl<T: Copy> Arena<T> {
    /// An empty arena. It will take address space for `likely_max` items, unless that space is limited.
    /// Past that it moves, as a vector does.
    pub fn new(likely_max: usize) -> Self {
        Self::on_heap(Vec::new(), likely_max)
    }

    fn on_heap(mut items: Vec<T>, likely_max: usize) -> Self {
        let (start, len, capacity) = (items.as_mut_ptr(), items.len(), items.capacity());
        let memory = Memory::Heap(items, None);
        Self { start, len, horizon: 0, pages_prepared: 0, capacity, likely_max, memory }
    }

    fn with_capacity(capacity: usize, likely_max: usize) -> Self {
        const { assert!(size_of::<T>() > 0 && align_of::<T>() <= 4096) };
        if capacity <= HEAP_BYTES_MAX / size_of::<T>() {
            return Self::on_heap(Vec::with_capacity(capacity), likely_max);
        }
        let capacity = if pages::is_space_free() { capacity.max(likely_max) } else { capacity };
        let bytes = capacity.checked_mul(size_of::<T>()).expect("an arena fits the address space");
        let map = pages::reserve(bytes.next_multiple_of(PAGE_BYTES), 0);
        let start = map.as_mut_ptr().cast();
        Self { start, capacity, memory: Memory::Mapped(map), ..Self::new(likely_max) }
    }

    /// `len` zeroed items. If they are many, they cost nothing until they are written.
    pub fn zeroed(len: usize) -> Self
    where
        T: Zeroable,
    {
        match len <= HEAP_BYTES_MAX / size_of::<T>() {
            true => Self::on_heap(bytemuck::zeroed_vec(len), len),
            false => Self { len, ..Self::with_capacity(len, len) },
        }
    }

    /// Appends an item.
    #[inline(always)]
    pub fn push(&mut self, item: T) {
        self.will_write(self.len);
        // SAFETY: the mapping is page-aligned, and `will_write` has made room.
        unsafe { self.start.add(self.len).write(item) };
        self.len += 1;
        claim_appends(self, 1);
    }

    /// Says that writing has come this far, so that the pages after it are made ready.
    #[inline(always)]
    pub(crate) fn will_write(&mut self, index: usize) {
        if index >= self.horizon {
            self.pass_horizon(index);
        }
    }

    fn larger(&self) -> Self {
        let (doubled, heap_max) = ((2 * self.capacity).max(16), HEAP_BYTES_MAX / size_of::<T>());
        let capacity = if self.capacity < heap_max { doubled.min(heap_max) } else { doubled };
        Self::with_capacity(capacity, self.likely_max)
    }

    fn copied_into(&self, mut empty: Self) -> Self {
        self.iter().for_each(|&item| empty.push(item));
        empty
    }

    #[cold]
    fn pass_horizon(&mut self, index: usize) {
        if index >= self.capacity {
            let ready =
                if let Memory::Heap(_, next) = &mut self.memory { next.take() } else { None };
            *self = self.copied_into(ready.map_or_else(|| self.larger(), |it| *it));
        }
        let step = index * size_of::<T>() / STEP_BYTES;
        if (step + 1) * STEP_BYTES >= HEAP_BYTES_MAX && matches!(self.memory, Memory::Heap(_, None))
        {
            let mut larger = self.larger();
            larger.prepare_bytes(PAGE_BYTES);
            if let Memory::Heap(_, next) = &mut self.memory {
                *next = Some(larger.into());
            }
        }
        self.prepare_bytes((step + 3) * STEP_BYTES);
        self.horizon = ((step + 1) * STEP_BYTES).div_ceil(size_of::<T>()).min(self.capacity);
    }

    /// Has this much of its start made ready, in whole pages.
    pub(crate) fn prepare_bytes(&mut self, bytes: usize) {
        let end = self.pages_prepared.max(bytes.div_ceil(PAGE_BYTES));
        if let Memory::Mapped(map) = &self.memory {
            pages::prepare(map, std::mem::replace(&mut self.pages_prepared, end)..end);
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
        let item = self.start.wrapping_add(index);
        prefetch_line(item.cast::<u8>().wrapping_add(offset));
    }

    /// The same, to write it.
    #[inline(always)]
    pub fn claim_at(&self, index: usize, offset: usize) {
        prefetch_to_write(self.start.wrapping_add(index).cast::<u8>().wrapping_add(offset));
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

/// Starts to load every cache line of a value.
#[inline(always)]
pub fn prefetch_all_of<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    (0..size_of::<T>()).step_by(64).for_each(|at| prefetch_line(start.wrapping_add(at)));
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

/// The same, and takes the line from the other cores that have it.
#[inline]
#[allow(clippy::not_unsafe_ptr_arg_deref, reason = "nothing is dereferenced")]
pub fn prefetch_to_write(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: it never faults and changes no memory, and an x86-64 that lacks it skips it.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

#[inline(always)]
fn claim_bytes(start: *const u8, bytes: usize) {
    (0..bytes.div_ceil(64)).for_each(|line| prefetch_to_write(start.wrapping_add(64 * line)));
}

/// *Claims* a value: starts to load it, and takes it from the other cores. A store to a line that they have read
/// would wait for that, and hold up all later stores.
#[inline(always)]
pub fn claim<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    claim_bytes(start, size_of::<T>());
    prefetch_to_write(start.wrapping_add(size_of::<T>()).wrapping_sub(1));
}

/// Claims room some way past a list's end, as much as so many items take. Call it whenever so many are appended,
/// since the processor does not foresee slow runs of stores.
#[inline(always)]
pub fn claim_appends<T>(list: &[T], count: usize) {
    let end = list.as_ptr_range().end.cast::<u8>();
    claim_bytes(
        end.wrapping_add(APPEND_AHEAD_BYTES),
        (count * size_of::<T>()).min(APPEND_AHEAD_BYTES),
    );
}

/// Now and then, the items of a stack that will be popped after the next few. Loading them together is quicker than one by
/// one, since a lone prefetch waits for its page to be looked up.
#[inline(always)]
pub fn coming_batch<T>(stack: &[T]) -> &[T] {
    const BATCH: usize = 8;
    let start = stack.len().checked_sub(BATCH + BATCH / 2).filter(|it| it.is_multiple_of(BATCH));
    start.map_or(&[], |start| &stack[start..][..BATCH])
}

/// Appends to a long list, and claims room for later items.
#[inline(always)]
pub fn append<T>(list: &mut Vec<T>, item: T) {
    list.push(item);
    claim_appends(list, 1);
}

/// The same for a queue.
#[inline(always)]
pub fn enqueue<T>(queue: &mut std::collections::VecDeque<T>, item: T) {
    claim_appends(std::slice::from_ref(queue.push_back_mut(item)), 1);
}

impl<T: Copy> Clone for Arena<T> {
    fn clone(&self) -> Self {
        self.copied_into(Self::with_capacity(self.capacity, self.likely_max))
    }
}

impl<T> Deref for Arena<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: the first `len` items were written by `push`, or are zeroes of a `Zeroable` type.
        unsafe { std::slice::from_raw_parts(self.start, self.len) }
    }
}

impl<T> DerefMut for Arena<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`, and the mapping is private to this arena.
        unsafe { std::slice::from_raw_parts_mut(self.start, self.len) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_survive_helpers_and_outgrowing_the_reservation() {
        let mut arena = Arena::new(3);
        (0..3_000_000u64).for_each(|item| arena.push([item; 3]));
        assert!(arena.iter().copied().eq((0..3_000_000).map(|item| [item; 3])));
        assert_eq!(
            (arena.pop_above(2_999_999), arena.pop_above(2_999_999)),
            (Some([2_999_999; 3]), None)
        );
    }
}
