//! Closes a customer's account. See `docs/operators/customers.md`.
//!
//! Each turn looks at the account afresh and does the first thing that is left, so no stage decides what
//! comes next.

mod positions;

use crate::Machine;
use crate::movements::Run;
use crate::operators::OPERATOR_TABLES;
use crate::side_table::{Letter, SideTable};
use kestrel_types::{
    record::ChangeSink,
    table::{Edits, Row},
    *,
};
use serde::{Deserialize, Serialize};

const VENUE: AccountId = AccountId::VENUE;
/// The most that are under way. A close gives one its turn.
const OPEN_MAX: usize = 1_000;
/// The fewest blocks from one turn of a closing to its next, in which makers can quote again.
const TURN_BLOCKS: usize = 10;

#[derive(Clone, Serialize, Deserialize)]
struct OpenRow(Closing);

impl Row for OpenRow {
    const TABLE: u8 = OPERATOR_TABLES;
    type Key = (Letter<b'x'>, AccountId);
}

#[derive(Clone, Serialize, Deserialize)]
struct ClosedRow(Closing);

impl Row for ClosedRow {
    const TABLE: u8 = OPERATOR_TABLES;
    type Key = (Letter<b'y'>, AccountId);
}

/// A closing has one if its family had a frozen account at its start, until the operator freezes any again. It goes on
/// past that freeze, since lifting it would let whoever has the keys trade the money away.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct FrozenRow(bool);

impl Row for FrozenRow {
    const TABLE: u8 = OPERATOR_TABLES;
    type Key = (Letter<b'z'>, AccountId);
}

#[derive(Default)]
pub(crate) struct ClosingEdits(Edits<OpenRow>, Edits<ClosedRow>, Edits<FrozenRow>);

impl ClosingEdits {
    pub fn net(self, sink: &mut dyn ChangeSink) {
        self.0.net(sink);
        self.1.net(sink);
        self.2.net(sink);
    }
}

#[derive(Default)]
pub(crate) struct Closings {
    open: SideTable<OpenRow>,
    closed: SideTable<ClosedRow>,
    frozen: SideTable<FrozenRow>,
}

impl Closings {
    fn get(&self, account: AccountId) -> Option<&Closing> {
        let open = self.open.get(&(Letter, account)).map(|it| &it.0);
        open.or_else(|| self.closed.get(&(Letter, account)).map(|it| &it.0))
    }

    fn is_open(&self, account: AccountId) -> bool {
        self.open.contains_key(&(Letter, account))
    }

    /// Each with whether it is complete.
    pub fn all_terms(&self) -> impl Iterator<Item = (&ClosingTerms, bool)> {
        let open = self.open.values().map(|it| (&it.0.terms, false));
        open.chain(self.closed.values().map(|it| (&it.0.terms, true)))
    }

    fn set(&mut self, closing: &Closing) {
        let (open, closed) = match closing.stage {
            ClosingStage::Stopped => (None, None),
            ClosingStage::Closed => (None, Some(ClosedRow(closing.clone()))),
            _ => (Some(OpenRow(closing.clone())), None),
        };
        if open.is_none() {
            self.pass_freezes(closing.terms.account, false);
        }
        self.open.set((Letter, closing.terms.account), open);
        self.closed.set((Letter, closing.terms.account), closed);
    }

    fn passes_freezes(&self, master: AccountId) -> bool {
        self.frozen.contains_key(&(Letter, master))
    }

    pub fn pass_freezes(&mut self, master: AccountId, passes: bool) {
        if passes != self.passes_freezes(master) {
            self.frozen.set((Letter, master), passes.then_some(FrozenRow(true)));
        }
    }

    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        (self.open.load(key, value).map(drop))
            .or_else(|| self.closed.load(key, value).map(drop))
            .or_else(|| self.frozen.load(key, value).map(drop))
    }

    pub fn take_edits(&mut self) -> ClosingEdits {
        ClosingEdits(self.open.take_edits(), self.closed.take_edits(), self.frozen.take_edits())
    }

    pub fn all(&self) -> ClosingEdits {
        ClosingEdits(self.open.all(), self.closed.all(), self.frozen.all())
    }

    pub fn bytes(&self) -> usize {
        self.open.bytes() + self.closed.bytes() + self.frozen.bytes()
    }
}

