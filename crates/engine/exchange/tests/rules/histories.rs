//! Random histories with crashes and extreme values. A live exchange, one that follows its records,
//! and one that is reloaded at every boundary hold different caches, and must agree in everything.

use crate::desk::*;
use kestrel_exchange::{Exchange, Output, View};
use kestrel_types::record::{ChangeSink, Records};
use kestrel_types::*;
use kestrel_workers::Workers;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const MARKETS: u16 = 3;

#[derive(Default)]
pub struct Store {
    pub records: BTreeMap<Vec<u8>, Vec<u8>>,
    changed: Records,
}

impl ChangeSink for Store {
    fn change(&mut self, key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>) {
        let stored = match new {
            Some(new) => self.records.insert(key.into(), new.into()),
            None => self.records.remove(key),
        };
        assert!(stored.as_deref() == old && old != new);
        self.changed.push(key, new);
    }
}

pub fn dump(exchange: &Exchange) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut records = Vec::new();
    exchange.dump(&mut |key, value| records.push((key.into(), value.into())));
    records
}

pub struct Dice(pub ChaCha8Rng);

impl Dice {
    pub fn below(&mut self, end: u32) -> u32 {
        self.0.random_range(0..end)
    }

    pub fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        *from.choose(&mut self.0).unwrap()
    }

    fn account(&mut self, exchange: &Exchange) -> AccountId {
        // The fund has no keys, and runs no program.
        let id = AccountId(self.below(exchange.account_count() + 1));
        if exchange.fund().account == Some(id) { AccountId(1) } else { id }
    }

    fn market(&mut self, exchange: &Exchange) -> (MarketId, Ticks) {
        let market = exchange.market(MarketId(self.below(MARKETS.into()) as u16)).unwrap();
        let price = match self.below(200) {
            0 => self.pick(&[0, 1, u32::MAX]),
            1..20 => market.mark.0 / 2 + self.below(market.mark.0).min(u32::MAX / 2),
            _ => market.mark.0.saturating_add(self.below(21)).saturating_sub(10),
        };
        (market.id, Ticks(price))
    }

    fn order(&mut self, exchange: &Exchange) -> Op {
        let (market, price) = self.market(exchange);
        let lots = if self.below(100) == 0 {
            self.pick(&[0, (1 << 36) - 1, u64::MAX])
        } else {
            1 + u64::from(self.below(30))
        };
        let id = self.below(12);
        let kind = self.pick(&[
            "",
            "",
            "",
            "",
            "ioc",
            "fok",
            "post",
            "reduce",
            "tag=1",
            "stop=1000",
            "profit=1000",
        ]);
        op(&match self.below(40) {
            0 => "cancel-all".into(),
            1..8 => format!("cancel #{id} {kind}"),
            8..14 => format!("replace {lots}@{price} #{id}"),
            _ => format!("{} {lots}@{price} m{market} #{id} {kind}", self.pick(&["buy", "sell"])),
        })
    }

    fn op(&mut self, exchange: &Exchange) -> Op {
        let (market, price) = self.market(exchange);
        let amount = Atoms(self.pick(&[1, 50, 500, 2_000, 2_000, -50, 0, i128::MIN, i128::MAX]));
        let mode = self.pick(&[MarginMode::Cross, MarginMode::Cross, MarginMode::Isolated]);
        let status = self.pick(&[
            MarketStatus::Open,
            MarketStatus::Open,
            MarketStatus::Open,
            MarketStatus::Halted,
        ]);
        let terms = MarketTerms { leverage_max: self.pick(&[5, 20, 33]), ..MarketTerms::default() };
        let admin = |admin: Admin| Op::Admin(admin.into());
        match self.below(200) {
            0..14 => Op::SetPrices(vec![(market, price)]),
            14..17 => Op::SetLeverage { market, leverage: self.below(22) as u16, mode },
            17..23 => Op::AdjustIsolated { market, amount: amount.into() },
            23..26 => Op::Withdraw(amount.into()),
            26..36 => admin(Admin::Deposit { account: self.account(exchange), amount }),
            36 => Op::SetDeadMan { at: Some(exchange.time() + Millis(self.below(900).into())) },
            37 => admin(Admin::SetStatus { market, status }),
            38 => admin(Admin::SetTerms { market, terms }),
            39 if self.below(20) == 0 => admin(Admin::SettleMarket { market, price }),
            _ => self.order(exchange),
        }
    }

    /// Some actions, with nested savepoints that are rolled back and must leave no trace.
    fn call(&mut self, exchange: &mut Exchange, depth: u32, out: &mut Output) {
        for _ in 0..self.below(12) {
            let (account, other) = (self.account(exchange), self.account(exchange));
            let (why, work) = (TransferReason::Program(other), self.below(8).into());
            match self.below(20) {
                0 if depth > 0 => _ = exchange.open_account(),
                1 if exchange.account(other).is_ok()
                    && exchange.debit(account, Atoms(90), why, out).is_ok() =>
                {
                    exchange.credit(other, Atoms(90), why, out).unwrap();
                }
                2..8 => _ = exchange.liquidate(account, other, self.market(exchange).0, work, out),
                8 if depth < 2 => {
                    let (before, savepoint) = (dump(exchange), exchange.savepoint());
                    self.call(exchange, depth + 1, &mut Output::default());
                    exchange.rollback(savepoint);
                    assert_eq!(dump(exchange), before);
                }
                _ => _ = exchange.act(account, &self.order(exchange), work, out),
            }
        }
    }
}

