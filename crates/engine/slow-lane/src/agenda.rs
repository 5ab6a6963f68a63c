//! A slow block's plans, laid out in order for the matching thread.
//!
//! Traces are scattered over the planners' memory, and name keys by their bytes. So a planner copies
//! each into a few flat lists, gives its keys their places, and looks up what those held at the
//! boundary. A call that was planned to its end is then *quiet*: settling compares some numbers, makes
//! its transfers, and touches neither its trace nor the call itself.
//!
//! Settling lists whatever the planners have not, so it has one way to confirm a plan.

use crate::draft::{Hashed, Place};
use crate::{Question, trace::*, writes::*};
use crate::{prefetch, prefetch_bytes, queue::Queued, race::Race, receipt::Ended, storage::*};
use bytes::Bytes;
use kestrel_exchange::{Arrival, Exchange};
use kestrel_types::*;
use std::time::Duration;

/// How many calls lie between the stages in which settling loads what it will need.
const STAGE: usize = 4;
/// How far ahead of settling calls should be listed.
pub(crate) const CALLS_AHEAD: usize = 3 * STAGE;
/// The items of one call that are loaded ahead.
const ITEMS_AHEAD_MAX: usize = 48;
/// The longest value that is copied from the boundary for a script that will read it.
const LOADED_BYTES_MAX: usize = 1_024;
/// Room for what a parked call writes: new keys, writes, and their bytes, and for its receipt.
const PARKED_KEYS: usize = 2;
const PARKED_WRITES: usize = 6;
const PARKED_BYTES: usize = 1_024;
const PARKED_RECEIPT_BYTES: usize = 160;

/// An amount that does not make its item twice as large by its alignment.
#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
pub(crate) struct Amount(pub Atoms);

/// A [`Stop`] with its key's place, or else a hint.
#[derive(Clone, Copy)]
pub(crate) enum Item {
    Get {
        place: Place,
        expected: Expected,
        late: Option<bool>,
    },
    Set {
        program: AccountId,
        place: Place,
        value: Value,
    },
    /// Its amounts are `count` of the agenda's from `first` on. `old` is the value at the boundary.
    Add {
        program: AccountId,
        place: Place,
        first: u32,
        count: u8,
        prunes: bool,
        old: Value,
    },
    CashUnmoved(AccountId),
    Untouched(AccountId),
    Open {
        account: AccountId,
        program: AccountId,
        ends: Option<u32>,
    },
    Take {
        program: AccountId,
        account: AccountId,
        amount: Amount,
    },
    Pay {
        program: AccountId,
        account: AccountId,
        amount: Amount,
    },
    RequireMargin {
        account: AccountId,
        free: Amount,
    },
    /// A parked run is likely to search for this key.
    WillSearch {
        place: Place,
        hash: u32,
        old: Value,
    },
    /// It is likely to place this order.
    WillPlace(Arrival),
    /// It will use this memory.
    WillUse {
        address: usize,
        bytes: u32,
    },
}

/// What a read must find, for its plan to hold.
#[derive(Clone, Copy)]
pub(crate) enum Expected {
    Unwritten,
    /// What an earlier item writes.
    Written(Value),
    /// The value with this number among the agenda's `others`, which no listed call is about to leave.
    Other(u32),
}

/// What follows a call's stops.
#[derive(Clone, Copy)]
pub(crate) enum Rest {
    Unplanned,
    /// It goes on from the [`Standing`] in its trace.
    InTrace,
    /// So does it, unless it loses the race with this number among the agenda's.
    Race(u32),
    Ended(Ended),
}

/// One call.
#[derive(Clone, Copy)]
pub(crate) struct Listed {
    pub id: CallId,
    pub sender: AccountId,
    gas_limit: u32,
    planned_gas: u32,
    planning_ns: u32,
    /// Among the items: its stops begin at the first, its hints at the second, and the third is its end.
    bounds: [u32; 3],
    /// Whether any stop reaches the books.
    pub acts: bool,
    pub rest: Rest,
}

impl Listed {
    pub fn gas_limit(&self) -> Gas {
        Gas(self.gas_limit.into())
    }

    pub fn planned_gas(&self) -> Gas {
        Gas(self.planned_gas.into())
    }

    pub fn planning(&self) -> Duration {
        Duration::from_nanos(self.planning_ns.into())
    }

    pub fn stops(&self) -> std::ops::Range<usize> {
        self.bounds[0] as usize..self.bounds[1] as usize
    }
}

