//! The example programs as WebAssembly, and calls to them with their gas limits and grants set.
//!
//! Their source is in `programs/`, and `programs/build.sh` rebuilds them. Each module has a
//! `deploy` call and a `call` for any command.

mod calibrate;
pub mod probe;

pub use calibrate::spins_per_microsecond;
pub use kestrel_example_messages::{Input, Load};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kestrel_types::{AccountId, Atoms, Call, Gas, Grant, Receipt, Target};
use kestrel_vm::gas;

/// An upper bound on the gas of one round of [`Load::spin`].
const SPIN_GAS: u64 = 12;
/// Enough for any command that sends no orders and calls no other program.
const PLAIN_GAS: u64 = 150_000;
/// Enough for a command that calls other programs, or makes a few hundred fills.
const TRADING_GAS: u64 = 1_000_000;
/// Enough to read and check one order of a command.
const DECODING_GAS: u64 = 1_000;

/// Encodes a program's input.
pub fn encode(value: &impl BorshSerialize) -> Bytes {
    borsh::to_vec(value).expect("a vector accepts every write").into()
}

/// Decodes the output of a call that committed.
pub fn output<T: BorshDeserialize>(receipt: &Receipt) -> Option<T> {
    borsh::from_slice(receipt.outcome.as_ref().ok()?).ok()
}

/// Turns a deployment into one that copies the code of a deployed program.
pub fn copy_of(program: AccountId, deployment: Call) -> Call {
    let gas_limit = gas::deploy(0) + deployment.late_gas_limit;
    Call { target: Target::DeployCopy(program), gas_limit, ..deployment }
}

fn deployment(wasm: &'static [u8], input: &impl BorshSerialize) -> Call {
    Call {
        target: Target::Deploy(Bytes::from_static(wasm)),
        input: encode(input),
        gas_limit: gas::deploy(wasm.len()) + Gas(PLAIN_GAS),
        late_gas_limit: Gas(PLAIN_GAS),
        grant: Grant::default(),
    }
}

fn with_more_gas(call: Call) -> Call {
    let more = Gas(TRADING_GAS);
    Call { gas_limit: call.gas_limit + more, late_gas_limit: call.late_gas_limit + more, ..call }
}

/// `gas` is for all but the load, and may be late.
fn command(
    program: AccountId,
    command: impl BorshSerialize,
    load: Load,
    gas: u64,
    spend: i128,
) -> Call {
    let gas_limit = Gas(gas + SPIN_GAS * u64::from(load.spin)).min(gas::CALL_MAX);
    Call {
        target: Target::Program(program),
        input: encode(&Input { command, load }),
        gas_limit,
        late_gas_limit: Gas(gas).min(gas::LATE_MAX),
        grant: Grant { spend: Atoms(spend.max(0)), trade: false },
    }
}

/// A vault with shares, and a manager who can trade but not withdraw.
pub mod vault {
    use super::*;
    pub use kestrel_example_messages::vault::*;

    /// The program.
    pub const WASM: &[u8] = include_bytes!("../wasm/vault.wasm");
    /// The one of release 0.2.0, with its faults, for testing upgrades: [`WASM`] needs rules 4.
    pub const WASM_0_2: &[u8] = include_bytes!("../wasm/vault-0.2.wasm");
    /// Likewise the one of release 0.3.0, which needs rules 3.
    pub const WASM_0_3: &[u8] = include_bytes!("../wasm/vault-0.3.wasm");
    /// Likewise the one of release 0.4.0, which needs rules 4.
    pub const WASM_0_4: &[u8] = include_bytes!("../wasm/vault-0.4.wasm");

