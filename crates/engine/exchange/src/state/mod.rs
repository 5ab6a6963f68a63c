//! The exchange's data, and the only code that changes it.

mod abreast;
mod accounts;
mod alarms;
mod bookmarks;
mod brackets;
mod cases;
mod controls;
mod deal;
mod dooms;
mod examine;
mod feed;
mod fees;
mod fences;
mod filing;
mod firms;
mod forwards;
mod fund;
mod funded;
mod headroom;
mod held;
mod hints;
mod journal;
mod lazy;
mod market;
mod meters;
mod missed_marks;
mod moves;
mod next_funding;
mod notes;
mod orders;
mod payers;
mod piece;
mod prospects;
mod protections;
mod ranking;
mod removals;
mod shard;
mod shards;
mod shares;
mod solvency;
mod stake;
mod stake_list;
mod stakes;
mod suspects;
mod sweeps;
mod trust;
mod unbooked;
mod venue;
mod waiting;
mod watch;
mod waves;
mod work;

pub use abreast::*;
pub use accounts::{AccountRow, Interest, Pool, StakeId, stake_key};
pub use brackets::{Brackets, LiveBracket};
pub use cases::{Case, Holding, Sought};
pub use controls::{Control, Controls};
pub use deal::{Deal, Party};
pub use dooms::{Doom, ExitDoom};
pub use feed::{Feed, Quote};
pub use fees::FeeTable;
pub use fences::Fences;
pub use firms::Firms;
pub use fund::{Fund, LastFunding, LateMoney, Reserves, Risk};
pub use funded::Counting;
pub use headroom::Opening;
pub use held::{HeldOrder, HeldOrders};
pub use hints::{expect_accounts, with_orders_to_list};
pub use journal::{
    Effect, Journal, LoggedOrder, OrderChange, OrderStep, Savepoint, SealedJournal, ShardJournal,
    Spares, StakeChange,
};
pub use lazy::{Frontiers, LazyLadders, RungCounts};
pub use market::{LastClose, Market, Markets, Revaluation};
pub use meters::Meter;
pub use missed_marks::MissedMarks;
pub use notes::{Letter, Levying, Note, StakeKey};
pub use orders::counted_lots;
pub use payers::Samples;
pub use piece::*;
pub use prospects::{Placing, Prospects};
pub use protections::{ALL_MARKETS, Guard};
pub use removals::{Batch, Removals};
pub use shard::{AccountShard, Reads, Shard, ShardMut};
pub use shares::{Arrears, DebtRate, Outflow, Reckoning};
pub use stake::{Position, Reach, Stake, Standing};
pub use stake_list::StakeList;
pub use stakes::Stakes;
pub use suspects::Found;
pub use trust::{Doubt, Judged, TrustRule};
pub use unbooked::*;
pub use venue::*;
pub use waiting::{Firing, OrderName, Stage};
pub use waves::{FundsSide, Takeover, WaterfallCounts, Wave, WavePart, WaveRoom};
pub use work::{Phase, Work};

use derive_more::{Deref, DerefMut};
use kestrel_book::{Books, InShard};
use kestrel_types::*;
use kestrel_workers::Workers;
pub(crate) use notes::{Table, VenueTable};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A rough size for an entry of one of the rarely used trees.
const TREE_ENTRY_BYTES: usize = 64;

/// The tables that are small enough to copy at every boundary, and so need no journal.
#[derive(Default)]
pub struct SmallTables {
    pub venue: Option<Venue>,
    pub fee_table: FeeTable,
    pub guards: Guards,
    pub levying: Levying,
    pub markets: Vec<Market>,
}

