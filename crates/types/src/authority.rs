//! The one table of what each action asks of an operator's key. It has no wildcard, so a new action
//! cannot be forgotten. `docs/operators/customers.md` has it in words.

use crate::{OperatorRole::*, *};
use {Gravity::*, Needs::*};

/// The roles that an action needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Needs {
    /// Any one of these.
    OneOf(&'static [OperatorRole]),
    /// Each of these.
    AllOf(&'static [OperatorRole]),
    /// All of them.
    EveryRole,
    /// It depends on the proposal that the action names.
    ThoseOfItsProposal,
}

impl Needs {
    /// Whether a key with these roles may send the action.
    pub fn are_met_by(self, roles: &OperatorRoles) -> bool {
        match self {
            OneOf(any) => any.iter().any(|it| roles.contains(it)),
            AllOf(all) => all.iter().all(|it| roles.contains(it)),
            EveryRole => OperatorRole::are_all(roles),
            ThoseOfItsProposal => true,
        }
    }
}

/// What [`Safeguards`] see in an action.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gravity {
    /// Nothing.
    Routine,
    /// It moves this much money, in or out.
    Moves(Atoms),
    /// It changes who may act.
    ChangesKeys,
    /// It replaces them with these.
    Sets(Option<Safeguards>),
}

const NO_OPERATORS: (Needs, Gravity) = (OneOf(&[]), Routine);

impl Op {
    /// What it asks of an operator's key. `role_of` gives the role of a live key of the venue.
    pub fn authority(&self, role_of: impl FnOnce(KeyId) -> Option<Role>) -> (Needs, Gravity) {
        let keeper_of = |role| match role {
            Some(Role::Reader) => OneOf(&[Cluster]),
            Some(Role::Oracle) => OneOf(&[Risk]),
            Some(Role::Operator | Role::Owner | Role::Trader | Role::Risk) | None => EveryRole,
        };
        match self {
            Self::Admin(admin) => admin.authority(),
            Self::Move(movement) => movement.funds.authority(),
            Self::AddKey(grant) => (keeper_of(Some(grant.role)), ChangesKeys),
            Self::RevokeKey(key) => match role_of(*key) {
                token @ Some(Role::Reader) => (keeper_of(token), Routine),
                role => (keeper_of(role), ChangesKeys),
            },
            // Traders' operations are many, so their own table says that none of them is an operator's.
            _ => {
                debug_assert!(!self.class().senders.include(Some(Role::Operator)));
                NO_OPERATORS
            }
        }
    }
}

impl Funds {
    fn authority(&self) -> (Needs, Gravity) {
        match *self {
            Self::OpenAccount { deposit: amount, .. }
            | Self::Deposit { amount, .. }
            | Self::FundInsurance(amount)
            | Self::WithdrawFees(amount) => (OneOf(&[OperatorRole::Custody]), Moves(amount)),
            Self::ConfirmWithdrawal(ref it) => (OneOf(&[OperatorRole::Custody]), Moves(it.amount)),
            Self::VoidWithdrawal(_) => (OneOf(&[OperatorRole::Custody]), Routine),
            // Only the state knows how much.
            Self::ReverseDeposit(_) => (OneOf(&[OperatorRole::Custody]), Moves(Atoms::ZERO)),
            Self::Withdraw(_)
            | Self::RequestWithdrawal { .. }
            | Self::Transfer { .. }
            | Self::SubAccountTransfer { .. } => NO_OPERATORS,
        }
    }
}

impl Admin {
    fn authority(&self) -> (Needs, Gravity) {
        use OperatorRole::Custody;
        match *self {
            Self::OpenAccount { deposit: amount, .. }
            | Self::Deposit { amount, .. }
            | Self::FundInsurance(amount)
            | Self::WithdrawFees(amount) => (OneOf(&[Custody]), Moves(amount)),
            // An owner can withdraw all that the account has.
            Self::GrantOwner { .. } | Self::Recover { .. } => (OneOf(&[Custody]), ChangesKeys),
            // It sets the account's status, and names where all its money goes.
            Self::CloseAccount(_) => (AllOf(&[Custody, Risk]), ChangesKeys),
            Self::CancelRecovery { .. } => (OneOf(&[Custody, Risk]), Routine),
            Self::SetRecoveryDelay(_) => (EveryRole, ChangesKeys),
            // Withdrawals would then pass no cap and no approval.
            Self::SetTwoStepWithdrawals { on: false } => (OneOf(&[Custody]), ChangesKeys),
            Self::GrantReader { .. } | Self::SetTwoStepWithdrawals { on: true } => {
                (OneOf(&[Custody]), Routine)
            }
            Self::ListMarket { .. }
            | Self::SettleMarket { .. }
            | Self::SetTerms { .. }
            | Self::Amend(Amendment::Terms { .. })
            | Self::HoldTakers { .. }
            | Self::SetFeeTiers(_)
            | Self::SetFeeTier { .. } => (OneOf(&[Markets]), Routine),
            Self::SetLimits(_)
            | Self::SetGuards(_)
            | Self::SetAccountLimits { .. }
            | Self::Amend(Amendment::Limits(_) | Amendment::Guards(_))
            | Self::Amend(Amendment::AccountLimits { .. } | Amendment::Ceilings { .. })
            | Self::SetPositionCap { .. }
            | Self::SetAccountStatus { .. }
            | Self::CancelOrders { .. }
            | Self::SetAccountCeilings { .. }
            | Self::PauseProgram { .. }
            | Self::SetUpgradeDelay(_)
            | Self::WaiveExits { .. }
            | Self::HoldWithdrawals { held: false } => (OneOf(&[Risk]), Routine),
            Self::SetStatus { .. } => (OneOf(&[Markets, Risk]), Routine),
            Self::HoldWithdrawals { held: true } => (OneOf(&[Custody, Risk]), Routine),
            Self::SetOperator { .. } => (EveryRole, ChangesKeys),
            Self::SetSafeguards(safeguards) => (EveryRole, Sets(safeguards)),
            Self::Approve(_) | Self::Retract(_) => (ThoseOfItsProposal, Routine),
            Self::KeepFirmLimits { .. } => NO_OPERATORS,
        }
    }
}
