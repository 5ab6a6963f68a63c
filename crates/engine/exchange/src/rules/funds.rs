//! An account's own moves of collateral, and its choice of leverage and margin mode.

use crate::limits::{check, check_amount};
use crate::state::{Pool, Position, Stake};
use crate::{Engine, Output};
use kestrel_types::*;

impl Engine {
    /// Takes a positive amount from a pool, if that much is withdrawable besides what is to be collected there.
    pub(super) fn draw(&mut self, pool: Pool, amount: Atoms) -> Result<(), Reject> {
        let owed = if let Pool::Cross(account) = pool { self.owed(account) } else { Atoms::ZERO };
        self.check_withdrawable(pool, amount + owed)?;
        self.add_collateral(pool, -amount);
        Ok(())
    }

    pub(super) fn check_withdrawable(&mut self, pool: Pool, amount: Atoms) -> Result<(), Reject> {
        check(self.collateral(pool) >= amount, Reject::MarginShort)?;
        self.check_free(pool, amount)
    }

    /// Takes an account's money out of the venue. It emits its result unless it fails.
    pub fn withdraw(
        &mut self,
        account: AccountId,
        amount: Atoms,
        reason: TransferReason,
        out: &mut Output,
    ) -> Result<(), Reject> {
        check_amount(amount)?;
        self.check_caught_up()?;
        let pool = Pool::Cross(account);
        self.check_withdrawable(pool, amount)?;
        let share = self.share_of_debt(pool, amount)?;
        self.add_collateral(pool, -amount);
        out.done(account);
        out.transfer(account, -amount, reason);
        self.let_leave([account; 2], [amount, share], out);
        Ok(())
    }

    /// Gives back a withdrawal. Like a deposit it bears no older debt, whose share it has already left.
    pub fn void_withdrawal(&mut self, account: AccountId, amount: Atoms, out: &mut Output) {
        self.note_late_money(account, amount);
        self.add_collateral(Pool::Cross(account), amount);
        self.venue.net_deposits += amount;
        out.transfer(account, amount, TransferReason::WithdrawalVoided);
    }

    /// How much of a sum the fees lack, of which the slow lane has earned `gas_fees`.
    pub fn fees_lacking(&self, amount: Atoms, gas_fees: Atoms) -> Atoms {
        (amount - self.fees_held(gas_fees).max(Atoms::ZERO)).max(Atoms::ZERO)
    }

    pub(super) fn fees_held(&self, gas_fees: Atoms) -> Atoms {
        self.collateral(Pool::Cross(AccountId::VENUE)) + self.venue.fees + gas_fees
    }

    /// Takes fees that have been paid out already.
    pub fn take_fees_again(&mut self, amount: Atoms, gas_fees: Atoms) {
        if self.rules.insures_lacking_fees() {
            let lacking = self.fees_lacking(amount, gas_fees);
            self.venue.insurance -= lacking;
            self.venue.fees += lacking;
        }
        self.venue.fees -= amount;
        self.let_fees_leave(amount, self.fees_held(gas_fees));
    }

    pub(super) fn adjust_isolated(
        &mut self,
        account: AccountId,
        market: MarketId,
        amount: Atoms,
        out: &mut Output,
    ) -> Result<(), Reject> {
        self.known_market(market)?;
        let magnitude = Atoms(amount.0.saturating_abs());
        check_amount(magnitude)?;
        let stake = self.find_stake(account, market).filter(|&id| self.position(id).isolated);
        let stake = stake.ok_or(Reject::MarginMode)?;
        let (cross, isolated) = (Pool::Cross(account), Pool::Isolated(stake));
        let (from, to) = if amount > Atoms::ZERO { (cross, isolated) } else { (isolated, cross) };
        self.draw(from, magnitude)?;
        self.add_collateral(to, magnitude);
        self.note_adjustment(stake, amount);
        out.done(account);
        Ok(())
    }

    pub(super) fn set_leverage(
        &mut self,
        account: AccountId,
        market: MarketId,
        leverage: u16,
        mode: MarginMode,
        out: &mut Output,
    ) -> Result<(), Reject> {
        let allowed = 1..=self.known_market(market)?.terms().leverage_max;
        check(allowed.contains(&leverage), Reject::LeverageOutOfRange)?;
        let id = self.stake_id(account, market);
        let (old, isolated) = (self.slot(id).stake, mode == MarginMode::Isolated);
        let idle = old.position.lots == 0
            && self.has_no_orders(id)
            && old.position.collateral >= Atoms::ZERO;
        check(idle || isolated == old.position.isolated, Reject::MarginMode)?;

        let returned = if isolated { Atoms::ZERO } else { old.position.collateral };
        let collateral = old.position.collateral - returned;
        let position = Position { leverage, isolated, collateral, ..old.position };
        let initial = |stake: Stake| stake.initial(self.market_row(market));
        let needed = initial(Stake { position, ..old }) - initial(old);
        if needed > Atoms::ZERO {
            self.check_free(self.pool_of(id), needed + self.owed(account))?;
        }
        self.set_position(id, position);
        self.add_collateral(Pool::Cross(account), returned);
        out.done(account);
        Ok(())
    }
}
