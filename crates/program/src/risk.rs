//! Actions on the program's own account that reply with totals. They need version 3 of the rules.
//!
//! With these, what follows a call's first action needs no loop over fills, positions or orders.

use crate::{Atoms, Order, host};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize, io};
use kestrel_abi::Op;
pub use kestrel_abi::{Figures, Print, Totals, Unwind, Unwound, WHOLE, manner};
use zerocopy::{FromBytes, IntoBytes};

/// The prices and signed sizes of some fills. It encodes as a `Vec<(Ticks, i64)>`, in one copy.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Prints(Vec<u8>);

/// The fractions of lots that earlier unwindings left open. Store it for the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Carries(Vec<u8>);

/// Runs orders, and gives their totals and the first 1,000 fills. A refusal reverts the call.
pub fn trade(orders: &[Order]) -> (Totals, Prints) {
    let (totals, prints) = ask(Op::Trade, &[], orders.as_bytes());
    (totals, Prints(prints))
}

/// The account now. Reverts if doubted marks leave its equity open by more than a thousandth.
pub fn measure() -> Figures {
    figures(true)
}

/// The same whatever the marks. [`Figures::sure`] tells.
pub fn measure_anyway() -> Figures {
    figures(false)
}

/// Has the exchange hold [`Figures::lost`] to this between calls: it removes a resting order whose
/// fill would pass it, and closes positions whose funding would.
pub fn limit_loss(total: Atoms) {
    host::call(Op::LimitLoss as u32, total.as_bytes(), &[], &mut []);
}

/// Closes the same part of every position.
pub fn unwind(what: &Unwind, carries: &Carries) -> (Unwound, Carries) {
    let (unwound, carries) = ask(Op::Unwind, what.as_bytes(), &carries.0);
    (unwound, Carries(carries))
}

fn figures(sure: bool) -> Figures {
    let mut figures = Figures::default();
    host::call(Op::Measure as u32, u32::from(sure).as_bytes(), &[], figures.as_mut_bytes());
    figures
}

fn ask<T: FromBytes>(op: Op, head: &[u8], tail: &[u8]) -> (T, Vec<u8>) {
    let reply = host::ask(op as u32, head, tail).unwrap_or_default();
    let mut rest = &reply[..];
    (host::next(&mut rest), rest.to_vec())
}

impl Prints {
    /// The fills, in order.
    pub fn as_slice(&self) -> &[Print] {
        <[Print]>::ref_from_bytes(&self.0).unwrap_or_default()
    }
}

impl BorshSerialize for Prints {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        ((self.0.len() / size_of::<Print>()) as u32).serialize(writer)?;
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for Prints {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let count = u32::deserialize_reader(reader)? as usize;
        let mut bytes = alloc::vec![0; count * size_of::<Print>()];
        reader.read_exact(&mut bytes).map(|()| Self(bytes))
    }
}
