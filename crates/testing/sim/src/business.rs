//! The requests that need rules 5, which clients send on top of their [workload](crate::workload).
//!
//! They name what the streams have told of so far, so most take effect, and some race each other.

use crate::{
    Trouble,
    env::Env,
    workload::{MARK, MARKET, Part, TRADERS, new_order, recent_order},
};
use kestrel_check::Record;
use kestrel_examples::probe;
use kestrel_types::*;

/// It deploys the program.
const OWNER: AccountId = TRADERS[0];
/// It opens the sub-account.
pub(crate) const MASTER: AccountId = TRADERS[1];
pub(crate) const UPGRADE_DELAY: Millis = Millis(1_000);

impl Env {
    /// Whether a client does some business now. Before an activation a little is sent, to be refused.
    pub fn does_business(&mut self) -> bool {
        let is_early = self.weather.has(Trouble::Upgrade) && self.counted("done: activated") == 0;
        self.chance(self.weather.business / if is_early { 10.0 } else { 1.0 })
    }

    /// The sub-account, if this history has told of it.
    pub fn sub_account(&self) -> Option<AccountId> {
        self.told(MASTER).find_map(|event| match event {
            Event::AccountOpened(account) => Some(*account),
            _ => None,
        })
    }

    /// An account's events, newest first.
    fn told(&self, account: AccountId) -> impl Iterator<Item = &Event> {
        self.history.iter().rev().flat_map(move |(_, record)| match record {
            Record::Update { update, .. } if update.head.account == account => {
                update.events.iter().rev()
            }
            _ => [].iter().rev(),
        })
    }

    /// One of the last few things of a kind that the venue's account was told.
    fn recall<T>(&mut self, kind: impl Fn(&Event) -> Option<T>) -> Option<T> {
        let back = self.pick(&[1, 1, 2, 3]);
        self.told(AccountId::VENUE).filter_map(kind).take(back).last()
    }
}

/// A request, or nothing. `orders` counts the client's order ids.
pub(crate) fn request(part: Part, orders: &mut u64, env: &mut Env) -> Vec<Op> {
    let account = match part {
        Part::Oracle => return Vec::new(),
        Part::Operator => return (0..2).map(|_| Op::Admin(setting(env).into())).collect(),
        Part::Custody => return (0..3).filter_map(|_| custody_step(env)).collect(),
        Part::Approver => return Vec::from_iter(proposal(Admin::Approve, env)),
        Part::Trader(account) | Part::SubAccount(account) => account,
    };
    let amount = Atoms(env.pick(&[10_000_000, 20_000_000, 1 << 29]));
    vec![match env.draw(0..16) {
        0..3 => return bracket(orders, env),
        3 => supersede(orders, env),
        4 | 5 => movement(Funds::RequestWithdrawal { amount, destination: reference(0) }, env),
        6 => movement(Funds::Transfer { to: env.pick(&TRADERS), amount }, env),
        7 => Op::Grant { program: env.probe, grant: env.chance(0.8).then(|| grant(env).into()) },
        8 => schedule(account, orders, env),
        // An agent's end would cancel a deployment that was queued under earlier rules.
        9 if account != OWNER || env.told(OWNER).any(|it| matches!(it, Event::Receipt(_))) => {
            let (key, until) = (PublicKey::Address([env.draw(1..=255); 20]), soon(env));
            Op::ApproveAgent(
                Agent { name: "bot".into(), key: Some(key), until: Some(until) }.into(),
            )
        }
        _ if account == OWNER => management(orders, env).of(env.probe),
        15 if account == MASTER => firm_limits(env),
        _ if account == MASTER
            && let Some(sub_account) = env.sub_account() =>
        {
            let amount = Atoms(env.pick(&[1 << 34, 1 << 34, -(1 << 33)]));
            movement(Funds::SubAccountTransfer { sub_account, amount }, env)
        }
        _ if account == MASTER => Op::OpenSubAccount("hedging".into()),
        _ => return bracket(orders, env),
    }]
}

