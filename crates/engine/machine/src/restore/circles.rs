//! Cancels the circles that new debts close. See `journal/restoring.md`.
//!
//! Accounts are kept in a line, with every payer before its receivers. So a debt that points forward closes no
//! circle, and the search for any other's stays between its two ends.

use crate::restore::debts::{DebtRow, Pair};
use itertools::Itertools;
use kestrel_types::*;
use std::collections::BTreeMap;

/// Debts that form no circle. An account goes by its index in `accounts`.
pub(crate) struct Netting {
    accounts: Vec<AccountId>,
    /// Each payer's, by receiver.
    debts: Vec<Vec<(usize, DebtRow)>>,
    line: Vec<usize>,
    places: Vec<usize>,
    /// For each account, the last search that found it to be a dead end.
    dead_in: Vec<u64>,
    searches: u64,
    /// The debts that searches have followed.
    steps: u64,
}

impl Netting {
    /// Adds debts one by one to `old` ones, which are in order and form no circle.
    pub fn of(old: &[(Pair, DebtRow)], new: &[(Pair, DebtRow)]) -> Self {
        let ends = old.iter().chain(new).flat_map(|&((payer, receiver), _)| [payer, receiver]);
        let accounts = ends.sorted_unstable().dedup().collect_vec();
        let (count, index) = (accounts.len(), |id| accounts.partition_point(|it| *it < id));
        let mut all = Self {
            accounts: accounts.clone(),
            debts: vec![Vec::new(); count],
            line: Vec::new(),
            places: vec![0; count],
            dead_in: vec![0; count],
            searches: 0,
            steps: 0,
        };
        for &((payer, receiver), row) in old {
            all.debts[index(payer)].push((index(receiver), row));
        }
        all.line_up();
        for &((payer, receiver), row) in new {
            all.add(index(payer), index(receiver), row);
        }
        all
    }

    /// The debts that are left, in order.
    pub fn left(&self) -> impl Iterator<Item = (Pair, DebtRow)> {
        self.accounts.iter().zip(&self.debts).flat_map(|(payer, own)| {
            own.iter().map(|&(receiver, row)| ((*payer, self.accounts[receiver]), row))
        })
    }

    fn line_up(&mut self) {
        let mut payers = vec![0; self.debts.len()];
        self.debts.iter().flatten().for_each(|it| payers[it.0] += 1);
        self.line.extend(payers.iter().positions(|it| *it == 0));
        for place in 0..payers.len() {
            let account = self.line[place];
            self.places[account] = place;
            for &(receiver, _) in &self.debts[account] {
                payers[receiver] -= 1;
                self.line.extend((payers[receiver] == 0).then_some(receiver));
            }
        }
    }

    fn add(&mut self, payer: usize, receiver: usize, mut row: DebtRow) {
        if self.places[receiver] < self.places[payer] {
            let dead_ends = self.cancel_chains(receiver, payer, &mut row.amount);
            if row.amount == Atoms::ZERO {
                return;
            }
            // All that the receiver leads to moves behind the payer.
            let (first, last) = (self.places[receiver], self.places[payer]);
            let between = self.line[first..=last].iter().copied();
            let others = between.filter(|it| self.dead_in[*it] != self.searches).collect_vec();
            for (place, &account) in (first..).zip(others.iter().chain(dead_ends.iter().rev())) {
                (self.line[place], self.places[account]) = (account, place);
            }
        }
        let own = &mut self.debts[payer];
        match own.binary_search_by_key(&receiver, |it| it.0) {
            Ok(at) => {
                own[at].1.amount += row.amount;
                own[at].1.is_internal &= row.is_internal;
            }
            Err(at) => own.insert(at, (receiver, row)),
        }
    }

    /// Sets an amount off against the chains of debts from one account to another, those through lower numbers
    /// first. Gives the dead ends that it has met, each after those that it leads to.
    fn cancel_chains(&mut self, start: usize, end: usize, amount: &mut Atoms) -> Vec<usize> {
        self.searches += 1;
        // Each account on the way, and which of its debts is being followed.
        let (mut path, mut dead_ends) = (vec![(start, 0)], Vec::new());
        while *amount > Atoms::ZERO
            && let Some((account, from)) = path.pop()
        {
            let may_lead_there = |&(next, _): &(usize, _)| {
                self.places[next] <= self.places[end] && self.dead_in[next] != self.searches
            };
            if account == end {
                *amount -= self.cancel_chain(&mut path, *amount);
            } else if let Some(by) = self.debts[account][from..].iter().position(may_lead_there) {
                self.steps += 1;
                path.extend([(account, from + by), (self.debts[account][from + by].0, 0)]);
            } else {
                self.dead_in[account] = self.searches;
                dead_ends.push(account);
            }
        }
        dead_ends
    }

