//! Who may see an account's margin and positions. See `docs/operators/security.md`.
//!
//! Viewers change in fast blocks and count at once. So a planner guesses that they are as at the boundary,
//! which settling confirms. A wrong guess must not leave the matching thread much to compute.

use crate::account_lists::{AccountLists, ListRow};
use crate::{host::Host, snapshot::Snapshot, trace::Response};
use kestrel_types::*;
use kestrel_vm::{Appraisal, HostCall, Meter, OpResult, Reply, Run, gas};

/// Each account has at most 64.
pub(crate) type Viewers = AccountLists<0x88, 64>;
pub(crate) type ViewersRow = ListRow<0x88>;

impl Snapshot {
    /// Whether a running program needs more than the call itself to see an account.
    pub fn is_stranger(&self, run: &Run, account: AccountId) -> bool {
        self.rules.hides_accounts() && account != run.program() && account != run.sender()
    }

    /// Whether an account is a program's, or has opened itself to `viewer` or to its deployer.
    pub fn is_open(&self, account: AccountId, viewer: Option<AccountId>) -> bool {
        self.is_open_by(Viewers::of, account, viewer)
    }

    /// The same at the boundary.
    pub fn was_open(&self, account: AccountId, viewer: AccountId) -> bool {
        self.is_open_by(Viewers::at_boundary, account, Some(viewer))
    }

    /// Whether the boundary has an account, and its viewers are as they were then.
    pub fn has_same_viewers(&self, account: AccountId) -> bool {
        self.accounts.has(account) && !self.viewers.read().has_changed(account)
    }

    fn is_open_by(
        &self,
        viewers: impl Fn(&Viewers, AccountId) -> &[AccountId],
        account: AccountId,
        viewer: Option<AccountId>,
    ) -> bool {
        let deployer = viewer.and_then(|viewer| self.programs.read().deployer(viewer));
        let is_viewer = |it: &AccountId| viewers(&self.viewers.read(), account).contains(it);
        [deployer, viewer].iter().flatten().any(is_viewer) || self.programs.read().exists(account)
    }

    /// Whether this reads an account that the boundary lacks, which gives none whatever has happened since.
    pub fn reads_nothing(&self, call: &HostCall) -> bool {
        self.rules.plans_reads_of_strangers()
            && matches!(call, HostCall::Account(account) if !self.accounts.has(*account))
    }

    /// The gas with which a call ends if this host call finds that an account has closed since the
    /// boundary. To go on, it would have to do more computing again than matching may wait for.
    pub fn ends_if_closed(&self, run: &Run, call: &HostCall) -> Option<Meter> {
        let meter = run.meter();
        let is_heavy = !meter.is_late() && meter.used() > gas::LATE_MAX;
        let was_open =
            matches!(*call, HostCall::Account(it) if is_heavy && self.was_open(it, run.program()));
        (was_open && self.rules.plans_reads_of_strangers()).then_some(*meter)
    }
}

