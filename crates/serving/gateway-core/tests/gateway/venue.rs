//! A toy venue, and replicas that serve it, each at its own pace and in its own pieces.

use kestrel_types::{codec::Packed, node_wire::*, *};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

#[derive(Default)]
struct Block {
    head: BlockHead,
    updates: Vec<Update>,
    not_run: Vec<NotRun>,
}

/// How a replica is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wrong {
    /// It puts out other updates, and vouches for them.
    Output,
    /// It vouches for the right updates, but sends others.
    Feed,
    /// It vouches for the right updates, but sends bytes that are none.
    Garbage,
    /// It leaves out each block's requests that did not run, and vouches for that.
    NotRun,
    /// Its replies are wrong, and its keys those of others.
    Replies,
}

impl Block {
    /// Some of the block's items, as a replica has them.
    fn piece(
        &self,
        [updates, not_run]: [Range<usize>; 2],
        share: Share,
        wrong: Option<Wrong>,
    ) -> Chunk {
        let mut updates = self.updates[updates].to_vec();
        updates.retain(|it| share.has(Part::of(Stream::Account(it.head.account))));
        if matches!(wrong, Some(Wrong::Output | Wrong::Feed)) {
            updates.iter_mut().for_each(|update| update.events.push(Event::KeyRevoked(KeyId(0))));
        }
        let updates = match wrong {
            Some(Wrong::Garbage) => Packed::from_bytes(b"\x01\xff".repeat(updates.len()).into()),
            _ => updates.iter().collect(),
        };
        let not_run = if wrong == Some(Wrong::NotRun) { 0..0 } else { not_run };
        let not_run = self.not_run[not_run].into();
        Chunk { block: self.head.id, updates, not_run, ..Chunk::default() }
    }

    /// The whole block, as a replica vouches for it.
    fn vouched(&self, wrong: Option<Wrong>) -> Chunk {
        let wrong = wrong.filter(|it| matches!(it, Wrong::Output | Wrong::NotRun));
        let whole = self.piece([0..self.updates.len(), 0..self.not_run.len()], Share::ALL, wrong);
        Chunk { close: Some(self.head), ..whole }
    }
}

/// Every account has keys 0 and 1. A request does nothing but get its answer, or revoke a key.
pub struct Venue {
    /// The last one is open.
    blocks: Vec<Block>,
    /// Logged, and not yet run.
    pub queue: VecDeque<Request>,
    pub ran: Vec<Request>,
    /// How many requests have left the queue, whether or not they ran.
    pub logged: usize,
    passed: BTreeMap<(AccountId, KeyId, SessionId), u64>,
    streams: BTreeMap<AccountId, Vec<(usize, Update)>>,
    revoked: BTreeSet<(AccountId, KeyId)>,
    leased: BTreeMap<(AccountId, SessionId), u64>,
    /// By sub-account.
    pub masters: BTreeMap<AccountId, AccountId>,
    /// By program. Any action of an owner gives its program up.
    pub owners: BTreeMap<AccountId, AccountId>,
    /// Blocks before this one are in no feed any more.
    pub feed_floor: BlockId,
    /// Updates up to this number are in no archive any more.
    pub archive_floor: u64,
    /// No new session below this runs.
    pub session_floor: SessionId,
    /// No new session runs for now, as when its customer has opened too many that lie ahead.
    pub opens_no_session: bool,
    /// No archive can tell a block's time for now.
    pub hides_times: bool,
    /// Whether every other request's first operation is held. The close tells these turns.
    pub holds_orders: bool,
    turns: Vec<(AccountId, Turn)>,
}

pub fn secret(account: AccountId, key: KeyId) -> kestrel_client::SigningKey {
    kestrel_client::SigningKey::from_bytes(&[(account.0 * 2 + key.0) as u8; 32])
}

