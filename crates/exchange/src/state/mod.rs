//! The exchange's data, and the only code that changes it.

mod accounts;
mod bookmarks;
mod feed;
mod funded;
mod headroom;
mod hints;
mod journal;
mod market;
mod meters;
mod moves;
mod notes;
mod orders;
mod ranking;
mod stake;
mod stake_list;
mod stakes;
mod trust;
mod waiting;
mod watch;

pub use accounts::{AccountRow, Pool, StakeId};
pub use feed::{Feed, Quote};
pub use funded::Counting;
pub use journal::{Effect, Journal, OrderChange, OrderStep, Savepoint, Spares, StakeChange};
pub use market::Market;
pub use meters::Meter;
pub use notes::{ExitDoom, Levying, NoteChange, StakeKey};
pub use orders::{Doom, counted_lots};
pub use stake::{Position, Reach, Stake, Standing};
pub use stake_list::StakeList;
pub use stakes::Stakes;
pub use trust::TrustRule;
pub use waiting::Firing;

use crate::limits::ACCOUNTS_MAX;
use accounts::Account;
use kestrel_book::{Arena, Books, Index, Slot};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Address space for stakes: 100,000 accounts that each use 1,000 markets.
pub const STAKES_RESERVED: usize = 1 << 27;

/// The venue-wide part of the replicated state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Venue {
    pub time: Millis,
    pub last_order: OrderId,
    pub net_deposits: Atoms,
    pub insurance: Atoms,
    pub fees: Atoms,
    /// Funding paid and not yet collected.
    pub funding: Atoms,
    pub limits: Limits,
    /// Where the next search for failing pools starts.
    pub liquidation_cursor: AccountId,
    /// Stored after the rest, and only once it has happened, as rules 1 have no such thing.
    #[serde(skip)]
    pub stepped_back: SteppedBack,
    /// In a record of its own.
    #[serde(skip)]
    pub for_programs: ForPrograms,
    /// Stored last, and only while there is one.
    #[serde(skip)]
    pub round: Round,
    /// In a record of its own.
    #[serde(skip)]
    pub turns: Turns,
}

/// Who is next, where a close ran out of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turns {
    pub triggers: MarketId,
    pub doomed: StakeKey,
    /// The liquidation cursor for accounts in many markets.
    pub wide: AccountId,
}

/// The walk through all accounts, a few at each close, that pays out their funding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    /// What this one does, and the account that is next.
    pub running: Option<(Errand, AccountId)>,
    /// What the one after it has to do.
    pub due: Option<Errand>,
    /// Whether the next close counts as a day's first.
    pub opens_day: bool,
}

/// What a round does for each account. The later includes the earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Errand {
    Funding,
    Balance,
}

impl Venue {
    /// It never goes back. Under earlier rules it waited for the venue's time after a step back.
    pub fn program_time(&self) -> Millis {
        self.for_programs.time.unwrap_or(self.time.max(self.stepped_back.furthest))
    }
}

/// What the closes keep up for programs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForPrograms {
    /// Their time, once it counts blocks.
    pub time: Option<Millis>,
    /// Where the next review of loss limits starts.
    pub review_cursor: AccountId,
}

/// What remains of the time having run ahead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SteppedBack {
    /// The latest time from which it stepped back.
    pub furthest: Millis,
    /// Whether the next funding was already paid on the way ahead.
    pub skips_funding: bool,
}

/// The tables that are small enough to copy at every boundary, and so need no journal.
#[derive(Default)]
pub struct SmallTables {
    pub venue: Option<Venue>,
    pub guards: Guards,
    pub levying: Levying,
    pub markets: Vec<Market>,
}

/// What the open fast block has used. It is zero at every boundary, and so in no record.
#[derive(Default)]
pub struct BlockUse {
    /// Tells this block's rate counts from older ones.
    pub stamp: u64,
    pub steps: u64,
    pub removals: u32,
    pub exits: u32,
    pub dust: u32,
    /// How many markets it has listed.
    pub listed: usize,
    /// What a lot was worth when it began, in the markets whose mark it has moved.
    pub lot_values: BTreeMap<MarketId, u64>,
}

/// The allowance of the program's action that is running.
#[derive(Clone, Copy)]
pub struct Action {
    pub work: u64,
    pub work_max: u64,
    /// The resting orders that its orders may still meet, in place of each one's usual bound.
    pub steps: Option<u64>,
    /// The exits of ended positions that it has removed.
    pub exits: u32,
}

/// The fast lane's whole state.
pub struct Exchange {
    /// In no record here: the machine stores them for both lanes.
    pub(crate) rules: Rules,
    pub(crate) venue: Venue,
    pub(crate) guards: Guards,
    pub(crate) markets: Vec<Market>,
    pub(crate) accounts: Arena<Account>,
    pub(crate) stakes: Stakes,
    pub(crate) books: Books,
    pub(crate) extras: BTreeMap<Slot, OrderExtras>,
    pub(crate) funded: BTreeMap<(AccountId, MarketId), Funded>,
    pub(crate) meters: BTreeMap<AccountId, Meter>,
    /// The positions of the accounts that were found past their loss limit, with their signs.
    pub(crate) past_limits: BTreeSet<(MarketId, i64, AccountId)>,
    pub(crate) dooms: BTreeMap<StakeKey, Doom>,
    pub(crate) exit_dooms: BTreeMap<StakeKey, ExitDoom>,
    /// What gains have paid into the fund, and may yet get back.
    pub(crate) levies: BTreeMap<StakeKey, Atoms>,
    pub(crate) levying: Levying,

