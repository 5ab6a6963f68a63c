//! What the engine's shards leave to the matching thread.

use crate::venue::*;
use kestrel_examples::probe;
use kestrel_machine::{ParkedCounts, Workers};
use kestrel_types::*;

/// Has Bob, with so much money, send a call before each 20 of 200 orders in one piece.
fn counts_with(funds: Atoms) -> ParkedCounts {
    let [in_turn, staged] = [Workers::INLINE, Workers::shuffled(1)].map(|workers| {
        let mut venue = Venue::new(2);
        let program = venue.deploy(probe::deploy(&[]));
        venue.send(BOB, [Op::Withdraw((FUNDS - funds).into())]);
        venue.send(AccountId::VENUE, [admin(Admin::HoldTakers { market: MARKET, holds: true })]);
        venue.machine.set_workers(workers);
        let call = Op::Call(probe::call(program, &[], Grant::default()).into());
        let op = |id| if id % 21 == 0 { call.clone() } else { limit(id, Side::Buy, MARK, 1) };
        let requests = Vec::from_iter((0..210).map(|id| venue.request(BOB, KeyId(0), [op(id)])));
        venue.apply(Entry::Requests(requests.iter().collect()));
        assert_eq!(venue.settle().len(), 10);
        venue
    });
    assert!(in_turn.feed == staged.feed);
    staged.machine.parked_counts()
}

#[test]
fn a_makers_orders_stay_in_their_shard_after_its_calls_if_its_margin_is_ample() {
    assert_eq!(counts_with(FUNDS), ParkedCounts { calls: 10, resumed: 0 });
    assert_eq!(counts_with(Atoms(50_000_000)), ParkedCounts { calls: 0, resumed: 209 });
}
