//! How commands send requests, so that one left in doubt can simply be run again.
//!
//! Before a command sends anything that must not happen twice, it notes the request and its
//! identity in a file, and it removes the file once it has shown the answer. A run that finds such
//! a file from an equal command resends that request instead of making a new one. Money also moves
//! under a reference, which settles it from any machine.

mod doubt;
mod note;
mod unsettled;

pub use doubt::{InDoubt, control};
pub use note::Note;

use crate::markets::Markets;
use crate::output::{Output, describe};
use anyhow::{Context, Result, bail, ensure};
use doubt::{Advice, answer, harmless};
use kestrel_client::{Ack, Client, ClientError, ConnectArgs, Doubt};
use kestrel_net::ClusterConfig;
use kestrel_types::*;
use serde::Serialize;
use std::path::PathBuf;
use unsettled::{Sent, Unsettled};

/// A client that sends one request.
pub struct Sender {
    pub client: Client,
    pub key: KeyInfo,
    key_file: PathBuf,
    cluster: [u8; 16],
}

/// An acknowledged request, which stays unsettled until its answer has been shown.
pub struct Answered {
    pub ack: Ack,
    /// Whether it had run before this process started.
    is_old: bool,
    note: Option<Note<Sent>>,
}

/// A reference that nobody has used.
pub fn new_reference() -> Reference {
    format!("cli-{:024x}", rand::random::<u128>() >> 32).parse().expect("it is short and plain")
}

impl Sender {
    /// Connects with `--key`, or as account 1.
    pub async fn trader(connect: &ConnectArgs) -> Result<Self> {
        Self::connect(connect, |config| config.account_key(AccountId(1))).await
    }

    /// Connects with `--key`, or with the key file that `default` names.
    pub async fn connect(
        connect: &ConnectArgs,
        default: fn(&ClusterConfig) -> PathBuf,
    ) -> Result<Self> {
        let (config, client) = (connect.config()?, connect.connect_or(default).await?);
        let key = client.key().context("the gateway did not take the key")?;
        let key_file = connect.key.clone().unwrap_or_else(|| default(&config));
        Ok(Self { client, key, key_file, cluster: config.id })
    }

    /// Sends what does no harm twice. It is never taken for a retry: a cancel or a halt that is
    /// given again has to act on what is there now.
    pub async fn again(&self, op: Op, expires: Option<Millis>) -> Result<Answered> {
        let ack = harmless(async {
            match expires {
                Some(_) => self.client.submit(vec![op], expires).wait().await,
                None => self.client.request(vec![op]).await,
            }
        });
        Ok(self.answered(ack.await?, None))
    }

    /// Sends what must happen once. `meaning` is the operation without the parts that differ from
    /// run to run, such as an order's made-up id.
    pub async fn once(&self, meaning: &Op, op: Op, expires: Option<Millis>) -> Result<Answered> {
        let unsettled = self.unsettled(meaning);
        if let Some(note) = unsettled.take(|_| true)? {
            eprintln!("An earlier run of this command was left in doubt. Settling that one.");
            if let Some(answered) = self.settle(note, expires).await? {
                return Ok(answered);
            }
        }
        let sent = Sent { key: self.key.id, session: self.client.first_session(), op, expires };
        let note = unsettled.add(&sent);
        let advice = advice(&sent.op, note.is_some());
        let send = async { self.client.submit(vec![sent.op], expires).wait().await };
        match answer(&advice, send).await? {
            Ok(ack) => Ok(self.answered(ack, note)),
            Err(error @ ClientError::Refused(_)) => remove(note).and(Err(error.into())),
            Err(error) => Err(InDoubt { cause: error.to_string(), advice }.into()),
        }
    }

