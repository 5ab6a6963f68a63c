//! One account's statement during a pass, which hands it its records a few blocks at a time.

use super::*;
use holdings::Holdings;
use marks::RecentMarks;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// The pass began after its earlier records, so it may hold more than it seems to.
    Guessed,
    /// It has had a balance, and the period is yet to begin.
    Known,
    Open,
    Closed,
    /// Its lines have led to the balance after the period.
    Reconciled,
    /// The pass cannot write it. A walk of its own does so, or says why not.
    Failed,
}

pub struct Ledger {
    pub stage: Stage,
    pub holdings: Holdings,
    pub past: Option<RecordPlace>,
    pub sheet: Sheet,
    /// Whether it held or did anything in the period.
    pub is_due: bool,
}

impl Ledger {
    /// For an account that the pass has not met, and takes to hold nothing. Its next balance tests that.
    pub fn new(form: Form) -> Self {
        let (holdings, past, is_due) = Default::default();
        Self { stage: Stage::Guessed, holdings, past, sheet: Sheet::new(form), is_due }
    }

    /// Takes its records among some blocks, which are all before, within or after the period.
    pub async fn take(
        &mut self,
        records: impl Iterator<Item = &Recorded>,
        markets: &Markets,
        marks: &RecentMarks,
    ) {
        let mut records = records.filter(|it| counts(it));
        let added = records.try_for_each(|record| self.add(record, markets));
        let outcome = added.and(self.holdings.note_funding(marks).await);
        self.judge(outcome);
    }

    fn add(&mut self, record: &Recorded, markets: &Markets) -> Result<()> {
        let balance = match &record.event {
            Event::Balance(balance) => Some(balance),
            _ => None,
        };
        match (self.stage, balance) {
            (Stage::Reconciled | Stage::Failed, _) => return Ok(()),
            (Stage::Guessed, Some(balance)) => {
                (self.holdings, self.stage) = (Holdings::of(balance), Stage::Known);
            }
            // Its balance is still to come, or else the next one shows that the guess was wrong.
            (Stage::Guessed, None) => _ = self.holdings.add(record, markets),
            (Stage::Known, _) => self.holdings.add(record, markets)?,
            (Stage::Open, _) => {
                self.holdings.add(record, markets)?;
                self.sheet.add_record(record, markets)?;
                self.is_due |= !matches!(record.event, Event::Balance(_) | Event::Moved(_));
            }
            (Stage::Closed, None) => self.holdings.add(record, markets)?,
            (Stage::Closed, Some(_)) => {
                self.holdings.add(record, markets)?;
                self.stage = Stage::Reconciled;
            }
        }
        self.past = Some(record.place);
        Ok(())
    }

    /// Opens and closes the statement, as far as the period's start and end are not after this block.
    pub async fn reach(
        &mut self,
        block: BlockId,
        period: &Period,
        markets: &Markets,
        marks: &RecentMarks,
    ) {
        let [start, end] = period.blocks;
        let outcome = async {
            if matches!(self.stage, Stage::Guessed | Stage::Known) && start <= block {
                let opening = self.holdings.unsettled(marks, markets, start).await?;
                let collateral = self.holdings.collateral;
                self.sheet.open(period.from, collateral, opening.context(NO_MARKS)?)?;
                (self.stage, self.is_due) = (Stage::Open, !self.holdings.is_empty());
            }
            if self.stage == Stage::Open && end <= block {
                let closing = self.holdings.unsettled(marks, markets, end).await?;
                self.sheet.close(period, closing.context(NO_MARKS)?)?;
                self.stage = Stage::Closed;
            }
            Ok(())
        };
        let outcome = outcome.await;
        self.judge(outcome);
    }

    fn judge(&mut self, outcome: Result<()>) {
        if outcome.is_err() {
            self.stage = Stage::Failed;
        }
    }
}

fn counts(record: &Recorded) -> bool {
    RecordKind::of(&record.event).is_some_and(|kind| kinds_that_count().contains(kind))
}
