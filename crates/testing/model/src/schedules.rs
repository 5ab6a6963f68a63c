//! Wake-ups and lasting grants, as `docs/programs/reference.md` gives them.

use crate::exchange::need;
use crate::slow_lane::{Lanes, Queued, SlowLane};
use kestrel_types::*;

const YEAR: Millis = Millis(366 * DAY_MS);
const GRANTS_MAX: usize = 64;

pub fn call_of(program: AccountId, wake_up: &WakeUp) -> Queued {
    let WakeUp { input, gas_limit, late_gas_limit, .. } = wake_up.clone();
    let call = Call {
        target: Target::Program(program),
        input,
        gas_limit,
        late_gas_limit,
        grant: Grant::default(),
    };
    Queued::new(program, call, 1)
}

pub fn memory_of(wake_up: &WakeUp) -> usize {
    256 + wake_up.input.len()
}

impl Lanes {
    /// `time` is that of the call's boundary.
    pub fn wake(&mut self, id: AccountId, new: &WakeUp, time: Millis) -> Result<(), Reject> {
        let (gas, late) = (new.gas_limit.0, new.late_gas_limit.0);
        let mut refund =
            self.programs[&id].wake_ups.get(&new.name).map_or(0, |old| call_of(id, old).escrow());
        need(gas <= 5_000_000 && late <= gas.min(1_000_000), Reject::GasOutOfRange)?;
        need(new.at <= time + YEAR, Reject::TimeOutOfRange)?;
        if gas > 0 {
            refund -= call_of(id, new).escrow();
        }
        self.exchange.move_margin(id, refund, TransferReason::Gas)?;
        self.exchange
            .effects
            .push((id, crate::exchange::Effect::Credit { market: None, amount: refund }));
        let all = &mut self.program_mut(id).wake_ups;
        all.remove(&new.name);
        all.extend((gas > 0).then(|| (new.name, WakeUp { at: new.at.max(time), ..new.clone() })));
        Ok(())
    }

    /// The time, program and name of a deployer's earliest wake-up, if that is due and its program is not `waiting`.
    fn due(&self, customer: AccountId, waiting: &[AccountId]) -> Option<(Millis, AccountId, u64)> {
        let own = self.programs.iter().filter(|it| {
            self.exchange.head_of(it.1.deployer) == customer && !waiting.contains(it.0)
        });
        let all =
            own.flat_map(|(id, program)| program.wake_ups.values().map(|it| (it.at, *id, it.name)));
        all.min().filter(|it| it.0 <= self.exchange.program_time())
    }

    pub fn live_grants(&self, who: AccountId) -> Vec<(AccountId, LastingGrant)> {
        let own =
            self.grants.iter().filter(|(key, it)| key.0 == who && self.exchange.now <= it.until);
        own.map(|(key, grant)| (key.1, grant.clone())).collect()
    }

    pub fn live_grant(
        &mut self,
        who: AccountId,
        program: AccountId,
    ) -> Result<&mut LastingGrant, Reject> {
        self.grants
            .get_mut(&(who, program))
            .filter(|it| self.exchange.now <= it.until)
            .ok_or(Reject::NotPermitted)
    }

    pub fn grant(
        &mut self,
        by: AccountId,
        program: AccountId,
        grant: Option<LastingGrant>,
    ) -> Result<(), Reject> {
        let title = &self.programs.get(&program).ok_or(Reject::UnknownProgram)?.title;
        if let Some(LastingGrant { until, spend, band, markets }) = &grant {
            need(!title.is_upgrade_queued(), Reject::Upgrading)?;
            need((0..=1 << 96).contains(&spend.0), Reject::AmountOutOfRange)?;
            need(
                self.exchange.now < *until && *until <= self.exchange.now + YEAR,
                Reject::TimeOutOfRange,
            )?;
            let is_valid = (0..=250_000).contains(&band.0)
                && markets.len() <= 16
                && markets.is_sorted_by(|a, b| a.market < b.market);
            need(is_valid, Reject::SettingOutOfRange)?;
            markets.iter().try_for_each(|it| self.exchange.check_market(it.market))?;
            let others = self.live_grants(by).into_iter().filter(|it| it.0 != program);
            need(others.count() < GRANTS_MAX, Reject::TableFull)?;
            self.grants.retain(|key, it| key.0 != by || self.exchange.now <= it.until);
        }
        self.exchange.tell(by, Event::Done);
        if grant.is_some() || self.live_grant(by, program).is_ok() {
            let change = ProgramChange::Granted(grant.clone());
            self.exchange
                .tell(by, Event::ProgramChanged(ProgramChanged { program, by, change }.into()));
        }
        self.grants.remove(&(by, program));
        self.grants.extend(grant.map(|it| ((by, program), it)));
        Ok(())
    }

