//! Takes over a venue that ran under earlier rules, from the records of its last boundary.
//!
//! Their format is that of released builds, so it never changes. It is read here with none of the
//! engine's code, and a record that is not understood is a failure.

use crate::{Model, owners::Title, slow_lane::Program};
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
        let (mut rules, mut code) = (Rules::FIRST, BTreeMap::new());
        for (whole_key, value) in records.iter() {
            let (mut key, mut value) = (Reader(whole_key), Reader(value.expect("it exists")));
            match key.next::<u8>() {
                0x00 => (rules, model.last, _) = value.next::<(_, _, u128)>(),
                table @ 0x01..=0x0f => model.inherit_own(table, &mut key, &mut value),
                table @ 0x10..=0x7f => model.now.exchange.inherit(table, &mut key, &mut value),
                0x81 => _ = code.insert(key.key(), value.next()),
                table => model.inherit_slow(table, &mut key, &mut value, &code),
            }
            assert!(key.0.is_empty() && value.0.is_empty(), "{whole_key:02x?} has more to it");
        }
        model.number_first_updates(records);
        model.now.exchange.activate(rules);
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
            0x06 => self.now.exchange.inherit_lease(key.key(), value.next(), &self.keys),
            0x09 => self.keys.inherit_band(key.key(), value.next()),
            0x0b => _ = self.restores.insert(key.key(), Some(value.next())),
            0x0c => self.counted.push((inherit_right(key), value.next(), false)),
            0x0d => (self.cutoffs, self.amended) = (Some(value.next()), value.next()),
            0x0e => {
                (self.now.exchange.history, _) = (key.key(), value.next::<BlockId>());
                self.restores.entry(self.now.exchange.history).or_default();
            }
            // The dates of order ids, and where each stream stood at each restore.
            0x05 | 0x0f => _ = (key.rest(), value.rest()),
            _ => panic!("no release had table {table:#x}"),
        }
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
                let code = Code::compile(wasm.clone(), Rules::NEWEST).expect("it was deployed");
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
                let call: CallId = key.key();
                let queued = slow.queue.iter_mut().find(|it| it.id == call);
                queued.expect("its record came first").is_traders = value.next();
            }
            _ => panic!("no release had table {table:#x}"),
        }
    }
}

fn inherit_right(key: &mut Reader) -> Right {
    let (kind, account, viewer): (u8, AccountId, AccountId) = (key.next(), key.key(), key.key());
    match kind {
        0 => Right::View { account, viewer },
        1 => Right::Open(MarketId(account.0 as u16)),
        2 => Right::Unhalted(MarketId(account.0 as u16)),
        3 => Right::Run(account),
        4 => Right::OwnLimits(account),
        _ => panic!("no release had rights of kind {kind}"),
    }
}
