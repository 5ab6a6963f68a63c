//! Works out what [`Amends`] change in a state. See `docs/operators/backups.md`.

use crate::Machine;
use crate::keys::{KeyRef, KeyRow};
use crate::restore::{amends::UNKNOWN_KEY, customers::Proceedings};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A state's numbers and rights. Stores of records note it, so another shape needs a new version of those notes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub(crate) rules: Rules,
    pub(crate) generation: Generation,
    pub(crate) accounts: AccountIds,
    markets: Vec<MarketStatus>,
    pub(crate) keys: BTreeMap<KeyRef, Listed>,
    /// Those that hold.
    rights: BTreeSet<Right>,
    /// The delay of each program whose code can change.
    delays: BTreeMap<AccountId, Millis>,
    /// What each program runs.
    pub(crate) code: BTreeMap<AccountId, CodeHash>,
    /// When each live agent ends.
    agents: BTreeMap<KeyRef, Option<Millis>>,
    /// Each sub-account's master.
    pub(crate) masters: BTreeMap<AccountId, AccountId>,
    settings: Vec<Admin>,
    /// Those of the live operators' keys.
    roles: BTreeMap<PublicKey, OperatorRoles>,
    pub(crate) safeguards: Option<Safeguards>,
    /// Whether it comes from a restore whose unknowns the operator has yet to accept.
    pub has_unknown_past: bool,
    /// How far its restores have read each history that they abandoned.
    pub read_to: Vec<Moment>,
    /// Stores note [these](Self::proceedings_at) apart.
    #[serde(skip)]
    pub(crate) proceedings: Proceedings,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub grant: KeyGrant,
    is_live: bool,
    pub highest_session: SessionId,
}

impl Listed {
    /// Whether it is somebody's key, and revoked.
    fn is_barred(&self) -> bool {
        !self.is_live && self.grant.key != UNKNOWN_KEY.key && !self.grant.key.is_nobodys()
    }
}

/// What [`Amends`] change in a [`Roster`].
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Amended {
    /// The accounts that are opened, empty and without a key.
    pub reserved: Range<u32>,
    /// The numbers that no key will get.
    pub retired: BTreeSet<(AccountId, KeyId)>,
    /// The keys that lose their rights.
    pub revoked: BTreeSet<(AccountId, KeyId)>,
    /// The operators' keys among those that nobody has revoked, but that the cluster file lacks.
    pub replaced: BTreeSet<KeyId>,
    /// The keys that are listed as revoked, so that they cannot be added. They take the first free numbers.
    pub buried: Vec<(AccountId, PublicKey)>,
    /// The agents that end sooner, and when.
    pub agents_ends: BTreeMap<(AccountId, KeyId), Millis>,
    /// The operators that are added.
    pub operators: Vec<PublicKey>,
    /// The accounts that lose their last owner, or their last operator.
    pub orphans: BTreeSet<AccountId>,
    /// What takes the other rights away, and uses up markets' numbers.
    pub ops: Vec<(AccountId, Op)>,
}

impl Amended {
    /// Whether anything changes.
    pub fn is_empty(&self) -> bool {
        self.reserved.is_empty()
            && self.retired.is_empty()
            && self.revoked.is_empty()
            && self.buried.is_empty()
            && self.agents_ends.is_empty()
            && self.operators.is_empty()
            && self.ops.is_empty()
    }
}

fn by_operator(admin: Admin) -> (AccountId, Op) {
    (AccountId::VENUE, Op::Admin(admin.into()))
}

/// Lists a market that only holds its number.
fn use_up(market: MarketId) -> [(AccountId, Op); 2] {
    let (name, terms) =
        (format!("{}{}", Amends::PLACEHOLDER, market.0), MarketTerms::OF_A_PLACEHOLDER);
    let spec = MarketSpec { name, tick_value: 1, lot_decimals: 0, terms };
    [Admin::ListMarket { spec, mark: Ticks(1) }, Admin::SettleMarket { market, price: Ticks(1) }]
        .map(by_operator)
}

