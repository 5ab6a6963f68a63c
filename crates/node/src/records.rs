//! Runs a replica's permanent records: one thread that writes them, and a few that read.

use crate::folder::Owner;
use crate::wiring::{Wiring, elapsed};
use anyhow::{Context, Result};
use crossbeam_channel::{Receiver, Sender, bounded};
use kestrel_archive::{ArchiveReader, Blocks};
use kestrel_disk::RECORDS_FOLDER;
use kestrel_priority::Priority;
use kestrel_records::{Location, Message, Recorder, Records, Source, Store};
use kestrel_replica::{LinkId, Members, PeerMessage, Recording};
use kestrel_types::node_wire::{Alarm, FromReplica, QUERY_TIMEOUT_MS, RECORDS_SHORT};
use kestrel_types::{BlockHead, NodeId, QueryError, RecordsQuery, Reply, codec};
use parking_lot::Mutex;
use std::{os::unix::fs::MetadataExt, path::Path, sync::Arc, time::Duration};

const READERS: usize = 4;
const QUEUE_MAX: usize = 1_024;
const LOOK_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// A store that has neither answered nor failed for this long counts as away too.
const STUCK_AFTER: Duration = Duration::from_secs(60);

/// The default place. It is outside the data folder, which an operator moves away or wipes. But if
/// that is a volume of its own, nothing says that its parent outlives the process.
pub(crate) fn beside(data: &Path) -> Result<Location> {
    let data = data.canonicalize()?;
    let volume = |path: &Path| path.metadata().map(|it| it.dev()).ok();
    let is_volume = data.parent().is_none_or(|parent| volume(parent) != volume(&data));
    Ok(Location::Folder(if is_volume {
        data.join(RECORDS_FOLDER)
    } else {
        data.with_added_extension("records")
    }))
}

type Queue<T> = (Sender<T>, Receiver<T>);

enum Read {
    Query { link: LinkId, id: u64, head: BlockHead, query: RecordsQuery, deadline: Duration },
    Ask(NodeId, kestrel_types::BlockId, u64),
}

#[derive(Default)]
struct State {
    source: Option<Source>,
    safe: Blocks,
    lacking: Blocks,
    failure: Option<String>,
    /// When the recorder last ended a step.
    stepped: Option<Duration>,
}

/// What the stages and the records' threads share.
pub(crate) struct Keeper {
    place: Location,
    owner: Owner,
    state: Mutex<State>,
    heard: Queue<(NodeId, Message)>,
    reads: Queue<Read>,
    wiring: std::sync::OnceLock<std::sync::Weak<Wiring>>,
}

impl Keeper {
    /// Fails if the place is badly named or lacks its keys, but not if it is away.
    pub fn new(place: Location, owner: &Owner) -> Result<Arc<Self>> {
        let (heard, reads, owner) = (bounded(QUEUE_MAX), bounded(QUEUE_MAX), owner.clone());
        let this =
            Self { place, owner, state: <_>::default(), heard, reads, wiring: <_>::default() };
        this.store()?;
        Ok(Arc::new(this))
    }

    fn store(&self) -> Result<Store> {
        let store = Store::new(&self.place, &self.owner.cluster);
        store.with_context(|| format!("cannot keep records in {}", self.place))
    }

    pub fn start(self: &Arc<Self>, wiring: &Arc<Wiring>) -> Result<()> {
        self.wiring.get_or_init(|| Arc::downgrade(wiring));
        let store = self.store()?;
        let records = Arc::new(Records::new(store, wiring.peers.history.lineage().clone()));
        let spawn = |name: &str, run: fn(&Self, Arc<Records>, &Wiring)| {
            let (this, records, wiring) = (self.clone(), records.clone(), wiring.clone());
            std::thread::Builder::new()
                .name(name.into())
                .spawn(move || run(&this, records, &wiring))
        };
        spawn("recorder", Self::record)?;
        (0..READERS).try_for_each(|_| spawn("records-reader", Self::serve).map(drop))?;
        tracing::info!(place = %self.place, "keeping records");
        Ok(())
    }

