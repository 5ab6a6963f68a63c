//! Puts a number from the edge of a range into any field of any operation or host call. The generators know
//! only the fields that somebody thought of, and one overflow would stop every replica.

use crate::generate::{Mix, World, history_with};
use crate::script::Step;
use kestrel_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// At or beside the end of a type, or of one of the rules' ranges.
fn edge(random: &mut ChaCha8Rng) -> u128 {
    const BITS: [u32; 18] = [0, 7, 8, 15, 16, 24, 25, 31, 32, 36, 40, 53, 63, 64, 79, 96, 127, 128];
    let power = 1_u128.checked_shl(BITS[random.random_range(0..BITS.len())]).unwrap_or(0);
    power.wrapping_sub(random.random_range(0..3))
}

/// Replaces one number of an operation's encoding, unless that makes it no operation.
fn with_any_field(op: &Op, random: &mut ChaCha8Rng) -> Option<Op> {
    let bytes = codec::encode(op);
    let mut numbers = Vec::from_iter(bytes.split_inclusive(|byte| *byte < 0x80));
    let (at, number) = (random.random_range(0..numbers.len()), codec::encode(&edge(random)));
    numbers[at] = &number;
    codec::decode(&numbers.concat()).ok()
}

/// A probe's input holds its host calls and scripts as the venue reads them.
fn overwrite(input: &[u8], random: &mut ChaCha8Rng) -> Vec<u8> {
    let (mut input, number) = (input.to_vec(), edge(random).to_le_bytes());
    let (at, width) = (random.random_range(0..=input.len()), 1 << random.random_range(0..5));
    input[at..].iter_mut().zip(&number[..width]).for_each(|(old, new)| *old = *new);
    input
}

fn history(seed: u64) -> Vec<Step> {
    let features =
        [World::operators_act, World::customers_act, World::owners_act, World::brackets_act];
    let mix = Mix { size: 1, admin: 2, extreme: 0, calls: 15, restores: 0 };
    let mut steps = history_with(features[seed as usize % 4], seed, mix);
    let (random, middle) = (&mut ChaCha8Rng::seed_from_u64(seed), steps.len() / 2);
    // The first steps open the accounts and deploy the programs.
    for step in &mut steps[middle / 4..] {
        let Step::Request(request) = step else { continue };
        for op in &mut request.ops {
            if let Op::Call(call) = op
                && random.random_ratio(2, 3)
            {
                call.input = overwrite(&call.input, random).into();
            } else if random.random_ratio(1, 5)
                && let Some(new) = (0..20).find_map(|_| with_any_field(op, random))
            {
                *op = new;
            }
        }
    }
    if let Some(earlier) = [Rules(5), Rules(6), Rules::OLDEST_SERVED].get(seed as usize % 4) {
        steps.insert(middle, Step::Activate(*earlier));
    }
    steps
}

#[test]
fn any_field_at_the_edge_of_its_range() {
    let must_see = "Committed Trapped Refused WakeUp Liquidated AmountOutOfRange TimeOutOfRange SettingOutOfRange";
    crate::agree_on(history, 0..64, must_see);
}
