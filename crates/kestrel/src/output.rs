//! How commands print: text for people in decimals, or JSON in ticks, lots and atoms.

use crate::markets::Markets;
use anyhow::Result;
use kestrel_types::{decimal::Scale, *};
use serde::Serialize;

/// Chooses between the two forms.
#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print JSON, with prices in ticks, sizes in lots and money in millionths
    #[arg(long, global = true)]
    json: bool,
}

impl Output {
    pub fn is_json(self) -> bool {
        self.json
    }

    /// Prints `data` on one line, or else its text.
    pub fn print(self, data: &impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        Ok(kestrel_net::print_line(self.line(data, text)?)?)
    }

    /// The same for a command that has had its effect, and keeps no note of it.
    pub fn announce(self, data: &impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        kestrel_net::announce(self.line(data, text)?)
    }

    fn line(self, data: &impl Serialize, text: impl FnOnce() -> String) -> Result<String> {
        Ok(if self.json { serde_json::to_string(data)? } else { text() })
    }
}

/// Whether the error only means that a pipe's reader, such as `head`, has had enough.
pub fn reader_left(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref::<std::io::Error>().map(std::io::Error::kind);
    error.chain().len() == 1 && kind == Some(std::io::ErrorKind::BrokenPipe)
}

pub fn table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = comfy_table::Table::new();
    table.load_style(comfy_table::presets::NOTHING).set_header(header).add_rows(rows);
    table.trim_fmt()
}

/// Lines of a label and its value.
pub fn facts(facts: impl IntoIterator<Item = (impl std::fmt::Display, String)>) -> String {
    Vec::from_iter(facts.into_iter().map(|(label, value)| format!("{label:<22}{value}"))).join("\n")
}

pub fn money(amount: Atoms) -> String {
    Scale::MONEY.format(amount.0)
}

pub fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

/// A takeover is a liquidation too, for whoever looks for that word.
pub fn fill_word(kind: FillKind) -> String {
    if kind == FillKind::TakenOver { "liquidated, taken over".into() } else { word(kind) }
}

/// A variant's name as JSON spells it.
pub fn word(value: impl Serialize) -> String {
    serde_json::to_string(&value).unwrap_or_default().replace('"', "").replace('_', "-")
}

