//! The standard's fields, and those that Kestrel adds.

use hotfix_message::HardCodedFixFieldDefinition as Definition;
use hotfix_message::dict::{FieldLocation, FixDatatype};
pub use hotfix_message::fix44::*;

pub type Tag = &'static Definition;

const fn added(name: &'static str, tag: u32, data_type: FixDatatype) -> Definition {
    Definition { name, tag, data_type, location: FieldLocation::Body }
}

/// It is from FIX 5.0.
pub const MIN_PRICE_INCREMENT: Tag = &added("MinPriceIncrement", 969, FixDatatype::Price);
pub const CANCEL_ON_DISCONNECT: Tag = &added("CancelOnDisconnect", 20_001, FixDatatype::Boolean);
pub const LEASE_MILLIS: Tag = &added("LeaseMillis", 20_002, FixDatatype::Int);
pub const RESUME_CURSOR: Tag = &added("ResumeCursor", 20_003, FixDatatype::String);

/// The standard's `Symbol` for what has none.
pub const NO_SYMBOL: &str = "[N/A]";