    stake_index: Index,
    pub(crate) stakes_of: Vec<StakeList>,
    pub(crate) tags: BTreeMap<(AccountId, OrderTag), Slot>,
    /// By stake and order id.
    bookmarks: BTreeMap<(u32, OrderId), Slot>,
    pub(crate) waiting: waiting::Triggers,
    /// Reduce-only orders, by stake, side and order id.
    reducing: BTreeMap<orders::ReducingKey, Slot>,
    /// The stakes with a chosen leverage, as every isolated one has.
    chosen: BTreeSet<(MarketId, AccountId)>,
    /// Positions that have just ended, and the side that closed each. Empty between operations.
    pub(crate) ended: Vec<(StakeId, Side)>,
    /// Stakes that have just lost a position or an order. Empty between operations.
    pub(crate) vacated: Vec<StakeId>,
    /// Each market's [`Market::long_worth`] before it moved. Empty between requests.
    pub(crate) unanswered: BTreeMap<MarketId, i128>,
    pub(crate) dead_men: BTreeSet<(Millis, AccountId)>,
    drift: headroom::Drift,
    /// The markets whose mark is not trusted, in order. While it is empty, no check looks further.
    doubted: Vec<(MarketId, trust::Doubted)>,
    /// Rises whenever that list changes. It is never zero.
    doubt_version: u64,
    pub(crate) watch: watch::Watch,
    /// By market.
    rankings: Vec<ranking::Ranking>,
    users: Vec<moves::Users>,
    held_stakes: u64,
    hints: hints::Hints,

    pub(crate) block: BlockUse,
    pub(crate) action: Option<Action>,
    pub(crate) journal: Journal,
    pub(crate) spare_journals: Spares,
    /// As of the last boundary.
    pub(crate) sealed: Arc<SmallTables>,
}

impl Exchange {
    /// A venue with account 0, no markets and the newest rules. Its first [`crate::Changes`]
    /// create its records.
    pub fn new(time: Millis) -> Self {
        let mut exchange = Self {
            rules: Rules::NEWEST,
            venue: Venue { time, ..Venue::default() },
            guards: Guards::default(),
            markets: Vec::new(),
            accounts: Arena::new(ACCOUNTS_MAX),
            stakes: Stakes::default(),
            books: Books::default(),
            extras: BTreeMap::new(),
            dooms: BTreeMap::new(),
            funded: BTreeMap::new(),
            meters: BTreeMap::new(),
            past_limits: BTreeSet::new(),
            exit_dooms: BTreeMap::new(),
            levies: BTreeMap::new(),
            levying: Levying::default(),
            stake_index: Index::default(),
            stakes_of: Vec::new(),
            tags: BTreeMap::new(),
            bookmarks: BTreeMap::new(),
            waiting: waiting::Triggers::default(),
            reducing: BTreeMap::new(),
            chosen: BTreeSet::new(),
            ended: Vec::new(),
            vacated: Vec::new(),
            unanswered: BTreeMap::new(),
            dead_men: BTreeSet::new(),
            drift: headroom::Drift::default(),
            doubted: Vec::new(),
            doubt_version: 1,
            watch: watch::Watch::default(),
            rankings: Vec::new(),
            users: Vec::new(),
            held_stakes: 0,
            hints: hints::Hints::default(),
            block: BlockUse::default(),
            action: None,
            journal: Journal::new(),
            spare_journals: Spares::default(),
            sealed: Arc::default(),
        };
        exchange.add_account();
        exchange
    }

    /// The rules in force.
    pub fn rules(&self) -> Rules {
        self.rules
    }

    /// Says which rules the state is under. Call it only at a boundary.
    pub fn set_rules(&mut self, rules: Rules) {
        if std::mem::replace(&mut self.rules, rules) != rules {
            self.rankings.iter_mut().for_each(ranking::Ranking::forget_order);
            self.doubt_version += 1;
        }
    }

    /// The time of the last close.
    pub fn time(&self) -> Millis {
        self.venue.time
    }

    /// Accounts opened, the venue's own included.
    pub fn account_count(&self) -> u32 {
        self.accounts.len() as u32
    }

    /// The memory that the state takes, indexes included and the journal left out.
    pub fn state_bytes(&self) -> u64 {
        /// A rough size for an entry of one of the rarely used trees.
        const TREE_ENTRY: usize = 64;
        let trees = self.extras.len()
            + self.tags.len()
            + self.waiting.entries()
            + self.dooms.len()
            + self.funded.len();
        let bytes = self.books.bytes()
            + self.accounts.bytes()
            + self.stakes.bytes()
            + self.stake_index.bytes()
            + size_of_val(&self.stakes_of[..])
            + self.stakes.len() * (size_of::<(MarketId, StakeId)>() + size_of::<StakeId>())
            + size_of_val(&self.markets[..])
            + self.rankings.iter().map(ranking::Ranking::bytes).sum::<usize>()
            + (self.reducing.len() + self.chosen.len()) * TREE_ENTRY
            + (self.exit_dooms.len() + self.levies.len()) * TREE_ENTRY
            + (trees + self.dead_men.len() + self.bookmarks.len()) * TREE_ENTRY;
        bytes as u64
    }
}
