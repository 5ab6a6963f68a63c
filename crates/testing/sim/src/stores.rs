//! Looks at the records on a replica's disk, as an operator with that folder would.

use crate::{budget::open_archive, env::Env, host::Host, ledger, marks, workload};
use kestrel_archive::Blocks;
use kestrel_disk::{Disk, SimDisk};
use kestrel_records::{Abandoned, Records, Store};
use kestrel_replica::Verified;
use kestrel_types::*;
use std::sync::Arc;

/// They share the data's disk, as they do by default, and so its failures.
pub(crate) const FOLDER: &str = "records";

pub(crate) fn store(disk: &SimDisk) -> Store {
    Store::on_disk(Arc::new(disk.clone()), FOLDER)
}

fn listed(disk: &SimDisk, env: &Env) -> Records {
    let records = Records::new(store(&disk.copy()), env.lineage.clone().unwrap_or_default());
    marks::unheard(|| records.list()).expect("a copy works");
    records
}

fn paths(disk: &SimDisk) -> Vec<String> {
    let mut paths = Vec::new();
    store(disk).list(|name| paths.push(format!("{FOLDER}/{name}"))).expect("listing never fails");
    paths
}

/// Copies the records from one sound disk to another.
pub(crate) fn copy(from: &SimDisk, to: &SimDisk) {
    for path in &paths(from) {
        let bytes = from.read(path).expect("reads do not fail").expect("it was listed");
        to.replace(path, &bytes).expect("a new disk works");
    }
}

/// Does with the records what `kestrel backup` does.
pub(crate) fn back_up(from: &SimDisk, to: &SimDisk, verified: &Verified) {
    let copied = verified.extent().back_up(&[store(&from.copy())], &store(to), None);
    copied.expect("a new disk works");
}

/// The same for `kestrel restore`.
pub(crate) fn restore(from: &SimDisk, to: &SimDisk, verified: &Verified) {
    verified.extent().restore(&store(from), &store(to)).expect("a new disk works");
}

/// What a store tells of all that came after a block.
pub(crate) fn findings(
    disk: &SimDisk,
    (lineage, after): (Lineage, BlockId),
    now: Millis,
    env: &Env,
) -> Findings {
    let mut found = Abandoned::new(lineage, after, now);
    marks::unheard(|| found.read(&store(&disk.copy()))).expect("a copy works");
    let keys = workload::genesis(&env.weather).keys;
    let operators = keys.iter().filter(|it| it.role == Role::Operator);
    found.findings.amends.operators.extend(operators.map(|it| it.key));
    found.into_findings()
}

pub(crate) fn remove(disk: &SimDisk) {
    paths(disk).iter().for_each(|path| disk.remove(path).expect("the disk was repaired"));
}

impl Host {
    pub(crate) fn stored(&self, env: &Env) -> Blocks {
        listed(&self.disk, env).covered()
    }

    /// The first block that has aged out of its archive, and is in no file of its records.
    pub(crate) fn unrecorded(&self, env: &Env) -> Option<BlockId> {
        let archive = open_archive(&self.disk.copy());
        let kept = &self.stored(env) | &archive.held();
        let aged_out = Some(BlockId::FIRST..archive.start()).filter(|it| !it.is_empty())?;
        kept.gaps(&aged_out).next().map(|gap| gap.start)
    }
}

/// Gives every row of a disk's files to the ledger, unless one cannot be read.
pub(crate) fn read(disk: &SimDisk, whose: &str, env: &mut Env) -> Result<(), String> {
    let records = listed(disk, env);
    for run in records.covered() {
        let rows = marks::unheard(|| records.rows_in(run.clone()));
        let rows = rows.map_err(|error| format!("{whose}: {error:#}"))?;
        for subject in ledger::subjects() {
            let own = rows.iter().filter(|row| row.subject == subject);
            let page = RecordsPage {
                records: own.map(|row| row.record.clone()).collect(),
                ..RecordsPage::default()
            };
            let asked = (RecordsQuery::new(subject, RecordKinds::ALL), run.clone());
            env.ledger.read(format!("the store of {whose}"), asked, page);
        }
        env.count("stores read at the end");
    }
    Ok(())
}
