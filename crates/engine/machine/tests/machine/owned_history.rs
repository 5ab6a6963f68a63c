//! Random logs in which owners, upgrades, wake-ups and lasting grants meet calls and orders.

use crate::{grants::grant, schedules::assert_replays, upgrades::*, venue::*};
use kestrel_examples::probe::*;
use kestrel_machine::Workers;
use kestrel_types::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

struct Author {
    random: ChaCha8Rng,
    programs: [AccountId; 3],
    now: Millis,
}

impl Author {
    fn trader(&mut self) -> AccountId {
        AccountId(self.random.random_range(1..=3))
    }

    fn program(&mut self) -> AccountId {
        *self.programs.choose(&mut self.random).unwrap()
    }

    fn soon(&mut self) -> Millis {
        self.now + Millis(self.random.random_range(1..4_000))
    }

    fn order(&mut self) -> Op {
        let side = if self.random.random() { Side::Buy } else { Side::Sell };
        let (price, lots) =
            (MARK - 4 + self.random.random_range(0..9), self.random.random_range(1..5));
        match self.random.random() {
            true => limit(self.random.random_range(0..8), side, price, lots),
            false => immediate(side, price, lots),
        }
    }

    fn step(&mut self, own: AccountId, depth: u8) -> Step {
        let key = &[self.random.random_range(0..3)];
        match self.random.random_range(0..if depth < 2 { 20 } else { 14 }) {
            0..2 => get(key),
            2..4 => store_digest(key),
            4..6 => ownership(self.program()),
            6..9 => orders(own, &[self.order(), self.order()]).handled(),
            9 => take(self.trader(), Atoms(40)).granted().handled(),
            10..12 => {
                orders(self.trader(), &[immediate(Side::Buy, MARK + 20, 3)]).granted().handled()
            }
            12 => skip_if_odd(1),
            13 => abort("no"),
            14..18 => {
                let gas = *[0, 200_000, 1_000_000, 1_000_000].choose(&mut self.random).unwrap();
                wake(self.random.random_range(0..30), self.soon(), gas, &self.steps(own, depth + 1))
            }
            _ => {
                let callee = self.program();
                call_probe(callee, &self.steps(callee, 2), Grant::default()).handled()
            }
        }
    }

    fn steps(&mut self, own: AccountId, depth: u8) -> Vec<Step> {
        (0..self.random.random_range(1..5 - depth)).map(|_| self.step(own, depth)).collect()
    }

    fn action(&mut self, program: AccountId) -> Manage {
        match self.random.random_range(0..60) {
            0..12 => Manage::Cancel(OrderRef::Id(ClientOrderId(self.random.random_range(0..8)))),
            12..16 => Manage::CancelAll { market: self.random.random::<bool>().then_some(MARKET) },
            16..20 => Manage::SetDeadMan { at: Some(self.soon()) },
            20..24 => {
                let protection = Protection {
                    window: Millis(500),
                    size: Some(Atoms(1)),
                    net: None,
                    freeze: Some(Millis(900)),
                };
                Manage::Protect { market: None, protection: Some(protection.into()) }
            }
            24..29 => Manage::Pause,
            29..38 => Manage::Resume,
            38..40 => Manage::HandOver(Some(self.trader())),
            40..42 => Manage::CallOff,
            42 => Manage::SetDelay(Millis(1_500)),
            43..47 => Manage::Announce(idle_code(MIGRATE)),
            _ => Manage::Announce(upgrade(self.random.random_range(0..3), &self.steps(program, 0))),
        }
    }

    fn op(&mut self) -> Op {
        let program = self.program();
        match self.random.random_range(0..100) {
            0..30 => self.order(),
            30..60 => self.action(program).of(program),
            60..65 => grant(program, self.soon()),
            65 => Op::Grant { program, grant: None },
            66 => Op::Call(Call { target: Target::DeployCopy(program), ..deploy(&[]) }.into()),
            _ => Op::Call(call(program, &self.steps(program, 0), Grant::default()).into()),
        }
    }
}

/// A venue that has run such a log with no planning and no stages.
pub fn owned_history(seed: u64) -> Venue {
    let (mut venue, _) = sandbox();
    let programs = [(); 3].map(|()| venue.deploy(with_delay(Millis(1_000), deploy(&[]))));
    venue.send(AccountId::VENUE, [admin(Admin::HoldTakers { market: MARKET, holds: true })]);
    let mut author = Author { random: ChaCha8Rng::seed_from_u64(seed), programs, now: START };
    for _ in 0..12 {
        for _ in 0..2 {
            author.now = venue.machine.head().time;
            let requests = [(); 20]
                .map(|()| venue.request(author.trader(), KeyId(0), [author.op(), author.op()]));
            venue.apply(Entry::Requests(requests.iter().collect()));
            venue.close();
        }
        let (boundary, due) = (venue.reach_boundary(), venue.due);
        let calls = author.random.random_range(0..=3 * due).min(due);
        venue.apply(Entry::Settle { boundary, calls: calls / 2 });
        venue.seal(calls);
    }
    venue
}

#[test]
fn owners_change_nothing_by_running_in_stages_and_their_histories_cover_every_change() {
    let (mut told, mut staged_ops) = (String::new(), 0);
    for seed in 0..25 {
        println!("seed {seed}");
        let venue = owned_history(seed);
        assert_replays(&venue, |machine, _| {
            machine.set_workers(Workers::shuffled(seed));
            staged_ops = machine.staged_ops().max(staged_ops);
        });
        for event in venue.feed.updates.iter().flat_map(|(_, update)| &update.events) {
            if let Event::ProgramChanged(_) | Event::Rejected { .. } | Event::Removed { .. } = event
            {
                told += &format!("{event:?}");
            }
        }
    }
    assert!(staged_ops > 0);
    for word in
        "Paused HandedOver Delay Upgraded CalledOff Granted Upgrading WouldIncrease Frozen DeadMan"
            .split(' ')
    {
        assert!(told.contains(word), "no {word}");
    }
}
