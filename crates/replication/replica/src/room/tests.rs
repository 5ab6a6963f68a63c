use super::*;
use kestrel_disk::SimDisk;
use kestrel_types::{codec::Packed, node_wire::*, *};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MIB: u64 = 1 << 20;

fn config(archive_mib: Option<u64>) -> Config {
    let genesis = Genesis { keys: Vec::new(), time: Millis(0) };
    let consensus = kestrel_consensus::Config::new(NodeId(1), 0, [NodeId(1)].into(), genesis);
    let archive_bytes = archive_mib.map(|mib| mib * MIB);
    Config { archive_bytes, ballast_bytes: MIB, ..Config::new(consensus) }
}

/// A replica's archive and its share of a volume.
struct Tenant {
    disk: Arc<SimDisk>,
    board: Board,
    room: Room,
    archive: Archive,
    now: Duration,
}

impl Tenant {
    fn start(disk: &SimDisk, archive_mib: Option<u64>) -> Self {
        let config = config(archive_mib);
        let (disk, board) = (Arc::new(disk.clone()), Board::default());
        let shared: Arc<dyn Disk> = disk.clone();
        make_room(&shared, &config).unwrap();
        let archive = open_archive(&shared, &config).unwrap();
        Self { room: Room::new(&config, &board, shared), disk, board, archive, now: Duration::ZERO }
    }

    fn fit(&mut self) {
        self.now += Duration::from_millis(BLOCK_MS);
        self.room.fit(&mut self.archive, self.now).unwrap();
    }

    /// Archives a block of about 128 KiB that does not compress.
    fn add_block(&mut self) {
        self.fit();
        let id = self.archive.reader().next().unwrap_or(BlockId::FIRST);
        let mut noise = vec![0u8; 128 << 10];
        ChaCha8Rng::seed_from_u64(id.number.0).fill(&mut noise[..]);
        let updates = Packed::from_bytes(codec::encode(&noise).into());
        let close = Some(BlockHead { id, ..BlockHead::default() });
        self.archive.append(&[Chunk { block: id, updates, close, ..Chunk::default() }]).unwrap();
    }

    fn with_blocks(count: usize) -> Self {
        let mut this = Self::start(&SimDisk::new(0), None);
        (0..count).for_each(|_| this.add_block());
        this
    }

    fn leave_free(&self, bytes: u64) {
        self.disk.set_capacity(Some(self.disk.used_bytes().unwrap() + bytes));
    }

    fn alarms(&self) -> Vec<String> {
        self.board.alarms().into_iter().map(|alarm| alarm.name).collect()
    }
}

#[test]
fn replicas_on_one_small_volume_settle_at_like_shares_and_never_fill_it() {
    let mut tenants: Vec<_> = (0..5).map(|_| Tenant::start(&SimDisk::new(0), None)).collect();
    for round in 0..400 {
        // The last comes when the others have taken all that they may.
        for at in 0..if round < 150 { 4 } else { 5 } {
            let used: u64 = tenants.iter().map(|it| it.disk.used_bytes().unwrap()).sum();
            tenants[at].leave_free(50 * MIB - used);
            tenants[at].add_block();
        }
    }
    for tenant in &tenants {
        let mib = tenant.archive.reader().bytes() / MIB;
        assert!((5..=11).contains(&mib), "{mib} MiB");
        assert_eq!(tenant.alarms(), ["archive_cut", "disk_low"]);
    }
}

#[test]
fn the_alarm_comes_long_before_any_history_goes_and_ends_with_the_shortage() {
    let mut tenant = Tenant::with_blocks(80);
    let stages = [
        (1 << 40, &[][..]),
        (200 * MIB, &["disk_low"]),
        (2 * MIB, &["disk_low"]),
        (0, &["archive_cut", "disk_low"]),
        (1 << 40, &[]),
    ];
    for (stage, (free, alarms)) in stages.into_iter().enumerate() {
        tenant.leave_free(free);
        (0..30).for_each(|_| tenant.fit());
        assert_eq!(tenant.alarms(), alarms, "with {free} bytes free");
        assert_eq!(tenant.archive.reader().start() == BlockId::FIRST, stage < 3);
    }
    assert!(tenant.archive.reader().bytes() > 7 * MIB, "it dropped more than it had to");
}

