//! Works out the entries that end a restore, from the restored state and what is known of the abandoned
//! blocks. No replica needs this to execute them. See `docs/operators/backups.md`.

use crate::keys::KeyRef;
use crate::restore::naming::{Naming, in_turn};
use crate::restore::{customers, gifts};
use crate::{Amended, Change, Machine, Redone, Roster};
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
    /// The live read-only keys, which tokens stand for.
    pub tokens: Vec<(AccountId, KeyId)>,
    /// What takes back the other rights that those have granted.
    pub unsure_rights: Vec<(AccountId, Op)>,
    /// The settings that were changed later.
    pub settings: Vec<Change>,
    /// The accounts whose orders are cancelled, since they cannot otherwise give up what they were paid.
    pub cleared: Vec<AccountId>,
    /// The accounts of the restored state.
    pub accounts: AccountIds,
    /// What the log's last entries, which run again, told the custody feed when they first ran.
    pub repeated: Vec<Event>,
    /// Whether they run under rules that tell it all that again.
    pub repeats_in_feed: bool,
    /// The movements that are run again.
    pub redone: Vec<Redone>,
    /// The withdrawals that the state lacks.
    pub retaken: Vec<Retaken>,
    /// Those without a reference that it may lack, which only its records can tell.
    pub doubtful: Vec<PaidOut>,
    /// Describes the rights, keys and code that were given later, and that the restored state lacks.
    pub undone: BTreeSet<String>,
    /// The accounts that were closed later, and stay so.
    pub closed: Vec<AccountId>,
    /// Describes the other closings, and the recoveries, which the operator has to begin again.
    pub unfinished: Vec<String>,
    /// The programs that are paused because an account that owes has handed them over, each with that account.
    pub stopped: Vec<(AccountId, AccountId)>,
    /// The lost rights that come back, since the rules cannot take them away.
    pub regained: Vec<Right>,
    /// The later settings that the rules lack.
    pub unset: Vec<Admin>,
    /// The accounts that are set aside and were sub-accounts, with their masters.
    pub sub_accounts: Vec<(AccountId, AccountId)>,
    /// Those of them that can at most reduce, since their masters owe.
    pub of_debtors: BTreeSet<AccountId>,
    /// Each known sub-account's master.
    pub masters: BTreeMap<AccountId, AccountId>,
    /// Whether too few folders tell of the end to be sure of it.
    pub is_end_presumed: bool,
    /// The block after which nothing is known, unless any folder tells how the venue ended.
    pub unknown_after: Option<BlockNumber>,
}

/// What becomes of a paid withdrawal.
#[derive(Debug)]
pub struct Retaken {
    /// The withdrawal.
    pub paid: PaidOut,
    /// How much of it is free to be taken at once.
    pub taken: Atoms,
}

impl Retaken {
    /// What takes it under rules by which no account owes.
    fn request(&self) -> (AccountId, Op) {
        let movement = PaidOut { amount: self.taken, ..self.paid.clone() }.movement();
        (self.paid.account, Op::Move(movement.into()))
    }
}

impl Ending {
    /// Whether the new history has an account.
    pub fn has_account(&self, account: AccountId) -> bool {
        self.accounts.has(account) || self.amended.reserved.contains(&account.0)
    }

    /// How many entries end a restore under these rules.
    pub fn length(rules: Rules, findings: &Findings) -> u64 {
        1 + marks(rules, findings).count() as u64
            + u64::from(rules.amends_restores() && !rules.holds_withdrawals())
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
                [Entry::Restore(restore.into())].into_iter().chain(marks(rules, findings)).collect()
            }
            false => {
                let none =
                    (Self::length(rules, findings) > 1).then(|| Entry::Requests(<_>::default()));
                none.into_iter().chain([Entry::Amend(amends.into())]).collect()
            }
        };
        Self { entries, rules, unknown_after, ..Self::default() }
    }
}

/// Tells the state how far each history has been read, so that no replica brings in what that one discarded.
fn marks(rules: Rules, findings: &Findings) -> impl Iterator<Item = Entry> {
    let ends = findings.read_to().into_iter().filter(move |_| rules.amends_lock_nobody_out());
    ends.map(|end| Entry::Addendum(Amends::mark(end).into()))
}

