//! What kind of operation each is, for whoever checks rights, sheds load or shares work among threads.
//!
//! [`Op::class`] and [`Op::scope`] have no wildcard, so a new operation cannot be forgotten. The rules that an
//! operation needs are in [`crate::Rules::needed_for`], which has none either.

use crate::{AccountId, Atoms, Funds, LADDER_LEVELS_MAX, Manage, Op, OrderRef, Role};

/// All that is decided by an operation's kind alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpClass<'a> {
    /// What it is for.
    pub purpose: Purpose,
    /// Whose keys may send it.
    pub senders: Senders,
    /// The live order that it acts on, if it names one.
    pub target: Option<&'a OrderRef>,
}

/// What an operation is for, which decides whether a venue in trouble still takes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It can open or enlarge a position.
    AddsRisk,
    /// It only takes orders away, now or later.
    Cancels,
    /// It takes a customer's money out.
    Withdraws,
    /// It ends a key's rights.
    Revokes,
    /// It gives prices.
    Prices,
    /// It runs the venue.
    Operates,
    /// None of those: a setting, or an order that can only shrink a position.
    Other,
}

/// Which lane an operation takes through every queue that clients share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Precedence {
    /// It is refused first.
    Usual,
    /// It is [urgent](Purpose::is_urgent).
    Urgent,
    /// It ends a flood or a theft: a kill, a revocation or a veto. No flood of others gets it refused.
    Stop,
}

impl Precedence {
    /// That of a request from a key with this role.
    #[inline]
    pub fn of(ops: &[Op], role: Option<Role>) -> Self {
        let is_stop = |op: &Op| op.precedence() == Self::Stop && op.class().senders.include(role);
        match ops.iter().all(|op| op.precedence() > Self::Usual) {
            false => Self::Usual,
            true if ops.iter().any(is_stop) => Self::Stop,
            true => Self::Urgent,
        }
    }
}

/// What a customer's operation may read or change. Threads run different accounts' operations out of log order as
/// far as this allows, so too narrow a scope makes replicas disagree. Too wide a one only costs time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// The sender's account or a program's, but none of its orders.
    Account,
    /// Such an account with its orders, and their books.
    Orders,
    /// Those, and the block's budget of removals. It names the account, unless that is the sender's.
    Sweep(Option<AccountId>),
    /// Anything that another customer's operations read, such as its money or its keys.
    Others,
}

/// The roles that may send an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Senders {
    OwnerOrTrader,
    OwnerTraderOrRisk,
    OwnerOrRisk,
    Owner,
    OwnerOrOperator,
    Oracle,
    Operator,
}

impl Senders {
    /// Whether a key with these rights is among them. A revoked key has none.
    #[inline]
    pub fn include(self, role: Option<Role>) -> bool {
        role.is_some_and(|role| match self {
            Self::OwnerOrTrader => matches!(role, Role::Owner | Role::Trader),
            Self::OwnerTraderOrRisk => matches!(role, Role::Owner | Role::Trader | Role::Risk),
            Self::OwnerOrRisk => matches!(role, Role::Owner | Role::Risk),
            Self::Owner => role == Role::Owner,
            Self::OwnerOrOperator => matches!(role, Role::Owner | Role::Operator),
            Self::Oracle => role == Role::Oracle,
            Self::Operator => role == Role::Operator,
        })
    }
}

impl Purpose {
    /// Whether it keeps an overloaded venue safe, and so passes throttles and goes first.
    pub fn is_urgent(self) -> bool {
        matches!(self, Self::Cancels | Self::Revokes | Self::Prices | Self::Operates)
    }
}

impl Op {
    /// How many order ids it uses up in a request, whatever its result.
    #[inline]
    pub fn order_ids(&self) -> u64 {
        match self {
            Self::Place { .. } | Self::Replace { .. } | Self::Modify(_) | Self::Supersede(_) => 1,
            Self::Quote(ladder) => ladder.levels().min(LADDER_LEVELS_MAX) as u64,
            _ => 0,
        }
    }

    /// How far it reaches.
    #[inline]
    pub fn scope(&self) -> Scope {
        match self {
            Self::Call(_)
            | Self::ExpireCall { .. }
            | Self::Grant { .. }
            | Self::AddKey(_)
            | Self::SetViewer { .. }
            | Self::Permit { .. }
            | Self::Protect { .. }
            | Self::SetDeadMan { .. }
            | Self::Name(_)
            | Self::Withdraw(_) => Scope::Account,
            Self::Place { .. }
            | Self::Cancel(_)
            | Self::Replace { .. }
            | Self::Modify(_)
            | Self::Supersede(_)
            | Self::Bracket(_)
            | Self::Quote(_)
            | Self::CancelOnDisconnect(_)
            | Self::Disconnect { .. }
            | Self::SetLeverage { .. }
            | Self::AdjustIsolated { .. }
            | Self::ReserveMemory { .. }
            | Self::OpenSubAccount(_)
            | Self::ApproveAgent(_)
            | Self::RevokeKey(_) => Scope::Orders,
            Self::CancelAll { .. } => Scope::Sweep(None),
            Self::Manage { program, action } => match **action {
                Manage::SetDeadMan { .. } => Scope::Account,
                Manage::Cancel(_)
                | Manage::Protect { .. }
                | Manage::Resume
                | Manage::HandOver(_)
                | Manage::SetDelay(_)
                | Manage::Announce(_)
                | Manage::CallOff => Scope::Orders,
                Manage::CancelAll { .. } | Manage::Pause => Scope::Sweep(Some(*program)),
            },
            Self::Move(movement) => match movement.funds {
                Funds::Withdraw(_) | Funds::RequestWithdrawal { .. } => Scope::Orders,
                Funds::Transfer { .. }
                | Funds::SubAccountTransfer { .. }
                | Funds::OpenAccount { .. }
                | Funds::Deposit { .. }
                | Funds::FundInsurance(_)
                | Funds::ConfirmWithdrawal(_)
                | Funds::VoidWithdrawal(_)
                | Funds::ReverseDeposit(_)
                | Funds::WithdrawFees(_) => Scope::Others,
            },
            Self::SetPrices(_) | Self::Admin(_) | Self::SetFirmLimits { .. } => Scope::Others,
            Self::VetoRecovery => Scope::Others,
        }
    }

