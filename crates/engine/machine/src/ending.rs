//! Works out the entries that end a restore, from the restored state and what is known of the abandoned
//! blocks. No replica needs this to execute them. See `docs/operators/backups.md`.

use crate::keys::KeyRef;
use crate::naming::{Naming, in_turn};
use crate::{Amended, Machine, Redone, Roster};
use kestrel_types::*;
use std::collections::{BTreeMap, BTreeSet};

/// How many numbers are used up for what nobody has seen, where numbers cannot jump for nothing.
const UNSEEN_ACCOUNTS: u32 = 1_000;
const UNSEEN_MARKETS: u32 = 16;
const CANCEL_ALL: Op = Op::CancelAll { market: None };

/// How a restore ends.
#[derive(Debug, Default)]
pub struct Ending {
    /// What is logged. They are as many as [`Ending::length`] says.
    pub entries: Vec<Entry>,
    /// The rules that they run under.
    pub rules: Rules,
    /// What was taken away later, and the numbers that are set aside.
    pub amended: Amended,
    /// The keys that entries have added which may not have been committed.
    pub unsure_keys: Vec<(AccountId, KeyId)>,
    /// What takes back the other rights that those have granted.
    pub unsure_rights: Vec<(AccountId, Op)>,
    /// The settings that were changed later.
    pub settings: Vec<Setting>,
    /// The accounts whose orders are cancelled, since they cannot otherwise give up what they were paid.
    pub cleared: Vec<AccountId>,
    /// The accounts of the restored state.
    pub accounts: AccountIds,
    /// The movements that are run again.
    pub redone: Vec<Redone>,
    /// The withdrawals that the state lacks.
    pub retaken: Vec<Retaken>,
    /// Those without a reference that it may lack, which only its records can tell.
    pub doubtful: Vec<PaidOut>,
    /// The lost rights that come back, since the rules cannot take them away.
    pub regained: Vec<Right>,
    /// The later settings that the rules lack.
    pub unset: Vec<Admin>,
    /// The accounts that are set aside and were sub-accounts, with their masters.
    pub sub_accounts: Vec<(AccountId, AccountId)>,
    /// As in [`Restore`].
    pub unknown_after: Option<BlockNumber>,
}

/// A setting, as the actions that set it.
#[derive(Debug)]
pub struct Setting {
    /// What the restored state has.
    pub own: Admin,
    /// What it became.
    pub later: Admin,
    /// What the new history has.
    pub kept: Admin,
}

/// What becomes of a paid withdrawal.
#[derive(Debug)]
pub struct Retaken {
    /// The withdrawal.
    pub paid: PaidOut,
    /// How much of it is free to be taken at once.
    pub taken: Atoms,
}

impl Ending {
    /// Whether the new history has an account.
    pub fn has_account(&self, account: AccountId) -> bool {
        self.accounts.has(account) || self.amended.reserved.contains(&account.0)
    }

    /// How many entries end a restore under these rules.
    pub fn length(rules: Rules) -> u64 {
        1 + u64::from(rules.amends_restores() && !rules.holds_withdrawals())
    }

    /// For a log that cannot be executed here. It leaves out all that only the state could decide.
    pub fn without_state(rules: Rules, findings: &Findings, restores: usize) -> Self {
        let (amends, unknown_after) =
            (findings.amends.clone().under(rules), Some(findings.told_to));
        let entries = match rules.holds_withdrawals() {
            true => {
                let own = Generation(u8::try_from(restores).unwrap_or(u8::MAX));
                let paid = findings.paid().filter(|it| !it.reference.is_reserved()).collect();
                let generation = next_generation(own, findings);
                let movements = in_turn(&findings.movements).into_iter();
                let movements = movements.map(|(_, sender, it)| (*sender, it.clone())).collect();
                let restore = Restore {
                    generation,
                    amends,
                    movements,
                    paid,
                    unknown_after,
                    ..Restore::default()
                };
                vec![Entry::Restore(restore.into())]
            }
            false => {
                let none = (Self::length(rules) > 1).then(|| Entry::Requests(<_>::default()));
                none.into_iter().chain([Entry::Amend(amends.into())]).collect()
            }
        };
        Self { entries, rules, unknown_after, ..Self::default() }
    }
}

