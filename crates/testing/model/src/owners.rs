//! Programs' owners and upgrades, as `docs/programs/reference.md` gives them.

use crate::Model;
use crate::exchange::need;
use crate::slow_lane::{Lanes, Program, Queued, SlowLane, check_limits};
use kestrel_types::*;
use kestrel_vm::Code;

const DELAY_MAX: Millis = Millis(3_660 * DAY_MS);
const OWNERS_UPGRADES_MAX: usize = 32;

/// Who controls a program.
#[derive(Clone, Default)]
pub struct Title {
    pub owner: Option<AccountId>,
    /// Whether it is from before rules 5.
    pub is_old: bool,
    pub is_paused: bool,
    pub delay: Millis,
    pub upgrades: u32,
    pub upgrade: Option<Announced>,
    /// The key of the last announcement.
    pub announcer: Option<KeyId>,
}

#[derive(Clone)]
pub struct Announced {
    /// It gets its id in the queue.
    queued: Queued,
    /// Zero once it is there.
    left: Millis,
    counted_to: Millis,
    pub is_waived: bool,
}

impl Announced {
    fn code(&self) -> &bytes::Bytes {
        self.queued.call.target.code().expect("an upgrade has code")
    }

    fn memory(&self) -> i64 {
        (4_096 + 8 * self.code().len() + self.queued.call.input.len()) as i64
    }
}

impl Title {
    pub fn inherit(&mut self, table: u8, value: &mut crate::inherit::Reader) {
        if table == 0x90 {
            self.is_old = false;
            (self.owner, self.is_paused, self.delay, self.upgrades) = value.next();
        } else if table == 0x91 {
            let (_, _, sender, price, call) = value.next::<(CodeHash, CallId, _, _, _)>();
            let queued = Queued::new(sender, call, price);
            self.upgrade = Some(Announced {
                queued,
                left: Millis(0),
                counted_to: Millis(0),
                is_waived: false,
            });
        } else {
            let upgrade = self.upgrade.as_mut().expect("its record came first");
            match value.next::<u8>() {
                0 => (upgrade.left, upgrade.counted_to) = value.next(),
                _ => upgrade.queued.id = value.next(),
            }
        }
    }

    /// A record may be of an earlier announcement, or stand for an unknown key.
    pub fn inherit_announcer(&mut self, account: AccountId, key: KeyId) {
        if self.upgrade.as_ref().is_some_and(|it| it.queued.sender == account) {
            self.announcer = Some(key).filter(|it| it.0 != u32::MAX);
        }
    }

    pub fn is_upgrade_queued(&self) -> bool {
        self.upgrade.as_ref().is_some_and(|it| it.left.0 == 0)
    }

    /// That of an upgrade which is not yet in the queue.
    pub fn escrow(&self) -> i128 {
        self.upgrade.iter().filter(|it| it.left.0 > 0).map(|it| it.queued.escrow()).sum()
    }
}

impl Program {
    pub fn is_fund(&self) -> bool {
        self.storage.contains_key(&[240][..])
    }

    /// The free ones, and those that are pledged or queued.
    pub fn shares_of(&self, user: AccountId) -> [i128; 2] {
        [242, 245].map(|tag| {
            let row = self.storage.get(&[&[tag][..], &user.0.to_le_bytes()].concat()[..]);
            row.and_then(|it| it[..].try_into().ok()).map_or(0, i128::from_le_bytes)
        })
    }

    fn lenders(&self) -> Vec<AccountId> {
        let list = self.storage.get(&b"\xf9\xffKfund\x00\x01"[..]).map_or(&[][..], |it| &it[..]);
        list.as_chunks().0.iter().skip(1).map(|it| AccountId(u32::from_le_bytes(*it))).collect()
    }

    /// What it has last noted that it owes its first eight lenders.
    fn borrowed(&self) -> i128 {
        let debt_to = |lender: AccountId| {
            let key = [&b"\xf9\xffKfund\x00\x01"[..], &lender.0.to_le_bytes()].concat();
            Some(i128::from_le_bytes(self.storage.get(&key[..])?[..].try_into().ok()?).max(0))
        };
        self.lenders().into_iter().take(8).filter_map(debt_to).fold(0, i128::saturating_add)
    }

