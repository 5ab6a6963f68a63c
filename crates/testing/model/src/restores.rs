//! What a restore does to sessions, keys and accounts, as `docs/operators/backups.md` gives it.
//!
//! These cases are too rare for that page:
//!
//! - A revoked key stays revoked in sub-accounts too, and cannot be added again. An agent's earlier end stays.
//! - A sub-account that the backup lacks becomes an empty account of its own. It has its master's status and ceilings
//!   and its family's limits, and is at least reduce-only if that master owes.
//! - An operator's key that the cluster file lists, and that lacked some role, keeps `cluster` alone. The file's keys
//!   are in force if one is new and one that still holds `cluster` is gone.
//! - If safeguards are left on with one full key, that key can add a second alone. Each confirmation, reversal or
//!   withdrawal of fees that is carried over counts towards today's total of every custody key.
//! - The limits whose stricter value holds are a market's highest leverage, largest position and cap, the venue's
//!   limits on orders, operations and the age of prices, every guard but the funding depth, and the least delay of
//!   programs' upgrades.
//! - Markets' numbers cannot jump, because clients find markets by their place in a list. A restore that does not know
//!   how the old history ended uses up 16 of them instead.
//! - After 127 generations, a restore sets 1,000 account numbers aside instead of beginning another.
//! - A replica that joins late also reapplies revocations, restrictions and hand-overs. It leaves alone any right that
//!   a request has given since, and changes no operator's key if no full key would be left.

use crate::{Model, exchange::need, slow_lane::Lanes};
use kestrel_types::*;
use std::collections::BTreeSet;

fn count_as_one(one: Right, other: Right) -> bool {
    use Right::*;
    let start = |key| match key {
        PublicKey::Ed25519([a, b, c, d, ..]) | PublicKey::Address([a, b, c, d, ..]) => [a, b, c, d],
    };
    match (one, other) {
        (Own { program, .. }, Own { program: of, .. })
        | (UpgradeSooner { program, .. }, UpgradeSooner { program: of, .. }) => program == of,
        (Outlast { account, agent, .. }, Outlast { account: of, agent: twin, .. }) => {
            account == of && start(agent) == start(twin)
        }
        _ => one == other,
    }
}

/// The rights that an event gives or takes away.
fn rights_decided_by(event: &Event) -> Vec<(Right, bool)> {
    use {AccountStatus::*, OperatorRole::*, Right::*};
    match event {
        Event::Memo(memo) => match **memo {
            Memo::Viewer { account, viewer, sees } => vec![(View { account, viewer }, sees)],
            Memo::Permit { account, permission, allowed } => {
                vec![(Permitted(account, permission), allowed)]
            }
            Memo::AgentEnd { account, agent, until } => {
                vec![(Outlast { account, agent, until }, false)]
            }
            _ => Vec::new(),
        },
        Event::ProgramChanged(it) => match (it.program, &it.change) {
            (program, &ProgramChange::Paused(paused)) => vec![(Unpaused(program), !paused)],
            (program, &ProgramChange::HandedOver(to)) => {
                vec![(Own { program, owner: to.unwrap_or(it.by) }, true)]
            }
            _ => Vec::new(),
        },
        Event::Administered(admin) => match **admin {
            Admin::SetStatus { market, status } => vec![
                (Open(market), status == MarketStatus::Open),
                (Unhalted(market), status != MarketStatus::Halted),
            ],
            Admin::PauseProgram { program, paused } => vec![(Run(program), !paused)],
            Admin::SetAccountLimits { account, limits } => {
                vec![(OwnLimits(account), limits != AccountLimits::default())]
            }
            Admin::SetOperator { key, ref roles } => [Custody, Markets, Risk, Cluster]
                .map(|it| (Holds(key, it), roles.contains(&it)))
                .into(),
            Admin::SetAccountStatus { account, status } => [NoWithdrawals, ReduceOnly, Frozen]
                .map(|it| (Unrestricted(account, it), status < it))
                .into(),
            Admin::SetTwoStepWithdrawals { on } => vec![(OneStepWithdrawals, !on)],
            _ => Vec::new(),
        },
        _ => Vec::new(),
    }
}

