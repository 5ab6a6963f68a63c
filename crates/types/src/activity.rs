//! Questions about what an account has done, which the archive answers from its index.

mod paging;

pub use paging::Paging;

use crate::{RecordKinds, event::*, feed::*, op::*, query::OrderInfo, request::Update, units::*};
use serde::{Deserialize, Serialize};

/// The most live orders in one page of [`Orders::Open`].
pub const OPEN_PAGE_MAX: u32 = 20_000;

/// One kind of an account's events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Topic {
    /// Its trades.
    Fills,
    /// Its funding payments.
    Funding,
    /// Every other change to its money.
    Ledger,
    /// Those after which an order is no longer live.
    Endings,
    /// The receipt of one call.
    Receipt(CallId),
}

impl Topic {
    /// The kinds of record that its events are kept as.
    pub fn kinds(self) -> RecordKinds {
        use crate::RecordKind::*;
        RecordKinds::of(match self {
            Self::Fills => &[Fill],
            Self::Funding => &[Funding],
            Self::Ledger => &[
                Deposit,
                Withdrawal,
                Insurance,
                LiquidationFee,
                LiquidationReward,
                Program,
                Gas,
                WithdrawalRequest,
                WithdrawalVoid,
                DepositReversal,
                Transfer,
                SubAccountTransfer,
            ],
            Self::Receipt(_) => &[Receipt],
            Self::Endings => &[],
        })
    }

    /// The topics that have every record of these kinds between them, if there are such.
    pub fn covering(kinds: RecordKinds) -> Option<Vec<Self>> {
        let (mut left, mut topics) = (kinds.0, vec![Self::Fills, Self::Funding, Self::Ledger]);
        topics.retain(|topic| kinds.0 & topic.kinds().0 != 0);
        topics.iter().for_each(|topic| left &= !topic.kinds().0);
        (left == 0).then_some(topics)
    }

    /// The topics of an event.
    pub fn of(event: &Event) -> impl Iterator<Item = Self> {
        let money = match event {
            Event::Filled(_) => Some(Self::Fills),
            Event::Transfer {
                reason: TransferReason::Funding(_) | TransferReason::FundingPaid { .. },
                ..
            } => Some(Self::Funding),
            Event::Transfer { .. } => Some(Self::Ledger),
            Event::Receipt(receipt) => Some(Self::Receipt(receipt.call)),
            _ => None,
        };
        let ends = OrderStep::of(event).is_some_and(|step| !step.fate.is_live());
        money.into_iter().chain(ends.then_some(Self::Endings))
    }
}

/// Asks for one page of an account's events, by time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// Which events.
    pub topic: Topic,
    /// The earliest time.
    pub from: Millis,
    /// The latest time.
    pub to: Millis,
    /// Whether the page is the last of that range, and not the first.
    pub newest: bool,
    /// How many make a page. See [`Paging`].
    pub limit: u32,
}

/// An event, and where it is in its account's stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Happening {
    /// Its block.
    pub head: BlockHead,
    /// Its update.
    pub update: UpdateSeq,
    /// Its place in that update.
    pub place: u32,
    /// What happened.
    pub event: Event,
}

impl Happening {
    /// The events of an update.
    pub fn all_of(head: BlockHead, update: Update) -> impl Iterator<Item = Self> {
        let seq = update.head.seq;
        (0..).zip(update.events).map(move |(place, event)| Self { head, update: seq, place, event })
    }
}

/// The answer to an [`Activity`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Happenings {
    /// In the order of their blocks.
    pub items: Vec<Happening>,
    /// Set on a short page of the newest, if the archive lacks the account's updates before this time.
    pub since: Option<Millis>,
}

/// Some of an account's orders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Orders {
    /// The live ones with order ids above this, oldest first. At most [`OPEN_PAGE_MAX`].
    Open(OrderId),
    /// The live order of that name, or else the last that was accepted, or else the last that was refused.
    Named(OrderRef),
    /// The last order with each id, as it was at the end of a block. At most [`crate::PAGE_MAX`].
    AsOf(Vec<(ClientOrderId, BlockId)>),
    /// The last so many that have ended and are still in the archive, oldest first.
    Ended(u32),
}

/// The answer to [`Orders`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stories {
    /// None for an order that the archive does not have.
    pub orders: Vec<Option<OrderStory>>,
    /// Set if something was not found, and the archive lacks the account's updates before this time.
    pub since: Option<Millis>,
    /// Where the next page of live orders starts, unless this is the last.
    pub next: Option<OrderId>,
}

