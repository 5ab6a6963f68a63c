//! Rewrites events and reasons for clients of earlier protocols, which could not decode newer ones.
//!
//! Nothing here lets an unnamed variant through, so that the next new one cannot be missed.

use crate::client_wire::{FromGateway, ReadError};
use crate::*;

impl FromGateway {
    /// Leaves no event or reason in this message that `version` lacks.
    pub(crate) fn age_contents(&mut self, version: u16) {
        match self {
            Self::Item(item) => item.age(version),
            Self::Answered(update) => update.age(version),
            Self::Ended { why, .. } => why.age(version),
            Self::Reply { result, .. } => match &mut **result {
                Ok((_, reply)) => reply.age(version),
                Err(why) => why.age(version),
            },
            _ => {}
        }
    }
}

impl ReadError {
    fn age(&mut self, version: u16) {
        if let Self::Query(QueryError::Rejected(reason)) = self {
            reason.age(version);
        }
    }
}

impl Reply {
    fn age(&mut self, version: u16) {
        match self {
            Self::History(items) => items.iter_mut().for_each(|(_, item)| item.age(version)),
            Self::FirstAnswer(Some((_, update))) => update.age(version),
            Self::DryRun(receipt) => receipt.age(version),
            Self::Activity(it) => it.items.retain_mut(|it| it.event.age(version)),
            Self::Records(it) => it.records.retain_mut(|it| it.event.age(version)),
            Self::Stories(it) => it.orders.iter_mut().flatten().for_each(|it| match &mut it.fate {
                OrderFate::Removed(reason) => reason.age(version),
                OrderFate::Rejected(reason) => reason.age(version),
                _ => {}
            }),
            _ => {}
        }
    }
}

impl StreamItem {
    fn age(&mut self, version: u16) {
        if let Self::Update(update) = self {
            update.age(version);
        }
    }
}

impl Update {
    fn age(&mut self, version: u16) {
        self.events.retain_mut(|event| event.age(version));
        // The update has to stay, since its number is part of the stream, and none was ever empty.
        if self.events.is_empty() {
            self.events.push(Event::Done);
        }
    }
}

impl Event {
    /// False if `version`, which is at most 3, lacks the whole event.
    fn age(&mut self, version: u16) -> bool {
        match self {
            Self::Placed { .. }
            | Self::Cancelled { .. }
            | Self::Replaced { .. }
            | Self::Gone(_)
            | Self::Done
            | Self::Queued { .. }
            | Self::KeyAdded(_)
            | Self::KeyRevoked(_)
            | Self::AccountOpened(_)
            | Self::MarketListed(_)
            | Self::Triggered { .. } => {}
            Self::Rejected { reason, .. } => reason.age(version),
            Self::Filled(fill) => fill.age(),
            Self::Removed { reason, .. } => reason.age(version),
            Self::Transfer { reason, .. } => *reason = reason.under(Rules(version.into())),
            Self::Receipt(receipt) => receipt.age(version),
            Self::Moved(_) => return version >= 2,
            Self::Balance(_) | Self::Marked(_) | Self::Custody(_) => return version >= 3,
            Self::Administered(admin) => {
                return version >= 3 && Rules::needed_for(&[Op::Admin(admin.clone())]) <= Rules(3);
            }
            Self::Declined { reason, .. } => {
                reason.age(version);
                return version >= 3;
            }
            Self::Quoted { .. } => *self = Self::Done,
            Self::Frozen { .. } | Self::Lineup(_) | Self::Memo(_) => return false,
        }
        true
    }
}

impl Fill {
    fn age(&mut self) {
        use FillKind::*;
        (self.order_id, self.tag) = (None, None);
        self.kind = match self.kind {
            Maker | Taker | Liquidated | Deleveraged | Settled => self.kind,
            Takeover => Maker,
        };
    }
}

impl RemoveReason {
    fn age(&mut self, version: u16) {
        use RemoveReason::*;
        let (since, substitute) = match *self {
            Unfilled | CancelAll | SelfTrade | MarginShort | ReduceOnly | DeadMan | Liquidation
            | MarketSettled | WorkLimit => return,
            PriceBand => (2, Unfilled),
            StalePrice => (2, MarginShort),
            LossLimit => (3, MarginShort),
            Protection | Disconnected => (4, CancelAll),
        };
        if version < since {
            *self = substitute;
        }
    }
}

impl Reject {
    fn age(&mut self, version: u16) {
        use Reject::*;
        let (since, substitute) = match *self {
            known if known as u8 <= QueueFull as u8 => return,
            ReferenceInUse => (2, AlreadyInUse),
            TooManySmallWithdrawals => (2, AmountOutOfRange),
            UnknownCall => (3, AmountOutOfRange),
            _ => (4, RateLimit),
        };
        if version < since {
            *self = substitute;
        }
    }
}

impl Receipt {
    fn age(&mut self, version: u16) {
        self.fills.iter_mut().for_each(|(_, fill)| fill.age());
        let Err(revert) = &mut self.outcome else { return };
        match revert {
            Revert::Refused(reason @ (Reject::Frozen | Reject::MemoryFull)) => {
                *reason = Reject::TableFull
            }
            Revert::Refused(reason) => reason.age(version),
            Revert::Expired if version < 3 => *revert = Revert::Refused(Reject::Expired),
            Revert::Paused if version < 3 => *revert = Revert::Refused(Reject::NotPermitted),
            Revert::Expired | Revert::Paused | Revert::OutOfGas | Revert::OutOfLateGas => {}
            Revert::Aborted(_) | Revert::Trapped(_) | Revert::BadProgram(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    /// Every value of an enum without fields.
    fn all<T: serde::de::DeserializeOwned>() -> impl Iterator<Item = T> {
        (0..).map_while(|tag| decode(&[tag]).ok())
    }

    fn receipt(reason: Reject, fill: Fill) -> Receipt {
        let mut receipt: Receipt = decode(&[0; 11]).unwrap();
        (receipt.outcome, receipt.fills) =
            (Err(Revert::Refused(reason)), vec![(AccountId(1), fill)]);
        receipt
    }

    #[test]
    fn no_client_meets_a_reason_or_a_kind_of_fill_that_its_release_lacks() {
        // How many rejections and reasons for a removal each release had.
        for (version, rejects, removals) in [(1, 31, 9), (2, 33, 11), (3, 34, 12)] {
            let (client_id, market, lots) = (ClientOrderId(1), MarketId(0), Lots(1));
            let fill = Fill { kind: FillKind::Takeover, ..decode(&[0; 11]).unwrap() };
            let events = all().map(|reason| Event::Removed { client_id, market, lots, reason });
            let events = (events.chain(all().map(|it| Event::Receipt(receipt(it, fill).into()))))
                .chain(all().map(|reason| Event::Rejected { client_id: None, reason }));
            let head = UpdateHead { account: AccountId(1), seq: UpdateSeq(1), answer: None };
            let sent = FromGateway::Answered(Update { head, events: events.collect() });
            let FromGateway::Answered(got) = sent.for_version(version) else { panic!() };
            for event in got.events {
                let is_known = match &event {
                    Event::Removed { reason, .. } => encode(reason)[0] < removals,
                    Event::Rejected { reason, .. } => encode(reason)[0] < rejects,
                    Event::Receipt(it) => {
                        matches!(it.outcome, Err(Revert::Refused(it)) if encode(&it)[0] < rejects)
                            && it.fills[0].1.kind == FillKind::Maker
                    }
                    _ => false,
                };
                assert!(is_known, "version {version} got {event:?}");
            }
        }
    }
}
