//! The session layer of one connection: numbers, heartbeats, resends and the logout.
//!
//! Numbers begin at 1 on every connection, so no gateway has to know what another has sent.

use crate::frames;
use crate::message::{Fault, Fields, Flaw, Result};
use crate::outgoing::{Outgoing, put, timestamp};
use crate::tags::*;
use hotfix_message::message::Message;
use kestrel_gateway::Pulse;
use kestrel_types::Millis;
use std::collections::VecDeque;
use std::{fmt::Display, time::Duration, time::Instant};

/// So many of the last messages are kept for a `ResendRequest`.
const KEPT_MAX: usize = 500;
/// That many reports fit, even with the cursor of a master and all its sub-accounts.
const KEPT_BYTES_MAX: usize = 2 << 20;
/// How far a message's `SendingTime` may be from the gateway's clock. It is the standard's, and QuickFIX's.
const LATENCY_MAX: Millis = Millis(120_000);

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
    /// Since when messages have had to wait for the gateway.
    pub held_since: Option<Instant>,
    pub pulse: Pulse,
    tested_at: Instant,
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
            held_since: None,
            pulse: Pulse::new(now.instant),
            tested_at: now.instant,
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
        while (self.kept.len() > KEPT_MAX || self.kept_bytes > KEPT_BYTES_MAX)
            && let Some((old, _)) = self.kept.pop_front()
        {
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
        self.heard_at = self.now.instant;
    }

    /// Whether the client has shown life of late, by more than what it had left in a backlog.
    pub fn is_alive(&self) -> bool {
        self.pulse.silence(self.now.instant) <= self.heartbeat * 5 / 2
    }

    /// Tests a silent client, and then gives it up. Says whether a heartbeat is due within `tick`.
    pub fn tick(&mut self, tick: Duration) -> bool {
        let now = self.now.instant;
        let silence = self.pulse.silence(now).max(now - self.heard_at);
        if self.tested_at > self.heard_at && now - self.heard_at > self.heartbeat * 5 / 2 {
            self.log_out("no heartbeat came");
        } else if silence > self.heartbeat * 3 / 2 && now - self.tested_at >= self.heartbeat {
            self.tested_at = now;
            self.send(Outgoing::new("1").with(TEST_REQ_ID, Pulse::stamp(now)));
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
        let due = self.next_in;
        let is_taken = message.as_ref().is_ok_and(|it| goes_by_no_number(it, number, due));
        if !(is_taken || self.is_next(number, frame)) {
            return None;
        }
        let request = message.and_then(|it| self.take(it)).unwrap_or_else(|flaw| {
            self.reject(number, frames::glimpse(frame, MSG_TYPE), &flaw);
            if matches!(flaw.fault, Fault::CompId | Fault::SendingTime) {
                self.log_out(flaw.text);
            }
            None
        });
        if is_taken && frames::glimpse(frame, MSG_TYPE) == Some("2") {
            self.is_next(number, frame);
        }
        request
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
        // It may have come at any time since the gateway last kept up with the client.
        let Now { instant, wall } = self.now;
        let waited = self.pulse.silence(instant).max(instant - self.held_since.unwrap_or(instant));
        let earliest = wall.0.saturating_sub(LATENCY_MAX.0 + waited.as_millis() as u64);
        if !(Millis(earliest)..=wall + LATENCY_MAX).contains(&message.time(SENDING_TIME)?) {
            let why =
                format!("it must be within {} s of the gateway's time", LATENCY_MAX.0 / 1_000);
            return Err(Fault::SendingTime.of(SENDING_TIME, why));
        }
        match message.text(MSG_TYPE)? {
            "0" if let Some(echo) = message.find(TEST_REQ_ID) => {
                self.pulse.hear_echo(echo.as_bytes(), self.now.instant)
            }
            "0" | "3" | "j" => {}
            "1" => self.send(Outgoing::new("0").with(TEST_REQ_ID, message.text(TEST_REQ_ID)?)),
            "2" => self.resend(message.number(BEGIN_SEQ_NO)?, message.number(END_SEQ_NO)?)?,
            "4" => match message.number(NEW_SEQ_NO)? {
                next if next >= self.next_in => self.next_in = next,
                _ => return Err(Fault::Value.of(NEW_SEQ_NO, "numbers cannot go back")),
            },
            "5" => self.leaving_since = Some(self.now.instant),
            "A" if message.flag(RESET_SEQ_NUM_FLAG)? => self.start_over(&message)?,
            _ => return Ok(Some(message)),
        }
        Ok(None)
    }

    /// A session that runs for days may number its messages from 1 again. All else goes on.
    fn start_over(&mut self, logon: &Message) -> Result<()> {
        logon.choice(MSG_SEQ_NUM, &[("1", ())])?;
        (self.next_in, self.next_out, self.asked_from, self.kept_bytes) = (2, 1, 0, 0);
        self.kept.clear();
        let answer = Outgoing::new("A").with(ENCRYPT_METHOD, "0").with(RESET_SEQ_NUM_FLAG, "Y");
        self.send(answer.with(HEART_BT_INT, self.heartbeat.as_secs()));
        Ok(())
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

/// Whether a message is acted on whatever its number is. Nobody sends a `ResendRequest` or a `Logout` twice, so
/// neither can wait for the gap before it.
fn goes_by_no_number(message: &Message, number: u64, due: u64) -> bool {
    match message.find(MSG_TYPE) {
        Some("2" | "5") => number > due,
        Some("4") => message.find(GAP_FILL_FLAG) != Some("Y"),
        Some("A") => number == 1 && message.find(RESET_SEQ_NUM_FLAG) == Some("Y"),
        _ => false,
    }
}
