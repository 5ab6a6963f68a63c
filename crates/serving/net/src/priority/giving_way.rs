//! Puts background threads into Linux's idle class, for as long as they still get cores there.
//!
//! A thread that wakes takes such a thread's core at once, and Linux looks for those cores as for idle ones. A
//! higher niceness does neither. But on a full machine the idle class gets next to nothing, and its threads may hold
//! locks. So a *warden* watches them, and returns one that starves to the normal class.
//!
//! Returning needs root or `LimitNICE`. Without that right no thread gives way. See `journal/giving-way.md`.

use super::Priority;
use std::time::{Duration, Instant};
use std::{collections::BTreeMap, fs::File, os::unix::fs::FileExt, path::Path};

const LOOK_EVERY: Duration = Duration::from_millis(25);
/// It finds new threads after so many looks.
const LOOKS_PER_LISTING: u32 = 40;
/// A thread starves if it wants a core all this time, and has one for less than the second.
const PATIENCE: Duration = Duration::from_millis(100);
const RUNNING_MIN: Duration = Duration::from_millis(10);
/// It then stays in the normal class for the first of these, and twice as long each time that it soon starves again.
const RELIEF: [Duration; 2] = [PATIENCE, Duration::from_millis(3_200)];
const SOON: Duration = Duration::from_millis(500);
/// The unit of `/proc`'s times.
const TICK: Duration = Duration::from_millis(10);

/// Starts the warden, which runs until the process ends. It asks `may_give_way` with each thread's name.
pub fn give_way(may_give_way: impl Fn(&str) -> bool + Send + 'static) -> std::io::Result<()> {
    let watch = move || {
        Priority::Relay.take();
        if !may_return() {
            return tracing::info!(
                "background threads keep their share: no right to raise it again"
            );
        }
        let (began, mut threads) = (Instant::now(), BTreeMap::new());
        loop {
            list_threads(&mut threads);
            for _ in 0..LOOKS_PER_LISTING {
                threads.retain(|id, it| it.look(*id, began.elapsed(), &may_give_way).is_some());
                std::thread::sleep(LOOK_EVERY);
            }
        }
    };
    std::thread::Builder::new().name("warden".into()).spawn(watch).map(drop)
}

/// Tries it on a thread of its own. A process that was started in another class stays there.
fn may_return() -> bool {
    let there_and_back = || {
        class(0) == libc::SCHED_OTHER
            && set_class(0, libc::SCHED_IDLE)
            && set_class(0, libc::SCHED_OTHER)
    };
    let tried = std::thread::Builder::new().spawn(there_and_back);
    tried.is_ok_and(|it| it.join().unwrap_or(false))
}

struct Thread {
    name: String,
    /// Open only while it gives way.
    stat: Option<File>,
    hunger: Hunger,
}

fn list_threads(threads: &mut BTreeMap<i32, Thread>) {
    let mut before = std::mem::take(threads);
    for task in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let id = task.file_name().to_str().and_then(|it| it.parse().ok());
        if let (Some(id), Ok(name)) = (id, std::fs::read_to_string(task.path().join("comm"))) {
            let (stat, hunger) =
                before.remove(&id).map(|it| (it.stat, it.hunger)).unwrap_or_default();
            // A new thread has inherited its parent's class.
            if stat.is_none() && class(id) == libc::SCHED_IDLE {
                set_class(id, libc::SCHED_OTHER);
            }
            threads.insert(id, Thread { name: name.trim().into(), stat, hunger });
        }
    }
}

impl Thread {
    /// Moves it to the class in which it belongs. None if it has ended.
    fn look(&mut self, id: i32, now: Duration, may_give_way: impl Fn(&str) -> bool) -> Option<()> {
        if let Some(stat) = &self.stat {
            let (wants_core, has_run) = read(stat)?;
            self.hunger.note(now, wants_core, has_run);
        }
        let gives_way = now >= self.hunger.relieved_until && may_give_way(&self.name);
        if gives_way != self.stat.is_some() {
            let path = Path::new("/proc/self/task").join(id.to_string()).join("stat");
            self.stat = if gives_way { Some(File::open(path).ok()?) } else { None };
            self.hunger.since = None;
            set_class(id, if gives_way { libc::SCHED_IDLE } else { libc::SCHED_OTHER });
        }
        Some(())
    }
}

