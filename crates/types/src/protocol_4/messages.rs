//! A gateway's messages, as a client of version 4 gets them.

use super::StandIn;
use crate::{client_wire::*, node_wire::ControlReply, *};

impl FromGateway {
    /// The same message, with nothing in it that version 4 lacks.
    pub fn for_protocol_4(mut self) -> Self {
        match &mut self {
            Self::Status { id, status } => {
                return Self::Status4 { id: *id, status: std::mem::take(status).into() };
            }
            Self::Bye(why) => why.downgrade(),
            Self::Item(item) => item.downgrade(),
            Self::Answered(update) => update.downgrade(),
            Self::Refused { why, .. } => why.downgrade(),
            Self::InDoubt { why, .. } => why.downgrade(),
            Self::Ended { why, .. } => why.downgrade(),
            Self::Reply { result, .. } => match &mut **result {
                Ok((_, Reply::Movement(Some(it)))) if it.movement.funds.needs_reference() => {
                    **result = Err(QueryError::Rejected(Reject::ReferenceInUse).into());
                }
                Ok((_, reply)) => reply.downgrade(),
                Err(why) => why.downgrade(),
            },
            Self::Controlled { result, .. } => result.iter_mut().for_each(ControlReply::downgrade),
            Self::Hello { .. }
            | Self::Welcome(_)
            | Self::Block(_)
            | Self::Subscribed { .. }
            | Self::Snapshot(_)
            | Self::Closed(_)
            | Self::Pong { .. }
            | Self::Trades(_)
            | Self::History(_)
            | Self::Status4 { .. }
            | Self::Reserved14(_)
            | Self::Reserved17(_) => {}
        }
        self
    }
}

impl ControlReply {
    pub(crate) fn downgrade(&mut self) {
        if let Self::Status(status) = self {
            *self = Self::Status4(Box::new(std::mem::take(&mut **status).into()));
        }
    }
}

impl Goodbye {
    fn downgrade(&mut self) {
        use Goodbye::*;
        match self {
            Version(_) | Malformed(_) | OutOfTurn | SeqNotRising | BadSignature | UnknownKey
            | Revoked | LogonTimeout | SlowReader | Overloaded | NoMajority | FeedLost | Stuck
            | Behind | Stopping | Abandoned(_) => {}
            CannotResume(why) => why.downgrade(),
            HandedOver => *self = FeedLost,
        }
    }
}

impl Refusal {
    fn downgrade(&mut self) {
        use Refusal::*;
        match self {
            NoMajority | Overloaded | Superseded | OpCount | TooLarge | NoKey | Unreachable
            | RulesNotActive | RecordsFull => {}
        }
    }
}

impl Doubt {
    fn downgrade(&mut self) {
        match self {
            Self::NoMajority | Self::TooOld | Self::TimedOut | Self::RulesNotActive => {}
        }
    }
}

impl ReadError {
    fn downgrade(&mut self) {
        match self {
            Self::Query(why) => why.downgrade(),
            Self::NotPermitted | Self::AlreadyFollowed | Self::TooManyStreams => {}
        }
    }
}

impl QueryError {
    fn downgrade(&mut self) {
        use QueryError::*;
        match self {
            Rejected(reason) => *reason = reason.nearest(),
            TooOld | BeyondEnd | Busy | Unavailable | Abandoned | RulesNotActive => {}
        }
    }
}

impl Reply {
    /// A new kind of reply needs no arm, since such a client cannot ask for it.
    fn downgrade(&mut self) {
        match self {
            Self::History(items) => items.iter_mut().for_each(|(_, item)| item.downgrade()),
            Self::FirstAnswer(Some((_, update))) => update.downgrade(),
            Self::DryRun(receipt) => receipt.downgrade(),
            Self::Receipts(receipts) => receipts.iter_mut().for_each(Receipt::downgrade),
            Self::Activity(it) => it.items.retain_mut(|it| it.event.downgrade()),
            Self::Records(it) => it.records.retain_mut(|it| it.event.downgrade()),
            Self::Stories(it) => it.orders.iter_mut().flatten().for_each(|it| match &mut it.fate {
                OrderFate::Removed(reason) => *reason = reason.nearest(),
                OrderFate::Rejected(reason) => *reason = reason.nearest(),
                _ => {}
            }),
            _ => {}
        }
    }
}

impl Receipt {
    fn downgrade(&mut self) {
        if let Some(nearest) = self.nearest() {
            *self = nearest;
        }
    }
}

impl StreamItem {
    fn downgrade(&mut self) {
        match self {
            Self::Update(update) => update.downgrade(),
            Self::Trade(_) | Self::Book(_) => {}
        }
    }
}

impl Update {
    fn downgrade(&mut self) {
        self.events.retain_mut(Event::downgrade);
        // The update has to stay, since its number is part of the stream, and none was ever empty.
        if self.events.is_empty() {
            self.events.push(Event::Done);
        }
    }
}

impl Event {
    /// False if the event is to be left out.
    fn downgrade(&mut self) -> bool {
        match self.stand_in() {
            StandIn::Itself => {}
            StandIn::Other(event) => *self = event,
            StandIn::None => return false,
        }
        true
    }
}
