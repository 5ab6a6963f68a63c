//! The model could share a mistake with the engine, so these promises are judged by themselves after each block.
//!
//! They use only requests, events and readings, and none of the rules' formulas for who gets what.

use crate::readings::{Customers, Reading, exposure};
use kestrel_machine::Machine;
use kestrel_model::Block;
use kestrel_types::*;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Promises {
    last: Customers,
    /// Those of the open block.
    requests: Vec<Request>,
    /// Whether a restore has had an entry in the open block, and in any.
    is_restored: bool,
    was_restored: bool,
    /// The most that moves of the mark and funding can have cost each pool since it last had no orders.
    drifted: Drifts,
    /// Each live bracket, with the lots that its entry has filled less those of its exits.
    brackets: Vec<(AccountId, Bracket, i128)>,
    /// The orders that only later rules would have given a cancelled one's place in a bracket.
    untied: Vec<(AccountId, ClientOrderId)>,
    /// The key behind each account's grant to a program, and behind its last announcement for one.
    givers: BTreeMap<(AccountId, AccountId), KeyId>,
    announcers: BTreeMap<AccountId, (AccountId, KeyId)>,
}

type Drifts = BTreeMap<(AccountId, MarketId), i128>;

/// A block, and the venue before and after it.
struct Step<'a> {
    before: &'a Customers,
    requests: &'a [Request],
    block: &'a Block,
    after: &'a Customers,
}

impl Promises {
    pub fn request(&mut self, request: &Request) {
        self.requests.push(request.clone());
    }

    pub fn restore(&mut self) {
        (self.is_restored, self.was_restored) = (true, true);
    }

