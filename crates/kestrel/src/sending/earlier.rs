//! What became of the request that an earlier run left in doubt.

use super::doubt::answer;
use super::{Answered, Guard, Note, Sender, Sent, first_account, unsettled::*};
use crate::{markets::Markets, output::describe};
use anyhow::{Result, anyhow, bail, ensure};
use kestrel_client::{Ack, ClientError, ConnectArgs, Doubt};
use kestrel_net::{KeyFile, remark};
use kestrel_types::*;
use std::path::Path;

/// None of these can change any more.
pub(super) enum Fate {
    Ran(Ack),
    /// It never ran, or was turned down.
    Nothing,
    Unknown(Doubt),
}

impl Sender {
    /// False if `--settle` names another.
    pub(super) fn may_settle(&self, note: &Path) -> bool {
        self.settles.as_ref().is_none_or(|id| *id == id_of(note))
    }

    /// The note of an equal command, or the one that `--settle` names. Each key's price is a vote of
    /// its own, so another key's is no equal command.
    pub(super) fn left_behind(&self, unsettled: &Unsettled) -> Result<Option<Note<Sent>>> {
        let is_equal = |it: &Sent| it.key == self.key.id || !matches!(it.op, Op::SetPrices(_));
        let note = unsettled.take(|path, sent| {
            self.may_settle(path) && (self.settles.is_some() || is_equal(sent))
        })?;
        ensure!(
            note.is_some() || self.settles.is_none(),
            "nothing was done: that doubt is settled, or being settled, or its note is elsewhere"
        );
        Ok(note)
    }

    /// Sends a blank under the request's identity. Only one of the two can run, and both get its
    /// answer.
    pub(super) async fn close(&self, note: &Note<Sent>, guard: Guard) -> Result<Fate> {
        if guard != Guard::Needless {
            remark!("An earlier run of this command was left in doubt. Settling that one.");
        }
        self.close_quietly(note, guard).await
    }

    pub(super) async fn close_quietly(&self, note: &Note<Sent>, guard: Guard) -> Result<Fate> {
        let Sent { session, op, .. } = &note.content;
        let (blank, expired) = ([Op::SetPrices(Vec::new())], Some(Millis::ZERO));
        let resend = async { self.client.resend(*session, &blank, expired).wait().await };
        Ok(match answer(&self.advice(op, Some(note), guard), resend).await? {
            Ok(ack) => match ack.update.events.first() {
                Some(Event::Rejected { .. } | Event::Gone(_)) => Fate::Nothing,
                _ => Fate::Ran(ack),
            },
            Err(ClientError::Refused(kestrel_client::Refusal::Superseded)) => Fate::Nothing,
            Err(ClientError::InDoubt(why)) => Fate::Unknown(why),
            Err(error) => bail!(self.advice(op, Some(note), guard).doubt(error)),
        })
    }

    /// Takes the earlier run's answer for this one's, unless this may well be a new command.
    pub(super) async fn first_answer(
        &self,
        ack: Ack,
        note: Note<Sent>,
        guard: Guard,
    ) -> Result<Answered> {
        if self.may_be_new(&note, guard) {
            let markets = Markets::load(&self.client).await?;
            let events = Vec::from_iter(ack.update.events.iter().map(|it| describe(it, &markets)));
            return Err(ran_long_ago(&note, &events.join("; ")));
        }
        let advice = self.advice(&note.content.op, Some(&note), guard);
        let sent = note.content.clone();
        Ok(Answered { is_old: true, ..Answered::new(ack, sent, Some(note), advice) })
    }

    /// Whether the note is old, and nothing in this run's line ties it to that note.
    pub(super) fn may_be_new(&self, note: &Note<Sent>, guard: Guard) -> bool {
        let is_named = self.settles.is_some() || matches!(guard, Guard::Reference | Guard::Pending);
        note.content.is_stale() && !is_named
    }

    /// The note of a key that was left in doubt as it revoked itself, as number `id`.
    pub fn left_by_revoking_itself(connect: &ConnectArgs, id: KeyId) -> Result<Option<Note<Sent>>> {
        let config = connect.config()?;
        let file = connect.key.clone().unwrap_or_else(|| first_account(&config));
        let key = KeyFile::load(&file)?;
        Unsettled::of(config.id, key.account, &Op::RevokeKey(id), &file)
            .take(|_, sent| (sent.key, sent.public) == (id, Some(key.public())))
    }
}

/// The note stays, or a script that retries until it succeeds would do the thing twice.
pub(super) fn ran_long_ago(note: &Note<Sent>, answer: &str) -> anyhow::Error {
    anyhow!(
        "nothing new was done. An equal command was left in doubt over {STALE_MINUTES} minutes \
         ago, and it has run: {answer}. If this was its retry, it is finished. Before you do the \
         same again, remove {}",
        note.path().display()
    )
}
