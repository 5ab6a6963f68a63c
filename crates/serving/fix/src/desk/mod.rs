//! Order entry: each of the client's requests becomes one native request, and waits here for its answer.
//!
//! An order that is sent again runs once. The logon has fenced every earlier connection, so whatever those sent has
//! either run or never will. If neither the state nor the archive can tell which, the order is refused.

mod answers;
mod search;
mod status;

use crate::markets::{Market, Markets};
use crate::message::{Fault, Fields, Result};
use crate::names::{self, Name};
use crate::{follower::Follower, known::Alias};
use crate::{frames, link::Link, reports, requests, tags::*};
use answers::Denial;
use foldhash::HashMap;
use hotfix_message::message::Message;
use kestrel_types::client_wire::ToGateway;
use kestrel_types::{
    CLOCK_SKEW_MAX, ClientOrderId, Lease, MarketId, Millis, Naming, Op, Order, OrderExtras,
    OrderRef, OrderTerms, RequestId, Rules, Side, Trigger, UpdateSeq,
};
use search::Searched;
use std::{collections::BTreeMap, mem::discriminant, time::Duration, time::Instant};

/// With this much of its requests unanswered, a client is not read. It is about 10,000 orders.
const PENDING_BYTES_MAX: usize = 2 << 20;
/// The top bits of the client ids of mass quotes' orders.
const QUOTE_MARK: u64 = 6 << 60;

/// What the logon has settled.
#[derive(Clone)]
pub struct Terms {
    /// Its last request.
    pub fence: RequestId,
    /// The update after which nothing of an earlier connection can run.
    pub fenced_at: UpdateSeq,
    pub lease: Option<Lease>,
    /// Keeps apart the ids that connections make up.
    pub salt: u64,
}

/// The rest of the session, as far as a request needs it.
pub struct Office<'a> {
    pub link: &'a mut Link,
    pub follower: &'a mut Follower,
    pub markets: &'a Markets,
    pub rules: Rules,
}

impl Office<'_> {
    /// The operations of a request that has a `ClOrdID`.
    fn named(&self, op: Op, naming: Naming) -> Vec<Op> {
        [op].into_iter().chain(self.rules.keeps_names().then(|| Op::Name(naming.into()))).collect()
    }
}

/// Whether a message has been dealt with.
#[derive(PartialEq, Eq)]
pub enum Progress {
    Done,
    /// It is to be offered again once the venue has replied.
    Waits,
}

/// How often a lease is renewed.
pub fn renewal_gap(lease: &Lease) -> Duration {
    Duration::from_millis(lease.within.0 / 4)
}

enum Kind {
    New(Order, OrderExtras),
    /// A cancel or a replace: the id that its own name stands for, and its order's.
    Change {
        name: ClientOrderId,
        order: ClientOrderId,
    },
    MassCancel,
    Quote(answers::Quoting),
}

struct Pending {
    kind: Kind,
    /// Its bytes, which take a tenth of its parsed form and are seldom needed.
    frame: Box<[u8]>,
    since: Instant,
    /// Why the venue has turned it down, until the client is told.
    denial: Option<Denial>,
    /// Whether the stream has reported its order as rejected.
    is_declined: bool,
}

pub struct Desk {
    terms: Terms,
    last_seq: u64,
    pending: BTreeMap<u64, Pending>,
    pending_bytes: usize,
    /// The pending requests with a `ClOrdID`, by the id that it stands for.
    names: HashMap<ClientOrderId, u64>,
    next_quote: u64,
    denials: u64,
    /// When the next renewal of the lease is due.
    renewal_due: Option<Instant>,
    searches: search::Searches,
    listing: Option<status::Listing>,
}

