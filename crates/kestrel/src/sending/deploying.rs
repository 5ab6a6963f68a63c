//! Calling, deploying and upgrading once, although the same line may bring other bytes the second time: a crate
//! is built again, each release has its own examples, and an upgrade changes a schema.

use super::unsettled::{Unsettled, id_of};
use super::{Answered, Draft, Guard, Note, Sender, Sent};
use anyhow::{Result, bail};
use kestrel_types::*;

impl Sender {
    /// Sends a call or a deployment, which must happen once.
    ///
    /// If making it reads the venue, a retry could make another call, or fail. So give it a `name` that has
    /// only what its line says. `call` is then awaited only if no earlier run has had the effect.
    pub async fn call(
        &self,
        name: Option<String>,
        call: impl Future<Output = Result<Call>>,
    ) -> Result<Answered> {
        let op = async { anyhow::Ok(Op::Call(call.await?.into())) };
        let named = name.map(|it| self.unsettled(&it));
        if let Some(by_name) = &named
            && let Some(note) = by_name.take_by_alias(|path| self.may_settle(path))?
        {
            let unsettled = self.unsettled(&note.content.op).with_alias(named);
            let draft = async { Ok(Draft::new(op.await?, None)) };
            return self.once_after(Some(note), &unsettled, draft, Guard::Note).await;
        }
        self.once_whatever_its_code(op.await?, None, named).await
    }

    /// Announces a program's new code, which must happen once.
    pub async fn upgrade(&self, op: Op, within: Option<Millis>) -> Result<Answered> {
        self.once_whatever_its_code(op, within, None).await
    }

    async fn once_whatever_its_code(
        &self,
        op: Op,
        within: Option<Millis>,
        named: Option<Unsettled>,
    ) -> Result<Answered> {
        let unsettled = self.unsettled(&op);
        let note = match self.other_deployment(&op)? {
            None => self.left_behind(&unsettled)?,
            Some(note) if self.settles.is_some() => Some(note),
            Some(note) => match self.left_behind(&unsettled)? {
                None => bail!(
                    "nothing was sent: a deployment of other code was left in doubt, perhaps by \
                     this same line. With --settle {}, this shows its answer if it has run, and \
                     deploys only if it has not. If it was another command, remove {}",
                    id_of(note.path()),
                    note.path().display()
                ),
                own => own,
            },
        };
        let unsettled = unsettled.with_alias(named);
        self.once_after(note, &unsettled, async { Ok(Draft::new(op, within)) }, Guard::Note).await
    }

    /// The note of a deployment of other code to the same place by this account, which `--settle` names if it is given.
    fn other_deployment(&self, op: &Op) -> Result<Option<Note<Sent>>> {
        let Some((program, code)) = code_of(op) else { return Ok(None) };
        for path in self.unsettled(op).all_commands()? {
            // Locking another command's note would make its retry take it for one that still runs.
            let is_other = |sent: Sent| {
                code_of(&sent.op).is_some_and(|it| it.0 == program && it.1 != code)
                    && self.unsettled(&sent.op).owns(&path)
            };
            if Note::peek(&path).is_some_and(is_other)
                && self.may_settle(&path)
                && let Some(note) = Note::take(&path)?
            {
                return Ok(Some(note));
            }
        }
        Ok(None)
    }
}

/// The code that it brings, and the program that is to get it, unless that is a new one.
fn code_of(op: &Op) -> Option<(Option<AccountId>, &[u8])> {
    match op {
        Op::Call(call) => Some((None, call.target.code()?)),
        Op::Manage { program, action } => match &**action {
            Manage::Announce(upgrade) => Some((Some(*program), &upgrade.code)),
            _ => None,
        },
        _ => None,
    }
}