impl Model {
    /// What a new nonce, and a new native session, must be above.
    pub(crate) fn cutoffs(&self) -> [SessionId; 2] {
        let history = self.now.exchange.history;
        let nonces = if history == HistoryId::ORIGINAL { 0 } else { history.time().0 };
        self.cutoffs.unwrap_or([nonces, 0].map(SessionId))
    }

    /// Begins a new history, in which the restored log's last entries can still run.
    pub fn branch(&mut self, history: HistoryId) {
        self.cutoffs = Some(self.cutoffs());
        self.fork(history);
    }

    /// Ends a restore.
    pub fn restore(&mut self, entry: &Restore) {
        self.run_held(None);
        self.now.end_upgrades_and_grants();
        self.do_what_waits(self.now.exchange.now);
        let (accounts, exchange) = (self.now.exchange.account_ids().len(), &mut self.now.exchange);
        (0..entry.set_aside).for_each(|_| _ = exchange.open_account());
        exchange.generation = exchange.generation.max(entry.generation.0.into()).min(127);
        self.keys.generation = exchange.generation;
        self.amend_with(&entry.amends, accounts);
        for &(who, id) in &entry.unsure_keys {
            if self.strike(who, id) {
                self.keys.forget(who, id);
            }
        }
        for (who, op) in &entry.ops {
            match op {
                Op::Admin(it) if let Admin::CloseAccount(terms) = &**it => self.keep_closed(terms),
                _ => self.act_for(*who, op),
            }
        }
        self.now.exchange.end_request();
        self.book_again(&entry.movements, &entry.paid);
        self.pause_what_debtors_gave_away();
        self.now.exchange.withdrawals.hold_for_restore(entry.unknown_after);
        self.publish();
    }

    /// Books the money that has come to light since a restore.
    pub fn retake(&mut self, entry: &Retake) {
        self.run_held(None);
        let before = self.now.exchange.withdrawals.debts.with_sureties();
        self.book_again(&entry.movements, &entry.paid);
        let exchange = &mut self.now.exchange;
        for (who, owed) in exchange.withdrawals.debts.with_sureties() {
            if Some(&owed) > before.get(&who) {
                exchange.execute(who, &Op::CancelAll { market: None });
            }
        }
        self.pause_what_debtors_gave_away();
        self.now.exchange.end_request();
        self.publish();
    }

    fn pause_what_debtors_gave_away(&mut self) {
        for (program, giver) in self.now.exchange.withdrawals.givers.clone() {
            if self.now.exchange.withdrawals.owed_by(giver) > 0 {
                self.now.exchange.withdrawals.givers.remove(&program);
                self.act(Admin::PauseProgram { program, paused: true });
            }
        }
    }

    /// Ends a restore that was prepared under rules 4.
    pub fn amend(&mut self, amends: &Amends) {
        self.amend_with(amends, self.now.exchange.account_ids().len());
    }

    /// Both histories have the first so many `accounts`.
    fn amend_with(&mut self, amends: &Amends, accounts: usize) {
        let exchange = &self.now.exchange;
        let time = exchange.history.time();
        self.amended = Some((amends.known_to, accounts, exchange.market_ids().len()));
        self.restores.insert(exchange.history, self.amended);
        self.renumbered.extend((exchange.generation > 0).then_some(exchange.history));
        self.counted.extend(&amends.rights);
        self.count_actions(&amends.actions);
        self.cancel_recoveries();
        self.being_closed().into_iter().for_each(|it| self.stop_closing(it));
        self.make_amends(amends);
        self.keys.end_native_sessions();
        self.now.exchange.withdrawals.is_repeating = false;
        self.operators.proposals.clear();
        self.cutoffs = Some([SessionId(time.0), SessionId::at(time, u64::MAX)]);
    }

