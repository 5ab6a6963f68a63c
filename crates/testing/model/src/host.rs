//! Drives one call through the interpreter, and answers its host calls.

use crate::exchange::{Effect, Exchange, need};
use crate::owners::Title;
use crate::slow_lane::{Lanes, Program, Queued};
use bytes::Bytes;
use kestrel_abi::{Figures, manner};
use kestrel_types::{
    AccountId, AccountInfo, Atoms, Boundary, DAY_MS, Event, Fill, Millis, Op, Order, Reject,
    Revert, Target, TransferReason,
};
use kestrel_vm::*;
use std::collections::{BTreeMap, BTreeSet};

/// What makes a read late.
#[derive(Clone, Default)]
pub struct LateWrites {
    pub keys: BTreeSet<(AccountId, Bytes)>,
    pub cash: BTreeSet<AccountId>,
    pub accounts: BTreeSet<AccountId>,
}

/// A value's counters plus these amounts, unless that is refused.
fn added(value: Option<&Bytes>, amounts: &[i128]) -> Option<Bytes> {
    let counters: Vec<i128> = match value {
        None => vec![0; amounts.len()],
        Some(value) if value.len() != 16 * amounts.len() => return None,
        Some(value) => {
            value.chunks(16).map(|it| i128::from_le_bytes(it.try_into().unwrap())).collect()
        }
    };
    let mut sums = Vec::new();
    for (counter, amount) in counters.into_iter().zip(amounts) {
        let sum = counter.checked_add(*amount)?;
        (sum >= 0).then(|| sums.extend(sum.to_le_bytes()))?;
    }
    Some(sums.into())
}

/// The account that a host call would tell something of.
fn subject(asked: &HostCall) -> Option<AccountId> {
    if let HostCall::Liquidate { account, .. } = asked { Some(*account) } else { asked.reveals() }
}

fn totals(mut info: AccountInfo) -> Reply {
    let positions = info.positions.drain(..).count();
    Reply::Totals(Some((info, positions)))
}

/// Notes an operation's result, for each of a ladder's levels too.
fn is_refused(op: &Op, result: OpResult, traded: &mut Traded) -> bool {
    let levels = if let Op::Quote(ladder) = op { ladder.levels() } else { 0 };
    traded.results.extend(vec![result; 1 + levels]);
    result.refusal().is_some()
}

type Marked = (Lanes, Vec<(AccountId, Fill)>, LateWrites);

pub struct Host<'a> {
    now: &'a mut Lanes,
    boundary: &'a Lanes,
    late: &'a LateWrites,
    queued: &'a Queued,
    pub meter: Meter,
    pub program: Option<AccountId>,
    pub fills: Vec<(AccountId, Fill)>,
    pub wrote: LateWrites,
    /// The work that the gas left at the last host call pays for.
    work_left: u64,
    /// Copies of all that a script may change, by its program's depth.
    marks: BTreeMap<usize, Marked>,
}

impl<'a> Host<'a> {
    pub fn new(
        now: &'a mut Lanes,
        boundary: &'a Lanes,
        late: &'a LateWrites,
        queued: &'a Queued,
    ) -> Self {
        let meter = Meter::new(queued.call.gas_limit, queued.call.late_gas_limit);
        let wrote = LateWrites::default();
        Self {
            now,
            boundary,
            late,
            queued,
            meter,
            program: None,
            fills: Vec::new(),
            wrote,
            work_left: 0,
            marks: BTreeMap::new(),
        }
    }

