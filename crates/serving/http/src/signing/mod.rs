//! Hyperliquid's action signatures: secp256k1 over EIP-712, around a hash of the action. Its clients
//! sign a few actions field by field instead.

mod multiples;
mod packing;
mod regular;
mod typed;

pub use regular::{Pace, Regular};

use crate::error::Result;
use crate::{Hex, json::Json};
use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};
use secp256k1::{Message, PublicKey, SecretKey};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use sha3::{Digest, Keccak256};
use std::sync::{Arc, LazyLock, OnceLock};

/// Which network a client believes it is on. With a custom URL, the official SDK signs for the
/// test network and ccxt for the main one, so both are accepted.
const SOURCES: [&str; 2] = ["b", "a"];
const RECOVERY_OFFSET: u8 = 27;

/// A signed request, as `/exchange` takes it.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Signed {
    /// Kept as sent, because the order of its fields is part of what was signed.
    pub action: Json,
    pub nonce: u64,
    pub signature: Signature,
    pub vault_address: Option<Hex<20>>,
    pub expires_after: Option<u64>,
    /// The action's `type`, if that does not come first.
    #[serde(skip)]
    kind: OnceLock<Result<String>>,
    /// That of the socket that brought it.
    #[serde(skip)]
    pub regular: Option<Arc<Regular>>,
    /// Set if its socket's logon stands for its signature.
    #[serde(skip)]
    pub vouched: Option<Vouched>,
}

/// The wallet with which a socket has logged on.
#[derive(Clone, Copy)]
pub struct Vouched {
    pub key: kestrel_types::KeyInfo,
    pub address: Hex<20>,
    /// The key of the socket's token in that account.
    pub token: kestrel_types::KeyId,
    /// As in its [`Dialect`].
    pub reorders: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Signature {
    r: Hex<32>,
    s: Hex<32>,
    v: u8,
}

/// One of the ways in which clients sign: for which network, and whether they send the action's fields
/// as they signed them. Some sign them in Hyperliquid's order, and send them sorted by name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Dialect(pub u8);

impl Dialect {
    /// All of them, this one first.
    pub fn and_others(self) -> [Self; 4] {
        [0, 1, 2, 3].map(|change| Self(self.0 ^ change))
    }

    fn source(self) -> usize {
        usize::from(self.0 & 1)
    }

    fn reorders(self) -> bool {
        self.0 & 2 != 0
    }
}

/// One guess at what was signed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Reading {
    /// The same for every copy of the action.
    pub hash: [u8; 32],
    message: Message,
}

pub fn keccak(parts: &[&[u8]]) -> [u8; 32] {
    parts.iter().fold(Keccak256::new(), Digest::chain_update).finalize().into()
}

impl Signed {
    /// Does all the passes over a body that its admission needs.
    pub fn of(body: &[u8]) -> Result<Box<Self>> {
        let signed: Box<Self> = serde_json::from_slice(body)?;
        _ = signed.kind();
        Ok(signed)
    }

