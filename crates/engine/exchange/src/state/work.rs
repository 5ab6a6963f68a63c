//! The one meter of a block's work.
//!
//! A unit is about one order met or one position moved. It never counts accesses or time, which
//! differ between replicas. Each phase has a share of its own, so that none can starve another.

use kestrel_types::AccountId;
use std::collections::BTreeMap;

/// What a block spends work on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// The steps of requests' orders.
    Takers,
    /// More of those, for customers who have had few.
    SpareTakers,
    /// Orders that requests met, and left as they were.
    InVain,
    /// Dust that is met without a step: by requests, by the waterfall, and by the rest of a close.
    #[default]
    TakersDust,
    WaterfallDust,
    CloseDust,
    /// Orders that cancel-alls remove at once, and exits that go with their positions.
    Removals,
    Exits,
    /// Under rules 6, more exits, where others must stay.
    SpareExits,
    /// The waterfall's steps.
    Trims,
    Bankrupts,
    Deleveraging,
    Failing,
    FundSales,
    /// Programs' dead-man switches.
    DeadMen,
    Doomed,
    DoomedExits,
    WindDown,
    /// Positions that are reviewed for a loss limit, and those closed to keep one.
    Reviews,
    Payers,
    /// Orders that funding samples pass without a look, as protection would pull them.
    Samples,
    Ledger,
    Unfinished,
    /// The steps of unfinished triggers that are fill-or-kill, which may be in vain for ever.
    Retries,
    Triggers,
    /// Making triggers due.
    Due,
    /// More of that, for customers who have had little.
    SpareDue,
    /// Passing over the triggers of customers who have had their part.
    Passing,
    /// The same among the unfinished ones.
    PassingUnfinished,
    /// Returning what withdrawals have left behind.
    Withheld,
    /// The customers through which the search for the debt's exact rate goes.
    Reckoning,
    /// Forgetting the levies of rules 3.
    Levies,
}

impl Phase {
    const COUNT: usize = Self::Levies as usize + 1;

    /// Changing one changes results.
    pub const fn share(self) -> u32 {
        match self {
            Self::Trims => 250_000,
            Self::SpareDue => 200_000,
            Self::Takers | Self::SpareTakers | Self::Passing | Self::PassingUnfinished => 100_000,
            Self::Bankrupts | Self::Deleveraging | Self::Failing => 50_000,
            Self::TakersDust | Self::WaterfallDust | Self::CloseDust | Self::Removals => 50_000,
            Self::Doomed | Self::SpareExits => 50_000,
            Self::Samples => 50_000,
            Self::Due => 20_000,
            Self::InVain | Self::FundSales => 10_000,
            Self::WindDown | Self::Unfinished | Self::Retries | Self::Triggers | Self::Levies => {
                5_000
            }
            Self::Exits | Self::DoomedExits => 2_500,
            Self::Ledger | Self::Withheld => 2_000,
            Self::DeadMen | Self::Payers => 1_000,
            Self::Reviews | Self::Reckoning => 500,
        }
    }
}

/// What each phase has used of the open block.
#[derive(Clone, Default)]
pub struct Work {
    used: [u32; Phase::COUNT],
    by_customer: BTreeMap<(Phase, AccountId), u32>,
    /// A test's bound on every share.
    share_max: Option<u32>,
    /// Whose share pays for dust now.
    pub dust: Phase,
}

impl super::Engine {
    /// For tests: cuts every share to so many units, so that short histories use them up. It changes results.
    pub fn shrink_budgets(&mut self, most: u32) {
        self.block.work.share_max = Some(most);
    }
}

impl Work {
    /// That of the next block.
    pub fn renewed(&self) -> Self {
        Self { share_max: self.share_max, ..Self::default() }
    }

    /// A share, unless a test has cut it.
    #[inline]
    pub fn allowed(&self, share: u32) -> u32 {
        share.min(self.share_max.unwrap_or(u32::MAX))
    }

    #[inline]
    pub fn used(&self, phase: Phase) -> u32 {
        self.used[phase as usize]
    }

    pub fn used_by(&self, phase: Phase, customer: AccountId) -> u32 {
        self.by_customer.get(&(phase, customer)).copied().unwrap_or(0)
    }

    /// Notes whose some work was. It spends none.
    pub fn ascribe(&mut self, phase: Phase, customer: AccountId, units: u32) {
        let used = self.by_customer.entry((phase, customer)).or_default();
        *used = used.saturating_add(units);
    }

    /// Forgets what each customer has used of a phase, and gives that.
    pub fn take_customers(&mut self, phase: Phase) -> Vec<(AccountId, u32)> {
        let own = self.by_customer.iter().filter(|it| it.0.0 == phase);
        let own = own.map(|(key, used)| (key.1, *used)).collect();
        self.by_customer.retain(|key, _| key.0 != phase);
        own
    }

    #[inline]
    pub fn left(&self, phase: Phase) -> u32 {
        self.allowed(phase.share()).saturating_sub(self.used[phase as usize])
    }

    #[inline]
    pub fn is_spent(&self, phase: Phase) -> bool {
        self.left(phase) == 0
    }

    /// Counts work that has been done, even if it is more than was left.
    #[inline]
    pub fn spend(&mut self, phase: Phase, units: u32) {
        self.used[phase as usize] = self.used[phase as usize].saturating_add(units);
    }

    /// Spends one unit, unless none is left.
    #[inline]
    pub fn take(&mut self, phase: Phase) -> bool {
        let is_left = !self.is_spent(phase);
        self.spend(phase, is_left.into());
        is_left
    }
}
