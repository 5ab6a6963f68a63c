//! Shippers of one log, which the test drives by hand. The simulator covers bases and whole restores.

use super::{gaps::Gaps, log_shipper::LOOK_EVERY, place::*, *};
use crate::board::{Ordering, Pen};
use crate::{helpers::LogWriter, stage::*};
use kestrel_checkpoint::{Stamp, Tuning};
use kestrel_disk::{Disk, SimDisk};
use kestrel_log::{Body, Log, LogEntry, Options, Position, Witness, Write};
use kestrel_types::{node_wire::ReplicaRole, *};
use std::sync::Arc;

const HISTORY: HistoryId = HistoryId::ORIGINAL;

fn empty_log() -> Log {
    let disk = || Arc::new(SimDisk::new(0));
    Log::open(disk(), Witness::on(disk()), Options::new(NodeId(1), 0)).unwrap().0
}

fn place_on(bucket: &SimDisk) -> BackupPlace {
    BackupPlace(Store::on_disk(Arc::new(bucket.clone()), "backup"))
}

/// Its name is all that these tests need of a base.
fn name_base(place: &BackupPlace, at: &Position) {
    let boundary = Boundary(at.cursor.block.0 / BLOCKS_PER_BOUNDARY);
    let upload = Upload { history: HISTORY, boundary, salt: 0 };
    let base = BaseName { boundary, index: at.index, time: at.cursor.time, upload };
    place.0.replace(&base.name(), "base".into()).unwrap();
}

/// Three replicas, of which the first leads.
struct Venue {
    place: BackupPlace,
    disk: Arc<SimDisk>,
    logs: Vec<(LogWriter, Pen<Option<u64>>)>,
    end: Position,
    now: Duration,
    clock_error_ms: u64,
    replicas: Vec<(LogShipper, Board, Pen<Ordering>)>,
    gaps: Vec<Gaps>,
}

impl Venue {
    fn new(bucket: &SimDisk) -> Self {
        Self::on(bucket, Arc::new(SimDisk::new(0)))
    }

    fn on(bucket: &SimDisk, disk: Arc<SimDisk>) -> Self {
        let (place, mut logs, mut gaps) = (place_on(bucket), Vec::new(), Vec::new());
        let config = BackupConfig {
            place: place.clone(),
            records: place.0.clone(),
            cluster: "venue".into(),
            hosts: vec!["east".into()],
            base_boundaries: 1,
            keep: Millis(0),
        };
        let replica = |id| {
            let board = Board::default();
            board.executing.take_pen().post(|it| it.has_machine = true);
            board.judging.take_pen().post(|it| it.level_after = Some(0));
            let pen = board.ordering.take_pen();
            pen.post(|it| {
                (it.role, it.leader) = (ReplicaRole::Follower, Some(NodeId(1)));
                it.membership.voters = [1, 2, 3].map(NodeId).into();
            });
            let (who, log) = ((NodeId(id), HISTORY), empty_log());
            let shipper = LogShipper::new(who, &config, &board, (disk.clone(), log.reader()));
            gaps.push(Gaps::new(who, &place, &board, log.reader()));
            logs.push((LogWriter::new(log, &board), board.spare.take_pen()));
            (shipper, board, pen)
        };
        let replicas = [1, 2, 3].map(replica).into();
        name_base(&place, &Position::default());
        Self {
            place,
            disk,
            logs,
            end: Position::default(),
            now: Duration::ZERO,
            clock_error_ms: 0,
            replicas,
            gaps,
        }
    }

    /// Before each look, one block of so many entries commits. Its time is the look's.
    fn run(&mut self, looks: u32, entries: u64, alive: &[usize]) {
        for _ in 0..looks {
            self.now += LOOK_EVERY;
            let time = Millis(self.now.as_millis() as u64 + self.clock_error_ms);
            // None ends a boundary, which would need a seal.
            let block = BlockNumber((self.end.cursor.block.0 + 1) | 1);
            let close = Body::Venue(Entry::Close { block, time });
            let bodies = (1..entries).map(|_| Body::Noop).chain([close]).zip(self.end.index + 1..);
            let entries =
                Vec::from_iter(bodies.map(|(body, index)| LogEntry { index, term: 1, body }));
            entries.iter().for_each(|entry| self.end.advance(entry));
            self.write(&Write { entries, ..Write::default() });
            for id in alive {
                let (shipper, _, pen) = &mut self.replicas[id - 1];
                pen.post(|it| it.stored_commit = self.end.index);
                shipper.remember(self.now, time);
                while shipper.look(self.now) {}
                while self.gaps[id - 1].step(self.now).unwrap_or(false) {}
            }
        }
    }