    /// Names the promises that the machine's last block has broken.
    pub fn broken_by(&mut self, block: &Block, machine: &mut Machine) -> Vec<&'static str> {
        let (before, requests) =
            (std::mem::take(&mut self.last), std::mem::take(&mut self.requests));
        let after = before.after(block, machine);
        let step = Step { before: &before, requests: &requests, block, after: &after };
        let is_restored = std::mem::take(&mut self.is_restored);
        let kept = [
            ("EventsTellAllCollateral", step.events_tell_all_collateral()),
            ("FillsAreInTradeOrder", step.fills_are_in_trade_order()),
            ("EventsTellAllFunding", step.events_tell_all_funding()),
            ("FundingSparesHalfTheBackstop", step.funding_spares_half_the_backstop()),
            (
                "IsolatedOrdersHoldMargin",
                is_restored || step.isolated_orders_hold_margin(&self.drifted),
            ),
            ("CustomersShareALimit", step.customers_share_a_limit()),
            ("RestrictedMoneyStays", step.restricted_money_stays()),
            ("BlockedAccountsOnlyGetLiquidated", step.blocked_accounts_only_get_liquidated()),
            ("DebtorsMoneyStays", is_restored || step.debtors_money_stays()),
            // Random amends revoke single keys, as no block could have.
            (
                "SubAccountsHaveTheirMastersKeys",
                self.was_restored || step.keys_reach_sub_accounts(),
            ),
            ("DeadlinesAreMet", step.deadlines_are_met()),
            ("RightsEndWithTheirKey", self.rights_end_with_their_key(&step)),
            ("ExitsCloseWhatWasOpened", self.exits_close_what_was_opened(&step, machine)),
        ];
        self.drifted = step.drifted(&self.drifted);
        self.last = after;
        kept.into_iter().filter(|it| !it.1).map(|it| it.0).collect()
    }

    fn rights_end_with_their_key(&mut self, step: &Step) -> bool {
        for (head, event) in step.events() {
            let (Some(answer), Event::ProgramChanged(it)) = (head.answer, event) else { continue };
            match it.change {
                ProgramChange::Granted(_) => {
                    _ = self.givers.insert((it.by, it.program), answer.id.key)
                }
                ProgramChange::Announced(_) => {
                    _ = self.announcers.insert(it.program, (it.by, answer.id.key))
                }
                _ => {}
            }
        }
        let accounts = &step.after.accounts;
        let is_live = |who, key| accounts[&who].keys.iter().any(|it| it.0 == key);
        let waits = |program| {
            let upgrade = accounts[&program].ownership.as_ref().and_then(|it| it.upgrade.as_ref());
            upgrade.is_some_and(|it| it.left.0 > 0)
        };
        self.announcers.iter().all(|(program, (who, key))| !waits(*program) || is_live(*who, *key))
            && self.givers.iter().all(|((who, program), key)| {
                accounts[who].grants.iter().all(|it| it.0 != *program) || is_live(*who, *key)
            })
    }

    fn exits_close_what_was_opened(&mut self, step: &Step, machine: &mut Machine) -> bool {
        // An activation does not tie what earlier rules have left loose.
        for (who, id) in self.untied.extract_if(.., |_| machine.rules().hands_brackets_on()) {
            self.brackets.retain(|it| it.0 != who || it.1.ids().all(|own| own != id));
        }
        for update in &step.block.updates {
            let who = update.head.account;
            let is_answered = |it: &&Request| {
                it.account == who && update.head.answer.is_some_and(|answer| answer.id == it.id)
            };
            let Some(request) = step.requests.iter().find(is_answered) else {
                self.follow_brackets(who, None, &update.events);
                continue;
            };
            let mut cancelled = None;
            for (op, events) in request.ops.iter().zip(update.per_op()) {
                // A wallet's bracket can ask for ids, and then does not say which orders it ties.
                if let (Op::Bracket(bracket), Event::Done) = (op, &events[0])
                    && bracket.ids().all(|id| id.0 != u64::MAX)
                {
                    self.brackets.push((who, **bracket, 0));
                }
                let asks_for_id =
                    matches!(op, Op::Place { order, .. } if order.client_id.0 == u64::MAX);
                if let (Some(_), Event::Placed { order, .. }) = (cancelled, &events[0])
                    && asks_for_id
                    && !machine.rules().hands_brackets_on()
                {
                    self.untied.push((who, order.client_id));
                }
                self.follow_brackets(who, cancelled.take().filter(|_| asks_for_id), events);
                if let Event::Cancelled { client_id, .. } = events[0] {
                    cancelled = Some(client_id);
                }
            }
        }
        let is_kept = self.brackets.iter().all(|it| it.2 >= 0);
        // A breach under earlier rules is not one of every later block.
        self.brackets.iter_mut().for_each(|it| it.2 = it.2.max(0));
        self.brackets.retain(|&(account, bracket, _)| {
            let is_live = |id| {
                let found = machine.query(&Query::Order { account, order: OrderRef::Id(id) });
                matches!(found, Ok((_, Reply::Orders(all))) if all.iter().any(|it| it.order.market == bracket.market))
            };
            step.block.head.id.lane == Lane::Slow || bracket.exits().any(is_live)
        });
        is_kept
    }

    /// Takes one operation's events, or those of no request. An order placed in them succeeds the one `cancelled`.
    fn follow_brackets(
        &mut self,
        who: AccountId,
        cancelled: Option<ClientOrderId>,
        events: &[Event],
    ) {
        let superseded = events.iter().find_map(|it| match *it {
            Event::Removed { client_id, reason: RemoveReason::Superseded, .. } => Some(client_id),
            _ => None,
        });
        for (_, bracket, open) in self.brackets.iter_mut().filter(|it| it.0 == who) {
            for event in events {
                match event {
                    Event::Placed { order, .. } if order.market == bracket.market => {
                        let old =
                            bracket.ids_mut().find(|it| Some(**it) == cancelled.or(superseded));
                        old.into_iter().for_each(|id| *id = order.client_id);
                    }
                    Event::Filled(fill) if fill.market == bracket.market => {
                        let is_exit = bracket.exits().any(|it| Some(it) == fill.client_id);
                        let sign =
                            i128::from(fill.client_id == Some(bracket.entry)) - i128::from(is_exit);
                        *open += sign * i128::from(fill.lots.0);
                    }
                    _ => {}
                }
            }
        }
    }
}

