//! Histories in which operators recover accounts, and owners veto.

use crate::generate::{Mix, World, first_key, history_with};
use crate::script::{OPERATOR, Step, key};
use kestrel_types::*;

impl World {
    pub fn send_admin(&mut self, sender: KeyId, admin: Admin) {
        self.log.send(AccountId::VENUE, sender, vec![Op::Admin(admin.into())]);
    }

    /// Opens accounts whose delay a history outlasts, and turns safeguards on.
    fn prepare_recoveries(&mut self) {
        let delay = Millis(self.range(1_000..1_300));
        self.send_admin(OPERATOR, Admin::SetRecoveryDelay(delay));
        for owner in 30..33 {
            let (account, deposit) = (self.log.model.next_account(), self.amount());
            self.send_admin(OPERATOR, Admin::OpenAccount { owners: vec![key(owner)], deposit });
            self.traders.extend((self.log.model.next_account() != account).then_some(account));
        }
        let roles = OperatorRole::ALL.into();
        self.send_admin(OPERATOR, Admin::SetOperator { key: key(64), roles });
        self.send_admin(OPERATOR, Admin::SetSafeguards(Some(Safeguards::default())));
    }

    pub fn recoveries_act(&mut self) {
        let OperatorsInfo { keys, safeguards, proposals } = self.operators();
        if safeguards.is_none() && self.traders.len() < 20 && self.chance(30) {
            return self.prepare_recoveries();
        }
        let newest = self.traders[self.traders.len().saturating_sub(4)..].to_vec();
        let account = if self.chance(90) { self.pick(&newest) } else { self.account() };
        let key = self.pick(&[key(30), key(40), key(41), key(42), PublicKey::Address([40; 20])]);
        let senders = Vec::from_iter(keys.iter().map(|it| it.id).chain([OPERATOR]));
        let last = proposals.last().map_or(ProposalId(1), |it| it.id);
        let admin = match self.range(0..100) {
            0..10 => return self.operators_act(),
            10..12 => {
                let sender = KeyId(first_key(account).0 + self.pick(&[0, 0, 1]));
                return self.log.send(account, sender, vec![Op::VetoRecovery]);
            }
            12 => {
                let op = Op::OpenSubAccount("a".into());
                return self.log.send(account, first_key(account), vec![op]);
            }
            13 => Admin::CancelRecovery { account },
            14 => Admin::SetRecoveryDelay(Millis(self.pick(&[999, 1_000, 1_500, u64::MAX]))),
            15..20 => Admin::GrantOwner { account, key },
            20..50 => Admin::Recover { account, key },
            _ => Admin::Approve(last),
        };
        let sender = self.pick(&senders);
        self.send_admin(sender, admin);
    }
}

#[test]
fn recoveries_and_vetoes() {
    let mix = Mix { size: 1, admin: 1, extreme: 1, calls: 0, restores: 2 };
    let history = |seed: u64| {
        let mut steps = history_with(World::recoveries_act, seed, mix);
        if seed >= 48 {
            steps.insert(steps.len() / 2, Step::Activate(Rules(7)));
        } else if seed % 8 == 1 {
            steps.insert(steps.len() / 4, Step::Activate(Rules(6)));
        }
        steps
    };
    let must_see = "Recovery:Begun Recovery:Vetoed Recovery:Cancelled Recovery:Completed
        NeedsSafeguards KeyTooNew NoRecovery Admin:CancelRecovery Admin:SetRecoveryDelay";
    crate::agree_on(history, 0..72, must_see);
}
