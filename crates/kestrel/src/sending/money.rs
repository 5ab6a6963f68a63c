//! Moving money in or out, once for its reference.

use super::answered::is_proposal;
use super::earlier::{Fate, ran_long_ago};
use super::{Answered, Draft, Guard, Note, Sender, Sent, unsettled::Unsettled};
use crate::output::describe_moved;
use anyhow::{Result, bail, ensure};
use kestrel_net::remark;
use kestrel_types::*;

/// Users see such a reference only once its command has been left in doubt, or has moved the money.
const MADE_UP: &str = "cli-";

/// A reference that nobody has used.
pub fn new_reference() -> Reference {
    let text = format!("{MADE_UP}{:024x}", rand::random::<u128>() >> 32);
    text.parse().expect("it is short and plain")
}

pub(super) fn is_made_up(reference: &Reference) -> bool {
    reference.as_str().starts_with(MADE_UP)
}

/// Where a movement's reference comes from.
pub enum Naming {
    /// From the command line, or else from nowhere yet.
    Given(Option<Reference>),
    /// From a note of the caller's, if the rules had references when that was written.
    Pending(Option<Reference>),
}

impl Sender {
    /// Moves money: under the given reference, or else under a new one if the rules have them.
    pub async fn move_money(
        &self,
        funds: Funds,
        naming: Naming,
        within: Option<Millis>,
    ) -> Result<Answered> {
        let (reference, guard) = match naming {
            Naming::Given(None) | Naming::Pending(None) => (None, Guard::Note),
            Naming::Given(given) => (given, Guard::Reference),
            Naming::Pending(noted) => (noted, Guard::Pending),
        };
        let has_references = self.has_references(reference.is_some()).await?;
        let plain = funds.unreferenced();
        let mut unsettled = match &plain {
            Some(plain) => self.unsettled(plain),
            None => self.unsettled(&("move", &funds)),
        };
        let under = |reference| Op::Move(Movement { reference, funds }.into());
        let (op, note) = match reference {
            None => {
                let op =
                    plain.filter(|_| !has_references).unwrap_or_else(|| under(new_reference()));
                (op, self.left_behind(&unsettled)?)
            }
            // This may be the line that an earlier run advised, and then settles that run's note.
            Some(reference) => {
                let op = under(reference);
                unsettled = unsettled.where_listable();
                let mut note = unsettled.take(|_, sent| sent.op == op)?;
                if note.is_none() {
                    unsettled = self.unsettled(&op).where_listable();
                    note = unsettled.take(|_, _| true)?;
                }
                (op, note)
            }
        };
        let answered = match note {
            Some(note) if matches!(note.content.op, Op::Move(_)) => {
                self.move_again(note, within, &unsettled, guard).await?
            }
            None if guard == Guard::Reference => self.move_unnoted(op, within, &unsettled).await?,
            note => {
                let draft = async { Ok(Draft::new(op, within)) };
                self.once_after(note, &unsettled, draft, guard).await?
            }
        };
        self.check_final(answered).await
    }

    /// Whether the rules in force have references. If one is `needed`, it is an error that they do not.
    pub async fn has_references(&self, needed: bool) -> Result<bool> {
        let rules = self.client.rules().await?;
        ensure!(
            rules.has_references() || !needed,
            "the venue runs rules {rules}, which have no references: activate newer ones, or leave \
             out --reference"
        );
        Ok(rules.has_references())
    }

    /// Closes the earlier try if this key can, and leaves the rest to its reference.
    async fn move_again(
        &self,
        note: Note<Sent>,
        within: Option<Millis>,
        unsettled: &Unsettled,
        guard: Guard,
    ) -> Result<Answered> {
        let Sent { key, op, may_be_under_way, .. } = note.content.clone();
        let is_own = key == self.key.id;
        if is_own
            && let Fate::Ran(ack) = self.close(&note, guard).await?
            && !is_proposal(&ack)
        {
            return self.first_answer(ack, note, guard).await;
        }
        let may_ask = self.key.role.reads(self.key.account, self.key.account);
        let moved = if may_ask { self.moved_under(&op).await? } else { None };
        if let Some(moved) = moved.as_ref().filter(|_| self.may_be_new(&note, guard)) {
            return Err(ran_long_ago(&note, &describe_moved(moved)));
        }
        // Then only an answer under the reference may end the note, and no refusal of this try.
        let may_be_under_way = may_be_under_way || !is_own || moved.is_some();
        let sent = Sent { may_be_under_way, ..self.sent(Draft::new(op, within)) };
        self.send(sent, within, unsettled, Some(note), guard).await
    }

    /// Sends a movement whose earlier tries, if it had any, were made elsewhere.
    async fn move_unnoted(
        &self,
        op: Op,
        within: Option<Millis>,
        unsettled: &Unsettled,
    ) -> Result<Answered> {
        let was_in_doubt = matches!(&op, Op::Move(it) if is_made_up(&it.reference));
        let sent = Sent { may_be_under_way: was_in_doubt, ..self.sent(Draft::new(op, within)) };
        let answered = self.send(sent, within, unsettled, None, Guard::Reference).await?;
        if !was_in_doubt && answered.rejection().is_some_and(|it| it != Reject::ReferenceInUse) {
            remark!(
                "The reference stays unused. If a run elsewhere was left in doubt under it, that \
                 one may yet move the money.",
            );
        }
        Ok(answered)
    }

    /// A rejection leaves the reference unused, and so says nothing of a try that is under way.
    async fn check_final(&self, answered: Answered) -> Result<Answered> {
        match answered.rejection() {
            Some(Reject::ReferenceInUse) => {
                if let Ok(Some(moved)) = self.moved_under(&answered.sent.op).await {
                    remark!("Earlier, {}.", describe_moved(&moved));
                }
            }
            Some(reason) if answered.sent.may_be_under_way => bail!(answered.doubt(format!(
                "this try was turned down ({reason}), but an earlier one, from elsewhere or with \
                 another key, may still be under way or have run"
            ))),
            _ => {}
        }
        Ok(answered)
    }

    async fn moved_under(&self, op: &Op) -> Result<Option<Moved>> {
        let Op::Move(movement) = op else { return Ok(None) };
        Ok(self.client.movement(self.key.account, movement.reference.clone()).await?)
    }
}
