//! One life of a replica's process: its stages, scheduled as threads might be.

use crate::{
    clocks::Clock,
    env::{Env, Event, Place, Wire},
};
use kestrel_disk::SimDisk;
use kestrel_replica::{Input, Kind, LinkId, Now, PeerMessage, Stage, StageId, World};
use kestrel_types::{NodeId, node_wire::FromReplica};
use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

#[derive(Default)]
struct Thread {
    inbox: Vec<Input>,
    /// Its next step. An [`Event::Step`] at any other time is stale.
    runs_at: Option<Duration>,
    /// When the work of its last step is paid for.
    busy_until: Duration,
    /// The inputs that a slow sync has begun with. Later ones wait for the next.
    syncing: Option<Vec<Input>>,
}

/// A process but for its stages, which see it as their [`World`].
pub(crate) struct Shell {
    id: NodeId,
    pub clock: Clock,
    threads: BTreeMap<StageId, Thread>,
    /// Stages of this kind get no processor until then.
    pub stall: Option<(Kind, Duration)>,
    links: BTreeSet<Wire>,
    pub has_exited: bool,
}

pub(crate) struct Process {
    stages: BTreeMap<StageId, Stage>,
    disk: SimDisk,
    pub shell: Shell,
}

impl Process {
    pub fn new(
        id: NodeId,
        (clock, disk): (Clock, SimDisk),
        stages: Vec<Stage>,
        env: &mut Env,
    ) -> Self {
        let stages: BTreeMap<_, _> = stages.into_iter().map(|stage| (stage.id(), stage)).collect();
        let (threads, links) = Default::default();
        let mut shell = Shell { id, clock, threads, stall: None, links, has_exited: false };
        stages.keys().for_each(|stage| shell.wake(*stage, Duration::ZERO, env));
        Self { stages, disk, shell }
    }

    /// Takes an event, and returns the kind of stage that it ran, if any.
    pub fn handle(&mut self, event: Event, env: &mut Env) -> kestrel_replica::Result<Option<Kind>> {
        let shell = &mut self.shell;
        match event {
            Event::Step(stage) => return self.step(stage, env),
            Event::Peer(from, message) => shell.post([Input::from_peer(from, message)], env),
            Event::PeerSends => shell.post([Input::part_from_peer()], env),
            Event::PeerLost(peer) => shell.post(Input::peer_lost(peer), env),
            Event::Leave => shell.post([Input::leave()], env),
            Event::Opened(wire) => {
                shell.links.insert(wire);
                if let Some(lineage) = env.lineage.clone() {
                    Surroundings::new(shell, None, env).send(wire, FromReplica::History(lineage));
                }
            }
            Event::ToReplica(wire, message) if shell.links.contains(&wire) => {
                shell.post([Input::from_link(LinkId(wire.0), message)], env);
            }
            Event::Closed(wire) if shell.links.remove(&wire) => {
                shell.post(Input::link_closed(LinkId(wire.0)), env);
            }
            _ => {}
        }
        Ok(None)
    }

    fn step(&mut self, id: StageId, env: &mut Env) -> kestrel_replica::Result<Option<Kind>> {
        let shell = &mut self.shell;
        let (Some(stage), Some(thread)) = (self.stages.get_mut(&id), shell.threads.get_mut(&id))
        else {
            return Ok(None);
        };
        if thread.runs_at.take_if(|at| *at <= env.now).is_none() {
            return Ok(None);
        }
        let stalled_until = shell.stall.filter(|(kind, _)| *kind == id.kind).map(|it| it.1);
        let until = thread.busy_until.max(stalled_until.unwrap_or_default());
        if env.now < until {
            shell.wake(id, until - env.now, env);
            return Ok(None);
        }
        let sync = env.slowness(shell.id, Kind::LogWriter);
        let syncs = id.kind == Kind::LogWriter && !thread.inbox.is_empty();
        if syncs && !sync.is_zero() && thread.syncing.is_none() {
            thread.syncing = Some(std::mem::take(&mut thread.inbox));
            thread.busy_until = env.now + sync;
            shell.wake(id, sync, env);
            return Ok(None);
        }
        let inbox = thread.syncing.take().unwrap_or_else(|| std::mem::take(&mut thread.inbox));
        if !thread.inbox.is_empty() {
            shell.wake(id, Duration::ZERO, env);
        }
        let world = &mut Surroundings::new(shell, Some(id.kind), env);
        world.charge(inbox.len() as u64);
        self.disk.take_traffic();
        inbox.into_iter().try_for_each(|input| stage.handle(input, world))?;
        let wake = stage.work(world)?;
        let spent = world.charge(self.disk.take_traffic() >> 10);
        shell.threads.entry(id).or_default().busy_until = env.now + spent;
        if let Some(at) = wake {
            let wait = shell.clock.when(at).saturating_sub(env.now);
            shell.wake(id, wait, env);
        }
        Ok(Some(id.kind))
    }
}