#[test]
fn a_start_on_a_full_disk_costs_no_history_while_anything_else_can_go() {
    let before = Tenant::with_blocks(40);
    before.leave_free(0);
    let after = Tenant::start(&before.disk, None);
    assert!(after.disk.free_bytes().unwrap() >= START_BYTES);
    assert_eq!(after.archive.reader().held(), before.archive.reader().held());
}

#[test]
fn a_start_on_a_full_disk_without_ballast_clears_down_to_a_smaller_retention() {
    let before = Tenant::with_blocks(160);
    before.disk.remove(BALLAST).unwrap();
    before.leave_free(0);
    let mut after = Tenant::start(&before.disk, Some(10));
    (0..30).for_each(|_| after.fit());
    assert!((6 * MIB..=10 * MIB).contains(&after.archive.reader().bytes()));
    assert_eq!(after.archive.reader().next(), before.archive.reader().next());
    assert_eq!(after.alarms(), ["disk_low"]);
    assert!(after.disk.open(BALLAST).is_ok(), "the ballast is back for next time");
}

#[test]
fn a_start_on_a_full_disk_deletes_nothing_that_diverged() {
    let before = Tenant::with_blocks(160);
    before.disk.remove(BALLAST).unwrap();
    for name in [DIVERGED_FILE, "checkpoint/000000000001.run"] {
        before.disk.replace(name, b"evidence").unwrap();
    }
    before.leave_free(0);
    let files = || ["archive", "checkpoint"].map(|folder| before.disk.list(folder).unwrap());
    let (found, disk) = (files(), before.disk.clone() as Arc<dyn Disk>);
    make_room(&disk, &config(None)).unwrap();
    assert_eq!(files(), found);
}

#[test]
fn a_start_on_a_full_disk_drops_no_block_for_a_file_of_records_that_was_never_checked() {
    let before = Tenant::with_blocks(160);
    let store = kestrel_records::Store::on_disk(Arc::new(SimDisk::new(0)), "records");
    store.create("_lineage.json", "[]".into()).unwrap();
    store.create("history-0/000000/000000000001-000000000100.parquet", "a name".into()).unwrap();
    let records = RecordsConfig { store, lineage: <_>::default(), given_up_before: BlockId::FIRST };
    let config = Config { records: Some(records), ..config(Some(1)) };
    before.disk.remove(BALLAST).unwrap();
    let disk = before.disk.clone() as Arc<dyn Disk>;
    let drops_any = || {
        before.leave_free(0);
        let files = disk.list(archive::FOLDER).unwrap();
        make_room(&disk, &config).unwrap();
        disk.list(archive::FOLDER).unwrap() != files
    };
    assert!(!drops_any());
    before.leave_free(MIB);
    disk.replace(kestrel_records::REGISTER_FILE, &[0; 8]).unwrap();
    assert!(drops_any());
}

#[test]
fn damage_can_be_isolated_on_a_full_disk() {
    let before = Tenant::with_blocks(160);
    let names = before.disk.list(archive::FOLDER).unwrap();
    let sealed = names.iter().rfind(|name| name.ends_with(".index")).unwrap();
    let path = format!("{}/{sealed}", archive::FOLDER);
    before.disk.remove(&path).unwrap();
    before.disk.open(&path.replace("index", "pages")).unwrap().write_at(99, &[0; 9]).unwrap();
    before.leave_free(0);
    let after = Tenant::start(&before.disk, None).archive.reader();
    assert_eq!((after.held().len(), after.next()), (2, before.archive.reader().next()));
}

