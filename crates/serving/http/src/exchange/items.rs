//! Turns an action into native operations, mostly one for each of its items.

use super::action::{Action, Grouping, ModifiesWire, ModifyWire, OrderWire, OrdersWire};
use super::{ITEMS_MAX, Ids, self_service::OwnersAction, signer::Signer};
use crate::error::{ApiError, Result, invalid};
use crate::venue::{Markets, Venue};
use kestrel_types::*;
use std::sync::Arc;

pub struct Batch {
    /// The response's `type`.
    pub kind: &'static str,
    /// One for each item, then any token that stands for the signature, and then the action's mark.
    pub ops: Arc<[Op]>,
    pub items: Vec<Item>,
    pub markets: Markets,
    /// The action, if it is an owner's.
    pub owners: Option<Box<OwnersAction>>,
}

/// An item that cannot run still takes an operation's place, with one that does nothing. So the
/// first answer to a resent action lines up with its items, whatever has changed since.
pub struct Item {
    /// Whether the response has a status for it.
    pub is_told: bool,
    /// Why the operation is only a stand-in.
    pub fault: Option<String>,
}

impl Batch {
    pub async fn of(
        venue: &Venue,
        (signer, nonce): (&Signer, u64),
        token: Option<KeyId>,
        action: Action,
        ids: Ids,
    ) -> Result<Self> {
        let mut markets = Markets::default();
        let mut is_told: fn(usize) -> bool = |_| true;
        let mut owners = None;
        let (kind, results): (_, Vec<Result<Op>>) = match action {
            Action::Order(OrdersWire { orders, grouping, .. }) => {
                markets = venue.listings(orders.iter().map(|it| it.market)).await?;
                let mut ops =
                    Vec::from_iter(counted(&orders)?.iter().map(|it| place(&markets, it)));
                if grouping == Some(Grouping::NormalTpsl) && ops.len() > 1 {
                    drop_repeated_tags(&mut ops);
                    ops.insert(0, Ok(bracket_of(&ops)?));
                    is_told = |at| at > 0;
                }
                ("order", ops)
            }
            Action::Cancel(it) => (
                "cancel",
                counted(&it.cancels)?.iter().map(|it| Ok(Op::Cancel(it.0.into()))).collect(),
            ),
            Action::Modify { oid, order, always_place: true } => {
                let modify = ModifyWire { oid, order };
                (markets, is_told) = (venue.listings([modify.order.market]).await?, is_second);
                ("order", cancels_and_places(&markets, &[modify])?)
            }
            Action::BatchModify(ModifiesWire { modifies, always_place: true, .. }) => {
                markets = venue.listings(modifies.iter().map(|it| it.order.market)).await?;
                is_told = is_second;
                ("order", cancels_and_places(&markets, &modifies)?)
            }
            Action::Modify { oid, order, .. } => {
                let modify = ModifyWire { oid, order };
                markets = venue.listings([modify.order.market]).await?;
                ("default", modifies_of(&markets, &[modify], true))
            }
            Action::BatchModify(ModifiesWire { modifies, .. }) => {
                markets = venue.listings(modifies.iter().map(|it| it.order.market)).await?;
                ("order", modifies_of(&markets, counted(&modifies)?, false))
            }
            Action::KestrelQuote(it) => {
                markets = venue.listings(counted(&it.quotes)?.iter().map(|it| it.asset)).await?;
                ("kestrelQuote", it.to_ops(&markets, (signer.key.id, nonce), ids.rules)?)
            }
            Action::KestrelCancelOnDisconnect(lease) => {
                let ops = lease.into_ops(nonce, ids.rules)?;
                ("default", ops.into_iter().map(Ok).collect())
            }
            Action::KestrelGrant(wire) => ("default", vec![Ok(wire.into_op(venue).await?)]),
            Action::KestrelKillSwitch(wire) => ("default", vec![Ok(wire.into_op(venue)?)]),
            Action::KestrelSetFirmLimits(wire) => ("default", vec![Ok(wire.into_op(venue)?)]),
            Action::Owners(action) => {
                let op = Box::pin(action.to_op(venue, signer, nonce)).await;
                owners = Some(action.into());
                ("default", vec![op])
            }
            Action::KestrelCall(call) => {
                let op = match call.has_args() {
                    // An upgrade can come between a call and its resend, and change what fits the schema.
                    true => Box::pin(call.into_call(venue)).await,
                    false => Ok(call.without_args()?),
                };
                ("kestrelCall", vec![op.map(|call| Op::Call(call.into()))])
            }
            other => ("default", Vec::from_iter(setting(other)?.map(Ok))),
        };
        let (mut ops, mut items) =
            (Vec::with_capacity(results.len() + 2), Vec::with_capacity(results.len()));
        for (at, result) in results.into_iter().enumerate() {
            let (op, fault) = match result {
                Err(ApiError::Invalid(fault)) => (ids.mark(), Some(fault)),
                op => (op?, None),
            };
            ops.push(op);
            items.push(Item { is_told: is_told(at), fault });
        }
        ops.extend(token.map(Op::under_token).into_iter().chain([ids.mark()]));
        Ok(Self { kind, ops: ops.into(), items, markets, owners })
    }
}

