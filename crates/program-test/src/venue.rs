//! What a test does to the venue, and asks of it.

use crate::ledger::{Ledger, OPERATOR, ORACLE};
use borsh::BorshSerialize;
use kestrel_schema::Schema;
use kestrel_types::{funds::FundRequest, *};
use kestrel_vm::gas;
use serde_json::Value;

/// A whole venue in memory. Time moves only when the test says so.
pub struct Venue {
    ledger: Ledger,
    marks: Vec<(MarketId, Ticks)>,
    /// Makes keys and client ids unique.
    serial: u64,
}

impl Default for Venue {
    fn default() -> Self {
        Self::new()
    }
}

impl Venue {
    /// A venue without markets or accounts. A mark counts at once, however far it moves, until the
    /// test sets the default [`Guards`].
    pub fn new() -> Self {
        let mut venue = Self { ledger: Ledger::new(), marks: Vec::new(), serial: 0 };
        venue.admin(Admin::SetGuards(Guards {
            jump_wait: Millis(0),
            funding_depth: Atoms(1),
            ..Guards::default()
        }));
        venue
    }

    /// The same venue, but it runs each call whole at settling. No receipt changes by that.
    pub fn without_planning(mut self) -> Self {
        self.ledger.plans = false;
        self
    }

    /// Lists a market without trading fees, where a tick of one lot is one atom.
    pub fn list_market(&mut self, mark: Ticks) -> MarketId {
        let terms = MarketTerms {
            maintenance: Ppm(30_000),
            maker_fee: Ppm(0),
            taker_fee: Ppm(0),
            ..MarketTerms::default()
        };
        let name = format!("M{}", self.marks.len());
        self.list(MarketSpec { name, tick_value: 1, lot_decimals: 0, terms }, mark)
    }

    /// Lists any market.
    pub fn list(&mut self, spec: MarketSpec, mark: Ticks) -> MarketId {
        match self.admin(Admin::ListMarket { spec, mark }) {
            Event::MarketListed(market) => {
                self.marks.push((market, mark));
                // A test reads its order's answer without waiting for a close.
                if self.ledger.machine.rules().serves_makers() {
                    self.admin(Admin::HoldTakers { market, holds: false });
                }
                market
            }
            other => panic!("cannot list the market: {other:?}"),
        }
    }

    /// Opens an account. Its deposit also pays for its calls' gas.
    pub fn open_account(&mut self, deposit: Atoms) -> AccountId {
        let mut key = [0xff; 32];
        key[..8].copy_from_slice(&self.next_serial().to_le_bytes());
        match self.admin(Admin::OpenAccount { owners: vec![PublicKey::Ed25519(key)], deposit }) {
            Event::AccountOpened(account) => account,
            other => panic!("cannot open the account: {other:?}"),
        }
    }

    /// Runs an operator's action, and gives its result.
    pub fn admin(&mut self, action: Admin) -> Event {
        self.ledger.request(AccountId::VENUE, OPERATOR, Op::Admin(action.into())).swap_remove(0)
    }

    /// Sets a mark price, which is then kept fresh.
    pub fn set_mark(&mut self, market: MarketId, mark: Ticks) {
        self.marks[usize::from(market.0)].1 = mark;
        self.refresh_marks();
    }

    /// Runs any operation in the fast lane, and gives its result and consequences.
    pub fn send(&mut self, account: AccountId, op: Op) -> Vec<Event> {
        self.ledger.request(account, KeyId(0), op)
    }

    /// Lets a program see an account even when another calls it. A program's own is public anyway.
    #[track_caller]
    pub fn add_viewer(&mut self, account: AccountId, viewer: AccountId) {
        if self.query(&Query::Keys(account)) != Reply::Keys(Vec::new()) {
            assert_eq!(self.send(account, Op::SetViewer { viewer, sees: true }), [Event::Done]);
        }
    }

    /// Places a good-till-cancel order, which must be accepted.
    #[track_caller]
    pub fn place(
        &mut self,
        account: AccountId,
        market: MarketId,
        side: Side,
        lots: u64,
        price: u32,
    ) -> ClientOrderId {
        let client_id = ClientOrderId(self.next_serial());
        let (price, lots, tif) = (Ticks(price), Lots(lots), TimeInForce::GoodTillCancel);
        let order = Order { client_id, market, side, price, lots, tif, reduce_only: false };
        let events = self.send(account, Op::place(order));
        assert!(matches!(events[0], Event::Placed { .. }), "cannot place the order: {events:?}");
        client_id
    }

