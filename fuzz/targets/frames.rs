//! No bytes from a client may stop a gateway, and none from a gateway may stop a client.
#![no_main]

use kestrel_client::Session;
use kestrel_gateway_core::{Gateway, Settings};
use kestrel_types::node_wire::{FromReplica, Pulse, ToReplica};
use kestrel_types::*;
use std::time::Duration;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    _ = codec::decode::<ToReplica>(bytes);
    let version = kestrel_types::LinkVersions::SPOKEN.newest;
    _ = codec::decode::<FromReplica>(bytes).map(|it| kestrel_net::expand(it, version));
    let (now, node) = (Duration::from_secs(1), NodeId(1));
    let mut gateway = Gateway::new(now, 1, &[node], Settings::default());
    gateway.uplink.link_up(now, node);
    let pulse = Pulse { term: 1, leads: true, serves: true, ..Pulse::default() };
    gateway.uplink.receive(now, node, FromReplica::Pulse(pulse));
    gateway.poll(now);
    let (session_floor, last_update) = Default::default();
    let key = KeyInfo {
        account: AccountId(1),
        id: KeyId(0),
        role: Role::Owner,
        session_floor,
        last_update,
    };
    let stranger = gateway.shard.connect(now, [0; 32]);
    let trader = gateway.shard.connect_trusted(Some((key, SessionId(1))));

    // Each length-prefixed piece is sent as a well-formed frame, and the rest as it is.
    let (mut stream, mut rest) = (Vec::new(), bytes);
    while let Ok((body, tail)) = codec::decode_prefix::<&[u8]>(rest) {
        frame::put_with(&mut stream, |out| out.extend(body));
        rest = tail;
    }
    stream.extend(rest);
    let mut client = Session::<()>::guest();
    let mut client_lives = true;
    for piece in stream.chunks(bytes.len() % 23 + 1) {
        gateway.shard.receive(now, stranger, piece);
        gateway.shard.receive(now, trader, piece);
        gateway.poll(now);
        client_lives = client_lives && client.receive(piece, drop).is_ok();
    }
    gateway.poll(now * 60);
});
