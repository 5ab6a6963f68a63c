//! What a client of protocol version 3 is sent in place of what it could not decode.

use crate::{client_wire::*, node_wire::ControlReply};

impl FromGateway {
    /// The same message, with nothing in it that is newer than `version`.
    pub fn for_version(mut self, version: u16) -> Self {
        if version < CLIENT_PROTOCOL_NEWEST {
            self.age_contents(version);
        }
        match version {
            1 => self.for_version_3().for_version_2().for_version_1(),
            2 => self.for_version_3().for_version_2(),
            3 => self.for_version_3(),
            _ => self,
        }
    }

    fn for_version_3(mut self) -> Self {
        match &mut self {
            Self::Status { id, status } => {
                return Self::Status3 { id: *id, status: std::mem::take(status).into() };
            }
            Self::Controlled { result: Ok(reply), .. } => {
                if let ControlReply::Status(new) = reply {
                    *reply = ControlReply::Status3(Box::new(std::mem::take(&mut **new).into()));
                }
            }
            _ => {}
        }
        self
    }
}
