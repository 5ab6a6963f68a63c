use super::*;
use crate::Origin;
use kestrel_disk::SimDisk;
use kestrel_log::*;
use kestrel_types::*;

const ID: NodeId = NodeId(1);
const STANDING: &str = "standing";

/// A folder, and its host's memory.
#[derive(Clone)]
struct Host(SimDisk, SimDisk);

impl Folder for Host {
    fn disk(&self) -> Arc<dyn Disk> {
        Arc::new(self.0.clone())
    }
    fn witness(&self) -> io::Result<Witness> {
        Ok(Witness::on(Arc::new(self.1.clone())))
    }
    fn mark(&self, standing: Standing) -> io::Result<()> {
        self.0.replace(STANDING, &codec::encode(&standing))
    }
    fn may_lack(&self) -> io::Result<bool> {
        Ok(false)
    }
}

impl Host {
    /// A lone voter's, with a last block that may not have been committed.
    fn restored(seed: u64) -> Self {
        let host = Self(SimDisk::new(seed), SimDisk::new(0));
        let operator = KeyGrant { key: PublicKey::Ed25519([1; 32]), role: Role::Operator };
        let close = |n| Body::Venue(Entry::Close { block: BlockNumber(n), time: Millis(n) });
        let bodies = [
            Body::Members(Membership {
                index: 1,
                voters: [ID].into(),
                observers: [NodeId(2), NodeId(3)].into(),
                ..Membership::default()
            }),
            Body::Venue(Entry::Genesis(Genesis { keys: vec![operator], time: Millis::ZERO })),
            Body::Venue(Entry::Activate(Rules::NEWEST)),
            close(1),
            close(2),
        ];
        let entries = (1..).zip(bodies).map(|(index, body)| LogEntry { index, term: 1, body });
        let state = HardState { term: 1, commit: 4, ..HardState::default() };
        let elsewhere = Witness::on(Arc::new(SimDisk::new(0)));
        let (mut log, _) = Log::open(host.disk(), elsewhere, Options::new(ID, 0)).unwrap();
        log.write(&[Write { entries: entries.collect(), state, ..Write::default() }]).unwrap();

        let mut origin = Origin::of(&kestrel_replica::verify(host.disk(), 1, |_, _| {}).unwrap());
        let mut sequel = Sequel::of_restore(&mut origin, &Outline::read(host.disk()).unwrap());
        sequel.findings.listed = [ID, NodeId(2)].into();
        host.mark(Standing::Waiting(origin, sequel)).unwrap();
        host
    }

    fn join(&self, second: u64) -> io::Result<Startup<Self>> {
        let standing = self.0.read(STANDING)?.map(|it| codec::decode(&it).unwrap());
        let (without, seeds) = (Vec::new(), [second; 2]);
        let flags = Flags {
            id: ID,
            create: false,
            trust_disk: false,
            without,
            keeps_rules: false,
            threads: 1,
            seeds,
        };
        let now = Now { wall: Millis(1_800_000_000_000 + second * 1_000), elapsed: Duration::ZERO };
        let mut startup = Startup::open(self.clone(), standing, flags, now)?;
        assert_eq!(startup.hear(Claims::new(), &[ID].into(), now)?, Next::Finish);
        Ok(startup)
    }

    fn open_log(&self) -> Recovered {
        Log::open(self.disk(), self.witness().unwrap(), Options::new(ID, 9)).unwrap().1
    }
}

#[test]
fn a_restored_folder_begins_one_history_whichever_write_fails_before_its_host_reboots() {
    for (seed, writes) in (0..8).flat_map(|seed| (0..60).map(move |writes| (seed, writes))) {
        let mut host = Host::restored(seed);
        host.0.fail_after(Some(writes));
        let first = host.join(1).and_then(Startup::finish);
        host.0.fail_after(None);
        host.0.lose_power();
        host.1 = SimDisk::new(0);

        let case = format!("seed {seed}, after {writes} writes");
        let begun = host.join(2).and_then(Startup::finish).expect(&case).begun;
        assert!(first.is_ok_and(|it| it.begun == begun) || writes < 59, "{case}");
        let branches = host.open_log().entries.into_iter().filter_map(|it| match it.body {
            Body::Venue(Entry::Branch(history)) => Some(history),
            _ => None,
        });
        assert_eq!(Vec::from_iter(branches), [begun.id], "{case}");
    }
}

#[test]
fn a_copy_that_was_taken_as_the_folder_joined_is_not_taken_for_one_that_has_promised_nothing() {
    let host = Host::restored(0);
    let startup = host.join(1).unwrap();
    let copy = Host(host.0.copy(), SimDisk::new(0));
    startup.finish().unwrap();
    copy.join(2).unwrap().finish().unwrap();
    assert_ne!(host.open_log().finding, Finding::Unwitnessed);
    assert_eq!(copy.open_log().finding, Finding::Unwitnessed);
}

#[test]
fn a_restored_history_has_no_observer_that_its_cluster_file_lacks() {
    let host = Host::restored(0);
    host.join(1).unwrap().finish().unwrap();
    let members = Outline::read(host.disk()).unwrap().members();
    assert_eq!((members.observers, members.removed), ([NodeId(2)].into(), [NodeId(3)].into()));
}
