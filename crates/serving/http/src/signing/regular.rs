//! The wallet that usually signs a socket's actions. Its signatures need no recovery.

use super::{Signature, multiples::Multiples};
use crate::shares::Share;
use parking_lot::Mutex;
use secp256k1::{Message, PublicKey};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// A wallet gets a table after so many actions in a row. By then one would have paid for itself.
const RUN_FOR_TABLE: u32 = 32;
/// It is tried after so many, so that wallets that take turns on a socket seldom pay for a wrong guess.
const RUN_FOR_GUESS: u32 = 4;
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
    /// The last signer, and how many actions it has signed in a row.
    last: Option<PublicKey>,
    run: u32,
    table: Option<Arc<(PublicKey, Multiples)>>,
    room: Share,
    pace: Pace,
}

impl Regular {
    /// A table takes one place of `room`.
    pub fn new(room: Share, pace: Pace) -> Self {
        Self(Mutex::new(Seen { last: None, run: 0, table: None, room, pace }))
    }

    /// Gives what `recover` would.
    pub(super) fn signer(
        &self,
        (message, signature): (&Message, &Signature),
        recover: impl FnOnce() -> Option<PublicKey>,
    ) -> Option<PublicKey> {
        let guess = self.0.lock().guess();
        let shown = guess.filter(|it| it.1.has_signed(message, signature)).map(|it| it.0);
        shown.or_else(recover).inspect(|key| self.0.lock().note(*key))
    }
}

impl Seen {
    fn guess(&self) -> Option<Arc<(PublicKey, Multiples)>> {
        self.table.clone().filter(|it| self.last == Some(it.0) && self.run >= RUN_FOR_GUESS)
    }

    fn note(&mut self, key: PublicKey) {
        self.run = if self.last.replace(key) == Some(key) { self.run.saturating_add(1) } else { 1 };
        if self.run >= RUN_FOR_TABLE
            && self.table.as_ref().is_none_or(|it| it.0 != key)
            && self.room.grow_to(1).is_ok()
            && self.pace.allows_another()
        {
            self.table = Some(Arc::new((key, Multiples::of(&key))));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shares::{Party, Shares};
    use crate::{Wallet, exchange::Scope};

    fn sockets<const N: usize>(tables: usize) -> [Regular; N] {
        let (room, pace) = (Shares::new(tables), Pace::default());
        [(); N].map(|()| Regular::new(room.nothing(Party::Known(Scope::Any)), pace.clone()))
    }

    /// How many of a hundred actions are recovered, if these wallets sign them in turn.
    fn recoveries(socket: &Regular, wallets: &[&Wallet]) -> u32 {
        let mut count = 0;
        for (number, wallet) in (0..100).zip(wallets.iter().cycle()) {
            let message = Message::from_digest([number; 32]);
            let signature = wallet.sign_message(message);
            let recover = || signature.recover(&message).inspect(|_| count += 1);
            let signer = socket.signer((&message, &signature), recover);
            assert_eq!(signer, Some(PublicKey::from_secret_key(&wallet.0)));
        }
        count
    }

    #[tokio::test(start_paused = true)]
    async fn a_sockets_usual_wallet_is_soon_recovered_no_more_and_no_other_passes_for_it() {
        let ([socket], [old, new]) = (sockets(1), [(); 2].map(|()| Wallet::generate()));
        let runs: [&[_]; 4] = [&[&old], &[&old], &[&old, &new], &[&old]];
        assert_eq!(runs.map(|it| recoveries(&socket, it)), [RUN_FOR_TABLE, 0, 99, RUN_FOR_GUESS]);
        tokio::time::advance(TABLE_GAP).await;
        assert_eq!(recoveries(&socket, &[&new]), RUN_FOR_TABLE);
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