    fn record(&self, records: Arc<Records>, wiring: &Wiring) {
        Priority::Background.take();
        let mut recorder = Recorder::new(records, self.owner.replica, rand::random());
        let mut pause = Duration::ZERO;
        loop {
            let first = self.heard.1.recv_timeout(pause).ok();
            let Some(source) = self.source() else {
                pause = LOOK_EVERY;
                continue;
            };
            let mut heard = first.into_iter().chain(self.heard.1.try_iter().take(QUEUE_MAX));
            let step = heard
                .try_for_each(|(from, message)| recorder.hear(from, message, elapsed()))
                .and_then(|()| recorder.work(&source, elapsed()));
            recorder.take_messages().iter().for_each(|(to, message)| send(wiring, *to, message));
            let (safe, lacking) =
                (recorder.safe(&source.archive), recorder.lacking(&source, elapsed()));
            let failure = step.as_ref().err().map(|error| format!("{error:#}"));
            let mut state = self.state.lock();
            if let (Some(error), None) = (&failure, &state.failure) {
                tracing::error!(error, "cannot store the records");
            }
            *state = State {
                source: state.source.take(),
                safe,
                lacking,
                failure,
                stepped: Some(elapsed()),
            };
            drop(state);
            match step {
                Ok(has_more) => pause = if has_more { Duration::ZERO } else { LOOK_EVERY },
                Err(_) => std::thread::sleep(RETRY_AFTER),
            }
        }
    }

    fn serve(&self, records: Arc<Records>, wiring: &Wiring) {
        Priority::Soon.take();
        for read in &self.reads.1 {
            match read {
                Read::Ask(from, block, offset) => {
                    records
                        .answer(block, offset)
                        .iter()
                        .for_each(|piece| send(wiring, from, piece));
                }
                Read::Query { link, id, head, query, deadline } => {
                    let source = self.source().filter(|_| elapsed() < deadline);
                    let page = source.ok_or(QueryError::Busy).and_then(|source| {
                        records.page(&query, head.id, &source.archive).map_err(|error| {
                            tracing::debug!(
                                error = format!("{error:#}"),
                                "cannot read the records"
                            );
                            QueryError::Unavailable
                        })
                    });
                    let result = page.map(|page| (head, Reply::Records(page)));
                    wiring.links.send(link, &FromReplica::Reply { id, result });
                }
            }
        }
    }

    fn source(&self) -> Option<Source> {
        self.state.lock().source.clone()
    }

    fn failure(&self) -> Option<String> {
        let state = self.state.lock();
        let is_stuck =
            elapsed() > state.stepped.unwrap_or_default() + STUCK_AFTER && state.source.is_some();
        state.failure.clone().or_else(|| is_stuck.then(|| "it does not answer".into()))
    }

    pub fn alarms(&self) -> Vec<Alarm> {
        let away = self.failure().map(|why| {
            (
                "records_away",
                format!(
                    "cannot store its records in {}, so its archive drops nothing more: {why}",
                    self.place
                ),
            )
        });
        let lacking = self.state.lock().lacking.clone();
        let short = lacking.first().zip(lacking.last()).map(|(first, last)| {
            let (from, to) = (first.start.number, last.end.number);
            (RECORDS_SHORT, format!("it is copying records between blocks {from} and {to} from its peers; replace no other disk until it has"))
        });
        away.into_iter()
            .chain(short)
            .map(|(name, detail)| Alarm { name: name.into(), detail })
            .collect()
    }
}

fn send(wiring: &Wiring, to: NodeId, message: &Message) {
    wiring.peers.send(to, &PeerMessage::for_records(codec::encode(message)));
}

impl Recording for Keeper {
    fn offer(&self, archive: ArchiveReader, confirmed: Blocks, members: Members) {
        let Members { peers, voters, alive } = members;
        self.state.lock().source = Some(Source { archive, confirmed, peers, voters, alive });
    }

    fn safe(&self) -> Blocks {
        self.state.lock().safe.clone()
    }

    fn is_away(&self) -> bool {
        self.failure().is_some()
    }

    fn stored_now(&self) -> Blocks {
        self.store().and_then(Records::of_latest_history).map(|it| it.covered()).unwrap_or_default()
    }

    fn read(&self, link: LinkId, id: u64, head: BlockHead, query: RecordsQuery) {
        let deadline = elapsed() + Duration::from_millis(QUERY_TIMEOUT_MS);
        if self.reads.0.try_send(Read::Query { link, id, head, query, deadline }).is_err()
            && let Some(wiring) = self.wiring.get().and_then(std::sync::Weak::upgrade)
        {
            wiring.links.send(link, &FromReplica::Reply { id, result: Err(QueryError::Busy) });
        }
    }

    fn hear(&self, from: NodeId, message: &[u8]) {
        // A certificate is not enough to be given the records, or believed about them.
        if self.state.lock().source.as_ref().is_some_and(|source| source.peers.contains(&from)) {
            match codec::decode(message) {
                Ok(Message::Ask { block, offset }) => {
                    _ = self.reads.0.try_send(Read::Ask(from, block, offset))
                }
                Ok(message) => _ = self.heard.0.try_send((from, message)),
                Err(error) => {
                    tracing::warn!(%from, %error, "a peer's records say what this build cannot read")
                }
            }
        }
    }
}
