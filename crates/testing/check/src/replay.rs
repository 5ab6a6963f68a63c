//! Replays a whole history through the reference model.
//!
//! What clients were told is enough to rebuild the log: each answer gives its request's place,
//! and each block's head gives its time and its count of requests or calls. The model then says
//! what every update, trade, receipt and reading should have been. That confirms what no local
//! check can: each call's reads, the price and queue place of each fill, and that a revert left
//! nothing behind.

use crate::OnSocket;
use crate::renumbering::Renumbering;
use crate::verdict::{Verdict, require};
use crate::{Record, Reference, Rule};
use kestrel_model::Block;
use kestrel_types::*;
use std::collections::{BTreeMap, BTreeSet, HashMap};

const OVERRUN_MIN: Gas = Gas(10_000_000);

/// Gathers a history for replaying. It keeps all of it in memory, and the model is slow, so this
/// is for runs of up to about a million operations.
#[derive(Debug, Default)]
pub struct Replay {
    genesis: Option<Genesis>,
    rules: BTreeMap<Boundary, Rules>,
    wallets: BTreeMap<AccountId, crate::Wallets>,
    sent: HashMap<(AccountId, RequestId), Request>,
    blocks: BTreeMap<BlockId, Seen>,
    /// By the last block before each.
    restores: BTreeMap<BlockId, HistoryId>,
    /// Those of them that began with a branch.
    branches: BTreeSet<HistoryId>,
    /// By the last block that ended before each, with the history that they belong to.
    amends: BTreeMap<BlockId, (HistoryId, Entry)>,
}

#[derive(Debug, Default)]
struct Seen {
    head: BlockHead,
    /// Each with its answer's number.
    requests: BTreeMap<u32, ((AccountId, RequestId), UpdateSeq)>,
    items: Vec<StreamItem>,
    /// Whole answers, as their senders got them.
    answers: Vec<Update>,
    readings: Vec<(Query, Reply)>,
}

/// Why a history does not determine the log.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Incomplete {
    #[error("the history does not say how the cluster began")]
    NoGenesis,
    #[error("the history lacks request {ordinal} of fast block {block}")]
    Request { block: BlockNumber, ordinal: u32 },
}

impl Replay {
    /// Adds a record. Their order does not matter, except that an action comes before its update.
    pub fn observe(&mut self, record: Record) {
        match record {
            Record::Genesis(genesis) => self.genesis = Some(genesis),
            Record::Rules { since, rules } => _ = self.rules.insert(since, rules),
            Record::Restored(fork) => _ = self.restores.insert(fork.after, fork.history),
            Record::Sent(request) => {
                _ = self.sent.entry((request.account, request.id)).or_insert(request)
            }
            Record::Socket { account, seen: OnSocket::Wallet(key) } => {
                _ = self.wallets.insert(account, crate::Wallets::one(key))
            }
            Record::Socket { account, seen: OnSocket::Wallets(wallets) } => {
                _ = self.wallets.insert(account, wallets)
            }
            Record::Socket { account, seen: OnSocket::Posted { nonce, ops } } => {
                let wallets = self.wallets.get(&account).copied();
                let id = wallets.unwrap_or(crate::Wallets::one(KeyId::default())).request(nonce);
                self.sent.insert((account, id), Request { account, id, expires: None, ops });
            }
            Record::Block(block) => _ = self.seen(block),
            Record::Update { block, update } => {
                self.seen_with(block, &update).items.push(StreamItem::Update(update))
            }
            Record::FirstAnswer { block, update } => {
                self.seen_with(block, &update).answers.push(update)
            }
            Record::Trade { block, trade, .. } => {
                self.seen(block).items.push(StreamItem::Trade(trade))
            }
            Record::Book { block, delta, .. } => {
                self.seen(block).items.push(StreamItem::Book(delta))
            }
            Record::Account { block, info } | Record::ClosingAccount { block, info } => {
                self.seen(block).readings.push((Query::Account(info.id), Reply::Account(info)));
            }
            Record::Orders { block, account, orders } => {
                let query = Query::Orders { account, after: OrderId(0), limit: u32::MAX };
                self.seen(block).readings.push((query, Reply::Orders(orders)));
            }
            Record::Reply { block, query, reply } => {
                self.seen(block).readings.push((*query, *reply))
            }
            _ => {}
        }
    }

    /// Notes which request of a block an update answers.
    fn seen_with(&mut self, block: BlockHead, update: &Update) -> &mut Seen {
        self.add_mark(update);
        let seen = self.seen(block);
        if let Some(Answer { id, ordinal }) = update.head.answer {
            seen.requests.insert(ordinal, ((update.head.account, id), update.head.seq));
        }
        seen
    }

