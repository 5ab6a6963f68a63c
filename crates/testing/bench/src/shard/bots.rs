//! A load thread's bots, before and after the timed run.
//!
//! Each bot's account also has a native client, its *auditor*. That sets the account up, and reads
//! the stream by which the checker judges all that the socket has told.

use super::{IDLE_WAIT, Shard};
use crate::bot::{BotSession, Signer, tagged};
use crate::workload::{Maker, Ops};
use anyhow::Result;
use kestrel_check::{OnSocket, Record, Wallets};
use kestrel_http::{Token, TokenKind, Wallet};
use kestrel_types::*;
use std::num::NonZeroU8;
use std::time::{Duration, Instant};

/// An account's keys are numbered in order of adding, and it is opened with one.
const FIRST_WALLET: KeyId = KeyId(1);
/// A block's rows can take several messages, so sockets are read until none has had a row for this long.
const QUIET: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct Bot {
    pub rank: u32,
    account: AccountId,
    auditor: usize,
    pub socket: usize,
}

impl Shard<'_> {
    /// Gives each bot its keys and its resting orders, and opens its socket.
    pub(super) fn set_up_bots(&mut self) -> Result<(Vec<Maker>, Vec<Signer>)> {
        let workload = self.workload;
        let (mut makers, mut signers, mut sessions) = (Vec::new(), Vec::new(), Vec::new());
        for (auditor, sender) in self.senders.iter().copied().enumerate() {
            let Some(rank) = workload.rank_if_bot(sender) else { continue };
            let account = self.roster.sender(sender);
            let (logs_on, needed) = (workload.scenario.web_logon, workload.wallets_of(rank));
            let (count, kind) = match logs_on {
                true => (NonZeroU8::MIN, TokenKind::Logon),
                false => (needed, TokenKind::Trade),
            };
            let token = Token { account, secret: rand::random(), kind };
            let wallets = Vec::from_iter((0..count.get()).map(|_| Wallet::generate()));
            let keys = wallets.iter().map(|wallet| (wallet.address().into(), Role::Trader));
            let keys = keys.chain([(PublicKey::Ed25519(token.public()), Role::Reader)]);
            let grants = keys.map(|(key, role)| Op::AddKey(KeyGrant { key, role }.into()));
            self.desk.books.seats[auditor].audits = true;
            let seen = OnSocket::Wallets(Wallets { first: FIRST_WALLET, count });
            self.desk.books.witness.see(Record::Socket { account, seen });
            self.desk.books.errands.queue.push_back((auditor, grants.collect()));
            sessions.push(BotSession::new(
                token.text(),
                wallets[0].address(),
                workload.books_of(rank),
            ));
            let signer = Signer::new(wallets, Millis::ZERO);
            signers.push(match logs_on {
                true => signer.logging_on(self.roster.address_of(account), needed.get()),
                false => signer,
            });
            makers.push(Maker::new(workload, rank).listing_swept());
            self.bots.push(Bot { rank, account, auditor, socket: 0 });
        }
        let first = self.senders_below(workload.native_senders()).len();
        self.preload(first, &mut makers, |ops| ops.into_iter().map(tagged).collect::<Ops>())?;
        for (bot, session) in self.bots.iter_mut().zip(sessions) {
            self.desk.set_connected(bot.auditor, !workload.scenario.fits_the_archive());
            bot.socket = self.desk.seat_bot(bot.account, session);
        }
        self.wait_until("opening bots' sockets", |shard| shard.desk.is_idle())?;
        Ok((makers, signers))
    }

    /// Lets the auditors read what they have missed.
    pub(super) fn recall_auditors(&mut self) {
        self.bots.iter().for_each(|bot| self.desk.set_connected(bot.auditor, true));
    }

    /// Once the auditors have their whole streams, waits for the sockets to get as far.
    pub(super) fn end_sockets(&mut self) -> Result<()> {
        let (bots, began) = (std::mem::take(&mut self.bots), Instant::now());
        for bot in &bots {
            self.wait_for_stream(began, |desk| desk.is_level(bot.socket, bot.auditor))?;
        }
        while !bots.is_empty() && self.desk.books.progress_at.elapsed() < QUIET {
            self.turn(IDLE_WAIT)?;
        }
        for Bot { account, socket, .. } in bots {
            self.desk.set_connected(socket, false);
            self.desk.books.witness.see(Record::Socket { account, seen: OnSocket::End });
        }
        Ok(())
    }
}
