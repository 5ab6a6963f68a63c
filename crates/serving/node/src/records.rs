//! Where a replica keeps its permanent records.

use crate::folder::Owner;
use anyhow::{Context, Result, ensure};
use kestrel_disk::{Disk, RECORDS_FOLDER, RealDisk};
use kestrel_records::{Cold, Hosts, Location, REQUEST_TIMEOUT, Store};
use kestrel_replica::RecordsConfig;
use kestrel_types::{BlockId, BlockNumber, DAY_MS, Lineage, Millis};
use serde::{Deserialize, Serialize};
use std::{os::unix::fs::MetadataExt, path::Path};

/// Has a data folder's [`Places`].
const PLACES_FILE: &str = "records.json";

#[derive(Debug, clap::Args)]
pub(crate) struct RecordsArgs {
    /// Where to keep the permanent records: a folder of its own, or s3://BUCKET/PREFIX, which
    /// all replicas may share [default: the data folder's path with `.records` added, or `records`
    /// within the data folder if that is a volume of its own]
    #[arg(long, value_name = "PLACE", overrides_with = "records")]
    records: Option<Location>,
    /// A cheaper store, which all replicas may share. It gets all the records, and the replica's own
    /// folder keeps only the recent ones
    #[arg(long, value_name = "PLACE", overrides_with = "cold_records")]
    cold_records: Option<Location>,
    /// For how many days records stay in that folder too, while it has room
    #[arg(long, value_name = "DAYS", default_value_t = 7, requires = "cold_records")]
    cold_after: u16,
    /// Declare that a cheaper folder which replicas share outlives the loss of any two disks. Without
    /// this they keep all their files too. A bucket, or a folder for each replica, needs no flag
    #[arg(long, requires = "cold_records")]
    cold_is_durable: bool,
    /// Give up the records before this block that no replica has, so that this one counts as
    /// ready without them. The alarm `records_short` names the block
    #[arg(long, value_name = "BLOCK", default_value_t = 0, hide_default_value = true)]
    records_lost_before: u64,
}

impl RecordsArgs {
    pub fn places(&self, data: &Path) -> Result<Places> {
        let own = self.records.clone().map_or_else(|| beside(data), Ok)?;
        let stores = [own].into_iter().chain(self.cold_records.clone());
        let stores = stores.map(Location::absolute).collect::<Result<_>>()?;
        Ok(Places { version: 1, stores })
    }

    /// Fails if a place is badly named or lacks its keys, but not if it is away.
    pub fn config(&self, data: &Path, owner: &Owner) -> Result<RecordsConfig> {
        let places = self.places(data)?;
        let open = |place| {
            tracing::info!(%place, "keeping records");
            Store::new(place, &owner.cluster)
                .with_context(|| format!("cannot keep records in {place}"))
        };
        let mut store = open(&places.stores[0])?;
        store.goes_with_data = places.stores[0] == beside(data)?;
        if !store.goes_with_data {
            store = store.alone(&owner.cluster)?;
        }
        store.has_own_volume =
            matches!(store.location(), Location::Folder(it) if volume(it) != volume(data));
        if let [own, cold] = &places.stores[..] {
            let Location::Folder(folder) = own else {
                anyhow::bail!("--cold-records is for records in a folder")
            };
            let cold = open(cold)?.with_deadline(REQUEST_TIMEOUT).alone(&owner.cluster)?;
            _ = std::fs::create_dir_all(folder);
            ensure!(!cold.is_at(folder), "--cold-records names the replica's own folder");
            let after = Millis(u64::from(self.cold_after) * DAY_MS);
            let cold = Cold { store: cold, after, is_durable: self.cold_is_durable };
            store = store.with_cold(cold, owner.replica);
        }
        let given_up_before =
            BlockId { number: BlockNumber(self.records_lost_before), ..BlockId::FIRST };
        Ok(RecordsConfig { store, lineage: Lineage::default(), given_up_before })
    }

    /// Leaves word in the data folder of where its records are.
    pub fn note(&self, data: &Path) -> Result<()> {
        let (disk, json) = (RealDisk::new(data)?, serde_json::to_vec(&self.places(data)?)?);
        if disk.read(PLACES_FILE)?.as_ref() != Some(&json) {
            disk.replace(PLACES_FILE, &json)?;
        }
        Ok(())
    }
}

/// Where a replica last kept its records, for `kestrel backup`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Places {
    version: u32,
    /// Its own store, and the cheaper one if it has one.
    pub stores: Vec<Location>,
}

impl Places {
    /// Version 3 left no word, and had no cheaper store.
    pub fn of(data: &Path) -> Result<Self> {
        let Some(json) = RealDisk::read_only(data).read(PLACES_FILE)? else {
            return Ok(Self { version: 1, stores: vec![beside(data)?] });
        };
        let this: Self =
            serde_json::from_slice(&json).with_context(|| format!("cannot read {PLACES_FILE}"))?;
        ensure!(this.version == 1, "{PLACES_FILE} has version {}; run a newer build", this.version);
        Ok(this)
    }
}

/// The replicas' addresses, by which stores tell a venue from one that was restored elsewhere.
pub(crate) fn hosts_of(cluster: &kestrel_net::ClusterConfig) -> Vec<String> {
    cluster.replicas.iter().map(|it| it.address.to_string()).collect()
}

/// Keeps them those of the cluster file in force.
pub(crate) async fn follow_hosts(linker: kestrel_net::Linker, hosts: Hosts) {
    let mut changes = linker.changes();
    changes.mark_changed();
    while changes.changed().await.is_ok() {
        hosts.set(hosts_of(linker.credentials().config()));
    }
}

/// That of a path, or of the nearest folder above it that exists.
fn volume(path: &Path) -> Option<u64> {
    path.ancestors().find_map(|path| path.metadata().ok()).map(|it| it.dev())
}

/// The default place. It is outside the data folder, which an operator moves away or wipes. But if
/// that is a volume of its own, nothing says that its parent outlives the process.
pub(crate) fn beside(data: &Path) -> Result<Location> {
    let data = data.canonicalize()?;
    let is_volume = data.parent().is_none_or(|parent| volume(parent) != volume(&data));
    Ok(Location::Folder(if is_volume {
        data.join(RECORDS_FOLDER)
    } else {
        data.with_added_extension("records")
    }))
}
