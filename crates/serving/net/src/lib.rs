//! How the processes of a cluster find, trust and talk to each other.

mod address;
mod alarms;
mod amend;
mod authority;
mod certificate;
mod complaints;
mod compression;
mod config;
mod credentials;
mod door;
mod files;
mod founding;
mod framed;
mod hello;
mod key_file;
mod log_queue;
mod lookup;
mod name;
mod printing;
pub mod priority;
mod process;
mod renewal;
mod replica_link;
mod reread;
mod sites;
mod tls;
mod trust;

pub use address::Address;
pub use amend::*;
pub use authority::*;
pub use certificate::Certificate;
pub use complaints::*;
pub use compression::*;
pub use config::*;
pub use credentials::{Credentials, Roll};
pub use door::{Caller, Door};
pub use files::{decode_text, explain_toml, is_written, read_text, replace_secret, write_secret};
pub use founding::*;
pub use framed::*;
pub use key_file::*;
pub use log_queue::LogQueue;
pub use name::*;
pub use printing::{announce, print_line};
pub use process::*;
pub use renewal::Renewal;
pub use replica_link::*;
pub use reread::*;
pub use sites::Site;
pub use tls::*;
pub use trust::*;

/// Where `kestrel up` keeps its cluster unless told otherwise.
pub const DEFAULT_DIR: &str = "kestrel-data";
/// That cluster's file.
pub const DEFAULT_CLUSTER_FILE: &str = "kestrel-data/cluster.toml";
