//! The load threads, as the lead sees them, and the sum of what they report.

use super::Mail;
use crate::layout::Share;
use crate::link::{self, Cue, LINK_VERSION, ToLead};
use crate::measure::Tally;
use crate::scenario::Scenario;
use anyhow::{Result, bail, ensure};
use crossbeam_channel::Sender;
use kestrel_check::Summary;
use kestrel_net::{Linker, NodeName};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::sync::mpsc::UnboundedSender;

/// The most lines kept of what the load threads found wrong by themselves.
const WRONGS_MAX: usize = 20;

/// Accepts load threads' links for ever, numbering them, and passes their messages on.
pub async fn accept(listener: TcpListener, linker: Linker, mail: Sender<Mail>) {
    for number in 0.. {
        let Ok((tcp, _)) = listener.accept().await else { continue };
        let (linker, mail) = (linker.clone(), mail.clone());
        tokio::spawn(async move {
            let Ok((NodeName::Tool, mut reader, writer)) = linker.accept(tcp).await else { return };
            let Ok(hello) = reader.receive().await else { return };
            let to_lead = mail.clone();
            let pass_on = move |message| drop(to_lead.send(Mail::From(number, message)));
            let (cues, _) = link::carry((reader, writer), pass_on);
            let _ = mail.send(Mail::Joined(number, hello, cues));
        });
    }
}

pub struct Crew {
    scenario: Scenario,
    parts: u32,
    threads: BTreeMap<usize, (Share, UnboundedSender<Cue>)>,
    reached: usize,
    dismissed: bool,
    /// The longest notice of time zero that any thread needs.
    pub notice: Duration,
    pub tally: Tally,
    pub summary: Summary,
    pub wrongs: Vec<String>,
}

impl Crew {
    pub fn new(scenario: &Scenario, parts: u32) -> Self {
        Self {
            scenario: scenario.clone(),
            parts,
            threads: BTreeMap::new(),
            reached: 0,
            dismissed: false,
            notice: Duration::ZERO,
            tally: Tally::default(),
            summary: Summary::default(),
            wrongs: Vec::new(),
        }
    }

    pub fn join(
        &mut self,
        link: usize,
        hello: link::Hello,
        cues: UnboundedSender<Cue>,
    ) -> Result<()> {
        let link::Hello { version, scenario, share } = hello;
        let part = share.part;
        ensure!(version == LINK_VERSION, "part {part} runs another version of kestrel");
        ensure!(scenario == self.scenario.fingerprint(), "part {part} has a different scenario");
        ensure!(part.of == self.parts, "part {part} is not one of {}", self.parts);
        let clashes = |other: &Share| {
            other.part == part && (*other == share || other.threads != share.threads)
        };
        ensure!(
            !self.threads.values().any(|(other, _)| clashes(other)),
            "part {part} was started twice"
        );
        self.threads.insert(link, (share, cues));
        Ok(())
    }

    /// The parts of which some thread has not joined.
    pub fn missing_parts(&self) -> Vec<u32> {
        let is_missing = |number: &u32| {
            let mut shares =
                self.threads.values().filter(|(share, _)| share.part.number == *number);
            shares.next().is_none_or(|(first, _)| {
                let expected = first.threads + u32::from(first.part.has_bystanders(&self.scenario));
                shares.count() + 1 < expected as usize
            })
        };
        (1..=self.parts).filter(is_missing).collect()
    }

    /// Takes a link's next message, or its end.
    pub fn hear(&mut self, link: usize, message: Option<ToLead>) -> Result<()> {
        let who = || match self.threads.get(&link) {
            Some((share, _)) => format!("load thread {} of part {}", share.thread, share.part),
            None => "a load thread".into(),
        };
        match message {
            Some(ToLead::Progress(progress)) => {
                self.tally.merge(progress.tally);
                self.summary.merge(progress.summary);
                self.wrongs.extend(progress.wrongs);
                self.wrongs.truncate(WRONGS_MAX);
            }
            Some(ToLead::Needs(notice)) => self.notice = self.notice.max(notice),
            Some(ToLead::Reached) => self.reached += 1,
            Some(ToLead::Failed(why)) => bail!("{} failed: {why}", who()),
            None if self.dismissed => {}
            None => bail!("{} is gone", who()),
        }
        Ok(())
    }

    /// Gives every thread a cue.
    pub fn cue(&mut self, cue: &Cue) {
        self.reached *= usize::from(matches!(cue, Cue::MidSettle(_) | Cue::Enough));
        self.dismissed = matches!(cue, Cue::Done);
        // A link that has ended is reported by its reader.
        self.threads.values().for_each(|(_, cues)| drop(cues.send(cue.clone())));
    }

    /// Whether every thread has done all that the last cue allowed.
    pub fn is_waiting(&self) -> bool {
        self.reached == self.threads.len()
    }
}
