//! The actions with which an owner's wallet moves money or grants a right. See `docs/traders/http-api.md`.
//!
//! The engine checks that the wallet is an owner. What only a gateway can check is that it meant this venue.

use super::items::Batch;
use super::signer::{Scope, Signer, UNNAMED};
use crate::error::{ApiError, Result, invalid};
use crate::json::{Json, object, text};
use crate::signing::Signed;
use crate::venue::{Venue, ask};
use crate::{Hex, Sender, Token, TokenKind, vaults};
use kestrel_types::{decimal::Scale, *};
use serde::Deserialize;

/// Hyperliquid's clients put an agent's last time into its name, after this.
const VALID_UNTIL: &str = "valid_until ";

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase")]
#[serde(deny_unknown_fields)]
pub enum OwnersAction {
    Withdraw3 {
        destination: Hex<20>,
        amount: String,
        #[serde(flatten)]
        _signed_as: TypedFields,
    },
    UsdSend {
        destination: Hex<20>,
        amount: String,
        #[serde(flatten)]
        _signed_as: TypedFields,
    },
    ApproveAgent {
        agent_address: Hex<20>,
        agent_name: Option<String>,
        #[serde(flatten)]
        _signed_as: TypedFields,
    },
    CreateSubAccount {
        name: String,
    },
    SubAccountTransfer {
        sub_account_user: Hex<20>,
        is_deposit: bool,
        usd: u64,
    },
    VaultTransfer {
        vault_address: Hex<20>,
        is_deposit: bool,
        usd: u64,
    },
    KestrelNewToken {
        secret: Secret,
        #[serde(default)]
        trade: bool,
        #[serde(default)]
        owner: bool,
        #[serde(default)]
        one_logon: bool,
    },
    KestrelRevokeToken {
        id: KeyId,
    },
}

/// What only the check of a typed signature reads.
#[derive(Deserialize)]
pub struct TypedFields {
    #[serde(rename = "signatureChainId")]
    _chain_id: Option<String>,
    #[serde(rename = "hyperliquidChain")]
    _chain: Option<String>,
    #[serde(rename = "time")]
    _time: Option<u64>,
    #[serde(rename = "nonce")]
    _nonce: Option<u64>,
}

/// A token's. It needs all its digits, so that nobody takes a short one.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub struct Secret([u8; 32]);

impl TryFrom<String> for Secret {
    type Error = &'static str;
    fn try_from(text: String) -> std::result::Result<Self, Self::Error> {
        let digits = text.strip_prefix("0x").unwrap_or(&text);
        hex::FromHex::from_hex(digits).map(Self).or(Err("a secret is 64 random hex digits"))
    }
}

/// Whether an action of this kind changes the account's tokens, and so cannot rely on one.
pub fn is_about_tokens(kind: &str) -> bool {
    matches!(kind, "kestrelNewToken" | "kestrelRevokeToken")
}

/// Refuses an unbound action for which nothing that the sender has could vouch.
pub fn check_unbound(sender: Sender, signed: &Signed) -> Result<()> {
    let kind = signed.kind()?;
    if is_about_tokens(kind) {
        invalid(
            "Sign this with a vaultAddress: your account's, or the one that kestrelVenue gives.",
        )
    } else if sender.scope == Scope::Named && OwnersAction::KINDS.contains(&kind) {
        Err(ApiError::NeedsToken(TokenKind::Owner))
    } else {
        Ok(())
    }
}

/// Whether a restore has made a movement again whose request it abandoned. Told otherwise, a wallet would pay twice.
pub async fn was_redone(
    venue: &Venue,
    signer: &Signer,
    nonce: u64,
    sent: &Movement,
) -> Result<bool> {
    let history = venue.handle.history();
    if history == HistoryId::ORIGINAL {
        return Ok(false);
    }
    let hold = ask!(venue, Query::Withdrawals, Reply::Withdrawals(it) => it)?.1.hold;
    let query = Query::Movement { sender: signer.key.account, reference: sent.reference.clone() };
    match (ask!(venue, query, Reply::Movement(it) => it)?.1, hold) {
        (None, Some(WithdrawalHold::Restored { .. })) if nonce <= history.time().0 => {
            Err(ApiError::NotNow(
                "A restore may yet move this money. Ask again once withdrawals are released.",
            ))
        }
        (Some(moved), _) if moved.movement == *sent => Ok(true),
        // An old folder or a replica that returns can bring it to light at any time.
        _ if nonce <= history.time().0 => Err(ApiError::BeforeRestore),
        _ => Ok(false),
    }
}

/// The least kind of token that vouches for an unbound action.
///
/// An owner's call can give away whatever the account holds in a program. A sandbox's or a local bot may
/// send those until the account keeps an owner token apart.
pub async fn token_needed(
    venue: &Venue,
    sender: Sender,
    signer: &Signer,
    batch: &Batch,
) -> Result<TokenKind> {
    let is_owners = match &*batch.ops {
        [Op::Call(_), ..] if batch.owners.is_none() => {
            signer.key.role == Role::Owner
                && (matches!(sender.scope, Scope::Account(_))
                    || Box::pin(has_owner_token(venue, signer.key.account)).await?)
        }
        ops => {
            batch.owners.is_some()
                || ops.iter().any(|op| !op.class().senders.include(Some(Role::Trader)))
        }
    };
    Ok(TokenKind::asked(true, is_owners))
}

