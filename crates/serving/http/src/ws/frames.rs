//! Messages as the bytes of their WebSocket frames. A server's frames are not masked, so the same
//! bytes serve any number of sockets.

use crate::{error::ApiError, json::object};
use axum::body::Bytes;
use kestrel_gateway::{Ending, Pulse};
use serde::Serialize;
use std::{cell::Cell, time::Instant};
use tokio_tungstenite::tungstenite::Error;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

/// Some clients limit the size of a frame.
pub const FRAGMENT_BYTES: usize = 64 << 10;
/// What a control frame has room for, beside the code.
const REASON_BYTES_MAX: usize = 123;

thread_local! {
    /// Where a message is worded before its size is known.
    static DRAFT: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub fn message(channel: &str, data: &impl Serialize) -> Bytes {
    let mut text = DRAFT.take();
    serde_json::to_writer(&mut text, &object! {"channel": channel, "data": data})
        .expect("all keys are text");
    let count = text.len().div_ceil(FRAGMENT_BYTES);
    let framed = |piece: &[u8]| FrameHeader::default().len(piece.len() as u64) + piece.len();
    // With room to spare, `Bytes` would allocate once more.
    let mut frames = Vec::with_capacity(text.chunks(FRAGMENT_BYTES).map(framed).sum());
    for (at, piece) in text.chunks(FRAGMENT_BYTES).enumerate() {
        let kind = if at == 0 { Data::Text } else { Data::Continue };
        put(OpCode::Data(kind), at + 1 == count, piece, &mut frames);
    }
    text.clear();
    text.shrink_to(FRAGMENT_BYTES);
    DRAFT.set(text);
    frames.into()
}

pub fn error(why: &impl ToString) -> Bytes {
    message("error", &why.to_string())
}

pub fn ping() -> Bytes {
    control(Control::Ping, Pulse::stamp(Instant::now()).as_bytes())
}

/// A client that has fallen behind learns why, if it soon reads on.
pub fn last_words(why: Ending) -> Bytes {
    let behind = ApiError::Behind.to_string();
    match why {
        Ending::Closed => close(CloseCode::Normal, ""),
        Ending::Behind => [error(&behind), close(CloseCode::Policy, &behind)].concat().into(),
    }
}

/// For input that cannot be read, with the code that RFC 6455 has for it.
pub fn close_for(fault: &Error) -> Bytes {
    match fault {
        Error::Utf8(_) => close(CloseCode::Invalid, "A text message must be UTF-8."),
        Error::Capacity(why) => close(CloseCode::Size, &why.to_string()),
        Error::Protocol(why) => close(CloseCode::Protocol, &why.to_string()),
        Error::Io(why) if why.kind() == std::io::ErrorKind::OutOfMemory => {
            close(CloseCode::Again, "Your sockets have too many long messages under way.")
        }
        _ => last_words(Ending::Closed),
    }
}

fn close(code: CloseCode, reason: &str) -> Bytes {
    let reason = &reason[..reason.floor_char_boundary(REASON_BYTES_MAX)];
    control(Control::Close, &[&u16::from(code).to_be_bytes(), reason.as_bytes()].concat())
}

fn control(kind: Control, payload: &[u8]) -> Bytes {
    let mut frame = Vec::new();
    put(OpCode::Control(kind), true, payload, &mut frame);
    frame.into()
}

fn put(opcode: OpCode, is_final: bool, payload: &[u8], out: &mut Vec<u8>) {
    let header = FrameHeader { opcode, is_final, ..FrameHeader::default() };
    header.format(payload.len() as u64, out).expect("a vector takes all");
    out.extend_from_slice(payload);
}