    /// Deploys a program, whose constructor must succeed.
    #[track_caller]
    pub fn deploy(
        &mut self,
        sender: AccountId,
        wasm: &[u8],
        input: &impl BorshSerialize,
    ) -> AccountId {
        let receipt = self
            .run(sender, full_gas(Target::Deploy(wasm.to_vec().into()), input, Grant::default()));
        receipt.program.unwrap_or_else(|| panic!("the deployment failed: {:?}", receipt.outcome))
    }

    /// Calls a program with the most gas allowed, and runs the venue until the call has settled.
    #[track_caller]
    pub fn call(
        &mut self,
        sender: AccountId,
        program: AccountId,
        input: &impl BorshSerialize,
        grant: Grant,
    ) -> Receipt {
        self.run(sender, full_gas(Target::Program(program), input, grant))
    }

    /// [`Venue::call`] in JSON, as users of the command line and of HTTP make it. It panics unless the
    /// input, the output and the program's events all fit its schema.
    #[track_caller]
    pub fn call_json(
        &mut self,
        sender: AccountId,
        program: AccountId,
        input: &Value,
        grant: Grant,
    ) -> Result<Value, Revert> {
        let schema = self.schema(program);
        let bytes = schema.encode_call(input).expect("the input fits the schema");
        let call = Call { input: bytes.into(), ..full_gas(Target::Program(program), &(), grant) };
        let receipt = self.run(sender, call);
        for (_, event) in receipt.events.iter().filter(|it| it.0 == program) {
            schema.event.decode(event, &mut <_>::default()).expect("the event fits the schema");
        }
        let output = schema.decode_output(kestrel_schema::command_of(input), &receipt.outcome?);
        Ok(output.expect("the output fits the schema"))
    }

    /// The schema of a program's present code, which must have one.
    #[track_caller]
    pub fn schema(&mut self, program: AccountId) -> Schema {
        let Reply::Schema { text, .. } = self.query(&Query::Schema(program)) else {
            unreachable!()
        };
        Schema::parse(&text.expect("the program has a `schema!`")).expect("the build checks it")
    }

    /// Tries a call without any effect, and tells all that it did. Print the trace to read it.
    #[track_caller]
    pub fn trace(
        &mut self,
        sender: AccountId,
        program: AccountId,
        input: &impl BorshSerialize,
        grant: Grant,
    ) -> CallTrace {
        self.trace_for(
            TraceReader::Operator,
            sender,
            full_gas(Target::Program(program), input, grant),
        )
    }

    /// The trace that this reader would get of any call.
    #[track_caller]
    pub fn trace_for(&mut self, reader: TraceReader, sender: AccountId, call: Call) -> CallTrace {
        let query = Query::Trace { sender, call: call.into(), reader };
        let Reply::Trace(trace) = self.query(&query) else { unreachable!() };
        *trace
    }

    /// Runs an action of a program's owner, which must be accepted.
    #[track_caller]
    pub fn manage(&mut self, owner: AccountId, program: AccountId, action: Manage) {
        assert_eq!(self.send(owner, action.of(program))[0], Event::Done);
    }

    /// Announces new code for a program, with the input of its `migrate`.
    #[track_caller]
    pub fn announce(
        &mut self,
        owner: AccountId,
        program: AccountId,
        wasm: &[u8],
        input: &impl BorshSerialize,
    ) {
        let Call { input, gas_limit, late_gas_limit, .. } =
            full_gas(Target::Program(program), input, Grant::default());
        let upgrade = Upgrade { code: wasm.to_vec().into(), input, gas_limit, late_gas_limit };
        self.manage(owner, program, Manage::Announce(upgrade));
    }

