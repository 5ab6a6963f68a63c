//! Rewrites updates for clients of earlier protocols, which could not decode newer events.

use crate::client_wire::FromGateway;
use crate::{Admin, Event, FillKind, Receipt, Reject, Reply, Revert, Rules, StreamItem, Update};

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

impl Event {
    /// Leaves nothing that version 3 of the client protocol lacks. False if it lacks the whole event.
    pub(crate) fn age_to_version_3(&mut self) -> bool {
        match self {
            Self::Lineup(_) => return false,
            Self::Filled(fill) => {
                (fill.order_id, fill.tag) = (None, None);
                if fill.kind == FillKind::Takeover {
                    fill.kind = FillKind::Maker;
                }
            }
            Self::Rejected { reason: reason @ Reject::LiquidationsPending, .. } => {
                *reason = Reject::RateLimit
            }
            Self::Administered(admin) => {
                return !matches!(
                    **admin,
                    Admin::SetPositionCap { .. }
                        | Admin::HoldTakers { .. }
                        | Admin::SetAccountLimits { .. }
                );
            }
            Self::Rejected { reason, .. } | Self::Declined { reason, .. }
                if matches!(reason, Reject::Frozen | Reject::MemoryFull) =>
            {
                *reason = Reject::RateLimit
            }
            Self::Removed { reason, .. } => *reason = reason.in_version_3(),
            Self::Quoted { .. } => *self = Self::Done,
            Self::Frozen { .. } => return false,
            Self::Receipt(receipt) => receipt.age_to_version_3(),
            _ => {}
        }
        true
    }
}

impl crate::RemoveReason {
    pub(crate) fn in_version_3(self) -> Self {
        if matches!(self, Self::Protection | Self::Disconnected) { Self::CancelAll } else { self }
    }
}

impl Receipt {
    pub(crate) fn age_to_version_3(&mut self) {
        if let Err(Revert::Refused(reason @ (Reject::Frozen | Reject::MemoryFull))) =
            &mut self.outcome
        {
            *reason = Reject::TableFull;
        }
        self.fills.iter_mut().for_each(|(_, fill)| (fill.order_id, fill.tag) = (None, None));
    }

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
    pub(crate) fn age_to_version_3(&mut self) {
        self.drop_events(|event| !event.age_to_version_3());
    }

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

    pub(crate) fn drop_events(&mut self, is_unknown: fn(&mut Event) -> bool) {
        self.events.retain_mut(|event| !is_unknown(event));
        // The update has to stay, since its number is part of the stream, and none was ever empty.
        if self.events.is_empty() {
            self.events.push(Event::Done);
        }
    }
}
