//! Questions about the present state.

use crate::Model;
use kestrel_types::*;

impl Model {
    /// Answers a question about accounts, orders, markets, programs or totals. Gives none for an
    /// unknown subject, and for the kinds of question that the model leaves out.
    pub fn query(&self, query: &Query) -> Option<Reply> {
        let (exchange, programs) = (&self.now.exchange, &self.now.programs);
        let known = |who| exchange.check_account(who).ok().map(|()| who);
        Some(match *query {
            Query::Account(who) => Reply::Account(exchange.less_its_share(who)?),
            Query::Keys(who) => Reply::Keys(self.keys.live(known(who)?)),
            Query::Orders { account, after, limit } => {
                exchange.check_account(account).ok()?;
                let later = exchange.orders(account).into_iter().filter(|it| it.order_id > after);
                Reply::Orders(later.take(limit as usize).collect())
            }
            Query::ShownAccount { account, viewer } => {
                let info = exchange.less_its_share(account)?;
                Reply::Account(if viewer == Some(account) || self.now.is_open(account, None) {
                    info
                } else if self.now.is_open(account, viewer) {
                    info.without_orders()
                } else {
                    exchange.public_part(account)?.0
                })
            }
            Query::Viewers(who) => Reply::Accounts(
                exchange.check_account(who).ok().map(|()| self.now.viewers_of(who))?,
            ),
            Query::Liquidatable(first) => {
                let page = exchange.account_ids().into_iter().filter(|who| *who >= first);
                let page = page.take(PAGE_MAX as usize);
                Reply::Accounts(page.filter(|who| exchange.is_liquidatable(*who)).collect())
            }
            Query::Funded(who) => Reply::Funded(exchange.funding_of(who)?),
            Query::Markets => Reply::Markets(self.markets()),
            Query::Fund => Reply::Fund(exchange.fund_info()),
            Query::Maker(who) => Reply::Maker(exchange.maker_info(who)?),
            Query::Memory(who) => {
                Reply::Memory(exchange.check_account(who).ok().map(|()| self.now.memory_info(who))?)
            }
            Query::Permissions(who) => {
                exchange.check_account(who).ok()?;
                Reply::Permissions(self.permissions_of(who))
            }
            Query::Withdrawals => Reply::Withdrawals(exchange.withdrawals_info()),
            Query::Withheld(from) => {
                from.map_or(Ok(()), |who| exchange.check_account(who)).ok()?;
                Reply::Withheld(Atoms(exchange.withheld(from)))
            }
            Query::Owed(who) => Reply::Owed(Atoms(exchange.needed_to_clear(known(who)?))),
            Query::Fees(who) => Reply::Fees(exchange.fees_info(who)?),
            Query::Closing(who) => Reply::Closing(self.closing_info(known(who)?).into()),
            Query::Recoveries(who) => Reply::Recoveries(self.recoveries.info(known(who)?)),
            Query::FirmLimits(who) => Reply::FirmLimits(self.firm_info(who)?.into()),
            Query::Operators => Reply::Operators(self.operators_info()),
            Query::Profile(who) => Reply::Profile(self.profile(known(who)?)),
            Query::WithdrawalRequest { account, ref reference } => {
                exchange.check_account(account).ok()?;
                Reply::WithdrawalRequests(Vec::from_iter(
                    exchange.withdrawals.requests.get(&(account, reference.clone())).cloned(),
                ))
            }
            Query::PendingWithdrawals { account: None, after: None } => Reply::WithdrawalRequests(
                exchange.withdrawals.pending().take(PAGE_MAX as usize).cloned().collect(),
            ),
            Query::Ownership(id) => Reply::Ownership(programs.get(&id)?.ownership()),
            Query::WakeUps { program, from } => {
                let later = programs.get(&program)?.wake_ups.range(from..).map(|it| it.1.clone());
                Reply::WakeUps(exchange.program_time(), later.take(PAGE_MAX as usize).collect())
            }
            Query::Grants(who) => {
                Reply::Grants(exchange.check_account(who).ok().map(|()| self.now.live_grants(who))?)
            }
            Query::Marks => Reply::Marks(exchange.marks()),
            Query::Book { market, depth } => {
                let mut book =
                    exchange.market_ids().contains(&market).then(|| exchange.book(market))?;
                book.bids.truncate(depth as usize);
                book.asks.truncate(depth as usize);
                Reply::Book(book)
            }
            Query::Venue => Reply::Venue(self.venue()),
            Query::Program(id) => Reply::Program(programs.get(&id).map(|it| ProgramInfo {
                id,
                deployer: it.deployer,
                code_bytes: it.code_bytes as u32,
                cash: Atoms(it.cash),
            })?),
            Query::Storage { program, ref key } => {
                Reply::Storage(programs.get(&program)?.storage.get(key).cloned())
            }
            Query::QueuePlace(call) => Reply::QueuePlace(
                self.slow.queue.iter().position(|it| it.id == call).map(|at| at as u32),
            ),
            Query::Movement { sender, ref reference } => {
                exchange.check_account(sender).ok()?;
                Reply::Movement(self.moved_under(sender, reference))
            }
            _ => return None,
        })
    }

