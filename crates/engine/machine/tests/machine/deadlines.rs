//! Deadlines across jumps of the venue's time.

use crate::{grants::grant, operators::add, owners::with_probe, venue::*};
use kestrel_types::*;

const AHEAD: Millis = Millis(START.0 + 2 * DAY_MS);

pub fn close_at(venue: &mut Venue, time: Millis) {
    let block = venue.machine.head().id.next().number;
    venue.apply(Entry::Close { block, time });
}

fn agent(until: Millis) -> Op {
    Op::ApproveAgent(Agent { name: "bot".into(), key: Some(key(7)), until: Some(until) }.into())
}

#[test]
fn an_agent_whose_time_ran_out_in_an_outage_does_not_act_in_the_next_block() {
    let mut venue = Venue::new(1);
    venue.accepts(ALICE, agent(START + Millis(2_000)));
    close_at(&mut venue, START + Millis(6_000));
    let events = venue.send_with(ALICE, KeyId(1), [Op::CancelAll { market: None }]);
    assert_eq!(rejection(&events), Some(Reject::NotPermitted));
}

#[test]
fn a_step_back_leaves_each_deadline_the_time_that_it_had_and_no_daily_cap_more_room() {
    let (mut venue, program) = with_probe();
    close_at(&mut venue, AHEAD);
    let end = AHEAD + Millis(DAY_MS);
    let cap = Safeguards { daily_cap: Some(Atoms(5)), approval_above: None };
    let deposit = || admin(Admin::Deposit { account: ALICE, amount: Atoms(5) });
    let guard = admin(Admin::SetSafeguards(Some(cap)));
    venue.send(AccountId::VENUE, [add(2, Role::Operator), guard, deposit(), deposit()]);
    venue.send(ALICE, [agent(end), grant(program, end)]);
    venue.send(BOB, [grant(program, AHEAD + Millis(500))]);
    close_at(&mut venue, AHEAD + Millis(1_000));
    close_at(&mut venue, START + Millis(1_000));

    let Reply::Grants(grants) = venue.ask(Query::Grants(ALICE)) else { unreachable!() };
    let Reply::Operators(office) = venue.ask(Query::Operators) else { unreachable!() };
    let agents_end = venue.profile(ALICE).agents[0].until.unwrap();
    let ends = [grants[0].1.until, office.proposals[0].expires, agents_end];
    assert_eq!(ends, [START + Millis(DAY_MS); 3]);
    assert_eq!(venue.ask(Query::Grants(BOB)), Reply::Grants(Vec::new()));
    assert_eq!(office.keys[0].moved_today, Atoms(5));
    venue.seal(0);
}

/// Counts the trades of a taker that Bob's agent sends against Alice's offer, in a block that closes at 6 s.
fn trades_at_a_late_close(rules: Rules, agents_end: u64, switch: u64) -> usize {
    let mut venue = Venue::under(rules, 2);
    venue.send(AccountId::VENUE, [admin(Admin::HoldTakers { market: MARKET, holds: true })]);
    let switch = Op::SetDeadMan { at: Some(START + Millis(switch)) };
    venue.send(ALICE, [limit(1, Side::Sell, 1_001, 10), switch]);
    venue.accepts(BOB, agent(START + Millis(agents_end)));
    let taker = venue.request(BOB, KeyId(1), [immediate(Side::Buy, 1_001, 1)]);
    venue.run(&taker);
    close_at(&mut venue, START + Millis(6_000));
    venue.feed.trades.len()
}

#[test]
fn no_held_order_trades_after_its_agents_end() {
    let trades = |rules| [6_000, 6_001].map(|end| trades_at_a_late_close(rules, end, DAY_MS));
    assert_eq!([Rules(6), Rules::NEWEST].map(trades), [[1, 1], [0, 1]]);
}

#[test]
fn no_held_order_trades_with_a_quote_after_its_dead_man_time() {
    let trades = |rules| [6_000, 6_001].map(|at| trades_at_a_late_close(rules, DAY_MS, at));
    assert_eq!([Rules(6), Rules::NEWEST].map(trades), [[1, 1], [0, 1]]);
}
