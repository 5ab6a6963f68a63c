//! What can go wrong for a [`crate::Client`].

use crate::SessionError;
use kestrel_types::{ProposalId, Reject, client_wire::*};

/// Why a client's call gave no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The request has not run and never will.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// The request may have run, or may yet.
    #[error("in doubt: {0}")]
    InDoubt(Doubt),
    /// The engine turned the operation down, in a durable block.
    #[error("rejected: {0}")]
    Rejected(Reject),
    /// The operation has not run, and does once a second operator's key approves it.
    #[error("not done yet: it waits for a second key's approval, as proposal {0}")]
    Proposed(ProposalId),
    /// A query or a subscription failed.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// A replica turned a control down, or its answer was lost.
    #[error("{0}")]
    Control(String),
    /// No gateway served the client in time. The text is the last attempt's failure.
    #[error("no gateway can serve: {0}")]
    Unreachable(String),
    /// The session has ended for good. Requests that it had sent are in doubt.
    #[error(transparent)]
    Ended(#[from] SessionError),
    /// A list of several pages changed faster than it could be read.
    #[error("the list changes faster than its pages can be read; follow the account's stream")]
    Outrun,
    /// The gateway's answer is not of the kind that was asked for.
    #[error("the gateway gave an answer of the wrong kind")]
    Unexpected,
}
