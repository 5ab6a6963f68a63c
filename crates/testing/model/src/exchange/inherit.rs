//! The fast lane's records as earlier rules left them, and what an activation does to them.

use super::{dooms::Doom, margin::Stake, *};
use crate::inherit::Reader;

impl Exchange {
    /// Takes the next record, in key order.
    pub fn inherit(&mut self, table: u8, key: &mut Reader, value: &mut Reader) {
        match table {
            0x10 => self.inherit_venue(key.next_if_any(), value),
            0x11 if key.0[0] == 0xff => {
                key.next::<u8>();
                let market = self.market_mut(key.market());
                (market.shown, market.doubted_since) = value.versioned();
            }
            0x11 => {
                assert_eq!(usize::from(key.market().0), self.markets.len());
                self.markets.push(inherit_market(value));
            }
            0x12 => {
                let who: AccountId = key.key();
                self.generation = who.0 >> 25;
                assert_eq!(who, self.open_account());
                let account = self.account_mut(who);
                (account.wallet.collateral, account.dead_man) = value.next();
            }
            0x13 => self.inherit_stake((key.key(), key.market()), value),
            0x14 => self.inherit_note(key, value),
            0x15 => self.inherit_order(key, value),
            _ => panic!("no release had table {table:#x}"),
        }
    }

    fn inherit_venue(&mut self, part: u8, value: &mut Reader) {
        match part {
            0 => {
                assert_eq!(value.next::<u8>(), 1, "the version");
                (self.now, self.last_order, self.net_deposits) = value.next();
                (self.fund.untold, self.fees, self.funding_pool, self.limits) = value.next();
                let _liquidation_cursor: AccountId = value.next();
                (self.furthest_time, self.funding_is_prepaid) = value.next_if_any();
                self.round = ledger::Round::inherited(value.next_if_any());
            }
            b'f' => self.tiers = value.versioned(),
            b'g' => self.guards = value.next(),
            b'i' => {
                let fund = &mut self.fund;
                (fund.account, fund.old_debt, fund.held, fund.is_behind) = value.next();
                fund.is_due = fund.is_behind;
            }
            b'p' => (self.program_time, self.review_cursor) = value.next(),
            b't' => {
                (self.next_to_trigger, self.next_doomed, _) = value.next::<(_, _, u32)>();
                self.next_unfinished = value.next_if_any();
            }
            // Levies are final.
            b'u' => _ = value.rest(),
            // What is withheld in all, and a figure for alarms.
            b'w' => _ = value.rest(),
            _ => panic!("no release had part {part:#x}"),
        }
    }

    fn inherit_stake(&mut self, (who, market): (AccountId, MarketId), value: &mut Reader) {
        let (lots, leverage, is_isolated) = value.next::<(i64, u16, bool)>();
        let (cost, funding_index, collateral) = value.next();
        let (totals_counting, _) = value.next_if_any::<(u8, bool)>();
        *self.account_mut(who).wallet.stake_mut(market) = Stake {
            lots: lots.into(),
            cost,
            funding_index,
            open: [0; 2],
            leverage: (leverage > 0).then_some(leverage),
            isolated: is_isolated.then_some(collateral),
            funded: [0; 3],
            borrowed: 0,
            absorbed: 0,
        };
        self.inherited.totals_counting.insert((who, market), totals_counting);
    }

