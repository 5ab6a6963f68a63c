//! Checks an operation's key, and hands the operation to the part of the venue that it concerns.

use crate::{Model, exchange::need, slow_lane::Lanes};
use kestrel_types::*;

impl Model {
    pub(crate) fn check_request(&mut self, request: &Request, op: &Op) -> Result<(), Reject> {
        let (who, key) = (request.account, request.id.key);
        need(
            request.expires.is_none_or(|expires| self.now.exchange.now <= expires),
            Reject::Expired,
        )?;
        need(request.expires != Some(EXPIRES_AT_RULES_4), Reject::Expired)?;
        need(self.keys.get(who, key).is_some_and(|key| key.allows(op)), Reject::NotPermitted)
    }

    pub(crate) fn operation(&mut self, request: &Request, op: &Op) -> Result<(), Reject> {
        self.check_request(request, op)?;
        let told = self.now.exchange.events.len();
        match self.keys.role_of(request.account, request.id.key) {
            Some(Role::Operator) => self.operate(request, op)?,
            _ => self.perform(request, op, None)?,
        }
        self.count_what_is_given(told);
        Ok(())
    }

    fn name(&mut self, request: &Request, naming: Naming) -> Result<(), Reject> {
        let result = match (&request.ops[..], naming) {
            ([Op::Place { order, .. }, _], Naming::First(_)) => {
                self.now.exchange.note_name(request.account, order.client_id);
                Event::Done
            }
            (
                [Op::Cancel(OrderRef::Id(_)) | Op::Replace { order: OrderRef::Id(_), .. }, _],
                Naming::Later(name),
            ) => Event::Named(name.into()),
            _ => return Err(Reject::NotPermitted),
        };
        self.now.exchange.tell(request.account, result);
        Ok(())
    }

    /// Runs an operation that is allowed. It has a `reference` if a movement runs as it.
    pub(crate) fn perform(
        &mut self,
        request: &Request,
        op: &Op,
        reference: Option<&Reference>,
    ) -> Result<(), Reject> {
        let (who, exchange) = (request.account, &mut self.now.exchange);
        exchange.withdrawals.check_risk(who, op)?;
        exchange.make_way(who, op);
        if reference.is_none() {
            self.allowances.take(exchange.head_of(who), op, exchange.program_time())?;
        }
        if matches!(op, Op::Withdraw(_)) {
            exchange.check_withdrawing(who, false)?;
        }
        if counts_here(op) {
            let adds_key = matches!(op, Op::AddKey(_) | Op::ApproveAgent(_));
            let count = if adds_key { exchange.with_sub_accounts(who).len() } else { 1 };
            exchange.admit_ops(who, count as _)?;
        }
        if matches!(op, Op::Call(_) | Op::ReserveMemory { .. }) {
            exchange.check_status(who, AccountStatus::NoWithdrawals)?;
        }
        if matches!(op, Op::Call(_)) {
            exchange.check_unblocked(who)?;
        }
        let is_sub_account = exchange.master(who).is_some();
        let (deposits, result_at) = (exchange.net_deposits, exchange.events.len());
        match op {
            Op::AddKey(grant) => {
                let is_masters = matches!(grant.role, Role::Owner | Role::Risk);
                need(!is_sub_account || !is_masters, Reject::NotPermitted)?;
                let id = self.add_key(who, **grant)?;
                self.now.exchange.tell(who, Event::KeyAdded(id));
            }
            Op::SetFirmLimits { account, changes } => {
                self.change_firm_limits(who, *account, changes)?
            }
            Op::VetoRecovery => self.stop_recovery([who, who], RecoveryStage::Vetoed)?,
            Op::OpenSubAccount(name) => self.open_sub_account(who, name)?,
            Op::ApproveAgent(agent) => self.approve_agent(who, agent)?,
            Op::RevokeKey(key) => {
                need(!self.is_masters_to_revoke(who, *key), Reject::NotPermitted)?;
                self.keys.check_revoking(who, *key)?;
                self.revoke(who, *key);
            }
            Op::SetPrices(prices) => {
                exchange.oracle_keys = self.keys.oracles();
                exchange.set_prices(request.id.key, prices)?;
            }
            Op::SetViewer { viewer, sees } => self.now.set_viewer(who, *viewer, *sees)?,
            Op::Permit { permission, allowed } => self.permit(who, *permission, *allowed)?,
            Op::ExpireCall { call, at } => self.slow.expire(&mut self.now, who, *call, *at)?,
            Op::CancelOnDisconnect(lease) => {
                exchange.lease(who, request.id, lease.as_deref())?;
            }
            Op::Disconnect { session, seq: 1.. }
                if *session != request.id.session && self.keys.is_address(who, request.id.key) =>
            {
                exchange.replace_lease(who, request.id, *session);
            }
            Op::Disconnect { session, seq } => exchange.disconnect(who, request.id, *session, *seq),
            Op::Name(naming) => self.name(request, **naming)?,
            Op::ReserveMemory { deployer, bytes } => self.now.reserve(who, *deployer, *bytes)?,
            Op::Admin(admin) if let Admin::Amend(amendment) = **admin => {
                let action = Op::Admin(exchange.amended(amendment)?.into());
                return self.perform(request, &action, None);
            }
            Op::Admin(admin) if let Admin::Retract(id) = **admin => {
                self.retract(request.id.key, id)?
            }
            Op::Admin(admin) => self.administer_and_note(admin)?,
            Op::Manage { program, action } => {
                self.manage_on_request(request, who, *program, action)?
            }
            Op::Grant { program, grant } => {
                self.now.grant(who, *program, grant.as_deref().cloned())?;
                self.now.givers.insert((who, *program), request.id.key);
            }
            Op::Move(movement) => self.movement(request, movement)?,
            Op::Call(call) => {
                let is_traders = self.keys.role_of(who, request.id.key) == Some(Role::Trader);
                let is_restricted = is_traders
                    && matches!(call.target, Target::Program(it) if !self.allows(who, Permission::TraderCalls(it)));
                self.slow.admit(&mut self.now, who, call, (is_traders, is_restricted))?;
                self.slow.queue.back_mut().expect("it was admitted").key = Some(request.id.key);
            }
            _ => exchange.execute(who, op),
        }
        self.now.exchange.tell_venue(who, op, reference, deposits, result_at);
        Ok(())
    }

