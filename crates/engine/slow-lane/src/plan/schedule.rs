//! Chooses which call to plan next.
//!
//! Each program's calls form a *chain*, and chains are independent. A chain's calls run side by
//! side, but are adopted in order, and one whose reads no longer hold is planned again. A chain
//! whose calls keep reading what their neighbours wrote runs one call at a time instead.
//!
//! After an overrun, [linked](super::links) programs have one chain.
//!
//! A thread that finds a chain's next call unstarted takes several in a row, and adopts each itself.
//! The program's code and storage then stay in its cache, and threads seldom meet at this lock.

use super::{ahead::Planned, budget::*, forecast::Verdict, waste::whose};
use crate::queue::Queued;
use foldhash::HashMap;
use kestrel_types::{AccountId, Gas};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

/// Calls this close in their chain would have been running at the same time.
const NEIGHBOURS: usize = 4;
/// From this score on, a chain runs one call at a time.
const SERIAL_SCORE: u8 = 2;
const SCORE_MAX: u8 = 8;
/// The calls that a thread takes in a row have at most these gas limits together, and lie this near
/// each other in the block, since a seal may cut it short.
const ROW_GAS_MAX: Gas = Gas(20_000_000);
const ROW_SPAN_MAX: usize = 2_048;

/// Calls of one chain that a thread has taken.
pub(super) struct Row {
    pub calls: Vec<usize>,
    /// Whether all before them are adopted. Otherwise it is one call.
    pub is_next: bool,
    /// Whether it is one call that is to be left without a plan.
    pub is_passed_over: bool,
}

/// A call that has been offered for adoption.
pub(super) struct Offered {
    pub verdict: Verdict,
    pub gas: Gas,
    pub bytes: usize,
    pub receipt_bytes: usize,
    pub has_guessed: bool,
}

#[derive(Default)]
struct Chain {
    /// Its calls, of which the first `adopted` are done.
    calls: Vec<usize>,
    adopted: usize,
    /// Those that wait for a thread, in order.
    unstarted: VecDeque<usize>,
    /// Those that wait for the ones before them.
    finished: BTreeMap<usize, Box<Planned>>,
    /// Rises with each call that depends on a neighbour, and falls with each that does not.
    score: u8,
}

impl Chain {
    fn head(&self) -> Option<usize> {
        self.calls.get(self.adopted).copied()
    }

    fn startable(&self) -> Option<usize> {
        let next = *self.unstarted.front()?;
        (self.score < SERIAL_SCORE || self.head() == Some(next)).then_some(next)
    }

    fn note(&mut self, verdict: Verdict) {
        let neighbours_from = self.calls[self.adopted.saturating_sub(NEIGHBOURS)];
        self.score = match verdict {
            Verdict::Right { read_from } if read_from < Some(neighbours_from) => {
                self.score.saturating_sub(1)
            }
            Verdict::Rash => self.score,
            _ => SCORE_MAX.min(self.score + 1),
        };
    }
}

#[derive(Default)]
pub(super) struct Schedule {
    chains: Vec<Chain>,
    /// Each program that is called, or none for deployments, with its chain and the number of its calls.
    programs: Vec<(Option<AccountId>, usize, u64)>,
    /// By call.
    chain_of: Vec<usize>,
    /// Each chain's startable call. The earliest goes first, since a seal takes a prefix.
    ready: BTreeSet<usize>,
    /// One past the latest call that has started.
    reached: usize,
    budget: Budget,
    /// By call.
    customers: Vec<AccountId>,
    /// By call, its gas limit, which is all that is known of its cost beforehand.
    weights: Vec<Gas>,
    weight: Gas,
    weight_adopted: Gas,
    running: usize,
}

impl Schedule {
    pub fn new(calls: &[Arc<Queued>], groups: &HashMap<AccountId, AccountId>) -> Self {
        let (mut places, mut numbers, mut programs) =
            (HashMap::default(), HashMap::default(), Vec::new());
        let (mut chains, mut chain_of) = (Vec::<Chain>::new(), Vec::with_capacity(calls.len()));
        for (index, queued) in calls.iter().enumerate() {
            let program = queued.program();
            let place = *places.entry(program).or_insert_with(|| {
                let group = program.map(|it| groups.get(&it).copied().unwrap_or(it));
                let number = *numbers.entry(group).or_insert_with(|| {
                    chains.push(Chain::default());
                    chains.len() - 1
                });
                programs.push((program, number, 0));
                programs.len() - 1
            });
            programs[place].2 += 1;
            let number = programs[place].1;
            chains[number].calls.push(index);
            chains[number].unstarted.push_back(index);
            chain_of.push(number);
        }
        let ready = chains.iter().filter_map(Chain::startable).collect();
        let weights: Vec<_> = calls.iter().map(|queued| queued.call.gas_limit).collect();
        let weight = weights.iter().copied().sum();
        let customers = calls.iter().map(|queued| whose(queued)).collect();
        Self { chains, programs, chain_of, ready, customers, weights, weight, ..Self::default() }
    }

