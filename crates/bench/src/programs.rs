//! The example programs of a run: how they are deployed and funded, and how each kind is called.

use crate::roster::Roster;
use crate::scenario::CallKind;
use crate::workload::{DrawnCall, START_PRICE, Workload, lot_value};
use kestrel_examples::{Load, compute, copy_of, lender, liquidator, vault};
use kestrel_types::{AccountId, Admin, Atoms, Call, REQUEST_OPS_MAX};
use serde::{Deserialize, Serialize};

/// What each lender starts with: a billion lots' value.
const FUNDS: Atoms = Atoms(10_i128.pow(18));
/// What each vault starts with, unless the scenario says: so much that all of a run's redemptions
/// come to no lot of any position.
const VAULT_FUNDS: Atoms = Atoms(10_i128.pow(22));

const VAULT: usize = 0;
const LENDER: usize = 1;
const LIQUIDATOR: usize = 2;
const COMPUTE: usize = 3;
const KINDS: usize = 4;

/// What a load thread needs in order to turn drawn calls into real ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Programs {
    spins_per_us: f64,
    /// The first instance of each kind, then the second of each, and so on.
    accounts: Vec<AccountId>,
}

impl Programs {
    /// Measures this machine's interpreter. No program is deployed yet.
    pub fn calibrate() -> Self {
        Self { spins_per_us: kestrel_examples::spins_per_microsecond(), accounts: Vec::new() }
    }

    pub fn call(&self, drawn: &DrawnCall, roster: &Roster) -> Call {
        let load =
            Load { spin: (drawn.compute_us * self.spins_per_us) as u32, abort: drawn.aborts };
        let program = |kind| self.accounts[drawn.instance * KINDS + kind];
        let (market, lots, amount) =
            (drawn.market.0, drawn.take_lots.into(), lot_value(drawn.price).0);
        let command = match drawn.kind {
            CallKind::Compute => return compute::call(program(COMPUTE), load),
            CallKind::Lend => {
                return lender::call(
                    program(LENDER),
                    lender::Command::BorrowOrRepay { amount },
                    load,
                );
            }
            CallKind::Liquidate => {
                let command =
                    liquidator::Command::Liquidate { holder: roster.holder(drawn.holder).0 };
                return liquidator::call(program(LIQUIDATOR), command, load);
            }
            CallKind::Deposit => vault::Command::DepositAndQueue { amount },
            CallKind::Redeem => {
                let sell = (drawn.seed as f64) < drawn.sell_share * u64::MAX as f64;
                vault::Command::Serve {
                    take: Some(vault::Take { market, sell, lots }),
                    otherwise_deposit: amount,
                }
            }
            CallKind::Rebalance => vault::Command::Rebalance(vault::Rebalance {
                market,
                orders: drawn.orders as u16,
                depth_ticks: drawn.depth_ticks,
                take_lots: lots,
                sell_ppm: (drawn.sell_share * 1e6) as u32,
                reserve_lots: 1,
                seed: drawn.seed,
            }),
        };
        vault::call(program(VAULT), command, load)
    }

    pub fn vaults(&self) -> impl Iterator<Item = AccountId> {
        self.of_kind(VAULT)
    }

    fn of_kind(&self, kind: usize) -> impl Iterator<Item = AccountId> {
        self.accounts.iter().copied().skip(kind).step_by(KINDS)
    }
}

/// Sets the programs up in rounds. Each round is one request, so its receipts come in its order.
#[derive(Debug)]
pub struct Deployment {
    pub programs: Programs,
    wanted: usize,
    deployer: AccountId,
    lenders_supplied: usize,
    vault_value: Option<Atoms>,
    vault_code: &'static [u8],
}

impl Deployment {
    pub fn new(programs: Programs, workload: &Workload, deployer: AccountId) -> Self {
        let (wanted, vault_value) =
            (workload.scenario.programs as usize * KINDS, workload.vault_value());
        // A cluster that is to be upgraded starts under rules that today's vault cannot run on.
        let vault_code = if workload.scenario.upgrades() { vault::WASM_0_2 } else { vault::WASM };
        Self { programs, wanted, deployer, lenders_supplied: 0, vault_value, vault_code }
    }

    /// Takes the programs that the last round's receipts named, and gives the next round's calls.
    pub fn next_round(&mut self, named: Vec<AccountId>) -> Vec<Call> {
        let accounts = &mut self.programs.accounts;
        accounts.extend(named.into_iter().take(self.wanted - accounts.len()));
        if accounts.len() < self.wanted {
            let count = if accounts.is_empty() { KINDS } else { REQUEST_OPS_MAX };
            let places = (accounts.len()..self.wanted).take(count);
            return places.map(|place| self.deploy(place % KINDS)).collect();
        }
        let supply =
            |pool| lender::call(pool, lender::Command::Supply { amount: FUNDS.0 }, Load::default());
        let pools = self.programs.of_kind(LENDER).skip(self.lenders_supplied).take(REQUEST_OPS_MAX);
        let calls: Vec<_> = pools.map(supply).collect();
        self.lenders_supplied += calls.len();
        calls
    }

    /// The deposits that fund the vaults.
    pub fn margins(&self) -> impl Iterator<Item = Admin> {
        let amount = self.vault_value.unwrap_or(VAULT_FUNDS);
        self.programs.vaults().map(move |account| Admin::Deposit { account, amount })
    }

    fn deploy(&self, kind: usize) -> Call {
        let call = match kind {
            VAULT => {
                let mut terms =
                    vault::Terms { anyone_may_trade: true, ..vault::loose_terms(self.deployer) };
                if self.vault_value.is_some() {
                    terms.limits.leverage_ppm = vault::Limits::default().leverage_ppm;
                }
                vault::deploy_code(self.vault_code, &terms)
            }
            LENDER => {
                lender::deploy(&lender::open_terms(Atoms(lot_value(START_PRICE).0 * 1_000_000)))
            }
            LIQUIDATOR => liquidator::deploy(),
            _ => compute::deploy(),
        };
        match self.programs.accounts.get(kind) {
            Some(&first) => copy_of(first, call),
            None => call,
        }
    }
}
