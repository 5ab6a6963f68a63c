//! A liquidation bot. Its deployer owns it, and the fees that it earns. Its constructor takes no input.

messages! {
    /// What a call asks for. Every command returns an [`Outcome`].
    pub enum Command {
        /// Closes a holder's largest failing position into the book, whether cross or isolated.
        /// Reverts if all are healthy or closed.
        Liquidate { holder: u32 },
        /// Owner: borrows margin, quotes for the holder's largest failing position at `price`,
        /// liquidates it, closes what the quote took on at `exit_price` or better, and repays.
        /// Reverts unless the bot ends with its old position and at least `min_profit` more
        /// equity, which is 0 if left out. A negative one lets the quote buy out a holder whom the
        /// book cannot take, and pay the difference. That takes an owner's key. A call that buys nobody
        /// out never loses.
        Backstop {
            holder: u32,
            lender: u32,
            loan: i128,
            price: u32,
            exit_price: u32,
            #[cfg_attr(feature = "serde", serde(default))]
            min_profit: i128,
        },
        /// Owner: moves the bot's margin to the owner's.
        Collect { amount: i128 },
    }

    /// What a command did.
    #[derive(Copy, Default)]
    pub struct Outcome {
        /// The market of the position.
        pub market: u16,
        /// How much the bot's equity rose. The call's gas is its sender's cost.
        pub profit: i128,
    }
}