/// The settings that only the notes of the last seconds tell of. No replica may bring in an earlier value of those.
fn noted_last(findings: &Findings) -> Vec<(Moment, Admin)> {
    findings.settings.iter().filter(|it| it.0 > findings.amends.known_to).cloned().collect()
}

/// Each later history took a generation of its own, even if nothing shows a number of that.
fn next_generation(own: Generation, findings: &Findings) -> Generation {
    let counted = findings.histories.iter().fold(own, |it, _| it.next());
    findings.slots.keys().copied().fold(counted, Ord::max).next()
}

impl Machine {
    /// How a restore of this state ends. `committed` is what it had at the last entry that is known to be
    /// committed, unless that is its last. It lists as `repeated` only what is in no output that has been taken.
    pub fn end_restore(
        mut self,
        committed: Option<&Roster>,
        findings: &Findings,
        history: HistoryId,
    ) -> Ending {
        self.run_held();
        self.deliver_arrivals();
        let repeated = self.take_custody_lines();
        let (rules, roster, unknown_after) =
            (self.rules(), self.roster(), findings.unknown_after());
        let generation = next_generation(self.generation(), findings);
        let is_fresh = rules.holds_withdrawals() && generation > self.generation();
        let set_aside = self.accounts_to_set_aside(findings, !is_fresh && unknown_after.is_some());
        let markets = self.markets_to_use_up(findings);
        let actions = noted_last(findings);
        let mut amends = Amends { markets, actions, ..findings.amends.clone() }.under(rules);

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

        if let sure @ Some(_) = committed.and_then(|it| it.safeguards) {
            self.operators.set_safeguards(Safeguards::stricter(roster.safeguards, sure));
        }
        let mut sub_accounts = Vec::new();
        if rules.holds_withdrawals() {
            self.set_aside(set_aside);
            let known = findings.masters.iter().map(|(account, master)| (*account, *master));
            sub_accounts.extend(known.filter(|it| amended.reserved.contains(&it.0.0)));
        }
        let settings = self.changed_settings(findings);
        let stricter = settings.iter().filter(|it| it.kept != it.own);
        let stricter = stricter.map(|it| (AccountId::VENUE, it.kept.clone().into()));
        let mut ops = Vec::from_iter(unsure_rights.iter().cloned().chain(stricter));
        ops.extend(roster.keep_listed_keys_narrow(&amends, &amended));
        let doubtful = self.doubtful(findings);
        let is_end_presumed = unknown_after.is_none() && !findings.is_end_witnessed();
        let (redone, retaken, cleared) = if rules.holds_withdrawals() {
            self.try_booking(findings)
        } else {
            self.try_requests(findings)
        };
        let bounds = sub_accounts.iter().map(|it| self.bounds_of_master(*it, &amends, &settings));
        ops.extend(bounds.flatten().map(|it| (AccountId::VENUE, Op::Admin(it.into()))));
        ops.extend(cleared.iter().map(|account| (*account, CANCEL_ALL)));
        let mut proceedings = roster.proceedings.clone().and_later(findings);
        let closed = proceedings.take_standing(&self, findings);
        ops.extend(closed.iter().map(customers::upholding));
        let stopped = self.given_away_by_debtors(&amended);
        if !rules.debts_bind_customers() {
            ops.extend(stopped.iter().map(|it| (AccountId::VENUE, gifts::pause(it.0))));
        }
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
                unknown_after: unknown_after.or(is_end_presumed.then_some(findings.told_to)),
            };
            [Entry::Restore(restore.into())].into_iter().chain(marks(rules, findings)).collect()
        } else {
            amends.unnumbered = set_aside;
            amends.revoked.extend(&unsure_keys);
            ops.extend(retaken.iter().filter(|it| it.taken > Atoms::ZERO).map(Retaken::request));
            roster.ending_before_rules_5(amends, ops, history)
        };
        Ending {
            entries,
            rules,
            amended,
            unsure_keys: unsure_keys.into_iter().collect(),
            tokens: roster.tokens(),
            unsure_rights,
            settings,
            cleared,
            accounts: roster.accounts.clone(),
            repeated,
            masters: findings.masters.clone(),
            redone,
            retaken,
            doubtful,
            stopped,
            is_end_presumed,
            undone: roster.undone(findings),
            closed: closed.iter().map(|it| it.account).collect(),
            unfinished: proceedings.describe().collect(),
            regained: findings.lost_beyond(rules),
            unset: findings.settings_beyond(rules),
            of_debtors: self.of_debtors(&sub_accounts),
            sub_accounts,
            unknown_after,
            ..Ending::default()
        }
    }

    fn of_debtors(&self, sub_accounts: &[(AccountId, AccountId)]) -> BTreeSet<AccountId> {
        sub_accounts.iter().filter(|it| self.exchange.owes(it.1)).map(|it| it.0).collect()
    }

    /// A restore puts back into a program what its owner had taken out and withdrawn.
    fn given_away_by_debtors(&self, amended: &Amended) -> Vec<(AccountId, AccountId)> {
        let given = amended.ops.iter().filter_map(|(owner, op)| match op {
            Op::Manage { program, action } if matches!(**action, Manage::HandOver(Some(_))) => {
                Some((*program, *owner))
            }
            _ => None,
        });
        given.filter(|it| self.exchange.owes(it.1)).collect()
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

    /// Whether the request of a withdrawal without a reference may have run here, as those of the log's last
    /// entries have. An earlier restore has shut out all before it, so replicas then ask their records.
    fn may_have_run(&self, paid: &PaidOut, findings: &Findings) -> bool {
        let is_spent = |id| self.is_spent(paid.account, id) == Some(true);
        paid.reference.request().is_some_and(is_spent) && !findings.never_ran.contains(paid)
    }

    fn doubtful(&self, findings: &Findings) -> Vec<PaidOut> {
        let is_doubtful = |it: &PaidOut| !self.has_taken(it) && self.may_have_run(it, findings);
        let is_restored = self.history() != HistoryId::ORIGINAL;
        findings.paid().filter(|it| is_restored && is_doubtful(it)).collect()
    }

    /// The movements and the withdrawals that this state lacks.
    fn lacking(&self, findings: &Findings) -> Retake {
        let mut naming = Naming::new(self, &findings.movements);
        let movements = naming.movements(&findings.movements, |_, _| true);
        let paid = Vec::from_iter(findings.paid().filter(|it| !self.may_have_run(it, findings)));
        Retake { movements, paid: naming.paid(paid.iter().collect()).collect() }
    }

    /// Books the money that this state lacks, to see what becomes of it and whose orders are in its way.
    fn try_booking(&mut self, findings: &Findings) -> (Vec<Redone>, Vec<Retaken>, Vec<AccountId>) {
        let Retake { movements, paid } = self.lacking(findings);
        let fees = paid.iter().filter(|it| it.account == AccountId::VENUE).map(|it| it.amount);
        let fees_lacking = self.exchange.fees_lacking(fees.sum(), self.slow.fees());
        let short = self.book_again(&movements, &paid);
        let cleared = self.free_what_orders_hold(short);
        self.collect_owed();

        let confirmed = movements.iter().filter_map(|it| match &it.1.funds {
            Funds::ConfirmWithdrawal(named) if self.has_made(it) => {
                Some((named.account, &named.reference))
            }
            _ => None,
        });
        let confirmed = BTreeSet::from_iter(confirmed);
        let mut owed = BTreeMap::from([(AccountId::VENUE, fees_lacking)]);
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

    /// The same under rules by which no account owes, and which have no other movement.
    fn try_requests(&mut self, findings: &Findings) -> (Vec<Redone>, Vec<Retaken>, Vec<AccountId>) {
        let refused =
            |(sender, movement)| Redone { sender, movement, outcome: Err(Reject::NotPermitted) };
        let movements =
            Naming::new(self, &findings.movements).movements(&findings.movements, |_, _| true);
        let short = self.retaken(findings).into_iter().filter(|it| it.taken < it.paid.amount);
        let cleared = self.free_what_orders_hold(short.map(|it| it.paid.account).collect());
        (movements.into_iter().map(refused).collect(), self.retaken(findings), cleared)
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
