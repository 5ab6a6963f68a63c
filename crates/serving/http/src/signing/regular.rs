//! The wallets that usually sign a socket's actions. A signature whose signer is foreseen needs no recovery.

use super::{Signature, address_of, multiples::Multiples};
use crate::Hex;
use kestrel_gateway::Share;
use parking_lot::Mutex;
use secp256k1::{Message, PublicKey};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// A wallet gets a table once it could have been guessed so often. By then one would have paid for itself.
const COUNT_FOR_TABLE: u32 = 27;
/// A guess is tried after so many right ones, so that a socket without a pattern seldom pays for a wrong one.
const RUN_FOR_GUESS: u32 = 4;
/// As many as an account can have.
const WALLETS_MAX: usize = 64;
/// The least time between two new tables, so that a crowd that has just connected takes a part of one core.
const TABLE_GAP: Duration = Duration::from_millis(2);

/// When a gateway last began a table.
#[derive(Clone, Default)]
pub struct Pace(Arc<Mutex<Option<Instant>>>);

impl Pace {
    fn allows_another(&self) -> bool {
        let (mut last, now) = (self.0.lock(), Instant::now());
        last.is_none_or(|at| now >= at + TABLE_GAP).then(|| *last = Some(now)).is_some()
    }
}

pub struct Regular(Mutex<Seen>);

struct Seen {
    wallets: Vec<Known>,
    /// The place of the last signer among them, and its nonce.
    last: Option<(usize, u64)>,
    /// How many signers in a row it has foreseen.
    run: u32,
    room: Share,
    pace: Pace,
}

struct Known {
    address: Hex<20>,
    /// How often it was foreseen in a run.
    count: u32,
    /// Who last signed after it, with another nonce and with the same. A maker that passes 1,000 actions a
    /// second either takes turns, or turns to its next wallet whenever a millisecond is used up.
    next: [Option<usize>; 2],
    table: Option<Arc<Multiples>>,
}

impl Regular {
    /// A table takes one place of `room`.
    pub fn new(room: Share, pace: Pace) -> Self {
        Self(Mutex::new(Seen { wallets: Vec::new(), last: None, run: 0, room, pace }))
    }

    /// Gives the address of the key that `recover` would.
    pub(super) fn signer(
        &self,
        (message, signature, nonce): (&Message, &Signature, u64),
        recover: impl FnOnce() -> Option<PublicKey>,
    ) -> Option<Hex<20>> {
        let guess = self.0.lock().guess(nonce);
        let (address, key) = match guess.filter(|it| it.1.has_signed(message, signature)) {
            Some((address, _)) => (address, None),
            None => recover().map(|key| (address_of(&key), Some(key)))?,
        };
        self.0.lock().note(address, key, nonce);
        Some(address)
    }
}

impl Seen {
    fn foreseen(&self, nonce: u64) -> Option<usize> {
        let (last, last_nonce) = self.last?;
        self.wallets[last].next[usize::from(nonce == last_nonce)]
    }

    fn guess(&self, nonce: u64) -> Option<(Hex<20>, Arc<Multiples>)> {
        let wallet = &self.wallets[self.foreseen(nonce).filter(|_| self.run >= RUN_FOR_GUESS)?];
        Some((wallet.address, wallet.table.clone()?))
    }

    /// It has the `key` if that was recovered.
    fn note(&mut self, address: Hex<20>, key: Option<PublicKey>, nonce: u64) {
        let at = self.place_of(address);
        self.run = if self.foreseen(nonce) == Some(at) { self.run.saturating_add(1) } else { 0 };
        if let Some((last, last_nonce)) = self.last.replace((at, nonce)) {
            self.wallets[last].next[usize::from(nonce == last_nonce)] = Some(at);
        }
        let Some(key) = key.filter(|_| self.run >= RUN_FOR_GUESS) else { return };
        let tables = self.wallets.iter().filter(|it| it.table.is_some()).count();
        let wallet = &mut self.wallets[at];
        wallet.count = wallet.count.saturating_add(1);
        if wallet.count >= COUNT_FOR_TABLE
            && wallet.table.is_none()
            && self.room.grow_to(tables + 1).is_ok()
            && self.pace.allows_another()
        {
            wallet.table = Some(Arc::new(Multiples::of(&key)));
        }
    }

