//! Tells the operator what a restore does, and what it leaves to be done.

use kestrel_machine::{Amended, Change, Ending, Redone, Retaken, key_start};
use kestrel_types::{decimal::Scale, *};
use serde_json::Value;

pub(crate) fn money(amount: Atoms) -> String {
    Scale::MONEY.format(amount.0)
}

fn json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("it has no map").replace('"', "")
}

/// Whether part of a withdrawal is neither taken nor owed.
pub(crate) fn is_lost(Retaken { paid, taken }: &Retaken, ending: &Ending) -> bool {
    *taken < paid.amount && !(ending.rules.holds_withdrawals() && ending.has_account(paid.account))
}

/// One line for each thing that the last entries of a restore do.
pub fn describe_ending(ending: &Ending) -> Vec<String> {
    let Ending { rules, amended, unsure_keys, unsure_rights, retaken, settings, .. } = ending;
    let mut lines = describe_amended(amended, &ending.closed);
    let unsure = "by an entry that may not have been committed";
    for (account, KeyId(key)) in unsure_keys {
        lines.push(format!(
            "key {key} of account {account} was added {unsure}, and has no rights; its owner can add \
             it again, or else `kestrel admin grant-owner` can"
        ));
    }
    let undone = unsure_rights.iter().filter_map(describe_op);
    lines.extend(
        undone.map(|what| format!("{what} just now, since that right was granted {unsure}")),
    );
    lines.extend(settings.iter().flat_map(describe_setting));
    lines.extend(ending.cleared.iter().map(|account| {
        format!(
            "the orders of account {account} are cancelled, since they hold money that it was paid"
        )
    }));
    lines.extend(ending.repeated.iter().filter_map(|it| describe_repeated(it, ending)));
    lines.extend(ending.redone.iter().map(|it| describe_redone(it, ending)));
    lines.extend(retaken.iter().map(|it| describe_retaken(it, ending)));
    lines.extend(ending.doubtful.iter().map(|it| {
        let what = it.movement().describe(it.account);
        format!(
            "{what}, is taken again before the release, unless the records show that it has been"
        )
    }));
    lines.extend(ending.sub_accounts.iter().map(|(account, master)| {
        format!(
            "account {account} was a sub-account of account {master}. It is now an account of its own, \
             with that one's status and ceilings, and its family's kill switch and limits"
        )
    }));
    lines.extend(ending.of_debtors.iter().map(|account| {
        format!(
            "account {account} can at most reduce, since its former master owes. Once that is paid, give \
             it that one's status with `kestrel admin account`"
        )
    }));
    lines.extend(ending.undone.iter().map(|what| format!("{what} later, and that is UNDONE")));
    let closed = ending.closed.iter();
    lines.extend(closed.map(|it| format!("account {it} was closed later, and stays so")));
    lines.extend(ending.unfinished.iter().cloned());
    lines.push(
        "all later orders, trades and calls are abandoned, with what owners set for their trading, such as \
         leverage, protection and agents' later ends. Announced upgrades and lasting grants have ended"
            .into(),
    );
    lines.extend(ending.stopped.iter().map(|(program, giver)| {
        format!(
            "program {program} is paused, since account {giver} handed it over and owes money that may be \
             back in it; resume it with `kestrel admin pause-program {program} --resume` once that is settled"
        )
    }));
    let regained = ending.regained.iter().map(|it| format!("the right {} is BACK", json(it)));
    let unset = ending.unset.iter().map(|it| format!("the setting {} is gone", json(it)));
    lines.extend(
        regained.chain(unset).map(|it| format!("{it}, since rules {rules} do not have it")),
    );
    if rules.holds_withdrawals() {
        lines.push("withdrawals are held until `kestrel admin withdrawals release`".into());
    } else {
        lines.push(format!(
            "rules {rules} cannot hold withdrawals, and the custody feed shows those that are taken \
             again a second time. Stop custody from paying until you have checked this list"
        ));
    }
    lines.extend(ending.is_end_presumed.then(|| {
        "the end of the old history is sure only if the founders, between them, have read the old \
         folders of most of its voters"
            .into()
    }));
    lines.extend(ending.unknown_after.map(|block| {
        format!(
            "nothing here tells of the blocks after {block} in full. A withdrawal that was paid since is not \
             taken again, a key or right that was revoked since works again, and a request from a fast \
             clock can run again, unless this or another replica's restore knows of them. --abandoned \
             names a data folder that does"
        )
    }));
    lines
}

