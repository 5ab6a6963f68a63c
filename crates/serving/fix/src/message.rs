//! Reading a message's fields, and saying what is wrong with them.

use crate::tags::Tag;
use chrono::format::{Item, Parsed, StrftimeItems};
use hotfix_message::dict::{FieldLocation, IsFieldDefinition};
use hotfix_message::message::Message;
use hotfix_message::{FieldMap, Part, RepeatingGroup};
use kestrel_types::Millis;
use kestrel_types::decimal::{DecimalError, Scale};
use std::{fmt::Display, str::FromStr, sync::LazyLock};

pub const BEGIN_STRING: &str = "FIX.4.4";

/// What is wrong with a field. Each number is a `SessionRejectReason`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    BadTag = 0,
    Missing = 1,
    Misplaced = 2,
    Empty = 4,
    Value = 5,
    Format = 6,
    CompId = 9,
    SendingTime = 10,
    MessageType = 11,
    Repeated = 13,
    GroupOrder = 15,
    GroupCount = 16,
    /// The field is well formed, but the venue has no use for its value. The request is turned down, and
    /// not the message.
    Unusable = 99,
}

/// Why a message is not acted on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Flaw {
    pub tag: u32,
    pub fault: Fault,
    /// It names the tag.
    pub text: String,
}

pub type Result<T> = std::result::Result<T, Flaw>;

impl Fault {
    pub fn of(self, tag: Tag, why: impl Display) -> Flaw {
        Flaw { tag: tag.tag, fault: self, text: format!("{} ({}): {why}", tag.name, tag.tag) }
    }

    pub fn of_number(self, tag: u32, why: impl Display) -> Flaw {
        Flaw { tag, fault: self, text: format!("tag {tag}: {why}") }
    }
}

/// A message, or an entry of one of its groups. All the values that are read are UTF-8.
pub trait Fields {
    fn part_with(&self, tag: Tag) -> &FieldMap;

    fn find(&self, tag: Tag) -> Option<&str> {
        str::from_utf8(self.part_with(tag).get_raw(tag.tag())?).ok()
    }

    fn text(&self, tag: Tag) -> Result<&str> {
        self.find(tag).ok_or_else(|| Fault::Missing.of(tag, "it is required"))
    }

    /// The text of a number. FIX has none of the decorations that our parsers allow people.
    fn numeral(&self, tag: Tag) -> Result<&str> {
        let text = self.text(tag)?;
        if text.starts_with('+') || text.contains(|it: char| it == '_' || it.is_whitespace()) {
            return Err(Fault::Format.of(tag, "a number has no spaces, underscores or leading +"));
        }
        Ok(text)
    }

    fn number<T: FromStr>(&self, tag: Tag) -> Result<T> {
        let number = self.numeral(tag)?.parse();
        number.map_err(|_| Fault::Format.of(tag, "it must be a whole number"))
    }

    /// What a field's value stands for, among those that it may have.
    fn choice<T: Copy>(&self, tag: Tag, choices: &[(&str, T)]) -> Result<T> {
        let text = self.text(tag)?;
        choices.iter().find(|it| it.0 == text).map(|it| it.1).ok_or_else(|| {
            let all = Vec::from_iter(choices.iter().map(|it| it.0)).join(", ");
            Fault::Value.of(tag, format!("it must be one of {all}"))
        })
    }

    /// Reads a field only if it is there.
    fn maybe<T>(&self, tag: Tag, read: impl FnOnce(&Self, Tag) -> Result<T>) -> Result<Option<T>> {
        self.find(tag).map(|_| read(self, tag)).transpose()
    }

    fn flag(&self, tag: Tag) -> Result<bool> {
        let flag = self.maybe(tag, |it, tag| it.choice(tag, &[("Y", true), ("N", false)]));
        Ok(flag?.unwrap_or(false))
    }

    /// A price or a size, as a count of its market's steps.
    fn steps<T: TryFrom<i128>>(&self, tag: Tag, scale: Scale) -> Result<T> {
        scale.parse_float(self.numeral(tag)?).map_err(|error| match error {
            DecimalError::NotANumber(_) => Fault::Format.of(tag, error),
            _ => Fault::Unusable.of(tag, error),
        })
    }

    fn time(&self, tag: Tag) -> Result<Millis> {
        static FORMAT: LazyLock<Vec<Item>> =
            LazyLock::new(|| StrftimeItems::new("%Y%m%d-%H:%M:%S%.f").collect());
        let mut parsed = Parsed::new();
        chrono::format::parse(&mut parsed, self.text(tag)?, FORMAT.iter())
            .and_then(|()| parsed.to_naive_datetime_with_offset(0))
            .map(|time| Millis(time.and_utc().timestamp_millis().max(0) as u64))
            .map_err(|_| Fault::Format.of(tag, "it must be a time such as 20270110-09:30:00.250"))
    }

    fn group(&self, count: Tag) -> Result<&[RepeatingGroup]> {
        let entries = self.part_with(count).groups.get(&count.tag()).map_or(&[][..], Vec::as_slice);
        if self.number::<usize>(count)? != entries.len() {
            return Err(Fault::GroupCount.of(count, format!("{} entries follow", entries.len())));
        }
        Ok(entries)
    }
}

impl Fields for Message {
    fn part_with(&self, tag: Tag) -> &FieldMap {
        match tag.location {
            FieldLocation::Header => self.header().get_field_map(),
            _ => self.get_field_map(),
        }
    }
}

impl Fields for RepeatingGroup {
    fn part_with(&self, _: Tag) -> &FieldMap {
        self.get_fields()
    }
}
