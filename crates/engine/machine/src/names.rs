//! The `ClOrdID`s of each account's last FIX requests. See `journal/fix-names-in-the-state.md`.
//!
//! Gateways keep nothing, and the archive forgets. So what a session must know exactly is here: which names are
//! taken, and by which name each live order goes.

use crate::Machine;
use crate::side_table::{Letter, SIDE_TABLES, SideTable};
use kestrel_types::table::{Edits, Row};
use kestrel_types::{record::ChangeSink, *};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// How many old names a close looks at for each new one. So they stay within twice those that are needed.
const LOOKS_PER_NAME: usize = 2;

/// What one account has given.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct CountsRow {
    /// The names, of both kinds.
    given: u64,
    /// The places that have been taken in each queue.
    firsts: u64,
    laters: u64,
    ahead: TimesAhead,
}

impl Row for CountsRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b'C'>, AccountId);
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FirstRow(ClientOrderId);

impl Row for FirstRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b'F'>, (AccountId, u64));
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LaterRow {
    name: LaterName,
    /// [`CountsRow::given`] when it took its place.
    given: u64,
}

impl Row for LaterRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b'L'>, (AccountId, u64));
}

/// Those of one shard's accounts.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct NameBook {
    counts: SideTable<CountsRow>,
    firsts: SideTable<FirstRow>,
    /// The same ids. None is there twice.
    taken: BTreeSet<(AccountId, ClientOrderId)>,
    laters: SideTable<LaterRow>,
    /// The places of those, by order.
    places: BTreeSet<(AccountId, ClientOrderId, u64)>,
    /// The account of each name of the open block.
    givers: Vec<AccountId>,
}

#[derive(Default)]
pub(crate) struct NameEdits(Edits<CountsRow>, Edits<FirstRow>, Edits<LaterRow>);

impl NameEdits {
    pub fn net(shards: impl Iterator<Item = Self>, sink: &mut dyn ChangeSink) {
        let (counts, firsts, laters): (Vec<_>, Vec<_>, Vec<_>) =
            shards.map(|it| (it.0, it.1, it.2)).collect();
        Edits::from_iter(counts).net(sink);
        Edits::from_iter(firsts).net(sink);
        Edits::from_iter(laters).net(sink);
    }
}

/// Whether a request names a replace. A shard cannot run that, as it does not learn how the replace ends.
#[inline(always)]
pub(crate) fn renames(request: &Request) -> bool {
    matches!(request.ops[..], [Op::Replace { .. }, Op::Name(_)])
}

impl NameBook {
    /// Whether a request is a named order whose name is among the last. Another session's stream may lag.
    #[inline(always)]
    pub fn is_repeat(&self, request: &Request) -> bool {
        matches!(&request.ops[..], [Op::Place { order, .. }, Op::Name(_)]
            if self.taken.contains(&(request.account, order.client_id)))
    }

    /// Runs a request's [`Op::Name`], but for what depends on a replace's result.
    pub fn take(&mut self, request: &Request, now: Millis) -> Result<Event, Reject> {
        let [named, Op::Name(naming)] = &request.ops[..] else { return Err(Reject::NotPermitted) };
        match (named, **naming) {
            (Op::Place { order, .. }, Naming::First(made)) => {
                self.add_first(request.account, order.client_id, [made, now]);
                Ok(Event::Done)
            }
            (
                Op::Cancel(OrderRef::Id(_)) | Op::Replace { order: OrderRef::Id(_), .. },
                Naming::Later(name),
            ) => Ok(Event::Named(name.into())),
            _ => Err(Reject::NotPermitted),
        }
    }

    fn counts_of(&self, account: AccountId) -> CountsRow {
        self.counts.get(&(Letter, account)).copied().unwrap_or_default()
    }

    fn count(&mut self, account: AccountId, change: impl FnOnce(&mut CountsRow)) -> CountsRow {
        let mut counts = self.counts_of(account);
        change(&mut counts);
        self.counts.set((Letter, account), Some(counts));
        counts
    }

    fn add_first(&mut self, account: AccountId, id: ClientOrderId, [made, now]: [Millis; 2]) {
        let CountsRow { firsts, .. } = self.count(account, |it| {
            (it.given, it.firsts) = (it.given + 1, it.firsts + 1);
            it.ahead.note(made, now);
        });
        self.firsts.set((Letter, (account, firsts)), Some(FirstRow(id)));
        self.taken.insert((account, id));
        let oldest = (Letter, (account, firsts.saturating_sub(NAMES_KEPT)));
        if let Some(&FirstRow(old)) = self.firsts.get(&oldest) {
            self.firsts.set(oldest, None);
            self.taken.remove(&(account, old));
        }
        // An earlier order with this id must not hand its names down.
        while let Some(place) = self.last_place(account, id) {
            self.set_later((account, place), None);
        }
        self.givers.push(account);
    }

    fn add_later(&mut self, account: AccountId, name: LaterName) {
        self.count(account, |it| it.given += 1);
        self.queue(account, name);
        self.givers.push(account);
    }

