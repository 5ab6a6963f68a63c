//! The example lender, and the liquidation bot that borrows from it, on the real engine.

mod credit;
mod enforcing;
mod fairness;
mod leavers;
mod liquidator;
mod loans;
mod obstacles;
mod privacy;
mod stakes;
mod world;
