//! Accepts native clients, and deals them to the shards in turn.

use crate::inbox::{Inbox, Input};
use anyhow::{Context, Result};
use kestrel_net::Address;
use rustix::process::{Resource, getrlimit};
use socket2::{Socket, TcpKeepalive};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{
    io,
    net::{Shutdown, TcpListener},
    os::fd::AsRawFd,
    sync::{Arc, LazyLock},
    thread,
};

/// Clients need not send heartbeats: the kernel finds those that have vanished.
const KEEPALIVE: Duration = Duration::from_secs(60);
const WARN_EVERY: Duration = Duration::from_secs(10);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);
/// Open files that clients may not take, so that links to replicas can always be made again.
const FILES_RESERVED: u64 = 128;

/// With no more than this left beside those, files are short.
const FILES_SPARE: u64 = 64;

/// How many clients have found files short. Shards then [make room](crate::crowding).
pub(crate) static SHORTAGES: AtomicU64 = AtomicU64::new(0);

/// The process's limit on open files.
pub(crate) static FILES_MAX: LazyLock<u64> =
    LazyLock::new(|| getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into()));

/// Whether a client's socket may stay open. One that may not is closed, and tries another gateway.
pub(crate) fn has_room_for(socket: &impl AsRawFd) -> bool {
    // A new file gets the lowest free number, so that number counts the files in use below it.
    let left = FILES_MAX.saturating_sub(socket.as_raw_fd() as u64 + FILES_RESERVED);
    SHORTAGES.fetch_add((left <= FILES_SPARE).into(), Relaxed);
    left > 0
}

pub(crate) fn bind(address: &Address) -> Result<TcpListener> {
    let tune = |socket: &Socket| {
        kestrel_client::tune_socket(socket)?;
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))
    };
    address.bind(tune).with_context(|| format!("cannot listen on {address}"))
}

/// Returns a function that stops it, so that later clients try another gateway at once.
pub(crate) fn spawn(listener: TcpListener, shards: Vec<Arc<Inbox>>) -> io::Result<impl FnOnce()> {
    let socket = Socket::from(listener.try_clone()?);
    let accept = move || {
        kestrel_net::priority::Priority::Relay.take();
        let mut warned: Option<Instant> = None;
        for (stream, shard) in listener.incoming().zip(shards.iter().cycle()) {
            match stream.and_then(|stream| stream.set_nonblocking(true).map(|()| stream)) {
                Ok(stream) if has_room_for(&stream) => shard.send(Input::Client(stream)),
                Ok(_) if warned.is_some_and(|at| at.elapsed() < WARN_EVERY) => {}
                Ok(_) => {
                    tracing::warn!("turning clients away: raise the limit on open files");
                    warned = Some(Instant::now());
                }
                // The socket has been shut down.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => return,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    thread::sleep(PAUSE_AFTER_ERROR);
                }
            }
        }
    };
    thread::Builder::new().name("accept".into()).spawn(accept)?;
    Ok(move || _ = socket.shutdown(Shutdown::Read))
}
