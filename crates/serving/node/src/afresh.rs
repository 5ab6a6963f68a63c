//! Starts a replica over in its own process, which a service manager does only a few times.

use kestrel_disk::lacks_room;
use std::io::{self, Write};
use std::{env, os::unix::process::CommandExt, process, time::Duration};

const ROOM_RETRY_AFTER: Duration = Duration::from_secs(2);

/// Runs the process's line again in its place. It returns only if that fails.
pub(crate) fn start_afresh() {
    let mut line = env::args_os();
    _ = kestrel_net::LogQueue.flush();
    let error = process::Command::new(line.next().unwrap_or_default()).args(line).exec();
    tracing::error!(%error, "cannot start afresh; start the replica again");
}

/// Any step of a start may write, and the folder bears a crash at each. So one that finds no room begins again.
pub(crate) fn start_afresh_if_full(error: &anyhow::Error) {
    if error.chain().filter_map(|it| it.downcast_ref::<io::Error>()).any(lacks_room) {
        tracing::error!(error = format!("{error:#}"), "the volume is full; waiting for room");
        std::thread::sleep(ROOM_RETRY_AFTER);
        start_afresh();
    }
}
