//! Nodes fail at random while traders on both protocols, an oracle and programs keep working.
//!
//! `KESTREL_CHAOS=SEED,SECONDS` picks another seed, or a longer run.

use crate::disks::copy_folder;
use crate::user::*;
use crate::venue::*;
use crate::wallet::HttpTrader;
use kestrel_check::Record;
use kestrel_examples::probe;
use kestrel_local::Options;
use kestrel_log::Witness;
use kestrel_net::NodeName;
use kestrel_types::node_wire::{Control, Fault};
use kestrel_types::*;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_while_nodes_fail_at_random() {
    let setting = std::env::var("KESTREL_CHAOS").unwrap_or("1,15".into());
    let (seed, seconds) = setting.split_once(',').expect("KESTREL_CHAOS is SEED,SECONDS");
    let mut random = ChaCha8Rng::seed_from_u64(seed.parse().unwrap());

    // Half of the traders are thinly funded, so that price moves liquidate them.
    let deposits = [RICH, Atoms(20_000_000)].repeat(4);
    let mut options = Options::new(env!("CARGO_BIN_EXE_kestrel")).allowing_faults();
    if random.random() {
        options
            .replica_args
            .extend(["--checkpoint-every=1", "--retain-entries=10"].map(Into::into));
    }
    let mut venue = Venue::open_with(&deposits, options).await;
    let program = venue.deploy_probe().await;
    let wallet = HttpTrader::for_user(&venue.traders[2], &venue).await;
    let end = Instant::now() + Duration::from_secs(seconds.parse().unwrap());
    let load = Load { random: ChaCha8Rng::from_rng(&mut random), mark: MARK, program };
    let users = [venue.operator.clone(), venue.oracle.clone()];
    let load = tokio::spawn(load.run(users, venue.traders.clone(), end));
    let (outcomes, ()) =
        tokio::join!(wallet.trade(ChaCha8Rng::from_rng(&mut random), end), async {
            while Instant::now() < end {
                strike(&mut venue, &mut random).await;
                disturb_recovery(&mut venue, &mut random).await;
                venue.heal().await;
            }
        });
    load.await.unwrap();
    wallet.check(outcomes, &venue).await;
    let coverage = venue.audit().await;
    println!("{coverage}");
    assert!(coverage.trades > 0 && coverage.calls_settled > coverage.calls_reverted, "{coverage}");
}

/// Causes one fault, perhaps with a gateway's crash on top, and lets it last a while.
async fn strike(venue: &mut Venue, random: &mut ChaCha8Rng) {
    let mut replicas = venue.replicas().await;
    let leader = replicas[0];
    replicas[usize::from(random.random::<bool>())..].shuffle(random);
    let (kind, count, for_ms) =
        (random.random_range(0..9), random.random_range(1..=2), random.random_range(50..2_500));
    let few = replicas[..count].iter().map(|id| NodeName::Replica(*id));
    let gateway = NodeName::Gateway(random.random_range(1..=2));
    println!("{}: fault {kind} for {for_ms} ms on {count} of {replicas:?}; {leader} leads", now());
    sleep(Duration::from_millis(random.random_range(0..1_000))).await;
    let (mut paused, mut outage) = (Vec::new(), None);
    match kind {
        0 => few.for_each(|node| venue.cluster.kill(node)),
        1 => paused.extend(few),
        2 => venue.cluster.wipe(replicas[0]).unwrap(),
        3 => {
            for id in &replicas[..random.random_range(1..=3)] {
                venue.inject(*id, Fault::Isolate { for_ms }).await.unwrap();
            }
        }
        4 => {
            for id in &replicas[1..] {
                venue.inject(*id, Fault::Stall { for_ms }).await.unwrap();
            }
            sleep(Duration::from_millis(for_ms / 2)).await;
            venue.cluster.kill(NodeName::Replica(replicas[0]));
        }
        5 => {
            let settling = venue.inject(leader, Fault::AwaitMidSettle);
            _ = tokio::time::timeout(Duration::from_secs(3), settling).await;
            venue.cluster.kill(NodeName::Replica(leader));
        }
        6 => {
            let victims = &replicas[..random.random_range(3..=5)];
            victims.iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
            outage = Some(now());
        }
        7 => _ = venue.operator.client.control(None, Control::HandOver { to: None }).await,
        _ => paused.push(gateway),
    }
    if kind != 8 && random.random_ratio(1, 3) {
        venue.cluster.kill(gateway);
    }
    paused.iter().for_each(|node| venue.cluster.pause(*node).unwrap());
    sleep(Duration::from_millis(for_ms)).await;
    paused.iter().for_each(|node| venue.cluster.resume(*node).unwrap());
    if let Some(from) = outage {
        venue.history.add(Record::NoMajority { from, until: now() });
    }
}

