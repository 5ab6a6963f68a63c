//! Deposits and redemptions, and whose turn it is. The supply is the sum of all balances, pledges
//! and queued redemptions.

use crate::queue::{PLACES_SEEN_MAX, Queue, Request};
use kestrel_program::fund::{Exit, Fund, Plan, Redeemed, State, Trade, holders};
use kestrel_program::script::{self, Bytes, Cell, Num, Values, either, rarely, require, when};
use kestrel_program::{Atoms, Context, math::Round, values};

pub const LEDGER: Cell<Ledger> = Cell::new(b's');

/// How many queued redemptions a call serves on its way to its own.
const TURNS_MAX: i128 = 8;
/// How long the front request must have waited before others may go ahead of it.
const PASS_AFTER_MS: u64 = 60_000;
/// Unless it is all of a holder's shares, a request is at least one in this many of the vault's.
const REQUESTS_MAX: i128 = 10_000;

values! {
    /// All that every depositor writes, in one value, because reading and writing it is late gas.
    pub struct Ledger {
        pub fund: State,
        pub queue: Queue,
    }

    /// A call's output, which is encoded as the messages' `Outcome`.
    pub struct Outcome {
        pub shares: Num,
        pub amount: Num,
        pub lots: Num,
    }
}

impl Outcome {
    pub fn of_shares(shares: impl Into<Num>) -> Self {
        Self { shares: shares.into(), ..Self::ZERO }
    }
}

impl From<Redeemed> for Outcome {
    fn from(Redeemed { shares, amount, lots, .. }: Redeemed) -> Self {
        Self { shares, amount, lots }
    }
}

impl From<Outcome> for Bytes {
    fn from(Outcome { shares, amount, lots }: Outcome) -> Self {
        [shares.into(), amount.into(), lots.u64()].into()
    }
}

pub fn appraise(fund: &Fund, shares: Num) -> Outcome {
    require(shares.at_least(0), "the number of shares is negative");
    Outcome { amount: fund.price(&LEDGER.get().fund).value(shares), ..Outcome::of_shares(shares) }
}

impl AsMut<State> for Ledger {
    fn as_mut(&mut self) -> &mut State {
        &mut self.fund
    }
}

impl Ledger {
    pub fn issue(&mut self, fund: &Fund, amount: Atoms) -> Outcome {
        Outcome { amount: amount.into(), ..Outcome::of_shares(fund.issue(&mut self.fund, amount)) }
    }

    pub fn redeem(&mut self, context: &Context, fund: &Fund, shares: Num, exit: Exit) -> Outcome {
        fund.debit(&self.fund, shares);
        // A leaver in kind takes nothing from the books that the queue waits for.
        if !matches!(exit, Exit::InKind { .. }) && rarely(self.queue.waiting.above(0)) {
            require(self.serve_round(context, fund).into(), "others are waiting: join the queue");
        }
        fund.redeem(&mut self.fund, (context.sender.into(), shares), exit, None).into()
    }

    pub fn deposit_and_queue(&mut self, context: &Context, fund: &Fund, amount: Atoms) -> Outcome {
        require((fund.lock_up_ms() == 0).into(), "a new deposit is in its lock-up");
        let bought = self.issue(fund, amount);
        self.queue.push(Request::uncounted(context.sender, bought.shares), context.time);
        bought
    }

    pub fn enqueue(&mut self, context: &Context, fund: &Fund, shares: i128) -> Outcome {
        fund.debit(&self.fund, shares);
        fund.set_aside(context.sender, shares);
        // Otherwise one holder could put any number of turns ahead of the next.
        let is_large = self.fund.shares().mul_div(1, REQUESTS_MAX, Round::Down).at_most(shares);
        when(!is_large, || {
            let is_all = holders::balance(context.sender).equals(0);
            require(is_all, "queue all your shares, or more");
            self.queue.admit_small(context.sender);
        });
        self.queue
            .push(Request { owner: context.sender.into(), shares: shares.into() }, context.time);
        Outcome::of_shares(shares)
    }