/// Gives the sub-account back, if a restore could not tell that its opening was committed.
pub(crate) fn cure(part: Part, env: &Env) -> Option<Op> {
    let (_, Entry::Restore(restore)) = env.begun.as_ref()?.amends.as_ref()? else { return None };
    let account = env.sub_account().filter(|it| restore.unsure_keys.contains(&(*it, KeyId(0))))?;
    let grant = Box::new(Admin::GrantOwner { account, key: Part::Trader(MASTER).public_key() });
    let (done, op) = (Event::Administered(grant.clone()), Op::Admin(grant));
    match part {
        _ if env.told(AccountId::VENUE).any(|event| *event == done) => None,
        Part::Operator => Some(op),
        Part::Approver => env.told(AccountId::VENUE).find_map(|event| match event {
            Event::Proposed(it) if it.op == op => Some(Op::Admin(Admin::Approve(it.id).into())),
            _ => None,
        }),
        _ => None,
    }
}

/// Something to read after a request.
pub(crate) fn query(account: AccountId, env: &mut Env) -> Query {
    match (account, env.draw(0..4)) {
        (AccountId::VENUE, 0) => Query::Operators,
        (AccountId::VENUE, 1) => Query::PendingWithdrawals { account: None, after: None },
        (AccountId::VENUE, 2) => Query::Withdrawals,
        (_, 0) => Query::Profile(account),
        (_, 1) => Query::Grants(account),
        (_, 2) => Query::Fees(Some(account)),
        _ => Query::Ownership(env.probe),
    }
}

fn soon(env: &mut Env) -> Millis {
    env.wall() + Millis(env.draw(100..2_000))
}

fn reference(number: u64) -> Reference {
    format!("step-{number}").parse().expect("it is short and plain")
}

/// Some references are used again, for the same movement or another.
fn movement(funds: Funds, env: &mut Env) -> Op {
    let reference = reference(env.now.as_secs() * 20 + env.draw(0..20));
    Op::Move(Movement { reference, funds }.into())
}

/// Most lift the switch that an earlier one has turned on.
fn firm_limits(env: &mut Env) -> Op {
    let account = env.pick(&[None, env.sub_account()]);
    if env.chance(0.3) {
        return Op::kill_switch(account, true);
    }
    let most = env.chance(0.2).then_some(Atoms(1));
    let changes = [FirmChange::Blocked(false), FirmChange::PositionMax(most)].into();
    Op::SetFirmLimits { account, changes }
}

fn setting(env: &mut Env) -> Admin {
    use AccountStatus::*;
    // A restriction would cancel the deployment.
    let is_deployed = env.told(OWNER).any(|event| matches!(event, Event::Receipt(_)));
    let account = env.pick(&TRADERS[usize::from(!is_deployed)..]);
    match env.draw(0..14) {
        0 => fee_tiers(env.draw(-100..100)),
        1 | 2 => Admin::SetFeeTier { account, tier: FeeTier(env.draw(0..=2)) },
        3..6 => Admin::SetTwoStepWithdrawals { on: env.chance(0.8) },
        6 | 7 => {
            let daily_cap = env.pick(&[None, Some(Atoms(30_000_000))]);
            let approval_above = Some(Atoms(env.pick(&[1, 10_000_000])));
            Admin::SetSafeguards(
                env.chance(0.7).then_some(Safeguards { daily_cap, approval_above }),
            )
        }
        8..11 => {
            let strict = env.pick(&[NoWithdrawals, ReduceOnly, Frozen]);
            Admin::SetAccountStatus {
                account,
                status: if env.chance(0.25) { strict } else { Active },
            }
        }
        11 => {
            let [open_orders_max, ops_per_block_max] =
                [(); 2].map(|()| env.chance(0.3).then(|| env.draw(0..6)));
            let ceilings = SomeAccountLimits { open_orders_max, ops_per_block_max };
            Admin::SetAccountCeilings { account, ceilings }
        }
        12 => Admin::CancelOrders { account, market: env.pick(&[None, Some(MARKET)]) },
        _ => Admin::HoldWithdrawals { held: env.chance(0.1) },
    }
}

