//! A vault: depositors own shares in an account that a manager trades, but cannot withdraw from.

use alloc::vec::Vec;

messages! {
    /// The constructor's input. It never changes.
    pub struct Terms {
        /// Who trades. It also gets shares for any money that arrives before the first deposit.
        pub manager: u32,
        /// How far through the mark price an order may be, in parts per million. This bounds what
        /// a manager can lose to an accomplice on one trade.
        pub band_ppm: u32,
        /// Lets any sender trade as the manager does. For load tests only.
        pub anyone_may_trade: bool,
    }

    /// What a call asks for. Every command returns an [`Outcome`].
    pub enum Command {
        /// Swaps the sender's margin for at least `min_shares`. Needs a grant to spend `amount`.
        Deposit { amount: i128, min_shares: i128 },
        /// Swaps the sender's shares for at least `min_amount` of margin, if the vault has it free.
        Redeem { shares: i128, min_amount: i128 },
        /// Tells an account's shares, and what they are worth now.
        Balance { account: u32 },
        /// Puts the sender's shares in the queue of redemptions, for when no margin is free.
        Queue { shares: i128 },
        /// Deposits, and queues the new shares.
        DepositAndQueue { amount: i128 },
        /// Pays the oldest queued redemption. The manager may first send an order to free margin.
        /// With an empty queue, it does `DepositAndQueue` of `otherwise_deposit`, unless that is 0.
        Serve { take: Option<Take>, otherwise_deposit: i128 },
        /// Manager: replaces all the vault's orders in one market.
        Rebalance(Rebalance),
        /// Manager: sends these orders.
        Trade(Vec<Order>),
        /// Manager: cancels the vault's orders in one market.
        Cancel { market: u16 },
        /// Manager: moves the vault's cash back into its margin.
        Restock { amount: i128 },
        /// Puts the sender's shares under a lender's control.
        Pledge { lender: u32, shares: i128 },
        /// Tells the shares that a holder has pledged to the sender, and what they are worth now.
        Lien { holder: u32 },
        /// Gives a holder back all that it pledged to the sender.
        Release { holder: u32 },
        /// Redeems a holder's pledged shares, up to `amount`, into the sender's margin.
        Seize { holder: u32, amount: i128 },
    }

    /// An immediate order, limited 1% through the mark price.
    pub struct Take {
        pub market: u16,
        pub sell: bool,
        pub lots: u64,
    }

    /// New quotes for one market, spread at random behind its mark price.
    pub struct Rebalance {
        pub market: u16,
        /// How many orders. Every tenth is a [`Take`], and the others rest with 1 to 10 lots.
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

    /// The event of `Serve`.
    pub struct Served {
        /// Whose redemption was paid.
        pub holder: u32,
    }
}