impl Venue {
    pub fn new() -> Self {
        let head = BlockHead { id: BlockId::FIRST, ..BlockHead::default() };
        Self {
            owners: BTreeMap::new(),
            blocks: vec![Block { head, ..Block::default() }],
            queue: VecDeque::new(),
            ran: Vec::new(),
            logged: 0,
            passed: BTreeMap::new(),
            streams: BTreeMap::new(),
            revoked: BTreeSet::new(),
            leased: BTreeMap::new(),
            masters: BTreeMap::new(),
            feed_floor: BlockId::FIRST,
            archive_floor: 0,
            session_floor: SessionId(0),
            opens_no_session: false,
            hides_times: false,
            holds_orders: false,
            turns: Vec::new(),
        }
    }

    fn open(&self) -> usize {
        self.blocks.len() - 1
    }

    pub fn open_id(&self) -> BlockId {
        self.blocks[self.open()].head.id
    }

    pub fn run(&mut self, request: Request) {
        self.logged += 1;
        let (account, id, open) = (request.account, request.id, self.open());
        let passed = self.passed.entry((account, id.key, id.session)).or_default();
        let is_put_off = *passed == 0 && self.opens_no_session;
        if id.seq <= *passed || (*passed == 0 && id.session < self.session_floor) || is_put_off {
            let last = UpdateSeq(self.streams[&account].len() as u64);
            let first = UpdateSeq(if is_put_off { last.0 + 1 } else { 1 });
            return self.blocks[open].not_run.push(NotRun { account, id, first, last });
        }
        *passed = id.seq;
        if matches!(request.ops[0], Op::CancelOnDisconnect(Some(_))) {
            self.leased.insert((account, id.session), id.seq);
        }
        let events = request.ops.iter().map(|op| match op {
            &Op::Manage { program, .. } if self.owners.remove(&program).is_some() => {
                Event::ProgramChanged(
                    ProgramChanged {
                        program,
                        by: account,
                        change: ProgramChange::HandedOver(None),
                    }
                    .into(),
                )
            }
            Op::RevokeKey(key) if self.revoked.insert((account, *key)) => Event::KeyRevoked(*key),
            _ => Event::Done,
        });
        let mut events = Vec::from_iter(events);
        let answer = Answer { id, ordinal: self.ran.len() as u32 };
        if self.holds_orders && id.seq % 2 == 1 {
            events.push(Event::Held { orders: 1 });
            let turn = Turn {
                answer,
                place: 0,
                order_id: OrderId(id.seq),
                rejected: None,
                remainder: None,
            };
            self.turns.push((account, turn));
        }
        self.emit(account, Some(answer), events);
        self.ran.push(request);
    }

    pub fn emit(&mut self, account: AccountId, answer: Option<Answer>, events: Vec<Event>) {
        let open = self.open();
        let stream = self.streams.entry(account).or_default();
        let head = UpdateHead { account, seq: UpdateSeq(stream.len() as u64 + 1), answer };
        let update = Update { head, events: events.into() };
        stream.push((open, update.clone()));
        self.blocks[open].updates.push(update);
    }

    /// As if these blocks had been lost, and made again so much later.
    pub fn redate_from(&mut self, first: BlockId, later: Millis) {
        let lost = self.blocks.iter_mut().filter(|block| block.head.id >= first);
        lost.for_each(|block| block.head.time += later);
    }

    pub fn close(&mut self, time: Millis) {
        for (account, turn) in std::mem::take(&mut self.turns) {
            let result = Event::Rejected { client_id: None, reason: Reject::CannotFill };
            self.emit(account, None, vec![Event::Turn(turn.into()), result]);
        }
        self.blocks.last_mut().unwrap().head.time = time;
        let head = BlockHead { id: self.open_id().next(), ..BlockHead::default() };
        self.blocks.push(Block { head, ..Block::default() });
    }

    /// An account's updates of closed blocks.
    pub fn history(&self, account: AccountId) -> Vec<(BlockHead, Update)> {
        let stream = self.streams.get(&account).into_iter().flatten();
        let closed = stream.filter(|(block, _)| *block < self.open());
        closed.map(|(block, update)| (self.blocks[*block].head, update.clone())).collect()
    }