pub(crate) fn fee_tiers(maker: i32) -> Admin {
    Admin::SetFeeTiers([300, 200].map(|it| FeeRates { maker: Ppm(maker), taker: Ppm(it) }).into())
}

fn proposal(action: fn(ProposalId) -> Admin, env: &mut Env) -> Option<Op> {
    env.recall(|event| match event {
        Event::Proposed(it) => Some(Op::Admin(action(it.id).into())),
        _ => None,
    })
}

fn custody_step(env: &mut Env) -> Option<Op> {
    let request = |event: &Event| match event {
        Event::CustodyStep(it) if matches!(it.step, CustodyStepKind::Requested { .. }) => {
            let (account, reference, amount) = (it.account, it.reference.clone(), it.amount);
            Some(RequestedWithdrawal { account, reference, amount })
        }
        _ => None,
    };
    let deposit = |event: &Event| match event {
        Event::Moved(it) if matches!(it.movement.funds, Funds::Deposit { .. }) => {
            Some(it.movement.reference.clone())
        }
        _ => None,
    };
    let funds = match env.draw(0..10) {
        0..3 => Funds::ConfirmWithdrawal(env.recall(request)?),
        3..5 => Funds::VoidWithdrawal(env.recall(request)?),
        5..7 => Funds::ReverseDeposit(env.recall(deposit)?),
        7 => Funds::Deposit { account: env.pick(&TRADERS), amount: Atoms(1 << 26) },
        8 => return proposal(Admin::Retract, env),
        _ => {
            return env.recall(|event| match event {
                Event::Moved(it) => Some(Op::Move(it.movement.clone().into())),
                _ => None,
            });
        }
    };
    Some(movement(funds, env))
}

fn trigger(kind: fn(Ticks) -> Trigger, env: &mut Env) -> OrderExtras {
    OrderExtras { tag: None, trigger: Some(kind(Ticks(env.draw(MARK - 2..=MARK + 2)))) }
}

/// Some have their stop moved at once.
fn bracket(orders: &mut u64, env: &mut Env) -> Vec<Op> {
    let entry = new_order(orders, env);
    let [stop, take_profit, moved] = [(); 3].map(|()| Order {
        side: entry.side.opposite(),
        lots: env.pick(&[entry.lots, Lots::WHOLE_POSITION]),
        tif: env.pick(&[TimeInForce::GoodTillCancel, TimeInForce::ImmediateOrCancel]),
        reduce_only: true,
        ..new_order(orders, env)
    });
    let (exit, other_exit) = (stop.client_id, Some(take_profit.client_id));
    let bracket =
        Bracket { market: MARKET, side: entry.side, entry: entry.client_id, exit, other_exit };
    let mut ops = vec![
        Op::Bracket(bracket.into()),
        Op::place(entry),
        Op::Place { order: stop, extras: Some(trigger(Trigger::Stop, env).into()) },
        Op::Place { order: take_profit, extras: Some(trigger(Trigger::TakeProfit, env).into()) },
    ];
    if env.chance(0.3) {
        let (name, extras) = (OrderRef::Id(exit), trigger(Trigger::Stop, env));
        ops.push(Op::Supersede(Modify { name, order: moved, extras }.into()));
    }
    ops
}

fn supersede(orders: &mut u64, env: &mut Env) -> Op {
    let (name, order) = (OrderRef::Id(recent_order(*orders, env)), new_order(orders, env));
    let tag = env.chance(0.6).then(|| OrderTag((*orders).into()));
    Op::Supersede(Modify { name, order, extras: OrderExtras { tag, trigger: None } }.into())
}

fn grant(env: &mut Env) -> LastingGrant {
    LastingGrant {
        until: soon(env) + Millis(env.pick(&[2_000, 100_000])),
        spend: Atoms(60),
        band: Ppm(env.pick(&[0, 10_000])),
        markets: vec![GrantedLots { market: MARKET, buy: Lots(8), sell: Lots(8) }],
    }
}

