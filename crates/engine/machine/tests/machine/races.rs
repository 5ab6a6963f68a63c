//! Liquidation bots that lose their race settle without their scripts, and with the same results.

use crate::{schedules::assert_replays, venue::*};
use abi::script::Code;
use kestrel_examples::probe::*;
use kestrel_types::*;

/// Bob's long position is failing, Carol's short one is sound, and this account has none.
const FLAT: AccountId = AccountId(4);
const LOST: Revert = Revert::Refused(Reject::NotLiquidatable);

/// Gives a bot, to which every account is open.
fn with_bot() -> (Venue, AccountId) {
    let mut venue = Venue::new(4);
    let bot = venue.deploy(deploy(&[]));
    for holder in [BOB, CAROL, FLAT] {
        venue.send(holder, [Op::SetViewer { viewer: bot, sees: true }]);
    }
    venue.send(CAROL, [limit(1, Side::Sell, MARK, 100)]);
    venue.send(BOB, [immediate(Side::Buy, MARK, 100)]);
    let spare = venue.account(BOB).withdrawable;
    venue.send(BOB, [Op::Withdraw(spare.into())]);
    let mut mark = MARK;
    while venue.account(BOB).equity >= venue.account(BOB).maintenance_margin {
        mark -= 1;
        venue.send_with(AccountId::VENUE, ORACLE, [Op::SetPrices(vec![(MARKET, Ticks(mark))])]);
        venue.seal_all();
    }
    venue.send(ALICE, [limit(1, Side::Buy, mark, 1_000)]);
    (venue, bot)
}

fn race(holder: AccountId) -> Step {
    scripted(&[measure(true), liquidate(holder, MARKET)], Ending::Return)
}

/// Settles the queued calls without a plan, and checks that planning changes nothing. Gives
/// their reverts, and how many of them then settled from the agenda alone.
fn settle(venue: &mut Venue, meanwhile: impl FnOnce(&mut Venue)) -> (Vec<Option<Revert>>, u32) {
    venue.seal_all();
    meanwhile(venue);
    let reverts = venue.seal_all().into_iter().map(|it| it.outcome.err()).collect();
    venue.close();
    let mut quiet = 0;
    assert_replays(venue, |machine, _| {
        quiet = machine.last_work().quiet;
        while machine.plan().step() {}
    });
    (reverts, quiet)
}

#[test]
fn only_the_winner_needs_its_script() {
    let (mut venue, bot) = with_bot();
    for holder in [CAROL, FLAT, BOB, BOB, CAROL] {
        venue.queue_script(ALICE, bot, &[take(ALICE, Atoms(1)), race(holder)]);
    }
    let reverts = [Some(LOST), Some(LOST), None, Some(LOST), Some(LOST)];
    assert_eq!(settle(&mut venue, |_| ()), (reverts.into(), 4));
}

#[test]
fn a_holder_that_has_closed_is_paid_for_as_without_a_plan() {
    let (mut venue, bot) = with_bot();
    venue.queue_script(ALICE, bot, &[race(CAROL)]);
    let close = |it: &mut Venue| _ = it.send(CAROL, [Op::SetViewer { viewer: bot, sees: false }]);
    assert_eq!(settle(&mut venue, close), (vec![Some(LOST)], 0));
}

#[test]
fn so_is_the_bots_own_order() {
    let (mut venue, bot) = with_bot();
    venue.queue_script(ALICE, bot, &[trade(&[limit(1, Side::Buy, MARK * 9 / 10, 1)])]);
    venue.queue_script(ALICE, bot, &[race(CAROL)]);
    assert_eq!(settle(&mut venue, |_| ()), (vec![None, Some(LOST)], 0));
}

#[test]
fn a_loser_that_runs_out_of_gas_at_any_point_does_so_as_without_a_plan() {
    let (mut venue, bot) = with_bot();
    venue.queue_script(ALICE, bot, &[race(CAROL)]);
    venue.seal_all();
    let needed = venue.seal_all()[0].late_gas.0;
    for late_gas in (0..needed).rev().step_by(23).chain([needed]) {
        let call = call(bot, &[race(CAROL)], Grant::default());
        venue.queue(
            ALICE,
            Call { gas_limit: Gas(2_000_000), late_gas_limit: Gas(late_gas), ..call },
        );
    }
    let (mut reverts, quiet) = settle(&mut venue, |_| ());
    assert_eq!(reverts.pop(), Some(Some(LOST)));
    assert!(quiet >= 1 && reverts.iter().all(|it| *it == Some(Revert::OutOfLateGas)));
}

#[test]
fn a_script_that_picks_its_target_by_its_figures_is_not_planned_past() {
    let bytes = |words: &[u16]| Vec::from_iter(words.iter().flat_map(|it| it.to_le_bytes()));
    let (figures, target, status) = (64, 32, 48);
    let size = size_of::<abi::Figures>() as u16;
    let measuring = [abi::Op::Measure as u16, 28, 4, 0, 0, figures, size];
    let liquidating = [abi::Op::Liquidate as u16, target, 8, 0, 0, 0, 0];
    let mut memory = bytes(&[measuring, liquidating].concat());
    memory.resize((figures + size).into(), 0);
    // The holder is Carol with the bot's cash added in its second byte, and so unknown unless that is 0.
    memory[usize::from(target)] = CAROL.0 as u8;
    let cash = figures + std::mem::offset_of!(abi::Figures, cash) as u16;
    let ask = |request| [Code::Host as u16, status, request, 0, 0];
    let code = bytes(&[ask(0), [Code::Copy as u16, target + 1, cash, 1, 0], ask(14)].concat());

    let (mut venue, bot) = with_bot();
    venue.queue_script(ALICE, bot, &[take(ALICE, Atoms(1)), host(abi::Op::Script, &code, &memory)]);
    let unknown = Revert::Refused(Reject::UnknownAccount);
    assert_eq!(settle(&mut venue, |_| ()), (vec![Some(unknown)], 0));
}
