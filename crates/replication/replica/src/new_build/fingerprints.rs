//! The file in which a folder remembers its last build, and what the rules meant to that build.

use crate::{Error, Result};
use kestrel_disk::Disk;
use kestrel_machine::{fingerprint, released_fingerprint};
use kestrel_types::{Rules, codec};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, OnceLock};
use std::{collections::BTreeMap, io};
use xxhash_rust::xxh3::xxh3_64;

/// Its name. A copy of a folder should have it too.
pub const RULES_FILE: &str = "rules.json";
const VERSION: u32 = 1;

/// Opens a folder that only processes of this very binary use.
type OpenShared = fn() -> Option<Arc<dyn Disk>>;
static SHARED: OnceLock<OpenShared> = OnceLock::new();

/// Has this process leave its build's fingerprints in a folder, or take them from there.
pub fn share_fingerprints(open: OpenShared) {
    SHARED.get_or_init(|| open);
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Fingerprints {
    pub build: String,
    rules: BTreeMap<Rules, String>,
}

/// Older builds read it after a rollback, so a later version may only add fields.
#[derive(Serialize, Deserialize)]
struct File {
    version: u32,
    last_run: Fingerprints,
    checksum: u64,
}

/// Whether a folder's file passes its checksum, if it has the file.
pub fn is_rules_file_sound(disk: &dyn Disk) -> io::Result<bool> {
    Ok(Fingerprints::read_unless_damaged(disk)?.is_some())
}

fn text(fingerprint: u128) -> String {
    format!("{fingerprint:032x}")
}

impl Fingerprints {
    pub fn of_this_build(build: &str) -> Self {
        let rules = match SHARED.get().and_then(|open| open()) {
            Some(shared) => Self::read_or_take(&*shared),
            None => Self::take(),
        };
        Self { build: build.into(), rules }
    }

    fn take() -> BTreeMap<Rules, String> {
        // Side by side, or each version would keep an upgraded replica away for longer.
        std::thread::scope(|scope| {
            let take = |rules| scope.spawn(move || (rules, text(fingerprint(rules))));
            let taking = Vec::from_iter(Rules::supported().map(take));
            taking.into_iter().map(|it| it.join().expect("a workload runs")).collect()
        })
    }

    fn read_or_take(shared: &dyn Disk) -> BTreeMap<Rules, String> {
        let left = Self::read_unless_damaged(shared).ok().flatten();
        if let Some(left) = left.filter(|it| !it.rules.is_empty()) {
            return left.rules;
        }
        let rules = Self::take();
        // Processes may write at once. If that fails or tears the file, the next takes them again.
        _ = Self { build: String::new(), rules: rules.clone() }.write(shared);
        rules
    }

    /// Empty for a new folder, one of the first release, or a file that is damaged.
    pub fn read(disk: &dyn Disk) -> io::Result<Self> {
        Ok(Self::read_unless_damaged(disk)?.unwrap_or_else(|| {
            tracing::warn!("ignoring {RULES_FILE}, which is damaged");
            Self::default()
        }))
    }

    fn read_unless_damaged(disk: &dyn Disk) -> io::Result<Option<Self>> {
        let Some(bytes) = disk.read(RULES_FILE)? else { return Ok(Some(Self::default())) };
        let file = serde_json::from_slice::<File>(&bytes).ok();
        Ok(file.filter(|file| file.checksum == file.last_run.checksum()).map(|it| it.last_run))
    }

    pub fn write(self, disk: &dyn Disk) -> io::Result<()> {
        let file = File { version: VERSION, checksum: self.checksum(), last_run: self };
        disk.replace(RULES_FILE, &serde_json::to_vec(&file)?)
    }

    fn checksum(&self) -> u64 {
        xxh3_64(&codec::encode(self))
    }

    /// Rules beyond those `reached` have never run here, so a build may still change them.
    pub fn check(&self, build: &Self, reached: Rules) -> Result<()> {
        for (rules, found) in build.rules.range(..=reached) {
            let known = [self.rules.get(rules).cloned(), released_fingerprint(*rules).map(text)];
            if let Some(expected) = known.into_iter().flatten().find(|it| it != found) {
                let how = format!("its rules {rules} have the fingerprint {found}, not {expected}");
                return Err(Error::ChangedRules(how));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_disk::SimDisk;

    fn changed(rules: Rules) -> Fingerprints {
        let mut build = Fingerprints::of_this_build("changed");
        build.rules.insert(rules, text(1));
        build
    }

    #[test]
    fn a_build_may_change_only_rules_that_never_ran_in_the_folder() {
        let disk = SimDisk::new(0);
        Fingerprints::of_this_build("first").write(&disk).unwrap();
        let (stored, build) = (Fingerprints::read(&disk).unwrap(), changed(Rules::NEWEST));
        assert!(matches!(stored.check(&build, Rules::NEWEST), Err(Error::ChangedRules(_))));
        stored.check(&build, Rules::FIRST).unwrap();
    }

    #[test]
    fn shared_fingerprints_are_taken_once_and_again_if_their_file_is_damaged() {
        let (shared, right) = (SimDisk::new(0), Fingerprints::take());
        assert_eq!(Fingerprints::read_or_take(&shared), right);
        assert_eq!(Fingerprints::read(&shared).unwrap().rules, right);
        changed(Rules::FIRST).write(&shared).unwrap();
        assert_eq!(Fingerprints::read_or_take(&shared)[&Rules::FIRST], text(1));
        shared.replace(RULES_FILE, b"{").unwrap();
        assert_eq!(Fingerprints::read_or_take(&shared), right);
    }

    #[test]
    fn released_rules_are_checked_in_a_folder_that_remembers_nothing() {
        let result = Fingerprints::default().check(&changed(Rules::FIRST), Rules::FIRST);
        assert!(matches!(result, Err(Error::ChangedRules(_))));
    }

    #[test]
    fn no_flipped_bit_in_the_file_turns_a_good_build_away() {
        let (disk, build) = (SimDisk::new(0), Fingerprints::of_this_build("second"));
        Fingerprints::of_this_build("first").write(&disk).unwrap();
        let whole = disk.read(RULES_FILE).unwrap().unwrap();
        for bit in 0..whole.len() * 8 {
            let mut bytes = whole.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            disk.replace(RULES_FILE, &bytes).unwrap();
            Fingerprints::read(&disk).unwrap().check(&build, Rules::NEWEST).unwrap();
        }
    }
}