    fn write(&mut self, write: &Write) {
        for (writer, _) in &mut self.logs {
            writer.handle(write.clone(), &mut Idle).unwrap();
            writer.work(&mut Idle).unwrap();
        }
    }

    /// Consensus drops its whole log. So many replicas, from the first on, have no room to spare.
    fn trim(&mut self, cramped: usize) {
        self.logs[..cramped].iter().for_each(|(_, spare)| spare.post(|it| *it = Some(0)));
        self.write(&Write { trim: Some(self.end.clone().into()), ..Write::default() });
    }

    fn checkpoint(&self) {
        let mut store =
            kestrel_checkpoint::Store::open(self.disk.clone(), Tuning::default()).unwrap();
        let (boundary, position) = (Boundary(1), self.end.encode().into());
        store.add_run(Stamp { boundary, position, ..<_>::default() }, &<_>::default()).unwrap();
        store.commit(boundary).unwrap();
    }

    /// Hides the claim and the head, or shows them again.
    fn set_mounted(&self, is_mounted: bool) {
        for name in [format!("histories/{}", HISTORY.0), head_name(HISTORY)] {
            let mut names = [name.replace('/', "-"), name];
            names.rotate_left(usize::from(!is_mounted));
            self.place.0.rename(&names[0], &names[1]).unwrap();
        }
    }

    fn head(&self) -> Head {
        self.place.get(&head_name(HISTORY)).unwrap()
    }

    /// The time of the last block that a restore would get.
    fn reach(&self, at: Option<u64>) -> u64 {
        let end = at.map(|at| self.last_by(at).unwrap());
        self.place.fetch_log((HISTORY, Position::default()), end, &mut empty_log()).unwrap().0.0
    }

    fn last_by(&self, at: u64) -> anyhow::Result<u64> {
        let (bases, records) = (self.place.bases_of(HISTORY)?, |_: &str| Ok(self.place.0.clone()));
        Ok(self.place.last_by(Millis(at), &bases, &records)?.index)
    }

    /// The two times that a restore offers instead.
    fn choices(&self, at: u64) -> [u64; 2] {
        let Ambiguous { pass, jump } = self.last_by(at).unwrap_err().downcast().unwrap();
        [pass.0, jump.0]
    }

    fn alarm(&self) -> Option<String> {
        alarms(&self.replicas[2].1, self.now).pop().map(|it| it.detail)
    }
}

#[test]
fn one_follower_ships_each_entry_once_and_a_restore_ends_at_the_time_asked_for() {
    let mut venue = Venue::new(&SimDisk::new(0));
    venue.run(40, 1_000, &[1, 2, 3]);
    assert_eq!(venue.head().shipper, NodeId(2));
    let folder = |it| venue.place.numbers_in(&log_folder(HISTORY, it * FOLDER_ENTRIES)).unwrap();
    assert_eq!((0..3).flat_map(folder).map(|[first, last]| last + 1 - first).sum::<u64>(), 40_000);
    let reached = [Some(8_999), Some(9_000), None].map(|at| venue.reach(at));
    assert_eq!(reached, [8_500, 9_000, 20_000]);
}

#[test]
fn the_backup_stays_within_five_seconds_as_its_shippers_die_and_then_leaves_the_leader() {
    let mut venue = Venue::new(&SimDisk::new(0));
    venue.run(10, 1, &[1, 2, 3]);
    for (alive, shipper) in [(&[1, 3][..], 3), (&[1], 1), (&[2, 1], 2)] {
        for _ in 0..20 {
            venue.run(1, 1, alive);
            assert!(venue.end.cursor.time.0 - venue.reach(None) < 5_000);
        }
        assert_eq!(venue.head().shipper, NodeId(shipper));
    }
}

#[test]
fn a_store_that_fails_or_hangs_raises_the_alarm_and_is_then_caught_up() {
    let bucket = SimDisk::new(0);
    let mut venue = Venue::new(&bucket);
    venue.run(10, 1, &[1, 2, 3]);
    venue.run(25, 1, &[]);
    assert!(venue.alarm().unwrap().contains("does not answer"));
    bucket.set_capacity(Some(1 << 29));
    venue.run(5, 1, &[1, 2, 3]);
    assert!(alarms(&venue.replicas[1].1, venue.now)[0].detail.contains("under 1 GiB"));
    assert_eq!(venue.reach(None), 5_000, "it leaves the last of a volume alone");
    bucket.set_capacity(None);
    venue.run(2, 1, &[1, 2, 3]);
    assert_eq!((venue.alarm(), venue.reach(None)), (None, 21_000));
}

