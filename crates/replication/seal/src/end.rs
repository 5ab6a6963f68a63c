//! Why a settling window ended. It is only measured, and decides nothing.

/// The cause that ended one boundary's window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// Every call that was due has settled.
    Done,
    /// The block could take no more calls.
    Full,
    /// Its time ran out.
    Timeout,
    /// In a flood or an overload, it left the rest of its time to orders.
    Ceded,
    /// Orders were waiting, and the next calls had no plans.
    Unplanned,
    /// No follower was level, so it took only a share of the queue.
    Shrunk,
    /// The next call would have computed for too long.
    Blocked,
    /// The next call had expired while the close grew old.
    Lapsed,
    /// The leader's executor came too late to begin, or the close was too old.
    Missed,
    /// The sequencer sealed while the trial was still going.
    Cut,
}

impl End {
    /// One word for it.
    pub fn name(self) -> &'static str {
        self.stage().trim_start_matches("window_")
    }

    /// Its name among a replica's timings.
    pub fn stage(self) -> &'static str {
        match self {
            Self::Done => "window_done",
            Self::Full => "window_full",
            Self::Timeout => "window_timeout",
            Self::Ceded => "window_ceded",
            Self::Unplanned => "window_unplanned",
            Self::Shrunk => "window_shrunk",
            Self::Blocked => "window_blocked",
            Self::Lapsed => "window_lapsed",
            Self::Missed => "window_missed",
            Self::Cut => "window_cut",
        }
    }
}