/// What keeps a family from being shut, in the order in which a closing deals with it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Left {
    Positions,
    Calls,
    /// It owes.
    Debt,
    Request,
    /// The fund holds its share of the venue's debt.
    Share,
    Money,
    /// Another account owes it.
    Claim,
}

impl Machine {
    /// Runs an [`Admin::CloseAccount`].
    pub(crate) fn begin_closing(&mut self, terms: &ClosingTerms) -> Result<(), Reject> {
        let (account, closings) = (terms.account, &self.operators.closings);
        self.check_customer(account)?;
        self.check_no_sub_account(account)?;
        if !(Ppm(0)..=CLOSING_SLIPPAGE_MAX).contains(&terms.slippage) {
            return Err(Reject::SettingOutOfRange);
        } else if !self.two_step().is_on {
            return Err(Reject::NotTwoStep);
        } else if closings.open.len() >= OPEN_MAX && !closings.is_open(account) {
            return Err(Reject::TableFull);
        }
        let (pending, is_the_venues) =
            (self.pending_request_of_closing(account), self.rules().closes_as_the_venue());
        if is_the_venues && pending.as_ref().is_some_and(|it| it.destination != terms.destination) {
            return Err(Reject::AlreadyInUse);
        }
        let controls = self.exchange.controls();
        let family = controls.with_sub_accounts(account);
        // An account that is being closed can call no program, so any later tie is somebody's gift.
        if !(is_the_venues && closings.is_open(account)) {
            self.check_untied(&family)?;
        }
        let stays_frozen = |it| is_the_venues && controls.status(it) == AccountStatus::Frozen;
        let (is_frozen, has_frozen) = (stays_frozen(account), family.into_iter().any(stays_frozen));
        let status = if is_frozen { AccountStatus::Frozen } else { AccountStatus::ReduceOnly };
        self.restrict(account, status)?;
        self.operators.closings.pass_freezes(account, has_frozen);
        let (stage, request) =
            (ClosingStage::WindingDown, pending.map(|it| it.withdrawal.reference));
        self.note_closing(Closing { terms: terms.clone(), stage, request });
        Ok(())
    }

    /// It stays the closing's own under new terms, so that its void still stops the closing.
    fn pending_request_of_closing(&self, account: AccountId) -> Option<WithdrawalRequest> {
        let reference = self.operators.closings.get(account)?.request.as_ref()?;
        let request = self.customers.requests.get(account, reference)?;
        matches!(request.state, WithdrawalState::Pending).then_some(request)
    }

    /// It is told as the operator's own action, so that a restore keeps the status.
    fn restrict(&mut self, account: AccountId, status: AccountStatus) -> Result<(), Reject> {
        self.run_op(VENUE, &Op::Admin(Admin::SetAccountStatus { account, status }.into()), None)
    }

    fn check_untied(&self, family: &[AccountId]) -> Result<(), Reject> {
        let is_tied = self.slow.ties(family).iter().any(Tie::binds);
        if is_tied { Err(Reject::TiedToProgram) } else { Ok(()) }
    }

    fn note_closing(&mut self, closing: Closing) {
        self.operators.closings.set(&closing);
        if !self.operators.closings.is_open(closing.terms.account) {
            self.exchange.refuse_payments(closing.terms.account, false);
        }
        for account in [closing.terms.account, VENUE] {
            self.emit(account, Event::Closing(closing.clone().into()));
        }
    }

    /// Ends an account's closing, or opens it again if it is closed.
    pub(crate) fn stop_closing(&mut self, account: AccountId) {
        if let Some(closing) = self.operators.closings.get(account).cloned() {
            self.note_closing(Closing { stage: ClosingStage::Stopped, ..closing });
        }
    }

    /// A restore does, since an abandoned block may have stopped one or changed its destination.
    pub(crate) fn stop_open_closings(&mut self) {
        let open = Vec::from_iter(self.operators.closings.open.keys().map(|it| it.1));
        open.into_iter().for_each(|it| self.stop_closing(it));
    }