    /// Takes what a latecomer's records tell.
    pub fn amend_late(&mut self, told: &Amends) {
        let Some((known, accounts, markets)) = self.amended else { return };
        self.amended = Some((known.max(told.known_to), accounts, markets));
        let shared = self.now.exchange.account_ids()[..accounts].to_vec();
        let was_there = |who| shared.contains(&who);
        let is_old_key = |who, id| was_there(who) && !told.added.contains(&(who, id));
        let mut amends = told.clone();
        if told.known_to <= known {
            amends.unnumbered = 0;
            amends.revoked.clear();
            amends.sessions.clear();
        }
        amends.revoked.retain(|(who, id)| is_old_key(*who, *id));
        amends.sessions.retain(|(who, id, _)| is_old_key(*who, *id));
        amends.rights.retain(|(right, changed, _)| self.is_news(*right, *changed));
        let (venue, live) = (AccountId::VENUE, self.keys.live(AccountId::VENUE));
        let loses_a_key = amends.revoked.iter().any(|it| it.0 == venue)
            || live.iter().any(|(_, it)| amends.barred.contains(&(venue, it.key)));
        amends.operators.retain(|_| loses_a_key);
        let mut trial = self.clone();
        trial.make_amends(&amends);
        if !trial.live_operators().iter().any(|it| trial.roles_of(it.0).len() == 4) {
            for (id, key) in self.live_operators() {
                amends.revoked.remove(&(venue, id));
                amends.barred.remove(&(venue, key));
            }
            amends.rights.retain(|it| !matches!(it, (Right::Holds(..), _, false)));
            amends.operators.clear();
        }
        self.counted.extend(&amends.rights);
        self.make_amends(&amends);
        self.carry_over(&amends.actions);
    }

    /// A latecomer leaves alone what a request has given, by the events from this place on.
    pub(crate) fn count_what_is_given(&mut self, from: usize) {
        let now = (self.now.exchange.history, self.last.id.next());
        let events = self.now.exchange.events[from..].iter().filter(|_| self.amended.is_some());
        for (right, is_given) in Vec::from_iter(events.flat_map(|it| rights_decided_by(&it.1))) {
            self.counted.retain(|it| !count_as_one(it.0, right));
            self.counted.extend(is_given.then_some((right, now, true)));
        }
    }

    fn is_news(&self, right: Right, changed: Moment) -> bool {
        self.was_missed(right, changed)
            && !self.counted.iter().any(|it| count_as_one(it.0, right) && it.1 >= changed)
    }

    /// Whether the restore that abandoned a change did not read it, and both histories have what it is about.
    pub(crate) fn was_missed(&self, right: Right, changed: Moment) -> bool {
        let abandoning = self.restores.iter().find(|it| *it.0 > changed.0);
        let Some((history, &Some((known, accounts, markets)))) = abandoning else { return false };
        let was_there = |who| self.now.exchange.account_ids()[..accounts].contains(&who);
        let is_shared = match right {
            Right::Outlast { account, .. } => was_there(account),
            Right::View { account, viewer } => was_there(account) && was_there(viewer),
            Right::Permitted(_, Permission::UnboundActions) | Right::Unrestricted(..)
                if self.renumbered.contains(history) =>
            {
                true
            }
            Right::Run(who) | Right::OwnLimits(who) | Right::Permitted(who, _) => was_there(who),
            Right::Holds(..) => true,
            Right::Unpaused(program) => was_there(program),
            Right::Own { program, .. } | Right::UpgradeSooner { program, .. } => was_there(program),
            Right::Unrestricted(who, _) => was_there(who),
            Right::OneStepWithdrawals => true,
            Right::Open(market) | Right::Unhalted(market) => usize::from(market.0) < markets,
        };
        let was_read = changed.0 == known.0 && changed.1 <= known.1;
        is_shared && !was_read
    }