impl Shell {
    fn post(&mut self, inputs: impl IntoIterator<Item = Input>, env: &mut Env) {
        for input in inputs {
            let stage = input.stage();
            self.threads.entry(stage).or_default().inbox.push(input);
            self.wake(stage, Duration::ZERO, env);
        }
    }

    /// A step's whole effect happens at its end, so its duration is a delay before it.
    fn wake(&mut self, stage: StageId, wait: Duration, env: &mut Env) {
        let longest = match stage.kind {
            Kind::LogWriter | Kind::Checkpointer | Kind::Archivist | Kind::Recorder => {
                env.weather.sync
            }
            Kind::Orderer => env.weather.step / 4,
            _ => env.weather.step,
        };
        let runs_at = &mut self.threads.entry(stage).or_default().runs_at;
        if runs_at.is_none_or(|at| at > env.now + wait + longest) {
            let delay = wait + env.up_to(longest);
            *runs_at = Some(env.now + delay);
            env.after(delay, Place::Replica(self.id), Event::Step(stage));
        }
    }
}

struct Surroundings<'a> {
    shell: &'a mut Shell,
    env: &'a mut Env,
    stage: Option<Kind>,
    spent: Cell<Duration>,
}

impl<'a> Surroundings<'a> {
    fn new(shell: &'a mut Shell, stage: Option<Kind>, env: &'a mut Env) -> Self {
        Self { shell, env, stage, spent: Cell::default() }
    }

    /// Gives what the step has cost so far.
    fn charge(&self, units: u64) -> Duration {
        let slowness = match self.stage {
            Some(Kind::Executor) => self.env.slowness(self.shell.id, Kind::Executor),
            _ => Duration::ZERO,
        };
        self.spent.update(|spent| spent + (self.env.weather.work + slowness) * units as u32);
        self.spent.get()
    }

    fn send(&mut self, wire: Wire, message: FromReplica) {
        self.charge(1);
        self.env.send(Place::Replica(self.shell.id), wire, Event::FromReplica(wire, message));
    }
}

impl World for Surroundings<'_> {
    fn now(&self) -> Now {
        // The executor looks at the clock between calls, which so use up a trial's window.
        let spent =
            if self.stage == Some(Kind::Executor) { self.charge(2) } else { Duration::ZERO };
        self.shell.clock.read(self.env.now + spent)
    }

    fn post(&mut self, input: Input) {
        self.charge(1);
        self.shell.post([input], self.env);
    }

    fn to_peer(&mut self, peer: NodeId, message: PeerMessage) {
        self.charge(1);
        self.env.send_to_peer(self.shell.id, peer, message);
    }

    fn to_link(&mut self, link: LinkId, message: FromReplica) {
        self.send(Wire(link.0), message);
    }

    fn exit(&mut self) {
        self.shell.has_exited = true;
    }

    fn to_all_links(&mut self, message: FromReplica) {
        let links: Vec<_> = self.shell.links.iter().copied().collect();
        links.into_iter().for_each(|wire| self.send(wire, message.clone()));
    }
}