    /// The action's `type`.
    pub fn kind(&self) -> Result<&str> {
        #[derive(Deserialize)]
        struct Typed {
            r#type: String,
        }
        // Most clients put it first, which spares a pass over the rest.
        let rest = self.action.get().strip_prefix(r#"{"type":""#).unwrap_or_default();
        let letters = rest.bytes().take_while(u8::is_ascii_alphanumeric).count();
        match rest.split_at(letters) {
            (kind, after) if after.starts_with('"') => Ok(kind),
            _ => {
                let find = || Ok(serde_json::from_str::<Typed>(self.action.get())?.r#type);
                self.kind.get_or_init(find).as_deref().map_err(Clone::clone)
            }
        }
    }

    /// What the signature covers, if its client has this dialect.
    pub fn reading(&self, dialect: Dialect) -> Result<Reading> {
        if let Some(reading) = self.typed_reading()? {
            return Ok(reading);
        }
        let hash = self.hash(dialect.reorders())?;
        Ok(Reading { hash, message: agent_message(&hash, dialect.source()) })
    }

    /// Who signed that. A wrong guess, like a forged action, gives an address that nobody has.
    pub fn signer(&self, Reading { message, .. }: &Reading) -> Option<Hex<20>> {
        let recover = || self.signature.recover(message);
        match &self.regular {
            Some(regular) => regular.signer((message, &self.signature, self.nonce), recover),
            None => recover().as_ref().map(address_of),
        }
    }

    /// The hash of everything that the signature covers.
    pub fn hash(&self, reorders: bool) -> Result<[u8; 32]> {
        let mut bytes = Vec::with_capacity(self.action.get().len());
        packing::pack(self.action.get(), reorders, &mut bytes)?;
        bytes.extend(self.nonce.to_be_bytes());
        bytes.push(self.vault_address.is_some().into());
        bytes.extend(self.vault_address.iter().flat_map(|address| address.0));
        if let Some(time) = self.expires_after {
            bytes.push(0);
            bytes.extend(time.to_be_bytes());
        }
        Ok(keccak(&[&bytes]))
    }
}

impl Signature {
    fn recover(&self, message: &Message) -> Option<PublicKey> {
        let id = RecoveryId::try_from(i32::from(self.v.checked_sub(RECOVERY_OFFSET)?)).ok()?;
        let signature =
            RecoverableSignature::from_compact([self.r.0, self.s.0].as_flattened(), id).ok()?;
        signature.recover(*message).ok()
    }
}

fn domain(name: &str, chain: u64) -> [u8; 32] {
    let shape =
        "EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)";
    let texts = [shape, name, "1"].map(|text| keccak(&[text.as_bytes()]));
    keccak(&[texts.as_flattened(), &[0; 24], &chain.to_be_bytes(), &[0; 32]])
}

fn typed_message(domain: &[u8; 32], fields: &[u8; 32]) -> Message {
    Message::from_digest(keccak(&[b"\x19\x01", domain, fields]))
}

fn agent_message(hash: &[u8; 32], source: usize) -> Message {
    static DOMAIN: LazyLock<[u8; 32]> = LazyLock::new(|| domain("Exchange", 1337));
    static STARTS: LazyLock<[[[u8; 32]; 2]; 2]> = LazyLock::new(|| {
        let shape = "Agent(string source,bytes32 connectionId)";
        SOURCES.map(|source| [shape, source].map(|text| keccak(&[text.as_bytes()])))
    });
    typed_message(&DOMAIN, &keccak(&[STARTS[source].as_flattened(), hash]))
}

fn address_of(key: &PublicKey) -> Hex<20> {
    let hash = keccak(&[&key.serialize_uncompressed()[1..]]);
    Hex(std::array::from_fn(|at| hash[12 + at]))
}

/// A secp256k1 key, for making accounts and for signing as a client would.
pub struct Wallet(SecretKey);

impl Wallet {
    /// A fresh random key.
    pub fn generate() -> Self {
        std::iter::repeat_with(rand::random)
            .find_map(|bytes| Self::from_secret(Hex(bytes)))
            .expect("the search is endless")
    }

    /// The wallet of a secret, if that is a valid key.
    pub fn from_secret(secret: Hex<32>) -> Option<Self> {
        SecretKey::from_secret_bytes(secret.0).ok().map(Self)
    }

    /// Its secret.
    pub fn secret(&self) -> Hex<32> {
        Hex(self.0.to_secret_bytes())
    }

    /// Its address.
    pub fn address(&self) -> Hex<20> {
        address_of(&PublicKey::from_secret_key(&self.0))
    }

    /// The body of an `/exchange` request.
    pub fn sign(&self, action: Value, nonce: u64) -> Value {
        self.sign_for(None, action, nonce)
    }

    /// The same with a `vaultAddress`, if one is given.
    pub fn sign_for(&self, vault_address: Option<Hex<20>>, action: Value, nonce: u64) -> Value {
        let action = crate::json::text(&action);
        let blank = Signature { r: Hex([0; 32]), s: Hex([0; 32]), v: 0 };
        let mut signed = Signed {
            action,
            nonce,
            signature: blank,
            vault_address,
            expires_after: None,
            kind: OnceLock::new(),
            regular: None,
            vouched: None,
        };
        let message = signed.reading(Dialect::default()).expect("an action has a type").message;
        signed.signature = self.sign_message(message);
        serde_json::json!(signed)
    }

    fn sign_message(&self, message: Message) -> Signature {
        let (id, bytes) =
            RecoverableSignature::sign_ecdsa_recoverable(message, &self.0).serialize_compact();
        let [r, s] = [0, 32].map(|start| Hex(std::array::from_fn(|at| bytes[start + at])));
        Signature { r, s, v: RECOVERY_OFFSET + id.to_u8() }
    }
}
