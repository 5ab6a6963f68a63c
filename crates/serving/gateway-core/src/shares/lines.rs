//! Things that wait, each party's in a line of its own.

use super::party::{Group, Member, Party};
use lru::LruCache;
use std::collections::BTreeMap;

/// Names what waits in a line, for as long as it does.
pub(super) type Ticket = u64;

/// One party's, oldest first.
pub type Line<T> = BTreeMap<Ticket, T>;

/// Groups take turns, and a group's members take turns at its turns. So none gains by making members up.
#[derive(Debug)]
pub struct Lines<T> {
    /// The least recently served is next. No line is empty.
    groups: LruCache<Group, LruCache<Option<Member>, Line<T>>>,
    issued: Ticket,
}

impl<T> Default for Lines<T> {
    fn default() -> Self {
        Self { groups: LruCache::unbounded(), issued: 0 }
    }
}

impl<T> Lines<T> {
    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// A party's line, if it has one.
    pub fn of(&mut self, party: Party) -> Option<&mut Line<T>> {
        self.groups.peek_mut(&party.group)?.peek_mut(&party.member)
    }

    /// Adds to the end of a party's line.
    pub fn push(&mut self, party: Party, item: T) -> Ticket {
        self.issued += 1;
        let ticket = self.issued;
        if let Some(line) = self.of(party) {
            line.insert(ticket, item);
        } else if let Some(members) = self.groups.peek_mut(&party.group) {
            members.put(party.member, [(ticket, item)].into());
        } else {
            let members = self.groups.get_or_insert_mut(party.group, LruCache::unbounded);
            members.put(party.member, [(ticket, item)].into());
        }
        ticket
    }

    pub(super) fn remove(&mut self, party: Party, ticket: Ticket) -> Option<T> {
        let members = self.groups.peek_mut(&party.group)?;
        let line = members.peek_mut(&party.member)?;
        let item = line.remove(&ticket);
        if line.is_empty() && members.pop(&party.member).is_some() && members.is_empty() {
            self.groups.pop(&party.group);
        }
        item
    }

    /// The first of a party's line.
    pub fn pop(&mut self, party: Party) -> Option<T> {
        let ticket = *self.of(party)?.first_key_value()?.0;
        self.remove(party, ticket)
    }

    /// Gives the next party its turn.
    pub fn turn(&mut self) -> Option<Party> {
        let next = self.parties(|_| true).next()?;
        self.served(next);
        Some(next)
    }

    pub(super) fn served(&mut self, party: Party) {
        self.groups.get_mut(&party.group).map(|members| members.promote(&party.member));
    }

    /// Those of the groups that `may` have a turn, in their order.
    pub(super) fn parties(&self, may: impl Fn(Party) -> bool) -> impl Iterator<Item = Party> {
        let groups = self.groups.iter().rev().filter(move |it| may((*it.0).into()));
        groups.flat_map(|(&group, members)| {
            members.iter().rev().map(move |(&member, _)| Party { member, ..group.into() })
        })
    }
}
