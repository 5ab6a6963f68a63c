//! Sorts errors into the package's exceptions.

use crate::json;
use kestrel_client::{ClientError, Doubt, Goodbye, ReadError, RecordsMismatch, SessionError};
use kestrel_types::{QueryError, Reject, client_wire::is_control_in_doubt};
use pyo3::prelude::*;
use serde::Serialize;
use serde_json::Value;

/// The exceptions of `errors.py`.
#[derive(Clone, Copy, PartialEq, Serialize)]
pub enum Kind {
    Refused,
    Rejected,
    Proposed,
    /// An answer will follow.
    InDoubtSoFar,
    InDoubt,
    ReadFailed,
    Unreachable,
    SessionEnded,
    BadInput,
    Other,
}

#[derive(Clone, Serialize)]
pub struct Failure {
    pub kind: Kind,
    reason: Value,
    message: String,
}

impl Failure {
    pub fn new(kind: Kind, reason: impl Serialize, message: impl ToString) -> Self {
        Self { kind, reason: serde_json::json!(reason), message: message.to_string() }
    }

    pub fn bad_input(why: impl ToString) -> Self {
        Self::new(Kind::BadInput, (), why)
    }

    /// For what may change the venue. Only a definite "no" leaves its outcome known.
    pub fn of_request(error: ClientError) -> Self {
        let failure = Self::from(error);
        match failure.kind {
            Kind::Refused | Kind::Rejected | Kind::Proposed | Kind::InDoubtSoFar => failure,
            _ => Self { kind: Kind::InDoubt, ..failure },
        }
    }

    /// For a stream, which has a connection of its own. A bad cursor ends that, and the client goes on.
    pub fn of_stream(error: ClientError) -> Self {
        match error {
            ClientError::Ended(SessionError::Bye(Goodbye::CannotResume(why))) => {
                ClientError::Read(why.into()).into()
            }
            other => other.into(),
        }
    }

    /// The same, when no answer can follow.
    pub fn for_good(self) -> Self {
        if self.kind == Kind::InDoubtSoFar { Self { kind: Kind::InDoubt, ..self } } else { self }
    }
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        use ClientError::*;
        match &error {
            Refused(why) => Self::new(Kind::Refused, why, &error),
            Rejected(why) => Self::new(Kind::Rejected, why, why),
            Proposed(id) => Self::new(Kind::Proposed, id, &error),
            InDoubt(why @ (Doubt::TimedOut | Doubt::NoMajority)) => {
                Self::new(Kind::InDoubtSoFar, why, &error)
            }
            InDoubt(why) => Self::new(Kind::InDoubt, why, &error),
            Read(ReadError::Query(QueryError::Rejected(why))) => {
                Self::new(Kind::ReadFailed, why, &error)
            }
            Read(ReadError::Query(why)) => Self::new(Kind::ReadFailed, why, &error),
            Read(why) => Self::new(Kind::ReadFailed, why, &error),
            Outrun => Self::new(Kind::ReadFailed, "outrun", &error),
            Unreachable(_) => Self::new(Kind::Unreachable, "unreachable", &error),
            Ended(SessionError::Bye(why)) => Self::new(Kind::SessionEnded, why, &error),
            Ended(_) => Self::new(Kind::SessionEnded, "malformed", &error),
            Control(why) if is_control_in_doubt(why) => Self::new(Kind::InDoubt, "control", why),
            Control(why) => Self::new(Kind::Refused, "control", why),
            Unexpected => Self::new(Kind::Other, "unexpected", &error),
        }
    }
}

impl From<RecordsMismatch> for Failure {
    fn from(error: RecordsMismatch) -> Self {
        let reason = match error {
            RecordsMismatch::UnknownCursor(_) => "unknown_cursor",
            RecordsMismatch::UnknownMovement(_) => "unknown_movement",
        };
        Self::new(Kind::ReadFailed, reason, error)
    }
}

/// A rejection's reason, in words.
#[pyfunction]
pub fn rejection_text(reason: &str) -> PyResult<String> {
    Ok(json::read::<Reject>(reason)?.to_string())
}
