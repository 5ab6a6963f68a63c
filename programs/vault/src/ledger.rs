//! Deposits and redemptions, and whose turn it is. The supply is the sum of all balances, pledges
//! and queued redemptions.

use crate::queue::{Queue, Request};
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_example_messages::vault::{Outcome, Served};
use kestrel_program::fund::{Exit, Fund, Plan, Redeemed, State, holders};
use kestrel_program::{Atoms, Context, emit, require, storage::Cell};

const LEDGER: Cell<Ledger> = Cell::new(b's');

/// How many queued redemptions a call serves on its way to its own.
const TURNS_MAX: u32 = 8;
/// How long the front request must have waited before others may go ahead of it.
const PASS_AFTER_MS: u64 = 60_000;
/// Unless it is all of a holder's shares, a request is at least one in this many of the vault's.
const REQUESTS_MAX: i128 = 10_000;

/// All that every depositor writes, in one value, because reading and writing it is late gas.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Ledger {
    pub fund: State,
    pub queue: Queue,
}

pub fn appraise(fund: &Fund, shares: i128) -> Outcome {
    require(shares >= 0, "the number of shares is negative");
    Outcome { shares, amount: fund.price(&Ledger::get().fund).value(shares), lots: 0 }
}

pub fn outcome(Redeemed { shares, amount, lots, .. }: Redeemed) -> Outcome {
    Outcome { shares, amount, lots }
}

impl Ledger {
    pub fn get() -> Self {
        LEDGER.get().unwrap_or_default()
    }

    /// Runs something that trades, or issues, redeems or queues shares.
    pub fn change<T>(change: impl FnOnce(&mut Self) -> T) -> T {
        let mut ledger = Self::get();
        let outcome = change(&mut ledger);
        LEDGER.set(&ledger);
        outcome
    }

    pub fn issue(&mut self, fund: &mut Fund, amount: Atoms) -> Outcome {
        Outcome { shares: fund.issue(&mut self.fund, amount), amount, lots: 0 }
    }

    pub fn redeem(
        &mut self,
        context: &Context,
        fund: &mut Fund,
        shares: i128,
        exit: Exit,
    ) -> Outcome {
        fund.debit(&self.fund, shares);
        // A leaver in kind takes nothing from the books that the queue waits for.
        if !matches!(exit, Exit::InKind { .. }) {
            self.serve_round(context, fund);
            require(self.queue.waiting() == 0, "others are waiting: join the queue");
        }
        outcome(fund.redeem(&mut self.fund, context.sender, shares, exit))
    }

    pub fn deposit_and_queue(
        &mut self,
        context: &Context,
        fund: &mut Fund,
        amount: Atoms,
    ) -> Outcome {
        require(fund.lock_up_ms() == 0, "a new deposit is in its lock-up");
        let bought = self.issue(fund, amount);
        self.queue.push((context.sender, bought.shares), context.time);
        bought
    }

    pub fn enqueue(&mut self, context: &Context, fund: &Fund, shares: i128) -> Outcome {
        fund.debit(&self.fund, shares);
        // Otherwise one holder could put any number of turns ahead of the next.
        let is_large = shares >= self.fund.shares() / REQUESTS_MAX;
        require(
            is_large || holders::balance(context.sender) == 0,
            "queue all your shares, or more",
        );
        self.queue.push((context.sender, shares), context.time);
        Outcome { shares, ..Outcome::default() }
    }

    pub fn unqueue(&mut self, context: &Context, skip: u64) -> Outcome {
        let shares = self.queue.leave(context.sender, skip);
        require(shares > 0, "the sender has no shares in that part of the queue");
        holders::credit(context.sender, shares);
        Outcome { shares, ..Outcome::default() }
    }

    /// A turn is made not to revert. This is the way past one that does all the same.
    pub fn pass(&mut self, context: &Context) -> Outcome {
        require(self.queue.waiting() > 0, "no redemption is queued");
        let stuck = self.queue.moved_at() + PASS_AFTER_MS <= context.time;
        require(stuck, "the queue has moved within a minute");
        if let Some(request) = self.queue.pop(context.time) {
            self.queue.push(request, context.time);
        }
        Outcome::default()
    }

    pub fn serve(
        &mut self,
        context: &Context,
        fund: &mut Fund,
        take: Option<&Plan>,
        otherwise_deposit: Atoms,
    ) -> Outcome {
        if self.queue.waiting() == 0 {
            require(otherwise_deposit != 0, "no redemption is queued");
            return self.deposit_and_queue(context, fund, otherwise_deposit);
        }
        let request = self.queue.pop(context.time);
        let taken = take.map_or(0, |take| fund.trade(&mut self.fund, take).0.lots);
        let paid = request.map_or_else(Outcome::default, |it| self.turn(context, fund, it, false));
        Outcome { lots: paid.lots + taken, ..paid }
    }

    /// Gives those who wait a turn each, ahead of the sender. Says whether that reached them all, or
    /// else left the books with nothing for the rest.
    pub fn serve_round(&mut self, context: &Context, fund: &mut Fund) -> bool {
        let (waiting, mut is_dry) = (self.queue.waiting(), false);
        for _ in 0..waiting.min(TURNS_MAX) {
            if let Some(request) = self.queue.pop(context.time) {
                is_dry = self.turn(context, fund, request, true).shares == 0;
            }
        }
        waiting <= TURNS_MAX || is_dry
    }

    fn turn(
        &mut self,
        context: &Context,
        fund: &mut Fund,
        (holder, shares): Request,
        sender_waits: bool,
    ) -> Outcome {
        let exit =
            Exit::Part { shared: sender_waits || self.queue.waiting() > 0, cost_ppm: u32::MAX };
        let paid = fund.redeem(&mut self.fund, holder, shares, exit);
        if paid.shares > 0 {
            emit(&Served { holder });
        }
        if paid.too_small {
            holders::credit(holder, shares);
        } else if paid.shares < shares {
            self.queue.push((holder, shares - paid.shares), context.time);
        }
        outcome(paid)
    }
}
