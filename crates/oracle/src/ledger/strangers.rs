//! Quotes of symbols without a market, which may have been listed since the markets were read.

use crate::quote::Quote;
use std::collections::VecDeque;
use tokio::time::Instant;

/// Past this many, the oldest messages' go.
const QUOTES_MAX: usize = 1 << 17;

/// Those of one message, which are judged together.
pub(super) struct Heard {
    pub quotes: Vec<Quote>,
    /// As in [`crate::source::Message`].
    pub since: Instant,
    pub may_repeat: bool,
}

#[derive(Default)]
pub(super) struct Strangers {
    /// Oldest first, each with whether the markets have been read since.
    messages: VecDeque<(Heard, bool)>,
    quotes: usize,
}

impl Strangers {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn keep(&mut self, heard: Heard) {
        self.push(heard, false);
    }

    fn push(&mut self, heard: Heard, was_read_for: bool) {
        if heard.quotes.is_empty() {
            return;
        }
        self.quotes += heard.quotes.len();
        while self.quotes > QUOTES_MAX
            && let Some((oldest, _)) = self.messages.pop_front()
        {
            self.quotes -= oldest.quotes.len();
        }
        self.messages.push_back((heard, was_read_for));
    }

    /// After a reading of the markets: gives those that now have one, in the order of their arrival.
    pub fn take_listed(&mut self, is_listed: impl Fn(&Quote) -> bool) -> Vec<Heard> {
        let mut all = Vec::new();
        for (heard, was_read_for) in std::mem::take(self).messages {
            let (quotes, rest) = heard.quotes.into_iter().partition::<Vec<_>, _>(&is_listed);
            all.extend((!quotes.is_empty()).then_some(Heard { quotes, ..heard }));
            // A reading that was under way when they came may be older than they are.
            if !was_read_for {
                self.push(Heard { quotes: rest, ..heard }, true);
            }
        }
        all
    }
}
