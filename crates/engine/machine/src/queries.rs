//! Answers questions about the state, exactly as of the last closed or sealed block.

use crate::keys::{KeyRef, KeyRow};
use crate::{DryRun, Machine};
use kestrel_types::*;

impl Machine {
    /// Answers any query but the archive's. Gives `Busy` unless [`Machine::at_rest`].
    ///
    /// A dry run computes right here. To keep that off the matching thread, use
    /// [`Machine::start_dry_run`] instead.
    pub fn query(&mut self, query: &Query) -> QueryResult {
        match query {
            Query::History { .. }
            | Query::Sweep(_)
            | Query::Receipts(_)
            | Query::Receipt(_)
            | Query::Chart(_)
            | Query::BlockTime(_)
            | Query::FirstAnswer(_)
            | Query::Activity { .. }
            | Query::Stories { .. }
            | Query::Scan(_)
            | Query::Records(_) => Err(QueryError::Unavailable),
            _ if !self.at_rest() => Err(QueryError::Busy),
            Query::DryRun { sender, call } => {
                let mut run = self.start_dry_run(*sender, call.clone())?;
                run.compute();
                self.finish_dry_run(run)
            }
            Query::TradersDryRun { sender, call } => {
                let mut run = self.start_traders_dry_run(*sender, call.clone())?;
                run.compute();
                self.finish_dry_run(run)
            }
            Query::Trace { sender, call, reader } => {
                let mut run = self.start_trace(*sender, (**call).clone(), *reader)?;
                run.compute();
                self.finish_dry_run(run)
            }
            _ => Ok((self.head, self.look_up(query).map_err(QueryError::Rejected)?)),
        }
    }

    /// Begins a dry run whose heavy part can run on another thread.
    pub fn start_dry_run(&self, sender: AccountId, call: Call) -> Result<DryRun, QueryError> {
        let sender = self.known(sender).map_err(QueryError::Rejected)?;
        self.slow.start_dry_run(sender, call, &self.exchange).map_err(QueryError::Rejected)
    }

    /// The same for a call that comes with a trader's key.
    pub fn start_traders_dry_run(
        &self,
        sender: AccountId,
        call: Call,
    ) -> Result<DryRun, QueryError> {
        if !crate::keys::permits(Some(Role::Trader), &Op::Call(call.clone().into())) {
            return Err(QueryError::Rejected(Reject::NotPermitted));
        }
        let is_allowed = self.allows_traders_call(sender, &call);
        Ok(self.start_dry_run(sender, call)?.of_a_trader(is_allowed))
    }

    /// The same for a trace.
    pub fn start_trace(
        &self,
        sender: AccountId,
        call: Call,
        reader: TraceReader,
    ) -> Result<DryRun, QueryError> {
        let run = match reader {
            _ if !self.rules().has_owners() => Err(QueryError::RulesNotActive),
            TraceReader::Trader => self.start_traders_dry_run(sender, call),
            TraceReader::Sender | TraceReader::Operator => self.start_dry_run(sender, call),
        };
        Ok(run?.traced_for(reader))
    }

    /// Has a dry run forget what it read before a seal. Says whether it must then be computed again.
    pub fn renew_dry_run(&self, run: &mut DryRun) -> bool {
        self.slow.renew_dry_run(run)
    }

    /// Settles a computed dry run, and undoes it. Gives `Busy` unless [`Machine::at_rest`], or if
    /// a seal since it was computed has left too much to do again.
    pub fn finish_dry_run(&mut self, run: DryRun) -> QueryResult {
        if !self.at_rest() {
            return Err(QueryError::Busy);
        }
        let reply = self.slow.finish_dry_run(run, &mut self.exchange).ok_or(QueryError::Busy)?;
        Ok((self.head, reply))
    }

    /// The number of an account's first update, if it has had one.
    pub fn first_update(&self, account: AccountId) -> Result<Option<UpdateSeq>, QueryError> {
        let span = self.span_after(Stream::Account(account), 0)?;
        Ok((span.last > span.after).then_some(UpdateSeq(span.after + 1)))
    }

