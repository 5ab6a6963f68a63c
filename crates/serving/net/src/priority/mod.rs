//! Tells the kernel's scheduler which threads an order waits for, and asks it how busy they are.
//!
//! An order passes through a dozen threads. On a busy machine each could wait out another's time
//! slice of about 3 ms. Since Linux 6.12, a thread that asks for shorter slices takes a core as soon
//! as it wakes, without getting a larger share or needing a privilege. Older kernels ignore that.

#[cfg(target_os = "linux")]
mod giving_way;
mod loads;

#[cfg(target_os = "linux")]
pub use giving_way::give_way;
pub use loads::{Job, Loads};

/// What a thread does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Passes orders on, in short steps.
    Relay,
    /// Works on orders, for milliseconds at a time.
    Work,
    /// Works in long steps. It keeps its full share, since a client or a recovery may be waiting,
    /// and a thread that has lowered its share cannot raise it again.
    Bulk,
    /// Works ahead of the others, and nothing waits for it.
    Spare,
}

impl Priority {
    /// Gives it to the calling thread, once. Where that fails, only speed is lost.
    pub fn take(self) {
        let (niceness, slice_us) = match self {
            Self::Relay => (0, 300),
            Self::Work => (0, 700),
            Self::Bulk => (0, 3_000),
            Self::Spare => (5, 3_000),
        };
        set(niceness, slice_us);
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no maintained crate offers `sched_setattr` for normal threads")]
fn set(niceness: i32, slice_us: u64) {
    let Ok(sched_nice) = rustix::process::nice(niceness) else { return };
    let wanted = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice,
        sched_priority: 0,
        sched_runtime: slice_us * 1_000,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `wanted`, which has the size that it states.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const wanted, 0) };
}

/// Elsewhere, a priority belongs to the whole process.
#[cfg(not(target_os = "linux"))]
fn set(_: i32, _: u64) {}

/// Only Linux has an idle class.
#[cfg(not(target_os = "linux"))]
pub fn give_way(_: impl Fn(&str) -> bool + Send + 'static) -> std::io::Result<()> {
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_priority_lowers_only_its_own_thread_and_raises_none() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let before = niceness();
        let lowered = std::thread::spawn(move || {
            Priority::Spare.take();
            Priority::Relay.take();
            niceness()
        });
        assert_eq!((lowered.join().unwrap(), niceness()), ((before + 5).min(19), before));
    }
}
