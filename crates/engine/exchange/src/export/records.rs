//! The stored format of the exchange's state.
//!
//! | Table | Key after the table byte | Value (`postcard`) |
//! |---|---|---|
//! | `0x10` | | version, [`Venue`]; [`SteppedBack`] and then [`Round`], up to the last that is not the default |
//! | `0x10` | `f` | version, the [`FeeRates`] of the tiers from 1 on, unless there are none |
//! | `0x10` | `g` | [`Guards`], unless they are the default |
//! | `0x10` | `i` | [`Fund`], unless it is the default |
//! | `0x10` | `p` | [`ForPrograms`], unless it is the default |
//! | `0x10` | `t` | [`Turns`], unless they are the default; their last field likewise |
//! | `0x10` | `u` | [`Levying`], unless it is the default |
//! | `0x10` | `w` | version, [`Reserves`], unless they are the default |
//! | `0x11` | market | [`Market`]; [`Feed`] and then [`Risk`], up to the last that is not the default |
//! | `0x11` | `0xff`, market | version, [`LastClose`], unless it is the default |
//! | `0x12` | account | [`AccountRow`] |
//! | `0x13` | account, market | [`Position`], unless it is the default; its last two fields likewise |
//! | `0x14` | account, market | [`Doom`]; its last four fields unless they are empty |
//! | `0x14` | `0x01`, account, market | The same, if the account's number does not start with a zero byte |
//! | `0x14` | `a`, account, market | What an isolated position has kept of its orders' loans |
//! | `0x14` | `b`, account, market | What an isolated stake has borrowed |
//! | `0x14` | `c`, account, `0xffff` | version, [`crate::state::Control`] |
//! | `0x14` | `d`, account, market | Until when a stake's orders count in no funding sample |
//! | `0x14` | `e`, account, market | [`ExitDoom`]; its last field unless that is empty |
//! | `0x14` | `f`, account, market | [`Funded`] |
//! | `0x14` | `g`, account 0, market | version, its [`crate::state::MissedMarks`] |
//! | `0x14` | `j`, account, `0xffff` | version, its own [`FirmLimits`] and then its family's |
//! | `0x14` | `k`, account, market | version, its [`LiveBracket`]s; their last fields follow, unless all are 0 |
//! | `0x14` | `l`, account, market | A levy that may yet be returned |
//! | `0x14` | `m`, account, `0xffff` | [`AccountLimits`] |
//! | `0x14` | `n`, account, `0xffff` | [`crate::state::LateMoney`]; for account 0, the sums |
//! | `0x14` | `y`, account 0, market | What rounding has left of its funding rates |
//! | `0x14` | `o`, account, `0xffff` | What it owes the venue |
//! | `0x14` | `p`, account, market or `0xffff` | [`crate::state::Guard`] |
//! | `0x14` | `q`, account, `0xffff` | version, the work that a customer's triggers have used during a backlog |
//! | `0x14` | `s`, account, `0xffff` | version, [`crate::state::Arrears`] |
//! | `0x14` | `t`, account, `0xffff` | version, [`FeeTier`], unless it is 0 |
//! | `0x14` | `u`, account, `0xffff` | version, [`crate::state::Outflow`] |
//! | `0x14` | `v`, account 0, `0xffff` | version, [`crate::state::Reckoning`] |
//! | `0x14` | `w`, account, `0xffff` | What the fund has withheld from its withdrawals |
//! | `0x14` | `x`, account, `0xffff` | version, true, while its closing lets no program pay it |
//! | `0x14` | `0xfd`, order id, account, client id | version: that order is asleep |
//! | `0x14` | `0xfe`, order id, account, client id | version: that order is due |
//! | `0x14` | `0xff`, account | [`Meter`] |
//! | `0x15` | order id; then account and client id as varints | [`OrderValue`]; its first place, then extras, each if flagged |
//!
//! Other key parts are big-endian. So orders sort last and in queue order, and an order's key alone
//! finds it in a live exchange.

use crate::Engine;
use crate::state::{
    AccountRow, Brackets, Doom, ExitDoom, Feed, ForPrograms, Fund, LastClose, Letter, Levying,
    LiveBracket, Market, Meter, Note, OrderName, Position, Reserves, Risk, Round, Stage, StakeKey,
    SteppedBack, Turns, Venue,
};
use kestrel_book::{Flags, Resting};
use kestrel_types::codec::{decode, decode_prefix, encode_into};
use kestrel_types::*;
use serde::{Serialize, de::DeserializeOwned};

/// The first bytes of the exchange's record keys.
pub const TABLES: std::ops::Range<u8> = 0x10..0x80;