    /// The answers among those, as their senders must get them.
    pub fn answers(&self, account: AccountId) -> impl Iterator<Item = (BlockHead, Update)> {
        self.history(account).into_iter().filter(|it| it.1.head.answer.is_some()).map(|mut it| {
            if it.1.held_orders() > 0 {
                it.1.events.pop();
                it.1.events[0] = Event::Rejected { client_id: None, reason: Reject::CannotFill };
            }
            it
        })
    }

    /// A step reads twenty blocks, of a page each.
    fn sweep(&self, Sweep { from, until, cursors, .. }: Sweep) -> Swept {
        let start = self.blocks.partition_point(|block| block.head.id < from);
        let end = self.blocks.partition_point(|block| block.head.id <= until).min(start + 20);
        let run = |(stream, lowest, highest): (Stream, u64, u64)| {
            let Stream::Account(account) = stream else { return None };
            let unread = self.streams.get(&account)?.iter().skip(lowest as usize);
            let found = unread.filter(|(block, _)| (start..end).contains(block));
            let first = found.clone().next()?.1.head.seq.0;
            let item = |(at, it): &(usize, Update)| {
                (self.blocks[*at].head, StreamItem::Update(it.clone()))
            };
            let items = Vec::from_iter(found.map(item)).iter().collect();
            (first <= highest + 1).then_some(SweptRun { stream, first, items })
        };
        let (next, pages) = (self.blocks[end].head.id, end.saturating_sub(start) as u32);
        Swept { next, pages, runs: cursors.into_iter().filter_map(run).collect() }
    }

    fn answer(&self, query: Query) -> Result<Reply, QueryError> {
        Ok(match query {
            Query::Key { account: Some(account), key } => {
                let is_it = |id: &KeyId| {
                    key == PublicKey::Ed25519(secret(account, *id).verifying_key().to_bytes())
                        && !self.revoked.contains(&(account, *id))
                };
                let id = [KeyId(0), KeyId(1)].into_iter().find(is_it);
                Reply::Key(KeyInfo {
                    account,
                    id: id.ok_or(QueryError::Rejected(Reject::UnknownKey))?,
                    role: if account == AccountId::VENUE { Role::Operator } else { Role::Owner },
                    session_floor: SessionId(0),
                    last_update: UpdateSeq(self.history(account).len() as u64),
                })
            }
            Query::Logon { account, key, session } => {
                let found = self.answer(Query::Key { account: Some(account), key })?;
                let Reply::Key(key) = found else { unreachable!() };
                let customer = *self.masters.get(&account).unwrap_or(&account);
                match self.leased.get(&(account, session)) {
                    Some(&renewed_by) => Reply::LeasedLogon { key, renewed_by, customer },
                    None => Reply::Logon { key, has_lease: false, customer },
                }
            }
            Query::Ownership(program) => Reply::Ownership(Ownership {
                reader: self.owners.get(&program).copied(),
                ..<_>::default()
            }),
            Query::BlockTime(id) => {
                let block = self.blocks.iter().find(|it| it.head.id == id && !self.hides_times);
                Reply::BlockTime(block.ok_or(QueryError::Unavailable)?.head.time)
            }
            Query::StreamEnd(Stream::Trades(_)) => Reply::StreamEnd(100),
            Query::StreamEnd(Stream::Account(of)) => {
                Reply::StreamEnd(self.history(of).len() as u64)
            }
            Query::History { after, .. } if after < self.archive_floor => Err(QueryError::TooOld)?,
            Query::History { stream: Stream::Account(of), after, limit } => {
                let page = self.history(of).into_iter().skip(after as usize).take(limit as usize);
                Reply::History(page.map(|(head, it)| (head, StreamItem::Update(it))).collect())
            }
            Query::Sweep(_) if self.archive_floor > 0 => Err(QueryError::TooOld)?,
            Query::Sweep(sweep) => Reply::Sweep(self.sweep(sweep)),
            Query::FirstAnswer(lead) if lead.first.0 <= self.archive_floor => {
                Err(QueryError::TooOld)?
            }
            // As if each update had a page of its own.
            Query::FirstAnswer(lead) if lead.last.0 - lead.first.0 >= SEARCH_PAGES_MAX.into() => {
                Err(QueryError::TooOld)?
            }
            Query::FirstAnswer(lead) => {
                let answers = |it: &Update| {
                    (lead.first..=lead.last).contains(&it.head.seq)
                        && it.head.answer.is_some_and(|answer| answer.id == lead.id)
                };
                Reply::FirstAnswer(self.answers(lead.account).find(|it| answers(&it.1)))
            }
            _ => Reply::Markets(Vec::new()),
        })
    }
}

