//! The actions that Hyperliquid's clients sign field by field, so that a wallet can show them.

use super::{Reading, Signed, domain, keccak, typed_message};
use crate::Hex;
use crate::error::{Result, invalid};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Chain {
    signature_chain_id: Option<String>,
    #[serde(default)]
    hyperliquid_chain: String,
}

#[derive(Deserialize)]
struct Payment {
    destination: String,
    amount: String,
    time: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Approval {
    agent_address: Hex<20>,
    agent_name: Option<String>,
    nonce: u64,
}

fn text(it: &str) -> [u8; 32] {
    keccak(&[it.as_bytes()])
}

impl Signed {
    /// None if it is signed as an order is. Such a signature covers neither the request's nonce nor a
    /// `vaultAddress`, so those must add nothing.
    pub(super) fn typed_reading(&self) -> Result<Option<Reading>> {
        let name = match self.kind()? {
            "withdraw3" => "Withdraw",
            "usdSend" => "UsdSend",
            "approveAgent" => "ApproveAgent",
            _ => return Ok(None),
        };
        let Chain { signature_chain_id: Some(chain), hyperliquid_chain } =
            Chain::deserialize(&*self.action)?
        else {
            return Ok(None);
        };
        let (fields, values, nonce) = if name == "ApproveAgent" {
            let (it, mut address) = (Approval::deserialize(&*self.action)?, [0; 32]);
            address[12..].copy_from_slice(&it.agent_address.0);
            let values = [address, text(&it.agent_name.unwrap_or_default())];
            ("address agentAddress,string agentName,uint64 nonce", values, it.nonce)
        } else {
            let it = Payment::deserialize(&*self.action)?;
            (
                "string destination,string amount,uint64 time",
                [text(&it.destination), text(&it.amount)],
                it.time,
            )
        };
        let chain = chain.strip_prefix("0x").map(|it| u64::from_str_radix(it, 16));
        let Some(Ok(chain)) = chain else { return invalid("signatureChainId must be in hex.") };
        if nonce != self.nonce {
            return invalid("The action's own time or nonce must be its request's nonce.");
        } else if self.vault_address.is_some() {
            return invalid(
                "This action's signature does not cover vaultAddress. Leave that out, or sign the \
                 action as an order is signed, without signatureChainId.",
            );
        }
        let shape =
            text(&format!("HyperliquidTransaction:{name}(string hyperliquidChain,{fields})"));
        let hash = keccak(&[
            &shape,
            &text(&hyperliquid_chain),
            values.as_flattened(),
            &[0; 24],
            &nonce.to_be_bytes(),
        ]);
        let message = typed_message(&domain("HyperliquidSignTransaction", chain), &hash);
        Ok(Some(Reading { hash, message }))
    }
}