/// The first calls of a block, with no gap.
#[derive(Default)]
pub(crate) struct Agenda {
    pub calls: Vec<Listed>,
    pub items: Vec<Item>,
    pub races: Vec<Race>,
    /// Whether the last of those to settle needed its trace, so that the next probably will.
    pub races_need_traces: bool,
    pub amounts: Vec<i128>,
    pub others: Vec<Option<Bytes>>,
    /// Nothing is written to it before settling. The receipts of calls that end then follow the planned ones.
    pub writes: Writes,
    pub receipts: Vec<u8>,
    /// The output and events in the planned ones.
    pub receipt_bytes: usize,
    /// By place, what the listed calls leave there if they go as planned.
    last_set: Vec<Option<Value>>,
    /// How many of them are parked, and how many writes they have planned.
    parked: usize,
    planned_writes: usize,
}

impl Agenda {
    /// Lists the next call, whose planning `took` so long.
    pub fn list(&mut self, queued: &Queued, (trace, took): &(Trace, Duration), boundary: &Storage) {
        let (start, mut replaced) = (self.items.len(), Vec::new());
        let reverts = matches!(trace.standing, Some(Standing::Ended(it, _)) if !it.committed);
        for stop in &trace.stops {
            let item = self.item(stop, boundary);
            if let Item::Set { place, value, .. } = item {
                let old = self.last_set(place).replace(value);
                replaced.extend(reverts.then_some((place, old)));
            }
            self.planned_writes += usize::from(matches!(item, Item::Set { .. } | Item::Add { .. }));
            self.items.push(item);
        }
        replaced.into_iter().rev().for_each(|(place, old)| *self.last_set(place) = old);
        let acts = self.items[start..].iter().any(|item| item.account().is_some());
        let stops_end = self.items.len();
        let rest = match &trace.standing {
            None => Rest::Unplanned,
            Some(Standing::Ended(ended, bytes)) => Rest::Ended(Ended {
                receipt: ended.receipt.copy(bytes, &mut self.receipts),
                ..*ended
            }),
            Some(_) if let Some((race, bytes)) = trace.race.as_deref() => {
                self.hint_at(queued, trace, boundary);
                self.races.push(race.copy(bytes, &mut self.receipts));
                Rest::Race(self.races.len() as u32 - 1)
            }
            Some(Standing::Parked(..) | Standing::Prepared(..)) => {
                self.hint_at(queued, trace, boundary);
                Rest::InTrace
            }
        };
        self.receipt_bytes += trace.receipt_bytes();
        self.calls.push(Listed {
            id: queued.id,
            sender: queued.sender,
            gas_limit: queued.call.gas_limit.0 as u32,
            planned_gas: trace.gas().0 as u32,
            planning_ns: took.as_nanos().try_into().unwrap_or(u32::MAX),
            bounds: [start, stops_end, self.items.len()].map(|it| it as u32),
            acts,
            rest,
        });
    }

    fn last_set(&mut self, place: Place) -> &mut Option<Value> {
        self.last_set.resize(self.last_set.len().max(place.index() + 1), None);
        &mut self.last_set[place.index()]
    }

    fn item(&mut self, stop: &Stop, boundary: &Storage) -> Item {
        match *stop {
            Stop::Get { ref key, ref value, late } => {
                let place = self.writes.place(key);
                Item::Get { place, expected: self.expect(place, value), late }
            }
            Stop::Set { ref key, ref value } => {
                let place = self.writes.place(key);
                self.writes.look_up(place, boundary, 0);
                let value = self.writes.keep(place, value.as_deref());
                Item::Set { program: key.program, place, value }
            }
            Stop::Add { ref key, ref amounts, prunes } => {
                let (program, place) = (key.program, self.writes.place(key));
                let old = self.writes.look_up(place, boundary, size_of_val(&amounts[..]));
                let (first, count) = (self.amounts.len() as u32, amounts.len() as u8);
                self.amounts.extend_from_slice(amounts);
                Item::Add { program, place, first, count, prunes, old }
            }
            Stop::CashUnmoved(program) => Item::CashUnmoved(program),
            Stop::Untouched(account) => Item::Untouched(account),
            Stop::Open { account, program, ends } => {
                Item::Open { account, program, ends: ends.map(|gas| gas.0 as u32) }
            }
            Stop::Take { program, from, amount } => {
                Item::Take { program, account: from, amount: Amount(amount) }
            }
            Stop::Pay { program, to, amount } => {
                Item::Pay { program, account: to, amount: Amount(amount) }
            }
            Stop::RequireMargin { account, free } => {
                Item::RequireMargin { account, free: Amount(free) }
            }
        }
    }

    fn expect(&mut self, place: Place, assumed: &Assumed) -> Expected {
        let Assumed::Written(bytes) = assumed else { return Expected::Unwritten };
        let last_set = *self.last_set(place);
        match last_set {
            Some(value) if self.writes.bytes(value) == bytes.as_deref() => Expected::Written(value),
            _ => {
                self.others.push(bytes.clone());
                Expected::Other(self.others.len() as u32 - 1)
            }
        }
    }

