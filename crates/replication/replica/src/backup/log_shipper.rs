//! Ships the committed log, or watches another replica do so and steps in when that one fails.
//!
//! Replicas agree on who ships through the store alone: its head names the last one that did.

use super::{BackupConfig, Shipping, log_lag, place::*, rank, sighting::*, watch::*};
use crate::{board::*, checkpoint_position, stage::*};
use anyhow::{Result, ensure};
use kestrel_disk::Disk;
use kestrel_log::{LogEntry, LogReader, Position};
use kestrel_records::Store;
use kestrel_types::{BLOCK_MS, HistoryId, Millis, NodeId, codec, node_wire::ReplicaRole};
use std::{collections::VecDeque, sync::Arc, time::Duration};

pub(super) const LOOK_EVERY: Duration = Duration::from_millis(500);
/// So small that peak load spreads over several connections, and none has to be fast.
const PIECE_BYTES: u64 = 2 << 20;
/// No further piece is begun once a round has so many blocks. So over any link that can keep up,
/// the head moves before the watchers lose patience.
const ROUND_BLOCKS: u64 = 30;
/// How much a restart may add to the lag, while the store is away.
const SIGHTING_EVERY: Millis = Millis(4_000);
/// A replica that would leave a gap waits this much longer, for one that still has the entries.
const GAP_PATIENCE: Duration = Duration::from_secs(5);
/// About half an hour's. Past it the lag reads too high until the backup has caught up.
const UNSHIPPED_MAX: usize = 4_096;

/// It gets no mail, which would pile up while its store hangs.
pub(crate) struct ToLogShipper;

pub(crate) struct LogShipper {
    id: NodeId,
    board: Board,
    facts: Pen<Shipping>,
    disk: Arc<dyn Disk>,
    pub(super) log: LogReader,
    place: BackupPlace,
    claim: Claim,
    has_claimed: bool,
    head: Option<Head>,
    /// Whether its last step wrote that head.
    has_shipped: bool,
    /// Whether that head was found to end with another entry than this log has there.
    is_foreign: bool,
    /// The commit index at each look, until the backup has reached it.
    unshipped: VecDeque<(u64, Duration)>,
    watch: Option<Watch>,
    /// The changes of shipper since the backup was last up to date.
    changes: u32,
    sighting: Option<Sighting>,
    /// Whether it started without a log, and has yet to learn whether the venue is older.
    is_new: bool,
    looked_at: Duration,
}

fn checksum(entry: &LogEntry) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&codec::encode(entry))
}

impl LogShipper {
    pub fn new(
        (id, history): (NodeId, HistoryId),
        config: &BackupConfig,
        board: &Board,
        (disk, log): (Arc<dyn Disk>, LogReader),
    ) -> Self {
        let facts = board.shipping.take_pen();
        facts.post(|facts| facts.shipped = Some(0));
        Self {
            id,
            board: board.clone(),
            facts,
            sighting: Sighting::read(&*disk, &config.place.0.location().to_string()),
            is_new: log.base() == 0 && log.bytes(1, 1) == 0,
            disk,
            log,
            place: config.place.clone(),
            claim: Claim { cluster: config.cluster.clone(), history, hosts: config.hosts.clone() },
            has_claimed: false,
            head: None,
            has_shipped: false,
            is_foreign: false,
            unshipped: VecDeque::new(),
            watch: None,
            changes: 0,
            looked_at: Duration::ZERO,
        }
    }

    /// Says whether there is more to ship at once.
    pub(super) fn look(&mut self, now: Duration) -> bool {
        self.facts.post(|facts| _ = facts.fresh_at.get_or_insert(now));
        // Whatever held this replica up may have held up the one that ships.
        let pause = now.saturating_sub(std::mem::replace(&mut self.looked_at, now));
        self.watch.take_if(|_| pause > GAP_PATIENCE);
        let outcome = self.step(now);
        let failure = outcome.as_ref().err().map(|error| format!("{error:#}"));
        if let Some(error) = &failure {
            // When a store comes back, they must not all step in together.
            self.watch = None;
            if self.board.shipping.get().failure.is_none() {
                tracing::error!(error, "cannot ship the log to the backup");
            }
        }
        self.facts.post(|facts| facts.failure = failure);
        outcome.unwrap_or(false)
    }