    /// Whose part of a shared budget an account uses, if it exists.
    pub fn customer_of(&self, account: AccountId) -> Option<AccountId> {
        Some(self.exchange.controls().customer_of(self.known(account).ok()?))
    }

    /// The latest time from which the venue has stepped back, or zero.
    pub fn stepped_back_from(&self) -> Millis {
        self.exchange.stepped_back_from()
    }

    /// Those of the orders that are live, if they are asked for as they are now.
    pub fn live_orders(&self, account: AccountId, orders: &Orders) -> Vec<OrderInfo> {
        match orders {
            Orders::Open(after) => {
                self.exchange.orders(account, *after, OPEN_PAGE_MAX).unwrap_or_default()
            }
            Orders::Named(name) => self.exchange.order(account, name).into_iter().collect(),
            Orders::AsOf(_) | Orders::Ended(_) => Vec::new(),
        }
    }

    pub(crate) fn known(&self, account: AccountId) -> Result<AccountId, Reject> {
        self.exchange.account_ids().has(account).then_some(account).ok_or(Reject::UnknownAccount)
    }

    fn traded_orders(&self, account: AccountId, after: OrderId) -> Result<Reply, Reject> {
        let orders = self.exchange.orders(account, after, OPEN_PAGE_MAX)?.into_iter();
        let traded = |it: OrderInfo| self.exchange.traded_by(account, it.order.client_id);
        Ok(Reply::TradedOrders(orders.map(|it| (it, traded(it))).collect()))
    }

    fn names_from(&self, account: AccountId, from: u64) -> Result<Reply, Reject> {
        Ok(Reply::Names(self.names[self.known(account)?].page(account, from).into()))
    }

    fn liquidatable_from(&mut self, first: AccountId) -> Vec<AccountId> {
        let rest = self.exchange.account_ids().starting_at(first.slot() as u32);
        let mut page = Vec::from_iter(rest.take(PAGE_MAX as usize));
        page.retain(|id| self.exchange.is_liquidatable(*id));
        page
    }

