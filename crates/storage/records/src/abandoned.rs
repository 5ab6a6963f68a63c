//! Reads what the files of abandoned blocks tell of numbers, rights and money, for a restore.

use crate::Notes;
use crate::flows::Flows;
use crate::part::Part;
use crate::schema::Cells;
use crate::store::{Store, is_absence, is_loss};
use crate::survey::{File, Survey};
use crate::table::TableFile;
use anyhow::{Result, anyhow};
use kestrel_archive::Blocks;
use kestrel_types::*;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

const SUMMARY: &str = "_amends";

/// What has been read of the blocks that a new history abandons.
pub struct Abandoned {
    /// The history that the new one comes from.
    lineage: Lineage,
    /// The last block that it keeps.
    after: BlockId,
    now: Millis,
    read: HashSet<Part>,
    /// Those that were there, and could not be read.
    damaged: HashSet<Part>,
    /// The markets that only held a number, each with the history that listed it.
    placeholders: HashSet<(HistoryId, MarketId)>,
    /// The key that was last seen added, and where.
    last_added: Option<(Moment, AccountId, KeyId)>,
    /// The keys that each history revoked, and whether a memo has named their public halves.
    revoked: HashMap<(HistoryId, AccountId, KeyId), bool>,
    /// What they tell, but for money.
    pub findings: Findings,
    /// What they tell of money.
    pub flows: Flows,
    /// If set, only histories before this one count.
    pub before: Option<HistoryId>,
    /// Those of them, in any history, of which anything has been read.
    blocks: Blocks,
    /// The same for each history, and the end of those that should all have been there.
    covered: BTreeMap<HistoryId, (Blocks, BlockId)>,
    /// What folders have of blocks that they do not know to be committed.
    tails: Vec<(HistoryId, Chunk)>,
    /// The blocks that only those tell of.
    unsure: BTreeSet<Moment>,
}

impl Abandoned {
    /// Nothing yet.
    pub fn new(lineage: Lineage, after: BlockId, now: Millis) -> Self {
        let (read, placeholders, last_added, findings, flows, before, blocks) = Default::default();
        Self {
            lineage,
            after,
            now,
            read,
            damaged: HashSet::new(),
            placeholders,
            last_added,
            revoked: HashMap::new(),
            findings,
            flows,
            before,
            blocks,
            covered: BTreeMap::new(),
            tails: Vec::new(),
            unsure: BTreeSet::new(),
        }
    }

    /// Reads every such file of a store and its cheaper one, in sight or put away, and then the store's notes of
    /// blocks that were yet to be recorded. It goes on past [damage](Self::damage).
    pub fn read(&mut self, store: &Store) -> Result<()> {
        let outcome = self.read_files(store).and_then(|()| self.read_recent(store));
        let unnamed = self.revoked.iter().filter(|(_, is_named)| !**is_named);
        self.findings.amends.revoked =
            unnamed.map(|((_, account, key), _)| (*account, *key)).collect();
        outcome
    }

    fn read_files(&mut self, store: &Store) -> Result<()> {
        // A replica may be putting them away meanwhile. One that a pass misses shows in the next.
        let mut fruitless = 0;
        while fruitless < 2 {
            let known = self.read.len();
            let mut stores = [store].into_iter().chain(store.cold.as_ref().map(|it| &it.store));
            stores.try_for_each(|store| self.read_listed(store))?;
            fruitless = if self.read.len() == known { fruitless + 1 } else { 0 };
        }
        Ok(())
    }

    /// Notes may have gaps, so their blocks do not count as read.
    fn read_recent(&mut self, store: &Store) -> Result<()> {
        let own = self.lineage.history();
        for (at, update) in crate::recent::noted_after(store, (own, self.after))? {
            if self.has_read(at) || self.before.is_some_and(|it| it <= at.0) {
                continue;
            }
            if at.0 != own {
                self.findings.note_history(at.0);
            }
            self.flows.note_update(at, &update);
            self.findings.note_account(update.head.account);
            // Another of its events has the number of an account that was opened.
            let is_opening = |it: &&Event| matches!(it, Event::Administered(it) if matches!(**it, Admin::OpenAccount { .. }));
            for event in update.events.iter().filter(|it| !is_opening(it)) {
                self.note_event(event, (update.head.account, update.head.answer.is_some()), at);
            }
        }
        Ok(())
    }

