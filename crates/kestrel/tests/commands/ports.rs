//! Keeps other clusters off the ports of a venue that a test stops and starts again.
//!
//! Only the `up` that founds a venue leases its run of ports, and the lease ends with that process.

use kestrel_net::ClusterConfig;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::TcpListener;
use std::path::Path;

/// The place in a run of the last port before the one that the lease holds.
const SPARE: u16 = 98;

thread_local! {
    static HELD: RefCell<BTreeMap<u16, TcpListener>> = RefCell::default();
}

/// Holds a port of the run until the test ends, if a venue has been founded in `dir`. The first
/// call for it must come while its founder lives, so that the run is never free.
pub fn keep(dir: &Path) {
    let Ok(config) = ClusterConfig::load(&dir.join("kestrel-data/cluster.toml")) else { return };
    let port = config.gateways[0].http.port + SPARE;
    let bind = || TcpListener::bind(("127.0.0.1", port)).unwrap();
    HELD.with_borrow_mut(|held| _ = held.entry(port).or_insert_with(bind));
}
