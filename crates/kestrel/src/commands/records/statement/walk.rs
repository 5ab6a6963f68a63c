//! Writes one account's statement from its records, which a gateway gives in the order of their blocks.

use super::*;
use holdings::{Holdings, Unsettled};

pub struct Walk<'a> {
    client: &'a Client,
    markets: &'a Markets,
    account: AccountId,
    holdings: Holdings,
    past: Option<RecordPlace>,
    /// Set if blocks since the last balance may be missing. The records are whole from this time on.
    short: Option<Millis>,
}

impl<'a> Walk<'a> {
    /// Goes on from what an account held after a record, or else from nothing.
    pub fn new(
        client: &'a Client,
        markets: &'a Markets,
        account: AccountId,
        holdings: Holdings,
        past: Option<RecordPlace>,
    ) -> Self {
        Self { client, markets, account, holdings, past, short: None }
    }

    /// Fills a sheet with the period's lines, and tells `each` whenever it has gained one.
    pub async fn write(
        &mut self,
        period: &Period,
        sheet: &mut Sheet,
        mut each: impl FnMut(&mut Sheet, BlockId) -> Result<()>,
    ) -> Result<()> {
        let (markets, end) = (self.markets, period.blocks[1]);
        let (from, opening) = self.open(period.from, period.blocks).await?;
        sheet.open(from, self.holdings.collateral, opening)?;
        self.until(end, |record| {
            sheet.add_record(record, markets)?;
            each(sheet, record.place.block)
        })
        .await?;
        sheet.close(period, self.unsettled(end).await?.context(NO_MARKS)?)
    }

    /// Fails unless the lines that were written are all there are.
    pub async fn check(&mut self, period: &Period) -> Result<()> {
        self.prove_whole(period.from, period.blocks).await?;
        self.arrive(period.from, period.blocks[1]).await
    }

    fn query(&self, kinds: RecordKinds) -> RecordsQuery {
        RecordsQuery::new(Subject::Account(self.account), kinds)
    }

    /// Goes on to the last record before a block, and shows each to `each`.
    async fn until(
        &mut self,
        end: BlockId,
        mut each: impl FnMut(&Recorded) -> Result<()>,
    ) -> Result<()> {
        let kinds = kinds_that_count();
        loop {
            let query = RecordsQuery { past: self.past, ..self.query(kinds) };
            let page = self.client.records(&query).await?;
            for record in &page.records {
                if record.place.block >= end {
                    return Ok(());
                }
                self.holdings.add(record, self.markets)?;
                self.past = Some(record.place);
                each(record)?;
            }
            if page.next.is_none() {
                return Ok(());
            }
        }
    }

    /// The nearest balance before or from a block on, and since when the records are whole.
    async fn balance(
        &self,
        at: BlockId,
        newest_first: bool,
    ) -> Result<(Option<Recorded>, Option<Millis>)> {
        let all = self.query(RecordKinds::of(&[RecordKind::Balance]));
        let query =
            RecordsQuery { past: Some(RecordPlace::before(at)), newest_first, limit: 1, ..all };
        let mut page = self.client.records(&query).await?;
        Ok((page.records.pop(), page.whole_since))
    }

    fn begin_at(&mut self, record: &Recorded, whole_since: Option<Millis>) {
        if let Event::Balance(balance) = &record.event {
            (self.holdings, self.past) = (Holdings::of(balance), Some(record.place));
            self.short = whole_since.filter(|_| precedes_gap(record, whole_since));
        }
    }

    async fn unsettled(&self, end: BlockId) -> Result<Option<Unsettled>> {
        self.holdings.unsettled(self.client, self.markets, end).await
    }

