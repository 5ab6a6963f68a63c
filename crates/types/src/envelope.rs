//! How an event is encoded, so that a reader can pass over one that it does not know.
//!
//! `postcard` gives no lengths, so an unknown variant would leave the rest of a message unreadable.
//! An event that version 4 lacks is therefore wrapped in an [`Envelope`], wherever it is sent or stored.

use crate::{Event, codec, stand_ins::StandIn};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cell::Cell;

/// An event that not every reader knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    /// Its plain encoding.
    event: bytes::Bytes,
    /// The encoding of what a reader that cannot decode it takes in its place, if anything.
    stand_in: Option<bytes::Bytes>,
}

/// An event in its derived encoding, without an envelope.
struct Plain<E>(E);

impl Serialize for Plain<&Event> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Event::serialize(self.0, to)
    }
}

impl<'de> Deserialize<'de> for Plain<Event> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Event::deserialize(from).map(Self)
    }
}

/// The position of [`Event::Unknown`].
pub(crate) const ENVELOPE_TAG: u32 = 26;

/// Is encoded as [`bytes::Bytes`] are.
struct Raw<'a>(&'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self.0)
    }
}

/// Writes what [`Event::Unknown`] would. Every taker has two such events, so it allocates nothing.
#[inline(never)]
fn wrap<S: Serializer>(event: &Event, stand_in: Option<&Event>, to: S) -> Result<S::Ok, S::Error> {
    thread_local!(static ROOM: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let mut room = ROOM.take();
    room.clear();
    codec::encode_into(&Plain(event), &mut room);
    let length = room.len();
    stand_in.inspect(|it| codec::encode_into(&Plain(*it), &mut room));
    let fields = (Raw(&room[..length]), stand_in.map(|_| Raw(&room[length..])));
    let written = to.serialize_newtype_variant("Event", ENVELOPE_TAG, "unknown", &fields);
    ROOM.set(room);
    written
}

impl Envelope {
    #[inline(never)]
    fn open(self: Box<Self>) -> Event {
        let decode = |bytes: &[u8]| codec::decode::<Plain<Event>>(bytes).ok().map(|it| it.0);
        let known = decode(&self.event).or_else(|| decode(self.stand_in.as_ref()?));
        known.unwrap_or(Event::Unknown(self))
    }
}

impl Serialize for Event {
    #[inline]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let stand_in = match self.stand_in() {
            StandIn::Itself => return Self::serialize(self, to),
            StandIn::Other(event) => Some(event),
            StandIn::None => None,
        };
        match to.is_human_readable() || matches!(self, Self::Unknown(_)) {
            true => Self::serialize(self, to),
            false => wrap(self, stand_in.as_ref(), to),
        }
    }
}

impl<'de> Deserialize<'de> for Event {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(match Self::deserialize(from)? {
            Self::Unknown(envelope) => envelope.open(),
            known => known,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::*;

    /// An event of some later release, at a position that this one does not have.
    fn later(stand_in: Option<Event>) -> Event {
        let stand_in = stand_in.map(|it| codec::encode(&it).into());
        Event::Unknown(Box::new(Envelope { event: vec![120, 7, 7, 7].into(), stand_in }))
    }

    fn update(events: impl IntoIterator<Item = Event>) -> Update {
        let head = UpdateHead { account: AccountId(1), seq: UpdateSeq(1), answer: None };
        Update { head, events: events.into_iter().collect() }
    }

    #[test]
    fn a_reader_passes_over_a_later_event_or_takes_its_stand_in() {
        let known = Event::KeyAdded(KeyId(3));
        let sent = update([later(Some(Event::Done)), later(None), known.clone()]);
        let got: Update = codec::decode(&codec::encode(&sent)).unwrap();
        assert_eq!(got, update([Event::Done, later(None), known]));
        assert_eq!(got.per_op().map(<[_]>::len).collect::<Vec<_>>(), [2, 1]);
    }

    #[test]
    fn a_reader_that_knows_the_event_gets_it_and_not_its_stand_in() {
        let event = Event::Rejected { client_id: None, reason: Reject::TooManyMatches };
        let bytes = codec::encode(&event);
        assert_eq!(bytes, [26, 3, 4, 0, 38, 1, 3, 4, 0, 16]);
        assert_eq!(codec::decode(&bytes), Ok(event));
    }

    #[test]
    fn an_operators_action_of_rules_6_is_told_in_an_envelope() {
        let event = Event::Administered(Admin::WaiveExits { program: AccountId(7) }.into());
        assert_eq!(u32::from(codec::encode(&event)[0]), ENVELOPE_TAG);
    }
}
