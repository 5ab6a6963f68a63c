//! The boundary that a slow block reads. Planning and settling share it, so that they agree on
//! every read that no call can change.

use crate::{grants::GrantRow, owners::Owners, tracked::Tracked, wake_ups::WakeUps};
use crate::{programs::Programs, queue::Queued, storage::*, viewers::Viewers};
use kestrel_exchange::View;
use kestrel_types::*;
use kestrel_vm::{Code, Context, Entry, HostCall, MarketView, Meter, Reply, Run, Step, gas};
use parking_lot::{RwLock, RwLockReadGuard};
use std::{collections::BTreeSet, sync::Arc};

/// Supplies the fast lane's side of a boundary, which is prepared off the matching thread.
pub trait ViewSource: Send + Sync {
    /// The view of `boundary`, or of a later one if that has been sealed too. If it is not
    /// ready, this either waits for it or gives `None`.
    fn view(&self, boundary: Boundary, wait: bool) -> Option<RwLockReadGuard<'_, View>>;
}

/// A boundary, valid until the next one is sealed.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub boundary: Boundary,
    pub time: Millis,
    pub accounts: AccountIds,
    /// What a check of margin pays for.
    pub margin_stakes: usize,
    /// What its calls run under, whenever they were queued.
    pub rules: Rules,
    pub programs: Arc<RwLock<Programs>>,
    /// As they are now, and not at the boundary.
    pub memory: Arc<RwLock<crate::memory::Memory>>,
    pub viewers: Arc<RwLock<Viewers>>,
    pub owners: Arc<RwLock<Owners>>,
    pub wake_ups: Arc<RwLock<WakeUps>>,
    pub grants: Arc<RwLock<Tracked<GrantRow>>>,
    /// The programs that their owners have paused. Only settling asks, and its copy is kept up.
    pub reducing: Arc<BTreeSet<AccountId>>,
    /// Those that the operator had paused at the boundary, and those whose upgrades were in the queue.
    pub paused: Arc<BTreeSet<AccountId>>,
    pub upgrading: Arc<BTreeSet<AccountId>>,
    pub storage: Storage,
    pub views: Arc<dyn ViewSource>,
    /// Set only in a traced dry run's own copy.
    pub recorder: Option<kestrel_vm::Recorder>,
}

impl Snapshot {
    /// Answers a host call that needs only the boundary, or gives `None` if that would need a wait.
    pub fn read(&self, program: AccountId, call: &HostCall, wait: bool) -> Option<Reply> {
        Some(match call {
            HostCall::GetAtBoundary(key) => {
                Reply::Value(self.storage.get(&StorageKey::new(program, key)))
            }
            HostCall::Code(callee) => {
                let is_closed = self.paused.contains(callee) || self.upgrading.contains(callee);
                Reply::Code(self.code(*callee).filter(|_| !is_closed))
            }
            HostCall::Ownership(id) => {
                Reply::Ownership(self.ownership_at_boundary(*id).map(Box::new))
            }
            HostCall::UnixTime => Reply::Time(self.views.view(self.boundary, wait)?.time()),
            HostCall::Market { market, depth } => {
                let view = self.views.view(self.boundary, wait)?;
                Reply::Market(market_view(&view, *market, *depth as usize))
            }
            _ => unreachable!("{call:?} is not a fixed read"),
        })
    }

    /// Describes an account if the boundary has it, or gives `None` if that would need a wait.
    pub fn account(
        &self,
        id: AccountId,
        wait: bool,
        describe: impl FnOnce(&View) -> AccountInfo,
    ) -> Option<Reply> {
        let view = self.views.view(self.boundary, wait)?;
        let mut account = view.accounts().has(id).then(|| describe(&view));
        let is_sure = !self.rules.doubts_marks()
            || account.as_mut().is_none_or(|it| view.allow_for_doubt(it, self.rules));
        let stakes = account.as_ref().map_or(0, |it| it.positions.len());
        let unpriced = || Reply::Acted(Err(Reject::StalePrice)).after_walking(stakes);
        Some(if is_sure { Reply::Account(account) } else { unpriced() })
    }

    pub fn code(&self, program: AccountId) -> Option<Code> {
        // Compiling, if it is due, must not hold the lock that a seal needs.
        let row = self.programs.read().code(program).cloned();
        row?.code(self.rules)
    }

    /// Charges for a call's code, if it deploys any, and gives the code to run.
    pub fn prepare(&self, queued: &Queued, meter: &mut Meter) -> Result<Code, Revert> {
        let call = &queued.call;
        let is_paused = queued.program().is_some_and(|id| self.paused.contains(&id));
        if queued.is_expired || is_paused || queued.is_put_off {
            // It had a place in the queue, and gets a receipt.
            meter.charge(Gas(gas::START).min(meter.left()))?;
            return Err(if queued.is_expired { Revert::Expired } else { Revert::Paused });
        }
        let existing = |id| self.code(id).ok_or(Revert::Refused(Reject::UnknownProgram));
        match &call.target {
            Target::Program(id) => existing(*id),
            Target::DeployCopy(id) | Target::CopyWithDelay(id, _) => {
                meter.charge(gas::deploy(0)).and_then(|()| existing(*id))
            }
            Target::Deploy(wasm) | Target::DeployWithDelay(wasm, _) => {
                Code::deploy(wasm, self.rules, meter)
            }
            Target::Upgrade(_, wasm) => Some(Code::deploy(wasm, self.rules, meter)?)
                .filter(Code::migrates)
                .ok_or(Revert::Refused(Reject::NotUpgradable)),
        }
    }

    /// Runs a call's program, or the constructor of the program that it deploys, to its first stop.
    pub fn start(
        &self,
        queued: &Queued,
        program: AccountId,
        code: &Code,
        meter: Meter,
    ) -> (Run, Step) {
        let Queued { sender, is_traders, call: Call { target, input, grant, .. }, .. } = queued;
        let entry = match target {
            Target::Program(_) => Entry::Call,
            Target::Upgrade(..) => Entry::Migrate,
            _ => Entry::Init,
        };
        let (boundary, time) = (self.boundary, self.time);
        let context = Context {
            program,
            sender: *sender,
            grant: *grant,
            is_traders: *is_traders,
            is_restricted: queued.is_restricted,
            boundary,
            time,
        };
        Run::start_recorded(code, entry, context, input, meter, self.recorder.as_ref())
    }
}

fn market_view(view: &View, market: MarketId, depth: usize) -> Option<MarketView> {
    let (info, book) = (view.market(market)?, view.book(market)?);
    let best = |side: &[Level]| side.iter().take(depth).map(|at| (at.price, at.lots)).collect();
    Some(MarketView {
        status: view.status_for_programs(info),
        tick_value: info.spec.tick_value,
        mark: info.mark,
        // On the program's clock, so that the mark's age comes out right.
        mark_time: view.on_program_clock(info.mark_time),
        funding_rate: info.funding_rate,
        bids: best(&book.bids),
        asks: best(&book.asks),
    })
}
