//! What a command adds to a rejection whose code serves many causes, or names no flag.

use kestrel_client::{ClientError, ReadError};
use kestrel_types::*;

/// The same for the error with which a command ends.
pub fn hint_for(error: &anyhow::Error) -> Option<&'static str> {
    matches!(error.downcast_ref(), Some(ClientError::Read(ReadError::NotPermitted)))
        .then_some("To read a sub-account with its master's key, add --as-account and its number.")
}

pub fn hint(op: &Op, reason: Reject) -> Option<&'static str> {
    match reason {
        Reject::NeedsDestination => Some("Give the destination with --to."),
        Reject::NotPending => Some(
            "`kestrel admin withdrawals show ACCOUNT REQUEST` says whether it was confirmed or voided.",
        ),
        Reject::AlreadyInUse | Reject::TableFull if matches!(op, Op::AddKey(_)) => Some(
            "The account, its master and its sub-accounts must all have room for the key, and none may \
             have revoked it or have it in another role.",
        ),
        Reject::Blocked | Reject::MarketNotAllowed | Reject::OrderTooLarge => {
            Some("`kestrel risk show` lists the firm's kill switches and limits.")
        }
        Reject::NeedsSafeguards => Some("`kestrel admin safeguards` turns them on."),
        Reject::KeyTooNew => Some(
            "For a recovery, a key's age counts from when it had the custody role with safeguards on. \
             `grant-owner` waits as long after a full key was last added without approval. `kestrel admin \
             recoveries ACCOUNT` shows the delay.",
        ),
        Reject::AlreadyInUse if matches!(op, Op::Admin(it) if matches!(**it, Admin::Recover { .. })) => {
            Some("The account has a pending recovery, or it or a sub-account has had that key.")
        }
        Reject::AlreadyInUse if matches!(op, Op::Admin(it) if matches!(**it, Admin::CloseAccount(_))) => {
            Some(
                "The closing has requested the money for its old destination. Void that request first.",
            )
        }
        Reject::TiedToProgram => Some("`kestrel admin closing ACCOUNT` names them."),
        Reject::NotTwoStep if matches!(op, Op::Admin(_)) => {
            Some("A closing pays through custody, so run `kestrel admin withdrawals two-step on`.")
        }
        Reject::NotPermitted => why_not_permitted(op),
        _ => None,
    }
}

fn why_not_permitted(op: &Op) -> Option<&'static str> {
    const ROLES: &str = "`kestrel admin operators` shows each key's roles.";
    Some(match op {
        Op::Admin(action) => match **action {
            Admin::SetAccountStatus { .. }
            | Admin::SetAccountCeilings { .. }
            | Admin::CancelOrders { .. } => {
                "That takes the risk role, and a customer's account. `kestrel admin pause-program` \
                 stops a program."
            }
            Admin::WaiveExits { .. } => {
                "That takes the risk role, and a program whose upgrade has been announced."
            }
            Admin::GrantOwner { .. } | Admin::GrantReader { .. } => {
                "That takes the custody role, and a customer's account that is no sub-account and has no \
                 owner but wallets. For a lost key, see `kestrel admin recover`."
            }
            // Under safeguards, most actions are checked only here.
            Admin::Approve(_) => {
                "That takes the proposed action's roles, which `kestrel admin operators` shows, and an account \
                 that the action is allowed for. `grant-owner` is refused for a sub-account, and for an \
                 account with an owner that is no wallet. For a lost key, see `kestrel admin recover`."
            }
            Admin::Recover { .. } => {
                "That takes the custody role, and a customer's account that is no sub-account."
            }
            Admin::CloseAccount(_) => {
                "That takes both the custody and the risk role, and a customer's account that is no sub-account."
            }
            _ => ROLES,
        },
        Op::Move(movement) => match movement.funds {
            Funds::Withdraw(_) | Funds::RequestWithdrawal { .. } => {
                "That takes an owner's key, and a sub-account cannot withdraw."
            }
            Funds::Transfer { .. } => {
                "That takes an owner's key, and another customer's account. A sub-account's money \
                 leaves only by its master's `kestrel sub-account withdraw`."
            }
            Funds::SubAccountTransfer { .. } => "That takes an owner's key of its master.",
            _ => ROLES,
        },
        Op::RevokeKey(_) => {
            "That takes an owner's key. A master's owners and tokens are revoked in the master."
        }
        Op::SetFirmLimits { .. } => {
            "That takes an owner's or a risk key of the master, without --as-account. Name the account \
             after the command."
        }
        Op::VetoRecovery => "That takes an owner's key.",
        Op::OpenSubAccount(_) => "That takes an owner's key, and a sub-account can open none.",
        _ => return None,
    })
}