    pub fn ownership(&self) -> Ownership {
        let Title { owner, is_old, is_paused, delay, upgrades, ref upgrade, .. } = self.title;
        Ownership {
            owner,
            reader: if is_old { Some(self.deployer) } else { owner },
            is_paused,
            code_hash: self.code.hash(),
            upgrades,
            upgrade_delay: (owner.is_some() && self.code.migrates()).then_some(delay),
            upgrade: upgrade.as_ref().map(|it| PendingUpgrade {
                code_hash: Code::hash_of(it.code()),
                input: it.queued.call.input.clone(),
                left: it.left,
            }),
        }
    }
}

impl Lanes {
    pub fn title(&mut self, program: AccountId) -> &mut Title {
        &mut self.program_mut(program).title
    }

    pub fn check_delay(delay: Millis, least: Millis) -> Result<(), Reject> {
        need((least..=DELAY_MAX).contains(&delay), Reject::TimeOutOfRange)
    }

    /// Tells a change of its owner's, which is told too if it `has_sent` an operation.
    fn tell_change(&mut self, program: AccountId, change: ProgramChange, has_sent: bool) {
        let by = self.title(program).owner.expect("only an owner changes it");
        self.tell_change_by(by, program, change, has_sent);
    }

    fn tell_change_by(
        &mut self,
        by: AccountId,
        program: AccountId,
        change: ProgramChange,
        has_sent: bool,
    ) {
        let event = Event::ProgramChanged(ProgramChanged { program, by, change }.into());
        for who in has_sent.then_some(by).into_iter().chain([program, AccountId::VENUE]) {
            self.exchange.tell(who, event.clone());
        }
    }

    fn call_off(&mut self, program: AccountId, has_sent: bool) {
        let refund = self.title(program).escrow();
        if let Some(upgrade) = self.title(program).upgrade.take() {
            self.exchange.credit(upgrade.queued.sender, refund, TransferReason::Gas);
            self.exchange.note_away(upgrade.queued.sender, -refund);
            self.add_memory(self.programs[&program].deployer, -upgrade.memory());
            self.tell_change_by(upgrade.queued.sender, program, ProgramChange::CalledOff, has_sent);
        }
    }

    /// Follows the settling of an upgrade's call.
    pub fn end_upgrade(&mut self, id: AccountId, has_committed: bool) {
        let program = self.program_mut(id);
        let Some(upgrade) = program.title.upgrade.take_if(|_| has_committed) else {
            return self.call_off(id, false);
        };
        program.code = Code::compile(upgrade.code().clone(), Rules::NEWEST).expect("it has run");
        program.code_bytes = upgrade.code().len();
        program.title.upgrades += 1;
        self.add_memory(self.programs[&id].deployer, -(upgrade.queued.call.input.len() as i64));
        self.grants.retain(|key, _| key.1 != id);
        self.tell_change(id, ProgramChange::Upgraded(Code::hash_of(upgrade.code())), false);
    }

    /// Runs an operation of a program's account, whose only told result is `Cancelled`.
    fn act_as(&mut self, program: AccountId, op: &Op) -> Result<(), Reject> {
        self.exchange.make_way(program, op);
        let result_at = self.exchange.events.len();
        self.exchange.execute(program, op);
        match self.exchange.events.remove(result_at) {
            (_, Event::Rejected { reason, .. }) => return Err(reason),
            (_, Event::Gone(_)) => return Err(Reject::UnknownOrder),
            (_, Event::Done) => {}
            cancelled => self.exchange.events.insert(result_at, cancelled),
        }
        Ok(())
    }

    fn set_paused(&mut self, program: AccountId, paused: bool) {
        if std::mem::replace(&mut self.title(program).is_paused, paused) != paused {
            self.tell_change(program, ProgramChange::Paused(paused), true);
        }
        if paused {
            self.act_as(program, &Op::CancelAll { market: None }).expect("nothing refuses it");
        }
    }

