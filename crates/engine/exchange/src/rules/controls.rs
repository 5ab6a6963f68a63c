//! The operator's control of an account, and transfers between accounts. See `docs/traders/rules.md`.

use super::entry::Incoming;
use crate::export::Versioned;
use crate::limits::{ORDER_LOTS_MAX, check, check_amount};
use crate::state::{ALL_MARKETS, Controls, Pool};
use crate::{Engine, Output};
use kestrel_types::*;

impl Engine {
    /// Each account's status, ceilings and master.
    pub fn controls(&self) -> &Controls {
        &self.controls
    }

    /// Sets the status of a customer's account, and ends the orders that it forbids.
    pub fn set_status(&mut self, account: AccountId, status: AccountStatus, out: &mut Output) {
        self.controls.change(account, |it| it.status = status);
        match status {
            AccountStatus::Active | AccountStatus::NoWithdrawals => {}
            AccountStatus::ReduceOnly => {
                for member in self.controls.with_sub_accounts(account) {
                    for stake in self.shards[member].stakes_with_orders(member) {
                        self.doom_quotes(stake, RemoveReason::Operator);
                    }
                }
                self.return_vacated();
            }
            AccountStatus::Frozen => self.cancel_orders(account, None, out),
        }
    }

    /// Removes the orders of an account and its sub-accounts, in one market or in all.
    pub fn cancel_orders(
        &mut self,
        account: AccountId,
        market: Option<MarketId>,
        out: &mut Output,
    ) {
        for member in self.controls.with_sub_accounts(account) {
            match market.map(|market| self.find_stake(member, market)) {
                None => self.sweep_account(member, RemoveReason::Operator, out),
                Some(Some(stake)) => self.sweep_stake(stake, RemoveReason::Operator, out),
                Some(None) => {}
            }
        }
        self.return_vacated();
    }

    /// Trades an immediate order that reduces a position, for the closing of its account, and names it. It is the
    /// venue's order, so nothing that the customer sets or uses up applies to it.
    pub fn close_for_operator(
        &mut self,
        account: AccountId,
        mut order: Order,
        names: OrderNames,
        out: &mut Output,
    ) -> Result<(), Reject> {
        let market = self.known_market(order.market)?;
        market.check_open()?;
        market.check_price(order.price)?;
        // Its price comes from the mark.
        check(self.is_trusted(order.market), Reject::StalePrice)?;
        order.lots = order.lots.min(ORDER_LOTS_MAX);
        // The customer can foresee a name, and a bracket that had it would bound the order.
        let brackets = Vec::from_iter(self.shards[account].brackets_of((account, order.market)));
        loop {
            order.client_id = names.of(OrderId(self.venue.last_order.0 + 1));
            self.file_for_place(account, &order);
            let mut tied = brackets.iter().flat_map(|it| it.orders.ids());
            if !tied.any(|it| it == order.client_id)
                && self.find_named(account, order.client_id).is_none()
            {
                break;
            }
            self.venue.last_order.0 += 1;
        }
        let stake = self.stake_id(account, order.market);
        let incoming = Incoming::new(account, stake, &order, &Incoming::NO_EXTRAS);
        let placed = |order_id| Event::Placed { order, order_id, extras: None };
        self.accept_and_match(&incoming, placed, out)
    }

    /// Has a customer's accounts refuse programs' payments, or take them again.
    pub fn refuse_payments(&mut self, customer: AccountId, refuses: bool) {
        if refuses != self.unpayable.has_any_of(customer) {
            self.unpayable.set((customer, ALL_MARKETS), Versioned::stored(refuses));
        }
    }

    /// Moves the collateral of an account's isolated stakes that have no position or order to its cross pool.
    pub fn return_idle_collateral(&mut self, account: AccountId) {
        for pool in Vec::from_iter(self.isolated_pools(account)) {
            if let Pool::Isolated(stake) = pool {
                self.vacate(stake);
            }
        }
        self.return_vacated();
    }

    /// Sets the most that the limits of an account and its sub-accounts can be.
    pub fn set_ceilings(&mut self, account: AccountId, ceilings: SomeAccountLimits) {
        self.controls.change(account, |it| it.ceilings = ceilings);
        self.block.swept.clear();
    }

    /// Opens the next account, as a sub-account of one that is none itself.
    pub fn open_sub_account(&mut self, master: AccountId) -> Result<AccountId, Reject> {
        let account = self.open_account()?;
        self.controls.change(account, |it| it.master = Some(master));
        self.note_fee_tier(account);
        Ok(account)
    }

    /// Takes the amount of a transfer, which the caller must [pay in](Self::receive_transfer) before the block closes.
    pub fn send_transfer(&mut self, from: AccountId, amount: Atoms) -> Result<(), Reject> {
        check_amount(amount)?;
        self.check_caught_up()?;
        self.draw(Pool::Cross(from), amount)?;
        self.note_away(from, amount);
        Ok(())
    }

    /// Adds the amount of a transfer to an account.
    pub fn receive_transfer(&mut self, to: AccountId, amount: Atoms) {
        self.add_collateral(Pool::Cross(to), amount);
        self.note_away(to, -amount);
    }
}