impl Step<'_> {
    fn events(&self) -> impl Iterator<Item = (UpdateHead, &Event)> {
        self.block.updates.iter().flat_map(|it| it.events.iter().map(|event| (it.head, event)))
    }

    fn fills_are_in_trade_order(&self) -> bool {
        let mut last = BTreeMap::new();
        self.fills().all(|(who, it)| last.insert((who, it.market), it.trade) < Some(it.trade))
    }

    fn fills(&self) -> impl Iterator<Item = (AccountId, &Fill)> {
        self.events().filter_map(|(head, event)| match event {
            Event::Filled(fill) => Some((head.account, &**fill)),
            _ => None,
        })
    }

    fn blocked_accounts_only_get_liquidated(&self) -> bool {
        let may_have_lifted = self.events().any(|(_, event)| {
            matches!(event, Event::Memo(it) if matches!(**it, Memo::FirmLimits { .. }))
        });
        let is_blocked = |who| self.before.accounts.get(&who).is_some_and(|it| it.is_blocked);
        // A closing's orders are the venue's. No request asks for them, and they only take and reduce.
        let is_closed = |head: &UpdateHead| {
            head.answer.is_none() && self.before.accounts[&head.account].is_being_closed
        };
        let is_closings = |who: AccountId, id| {
            self.events().any(|(head, event)| {
                matches!(event, Event::Placed { order, .. } if head.account == who && Some(order.client_id) == id && is_closed(&head))
            })
        };
        let acts = |(head, event): (UpdateHead, &Event)| {
            is_blocked(head.account)
                && match event {
                    Event::Placed { order, .. } if is_closed(&head) => !order.reduce_only,
                    Event::Filled(fill) if is_closings(head.account, fill.client_id) => {
                        fill.kind == FillKind::Maker
                    }
                    Event::Placed { .. } | Event::Replaced { .. } | Event::Triggered { .. } => true,
                    Event::Filled(fill) => matches!(fill.kind, FillKind::Maker | FillKind::Taker),
                    Event::Queued { .. } => head.answer.is_some(),
                    _ => false,
                }
        };
        may_have_lifted || self.has_settings() || !self.events().any(acts)
    }

    fn funding_rates(&self) -> BTreeMap<MarketId, i32> {
        let marks = self.events().flat_map(|(_, event)| match event {
            Event::Marked(marks) => &marks[..],
            _ => &[],
        });
        marks.filter_map(|it| Some((it.market, it.funding_rate?.0))).collect()
    }

    /// Whether a setting may have had another value within the block than at both its ends.
    fn has_settings(&self) -> bool {
        self.events().any(|it| matches!(it.1, Event::Administered(_)))
    }

    /// Each account that was read both before and after.
    fn accounts(&self) -> impl Iterator<Item = (AccountId, &Reading, &Reading)> {
        self.before.accounts.iter().map(|(who, before)| (*who, before, &self.after.accounts[who]))
    }

    fn events_tell_all_collateral(&self) -> bool {
        let before = self.before.accounts.iter().map(|(who, it)| (*who, it.collateral()));
        let mut told = BTreeMap::from_iter(before);
        for (head, event) in self.events() {
            *told.entry(head.account).or_default() += match event {
                Event::Filled(fill) => fill.realised.0 - fill.fee.0,
                Event::Transfer { amount, .. } => amount.0,
                _ => 0,
            };
        }
        told.iter().all(|(who, sum)| self.after.accounts[who].collateral() == *sum)
    }

    fn events_tell_all_funding(&self) -> bool {
        let (rates, told) = (self.funding_rates(), self.events().map(|it| it.0.account));
        let told = BTreeSet::from_iter(told);
        self.accounts().filter(|it| !told.contains(&it.0)).all(|(_, before, after)| {
            let mut unfunded = after
                .info
                .positions
                .iter()
                .filter(|it| rates.get(&it.market).is_none_or(|it| *it == 0));
            unfunded
                .all(|it| it.funding.0 == before.position(it.market).map_or(0, |it| it.funding.0))
        })
    }

    fn funding_spares_half_the_backstop(&self) -> bool {
        let backstop = |market| self.after.market(market).spec.terms.backstop.0;
        let is_undone = self.after.time < self.before.time;
        is_undone
            || self.funding_rates().iter().all(|(market, rate)| 2 * rate.abs() <= backstop(*market))
    }

    /// The most that a lot's value may have changed by without a trade, in atoms.
    fn swing(&self, market: MarketId) -> i128 {
        let marks = [self.before, self.after].map(|it| it.markets.get(usize::from(market.0)));
        let sent = self.requests.iter().flat_map(|it| &it.ops).flat_map(|op| match op {
            Op::SetPrices(all) => &all[..],
            _ => &[],
        });
        let sent = sent.filter(|it| it.0 == market).map(|it| it.1);
        let prices = Vec::from_iter(marks.iter().flatten().map(|it| it.mark).chain(sent));
        let [low, high] =
            [prices.iter().min(), prices.iter().max()].map(|it| i128::from(it.unwrap().0));
        let tick = i128::from(self.after.market(market).spec.tick_value);
        let funding = self.funding_rates().get(&market).map_or(0, |rate| {
            high.saturating_mul(tick).saturating_mul(rate.abs().into()) / 1_000_000 + 1
        });
        (high - low).saturating_mul(tick).saturating_add(funding)
    }

    /// Adds this block's swings, which move both a pool's equity and its margin.
    fn drifted(&self, before: &Drifts) -> Drifts {
        let mut drifts = Drifts::new();
        for (who, reading) in &self.after.accounts {
            let has_orders = |it: &&PositionInfo| it.bid_lots + it.ask_lots > Lots::ZERO;
            for now in reading.info.positions.iter().filter(has_orders) {
                if now.isolated.is_none() {
                    continue;
                }
                let was = self.before.accounts.get(who).and_then(|it| it.position(now.market));
                let lots = exposure(now).max(was.map_or(0, exposure));
                let added = self.swing(now.market).saturating_mul(lots);
                let added = added.saturating_add(added / i128::from(now.leverage));
                let pool = (*who, now.market);
                drifts.insert(pool, added.saturating_add(before.get(&pool).copied().unwrap_or(0)));
            }
        }
        drifts
    }

    /// A pool that had its initial margin still has it, if nothing happened but that its own orders added to it.
    /// One that has `drifted` may have had it only thanks to what its orders borrowed, and no order borrows for a
    /// position's loss. So it may lack as much as it has drifted.
    fn isolated_orders_hold_margin(&self, drifted: &Drifts) -> bool {
        let ops = || self.requests.iter().flat_map(|it| it.ops.iter().map(|op| (it.account, op)));
        let is_calm = |who, market, sign| {
            let mut fills = self.fills().filter(|it| it.0 == who && it.1.market == market);
            self.swing(market) == 0
                && !self.has_settings()
                && ops().all(|it| it.0 != who || matches!(it.1, Op::Place { .. }))
                && fills.all(|(_, it)| {
                    it.kind == FillKind::Taker && (it.side == Side::Buy) == (sign > 0)
                })
        };
        self.accounts().all(|(who, before, after)| {
            after.info.positions.iter().all(|now| {
                let Some(was) = before.position(now.market) else { return true };
                let drift = drifted.get(&(who, now.market)).copied().unwrap_or(0);
                let lacks = |at: &Customers, it, excused: i128| {
                    at.isolated_free(it).is_some_and(|free| free < -excused)
                };
                let has_grown =
                    exposure(now) > exposure(was) && now.lots.0.signum() * was.lots.0.signum() >= 0;
                !(has_grown && lacks(self.after, now, drift))
                    || lacks(self.before, was, 0)
                    || !is_calm(who, now.market, now.lots.0)
            })
        })
    }

    fn customers_share_a_limit(&self) -> bool {
        let mut by_orders = self.fills().filter(|it| it.1.client_id.is_some());
        self.has_settings()
            || by_orders.all(|(who, Fill { market, side, .. })| {
                let [before, after] =
                    [self.before, self.after].map(|it| it.held(who, *market, *side));
                after <= before.max(self.after.market(*market).spec.terms.position_max.0)
            })
    }

    /// The accounts whose requests have sent money out of their customer's hands.
    fn senders(&self) -> impl Iterator<Item = AccountId> {
        use TransferReason::*;
        let is_sent = |event: &Event| matches!(event, Event::Transfer { amount, reason: Withdrawal | WithdrawalRequested | Transfer(_) } if amount.0 < 0);
        self.events()
            .filter(move |it| it.0.answer.is_some() && is_sent(it.1))
            .map(|it| it.0.account)
    }

    fn restricted_money_stays(&self) -> bool {
        let through_programs = self.events().filter_map(|(head, event)| match event {
            Event::Transfer { amount, reason: TransferReason::Program(_) } if amount.0 < 0 => {
                Some(head.account)
            }
            Event::ProgramChanged(it) if matches!(it.change, ProgramChange::Upgraded(_)) => {
                Some(it.by)
            }
            _ => None,
        });
        let is_active = |who| self.after.accounts[&who].profile.status == AccountStatus::Active;
        self.has_settings() || self.senders().chain(through_programs).all(is_active)
    }

    fn debtors_money_stays(&self) -> bool {
        self.senders().all(|who| self.before.owed_by_customer(who) == 0)
    }

    /// A sub-account has its master's readers, and exactly its owners. Earlier rules may have left it otherwise.
    fn keys_reach_sub_accounts(&self) -> bool {
        let matches = |at: &Customers, who| {
            let Some(master) = at.accounts.get(&who).and_then(|it| it.profile.master) else {
                return true;
            };
            let keys = |who, role| {
                let all = at.accounts[&who].keys.iter().filter(move |it| it.1.role == role);
                BTreeSet::from_iter(all.map(|it| it.1.key))
            };
            keys(who, Role::Owner) == keys(master, Role::Owner)
                && keys(who, Role::Reader).is_superset(&keys(master, Role::Reader))
        };
        self.after
            .accounts
            .keys()
            .all(|who| matches(self.after, *who) || !matches(self.before, *who))
    }

    /// No agent and no trader's dead-man switch outlasts the first close from its time on.
    fn deadlines_are_met(&self) -> bool {
        let traders = self.after.accounts.values().filter(|it| it.ownership.is_none());
        let mut ends = traders
            .flat_map(|it| it.profile.agents.iter().map(|it| it.until).chain([it.info.dead_man]));
        ends.all(|end| end.is_none_or(|it| it > self.after.time))
    }
}