    /// Takes the money of a piece of a data folder's block, and gives `rights` its changes of rights and settings.
    /// The money of blocks after `sure` waits for [`Self::read_tails`].
    pub fn read_chunk(
        &mut self,
        (history, sure): (HistoryId, BlockId),
        chunk: &Chunk,
        rights: &mut Findings,
    ) {
        let at = (history, chunk.block);
        if at <= (self.lineage.history(), self.after) {
            return;
        }
        if chunk.block <= sure {
            self.flows.note_chunk(history, chunk);
            self.note_read(history, chunk.block..chunk.block.next());
        } else {
            self.tails.push((history, chunk.clone()));
            self.blocks.insert(chunk.block..chunk.block.next());
        }
        for Update { head, events } in chunk.updates.iter_whole().flatten() {
            for event in events.iter().filter(|_| head.account == AccountId::VENUE) {
                if !self.is_of_a_placeholder(event, head.account, at) {
                    rights.note_event((head.account, at), event, self.now);
                }
            }
        }
    }

    /// Takes the money of folders' last entries, which the venue may have discarded, unless another source has had
    /// their blocks as they were committed. Call it after the last source.
    pub fn read_tails(&mut self) {
        for (history, chunk) in std::mem::take(&mut self.tails) {
            let at = (history, chunk.block);
            if !self.has_read(at) && !self.findings.has_read(at) {
                self.flows.note_chunk(history, &chunk);
                self.unsure.insert(at);
            }
        }
    }

    /// The same for the deposits that an earlier restore has noted of such entries, unless they were reversed.
    pub fn recall_unsure_deposits(&mut self, noted: &Notes) {
        let own = self.flows.movements();
        let all = own.iter().chain(&noted.movements).chain(&noted.unsure_movements);
        let reversed = BTreeSet::from_iter(all.filter_map(|(_, _, it)| match it.funds {
            Funds::Deposit { account, amount } => Some((account, amount, Some(&it.reference))),
            _ => None,
        }));
        let left = noted.unsure_deposits.iter().filter(|&&(at, account, amount, ref reference)| {
            at > (self.lineage.history(), self.after)
                && !self.has_read(at)
                && !self.findings.has_read(at)
                && !reversed.contains(&(account, amount, reference.as_ref()))
        });
        let left = left.cloned().collect();
        self.findings.note_deposits(left);
    }

    /// Whether only such entries tell of a block.
    pub fn is_unsure(&self, at: Moment) -> bool {
        self.unsure.contains(&at)
    }

    fn has_read(&self, (history, block): Moment) -> bool {
        self.covered.get(&history).is_some_and(|it| it.0.contains(&block))
    }

    fn blocks_read(&self) -> BTreeSet<PastBlocks> {
        let all = self.covered.iter().flat_map(|(&history, (read, _))| {
            let ends = read.iter().map(|it| (it.start, crate::part::before(it.end)));
            ends.map(move |(first, last)| PastBlocks { history, first, last })
        });
        // A file is read only from the restore's block on.
        let cut = |it: PastBlocks| match it.history == self.lineage.history() {
            true => PastBlocks { first: it.first.max(self.after.next()), ..it },
            false => it,
        };
        all.map(cut).collect()
    }

    fn note_read(&mut self, history: HistoryId, blocks: std::ops::Range<BlockId>) {
        self.blocks.insert(blocks.clone());
        self.covered.entry(history).or_default().0.insert(blocks);
    }

    /// Notes that the sources so far should have had every block up to their last.
    pub fn expect_no_hole(&mut self) {
        for (read, end) in self.covered.values_mut() {
            *end = read.iter().next_back().map_or(*end, |it| it.end);
        }
    }

    fn first_hole(&self) -> Option<(HistoryId, std::ops::Range<BlockId>)> {
        self.covered.iter().find_map(|(history, (read, end))| {
            let is_own = *history == self.lineage.history();
            let first = if is_own { self.after.next() } else { read.iter().next()?.start };
            Some((*history, read.gaps(&(first..first.max(*end))).next()?))
        })
    }

    /// Names the first of those blocks that no source has had.
    pub fn hole(&self) -> Option<String> {
        let (history, hole) = self.first_hole()?;
        let (from, to) = (hole.start.number, hole.end.number);
        Some(format!("the records of {history} lack the blocks from {from} until {to}"))
    }

    /// Claims to know no further than that, so that another replica's word on those blocks still counts.
    pub fn admit_hole(&mut self) {
        if let Some((history, hole)) = self.first_hole() {
            let known_to = &mut self.findings.amends.known_to;
            *known_to = (history, crate::part::before(hole.start)).min(*known_to);
        }
    }

