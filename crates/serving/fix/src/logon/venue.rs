//! What a logon needs of its gateway.

use kestrel_client::{Ack, ClientError};
use kestrel_gateway::Handle;
use kestrel_types::*;

pub trait Venue: Sync {
    fn query(&self, at_least: BlockId, query: Query) -> impl Future<Output = QueryResult> + Send;

    fn submit(
        &self,
        id: (KeyInfo, SessionId, u64),
        ops: &[Op],
    ) -> impl Future<Output = Result<Ack, ClientError>> + Send;

    /// Ends a session's lease, unless a later request than this has renewed it.
    fn say_farewell(&self, last: (KeyInfo, SessionId, u64));

    fn rules(&self) -> Rules;
}

impl Venue for Handle {
    fn query(&self, at_least: BlockId, query: Query) -> impl Future<Output = QueryResult> + Send {
        Handle::query(self, at_least, query)
    }

    fn submit(
        &self,
        (key, session, seq): (KeyInfo, SessionId, u64),
        ops: &[Op],
    ) -> impl Future<Output = Result<Ack, ClientError>> + Send {
        Handle::submit(self, key, session, seq, None, ops.into())
    }

    fn say_farewell(&self, last: (KeyInfo, SessionId, u64)) {
        Handle::say_farewell(self, last);
    }

    fn rules(&self) -> Rules {
        Handle::rules(self)
    }
}