/// One line for an event.
pub fn describe(event: &Event, markets: &Markets) -> String {
    let size =
        |market, lots: Lots| format!("{} {}", markets.size(market, lots.0), markets.name(market));
    let terms =
        |market, lots, price| format!("{} at {}", size(market, lots), markets.price(market, price));
    match *event {
        Event::Placed { order: Order { client_id, market, side, price, lots, .. }, .. } => {
            format!("order {client_id} accepted: {} {}", word(side), terms(market, lots, price))
        }
        Event::Cancelled { client_id, market, lots } => {
            format!("order {client_id} cancelled with {} open", size(market, lots))
        }
        Event::Replaced { client_id, market, price, lots, .. } => {
            format!("order {client_id} is now {}", terms(market, lots, price))
        }
        Event::Gone(OrderRef::Id(id)) => format!("order {id} is not live"),
        Event::Gone(OrderRef::Tag(ref tag)) => format!("the order tagged {tag} is not live"),
        Event::Rejected { reason, .. } => format!("rejected: {reason}"),
        Event::Done => "done".into(),
        Event::Queued { call, ahead } => format!("call {call} queued behind {ahead} others"),
        Event::KeyAdded(key) => format!("key {key} added"),
        Event::KeyRevoked(key) => format!("key {key} revoked"),
        Event::AccountOpened(account) => format!("account {account} opened"),
        Event::MarketListed(market) => format!("market {market} listed"),
        Event::Filled(ref fill) => format!(
            "{} {} (order {}, {}, trade {}), fee {}, position {}",
            if fill.side == Side::Buy { "bought" } else { "sold" },
            terms(fill.market, fill.lots, fill.price),
            or_dash(fill.client_id),
            fill_word(fill.kind),
            fill.trade,
            money(fill.fee),
            markets.size(fill.market, fill.position.0),
        ),
        Event::Removed { client_id, reason: RemoveReason::Rejected(reason), .. } => {
            format!("order {client_id} rejected at its turn: {reason}")
        }
        Event::Removed { client_id, market, lots, reason } => {
            format!("order {client_id} removed with {} open: {}", size(market, lots), word(reason))
        }
        Event::Triggered { client_id, .. } => format!("order {client_id} triggered"),
        Event::Transfer { ref amount, reason } => {
            format!(
                "collateral changed by {}: {}",
                money(**amount),
                describe_reason(reason, markets)
            )
        }
        Event::Receipt(ref receipt) => describe_receipt(receipt),
        Event::Quoted { kept, changes } => format!("ladder set: {kept} kept, {changes} changed"),
        Event::Frozen { market, until } => format!(
            "protection has pulled the quotes in {}, and froze them until {}",
            market.map_or("all markets".into(), |it| markets.name(it)),
            until.map_or("it is set again".into(), |it| format!("{it} ms"))
        ),
        Event::Declined { order, .. } => format!("order {} was not placed", order.client_id),
        Event::Moved(ref moved) => describe_moved(moved),
        Event::Balance(ref balance) => format!(
            "the day begins with collateral of {} and {} position(s)",
            money(balance.collateral),
            balance.positions.len()
        ),
        Event::Custody(ref moved) => format!(
            "custody of account {} changed by {} (reference {})",
            moved.account,
            money(moved.amount),
            or_dash(moved.reference.as_ref())
        ),
        Event::CustodyStep(ref step) => describe_step(step),
        Event::Unrecovered(ref left) => describe_unrecovered(**left),
        Event::FilledSoFar(ref it) => {
            format!("order {} had traded {}", it.client_id, size(it.market, it.lots))
        }
        Event::Held { orders } => format!("{orders} order(s) held until the block closes"),
        Event::Turn(ref turn) => {
            format!("a held order of request {} has its turn", turn.answer.id.seq)
        }
        Event::ProgramChanged(ref it) => describe_change(it, markets),
        Event::Recovery(ref it) => crate::commands::recovery::describe_step(it),
        Event::Closing(ref it) => crate::commands::closing::describe_stage(it),
        Event::Named(_) => "that request has a FIX name".into(),
        Event::Unknown(_) => "an event that only a later release can read".into(),
        Event::Lineup(ref it) => {
            let [voters, observers] =
                [&it.voters, &it.observers].map(|ids| Vec::from_iter(ids.iter().map(|id| id.0)));
            format!("rules {}, with voters {voters:?} and observers {observers:?}", it.rules)
        }
        Event::Memo(ref memo) => describe_memo(memo, markets),
        Event::Proposed(ref it) => format!(
            "proposal {0}, to {1}, waits for a second key to run `kestrel admin approve {0}`",
            it.id,
            crate::actions::describe_proposed(&it.op)
        ),
        Event::Approved(ref it) => format!("proposal {} of key {} is approved", it.id, it.key),
        Event::Marked(ref marks) => format!("{} market(s) marked", marks.len()),
        Event::Administered(ref admin) => {
            format!("the operator {}", crate::actions::describe(admin, markets))
        }
    }
}

fn describe_unrecovered(left: Atoms) -> String {
    match left {
        Atoms::ZERO => "the whole deposit has been recovered".into(),
        _ => format!("{} of the deposit could not be recovered so far", money(left)),
    }
}

fn describe_step(CustodyStep { account, reference, amount, step }: &CustodyStep) -> String {
    let amount = money(*amount);
    let request = format!("request {reference} of account {account} for {amount}");
    match step {
        CustodyStepKind::Requested { destination } => {
            format!("{request} to {destination} is pending")
        }
        CustodyStepKind::Confirmed { destination, under } => {
            format!("{request} to {destination} is confirmed (reference {under})")
        }
        CustodyStepKind::Voided { under } => format!("{request} is voided (reference {under})"),
        CustodyStepKind::Reversed { under } => format!(
            "{amount} of deposit {reference} is reversed for account {account} (reference {under})"
        ),
    }
}

fn describe_memo(memo: &Memo, markets: &Markets) -> String {
    match *memo {
        Memo::FirmLimits { scope, ref limits } => {
            format!("set {}", crate::commands::risk::limits_text(scope, limits, markets))
        }
        Memo::Viewer { account, viewer, sees: true } => {
            format!("account {account} added viewer {viewer}")
        }
        Memo::Viewer { account, viewer, .. } => {
            format!("account {account} removed viewer {viewer}")
        }
        Memo::AgentEnd { account, until, .. } => {
            format!("an agent of account {account} now ends at time {}", until.0)
        }
        Memo::Permit { account, permission, allowed } => {
            let verb = if allowed { "allowed" } else { "denied" };
            format!("account {account} {verb} {}", permission_text(permission))
        }
        Memo::SubAccount { account, master } => {
            format!("account {master} opened sub-account {account}")
        }
        Memo::Revoked { account, key, .. } => {
            format!("key {} of account {account} was revoked", key.0)
        }
        Memo::Ahead { account, key, .. } => {
            format!("key {} of account {account} has a fast clock", key.0)
        }
    }
}