    /// The last block up to which none is missing.
    pub fn told_to(&self) -> BlockNumber {
        let end = self.blocks.get(&self.after.next()).map_or(self.after.next(), |run| run.end);
        BlockNumber(end.number.0 - u64::from(end.lane == Lane::Fast))
    }

    /// All that has been read.
    pub fn into_findings(mut self) -> Findings {
        self.admit_hole();
        let read = self.blocks_read();
        self.findings.read.extend(read);
        self.findings.note_deposits(self.flows.deposits());
        for it in self.flows.withdrawals().without_parts().0 {
            if it.is_retaken && it.at.0 == self.lineage.history() {
                self.findings.never_ran.insert(it.paid.clone());
            }
            match self.unsure.contains(&it.at) {
                true => _ = self.findings.unsure_paid.insert((it.at, it.paid)),
                false => self.findings.note_paid(it.paid),
            }
        }
        let mut movements = self.flows.movements();
        for (_, master, it) in &movements {
            if let Funds::SubAccountTransfer { sub_account, .. } = it.funds {
                self.findings.masters.insert(sub_account, *master);
            }
        }
        let unsure = movements.extract_if(.., |it| self.unsure.contains(&it.0.0));
        self.findings.unsure_movements.extend(unsure);
        self.findings.movements.extend(movements);
        Findings { told_to: self.told_to(), ..self.findings }
    }

    /// Its money, for a store to keep.
    pub fn notes(&self) -> Notes {
        let (mut notes, is_unsure) = (self.flows.notes(), |at| self.unsure.contains(&at));
        notes.read = self.blocks_read();
        notes.unsure_payouts = notes.payouts.0.extract_if(.., |it| is_unsure(it.at)).collect();
        notes.unsure_movements = notes.movements.extract_if(.., |it| is_unsure(it.0.0)).collect();
        notes
    }

    /// Names a file that was damaged or unreadable in every store that has it.
    pub fn damage(&self) -> Option<String> {
        let first = self.damaged.difference(&self.read).map(|part| part.name()).min()?;
        Some(format!("{first} of the records is damaged or unreadable"))
    }

    /// What [`Abandoned::keep_summary`] left in a store for this history.
    pub fn summary(store: &Store, history: HistoryId) -> Option<Amends> {
        let (of, amends): (HistoryId, _) = codec::decode(&store.read_own(SUMMARY).ok()?).ok()?;
        (of == history).then_some(amends)
    }

    /// Spares a replica's later starts the reading, unless they may be able to read more.
    pub fn keep_summary(&self, store: &Store, history: HistoryId) -> Result<()> {
        self.damage().map_or(Ok(()), |why| Err(anyhow!(why)))?;
        store.check_takes_notes()?;
        store.replace(SUMMARY, codec::encode(&(history, &self.findings.amends)).into())
    }

