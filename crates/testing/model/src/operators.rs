//! Operators' roles, safeguards and proposals, as `docs/operators/customers.md` gives them.

use crate::{Model, exchange::need};
use kestrel_types::{OperatorRole::*, *};
use std::collections::BTreeMap;

const VENUE: AccountId = AccountId::VENUE;
const PROPOSAL_BYTES_MAX: usize = 4_096;
const PROPOSALS_MAX: usize = 256;

#[derive(Clone, Debug, Default)]
pub struct Operators {
    /// Of the keys that have been given any.
    roles: BTreeMap<KeyId, OperatorRoles>,
    /// The last day on which each key moved money alone, and how much.
    totals: BTreeMap<KeyId, (u64, i128)>,
    /// For each deposit whose last reversal a key made alone, that key and the day.
    pub reversers: BTreeMap<Reference, (KeyId, u64)>,
    pub safeguards: Option<Safeguards>,
    pub proposals: Vec<Proposal>,
    proposed: u64,
}

impl Operators {
    pub fn inherit(
        &mut self,
        key: &mut crate::inherit::Reader,
        value: &mut crate::inherit::Reader,
    ) {
        match key.next::<u8>() {
            b'c' => _ = self.totals.insert(key.key(), value.next()),
            b'p' => {
                key.rest();
                self.proposals.push(value.next());
            }
            b'r' => _ = self.roles.insert(key.key(), value.next()),
            b's' => (self.safeguards, self.proposed) = value.next(),
            letter => panic!("no release had operators' rows of kind {letter:#x}"),
        }
    }

    pub fn step_back(&mut self, by: u64, now: Millis) {
        self.proposals.iter_mut().for_each(|it| it.expires.0 = it.expires.0.saturating_sub(by));
        self.totals.values_mut().filter(|_| by > 0).for_each(|it| it.0 = it.0.min(now.0 / DAY_MS));
    }

    pub fn forget(&mut self, key: KeyId) {
        self.proposals.retain(|it| it.key != key);
    }
}

fn reversed(op: &Op) -> Option<&Reference> {
    match op {
        Op::Move(it) if let Funds::ReverseDeposit(deposit) = &it.funds => Some(deposit),
        _ => None,
    }
}

fn allows_action(roles: &OperatorRoles, admin: &Admin) -> bool {
    use Admin::*;
    let any_of: &[OperatorRole] = match admin {
        Approve(_) | Retract(_) => return true,
        KeepFirmLimits { .. } => return false,
        CloseAccount(_) => return roles.is_superset(&[OperatorRole::Custody, Risk].into()),
        SetOperator { .. } | SetSafeguards(_) | SetRecoveryDelay(_) => return roles.len() == 4,
        OpenAccount { .. }
        | Deposit { .. }
        | FundInsurance(_)
        | WithdrawFees(_)
        | SetTwoStepWithdrawals { .. }
        | GrantOwner { .. }
        | Recover { .. }
        | GrantReader { .. } => &[OperatorRole::Custody],
        ListMarket { .. }
        | SettleMarket { .. }
        | SetTerms { .. }
        | Amend(Amendment::Terms { .. })
        | HoldTakers { .. }
        | SetFeeTiers(_)
        | SetFeeTier { .. } => &[Markets],
        SetLimits(_)
        | SetUpgradeDelay(_)
        | WaiveExits { .. }
        | SetAccountLimits { .. }
        | SetGuards(_)
        | Amend(_)
        | SetPositionCap { .. }
        | SetAccountStatus { .. }
        | CancelOrders { .. }
        | SetAccountCeilings { .. }
        | PauseProgram { .. }
        | HoldWithdrawals { held: false } => &[Risk],
        SetStatus { .. } => &[Markets, Risk],
        HoldWithdrawals { held: true } | CancelRecovery { .. } => &[OperatorRole::Custody, Risk],
    };
    any_of.iter().any(|role| roles.contains(role))
}