    fn look_up(&mut self, query: &Query) -> Result<Reply, Reject> {
        let program = |id| self.slow.program(id).ok_or(Reject::UnknownProgram);
        Ok(match query {
            Query::Key { .. } | Query::Holder { .. } => self.look_up_rights(query)?,
            Query::IsSpent { .. } | Query::FirmLimits(_) => self.look_up_rights(query)?,
            Query::Sessions { .. } => self.look_up_rights(query)?,
            Query::Logon { .. } | Query::Permissions(_) => self.look_up_rights(query)?,
            Query::Keys(_) | Query::Viewers(_) | Query::Payees(_) => self.look_up_rights(query)?,
            Query::Account(account) => Reply::Account(self.exchange.account_for_owner(*account)?),
            Query::Orders { account, after, limit } => {
                Reply::Orders(self.exchange.orders(*account, *after, PAGE_MAX.min(*limit))?)
            }
            Query::TradedOrders { account, after } => self.traded_orders(*account, *after)?,
            Query::Names { account, from } => self.names_from(*account, *from)?,
            Query::Order { account, order } => Reply::Orders(
                self.exchange.order(self.known(*account)?, order).into_iter().collect(),
            ),
            Query::Profile(account) => Reply::Profile(self.profile(self.known(*account)?)),
            Query::WithdrawalRequest { account, reference } => {
                let found = self.customers.requests.get(self.known(*account)?, reference);
                Reply::WithdrawalRequests(found.into_iter().collect())
            }
            Query::PendingWithdrawals { account, after } => {
                let account = account.map(|it| self.known(it)).transpose()?;
                Reply::WithdrawalRequests(self.customers.requests.page(account, after.clone()))
            }
            Query::OrderTimes { account, orders } => self.times_of(self.known(*account)?, orders),
            Query::Markets => Reply::Markets(self.exchange.markets()),
            Query::Book { market, depth } => {
                Reply::Book(self.exchange.book(*market, PAGE_MAX.min(*depth))?)
            }
            Query::Venue => self.totals(),
            Query::Ownership(id) => {
                Reply::Ownership(self.slow.ownership(*id).ok_or(Reject::UnknownProgram)?)
            }
            Query::WakeUps { program: id, from } => Reply::WakeUps(
                self.exchange.program_time(),
                self.slow.wake_ups(program(*id)?.id, *from),
            ),
            Query::Grants(account) => {
                Reply::Grants(self.slow.grants(self.known(*account)?, self.exchange.time()))
            }
            Query::Schema(id) => self.schema_of(*id)?,
            Query::Holdings { account, from } => {
                Reply::Holdings(self.slow.holdings(self.known(*account)?, *from))
            }
            Query::Program(id) => Reply::Program(program(*id)?),
            Query::Storage { program: id, key } => {
                Reply::Storage(self.slow.storage(program(*id)?.id, key))
            }
            Query::QueuePlace(call) => Reply::QueuePlace(self.slow.queue_place(*call)),
            Query::Movement { sender, reference } => {
                Reply::Movement(self.movements.get(self.known(*sender)?, reference))
            }
            Query::ShownAccount { account, viewer } => {
                Reply::Account(self.shown_account(*account, *viewer)?)
            }
            Query::Liquidatable(first) => Reply::Accounts(self.liquidatable_from(*first)),
            Query::Directory { from_slot } => Reply::Directory(self.directory(*from_slot)?),
            Query::Withdrawals => Reply::Withdrawals(self.withdrawals_info()),
            Query::Closing(id) => Reply::Closing(self.closing_info(self.known(*id)?).into()),
            Query::Recoveries(id) => Reply::Recoveries(self.recovery_info(self.known(*id)?)),
            Query::Operators => Reply::Operators(self.operators_info()),
            Query::Fees(account) => Reply::Fees(self.exchange.fees(*account)?),
            Query::Fund => Reply::Fund(self.exchange.fund()),
            Query::Withheld(account) => {
                let account = account.map(|it| self.known(it)).transpose()?;
                Reply::Withheld(self.exchange.withheld(account))
            }
            Query::Owed(account) => Reply::Owed(self.needed_to_clear(self.known(*account)?)),
            Query::Maker(account) => Reply::Maker(self.exchange.maker(*account)?),
            Query::Memory(id) => {
                Reply::Memory(self.slow.memory_of(self.known(*id)?, &self.exchange))
            }
            Query::Marks => Reply::Marks(self.exchange.marks()),
            Query::Census(query) => Reply::Census(self.exchange.census(query).into()),
            Query::Depth { market, depth } => Reply::Depth(self.exchange.depth(*market, *depth)?),
            Query::LargestTrades { account, market } => {
                Reply::LargestTrades(self.exchange.largest_trades(*account, *market)?)
            }
            Query::Funded(account) => Reply::Funded(self.exchange.funding_of(*account)?),
            Query::Contexts => Reply::Contexts(self.exchange.contexts()),
            Query::Rules => Reply::Rules(self.rules()),
            Query::StreamEnd(stream) => self.cursor_before(*stream, 0)?,
            Query::CursorBefore { stream, count } => self.cursor_before(*stream, *count)?,
            Query::DryRun { .. }
            | Query::TradersDryRun { .. }
            | Query::Trace { .. }
            | Query::History { .. }
            | Query::Sweep(_)
            | Query::Receipts(_)
            | Query::Receipt(_)
            | Query::Chart(_)
            | Query::BlockTime(_)
            | Query::FirstAnswer(_)
            | Query::Activity { .. }
            | Query::Stories { .. }
            | Query::Scan(_)
            | Query::Records(_) => unreachable!("`query` deals with these"),
        })
    }

