//! The standard requests, which the command line and the HTTP API send to any fund.

use super::{Exit, Fees, Fund, State, holders, net, supply::is_sure};
use crate::math::Round;
use crate::script::{self, Bytes, Cell, Num, Values, require};
use crate::shares::Price;
use crate::{Atoms, Context, abort, risk};
use kestrel_abi::fund::{self as abi, MAGIC, SHARES_PRICED, Standing, kind};
use zerocopy::IntoBytes;

/// A holding moves between reading its value and asking for that. So this much more takes all of it.
const OVERSHOOT_PPM: u32 = 10_000;

/// What any fund can be asked. [`crate::program`] hands these to the function named as `fund`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// How the fund and the sender's own holding stand.
    Standing,
    /// Swaps the sender's margin for shares.
    Deposit(Atoms),
    /// Redeems shares of this value, or all of the sender's balance.
    Withdraw(Option<Atoms>),
    /// See [`Fund::collect_fees`].
    CollectFees,
    /// See [`Fund::lower_fees`].
    LowerFees(Fees),
}

crate::values! {
    /// The output of every request but `Standing`.
    pub struct Moved {
        /// The shares issued, redeemed or minted.
        pub shares: Num,
        /// The money paid for them, or what those of a fee are worth.
        pub amount: Num,
    }
}

impl From<Moved> for Bytes {
    fn from(Moved { shares, amount }: Moved) -> Self {
        [u64::from_le_bytes(MAGIC).into(), shares.into(), amount.into()].into()
    }
}

impl AsMut<Self> for State {
    fn as_mut(&mut self) -> &mut Self {
        self
    }
}

/// Returns unless the input is a standard request.
#[doc(hidden)]
pub fn intercept(context: &Context, input: &[u8], handler: fn(&Context, Request) -> !) {
    crate::loans::note_fund();
    let Some(abi::Request { kind, amount, management_ppm, performance_ppm, .. }) =
        abi::Request::read(input)
    else {
        return;
    };
    let request = match kind {
        kind::STANDING => Request::Standing,
        kind::DEPOSIT => Request::Deposit(amount),
        kind::WITHDRAW => Request::Withdraw(Some(amount)),
        kind::WITHDRAW_ALL => Request::Withdraw(None),
        kind::COLLECT_FEES => Request::CollectFees,
        kind::LOWER_FEES => Request::LowerFees(Fees { management_ppm, performance_ppm }),
        _ => abort("this fund does not know that request"),
    };
    handler(context, request)
}

impl Fund<'_> {
    /// Ends the call with the usual answer to a request. `stored` is where the program keeps the [`State`].
    /// A program with rules of its own for who may come or go checks them first.
    pub fn answer<T: Values + AsMut<State>>(&self, request: Request, stored: &Cell<T>) -> ! {
        if request == Request::Standing {
            self.tell_standing(stored.get().as_mut())
        }
        script::finish(|| stored.update(|it| self.carry_out(it.as_mut(), request)))
    }

    fn carry_out(&self, state: &mut State, request: Request) -> Moved {
        let sender = self.context.sender;
        let minted = match request {
            Request::Deposit(amount) => {
                let shares = self.issue(state, amount);
                holders::credit(sender, shares);
                return Moved { shares, amount: amount.into() };
            }
            Request::Withdraw(amount) => {
                let shares = self.shares_to_withdraw(state, amount);
                self.debit(state, shares);
                let exit = Exit::Whole { min_amount: 0 };
                let amount = self.redeem(state, (sender.into(), shares), exit, None).amount;
                return Moved { shares, amount };
            }
            Request::CollectFees => self.collect_fees(state),
            Request::LowerFees(fees) => self.lower_fees(state, fees),
            Request::Standing => unreachable!(),
        };
        Moved { shares: minted, amount: self.price(state).value(minted) }
    }

    /// The sender's shares that a [`Request::Withdraw`] is for. The manager's fees are minted first.
    pub fn shares_to_withdraw(&self, state: &mut State, amount: Option<Atoms>) -> Num {
        if self.context.sender == self.manager {
            self.collect_fees(state);
        }
        let held = holders::balance(self.context.sender);
        require(held.above(0), "not enough shares");
        let Some(amount) = amount else { return held };
        require((amount > 0).into(), "a withdrawal must be positive");
        let shares = self.price(state).shares_worth(amount, Round::Up);
        require(shares.at_most(held + held.ppm(OVERSHOOT_PPM, Round::Down)), "not enough shares");
        // Less than an atom is not worth leaving behind.
        self.price(state).value(held).at_most(amount).select(held, shares)
    }

    /// Ends the call with the answer to [`Request::Standing`]. It is plain code.
    fn tell_standing(&self, state: &State) -> ! {
        let (sender, now) = (self.context.sender, risk::measure_anyway());
        let assets = net(now.assets());
        let (levy, all_shares) = self.after_fees(state, assets);
        // Money without shares goes to the manager, at the first price.
        let price = Price::new(all_shares.above(0).select(assets, 0), all_shares);
        let due = if sender == self.manager { all_shares - state.shares } else { Num::ZERO };
        let free = holders::balance(sender) + due;
        let shares = free + holders::aside(sender);
        let is_locked = self.is_locked(state, Num::ZERO, || price);
        let standing = Standing {
            magic: MAGIC,
            lock_up_ms: self.limits.lock_up_ms,
            assets: assets.get(),
            price: price.value(SHARES_PRICED).get(),
            high_water_mark: if self.charges_fees {
                levy.peak().value(SHARES_PRICED).get()
            } else {
                0
            },
            shares: shares.get(),
            value: price.value(shares).get(),
            free_value: price.value(free).get(),
            locked_until: self.locked_until_unix(sender),
            manager: self.manager,
            management_ppm: levy.management_ppm.get() as u32,
            performance_ppm: levy.performance_ppm.get() as u32,
            is_sure: is_sure(now).get().into(),
            is_locked: is_locked.get().into(),
            is_upgrading: self.ownership().is_upgrading,
        };
        script::leave(Bytes::known(standing.as_bytes()))
    }
}
