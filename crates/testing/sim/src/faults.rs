//! The faults, and what each does. Any number of processes may be down or cut off, but what
//! happens to data stays within the [budget](crate::budget).

use crate::{
    budget::{Cost, draw_damage},
    env::{Event, Place, ms},
    gateway::GATEWAYS,
    host::{Death, Harm, Host},
    roster,
    simulation::Simulation,
};
use kestrel_disk::Disk;
use kestrel_replica::Kind;
use kestrel_types::{
    NodeId,
    node_wire::{self, Control},
};
use std::time::Duration;

#[derive(Clone, Debug)]
pub(crate) enum Fault {
    /// Each comes back at a time of its own.
    Kill(Vec<NodeId>, Death),
    Away(NodeId, Death),
    /// Kills after this many more steps of a stage.
    Doom(NodeId, Kind, u32, Death),
    /// Strikes the leader at a point of its next boundary.
    Ambush(crate::boundaries::Ambush),
    /// Fails the disk after this many more changes.
    FailDisk(NodeId, u64),
    /// Fails one sync, after this many more. What it covered still reads back from the cache.
    FailSync(NodeId, u64),
    /// Drops the clean pages from the cache.
    Evict(NodeId),
    /// Leaves it this many bytes.
    FillDisk(NodeId, u64),
    FreeDisk(NodeId),
    /// Copies every disk, for a later rollback.
    Backup,
    Harm(NodeId, Loss, Death),
    FlipBit(NodeId, &'static str),
    /// Flips a bit in the log whatever the budget says, so the run may end waiting for an operator.
    SpoilLog(NodeId),
    /// Flips a bit in the archive.
    Rot(NodeId),
    /// Runs a copy of the folder from another path or machine, and leaves the old one there.
    Move(NodeId, Death),
    /// Empties `/dev/shm` under a running process, as logind does.
    ClearMemory(NodeId),
    Pause(Place, Duration),
    Resume(Place),
    Stall(Vec<NodeId>, Kind, Duration),
    /// Cuts what the first places send to the second, and if set also the reverse.
    Cut(Vec<Place>, Vec<Place>, bool, Duration),
    /// Cuts a site's replicas and gateways off from the others.
    DarkSite(usize, Duration),
    /// Adds the first time to each way of a replica's links, for the second.
    SlowLinks(NodeId, Duration, Duration),
    Slow(crate::slowness::Slowness, Duration),
    /// Prolongs the storm with no new faults, so that the product's patience runs out.
    Lull(Duration),
    JumpClock(NodeId, i64),
    /// The operator steps the venue's time to the clocks', right or wrong.
    SetTime,
    WildClock(NodeId, i64),
    KillGateway(usize, Duration),
    BreakConnection(Place),
    HandOver(Option<NodeId>),
    /// Any change of members, and after a while the next.
    Change,
    Ask(Control),
    /// From now on it is started as it first was, with `--create` and the first cluster file.
    LeaveCreateOn(NodeId),
    /// Any step of an upgrade, and after a while the next.
    Upgrade,
    Err(NodeId, node_wire::Fault),
    /// A gateway gets SIGTERM.
    DrainGateway(usize),
    Restore,
    TrustDisks,
    MendRestore,
    /// Fails the backup's store after this many more changes, or mends it.
    FailBucket(Option<u64>),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Loss {
    Wipe,
    /// Only the data folder, or only the records.
    Data,
    Records,
    Rollback,
    /// Starts on a folder that a move left behind, where it was left. Without one, rolls back.
    OldFolder,
}

impl Fault {
    fn name(&self) -> Option<&'static str> {
        Some(match self {
            Self::Kill(ids, Death { power: true, .. }) if ids.len() >= 5 => "fault: blackout",
            Self::Kill(_, Death { power: true, .. }) => "fault: power loss",
            Self::Kill(..) | Self::Away(..) => "fault: kill",
            Self::Doom(..) => "fault: death at a chosen step",
            Self::FailDisk(..) => "fault: failing disk",
            Self::FailSync(..) => "fault: failed sync",
            Self::Evict(_) => "fault: emptied cache",
            Self::WildClock(..) => "fault: wild clock",
            Self::FillDisk(..) => "fault: full disk",
            Self::Harm(_, Loss::Wipe, _) => "fault: wiped disk",
            Self::Harm(_, Loss::Data, _) => "fault: wiped data folder",
            Self::Harm(_, Loss::Records, _) => "fault: wiped records",
            Self::Harm(_, Loss::Rollback, _) => "fault: rolled-back disk",
            Self::Harm(_, Loss::OldFolder, _) => "fault: old folder brought back",
            Self::FlipBit(..) => "fault: flipped bit",
            Self::SpoilLog(_) => "fault: damaged log beyond the budget",
            Self::Rot(_) => "fault: damaged archive",
            Self::Move(..) => "fault: moved folder",
            Self::ClearMemory(_) => "fault: cleared /dev/shm",
            Self::Pause(..) => "fault: pause",
            Self::Stall(..) => "fault: stalled stage",
            Self::Cut(_, _, true, _) => "fault: partition",
            Self::Cut(..) => "fault: one-way partition",
            Self::DarkSite(..) => "fault: lost site",
            Self::SlowLinks(..) => "fault: slow links",
            Self::Slow(slowness, _) => slowness.name(),
            Self::Lull(_) => "fault: long absence",
            Self::JumpClock(..) => "fault: clock jump",
            Self::SetTime => "fault: the operator sets the time",
            Self::KillGateway(..) => "fault: gateway kill",
            Self::BreakConnection(_) => "fault: broken connection",
            Self::Err(_, node_wire::Fault::WrongReplies { .. }) => "fault: wrong replies",
            Self::Err(_, node_wire::Fault::WrongOutput) => "fault: wrong output",
            Self::Err(..) => "fault: wrong state",
            Self::DrainGateway(_) => "fault: gateway stop",
            Self::FailBucket(Some(_)) => "fault: failing bucket",
            Self::FreeDisk(_)
            | Self::FailBucket(None)
            | Self::Ambush(_)
            | Self::Upgrade
            | Self::Ask(_)
            | Self::LeaveCreateOn(_)
            | Self::Restore
            | Self::TrustDisks
            | Self::MendRestore
            | Self::Backup
            | Self::Resume(_)
            | Self::HandOver(_)
            | Self::Change => {
                return None;
            }
        })
    }
}

impl Simulation {
    pub(crate) fn inflict(&mut self, fault: Fault) {
        let fault = match fault {
            Fault::Harm(id, ..) | Fault::FlipBit(id, _) | Fault::Err(id, _)
                if !self.affords(Cost::Disk(id)) =>
            {
                return;
            }
            Fault::FillDisk(id, _) if self.hosts[&id].may_drop_history() => return,
            Fault::Rot(id) if !self.rot(id) => return,
            Fault::Harm(id, Loss::OldFolder, death) if self.hosts[&id].left_behind.is_empty() => {
                Fault::Harm(id, Loss::Rollback, death)
            }
            other => other,
        };
        tracing::info!(?fault);
        let env = &mut self.env;
        fault.name().into_iter().for_each(|name| env.count(name));
        match fault {
            Fault::Backup => self.hosts.values_mut().for_each(Host::keep_image),
            Fault::Pause(place, lasts) => {
                self.paused.entry(place).or_default();
                env.after(lasts, Place::Fate, Event::Fault(Fault::Resume(place)));
            }
            Fault::Resume(place) => self.resume(place),
            Fault::Ambush(ambush) => self.ambushes.push(ambush),
            Fault::Cut(from, to, both_ways, lasts) => {
                for (a, b) in from.iter().flat_map(|a| to.iter().map(move |b| (*a, *b))) {
                    for pair in [(a, b), if both_ways { (b, a) } else { (a, b) }] {
                        let until = env.network.cuts.entry(pair).or_default();
                        *until = (env.now + lasts).max(*until);
                    }
                }
            }
            Fault::DarkSite(site, lasts) => {
                let nodes =
                    roster::machines().map(Place::Replica).chain((0..GATEWAYS).map(Place::Gateway));
                let (inside, outside) = nodes.partition(|it| env.site_of(*it) == Some(site));
                self.inflict(Fault::Cut(inside, outside, true, lasts));
            }
            Fault::SlowLinks(id, by, lasts) => {
                _ = env.network.slow.insert(Place::Replica(id), (by, env.now + lasts))
            }
            Fault::Slow(slowness, lasts) => self.slow_down(slowness, lasts),
            Fault::Lull(lasts) => {
                env.lull_until = env.now + lasts;
                env.weather.storm = env.weather.storm.max(env.lull_until + env.millis(0..2_000));
            }
            Fault::KillGateway(number, down_for) => self.gateways[number].die(down_for, env),
            Fault::BreakConnection(place) => {
                let wires = env.wires_of(place);
                if !wires.is_empty() {
                    let wire = env.pick(&wires);
                    env.close(wire, ms(300));
                }
            }
            Fault::HandOver(to) => self.auditor.command(Control::HandOver { to }, env),
            Fault::Change => self.change_members(),
            Fault::Ask(control) => self.ask_for(control),
            Fault::Upgrade => self.upgrade(),
            Fault::FailBucket(changes) => env.bucket.fail_after(changes),
            Fault::Restore => self.restore(),
            Fault::TrustDisks => self.trust_disks(),
            Fault::MendRestore => self.mend_restore(),
            Fault::Err(id, wrong) => {
                let host = self.hosts.get_mut(&id).expect("all machines exist");
                (host.errs, host.harm) = (true, Harm::Lasting);
                self.auditor.command_at(id, Control::Fault(wrong), env);
            }
            Fault::DrainGateway(number) => self.gateways[number].drain(),
            Fault::SpoilLog(id) => {
                self.strike(id, &Fault::FlipBit(id, "log"));
                let host = self.hosts.get_mut(&id).expect("all machines exist");
                host.spoilt = Some(host.log_at_a_start());
            }
            Fault::Rot(_) => {}
            Fault::Kill(ref ids, _) | Fault::Stall(ref ids, ..) => {
                ids.iter().for_each(|id| self.strike(*id, &fault));
            }
            Fault::Away(id, _)
            | Fault::Doom(id, ..)
            | Fault::FailDisk(id, _)
            | Fault::FailSync(id, _)
            | Fault::Evict(id)
            | Fault::LeaveCreateOn(id)
            | Fault::FreeDisk(id)
            | Fault::WildClock(id, _)
            | Fault::FillDisk(id, _)
            | Fault::Harm(id, ..)
            | Fault::FlipBit(id, _)
            | Fault::Move(id, _)
            | Fault::ClearMemory(id)
            | Fault::JumpClock(id, _) => self.strike(id, &fault),
            Fault::SetTime => {
                self.env.record(kestrel_check::Record::WrongClocks);
                for id in self.env.roster.voters.clone() {
                    self.auditor.command_at(id, Control::SetTime, &mut self.env);
                }
            }
        }
    }