pub fn describe_reason(reason: TransferReason, markets: &Markets) -> String {
    match reason {
        TransferReason::Funding(market) | TransferReason::FundingPaid { market, .. } => {
            format!("funding in {}", markets.name(market))
        }
        TransferReason::Program(program) => format!("program {program}"),
        TransferReason::LiquidationFee(market) => {
            format!("liquidation fee in {}", markets.name(market))
        }
        TransferReason::LiquidationReward(target) => format!("liquidating account {target}"),
        TransferReason::Transfer(other) | TransferReason::SubAccount(other) => {
            format!("transfer with account {other}")
        }
        plain => word(plain),
    }
}

pub fn describe_moved(Moved { movement, account, block, repeat }: &Moved) -> String {
    let what = match movement.funds {
        Funds::OpenAccount { deposit, .. } => {
            format!("opened account {account} with {}", money(deposit))
        }
        Funds::Deposit { amount, .. } => {
            format!("deposited {} to account {account}", money(amount))
        }
        Funds::FundInsurance(amount) => format!("added {} to the insurance fund", money(amount)),
        Funds::WithdrawFees(amount) => format!("withdrew {} of the venue's fees", money(amount)),
        Funds::RequestWithdrawal { amount, ref destination } => {
            format!("requested {} from account {account} to {destination}", money(amount))
        }
        Funds::ConfirmWithdrawal(ref it) => {
            format!("confirmed request {} of account {account}", it.reference)
        }
        Funds::VoidWithdrawal(ref it) => {
            format!("voided request {} of account {account}", it.reference)
        }
        Funds::ReverseDeposit(ref deposit) => {
            format!("reversed deposit {deposit} of account {account}")
        }
        Funds::SubAccountTransfer { sub_account, amount } if amount < Atoms::ZERO => {
            format!("transferred {} from account {sub_account} to {account}", money(-amount))
        }
        Funds::Transfer { to, amount } | Funds::SubAccountTransfer { sub_account: to, amount } => {
            format!("transferred {} from account {account} to {to}", money(amount))
        }
        Funds::Withdraw(amount) => format!("withdrew {} from account {account}", money(amount)),
    };
    let first = format!("reference {} {what} in block {block}", movement.reference);
    if *repeat { format!("a repeat, which moved nothing: {first}") } else { first }
}

pub fn describe_receipt(receipt: &Receipt) -> String {
    let Receipt { call, read, settled, .. } = receipt;
    let outcome = match &receipt.outcome {
        Ok(_) => format!("committed with {} fills", receipt.fills.len()),
        Err(revert) => format!("reverted ({})", revert.to_string().escape_debug()),
    };
    format!("call {call} {outcome}; read boundary {read}, settled at {settled}")
}

/// As it is typed.
pub fn permission_text(permission: Permission) -> String {
    match permission {
        Permission::UnboundActions => "unbound-actions".into(),
        Permission::TraderCalls(program) => format!("trader-calls {program}"),
    }
}

pub fn seconds(time: Millis) -> String {
    Scale::places(3).format(time.0) + " s"
}

fn describe_change(
    ProgramChanged { program, by, change }: &ProgramChanged,
    markets: &Markets,
) -> String {
    match change {
        ProgramChange::Paused(true) => format!("account {by} paused program {program}"),
        ProgramChange::Paused(false) => format!("account {by} resumed program {program}"),
        ProgramChange::HandedOver(Some(heir)) => {
            format!("account {by} handed program {program} to account {heir}")
        }
        ProgramChange::HandedOver(None) => format!("account {by} gave up program {program}"),
        ProgramChange::Delay(delay) => {
            format!("upgrades of program {program} now wait {}", seconds(*delay))
        }
        ProgramChange::Announced(hash) => {
            format!("account {by} announced an upgrade of program {program} to {hash}")
        }
        ProgramChange::Queued(call) => {
            format!("the upgrade of program {program} is queued as call {call}")
        }
        ProgramChange::Upgraded(hash) => format!("program {program} now runs {hash}"),
        ProgramChange::CalledOff => format!("the upgrade of program {program} is called off"),
        ProgramChange::Granted(Some(grant)) => {
            format!("account {by} let program {program} {}", grant_text(grant, markets))
        }
        ProgramChange::Granted(None) => {
            format!("account {by} revoked its grant to program {program}")
        }
    }
}

/// What a program may do.
pub fn grant_text(grant: &LastingGrant, markets: &Markets) -> String {
    let trades = grant.markets.iter().map(|it| {
        let [buy, sell] = [it.buy, it.sell].map(|lots| markets.size(it.market, lots.0));
        format!("buy {buy} and sell {sell} {}, ", markets.name(it.market))
    });
    format!(
        "{}spend {}, with a band of {}, until {} ms",
        String::from_iter(trades),
        money(grant.spend),
        Scale::RATE.format(grant.band.0),
        grant.until
    )
}
