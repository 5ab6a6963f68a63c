//! Decodes the commonest requests without the general decoder. See `journal/quick-codecs.md`.
//!
//! It accepts a part of what the general decoder does, with the same result, and gives up on everything else.

use super::writer::MARKS;
use super::{Malformed, Packed, decode, decode_prefix};
use crate::*;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

impl Packed<Request> {
    /// What [`Packed::iter_whole`] gives, in less time.
    pub fn requests(&self) -> impl Iterator<Item = Result<Request, Malformed>> {
        self.read_whole(|item, with_later| {
            let mut reader = Reader { rest: with_later, later: with_later.len() - item.len() };
            reader.request().map_or_else(|| decode(item), Ok)
        })
    }
}

struct Reader<'a> {
    /// It goes on past the request, so that any number can be loaded as one word.
    rest: &'a [u8],
    /// How many bytes follow the request.
    later: usize,
}

impl Reader<'_> {
    #[inline(always)]
    fn request(&mut self) -> Option<Request> {
        let (account, key) = (AccountId(self.number()?), KeyId(self.number()?));
        let id = RequestId { key, session: SessionId(self.number()?), seq: self.number()? };
        let expires = if self.flag()? { Some(Millis(self.number()?)) } else { None };
        let count = self.number::<u64>().filter(|it| *it <= REQUEST_OPS_MAX as u64)?;
        let count = Some(count as usize).filter(|it| *it <= self.rest.len())?;
        let mut ops = SmallVec::from_iter((0..count).map(|_| Op::CancelAll { market: None }));
        for op in &mut ops {
            self.op(op)?;
        }
        (self.rest.len() == self.later).then_some(Request { account, id, expires, ops })
    }

    /// Builds it in its place, over one that owns nothing. A copy of it would wait for every earlier store.
    #[inline(always)]
    fn op(&mut self, place: &mut Op) -> Option<()> {
        let (whole, mut put) = (self.rest, |op| std::mem::forget(std::mem::replace(place, op)));
        match self.byte()? {
            0 => {
                let order = self.order()?;
                let extras = if self.flag()? { Some(self.general()?) } else { None };
                put(Op::Place { order, extras })
            }
            1 => put(Op::Cancel(self.name()?)),
            2 => put(Op::Replace {
                order: self.name()?,
                price: Ticks(self.number()?),
                lots: Lots(self.number()?),
            }),
            _ => {
                self.rest = whole;
                put(self.general()?)
            }
        }
        Some(())
    }

    #[inline(always)]
    fn order(&mut self) -> Option<Order> {
        use TimeInForce::*;
        Some(Order {
            client_id: ClientOrderId(self.number()?),
            market: MarketId(self.number()?),
            side: self.one_of([Side::Buy, Side::Sell])?,
            price: Ticks(self.number()?),
            lots: Lots(self.number()?),
            tif: self.one_of([GoodTillCancel, ImmediateOrCancel, PostOnly, FillOrKill])?,
            reduce_only: self.flag()?,
        })
    }

    #[inline(always)]
    fn name(&mut self) -> Option<OrderRef> {
        Some(match self.flag()? {
            false => OrderRef::Id(ClientOrderId(self.number()?)),
            true => OrderRef::Tag(self.general()?),
        })
    }

    #[inline(always)]
    fn byte(&mut self) -> Option<u8> {
        self.rest.split_off_first().copied()
    }

    #[inline(always)]
    fn one_of<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> Option<T> {
        choices.get(usize::from(self.byte()?)).copied()
    }

    #[inline(always)]
    fn flag(&mut self) -> Option<bool> {
        self.one_of([false, true])
    }

    /// An unsigned number. Up to eight bytes, it takes no branch on its length.
    #[inline(always)]
    fn number<T: TryFrom<u64> + DeserializeOwned>(&mut self) -> Option<T> {
        // The general decoder refuses more bytes than the type can need, even if they are zero.
        let bytes_max = const { (8 * size_of::<T>()).div_ceil(7) }.min(8);
        let word = u64::from_le_bytes(*self.rest.first_chunk()?);
        let ends = !word & MARKS >> (64 - 8 * bytes_max);
        if ends == 0 {
            return self.general();
        }
        self.rest = &self.rest[ends.trailing_zeros() as usize / 8 + 1..];
        gather(word & (ends ^ (ends - 1))).try_into().ok()
    }

    #[inline(always)]
    fn general<T: DeserializeOwned>(&mut self) -> Option<T> {
        let own = &self.rest[..self.rest.len().checked_sub(self.later)?];
        let (value, left) = decode_prefix(own).ok()?;
        self.rest = &self.rest[own.len() - left.len()..];
        Some(value)
    }
}

/// Joins the lower seven bits of each byte.
#[inline(always)]
fn gather(bytes: u64) -> u64 {
    let pairs = (bytes & 0x007f_007f_007f_007f) | (bytes & 0x7f00_7f00_7f00_7f00) >> 1;
    let halves = (pairs & 0x0000_3fff_0000_3fff) | (pairs & 0x3fff_0000_3fff_0000) >> 2;
    (halves & 0x0fff_ffff) | (halves & 0x0fff_ffff_0000_0000) >> 4
}

#[cfg(test)]
mod tests {
    use super::super::samples::Dice;
    use super::*;

    #[test]
    fn whole_and_damaged_requests_decode_as_the_general_decoder_has_them() {
        let (mut quick, mut errors) = (0, 0);
        for seed in 0..20_000 {
            let dice = &mut Dice::new(seed);
            let requests = [(); 3].map(|()| dice.request());
            let whole = Packed::from_iter(&requests);
            assert!(whole.requests().eq(requests.map(Ok)), "seed {seed}");
            let (first, rest) = decode_prefix::<&[u8]>(whole.bytes()).unwrap();
            let with_later = &whole.bytes()[whole.bytes().len() - rest.len() - first.len()..];
            quick += u32::from(Reader { rest: with_later, later: rest.len() }.request().is_some());

            let mut packer = codec::Packer::<Request>::default();
            whole.raw().for_each(|it| packer.push_raw(&dice.damaged(it)));
            for run in [packer.take(), Packed::from_bytes(dice.damaged(whole.bytes()).into())] {
                assert!(run.requests().eq(run.iter_whole()), "seed {seed}");
                errors += run.requests().filter(Result::is_err).count();
            }
        }
        assert!(quick == 20_000 && errors > 20_000, "{quick} {errors}");
    }
}