/// Each later history took a generation of its own, even if nothing shows a number of that.
fn next_generation(own: Generation, findings: &Findings) -> Generation {
    let counted = findings.histories.iter().fold(own, |it, _| it.next());
    findings.slots.keys().copied().fold(counted, Ord::max).next()
}

/// The later setting, as far as it is the stricter in refusing new risk. Margins that make positions fail
/// stay as they were: the restored positions are not those that the operator changed them for.
fn stricter(own: &Admin, later: &Admin) -> Admin {
    let mut kept = own.clone();
    match (&mut kept, later) {
        (Admin::SetTerms { terms, .. }, Admin::SetTerms { terms: later, .. }) => {
            terms.leverage_max = terms.leverage_max.min(later.leverage_max);
            terms.position_max = terms.position_max.min(later.position_max);
        }
        (Admin::SetSafeguards(own), Admin::SetSafeguards(later)) => {
            *own = Safeguards::stricter(*own, *later);
        }
        (Admin::SetPositionCap { value, .. }, Admin::SetPositionCap { value: later, .. }) => {
            *value = *later.min(value);
        }
        (Admin::SetUpgradeDelay(own), Admin::SetUpgradeDelay(later)) => *own = *later.max(own),
        (Admin::SetLimits(limits), Admin::SetLimits(later)) => {
            limits.open_orders_max = limits.open_orders_max.min(later.open_orders_max);
            limits.ops_per_block_max = limits.ops_per_block_max.min(later.ops_per_block_max);
            limits.price_age_max = limits.price_age_max.min(later.price_age_max);
        }
        (
            Admin::SetAccountCeilings { ceilings, .. },
            Admin::SetAccountCeilings { ceilings: later, .. },
        ) => {
            let lower = |own: Option<u32>, later| own.into_iter().chain(later).min();
            ceilings.open_orders_max = lower(ceilings.open_orders_max, later.open_orders_max);
            ceilings.ops_per_block_max = lower(ceilings.ops_per_block_max, later.ops_per_block_max);
        }
        (Admin::SetGuards(guards), Admin::SetGuards(later)) => {
            guards.jump = guards.jump.min(later.jump);
            guards.jump_wait = guards.jump_wait.max(later.jump_wait);
            guards.doubt = guards.doubt.max(later.doubt);
            guards.tolerance = guards.tolerance.min(later.tolerance);
            guards.band = guards.band.min(later.band);
        }
        _ => {}
    }
    kept
}

impl Machine {
    /// The actions that would set what it has, in the order of [`Admin::setting`]. Fee tier 0 is left out.
    pub(crate) fn settings(&self) -> Vec<Admin> {
        let venue = [Amendment::Limits(<_>::default()), Amendment::Guards(<_>::default())];
        let mut all = Vec::from_iter(venue.into_iter().flat_map(|it| self.exchange.spell_out(it)));
        all.extend(self.exchange.fees(None).map(|it| Admin::SetFeeTiers(it.tiers)));
        all.push(Admin::SetSafeguards(self.operators.safeguards()));
        all.push(Admin::SetUpgradeDelay(self.slow.upgrade_delay()));
        let tiered = self.exchange.tiered_accounts();
        all.extend(tiered.map(|(account, tier)| Admin::SetFeeTier { account, tier }));
        let capped = self.exchange.controls().iter().filter(|it| it.1.ceilings != <_>::default());
        all.extend(
            capped
                .map(|(account, it)| Admin::SetAccountCeilings { account, ceilings: it.ceilings }),
        );
        let holding =
            self.exchange.maker(AccountId::VENUE).map(|it| it.holding).unwrap_or_default();
        let caps = self.exchange.fund().position_caps;
        for (MarketInfo { id: market, spec, .. }, cap) in
            self.exchange.markets().into_iter().zip(caps)
        {
            let value = cap.unwrap_or(kestrel_exchange::AMOUNT_MAX);
            all.push(Admin::SetTerms { market, terms: spec.terms });
            all.push(Admin::SetPositionCap { market, value });
            all.push(Admin::HoldTakers { market, holds: holding.contains(&market) });
        }
        all.retain(|it| Rules::needed_for(&[Op::Admin(it.clone().into())]) <= self.rules());
        all
    }

