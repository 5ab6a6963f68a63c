//! What a log gives back after crashes, damage and rollbacks.

use kestrel_checkpoint::{Stamp, Store, Tuning};
use kestrel_disk::{Disk, SimDisk};
use kestrel_log::*;
use kestrel_types::{Boundary, Entry, NodeId, codec::Packed};
use std::{io, sync::Arc};

#[derive(Clone)]
struct Machine {
    disk: SimDisk,
    memory: SimDisk,
}

impl Machine {
    fn new(seed: u64) -> Self {
        Self { disk: SimDisk::new(seed), memory: SimDisk::new(0) }
    }

    fn open(&self, seed: u64) -> io::Result<(Log, Recovered)> {
        let options = Options { segment_bytes: 400, ..Options::new(NodeId(1), seed) };
        Log::open(Arc::new(self.disk.clone()), Witness::on(Arc::new(self.memory.clone())), options)
    }

    /// A machine that has run the first `steps` of the script.
    fn after(steps: usize) -> Self {
        let machine = Self::new(0);
        let (mut log, _) = machine.open(0).unwrap();
        script().chunks(1).take(steps).for_each(|write| log.write(write).unwrap());
        machine
    }

    fn copy(&self) -> Self {
        Self { disk: self.disk.copy(), memory: self.memory.copy() }
    }

