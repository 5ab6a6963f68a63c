//! Takes over a venue that ran under earlier rules, from the records of its last boundary.
//!
//! Their format is that of released builds, so it never changes. It is read here with none of the
//! engine's code, and a record that is not understood is a failure.

use crate::{
    Model,
    numbering::Numbering,
    owners::Title,
    slow_lane::{Lanes, Program, Queued, SlowLane},
};
use bytes::Bytes;
use kestrel_types::{record::Records, table::Key, *};
use kestrel_vm::Code;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;

/// What is left to read of a key or a value.
pub struct Reader<'a>(pub &'a [u8]);

impl Reader<'_> {
    pub fn next<T: DeserializeOwned>(&mut self) -> T {
        let (value, rest) = codec::decode_prefix(self.0).expect("a released format");
        self.0 = rest;
        value
    }

    /// A part that a later release added, and leaves out while it is the default.
    pub fn next_if_any<T: DeserializeOwned + Default>(&mut self) -> T {
        if self.0.is_empty() { T::default() } else { self.next() }
    }

    pub fn versioned<T: DeserializeOwned>(&mut self) -> T {
        assert_eq!(self.next::<u8>(), 1, "the version");
        self.next()
    }

    pub fn key<K: Key>(&mut self) -> K {
        K::read(&mut self.0).expect("a released format")
    }

    pub fn market(&mut self) -> MarketId {
        MarketId(u16::from_be_bytes(self.next()))
    }

    pub fn rest(&mut self) -> Bytes {
        Bytes::copy_from_slice(std::mem::take(&mut self.0))
    }
}

impl Model {
    /// The venue that these records describe, once it has activated the newest rules.
    pub fn activated(records: &Records) -> Self {
        let mut model = Self::empty();
        let (mut rules, mut generation) = (Rules::FIRST, 0);
        let (mut code, mut new_code) = (BTreeMap::new(), BTreeMap::<CodeHash, Bytes>::new());
        for (whole_key, value) in records.iter() {
            let (mut key, mut value) = (Reader(whole_key), Reader(value.expect("it exists")));
            match key.next::<u8>() {
                0x00 => (rules, model.last, _) = value.next::<(_, _, u128)>(),
                0x0e if key.0.is_empty() => generation = value.next::<u8>().into(),
                table @ 0x01..=0x0f => model.inherit_own(table, &mut key, &mut value),
                table @ 0x10..=0x7f => model.now.exchange.inherit(table, &mut key, &mut value),
                0x81 => _ = code.insert(key.key(), value.next()),
                0x8e => _ = new_code.insert(key.key(), value.next()),
                0x8f => {
                    let (program, wasm) = (model.now.inherited(&mut key), &new_code[&value.next()]);
                    (program.code, program.code_bytes) = (compile(wasm), wasm.len());
                }
                table => model.inherit_slow(table, &mut key, &mut value, &code),
            }
            assert!(key.0.is_empty() && value.0.is_empty(), "{whole_key:02x?} has more to it");
        }
        model.follow_generations(generation);
        if rules < Rules(7) {
            model.numbering = Numbering::after(&Vec::from_iter(model.restores.keys().copied()));
        }
        model.sessions_ahead.count_inherited(model.now.exchange.program_time());
        model.now.exchange.withdrawals.is_repeating =
            model.cutoffs.is_some() && model.restores.values().next_back() == Some(&None);
        model.number_first_updates(records);
        model.now.exchange.activate(rules);
        let deposits = model.moved_by(AccountId::VENUE).filter_map(|it| {
            let (account, amount) = model.unrecovered(&it.movement.reference).ok()?;
            Some(((it.block, it.movement.reference.clone()), (account, amount)))
        });
        let last_first = BTreeMap::from_iter(deposits).into_iter().rev();
        model.now.exchange.inherit_credits(last_first.map(|(key, it)| (key.1, it.0, it.1)));
        model.now.pool_memory();
        model.publish();
        model.slow.open(model.last.id.number.boundary().expect("a seal came last"), &model.now);
        model
    }

