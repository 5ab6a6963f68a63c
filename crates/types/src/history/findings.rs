//! What the founders of a history know of the blocks that it abandons.

use crate::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A movement of some history, after its place there and its sender.
pub type PastMovement = ((Moment, UpdateSeq), AccountId, Movement);

/// A deposit of some history: its block, its account, its amount and its reference.
pub type PastDeposit = (Moment, AccountId, Atoms, Option<Reference>);

/// The blocks of a history from `first` to `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "its text covers its fields")]
pub struct PastBlocks {
    pub history: HistoryId,
    pub first: BlockId,
    pub last: BlockId,
}

impl PastBlocks {
    /// Whether a block is one of them.
    pub fn has(&self, (history, block): Moment) -> bool {
        history == self.history && (self.first..=self.last).contains(&block)
    }
}

/// What an account got that is neither a [`Right`] nor a setting. A restore undoes it, unless it is a closing
/// that can stand.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Gain {
    /// A key.
    Key(AccountId, KeyId),
    /// A program's new code.
    Code(AccountId, CodeHash),
    /// A step of its closing. Since rules 7.
    Closing(Headway, ClosingTerms),
    /// A step of its recovery for a key. Since rules 7.
    Recovery(Headway, AccountId, PublicKey),
}

impl Gain {
    /// Whether it is a step of a closing or of a recovery.
    pub fn is_a_step(&self) -> bool {
        match self {
            Self::Closing(..) | Self::Recovery(..) => true,
            Self::Key(..) | Self::Code(..) => false,
        }
    }
}

/// How far a closing or a recovery has got. Of several steps in one block, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Headway {
    /// It has ended short of its goal, or the account has been opened again.
    Stopped,
    /// It has begun.
    UnderWay,
    /// It is complete.
    Done,
}

/// What records and data folders tell of abandoned blocks. Founders add theirs up, in any order of
/// arrival, and the restored state then decides what follows from the sum.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Findings {
    /// Keys, rights, markets, and the numbers of the first generation.
    pub amends: Amends,
    /// How many slots each generation is known to have filled.
    pub slots: BTreeMap<Generation, u32>,
    /// The histories that began later.
    pub histories: BTreeSet<HistoryId>,
    /// The largest withdrawal under each account's reference.
    pub paid: BTreeMap<AccountId, BTreeMap<Reference, Atoms>>,
    /// The [movements to run again](Funds::needs_reference).
    pub movements: BTreeSet<PastMovement>,
    /// Those of folders' last entries, which may not have been committed. See [`Self::settled`].
    pub unsure_movements: BTreeSet<PastMovement>,
    /// The withdrawals of such entries.
    pub unsure_paid: BTreeSet<(Moment, PaidOut)>,
    /// The last known value of each setting, as the action that sets it.
    pub settings: Vec<(Moment, Admin)>,
    /// The last entry of the restored log that anybody knows to be committed.
    pub committed: u64,
    /// The last block up to which nothing is missing.
    pub told_to: BlockNumber,
    /// The venue is known to have got this far.
    pub end: Moment,
    /// Where the latest folder ends, of those that leave nothing untold before that.
    pub whole_to: Option<Moment>,
    /// The smaller withdrawals that other histories made under those references.
    pub namesakes: BTreeSet<PaidOut>,
    /// The withdrawals without a reference that the restored history took again later, and so never ran.
    pub never_ran: BTreeSet<PaidOut>,
    /// Each known sub-account's master.
    pub masters: BTreeMap<AccountId, AccountId>,
    /// The old folders that were read: where each ends, whose it is, and the voters there.
    pub folders: BTreeSet<(Moment, NodeId, BTreeSet<NodeId>)>,
    /// Whether the operator wants the restored rules kept, although they carry less over.
    pub keeps_rules: bool,
    /// The keys and the code that accounts got, and their closings and recoveries.
    pub gains: BTreeSet<(Moment, Gain)>,
    /// The blocks that some source has had as they were committed, and has told all of.
    pub read: BTreeSet<PastBlocks>,
    /// The deposits, which are only listed, in order. A block can have several that are alike.
    pub deposits: Vec<PastDeposit>,
    /// Those of the restored state that have the amount of any of them.
    pub kept_deposits: BTreeSet<PastDeposit>,
    /// The replicas in the founders' cluster files, if `restore` has read those.
    pub listed: BTreeSet<NodeId>,
}