impl Roster {
    fn of(&self, account: AccountId) -> impl DoubleEndedIterator<Item = (KeyRef, &Listed)> {
        let keys = self.keys.range((account, KeyId(0))..=(account, KeyId(u32::MAX)));
        keys.map(|(key, listed)| (*key, listed))
    }

    pub(crate) fn managers(&self, account: AccountId) -> impl Iterator<Item = (KeyRef, PublicKey)> {
        let manages = |it: &Listed| matches!(it.grant.role, Role::Owner | Role::Operator);
        let live = self.of(account).filter(move |(_, it)| it.is_live && manages(it));
        live.map(|(key, it)| (key, it.grant.key))
    }

    fn by_public(&self) -> BTreeMap<(AccountId, PublicKey), (KeyRef, &Listed)> {
        self.keys.iter().map(|(key, it)| ((key.0, it.grant.key), (*key, it))).collect()
    }

    /// What any other state of the same venue has to tell this one. Numbers are never given back, and
    /// neither is a key.
    pub fn learn_numbers_from(&self, other: &Self, now: Millis) -> Findings {
        let masters = other.masters.iter().filter(|it| !self.accounts.has(*it.0));
        let masters = masters.map(|(account, master)| (*account, *master)).collect();
        let mut findings = Findings { masters, ..Findings::default() };
        findings.note_slots(other.generation, 0);
        other.accounts.iter().for_each(|it| findings.note_account(it));
        let amends = &mut findings.amends;
        amends.markets = other.markets.len() as u32;
        let by_public = self.by_public();
        for (&key, theirs) in &other.keys {
            if self.keys.get(&key).is_none_or(|own| own.grant != theirs.grant) {
                amends.note_key(key.0, key.1);
            }
            let (account, public) = (key.0, theirs.grant.key);
            let own = by_public.get(&(account, public));
            if theirs.is_barred() && own.is_none_or(|it| it.1.is_live) {
                amends.barred.insert((account, public));
            }
            if let Some(((_, id), _)) = own {
                amends.note_session(account, *id, theirs.highest_session, now);
            }
        }
        amends.added.retain(|key| self.accounts.has(key.0));
        findings
    }

    /// The live read-only keys, which tokens stand for.
    pub(crate) fn tokens(&self) -> Vec<KeyRef> {
        let is_token = |key: &Listed| key.is_live && key.grant.role == Role::Reader;
        self.keys.iter().filter(|it| is_token(it.1)).map(|it| *it.0).collect()
    }

    /// Adds the losses that it shows without an earlier state to compare: revoked keys, and restricted accounts.
    pub fn note_lost_rights(&self, at: Moment, known: &mut Amends) {
        let dead = self.keys.iter().filter(|it| it.1.is_barred());
        known.barred.extend(dead.map(|(key, it)| (key.0, it.grant.key)));
        for account in self.accounts.iter() {
            for right in AccountStatus::RESTRICTIONS.map(|it| Right::Unrestricted(account, it)) {
                if !self.rights.contains(&right) && known.last_of(right).is_none() {
                    known.note_right(right, at, false);
                }
            }
        }
    }

    /// Whether a right holds, if the state has what that is about.
    pub(crate) fn holds(&self, right: Right) -> Option<bool> {
        let is_known = match right {
            _ if !right.exists_under(self.rules) => false,
            Right::Holds(key, role) => return Some(self.roles.get(&key)?.contains(&role)),
            Right::UpgradeSooner { program, delay } => {
                return Some(self.upgrades_sooner(program, delay));
            }
            Right::Outlast { account, agent, until } => {
                let (key, _) = self.of(account).find(|it| it.1.grant.key == agent)?;
                return Some(self.outlasts(key, until));
            }
            Right::View { account, .. }
            | Right::OwnLimits(account)
            | Right::Permitted(account, _)
            | Right::Unrestricted(account, _) => self.accounts.has(account),
            Right::Run(program) | Right::Unpaused(program) | Right::Own { program, .. } => {
                self.code.contains_key(&program)
            }
            Right::Open(it) | Right::Unhalted(it) => usize::from(it.0) < self.markets.len(),
            Right::OneStepWithdrawals => true,
        };
        is_known.then(|| self.rights.contains(&right))
    }

