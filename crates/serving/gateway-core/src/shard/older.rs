//! Output for clients of protocol version 4. Batches are framed once for all followers, so these
//! clients get theirs rewritten where that may make a difference.

use super::publish::{ANSWERED_TAG, ITEM_TAG, TRADES_TAG};
use kestrel_types::{client_wire::*, codec, envelope::ENVELOPE_TAG, frame};

const OWN: &str = "the gateway's own frames are well formed";

/// Puts the whole frames from `start` on into version 4.
pub(super) fn rewrite(out: &mut Vec<u8>, start: usize) {
    if bodies(&out[start..]).all(is_same) {
        return;
    }
    for body in bodies(&out.split_off(start)) {
        match is_same(body) {
            true => frame::put_with(out, |out| out.extend_from_slice(body)),
            false => {
                frame::put(&codec::decode::<FromGateway>(body).expect(OWN).for_protocol_4(), out);
            }
        }
    }
}

fn bodies(mut frames: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || take_frame(&mut frames, usize::MAX).expect(OWN))
}

/// Whether a message is plainly the same in both versions, as most of the bytes are.
fn is_same(body: &[u8]) -> bool {
    match body {
        [TRADES_TAG, ..] | [ITEM_TAG, 1 | 2, ..] => true,
        [ITEM_TAG | ANSWERED_TAG, update @ ..] => !update.contains(&ENVELOPE_TAG),
        _ => false,
    }
}