impl Desk {
    pub fn new(terms: Terms) -> Self {
        let (pending, pending_bytes, names, denials, renewal_due, searches, listing) =
            Default::default();
        let (last_seq, next_quote) = (terms.fence.seq, QUOTE_MARK | terms.salt >> 5);
        Self {
            terms,
            last_seq,
            pending,
            pending_bytes,
            names,
            next_quote,
            denials,
            renewal_due,
            searches,
            listing,
        }
    }

    /// Whether it can take a request. It must first have heard all that earlier connections did.
    pub fn is_open(&self, follower: &Follower) -> bool {
        let is_level = follower.is_welcome && follower.told.update >= self.terms.fenced_at;
        is_level && self.pending_bytes < PENDING_BYTES_MAX && self.listing.is_none()
    }

    pub fn waiting_since(&self) -> Option<Instant> {
        self.pending.first_key_value().map(|it| it.1.since)
    }

    /// How often its lease is renewed.
    pub fn renewal_gap(&self) -> Option<Duration> {
        self.terms.lease.as_ref().map(renewal_gap)
    }

    /// The logon took the lease on another connection. Only after a renewal does the line's end end it.
    pub fn awaits_lease(&self) -> bool {
        self.terms.lease.is_some() && self.renewal_due.is_none()
    }

    /// It does not wait for the last renewal's answer, which lies behind all that the client has yet to read.
    pub fn renew_lease(&mut self, follower: &mut Follower, link: &Link) {
        let now = link.now.instant;
        let is_due =
            follower.is_welcome && self.renewal_due.is_none_or(|it| it <= now && link.is_alive());
        if let Some(lease) = self.terms.lease.as_ref().filter(|_| is_due).cloned() {
            // The next tick may come a little early.
            self.renewal_due = Some(now + renewal_gap(&lease) * 3 / 4);
            self.submit(follower, [Op::CancelOnDisconnect(Some(lease.into()))]);
        }
    }

    /// The client has gone.
    pub fn end_lease(&mut self, follower: &mut Follower) {
        self.terms.lease.take().inspect(|_| follower.end_lease());
    }

    fn submit(&mut self, follower: &mut Follower, ops: impl IntoIterator<Item = Op>) -> u64 {
        self.last_seq += 1;
        let (seq, ops) = (self.last_seq, ops.into_iter().collect());
        follower.send(&ToGateway::Request { seq, resend: false, expires: None, ops });
        seq
    }

    /// Acts on a message, which these bytes spell.
    pub fn take(
        &mut self,
        message: &Message,
        frame: &[u8],
        office: &mut Office,
    ) -> Result<Progress> {
        let account = message.maybe(ACCOUNT, Fields::number::<u32>)?;
        if account.is_some_and(|it| it != office.follower.account.0) {
            return Err(Fault::Value.of(ACCOUNT, "a session trades only for its logon's account"));
        }
        let is_again = message.flag(POSS_RESEND)? | message.flag(POSS_DUP_FLAG)?;
        let plan = match message.text(MSG_TYPE)? {
            "D" => self.plan_order(message, is_again, office)?,
            "F" | "G" => self.plan_change(message, is_again, office)?,
            "q" => plan_mass_cancel(message, office.markets)?,
            "i" => self.plan_quotes(message, is_again, office.markets)?,
            "H" => self.tell_status(message, office)?,
            "AF" => self.begin_listing(message, office)?,
            _ => return Err(frames::unsupported()),
        };
        match plan {
            Plan::Wait => return Ok(Progress::Waits),
            Plan::Nothing => {}
            Plan::Deny(denial) => self.deny(message, denial, office),
            Plan::Run(kind, ops) => {
                let seq = self.submit(office.follower, ops);
                self.names.extend(kind.name().zip(Some(seq)));
                self.pending_bytes += frame.len();
                let since = office.link.now.instant;
                self.pending.insert(
                    seq,
                    Pending { kind, frame: frame.into(), since, denial: None, is_declined: false },
                );
            }
        }
        Ok(Progress::Done)
    }

