//! Keeps a forked process from holding a client's connections open.
//!
//! A gateway learns of a client's end from the end of its connection, which comes only once every process has closed its
//! copy of the socket. Until then the client's quotes trade.

use socket2::SockRef;
use std::io;
use std::net::Shutdown;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// By descriptor, as many as Linux allows by default. A fork can come at any moment, so there is no lock.
static IS_OPEN: [AtomicBool; 1 << 20] = [const { AtomicBool::new(false) }; _];
/// Above the highest that was ever open.
static END: AtomicUsize = AtomicUsize::new(0);

/// For a forked process that runs no other program: the descriptors of its parent's connections to gateways, which it
/// should point at `/dev/null`.
pub fn take_inherited_connections() -> Vec<RawFd> {
    let all = IS_OPEN.iter().take(END.load(SeqCst)).zip(0..);
    all.filter(|(is_open, _)| is_open.swap(false, SeqCst)).map(|it| it.1).collect()
}

fn note(tcp: &TcpStream, is_open: bool) {
    let place = tcp.as_raw_fd() as usize;
    END.fetch_max(place + 1, SeqCst);
    IS_OPEN.get(place).into_iter().for_each(|it| it.store(is_open, SeqCst));
}

/// A socket that a forked process can find, and whose connection ends with it, whoever has a copy.
pub(crate) struct Listed {
    tcp: TcpStream,
    process: u32,
}

impl Listed {
    pub fn new(tcp: TcpStream) -> Self {
        note(&tcp, true);
        Self { tcp, process: std::process::id() }
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        if self.process == std::process::id() {
            _ = SockRef::from(&self.tcp).shutdown(Shutdown::Write);
            note(&self.tcp, false);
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
        assert!(IS_OPEN[descriptor as usize].load(SeqCst));
        drop(socket);
        assert!(!take_inherited_connections().contains(&descriptor));
        assert_eq!(timeout(Duration::from_secs(60), gateway.read(&mut [0])).await??, 0);
        Ok(())
    }
}
