//! What an owner does to its program in a fast block. See `docs/programs/reference.md`.

use super::SlowLane;
use crate::{check, owners::*};
use kestrel_exchange::{Exchange, Output};
use kestrel_types::*;
use std::sync::Arc;

const DELAY_MIN: Millis = Millis(1_000);

/// Tells a change to its program's account and to the venue's.
pub(super) fn tell(program: AccountId, by: AccountId, change: ProgramChange, out: &mut Output) {
    let event = Event::ProgramChanged(ProgramChanged { program, by, change }.into());
    out.events.extend([(program, event.clone()), (AccountId::VENUE, event)]);
}

/// The same for a change that an operation made, whose sender is told first.
fn answer(program: AccountId, by: AccountId, change: ProgramChange, out: &mut Output) {
    let own = ProgramChanged { program, by, change: change.clone() };
    out.events.push((by, Event::ProgramChanged(own.into())));
    tell(program, by, change, out);
}

/// Runs an operation for a program's account. Its result is the owner's business, unless an order went.
fn run_for(
    program: AccountId,
    op: &Op,
    exchange: &mut Exchange,
    out: &mut Output,
) -> Result<(), Reject> {
    let first = out.events.len();
    exchange.apply(program, op, out);
    let at = (first..out.events.len()).find(|at| out.events[*at].1.is_result());
    let at = at.expect("an operation has a result");
    if matches!(out.events[at].1, Event::Cancelled { .. }) {
        return Ok(());
    }
    match out.events.remove(at).1 {
        Event::Gone(_) => Err(Reject::UnknownOrder),
        Event::Rejected { reason, .. } => Err(reason),
        _ => Ok(()),
    }
}

impl SlowLane {
    /// Who controls a program now.
    pub fn ownership(&self, program: AccountId) -> Option<Ownership> {
        self.snapshot.ownership_now(program)
    }

    /// The least delay of later deployments' upgrades.
    pub fn upgrade_delay(&self) -> Millis {
        self.snapshot.owners.read().delay_min()
    }

    /// Sets that.
    pub fn set_upgrade_delay(&mut self, delay: Millis) -> Result<(), Reject> {
        check((DELAY_MIN..=UPGRADE_DELAY_MAX).contains(&delay), Reject::TimeOutOfRange)?;
        self.snapshot.owners.write().delay.set((), Some(DelayRow(delay)));
        Ok(())
    }

    /// Runs an [`Op::Manage`], and emits its result unless it fails.
    pub fn manage(
        &mut self,
        [sender, program]: [AccountId; 2],
        action: &Manage,
        exchange: &mut Exchange,
        out: &mut Output,
    ) -> Result<(), Reject> {
        let Ownership { owner, reader, .. } =
            self.ownership(program).ok_or(Reject::UnknownProgram)?;
        let only_cancels = matches!(action, Manage::Cancel(_) | Manage::CancelAll { .. });
        check(Some(sender) == if only_cancels { reader } else { owner }, Reject::NotPermitted)?;
        let first = out.events.len();
        if !only_cancels
            && let Some(change) = self.change([sender, program], action, exchange, out)?
        {
            answer(program, sender, change, out);
        }
        if let Some(op) = action.on_exchange() {
            run_for(program, &op, exchange, out)?;
        }
        out.events.insert(first, (sender, Event::Done));
        Ok(())
    }

    fn change(
        &mut self,
        [owner, program]: [AccountId; 2],
        action: &Manage,
        exchange: &mut Exchange,
        out: &mut Output,
    ) -> Result<Option<ProgramChange>, Reject> {
        let mut row = self.snapshot.owners.read().rows[&program];
        let change = match *action {
            Manage::Pause | Manage::Resume if row.is_paused != (*action == Manage::Pause) => {
                row.is_paused = !row.is_paused;
                self.note_pause(program, row.is_paused);
                ProgramChange::Paused(row.is_paused)
            }
            Manage::HandOver(heir) => {
                let can_own = |it| {
                    exchange.account_ids().has(it)
                        && it != AccountId::VENUE
                        && !exchange.is_fund(it)
                        && self.program(it).is_none()
                };
                check(heir.is_none_or(can_own), Reject::UnknownAccount)?;
                if heir == row.owner {
                    return Ok(None);
                } else if self.call_off(program, exchange, out) {
                    answer(program, owner, ProgramChange::CalledOff, out);
                }
                row.owner = heir;
                ProgramChange::HandedOver(heir)
            }
            Manage::SetDelay(delay) => {
                check((row.delay..=UPGRADE_DELAY_MAX).contains(&delay), Reject::TimeOutOfRange)?;
                self.check_not_upgrading(program)?;
                if delay == row.delay {
                    return Ok(None);
                }
                self.put_off_upgrade(program, delay - std::mem::replace(&mut row.delay, delay));
                ProgramChange::Delay(delay)
            }
            Manage::Announce(ref upgrade) => {
                ProgramChange::Announced(self.announce([owner, program], upgrade, exchange, out)?)
            }
            Manage::CallOff => {
                self.check_not_upgrading(program)?;
                return Ok(self
                    .call_off(program, exchange, out)
                    .then_some(ProgramChange::CalledOff));
            }
            _ => return Ok(None),
        };
        self.snapshot.owners.write().rows.set(program, Some(row));
        Ok(Some(change))
    }

    /// Keeps up the set that settling asks.
    pub(super) fn note_pause(&mut self, program: AccountId, is_paused: bool) {
        if is_paused != self.snapshot.reducing.contains(&program) {
            let reducing = Arc::make_mut(&mut self.snapshot.reducing);
            _ = if is_paused { reducing.insert(program) } else { reducing.remove(&program) };
        }
    }

    /// A restore brings back users who had left, and grants that were used or revoked.
    pub fn note_restore(&mut self, exchange: &mut Exchange, out: &mut Output) {
        let stages = self.snapshot.owners.read().stages.clone();
        for program in stages.into_keys() {
            self.stop_upgrade(program, exchange, out);
        }
        let mut grants = self.snapshot.grants.write();
        while let Some((&key, _)) = grants.first_key_value() {
            grants.set(key, None);
        }
    }
}
