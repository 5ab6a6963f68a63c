//! An owner's reads of its programs.
//!
//! A connection's first read of another account waits while the shard asks whether that is its program. The
//! look-up covers the open block, and the owner's own stream tells of every later hand-over, which ends the
//! connection. So a former owner hears nothing of the block in which it lost the right, or of a later one.

use super::{ConnId, Shard, connection::Connection, reads::Purpose, rights::secret_of};
use kestrel_types::{client_wire::*, *};
use std::collections::BTreeSet;

/// What a connection reads as an owner.
#[derive(Debug, Default)]
pub(super) struct Owning {
    programs: BTreeSet<AccountId>,
    /// The queries and subscriptions that wait for a look-up.
    waiting: Vec<(AccountId, ToGateway)>,
    /// Set where the gateway's own process decides which programs a key may read.
    pub may_read_any: bool,
}

/// The account whose owner may ask it. A program is told its users' secrets, so nobody may ask in its name.
pub(super) fn owners_secret_of(query: &Query) -> Option<AccountId> {
    let is_in_its_name = matches!(
        query,
        Query::DryRun { .. }
            | Query::TradersDryRun { .. }
            | Query::Trace { .. }
            | Query::ShownAccount { .. }
    );
    secret_of(query).filter(|_| !is_in_its_name)
}

impl Connection {
    pub(super) fn owns(&self, account: AccountId) -> bool {
        self.owning.as_ref().is_some_and(|it| it.programs.contains(&account))
    }

    /// Whether it has read a program as its owner, or may be about to.
    pub(super) fn relies_on_owning(&self, program: AccountId) -> bool {
        let relies = |it: &Owning| it.may_read_any || it.waiting.iter().any(|it| it.0 == program);
        self.owns(program) || self.owning.as_deref().is_some_and(relies)
    }

    /// The account that a message reads, if only owning that could allow it.
    fn must_own(&self, message: &ToGateway) -> Option<AccountId> {
        let account = match message {
            ToGateway::Query { query, .. } if !matches!(**query, Query::Account(_)) => {
                owners_secret_of(query)?
            }
            ToGateway::Subscribe { stream: Stream::Account(account), .. } => *account,
            _ => return None,
        };
        let may_own = self.may_read(self.caller()?.account) && account != AccountId::VENUE;
        (may_own && !self.may_read(account) && !self.owns(account)).then_some(account)
    }
}

impl Shard {
    /// Keeps a message that needs a look-up, or else gives it back.
    pub(super) fn wait_unless_decided(
        &mut self,
        conn: ConnId,
        message: ToGateway,
    ) -> Option<ToGateway> {
        let connection = &mut self.connections.all[conn];
        if let (ToGateway::Unsubscribe(ended), Some(owning)) = (&message, &mut connection.owning) {
            owning.waiting.retain(
                |it| !matches!(it.1, ToGateway::Subscribe { stream, .. } if stream == *ended),
            );
        }
        let Some(program) = connection.must_own(&message).filter(|_| self.route.rules.has_owners())
        else {
            return Some(message);
        };
        let waiting = &mut connection.owning.get_or_insert_default().waiting;
        if waiting.len() >= QUERIES_MAX || self.reads.is_crowded() {
            self.refuse_read(conn, &message, QueryError::Busy.into());
        } else {
            let is_asked = waiting.iter().any(|it| it.0 == program);
            waiting.push((program, message));
            if !is_asked {
                self.read(conn, Purpose::Owner(program));
            }
        }
        None
    }

    fn refuse_read(&mut self, conn: ConnId, message: &ToGateway, why: ReadError) {
        let refusal = match *message {
            ToGateway::Query { id, .. } => FromGateway::Reply { id, result: Err(why).into() },
            ToGateway::Subscribe { stream, .. } => FromGateway::Ended { stream, why },
            _ => unreachable!("only reads wait"),
        };
        self.connections.send(conn, &refusal);
    }

    pub(super) fn owner_found(&mut self, conn: ConnId, program: AccountId, result: QueryResult) {
        let connection = &mut self.connections.all[conn];
        let caller = connection.caller().map(|it| it.account);
        let owns = matches!(result, Ok((_, Reply::Ownership(it))) if it.reader == caller);
        let owning = connection.owning.get_or_insert_default();
        owning.programs.extend(owns.then_some(program));
        for (_, message) in Vec::from_iter(owning.waiting.extract_if(.., |it| it.0 == program)) {
            match owns {
                true => self.serve_read(conn, message),
                false => self.refuse_read(conn, &message, ReadError::NotPermitted),
            }
        }
    }
}