#[test]
fn an_outage_of_ten_minutes_loses_no_moment_and_the_log_then_shrinks_again() {
    let mut venue = Venue::new(&SimDisk::new(0));
    venue.run(10, 1, &[1, 2, 3]);
    for _ in 0..60 {
        venue.run(20, 1, &[]);
        venue.trim(0);
    }
    venue.run(30, 1, &[1, 2, 3]);
    for at in [5_500, 300_000, 620_000] {
        assert_eq!(venue.reach(Some(at)), at);
    }
    assert!(venue.replicas.iter().all(|it| it.0.log.base() == 1_210));
}

#[test]
fn a_gap_is_left_only_if_no_replica_has_the_entries() {
    for (trimmed, since) in [(2, 0), (3, 30)] {
        let mut venue = Venue::new(&SimDisk::new(0));
        venue.run(10, 1, &[1, 2, 3]);
        venue.run(20, 1, &[]);
        venue.checkpoint();
        venue.trim(trimmed);
        venue.run(20, 1, &[1, 2, 3]);
        assert_eq!((venue.head().since, venue.head().end.index), (since, 50));
        assert_eq!(venue.alarm().is_some_and(|it| it.contains("entry 11 to 30")), since > 0);
    }
}

#[test]
fn a_shipper_that_is_far_keeps_its_job_but_one_that_falls_ever_further_behind_does_not() {
    let mut venue = Venue::new(&SimDisk::new(0));
    venue.run(10, 1, &[1, 2, 3]);
    // It ships every 2 s, in which the venue commits four entries.
    for (entries, shipper) in [(4, 2), (2, 3)] {
        for _ in 0..15 {
            venue.run(4, 1, &[1, 3]);
            let (slow, _, pen) = &mut venue.replicas[1];
            pen.post(|it| it.stored_commit += entries);
            slow.look(venue.now);
        }
        assert_eq!(venue.head().shipper, NodeId(shipper));
    }
}

#[test]
fn a_head_that_a_paused_replica_sets_back_leaves_no_gap() {
    let mut venue = Venue::new(&SimDisk::new(0));
    venue.run(10, 1, &[3]);
    let old = venue.head();
    venue.run(20, 1, &[1, 2]);
    venue.trim(3);
    venue.place.put(&head_name(HISTORY), &old).unwrap();
    venue.run(1, 1, &[1, 2]);
    assert_eq!((venue.head().since, venue.head().end.index), (0, 31));
}

#[test]
fn a_damaged_piece_ends_the_log() {
    let bucket = SimDisk::new(0);
    let mut venue = Venue::new(&bucket);
    venue.run(20, 1, &[2]);
    bucket.flip_bit(&format!("backup/{}", piece_name(HISTORY, [15, 15]))).unwrap();
    assert_eq!(venue.reach(None), 7_000);
}

#[test]
fn another_run_of_the_same_history_ships_nothing_and_says_so() {
    let bucket = SimDisk::new(0);
    Venue::new(&bucket).run(30, 1, &[2]);
    let (mut second, before) = (Venue::new(&bucket), bucket.used_bytes().unwrap());
    second.now = Duration::from_secs(100);
    second.run(25, 1, &[3]);
    assert!(second.alarm().is_some());
    second.run(25, 1, &[3]);
    assert!(second.alarm().unwrap().contains("another run"));
    assert_eq!(bucket.used_bytes().unwrap(), before);
}

#[test]
fn a_gap_is_filled_by_a_replica_that_comes_back_with_the_entries() {
    let mut venue = Venue::new(&SimDisk::new(0));
    venue.run(10, 1, &[1, 2, 3]);
    venue.run(20, 1, &[]);
    venue.checkpoint();
    venue.trim(1);
    venue.run(30, 1, &[1]);
    assert_eq!((venue.head().since, venue.reach(None)), (30, 5_000));
    venue.run(20, 1, &[1, 2, 3]);
    assert_eq!(venue.reach(None), 40_000);
    assert!(venue.replicas.iter().all(|it| it.0.log.base() == 30));
}

