//! Encodes the commonest output with one check for room, to the same bytes as the general encoder. See
//! `journal/quick-codecs.md`.

use super::encode_into;
use super::writer::{MARKS, short_number, spread};
use crate::envelope::ENVELOPE_TAG;
use crate::*;

/// Appends the start of an update that has so many events.
#[inline(always)]
pub fn encode_head(
    &UpdateHead { account, seq, answer }: &UpdateHead,
    events: usize,
    out: &mut Vec<u8>,
) {
    Room::write::<80>(
        out,
        #[inline(always)]
        |to| {
            to.number(account.0).number(seq.0).byte(answer.is_some().into());
            if let Some(answer) = answer {
                to.answer(answer);
            }
            to.number(events as u64)
        },
    );
}

/// Appends an event.
#[inline(always)]
pub fn encode_event(event: &Event, out: &mut Vec<u8>) {
    match *event {
        Event::Placed { order, order_id, ref extras } => {
            let Order { client_id, market, side, price, lots, tif, reduce_only } = order;
            Room::write::<64>(
                out,
                #[inline(always)]
                |to| {
                    to.byte(0).number(client_id.0).number(market.0).byte(side as u8);
                    to.number(price.0).number(lots.0).byte(tif as u8).byte(reduce_only.into());
                    to.number(order_id.0).byte(extras.is_some().into())
                },
            );
            extras.iter().for_each(|it| encode_into(it, out));
        }
        Event::Cancelled { client_id, market, lots } => Room::write::<32>(
            out,
            #[inline(always)]
            |to| to.byte(1).number(client_id.0).number(market.0).number(lots.0),
        ),
        Event::Replaced { client_id, market, order_id, price, lots } => Room::write::<48>(
            out,
            #[inline(always)]
            |to| {
                to.byte(2).number(client_id.0).number(market.0).number(order_id.0);
                to.number(price.0).number(lots.0)
            },
        ),
        Event::Gone(OrderRef::Id(id)) => Room::write::<32>(
            out,
            #[inline(always)]
            |to| to.byte(3).byte(0).number(id.0),
        ),
        Event::Done => out.push(5),
        Event::Filled(ref fill) if matches!(fill.kind, FillKind::Maker | FillKind::Taker) => {
            encode_fill(fill, out)
        }
        Event::Held { orders } => Room::write::<32>(
            out,
            #[inline(always)]
            |to| to.enveloped(33, |to| to.number(orders)),
        ),
        Event::Turn(ref turn) => encode_turn(turn, out),
        _ => encode_generally(event, out),
    }
}

#[inline(never)]
fn encode_generally(event: &Event, out: &mut Vec<u8>) {
    encode_into(event, out);
}

/// Appends the event that has this turn.
#[inline]
pub fn encode_turn(turn: &Turn, out: &mut Vec<u8>) {
    if turn.rejected.is_some() || turn.remainder.is_some() {
        return encode_generally(&Event::Turn(Box::new(*turn)), out);
    }
    Room::write::<64>(
        out,
        #[inline(always)]
        |to| {
            to.enveloped(34, |to| {
                to.answer(turn.answer).number(turn.place).number(turn.order_id.0).byte(0).byte(0)
            })
        },
    );
}

#[inline]
fn encode_fill(fill: &Fill, out: &mut Vec<u8>) {
    let (Some(client_id), Some(order_id)) = (fill.client_id, fill.order_id) else {
        return encode_generally(&Event::Filled(Box::new(*fill)), out);
    };
    Room::write::<144>(
        out,
        #[inline(always)]
        |to| {
            to.byte(11)
                .byte(2)
                .number(client_id.0)
                .number(order_id.0)
                .byte(fill.tag.is_some().into());
            if let Some(tag) = fill.tag {
                to.number(tag.0);
            }
            to.number(fill.market.0)
                .number(fill.trade.0)
                .byte(fill.side as u8)
                .number(fill.price.0);
            to.number(fill.lots.0).number(fill.lots_left.0).byte(fill.kind as u8);
            to.signed(fill.fee.0).signed(fill.realised.0).signed(fill.position.0.into())
        },
    );
}

/// Appends a trade.
#[inline]
pub fn encode_trade(&Trade { market, seq, price, lots, taker_side }: &Trade, out: &mut Vec<u8>) {
    Room::write::<48>(
        out,
        #[inline(always)]
        |to| {
            to.number(market.0).number(seq.0).number(price.0).number(lots.0).byte(taker_side as u8)
        },
    );
}

/// Bytes that have been set aside, and how many of them are written.
struct Room<'a> {
    bytes: &'a mut [u8],
    used: usize,
}

impl<'a> Room<'a> {
    /// `BYTES` must be seven more than `write` can use.
    #[inline(always)]
    fn write<const BYTES: usize>(
        out: &mut Vec<u8>,
        write: impl for<'r, 'b> FnOnce(&'r mut Room<'b>) -> &'r mut Room<'b>,
    ) {
        let start = out.len();
        out.extend_from_slice(&[0; BYTES]);
        let used = write(&mut Room { bytes: &mut out[start..][..BYTES], used: 0 }).used;
        out.truncate(start + used);
    }

    #[inline(always)]
    fn byte(&mut self, byte: u8) -> &mut Self {
        self.bytes[self.used] = byte;
        self.used += 1;
        self
    }

    #[inline(always)]
    fn number(&mut self, number: impl Into<u128>) -> &mut Self {
        let mut number = number.into();
        while number >> 56 != 0 {
            self.word((spread(number as u64) | MARKS, 8));
            number >>= 56;
        }
        self.word(short_number(number as u64))
    }

    #[inline(always)]
    fn word(&mut self, (word, length): (u64, usize)) -> &mut Self {
        self.bytes[self.used..][..8].copy_from_slice(&word.to_le_bytes());
        self.used += length;
        self
    }

    #[inline(always)]
    fn signed(&mut self, number: i128) -> &mut Self {
        self.number(((number << 1) ^ (number >> 127)) as u128)
    }

    #[inline(always)]
    fn answer(&mut self, Answer { id, ordinal }: Answer) -> &mut Self {
        self.number(id.key.0).number(id.session.0).number(id.seq).number(ordinal)
    }

    /// An event of under 128 bytes that has no stand-in.
    #[inline(always)]
    fn enveloped(&mut self, tag: u8, fields: impl FnOnce(&mut Self) -> &mut Self) -> &mut Self {
        let start = self.byte(ENVELOPE_TAG as u8).byte(0).used;
        self.bytes[start - 1] = (fields(self.byte(tag)).used - start) as u8;
        self.byte(0)
    }
}

#[cfg(test)]
mod tests {
    use super::super::samples::Dice;
    use super::*;

    #[test]
    fn updates_and_trades_have_the_bytes_that_postcard_gives_them() {
        for seed in 0..100_000 {
            let dice = &mut Dice::new(seed);
            let (update, trade, mut out) = (dice.update(), dice.trade(), Vec::new());
            encode_head(&update.head, update.events.len(), &mut out);
            update.events.iter().for_each(|event| encode_event(event, &mut out));
            encode_trade(&trade, &mut out);
            assert_eq!(
                out,
                postcard::to_stdvec(&(&update, trade)).unwrap(),
                "{update:?} {trade:?}"
            );
        }
    }
}
