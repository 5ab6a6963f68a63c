//! Decides when the venue is overloaded.
//!
//! While answers come promptly, everything is admitted. Once they are late, the operations in
//! flight are held to what the venue has lately finished in a second, which rides out a stall. If that
//! is not enough it is overload, and three blocks' worth keeps the venue busy. It then admits as fast as it
//! answers, so the queue neither drains nor grows, and the excess is refused on arrival. Cancels
//! count against the window of other operations, but only cancels count against theirs. And an
//! account within an equal share of the window is always admitted, so that one client's flood
//! gets no quiet client refused.
//!
//! Windows have a floor, so that light traffic rides out longer stalls. In a *flood* the floors of all
//! threads would add up to seconds of queue, so they follow the best throughput of that flood. A flood
//! is far more than the venue does, or whatever keeps a queue before a leader that goes on answering.

use crate::Settings;
use kestrel_types::BLOCK_MS;
use std::time::Duration;

/// What has finished is counted in tenths of a second, for three seconds.
const TENTH: Duration = Duration::from_millis(100);
const TENTHS: usize = 30;
/// Overload is over once nothing has been refused for this long.
const STRAIN: Duration = Duration::from_secs(1);
/// A new leader may have a backlog to work off. For this long, the window is this many times
/// what it was when the leader changed.
const GRACE: Duration = Duration::from_secs(5);
const GRACE_WINDOWS: u64 = 4;
/// Under overload, a new leader is sent the queue this many times as fast as that was admitted.
const RESEND_PACE: u32 = 4;
/// Older requests go at once, so that no new one waits for over a third of this.
const RESENT_AGE_MAX: Duration = Duration::from_millis(2_400);
/// The longest time between two of a shard's turns.
const RESEND_STEP: Duration = Duration::from_millis(20);
/// A shard that has not been ticked for this long was frozen. Its backlog gets the same grace.
const PAUSE_MIN: Duration = Duration::from_millis(700);
/// The work that keeps the venue busy, beyond what is on its way there and back: a block that fills, one
/// that waits for a seal, and one in reserve.
const BUSY: Duration = Duration::from_millis(3 * BLOCK_MS);
/// A request that is older than this, beyond that way, has stood in a queue.
const PROMPT: Duration = Duration::from_millis(BLOCK_MS * 3 / 2);
/// No more is allowed for that way, since a queue may have been there for as long as the leader.
const WAY_MAX: Duration = Duration::from_millis(200);
/// In a flood, each of so many tenths has brought half as much again as the venue's best.
const FLOOD_TENTHS: usize = 3;
const FLOOD_FLOOR_DIVISOR: u64 = 10;
/// After a flood the floor rises by this fraction in each tenth, since it may be only refusals that have ended it.
const FLOOR_RISE_DIVISOR: u64 = 20;
/// A lag of this much that outlasts as much time is a queue, unless nothing is answered.
const QUEUE: Duration = Duration::from_millis(400);

/// What is waiting.
#[derive(Clone, Copy, Debug)]
pub(super) struct Load {
    /// The age of the oldest request in flight, or the leader's lag if that is more.
    pub age: Duration,
    /// The operations in flight that count against the new request.
    pub ops: u64,
    /// Whether it goes first under overload.
    pub is_urgent: bool,
    /// What would be in flight if every account that sends had as much as this one asks for.
    pub ops_if_all_alike: u64,
}

