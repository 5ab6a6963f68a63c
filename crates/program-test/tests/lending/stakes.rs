//! Random histories in which borrowers and suppliers may work together, checked without the pool's formulas.

use crate::leavers::{CROWD, crowd_out};
use crate::world::*;
use kestrel_examples::Load;
use kestrel_examples::lender::{self, Collateral, Command, Credit, Outcome, Terms};
use kestrel_examples::vault;
use kestrel_program_test::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const SUPPLY: i128 = 1_000_000;
const LOAN: i128 = 300_000;
/// A few atoms for each loan.
const ROUNDING: i128 = 10;

/// A pool without interest: four suppliers, five credit lines, and a loan to Alice on her pledge.
struct Plot {
    world: World,
    rng: ChaCha8Rng,
    suppliers: [AccountId; 4],
    lines: [AccountId; 5],
}

impl Plot {
    fn new(seed: u64) -> Self {
        let mut world = World::new();
        let lines = [(); 5].map(|()| world.venue.open_account(RICH));
        world.vault =
            world.venue.deploy(world.alice, vault::WASM, &vault::loose_terms(world.alice));
        let terms = Terms {
            base_rate_ppm: 0,
            slope_ppm: 0,
            collateral: Some(Collateral::of(world.vault.0)),
            credit: Credit::Accounts(lines.iter().map(|it| it.0).collect()),
            credit_limit: 100 * LOAN,
        };
        world.pool = world.venue.deploy(world.supplier, lender::WASM, &terms);
        lines.iter().for_each(|line| world.venue.add_viewer(*line, world.pool));
        let suppliers = [(); 4].map(|()| world.new_supplier(SUPPLY));
        world.pledge(world.alice, 2 * LOAN);
        world.vault_buys(1_200);
        for borrower in [world.alice, lines[0], lines[1], lines[2]] {
            world.run(borrower, Command::Borrow { amount: LOAN });
        }
        Self { world, rng: ChaCha8Rng::seed_from_u64(seed), suppliers, lines }
    }

    fn values(&mut self) -> [i128; 4] {
        self.suppliers.map(|it| self.world.value(it))
    }

    fn leave_with(&mut self, line: AccountId, left: i128) {
        self.world.venue.admin(Admin::Deposit { account: line, amount: RICH });
        self.world.drain(line, left);
    }

    /// Repays up to so much, and leaves the borrower's equity as it was.
    fn repay(&mut self, borrower: AccountId, most: i128) -> i128 {
        let had = self.world.venue.account(borrower).withdrawable;
        self.world.venue.admin(Admin::Deposit { account: borrower, amount: RICH });
        let call = lender::call(self.world.pool, Command::Repay, Load::default());
        let grant = Grant { spend: Atoms(most), ..call.grant };
        let receipt = self.world.venue.run(borrower, Call { grant, ..call });
        self.world.drain(borrower, had.0);
        kestrel_examples::output(&receipt).map_or(0, |it: Outcome| it.amount)
    }

    fn amount(&mut self, sender: AccountId, command: Command) -> Option<i128> {
        kestrel_examples::output(&self.world.try_run(sender, command)).map(|it: Outcome| it.amount)
    }

    /// Whether the pool has not one atom to lend.
    fn idle_cash_is_gone(&mut self) -> bool {
        let call = lender::call(self.world.pool, Command::Borrow { amount: 1 }, Load::default());
        let query = Query::DryRun { sender: self.lines[4], call };
        let Reply::DryRun(receipt) = self.world.venue.query(&query) else { unreachable!() };
        receipt.outcome == Err(Revert::Aborted("too much of the pool is lent out".into()))
    }

    /// Changes what stands behind a loan.
    fn upset(&mut self) {
        let line = *self.lines[..4].choose(&mut self.rng).unwrap();
        match self.rng.random_range(0..6) {
            0 => self.world.move_mark(self.rng.random_range(650..1_000)),
            1 => self.world.pause(self.rng.random_bool(0.3)),
            _ => {
                let left = [0, 200_000, 250_000, 299_000, 100 * LOAN, 100 * LOAN];
                let left = *left.choose(&mut self.rng).unwrap();
                self.leave_with(line, left);
            }
        }
    }
}