/// The operation of an action that names no order, unless it has none.
fn setting(action: Action) -> Result<Option<Op>> {
    Ok(Some(match action {
        Action::ScheduleCancel(wire) => Op::SetDeadMan { at: wire.time },
        Action::UpdateLeverage { asset, is_cross, leverage } => {
            let mode = if is_cross { MarginMode::Cross } else { MarginMode::Isolated };
            Op::SetLeverage { market: asset, leverage, mode }
        }
        Action::UpdateIsolatedMargin { asset, ntli, .. } => {
            Op::AdjustIsolated { market: asset, amount: Atoms(ntli.into()).into() }
        }
        Action::KestrelManage { program, action } => action.into_action()?.of(program),
        Action::KestrelRevoke { program } => Op::Grant { program, grant: None },
        Action::KestrelProtect(wire) => wire.into_op()?,
        Action::KestrelVetoRecovery {} => Op::VetoRecovery,
        Action::KestrelCancelAll(wire) => Op::CancelAll { market: wire.asset },
        _ => return Ok(None),
    }))
}

/// ccxt gives every order of a bracket the same `cloid`. It names the first, and the exits must not be refused for it.
fn drop_repeated_tags(places: &mut [Result<Op>]) {
    let mut seen = std::collections::BTreeSet::new();
    for place in places {
        if let Ok(Op::Place { extras: Some(extras), .. }) = place {
            extras.tag.take_if(|tag| !seen.insert(*tag));
        }
    }
}

/// The bracket of an entry and its exits. If one of them cannot be read, none is placed.
fn bracket_of(places: &[Result<Op>]) -> Result<Op> {
    let places = places.iter().cloned().collect::<Result<Vec<_>>>()?;
    let is_exit = |op: &Op, entry: &Order| {
        matches!(op, Op::Place { order, extras: Some(extras) } if extras.trigger.is_some()
            && order.reduce_only && order.market == entry.market && order.side != entry.side)
    };
    match &places[..] {
        [Op::Place { order: entry, .. }, exits @ ..]
            if exits.len() <= 2 && exits.iter().all(|it| is_exit(it, entry)) =>
        {
            let (Order { market, side, .. }, id) = (*entry, ClientOrderId::TO_BE_NUMBERED);
            let other_exit = exits.get(1).map(|_| id);
            Ok(Op::Bracket(Bracket { market, side, entry: id, exit: id, other_exit }.into()))
        }
        _ => invalid(
            "A normalTpsl group is an order, and then one or two reduce-only trigger orders on the other side of its market.",
        ),
    }
}

fn is_second(at: usize) -> bool {
    at % 2 == 1
}

/// Modifies that place a new order whether or not the old one was still there. One whose new order
/// cannot be read cancels nothing.
fn cancels_and_places(markets: &Markets, wires: &[ModifyWire]) -> Result<Vec<Result<Op>>> {
    if counted(wires)?.len() > ITEMS_MAX / 2 {
        return invalid(format!("A batch with always_place has at most {} items.", ITEMS_MAX / 2));
    }
    let pair = |wire: &ModifyWire| {
        let place = place(markets, &wire.order);
        [place.clone().map(|_| Op::Cancel(wire.oid.into())), place]
    };
    Ok(wires.iter().flat_map(pair).collect())
}

fn counted<T>(items: &[T]) -> Result<&[T]> {
    match items.len() {
        1..=ITEMS_MAX => Ok(items),
        _ => invalid(format!("A batch needs 1 to {ITEMS_MAX} items.")),
    }
}

fn place(markets: &Markets, wire: &OrderWire) -> Result<Op> {
    let id = ClientOrderId::TO_BE_NUMBERED;
    let (order, extras) = wire.to_order(&markets.get(wire.market)?.spec, id)?;
    Ok(Op::Place { order, extras: (extras != OrderExtras::default()).then(|| extras.into()) })
}

fn modifies_of(markets: &Markets, wires: &[ModifyWire], is_single: bool) -> Vec<Result<Op>> {
    let modify = |ModifyWire { oid, order }: &ModifyWire| {
        let spec = &markets.get(order.market)?.spec;
        let (order, extras) = order.to_order(spec, ClientOrderId::default())?;
        Ok(modify_op(Modify { name: (*oid).into(), order, extras }, is_single))
    };
    wires.iter().map(modify).collect()
}

/// Only the engine knows whether a stated trigger or tag is a new one.
///
/// NautilusTrader sends single modifies that name an order by its `cloid` and repeat that. It takes
/// none for done until it sees a new `oid`.
fn modify_op(mut modify: Modify, is_single: bool) -> Op {
    if let (OrderRef::Tag(name), false) = (&modify.name, is_single) {
        modify.extras.tag.take_if(|tag| *tag == **name);
    }
    if modify.extras == OrderExtras::default() {
        return Op::Modify(modify.into());
    }
    modify.order.client_id = ClientOrderId::TO_BE_NUMBERED;
    Op::Supersede(modify.into())
}