    pub(crate) fn administer(&mut self, admin: &Admin) -> Result<(), Reject> {
        let (exchange, op) = (&mut self.now.exchange, Op::Admin(admin.clone().into()));
        match *admin {
            Admin::PauseProgram { program, paused } => self.pause(program, paused)?,
            Admin::GrantOwner { account, key } => {
                self.grant_to_ownerless(account, KeyGrant { key, role: Role::Owner })?
            }
            Admin::GrantReader { account, key } => {
                self.grant_to_ownerless(account, KeyGrant { key, role: Role::Reader })?
            }
            Admin::OpenAccount { ref owners, .. } => {
                self.keys.check_owners(owners)?;
                let account = exchange.next_account();
                exchange.execute(AccountId::VENUE, &op);
                for key in owners.iter().filter(|_| exchange.check_account(account).is_ok()) {
                    self.keys.open_with(account, *key);
                }
            }
            Admin::WithdrawFees(amount) => exchange.withdraw_fees(amount.0, self.slow.gas_fees)?,
            Admin::SetAccountStatus { account, .. }
            | Admin::CancelOrders { account, .. }
            | Admin::SetAccountCeilings { account, .. } => self.control(account, admin)?,
            Admin::KeepFirmLimits { scope, ref limits } => {
                self.check_customer(scope.account())?;
                self.now.exchange.tell(AccountId::VENUE, Event::Done);
                self.set_firm_limits(scope, limits.clone());
            }
            Admin::WaiveExits { program } => {
                let title =
                    &mut self.now.programs.get_mut(&program).ok_or(Reject::UnknownProgram)?.title;
                title.upgrade.as_mut().ok_or(Reject::NotPermitted)?.is_waived = true;
                exchange.tell(AccountId::VENUE, Event::Done);
            }
            Admin::SetUpgradeDelay(delay) => {
                Lanes::check_delay(delay, Millis(1_000))?;
                self.now.delay_min = delay;
                exchange.tell(AccountId::VENUE, Event::Done);
            }
            Admin::Recover { .. } => exchange.tell(AccountId::VENUE, Event::Done),
            Admin::CancelRecovery { account } => {
                self.stop_recovery([AccountId::VENUE, account], RecoveryStage::Cancelled)?
            }
            Admin::SetRecoveryDelay(delay) => self.set_recovery_delay(delay)?,
            Admin::CloseAccount(ref terms) => self.begin_closing(terms)?,
            Admin::Deposit { account, .. } => {
                self.check_not_closed(account)?;
                self.now.exchange.execute(AccountId::VENUE, &op)
            }
            Admin::SetOperator { key, ref roles } => self.set_operator(key, roles)?,
            Admin::SetSafeguards(safeguards) => self.set_safeguards(safeguards)?,
            _ => exchange.execute(AccountId::VENUE, &op),
        }
        Ok(())
    }

    fn manage_on_request(
        &mut self,
        request: &Request,
        who: AccountId,
        program: AccountId,
        action: &Manage,
    ) -> Result<(), Reject> {
        use Manage::*;
        if !matches!(*action, Cancel(_) | CancelAll { .. } | SetDeadMan { .. } | Pause) {
            self.now.exchange.admit_ops(who, 1)?;
        }
        if matches!(*action, HandOver(Some(_)) | Announce(_)) {
            self.now.exchange.check_status(who, AccountStatus::NoWithdrawals)?;
        }
        if let HandOver(Some(heir)) = *action {
            self.check_takes_gifts(heir)?;
        }
        self.manage(who, program, action)?;
        if let Announce(_) = *action {
            self.now.title(program).announcer = Some(request.id.key);
        }
        Ok(())
    }

    fn pause(&mut self, program: AccountId, paused: bool) -> Result<(), Reject> {
        need(self.now.programs.contains_key(&program), Reject::UnknownProgram)?;
        self.now.paused.retain(|other| *other != program);
        self.now.exchange.tell(AccountId::VENUE, Event::Done);
        if paused {
            self.now.paused.insert(program);
            self.now.exchange.pull_orders(program);
        }
        Ok(())
    }
}

/// Whether it counts towards the rate limit, although the exchange does not run it.
fn counts_here(op: &Op) -> bool {
    matches!(
        op,
        Op::AddKey(_)
            | Op::SetViewer { .. }
            | Op::Call(_)
            | Op::ReserveMemory { .. }
            | Op::Permit { .. }
            | Op::Grant { grant: Some(_), .. }
            | Op::OpenSubAccount(_)
            | Op::ApproveAgent(_)
    )
}
