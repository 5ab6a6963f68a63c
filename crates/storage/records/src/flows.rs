//! Finds the deposits and withdrawals among the events of abandoned blocks.
//!
//! Records and data folders may tell of the same block, and a restore runs its backup's last entries
//! again. So each movement is named, by its reference or else by its request, and counts once.

use crate::{Notes, Payout, Payouts, schema::Cells};
use kestrel_types::*;
use std::collections::{BTreeMap, BTreeSet};

/// The account whose money moved, and what came in, or went out if negative.
type Change = (AccountId, Atoms);

/// Things by block and change, each with the request that its update answers.
type Told<T> = BTreeMap<(Moment, Change), BTreeSet<(T, Option<RequestId>)>>;

/// The money that entered and left the venue.
#[derive(Default)]
pub struct Flows {
    /// The place of every movement.
    moved: Told<RecordPlace>,
    /// The references that some of those had.
    named: Told<Reference>,
    /// The movements that a restore runs again as they were sent, with their senders.
    to_redo: BTreeSet<PastMovement>,
    /// Where some of the histories come from.
    lineages: Vec<Lineage>,
}

impl Flows {
    /// Takes a history's descent, which tells what deposits its reversals can mean.
    pub fn note_lineage(&mut self, lineage: &Lineage) {
        if !self.lineages.contains(lineage) {
            self.lineages.push(lineage.clone());
        }
    }

    /// Whether a history is known to have an earlier block. A guess could hide a deposit and its reversal alike.
    fn keeps(&self, history: HistoryId, at: Moment) -> bool {
        let own = self.lineages.iter().find(|it| it.0.iter().any(|fork| fork.history == history));
        at.0 == history || own.is_some_and(|it| it.keeps(at.0, at.1))
    }

    /// Takes an event of an account, with the request that its update answers.
    pub fn note(
        &mut self,
        (history, place): (HistoryId, RecordPlace),
        (account, request): (AccountId, Option<RequestId>),
        event: &Event,
    ) {
        let at = (history, place.block);
        let amount = match event {
            Event::Transfer { amount, reason: TransferReason::Deposit } => **amount,
            // One that answers no request is a restore's, which has told the whole with its reference.
            Event::Transfer { amount, reason: TransferReason::Withdrawal }
                if request.is_some() && account != AccountId::VENUE =>
            {
                **amount
            }
            Event::Administered(action) => match **action {
                Admin::FundInsurance(amount) => amount,
                Admin::WithdrawFees(amount) => -amount,
                _ => return,
            },
            Event::Moved(it) if !it.repeat && it.movement.funds.needs_reference() => {
                let is_senders = it.sender() == account;
                self.to_redo
                    .extend(is_senders.then(|| ((at, place.update), account, it.movement.clone())));
                return;
            }
            // No restore gave that name, but a customer whose rules did not yet reserve it.
            Event::Moved(it)
                if it.movement.reference.is_reserved() && history == HistoryId::ORIGINAL =>
            {
                return;
            }
            Event::Moved(it) if !it.repeat && it.account == account => {
                let named =
                    self.named.entry((at, (account, it.movement.funds.inflow()))).or_default();
                named.insert((it.movement.reference.clone(), request));
                return;
            }
            _ => return,
        };
        self.moved.entry((at, (account, amount))).or_default().insert((place, request));
    }

    /// Takes a row of the records.
    pub(crate) fn note_row(&mut self, history: HistoryId, cells: &Cells) -> anyhow::Result<()> {
        use RecordKind::*;
        if matches!(cells.kind()?, Action | Deposit | Withdrawal | Reference)
            && let Subject::Account(account) = cells.subject()?
        {
            let Recorded { place, event, .. } = cells.record()?;
            self.note((history, place), (account, cells.request()?), &event);
        }
        Ok(())
    }

    /// Takes a piece of a block.
    pub fn note_chunk(&mut self, history: HistoryId, chunk: &Chunk) {
        let updates = chunk.updates.iter_whole().flatten();
        updates.for_each(|it| self.note_update((history, chunk.block), &it));
    }

    pub(crate) fn note_update(&mut self, (history, block): Moment, update: &Update) {
        let UpdateHead { account, seq, answer } = update.head;
        let kept = update.events.iter().filter(|it| RecordKind::of(it).is_some());
        for (item, event) in (0..).zip(kept) {
            let place = RecordPlace { block, update: seq, item };
            self.note((history, place), (account, answer.map(|it| it.id)), event);
        }
    }

    /// The movements that have no reference, with their blocks and requests.
    fn unnamed(&self) -> impl Iterator<Item = (Moment, Change, Option<RequestId>)> {
        self.moved.iter().flat_map(|(key @ (at, change), all)| {
            let mut requests = Vec::from_iter(all.iter().map(|it| it.1));
            for (_, request) in self.named.get(key).into_iter().flatten() {
                requests.iter().position(|it| it == request).map(|it| requests.remove(it));
            }
            requests.into_iter().map(|request| (*at, *change, request))
        })
    }

