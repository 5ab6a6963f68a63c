//! Lays a driver's reply out as the program reads it, or turns a refusal into a revert.

use crate::{Context, MarketView, OpResult, Reply, Traded};
use bytes::Bytes;
use kestrel_abi::{self as abi, Refusal};
use kestrel_types::*;
use zerocopy::IntoBytes;

/// What the host function gives back.
pub enum Answer {
    Status(i32),
    Number(i128),
    Bytes(Bytes),
}

impl Answer {
    pub const DONE: Self = Self::Status(0);
    pub const NONE: Self = Self::Status(abi::NONE);
}

pub fn encode(reply: Reply, handles_refusal: bool, positions: bool) -> Result<Answer, Revert> {
    Ok(match reply {
        Reply::Value(None)
        | Reply::Market(None)
        | Reply::Account(None)
        | Reply::Totals(None)
        | Reply::Ownership(None)
        | Reply::Appraisal(None) => Answer::NONE,
        Reply::Stored | Reply::Acted(Ok(())) => Answer::DONE,
        Reply::Acted(Err(reason)) => refuse(reason, handles_refusal)?,
        Reply::Value(Some(value)) => Answer::Bytes(value),
        Reply::Cash(cash) => Answer::Number(cash.0),
        Reply::Market(Some(view)) => Answer::Bytes(market(&view).into()),
        Reply::Account(Some(info)) => Answer::Bytes(account(&info, None, positions).into()),
        Reply::Totals(Some((info, _))) => Answer::Bytes(account(&info, None, false).into()),
        Reply::Appraisal(Some(it)) => {
            Answer::Bytes(account(&it.account, Some(it.worth), positions).into())
        }
        Reply::Traded(reply) => match reply.results.iter().find_map(|result| result.refusal()) {
            Some(reason) if !handles_refusal => return Err(Revert::Refused(reason)),
            _ => Answer::Bytes(traded(&reply).into()),
        },
        Reply::Ownership(Some(it)) => {
            Answer::Bytes(Bytes::copy_from_slice(ownership(&it).as_bytes()))
        }
        Reply::Risk(reply) => Answer::Bytes(reply.bytes.into()),
        Reply::Time(time) => Answer::Bytes(Bytes::copy_from_slice(time.0.as_bytes())),
        Reply::Walked(reply, _) => encode(*reply, handles_refusal, positions)?,
        Reply::Code(_) => panic!("the driver gave code that nobody asked for"),
    })
}

pub fn refuse(reason: Reject, handles_refusal: bool) -> Result<Answer, Revert> {
    if !handles_refusal {
        return Err(Revert::Refused(reason));
    }
    Ok(Answer::Status(refusal(reason).status()))
}

pub fn context(context: &Context, input_len: usize) -> Answer {
    let context = abi::Context {
        spend: context.grant.spend.0,
        boundary: context.boundary.0,
        time: context.time.0,
        program: context.program.0,
        sender: context.sender.0,
        input_len: input_len as u32,
        trade: context.grant.trade.into(),
    };
    Answer::Bytes(Bytes::copy_from_slice(context.as_bytes()))
}

fn ownership(it: &Ownership) -> abi::Ownership {
    let (next, left) = it.upgrade.as_ref().map(|it| (it.code_hash, it.left)).unwrap_or_default();
    abi::Ownership {
        code_hash: it.code_hash.0,
        next_hash: next.0,
        delay_ms: it.upgrade_delay.unwrap_or_default().0,
        left_ms: left.0,
        owner: it.owner.unwrap_or_default().0,
        upgrades: it.upgrades,
        is_upgrading: it.upgrade.is_some().into(),
        is_paused: it.is_paused.into(),
    }
}

fn market(view: &MarketView) -> Vec<u8> {
    let head = abi::Market {
        mark_time: view.mark_time.0,
        mark: view.mark.0,
        tick_value: view.tick_value,
        funding_rate: view.funding_rate.0,
        status: match view.status {
            MarketStatus::Open => 0,
            MarketStatus::CancelOnly => 1,
            MarketStatus::Halted => 2,
            MarketStatus::Settled => 3,
        },
        bid_levels: view.bids.len() as u16,
    };
    let mut bytes = head.as_bytes().to_vec();
    for (price, lots) in view.bids.iter().chain(&view.asks) {
        bytes.extend(abi::Level { lots: lots.0, price: price.0, reserved: 0 }.as_bytes());
    }
    bytes
}

fn account(info: &AccountInfo, worth: Option<Worth>, positions: bool) -> Vec<u8> {
    let head = abi::Account {
        collateral: info.collateral.0,
        equity: info.equity.0,
        initial_margin: info.initial_margin.0,
        maintenance_margin: info.maintenance_margin.0,
        withdrawable: info.withdrawable.0,
    };
    let mut bytes = match worth {
        None => head.as_bytes().to_vec(),
        Some(Worth { worst, best, notional }) => {
            let (worst, best, notional) = (worst.0, best.0, notional.0);
            abi::Appraisal { account: head, worst, best, notional }.as_bytes().to_vec()
        }
    };
    for position in if positions { &info.positions[..] } else { &[] } {
        let position = abi::Position {
            cost: position.cost.0,
            lots: position.lots.0,
            bid_lots: position.bid_lots.0,
            ask_lots: position.ask_lots.0,
            market: position.market.0,
            isolated: position.isolated.is_some().into(),
            reserved: 0,
        };
        bytes.extend(position.as_bytes());
    }
    bytes
}

fn traded(reply: &Traded) -> Vec<u8> {
    let refused = reply.results.iter().filter(|result| result.refusal().is_some()).count();
    let head =
        abi::Traded { fills: reply.fills.len() as u32, refused: refused as u32, reserved: 0 };
    let size =
        size_of_val(&head) + reply.fills.len() * size_of::<abi::Fill>() + reply.results.len();
    let mut bytes = Vec::with_capacity(size);
    bytes.extend(head.as_bytes());
    for fill in &reply.fills {
        // The exchange bounds sizes far below `i64::MAX`.
        let lots = fill.lots.0 as i64;
        let fill = abi::Fill {
            fee: fill.fee.0,
            realised: fill.realised.0,
            client_id: fill.client_id.unwrap_or_default().0,
            lots: if fill.side == Side::Buy { lots } else { -lots },
            position: fill.position.0,
            price: fill.price.0,
            market: fill.market.0,
            reserved: 0,
        };
        bytes.extend(fill.as_bytes());
    }
    bytes.extend(reply.results.iter().map(|result| match *result {
        OpResult::Done => abi::OrderStatus::DONE.0,
        OpResult::Gone => abi::OrderStatus::GONE.0,
        OpResult::Rejected(reason) => refusal(reason) as u8,
    }));
    bytes
}

pub fn refusal(reason: Reject) -> Refusal {
    macro_rules! same_name {
        ($($name:ident)*) => {
            match reason {
                $(Reject::$name => Refusal::$name,)*
                _ => Refusal::Other,
            }
        };
    }
    same_name!(
        NotPermitted UnknownMarket UnknownAccount MarketNotOpen PriceOutOfRange SizeOutOfRange
        AmountOutOfRange DuplicateClientId WouldCross CannotFill WouldIncrease MarginShort
        CashShort PositionLimit OpenOrderLimit RateLimit StalePrice NotLiquidatable
    )
}
