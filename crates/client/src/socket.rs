//! The socket options that both ends of a client's connection use.

use socket2::SockRef;
use std::{io, os::fd::AsFd};

/// Sets a TCP socket up for small, urgent messages. Sockets that a listener accepts inherit this.
pub fn tune_socket(socket: &impl AsFd) -> io::Result<()> {
    let socket = SockRef::from(socket);
    // Where BBR is the default, thousands of thin connections stall for seconds once packets are
    // lost: see `journal/gateway-fan-out.md`. Every user may choose Reno; if not, the default stays.
    #[cfg(target_os = "linux")]
    let _ = socket.set_tcp_congestion(b"reno");
    socket.set_tcp_nodelay(true)
}
