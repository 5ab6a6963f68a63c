//! What a restore does to accounts, keys, rights and sessions. See `docs/operators/backups.md`.

use crate::keys::{KeyRef, KeyRow, Keys};
use crate::restore::{customers::closing_in, forks::CutoffRow};
use crate::sub_accounts::Arrival;
use crate::{Amended, Machine};
use kestrel_types::*;
use serde::{Deserialize, Serialize};

/// Holds the number of a key whose public half is not known. Nobody can sign for this address.
pub(crate) const UNKNOWN_KEY: KeyGrant =
    KeyGrant { key: PublicKey::Address([0; 20]), role: Role::Reader };

/// How far a restore has made amends.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Known {
    pub to: Moment,
    /// The numbers below these mean the same in the abandoned history.
    accounts: u32,
    markets: u32,
}

impl Known {
    /// That of the state which was restored.
    pub fn generation(self) -> Generation {
        AccountId(self.accounts).generation()
    }

    /// Whether that state had an account.
    pub fn had(self, account: AccountId) -> bool {
        account.0 < self.accounts
    }

    /// Whether it did not read that far in that history, and both histories have what the right is about.
    /// If it `is_fresh`, in a new generation, then the accounts that it set aside are of both too.
    pub fn has_missed(self, right: Right, at: Moment, is_fresh: bool) -> bool {
        !is_within(at, self.to)
            && match right {
                Right::View { account, viewer } => account.max(viewer).0 < self.accounts,
                Right::Permitted(account, Permission::TraderCalls(program)) => {
                    account.max(program).0 < self.accounts
                }
                Right::Permitted(_, Permission::UnboundActions) | Right::Unrestricted(..)
                    if is_fresh =>
                {
                    true
                }
                Right::Permitted(account, Permission::UnboundActions)
                | Right::Unrestricted(account, _)
                | Right::Outlast { account, .. }
                | Right::Run(account)
                | Right::OwnLimits(account) => account.0 < self.accounts,
                Right::Holds(..) => true,
                Right::Unpaused(program)
                | Right::Own { program, .. }
                | Right::UpgradeSooner { program, .. } => program.0 < self.accounts,
                Right::OneStepWithdrawals => true,
                Right::Open(it) | Right::Unhalted(it) => u32::from(it.0) < self.markets,
            }
    }

    /// Later amends, with only those keys that both histories have.
    fn news_in(self, amends: &Amends, keys: &Keys) -> Amends {
        let (mut news, is_shared) = (amends.clone(), |it: AccountId| it.0 < self.accounts);
        news.revoked.retain(|key| is_shared(key.0) && !amends.added.contains(key));
        news.sessions.retain(|it| is_shared(it.0) && !amends.added.contains(&(it.0, it.1)));
        let is_live = |it: &&(_, _)| keys.find(it.0, it.1).is_some_and(|(_, row)| !row.revoked);
        let mut losers = (news.revoked.iter().map(|key| key.0))
            .chain(news.barred.iter().filter(is_live).map(|key| key.0));
        if !losers.any(|it| it == AccountId::VENUE) {
            news.operators.clear();
        }
        news
    }
}

impl Machine {
    /// Whether an [`Entry::Addendum`] would tell it anything, unless it takes none.
    pub fn is_news(&self, amends: &Amends) -> Option<bool> {
        let spared = self.sparing_last_operator(amends);
        let amends = spared.as_ref().unwrap_or(amends);
        let accounts = self.exchange.account_ids();
        let is_free = |&(account, id): &KeyRef| (1..=id.0).contains(&self.keys.ever(account));
        let may_reuse_numbers = self.generation() == Generation::FIRST
            && (accounts.count() < amends.accounts || amends.added.iter().any(is_free));
        let is_unbarred = |&(account, key): &(AccountId, _)| {
            accounts.has(account) && self.keys.find(account, key).is_none_or(|it| !it.1.revoked)
        };
        Some(
            self.keys.cutoff.known?.to < amends.known_to
                || may_reuse_numbers
                || (self.exchange.market_count() as u32) < amends.markets
                || amends.barred.iter().any(is_unbarred)
                || amends.actions.iter().any(|it| self.news_of(it).is_some())
                || amends
                    .rights
                    .iter()
                    .any(|it| it.0.exists_under(self.rules()) && self.forks.is_news(it)),
        )
    }

