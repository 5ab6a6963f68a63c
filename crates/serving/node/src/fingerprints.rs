//! Lets the many processes of a test suite take their build's fingerprints once.

use kestrel_disk::RealDisk;
use kestrel_net::build_name;
use std::{path::Path, sync::Arc};

/// Names a folder in which each binary keeps its fingerprints, under a hash of its bytes.
///
/// That saves 2 s of processor time for each new data folder, backup or restore, which was over half
/// of the process tests' work. It is off by default, because a real replica pays that only once for
/// each build and should not trust a file outside its data folder. `.cargo/config.toml` and
/// `.ci/run` turn it on for the tests. See journal/ci.md.
const FOLDER_VARIABLE: &str = "KESTREL_SHARED_FINGERPRINTS";

/// Shares this build's fingerprints, if the environment names a folder for that.
pub fn share_fingerprints_if_asked() {
    kestrel_replica::share_fingerprints(|| {
        let folder = std::env::var_os(FOLDER_VARIABLE)?;
        Some(Arc::new(RealDisk::new(Path::new(&folder).join(build_name())).ok()?))
    });
}
