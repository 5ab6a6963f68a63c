//! The session layer of one connection: numbers, heartbeats, resends and the logout.
//!
//! Numbers begin at 1 on every connection, so no gateway has to know what another has sent.

use crate::frames;
use crate::message::{Fault, Fields, Flaw, Result};
use crate::outgoing::{Outgoing, put, timestamp};
use crate::tags::*;
use hotfix_message::message::Message;
use kestrel_types::Millis;
use std::collections::VecDeque;
use std::{fmt::Display, time::Duration, time::Instant};

/// What is kept of the last messages, for a `ResendRequest`. It is about 500 reports.
const KEPT_BYTES: usize = 128 << 10;

/// The two clocks that a session reads.
#[derive(Clone, Copy)]
pub struct Now {
    pub instant: Instant,
    pub wall: Millis,
}

impl Now {
    pub fn read() -> Self {
        Self { instant: Instant::now(), wall: kestrel_client::wall_clock() }
    }
}

pub struct Link {
    venue: String,
    client: String,
    heartbeat: Duration,
    pub now: Now,
    /// The last time that was written, and its text.
    stamp: (Millis, String),
    next_in: u64,
    next_out: u64,
    /// The number from which the client was last asked to send again.
    asked_from: u64,
    heard_at: Instant,
    sent_at: Instant,
    is_tested: bool,
    header: Vec<u8>,
    output: Vec<u8>,
    written: usize,
    kept: VecDeque<(Outgoing, Millis)>,
    kept_bytes: usize,
    /// When the client logged out.
    pub leaving_since: Option<Instant>,
    /// The work of late that short requests have caused, counted in messages that it is worth.
    pub spent: usize,
    is_ended: bool,
}

impl Link {
    /// For a client whose first message has come.
    pub fn new(venue: &str, client: &str, heartbeat: Duration, now: Now) -> Self {
        Self {
            venue: venue.into(),
            client: client.into(),
            heartbeat,
            now,
            stamp: Default::default(),
            next_in: 2,
            next_out: 1,
            asked_from: 0,
            heard_at: now.instant,
            sent_at: now.instant,
            is_tested: false,
            header: Vec::new(),
            output: Vec::new(),
            written: 0,
            kept: VecDeque::new(),
            kept_bytes: 0,
            leaving_since: None,
            spent: 0,
            is_ended: false,
        }
    }

    pub fn unwritten(&self) -> &[u8] {
        &self.output[self.written..]
    }

    pub fn wrote(&mut self, count: usize) {
        self.written += count;
        if self.written >= self.unwritten().len() {
            self.output.drain(..std::mem::take(&mut self.written));
        }
    }

    pub fn is_ended(&self) -> bool {
        self.is_ended
    }

    pub fn send(&mut self, message: Outgoing) {
        if self.is_ended {
            return;
        }
        self.write(&message, self.next_out, None);
        self.next_out += 1;
        self.kept_bytes += message.bytes();
        self.kept.push_back((message, self.now.wall));
        while let Some((old, _)) = self.kept.pop_front_if(|_| self.kept_bytes > KEPT_BYTES) {
            self.kept_bytes -= old.bytes();
        }
    }

    fn write(&mut self, message: &Outgoing, number: u64, first_sent: Option<Millis>) {
        if self.stamp.0 != self.now.wall {
            self.stamp = (self.now.wall, timestamp(self.now.wall));
        }
        let header = &mut self.header;
        header.clear();
        put(header, MSG_TYPE, message.kind);
        put(header, SENDER_COMP_ID, &*self.venue);
        put(header, TARGET_COMP_ID, &*self.client);
        put(header, MSG_SEQ_NUM, number);
        put(header, SENDING_TIME, &*self.stamp.1);
        if let Some(time) = first_sent {
            put(header, POSS_DUP_FLAG, "Y");
            put(header, ORIG_SENDING_TIME, timestamp(time));
        }
        message.write(header, &mut self.output);
        self.sent_at = self.now.instant;
    }

    pub fn log_out(&mut self, why: impl Display) {
        self.send(Outgoing::new("5").with_text(why));
        self.is_ended = true;
    }

    pub fn reject(&mut self, number: u64, kind: Option<&str>, flaw: &Flaw) {
        let reject = (Outgoing::new("3").with(REF_SEQ_NUM, number))
            .with(REF_TAG_ID, u64::from(flaw.tag))
            .with_any(REF_MSG_TYPE, kind)
            .with(SESSION_REJECT_REASON, flaw.fault as u64)
            .with_text(&flaw.text);
        self.send(reject);
    }

    pub fn reject_request(&mut self, request: &Message, flaw: &Flaw) {
        self.reject(request.number(MSG_SEQ_NUM).unwrap_or(0), request.find(MSG_TYPE), flaw);
    }