    pub fn run(&mut self, boundary: Boundary) -> Result<Output, Revert> {
        let Queued { id, sender, call, .. } = self.queued;
        let Lanes { expiries, paused, exchange, .. } = self.boundary;
        let is_expired = expiries.get(id).is_some_and(|at| *at < exchange.now);
        self.program = call.target.program();
        if is_expired
            || self.queued.is_put_off
            || self.program.is_some_and(|it| paused.contains(&it))
        {
            self.meter.charge(call.gas_limit.min(kestrel_types::Gas(2_000)))?;
            return Err(if is_expired { Revert::Expired } else { Revert::Paused });
        }
        let mut new_code = None;
        let (program, entry) = match &call.target {
            Target::Upgrade(program, wasm) => {
                let code = new_code.insert(Code::deploy(
                    wasm,
                    kestrel_types::Rules::NEWEST,
                    &mut self.meter,
                )?);
                need(code.migrates(), Reject::NotUpgradable).map_err(Revert::Refused)?;
                self.meter.mark_late();
                (*program, Entry::Migrate)
            }
            Target::Program(program) => (*program, Entry::Call),
            Target::Deploy(wasm) | Target::DeployWithDelay(wasm, _) => {
                let code = Code::deploy(wasm, kestrel_types::Rules::NEWEST, &mut self.meter)?;
                (self.deploy(code, wasm.len()), Entry::Init)
            }
            Target::DeployCopy(original) | Target::CopyWithDelay(original, _) => {
                self.meter.charge(gas::deploy(0))?;
                let Program { code, code_bytes, .. } = &self.boundary.programs[original];
                (self.deploy(code.clone(), *code_bytes), Entry::Init)
            }
        };
        self.program = Some(program);
        let time = self.boundary.exchange.program_time();
        let context = Context {
            program,
            sender: *sender,
            grant: call.grant,
            is_traders: self.queued.is_traders,
            is_restricted: self.queued.is_restricted,
            boundary,
            time,
        };
        let code = new_code.as_ref().unwrap_or(&self.now.programs[&program].code);
        let (mut run, mut step) = Run::start(code, entry, context, &call.input, self.meter);
        loop {
            match step {
                Step::Host(asked) => {
                    self.work_left = run.work_left();
                    let mut about = subject(&asked);
                    if let HostCall::Account(who) = asked {
                        let is_heavy = !run.meter().is_late() && run.meter().used() > gas::LATE_MAX;
                        if self.boundary.exchange.check_account(who).is_err() {
                            about = None;
                        } else if !self.is_open_in(self.boundary, &run, who) {
                            run.mark_late();
                        } else if is_heavy && self.is_closed(&run, who) {
                            self.meter = *run.meter();
                            return Err(Revert::Refused(Reject::NotPermitted));
                        }
                    }
                    let reply = match about.filter(|who| self.is_closed(&run, *who)) {
                        Some(who) => {
                            run.charge_for_closed_account(self.now.exchange.market_ids().len());
                            self.answer_about_closed(run.program(), who, asked)
                        }
                        None => {
                            if self.is_late(run.program(), &asked) {
                                run.mark_late();
                            }
                            self.walk_and_answer(&run, asked)
                        }
                    };
                    step = run.resume(reply);
                }
                Step::Done(outcome) => {
                    self.meter = *run.meter();
                    return outcome;
                }
            }
        }
    }

    fn deploy(&mut self, code: Code, code_bytes: usize) -> AccountId {
        self.meter.mark_late();
        let (id, deployer) = (self.now.exchange.open_account(), self.queued.sender);
        let delay = self
            .queued
            .call
            .target
            .upgrade_delay()
            .unwrap_or(Millis(DAY_MS))
            .max(self.now.delay_min);
        let title = Title { owner: Some(deployer), delay, ..Title::default() };
        self.now.exchange.deployers.insert(id, deployer);
        self.now.programs.insert(id, Program::new(code, code_bytes, deployer, title));
        id
    }

    fn is_closed(&self, run: &Run, who: AccountId) -> bool {
        self.now.exchange.check_account(who).is_ok() && !self.is_open_in(self.now, run, who)
    }

    fn is_open_in(&self, lanes: &Lanes, run: &Run, who: AccountId) -> bool {
        let deployer = self.boundary.programs.get(&run.program()).map(|it| it.deployer);
        who == run.sender() || lanes.is_open(who, deployer.into_iter().chain([run.program()]))
    }

