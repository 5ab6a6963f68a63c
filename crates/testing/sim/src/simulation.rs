//! One run: the storm, the healing, and the wait for recovery.

use crate::{
    Outcome, Trouble,
    auditor::Auditor,
    boundaries::{self, Ambush},
    client::Client,
    closing::Closing,
    env::{Env, Event, Place, ms},
    faults::Fault,
    gateway::{GATEWAYS, GatewayHost},
    host::Host,
    marks,
    ordeal::Ordeal,
    plots::{self, Aim, Plot},
    roster::machines,
    workload,
};
use kestrel_check::Record;
use kestrel_types::{
    Boundary, NodeId,
    node_wire::{self, Control},
};
use std::{borrow::Cow, collections::BTreeMap, time::Duration};

/// From the storm's end until the cluster must have recovered and been read.
const RECOVERY_MAX: Duration = Duration::from_secs(20);

pub(crate) struct Simulation {
    pub env: Env,
    pub hosts: BTreeMap<NodeId, Host>,
    pub gateways: Vec<GatewayHost>,
    pub clients: Vec<Client>,
    pub auditor: Auditor,
    /// The events that each paused process has yet to see.
    pub paused: BTreeMap<Place, Vec<Event>>,
    pub ambushes: Vec<Ambush>,
    /// How often faults have been aimed at each kind of rare event.
    aimed_at: BTreeMap<Cow<'static, str>, u32>,
    /// Until then none is aimed, since each volley brings on more rare events.
    reloads_until: Duration,
    closing: Option<Closing>,
    /// What kept the last attempt at it from ending. Every other one only waits for new readings.
    last_problem: String,
    ordeal: Option<Ordeal>,
    over: bool,
}

impl Simulation {
    pub fn new(mut env: Env) -> Self {
        let clients = workload::parts(&env.weather).len();
        env.record(Record::Genesis(workload::genesis(&env.weather)));
        let mut hosts: BTreeMap<_, _> =
            machines().map(|id| (id, Host::new(id, &mut env))).collect();
        for host in hosts.values_mut().filter(|host| host.founds) {
            host.start_after(env.millis(0..30), &mut env);
        }
        let others = (0..GATEWAYS).map(Place::Gateway).chain((0..clients).map(Place::Client));
        others.chain([Place::Auditor]).for_each(|place| env.after(ms(30), place, Event::Tick));
        let first_fault = env.pick(&[0, 1_000, 1_000, 2_000]);
        env.after(ms(first_fault), Place::Fate, Event::Tick);
        if env.weather.has(Trouble::Upgrade) {
            env.record(Record::Rules { since: Boundary(0), rules: env.weather.old_rules });
        }
        Self {
            env,
            hosts,
            gateways: (0..GATEWAYS).map(GatewayHost::new).collect(),
            clients: (0..clients).map(Client::new).collect(),
            auditor: Auditor::default(),
            paused: BTreeMap::new(),
            ambushes: Vec::new(),
            aimed_at: BTreeMap::new(),
            reloads_until: ms(500),
            closing: None,
            last_problem: String::new(),
            ordeal: None,
            over: false,
        }
    }

    pub fn run(&mut self) -> Outcome {
        let prologue = plots::prologue(&mut self.env);
        self.hatch(prologue, Duration::ZERO);
        self.go_on();
        self.env.judge()
    }

    /// The history has been judged by then, so only the checks that run all along see the ordeal.
    pub fn run_with_ordeal(&mut self) -> Outcome {
        let mut outcome = self.run();
        if self.over && outcome.violations.is_empty() && !self.env.has_lost_a_client {
            (self.ordeal, self.over) = (Some(Ordeal::begin(&self.auditor, &mut self.env)), false);
            self.clients.iter_mut().for_each(Client::trade_again);
            self.go_on();
            let Outcome { violations, tally } = self.env.take_outcome();
            outcome.violations = violations;
            for (what, times) in tally {
                *outcome.tally.entry(what).or_default() += times;
            }
        }
        outcome
    }

    fn go_on(&mut self) {
        while !self.over && !self.env.has_violation() && !self.env.is_cut_short {
            let (place, event) = self.env.next_event();
            self.deliver(place, event);
            marks::take().into_iter().for_each(|message| self.hear(&message, place));
            for cue in std::mem::take(&mut self.env.cues) {
                self.take_aim(cue, place);
            }
        }
    }

    /// Takes a line of the product's log.
    fn hear(&mut self, message: &str, place: Place) {
        if let Place::Replica(id) = place
            && let Some(at) = self.ambushes.iter().position(|it| it.awaits(message))
        {
            let plot = self.ambushes.remove(at).spring(id, &mut self.env);
            self.hatch(plot, Duration::ZERO);
        }
        if !boundaries::is_routine(message) {
            self.env.cue(format!("path: {message}"));
        }
    }

