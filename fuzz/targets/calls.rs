//! No run of host calls may stop a replica, make money or split the hash.
#![no_main]

use kestrel_examples::probe::{self, Step};
use kestrel_fuzz::{TRADERS, Venue};
use kestrel_types::{codec::decode_prefix, *};

const PROBE: AccountId = AccountId(TRADERS + 1);
const GRANT: Grant = Grant { spend: Atoms(1 << 40), trade: true };

fn account(byte: u8) -> AccountId {
    AccountId(u32::from(byte) % (PROBE.0 + 2))
}

fn next<'a, T: serde::Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *bytes) = decode_prefix(bytes).ok()?;
    Some(value)
}

/// Arguments are cut down to values that mostly exist, except in a raw host call.
fn step(kind: u8, bytes: &mut &[u8]) -> Option<Step> {
    let which: u8 = next(bytes)?;
    let (key, account, market) = ([which % 3], account(which), MarketId(u16::from(which % 3)));
    let step = match kind % 16 {
        0 => probe::get(&key),
        1 => probe::get_at_boundary(&key),
        2 => probe::set(&key, next(bytes)?),
        3 => probe::delete(&key),
        4 => probe::add(&key, &next::<Vec<_>>(bytes)?),
        5 => probe::take(account, next(bytes)?),
        6 => probe::pay(account, next(bytes)?),
        7 => probe::require_margin(account, next(bytes)?),
        8 => probe::liquidate(account, market),
        9 => probe::orders(account, &[Op::place(next(bytes)?)]),
        10 => probe::account(account),
        11 => probe::current_totals(account),
        12 => probe::market(market, next(bytes)?),
        13 => probe::store_digest(&key),
        14 => probe::skip_if_odd(which),
        _ => probe::host(zerocopy::try_transmute!(which).ok()?, next(bytes)?, next(bytes)?),
    };
    Some(if kind & 16 == 0 { step.handled() } else { step })
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut venue, mut bytes, mut script) = (Venue::default(), bytes, Vec::new());
    venue.send(TRADERS, Op::Call(probe::deploy(&[]).into()));
    venue.drain();
    let call = |script: &[Step]| Op::Call(probe::call(PROBE, script, GRANT).into());
    while let [kind, rest @ ..] = bytes {
        bytes = rest;
        match kind {
            0..192 => script.extend(step(*kind, &mut bytes)),
            192..224 => venue.send(account(*kind).0, call(&std::mem::take(&mut script))),
            224..240 => {
                let mark = Ticks(85 + 2 * u32::from(kind % 16));
                venue.send(0, Op::SetPrices(vec![(MarketId(0), mark)]));
            }
            _ => (0..kind - 239).for_each(|_| venue.close(Millis(BLOCK_MS))),
        }
    }
    venue.send(TRADERS, call(&script));
    venue.drain();
});