    /// How a restore of this state ends. `committed` is what it had at the last entry that is known to be
    /// committed, unless that is its last.
    pub fn end_restore(
        mut self,
        committed: Option<&Roster>,
        findings: &Findings,
        history: HistoryId,
    ) -> Ending {
        self.run_held();
        self.deliver_arrivals();
        let (rules, roster, unknown_after) =
            (self.rules(), self.roster(), findings.unknown_after());
        let generation = next_generation(self.generation(), findings);
        let is_fresh = rules.holds_withdrawals() && generation > self.generation();
        let set_aside = self.accounts_to_set_aside(findings, !is_fresh && unknown_after.is_some());
        let mut amends = Amends {
            markets: self.markets_to_use_up(findings),
            ..findings.amends.clone().under(rules)
        };

        let granted = committed.map(|it| roster.granted_since(it, &amends));
        let (unsure_keys, unsure_rights): (BTreeSet<KeyRef>, _) = granted.unwrap_or_default();
        (amends.accounts, amends.unnumbered) = (0, 0);
        if rules.holds_withdrawals() {
            // An earlier restore of the same entries has done this, and not their owners.
            amends.revoked.retain(|key| !unsure_keys.contains(key));
        }
        let mut amended = roster.amended(&amends);
        let first = self.generation().account(roster.accounts.count()).0;
        amended.reserved = first..first + set_aside;

        if let Some(sure) = committed.and_then(|it| it.safeguards) {
            let kept = Safeguards::stricter(roster.safeguards, Some(sure));
            self.operators.set_safeguards(kept);
        }
        let mut sub_accounts = Vec::new();
        if rules.holds_withdrawals() {
            self.set_aside(set_aside);
            let known = findings.masters.iter().map(|(account, master)| (*account, *master));
            sub_accounts.extend(known.filter(|it| amended.reserved.contains(&it.0.0)));
        }
        let settings = self.changed_settings(findings);
        let stricter = settings.iter().filter(|it| it.kept != it.own);
        let stricter = stricter.map(|it| (AccountId::VENUE, Op::Admin(it.kept.clone().into())));
        let mut ops = Vec::from_iter(unsure_rights.iter().cloned().chain(stricter));
        for &family in &sub_accounts {
            let bounds = self.bounds_of_master(family, &amends, &settings);
            ops.extend(bounds.map(|it| (AccountId::VENUE, Op::Admin(it.into()))));
        }
        let is_doubtful = |it: &PaidOut| !self.has_taken(it) && self.may_have_run(it, findings);
        let is_restored = self.history() != HistoryId::ORIGINAL;
        let doubtful = findings.paid().filter(|it| is_restored && is_doubtful(it)).collect();
        let unknown_after =
            unknown_after.or(findings.is_end_presumed().then_some(findings.told_to));
        let (redone, retaken, cleared) = if rules.holds_withdrawals() {
            self.try_booking(findings)
        } else {
            let refused = |(sender, movement)| Redone {
                sender,
                movement,
                outcome: Err(Reject::NotPermitted),
            };
            let movements = Naming::new(&self).movements(&findings.movements, |_, _| true);
            let short = self.retaken(findings).into_iter().filter(|it| it.taken < it.paid.amount);
            let cleared = self.free_what_orders_hold(short.map(|it| it.paid.account).collect());
            (movements.into_iter().map(refused).collect(), self.retaken(findings), cleared)
        };
        ops.extend(cleared.iter().map(|account| (*account, CANCEL_ALL)));
        let entries = if rules.holds_withdrawals() {
            let paid = retaken.iter().map(|it| it.paid.clone()).collect();
            let unsure_keys = Vec::from_iter(unsure_keys.iter().copied());
            let movements = redone.iter().filter(|it| it.outcome.is_ok());
            let movements = movements.map(|it| (it.sender, it.movement.clone())).collect();
            let restore = Restore {
                set_aside,
                generation,
                amends,
                unsure_keys,
                ops,
                movements,
                paid,
                unknown_after,
            };
            vec![Entry::Restore(restore.into())]
        } else {
            amends.unnumbered = set_aside;
            amends.revoked.extend(&unsure_keys);
            for Retaken { paid, taken, .. } in retaken.iter().filter(|it| it.taken > Atoms::ZERO) {
                let movement = PaidOut { amount: *taken, ..paid.clone() }.movement();
                ops.push((paid.account, Op::Move(movement.into())));
            }
            roster.ending_before_rules_5(amends, ops, history)
        };
        let unsure_keys = unsure_keys.into_iter().collect();
        Ending {
            entries,
            rules,
            amended,
            unsure_keys,
            unsure_rights,
            settings,
            cleared,
            accounts: roster.accounts,
            redone,
            retaken,
            doubtful,
            regained: findings.lost_beyond(rules),
            unset: findings.settings_beyond(rules),
            sub_accounts,
            unknown_after,
        }
    }