impl Findings {
    /// Adds what another source knows.
    pub fn merge(&mut self, other: Self) {
        self.amends.merge(other.amends);
        other.slots.into_iter().for_each(|(generation, slots)| self.note_slots(generation, slots));
        self.histories.extend(other.histories);
        self.movements.extend(other.movements);
        self.unsure_movements.extend(other.unsure_movements);
        self.unsure_paid.extend(other.unsure_paid);
        paid_in(other.paid).chain(other.namesakes).for_each(|it| self.note_paid(it));
        self.never_ran.extend(other.never_ran);
        for (sub_account, master) in other.masters {
            self.masters.entry(sub_account).or_insert(master);
        }
        self.folders.extend(other.folders);
        self.gains.extend(other.gains);
        self.read.extend(other.read);
        self.note_deposits(other.deposits);
        self.kept_deposits.extend(other.kept_deposits);
        self.listed.extend(other.listed);
        self.keeps_rules |= other.keeps_rules;
        other.settings.into_iter().for_each(|(at, action)| self.note_setting(at, &action));
        self.committed = self.committed.max(other.committed);
        self.told_to = self.told_to.max(other.told_to);
        self.end = self.end.max(other.end);
        self.whole_to = self.whole_to.max(other.whole_to);
    }

    /// Takes the unsure money as moved, since it may have been acknowledged. A source that had a block as committed
    /// has told all of it, so the rest was discarded.
    pub fn settled(mut self) -> Self {
        let mut moved = std::mem::take(&mut self.unsure_movements);
        moved.retain(|it| !self.has_read(it.0.0));
        self.movements.extend(moved);
        let mut paid = std::mem::take(&mut self.unsure_paid);
        paid.retain(|it| !self.has_read(it.0));
        paid.into_iter().for_each(|it| self.note_paid(it.1));
        self
    }

    /// Whether a block is among [`Self::read`].
    pub fn has_read(&self, at: Moment) -> bool {
        self.read.iter().any(|it| it.has(at))
    }

    /// The last of those in each history.
    pub fn read_to(&self) -> BTreeMap<HistoryId, BlockId> {
        BTreeSet::from_iter(self.read.iter().map(|it| (it.history, it.last))).into_iter().collect()
    }

    /// Notes where a replica's old folder ends, and who the voters were there.
    pub fn note_folder(&mut self, replica: NodeId, end: Moment, voters: BTreeSet<NodeId>) {
        self.end = self.end.max(end);
        self.folders.insert((end, replica, voters));
    }

    /// Whether old folders of a majority of the last voters have been read. The others may have gone on without fewer.
    pub fn is_end_witnessed(&self) -> bool {
        let Some(((history, _), _, voters)) = self.folders.last() else { return false };
        let was_read =
            |id: &&NodeId| self.folders.iter().any(|it| (it.0.0, it.1) == (*history, **id));
        voters.iter().filter(was_read).count() > voters.len() / 2
    }

    /// Notes that the restored log seems to have all that was ever committed, so that no number is unknown or unsure.
    pub fn note_nothing_lost(&mut self) {
        self.committed = u64::MAX;
        self.whole_to = Some((HistoryId(u64::MAX), BlockId::default()));
    }

    /// The block after which nothing is known, unless a folder tells how the venue ended.
    pub fn unknown_after(&self) -> Option<BlockNumber> {
        self.whole_to.is_none_or(|it| it < self.end).then_some(self.told_to)
    }

    /// The rules that a restore ends under, given those of its log. Only the newest carry everything over, so
    /// the last release's stay only if they are kept, or if nothing is known to need more. Older ones never stay.
    pub fn rules_after(&self, restored: Rules) -> Rules {
        let has_lost_nothing = self.committed == u64::MAX;
        let needs_none = self.unknown_after().is_none()
            && (has_lost_nothing || self.is_end_witnessed())
            && self.paid.is_empty()
            && self.movements.is_empty()
            && self.unsure_paid.len() + self.unsure_movements.len() == 0
            && self.lost_beyond(restored).is_empty()
            && self.settings_beyond(restored).is_empty();
        let can_stay = restored >= Rules::OLDEST_SERVED;
        if can_stay && (self.keeps_rules || needs_none) { restored } else { Rules::NEWEST }
    }

    /// The rights that were lost, and that these rules cannot take away.
    pub fn lost_beyond(&self, rules: Rules) -> Vec<Right> {
        let lost = self.amends.rights.iter().filter(|(_, _, holds)| !holds).map(|it| it.0);
        lost.filter(|it| !it.exists_under(rules)).collect()
    }

    /// The later settings that these rules lack.
    pub fn settings_beyond(&self, rules: Rules) -> Vec<Admin> {
        let all = self.settings.iter().map(|it| it.1.clone());
        all.filter(|it| Rules::needed_for(&[Op::Admin(it.clone().into())]) > rules).collect()
    }

    /// Notes that an account exists.
    pub fn note_account(&mut self, account: AccountId) {
        self.amends.note_account(account);
        self.note_slots(account.generation(), account.slot() as u32 + 1);
    }

