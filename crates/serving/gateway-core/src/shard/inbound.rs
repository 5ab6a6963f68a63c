//! Turns a client's bytes into messages, and sends each where it belongs.

use super::{ConnId, Shard, connection::Phase, requests::Incoming, rollback::Dated};
use crate::{Full, Leadership, ToUplink};
use kestrel_types::{client_wire::*, codec::*};

impl Shard {
    /// Handles the whole frames at the start of `bytes`.
    pub(super) fn consume(&mut self, conn: ConnId, bytes: &mut &[u8]) -> Result<(), Goodbye> {
        loop {
            let is_known = self.connections.all[conn].is_known();
            let bytes_max = if is_known { CLIENT_FRAME_BYTES_MAX } else { GUEST_FRAME_BYTES_MAX };
            let Some(body) = take_frame(bytes, bytes_max).map_err(malformed)? else {
                return Ok(());
            };
            match &self.connections.all[conn].phase {
                Phase::Greeted(challenge) => self.first_message(conn, **challenge, body)?,
                Phase::Guest | Phase::Keyed(_) => self.message(conn, body)?,
                Phase::Proving(_) | Phase::Closing => return Err(Goodbye::OutOfTurn),
            }
        }
    }

    /// Keeps the start of a frame. Beyond what a guest may send, that comes out of its sender's share.
    pub(super) fn keep_input(&mut self, conn: ConnId, input: PartialFrame) {
        let connection = &mut self.connections.all[conn];
        let excess = input.bytes().saturating_sub(2 * GUEST_FRAME_BYTES_MAX);
        connection.input_room = None;
        if excess > 0 {
            match self.inputs.take_many(self.senders.group_of(connection).into(), excess) {
                Ok(room) => connection.input_room = Some(room.into()),
                Err(Full) => return self.shut(conn, Goodbye::Overloaded),
            }
        }
        connection.input = input;
    }

    fn first_message(
        &mut self,
        conn: ConnId,
        challenge: [u8; 32],
        body: &[u8],
    ) -> Result<(), Goodbye> {
        // Another version's logon may go on in any way after its version.
        if let Ok(((0, version), _)) = decode_prefix::<(u8, u16)>(body)
            && !(CLIENT_PROTOCOL_OLDEST..=CLIENT_PROTOCOL_NEWEST).contains(&version)
        {
            return Err(Goodbye::Version(CLIENT_PROTOCOL_NEWEST));
        }
        match decode(body).map_err(malformed)? {
            ToGateway::Logon { seen, credentials, seen_at, .. } => {
                let connection = &mut self.connections.all[conn];
                connection.seen = seen;
                connection.knew_no_block = seen == Default::default();
                self.check_history(conn)?;
                seen_at.map_or(Ok(()), |time| self.check_seen(conn, Dated(seen, time)))?;
                self.log_on(conn, &challenge, credentials.map(|it| *it))
            }
            ToGateway::History(history) => {
                self.connections.all[conn].history = history;
                Ok(())
            }
            _ => Err(Goodbye::OutOfTurn),
        }
    }

    pub(super) fn serve_read(&mut self, conn: ConnId, read: ToGateway) {
        match read {
            ToGateway::Query { id, at_least, query } => {
                if let Err(why) = self.client_query(conn, id, at_least, query) {
                    let result = Box::new(Err(why));
                    self.connections.send(conn, &FromGateway::Reply { id, result });
                }
            }
            ToGateway::Subscribe { stream, after } => self.subscribe(conn, stream, after),
            ToGateway::Unsubscribe(stream) => self.unsubscribe(conn, stream),
            _ => unreachable!("it is no read"),
        }
    }

    fn message(&mut self, conn: ConnId, body: &[u8]) -> Result<(), Goodbye> {
        if self.refuse_unread(conn, body) {
            return Ok(());
        }
        match decode(body).map_err(malformed)? {
            ToGateway::Logon { .. } | ToGateway::History(_) => return Err(Goodbye::OutOfTurn),
            ToGateway::Request { seq, resend, ops, .. } => {
                let (_, body) = decode_prefix::<(u32, u64, bool)>(body).map_err(malformed)?;
                return self.request(conn, Incoming { seq, resend, ops: &ops, body });
            }
            read @ (ToGateway::Query { .. }
            | ToGateway::Subscribe { .. }
            | ToGateway::Unsubscribe(_)) => {
                if let Some(read) = self.wait_unless_decided(conn, read) {
                    self.serve_read(conn, read);
                }
            }
            ToGateway::Watch { watch, on } => self.set_watch(conn, watch, on),
            ToGateway::WatchBlocks(true) => _ = self.block_watchers.insert(conn),
            ToGateway::WatchBlocks(false) => _ = self.block_watchers.remove(&conn),
            ToGateway::Control { id, node, control } => {
                let why = if !self.connections.all[conn].is_operator() {
                    "that needs the operator's key"
                } else if self.ask(conn, id, |token| ToUplink::Control { token, node, control }) {
                    return Ok(());
                } else {
                    "too many questions are waiting; try again"
                };
                self.connections
                    .send(conn, &FromGateway::Controlled { id, result: Err(why.into()) });
            }
            ToGateway::Status { id } => {
                if !self.ask(conn, id, |token| ToUplink::Status { token }) {
                    return Err(Goodbye::Overloaded);
                }
            }
            ToGateway::Ping => {
                let serving =
                    self.route.leadership != Leadership::NoMajority && !self.route.is_stalled;
                self.connections.send(conn, &FromGateway::Pong { serving });
            }
        }
        Ok(())
    }
}

fn malformed(error: impl ToString) -> Goodbye {
    Goodbye::Malformed(error.to_string())
}