    /// Moves the floor of nonces at a close.
    pub(crate) fn follow_time(&mut self, time: Millis) {
        let Some([SessionId(floor), _]) = self.cutoffs.as_mut().filter(|_| self.amended.is_some())
        else {
            return;
        };
        if time < self.last.time {
            *floor = time.0.min(*floor);
        } else if time.0 > *floor + 10_000 {
            *floor = (time.0 - 10_000).min(self.now.exchange.history.time().0).max(*floor);
        }
    }

    fn make_amends(&mut self, amends: &Amends) {
        self.run_held(None);
        self.do_what_was_deferred();
        let (venue, exchange) = (AccountId::VENUE, &mut self.now.exchange);
        let mut lost = Vec::from_iter(amends.rights.iter().filter(|it| !it.2).map(|it| it.0));
        lost.retain(
            |it| !matches!(it, Right::Permitted(who, _) | Right::Unrestricted(who, _) if exchange.check_account(*who).is_err()),
        );
        let known = amends.accounts.max(exchange.account_ids().len() as u32);
        let keeps_numbers = exchange.generation == 0;
        while keeps_numbers && (exchange.account_ids().len() as u32) < known + amends.unnumbered {
            exchange.open_account();
        }
        let (mut added, mut revoked) = (amends.added.clone(), amends.revoked.clone());
        added.retain(|(who, _)| keeps_numbers && self.keys.has_any(*who));
        revoked.retain(|(who, id)| self.keys.get(*who, *id).is_some());
        for &(who, key) in &amends.barred {
            if let Some(id) = self.keys.number_of(who, key) {
                revoked.insert((who, id));
            } else if exchange.account_ids().contains(&who) {
                let id = self.keys.grant(who, KeyGrant { key, role: Role::Reader });
                self.keys.strike(who, id);
                exchange.tell(venue, self.keys.memo_of_revoking(who, id));
            }
        }
        added.iter().for_each(|(who, id)| self.keys.use_up_to(*who, *id));
        self.replace_operators(&amends.operators, &lost, &mut revoked);
        for right in &lost {
            if let Right::Outlast { account, agent, until } = *right {
                self.end_agent_by(account, agent, until);
            }
        }
        for (who, id) in revoked {
            if self.strike(who, id) {
                self.now.exchange.tell(venue, self.keys.memo_of_revoking(who, id));
                self.pass_on(who, crate::accounts::Deferred::Revocation(self.keys.public(who, id)));
            }
        }
        lost.iter().for_each(|right| self.take_away(*right, &lost));
        self.lengthen_delays(&lost);
        self.hand_over_again(amends);
        let mut operators = self.live_operators();
        operators.sort_by_key(|it| it.1);
        for (id, key) in operators {
            let roles = self.roles_left((id, key), &lost);
            if roles != self.roles_of(id) {
                self.act(Admin::SetOperator { key, roles });
            }
        }
        for number in self.now.exchange.market_ids().len() as u16..amends.markets as u16 {
            let (name, terms) = (format!("ABANDONED-{number}"), MarketTerms::OF_A_PLACEHOLDER);
            let spec = MarketSpec { name, tick_value: 1, lot_decimals: 0, terms };
            self.act(Admin::ListMarket { spec, mark: Ticks(1) });
            self.act(Admin::SettleMarket { market: MarketId(number), price: Ticks(1) });
        }
        self.pause_what_debtors_gave_away();
        self.now.exchange.end_request();
        amends.sessions.iter().for_each(|session| self.keys.raise_floor(*session));
        self.publish();
    }

    fn lengthen_delays(&mut self, lost: &[Right]) {
        for right in lost {
            if let Right::UpgradeSooner { program, delay } = *right
                && let Some(Ownership { owner: Some(owner), upgrade_delay: Some(now), .. }) =
                    self.now.programs.get(&program).map(|it| it.ownership())
                && now < delay
            {
                _ = self.manage(owner, program, &Manage::SetDelay(delay));
            }
        }
    }

