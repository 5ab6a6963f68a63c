use super::*;
use kestrel_log::{LogEntry, Position};

const EARLIER_TRY: HistoryId = HistoryId(1 << 37);

/// A log of five voters that ends at this index, in the original history.
fn log(last: u64) -> Outline {
    let mut base = Position::default();
    base.membership.voters = (1..=5).map(NodeId).collect();
    let body = Body::Venue(Entry::Requests(std::iter::empty::<&Request>().collect()));
    let entries = (1..=last).map(|index| LogEntry { index, term: 1, body: body.clone() }).collect();
    Outline { base, is_reset: false, has_state: true, is_lost: false, entries, commit: 0, term: 1 }
}

/// The history that an earlier try began after entry 9.
fn earlier_try() -> Begun {
    let origin = Some(Origin { index: 10, term: 2, ..Origin::default() });
    Begun { id: EARLIER_TRY, origin, founders: (1..=5).map(NodeId).collect() }
}

/// A log that has that history's first entries.
fn forked() -> Outline {
    let (mut log, body) = (log(9), Body::Venue(Entry::Fork(EARLIER_TRY)));
    log.entries.extend([10, 11].map(|index| LogEntry { index, term: 2, body: body.clone() }));
    log
}

/// A folder's history, its log, and whether it was empty at an earlier try.
type Folder = (Begun, Outline, bool);

/// What the last of these replicas does, once all have read their records.
fn step(folders: Vec<Folder>, absent: Absent) -> Step {
    step_knowing(folders, absent, &Findings::default())
}

fn step_knowing(folders: Vec<Folder>, absent: Absent, records: &Findings) -> Step {
    let ticket = |number| Ticket { number, time: Millis(1_800_000_000_000) };
    let trusted = (1..).zip(&folders).map(|(id, (joined, log, was_empty))| {
        (NodeId(id), Trusted::new(ticket(id), joined, log, *was_empty))
    });
    let mut all = BTreeMap::from_iter(trusted);
    let own = (NodeId(folders.len() as u64), &folders.last().unwrap().1);
    loop {
        let claims = all.iter().map(|(id, it)| (*id, Claim::Trusted(it.clone().into()))).collect();
        match all[&own.0].hear(own, &claims, Absent { is_calm: true, ..absent }) {
            Step::ReadRecords(place) => {
                all.values_mut()
                    .for_each(|it| it.findings = Some((place.clone(), records.clone())));
            }
            step => return step,
        }
    }
}

fn original(last: u64) -> Folder {
    (Begun::default(), log(last), false)
}

#[track_caller]
fn assert_awaits(step: Step, whom: &str) {
    let words = format!("replicas {whom}, which may have a better log");
    assert!(matches!(&step, Step::Wait(it) if it.contains(&words)), "{step:?}");
}

#[test]
fn replicas_that_were_still_copying_after_an_earlier_try_wait_for_the_survivors() {
    let half_a_log = || (earlier_try(), log(4), false);
    let no_state = || (earlier_try(), Outline { has_state: false, ..forked() }, false);
    let no_archive = || (earlier_try(), forked(), true);
    for folder in [half_a_log, no_state, no_archive] {
        let three = || vec![folder(), folder(), folder()];
        assert_awaits(step(three(), Absent::default()), "4, 5");
        let without = Absent { without: &[NodeId(4), NodeId(5)], ..Absent::default() };
        assert!(matches!(step(three(), without), Step::Join(..)));
    }
}

#[test]
fn a_decider_that_was_restarted_does_not_wait_for_a_survivor_that_has_yet_to_join_its_history() {
    let folders = [0, 0, 0, 7].map(original).into_iter().chain([(earlier_try(), forked(), false)]);
    let step = step(folders.collect(), Absent::default());
    assert!(matches!(step, Step::Join(_, _, Some(_))), "{step:?}");
}

#[test]
fn a_voter_that_has_answered_is_not_left_out_while_it_restarts() {
    let three = || [5, 5, 5].map(original).into();
    assert!(matches!(step(three(), Absent::default()), Step::Join(..)));
    assert_awaits(step(three(), Absent { heard: &[NodeId(4)], ..Absent::default() }), "4");
}

#[test]
fn only_a_majority_of_sound_logs_leaves_out_a_voter_that_was_never_heard() {
    let damaged = || (Begun::default(), Outline { is_lost: true, ..log(5) }, false);
    assert_awaits(step([0, 0, 5, 5].map(original).into(), Absent::default()), "5");
    assert_awaits(step(vec![original(5), damaged(), original(5)], Absent::default()), "4, 5");
}

#[test]
fn five_whole_logs_do_not_tell_how_the_venue_ended_if_the_records_go_further() {
    let end = BlockId { number: BlockNumber(201), lane: Lane::Fast };
    let records = Findings { end: (HistoryId::ORIGINAL, end), ..Findings::default() };
    let step = step_knowing([9; 5].map(original).into(), Absent::default(), &records);
    let Step::Join(_, _, Some((sequel, _))) = step else { panic!("{step:?}") };
    assert!(sequel.findings.unknown_after().is_some());
}