    /// The newest that runs under these rules.
    pub fn wasm_under(rules: kestrel_types::Rules) -> &'static [u8] {
        match (rules.serves_funds(), rules.has_risk_actions()) {
            (true, _) => WASM,
            (false, true) => WASM_0_3,
            (false, false) => WASM_0_2,
        }
    }

    /// Enough for one that sends no orders, even if its script is retried.
    const RETRIED_GAS: u64 = 400_000;

    /// Terms with a band of 5% and the default limits, under which only the manager trades.
    pub fn terms(manager: AccountId) -> Terms {
        let limits = Limits::default();
        Terms {
            manager: manager.0,
            band_ppm: 50_000,
            anyone_may_trade: false,
            limits,
            fees: Fees::default(),
        }
    }

    /// The same with no lock-up, and the widest limits. Not for outside money.
    pub fn loose_terms(manager: AccountId) -> Terms {
        let limits = Limits {
            loss_ppm: 1_000_000,
            period_ms: 1_000,
            leverage_ppm: u32::MAX,
            markets_held_max: Limits::LEAVABLE_MAX.0,
            orders_max: Limits::LEAVABLE_MAX.1,
            lock_up_ms: 0,
            ..Limits::default()
        };
        Terms { limits, ..terms(manager) }
    }

    /// The same for anyone to trade, with any number of markets and orders.
    pub fn load_test_terms(manager: AccountId) -> Terms {
        let loose = loose_terms(manager);
        let limits = Limits { markets_held_max: u16::MAX, orders_max: u32::MAX, ..loose.limits };
        Terms { anyone_may_trade: true, limits, ..loose }
    }

    /// Deploys a vault. Fund it with a `Deposit` command, or a deposit to its account.
    pub fn deploy(terms: &Terms) -> Call {
        deploy_code(WASM, terms)
    }

    /// The same, with the code of any release.
    pub fn deploy_code(wasm: &'static [u8], terms: &Terms) -> Call {
        // The constructor notes each market that the manager may trade in.
        with_more_gas(deployment(wasm, terms))
    }

    /// Runs a command, and grants what it needs.
    pub fn call(vault: AccountId, what: Command, load: Load) -> Call {
        // A rebalance cancels as many as an earlier one placed, and each lot may be a fill.
        let orders = |count: usize| TRADING_GAS + count as u64 * (gas::ORDER + gas::WORK);
        let (gas, spend) = match &what {
            Command::Deposit { amount, .. } | Command::DepositAndQueue { amount } => {
                (PLAIN_GAS, *amount)
            }
            Command::Serve { take: None, otherwise_deposit } => {
                (gas::LATE_MAX.0, *otherwise_deposit)
            }
            Command::Serve { otherwise_deposit, .. } => (TRADING_GAS, *otherwise_deposit),
            Command::Rebalance(plan) => {
                let lots_taken = u64::from(plan.orders / 10) * plan.take_lots.min(1_000);
                (orders(plan.orders.into()) + lots_taken * gas::WORK, 0)
            }
            Command::Trade(list) => (orders(list.len()) + list.len() as u64 * DECODING_GAS, 0),
            Command::Cancel { .. }
            | Command::Quote { .. }
            | Command::Redeem { .. }
            | Command::RedeemInKind { .. }
            | Command::Seize { .. }
            | Command::Foreclose { .. }
            | Command::Recover { .. }
            | Command::Unqueue { .. }
            | Command::Pass
            | Command::Cut
            | Command::Collect
            | Command::Report { .. } => (gas::LATE_MAX.0, 0),
            _ => (RETRIED_GAS, 0),
        };
        let trade = matches!(what, Command::RedeemInKind { .. });
        let mut call = command(vault, what, load, gas, spend);
        call.grant.trade = trade;
        call
    }
}

/// A lending pool with interest, collateral and credit lines.
pub mod lender {
    use super::*;
    pub use kestrel_example_messages::lender::*;

    /// The program.
    pub const WASM: &[u8] = include_bytes!("../wasm/lender.wasm");
    /// The one of release 0.3.0, with its faults, for testing upgrades: [`WASM`] needs rules 4.
    pub const WASM_0_3: &[u8] = include_bytes!("../wasm/lender-0.3.wasm");
    /// Likewise the one of release 0.4.0, which needs rules 4.
    pub const WASM_0_4: &[u8] = include_bytes!("../wasm/lender-0.4.wasm");

