//! FIX 4.4 order entry and drop copy, as a codec on a gateway's poll loops. `docs/traders/fix.md` is its manual.
//!
//! A session translates to and from the native protocol, on a [`kestrel_gateway::Line`] for each account. So the
//! shard gives it a native client's rights, limits, resends, lease and streams.
//!
//! - [`logon`] proves the key, fences earlier connections and reads what the session must know, off the loops.
//! - [`session`] is the rest, without sockets or clocks: the session layer in [`link`], each account's reports
//!   in [`follower`], and order entry in [`desk`].

mod codec;
mod cursor;
mod desk;
mod follower;
mod frames;
mod known;
mod link;
mod logon;
mod markets;
mod message;
mod names;
mod outgoing;
mod past;
mod questions;
mod reports;
mod requests;
mod session;
mod tags;
#[cfg(test)]
mod tests;

use kestrel_gateway::Handle;
use kestrel_net::{Address, GatewayConfig};
use kestrel_types::AccountId;

/// The messages and fields that it speaks, in QuickFIX's format.
pub const DICTIONARY: &str = include_str!("../FIX44-Kestrel.xml");
/// The `TargetCompID` of a session for orders.
pub const ORDER_ENTRY: &str = "KESTREL";
/// The `TargetCompID` of a drop copy.
pub const DROP_COPY: &str = "KESTREL-COPY";

const PORT_OFFSET: u16 = 50;

/// Gives the account and the public key that a token's text stands for.
pub type ReadToken = fn(&str) -> Option<(AccountId, [u8; 32])>;

/// Where a gateway serves FIX unless it is told otherwise.
pub fn usual_address(gateway: &GatewayConfig) -> Address {
    Address { port: gateway.address.port.saturating_add(PORT_OFFSET), ..gateway.address.clone() }
}

/// The `Username` with which a key logs on.
pub fn username(account: AccountId, key: [u8; 32]) -> String {
    format!("{account}-{}", hex::encode(key))
}

/// Serves FIX at an address until the gateway stops. Call it within the gateway's HTTP runtime.
pub fn serve(handle: &Handle, address: &Address, read_token: ReadToken) -> anyhow::Result<()> {
    let porter = logon::Porter::new(handle.clone(), read_token);
    handle.listen(address, move |visitor| porter.receive(visitor))
}
