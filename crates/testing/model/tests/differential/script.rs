//! A history as plain data, and the means of writing one while watching the model.

use kestrel_model::{Block, Model};
use kestrel_types::*;

pub const OPERATOR: KeyId = KeyId(0);
pub const ORACLE: KeyId = KeyId(1);

#[derive(Clone, Debug)]
pub enum Step {
    Request(Request),
    /// Closes a block this much later. A boundary then settles at most this many calls.
    Close {
        after_ms: i64,
        calls: u32,
    },
    /// The history began under these rules, and the newest follow the next seal.
    Activate(Rules),
    /// A restore ends the log here.
    Fork(HistoryId),
    /// Or it goes on after the first of these, until the second.
    Branch(HistoryId),
    Restore(Box<Restore>),
    Amend(Box<Amends>),
    Addendum(Box<Amends>),
    Retake(Box<Retake>),
    /// From here on, no budget of work is larger. No log can say so.
    ShrinkBudgets(u16),
}

impl Step {
    /// From any earlier rules.
    pub fn activation(seed: u64) -> Self {
        Self::Activate(Rules(1 + seed as u32 / 2 % (Rules::NEWEST.0 - 1)))
    }
}

pub fn key(number: u8) -> PublicKey {
    PublicKey::Ed25519([number; 32])
}

pub fn genesis() -> Genesis {
    let keys = [(0, Role::Operator), (1, Role::Oracle)];
    Genesis {
        keys: keys.map(|(n, role)| KeyGrant { key: key(n), role }).into(),
        time: Millis(50_000),
    }
}

/// A block's time, moved either way.
pub fn after(head: BlockHead, ms: i64) -> Millis {
    Millis(head.time.0.saturating_add_signed(ms))
}

/// Closes a block of the model, and the slow block after it if there is one.
pub fn close(model: &mut Model, after_ms: i64, calls: u32) -> Vec<Block> {
    let fast = model.close(after(model.head(), after_ms));
    let slow =
        fast.head.id.number.boundary().map(|_| model.seal(calls.min(model.calls_ready()), None));
    [fast].into_iter().chain(slow).collect()
}

pub struct Writer {
    pub steps: Vec<Step>,
    pub model: Model,
    /// That of most requests.
    pub session: SessionId,
    seq: u64,
}

impl Writer {
    pub fn new() -> Self {
        Self { steps: Vec::new(), model: Model::new(&genesis()), session: SessionId(1_000), seq: 0 }
    }

    /// A request that its session has not passed.
    pub fn fresh(&mut self, account: AccountId, key: KeyId, ops: Vec<Op>) -> Request {
        self.seq += 1;
        let id = RequestId { key, session: self.session, seq: self.seq };
        Request { account, id, expires: None, ops: ops.into() }
    }

    pub fn log(&mut self, request: Request) {
        self.model.request(&request);
        self.steps.push(Step::Request(request));
    }

    pub fn send(&mut self, account: AccountId, key: KeyId, ops: Vec<Op>) {
        for ops in ops.chunks(REQUEST_OPS_MAX) {
            let request = self.fresh(account, key, ops.into());
            self.log(request);
        }
    }

    pub fn admin(&mut self, admin: Admin) {
        self.send(AccountId::VENUE, OPERATOR, vec![Op::Admin(admin.into())]);
    }

    pub fn open_account(&mut self, deposit: i128) {
        self.admin(Admin::OpenAccount { owners: vec![key(2)], deposit: Atoms(deposit) });
    }

    pub fn close(&mut self, after_ms: i64, calls: u32) -> Vec<Block> {
        self.steps.push(Step::Close { after_ms, calls });
        close(&mut self.model, after_ms, calls)
    }
}
