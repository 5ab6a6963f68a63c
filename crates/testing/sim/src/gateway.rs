//! A gateway's process around its shipped logic.

use crate::{
    env::{Env, Event, Place, Wire, ms},
    roster::machines,
};
use kestrel_gateway_core::{ConnId, Gateway, Leadership, Settings, Urgency};
use kestrel_types::NodeId;
use rand::Rng;
use std::{collections::BTreeMap, time::Duration};

pub(crate) const GATEWAYS: usize = 2;

pub(crate) struct GatewayHost {
    number: usize,
    running: Option<Running>,
    starts_at: Duration,
}

/// A leader's silence of 300 ms, the time for which requests are held, and a tick or two.
const REFUSES_AFTER: Duration = Duration::from_millis(1_100);

struct Running {
    logic: Gateway,
    links: BTreeMap<Wire, NodeId>,
    clients: BTreeMap<Wire, ConnId>,
    is_draining: bool,
}

impl GatewayHost {
    pub fn new(number: usize) -> Self {
        Self { number, running: None, starts_at: Duration::ZERO }
    }

    pub fn die(&mut self, down_for: Duration, env: &mut Env) {
        (self.running, self.starts_at) = (None, env.now + down_for);
        env.unplug(Place::Gateway(self.number), ms(50));
    }

    pub fn drain(&mut self) {
        if let Some(running) = &mut self.running {
            running.logic.shard.leave();
            running.is_draining = true;
        }
    }

    pub fn heal(&mut self, env: &mut Env) {
        if self.running.as_ref().is_some_and(|running| running.is_draining) {
            self.die(Duration::ZERO, env);
        }
        self.starts_at = Duration::ZERO;
    }

    pub fn handle(&mut self, event: Event, env: &mut Env) {
        let place = Place::Gateway(self.number);
        if matches!(event, Event::Tick) {
            env.after(ms(20), place, Event::Tick);
            if self.running.is_none() && env.now >= self.starts_at {
                self.running = Some(Running::new(self.number, env));
                env.plug(place);
            }
        }
        if let Some(running) = &mut self.running {
            running.take(place, event, env);
            running.flush(place, env);
        }
    }
}

impl Running {
    fn new(number: usize, env: &mut Env) -> Self {
        let (feeds, history_page) = (env.draw(1..=2), env.pick(&[3, 2_000]));
        // A gateway of an even number narrows its feed whenever it can.
        let share_from_bytes = if number.is_multiple_of(2) { 0 } else { usize::MAX };
        let share_period = Duration::from_millis(150);
        let settings = Settings {
            feeds,
            history_page,
            share_from_bytes,
            share_period,
            oldest_rules: kestrel_types::Rules::FIRST,
            ..Settings::default()
        };
        let logic = Gateway::new(env.now, number as u32, &machines().collect::<Vec<_>>(), settings);
        Self { logic, links: BTreeMap::new(), clients: BTreeMap::new(), is_draining: false }
    }

    fn link(&self, node: NodeId) -> Option<Wire> {
        self.links.iter().find(|(_, to)| **to == node).map(|(wire, _)| *wire)
    }

    fn take(&mut self, place: Place, event: Event, env: &mut Env) {
        let now = env.now;
        match event {
            Event::Tick => {
                if env.outage() > REFUSES_AFTER {
                    env.count(match self.logic.shard.leadership() {
                        Leadership::NoMajority => "gateway refuses without a majority",
                        _ => "gateway takes requests without a majority",
                    });
                }
                for node in machines() {
                    if self.link(node).is_none()
                        && let Some(wire) = env.dial(place, Place::Replica(node))
                    {
                        self.links.insert(wire, node);
                        self.logic.uplink.link_up(now, node);
                    }
                }
            }
            Event::FromReplica(wire, message) if let Some(node) = self.links.get(&wire) => {
                self.logic.uplink.receive(now, *node, message);
            }
            Event::Opened(wire) => {
                self.clients.insert(wire, self.logic.shard.connect(now, env.random.random()));
            }
            Event::Bytes(wire, bytes) if let Some(conn) = self.clients.get(&wire) => {
                self.logic.shard.receive(now, *conn, &bytes);
            }
            Event::Closed(wire) => {
                if let Some(node) = self.links.remove(&wire) {
                    self.logic.uplink.link_down(now, node);
                } else if let Some(conn) = self.clients.remove(&wire) {
                    self.logic.shard.disconnect(conn);
                }
            }
            _ => {}
        }
    }

    fn flush(&mut self, place: Place, env: &mut Env) {
        for (node, message) in self.logic.poll(env.now) {
            if let Some(wire) = self.link(node) {
                env.send(place, wire, Event::ToReplica(wire, message));
            }
        }
        for node in std::mem::take(&mut self.logic.redials) {
            if let Some(wire) = self.link(node) {
                self.links.remove(&wire);
                env.close(wire, ms(1));
            }
        }
        let shard = &mut self.logic.shard;
        while let Some(conn) = shard.next_dirty(Urgency::Low) {
            let Some((&wire, _)) = self.clients.iter().find(|(_, it)| **it == conn) else {
                continue;
            };
            let bytes = shard.output(conn).to_vec();
            shard.wrote(conn, bytes.len());
            env.send(place, wire, Event::Bytes(wire, bytes));
            if shard.is_closing(conn) {
                shard.disconnect(conn);
                self.clients.remove(&wire);
                env.close(wire, ms(1));
            }
        }
    }
}