    fn hint_at(&mut self, queued: &Queued, trace: &Trace, boundary: &Storage) {
        self.parked += 1;
        for (key, reads) in &trace.keys_ahead {
            let place = self.writes.place(key);
            let old =
                self.writes.look_up(place, boundary, if *reads { LOADED_BYTES_MAX } else { 0 });
            self.items.push(Item::WillSearch { place, hash: key.hashed(), old });
        }
        self.items.extend(trace.order_ahead.map(Item::WillPlace));
        let own = [kestrel_vm::addresses(&trace.standing), kestrel_vm::addresses(queued)];
        let ranges = own.iter().chain(&trace.working_set).filter(|range| !range.is_empty());
        self.items.extend(
            ranges.map(|range| Item::WillUse { address: range.start, bytes: range.len() as u32 }),
        );
    }

    /// Drops the plan of a call that a trial has given up. One that had none may yet get one.
    pub fn forget_plan(&mut self, index: usize) {
        let listed = &mut self.calls[index];
        match listed.rest {
            Rest::Unplanned => self.calls.truncate(index),
            _ => {
                *listed =
                    Listed { bounds: [0; 3], planning_ns: 0, rest: Rest::Unplanned, ..*listed }
            }
        }
    }

    /// What an item's host call was about.
    pub fn question(&self, item: usize) -> Question {
        let key = |place| self.writes.draft.key(place);
        match self.items[item] {
            Item::Get { place, .. } => Question::Key(key(place).program, key(place).bytes().into()),
            Item::Add { program, place, .. } => {
                Question::Counter(program, key(place).bytes().into())
            }
            Item::CashUnmoved(_) => Question::Cash,
            Item::Untouched(_) | Item::Open { .. } => Question::Account,
            _ => Question::Margin,
        }
    }

    /// Makes room for what settling will add, since growing by copying would use up the window.
    pub fn reserve(&mut self) {
        let Self { parked, planned_writes, .. } = *self;
        let bytes = size_of_val(&self.amounts[..]) + PARKED_BYTES * parked;
        self.writes.reserve(PARKED_KEYS * parked, planned_writes + PARKED_WRITES * parked, bytes);
        self.receipts.reserve(PARKED_RECEIPT_BYTES * parked);
    }

    /// Starts to load what the calls after this one will need. Other cores wrote it, up to a second
    /// ago. Each stage reads what the one before it loaded. Gives a call whose trace is needed soon.
    #[inline]
    pub fn prefetch_after(&self, index: usize, exchange: &mut Exchange) -> Option<usize> {
        exchange.expect_fills();
        let needs_trace = |listed: &Listed| match listed.rest {
            Rest::InTrace => true,
            Rest::Race(_) => self.races_need_traces,
            Rest::Unplanned | Rest::Ended(_) => false,
        };
        let items = |listed: &Listed| {
            let end = listed.bounds[if needs_trace(listed) { 2 } else { 1 }];
            let items = &self.items[listed.bounds[0] as usize..end as usize];
            &items[items.len().saturating_sub(ITEMS_AHEAD_MAX)..]
        };
        self.calls.get(index + 3 * STAGE).into_iter().for_each(prefetch);
        self.calls.get(index + 2 * STAGE).map(items).into_iter().for_each(prefetch);
        if let Rest::Race(race) = self.calls[index].rest {
            self.prefetch_races_after(race as usize, exchange);
        }
        let (soon, writes) = (self.calls.get(index + STAGE)?, &self.writes);
        for item in items(soon) {
            match *item {
                Item::Get { place, .. } | Item::Set { place, .. } => prefetch(&writes.draft[place]),
                Item::Add { place, first, count, old, .. } => {
                    prefetch(&writes.draft[place]);
                    prefetch(&self.amounts[first as usize..][..count.into()]);
                    writes.prefetch(old);
                }
                Item::WillSearch { place, hash, old } => {
                    writes.draft.prefetch_search(hash, place);
                    writes.prefetch(old);
                }
                Item::WillPlace(order) => exchange.expect_taker(&order),
                Item::WillUse { address, bytes } => {
                    prefetch_bytes(address, bytes as usize);
                }
                _ => item.account().into_iter().for_each(|it| exchange.prefetch_account(it)),
            }
        }
        needs_trace(soon).then(|| {
            exchange.prefetch_account(soon.sender);
            index + STAGE
        })
    }

    fn prefetch_races_after(&self, race: usize, exchange: &Exchange) {
        let later = |stages: usize| self.races.get(race + 2 * stages);
        later(4).into_iter().for_each(prefetch);
        for step in 0..3 {
            later(3 - step).inspect(|it| exchange.expect_liquidation(it.holder, it.market, step));
        }
    }
}

impl Item {
    /// The account whose margin it moves or checks.
    fn account(&self) -> Option<AccountId> {
        match *self {
            Self::Take { account, .. }
            | Self::Pay { account, .. }
            | Self::RequireMargin { account, .. } => Some(account),
            _ => None,
        }
    }
}
