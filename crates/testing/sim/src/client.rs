//! A client around the shipped session: it reconnects, resends, and records all that it sees.

use crate::{
    business,
    env::{Env, Event, Place, Wire, ms},
    gateway::GATEWAYS,
    ledger,
    watching::Watcher,
    weather::Trouble,
    workload::{MARKET, PARTS, Part, deposit_batch, query},
};
use kestrel_check::Record;
use kestrel_client::{Identity, Notice, Session, SessionError};
use kestrel_types::{
    client_wire::{Doubt, Goodbye, ReadError, ToGateway, Updates},
    *,
};

/// How far a client has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    /// Its sub-account is not open, as far as it knows.
    Unopened,
    Opening,
    /// So many batches of deposits have been acknowledged.
    Depositing(u32),
    Trading,
    /// The storm is over, and one more request must be acknowledged.
    Parting,
    Done,
    /// It has been told, rightly, that it cannot go on.
    Lost,
}

pub(crate) struct Client {
    number: usize,
    part: Part,
    /// The number of its key, as of its last logon.
    key: KeyId,
    session: Session<Request>,
    /// The block that acknowledged its first request.
    pub opened_in: Option<BlockId>,
    wire: Option<Wire>,
    progress: Progress,
    /// A request that must be acknowledged before the next, while it is unanswered.
    awaited: Option<u64>,
    /// When each request was first sent. Their numbers start at 1.
    submitted: Vec<Millis>,
    /// Each query, with the last block that it had heard of then. Its place is its id.
    asked: Vec<(Query, BlockId)>,
    orders: u64,
    /// The last update of its account that it has seen, and that update's block.
    updated: (u64, BlockId),
    watcher: Watcher,
}

/// A session that goes on after what `history` has of its streams.
fn session(
    (number, part): (usize, Part),
    id: u64,
    history: &[(Millis, Record)],
) -> Session<Request> {
    let reader = number as u32;
    let (mut update, mut trade, mut book) = Default::default();
    for (_, record) in history {
        match record {
            Record::Update { update: it, .. } if it.head.account == part.account() => {
                update = it.head.seq
            }
            Record::Trade { reader: by, trade: it, .. } if *by == reader => trade = it.seq.0,
            Record::Book { reader: by, delta, .. } if *by == reader => book = delta.seq.0,
            _ => {}
        }
    }
    let identity = Identity { account: part.account(), key: part.key().clone() };
    let updates = if part.follows() { Updates::After(update) } else { Updates::AnswersOnly };
    let mut session = Session::new(identity, SessionId(id), updates);
    session.watch_blocks(true);
    if let Part::Trader(AccountId(2 | 3)) = part {
        session.subscribe(Stream::Trades(MARKET), Some(trade));
        session.subscribe(Stream::Book(MARKET), Some(book));
    }
    session
}

impl Client {
    pub fn new(number: usize) -> Self {
        let part = PARTS[number];
        let is_late = matches!(part, Part::SubAccount(_));
        Self {
            number,
            part,
            key: KeyId(0),
            session: session((number, part), 1 + number as u64, &[]),
            opened_in: is_late.then(BlockId::default),
            wire: None,
            progress: if is_late { Progress::Unopened } else { Progress::Opening },
            awaited: None,
            submitted: Vec::new(),
            asked: Vec::new(),
            orders: 0,
            updated: Default::default(),
            watcher: Watcher::default(),
        }
    }

    /// In a new history: gives up its unanswered requests and its session.
    pub fn start_afresh(&mut self, history: HistoryId, env: &mut Env) {
        if self.progress == Progress::Lost {
            return;
        }
        self.hang_up(env);
        let id = SessionId::at(env.wall().max(history.time()) + Millis(1), self.number as u64);
        self.session = session((self.number, self.part), id.0, &env.history);
        let mut updates = env.history.iter().filter_map(|(_, record)| match record {
            Record::Update { block, update } if update.head.account == self.part.account() => {
                Some((update.head.seq.0, block.id))
            }
            _ => None,
        });
        (self.updated, self.watcher) =
            (updates.next_back().unwrap_or_default(), Watcher::default());
        (self.progress, self.awaited, self.submitted) = (Progress::Trading, None, Vec::new());
        if let Part::SubAccount(_) = self.part {
            self.progress = Progress::Unopened;
        }
    }