    /// Questions that together read the whole state.
    pub fn queries_of_everything(&self) -> Vec<Query> {
        let mut queries = vec![Query::Venue, Query::Markets, Query::Marks, Query::Fund];
        queries.extend([
            Query::Liquidatable(AccountId(0)),
            Query::Withdrawals,
            Query::PendingWithdrawals { account: None, after: None },
            Query::Operators,
            Query::Withheld(None),
        ]);
        for account in self.now.exchange.account_ids() {
            let orders = Query::Orders { account, after: OrderId(0), limit: PAGE_MAX };
            queries.extend([
                Query::Account(account),
                Query::ShownAccount { account, viewer: Some(AccountId(1)) },
                Query::Viewers(account),
                Query::Funded(account),
                Query::Ownership(account),
                Query::WakeUps { program: account, from: 0 },
                Query::Grants(account),
                Query::Profile(account),
                Query::Fees(Some(account)),
                Query::Memory(account),
                Query::Maker(account),
                Query::Keys(account),
                Query::Closing(account),
                Query::Recoveries(account),
                Query::Withheld(Some(account)),
                Query::Owed(account),
                Query::FirmLimits(account),
                Query::Permissions(account),
                Query::Program(account),
                orders,
            ]);
        }
        for market in self.now.exchange.market_ids() {
            queries.push(Query::Book { market, depth: PAGE_MAX });
        }
        for (&program, it) in &self.now.programs {
            queries
                .extend(it.storage.keys().map(|key| Query::Storage { program, key: key.clone() }));
        }
        queries.extend(self.moved.iter().map(|(sender, moved)| Query::Movement {
            sender: *sender,
            reference: moved.movement.reference.clone(),
        }));
        let requests = self.now.exchange.withdrawals.requests.keys().cloned();
        queries.extend(
            requests.map(|(account, reference)| Query::WithdrawalRequest { account, reference }),
        );
        queries.extend(self.slow.queue.back().map(|queued| Query::QueuePlace(queued.id)));
        queries
    }

    fn markets(&self) -> Vec<MarketInfo> {
        let exchange = &self.now.exchange;
        exchange.market_ids().into_iter().map(|id| exchange.market_info(id)).collect()
    }

    /// The venue's totals, which must account for every atom.
    fn venue(&self) -> VenueInfo {
        let (exchange, accounts) = (&self.now.exchange, self.now.exchange.account_ids());
        let cash: i128 = self.now.programs.values().map(|program| program.cash).sum();
        let paid_in = self.slow.queue.iter().filter(|it| !it.is_on_credit);
        let escrow: i128 = paid_in.chain(&self.slow.put_off).map(|queued| queued.escrow()).sum();
        let mut escrow = escrow + self.now.memory.deposits();
        for (id, program) in &self.now.programs {
            let wake_ups =
                program.wake_ups.values().map(|it| crate::schedules::call_of(*id, it).escrow());
            escrow += program.title.escrow() + wake_ups.sum::<i128>();
        }
        let fees = exchange.fees + self.slow.gas_fees;
        let pools = exchange.fund.untold + exchange.funding_pool + fees + cash + escrow;
        assert_eq!(
            exchange.money_in_accounts() + pools,
            exchange.net_deposits,
            "money is conserved"
        );
        let open = self.markets().into_iter().filter(|market| {
            let is_held = market.status != MarketStatus::Settled && market.open_interest.0 > 0;
            market.status == MarketStatus::Open || is_held
        });
        VenueInfo {
            accounts: accounts.len() as u32,
            open_orders: accounts.iter().map(|who| exchange.orders(*who).len() as u64).sum(),
            net_deposits: Atoms(exchange.net_deposits),
            insurance: Atoms(exchange.insurance()),
            fees: Atoms(fees),
            funding: Atoms(exchange.funding_pool),
            cash: Atoms(cash),
            escrow: Atoms(escrow),
            queued_calls: self.slow.queue.len() as u32,
            liquidations_pending: exchange.liquidations_pending(),
            oldest_mark: open.map(|market| market.mark_time).min(),
            limits: exchange.limits,
        }
    }
}
