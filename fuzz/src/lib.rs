//! A small venue for the fuzz targets to send things to.

use kestrel_machine::Machine;
use kestrel_types::*;

pub const TRADERS: u32 = 3;

pub struct Venue {
    pub machine: Machine,
    time: Millis,
    requests: u64,
}

impl Default for Venue {
    /// Two markets, and three funded accounts of which two hold a position.
    fn default() -> Self {
        let grant = |byte, role| KeyGrant { key: PublicKey::Ed25519([byte; 32]), role };
        let keys = vec![grant(0, Role::Operator), grant(1, Role::Oracle)];
        let mut venue = Self { machine: Machine::new(), time: Millis(1), requests: 0 };
        venue.machine.apply(&Entry::Genesis(Genesis { keys, time: venue.time }));
        venue.machine.apply(&Entry::Activate(Rules::NEWEST));
        for (name, tick_value) in [("A", 1), ("B", u32::MAX)] {
            let spec = MarketSpec {
                name: name.into(),
                tick_value,
                lot_decimals: 0,
                terms: Default::default(),
            };
            venue.send(0, Op::Admin(Admin::ListMarket { spec, mark: Ticks(100) }.into()));
        }
        let guards = Guards { funding_depth: Atoms(200_000), ..Guards::default() };
        venue.send(0, Op::Admin(Admin::SetGuards(guards).into()));
        for deposit in [60, 1_000_000, 10_i128.pow(24)] {
            let (owners, deposit) = (vec![PublicKey::Ed25519([2; 32])], Atoms(deposit));
            venue.send(0, Op::Admin(Admin::OpenAccount { owners, deposit }.into()));
        }
        for (account, side, lots) in [(2, Side::Sell, 20), (1, Side::Buy, 10)] {
            let (client_id, market, tif) =
                (ClientOrderId(1), MarketId(0), TimeInForce::GoodTillCancel);
            let (price, lots) = (Ticks(100), Lots(lots));
            venue.send(
                account,
                Op::place(Order { client_id, market, side, price, lots, tif, reduce_only: false }),
            );
        }
        venue
    }
}

impl Venue {
    /// Runs an operation for an account, or with the venue's key if it needs one.
    pub fn send(&mut self, account: u32, op: Op) {
        let (account, key) = match op {
            Op::Admin(_) => (0, 0),
            Op::SetPrices(_) => (0, 1),
            _ => (account, 0),
        };
        self.requests += 1;
        let id = RequestId { key: KeyId(key), session: SessionId(1), seq: self.requests };
        let request = Request { account: AccountId(account), id, expires: None, ops: [op].into() };
        self.machine.apply(&Entry::Requests([&request].into_iter().collect()));
    }

    /// Closes a block. At a boundary it settles what it can, and checks the hash and the money.
    pub fn close(&mut self, after: Millis) {
        self.time += after;
        let block = BlockNumber(self.machine.head().id.number.0 + 1);
        self.machine.apply(&Entry::Close { block, time: self.time });
        if let Some(boundary) = self.machine.open_boundary() {
            self.machine.plan().step();
            while self.machine.try_settle(kestrel_machine::Allowance::Trial(Gas(u64::MAX)))
                == kestrel_machine::Trial::Settled
            {}
            let seal = Entry::Seal { boundary, calls: self.machine.settled() };
            let sealed = self.machine.apply(&seal).expect("a seal gives a job").run();
            assert_eq!(sealed.hash, self.machine.hash_from_scratch());
            self.machine.check_conservation().unwrap();
        }
        std::iter::from_fn(|| self.machine.take_output()).for_each(|output| drop(output.encode()));
    }

    /// Closes blocks until every queued call has had its turn.
    pub fn drain(&mut self) {
        (0..2 * BLOCKS_PER_BOUNDARY).for_each(|_| self.close(Millis(BLOCK_MS)));
    }
}
