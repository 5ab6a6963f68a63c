//! What a socket's unfinished message takes of its caller's share.
//!
//! The library reserves whatever a frame announces, and keeps that memory for good. So this follows the frames' heads
//! as they pass, and says when the library's reader may be swapped for a new one.

use kestrel_gateway::{Full, Share};
use std::io::Cursor;
use tokio_tungstenite::tungstenite::protocol::frame::{FrameHeader, coding::OpCode};

/// A message up to this size needs no room, so nobody else can keep it out.
const FREE_BYTES: usize = 8 << 10;
const HEAD_BYTES_MAX: usize = 14;

pub struct Intake {
    room: Share,
    /// The start of a frame's head.
    head: Vec<u8>,
    /// What has yet to come of a frame's payload.
    left: u64,
    /// What the frames so far have announced of a message that needs more.
    begun: Option<u64>,
    has_grown: bool,
}

impl Intake {
    pub fn new(room: Share) -> Self {
        Self { room, head: Vec::new(), left: 0, begun: None, has_grown: false }
    }

    /// Takes the bytes that the library is about to get. It leaves faulty and overlong frames to that.
    pub fn pass(&mut self, mut bytes: &[u8], message_bytes_max: usize) -> Result<(), Full> {
        loop {
            let payload = self.left.min(bytes.len() as u64);
            (self.left, bytes) = (self.left - payload, &bytes[payload as usize..]);
            if bytes.is_empty() {
                return Ok(());
            }
            let known = self.head.len();
            self.head.extend(&bytes[..bytes.len().min(HEAD_BYTES_MAX.saturating_sub(known))]);
            let mut cursor = Cursor::new(&self.head);
            let Ok(Some((head, length))) = FrameHeader::parse(&mut cursor) else { return Ok(()) };
            (self.left, bytes) = (length, &bytes[cursor.position() as usize - known..]);
            self.head.clear();
            let size = length.saturating_add(self.begun.unwrap_or(0));
            if let OpCode::Data(_) = head.opcode {
                self.begun = (!head.is_final).then_some(size);
            }
            if size > FREE_BYTES as u64 && length <= message_bytes_max as u64 {
                self.has_grown = true;
                self.room.grow_to((size as usize).min(2 * message_bytes_max))?;
            }
        }
    }

    /// Call it when the library has no whole message left. If it is true, the room has been given back.
    pub fn is_due_for_a_new_reader(&mut self) -> bool {
        let is_due =
            self.has_grown && self.left == 0 && self.head.is_empty() && self.begun.is_none();
        if is_due {
            self.has_grown = false;
            self.room.shrink_to(0);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_gateway::{Party, Shares};
    use tokio_tungstenite::tungstenite::protocol::frame::coding::{Control, Data};

    fn frame(opcode: OpCode, is_final: bool, length: usize) -> Vec<u8> {
        let (head, mut bytes) =
            (FrameHeader { opcode, is_final, mask: Some([1; 4]), ..<_>::default() }, Vec::new());
        head.format(length as u64, &mut bytes).unwrap();
        [bytes, vec![0x81; length]].concat()
    }

    #[test]
    fn a_message_has_room_from_its_head_to_its_end_however_it_is_cut() {
        let message = [
            frame(OpCode::Data(Data::Text), false, 70_000),
            frame(OpCode::Control(Control::Ping), true, 3),
            frame(OpCode::Data(Data::Continue), true, 200),
        ];
        for size in [1, 5, 14, 4_096] {
            let shares = Shares::new(50_000);
            let [mut first, mut second] =
                [(); 2].map(|()| Intake::new(shares.nothing(Party::VENUE)));
            let bytes = message.concat();
            first.pass(&bytes[..14], 1 << 20).unwrap();
            assert_eq!(second.pass(&bytes[..14], 1 << 20), Err(Full));
            drop((first, second));

            let shares = Shares::new(100_000);
            let mut intake = Intake::new(shares.nothing(Party::VENUE));
            let mut pieces = bytes.chunks(size).peekable();
            while let Some(piece) = pieces.next() {
                intake.pass(piece, 1 << 20).unwrap();
                assert_eq!(intake.is_due_for_a_new_reader(), pieces.peek().is_none());
            }
            assert!(shares.take_many(Party::VENUE, 200_000).is_ok());
        }
    }
}
