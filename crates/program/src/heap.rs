//! A bump allocator. Memory lasts for one call, so only the newest block is worth reclaiming.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use core::alloc::{GlobalAlloc, Layout};
use core::arch::wasm32::{memory_grow, memory_size};
use core::cell::Cell;

/// Each growth may copy the memory, so it adds at least this many bytes.
const GROWTH_MIN: usize = 1 << 10;

unsafe extern "C" {
    static __heap_base: u8;
}

pub struct Heap {
    /// The first free byte, and the end of memory. Zero until the first allocation.
    top: Cell<usize>,
    end: Cell<usize>,
    page: Cell<usize>,
}

// SAFETY: a program has one thread.
unsafe impl Sync for Heap {}

impl Heap {
    #[allow(clippy::new_without_default, reason = "it is only ever a static")]
    pub const fn new() -> Self {
        Self { top: Cell::new(0), end: Cell::new(0), page: Cell::new(0) }
    }

    #[cold]
    fn open(&self) {
        let (base, pages) = (&raw const __heap_base as usize, memory_size(0));
        // Memory reaches the heap's base, so there are that many pages only if each is one byte.
        self.page.set(if pages >= base { 1 } else { 1 << 16 });
        self.top.set(base);
        self.end.set(pages * self.page.get());
    }

    #[cold]
    fn grow_to(&self, top: usize) {
        let missing = top - self.end.get();
        for bytes in [missing.max(GROWTH_MIN).max(self.end.get() / 4), missing] {
            let pages = bytes.div_ceil(self.page.get());
            if memory_grow(0, pages) != usize::MAX {
                return self.end.set(self.end.get() + pages * self.page.get());
            }
        }
        crate::abort("out of memory");
    }

    fn claim(&self, start: usize, size: usize) -> *mut u8 {
        // Memory is far below 2 GiB, and a layout's size is below that too.
        let top = start.wrapping_add(size);
        if top > self.end.get() {
            self.grow_to(top);
        }
        self.top.set(top);
        start as *mut u8
    }

    fn is_newest(&self, block: *mut u8, layout: Layout) -> bool {
        (block as usize).wrapping_add(layout.size()) == self.top.get()
    }
}

// SAFETY: blocks are aligned, lie inside memory, and never overlap: `top` only falls when the
// newest block is freed or shrunk.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if self.top.get() == 0 {
            self.open();
        }
        let mask = layout.align().wrapping_sub(1);
        self.claim(self.top.get().wrapping_add(mask) & !mask, layout.size())
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if self.is_newest(block, layout) {
            self.top.set(block as usize);
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if self.is_newest(block, layout) {
            return self.claim(block as usize, size);
        }
        // SAFETY: the caller vouches for the old block and the new size, and the new block is fresh.
        unsafe {
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            moved.copy_from_nonoverlapping(block, layout.size().min(size));
            moved
        }
    }
}