fn describe_amended(
    Amended { reserved, revoked, replaced, operators, orphans, ops, agents_ends, .. }: &Amended,
    closed: &[AccountId],
) -> Vec<String> {
    let mut lines = Vec::new();
    for (account, key) in revoked {
        lines.push(match *account == AccountId::VENUE && replaced.contains(key) {
            true => format!(
                "the operator's key {key} is not in the cluster file, and has no rights here"
            ),
            false => format!("key {key} of account {account} was revoked later, and stays so"),
        });
    }
    for (account, KeyId(key)) in agents_ends.keys() {
        lines
            .push(format!("key {key} of account {account} got an earlier end later, and keeps it"));
    }
    if !operators.is_empty() {
        let new = operators.len();
        lines.push(format!("the operators are those of the cluster file, of which {new} are new"));
    }
    for account in orphans.iter().filter(|it| !closed.contains(it)) {
        lines.push(format!(
            "account {account} has no owner left; `kestrel admin grant-owner` gives it one"
        ));
    }
    if !reserved.is_empty() {
        lines.push(format!(
            "accounts {} to {} may have been opened later. They stay empty and without a key, until \
             `kestrel admin grant-owner` gives one back. Do that, and deposit there, rather than open it again",
            reserved.start,
            reserved.end - 1
        ));
    }
    lines.extend(
        ops.iter().filter_map(describe_op).map(|what| format!("{what} later, and stays so")),
    );
    let used_up = ops.iter().filter_map(|(_, op)| match op {
        Op::Admin(admin) if let Admin::SettleMarket { market, .. } = **admin => Some(market),
        _ => None,
    });
    if let (Some(first), Some(last)) = (used_up.clone().min(), used_up.max()) {
        lines.push(format!(
            "markets {first} to {last} may have been listed later, and no others get their numbers"
        ));
    }
    lines
}

fn describe_op((sender, op): &(AccountId, Op)) -> Option<String> {
    Some(match op {
        Op::SetViewer { viewer, .. } => format!("viewer {viewer} of account {sender} was removed"),
        Op::Manage { program, action } => match **action {
            Manage::HandOver(Some(heir)) => {
                format!("program {program} was handed over to account {heir}")
            }
            Manage::HandOver(None) => format!("program {program} was given up by its owner"),
            Manage::SetDelay(_) => format!("program {program} got a longer delay for upgrades"),
            _ => format!("program {program} was paused for its owner"),
        },
        Op::Permit { permission, .. } => format!("account {sender} denied {permission:?}"),
        Op::Admin(admin) => match **admin {
            Admin::SetStatus { market, status: MarketStatus::CancelOnly } => {
                format!("market {market} was set to cancels only")
            }
            Admin::SetStatus { market, .. } => format!("market {market} was halted"),
            Admin::SetSafeguards(_) => "the safeguards were tightened".into(),
            Admin::SetOperator { key, ref roles } => {
                format!("the operator's key {} was left with the roles {roles:?}", key_start(key))
                    .to_lowercase()
            }
            Admin::SetTwoStepWithdrawals { .. } => "withdrawing was set to two steps".into(),
            Admin::SetAccountStatus { account, status } => {
                format!("account {account} was set to {status:?}")
            }
            Admin::PauseProgram { program, .. } => format!("program {program} was paused"),
            Admin::SetAccountLimits { account, .. } => {
                format!("account {account} was put back to the venue's limits")
            }
            _ => return None,
        },
        _ => return None,
    })
}

fn describe_repeated(event: &Event, ending: &Ending) -> Option<String> {
    let what = match event {
        Event::Custody(it) if it.amount < Atoms::ZERO => {
            let name =
                it.reference.as_ref().map_or("no reference".into(), |it| format!("reference {it}"));
            format!(
                "a withdrawal of {} from account {}, with {name}",
                money(-it.amount),
                it.account
            )
        }
        Event::CustodyStep(it) => {
            let step = match it.step {
                CustodyStepKind::Requested { .. } => "request",
                CustodyStepKind::Confirmed { .. } => "the confirmation of request",
                CustodyStepKind::Voided { .. } => "the void of request",
                CustodyStepKind::Reversed { .. } => "the reversal of deposit",
            };
            format!("{step} {} of account {}, for {}", it.reference, it.account, money(it.amount))
        }
        _ => return None,
    };
    let feed = match ending.repeats_in_feed {
        true => "shows it AGAIN under a new cursor; keep custody from acting on it twice",
        false => "does not show it again; check that custody has acted on it",
    };
    Some(format!("{what}, is among the backup's last entries, and stands. The custody feed {feed}"))
}

fn describe_redone(Redone { sender, movement, outcome }: &Redone, ending: &Ending) -> String {
    let fate = match (&movement.funds, outcome) {
        (_, Err(_)) if !ending.rules.holds_withdrawals() => {
            &format!("is ABANDONED, since rules {} have no such movement", ending.rules)
        }
        (Funds::Transfer { to, .. }, Err(_))
            if !ending.has_account(*sender) && ending.has_account(*to) =>
        {
            "is ABANDONED, since this history has no such payer"
        }
        (_, Err(why)) => &format!("is ABANDONED: {why}"),
        (Funds::RequestWithdrawal { .. }, _) => {
            "is made again, and the custody feed does not show it a second time"
        }
        (Funds::ConfirmWithdrawal(_) | Funds::VoidWithdrawal(_), _) => "stands",
        (Funds::ReverseDeposit(_), _) => {
            "stands, and the account owes what cannot be recovered. The custody feed shows no more of that \
             deposit, so book ALL of it as taken back"
        }
        (Funds::Transfer { to, .. }, _) if !ending.has_account(*to) => {
            "goes to the venue, since this history has no such number; hold back from the receiver what the payer still owes"
        }
        (Funds::Transfer { .. } | Funds::SubAccountTransfer { .. }, _) => {
            "stands, and its payer owes what it cannot pay at once"
        }
        _ => "was reversed, and cannot be sent again",
    };
    format!("{}, {fate}", movement.describe(*sender))
}

