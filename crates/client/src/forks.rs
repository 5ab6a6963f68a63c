//! Keeps a forked process from holding a client's connections open.
//!
//! A gateway learns of a client's end from the end of its connection, which comes only once every process has closed its
//! copy of the socket. Until then the client's quotes trade.

use socket2::SockRef;
use std::collections::BTreeSet;
use std::io;
use std::net::Shutdown;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

static OPEN: Mutex<BTreeSet<RawFd>> = Mutex::new(BTreeSet::new());

/// The descriptors of this process's connections to gateways. None joins or leaves while the guard is held.
///
/// A process that forks and runs no other program holds it across the fork. The child then takes the descriptors out,
/// and points them at `/dev/null`.
pub fn open_connections() -> MutexGuard<'static, BTreeSet<RawFd>> {
    OPEN.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A socket that is among the [`open_connections`], and whose connection ends with it, whoever has a copy.
pub(crate) struct Listed {
    tcp: TcpStream,
    process: u32,
}

impl Listed {
    pub fn new(tcp: TcpStream) -> Self {
        open_connections().insert(tcp.as_raw_fd());
        Self { tcp, process: std::process::id() }
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        if self.process == std::process::id() {
            _ = SockRef::from(&self.tcp).shutdown(Shutdown::Write);
            open_connections().remove(&self.tcp.as_raw_fd());
        }
    }
}

impl AsyncRead for Listed {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buf: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_read(cx, buf)
    }
}

impl AsyncWrite for Listed {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buf: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write(cx, buf)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{os::fd::AsFd, time::Duration};
    use tokio::{io::AsyncReadExt, net::TcpListener, time::timeout};

    #[tokio::test]
    async fn a_connection_ends_with_its_socket_although_a_copy_lives() -> anyhow::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let tcp = TcpStream::connect(listener.local_addr()?).await?;
        let (mut gateway, _copy) = (listener.accept().await?.0, tcp.as_fd().try_clone_to_owned()?);
        let (descriptor, socket) = (tcp.as_raw_fd(), Listed::new(tcp));
        assert!(open_connections().contains(&descriptor));
        drop(socket);
        assert!(!open_connections().contains(&descriptor));
        assert_eq!(timeout(Duration::from_secs(60), gateway.read(&mut [0])).await??, 0);
        Ok(())
    }
}
