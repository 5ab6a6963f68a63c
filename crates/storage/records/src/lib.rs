//! The permanent records: what the archive's blocks say of money, kept for good as Parquet files.
//!
//! Blocks are cut on a fixed grid into *parts*. A part is one file, whose name follows from its
//! history and its blocks, and which is created only if it is absent. So whoever writes it, and
//! however often, each record is there once, and there is no cursor for a crash to lose.
//!
//! Every replica sees to it that its own [`Store`] has every part, from its archive or else from a
//! peer, and its archive drops nothing that the store lacks. A block is thus on as many disks as
//! the log put it on.
//!
//! - `part` names the files, `store` keeps them, `catalog` knows which there are, and `register` of which run.
//! - `table` is Parquet, `schema` the records' columns, `columns` shows them to tools, and `batch` makes a file of blocks.
//! - `recorder` writes and copies, by what `peers` have and what is `due`, `scrub` finds rot, and `watch` a store that hangs.
//! - `survey`, `tidy`, `recent`, `abandoned`, `flows` and `payouts` serve restores, `cold` moves old files away, and `backup` and `shipper` copy them.
//! - `reader` finds one subject's records, with the help of `index` and `summary`, and `audit` whole blocks.
//! - `scan` goes through all blocks, in the archive or the store, and `chart` sums their trades up as candles.
//! - `trail` writes every order to a store of its own, if the operator asks for that.

mod abandoned;
#[cfg(test)]
mod age;
mod audit;
mod backup;
mod batch;
mod catalog;
mod chart;
mod cold;
mod columns;
mod due;
mod flows;
mod hosts;
mod index;
mod location;
#[cfg(test)]
mod month;
mod part;
mod payouts;
mod peers;
mod reader;
mod recent;
mod recorder;
mod register;
mod scan;
mod schema;
mod scrub;
mod shipper;
mod store;
mod summary;
mod survey;
mod table;
mod tidy;
mod trail;
mod watch;

pub use abandoned::Abandoned;
pub use backup::Extent;
pub use catalog::Records;
pub use chart::Chart;
pub use cold::Cold;
pub use flows::Flows;
pub use hosts::{Hosts, are_same_hosts};
pub use location::{Location, REQUEST_TIMEOUT, local_path};
pub use part::PART_BLOCKS;
pub use payouts::{Notes, Payout, Payouts};
pub use peers::Holdings;
pub use recent::{Recent, Sieve};
pub use recorder::{Recorder, Source, Stock, Usage, WISHES_MAX, Wish};
pub use recorder::{is_live, moved_to};
pub use register::{REGISTER_FILE, Register};
pub use schema::Row;
pub use shipper::Shipper;
pub use store::{Store, unless_lost};
pub use trail::{Remains, Trail, TrailConfig, TrailSource};
pub use watch::Watch;
