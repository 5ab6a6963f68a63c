//! A gateway's process serves one history.
//!
//! It caches what cannot change within one: blocks, fills, listings, and the account of each address.
//! A restore can change all of that, so on meeting a later history the process starts afresh in place.
//! No cache can then be overlooked, now or when one is added.

use kestrel_types::HistoryId;
use std::os::unix::process::CommandExt;
use std::{env, io, process, sync::OnceLock};

/// Tells the process which history made it start afresh, so that it never goes back.
const HISTORY_VARIABLE: &str = "KESTREL_GATEWAY_HISTORY";

static SERVED: OnceLock<HistoryId> = OnceLock::new();

/// Checks a replica's history. If it is later than this process's, this does not return.
pub(crate) fn admit(history: HistoryId) -> io::Result<()> {
    let inherited = || env::var(HISTORY_VARIABLE).ok()?.parse().ok().map(HistoryId);
    let served = *SERVED.get_or_init(|| history.max(inherited().unwrap_or_default()));
    if history < served {
        return Err(io::Error::other(format!("it is of {history}, which {served} has abandoned")));
    }
    if history > served {
        tracing::warn!(history = history.0, "the venue was restored, so the gateway starts afresh");
        let mut line = env::args_os();
        let mut again = process::Command::new(line.next().unwrap_or_default());
        let error = again.args(line).env(HISTORY_VARIABLE, history.0.to_string()).exec();
        tracing::error!(%error, "cannot start afresh; start the gateway again");
        process::exit(1);
    }
    Ok(())
}
