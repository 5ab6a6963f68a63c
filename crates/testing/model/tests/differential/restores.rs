//! Random restores, after which the history goes on with accounts that have fresh numbers.

use crate::generate::World;
use crate::script::{OPERATOR, Step, key};
use kestrel_types::*;

impl World {
    /// A branch, a few requests that run again, and the entry that ends the restore.
    pub fn restore(&mut self) {
        let history = HistoryId((1 << 37) + self.log.steps.len() as u64);
        self.log.model.branch(history);
        self.log.steps.push(Step::Branch(history));
        (0..self.range(0..6)).for_each(|_| self.request());
        let restore = self.last_entry();
        self.log.model.restore(&restore);
        self.log.steps.push(Step::Restore(restore.into()));
        self.log.session = SessionId(SessionId::at(history.time(), u64::MAX).0 + 1);
        (0..self.range(1..4)).for_each(|_| self.open_trader());
        if self.chance(70) {
            self.log.admin(Admin::HoldWithdrawals { held: false });
        }
    }

    pub fn retake(&mut self) {
        let paid = (0..self.range(1..4)).map(|_| self.paid_out()).collect();
        let retake = Retake { movements: self.known_movements(), paid };
        self.log.model.retake(&retake);
        self.log.steps.push(Step::Retake(retake.into()));
    }

    fn last_entry(&mut self) -> Restore {
        let (account, at) = (self.account(), (HistoryId::ORIGINAL, self.log.model.head().id));
        let rights = [
            Right::View { account, viewer: AccountId(1) },
            Right::Permitted(self.trader(), Permission::UnboundActions),
            Right::OwnLimits(self.trader()),
            Right::Unpaused(self.account()),
            Right::Own { program: self.account(), owner: AccountId(1) },
            Right::Own { program: self.account(), owner: self.anyone() },
            Right::UpgradeSooner {
                program: self.account(),
                delay: Millis(self.pick(&[0, 700, 90_000_000, u64::MAX])),
            },
            self.rare_right(),
            Right::Holds(self.operators_key(), self.pick(&OperatorRole::ALL)),
        ];
        let agents = Vec::from_iter((8..16).map(|n| {
            let until = Millis(self.log.model.head().time.0 + 300 * self.range(0..5));
            Right::Outlast { account: self.trader(), agent: key(n), until }
        }));
        let amends = Amends {
            known_to: at,
            accounts: self.range(0..20),
            unnumbered: self.range(0..2),
            markets: self.range(0..4),
            added: [(self.trader(), KeyId(4))].into(),
            revoked: [(self.trader(), self.key())].into(),
            barred: [(self.account(), key(self.range(3..10)))].into(),
            rights: rights.into_iter().chain(agents).map(|it| (it, at, self.chance(30))).collect(),
            operators: [key(0), self.operators_key()].into(),
            ..Amends::default()
        };
        Restore {
            set_aside: self.range(0..3),
            generation: Generation(self.pick(&[0, 1, 1, 2, 5, 127, 200])),
            amends,
            unsure_keys: (0..self.range(0..4)).map(|_| (self.anyone(), self.key())).collect(),
            ops: (0..self.range(0..4)).filter_map(|_| self.tightening()).collect(),
            movements: self.known_movements(),
            paid: (0..self.range(0..5)).map(|_| self.paid_out()).collect(),
            unknown_after: self.chance(50).then_some(at.1.number),
        }
    }

    fn rare_right(&mut self) -> Right {
        match self.range(0..4) {
            0 => Right::OneStepWithdrawals,
            _ => Right::Unrestricted(self.account(), self.pick(&AccountStatus::RESTRICTIONS)),
        }
    }

    fn anyone(&mut self) -> AccountId {
        if self.chance(20) { AccountId::VENUE } else { self.account() }
    }

    /// Never an account's first, which signs most of its requests.
    fn key(&mut self) -> KeyId {
        KeyId(self.pick(&[2, 2, 3, (1 << 16) + 1]))
    }

    fn tightening(&mut self) -> Option<(AccountId, Op)> {
        use Admin::*;
        let admin = match self.range(0..10) {
            0 => return Some((self.trader(), self.permit())),
            1 => {
                return Some((
                    self.trader(),
                    Op::SetViewer { viewer: self.account(), sees: false },
                ));
            }
            3 => return Some((self.trader(), Op::CancelAll { market: None })),
            4 => return Some((AccountId::VENUE, Op::Admin(self.safeguards().into()))),
            2 => PauseProgram { program: self.account(), paused: true },
            _ => self.admin(),
        };
        let is_listed =
            matches!(admin, SetStatus { .. } | PauseProgram { .. } | SetGuards(_) | SetLimits(_))
                || matches!(
                    admin,
                    SetAccountLimits { .. } | SetTerms { .. } | SetPositionCap { .. }
                );
        is_listed.then(|| (AccountId::VENUE, Op::Admin(admin.into())))
    }

    /// Often with transfers that form chains and circles, and that their payers cannot afford.
    fn known_movements(&mut self) -> Vec<(AccountId, Movement)> {
        let mut all = Vec::from_iter((0..self.range(0..6)).filter_map(|_| self.known_movement()));
        let friends = [self.trader(), self.trader(), self.trader(), self.account()];
        for _ in 0..self.pick(&[0, 0, 2, 8]) {
            let amount = Atoms(self.amount().0.clamp(1, 1 << 72) * self.pick(&[1, 1, 30]));
            let (sender, other) = (self.pick(&friends), self.pick(&friends));
            let funds = match self.chance(75) {
                true => Funds::Transfer { to: other, amount },
                false => Funds::SubAccountTransfer { sub_account: other, amount: Atoms(-amount.0) },
            };
            all.push((sender, Movement { reference: self.reference(), funds }));
        }
        all
    }

    /// One whose amount some history could have accepted.
    fn known_movement(&mut self) -> Option<(AccountId, Movement)> {
        Some(self.custody_step()).filter(|it| match it.1.funds {
            Funds::RequestWithdrawal { amount, .. } | Funds::Deposit { amount, .. } => {
                (1..1 << 72).contains(&amount.0)
            }
            _ => true,
        })
    }

    fn paid_out(&mut self) -> PaidOut {
        if let Some(request) = self.pending_withdrawals().pop().filter(|_| self.chance(40)) {
            if self.chance(50) {
                let void = Movement {
                    reference: self.reference(),
                    funds: Funds::VoidWithdrawal(request.clone()),
                };
                self.log.send(AccountId::VENUE, OPERATOR, vec![Op::Move(void.into())]);
            }
            let RequestedWithdrawal { account, reference, amount } = request;
            return PaidOut { account, reference, amount };
        }
        let amount = Atoms(self.amount().0.clamp(1, 1 << 72) * self.pick(&[1, 1, 30]));
        PaidOut { account: self.anyone(), reference: self.reference(), amount }
    }
}