    /// Whether any account has a viewer.
    pub fn has_viewers(&self) -> bool {
        self.rights.iter().any(|it| matches!(it, Right::View { .. }))
    }

    /// The keys that it has gained since an earlier state, and what takes its other new rights away again.
    /// The venue keeps the `operators` of the cluster file, and in any case one.
    pub(crate) fn granted_since(
        &self,
        earlier: &Self,
        amends @ Amends { operators, .. }: &Amends,
    ) -> (BTreeSet<KeyRef>, Vec<(AccountId, Op)>) {
        let new =
            self.keys.iter().filter(|(key, it)| it.is_live && !earlier.keys.contains_key(key));
        let mut keys = BTreeSet::from_iter(new.map(|(key, _)| *key));
        let managers = Vec::from_iter(self.managers(AccountId::VENUE));
        let has_none = managers.iter().all(|it| keys.contains(&it.0) && !operators.contains(&it.1));
        for (key, _) in managers.iter().filter(|it| has_none || operators.contains(&it.1)) {
            keys.remove(key);
        }
        // A sub-account gets keys only through its master, which can take its money anyway.
        let sure = earlier.by_public();
        keys.retain(|key| {
            self.masters
                .get(&key.0)
                .is_none_or(|it| !sure.contains_key(&(*it, self.keys[key].grant.key)))
        });
        let mut rights = &self.rights - &earlier.rights;
        rights.retain(|right| match *right {
            // Its owner did sign it away, and an heir that these entries opened loses its keys.
            Right::Own { .. } => false,
            // Every new account has these.
            Right::Unpaused(program) => earlier.accounts.has(program),
            Right::Permitted(account, Permission::UnboundActions)
            | Right::Unrestricted(account, _) => earlier.accounts.has(account),
            _ => true,
        });
        let mut ops = self.withdrawals(&rights);
        for (&key, sure) in &earlier.roles {
            if self.roles.get(&key).is_some_and(|it| !it.is_subset(sure)) {
                let roles = sure & &self.roles_after(key, amends);
                ops.push(by_operator(Admin::SetOperator { key, roles }));
            }
        }
        let kept = Safeguards::stricter(self.safeguards, earlier.safeguards);
        ops.extend((kept != self.safeguards).then(|| by_operator(Admin::SetSafeguards(kept))));
        (keys, ops)
    }

    /// What a live operator's key holds, or what one from the cluster file begins with.
    fn roles_of(&self, key: PublicKey) -> OperatorRoles {
        self.roles.get(&key).cloned().unwrap_or(OperatorRole::ALL.into())
    }

    /// The same, less what it is known to have lacked in the end.
    fn roles_after(&self, key: PublicKey, amends: &Amends) -> OperatorRoles {
        let is_lost =
            |role| amends.rights.iter().any(|it| it.0 == Right::Holds(key, role) && !it.2);
        self.roles_of(key).into_iter().filter(|role| !is_lost(*role)).collect()
    }

    /// What adds the cluster file's later keys that lacked a role, with `cluster` alone. The next restore would
    /// otherwise take them for new, and give them every role.
    pub(crate) fn keep_listed_keys_narrow(
        &self,
        amends: &Amends,
        amended: &Amended,
    ) -> Vec<(AccountId, Op)> {
        let is_dropped = |key: &&PublicKey| {
            self.of(AccountId::VENUE).all(|it| it.1.grant.key != **key)
                && !amends.barred.contains(&(AccountId::VENUE, **key))
                && !amended.operators.contains(key)
        };
        let add = |&key: &PublicKey| {
            let had = self.roles_after(key, amends);
            (had.contains(&OperatorRole::Cluster) && !OperatorRole::are_all(&had)).then(|| {
                by_operator(Admin::SetOperator { key, roles: [OperatorRole::Cluster].into() })
            })
        };
        amends.operators.iter().filter(is_dropped).filter_map(add).collect()
    }