    /// The deposits that were not reversed. One may come in several histories.
    pub fn deposits(&self) -> Vec<PastDeposit> {
        let reversed = self.reversed();
        let named =
            self.named_deposits().filter(|(_, change, it)| !reversed.contains_key(&(*change, *it)));
        let named = named.map(|(at, change, it)| (at, change, Some(it.clone())));
        let all = named.chain(self.unnamed().map(|(at, change, _)| (at, change, None)));
        let all = all.map(|(at, (account, amount), reference)| (at, account, amount, reference));
        all.filter(|it| it.2 > Atoms::ZERO).collect()
    }

    fn named_deposits(&self) -> impl Iterator<Item = (Moment, Change, &Reference)> {
        let deposits = self.named.iter().filter(|((_, change), _)| change.1 > Atoms::ZERO);
        deposits.flat_map(|((at, change), all)| all.iter().map(|it| (*at, *change, &it.0)))
    }

    /// What to run again: the movements that have no plain operation, and the deposits that those reversed.
    pub fn movements(&self) -> BTreeSet<PastMovement> {
        let deposits =
            self.reversed().into_iter().map(|(((account, amount), reference), place)| {
                let (reference, funds) = (reference.clone(), Funds::Deposit { account, amount });
                (place, AccountId::VENUE, Movement { reference, funds })
            });
        deposits.chain(self.to_redo.iter().cloned()).collect()
    }

    /// Where each deposit was last reversed. A reversal means the latest deposit under that reference that its
    /// history has.
    fn reversed(&self) -> BTreeMap<(Change, &Reference), (Moment, UpdateSeq)> {
        let deposits =
            BTreeMap::from_iter(self.named_deposits().map(|(at, change, it)| ((it, at), change)));
        let all = self.to_redo.iter().filter_map(|(place, _, it)| {
            let Funds::ReverseDeposit(name) = &it.funds else { return None };
            let mut earlier = deposits.range((name, Moment::default())..=(name, place.0));
            let (_, change) = earlier.rfind(|((_, at), _)| self.keeps(place.0.0, *at))?;
            Some(((*change, name), *place))
        });
        all.collect()
    }

    /// All that a later history must not undo, or must list.
    pub fn notes(&self) -> Notes {
        let deposits = self.deposits().into_iter().collect();
        Notes {
            payouts: self.withdrawals(),
            movements: self.movements(),
            deposits,
            ..Notes::default()
        }
    }