async fn has_owner_token(venue: &Venue, account: AccountId) -> Result<bool> {
    Ok(venue.keys(account).await?.iter().any(|it| TokenKind::of_key(it.1.key) == TokenKind::Owner))
}

impl OwnersAction {
    pub const KINDS: [&str; 8] = [
        "withdraw3",
        "usdSend",
        "approveAgent",
        "createSubAccount",
        "subAccountTransfer",
        "vaultTransfer",
        "kestrelNewToken",
        "kestrelRevokeToken",
    ];

    pub async fn to_op(&self, venue: &Venue, signer: &Signer, nonce: u64) -> Result<Op> {
        let account = signer.key.account;
        let money = |text: &str| {
            Scale::MONEY.parse(text).or_else(|_| Scale::MONEY.parse_float(text)).map(Atoms)
        };
        let funds = match *self {
            Self::Withdraw3 { .. } if !signer.is_named => return invalid(UNNAMED),
            Self::Withdraw3 { destination: to, ref amount, .. } => {
                let amount = money(amount)?;
                if ask!(venue, Query::Withdrawals, Reply::Withdrawals(it) => it)?.1.two_step {
                    let destination = to.to_string().parse().expect("it is short ASCII");
                    Funds::RequestWithdrawal { amount, destination }
                } else if to == signer.address {
                    Funds::Withdraw(amount)
                } else {
                    return invalid(
                        "This venue pays only an account's owner: the destination must be the wallet that signs.",
                    );
                }
            }
            Self::KestrelNewToken { secret: Secret(secret), trade, owner, one_logon } => {
                if owner && one_logon {
                    return invalid("An owner token cannot have oneLogon. Make two tokens.");
                }
                let token = Token { account, secret, kind: kind_of(trade, owner, one_logon) };
                let key = PublicKey::Ed25519(token.public());
                return Ok(Op::AddKey(KeyGrant { key, role: Role::Reader }.into()));
            }
            Self::KestrelRevokeToken { id } => {
                let keys = ask!(venue, Query::Keys(account), Reply::Keys(it) => it)?.1;
                return match keys.iter().any(|it| it.0 == id && it.1.role == Role::Reader) {
                    true => Ok(Op::RevokeKey(id)),
                    false => invalid(format!("No live token has id {id}.")),
                };
            }
            Self::UsdSend { destination: to, ref amount, .. } => {
                Funds::Transfer { amount: money(amount)?, to: venue.payee(to).await? }
            }
            Self::SubAccountTransfer { sub_account_user: address, is_deposit, usd } => {
                let Some(sub_account) = venue.account_at(address) else {
                    return invalid(format!("Invalid sub-account {address}."));
                };
                let amount = Atoms(if is_deposit { usd.into() } else { -i128::from(usd) });
                Funds::SubAccountTransfer { sub_account, amount }
            }
            Self::VaultTransfer { vault_address, is_deposit, usd } => {
                return vaults::transfer(venue, account, vault_address, (is_deposit, usd)).await;
            }
            Self::CreateSubAccount { ref name } => {
                return Ok(Op::OpenSubAccount(name.as_str().into()));
            }
            Self::ApproveAgent { agent_address: address, ref agent_name, .. } => {
                return Ok(Op::ApproveAgent(
                    agent(address, agent_name.as_deref().unwrap_or_default())?.into(),
                ));
            }
        };
        let reference = format!("{}-{nonce}", signer.address).parse().expect("it is short ASCII");
        Ok(Op::Move(Movement { reference, funds }.into()))
    }

    /// The response to its result, unless that is the default one.
    pub async fn response(&self, venue: &Venue, answer: &Update) -> Option<Json> {
        let account = answer.head.account;
        match (self, answer.events.first()?) {
            (Self::CreateSubAccount { .. }, Event::AccountOpened(opened)) => {
                Some(text(&object! {"type": "createSubAccount", "data": venue.address_of(*opened)}))
            }
            (
                &Self::KestrelNewToken { secret: Secret(secret), trade, owner, one_logon },
                Event::KeyAdded(id),
            ) => {
                let token = Token { account, secret, kind: kind_of(trade, owner, one_logon) };
                let token = token.text();
                let address = venue.address_of(account);
                let data =
                    object! {"id": id, "token": token, "account": account, "address": address};
                Some(text(&object! {"type": "kestrelNewToken", "data": data}))
            }
            _ => None,
        }
    }
}

fn kind_of(trade: bool, owner: bool, one_logon: bool) -> TokenKind {
    if one_logon { TokenKind::Logon } else { TokenKind::asked(trade, owner) }
}

/// The address zero only ends the agent of that name.
fn agent(address: Hex<20>, name: &str) -> Result<Agent> {
    let (name, until) = match name.rsplit_once(VALID_UNTIL).map(|(name, time)| (name, time.parse()))
    {
        Some((name, Ok(until))) => (name.trim_end(), Some(until)),
        Some(_) => {
            return invalid("After valid_until, an agent's name must have a time in milliseconds.");
        }
        None => (name, None),
    };
    Ok(Agent { name: name.into(), key: (address.0 != [0; 20]).then(|| address.into()), until })
}
