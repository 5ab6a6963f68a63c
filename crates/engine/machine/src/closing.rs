//! Closes a customer's account. See `docs/operators/customers.md`.
//!
//! Each turn looks at the account afresh and does the first thing that is left, so no stage decides what
//! comes next. Its orders are ordinary stops that are already due, so the close matches them under every guard.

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
const ORDERS_A_TURN: usize = 64;
/// The client id of its order in market 0. Those of other markets count down from it.
const FIRST_CLIENT_ID: u64 = u64::MAX - 2;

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

#[derive(Default)]
pub(crate) struct ClosingEdits(Edits<OpenRow>, Edits<ClosedRow>);

impl ClosingEdits {
    pub fn net(self, sink: &mut dyn ChangeSink) {
        self.0.net(sink);
        self.1.net(sink);
    }
}

#[derive(Default)]
pub(crate) struct Closings {
    open: SideTable<OpenRow>,
    closed: SideTable<ClosedRow>,
}

impl Closings {
    fn get(&self, account: AccountId) -> Option<&Closing> {
        let open = self.open.get(&(Letter, account)).map(|it| &it.0);
        open.or_else(|| self.closed.get(&(Letter, account)).map(|it| &it.0))
    }

    fn is_open(&self, account: AccountId) -> bool {
        self.open.contains_key(&(Letter, account))
    }

    pub fn under_way(&self) -> impl Iterator<Item = &ClosingTerms> {
        self.open.values().map(|it| &it.0.terms)
    }

    fn set(&mut self, closing: &Closing) {
        let (open, closed) = match closing.stage {
            ClosingStage::Stopped => (None, None),
            ClosingStage::Closed => (None, Some(ClosedRow(closing.clone()))),
            _ => (Some(OpenRow(closing.clone())), None),
        };
        self.open.set((Letter, closing.terms.account), open);
        self.closed.set((Letter, closing.terms.account), closed);
    }

    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        self.open.load(key, value).map(drop).or_else(|| self.closed.load(key, value).map(drop))
    }

    pub fn take_edits(&mut self) -> ClosingEdits {
        ClosingEdits(self.open.take_edits(), self.closed.take_edits())
    }

    pub fn all(&self) -> ClosingEdits {
        ClosingEdits(self.open.all(), self.closed.all())
    }

    pub fn bytes(&self) -> usize {
        self.open.bytes() + self.closed.bytes()
    }
}

/// An immediate order for a whole position, whose trigger any mark reaches.
fn closing_order(position: &PositionInfo, mark: Ticks, slippage: Ppm) -> Op {
    let slack = (u64::from(mark.0) * slippage.0 as u64 / 1_000_000) as u32;
    let (side, price, trigger) = match position.lots.0 < 0 {
        true => (Side::Buy, mark.0.saturating_add(slack), Trigger::Stop(Ticks(1))),
        false => (Side::Sell, mark.0 - slack, Trigger::TakeProfit(Ticks(1))),
    };
    let order = Order {
        client_id: ClientOrderId(FIRST_CLIENT_ID - u64::from(position.market.0)),
        market: position.market,
        side,
        price: Ticks(price),
        lots: Lots(position.lots.0.unsigned_abs()),
        tif: TimeInForce::ImmediateOrCancel,
        reduce_only: true,
    };
    Op::Place { order, extras: Some(OrderExtras { tag: None, trigger: Some(trigger) }.into()) }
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
        self.check_untied(&self.exchange.controls().with_sub_accounts(account))?;
        self.restrict(account, AccountStatus::ReduceOnly)?;
        let (stage, request) =
            (ClosingStage::WindingDown, self.pending_request_of_closing(account));
        self.note_closing(Closing { terms: terms.clone(), stage, request });
        Ok(())
    }

    /// It stays the closing's own under new terms, so that its void still stops the closing.
    fn pending_request_of_closing(&self, account: AccountId) -> Option<Reference> {
        let reference = self.operators.closings.get(account)?.request.as_ref()?;
        let request = self.customers.requests.get(account, reference)?;
        matches!(request.state, WithdrawalState::Pending).then(|| reference.clone())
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

    /// The mildest status under which custody can confirm none of an account's requests.
    pub(crate) fn status_that_bars_payment(&self, account: AccountId) -> AccountStatus {
        match self.operators.closings.is_open(account) {
            true => AccountStatus::Frozen,
            false => AccountStatus::NoWithdrawals,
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
        family.iter().try_for_each(|it| controls.check_milder(*it, AccountStatus::Frozen))?;
        self.exchange.cancel_orders(master, None, &mut self.outbox.open.raw);
        if self.close_positions(&family, closing.terms.slippage)?
            || self.slow.has_queued_calls(master, &family)
        {
            return Ok(ClosingStage::WindingDown);
        } else if family.iter().any(|it| self.exchange.owes(*it)) {
            return Err(Reject::OwesWithdrawal);
        } else if !self.customers.requests.page(Some(master), None).is_empty() {
            return Ok(ClosingStage::Paying);
        }
        self.check_untied(&family)?;
        self.withdrawals.check(false)?;
        if family.iter().any(|it| self.exchange.withheld(Some(*it)) > Atoms::ZERO) {
            return Err(Reject::VenueInDebt);
        }
        family
            .iter()
            .filter(|it| **it != master)
            .try_for_each(|it| self.empty_into(master, *it))?;
        let amount = self.exchange.account(master)?.total_collateral();
        if amount == Atoms::ZERO {
            return self.shut(master).map(|()| ClosingStage::Closed);
        }
        let (reference, destination) =
            (self.closing_reference(master, master)?, closing.terms.destination.clone());
        let name = (master, reference.clone());
        self.request_withdrawal(name, amount, destination.clone(), Run::First)?;
        let funds = Funds::RequestWithdrawal { amount, destination };
        self.note_movement(master, Movement { reference: reference.clone(), funds }, master);
        closing.request = Some(reference);
        Ok(ClosingStage::Paying)
    }

    /// Gives whether there is any position, or the first refusal. A refused order keeps no other from its turn.
    fn close_positions(&mut self, family: &[AccountId], slippage: Ppm) -> Result<bool, Reject> {
        let (mut placed, mut refusal) = (0, None);
        for &account in family {
            let positions = self.exchange.account(account)?.positions;
            for position in positions.iter().filter(|it| it.lots.0 != 0) {
                if placed == ORDERS_A_TURN {
                    break;
                }
                let op =
                    closing_order(position, self.exchange.market(position.market)?.mark, slippage);
                let out = &mut self.outbox.open.raw;
                self.exchange.apply(account, &op, out);
                // The stage tells of it, and only once.
                match out.events.pop_if(|it| matches!(it.1, Event::Rejected { .. })) {
                    Some((_, Event::Rejected { reason, .. })) => refusal = refusal.or(Some(reason)),
                    _ => placed += 1,
                }
            }
        }
        refusal.map_or(Ok(placed > 0), Err)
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

    /// Whether a closing would find nothing to do but to shut a family.
    pub(crate) fn has_nothing_left(&self, master: AccountId) -> bool {
        let family = self.exchange.controls().with_sub_accounts(master);
        let is_empty = |it: AccountInfo| {
            it.total_collateral() == Atoms::ZERO && it.positions.iter().all(|it| it.lots.0 == 0)
        };
        family
            .iter()
            .all(|it| !self.exchange.owes(*it) && self.exchange.account(*it).is_ok_and(is_empty))
            && self.customers.debts.iter().all(|((_, (_, receiver)), _)| !family.contains(receiver))
            && self.customers.requests.page(Some(master), None).is_empty()
            && self.check_untied(&family).is_ok()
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