    /// What takes these rights away, as far as its rules can.
    fn withdrawals(&self, lost: &BTreeSet<Right>) -> Vec<(AccountId, Op)> {
        let ops = lost.iter().filter_map(|right| withdrawal(*right, lost, &self.rights));
        ops.filter(|(_, op)| Rules::needed_for(std::slice::from_ref(op)) <= self.rules).collect()
    }

    fn outlasts(&self, agent: KeyRef, time: Millis) -> bool {
        self.agents.get(&agent).is_some_and(|end| end.is_none_or(|end| time < end))
    }

    fn upgrades_sooner(&self, program: AccountId, than: Millis) -> bool {
        self.delays.get(&program).is_some_and(|it| *it < than)
    }

    /// Whether a program is paused here, and was resumed later. Only an owner can do that again.
    fn awaits_resuming(&self, program: AccountId, amends: &Amends) -> bool {
        let right = Right::Unpaused(program);
        self.rules.amends_lock_nobody_out()
            && self.accounts.has(program)
            && !self.rights.contains(&right)
            && amends.last_of(right) == Some(true)
    }

    /// What gives programs the delays and the owners that they last had.
    fn last_terms_of_programs(&self, amends: &Amends) -> Vec<(AccountId, Op)> {
        let (mut actions, mut heirs) = (Vec::new(), BTreeMap::new());
        for &(right, at, holds) in &amends.rights {
            match right {
                Right::UpgradeSooner { program, delay }
                    if !holds && self.upgrades_sooner(program, delay) =>
                {
                    actions.push((program, Manage::SetDelay(delay)));
                }
                Right::Own { program, owner } => {
                    let last = heirs.entry(program).or_default();
                    *last = (at, holds.then_some(owner)).max(*last);
                }
                _ => {}
            }
        }
        heirs.retain(|program, (_, heir)| {
            *heir != owner_of(*program, &self.rights)
                && (heir.is_some() || !self.awaits_resuming(*program, amends))
        });
        actions.extend(
            heirs.into_iter().map(|(program, (_, heir))| (program, Manage::HandOver(heir))),
        );
        let by_owner = |(program, action): (_, Manage)| {
            Some((owner_of(program, &self.rights)?, action.of(program)))
        };
        actions.into_iter().filter_map(by_owner).collect()
    }

