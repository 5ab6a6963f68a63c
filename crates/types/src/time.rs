//! How far clocks may differ, from each other and from the venue's time.

use crate::Millis;

/// Clocks that differ by no more than this agree.
pub const CLOCK_TOLERANCE: Millis = Millis(500);
/// A venue whose time is further ahead of the voters' clocks than this raises an alarm, and the
/// operator can step it back. Until then its time runs slow, so that they catch up.
pub const STEP_BACK_MIN: Millis = Millis(2_000);

/// Words a clock's error, such as "8.0 h ahead of", for the name of the right clock to follow.
pub fn clock_error_text(ahead_ms: i64) -> String {
    let side = if ahead_ms < 0 { "behind" } else { "ahead of" };
    format!("{} {side}", span_text(Millis(ahead_ms.unsigned_abs())))
}

/// Words a length of time for an operator, such as "2.5 min".
pub fn span_text(span: Millis) -> String {
    let units = [(86_400_000, "days"), (3_600_000, "h"), (60_000, "min")];
    let (ms, unit) = units.into_iter().find(|(ms, _)| span.0 >= 2 * ms).unwrap_or((1_000, "s"));
    let tenths = span.0.saturating_add(ms / 20) / (ms / 10);
    format!("{}.{} {unit}", tenths / 10, tenths % 10)
}

/// A step back of the venue's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StepBack {
    /// The time before it.
    pub from: Millis,
    /// The earlier time after it.
    pub to: Millis,
}

impl StepBack {
    /// Its length.
    pub fn by(self) -> Millis {
        self.from - self.to
    }

    /// Where a deadline goes, so that it keeps the time that it had left, or stays past.
    pub fn deadline(self, at: Millis) -> Millis {
        Millis(at.0.saturating_sub(self.by().0))
    }
}
