//! Writing a message.
//!
//! The library's writer allocates four times for each field, which made it the dearest part of an order. See
//! `journal/fix-without-state-in-gateways.md`.

use crate::message::{BEGIN_STRING, Fields};
use crate::tags::{self, Tag};
use chrono::format::{Item, StrftimeItems};
use hotfix_message::{SOH, field_types::CheckSum, message::Message};
use kestrel_types::{Millis, decimal::DecimalText};
use std::{fmt::Display, sync::LazyLock};

/// Room for a usual report.
const USUAL_BYTES: usize = 256;

/// What a field can be set to.
pub trait Value {
    fn write(self, bytes: &mut Vec<u8>);
}

impl Value for &str {
    fn write(self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(self.as_bytes());
    }
}

impl Value for String {
    fn write(self, bytes: &mut Vec<u8>) {
        self.as_str().write(bytes);
    }
}

impl Value for u64 {
    fn write(self, bytes: &mut Vec<u8>) {
        itoa::Buffer::new().format(self).write(bytes);
    }
}

impl Value for DecimalText {
    fn write(self, bytes: &mut Vec<u8>) {
        self.as_str().write(bytes);
    }
}

pub fn timestamp(time: Millis) -> String {
    static FORMAT: LazyLock<Vec<Item>> =
        LazyLock::new(|| StrftimeItems::new("%Y%m%d-%H:%M:%S%.3f").collect());
    let time = chrono::DateTime::from_timestamp_millis(time.0 as i64).unwrap_or_default();
    let mut text = String::with_capacity(24);
    _ = time.naive_utc().format_with_items(FORMAT.iter()).write_to(&mut text);
    text
}

pub fn put(bytes: &mut Vec<u8>, tag: Tag, value: impl Value) {
    u64::from(tag.tag).write(bytes);
    bytes.push(b'=');
    value.write(bytes);
    bytes.push(SOH);
}

/// A message without its header.
pub struct Outgoing {
    pub kind: &'static str,
    body: Vec<u8>,
    /// A bit for each tag that is set, which other tags share.
    tags: u128,
}

impl Outgoing {
    pub fn new(kind: &'static str) -> Self {
        Self { kind, body: Vec::with_capacity(USUAL_BYTES), tags: 0 }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.body.capacity()
    }

    /// Sets a field in place of any that it has with this tag.
    pub fn set(&mut self, tag: Tag, value: impl Value) {
        let bit = 1 << (tag.tag % 127);
        if self.tags & bit != 0 {
            self.remove(tag);
        }
        self.tags |= bit;
        self.append(tag, value);
    }

    fn remove(&mut self, tag: Tag) {
        let start = format!("{}=", tag.tag);
        let fields = self.body.split_inclusive(|it| *it == SOH);
        self.body = Vec::from_iter(fields.filter(|it| !it.starts_with(start.as_bytes()))).concat();
    }

    /// For a group's fields, which repeat.
    pub fn append(&mut self, tag: Tag, value: impl Value) {
        put(&mut self.body, tag, value);
    }

    pub fn with(mut self, tag: Tag, value: impl Value) -> Self {
        self.set(tag, value);
        self
    }

    pub fn with_any(mut self, tag: Tag, value: Option<impl Value>) -> Self {
        value.into_iter().for_each(|value| self.set(tag, value));
        self
    }

    /// With these fields as a request had them.
    pub fn echoing(self, request: &Message, tags: &[Tag]) -> Self {
        tags.iter().fold(self, |it, tag| it.with_any(tag, request.find(tag)))
    }

    pub fn with_text(self, text: impl Display) -> Self {
        self.with(tags::TEXT, text.to_string())
    }

    /// `header` has the fields from the `MsgType` on.
    pub fn write(&self, header: &[u8], output: &mut Vec<u8>) {
        let start = output.len();
        put(output, tags::BEGIN_STRING, BEGIN_STRING);
        put(output, tags::BODY_LENGTH, (header.len() + self.body.len()) as u64);
        output.extend_from_slice(header);
        output.extend_from_slice(&self.body);
        let CheckSum(sum) = CheckSum::compute(&output[start..]);
        output.extend([
            b'1',
            b'0',
            b'=',
            b'0' + sum / 100,
            b'0' + sum / 10 % 10,
            b'0' + sum % 10,
            SOH,
        ]);
    }
}