    /// Keeps what a restart needs in order to tell the lag while the store is away.
    pub(super) fn remember(&mut self, now: Duration, wall: Millis) {
        if self.board.serves() && std::mem::take(&mut self.is_new) {
            // A new disk cannot know that an older venue has no backup yet, so it assumes one.
            let age = Duration::from_millis(self.board.ordering.get().committed.0 * BLOCK_MS);
            if age > now + LOOK_EVERY {
                let place = self.place.0.location().to_string();
                self.sighting.insert(Sighting { place, fresh_at: wall }).write(&*self.disk);
            }
        }
        if self.board.shipping.get().head.is_none() {
            let age = self.sighting.as_ref().map(|it| it.age(wall));
            return self.facts.post(|facts| facts.remembered = age.map(|age| (age, now)));
        }
        let lag = log_lag(&self.board, now).unwrap_or_default();
        let fresh_at = Millis(wall.0.saturating_sub(lag.as_millis() as u64));
        let is_near = |it: &Sighting| it.fresh_at.0.abs_diff(fresh_at.0) < SIGHTING_EVERY.0;
        if !self.sighting.as_ref().is_some_and(is_near) {
            let place = self.place.0.location().to_string();
            self.sighting.insert(Sighting { place, fresh_at }).write(&*self.disk);
        }
    }

    /// A folder that has lost its backup is most likely a bare mount point.
    fn claim(&self) -> Result<()> {
        let place = self.place.0.location().to_string();
        ensure!(
            !self.place.is_bare_folder()? || Sighting::read(&*self.disk, &place).is_none(),
            "{place} is empty, as if it were not mounted. If its backup is gone for good, delete \
             `{SIGHTING_FILE}` in this replica's data folder"
        );
        self.place.claim(&self.claim)
    }

    fn step(&mut self, now: Duration) -> Result<bool> {
        let ordering = self.board.ordering.get();
        let (log_start, commit) = (self.log.base(), ordering.stored_commit);
        self.unshipped.truncate(UNSHIPPED_MAX);
        self.unshipped.push_back((commit, now));
        if !self.has_claimed || self.place.is_bare_folder()? {
            // Until then it may be an empty replica that has yet to learn its history.
            if !self.has_claimed && (self.is_new || !self.board.serves()) {
                self.facts.post(|facts| facts.fresh_at = Some(now));
                self.unshipped.clear();
                return Ok(false);
            }
            self.claim()?;
            self.has_claimed = true;
        }
        let before = self.head.clone();
        let is_trimmed =
            |head: &Option<Head>| head.as_ref().is_some_and(|it| it.end.index < log_start);
        let may_ship = ordering.role != ReplicaRole::Rejoining;
        // It reads the head only just before it writes the next. Right after the last, each of two
        // shippers would always find its own.
        let goes_on = std::mem::take(&mut self.has_shipped) && may_ship && !is_trimmed(&before);
        let sent = if goes_on { self.send_pieces(before.clone(), commit)? } else { None };
        self.read_head(log_start, commit)?;
        if sent.is_some() && self.head == before {
            return self.write_head(sent, commit);
        }

        let shipper = self.head.as_ref().map(|head| head.shipper);
        let has_changed = shipper != before.as_ref().map(|head| head.shipper);
        self.watch.take_if(|_| has_changed);
        let lag = log_lag(&self.board, now).unwrap_or_default();
        self.changes = if lag < PATIENCE { 0 } else { self.changes + u32::from(has_changed) };
        let is_heard = shipper.is_some_and(|it| self.board.notes.get().of(it, now).is_some());
        let in_vain = if is_heard { self.changes } else { 0 };
        let watch = self.watch.get_or_insert(Watch::new(lag, now));
        let burdens_leader = shipper == ordering.leader && shipper != Some(self.id);
        if (self.head != before || self.unshipped.is_empty()) && !burdens_leader {
            watch.moved_at = now;
        }
        let leaves_gap = is_trimmed(&self.head);
        let turn = LOOK_EVERY * rank(&self.board, self.id);
        let ships = match leaves_gap {
            true => watch.is_due(lag, now, turn + GAP_PATIENCE, in_vain),
            false => watch.is_due(lag, now, turn, in_vain) || shipper == Some(self.id),
        };
        if !ships || !may_ship {
            return Ok(false);
        }
        // Or the other watchers would step in too, while its first round is on its way.
        let takes_over = |it: &Head| it.shipper != self.id && it.end.index < commit && !leaves_gap;
        if let Some(head) = self.head.clone().filter(takes_over) {
            tracing::info!(first = head.end.index + 1, "ships the log from here on");
            self.write_head(Some(Head { shipper: self.id, ..head }), commit)?;
            self.changes += 1;
            return Ok(true);
        }
        let sent = self.send_pieces(self.head.clone().filter(|_| !leaves_gap), commit)?;
        self.write_head(sent, commit)
    }

