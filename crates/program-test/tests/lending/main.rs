//! The example lender, and the liquidation bot that borrows from it, on the real engine.

mod auction;
mod credit;
mod enforcing;
mod fairness;
mod fees;
mod funds;
mod leavers;
mod liquidator;
mod loans;
mod obstacles;
mod privacy;
mod releases;
mod slides;
mod stakes;
mod upgrades;
mod world;
