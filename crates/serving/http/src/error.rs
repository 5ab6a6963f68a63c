//! How a request fails, and the HTTP status that says whether it may have run.

use crate::TokenKind;
use axum::response::{IntoResponse, Response};
use axum::{Json, http::StatusCode};
use kestrel_client::{ClientError, ReadError};
use kestrel_types::{Millis, QueryError, Reject, decimal::DecimalError};
use serde_json::json;

const MESSAGE_CHARS_MAX: usize = 400;

pub type Result<T> = std::result::Result<T, ApiError>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum ApiError {
    #[error("Failed to deserialize the JSON body: {0}")]
    Malformed(String),
    /// Well formed, but it cannot be done. It had no effect.
    #[error("{0}")]
    Invalid(String),
    /// The same, but an earlier copy may yet run.
    #[error("{0} This attempt had no effect.")]
    NotNow(&'static str),
    #[error(
        "This was signed before a restore, which has no record of it so far. If it ran, it may yet be \
         carried over, so ask the operator before you sign it anew."
    )]
    BeforeRestore,
    #[error(
        "That account is private. Read it with its token in the base URL; see `kestrel token`."
    )]
    Hidden,
    #[error("The token is unknown or revoked.")]
    BadToken,
    #[error(
        "The token is revoked, so it only cancels, and finds the answers of actions that have \
         run. This attempt had no effect."
    )]
    RevokedToken,
    #[error(
        "This action could have been signed for another venue, so it needs {} token of your account in \
         the base URL. kestrelNewToken makes one, and so does `kestrel token new --{}`. This attempt \
         had no effect.",
        if *.0 == TokenKind::Owner { "an owner" } else { "a trade" },
        .0.name()
    )]
    NeedsToken(TokenKind),
    #[error(
        "This socket has logged on with another wallet or account. Give each a socket of its own. This \
         attempt had no effect."
    )]
    OtherWallet,
    #[error("Too many requests are waiting; this one had no effect.")]
    Busy,
    #[error(
        "Too many of this signer's nonces lie in the future; set its clock. This action has not run, \
         but may yet. Send the same body again until it is answered."
    )]
    Early,
    #[error("The answer may lie before {0}, and the venue has kept such things only since then.")]
    NotKept(Millis),
    #[error("A page of combined fills would take over {0} fills; ask for a shorter time.")]
    TooMany(usize),
    #[error(
        "Your subscriptions follow too many live orders together; use fewer, or another gateway."
    )]
    TooManyFollowed,
    #[error("This socket has fallen behind its subscriptions. Read faster, or follow less.")]
    Behind,
    #[error(transparent)]
    Venue(#[from] ClientError),
}

pub fn invalid<T>(message: impl Into<String>) -> Result<T> {
    Err(ApiError::Invalid(brief(&message.into())))
}

/// Messages quote the request, which may be huge.
fn brief(text: &impl ToString) -> String {
    text.to_string().chars().take(MESSAGE_CHARS_MAX).collect()
}

impl From<serde_json::Error> for ApiError {
    fn from(error: serde_json::Error) -> Self {
        Self::Malformed(brief(&error))
    }
}

impl From<kestrel_gateway::Full> for ApiError {
    fn from(_: kestrel_gateway::Full) -> Self {
        Self::Busy
    }
}

impl From<DecimalError> for ApiError {
    fn from(error: DecimalError) -> Self {
        Self::Invalid(brief(&error))
    }
}

impl ApiError {
    pub fn of_query(&self) -> Option<&QueryError> {
        let Self::Venue(ClientError::Read(ReadError::Query(error))) = self else { return None };
        Some(error)
    }

    /// Whether the same read could succeed later.
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::Busy) || self.status().is_server_error()
    }

    pub fn rejection(&self) -> Option<Reject> {
        let QueryError::Rejected(why) = self.of_query()? else { return None };
        Some(*why)
    }

    pub fn status(&self) -> StatusCode {
        match self {
            Self::Malformed(_) => StatusCode::UNPROCESSABLE_ENTITY,
            Self::NotNow(_) => StatusCode::TOO_MANY_REQUESTS,
            Self::Invalid(_) | Self::NotKept(_) | Self::TooMany(_) => StatusCode::BAD_REQUEST,
            Self::Hidden | Self::OtherWallet => StatusCode::FORBIDDEN,
            Self::BadToken | Self::RevokedToken | Self::NeedsToken(_) => StatusCode::UNAUTHORIZED,
            Self::Busy | Self::TooManyFollowed | Self::Behind => StatusCode::TOO_MANY_REQUESTS,
            Self::BeforeRestore | Self::Early | Self::Venue(ClientError::InDoubt(_)) => {
                StatusCode::GATEWAY_TIMEOUT
            }
            Self::Venue(ClientError::Read(ReadError::Query(
                QueryError::Rejected(_)
                | QueryError::TooOld
                | QueryError::BeyondEnd
                | QueryError::Abandoned
                | QueryError::RulesNotActive,
            ))) => StatusCode::BAD_REQUEST,
            Self::Venue(_) => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        // The official SDK needs both keys in any JSON error.
        let body = json!({"code": self.status().as_u16(), "msg": self.to_string()});
        (self.status(), Json(body)).into_response()
    }
}
