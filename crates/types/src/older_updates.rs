//! Rewrites updates for clients of earlier protocols, which could not decode newer events.

use crate::client_wire::FromGateway;
use crate::{Event, Receipt, Reject, Reply, Revert, Rules, StreamItem, Update};

impl FromGateway {
    /// Changes every update in this message.
    pub(crate) fn each_update(&mut self, change: fn(&mut Update)) {
        match self {
            Self::Item(StreamItem::Update(update)) | Self::Answered(update) => change(update),
            Self::Reply { result, .. } => match &mut **result {
                Ok((_, Reply::History(items))) => items.iter_mut().for_each(|(_, item)| {
                    if let StreamItem::Update(update) = item {
                        change(update);
                    }
                }),
                Ok((_, Reply::FirstAnswer(Some((_, update))))) => change(update),
                _ => {}
            },
            _ => {}
        }
    }
}

impl Receipt {
    pub(crate) fn age_to_version_2(&mut self) {
        let refusal = match self.outcome {
            Err(Revert::Expired) => Reject::Expired,
            Err(Revert::Paused) => Reject::NotPermitted,
            _ => return,
        };
        self.outcome = Err(Revert::Refused(refusal));
    }
}

impl Update {
    /// Leaves nothing that version 2 of the client protocol lacks.
    pub(crate) fn age_to_version_2(&mut self) {
        self.drop_events(|event| {
            matches!(
                event,
                Event::Balance(_)
                    | Event::Marked(_)
                    | Event::Administered(_)
                    | Event::Custody(_)
                    | Event::Declined { .. }
            )
        });
        for event in &mut self.events {
            match event {
                Event::Transfer { reason, .. } => *reason = reason.under(Rules(2)),
                Event::Receipt(receipt) => receipt.age_to_version_2(),
                Event::Rejected { reason: reason @ Reject::UnknownCall, .. } => {
                    *reason = Reject::AmountOutOfRange
                }
                _ => {}
            }
        }
    }

    pub(crate) fn drop_events(&mut self, is_unknown: fn(&Event) -> bool) {
        self.events.retain(|event| !is_unknown(event));
        // The update has to stay, since its number is part of the stream, and none was ever empty.
        if self.events.is_empty() {
            self.events.push(Event::Done);
        }
    }
}
