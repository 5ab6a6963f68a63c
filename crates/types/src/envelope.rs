//! How an event is encoded, so that a reader can pass over one that it does not know.
//!
//! `postcard` gives no lengths, so an unknown variant would leave the rest of a message unreadable.
//! An event that version 4 lacks is therefore wrapped in an [`Envelope`], wherever it is sent or stored.

use crate::{Event, codec, protocol_4::StandIn};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The position of [`Event::Unknown`]. An encoding without this byte holds no envelope.
pub const ENVELOPE_TAG: u8 = 26;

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

impl Envelope {
    #[cold]
    fn wrap(event: &Event, stand_in: Option<&Event>) -> Event {
        let encode = |event: &Event| codec::encode(&Plain(event)).into();
        Event::Unknown(Box::new(Self { event: encode(event), stand_in: stand_in.map(encode) }))
    }

    #[cold]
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
            false => Self::serialize(&Envelope::wrap(self, stand_in.as_ref()), to),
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
    use crate::{client_wire::FromGateway, *};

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
        let event = Event::KeyAdded(KeyId(3));
        let bytes = codec::encode(&Envelope::wrap(&event, Some(&Event::Done)));
        assert_eq!(bytes, [ENVELOPE_TAG, 2, 7, 3, 1, 1, 5]);
        assert_eq!(codec::decode(&bytes), Ok(event));
    }

    #[test]
    fn an_operators_action_of_rules_6_is_told_in_an_envelope() {
        let event = Event::Administered(Admin::WaiveExits { program: AccountId(7) }.into());
        assert_eq!(codec::encode(&event)[0], ENVELOPE_TAG);
    }

    #[test]
    fn a_client_of_version_4_gets_no_envelope_and_no_empty_update() {
        let told = |events: &[Event]| FromGateway::Answered(update(events.to_vec()));
        let known = Event::KeyAdded(KeyId(3));
        assert_eq!(told(&[later(None), known.clone()]).for_protocol_4(), told(&[known]));
        assert_eq!(told(&[later(None)]).for_protocol_4(), told(&[Event::Done]));
    }
}
