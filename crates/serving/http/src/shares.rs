//! Room that callers share, so that none can keep the others out.
//!
//! A customer may take one more place while it holds fewer than are free. So it gets half of them
//! alone, and however many crowd in, some are left for a newcomer. Callers without a token are told apart by
//! their networks. Those are cheap, so each also counts what they all hold, and together they get half.
//! Those for whom a proxy speaks share its part by the same rule, so it gains nothing by making them up.

use crate::error::{ApiError, Result};
use crate::exchange::Scope;
use foldhash::HashMap;
use kestrel_gateway::network_of;
use parking_lot::Mutex;
use std::net::IpAddr;
use std::{sync::Arc, sync::Weak};
use tokio::sync::Notify;

/// Whose share a place comes out of.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Party {
    Known(Scope),
    /// A network, and any other for which it says that it forwards.
    Stranger(IpAddr, Option<IpAddr>),
}

impl Party {
    pub fn of(scope: Scope, peer: IpAddr, forwarded: Option<IpAddr>) -> Self {
        match scope {
            Scope::Named => Self::Stranger(network_of(peer), forwarded.map(network_of)),
            _ => Self::Known(scope),
        }
    }

    /// The proxy that it comes through, if any.
    pub fn proxy(self) -> Option<Self> {
        let Self::Stranger(peer, Some(_)) = self else { return None };
        Some(Self::Stranger(peer, None))
    }

    /// Those whose holdings its places count among.
    fn holders(self) -> impl Iterator<Item = Self> {
        self.proxy().into_iter().chain([self])
    }

    pub fn is_stranger(self) -> bool {
        matches!(self, Self::Stranger(..))
    }
}

#[derive(Clone)]
pub struct Shares(Arc<Mutex<Room>>, Arc<Notify>);

#[derive(Default)]
struct Room {
    free: usize,
    held: HashMap<Party, usize>,
    held_by_strangers: usize,
    /// Only the first of each party's waiters looks for a place.
    lines: HashMap<Party, Weak<tokio::sync::Mutex<()>>>,
}

/// Some places, until it is dropped.
pub struct Share {
    shares: Shares,
    party: Party,
    places: usize,
}

impl Shares {
    /// Room of which one account alone gets so many places.
    pub fn new(own_max: usize) -> Self {
        Self(Arc::new(Mutex::new(Room { free: 2 * own_max, ..Room::default() })), Arc::default())
    }

    /// A share that has yet to grow.
    pub fn nothing(&self, party: Party) -> Share {
        Share { shares: self.clone(), party, places: 0 }
    }

    pub fn take(&self, party: Party) -> Result<Share> {
        self.take_many(party, 1)
    }

    pub fn take_many(&self, party: Party, places: usize) -> Result<Share> {
        let mut share = self.nothing(party);
        share.grow_to(places).map(|()| share)
    }

    /// Whether all places are gone, and a party that has none waits for one.
    pub fn shut_somebody_out(&self) -> bool {
        let Room { free, held, lines, .. } = &*self.0.lock();
        *free == 0
            && lines
                .iter()
                .any(|(party, line)| line.strong_count() > 0 && !held.contains_key(party))
    }

    /// Takes a place once there is one, after those of its party that came earlier.
    pub async fn wait(&self, party: Party) -> Share {
        let line = {
            let lines = &mut self.0.lock().lines;
            lines.retain(|_, line| line.strong_count() > 0);
            let line = lines.get(&party).and_then(Weak::upgrade).unwrap_or_default();
            lines.insert(party, Arc::downgrade(&line));
            line
        };
        let _first = line.lock().await;
        loop {
            let freed = self.1.notified();
            match self.take(party) {
                Ok(share) => return share,
                Err(_) => freed.await,
            }
        }
    }
}