    fn answer_about_closed(&mut self, id: AccountId, who: AccountId, asked: HostCall) -> Reply {
        let exchange = &self.now.exchange;
        match (asked, exchange.public_part(who)) {
            (asked @ HostCall::Liquidate { market, .. }, _) => {
                match exchange.check_liquidatable(who, market) {
                    Ok(()) | Err(Reject::UnknownMarket) => self.answer(id, asked),
                    Err(_) => {
                        let results = vec![OpResult::Rejected(Reject::NotLiquidatable)];
                        Reply::Traded(Traded { results, ..Traded::default() })
                    }
                }
            }
            (HostCall::Appraise { positions, .. }, Some((part, true))) => {
                self.appraise(part, positions, 0)
            }
            (HostCall::Appraise { .. }, _) => Reply::Appraisal(None),
            (asked @ HostCall::RequireMargin { .. }, Some((_, true))) => self.answer(id, asked),
            (HostCall::RequireMargin { .. }, _) | (_, None) => {
                Reply::Acted(Err(Reject::NotPermitted))
            }
            (_, Some((part, true))) if !exchange.is_sure(&part) => {
                Reply::Acted(Err(Reject::StalePrice))
            }
            (HostCall::CurrentTotals(_), Some((part, _))) => totals(part),
            (_, Some((part, _))) => Reply::Account(Some(part)),
        }
    }

    fn appraise(&self, mut account: AccountInfo, lists_positions: bool, debt: i128) -> Reply {
        let (mut worth, positions) = (self.now.exchange.worth(&account), account.positions.len());
        (worth.worst.0, worth.best.0) = (worth.worst.0 - debt, worth.best.0 - debt);
        account.positions.retain(|_| lists_positions);
        Reply::Appraisal(Some(Box::new(Appraisal { account, positions, worth })))
    }

    fn is_late(&self, program: AccountId, asked: &HostCall) -> bool {
        match asked {
            HostCall::Get(key) => self.late.keys.contains(&(program, key.to_vec().into())),
            HostCall::Cash => self.late.cash.contains(&program),
            HostCall::Account(who) => {
                self.boundary.exchange.check_account(*who).is_ok()
                    && self.late.accounts.contains(who)
            }
            _ => false,
        }
    }

    fn walk_and_answer(&mut self, run: &Run, asked: HostCall) -> Reply {
        let (id, exchange) = (run.program(), &self.now.exchange);
        let is_private = |who| exchange.check_account(who).is_ok() && !self.now.is_open(who, []);
        let stakes = match asked {
            HostCall::Liquidate { account, .. } => exchange.stake_count(account),
            HostCall::RequireMargin { .. } => self.boundary.exchange.market_ids().len() / 6,
            HostCall::Appraise { account, .. }
                if account != run.sender() && is_private(account) =>
            {
                (exchange.stake_count(account) / 64 * 64).max(exchange.market_ids().len().min(256))
            }
            _ => asked.walks(id).map_or(0, |who| exchange.stake_count(who)),
        };
        self.answer(id, asked).after_walking(stakes)
    }