    /// What binds an account that stands in for a sub-account as that was bound through its master.
    fn bounds_of_master(
        &self,
        (account, master): (AccountId, AccountId),
        amends: &Amends,
        settings: &[Setting],
    ) -> impl Iterator<Item = Admin> + use<> {
        let status_of = |who| {
            let is_lost =
                |it: &AccountStatus| amends.last_of(Right::Unrestricted(who, *it)) == Some(false);
            let later = AccountStatus::RESTRICTIONS.into_iter().filter(is_lost);
            later.fold(self.exchange.controls().own(who).status, Ord::max)
        };
        let status = Some(status_of(master)).filter(|it| *it > status_of(account));
        let ceilings = self.exchange.controls().own(master).ceilings;
        let later = settings.iter().map(|it| &it.kept).filter(
            |it| matches!(it, Admin::SetAccountCeilings { account: of, .. } if [account, master].contains(of)),
        );
        let ceilings = later
            .fold(Admin::SetAccountCeilings { account, ceilings }, |own, it| stricter(&own, it));
        let none = Admin::SetAccountCeilings { account, ceilings: <_>::default() };
        let status = status.map(|status| Admin::SetAccountStatus { account, status });
        status.into_iter().chain(Some(ceilings).filter(|it| *it != none))
    }

    fn accounts_to_set_aside(&self, findings: &Findings, has_unseen: bool) -> u32 {
        let known = findings.slots.get(&self.generation()).copied().unwrap_or_default();
        let known = match self.generation() {
            Generation::FIRST => known.max(findings.amends.accounts),
            _ => known,
        };
        let unseen =
            if has_unseen { UNSEEN_ACCOUNTS * (1 + findings.histories.len() as u32) } else { 0 };
        known.saturating_sub(self.exchange.account_count()) + findings.amends.unnumbered + unseen
    }

    /// Clients and programs find markets by their place in the list, so these numbers cannot jump.
    fn markets_to_use_up(&self, findings: &Findings) -> u32 {
        let own = self.exchange.market_count() as u32;
        let known = own.max(findings.amends.markets);
        if findings.unknown_after().is_none() {
            return known;
        }
        let by_histories = own + UNSEEN_MARKETS * findings.histories.len() as u32;
        let room = (kestrel_exchange::MARKETS_MAX as u32).saturating_sub(known);
        (known.max(by_histories) + UNSEEN_MARKETS).min(known + room / 8)
    }

    fn changed_settings(&self, findings: &Findings) -> Vec<Setting> {
        let own = BTreeMap::from_iter(self.settings().into_iter().map(|it| (it.setting(), it)));
        let compare = |(_, later): &(Moment, Admin)| {
            let own = match *later {
                Admin::SetFeeTier { account, .. } => Admin::SetFeeTier {
                    account,
                    tier: self.exchange.fees(Some(account)).ok()?.tier,
                },
                Admin::SetAccountCeilings { account, .. } => Admin::SetAccountCeilings {
                    account,
                    ceilings: self.exchange.controls().own(self.known(account).ok()?).ceilings,
                },
                _ => own.get(&later.setting())?.clone(),
            };
            (own != *later).then(|| Setting {
                kept: stricter(&own, later),
                own,
                later: later.clone(),
            })
        };
        findings.settings.iter().filter_map(compare).collect()
    }

