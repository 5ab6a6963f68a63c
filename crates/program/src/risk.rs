//! Actions on the program's own account that reply with totals. They need version 3 of the rules.
//!
//! With these, a call needs no loop over fills, positions or orders, and can end in a
//! [script]. [`kestrel_abi`] describes each field of their replies.

use crate::Order;
use crate::script::{self, Bool, Bytes, Num};
use core::mem::offset_of;
use kestrel_abi::{self as abi, Op, PRINTS_MAX, Print};
pub use kestrel_abi::{DEFERRED, WHOLE, manner};
use zerocopy::IntoBytes;

/// The room for [`Unwound::carries`]. A call that has more settles the slow way.
pub const CARRIES_ROOM: usize = 64 * size_of::<abi::Carry>();

macro_rules! replies {
    ($($(#[$about:meta])* $name:ident of $raw:ident { $($field:ident: $read:ident $($bytes:literal)?),* })*) => {$(
        $(#[$about])*
        #[derive(Clone, Copy)]
        pub struct $name(Bytes);

        impl $name {$(
            #[doc = concat!("See [`abi::", stringify!($raw), "::", stringify!($field), "`].")]
            #[inline]
            pub fn $field(self) -> Num {
                self.0.$read(offset_of!(abi::$raw, $field) $(, $bytes)?)
            }
        )*}
    )*};
}

replies! {
    /// The account, at the marks of one moment.
    Figures of Figures {
        cash: i128_at, collateral: i128_at, equity: i128_at, initial_margin: i128_at,
        withdrawable: i128_at, worst: i128_at, notional: i128_at, exposure: i128_at, lost: i128_at,
        funding_due: i128_at, largest: unsigned_at 8, orders: unsigned_at 4, markets: unsigned_at 2
    }
    /// What a batch of orders traded.
    Traded of Totals {
        lost: i128_at, lots: unsigned_at 8, opened: unsigned_at 8, doubted: unsigned_at 8, net: signed_at 8,
        refused: unsigned_at 4, refusal: unsigned_at 4
    }
    /// What an unwinding did.
    Unwound of Unwound {
        cost: i128_at, lost: i128_at, left_open: i128_at, part: unsigned_at 8, lots: unsigned_at 8,
        band_ppm: signed_at 8, steps: unsigned_at 8
    }
}

/// Asks to close the same part of every position.
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "each is as in `kestrel_abi::Unwind`")]
pub struct Unwind {
    pub cost_max: Num,
    pub lot_value_max: Num,
    pub specks_max: Num,
    pub part: Num,
    pub arrears: Num,
    pub band_ppm: Num,
    pub steps_max: u32,
    pub manner: Num,
}

impl Figures {
    /// Whether the equity is known to a thousandth.
    pub fn is_sure(self) -> Bool {
        self.0.unsigned_at(offset_of!(abi::Figures, sure), 2).above(0)
    }

    /// Its equity and its cash, with any money that it has borrowed.
    pub fn assets(self) -> Num {
        self.equity() + self.cash()
    }
}

impl Traded {
    /// The prices and signed sizes of the fills that were kept, as a `Vec<(Ticks, i64)>` is encoded.
    pub fn fills(self) -> Bytes {
        self.0.after(offset_of!(abi::Totals, prints))
    }
}

impl Unwound {
    /// The fractions of lots that stay open. Store them for the next unwinding.
    pub fn carries(self) -> Bytes {
        self.0.after(size_of::<abi::Unwound>())
    }
}

/// What [`trade`] sends: a slice, an array or a vector of orders, or one that is [`sized`].
pub trait Orders {
    /// As the host reads them.
    fn bytes(self) -> Bytes;
}

impl<T: AsRef<[Order]> + ?Sized> Orders for &T {
    fn bytes(self) -> Bytes {
        Bytes::known(self.as_ref().as_bytes())
    }
}