/// Plays the blocks and calls of one boundary.
fn play(exchange: &mut Exchange, dice: &mut Dice) -> Output {
    let mut out = Output::default();
    for _ in 0..3 {
        for _ in 0..dice.below(60) {
            let (account, op) = (dice.account(exchange), dice.op(exchange));
            exchange
                .look_ahead(&mut kestrel_exchange::Foresight::from_iter([(account, &op)]).start());
            exchange.apply(account, &op, &mut out);
        }
        exchange.close_block(exchange.time() + Millis(dice.below(400).into()), &mut out);
        let failing =
            |id| exchange.account(AccountId(id)).is_ok_and(|account| account.equity < Atoms::ZERO);
        let is_trader = |id| exchange.fund().account != Some(AccountId(id));
        let failing =
            (0..exchange.account_count()).filter(|&id| is_trader(id) && failing(id)).count();
        assert!(failing <= exchange.venue().liquidations_pending as usize);
    }
    let (view, start) = (exchange.view(), exchange.savepoint());
    (0..4).for_each(|_| dice.call(exchange, 0, &mut out));
    for id in (0..exchange.account_count()).map(AccountId) {
        let effects = exchange.effects_since(start).iter().filter(|effect| effect.0 == id);
        assert_eq!(
            Ok(as_read(&view, view.account(id, effects.map(|effect| &effect.1)))),
            exchange.account(id)
        );
    }
    exchange.publish_books(&mut out);
    out
}

fn as_read(view: &View, mut account: AccountInfo) -> AccountInfo {
    view.allow_for_doubt(&mut account, Rules::NEWEST);
    account
}

pub fn check_view(view: &View, exchange: &Exchange) {
    let accounts = (0..exchange.account_count()).map(AccountId);
    let accounts: Vec<_> = accounts.map(|id| exchange.account(id).unwrap()).collect();
    assert!(accounts.iter().all(|account| as_read(view, view.account(account.id, [])) == *account));
    for market in exchange.markets() {
        assert_eq!(view.market(market.id), Some(&market));
        assert_eq!(view.book(market.id), Some(&exchange.book(market.id, 32).unwrap()));
        let stakes = accounts.iter().flat_map(|account| &account.positions);
        let net: NetLots =
            stakes.filter(|stake| stake.market == market.id).map(|stake| stake.lots).sum();
        assert_eq!(net, NetLots::ZERO);
    }
    assert_eq!(exchange.money().held(), exchange.money().net_deposits);
}

fn history(seed: u64, fills: &mut [u32; 7]) {
    let mut desk = Desk::new(
        MarketTerms::default(),
        &[1_000; MARKETS as usize],
        &[500, 2_000, 2_000, 9_000, 9_000, RICH, 10i128.pow(24)],
    );
    desk.admin(Admin::SetLimits(Limits { funding_interval: Millis(1_000), ..Limits::default() }));
    if seed % 2 == 1 {
        let guards = Guards { jump: Ppm(50_000), jump_wait: Millis(500), ..Guards::default() };
        desk.admin(Admin::SetGuards(Guards { funding_depth: Atoms(5_000), ..guards }));
    }
    // A boundary comes only after a close.
    desk.close(0);
    let (mut live, mut follower) = (desk.exchange, Exchange::new(Millis(0)));
    let (mut store, mut views) = (Store::default(), [View::default(), View::default()]);
    for boundary in 0..25 {
        let changes = live.take_changes();
        changes.net(&mut store);
        follower.apply_records(std::mem::take(&mut store.changed).iter()).unwrap();
        views[0].advance(&changes);
        views[1].advance(&follower.take_changes());
        views.iter().for_each(|view| check_view(view, &live));
        let stored: Vec<_> = store.records.clone().into_iter().collect();
        assert!(dump(&live) == stored && dump(&follower) == stored);

        let mut reloaded = Exchange::new(Millis(0));
        reloaded
            .load_records(stored.iter().map(|(key, value)| (&key[..], Some(&value[..]))))
            .unwrap();
        let dice = || Dice(ChaCha8Rng::seed_from_u64(seed << 8 | boundary));
        let out = play(&mut live, &mut dice());
        assert_eq!(play(&mut reloaded, &mut dice()), out);
        assert_eq!(dump(&reloaded), dump(&live));
        if boundary == 24 {
            assert_eq!(play(&mut follower, &mut dice()), out);
        }
        for (_, event) in &out.events {
            if let Event::Filled(fill) = event {
                fills[fill.kind as usize] += 1;
            }
        }
    }
}

