//! What the pool and the vault tell of one account to another.

use crate::world::*;
use kestrel_examples::lender::{self, Command, LISTED_ACCOUNTS, Loans, Outcome};
use kestrel_examples::{Load, vault};
use kestrel_program_test::*;
use std::fmt::Debug;

const PRIVATE: &str = "that account has not made the sender its viewer";

#[test]
fn an_accounts_figures_are_told_only_to_it_and_its_viewers() {
    let mut world = World::secured();
    let (alice, rival, account) = (world.alice, world.maker, world.alice.0);
    world.run(alice, Command::Borrow { amount: 40_000 });
    let questions = [
        lender::call(world.pool, Command::Balance { account }, Load::default()),
        vault::call(world.vault, vault::Command::Balance { account }, Load::default()),
        vault::call(world.vault, vault::Command::Report { account }, Load::default()),
    ];
    for question in questions {
        let own = world.venue.run(alice, question.clone()).outcome.unwrap();
        for sees in [true, false] {
            world.venue.send(alice, Op::SetViewer { viewer: rival, sees });
            let due = if sees { Ok(own.clone()) } else { Err(Revert::Aborted(PRIVATE.into())) };
            assert_eq!(world.venue.run(rival, question.clone()).outcome, due);
        }
    }
}

#[test]
fn a_refused_enforcement_tells_nothing_of_a_loan_not_even_by_its_gas() {
    let mut world = World::secured();
    world.run(world.alice, Command::Borrow { amount: 40_000 });
    world.pledge(world.alice, 1_000);
    let [borrower, other] = [world.alice, world.supplier].map(|account| {
        let receipt = world.try_run(world.maker, Command::Enforce { borrower: account.0 });
        (receipt.outcome, receipt.fee)
    });
    assert!(borrower.0.is_err());
    assert_eq!(borrower, other);
}

/// All that the vault's deployer, who is Alice, and a stranger learn together from the stranger's call.
fn watch(world: &mut World, command: vault::Command) -> impl PartialEq + Debug + Clone + use<> {
    let used = |world: &mut World| match world.venue.query(&Query::Memory(world.alice)) {
        Reply::Memory(memory) => i128::from(memory.used),
        other => panic!("{other:?}"),
    };
    let before = used(world);
    let call = world.venue.queue(world.maker, vault::call(world.vault, command, Load::default()));
    let it = world.venue.settle(call);
    (it.gas, it.late_gas, it.outcome, used(world) - before, world.venue.why_slow(call).cloned())
}

#[test]
fn no_command_of_the_vault_tells_a_stranger_who_holds_or_has_pledged_shares() {
    let mut world = World::new();
    let (pledger, holder, stranger) = (world.alice, world.supplier, world.maker);
    let mut terms = vault::loose_terms(pledger);
    terms.limits.lock_up_ms = 1_000;
    world.vault = world.venue.deploy(pledger, vault::WASM, &terms);
    world.pledge(pledger, 1_000);
    world.ask_vault(holder, vault::Command::Deposit { amount: 1_000, min_shares: 0 });
    let nobody = world.venue.open_account(RICH);
    // So that the stranger has shares to give.
    let giver = world.venue.open_account(RICH);
    let deposit = vault::Command::Deposit { amount: 1_000, min_shares: 0 };
    let shares = world.ask_vault(giver, deposit.clone()).shares;
    let leaver = world.venue.open_account(RICH);
    world.ask_vault(leaver, deposit);
    world.wait(DAY);
    world.ask_vault(leaver, vault::Command::Redeem { shares, min_amount: 0 });
    world.ask_vault(giver, vault::Command::Pledge { lender: stranger.0, shares });
    let receiver = world.venue.open_account(RICH);
    world.ask_vault(
        stranger,
        vault::Command::Transfer { holder: giver.0, to: receiver.0, shares: 1 },
    );
    let [first, others @ ..] =
        [nobody, holder, pledger, leaver, receiver].map(|AccountId(holder)| {
            let (amount, cost_ppm) = (1, 1);
            let commands = [
                vault::Command::Release { holder },
                vault::Command::Lien { holder },
                vault::Command::Secure { holder, value: 1 },
                vault::Command::Seize { holder, amount },
                vault::Command::Foreclose { holder, amount, cost_ppm },
                vault::Command::Transfer { holder, to: stranger.0, shares: 1 },
                vault::Command::Transfer { holder: giver.0, to: holder, shares: 1 },
                vault::Command::Balance { account: holder },
                vault::Command::Report { account: holder },
            ];
            commands.map(|command| watch(&mut world, command))
        });
    others.iter().for_each(|other| assert_eq!(*other, first));
}

