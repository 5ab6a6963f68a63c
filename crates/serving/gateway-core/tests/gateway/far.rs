//! A gateway whose round trip to the replicas is many blocks.

use crate::rig::*;
use kestrel_client::Notice;
use kestrel_gateway_core::Settings;
use kestrel_types::{client_wire::*, *};
use std::time::Duration;

#[test]
fn a_gateway_that_is_a_second_from_the_replicas_answers_every_read() {
    let mut rig = Rig::new(1, Settings::default());
    let user = rig.log_on(1, 0, Updates::AnswersOnly);
    for _ in 0..110 {
        rig.way += Duration::from_millis(10);
        rig.run_ms(50);
    }
    rig.run_ms(40_000);
    for id in 0..20 {
        let (at_least, query) = (BlockId::default(), Query::Markets.into());
        rig.users[user].session.send(&ToGateway::Query { id, at_least, query });
        rig.run_ms(170);
    }
    rig.run_ms(7_000);
    let is_answer = |it: &&Notice<()>| matches!(it, Notice::Reply { result, .. } if result.is_ok());
    assert_eq!(rig.users[user].notices.iter().filter(is_answer).count(), 20);
}