/// A call that funds the program and quotes for it, and uses a lasting grant both at once and in a wake-up.
fn schedule(sender: AccountId, orders: &mut u64, env: &mut Env) -> Op {
    let (user, tif) = (env.pick(&TRADERS), TimeInForce::ImmediateOrCancel);
    let mut script = vec![
        probe::ownership(env.probe),
        probe::take(user, Atoms(env.draw(1..50))).granted().handled(),
        probe::orders(user, &[Op::place(Order { tif, ..new_order(orders, env) })])
            .granted()
            .handled(),
        probe::store_digest(b"k"),
    ];
    let at = if env.chance(0.5) { soon(env) } else { Millis(0) };
    let (wake, margin) = (probe::wake(env.draw(0..3), at, 200_000, &script), Atoms(1 << 31));
    script.extend(
        [probe::take(sender, margin), probe::pay(env.probe, margin), wake]
            .map(probe::Step::handled),
    );
    script.push(probe::orders(env.probe, &[Op::place(new_order(orders, env))]).handled());
    let call = probe::call(env.probe, &script, Grant { spend: margin, trade: false });
    Op::Call(Call { gas_limit: Gas(500_000), late_gas_limit: Gas(500_000), ..call }.into())
}

fn management(orders: &u64, env: &mut Env) -> Manage {
    match env.draw(0..12) {
        0 => Manage::Cancel(OrderRef::Id(recent_order(*orders, env))),
        1 => Manage::CancelAll { market: None },
        2 => Manage::SetDeadMan { at: Some(soon(env)) },
        3 => {
            let (window, size, freeze) = (Millis(1_000), Some(Atoms(1)), Some(Millis(500)));
            let protection = Some(Protection { window, size, net: None, freeze }.into());
            Manage::Protect { market: None, protection }
        }
        4 => Manage::Pause,
        5 | 6 => Manage::Resume,
        7 if env.chance(0.5) => Manage::HandOver(env.pick(&[None, Some(MASTER)])),
        7 => Manage::SetDelay(UPGRADE_DELAY + Millis(500)),
        8 => Manage::CallOff,
        _ => {
            let migration = if env.chance(0.8) { probe::store_digest(b"k") } else { probe::trap() };
            Manage::Announce(probe::upgrade(env.draw(0..3), &[probe::get(b"k"), migration]))
        }
    }
}

/// The name under which an event is counted, to show that storms reach it.
pub(crate) fn outcome(head: UpdateHead, event: &Event) -> Option<&'static str> {
    Some(match event {
        Event::Triggered { .. } => "business: an exit fired",
        Event::Removed { reason, .. } => match reason {
            RemoveReason::Bracket => "business: a bracket removed an order",
            RemoveReason::Superseded => "business: an order was superseded",
            RemoveReason::Operator => "business: the operator removed an order",
            RemoveReason::Firm => "business: a kill switch removed an order",
            _ => return None,
        },
        Event::Rejected { reason: Reject::AccountRestricted, .. } => "business: a status refused",
        Event::Filled(fill) if fill.fee < Atoms::ZERO => "business: a tier earned a rebate",
        Event::Approved(_) => "business: a proposal ran",
        Event::CustodyStep(it) => match it.step {
            CustodyStepKind::Requested { .. } => return None,
            CustodyStepKind::Confirmed { .. } => "business: a withdrawal was confirmed",
            CustodyStepKind::Voided { .. } => "business: a withdrawal was voided",
            CustodyStepKind::Reversed { .. } => "business: a deposit was reversed",
        },
        Event::Transfer { reason: TransferReason::Transfer(_), .. } => "business: a transfer",
        Event::Transfer { reason: TransferReason::SubAccount(_), .. } => {
            "business: a sub-account's transfer"
        }
        Event::Moved(it)
            if head.answer.is_none()
                && it.movement.funds.needs_reference()
                && it.sender() == head.account =>
        {
            "business: a restore did a step again"
        }
        Event::ProgramChanged(it) => match it.change {
            ProgramChange::Upgraded(_) => "business: an upgrade",
            ProgramChange::HandedOver(_) => "business: a hand-over",
            ProgramChange::Granted(Some(_)) => "business: a lasting grant",
            _ => return None,
        },
        Event::Queued { .. } if head.answer.is_none() => "business: a wake-up",
        _ => return None,
    })
}
