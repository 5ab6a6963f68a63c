//! No number of small or unfit orders in a book keeps a holder in.

use crate::world::*;
use kestrel_examples::vault::{Command, Outcome};
use kestrel_program_test::*;

const STAKE: i128 = 100_000_000;

/// Alice has half of a vault that is long in two deep markets. So many one-lot bids of `owner`'s
/// lie on top of the second. Gives her shares.
fn behind_dust(
    count: u32,
    owner: impl FnOnce(&mut World) -> AccountId,
) -> (World, i128, AccountId) {
    let mut world = World::new();
    let shares = world.deposit(world.alice, STAKE);
    world.deposit(world.bob, STAKE);
    (0..2).for_each(|market| world.take(market, 100_000));
    world.wait(DAY);
    (0..2).for_each(|market| world.quote(market, 1_000_000, 998));
    let owner = owner(&mut world);
    let limits = Limits { ops_per_block_max: 100_000, ..Limits::default() };
    world.venue.admin(Admin::SetLimits(limits));
    for _ in 0..count {
        world.venue.place(owner, MarketId(1), Side::Buy, 1, 999);
    }
    (world, shares, owner)
}

/// Queues all of Alice's shares, and gives what so many turns pay.
fn paid_in_turns(world: &mut World, shares: i128, turns: u32) -> i128 {
    world.run(world.alice, Command::Queue { shares });
    let receipts = (0..turns).map(|_| world.try_run(world.maker, SERVE));
    receipts.filter_map(|it| kestrel_examples::output(&it)).map(|it: Outcome| it.amount).sum()
}

#[test]
fn a_redemption_goes_through_more_orders_than_one_order_may_meet() {
    let (mut world, shares, _) = behind_dust(1_200, |world| world.manager);
    assert_eq!(world.redeem(world.alice, shares).amount, STAKE - 200_000 + 1_200);
}

#[test]
fn leaving_in_kind_meets_no_order_at_all() {
    let (mut world, shares, _) = behind_dust(20_000, |world| world.manager);
    (0..1_200).for_each(|_| _ = world.venue.place(world.manager, MarketId(0), Side::Buy, 1, 1_001));
    assert_eq!(
        world.run(world.alice, Command::RedeemInKind { shares, min_amount: 0 }).amount,
        STAKE
    );
}

#[test]
fn each_turn_of_the_queue_uses_up_dust_that_no_call_could_get_through() {
    let (mut world, shares, _) = behind_dust(20_000, |world| world.manager);
    assert!(paid_in_turns(&mut world, shares, 7) >= STAKE - 200_000);
    assert!(world.worth(world.bob) >= STAKE);
}

#[test]
fn a_turn_that_meets_only_orders_without_margin_clears_them_for_the_next() {
    let (mut world, shares, owner) =
        behind_dust(20_000, |it| it.venue.open_account(Atoms(1_000_000)));
    let terms = MarketTerms { maker_fee: Ppm(0), taker_fee: Ppm(0), ..MarketTerms::default() };
    world.set_terms(MarketTerms { leverage_max: 2, ..terms });
    assert!(paid_in_turns(&mut world, shares, 7) >= STAKE - 200_000);
    assert!(world.lots(owner, 1) <= 2_000, "it had margin for no more");
}

#[test]
fn makers_whose_positions_end_bring_none_of_their_many_exit_orders_into_the_way() {
    let (mut world, shares, _) = behind_dust(0, |it| it.manager);
    let owners = [(); 80].map(|()| world.venue.open_account(RICH));
    for owner in owners {
        world.venue.place(owner, MarketId(1), Side::Sell, 1, 998);
    }
    for (owner, number) in
        owners.into_iter().flat_map(|it| (0..250).map(move |number| (it, number)))
    {
        let (client_id, price) =
            (ClientOrderId(number), Ticks(if number == 0 { 999 } else { 950 }));
        let (market, lots, tif) = (MarketId(1), Lots(1), TimeInForce::GoodTillCancel);
        let exit =
            Order { client_id, market, side: Side::Buy, price, lots, tif, reduce_only: true };
        assert!(matches!(world.venue.send(owner, Op::place(exit))[0], Event::Placed { .. }));
    }
    assert_eq!(world.redeem(world.alice, shares).amount, STAKE - 200_000 + 80);
    world.venue.next_boundary();
    assert!(owners.iter().all(|owner| world.venue.orders(*owner).is_empty()));
}

#[test]
fn protections_that_a_turn_sets_off_in_many_markets_do_not_use_up_its_gas() {
    let (mut world, shares, _) = behind_dust(0, |it| it.manager);
    (2..250).for_each(|_| _ = world.venue.list_market(Ticks(1_000)));
    let protection =
        Protection { window: Millis(1_000), size: Some(Atoms(1)), net: None, freeze: None };
    for _ in 0..100 {
        let owner = world.venue.open_account(RICH);
        let protect = Op::Protect { market: None, protection: Some(protection.into()) };
        assert_eq!(world.venue.send(owner, protect), [Event::Done]);
        world.venue.place(owner, MarketId(1), Side::Buy, 1, 999);
    }
    assert!(paid_in_turns(&mut world, shares, 10) >= STAKE - 200_000);
    assert!(world.worth(world.bob) >= STAKE);
}