impl Model {
    pub(crate) fn roles_of(&self, key: KeyId) -> OperatorRoles {
        self.operators.roles.get(&key).cloned().unwrap_or(OperatorRole::ALL.into())
    }

    pub(crate) fn live_operators(&self) -> Vec<(KeyId, PublicKey)> {
        let live = self.keys.live(VENUE).into_iter().filter(|it| it.1.role == Role::Operator);
        live.map(|(id, grant)| (id, grant.key)).collect()
    }

    fn full_keys(&self) -> Vec<(KeyId, PublicKey)> {
        let mut keys = self.live_operators();
        keys.retain(|(id, key)| {
            matches!(key, PublicKey::Ed25519(_)) && self.roles_of(*id).len() == 4
        });
        keys
    }

    /// What counts against safeguards.
    fn amount_of(&self, op: &Op) -> i128 {
        match op {
            Op::Move(it) => match &it.funds {
                Funds::ConfirmWithdrawal(request) => request.amount.0,
                Funds::ReverseDeposit(deposit) => self.unrecovered(deposit).map_or(0, |it| it.1),
                funds => funds.unreferenced().map_or(0, |op| self.amount_of(&op)),
            },
            Op::Admin(admin) => match **admin {
                Admin::OpenAccount { deposit: amount, .. }
                | Admin::Deposit { amount, .. }
                | Admin::FundInsurance(amount)
                | Admin::WithdrawFees(amount) => amount.0,
                _ => 0,
            },
            _ => 0,
        }
    }

    fn moved_today(&self, key: KeyId) -> i128 {
        let today = self.now.exchange.now.0 / DAY_MS;
        self.operators.totals.get(&key).filter(|it| it.0 == today).map_or(0, |it| it.1)
    }

    /// Adds a movement that is carried over to their totals for the day of the restore, or for any later today.
    pub(crate) fn count_for_custodys_keys(&mut self, movement: &Movement) {
        let (amount, exchange) =
            (self.amount_of(&Op::Move(movement.clone().into())), &self.now.exchange);
        let day = exchange.now.max(exchange.history.time()).0 / DAY_MS;
        for (key, _) in self.live_operators() {
            let counts = self.operators.safeguards.is_some() && amount > 0;
            if counts && self.roles_of(key).contains(&OperatorRole::Custody) {
                let total = self.operators.totals.entry(key).or_default();
                *total = (day, amount + if total.0 == day { total.1 } else { 0 });
            }
        }
    }

    fn waiting(&self) -> impl Iterator<Item = &Proposal> {
        self.operators.proposals.iter().filter(|it| self.now.exchange.now < it.expires)
    }

    fn check_roles(&self, key: KeyId, op: &Op) -> Result<(), Reject> {
        let roles = self.roles_of(key);
        let may_change = |role| match role {
            Some(Role::Oracle) => roles.contains(&Risk),
            Some(Role::Reader) => roles.contains(&Cluster),
            _ => roles.len() == 4,
        };
        let allowed = match op {
            Op::Admin(admin) => allows_action(&roles, admin),
            Op::AddKey(grant) => may_change(Some(grant.role)),
            Op::RevokeKey(id) => may_change(self.keys.role_of(VENUE, *id)),
            _ => roles.contains(&OperatorRole::Custody),
        };
        need(allowed, Reject::NotPermitted)
    }