    fn contents(&self, seed: u64) -> (Contents, Finding) {
        let (log, found) = self.open(seed).unwrap();
        let entries = log.reader().read(found.base.index + 1, u64::MAX, u64::MAX).unwrap();
        assert_eq!(entries.len(), found.entries.len());
        (Contents { term: found.state.term, base: found.base.index, entries }, found.finding)
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Contents {
    term: u64,
    base: u64,
    entries: Vec<LogEntry>,
}

/// Appends, overwrites, trims and resets. Each write has a term of its own.
fn script() -> Vec<Write> {
    let at = |index| Some(Box::new(Position { index, ..Position::default() }));
    let mut last = 0;
    let writes = (1..=30).map(|term| {
        let reset = at(100).filter(|_| term == 18);
        let from = if reset.is_some() { 101 } else { last + 1 - u64::from(term % 4 == 0) };
        last = from + 1;
        let entries = (from..=last).map(|index| {
            let run = Packed::from_bytes(vec![term as u8; 20].into());
            LogEntry { index, term, body: Body::Venue(Entry::Requests(run)) }
        });
        let trim = at(last.saturating_sub(7)).filter(|_| term % 5 == 2 && term > 5);
        let state = HardState { term, ..HardState::default() };
        Write { number: term, reset, entries: entries.collect(), trim, state }
    });
    writes.collect()
}

/// The obvious meaning of the script's first `steps`.
fn expected(steps: usize) -> Contents {
    let mut log = Contents::default();
    for write in script().into_iter().take(steps) {
        log.entries.retain(|entry| entry.index < write.entries[0].index);
        log.entries.extend(write.entries);
        log.base = write.trim.or(write.reset).map_or(log.base, |base| base.index);
        log.entries.retain(|entry| entry.index > log.base);
        log.term = write.state.term;
    }
    log
}

#[test]
fn a_crash_at_any_step_keeps_each_finished_write_and_is_never_taken_for_damage() {
    for (changes, power) in (0..170).flat_map(|changes| [(changes, false), (changes, true)]) {
        let mut machine = Machine::new(changes);
        let (mut log, _) = machine.open(0).unwrap();
        machine.disk.fail_after(Some(changes));
        // Every other write is followed by a lull.
        let lull = |log: &mut Log, at: usize| if at % 2 == 1 { log.prepare() } else { Ok(()) };
        let mut step = |at, write| lull(&mut log, at).and_then(|()| log.write(write)).is_ok();
        let script = script();
        let done = script.chunks(1).enumerate().take_while(|(at, write)| step(*at, *write)).count();
        machine.disk.fail_after(None);
        if power {
            machine.disk.lose_power();
            machine.memory = SimDisk::new(0);
        }
        let (contents, finding) = machine.contents(1);
        assert!([expected(done), expected(done + 1)].contains(&contents), "seed {changes}");
        // Nothing is noted of a log until it has a term.
        let vouched = |is_noted| if is_noted { Finding::Witnessed } else { Finding::Unwitnessed };
        assert_eq!(finding, vouched(!power && done > 0));
        machine.disk.lose_power();
        let finding = vouched(contents.term > 0);
        assert_eq!(machine.contents(2), (contents, finding), "seed {changes}");
    }
}

#[test]
fn what_a_restart_finds_after_a_failed_sync_outlives_a_power_loss() {
    for syncs in 0..45 {
        let machine = Machine::new(syncs);
        let (mut log, _) = machine.open(0).unwrap();
        machine.disk.fail_sync_after(Some(syncs));
        assert!(script().chunks(1).any(|write| log.write(write).is_err()) || syncs >= 30);
        machine.disk.fail_sync_after(None);
        let (contents, _) = machine.contents(1);
        machine.disk.lose_power();
        assert_eq!(machine.contents(2), (contents, Finding::Witnessed), "seed {syncs}");
    }
}

#[test]
fn no_flipped_bit_or_missing_segment_loses_anything_unnoticed() {
    let whole = Machine::after(30);
    let judge = |machine: Machine| {
        let (contents, finding) = machine.contents(1);
        assert_eq!(machine.contents(2), (contents.clone(), Finding::Witnessed));
        let doubt = machine.open(3).unwrap().1.state.doubt;
        assert!(doubt == Doubt::Lost || contents == expected(30), "{finding:?}");
        let written: Vec<_> = script().into_iter().flat_map(|write| write.entries).collect();
        assert!(contents.entries.iter().all(|entry| written.contains(entry)));
        finding
    };
    let mut findings = Vec::new();
    for name in whole.disk.list("log").unwrap().iter().map(|name| format!("log/{name}")) {
        for (at, byte) in whole.disk.read(&name).unwrap().unwrap().into_iter().enumerate() {
            let machine = whole.copy();
            machine.disk.open(&name).unwrap().write_at(at as u64, &[byte ^ 1 << (at % 8)]).unwrap();
            findings.push(judge(machine));
        }
        let machine = whole.copy();
        machine.disk.remove(&name).unwrap();
        judge(machine);
    }
    assert!(findings.contains(&Finding::Damaged) && findings.contains(&Finding::Behind));
}

#[test]
fn damage_before_the_last_batch_is_recognised_without_a_witness() {
    let mut machine = Machine::after(2);
    machine.disk.open("log/000000000001.seg").unwrap().write_at(200, &[0xff]).unwrap();
    machine.memory = SimDisk::new(0);
    assert_eq!(machine.contents(1).1, Finding::Damaged);
}

/// A machine with entries 1 to 30, all committed, and a checkpoint at 20.
fn with_checkpoint() -> Machine {
    let machine = Machine::new(0);
    let (mut log, _) = machine.open(0).unwrap();
    for index in 1..=30 {
        let entries = vec![LogEntry { index, term: 1, body: Body::Noop }];
        let state = HardState { term: 1, commit: index, ..HardState::default() };
        log.write(&[Write { entries, state, ..Write::default() }]).unwrap();
    }
    let position = Position { index: 20, term: 1, ..Position::default() }.encode().into();
    let mut store = Store::open(Arc::new(machine.disk.clone()), Tuning::default()).unwrap();
    let stamp = Stamp { boundary: Boundary(1), position, ..Stamp::default() };
    store.add_run(stamp, &Default::default()).unwrap();
    store.commit(Boundary(1)).unwrap();
    machine
}

#[test]
fn damage_behind_the_checkpoint_costs_no_later_entry_and_no_vote() {
    let whole = with_checkpoint();
    let (mut bridged, mut doubted) = (0, 0);
    for name in whole.disk.list("log").unwrap().iter().map(|name| format!("log/{name}")) {
        for (at, byte) in whole.disk.read(&name).unwrap().unwrap().into_iter().enumerate() {
            let machine = whole.copy();
            let (_, log) = Log::inspect(Arc::new(machine.disk.clone())).unwrap();
            let file = machine.disk.open(&name).unwrap();
            file.write_at(at as u64, &[byte ^ 1]).and_then(|()| file.sync()).unwrap();
            let hits_live_entry = log.read(21, 30, u64::MAX).is_err();
            let (contents, finding) = machine.contents(1);
            machine.disk.lose_power();
            assert_eq!(
                machine.contents(2),
                (contents.clone(), Finding::Witnessed),
                "{name} at {at}"
            );
            if finding == Finding::Witnessed {
                assert!(!hits_live_entry && contents.base <= 20, "{name} at {at}");
                assert_eq!(contents.entries.last().unwrap().index, 30);
                bridged += 1;
            } else {
                assert!(name.as_str() >= "log/000000000004.seg", "{name} at {at}");
                doubted += 1;
            }
        }
    }
    assert!(bridged > doubted && doubted > 0);
}

#[test]
fn segments_after_damage_are_kept_until_the_replica_has_rejoined_and_trims() {
    let machine = with_checkpoint();
    machine.disk.remove("checkpoint/manifest").unwrap();
    let last = machine.disk.read("log/000000000006.seg").unwrap();
    machine.disk.open("log/000000000002.seg").unwrap().write_at(200, &[0xff; 2]).unwrap();
    let is_kept = || {
        let names = machine.disk.list("log").unwrap();
        names.iter().any(|name| machine.disk.read(&format!("log/{name}")).unwrap() == last)
    };
    assert_eq!(machine.contents(1).1, Finding::Damaged);
    let (mut log, found) = machine.open(2).unwrap();
    for doubt in [Doubt::Lost, Doubt::None] {
        assert!(is_kept());
        let state = HardState { doubt, ..found.state.clone() };
        let write = [Write { trim: Some(found.base.clone().into()), state, ..Write::default() }];
        (0..10).for_each(|_| log.write(&write).unwrap());
    }
    assert!(!is_kept());
}

#[test]
fn a_copy_from_an_abandoned_history_is_not_vouched_for_although_it_is_longer() {
    let mut machine = Machine::after(5);
    assert_eq!(machine.contents(1).1, Finding::Witnessed);
    machine.disk = Machine::after(30).disk;
    assert_eq!(machine.contents(2).1, Finding::Behind);
}

#[test]
fn trimming_bounds_the_disk_and_reads_notice_damage() {
    let machine = Machine::after(30);
    assert!(machine.disk.used_bytes().unwrap() < 3_500);
    let reader = machine.open(1).unwrap().0.reader();
    assert_eq!(reader.read(101, 200, u64::MAX).unwrap(), []);
    (0..200).for_each(|_| drop(machine.disk.flip_bit("log/")));
    let error = reader.read(expected(30).base + 1, 200, u64::MAX).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
}

/// Fills a volume under a log of 16 writes, but for `room`. The next then waits, with a trim behind it.
/// Gives the index of the last entry after a power loss, which comes after so many changes.
fn trim_on_a_full_volume(room: u64, changes: Option<u64>) -> u64 {
    let machine = Machine::new(room + changes.unwrap_or(0));
    let (mut log, _) = machine.open(0).unwrap();
    log.prepare().unwrap();
    let writes = Vec::from_iter(script().into_iter().map(|it| Write { trim: None, ..it }));
    writes[..16].chunks(1).for_each(|write| log.write(write).unwrap());
    let used = machine.disk.used_bytes().unwrap();
    machine.disk.set_capacity(Some(used + room));
    let trim = Some(Position { index: 20, ..Position::default() }.into());
    let trim = Write { trim, state: writes[16].state.clone(), ..Write::default() };
    let waiting = [writes[16].clone(), trim];
    let fits = log.write_if_room(&waiting[..1]).unwrap();
    assert!(room > 0 || !fits);
    machine.disk.fail_after(changes);
    if let Ok(is_written) = log.write_if_room(&waiting[usize::from(fits)..]) {
        assert!(is_written && machine.disk.used_bytes().unwrap() <= used + room, "room {room}");
    }
    machine.disk.fail_after(None);
    machine.disk.set_capacity(None);
    machine.disk.lose_power();
    let (contents, finding) = machine.contents(1);
    assert_eq!(finding, Finding::Witnessed, "room {room}, after {changes:?}");
    assert!([0, 20].contains(&contents.base));
    contents.entries.last().unwrap().index
}

#[test]
fn a_trim_frees_a_volume_that_is_full_to_the_last_byte_and_no_crash_within_it_loses_an_entry() {
    for room in 0..400 {
        assert_eq!(trim_on_a_full_volume(room, None), 30, "room {room}");
        assert!((0..50).all(|changes| trim_on_a_full_volume(room, Some(changes)) >= 28));
    }
}

/// A file system that copies on each write can refuse the reserve's space, as if there were none.
#[test]
fn known_a_full_volume_that_refuses_the_reserve_is_not_trimmed_until_it_gets_room() {
    let machine = Machine::new(0);
    let (mut log, _) = machine.open(0).unwrap();
    log.prepare().unwrap();
    let writes = Vec::from_iter(script().into_iter().map(|it| Write { trim: None, ..it }));
    writes[..16].chunks(1).for_each(|write| log.write(write).unwrap());
    machine.disk.remove("log_reserve").unwrap();
    machine.disk.set_capacity(Some(machine.disk.used_bytes().unwrap()));
    let trim = Some(Position { index: 20, ..Position::default() }.into());
    let waiting = [Write { trim, ..writes[16].clone() }];
    assert!(!log.write_if_room(&waiting).unwrap());
    machine.disk.set_capacity(None);
    assert!(log.write_if_room(&waiting).unwrap());
    assert_eq!(machine.contents(1).0.entries.last().unwrap().index, 30);
}

#[test]
fn another_replicas_folder_is_refused() {
    let Machine { disk, memory } = Machine::after(1);
    let opened =
        Log::open(Arc::new(disk), Witness::on(Arc::new(memory)), Options::new(NodeId(2), 0));
    assert!(opened.unwrap_err().to_string().contains("belongs to replica 1"));
}

#[test]
fn a_real_folder_is_vouched_for_until_its_witness_is_forgotten() {
    let folder = tempfile::tempdir().unwrap();
    let witness = || Witness::for_folder(folder.path()).unwrap();
    let open = |seed| {
        let disk = Arc::new(kestrel_disk::RealDisk::new(folder.path()).unwrap());
        let (mut log, found) = Log::open(disk, witness(), Options::new(NodeId(1), seed)).unwrap();
        let state = HardState { term: 1, ..found.state };
        log.write(&[Write { state, ..Write::default() }]).unwrap();
        found.finding
    };
    assert_eq!([open(0), open(1)], [Finding::Blank, Finding::Witnessed]);
    witness().forget().unwrap();
    assert_eq!(open(2), Finding::Unwitnessed);
    witness().forget().unwrap();
}

#[test]
fn a_log_in_an_empty_mount_point_outdates_the_volume_only_once_it_has_a_term() {
    for (term, finding) in [(0, Finding::Witnessed), (1, Finding::Behind)] {
        let volume = Machine::after(5);
        let mount_point = Machine { disk: SimDisk::new(1), ..volume.clone() };
        for seed in 1..3 {
            let (mut log, found) = mount_point.open(seed).unwrap();
            let state = HardState { term, ..found.state };
            log.write(&[Write { state, ..Write::default() }]).unwrap();
        }
        assert_eq!(volume.contents(3).1, finding);
    }
}

#[test]
fn a_witness_that_is_erased_under_a_running_log_comes_back() {
    let machine = Machine::new(0);
    let (mut log, _) = machine.open(0).unwrap();
    machine.memory.remove("witness").unwrap();
    log.write(&script()[..1]).unwrap();
    assert_eq!(machine.contents(1).1, Finding::Witnessed);
}

#[test]
fn a_damaged_last_batch_is_in_doubt_with_a_witness_or_without() {
    let Machine { disk, memory } = Machine::after(3);
    let witnesses = [memory, SimDisk::new(0)].map(|it| Witness::on(Arc::new(it)));
    let doubts =
        || witnesses.each_ref().map(|it| doubt_about_end(&disk, NodeId(1), it, None).unwrap());
    assert_eq!(doubts(), [None, None]);
    let file = disk.open(&format!("log/{}", disk.list("log").unwrap().pop().unwrap())).unwrap();
    file.write_at(file.size().unwrap() - 10, &[0xff; 2]).unwrap();
    assert!(doubts().iter().all(Option::is_some), "{:?}", doubts());
}

#[test]
fn without_a_witness_no_loss_of_a_logs_end_passes_for_unused_space() {
    let is_in_doubt = |disk: &SimDisk| {
        let rebooted = Witness::on(Arc::new(SimDisk::new(0)));
        doubt_about_end(disk, NodeId(1), &rebooted, None).unwrap().is_some()
            || Log::inspect(Arc::new(disk.clone())).unwrap().0.finding == Finding::Damaged
    };
    for (steps, restarts) in (3..=30).flat_map(|steps| [(steps, false), (steps, true)]) {
        let machine = Machine::new(0);
        let (mut log, _) = machine.open(0).unwrap();
        for write in script().chunks(1).take(steps) {
            log.prepare().unwrap();
            assert!(!is_in_doubt(&machine.disk), "after {steps}");
            log.write(write).unwrap();
        }
        restarts.then(|| machine.open(1).unwrap());
        assert!(!is_in_doubt(&machine.disk), "after {steps}");

        let names = machine.disk.list("log").unwrap();
        let name = format!("log/{}", names.iter().rfind(|it| it.ends_with(".seg")).unwrap());
        let bytes = machine.disk.read(&name).unwrap().unwrap();
        for at in (48..bytes.len()).filter(|at| bytes[*at..].starts_with(&bytes[32..40])) {
            for zeros in [0, bytes.len() - at] {
                let disk = machine.disk.copy();
                disk.replace(&name, &[&bytes[..at], &vec![0; zeros]].concat()).unwrap();
                assert!(is_in_doubt(&disk), "after {steps}, {zeros} zeros from {at}");
            }
        }
        machine.disk.remove(&name).unwrap();
        let is_blank = !machine.disk.list("log").unwrap().iter().any(|it| it.ends_with(".seg"));
        assert!(is_blank || is_in_doubt(&machine.disk), "after {steps}, without {name}");
    }
}