#[test]
fn a_trace_does_not_tell_the_vaults_owner_who_holds_shares() {
    let mut world = World::secured();
    let (owner, holder) = (world.alice, world.supplier);
    let nobody = world.venue.open_account(RICH);
    for depositor in [owner, holder] {
        world.ask_vault(depositor, vault::Command::Deposit { amount: 1_000, min_shares: 0 });
    }
    world.ask_vault(owner, vault::Command::Pledge { lender: owner.0, shares: 1 });
    let [of_holder, of_nobody] = [holder, nobody].map(|AccountId(to)| {
        let transfer = vault::Command::Transfer { holder: owner.0, to, shares: 1 };
        let call = vault::call(world.vault, transfer, Load::default());
        let trace = world.venue.trace_for(TraceReader::Sender, owner, call);
        assert!(trace.receipt.outcome.is_ok() && !trace.steps.is_empty());
        trace.steps
    });
    assert_eq!(of_holder, of_nobody);
}

#[test]
fn a_transfer_does_not_tell_who_moved_shares_in_its_block() {
    let deposit = vault::Command::Deposit { amount: 1_000, min_shares: 0 };
    for command in [deposit.clone(), vault::Command::Pledge { lender: 1, shares: 1 }] {
        let [mover, other] = [0, 1].map(|named| {
            let mut world = World::secured();
            let holders = [world.supplier, world.alice];
            holders.iter().for_each(|holder| _ = world.ask_vault(*holder, deposit.clone()));
            // For a closed account the call already waits, to learn that it exists.
            holders.iter().for_each(|holder| world.venue.add_viewer(*holder, world.vault));
            let (holder, lender) = (world.alice, world.maker.0);
            world.ask_vault(holder, vault::Command::Pledge { lender, shares: 1 });
            world
                .venue
                .queue(holders[0], vault::call(world.vault, command.clone(), Load::default()));
            watch(
                &mut world,
                vault::Command::Transfer { holder: holder.0, to: holders[named].0, shares: 1 },
            )
        });
        assert_eq!(mover, other);
    }
}

#[test]
fn a_gift_to_an_empty_vault_does_not_tell_whether_its_manager_held_shares() {
    let [manager, other] = [0, 1].map(|leaver| {
        let mut world = World::new();
        world.open_secured_pool(&[]);
        let leaver = [world.alice, world.supplier][leaver];
        let deposit = vault::Command::Deposit { amount: 1_000, min_shares: 0 };
        let shares = world.ask_vault(leaver, deposit.clone()).shares;
        world.ask_vault(leaver, vault::Command::Redeem { shares, min_amount: 0 });
        world.venue.admin(Admin::Deposit { account: world.vault, amount: Atoms(5) });
        watch(&mut world, deposit)
    });
    assert_eq!(manager, other);
}

#[test]
fn counting_a_new_pledge_does_not_tell_the_debt_that_it_covers() {
    let mut world = World::secured();
    world.run(world.alice, Command::Borrow { amount: 50_000 });
    world.move_mark(700);
    world.pledge(world.alice, 100_000);
    assert_eq!(world.enforce(world.maker, world.alice).0, Outcome::default());
}

#[test]
fn serving_the_queue_does_not_tell_who_was_paid() {
    let served = [0, 1].map(|holder| {
        let mut world = World::new();
        world.open_secured_pool(&[]);
        let holder = [world.alice, world.supplier][holder];
        world.ask_vault(holder, vault::Command::DepositAndQueue { amount: 1_000 });
        let serve = vault::Command::Serve { take: None, otherwise_deposit: 0 };
        let receipt =
            world.venue.run(world.maker, vault::call(world.vault, serve, Load::default()));
        (receipt.outcome.unwrap(), receipt.events)
    });
    assert_eq!(served[0], served[1]);
}

#[test]
fn anyone_reads_the_terms_and_lists_exactly_the_loans_that_can_be_enforced() {
    let mut world = World::new();
    let accounts = Vec::from_iter((0..2 * LISTED_ACCOUNTS).map(|_| world.venue.open_account(RICH)));
    let [dead, live, sound, near, far] = [0, 1, 2, 3, accounts.len() - 1].map(|at| accounts[at]);
    world.open_secured_pool(&[dead, live]);
    for (borrower, amount) in [(sound, 10_000), (near, 50_000), (far, 49_000)] {
        world.pledge(borrower, 100_000);
        world.run(borrower, Command::Borrow { amount });
    }
    for line in [dead, live] {
        world.run(line, Command::Borrow { amount: 10_000 });
    }
    world.vault_buys(600);
    let list = |world: &mut World| {
        let (mut found, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let page: Loans = output(&world.try_run(world.maker, Command::Enforceable { from }));
            found.extend(page.borrowers.into_iter().map(AccountId));
            next = page.next;
        }
        found
    };
    assert_eq!(list(&mut world), []);
    world.drain(dead, 0);
    world.move_mark(790);
    assert_eq!(list(&mut world), [dead, near, far]);
    for borrower in [dead, near, far] {
        world.enforce(world.maker, borrower);
    }
    assert_eq!(list(&mut world), []);

    let terms: lender::Terms = output(&world.try_run(world.maker, Command::Terms));
    assert_eq!(terms.credit, lender::Credit::Accounts(vec![dead.0, live.0]));
}