    /// Whether the request of a withdrawal without a reference may have run here, as those of the log's last
    /// entries have. An earlier restore has shut out all before it, so replicas then ask their records.
    fn may_have_run(&self, paid: &PaidOut, findings: &Findings) -> bool {
        let is_spent = |id| self.is_spent(paid.account, id) == Some(true);
        paid.reference.request().is_some_and(is_spent) && !findings.never_ran.contains(paid)
    }

    /// The movements and the withdrawals that this state lacks.
    fn lacking(&self, findings: &Findings) -> Retake {
        let mut naming = Naming::new(self);
        let movements = naming.movements(&findings.movements, |_, _| true);
        let paid = Vec::from_iter(findings.paid().filter(|it| !self.may_have_run(it, findings)));
        Retake { movements, paid: naming.paid(paid.iter().collect()).collect() }
    }

    /// Books the money that this state lacks, to see what becomes of it and whose orders are in its way.
    fn try_booking(&mut self, findings: &Findings) -> (Vec<Redone>, Vec<Retaken>, Vec<AccountId>) {
        let Retake { movements, paid } = self.lacking(findings);
        let short = self.book_again(&movements, &paid);
        let cleared = self.free_what_orders_hold(short);
        self.collect_owed();

        let confirmed = movements.iter().filter_map(|it| match &it.1.funds {
            Funds::ConfirmWithdrawal(named) if self.has_made(it) => {
                Some((named.account, &named.reference))
            }
            _ => None,
        });
        let (confirmed, mut owed) = (BTreeSet::from_iter(confirmed), BTreeMap::new());
        // What an account still owes is put down to its last withdrawals.
        let take = |paid: PaidOut| {
            if self.known(paid.account).is_err() {
                return Retaken { taken: Atoms::ZERO, paid };
            }
            let owed = owed.entry(paid.account).or_insert_with(|| self.owed_to_venue(paid.account));
            let short = paid.amount.min(*owed);
            *owed -= short;
            Retaken { taken: paid.amount - short, paid }
        };
        let others =
            paid.into_iter().filter(|it| !confirmed.contains(&(it.account, &it.reference)));
        let mut retaken = Vec::from_iter(others.rev().map(take));
        retaken.reverse();
        let redone = movements.into_iter().map(|it| Redone {
            outcome: if self.has_made(&it) { Ok(()) } else { self.check_again(it.0, &it.1) },
            sender: it.0,
            movement: it.1,
        });
        (redone.collect(), retaken, cleared)
    }

    /// Cancels the orders of accounts that have too little free, and names those that had any.
    fn free_what_orders_hold(&mut self, mut accounts: Vec<AccountId>) -> Vec<AccountId> {
        accounts.dedup();
        accounts.retain(|it| self.exchange.account(*it).is_ok_and(|it| it.open_orders > 0));
        accounts.iter().for_each(|account| _ = self.run_op(*account, &CANCEL_ALL, None));
        accounts
    }

    /// What requests can take again, under rules by which no account owes.
    fn retaken(&self, findings: &Findings) -> Vec<Retaken> {
        let rules = self.rules();
        let free_at_first = |account| match account {
            _ if !rules.has_references() => Atoms::ZERO,
            AccountId::VENUE => (self.exchange.venue().fees + self.slow.fees()).max(Atoms::ZERO),
            _ => self.exchange.account(account).map_or(Atoms::ZERO, |it| it.withdrawable),
        };
        let mut free = BTreeMap::new();
        let take = |paid: PaidOut| {
            let free = free.entry(paid.account).or_insert_with(|| free_at_first(paid.account));
            let taken = paid.amount.min(*free);
            *free -= taken;
            Retaken { paid, taken }
        };
        self.lacking(findings).paid.into_iter().map(take).collect()
    }
}
