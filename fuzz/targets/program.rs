//! No program may stop a replica, whether it is refused, deployed or called. The first byte is
//! the length of the input that follows, and the rest is the code.
#![no_main]

use kestrel_fuzz::{TRADERS, Venue};
use kestrel_types::*;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok((input, code)) = codec::decode_prefix::<&[u8]>(bytes) else { return };
    let mut venue = Venue::default();
    let call = |target, input: &[u8], gas| {
        let (input, grant) = (input.to_vec().into(), Grant { spend: Atoms(1 << 40), trade: true });
        Op::Call(
            Call { target, input, gas_limit: Gas(gas), late_gas_limit: Gas(300_000), grant }.into(),
        )
    };
    let deploy_gas = kestrel_examples::probe::deploy(&[]).gas_limit.0;
    venue.send(TRADERS, call(Target::Deploy(code.to_vec().into()), &[0; 4], deploy_gas));
    venue.drain();
    venue.send(TRADERS, call(Target::Program(AccountId(TRADERS + 1)), input, 300_000));
    venue.drain();
});