#[test]
fn a_gap_is_filled_by_replicas_that_never_saw_it_arise() {
    let mut venue = Venue::new(&SimDisk::new(0));
    venue.run(10, 1, &[1]);
    venue.run(20, 1, &[]);
    venue.checkpoint();
    venue.trim(1);
    venue.run(30, 1, &[1]);
    // The others look for the first time, as after a restart.
    venue.run(20, 1, &[1, 2, 3]);
    assert_eq!(venue.reach(None), 40_000);
    assert_eq!(venue.alarm(), None);
}

#[test]
fn a_piece_that_goes_missing_is_sent_again_or_named_until_it_has_aged_out() {
    let mut venue = Venue::new(&SimDisk::new(0));
    venue.run(20, 1, &[1, 2, 3]);
    let lose =
        |venue: &Venue| venue.place.0.rename(&piece_name(HISTORY, [15, 15]), "lost").unwrap();
    lose(&venue);
    venue.run(40, 1, &[1, 2, 3]);
    assert_eq!((venue.alarm(), venue.reach(None)), (None, 30_000));

    venue.trim(0);
    lose(&venue);
    venue.run(60, 1_000, &[1, 2, 3]);
    assert!(venue.alarm().unwrap().contains("1 gap(s) from entry 15 to 15"));
    name_base(&venue.place, &venue.end);
    venue.place.expire(HISTORY, venue.end.cursor.time).unwrap();
    venue.run(21, 1, &[1, 2, 3]);
    assert_eq!(venue.alarm(), None);
}

#[test]
fn a_damaged_piece_is_sent_again_or_named_by_every_replica() {
    let bucket = SimDisk::new(0);
    let mut venue = Venue::new(&bucket);
    let damage = |at| bucket.flip_bit(&format!("backup/{}", piece_name(HISTORY, [at; 2]))).unwrap();
    venue.run(20, 1, &[1, 2, 3]);
    [14, 15].into_iter().for_each(|at| _ = damage(at));
    venue.run(40, 1, &[1, 2, 3]);
    assert_eq!((venue.alarm(), venue.reach(None)), (None, 30_000));

    name_base(&venue.place, &venue.end);
    venue.run(60, 1_000, &[1, 2, 3]);
    venue.trim(0);
    damage(18);
    venue.run(120, 1, &[1, 2, 3]);
    assert!(venue.alarm().unwrap().contains("1 gap(s) from entry 18 to 18"));
}

#[test]
fn a_bare_mount_point_gets_nothing_and_the_log_is_kept_for_the_volume() {
    let mut venue = Venue::new(&SimDisk::new(0));
    venue.run(10, 1, &[1, 2, 3]);
    venue.set_mounted(false);
    venue.run(30, 1, &[1, 2, 3]);
    venue.trim(0);
    assert!(venue.alarm().unwrap().contains("not mounted"));
    venue.set_mounted(true);
    venue.run(10, 1, &[1, 2, 3]);
    assert_eq!((venue.alarm(), venue.reach(None)), (None, 25_000));
}

#[test]
fn a_replica_with_a_new_disk_begins_no_backup_at_an_older_venues_bare_mount_point() {
    let mut venue = Venue::new(&SimDisk::new(0));
    venue.replicas[2].2.post(|it| it.committed = BlockNumber(1_000));
    venue.run(30, 1, &[3]);
    assert_eq!(venue.place.histories().unwrap(), []);
    assert!(venue.alarm().unwrap().contains("not mounted"));
}

#[test]
fn a_restart_in_an_outage_keeps_the_lag() {
    let bucket = SimDisk::new(0);
    let mut first = Venue::new(&bucket);
    first.run(20, 1, &[1, 2, 3]);
    first.set_mounted(false);
    let mut second = Venue { now: Duration::from_secs(100), ..Venue::on(&bucket, first.disk) };
    second.run(6, 1, &[3]);
    let lag = lag(&second.replicas[2].1, second.now).unwrap();
    assert!((93..=98).contains(&lag.as_secs()), "{lag:?}");
}

#[test]
fn a_restart_on_a_full_volume_finds_the_head_so_that_old_files_can_go() {
    let bucket = SimDisk::new(0);
    let mut first = Venue::new(&bucket);
    first.run(10, 1, &[1, 2, 3]);
    bucket.set_capacity(Some(1 << 29));
    let mut second = Venue::on(&bucket, first.disk);
    second.run(11, 1, &[2]);
    assert_eq!(shipper(&second.replicas[1].1), Some(NodeId(2)));
}

