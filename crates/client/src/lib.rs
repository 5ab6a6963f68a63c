//! The client's side of the native protocol.
//!
//! [`Client`] is the easy way in: it finds a live gateway, reconnects, resends and resumes by
//! itself. [`Session`] is the protocol logic under it, for callers that bring their own sockets.
//!
//! ```no_run
//! # async fn example(order: kestrel_types::Order) -> anyhow::Result<()> {
//! use kestrel_client::Client;
//! use kestrel_net::{ClusterConfig, KeyFile};
//! use kestrel_types::AccountId;
//!
//! let cluster = ClusterConfig::load("kestrel-data/cluster.toml".as_ref())?;
//! let key = KeyFile::load(&cluster.account_key(AccountId(1)))?;
//! let client = Client::connect(&cluster, Some(&key)).await?;
//! let ack = client.place(order).await?;
//! println!("durable in block {}: {:?}", ack.head.id.number, ack.update.events);
//! # Ok(()) }
//! ```

mod args;
mod client;
mod connection;
mod controls;
mod customers;
mod driver;
mod error;
mod forks;
mod funds;
mod gateways;
mod itinerary;
mod link;
mod pulse;
mod records;
mod renewal;
mod schemas;
mod scout;
mod session;
mod socket;
mod subscription;
mod venue_clock;

pub use args::ConnectArgs;
pub use client::{Ack, Client, Options, Pending, new_session_id};
pub use controls::sign_control;
pub use ed25519_dalek::SigningKey;
pub use error::ClientError;
pub use forks::take_inherited_connections;
pub use itinerary::{GREETING_WITHIN, Itinerary, RETURN_WITHIN, STAGGER, Sites};
pub use kestrel_schema::Schema;
pub use kestrel_types::client_wire::{ClusterStatus, Doubt, Goodbye, ReadError, Refusal, Updates};
pub use pulse::Pulse;
pub use records::{ANOTHER_RUN, RecordCursor, RecordsMismatch};
pub use schemas::{Decoded, SchemaRead, Schemas};
pub use scout::Scout;
pub use session::{Identity, Notice, Session, SessionError};
pub use socket::tune_socket;
pub use subscription::{Blocks, Subscription, Watching};
pub use venue_clock::wall_clock;
