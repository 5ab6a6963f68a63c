//! One client's state, and the bytes that wait to be written to it.

use super::{in_flight::Ticket, overtaken::Overtaken, watchdog::Awaited, welcomes::Brought};
use kestrel_types::{client_wire::*, *};
use slotmap::SlotMap;
use smallvec::SmallVec;
use std::{collections::VecDeque, time::Duration};

/// The output capacity that a connection keeps once it has been written.
const OUTPUT_BYTES_KEPT: usize = 512;
/// A write costs several times what a request does. So only this many refusals get one of their own
/// between two calls of [`Connections::list_put_off`].
const PROMPT_REFUSALS_MAX: usize = 32;
/// The others wait this long for a write to share.
const PUT_OFF: Duration = Duration::from_millis(250);
/// Thousands of receipts would be written just when a block's orders need the cores. So only this many of
/// a slow block's leave at once. The others leave with the next block's answers, and share many of their writes.
const PROMPT_RECEIPTS_MAX: usize = 64;

slotmap::new_key_type! {
    /// Names a connection within its shard. Never valid again once that has ended.
    pub struct ConnId;
}

/// How soon output should be written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Markets' streams, which no order waits for. Also a slow block's items, which have waited a
    /// second, and come just before a fast block closes, and refusals of an overload's excess.
    Low,
    /// Everything else.
    High,
}

impl Urgency {
    pub(super) fn of(head: BlockHead) -> Self {
        if head.id.lane == Lane::Slow { Self::Low } else { Self::High }
    }
}

/// The key and session that a connection's requests run under.
#[derive(Clone, Copy, Debug)]
pub(super) struct Caller {
    pub account: AccountId,
    pub key: KeyId,
    pub role: Role,
    pub session: SessionId,
}

impl Caller {
    /// Whether an account's request is of its session.
    pub fn sent(self, account: AccountId, id: RequestId) -> bool {
        (self.account, self.key, self.session) == (account, id.key, id.session)
    }
}

#[derive(Debug)]
pub(super) enum Phase {
    /// It has been sent this challenge.
    Greeted(Box<[u8; 32]>),
    /// Its signature is good, and its key is being looked up.
    Proving(Box<Proving>),
    Guest,
    Keyed(Caller),
    /// It has been sent a goodbye.
    Closing,
}

#[derive(Debug)]
pub(super) struct Proving {
    pub credentials: Credentials,
    /// The account's keys revoked since the look-up began, which its answer may not show.
    pub revoked: Vec<KeyId>,
}

#[derive(Debug)]
pub(super) struct Connection {
    pub phase: Phase,
    /// Set for the gateway's own process, which checks its users' rights to read by itself.
    pub trusted: bool,
    /// On whose behalf that reads.
    pub serves: Option<crate::Group>,
    /// The last block that its client has heard of. Its cursors may be that far on.
    pub seen: BlockId,
    /// Whether that waits for the [check](super::rollback) of its time.
    pub is_unchecked: bool,
    /// Whether its logon named none.
    pub knew_no_block: bool,
    /// The history that its logon's block is of.
    pub history: HistoryId,
    pub input: PartialFrame,
    pub input_room: Option<Box<crate::Share>>,
    pub last_seq: u64,
    /// Set while it counts among the [senders](super::senders).
    pub usage: Option<(super::senders::Name, super::senders::Usage)>,
    /// Whether it is there for [one request](super::singles).
    pub is_single: bool,
    /// Whether that came beside another of its identity, and has yet to be let go.
    pub is_copy: bool,
    /// Whether its session had a lease at its logon, or it has asked for one since.
    pub has_lease: bool,
    /// The request that had last renewed that lease at its logon, as far as is known.
    pub renewed_by: u64,
    /// Its unanswered requests, by rising number.
    pub pending: VecDeque<(u64, Ticket)>,
    /// Set from its welcome until its first requests are over.
    pub brought: Option<Brought>,
    /// Where the answers to pending requests lie, if its stream has not come that far yet.
    pub deferred: Vec<NotRun>,
    pub overtaken: Overtaken,
    pub withheld: super::withheld::Withheld,
    pub streams: SmallVec<[Stream; 1]>,
    pub has_subscribed: bool,
    pub questions: usize,
    pub owning: Option<Box<super::owning::Owning>>,
    /// As of the watchdog's last round.
    pub awaited: Awaited,
    /// Its bytes that have been written, but still wait within the process.
    pub queued: usize,
    /// Whether it was closed for leaving too much unread.
    pub was_too_slow: bool,
    output: Vec<u8>,
    written: usize,
    marker: Option<BlockId>,
    /// The most urgent of the lists that it is on.
    listed: Option<Urgency>,
    is_put_off: bool,
}

