//! The slow lane's state as records: listing them, and loading them.

use super::{SlowLane, holdings::CalledRow, overrun::OverrunRow, stays::*, traders::TraderRow};
use super::{
    credit::*,
    exits::WaiverRow,
    signers::*,
    waking::{LeadRow, PutOffRow},
};
use crate::{
    Plan, block::Block, grants::GrantRow, memory::MemoryRow, owners::*, programs::*, queue::*,
    storage::StorageRow, viewers::ViewersRow, wake_ups::WakeRow,
};
use kestrel_exchange::Exchange;
use kestrel_types::{
    record::ChangeSink,
    table::{Edits, Row},
    *,
};
use serde::{Deserialize, Serialize};
use std::ops::RangeFrom;

/// The first bytes of the slow lane's record keys.
pub const TABLES: RangeFrom<u8> = 0x80..;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct LaneRow {
    /// Names the prices of gas.
    pub rules: Rules,
    pub last_call: CallId,
    pub fees: Atoms,
}

impl Row for LaneRow {
    const TABLE: u8 = 0x80;
    type Key = ();
}

/// What changed in the slow lane between two boundaries.
pub struct Changes {
    lane: Edits<LaneRow>,
    programs: ProgramEdits,
    /// Listing storage's changes applies them, so it is left to the thread that hashes.
    storage: Box<dyn FnOnce() -> Edits<StorageRow> + Send>,
    queue: QueueEdits,
    viewers: Edits<ViewersRow>,
    overrun: Edits<OverrunRow>,
    stays: StayEdits,
    memory: Edits<MemoryRow>,
    traders: Edits<TraderRow>,
    new_code: Edits<NewCodeRow>,
    upgraded: Edits<UpgradedRow>,
    owners: OwnerEdits,
    wake_ups: Edits<WakeRow>,
    grants: Edits<GrantRow>,
    called: Edits<CalledRow>,
    givers: Edits<GiverRow>,
    announcers: Edits<AnnouncerRow>,
    waivers: Edits<WaiverRow>,
    credits: Edits<CreditRow>,
    unpaid: Edits<UnpaidRow>,
    put_off: Edits<PutOffRow>,
    leads: Edits<LeadRow>,
    callers: Edits<CallerRow>,
    /// These take milliseconds to free.
    _spent: Option<(Plan, Block)>,
}

impl Changes {
    /// Reports each record's net change, in key order.
    pub fn net(self, sink: &mut dyn ChangeSink) {
        self.lane.net(sink);
        self.programs.net(sink);
        (self.storage)().net(sink);
        self.queue.net(sink);
        self.viewers.net(sink);
        self.overrun.net(sink);
        self.stays.net(sink);
        self.memory.net(sink);
        self.traders.net(sink);
        self.new_code.net(sink);
        self.upgraded.net(sink);
        self.owners.net(sink);
        self.wake_ups.net(sink);
        self.grants.net(sink);
        self.called.net(sink);
        self.givers.net(sink);
        self.announcers.net(sink);
        self.credits.net(sink);
        self.unpaid.net(sink);
        self.put_off.net(sink);
        self.leads.net(sink);
        self.callers.net(sink);
        self.waivers.net(sink);
    }
}

impl SlowLane {
    /// What has changed since the last boundary, now that `block` is sealed.
    pub(super) fn take_changes(&mut self, block: Block) -> Changes {
        let (storage, mut lane) = (self.snapshot.storage.clone(), Edits::default());
        lane.note((), self.row_at_boundary.replace(self.row), Some(self.row));
        let (head, mut overrun) = (self.take_head_overrun(), Edits::default());
        overrun.note((), std::mem::replace(&mut self.overrun, head), head);
        let mut programs = self.snapshot.programs.write();
        Changes {
            lane,
            programs: programs.take_edits(),
            new_code: programs.new_code.take_edits(),
            upgraded: programs.upgraded.take_edits(),
            owners: self.snapshot.owners.write().take_edits(),
            wake_ups: self.snapshot.wake_ups.write().rows.take_edits(),
            grants: self.snapshot.grants.write().take_edits(),
            called: self.called.take_edits(),
            givers: self.givers.take_edits(),
            announcers: self.announcers.take_edits(),
            waivers: self.waivers.take_edits(),
            credits: self.credits.take_edits(),
            unpaid: self.unpaid.take_edits(),
            put_off: self.put_off.take_edits(),
            leads: self.leads.take_edits(),
            callers: std::mem::take(&mut self.callers.edits),
            storage: Box::new(move || storage.take_edits()),
            queue: self.queue.take_edits(),
            viewers: self.snapshot.viewers.write().take_edits(),
            overrun,
            stays: std::mem::take(&mut self.stays.edits),
            memory: self.snapshot.memory.write().take_edits(),
            traders: std::mem::take(&mut self.traders.edits),
            _spent: Some((self.plan.clone(), block)),
        }
    }

