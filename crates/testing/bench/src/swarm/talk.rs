//! What a swarm needs of a client's session, whichever protocol that speaks.

use super::Heard;
use crate::bot::{Books, BotSession};
use kestrel_client::{Goodbye, Scout, Session, SessionError};
use kestrel_types::{SessionId, client_wire::ToGateway};
use std::time::Instant;

#[derive(Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "most are native, and a box would cost each request a cache miss"
)]
pub enum Talk<T> {
    Native(Session<T>),
    Bot(Box<BotSession<T>>),
}

/// Why a connection must end.
#[derive(Debug, PartialEq)]
pub enum Trouble {
    /// Another gateway may serve.
    Passing(String),
    /// Likewise, and at once.
    Stopping,
    /// The session cannot go on.
    Lasting(String),
}

macro_rules! either {
    ($talk:expr, $session:ident => $value:expr) => {
        match $talk {
            Talk::Native($session) => $value,
            Talk::Bot($session) => $value,
        }
    };
}

impl<T> Talk<T> {
    pub fn is_bot(&self) -> bool {
        matches!(self, Self::Bot(_))
    }

    /// A bot's actions are each a session of their own.
    pub fn id(&self) -> SessionId {
        if let Self::Native(session) = self { session.id() } else { SessionId(0) }
    }

    pub fn is_ready(&self) -> bool {
        either!(self, it => it.is_ready())
    }

    /// Whether its gateway owes it something.
    pub fn is_waiting(&self) -> bool {
        match self {
            _ if !self.is_ready() => true,
            Self::Native(session) => session.unanswered().len() > 0,
            Self::Bot(bot) => bot.is_waiting(),
        }
    }

    pub fn output(&self) -> &[u8] {
        either!(self, it => it.output())
    }

    pub fn wrote(&mut self, count: usize) {
        either!(self, it => it.wrote(count));
    }

    pub fn disconnected(&mut self) {
        either!(self, it => it.disconnected());
    }

    pub fn ping(&mut self) {
        match self {
            Self::Native(session) => session.send(&ToGateway::Ping),
            Self::Bot(bot) => bot.ping(),
        }
    }

    pub fn scout(&self) -> Scout {
        match self {
            Self::Native(session) => Scout::new(session),
            Self::Bot(_) => Scout::new(&Session::<()>::guest()),
        }
    }

    /// Decodes bytes that were read `at` that time.
    pub fn receive(
        &mut self,
        bytes: &[u8],
        at: Instant,
        books: &mut Books,
        mut hear: impl FnMut(Heard<T>),
    ) -> Result<(), Trouble> {
        let session = match self {
            Self::Bot(bot) => {
                return bot.receive(bytes, books, |notice| hear(Heard::Bot(notice, at)));
            }
            Self::Native(session) => session,
        };
        session.receive_runs(bytes, |notice| hear(Heard::Notice(notice, at))).map_err(|error| {
            match error {
                SessionError::Bye(Goodbye::Stopping) => Trouble::Stopping,
                SessionError::Bye(why) if why.is_transient() => Trouble::Passing(why.to_string()),
                error => Trouble::Lasting(error.to_string()),
            }
        })
    }
}