/// What the open fast block has used. It is zero at every boundary, and so in no record.
#[derive(Default)]
pub struct BlockUse {
    /// Tells this block's rate counts from older ones.
    pub stamp: u32,
    pub work: Work,
    /// The frozen rules count these four instead.
    pub steps: u64,
    pub removals: u32,
    pub exits: u32,
    pub dust: u32,
    /// The orders that requests have met and left as they were, by account.
    pub in_vain: BTreeMap<AccountId, u32>,
    /// The accounts whose cancel-all has left doomed orders, with their rate counts after it.
    pub swept: BTreeMap<AccountId, u32>,
    /// By market, once its close has measured them.
    pub premiums: Vec<Option<i64>>,
    /// Whether work is left, or the running request has changed anything that pools are judged by.
    pub is_waterfall_due: bool,
    /// Whether an open market lets takers trade on arrival, if that is known.
    pub trades_on_arrival: Option<bool>,
    /// Set while a fill-or-kill order is matching.
    pub is_trying: bool,
    /// Set while a trigger fires that is older than all its pool's doubt.
    pub is_firing_older: bool,
    /// The last order id before held orders had their turns.
    pub before_turns: Option<OrderId>,
    /// The marks that the waterfall has acted on, and those of them that have since changed.
    pub acted_on: BTreeMap<MarketId, Ticks>,
    pub passed_marks: BTreeMap<MarketId, Vec<Marked>>,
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

impl Action {
    pub fn within(work_max: u64) -> Self {
        Self { work: 0, work_max, steps: None, exits: 0 }
    }
}

/// What every shard reads. None of it changes while shards run side by side.
pub struct Common {
    /// In no record here: the machine stores them for both lanes.
    pub(crate) rules: Rules,
    pub(crate) venue: Venue,
    pub(crate) guards: Guards,
    pub(crate) markets: Markets,
    pub(crate) account_ids: AccountIds,
    pub(crate) controls: Controls,
    pub(crate) own_limits: VenueTable<AccountLimits>,
    /// What accounts have been paid beyond their due, and have yet to give up.
    pub(crate) owed: VenueTable<Atoms>,
    /// Under account 0, what rounding has left of each market's funding rates.
    pub(crate) funding_carry: VenueTable<i64>,
    /// Under account 0.
    pub(crate) missed_marks: VenueTable<crate::export::Versioned<MissedMarks>>,
    /// Only tests set it, and no record has it.
    pub(crate) funds_an_hour_each_time: bool,
    pub(crate) block: BlockUse,
    pub(crate) action: Option<Action>,
}

/// The fast lane's whole state.
#[derive(Deref, DerefMut)]
pub struct Engine {
    #[deref]
    #[deref_mut]
    pub(crate) common: Common,
    pub(crate) shards: shards::Shards,
    pub(crate) books: Books,
    pub(crate) workers: Workers,

    // Only work on the whole engine touches the rest.
    /// In no record: the machine has the keys, and tells this before each count of votes.
    pub(crate) has_several_oracles: bool,
    /// That of new accounts. It is in no record here: the machine stores it, and numbers keys by it too.
    generation: Generation,
    /// The shares of the debt that each account's withdrawals have left behind.
    pub(crate) withheld: VenueTable<Atoms>,
    /// Account 0, which gets no deposits, has the sums.
    pub(crate) late_money: VenueTable<LateMoney>,
    /// By customer, from rules 7 on.
    pub(crate) outflows: VenueTable<crate::export::Versioned<Outflow>>,
    /// By customer, from rules 8 on.
    pub(crate) arrears: VenueTable<crate::export::Versioned<Arrears>>,
    /// The customers whose closings let no program pay them.
    pub(crate) unpayable: VenueTable<crate::export::Versioned<bool>>,
    /// Its one row is under account 0.
    pub(crate) reckoning: VenueTable<crate::export::Versioned<Reckoning>>,
    /// Until when, by programs' time, a stake's orders count in no funding sample.
    pub(crate) discredited: VenueTable<Millis>,
    /// What each customer's triggers have used of the closes that have run out of work in a row.
    pub(crate) firing_work: VenueTable<crate::export::Versioned<u32>>,
    /// The same for its unfinished ones.
    pub(crate) finishing_work: VenueTable<crate::export::Versioned<u32>>,
    /// What gains have paid into the fund, and may yet get back.
    pub(crate) levies: VenueTable<Atoms>,
    pub(crate) levying: Levying,
    pub(crate) fee_table: FeeTable,
    /// Those of the accounts that are not in tier 0.
    pub(crate) fee_tiers: VenueTable<crate::export::Versioned<FeeTier>>,

    /// The number of live orders.
    pub(crate) order_count: usize,
    /// The last order of the checkpoint that is being loaded.
    pub(crate) newest_loaded: OrderId,
    pub(crate) waiting: waiting::Triggers,
    pub(crate) held: held::HeldOrders,
    pub(crate) lazy: Box<LazyLadders>,
    pub(crate) piece: Box<Piece>,
    pub(crate) removals: Box<kestrel_book::Sharded<Removals>>,
    pub(crate) unbooked: Box<Unbooked>,
    pub(crate) pace: Pace,
    /// It is taken out while it is in use.
    pub(crate) run: Option<Box<Run>>,
    /// So is this.
    pub(crate) wave_room: Option<Box<WaveRoom>>,
    pub(crate) waterfall_counts: WaterfallCounts,
    pub(crate) payers: payers::Payers,
    pub(crate) sampled: Sampled,
    /// The accounts that the last block left failing.
    pub(crate) liquidations_pending: u32,
    pub(crate) scouts: hints::Scouting,

    /// The accounts whose quotes the running slow block may have pulled.
    pub(crate) pulls_due: BTreeSet<AccountId>,
    /// Positions that have just ended, and the side that closed each. Empty between operations.
    pub(crate) ended: Vec<(StakeId, Side)>,
    /// Stakes that have just lost a position or an order. Empty between operations.
    pub(crate) vacated: Vec<StakeId>,
    /// For the frozen rules, each market's [`Market::long_worth`] before it moved. Empty between requests.
    pub(crate) unanswered: BTreeMap<MarketId, i128>,
    /// The dooms that the running slow block has added to, as they were before it.
    pub(crate) firm_dooms: BTreeMap<StakeKey, Option<Doom>>,

