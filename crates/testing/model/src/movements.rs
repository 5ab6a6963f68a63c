//! Money that moves under a reference, as `docs/traders/native-api.md` gives it.

use crate::{Model, exchange::need};
use kestrel_types::*;

const WITHDRAWALS_FREE: i128 = 1_000;
const TEN: i128 = 10_000_000;

impl Model {
    pub(crate) fn moved_under(&self, who: AccountId, reference: &Reference) -> Option<Moved> {
        self.moved_by(who).find(|it| it.movement.reference == *reference).cloned()
    }

    pub(crate) fn moved_by(&self, who: AccountId) -> impl Iterator<Item = &Moved> {
        self.moved.iter().filter(move |(sender, _)| *sender == who).map(|(_, moved)| moved)
    }

    pub(crate) fn movement(&mut self, request: &Request, sent: &Movement) -> Result<(), Reject> {
        let who = request.account;
        if let Some(first) = self.moved_under(who, &sent.reference) {
            need(first.movement.funds == sent.funds, Reject::ReferenceInUse)?;
            let result = match sent.funds {
                Funds::OpenAccount { .. } => Event::AccountOpened(first.account),
                _ => Event::Done,
            };
            self.now.exchange.tell(who, result);
            if let Funds::ReverseDeposit(deposit) = &sent.funds {
                let (account, due) = self.unrecovered(deposit)?;
                let left = *self
                    .now
                    .exchange
                    .withdrawals
                    .rests
                    .get(&(account, deposit.clone()))
                    .unwrap_or(&due);
                self.now.exchange.tell(who, Event::Unrecovered(Atoms(left).into()));
            }
            self.now.exchange.tell(who, Event::Moved(Box::new(Moved { repeat: true, ..first })));
            return Ok(());
        }
        need(!sent.reference.as_str().starts_with("already-paid:"), Reject::ReferenceInUse)?;
        let told = self.now.exchange.events.len();
        let Some(op) = sent.funds.unreferenced() else {
            self.step(who, sent, false)?;
            self.now.exchange.events.insert(told, (who, Event::Done));
            return Ok(());
        };
        let account = match sent.funds {
            Funds::OpenAccount { .. } => self.now.exchange.next_account(),
            Funds::Deposit { account, .. } => account,
            Funds::Withdraw(amount) => {
                self.now.exchange.check_withdrawing(who, false)?;
                self.check_room(who, amount).map(|()| who)?
            }
            _ => AccountId::VENUE,
        };
        let credit = self.now.exchange.late_credit();
        self.perform(request, &op, Some(&sent.reference))?;
        self.now.exchange.note_credit(&sent.reference, credit);
        if !matches!(self.now.exchange.events[told].1, Event::Rejected { .. }) {
            self.note_movement(who, sent.clone(), account);
        }
        Ok(())
    }

    /// Uses up the reference of money that `who` has moved to or from `account`.
    pub(crate) fn note_movement(&mut self, who: AccountId, movement: Movement, account: AccountId) {
        let block = self.open_block();
        let moved = Moved { movement, account, block, repeat: false };
        for told in [who].into_iter().chain((account != who).then_some(account)) {
            self.now.exchange.tell(told, Event::Moved(Box::new(moved.clone())));
        }
        self.moved.push((who, moved));
    }

    pub(crate) fn check_room(&self, who: AccountId, amount: Atoms) -> Result<(), Reject> {
        let (mut count, mut sum) = (1, amount.0.max(0));
        for earlier in self.moved_by(who) {
            if let Funds::Withdraw(amount) | Funds::RequestWithdrawal { amount, .. } =
                earlier.movement.funds
            {
                (count, sum) = (count + 1, sum.saturating_add(amount.0));
            }
        }
        need((count - WITHDRAWALS_FREE) * TEN <= sum, Reject::TooManySmallWithdrawals)
    }
}
