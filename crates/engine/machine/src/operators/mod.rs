//! Decides whether an operator's key may run an operation, and whether alone. See `docs/operators/customers.md`.

mod recovery;
mod tables;

pub(crate) use tables::{OPERATOR_TABLES, OperatorEdits, Operators};

use crate::Machine;
use kestrel_exchange::AMOUNT_MAX;
use kestrel_types::*;

const VENUE: AccountId = AccountId::VENUE;
/// Once the venue has had so many keys, only full keys can add more.
const KEYS_FOR_ANY_ROLE: u32 = crate::keys::KEYS_MAX / 2;

fn check(holds: bool, otherwise: Reject) -> Result<(), Reject> {
    holds.then_some(()).ok_or(otherwise)
}

pub(crate) fn is_about_operators(admin: &Admin) -> bool {
    matches!(admin, Admin::SetOperator { .. } | Admin::SetSafeguards(_) | Admin::Retract(_))
}

fn reversed_by(op: &Op) -> Option<&Reference> {
    let Op::Move(movement) = op else { return None };
    let Funds::ReverseDeposit(deposit) = &movement.funds else { return None };
    Some(deposit)
}

fn makes_a_full_key(op: &Op) -> bool {
    match op {
        Op::AddKey(grant) => grant.role == Role::Operator,
        Op::Admin(it) if let Admin::SetOperator { roles, .. } = &**it => {
            OperatorRole::are_all(roles)
        }
        _ => false,
    }
}

impl Machine {
    /// The live operators' keys whose controls a replica must refuse.
    pub fn keys_without_controls(&self) -> Vec<PublicKey> {
        let without = self.operator_keys().filter(|it| !it.roles.contains(&OperatorRole::Cluster));
        without.map(|it| it.key).collect()
    }

    pub(crate) fn operators_info(&self) -> OperatorsInfo {
        OperatorsInfo {
            keys: self.operator_keys().collect(),
            safeguards: self.operators.safeguards(),
            proposals: self.operators.waiting(self.head.time).cloned().collect(),
        }
    }

    pub(crate) fn operator_keys(&self) -> impl Iterator<Item = OperatorInfo> {
        let live = self.keys.live(VENUE).filter(|it| it.1.role == Role::Operator);
        live.map(|(id, KeyGrant { key, .. })| OperatorInfo {
            id,
            key,
            roles: self.operators.roles(id),
            moved_today: self.operators.moved_today(id, self.head.time),
        })
    }

    /// An address can send no operator's action.
    fn full_keys(&self) -> impl Iterator<Item = OperatorInfo> {
        let native = self.operator_keys().filter(|it| matches!(it.key, PublicKey::Ed25519(_)));
        native.filter(|it| OperatorRole::are_all(&it.roles))
    }

    fn check_roles(&self, key: KeyId, op: &Op) -> Result<Gravity, Reject> {
        let (needs, gravity) = op.authority(|id| self.keys.get((VENUE, id))?.role());
        let gravity = self.left_to_reverse(op).map_or(gravity, Gravity::Moves);
        check(needs.are_met_by(&self.operators.roles(key)), Reject::NotPermitted).map(|()| gravity)
    }

    /// For a reversal, what is unrecovered of its deposit.
    fn left_to_reverse(&self, op: &Op) -> Option<Atoms> {
        Some(self.unrecovered(reversed_by(op)?).ok()?.1)
    }

    /// Runs or proposes an operation of a live operator's key.
    #[cold]
    pub(crate) fn operate(&mut self, key: KeyId, op: &Op) -> Result<(), Reject> {
        let (gravity, now) = (self.check_roles(key, op)?, self.head.time);
        self.check_may_recover(key, op)?;
        let is_repeat =
            matches!(op, Op::Move(it) if self.movements.get(VENUE, &it.reference).is_some());
        let Some(safeguards) = self.operators.safeguards().filter(|_| !is_repeat) else {
            return self.run_for(key, op).map(drop);
        };
        let may_run_alone = match gravity {
            Gravity::Routine => true,
            Gravity::Moves(amount) => {
                let pursued = self.pursued_today(key, reversed_by(op));
                safeguards.allow(amount, self.operators.moved_today(key, now) + pursued)
            }
            // Only a restore leaves so few, and nobody could approve.
            Gravity::ChangesKeys => makes_a_full_key(op) && self.full_keys().count() < 2,
            Gravity::Sets(new) => Safeguards::stricter(Some(safeguards), new) == new,
        };
        if !may_run_alone {
            let proposal = self.operators.propose((key, op), self.generation(), now)?;
            self.emit(VENUE, Event::Proposed(proposal.into()));
            return Ok(());
        } else if !self.run_for(key, op)? {
            return Ok(());
        }
        if gravity == Gravity::ChangesKeys && self.rules().has_recoveries() {
            self.note_unapproved_key();
        } else if let Gravity::Moves(amount @ Atoms(1..)) = gravity {
            let left = self.left_to_reverse(op).filter(|_| self.rules().counts_what_is_recovered());
            self.operators.count_moved(key, amount - left.unwrap_or_default(), now);
            if let Some(deposit) = reversed_by(op) {
                self.note_pursuer(key, deposit);
            }
        }
        Ok(())
    }