    /// Lets the rest of an announced upgrade's delay pass, and gives the receipt of its `migrate`.
    #[track_caller]
    pub fn finish_upgrade(&mut self, program: AccountId) -> Receipt {
        let left = self.ownership(program).upgrade.expect("no upgrade is under way").left;
        self.pass_time(left);
        let mut events = self.ledger.updates.iter().rev().flat_map(|update| &update.events);
        let change = events.find_map(|event| match event {
            Event::ProgramChanged(it)
                if it.program == program
                    && matches!(
                        it.change,
                        ProgramChange::Queued(_) | ProgramChange::Announced(_)
                    ) =>
            {
                Some(&it.change)
            }
            _ => None,
        });
        let Some(&ProgramChange::Queued(call)) = change else {
            panic!("exits are blocked, so the delay stands still")
        };
        self.settle(call)
    }

    /// Who controls a program, and which code it runs.
    pub fn ownership(&mut self, program: AccountId) -> Ownership {
        let Reply::Ownership(it) = self.query(&Query::Ownership(program)) else { unreachable!() };
        it
    }

    /// Sends a fund one of the standard requests, as `kestrel vault` does, and tells what moved.
    #[track_caller]
    pub fn ask_fund(
        &mut self,
        sender: AccountId,
        fund: AccountId,
        request: FundRequest,
    ) -> Result<funds::Moved, Revert> {
        let output = self.run(sender, request.call(fund)).outcome?;
        Ok(funds::Moved::read(&output).expect("the output is not a fund's `Moved`"))
    }

    /// How a fund and an account's holding in it stand, net of fees.
    #[track_caller]
    pub fn standing(&mut self, fund: AccountId, holder: AccountId) -> funds::Standing {
        let Reply::DryRun(receipt) = self.query(&funds::standing_query(fund, holder)) else {
            unreachable!()
        };
        funds::standing_in(&receipt).unwrap_or_else(|why| panic!("{why}: {:?}", receipt.outcome))
    }

    /// An account's shares, by fund.
    pub fn holdings(&mut self, account: AccountId) -> Vec<(AccountId, i128)> {
        let query = Query::Holdings { account, from: AccountId::VENUE };
        let Reply::Holdings(page) = self.query(&query) else { unreachable!() };
        page.shares.iter().map(|it| (it.fund, it.shares)).collect()
    }

    /// Gives a program a lasting grant, or revokes it. Its `until` is on the clock of [`Venue::time`].
    #[track_caller]
    pub fn grant(&mut self, account: AccountId, program: AccountId, grant: Option<LastingGrant>) {
        assert_eq!(
            self.send(account, Op::Grant { program, grant: grant.map(Box::new) })[0],
            Event::Done
        );
    }

    /// The venue's time.
    pub fn time(&self) -> Millis {
        self.ledger.time
    }

    /// The receipts of a program's wake-ups so far.
    pub fn woken(&self, program: AccountId) -> Vec<Receipt> {
        let own = self.ledger.updates.iter().filter(|update| update.head.account == program);
        let receipt = |event: &Event| {
            if let Event::Receipt(it) = event { Some((**it).clone()) } else { None }
        };
        own.flat_map(|update| &update.events).filter_map(receipt).collect()
    }

    /// [`Venue::run`], with a new key of the sender's that may only trade.
    #[track_caller]
    pub fn run_as_trader(&mut self, sender: AccountId, call: Call) -> Receipt {
        let mut key = [0xee; 32];
        key[..8].copy_from_slice(&self.next_serial().to_le_bytes());
        let grant = KeyGrant { key: PublicKey::Ed25519(key), role: Role::Trader };
        let Event::KeyAdded(key) = self.send(sender, Op::AddKey(grant.into()))[0] else {
            panic!("account {sender} can have no more keys")
        };
        match self.ledger.request(sender, key, Op::Call(call.into())).swap_remove(0) {
            Event::Queued { call, .. } => self.settle(call),
            other => panic!("the call was not queued: {other:?}"),
        }
    }

    /// Queues any call, and runs the venue until it has settled.
    #[track_caller]
    pub fn run(&mut self, sender: AccountId, call: Call) -> Receipt {
        let call = self.queue(sender, call);
        self.settle(call)
    }

    /// Queues a call. To test what happens when its reads are stale, follow this with
    /// [`Venue::next_boundary`], which it will read, then change the books, then [`Venue::settle`].
    #[track_caller]
    pub fn queue(&mut self, sender: AccountId, call: Call) -> CallId {
        match self.send(sender, Op::Call(call.into())).swap_remove(0) {
            Event::Queued { call, .. } => call,
            other => panic!("the call was not queued: {other:?}"),
        }
    }