const VERSION: u8 = 1;
const VENUE: u8 = 0x10;
const FEE_TABLE: u8 = b'f';
const GUARDS: u8 = b'g';
const FUND: u8 = b'i';
const FOR_PROGRAMS: u8 = b'p';
const TURNS: u8 = b't';
const LEVYING: u8 = b'u';
const RESERVES: u8 = b'w';
/// No market's number starts with it, so these come after all markets.
const LAST_CLOSE: u8 = 0xff;
/// A doom has no letter, so its account's first byte must be no table's. After a restore it can be any.
const HIGH_DOOM: u8 = 0x01;
/// No table has these two letters, so their rows come just before the meters.
const ASLEEP: u8 = 0xfd;
const DUE: u8 = 0xfe;
/// No table has this one either, so meters come after all other notes and before the orders.
const METER: u8 = 0xff;
const MARKET: u8 = 0x11;
const ACCOUNT: u8 = 0x12;
const POSITION: u8 = 0x13;
const NOTE: u8 = 0x14;
const ORDER: u8 = 0x15;

type OrderValue = (MarketId, Side, u8, Ticks, Lots);

#[derive(Clone, Copy, Debug)]
pub enum Key {
    Venue,
    FeeTable,
    Guards,
    Fund,
    ForPrograms,
    Turns,
    Levying,
    Reserves,
    Market(MarketId),
    LastClose(MarketId),
    Stage(Stage, OrderName),
    Account(AccountId),
    Meter(AccountId),
    Position((AccountId, MarketId)),
    Note(Letter, StakeKey),
    Order(OrderId, AccountId, ClientOrderId),
}

impl Key {
    pub fn of_order(order: &Resting) -> Self {
        Self::Order(order.id, order.account, order.client_id)
    }

    pub fn write(self, out: &mut Vec<u8>) {
        let pair = |(account, market): (AccountId, MarketId)| {
            (account.0.to_be_bytes(), market.0.to_be_bytes())
        };
        match self {
            Self::Venue => out.push(VENUE),
            Self::FeeTable => out.extend([VENUE, FEE_TABLE]),
            Self::Guards => out.extend([VENUE, GUARDS]),
            Self::Fund => out.extend([VENUE, FUND]),
            Self::ForPrograms => out.extend([VENUE, FOR_PROGRAMS]),
            Self::Turns => out.extend([VENUE, TURNS]),
            Self::Levying => out.extend([VENUE, LEVYING]),
            Self::Market(market) => encode_into(&(MARKET, market.0.to_be_bytes()), out),
            Self::Reserves => out.extend([VENUE, RESERVES]),
            Self::LastClose(id) => encode_into(&(MARKET, LAST_CLOSE, id.0.to_be_bytes()), out),
            Self::Stage(stage, (id, account, client_id)) => {
                let letter = if stage == Stage::Due { DUE } else { ASLEEP };
                encode_into(&(NOTE, letter, id.0.to_be_bytes(), account, client_id), out)
            }
            Self::Account(account) => encode_into(&(ACCOUNT, account.0.to_be_bytes()), out),
            Self::Meter(account) => encode_into(&(NOTE, METER, account.0.to_be_bytes()), out),
            Self::Position(stake) => encode_into(&(POSITION, pair(stake)), out),
            Self::Note(None, stake) if stake.0.0 >> 24 != 0 => {
                encode_into(&(NOTE, HIGH_DOOM, pair(stake)), out)
            }
            Self::Note(None, stake) => encode_into(&(NOTE, pair(stake)), out),
            Self::Note(Some(letter), stake) => encode_into(&(NOTE, letter, pair(stake)), out),
            Self::Order(id, account, client_id) => {
                out.push(ORDER);
                out.extend_from_slice(&id.0.to_be_bytes());
                encode_into(&(account, client_id), out);
            }
        }
    }

