//! Scans that keep one order's fills.

use crate::{original, random_query, venue::*};
use kestrel_types::*;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::time::Duration;
use tempfile::tempdir;

#[test]
fn a_scan_keeps_an_orders_fills_of_the_same_rows_however_far_the_store_has_got() {
    const BLOCKS: u64 = 650;
    let (venue, folder) = (Venue::new(2).run_to(BLOCKS, 1), tempdir().unwrap());
    let mut replica = Replica::new(1, folder.path(), &original()).archiving(&venue.blocks);
    let mut random = ChaCha8Rng::seed_from_u64(2);
    // The venue gives the orders of this id this tag.
    let (id, tag) = (ClientOrderId(u64::MAX), OrderTag((1 << 64) + 1));
    let is_wanted =
        |it: &Recorded| matches!(&it.event, Event::Filled(fill) if fill.client_id == Some(id));
    let (mut kept, mut dropped) = (0, 0);
    for steps in [0, 3, 100] {
        replica.records.list().unwrap();
        for _ in 0..steps {
            replica.recorder.work(&replica.source(&[]), Duration::ZERO).unwrap();
        }
        for query in (0..60).map(|_| random_query(&mut random, BLOCKS)) {
            let mut rows = venue.answer(&query);
            rows.truncate(query.limit as usize);
            let next = rows.get(query.limit as usize - 1).map(|it| it.place);
            let (records, others): (Vec<_>, Vec<_>) = rows.into_iter().partition(is_wanted);
            (kept, dropped) = (kept + records.len(), dropped + others.len());
            let expected = RecordsPage { records, next, whole_since: None };
            for order in [OrderRef::Id(id), OrderRef::Tag(tag.into())] {
                let scan = RecordsScan { query: query.clone(), order: Some(order) };
                let found = replica.records.scan(&scan, venue.head(), &replica.archive.reader());
                assert_eq!(found.unwrap().0, expected, "{scan:?} after {steps} steps");
            }
        }
    }
    assert!(kept > 100 && dropped > 100, "{kept} kept, {dropped} dropped");
}
