//! The example programs of a run: how they are deployed and funded, and how each kind is called.

use crate::roster::Roster;
use crate::scenario::CallKind;
use crate::workload::{DrawnCall, START_PRICE, Workload, lot_value};
use kestrel_examples::{Load, compute, copy_of, lender, liquidator, vault};
use kestrel_types::{AccountId, Admin, Atoms, Call, Gas, MEMORY_RESERVE_MAX, Op, Rules};
use serde::{Deserialize, Serialize};

/// What each lender starts with: a billion lots' value.
const FUNDS: Atoms = Atoms(10_i128.pow(18));
/// What each vault starts with, unless the scenario says: so much that all of a run's redemptions
/// come to no lot of any position.
const VAULT_FUNDS: Atoms = Atoms(10_i128.pow(22));

/// What a loan on shares may take beyond one on credit, with the programs of any release.
const SECURING_GAS: Gas = Gas(250_000);

/// Few enough for one request, and for one sender's part of the queue.
const ROUND_CALLS_MAX: usize = 400;

const VAULT: usize = 0;
const LENDER: usize = 1;
const LIQUIDATOR: usize = 2;
const COMPUTE: usize = 3;
const KINDS: usize = 4;

/// What a load thread needs in order to turn drawn calls into real ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Programs {
    pub spins_per_us: f64,
    /// The first instance of each kind, then the second of each, and so on.
    accounts: Vec<AccountId>,
    /// The lenders that take each vault's shares, if any loan is secured.
    secured: Vec<AccountId>,
    /// What a repayment is granted.
    debt_max: Atoms,
}

impl Programs {
    /// No program is deployed yet.
    pub fn at_speed(spins_per_us: f64) -> Self {
        Self { spins_per_us, ..Self::default() }
    }

    /// With accounts for a venue that runs no program.
    pub fn pretended(self, workload: &Workload) -> Self {
        let count = workload.scenario.programs as usize * KINDS;
        let accounts = vec![AccountId(workload.senders()); count];
        Self { secured: accounts.clone(), accounts, ..self }
    }

    /// The pools that make loans, on credit or on shares.
    pub fn lenders(&self) -> impl Iterator<Item = AccountId> {
        self.accounts.iter().skip(LENDER).step_by(KINDS).chain(&self.secured).copied()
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
                let pool =
                    if drawn.is_secured { self.secured[drawn.instance] } else { program(LENDER) };
                let amount = amount * i128::from(drawn.loan_lots);
                let mut call = lender::call(pool, lender::Command::BorrowOrRepay { amount }, load);
                call.grant.spend = call.grant.spend.max(self.debt_max);
                if drawn.is_secured {
                    call.gas_limit += SECURING_GAS;
                    call.late_gas_limit += SECURING_GAS;
                }
                return call;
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

    /// A vault, and the lender that takes its shares.
    pub fn secured_pair(&self, instance: usize) -> (AccountId, AccountId) {
        (self.accounts[instance * KINDS + VAULT], self.secured[instance])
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
    secured_wanted: usize,
    deployer: AccountId,
    lenders_supplied: usize,
    vault_value: Option<Atoms>,
    /// Those of the setup, which decide the release of the programs.
    rules: Rules,
}

impl Deployment {
    /// What the deployer sends first, so that no program runs out of memory.
    pub fn reservation(&self) -> Option<Op> {
        let op = Op::ReserveMemory { deployer: self.deployer, bytes: MEMORY_RESERVE_MAX };
        self.rules.counts_memory().then_some(op)
    }

    pub fn new(programs: Programs, workload: &Workload, deployer: AccountId, rules: Rules) -> Self {
        let (count, vault_value) = (workload.scenario.programs as usize, workload.vault_value());
        let secured_wanted = if workload.scenario.has_secured_loans() { count } else { 0 };
        // A borrower may owe the largest loan, at a higher price and with its interest.
        let debt_max = Atoms(10 * workload.loan_max().0);
        let (programs, wanted) = (Programs { debt_max, ..programs }, count * KINDS);
        Self { programs, wanted, secured_wanted, deployer, lenders_supplied: 0, vault_value, rules }
    }

    /// Takes the programs that the last round's receipts named, and gives the next round's calls.
    pub fn next_round(&mut self, named: Vec<AccountId>) -> Vec<Call> {
        let Programs { accounts, secured, .. } = &mut self.programs;
        let mut named = named.into_iter();
        accounts.extend(named.by_ref().take(self.wanted - accounts.len()));
        secured.extend(named.take(self.secured_wanted - secured.len()));
        if accounts.len() < self.wanted {
            let count = if accounts.is_empty() { KINDS } else { ROUND_CALLS_MAX };
            let places = (accounts.len()..self.wanted).take(count);
            return places.map(|place| self.deploy(place % KINDS)).collect();
        }
        if secured.len() < self.secured_wanted {
            let deploy = |vault: &AccountId| {
                let collateral = Some(lender::Collateral::of(vault.0));
                copy_of(
                    accounts[LENDER],
                    lender::deploy(&lender::Terms { collateral, ..Default::default() }),
                )
            };
            let vaults = accounts.iter().skip(VAULT).step_by(KINDS).skip(secured.len());
            return vaults.take(ROUND_CALLS_MAX).map(deploy).collect();
        }
        let supply = |pool| lender::first_supply(pool, FUNDS.0);
        let pools = self.programs.of_kind(LENDER).chain(self.programs.secured.iter().copied());
        let pools = pools.skip(self.lenders_supplied).take(ROUND_CALLS_MAX);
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
                let mut terms = vault::load_test_terms(self.deployer);
                if self.vault_value.is_some() {
                    terms.limits.leverage_ppm = vault::Limits::default().leverage_ppm;
                }
                vault::deploy_code(vault::wasm_under(self.rules), &terms)
            }
            LENDER => {
                let terms = lender::open_terms(Atoms(lot_value(START_PRICE).0 * 1_000_000));
                lender::deploy_code(lender::wasm_under(self.rules), &terms)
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