    fn hand_over_again(&mut self, amends: &Amends) {
        let owned = self.now.programs.iter().filter_map(|(id, it)| Some((*id, it.title.owner?)));
        for (id, owner) in owned.collect::<Vec<_>>() {
            let changes = amends.rights.iter().filter_map(|&(right, at, holds)| match right {
                Right::Own { program, owner } if program == id => {
                    Some((at, holds.then_some(owner)))
                }
                _ => None,
            });
            let was_resumed =
                amends.rights.iter().find(|it| it.0 == Right::Unpaused(id)).is_some_and(|it| it.2);
            let needs_owner = was_resumed && self.now.programs[&id].title.is_paused;
            if let Some((_, heir)) =
                changes.max().filter(|it| it.1 != Some(owner) && (it.1.is_some() || !needs_owner))
            {
                let heir = heir.map(|heir| match self.check_customer(heir) {
                    Ok(()) => heir,
                    Err(_) => self.now.exchange.open_account(),
                });
                if heir.is_some() {
                    self.now.exchange.withdrawals.givers.entry(id).or_insert(owner);
                }
                _ = self.manage(owner, id, &Manage::HandOver(heir));
            }
        }
    }

    /// What an operator's key holds once these rights are `lost`.
    fn roles_left(&self, (id, key): (KeyId, PublicKey), lost: &[Right]) -> OperatorRoles {
        self.roles_of(id).into_iter().filter(|it| !lost.contains(&Right::Holds(key, *it))).collect()
    }

    /// Adds the cluster file's new operators, if they stand in for any.
    fn replace_operators(
        &mut self,
        listed: &BTreeSet<PublicKey>,
        lost: &[Right],
        revoked: &mut BTreeSet<(AccountId, KeyId)>,
    ) {
        let (venue, live) = (AccountId::VENUE, self.live_operators());
        let mut missed = live.clone();
        missed.retain(|it| {
            !listed.contains(&it.1) && self.roles_left(*it, lost).contains(&OperatorRole::Cluster)
        });
        let stays_full = |it: &(KeyId, _)| {
            !revoked.contains(&(venue, it.0)) && self.roles_left(*it, lost).len() == 4
        };
        let was_replaced = !missed.is_empty() || !live.iter().any(stays_full);
        for &key in listed.iter().filter(|_| was_replaced) {
            if !self.keys.has_had(venue, key) {
                let id = self.keys.grant(venue, KeyGrant { key, role: Role::Operator });
                self.now.exchange.tell(venue, Event::KeyAdded(id));
                revoked.extend(missed.iter().map(|(id, _)| (venue, *id)));
            }
        }
    }

    /// Revokes a key without any check, and says whether it was live.
    pub(crate) fn strike(&mut self, who: AccountId, id: KeyId) -> bool {
        self.cancel_calls_of(who, id);
        if self.keys.role_of(who, id) == Some(Role::Owner) {
            self.deferred.push((who, crate::accounts::Deferred::End(id)));
        }
        let (was_live, exchange) = (self.keys.strike(who, id), &mut self.now.exchange);
        if was_live {
            if who == AccountId::VENUE {
                exchange.oracle_keys = self.keys.oracles();
                exchange.forget_oracle(id);
                self.operators.forget(id);
            }
            exchange.tell(who, Event::KeyRevoked(id));
        }
        was_live
    }

    fn act_for(&mut self, who: AccountId, op: &Op) {
        match *op {
            Op::SetViewer { viewer, sees } => _ = self.now.set_viewer(who, viewer, sees),
            Op::Permit { permission, allowed } => _ = self.permit(who, permission, allowed),
            Op::Admin(ref admin) => self.act((**admin).clone()),
            Op::Manage { program, ref action } => _ = self.manage(who, program, action),
            Op::CancelAll { .. } => self.now.exchange.execute(who, op),
            _ => unreachable!("a restore has no {op:?}"),
        }
    }