    /// What a state that comes from this one adds to what is `known` of rights and settings. Any other may never have
    /// had them.
    pub fn learn_rights_from(&self, (later, at): (&Self, Moment), known: &Amends) -> Findings {
        let mut amends = Amends { known_to: at, ..Amends::default() };
        let told = known.rights.iter().filter(|it| later.rights.contains(&it.0) || it.2);
        let gained = later.rights.iter().filter(|it| self.holds(**it) == Some(false));
        let changed =
            told.map(|it| &it.0).chain(self.rights.difference(&later.rights)).chain(gained);
        amends.rights.extend(changed.filter_map(|&it| Some((it, at, later.holds(it)?))));
        for (&program, &delay) in
            later.delays.iter().filter(|it| self.upgrades_sooner(*it.0, *it.1))
        {
            amends.note_right(Right::UpgradeSooner { program, delay }, at, false);
        }
        for (&key @ (account, _), &until) in &later.agents {
            if let Some(until) = until.filter(|it| self.outlasts(key, *it)) {
                let agent = later.keys[&key].grant.key;
                amends.note_right(Right::Outlast { account, agent, until }, at, false);
            }
        }
        if later.rules.has_operator_roles() {
            later.roles.iter().for_each(|(key, roles)| amends.note_roles(*key, at, roles));
            // What has always been held is no news.
            let is_news =
                |right| known.last_of(right).is_some() || self.holds(right) == Some(false);
            amends.rights.retain(|it| !matches!(it, (Right::Holds(..), _, true)) || is_news(it.0));
        }
        // An account that is set aside has what every new one has.
        let opened = later.accounts.iter().filter(|it| !self.accounts.has(*it));
        let at_first = opened.flat_map(|account| {
            let spared = AccountStatus::RESTRICTIONS.map(|it| Right::Unrestricted(account, it));
            spared.into_iter().chain([Right::Permitted(account, Permission::UnboundActions)])
        });
        let denied = at_first.filter(|it| !later.rights.contains(it));
        amends.rights.extend(denied.map(|it| (it, at, false)));
        // Records end earlier, and may have a halt without its end.
        for (market, status) in (0..).map(MarketId).zip(&later.markets) {
            amends.note_status(market, at, *status);
        }
        let own = self.by_public();
        let keys = later
            .keys
            .iter()
            .filter(|(key, it)| it.is_live && !own.contains_key(&(key.0, it.grant.key)));
        let code = later.code.iter().filter(|it| self.code.contains_key(it.0));
        let gains = (keys.map(|(key, _)| Gain::Key(key.0, key.1)))
            .chain(code.map(|(program, code)| Gain::Code(*program, *code)));
        let has_key = |account, key| later.of(account).any(|it| it.1.grant.key == key);
        let gains = gains.chain(self.proceedings.steps_to(&later.proceedings, has_key));
        let gains = gains.map(|it| (at, it)).collect();
        let mut findings = Findings { amends, gains, ..Findings::default() };
        let unlisted = self.settings.iter().filter_map(|it| it.setting()?.unlisted());
        unlisted.for_each(|it| findings.note_setting(at, &it.into()));
        later.settings.iter().for_each(|it| findings.note_setting(at, it));
        findings
    }

    /// How far each of its closings and recoveries has got, as of its last block.
    pub fn proceedings_at(&self, at: Moment) -> impl Iterator<Item = (Moment, Gain)> {
        let steps = Proceedings::default().steps_to(&self.proceedings, |_, _| false);
        steps.into_iter().map(move |it| (at, it))
    }

