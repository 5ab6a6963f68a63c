//! Withdrawals in two steps: a request takes exactly its amount, and ends once, with that amount.

use crate::verdict::{Verdict, require};
use kestrel_types::*;
use std::collections::BTreeMap;

/// The requests that one stream has told of.
#[derive(Debug, Default)]
pub(crate) struct Payouts {
    /// Each with what is pending of it.
    pending: BTreeMap<(AccountId, Reference), Atoms>,
    /// The last transfer of a request or a void, until its `Moved` has come.
    transferred: Option<Atoms>,
}

impl Payouts {
    /// Takes the next event of an account's stream.
    pub fn told(&mut self, event: &Event, is_answer: bool, verdict: &mut Verdict) {
        use TransferReason::{WithdrawalRequested, WithdrawalVoided};
        match event {
            // Any other is what a restore collects.
            Event::Transfer { amount, reason: WithdrawalRequested } if is_answer => {
                self.transferred = Some(-**amount)
            }
            Event::Transfer { amount, reason: WithdrawalVoided } => {
                self.transferred = Some(**amount)
            }
            Event::Moved(moved) if !moved.repeat => self.moved(moved, verdict),
            _ => {}
        }
    }

    fn moved(&mut self, moved: &Moved, verdict: &mut Verdict) {
        let amount = match &moved.movement.funds {
            &Funds::RequestWithdrawal { amount, .. } => {
                self.pending.insert((moved.account, moved.movement.reference.clone()), amount);
                amount
            }
            Funds::ConfirmWithdrawal(it) | Funds::VoidWithdrawal(it) => {
                // The request may lie before the stream was joined.
                let pending = self.pending.insert((it.account, it.reference.clone()), Atoms::ZERO);
                let was_pending = pending.is_none_or(|pending| pending == it.amount);
                require!(
                    verdict,
                    Conservation,
                    was_pending,
                    "{moved:?} ends money that was not pending"
                );
                it.amount
            }
            _ => return,
        };
        let is_exact = self.transferred.take().is_none_or(|it| it == amount);
        require!(verdict, Conservation, is_exact, "{moved:?} moved another amount");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Rule;

    fn moved(funds: Funds) -> Event {
        let movement = Movement { reference: "a".parse().unwrap(), funds };
        Event::Moved(
            Moved { movement, account: AccountId(1), block: BlockNumber(1), repeat: false }.into(),
        )
    }

    /// Whether a request for 5 and its void break a rule, with these transfers and perhaps a confirmation in between.
    fn is_broken([taken, returned]: [i128; 2], is_confirmed: bool) -> bool {
        let (reference, amount): (Reference, _) = ("a".parse().unwrap(), Atoms(5));
        let named =
            RequestedWithdrawal { account: AccountId(1), reference: reference.clone(), amount };
        let transfer = |amount, reason| Event::Transfer { amount: Atoms(amount).into(), reason };
        let request = Funds::RequestWithdrawal { amount, destination: reference };
        let events = [transfer(-taken, TransferReason::WithdrawalRequested), moved(request)]
            .into_iter()
            .chain(is_confirmed.then(|| moved(Funds::ConfirmWithdrawal(named.clone()))))
            .chain([
                transfer(returned, TransferReason::WithdrawalVoided),
                moved(Funds::VoidWithdrawal(named)),
            ]);
        let (mut payouts, mut verdict) = (Payouts::default(), Verdict::default());
        events.for_each(|event| payouts.told(&event, true, &mut verdict));
        verdict.broke(Rule::Conservation)
    }

    #[test]
    fn a_request_must_take_its_amount_and_end_once_with_that() {
        assert!(!is_broken([5, 5], false));
        assert!(is_broken([4, 5], false) && is_broken([5, 6], false) && is_broken([5, 5], true));
    }
}
