//! Room that callers share, so that none can keep the others out.
//!
//! An account may take one more place while it holds fewer than are free. So it gets half of them
//! alone, and however many crowd in, some are left for a newcomer. Callers without a token count as one.

use crate::error::{ApiError, Result};
use crate::exchange::Scope;
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc};

#[derive(Clone)]
pub struct Shares(Arc<Mutex<Room>>);

struct Room {
    free: usize,
    held: HashMap<Scope, usize>,
}

/// One place, until it is dropped.
pub struct Share(Shares, Scope);

impl Shares {
    /// Room of which one caller alone gets so many places.
    pub fn new(own_max: usize) -> Self {
        Self(Arc::new(Mutex::new(Room { free: 2 * own_max, held: HashMap::new() })))
    }

    pub fn take(&self, caller: Scope) -> Result<Share> {
        let room = &mut *self.0.lock();
        let own = room.held.get(&caller).copied().unwrap_or(0);
        if own >= room.free {
            return Err(ApiError::Busy);
        }
        room.free -= 1;
        room.held.insert(caller, own + 1);
        Ok(Share(self.clone(), caller))
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let room = &mut *self.0.0.lock();
        room.free += 1;
        if let Some(own @ 2..) = room.held.remove(&self.1) {
            room.held.insert(self.1, own - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::AccountId;

    #[test]
    fn each_caller_leaves_as_much_as_it_takes() {
        let shares = Shares::new(512);
        let all_of = |caller| Vec::from_iter(std::iter::from_fn(|| shares.take(caller).ok()));
        let callers = [Scope::Named, Scope::Account(AccountId(1)), Scope::Account(AccountId(2))];
        let held = callers.map(all_of);
        assert_eq!(held.each_ref().map(Vec::len), [512, 256, 128]);
        drop(held);
        assert!(shares.0.lock().held.is_empty());
        assert_eq!(all_of(Scope::Any).len(), 512);
    }
}