    /// A gateway ends a wallet's action with a cancel or two of no order, whose ids only the answer shows.
    fn add_mark(&mut self, update: &Update) {
        let account = update.head.account;
        if let Some(Answer { id, .. }) = update.head.answer
            && self.wallets.get(&account).is_some_and(|it| it.number(id).is_some())
            && let Some(action) = self.sent.get_mut(&(account, id))
        {
            let marks =
                update.per_op().skip(action.ops.len()).map_while(|result| match result[0] {
                    Event::Gone(OrderRef::Id(mark))
                    | Event::Rejected { client_id: Some(mark), .. } => Some(Op::cancel(mark)),
                    _ => None,
                });
            action.ops.extend(marks.take(2));
        }
    }

    /// Adds what only the log shows of a restored history: whether it began with a branch, and the entry
    /// that ended its restore, with the last block that ended before that.
    pub fn amend(&mut self, history: HistoryId, branches: bool, (after, amends): (BlockId, Entry)) {
        self.branches.extend(branches.then_some(history));
        self.amends.insert(after, (history, amends));
    }

    /// Runs the model, and adds its findings to `verdict`. It stops after the first block that
    /// differs, since all later ones would.
    pub fn finish(self, verdict: &mut Verdict) -> Result<(), Incomplete> {
        let first = match self.rules.get(&Boundary(0)) {
            None if self.rules.is_empty() => Rules::NEWEST,
            first => first.copied().unwrap_or(Rules::FIRST),
        };
        let mut model =
            Reference::under(first, self.genesis.as_ref().ok_or(Incomplete::NoGenesis)?);
        let (mut guessed, mut ids) = (None, Renumbering::new(self.restores.values().copied()));
        for seen in self.blocks.values().filter(|seen| seen.head.id >= BlockId::FIRST) {
            guessed = pass_unseen_blocks(&mut model, seen.head, &self.rules).or(guessed);
            let BlockHead { id, time, count } = seen.head;
            // It may have come between two requests, and the numbers of their answers show where.
            let mut restore = self.restores.get(&model.head().id).copied();
            let mut amends = self.amends.get(&model.head().id);
            let begin = |model: &mut Reference, history| match self.branches.contains(&history) {
                true => model.restore(&Entry::Branch(history)),
                false => model.restore(&Entry::Fork(history)),
            };
            let answers = seen.whole_answers();
            for ordinal in (0..count).filter(|_| id.lane == Lane::Fast) {
                let lacking = || Incomplete::Request { block: id.number, ordinal };
                let (request, seq) = seen.requests.get(&ordinal).ok_or_else(lacking)?;
                if let Some(history) = restore.take_if(|it| seq.0 > it.floor()) {
                    begin(&mut model, history);
                }
                // Amends end every earlier session.
                let session = request.1.session;
                if let Some((_, amends)) = amends.take_if(|it| session.time() > it.0.time()) {
                    model.restore(amends);
                }
                let sent = self.sent.get(request).ok_or_else(lacking)?;
                if let (Reference::Model(model), Some(answer)) = (&mut model, answers.get(&ordinal))
                {
                    model.skip_unseen_ids(sent, answer);
                }
                model.request(sent);
            }
            restore.into_iter().for_each(|history| begin(&mut model, history));
            amends.into_iter().for_each(|(_, amends)| model.restore(amends));
            let block = match id.lane {
                Lane::Fast => {
                    seen.lineup().into_iter().for_each(|lineup| model.line_up(lineup));
                    model.close(time)
                }
                Lane::Slow => {
                    let calls = count.min(model.calls_ready());
                    model.seal(calls, self.overrun_at(id, calls, &model))
                }
            };
            ids.set_rules(model.rules());
            seen.compare(block, &mut model, &mut ids, verdict);
            if verdict.broke(Rule::Model) {
                if let Some(block) = guessed {
                    let note = format_args!("nobody saw block {block}, so its time was a guess");
                    verdict.flag(Rule::Model, note);
                }
                break;
            }
        }
        Ok(())
    }

    /// Clients see an overrun only in the receipt of the call that slipped, as gas that it may not
    /// have used. When the leader gave up is its own choice, but only between the most late gas and
    /// what the call would have used here. Any other figure in the receipt is then found wrong.
    fn overrun_at(&self, block: BlockId, calls: u32, model: &Reference) -> Option<Overrun> {
        let mut later = self.blocks.range(block.next()..).map(|(_, seen)| seen);
        let next = later.find(|seen| seen.head.id.lane == Lane::Slow && seen.head.count > 0)?;
        let told = next.receipts().min_by_key(|receipt| receipt.call)?;
        // One that ran out of gas pays for all of it anyway.
        let may_show = told.gas >= OVERRUN_MIN && told.outcome != Err(Revert::OutOfGas);
        let slips = calls < model.calls_ready();
        let gas = (slips && may_show).then(|| told.gas.min(model.overrun_max(calls)))?;
        (gas >= OVERRUN_MIN).then_some(Overrun { call: told.call, gas })
    }

