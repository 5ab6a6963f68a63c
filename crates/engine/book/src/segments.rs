//! An array of atomics that threads share, and that grows while they use it.
#![allow(unsafe_code, reason = "typed references into mappings")]

use crate::pages::{self, PAGE_BYTES};
use bytemuck::Zeroable;
use memmap2::MmapRaw;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

const SEGMENT_ITEMS: usize = 1 << 19;
const SEGMENTS: usize = 1 << 11;
/// So many first items are on small pages, so that a small venue stays small.
const SMALL_ITEMS: usize = 1 << 15;
/// How far ahead of the last item the pages are made ready, at most.
const PAGES_AHEAD_MAX: usize = 4;

/// Items that start as zeroes, and never move.
pub(crate) struct Segments<T> {
    /// Null where there is no mapping yet.
    starts: [AtomicPtr<T>; SEGMENTS],
    growth: Mutex<Growth>,
}

#[derive(Default)]
struct Growth {
    len: usize,
    maps: Vec<Arc<MmapRaw>>,
    pages_prepared: usize,
}

impl<T: Zeroable + Sync> Segments<T> {
    const PAGE_ITEMS: usize = PAGE_BYTES / size_of::<T>();
    const SEGMENT_PAGES: usize = SEGMENT_ITEMS / Self::PAGE_ITEMS;
    /// The unused places before the first item. The small items end where the first huge page begins.
    const SKIPPED: usize = Self::PAGE_ITEMS - SMALL_ITEMS;

    pub fn new() -> Self {
        Self { starts: std::array::from_fn(|_| AtomicPtr::default()), growth: Mutex::default() }
    }

    pub fn len(&self) -> usize {
        self.growth.lock().len
    }

    /// Adds so many items, and gives the index of the first.
    pub fn extend(&self, count: usize) -> usize {
        const { assert!(size_of::<T>().is_power_of_two() && align_of::<T>() <= 4096) };
        let Growth { len, maps, pages_prepared } = &mut *self.growth.lock();
        *len += count;
        let ahead = (2 * *len).min(PAGES_AHEAD_MAX * Self::PAGE_ITEMS);
        let pages = (Self::SKIPPED + *len + ahead) / Self::PAGE_ITEMS + 1;
        while maps.len() * Self::SEGMENT_PAGES < pages {
            let small = if maps.is_empty() { PAGE_BYTES } else { 0 };
            let map = pages::reserve(Self::SEGMENT_PAGES * PAGE_BYTES, small);
            self.starts[maps.len()].store(map.as_mut_ptr().cast(), Relaxed);
            maps.push(map);
        }
        for page in std::mem::replace(pages_prepared, pages).max(1)..pages {
            let at = page % Self::SEGMENT_PAGES;
            pages::prepare(&maps[page / Self::SEGMENT_PAGES], at..at + 1);
        }
        *len - count
    }

    #[inline(always)]
    fn start_of(&self, index: usize) -> *mut T {
        self.starts[index / SEGMENT_ITEMS % SEGMENTS].load(Relaxed)
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> &T {
        let index = index + Self::SKIPPED;
        let start = self.start_of(index);
        assert!(!start.is_null(), "an item has been added before it is used");
        // SAFETY: a start that is set is that of an aligned mapping of `SEGMENT_ITEMS` zeroed items, which
        // lives as long as `self`. Only shared references to them are ever made.
        unsafe { &*start.add(index % SEGMENT_ITEMS) }
    }

    /// Where an item is, to prefetch it. Any index is allowed.
    #[inline(always)]
    pub fn address(&self, index: usize) -> *const u8 {
        let index = index.wrapping_add(Self::SKIPPED);
        self.start_of(index).wrapping_add(index % SEGMENT_ITEMS).cast()
    }
}
