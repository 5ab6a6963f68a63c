//! Writes everybody's statements in one pass over a store's files.
//!
//! It reads from the round of balances before the period to the end of the round after it. Its memory
//! is one file, what each account holds, and [`UNWRITTEN_MAX`] of text.

use super::*;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use kestrel_records::{Records, Row};
use ledger::{Ledger, Stage};
use marks::RecentMarks;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::{sync::Arc, time::Instant};

/// Text waits until there is this much, since each write to an account's file must open it.
const UNWRITTEN_MAX: usize = 128 << 20;
/// A block takes about 15 s to reach a store.
const STORE_PATIENCE: Duration = Duration::from_secs(120);
const ACCOUNTS_AT_ONCE: usize = 16;

pub struct Pass<'a> {
    job: &'a Job<'a>,
    folder: &'a Folder,
    ledgers: BTreeMap<AccountId, Box<Ledger>>,
    marks: RecentMarks,
    /// The bytes of text in all sheets.
    unwritten: usize,
}

impl<'a> Pass<'a> {
    pub async fn run(job: &'a Job<'a>, folder: &'a Folder, store: Store) -> Result<()> {
        let [start, end] = job.period.blocks;
        let first = job.last_round_before(start).await?;
        let records = Arc::new(stored_up_to(&job.period, store).await?);
        let marks = RecentMarks::before(first, job.client, job.markets).await?;
        let mut this = Self { job, folder, ledgers: BTreeMap::new(), marks, unwritten: 0 };
        job.progress.set_length(end.number.0 - first.number.0);
        let has_read_the_round = this.read(&records, first).await?;
        if !has_read_the_round {
            // An account that has been idle since the pass's first block would go unnoticed.
            for account in job.client.directory().await? {
                if account.collateral != Atoms::ZERO || account.positions > 0 {
                    let ledger = this.take_ledger(account.id, end).await;
                    this.ledgers.insert(account.id, ledger);
                }
            }
        }
        job.progress.set_message("checking");
        let ledgers = this.ledgers.into_iter();
        let finished = ledgers.map(|(account, ledger)| finish(job, folder, account, *ledger));
        stream::iter(finished).buffer_unordered(ACCOUNTS_AT_ONCE).try_collect().await
    }

    /// Gives whether the store has the whole round of balances after the period.
    async fn read(&mut self, records: &Arc<Records>, first: BlockId) -> Result<bool> {
        let [start, end] = self.job.period.blocks;
        let read_from = |block: BlockId| {
            let (records, until) =
                (records.clone(), [start, end].into_iter().find(|it| block < *it));
            tokio::task::spawn_blocking(move || records.rows_of_one_file(block, until))
        };
        let (mut at, mut reading, mut last_row) = (first, read_from(first), None);
        let (mut has_round_begun, mut is_round_over) = (false, false);
        while !is_round_over {
            let Some((rows, next)) = (&mut reading).await?? else {
                ensure!(at >= end, lacks(at, records.location()));
                break;
            };
            reading = read_from(next);
            self.take(&rows, at).await?;
            if at >= end {
                // A round visits accounts at every close, and begins with the venue's own.
                let mut balances = rows.iter().filter(|it| is_balance(it)).peekable();
                let has_a_close = at.lane == Lane::Fast || next > at.next();
                is_round_over = has_round_begun && has_a_close && balances.peek().is_none();
                has_round_begun |=
                    balances.any(|it| it.subject == Subject::Account(AccountId::VENUE));
            }
            at = next;
            if at == start || at == end {
                self.reach(at).await;
            }
            self.job.progress.set_position(at.min(end).number.0 - first.number.0);
            last_row = rows.into_iter().max_by_key(|it| it.record.place.block).or(last_row);
        }
        if let Some(row) = last_row {
            self.check_is_the_venues(&row, records.location()).await?;
        }
        Ok(is_round_over)
    }

