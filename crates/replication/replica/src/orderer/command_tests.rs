//! The operator's commands to a leader, one of whose followers has trouble.

use super::*;
use kestrel_consensus::{ChangeError, Config, Effect, Start};
use kestrel_disk::SimDisk;
use kestrel_log::{Log, Options, Position, Witness};
use kestrel_types::client_wire::CONTROL_PENDING;
use std::{ops::Range, result::Result, sync::Arc};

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
    outcome(ids, [hangs, is_unfit], |roles, _, now| {
        let mut handover = Handover::new((N > 2).then_some(roles[1]), now);
        Box::new(move |consensus, now| handover.pursue(roles[0], consensus, now))
    })
}

type Pursuit<T> = Box<dyn FnMut(&mut Consensus, Now) -> Option<T>>;

/// `begin` gets the voters, from the leader on.
fn outcome<const N: usize, T>(
    ids: [u64; N],
    [hangs, is_unfit]: [Range<u64>; 2],
    begin: impl Fn([NodeId; N], &mut Consensus, Now) -> Pursuit<T>,
) -> T {
    let (ids, disk) = (ids.map(NodeId), || Arc::new(SimDisk::new(0)));
    let mut nodes = ids.map(|id| {
        let genesis = Genesis { keys: Vec::new(), time: Millis::ZERO };
        let config = Config { start: Start::Create, ..Config::new(id, id.0, ids.into(), genesis) };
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
            let leader = nodes[0].0.status(now).leader.unwrap().0 as usize - 1;
            let roles = std::array::from_fn(|at| ids[(leader + at) % N]);
            command = Some((leader, begin(roles, &mut nodes[leader].0, now)));
        }
        let (leader, pursue) = command.as_mut()?;
        pursue(&mut nodes[*leader].0, now)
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

#[test]
fn a_successor_that_fails_for_seconds_during_a_try_does_not_get_the_lead_at_its_return() {
    let answer = |until| answer_among([1, 2, 3], 1_900..until, 2_010..until);
    assert_eq!(answer(3_500), Ok(()));
    assert!(answer(5_000).unwrap_err().contains("is unreachable or has not caught up"));
}

#[test]
fn a_change_of_members_does_not_count_on_a_disk_that_has_just_hung() {
    let remove_the_third = |hangs| {
        outcome([1, 2, 3], [hangs, 0..0], |[_, _, third], consensus, now| {
            let changing = Changing::new(Change::Remove(third), consensus, now);
            Box::new(move |consensus, now| changing.pursue(consensus, now))
        })
    };
    assert_eq!(remove_the_third(1_999..10_000), Err(ChangeError::NoMajority));
    assert!(remove_the_third(1_999..3_000).is_ok());
}
