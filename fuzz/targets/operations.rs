//! No operation or query that decodes may stop a replica, make money or split the hash.
#![no_main]

use kestrel_fuzz::{TRADERS, Venue};
use kestrel_types::{Millis, codec::decode_prefix};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut venue, mut bytes) = (Venue::default(), bytes);
    while let [step, rest @ ..] = bytes {
        bytes = rest;
        match step % 8 {
            6 => venue.close(Millis(u64::from(*step).pow(3))),
            7 => {
                let Ok((query, rest)) = decode_prefix(bytes) else { continue };
                bytes = rest;
                _ = venue.machine.query(&query);
            }
            account => {
                let Ok((op, rest)) = decode_prefix(bytes) else { continue };
                bytes = rest;
                venue.send(u32::from(account) % TRADERS + 1, op);
            }
        }
    }
    venue.drain();
});