    /// The changes that would create its state from nothing.
    pub fn all(&self) -> Changes {
        let (storage, programs) = (self.snapshot.storage.all(), self.snapshot.programs.read());
        Changes {
            lane: [((), self.row)].into_iter().collect(),
            programs: programs.all(),
            new_code: programs.new_code.all(),
            upgraded: programs.upgraded.all(),
            owners: self.snapshot.owners.read().all(),
            wake_ups: self.snapshot.wake_ups.read().rows.all(),
            grants: self.snapshot.grants.read().all(),
            called: self.called.all(),
            givers: self.givers.all(),
            announcers: self.announcers.all(),
            waivers: self.waivers.all(),
            credits: self.credits.all(),
            unpaid: self.unpaid.all(),
            put_off: self.put_off.all(),
            leads: self.leads.all(),
            callers: self.callers.all(),
            storage: Box::new(|| storage),
            queue: self.queue.all(),
            viewers: self.snapshot.viewers.read().all(),
            overrun: self.overrun.map(|row| ((), row)).into_iter().collect(),
            stays: self.stays.all(),
            memory: self.snapshot.memory.read().all(),
            traders: self.traders.all(),
            _spent: None,
        }
    }

    /// Applies one record of its [`TABLES`], or gives `None` if that is malformed.
    /// [`SlowLane::finish_load`] follows the last.
    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        match *key.first()? {
            LaneRow::TABLE => {
                self.row =
                    LaneRow::decode(key, value)?.1.filter(|row| row.rules.check().is_ok())?;
                self.row_at_boundary = Some(self.row);
            }
            // In key order, the calls that settled come before those that were queued.
            QueueRow::TABLE => match QueueRow::decode(key, value)? {
                (_, Some(row)) => {
                    self.woken.note(&row.0);
                    self.queue.load(row.0)
                }
                (id, None) => drop(self.queue.unload().filter(|call| call.id == id)?),
            },
            ViewersRow::TABLE => {
                let (account, row) = ViewersRow::decode(key, value)?;
                self.snapshot.viewers.write().load(account, row.unwrap_or_default());
            }
            OverrunRow::TABLE => self.overrun = OverrunRow::decode(key, value)?.1,
            ExpiryRow::TABLE | PauseRow::TABLE => self.stays.load(key, value)?,
            TraderRow::TABLE => self.traders.load(key, value)?,
            NewCodeRow::TABLE => self.snapshot.programs.write().new_code.load(key, value)?,
            UpgradedRow::TABLE => self.snapshot.programs.write().upgraded.load(key, value)?,
            OwnerRow::TABLE..=DelayRow::TABLE => {
                self.snapshot.owners.write().load(key, value)?;
                if let Some((program, Some(row))) = OwnerRow::decode(key, value) {
                    self.note_pause(program, row.is_paused);
                }
            }
            WakeRow::TABLE => self.snapshot.wake_ups.write().load(key, value)?,
            GrantRow::TABLE => self.snapshot.grants.write().load(key, value)?,
            GiverRow::TABLE => self.givers.load(key, value)?,
            AnnouncerRow::TABLE => self.announcers.load(key, value)?,
            WaiverRow::TABLE => self.waivers.load(key, value)?,
            CreditRow::TABLE => self.credits.load(key, value)?,
            UnpaidRow::TABLE => self.unpaid.load(key, value)?,
            PutOffRow::TABLE => self.put_off.load(key, value)?,
            LeadRow::TABLE => self.leads.load(key, value)?,
            CallerRow::TABLE => self.callers.load(key, value)?,
            CalledRow::TABLE => {
                let (account, row) = CalledRow::decode(key, value)?;
                self.called.load(account, row?);
            }
            MemoryRow::TABLE => {
                let (deployer, row) = MemoryRow::decode(key, value)?;
                self.snapshot.memory.write().load(deployer, row);
            }
            CodeRow::TABLE => {
                let (id, row) = CodeRow::decode(key, value)?;
                self.snapshot.programs.write().put_code(id, row?);
            }
            ProgramRow::TABLE => {
                let (id, row) = ProgramRow::decode(key, value)?;
                self.snapshot.programs.write().put_program(id, row?);
            }
            _ => {
                let (key, row) = StorageRow::decode(key, value)?;
                self.snapshot.storage.load(&key, row.map(|row| row.0));
            }
        }
        Some(())
    }

    /// Compiles what was loaded, and starts the slow block that reads `boundary`.
    pub fn finish_load(&mut self, boundary: Boundary, exchange: &Exchange) {
        // The newest too, since an activation holds up every replica at once.
        for rules in [self.row.rules, Rules::NEWEST] {
            self.snapshot.programs.read().compile(rules);
        }
        self.woken.forget_settled(self.queue_ends().map(|(head, _)| head));
        self.count_quotas(exchange);
        self.open(boundary, exchange);
    }

    /// How many modules a call would have to compile under these rules.
    pub fn uncompiled(&self, rules: Rules) -> usize {
        self.snapshot.programs.read().uncompiled(rules).len()
    }
}