    /// Whether an account's status lets custody confirm its request. A closing's own restriction keeps no money from its
    /// destination.
    pub(crate) fn check_may_be_paid(
        &self,
        account: AccountId,
        to: &Destination,
    ) -> Result<(), Reject> {
        let (closings, controls) = (&self.operators.closings, self.exchange.controls());
        let is_payee =
            |it: &OpenRow| it.0.terms.destination == *to || !self.rules().closes_as_the_venue();
        match closings.open.get(&(Letter, account)).is_some_and(is_payee) {
            true if closings.passes_freezes(account) => Ok(()),
            true => controls.check_milder(account, AccountStatus::Frozen),
            false => self.check_active(account),
        }
    }

    /// A closed account takes no key, and so no money, which nobody could take out.
    pub(crate) fn check_not_closed(&self, account: AccountId) -> Result<(), Reject> {
        let master = self.exchange.controls().head_of(account);
        let is_closed = self.operators.closings.closed.contains_key(&(Letter, master));
        if is_closed { Err(Reject::AccountClosed) } else { Ok(()) }
    }

    /// Another customer's gift of money or of a program would hold a closing up.
    pub(crate) fn check_takes_gifts(&self, account: AccountId) -> Result<(), Reject> {
        let master = self.exchange.controls().head_of(account);
        self.operators.closings.get(master).map_or(Ok(()), |_| Err(Reject::AccountClosed))
    }

    pub(crate) fn closing_info(&self, account: AccountId) -> ClosingInfo {
        let controls = self.exchange.controls();
        ClosingInfo {
            closing: self.operators.closings.get(controls.head_of(account)).cloned(),
            ties: self.slow.ties(&controls.with_sub_accounts(account)),
        }
    }

    /// Call it at each close, before the exchange fires triggers and before revocations are passed on.
    pub(crate) fn advance_a_closing(&mut self) {
        let open = &self.operators.closings.open;
        let turn = self.open_block().0 % open.len().max(TURN_BLOCKS) as u64;
        let Some(OpenRow(before)) = open.values().nth(turn as usize).cloned() else { return };
        let mut closing = before.clone();
        closing.stage = self.take_closing_step(&mut closing).unwrap_or_else(ClosingStage::Stuck);
        if closing != before {
            self.note_closing(closing);
        }
    }

    fn take_closing_step(&mut self, closing: &mut Closing) -> Result<ClosingStage, Reject> {
        let master = closing.terms.account;
        let family = self.exchange.controls().with_sub_accounts(master);
        let last = closing.request.as_ref().and_then(|it| self.customers.requests.get(master, it));
        if last.is_some_and(|it| matches!(it.state, WithdrawalState::Voided(_))) {
            return Ok(ClosingStage::Stopped);
        }
        let controls = self.exchange.controls();
        if !self.operators.closings.passes_freezes(master) {
            family.iter().try_for_each(|it| controls.check_milder(*it, AccountStatus::Frozen))?;
        }
        self.exchange.cancel_orders(master, None, &mut self.outbox.open.raw);
        let left = self.first_left(&family);
        match left {
            Some(Left::Positions) => {
                self.offer_positions(&family, closing.terms.slippage)?;
                return Ok(ClosingStage::WindingDown);
            }
            Some(Left::Calls) => return Ok(ClosingStage::WindingDown),
            Some(Left::Debt) => return Err(Reject::OwesWithdrawal),
            Some(Left::Request) => return Ok(ClosingStage::Paying),
            Some(Left::Share | Left::Money | Left::Claim) | None => {}
        }
        let is_the_venues = self.rules().closes_as_the_venue();
        if !is_the_venues {
            self.check_untied(&family)?;
        }
        self.withdrawals.check(false)?;
        match left {
            Some(Left::Share) => Err(Reject::VenueInDebt),
            Some(Left::Money) => self.pay_out(closing, &family),
            Some(Left::Claim) if is_the_venues => Err(Reject::OwesWithdrawal),
            _ => self.shut(master).map(|()| ClosingStage::Closed),
        }
    }

