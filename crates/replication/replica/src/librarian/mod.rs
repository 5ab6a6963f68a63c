//! Answers queries from the archive, each once the archive has the block that it is exact for.
//!
//! Customers take turns by the time that they have used. A look-up that is not over within [`SLICE`] starts again on the
//! researcher's thread, so that it holds up only other long ones.

mod researcher;
#[cfg(test)]
mod tests;
mod turns;
mod wanted;

pub(crate) use researcher::{Research, Researcher};
pub(crate) use wanted::{RecordsReply, Wanted};

use crate::recorder::{READERS, ToCharter, ToRecordsReader};
use crate::{Result, stage::*};
use kestrel_archive::ArchiveReader;
use kestrel_types::{node_wire::QUERY_TIMEOUT_MS, *};
use std::{cell::Cell, collections::VecDeque, time::Duration};
use turns::Turns;

const WAITING_MAX: usize = 50_000;
/// Under overload every lookup waits this long, so its reply must still be in time after it.
const PATIENCE: Duration = Duration::from_millis(QUERY_TIMEOUT_MS / 2);
/// With this many lookups waiting, pages are kept until [`RUSH_LASTS`] has passed without as many.
const RUSH: usize = 64;
const RUSH_LASTS: Duration = Duration::from_secs(3);
const FOR_RECORDS_MAX: usize = 1_024;
/// The longest takes a few milliseconds, so all are answered while they are still awaited.
const FOR_CHARTER_MAX: usize = 256;
const SLICE: Duration = Duration::from_millis(25);
const POLL: Duration = Duration::from_millis(1);

pub(crate) enum ToLibrarian {
    Lookup(Box<Lookup>),
    /// This reader of the records has answered its query.
    Idle(usize),
    /// The charter has answered one.
    Charted,
}

impl From<Lookup> for Input {
    fn from(lookup: Lookup) -> Self {
        ToLibrarian::Lookup(Box::new(lookup)).into()
    }
}

pub(crate) struct Lookup {
    pub caller: Caller,
    /// Whose past it reads. Public data counts as the venue's.
    pub customer: AccountId,
    pub head: BlockHead,
    pub wanted: Wanted,
}

pub(crate) struct Librarian {
    archive: ArchiveReader,
    has_records: bool,
    /// How many more queries the charter takes, if there is one.
    charter_room: Option<usize>,
    idle_readers: Vec<usize>,
    /// The queries that wait for one of those, each with its deadline.
    for_records: VecDeque<(Duration, Caller, BlockHead, Box<RecordsScan>, RecordsReply)>,
    /// A reader that keeps pages, and until when.
    rush: Option<(ArchiveReader, Duration)>,
    /// Those whose block the archive may still lack.
    waiting: VecDeque<(Duration, Lookup)>,
    ready: Turns<(Duration, Lookup)>,
    /// Each serves a crowd, so they go first: once the others have had as long as the last one took.
    sweeps: VecDeque<(Duration, Lookup)>,
    sweep_at: Duration,
}

impl Librarian {
    pub fn new(archive: ArchiveReader, has_records: bool) -> Self {
        let (idle_readers, for_records) = ((0..READERS).collect(), VecDeque::new());
        Self {
            archive,
            has_records,
            charter_room: None,
            idle_readers,
            for_records,
            rush: None,
            waiting: VecDeque::new(),
            ready: Turns::default(),
            sweeps: VecDeque::new(),
            sweep_at: Duration::ZERO,
        }
    }

    pub fn with_candles(self, keeps_candles: bool) -> Self {
        Self {
            charter_room: (keeps_candles && self.has_records).then_some(FOR_CHARTER_MAX),
            ..self
        }
    }

    /// A store may be slow, so the records are read by stages of their own.
    fn hand_to_readers(&mut self, world: &mut dyn World) {
        while let Some(&reader) = self.idle_readers.last()
            && let Some((deadline, caller, head, query, reply)) = self.for_records.pop_front()
        {
            if world.elapsed() > deadline {
                caller.reply(world, Err(QueryError::Busy));
                continue;
            }
            self.idle_readers.pop();
            world.post(
                Input::from(ToRecordsReader::Query(caller, head, query, reply)).numbered(reader),
            );
        }
    }
}