    /// How many plain operations it stands for, in rate limits and under overload.
    #[inline]
    pub fn weight(&self) -> u32 {
        match self {
            Self::Quote(ladder) => ladder.weight(),
            _ => 1,
        }
    }

    /// Its lane.
    #[inline]
    pub fn precedence(&self) -> Precedence {
        match self.class().purpose {
            Purpose::Revokes => Precedence::Stop,
            Purpose::Cancels if self.is_kill() => Precedence::Stop,
            // A wallet has no other way to end an agent's rights.
            _ if matches!(self, Self::ApproveAgent(_)) => Precedence::Stop,
            purpose if purpose.is_urgent() => Precedence::Urgent,
            _ => Precedence::Usual,
        }
    }

    /// Its kind.
    #[inline]
    pub fn class(&self) -> OpClass<'_> {
        use {Purpose::*, Senders::*};
        let (purpose, senders, target) = match self {
            Self::Place { order, .. } if order.reduce_only => (Other, OwnerOrTrader, None),
            Self::Quote(ladder) if ladder.levels() == 0 => (Cancels, OwnerOrTrader, None),
            Self::Place { .. } | Self::Quote(_) => (AddsRisk, OwnerOrTrader, None),
            Self::Replace { order, .. } => (AddsRisk, OwnerOrTrader, Some(order)),
            Self::Modify(modify) | Self::Supersede(modify) => {
                (AddsRisk, OwnerOrTrader, Some(&modify.name))
            }
            Self::Cancel(order) => (Cancels, OwnerTraderOrRisk, Some(order)),
            Self::CancelAll { .. } => (Cancels, OwnerTraderOrRisk, None),
            Self::SetFirmLimits { .. } if self.is_kill() => (Cancels, OwnerOrRisk, None),
            Self::SetFirmLimits { .. } => (Other, OwnerOrRisk, None),
            Self::SetDeadMan { .. } | Self::CancelOnDisconnect(_) | Self::Disconnect { .. } => {
                (Cancels, OwnerOrTrader, None)
            }
            // The operation that it names decides.
            Self::Name(_) => (Cancels, OwnerOrTrader, None),
            Self::SetLeverage { .. }
            | Self::AdjustIsolated { .. }
            | Self::Protect { .. }
            | Self::Bracket(_)
            | Self::ExpireCall { .. } => (Other, OwnerOrTrader, None),
            Self::Call(call) if call.grant.spend == Atoms::ZERO => (AddsRisk, OwnerOrTrader, None),
            Self::Call(_) => (AddsRisk, Owner, None),
            Self::SetViewer { .. } | Self::ReserveMemory { .. } | Self::Permit { .. } => {
                (Other, Owner, None)
            }
            Self::Manage { action, .. } => match **action {
                Manage::Cancel(_)
                | Manage::CancelAll { .. }
                | Manage::SetDeadMan { .. }
                | Manage::Pause => (Cancels, OwnerOrTrader, None),
                Manage::Protect { .. } => (Other, OwnerOrTrader, None),
                Manage::Resume
                | Manage::HandOver(_)
                | Manage::SetDelay(_)
                | Manage::Announce(_)
                | Manage::CallOff => (Other, Owner, None),
            },
            Self::Grant { grant: None, .. } => (Cancels, OwnerOrTrader, None),
            Self::Grant { .. } => (AddsRisk, Owner, None),
            Self::OpenSubAccount(_) | Self::ApproveAgent(_) => (Other, Owner, None),
            Self::AddKey(_) => (Other, OwnerOrOperator, None),
            Self::RevokeKey(_) => (Revokes, OwnerOrOperator, None),
            Self::VetoRecovery => (Revokes, Owner, None),
            Self::SetPrices(_) => (Prices, Oracle, None),
            Self::Admin(_) => (Operates, Operator, None),
            Self::Withdraw(_) => (Withdraws, Owner, None),
            Self::Move(movement) => match movement.funds {
                Funds::Withdraw(_) | Funds::RequestWithdrawal { .. } => (Withdraws, Owner, None),
                Funds::Transfer { .. } | Funds::SubAccountTransfer { .. } => (Other, Owner, None),
                Funds::OpenAccount { .. }
                | Funds::Deposit { .. }
                | Funds::FundInsurance(_)
                | Funds::ConfirmWithdrawal(_)
                | Funds::VoidWithdrawal(_)
                | Funds::ReverseDeposit(_)
                | Funds::WithdrawFees(_) => (Operates, Operator, None),
            },
        };
        OpClass { purpose, senders, target }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClientOrderId, Ladder, Level, Lots, MarketId, Ticks};

    #[test]
    fn a_ladder_is_a_cancel_if_it_is_empty() {
        let level = Level { price: Ticks(1), lots: Lots(1) };
        for (bids, expected) in [(vec![], Precedence::Urgent), (vec![level], Precedence::Usual)] {
            let ladder =
                Ladder { market: MarketId(0), first_id: ClientOrderId(0), bids, asks: Vec::new() };
            assert_eq!(Precedence::of(&[Op::Quote(ladder.into())], None), expected);
        }
    }
}