    /// Notes that a generation has begun, and has got so far.
    pub fn note_slots(&mut self, generation: Generation, slots: u32) {
        let known = self.slots.entry(generation).or_default();
        *known = slots.max(*known);
    }

    /// Notes that a history began after the restored one.
    pub fn note_history(&mut self, history: HistoryId) {
        self.histories.insert(history);
        self.end = self.end.max((history, BlockId::default()));
    }

    /// Notes an event of an account, but for money. Those of one block must come in their order.
    pub fn note_event(&mut self, (account, at): (AccountId, Moment), event: &Event, now: Millis) {
        event.tell_facts(account, &mut |fact| match fact {
            // Their readers match these with other events.
            Fact::Money | Fact::Revoked(_) => {}
            Fact::Called(account) | Fact::Opened(account) => self.note_account(account),
            Fact::OpenedEmpty => self.amends.unnumbered += 1,
            Fact::SubAccount(account, master) => {
                self.note_account(account);
                self.masters.insert(account, master);
            }
            Fact::Listed(market) => market.into_iter().for_each(|it| self.amends.note_market(it)),
            Fact::Barred(account, key) => _ = self.amends.barred.insert((account, key)),
            Fact::Ahead(account, key, until) => self.amends.note_session(account, key, until, now),
            Fact::Right(right, holds) => self.amends.note_right(right, at, holds),
            Fact::Setting(setting) => self.note_setting(at, &setting.into()),
            Fact::Gain(gain) => {
                if let Gain::Key(account, key) = gain {
                    self.amends.note_key(account, key);
                    self.note_slots(key.generation().min(Generation::LAST), 0);
                }
                self.gains.insert((at, gain));
            }
        });
    }

    /// Notes a withdrawal. Several sources, and several histories, may tell of the same one.
    pub fn note_paid(&mut self, PaidOut { account, reference, amount }: PaidOut) {
        let known =
            self.paid.entry(account).or_default().entry(reference.clone()).or_insert(amount);
        // A request runs once, so a smaller sum under its name is a part of it.
        if *known != amount && reference.request().is_none() {
            self.namesakes.insert(PaidOut { account, reference, amount: amount.min(*known) });
        }
        *known = amount.max(*known);
    }

    /// Notes the deposits that one source tells of. Each then counts as often as any source has it.
    pub fn note_deposits(&mut self, mut told: Vec<PastDeposit>) {
        told.sort();
        let runs = [&self.deposits, &told].into_iter().flat_map(|it| it.chunk_by(|a, b| a == b));
        let all = BTreeSet::from_iter(runs.flat_map(|alike| alike.iter().cloned().zip(0..)));
        self.deposits = all.into_iter().map(|it| it.0).collect();
    }

    /// The withdrawals.
    pub fn paid(&self) -> impl Iterator<Item = PaidOut> {
        paid_in(self.paid.clone()).chain(self.namesakes.clone())
    }

    fn place_of(&self, name: SettingName) -> Result<usize, usize> {
        self.settings.binary_search_by_key(&Some(name), |it| Some(it.1.setting()?.name()))
    }

    /// A setting's last change.
    pub fn setting(&self, name: SettingName) -> Option<&(Moment, Admin)> {
        Some(&self.settings[self.place_of(name).ok()?])
    }

    /// Notes what a setting was from then on, unless something later is known or the action sets none.
    pub fn note_setting(&mut self, at: Moment, action: &Admin) {
        let Some(setting) = action.setting() else { return };
        match self.place_of(setting.name()) {
            Ok(place) if self.settings[place].0 <= at => {
                self.settings[place] = (at, action.clone())
            }
            Ok(_) => {}
            Err(place) => self.settings.insert(place, (at, action.clone())),
        }
    }
}

fn paid_in(paid: BTreeMap<AccountId, BTreeMap<Reference, Atoms>>) -> impl Iterator<Item = PaidOut> {
    paid.into_iter().flat_map(|(account, own)| {
        own.into_iter().map(move |(reference, amount)| PaidOut { account, reference, amount })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_folders_of_most_voters_show_that_earlier_rules_will_do() {
        let (voters, end) = (BTreeSet::from_iter((1..=5).map(NodeId)), Moment::default());
        let mut findings = Findings { whole_to: Some(end), ..Findings::default() };
        let rules = [1, 2, 3].map(|id| {
            findings.note_folder(NodeId(id), end, voters.clone());
            findings.rules_after(Rules::OLDEST_SERVED)
        });
        assert_eq!(rules, [Rules::NEWEST, Rules::NEWEST, Rules::OLDEST_SERVED]);
        findings.keeps_rules = true;
        assert_eq!(findings.rules_after(Rules(5)), Rules::NEWEST);
    }
}
