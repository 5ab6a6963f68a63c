//! Address space, and getting memory behind it before it is needed.
//!
//! The first touch of a huge page makes the kernel find and zero it, which takes milliseconds in a
//! virtual machine. Helper threads take those faults a few pages ahead of whoever is growing. They
//! change no contents, and if they fall behind, the owner takes the fault itself.

use memmap2::{MmapOptions, MmapRaw};
use std::{ops::Range, sync::Arc};

/// A huge page. A mapping's first is left as small pages, so that a small venue stays small.
pub(crate) const PAGE_BYTES: usize = 2 << 20;

/// Reserves zeroed, private address space, which takes no memory until it is touched.
pub(crate) fn reserve(bytes: usize) -> Arc<MmapRaw> {
    let map = MmapOptions::new().len(bytes).no_reserve_swap().map_anon();
    let map = map.expect("address space must not be limited (ulimit -v, strict overcommit)");
    #[cfg(target_os = "linux")]
    if let Some(rest @ 1..) = bytes.checked_sub(PAGE_BYTES) {
        // Only advice: without huge pages everything is slower, and as right.
        let _ = map.advise_range(memmap2::Advice::HugePage, PAGE_BYTES, rest);
    }
    Arc::new(map.into())
}

/// Has the pages with these numbers made ready, as far as the mapping goes.
#[cfg(target_os = "linux")]
pub(crate) fn prepare(map: &Arc<MmapRaw>, pages: Range<usize>) {
    use crossbeam_channel::{Sender, bounded};
    use std::sync::LazyLock;

    const HELPERS: usize = 2;
    static REQUESTS: LazyLock<Sender<(Arc<MmapRaw>, usize)>> = LazyLock::new(|| {
        let (requests, queue) = bounded::<(Arc<MmapRaw>, usize)>(256);
        for queue in std::iter::repeat_n(queue, HELPERS) {
            let _ = std::thread::Builder::new().name("pages".into()).spawn(move || {
                for (map, start) in queue {
                    let _ = map.advise_range(memmap2::Advice::PopulateWrite, start, PAGE_BYTES);
                }
            });
        }
        requests
    });

    for page in pages.start..pages.end.min(map.len() / PAGE_BYTES) {
        let _ = REQUESTS.try_send((map.clone(), page * PAGE_BYTES));
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn prepare(_: &Arc<MmapRaw>, _: Range<usize>) {}