/// What has become of an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each is named after its event")]
pub enum OrderFate {
    Open,
    Triggered,
    Filled,
    Cancelled,
    Removed(RemoveReason),
    Rejected(Reject),
}

impl OrderFate {
    /// Whether the order can still trade.
    pub fn is_live(self) -> bool {
        matches!(self, Self::Open | Self::Triggered)
    }

    /// Whether it was never accepted. It then has no claim to its id or tag.
    pub fn is_refusal(self) -> bool {
        matches!(self, Self::Rejected(_))
    }
}

/// What an event says of an order.
#[derive(Clone, Copy, Debug)]
pub struct OrderStep {
    /// Which order.
    pub id: ClientOrderId,
    /// Where.
    pub market: MarketId,
    /// How it stands afterwards.
    pub fate: OrderFate,
    /// Its open size afterwards, or when it ended, if the event gives that.
    pub lots: Option<Lots>,
}

impl OrderStep {
    /// None if the event is about no order.
    pub fn of(event: &Event) -> Option<Self> {
        use OrderFate::*;
        let step = |id, market, fate, lots| Some(Self { id, market, fate, lots });
        match *event {
            Event::Placed { order: it, .. } => step(it.client_id, it.market, Open, Some(it.lots)),
            // Its name is still that of the live order; or its sender does not speak for the account.
            Event::Declined {
                reason: Reject::DuplicateClientId | Reject::NotPermitted, ..
            } => None,
            Event::Declined { order: it, reason, .. } => {
                step(it.client_id, it.market, Rejected(reason), Some(it.lots))
            }
            Event::Replaced { client_id, market, lots, .. } => {
                step(client_id, market, Open, Some(lots))
            }
            Event::Triggered { client_id, market, .. } => step(client_id, market, Triggered, None),
            Event::Cancelled { client_id, market, lots } => {
                step(client_id, market, Cancelled, Some(lots))
            }
            Event::Removed { client_id, market, lots, reason: RemoveReason::Rejected(reason) } => {
                step(client_id, market, Rejected(reason), Some(lots))
            }
            Event::Removed { client_id, market, lots, reason } => {
                step(client_id, market, Removed(reason), Some(lots))
            }
            Event::Filled(ref fill) => {
                let fate = if fill.lots_left == Lots::ZERO { Filled } else { Open };
                step(fill.client_id?, fill.market, fate, Some(fill.lots_left))
            }
            _ => None,
        }
    }
}

/// An order, and what has happened to it. The engine keeps only a live order's present, so the
/// optional parts are gone once the archive has dropped the events that gave them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderStory {
    /// Which order.
    pub id: ClientOrderId,
    /// Where.
    pub market: MarketId,
    /// How it stands.
    pub fate: OrderFate,
    /// Its open size, or what was open when it ended.
    pub lots: Lots,
    /// What it asks for.
    pub terms: Option<OrderTerms>,
    /// When it was placed or last replaced, and its size from then on, with what had filled before.
    /// Under rules 4 that size is 0 if it is live or its id is the venue's, and some of those fills may be gone.
    pub stated: Option<(Millis, Lots)>,
    /// The block of its last event, and that block's time.
    pub changed: Option<(BlockId, Millis)>,
}

/// The parts of an [`Order`] that only its placing tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are the order's")]
pub struct OrderTerms {
    pub side: Side,
    pub price: Ticks,
    pub tif: TimeInForce,
    pub reduce_only: bool,
    pub extras: OrderExtras,
}

impl OrderTerms {
    /// The level of a trigger that has fired. No accepted order has it.
    pub const FIRED: Ticks = Ticks(0);

    /// The same as the state has them, which forgets a trigger once it has fired.
    pub fn without_fired_trigger(mut self) -> Self {
        self.extras.trigger.take_if(|it| {
            matches!(it, Trigger::Stop(Self::FIRED) | Trigger::TakeProfit(Self::FIRED))
        });
        self
    }

    fn new(&Order { side, price, tif, reduce_only, .. }: &Order, extras: OrderExtras) -> Self {
        Self { side, price, tif, reduce_only, extras }
    }

    /// Those of the order that an event brings in, if it does.
    pub fn of(event: &Event) -> Option<Self> {
        let (Event::Placed { order, extras, .. } | Event::Declined { order, extras, .. }) = event
        else {
            return None;
        };
        OrderStep::of(event)
            .map(|_| Self::new(order, extras.as_deref().copied().unwrap_or_default()))
    }
}

