//! Only the venue's account has proposals. Each keeps its operation, and runs at most once, for another key.

use crate::verdict::{Verdict, require};
use kestrel_types::*;
use std::collections::BTreeMap;

/// Those that one stream has told of. One that has run is `None`.
#[derive(Debug, Default)]
pub(crate) struct Proposals(BTreeMap<ProposalId, Option<Proposal>>);

impl Proposals {
    /// Takes the next event of an account's stream. A step back of the time moves a proposal's end back.
    pub fn told(
        &mut self,
        head: UpdateHead,
        event: &Event,
        may_step_back: bool,
        verdict: &mut Verdict,
    ) {
        let (proposal, waits) = match event {
            Event::Proposed(it) => (&**it, true),
            Event::Approved(it) => (&**it, false),
            _ => return,
        };
        // It may have been made before the stream was joined.
        let earlier = self.0.insert(proposal.id, waits.then(|| proposal.clone()));
        let is_same = |old: &Proposal| {
            let expires =
                if may_step_back { old.expires.min(proposal.expires) } else { old.expires };
            Proposal { expires, ..old.clone() } == *proposal
        };
        let fits = head.account == AccountId::VENUE
            && head.answer.is_some_and(|it| (it.id.key == proposal.key) == waits)
            && earlier.as_ref().is_none_or(|it| it.as_ref().is_some_and(is_same));
        require!(verdict, AtMostOnce, fits, "{head:?}: {event:?} cannot follow {earlier:?}");
    }
}
