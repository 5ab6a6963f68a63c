//! Accepts native clients, and deals them to the shards in turn.

use crate::shard_thread::Mailbox;
use anyhow::{Context, Result};
use kestrel_net::Address;
use socket2::{Domain, Socket, TcpKeepalive, Type};
use std::{io, net::TcpListener, thread, time::Duration};

/// Connections that may wait to be accepted. The kernel may allow fewer.
const BACKLOG: i32 = 65_535;
/// Clients need not send heartbeats: the kernel finds those that have vanished.
const KEEPALIVE: Duration = Duration::from_secs(60);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

pub(crate) fn bind(address: &Address) -> Result<TcpListener> {
    let bind = || -> io::Result<TcpListener> {
        let local = address.listen()?;
        let socket = Socket::new(Domain::for_address(local), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        // Accepted sockets inherit these two.
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
        socket.bind(&local.into())?;
        socket.listen(BACKLOG)?;
        Ok(socket.into())
    };
    bind().with_context(|| format!("cannot listen on {address}"))
}

pub(crate) fn spawn(listener: TcpListener, shards: Vec<Mailbox>) -> io::Result<()> {
    let accept = move || {
        for (stream, shard) in listener.incoming().zip(shards.iter().cycle()) {
            match stream.and_then(|stream| stream.set_nonblocking(true).map(|()| stream)) {
                Ok(stream) => shard.adopt(stream),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    thread::sleep(PAUSE_AFTER_ERROR);
                }
            }
        }
    };
    thread::Builder::new().name("accept".into()).spawn(accept).map(drop)
}
