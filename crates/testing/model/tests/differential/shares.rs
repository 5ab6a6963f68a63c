//! Histories in which a venue's debt rises and falls while money comes and goes.

use crate::limits::{order, venue};
use crate::script::{OPERATOR, ORACLE, Step, Writer};
use crate::waterfall::place_in;
use kestrel_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CUSTOMERS: u32 = 8;
const DEPOSIT: i128 = 10_000_000;

/// A jump that is then withdrawn backs a new account's deficit, so nobody is deleveraged for it.
fn make_debt(log: &mut Writer, [falls, jumps]: [u16; 2]) {
    let loser = log.model.next_account();
    log.open_account(DEPOSIT * 11 / 20);
    for (market, lots) in [(falls, 750), (jumps, 250)] {
        log.ops(1, [place_in(market, order(0, Side::Sell, 1_000, lots))]);
        log.ops(loser.0, [place_in(market, order(0, Side::Buy, 1_000, lots))]);
    }
    let [falls, jumps] = [falls, jumps].map(MarketId);
    let prices = [vec![(falls, Ticks(800)), (jumps, Ticks(2_000))], vec![(jumps, Ticks(1_000))]];
    prices.into_iter().for_each(|it| log.send(AccountId::VENUE, ORACLE, vec![Op::SetPrices(it)]));
    for (market, price) in [(falls, Ticks(800)), (jumps, Ticks(1_000))] {
        log.admin(Admin::SettleMarket { market, price });
    }
}

impl Writer {
    fn operate(&mut self, reference: Reference, funds: Funds) {
        self.send(AccountId::VENUE, OPERATOR, vec![Op::Move(Movement { reference, funds }.into())]);
    }
}

/// One account pays more in fees than the debt will come to.
fn earn_fees(log: &mut Writer) {
    let (payer, market) = (log.model.next_account(), MarketId(5));
    log.open_account(10 * DEPOSIT);
    let terms = SomeTerms { taker_fee: Some(Ppm(100_000)), ..<_>::default() };
    log.admin(Admin::Amend(Amendment::Terms { market, terms }));
    for side in [Side::Buy, Side::Sell].repeat(3) {
        log.ops(1, [place_in(market.0, order(0, side.opposite(), 1_000, 500))]);
        log.ops(payer.0, [place_in(market.0, order(0, side, 1_000, 500))]);
    }
}

fn step(log: &mut Writer, random: &mut ChaCha8Rng, number: u32) {
    let [who, other] = [(); 2].map(|()| AccountId(random.random_range(2..=CUSTOMERS)));
    let amount = Atoms(random.random_range(1..DEPOSIT / 2));
    let reference = format!("step-{number}").parse().unwrap();
    match random.random_range(0..17) {
        0 | 1 => {
            let amount = Atoms(amount.0 << random.random_range(0..6));
            log.operate(reference, Funds::Deposit { account: who, amount })
        }
        12 | 13 => {
            let deposit = format!("step-{}", random.random_range(0..number)).parse().unwrap();
            log.operate(reference, Funds::ReverseDeposit(deposit))
        }
        14 => log.operate(reference, Funds::WithdrawFees(Atoms(amount.0 / 10))),
        15 => {
            let bytes = random.random_range(0..2) * amount.0 as u64 / 3;
            log.ops(who.0, [Op::ReserveMemory { deployer: who, bytes }])
        }
        16 => log.ops(who.0, [Op::Call(kestrel_examples::probe::deploy(&[]).into())]),
        2 => log.admin(Admin::FundInsurance(Atoms(amount.0 / 3))),
        3..6 => log.ops(who.0, [Op::Withdraw(amount.into())]),
        6 => log.ops(
            who.0,
            [Op::Move(Movement { reference, funds: Funds::Transfer { to: other, amount } }.into())],
        ),
        // One loses a tenth of the value to the other.
        7 => {
            let lots = amount.0 as u64 / 10_000;
            for (side, price) in [(Side::Buy, 1_050), (Side::Sell, 950)] {
                let id = u64::from(1_000 * number + price as u32 / 100);
                log.ops(other.0, [Op::place(order(id, side.opposite(), price, lots))]);
                log.ops(who.0, [Op::place(order(id, side, price, lots))]);
            }
        }
        _ => _ = log.close(1, 0),
    }
}

#[test]
fn shares_come_back_as_the_debt_changes() {
    let history = |seed: u64| {
        let (mut log, mut random) = (venue(0), ChaCha8Rng::seed_from_u64(seed));
        log.list_up_to(6);
        (0..CUSTOMERS).for_each(|_| log.open_account(DEPOSIT));
        for number in 0..CUSTOMERS {
            let deposit = Funds::Deposit { account: AccountId(number + 1), amount: Atoms(DEPOSIT) };
            log.operate(format!("step-{number}").parse().unwrap(), deposit);
        }
        if seed.is_multiple_of(2) {
            earn_fees(&mut log);
        }
        make_debt(&mut log, [1, 2]);
        let [new_debt_at, activation_at] = [(); 2].map(|()| random.random_range(10..120));
        for number in CUSTOMERS..220 {
            step(&mut log, &mut random, number);
            if number == new_debt_at {
                make_debt(&mut log, [3, 4]);
            }
            if number == activation_at && seed.is_multiple_of(3) {
                log.steps.push(Step::Activate(Rules(6 + seed as u32 / 3 % 2)));
            }
        }
        log.steps.insert(0, Step::ShrinkBudgets(random.random_range(2..12)));
        log.steps
    };
    crate::agree_on(history, 0..180, "Debt Withheld VenueInDebt");
}