    fn look_up_rights(&mut self, query: &Query) -> Result<Reply, Reject> {
        Ok(match query {
            Query::Key { account: Some(account), key } => {
                self.key_reply(self.keys.find(*account, *key).filter(|it| !it.1.revoked))?
            }
            Query::Logon { account, key, session } => {
                let found = Query::Key { account: Some(*account), key: *key };
                let Reply::Key(key) = self.look_up_rights(&found)? else { unreachable!() };
                let customer = self.exchange.controls().head_of(*account);
                match self.leases[*account].renewed_by(((*account, key.id), *session)) {
                    Some(renewed_by) if self.rules().tells_logons_the_last_renewal() => {
                        Reply::LeasedLogon { key, renewed_by, customer }
                    }
                    lease => Reply::Logon { key, has_lease: lease.is_some(), customer },
                }
            }
            Query::Key { account: None, key } => self.best_claim(self.keys.claims(*key))?,
            Query::Holder { key, among: Among::Only(account) } => {
                self.key_reply(self.keys.find(*account, *key))?
            }
            Query::Holder { key, among: Among::ShownTo(viewer) } => {
                let mut claims = Vec::from_iter(self.keys.claims(*key));
                // Or anybody could answer for an address, by adding it and showing its own account.
                claims.retain(|it @ ((account, _), _)| {
                    self.is_proven(it) || Some(*account) == *viewer
                });
                claims.retain(|((account, _), _)| self.shown_account(*account, *viewer).is_ok());
                self.best_claim(claims.into_iter())?
            }
            Query::Holder { key, among: Among::Signed(nonce) } => self.home_of(*key, *nonce)?,
            Query::Keys(account) => Reply::Keys(self.keys.live(self.known(*account)?).collect()),
            Query::Payees(address) => Reply::Accounts(self.payees(*address)),
            Query::Viewers(account) => Reply::Accounts(self.slow.viewers(self.known(*account)?)),
            Query::FirmLimits(account) => {
                Reply::FirmLimits(self.firm_info(self.known(*account)?).into())
            }
            Query::Permissions(account) => {
                Reply::Permissions(self.keys.permissions.of(self.known(*account)?).clone())
            }
            Query::Sessions { account, key } => {
                Reply::Sessions(self.keys.sessions[*account].last_requests((*account, *key)))
            }
            Query::IsSpent { account, id } => {
                let is_spent = self.is_spent(*account, *id);
                Reply::IsSpent(is_spent.ok_or(Reject::UnknownKey)?)
            }
            _ => unreachable!("`look_up` deals with the others"),
        })
    }

    fn totals(&mut self) -> Reply {
        let mut venue = self.exchange.venue();
        self.slow.add_totals(&mut venue);
        Reply::Venue(venue)
    }

    fn schema_of(&self, program: AccountId) -> Result<Reply, Reject> {
        let upgrades = self.slow.ownership(program).ok_or(Reject::UnknownProgram)?.upgrades;
        Ok(Reply::Schema { text: self.slow.schema(program), upgrades })
    }

    fn times_of(&mut self, account: AccountId, orders: &[ClientOrderId]) -> Reply {
        let time = |id: &ClientOrderId| {
            let named = self.order_times.names().and_then(|names| names.order_of(*id));
            let (origin, place) = self.exchange.places_of(account, *id).or(named.zip(named))?;
            let OrderTime { origin, not_before, .. } = self.order_times.time_of(origin)?;
            Some(OrderTime { origin, not_before, ..self.order_times.time_of(place)? })
        };
        Reply::OrderTimes(orders.iter().take(PAGE_MAX as usize).map(time).collect())
    }

    fn shown_account(
        &mut self,
        account: AccountId,
        viewer: Option<AccountId>,
    ) -> Result<AccountInfo, Reject> {
        if viewer == Some(self.known(account)?) || self.slow.program(account).is_some() {
            self.exchange.account_for_owner(account)
        } else if self.slow.is_open(account, viewer) {
            let all = self.exchange.account_for_owner(account)?;
            Ok(match self.rules().hides_sound_pools() {
                true => all.without_orders(),
                false => all,
            })
        } else if self.rules().hides_sound_pools() {
            Ok(self.exchange.liquidatable_part(account).ok_or(Reject::NotPermitted)?.0)
        } else if self.exchange.is_liquidatable(account) {
            self.exchange.account(account)
        } else {
            Err(Reject::NotPermitted)
        }
    }