    fn read_head(&mut self, log_start: u64, commit: u64) -> Result<()> {
        let name = head_name(self.claim.history);
        let head: Option<Head> = self.place.get_unless_lost(&name)?;
        // A replica that was paused may have set it back, further than any log reaches.
        let known = self.head.as_ref().map_or(0, |known| known.end.index);
        if head.as_ref().is_some_and(|it| it.end.index < known.min(log_start)) && !self.is_foreign {
            return Ok(());
        }
        let has_moved = self.head.is_some() && self.head != head;
        self.is_foreign &= !has_moved;
        self.head.clone_from(&head);
        let Some(head) = head else { return Ok(()) };
        let own = self.log.read(head.end.index, head.end.index.min(commit), 0)?;
        self.is_foreign |= own.first().is_some_and(|entry| checksum(entry) != head.last);
        ensure!(
            !self.is_foreign,
            "{} has the log of another run of this venue. Give this one a place of its own",
            self.place.0.location()
        );
        // One that stands still ahead of this log may yet prove to be another run's.
        if has_moved || head.end.index <= commit {
            self.note(head);
        }
        Ok(())
    }

    fn note(&mut self, head: Head) {
        let shipped = self.unshipped.iter().take_while(|it| it.0 <= head.end.index).count();
        let fresh_at = self.unshipped.drain(..shipped).next_back().map(|(_, at)| at);
        self.facts.post(|facts| {
            facts.fresh_at = fresh_at.or(facts.fresh_at);
            facts.remembered.take_if(|_| fresh_at.is_some());
            facts.shipped = Some(head.end.index);
            facts.head = Some((head.shipper, head.since));
        });
        self.head = Some(head);
    }

    /// Sends one round after a head, or else after the replica's checkpoint. Gives the next head, if any.
    fn send_pieces(&self, head: Option<Head>, commit: u64) -> Result<Option<Head>> {
        let (since, after) = match head {
            Some(head) => (head.since, head.end),
            None => checkpoint_position(&*self.disk).map(|it| (it.index, it))?,
        };
        let (history, first) = (self.claim.history, after.index + 1);
        let (pieces, end) = read_pieces(&self.log, after, commit)?;
        let Some(last) = pieces.last().and_then(|it| it.entries.last()).map(checksum) else {
            return Ok(None);
        };
        match &self.head {
            // The place may have been emptied.
            None => self.claim()?,
            Some(old) if old.since != since => {
                tracing::error!(after = old.end.index, until = first, "the backup's log has a gap");
            }
            Some(_) => {}
        }
        if self.head.as_ref().is_none_or(|old| old.shipper != self.id) {
            tracing::info!(first, "ships the log from here on");
        }
        self.place.0.at_once(&pieces, |piece| self.place.put(&piece.name(history), piece))?;
        Ok(Some(Head { shipper: self.id, since, end, last }))
    }

    /// Says whether there is more to ship at once.
    fn write_head(&mut self, head: Option<Head>, commit: u64) -> Result<bool> {
        let Some(head) = head else { return Ok(false) };
        let (history, has_more) = (self.claim.history, head.end.index < commit);
        self.place.put(&head_name(history), &head)?;
        self.note(head);
        (self.watch, self.has_shipped) = (None, true);
        Ok(has_more)
    }
}

/// One round of the entries after a position, and where it ends.
pub(super) fn read_pieces(
    log: &LogReader,
    mut end: Position,
    commit: u64,
) -> Result<(Vec<Piece>, Position)> {
    let (mut pieces, last_block) = (Vec::new(), end.cursor.block.0 + ROUND_BLOCKS);
    while pieces.len() < Store::REQUESTS_MAX && end.cursor.block.0 < last_block {
        let (after, first) = (end.clone(), end.index + 1);
        let folders_last = (first / FOLDER_ENTRIES + 1) * FOLDER_ENTRIES - 1;
        let entries = log.read(first, commit.min(folders_last), PIECE_BYTES)?;
        if entries.is_empty() {
            break;
        }
        entries.iter().for_each(|entry| end.advance(entry));
        pieces.push(Piece { after, entries });
    }
    Ok((pieces, end))
}

impl Logic for LogShipper {
    type Mail = ToLogShipper;

    fn handle(&mut self, _: ToLogShipper, _: &mut dyn World) -> crate::Result<()> {
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> crate::Result<Wake> {
        let crate::Now { elapsed: now, wall } = world.now();
        self.remember(now, wall);
        Ok(if self.look(now) { AGAIN } else { Some(now + LOOK_EVERY) })
    }
}
