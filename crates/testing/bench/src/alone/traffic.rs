//! A scenario's requests, as the decoded pieces of a log.

use super::costs::{Costs, Stage};
use crate::programs::Programs;
use crate::roster::{Roster, flaky_swing};
use crate::shard::Schedule;
use crate::workload::{Maker, Ops, Workload};
use kestrel_machine::{Requests, Workers};
use kestrel_types::{codec::Packer, *};
use std::collections::VecDeque;
use std::sync::{Arc, mpsc::SyncSender};
use std::time::Duration;

/// When a block's pieces end, in ms. They get shorter, as a leader's do.
const CUTS: [u64; 8] = [20, 40, 58, 72, 83, 91, 96, 100];
const PIECE_BYTES: usize = 256 << 10;

pub enum Piece {
    Prices(Arc<Requests>),
    Orders(Arc<Requests>, Sent),
    Close,
}

/// When the requests of a piece fell due, and how many there are.
#[derive(Clone, Copy, Default)]
pub struct Sent {
    pub from: Duration,
    pub until: Duration,
    pub ops: u64,
    pub calls: u64,
}

impl Sent {
    /// Ends the piece, and begins the next.
    fn cut(&mut self, until: Duration) -> Self {
        Self { until, ..std::mem::replace(self, Self { from: until, ..Self::default() }) }
    }
}

/// Requests on their way into the log. Every account's first key sends them, or its second signs them.
#[derive(Default)]
pub struct Outgoing {
    pub packer: Packer<Request>,
    pub signs: bool,
    seq: u64,
}

impl Outgoing {
    pub fn push(&mut self, account: AccountId, mut ops: Ops) {
        self.seq += 1;
        let key = KeyId(matches!(ops[0], Op::SetPrices(_)).into());
        let mut id = RequestId { key, session: SessionId(1), seq: self.seq };
        if self.signs && matches!(ops[0], Op::Place { .. } | Op::Cancel(_) | Op::Replace { .. }) {
            id = RequestId { key: KeyId(1), session: SessionId(self.seq), seq: 1 };
            ops.iter_mut().for_each(name_by_tag);
            ops.push(Op::cancel(ClientOrderId(BOUND_MARK)));
        }
        self.packer.push(&Request { account, id, expires: None, ops });
    }

    pub fn admin(&mut self, action: Admin) {
        self.push(AccountId::VENUE, [Op::Admin(action.into())].into());
    }
}

fn name_by_tag(op: &mut Op) {
    let tag = |id: ClientOrderId| OrderTag(id.0.into());
    match op {
        Op::Place { order, extras } => {
            let id = std::mem::replace(&mut order.client_id, ClientOrderId::TO_BE_NUMBERED);
            extras.get_or_insert_default().tag = Some(tag(id));
        }
        Op::Cancel(name) | Op::Replace { order: name, .. } => {
            if let OrderRef::Id(id) = *name {
                *name = OrderRef::Tag(tag(id).into());
            }
        }
        _ => {}
    }
}

pub struct Traffic<'a> {
    pub workload: &'a Workload,
    pub roster: Roster,
    pub programs: Programs,
    pub makers: Vec<Maker>,
    pub outgoing: Outgoing,
}

impl Traffic<'_> {
    /// Draws and decodes the whole run.
    pub fn offer(
        self,
        seconds: usize,
        with_calls: bool,
        costs: &Costs,
        workers: &Workers,
        to: &SyncSender<(usize, Piece)>,
    ) {
        let Self { workload, roster, programs, makers, mut outgoing } = self;
        let all = (0..workload.senders()).collect();
        let mut schedule = Schedule::new(workload, &roster, all, makers);
        schedule.programs = programs;
        let mut restores = workload.swings().filter(|swing| !swing.withdraws).peekable();
        // As in a replica, the matching thread does not pay for freeing them.
        let mut lent = VecDeque::<Arc<Requests>>::new();
        let mut sent = Sent::default();
        for block in 0..seconds as u64 * BLOCKS_PER_BOUNDARY {
            let second = (block / BLOCKS_PER_BOUNDARY) as usize;
            let send = |piece| to.send((second, piece)).expect("the machine takes every piece");
            let mut decode = |outgoing: &mut Outgoing| {
                let packed = outgoing.packer.take();
                costs.time(second, Stage::Decode, || {
                    while lent.pop_front_if(|it| Arc::strong_count(it) == 1).is_some() {}
                    lent.push_back_mut(Arc::new(Requests::decode(&packed, workers))).clone()
                })
            };
            if block % BLOCKS_PER_BOUNDARY == 0 {
                let prices = workload.oracle_prices(second as f64);
                outgoing.push(AccountId::VENUE, [Op::SetPrices(prices)].into());
                send(Piece::Prices(decode(&mut outgoing)));
            }
            for end in CUTS.map(|cut| (block * BLOCK_MS + cut) as f64 / 1e3) {
                while let Some(swing) = restores.next_if(|swing| swing.at <= end) {
                    let account = roster.sender(swing.sender);
                    outgoing.admin(Admin::Deposit { account, amount: flaky_swing() });
                }
                while let Some(due) = schedule.pop(end) {
                    let is_call = matches!(due.ops[0], Op::Call(_));
                    if with_calls || !is_call {
                        *(if is_call { &mut sent.calls } else { &mut sent.ops }) +=
                            due.ops.len() as u64;
                        outgoing.push(roster.sender(due.client as u32), due.ops);
                    }
                    if outgoing.packer.size() >= PIECE_BYTES {
                        send(Piece::Orders(decode(&mut outgoing), sent.cut(due.at)));
                    }
                }
                send(Piece::Orders(decode(&mut outgoing), sent.cut(Duration::from_secs_f64(end))));
            }
            send(Piece::Close);
        }
    }
}