    fn plan_order(
        &mut self,
        message: &Message,
        is_again: bool,
        office: &mut Office,
    ) -> Result<Plan> {
        let name = Name::read(message, CL_ORD_ID)?;
        let (order, extras) = requests::order(message, name, office.markets)?;
        let made = message.time(TRANSACT_TIME)?;
        let (id, follower) = (self.order_behind(name.id, office.follower), &mut *office.follower);
        let was_taken = id != name.id || follower.orders.was_taken(id);
        let mut since = None;
        if is_again || was_taken {
            let Some(searched) = self.search(id, follower) else { return Ok(Plan::Wait) };
            Searched { since } = searched;
        }
        let (fate, is_pending) =
            (follower.orders.get(id).map(|it| it.story.fate), self.names.contains_key(&name.id));
        // It cannot be one of the orders that the archive has dropped if it was made after all of those.
        let (now, ahead) = (office.link.now.wall, &mut follower.orders.ahead);
        let is_ahead = made > now + CLOCK_SKEW_MAX;
        let is_new = |since: Millis| {
            made.0.saturating_sub(CLOCK_SKEW_MAX.0) >= since.0 && !ahead.may_have(made) && !is_ahead
        };
        if is_again && (fate.is_some() || is_pending) {
            return self.tell_status(message, office);
        } else if is_again && (was_taken || !since.is_none_or(is_new)) {
            return Ok(Plan::Deny(Denial::TooOld));
        } else if is_pending || fate.map_or(was_taken, |it| !it.is_refusal() || id != name.id) {
            return Ok(Plan::Deny(Denial::Duplicate));
        }
        ahead.note(made, now);
        let place = Op::Place { order, extras: Some(extras.into()) };
        // The venue has the name of an order that it has rejected, and would take this one for a duplicate.
        let ops =
            if fate.is_some() { vec![place] } else { office.named(place, Naming::First(made)) };
        Ok(Plan::Run(Kind::New(order, extras), ops))
    }

    /// The order that a message names by `OrderID`, or else by this field.
    fn order_named_in(
        &self,
        message: &Message,
        tag: Tag,
        follower: &Follower,
    ) -> Result<ClientOrderId> {
        if message.find(ORDER_ID).is_some_and(|it| it != reports::NO_ORDER) {
            return message.number(ORDER_ID);
        }
        let name = names::id_of(message.text(tag)?)
            .map_or_else(|| Name::read(message, tag).map(|it| it.id), Ok)?;
        Ok(self.order_behind(name, follower))
    }

    /// The order that has a name, be that its first or a later one.
    fn order_behind(&self, name: ClientOrderId, follower: &Follower) -> ClientOrderId {
        match self.pending_under(name) {
            Some(Kind::Change { order, .. }) => *order,
            _ => follower.orders.behind(name).map_or(name, |it| it.order),
        }
    }

    fn pending_under(&self, name: ClientOrderId) -> Option<&Kind> {
        Some(&self.pending.get(self.names.get(&name)?)?.kind)
    }

    /// The market and side of an order that is live or on its way.
    fn place_of(&self, id: ClientOrderId, follower: &Follower) -> Option<(MarketId, Option<Side>)> {
        if let Some(Kind::New(order, _)) = self.pending_under(id) {
            return Some((order.market, Some(order.side)));
        }
        let story = follower.orders.get(id).map(|it| it.story).filter(|it| it.fate.is_live())?;
        Some((story.market, story.terms.map(|it| it.side)))
    }

