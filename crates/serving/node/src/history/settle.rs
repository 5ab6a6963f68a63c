//! Drives a replica's [`Startup`], with its real folder, links, clock and records.

use super::{Stores, lobby::Lobby};
use crate::folder::{self, Kind, Owner};
use crate::{currency, later, wiring::now};
use anyhow::Result;
use kestrel_disk::{Disk, RealDisk};
use kestrel_log::Witness;
use kestrel_net::Linker;
use kestrel_records::Store;
use kestrel_replica::{BackupConfig, Now};
use kestrel_restore::*;
use kestrel_types::{BlockId, Findings, HistoryId, Lineage, Millis, Rules};
use std::{io, path::Path, sync::Arc, time::Duration};

const REREAD_AFTER: Duration = Duration::from_secs(1);

struct DataFolder<'a> {
    path: &'a Path,
    owner: &'a Owner,
    disk: Arc<dyn Disk>,
}

impl Folder for DataFolder<'_> {
    fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    fn witness(&self) -> io::Result<Witness> {
        Witness::for_folder(self.path)
    }

    fn mark(&self, standing: Standing) -> io::Result<()> {
        folder::mark(self.path, self.owner, Some(Kind::Data(standing))).map_err(io::Error::other)
    }

    fn may_lack(&self) -> io::Result<bool> {
        let lack = || currency::lack_at_end(self.path, self.owner, &None).map_err(io::Error::other);
        Ok(Witness::is_copy(self.path) || lack()?.is_some())
    }
}

/// A replica that is starting.
pub(crate) struct Settler<'a> {
    pub data: &'a Path,
    pub owner: &'a Owner,
    pub linker: &'a Linker,
    pub records: &'a Store,
    pub backup: Option<&'a BackupConfig>,
    pub flags: Flags,
    pub is_new_venue: bool,
    pub rules: Rules,
    pub clock_error_ms: i64,
}

impl Settler<'_> {
    /// If the folder does not say which history it is of, this waits until its peers do, and saves that.
    pub async fn settle(&self, standing: Option<Standing>) -> Result<Running> {
        let disk: Arc<dyn Disk> = Arc::new(RealDisk::new(self.data)?);
        let folder = DataFolder { path: self.data, owner: self.owner, disk: disk.clone() };
        let mut startup = Startup::open(folder, standing, self.flags.clone(), self.now())?;
        // The stores would have nothing against the history that it is about to begin.
        let trusted = startup.trusted_history();
        self.check_stores(trusted)?;
        if let Some(claim) = startup.claim() {
            let lobby = Lobby::new((self.flags.id, self.rules), self.linker.clone(), disk, claim);
            let round = async |answers| {
                startup.overhear(lobby.take_heard());
                let waits_for = self.round(&mut startup, answers).await;
                startup.claim().into_iter().for_each(|claim| lobby.set_claim(claim));
                waits_for
                    .transpose()
                    .map_or(Ok(Ok(())), |it| it.map_or_else(|error| Ok(Err(error)), Err))
            };
            lobby.wait(round).await??;
            // The venue may have been restored elsewhere during that wait.
            self.check_stores(trusted)?;
        }
        Ok(startup.finish()?)
    }

    /// Fails if the stores show that a restore has left this replica behind in a history.
    fn check_stores(&self, history: Option<HistoryId>) -> Result<()> {
        let Some(history) = history else { return Ok(()) };
        let (records, backup) = (self.records.clone(), self.backup.cloned());
        let address =
            self.linker.credentials().config().replica(self.flags.id)?.address.to_string();
        Stores { history, records, backup }.check(&address)
    }

    fn now(&self) -> Now {
        let now = now();
        Now { wall: Millis(now.wall.0.saturating_add_signed(self.clock_error_ms)), ..now }
    }

    /// Says what the replica still waits for.
    async fn round(
        &self,
        startup: &mut Startup<DataFolder<'_>>,
        answers: Claims,
    ) -> Result<Option<String>> {
        let voters = self.linker.credentials().config().likely_voters();
        let failure = loop {
            match startup.hear(answers.clone(), &voters, self.now())? {
                Next::Finish => return Ok(None),
                Next::Wait(what) => return Ok(Some(what)),
                Next::ReadRecords(place) => match self.read_records(place.clone()).await {
                    Ok(findings) => {
                        startup.take_findings(place, findings);
                        return Ok(Some("its records to be read".into()));
                    }
                    Err(why) => {
                        break format!("its records, which may tell of revoked keys: {why}");
                    }
                },
                Next::ReachRecords => match self.reach_records().await {
                    Ok(()) => startup.take_records_as_reached(),
                    Err(why) => {
                        break format!("its records, to see that the venue is new: {why:#}");
                    }
                },
            }
        };
        tokio::time::sleep(REREAD_AFTER).await;
        Ok(Some(failure))
    }

    async fn reach_records(&self) -> Result<()> {
        let store = self.records.clone();
        if !self.is_new_venue {
            tokio::task::spawn_blocking(move || store.has_records()).await??;
        }
        Ok(())
    }

    async fn read_records(&self, place: (Lineage, BlockId)) -> Result<Findings, String> {
        let (store, cluster) = (self.records.clone(), self.linker.credentials().config().clone());
        let read = move || later::from_records(&[store], place, &cluster);
        let (mut found, failures) =
            tokio::task::spawn_blocking(read).await.expect("it does not panic");
        let damage = found.damage().map(|why| {
            format!(
                "{why}. Put another replica's copy in its place, or if it is gone for good, move it out of {}",
                self.records.location()
            )
        });
        failures.into_iter().chain(damage).next().map_or(Ok(()), Err)?;
        found.expect_no_hole();
        Ok(found.into_findings())
    }
}