fn describe_retaken(retaken @ Retaken { paid, taken }: &Retaken, ending: &Ending) -> String {
    let rest = money(paid.amount - *taken);
    let fate = match (*taken == paid.amount, !is_lost(retaken, ending)) {
        (true, _) => "is taken again".into(),
        (false, true) if paid.account == AccountId::VENUE => format!(
            "is taken again, but the fees LACK {rest} of it, which traders have back. Return that to custody{}",
            match ending.rules.insures_lacking_fees() {
                true => ", and then to the insurance fund, which has paid it",
                false => "",
            }
        ),
        (false, true) => {
            format!("is taken again, but {rest} of it is owed until that much is free")
        }
        (false, false) => format!("was paid, and {rest} of it CANNOT be taken again"),
    };
    format!("{}, {fate}", paid.movement().describe(paid.account))
}

/// One line for each field that was changed.
fn describe_setting(Change { own, later, kept }: &Change) -> Vec<String> {
    let (what, [own, later, kept]) =
        (name_and_fields(later).0, [own, later, kept].map(name_and_fields));
    let Value::Object(fields) = later.1 else { return Vec::new() };
    let changed = fields.into_iter().filter(|(name, value)| own.1[name] != *value);
    let line = |(name, value): (String, Value)| {
        let fate = if kept.1[&name] == value {
            "stays so"
        } else {
            "goes back; set it again if you want it"
        };
        let text = |it: &Value| it.to_string().replace('"', "");
        format!(
            "{what}: {name} went from {} to {} later, and {fate}",
            text(&own.1[&name]),
            text(&value)
        )
    };
    changed.map(line).collect()
}

fn name_and_fields(setting: &Setting) -> (String, Value) {
    use serde_json::json;
    match setting {
        Setting::Terms(market, terms) => (format!("market {market}"), json!(terms)),
        Setting::PositionCap(market, value) => {
            (format!("market {market}"), json!({"cap": money(*value)}))
        }
        Setting::HoldsTakers(market, holds) => {
            (format!("market {market}"), json!({"holds_takers": holds}))
        }
        Setting::Safeguards(on) => {
            let Safeguards { daily_cap, approval_above } = on.unwrap_or_default();
            let [cap, above] =
                [daily_cap, approval_above].map(|it| it.map_or("none".into(), money));
            (
                "the safeguards".into(),
                json!({"on": on.is_some(), "daily_cap": cap, "approval_above": above}),
            )
        }
        Setting::FeeTiers(tiers) => ("the fee tiers".into(), json!({"table in millionths": tiers})),
        Setting::FeeTier(account, tier) => {
            (format!("account {account}"), json!({"fee_tier": tier}))
        }
        Setting::AccountLimits(account, limits) => {
            (format!("the limits of account {account}"), serde_json::json!(limits))
        }
        Setting::Firm(scope, limits) => {
            let [order, position] =
                [limits.order_max, limits.position_max].map(|it| it.map_or("none".into(), money));
            let fields = json!({
                "kill_switch": if limits.is_blocked { "on" } else { "off" },
                "largest_order": order,
                "largest_position": position,
                "markets": limits.markets.as_ref().map_or(json!("all"), |it| json!(it)),
            });
            (format!("the firm's own limits for {scope}"), fields)
        }
        Setting::Ceilings(account, ceilings) => {
            (format!("the ceilings of account {account}"), json!(ceilings))
        }
        Setting::UpgradeDelay(delay) => ("upgrades".into(), json!({"least delay in ms": delay})),
        Setting::Limits(limits) => ("the venue's limits".into(), json!(limits)),
        Setting::Guards(guards) => ("the guards".into(), json!(guards)),
        Setting::RecoveryDelay(delay) => ("recoveries".into(), json!({"delay in ms": delay})),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operators_key_that_the_cluster_file_replaces_is_not_said_to_have_been_revoked() {
        let revoked = [0, 1].map(|it| (AccountId::VENUE, KeyId(it))).into();
        let amended = Amended { revoked, replaced: [KeyId(0)].into(), ..Amended::default() };
        let lines = describe_amended(&amended, &[]);
        assert!(lines[0].contains("key 0 is not in the cluster file"), "{lines:?}");
        assert!(lines[1].contains("key 1 of account 0 was revoked later"), "{lines:?}");
    }

    #[test]
    fn no_owner_is_advised_for_an_account_that_stays_closed() {
        let amended = Amended { orphans: [1, 2].map(AccountId).into(), ..Amended::default() };
        let ending = Ending { amended, closed: vec![AccountId(1)], ..Ending::default() };
        let lines = describe_ending(&ending).join("\n");
        assert!(lines.contains("account 1 was closed later, and stays so"), "{lines}");
        assert!(
            !lines.contains("account 1 has no owner") && lines.contains("account 2 has no owner")
        );
    }
}