#[test]
fn the_archive_takes_half_the_room_unless_told_its_size() {
    let gib = |told: Option<u64>, room_gib: u64| retention(told, room_gib << 30) >> 30;
    assert_eq!([0, 50, 4_000].map(|room| gib(None, room)), [1, 25, 64]);
    assert_eq!(gib(Some(200 << 30), 50), 200);
}

#[test]
fn history_that_the_records_lack_outlasts_a_full_disk_and_new_risk_is_refused_long_before() {
    let mut tenant = Tenant::start(&SimDisk::new(0), Some(1));
    tenant.room.records = Some(Hold::default());
    tenant.leave_free(40 * MIB);
    let is_full = |_: &u32| {
        tenant.add_block();
        tenant.alarms().contains(&RECORDS_FULL.into())
    };
    assert!((0..300).find(is_full).is_some());
    assert!((15..25).contains(&(tenant.disk.free_bytes().unwrap() / MIB)));

    tenant.disk.remove(BALLAST).unwrap();
    tenant.leave_free(0);
    (0..30).for_each(|_| tenant.fit());
    let (held, disk) = (tenant.archive.reader().held(), tenant.disk.clone() as Arc<dyn Disk>);
    let files = disk.list(archive::FOLDER).unwrap();
    let store = kestrel_records::Store::on_disk(disk.clone(), "records");
    let records = RecordsConfig { store, lineage: <_>::default(), given_up_before: BlockId::FIRST };
    make_room(&disk, &Config { records: Some(records), ..config(Some(1)) }).unwrap();
    assert_eq!(
        (held.first().unwrap().start, disk.list(archive::FOLDER).unwrap()),
        (BlockId::FIRST, files)
    );

    tenant.room.records = Some(Hold { safe: held, ..Hold::default() });
    (0..30).for_each(|_| tenant.fit());
    assert!(tenant.archive.reader().bytes() <= MIB);
    tenant.leave_free(50 * MIB);
    tenant.fit();
    assert_eq!(tenant.alarms(), ["disk_low"]);
}

/// Stores a file of the records every ten blocks, at 1 MiB under load and 32 KiB for prices alone.
#[test]
fn growing_records_bring_a_warning_and_then_each_refusal_once_before_the_disk_is_full() {
    let mut tenant = Tenant::start(&SimDisk::new(0), None);
    tenant.leave_free(60 * MIB);
    let (mut stored, mut seen, mut forecast) = (0, Vec::new(), None);
    for round in 0u64.. {
        let alarms = tenant.alarms();
        let worst = [DISK_FULL, RECORDS_FULL, "records_filling"]
            .into_iter()
            .find(|it| alarms.contains(&it.to_string()));
        seen.extend(
            worst.filter(|it| seen.last().is_none_or(|(last, _)| last != it)).map(|it| (it, round)),
        );
        let bytes = match worst {
            Some(DISK_FULL) => break,
            Some(RECORDS_FULL) => 32 << 10,
            _ => MIB,
        };
        (0..10).for_each(|_| if bytes == MIB { tenant.add_block() } else { tenant.fit() });
        forecast = forecast.or(tenant.board.space.get().records.lasts);
        tenant.fit();
        // The archive gives way as the volume fills, so a recorder would soon find room.
        if tenant.disk.free_bytes().unwrap() > bytes {
            tenant.disk.replace(&format!("records/{round}"), &vec![0; bytes as usize]).unwrap();
            stored += bytes;
        }
        let usage = kestrel_records::Usage { bytes: stored, bytes_a_day: MIB, ..<_>::default() };
        tenant.room.records =
            Some(Hold { safe: tenant.archive.reader().held(), usage, ..Hold::default() });
        assert!(round < 2_000, "{seen:?}");
    }
    let [("records_filling", _), (RECORDS_FULL, full_at), (DISK_FULL, out_at)] = seen[..] else {
        panic!("{seen:?}")
    };
    assert!((forecast.unwrap().0 / DAY_MS).abs_diff(full_at) <= 3, "{forecast:?} {seen:?}");
    assert!(out_at > 10 * full_at && tenant.disk.free_bytes().unwrap() > START_BYTES / 2);

    tenant.leave_free(200 * MIB);
    tenant.fit();
    assert!(tenant.alarms().iter().all(|it| !it.contains("full")), "{:?}", tenant.alarms());
}

