//! How orders stand, as of the last report that the client has been sent.

use super::{Desk, Kind, Office, Plan, Searched, answers::unknown_order};
use crate::message::{Fields, Result};
use crate::outgoing::Outgoing;
use crate::reports::{self, NO_ORDER, STATUS};
use crate::{known::Known, requests, tags::*};
use hotfix_message::message::Message;
use kestrel_types::{ClientOrderId, OrderInfo, OrderStory};

/// The standard's `ExecID` for a status.
const NO_EXECUTION: &str = "0";

/// To look at so many orders costs as much as to word a message.
const LOOKS_PER_MESSAGE: usize = 128;

/// The rest of the answer to an `OrderMassStatusRequest`.
pub struct Listing {
    request: String,
    count: u64,
    orders: std::vec::IntoIter<ClientOrderId>,
}

impl Desk {
    /// A report of an order that is known, or is on its way.
    pub(super) fn standing_of(
        &self,
        id: ClientOrderId,
        exec_type: &str,
        office: &Office,
    ) -> Option<Outgoing> {
        let report = |order: &Known| {
            let market = office.markets.get(order.story.market)?;
            let report = reports::of_order(office.follower.account, exec_type, order, market);
            Some(report.with_any(ORDER_ID, order.story.fate.is_refusal().then_some(NO_ORDER)))
        };
        let known = office.follower.orders.get(id);
        match self.pending_under(id) {
            Some(&Kind::New(order, extras))
                if known.is_none_or(|it| it.story.fate.is_refusal()) =>
            {
                let story =
                    OrderStory::live(&OrderInfo { order, order_id: Default::default(), extras });
                Some(report(&Known::new(story, None))?.with(ORD_STATUS, "A"))
            }
            _ => report(known?),
        }
    }

    pub(super) fn tell_status(&mut self, message: &Message, office: &mut Office) -> Result<Plan> {
        let id = self.order_named_in(message, CL_ORD_ID, office.follower)?;
        let Some(Searched { since }) = self.search(id, office.follower) else {
            return Ok(Plan::Wait);
        };
        let report = self.standing_of(id, STATUS, office).unwrap_or_else(|| {
            let text = match since {
                None => "no such order".into(),
                Some(since) => format!("no such order since {}", crate::outgoing::timestamp(since)),
            };
            unknown_order(message, STATUS, office).with(ORD_REJ_REASON, "5").with_text(text)
        });
        let report = match (message.find(CL_ORD_ID), office.follower.orders.get(id)) {
            (Some(asked), Some(order)) if order.name() != asked => {
                // A request that is sent again is answered under its own name, whichever the order has by now.
                let is_nameless = order.story.tag().is_none() && order.alias.is_none();
                let is_own = is_nameless || message.find(MSG_TYPE) != Some("H");
                report.with(if is_own { CL_ORD_ID } else { ORIG_CL_ORD_ID }, asked)
            }
            _ => report,
        };
        office.link.send(report.with(EXEC_ID, NO_EXECUTION).echoing(message, &[ORD_STATUS_REQ_ID]));
        Ok(Plan::Nothing)
    }

    pub(super) fn begin_listing(&mut self, message: &Message, office: &mut Office) -> Result<Plan> {
        let request = message.text(MASS_STATUS_REQ_ID)?.to_owned();
        let market = requests::scope(message, MASS_STATUS_REQ_TYPE, office.markets)?;
        let orders =
            office.follower.orders.live().filter(|it| market.is_none_or(|id| id == it.market));
        let orders = Vec::from_iter(orders.map(|it| it.id));
        office.link.spent += office.follower.orders.count() / LOOKS_PER_MESSAGE;
        let listing = Listing { request, count: orders.len() as u64, orders: orders.into_iter() };
        match listing.count {
            0 => office.link.send(listing.mark(unknown_order(message, STATUS, office))),
            _ => self.listing = Some(listing),
        }
        Ok(Plan::Nothing)
    }

    pub fn is_listing(&self) -> bool {
        self.listing.is_some()
    }

    /// Sends the next report of a mass status, if one is under way. Nothing else is reported meanwhile.
    pub fn list_next(&mut self, office: &mut Office) -> bool {
        let Some(mut listing) = self.listing.take() else { return false };
        if let Some(report) =
            listing.orders.next().and_then(|id| self.standing_of(id, STATUS, office))
        {
            office.link.send(listing.mark(report));
        }
        self.listing = Some(listing).filter(|it| it.orders.len() > 0);
        true
    }
}

impl Listing {
    fn mark(&self, report: Outgoing) -> Outgoing {
        (report.with(EXEC_ID, NO_EXECUTION).with(MASS_STATUS_REQ_ID, &*self.request))
            .with(TOT_NUM_REPORTS, self.count)
            .with(LAST_RPT_REQUESTED, if self.orders.len() == 0 { "Y" } else { "N" })
    }
}
