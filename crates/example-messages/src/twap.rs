//! Buys or sells evenly over time, in its users' own accounts. Its constructor takes no input.
//!
//! Its input is a bare [`Command`]. Each account has one job at a time.

/// The most slices of a job.
pub const SLICES_MAX: u32 = 250;
/// The gas limit of each slice, and how much of it may be late. That is enough to meet some 300 orders.
pub const SLICE_GAS: [u32; 2] = [400_000, 300_000];

messages! {
    /// What a call asks for. A user's command returns its job's [`Progress`]. The program's own return
    /// zeros, since its owner can read their receipts.
    pub enum Command {
        /// Begins a job for the sender, which must have given the program a lasting grant. It buys `lots`, or
        /// sells if they are negative. The first slice is sent at once. The call must be able to spend 0.031 for each, and
        /// 0.005 more. What their gas does not need comes back after the last. None trades beyond the `limit` price, or the grant's band.
        Start { market: u16, lots: i64, slices: u32, interval_ms: u64, limit: Option<u32> },
        /// Ends the sender's job, and returns the cost of the slices that are not yet due.
        Stop,
        /// Only tells of the sender's job.
        Report,
        /// The program itself: trades what is due in an account's job that began at `from`. Its slices count from 0.
        Slice { account: u32, from: u64, number: u32 },
        /// The program itself: makes up for a slice that came late or reverted, or else ends an account's job
        /// and returns what it prepaid for gas that was not used.
        Refund { account: u32 },
    }

    /// How far a job has come. Sales are negative.
    #[derive(Copy, Default)]
    pub struct Progress {
        /// What it is to trade.
        pub lots: i64,
        /// What it has traded.
        pub done: i64,
    }
}
