//! A vault: depositors own shares in an account that a manager trades, but cannot withdraw from.

use alloc::vec::Vec;
use borsh::io::{Read, Result, Write};
use borsh::{BorshDeserialize, BorshSerialize};
pub use kestrel_program::fund::{Fees, Limits, Quote};

/// What `Lien` tells in `lots`, so that a lender knows which commands the vault has. With 1 it has `Secure`,
/// `Assets` and `Recover`. With 2, `Transfer` takes the place of `Recover`.
pub const LIEN_VERSION: u64 = 2;

/// The constructor's input. It never changes, but for fees that are lowered.
///
/// Default fees, and then default limits, are left out of the encoding, which is then that of the first release's vault.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSchema)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
#[cfg_attr(feature = "serde", serde(deny_unknown_fields))]
pub struct Terms {
    /// Who trades. It also gets shares for any money that arrives before the first deposit.
    pub manager: u32,
    /// How far through the mark price a manager's order may be, in parts per million.
    pub band_ppm: u32,
    /// Lets any sender trade as the manager does. For load tests only.
    pub anyone_may_trade: bool,
    /// What binds the manager and the holders.
    #[cfg_attr(feature = "serde", serde(default))]
    pub limits: Limits,
    /// What the manager is paid at first.
    #[cfg_attr(feature = "serde", serde(default))]
    pub fees: Fees,
}

impl BorshSerialize for Terms {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        (self.manager, self.band_ppm, self.anyone_may_trade).serialize(writer)?;
        match (self.limits == Limits::default(), self.fees == Fees::default()) {
            (true, true) => Ok(()),
            (false, true) => self.limits.serialize(writer),
            (_, false) => (&self.limits, self.fees).serialize(writer),
        }
    }
}

impl BorshDeserialize for Terms {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let (manager, band_ppm, anyone_may_trade) = BorshDeserialize::deserialize_reader(reader)?;
        // Each market of the venue's 4,096 takes two bytes.
        let mut rest = alloc::vec![0; 9_000];
        let length = reader.read(&mut rest)?;
        let mut rest = &rest[..length];
        let limits =
            if rest.is_empty() { Limits::default() } else { Limits::deserialize(&mut rest)? };
        let fees = if rest.is_empty() { Fees::default() } else { borsh::from_slice(rest)? };
        Ok(Self { manager, band_ppm, anyone_may_trade, limits, fees })
    }
}

/// The `lots` of a [`Command::Rebalance`] that could only cancel.
pub const NOT_REBALANCED: u32 = u32::MAX;

