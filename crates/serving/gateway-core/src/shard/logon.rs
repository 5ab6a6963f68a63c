//! Who a connection is.

use super::{ConnId, Shard, connection::*, reads::Purpose, streams::Position};
use crate::Leadership;
use ed25519_dalek::{Signature, VerifyingKey};
use kestrel_types::{client_wire::*, *};
use std::time::Duration;

const LOGON_TIMEOUT: Duration = Duration::from_secs(15);

impl Shard {
    pub(super) fn log_on(
        &mut self,
        conn: ConnId,
        challenge: &[u8; 32],
        credentials: Option<Credentials>,
    ) -> Result<(), Goodbye> {
        let Some(credentials) = credentials else {
            self.connections.all[conn].phase = Phase::Guest;
            self.connections.send(conn, &FromGateway::Welcome(None));
            return Ok(());
        };
        if self.route.leadership == Leadership::NoMajority {
            return Err(Goodbye::NoMajority);
        }
        let Credentials { account, key, session, signature: [r, s], .. } = credentials;
        let text = logon_text(challenge, account, session);
        VerifyingKey::from_bytes(&key)
            .and_then(|key| key.verify_strict(&text, &Signature::from_components(r, s)))
            .map_err(|_| Goodbye::BadSignature)?;
        self.look_up_key(conn, credentials);
        Ok(())
    }

    /// Takes a connection from within the process, for a key whose secret the caller has seen. It is
    /// welcomed if the key is live, and ends when the key is revoked.
    pub fn connect_as(&mut self, now: Duration, account: AccountId, key: [u8; 32]) -> ConnId {
        let conn = self.connect_proved(now, (account, key), SessionId(0), Updates::AnswersOnly);
        self.connections.all[conn].owning.get_or_insert_default().may_read_any = true;
        conn
    }

    /// Takes a connection whose client has proved its key in another protocol. From its welcome on, it is
    /// like any native client's.
    pub fn connect_proved(
        &mut self,
        now: Duration,
        (account, key): (AccountId, [u8; 32]),
        session: SessionId,
        updates: Updates,
    ) -> ConnId {
        let (conn, signature) = (self.open_connection(Phase::Guest), [[0; 32]; 2]);
        self.greeted.push_back((now, conn));
        self.look_up_key(conn, Credentials { account, key, session, signature, updates });
        conn
    }

    /// The next of those that has ended. [`Shard::next_dirty`] names it too, but perhaps after others.
    pub fn next_ended_watch(&mut self) -> Option<ConnId> {
        self.ended_watches.pop_first()
    }

    fn look_up_key(&mut self, conn: ConnId, credentials: Credentials) {
        let Credentials { account, key, session, .. } = credentials;
        let proving = Proving { credentials, revoked: Vec::new() };
        self.connections.all[conn].phase = Phase::Proving(Box::new(proving));
        // The look-up covers the open block, and the feed everything after: no revocation is missed.
        self.join(conn, Stream::Account(account), Position::Aside);
        self.read(conn, Purpose::Key { account, key, session });
    }

    /// Takes what a logon's look-up says of the session and its customer, and leaves what it says of the key.
    pub(super) fn note_logon(&mut self, conn: ConnId, reply: Reply) -> Reply {
        let (key, lease, customer) = match reply {
            Reply::Logon { key, has_lease, customer } => (key, has_lease.then_some(0), customer),
            Reply::LeasedLogon { key, renewed_by, customer } => (key, Some(renewed_by), customer),
            other => return other,
        };
        let connection = &mut self.connections.all[conn];
        (connection.has_lease, connection.renewed_by) = (lease.is_some(), lease.unwrap_or(0));
        self.note_customer(key.account, customer);
        Reply::Key(key)
    }

    pub(super) fn key_found(&mut self, conn: ConnId, result: QueryResult) -> Result<(), Goodbye> {
        let floor = self.floor();
        // It may have ended while it waited for its welcome.
        let Some(connection) = self.connections.all.get_mut(conn) else { return Ok(()) };
        let Phase::Proving(proving) = &connection.phase else { return Ok(()) };
        let Ok((head, Reply::Key(key))) = result else { return Err(Goodbye::UnknownKey) };
        if proving.revoked.contains(&key.id) {
            return Err(Goodbye::Revoked);
        }
        let Credentials { account, session, updates, .. } = proving.credentials;
        let cursor = match updates {
            _ if !key.role.reads(account, account) => None,
            Updates::AnswersOnly => None,
            Updates::FromNow => Some(key.last_update),
            Updates::After(seq) if seq <= key.last_update => Some(seq),
            Updates::After(seq) if seq.0 == floor => Some(seq),
            Updates::After(seq) if seq.0 < floor => {
                return Err(Goodbye::CannotResume(QueryError::Abandoned));
            }
            Updates::After(_) => return Err(Goodbye::CannotResume(QueryError::BeyondEnd)),
        };
        connection.phase = Phase::Keyed(Caller { account, key: key.id, role: key.role, session });
        self.stats.counters.logons += 1;
        // The marker tells the client how far on its cursor is.
        self.connections
            .send_in(conn, head, |out| frame::put(&FromGateway::Welcome(Some(key)), out));
        if let Some(cursor) = cursor {
            self.start_at(conn, Stream::Account(account), cursor.0, cursor < key.last_update);
        }
        Ok(())
    }

    /// Whether a connection has yet to send its logon.
    pub fn awaits_logon(&self, conn: ConnId) -> bool {
        self.connections.all.get(conn).is_some_and(|it| matches!(it.phase, Phase::Greeted(_)))
    }

    pub(super) fn expire_logons(&mut self) {
        let now = self.now;
        while let Some((_, conn)) = self.greeted.pop_front_if(|(at, _)| now > *at + LOGON_TIMEOUT) {
            let phase = self.connections.all.get(conn).map(|connection| &connection.phase);
            if let Some(Phase::Greeted(_) | Phase::Proving(_)) = phase {
                self.shut(conn, Goodbye::LogonTimeout);
            }
        }
    }
}