impl Connection {
    pub fn new(phase: Phase) -> Self {
        Self {
            phase,
            trusted: false,
            serves: None,
            seen: BlockId::default(),
            is_unchecked: false,
            knew_no_block: false,
            history: HistoryId::ORIGINAL,
            input: PartialFrame::default(),
            input_room: None,
            last_seq: 0,
            usage: None,
            is_single: false,
            is_copy: false,
            has_lease: false,
            renewed_by: 0,
            pending: VecDeque::new(),
            brought: None,
            deferred: Vec::new(),
            overtaken: Overtaken::default(),
            withheld: <_>::default(),
            streams: SmallVec::new(),
            has_subscribed: false,
            questions: 0,
            owning: None,
            awaited: Awaited::default(),
            queued: 0,
            was_too_slow: false,
            output: Vec::new(),
            written: 0,
            marker: None,
            listed: None,
            is_put_off: false,
        }
    }

    /// Whether it [watches a key](super::Shard::connect_as) for the gateway's own process.
    pub fn is_watch(&self) -> bool {
        self.owning.as_ref().is_some_and(|it| it.may_read_any)
    }

    pub fn caller(&self) -> Option<Caller> {
        match self.phase {
            Phase::Keyed(caller) => Some(caller),
            _ => None,
        }
    }

    /// Whether an account's request is of this connection's session.
    pub fn is_own(&self, account: AccountId, id: RequestId) -> bool {
        self.caller().is_some_and(|it| it.sent(account, id))
    }

    /// Where an account's request stands among this connection's unanswered ones.
    pub fn find(&self, account: AccountId, id: RequestId) -> Option<usize> {
        if !self.is_own(account, id) {
            return None;
        }
        match self.pending.front()? {
            (oldest, _) if *oldest == id.seq => Some(0),
            _ => self.pending.binary_search_by_key(&id.seq, |(seq, _)| *seq).ok(),
        }
    }

    /// Stops waiting for a request, if it was.
    pub fn settle(&mut self, account: AccountId, id: RequestId) -> Option<Ticket> {
        self.pending.remove(self.find(account, id)?).map(|(_, ticket)| ticket)
    }

    /// Lets `write` add frames that belong to a block, which go after its marker.
    fn write_in(&mut self, head: BlockHead, write: impl FnOnce(&mut Vec<u8>)) {
        if self.marker.replace(head.id) != Some(head.id) {
            frame::put(&FromGateway::Block(head), &mut self.output);
        }
        self.seen = self.seen.max(head.id);
        write(&mut self.output);
    }

    pub fn unwritten(&self) -> &[u8] {
        &self.output[self.written..]
    }

    pub fn unread_bytes(&self) -> usize {
        self.unwritten().len() + self.queued
    }

    pub fn wrote(&mut self, count: usize) {
        self.written += count;
        if self.written >= self.output.len() / 2 {
            self.output.drain(..self.written);
            self.written = 0;
        }
        if self.output.is_empty() {
            self.output.shrink_to(OUTPUT_BYTES_KEPT);
        }
    }
}

