//! Asks the archive for the orders that requests name and that the session does not know.
//!
//! A reply takes until a block closes. So one query is for all such requests that have been read.

use super::Desk;
use crate::{follower::Follower, questions::Purpose};
use crate::{frames, known::Known, names, reports::NO_ORDER, tags::*};
use foldhash::HashMap;
use kestrel_types::{
    BlockId, BlockNumber, ClientOrderId, Lane, Millis, OrderStory, Orders, PAGE_MAX, Query, Stories,
};

/// Later than every block.
const LATEST: BlockId = BlockId { number: BlockNumber(u64::MAX), lane: Lane::Slow };

#[derive(Default)]
pub struct Searches {
    /// The order for which a request waits, until that has been asked for.
    wanted: Option<ClientOrderId>,
    /// What the last reply says, and the block that it is of.
    found: HashMap<ClientOrderId, Option<OrderStory>>,
    as_of: BlockId,
    since: Option<Millis>,
}

/// The venue has been asked for an order.
pub struct Searched {
    /// Set if it is not found, and the archive lacks the orders from before this time.
    pub since: Option<Millis>,
}

impl Desk {
    fn knows(&self, id: ClientOrderId, follower: &Follower) -> bool {
        follower.orders.get(id).is_some() || self.names.contains_key(&id)
    }

    /// Has the follower know an order if the venue does. None until that has replied.
    pub(super) fn search(
        &mut self,
        id: ClientOrderId,
        follower: &mut Follower,
    ) -> Option<Searched> {
        if self.knows(id, follower) {
            return Some(Searched { since: None });
        }
        let Searches { wanted, found, as_of, since } = &mut self.searches;
        let Some(story) = found.get(&id) else {
            *wanted = Some(id);
            return None;
        };
        story.inspect(|it| follower.orders.put(Known::new(*it, Some(*as_of))));
        Some(Searched { since: since.filter(|_| story.is_none()) })
    }

    /// Asks for the order that a request waits for, and for those that the messages behind it will need.
    pub fn ask_ahead(&mut self, follower: &mut Follower, behind: &[u8]) {
        let Some(first) = self.searches.wanted.take() else { return };
        if follower.questions.is_asking(Purpose::Named) {
            return;
        }
        let later = frames::all(behind).filter_map(|frame| self.needed_by(frame, follower));
        let ids = [first].into_iter().chain(later).take(PAGE_MAX as usize);
        let orders = Orders::AsOf(ids.map(|id| (id, LATEST)).collect());
        follower
            .questions
            .ask(Purpose::Named, Query::Stories { account: follower.account, orders });
    }

    /// It only glances at the message. A wrong guess costs that another wait.
    fn needed_by(&self, frame: &[u8], follower: &Follower) -> Option<ClientOrderId> {
        let field = |tag| frames::glimpse(frame, tag);
        let (tag, is_status) = match field(MSG_TYPE)? {
            kind @ ("D" | "H") => (CL_ORD_ID, kind == "H"),
            "F" | "G" => (ORIG_CL_ORD_ID, false),
            _ => return None,
        };
        let id = match field(ORDER_ID).filter(|it| *it != NO_ORDER) {
            Some(number) => number.parse().ok()?,
            None => self.order_behind(names::id_of(field(tag)?)?, follower),
        };
        let is_again = [POSS_RESEND, POSS_DUP_FLAG].map(field).contains(&Some("Y"));
        let may_be_old = is_status || is_again || follower.orders.was_taken(id);
        (may_be_old && !self.knows(id, follower)).then_some(id)
    }

    pub fn take_found(
        &mut self,
        asked: &[(ClientOrderId, BlockId)],
        as_of: BlockId,
        reply: Stories,
    ) {
        let stories = reply.orders.into_iter().chain(std::iter::repeat(None));
        let found = asked.iter().map(|it| it.0).zip(stories).collect();
        self.searches = Searches { wanted: None, found, as_of, since: reply.since };
    }

    /// Call it when no message waits. What was not found may have been placed by the time that another comes.
    pub fn forget_searches(&mut self) {
        if !self.searches.found.is_empty() {
            self.searches = Searches::default();
        }
    }
}
