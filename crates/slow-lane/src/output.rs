//! What a slow block puts out, before it is numbered.

use kestrel_exchange::Output;
use kestrel_types::*;
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// More than the longest encoding of an [`Event::Filled`].
const FILL_BYTES_MAX: usize = 128;

/// A running hash of encoded events.
#[derive(Clone, Copy, Default)]
pub struct Digest(pub u128);

impl Digest {
    /// The digest of one event.
    pub fn of(account: AccountId, event: &[u8]) -> Self {
        Self(xxh3_128_with_seed(event, account.0.into()))
    }

    /// Adds an event, if it is a fill.
    #[inline]
    pub fn add_if_fill(&mut self, (account, event): &(AccountId, Event)) {
        if let Event::Filled(_) = event {
            let mut buffer = [0; FILL_BYTES_MAX];
            self.add(Self::of(*account, codec::encode_within(event, &mut buffer)));
        }
    }

    /// Adds what came next.
    pub fn add(&mut self, next: Self) {
        // Multiplying by an odd number loses nothing, and makes the order count.
        const ODD: u128 = 0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645;
        self.0 = self.0.wrapping_mul(ODD).wrapping_add(next.0);
    }
}

/// What a call's sender gets at the seal.
pub struct Payout {
    /// Who.
    pub sender: AccountId,
    pub(crate) unused_escrow: Atoms,
    /// The encoded [`Event::Receipt`].
    pub receipt: Vec<u8>,
}

impl Payout {
    fn has_refund(&self) -> bool {
        self.unused_escrow > Atoms::ZERO
    }

    /// The event that goes before the receipt, if any.
    pub fn refund(&self) -> Option<(AccountId, Event)> {
        let transfer =
            || Event::Transfer { amount: self.unused_escrow.into(), reason: TransferReason::Gas };
        self.has_refund().then(|| (self.sender, transfer()))
    }
}

/// A point between two calls, or within one.
#[derive(Clone, Copy)]
pub(crate) struct OutputMark {
    pub events: usize,
    trades: usize,
    payouts: usize,
    digest: Digest,
}

/// The events of a slow block's calls, and then each call's refund and receipt.
#[derive(Default)]
pub struct BlockOutput {
    /// Of the calls that have ended, and of the one that is running.
    pub raw: Output,
    /// Whose each event of the calls that have ended is. The seal reads these, not the events.
    owners: Vec<AccountId>,
    payouts: Vec<Payout>,
    digest: Digest,
}

impl BlockOutput {
    pub(crate) fn with_capacity(calls: usize) -> Self {
        const EVENTS_PER_CALL: usize = 16;
        let events = Vec::with_capacity(EVENTS_PER_CALL * calls);
        Self {
            owners: Vec::with_capacity(events.capacity()),
            raw: Output { events, trades: Vec::with_capacity(calls), books: Vec::new() },
            payouts: Vec::with_capacity(calls),
            digest: Digest::default(),
        }
    }

    /// Ends the call that is running.
    pub(crate) fn end_call(&mut self, payout: Payout, receipt: Digest) {
        for event in &self.raw.events[self.owners.len()..] {
            self.owners.push(event.0);
            self.digest.add_if_fill(event);
        }
        self.payouts.push(payout);
        self.digest.add(receipt);
    }

    /// The events of the calls that have ended.
    pub(crate) fn events(&self) -> &[(AccountId, Event)] {
        &self.raw.events[..self.owners.len()]
    }

    pub(crate) fn payouts(&self) -> &[Payout] {
        &self.payouts
    }

    pub(crate) fn mark(&self) -> OutputMark {
        let (events, trades) = (self.raw.events.len(), self.raw.trades.len());
        OutputMark { events, trades, payouts: self.payouts.len(), digest: self.digest }
    }

    pub(crate) fn rollback(&mut self, mark: OutputMark) {
        self.raw.events.truncate(mark.events);
        self.owners.truncate(mark.events);
        self.raw.trades.truncate(mark.trades);
        self.payouts.truncate(mark.payouts);
        self.digest = mark.digest;
    }

    /// Whose each event, refund and receipt is, in order.
    pub fn accounts(&self) -> Vec<AccountId> {
        let mut accounts = Vec::with_capacity(self.owners.len() + 2 * self.payouts.len());
        accounts.extend_from_slice(&self.owners);
        for payout in &self.payouts {
            accounts
                .extend(std::iter::repeat_n(payout.sender, 1 + usize::from(payout.has_refund())));
        }
        accounts
    }

    /// What its calls put out, what their senders get, and the digest of its fills and receipts.
    pub fn into_parts(self) -> (Output, Vec<Payout>, Digest) {
        (self.raw, self.payouts, self.digest)
    }
}
