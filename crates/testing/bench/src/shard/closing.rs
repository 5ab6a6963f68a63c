//! After the run: reads what the venue holds for every account, for the checker to compare.

use super::{IDLE_WAIT, Shard, meter::Offer};
use crate::desk::Desk;
use crate::workload::HOLDER_LOTS;
use anyhow::{Context, Result};
use kestrel_check::Record;
use kestrel_types::*;
use std::time::{Duration, Instant};

/// The most connections over which one thread asks.
const READERS_MAX: usize = 8;
/// One thread compares lists of orders until they hold this many. Counts are always compared.
const LISTED_ORDERS_MAX: u32 = 250_000;
/// How long streams may stand still before their last updates count as lost.
const STREAM_PATIENCE: Duration = Duration::from_secs(30);

impl Shard<'_> {
    pub(super) fn close(&mut self, since: BlockId, accounts: u32) -> Result<()> {
        let roster = self.roster;
        let senders: Vec<_> = self.senders.iter().map(|&n| roster.sender(n)).collect();
        let first_other = roster.holder(0).0;
        let others = self.share.among(accounts - first_other).map(|n| AccountId(first_other + n));
        // The lead follows the deployer's stream, and reads it.
        let others: Vec<_> = others.filter(|&id| id != roster.deployer()).collect();
        for reader in 0..(1 + (senders.len() + others.len()) / 1_000).min(READERS_MAX) {
            self.desk.seat_reader(
                roster.identity(AccountId::VENUE),
                reader + self.share.first() as usize,
            );
        }
        self.desk.books.catch_up_to(since);
        self.recall_auditors();
        self.read_stream_ends(&senders)?;
        self.end_sockets()?;

        let (mut room, mut listed) = (LISTED_ORDERS_MAX, Vec::new());
        for (_, block, reply) in
            self.ask(senders.iter().chain(&others).map(|&id| Query::Account(id)))?
        {
            let Reply::Account(info) = reply else { continue };
            if info.id.0 < first_other && info.open_orders <= room.min(PAGE_MAX) {
                room -= info.open_orders;
                listed.push(Query::Orders { account: info.id, after: OrderId(0), limit: PAGE_MAX });
            } else if (first_other..roster.deployer().0).contains(&info.id.0) {
                let held: u64 = info.positions.iter().map(|p| p.lots.0.unsigned_abs()).sum();
                self.tally.holders_liquidated += u64::from(held < HOLDER_LOTS.0);
            }
            self.desk.books.witness.see(Record::ClosingAccount { block, info });
        }
        for answer in self.ask(listed.into_iter())? {
            if let (Query::Orders { account, .. }, block, Reply::Orders(orders)) = answer {
                self.desk.books.witness.see(Record::Orders { block, account, orders });
            }
        }
        Ok(())
    }

    fn read_stream_ends(&mut self, senders: &[AccountId]) -> Result<()> {
        let answers = self.ask(senders.iter().map(|&id| Query::StreamEnd(Stream::Account(id))))?;
        let began = Instant::now();
        for answer in answers {
            if let (Query::StreamEnd(Stream::Account(account)), _, Reply::StreamEnd(last)) = answer
                && let Ok(client) = senders.binary_search(&account)
            {
                self.wait_for_stream(began, |desk| desk.last_update(client).0 >= last)?;
                self.desk.books.witness.see(Record::StreamEnd { account, last: UpdateSeq(last) });
            }
        }
        Ok(())
    }

    /// Gives up once nothing has come for a long time since `began`. The checker then finds the loss.
    pub(super) fn wait_for_stream(
        &mut self,
        began: Instant,
        has_ended: impl Fn(&Desk<Offer>) -> bool,
    ) -> Result<()> {
        let is_patient = |desk: &Desk<_>| {
            desk.books.progress_at.max(began).elapsed() < STREAM_PATIENCE
                && began.elapsed() < 10 * STREAM_PATIENCE
        };
        while !has_ended(&self.desk) && is_patient(&self.desk) {
            self.turn(IDLE_WAIT).context("while reading streams to their ends")?;
        }
        Ok(())
    }

    fn ask(
        &mut self,
        queries: impl Iterator<Item = Query>,
    ) -> Result<Vec<(Query, BlockHead, Reply)>> {
        self.desk.books.questions.queue.extend(queries);
        self.wait_until("reading the accounts", |shard| shard.desk.is_idle())?;
        Ok(std::mem::take(&mut self.desk.books.questions.replies))
    }
}
