//! A wallet's actions: each runs at most once, in order and as it was posted, and its answer is true.

use super::{Status, Statuses, TICK_PARTS};
use crate::verdict::{Rule, Verdict, require};
use crate::{Summary, requests::are_results_of};
use kestrel_types::*;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

#[derive(Debug, Default)]
pub(super) struct Actions {
    /// By nonce, until it is refused, or both the socket and the stream have answered it.
    open: FxHashMap<u64, Action>,
    /// The highest nonce that has run, of those that were posted once.
    last_run: u64,
}

#[derive(Debug)]
struct Action {
    ops: SmallVec<[Op; 1]>,
    posted_at: Millis,
    is_reposted: bool,
    /// The socket's answer, and when it came.
    told: Option<(Statuses, Millis)>,
    /// The answer that follows from the stream.
    ran: Option<(Statuses, BlockHead)>,
}

impl Actions {
    pub fn posted(&mut self, nonce: u64, ops: SmallVec<[Op; 1]>, posted_at: Millis) {
        self.open
            .insert(nonce, Action { ops, posted_at, is_reposted: false, told: None, ran: None });
    }

    pub fn reposted(&mut self, nonce: u64, verdict: &mut Verdict) {
        if let Some(action) = self.open.get_mut(&nonce) {
            verdict.coverage.resent += u64::from(!std::mem::replace(&mut action.is_reposted, true));
        }
    }

    pub fn refused(&mut self, account: AccountId, nonce: u64, verdict: &mut Verdict) {
        verdict.coverage.refused += 1;
        let never_ran =
            self.open.remove(&nonce).is_some_and(|it| it.ran.is_none() && it.told.is_none());
        require!(
            verdict,
            Refusal,
            never_ran,
            "account {account}: nonce {nonce} ran, and was then refused"
        );
    }

    pub fn answered(
        &mut self,
        account: AccountId,
        nonce: u64,
        told: (Statuses, Millis),
        all: &mut Summary,
    ) {
        let is_first = self.open.get_mut(&nonce).is_some_and(|it| it.told.replace(told).is_none());
        require!(
            all.verdict,
            AtMostOnce,
            is_first,
            "account {account}: nonce {nonce} has two answers"
        );
        self.compare(account, nonce, all);
    }

    pub fn ran(&mut self, nonce: u64, block: BlockHead, update: &Update, all: &mut Summary) {
        let account = update.head.account;
        let Some(action) = self.open.get_mut(&nonce).filter(|it| it.ran.is_none()) else {
            let detail = format_args!(
                "account {account}: nonce {nonce} ran again, or was refused or never posted"
            );
            return all.verdict.flag(Rule::AtMostOnce, detail);
        };
        if !action.is_reposted {
            let last = std::mem::replace(&mut self.last_run, nonce);
            require!(
                all.verdict,
                AtMostOnce,
                last < nonce,
                "account {account}: nonce {nonce} ran after {last}"
            );
        }
        // The gateway ends each action with a cancel of no order.
        let mut results = Vec::from_iter(update.per_op());
        let is_marked =
            matches!(results.pop(), Some([Event::Gone(_) | Event::Rejected { .. }, ..]));
        // One that may log its socket on has another before that.
        if results.len() == action.ops.len() + 1 {
            results
                .pop_if(|it| matches!(it, [Event::Gone(OrderRef::Id(_)) | Event::Rejected { .. }]));
        }
        require!(
            all.verdict,
            AtMostOnce,
            is_marked && are_results_of(results.iter().copied(), &action.ops),
            "account {account}: the results of nonce {nonce} are not those of the items posted"
        );
        action.ran = Some((results.into_iter().map(status).collect(), block));
        self.compare(account, nonce, all);
    }

    fn compare(&mut self, account: AccountId, nonce: u64, all: &mut Summary) {
        let Some(Action { told: Some((told, at)), ran: Some((ran, block)), posted_at, .. }) =
            self.open.get(&nonce)
        else {
            return;
        };
        require!(
            all.verdict,
            Durable,
            told == ran,
            "account {account}: nonce {nonce} was answered {told:?}, but did {ran:?}"
        );
        all.acknowledged(*posted_at, *at, *block);
        all.verdict.coverage.acknowledged += 1;
        all.verdict.coverage.socket_answers_compared += 1;
        self.open.remove(&nonce);
    }

    pub fn finish(self, account: AccountId, verdict: &mut Verdict) {
        for (nonce, action) in self.open {
            verdict.coverage.in_doubt += u64::from(action.told.is_none());
            require!(
                verdict,
                Durable,
                action.told.is_none(),
                "account {account}: nonce {nonce} was acknowledged, but never ran"
            );
        }
    }
}

/// What an answer should say of a result and its consequences.
fn status(events: &[Event]) -> Status {
    let id = match events[0] {
        Event::Placed { order: Order { client_id, .. }, .. }
        | Event::Replaced { client_id, .. } => client_id,
        Event::Rejected { .. } | Event::Gone(_) => return Status::Error,
        _ => return Status::Success,
    };
    let (mut lots, mut value, mut rests) = (0_u128, 0, true);
    for event in events {
        match event {
            Event::Filled(fill) if fill.client_id == Some(id) => {
                lots += u128::from(fill.lots.0);
                value += u128::from(fill.lots.0) * u128::from(fill.price.0);
                rests = fill.lots_left > Lots::ZERO;
            }
            Event::Removed { client_id, .. } if *client_id == id => rests = false,
            _ => {}
        }
    }
    match (value * u128::from(TICK_PARTS)).checked_div(lots) {
        _ if rests => Status::Resting(id),
        Some(mean) => Status::Filled { id, lots: Lots(lots as u64), mean_price: mean as u64 },
        None => Status::Error,
    }
}
