//! What a command says when it cannot tell whether it ran.

use crate::interrupt::unless_interrupted;
use anyhow::Result;
use kestrel_client::ClientError;
use kestrel_types::{Reference, client_wire::CONTROL_UNANSWERED};

/// How to find out, without doing the thing twice.
#[derive(Clone, Debug)]
pub enum Advice {
    /// The command only sets or removes something.
    Harmless,
    /// The command changes the cluster, whose status shows the outcome.
    Status,
    /// A note lets the same line find the first answer.
    Noted,
    /// The venue knows the movement by its reference.
    Referenced(Reference),
    /// Nothing could be noted, or the first answer is no longer known.
    Look,
}

/// The error of a command that may have run, or may yet.
#[derive(Debug)]
pub struct InDoubt {
    pub cause: String,
    pub advice: Advice,
}

impl InDoubt {
    /// For a command that does no harm if it is run twice.
    pub fn harmless(cause: impl ToString) -> Self {
        Self { cause: cause.to_string(), advice: Advice::Harmless }
    }
}

impl std::error::Error for InDoubt {}

impl std::fmt::Display for InDoubt {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        writeln!(f, "in doubt: {}. The command may have run, or may yet.", self.cause)?;
        let (how, reference) = match &self.advice {
            Advice::Harmless => {
                ("Running it twice does no harm, so to settle it run it again", None)
            }
            Advice::Status => ("If `kestrel status` does not show its effect, run it again", None),
            Advice::Noted => ("To settle it, run it again here. It takes effect only once", None),
            Advice::Referenced(it) => {
                ("To settle it, run this from anywhere. The money moves only once", Some(it))
            }
            Advice::Look => {
                return write!(
                    f,
                    "Run again, it could take effect twice: see `kestrel events` first"
                );
            }
        };
        write!(f, "{how}:\n\n  {}", command_line(reference))
    }
}

/// This process's command line, for a shell, with a reference if it lacks one.
fn command_line(reference: Option<&Reference>) -> String {
    let mut words = Vec::from_iter(std::env::args_os().map(|it| it.to_string_lossy().into_owned()));
    let has_one = words.iter().any(|it| it == "--reference" || it.starts_with("--reference="));
    if let Some(reference) = reference.filter(|_| !has_one) {
        let at = words.iter().position(|it| it == "--").unwrap_or(words.len());
        words.splice(at..at, ["--reference".into(), reference.to_string()]);
    }
    shlex::try_join(words.iter().map(String::as_str)).expect("no argument holds a zero byte")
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
        Some(Err(ClientError::Control(why))) if why == CONTROL_UNANSWERED => why,
        Some(outcome) => return Ok(outcome),
    };
    Err(InDoubt { cause, advice: advice.clone() }.into())
}

/// Waits for the answer to something that does no harm if it is done twice.
pub async fn harmless<T>(work: impl Future<Output = Result<T, ClientError>>) -> Result<T> {
    Ok(answer(&Advice::Harmless, work).await??)
}

/// Waits for the answer to a control.
pub async fn control<T>(work: impl Future<Output = Result<T, ClientError>>) -> Result<T> {
    Ok(answer(&Advice::Status, work).await??)
}