    fn hand_over(&mut self, program: AccountId, heir: Option<AccountId>) {
        if self.title(program).owner != heir {
            self.stop_upgrade(program, true);
            self.tell_change(program, ProgramChange::HandedOver(heir), true);
            self.title(program).owner = heir;
        }
    }

    fn stop_upgrade(&mut self, id: AccountId, has_sent: bool) {
        match self.programs[&id].title.upgrade {
            Some(Announced { left: Millis(0), ref queued, .. }) => {
                _ = self.expiries.insert(queued.id, Millis(0))
            }
            _ => self.call_off(id, has_sent),
        }
    }

    /// Follows the revocation of an owner's key.
    pub fn end_with_key(&mut self, who: AccountId, key: KeyId) {
        for (program, _) in self.live_grants(who) {
            if *self.givers.get(&(who, program)).unwrap_or(&key) == key {
                self.grant(who, program, None).expect("nothing refuses it");
            }
        }
        for id in self.program_ids() {
            let Title { upgrade, announcer, .. } = self.title(id);
            if upgrade.as_ref().is_some_and(|it| it.queued.sender == who)
                && announcer.is_none_or(|it| it == key)
            {
                self.stop_upgrade(id, false);
            }
        }
    }

    /// Begins a restore.
    pub fn end_upgrades_and_grants(&mut self) {
        for id in self.program_ids() {
            self.stop_upgrade(id, false);
        }
        self.grants.clear();
    }
}

impl SlowLane {
    /// Whether something that an account cannot lift itself keeps its calls from running or from paying it.
    fn is_hindered(&self, who: AccountId, now: &Lanes) -> bool {
        now.exchange.check_status(who, AccountStatus::NoWithdrawals).is_err()
            || now.exchange.ceilings(who).ops_per_block_max == Some(0)
            || now.exchange.withdrawals.owed_by(who) > 0
            || now.paused.contains(&who)
            || self.snapshot.paused.contains(&who)
    }

    fn is_kept_in(&self, user: AccountId, id: AccountId, now: &Lanes) -> bool {
        let [free, aside] = now.programs[&id].shares_of(user);
        let is_fund = now.programs[&id].is_fund();
        let called = || self.called.iter().filter(|it| it.0 == user);
        let has_called = called().any(|it| it.1 == id);
        if self.is_hindered(user, now) {
            let may_have_called = has_called || called().count() >= 256;
            return if is_fund { free.saturating_add(aside) > 0 } else { may_have_called };
        }
        has_called
            && is_fund
            && aside > 0
            && now.paused.iter().any(|it| self.called.contains(&(user, *it)))
    }

    pub fn queue_upgrades(&mut self, now: &mut Lanes) {
        for id in now.program_ids() {
            let is_stopped = |it| now.paused.contains(&it) || self.snapshot.paused.contains(&it);
            let was_paused = is_stopped(id);
            let owes_paused_lender = now.programs[&id].lenders().into_iter().any(is_stopped);
            let is_active =
                |it| now.exchange.check_status(it, AccountStatus::NoWithdrawals).is_ok();
            let may_upgrade = now.programs[&id].title.owner.is_some_and(is_active);
            let is_waived = now.title(id).upgrade.as_ref().is_some_and(|it| it.is_waived);
            let is_upgrading = now.programs[&id].title.upgrade.is_some();
            let all_can_leave = is_upgrading
                && now.exchange.can_hand_all_over(id, now.programs[&id].borrowed())
                && !owes_paused_lender
                && !self.is_hindered(id, now)
                && !now.exchange.account_ids().into_iter().any(|it| self.is_kept_in(it, id, now));
            let (counts, time) = (
                may_upgrade
                    && !was_paused
                    && (all_can_leave || is_waived)
                    && now.exchange.can_close_all(id),
                now.exchange.program_time(),
            );
            let Some(upgrade) = now.title(id).upgrade.as_mut().filter(|it| it.left.0 > 0) else {
                continue;
            };
            let passed = time - std::mem::replace(&mut upgrade.counted_to, time);
            upgrade.left.0 = upgrade.left.0.saturating_sub(if counts { passed.0 } else { 0 });
            if upgrade.left.0 == 0 {
                let call = self.push(upgrade.queued.clone());
                upgrade.queued.id = call;
                now.tell_change(id, ProgramChange::Queued(call), false);
            }
        }
    }
}