    /// What these amends would change.
    pub fn amended(&self, amends: &Amends) -> Amended {
        // A later generation gives out no number that an abandoned history had.
        let (count, reuses_numbers) = (self.accounts.count(), self.generation == Generation::FIRST);
        let end = count.max(amends.accounts).saturating_add(amends.unnumbered);
        let reserved = count..if reuses_numbers { end } else { count };
        let mut amended = Amended { reserved, ..Amended::default() };
        for &(account, KeyId(added)) in amends.added.iter().filter(|_| reuses_numbers) {
            let last = self.of(account).next_back().map(|((_, id), _)| id.0);
            let unused = last.into_iter().flat_map(|last| last + 1..=added);
            amended.retired.extend(unused.map(|id| (account, KeyId(id))));
        }
        let is_live = |key: &&KeyRef| self.keys.get(key).is_some_and(|it| it.is_live);
        amended.revoked.extend(amends.revoked.iter().filter(is_live));
        let by_public = self.by_public();
        // The earliest end of each agent comes first.
        for &(right, _, holds) in &amends.rights {
            if let Right::Outlast { account, agent, until } = right
                && let Some(&(key, _)) = by_public.get(&(account, agent))
                && !holds
                && self.outlasts(key, until)
            {
                amended.agents_ends.entry(key).or_insert(until);
            }
        }
        for barred @ (account, _) in &amends.barred {
            match by_public.get(barred) {
                Some((key, listed)) => amended.revoked.extend(listed.is_live.then_some(key)),
                None if (self.accounts.has(*account) || amended.reserved.contains(&account.0))
                    && self.rules.amends_restores() =>
                {
                    amended.buried.push(*barred);
                }
                None => {}
            }
        }

        // A file that only names more operators may name keys that are meant for controls alone.
        let venue = AccountId::VENUE;
        let is_new = |key: &PublicKey| {
            !by_public.contains_key(&(venue, *key)) && !amends.barred.contains(&(venue, *key))
        };
        let new = Vec::from_iter(amends.operators.iter().copied().filter(is_new));
        let dropped = self.managers(venue).filter(|(_, key)| !amends.operators.contains(key));
        // The file lists only the keys that give controls.
        let roles = |key| match self.rules.amends_lock_nobody_out() {
            true => self.roles_after(key, amends),
            false => self.roles_of(key),
        };
        let dropped = dropped.filter(|it| roles(it.1).contains(&OperatorRole::Cluster));
        let is_full = |key| OperatorRole::are_all(&self.roles_after(key, amends));
        let dropped = Vec::from_iter(dropped.map(|(key, _)| key));
        let has_none = |account, revoked: &BTreeSet<_>| {
            let is_gone =
                |(key, public)| revoked.contains(&key) || account == venue && !is_full(public);
            self.managers(account).all(is_gone)
        };
        if !new.is_empty() && (!dropped.is_empty() || has_none(venue, &amended.revoked)) {
            let replaced = dropped.into_iter().filter(|key| amended.revoked.insert(*key));
            amended.replaced = replaced.map(|key| key.1).collect();
            amended.operators = new;
        }
        let losers = amended.revoked.iter().map(|key| key.0).chain([venue]);
        let losers =
            losers.filter(|it| *it != venue || !amended.operators.iter().copied().any(is_full));
        amended.orphans = losers.filter(|it| has_none(*it, &amended.revoked)).collect();

        let lost = amends.rights.iter().filter(|(it, _, holds)| !holds && self.rights.contains(it));
        let lost = BTreeSet::from_iter(lost.map(|it| it.0));
        amended.ops = self.withdrawals(&lost);
        amended.ops.extend(self.last_terms_of_programs(amends));
        let kept =
            self.managers(venue).filter(|it| !amended.revoked.contains(&it.0)).map(|it| it.1);
        for key in BTreeSet::from_iter(kept.chain(amended.operators.iter().copied())) {
            let roles = self.roles_after(key, amends);
            if roles != self.roles_of(key) && self.rules.has_operator_roles() {
                amended.ops.push(by_operator(Admin::SetOperator { key, roles }));
            }
        }
        let unlisted = self.markets.len() as u32..amends.markets;
        amended.ops.extend(unlisted.flat_map(|id| use_up(MarketId(id as u16))));
        amended
    }
}

fn owner_of(program: AccountId, held: &BTreeSet<Right>) -> Option<AccountId> {
    let [first, last] = [0, u32::MAX].map(|it| Right::Own { program, owner: AccountId(it) });
    let Right::Own { owner, .. } = *held.range(first..=last).next()? else { return None };
    Some(owner)
}

/// What takes a right away, unless the loss of another does.
fn withdrawal(
    right: Right,
    lost: &BTreeSet<Right>,
    held: &BTreeSet<Right>,
) -> Option<(AccountId, Op)> {
    Some(by_operator(match right {
        Right::View { account, viewer } => {
            return Some((account, Op::SetViewer { viewer, sees: false }));
        }
        Right::Permitted(account, permission) => {
            return Some((account, Op::Permit { permission, allowed: false }));
        }
        // A key's roles are taken together.
        Right::Holds(..) => return None,
        // These give way to an heir, a longer delay or an earlier end.
        Right::Own { .. } | Right::UpgradeSooner { .. } | Right::Outlast { .. } => return None,
        Right::Unpaused(program) => {
            return Some((owner_of(program, held)?, Manage::Pause.of(program)));
        }
        Right::Open(market) if lost.contains(&Right::Unhalted(market)) => return None,
        Right::Open(market) => Admin::SetStatus { market, status: MarketStatus::CancelOnly },
        Right::Unhalted(market) => Admin::SetStatus { market, status: MarketStatus::Halted },
        Right::OneStepWithdrawals => Admin::SetTwoStepWithdrawals { on: true },
        Right::Unrestricted(account, status) => {
            let stricter = right..=Right::Unrestricted(account, AccountStatus::Frozen);
            (lost.range(stricter).count() == 1)
                .then_some(Admin::SetAccountStatus { account, status })?
        }
        Right::Run(program) => Admin::PauseProgram { program, paused: true },
        Right::OwnLimits(account) => {
            Admin::SetAccountLimits { account, limits: AccountLimits::default() }
        }
    }))
}