    pub fn trade_again(&mut self) {
        if self.progress == Progress::Done {
            self.progress = Progress::Trading;
        }
    }

    fn enter_sub_account(&mut self, env: &Env) {
        if let Some(account) = env.sub_account() {
            if std::mem::replace(&mut self.part, Part::SubAccount(account)) != self.part {
                self.updated = Default::default();
            }
            self.session = session((self.number, self.part), self.session.id().0, &env.history);
            self.progress = Progress::Trading;
        }
    }

    pub fn give_up(&mut self, why: &str, env: &mut Env) {
        self.hang_up(env);
        self.progress = Progress::Lost;
        env.has_lost_its_opening |= self.opened_in.is_none();
        env.lose_a_client(why);
    }

    /// What it needs is too old. That is allowed only if an archive may have dropped it.
    fn outlived(&mut self, what: String, env: &mut Env) {
        if !env.weather.has(Trouble::Ageing) {
            return env.violation(what);
        }
        tracing::info!(what);
        self.give_up("it was away for longer than the archive keeps", env);
    }

    /// What it still needs of the venue.
    pub fn waits_for(&self, env: &Env) -> Option<String> {
        let has_no_account = self.progress == Progress::Unopened && env.sub_account().is_none();
        if self.progress == Progress::Lost || has_no_account {
            return None;
        }
        let (unanswered, ready) = (self.session.unanswered().len(), self.session.is_ready());
        (self.progress != Progress::Done || unanswered > 0).then(|| {
            format!(
                "{:?} is {:?}, unanswered: {unanswered}, logged on: {ready}",
                self.part, self.progress
            )
        })
    }

    /// The last item that it has seen of a stream and its block, if it follows that.
    pub fn place_in(&self, stream: Stream) -> Option<(u64, BlockId)> {
        let follows = self.part.follows() && self.progress != Progress::Lost;
        (follows && stream == Stream::Account(self.part.account())).then_some(self.updated)
    }

    pub fn handle(&mut self, event: Event, env: &mut Env) {
        let place = Place::Client(self.number);
        match event {
            _ if self.progress == Progress::Lost => {}
            Event::Tick => {
                // A lull is there for the time that passes, and traffic would make it dear.
                let slowness = if env.now < env.lull_until { 5 } else { 1 };
                let think = env.up_to(env.weather.think * slowness);
                env.after(think, place, Event::Tick);
                if self.progress == Progress::Unopened {
                    self.enter_sub_account(env);
                } else if self.wire.is_none() {
                    let gateway = env.draw(0..GATEWAYS);
                    self.wire = env.dial(place, Place::Gateway(gateway));
                } else if self.session.is_ready() {
                    self.act(env);
                }
            }
            Event::Bytes(wire, bytes) if self.wire == Some(wire) => self.receive(&bytes, env),
            Event::Closed(wire) if self.wire == Some(wire) => self.hang_up(env),
            _ => {}
        }
        if let Some(wire) = self.wire.filter(|_| !self.session.output().is_empty()) {
            let bytes = self.session.output().to_vec();
            self.session.wrote(bytes.len());
            env.send(place, wire, Event::Bytes(wire, bytes));
        }
    }

    fn hang_up(&mut self, env: &mut Env) {
        self.wire.take().into_iter().for_each(|wire| env.close(wire, ms(1)));
        self.session.disconnected();
    }

