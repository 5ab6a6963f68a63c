//! The example vault, and so the library's `Fund`, on the real engine.

mod basics;
mod clocks;
mod dust;
mod fairness;
mod fee_histories;
mod fees;
mod funding;
mod gas;
mod holdings;
mod keys;
mod large_lots;
mod leaving;
mod manager;
mod marks;
mod owner;
mod queue;
mod quoting;
mod world;
