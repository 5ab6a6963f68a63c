//! Fills, funding payments and other movements of an account's money.

use super::{NO_HASH, cloid, money, price, rate, side, size, trade_id, unit_price, value};
use crate::json::{Fields, Json, Object, object, text};
use crate::venue::{Venue, ask};
use crate::{Hex, error::Result, exchange::Ids, past::Marks};
use kestrel_types::*;
use serde_json::{Value, json};
use std::collections::{HashMap, hash_map::Entry};

/// One fill, or several of one order in one block.
#[derive(Clone, Copy)]
pub struct Traded {
    pub head: BlockHead,
    pub first: Fill,
    pub tag: Option<OrderTag>,
    lots: u64,
    /// The sum of each fill's lots times its ticks.
    lot_ticks: i128,
    fee: Atoms,
    realised: Atoms,
}

/// The fills among some events, in order. With `combine`, as `aggregateByTime` has them.
pub fn traded(events: &[Happening], combine: bool) -> Vec<Traded> {
    let (mut all, mut places) = (Vec::new(), HashMap::new());
    for Happening { head, event, .. } in events {
        let Event::Filled(fill) = event else { continue };
        let mut at = all.len();
        if combine {
            // An id can recur. Before rules 4 only its size ties a fill to its order.
            let goes_by_size = fill.client_id.is_some() && fill.order_id.is_none();
            let group = |open: Lots| {
                let order = (fill.client_id, fill.order_id, goes_by_size.then_some(open));
                (head.id, fill.market, order, fill.side, fill.kind as u8)
            };
            at = places.remove(&group(fill.lots + fill.lots_left)).unwrap_or(at);
            places.insert(group(fill.lots_left), at);
        }
        if at == all.len() {
            let (lots, lot_ticks, fee, realised) = Default::default();
            all.push(Traded {
                head: *head,
                first: **fill,
                tag: fill.tag,
                lots,
                lot_ticks,
                fee,
                realised,
            });
        }
        let sum = &mut all[at];
        sum.lots += fill.lots.0;
        sum.lot_ticks += i128::from(fill.lots.0) * i128::from(fill.price.0);
        (sum.fee, sum.realised) = (sum.fee + fill.fee, sum.realised + fill.realised);
    }
    all
}

/// Their rows, each made when it is taken.
pub async fn fills(
    venue: &Venue,
    user: Hex<20>,
    fills: Vec<Traded>,
) -> Result<impl Iterator<Item = Json> + use<>> {
    let last = fills.iter().map(|it| it.first.market).max();
    let markets = venue.listings(last).await?;
    last.map(|it| markets.get(it)).transpose()?;
    let marks =
        Marks::read(venue, fills.iter().filter(|it| liquidation_method(it).is_some())).await;
    Ok(fills.into_iter().map(move |it| {
        let spec = &markets.0[usize::from(it.first.market.0)].spec;
        let liquidation = liquidation_method(&it).map(|method| {
            let mark = marks.at(&it).map(|mark| price(spec, mark));
            object! {"liquidatedUser": user, "markPx": mark, "method": method}
        });
        text(&fill(spec, &it).and("liquidation", liquidation))
    }))
}

fn liquidation_method(it: &Traded) -> Option<&'static str> {
    match it.first.kind {
        FillKind::Liquidated => Some("market"),
        FillKind::TakenOver => Some("backstop"),
        _ => None,
    }
}

/// One row for each block in which some of these fills were liquidations.
pub async fn liquidations(venue: &Venue, user: Hex<20>, fills: &[Traded]) -> Result<Vec<Value>> {
    let forced = Vec::from_iter(fills.iter().filter(|it| it.first.kind.is_liquidation()));
    let markets = venue.listings(forced.iter().map(|it| it.first.market)).await?;
    let marks = Marks::read(venue, forced.iter().copied()).await;
    let row = |block: &[&Traded]| {
        let (mut closed, mut lost) = (Atoms::ZERO, Atoms::ZERO);
        for it in block {
            let spec = &markets.get(it.first.market)?.spec;
            let traded = Atoms(it.lot_ticks * value(spec, 1, Ticks(1)).0);
            let at_mark = marks.at(it).map_or(traded, |mark| value(spec, it.lots, mark));
            closed += traded;
            lost += if it.first.side == Side::Sell { at_mark - traded } else { traded - at_mark };
        }
        Ok(json!({
            "lid": trade_id(block[0].first.market, block[0].first.trade),
            "liquidator": venue.address_of(AccountId::VENUE),
            "liquidated_user": user,
            "liquidated_ntl_pos": money(closed),
            "liquidated_account_value": money(lost),
        }))
    };
    forced.chunk_by(|one, next| one.head.id == next.head.id).map(row).collect()
}