    fn seen(&mut self, head: BlockHead) -> &mut Seen {
        self.blocks.entry(head.id).or_insert_with(|| Seen { head, ..Seen::default() })
    }
}

/// Blocks of which nobody saw anything are taken to be empty and on time. If they were not empty,
/// the numbers in the next block will not match. Returns the last block whose time was guessed.
/// Rules are activated on the way.
fn pass_unseen_blocks(
    model: &mut Reference,
    until: BlockHead,
    rules: &BTreeMap<Boundary, Rules>,
) -> Option<BlockNumber> {
    let mut guessed = None;
    loop {
        let (last, id) = (model.head().id, model.head().id.next());
        let sealed = last.number.boundary().filter(|_| last.lane == Lane::Slow);
        if let Some(rules) = sealed.and_then(|boundary| rules.get(&boundary)) {
            model.activate(*rules);
        }
        if id >= until.id {
            return guessed;
        }
        let early = (until.id.number.0 - id.number.0).saturating_mul(BLOCK_MS);
        match id.lane {
            Lane::Fast => {
                model.close(Millis(until.time.0.saturating_sub(early)).max(model.head().time))
            }
            Lane::Slow => model.seal(0, None),
        };
        guessed = (id.lane == Lane::Fast).then_some(id.number).or(guessed);
    }
}

impl Seen {
    fn events(&self) -> impl Iterator<Item = &Event> {
        let items = self.items.iter().flat_map(|item| match item {
            StreamItem::Update(update) => &update.events[..],
            _ => &[],
        });
        items.chain(self.answers.iter().flat_map(|it| &it.events))
    }

    /// By ordinal, as far as clients have seen them.
    fn whole_answers(&self) -> BTreeMap<u32, Update> {
        let updates = self.items.iter().filter_map(|item| match item {
            StreamItem::Update(update) => Some(((update.head.account, update.head.seq), update)),
            _ => None,
        });
        let streamed = with_whole_answers(BTreeMap::from_iter(updates).into_values().cloned());
        let all = streamed.into_iter().chain(self.answers.iter().cloned());
        all.filter_map(|it| Some((it.head.answer?.ordinal, it))).collect()
    }

    fn receipts(&self) -> impl Iterator<Item = &Receipt> {
        self.events()
            .filter_map(|event| if let Event::Receipt(it) = event { Some(&**it) } else { None })
    }

    /// Like a block's time, this is the leader's word, and only its place can be checked.
    fn lineup(&self) -> Option<&Lineup> {
        self.events()
            .find_map(|event| if let Event::Lineup(it) = event { Some(&**it) } else { None })
    }

    fn compare(
        &self,
        block: Block,
        model: &mut Reference,
        ids: &mut Renumbering,
        verdict: &mut Verdict,
    ) {
        let (head, due) = (self.head, block.head);
        require!(verdict, Model, head == due, "clients saw {head:?}; the model gives {due:?}");
        let whole = with_whole_answers(block.updates.iter().cloned());
        let whole: HashMap<_, _> =
            whole.iter().map(|it| ((it.head.account, it.head.seq), it)).collect();
        for got in &self.answers {
            verdict.coverage.updates_replayed += 1;
            let due = whole.get(&(got.head.account, got.head.seq));
            let same = due.is_some_and(|due| ids.same(got, due));
            require!(verdict, Model, same, "{head:?}: got {got:?}; the model gives {due:?}");
        }
        let items = (block.updates.into_iter().map(StreamItem::Update))
            .chain(block.trades.into_iter().map(StreamItem::Trade))
            .chain(block.books.into_iter().map(StreamItem::Book));
        let items: HashMap<_, _> = items.map(|item| (item.place(), item)).collect();
        for got in &self.items {
            verdict.coverage.updates_replayed += u64::from(matches!(got, StreamItem::Update(_)));
            let due = items.get(&got.place());
            require!(
                verdict,
                Model,
                due.is_some_and(|due| ids.same(got, due)),
                "{head:?}: got {got:?}; the model gives {due:?}"
            );
        }
        for (query, got) in &self.readings {
            verdict.coverage.readings_replayed += 1;
            let due = model.query(query);
            let same = due.as_ref().is_some_and(|due| ids.same(got, due));
            require!(verdict, Model, same, "{head:?}: read {got:?}; the model gives {due:?}");
        }
    }
}