    /// The order that a grant lets a program place for this operation.
    pub fn granted_order(
        &mut self,
        who: AccountId,
        program: AccountId,
        op: &Op,
    ) -> Result<Order, Reject> {
        let (grant, &Op::Place { order, .. }) = (self.live_grant(who, program)?, op) else {
            return Err(Reject::NotPermitted);
        };
        let left = grant.markets.iter_mut().find(|it| it.market == order.market);
        need(
            order.tif.is_immediate() && left.is_some_and(|it| order.lots <= *it.on(order.side)),
            Reject::NotPermitted,
        )?;
        let band = grant.band;
        need(self.exchange.is_live(order.market), Reject::StalePrice)?;
        Ok(Order { price: self.exchange.within_band(order, band), ..order })
    }
}

impl SlowLane {
    pub fn queue_wake_ups(&mut self, now: &mut Lanes) {
        let has_some = |id| self.put_off.iter().any(|it| it.sender == id);
        let is_in_queue = |id| self.queue.iter().any(|it| it.sender == id);
        let mut waiting = now.program_ids();
        waiting.retain(|&id| now.is_stopped(id) || (has_some(id) && is_in_queue(id)));
        self.put_off.sort_by_key(|it| (it.sender, it.id));
        for again in Vec::from_iter(self.put_off.extract_if(.., |it| !waiting.contains(&it.sender)))
        {
            let (id, ahead, call) = (again.sender, self.queue.len() as u32, self.push(again));
            now.exchange.tell(id, Event::Queued { call, ahead });
        }
        let earliest = |who| Some((now.due(who, &waiting)?.0, who));
        let line = Vec::from_iter(now.exchange.account_ids().into_iter().filter_map(earliest));
        loop {
            let left = line.iter().filter(|it| now.due(it.1, &waiting).is_some());
            let next = left.map(|it| (self.leads.get(&it.1).copied().unwrap_or(0), *it)).min();
            let Some((lead, (_, customer))) = next else { return self.leads.clear() };
            let (_, id, name) = now.due(customer, &waiting).expect("it is in line");
            let wake_up = now.programs[&id].wake_ups[&name].clone();
            if !self.has_room_for(&call_of(id, &wake_up)) {
                return self.leads.values_mut().for_each(|it| *it = it.saturating_sub(lead));
            }
            let size = (wake_up.gas_limit.0 / 250).max(wake_up.late_gas_limit.0 / 20).max(976);
            self.leads.insert(customer, lead + size);
            now.program_mut(id).wake_ups.remove(&name);
            now.add_memory(customer, -(memory_of(&wake_up) as i64));
            let (ahead, call) = (self.queue.len() as u32, self.push(call_of(id, &wake_up)));
            now.exchange.tell(id, Event::Queued { call, ahead });
        }
    }

    fn has_room_for(&self, wake_up: &Queued) -> bool {
        let all = || {
            self.queue
                .iter()
                .filter(|it| it.call.target == Target::Program(it.sender))
                .chain([wake_up])
        };
        all().count() <= 1_024
            && all().map(|it| it.call.gas_limit.0).sum::<u64>() <= 250_000_000
            && all().map(|it| it.call.late_gas_limit.0).sum::<u64>() <= 20_000_000
    }
}
