//! Output for clients of protocol version 4. Batches are framed once for all followers, so these
//! clients get theirs rewritten where that may make a difference.

use super::connection::Caller;
use super::publish::{ANSWERED_TAG, ITEM_TAG, TRADES_TAG};
use kestrel_types::{Event, StreamItem, client_wire::*, codec, envelope::ENVELOPE_TAG, frame};

const OWN: &str = "the gateway's own frames are well formed";

/// Puts the whole frames from `start` on into version 4.
pub(super) fn rewrite(out: &mut Vec<u8>, start: usize, caller: Option<Caller>) {
    if bodies(&out[start..]).all(is_same) {
        return;
    }
    for body in bodies(&out.split_off(start)) {
        match is_same(body) {
            true => frame::put_with(out, |out| out.extend_from_slice(body)),
            false => {
                let message = codec::decode::<FromGateway>(body).expect(OWN);
                // Version 4 reads a proposal as a rejection, so its sender first hears that it may yet run.
                if let Some(seq) = caller.and_then(|it| request_proposed_in(&message, it)) {
                    frame::put(&FromGateway::InDoubt { seq, why: Doubt::RulesNotActive }, out);
                }
                frame::put(&message.for_protocol_4(), out);
            }
        }
    }
}

fn request_proposed_in(message: &FromGateway, caller: Caller) -> Option<u64> {
    let (FromGateway::Answered(update) | FromGateway::Item(StreamItem::Update(update))) = message
    else {
        return None;
    };
    let id =
        update.head.answer.map(|it| it.id).filter(|id| caller.sent(update.head.account, *id))?;
    update.events.iter().any(|it| matches!(it, Event::Proposed(_))).then_some(id.seq)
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
