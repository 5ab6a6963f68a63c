//! Reads a program's request out of its memory, and checks its sizes and rights.

use crate::{Context, HostCall, RiskAction, StoredKey, guest::RawRequest, limits::*};
use bytes::Bytes;
use kestrel_abi::{self as abi, flag, kind};
use kestrel_types::*;
use zerocopy::{FromBytes, TryFromBytes};

/// What a program asks for. Only `Call` and `Host` reach the driver.
pub enum Request {
    Context,
    Pad(Gas),
    Owner,
    Fetch,
    Script,
    Defer,
    MulDiv(abi::MulDiv),
    Return(Vec<u8>),
    Abort(String),
    Emit(Bytes),
    Call { program: AccountId, grant: Grant, input: Vec<u8>, handles_refusal: bool },
    Host { call: HostCall, handles_refusal: bool, positions: bool },
}

/// What a script seems set to do. It is only a hint.
pub enum Intent<'a> {
    /// Read or add to the value under this key.
    Read(&'a [u8]),
    /// Write or delete it.
    Write(&'a [u8]),
    /// Place this order, as the first of a batch.
    Place(Order),
}

pub fn intent<'a>(raw: &RawRequest, memory: &'a [u8]) -> Option<Intent<'a>> {
    use abi::Op::*;
    let key = memory.get(raw.head.range()).filter(|key| key.len() <= KEY_MAX);
    match op_of(raw)? {
        Get | Add | Tally => key.map(Intent::Read),
        Set | Delete => key.map(Intent::Write),
        Trade | Orders => {
            let (first, _) = abi::Order::read_from_prefix(memory.get(raw.tail.range())?).ok()?;
            placed(first).map(Intent::Place)
        }
        _ => None,
    }
}

/// Which host call it is, under any rules that have it.
#[inline]
pub fn op_of(raw: &RawRequest) -> Option<abi::Op> {
    abi::Op::try_read_from_bytes(&[u8::try_from(raw.op & !abi::HANDLE_REFUSAL).ok()?]).ok()
}

pub fn decode(
    raw: &RawRequest,
    memory: &[u8],
    rules: Rules,
    sender: AccountId,
) -> Result<Request, Revert> {
    let op = op_of(raw)
        .filter(|op| *op != abi::Op::Appraise || rules.doubts_marks())
        .filter(|op| (*op as u8) < abi::Op::Trade as u8 || rules.has_risk_actions())
        .filter(|op| *op != abi::Op::Sees || rules.serves_funds())
        .filter(|op| (*op as u8) < abi::Op::Defer as u8 || rules.scripts_compose())
        .filter(|op| (*op as u8) < abi::Op::Wake as u8 || rules.has_owners())
        .ok_or_else(|| Revert::Trapped(format!("unknown host call {}", raw.op)))?;
    let handles_refusal = raw.op & abi::HANDLE_REFUSAL != 0
        && (!matches!(op, abi::Op::Trade | abi::Op::Call) || rules.scripts_compose());
    let (head, tail) = (raw.head.of(memory)?, raw.tail.of(memory)?);
    let key = || bounded::<StoredKey>("a key", head, KEY_MAX);
    let money = || read::<abi::Money>(head).map(|m| (AccountId(m.account), Atoms(m.amount)));
    let mut positions = false;
    let mut account = || {
        let query = read::<abi::AccountQuery>(head)?;
        positions = query.positions != 0;
        Ok::<_, Revert>(AccountId(query.account))
    };
    let call = match op {
        abi::Op::Context => {
            let total = u64::read_from_bytes(head).ok().filter(|_| rules.pads_gas());
            return Ok(total.map_or(Request::Context, |it| Request::Pad(Gas(it))));
        }
        abi::Op::Owner => match u32::read_from_bytes(head) {
            Ok(program) if rules.has_owners() => HostCall::Ownership(AccountId(program)),
            _ => return Ok(Request::Owner),
        },
        abi::Op::Fetch => return Ok(Request::Fetch),
        abi::Op::Script => return Ok(Request::Script),
        abi::Op::Defer => return Ok(Request::Defer),
        abi::Op::MulDiv => return read(head).map(Request::MulDiv),
        abi::Op::Return => return bounded("the output", tail, INPUT_MAX).map(Request::Return),
        abi::Op::Abort => return Ok(Request::Abort(message(tail))),
        abi::Op::Emit => {
            return Ok(Request::Emit(bounded::<Vec<u8>>("an event", tail, EVENTS_MAX)?.into()));
        }
        abi::Op::Call => return program_call(read(head)?, tail, handles_refusal),
        abi::Op::Get => HostCall::Get(key()?),
        abi::Op::GetAtBoundary => HostCall::GetAtBoundary(key()?),
        abi::Op::Set => HostCall::Set { key: key()?, value: Some(value(tail)?) },
        abi::Op::Delete => HostCall::Set { key: key()?, value: None },
        abi::Op::Cash => HostCall::Cash,
        abi::Op::Market => {
            let abi::MarketQuery { market, depth } = read(head)?;
            HostCall::Market { market: MarketId(market), depth: DEPTH_MAX.min(depth.into()) }
        }
        abi::Op::Account => HostCall::Account(account()?),
        abi::Op::CurrentAccount => match account()? {
            account if positions => HostCall::CurrentAccount(account),
            account => HostCall::CurrentTotals(account),
        },
        abi::Op::Appraise => HostCall::Appraise { account: account()?, positions },
        abi::Op::Add | abi::Op::Tally => {
            HostCall::Add { key: key()?, amounts: amounts(tail)?, prunes: op == abi::Op::Tally }
        }
        abi::Op::Orders => HostCall::Orders {
            account: AccountId(read(head)?),
            ops: ops(tail, rules)?,
            strict: !handles_refusal,
        },
        abi::Op::Take => money().map(|(from, amount)| HostCall::Take { from, amount })?,
        abi::Op::Pay => money().map(|(to, amount)| HostCall::Pay { to, amount })?,
        abi::Op::RequireMargin => {
            money().map(|(account, free)| HostCall::RequireMargin { account, free })?
        }
        abi::Op::UnixTime => HostCall::UnixTime,
        abi::Op::Wake => HostCall::Wake(wake_up(read(head)?, tail)?.into()),
        abi::Op::TakeGranted => {
            money().map(|(from, amount)| HostCall::TakeGranted { from, amount })?
        }
        abi::Op::OrdersGranted => HostCall::OrdersGranted {
            account: AccountId(read(head)?),
            ops: ops(tail, rules)?,
            strict: !handles_refusal,
        },
        abi::Op::Trade if handles_refusal => {
            HostCall::Risk(RiskAction::TryTrade(ops(tail, rules)?, read(head)?))
        }
        abi::Op::Trade => HostCall::Risk(RiskAction::Trade(ops(tail, rules)?, read(head)?)),
        abi::Op::Measure => HostCall::Risk(RiskAction::Measure { sure: read::<u32>(head)? != 0 }),
        abi::Op::LimitLoss => HostCall::Risk(RiskAction::LimitLoss(Atoms(read(head)?))),
        abi::Op::Unwind => HostCall::Risk(RiskAction::unwind(read(head)?, tail, sender, rules)?),
        abi::Op::Sees => {
            let [account, viewer] = read::<[u32; 2]>(head)?.map(AccountId);
            HostCall::Sees { account, viewer }
        }
        abi::Op::Liquidate => {
            let abi::Liquidate { account, market, .. } = read(head)?;
            HostCall::Liquidate { account: AccountId(account), market: MarketId(market) }
        }
    };
    Ok(Request::Host { call, handles_refusal, positions })
}