/// One replica's end of its link to the gateway.
#[derive(Default)]
pub struct Replica {
    pub is_frozen: bool,
    pub fails_queries: bool,
    /// It never answers a query, as when its disk hangs.
    pub ignores_queries: bool,
    /// Nothing that the gateway sends reaches it.
    pub is_deaf: bool,
    /// The cluster has two more voters, which the gateway does not reach.
    pub is_of_five: bool,
    /// What the gateway's last probe said.
    pub plight: Option<Plight>,
    pub distances: Option<Distances>,
    /// Its feed waits, as for a gateway that was frozen, while its replies go on.
    pub withholds_feed: bool,
    pub is_sole_voter: bool,
    pub rules: Rules,
    pub wrong: Option<Wrong>,
    /// It closes no block from this one on, but is alive.
    pub stalled_at: Option<BlockId>,
    /// It refuses the queries for blocks that it has not reached, as when they have waited too long.
    pub is_impatient: bool,
    /// It vouches for no block before this one.
    pub skipped_before: BlockId,
    /// Its archive lacks the updates up to this number.
    pub archive_floor: u64,
    /// If set, each read of history takes about this many steps, and is dropped after waiting for 100.
    pub lookup_steps: Option<u64>,
    /// If set, a sweep takes a step for so many of the pages that it may read.
    pub sweep_pages_a_step: Option<u32>,
    /// Those sweeps, each with the step at which it is done.
    sweeps: Vec<(u64, u64, BlockHead, Query)>,
    /// Those reads, each with the step at which it came.
    lookups: VecDeque<(u64, u64, BlockHead, Query)>,
    steps: u64,
    /// Items that its archive has been made to read.
    pub items_read: usize,
    /// Blocks that it has read for their times.
    pub times_read: usize,
    /// Its feed is so many blocks late, as on a thin line.
    pub feed_lag: usize,
    /// It comes to a query so many blocks after the one that was asked for, as when thousands wait.
    pub query_lag: u64,
    /// What it tells of its own lag.
    pub lag_ms: u32,
    /// The most items that it puts in a page of history, if fewer than asked for.
    pub page_max: Option<u32>,
    /// The next block to vouch for.
    vouches: Option<usize>,
    vouches_for_parts: bool,
    /// What its feed has, once one was asked for.
    pub share: Share,
    pub inbox: VecDeque<ToReplica>,
    pub outbox: VecDeque<FromReplica>,
    /// The block, and how many of its updates and of its requests not run have been sent.
    feed: Option<(usize, usize, usize)>,
    queries: Vec<(u64, BlockId, Query)>,
}

