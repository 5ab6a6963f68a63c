//! The machine's state as records: listing them, and loading them.
//!
//! The machine's own tables sort first, then the exchange's, then the slow lane's.

use crate::customers::CustomerEdits;
use crate::leases::LeaseRow;
use crate::names::{NameBook, NameEdits};
use crate::operators::{OPERATOR_TABLES, OperatorEdits};
use crate::order_times::{OrderEdits, OrderTimeRow};
use crate::permissions::PermissionsRow;
use crate::restore::amends::Known;
use crate::restore::forks::{CutoffRow, ForkEdits, ForkRow, SpanRow};
use crate::restore::rights::ChangeRow;
use crate::restore::withdrawals::{WithdrawalEdits, WithdrawalsRow};
use crate::{
    Machine,
    digest::RunningDigest,
    keeper::Tally,
    keys::KeyRow,
    movements::MovementRow,
    sessions::{BandRow, SessionEdits, SessionRow},
    streams::StreamRow,
};
use kestrel_exchange::ShardId;
use kestrel_types::{
    record::*,
    table::{Edits, Row},
    *,
};
use serde::{Deserialize, Serialize};

/// A record that this version cannot load.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRecord {
    /// The state is under rules that this build lacks.
    #[error(transparent)]
    Unsupported(#[from] Unsupported),
    /// It passed its checksum, but means nothing to this build.
    #[error("bad state record: {0}")]
    Malformed(String),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ClockRow {
    /// Also the version of every record. No key sorts before this one, so a load knows it first.
    rules: Rules,
    head: BlockHead,
    digest: RunningDigest,
}

impl Row for ClockRow {
    const TABLE: u8 = 0x00;
    type Key = ();
}

/// Changes to the rows of some accounts.
struct ShardChanges {
    streams: Edits<StreamRow>,
    sessions: SessionEdits,
    leases: Edits<LeaseRow>,
    names: NameEdits,
}

/// Changes to the machine's own tables.
#[derive(Default)]
pub(crate) struct OwnChanges {
    clock: Edits<ClockRow>,
    shards: Vec<ShardChanges>,
    forks: ForkEdits,
    movements: Edits<MovementRow>,
    operators: OperatorEdits,
    customers: CustomerEdits,
    order_times: OrderEdits,
    permissions: Edits<PermissionsRow>,
    withdrawals: WithdrawalEdits,
}

impl OwnChanges {
    /// Each shard's changes, and then those of no shard.
    pub fn split(mut self) -> impl Iterator<Item = (Option<ShardId>, Self)> {
        let shards = ShardId::all().zip(std::mem::take(&mut self.shards));
        let alone = |(id, shard)| (Some(id), Self { shards: vec![shard], ..Self::default() });
        shards.map(alone).chain([(None, self)])
    }

    pub fn net(mut self, sink: &mut dyn ChangeSink) {
        fn joined<R: Row>(
            shards: &mut [ShardChanges],
            table: fn(&mut ShardChanges) -> &mut Edits<R>,
        ) -> Edits<R> {
            shards.iter_mut().map(table).map(std::mem::take).collect()
        }
        self.clock.net(sink);
        joined(&mut self.shards, |it| &mut it.streams).net(sink);
        joined(&mut self.shards, |it| &mut it.sessions.keys).net(sink);
        joined(&mut self.shards, |it| &mut it.sessions.sessions).net(sink);
        self.movements.net(sink);
        self.order_times.net(sink);
        joined(&mut self.shards, |it| &mut it.leases).net(sink);
        self.withdrawals.net(sink);
        NameEdits::net(self.shards.iter_mut().map(|it| std::mem::take(&mut it.names)), sink);
        self.customers.net(sink);
        self.operators.net(sink);
        joined(&mut self.shards, |it| &mut it.sessions.bands).net(sink);
        self.permissions.net(sink);
        self.forks.net(sink);
    }
}

impl Machine {
    fn clock(&self) -> ClockRow {
        ClockRow { rules: self.rules(), head: self.head, digest: self.outbox.digest.clone() }
    }

    pub(crate) fn take_own_changes(&mut self) -> OwnChanges {
        let (now, mut clock) = (self.clock(), Edits::default());
        clock.note((), self.clock_at_boundary.replace(now.clone()), Some(now));
        let workers = self
            .workers
            .for_operations(self.keys.sessions.iter().map(|it| it.touched()).sum::<usize>() / 8);
        let shards = self.keys.sessions.iter_mut().zip(&mut *self.streams).zip(&mut *self.leases);
        let shards = shards.zip(&mut *self.names);
        let shards = workers.map(shards, |(((sessions, streams), leases), names)| ShardChanges {
            streams: streams.take_edits(),
            sessions: sessions.take_edits(),
            leases: leases.take_edits(),
            names: names.take_edits(),
        });
        OwnChanges {
            clock,
            shards,
            forks: self.forks.take_edits(),
            movements: self.movements.take_edits(),
            operators: self.operators.take_edits(),
            customers: self.customers.take_edits(),
            order_times: self.order_times.take_edits(),
            withdrawals: self.withdrawals.take_edits(),
            permissions: self.keys.permissions.take_edits(),
        }
    }

    fn tally_all(&self) -> Tally<'static> {
        let mut tally = Tally::default();
        let all_of = |shard| {
            let own = self.exchange.account_ids().iter().filter(|id| ShardId::of(*id) == shard);
            ShardChanges {
                streams: own.filter_map(|id| Some((id, self.streams[id].row(id)?))).collect(),
                sessions: self.keys.sessions[shard].all(),
                leases: self.leases[shard].all(),
                names: self.names[shard].all(),
            }
        };
        let own = OwnChanges {
            clock: [((), self.clock())].into_iter().collect(),
            shards: ShardId::all().map(all_of).collect(),
            forks: self.forks.all(),
            movements: self.movements.all(),
            operators: self.operators.all(),
            customers: self.customers.all(),
            order_times: self.order_times.all(),
            withdrawals: self.withdrawals.all(),
            permissions: self.keys.permissions.all(),
        };
        own.net(&mut tally);
        self.exchange.dump(&mut |key, value| tally.change(key, None, Some(value)));
        self.slow.all().net(&mut tally);
        tally
    }

    /// Every record. Takes time in proportion to the state; for tests and offline checks.
    pub fn all_records(&self) -> Records {
        self.tally_all().into_changes()
    }

    /// The hash of [`Machine::all_records`].
    pub fn hash_from_scratch(&self) -> StateHash {
        StateHash(self.tally_all().hash)
    }

    /// Applies a page of a checkpoint to an empty machine, or of the next boundary's changes to
    /// one that stands at a seal. Pages come in key order. After an error, discard the machine.
    pub fn apply_records(&mut self, page: &Records) -> Result<(), BadRecord> {
        // The block that would have told it is being skipped.
        self.lineup = None;
        // Later rules may change the rest of this record too, so its first field is read alone.
        if let Some(([ClockRow::TABLE], Some(clock))) = page.iter().next()
            && let Ok((rules, _)) = codec::decode_prefix::<Rules>(clock)
        {
            self.exchange.set_rules(rules.check()?);
        }
        let table = |key: &[u8]| key.first().copied().unwrap_or_default();
        let mut others = Vec::new();
        let mut fast_lane = (page.iter())
            .filter(|record| {
                let is_fast = kestrel_exchange::TABLES.contains(&table(record.0));
                others.extend((!is_fast).then_some(*record));
                is_fast
            })
            .peekable();
        if fast_lane.peek().is_some() {
            let loaded = if self.started {
                self.exchange.apply_records(fast_lane)
            } else {
                self.exchange.load_records(fast_lane)
            };
            loaded.map_err(|error| BadRecord::Malformed(error.to_string()))?;
        }
        for (key, value) in others {
            let loaded = match kestrel_slow_lane::TABLES.contains(&table(key)) {
                true => self.slow.load(key, value),
                false => self.load_own(key, value),
            };
            loaded.ok_or_else(|| {
                BadRecord::Malformed(format!("key {key:02x?} is malformed or of another version"))
            })?;
        }
        Ok(())
    }

    fn load_own(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        match *key.first()? {
            ClockRow::TABLE => {
                let row = ClockRow::decode(key, value)?.1?;
                (self.head, self.outbox.digest) = (row.head, row.digest.clone());
                self.clock_at_boundary = Some(row);
            }
            CutoffRow::TABLE | ForkRow::TABLE | SpanRow::TABLE => {
                self.forks.load(key, value)?;
                self.take_floors();
            }
            Known::TABLE | ChangeRow::TABLE => self.forks.rights.load(key, value)?,
            WithdrawalsRow::TABLE if let Some(account) = NameBook::owner_of(key) => {
                self.names[account].load(key, value)?
            }
            WithdrawalsRow::TABLE => {
                self.customers.load(key, value).or_else(|| self.withdrawals.load(key, value))?
            }
            StreamRow::TABLE => {
                let (account, row) = StreamRow::decode(key, value)?;
                self.streams[account].load(account, row?);
            }
            MovementRow::TABLE => {
                let (name, row) = MovementRow::decode(key, value)?;
                self.movements.load(name, row?)?;
            }
            OPERATOR_TABLES => self.operators.load(key, value)?,
            OrderTimeRow::TABLE => self.order_times.load(key, value)?,
            LeaseRow::TABLE => {
                let (session, row) = LeaseRow::decode(key, value)?;
                self.leases[session.0.0].load(session, row);
            }
            BandRow::TABLE => {
                let (name, row) = BandRow::decode(key, value)?;
                self.keys.sessions[name.0.0].load_band(name, row)?;
            }
            PermissionsRow::TABLE => {
                let (account, row) = PermissionsRow::decode(key, value)?;
                self.keys.permissions.load(account, row);
            }
            KeyRow::TABLE => {
                let (key, row) = KeyRow::decode(key, value)?;
                self.keys.load(key, row?);
            }
            _ => {
                let (name, row) = SessionRow::decode(key, value)?;
                self.keys.sessions[name.0.0].load(name, row)?;
            }
        }
        Some(())
    }

    /// Ends a load. The caller vouches that `hash` is that of the state now.
    pub fn finish_records(&mut self, hash: StateHash) {
        let boundary = self.head.id.number.boundary().expect("records are those of a boundary");
        let changes = self.exchange.take_changes();
        if std::mem::replace(&mut self.started, true) {
            self.keeper.advanced(boundary, changes, hash);
        } else {
            self.keeper.restored(boundary, self.exchange.view(), hash);
        }
        self.slow.finish_load(boundary, &self.exchange);
        self.exchange.note_deployers(|first| self.slow.deployers_from(first));
    }

    /// How many modules a call would have to compile under these rules. For tests.
    pub fn uncompiled_modules(&self, rules: Rules) -> usize {
        self.slow.uncompiled(rules)
    }
}
