//! Random movements and lost rights through several restores, judged by a custody system that pays from the feed.
//!
//! `RESTORE_SEEDS=10..40` picks other seeds.

use super::money::movement;
use super::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};

/// It only loses rights.
const SUSPECT: AccountId = AccountId(3);

/// What is known outside the venue.
#[derive(Default)]
struct Ledger {
    cursors: BTreeSet<String>,
    /// What each customer should have, beyond its first deposit.
    due: BTreeMap<AccountId, Atoms>,
    /// The wires that have arrived, which the operator sends again after each restore.
    wires: Vec<Op>,
    is_frozen: bool,
    revoked: Vec<KeyFile>,
}

impl Ledger {
    fn add(&mut self, account: AccountId, amount: Atoms) {
        *self.due.entry(account).or_default() += amount;
    }

    /// Pays every line that it has not seen under that cursor.
    async fn pay_from_feed(&mut self, site: &Site) {
        let read = async || site.command("records custody --json").await.ok();
        for line in until("the feed", read).await.lines().filter(|it| it.starts_with('{')) {
            let line: serde_json::Value = serde_json::from_str(line).unwrap();
            match serde_json::from_str(&line["event"].to_string()).unwrap() {
                _ if !self.cursors.insert(line["cursor"].to_string()) => {}
                Event::Custody(it) if it.amount < Atoms::ZERO => self.add(it.account, it.amount),
                Event::CustodyStep(it) if matches!(it.step, CustodyStepKind::Confirmed { .. }) => {
                    self.add(it.account, -it.amount);
                }
                _ => {}
            }
        }
    }
}

struct Run {
    site: Site,
    random: ChaCha8Rng,
    ledger: Ledger,
    backups: Vec<String>,
    /// The old folders that nobody has been given yet.
    mislaid: Vec<PathBuf>,
    /// The first customer's, if the first rules have any.
    sub_account: Option<AccountId>,
    /// The suspect's keys that can still be revoked.
    spare_keys: Vec<KeyFile>,
}

impl Run {
    async fn begin(seed: u64) -> Self {
        let rules = Rules(Rules::NEWEST.0 - (seed % 3) as u32);
        let mut site = Site::under(rules.0).await;
        let mut spare_keys = Vec::from([(); 4].map(|()| KeyFile::generate(SUSPECT)));
        let owners = spare_keys.iter().map(KeyFile::public).collect();
        site.venue.operator.run(vec![admin(Admin::OpenAccount { owners, deposit: RICH })]).await;
        spare_keys.pop();
        let sub_account = rules.has_sub_accounts().then_some(AccountId(4));
        if sub_account.is_some() {
            assert!(site.is_let_in(&site.keys[0], Op::OpenSubAccount("desk".into())).await);
        }
        site.back_up_running(1, "first").await;
        site.upgrade().await;
        let (random, backups) = (ChaCha8Rng::seed_from_u64(seed), vec!["first".into()]);
        Self {
            site,
            random,
            ledger: Ledger::default(),
            backups,
            mislaid: Vec::new(),
            sub_account,
            spare_keys,
        }
    }

    /// Says whether it ran. Few references are in use, so timelines share them, but no two amounts are alike.
    async fn send(&mut self, key: &KeyFile, funds: Funds) -> Option<Reference> {
        let reference = format!("ref-{}", self.random.random_range(0..8));
        let result = self.site.attempt(key, movement(funds, &reference)).await.unwrap();
        (!matches!(result, Event::Rejected { .. })).then(|| reference.parse().unwrap())
    }