    fn act(&mut self, env: &mut Env) {
        if self.progress == Progress::Trading && env.now > env.weather.storm {
            self.progress = Progress::Parting;
        }
        match self.progress {
            _ if self.awaited.is_some() => {}
            Progress::Opening => {
                self.awaited = self.submit(self.part.opening(&env.weather), None, env)
            }
            Progress::Depositing(done)
                if self.part == Part::Operator && done < env.weather.deposit_batches =>
            {
                self.awaited = self.submit(deposit_batch(), None, env);
            }
            Progress::Depositing(_) => self.progress = Progress::Trading,
            Progress::Parting => self.awaited = self.submit(self.part.parting(), None, env),
            Progress::Trading => {
                let expires = env.chance(0.2).then(|| env.wall() + Millis(300));
                let ops = self.part.routine(&mut self.orders, env);
                self.submit(ops, expires, env);
                if env.chance(0.15) {
                    let at_least = self.session.seen();
                    let (account, query) = (self.part.account(), query(self.part.account(), env));
                    let query = match self.part.follows() && env.chance(0.2) {
                        true => Query::Records(
                            ledger::draw_query(Subject::Account(account), at_least, env).into(),
                        ),
                        false => query,
                    };
                    self.ask(query);
                }
                if env.does_business() {
                    let ops = business::request(self.part, &mut self.orders, env);
                    self.submit(ops, expires, env);
                    if self.part.follows() && env.chance(0.3) {
                        self.ask(business::query(self.part.account(), env));
                    }
                }
            }
            Progress::Done => {
                _ = self.submit(Vec::from_iter(business::cure(self.part, env)), None, env)
            }
            Progress::Unopened | Progress::Lost => {}
        }
    }

    fn ask(&mut self, query: Query) {
        let (id, at_least) = (self.asked.len() as u64, self.session.seen());
        self.asked.push((query.clone(), at_least));
        self.session.send(&ToGateway::Query { id, at_least, query: query.into() });
    }

    fn submit(&mut self, ops: Vec<Op>, expires: Option<Millis>, env: &mut Env) -> Option<u64> {
        ops.first()?;
        self.submitted.push(env.wall());
        let id = RequestId {
            key: self.key,
            session: self.session.id(),
            seq: self.submitted.len() as u64,
        };
        let request = Request { account: self.part.account(), id, expires, ops: ops.into() };
        env.record(Record::Sent(request.clone()));
        Some(self.session.submit(&request.ops.clone(), expires, request))
    }

    fn receive(&mut self, bytes: &[u8], env: &mut Env) {
        let mut notices = Vec::new();
        let result = self.session.receive(bytes, |notice| notices.push(notice));
        notices.into_iter().for_each(|notice| self.note(notice, env));
        let Err(error) = result else { return };
        tracing::debug!(%error);
        match &error {
            SessionError::Bye(why) if why.is_transient() => {}
            // Its account may not be open yet.
            SessionError::Bye(Goodbye::UnknownKey) if self.submitted.is_empty() => {}
            SessionError::Bye(Goodbye::Abandoned { .. })
                if env.counted("restores begun again") > 0 =>
            {
                self.give_up("it had heard from a restore that was begun again", env);
            }
            SessionError::Bye(Goodbye::CannotResume(QueryError::TooOld)) => {
                self.outlived(format!("{:?} was cut off: {error}", self.part), env);
            }
            _ => env.violation(format!("{:?} was cut off: {error}", self.part)),
        }
        self.hang_up(env);
    }