    pub(crate) journal: Journal,
    pub(crate) spare_journals: Spares,
    /// As of the last boundary.
    pub(crate) sealed: Arc<SmallTables>,
}

impl Engine {
    pub(crate) fn new(time: Millis) -> Self {
        let common = Common {
            rules: Rules::NEWEST,
            venue: Venue { time, ..Venue::default() },
            guards: Guards::default(),
            markets: Markets::default(),
            account_ids: AccountIds::default(),
            controls: Controls::default(),
            own_limits: Table::new(Some(b'm')),
            owed: Table::new(Some(b'o')),
            funding_carry: Table::new(Some(b'y')),
            missed_marks: Table::new(Some(b'g')),
            funds_an_hour_each_time: false,
            block: BlockUse::default(),
            action: None,
        };
        let books = Books::default();
        let mut exchange = Self {
            common,
            shards: shards::Shards::new(&books),
            books,
            workers: Workers::INLINE,
            has_several_oracles: false,
            generation: Generation::FIRST,
            withheld: Table::new(Some(b'w')),
            late_money: Table::new(Some(b'n')),
            outflows: Table::new(Some(b'u')),
            arrears: Table::new(Some(b's')),
            unpayable: Table::new(Some(b'x')),
            reckoning: Table::new(Some(b'v')),
            discredited: Table::new(Some(b'd')),
            firing_work: Table::new(Some(b'q')),
            finishing_work: Table::new(Some(b'r')),
            levies: Table::new(Some(b'l')),
            levying: Levying::default(),
            fee_table: FeeTable::default(),
            fee_tiers: Table::new(Some(b't')),
            order_count: 0,
            newest_loaded: OrderId(0),
            waiting: waiting::Triggers::default(),
            held: held::HeldOrders::default(),
            lazy: Box::default(),
            piece: Box::default(),
            removals: Box::default(),
            unbooked: Box::default(),
            pace: Pace::default(),
            run: None,
            wave_room: None,
            waterfall_counts: WaterfallCounts::default(),
            payers: payers::Payers::default(),
            sampled: Sampled::default(),
            liquidations_pending: 0,
            scouts: hints::Scouting::default(),
            pulls_due: BTreeSet::new(),
            ended: Vec::new(),
            vacated: Vec::new(),
            unanswered: BTreeMap::new(),
            firm_dooms: BTreeMap::new(),
            journal: Journal::default(),
            spare_journals: Spares::default(),
            sealed: Arc::default(),
        };
        exchange.add_account();
        exchange
    }

    /// Shares its work among these threads from now on. No result depends on them.
    pub fn set_workers(&mut self, workers: Workers) {
        self.workers = workers;
    }

    /// The rules in force.
    pub fn rules(&self) -> Rules {
        self.rules
    }

    /// Says which rules the state is under. Call it only at a boundary.
    pub fn set_rules(&mut self, rules: Rules) {
        if std::mem::replace(&mut self.rules, rules) != rules {
            for shard in self.shards.all_mut().iter_mut() {
                shard.rankings.iter_mut().for_each(ranking::Ranking::forget_order);
                shard.watch.forget_findings();
            }
            self.markets.doubt_version += 1;
        }
    }

    /// Says how many live oracle keys the venue has. Call it before taking or dropping a key's prices.
    pub fn note_oracles(&mut self, count: u32) {
        self.has_several_oracles = count > 1;
    }

    /// The latest time from which it has stepped back, or zero.
    pub fn stepped_back_from(&self) -> Millis {
        self.venue.stepped_back.furthest
    }

    /// The time of the last close.
    pub fn time(&self) -> Millis {
        self.venue.time
    }

    /// Accounts opened, the venue's own included.
    pub fn account_count(&self) -> u32 {
        self.account_ids.count()
    }

    /// The memory that the state takes, indexes included and the journal left out.
    pub fn state_bytes(&self) -> u64 {
        let rows: usize = self.tables().iter().map(|table| table.row_count()).sum();
        let bytes = self.books.bytes()
            + self.shards.iter().map(AccountShard::bytes).sum::<usize>()
            + size_of_val(&self.markets[..])
            + (self.waiting.entries() + rows) * TREE_ENTRY_BYTES;
        bytes as u64
    }

    /// The time that programs see, which never goes back.
    pub fn program_time(&self) -> Millis {
        self.venue.program_time()
    }
}

/// What funding samples remember, and have the book remember. It is not replicated.
#[derive(Default)]
pub struct Sampled {
    /// When the book may forget what it has passed, by programs' time.
    pub remembered_until: Option<Millis>,
    /// The discredited stakes among that, by when their orders count again.
    pub discredits: BTreeSet<(Millis, StakeKey)>,
    /// While one side is sampled, what each family that it has met holds on that side.
    pub families: Option<BTreeMap<AccountId, i64>>,
    pub families_summed: std::sync::atomic::AtomicU64,
}
