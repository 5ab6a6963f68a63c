//! The actions with which a program manages its own account's risk, and their replies.

use crate::{Reply, Traded, limits::AMOUNT_MAX};
use kestrel_abi::{self as abi, CARRIES_MAX, Carry, Figures, Totals, Unwind, Unwound};
use kestrel_types::*;
use zerocopy::{FromBytes, IntoBytes};

/// An action on the program's own account. See [`abi::Op`] for each.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum RiskAction {
    /// Runs orders, up to the first refusal. Gives [`RiskReply::traded`], with so many fills.
    Trade(Vec<Op>, u32),
    /// Runs all the orders, refused or not. Gives [`RiskReply::tried`].
    TryTrade(Vec<Op>, u32),
    /// Gives [`RiskReply::measured`].
    Measure { sure: bool },
    /// Gives [`Reply::Acted`].
    LimitLoss(Atoms),
    /// `heir` is the sender, which takes the positions if that is in kind. Gives [`RiskReply::unwound`].
    Unwind { ask: Box<Unwind>, carries: Vec<Carry>, heir: AccountId },
}

/// A reply as the program reads it, and what it is charged for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RiskReply {
    pub(crate) bytes: Vec<u8>,
    pub(crate) positions: usize,
    pub(crate) work: u64,
}

impl RiskAction {
    pub(crate) fn unwind(
        ask: Unwind,
        tail: &[u8],
        heir: AccountId,
        rules: Rules,
    ) -> Result<Self, Revert> {
        let chunks = tail.chunks(size_of::<Carry>()).take(CARRIES_MAX + 1);
        let carries: Vec<Carry> = chunks.flat_map(Carry::read_from_bytes).collect();
        let amounts = [ask.cost_max, ask.lot_value_max, ask.specks_max];
        let (manners, least) = match rules.serves_funds() {
            true => (2 * abi::manner::FREES, 1 - abi::WHOLE as i64),
            false => (abi::manner::MAY_DEFER, 0),
        };
        let is_valid = amounts.iter().all(|amount| (0..=AMOUNT_MAX).contains(amount))
            && (1..=abi::WHOLE).contains(&ask.part)
            && ask.arrears <= ask.part
            && ask.band_ppm < 1_000_000
            && ask.manner < manners
            && carries.len() <= CARRIES_MAX
            && size_of_val(&carries[..]) == tail.len()
            && carries
                .iter()
                .all(|carry| (least..abi::WHOLE as i64).contains(&(carry.fraction as i64)))
            && carries.is_sorted_by(|one, next| one.market < next.market);
        let action = is_valid.then(|| Self::Unwind { ask: ask.into(), carries, heir });
        action.ok_or_else(|| Revert::Trapped("an unwinding is out of range".into()))
    }
}

impl RiskReply {
    /// The reply to orders with these totals.
    pub fn traded(traded: &Traded, totals: &Totals, prints: u32) -> Reply {
        if traded.results.iter().any(|result| result.refusal().is_some()) {
            return Reply::Traded(traded.clone());
        }
        Self::tried(traded, totals, prints)
    }

    /// The same to a program that handles refusals.
    pub fn tried(traded: &Traded, totals: &Totals, prints: u32) -> Reply {
        let mut bytes = Vec::new();
        Self::write_trades(traded, totals, prints, &mut bytes);
        Reply::Risk(Self { bytes, positions: 0, work: traded.work })
    }

    /// Replaces `bytes` with those of that reply.
    pub(crate) fn write_trades(traded: &Traded, totals: &Totals, prints: u32, bytes: &mut Vec<u8>) {
        let refusals = traded.results.iter().filter_map(|result| result.refusal());
        let refusal = refusals.clone().next().map_or(0, |why| crate::reply::refusal(why) as u32);
        let totals = &Totals { refused: refusals.count() as u32, refusal, ..*totals };
        let fills = &traded.fills[..traded.fills.len().min(abi::PRINTS_MAX).min(prints as usize)];
        bytes.clear();
        bytes.reserve(size_of::<Totals>() + fills.len() * size_of::<abi::Print>());
        bytes.extend(Totals { prints: fills.len() as u32, ..*totals }.as_bytes());
        for fill in fills {
            let lots = fill.lots.0 as i64;
            let lots = if fill.side == Side::Buy { lots } else { -lots };
            bytes.extend(abi::Print { price: fill.price.0, lots }.as_bytes());
        }
    }

    /// The reply to a program that has these figures, and may have asked that they be `sure`.
    pub fn measured(figures: &Figures, sure: bool) -> Reply {
        if sure && figures.sure == 0 {
            return Reply::Acted(Err(Reject::StalePrice));
        }
        let (bytes, positions) = (figures.as_bytes().to_vec(), figures.markets.into());
        Reply::Risk(Self { bytes, positions, work: 0 })
    }

    /// The reply to an unwinding of so many positions.
    pub fn unwound(
        (unwound, carries): &(Unwound, Vec<Carry>),
        positions: usize,
        work: u64,
    ) -> Reply {
        // Each position takes some wide divisions, in each of two attempts.
        let positions = 4 * positions;
        Reply::Risk(Self {
            bytes: [unwound.as_bytes(), carries.as_bytes()].concat(),
            positions,
            work,
        })
    }
}
