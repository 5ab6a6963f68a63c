//! An acknowledged request, which stays unsettled until its answer has been shown.

use super::doubt::{Advice, InDoubt, Way, answer};
use super::{Note, Sent, money::is_made_up, remove};
use crate::markets::Markets;
use crate::output::{Output, describe, reader_left};
use anyhow::{Result, anyhow, bail};
use kestrel_client::{Ack, Client, ClientError};
use kestrel_net::remark;
use kestrel_types::*;
use serde::Serialize;
use std::time::Duration;

const LOOK_FOR_A_GATEWAY_EVERY: Duration = Duration::from_secs(2);

pub struct Answered {
    pub ack: Ack,
    /// What it answers.
    pub sent: Sent,
    /// Whether it had run before this process started.
    pub is_old: bool,
    pub(super) note: Option<Note<Sent>>,
    pub(super) advice: Advice,
}

pub(super) fn is_proposal(ack: &Ack) -> bool {
    matches!(ack.update.events.first(), Some(Event::Proposed(_)))
}

impl Answered {
    pub(super) fn new(ack: Ack, sent: Sent, note: Option<Note<Sent>>, advice: Advice) -> Self {
        Self { ack, sent, is_old: false, note, advice }
    }

    /// Why its operation was turned down, if it was.
    pub fn rejection(&self) -> Option<Reject> {
        match self.ack.update.events.first() {
            Some(Event::Rejected { reason, .. }) => Some(*reason),
            _ => None,
        }
    }

    /// Whether its operation waits for a second operator's key.
    pub fn is_proposed(&self) -> bool {
        is_proposal(&self.ack)
    }

    /// Whether its operation has had its effect.
    pub fn has_run(&self) -> bool {
        self.rejection().is_none() && !self.is_proposed()
    }

    /// Leaves the rest of the command to a later run, since this one cannot finish it.
    pub fn doubt(self, cause: impl ToString) -> InDoubt {
        InDoubt { has_run: self.has_run(), ..self.advice.doubt(cause) }
    }

    /// Prints the acknowledgement, and fails if its operation had no effect.
    pub fn report(self, markets: &Markets, output: Output) -> Result<()> {
        self.report_then(markets, output, || Ok(()))
    }

    /// The same, with something to do between printing it and forgetting the request.
    pub fn report_then(
        self,
        markets: &Markets,
        output: Output,
        then: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        self.report_with(markets, output, None, then)
    }

    /// The same, with further fields for its JSON and further lines for its text.
    pub fn report_with(
        self,
        markets: &Markets,
        output: Output,
        more: Option<(serde_json::Value, String)>,
        then: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        #[derive(Serialize)]
        struct Json<'a> {
            block: BlockHead,
            events: &'a [Event],
            repeat: bool,
            #[serde(flatten)]
            fields: Option<serde_json::Value>,
        }
        let (fields, text) = more.unzip();
        let (block, events) = (self.ack.head, self.ack.update.events.clone());
        let repeat = self.is_old || matches!(events.last(), Some(Event::Moved(it)) if it.repeat);
        let is_failure = |event: &Event| {
            matches!(event, Event::Rejected { .. } | Event::Gone(_) | Event::Proposed(_))
        };
        // A ladder has a result for each of its changes.
        let failure = events.iter().find(|it| is_failure(it));
        let failure = failure.map(|event| anyhow!(describe(event, markets)));
        if let Some(hint) = self.rejection().and_then(|it| super::hints::hint(&self.sent.op, it)) {
            kestrel_net::remark!("{hint}");
        }
        let shown = self.settle_after(|| {
            let printed = output.print(&Json { block, events: &events, repeat, fields }, || {
                let lines = events.iter().map(|event| describe(event, markets) + "\n");
                let lines = lines.chain(text.map(|it| it + "\n"));
                format!("{}durable in block {}", lines.collect::<String>(), block.id.number)
            });
            // The error tells all of what had no effect.
            if !events.first().is_some_and(is_failure) {
                printed?;
            }
            then()
        });
        match shown {
            Err(error) if !reader_left(&error) => Err(error),
            _ => failure.map_or(Ok(()), Err),
        }
    }

    /// Shows the answer, and only then forgets the request. A command that is killed in between is
    /// taken for one in doubt, which is the safe mistake. So is one whose output fails.
    pub fn settle_after(self, show: impl FnOnce() -> Result<()>) -> Result<()> {
        crate::interrupt::outlast_hangups();
        let shown = match show() {
            Err(error) if error.is::<std::io::Error>() => match self.advice.way {
                Way::Harmless if reader_left(&error) => Err(error),
                Way::Harmless => bail!(error.context("it has run, but its answer cannot be shown")),
                _ => bail!(self.doubt(format!("its answer cannot be shown: {error:#}"))),
            },
            shown => shown,
        };
        if self.is_old {
            remark!(
                "This is a repeat: that was the earlier run's answer, and nothing new was done. \
                 To do it a second time, run the first command line once more.",
            );
        }
        // The command has failed, and may be retried. Only the note knows the reference that it must then use.
        if self.is_proposed() && matches!(&self.advice.way, Way::Referenced(it) if is_made_up(it)) {
            return shown;
        }
        // A note that stays makes the next run a repeat, and changes nothing about this one.
        if let Err(error) = remove(self.note) {
            remark!("{error:#}. Until it is gone, an equal command counts as a repeat.");
        }
        shown
    }

    /// Waits for the receipt of the call that was queued, for as long as a gateway can be reached.
    pub async fn receipt(
        &self,
        client: &Client,
        call: CallId,
    ) -> Result<Result<Receipt, ClientError>> {
        let UpdateHead { account, seq, .. } = self.ack.update.head;
        let wait = async {
            let mut updates = loop {
                match client.subscribe(Stream::Account(account), Some(seq.0)).await {
                    Err(ClientError::Unreachable(_)) => {}
                    updates => break updates?,
                }
            };
            loop {
                let StreamItem::Update(update) = updates.next().await?.1 else { continue };
                for event in update.events {
                    match event {
                        Event::Receipt(receipt) if receipt.call == call => return Ok(*receipt),
                        _ => {}
                    }
                }
            }
        };
        let wait = async {
            tokio::select! {
                receipt = wait => receipt,
                error = loss_of_all_gateways(client) => Err(error),
            }
        };
        match answer(&self.advice, wait).await? {
            Err(ClientError::Read(why)) if why != QueryError::TooOld.into() => {
                bail!(self.advice.doubt(why))
            }
            outcome => Ok(outcome),
        }
    }
}

/// Ends once the client has found no gateway for as long as its timeout.
async fn loss_of_all_gateways(client: &Client) -> ClientError {
    loop {
        tokio::time::sleep(LOOK_FOR_A_GATEWAY_EVERY).await;
        if let Err(error @ ClientError::Unreachable(_)) = client.rules().await {
            return error;
        }
    }
}
