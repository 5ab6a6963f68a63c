//! What the lead and the load threads tell each other: measurements one way, barriers the other.
//!
//! Each load thread has its own link, over the cluster's mutual TLS. Neither side ever blocks on it.

use crate::layout::Share;
use crate::measure::Tally;
use crate::programs::Programs;
use kestrel_check::Summary;
use kestrel_net::{LinkReader, LinkWriter};
use kestrel_types::{BlockId, LinkMessage, Rules};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

/// The version of these messages.
pub const LINK_VERSION: u32 = 5;

/// A load thread's first message.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub version: u32,
    /// The scenario's fingerprint.
    pub scenario: u64,
    pub share: Share,
}

/// From a load thread, after that.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToLead {
    /// What it measured and checked since the last one.
    Progress(Box<Progress>),
    /// It needs to hear of time zero this long before, to sign its bots' actions.
    Needs(Duration),
    /// It has done all that the last cue allowed.
    Reached,
    /// It cannot go on.
    Failed(String),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Progress {
    pub tally: Tally,
    pub summary: Summary,
    /// Broken promises that need no checker to be seen.
    pub wrongs: Vec<String>,
}

/// From the lead, in this order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Cue {
    /// The accounts exist, and the holders have their collateral.
    Opened { rules: Rules, is_null: bool },
    /// Every holder has its position, and every maker its margin.
    Funded,
    /// Only if loans are secured: the programs are ready for the borrowers' pledges.
    Pledge(Programs),
    /// The books are full. Time zero is this far away.
    Start { after: Duration, programs: Programs },
    /// The leader is partway through settling, as the fault with this index was waiting for.
    MidSettle(usize),
    /// Only with `after_faults_s`: that time is up, and the load ends.
    Enough,
    /// Nothing has changed since this block, nor will. There are this many accounts.
    Quiet { since: BlockId, accounts: u32 },
    /// The lead has everything.
    Done,
}

impl LinkMessage for Hello {}
impl LinkMessage for ToLead {}
impl LinkMessage for Cue {}

/// Carries messages both ways. `receive` gets `None` once, when the link ends.
pub fn carry<Out, In>(
    (mut reader, mut writer): (LinkReader, LinkWriter),
    mut receive: impl FnMut(Option<In>) + Send + 'static,
) -> (mpsc::UnboundedSender<Out>, JoinHandle<()>)
where
    Out: LinkMessage + Send + Sync + 'static,
    In: LinkMessage,
{
    tokio::spawn(async move {
        while let Ok(message) = reader.receive().await {
            receive(Some(message));
        }
        receive(None);
    });
    let (sender, mut outbox) = mpsc::unbounded_channel();
    let writing = tokio::spawn(async move {
        while let Some(message) = outbox.recv().await
            && writer.send(&message).await.is_ok()
        {}
    });
    (sender, writing)
}