#[test]
fn gas_does_not_tell_in_how_many_markets_a_credit_borrower_is() {
    let [few, many] = [1, 9].map(|held| {
        let mut world = World::new();
        let (alice, maker) = (world.alice, world.maker);
        world.open_pool(None, &[alice]);
        world.run(alice, Command::Borrow { amount: 500_000 });
        // The same nine lots and a bid, together or apart.
        let markets = [(); 10].map(|()| world.venue.list_market(Ticks(1_000)));
        for lot in 0..9 {
            world.venue.place(maker, markets[lot % held], Side::Sell, 1, 1_000);
            world.venue.place(alice, markets[lot % held], Side::Buy, 1, 1_000);
        }
        world.venue.place(alice, markets[9 * usize::from(held > 1)], Side::Buy, 1, 1_000);
        world.drain(alice, 499_000);
        let it = world.try_run(maker, Command::Enforceable { from: 0 });
        (it.gas, it.late_gas, it.outcome.unwrap())
    });
    assert_eq!(few, many);
}

#[test]
fn gas_does_not_tell_whether_a_credit_borrower_is_short_of_free_margin() {
    assert_eq!(strangers_gas(500_000, 499_900), strangers_gas(500_000, 600_000));
}

#[test]
fn gas_tells_neither_that_a_credit_line_is_drawn_nor_that_it_is_above_its_borrowers_equity() {
    let [unused, drawn, short] =
        [(0, 600_000), (500_000, 600_000), (500_000, 400_000)].map(|it| strangers_gas(it.0, it.1));
    assert_eq!([drawn, short], [unused; 2]);
}

#[test]
fn no_command_tells_by_its_gas_whether_a_line_is_drawn_watched_or_stands_on_a_pledge() {
    let gas = |(is_watched, pledged, drawn, free): (bool, i128, i128, i128)| {
        let mut world = World::new();
        let World { alice, maker: stranger, supplier, .. } = world;
        let other = world.venue.open_account(RICH);
        world.open_secured_pool(&[other, alice]);
        let holder = world.new_supplier(1_000);
        world.pledge(supplier, 1_000);
        if pledged > 0 {
            world.pledge(alice, pledged);
        }
        if drawn > 0 {
            world.run(alice, Command::Borrow { amount: drawn });
        }
        // The pool's cash is public, so another line draws the rest.
        world.run(other, Command::Borrow { amount: 500_000 - drawn });
        world.venue.send(alice, Op::SetViewer { viewer: world.pool, sees: is_watched });
        world.drain(alice, free);
        [
            (stranger, Command::Enforceable { from: 0 }),
            (stranger, Command::Enforce { borrower: alice.0 }),
            (stranger, Command::Balance { account: stranger.0 }),
            (stranger, Command::Supply { amount: 1_000 }),
            (holder, Command::Withdraw { shares: 1_000_000 }),
        ]
        .map(|(sender, command)| {
            let it = world.try_run(sender, command);
            (it.gas, it.late_gas, it.outcome.is_ok())
        })
    };
    let unused = gas((true, 0, 0, 600_000));
    for case in [(false, 0, 0, 9), (true, 0, 400_000, 600_000), (true, 900_000, 400_000, 9)] {
        assert_eq!(gas(case), unused, "{case:?}");
    }
}

/// That of a call which looks at Alice's line, when she has drawn so much and has so much free margin.
fn strangers_gas(drawn: i128, free: i128) -> [Gas; 2] {
    let mut world = World::new();
    let (alice, stranger) = (world.alice, world.maker);
    world.open_secured_pool(&[alice]);
    if drawn > 0 {
        world.run(alice, Command::Borrow { amount: drawn });
    }
    world.venue.place(stranger, world.market, Side::Sell, 9, 1_000);
    world.venue.place(alice, world.market, Side::Buy, 9, 1_000);
    world.drain(alice, free);
    let it = world.try_run(stranger, Command::Enforceable { from: 0 });
    assert!(output::<Loans>(&it).borrowers.is_empty(), "the answer itself tells nothing");
    [it.gas, it.late_gas]
}

#[test]
fn hiding_a_borrowers_markets_costs_no_more_with_thousands_listed() {
    let [some, thousands] = [300, 3_000].map(|listed| {
        let mut world = World::new();
        let (alice, maker) = (world.alice, world.maker);
        world.open_pool(None, &[alice]);
        world.run(alice, Command::Borrow { amount: 500_000 });
        let markets = Vec::from_iter((0..listed).map(|_| world.venue.list_market(Ticks(1_000))));
        world.venue.place(maker, markets[0], Side::Sell, 9, 1_000);
        world.venue.place(alice, markets[0], Side::Buy, 10, 1_000);
        world.drain(alice, 499_000);
        world.try_run(maker, Command::Enforceable { from: 0 }).gas.0
    });
    // Only its one check of margin grows, by every sixth market.
    assert_eq!(thousands - some, 2_700 / 6 * 50);
}
