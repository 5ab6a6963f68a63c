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

    /// Submits a request whose answer nobody wants.
    fn tell(&self, id: (KeyInfo, SessionId, u64), op: Op);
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

    fn tell(&self, (key, session, seq): (KeyInfo, SessionId, u64), op: Op) {
        // The gateway gives up a request that is not awaited. A runtime that has gone leaves the lease to lapse.
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(Handle::submit(self, key, session, seq, None, [op].into()));
        }
    }
}
