//! A call's end, with its receipt encoded but for the fills.

use crate::{prefetch_as_much, queue::Queued};
use kestrel_types::*;
use kestrel_vm::{Meter, Output};
use std::cell::RefCell;

/// The gas that a call has used. No limit passes 32 bits.
#[derive(Clone, Copy, Default)]
pub(crate) struct Used {
    gas: u32,
    late: u32,
    pub is_late: bool,
}

impl Used {
    /// So much gas, none of it late.
    pub fn early(gas: Gas) -> Self {
        Self { gas: gas.0 as u32, ..Self::default() }
    }

    pub fn gas(self) -> Gas {
        Gas(self.gas.into())
    }

    pub fn late(self) -> Gas {
        Gas(self.late.into())
    }
}

impl From<&Meter> for Used {
    fn from(meter: &Meter) -> Self {
        Self { gas: meter.used().0 as u32, late: meter.late().0 as u32, is_late: meter.is_late() }
    }
}

/// Where an [`Event::Receipt`] without fills lies in a buffer.
#[derive(Clone, Copy)]
pub(crate) struct Encoded {
    start: usize,
    length: u32,
    /// Where in it the empty list of fills is, which takes one byte.
    fills_at: u32,
}

impl Encoded {
    pub fn bytes(self) -> usize {
        self.length as usize
    }

    fn of(self, buffer: &[u8]) -> &[u8] {
        &buffer[self.start..][..self.length as usize]
    }

    /// Copies it to the end of another buffer.
    pub fn copy(self, from: &[u8], to: &mut Vec<u8>) -> Self {
        let start = to.len();
        to.extend_from_slice(self.of(from));
        Self { start, ..self }
    }

    /// Appends the whole event.
    pub fn write<'a>(
        self,
        buffer: &[u8],
        fills: impl ExactSizeIterator<Item = (AccountId, &'a Fill)>,
        out: &mut Vec<u8>,
    ) {
        let (before, after) = self.of(buffer).split_at(self.fills_at as usize);
        out.extend_from_slice(before);
        codec::encode_into(&fills.len(), out);
        fills.for_each(|fill| codec::encode_into(&fill, out));
        out.extend_from_slice(&after[1..]);
    }
}

/// It keeps the box, as the allocator would give one that is in no cache.
fn encode_as_event(receipt: Receipt, buffer: &mut Vec<u8>) {
    thread_local! {
        static LAST: RefCell<Event> = const { RefCell::new(Event::Done) };
    }
    LAST.with_borrow_mut(|event| {
        match event {
            Event::Receipt(room) => **room = receipt,
            _ => *event = Event::Receipt(receipt.into()),
        }
        codec::encode_into(event, buffer);
    });
}

/// A call that is over.
#[derive(Clone, Copy)]
pub(crate) struct Ended {
    pub committed: bool,
    pub used: Used,
    /// Its unused escrow, in atoms.
    pub refund: u64,
    pub receipt: Encoded,
    /// Of its output and events.
    pub receipt_bytes: u32,
}

impl Ended {
    /// Appends the receipt to `buffer`. `deployed` is the account that a deployment opened.
    pub fn new(
        (queued, read): (&Queued, Boundary),
        (outcome, used): (Result<Output, Revert>, Used),
        deployed: Option<AccountId>,
        buffer: &mut Vec<u8>,
    ) -> Self {
        let gas = used.gas().max(queued.gas_min);
        let (committed, fee) = (outcome.is_ok(), queued.fee(gas, used.late()));
        let size = |it: &Output| it.events.iter().fold(it.output.len(), |sum, it| sum + it.1.len());
        let receipt_bytes = outcome.as_ref().map_or(0, size) as u32;
        let (outcome, events, deployed) = match outcome {
            Ok(output) => (Ok(output.output), output.events, deployed),
            Err(revert) => (Err(revert), Vec::new(), None),
        };
        let receipt = Receipt {
            call: queued.id,
            program: queued.program().or(deployed),
            read,
            settled: Boundary(read.0 + 1),
            gas,
            late_gas: used.late(),
            fee,
            outcome,
            fills: Vec::new(),
            events: Vec::new(),
        };
        // Fills and events are a receipt's last fields.
        let start = buffer.len();
        encode_as_event(receipt, buffer);
        buffer.pop();
        let fills_at = (buffer.len() - 1 - start) as u32;
        codec::encode_into(&events, buffer);
        prefetch_as_much(&buffer[start..]);
        let receipt = Encoded { start, length: (buffer.len() - start) as u32, fills_at };
        let refund = (queued.escrow() - fee).0.try_into().expect("an escrow covers its fee");
        Self { committed, used, refund, receipt, receipt_bytes }
    }
}