/// Crashes and reboots replicas again while they recover. One may come back on an old disk.
async fn disturb_recovery(venue: &mut Venue, random: &mut ChaCha8Rng) {
    let mut replicas = [1, 2, 3, 4, 5].map(NodeId);
    let (images, unlucky) = (tempfile::tempdir().unwrap(), *replicas.choose(random).unwrap());
    let image = images.path().join("old");
    for _ in 0..*[0, 0, 1, 2, 5].choose(random).unwrap() {
        venue.restart_whatever_is_down();
        sleep(Duration::from_millis(random.random_range(0..600))).await;
        venue.cluster.check_alive().unwrap();
        replicas.shuffle(random);
        let victims = &replicas[..random.random_range(1..=5)];
        println!("{}: {victims:?} crash again", now());
        victims.iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
        for id in victims {
            let (folder, reboots) = (venue.cluster.data_dir(*id), random.random());
            if !folder.exists() {
                continue;
            }
            if reboots {
                // A replica that died early has left no witness.
                _ = Witness::for_folder(&folder).unwrap().forget();
            }
            if *id == unlucky && image.exists() {
                std::fs::remove_dir_all(&folder).unwrap();
                copy_folder(&image, &folder);
            } else if *id == unlucky {
                copy_folder(&folder, &image);
            }
        }
    }
}

struct Load {
    random: ChaCha8Rng,
    mark: u32,
    program: AccountId,
}

impl Load {
    /// Sends about 400 requests a second until `end`, and then waits for every answer.
    async fn run(mut self, [operator, oracle]: [User; 2], traders: Vec<User>, end: Instant) {
        let (mut answers, mut readings) = (JoinSet::new(), JoinSet::new());
        while Instant::now() < end {
            let trader = traders.choose(&mut self.random).unwrap();
            answers.spawn(match self.random.random_range(0..100) {
                0 => {
                    let moved = self.mark * self.random.random_range(980..=1_020) / 1_000;
                    self.mark = moved.clamp(MARK / 2, MARK * 2);
                    oracle.send(vec![Op::SetPrices(vec![(MARKET, Ticks(self.mark))])])
                }
                1 => {
                    let deposit =
                        Admin::Deposit { account: trader.account, amount: Atoms(5_000_000) };
                    operator.send(vec![admin(deposit)])
                }
                2..12 => trader.send(vec![self.call(trader.account)]),
                12 => trader.send(vec![Op::Withdraw(Atoms(1_000_000).into())]),
                _ => trader.send(self.ops()),
            });
            if self.random.random_ratio(1, 10) {
                let question = self.question(trader.account);
                let asker =
                    if matches!(question, Query::Storage { .. }) { &operator } else { trader };
                readings.spawn(asker.clone().look(question));
            }
            sleep(Duration::from_millis(1)).await;
        }
        answers.join_all().await;
        readings.join_all().await;
    }

    /// A question whose reply would show a half-settled or abandoned slow block.
    fn question(&mut self, account: AccountId) -> Query {
        let questions = [
            Query::Account(account),
            Query::Account(self.program),
            Query::Orders { account, after: OrderId(0), limit: PAGE_MAX },
            Query::Book { market: MARKET, depth: 5 },
            Query::Markets,
            Query::Program(self.program),
            Query::Storage { program: self.program, key: "digest".into() },
        ];
        questions.choose(&mut self.random).unwrap().clone()
    }

    fn ops(&mut self) -> Vec<Op> {
        let op = |_| {
            let random = &mut self.random;
            let (id, lots) = (random.random_range(1..200), random.random_range(1..10));
            let behind = random.random_range(-20..80);
            let (side, sign) = *[(Side::Buy, -1), (Side::Sell, 1)].choose(random).unwrap();
            let price = self.mark.saturating_add_signed(sign * behind);
            match random.random_range(0..10) {
                0..6 => place(id, side, price, lots),
                6..9 => Op::cancel(ClientOrderId(id)),
                _ => Op::Replace {
                    order: OrderRef::Id(ClientOrderId(id)),
                    price: Ticks(price),
                    lots: Lots(lots),
                },
            }
        };
        (0..3).map(op).collect()
    }

    /// A call whose writes and whose fate depend on all that it read.
    fn call(&mut self, sender: AccountId) -> Op {
        let other = AccountId(self.random.random_range(1..=8));
        let script = [
            probe::market(MARKET, 3),
            probe::account(other),
            probe::get(b"digest"),
            probe::take(sender, Atoms(7)),
            probe::orders(self.program, &self.ops()).handled(),
            probe::liquidate(other, MARKET).handled(),
            probe::pay(other, Atoms(3)),
            probe::store_digest(b"digest"),
            probe::skip_if_odd(1),
            probe::abort("even"),
        ];
        let call = probe::call(self.program, &script, Grant { spend: Atoms(7), trade: false });
        Op::Call(Call { gas_limit: Gas(1_000_000), late_gas_limit: Gas(1_000_000), ..call }.into())
    }
}