impl Machine {
    /// Its numbers and rights. Takes time in proportion to the number of accounts and keys.
    pub fn roster(&self) -> Roster {
        let listed = |(key, row): (KeyRef, KeyRow)| {
            let highest_session =
                self.keys.sessions[key.0].highest(key).unwrap_or_default().max(row.floor);
            (key, Listed { grant: row.grant, is_live: !row.revoked, highest_session })
        };
        let (accounts, mut of_markets) = (self.exchange.account_ids().clone(), Amends::default());
        let markets = self.exchange.markets();
        markets.iter().for_each(|it| of_markets.note_status(it.id, Moment::default(), it.status));
        let of_markets = of_markets.rights.into_iter().filter(|it| it.2).map(|it| it.0);
        let of_accounts = accounts.iter().flat_map(|id| self.rights_of(id));
        let mut rights = BTreeSet::from_iter(of_markets.chain(of_accounts));
        rights.extend((!self.two_step().is_on).then_some(Right::OneStepWithdrawals));
        self.slow.paused().for_each(|program| _ = rights.remove(&Right::Run(program)));
        let delay = |it| Some((it, self.slow.ownership(it)?.upgrade_delay?));
        let delays = accounts.iter().filter_map(delay).collect();
        let code = |it| Some((it, self.slow.ownership(it)?.code_hash));
        let code = accounts.iter().filter_map(code).collect();
        let agents = accounts.iter().flat_map(|it| self.agents(it));
        let agents = agents.map(|(key, it)| (key, it.until)).collect();
        let controls = self.exchange.controls().iter();
        Roster {
            masters: controls.filter_map(|(account, it)| Some((account, it.master?))).collect(),
            rules: self.rules(),
            generation: self.generation(),
            accounts,
            markets: markets.iter().map(|it| it.status).collect(),
            keys: self.keys.iter().map(listed).collect(),
            rights,
            delays,
            code,
            read_to: self.forks.rights.read_to().collect(),
            proceedings: Proceedings::of(self),
            agents,
            settings: self.settings(),
            roles: self.operator_keys().map(|it| (it.key, it.roles)).collect(),
            safeguards: self.operators.safeguards(),
            has_unknown_past: self.withdrawals.unknown_after().is_some(),
        }
    }

    fn rights_of(&self, account: AccountId) -> impl Iterator<Item = Right> {
        let has_limits = self.has_raised_limits(account);
        let viewers = self.slow.viewers(account).into_iter();
        let ownership = self.slow.ownership(account).filter(|_| self.rules().has_owners());
        let of_program = ownership.into_iter().flat_map(move |it| {
            let own = it.owner.map(|owner| Right::Own { program: account, owner });
            own.into_iter().chain((!it.is_paused).then_some(Right::Unpaused(account)))
        });
        let permissions = self.keys.permissions.of(account).0.iter();
        let status = self.exchange.controls().own(account).status;
        let spared = AccountStatus::RESTRICTIONS.into_iter().filter(move |it| status < *it);
        (viewers.map(move |viewer| Right::View { account, viewer }))
            .chain(permissions.map(move |it| Right::Permitted(account, *it)))
            .chain(self.slow.program(account).map(|_| Right::Run(account)))
            .chain(of_program)
            .chain(spared.map(move |it| Right::Unrestricted(account, it)))
            .chain(has_limits.then_some(Right::OwnLimits(account)))
    }
}
