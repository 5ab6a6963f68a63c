//! What a command says when it cannot tell whether it ran.

use super::line::command_line;
use crate::interrupt::unless_interrupted;
use anyhow::Result;
use kestrel_client::ClientError;
use kestrel_types::{Reference, client_wire::is_control_in_doubt};
use std::path::PathBuf;

/// How to find out, without doing the thing twice.
#[derive(Clone, Debug)]
pub enum Way {
    /// The command only sets or removes something.
    Harmless,
    /// The command changes the cluster, whose status shows the outcome.
    Status,
    /// The note with this id leads to the first answer.
    Noted(String),
    /// The venue knows the movement by its reference.
    Referenced(Reference),
    /// So it does, but finishing needs a file here.
    ReferencedHere(Reference),
}

/// A way, and the key to take it with.
#[derive(Clone, Debug)]
pub struct Advice {
    pub way: Way,
    pub key_file: Option<PathBuf>,
}

impl Advice {
    pub fn doubt(&self, cause: impl ToString) -> InDoubt {
        InDoubt { cause: cause.to_string(), advice: self.clone(), has_run: false }
    }
}

/// The error of a command that may have run, or may yet.
#[derive(Debug)]
pub struct InDoubt {
    pub(super) cause: String,
    pub(super) advice: Advice,
    /// Set if only the command's own last steps are missing.
    pub(super) has_run: bool,
}

impl InDoubt {
    /// For a command that does no harm if it is run twice.
    pub fn harmless(cause: impl ToString) -> Self {
        Advice { way: Way::Harmless, key_file: None }.doubt(cause)
    }
}

impl std::error::Error for InDoubt {}

impl std::fmt::Display for InDoubt {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let fate = if self.has_run { "has run" } else { "may have run, or may yet" };
        writeln!(f, "in doubt: {}. The command {fate}.", self.cause)?;
        let here = "To settle it, run this here. It takes effect only once";
        let (how, extra) = match &self.advice.way {
            Way::Harmless => ("Running it twice does no harm, so to settle it run it again", None),
            Way::Status => ("If `kestrel status` does not show its effect, run it again", None),
            Way::Noted(id) => (here, Some(("--settle", id.clone()))),
            Way::ReferencedHere(it) => (here, Some(("--reference", it.to_string()))),
            Way::Referenced(it) => (
                "To settle it, run this from anywhere. The money moves only once",
                Some(("--reference", it.to_string())),
            ),
        };
        write!(f, "{how}:\n\n  {}", command_line(self.advice.key_file.as_deref(), extra))
    }
}

/// Waits for an answer. The outer error is an [`InDoubt`], and the inner one is the venue's last word.
pub async fn answer<T>(
    advice: &Advice,
    work: impl Future<Output = Result<T, ClientError>>,
) -> Result<Result<T, ClientError>> {
    use kestrel_client::Doubt::TooOld;
    let cause = match unless_interrupted(work).await? {
        None => "interrupted".into(),
        Some(Err(ClientError::InDoubt(why))) if why != TooOld => why.to_string(),
        Some(Err(error @ (ClientError::Ended(_) | ClientError::Unreachable(_)))) => {
            error.to_string()
        }
        Some(Err(ClientError::Control(why))) if is_control_in_doubt(&why) => why,
        Some(outcome) => return Ok(outcome),
    };
    Err(advice.doubt(cause).into())
}

/// Waits for the answer to a control.
pub async fn control<T>(work: impl Future<Output = Result<T, ClientError>>) -> Result<T> {
    Ok(answer(&Advice { way: Way::Status, key_file: None }, work).await??)
}
