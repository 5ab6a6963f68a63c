//! Who owns each program, and the upgrades that are under way. See `docs/programs/reference.md`.
//!
//! Fast blocks change these rows, and programs read them as of the boundary. So no owner can spoil a plan.

use crate::{queue::Queued, snapshot::Snapshot, tracked::Tracked};
use kestrel_types::{
    record::ChangeSink,
    table::{Edits, Row},
    *,
};
use kestrel_vm::Code;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A program from before rules 5 has none.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct OwnerRow {
    pub owner: Option<AccountId>,
    pub is_paused: bool,
    pub delay: Millis,
    pub upgrades: u32,
}

impl Row for OwnerRow {
    const TABLE: u8 = 0x90;
    type Key = AccountId;
}

impl OwnerRow {
    pub fn describe(self, code: &Code, upgrade: Option<PendingUpgrade>) -> Ownership {
        let Self { owner, is_paused, delay, upgrades } = self;
        let upgrade_delay = (owner.is_some() && code.migrates()).then_some(delay);
        Ownership {
            owner,
            reader: owner,
            is_paused,
            code_hash: code.hash(),
            upgrades,
            upgrade_delay,
            upgrade,
        }
    }
}

/// An upgrade, from its announcement until it has settled.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct UpgradeRow {
    pub code_hash: CodeHash,
    /// Without its number.
    pub call: Arc<Queued>,
}

impl Row for UpgradeRow {
    const TABLE: u8 = 0x91;
    type Key = AccountId;
}

/// How far it has come. This changes every second, so it is apart from the code.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// So much of the delay was left at this time on the programs' clock.
    Waiting {
        left: Millis,
        at: Millis,
    },
    Queued(CallId),
}

impl Row for Stage {
    const TABLE: u8 = 0x92;
    type Key = AccountId;
}

/// The venue's least delay, once the operator has set one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct DelayRow(pub Millis);

impl Row for DelayRow {
    const TABLE: u8 = 0x93;
    type Key = ();
}

#[derive(Default)]
pub(crate) struct Owners {
    pub rows: Tracked<OwnerRow>,
    pub upgrades: Tracked<UpgradeRow>,
    pub stages: Tracked<Stage>,
    pub delay: Tracked<DelayRow>,
}

pub(crate) struct OwnerEdits(Edits<OwnerRow>, Edits<UpgradeRow>, Edits<Stage>, Edits<DelayRow>);

impl OwnerEdits {
    pub fn net(self, sink: &mut dyn ChangeSink) {
        self.0.net(sink);
        self.1.net(sink);
        self.2.net(sink);
        self.3.net(sink);
    }
}

impl Owners {
    pub fn delay_min(&self) -> Millis {
        self.delay.get(&()).map_or(UPGRADE_DELAY, |row| row.0)
    }

    /// The row of the program that a call deploys.
    pub fn first_row(&self, queued: &Queued) -> OwnerRow {
        let delay =
            queued.call.target.upgrade_delay().unwrap_or(UPGRADE_DELAY).max(self.delay_min());
        OwnerRow { owner: Some(queued.sender), is_paused: false, delay, upgrades: 0 }
    }

    pub fn upgrades_of(&self, program: AccountId) -> u32 {
        self.rows.get(&program).map_or(0, |row| row.upgrades)
    }

    /// The upgrades whose calls are in the queue.
    pub fn queued(&self) -> impl Iterator<Item = (AccountId, CallId)> {
        self.stages.iter().filter_map(|(program, stage)| match stage {
            Stage::Queued(call) => Some((*program, *call)),
            Stage::Waiting { .. } => None,
        })
    }

    /// That of the upgrades which are not yet in the queue.
    pub fn escrow(&self) -> Atoms {
        let waiting = self.stages.iter().filter(|it| matches!(it.1, Stage::Waiting { .. }));
        waiting.map(|(program, _)| self.upgrades[program].call.escrow()).sum()
    }

    pub fn bytes(&self) -> usize {
        self.rows.bytes() + self.upgrades.values().map(|it| it.call.bytes() as usize).sum::<usize>()
    }

    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        match key[0] {
            OwnerRow::TABLE => self.rows.load(key, value),
            UpgradeRow::TABLE => self.upgrades.load(key, value),
            Stage::TABLE => self.stages.load(key, value),
            _ => self.delay.load(key, value),
        }
    }

    pub fn take_edits(&mut self) -> OwnerEdits {
        let Self { rows, upgrades, stages, delay } = self;
        OwnerEdits(
            rows.take_edits(),
            upgrades.take_edits(),
            stages.take_edits(),
            delay.take_edits(),
        )
    }

    pub fn all(&self) -> OwnerEdits {
        OwnerEdits(self.rows.all(), self.upgrades.all(), self.stages.all(), self.delay.all())
    }
}

type Rows<'a> = (Option<&'a OwnerRow>, Option<(&'a UpgradeRow, &'a Stage)>);

impl Snapshot {
    pub fn ownership_now(&self, id: AccountId) -> Option<Ownership> {
        self.ownership(id, |it| (it.rows.get(&id), it.upgrades.get(&id).zip(it.stages.get(&id))))
    }

    pub fn ownership_at_boundary(&self, id: AccountId) -> Option<Ownership> {
        self.ownership(id, |it| {
            (it.rows.at_boundary(&id), it.upgrades.at_boundary(&id).zip(it.stages.at_boundary(&id)))
        })
    }

    fn ownership(
        &self,
        program: AccountId,
        rows: impl FnOnce(&Owners) -> Rows,
    ) -> Option<Ownership> {
        let code = self.code(program)?;
        let reader = self.programs.read().deployer(program);
        let owners = self.owners.read();
        let (Some(row), upgrade) = rows(&owners) else {
            return Some(Ownership { reader, code_hash: code.hash(), ..Ownership::default() });
        };
        let upgrade = upgrade.map(|(upgrade, stage)| PendingUpgrade {
            code_hash: upgrade.code_hash,
            input: upgrade.call.call.input.clone(),
            left: if let Stage::Waiting { left, .. } = *stage { left } else { Millis::ZERO },
        });
        Some(row.describe(&code, upgrade))
    }
}
