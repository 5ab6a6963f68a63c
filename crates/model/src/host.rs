//! Drives one call through the interpreter, and answers its host calls.

use crate::exchange::{Effect, Exchange, need};
use crate::slow_lane::{Lanes, Program, Queued};
use bytes::Bytes;
use kestrel_abi::{Figures, manner};
use kestrel_types::{
    AccountId, Atoms, Boundary, Event, Fill, Op, Reject, Revert, Target, TransferReason,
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
            marks: BTreeMap::new(),
        }
    }

    pub fn run(&mut self, boundary: Boundary) -> Result<Output, Revert> {
        let Queued { id, sender, call, .. } = self.queued;
        let Lanes { expiries, paused, exchange, .. } = self.boundary;
        let is_expired = expiries.get(id).is_some_and(|at| *at < exchange.now);
        if is_expired || paused.iter().any(|program| call.target == Target::Program(*program)) {
            if let Target::Program(program) = call.target {
                self.program = Some(program);
            }
            self.meter.charge(call.gas_limit.min(kestrel_types::Gas(2_000)))?;
            return Err(if is_expired { Revert::Expired } else { Revert::Paused });
        }
        let (program, entry) = match &call.target {
            Target::Program(program) => (*program, Entry::Call),
            Target::Deploy(wasm) => {
                let code = Code::deploy(wasm, kestrel_types::Rules::NEWEST, &mut self.meter)?;
                (self.deploy(code, wasm.len()), Entry::Init)
            }
            Target::DeployCopy(original) => {
                self.meter.charge(gas::deploy(0))?;
                let Program { code, code_bytes, .. } = &self.boundary.programs[original];
                (self.deploy(code.clone(), *code_bytes), Entry::Init)
            }
        };
        self.program = Some(program);
        let time = self.boundary.exchange.program_time();
        let context = Context { program, sender: *sender, grant: call.grant, boundary, time };
        let code = &self.now.programs[&program].code;
        let (mut run, mut step) = Run::start(code, entry, context, &call.input, self.meter);
        loop {
            match step {
                Step::Host(asked) => {
                    if asked.reveals().is_some_and(|who| self.is_closed(&run, who)) {
                        run.charge_for_closed_account(self.now.exchange.market_ids().len());
                    } else if self.is_late(run.program(), &asked) {
                        run.mark_late();
                    }
                    let reply = self.walk_and_answer(&run, asked);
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
        let program = Program { code, code_bytes, deployer, cash: 0, storage: Default::default() };
        self.now.programs.insert(id, program);
        id
    }

    fn is_closed(&self, run: &Run, who: AccountId) -> bool {
        let deployer = self.boundary.programs.get(&run.program()).map(|it| it.deployer);
        let viewers = deployer.into_iter().chain([run.program()]);
        let exists = self.now.exchange.check_account(who).is_ok();
        exists && who != run.sender() && !self.now.is_open(who, viewers)
    }

    /// The reply, if the host call is about an account that the program may not see.
    fn hidden_reply(&self, run: &Run, asked: &HostCall) -> Option<Reply> {
        let exchange = &self.now.exchange;
        let (who, reply) = match *asked {
            HostCall::Liquidate { account, market } if exchange.market_ids().contains(&market) => {
                let results = vec![OpResult::Rejected(Reject::NotLiquidatable)];
                (account, Reply::Traded(Traded { results, ..Traded::default() }))
            }
            HostCall::Appraise { account, .. } => (account, Reply::Appraisal(None)),
            _ => (asked.reveals()?, Reply::Acted(Err(Reject::NotPermitted))),
        };
        (self.is_closed(run, who) && !exchange.is_liquidatable(who)).then_some(reply)
    }

    fn is_late(&self, program: AccountId, asked: &HostCall) -> bool {
        match asked {
            HostCall::Get(key) => self.late.keys.contains(&(program, key.to_vec().into())),
            HostCall::Cash => self.late.cash.contains(&program),
            HostCall::Account(who) => self.late.accounts.contains(who),
            _ => false,
        }
    }

    fn walk_and_answer(&mut self, run: &Run, asked: HostCall) -> Reply {
        let count = |who: Option<_>| who.map_or(0, |who| self.now.exchange.stake_count(who));
        let stakes = match asked {
            HostCall::Liquidate { account, .. } => gas::private_stakes(count(Some(account))),
            _ => count(asked.walks(run.program())),
        };
        match self.hidden_reply(run, &asked) {
            Some(reply) if asked.reveals().is_some() => reply,
            hidden => {
                hidden.unwrap_or_else(|| self.answer(run.program(), asked)).after_walking(stakes)
            }
        }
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
                let program = then.programs.get(&other).filter(|_| !then.paused.contains(&other));
                Reply::Code(program.map(|it| it.code.clone()))
            }
            HostCall::CurrentAccount(who) | HostCall::CurrentTotals(who)
                if exchange.account_info(who).is_some_and(|info| !exchange.is_sure(&info)) =>
            {
                Reply::Acted(Err(Reject::StalePrice))
            }
            HostCall::CurrentAccount(who) => Reply::Account(exchange.account_info(who)),
            HostCall::CurrentTotals(who) => {
                Reply::Totals(exchange.account_info(who).map(|mut info| {
                    let positions = info.positions.drain(..).count();
                    (info, positions)
                }))
            }
            HostCall::Appraise { account, positions: listed } => {
                Reply::Appraisal(exchange.account_info(account).map(|mut account| {
                    let (worth, positions) = (exchange.worth(&account), account.positions.len());
                    account.positions.retain(|_| listed);
                    Box::new(Appraisal { account, positions, worth })
                }))
            }
            HostCall::Add { key, amounts } => {
                let key = Bytes::from(key.to_vec());
                let Some(sums) = added(program.storage.get(&key[..]), &amounts) else {
                    return Reply::Acted(Err(Reject::AmountOutOfRange));
                };
                self.wrote.keys.insert((id, key.clone()));
                program.storage.insert(key, sums);
                Reply::Acted(Ok(()))
            }
            HostCall::RequireMargin { account, free } => {
                Reply::Acted(exchange.require_margin(account, free.0))
            }
            HostCall::Take { from, amount } => Reply::Acted(self.pay(id, from, -amount.0)),
            HostCall::Pay { to, amount } => Reply::Acted(self.pay(id, to, amount.0)),
            HostCall::Orders { account, ops, strict } => {
                Reply::Traded(self.orders(account, &ops, strict))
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
                self.trade(id, &mut traded, |exchange| {
                    exchange
                        .liquidate(id, account, market)
                        .map_or_else(OpResult::Rejected, |()| OpResult::Done)
                });
                Reply::Traded(traded)
            }
        }
    }

    /// Moves a program's cash to an account's margin, or back if negative.
    fn pay(&mut self, id: AccountId, who: AccountId, amount: i128) -> Result<(), Reject> {
        let Lanes { exchange, programs, .. } = &mut *self.now;
        let cash = &mut programs.get_mut(&id).expect("it is running").cash;
        need(amount <= *cash, Reject::CashShort)?;
        exchange.move_margin(who, amount, TransferReason::Program(id))?;
        exchange.effects.push((who, Effect::Credit { market: None, amount }));
        *cash -= amount;
        self.wrote.cash.insert(id);
        Ok(())
    }

    fn manage_risk(&mut self, id: AccountId, action: RiskAction) -> Reply {
        match action {
            RiskAction::Trade(ops, prints) => {
                let traded = self.orders(id, &ops, true);
                let totals = self.now.exchange.total(&traded.fills);
                RiskReply::traded(traded, &totals, prints)
            }
            RiskAction::Measure { sure } => {
                let cash = self.now.programs[&id].cash;
                RiskReply::measured(&Figures { cash, ..self.now.exchange.figures(id) }, sure)
            }
            RiskAction::LimitLoss(limit) => {
                self.now.exchange.limit_loss(id, limit.0);
                Reply::Acted(Ok(()))
            }
            RiskAction::Unwind { ask, carries, heir } => {
                let (exchange, first) = (&self.now.exchange, self.now.exchange.events.len());
                let positions = exchange.positions_of(id).len();
                let (unwound, work) =
                    self.now.exchange.act(|it| it.unwind(id, heir, &ask, carries));
                for (to, event) in &self.now.exchange.events[first..] {
                    if let Event::Filled(fill) = event
                        && (*to == id || *to == heir && ask.manner == manner::IN_KIND)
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
            traded.work += gas::searching(
                op,
                || self.now.exchange.stake_count(who),
                kestrel_types::Rules::NEWEST,
            );
            let result = self.trade(who, &mut traded, |exchange| {
                let first = exchange.events.len();
                exchange.execute(who, op);
                match exchange.events[first].1 {
                    Event::Gone(_) => OpResult::Gone,
                    Event::Rejected { reason, .. } => OpResult::Rejected(reason),
                    _ => OpResult::Done,
                }
            });
            if strict && result.refusal().is_some() {
                break;
            }
        }
        traded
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
        traded.results.push(result);
        result
    }
}
