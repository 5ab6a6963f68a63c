//! What an account holds, carried forward from a balance by its records, and what that is worth.

use super::{NO_MARKS, marks::Marks};
use crate::markets::Markets;
use anyhow::{Context, Result, ensure};
use kestrel_types::*;
use std::collections::BTreeMap;

/// Up to where a position's funding has reached its collateral.
#[derive(Clone, Copy)]
enum PaidUpTo {
    Index(FundingIndex),
    /// A fill's trade, or else the end of the block.
    Place(BlockId, Option<TradeSeq>),
}

struct Position {
    lots: i128,
    cost: i128,
    paid: PaidUpTo,
}

#[derive(Default)]
pub struct Holdings {
    /// Cross and isolated together.
    pub collateral: Atoms,
    positions: BTreeMap<MarketId, Position>,
}

/// What equity has beyond collateral.
#[derive(Clone, Copy, Default)]
pub struct Unsettled {
    pub unrealised: Atoms,
    pub funding: Atoms,
}

fn value(markets: &Markets, market: MarketId, lots: i128, price: Ticks) -> Result<i128> {
    let spec =
        &markets.0.get(usize::from(market.0)).context("a record names an unknown market")?.spec;
    Ok(lots * i128::from(price.0) * i128::from(spec.tick_value))
}

fn check(agrees: bool, block: BlockId) -> Result<()> {
    ensure!(
        agrees,
        "the records do not add up at block {}, so some before it are missing or of another run",
        block.number
    );
    Ok(())
}

impl Holdings {
    pub fn of(balance: &Balance) -> Self {
        let position = |it: &Held| {
            let paid = PaidUpTo::Index(it.funding_index);
            (it.market, Position { lots: it.lots.0.into(), cost: it.cost.0, paid })
        };
        Self {
            collateral: balance.collateral,
            positions: balance.positions.iter().map(position).collect(),
        }
    }

    /// Takes the next record. It fails if the venue's own figures show that one was missed.
    pub fn add(&mut self, record: &Recorded, markets: &Markets) -> Result<()> {
        let block = record.place.block;
        let agrees = match &record.event {
            Event::Filled(fill) => {
                let bought = i128::from(fill.lots.0) * if fill.side == Side::Buy { 1 } else { -1 };
                let (lots, cost) =
                    self.positions.remove(&fill.market).map_or((0, 0), |it| (it.lots, it.cost));
                let cost =
                    cost + value(markets, fill.market, bought, fill.price)? + fill.realised.0;
                let position = Position {
                    lots: lots + bought,
                    cost,
                    paid: PaidUpTo::Place(block, Some(fill.trade)),
                };
                self.positions.extend((position.lots != 0).then_some((fill.market, position)));
                self.collateral += fill.realised - fill.fee;
                lots + bought == fill.position.0.into()
            }
            Event::Transfer { amount, reason } => {
                if let TransferReason::FundingPaid { market, .. } = reason {
                    self.positions
                        .entry(*market)
                        .and_modify(|it| it.paid = PaidUpTo::Place(block, None));
                }
                self.collateral += **amount;
                true
            }
            Event::Balance(balance) => {
                std::mem::replace(self, Self::of(balance)).figures() == self.figures()
            }
            _ => true,
        };
        check(agrees, block)
    }

    /// Fails unless it is what the venue's state has, after a block.
    pub fn compare(&self, info: &AccountInfo, block: BlockId) -> Result<()> {
        let isolated: Atoms = info.positions.iter().filter_map(|it| it.isolated).sum();
        let held = info.positions.iter().filter(|it| it.lots.0 != 0);
        let positions = held.map(|it| (it.market, it.lots.0.into(), it.cost.0)).collect();
        check(self.figures() == (info.collateral + isolated, positions), block)
    }

    fn figures(&self) -> (Atoms, Vec<(MarketId, i128, i128)>) {
        let positions = self.positions.iter().map(|(market, it)| (*market, it.lots, it.cost));
        (self.collateral, positions.collect())
    }

    /// Values the positions as they stood before a block. None if no mark is known, as before rules 3.
    pub async fn unsettled(
        &self,
        marks: &impl Marks,
        markets: &Markets,
        end: BlockId,
    ) -> Result<Option<Unsettled>> {
        let mut sum = Unsettled::default();
        for (&market, position) in &self.positions {
            let Some((_, now)) = marks.latest(market, end, 1).await?.pop() else {
                return Ok(None);
            };
            let Some(paid) = position.paid.index(marks, market).await? else { return Ok(None) };
            sum.unrealised +=
                Atoms(value(markets, market, position.lots, now.mark)? - position.cost);
            sum.funding +=
                Atoms((position.lots * (paid.0 - now.funding_index.0)).div_euclid(1_000_000));
        }
        Ok(Some(sum))
    }

    /// Looks up how far each position's funding is paid, before those marks are forgotten.
    pub async fn note_funding(&mut self, marks: &impl Marks) -> Result<()> {
        for (&market, position) in &mut self.positions {
            let index = position.paid.index(marks, market).await?;
            position.paid = PaidUpTo::Index(index.context(NO_MARKS)?);
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.collateral == Atoms::ZERO && self.positions.is_empty()
    }
}

impl PaidUpTo {
    async fn index(self, marks: &impl Marks, market: MarketId) -> Result<Option<FundingIndex>> {
        let (block, trade) = match self {
            Self::Index(index) => return Ok(Some(index)),
            Self::Place(block, trade) => (block, trade),
        };
        // A close pays funding between its block's trades.
        let marks = marks.latest(market, block.next(), 2).await?;
        let is_earlier = |(at, it): &&(BlockId, Marked)| {
            *at < block || trade.is_none_or(|trade| trade > it.last_trade)
        };
        Ok(marks.iter().find(is_earlier).or(marks.last()).map(|(_, it)| it.funding_index))
    }
}