impl Model {
    pub(crate) fn manage(
        &mut self,
        who: AccountId,
        id: AccountId,
        action: &Manage,
    ) -> Result<(), Reject> {
        use Manage::*;
        let (result_at, now) = (self.now.exchange.events.len(), &mut self.now);
        let cancels = matches!(action, Cancel(_) | CancelAll { .. });
        let Ownership { owner, reader, .. } =
            now.programs.get(&id).ok_or(Reject::UnknownProgram)?.ownership();
        need(Some(who) == if cancels { reader } else { owner }, Reject::NotPermitted)?;
        let unqueued = need(!now.title(id).is_upgrade_queued(), Reject::Upgrading);
        match action.clone() {
            Cancel(order) => now.act_as(id, &Op::Cancel(order))?,
            CancelAll { market } => now.act_as(id, &Op::CancelAll { market })?,
            SetDeadMan { at } => now.act_as(id, &Op::SetDeadMan { at })?,
            Protect { market, protection } => {
                now.act_as(id, &Op::Protect { market, protection })?
            }
            Pause | Resume => now.set_paused(id, *action == Pause),
            HandOver(heir) => {
                need(
                    heir.is_none_or(|it| self.check_customer(it).is_ok()),
                    Reject::UnknownAccount,
                )?;
                self.now.hand_over(id, heir);
            }
            SetDelay(delay) => {
                let title = now.title(id);
                Lanes::check_delay(delay, title.delay).and(unqueued)?;
                let longer = delay - std::mem::replace(&mut title.delay, delay);
                title.upgrade.iter_mut().for_each(|it| it.left.0 += longer.0);
                if longer.0 > 0 {
                    now.tell_change(id, ProgramChange::Delay(delay), true);
                }
            }
            Announce(upgrade) => self.announce(who, id, upgrade)?,
            CallOff => unqueued.map(|()| now.call_off(id, true))?,
        }
        self.now.exchange.events.insert(result_at, (who, Event::Done));
        Ok(())
    }

    fn announce(&mut self, who: AccountId, id: AccountId, upgrade: Upgrade) -> Result<(), Reject> {
        let (Upgrade { code, input, gas_limit, late_gas_limit }, now) = (upgrade, &mut self.now);
        let (program, hash) = (&now.programs[&id], Code::hash_of(&code));
        need(program.code.migrates(), Reject::NotUpgradable)?;
        need(program.title.upgrade.is_none(), Reject::Upgrading)?;
        let call = Call {
            target: Target::Upgrade(id, code),
            input,
            gas_limit,
            late_gas_limit,
            grant: Grant::default(),
        };
        check_limits(&call)?;
        let all = || now.programs.values().filter_map(|it| it.title.upgrade.as_ref());
        let own = all().filter(|it| now.exchange.are_kin(it.queued.sender, who)).count();
        need(own < 4 || (own < OWNERS_UPGRADES_MAX && all().count() < 4_096), Reject::TableFull)?;
        let queued = Queued::new(who, call, self.slow.price(who, &now.exchange));
        let upgrade = Announced {
            is_waived: false,
            queued,
            left: program.title.delay,
            counted_to: now.exchange.program_time(),
        };
        let MemoryInfo { used, limit } = now.memory_info(program.deployer);
        need(used + upgrade.memory() as u64 <= limit, Reject::MemoryFull)?;
        now.exchange.move_margin(who, -upgrade.queued.escrow(), TransferReason::Gas)?;
        now.add_memory(program.deployer, upgrade.memory());
        now.title(id).upgrade = Some(upgrade);
        now.tell_change(id, ProgramChange::Announced(hash), true);
        Ok(())
    }
}
