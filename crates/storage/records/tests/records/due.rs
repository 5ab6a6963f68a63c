//! When a gap may count as never recorded.

use crate::{all_of, fast, original, venue::*};
use kestrel_archive::Blocks;
use kestrel_records::{Holdings, Recorder, Source};
use kestrel_types::*;
use std::time::Duration;

/// Three voters whose archives begin at block 101, and none of whom has earlier records.
struct Voters {
    venue: Venue,
    all: [Replica; 3],
    now: Duration,
    _folders: [tempfile::TempDir; 3],
}

impl Voters {
    /// Each with what its disk remembers to be due, unless that is new.
    fn new(dues: [Option<Blocks>; 3]) -> Self {
        let venue = Venue::new(11).run_to(150, 1);
        let _folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let all = [0, 1, 2].map(|at| {
            let mut replica = Replica::new(at as u64 + 1, _folders[at].path(), &original());
            replica.recorder =
                Recorder::new(replica.records.clone(), replica.id, 0, dues[at].as_ref());
            replica.archive.set_start(fast(101)).unwrap();
            replica.archiving(venue.blocks.iter().filter(|it| it.block >= fast(101)))
        });
        Self { venue, all, now: Duration::ZERO, _folders }
    }

    /// For a minute only these recorders are heard, while the first so many voters run.
    fn run(&mut self, heard: &[usize], running: u64) {
        for _ in 0..60 {
            self.now += Duration::from_secs(1);
            for &at in heard {
                let replica = &mut self.all[at];
                let (id, ids) = (replica.id, [1, 2, 3].map(NodeId));
                let alive = (1..=running).map(NodeId).filter(|it| *it != id).collect();
                let source = Source { alive, ..replica.source(&ids) };
                while replica.recorder.work(&source, self.now).unwrap() {}
                let news = replica.recorder.take_news().unwrap();
                for &other in heard.iter().filter(|it| **it != at) {
                    self.all[other].recorder.hear(id, news.clone(), self.now);
                }
            }
        }
    }

    /// Whether voter 1 answers a page over all time.
    fn answers(&self) -> bool {
        let first = &self.all[0];
        let stock = first.recorder.stock(&first.source(&[]), self.now);
        let page = first.records.page(&all_of(1), self.venue.head(), &first.archive.reader());
        assert_eq!(stock.excused.contains(&BlockId::FIRST), page.is_ok());
        page.is_ok()
    }
}

fn due_from(block: u64) -> Option<Blocks> {
    Some([fast(block)..fast(151)].into())
}

#[test]
fn new_disks_do_not_take_an_unheard_voters_records_for_never_made() {
    for running in [3, 2] {
        let mut voters = Voters::new([None, None, due_from(1)]);
        voters.run(&[0, 1], running);
        assert!(!voters.answers());
        assert_eq!(voters.all[0].recorder.due(), None);
        voters.run(&[0, 1, 2], 3);
        assert!(!voters.answers());
    }
}

#[test]
fn new_disks_learn_that_a_venue_is_older_than_its_records_also_at_second_hand() {
    let mut voters = Voters::new([None, None, due_from(101)]);
    voters.run(&[1, 2], 3);
    voters.run(&[0, 1], 2);
    assert!(voters.answers());
}

#[test]
fn once_every_disk_is_new_only_the_operator_can_give_the_old_records_up() {
    let mut voters = Voters::new([None, None, None]);
    voters.run(&[0, 1, 2], 3);
    assert!(!voters.answers());
    voters.all.iter_mut().for_each(|it| it.given_up_before = fast(101));
    voters.run(&[0, 1, 2], 3);
    voters.all.iter_mut().for_each(|it| it.given_up_before = BlockId::FIRST);
    voters.run(&[0, 1, 2], 3);
    assert!(voters.answers());
}

#[test]
fn word_from_before_an_activation_excuses_no_later_gap() {
    let mut voters = Voters::new([due_from(151), None, None]);
    let (first, ids) = (&mut voters.all[0], [1, 2].map(NodeId));
    let mut word = |due: Blocks, all_keep_records, second| {
        let now = Duration::from_secs(second);
        first.recorder.hear(NodeId(2), Holdings { due, ..<_>::default() }, now);
        let source = Source { all_keep_records, ..first.source(&ids) };
        while first.recorder.work(&source, now).unwrap() {}
        first.recorder.stock(&source, now).excused.contains(&fast(75))
    };
    let (before, after) = (fast(1)..fast(51), fast(101)..fast(1 << 60));
    word([before.clone()].into(), false, 1);
    assert!(!word([before.clone()].into(), true, 2), "the same word, which was delayed");
    assert!(word([before, after].into(), true, 3), "those blocks really had no records");
}