    fn change_members(&mut self) {
        let pause = self.env.up_to(self.env.weather.change_gap);
        self.env.after(pause, Place::Fate, Event::Fault(Fault::Change));
        let control = roster::draw_change(&mut self.env);
        self.ask_for(control);
    }

    fn ask_for(&mut self, control: Control) {
        match control {
            _ if self.auditor.leader().is_none() || self.env.now < self.env.lull_until => return,
            Control::Remove(id) if !self.affords(Cost::Voter(id)) => return,
            Control::AddObserver { id, .. } => {
                let host = self.hosts.get_mut(&id).expect("all machines exist");
                if host.starts_at.is_none() {
                    host.start_after(self.env.millis(0..100), &mut self.env);
                }
            }
            _ => {}
        }
        tracing::info!(?control, "asks for");
        self.env.roster.note_asked(&control);
        self.auditor.command(control, &mut self.env);
        self.env.cue("a change of members is asked for");
    }

    /// Does a fault to one replica's machine.
    fn strike(&mut self, id: NodeId, fault: &Fault) {
        let (host, env) = (self.hosts.get_mut(&id).expect("all machines exist"), &mut self.env);
        match (fault, &mut host.process) {
            (&Fault::Kill(_, death), _) => {
                let down_for = death.down_for + env.up_to(death.down_for);
                host.die(Death { down_for, ..death }, env);
            }
            (&Fault::Away(_, death), _) => host.die(death, env),
            (&Fault::Doom(_, kind, steps, death), _) => host.doom = Some((kind, steps, death)),
            (&Fault::FailDisk(_, changes), _) => {
                host.disk.fail_after(Some(changes));
                host.disk_may_fail = true;
            }
            (&Fault::FailSync(_, syncs), _) => {
                host.disk.fail_sync_after(Some(syncs));
                host.disk_may_fail = true;
            }
            (Fault::LeaveCreateOn(_), _) => host.founds = true,
            (Fault::Evict(_), _) => host.disk.evict(),
            (&Fault::WildClock(_, error_ms), process) => {
                host.wild_error_ms = Some(error_ms);
                process.iter_mut().for_each(|it| it.shell.clock.wall_error_ms = error_ms);
            }
            (&Fault::FillDisk(_, room), _) => {
                host.capacity = host.disk.used_bytes().ok().map(|used| used + room);
                host.disk.set_capacity(host.capacity);
                host.disk_may_fail = true;
            }
            (Fault::FreeDisk(_), _) => {
                host.capacity = None;
                host.disk.set_capacity(None);
            }
            (&Fault::Harm(_, loss, death), _) => {
                host.die(death, env);
                host.lose(loss, env);
            }
            (&Fault::FlipBit(_, prefix), _) => {
                if let Some(flipped) = draw_damage(env)(&host.disk, prefix) {
                    tracing::info!(?flipped);
                    host.harm = Harm::Lasting;
                }
            }
            (&Fault::Move(_, death), _) => {
                host.die(death, env);
                host.move_folder(env);
            }
            (Fault::ClearMemory(_), _) => host.clear_memory(),
            (&Fault::Stall(_, kind, lasts), Some(process)) => {
                process.shell.stall = Some((kind, env.now + lasts));
            }
            (&Fault::JumpClock(_, by), Some(process)) => process.shell.clock.wall_error_ms += by,
            _ => {}
        }
        self.auditor.forget_the_dead(&self.hosts);
    }
}