    /// The withdrawals, with the confirmed requests. One may come several times.
    pub fn withdrawals(&self) -> Payouts {
        let mut sums = BTreeMap::<_, Atoms>::new();
        for (at, (account, amount), request) in self.unnamed().filter(|it| it.1.1 < Atoms::ZERO) {
            request
                .into_iter()
                .for_each(|id| *sums.entry((at, account, id)).or_default() += amount);
        }
        let unnamed = sums
            .into_iter()
            .map(|((at, who, id), sum)| ((at, (who, sum)), Reference::of_request(id), false));
        let named = self.named.iter().flat_map(|(key, all)| {
            let time = key.0.0.time();
            // Before rules 5 a restore sent requests, in the first session after its time.
            let restores = [time.0, SessionId::at(time, 0).0].map(|it| SessionId(it + 1));
            all.iter().map(move |(reference, request)| {
                let is_a_restores = request.is_some_and(|it| restores.contains(&it.session));
                (*key, reference.clone(), reference.is_reserved() || is_a_restores)
            })
        });
        let payout = |((at, (account, inflow)), reference, is_retaken): ((_, Change), _, _)| {
            let paid = PaidOut { account, reference, amount: -inflow };
            (inflow < Atoms::ZERO).then_some(Payout { is_retaken, at, paid })
        };
        let confirmed = self.to_redo.iter().filter_map(|((at, _), _, movement)| {
            let Funds::ConfirmWithdrawal(it) = &movement.funds else { return None };
            Some(((*at, (it.account, -it.amount)), it.reference.clone(), false))
        });
        Payouts(named.chain(unnamed).chain(confirmed).filter_map(payout).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWNER: AccountId = AccountId(7);

    fn request(seq: u64) -> RequestId {
        RequestId { key: KeyId(0), session: SessionId(1), seq }
    }

    fn transfer(amount: i128) -> Event {
        let reason = if amount < 0 { TransferReason::Withdrawal } else { TransferReason::Deposit };
        Event::Transfer { amount: Atoms(amount).into(), reason }
    }

    fn moved(funds: Funds, reference: &str) -> Event {
        let movement = Movement { reference: reference.parse().unwrap(), funds };
        Event::Moved(
            Moved { movement, account: OWNER, block: BlockNumber(1), repeat: false }.into(),
        )
    }

    #[test]
    fn each_movement_counts_once_whoever_tells_of_it_and_whichever_history_ran_it() {
        let out = |reference| moved(Funds::Withdraw(Atoms(5)), reference);
        let wire = moved(Funds::Deposit { account: OWNER, amount: Atoms(9) }, "wire");
        let updates = [
            (Some(request(1)), vec![transfer(-5)]),
            (Some(request(2)), vec![transfer(-5), transfer(-5), out("named"), transfer(-2)]),
            (None, vec![transfer(9), wire, transfer(9)]),
            // As a restore takes one again.
            (None, vec![out("earlier"), transfer(-3)]),
        ];
        let (mut flows, mut findings) = (Flows::default(), Findings::default());
        for history in [0, 0, 4].map(HistoryId) {
            for (update, (request, events)) in (0..).map(UpdateSeq).zip(&updates) {
                for (item, event) in (0..).zip(events) {
                    let place = RecordPlace { block: BlockId::FIRST, update, item };
                    flows.note((history, place), (OWNER, *request), event);
                }
            }
        }
        flows.withdrawals().0.into_iter().for_each(|it| findings.note_paid(it.paid));
        let paid =
            Vec::from_iter(findings.paid().map(|it| format!("{} {}", it.reference, it.amount)));
        assert_eq!(paid, ["already-paid:0.1.1 5", "already-paid:0.1.2 7", "earlier 5", "named 5"]);
        let named = Vec::from_iter(flows.deposits().into_iter().map(|it| it.3.is_some()));
        assert_eq!(named, [true, true, false, false]);
    }

    #[test]
    fn a_reversal_hides_no_other_historys_deposit_under_the_same_reference() {
        let wire =
            |it| (OWNER, moved(Funds::Deposit { account: OWNER, amount: Atoms(it) }, "wire"));
        let reversal =
            (AccountId::VENUE, moved(Funds::ReverseDeposit("wire".parse().unwrap()), "1"));
        let mut flows = Flows::default();
        for (history, (account, event)) in [(0, wire(5)), (0, reversal), (4, wire(7))] {
            let place = RecordPlace { block: BlockId::FIRST, update: UpdateSeq(0), item: 0 };
            flows.note((HistoryId(history), place), (account, None), &event);
        }
        assert_eq!(Vec::from_iter(flows.deposits().iter().map(|it| it.2.0)), [7]);
    }

    #[test]
    fn a_reversal_means_no_deposit_of_a_history_that_its_own_does_not_come_from() {
        let wire = moved(Funds::Deposit { account: OWNER, amount: Atoms(5) }, "wire");
        let reversal = moved(Funds::ReverseDeposit("wire".parse().unwrap()), "1");
        for (forks, listed, redone) in [(vec![8], 1, 1), (vec![4, 8], 0, 2), (vec![], 1, 1)] {
            let mut flows = Flows::default();
            let fork = |it| Fork { history: HistoryId(it), after: BlockId::FIRST };
            flows.note_lineage(&Lineage(forks.into_iter().map(fork).collect()));
            for (history, account, event) in [(4, OWNER, &wire), (8, AccountId::VENUE, &reversal)] {
                let place = RecordPlace { block: BlockId::FIRST, update: UpdateSeq(0), item: 0 };
                flows.note((HistoryId(history), place), (account, None), event);
            }
            assert_eq!((flows.deposits().len(), flows.movements().len()), (listed, redone));
        }
    }

    #[test]
    fn a_request_counts_as_paid_only_if_it_was_confirmed() {
        let request = |reference: &str| RequestedWithdrawal {
            account: OWNER,
            reference: reference.parse().unwrap(),
            amount: Atoms(5),
        };
        let asked =
            Funds::RequestWithdrawal { amount: Atoms(5), destination: "DE02".parse().unwrap() };
        let mut flows = Flows::default();
        for (account, event) in [
            (OWNER, moved(asked, "pending")),
            (AccountId::VENUE, moved(Funds::VoidWithdrawal(request("voided")), "1")),
            (AccountId::VENUE, moved(Funds::ConfirmWithdrawal(request("paid")), "2")),
        ] {
            let place = RecordPlace { block: BlockId::FIRST, update: UpdateSeq(0), item: 0 };
            flows.note((HistoryId::ORIGINAL, place), (account, None), &event);
        }
        let paid = Vec::from_iter(flows.withdrawals().0.into_iter().map(|it| it.paid));
        assert_eq!(
            paid,
            [PaidOut { account: OWNER, reference: "paid".parse().unwrap(), amount: Atoms(5) }]
        );
    }
}
