//! The gateway's logic between real sessions and a toy venue.

mod answers;
mod crowds;
mod extremes;
mod fan_out;
mod farewells;
mod half_dead;
mod lookups;
mod overload;
mod parked;
mod rig;
mod rights;
mod rollback;
mod shares;
mod singles;
mod streams;
mod sweeps;
mod venue;
mod vouching;
mod watches;

use kestrel_gateway_core::Settings;
use kestrel_types::{client_wire::*, *};
use rand::Rng;
use rig::*;
use venue::Wrong;

const USERS: usize = 4;
const WRONG: [Wrong; 5] =
    [Wrong::Output, Wrong::Feed, Wrong::Garbage, Wrong::NotRun, Wrong::Replies];

fn disturb(rig: &mut Rig) {
    let (user, node) = (rig.rng.random_range(0..USERS), NODES[rig.rng.random_range(0..3)]);
    match rig.rng.random_range(0..200) {
        0 => rig.elect(None),
        1..3 => rig.elect(Some(node)),
        3..5 => rig.relink(node),
        5..7 => rig.replicas.get_mut(&node).unwrap().is_frozen ^= true,
        7..12 => rig.reconnect(user),
        12..16 => rig.users[user].reads ^= true,
        16..20 => rig.capacity = rig.rng.random_range(0..3),
        20..22 => rig.replicas.get_mut(&node).unwrap().fails_queries ^= true,
        22..50 => rig.venue.emit(AccountId(user as u32 + 1), None, vec![Event::Done]),
        _ => _ = rig.submit(user, order()),
    }
}

fn heal(rig: &mut Rig) {
    rig.capacity = usize::MAX;
    rig.replicas
        .values_mut()
        .for_each(|replica| (replica.is_frozen, replica.fails_queries) = (false, false));
    rig.users.iter_mut().for_each(|user| user.reads = true);
    if rig.leader.is_none() {
        rig.elect(Some(NODES[0]));
    }
    rig.run_ms(500);
    for user in 0..USERS {
        if rig.users[user].conn.is_none() {
            rig.reconnect(user);
        }
    }
    rig.run_ms(5_000);
}

#[test]
fn every_answer_is_true_and_every_stream_whole_whatever_fails() {
    check_answers_and_streams(0..400, false);
}

#[test]
fn an_answer_has_its_turns_however_it_reaches_its_sender() {
    check_answers_and_streams(100..300, true);
}

fn check_answers_and_streams(seeds: std::ops::Range<u64>, holds_orders: bool) {
    for seed in seeds {
        println!("seed {seed}");
        let settings = Settings {
            feeds: seed as usize % 3 + 1,
            history_page: 5,
            recent_bytes_max: [0, 500, 1 << 20][seed as usize / 3 % 3],
            ..shares::eager()
        };
        let mut rig = Rig::new(seed, settings);
        rig.venue.holds_orders = holds_orders;
        // In the later seeds users stay away, so that the gateway's share keeps changing.
        let is_shared = seed >= 200;
        rig.activate(if is_shared { Rules::NEWEST } else { Rules::FIRST });
        for account in 1..=USERS as u32 {
            let updates =
                if account == 1 { Updates::AnswersOnly } else { Updates::After(UpdateSeq(0)) };
            rig.add(session(account, 0, updates));
        }
        let wrong = WRONG.get(seed as usize % 7).copied();
        for _ in 0..600 {
            disturb(&mut rig);
            if is_shared && rig.rng.random_ratio(1, 30) {
                let user = rig.rng.random_range(0..USERS);
                rig.disconnect(user);
            }
            rig.replicas.get_mut(&NODES[seed as usize / 9 % 3]).unwrap().wrong = wrong;
            rig.run_ms(10);
        }
        heal(&mut rig);
        for (account, user) in (1..).map(AccountId).zip(&rig.users) {
            let history = rig.venue.history(account);
            assert_eq!(user.session.unanswered().len(), 0);
            assert_eq!(user.updates(), if account.0 == 1 { vec![] } else { history });
            let whole = Vec::from_iter(rig.venue.answers(account));
            for (seq, fate) in user.fates() {
                let answers =
                    |it: &Update| it.head.answer.is_some_and(|answer| answer.id.seq == seq);
                match (fate, whole.iter().find(|(_, update)| answers(update))) {
                    (Fate::Acknowledged(head, update), ran) => {
                        assert_eq!(Some(&(head, update)), ran)
                    }
                    (Fate::Refused(_), None) => {}
                    wrong => panic!("request {seq} of account {account}: {wrong:?}"),
                }
            }
        }
    }
}
