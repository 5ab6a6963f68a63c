//! Money that enters or leaves the venue under a reference, and so moves once for it.

use crate::{custody::*, keys::PublicKey, op::*, table::Key, units::*};
use serde::{Deserialize, Serialize};

/// The most characters in a [`Reference`].
pub const REFERENCE_BYTES_MAX: usize = 128;

/// The sender's name for a movement, such as a wire's number or a transaction's hash.
///
/// It is compared exactly, since letter case matters in some chains' hashes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Reference(String);

/// Text that cannot be a [`Reference`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a reference is 1 to {REFERENCE_BYTES_MAX} printable ASCII characters, without spaces")]
pub struct BadReference;

impl Reference {
    /// The first in their order.
    pub fn lowest() -> Self {
        "!".parse().expect("it is one")
    }

    /// Its text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Reference {
    type Error = BadReference;
    fn try_from(text: String) -> Result<Self, BadReference> {
        let fits = (1..=REFERENCE_BYTES_MAX).contains(&text.len());
        let is_plain = text.bytes().all(|byte| byte.is_ascii_graphic());
        if fits && is_plain { Ok(Self(text)) } else { Err(BadReference) }
    }
}

impl std::str::FromStr for Reference {
    type Err = BadReference;
    fn from_str(text: &str) -> Result<Self, BadReference> {
        text.trim().to_owned().try_into()
    }
}

impl std::fmt::Display for Reference {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

/// It takes up the rest of a record's key, so it must come last.
impl Key for Reference {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.0.as_bytes());
    }
    fn read(bytes: &mut &[u8]) -> Option<Self> {
        String::from_utf8(std::mem::take(bytes).into()).ok()?.try_into().ok()
    }
}

/// What a movement does.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Funds {
    /// Opens the next account, with these owner keys and a first deposit. Operator only.
    OpenAccount { owners: Vec<PublicKey>, deposit: Atoms },
    /// Credits money that has arrived at the venue. Operator only.
    Deposit { account: AccountId, amount: Atoms },
    /// Adds outside money to the insurance fund. Operator only.
    FundInsurance(Atoms),
    /// Takes money out of the venue.
    Withdraw(Atoms),
    /// Takes trading and gas fees out of the venue, as far as they exceed its debt. Operator only.
    WithdrawFees(Atoms),
    /// Takes money out of the sender's account, for custody to confirm or void.
    RequestWithdrawal { amount: Atoms, destination: Destination },
    /// Lets a pending request's money leave for good. Operator only.
    ConfirmWithdrawal(RequestedWithdrawal),
    /// Gives it back to its account. Operator only.
    VoidWithdrawal(RequestedWithdrawal),
    /// Takes back what it can of the deposit with this reference. Operator only.
    ReverseDeposit(Reference),
    /// Sends money to another customer's account.
    Transfer { to: AccountId, amount: Atoms },
    /// Sends money to one of the sender's sub-accounts, or takes it from there if negative.
    SubAccountTransfer { sub_account: AccountId, amount: Atoms },
}

impl Funds {
    /// The amount of its [`crate::Custody`] event, or zero if it has none.
    pub fn inflow(&self) -> Atoms {
        match *self {
            Self::OpenAccount { deposit: amount, .. }
            | Self::Deposit { amount, .. }
            | Self::FundInsurance(amount) => amount,
            Self::Withdraw(amount) | Self::WithdrawFees(amount) => -amount,
            _ => Atoms::ZERO,
        }
    }

    /// The operation that does the same without a reference. Those of rules 5 have none.
    pub fn unreferenced(&self) -> Option<Op> {
        Some(Op::Admin(Box::new(match self.clone() {
            Self::OpenAccount { owners, deposit } => Admin::OpenAccount { owners, deposit },
            Self::Deposit { account, amount } => Admin::Deposit { account, amount },
            Self::FundInsurance(amount) => Admin::FundInsurance(amount),
            Self::WithdrawFees(amount) => Admin::WithdrawFees(amount),
            Self::Withdraw(amount) => return Some(Op::Withdraw(amount.into())),
            Self::RequestWithdrawal { .. }
            | Self::ConfirmWithdrawal(_)
            | Self::VoidWithdrawal(_)
            | Self::ReverseDeposit(_)
            | Self::Transfer { .. }
            | Self::SubAccountTransfer { .. } => return None,
        })))
    }

    /// A transfer's payer and receiver, and its amount.
    pub fn as_transfer(&self, sender: AccountId) -> Option<((AccountId, AccountId), Atoms)> {
        match *self {
            Self::SubAccountTransfer { sub_account, amount } if amount < Atoms::ZERO => {
                Some(((sub_account, sender), Atoms(amount.0.saturating_abs())))
            }
            Self::SubAccountTransfer { sub_account: to, amount }
            | Self::Transfer { to, amount } => Some(((sender, to), amount)),
            _ => None,
        }
    }

    /// Whether it can only be sent under a reference.
    pub fn needs_reference(&self) -> bool {
        self.unreferenced().is_none()
    }
}

/// Money to move, once for its reference.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Movement {
    /// Its name among all that the sending account has ever moved, with any key.
    pub reference: Reference,
    /// What to move.
    pub funds: Funds,
}

impl crate::Custody {
    /// A deposit in words, for an operator.
    pub fn describe_deposit(&self) -> String {
        let to = match self.account {
            AccountId::VENUE => "the insurance fund".into(),
            account => format!("account {account}"),
        };
        let name =
            self.reference.as_ref().map_or("no reference".into(), |it| format!("reference {it}"));
        format!(
            "a deposit of {} to {to}, with {name}",
            crate::decimal::Scale::MONEY.format(self.amount.0)
        )
    }
}

impl Movement {
    /// In words, for an operator.
    pub fn describe(&self, sender: AccountId) -> String {
        let money = |amount: Atoms| crate::decimal::Scale::MONEY.format(amount.0);
        let request = |it: &RequestedWithdrawal| {
            format!("request {} of account {} for {}", it.reference, it.account, money(it.amount))
        };
        let what = match &self.funds {
            _ if let Some(((from, to), amount)) = self.funds.as_transfer(sender) => {
                format!("a transfer of {} from account {from} to {to}", money(amount))
            }
            Funds::Withdraw(it) => format!("a withdrawal of {} from account {sender}", money(*it)),
            Funds::WithdrawFees(it) => format!("a withdrawal of {} from the fees", money(*it)),
            Funds::RequestWithdrawal { amount, destination } => {
                let amount = money(*amount);
                format!("a request to withdraw {amount} from account {sender} to {destination}")
            }
            Funds::ConfirmWithdrawal(it) => format!("the confirmation of {}", request(it)),
            Funds::VoidWithdrawal(it) => format!("the void of {}", request(it)),
            Funds::ReverseDeposit(it) => format!("the reversal of deposit {it}"),
            deposit => format!("a deposit of {}", money(deposit.inflow())),
        };
        format!("{what}, with reference {}", self.reference)
    }
}

/// A movement that has run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moved {
    /// What was sent.
    pub movement: Movement,
    /// The account that was opened, credited or debited; the venue's for its fund or fees.
    pub account: AccountId,
    /// The fast block in which the money moved.
    pub block: BlockNumber,
    /// Set if this only answers a later operation with the same reference, which moved nothing.
    pub repeat: bool,
}

impl Moved {
    /// Whose reference it has used.
    pub fn sender(&self) -> AccountId {
        match Op::Move(self.movement.clone().into()).class().senders {
            crate::Senders::Operator => AccountId::VENUE,
            _ => self.account,
        }
    }
}
