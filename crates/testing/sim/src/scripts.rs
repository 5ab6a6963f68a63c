//! Fixed runs of faults, for what random storms reach too seldom. Each keeps a cause that they found.

use crate::{
    boundaries,
    env::{Env, Place, ms},
    faults::{Fault, Loss},
    host::Death,
    plots::Plot,
};
use kestrel_replica::Kind;
use kestrel_types::{NodeId, node_wire::Control};

/// A run's only faults.
#[derive(Clone, Copy, Debug)]
pub enum Script {
    /// Four replicas fall behind. The fifth stops archiving before they come for its changes, and
    /// then loses its disk.
    LoneExecutor,
    /// Of two voters, one has never checkpointed. The other has a bit flipped in the log behind its
    /// checkpoint, and then in that checkpoint.
    LoneState,
    /// A replica fetches a checkpoint while its archive is stuck, and then loses power.
    HastyCheckpoint,
    /// A replica is away for over a minute, and the log can reach it only in tiny pieces.
    LongWayBehind,
    /// Both founders are replaced. After a restore they are started empty, as they first were.
    RetiredFounders,
    /// A venue of earlier rules is restored by the newest build, and one founder dies as it begins.
    RestoredOldRules,
    /// Right after a restore, a bit flips in the part of a log that begins the new history.
    LostBranch,
    /// All are killed, and a bit flips in every log. Two are then started alone, and stopped again.
    DamagedLogs,
    /// The same, where no checkpoint covers the damage. So most runs have no sound majority.
    DamagedLogsAndNoCheckpoint,
    /// Three sites are 70 ms apart, with the gateways in the first. The leader's, which is the second,
    /// goes dark for two seconds.
    LostSite,
    /// The same, where clients may outrun the log.
    LostSiteWithAnyLog,
    /// In the same sites, the operator puts the lead far from the gateways. Ten seconds later that
    /// leader's links become slow.
    SlowLeader,
    /// The backup's store fails for a second, and a replica dies. The venue is then restored from that backup.
    Shipped,
    /// Bits flip in the checkpoint of the replica that is about to ship the backup's first one.
    RottenShipper,
    /// While the backup's store fails, each of three replicas in turn is rebuilt, without the log that it lacks.
    LongLostBucket,
    /// One of three replicas dies with its newest blocks unconfirmed. While it is away, the others'
    /// logs are trimmed and their archives rot.
    LastWitness,
    /// The same, but its log's disk stalls just before, so that it archives blocks which it never logs.
    UnloggedWitness,
    /// From the fifth second on, the leader and a follower run for 20 ms in every 50.
    LimpingLeader,
    /// Their executors are slow instead.
    SlowExecutors,
    /// All five limp, and have slow executors.
    CrowdedHost,
    /// The leader's executor stops, and so does the disk of the first follower.
    StuckLeader,
    /// The leader's archivist stops, so that its executor pauses eight seconds later.
    StuckArchive,
    /// Every other boundary's leader is struck at any point of it, and often its successor too.
    BrokenBoundaries,
    /// Every third boundary's leader is lost before its seal, while the other four are level.
    DyingLeaders,
    /// Every sync of every log takes from 400 to 900 ms, and the operator hands the lead over.
    SlowDisks,
    /// The links carry from 3 to 10 kB of log a second.
    NarrowLinks,
    /// Three replicas die at any point of a hand-over or an election, often among slow disks.
    MajorityLostBetweenLeaders,
}

impl Script {
    pub(crate) fn founders(self) -> usize {
        match self {
            Self::LoneState | Self::RetiredFounders => 2,
            Self::LastWitness | Self::UnloggedWitness | Self::LongLostBucket => 3,
            _ => 5,
        }
    }