    fn needs_approval(&self, key: KeyId, op: &Op) -> bool {
        let Some(Safeguards { daily_cap, approval_above }) = self.operators.safeguards else {
            return false;
        };
        let has_two = self.full_keys().len() >= 2;
        let loosens = |new: Option<Atoms>, old: Option<Atoms>| {
            old.is_some_and(|old| new.is_none_or(|new| new > old))
        };
        match op {
            Op::AddKey(grant) => has_two || grant.role != Role::Operator,
            Op::RevokeKey(id) => self.keys.role_of(VENUE, *id) != Some(Role::Reader),
            Op::Admin(it) if let Admin::SetOperator { roles, .. } = &**it => {
                has_two || roles.len() < 4
            }
            Op::Admin(it)
                if let Admin::GrantOwner { .. }
                | Admin::CloseAccount(_)
                | Admin::Recover { .. }
                | Admin::SetRecoveryDelay(_)
                | Admin::SetTwoStepWithdrawals { on: false } = **it =>
            {
                true
            }
            Op::Admin(it) if let Admin::SetSafeguards(new) = **it => new.is_none_or(|new| {
                loosens(new.daily_cap, daily_cap) || loosens(new.approval_above, approval_above)
            }),
            _ => {
                let today = self.now.exchange.now.0 / DAY_MS;
                let left_owed: i128 = (self.operators.reversers.iter())
                    .filter(|(_, by)| by.0 == key && by.1 >= today)
                    .filter(|(deposit, _)| reversed(op) != Some(deposit))
                    .map(|(deposit, _)| self.unrecovered(deposit).map_or(0, |it| it.1))
                    .sum();
                let left_today = daily_cap.map(|cap| cap.0 - self.moved_today(key) - left_owed);
                let mut limits = left_today.into_iter().chain(approval_above.map(|it| it.0));
                limits.any(|limit| self.amount_of(op) > limit.max(0))
            }
        }
    }

    /// Takes an operation of an operator's key.
    pub(crate) fn operate(&mut self, request: &Request, op: &Op) -> Result<(), Reject> {
        let (key, amount) = (request.id.key, self.amount_of(op));
        self.check_roles(key, op)?;
        self.check_recovery(key, op)?;
        match op {
            Op::Move(it) if self.moved_under(VENUE, &it.reference).is_some() => {
                return self.perform(request, op, None);
            }
            Op::Admin(it) if let Admin::Approve(id) = **it => return self.approve(request, id),
            _ if self.needs_approval(key, op) => return self.propose(key, op),
            _ => {}
        }
        let is_guarded = self.run_for_operator(request, op)? && self.operators.safeguards.is_some();
        let sets_operator =
            matches!(op, Op::Admin(it) if matches!(**it, Admin::SetOperator { .. }));
        if is_guarded && (sets_operator || matches!(op, Op::AddKey(_))) {
            self.recoveries.added_alone = Some(self.open_block());
        }
        if is_guarded && amount > 0 {
            let total = (self.now.exchange.now.0 / DAY_MS, self.moved_today(key) + amount);
            self.operators.totals.insert(key, total);
        }
        Ok(())
    }

    /// Says whether the exchange, which tells its own rejections, has accepted it too.
    fn run_for_operator(&mut self, request: &Request, op: &Op) -> Result<bool, Reject> {
        let (full, is_guarded) = (self.full_keys(), self.operators.safeguards.is_some());
        let demotes = full.iter().any(|(id, public)| match op {
            Op::Admin(it) if let Admin::SetOperator { key, roles } = &**it => {
                key == public && roles.len() < 4
            }
            _ => *op == Op::RevokeKey(*id),
        });
        need(!demotes || full.len() > 1 + usize::from(is_guarded), Reject::LastKey)?;
        if matches!(op, Op::Admin(it) if matches!(**it, Admin::SetSafeguards(Some(_)))) {
            need(is_guarded || full.len() >= 2, Reject::NeedsSecondKey)?;
        }
        if matches!(op, Op::AddKey(_)) && self.roles_of(request.id.key).len() < 4 {
            need(self.keys.ever(VENUE) < 2_048, Reject::TableFull)?;
        }
        let result_at = self.now.exchange.events.len();
        self.perform(request, op, None)?;
        Ok(!matches!(self.now.exchange.events[result_at].1, Event::Rejected { .. }))
    }