impl Share {
    /// It never shrinks.
    pub fn grow_to(&mut self, places: usize) -> Result<()> {
        let more @ 1.. = places.saturating_sub(self.places) else { return Ok(()) };
        let (room, party) = (&mut *self.shares.0.lock(), self.party);
        let own: usize = party.holders().filter_map(|it| room.held.get(&it)).sum();
        let alike = if party.is_stranger() { room.held_by_strangers } else { 0 };
        if own + alike + more > room.free {
            return Err(ApiError::Busy);
        }
        room.free -= more;
        room.held_by_strangers += if party.is_stranger() { more } else { 0 };
        party.holders().for_each(|it| *room.held.entry(it).or_default() += more);
        self.places = places;
        Ok(())
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let Self { ref shares, party, places: places @ 1.. } = *self else { return };
        let mut room = shares.0.lock();
        room.free += places;
        room.held_by_strangers -= if party.is_stranger() { places } else { 0 };
        for holder in party.holders() {
            if let Some(own) = room.held.remove(&holder).filter(|own| *own > places) {
                room.held.insert(holder, own - places);
            }
        }
        let is_awaited = !room.lines.is_empty();
        drop(room);
        if is_awaited {
            shares.1.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::AccountId;

    fn all_of(shares: &Shares, party: Party) -> Vec<Share> {
        Vec::from_iter(std::iter::from_fn(|| shares.take(party).ok()))
    }

    #[test]
    fn each_caller_leaves_as_much_as_it_takes() {
        let shares = Shares::new(512);
        let held = [1, 2, 3].map(|it| all_of(&shares, Party::Known(Scope::Account(AccountId(it)))));
        assert_eq!(held.each_ref().map(Vec::len), [512, 256, 128]);
        drop(held);
        assert!(shares.0.lock().held.is_empty());
        assert_eq!(all_of(&shares, Party::Known(Scope::Any)).len(), 512);
    }

    #[test]
    fn a_share_of_many_places_grows_by_the_same_rule() {
        let (shares, party) = (Shares::new(100), Party::Known(Scope::Any));
        let mut share = shares.take_many(party, 60).unwrap();
        assert!(share.grow_to(141).is_err() && shares.take_many(party, 81).is_err());
        share.grow_to(100).unwrap();
        share.grow_to(0).unwrap();
        assert!(shares.take(party).is_err());
        drop(share);
        assert_eq!(all_of(&shares, party).len(), 100);
    }

    #[test]
    fn a_freed_place_goes_to_a_newcomer_before_a_crowd_that_has_some() {
        let shares = Shares::new(2);
        let [crowd, second, third, newcomer] =
            [1, 2, 3, 4].map(|it| Party::Known(Scope::Account(AccountId(it))));
        let [mut crowds, _second, thirds] = [crowd, second, third].map(|it| all_of(&shares, it));
        let mut waiters = [crowd, crowd, newcomer].map(|it| Box::pin(shares.wait(it)));
        let mut look = |at: usize| futures_util::FutureExt::now_or_never(&mut waiters[at]);
        assert!((0..3).all(|at| look(at).is_none()));
        drop(thirds);
        assert!(look(0).is_none() && look(1).is_none() && look(2).is_some());
        crowds.pop();
        assert!(look(1).is_none() && look(0).is_some());
    }

    #[test]
    fn callers_behind_a_proxy_leave_each_other_room_within_its_part() {
        let (shares, host) = (Shares::new(512), |last| IpAddr::from([192, 0, 2, last]));
        let behind = |last| all_of(&shares, Party::of(Scope::Named, host(1), Some(host(last))));
        let held = Vec::from_iter((2..200).map(behind));
        assert_eq!(Vec::from_iter(held[..3].iter().map(Vec::len)), [256, 64, 16]);
        assert_eq!(held.iter().flatten().count(), 342);
        drop(held);
        assert!(shares.0.lock().held.is_empty());
    }

    #[test]
    fn strangers_leave_room_for_other_networks_and_half_for_accounts() {
        let shares = Shares::new(512);
        let from = |ip: &str| all_of(&shares, Party::of(Scope::Named, ip.parse().unwrap(), None));
        let peers = ["192.0.2.1", "::ffff:192.0.2.1", "2001:db8::1", "2001:db8::2", "192.0.2.2"];
        let held = peers.map(from);
        assert_eq!(held.each_ref().map(Vec::len), [342, 0, 114, 0, 38]);
        let crowd = Vec::from_iter((3..200).map(|host| from(&format!("192.0.2.{host}"))));
        assert_eq!(all_of(&shares, Party::Known(Scope::Any)).len(), 256);
        drop((held, crowd));
        assert_eq!(from("192.0.2.1").len(), 342);
    }
}
