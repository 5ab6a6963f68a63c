//! What the stream's events, and the gateway's refusals, mean for the requests that wait.

use super::{Desk, Kind, Office, Pending};
use crate::follower::Step;
use crate::message::{Fields, Flaw};
use crate::outgoing::Outgoing;
use crate::reports::{self, NO_ORDER, REJECTED, UNDISCLOSED};
use crate::{frames, known::Known, tags::*};
use hotfix_message::message::Message;
use kestrel_types::client_wire::Refusal;
use kestrel_types::{Event, MarketId, Reject};

const ELSEWHERE: &str = "this session has logged on elsewhere, or the venue has forgotten it";

/// Why a request has had no effect.
#[derive(Debug, thiserror::Error)]
pub enum Denial {
    #[error(transparent)]
    Rejected(Reject),
    #[error(transparent)]
    Refused(Refusal),
    #[error("{}", .0.text)]
    Unusable(Flaw),
    #[error("ClOrdID (11): it has been used")]
    Duplicate,
    #[error("no such order is live")]
    Gone,
    #[error("it has not run now, but the archive is too short to tell whether it ran before")]
    TooOld,
    #[error("it may be older than the order's last replace; send it afresh if you still want it")]
    Overtaken,
    #[error("a mass quote that may have run is not run again; send your quotes afresh")]
    QuoteAgain,
}

/// How far a mass quote's answer has come.
pub struct Quoting {
    /// Those whose results are yet to come, and the one whose changes are being told.
    markets: std::vec::IntoIter<MarketId>,
    market: MarketId,
    changes_left: u16,
    is_any_set: bool,
    complaints: Vec<String>,
}

impl Quoting {
    pub fn new(markets: Vec<MarketId>) -> Self {
        let (market, changes_left, is_any_set, complaints) = Default::default();
        Self { markets: markets.into_iter(), market, changes_left, is_any_set, complaints }
    }

    fn take(&mut self, result: &Event, office: &Office) {
        match self.changes_left.checked_sub(1) {
            Some(left) => self.changes_left = left,
            None => self.market = self.markets.next().unwrap_or(self.market),
        }
        match (result, office.markets.get(self.market)) {
            (Event::Quoted { kept, changes }, _) => {
                self.changes_left = *changes;
                self.is_any_set |= *kept > 0;
            }
            (Event::Placed { .. } | Event::Replaced { .. }, _) => self.is_any_set = true,
            (Event::Rejected { client_id, reason }, Some(market)) => {
                // A quote whose change is rejected stands as it was.
                let quote = client_id.and_then(|id| office.follower.orders.get(id));
                self.is_any_set |= quote.is_some_and(|it| it.story.fate.is_live());
                self.complaints.push(format!("{}: {reason}", market.name));
                self.complaints.dedup();
            }
            _ => {}
        }
    }
}

impl Desk {
    /// The number of this connection's request that an event is of.
    fn seq_of(&self, step: &Step) -> Option<u64> {
        let fence = self.terms.fence;
        Some(step.cause.filter(|it| (it.key, it.session) == (fence.key, fence.session))?.seq)
    }

    /// The bytes of the cancel or the replace that an event is of, if this connection has sent that.
    pub fn change_behind(&self, step: &Step) -> Option<&[u8]> {
        let pending = self.pending.get(&self.seq_of(step)?)?;
        matches!(pending.kind, Kind::Change { .. }).then_some(&pending.frame)
    }

    /// Call it after an event is reported.
    pub fn hear(&mut self, step: &Step, office: &mut Office) {
        let Some(seq) = self.seq_of(step) else { return };
        if seq > self.last_seq {
            return office.link.log_out(ELSEWHERE);
        }
        let Some(pending) = self.pending.get_mut(&seq) else {
            if let Event::Rejected { reason, .. } = step.event {
                office.link.log_out(format_args!("the lease cannot be renewed: {reason}"));
            }
            return;
        };
        match (&mut pending.kind, &step.event) {
            (Kind::Quote(quoting), result) if result.is_result() => quoting.take(result, office),
            // Its name has been turned down with it.
            _ if pending.is_declined => {}
            (_, Event::Rejected { reason, .. }) => pending.denial = Some(Denial::Rejected(*reason)),
            (_, Event::Gone(_)) => pending.denial = Some(Denial::Gone),
            // That has had its report.
            (Kind::New(..), Event::Declined { .. }) => {
                (pending.denial, pending.is_declined) = (None, true)
            }
            _ => {}
        }
        if step.ends_request {
            self.finish(seq, None, office);
        }
    }

    pub fn refused(&mut self, seq: u64, why: Refusal, office: &mut Office) {
        self.finish(seq, Some(Denial::Refused(why)), office);
        if why == Refusal::Superseded {
            office.link.log_out(ELSEWHERE);
        }
    }

