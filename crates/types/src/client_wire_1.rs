//! What a client of protocol version 1 is sent in place of what it could not decode.

use crate::{client_wire::*, node_wire::*};

impl FromGateway {
    /// A message of version 2, with nothing in it that is newer than version 1.
    pub(crate) fn for_version_1(mut self) -> Self {
        match &mut self {
            Self::Bye(why @ Goodbye::Stopping) => *why = Goodbye::FeedLost,
            Self::Status3 { id, status } => {
                let status = ClusterStatus::from(status.clone()).into();
                return Self::Status1 { id: *id, status };
            }
            Self::Controlled { result: Ok(reply), .. } => {
                if let ControlReply::Status3(status) = reply {
                    let status = ReplicaStatus::from((**status).clone());
                    *reply = ControlReply::Status1(Box::new(status.into()));
                }
            }
            _ => {}
        }
        self
    }
}
