//! Mass quotes, maker protection and leases, as `docs/traders/rules.md` gives them.

use super::margin::signed;
use super::matching::Deal;
use super::*;
use crate::inherit::Reader;

const ORDERS_LOOKED_AT_MAX: usize = 2_000;
const LEASES_MAX: usize = 64;
const LEASE_MARKETS_MAX: usize = 256;

/// A protection, and what has filled under it.
#[derive(Clone, Copy, Debug)]
pub struct Guard {
    protection: Protection,
    /// When the window opened, and the value traded and bought less sold since.
    window: Option<(Millis, i128, i128)>,
    frozen_at: Option<Millis>,
}

/// A lease, when it ends unless it has run out, and the request that last renewed it.
#[derive(Clone, Debug)]
pub struct Leased {
    markets: Vec<MarketId>,
    pub ends: Option<Millis>,
    seq: u64,
}

impl Guard {
    pub(super) fn inherited(value: &mut Reader) -> Self {
        let (protection, window @ (_, size, _)) = value.next::<(_, (Millis, i128, i128))>();
        let (frozen_at, until) = value.next::<(Millis, Millis)>();
        let (window, frozen_at) =
            ((size > 0).then_some(window), (until.0 > 0).then_some(frozen_at));
        Self { protection, window, frozen_at }
    }

    fn is_frozen(&self, now: Millis) -> bool {
        let lasts = |at| self.protection.freeze.is_none_or(|it| (at..at + it).contains(&now));
        self.frozen_at.is_some_and(lasts)
    }

    pub(super) fn step_back(&mut self, times: [Millis; 2]) {
        let lasts =
            |opened| times.iter().all(|it| (opened..opened + self.protection.window).contains(it));
        self.window = self.window.filter(|it| lasts(it.0));
        self.frozen_at = self.frozen_at.filter(|_| times.iter().all(|it| self.is_frozen(*it)));
    }

    /// Counts a fill of this signed value. Returns whether it is the last.
    fn count(&mut self, value: i128, now: Millis) -> bool {
        let Protection { window, size: size_max, net: net_max, .. } = self.protection;
        let open = self.window.filter(|it| (it.0..it.0 + window).contains(&now));
        let (opened, size, net) = open.unwrap_or((now, 0, 0));
        let (size, net) = (size + value.abs(), net + value);
        let is_last =
            size_max.is_some_and(|it| size >= it.0) || net_max.is_some_and(|it| net.abs() >= it.0);
        self.window = (!is_last).then_some((opened, size, net));
        self.frozen_at = is_last.then_some(now);
        is_last
    }
}

impl Live {
    pub(super) fn is_quote(&self) -> bool {
        !self.order.reduce_only && self.extras.trigger.is_none()
    }
}

impl Exchange {
    pub(super) fn quote(&mut self, who: AccountId, ladder: &Ladder) -> Result<(), Reject> {
        self.check_market(ladder.market)?;
        let prices = ladder.bids.iter().rev().chain(&ladder.asks).map(|level| level.price);
        let is_valid = ladder.levels() <= LADDER_LEVELS_MAX
            && prices.is_sorted_by(|a, b| a < b)
            && ladder.first_id.0.checked_add(LADDER_LEVELS_MAX as u64).is_some();
        need(is_valid, Reject::SettingOutOfRange)?;
        let mut orders = self.orders_in(who, ladder.market);
        orders.retain(|it| !it.doom.is_by_cancel_all);
        let looks = orders.len().min(ORDERS_LOOKED_AT_MAX + 1) / 8;
        self.count_ops(who, looks);
        self.removals += if self.in_action { looks as u64 } else { 0 };
        need(orders.len() <= ORDERS_LOOKED_AT_MAX, Reject::OpenOrderLimit)?;
        orders.retain(|it| {
            let is_meant = it.order.tif == TimeInForce::PostOnly || ladder.levels() == 0;
            it.is_quote() && !it.is_nameless() && is_meant && it.doomed().is_none()
        });

        let (kept, shrinking, growing) = changes(ladder, orders);
        self.tell(who, Event::Quoted { kept, changes: (shrinking.len() + growing.len()) as u16 });
        let with_ids = |ops: Vec<Op>, ids| ops.into_iter().map(move |op| (op, ids));
        for (op, ids) in with_ids(shrinking, 0).chain(with_ids(growing, 1)) {
            let last = self.order_id_after(ids);
            self.removals += u64::from(self.in_action);
            self.make_way(who, &op);
            self.run_or_reject(who, &op, Ok(()));
            self.decline_if_rejected(who, &op);
            if !self.in_action && ids > 0 {
                self.use_up_order_ids(last);
            }
        }
        Ok(())
    }