messages! {
    /// What a call asks for. `Report` returns a [`Report`], `Recover` a [`Recovered`], and every other an [`Outcome`].
    ///
    /// A vault of the first release knows those up to `Seize`. Deployed vaults read a command by its position, so
    /// none is ever removed.
    pub enum Command {
        /// Swaps the sender's margin for at least `min_shares`, and starts its lock-up. Needs a grant
        /// to spend `amount`.
        Deposit { amount: i128, min_shares: i128 },
        /// Closes these shares' part of the positions, and swaps them for at least `min_amount` of
        /// margin. Up to 8 queued redemptions are served first. It reverts unless all are paid in full.
        /// A `min_amount` of over half their value lets it close beyond the exit band.
        Redeem { shares: i128, min_amount: i128 },
        /// Tells an account, or its viewer, its shares and what they are worth at the marks now.
        Balance { account: u32 },
        /// Puts the sender's shares in the queue of redemptions, for when the books are thin.
        Queue { shares: i128 },
        /// Deposits, and queues the new shares. Only in a vault without a lock-up.
        DepositAndQueue { amount: i128 },
        /// Gives the oldest queued redemption its turn: what the books cannot take goes to the back.
        /// The manager may first send an order. With an empty queue, it does `DepositAndQueue` of
        /// `otherwise_deposit`, unless that is 0.
        Serve { take: Option<Take>, otherwise_deposit: i128 },
        /// Manager: replaces all the vault's orders in one market. If the new ones are refused or break a
        /// limit, it only cancels the old, and its `lots` are [`NOT_REBALANCED`].
        Rebalance(Rebalance),
        /// Manager: sends these orders.
        Trade(Vec<Order>),
        /// Manager: cancels the vault's orders in one market.
        Cancel { market: u16 },
        /// Manager: moves the vault's cash back into its margin.
        Restock { amount: i128 },
        /// Puts the sender's shares, which must be past their lock-up, under a lender's control.
        Pledge { lender: u32, shares: i128 },
        /// Tells the shares that a holder has pledged to the sender, and what they are worth now.
        /// `lots` is the vault's [`LIEN_VERSION`].
        Lien { holder: u32 },
        /// Gives a holder back all that it pledged to the sender.
        Release { holder: u32 },
        /// `Foreclose`, at any cost that the exit band allows.
        Seize { holder: u32, amount: i128 },
        /// Tells what some shares are worth at the marks now.
        Appraise { shares: i128 },
        /// Redeems a holder's pledged shares worth `amount` into the sender's margin, or as many as
        /// the books take for at most `cost_ppm` of their value, which may be none. Up to 8 queued
        /// redemptions first get a turn each.
        Foreclose { holder: u32, amount: i128, cost_ppm: u32 },
        /// Takes back the sender's shares from 2,000 places of the queue, after the first `skip`.
        Unqueue {
            #[cfg_attr(feature = "serde", serde(default))]
            skip: u64,
        },
        /// Sends the oldest queued redemption to the back, if the queue has stood still for a minute.
        Pass,
        /// `Redeem`, with the sender taking over the shares' part of the positions, at the marks.
        /// It needs a grant to trade, and neither the books nor the queue.
        RedeemInKind { shares: i128, min_amount: i128 },
        /// Tells an account, or its viewer, the terms and how it stands. It prices nothing.
        Report { account: u32 },
        /// Anyone: closes positions at the mark or better, while the vault is short of margin.
        Cut,
        /// Tells the shares that a holder has pledged to the sender. When the sender ends, the call
        /// reverts unless they are then worth `value`. So the sender does not wait for the books.
        Secure { holder: u32, value: i128 },
        /// Tells what all the shares are worth together: the account's equity, and the cash.
        Assets,
        /// Only a vault of 0.4.0: `Foreclose`, which may sell more than `amount` and leave positions open.
        Recover { holder: u32, amount: i128, cost_ppm: u32 },
        /// Only a vault of 0.4.0: gives the sender back the shares that a `Redeem` during a halt did not need.
        Collect,
        /// Gives another account shares that a holder has pledged to the sender.
        Transfer { holder: u32, to: u32, shares: i128 },
        /// Manager: makes these the vault's post-only orders in one market, each side best first. Unchanged
        /// levels keep their place, and refused ones are left out. `lots` is the first refusal's number, or 0.
        /// One that breaks the vault's own limits cancels that market's orders, and `lots` says why.
        Quote { market: u16, bids: Vec<Quote>, asks: Vec<Quote> },
    }

    /// What `Recover` did in a vault of 0.4.0.
    #[derive(Copy, Default)]
    pub struct Recovered {
        /// The shares redeemed.
        pub shares: i128,
        /// The money paid.
        pub amount: i128,
        /// What the rest of the pledge is now worth.
        pub left: i128,
    }

    /// What a depositor should know.
    pub struct Report {
        pub manager: u32,
        pub band_ppm: u32,
        pub anyone_may_trade: bool,
        pub limits: Limits,
        /// How much of `limits.loss_ppm` is used.
        pub loss_used_ppm: u64,
        /// Without the fees that are yet to be minted.
        pub total_shares: i128,
        /// How many redemptions are queued.
        pub waiting: u32,
        /// The account's shares that are neither queued nor pledged.
        pub shares: i128,
        /// Its shares in the first 2,000 places of the queue.
        pub queued_shares: i128,
        /// When its lock-up ends, in milliseconds since the Unix epoch.
        pub locked_until: u64,
    }

    /// An immediate order, limited 1% through the mark price.
    pub struct Take {
        pub market: u16,
        pub sell: bool,
        pub lots: u64,
    }

    /// New quotes for one market, spread at random behind its mark price. It is for load tests: a
    /// market where one lot is worth less than a resting order must be refuses it.
    pub struct Rebalance {
        pub market: u16,
        /// How many orders. A tenth are each a [`Take`], and go first. The others rest with 1 to 10 lots.
        pub orders: u16,
        /// A resting order is 1 to this many ticks behind the mark price.
        pub depth_ticks: u32,
        /// The size of a take.
        pub take_lots: u64,
        /// The share of takes that sell, in parts per million.
        pub sell_ppm: u32,
        /// How many lots' value of margin to set aside as cash, for redemptions.
        pub reserve_lots: u32,
        /// Fixes the random choices.
        pub seed: u64,
    }

    /// One of the manager's orders.
    pub struct Order {
        /// Below 2^63: the vault's own orders use the rest.
        pub client_id: u64,
        pub market: u16,
        pub sell: bool,
        pub lots: u64,
        pub price: u32,
        /// Whether it is immediate-or-cancel. Otherwise it rests.
        pub immediate: bool,
    }

    /// What a command did or found.
    #[derive(Copy, Default)]
    pub struct Outcome {
        /// Shares issued, redeemed, moved or held.
        pub shares: i128,
        /// The money moved, or those shares' value.
        pub amount: i128,
        /// Lots that its orders traded.
        pub lots: u64,
    }

    /// The event of each payment to a queued redemption.
    pub struct Served {
        /// What it was paid. Up to 0.3.0 the event named the holder instead.
        pub amount: i128,
    }
}
