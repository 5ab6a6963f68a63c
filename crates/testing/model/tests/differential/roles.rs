//! Histories with several operators, who have few roles and need each other's approval.

use crate::generate::{Mix, World, history_with};
use crate::script::key;
use kestrel_types::*;

impl World {
    pub fn operators(&self) -> OperatorsInfo {
        match self.log.model.query(&Query::Operators) {
            Some(Reply::Operators(info)) => info,
            other => panic!("{other:?}"),
        }
    }

    pub fn operators_key(&mut self) -> PublicKey {
        self.pick(&[key(60), key(61), key(62), key(63), PublicKey::Address([60; 20])])
    }

    pub fn safeguards(&mut self) -> Admin {
        let [daily_cap, approval_above] = [4, 1]
            .map(|times| self.chance(70).then(|| Atoms(self.amount().0.saturating_mul(times))));
        Admin::SetSafeguards(self.chance(85).then_some(Safeguards { daily_cap, approval_above }))
    }

    pub fn operators_act(&mut self) {
        let OperatorsInfo { keys, proposals, .. } = self.operators();
        let ids: Vec<_> =
            proposals.iter().rev().take(4).map(|it| it.id).chain([ProposalId(1)]).collect();
        let (key, proposal) = (self.operators_key(), self.pick(&ids));
        let role =
            self.pick(&[Role::Operator, Role::Operator, Role::Reader, Role::Oracle, Role::Trader]);
        let share = self.pick(&[50, 100]);
        let roles = OperatorRole::ALL.into_iter().filter(|_| self.chance(share)).collect();
        let op = match self.range(0..30) {
            0 => Op::AddKey(KeyGrant { key, role }.into()),
            1 => Op::RevokeKey(KeyId(self.range(2..8))),
            kind => Op::Admin(Box::new(match kind {
                2..6 => Admin::SetOperator { key, roles },
                6..9 => self.safeguards(),
                9..17 => Admin::Approve(proposal),
                17 => Admin::Retract(proposal),
                18..22 => Admin::Deposit { account: self.account(), amount: self.amount() },
                _ => self.admin(),
            })),
        };
        if !keys.is_empty() {
            let (sender, op) = (self.pick(&keys).id, self.maybe_referenced(op));
            self.log.send(AccountId::VENUE, sender, vec![op]);
        }
    }
}

#[test]
fn roles_caps_and_approvals() {
    let mix = Mix { size: 1, admin: 4, extreme: 1, calls: 0, restores: 2 };
    let must_see =
        "Proposed Approved NeedsSecondKey UnknownProposal LastKey Admin:Retract Admin:SetOperator";
    crate::agree_on(|seed| history_with(World::operators_act, seed, mix), 0..60, must_see);
}