    pub(super) fn protect(
        &mut self,
        who: AccountId,
        market: Option<MarketId>,
        protection: Option<Protection>,
    ) -> Result<(), Reject> {
        market.map_or(Ok(()), |market| self.check_market(market))?;
        let Some(protection @ Protection { window, size, net, freeze }) = protection else {
            self.account_mut(who).guards.remove(&market);
            return Ok(());
        };
        let in_range = |time: Millis| (100..=3_600_000).contains(&time.0);
        need(in_range(window) && freeze.is_none_or(in_range), Reject::TimeOutOfRange)?;
        need(size.or(net).is_some(), Reject::SettingOutOfRange)?;
        size.into_iter().chain(net).try_for_each(|limit| check_amount(limit.0))?;
        let guard = Guard { protection, window: None, frozen_at: None };
        self.account_mut(who).guards.insert(market, guard);
        Ok(())
    }

    pub(super) fn is_frozen(&self, who: AccountId, market: MarketId) -> bool {
        let guards = [Some(market), None].map(|scope| self.account(who).guards.get(&scope));
        guards.into_iter().flatten().any(|guard| guard.is_frozen(self.now))
    }

    /// Whether a fill of so many lots on a quote's side would be the last.
    pub(super) fn would_pull_quotes(&self, quote: Live, lots: i128) -> bool {
        let (id, market) = (quote.order.market, self.market(quote.order.market));
        let value = market.value(signed(quote.order.side, lots), market.mark);
        let guards =
            [Some(id), None].map(|scope| self.account(quote.owner).guards.get(&scope).copied());
        guards
            .into_iter()
            .flatten()
            .any(|mut it| !it.is_frozen(self.now) && it.count(value, self.now))
    }

    /// Follows a resting order's fill.
    pub(super) fn count_towards_protection(&mut self, live: Live, deal: Deal) {
        let (who, now, market) = (live.owner, self.now, self.market(deal.market));
        let value = market.value(signed(live.order.side, deal.lots), market.mark);
        for market in [Some(deal.market), None] {
            if let Some(guard) = self.account_mut(who).guards.get_mut(&market)
                && live.is_quote()
                && !guard.is_frozen(now)
                && guard.count(value, now)
            {
                let until = guard.protection.freeze.map(|freeze| now + freeze);
                self.tell(who, Event::Frozen { market, until });
                if market.is_none() && self.in_action {
                    self.pulls_due.insert(who);
                    self.pull_quotes(who, &[deal.market], RemoveReason::Protection);
                } else {
                    self.pull_quotes(who, market.as_slice(), RemoveReason::Protection);
                    self.pull_work += if market.is_none() { self.markets.len() as u64 } else { 0 };
                }
            }
        }
    }

    /// Ends a slow block.
    pub fn finish_pulls(&mut self) {
        for who in std::mem::take(&mut self.pulls_due) {
            self.pull_quotes(who, &[], RemoveReason::Protection);
            self.clear_leftovers();
        }
    }

    /// In these markets, or in all if there is none.
    pub(super) fn pull_quotes(
        &mut self,
        who: AccountId,
        markets: &[MarketId],
        reason: RemoveReason,
    ) {
        for market in self.market_ids() {
            if (markets.is_empty() || markets.contains(&market))
                && self
                    .orders_in(who, market)
                    .iter()
                    .any(|it| it.is_quote() && it.doomed().is_none())
            {
                self.doom_those(who, market, Live::is_quote, reason);
            }
        }
    }

    pub fn lease(
        &mut self,
        who: AccountId,
        id: RequestId,
        lease: Option<&Lease>,
    ) -> Result<(), Reject> {
        let session = (who, id.key, id.session);
        if let Some(Lease { within, markets }) = lease {
            need((500..=60_000).contains(&within.0), Reject::TimeOutOfRange)?;
            need(markets.len() <= LEASE_MARKETS_MAX, Reject::SettingOutOfRange)?;
            markets.iter().try_for_each(|market| self.check_market(*market))?;
            let has_ended = |it: &Leased| matches!(it.ends, None | Some(Millis(0)));
            if self.leases.get(&session).is_some_and(|it| has_ended(it) && id.seq <= it.seq) {
                return Err(Reject::Expired);
            }
            if self.leases.get(&session).is_none_or(has_ended) {
                self.admit_ops(who, 1 + self.stake_count(who) / 8)?;
            }
            self.make_room_for_lease(session)?;
            let ends = Some(self.now + *within);
            let leased = Leased { markets: markets.clone(), ends, seq: id.seq };
            self.leases.insert(session, leased);
        } else {
            self.leases.remove(&session);
        }
        self.tell(who, Event::Done);
        Ok(())
    }

