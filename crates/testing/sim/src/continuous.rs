//! The continuous backup, and an operator who picks moments of it and checks them.

use crate::{Trouble, auditor::Auditor, env::Env, marks, restores, stores};
use kestrel_check::Record;
use kestrel_disk::SimDisk;
use kestrel_log::Options;
use kestrel_records::{Extent, Store};
use kestrel_replica::{
    Ambiguous, BackupConfig, BackupPlace, Copied, Fetched, Uncovered, Verified, Wanted,
};
use kestrel_types::{BlockId, BlockNumber, Millis, NodeId};
use rand::Rng;
use std::sync::Arc;

/// Stands for the backup in the record of hashes.
const BACKUP: NodeId = NodeId(100);

fn place(env: &Env) -> BackupPlace {
    BackupPlace(Store::on_disk(Arc::new(env.bucket.clone()), "backup"))
}

fn ships(env: &Env) -> bool {
    env.weather.always_ships
        || [Trouble::Restore, Trouble::Bucket].iter().any(|it| env.weather.has(*it))
}

pub(crate) fn config(env: &mut Env) -> Option<BackupConfig> {
    ships(env).then(|| BackupConfig {
        place: place(env),
        records: stores::store(&env.bucket),
        cluster: String::new(),
        hosts: vec![String::new()],
        base_boundaries: env.pick(&[1, 3, 100]),
        keep: Millis(env.pick(&[2_000, 100_000])),
    })
}

/// Restores the newest moment or a somewhat earlier one, unless the backup rightly has none.
pub(crate) fn restore(env: &mut Env) -> Option<(SimDisk, Copied, Verified)> {
    let newest = ships(env).then(|| restore_moment(Wanted::Newest, env))??;
    let earlier = Wanted::At(before(newest.2.end.cursor.time, env));
    env.chance(0.7).then(|| restore_moment(earlier, env)).flatten().or(Some(newest))
}

/// After the storm the backup must come to have `block`, and each of its moments must be the venue's.
pub(crate) fn check_at_end(block: BlockId, auditor: &Auditor, env: &mut Env) -> Result<(), String> {
    if !ships(env) {
        return Ok(());
    }
    let lineage = env.lineage.clone().unwrap_or_default();
    let restore = |wanted, env: &mut Env| {
        let (.., verified) = restore_moment(wanted, env).filter(|it| it.2.lineage == lineage)?;
        let (boundary, hash) = verified.last;
        env.record(Record::Hash { node: BACKUP, boundary, hash });
        Some(verified.end.cursor)
    };
    let ends = place(env).ends().expect("reads do not fail");
    let is_logged = ends.last().is_some_and(|end| end.cursor.block > block.number);
    let newest = is_logged.then(|| restore(Wanted::Newest, env)).flatten();
    let newest = newest.filter(|it| it.block >= block.number).ok_or("the backup is behind")?;

    let at = before(newest.time, env);
    if let Some(end) = restore(Wanted::At(at), env)
        && auditor.time_of(BlockNumber(end.block.0 + 1)).is_some_and(|next| next <= at)
    {
        env.violation(format!("a restore to {at:?} ends too soon, at block {}", end.block));
    }
    stores::read(&env.bucket.clone(), "the backup", env)
}

fn before(time: Millis, env: &mut Env) -> Millis {
    Millis(time.0.saturating_sub(env.draw(0..3_000)))
}

fn restore_moment(wanted: Wanted, env: &mut Env) -> Option<(SimDisk, Copied, Verified)> {
    let (to, log) = (SimDisk::new(0), Options::new(NodeId(1), env.random.random()));
    let records = |_: &str| Ok(stores::store(&env.bucket));
    let fetch = || place(env).fetch(wanted, &records, (Arc::new(to.clone()), log));
    let fault = match marks::unheard(fetch) {
        Err(error) if error.is::<Uncovered>() || error.is::<Ambiguous>() => return None,
        Err(error) => format!("cannot be read: {error:#}"),
        Ok(it) if matches!(wanted, Wanted::At(at) if it.time > at) => {
            format!("ends at {:?}", it.time)
        }
        Ok(it) if !has_records(&it, env) => "lacks records".into(),
        Ok(_) => match restores::copy(&to, NodeId(1), None, env) {
            None => "is not whole".into(),
            whole => {
                env.count("moments of the continuous backup verified");
                return whole;
            }
        },
    };
    env.violation(format!("{wanted:?} of the continuous backup {fault}"));
    None
}

fn has_records(Fetched { recorded, lineage, .. }: &Fetched, env: &Env) -> bool {
    let Some(last) = recorded.last() else { return true };
    let extent = Extent { lineage: lineage.clone(), end: last.end };
    let found = extent.found_in(&stores::store(&env.bucket), true).expect("reads do not fail");
    &found & recorded == *recorded
}
