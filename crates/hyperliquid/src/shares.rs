//! Room that callers share, so that none can keep the others out.
//!
//! An account may take one more place while it holds fewer than are free. So it gets half of them
//! alone, and however many crowd in, some are left for a newcomer. Callers without a token are told apart by
//! their networks. Those are cheap, so each also counts what they all hold, and together they get half.

use crate::error::{ApiError, Result};
use crate::exchange::Scope;
use parking_lot::Mutex;
use std::net::{IpAddr, Ipv6Addr};
use std::{collections::HashMap, sync::Arc};

/// Whose share a place comes out of.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Party {
    Known(Scope),
    Stranger(IpAddr),
}

impl Party {
    pub fn of(scope: Scope, peer: IpAddr) -> Self {
        match (scope, peer.to_canonical()) {
            // One host may have a whole /64.
            (Scope::Named, IpAddr::V6(ip)) => {
                Self::Stranger(Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into())
            }
            (Scope::Named, ip) => Self::Stranger(ip),
            _ => Self::Known(scope),
        }
    }

    fn is_stranger(self) -> bool {
        matches!(self, Self::Stranger(_))
    }
}

#[derive(Clone)]
pub struct Shares(Arc<Mutex<Room>>);

struct Room {
    free: usize,
    held: HashMap<Party, usize>,
    held_by_strangers: usize,
}

/// One place, until it is dropped.
pub struct Share(Shares, Party);

impl Shares {
    /// Room of which one account alone gets so many places.
    pub fn new(own_max: usize) -> Self {
        let room = Room { free: 2 * own_max, held: HashMap::new(), held_by_strangers: 0 };
        Self(Arc::new(Mutex::new(room)))
    }

    pub fn take(&self, party: Party) -> Result<Share> {
        let room = &mut *self.0.lock();
        let own = room.held.get(&party).copied().unwrap_or(0);
        let alike = if party.is_stranger() { room.held_by_strangers } else { 0 };
        if own + alike >= room.free {
            return Err(ApiError::Busy);
        }
        room.free -= 1;
        room.held_by_strangers += usize::from(party.is_stranger());
        room.held.insert(party, own + 1);
        Ok(Share(self.clone(), party))
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let room = &mut *self.0.0.lock();
        room.free += 1;
        room.held_by_strangers -= usize::from(self.1.is_stranger());
        if let Some(own @ 2..) = room.held.remove(&self.1) {
            room.held.insert(self.1, own - 1);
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
    fn strangers_leave_room_for_other_networks_and_half_for_accounts() {
        let shares = Shares::new(512);
        let from = |ip: &str| all_of(&shares, Party::of(Scope::Named, ip.parse().unwrap()));
        let peers = ["192.0.2.1", "::ffff:192.0.2.1", "2001:db8::1", "2001:db8::2", "192.0.2.2"];
        let held = peers.map(from);
        assert_eq!(held.each_ref().map(Vec::len), [342, 0, 114, 0, 38]);
        let crowd = Vec::from_iter((3..200).map(|host| from(&format!("192.0.2.{host}"))));
        assert_eq!(all_of(&shares, Party::Known(Scope::Any)).len(), 256);
        drop((held, crowd));
        assert_eq!(from("192.0.2.1").len(), 342);
    }
}