    fn make_room_for_lease(
        &mut self,
        session: (AccountId, KeyId, SessionId),
    ) -> Result<(), Reject> {
        let others = || self.leases.iter().filter(|it| it.0.0 == session.0);
        if !self.leases.contains_key(&session) && others().count() == LEASES_MAX {
            let run_out = others().filter(|it| it.1.ends.is_none()).map(|it| *it.0);
            let oldest = run_out.min_by_key(|it| it.2).ok_or(Reject::TableFull)?;
            self.leases.remove(&oldest);
        }
        Ok(())
    }

    /// A wallet's lease that is in force ends the one that it names for good, even if that has yet to come.
    pub fn replace_lease(&mut self, who: AccountId, by: RequestId, named: SessionId) {
        self.tell(who, Event::Done);
        let own = self.leases.get(&(who, by.key, by.session));
        let Some(heirs) = own.filter(|it| it.ends > Some(Millis(0))).map(|it| it.markets.clone())
        else {
            return;
        };
        let old = (who, by.key, named);
        if self.make_room_for_lease(old).is_ok() {
            let unseen = Leased { markets: Vec::new(), ends: None, seq: 0 };
            self.leases.entry(old).or_insert(unseen).seq = u64::MAX;
            self.cut_off(old, Some(heirs));
        }
    }

    pub fn inherit_lease(
        &mut self,
        ((who, key), session): ((AccountId, KeyId), SessionId),
        (ends, seq, markets): (Option<Millis>, u64, Vec<MarketId>),
    ) {
        self.leases.insert((who, key, session), Leased { markets, ends, seq });
    }

    pub fn disconnect(&mut self, who: AccountId, by: RequestId, named: SessionId, seq: u64) {
        self.tell(who, Event::Done);
        let session = (who, by.key, named);
        if seq > 0 && self.leases.get(&session).is_some_and(|lease| lease.seq <= seq) {
            self.cut_off(session, None);
            let overtaken = if named == by.session { seq.min(by.seq.max(1) - 1) } else { seq };
            self.leases.get_mut(&session).expect("it has one").seq = overtaken;
        }
    }

    /// Orders need their lease, and nothing changes orders where the lease's wallet has signed a later one.
    fn check_under_lease(&self, request: &Request, session: SessionId) -> Result<(), Reject> {
        let (account, own) = (request.account, request.id.key);
        let holders = self.leases.keys().filter(|it| (it.0, it.2) == (account, session));
        let key = holders.map(|it| it.1).min_by_key(|key| (*key != own, *key)).unwrap_or(own);
        let lease = self.leases.get(&(account, key, session));
        let is_running = lease.is_some_and(|it| it.ends > Some(Millis(0)));
        for op in &request.ops {
            let (markets, needs_lease) = match op {
                Op::Place { order, .. } => (vec![order.market], !order.reduce_only),
                Op::Modify(it) | Op::Supersede(it) => (vec![it.order.market], true),
                Op::Quote(it) => (vec![it.market], it.levels() > 0),
                Op::CancelAll { market } => (Vec::from_iter(*market), false),
                Op::Cancel(OrderRef::Tag(_)) | Op::SetDeadMan { .. } => {
                    (lease.map(|it| it.markets.clone()).unwrap_or_default(), false)
                }
                Op::Replace { .. } if !is_running => return Err(Reject::Expired),
                _ => continue,
            };
            need(is_running || !needs_lease, Reject::Expired)?;
            for later in self.leased(account, key) {
                let covered = &self.leases[&(account, key, later)].markets;
                let is_covered = covered.is_empty()
                    || markets.is_empty()
                    || markets.iter().any(|it| covered.contains(it));
                need(!is_covered || later <= session.max(request.id.session), Reject::Expired)?;
            }
        }
        Ok(())
    }

    /// Says whether the session's lease has ended.
    pub fn begin_request(&self, request: &Request) -> Result<bool, Reject> {
        if let [.., Op::Disconnect { session, seq: 0 }, Op::Cancel(_)] = request.ops[..] {
            self.check_under_lease(request, session)?;
        }
        let rests = |it: &Order| !it.reduce_only && !orders::is_immediate(it);
        let quotes = |op: &Op| {
            matches!(op, Op::Quote(_)) || matches!(op, Op::Place { order, .. } if rests(order))
        };
        let lease = self.leases.get(&(request.account, request.id.key, request.id.session));
        if let Some(lease) = lease.filter(|_| request.ops.iter().any(quotes)) {
            need(lease.ends.is_some() || request.id.seq > lease.seq, Reject::Expired)?;
        }
        Ok(lease.is_some_and(|it| it.ends.is_none()))
    }