    /// Whether the records are whole from a day's first close, which repeats every listing.
    async fn has_the_round_of(&self, day: Millis) -> Result<bool> {
        let all = RecordsQuery::new(Subject::Market(MarketId(0)), RecordKinds::ALL);
        let query = RecordsQuery { from: day, to: day + Millis(DAY_MS - 1), limit: 1, ..all };
        let RecordsPage { records, whole_since, .. } = self.client.records(&query).await?;
        Ok(records.first().is_some_and(|first| {
            let is_listing = matches!(&first.event, Event::Marked(it) if it[0].spec.is_some());
            is_listing && whole_since.is_none_or(|since| since <= first.time)
        }))
    }

    /// Whether the account's records lead from zero to its first balance, so that none is missing.
    async fn leads_from_nothing(&self, balance: &Recorded) -> Result<bool> {
        let (holdings, past, short) = Default::default();
        let mut trial = Walk { holdings, past, short, ..*self };
        match trial.until(balance.place.block.next(), |_| Ok(())).await {
            Err(error) if error.is::<ClientError>() => Err(error),
            outcome => Ok(outcome.is_ok()),
        }
    }

    /// Goes to a day's start, from the balance before it or from the account's opening. Where the
    /// records do not reach that, it goes to the day's own balance. Gives the time reached.
    async fn open(
        &mut self,
        day: Millis,
        [start, end]: [BlockId; 2],
    ) -> Result<(Millis, Unsettled)> {
        let (before, whole_since) =
            (self.balance(start, true).await?.0, self.balance(end, true).await?.1);
        before.iter().for_each(|record| self.begin_at(record, whole_since));
        let next = self.balance(start, false).await?.0;
        let is_known = match (&before, whole_since, &next) {
            (None, Some(since), Some(next)) => {
                since <= day && self.leads_from_nothing(next).await?
            }
            _ => before.is_some() || whole_since.is_none(),
        };
        if is_known {
            self.until(start, |_| Ok(())).await?;
            if let Some(unsettled) = self.unsettled(start).await? {
                return Ok((day, unsettled));
            }
        }
        let Some(own) = next.filter(|it| it.place.block < end) else {
            ensure!(self.has_the_round_of(day).await?, NO_MARKS);
            let first = RecordsQuery { limit: 1, ..self.query(RecordKinds::ALL) };
            ensure!(
                self.client.records(&first).await?.records.iter().all(|it| it.place.block >= start),
                "the day's balances have yet to reach the account; try again in a minute"
            );
            // That round passed the account by, so it was opened later.
            (self.holdings, self.past, self.short) = Default::default();
            return Ok((day, Unsettled::default()));
        };
        remark!(
            "The statement of account {} begins at {}, with the first balance in the records.",
            self.account,
            time_text(own.time)
        );
        self.begin_at(&own, whole_since);
        Ok((own.time, self.unsettled(own.place.block.next()).await?.context(NO_MARKS)?))
    }

    /// Blocks of the period that are missing may have had lines that cancel out. Of those before it, a later
    /// balance can show that they moved none of its money.
    async fn prove_whole(&mut self, day: Millis, [start, end]: [BlockId; 2]) -> Result<()> {
        let Some(since) = self.short else { return Ok(()) };
        let next = self.balance(start, false).await?.0.filter(|_| since <= day);
        let next = next.with_context(|| {
            format!(
                "it may lack lines: some blocks before {} were never recorded",
                time_text(since)
            )
        })?;
        self.until(end.max(next.place.block.next()), |_| Ok(())).await
    }

    /// The period must lead to the next balance, or to what the account holds now. A file of another run
    /// adds up within itself.
    async fn arrive(&mut self, day: Millis, end: BlockId) -> Result<()> {
        let (now, Reply::Account(info)) = self.client.query(Query::Account(self.account)).await?
        else {
            bail!(ClientError::Unexpected)
        };
        match self.balance(end, false).await? {
            // What is missing may be of a later day.
            (_, Some(whole_since)) if whole_since > day => Ok(()),
            (Some(next), _) => self.until(next.place.block.next(), |_| Ok(())).await,
            (None, _) => {
                self.until(now.id.next(), |_| Ok(())).await?;
                self.holdings.compare(&info, now.id)
            }
        }
    }
}