    fn read_listed(&mut self, store: &Store) -> Result<()> {
        let survey = Survey::of(store, &self.lineage)?;
        let descents = crate::tidy::descents(store)?;
        let known = survey.shown.iter().chain(&descents).chain([&self.lineage]);
        known.for_each(|it| self.flows.note_lineage(it));
        let odd = survey.odd.values().flatten().copied();
        // What earlier restores abandoned, they have made amends for.
        let (history, after) = (self.lineage.history(), self.after);
        let before = self.before.unwrap_or(HistoryId(u64::MAX));
        let shown = survey.shown.iter().flat_map(|it| &it.0).map(|it| it.history);
        let shown = shown.chain(crate::tidy::given_up(store)?);
        shown
            .filter(|it| history < *it && *it < before)
            .for_each(|it| self.findings.note_history(it));
        let is_later = |File { part, .. }: &File| {
            (part.history, part.end) > (history, after.next()) && part.history < before
        };
        for file in survey.chosen(&self.lineage.clone()).chain(odd).filter(is_later) {
            if self.read.contains(&file.part) {
                continue;
            }
            if file.part.history != history {
                self.findings.note_history(file.part.history);
            }
            match self.read_file(store, file) {
                Ok(()) => {
                    self.read.insert(file.part);
                    self.note_read(file.part.history, file.part.blocks());
                    self.findings.end = self.findings.end.max((file.part.history, file.part.end));
                }
                Err(error) if is_absence(&error) => {}
                Err(error) if is_loss(&error) => _ = self.damaged.insert(file.part),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn read_file(&mut self, store: &Store, file: File) -> Result<()> {
        let is_cut = file.part.history == self.lineage.history() && file.part.first <= self.after;
        TableFile::open(store, file.name())?.each_row(|group, row| match Cells(group, row) {
            cells if is_cut && cells.block()? <= self.after => Ok(()),
            cells => self.note(&cells, (file.part.history, cells.block()?)),
        })
    }

    fn note(&mut self, cells: &Cells, at: Moment) -> Result<()> {
        self.findings.amends.known_to = self.findings.amends.known_to.max(at);
        let account = match cells.subject()? {
            Subject::Account(account) => account,
            Subject::Market(market) => {
                self.findings.amends.note_market(market);
                return Ok(());
            }
        };
        self.findings.note_account(account);
        if let Some(RequestId { key, session, .. }) = cells.request()? {
            self.findings.amends.note_session(account, key, session, self.now);
        }
        self.flows.note_row(at.0, cells)?;
        use RecordKind::*;
        // These are most rows, and they tell nothing more.
        if !matches!(cells.kind()?, Fill | Removal | Funding | Gas | Program | Balance) {
            self.note_event(&cells.record()?.event, (account, cells.request()?.is_some()), at);
        }
        Ok(())
    }

    fn note_event(
        &mut self,
        event: &Event,
        (account, is_requested): (AccountId, bool),
        at: Moment,
    ) {
        // Only a memo shows that an earlier restore did more than suspend a key of its backup's last entries.
        let needs_memo = matches!(event, Event::KeyRevoked(_))
            && !is_requested
            && at.0 != self.lineage.history();
        if !needs_memo && !self.is_of_a_placeholder(event, account, at) {
            self.findings.note_event((account, at), event, self.now);
            self.note_revocation(event, (at.0, account));
        }
    }

    fn note_revocation(&mut self, event: &Event, (history, account): (HistoryId, AccountId)) {
        match event {
            Event::KeyRevoked(key) => _ = self.revoked.entry((history, account, *key)).or_default(),
            Event::Memo(memo) if let Memo::Revoked { account, key, .. } = **memo => {
                self.revoked.insert((history, account, key), true);
            }
            _ => {}
        }
    }

    /// An earlier restore used numbers up. A later backup has the real market or key of such a number,
    /// which nobody has settled or revoked.
    fn is_of_a_placeholder(&mut self, event: &Event, account: AccountId, at: Moment) -> bool {
        let history = at.0;
        let admin = match *event {
            Event::Administered(ref admin) => admin,
            // Rules 1 to 3 do it by adding a key and revoking it at once.
            Event::KeyAdded(key) => {
                self.last_added = Some((at, account, key));
                return false;
            }
            Event::KeyRevoked(key) => {
                return history != self.lineage.history()
                    && self.last_added == Some((at, account, key));
            }
            _ => return false,
        };
        match **admin {
            Admin::ListMarket { ref spec, .. } => {
                let id = spec.name.strip_prefix(Amends::PLACEHOLDER).and_then(|it| it.parse().ok());
                self.placeholders.extend(id.map(|id| (history, MarketId(id))));
                id.is_some()
            }
            Admin::SettleMarket { market, .. } => self.placeholders.contains(&(history, market)),
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_further_restore_lists_the_deposits_that_only_old_folders_last_entries_had() {
        let (account, amount, history) = (AccountId(1), Atoms(5), HistoryId::ORIGINAL);
        let block = |number| BlockId { number: BlockNumber(number), lane: Lane::Fast };
        let deposit = |(number, name): (_, &str)| {
            ((history, block(number)), account, amount, name.parse().ok())
        };
        let all = [(3, "kept"), (5, "discarded"), (7, "last"), (7, "reversed")].map(deposit);
        let funds = Funds::Deposit { account, amount };
        let reversed = Movement { reference: "reversed".parse().unwrap(), funds };
        let unsure_movements = [((all[3].0, UpdateSeq(1)), AccountId::VENUE, reversed)].into();
        let folder = tempfile::tempdir().unwrap();
        let store = Store::new(&folder.path().to_str().unwrap().parse().unwrap(), "venue").unwrap();
        let first =
            Notes { unsure_deposits: all.clone().into(), unsure_movements, ..<_>::default() };
        first.keep(&store).unwrap();

        let mut noted = Notes::default();
        noted.read(&store).unwrap();
        let mut found = Abandoned::new(Lineage::default(), block(3), Millis(0));
        found.note_read(history, block(4)..block(6));
        found.recall_unsure_deposits(&noted);
        assert_eq!(found.into_findings().deposits, [all[2].clone()]);
    }
}