/// Three lines are short or dead for good. Suppliers leave at any time, and other loans come and go bad.
#[test]
fn a_leaver_gets_its_part_of_what_its_loans_bring_whenever_it_left_and_whatever_is_lent_later() {
    let crowded = (0..60).step_by(3).map(|seed| (seed, CROWD));
    for (seed, crowd) in (0..60).map(|seed| (seed, 0)).chain(crowded) {
        let mut plot = Plot::new(seed);
        let ([first, second, third, stayer], lines) = (plot.suppliers, plot.lines);
        plot.repay(plot.world.alice, LOAN);
        let doubt = |it: &mut World| lines[..3].iter().for_each(|&line| it.drain(line, 160_000));
        let crowd_paid = if crowd > 0 {
            crowd_out(&mut plot.world, doubt)
        } else {
            doubt(&mut plot.world);
            0
        };
        let mut repaid = 0;
        let mut stir = |plot: &mut Plot, most| {
            let line = *lines[..3].choose(&mut plot.rng).unwrap();
            if plot.rng.random_bool(0.3) {
                plot.leave_with(line, 0);
            }
            let amount = plot.rng.random_range(1..most);
            repaid += plot.repay(line, amount);
        };
        let paid = [first, second, third].map(|leaver| {
            stir(&mut plot, 40_000);
            plot.world.withdraw_all(leaver)
        });
        let mut lost = 0;
        for runner in [lines[3], lines[4]] {
            let amount = plot.rng.random_range(1..LOAN);
            lost += plot.world.run(runner, Command::Borrow { amount }).amount;
            plot.leave_with(runner, 0);
            stir(&mut plot, 70_000);
        }
        lines[..3].iter().for_each(|&line| plot.leave_with(line, 0));
        plot.values();
        (0..3).for_each(|_| stir(&mut plot, LOAN));
        // The four share the cash that the crowd left behind, and the crowd has its part of what is repaid.
        let cash = 4 * SUPPLY + crowd - crowd_paid - 3 * LOAN;
        let right = cash / 4 + repaid * SUPPLY / (4 * SUPPLY + crowd);
        let case = format!("seed {seed}, crowd {crowd}");
        for (leaver, paid) in [first, second, third].into_iter().zip(paid) {
            let end = paid + plot.world.withdraw_all(leaver);
            assert!((end - right).abs() <= ROUNDING, "{case}: {end} for {right}");
        }
        let end = plot.world.withdraw_all(stayer) + lost;
        assert!((end - right).abs() <= ROUNDING, "{case}: the stayer has {end} for {right}");
    }
}

#[test]
fn no_supplier_or_borrower_moves_money_between_suppliers_or_stops_a_sound_line() {
    let (mut committed, mut emptied) = (0, Vec::new());
    for seed in 0..60 {
        let mut plot = Plot::new(seed);
        let (alice, sound) = (plot.world.alice, plot.lines[4]);
        // What each supplier has taken out, less what it has put in.
        let mut taken = [-SUPPLY; 4];
        for step in 0..40 {
            plot.upset();
            if plot.rng.random_bool(0.3) {
                let borrower =
                    *[alice, plot.lines[0], plot.lines[1]].choose(&mut plot.rng).unwrap();
                let amount = plot.rng.random_range(1..100_000);
                plot.repay(borrower, amount);
            }
            let before = plot.values();
            let (who, amount) = (plot.rng.random_range(1..4), plot.rng.random_range(1..50_000));
            let supplier = plot.suppliers[who];
            let held = plot.world.balance(supplier);
            let shares = held.shares / plot.rng.random_range(1..4);
            let line = plot.lines[plot.rng.random_range(0..4)];
            let can_pay_gas = plot.world.venue.account(line).withdrawable.0 > 100_000;
            let (sender, command, is_supplier) = match plot.rng.random_range(0..8) {
                0 => (supplier, Command::Supply { amount: 10 * amount }, 1),
                1 => (supplier, Command::Claim, 1),
                2 => {
                    (supplier, Command::WithdrawAtLeast { shares, min_amount: held.amount / 2 }, 1)
                }
                3 if can_pay_gas => (line, Command::Borrow { amount }, 0),
                4 => (alice, Command::Borrow { amount }, 0),
                _ => (supplier, Command::Withdraw { shares }, 1),
            };
            let had = plot.world.venue.account(sender).collateral;
            let receipt = plot.world.try_run(sender, command.clone());
            let moved =
                (plot.world.venue.account(sender).collateral + receipt.fee - had).0 * is_supplier;
            // The fee would come off what stands behind a short line.
            plot.world.venue.admin(Admin::Deposit { account: sender, amount: receipt.fee });
            committed += usize::from(receipt.outcome.is_ok());
            taken[who] += moved;
            let mut after = plot.values();
            after[who] += moved;
            let is_kept = before.iter().zip(after).all(|(was, is)| (was - is).abs() <= ROUNDING);
            assert!(is_kept, "seed {seed}, step {step}: {command:?} made {before:?} {after:?}");
            plot.world.pause(false);
            if plot.idle_cash_is_gone() {
                // Only a leaver who was paid can have emptied it, and the next atom is lent again.
                assert!(moved > 0 || emptied.contains(&seed), "seed {seed}, step {step}");
                let cash = plot.world.venue.account(plot.world.pool).collateral;
                assert_eq!(cash, Atoms::ZERO, "seed {seed}, step {step}");
                emptied.push(seed);
                assert_eq!(plot.repay(sound, 1), 1);
            }
            assert_eq!(plot.amount(sound, Command::Borrow { amount: 1 }), Some(1), "seed {seed}");
        }
        // Once all is repaid, the suppliers can take out together what they put in.
        for borrower in plot.lines.into_iter().chain([alice]) {
            plot.repay(borrower, 100 * LOAN);
        }
        for (supplier, taken) in plot.suppliers.into_iter().zip(&mut taken) {
            if plot.world.value(supplier) > 0 {
                *taken += plot.world.withdraw_all(supplier);
            }
        }
        assert!((-200..=0).contains(&taken.iter().sum::<i128>()), "seed {seed}: {taken:?}");
    }
    assert!(committed > 900, "only {committed} calls committed");
    emptied.dedup();
    assert_eq!(emptied, [41], "the seeds in which leavers take the last atom");
}
