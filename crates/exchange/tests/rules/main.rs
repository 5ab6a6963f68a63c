//! The rules of `docs/trading.md`, case by case and on random histories.

mod bankruptcy;
mod crowds;
mod desk;
mod dust;
mod histories;
mod ledger;
mod leftovers;
mod liquidation;
mod loss_limit;
mod margin;
mod marks;
mod matching;
mod operator;
mod oracles;
mod time;