/// Checks amounts and rights, and gives what the call would use of the sender's grant.
#[inline]
pub fn permit(call: &HostCall, context: &Context) -> Result<Atoms, Reject> {
    let Context { program, sender, grant, .. } = *context;
    match *call {
        HostCall::Take { amount, .. }
        | HostCall::TakeGranted { amount, .. }
        | HostCall::Pay { amount, .. }
        | HostCall::RequireMargin { free: amount, .. }
            if !(1..=AMOUNT_MAX).contains(&amount.0) =>
        {
            Err(Reject::AmountOutOfRange)
        }
        HostCall::Take { from, amount } if from != program => {
            (from == sender && amount <= grant.spend).then_some(amount).ok_or(Reject::NotPermitted)
        }
        HostCall::Orders { account, .. } if account != program => {
            (account == sender && grant.trade).then_some(Atoms::ZERO).ok_or(Reject::NotPermitted)
        }
        HostCall::Risk(RiskAction::Unwind { ref ask, .. }) if ask.way() == abi::manner::IN_KIND => {
            grant.trade.then_some(Atoms::ZERO).ok_or(Reject::NotPermitted)
        }
        // Who else may see an account is that account's secret.
        HostCall::Sees { viewer, .. } if viewer != program && viewer != sender => {
            Err(Reject::NotPermitted)
        }
        _ => Ok(Atoms::ZERO),
    }
}

pub fn too_large(what: &str, limit: usize) -> Revert {
    Revert::Trapped(format!("{what} passed the limit of {limit} bytes"))
}

fn bounded<T: for<'a> From<&'a [u8]>>(what: &str, bytes: &[u8], limit: usize) -> Result<T, Revert> {
    if bytes.len() > limit {
        return Err(too_large(what, limit));
    }
    Ok(bytes.into())
}

fn value(bytes: &[u8]) -> Result<Bytes, Revert> {
    if bytes.len() > VALUE_MAX {
        return Err(too_large("a value", VALUE_MAX));
    }
    crate::draft_value(bytes, |_| Ok(()))
}