    /// With too many it begins anew.
    fn place_of(&mut self, address: Hex<20>) -> usize {
        self.wallets.iter().position(|it| it.address == address).unwrap_or_else(|| {
            if self.wallets.len() == WALLETS_MAX {
                (self.wallets, self.last) = (Vec::new(), None);
            }
            self.wallets.push(Known { address, count: 0, next: [None; 2], table: None });
            self.wallets.len() - 1
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Wallet;
    use kestrel_gateway::{Party, Shares};

    /// The first two show no pattern, and the table comes with the last of them.
    const RUN_FOR_TABLE: u32 = 1 + RUN_FOR_GUESS + COUNT_FOR_TABLE;

    fn sockets<const N: usize>(tables: usize) -> [Regular; N] {
        let (room, pace) = (Shares::new(tables), Pace::default());
        [(); N].map(|()| Regular::new(room.nothing(Party::VENUE), pace.clone()))
    }

    /// How many of a hundred actions are recovered, if these wallets sign them in turn.
    fn recoveries(socket: &Regular, wallets: &[&Wallet]) -> u32 {
        recoveries_of(socket, wallets.iter().copied().cycle().zip(0..100))
    }

    fn recoveries_of<'a>(
        socket: &Regular,
        actions: impl Iterator<Item = (&'a Wallet, u64)>,
    ) -> u32 {
        let mut count = 0;
        for (wallet, nonce) in actions {
            let message = Message::from_digest([nonce as u8; 32]);
            let signature = wallet.sign_message(message);
            let recover = || signature.recover(&message).inspect(|_| count += 1);
            let signer = socket.signer((&message, &signature, nonce), recover);
            assert_eq!(signer, Some(wallet.address()));
        }
        count
    }

    #[tokio::test(start_paused = true)]
    async fn a_sockets_usual_wallet_is_soon_recovered_no_more_and_no_other_passes_for_it() {
        let ([socket], [old, new]) = (sockets(2), [(); 2].map(|()| Wallet::generate()));
        assert_eq!([(); 2].map(|()| recoveries(&socket, &[&old])), [RUN_FOR_TABLE, 0]);
        tokio::time::advance(TABLE_GAP).await;
        assert_eq!(recoveries(&socket, &[&new]), RUN_FOR_TABLE);
        assert_eq!(recoveries(&socket, &[&old, &old, &new]), 100, "no guess is worth trying");
    }

    #[tokio::test(start_paused = true)]
    async fn wallets_that_take_turns_or_share_milliseconds_are_foreseen_too() {
        let wallets = [(); 3].map(|()| Wallet::generate());
        let in_turn = Vec::from_iter((0..90).map(|at| (at % 3, at as u64)));
        let bursts = (0..45).flat_map(|ms| (0..1 + ms * ms % 7 % 3).map(move |at| (at, ms as u64)));
        for actions in [in_turn, bursts.collect()] {
            let ([socket], mut counts) = (sockets(3), Vec::new());
            for _ in 0..6 {
                tokio::time::advance(TABLE_GAP).await;
                counts
                    .push(recoveries_of(&socket, actions.iter().map(|it| (&wallets[it.0], it.1))));
            }
            assert_eq!(counts.last(), Some(&0), "{counts:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn tables_are_made_one_at_a_time_and_only_while_there_is_room() {
        let (sockets, wallet) = (sockets::<3>(2), Wallet::generate());
        for expected in [[RUN_FOR_TABLE, 100, 100], [0, 1, 100], [0, 0, 100]] {
            assert_eq!(sockets.each_ref().map(|it| recoveries(it, &[&wallet])), expected);
            tokio::time::advance(TABLE_GAP).await;
        }
    }
}
