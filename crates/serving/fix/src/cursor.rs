//! How far a client has been told of each account: the `ResumeCursor`.

use kestrel_types::{AccountId, Millis, UpdateSeq};

/// An event of an account's stream. It stands for that event and all before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub update: UpdateSeq,
    /// Its place in the update, or [`Self::LAST`].
    pub place: u32,
}

impl Position {
    pub const LAST: u32 = u32::MAX;

    pub fn end_of(update: UpdateSeq) -> Self {
        Self { update, place: Self::LAST }
    }

    /// The last update that it stands for all of.
    pub fn last_whole(self) -> UpdateSeq {
        UpdateSeq(self.update.0.saturating_sub(u64::from(self.place != Self::LAST)))
    }

    /// It is also the `ExecID` of the event's report.
    pub fn write(self, account: AccountId, text: &mut String) {
        let mut digits = itoa::Buffer::new();
        text.push_str(digits.format(account.0));
        text.push('-');
        text.push_str(digits.format(self.update.0));
        if self.place != Self::LAST {
            text.push('-');
            text.push_str(digits.format(self.place));
        }
    }

    fn read(text: &str) -> Option<(AccountId, Self)> {
        let mut numbers = text.splitn(3, '-');
        let (account, update) = (numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?);
        let place = numbers.next().map_or(Ok(Self::LAST), str::parse).ok()?;
        Some((account, Self { update, place }))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// No block of those events is later. A venue that was rolled back gives their numbers to later ones.
    pub time: Millis,
    pub accounts: Vec<(AccountId, Position)>,
}

impl Cursor {
    /// Its first field is its version.
    const START: &str = "1:";

    pub fn write(time: Millis, accounts: impl Iterator<Item = (AccountId, Position)>) -> String {
        let mut text = String::with_capacity(48) + Self::START + itoa::Buffer::new().format(time.0);
        for (account, position) in accounts {
            text.push(':');
            position.write(account, &mut text);
        }
        text
    }

    pub fn read(text: &str) -> Option<Self> {
        let (time, accounts) = text.strip_prefix(Self::START)?.split_once(':')?;
        let accounts = accounts.split(':').map(Position::read).collect::<Option<_>>()?;
        Some(Self { time: time.parse().ok()?, accounts })
    }

    pub fn of(&self, account: AccountId) -> Option<Position> {
        self.accounts.iter().find(|it| it.0 == account).map(|it| it.1)
    }
}