    /// Whether all is quick but for its faults, so that their effect can be told apart.
    pub(crate) fn is_of_slowness(self) -> bool {
        matches!(
            self,
            Self::LimpingLeader
                | Self::SlowExecutors
                | Self::CrowdedHost
                | Self::StuckLeader
                | Self::StuckArchive
                | Self::SlowDisks
                | Self::NarrowLinks
                | Self::MajorityLostBetweenLeaders
        )
    }

    pub(crate) fn storm(self) -> std::time::Duration {
        ms(match self {
            Self::LongWayBehind => 80_000,
            Self::LostSite | Self::LostSiteWithAnyLog | Self::SlowLeader => 35_000,
            Self::LongLostBucket => 22_000,
            Self::CrowdedHost | Self::SlowDisks => 20_000,
            Self::NarrowLinks | Self::MajorityLostBetweenLeaders => 12_000,
            Self::HastyCheckpoint | Self::LimpingLeader | Self::SlowExecutors => 9_000,
            Self::Shipped | Self::BrokenBoundaries | Self::DyingLeaders => 15_000,
            Self::StuckArchive => 15_000,
            _ => 8_000,
        })
    }

    fn plot_of_a_witness(self, env: &mut Env) -> Vec<(u64, Fault)> {
        let rots = [NodeId(2), NodeId(3)].repeat(env.pick(&[30, 60])).into_iter().map(Fault::Rot);
        let (dies_at, rots_at) = (env.draw(1_900..2_200), env.pick(&[3_200, 4_500]));
        let dies_at = env.pick(&[1_950, 2_100, dies_at, dies_at]);
        let away = (dies_at, Fault::Away(NodeId(1), Death { power: false, down_for: ms(6_000) }));
        let stall = (dies_at - 250, Fault::Stall(vec![NodeId(1)], Kind::LogWriter, ms(400)));
        let stall = matches!(self, Self::UnloggedWitness).then_some(stall);
        rots.map(|fault| (rots_at, fault)).chain([away]).chain(stall).collect()
    }

