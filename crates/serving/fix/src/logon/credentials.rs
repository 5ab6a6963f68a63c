//! Who a logon is from.
//!
//! To trade, it is signed by the key, so no secret reaches the gateway or an engine's message log. A drop copy may
//! give a token instead, as a reader over HTTP does.

use crate::message::{Fault, Fields, Result};
use crate::{ReadToken, tags::*};
use ed25519_dalek::{Signature, VerifyingKey};
use hex::FromHex;
use hotfix_message::message::Message;
use kestrel_types::{AccountId, CLOCK_SKEW_MAX, Millis};

/// A key whose secret the client has shown that it holds.
#[derive(Debug, PartialEq, Eq)]
pub struct Proof {
    pub account: AccountId,
    pub key: [u8; 32],
    /// None for a token.
    pub signed_at: Option<Millis>,
}

impl Proof {
    pub fn check(logon: &Message, read_token: Option<ReadToken>, now: Millis) -> Result<Self> {
        let (password, sent_at) = (logon.text(PASSWORD)?, logon.time(SENDING_TIME)?);
        if let Some((account, key)) = read_token.and_then(|read| read(password)) {
            return Ok(Self { account, key, signed_at: None });
        }
        let signature = <[u8; 64]>::from_hex(password).map_err(|_| {
            Fault::Format.of(
                PASSWORD,
                "it must be a signature of 128 hex digits, or for a drop copy a token",
            )
        })?;
        let (account, key) = read_username(logon.text(USERNAME)?).ok_or_else(|| {
            Fault::Format
                .of(USERNAME, "it must be an account's number, a dash and a public key in hex")
        })?;
        let signed = [SENDER_COMP_ID, TARGET_COMP_ID, USERNAME, SENDING_TIME];
        let text = signed.into_iter().try_fold("kestrel fix logon".to_owned(), |text, tag| {
            Ok(text + "|" + logon.text(tag)?)
        })?;
        VerifyingKey::from_bytes(&key)
            .and_then(|key| key.verify_strict(text.as_bytes(), &Signature::from_bytes(&signature)))
            .map_err(|_| {
                Fault::Value.of(PASSWORD, format!("it is not the key's signature of `{text}`"))
            })?;
        if sent_at.0.abs_diff(now.0) > CLOCK_SKEW_MAX.0 {
            let why = format!(
                "it must be within {} s of the gateway's time, in UTC",
                CLOCK_SKEW_MAX.0 / 1_000
            );
            return Err(Fault::Value.of(SENDING_TIME, why));
        }
        Ok(Self { account, key, signed_at: Some(sent_at) })
    }
}

fn read_username(text: &str) -> Option<(AccountId, [u8; 32])> {
    let (account, key) = text.split_once('-')?;
    Some((account.parse().ok()?, FromHex::from_hex(key).ok()?))
}
