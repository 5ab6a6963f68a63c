//! An operator who stops the cluster and starts it with `--trust-disk`.
//!
//! Either a majority of the disks are lost, and every promise must hold of what the survivors kept.
//! Or the flag was not needed, and then no acknowledged request may be lost either.

use crate::{
    Trouble,
    faults::{Fault, Loss},
    host::{Death, Harm},
    lobby::TRUST_DISK,
    restores::Restore,
    simulation::Simulation,
};
use kestrel_disk::Disk;
use rand::seq::SliceRandom;

impl Simulation {
    /// Does nothing if a history has been begun already, or if the members may be changing.
    pub(crate) fn trust_disks(&mut self) {
        let is_ready = self.env.restore.is_none()
            && !self.env.weather.has(Trouble::Members)
            && self.opened_in().is_some()
            && self.hosts.values().all(|host| !host.errs && !host.founds);
        if !is_ready {
            return;
        }
        let mut voters = self.env.roster.voters.clone();
        voters.shuffle(&mut self.env.random);
        voters.sort_by_key(|id| self.hosts[id].harm == Harm::None);
        let (lost, survivors) = voters.split_at(voters.len() / 2 + 1);
        let is_whole = |id| self.hosts[id].harm == Harm::None && self.hosts[id].rotten.is_empty();
        // The operator's idea of the rules does not go back.
        let abandons = voters.len() % 2 == 1
            && !survivors.is_empty()
            && survivors.iter().all(is_whole)
            && !self.env.weather.has(Trouble::Upgrade)
            && self.env.chance(0.7);
        let lost = if abandons { lost } else { &[] };
        let without = lost[..self.env.draw(0..lost.len().max(1))].to_vec();
        tracing::info!(?lost, ?without, "trusts disks");

        for id in &voters {
            let (host, env) = (self.hosts.get_mut(id).expect("all machines exist"), &mut self.env);
            host.die(Death { power: env.chance(0.3), down_for: env.millis(1..600) }, env);
            if lost.contains(id) {
                host.lose(env.pick(&[Loss::Wipe, Loss::Data]), env);
                host.rotten.clear();
            }
            // Until all have the new history, the budget spares every disk.
            (host.harm, host.backup) = (host.harm.max(Harm::Passing), None);
            host.left_behind.clear();
            if !without.contains(id) {
                host.disk.replace(TRUST_DISK, &[]).expect("the disk was repaired");
            }
        }
        self.auditor.forget_the_dead(&self.hosts);
        self.env.restore =
            Some(Restore::new(None, voters.into_iter().collect(), without, abandons));
        self.choose_rules();
        self.cut_old_links();
        self.inflict(Fault::MendRestore);
        self.env.cue("done: trusted disks");
    }
}
