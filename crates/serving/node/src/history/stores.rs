//! What a replica's stores know of its history, where neither its folder nor its peers may.
//!
//! They are only ever evidence against it. One that is away says nothing, and holds up a start only briefly.

use super::Remnant;
use anyhow::{Error, Result, anyhow};
use crossbeam_channel::{Receiver, Sender, unbounded};
use kestrel_records::Store;
use kestrel_replica::{BackupConfig, Fence};
use kestrel_types::{BlockNumber, HistoryId};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How long a start after a reboot, or with `--trust-disk`, waits to hear from them.
const PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Reads from one store why the replica must stop, if it must.
type Look = Box<dyn Fn() -> Result<Option<Error>> + Send>;

/// The stores of a replica of one history.
#[derive(Clone)]
pub(crate) struct Stores {
    pub history: HistoryId,
    pub records: Store,
    pub backup: Option<BackupConfig>,
}

/// Each store gets a thread, since either may hang.
fn spawn(work: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    std::thread::Builder::new().name("stores".into()).spawn(work).map(drop)
}

impl Stores {
    /// A block after a log's last that they show to have closed.
    pub fn closed_after(&self, last: BlockNumber) -> Result<Option<BlockNumber>> {
        let (Self { history, records, backup }, (found, answers)) = (self.clone(), unbounded());
        if let Some((backup, found)) = backup.zip(Some(found.clone())) {
            spawn(move || _ = found.send(backup.place.closed_in(&backup.cluster, history)))?;
        }
        spawn(move || _ = found.send(records.closed_in(history, last)))?;
        Ok(in_time(answers).filter(|closed| *closed > last).max())
    }

    /// Fails if they show that the venue was restored without the replica at an address.
    pub fn check(&self, address: &str) -> Result<()> {
        let (found, answers) = unbounded();
        for (look, found) in self.looks(address, None).zip(std::iter::repeat(found)) {
            spawn(move || _ = found.send(look()))?;
        }
        in_time(answers).flatten().next().map_or(Ok(()), Err)
    }

    /// Tells `stop` once they show that, and the `remnant` of any other restore. It returns after the first look.
    pub fn watch(
        &self,
        address: &str,
        remnant: Arc<Remnant>,
        stop: &Sender<Result<()>>,
    ) -> Result<()> {
        let (looking, looked): (_, Receiver<()>) = unbounded();
        for (look, looking) in self.looks(address, Some(remnant)).zip(std::iter::repeat(looking)) {
            keep_looking(stop, looking, look)?;
        }
        _ = looked.recv_timeout(LOOK_EVERY);
        Ok(())
    }

    fn looks(&self, address: &str, remnant: Option<Arc<Remnant>>) -> impl Iterator<Item = Look> {
        let (Self { history, records, backup }, address) = (self.clone(), address.to_owned());
        let at_backup = backup.zip(Some(address.clone())).map(|(backup, address)| -> Look {
            Box::new(move || {
                let fence = backup.place.fence_of(&backup.cluster, history)?;
                let is_left_out = fence.as_ref().is_some_and(|it| !it.hosts.contains(&address));
                let word = fence.map(|Fence { file, .. }| {
                    let place = if is_left_out { " on other hosts" } else { "" };
                    format!(
                        "the venue has been restored{place}, and this replica would trade beside \
                         it. If that restore was given up, delete {file}"
                    )
                });
                Ok(match is_left_out {
                    true => word.map(Error::msg),
                    false => remnant.as_ref().and_then(|it| it.hear(word).err()),
                })
            })
        });
        let at_records: Look = Box::new(move || {
            Ok(records.successor_of(history, &address)?.map(|later| {
                anyhow!(
                    "the venue has been restored on other hosts as {later}, which has taken over its \
                     records. If that has stopped for good, delete `_hosts` in the store that they share"
                )
            }))
        });
        at_backup.into_iter().chain([at_records])
    }
}

/// The answers of the stores that give one in time.
fn in_time<T>(answers: Receiver<Result<T>>) -> impl Iterator<Item = T> {
    let end = Instant::now() + PATIENCE;
    std::iter::from_fn(move || answers.recv_deadline(end).ok()).flatten()
}

/// Drops `looking` after its first look.
fn keep_looking(stop: &Sender<Result<()>>, looking: Sender<()>, look: Look) -> std::io::Result<()> {
    let (stop, mut looking) = (stop.clone(), Some(looking));
    spawn(move || {
        loop {
            if let Ok(Some(why)) = look() {
                _ = stop.send(Err(why));
                return;
            }
            drop(looking.take());
            std::thread::sleep(LOOK_EVERY);
        }
    })
}
