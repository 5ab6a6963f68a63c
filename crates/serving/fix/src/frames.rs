//! Finds where a message ends, and parses it by the dictionary.
//!
//! The library trusts a tag to be digits, and lets a repeated field replace the first. So each message is
//! screened before it sees it, and its fields are counted afterwards.

use crate::message::{BEGIN_STRING, Fault, Fields, Flaw, Result};
use crate::tags;
use hotfix_message::message::{Config, Message};
use hotfix_message::parsed_message::{GarbledReason, InvalidReason, ParsedMessage};
use hotfix_message::{FieldMap, MessageBuilder, Part, SOH, dict::Dictionary};
use std::sync::LazyLock;

const START: &[u8] = b"8=FIX.4.4\x019=";
const LENGTH_DIGITS_MAX: usize = 9;
const TAG_DIGITS_MAX: usize = 9;
/// As in `10=123` and its separator.
const TRAILER_BYTES: usize = 7;

static PARSER: LazyLock<MessageBuilder> = LazyLock::new(|| {
    let dictionary = Dictionary::from_quickfix_spec(crate::DICTIONARY).expect("it is valid");
    MessageBuilder::new(dictionary, Config::default()).expect("it has a header and a trailer")
});

/// The first message, once it is whole. After an error, nobody can tell where the next begins.
pub fn first(bytes: &[u8], bytes_max: usize) -> Result<Option<&[u8]>> {
    if let Some(at) = bytes.iter().zip(START).position(|(got, due)| got != due) {
        return Err(match at <= "8=".len() + BEGIN_STRING.len() {
            true => Fault::Value.of(tags::BEGIN_STRING, "a message begins with 8=FIX.4.4"),
            false => Fault::Missing.of(tags::BODY_LENGTH, "it is a message's second field"),
        });
    }
    let rest = bytes.get(START.len()..).unwrap_or_default();
    let digits = rest.iter().take(LENGTH_DIGITS_MAX).take_while(|it| it.is_ascii_digit()).count();
    let Some(&after) = rest.get(digits) else { return Ok(None) };
    let length = whole_number(&rest[..digits]).filter(|_| after == SOH);
    let length = length.ok_or_else(|| Fault::Format.of(tags::BODY_LENGTH, "it is no number"))?;
    let body_end = START.len() + digits + 1 + length as usize;
    if body_end + TRAILER_BYTES > bytes_max {
        let why = format!("a message may have {bytes_max} bytes at most");
        return Err(Fault::Value.of(tags::BODY_LENGTH, why));
    }
    let Some(frame) = bytes.get(..body_end + TRAILER_BYTES) else { return Ok(None) };
    match frame[body_end - 1..] {
        [SOH, b'1', b'0', b'=', _, _, _, SOH] => Ok(Some(frame)),
        _ => Err(Fault::Value.of(tags::BODY_LENGTH, "no CheckSum of three digits follows there")),
    }
}

/// The whole messages at the start of some input.
pub fn all(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let frame = first(bytes, usize::MAX).ok()??;
        bytes = &bytes[frame.len()..];
        Some(frame)
    })
}

fn whole_number(digits: &[u8]) -> Option<u32> {
    let is_plain =
        (1..=TAG_DIGITS_MAX).contains(&digits.len()) && digits.iter().all(u8::is_ascii_digit);
    is_plain.then(|| digits.iter().fold(0, |sum, digit| sum * 10 + u32::from(digit - b'0')))
}

/// Each field's tag, if it has one, and its value.
fn raw_fields(frame: &[u8]) -> impl Iterator<Item = (Option<u32>, &[u8])> {
    frame[..frame.len() - 1].split(|it| *it == SOH).map(|field| {
        let Some(at) = field.iter().position(|it| *it == b'=') else { return (None, field) };
        (whole_number(&field[..at]).filter(|tag| *tag > 0), &field[at + 1..])
    })
}

/// One field of a message that may not parse.
pub fn glimpse(frame: &[u8], tag: tags::Tag) -> Option<&str> {
    let (_, value) = raw_fields(frame).find(|it| it.0 == Some(tag.tag))?;
    str::from_utf8(value).ok().filter(|it| !it.is_empty())
}

