//! Finds out whether a gateway serves, before a client gives up a good connection for it.

use crate::{Notice, Session};
use kestrel_types::{BlockId, client_wire::ToGateway};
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
}

impl Scout {
    /// A gateway that takes longer is not worth moving to.
    pub const PATIENCE: Duration = Duration::from_secs(1);

    /// A scout for that client.
    pub fn new<T>(client: &Session<T>) -> Self {
        Self::of(client, Session::guest())
    }

    /// One that logs on with the client's key, which takes a read, as the move itself will.
    pub(crate) fn with_key<T>(client: &Session<T>) -> Self {
        Self::of(client, client.twin())
    }

    fn of<T>(client: &Session<T>, mut session: Session) -> Self {
        session.fall_back_to(client.protocol());
        session.watch_blocks(true);
        Self { session, seen: client.seen() }
    }

    /// Takes bytes from the connection, and says whether the gateway serves once that is known.
    pub fn receive(&mut self, bytes: &[u8]) -> Option<bool> {
        let (mut is_level, mut serves) = (false, None);
        let result = self.session.receive(bytes, |notice| match notice {
            Notice::Closed(head) => is_level |= head.id >= self.seen,
            Notice::Pong { serving } => serves = Some(serving),
            _ => {}
        });
        if is_level {
            self.session.send(&ToGateway::Ping);
        }
        result.map_or(Some(false), |()| serves)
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
}
