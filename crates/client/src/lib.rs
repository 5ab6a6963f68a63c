//! The client's side of the native protocol.

mod session;

pub use ed25519_dalek::SigningKey;
pub use kestrel_types::client_wire::{ClusterStatus, Doubt, Goodbye, ReadError, Refusal, Updates};
pub use session::{Identity, Notice, Session, SessionError};