fn fill(spec: &MarketSpec, it: &Traded) -> Object<impl Fields> {
    let Traded { head, first, .. } = it;
    let sign = if first.side == Side::Buy { 1 } else { -1 };
    let before = i128::from(first.position.0) - sign * i128::from(first.lots.0);
    let after = before + sign * i128::from(it.lots);
    let direction = match (first.kind, first.side, before.signum(), after.signum()) {
        (FillKind::Deleveraged, ..) => "Auto-Deleveraging",
        (FillKind::Settled, ..) => "Settlement",
        (_, _, 1, -1) => "Long > Short",
        (_, _, -1, 1) => "Short > Long",
        (_, Side::Buy, -1, _) => "Close Short",
        (_, Side::Buy, ..) => "Open Long",
        (_, Side::Sell, 1, _) => "Close Long",
        (_, Side::Sell, ..) => "Open Short",
    };
    let tid = trade_id(first.market, first.trade);
    object! {
        "coin": &spec.name,
        "px": unit_price(spec, Atoms(it.lot_ticks * value(spec, 1, Ticks(1)).0), it.lots),
        "sz": size(spec, it.lots),
        "side": side(first.side),
        "time": head.time,
        "startPosition": size(spec, before),
        "dir": direction,
        "closedPnl": money(it.realised),
        "hash": NO_HASH,
        "oid": first.client_id.unwrap_or(Ids::of_no_order(tid, first.side)),
        "crossed": first.kind == FillKind::Taker || first.kind.is_liquidation(),
        "fee": money(it.fee),
        "tid": tid,
        "kestrelTrade": first.trade,
        "feeToken": "USDC",
    }
    .and("cloid", it.tag.map(cloid))
}

/// Whole updates' transfers of one topic, as `userFunding` and `userNonFundingLedgerUpdates` list them.
pub async fn transfers(
    venue: &Venue,
    (account, user): (AccountId, Hex<20>),
    events: &[Happening],
) -> Result<Vec<Value>> {
    let (mut all, mut funds) = (Vec::new(), funds_among(venue, events).await?);
    // A fund's own moves between its cash and its margin are no deposits.
    funds.insert(account, false);
    for (place, it) in
        events.chunk_by(|one, next| one.update == next.update).flat_map(|it| (0..).zip(it))
    {
        let Event::Transfer { amount, reason } = &it.event else { continue };
        // Clients tell transfers apart by their `hash`, so it says where each is in its stream.
        let words =
            [account.0.into(), it.head.id.number.0, it.update.0, place].map(u64::to_be_bytes);
        let hash = Hex::<32>(std::array::from_fn(|at| words[at / 8][at % 8]));
        let delta = delta(venue, &funds, user, it.head.time, **amount, *reason).await?;
        all.push(json!({"time": it.head.time, "hash": hash, "delta": delta}));
    }
    Ok(all)
}

/// For each program that these transfers name, whether it is a fund.
async fn funds_among(venue: &Venue, events: &[Happening]) -> Result<HashMap<AccountId, bool>> {
    let mut funds = HashMap::new();
    for it in events {
        if let Event::Transfer { reason: TransferReason::Program(program), .. } = it.event
            && let Entry::Vacant(unknown) = funds.entry(program)
        {
            let charter = Query::Storage { program, key: vec![funds::CHARTER_TAG].into() };
            unknown.insert(ask!(venue, charter, Reply::Storage(it) => it.is_some())?.1);
        }
    }
    Ok(funds)
}

fn vault_delta(vault: Hex<20>, user: Hex<20>, amount: Atoms) -> Value {
    if amount < Atoms::ZERO {
        return json!({"type": "vaultDeposit", "vault": vault, "usdc": money(-amount)});
    }
    let usdc = money(amount);
    json!({
        "type": "vaultWithdraw",
        "vault": vault,
        "user": user,
        "usdc": usdc,
        "requestedUsd": usdc,
        "netWithdrawnUsd": usdc,
        "commission": "0.0",
        "closingCost": "0.0",
        "basis": "0.0",
    })
}