    fn inherit_own(&mut self, table: u8, key: &mut Reader, value: &mut Reader) {
        match table {
            0x01 => _ = self.updates.insert(key.key(), (0, value.next())),
            0x02 => self.keys.inherit_key(key.key(), value.next()),
            0x03 => self.keys.inherit_session(key.key(), value.next()),
            0x04 => {
                let ((sender, reference), (funds, account, block)) = (key.key(), value.next());
                let movement = Movement { reference, funds };
                self.moved.push((sender, Moved { movement, account, block, repeat: false }));
            }
            0x06 => self.now.exchange.inherit_lease(key.key(), value.next()),
            0x07 => self.inherit_customers(key, value),
            0x08 if matches!(key.0[0], b't'..=b'w') => {
                self.recoveries.inherit(key, value, self.last.id)
            }
            0x08 if matches!(key.0[0], b'x' | b'y') => {
                key.next::<u8>();
                self.closings.insert(key.key(), value.next());
            }
            0x08 => self.operators.inherit(key, value),
            0x09 => self.keys.inherit_band(key.key(), value.next()),
            0x0a => {
                let (who, Permissions(allowed)) = (key.key(), value.next());
                self.permissions.insert((who, Permission::UnboundActions), false);
                self.permissions.extend(allowed.into_iter().map(|it| ((who, it), true)));
            }
            0x0b => _ = self.restores.insert(key.key(), Some(value.next())),
            // Notes that only decide what a later restore puts into its entries.
            0x0c if matches!(key.0[0], 32 | 33) => _ = (key.rest(), value.rest()),
            0x0c => self.counted.push((self.inherit_right(key), value.next(), false)),
            0x0d => (self.cutoffs, self.amended) = (Some(value.next()), value.next()),
            0x0e => {
                (self.now.exchange.history, _) = (key.key(), value.next::<BlockId>());
                self.restores.entry(self.now.exchange.history).or_default();
            }
            0x05 if key.0.is_empty() => self.numbering = Numbering::inherited(value.next()),
            // The dates of order ids, and where each stream stood at each restore.
            0x05 | 0x0f => _ = (key.rest(), value.rest()),
            _ => panic!("no release had table {table:#x}"),
        }
    }

    fn inherit_customers(&mut self, key: &mut Reader, value: &mut Reader) {
        match key.next_if_any::<u8>() {
            b'k' => {
                let (who, id) = key.key();
                // The other kind of note marks a payee, which only gateways ask for.
                if value.next::<u8>() == 0 {
                    let (name, until) = value.next();
                    let key = self.keys.all_of(who).find(|it| it.0 == id).map(|it| it.1);
                    self.agents.insert((who, id), Agent { name, key, until });
                }
            }
            b'n' => _ = self.names.insert(key.key(), value.next()),
            b'r' => _ = self.recovered.insert(key.key(), value.next()),
            b'u' => {
                let name: (AccountId, Reference) = key.key();
                let (owed, by) = value.next::<(i128, Option<(KeyId, u64)>)>();
                self.operators.reversers.extend(by.map(|it| (name.1.clone(), it)));
                self.now.exchange.withdrawals.rests.insert(name, owed);
            }
            b'x' => {
                let (master, (changes, memos, _)) = (key.key(), value.next::<(_, _, Millis)>());
                self.allowances.inherit(master, changes);
                self.sessions_ahead.inherit(master, memos);
            }
            letter => self.now.exchange.withdrawals.inherit(letter, key, value),
        }
    }

    /// A key tells only as much of a right as makes it count as one with others.
    fn inherit_right(&self, key: &mut Reader) -> Right {
        let (kind, bytes) = (key.next::<u8>(), key.0);
        let (account, other): (AccountId, AccountId) = (key.key(), key.key());
        let public = |who, start: &[u8]| {
            let begins = |key: &PublicKey| match key {
                PublicKey::Ed25519(it) => it.starts_with(start),
                PublicKey::Address(it) => it.starts_with(start),
            };
            let unknown = PublicKey::Ed25519(std::array::from_fn(|at| start[at % start.len()]));
            self.keys.all_of(who).map(|it| it.1).find(begins).unwrap_or(unknown)
        };
        match kind {
            0 => Right::View { account, viewer: other },
            1 => Right::Open(MarketId(account.0 as u16)),
            2 => Right::Unhalted(MarketId(account.0 as u16)),
            3 => Right::Run(account),
            4 => Right::OwnLimits(account),
            5 => Right::Permitted(account, Permission::UnboundActions),
            6 => Right::Permitted(account, Permission::TraderCalls(other)),
            8..16 => Right::Holds(public(AccountId::VENUE, bytes), Reader(&[kind - 8]).next()),
            16 => Right::Unpaused(account),
            17 => Right::Own { program: account, owner: other },
            18 => Right::Unrestricted(account, Reader(&[other.0 as u8]).next()),
            19 => Right::OneStepWithdrawals,
            20 => Right::UpgradeSooner { program: account, delay: Millis(0) },
            21 => Right::Outlast {
                account,
                agent: public(account, &bytes[4..]),
                until: Default::default(),
            },
            _ => panic!("no release had rights of kind {kind}"),
        }
    }

    /// Each restore has noted the next account's number, which begins with the generation before that restore.
    fn follow_generations(&mut self, mut generation: u32) {
        (self.now.exchange.generation, self.keys.generation) = (generation, generation);
        for (history, known) in self.restores.iter_mut().rev() {
            let Some((_, accounts, _)) = known else { continue };
            self.renumbered.extend((generation > 0).then_some(*history));
            (generation, *accounts) = (*accounts as u32 >> 25, *accounts % (1 << 25));
        }
        self.amended.iter_mut().for_each(|known| known.1 %= 1 << 25);
    }

