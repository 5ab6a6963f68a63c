//! How the processes of a cluster find, trust and talk to each other.

mod complaints;
mod compression;
mod config;
mod files;
mod founding;
mod framed;
mod hello;
mod key_file;
mod process;
mod replica_link;
mod tls;

pub use complaints::*;
pub use compression::*;
pub use config::*;
pub use files::{is_written, write_secret};
pub use founding::*;
pub use framed::*;
pub use key_file::*;
pub use process::*;
pub use replica_link::*;
pub use tls::*;

/// Where `kestrel up` keeps its cluster unless told otherwise.
pub const DEFAULT_DIR: &str = "kestrel-data";
/// That cluster's file.
pub const DEFAULT_CLUSTER_FILE: &str = "kestrel-data/cluster.toml";