pub fn parse(frame: &[u8]) -> Result<Message> {
    let count = screen(frame)?;
    match PARSER.build(frame) {
        ParsedMessage::Valid(message) if tags_of(&message).count() == count => Ok(message),
        ParsedMessage::Valid(message) => Err(repeated(frame, &message)),
        ParsedMessage::Invalid { reason, message } => Err(invalid(reason, &message)),
        ParsedMessage::Garbled(GarbledReason::InvalidChecksum) => {
            Err(Fault::Value.of(tags::CHECK_SUM, "it is not the sum of the message's bytes"))
        }
        ParsedMessage::Garbled(_) | ParsedMessage::UnexpectedError(_) => {
            Err(Fault::Missing.of(tags::MSG_TYPE, "it is a message's third field"))
        }
    }
}

/// Whether a field is free text that nothing reads. Engines write that in ISO 8859-1 as well as in UTF-8.
fn is_ignored(tag: u32) -> bool {
    use tags::*;
    [SENDER_SUB_ID, SENDER_LOCATION_ID, TARGET_SUB_ID, TEXT].iter().any(|it| it.tag == tag)
}

/// Gives the number of fields.
fn screen(frame: &[u8]) -> Result<usize> {
    let (mut count, mut last, is_ascii) = (0, 0, frame.is_ascii());
    for (tag, value) in raw_fields(frame) {
        let Some(tag) = tag else {
            return Err(Fault::BadTag.of_number(last, "the field after it has no valid tag"));
        };
        if value.is_empty() {
            return Err(Fault::Empty.of_number(tag, "it has no value"));
        } else if !(is_ascii || is_ignored(tag) || str::from_utf8(value).is_ok()) {
            return Err(Fault::Format.of_number(tag, "it is not UTF-8"));
        } else if tag == tags::CHECK_SUM.tag && whole_number(value).is_none_or(|it| it > 255) {
            return Err(Fault::Format.of(tags::CHECK_SUM, "it is no number below 256"));
        }
        (count, last) = (count + 1, tag);
    }
    Ok(count)
}

fn tags_of(message: &Message) -> impl Iterator<Item = u32> {
    fn within(part: &FieldMap) -> Box<dyn Iterator<Item = u32> + '_> {
        let entries = part.groups.values().flatten().flat_map(|it| within(it.get_fields()));
        Box::new(part.fields.keys().map(|tag| tag.get()).chain(entries))
    }
    let parts = [message.header().get_field_map(), message.get_field_map()];
    parts.into_iter().flat_map(within).chain([tags::CHECK_SUM.tag])
}

/// Names a tag that the parser has kept fewer of than were sent.
fn repeated(frame: &[u8], message: &Message) -> Flaw {
    let mut surplus = std::collections::BTreeMap::<u32, i64>::new();
    raw_fields(frame).flat_map(|it| it.0).for_each(|tag| *surplus.entry(tag).or_default() += 1);
    tags_of(message).for_each(|tag| *surplus.entry(tag).or_default() -= 1);
    let tag = surplus.into_iter().find(|it| it.1 > 0).map_or(0, |it| it.0);
    Fault::Repeated.of_number(tag, "it appears more than once")
}

fn invalid(reason: InvalidReason, header: &Message) -> Flaw {
    match reason {
        InvalidReason::InvalidField(tag) | InvalidReason::InvalidGroup(tag) => {
            let kind = header.find(tags::MSG_TYPE).unwrap_or_default();
            let why = format!("the dictionary has no such field at this place of a message {kind}");
            Fault::Misplaced.of_number(tag, why)
        }
        InvalidReason::InvalidOrderInGroup { tag, group_tag } => {
            Fault::GroupOrder.of_number(tag, format!("it is out of order in the group {group_tag}"))
        }
        InvalidReason::RequiredFieldMissing { tag, .. } => {
            Fault::Missing.of_number(tag, "it is required")
        }
        InvalidReason::InvalidMsgType(_) | InvalidReason::InvalidComponent(_) => unsupported(),
    }
}

pub fn unsupported() -> Flaw {
    Fault::MessageType.of(tags::MSG_TYPE, "this session takes no such message")
}
