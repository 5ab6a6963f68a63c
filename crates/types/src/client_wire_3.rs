//! What a client of protocol version 3 is sent in place of what it could not decode.

use crate::{client_wire::*, node_wire::ControlReply, *};

impl FromGateway {
    /// The same message, with nothing in it that is newer than `version`.
    pub fn for_version(self, version: u16) -> Self {
        match version {
            1 => self.for_version_3().for_version_2().for_version_1(),
            2 => self.for_version_3().for_version_2(),
            3 => self.for_version_3(),
            _ => self,
        }
    }

    fn for_version_3(mut self) -> Self {
        self.each_update(Update::age_to_version_3);
        match &mut self {
            Self::Status { id, status } => {
                return Self::Status3 { id: *id, status: std::mem::take(status).into() };
            }
            Self::Controlled { result: Ok(reply), .. } => {
                if let ControlReply::Status(new) = reply {
                    *reply = ControlReply::Status3(Box::new(std::mem::take(&mut **new).into()));
                }
            }
            Self::Reply { result, .. } => match &mut **result {
                Ok((_, Reply::DryRun(receipt))) => receipt.age_to_version_3(),
                Ok((_, Reply::Activity(it))) => {
                    it.items.retain_mut(|it| it.event.age_to_version_3());
                }
                Ok((_, Reply::Stories(it))) => {
                    it.orders.iter_mut().flatten().for_each(|it| match &mut it.fate {
                        OrderFate::Removed(reason) => *reason = reason.in_version_3(),
                        OrderFate::Rejected(reason @ Reject::Frozen) => *reason = Reject::RateLimit,
                        _ => {}
                    })
                }
                Ok((_, Reply::Records(it))) => {
                    it.records.retain_mut(|it| it.event.age_to_version_3());
                }
                _ => {}
            },
            _ => {}
        }
        self
    }
}
