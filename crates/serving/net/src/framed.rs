//! Framed messages over asynchronous streams.

use crate::renewal::{NOTICE, Renewal, Showing};
use bytes::{Buf, Bytes, BytesMut};
use kestrel_types::{LinkMessage, LinkVersion, frame};
use std::{future, io, pin::Pin, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const READ_BYTES_MIN: usize = 16 << 10;

/// Ends, with the reason, once the other end of a link is no longer to be believed.
pub(crate) type Lapse = Pin<Box<dyn Future<Output = String> + Send + Sync>>;

/// Reads frames. Its methods may be cancelled without losing bytes.
pub struct FrameReader<R> {
    stream: R,
    buffer: BytesMut,
    pub(crate) lapse: Lapse,
    pub(crate) renewal: Renewal,
    /// The longest frame that it accepts.
    pub bytes_max: usize,
    /// How long a read waits for any byte, before it fails with [`io::ErrorKind::TimedOut`].
    pub silence_max: Option<Duration>,
    /// Called whenever bytes have arrived that do not complete their frame.
    pub on_part: Option<Box<dyn FnMut() + Send + Sync>>,
    /// The version in which messages arrive.
    pub version: LinkVersion,
    /// Where the replica that dialled says that it listens.
    pub caller_address: Option<crate::Address>,
    /// Whether the caller only [visits](crate::Linker::visit).
    pub is_visit: bool,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    /// Reads frames of at most `bytes_max` from `stream`.
    pub fn new(stream: R, bytes_max: usize, version: LinkVersion) -> Self {
        let (lapse, renewal) = (Box::pin(future::pending()), Renewal::default());
        let (buffer, silence_max, on_part, caller_address, is_visit) = Default::default();
        Self {
            stream,
            buffer,
            lapse,
            renewal,
            bytes_max,
            silence_max,
            on_part,
            version,
            caller_address,
            is_visit,
        }
    }

    /// What tells when to replace the link. It can be taken once.
    pub fn take_renewal(&mut self) -> Renewal {
        Renewal { own: self.renewal.own.take(), notice: self.renewal.notice.clone() }
    }

    /// The next frame's body. The end of the stream is an error. So is the end of the other end's
    /// rights, of the kind [`io::ErrorKind::PermissionDenied`].
    pub async fn next_frame(&mut self) -> io::Result<Bytes> {
        loop {
            let body = frame::first(&self.buffer, self.bytes_max).map_err(invalid)?;
            if let Some(length) = body.map(<[u8]>::len) {
                self.buffer.advance(frame::HEADER_BYTES);
                let body = self.buffer.split_to(length).freeze();
                if body != NOTICE {
                    return Ok(body);
                }
                self.renewal.notice.notify_one();
                continue;
            }
            if let Some(on_part) = self.on_part.as_mut().filter(|_| !self.buffer.is_empty()) {
                on_part();
            }
            self.buffer.reserve(READ_BYTES_MIN);
            let count = tokio::select! {
                biased;
                why = &mut self.lapse => {
                    self.lapse = Box::pin(future::ready(why.clone()));
                    return Err(crate::hello::refused(why));
                }
                count = self.stream.read_buf(&mut self.buffer) => count?,
                () = pass(self.silence_max) => return Err(io::ErrorKind::TimedOut.into()),
            };
            if count == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }

    /// The next message.
    pub async fn receive<T: LinkMessage>(&mut self) -> io::Result<T> {
        T::decode(self.version, &self.next_frame().await?).map_err(invalid)
    }
}

/// Ends after this time, or never.
async fn pass(time: Option<Duration>) {
    match time {
        Some(time) => tokio::time::sleep(time).await,
        None => future::pending().await,
    }
}

/// Writes frames, gathering them until a flush.
pub struct FrameWriter<W> {
    stream: W,
    buffer: Vec<u8>,
    /// Set at the end that was dialled, until it has told of a new certificate.
    pub(crate) showing: Option<Showing>,
    /// The version in which messages leave.
    pub version: LinkVersion,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    /// Writes frames to `stream`.
    pub fn new(stream: W, version: LinkVersion) -> Self {
        Self { stream, buffer: Vec::new(), showing: None, version }
    }

    /// Adds a message to the next flush.
    pub fn queue<T: LinkMessage>(&mut self, message: &T) {
        frame::put_with(&mut self.buffer, |out| message.encode(self.version, out));
    }

    /// Adds bytes that are already framed to the next flush.
    pub fn queue_framed(&mut self, frames: &[u8]) {
        self.buffer.extend_from_slice(frames);
    }

    /// The bytes that wait for a flush.
    pub fn queued_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Writes all that is queued. If this is cancelled, the stream is no longer usable.
    pub async fn flush(&mut self) -> io::Result<()> {
        if self.showing.take_if(Showing::has_new_certificate).is_some() {
            frame::put_with(&mut self.buffer, |out| out.extend_from_slice(NOTICE));
        }
        self.stream.write_all(&self.buffer).await?;
        self.buffer.clear();
        self.stream.flush().await
    }

    /// Queues a message and flushes.
    pub async fn send<T: LinkMessage>(&mut self, message: &T) -> io::Result<()> {
        self.queue(message);
        self.flush().await
    }
}

pub(crate) fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
