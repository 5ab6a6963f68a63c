use super::*;
use crate::scenario::Scenario;
use crate::swarm::Trouble;
use crate::workload::{Maker, Workload};
use kestrel_http::{Hex, Wallet};
use kestrel_types::{client_wire::Refusal, *};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use tungstenite::protocol::frame::{Frame, coding::Data, coding::OpCode};

const OPENED: &[u8] = b"HTTP/1.1 101 Switching Protocols\r\n\r\n";
type Bot = BotSession<u64>;

/// Gives it the bytes one by one, and returns what became of actions.
fn feed(bot: &mut Bot, bytes: &[u8]) -> Result<Vec<BotNotice<u64>>, Trouble> {
    use BotNotice::*;
    let mut notices = Vec::new();
    for byte in bytes.chunks(1) {
        bot.receive(byte, &mut Books::default(), |notice| notices.push(notice))?;
    }
    notices.retain(|it| matches!(it, Done { .. } | Refused { .. } | InDoubt { .. }));
    Ok(notices)
}

/// The message comes in two fragments.
fn hear(bot: &mut Bot, channel: &str, data: Value) -> Result<Vec<BotNotice<u64>>, Trouble> {
    let (mut start, mut bytes) =
        (json!({"channel": channel, "data": data}).to_string(), Vec::new());
    let end = Frame::message(start.split_off(9), OpCode::Data(Data::Continue), true);
    Frame::message(start, OpCode::Data(Data::Text), false).format(&mut bytes).unwrap();
    end.format(&mut bytes).unwrap();
    feed(bot, &bytes)
}

fn answer(bot: &mut Bot, id: u64, payload: Value) -> Result<Vec<BotNotice<u64>>, Trouble> {
    hear(bot, "post", json!({"id": id, "response": {"payload": payload}}))
}

/// Its frame is its nonce.
fn post(bot: &mut Bot, nonce: u8) {
    bot.post(
        Action { nonce: nonce.into(), ops: <_>::default(), frame: [nonce].into() },
        nonce.into(),
    );
}

fn open_bot() -> Bot {
    let mut bot = Bot::new("token".into(), Hex([0; 20]), Vec::new());
    feed(&mut bot, OPENED).unwrap();
    bot
}

#[test]
fn a_wait_ends_only_with_the_last_fill_of_the_answer() {
    let mut bot = open_bot();
    let fill = json!({"fills": [{
        "coin": "M0", "px": "1000.0", "sz": "2.0", "side": "B", "time": 1, "startPosition": "0.0",
        "closedPnl": "0.0", "oid": 7, "cloid": "0x1", "crossed": true, "fee": "0.5", "kestrelTrade": 1,
    }]});
    let statuses = [json!({"filled": {"oid": 7, "totalSz": "4.0", "avgPx": "1000.0"}})];
    post(&mut bot, 1);
    assert_eq!(hear(&mut bot, "userFills", fill.clone()), Ok(vec![]));
    let ran = json!({"status": "ok", "response": {"data": {"statuses": statuses}}});
    assert_eq!(answer(&mut bot, 1, ran.clone()), Ok(vec![]));
    let done = BotNotice::Done { tag: 1, rejections: Vec::new() };
    assert_eq!(hear(&mut bot, "userFills", fill), Ok(vec![done]));
    assert!(matches!(answer(&mut bot, 1, ran), Err(Trouble::Lasting(_))));
}

#[test]
fn only_a_first_attempt_is_refused_by_a_busy_gateway() {
    let mut bot = open_bot();
    post(&mut bot, 1);
    bot.disconnected();
    post(&mut bot, 2);
    feed(&mut bot, OPENED).unwrap();
    assert!(bot.output().ends_with(&[1, 2]));
    let [first, second] = [1, 2].map(|id| answer(&mut bot, id, json!({"code": 429})).unwrap());
    assert_eq!(first, [BotNotice::InDoubt { nonce: 1 }]);
    assert_eq!(second, [BotNotice::Refused { tag: 2, why: Refusal::Overloaded }]);
    [1, 1, 2].into_iter().for_each(|nonce| bot.repost(nonce));
    assert!(bot.output().ends_with(&[1, 2, 1]));
}

#[test]
fn actions_stand_for_every_operation_and_name_only_orders_that_were_placed() {
    let text =
        "markets = 3\nmakers = 1\nresting_orders = 1500\n[[phase]]\nbatch = [[1, 1], [40, 1]]
        op_mix = [['place', 40], ['cancel', 30], ['replace', 20], ['cancel_all', 10]]";
    let workload = &Workload::new(Scenario::parse(text).unwrap());
    let mut maker = Maker::new(workload, 0).listing_swept();
    let mut sent =
        Vec::from_iter(std::iter::from_fn(|| maker.preload(workload)).flatten().map(tagged));
    let (mut signer, mut live) =
        (Signer::new(vec![Wallet::generate()], Millis(1)), BTreeSet::new());
    for _ in 0..200 {
        let ops = maker.request(workload, 0.0);
        let actions = signer.sign(workload, &mut maker, ops.clone(), 0);
        assert_eq!(actions.iter().map(|it| it.1 as usize).sum::<usize>(), ops.len());
        assert!(actions.iter().all(|it| it.0.ops.len() < REQUEST_OPS_MAX));
        sent.extend(actions.into_iter().flat_map(|it| it.0.ops));
        for op in sent.drain(..) {
            assert!(match (&op, op.target()) {
                (Op::Place { extras: Some(extras), .. }, _) => live.insert(extras.tag.unwrap()),
                (Op::Cancel(_), Some(OrderRef::Tag(tag))) => live.remove(tag),
                (_, target) => matches!(target, Some(OrderRef::Tag(tag)) if live.contains(tag)),
            });
        }
        assert!(live.is_empty() || !matches!(ops.last(), Some(Op::CancelAll { .. })));
    }
}

#[test]
fn a_large_bot_has_enough_wallets_for_its_nonces_to_keep_to_the_clock() {
    let text = "makers = 1\nresting_orders = 0\n[[phase]]\nduration_s = 1\nops_per_s = 2500";
    let workload = &Workload::new(Scenario::parse(text).unwrap());
    let count = u64::from(workload.wallets_of(0).get());
    assert_eq!(count, 3);
    let wallets = (0..count).map(|_| Wallet::generate()).collect();
    let (mut signer, mut maker) = (Signer::new(wallets, Millis(7_000)), Maker::new(workload, 0));
    let mut at = 0.0;
    while let Some(due) = maker.next_due(workload, at) {
        let (ops, due_ms) = (maker.request(workload, due), (due * 1e3) as u64);
        for (action, _) in signer.sign(workload, &mut maker, ops, due_ms) {
            assert!((7_000 + due_ms..7_050 + due_ms).contains(&(action.nonce / count)));
        }
        at = due;
    }
}