    /// Runs the venue until a queued call has settled.
    pub fn settle(&mut self, call: CallId) -> Receipt {
        for _ in 0..3 {
            let mut events = self.ledger.updates.iter().rev().flat_map(|update| &update.events);
            match events
                .find(|event| matches!(event, Event::Receipt(receipt) if receipt.call == call))
            {
                Some(Event::Receipt(receipt)) => return (**receipt).clone(),
                _ => self.next_boundary(),
            }
        }
        panic!("call {call} was never queued")
    }

    /// Runs the venue to its next boundary, which is at most a second away.
    pub fn next_boundary(&mut self) {
        while !self.ledger.close_block() {}
        self.refresh_marks();
    }

    /// Has an hour's funding paid at this interval, so that a test need not run for hours.
    pub fn fund_hourly_every(&mut self, interval: Millis) {
        self.ledger.machine.fund_an_hour_each_time();
        let limits = SomeLimits { funding_interval: Some(interval), ..<_>::default() };
        self.admin(Admin::Amend(Amendment::Limits(limits)));
    }

    /// Lets time pass, all within the open block.
    pub fn skip_time(&mut self, time: Millis) {
        self.ledger.machine.skip_program_time(time);
        self.ledger.time += time;
    }

    /// Lets at least this much time pass with fresh marks, and stops at a boundary. Unlike skipped time, it counts
    /// towards upgrades. The wake-ups that fall due settle at the next boundary.
    pub fn pass_time(&mut self, time: Millis) {
        self.next_boundary();
        self.skip_time(time);
        self.ledger.close_block();
        self.refresh_marks();
        self.next_boundary();
    }

    /// Sets the voters' clocks ahead, or back if negative, while no time passes.
    pub fn move_clocks(&mut self, by_ms: i64) {
        self.ledger.time.0 = self.ledger.time.0.saturating_add_signed(by_ms);
    }

    /// Asks any question. Answers are of closed blocks, so this first closes the open one.
    #[track_caller]
    pub fn query(&mut self, query: &Query) -> Reply {
        while !self.ledger.machine.at_rest() {
            self.ledger.close_block();
        }
        self.ledger.machine.query(query).expect("the query has an answer").1
    }

    /// An account's money and positions.
    pub fn account(&mut self, account: AccountId) -> AccountInfo {
        let Reply::Account(info) = self.query(&Query::Account(account)) else { unreachable!() };
        info
    }

    /// An account's live orders, oldest first.
    pub fn orders(&mut self, account: AccountId) -> Vec<OrderInfo> {
        let query = Query::Orders { account, after: OrderId(0), limit: PAGE_MAX };
        let Reply::Orders(orders) = self.query(&query) else { unreachable!() };
        orders
    }

    /// A program's cash.
    pub fn cash(&mut self, program: AccountId) -> Atoms {
        let Reply::Program(info) = self.query(&Query::Program(program)) else { unreachable!() };
        info.cash
    }

    /// Every public trade so far.
    pub fn trades(&self) -> &[Trade] {
        &self.ledger.trades
    }

    /// Why a call that has settled took the slow path, if it did. That can depend on the calls before
    /// it, so [queue](Venue::queue) a blockful of them first.
    pub fn why_slow(&self, call: CallId) -> Option<&crate::Cause> {
        self.ledger.detours.iter().find(|it| it.call == call).map(|it| &it.cause)
    }

    /// How long the last slow block's calls took to settle on this machine.
    pub fn settling_time(&self) -> std::time::Duration {
        self.ledger.settling
    }

    fn refresh_marks(&mut self) {
        if !self.marks.is_empty() {
            self.ledger.request(AccountId::VENUE, ORACLE, Op::SetPrices(self.marks.clone()));
        }
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}

fn full_gas(target: Target, input: &impl BorshSerialize, grant: Grant) -> Call {
    let input = borsh::to_vec(input).expect("a vector accepts every write").into();
    Call { target, input, gas_limit: gas::CALL_MAX, late_gas_limit: gas::LATE_MAX, grant }
}
