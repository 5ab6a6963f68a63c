//! An operator who upgrades, rolls back and activates in any order, on a cluster that was founded
//! under any earlier rules.

use crate::{
    env::{Event, Place},
    faults::Fault,
    host::Death,
    simulation::Simulation,
};
use kestrel_types::{Rules, node_wire::Control};

impl Simulation {
    /// Takes one step, and plans the next.
    pub(crate) fn upgrade(&mut self) {
        let env = &mut self.env;
        let pause = env.up_to(env.weather.change_gap / 2);
        env.after(pause, Place::Fate, Event::Fault(Fault::Upgrade));
        // A new build that led first would found the cluster under its own rules.
        if env.counted("boundaries") == 0 || env.now < env.lull_until {
            return;
        }
        let members = [&env.roster.voters[..], &env.roster.observers].concat();
        let (new, old): (Vec<_>, Vec<_>) =
            members.iter().partition(|id| self.hosts[id].build == Rules::NEWEST);
        let (id, build, name) = match env.draw(0..10) {
            0..8 if !old.is_empty() => (env.pick(&old), Rules::NEWEST, "fault: upgrade"),
            // Once an activation is logged, the old build must stop by itself.
            8 if !new.is_empty()
                && env.restore.iter().all(|it| it.keeps_rules)
                && env.chance(0.5) =>
            {
                (env.pick(&new), env.weather.old_rules, "fault: rollback of a build")
            }
            _ if env.counted("done: activated") > 0 => return,
            _ => {
                tracing::info!("asks for an activation");
                self.auditor.command(Control::Activate(Rules::NEWEST), env);
                if old.is_empty() && env.chance(0.2) {
                    // A voter goes while the activation waits for its boundary.
                    let death = Death { power: false, down_for: env.millis(200..1_200) };
                    let (delay, away) = (env.millis(0..200), Fault::Away(env.pick(&new), death));
                    env.after(delay, Place::Fate, Event::Fault(away));
                }
                return env.cue("an activation is asked for");
            }
        };
        tracing::info!(%id, %build, "installs");
        env.count(name);
        let host = self.hosts.get_mut(&id).expect("all machines exist");
        host.install(build);
        let death = Death { power: false, down_for: env.millis(1..100) };
        if env.chance(0.7) {
            host.ask_to_stop(death, env)
        } else {
            host.die(death, env)
        }
        self.auditor.forget_the_dead(&self.hosts);
    }
}
