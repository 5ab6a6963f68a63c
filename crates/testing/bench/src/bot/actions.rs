//! Turns a maker's request into signed actions, spelled as Hyperliquid's Python SDK spells them.

use super::{PRICES, SIZES, frames};
use crate::workload::{Maker, Ops, Workload};
use kestrel_http::{Hex, Wallet};
use kestrel_types::*;
use serde_json::{Value, json};

/// The most items in one action.
const ITEMS_MAX: usize = REQUEST_OPS_MAX - 1;
/// A nonce may be two days old.
const HEAD_START_MS: u64 = 24 * 60 * 60 * 1_000;

/// An action that is ready to be posted.
#[derive(Debug)]
pub struct Action {
    /// Its number among [`kestrel_check::Wallets`], and the post's id.
    pub nonce: u64,
    /// What the venue is to make of its items.
    pub ops: Ops,
    pub frame: Box<[u8]>,
}

/// An item's operation and its text, and how many of the scenario's operations it stands for.
type Item = (Op, Value, u32);

/// A nonce is the millisecond at which its action falls due, or the first after it that any of the
/// wallets has yet to use.
pub struct Signer {
    wallets: Vec<Wallet>,
    /// Its account's own address, if its actions name that.
    vault: Option<Hex<20>>,
    head_start: u64,
    /// The wall clock at time zero.
    zero: u64,
    last_number: u64,
}

impl Signer {
    pub fn new(wallets: Vec<Wallet>, zero: Millis) -> Self {
        Self { wallets, vault: None, head_start: 0, zero: zero.0, last_number: 0 }
    }

    /// For a socket with one logon. That has one wallet, which can do the work of `wallets` only with nonces
    /// that begin in the past.
    pub fn logging_on(self, vault: Hex<20>, wallets: u8) -> Self {
        Self { vault: Some(vault), head_start: if wallets > 1 { HEAD_START_MS } else { 0 }, ..self }
    }

    pub fn starting_at(self, zero: Millis) -> Self {
        Self { zero: zero.0, ..self }
    }

    /// The actions for the request that `maker` has just drawn, each with its count of operations.
    ///
    /// An action has one kind of item. Orders go first and cancels last, which keeps the order of
    /// all that is done to any one order.
    pub fn sign(
        &mut self,
        workload: &Workload,
        maker: &mut Maker,
        ops: Ops,
        due_ms: u64,
    ) -> Vec<(Action, u32)> {
        let [mut orders, mut modifies, mut cancels] = [(); 3].map(|()| Vec::<Item>::new());
        let mut sweeps = 0;
        for op in ops {
            match op {
                Op::Place { order, .. } => orders.push(place(order)),
                Op::Replace { order: OrderRef::Id(id), price, .. } => {
                    modifies.push(modify(maker.order_at(workload, due_ms as f64 / 1e3, id, price)))
                }
                Op::Cancel(OrderRef::Id(id)) => cancels.push(cancel(workload, id, 1)),
                Op::CancelAll { .. } => sweeps += 1,
                other => unreachable!("makers do not draw {other:?}"),
            }
        }
        // That API cannot cancel all, so a bot names each order.
        cancels.extend(maker.take_swept().into_iter().map(|id| cancel(workload, id, 0)));
        if let Some(last) = cancels.last_mut() {
            last.2 += std::mem::take(&mut sweeps);
        }
        let kinds = [
            ("order", "orders", orders),
            ("batchModify", "modifies", modifies),
            ("cancelByCloid", "cancels", cancels),
        ];
        let mut actions = Vec::new();
        for (kind, list, mut items) in kinds {
            for items in items.chunks_mut(ITEMS_MAX) {
                let mut text = json!({"type": kind});
                text[list] = items.iter_mut().map(|it| it.1.take()).collect();
                if kind == "order" {
                    text["grouping"] = "na".into();
                }
                let ops = items.iter().map(|it| it.0.clone()).collect();
                actions.push((self.post(text, ops, due_ms), items.iter().map(|it| it.2).sum()));
            }
        }
        if sweeps > 0 {
            actions.push((self.post(json!({"type": "noop"}), Ops::new(), due_ms), sweeps));
        }
        actions
    }

    fn post(&mut self, action: Value, ops: Ops, due_ms: u64) -> Action {
        let count = self.wallets.len() as u64;
        let number = ((self.zero - self.head_start + due_ms) * count).max(self.last_number + 1);
        self.last_number = number;
        let payload =
            self.wallets[(number % count) as usize].sign_for(self.vault, action, number / count);
        let text = format!(
            r#"{{"method":"post","id":{number},"request":{{"type":"action","payload":{payload}}}}}"#
        );
        let mut frame = Vec::with_capacity(text.len() + 8);
        frames::put_text(text, &mut frame);
        Action { nonce: number, ops, frame: frame.into() }
    }
}

/// An order's `cloid`. Bots draw theirs at random, so it takes all its bytes.
fn tag(id: ClientOrderId) -> OrderTag {
    let noise = xxhash_rust::xxh3::xxh3_64(&id.0.to_le_bytes());
    OrderTag(u128::from(noise) << 64 | u128::from(id.0))
}

fn extras(order: &Order) -> OrderExtras {
    OrderExtras { tag: Some(tag(order.client_id)), ..OrderExtras::default() }
}

/// Gives a preloaded order the `cloid` by which its bot will name it.
pub fn tagged(op: Op) -> Op {
    match op {
        Op::Place { order, .. } => Op::Place { order, extras: Some(extras(&order).into()) },
        other => other,
    }
}

fn spelled(order: &Order) -> Value {
    let tif = match order.tif {
        TimeInForce::GoodTillCancel => "Gtc",
        TimeInForce::PostOnly => "Alo",
        TimeInForce::ImmediateOrCancel | TimeInForce::FillOrKill => "Ioc",
    };
    json!({
        "a": order.market,
        "b": order.side == Side::Buy,
        "p": PRICES.format(order.price.0),
        "s": SIZES.format(order.lots.0),
        "r": order.reduce_only,
        "t": {"limit": {"tif": tif}},
        "c": tag(order.client_id).to_hex(),
    })
}

fn place(order: Order) -> Item {
    let unnumbered = Order { client_id: ClientOrderId::TO_BE_NUMBERED, ..order };
    (Op::Place { order: unnumbered, extras: Some(extras(&order).into()) }, spelled(&order), 1)
}

fn modify(order: Order) -> Item {
    let (cloid, extras) = (tag(order.client_id), extras(&order));
    let text = json!({"oid": cloid.to_hex(), "order": spelled(&order)});
    let (name, order) =
        (OrderRef::Tag(cloid.into()), Order { client_id: ClientOrderId(0), ..order });
    (Op::Modify(Modify { name, order, extras }.into()), text, 1)
}

fn cancel(workload: &Workload, id: ClientOrderId, counts_as: u32) -> Item {
    let text = json!({"asset": workload.market_of(id), "cloid": tag(id).to_hex()});
    (Op::Cancel(OrderRef::Tag(tag(id).into())), text, counts_as)
}
