//! Where a replica keeps the audit trail of orders, if it does.

use crate::{folder::Owner, later};
use anyhow::{Context, Result, ensure};
use kestrel_disk::RealDisk;
use kestrel_net::remark;
use kestrel_records::{Location, Remains, Store, TrailConfig};
use kestrel_types::{BLOCK_MS, BlockNumber, DAY_MS};
use std::path::Path;

const BLOCKS_A_DAY: u64 = DAY_MS / BLOCK_MS;

#[derive(Debug, clap::Args)]
pub(crate) struct OrderRecordsArgs {
    // Off by default: at peak load it writes about twice what the permanent records do, and only a venue
    // that answers to a regulator needs it. Turn it on for an observer. See journal/order-records.md.
    /// Write every order, change, fill and removal as Parquet files to a folder or s3://BUCKET/PREFIX,
    /// which replicas may share. It is meant for an observer
    #[arg(long, value_name = "PLACE", overrides_with = "order_records")]
    order_records: Option<Location>,
    /// For how many days of trading those files stay [default: for good]
    #[arg(long, value_name = "DAYS", requires = "order_records")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    order_records_keep: Option<u16>,
    /// Accept the gaps in them before this block. The alarm `order_records_gap` names it
    #[arg(long, value_name = "BLOCK", default_value_t = 0, hide_default_value = true)]
    order_records_lost_before: u64,
}

impl OrderRecordsArgs {
    /// Fails if the place is badly named, lacks its keys or is among `others`, but not if it is away.
    pub fn config(&self, owner: &Owner, others: &[Location]) -> Result<Option<TrailConfig>> {
        let Some(place) = self.order_records.clone() else { return Ok(None) };
        let place = place.absolute()?;
        for other in others {
            let overlaps = place.ancestors().contains(other) || other.ancestors().contains(&place);
            ensure!(
                !overlaps,
                "--order-records needs a place apart from {other}, or queries would mix their files"
            );
        }
        let store = Store::new(&place, &owner.cluster)
            .with_context(|| format!("cannot keep order records in {place}"))?;
        Ok(Some(TrailConfig {
            store: store.shared_by(owner.replica.0),
            blocks_kept: self.order_records_keep.map(|days| u64::from(days) * BLOCKS_A_DAY),
            given_up_before: BlockNumber(self.order_records_lost_before),
        }))
    }
}

/// Adds an abandoned folder's last orders to this trail, or else to the one that its own replica wrote, if any.
/// A venue never waits for its trail, so a failure is only told.
pub(crate) fn keep_last_orders(folder: &Path, cluster: &str, trail: Option<&Store>) {
    let keep = || {
        let store = match (trail, Remains::place_of(&RealDisk::read_only(folder))?) {
            (Some(store), _) => store.clone(),
            (None, Some(place)) => Store::new(&place, cluster)?,
            (None, None) => return Ok(()),
        };
        let (mut remains, mut written) = (Remains::new(&store)?, Ok(()));
        let read = later::replay(folder, cluster, |(history, _), chunk| {
            if written.is_ok() {
                written = remains.add(history, chunk);
            }
        });
        written.and_then(|()| remains.finish()).and(read.map(drop))
    };
    if let Err(error) = keep() {
        remark!(
            "cannot add the last orders of {} to the order records: {error:#}. Keep that folder, and \
             name it with --abandoned at a later start of the replica that writes them",
            folder.display()
        );
    }
}