#[derive(Debug, Default)]
pub(super) struct Admission {
    /// Operations finished in this tenth, and in those before it.
    finished: [u64; TENTHS],
    /// The same for those that have arrived.
    offered: [u64; FLOOD_TENTHS + 1],
    flood_end: Duration,
    queue_end: Duration,
    /// The best fifth of the flood. A window that followed only the last seconds would feed on its own
    /// effect, and shrink without end while answers are slow for another reason than the queue. So it does that only
    /// while the leader tells of a queue.
    flood_fifth: u64,
    lowered_floor: Option<u64>,
    /// The shortest wait under this leader.
    least_wait: Option<Duration>,
    tenth_end: Duration,
    /// The most in ten of those in a row, and in two.
    best_second: u64,
    best_fifth: u64,
    /// For other operations, and for urgent ones.
    strain_end: [Duration; 2],
    grace_end: Duration,
    grace_window: u64,
    /// Whether there were refusals or a flood when the last leader was last heard.
    was_overloaded: bool,
    led_at: Duration,
    /// When the leader changed under overload, and when the oldest request had then been admitted.
    resending: Option<(Duration, Duration)>,
    /// Since when the leader's lag has been [`QUEUE`] or more.
    lags_since: Option<Duration>,
    has_any_lag_since: Option<Duration>,
    ticked_at: Option<Duration>,
    woke_at: Option<Duration>,
}

impl Admission {
    pub fn finished(&mut self, ops: u32) {
        self.finished[0] += u64::from(ops);
    }

    pub fn offered(&mut self, ops: usize) {
        self.offered[0] += ops as u64;
    }

    pub fn answered_after(&mut self, wait: Duration) {
        self.least_wait = Some(self.way().min(wait));
    }

    /// How long a request and its answer travel.
    fn way(&self) -> Duration {
        self.least_wait.unwrap_or(WAY_MAX)
    }

    pub fn is_late(&self, age: Duration) -> bool {
        age > self.way() + PROMPT
    }

    /// Operations finished a second, at the best of late.
    pub fn pace(&self) -> u64 {
        5 * self.best_fifth
    }

    /// Notes that there has been a leader until now. Its lag tells nothing, since refusing keeps that short.
    pub fn was_led(&mut self, now: Duration) {
        (self.was_overloaded, self.led_at) = (self.is_overloaded(now), now);
    }

    fn is_overloaded(&self, now: Duration) -> bool {
        self.is_refusing(now) || now < self.flood_end
    }

    /// Takes the lag that the leader reports from now on.
    pub fn leader_lags(&mut self, now: Duration, lag: Duration) {
        self.lags_since = (lag >= QUEUE).then(|| self.lags_since.unwrap_or(now));
        self.has_any_lag_since = (!lag.is_zero()).then(|| self.has_any_lag_since.unwrap_or(now));
    }

    /// Takes the time at which the oldest request in flight was admitted.
    pub fn leader_changed(&mut self, settings: &Settings, now: Duration, oldest: Duration) {
        self.least_wait = None;
        // After an outage nothing is young, and cancels must not wait.
        let is_paced = self.was_overloaded && now < self.led_at + STRAIN;
        self.resending = is_paced.then_some((now, oldest.max(now.saturating_sub(RESENT_AGE_MAX))));
        // A wider window would let the whole flood in.
        if self.was_overloaded {
            return;
        }
        let earlier = if now < self.grace_end { self.grace_window } else { 0 };
        self.grace_window = earlier.max(self.usual_window(settings) * GRACE_WINDOWS);
        self.grace_end = now + GRACE;
    }

    /// Requests that were admitted later must not be forwarded yet. If each thread sent its whole queue to a new
    /// leader at once, the last thread's oldest requests would wait for all of the others' once more.
    pub fn forwards_through(&self, now: Duration) -> Duration {
        let paced =
            |(since, oldest)| oldest + RESEND_PACE * (now.saturating_sub(since) + RESEND_STEP);
        self.resending.map_or(Duration::MAX, paced)
    }

    fn floor(&self, settings: &Settings) -> u64 {
        let usual = settings.window_ops_min;
        self.lowered_floor.map_or(usual, |it| it.clamp(usual / FLOOD_FLOOR_DIVISOR, usual))
    }

    fn strained_window(&self, settings: &Settings) -> u64 {
        // The best second may be one from before the overload, when the venue had less to do.
        let last_half: u64 = self.finished[1..=5].iter().sum();
        let busy = self.best_second.max(2 * last_half) * (BUSY + self.way()).as_millis() as u64;
        (self.floor(settings) / 2).max(busy / 1_000)
    }

