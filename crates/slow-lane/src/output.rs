//! What a slow block puts out, encoded while it is still in the cache, but not yet numbered.
//!
//! The seal holds up matching, so all that it does for each event is to take a number.

use kestrel_types::{codec::encode_into, *};
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// A running hash of encoded events.
#[derive(Clone, Copy, Default)]
pub struct Digest(pub u128);

impl Digest {
    /// The digest of one event.
    pub fn of(account: AccountId, event: &[u8]) -> Self {
        Self(xxh3_128_with_seed(event, account.0.into()))
    }

    /// Adds what came next.
    pub fn add(&mut self, next: Self) {
        // Multiplying by an odd number loses nothing, and makes the order count.
        const ODD: u128 = 0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645;
        self.0 = self.0.wrapping_mul(ODD).wrapping_add(next.0);
    }
}

/// What a call's sender gets at the seal.
pub(crate) struct Payout {
    pub sender: AccountId,
    pub unused_escrow: Atoms,
    /// The encoded [`Event::Receipt`].
    pub receipt: Vec<u8>,
}

/// A point between two calls.
#[derive(Clone, Copy)]
pub(crate) struct OutputMark {
    pub events: usize,
    payouts: usize,
    digest: Digest,
}

/// The events of a slow block's calls, and then each call's refund and receipt.
#[derive(Default)]
pub struct BlockOutput {
    bytes: Vec<u8>,
    /// Whose each event of the calls is, and where its bytes end.
    events: Vec<(AccountId, usize)>,
    payouts: Vec<Payout>,
    digest: Digest,
}

impl BlockOutput {
    pub(crate) fn with_capacity(calls: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(192 * calls),
            events: Vec::with_capacity(8 * calls),
            payouts: Vec::with_capacity(calls),
            digest: Digest::default(),
        }
    }

    /// Adds a call, and takes its events.
    pub(crate) fn push(
        &mut self,
        events: &mut Vec<(AccountId, Event)>,
        payout: Payout,
        receipt: Digest,
    ) {
        for (account, event) in events.iter() {
            let start = self.bytes.len();
            encode_into(event, &mut self.bytes);
            self.events.push((*account, self.bytes.len()));
            if let Event::Filled(_) = event {
                self.digest.add(Digest::of(*account, &self.bytes[start..]));
            }
        }
        events.clear();
        self.payouts.push(payout);
        self.digest.add(receipt);
    }

    pub(crate) fn events(&self) -> &[(AccountId, usize)] {
        &self.events
    }

    pub(crate) fn payouts(&self) -> &[Payout] {
        &self.payouts
    }

    pub(crate) fn mark(&self) -> OutputMark {
        OutputMark { events: self.events.len(), payouts: self.payouts.len(), digest: self.digest }
    }

    pub(crate) fn rollback(&mut self, mark: OutputMark) {
        self.events.truncate(mark.events);
        self.bytes.truncate(self.events.last().map_or(0, |(_, end)| *end));
        self.payouts.truncate(mark.payouts);
        self.digest = mark.digest;
    }

    /// The digest of its fills and receipts.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Whose each event is, in order.
    pub fn accounts(&self) -> Vec<AccountId> {
        let mut accounts = Vec::with_capacity(self.events.len() + 2 * self.payouts.len());
        accounts.extend(self.events.iter().map(|(account, _)| *account));
        for payout in &self.payouts {
            let events = 1 + usize::from(payout.unused_escrow > Atoms::ZERO);
            accounts.extend(std::iter::repeat_n(payout.sender, events));
        }
        accounts
    }

    /// Gives each encoded [`Event`], in the order of [`BlockOutput::accounts`].
    pub fn for_each(&self, mut each: impl FnMut(AccountId, &[u8])) {
        let mut start = 0;
        for &(account, end) in &self.events {
            each(account, &self.bytes[std::mem::replace(&mut start, end)..end]);
        }
        for Payout { sender, unused_escrow, receipt } in &self.payouts {
            if *unused_escrow > Atoms::ZERO {
                let refund = Event::Transfer {
                    amount: (*unused_escrow).into(),
                    reason: TransferReason::Gas,
                };
                each(*sender, &codec::encode(&refund));
            }
            each(*sender, receipt);
        }
    }
}
