//! What accounts let programs do between their own calls. See `docs/programs/reference.md`.

use crate::{check, host::Host, snapshot::Snapshot};
use kestrel_exchange::Exchange;
use kestrel_types::{table::Row, *};
use kestrel_vm::{Direct, OpResult, Reply, limits::AMOUNT_MAX};
use serde::{Deserialize, Serialize};

const GRANTS_MAX: usize = 64;
const MARKETS_MAX: usize = 16;
const BAND_MAX: Ppm = Ppm(250_000);
const LIFE_MAX: Millis = Millis(366 * DAY_MS);

/// An account, and the program that it trusts.
pub(crate) type GrantKey = (AccountId, AccountId);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GrantRow {
    /// How often the program had been upgraded when it was given.
    upgrades: u32,
    left: LastingGrant,
}

impl Row for GrantRow {
    const TABLE: u8 = 0x95;
    type Key = GrantKey;
}

fn check_terms(grant: &LastingGrant, exchange: &Exchange) -> Result<(), Reject> {
    let (LastingGrant { until, spend, band, markets }, now) = (grant, exchange.time());
    check((0..=AMOUNT_MAX).contains(&spend.0), Reject::AmountOutOfRange)?;
    check(now < *until && *until <= now + LIFE_MAX, Reject::TimeOutOfRange)?;
    let is_list = markets.len() <= MARKETS_MAX && markets.is_sorted_by(|a, b| a.market < b.market);
    check(is_list && (Ppm(0)..=BAND_MAX).contains(band), Reject::SettingOutOfRange)?;
    check(
        markets.iter().all(|it| usize::from(it.market.0) < exchange.market_count()),
        Reject::UnknownMarket,
    )
}

impl Snapshot {
    fn is_live(&self, program: AccountId, row: &GrantRow, now: Millis) -> bool {
        now <= row.left.until && row.upgrades == self.owners.read().upgrades_of(program)
    }

    /// An account's grants by program, each with what is left of it if it is live.
    pub fn grants_of(
        &self,
        account: AccountId,
        now: Millis,
    ) -> Vec<(AccountId, Option<LastingGrant>)> {
        let all = self.grants.read();
        let own = all.range((account, AccountId(0))..=(account, AccountId(u32::MAX)));
        own.map(|(&(_, to), row)| (to, self.is_live(to, row, now).then(|| row.left.clone())))
            .collect()
    }

    /// Gives a grant, and drops the account's dead ones.
    pub fn give_grant(
        &self,
        key @ (account, program): GrantKey,
        grant: &LastingGrant,
        exchange: &Exchange,
    ) -> Result<(), Reject> {
        check_terms(grant, exchange)?;
        let others =
            self.grants_of(account, exchange.time()).into_iter().filter(|it| it.0 != program);
        let (live, dead): (Vec<_>, Vec<_>) = others.partition(|it| it.1.is_some());
        check(live.len() < GRANTS_MAX, Reject::TableFull)?;
        let upgrades = self.owners.read().upgrades_of(program);
        let mut all = self.grants.write();
        dead.into_iter().for_each(|(to, _)| drop(all.set((account, to), None)));
        all.set(key, Some(GrantRow { upgrades, left: grant.clone() }));
        Ok(())
    }

    pub fn step_grants_back(&self, step: StepBack) {
        let mut all = self.grants.write();
        for (key, mut row) in (**all).clone() {
            row.left.until = step.deadline(row.left.until);
            all.set(key, Some(row));
        }
    }

    /// Says whether it was live. No rate limit holds this back, so it looks at no other grant.
    pub fn revoke_grant(&self, key: GrantKey, now: Millis) -> bool {
        let old = self.grants.write().set(key, None);
        old.is_some_and(|row| self.is_live(key.1, &row, now))
    }
}

impl Host<'_> {
    fn live_grant(&self, key: GrantKey) -> Result<GrantRow, Reject> {
        // Its `migrate` is new code already.
        check(!self.block.errands.new_code.contains_key(&key.1), Reject::NotPermitted)?;
        let row = self.block.errands.grants.get(&key).cloned();
        let row = row.or_else(|| self.snapshot.grants.read().get(&key).cloned());
        row.filter(|row| self.snapshot.is_live(key.1, row, self.exchange.time()))
            .ok_or(Reject::NotPermitted)
    }

    pub fn take_granted(
        &mut self,
        key @ (from, program): GrantKey,
        amount: Atoms,
    ) -> Result<(), Reject> {
        let mut row = self.live_grant(key)?;
        check(amount <= row.left.spend, Reject::NotPermitted)?;
        self.take(program, from, amount)?;
        row.left.spend -= amount;
        self.block.errands.set_grant(key, row);
        Ok(())
    }

    pub fn orders_granted(&mut self, key: GrantKey, batch: (&[Op], bool), work_left: u64) -> Reply {
        let has_ceiling = self.exchange.controls().has_ceiling_on_operations(key.0);
        let mut row = match self.live_grant(key) {
            Ok(_) if has_ceiling => return Reply::Acted(Err(Reject::AccountRestricted)),
            Ok(row) => row,
            Err(reason) => return Reply::Acted(Err(reason)),
        };
        let before = self.block.output.mark();
        let traded = self.one_by_one(batch, work_left, |host, op, traded| {
            let (order, left) = match host.within_grant(op, &mut row.left) {
                Ok(allowed) => allowed,
                Err(reason) => {
                    return Ok(crate::actions::note_result(op, OpResult::Rejected(reason), traded));
                }
            };
            let first = traded.fills.len();
            let result = host.run_op(key.0, &Op::place(order), work_left, traded)?;
            let own = traded.fills[first..].iter().filter(|fill| fill.kind == FillKind::Taker);
            own.for_each(|fill| left.0 = left.0.saturating_sub(fill.lots.0));
            Ok(result)
        });
        let sender = self.block.agenda.calls[self.block.calls.len()].sender;
        if key.0 != sender && self.snapshot.rules.hides_granted_fills() {
            self.block.output.hide_fills(before);
        }
        self.block.errands.set_grant(key, row);
        Reply::Traded(traded)
    }

    /// The order as a grant allows it, and the lots that it draws on.
    fn within_grant<'a>(
        &self,
        op: &Op,
        grant: &'a mut LastingGrant,
    ) -> Result<(Order, &'a mut Lots), Reject> {
        let Op::Place { order, .. } = *op else { return Err(Reject::NotPermitted) };
        let left = grant
            .markets
            .iter_mut()
            .find(|it| it.market == order.market)
            .map(|it| it.on(order.side));
        let left = left
            .filter(|left| order.tif.is_immediate() && order.lots <= **left)
            .ok_or(Reject::NotPermitted)?;
        let mark = self.exchange.live_mark(order.market).ok_or(Reject::StalePrice)?.0;
        let width = (u64::from(mark) * grant.band.0 as u64 / 1_000_000) as u32;
        let price = match order.side {
            Side::Buy => order.price.min(Ticks(mark.saturating_add(width))),
            Side::Sell => order.price.max(Ticks(mark - width)),
        };
        Ok((Order { price, ..order }, left))
    }
}
