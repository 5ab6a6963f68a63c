//! Decides what a replica still has room for, given that its records can never be deleted.
//!
//! The *margin* is as much again as cannot be deleted. Below it new risk is refused, and prices and
//! cancels live on what is left. Near the end only cancels and withdrawals are, which leave next to
//! nothing behind. Each refusal lasts until there is twice its room, so that it does not flap.

use kestrel_archive::Blocks;
use kestrel_disk::INODE_BYTES_MAX;
use kestrel_records::Usage;
use kestrel_types::{DAY_MS, Millis, node_wire::*, span_text};

/// Stored records add this much to the margin at most. It is days of prices for 250 markets.
const MARGIN_BYTES_MAX: u64 = 16 << 30;
/// One part in this many of the margin is for cancels and withdrawals alone.
const LAST_PARTS: u64 = 8;
/// What waits for a store that is away is no part of the load, which needs at most this.
const LOAD_BYTES_MAX: u64 = 1 << 30;
/// The load may be over for good, so it is forgotten over this many looks, which is about an hour.
const LOAD_MEMORY: u64 = 1 << 16;
const WARNING: Millis = Millis(7 * DAY_MS);

/// What the permanent records need of the archive and of the volume.
#[derive(Default)]
pub(crate) struct Hold {
    /// The only blocks that it may drop.
    pub safe: Blocks,
    /// Whether their store fails.
    pub is_away: bool,
    pub usage: Usage,
    /// Set until the store has been listed or has failed. All the archive is held until then.
    pub is_unknown: bool,
}

/// The data folder's volume, in bytes.
pub(super) struct Volume {
    pub free: u64,
    /// The part of the archive that may go, and the part that the records lack.
    pub droppable: u64,
    pub held: u64,
    pub retention: u64,
    /// What the log and the checkpoint need at rest, and under the present load.
    pub reserve: [u64; 2],
}

/// How a replica's records stand with its room.
#[derive(Clone, Copy, Default)]
pub(crate) struct Outlook {
    /// Whether they should go to a cheaper store before their time.
    pub is_tight: bool,
    /// How long they can grow before new risk is refused.
    pub lasts: Option<Millis>,
}

#[derive(Default)]
pub(super) struct Rationing {
    /// While it is short: the most that the load has needed in the log and the archive. That much
    /// is free again only because the load is being refused.
    load_bytes: Option<u64>,
    is_out: bool,
}

impl Rationing {
    /// Gives the outlook, and each alarm's detail if it is raised.
    pub fn judge(
        &mut self,
        hold: &Hold,
        volume: &Volume,
    ) -> (Outlook, [(&'static str, Option<String>); 3]) {
        let Volume { free, droppable, held, retention, reserve: [at_rest, under_load] } = *volume;
        let (kept, free_apart) = (hold.usage.bytes.min(MARGIN_BYTES_MAX), hold.usage.free_apart);
        let (room, margin) = (free + droppable, held + if free_apart.is_some() { 0 } else { kept });

        let times = if self.load_bytes.is_some() { 2 } else { 1 };
        let load = self.load_bytes.unwrap_or(0).max(under_load + times * held);
        let spare = room.checked_sub(load + times * (margin - held));
        let spare = free_apart.map_or(spare, |free| spare.and(free.checked_sub(times * kept)));
        let remembered = load.max(2 * (under_load + held)).min(LOAD_BYTES_MAX);
        self.load_bytes = spare.is_none().then_some(remembered - remembered / LOAD_MEMORY);
        let times = if self.is_out { 2 } else { 1 };
        self.is_out = room < at_rest + times * margin / LAST_PARTS;

        let is_full = spare.is_none() || held > retention && hold.is_away;
        let rate = u128::from(hold.usage.bytes_a_day);
        // The margin grows with them, until it has reached its bound.
        let growth = spare.map(|it| it - (it / 2).min(MARGIN_BYTES_MAX - kept));
        let lasts = match growth.filter(|_| !is_full) {
            None => Some(0),
            Some(bytes) => (u128::from(bytes) * u128::from(DAY_MS)).checked_div(rate),
        };
        // The margin needs inodes too.
        let files = hold.usage.files_left.map(|it| it.saturating_sub(kept / INODE_BYTES_MAX));
        let by_files = files.map(|it| u128::from(it) * u128::from(DAY_MS / Usage::FILES_A_DAY));
        let lasts = lasts.map(|ms| by_files.map_or(ms, |it| it.min(ms)));
        let lasts = lasts.map(|ms| Millis(ms.try_into().unwrap_or(u64::MAX)));
        let is_tight = is_full || free_apart.unwrap_or(free) < 2 * (held + kept);

        let cure = match hold.is_away {
            true => "mend the records' store, or add space",
            false => {
                "add space, or restart it with --cold-records, and with --cold-is-durable if that is a shared folder"
            }
        };
        let filling = lasts.filter(|it| !is_full && *it < WARNING).map(|lasts| {
            format!("its records have room for {} at their present rate; {cure}", span_text(lasts))
        });
        let full = is_full.then(|| {
            format!("it has too little room for its records; {cure}. Unless a majority has room, new risk is refused")
        });
        let out = self.is_out.then(|| {
            format!("its volume is all but full; {cure}. Unless a majority has room, prices are refused too")
        });
        (
            Outlook { is_tight, lasts },
            [("records_filling", filling), (RECORDS_FULL, full), (DISK_FULL, out)],
        )
    }
}