impl Replica {
    pub fn step(&mut self, venue: &mut Venue, term: u64, leads: bool, rng: &mut ChaCha8Rng) {
        self.inbox.retain(|it| {
            !(self.is_deaf || self.ignores_queries && matches!(it, ToReplica::Query { .. }))
        });
        while let Some(message) = self.inbox.pop_front() {
            match message {
                ToReplica::Follow { .. } => self.share = Share::ALL,
                ToReplica::FollowShare { share, .. } => self.share = share,
                ToReplica::Vouch { .. } => self.vouches_for_parts = false,
                ToReplica::VouchParts { .. } => self.vouches_for_parts = true,
                _ => {}
            }
            match message {
                ToReplica::Forward { term: meant, requests } if leads && meant == term => {
                    venue.queue.extend(requests.iter().map(Result::unwrap));
                }
                ToReplica::Follow { from } | ToReplica::FollowShare { from, .. } => {
                    let from = from.unwrap_or(venue.open_id());
                    let at = venue.blocks.iter().position(|block| block.head.id == from);
                    let floor = venue.feed_floor.max(self.skipped_before);
                    self.feed = at.filter(|_| from >= floor).map(|at| (at, 0, 0));
                    let start = self.feed.map(|_| from).ok_or(QueryError::TooOld);
                    self.outbox.push_back(FromReplica::Feed(start));
                }
                ToReplica::Unfollow => self.feed = None,
                ToReplica::Vouch { from } | ToReplica::VouchParts { from } => {
                    let is_before = |block: &Block| block.head.id < from.unwrap_or(venue.open_id());
                    self.vouches = Some(venue.blocks.partition_point(is_before));
                }
                ToReplica::Query { id, at_least, query, .. } => {
                    self.queries.push((id, at_least, query))
                }
                ToReplica::Distances(distances) => self.distances = Some(distances),
                ToReplica::Probe { id, plight } => {
                    self.plight = plight;
                    let block = venue.blocks[..venue.open()].last().map(|it| it.head.id);
                    let majority = 2 + u8::from(self.is_of_five) - u8::from(self.is_sole_voter);
                    let reach = Some(Reach { block: block.unwrap_or_default(), majority });
                    self.outbox.push_back(FromReplica::Logged { id, reach });
                }
                ToReplica::Forward { .. } | ToReplica::Control { .. } => {}
            }
        }
        let is_executed = |block: &Block| self.stalled_at.is_none_or(|at| block.head.id < at);
        let open = venue.blocks[..venue.open()].partition_point(is_executed);
        let head = venue.blocks[..open].last().map(|block| block.head).unwrap_or_default();
        let is_due = |(_, at_least, _): &mut (_, BlockId, _)| {
            *at_least <= head.id && at_least.number.0 + self.query_lag <= head.id.number.0
        };
        for (id, _, query) in self.queries.extract_if(.., is_due).collect::<Vec<_>>() {
            if let (Query::Sweep(sweep), Some(pages)) = (&query, self.sweep_pages_a_step) {
                let done_at = self.steps + u64::from(sweep.pages / pages);
                self.sweeps.push((done_at, id, head, query));
                continue;
            }
            if self.lookup_steps.is_some()
                && matches!(query, Query::History { .. } | Query::Sweep(_) | Query::BlockTime(_))
            {
                let at = if matches!(query, Query::Sweep(_)) { 0 } else { self.lookups.len() };
                self.lookups.insert(at, (self.steps, id, head, query));
                continue;
            }
            let result = self.answer(venue, query).map(|reply| (head, reply));
            self.outbox.push_back(FromReplica::Reply { id, result });
        }
        self.look_up(venue, rng);
        for (id, ..) in self.queries.extract_if(.., |_| self.is_impatient) {
            self.outbox.push_back(FromReplica::Reply { id, result: Err(QueryError::Unavailable) });
        }
        if let Some(from) = self.vouches {
            let blocks = venue.blocks[from.min(open)..open].iter();
            let own = blocks.filter(|block| block.head.id >= self.skipped_before);
            let own = Vec::from_iter(own.map(|block| block.vouched(self.wrong)));
            if self.vouches_for_parts {
                let parts =
                    own.iter().map(|it| (it.block, PartDigests::default().add(it).unwrap()));
                self.outbox.push_back(FromReplica::Parts(parts.collect()));
            }
            let digests =
                own.into_iter().map(|it| (it.block, BlockDigest::of(&[it]).unwrap())).collect();
            let vouches = Vouches { is_sole_voter: self.is_sole_voter, digests };
            self.outbox.push_back(FromReplica::Vouches(vouches));
            self.vouches = Some(from.max(open));
        }
        let fed = open.saturating_sub(self.feed_lag);
        while !self.withholds_feed && self.send_piece(venue, fed, rng) {}
        let pulse = Pulse {
            term,
            leads,
            serves: true,
            executed: head.id,
            rules: self.rules,
            lag_ms: self.lag_ms,
            ..Pulse::default()
        };
        self.outbox.push_back(FromReplica::Pulse(pulse));
    }