    fn propose(&mut self, key: KeyId, op: &Op) -> Result<(), Reject> {
        let (own, now) = (
            Vec::from_iter(self.waiting().filter(|it| it.key == key).cloned()),
            self.now.exchange.now,
        );
        let proposal = if let Some(same) = own.iter().find(|it| it.op == *op) {
            same.clone()
        } else {
            need(codec::encode(op).len() <= PROPOSAL_BYTES_MAX, Reject::TooLarge)?;
            need(own.len() < PROPOSALS_MAX, Reject::TableFull)?;
            self.operators.proposed += 1;
            let id = ProposalId(
                u64::from(self.now.exchange.generation) * 1_000_000_000 + self.operators.proposed,
            );
            let new = Proposal { id, key, op: op.clone(), expires: now + Millis(DAY_MS) };
            self.operators.proposals = self.waiting().chain([&new]).cloned().collect();
            new
        };
        self.now.exchange.tell(VENUE, Event::Proposed(proposal.into()));
        Ok(())
    }

    fn proposal(&self, id: ProposalId) -> Result<Proposal, Reject> {
        self.waiting().find(|it| it.id == id).cloned().ok_or(Reject::UnknownProposal)
    }

    fn approve(&mut self, request: &Request, id: ProposalId) -> Result<(), Reject> {
        let proposal = self.proposal(id)?;
        need(proposal.key != request.id.key, Reject::NeedsSecondKey)?;
        self.check_roles(request.id.key, &proposal.op)?;
        self.check_recovery(proposal.key, &proposal.op)?;
        self.check_recovery(request.id.key, &proposal.op)?;
        if self.run_for_operator(request, &proposal.op)? {
            self.begin_recovery(&proposal, request.id.key);
            self.operators.proposals.retain(|it| it.id != id);
            self.now.exchange.tell(VENUE, Event::Approved(proposal.into()));
        }
        Ok(())
    }

    pub(crate) fn retract(&mut self, key: KeyId, id: ProposalId) -> Result<(), Reject> {
        need(self.proposal(id)?.key == key, Reject::NotPermitted)?;
        self.operators.proposals.retain(|it| it.id != id);
        self.now.exchange.tell(VENUE, Event::Done);
        Ok(())
    }

    pub(crate) fn set_operator(
        &mut self,
        key: PublicKey,
        roles: &OperatorRoles,
    ) -> Result<(), Reject> {
        let (id, result) = match self.live_operators().into_iter().find(|it| it.1 == key) {
            Some((id, _)) => (id, Event::Done),
            None => self
                .keys
                .add(VENUE, KeyGrant { key, role: Role::Operator })
                .map(|id| (id, Event::KeyAdded(id)))?,
        };
        self.operators.roles.insert(id, roles.clone());
        self.operators.forget(id);
        self.now.exchange.tell(VENUE, result);
        Ok(())
    }

    pub(crate) fn set_safeguards(&mut self, new: Option<Safeguards>) -> Result<(), Reject> {
        let mut amounts =
            new.into_iter().flat_map(|it| [it.daily_cap, it.approval_above]).flatten();
        need(amounts.all(|it| (0..=10i128.pow(24)).contains(&it.0)), Reject::AmountOutOfRange)?;
        if self.operators.safeguards != new {
            let sets = |op: &Op| matches!(op, Op::Admin(it) if matches!(**it, Admin::SetSafeguards(Some(_))));
            self.operators.proposals.retain(|it| !sets(&it.op));
        }
        self.operators.safeguards = new;
        self.operators.proposals.retain(|_| new.is_some());
        self.now.exchange.tell(VENUE, Event::Done);
        Ok(())
    }

    pub(crate) fn operators_info(&self) -> OperatorsInfo {
        let describe = |(id, key)| OperatorInfo {
            id,
            key,
            roles: self.roles_of(id),
            moved_today: Atoms(self.moved_today(id)),
        };
        OperatorsInfo {
            keys: self.live_operators().into_iter().map(describe).collect(),
            safeguards: self.operators.safeguards,
            proposals: self.waiting().cloned().collect(),
        }
    }
}