    fn queue(&mut self, account: AccountId, name: LaterName) {
        let CountsRow { given, laters, .. } = self.count(account, |it| it.laters += 1);
        self.set_later((account, laters), Some(LaterRow { name, given }));
    }

    fn set_later(&mut self, key: (AccountId, u64), row: Option<LaterRow>) {
        let old = self.laters.get(&(Letter, key)).copied();
        self.laters.set((Letter, key), row);
        self.index(key, old);
    }

    /// Call it once a row has changed from `old`.
    fn index(&mut self, key @ (account, place): (AccountId, u64), old: Option<LaterRow>) {
        old.inspect(|old| _ = self.places.remove(&(account, old.name.order, place)));
        let new = self.laters.get(&(Letter, key));
        self.places.extend(new.map(|it| (account, it.name.order, place)));
    }

    fn last_place(&self, account: AccountId, order: ClientOrderId) -> Option<u64> {
        let mut own = self.places.range((account, order, 0)..=(account, order, u64::MAX));
        own.next_back().map(|it| it.2)
    }

    fn laters_from(&self, account: AccountId, from: u64) -> impl Iterator<Item = (u64, LaterRow)> {
        let own = self.laters.range((Letter, (account, from))..=(Letter, (account, u64::MAX)));
        own.map(|((_, (_, place)), row)| (*place, *row))
    }

    /// Forgets an account's oldest later name if that is due. A live order's last one queues again.
    fn look_at_oldest(&mut self, account: AccountId, is_live: impl Fn(ClientOrderId) -> bool) {
        let is_due = |it: &(_, LaterRow)| it.1.given + NAMES_KEPT <= self.counts_of(account).given;
        let oldest = self.laters_from(account, 0).next();
        let Some((place, LaterRow { name, .. })) = oldest.filter(is_due) else { return };
        let is_last = self.last_place(account, name.order) == Some(place);
        self.set_later((account, place), None);
        if is_last && is_live(name.order) {
            self.queue(account, name);
        }
    }

    /// Answers [`Query::Names`].
    pub fn page(&self, account: AccountId, from: u64) -> Names {
        let firsts = self.firsts.range((Letter, (account, 0))..=(Letter, (account, u64::MAX)));
        let mut laters = self.laters_from(account, from);
        Names {
            first: firsts.take_while(|_| from == 0).map(|it| it.1.0).collect(),
            later: laters.by_ref().take(OPEN_PAGE_MAX as usize).map(|it| it.1.name).collect(),
            ahead: self.counts_of(account).ahead,
            next: laters.next().map(|it| it.0),
        }
    }

    /// The account that a record is of, if it is of one of these tables.
    pub fn owner_of(key: &[u8]) -> Option<AccountId> {
        let first = || Some(FirstRow::decode(key, None)?.0.1.0);
        let later = || Some(LaterRow::decode(key, None)?.0.1.0);
        CountsRow::decode(key, None).map(|it| it.0.1).or_else(first).or_else(later)
    }

    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        if let Some(((_, key), old)) = self.laters.load(key, value) {
            self.index(key, old);
            return Some(());
        }
        // Records come in the order of their places, so a name goes before it comes again.
        if let Some((key @ (_, (account, _)), old)) = self.firsts.load(key, value) {
            old.inspect(|it| _ = self.taken.remove(&(account, it.0)));
            self.taken.extend(self.firsts.get(&key).map(|it| (account, it.0)));
            return Some(());
        }
        self.counts.load(key, value).map(drop)
    }

    pub fn take_edits(&mut self) -> NameEdits {
        NameEdits(self.counts.take_edits(), self.firsts.take_edits(), self.laters.take_edits())
    }

    pub fn all(&self) -> NameEdits {
        NameEdits(self.counts.all(), self.firsts.all(), self.laters.all())
    }

    pub fn bytes(&self) -> usize {
        let places =
            (self.places.len() + self.taken.len()) * size_of::<(AccountId, ClientOrderId, u64)>();
        self.counts.bytes() + self.firsts.bytes() + self.laters.bytes() + places
    }
}

impl Machine {
    /// Runs a request's [`Op::Name`].
    pub(crate) fn name(&mut self, request: &Request) -> Result<(), Reject> {
        let account = request.account;
        let result = self.names[account].take(request, self.head.time)?;
        // A plain replace leaves no outcome but its result, which begins the answer.
        let replaced = self.outbox.unnumbered().iter().find(|it| it.0 == account);
        if let (Event::Named(name), Some(&(_, Event::Replaced { client_id: order, .. }))) =
            (&result, replaced)
        {
            let update = self.streams[account].next(account);
            self.names[account].add_later(account, LaterName { order, name: **name, update });
        }
        self.emit(account, result);
        Ok(())
    }

    /// It waits for the close, since shards do not know which orders are live.
    pub(crate) fn forget_old_names(&mut self) {
        for book in self.names.iter_mut() {
            for account in std::mem::take(&mut book.givers) {
                let is_live = |order| self.exchange.places_of(account, order).is_some();
                (0..LOOKS_PER_NAME).for_each(|_| book.look_at_oldest(account, is_live));
            }
        }
    }
}