    /// A lease that has ended is due again if its session has just placed a quote in its markets.
    pub fn pull_late_quotes(&mut self, who: AccountId, id: RequestId) {
        let Some(lease) = self.leases.get_mut(&(who, id.key, id.session)) else { return };
        for (_, event) in self.events.iter().filter(|it| it.0 == who) {
            if let Event::Placed { order, extras, .. } = event
                && extras.as_ref().is_none_or(|it| it.trigger.is_none())
                && !order.reduce_only
                && !orders::is_immediate(order)
                && (lease.markets.is_empty() || lease.markets.contains(&order.market))
            {
                lease.ends.get_or_insert(Millis(0));
            }
        }
    }

    /// Ends the leases that have run out by this close.
    pub fn end_leases(&mut self, time: Millis) {
        let mut due: Vec<_> =
            self.leases.iter().filter_map(|(session, it)| Some((it.ends?, *session))).collect();
        due.sort();
        for (_, session) in due.into_iter().filter(|(ends, _)| *ends <= time) {
            self.cut_off(session, None);
        }
    }

    /// A key's sessions whose leases have not run out.
    pub fn leased(&self, who: AccountId, key: KeyId) -> Vec<SessionId> {
        let running = self.leases.iter().filter(|(_, it)| it.ends.is_some()).map(|it| *it.0);
        running.filter(|it| (it.0, it.1) == (who, key)).map(|it| it.2).collect()
    }

    pub fn cut_leases_short(&mut self, who: AccountId, key: KeyId) {
        for session in self.leased(who, key) {
            self.leases.get_mut(&(who, key, session)).expect("it has one").ends = Some(Millis(0));
        }
    }

    /// Ends a lease, and pulls its quotes but for those in the markets of the lease that replaces it.
    fn cut_off(&mut self, session: (AccountId, KeyId, SessionId), heirs: Option<Vec<MarketId>>) {
        let lease = self.leases.get_mut(&session).expect("it has one");
        let (was_running, mut markets) = (lease.ends.take().is_some(), lease.markets.clone());
        if let Some(heirs) = &heirs {
            markets = if markets.is_empty() { self.market_ids() } else { markets };
            markets.retain(|id| !heirs.is_empty() && !heirs.contains(id));
        }
        if was_running && (heirs.is_none() || !markets.is_empty()) {
            self.pull_quotes(session.0, &markets, RemoveReason::Disconnected);
            self.clear_leftovers();
        }
    }

    pub fn maker_info(&self, who: AccountId) -> Option<MakerInfo> {
        self.check_account(who).ok()?;
        let describe =
            |(market, it): (&_, &Guard)| (*market, it.protection, it.is_frozen(self.now));
        let mut protections: Vec<(Option<MarketId>, _, _)> =
            self.account(who).guards.iter().map(describe).collect();
        protections.sort_by_key(|it| it.0.is_none());
        let holding = self.market_ids().into_iter().filter(|id| self.market(*id).holds_takers);
        Some(MakerInfo { limits: self.limits_of(who), protections, holding: holding.collect() })
    }
}

/// How many of these quotes, oldest first, a ladder keeps, and the operations that make the rest so:
/// those that take away, and those that add.
fn changes(ladder: &Ladder, mut quotes: Vec<Live>) -> (u16, Vec<Op>, Vec<Op>) {
    let mut levels = Vec::new();
    for (side, of_side) in [(Side::Buy, &ladder.bids), (Side::Sell, &ladder.asks)] {
        for level in of_side {
            let at =
                quotes.iter().position(|it| (it.order.side, it.order.price) == (side, level.price));
            levels.push((side, level, at.map(|at| quotes.remove(at).order)));
        }
    }
    let is_taken =
        |id: &ClientOrderId| levels.iter().any(|it| it.2.is_some_and(|it| it.client_id == *id));
    let ids = std::iter::successors(Some(ladder.first_id), crate::numbering::next_in_ladder);
    let mut ids = ids.filter(|id| !is_taken(id));
    let mut changes: Vec<Op> = quotes.iter().map(|it| Op::cancel(it.order.client_id)).collect();
    let (mut kept, mut growing) = (0, Vec::new());
    for &(side, &Level { price, lots }, taken) in &levels {
        let replace = |old: Order| Op::Replace { order: OrderRef::Id(old.client_id), price, lots };
        match taken {
            Some(old) if old.lots == lots => kept += 1,
            Some(old) if old.lots > lots => changes.push(replace(old)),
            Some(old) => growing.push(replace(old)),
            None => {
                let (client_id, market) = (ids.next().expect("there is room"), ladder.market);
                let (tif, reduce_only) = (TimeInForce::PostOnly, false);
                growing.push(Op::place(Order {
                    client_id,
                    market,
                    side,
                    price,
                    lots,
                    tif,
                    reduce_only,
                }));
            }
        }
    }
    (kept, changes, growing)
}