/// A shard's connections, and the order in which they got something to write.
#[derive(Debug, Default)]
pub(super) struct Connections {
    pub all: SlotMap<ConnId, Connection>,
    /// By urgency.
    dirty: [VecDeque<ConnId>; 2],
    /// Those whose refusals wait for other output, and until when.
    put_off: VecDeque<(Duration, ConnId)>,
    prompt_refusals: usize,
    /// Those whose receipts wait for the next block, and until when if that does not come.
    with_receipts: Vec<ConnId>,
    receipts_due: Duration,
    prompt_receipts: usize,
}

impl Connections {
    fn writable(&mut self, conn: ConnId, urgency: Urgency) -> Option<&mut Connection> {
        let connection = self.all.get_mut(conn).filter(|it| !matches!(it.phase, Phase::Closing))?;
        if connection.listed < Some(urgency) {
            connection.listed = Some(urgency);
            self.dirty[urgency as usize].push_back(conn);
        }
        Some(connection)
    }

    pub fn send(&mut self, conn: ConnId, message: &FromGateway) {
        if let Some(connection) = self.writable(conn, Urgency::High) {
            frame::put(message, &mut connection.output);
        }
    }

    /// Sends the refusal of an overload's excess.
    pub fn send_thriftily(&mut self, now: Duration, conn: ConnId, message: &FromGateway) {
        let connection = &mut self.all[conn];
        frame::put(message, &mut connection.output);
        if connection.listed.is_some() || connection.is_put_off {
        } else if connection.trusted || self.prompt_refusals < PROMPT_REFUSALS_MAX {
            self.prompt_refusals += 1;
            self.writable(conn, Urgency::Low);
        } else {
            connection.is_put_off = true;
            self.put_off.push_back((now + PUT_OFF, conn));
        }
    }

    /// Lists the connections whose receipts have waited, unless those have left with other output.
    pub fn list_receipts(&mut self) {
        self.prompt_receipts = 0;
        for conn in std::mem::take(&mut self.with_receipts) {
            if self.all.get(conn).is_some_and(|it| !it.unwritten().is_empty()) {
                self.writable(conn, Urgency::Low);
            }
        }
    }

    /// Lists the connections whose refusals or receipts have waited long enough.
    pub fn list_put_off(&mut self, now: Duration) {
        if now >= self.receipts_due {
            self.list_receipts();
        }
        self.prompt_refusals = 0;
        while let Some((_, conn)) = self.put_off.pop_front_if(|(until, _)| now >= *until) {
            let Some(connection) = self.all.get_mut(conn) else { continue };
            connection.is_put_off = false;
            if !connection.unwritten().is_empty() {
                self.writable(conn, Urgency::Low);
            }
        }
    }

    /// Lets `write` add frames that belong to a block, after its marker.
    pub fn send_in(&mut self, conn: ConnId, head: BlockHead, write: impl FnOnce(&mut Vec<u8>)) {
        self.send_with(Urgency::of(head), conn, head, write);
    }

    pub fn send_with(
        &mut self,
        urgency: Urgency,
        conn: ConnId,
        head: BlockHead,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        if let Some(connection) = self.writable(conn, urgency) {
            connection.write_in(head, write);
        }
    }

    /// The same for frames that only tell of calls which have settled.
    pub fn send_receipts(
        &mut self,
        now: Duration,
        conn: ConnId,
        head: BlockHead,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let connection = &mut self.all[conn];
        let is_client = !connection.trusted && connection.caller().is_some();
        if !is_client || self.prompt_receipts < PROMPT_RECEIPTS_MAX {
            self.prompt_receipts += 1;
            return self.send_in(conn, head, write);
        }
        connection.write_in(head, write);
        self.with_receipts.push(conn);
        self.receipts_due = now + Duration::from_millis(BLOCK_MS);
    }

    pub fn next_dirty(&mut self, at_least: Urgency) -> Option<ConnId> {
        loop {
            let conn =
                self.dirty[at_least as usize..].iter_mut().rev().find_map(VecDeque::pop_front)?;
            if self.all.get_mut(conn).is_some_and(|it| it.listed.take().is_some()) {
                return Some(conn);
            }
        }
    }
}
