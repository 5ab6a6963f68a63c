//! Clients that send the largest numbers in any order, and whose connections end at any moment.

use crate::rig::*;
use kestrel_client::Session;
use kestrel_gateway_core::Settings;
use kestrel_types::{client_wire::*, *};
use rand::{Rng, seq::IndexedRandom};

fn message(rng: &mut impl Rng, step: u64) -> ToGateway {
    let mut number = || *[0, 1, 2, step, step, step, u64::MAX - 1, u64::MAX].choose(rng).unwrap();
    let (account, market) = (AccountId(number() as u32), MarketId(number() as u16));
    let (id, after, time) = (number(), number(), Millis(number()));
    let at_least = BlockId { number: BlockNumber(number()), lane: Lane::Slow };
    let stream = *[Stream::Account(account), Stream::Trades(market), Stream::Book(market)]
        .choose(rng)
        .unwrap();
    let ops = [
        order(),
        order(),
        Op::CancelOnDisconnect(Some(Lease { within: time, markets: vec![market] }.into())),
        Op::RevokeKey(KeyId(1)),
        Manage::HandOver(None).of(account),
    ];
    let ops = [ops.choose(rng).unwrap().clone()].into();
    let query = Query::History { stream, after, limit: id as u32 }.into();
    match rng.random_range(0..23) {
        0 => ToGateway::Request { seq: id, resend: true, expires: Some(time), ops },
        1..8 => ToGateway::Request { seq: step, resend: rng.random(), expires: None, ops },
        8..13 => ToGateway::Subscribe { stream, after: rng.random_bool(0.7).then_some(after) },
        13..15 => ToGateway::Unsubscribe(stream),
        15..18 => ToGateway::Query { id, at_least, query },
        18 => ToGateway::WatchBlocks(rng.random()),
        19..22 => ToGateway::Watch {
            watch: *[Watch::Marks, Watch::Orders(market)].choose(rng).unwrap(),
            on: rng.random_ratio(3, 4),
        },
        _ => ToGateway::Status { id },
    }
}

#[test]
fn no_message_and_no_end_of_a_connection_stops_the_gateway_or_leaves_anything_behind() {
    for seed in 0..60 {
        println!("seed {seed}");
        let recent_bytes_max = [0, 1 << 20][seed as usize % 2];
        let settings =
            Settings { history_page: 3, window_ops_min: 4, recent_bytes_max, ..<_>::default() };
        let (mut rig, mut raw) = (Rig::new(seed, settings), Vec::new());
        rig.activate(Rules::NEWEST);
        rig.venue.owners.insert(AccountId(2), AccountId(1));
        for step in 1..500 {
            let account = rig.rng.random_range(0..3);
            if step <= crate::USERS as u64 || rig.rng.random_ratio(1, 8) {
                let (key, after) = (rig.rng.random_range(0..2), Updates::After(UpdateSeq(0)));
                rig.add(if step % 5 == 0 {
                    Session::guest()
                } else {
                    session(account, key, after)
                });
            } else {
                crate::disturb(&mut rig);
            }
            let ready = rig.users.iter_mut().skip(crate::USERS).filter(|it| it.session.is_ready());
            raw.extend(ready.filter_map(|it| it.conn.take()));
            // Those that have ended stay in the list, as a late event of their socket would.
            for conn in &raw {
                let (shard, mut bytes) = (&mut rig.gateway.shard, Vec::new());
                frame::put(&message(&mut rig.rng, step), &mut bytes);
                match rig.rng.random_range(0..100) {
                    0 => shard.disconnect(*conn),
                    1..40 => shard.receive(rig.now, *conn, &bytes),
                    _ => shard.wrote(*conn, shard.output(*conn).len() / 2),
                }
            }
            rig.run_ms(10);
        }
        crate::heal(&mut rig);
        raw.into_iter().for_each(|conn| rig.gateway.shard.disconnect(conn));
        (0..rig.users.len()).for_each(|user| rig.disconnect(user));
        rig.run_ms(3_000);
        assert!(rig.gateway.shard.is_empty());
    }
}
