//! The checker that runs beside the clients, and judges all that one observer can judge alone.

use crate::verdict::require;
use crate::{Record, Summary, Verdict, account::Account, cursor::Cursor};
use kestrel_types::*;
use rustc_hash::FxHashMap;

/// Live orders that one checker follows exactly by default, in about 40 bytes each.
const EXACT_ORDERS_MAX: usize = 2_000_000;

/// Checks the records of some accounts and feed readers, as they happen.
///
/// Memory grows with accounts, readers and unanswered requests, not with the history's length.
/// Only what bots are told is kept until their sockets end.
#[derive(Debug)]
pub struct Checker {
    accounts: FxHashMap<AccountId, Account>,
    readers: FxHashMap<(u32, Stream), Cursor>,
    /// How many more orders may be followed exactly.
    room_for_orders: isize,
    summary: Summary,
}

impl Default for Checker {
    fn default() -> Self {
        Self::with_exact_orders_max(EXACT_ORDERS_MAX)
    }
}

impl Checker {
    /// A checker that follows this many live orders exactly, and the rest by digest.
    pub fn with_exact_orders_max(orders: usize) -> Self {
        Self {
            accounts: FxHashMap::default(),
            readers: FxHashMap::default(),
            room_for_orders: orders.try_into().unwrap_or(isize::MAX),
            summary: Summary::default(),
        }
    }

    /// Checks a record that was made at time `at`.
    pub fn observe(&mut self, at: Millis, record: Record) {
        match record {
            Record::Sent(request) => self.with(request.account, |account, all| {
                account.requests.sent(at, request, &mut all.verdict);
            }),
            Record::Refused { account: who, id } => {
                self.with(who, |account, all| account.requests.refused(who, id, &mut all.verdict));
            }
            Record::Update { block, update } => {
                self.with(update.head.account, |account, all| {
                    account.update(at, block, update, all)
                });
            }
            Record::FirstAnswer { block, update } => {
                self.with(update.head.account, |account, all| {
                    account.first_answer(at, block, &update, all);
                })
            }
            Record::Trade { reader, block, trade } => {
                self.read(reader, Stream::Trades(trade.market), trade.seq.0, block);
                self.summary.trades.public(block.id, &trade, &mut self.summary.verdict);
            }
            Record::Book { reader, block, delta } => {
                self.read(reader, Stream::Book(delta.market), delta.seq.0, block);
            }
            Record::Follow { stream: Stream::Account(id), after, .. } => {
                self.accounts.entry(id).or_insert_with(|| Account::new(id, after));
            }
            Record::Follow { reader, stream, after } => {
                self.readers.entry((reader, stream)).or_insert(Cursor::after(after));
            }
            Record::StreamEnd { account: who, last } => self.with(who, |account, all| {
                let got = account.cursor.last;
                require!(
                    all.verdict,
                    Durable,
                    got == last.0,
                    "account {who} got {got} of {last} updates"
                );
            }),
            Record::Account { block, info } => self.compare(block, &info),
            Record::Orders { block, account: who, orders } if self.is_at(who, block) => {
                self.with(who, |account, all| {
                    account.orders.compare(who, &orders, &mut all.verdict)
                });
            }
            Record::ClosingAccount { block, info } => {
                self.compare(block, &info);
                self.summary.money.account(&info);
                let unsettled =
                    self.accounts.get(&info.id).and_then(Account::oldest_unsettled_call);
                self.summary.calls.unsettled(unsettled);
            }
            Record::Socket { account, seen } => {
                self.with(account, |it, all| it.on_socket(at, seen, all))
            }
            Record::ClosingVenue(venue) => self.summary.money.venue = Some(venue),
            Record::ClosingFund(fund) => self.summary.money.fund = Some(fund),
            Record::Hash { node, boundary, hash } => {
                self.summary.hashes.see(boundary, node, hash, &mut self.summary.verdict);
            }
            Record::NoMajority { from, until } => self.summary.majority.outages.push((from, until)),
            Record::Block(block) => self.summary.blocks.see(block, None, &mut self.summary.verdict),
            Record::WrongClocks => self.summary.blocks.may_step_back = true,
            Record::RightClocks { within_ms } => self.summary.clock.tolerance_ms = Some(within_ms),
            Record::Rules { since, rules } => {
                _ = self.summary.overtaking.rules.insert(since, rules)
            }
            Record::Orders { .. }
            | Record::Genesis(_)
            | Record::Reply { .. }
            | Record::Restored(_) => {}
        }
        self.summary.trim();
    }

    /// Takes what has been gathered since the last call, to be merged with other checkers'.
    ///
    /// A summary holds a bounded window of trades and calls. In a run of minutes, take one every
    /// few seconds, or the two sides of the oldest trades will not meet.
    pub fn take_summary(&mut self) -> Summary {
        std::mem::take(&mut self.summary)
    }

    /// Ends the history, and gives the last summary.
    pub fn into_summary(mut self) -> Summary {
        for account in self.accounts.values() {
            self.summary.verdict.coverage.in_doubt += account.requests.in_doubt();
        }
        self.summary
    }

    /// Ends the history of a lone checker.
    pub fn finish(self) -> Verdict {
        self.into_summary().finish()
    }

    fn with(&mut self, id: AccountId, work: impl FnOnce(&mut Account, &mut Summary)) {
        let account = self.accounts.entry(id).or_insert_with(|| Account::new(id, 0));
        let before = account.orders.followed() as isize;
        work(account, &mut self.summary);
        if account.orders.followed() as isize - before > self.room_for_orders {
            account.orders.stop_following();
        }
        self.room_for_orders -= account.orders.followed() as isize - before;
    }

    fn read(&mut self, reader: u32, stream: Stream, seq: u64, block: BlockHead) {
        let verdict = &mut self.summary.verdict;
        self.readers.entry((reader, stream)).or_default().advance(stream, seq, block.id, verdict);
        self.summary.blocks.see(block, None, verdict);
    }

    fn is_at(&self, id: AccountId, block: BlockHead) -> bool {
        self.accounts.get(&id).is_some_and(|account| account.is_at(block))
    }

    fn compare(&mut self, block: BlockHead, info: &AccountInfo) {
        if self.is_at(info.id, block) {
            self.with(info.id, |account, all| account.compare(info, &mut all.verdict));
        }
    }
}