    /// Ends the session over a flaw after which no message can be trusted.
    pub fn give_up(&mut self, flaw: &Flaw) {
        self.reject(self.next_in, None, flaw);
        self.log_out(&flaw.text);
    }

    /// Counts the client as heard, as when it is not being read.
    pub fn excuse(&mut self) {
        (self.heard_at, self.is_tested) = (self.now.instant, false);
    }

    /// Tests a silent client, and then gives it up. Says whether a heartbeat is due within `tick`.
    pub fn tick(&mut self, tick: Duration) -> bool {
        let silence = self.now.instant - self.heard_at;
        if self.is_tested && silence > self.heartbeat * 5 / 2 {
            self.log_out("no heartbeat came");
        } else if silence > self.heartbeat * 3 / 2 && !std::mem::replace(&mut self.is_tested, true)
        {
            self.send(Outgoing::new("1").with(TEST_REQ_ID, self.next_out));
        }
        self.now.instant - self.sent_at + tick > self.heartbeat
    }

    /// Gives the message if it is a request, and is to be acted on.
    pub fn hear(&mut self, frame: &[u8]) -> Option<Message> {
        self.excuse();
        let number = frames::glimpse(frame, MSG_SEQ_NUM).and_then(|it| it.parse::<u64>().ok());
        let Some(number) = number else {
            self.give_up(&Fault::Missing.of(MSG_SEQ_NUM, "every message needs a number"));
            return None;
        };
        let message = frames::parse(frame);
        let is_reset =
            |it: &Message| it.find(MSG_TYPE) == Some("4") && it.find(GAP_FILL_FLAG) != Some("Y");
        if !(message.as_ref().is_ok_and(is_reset) || self.is_next(number, frame)) {
            return None;
        }
        message.and_then(|it| self.take(it)).unwrap_or_else(|flaw| {
            self.reject(number, frames::glimpse(frame, MSG_TYPE), &flaw);
            if flaw.fault == Fault::CompId {
                self.log_out(flaw.text);
            }
            None
        })
    }

    fn is_next(&mut self, number: u64, frame: &[u8]) -> bool {
        let due = self.next_in;
        if number == due {
            self.next_in = due.saturating_add(1);
        } else if number > due && std::mem::replace(&mut self.asked_from, due) != due {
            self.send(Outgoing::new("2").with(BEGIN_SEQ_NO, due).with(END_SEQ_NO, 0));
        } else if number < due && frames::glimpse(frame, POSS_DUP_FLAG) != Some("Y") {
            self.log_out(Fault::Value.of(MSG_SEQ_NUM, format!("{due} was due, not {number}")).text);
        }
        number == due
    }

    fn take(&mut self, message: Message) -> Result<Option<Message>> {
        for (tag, own) in [(SENDER_COMP_ID, &self.client), (TARGET_COMP_ID, &self.venue)] {
            if message.text(tag)? != own {
                return Err(Fault::CompId.of(tag, "it is not that of the logon"));
            }
        }
        message.time(SENDING_TIME)?;
        match message.text(MSG_TYPE)? {
            "0" | "3" | "j" => {}
            "1" => self.send(Outgoing::new("0").with(TEST_REQ_ID, message.text(TEST_REQ_ID)?)),
            "2" => self.resend(message.number(BEGIN_SEQ_NO)?, message.number(END_SEQ_NO)?)?,
            "4" => match message.number(NEW_SEQ_NO)? {
                next if next >= self.next_in => self.next_in = next,
                _ => return Err(Fault::Value.of(NEW_SEQ_NO, "numbers cannot go back")),
            },
            "5" => self.leaving_since = Some(self.now.instant),
            _ => return Ok(Some(message)),
        }
        Ok(None)
    }

    /// To skip a report would hide a gap, so a client that wants one which is gone must resume.
    fn resend(&mut self, from: u64, to: u64) -> Result<()> {
        let first_kept = self.next_out - self.kept.len() as u64;
        let to = if to == 0 { u64::MAX } else { to }.min(self.next_out - 1);
        if !(1..=to).contains(&from) {
            return Err(Fault::Value.of(BEGIN_SEQ_NO, "no such messages have been sent"));
        } else if from < first_kept {
            self.log_out("those messages are no longer kept; log on with your ResumeCursor");
            return Ok(());
        }
        let kept = std::mem::take(&mut self.kept);
        for (number, (old, sent_at)) in (from..=to).zip(kept.range((from - first_kept) as usize..))
        {
            let filler = Outgoing::new("4").with(GAP_FILL_FLAG, "Y").with(NEW_SEQ_NO, number + 1);
            let is_skipped = matches!(old.kind, "0" | "1" | "2" | "A");
            self.write(if is_skipped { &filler } else { old }, number, Some(*sent_at));
            self.spent += 2;
        }
        self.kept = kept;
        Ok(())
    }
}
