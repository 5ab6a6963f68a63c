//! Answers queries from the archive, each once the archive has the block that it is exact for.

use crate::recorder::{READERS, ToCharter, ToRecordsReader};
use crate::{Result, stage::*};
use kestrel_archive::ArchiveReader;
use kestrel_types::{node_wire::QUERY_TIMEOUT_MS, *};
use std::{collections::VecDeque, time::Duration};

const WAITING_MAX: usize = 50_000;
/// Under overload every lookup waits this long, so its reply must still be in time after it.
const PATIENCE: Duration = Duration::from_millis(QUERY_TIMEOUT_MS / 2);
/// With this many lookups waiting, pages are kept until [`RUSH_LASTS`] has passed without as many.
const RUSH: usize = 64;
const RUSH_LASTS: Duration = Duration::from_secs(3);
const FOR_RECORDS_MAX: usize = 1_024;
/// The longest takes a few milliseconds, so all are answered while they are still awaited.
const FOR_CHARTER_MAX: usize = 256;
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
    pub head: BlockHead,
    pub wanted: Wanted,
}

pub(crate) enum Wanted {
    /// `end` is the stream's last number as of the lookup's head.
    History {
        stream: Stream,
        after: u64,
        limit: u32,
        end: u64,
    },
    Sweep(Sweep),
    Receipts(BlockId),
    Receipt(CallId),
    BlockTime(BlockId),
    FirstAnswer(NotRun),
    /// `first` is the account's first update, and `furthest` the latest time from which the venue
    /// has stepped back.
    Activity {
        account: AccountId,
        first: Option<UpdateSeq>,
        furthest: Millis,
        wanted: Activity,
    },
    /// `live` is what the state has of `orders`.
    Stories {
        account: AccountId,
        first: Option<UpdateSeq>,
        furthest: Millis,
        rules: Rules,
        orders: Orders,
        live: Vec<OrderInfo>,
    },
    Records(Box<RecordsScan>, RecordsReply),
    Chart(ChartQuery),
}

/// Makes the reply that was asked for from a page and its keys.
pub(crate) type RecordsReply = fn(RecordsPage, Vec<Option<KeyId>>) -> Reply;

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
    waiting: VecDeque<(Duration, Lookup)>,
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

    fn look_up(&self, wanted: Wanted, head: BlockId) -> std::result::Result<Reply, QueryError> {
        let archive = self.rush.as_ref().map_or(&self.archive, |(reader, _)| reader);
        let past = |account, first, furthest| {
            archive.past(account, first, head).stepped_back_from(furthest)
        };
        match wanted {
            Wanted::History { stream, after, limit, end } => {
                archive.history(stream, after, limit, end).map(Reply::History)
            }
            Wanted::Sweep(sweep) => archive.sweep(&sweep).map(Reply::Sweep),
            Wanted::Receipts(block) | Wanted::BlockTime(block) if block > head => {
                Err(QueryError::BeyondEnd)
            }
            Wanted::BlockTime(block) => archive.block_time(block).map(Reply::BlockTime),
            Wanted::Receipts(block) => archive.last_receipts(block).map(Reply::Receipts),
            Wanted::Receipt(call) => {
                archive.receipt(call, head).map(|it| Reply::Receipts(Vec::from_iter(it)))
            }
            Wanted::FirstAnswer(request) => archive.first_answer(request).map(Reply::FirstAnswer),
            Wanted::Activity { account, first, furthest, wanted } => {
                past(account, first, furthest).activity(wanted).map(Reply::Activity)
            }
            Wanted::Stories { account, first, furthest, rules, orders, live } => {
                past(account, first, furthest)
                    .under(rules)
                    .stories(&orders, &live)
                    .map(Reply::Stories)
            }
            Wanted::Records(..) | Wanted::Chart(_) => Err(QueryError::Unavailable),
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
                    queue if queue.len() < WAITING_MAX => {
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
        if self.waiting.len() >= RUSH {
            let (_, until) = self.rush.get_or_insert_with(|| (self.archive.keeping_pages(), now));
            *until = now + RUSH_LASTS;
        }
        self.rush.take_if(|(_, until)| now >= *until);
        let mut queues = [&mut self.waiting, &mut self.sweeps];
        queues.rotate_left(usize::from(now >= self.sweep_at));
        let is_due = |(deadline, it): &mut (_, Lookup)| it.head.id < next || now > *deadline;
        let due = queues.into_iter().find_map(|queue| queue.pop_front_if(is_due));
        let Some((deadline, Lookup { caller, head, wanted })) = due else {
            let rush_ends = self.rush.as_ref().map(|(_, until)| *until);
            return Ok(self
                .waiting
                .front()
                .or(self.sweeps.front())
                .map(|_| now + POLL)
                .or(rush_ends));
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
            wanted @ Wanted::Sweep(_) => {
                let reply = self.look_up(wanted, head.id);
                self.sweep_at = world.elapsed() + world.elapsed().saturating_sub(now);
                reply
            }
            wanted => self.look_up(wanted, head.id),
        };
        caller.reply(world, reply.map(|reply| (head, reply)));
        Ok(AGAIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Now, PeerMessage};
    use kestrel_archive::Archive;
    use kestrel_disk::SimDisk;
    use kestrel_types::node_wire::FromReplica;
    use std::sync::Arc;

    /// A lookup's id is when it was asked, and each that is served takes 10 ms.
    #[derive(Default)]
    struct Gateway {
        now_ms: u64,
        waits_ms: Vec<u64>,
    }

    impl World for Gateway {
        fn now(&self) -> Now {
            Now { elapsed: Duration::from_millis(self.now_ms), wall: Millis(0) }
        }
        fn to_link(&mut self, _: LinkId, message: FromReplica) {
            if let FromReplica::Reply { id, result: Ok(_) } = message {
                self.now_ms += 10;
                self.waits_ms.push(self.now_ms - id);
            }
        }
        fn post(&mut self, _: Input) {}
        fn to_peer(&mut self, _: NodeId, _: PeerMessage) {}
        fn to_all_links(&mut self, _: FromReplica) {}
    }

    #[test]
    fn an_overloaded_librarian_serves_only_lookups_that_are_still_awaited() {
        let head = BlockHead { id: BlockId::FIRST, ..BlockHead::default() };
        let mut archive = Archive::open(Arc::new(SimDisk::new(0)), 1 << 20).unwrap();
        archive.append(&[Chunk { block: head.id, close: Some(head), ..Chunk::default() }]).unwrap();
        let (mut librarian, mut gateway) =
            (Librarian::new(archive.reader(), false), Gateway::default());
        while gateway.now_ms < 5 * QUERY_TIMEOUT_MS {
            for _ in 0..3 {
                let caller = Caller { link: LinkId(0), id: gateway.now_ms };
                let stream = Stream::Account(AccountId(1));
                let wanted = Wanted::History { stream, after: 0, limit: 1, end: 0 };
                librarian
                    .handle(
                        ToLibrarian::Lookup(Lookup { caller, head, wanted }.into()),
                        &mut gateway,
                    )
                    .unwrap();
            }
            let served = gateway.waits_ms.len();
            while gateway.waits_ms.len() == served {
                assert_eq!(librarian.work(&mut gateway).unwrap(), AGAIN);
            }
        }
        assert!(gateway.waits_ms.iter().all(|wait| *wait < QUERY_TIMEOUT_MS));
    }
}