    pub fn read(key: &[u8]) -> Option<Self> {
        let (&table, rest) = key.split_first()?;
        let account = |bytes: &[u8]| Some(AccountId(u32::from_be_bytes(bytes.try_into().ok()?)));
        let market = |bytes: &[u8]| Some(MarketId(u16::from_be_bytes(bytes.try_into().ok()?)));
        let pair = |bytes: &[u8]| Some((account(bytes.get(..4)?)?, market(&bytes[4..])?));
        match table {
            VENUE if rest.is_empty() => Some(Self::Venue),
            VENUE if rest == [FEE_TABLE] => Some(Self::FeeTable),
            VENUE if rest == [GUARDS] => Some(Self::Guards),
            VENUE if rest == [FUND] => Some(Self::Fund),
            VENUE if rest == [FOR_PROGRAMS] => Some(Self::ForPrograms),
            VENUE if rest == [TURNS] => Some(Self::Turns),
            VENUE if rest == [LEVYING] => Some(Self::Levying),
            VENUE if rest == [RESERVES] => Some(Self::Reserves),
            MARKET if let [LAST_CLOSE, id @ ..] = rest => market(id).map(Self::LastClose),
            MARKET => market(rest).map(Self::Market),
            ACCOUNT => account(rest).map(Self::Account),
            POSITION => pair(rest).map(Self::Position),
            NOTE => match rest {
                [METER, id @ ..] => account(id).map(Self::Meter),
                [DUE, name @ ..] => Some(Self::Stage(Stage::Due, read_name(name)?)),
                [ASLEEP, name @ ..] => Some(Self::Stage(Stage::Asleep, read_name(name)?)),
                [0, ..] => Some(Self::Note(None, pair(rest)?)),
                [HIGH_DOOM, stake @ ..] => Some(Self::Note(None, pair(stake)?)),
                [letter, stake @ ..] => Some(Self::Note(Some(*letter), pair(stake)?)),
                [] => None,
            },
            ORDER => {
                read_name(rest).map(|(id, account, client_id)| Self::Order(id, account, client_id))
            }
            _ => None,
        }
    }
}

pub fn is_order(key: &[u8]) -> bool {
    key.first() == Some(&ORDER)
}

#[inline(always)]
fn read_name(bytes: &[u8]) -> Option<OrderName> {
    let (id, rest) = bytes.split_first_chunk()?;
    let (account, client_id) = decode(rest).ok()?;
    Some((OrderId(u64::from_be_bytes(*id)), account, client_id))
}

/// [`Key::read`] for an order's.
#[inline(always)]
pub fn read_order_key(key: &[u8]) -> Option<OrderName> {
    read_name(key.strip_prefix(&[ORDER])?)
}

/// The id and the owner in an order's key.
#[inline(always)]
pub fn order_prefix(key: &[u8]) -> Option<(OrderId, AccountId)> {
    let (id, rest) = key.strip_prefix(&[ORDER])?.split_first_chunk()?;
    Some((OrderId(u64::from_be_bytes(*id)), decode_prefix(rest).ok()?.0))
}

/// A record's value.
pub trait Value {
    fn write(&self, out: &mut Vec<u8>);
}

/// A value that is stored as it is declared.
trait Plain: Serialize {}
impl Plain for Guards {}
impl Plain for AccountRow {}
impl Plain for ForPrograms {}
impl Plain for Fund {}
impl Plain for Meter {}
impl Plain for AccountLimits {}
impl Plain for crate::state::Guard {}
impl Plain for Funded {}
impl Plain for crate::state::LateMoney {}
impl Plain for i64 {}
impl Plain for Atoms {}
impl Plain for Millis {}
impl Plain for Levying {}

impl<T: Plain> Value for T {
    fn write(&self, out: &mut Vec<u8>) {
        encode_into(self, out);
    }
}

impl<T: Plain + DeserializeOwned + Copy + Send + Sync + 'static> Note for T {
    fn read(value: &[u8]) -> Option<Self> {
        decode(value).ok()
    }
}

/// A value that is stored behind the version.
#[derive(Clone, Copy)]
pub struct Versioned<T>(pub T);

impl<T: Default + PartialEq> Versioned<T> {
    /// None for the default, which has no record.
    pub fn stored(value: T) -> Option<Self> {
        (value != T::default()).then_some(Self(value))
    }
}

impl<T: Serialize> Value for Versioned<T> {
    fn write(&self, out: &mut Vec<u8>) {
        encode_into(&(VERSION, &self.0), out);
    }
}

impl<T: Serialize + DeserializeOwned + Default + Clone + Send + Sync + 'static> Note
    for Versioned<T>
{
    fn read(value: &[u8]) -> Option<Self> {
        read_versioned(Some(value)).map(Self)
    }
}

/// Gives the default where there is no record.
pub fn read_versioned<T: DeserializeOwned + Default>(value: Option<&[u8]>) -> Option<T> {
    value.map_or(Some(T::default()), |it| decode(it.strip_prefix(&[VERSION])?).ok())
}

impl Value for crate::state::Control {
    fn write(&self, out: &mut Vec<u8>) {
        Versioned(self).write(out);
    }
}

impl Note for crate::state::Control {
    fn read(value: &[u8]) -> Option<Self> {
        read_versioned(Some(value))
    }
}

impl Value for Doom {
    fn write(&self, out: &mut Vec<u8>) {
        encode_into(&(self.through, self.reason), out);
        stored(&(self.unfit, self.lots, self.looked, self.looks_again))
            .inspect(|it| encode_into(it, out));
    }
}