impl OrderStory {
    /// A live order of which only the present is known.
    pub fn live(OrderInfo { order, extras, .. }: &OrderInfo) -> Self {
        let (&Order { client_id: id, market, lots, .. }, fate) = (order, OrderFate::Open);
        let terms = Some(OrderTerms::new(order, *extras));
        Self { id, market, fate, lots, terms, stated: None, changed: None }
    }

    /// An order's story after one more event, unless that is about none or tells too little.
    pub fn after(before: Option<Self>, head: BlockHead, event: &Event) -> Option<Self> {
        let OrderStep { id, market, fate, lots } = OrderStep::of(event)?;
        if matches!(event, Event::Declined { .. }) && before.is_some_and(|it| it.fate.is_live()) {
            return None;
        }
        let lots = lots.or(before.map(|it| it.lots))?;
        let begun = OrderTerms::of(event);
        let mut terms = begun.or(before.and_then(|it| it.terms));
        match (event, &mut terms) {
            (Event::Replaced { price, .. }, Some(terms)) => terms.price = *price,
            (Event::Triggered { .. }, Some(OrderTerms { extras, .. })) => {
                if let Some(Trigger::Stop(level) | Trigger::TakeProfit(level)) = &mut extras.trigger
                {
                    *level = OrderTerms::FIRED;
                }
            }
            _ => {}
        }
        let is_stated = begun.is_some() || matches!(event, Event::Replaced { .. });
        let earlier = before.filter(|_| begun.is_none());
        let filled = earlier.and_then(|it| Some(Lots(it.stated?.1.0.saturating_sub(it.lots.0))));
        let size = lots + filled.unwrap_or_default();
        let stated = is_stated.then_some((head.time, size)).or(before.and_then(|it| it.stated));
        Some(Self { id, market, fate, lots, terms, stated, changed: Some((head.id, head.time)) })
    }

    /// Its tag, if it has one and that is known.
    pub fn tag(&self) -> Option<OrderTag> {
        self.terms?.extras.tag
    }

    /// What two tellings both have, unless they contradict each other.
    fn common(self, other: Self) -> Option<Self> {
        fn both<T: PartialEq>(one: Option<T>, other: Option<T>) -> Option<Option<T>> {
            one.zip(other).map_or(Some(None), |(one, other)| (one == other).then_some(Some(one)))
        }
        let present = |it: Self| (it.id, it.market, it.lots, it.fate.is_live());
        let stated = match self.stated.zip(other.stated) {
            // The archive that reaches further back may know of more fills before a replace.
            Some((one, other)) if one.0 == other.0 => Some(one.min(other)),
            _ => both(self.stated, other.stated)?,
        };
        let plain = |it: Self| it.terms.map(OrderTerms::without_fired_trigger);
        let terms = both(self.terms, other.terms).or_else(|| both(plain(self), plain(other)))?;
        let changed = both(self.changed, other.changed)?;
        (present(self) == present(other)).then_some(Self { terms, stated, changed, ..self })
    }
}

impl Stories {
    /// What two archives both say, unless they contradict each other. One may reach further back.
    pub fn common(&self, other: &Self) -> Option<Self> {
        let since = self.since.max(other.since);
        if since.is_none() || self.next != other.next {
            return (self == other).then(|| self.clone());
        }
        // A refusal stands in for an accepted namesake that its archive has dropped.
        let (short, long) = if self.since > other.since { (self, other) } else { (other, self) };
        if let ([Some(last)], [Some(earlier)]) = (&short.orders[..], &long.orders[..])
            && short.since != long.since
            && last.fate.is_refusal()
            && !earlier.fate.is_refusal()
        {
            return Some(short.clone());
        }
        // A list of ended orders is shorter at its old end.
        let pairs = self.orders.iter().rev().zip(other.orders.iter().rev()).rev();
        let orders = pairs.map(|(one, other)| match one.zip(*other) {
            Some((one, other)) => one.common(other).map(Some),
            None => Some(None),
        });
        Some(Self { orders: orders.collect::<Option<_>>()?, since, next: self.next })
    }
}

impl Happenings {
    /// What two archives both say, unless they contradict each other. One may reach further back.
    pub fn common(&self, other: &Self) -> Option<Self> {
        let lack = |it: &Self| (it.since, std::cmp::Reverse(it.items.len()));
        let (short, long) = if lack(self) > lack(other) { (self, other) } else { (other, self) };
        let more = long.items.strip_suffix(&short.items[..])?;
        more.iter().all(|it| Some(it.head.time) < short.since).then(|| short.clone())
    }
}