#[test]
fn replicas_step_in_ever_more_seldom_while_that_does_not_help() {
    let mut venue = Venue::new(&SimDisk::new(0));
    venue.run(10, 1, &[1, 2, 3]);
    let notes = Vec::from_iter(venue.replicas.iter().map(|it| it.1.notes.take_pen()));
    let mut shippers = Vec::new();
    // Whoever ships is alive, and stuck in its first round.
    for _ in 0..120 {
        venue.run(1, 1, &[]);
        let (shipper, now, commit) = (venue.head().shipper, venue.now, venue.end.index);
        for at in (0..3).filter(|at| *at as u64 + 1 != shipper.0) {
            notes[at].post(|it| it.0.extend((1..=3).map(|id| (NodeId(id), (now, <_>::default())))));
            venue.replicas[at].2.post(|it| it.stored_commit = commit);
            venue.replicas[at].0.look(now);
        }
        shippers.push(shipper);
    }
    shippers.dedup();
    assert!((3..=6).contains(&shippers.len()), "{shippers:?}");
}

#[test]
fn a_restore_to_a_time_reads_past_blocks_whose_time_was_ahead() {
    let mut venue = Venue::new(&SimDisk::new(0));
    for error in [0, 3_600_000, 0] {
        venue.clock_error_ms = error;
        venue.run(10, 1, &[2]);
    }
    assert_eq!([4_000, 8_000, 12_000].map(|at| venue.reach(Some(at))), [4_000, 5_000, 12_000]);
}

#[test]
fn an_outage_hides_no_step_back_from_a_restore_to_a_time() {
    let mut venue = Venue::new(&SimDisk::new(0));
    for (error, has_base) in [(0, false), (30_000, true), (0, false), (60_000, true)] {
        venue.clock_error_ms = error;
        venue.run(10, 1, &[2]);
        if has_base {
            name_base(&venue.place, &venue.end);
        }
    }
    assert_eq!([12_000, 50_000].map(|at| venue.reach(Some(at))), [12_000, 15_000]);
    assert_eq!(venue.choices(38_100), [38_000, 15_000]);
}

#[test]
fn a_step_back_hides_no_moment_from_a_restore_to_a_time() {
    let mut venue = Venue::new(&SimDisk::new(0));
    for error in [3_600_000, 0] {
        venue.clock_error_ms = error;
        venue.run(10, 1, &[2]);
    }
    assert_eq!([3_602_000, 3_602_100].map(|at| venue.reach(Some(at))), [3_602_000; 2]);
    venue.clock_error_ms = 3_600_000;
    venue.run(10, 1, &[2]);
    let choices = venue.choices(3_602_100);
    assert_eq!(choices, [3_602_000, 10_000]);
    assert_eq!(choices.map(|at| venue.reach(Some(at))), choices);
}

/// A known issue. No block and no file of the records shows that the time went back.
#[test]
#[should_panic(expected = "it ends before the blocks of that time")]
fn known_a_restore_to_a_time_misses_a_step_back_within_a_gap() {
    let mut venue = Venue::new(&SimDisk::new(0));
    let (all, ahead) = (&[1, 2, 3][..], 3_600_000);
    for (error, alive) in [(0, all), (ahead, all), (0, &[]), (ahead, &[])] {
        venue.clock_error_ms = error;
        venue.run(10, 1, alive);
    }
    venue.checkpoint();
    venue.trim(3);
    venue.run(20, 1, all);
    assert!(venue.last_by(12_000).is_err(), "it ends before the blocks of that time");
}

fn claim(cluster: &str, history: u64, hosts: &str) -> Claim {
    let hosts = hosts.split(',').map(String::from).collect();
    Claim { cluster: cluster.into(), history: HistoryId(history), hosts }
}

#[test]
fn neither_another_cluster_nor_a_restore_elsewhere_gets_into_a_place() {
    let place = place_on(&SimDisk::new(0));
    let claims = [("a", 1, "east"), ("b", 2, "east"), ("a", 3, "west"), ("a", 4, "east")];
    let taken = claims.map(|(cluster, id, host)| place.claim(&claim(cluster, id, host)).is_ok());
    assert_eq!(taken, [true, false, false, true]);
    assert_eq!(place.histories().unwrap(), [1, 4].map(HistoryId));
}