    /// Moves money: under the given reference, or else under a new one if the rules have them.
    pub async fn move_money(
        &self,
        funds: Funds,
        reference: Option<Reference>,
        expires: Option<Millis>,
    ) -> Result<Answered> {
        let plain = funds.unreferenced();
        let has_references = self.has_references(reference.is_some()).await?;
        let under = |reference| Op::Move(Movement { reference, funds }.into());
        let Some(reference) = reference else {
            let op = if has_references { under(new_reference()) } else { plain.clone() };
            return self.once(&plain, op, expires).await;
        };
        // This may be the line that an earlier run advised, and then settles that run's note.
        let op = under(reference);
        let note = self.unsettled(&plain).take(|sent| sent.op == op)?;
        self.repeat(op, expires, note).await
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

    /// Gets the answer to an earlier run's request. None if that never ran and never will.
    async fn settle(&self, note: Note<Sent>, expires: Option<Millis>) -> Result<Option<Answered>> {
        let sent = note.content.clone();
        let has_reference = matches!(sent.op, Op::Move(_));
        if sent.key != self.key.id {
            ensure!(
                has_reference,
                "only key {} can settle it. To give up on it instead, remove {}",
                sent.key,
                note.path().display()
            );
            return self.repeat(sent.op, expires, Some(note)).await.map(Some);
        }
        // Even a movement keeps its identity, so that a first try that is still under way cannot
        // succeed after this one has been rejected.
        let ops = std::slice::from_ref(&sent.op);
        let resend = async { self.client.resend(sent.session, ops, sent.expires).wait().await };
        match answer(&advice(&sent.op, true), resend).await? {
            Ok(ack) => Ok(Some(self.answered(ack, Some(note)))),
            Err(_) if has_reference => self.repeat(sent.op, expires, Some(note)).await.map(Some),
            Err(ClientError::Refused(_)) => note.remove().map(|()| None),
            Err(ClientError::InDoubt(why @ Doubt::TooOld)) => {
                note.remove()?;
                Err(InDoubt { cause: why.to_string(), advice: Advice::Look }.into())
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Sends a movement as a new request, and leaves it to its reference to run once.
    async fn repeat(
        &self,
        op: Op,
        expires: Option<Millis>,
        note: Option<Note<Sent>>,
    ) -> Result<Answered> {
        let advice = advice(&op, true);
        let send = async { self.client.submit(vec![op], expires).wait().await };
        let ack = answer(&advice, send).await??;
        let note = note.filter(|_| reached_reference(&ack));
        Ok(self.answered(ack, note))
    }

    fn unsettled(&self, meaning: &Op) -> Unsettled {
        Unsettled::of(&(self.cluster, self.key.account, meaning), &self.key_file)
    }

    fn answered(&self, ack: Ack, note: Option<Note<Sent>>) -> Answered {
        Answered { is_old: ack.update.head.seq <= self.key.last_update, ack, note }
    }
}

fn advice(op: &Op, is_noted: bool) -> Advice {
    match op {
        Op::Move(movement) => Advice::Referenced(movement.reference.clone()),
        _ if is_noted => Advice::Noted,
        _ => Advice::Look,
    }
}

/// False for the rejections that come before a reference is looked up, and so say nothing of it.
pub fn reached_reference(ack: &Ack) -> bool {
    !matches!(
        ack.update.events.first(),
        Some(Event::Rejected { reason: Reject::Expired | Reject::NotPermitted, .. })
    )
}

fn remove(note: Option<Note<Sent>>) -> Result<()> {
    note.map_or(Ok(()), Note::remove)
}

impl Answered {
    /// Prints the acknowledgement, and fails if its operation had no effect.
    pub fn report(self, markets: &Markets, output: Output) -> Result<()> {
        #[derive(Serialize)]
        struct Json<'a> {
            block: BlockHead,
            events: &'a [Event],
            repeat: bool,
        }
        let (block, events) = (self.ack.head, self.ack.update.events.clone());
        let repeat = self.is_old || matches!(events.last(), Some(Event::Moved(it)) if it.repeat);
        self.settle_after(|| {
            output.print(&Json { block, events: &events, repeat }, || {
                let lines = events.iter().map(|event| describe(event, markets) + "\n");
                format!("{}durable in block {}", lines.collect::<String>(), block.id.number)
            })
        })?;
        // A ladder has a result for each of its changes.
        let failure =
            events.iter().find(|it| matches!(it, Event::Rejected { .. } | Event::Gone(_)));
        failure.map_or(Ok(()), |event| bail!(describe(event, markets)))
    }

    /// Shows the answer, and only then forgets the request. A command that is killed in between is
    /// taken for one in doubt, which is the safe mistake.
    pub fn settle_after(self, show: impl FnOnce() -> Result<()>) -> Result<()> {
        let shown = show();
        if self.is_old {
            eprintln!(
                "This is a repeat: that was the earlier run's answer, and nothing new was done. \
                 To do it a second time, run the command once more."
            );
        }
        remove(self.note).and(shown)
    }

    /// Waits as long as it takes for the receipt of the call that was queued.
    pub async fn receipt(
        &self,
        client: &Client,
        call: CallId,
    ) -> Result<Result<Receipt, ClientError>> {
        let UpdateHead { account, seq, .. } = self.ack.update.head;
        let advice = if self.note.is_some() { Advice::Noted } else { Advice::Look };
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
        answer(&advice, wait).await
    }
}
