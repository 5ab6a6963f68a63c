//! One run: the storm, the healing, and the wait for recovery.

use crate::{
    Outcome,
    auditor::Auditor,
    client::Client,
    closing::Closing,
    env::{Env, Event, Place, ms},
    faults::{self, Fault, Plot},
    gateway::{GATEWAYS, GatewayHost},
    host::{FOUNDERS, Host, SPARE},
    workload::{self, PARTS},
};
use kestrel_check::Record;
use kestrel_types::{BlockId, Lane, NodeId};
use std::{collections::BTreeMap, time::Duration};

/// From the storm's end until the cluster must have recovered and been read.
const RECOVERY_MAX: Duration = Duration::from_secs(20);

pub(crate) struct Simulation {
    pub env: Env,
    pub hosts: BTreeMap<NodeId, Host>,
    pub gateways: Vec<GatewayHost>,
    clients: Vec<Client>,
    pub auditor: Auditor,
    /// The events that each paused process has yet to see.
    pub paused: BTreeMap<Place, Vec<Event>>,
    /// A plot that waits for the next boundary, so as to strike while it settles.
    lurking: Option<Plot>,
    closing: Option<Closing>,
    over: bool,
}

impl Simulation {
    pub fn new(mut env: Env) -> Self {
        env.record(Record::Genesis(workload::genesis()));
        let ids = FOUNDERS.into_iter().chain([SPARE]);
        let mut hosts: BTreeMap<_, _> = ids.map(|id| (id, Host::new(id, &mut env))).collect();
        for host in hosts.values_mut().filter(|host| host.founds) {
            host.start_after(env.millis(0..30), &mut env);
        }
        let others = (0..GATEWAYS).map(Place::Gateway).chain((0..PARTS.len()).map(Place::Client));
        others.chain([Place::Auditor]).for_each(|place| env.after(ms(30), place, Event::Tick));
        let first_fault = env.pick(&[0, 1_000, 1_000, 2_000]);
        env.after(ms(first_fault), Place::Fate, Event::Tick);
        Self {
            env,
            hosts,
            gateways: (0..GATEWAYS).map(GatewayHost::new).collect(),
            clients: (0..PARTS.len()).map(Client::new).collect(),
            auditor: Auditor::default(),
            paused: BTreeMap::new(),
            lurking: None,
            closing: None,
            over: false,
        }
    }

    pub fn run(mut self) -> Outcome {
        while !self.over && !self.env.has_violation() {
            let (place, event) = self.env.next_event();
            self.deliver(place, event);
        }
        self.env.judge()
    }

    fn deliver(&mut self, place: Place, event: Event) {
        if let Some(held) = self.paused.get_mut(&place) {
            return held.push(event);
        }
        let _span = tracing::error_span!("", ms = self.env.now.as_millis(), ?place).entered();
        let env = &mut self.env;
        match (place, event) {
            (Place::Replica(id), event) => {
                let host = self.hosts.get_mut(&id).expect("all six exist");
                host.handle(event, env);
                if host.process.is_none() {
                    self.auditor.forget_the_dead(&self.hosts);
                }
            }
            (Place::Gateway(number), event) => self.gateways[number].handle(event, env),
            (Place::Client(number), event) => self.clients[number].handle(event, env),
            (Place::Auditor, event) => {
                if let Some(BlockId { number, lane: Lane::Fast }) =
                    self.auditor.handle(event, &mut self.hosts, env)
                    && number.boundary().is_some()
                    && let Some(plot) = self.lurking.take()
                {
                    let delay = env.up_to(env.weather.step * 4 + env.weather.sync);
                    env.count("faults timed for a boundary");
                    self.hatch(plot, delay);
                }
            }
            (Place::Fate, Event::Fault(_)) if self.closing.is_some() => {}
            (Place::Fate, Event::Fault(fault)) => self.inflict(fault),
            (Place::Fate, _) if env.now < env.weather.storm => self.rage(),
            (Place::Fate, _) => self.await_recovery(),
        }
    }

    pub fn resume(&mut self, place: Place) {
        let held = self.paused.remove(&place).unwrap_or_default();
        held.into_iter().for_each(|event| self.deliver(place, event));
    }

    pub fn hatch(&mut self, plot: Plot, delay: Duration) {
        for (offset, fault) in plot {
            self.env.after(delay + offset, Place::Fate, Event::Fault(fault));
        }
    }

    fn rage(&mut self) {
        let env = &mut self.env;
        if env.counted("starts") < env.weather.starts_min {
            env.weather.storm = env.weather.storm.max(env.now + 2 * env.weather.fault_gap);
        }
        let gap = env.up_to(env.weather.fault_gap).min(env.weather.storm - env.now);
        env.after(gap, Place::Fate, Event::Tick);
        match faults::draw(self.auditor.leader(), env) {
            Some(plot) if self.lurking.is_none() && env.chance(0.4) => self.lurking = Some(plot),
            Some(plot) => self.hatch(plot, Duration::ZERO),
            None => {}
        }
        if self.env.chance(0.15) {
            self.inflict(Fault::Backup);
        }
    }

    /// Ends every fault. What disks have lost stays lost, and clocks stay wrong.
    fn heal(&mut self) {
        tracing::info!("heals");
        self.env.weather.calm();
        self.env.network.cuts.clear();
        while let Some(&place) = self.paused.keys().next() {
            self.resume(place);
        }
        self.gateways.iter_mut().for_each(|gateway| gateway.starts_at = Duration::ZERO);
        for host in self.hosts.values_mut() {
            host.doom = None;
            host.repair_disk();
            match &mut host.process {
                Some(process) => process.shell.stall = None,
                None if host.starts_at < Duration::MAX => host.start_after(ms(1), &mut self.env),
                None => {}
            }
        }
    }

    fn await_recovery(&mut self) {
        if self.closing.is_none() {
            self.heal();
        }
        let (closing, env) = (self.closing.get_or_insert_default(), &mut self.env);
        env.after(ms(150), Place::Fate, Event::Tick);
        match closing.attempt(&mut self.auditor, &self.clients, env) {
            Ok(()) => self.over = true,
            Err(problem) if env.now > env.weather.storm + RECOVERY_MAX => {
                let statuses =
                    self.auditor.watches.values().filter_map(|watch| watch.status.as_ref());
                let waits = statuses.filter_map(|it| Some((it.id.0, it.waiting_for.as_ref()?)));
                env.violation(format!(
                    "no recovery: {problem}; waits: {:?}",
                    Vec::from_iter(waits)
                ));
            }
            Err(problem) => tracing::debug!(problem),
        }
    }
}