#[test]
fn records_that_will_use_up_the_inodes_within_a_week_bring_the_warning() {
    let mut tenant = Tenant::start(&SimDisk::new(0), None);
    for (days, alarms) in [(8, vec![]), (6, vec!["records_filling"])] {
        let files_left = Some(days * 8_640);
        let usage = kestrel_records::Usage { bytes_a_day: MIB, files_left, ..<_>::default() };
        tenant.room.records = Some(Hold { usage, ..Hold::default() });
        tenant.fit();
        assert_eq!(tenant.board.space.get().records.lasts, Some(Millis(days * DAY_MS)));
        assert_eq!(tenant.alarms(), alarms);
    }
}

#[test]
fn a_load_that_does_not_fit_stays_refused_once_it_has_been_recorded() {
    let mut tenant = Tenant::start(&SimDisk::new(0), None);
    tenant.room.records = Some(Hold::default());
    tenant.leave_free(10 * MIB);
    while !tenant.alarms().contains(&RECORDS_FULL.into()) {
        tenant.add_block();
    }
    tenant.room.records = Some(Hold { safe: tenant.archive.reader().held(), ..Hold::default() });
    (0..100).for_each(|_| tenant.fit());
    assert!(tenant.alarms().contains(&RECORDS_FULL.into()));
}

#[test]
fn a_start_refuses_nothing_for_an_archive_that_turns_out_to_be_recorded() {
    let mut tenant = Tenant::with_blocks(160);
    tenant.leave_free(15 * MIB);
    tenant.room.records = Some(Hold { is_unknown: true, ..Hold::default() });
    (0..30).for_each(|_| tenant.fit());
    tenant.room.records = Some(Hold { safe: tenant.archive.reader().held(), ..Hold::default() });
    tenant.fit();
    assert_eq!(tenant.alarms(), ["disk_low"]);
}

#[test]
fn recorded_blocks_give_way_on_a_full_volume_though_the_archivist_waits_in_a_write() {
    let mut tenant = Tenant::with_blocks(60);
    let reader = tenant.archive.reader();
    let board = Board::default();
    let (mut relief, disk, mut now) =
        (Relief::new(&board, reader.clone()), tenant.disk.clone(), Duration::ZERO);
    // Another program takes all that is freed, for five seconds.
    let mut keep_full = || {
        for _ in 0..50 {
            disk.set_capacity(Some(disk.used_bytes().unwrap()));
            now += Duration::from_millis(100);
            relief.look(&*disk, now).unwrap();
        }
        (reader.start(), reader.bytes())
    };
    assert_eq!(keep_full().0, BlockId::FIRST, "nothing is known of the records yet");
    assert_eq!(board.spare_bytes(), 0, "old log gives way");

    let recorded = BlockId { number: BlockNumber(25), lane: Lane::Fast };
    tenant.archive.set_droppable([BlockId::FIRST..recorded].into());
    let (start, _) = keep_full();
    assert!(BlockId::FIRST < start && start <= recorded, "{start:?}");

    tenant.archive.set_droppable(reader.held());
    let (start, bytes) = keep_full();
    assert!(start > recorded && (MIB..3 * MIB).contains(&bytes), "{start:?}, {bytes}");
    disk.set_capacity(None);
    tenant.add_block();
    let restarted = Tenant::start(&disk, None).archive.reader();
    assert_eq!((restarted.start(), restarted.held()), (start, reader.held()));
}