    fn note(&mut self, notice: Notice<Request>, env: &mut Env) {
        let reader = self.number as u32;
        match notice {
            Notice::Ready(key) => {
                self.key = key.expect("it has logged on with one").id;
                let resent = self.session.unanswered();
                resent.for_each(|(_, request)| env.record(Record::Sent(request.clone())));
                if let Part::Trader(AccountId(2 | 3)) = self.part {
                    [Watch::Marks, Watch::Orders(MARKET)]
                        .into_iter()
                        .for_each(|it| self.session.watch(it, true));
                }
            }
            Notice::Item { head: block, item, answers } => {
                let record = match item {
                    StreamItem::Update(update) => {
                        self.updated = (update.head.seq.0, block.id);
                        let repeats = update.events.iter().filter(
                            |it| matches!(it, kestrel_types::Event::Moved(moved) if moved.repeat),
                        );
                        env.add("movements repeated by reference", repeats.count() as u64);
                        let programs = update.events.iter().filter_map(|it| match it {
                            kestrel_types::Event::Receipt(it) if it.outcome.is_ok() => it.program,
                            _ => None,
                        });
                        env.probe = programs.fold(env.probe, Ord::max);
                        Record::Update { block, update }
                    }
                    StreamItem::Trade(trade) => Record::Trade { reader, block, trade },
                    StreamItem::Book(delta) => {
                        env.sightings
                            .take_delta(block, &delta)
                            .unwrap_or_else(|it| env.violation(it));
                        Record::Book { reader, block, delta }
                    }
                };
                env.record(record);
                answers.into_iter().for_each(|(seq, _)| self.acknowledged(seq, block, env));
            }
            Notice::Answered { seq, head: block, update, .. } => {
                env.record(Record::FirstAnswer { block, update });
                self.acknowledged(seq, block, env);
            }
            Notice::Refused { seq, tag, .. } => {
                env.record(Record::Refused { account: tag.account, id: tag.id });
                self.awaited.take_if(|awaited| *awaited == seq);
            }
            Notice::Reply { id, result } if let Ok((block, reply)) = *result.clone() => {
                let (query, at_least) = self.asked[id as usize].clone();
                if block.id < at_least {
                    env.violation(format!("{query:?} was answered before {at_least:?}: {block:?}"));
                }
                match (query, reply) {
                    (Query::Records(query), Reply::Records(page)) => {
                        let asked = (*query, BlockId::FIRST..block.id.next());
                        env.ledger.read("a gateway".into(), asked, page);
                    }
                    (query, reply) => env.record(Record::Reply {
                        block,
                        query: query.into(),
                        reply: reply.into(),
                    }),
                }
            }
            Notice::Reply { result, .. }
                if *result == Err(ReadError::Query(QueryError::Unavailable)) =>
            {
                env.count("reads unavailable");
            }
            // Sending the reference again settles it.
            Notice::InDoubt { why: Doubt::RulesNotActive, .. }
                if env.weather.has(Trouble::Upgrade) => {}
            Notice::InDoubt { seq, tag: Some(_), why } => {
                let what = format!("{:?} was left in doubt of request {seq}: {why}", self.part);
                if why == Doubt::TooOld { self.outlived(what, env) } else { env.violation(what) }
            }
            Notice::Ended { stream, why } => {
                let what = format!("{:?} lost {stream:?}: {why}", self.part);
                let is_too_old = why == ReadError::Query(QueryError::TooOld);
                if is_too_old { self.outlived(what, env) } else { env.violation(what) }
            }
            Notice::Watched {
                item: Watched::Ended { why: ReadError::Query(QueryError::RulesNotActive), .. },
                ..
            } if env.weather.has(Trouble::Upgrade) => {}
            Notice::Watched { head, item } => {
                env.add(if item.is_snapshot() { "watches begun" } else { "watched changes" }, 1);
                env.sightings
                    .take(&mut self.watcher, head, &item)
                    .unwrap_or_else(|it| env.violation(it));
            }
            Notice::Closed(head) => env.record(Record::Block(head)),
            _ => {}
        }
    }

    fn acknowledged(&mut self, seq: u64, block: BlockHead, env: &mut Env) {
        let submitted = self.submitted[seq as usize - 1];
        env.check_not_behind(block, submitted);
        env.waits.push(ms(env.wall().0 - submitted.0));
        if self.awaited.take_if(|awaited| *awaited == seq).is_some() {
            self.opened_in.get_or_insert(block.id);
            self.progress = match self.progress {
                Progress::Opening => Progress::Depositing(0),
                Progress::Depositing(done) => Progress::Depositing(done + 1),
                Progress::Lost => Progress::Lost,
                _ => Progress::Done,
            };
        }
    }
}