    fn answer(&mut self, id: AccountId, asked: HostCall) -> Reply {
        let (then, Lanes { exchange, programs, .. }) = (self.boundary, &mut *self.now);
        let program = programs.get_mut(&id).expect("it is running");
        match asked {
            HostCall::Get(key) => Reply::Value(program.storage.get(&key[..]).cloned()),
            HostCall::GetAtBoundary(key) => Reply::Value(
                then.programs.get(&id).and_then(|it| it.storage.get(&key[..])).cloned(),
            ),
            HostCall::Set { key, value } => {
                let key = Bytes::from(key.to_vec());
                self.wrote.keys.insert((id, key.clone()));
                match value {
                    Some(value) => program.storage.insert(key, value),
                    None => program.storage.remove(&key),
                };
                Reply::Stored
            }
            HostCall::Cash => Reply::Cash(Atoms(program.cash)),
            HostCall::Market { market, depth } => {
                Reply::Market(then.exchange.market_view(market, depth))
            }
            HostCall::Account(who) => {
                match then.exchange.account_info_after(who, &exchange.effects) {
                    Some(info) if !then.exchange.is_sure(&info) => {
                        Reply::Acted(Err(Reject::StalePrice)).after_walking(info.positions.len())
                    }
                    info => Reply::Account(info),
                }
            }
            HostCall::Code(other) => {
                let program = then.programs.get(&other).filter(|_| !then.is_stopped(other));
                Reply::Code(program.map(|it| it.code.clone()))
            }
            HostCall::CurrentAccount(who) | HostCall::CurrentTotals(who)
                if exchange.account_info(who).is_some_and(|info| !exchange.is_sure(&info)) =>
            {
                Reply::Acted(Err(Reject::StalePrice))
            }
            HostCall::CurrentAccount(who) => Reply::Account(exchange.account_info(who)),
            HostCall::CurrentTotals(who) => {
                exchange.account_info(who).map_or(Reply::Totals(None), totals)
            }
            HostCall::Appraise { account, positions } => {
                let info = exchange.account_info(account);
                let debt = exchange.withdrawals.owed_by(account);
                info.map_or(Reply::Appraisal(None), |info| self.appraise(info, positions, debt))
            }
            HostCall::Add { key, amounts, prunes } => {
                Reply::Acted(self.add(id, key.to_vec().into(), &amounts, prunes))
            }
            HostCall::RequireMargin { account, free } => {
                Reply::Acted(exchange.require_margin(account, free.0))
            }
            HostCall::Take { from, amount } => Reply::Acted(self.pay(id, from, -amount.0)),
            HostCall::Pay { to, amount } => Reply::Acted(self.pay(id, to, amount.0)),
            HostCall::Orders { account, ops, strict } => self.orders_for(account, &ops, strict),
            HostCall::Sees { account, viewer } => Reply::Acted(self.check_sees(account, viewer)),
            HostCall::Ownership(other) => {
                let program = then.programs.get(&other).or((other == id).then_some(&*program));
                Reply::Ownership(program.map(|it| it.ownership().into()))
            }
            HostCall::TakeGranted { .. } | HostCall::OrdersGranted { .. }
                if program.title.is_upgrade_queued()
                    && matches!(self.queued.call.target, Target::Upgrade(..)) =>
            {
                Reply::Acted(Err(Reject::NotPermitted))
            }
            HostCall::Wake(it) => {
                Reply::Acted(self.now.wake(id, &it, then.exchange.program_time()))
            }
            HostCall::TakeGranted { from, amount } => {
                Reply::Acted(self.take_granted(id, from, amount))
            }
            HostCall::OrdersGranted { account, ops, strict } => {
                self.orders_granted(id, account, &ops, strict)
            }
            HostCall::UnixTime => Reply::Time(then.exchange.now),
            HostCall::Mark(depth) => {
                self.marks
                    .insert(depth, (self.now.clone(), self.fills.clone(), self.wrote.clone()));
                Reply::Stored
            }
            HostCall::Undo(depth) => {
                (*self.now, self.fills, self.wrote) =
                    self.marks.remove(&depth).expect("it has marked");
                Reply::Stored
            }
            HostCall::Risk(action) => self.manage_risk(id, action),
            HostCall::Liquidate { account, market } => {
                let mut traded = Traded::default();
                let result = self.trade(id, &mut traded, |exchange| {
                    exchange
                        .liquidate(id, account, market)
                        .map_or_else(OpResult::Rejected, |()| OpResult::Done)
                });
                Reply::Traded(Traded { results: vec![result], ..traded })
            }
        }
    }

    /// Moves a program's cash to an account's margin, or back if negative.
    fn pay(&mut self, id: AccountId, who: AccountId, amount: i128) -> Result<(), Reject> {
        need(amount <= self.now.programs[&id].cash, Reject::CashShort)?;
        let exchange = &self.now.exchange;
        let is_gift = amount > 0 && exchange.check_account(who).is_ok();
        need(
            !is_gift || !self.now.unpayable.contains(&exchange.head_of(who)),
            Reject::AccountClosed,
        )?;
        self.now.exchange.move_margin(who, amount, TransferReason::Program(id))?;
        self.note_payment(id, who, amount);
        if amount < 0 && who != id && self.now.programs.contains_key(&who) {
            self.now.payers.insert((who, id));
        }
        Ok(())
    }

