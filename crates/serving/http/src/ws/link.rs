//! A socket's bytes. The library reads its frames, but they are written here: all that wait in one
//! call, and without a copy for each socket.

use super::frames;
use super::lag::{BEHIND_MAX, Stalls};
use super::outbox::{Outbox, Queued};
use crate::error::{ApiError, Result, invalid};
use axum::body::{Body, Bytes};
use axum::{extract::Request, response::Response};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use std::io::{self, IoSlice};
use std::task::{Context, Poll, Waker};
use std::{collections::VecDeque, pin::Pin, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, Join};
use tokio::time::{Instant, timeout};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};

/// How long a socket may take no byte.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const MESSAGES_PER_WRITE: usize = 1_024;
/// The room for messages that a socket keeps after a burst.
const MESSAGES_KEPT: usize = 64;

/// The answer to a request for a socket, after which `serve` gets its connection.
pub fn open<F: Future<Output = ()> + Send>(
    request: Request,
    serve: impl FnOnce(TokioIo<Upgraded>) -> F + Send + 'static,
) -> Result<Response> {
    let response = create_response_with_body(&request, Body::empty)
        .or_else(|error| invalid::<Response>(error.to_string()))?;
    let upgrade = hyper::upgrade::on(request);
    tokio::spawn(async move {
        if let Ok(io) = upgrade.await {
            serve(TokioIo::new(io)).await;
        }
    });
    Ok(response)
}

/// What the library writes by itself, which is a pong for each ping.
pub struct Pongs(Outbox);