    /// The share of its work that is done.
    pub fn progress(&self) -> f64 {
        if self.running == 0 && self.next().is_none() {
            return 1.0;
        }
        self.weight_adopted.0 as f64 / (self.weight.0 + 1) as f64
    }

    /// Each program that is called, and how often.
    pub fn programs(&self) -> impl Iterator<Item = (AccountId, u64)> {
        self.programs.iter().filter_map(|&(program, _, calls)| Some((program?, calls)))
    }

    /// The call that a free thread would take.
    pub fn next(&self) -> Option<usize> {
        let index = *self.ready.first()?;
        // A full plan still fills its gaps, which settling would otherwise have to run.
        let has_room = index < self.reached || !self.budget.is_full(self.reached);
        (has_room && !self.budget.is_overdrawn(self.reached)).then_some(index)
    }

    /// What a free thread should run: at most so many `calls`.
    pub fn take(&mut self, calls: usize) -> Option<Row> {
        let first = self.next()?;
        self.running += 1;
        // A row that fills a gap must not open another.
        let looks_full = self.budget.looks_full(self.reached);
        let calls = if looks_full { 1 } else { calls };
        let is_passed_over = looks_full
            && first >= self.reached
            && self.budget.has_used_share(self.customers[first]);
        self.ready.pop_first();
        let chain = &mut self.chains[self.chain_of[first]];
        let (is_next, mut weight) = (chain.head() == Some(first), Gas::ZERO);
        // A call that is stale may have later ones finished behind it.
        let in_a_row = chain.unstarted.iter().zip(&chain.calls[chain.adopted..]);
        let fitting = in_a_row.take(calls).take_while(|(call, due)| {
            weight += self.weights[**call];
            call == due && weight <= ROW_GAS_MAX && **call < first + ROW_SPAN_MAX
        });
        let count = fitting.count().max(1);
        self.reached = self.reached.max(chain.unstarted[count - 1] + 1);
        let calls = chain.unstarted.drain(..count).collect();
        self.ready.extend(chain.startable());
        Some(Row { calls, is_next, is_passed_over })
    }

    /// Takes back a row. Its thread has `offered` the first of its calls, or else left the one `waiting`.
    /// Each call of the chain whose turn has then come is offered to `adopt`. Gives how many were
    /// adopted in all, and their gas.
    pub fn finish(
        &mut self,
        row: &Row,
        (offered, waiting): (Vec<Offered>, Option<Box<Planned>>),
        mut adopt: impl FnMut(usize, Planned) -> Offered,
    ) -> (u64, Gas) {
        let chain = &mut self.chains[self.chain_of[row.calls[0]]];
        if let Some(ready) = chain.startable() {
            self.ready.remove(&ready);
        }
        self.running -= 1;
        let budget = &mut self.budget;
        budget.bytes += offered.iter().map(|it| it.bytes).sum::<usize>();
        budget.spent[RECEIPTS] += offered.iter().map(|it| it.receipt_bytes).sum::<usize>() as u64;
        if let Some(planned) = waiting {
            budget.spent[RECEIPTS] += planned.trace.receipt_bytes() as u64;
            budget.bytes += planned.bytes;
            chain.finished.insert(row.calls[0], planned);
        } else {
            row.calls[offered.len()..].iter().rev().for_each(|it| chain.unstarted.push_front(*it));
        }
        let (mut offered, before) = (offered.into_iter(), (chain.adopted, budget.spent[GAS]));
        while let Some(head) = chain.head()
            && let Some(Offered { verdict, gas, bytes, receipt_bytes, has_guessed }) =
                offered.next().or_else(|| Some(adopt(head, *chain.finished.remove(&head)?)))
        {
            chain.note(verdict);
            if let Verdict::Right { .. } = verdict {
                chain.adopted += 1;
                budget.spent[GAS] += gas.0;
                if has_guessed {
                    budget.note_guess(self.customers[head], [gas.0, receipt_bytes as u64]);
                }
                self.weight_adopted += self.weights[head];
            } else {
                chain.unstarted.push_front(head);
                budget.bytes -= bytes;
                budget.spent[RECEIPTS] -= receipt_bytes as u64;
            }
        }
        self.ready.extend(chain.startable());
        ((chain.adopted - before.0) as u64, Gas(budget.spent[GAS] - before.1))
    }
}