    fn check_sees(&self, account: AccountId, viewer: AccountId) -> Result<(), Reject> {
        let (programs, viewers) = (&self.boundary.programs, self.now.viewers_of(account));
        let deployer = programs.get(&viewer).map(|it| it.deployer);
        let is_viewer = deployer.into_iter().chain([viewer]).any(|it| viewers.contains(&it));
        need(
            account == viewer || programs.contains_key(&account) || is_viewer,
            Reject::NotPermitted,
        )
    }

    fn add(
        &mut self,
        id: AccountId,
        key: Bytes,
        amounts: &[i128],
        prunes: bool,
    ) -> Result<(), Reject> {
        let storage = &mut self.now.program_mut(id).storage;
        let sums = added(storage.get(&key), amounts).ok_or(Reject::AmountOutOfRange)?;
        self.wrote.keys.insert((id, key.clone()));
        match prunes && sums.iter().all(|byte| *byte == 0) {
            true => storage.remove(&key),
            false => storage.insert(key, sums),
        };
        Ok(())
    }

    fn take_granted(
        &mut self,
        id: AccountId,
        from: AccountId,
        amount: Atoms,
    ) -> Result<(), Reject> {
        need(amount <= self.now.live_grant(from, id)?.spend, Reject::NotPermitted)?;
        self.pay(id, from, -amount.0)?;
        self.now.live_grant(from, id).map(|it| it.spend.0 -= amount.0)
    }

    fn orders_for(&mut self, who: AccountId, ops: &[Op], strict: bool) -> Reply {
        match self.now.exchange.ceilings(who).ops_per_block_max {
            Some(_) => Reply::Acted(Err(Reject::AccountRestricted)),
            None => Reply::Traded(self.orders(who, ops, strict)),
        }
    }

    fn orders_granted(&mut self, id: AccountId, who: AccountId, ops: &[Op], strict: bool) -> Reply {
        if let Err(reason) = self.now.live_grant(who, id) {
            return Reply::Acted(Err(reason));
        }
        if self.now.exchange.ceilings(who).ops_per_block_max.is_some() {
            return Reply::Acted(Err(Reject::AccountRestricted));
        }
        let (mut traded, told) = (Traded::default(), self.fills.len());
        for op in ops {
            let first = traded.fills.len();
            let result = match self.now.granted_order(who, id, op) {
                Ok(order) => self.order(who, &Op::place(order), &mut traded),
                Err(reason) => OpResult::Rejected(reason),
            };
            for fill in &traded.fills[first..] {
                let markets = self.now.live_grant(who, id).expect("it still is").markets.iter_mut();
                markets
                    .filter(|it| it.market == fill.market)
                    .for_each(|it| it.on(fill.side).0 -= fill.lots.0);
            }
            if is_refused(op, result, &mut traded) && strict {
                break;
            }
        }
        if who != self.queued.sender {
            self.fills.truncate(told);
        }
        Reply::Traded(traded)
    }

    fn note_payment(&mut self, id: AccountId, who: AccountId, amount: i128) {
        self.now.exchange.effects.push((who, Effect::Credit { market: None, amount }));
        self.now.programs.get_mut(&id).expect("it is running").cash -= amount;
        self.wrote.cash.insert(id);
    }