impl Note for Doom {
    fn read(value: &[u8]) -> Option<Self> {
        let ((through, reason), rest) = decode_prefix(value).ok()?;
        let (unfit, lots, looked, looks_again) =
            if rest.is_empty() { <_>::default() } else { decode(rest).ok()? };
        Some(Self { through, reason, unfit, lots, looked, looks_again })
    }
}

impl Value for ExitDoom {
    fn write(&self, out: &mut Vec<u8>) {
        encode_into(&self.through, out);
        stored(&self.spared).inspect(|it| encode_into(it, out));
    }
}

impl Note for ExitDoom {
    fn read(value: &[u8]) -> Option<Self> {
        let (through, rest) = decode_prefix(value).ok()?;
        let spared = if rest.is_empty() { <_>::default() } else { decode(rest).ok()? };
        Some(Self { through, spared })
    }
}

impl Value for Brackets {
    fn write(&self, out: &mut Vec<u8>) {
        Versioned(Vec::from_iter(self.iter().map(|it| (it.orders, it.open)))).write(out);
        if self.iter().any(|it| it.marks_missed_before > 0) {
            encode_into(&Vec::from_iter(self.iter().map(|it| it.marks_missed_before)), out);
        }
    }
}

impl Note for Brackets {
    fn read(value: &[u8]) -> Option<Self> {
        let (all, rest): (Vec<_>, _) = decode_prefix(value.strip_prefix(&[VERSION])?).ok()?;
        let counts: Vec<u64> =
            if rest.is_empty() { vec![0; all.len()] } else { decode(rest).ok()? };
        let is_whole = counts.len() == all.len();
        let live = |((orders, open), marks_missed_before)| LiveBracket {
            orders,
            open,
            marks_missed_before,
        };
        is_whole.then(|| Vec::from_iter(all.into_iter().zip(counts).map(live)).into())
    }
}

impl Value for Turns {
    fn write(&self, out: &mut Vec<u8>) {
        encode_into(self, out);
        stored(&self.unfinished).inspect(|it| encode_into(it, out));
    }
}

pub fn read_turns(value: &[u8]) -> Option<Turns> {
    let (turns, rest) = decode_prefix(value).ok()?;
    let unfinished = if rest.is_empty() { <_>::default() } else { decode(rest).ok()? };
    Some(Turns { unfinished, ..turns })
}

impl Value for Venue {
    fn write(&self, out: &mut Vec<u8>) {
        encode_into(&(VERSION, self), out);
        if self.round != Round::default() {
            encode_into(&(self.stepped_back, self.round), out);
        } else if self.stepped_back != SteppedBack::default() {
            encode_into(&self.stepped_back, out);
        }
    }
}

pub fn read_venue(value: &[u8]) -> Option<Venue> {
    let (venue, rest) = decode_prefix(value.strip_prefix(&[VERSION])?).ok()?;
    let (stepped_back, rest) =
        if rest.is_empty() { (SteppedBack::default(), rest) } else { decode_prefix(rest).ok()? };
    let round = if rest.is_empty() { Round::default() } else { decode(rest).ok()? };
    Some(Venue { stepped_back, round, ..venue })
}

impl Value for Position {
    fn write(&self, out: &mut Vec<u8>) {
        encode_into(self, out);
        stored(&(self.counting, self.is_self_funded))
            .into_iter()
            .for_each(|it| encode_into(it, out));
    }
}

pub fn read_position(value: &[u8]) -> Option<Position> {
    let (position, rest) = decode_prefix(value).ok()?;
    let (counting, is_self_funded) =
        if rest.is_empty() { <_>::default() } else { decode(rest).ok()? };
    Some(Position { counting, is_self_funded, ..position })
}

impl Value for Market {
    fn write(&self, out: &mut Vec<u8>) {
        encode_into(self, out);
        if self.risk != Risk::default() {
            encode_into(&(&self.feed, self.risk), out);
        } else if self.feed != Feed::default() {
            encode_into(&self.feed, out);
        }
    }
}

pub fn read_market(value: &[u8]) -> Option<Market> {
    let (market, rest) = decode_prefix(value).ok()?;
    let (feed, rest) =
        if rest.is_empty() { (Feed::default(), rest) } else { decode_prefix(rest).ok()? };
    let risk = if rest.is_empty() { Risk::default() } else { decode(rest).ok()? };
    Some(Market { feed, risk, ..market })
}

/// In a record's flags: it has had an earlier place.
const MOVED: u8 = 32;

/// Likewise: it has traded.
const TRADED: u8 = 128;