    /// The newest that runs under these rules.
    pub fn wasm_under(rules: kestrel_types::Rules) -> &'static [u8] {
        if rules.serves_funds() { WASM } else { WASM_0_3 }
    }

    /// Whether a stored value is a lender's [`Terms`].
    pub fn are_terms(value: &[u8]) -> bool {
        borsh::from_slice::<Terms>(value).is_ok()
    }

    /// Terms at 2% to 20% a year, with credit for every account and no collateral. For load tests.
    pub fn open_terms(credit_limit: Atoms) -> Terms {
        let (credit, credit_limit) = (Credit::Everyone, credit_limit.0);
        Terms { credit, credit_limit, ..Terms::default() }
    }

    /// Deploys a pool. Fund it with a `Supply` command.
    pub fn deploy(terms: &Terms) -> Call {
        deploy_code(WASM, terms)
    }

    /// The same, with the code of any release.
    pub fn deploy_code(wasm: &'static [u8], terms: &Terms) -> Call {
        // The constructor calls the vault.
        with_more_gas(deployment(wasm, terms))
    }

    /// Funds a pool that has no loans to value yet. One sender can queue 500 of these, and 100 other supplies.
    pub fn first_supply(pool: AccountId, amount: i128) -> Call {
        command(pool, Command::Supply { amount }, Load::default(), 2 * TRADING_GAS, amount)
    }

    /// Runs a command. A repayment or an enforcement is granted all that it needs. The output is an [`Outcome`].
    pub fn call(pool: AccountId, what: Command, load: Load) -> Call {
        let (gas, spend) = match what {
            // Pricing shares values every loan.
            Command::Supply { amount } => (gas::LATE_MAX.0, amount),
            Command::Withdraw { .. }
            | Command::WithdrawAtLeast { .. }
            | Command::Abandon { .. }
            | Command::Claim
            | Command::Shares
            | Command::Balance { .. } => (gas::LATE_MAX.0, 0),
            // For load tests, so with gas for a loan on credit only. An earlier loan may have been
            // larger, and has grown by its interest.
            Command::BorrowOrRepay { amount } => (PLAIN_GAS, amount.saturating_mul(10)),
            Command::Repay => (TRADING_GAS, kestrel_vm::limits::AMOUNT_MAX),
            Command::Borrow { .. } | Command::Release | Command::Terms => (TRADING_GAS, 0),
            // These look at a whole page of accounts.
            Command::Enforceable { .. } => (gas::LATE_MAX.0, 0),
            Command::Enforce { .. } | Command::EnforceAtLeast { .. } => {
                (gas::LATE_MAX.0, kestrel_vm::limits::AMOUNT_MAX)
            }
        };
        command(pool, what, load, gas, spend)
    }
}

/// A liquidation bot.
pub mod liquidator {
    use super::*;
    pub use kestrel_example_messages::liquidator::*;

    /// The program.
    pub const WASM: &[u8] = include_bytes!("../wasm/liquidator.wasm");

    /// Deploys a bot, which the sender owns. It needs no funds.
    pub fn deploy() -> Call {
        deployment(WASM, &())
    }

    /// Runs a command. The output is an [`Outcome`].
    pub fn call(bot: AccountId, what: Command, load: Load) -> Call {
        let gas = if matches!(what, Command::Backstop { .. }) { TRADING_GAS } else { PLAIN_GAS };
        let call = command(bot, what, load, gas, 0);
        // If an earlier call has just liquidated this holder, reading it makes the computing late.
        Call { late_gas_limit: call.gas_limit.min(gas::LATE_MAX), ..call }
    }
}

/// Buys or sells evenly over time, in its users' own accounts.
pub mod twap {
    use super::*;
    pub use kestrel_example_messages::twap::*;

    /// The program.
    pub const WASM: &[u8] = include_bytes!("../wasm/twap.wasm");

    /// Deploys it. It needs no funds.
    pub fn deploy() -> Call {
        deployment(WASM, &())
    }

    /// Runs a command, and grants what the longest job costs.
    pub fn call(program: AccountId, what: Command) -> Call {
        let call = command(
            program,
            (),
            Load::default(),
            gas::LATE_MAX.0,
            31_000 * i128::from(SLICES_MAX) + 5_000,
        );
        Call { input: encode(&what), ..call }
    }
}

/// The guide's maker, which quotes one market and hedges in another.
pub mod hedger {
    /// The program.
    pub const WASM: &[u8] = include_bytes!("../wasm/hedger.wasm");
}

/// A fund that takes loans, for tests of the library.
pub mod borrower {
    /// The program.
    pub const WASM: &[u8] = include_bytes!("../wasm/borrower.wasm");
}

/// A program for tests of the script library.
pub mod reckoner {
    pub use kestrel_example_messages::reckoner::*;

    /// The program.
    pub const WASM: &[u8] = include_bytes!("../wasm/reckoner.wasm");
}

/// A program that only computes.
pub mod compute {
    use super::*;

    /// The program.
    pub const WASM: &[u8] = include_bytes!("../wasm/compute.wasm");

    /// Deploys it.
    pub fn deploy() -> Call {
        deployment(WASM, &())
    }

    /// Computes from its counter. The output is a `(u64, u64)`: the calls so far, and a digest.
    pub fn call(program: AccountId, load: Load) -> Call {
        command(program, (), load, 20_000, 0)
    }
}