    /// May strike at once after an event, or within the few steps that it takes to be durable.
    fn take_aim(&mut self, cue: Cow<'static, str>, place: Place) {
        let (env, aimed) = (&mut self.env, self.aimed_at.entry(cue.clone()).or_default());
        // A command comes once, while a path runs on every replica and some run all the time.
        let rarity = match &*cue {
            done if done.starts_with("done: ") => 2.0,
            "path: logged a change of members" | "an activation is asked for" => 0.5,
            _ => 0.1,
        };
        let odds = (env.weather.aim * rarity / f64::from(1 + *aimed)).min(1.0);
        let is_stormy =
            (env.lull_until..env.weather.storm).contains(&env.now) && self.closing.is_none();
        if !is_stormy || env.now < self.reloads_until || !env.chance(odds) {
            return;
        }
        tracing::info!(%cue, "aims at");
        *aimed += 1;
        self.reloads_until = env.now + env.millis(100..1_500);
        env.count("volleys aimed at a rare event");
        let scene = if let Place::Replica(id) = place { Some(id) } else { None };
        let plot = plots::volley(Aim { leader: self.auditor.leader(), scene }, env);
        let within = env.up_to(env.weather.step * 4 + env.weather.sync);
        let delay = env.pick(&[Duration::ZERO, within]);
        self.hatch(plot, delay);
    }

    fn deliver(&mut self, place: Place, event: Event) {
        if let Some(held) = self.paused.get_mut(&place) {
            return held.push(event);
        }
        let _span = tracing::error_span!("", ms = self.env.now.as_millis(), ?place).entered();
        let env = &mut self.env;
        match (place, event) {
            (Place::Replica(id), Event::AskForClaims) => self.gather_claims(id),
            (Place::Replica(id), event) => {
                let host = self.hosts.get_mut(&id).expect("all machines exist");
                let was_down = host.process.is_none();
                host.handle(event, env);
                let dropped = Vec::from_iter(marks::take_dropped());
                // What a failing disk reads back may never have been stored.
                let has_dropped = !dropped.is_empty() && !host.disk_may_fail;
                host.dropped.extend(dropped);
                if host.process.is_none() {
                    self.auditor.forget_the_dead(&self.hosts);
                } else if was_down || has_dropped {
                    self.check_kept(id);
                }
                if let Some(beginning) = self.env.beginning.take() {
                    self.follow(beginning);
                }
            }
            (Place::Gateway(number), event) => self.gateways[number].handle(event, env),
            (Place::Client(number), event) => self.clients[number].handle(event, env),
            (Place::Auditor, event) => self.auditor.handle(event, &mut self.hosts, env),
            (Place::Fate, Event::Fault(_)) if self.closing.is_some() => {}
            (Place::Fate, Event::Fault(fault) | Event::Cure(fault)) => self.inflict(fault),
            (Place::Fate, _) if let Some(ordeal) = &mut self.ordeal => {
                env.after(ms(100), Place::Fate, Event::Tick);
                self.over = ordeal.judge(&self.auditor, env);
            }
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
        if env.now < env.lull_until {
            return;
        }
        // A cluster that is always down never gets to its rare events.
        let leader = self.auditor.leader();
        if leader.is_none() && env.chance(0.6) {
            return;
        }
        let plot = plots::draw(Aim { leader, scene: None }, env);
        self.hatch(plot, Duration::ZERO);
        if self.env.chance(0.15) {
            self.inflict(Fault::Backup);
        }
    }

    /// Ends every fault. What disks have lost stays lost, and clocks stay wrong.
    fn heal(&mut self) {
        tracing::info!("heals");
        self.env.weather.calm();
        self.ambushes.clear();
        self.env.lull_until = Duration::ZERO;
        self.env.bucket.fail_after(None);
        self.env.network.cuts.clear();
        self.env.network.slow.clear();
        self.env.network.defects.clear();
        self.env.slow_stages.clear();
        while let Some(&place) = self.paused.keys().next() {
            self.resume(place);
        }
        self.gateways.iter_mut().for_each(|gateway| gateway.heal(&mut self.env));
        let truthful = Control::Fault(node_wire::Fault::WrongReplies { for_ms: 0 });
        self.auditor.command_at(self.env.weather.erring, truthful, &mut self.env);
        for host in self.hosts.values_mut() {
            (host.doom, host.capacity) = (None, None);
            host.repair_disk();
            match &mut host.process {
                Some(process) => process.shell.stall = None,
                None if host.starts_at.is_some() && !host.is_in_lobby => {
                    host.start_after(ms(1), &mut self.env)
                }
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
        match closing.attempt(&mut self.auditor, (&self.clients, &self.hosts), env) {
            Ok(()) => {
                self.auditor.record_missed(&self.hosts, self.auditor.leader(), env);
                self.over = true;
            }
            Err(problem) if env.now > env.weather.storm + RECOVERY_MAX => {
                if self.needs_an_operator() {
                    return self.env.cut_short("a majority of the logs could not be mended");
                }
                let statuses =
                    self.auditor.watches.values().filter_map(|watch| watch.status.as_ref());
                let waits = statuses.filter_map(|it| Some((it.id.0, it.waiting_for.as_ref()?)));
                self.env.violation(format!(
                    "no recovery: {problem}; before that: {}; waits: {:?}",
                    self.last_problem,
                    Vec::from_iter(waits)
                ));
            }
            Err(problem) => {
                tracing::debug!(problem);
                self.last_problem = problem;
            }
        }
    }
}
