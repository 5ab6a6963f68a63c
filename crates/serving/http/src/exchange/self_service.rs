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
pub enum OwnersAction {
    Withdraw3 {
        destination: Hex<20>,
        amount: String,
    },
    UsdSend {
        destination: Hex<20>,
        amount: String,
    },
    ApproveAgent {
        agent_address: Hex<20>,
        agent_name: Option<String>,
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
    },
    KestrelRevokeToken {
        id: KeyId,
    },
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
    let kind = &*signed.kind()?;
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
    if history == HistoryId::ORIGINAL || !venue.rules().await?.holds_withdrawals() {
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
/// An owner's call can give away whatever the account holds in a program. The operator's own bots may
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
                && (sender.token_kind().is_some()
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
    Ok(venue.rules().await?.has_owners()
        && venue
            .keys(account)
            .await?
            .iter()
            .any(|it| TokenKind::of_key(it.1.key) == TokenKind::Owner))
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
        let (account, has_all) = (signer.key.account, venue.rules().await?.has_sub_accounts());
        let money = async |text: &str| {
            let atoms = match Scale::MONEY.parse(text) {
                Err(_)
                    if ask!(venue, Query::Rules, Reply::Rules(it) => it)?.1.reads_exponents() =>
                {
                    Scale::MONEY.parse_float(text)
                }
                plain => plain,
            };
            Ok::<_, ApiError>(Atoms(atoms?))
        };
        let funds = match *self {
            // Only before rules 4, when a token does not choose the account.
            Self::Withdraw3 { .. } if !signer.is_named => return invalid(UNNAMED),
            Self::Withdraw3 { destination: to, ref amount } => {
                let amount = money(amount).await?;
                if has_all
                    && ask!(venue, Query::Withdrawals, Reply::Withdrawals(it) => it)?.1.two_step
                {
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
            Self::KestrelNewToken { secret: Secret(secret), trade, owner } => {
                let token = Token { account, secret, kind: TokenKind::asked(trade, owner) };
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
            _ if !has_all => {
                return invalid("This action needs rules 5, which are yet to be activated.");
            }
            Self::UsdSend { destination: to, ref amount } => {
                Funds::Transfer { amount: money(amount).await?, to: venue.payee(to).await? }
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
            Self::ApproveAgent { agent_address: address, ref agent_name } => {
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
                &Self::KestrelNewToken { secret: Secret(secret), trade, owner },
                Event::KeyAdded(id),
            ) => {
                let token = Token { account, secret, kind: TokenKind::asked(trade, owner) };
                // The key has been added, so no error may say that nothing was done.
                let keys = venue.keys(account).await.unwrap_or_default();
                let token = as_added(token, *id, &keys).text();
                let address = venue.address_of(account);
                let data =
                    object! {"id": id, "token": token, "account": account, "address": address};
                Some(text(&object! {"type": "kestrelNewToken", "data": data}))
            }
            _ => None,
        }
    }
}

/// A gateway of 0.5.0 makes a trade token of a body that asks for a read token, and the body may come again here.
fn as_added(token: Token, id: KeyId, keys: &[(KeyId, KeyGrant)]) -> Token {
    let earlier = Token { kind: TokenKind::Trade, ..token };
    let added = (id, PublicKey::Ed25519(earlier.public()));
    if keys.iter().any(|it| (it.0, it.1.key) == added) { earlier } else { token }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resend_gets_the_trade_token_that_an_earlier_release_made() {
        let token = |kind| Token { account: AccountId(3), secret: [7; 32], kind };
        let keys = [(KeyId(1), TokenKind::Trade), (KeyId(2), TokenKind::Read)].map(|(id, kind)| {
            (id, KeyGrant { key: PublicKey::Ed25519(token(kind).public()), role: Role::Reader })
        });
        let kinds = [1, 2, 3].map(|id| as_added(token(TokenKind::Read), KeyId(id), &keys).kind);
        assert_eq!(kinds, [TokenKind::Trade, TokenKind::Read, TokenKind::Read]);
    }
}
