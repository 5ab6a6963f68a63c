//! A venue with two markets at 1,000 and a vault, and the steps that the tests share.

use kestrel_examples::Load;
use kestrel_examples::vault::{self, Command, Outcome, Report, Terms};
use kestrel_program_test::*;

pub const RICH: Atoms = Atoms(1_000_000_000_000);
pub const DAY: Millis = Millis(24 * 3_600_000);
pub const FIRST_RELEASE: &[u8] = include_bytes!("first-release.wasm");
pub const TOO_THIN: &str = "the books cannot take this part of the positions";

pub struct World {
    pub venue: Venue,
    pub market: MarketId,
    pub vault: AccountId,
    pub manager: AccountId,
    pub alice: AccountId,
    pub bob: AccountId,
    pub maker: AccountId,
}

impl World {
    /// With the default terms.
    pub fn new() -> Self {
        Self::with(vault::WASM, vault::terms)
    }

    pub fn with(wasm: &[u8], terms: impl FnOnce(AccountId) -> Terms) -> Self {
        let mut venue = Venue::new();
        let [market, _] = [(); 2].map(|()| venue.list_market(Ticks(1_000)));
        let [manager, alice, bob, maker] = [(); 4].map(|()| venue.open_account(RICH));
        let vault = venue.deploy(manager, wasm, &terms(manager));
        Self { venue, market, vault, manager, alice, bob, maker }
    }

    /// Gives both markets the venue's default fees.
    pub fn charge_fees(&mut self) {
        self.set_terms(MarketTerms::default());
    }

    pub fn set_terms(&mut self, terms: MarketTerms) {
        for market in [0, 1].map(MarketId) {
            assert_eq!(self.venue.admin(Admin::SetTerms { market, terms }), Event::Done);
        }
    }

    pub fn try_run(&mut self, sender: AccountId, command: Command) -> Receipt {
        self.venue.run(sender, vault::call(self.vault, command, Load::default()))
    }

    #[track_caller]
    pub fn run(&mut self, sender: AccountId, command: Command) -> Outcome {
        output(&self.try_run(sender, command))
    }

    #[track_caller]
    pub fn refused(&mut self, sender: AccountId, command: Command, message: &str) {
        assert_eq!(self.try_run(sender, command).outcome, Err(aborted(message)));
    }

    #[track_caller]
    pub fn deposit(&mut self, sender: AccountId, amount: i128) -> i128 {
        self.run(sender, Command::Deposit { amount, min_shares: 0 }).shares
    }

    #[track_caller]
    pub fn redeem(&mut self, sender: AccountId, shares: i128) -> Outcome {
        self.run(sender, redeem(shares))
    }

    #[track_caller]
    pub fn serve(&mut self) -> Outcome {
        self.run(self.maker, SERVE)
    }

    #[track_caller]
    pub fn worth(&mut self, account: AccountId) -> i128 {
        self.run(account, Command::Balance { account: account.0 }).amount
    }

    pub fn report(&mut self, account: AccountId) -> Report {
        output(&self.try_run(account, Command::Report { account: account.0 }))
    }

    /// The vault buys from the maker at 1,000, or sells if negative.
    #[track_caller]
    pub fn take(&mut self, market: u16, lots: i64) {
        self.quote(market, -lots, 1_000);
        let traded = self.run(self.manager, trade(market, lots, 1_000, true)).lots;
        assert_eq!(traded, lots.unsigned_abs());
    }

    /// The maker bids, or offers if negative.
    pub fn quote(&mut self, market: u16, lots: i64, price: u32) {
        let side = if lots > 0 { Side::Buy } else { Side::Sell };
        self.venue.place(self.maker, MarketId(market), side, lots.unsigned_abs(), price);
    }

    pub fn clear_quotes(&mut self) {
        self.venue.send(self.maker, Op::CancelAll { market: None });
    }

    pub fn lots(&mut self, account: AccountId, market: u16) -> i64 {
        let positions = self.venue.account(account).positions;
        positions.iter().find(|it| it.market.0 == market).map_or(0, |it| it.lots.0)
    }

    pub fn equity(&mut self) -> i128 {
        (self.venue.account(self.vault).equity + self.venue.cash(self.vault)).0
    }

    pub fn wait(&mut self, time: Millis) {
        self.venue.skip_time(time);
        self.venue.next_boundary();
    }
}

pub const SERVE: Command = Command::Serve { take: None, otherwise_deposit: 0 };

pub fn redeem(shares: i128) -> Command {
    Command::Redeem { shares, min_amount: 0 }
}

/// A manager's order, which sells if `lots` is negative.
pub fn order(market: u16, lots: i64, price: u32, immediate: bool) -> vault::Order {
    let (sell, lots) = (lots < 0, lots.unsigned_abs());
    let client_id = u64::from(market) << 40 | u64::from(price) << 1 | u64::from(sell);
    vault::Order { client_id, market, sell, lots, price, immediate }
}

pub fn trade(market: u16, lots: i64, price: u32, immediate: bool) -> Command {
    Command::Trade(vec![order(market, lots, price, immediate)])
}

pub fn aborted(message: &str) -> Revert {
    Revert::Aborted(message.into())
}
