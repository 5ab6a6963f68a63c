//! The operator's actions, in words.

use crate::commands::closing::describe_closing;
use crate::commands::key::public_text;
use crate::markets::Markets;
use crate::output::{money, word};
use kestrel_types::{decimal::Scale, *};

/// What follows "the operator".
pub fn describe(action: &Admin, markets: &Markets) -> String {
    match *action {
        Admin::OpenAccount { ref owners, deposit } => {
            let owners = Vec::from_iter(owners.iter().map(|owner| public_text(*owner)));
            format!("opened an account with {} for {}", money(deposit), owners.join(" and "))
        }
        Admin::Deposit { account, amount } => {
            format!("deposited {} to account {account}", money(amount))
        }
        Admin::FundInsurance(amount) => format!("added {} to the insurance fund", money(amount)),
        Admin::WithdrawFees(amount) => format!("withdrew {} of the venue's fees", money(amount)),
        Admin::ListMarket { ref spec, mark } => format!(
            "listed {} at {}, with a lot of {} and a tick of {}: {}",
            spec.name,
            spec.prices().format(mark.0),
            spec.sizes().format(1),
            spec.prices().format(1),
            describe_terms(&spec.terms, spec.sizes().format(spec.terms.position_max.0))
        ),
        Admin::SetStatus { market, status } => {
            format!("made {} {}", markets.name(market), word(status))
        }
        Admin::SettleMarket { market, price } => {
            format!("settled {} at {}", markets.name(market), markets.price(market, price))
        }
        Admin::SetTerms { market, ref terms } => {
            let terms = describe_terms(terms, markets.size(market, terms.position_max.0));
            format!("set the terms of {}: {terms}", markets.name(market))
        }
        Admin::SetPositionCap { market, value } => {
            format!("capped a position in {} at a value of {}", markets.name(market), money(value))
        }
        Admin::HoldTakers { market, holds } => {
            let what = if holds { "wait for the close" } else { "match on arrival" };
            format!("had takers in {} {what}", markets.name(market))
        }
        Admin::SetFeeTiers(ref tiers) => describe_tiers(tiers),
        Admin::SetFeeTier { account, tier } => format!("put account {account} in fee tier {tier}"),
        Admin::SetLimits(it) => format!(
            "set the limits: {} open orders, {} operations a block, marks stale after {} ms, funding every {} ms",
            it.open_orders_max, it.ops_per_block_max, it.price_age_max, it.funding_interval
        ),
        Admin::SetGuards(it) => describe_guards(it),
        Admin::SetAccountLimits { account, limits } => {
            let own =
                |limit: u32| if limit == 0 { "the venue's".into() } else { limit.to_string() };
            format!(
                "set the limits of account {account}: {} open orders, {} operations a block",
                own(limits.open_orders_max),
                own(limits.ops_per_block_max)
            )
        }
        Admin::SetTwoStepWithdrawals { on } => {
            format!("set withdrawals to {}", if on { "two steps" } else { "one step" })
        }
        Admin::SetAccountStatus { account, status } => {
            format!("set account {account} to {}", word(status))
        }
        Admin::CancelOrders { account, market } => {
            let place = market.map_or("all markets".into(), |it| markets.name(it));
            format!("cancelled the orders of account {account} in {place}")
        }
        Admin::SetAccountCeilings { account, ceilings } => {
            format!("set the ceilings of account {account}: {}", describe_ceilings(ceilings))
        }
        Admin::PauseProgram { program, paused } => {
            format!("{} program {program}", if paused { "paused" } else { "resumed" })
        }
        Admin::WaiveExits { program } => {
            format!("let the upgrade of program {program} go on although some users cannot leave")
        }
        Admin::KeepFirmLimits { scope, ref limits } => {
            format!("kept {}", crate::commands::risk::limits_text(scope, limits, markets))
        }
        Admin::SetUpgradeDelay(delay) => format!("set the least delay of upgrades to {delay} ms"),
        Admin::GrantOwner { account, key } => {
            format!("gave account {account} the owner {}", public_text(key))
        }
        Admin::Recover { account, key } => {
            format!("began to recover account {account} for the owner {}", public_text(key))
        }
        Admin::CloseAccount(ref terms) => format!("began to close {}", describe_closing(terms)),
        Admin::CancelRecovery { account } => format!("cancelled the recovery of account {account}"),
        Admin::SetRecoveryDelay(delay) => {
            format!("set the delay of recoveries to {}", span_text(delay))
        }
        Admin::GrantReader { account, .. } => format!("gave account {account} a token"),
        Admin::HoldWithdrawals { held } => {
            format!("{} withdrawals", if held { "held" } else { "released" })
        }
        Admin::SetOperator { key, ref roles } => {
            format!("gave the key {} the roles: {}", public_text(key), roles_text(roles))
        }
        Admin::SetSafeguards(it) => format!("set the safeguards: {}", safeguards_text(it)),
        Admin::Approve(id) => format!("approved proposal {id}"),
        Admin::Retract(id) => format!("took back proposal {id}"),
        // The venue tells the whole action that this comes to.
        Admin::Amend(_) => "changed some settings".into(),
    }
}

