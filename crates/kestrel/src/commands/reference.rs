//! The references under which money moves.

use super::*;
use crate::output::describe_moved;

/// The flag of every command that moves money in or out.
#[derive(clap::Args)]
pub struct ReferenceArg {
    /// Your name for this movement, such as a wire's number. Money moves only once for it, however
    /// often and wherever the command is run [default: a new one]
    #[arg(long)]
    pub reference: Option<Reference>,
}

/// Shows what has run under a reference.
pub async fn show(
    client: &Client,
    sender: AccountId,
    reference: Reference,
    output: Output,
) -> Result<()> {
    let moved = client.movement(sender, reference.clone()).await?;
    output.print(&moved, || match &moved {
        Some(moved) => describe_moved(moved),
        None => format!("reference {reference} has not run so far"),
    })
}
