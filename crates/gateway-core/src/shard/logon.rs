//! Who a connection is, and what it may read.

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
        let proving = Proving { credentials, revoked: Vec::new() };
        self.connections.all[conn].phase = Phase::Proving(Box::new(proving));
        // The look-up covers the open block, and the feed everything after: no revocation is missed.
        self.join(conn, Stream::Account(account), Position::Aside);
        self.read(conn, Purpose::Key { account, key });
        Ok(())
    }

    pub(super) fn key_found(&mut self, conn: ConnId, result: QueryResult) -> Result<(), Goodbye> {
        let connection = &mut self.connections.all[conn];
        let Phase::Proving(proving) = &connection.phase else { return Ok(()) };
        let Ok((head, Reply::Key(key))) = result else { return Err(Goodbye::UnknownKey) };
        if proving.revoked.contains(&key.id) {
            return Err(Goodbye::Revoked);
        }
        let Credentials { account, session, updates, .. } = proving.credentials;
        let cursor = match updates {
            Updates::AnswersOnly => None,
            Updates::FromNow => Some(key.last_update),
            Updates::After(seq) if seq <= key.last_update => Some(seq),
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

impl Connection {
    pub(super) fn is_known(&self) -> bool {
        self.trusted || self.caller().is_some()
    }

    pub(super) fn is_operator(&self) -> bool {
        self.trusted || self.caller().is_some_and(|caller| caller.role == Role::Operator)
    }

    fn may_read(&self, account: AccountId) -> bool {
        self.is_operator() || self.caller().is_some_and(|caller| caller.account == account)
    }

    pub(super) fn may_follow(&self, stream: Stream) -> bool {
        match stream {
            Stream::Account(account) => self.may_read(account),
            Stream::Trades(_) | Stream::Book(_) => true,
        }
    }

    pub(super) fn may_ask(&self, query: &Query) -> bool {
        match query {
            Query::Markets
            | Query::Book { .. }
            | Query::Venue
            | Query::Rules
            | Query::Marks
            | Query::Depth { .. }
            | Query::Contexts
            | Query::Program(_)
            | Query::Storage { .. }
            | Query::QueuePlace(_) => true,
            // Any program can read these, so any holder of a key could anyway.
            Query::Account(_) => self.is_known(),
            Query::Keys(account)
            | Query::Key { account: Some(account), .. }
            | Query::Orders { account, .. }
            | Query::Order { account, .. }
            | Query::Activity { account, .. }
            | Query::Stories { account, .. }
            | Query::Movement { sender: account, .. }
            | Query::DryRun { sender: account, .. }
            | Query::FirstAnswer(NotRun { account, .. }) => self.may_read(*account),
            Query::Key { account: None, .. } => self.is_operator(),
            Query::StreamEnd(stream)
            | Query::CursorBefore { stream, .. }
            | Query::History { stream, .. } => self.may_follow(*stream),
        }
    }
}