async fn delta(
    venue: &Venue,
    funds: &HashMap<AccountId, bool>,
    user: Hex<20>,
    time: Millis,
    amount: Atoms,
    reason: TransferReason,
) -> Result<Value> {
    let spec =
        async |id| Ok::<_, crate::ApiError>(venue.listings([id]).await?.get(id)?.spec.clone());
    let usdc = money(amount);
    let funding = async |market, paid: Option<(Ppm, NetLots)>| {
        let spec = spec(market).await?;
        Ok(json!({
            "type": "funding",
            "coin": spec.name,
            "usdc": usdc,
            "szi": paid.map(|(_, position)| size(&spec, position.0)),
            "fundingRate": paid.map(|(ppm, _)| rate(ppm.0)),
            "nSamples": null,
        }))
    };
    let transfer = |kind, other| {
        let other = venue.address_of(other);
        let [from, to] = if amount < Atoms::ZERO { [user, other] } else { [other, user] };
        let usdc = money(amount.max(-amount));
        json!({"type": kind, "usdc": usdc, "user": from, "destination": to, "fee": "0.0"})
    };
    Ok(match reason {
        TransferReason::Deposit => json!({"type": "deposit", "usdc": usdc}),
        TransferReason::Transfer(other) => transfer("internalTransfer", other),
        TransferReason::SubAccount(other) => transfer("subAccountTransfer", other),
        // Clients add up the kinds that they know, so what undoes an update must be of its kind.
        TransferReason::WithdrawalVoided => {
            json!({"type": "withdraw", "usdc": money(-amount), "nonce": time, "fee": "0.0", "kestrelUndoes": true})
        }
        TransferReason::DepositReversed => {
            json!({"type": "deposit", "usdc": usdc, "kestrelUndoes": true})
        }
        TransferReason::Withdrawal | TransferReason::WithdrawalRequested => {
            json!({"type": "withdraw", "usdc": money(-amount), "nonce": time, "fee": "0.0"})
        }
        TransferReason::Funding(market) => return funding(market, None).await,
        TransferReason::FundingPaid { market, rate, position } => {
            return funding(market, Some((rate, position))).await;
        }
        TransferReason::LiquidationFee(market) => {
            json!({"type": "kestrelLiquidationFee", "usdc": usdc, "coin": spec(market).await?.name})
        }
        TransferReason::LiquidationReward(_) => {
            json!({"type": "kestrelLiquidationReward", "usdc": usdc})
        }
        TransferReason::Insurance => json!({"type": "kestrelInsurance", "usdc": usdc}),
        TransferReason::Program(id) if funds[&id] => {
            vault_delta(venue.address_of(id), user, amount)
        }
        TransferReason::Program(id) => {
            json!({"type": "kestrelProgram", "usdc": usdc, "program": id})
        }
        TransferReason::Gas => json!({"type": "kestrelGas", "usdc": usdc}),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rows' sizes, for one block's fills of one id, each as its lots and those that it left.
    fn combined_before_rules_4(fills: &[(u64, u64)]) -> Vec<u64> {
        let happening = |&(lots, left)| {
            let (order_id, tag, fee, realised, position) = Default::default();
            let fill = Fill {
                client_id: Some(ClientOrderId(5)),
                order_id,
                tag,
                market: MarketId(0),
                trade: TradeSeq(1),
                side: Side::Buy,
                price: Ticks(9),
                lots: Lots(lots),
                lots_left: Lots(left),
                kind: FillKind::Taker,
                fee,
                realised,
                position,
            };
            let event = Event::Filled(fill.into());
            Happening { head: BlockHead::default(), update: UpdateSeq(1), place: 0, event }
        };
        let events = Vec::from_iter(fills.iter().map(happening));
        Vec::from_iter(traded(&events, true).iter().map(|it| it.lots))
    }

    #[test]
    fn fills_from_before_rules_4_are_combined_only_if_their_sizes_fit_one_order() {
        assert_eq!(combined_before_rules_4(&[(1, 2), (2, 0), (4, 6), (5, 1), (7, 0)]), [3, 9, 7]);
    }

    #[test]
    fn known_orders_of_one_id_are_combined_before_rules_4_if_their_sizes_chain() {
        // An order of 3 trades 1 and is cancelled. Another, of 2, takes its id and is filled.
        assert_eq!(combined_before_rules_4(&[(1, 2), (2, 0)]), [3], "[1, 2] would be right");
    }
}