    fn usual_window(&self, settings: &Settings) -> u64 {
        // Only a backlog shows how fast the venue can be, and it may not have lasted a second yet.
        self.floor(settings).max(self.best_second).max(3 * self.best_fifth)
    }

    /// When its last pause ended, unless that began under overload.
    fn woke_at(&self, now: Duration) -> Option<Duration> {
        let paused_at = self.ticked_at.filter(|at| now > *at + PAUSE_MIN);
        paused_at.map_or(self.woke_at, |at| (!self.is_overloaded(at)).then_some(now))
    }

    pub fn tick(&mut self, settings: &Settings, now: Duration) {
        (self.woke_at, self.ticked_at) = (self.woke_at(now), Some(now));
        let best = |tenths| self.finished.windows(tenths).map(|it| it.iter().sum()).max();
        self.best_second = best(10).unwrap_or(0);
        // Behind a queue answers come in bursts, which show nothing of the venue's speed.
        self.best_fifth =
            if now < self.queue_end { self.best_second / 5 } else { best(2).unwrap_or(0) };
        if now >= self.tenth_end {
            self.finished.rotate_right(1);
            self.finished[0] = 0;
            self.offered.rotate_right(1);
            self.offered[0] = 0;
            self.tenth_end = (self.tenth_end + TENTH).max(now + TENTH / 2);
            self.look_for_flood(settings, now);
        }
    }

    fn look_for_flood(&mut self, settings: &Settings, now: Duration) {
        // A stall brings no more than usual, and a burst is over within a tenth.
        let much = (self.pace() * 3 / 2).max(settings.window_ops_min) / 10;
        let is_far_too_much = self.offered[1..].iter().all(|ops| *ops > much);
        let is_queued = (self.finished[1] > 0 || now < self.queue_end)
            && self.lags_since.is_some_and(|at| now >= at + QUEUE);
        let earlier = if now < self.flood_end && !is_queued { self.flood_fifth } else { 0 };
        self.flood_fifth = earlier.max(self.best_fifth);
        if is_queued {
            self.queue_end = now + STRAIN;
        }
        if is_far_too_much || is_queued {
            self.flood_end = now + STRAIN;
        }
        // That is no backlog of a new leader's.
        if is_far_too_much && is_queued {
            self.grace_end = now;
        }
        let floor = self.floor(settings);
        self.lowered_floor = match now < self.flood_end {
            true => Some(3 * self.flood_fifth),
            false => self.lowered_floor.map(|_| floor + floor.div_ceil(FLOOR_RISE_DIVISOR)),
        };
    }

    /// Whether it has lately refused anything.
    pub fn is_refusing(&self, now: Duration) -> bool {
        now < self.strain_end[0]
    }

    pub fn admits(&mut self, settings: &Settings, now: Duration, load: Load) -> bool {
        // In a flood, there is no stall for cancels to ride out either.
        let is_strained =
            now < self.strain_end[usize::from(load.is_urgent && now >= self.flood_end)];
        if load.age < settings.healthy_age && !is_strained {
            return true;
        }
        let grace = if now < self.grace_end { self.grace_window } else { 0 };
        let has_woken = self.woke_at(now).is_some_and(|at| now < at + GRACE);
        // Answers that are slow without any queue, as on slow disks, would only get fewer with a smaller window.
        let has_queue =
            now < self.flood_end || self.has_any_lag_since.is_some_and(|at| now >= at + TENTH);
        let window = grace.max(match (has_woken, is_strained && has_queue) {
            (true, _) => GRACE_WINDOWS * self.usual_window(settings),
            (_, true) => self.strained_window(settings),
            _ => self.usual_window(settings),
        });
        let has_room = load.ops < window || load.ops_if_all_alike <= window;
        if !has_room {
            self.strain_end[..=usize::from(load.is_urgent)].fill(now + STRAIN);
        }
        has_room
    }
}