    /// Counts an operator's abandoned movement that is about to be made again. Nothing says which key made it, or
    /// whether alone, so it counts for each key that could have. The venue's time may still be the backup's.
    pub(crate) fn count_for_every_key(&mut self, movement: &Movement) {
        if self.operators.safeguards().is_none() || !self.rules().counts_what_is_carried_over() {
            return;
        }
        let (op, now) =
            (Op::Move(movement.clone().into()), self.head.time.max(self.history().time()));
        for key in Vec::from_iter(self.operator_keys().map(|it| it.id)) {
            if let Ok(Gravity::Moves(amount @ Atoms(1..))) = self.check_roles(key, &op) {
                self.operators.count_moved(key, amount, now);
            }
        }
    }

    /// Runs what needs no further approval. Gives false if its rejection has been told.
    fn run_for(&mut self, key: KeyId, op: &Op) -> Result<bool, Reject> {
        let result_at = self.outbox.open.raw.events.len();
        match op {
            Op::AddKey(_) if self.rules().guards_operators_changes() => {
                let is_full_key = OperatorRole::are_all(&self.operators.roles(key));
                check(is_full_key || self.keys.ever(VENUE) < KEYS_FOR_ANY_ROLE, Reject::TableFull)?;
            }
            Op::RevokeKey(id) => self.check_spare(|it| it.id == *id)?,
            Op::Admin(admin) => match **admin {
                Admin::Approve(id) => return self.approve(key, id),
                Admin::Retract(id) => {
                    let proposal = self.operators.proposal(id, self.head.time)?;
                    check(proposal.key == key, Reject::NotPermitted)?;
                }
                Admin::SetOperator { key, .. } if !makes_a_full_key(op) => {
                    self.check_spare(|it| it.key == key)?;
                }
                Admin::SetSafeguards(Some(_)) if self.operators.safeguards().is_none() => {
                    check(self.full_keys().count() >= 2, Reject::NeedsSecondKey)?;
                }
                _ => {}
            },
            _ => {}
        }
        self.run_op(VENUE, op, None)?;
        Ok(!matches!(self.outbox.open.raw.events[result_at].1, Event::Rejected { .. }))
    }

    /// Refuses to lose a full key without which nobody could change keys again.
    fn check_spare(&self, is_lost: impl Fn(OperatorInfo) -> bool) -> Result<(), Reject> {
        let needed = 1 + usize::from(self.operators.safeguards().is_some());
        check(self.full_keys().count() > needed || !self.full_keys().any(is_lost), Reject::LastKey)
    }

    fn approve(&mut self, key: KeyId, id: ProposalId) -> Result<bool, Reject> {
        let proposal = self.operators.proposal(id, self.head.time)?;
        check(proposal.key != key, Reject::NeedsSecondKey)?;
        self.check_roles(key, &proposal.op)?;
        [proposal.key, key].iter().try_for_each(|it| self.check_may_recover(*it, &proposal.op))?;
        let has_run = self.run_for(key, &proposal.op)?;
        if has_run {
            self.begin_recovery(&proposal, key);
            self.operators.drop_proposals(|it| it.id == id);
            self.emit(VENUE, Event::Approved(proposal.into()));
        }
        Ok(has_run)
    }

    /// Runs an action that [`is_about_operators`], and gives its result.
    pub(crate) fn govern(&mut self, admin: &Admin) -> Result<Event, Reject> {
        match *admin {
            Admin::SetOperator { key, ref roles } => self.set_operator(key, roles.clone()),
            Admin::SetSafeguards(new) => self.set_safeguards(new),
            Admin::Retract(id) => {
                self.operators.drop_proposals(|it| it.id == id);
                Ok(Event::Done)
            }
            _ => Err(Reject::NotPermitted),
        }
    }

    fn set_operator(&mut self, key: PublicKey, roles: OperatorRoles) -> Result<Event, Reject> {
        let live = self.operator_keys().find(|it| it.key == key).map(|it| it.id);
        let add =
            || self.keys.add(VENUE, KeyGrant { key, role: Role::Operator }, self.exchange.rules());
        let id = live.map_or_else(add, Ok)?;
        self.operators.set_roles(id, roles);
        Ok(if live.is_some() { Event::Done } else { Event::KeyAdded(id) })
    }

    fn set_safeguards(&mut self, new: Option<Safeguards>) -> Result<Event, Reject> {
        let mut amounts = new.iter().flat_map(|it| [it.daily_cap, it.approval_above]).flatten();
        check(
            amounts.all(|it| (Atoms::ZERO..=AMOUNT_MAX).contains(&it)),
            Reject::AmountOutOfRange,
        )?;
        if new != self.operators.safeguards() && self.rules().guards_operators_changes() {
            // Each has both amounts, and would put back the one that it was not meant to change.
            self.operators
                .drop_proposals(|it| matches!(it.op.authority(|_| None).1, Gravity::Sets(Some(_))));
        }
        self.operators.set_safeguards(new);
        Ok(Event::Done)
    }
}