    fn take_away(&mut self, right: Right, all: &[Right]) {
        use MarketStatus::*;
        let Lanes { exchange, programs, paused, viewers, .. } = &self.now;
        let status = |market| {
            exchange.market_ids().contains(&market).then(|| exchange.market_info(market).status)
        };
        match right {
            Right::View { account, viewer } if viewers.contains(&(account, viewer)) => {
                self.now.set_viewer(account, viewer, false).expect("the viewer exists");
            }
            Right::Permitted(account, permission) if self.allows(account, permission) => {
                self.permit(account, permission, false).expect("it was allowed");
            }
            Right::Open(market)
                if status(market) == Some(Open) && !all.contains(&Right::Unhalted(market)) =>
            {
                self.act(Admin::SetStatus { market, status: CancelOnly });
            }
            Right::Unhalted(market) if matches!(status(market), Some(Open | CancelOnly)) => {
                self.act(Admin::SetStatus { market, status: Halted });
            }
            Right::Run(program)
                if programs.contains_key(&program) && !paused.contains(&program) =>
            {
                self.act(Admin::PauseProgram { program, paused: true });
            }
            Right::Unrestricted(account, status)
                if self.check_customer(account).is_ok()
                    && exchange.own_status(account) < status && !all.iter().any(|it| matches!(*it, Right::Unrestricted(who, other) if who == account && other > status)) =>
            {
                self.act(Admin::SetAccountStatus { account, status });
            }
            Right::OneStepWithdrawals if !exchange.withdrawals.two_step => {
                self.act(Admin::SetTwoStepWithdrawals { on: true })
            }
            Right::Unpaused(program)
                if programs
                    .get(&program)
                    .is_some_and(|it| it.title.owner.is_some() && !it.title.is_paused) =>
            {
                let owner = programs[&program].title.owner.expect("it has one");
                _ = self.manage(owner, program, &Manage::Pause);
            }
            Right::OwnLimits(account) => {
                let none = Admin::SetAccountLimits { account, limits: <_>::default() };
                let own = Amendment::AccountLimits { account, limits: <_>::default() };
                if exchange.amended(own).is_ok_and(|own| own != none) {
                    self.act(none);
                }
            }
            _ => {}
        }
    }

    /// Does what an operator might have.
    pub(crate) fn act(&mut self, admin: Admin) {
        let (deposits, result_at) =
            (self.now.exchange.net_deposits, self.now.exchange.events.len());
        let op = Op::Admin(admin.clone().into());
        if self.administer_and_note(&admin).is_ok() {
            self.now.exchange.tell_venue(AccountId::VENUE, &op, None, deposits, result_at);
        }
    }

    pub(crate) fn grant_to_ownerless(
        &mut self,
        who: AccountId,
        grant: KeyGrant,
    ) -> Result<(), Reject> {
        self.check_customer(who)?;
        self.check_not_closed(who)?;
        need(self.now.exchange.master(who).is_none(), Reject::NotPermitted)?;
        let owns = |it: &KeyGrant| {
            it.role == Role::Owner
                && matches!(it.key, PublicKey::Ed25519(_))
                && !it.key.is_nobodys()
        };
        let is_owned = self.keys.live(who).iter().any(|(_, key)| owns(key));
        need(!is_owned, Reject::NotPermitted)?;
        if grant.role == Role::Owner {
            self.check_none_added_alone(who)?;
        }
        let (id, exchange) = (self.add_on_operators_word(who, grant)?, &mut self.now.exchange);
        exchange.tell(AccountId::VENUE, Event::Done);
        exchange.tell(who, Event::KeyAdded(id));
        Ok(())
    }

    pub(crate) fn add_on_operators_word(
        &mut self,
        who: AccountId,
        grant: KeyGrant,
    ) -> Result<KeyId, Reject> {
        let id = self.add_key(who, grant)?;
        self.keys.raise_floor((who, id, SessionId(self.keys.is_address(who, id).into())));
        Ok(id)
    }
}