    async fn step(&mut self) {
        let (sender, amount) =
            (self.random.random_range(0..2), Atoms(self.random.random_range(1..1 << 32)));
        let (key, to) = (self.site.keys[sender].clone(), self.site.keys[1 - sender].account);
        let (account, operator) = (key.account, self.site.operator());
        match self.random.random_range(0..12) {
            kind @ 0..2 => {
                let reference = format!("wire-{amount}");
                let wire = movement(Funds::Deposit { account, amount }, &reference);
                assert!(self.site.is_let_in(&operator, wire.clone()).await);
                let reversal = Funds::ReverseDeposit(reference.parse().unwrap());
                if kind == 0 || self.send(&operator, reversal).await.is_none() {
                    self.ledger.wires.push(wire);
                    self.ledger.add(account, amount);
                }
            }
            2..4 => _ = self.send(&key, Funds::Withdraw(amount)).await,
            4 => _ = self.site.attempt(&key, Op::Withdraw(amount.into())).await,
            5..7 => {
                if self.send(&key, Funds::Transfer { to, amount }).await.is_some() {
                    self.ledger.add(account, -amount);
                    self.ledger.add(to, amount);
                }
            }
            7 if let Some(sub_account) = self.sub_account => {
                self.send(&key, Funds::SubAccountTransfer { sub_account, amount }).await;
            }
            kind @ 7..10 => {
                self.site.admin(&["withdrawals", "two-step", "on"]).await.unwrap();
                let request =
                    Funds::RequestWithdrawal { amount, destination: "DE02".parse().unwrap() };
                if let Some(reference) = self.send(&key, request).await {
                    let end =
                        if kind == 9 { Funds::VoidWithdrawal } else { Funds::ConfirmWithdrawal };
                    let end = end(RequestedWithdrawal { account, reference, amount });
                    // If its reference is in use, the request stays pending.
                    if self.send(&operator, end).await.is_none() {
                        self.ledger.add(account, -amount);
                    }
                }
            }
            10 if let Some(key) = self.spare_keys.pop() => {
                let id = self.site.user(&key).await.client.key().unwrap().id;
                if self.site.is_let_in(&key, Op::RevokeKey(id)).await {
                    self.ledger.revoked.push(key);
                }
            }
            _ => {
                self.site.admin(&["account", &SUSPECT.to_string(), "frozen"]).await.unwrap();
                self.ledger.is_frozen = true;
            }
        }
    }

    /// Runs a timeline, and abandons it for any backup. Its folders go to all founders, to one, or astray.
    async fn timeline(&mut self, name: &str) {
        for half in 0..2 {
            for _ in 0..6 {
                self.step().await;
            }
            if half == 0 {
                self.site.back_up_running(1, name).await;
                self.backups.push(name.into());
            }
        }
        self.site.next_boundary(1).await;
        self.ledger.pay_from_feed(&self.site).await;
        let (site, backup) = (&mut self.site, self.backups.choose(&mut self.random).unwrap());
        match self.random.random_range(0..3) {
            0 => _ = site.restore_knowing_all(backup, name).await,
            knowing => {
                site.shelve(&ALL, name);
                site.lose_records();
                let old = site.path(&format!("{name}-1"));
                let flags = if knowing == 1 { &["--abandoned", text(&old)][..] } else { &[] };
                site.restore(&[1], backup, flags).await;
                site.restore(&[2, 3, 4, 5], backup, &[]).await;
                site.serving(&ALL).await;
                self.mislaid.push(old);
            }
        }
        for wire in &self.ledger.wires {
            assert!(site.is_let_in(&site.operator(), wire.clone()).await);
        }
    }

    async fn release(&self) {
        self.site.admin(&["withdrawals", "release", "--accept-unknown"]).await.unwrap();
    }

    /// Every folder turns up at last.
    async fn judge(mut self, seed: u64) {
        let flags = Vec::from_iter(self.mislaid.iter().flat_map(|it| ["--abandoned", text(it)]));
        self.site.kill(&[5]);
        self.site.start_with(&[5], &flags);
        self.site.serving(&ALL).await;
        self.release().await;
        self.ledger.pay_from_feed(&self.site).await;
        let operator = self.site.user(&self.site.operator()).await.client;
        for (account, desk) in [(AccountId(1), self.sub_account), (AccountId(2), None)] {
            let mut held = -RICH;
            for member in [account].into_iter().chain(desk) {
                held += operator.account(member).await.unwrap().collateral;
            }
            let due = self.ledger.due.get(&account).copied().unwrap_or_default();
            assert_eq!(held, due, "seed {seed}: the money of account {account}");
        }
        let status = self.site.admin(&["account", &SUSPECT.to_string()]).await.unwrap();
        assert_eq!(status.contains("frozen"), self.ledger.is_frozen, "seed {seed}");
        for key in &self.ledger.revoked {
            let op = Op::CancelAll { market: None };
            assert!(!self.site.is_let_in(key, op).await, "seed {seed}: a revoked key works");
        }
    }
}

async fn run_seed(seed: u64) {
    println!("seed {seed}");
    let mut run = Run::begin(seed).await;
    for name in ["a", "b", "c"] {
        run.release().await;
        run.timeline(name).await;
    }
    run.judge(seed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn through_any_restores_customers_keep_just_what_custody_has_not_paid() {
    let seeds = std::env::var("RESTORE_SEEDS").unwrap_or("0..3".into());
    let (first, end) = seeds.split_once("..").expect("a range, such as 10..40");
    let seeds = Vec::from_iter(first.parse::<u64>().unwrap()..end.parse().unwrap());
    for some in seeds.chunks(3) {
        futures_util::future::join_all(some.iter().map(|it| run_seed(*it))).await;
    }
}
