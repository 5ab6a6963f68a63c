//! What the engine shows of every account and market after a block.

use kestrel_machine::Machine;
use kestrel_model::Block;
use kestrel_types::*;
use std::collections::{BTreeMap, BTreeSet};

macro_rules! read {
    ($machine:expr, $kind:ident $(, $who:expr)?) => {
        match $machine.query(&Query::$kind $(($who))?) {
            Ok((_, Reply::$kind(it))) => Some(it),
            _ => None,
        }
    };
}

#[derive(Default)]
pub struct Customers {
    pub time: Millis,
    /// Those that have had an update.
    pub accounts: BTreeMap<AccountId, Reading>,
    pub markets: Vec<MarketInfo>,
    withdrawals: WithdrawalsInfo,
}

pub struct Reading {
    pub info: AccountInfo,
    pub profile: AccountProfile,
    /// By its own kill switch, or its family's.
    pub is_blocked: bool,
    /// Under rules whose closings trade past a kill switch.
    pub is_being_closed: bool,
    pub keys: Vec<(KeyId, KeyGrant)>,
    pub grants: Vec<(AccountId, LastingGrant)>,
    /// Only a program has one.
    pub ownership: Option<Ownership>,
}

impl Customers {
    pub fn after(&self, block: &Block, machine: &mut Machine) -> Self {
        let told = block.updates.iter().map(|it| it.head.account);
        let all = BTreeSet::from_iter(self.accounts.keys().copied().chain(told));
        Self {
            time: block.head.time,
            accounts: all.into_iter().map(|who| (who, Reading::of(who, machine))).collect(),
            markets: read!(machine, Markets).unwrap(),
            withdrawals: read!(machine, Withdrawals).unwrap_or_default(),
        }
    }

    pub fn market(&self, id: MarketId) -> &MarketInfo {
        &self.markets[usize::from(id.0)]
    }

    /// An account's master and that one's sub-accounts.
    fn family(&self, who: AccountId) -> Vec<AccountId> {
        let master = self.accounts.get(&who).and_then(|it| it.profile.master).unwrap_or(who);
        let subs = self.accounts.get(&master).into_iter().flat_map(|it| &it.profile.sub_accounts);
        subs.map(|it| it.0).chain([master]).collect()
    }

    /// The sum of a customer's longs, or of its shorts.
    pub fn held(&self, who: AccountId, market: MarketId, side: Side) -> u64 {
        let family = self.family(who).into_iter();
        let all = family.filter_map(|it| Some(self.accounts.get(&it)?.position(market)?.lots.0));
        all.filter(|lots| (*lots > 0) == (side == Side::Buy)).map(i64::unsigned_abs).sum()
    }

    /// What a customer owes the venue and other customers.
    pub fn owed_by_customer(&self, who: AccountId) -> i128 {
        let (WithdrawalsInfo { owed, debts, .. }, family) = (&self.withdrawals, self.family(who));
        let all = owed.iter().filter(|it| family.contains(&it.0)).map(|it| it.1.0);
        let within = debts.iter().filter(|it| family.contains(&it.0) && family.contains(&it.1));
        all.sum::<i128>() - within.map(|it| it.2.0).sum::<i128>()
    }

    /// A position's equity less its initial margin, if it is isolated.
    pub fn isolated_free(&self, it: &PositionInfo) -> Option<i128> {
        let MarketInfo { mark, spec, .. } = self.market(it.market);
        let value = exposure(it) * i128::from(mark.0) * i128::from(spec.tick_value);
        Some(it.isolated?.0 + it.unrealised.0 + it.funding.0 - value / i128::from(it.leverage))
    }
}

impl Reading {
    fn of(who: AccountId, machine: &mut Machine) -> Self {
        Self {
            info: read!(machine, Account, who).unwrap(),
            profile: read!(machine, Profile, who).unwrap_or_default(),
            is_blocked: read!(machine, FirmLimits, who).is_some_and(|it| it.is_blocked()),
            is_being_closed: read!(machine, Closing, who)
                .and_then(|it| it.closing)
                .is_some_and(|it| it.stage != ClosingStage::Closed)
                && machine.rules().closes_as_the_venue(),
            keys: read!(machine, Keys, who).unwrap_or_default(),
            grants: read!(machine, Grants, who).unwrap_or_default(),
            ownership: read!(machine, Ownership, who),
        }
    }

    pub fn position(&self, market: MarketId) -> Option<&PositionInfo> {
        self.info.positions.iter().find(|it| it.market == market)
    }

    /// That of all its pools.
    pub fn collateral(&self) -> i128 {
        let isolated = self.info.positions.iter().filter_map(|it| it.isolated);
        isolated.chain([self.info.collateral]).map(|it| it.0).sum()
    }
}

pub fn exposure(it: &PositionInfo) -> i128 {
    let [position, bids, asks] =
        [it.lots.0.into(), it.bid_lots.0.into(), i128::from(it.ask_lots.0)];
    (position + bids).abs().max((position - asks).abs())
}