#[test]
fn undoing_records_and_views_agree_with_execution() {
    let mut fills = [0; 7];
    for seed in 0..200 {
        println!("seed {seed}");
        history(seed, &mut fills);
    }
    assert!(fills.iter().all(|&count| count > 50), "every kind of fill happened: {fills:?}");
}

#[test]
fn a_damaged_record_is_an_error() {
    let mut desk = Desk::new(FREE, &[100], &[RICH; 2]);
    desk.script("1 buy 2@100 tag=1\n 2 sell 1@100");
    let records = dump(&desk.exchange);
    for cut in 0..records.len() {
        let damaged = records.iter().enumerate().map(|(at, (key, value))| {
            (&key[..], Some(&value[..value.len() - usize::from(at == cut)]))
        });
        assert!(Exchange::new(Millis(0)).load_records(damaged).is_err(), "record {cut}");
    }
}

#[test]
fn a_checkpoint_large_enough_for_threads_loads_with_its_queues_in_order() {
    let mut desk = Desk::new(FREE, &[100; 2], &[RICH; 4]);
    let order =
        |id: u32| format!("sell {}@{} m{} #{id} tag={id}", 1 + id % 3, 101 + id % 5, id % 2);
    desk.bulk((0..9_000).map(|id| (1 + id % 7 % 3, order(id))));
    desk.close(100);
    let mut copy = Desk::new(FREE, &[], &[]);
    for piece in dump(&desk.exchange).chunks(4_000) {
        let records = piece.iter().map(|(key, value)| (&key[..], Some(&value[..])));
        copy.exchange.load_records(records).unwrap();
    }
    for (account, text) in
        [(1, "cancel tag=7"), (4, "buy 1500@102"), (2, "cancel-all"), (4, "buy 999@105 m1")]
    {
        assert_eq!(copy.apply(account, op(text)), desk.apply(account, op(text)));
        assert_eq!(copy.account(account), desk.account(account));
    }
    assert_eq!((copy.close(100), &copy.out), (desk.close(100), &desk.out));
    assert_eq!(dump(&copy.exchange), dump(&desk.exchange));
}

#[test]
fn many_batches_of_orders_are_shared_out_and_give_one_state_on_any_workers() {
    const ORDERS: u32 = 280_000;
    let mut desk = Desk::new(FREE, &[100; 3], &[RICH; 20]);
    let mut store = Store::default();
    let owner = |id: u32| 1 + id % 19;
    let sell = |id: u32, price: u32| {
        let stop = if id.is_multiple_of(1_000) { "stop=50" } else { "" };
        (owner(id), format!("sell {}@{} m{} #{id} {stop}", 2 + id % 3, price + id % 50, id % 3))
    };
    desk.bulk((0..ORDERS).map(|id| sell(id, 101)));
    desk.close(100);
    desk.exchange.take_changes().net(&mut store);
    let checkpoint = std::mem::take(&mut store.changed);
    // Half of the names pass to new orders, which come a batch later than their namesakes' removals.
    desk.bulk((0..ORDERS).step_by(2).map(|id| (owner(id), format!("cancel #{id}"))));
    desk.bulk((0..ORDERS).step_by(2).map(|id| sell(id, 102)));
    desk.apply(20, op("buy 1001@110"));
    desk.close(100);
    desk.exchange.take_changes().net(&mut store);

    let tasks = Arc::new(AtomicUsize::new(0));
    let counter = tasks.clone();
    let counting = Workers::resting(Arc::new(move || _ = counter.fetch_add(1, Relaxed)));
    let pool = Workers::pool(4.try_into().unwrap(), || ()).unwrap();
    let mut copies = [counting, Workers::shuffled(1), pool].map(|workers| {
        let mut copy = Desk::new(FREE, &[], &[]);
        copy.exchange.set_workers(workers);
        copy.exchange.load_records(checkpoint.iter()).unwrap();
        copy.exchange.apply_records(store.changed.iter()).unwrap();
        copy.exchange.take_changes();
        copy
    });
    assert!(tasks.load(Relaxed) >= 2 * 4 * 32, "three batches take four rounds of 32 tasks");
    let trade = |desk: &mut Desk| {
        let answers = ["buy 9000@104", "buy 9000@103 m1"].map(|text| desk.apply(20, op(text)));
        desk.close(100);
        (answers, dump(&desk.exchange))
    };
    let traded = trade(&mut desk);
    assert!(copies.iter_mut().all(|copy| trade(copy) == traded));
}