#[test]
fn a_restore_gets_into_a_place_only_if_it_keeps_most_addresses() {
    let place = place_on(&SimDisk::new(0));
    let claims = [(1, "a,b,c,d,e"), (2, "a,w,x,y,z"), (3, "a,b,x,y,z"), (4, "a,b,c,y,z")];
    let taken = claims.map(|(id, hosts)| place.claim(&claim("a", id, hosts)).is_ok());
    assert_eq!(taken, [true, false, false, true]);
}

#[test]
fn a_backup_says_nothing_against_another_cluster() {
    let place = place_on(&SimDisk::new(0));
    place.claim(&claim("a", 0, "east")).unwrap();
    let mut end = Position::default();
    end.cursor.block = BlockNumber(7);
    place.put(&head_name(HISTORY), &Head { shipper: NodeId(1), since: 0, end, last: 0 }).unwrap();
    place.fence(HISTORY, &["west".into()]).unwrap();
    let says = |cluster| {
        let fence = place.fence_of(cluster, HISTORY).unwrap();
        (place.closed_in(cluster, HISTORY).unwrap().0, fence.is_some())
    };
    assert_eq!(["a", "b"].map(says), [(7, true), (0, false)]);
}

#[test]
fn a_damaged_claim_is_made_again_by_its_own_history_alone() {
    let (place, own) = (place_on(&SimDisk::new(0)), claim("a", 0, "east"));
    place.claim(&own).unwrap();
    name_base(&place, &Position::default());
    let venue = Venue::new(&SimDisk::new(0));
    venue.checkpoint();
    let manifest = kestrel_checkpoint::Manifest::read(&*venue.disk).unwrap().unwrap();
    let (lineage, files, archive, recorded) = Default::default();
    let base = Base { cluster: "a".into(), lineage, manifest, files, archive, recorded };
    place.put(&place.bases().unwrap()[0].name(), &base).unwrap();
    place.0.replace("histories/0", "rot".into()).unwrap();
    let claims = [claim("b", 0, "east"), claim("a", 1, "west"), own];
    assert_eq!(claims.map(|it| place.claim(&it).is_ok()), [false, false, true]);
    assert_eq!(place.hosts("a").unwrap(), ["east"]);
}

#[test]
fn retention_keeps_just_what_its_oldest_moment_needs() {
    let place = place_on(&SimDisk::new(0));
    let add = |(history, at): (u64, u64)| {
        place.claim(&claim("a", history, "east")).unwrap();
        let (history, boundary, index) = (HistoryId(history), Boundary(at), at * 1_000);
        let upload = Upload { history, boundary, salt: 0 };
        let base = BaseName { boundary, index, time: Millis(at), upload };
        let piece = piece_name(history, [index + 1, index + 9]);
        let names = [base.name(), upload.marker(), upload.file("shard"), piece];
        names.iter().for_each(|name| place.put(name, &()).unwrap());
        names
    };
    let names = [(1, 10), (2, 20), (2, 70), (2, 80), (2, 90), (3, 95)].map(add);
    for (oldest, dropped) in [(9, 0), (19, 0), (20, 1), (89, 3), (1_000, 4)] {
        place.expire(HistoryId(2), Millis(oldest)).unwrap();
        for (at, names) in names.iter().enumerate() {
            let kept = names.each_ref().map(|name| place.0.has(name).unwrap());
            assert_eq!(kept, [at >= dropped; 4], "base {at}, from {oldest}");
        }
    }
}

#[test]
fn a_checkpoint_with_a_wrong_date_neither_holds_expiry_up_nor_takes_younger_ones_along() {
    // The bases' times in the order of the log, and those that are left once only moments from 150 on are needed.
    for (times, left) in [
        (vec![9_000, 100, 140, 160, 200], vec![140, 160, 200]),
        (vec![100, 9_000, 9_001, 140, 200], vec![140, 200]),
        (vec![100, 140, 9_000, 160, 200], vec![140, 9_000, 160, 200]),
        (vec![9_000, 160, 200], vec![9_000, 160, 200]),
        (vec![100, 140, 160, 1, 200], vec![140, 160, 1, 200]),
    ] {
        let place = place_on(&SimDisk::new(0));
        place.claim(&claim("a", HISTORY.0, "east")).unwrap();
        for (index, time) in (1..).zip(times) {
            let mut at = Position { index, ..Position::default() };
            at.cursor.time = Millis(time);
            name_base(&place, &at);
        }
        place.expire(HISTORY, Millis(150)).unwrap();
        assert_eq!(Vec::from_iter(place.bases().unwrap().iter().map(|it| it.time.0)), left);
    }
}