fn describe_tiers(tiers: &[FeeRates]) -> String {
    if tiers.is_empty() {
        return "removed the fee tiers".into();
    }
    let tiers = (1..).zip(tiers).map(|(tier, it)| {
        format!("tier {tier} makes at {} and takes at {}", percent(it.maker), percent(it.taker))
    });
    format!("set the fee tiers: {}", Vec::from_iter(tiers).join("; "))
}

pub fn roles_text(roles: &OperatorRoles) -> String {
    if roles.is_empty() { "none".into() } else { Vec::from_iter(roles.iter().map(word)).join(",") }
}

pub fn safeguards_text(safeguards: Option<Safeguards>) -> String {
    let Some(Safeguards { daily_cap, approval_above }) = safeguards else { return "off".into() };
    let above = approval_above.map(|it| format!(", for amounts above {}", money(it)));
    let cap = daily_cap.map(|it| format!(", and beyond {} a day for each key", money(it)));
    format!("approval for changes of keys{}{}", above.unwrap_or_default(), cap.unwrap_or_default())
}

/// What a proposal would do, as it follows "to".
pub fn describe_proposed(op: &Op) -> String {
    match op {
        Op::Move(it) => {
            format!("{}, under the reference {}", describe_proposed_funds(&it.funds), it.reference)
        }
        Op::AddKey(it) => format!("add the {}'s key {}", word(it.role), public_text(it.key)),
        Op::RevokeKey(key) => format!("revoke key {key}"),
        Op::Admin(admin) => match **admin {
            Admin::OpenAccount { ref owners, deposit } => {
                let owners = Vec::from_iter(owners.iter().map(|owner| public_text(*owner)));
                format!("open an account with {} for {}", money(deposit), owners.join(" and "))
            }
            Admin::Recover { account, key } => {
                format!("recover account {account} for the owner {}", public_text(key))
            }
            Admin::SetRecoveryDelay(delay) => {
                format!("set the delay of recoveries to {}", span_text(delay))
            }
            Admin::CloseAccount(ref terms) => format!("close {}", describe_closing(terms)),
            Admin::Deposit { account, amount } => {
                format!("deposit {} to account {account}", money(amount))
            }
            Admin::FundInsurance(amount) => format!("add {} to the insurance fund", money(amount)),
            Admin::WithdrawFees(amount) => {
                format!("withdraw {} of the venue's fees", money(amount))
            }
            Admin::GrantOwner { account, key } => {
                format!("give account {account} the owner {}", public_text(key))
            }
            Admin::SetOperator { key, ref roles } => {
                format!("give the key {} the roles: {}", public_text(key), roles_text(roles))
            }
            Admin::SetSafeguards(it) => format!("set the safeguards: {}", safeguards_text(it)),
            Admin::SetTwoStepWithdrawals { on: false } => "set withdrawals to one step".into(),
            _ => word(admin),
        },
        _ => word(op),
    }
}

fn describe_proposed_funds(funds: &Funds) -> String {
    match funds {
        Funds::ConfirmWithdrawal(RequestedWithdrawal { account, reference, amount }) => {
            format!("confirm request {reference} of account {account} for {}", money(*amount))
        }
        Funds::ReverseDeposit(deposit) => format!("reverse deposit {deposit}"),
        _ => funds.unreferenced().map_or_else(|| word(funds), |plain| describe_proposed(&plain)),
    }
}

pub fn describe_ceilings(ceilings: SomeAccountLimits) -> String {
    let orders = ceilings.open_orders_max.map(|it| format!("{it} open orders"));
    let ops = ceilings.ops_per_block_max.map(|it| format!("{it} operations a block"));
    orders
        .into_iter()
        .chain(ops)
        .reduce(|one, other| format!("{one}, {other}"))
        .unwrap_or("none".into())
}

fn describe_guards(it: Guards) -> String {
    format!(
        "set the guards: jump {} with a wait of {} ms, doubt {}, tolerance {}, band {}, funding depth {}",
        percent(it.jump),
        it.jump_wait,
        percent(it.doubt),
        percent(it.tolerance),
        percent(it.band),
        money(it.funding_depth)
    )
}

pub fn describe_terms(terms: &MarketTerms, position_max: String) -> String {
    format!(
        "leverage up to {}, maintenance {}, backstop {}, liquidation fee {}, maker fee {}, taker fee {}, positions up to {position_max}",
        terms.leverage_max,
        percent(terms.maintenance),
        percent(terms.backstop),
        percent(terms.liquidation_fee),
        percent(terms.maker_fee),
        percent(terms.taker_fee)
    )
}

pub fn percent(rate: Ppm) -> String {
    Scale::places(4).format(rate.0) + "%"
}