    fn inherit_note(&mut self, key: &mut Reader, value: &mut Reader) {
        // A cancel-all's key goes straight on with its account, whose first byte is 0.
        let kind = if key.0[0] == 0 { 0 } else { key.next::<u8>() };
        if let 0xfd | 0xfe = kind {
            self.inherited.stages.insert((OrderId(u64::from_be_bytes(key.next())), kind));
            key.rest();
            return value.versioned();
        }
        let who = key.key();
        if kind == 0xff {
            return self.account_mut(who).meter = Some(loss_limit::Meter::inherited(value.next()));
        }
        let stake @ (_, market) = (who, key.market());
        match kind {
            0 | 1 => self.inherit_doom(stake, value),
            b'a' => self.account_mut(who).wallet.stake_mut(market).absorbed = value.next(),
            b'b' => self.account_mut(who).wallet.stake_mut(market).borrowed = value.next(),
            b'c' => {
                let account = self.account_mut(who);
                (account.status, account.ceilings, account.master) = value.versioned();
            }
            b'j' => {
                let account = self.account_mut(who);
                (account.own_limits, account.family_limits) = value.versioned();
            }
            b'd' => _ = self.discredited.insert(stake, value.next()),
            b'e' => {
                _ = self.inherited.exit_dooms.insert(stake, (value.next(), value.next_if_any()))
            }
            b'g' => _ = self.inherited.missed_marks.insert(market, value.versioned()),
            b'f' => {
                let counting = self.inherited.totals_counting.get(&stake).copied().unwrap_or(0);
                let mut funded: [i128; 3] = value.next();
                funded[1 + usize::from(counting)..].fill(0);
                self.account_mut(who).wallet.stake_mut(market).funded = funded;
            }
            b'k' => {
                let all = value.versioned::<Vec<(Bracket, u64)>>();
                for ((bracket, _), marks) in all.iter().zip(value.next_if_any::<Vec<u64>>()) {
                    self.inherited
                        .opened_after
                        .extend(bracket.exits().map(|it| ((who, it), marks)));
                }
                let all = all.into_iter();
                self.brackets.insert(stake, all.map(|(it, open)| (it, open.into())).collect());
            }
            b'l' => _ = value.rest(),
            b'm' => self.account_mut(who).limits = value.next(),
            b'n' if who == AccountId::VENUE => _ = value.rest(),
            b'n' => _ = self.fund.late.insert(who, debt::Late::inherited(value.next())),
            b'o' => {
                let debts = &mut self.withdrawals.debts;
                let to_others = debts.with_sureties().get(&who).copied().unwrap_or(0);
                debts.owe_venue(who, value.next::<i128>() - to_others);
            }
            b'q' => _ = self.fired_by.insert(who, value.versioned()),
            b'r' => _ = self.resumed_by.insert(who, value.versioned()),
            b'y' => self.market_mut(market).rate_left_over = value.next::<i64>().into(),
            b't' => self.account_mut(who).tier = value.versioned(),
            b'u' => {
                let (withdrawn, used, away) = value.versioned();
                if (withdrawn, used) != (0, (0, 0)) {
                    self.fund.withdrawn.insert(who, (withdrawn, debt::Late::inherited(used)));
                }
                self.fund.away.extend((away > 0).then_some((who, away)));
            }
            b'v' => self.fund.reckoning = Some(reckoning::Reckoning::inherited(value.versioned())),
            b'w' => _ = self.fund.withheld.insert(who, value.next()),
            b'p' => {
                let scope = (market.0 != u16::MAX).then_some(market);
                self.account_mut(who).guards.insert(scope, making::Guard::inherited(value));
            }
            _ => panic!("no release had notes of kind {kind:#x}"),
        }
    }

    fn inherit_doom(&mut self, stake: (AccountId, MarketId), value: &mut Reader) {
        let all: Cut = value.next();
        let (resting, _, OrderId(looked), looks_again) =
            value.next_if_any::<(RestingCuts, [i64; 2], _, bool)>();
        let last = resting.as_flattened().iter().flatten().map(|cut| cut.0).fold(all.0, Ord::max);
        self.to_look_at.insert(stake, OrderId(looked + u64::from(looked > 0))..=last);
        self.to_look_at_again.extend(looks_again.then_some(stake));
        self.inherited.dooms.insert(stake, (all, resting));
    }

    fn inherit_order(&mut self, key: &mut Reader, value: &mut Reader) {
        use TimeInForce::*;
        let (id, (owner, client_id)) = (OrderId(u64::from_be_bytes(key.next())), key.next());
        let (market, side, flags, price, lots) = value.next::<(_, Side, u8, _, _)>();
        let tif = [GoodTillCancel, ImmediateOrCancel, PostOnly, FillOrKill][usize::from(flags & 3)];
        let reduce_only = flags & 4 != 0;
        let _first_id = (flags & 32 != 0).then(|| value.next::<OrderId>());
        let filled = if flags & 128 != 0 { value.next() } else { Lots::ZERO };
        let extras: OrderExtras = value.next_if_any();
        let order = Order { client_id, market, side, price, lots, tif, reduce_only };
        let Inherited { dooms, exit_dooms, stages, .. } = &self.inherited;
        let [is_asleep, is_due] = [0xfd, 0xfe].map(|kind| stages.contains(&(id, kind)));
        let (doom, covers) = (dooms.get(&(owner, market)), |cut: &Cut| id <= cut.0);
        let all = doom.map(|it| it.0).filter(covers);
        let like_it = doom.and_then(|it| it.1[side as usize][usize::from(reduce_only)]);
        let like_it = like_it.filter(|cut| covers(cut) && extras.trigger.is_none());
        let reason = like_it.or(all).map(|cut| cut.1);
        let ended =
            exit_dooms.get(&(owner, market)).filter(|it| !it.1[side as usize].contains(&id));
        let ended = ended.map(|it| it.0[side as usize]);
        let left_over = ended.filter(|last| reduce_only && id <= *last);
        let doom = Doom { reason, is_by_cancel_all: all.is_some(), is_new: false, left_over };
        self.insert(Live {
            is_asleep,
            owner,
            id,
            filled,
            is_due,
            order,
            extras,
            doom,
            holding: Default::default(),
        });
    }