impl AsyncWrite for Pongs {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, frame: &[u8]) -> Poll<io::Result<usize>> {
        self.0.pong(Bytes::copy_from_slice(frame));
        Poll::Ready(Ok(frame.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

/// A connection's messages, of up to a size.
pub async fn messages<R: AsyncRead + Unpin>(
    input: R,
    outbox: Outbox,
    bytes_max: usize,
) -> WebSocketStream<Join<R, Pongs>> {
    let config = WebSocketConfig::default()
        .max_message_size(Some(bytes_max))
        .max_frame_size(Some(bytes_max))
        .read_buffer_size(4 << 10);
    let io = tokio::io::join(input, Pongs(outbox));
    WebSocketStream::from_raw_socket(io, Role::Server, Some(config)).await
}

/// Why nothing more is written to a socket.
#[derive(Debug, PartialEq, Eq)]
pub enum End {
    Closed,
    /// Its client has stopped reading, or has left trades waiting.
    Behind,
}

/// What writes a socket's mail, unless [`write_now`] has.
#[derive(Clone)]
pub struct Writer(Outbox);

impl Writer {
    /// It writes for as long as the client `may_read`.
    pub async fn new(
        outbox: Outbox,
        output: impl AsyncWrite + Send + 'static,
        may_read: impl Fn() -> bool + Send + 'static,
    ) -> Self {
        let (output, may_read) = (Box::pin(output), Box::new(may_read));
        *outbox.wire().lock().await =
            Some(Wire { output, may_read, unwritten: VecDeque::new(), is_cut: false });
        Self(outbox)
    }

    pub async fn run(self) -> End {
        let (outbox, mut stalls) = (&self.0, Stalls::new(Instant::now()));
        loop {
            outbox.wait_for_mail().await;
            // The rest of a block's answers and events are being worded just now.
            tokio::task::yield_now().await;
            let Some(wire) = &mut *outbox.wire().lock().await else { return End::Closed };
            let is_last = outbox.take(&mut wire.unwritten);
            if !(wire.may_read)() {
                return End::Closed;
            }
            let stalled = match wire.write_all(|| outbox.oldest_trades()).await {
                Ok(_) if is_last => return End::Closed,
                Ok(stalled) => stalled,
                Err(end) => return end,
            };
            if !stalled.is_zero() && outbox.has_states() && stalls.add(stalled, Instant::now()) {
                wire.unwritten.push_back(frames::error(&ApiError::Behind).into());
            }
        }
    }

    pub async fn close(self, end: End) {
        let wire = self.0.wire().lock().await.take();
        if let Some(wire) = wire {
            wire.close(end).await;
        }
    }
}

/// Writes a socket's mail from the calling task. Its [`Writer`] is woken only if that is not the end of it.
pub fn write_now(outbox: &Outbox) {
    let is_written = (outbox.wire().try_lock())
        .is_ok_and(|mut wire| wire.as_mut().is_some_and(|it| it.try_write_all(outbox)));
    if !is_written {
        outbox.wake();
    }
}

/// A socket's writing end.
pub struct Wire {
    output: Pin<Box<dyn AsyncWrite + Send>>,
    may_read: Box<dyn Fn() -> bool + Send>,
    /// What it has taken from the outbox, and not yet written.
    unwritten: VecDeque<Queued>,
    /// Whether a part of the first has been.
    is_cut: bool,
}

impl Wire {
    fn try_write_all(&mut self, outbox: &Outbox) -> bool {
        if !self.unwritten.is_empty() || outbox.take(&mut self.unwritten) || !(self.may_read)() {
            return false;
        }
        loop {
            let is_flush = self.unwritten.is_empty();
            match self.poll_step(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(Ok(())) if is_flush => return true,
                Poll::Ready(Ok(())) => {}
                _ => return false,
            }
        }
    }

    /// Gives the time for which the socket took nothing.
    async fn write_all(
        &mut self,
        later_trades: impl Fn() -> Option<Instant>,
    ) -> std::result::Result<Duration, End> {
        let mut stalled = Duration::ZERO;
        loop {
            let (is_flush, mut full_since) = (self.unwritten.is_empty(), None);
            let step = std::future::poll_fn(|context| {
                let polled = self.poll_step(context);
                full_since = full_since.or_else(|| polled.is_pending().then(Instant::now));
                polled
            });
            timeout(STALL_TIMEOUT, step).await.or(Err(End::Behind))?.or(Err(End::Closed))?;
            if let Some(since) = full_since {
                stalled += since.elapsed();
                let oldest = self.unwritten.iter().find_map(|it| it.trades_at);
                if oldest.or_else(&later_trades).is_some_and(|at| at.elapsed() > BEHIND_MAX) {
                    return Err(End::Behind);
                }
            }
            if is_flush {
                return Ok(stalled);
            }
        }
    }

    /// One write, or the flush that follows the last.
    fn poll_step(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let output = self.output.as_mut();
        if self.unwritten.is_empty() {
            self.unwritten.shrink_to(MESSAGES_KEPT);
            return output.poll_flush(context);
        }
        let next = self.unwritten.iter().take(MESSAGES_PER_WRITE);
        let slices = Vec::from_iter(next.map(|it| IoSlice::new(&it.frames)));
        let mut count = std::task::ready!(output.poll_write_vectored(context, &slices))?;
        if count == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        while let Some(whole) = self.unwritten.pop_front_if(|it| it.frames.len() <= count) {
            count -= whole.frames.len();
        }
        self.is_cut = count > 0;
        if let Some(first) = self.unwritten.front_mut() {
            first.frames = first.frames.slice(count..);
        }
        Poll::Ready(Ok(()))
    }

    /// Closes the socket. A client that has fallen behind learns why, if it soon reads on.
    async fn close(mut self, end: End) {
        self.unwritten.truncate(self.is_cut.into());
        let why = ApiError::Behind.to_string();
        let last_words = match end {
            End::Closed => vec![frames::close(CloseCode::Normal, "")],
            End::Behind => vec![frames::error(&why), frames::close(CloseCode::Policy, &why)],
        };
        self.unwritten.extend(last_words.into_iter().map(Queued::from));
        let farewell = async {
            _ = self.write_all(|| None).await;
            self.output.shutdown().await
        };
        _ = timeout(STALL_TIMEOUT, farewell).await;
    }
}