/// Whether a thread runs or waits to, and for how long it has run in all.
fn read(stat: &File) -> Option<(bool, Duration)> {
    let mut bytes = [0; 512];
    let length = stat.read_at(&mut bytes, 0).ok()?;
    let text = String::from_utf8_lossy(&bytes[..length]);
    let mut fields = text.rsplit_once(") ")?.1.split(' ');
    let wants_core = fields.next()? == "R";
    let ticks = fields.skip(10).take(2).map(str::parse::<u64>).sum::<Result<u64, _>>().ok()?;
    Some((wants_core, Duration::from_millis(ticks * TICK.as_millis() as u64)))
}

/// How one thread fares in the idle class.
#[derive(Default)]
struct Hunger {
    /// From when it has wanted a core at each look, and how long it had run by then.
    since: Option<(Duration, Duration)>,
    relief: Duration,
    relieved_until: Duration,
}

impl Hunger {
    fn note(&mut self, now: Duration, wants_core: bool, has_run: Duration) {
        let (since, had_run) = *self.since.get_or_insert((now, has_run));
        if !wants_core || has_run >= had_run + RUNNING_MIN {
            self.since = None;
        } else if now >= since + PATIENCE {
            let is_again = now < self.relieved_until + SOON;
            let relief = if is_again { 2 * self.relief } else { Duration::ZERO };
            self.relief = relief.clamp(RELIEF[0], RELIEF[1]);
            (self.since, self.relieved_until) = (None, now + self.relief);
        }
    }
}

/// Thread 0 is the caller.
#[allow(unsafe_code, reason = "no maintained crate sets another thread's class")]
fn class(thread: i32) -> i32 {
    // SAFETY: it takes no pointer.
    unsafe { libc::syscall(libc::SYS_sched_getscheduler, thread) as i32 }
}

/// It keeps the thread's niceness and slice.
#[allow(unsafe_code, reason = "no maintained crate sets another thread's class")]
fn set_class(thread: i32, class: i32) -> bool {
    let priority = 0_i32;
    // SAFETY: the kernel only reads its `sched_param`, which is one `int`.
    unsafe { libc::syscall(libc::SYS_sched_setscheduler, thread, class, &raw const priority) == 0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    /// The percentage of a minute that a thread spends in the normal class, and its longest stay in the idle one.
    fn fate(wants_core: impl Fn(Duration) -> bool, idle_share: f64) -> (u32, Duration) {
        let (mut hunger, mut has_run) = (Hunger::default(), Duration::ZERO);
        let (mut relieved, mut stay, mut longest) = (0, Duration::ZERO, Duration::ZERO);
        for now in (0..2_400).map(|look| LOOK_EVERY * look) {
            if now < hunger.relieved_until {
                (relieved, stay) = (relieved + 1, Duration::ZERO);
            } else {
                (has_run, stay) = (has_run + LOOK_EVERY.mul_f64(idle_share), stay + LOOK_EVERY);
                hunger.note(now, wants_core(now), has_run);
            }
            longest = longest.max(stay);
        }
        (relieved / 24, longest)
    }

    #[test]
    fn on_a_full_machine_a_thread_soon_has_its_share_again_and_keeps_it() {
        for idle_share in [0.0, 0.05] {
            let (relieved, longest) = fate(|_| true, idle_share);
            assert!(relieved >= 95 && longest <= PATIENCE + LOOK_EVERY, "{relieved} {longest:?}");
        }
    }

    #[test]
    fn one_that_gets_cores_or_often_sleeps_goes_on_giving_way() {
        assert_eq!(fate(|_| true, 0.2).0, 0);
        assert_eq!(fate(|now| now.as_millis() % 100 > 0, 0.0).0, 0);
    }

    #[test]
    fn a_thread_gives_way_only_while_it_may_and_only_if_it_can_return() {
        static MAY: AtomicBool = AtomicBool::new(true);
        let wait_for = |wanted| {
            let deadline = Instant::now() + Duration::from_secs(60);
            while class(0) != wanted {
                assert!(Instant::now() < deadline, "it never came to class {wanted}");
                std::thread::sleep(LOOK_EVERY);
            }
        };
        let before = class(0);
        let meanwhile = if may_return() { libc::SCHED_IDLE } else { before };
        give_way(|name| name == "yielder" && MAY.load(Relaxed)).unwrap();
        let yielder = move || {
            wait_for(meanwhile);
            MAY.store(false, Relaxed);
            wait_for(before);
        };
        std::thread::Builder::new().name("yielder".into()).spawn(yielder).unwrap().join().unwrap();
    }
}
