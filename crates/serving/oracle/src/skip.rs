//! Why something that the source said is not sent.

use serde::Serialize;
use std::fmt;

/// The most of a source's text that is repeated in a report.
const EXCERPT_CHARS: usize = 120;

/// The kinds that are counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Reason {
    Unreadable,
    CutOff,
    NoQuote,
    OtherSymbol,
    BadPrice,
    BadTime,
    TooOld,
    NotNewer,
    Unchanged,
    Repeated,
    Ambiguous,
    Superseded,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Skip {
    pub reason: Reason,
    pub detail: String,
}

impl Reason {
    pub fn because(self, detail: impl Into<String>) -> Skip {
        Skip { reason: self, detail: detail.into() }
    }

    /// Whether a sound source, rightly described, gives it too.
    pub fn is_routine(self) -> bool {
        use Reason::*;
        matches!(self, NoQuote | OtherSymbol | NotNewer | Unchanged | Superseded)
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// The start of a source's text, made safe for a terminal.
pub(crate) fn excerpt(text: &str) -> String {
    let shown = text.chars().take(EXCERPT_CHARS).map(|it| if it.is_control() { ' ' } else { it });
    format!("`{}`", String::from_iter(shown))
}