    fn look_up(&mut self, venue: &Venue, rng: &mut ChaCha8Rng) {
        self.steps += 1;
        let done = Vec::from_iter(self.sweeps.extract_if(.., |it| it.0 <= self.steps));
        for (_, id, head, query) in done {
            let result = self.answer(venue, query).map(|reply| (head, reply));
            self.outbox.push_back(FromReplica::Reply { id, result });
        }
        while let Some((_, id, ..)) = self.lookups.pop_front_if(|it| self.steps > it.0 + 100) {
            self.outbox.push_back(FromReplica::Reply { id, result: Err(QueryError::Busy) });
        }
        if self.lookup_steps.is_some_and(|steps| rng.random_range(0..steps) == 0)
            && let Some((_, id, head, query)) = self.lookups.pop_front()
        {
            let result = self.answer(venue, query).map(|reply| (head, reply));
            self.outbox.push_back(FromReplica::Reply { id, result });
        }
    }

    fn answer(&mut self, venue: &Venue, mut query: Query) -> Result<Reply, QueryError> {
        match &mut query {
            _ if self.fails_queries => return Err(QueryError::Unavailable),
            Query::History { after, .. } if *after < self.archive_floor => Err(QueryError::TooOld)?,
            Query::Sweep(_) if self.archive_floor > 0 => Err(QueryError::TooOld)?,
            Query::BlockTime(_) if self.archive_floor > 0 => Err(QueryError::TooOld)?,
            Query::BlockTime(_) => self.times_read += 1,
            Query::History { limit, .. } => *limit = self.page_max.unwrap_or(*limit),
            _ => {}
        }
        let mut reply = venue.answer(query)?;
        if let Reply::History(page) = &reply {
            self.items_read += page.len();
        }
        if self.wrong == Some(Wrong::Replies) {
            match &mut reply {
                Reply::Key(key) => key.id.0 ^= 1,
                Reply::History(page) => page.iter_mut().for_each(|(head, _)| head.count += 1),
                Reply::Sweep(swept) => swept.runs.iter_mut().for_each(|run| run.first += 1),
                Reply::FirstAnswer(answer) => *answer = None,
                _ => return Err(QueryError::Rejected(Reject::UnknownAccount)),
            }
        }
        Ok(reply)
    }

    fn send_piece(&mut self, venue: &Venue, open: usize, rng: &mut ChaCha8Rng) -> bool {
        let Some((at, updates, not_run)) = self.feed.filter(|it| it.0 <= open) else {
            return false;
        };
        let block = &venue.blocks[at];
        let to_update = rng.random_range(updates..=block.updates.len());
        let to_not_run = rng.random_range(not_run..=block.not_run.len());
        let is_whole = (to_update, to_not_run) == (block.updates.len(), block.not_run.len());
        let close = (is_whole && at < open).then_some(block.head);
        let piece = block.piece([updates..to_update, not_run..to_not_run], self.share, self.wrong);
        self.outbox.push_back(FromReplica::Chunk(Chunk { close, ..piece }));
        self.feed =
            Some(if close.is_some() { (at + 1, 0, 0) } else { (at, to_update, to_not_run) });
        at < open
    }
}
