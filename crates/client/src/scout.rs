//! Finds out whether a gateway serves, before a client gives up a good connection for it.

use crate::{Notice, Session};
use kestrel_types::BlockId;
use kestrel_types::client_wire::ToGateway;
use std::time::Duration;

/// It has a connection of its own. It waits for a block to close that is no older than what
/// its client has seen, and then asks whether there is a leader.
///
/// So the client moves just after a close, when its last answers are in and its next have time.
#[derive(Debug)]
pub struct Scout {
    /// Its output is to be written to the connection.
    pub session: Session,
    seen: BlockId,
    /// The time within which the gateway must reach its leader, until it has said that it does.
    leader_within: Option<Duration>,
    serves: Option<bool>,
}

impl Scout {
    /// A gateway that takes longer is not worth moving to.
    pub const PATIENCE: Duration = Duration::from_secs(1);

    /// A scout for that client.
    pub fn new<T>(client: &Session<T>) -> Self {
        Self::of(client, Session::guest(), None)
    }

    /// One for a client with a lease. It logs on with the client's key, which takes a read, as the
    /// move itself will. The renewal that follows must get to the leader, so it asks how far that is.
    pub(crate) fn for_lease<T>(client: &Session<T>, leader_within: Duration) -> Self {
        Self::of(client, client.twin(), Some(leader_within))
    }

    fn of<T>(client: &Session<T>, mut session: Session, leader_within: Option<Duration>) -> Self {
        session.watch_blocks(true);
        Self { session, seen: client.seen(), leader_within, serves: None }
    }

    /// Takes bytes from the connection, and says whether the gateway serves once that is known.
    pub fn receive(&mut self, bytes: &[u8]) -> Option<bool> {
        let (mut is_level, mut is_far) = (false, false);
        let result = self.session.receive(bytes, |notice| match notice {
            Notice::Closed(head) => is_level |= head.id >= self.seen,
            Notice::Pong { serving } => self.serves = Some(serving),
            Notice::Status { status, .. } if let Some(within) = self.leader_within.take() => {
                is_far = status.leader.is_none()
                    || Duration::from_millis(status.leader_round_trip_ms) > within;
            }
            _ => {}
        });
        if is_level {
            self.session.send(&ToGateway::Ping);
            if self.leader_within.is_some() {
                self.session.send(&ToGateway::Status { id: 0 });
            }
        }
        match result.is_err() || is_far {
            true => Some(false),
            false => self.serves.filter(|_| self.leader_within.is_none()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::{client_wire::*, *};

    fn say(message: FromGateway) -> Vec<u8> {
        let mut bytes = Vec::new();
        frame::put(&message, &mut bytes);
        bytes
    }

    #[test]
    fn a_gateway_is_asked_only_once_it_is_level_and_must_have_a_leader() {
        let closed = |number| {
            let mut head = BlockHead::default();
            head.id.number = BlockNumber(number);
            say(FromGateway::Closed(head))
        };
        let mut client = Session::<()>::guest();
        client.receive(&closed(7), drop).unwrap();
        for serving in [false, true] {
            let mut scout = Scout::new(&client);
            assert_eq!(scout.receive(&say(FromGateway::Welcome(None))), None);
            scout.session.wrote(scout.session.output().len());
            for (number, asks) in [(6, false), (7, true)] {
                assert_eq!(scout.receive(&closed(number)), None);
                assert_eq!(!scout.session.output().is_empty(), asks);
            }
            assert_eq!(scout.receive(&say(FromGateway::Pong { serving })), Some(serving));
        }
    }

    #[test]
    fn a_home_that_is_far_from_its_leader_will_not_do_for_a_lease() {
        for (leader_round_trip_ms, will_do) in [(500, true), (501, false)] {
            let mut scout = Scout::for_lease(&Session::<()>::guest(), Duration::from_millis(500));
            let closed = FromGateway::Closed(BlockHead::default());
            for message in [FromGateway::Welcome(None), closed, FromGateway::Pong { serving: true }]
            {
                assert_eq!(scout.receive(&say(message)), None);
            }
            let status =
                ClusterStatus { leader: Some(NodeId(1)), leader_round_trip_ms, ..<_>::default() };
            assert_eq!(scout.receive(&say(FromGateway::Status { id: 0, status })), Some(will_do));
        }
    }
}
