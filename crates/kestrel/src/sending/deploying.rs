//! Deploying once, although the same line may bring other code the second time: a crate is built
//! again, and each release has its own examples.

use super::unsettled::id_of;
use super::{Answered, Draft, Guard, Note, Sender, Sent};
use anyhow::{Result, bail};
use kestrel_types::*;

impl Sender {
    /// Sends a call or a deployment, which must happen once.
    pub async fn call(&self, call: Call) -> Result<Answered> {
        let op = Op::Call(call.into());
        let unsettled = self.unsettled(&op);
        let note = match self.other_deployment(&op)? {
            None => self.left_behind(&unsettled)?,
            Some(note) if self.settles.is_some() => Some(note),
            Some(note) => match self.left_behind(&unsettled)? {
                None => bail!(
                    "nothing was sent: a deployment of other code was left in doubt, perhaps by \
                     this same line. With --settle {}, this shows its answer if it has run, and \
                     deploys only if it has not. If it was another program, remove {}",
                    id_of(&note),
                    note.path().display()
                ),
                own => own,
            },
        };
        self.once_after(note, &unsettled, async { Ok(Draft::new(op, None)) }, Guard::Note).await
    }

    /// The note of a deployment of other code by this account, which `--settle` names if it is given.
    fn other_deployment(&self, op: &Op) -> Result<Option<Note<Sent>>> {
        let Some(code) = code_of(op) else { return Ok(None) };
        for path in self.unsettled(op).all_commands() {
            // Locking another command's note would make its retry take it for one that still runs.
            let is_other = |sent: Sent| {
                code_of(&sent.op).is_some_and(|it| it != code)
                    && self.unsettled(&sent.op).owns(&path)
            };
            if Note::peek(&path).is_some_and(is_other)
                && let Some(note) = Note::take(&path)?
                && self.settles.as_ref().is_none_or(|id| *id == id_of(&note))
            {
                return Ok(Some(note));
            }
        }
        Ok(None)
    }
}

fn code_of(op: &Op) -> Option<&[u8]> {
    let Op::Call(call) = op else { return None };
    Some(call.target.code()?)
}