    fn plan_change(
        &mut self,
        message: &Message,
        is_again: bool,
        office: &mut Office,
    ) -> Result<Plan> {
        let name = Name::read(message, CL_ORD_ID)?;
        let id = self.order_named_in(message, ORIG_CL_ORD_ID, office.follower)?;
        // Its rejection is to tell how an order has ended.
        let may_be_old = is_again || office.follower.orders.was_taken(id);
        if may_be_old && self.search(id, office.follower).is_none() {
            return Ok(Plan::Wait);
        }
        let orders = &office.follower.orders;
        // A replace that is sent again may be older than one that has run, which must then run again behind it.
        let is_undone = |it: &Alias| {
            let is_redone = orders.get(it.order).is_some_and(|it| it.is_redone);
            is_again && is_redone && it.update <= self.terms.fenced_at
        };
        let has_run = orders.behind(name.id).is_some_and(|it| !is_undone(&it));
        let is_cancel = message.text(MSG_TYPE)? == "F";
        if self.names.contains_key(&name.id) || has_run && !(is_again && is_cancel) {
            if let Some(order) = office.follower.orders.get_mut(id).filter(|_| is_again) {
                order.is_last_resent |= order.alias.as_deref() == message.find(CL_ORD_ID);
            }
            return if is_again {
                self.tell_status(message, office)
            } else {
                Ok(Plan::Deny(Denial::Duplicate))
            };
        }
        let naming = Naming::Later(name.into());
        let kind = Kind::Change { name: name.id, order: id };
        if is_cancel {
            if let Some((market, side)) = self.place_of(id, office.follower) {
                check_describes(message, office.markets.get(market), side)?;
            }
            return Ok(Plan::Run(kind, office.named(Op::cancel(id), naming)));
        } else if name.id != id && orders.get(name.id).is_some_and(|it| it.story.fate.is_live()) {
            return Ok(Plan::Deny(Denial::Duplicate));
        }
        let (new, extras) = requests::order(message, name, office.markets)?;
        let old = match (self.pending_under(id), orders.get(id).map(|it| it.story)) {
            (Some(Kind::New(order, extras)), _) => Some((*order, extras.trigger)),
            (_, Some(story)) if story.fate.is_live() => story.terms.map(|terms| {
                let OrderTerms { side, price, tif, reduce_only, .. } = terms;
                let trigger = trigger_to_repeat(terms, extras.trigger);
                (Order { market: story.market, side, price, tif, reduce_only, ..new }, trigger)
            }),
            _ => None,
        };
        let Some(old) = old else { return Ok(Plan::Deny(Denial::Gone)) };
        if is_again && self.may_be_overtaken(message, id, office.follower) {
            return Ok(Plan::Deny(Denial::Overtaken));
        }
        check_unchanged(message, old, (new, extras.trigger), office.markets.named_in(message)?)?;
        office.follower.orders.get_mut(id).into_iter().for_each(|it| it.is_redone |= is_again);
        let (order, price, lots) = (OrderRef::Id(id), new.price, new.lots.in_all());
        Ok(Plan::Run(kind, office.named(Op::Replace { order, price, lots }, naming)))
    }

    /// Whether a replace that is sent again, and has not run, may be older than the one that ran last. A rejection
    /// is not replayed, so its client cannot know.
    fn may_be_overtaken(&self, replace: &Message, id: ClientOrderId, follower: &Follower) -> bool {
        let Some(order) = follower.orders.get(id) else { return false };
        let last = order.alias.as_deref().and_then(names::id_of);
        let unread = follower.resumed_from.0 + 1..=self.terms.fenced_at.0;
        let was_unread = |it: Alias| unread.contains(&it.update.0);
        let former = replace.find(ORIG_CL_ORD_ID).and_then(names::id_of);
        let follows = former == last || former.is_some_and(|it| self.names.contains_key(&it));
        last.and_then(|it| follower.orders.behind(it)).is_some_and(was_unread)
            && !(follows || order.is_last_resent || order.is_redone)
    }