    /// Late amends without their changes to operators' keys, if those would leave no key with every role.
    pub fn sparing_last_operator(&self, amends: &Amends) -> Option<Amends> {
        let known = self.keys.cutoff.known.filter(|_| self.rules().amends_lock_nobody_out())?;
        let (mut spared, operators) = (amends.clone(), Vec::from_iter(self.operator_keys()));
        for it in &operators {
            spared.barred.remove(&(AccountId::VENUE, it.key));
            spared.revoked.remove(&(AccountId::VENUE, it.id));
        }
        spared
            .rights
            .retain(|it| !(matches!(it, (Right::Holds(..), _, false)) && self.forks.is_news(it)));
        if spared == *amends {
            return None;
        }
        let mut news = known.news_in(amends, &self.keys);
        news.rights.retain(|it| self.forks.is_news(it));
        spared.operators.clear();
        self.roster().amended(&news).orphans.contains(&AccountId::VENUE).then_some(spared)
    }

    /// Notes the rights that a request has just given, so that no abandoned change takes them away.
    #[cold]
    pub(crate) fn note_decisions(&mut self, result_at: usize) {
        if !self.takes_addenda() || !self.rules().amends_lock_nobody_out() {
            return;
        }
        let (mut told, now) = (Findings::default(), (self.history(), self.head.id.next()));
        for (account, event) in self.outbox.open.raw.events.iter().skip(result_at) {
            told.note_event((*account, now), event, self.head.time);
        }
        told.amends.rights.into_iter().for_each(|it| self.forks.rights.note_decision(it));
    }

    /// Whether it takes an [`Entry::Addendum`].
    pub fn takes_addenda(&self) -> bool {
        self.keys.cutoff.known.is_some()
    }

    /// Ends a restore under rules 5.
    pub(crate) fn restore(&mut self, restore: &Restore) {
        let known = self.known_after(&restore.amends);
        self.run_held();
        self.slow.note_restore(&mut self.exchange, &mut self.outbox.open.raw);
        self.outbox.number_all_but(None, &mut self.streams);
        self.end_due_agents(self.head.time);
        self.deliver_arrivals();
        self.set_aside(restore.set_aside);
        self.begin_generation(restore.generation);
        self.amend_knowing(&restore.amends, known);
        for &key in &restore.unsure_keys {
            if let Some(row) = self.keys.get(key).filter(|it| !it.revoked) {
                // What ends with a key depends on its role, so that is forgotten only afterwards.
                self.keys.put(key, KeyRow { revoked: true, ..row });
                self.end_rights_of(key);
                self.keys.put(key, KeyRow { grant: UNKNOWN_KEY, revoked: true, ..row });
            }
        }
        for (account, op) in &restore.ops {
            match closing_in(op) {
                Some(terms) => self.keep_closed(terms),
                None => _ = self.run_op(*account, op, None),
            }
        }
        self.exchange.answer_moves(&mut self.outbox.open.raw);
        self.book_again(&restore.movements, &restore.paid);
        self.pause_gifts_of_debtors();
        self.withdrawals.hold_after_restore(restore.unknown_after);
        self.outbox.number_all_but(None, &mut self.streams);
    }

    fn known_after(&self, amends: &Amends) -> Known {
        let accounts = self.generation().account(self.exchange.account_count()).0;
        Known { to: amends.known_to, accounts, markets: self.exchange.market_count() as u32 }
    }

    /// A full table gives no number out anyway.
    pub(crate) fn set_aside(&mut self, accounts: u32) {
        _ = (0..accounts).try_for_each(|_| self.exchange.open_account().map(drop));
    }

    /// Ends a restore: from here on, nothing that was sent before it can run.
    pub(crate) fn amend(&mut self, amends: &Amends) {
        self.amend_knowing(amends, self.known_after(amends));
    }

    fn amend_knowing(&mut self, amends: &Amends, known: Known) {
        self.cancel_recoveries();
        self.stop_open_closings();
        self.make_amends(amends);
        // They may have been approved or taken back since.
        self.operators.drop_proposals(|_| true);
        self.keys.sessions.iter_mut().for_each(|sessions| sessions.end_native());
        if self.rules().amends_restores() {
            let history = self.forks.history();
            let time = history.time();
            self.forks.rights.note_restore(history, known);
            self.forks.rights.note_changes(amends);
            self.note_actions(&amends.actions);
            self.forks.rights.begin_decisions(history, self.rules());
            self.cut_off(CutoffRow {
                address: SessionId(time.0),
                native: SessionId::at(time, u64::MAX),
                known: Some(known),
            });
        }
    }

