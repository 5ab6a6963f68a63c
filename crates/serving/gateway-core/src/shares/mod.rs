//! Room that parties share, so that none can keep the others out. A place is whatever the room is short of: a byte,
//! a socket, or a turn at some work.
//!
//! A group may take one more place while it holds fewer than are free. So it gets half of them
//! alone, and however many crowd in, some are left for a newcomer. Strangers are told apart by
//! their networks. Those are cheap, so each also counts what they all hold, and together they get half.
//! A group's members share its part by the same rule, so a proxy gains nothing by making them up.
//!
//! Those who are [stopping](Party::stopping) something have a small room of their own.

mod lines;
mod party;
#[cfg(test)]
mod tests;

pub use lines::Lines;
pub use party::{Group, Party, network_of};

use foldhash::HashMap;
use lines::Ticket;
use parking_lot::Mutex;
use party::Member;
use std::task::{Context, Poll, Waker};
use std::{fmt, pin::Pin, sync::Arc};

/// The room for stops is smaller by so much.
const STOPS_DIVISOR: usize = 8;

/// The refusal of a party that has its share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Full;

/// Room that parties share. The default one has no places.
#[derive(Clone, Debug, Default)]
pub struct Shares(Arc<Mutex<[Room; 2]>>);

#[derive(Debug, Default)]
struct Room {
    free: usize,
    held: HashMap<(Group, Option<Member>), usize>,
    held_by_strangers: usize,
    /// Those of customers and of strangers. None of their parties has room for a place.
    lines: [Lines<Waker>; 2],
    /// Which of those goes first next time.
    turn: usize,
}

/// Some places, until it is dropped.
pub struct Share {
    shares: Shares,
    party: Party,
    places: usize,
}

/// A place to come. Dropping it leaves the line.
pub struct Waiter {
    share: Option<Share>,
    /// While that is in its line, it has no place yet.
    ticket: Option<Ticket>,
}

impl Room {
    fn fits(&self, party: Party, more: usize) -> bool {
        let own: usize = party.holders().filter_map(|it| self.held.get(&it)).sum();
        let alike = if party.is_stranger() { self.held_by_strangers } else { 0 };
        more <= self.free.saturating_sub(own + alike)
    }

    fn add(&mut self, party: Party, places: usize) {
        self.free -= places;
        self.held_by_strangers += if party.is_stranger() { places } else { 0 };
        party.holders().for_each(|it| *self.held.entry(it).or_default() += places);
    }

    fn remove(&mut self, party: Party, places: usize) {
        self.free += places;
        self.held_by_strangers -= if party.is_stranger() { places } else { 0 };
        for holder in party.holders() {
            if let Some(own) = self.held.remove(&holder).filter(|own| *own > places) {
                self.held.insert(holder, own - places);
            }
        }
    }

    fn lines_of(&mut self, party: Party) -> &mut Lines<Waker> {
        &mut self.lines[usize::from(party.is_stranger())]
    }

    /// Gives a place to the next who waits and has room. Only a holder can lack that, so few are passed over.
    fn grant(&mut self) -> Option<Waker> {
        let has_room = [self.free > 0, self.free > self.held_by_strangers];
        let mut kinds = [self.turn, 1 - self.turn].into_iter().filter(|it| has_room[*it]);
        let party = kinds.find_map(|kind| {
            let fits = |party| self.fits(party, 1);
            self.lines[kind].parties(fits).find(|it| fits(*it))
        })?;
        self.turn = usize::from(!party.is_stranger());
        self.add(party, 1);
        self.lines_of(party).served(party);
        self.lines_of(party).pop(party)
    }
}

impl Shares {
    /// Room of which one customer alone gets so many places.
    pub fn new(own_max: usize) -> Self {
        let room = |own_max: usize| Room { free: 2 * own_max, ..Room::default() };
        Self(Arc::new(Mutex::new([own_max, own_max.div_ceil(STOPS_DIVISOR)].map(room))))
    }

    fn with_room<T>(&self, party: Party, change: impl FnOnce(&mut Room) -> T) -> T {
        change(&mut self.0.lock()[usize::from(party.is_stopping)])
    }

    /// A share that has yet to grow.
    pub fn nothing(&self, party: Party) -> Share {
        Share { shares: self.clone(), party, places: 0 }
    }

    /// One place, at once or not at all.
    pub fn take(&self, party: Party) -> Result<Share, Full> {
        self.take_many(party, 1)
    }

    /// So many likewise.
    pub fn take_many(&self, party: Party, places: usize) -> Result<Share, Full> {
        let mut share = self.nothing(party);
        share.grow_to(places).map(|()| share)
    }

    /// Whether all places are gone, and a party that has none waits for one.
    pub fn shut_somebody_out(&self) -> bool {
        let [Room { free, held, lines, .. }, _] = &*self.0.lock();
        let mut waiting = lines.iter().flat_map(|it| it.parties(|_| true));
        *free == 0 && waiting.any(|it| !held.contains_key(&(it.group, it.member)))
    }

    /// Takes a place once there is one. Parties take turns, and each one's waiters keep their order.
    /// Something else must bound how many wait.
    pub fn wait(&self, party: Party) -> Waiter {
        let ticket = self.with_room(party, |room| {
            if room.fits(party, 1) {
                room.add(party, 1);
                return None;
            }
            Some(room.lines_of(party).push(party, Waker::noop().clone()))
        });
        Waiter { share: Some(Share { shares: self.clone(), party, places: 1 }), ticket }
    }
}

impl Share {
    /// It never shrinks by this.
    pub fn grow_to(&mut self, places: usize) -> Result<(), Full> {
        let more @ 1.. = places.saturating_sub(self.places) else { return Ok(()) };
        let party = self.party;
        let grown =
            self.shares.with_room(party, |it| it.fits(party, more).then(|| it.add(party, more)));
        grown.map(|()| self.places = places).ok_or(Full)
    }

    /// Grows or shrinks.
    pub fn resize_to(&mut self, places: usize) -> Result<(), Full> {
        self.shrink_to(places);
        self.grow_to(places)
    }

    /// Gives back what it has beyond so many.
    pub fn shrink_to(&mut self, places: usize) {
        let less @ 1.. = self.places.saturating_sub(places) else { return };
        self.places = places;
        let woken = self.shares.with_room(self.party, |room| {
            room.remove(self.party, less);
            Vec::from_iter(std::iter::from_fn(|| room.grant()))
        });
        woken.into_iter().for_each(Waker::wake);
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

impl fmt::Debug for Share {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} places of {:?}", self.places, self.party)
    }
}

impl Future for Waiter {
    type Output = Share;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Share> {
        let Share { shares, party, .. } = self.share.as_ref().expect("it ends only once");
        let note_waker = |ticket| {
            shares.with_room(*party, |room| {
                let waker = room.lines_of(*party).of(*party)?.get_mut(&ticket)?;
                Some(std::mem::replace(waker, context.waker().clone()))
            })
        };
        match self.ticket.and_then(note_waker) {
            Some(_) => Poll::Pending,
            None => Poll::Ready(self.share.take().expect("it was just there")),
        }
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        let (Some(share), Some(ticket)) = (&mut self.share, self.ticket) else { return };
        let party = share.party;
        if share.shares.with_room(party, |it| it.lines_of(party).remove(party, ticket)).is_some() {
            share.places = 0;
        }
    }
}
