//! Histories with withdrawals in two steps, reversals, restricted accounts, sub-accounts and agents.

use crate::generate::{Mix, World, first_key, history_with};
use crate::script::{OPERATOR, key};
use kestrel_types::*;

impl World {
    fn any_reference(&mut self) -> Reference {
        format!("{}", self.range(0..60)).parse().unwrap()
    }

    pub fn pending_withdrawals(&self) -> Vec<RequestedWithdrawal> {
        match self.log.model.query(&Query::PendingWithdrawals { account: None, after: None }) {
            Some(Reply::WithdrawalRequests(all)) => {
                Vec::from_iter(all.into_iter().map(|it| it.withdrawal))
            }
            other => panic!("{other:?}"),
        }
    }

    /// A movement that needs its reference, or a deposit, with its sender.
    pub fn custody_step(&mut self) -> (AccountId, Movement) {
        let (who, amount) = (self.trader(), Atoms(self.amount().0 / self.pick(&[1, 10])));
        let mut pending = self.pending_withdrawals();
        pending.push(RequestedWithdrawal { account: who, reference: self.reference(), amount });
        let mut others = vec![self.account()];
        if let Some(Reply::Profile(profile)) = self.log.model.query(&Query::Profile(who)) {
            others.extend(profile.sub_accounts.iter().map(|it| it.0));
        }
        let (sender, funds) = match self.range(0..10) {
            0..3 => (who, Funds::RequestWithdrawal { amount, destination: self.reference() }),
            3 => (who, Funds::Transfer { to: self.pick(&others), amount }),
            4..6 => {
                let amount = Atoms(amount.0.wrapping_mul(self.pick(&[1, 1, -1])));
                (who, Funds::SubAccountTransfer { sub_account: self.pick(&others), amount })
            }
            6 => (AccountId::VENUE, Funds::ConfirmWithdrawal(self.pick(&pending))),
            7 => (AccountId::VENUE, Funds::VoidWithdrawal(self.pick(&pending))),
            8 => (AccountId::VENUE, Funds::ReverseDeposit(self.reference())),
            _ => {
                let funds = Funds::Deposit { account: self.account(), amount };
                return (AccountId::VENUE, Movement { reference: self.reference(), funds });
            }
        };
        (sender, Movement { reference: self.any_reference(), funds })
    }

    pub fn control(&mut self) -> Admin {
        use AccountStatus::*;
        let (account, market) = (self.account(), self.market().0);
        match self.range(0..10) {
            0..3 => Admin::SetTwoStepWithdrawals { on: self.chance(80) },
            3 => Admin::CancelOrders { account, market: self.chance(50).then_some(market) },
            4..6 => {
                let [open_orders_max, ops_per_block_max] =
                    [(); 2].map(|()| self.pick(&[None, None, None, None, Some(0), Some(4)]));
                let limits = SomeAccountLimits { open_orders_max, ops_per_block_max };
                let venues = Some(Limits::default().open_orders_max);
                let lifting = SomeAccountLimits { open_orders_max: venues, ..limits };
                match (open_orders_max, ops_per_block_max) {
                    (Some(4), _) => Admin::Amend(Amendment::Ceilings { account, limits }),
                    (None, Some(_)) => {
                        Admin::Amend(Amendment::Ceilings { account, limits: lifting })
                    }
                    _ => Admin::SetAccountCeilings { account, ceilings: limits },
                }
            }
            _ => Admin::SetAccountStatus {
                account,
                status: self.pick(&[
                    Active,
                    Active,
                    Active,
                    Active,
                    NoWithdrawals,
                    ReduceOnly,
                    Frozen,
                ]),
            },
        }
    }

    pub fn customers_act(&mut self) {
        let (who, name) = (self.trader(), self.pick(&["", "a", "a", "b", "b", "c\n"]));
        match self.range(0..30) {
            0..5 => {
                let control = Op::Admin(self.control().into());
                self.log.send(AccountId::VENUE, OPERATOR, vec![control]);
            }
            5 => {
                let account = self.log.model.next_account();
                self.log.send(who, first_key(who), vec![Op::OpenSubAccount(name.into())]);
                self.traders.extend((self.log.model.next_account() != account).then_some(account));
            }
            6..9 => {
                let until = Millis(self.log.model.head().time.0 + 300 * self.range(0..5));
                let (key, until) = (
                    self.chance(80).then(|| key(self.range(8..16))),
                    self.chance(50).then_some(until),
                );
                self.log.send(
                    who,
                    first_key(who),
                    vec![Op::ApproveAgent(Agent { name: name.into(), key, until }.into())],
                );
            }
            _ => {
                let (sender, movement) = self.custody_step();
                let ops = vec![Op::Move(movement.into()); self.pick(&[1, 1, 2])];
                self.log.send(sender, first_key(sender), ops);
            }
        }
    }
}

#[test]
fn custody_controls_and_sub_accounts() {
    let mix = Mix { size: 1, admin: 3, extreme: 1, calls: 6, restores: 1 };
    let must_see = "WithdrawalRequested WithdrawalVoided DepositReversed Transfer SubAccount NeedsDestination
        NotTwoStep NotPending UnknownDeposit AccountRestricted Removed:Operator Repeat:ConfirmWithdrawal Repeat:ReverseDeposit";
    crate::agree_on(|seed| history_with(World::customers_act, seed, mix), 0..100, must_see);
}