    /// The one test of whether a family, whose master comes first, has anything left.
    fn first_left(&self, family: &[AccountId]) -> Option<Left> {
        let (exchange, customers) = (&self.exchange, &self.customers);
        let accounts = Vec::from_iter(family.iter().filter_map(|it| exchange.account(*it).ok()));
        if accounts.iter().flat_map(|it| &it.positions).any(|it| it.lots.0 != 0) {
            Some(Left::Positions)
        } else if self.slow.has_queued_calls(family[0], family) {
            Some(Left::Calls)
        } else if family.iter().any(|it| exchange.owes(*it)) {
            Some(Left::Debt)
        } else if !customers.requests.page(Some(family[0]), None).is_empty() {
            Some(Left::Request)
        } else if family.iter().any(|it| exchange.withheld(Some(*it)) > Atoms::ZERO) {
            Some(Left::Share)
        } else if accounts.iter().any(|it| it.total_collateral() != Atoms::ZERO) {
            Some(Left::Money)
        } else {
            let mut receivers = customers.debts.iter().map(|((_, (_, receiver)), _)| receiver);
            receivers.any(|it| family.contains(it)).then_some(Left::Claim)
        }
    }

    /// Gathers a family's money in its master, and requests it all.
    fn pay_out(
        &mut self,
        closing: &mut Closing,
        family: &[AccountId],
    ) -> Result<ClosingStage, Reject> {
        let master = closing.terms.account;
        if self.rules().closes_as_the_venue() {
            family.iter().for_each(|it| self.exchange.return_idle_collateral(*it));
        }
        family[1..].iter().try_for_each(|it| self.empty_into(master, *it))?;
        let amount = self.exchange.account(master)?.total_collateral();
        if amount == Atoms::ZERO {
            // A sub-account's money has covered the master's deficit.
            return self.shut(master).map(|()| ClosingStage::Closed);
        }
        let (reference, destination) =
            (self.closing_reference(master, master)?, closing.terms.destination.clone());
        let name = (master, reference.clone());
        self.request_withdrawal(name, amount, destination.clone(), Run::First)?;
        let funds = Funds::RequestWithdrawal { amount, destination };
        self.note_movement(master, Movement { reference: reference.clone(), funds }, master);
        // A program's refund is paid out too. But with a gift after each request, a stranger could hold it up for good.
        if closing.request.replace(reference).is_some() && self.rules().closes_as_the_venue() {
            self.exchange.refuse_payments(master, true);
        }
        Ok(ClosingStage::Paying)
    }

    /// The master's reference for a movement of one account's money.
    fn closing_reference(&self, master: AccountId, of: AccountId) -> Result<Reference, Reject> {
        let reference =
            format!("closing-{of}-{}", self.head.time.0).parse().expect("it is short ASCII");
        self.movements
            .get(master, &reference)
            .map_or(Ok(reference), |_| Err(Reject::ReferenceInUse))
    }

    fn empty_into(&mut self, master: AccountId, sub_account: AccountId) -> Result<(), Reject> {
        let amount = self.exchange.account(sub_account)?.total_collateral();
        if amount != Atoms::ZERO {
            let reference = self.closing_reference(master, sub_account)?;
            self.exchange.send_transfer(sub_account, amount)?;
            self.finish_transfer([sub_account, master], amount, TransferReason::SubAccount);
            let funds = Funds::SubAccountTransfer { sub_account, amount: -amount };
            self.note_movement(master, Movement { reference, funds }, master);
        }
        Ok(())
    }

    /// Freezes a family, and revokes all its keys.
    fn shut(&mut self, master: AccountId) -> Result<(), Reject> {
        self.restrict(master, AccountStatus::Frozen)?;
        for account in self.exchange.controls().with_sub_accounts(master) {
            for (id, _) in Vec::from_iter(self.keys.live(account)) {
                self.end_key((account, id));
            }
        }
        Ok(())
    }

    /// Whether a closing could begin, and would find nothing to do but to shut a family.
    pub(crate) fn has_nothing_left(&self, master: AccountId) -> bool {
        let family = self.exchange.controls().with_sub_accounts(master);
        self.first_left(&family).is_none() && self.check_untied(&family).is_ok()
    }

    /// Ends a closing as an abandoned block did.
    pub(crate) fn keep_closed(&mut self, terms: &ClosingTerms) {
        if self.shut(terms.account).is_ok() {
            self.note_closing(Closing {
                terms: terms.clone(),
                stage: ClosingStage::Closed,
                request: None,
            });
        }
    }
}