    /// Takes up to so much off each debt of a path, and cuts that at the first which is gone. Says how much.
    fn cancel_chain(&mut self, path: &mut Vec<(usize, usize)>, most: Atoms) -> Atoms {
        let amounts = path.iter().map(|&(payer, at)| self.debts[payer][at].1.amount);
        let least = amounts.fold(most, Ord::min);
        for step in (0..path.len()).rev() {
            let (own, at) = (&mut self.debts[path[step].0], path[step].1);
            own[at].1.amount -= least;
            if own[at].1.amount == Atoms::ZERO {
                own.remove(at);
                path.truncate(step + 1);
            }
        }
        least
    }
}

/// Cancels the circles that debts form if each customer's accounts count as one. What is cancelled is owed
/// through the masters instead, so that no account gains or loses by it.
pub(crate) fn net_among_customers(
    mut debts: Vec<(Pair, DebtRow)>,
    master_of: impl Fn(AccountId) -> AccountId,
) -> Vec<(Pair, DebtRow)> {
    let customers = |(payer, receiver)| (master_of(payer), master_of(receiver));
    if debts.iter().all(|it| customers(it.0) == it.0) {
        return debts;
    }
    let outward = debts.iter().map(|it| (customers(it.0), it.1)).filter(|it| it.0.0 != it.0.1);
    let mut left = BTreeMap::from_iter(Netting::of(&[], &outward.collect_vec()).left());
    let mut within = Vec::new();
    for ((payer, receiver), row) in &mut debts {
        let (from, to) = customers((*payer, *receiver));
        if from == to {
            continue;
        }
        let stays = left.get(&(from, to)).map_or(Atoms::ZERO, |it| it.amount.min(row.amount));
        left.entry((from, to)).and_modify(|it| it.amount -= stays);
        let cancelled = DebtRow { amount: row.amount - stays, is_internal: true };
        within.extend([((*payer, from), cancelled), ((to, *receiver), cancelled)]);
        row.amount = stays;
    }
    let is_debt = |it: &(Pair, DebtRow)| it.0.0 != it.0.1 && it.1.amount > Atoms::ZERO;
    debts.retain(is_debt);
    within.retain(is_debt);
    Netting::of(&debts, &within).left().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    fn transfers(seed: u64, accounts: u32, count: usize) -> Vec<(Pair, DebtRow)> {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let all = std::iter::repeat_with(|| {
            let [payer, receiver] = [(); 2].map(|()| AccountId(random.random_range(0..accounts)));
            let amount = Atoms(random.random_range(1..100));
            ((payer, receiver), DebtRow { amount, is_internal: random.random() })
        });
        all.filter(|((payer, receiver), _)| payer != receiver).take(count).collect()
    }

    fn chain(all: &BTreeMap<Pair, DebtRow>, from: AccountId, to: AccountId) -> Option<Vec<Pair>> {
        let mut own = all.keys().filter(|it| it.0 == from);
        let onward = |it: &Pair| Some([vec![*it], chain(all, it.1, to)?].concat());
        if from == to { Some(Vec::new()) } else { own.find_map(onward) }
    }

    #[test]
    fn it_leaves_the_debts_that_a_plain_search_for_each_transfer_leaves() {
        for seed in 0..200 {
            let (transfers, mut all) = (transfers(seed, 2 + seed as u32 % 15, 90), BTreeMap::new());
            for &(pair, DebtRow { mut amount, is_internal }) in &transfers {
                while let Some(chain) = chain(&all, pair.1, pair.0).filter(|_| amount.0 > 0) {
                    let least = chain.iter().map(|it| all[it].amount).fold(amount, Ord::min);
                    chain.iter().for_each(|it| all.get_mut(it).unwrap().amount -= least);
                    all.retain(|_, it| it.amount.0 > 0);
                    amount -= least;
                }
                if amount.0 > 0 {
                    let row = all.entry(pair).or_insert(DebtRow { amount: Atoms(0), is_internal });
                    row.amount += amount;
                    row.is_internal &= is_internal;
                }
            }
            let add = |old: Vec<_>, new| Netting::of(&old, new).left().collect();
            let left = transfers.chunks(30).fold(Vec::new(), add);
            assert_eq!(left, Vec::from_iter(all), "seed {seed}");
        }
    }

    #[test]
    fn among_many_transfers_each_search_follows_few_debts() {
        let netting = Netting::of(&[], &transfers(0, 1_000, 100_000));
        assert!(netting.steps < 100 * 100_000, "{} steps", netting.steps);
    }
}