    /// An account's first update is the first of the earliest history in which it had any.
    fn number_first_updates(&mut self, records: &Records) {
        for (account, (first, _)) in &mut self.updates {
            let spans = [&[0x0f, 0][..], &account.0.to_be_bytes()].concat();
            let earliest = records.iter().find_map(|(key, _)| key.strip_prefix(&spans[..]));
            let history = earliest.map_or(self.now.exchange.history, |it| Reader(it).key());
            *first = history.floor() + 1;
        }
    }

    fn inherit_slow(
        &mut self,
        table: u8,
        key: &mut Reader,
        value: &mut Reader,
        code: &BTreeMap<AccountId, Bytes>,
    ) {
        let Self { now, slow, .. } = self;
        match table {
            0x80 => (_, slow.last_call, slow.gas_fees) = value.next::<(Rules, _, _)>(),
            0x82 => {
                let (deployer, first_user, cash) = value.next();
                let (wasm, title) =
                    (&code[&first_user], Title { is_old: true, ..Title::default() });
                let code = compile(wasm);
                let program = Program { cash, ..Program::new(code, wasm.len(), deployer, title) };
                let id = key.key();
                now.programs.insert(id, program);
                now.exchange.deployers.insert(id, deployer);
            }
            0x83 => {
                let program = now.programs.get_mut(&key.key()).expect("its record came first");
                program.storage.insert(key.rest(), value.next());
            }
            0x85 => slow.inherit_call(key.key(), value.next()),
            0x88 => {
                let (account, viewers) = (key.key(), value.next::<Vec<_>>());
                now.viewers.extend(viewers.into_iter().map(|viewer| (account, viewer)));
            }
            0x89 => slow.overran(value.next()),
            0x8a => _ = now.expiries.insert(key.key(), value.next()),
            0x8b => now.paused.extend(value.next::<bool>().then_some(key.key::<AccountId>())),
            0x8c => now.memory.inherit(key.key(), value.next()),
            0x8d => {
                let queued = slow.inherited(key.key());
                (queued.is_traders, queued.is_restricted) = (true, !value.next::<bool>());
            }
            0x90..=0x92 => now.inherited(key).title.inherit(table, value),
            0x93 => now.delay_min = value.next(),
            0x94 => {
                let (_, wake_up) = value.next::<(AccountId, _)>();
                now.inherited(key).wake_ups.insert(key.key(), wake_up);
            }
            0x95 => {
                let (pair, (upgrades, grant)): ((_, AccountId), (u32, _)) =
                    (key.key(), value.next());
                let is_live = now.programs[&pair.1].title.upgrades == upgrades;
                now.grants.extend(is_live.then_some((pair, grant)));
            }
            0x96 => {
                let (account, programs) = (key.key(), value.next::<Vec<_>>());
                slow.called.extend(programs.into_iter().map(|program| (account, program)));
            }
            0x97 => _ = now.givers.insert(key.key(), value.next()),
            0x98 => {
                let (announcer, signer): (AccountId, KeyId) = (key.key(), value.next());
                now.inherited(key).title.inherit_announcer(announcer, signer);
            }
            0x99 => {
                let (_, (call, _)): (AccountId, (_, i128)) = (key.key(), value.next());
                slow.inherited(call).is_on_credit = true;
            }
            0x9a => _ = slow.unpaid.insert(key.key(), value.next()),
            0x9b => {
                let (_, call): (AccountId, CallId) = key.key();
                slow.inherit_call(call, value.next());
                slow.put_off.extend(slow.queue.pop_back());
            }
            0x9c => _ = slow.leads.insert(key.key(), value.next()),
            0x9d => slow.inherited(key.key()).key = Some(value.next()),
            0x9e => {
                let (upgrade, is_waived) = (&mut now.inherited(key).title.upgrade, value.next());
                upgrade.iter_mut().for_each(|it| it.is_waived = is_waived);
            }
            _ => panic!("no release had table {table:#x}"),
        }
    }
}

impl SlowLane {
    fn inherited(&mut self, call: CallId) -> &mut Queued {
        self.queue.iter_mut().find(|it| it.id == call).expect("its record came first")
    }
}

impl Lanes {
    /// The program with which a key goes on.
    fn inherited(&mut self, key: &mut Reader) -> &mut Program {
        self.programs.get_mut(&key.key()).expect("its record came first")
    }
}

fn compile(wasm: &Bytes) -> Code {
    Code::compile(wasm.clone(), Rules::NEWEST).expect("it was deployed")
}