/// An order whose size is known only when the call settles.
#[derive(Clone, Copy)]
pub struct SizedOrder {
    order: Order,
    lots: Num,
    price: Num,
}

/// This order for so many lots. If they are negative it is on the other side, and if zero it is not sent.
pub fn sized(order: Order, lots: impl Into<Num>) -> SizedOrder {
    SizedOrder { order, lots: lots.into(), price: order.price.into() }
}

impl SizedOrder {
    /// The same at this price.
    pub fn at(self, price: impl Into<Num>) -> Self {
        Self { price: price.into(), ..self }
    }
}

impl Orders for SizedOrder {
    fn bytes(self) -> Bytes {
        let Self { order, lots, price } = self;
        let (bytes, flags) = (Bytes::known(order.as_bytes()), u16::from(order.flags));
        let flags = lots.below(0).select(flags ^ u16::from(abi::flag::SELL), flags);
        bytes.put(offset_of!(Order, lots), lots.max(Num::from(0) - lots).u64());
        bytes.put(offset_of!(Order, price), price.u32());
        bytes.put(offset_of!(Order, flags), flags.u8());
        bytes.cut_to(lots.equals(0).select(0, size_of::<Order>() as u32))
    }
}

/// Runs orders, and keeps so many of their fills, up to 1,000. A refusal reverts the call.
pub fn trade(orders: impl Orders, fills_kept: u32) -> Traded {
    if script::has_fallback() {
        let traded = try_trade(orders, fills_kept);
        script::rarely(traded.refused().above(0));
        return traded;
    }
    send(script::ask, orders.bytes(), fills_kept)
}

/// The same, but the batch goes on past a refused order, and [`Traded::refused`] counts those. It needs
/// version 4 of the rules.
pub fn try_trade(orders: impl Orders, fills_kept: u32) -> Traded {
    send(script::try_ask, orders.bytes(), fills_kept)
}

#[inline(never)]
fn send(ask: impl Fn(Op, Bytes, Bytes, Bytes) -> Num, orders: Bytes, fills_kept: u32) -> Traded {
    let prints = fills_kept.min(PRINTS_MAX as u32);
    let reply = Bytes::zeroed(size_of::<abi::Totals>() + prints as usize * size_of::<Print>());
    Traded(reply.cut_to(ask(Op::Trade, [prints.into()].into(), orders, reply)))
}

/// Cancels the account's orders: in one market, or in all.
pub fn cancel(market: Option<crate::MarketId>) {
    trade(&[market.map_or_else(crate::order::cancel_all, crate::order::cancel_market)], 0);
}

/// The account now. Reverts if doubted marks leave its equity open by more than a thousandth.
#[inline]
pub fn measure() -> Figures {
    figures(true)
}

/// The same whatever the marks. [`Figures::is_sure`] tells.
#[inline]
pub fn measure_anyway() -> Figures {
    figures(false)
}

/// Has the exchange hold [`Figures::lost`] to this between calls: it removes a resting order whose
/// fill would pass it, and closes positions whose funding would.
pub fn limit_loss(total: impl Into<Num>) {
    script::ask(Op::LimitLoss, total.into().into(), Bytes::NONE, Bytes::NONE);
}

/// Closes the same part of every position.
pub fn unwind(what: &Unwind, carries: Bytes) -> Unwound {
    let head = [
        what.cost_max.into(),
        what.lot_value_max.into(),
        what.specks_max.into(),
        what.part.u64(),
        what.arrears.u64(),
        what.band_ppm.u32(),
        what.steps_max.into(),
        what.manner.u64(),
    ];
    let room = size_of::<abi::Unwound>() + CARRIES_ROOM;
    Unwound(script::ask_for(Op::Unwind, head.into(), carries, room))
}

#[inline(always)]
fn figures(sure: bool) -> Figures {
    let figures = Bytes::zeroed(size_of::<abi::Figures>());
    script::ask(Op::Measure, [u32::from(sure).into()].into(), Bytes::NONE, figures);
    Figures(figures)
}
