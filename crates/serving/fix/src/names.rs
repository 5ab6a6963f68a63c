//! A `ClOrdID` as an order's client id and tag.
//!
//! The venue stores those two, so any gateway can give the text back, in any session. Each is mixed with the
//! other, so that both are unique if the text is, and so that no other protocol's order reads as a text.

use crate::message::{Fault, Fields, Result};
use crate::tags::Tag;
use kestrel_types::{ClientOrderId, GivenName, OrderTag};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

/// The top bits of such a client id. It stays a positive `long` in Java.
const MARK: u64 = 7 << 60;
const ID_BITS: u64 = (1 << 60) - 1;
/// A text is a number in this base. The digit 0 ends it, and the others are the printable characters.
const BASE: u128 = 95;
const TAG_CHARS: usize = 19;
const ID_CHARS: usize = 8;
/// In place of a text's last characters, it says that the tag is a UUID. One more means capitals, and two no dashes.
const UUID: u64 = 1 << 53;
const DASHES: [usize; 4] = [8, 13, 18, 23];
/// Begins the `ClOrdID` by which an order without one is known. Its `OrderID` follows.
const UNNAMED: char = '#';

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name {
    pub id: ClientOrderId,
    pub tag: OrderTag,
}

impl Name {
    pub fn read(message: &impl Fields, tag: Tag) -> Result<Self> {
        Self::of(message.text(tag)?).ok_or_else(|| {
            let why =
                "it must be a UUID, or up to 27 ASCII characters without spaces or a leading #";
            Fault::Value.of(tag, why)
        })
    }

    pub fn of(text: &str) -> Option<Self> {
        let (low, high) = pack_text(text).or_else(|| pack_uuid(text))?;
        let tag = OrderTag(low ^ xxh3_128(&high.to_le_bytes()));
        Some(Self {
            id: ClientOrderId(MARK | (high ^ xxh3_64(&tag.0.to_le_bytes())) & ID_BITS),
            tag,
        })
    }

    fn text(self) -> Option<String> {
        let high = (self.id.0 ^ xxh3_64(&self.tag.0.to_le_bytes())) & ID_BITS;
        let low = self.tag.0 ^ xxh3_128(&high.to_le_bytes());
        let text = match high.checked_sub(UUID) {
            Some(form) => spell_uuid(low, form),
            None => characters(low).chain(characters(high.into())).collect(),
        };
        (Self::of(&text) == Some(self)).then_some(text)
    }
}

impl From<Name> for GivenName {
    fn from(Name { id, tag }: Name) -> Self {
        Self { id, tag }
    }
}

/// Whether a `ClOrdID` can stand for this client id.
pub fn is_given(id: ClientOrderId) -> bool {
    id.0 & !ID_BITS == MARK
}

/// The `ClOrdID` of any order.
pub fn spelled(id: ClientOrderId, tag: Option<OrderTag>) -> String {
    tag.and_then(|tag| Name { id, tag }.text()).unwrap_or_else(|| format!("{UNNAMED}{id}"))
}

/// The client id that a `ClOrdID` stands for.
pub fn id_of(text: &str) -> Option<ClientOrderId> {
    match text.strip_prefix(UNNAMED) {
        Some(number) => number.parse().ok(),
        None => Some(Name::of(text)?.id),
    }
}

fn pack_text(text: &str) -> Option<(u128, u64)> {
    let fits = (1..=TAG_CHARS + ID_CHARS).contains(&text.len());
    let is_plain = text.bytes().all(|it| it.is_ascii_graphic()) && !text.starts_with(UNNAMED);
    let number = |part: &[u8]| part.iter().rfold(0, |sum, it| sum * BASE + u128::from(it - b' '));
    let (first, last) = text.as_bytes().split_at(text.len().min(TAG_CHARS));
    (fits && is_plain).then(|| (number(first), number(last) as u64))
}

fn characters(number: u128) -> impl Iterator<Item = char> {
    let rests = std::iter::successors(Some(number), |it| Some(it / BASE)).take_while(|it| *it > 0);
    rests.map(|it| char::from(b' ' + (it % BASE) as u8))
}

fn pack_uuid(text: &str) -> Option<(u128, u64)> {
    let number = u128::from_str_radix(&text.replace('-', ""), 16).ok()?;
    let form = (0..4).find(|form| spell_uuid(number, *form) == text)?;
    Some((number, UUID + form))
}

fn spell_uuid(number: u128, form: u64) -> String {
    let mut text = if form & 1 == 0 { format!("{number:032x}") } else { format!("{number:032X}") };
    DASHES.into_iter().filter(|_| form & 2 == 0).for_each(|at| text.insert(at, '-'));
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn a_name_reads_back_as_it_was_written(
            text in "[!$-~][!-~]{0,26}|[0-9a-f]{32}|[0-9A-F]{8}(-[0-9A-F]{4}){3}-[0-9A-F]{12}"
        ) {
            let Name { id, tag } = Name::of(&text).unwrap();
            assert_eq!(spelled(id, Some(tag)), text);
            assert_eq!(id_of(&text), Some(id));
        }
    }

    #[test]
    fn texts_that_differ_only_at_one_end_share_neither_id_nor_tag() {
        let [one, two, three] = [("a", "1"), ("b", "1"), ("a", "2")];
        let name = |(first, last)| Name::of(&format!("{first}{}{last}", "-".repeat(25))).unwrap();
        for other in [two, three].map(name) {
            assert!(other.id != name(one).id && other.tag != name(one).tag);
        }
    }

    #[test]
    fn other_texts_are_refused_and_other_orders_go_by_their_ids() {
        let mixed_case = "123e4567-E89b-12d3-a456-426614174000";
        for text in ["", "a b", "#1", "é", &"x".repeat(28), mixed_case, &"+".repeat(32)] {
            assert_eq!(Name::of(text), None, "{text}");
        }
        for tag in [None, Some(OrderTag(5))] {
            assert_eq!(spelled(ClientOrderId(7), tag), "#7");
        }
        assert_eq!(id_of("#7"), Some(ClientOrderId(7)));
    }
}
