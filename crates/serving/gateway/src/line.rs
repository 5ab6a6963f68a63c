//! A native session without a socket, for a [`Codec`](crate::Codec) that translates another protocol.

use crate::locals::{LocalInput, Output};
use crate::{Handle, pipe::Pipe};
use kestrel_gateway_core::ConnId;
use kestrel_types::{client_wire::*, *};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

/// A block may bring several writes before the codec has its turn.
const WRITES_QUEUED: usize = 4;

/// Whom a [`Line`] acts for.
#[derive(Clone, Copy, Debug)]
pub struct LineLogon {
    /// The account.
    pub account: AccountId,
    /// One of its Ed25519 keys, which the caller has authenticated.
    pub key: [u8; 32],
    /// The session of its requests.
    pub session: SessionId,
    /// Which of the account's updates it follows.
    pub updates: Updates,
}

/// It has a native client's rights, limits and lease, and dropping it is that client's disconnect.
pub struct Line {
    handle: Handle,
    conn: Arc<OnceLock<ConnId>>,
    pipe: Pipe,
}

impl Handle {
    /// Opens a line, whose first message is its welcome.
    pub fn open_line(&self, logon: LineLogon) -> Line {
        let ((inlet, pipe), conn) = (Pipe::with_room(WRITES_QUEUED), Arc::<OnceLock<_>>::default());
        self.send(LocalInput::Line { logon, output: Output::Stream(inlet), conn: conn.clone() });
        Line { handle: self.clone(), conn, pipe }
    }

    /// Ends the lease of a session that has got no line, as dropping one would. It waits through any outage.
    pub fn say_farewell(&self, last_request: (KeyInfo, SessionId, u64)) {
        self.send(LocalInput::Farewell(last_request));
    }
}

impl Line {
    /// Sends framed messages. It must have been welcomed.
    pub fn send(&self, frames: Vec<u8>) {
        let conn = *self.conn.get().expect("it has been welcomed");
        self.handle.send(LocalInput::Frames(conn, frames));
    }

    /// Ends its lease as dropping it would, while its requests still run.
    pub fn end_lease(&self) {
        self.handle.send(LocalInput::EndLease(*self.conn.get().expect("it has been welcomed")));
    }

    /// The next message, and the block that the last item was of. A goodbye is final.
    pub fn poll_next(
        &mut self,
        cx: &mut Context,
    ) -> Poll<Result<(BlockHead, FromGateway), Goodbye>> {
        self.pipe.poll_next(cx).map_ok(|message| (self.pipe.marker(), message))
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.handle.send(LocalInput::Close(self.conn.clone()));
    }
}
