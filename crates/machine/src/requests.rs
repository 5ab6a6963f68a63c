//! Runs a fast block's requests. See `docs/requests.md`.

use crate::{Machine, keys::permits, sessions::Admission};
use kestrel_types::{codec::Packed, *};
use std::hint::black_box;

/// Requests are decoded this many at a time, so that their cache misses overlap.
const LOOKAHEAD: usize = 32;
/// Ordinary requests yield less than one event for this many of their bytes.
const BYTES_PER_UPDATE: usize = 12;

impl Machine {
    pub(crate) fn run_requests(&mut self, requests: &Packed<Request>) {
        let well_formed =
            |request: &Request| request.id.seq > 0 && request.ops.len() <= REQUEST_OPS_MAX;
        self.outbox.reserve(requests.bytes().len() / BYTES_PER_UPDATE);
        let mut requests = requests.iter().flatten().filter(well_formed);
        let mut batch = Vec::with_capacity(LOOKAHEAD);
        loop {
            batch.clear();
            batch.extend(requests.by_ref().take(LOOKAHEAD));
            if batch.is_empty() {
                return;
            }
            for request in &batch {
                self.sessions.warm(request.account);
                black_box(self.streams.last(request.account));
            }
            let ops =
                batch.iter().flat_map(|request| request.ops.iter().map(|op| (request.account, op)));
            self.exchange.prefetch(ops);
            batch.iter().for_each(|request| self.run_request(request));
        }
    }

    fn run_request(&mut self, request: &Request) {
        let account = request.account;
        let answer = UpdateSeq(self.streams.last(account).0 + 1);
        let session = match self.sessions.admit(request, answer, &mut self.keys) {
            Admission::Run(session) => session,
            Admission::NotRun(not_run) => return self.outbox.open.not_run.push(not_run),
            Admission::Skip => return,
        };
        let expired = request.expires.is_some_and(|expires| self.head.time > expires);
        for op in &request.ops {
            let result = if expired {
                Err(Reject::Expired)
            } else if permits(self.sessions.role(session), op) {
                self.run_op(account, op)
            } else {
                Err(Reject::NotPermitted)
            };
            if let Err(reason) = result {
                self.emit(account, Event::Rejected { client_id: client_id(op), reason });
            }
        }
        let answer = Answer { id: request.id, ordinal: self.ordinal };
        self.outbox.number_answer(account, answer, &mut self.streams);
        self.ordinal += 1;
    }

    fn emit(&mut self, account: AccountId, event: Event) {
        self.outbox.open.raw.events.push((account, event));
    }

    /// Puts out the operation's events, or gives the reason for a rejection that is still to tell.
    fn run_op(&mut self, account: AccountId, op: &Op) -> Result<(), Reject> {
        let out = &mut self.outbox.open.raw;
        match op {
            Op::Call(call) => {
                self.slow.admit(account, (**call).clone(), &mut self.exchange, out)?
            }
            Op::AddKey(grant) => {
                let id = self.keys.add(account, **grant)?;
                self.emit(account, Event::KeyAdded(id));
            }
            Op::RevokeKey(id) => {
                self.keys.revoke((account, *id))?;
                self.sessions.set_role((account, *id), None);
                self.emit(account, Event::KeyRevoked(*id));
            }
            Op::Admin(admin) if let Admin::OpenAccount { owners, .. } = &**admin => {
                self.keys.check_owners(owners)?;
                let result_at = out.events.len();
                self.exchange.apply(account, op, out);
                if let Event::AccountOpened(opened) = out.events[result_at].1 {
                    for key in owners {
                        self.keys.add_unchecked(opened, KeyGrant { key: *key, role: Role::Owner });
                    }
                }
            }
            _ => self.exchange.apply(account, op, out),
        }
        Ok(())
    }
}

fn client_id(op: &Op) -> Option<ClientOrderId> {
    match op {
        Op::Place { order, .. } => Some(order.client_id),
        Op::Cancel(OrderRef::Id(id)) | Op::Replace { order: OrderRef::Id(id), .. } => Some(*id),
        _ => None,
    }
}
