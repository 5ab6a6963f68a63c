//! A hand-over that the operator asked for. One try gives the successor only a moment, which a busy
//! one can miss, so the leader tries again until the command's time is up.

use super::CONTROL_PATIENCE;
use crate::Now;
use kestrel_consensus::{ChangeError, Consensus};
use kestrel_types::{NodeId, client_wire::CONTROL_PENDING};
use std::time::Duration;

/// Nothing is logged during a try, so tries are this far apart.
const RETRY_AFTER: Duration = Duration::from_millis(600);
/// How long it waits for a follower to be fit, before it refuses.
const REFUSE_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Handover {
    to: Option<NodeId>,
    asked_at: Duration,
    /// The term in which it last tried, and when.
    tried: Option<(u64, Duration)>,
}

impl Handover {
    pub fn new(to: Option<NodeId>, now: Now) -> Self {
        Self { to, asked_at: now.elapsed, tried: None }
    }

    /// Whether a try began at this very moment.
    pub fn has_tried_at(&self, now: Now) -> bool {
        self.tried.is_some_and(|(_, at)| at == now.elapsed)
    }

    /// Tries if that is due, and gives the command's answer once there is one.
    pub fn pursue(
        &mut self,
        own: NodeId,
        consensus: &mut Consensus,
        now: Now,
    ) -> Option<Result<(), String>> {
        let (status, waited) = (consensus.status(now), now.elapsed - self.asked_at);
        if self
            .tried
            .is_none_or(|(term, at)| term == status.term && now.elapsed >= at + RETRY_AFTER)
        {
            use ChangeError::*;
            match consensus.hand_over(now, self.to) {
                Ok(()) => self.tried = Some((status.term, now.elapsed)),
                Err(_) if self.tried.is_some() => {}
                Err(Busy | NoSuccessor | NotLevel(_)) if waited < REFUSE_AFTER => return None,
                Err(Trails(_)) if waited < CONTROL_PATIENCE => return None,
                Err(why) => return Some(Err(why.to_string())),
            }
        }
        if status.leader.is_some_and(|leader| self.to.map_or(leader != own, |to| leader == to)) {
            return Some(Ok(()));
        }
        (waited > CONTROL_PATIENCE).then(|| Err(CONTROL_PENDING.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_consensus::{Config, Effect, Start};
    use kestrel_disk::SimDisk;
    use kestrel_log::{Log, Options, Position, Witness};
    use kestrel_types::{Genesis, Millis};
    use std::{ops::Range, sync::Arc};

    /// Two voters. The follower's disk stores nothing during the first range, and it is not fit to lead
    /// during the second. The command comes at 2,000 ms.
    fn answer(hangs: Range<u64>, is_unfit: Range<u64>) -> Result<(), String> {
        answer_among([1, 2], hangs, is_unfit)
    }

    /// With more voters, that follower is the one after the leader, and the command names it.
    fn answer_among<const N: usize>(
        ids: [u64; N],
        hangs: Range<u64>,
        is_unfit: Range<u64>,
    ) -> Result<(), String> {
        let (ids, disk) = (ids.map(NodeId), || Arc::new(SimDisk::new(0)));
        let mut nodes = ids.map(|id| {
            let genesis = Genesis { keys: Vec::new(), time: Millis::ZERO };
            let config =
                Config { start: Start::Create, ..Config::new(id, id.0, ids.into(), genesis) };
            let (_, log) = Log::open(disk(), Witness::on(disk()), Options::new(id, 0)).unwrap();
            (Consensus::new(config, log, &Position::default(), Now::default()), None)
        });
        let mut command = None;
        let step = |ms| {
            let now = Now { elapsed: Duration::from_millis(ms), wall: Millis(1_000 + ms) };
            for at in 0..N {
                let follows = nodes[at].0.status(now).leader == Some(ids[(at + N - 1) % N]);
                let (node, unsynced) = &mut nodes[at];
                node.set_lag((!(follows && is_unfit.contains(&ms))).then_some(Duration::ZERO));
                if let Some(number) = unsynced.take_if(|_| !(follows && hangs.contains(&ms))) {
                    node.written(now, number);
                }
                node.tick(now);
                while let Some(effect) = nodes[at].0.poll() {
                    match effect {
                        Effect::Write(write) => nodes[at].1 = Some(write.number),
                        Effect::Send { to, message } => {
                            nodes[to.0 as usize - 1].0.receive(now, ids[at], message)
                        }
                        _ => {}
                    }
                }
            }
            if ms == 2_000 {
                let leader = nodes[0].0.status(now).leader.unwrap();
                let named = (N > 2).then_some(ids[leader.0 as usize % N]);
                command = Some((leader, Handover::new(named, now)));
            }
            let (leader, handover) = command.as_mut()?;
            handover.pursue(*leader, &mut nodes[leader.0 as usize - 1].0, now)
        };
        (0..10_000).find_map(step).unwrap()
    }

    #[test]
    fn a_named_successor_that_trails_has_the_commands_whole_time_to_catch_up() {
        assert_eq!(answer_among([1, 2, 3], 1_500..5_000, 0..0), Ok(()));
        let refusal = answer_among([1, 2, 3], 1_500..10_000, 0..0).unwrap_err();
        assert!(refusal.contains("does not keep up"), "{refusal}");
    }

    #[test]
    fn a_successor_that_misses_its_moment_gets_another() {
        assert_eq!(answer(1_800..2_400, 0..0), Ok(()));
        assert_eq!(answer(0..0, 1_800..2_400), Ok(()));
        assert_eq!(answer(1_800..10_000, 0..0), Err(CONTROL_PENDING.into()));
        assert_eq!(answer(0..0, 1_800..10_000), Err(ChangeError::NoSuccessor.to_string()));
    }
}