    fn manage_risk(&mut self, id: AccountId, action: RiskAction) -> Reply {
        match action {
            RiskAction::Trade(ops, prints) => {
                let traded = self.orders(id, &ops, true);
                let totals = self.now.exchange.total(&traded.fills);
                RiskReply::traded(&traded, &totals, prints)
            }
            RiskAction::TryTrade(ops, prints) => {
                let traded = self.orders(id, &ops, false);
                RiskReply::tried(&traded, &self.now.exchange.total(&traded.fills), prints)
            }
            RiskAction::Measure { sure } => {
                let cash = self.now.programs[&id].cash;
                let gross = self.now.exchange.figures(id);
                let [collateral, equity, worst] = [gross.collateral, gross.equity, gross.worst]
                    .map(|it| it - self.now.exchange.withdrawals.owed_by(id));
                RiskReply::measured(&Figures { cash, collateral, equity, worst, ..gross }, sure)
            }
            RiskAction::LimitLoss(limit) => {
                self.now.exchange.limit_loss(id, limit.0);
                Reply::Acted(Ok(()))
            }
            RiskAction::Unwind { ask, carries, heir } => {
                let (exchange, first) = (&self.now.exchange, self.now.exchange.events.len());
                let positions = exchange.positions_of(id).len();
                let ((unwound, freed), work) =
                    self.now.exchange.act(|it| it.unwind(id, heir, &ask, carries));
                // One that runs out of gas has moved no cash, and so makes no later read late.
                if freed > 0 && work <= self.work_left {
                    self.now.exchange.release_margin(id, freed);
                    self.note_payment(id, id, -freed);
                }
                for (to, event) in &self.now.exchange.events[first..] {
                    if let Event::Filled(fill) = event
                        && (*to == id || *to == heir && ask.way() == manner::IN_KIND)
                    {
                        self.fills.push((*to, **fill));
                    }
                }
                RiskReply::unwound(&unwound, positions, work)
            }
        }
    }

    fn orders(&mut self, who: AccountId, ops: &[Op], strict: bool) -> Traded {
        let mut traded = Traded::default();
        for op in ops {
            if is_refused(op, self.order_unless_paused(who, op, &mut traded), &mut traded) && strict
            {
                break;
            }
        }
        traded
    }

    /// A program is told `CannotFill` for whatever its owner can bring about.
    fn order_unless_paused(&mut self, who: AccountId, op: &Op, traded: &mut Traded) -> OpResult {
        let Some(program) = self.now.programs.get(&who) else { return self.order(who, op, traded) };
        let mut refuse = |client_id| {
            self.now
                .exchange
                .tell(who, Event::Rejected { client_id, reason: Reject::WouldIncrease });
            OpResult::Rejected(Reject::CannotFill)
        };
        let (op, hidden) = match *op {
            Op::Place { order, .. } if program.title.is_paused && !order.reduce_only => {
                if !order.tif.is_immediate() {
                    return refuse(Some(order.client_id));
                }
                (Op::place(Order { reduce_only: true, ..order }), Reject::WouldIncrease)
            }
            Op::Quote(ref ladder) if program.title.is_paused && ladder.levels() > 0 => {
                return refuse(None);
            }
            _ => (op.clone(), Reject::Frozen),
        };
        let result = self.order(who, &op, traded);
        if result == OpResult::Rejected(hidden) {
            OpResult::Rejected(Reject::CannotFill)
        } else {
            result
        }
    }

    fn order(&mut self, who: AccountId, op: &Op, traded: &mut Traded) -> OpResult {
        traded.work +=
            gas::searching(op, || self.now.exchange.stake_count(who), kestrel_types::Rules::NEWEST);
        self.trade(who, traded, |exchange| {
            exchange.make_way(who, op);
            let first = exchange.events.len();
            exchange.execute(who, op);
            let results = || exchange.events[first..].iter().map(|(_, event)| event);
            let rejection = results().find_map(|event| match event {
                Event::Rejected { reason, .. } => Some(OpResult::Rejected(*reason)),
                _ => None,
            });
            let is_gone = matches!(results().next(), Some(Event::Gone(_)));
            rejection.unwrap_or(if is_gone { OpResult::Gone } else { OpResult::Done })
        })
    }

    /// Runs one action in the books, and adds what it did for `who` to `traded`.
    fn trade(
        &mut self,
        who: AccountId,
        traded: &mut Traded,
        action: impl FnOnce(&mut Exchange) -> OpResult,
    ) -> OpResult {
        let first = self.now.exchange.events.len();
        let (result, work) = self.now.exchange.act(action);
        for (to, event) in &self.now.exchange.events[first..] {
            let Event::Filled(fill) = event else { continue };
            if *to == who {
                traded.fills.push(**fill);
            }
            if *to == who || fill.kind == kestrel_types::FillKind::Liquidated {
                self.fills.push((*to, **fill));
            }
        }
        traded.work += work;
        result
    }
}