fn read<T: FromBytes>(bytes: &[u8]) -> Result<T, Revert> {
    T::read_from_bytes(bytes).map_err(|_| Revert::Trapped("a host call has the wrong size".into()))
}

pub fn message(bytes: &[u8]) -> String {
    String::from_utf8_lossy(&bytes[..bytes.len().min(MESSAGE_MAX)]).into_owned()
}

fn program_call(call: abi::Call, input: &[u8], handles_refusal: bool) -> Result<Request, Revert> {
    Ok(Request::Call {
        program: AccountId(call.program),
        grant: Grant { spend: Atoms(call.spend), trade: call.trade != 0 },
        input: bounded("an input", input, INPUT_MAX)?,
        handles_refusal,
    })
}

fn wake_up(wake: abi::Wake, input: &[u8]) -> Result<WakeUp, Revert> {
    Ok(WakeUp {
        name: wake.name,
        at: Millis(wake.at),
        input: bounded::<Vec<u8>>("a wake-up's input", input, WAKE_INPUT_MAX)?.into(),
        gas_limit: Gas(wake.gas_limit.into()),
        late_gas_limit: Gas(wake.late_gas_limit.into()),
    })
}

fn amounts(bytes: &[u8]) -> Result<Vec<i128>, Revert> {
    let amounts = bytes.chunks(size_of::<i128>());
    if !(1..=COUNTERS_MAX).contains(&amounts.len()) {
        return Err(Revert::Trapped(format!("a value holds 1 to {COUNTERS_MAX} counters")));
    }
    amounts.map(read).collect()
}

fn ops(bytes: &[u8], rules: Rules) -> Result<Vec<Op>, Revert> {
    let mut ops = Vec::new();
    read_ops(bytes, rules, &mut ops).map(|()| ops)
}

/// Replaces `ops` with a batch.
pub fn read_ops(bytes: &[u8], rules: Rules, ops: &mut Vec<Op>) -> Result<(), Revert> {
    let mut orders = bytes.chunks(size_of::<abi::Order>());
    if orders.len() > BATCH_MAX {
        return Err(Revert::Trapped(format!("a batch has more than {BATCH_MAX} operations")));
    }
    ops.clear();
    ops.reserve(orders.len());
    while let Some(order) = orders.next() {
        let order: abi::Order = read(order)?;
        match placed(order) {
            Some(order) => ops.push(Op::place(order)),
            None if order.kind == kind::LADDER && rules.serves_makers() => {
                ops.push(ladder(order, &mut orders)?)
            }
            None => ops.push(other_op(order)?),
        }
    }
    Ok(())
}

fn ladder<'a>(head: abi::Order, rest: &mut impl Iterator<Item = &'a [u8]>) -> Result<Op, Revert> {
    let mut sides = [Vec::new(), Vec::new()];
    for _ in 0..head.lots {
        let level = rest.next().map(read::<abi::Order>).transpose()?;
        let Some(level) = level.filter(|it| it.kind == kind::POST_ONLY) else {
            return Err(Revert::Trapped("a ladder lacks some of its post-only orders".into()));
        };
        let (price, lots) = (Ticks(level.price), Lots(level.lots));
        sides[usize::from(level.flags & flag::SELL != 0)].push(Level { price, lots });
    }
    let ([bids, asks], first_id) = (sides, ClientOrderId(head.client_id));
    Ok(Op::Quote(Ladder { market: MarketId(head.market), first_id, bids, asks }.into()))
}

#[inline(always)]
fn placed(order: abi::Order) -> Option<Order> {
    let tif = match order.kind {
        kind::GOOD_TILL_CANCEL => TimeInForce::GoodTillCancel,
        kind::IMMEDIATE_OR_CANCEL => TimeInForce::ImmediateOrCancel,
        kind::POST_ONLY => TimeInForce::PostOnly,
        kind::FILL_OR_KILL => TimeInForce::FillOrKill,
        _ => return None,
    };
    Some(Order {
        client_id: ClientOrderId(order.client_id),
        market: MarketId(order.market),
        side: if order.flags & flag::SELL == 0 { Side::Buy } else { Side::Sell },
        price: Ticks(order.price),
        lots: Lots(order.lots),
        tif,
        reduce_only: order.flags & flag::REDUCE_ONLY != 0,
    })
}

fn other_op(order: abi::Order) -> Result<Op, Revert> {
    let (client_id, price, lots) =
        (ClientOrderId(order.client_id), Ticks(order.price), Lots(order.lots));
    match order.kind {
        kind::REPLACE => Ok(Op::Replace { order: OrderRef::Id(client_id), price, lots }),
        kind::CANCEL => Ok(Op::cancel(client_id)),
        kind::CANCEL_MARKET => Ok(Op::CancelAll { market: Some(MarketId(order.market)) }),
        kind::CANCEL_ALL => Ok(Op::CancelAll { market: None }),
        other => Err(Revert::Trapped(format!("unknown kind of order {other}"))),
    }
}
