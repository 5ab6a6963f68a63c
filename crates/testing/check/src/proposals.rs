//! Only the venue's account has proposals. Each keeps its operation, and runs at most once, for another key.

use crate::{Summary, verdict::require};
use kestrel_types::*;
use std::collections::BTreeMap;

/// Those that one stream has told of. One that has run is `None`.
#[derive(Debug, Default)]
pub(crate) struct Proposals(BTreeMap<ProposalId, Option<Proposal>>);

impl Proposals {
    /// Takes the next event of an account's stream. A step back of the time moves a proposal's end back.
    pub fn told(&mut self, block: BlockHead, head: UpdateHead, event: &Event, all: &mut Summary) {
        let (proposal, waits) = match event {
            Event::Proposed(it) => (&**it, true),
            Event::Approved(it) => (&**it, false),
            _ => return,
        };
        // It may have been made before the stream was joined.
        let earlier = self.0.insert(proposal.id, waits.then(|| proposal.clone()));
        let has_moved = earlier.iter().flatten().any(|old| proposal.expires < old.expires);
        all.with_moved_ends.extend(has_moved.then_some(block.id.number));
        let is_same = |old: &Proposal| {
            let expires =
                if has_moved && all.blocks.may_step_back { proposal.expires } else { old.expires };
            Proposal { expires, ..old.clone() } == *proposal
        };
        let fits = head.account == AccountId::VENUE
            && head.answer.is_some_and(|it| (it.id.key == proposal.key) == waits)
            && earlier.as_ref().is_none_or(|it| it.as_ref().is_some_and(is_same));
        require!(all.verdict, AtMostOnce, fits, "{head:?}: {event:?} cannot follow {earlier:?}");
    }
}