/// An order, its first place if that was another, the sum of its fills, and its extras.
pub type StoredOrder = (Order, Option<OrderId>, Lots, OrderExtras);

impl Value for (Resting, OrderExtras) {
    fn write(&self, out: &mut Vec<u8>) {
        let (Resting { id, origin, market, side, flags, price, lots, filled, .. }, extras) = *self;
        let moved = if origin == id { 0 } else { MOVED };
        let traded = if filled == Lots::ZERO { 0 } else { TRADED };
        encode_into::<OrderValue>(&(market, side, flags.0 | moved | traded, price, lots), out);
        if origin != id {
            encode_into(&origin, out);
        }
        if filled != Lots::ZERO {
            encode_into(&filled, out);
        }
        if flags.has_extras() {
            encode_into(&extras, out);
        }
    }
}

#[inline(always)]
pub fn read_order(client_id: ClientOrderId, value: &[u8]) -> Option<StoredOrder> {
    let ((market, side, flags, price, lots), rest) = decode_prefix::<OrderValue>(value).ok()?;
    let (origin, rest) = match flags & MOVED {
        0 => (None, rest),
        _ => decode_prefix(rest).map(|(origin, rest)| (Some(origin), rest)).ok()?,
    };
    let (filled, rest) = match flags & TRADED {
        0 => (Lots::ZERO, rest),
        _ => decode_prefix(rest).ok()?,
    };
    let (tif, reduce_only) = (Flags(flags).tif(), Flags(flags).reduce_only());
    let order = Order { client_id, market, side, price, lots, tif, reduce_only };
    let extras = if rest.is_empty() { OrderExtras::default() } else { decode(rest).ok()? };
    (Flags::new(&order, &extras) == Flags(flags & !(MOVED | TRADED)))
        .then_some((order, origin, filled, extras))
}

/// A value, unless it is the default, which has no record.
pub fn stored<T: Default + PartialEq>(value: &T) -> Option<&T> {
    (*value != T::default()).then_some(value)
}

impl Engine {
    /// Gives every record in key order. It sorts all orders, so it is for tests and audits.
    pub fn dump(&self, each: &mut dyn FnMut(&[u8], &[u8])) {
        let (mut key_bytes, mut value_bytes) = (Vec::new(), Vec::new());
        let mut put = |key: Key, value: &dyn Value| {
            key_bytes.clear();
            value_bytes.clear();
            key.write(&mut key_bytes);
            value.write(&mut value_bytes);
            each(&key_bytes, &value_bytes);
        };
        let accounts = || self.account_ids.iter();
        put(Key::Venue, &self.venue);
        Versioned::stored(self.fee_table).inspect(|it| put(Key::FeeTable, it));
        stored(&self.guards).into_iter().for_each(|guards| put(Key::Guards, guards));
        stored(&self.venue.fund).into_iter().for_each(|it| put(Key::Fund, it));
        stored(&self.venue.for_programs).into_iter().for_each(|it| put(Key::ForPrograms, it));
        stored(&self.venue.turns).into_iter().for_each(|it| put(Key::Turns, it));
        stored(&self.levying).into_iter().for_each(|it| put(Key::Levying, it));
        Versioned::<Reserves>::stored(self.venue.reserves).inspect(|it| put(Key::Reserves, it));
        self.market_ids().for_each(|id| put(Key::Market(id), self.market_row(id)));
        for id in self.market_ids() {
            let row = Versioned::<LastClose>::stored(self.market_row(id).last_close);
            row.inspect(|it| put(Key::LastClose(id), it));
        }
        accounts().for_each(|id| put(Key::Account(id), self.account_row(id)));
        for slot in accounts().flat_map(|id| self.stake_ids(id)).map(|id| self.slot(id)) {
            if let Some(position) = stored(&slot.stake.position) {
                put(Key::Position((slot.account, slot.market)), position);
            }
        }
        self.notes()
            .into_iter()
            .for_each(|(letter, key, value)| put(Key::Note(letter, key), value));
        for stage in Stage::STORED {
            self.waiting.at_stage(stage).for_each(|it| put(Key::Stage(stage, it), &Versioned(())));
        }
        self.metered_from(AccountId(0))
            .for_each(|id| put(Key::Meter(id), &self.shards[id].meters[&id]));
        let mut orders: Vec<_> =
            self.books.slots().map(|slot| (self.books.get(slot).id, slot)).collect();
        orders.sort_unstable();
        for (_, slot) in orders {
            put(
                Key::of_order(&self.books.get(slot)),
                &(self.books.get(slot), self.extras_of(slot)),
            );
        }
    }
}
