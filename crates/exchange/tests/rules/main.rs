//! The rules of `docs/trading.md`, case by case and on random histories.

mod desk;
mod histories;
mod liquidation;
mod margin;
mod matching;
mod time;