    fn plan_quotes(
        &mut self,
        message: &Message,
        is_again: bool,
        markets: &Markets,
    ) -> Result<Plan> {
        message.text(QUOTE_ID)?;
        let mut ladders = requests::ladders(message, markets)?;
        if is_again {
            return Ok(Plan::Deny(Denial::QuoteAgain));
        }
        for ladder in &mut ladders {
            ladder.first_id = ClientOrderId(self.next_quote);
            self.next_quote += ladder.levels() as u64;
        }
        let markets: Vec<MarketId> = ladders.iter().map(|it| it.market).collect();
        let ops = ladders.into_iter().map(|it| Op::Quote(it.into())).collect();
        Ok(Plan::Run(Kind::Quote(answers::Quoting::new(markets)), ops))
    }
}

/// What a message comes to.
enum Plan {
    Run(Kind, Vec<Op>),
    Deny(Denial),
    Wait,
    Nothing,
}

impl Kind {
    fn name(&self) -> Option<ClientOrderId> {
        match self {
            Self::New(order, _) => Some(order.client_id),
            Self::Change { name, .. } => Some(*name),
            Self::MassCancel | Self::Quote(_) => None,
        }
    }
}

fn plan_mass_cancel(message: &Message, markets: &Markets) -> Result<Plan> {
    message.text(CL_ORD_ID)?;
    let market = requests::scope(message, MASS_CANCEL_REQUEST_TYPE, markets)?;
    Ok(Plan::Run(Kind::MassCancel, vec![Op::CancelAll { market }]))
}

/// A cancel need not give its order's market and side, but one that gives others means another order.
fn check_describes(cancel: &Message, market: Option<&Market>, side: Option<Side>) -> Result<()> {
    let fields = [
        (SYMBOL, market.map(|it| &*it.name), NO_SYMBOL),
        (SIDE, side.map(reports::side), reports::UNDISCLOSED),
    ];
    for (tag, own, unstated) in fields {
        if let (Some(own), Some(stated)) = (own, cancel.find(tag))
            && ![own, unstated].contains(&stated)
        {
            return Err(Fault::Unusable.of(tag, format_args!("the order has {own}")));
        }
    }
    Ok(())
}

/// The trigger that a replace must state. The venue forgets the level of one that has fired, so a replace may then
/// state any level, or no trigger.
fn trigger_to_repeat(terms: OrderTerms, stated: Option<Trigger>) -> Option<Trigger> {
    let is_same_kind = |it: &Trigger| {
        terms.extras.trigger.is_some_and(|own| discriminant(&own) == discriminant(it))
    };
    terms.without_fired_trigger().extras.trigger.or(stated.filter(is_same_kind))
}

/// A replace may leave out the optional fields that it cannot change.
fn check_unchanged(
    message: &Message,
    old: (Order, Option<Trigger>),
    new: (Order, Option<Trigger>),
    market: &Market,
) -> Result<()> {
    let ((old, old_trigger), (new, new_trigger)) = (old, new);
    let instructions = |it: Order| (it.tif == kestrel_types::TimeInForce::PostOnly, it.reduce_only);
    let is_take_profit = matches!(old_trigger, Some(Trigger::TakeProfit(_)));
    let has_limit = |it: Order| market.is_limit(it.side, it.tif, it.price);
    let differences = [
        (SYMBOL, old.market != new.market),
        (SIDE, old.side != new.side),
        (TIME_IN_FORCE, old.tif.is_immediate() != new.tif.is_immediate()),
        (EXEC_INST, instructions(old) != instructions(new)),
        (STOP_PX, old_trigger != new_trigger),
        (ORD_TYPE, old_trigger != new_trigger),
        // A take-profit has one type, with a limit or without. So it may get one.
        (ORD_TYPE, has_limit(old) != has_limit(new) && (has_limit(old) || !is_take_profit)),
        (ORD_TYPE, !old.tif.is_immediate() && new.tif.is_immediate()),
    ];
    match differences.into_iter().find(|(tag, differs)| *differs && message.find(tag).is_some()) {
        Some((tag, _)) => Err(Fault::Unusable.of(tag, "a replace changes only Price and OrderQty")),
        None => Ok(()),
    }
}
