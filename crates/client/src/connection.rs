//! Moves bytes between a [`Session`] and one gateway, and pings that gateway.

use crate::gateways::{CLOSED, Reached, SILENT, Socket};
use crate::{Notice, Pulse, Session, SessionError};
use kestrel_types::client_wire::*;
use std::{collections::VecDeque, io, pin::Pin, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::{Instant, sleep_until};

const PING_EVERY: Duration = Duration::from_millis(500);
/// Pings that a connection may leave in silence. Counted, not timed, so that a caller who stops
/// polling for a while does not blame the gateway.
const SILENT_PINGS_MAX: u32 = 6;
const READ_BYTES: usize = 32 << 10;

/// Why a connection was given up.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Session(#[from] SessionError),
}

pub(crate) struct Connection {
    pub reached: Reached,
    reader: ReadHalf<Box<dyn Socket>>,
    writer: WriteHalf<Box<dyn Socket>>,
    buffer: Vec<u8>,
    unflushed: bool,
    /// Set once a write fails. Reading goes on, since the gateway's last words may say why.
    is_mute: bool,
    ping_at: Instant,
    silent_pings: u32,
    /// Tells whether the home gateway serves.
    pub scout: Option<Pin<Box<dyn Future<Output = bool> + Send + Sync>>>,
}

impl Connection {
    pub fn new(socket: Box<dyn Socket>, reached: Reached) -> Self {
        let (reader, writer) = tokio::io::split(socket);
        let (buffer, ping_at) = (Vec::with_capacity(READ_BYTES), Instant::now() + PING_EVERY);
        Self {
            reached,
            reader,
            writer,
            buffer,
            unflushed: false,
            is_mute: false,
            ping_at,
            silent_pings: 0,
            scout: None,
        }
    }

    /// Makes one step, and says whether a scout has just found the home gateway serving.
    pub async fn exchange<T>(
        &mut self,
        session: &mut Session<T>,
        notices: &mut VecDeque<Notice<T>>,
        pulse: &mut Pulse,
    ) -> Result<bool, Failure> {
        self.buffer.clear();
        if session.is_ready() && session.unanswered().len() > 0 {
            pulse.expect(Instant::now().into_std());
        }
        let ping_at = pulse.ping_at().map_or(self.ping_at, |at| self.ping_at.min(at.into()));
        let (output, writer) = (session.output(), &mut self.writer);
        let write = async {
            if output.is_empty() {
                writer.flush().await.map(|()| 0)
            } else {
                writer.write(output).await
            }
        };
        let scout = self.scout.as_mut();
        tokio::select! {
            Some(serves) = async { Some(scout?.await) } => {
                self.scout = None;
                return Ok(serves);
            }
            count = self.reader.read_buf(&mut self.buffer) => {
                if count? == 0 {
                    return Err(io::Error::other(CLOSED).into());
                }
                self.silent_pings = 0;
                pulse.heard(Instant::now().into_std());
                let mut serving = true;
                session.receive(&self.buffer, |notice| match notice {
                    Notice::Pong { serving: says } => serving = says,
                    notice => notices.push_back(notice),
                })?;
                if !serving {
                    return Err(SessionError::Bye(Goodbye::NoMajority).into());
                }
            }
            count = write, if !self.is_mute && (!output.is_empty() || self.unflushed) => {
                self.is_mute = count.is_err();
                let count = count.unwrap_or(0);
                self.unflushed = count > 0;
                session.wrote(count);
            }
            () = sleep_until(ping_at) => {
                self.silent_pings += u32::from(ping_at == self.ping_at);
                if self.silent_pings > SILENT_PINGS_MAX {
                    return Err(io::Error::other(SILENT).into());
                }
                self.ping_at = Instant::now() + PING_EVERY;
                if session.is_ready() {
                    session.send(&ToGateway::Ping);
                    pulse.pinged(Instant::now().into_std());
                }
            }
        }
        Ok(false)
    }
}