impl Host<'_> {
    /// Answers a host call as far as its program may see, or gives `None` as [`Host::answer`] does.
    pub fn answer_if_shown(&mut self, run: &mut Run, call: HostCall) -> Option<Response> {
        if !self.snapshot.rules.hides_sound_pools() {
            return self.answer_if_shown_3(run, call);
        }
        let (program, work_left) = (run.program(), run.work_left());
        let target =
            if let HostCall::Liquidate { account, .. } = call { Some(account) } else { None };
        let subject = target.or(call.reveals()).filter(|_| !self.snapshot.reads_nothing(&call));
        let Some(account) = subject.filter(|it| self.is_closed(run, *it)) else {
            let is_newly_open = subject.is_some_and(|it| {
                self.snapshot.is_stranger(run, it) && !self.snapshot.was_open(it, program)
            });
            let stakes = target.map_or(0, |account| self.exchange.stake_count(account));
            // Anyone may call a viewer's program, and is told the gas.
            let padded = match call {
                HostCall::Appraise { account, .. }
                    if self.snapshot.rules.prices_listed_markets()
                        && self.snapshot.is_stranger(run, account)
                        && self.is_hidden_from(account, None) =>
                {
                    let held = self.exchange.stake_count(account);
                    Some(kestrel_vm::gas::viewed_stakes(held, self.exchange.market_count()))
                }
                _ => None,
            };
            let Response { reply, late } = self.answer(program, call, work_left)?;
            let reply = match padded {
                Some(stakes) => reply.as_if_walking(stakes),
                None => reply.after_walking(stakes),
            };
            return Some(Response { reply, late: late || is_newly_open });
        };
        run.charge_for_closed_account(self.exchange.market_count());
        if target.is_none() {
            return Some(self.look_at_closed(account, &call).into());
        }
        let mut reply = self.answer(program, call, work_left)?.reply;
        if let Some(why) = wait_in(&mut reply) {
            *why = Reject::NotLiquidatable;
        }
        Some(reply.into())
    }

    /// Neither the reply nor its gas may depend on a pool that cannot be liquidated.
    fn look_at_closed(&mut self, id: AccountId, call: &HostCall) -> Reply {
        let refusal = |why| Reply::Acted(Err(why));
        match (call, self.exchange.liquidatable_part(id)) {
            (&HostCall::Appraise { positions: is_full, .. }, Some((mut account, true))) => {
                let positions = account.positions.len();
                account.positions.retain(|_| is_full);
                let totals = self.block.appraiser.totals(self.exchange, id);
                let appraisal = totals.map(|(.., worth)| Appraisal { account, positions, worth });
                Reply::Appraisal(appraisal.map(Box::new))
            }
            // Programs count on it never to be refused.
            (HostCall::Appraise { .. }, _) => Reply::Appraisal(None),
            (&HostCall::RequireMargin { free, .. }, Some((_, true))) => {
                Reply::Acted(self.exchange.require_free_margin(id, free))
            }
            (HostCall::RequireMargin { .. }, _) | (_, None) => refusal(Reject::NotPermitted),
            (_, Some((info, true))) if !self.exchange.can_value(&info) => {
                refusal(Reject::StalePrice)
            }
            (HostCall::CurrentTotals(_), Some((mut info, _))) => {
                let positions = std::mem::take(&mut info.positions).len();
                Reply::Totals(Some((info, positions)))
            }
            (_, Some((info, _))) => Reply::Account(Some(info)),
        }
    }

    /// As rules 1 to 3 answer.
    fn answer_if_shown_3(&mut self, run: &mut Run, call: HostCall) -> Option<Response> {
        let (program, work_left) = (run.program(), run.work_left());
        if let HostCall::Liquidate { account, .. } = call {
            let stakes = gas::private_stakes(self.exchange.stake_count(account));
            let mut reply = self.answer(program, call, work_left)?.reply;
            if let Some(why) = wait_in(&mut reply)
                && self.is_closed(run, account)
                && !self.exchange.is_liquidatable(account)
            {
                *why = Reject::NotLiquidatable;
            }
            return Some(reply.after_walking(stakes).into());
        }
        let Some(account) = call.reveals().filter(|account| self.is_closed(run, *account)) else {
            return self.answer(program, call, work_left);
        };
        run.charge_for_closed_account(self.exchange.market_count());
        match call {
            _ if self.exchange.is_liquidatable(account) => self.answer(program, call, work_left),
            HostCall::Appraise { .. } => Some(Reply::Appraisal(None).into()),
            _ => Some(Reply::Acted(Err(Reject::NotPermitted)).into()),
        }
    }

    pub fn is_closed(&self, run: &Run, account: AccountId) -> bool {
        self.snapshot.is_stranger(run, account) && self.is_closed_to(account, run.program())
    }

    pub fn is_closed_to(&self, account: AccountId, program: AccountId) -> bool {
        self.is_hidden_from(account, Some(program))
    }

    /// Beyond [`Snapshot::is_open`], it knows this block's new programs, and who does not exist.
    fn is_hidden_from(&self, account: AccountId, viewer: Option<AccountId>) -> bool {
        self.exchange.account_ids().has(account)
            && self.block.deployed.first().is_none_or(|new| account < new.program)
            && !self.snapshot.is_open(account, viewer)
    }
}

/// The reason, if a liquidation waits only for a mark or a market. That shows a position.
fn wait_in(reply: &mut Reply) -> Option<&mut Reject> {
    let Reply::Traded(traded) = reply else { return None };
    match &mut traded.results[..] {
        [OpResult::Rejected(why @ (Reject::StalePrice | Reject::MarketNotOpen))] => Some(why),
        _ => None,
    }
}