    /// Takes what has come to light since. Blocks below its mark may not all have been read, so what
    /// lasts counts even from those. With nothing but a mark, it says how far a restore has read a history.
    pub(crate) fn amend_late(&mut self, amends: &Amends) {
        if self.rules().amends_lock_nobody_out() && *amends == Amends::mark(amends.known_to) {
            self.forks.rights.note_read_to(amends.known_to);
        }
        let (cutoff, spared) = (self.keys.cutoff, self.sparing_last_operator(amends));
        let amends = spared.as_ref().unwrap_or(amends);
        if let Some(known) = cutoff.known {
            let told = if known.to < amends.known_to { amends } else { &amends.lasting() };
            let mut news = known.news_in(told, &self.keys);
            news.rights.retain(|it| self.forks.is_news(it));
            self.forks.rights.note_changes(&news);
            self.make_amends(&news);
            if !news.actions.is_empty() && self.rules().carries_settings_late() {
                self.carry_over(&news.actions);
            }
            let known = Some(Known { to: known.to.max(amends.known_to), ..known });
            self.cut_off(CutoffRow { known, ..cutoff });
        }
    }

    /// A restore's date is wrong if its clocks were. So what nonces must be above steps back with the
    /// venue's time, and then follows that up to the date. Call it before a close sets the head.
    pub(crate) fn move_cutoff(&mut self, time: Millis) {
        let cutoff = self.keys.cutoff;
        if cutoff.known.is_some() {
            let lagging = time.0.saturating_sub(NONCE_LEAD.0).min(self.forks.history().time().0);
            let address = match time < self.head.time {
                true => cutoff.address.min(SessionId(time.0)),
                false => cutoff.address.max(SessionId(lagging)),
            };
            if address != cutoff.address {
                self.cut_off(CutoffRow { address, ..cutoff });
            }
        }
    }

    fn make_amends(&mut self, amends: &Amends) {
        self.run_held();
        self.deliver_arrivals();
        let Amended { reserved, retired, revoked, buried, operators, ops, agents_ends, .. } =
            self.roster().amended(amends);
        self.set_aside(reserved.len() as u32);
        let dead = |grant| KeyRow { grant, revoked: true, floor: SessionId(0) };
        for (account, public) in buried {
            let grant = KeyGrant { key: public, ..UNKNOWN_KEY };
            let key = self.keys.add_unchecked(account, grant);
            self.keys.put((account, key), dead(grant));
            self.tell_memo(Memo::Revoked { account, key, public });
        }
        for key in retired {
            if self.keys.get(key).is_none() {
                self.keys.put(key, dead(UNKNOWN_KEY));
            }
        }
        for key in operators {
            let grant = KeyGrant { key, role: Role::Operator };
            let id = self.keys.add_unchecked(AccountId::VENUE, grant);
            self.emit(AccountId::VENUE, Event::KeyAdded(id));
        }
        agents_ends.into_iter().for_each(|(key, until)| self.set_agents_end(key, until));
        for key in revoked {
            let row = self.keys.get(key).expect("only live keys are revoked");
            self.keys.put(key, KeyRow { revoked: true, ..row });
            self.tell_revoked(key);
            if self.rules().checks_keys_of_families() {
                self.pass_on(key.0, |it| Arrival::Revocation(it, row.grant.key));
            }
        }
        for (account, op) in ops {
            match op {
                Op::Manage { program, action } if let Manage::HandOver(Some(heir)) = *action => {
                    self.hand_over_again([account, program], heir);
                }
                _ => _ = self.run_op(account, &op, None),
            }
        }
        self.pause_gifts_of_debtors();
        self.exchange.answer_moves(&mut self.outbox.open.raw);
        self.outbox.number_all_but(None, &mut self.streams);

        for &(account, id, session) in &amends.sessions {
            if let Some(row) = self.keys.get((account, id)) {
                self.keys.put((account, id), KeyRow { floor: row.floor.max(session), ..row });
            }
        }
        self.is_past_head = true;
    }

    /// No status of the owner's stops it. If this history lacks the heir, the operator can give it the account that stands in.
    fn hand_over_again(&mut self, [owner, program]: [AccountId; 2], heir: AccountId) {
        self.note_gift([owner, program]);
        let heir =
            self.check_customer(heir).map(|()| heir).or_else(|_| self.exchange.open_account());
        let (action, out) = (Manage::HandOver(heir.ok()), &mut self.outbox.open.raw);
        _ = self.slow.manage([owner, program], &action, &mut self.exchange, out);
    }

    /// Leaves word in the permanent records.
    pub(crate) fn tell_memo(&mut self, memo: Memo) {
        if self.rules().amends_restores() {
            self.emit(AccountId::VENUE, Event::Memo(memo.into()));
        }
    }
}