    async fn take(&mut self, rows: &[Row], at: BlockId) -> Result<()> {
        let of_markets = rows.iter().filter(|it| it.subject.account().is_none());
        self.marks.advance(of_markets.map(|it| &it.record));
        let mut shares = Vec::new();
        for own in rows.chunk_by(|a, b| a.subject == b.subject) {
            let Subject::Account(account) = own[0].subject else { continue };
            shares.push((account, self.take_ledger(account, at).await, own));
        }
        let (markets, marks) = (self.job.markets, &self.marks);
        let added = shares.par_iter_mut().map(|(_, ledger, own)| {
            let before = ledger.sheet.text.len();
            let taken = ledger.take(own.iter().map(|it| &it.record), markets, marks).now_or_never();
            taken.expect("the marks are at hand");
            ledger.sheet.text.len() - before
        });
        self.unwritten += added.sum::<usize>();
        self.ledgers.extend(shares.into_iter().map(|(account, ledger, _)| (account, ledger)));
        if self.unwritten > UNWRITTEN_MAX {
            for (account, ledger) in self.ledgers.iter_mut().filter(|it| it.1.is_due) {
                if !ledger.sheet.text.is_empty() {
                    self.folder.append(*account, &mut ledger.sheet)?;
                }
            }
            self.unwritten = 0;
        }
        Ok(())
    }

    /// Takes an account's ledger out, or makes one that has come as far as this block.
    async fn take_ledger(&mut self, account: AccountId, at: BlockId) -> Box<Ledger> {
        if let Some(ledger) = self.ledgers.remove(&account) {
            return ledger;
        }
        let mut ledger = Box::new(Ledger::new(self.folder.form));
        ledger.reach(at, &self.job.period, self.job.markets, &self.marks).await;
        ledger
    }

    async fn reach(&mut self, block: BlockId) {
        for ledger in self.ledgers.values_mut() {
            ledger.reach(block, &self.job.period, self.job.markets, &self.marks).await;
        }
    }

    /// The files of a timeline that a restore has abandoned would add up just as well.
    async fn check_is_the_venues(&self, row: &Row, store: &Location) -> Result<()> {
        let place = row.record.place;
        let past = Some(RecordPlace { item: place.item + 1, ..place });
        let all = RecordsQuery::new(row.subject, RecordKinds::ALL);
        let query = RecordsQuery { newest_first: true, past, limit: 1, ..all };
        let told = self.job.client.records(&query).await?.records.pop();
        ensure!(
            told.is_some_and(|it| (it.place, it.time) == (place, row.record.time)),
            "{store} has other blocks than the venue, as after a restore; use a running replica's store"
        );
        Ok(())
    }
}

fn is_balance(row: &Row) -> bool {
    matches!(row.record.event, Event::Balance(_))
}

fn lacks(block: BlockId, store: &Location) -> String {
    format!(
        "{store} lacks block {}. The statements need all from the day before the period. If old \
         files have moved to --cold-records, name that store",
        block.number
    )
}

/// Lists the store, once it has the period's last block.
async fn stored_up_to(period: &Period, store: Store) -> Result<Records> {
    let (end, patience) = (period.blocks[1], STORE_PATIENCE.saturating_sub(period.age));
    let (began, mut pause) = (Instant::now(), POLL);
    let wait = move || {
        let records = Records::of_latest_history(store)?;
        while records.covered().last().is_none_or(|last| last.end < end) {
            ensure!(
                began.elapsed() < patience,
                "{} does not reach the period's end; use a running replica's store",
                records.location()
            );
            std::thread::sleep(pause);
            pause = (pause * 2).min(POLL * 8);
            records.list()?;
        }
        Ok(records)
    };
    tokio::task::spawn_blocking(wait).await?
}

/// Completes an account's statement. A gateway tells what came after the store's last block.
async fn finish(job: &Job<'_>, folder: &Folder, account: AccountId, ledger: Ledger) -> Result<()> {
    let Ledger { stage, holdings, past, mut sheet, is_due } = ledger;
    let has_reconciled = match stage {
        Stage::Reconciled => true,
        Stage::Closed => {
            let mut walk = Walk::new(job.client, job.markets, account, holdings, past);
            walk.check(&job.period).await.is_ok()
        }
        _ => false,
    };
    match (has_reconciled, is_due) {
        (true, true) => folder.complete(account, &mut sheet),
        (true, false) => Ok(()),
        (false, _) => {
            folder.discard(account)?;
            job.write_file(job.client, account, folder).await
        }
    }
}