impl Logic for Librarian {
    type Mail = ToLibrarian;

    fn handle(&mut self, mail: ToLibrarian, world: &mut dyn World) -> Result<()> {
        match mail {
            ToLibrarian::Lookup(lookup) => {
                let is_sweep = matches!(lookup.wanted, Wanted::Sweep(_));
                match if is_sweep { &mut self.sweeps } else { &mut self.waiting } {
                    queue if queue.len() + self.ready.len() < WAITING_MAX => {
                        queue.push_back((world.elapsed() + PATIENCE, *lookup));
                    }
                    _ => lookup.caller.reply(world, Err(QueryError::Busy)),
                }
            }
            ToLibrarian::Charted => self.charter_room = self.charter_room.map(|room| room + 1),
            ToLibrarian::Idle(reader) => self.idle_readers.push(reader),
        }
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        self.hand_to_readers(world);
        let (now, next) = (world.elapsed(), self.archive.next().unwrap_or(BlockId::FIRST));
        if self.waiting.len() + self.ready.len() >= RUSH {
            let (_, until) = self.rush.get_or_insert_with(|| (self.archive.keeping_pages(), now));
            *until = now + RUSH_LASTS;
        }
        self.rush.take_if(|(_, until)| now >= *until);
        let is_due = |(deadline, it): &mut (_, Lookup)| it.head.id < next || now > *deadline;
        while let Some(due) = self.waiting.pop_front_if(is_due) {
            self.ready.push(due.1.customer, due);
        }
        let sweeps_first = now >= self.sweep_at || self.ready.len() == 0;
        let sweep = sweeps_first.then(|| self.sweeps.pop_front_if(is_due)).flatten();
        let Some((deadline, lookup)) = sweep.or_else(|| self.ready.pop()) else {
            let rush_ends = self.rush.as_ref().map(|(_, until)| *until);
            return Ok(self
                .waiting
                .front()
                .or(self.sweeps.front())
                .map(|_| now + POLL)
                .or(rush_ends));
        };
        let Lookup { caller, customer, head, wanted } = lookup;
        let archive = self.rush.as_ref().map_or(&self.archive, |(reader, _)| reader);
        let was_late = Cell::new(false);
        let is_late = || {
            was_late.set(world.elapsed() > now + SLICE);
            was_late.get()
        };
        let reply = match wanted {
            _ if now > deadline => Err(QueryError::Busy),
            Wanted::Records(..) if self.for_records.len() >= FOR_RECORDS_MAX => {
                Err(QueryError::Busy)
            }
            Wanted::Records(query, reply) if self.has_records => {
                self.for_records.push_back((deadline + PATIENCE, caller, head, query, reply));
                return Ok(AGAIN);
            }
            Wanted::Chart(_) if self.charter_room == Some(0) => Err(QueryError::Busy),
            Wanted::Chart(query) if self.charter_room.is_some() => {
                self.charter_room = self.charter_room.map(|room| room - 1);
                world.send(ToCharter::Query(caller, head, query));
                return Ok(AGAIN);
            }
            Wanted::Sweep(_) => {
                let reply = wanted.look_up(archive, head.id, &is_late);
                self.sweep_at = world.elapsed() + world.elapsed().saturating_sub(now);
                reply
            }
            wanted => {
                let reply = wanted.look_up(archive, head.id, &is_late);
                self.ready.charge(customer, world.elapsed().saturating_sub(now));
                if was_late.get() {
                    let lookup = Box::new(Lookup { caller, customer, head, wanted });
                    world.send(Research { deadline: deadline + PATIENCE, lookup });
                    return Ok(AGAIN);
                }
                reply
            }
        };
        caller.reply(world, reply.map(|reply| (head, reply)));
        Ok(AGAIN)
    }
}