    pub fn unqueue(&mut self, context: &Context, fund: &Fund, skip: u64) -> Outcome {
        kestrel_program::require_owner();
        let (shares, counted) = self.queue.leave(context.sender, skip);
        require((shares > 0).into(), "the sender has no shares in that part of the queue");
        holders::credit(context.sender, shares);
        fund.set_aside(context.sender, -counted);
        Outcome::of_shares(shares)
    }

    /// A turn is made not to revert. This is the way past one that does all the same.
    pub fn pass(&mut self, context: &Context) -> Outcome {
        require(self.queue.waiting.above(0), "no redemption is queued");
        let stuck = (self.queue.moved_at + PASS_AFTER_MS).at_most(context.time);
        require(stuck, "the queue has moved within a minute");
        if let Some(request) = self.queue.pop(context.time, PLACES_SEEN_MAX) {
            self.queue.push(request, context.time);
        }
        Outcome::ZERO
    }

    pub fn serve(
        &mut self,
        context: &Context,
        fund: &Fund,
        take: Option<&Plan>,
        otherwise_deposit: Atoms,
    ) -> Outcome {
        let redeem = || {
            let mut ledger = *self;
            let request = ledger.queue.pop(context.time, PLACES_SEEN_MAX);
            let trade = take.map(|take| fund.trade(&mut ledger.fund, take));
            let paid =
                request.map_or(Outcome::ZERO, |it| ledger.turn(context, fund, it, trade, false));
            (
                ledger,
                Outcome {
                    lots: trade.map_or(paid.lots, |it| paid.lots + it.traded.lots()),
                    ..paid
                },
            )
        };
        let deposit = || {
            let mut ledger = *self;
            require((otherwise_deposit != 0).into(), "no redemption is queued");
            let deposits = otherwise_deposit != 0;
            let bought =
                deposits.then(|| ledger.deposit_and_queue(context, fund, otherwise_deposit));
            (ledger, bought.unwrap_or(Outcome::ZERO))
        };
        let outcome;
        (*self, outcome) = either(self.queue.waiting.above(0), redeem, deposit);
        outcome
    }

    /// Gives the first who wait a turn each, ahead of the sender. Says whether none had to go to the back.
    pub fn serve_round(&mut self, context: &Context, fund: &Fund) -> bool {
        let mut is_liquid = true;
        for _ in 0..self.queue.waiting.get().min(TURNS_MAX) {
            if let Some(request) = self.queue.pop(context.time, PLACES_SEEN_MAX / TURNS_MAX as u64)
            {
                let others = self.queue.waiting.get();
                self.turn(context, fund, request, None, true);
                is_liquid &= self.queue.waiting.get() == others;
            }
        }
        is_liquid
    }

    fn turn(
        &mut self,
        context: &Context,
        fund: &Fund,
        request: Request,
        trade: Option<Trade>,
        sender_waits: bool,
    ) -> Outcome {
        let (holder, shares) = (request.holder(), request.shares);
        let exit =
            Exit::Part { shared: self.queue.waiting.above(0) | sender_waits, cost_ppm: u32::MAX };
        let paid = fund.redeem(&mut self.fund, (holder.u32(), shares), exit, trade);
        // The event is the messages' `Served`.
        when(paid.shares.above(0), || script::emit(paid.amount));
        when(paid.too_small, || holders::credit(holder.u32(), shares));
        when(request.is_counted(), || {
            fund.set_aside(holder.u32(), Num::ZERO - paid.too_small.select(shares, paid.shares));
        });
        let go_to_the_back = || {
            let mut queue = self.queue;
            queue.push(Request { shares: shares - paid.shares, ..request }, context.time);
            queue
        };
        self.queue =
            either(paid.shares.below(shares) & !paid.too_small, go_to_the_back, || self.queue);
        paid.into()
    }
}