    fn finish(&mut self, seq: u64, refusal: Option<Denial>, office: &mut Office) {
        let Some(Pending { kind, frame, denial, .. }) = self.pending.remove(&seq) else {
            return;
        };
        self.pending_bytes -= frame.len();
        let request =
            std::cell::LazyCell::new(|| frames::parse(&frame).expect("it has been parsed"));
        let account = u64::from(office.follower.account.0);
        match (refusal.or(denial), &kind) {
            (Some(denial), _) => self.deny(&request, denial, office),
            (None, Kind::MassCancel) => {
                let done = request.find(MASS_CANCEL_REQUEST_TYPE);
                office.link.send(
                    mass_cancel_report(&request, account).with_any(MASS_CANCEL_RESPONSE, done),
                );
            }
            (None, Kind::Quote(Quoting { is_any_set, complaints, .. })) => {
                let text = Some(complaints.join("; ")).filter(|it| !it.is_empty());
                let is_accepted = *is_any_set || complaints.is_empty();
                office.link.send(quote_answer(&request, account, is_accepted).with_any(TEXT, text));
            }
            (None, Kind::New(..) | Kind::Change { .. }) => {}
        }
        kind.name().and_then(|name| self.names.remove(&name));
    }

    /// For a message that is well formed, but names what the venue does not have.
    pub fn deny_unusable(&mut self, request: &Message, flaw: Flaw, office: &mut Office) {
        self.deny(request, Denial::Unusable(flaw), office);
    }

    pub(super) fn deny(&mut self, request: &Message, denial: Denial, office: &mut Office) {
        let account = u64::from(office.follower.account.0);
        let answer = match (request.find(MSG_TYPE).unwrap_or_default(), &denial) {
            ("D", _) => self.order_rejection(request, &denial, office),
            ("F" | "G", _) => {
                self.change_rejection(request, &denial, office).with(ACCOUNT, account)
            }
            ("q", _) => mass_cancel_report(request, account).with(MASS_CANCEL_RESPONSE, "0"),
            ("i", _) => quote_answer(request, account, false),
            (_, Denial::Unusable(flaw)) => return office.link.reject_request(request, flaw),
            _ => return,
        };
        office.link.send(answer.with_text(denial));
    }

    /// As the standard has it, a duplicate's rejection tells the status of the order that has its name.
    fn order_rejection(&mut self, request: &Message, denial: &Denial, office: &Office) -> Outgoing {
        let code = match denial {
            Denial::Rejected(reason) => reports::rejection_code(*reason),
            Denial::Unusable(flaw) if flaw.tag == SYMBOL.tag => "1",
            Denial::Unusable(flaw) if flaw.tag == ORDER_QTY.tag => "13",
            Denial::Duplicate => "6",
            Denial::TooOld => "8",
            _ => "99",
        };
        let namesake = self.order_named_in(request, CL_ORD_ID, office.follower).ok();
        let namesake = namesake.filter(|_| matches!(denial, Denial::Duplicate));
        let report = namesake.and_then(|id| self.standing_of(id, REJECTED, office));
        let report = report.unwrap_or_else(|| unknown_order(request, REJECTED, office));
        self.denials += 1;
        let id = format!("R-{:x}-{}", self.terms.salt, self.denials);
        report.echoing(request, &[CL_ORD_ID]).with(EXEC_ID, id).with(ORD_REJ_REASON, code)
    }

    fn change_rejection(&self, request: &Message, denial: &Denial, office: &Office) -> Outgoing {
        let id = self.order_named_in(request, ORIG_CL_ORD_ID, office.follower).ok();
        let order = id.and_then(|id| office.follower.orders.get(id));
        let is_on_its_way = matches!(id.and_then(|id| self.pending_under(id)), Some(Kind::New(..)));
        let code = match denial {
            Denial::Gone if order.is_some() => "0",
            Denial::Gone => "1",
            Denial::Duplicate => "6",
            _ => "99",
        };
        let status = order.map_or(if is_on_its_way { "A" } else { REJECTED }, reports::status);
        let accepted = order.filter(|it| !it.story.fate.is_refusal());
        (Outgoing::new("9").with(ORDER_ID, NO_ORDER))
            .with_any(ORDER_ID, accepted.map(|it| it.story.id.0))
            .with(ORIG_CL_ORD_ID, order.map_or(NO_ORDER.into(), Known::name))
            .echoing(request, &[CL_ORD_ID, ORIG_CL_ORD_ID])
            .with(ORD_STATUS, status)
            .with(CXL_REJ_RESPONSE_TO, if request.find(MSG_TYPE) == Some("F") { "1" } else { "2" })
            .with(CXL_REJ_REASON, code)
    }
}

/// A report of an order that the venue does not have, in the request's own words.
pub(super) fn unknown_order(request: &Message, exec_type: &str, office: &Office) -> Outgoing {
    let side = request.choice(SIDE, &crate::requests::SIDES).map_or(UNDISCLOSED, reports::side);
    (reports::of_no_order(office.follower.account, exec_type, REJECTED))
        .with(SYMBOL, request.find(SYMBOL).unwrap_or(NO_SYMBOL))
        .with(SIDE, side)
        .echoing(request, &[CL_ORD_ID])
}

fn mass_cancel_report(request: &Message, account: u64) -> Outgoing {
    let report = Outgoing::new("r").with(ORDER_ID, NO_ORDER).with(ACCOUNT, account);
    report.echoing(request, &[CL_ORD_ID, MASS_CANCEL_REQUEST_TYPE, SYMBOL])
}

fn quote_answer(request: &Message, account: u64, is_accepted: bool) -> Outgoing {
    let answer = Outgoing::new("b").echoing(request, &[QUOTE_ID]).with(ACCOUNT, account);
    answer.with(QUOTE_STATUS, if is_accepted { "0" } else { "5" })
}