    /// Puts the newest rules in force after `earlier` ones, once every record is in.
    pub fn activate(&mut self, earlier: Rules) {
        let Inherited { missed_marks, opened_after, .. } = std::mem::take(&mut self.inherited);
        for (market, row) in missed_marks {
            self.inherit_missed_marks(market, row, &opened_after);
        }
        if earlier < Rules(7) {
            self.inherit_shares();
        }
        if earlier < Rules(4) {
            self.adopt_default_limits();
            self.fund.old_debt = (-self.fund.untold).max(0);
        }
        for id in self.market_ids() {
            self.market_mut(id).published = [Side::Buy, Side::Sell].map(|it| self.levels(id, it));
        }
        self.round.marks = self.markets.iter().map(|market| market.mark).collect();
        if earlier < Rules(3) {
            self.round.opens_day = self.accounts.len() > 1 || !self.markets.is_empty();
            self.doom_exits_of_no_position();
        }
    }

    /// Those that came after an order that may yet open their position stay.
    fn doom_exits_of_no_position(&mut self) {
        let orders: Vec<Live> = self.all_orders().copied().collect();
        for live @ Live { owner, order: exit, .. } in &orders {
            let is_its_entry = |it: &Live| {
                (it.owner, it.order.market, it.order.side.opposite())
                    == (*owner, exit.market, exit.side)
                    && !it.order.reduce_only
                    && it.id < live.id
            };
            if exit.reduce_only
                && self.stake(*owner, exit.market).closable(exit.side) == 0
                && !orders.iter().any(is_its_entry)
            {
                self.leave_over(*live, OrderId(self.last_order));
            }
        }
    }
}

/// The last order that is doomed among some, and why.
type Cut = (OrderId, RemoveReason);
/// By side, the last exit that is doomed, and those before it that stay.
type ExitDoom = ([OrderId; 2], [Vec<OrderId>; 2]);
/// Those of a stake's resting orders, by side and by whether they are reduce-only.
type RestingCuts = [[Option<Cut>; 2]; 2];

/// What records say of those that come after them.
#[derive(Clone, Debug, Default)]
pub struct Inherited {
    /// How many of a stake's funding totals, after that of all time, are of its present position.
    totals_counting: BTreeMap<(AccountId, MarketId), u8>,
    /// What a cancel-all covers, and what has been doomed since.
    dooms: BTreeMap<(AccountId, MarketId), (Cut, RestingCuts)>,
    /// The last doomed exit of an ended position, by side.
    exit_dooms: BTreeMap<(AccountId, MarketId), ExitDoom>,
    /// The orders that are asleep or due, with that kind of note.
    stages: std::collections::BTreeSet<(OrderId, u8)>,
    missed_marks: BTreeMap<MarketId, triggers::MissedMarks>,
    /// For a bracket's exit, how many marks its market had missed when it last had nothing to close.
    opened_after: BTreeMap<(AccountId, ClientOrderId), u64>,
}

fn inherit_market(value: &mut Reader) -> Market {
    let (spec, status, mark, mark_time, funding_index) = value.next::<(_, _, Ticks, _, _)>();
    let (funding_rate, sum, count) = value.next::<(Ppm, i64, i64)>();
    let (last_trade, last_delta) = value.next();
    let (oracle, funding_is_due) = trust::Oracle::inherited(value);
    let left = oracle.left.0.iter().copied();
    let furthest = left.max_by_key(|it| (it.0.abs_diff(mark.0), !it.0)).unwrap_or(mark);
    let mut market = Market {
        spec,
        status,
        mark,
        mark_time,
        oracle,
        funding_is_due,
        holds_takers: false,
        shown: [None; 2],
        doubted_since: None,
        acted_on: None,
        passed: Vec::new(),
        queues: Default::default(),
        funding_index,
        cleared: 0,
        last_fresh: if status == MarketStatus::Halted { furthest } else { mark },
        position_cap: None,
        funding_rate: funding_rate.0.into(),
        samples: samples(sum, count),
        last_funding: Default::default(),
        rate_left_over: 0,
        funding_fell_due: Millis(0),
        held: 0,
        premium: None,
        last_trade,
        last_delta,
        published: Default::default(),
    };
    market.cleared = market.long_worth();
    // Rules 4 were the first to keep these.
    if !value.0.is_empty() {
        (market.last_fresh, market.held, market.cleared) = value.next();
        market.position_cap = Some(value.next()).filter(|cap| *cap != i128::MAX);
        (market.holds_takers, _) = value.next::<(_, OrderId)>();
        let (paid, sum, count) = value.next();
        (market.last_funding, market.funding_fell_due) =
            ((paid, samples(sum, count)), value.next());
    }
    market
}

/// Only their sum and count matter.
fn samples(sum: i64, count: i64) -> Vec<i128> {
    (0..count).map(|at| if at == 0 { sum.into() } else { 0 }).collect()
}