    pub(crate) fn plot(self, env: &mut Env) -> Plot {
        let (first, second, others) = (NodeId(1), NodeId(2), (2..=5).map(NodeId));
        let down = |power, for_ms| Death { power, down_for: ms(for_ms) };
        let plot = match self {
            Self::LoneExecutor => vec![
                (1_500, Fault::Stall(others.collect(), Kind::Executor, ms(4_500))),
                (2_800, Fault::Stall(vec![first], Kind::Archivist, ms(5_000))),
                (7_500, Fault::Harm(first, Loss::Wipe, down(false, 100))),
            ],
            Self::LoneState => vec![
                (600, Fault::Stall(vec![second], Kind::Checkpointer, ms(9_000))),
                (5_000, Fault::Away(second, down(false, 1_000))),
                (5_000, Fault::FlipBit(first, "log")),
                (5_000, Fault::Away(first, down(false, 10))),
                (5_500, Fault::FlipBit(first, "checkpoint")),
                (5_500, Fault::Away(first, down(false, 10))),
            ],
            Self::BrokenBoundaries => return repeated(boundaries::any_ambush, 2_000, env),
            Self::DyingLeaders => return repeated(boundaries::fatal_ambush, 3_500, env),
            Self::LongWayBehind => vec![(1_000, Fault::Away(first, down(false, 80_000)))],
            Self::RetiredFounders => {
                let add = |id| Fault::Ask(Control::AddObserver { id, address: "spare".into() });
                let [third, fourth] = [3, 4].map(NodeId);
                vec![
                    (900, add(third)),
                    (1_200, add(fourth)),
                    (3_000, Fault::Ask(Control::Promote(third))),
                    (3_500, Fault::Ask(Control::Promote(fourth))),
                    (4_000, Fault::HandOver(Some(third))),
                    (5_000, Fault::Ask(Control::Remove(first))),
                    (5_500, Fault::Ask(Control::Remove(second))),
                    (6_500, Fault::Restore),
                    (6_500, Fault::LeaveCreateOn(first)),
                    (6_500, Fault::LeaveCreateOn(second)),
                ]
            }
            Self::RestoredOldRules => {
                let at = env.draw(3_000..4_000);
                vec![
                    (at, Fault::Restore),
                    (at + env.draw(300..900), Fault::Away(first, down(false, 10))),
                ]
            }
            Self::LostBranch => vec![
                (3_050, Fault::Restore),
                (4_100, Fault::FlipBit(first, "log/000000000002")),
                (4_100, Fault::Away(first, down(false, 10))),
            ],
            Self::DamagedLogsAndNoCheckpoint => {
                let stall =
                    Fault::Stall((1..=5).map(NodeId).collect(), Kind::Checkpointer, ms(4_400));
                return [(ms(600), stall)].into_iter().chain(Self::DamagedLogs.plot(env)).collect();
            }
            Self::DamagedLogs => {
                let away =
                    |id: NodeId| Fault::Away(id, down(false, if id.0 > 2 { 1_500 } else { 10 }));
                let all = (1..=5).map(NodeId).flat_map(|id| [away(id), Fault::SpoilLog(id)]);
                let again = [first, second].map(|id| (5_400, Fault::Away(id, down(false, 500))));
                all.map(|fault| (4_900, fault)).chain(again).collect()
            }
            Self::LostSite | Self::LostSiteWithAnyLog => vec![
                (2_000, Fault::HandOver(Some(NodeId(4)))),
                (4_000, Fault::DarkSite(1, ms(2_000))),
            ],
            Self::SlowLeader => vec![
                (2_000, Fault::HandOver(Some(NodeId(4)))),
                // The first is refused if that replica has yet to join.
                (8_000, Fault::HandOver(Some(NodeId(4)))),
                (12_000, Fault::SlowLinks(NodeId(4), ms(125), ms(30_000))),
            ],
            Self::Shipped => vec![
                (5_000, Fault::FailBucket(Some(4))),
                (6_000, Fault::FailBucket(None)),
                (7_000, Fault::Away(second, down(true, 4_000))),
                (13_000, Fault::Restore),
            ],
            Self::LongLostBucket => vec![
                (3_000, Fault::FailBucket(Some(0))),
                (9_000, Fault::Harm(first, Loss::Wipe, down(false, 100))),
                (13_000, Fault::Harm(second, Loss::Wipe, down(false, 100))),
                (17_000, Fault::Harm(NodeId(3), Loss::Wipe, down(false, 100))),
                (20_000, Fault::FailBucket(None)),
            ],
            Self::RottenShipper => vec![
                (1_000, Fault::HandOver(Some(NodeId(5)))),
                (2_800, Fault::FlipBit(first, "checkpoint")),
                (2_800, Fault::FlipBit(first, "checkpoint")),
            ],
            Self::LastWitness | Self::UnloggedWitness => self.plot_of_a_witness(env),
            Self::HastyCheckpoint => {
                let (one, rest) = (vec![Place::Replica(first)], others.map(Place::Replica));
                vec![
                    (900, Fault::Cut(one, rest.collect(), true, ms(5_000))),
                    // The skip needs the archivist, so that stalls between the skip and the fetch.
                    (5_800, Fault::Stall(vec![first], Kind::Checkpointer, ms(1_100))),
                    (6_800, Fault::Stall(vec![first], Kind::Archivist, ms(2_000))),
                    (8_500, Fault::Away(first, down(true, 10))),
                ]
            }
            _ => crate::slowness::plot(self, env),
        };
        plot.into_iter().map(|(at, fault)| (ms(at), fault)).collect()
    }
}

/// From the fourth second, when calls have begun to settle, to the fourteenth.
fn repeated(draw: fn(&mut Env) -> Plot, every_ms: usize, env: &mut Env) -> Plot {
    let at = |start| draw(env).into_iter().map(move |(delay, fault)| (ms(start) + delay, fault));
    (4_000..14_000).step_by(every_ms).flat_map(at).collect()
}
