//! Lets rules that run on the whole engine call a shard's methods. The first argument says which shard.

use super::stakes::StakeSlot;
use super::*;
use crate::rules::Doubts;
use kestrel_book::{Chain, Resting, Slot};
use smallvec::SmallVec;

/// Each method is described where the shard defines it.
macro_rules! forward {
    (
        self: $receiver:ty => $shard:ident;
        $(fn $name:ident($key:ident: $first:ty $(, $argument:ident: $type:ty)*) $(-> $result:ty)?;)*
    ) => {$(
        #[inline(always)]
        pub(crate) fn $name(self: $receiver, $key: $first $(, $argument: $type)*) $(-> $result)? {
            self.$shard($key).$name($key $(, $argument)*)
        }
    )*};
}

impl Engine {
    #[inline(always)]
    fn accounts_with(&self, key: impl InShard) -> &AccountShard {
        &self.shards[key]
    }

    #[inline(always)]
    pub(crate) fn key_of(&self, id: StakeId) -> StakeKey {
        self.shards[id].stakes.key(id)
    }

    #[inline(always)]
    pub(crate) fn reach_of(&self, id: StakeId) -> Reach {
        self.shards[id].stakes.reach(id)
    }

    #[inline(always)]
    pub(crate) fn is_isolated(&self, id: StakeId) -> bool {
        self.shards[id].stakes.is_isolated(id)
    }

    #[inline(always)]
    pub(crate) fn orders_of(&self, id: StakeId) -> &Chain {
        self.shards[id].stakes.orders(id)
    }

    forward! {
        self: &Self => accounts_with;
        fn has_no_orders(stake: StakeId) -> bool;
        fn is_protected(account: AccountId) -> bool;
        fn ops_to_walk(account: AccountId) -> u32;
        fn account_row(account: AccountId) -> &AccountRow;
        fn slot(id: StakeId) -> StakeSlot;
        fn position(id: StakeId) -> &Position;
        fn find_stake(account: AccountId, market: MarketId) -> Option<StakeId>;
        fn stake_ids(account: AccountId) -> impl Iterator<Item = StakeId> + Clone;
        fn isolated_pools(account: AccountId) -> impl Iterator<Item = Pool>;
        fn pool_of(id: StakeId) -> Pool;
        fn owner(pool: Pool) -> AccountId;
        fn stakes_in(pool: Pool) -> SmallVec<[StakeId; 8]>;
        fn positions_in(pool: Pool) -> SmallVec<[StakeId; 8]>;
        fn collateral(pool: Pool) -> Atoms;
        fn first_order_after(stake: StakeId, after: OrderId) -> Option<Slot>;
        fn doom_of(order: &Resting) -> Option<RemoveReason>;
        fn doomed_lots(key: StakeKey) -> [i64; 2];
        fn pools_of(account: AccountId) -> impl Iterator<Item = Pool>;
        fn funded_with(stake: StakeId, amount: Atoms) -> Funded;
        fn is_metered(account: AccountId) -> bool;
        fn meter(account: AccountId) -> Option<Meter>;
        fn find_named(account: AccountId, client_id: ClientOrderId) -> Option<Slot>;
        fn find_order(account: AccountId, order: &OrderRef) -> Option<Slot>;
        fn reducing(stake: StakeId, side: Side) -> impl Iterator<Item = Slot>;
        fn first_reducing(stake: StakeId, side: Side) -> Option<Slot>;
    }

    forward! {
        self: &Self => shard;
        fn doubt(pool: Pool) -> Doubt;
        fn margin_of(stake: StakeId, lots: Lots) -> Atoms;
        fn has_ops_left(id: AccountId) -> bool;
        fn ops_of(account: AccountId) -> u32;
        fn standing(pool: Pool) -> Standing;
        fn doubt_besides(pool: Pool, left_out: Option<StakeId>) -> Doubt;
        fn doubt_of_position(id: StakeId, market: &Market) -> Doubt;
        fn doubt_seen(pool: Pool) -> Doubt;
        fn loss_seen(pool: Pool) -> Atoms;
        fn doubt_seen_of(id: StakeId, market: &Market) -> Doubt;
        fn judge(pool: Pool) -> Judged;
        fn holding(stake: StakeId) -> Holding;
        fn case_of(pool: Pool) -> Case;
        fn is_priced(pool: Pool) -> bool;
        fn can_price(stake: StakeId) -> bool;
    }

    forward! {
        self: &mut Self => shard_mut;
        fn can_back(stake: StakeId, cost: Atoms, most: Atoms, doubts: Doubts) -> bool;
        fn borrow_for(order: &Resting);
        fn back_fill(stake: StakeId, own: Atoms) -> Atoms;
        fn note_adjustment(stake: StakeId, amount: Atoms);
        fn forget_absorbed(stake: StakeId);
        fn return_isolated(stake: StakeId);
        fn count_ops(id: AccountId, count: u32) -> Result<(), Reject>;
        fn note_ops(id: AccountId, count: u32);
        fn stake_id(account: AccountId, market: MarketId) -> StakeId;
        fn set_account(account: AccountId, new: AccountRow);
        fn add_collateral(pool: Pool, amount: Atoms);
        fn set_exit_doom(key: StakeKey, new: Option<ExitDoom>);
        fn doom_exits(stake: StakeId, side: Side, through: OrderId);
        fn set_doom(key: StakeKey, new: Option<Doom>);
        fn discount_doomed(key: StakeKey, before: [i64; 2]);
        fn acquit_if_healthy(account: AccountId) -> bool;
        fn count_funding(stake: StakeId, amount: Atoms);
        fn plainly_has_free(pool: Pool, amount: Atoms) -> bool;
        fn has_free(pool: Pool, amount: Atoms) -> bool;
        fn free_at_worst(account: AccountId) -> Atoms;
        fn add_open(id: StakeId, side: Side, lots: i64);
        fn set_meter(account: AccountId, new: Meter);
        fn note_protections(account: AccountId);
        fn solvency(pool: Pool) -> Standing;
        fn loss_in_doubt(pool: Pool) -> Atoms;
        fn surely_has_free(pool: Pool, amount: Atoms) -> bool;
        fn check_free(pool: Pool, amount: Atoms) -> Result<(), Reject>;
    }
}
