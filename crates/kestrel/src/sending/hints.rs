//! What a command adds to a rejection whose code serves many causes, or names no flag.

use kestrel_types::*;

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
                 owner but wallets."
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
        Op::OpenSubAccount(_) => "That takes an owner's key, and a sub-account can open none.",
        _ => return None,
    })
}
