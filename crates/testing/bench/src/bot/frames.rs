//! A client's side of the WebSocket protocol. Whole messages are read in place, without a copy.

use kestrel_types::client_wire::PartialFrame;
use std::io::Cursor;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};
use tungstenite::protocol::frame::{Frame, FrameHeader};

/// What the gateway has sent.
pub enum Incoming<'a> {
    /// It has agreed to speak this protocol.
    Opened,
    Message(&'a [u8]),
    Ping(&'a [u8]),
    /// It has refused or ended the connection, or cannot be understood.
    Closed(String),
}

#[derive(Debug, Default)]
pub struct Reader {
    input: PartialFrame,
    is_open: bool,
    /// The start of a message that comes in fragments.
    fragments: Vec<u8>,
}

impl Reader {
    pub fn read<E>(
        &mut self,
        bytes: &[u8],
        mut take: impl FnMut(Incoming) -> Result<(), E>,
    ) -> Result<(), E> {
        self.input.feed(bytes, |rest| {
            if !self.is_open {
                let Some(end) = rest.windows(4).position(|it| it == b"\r\n\r\n") else {
                    return Ok(());
                };
                let head = String::from_utf8_lossy(&rest[..end]);
                let status = head.lines().next().unwrap_or_default();
                if !status.starts_with("HTTP/1.1 101") {
                    return take(Incoming::Closed(status.into()));
                }
                (self.is_open, *rest) = (true, &rest[end + 4..]);
                take(Incoming::Opened)?;
            }
            loop {
                let mut cursor = Cursor::new(*rest);
                let (header, length) = match FrameHeader::parse(&mut cursor) {
                    Ok(Some(frame)) => frame,
                    Ok(None) => return Ok(()),
                    Err(error) => return take(Incoming::Closed(error.to_string())),
                };
                let after_header = &rest[cursor.position() as usize..];
                let Some((body, later)) = after_header.split_at_checked(length as usize) else {
                    return Ok(());
                };
                *rest = later;
                match header.opcode {
                    OpCode::Data(_) if !header.is_final => self.fragments.extend(body),
                    OpCode::Data(Data::Continue) => {
                        self.fragments.extend(body);
                        take(Incoming::Message(&std::mem::take(&mut self.fragments)))?;
                    }
                    OpCode::Data(_) => take(Incoming::Message(body))?,
                    OpCode::Control(Control::Ping) => take(Incoming::Ping(body))?,
                    OpCode::Control(Control::Pong) => {}
                    OpCode::Control(_) => {
                        take(Incoming::Closed("the gateway closed its socket".into()))?
                    }
                }
            }
        })
    }
}

pub fn opening(host: &str, path: &str) -> Vec<u8> {
    let key = tungstenite::handshake::client::generate_key();
    let request = format!(
        "GET {path} HTTP/1.1\r\nHost: {host}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
         Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {key}\r\n\r\n"
    );
    request.into_bytes()
}

pub fn put_text(text: String, out: &mut Vec<u8>) {
    put(Frame::message(text, OpCode::Data(Data::Text), true), out);
}

pub fn put_pong(ping: &[u8], out: &mut Vec<u8>) {
    put(Frame::pong(ping.to_vec()), out);
}

fn put(mut frame: Frame, out: &mut Vec<u8>) {
    frame.header_mut().mask = Some(rand::random());
    frame.format(out).expect("a vector takes every byte");
}