    /// Where a stream's numbering stands. After a restore that can be past its last item.
    pub(crate) fn counter(&self, stream: Stream) -> Result<u64, Reject> {
        Ok(match stream {
            Stream::Account(account) => self.streams[account].last(self.known(account)?).0,
            Stream::Trades(market) => self.exchange.market(market)?.last_trade.0,
            Stream::Book(market) => self.exchange.book(market, 0)?.seq.0,
        })
    }

    fn cursor_before(&self, stream: Stream, count: u64) -> Result<Reply, Reject> {
        Ok(Reply::StreamEnd(self.forks.cursor_before(stream, self.counter(stream)?, count)))
    }

    /// Anybody can claim an address, so a claim that its holder or the operator has borne out comes
    /// first. That is so even once it is revoked, or a resend would run again in another account.
    fn best_claim(&self, claims: impl Iterator<Item = (KeyRef, KeyRow)>) -> Result<Reply, Reject> {
        let rank = |it: &(KeyRef, KeyRow)| (self.is_proven(it), !it.1.revoked);
        let counts = |it: &_| rank(it) > (false, false) || !self.rules().shares_addresses();
        let mut claims = Vec::from_iter(claims.filter(counts));
        // A sub-account has its master's keys, and is meant only when it is named.
        claims.retain(|((account, _), row)| {
            let master = self.exchange.controls().own(*account).master;
            master.is_none_or(|master| self.keys.find(master, row.grant.key).is_none())
        });
        claims.sort_by_key(rank);
        match &claims[..] {
            [.., second, best] if rank(second) == rank(best) => Err(Reject::AlreadyInUse),
            _ => self.key_reply(claims.pop()),
        }
    }

    /// A nonce runs once in each account, so a resend must go where it went first, wherever its wallet is now.
    fn home_of(&self, address: PublicKey, nonce: SessionId) -> Result<Reply, Reject> {
        let mut claims = Vec::from_iter(self.keys.claims(address));
        claims.retain(|((account, _), _)| self.check_no_sub_account(*account).is_ok());
        let sessions = &self.keys.sessions;
        let remembered = claims.iter().find(|(key, _)| sessions[key.0].remembers(*key, nonce));
        let forgotten = claims.iter().filter(|it| nonce <= it.1.floor).min_by_key(|it| it.1.floor);
        let used = remembered.or(forgotten);
        let mut reply = match used {
            Some(used) => self.key_reply(Some(*used))?,
            None => self.best_claim(self.keys.claims(address))?,
        };
        if let Reply::Key(KeyInfo { account, session_floor, .. }) = &mut reply {
            let others = claims.iter().filter(|(key, _)| key.0 != *account);
            let highest =
                others.filter_map(|(key, row)| Some(sessions[key.0].highest(*key)?.max(row.floor)));
            *session_floor =
                used.map_or(highest.max().unwrap_or_default(), |_| SessionId(u64::MAX));
        }
        Ok(reply)
    }

    fn is_proven(&self, (key, row): &(KeyRef, KeyRow)) -> bool {
        row.floor > SessionId(0) || self.keys.sessions[key.0].highest(*key).is_some()
    }

    fn key_reply(&self, found: Option<(KeyRef, KeyRow)>) -> Result<Reply, Reject> {
        let ((account, id), row) = found.ok_or(Reject::UnknownKey)?;
        let (session_floor, last_update) =
            (row.floor_after(&self.keys.cutoff), self.streams[account].last(account));
        Ok(Reply::Key(KeyInfo { account, id, role: row.grant.role, session_floor, last_update }))
    }
}
